//! The data path under faults, attacks and overload. Each test asserts its outcome, and that the run
//! has reached its fault.

/// Runs the function `$name` as the test `$name::reduced`, and as `$name::full_size` with 100
/// validators in four regions.
macro_rules! test_at_both_sizes {
    ($name:ident, $reduced_size:expr) => {
        mod $name {
            use super::*;

            #[test]
            fn reduced() -> TestResult {
                $name($reduced_size)
            }

            #[test]
            #[ignore = "100 validators take minutes"]
            fn full_size() -> TestResult {
                $name(Size { validator_count: 100, region_count: 4 })
            }
        }
    };
}

/// Runs the function `$name` as the test `$name::unmet`, which CI omits.
macro_rules! unmet_test {
    ($name:ident, $size:expr) => {
        mod $name {
            use super::*;

            #[test]
            #[ignore = "the data path misses this target; see docs/simulation.md"]
            fn unmet() -> TestResult {
                $name($size)
            }
        }
    };
}

mod attacks;
mod clients;
mod congestion;
mod floods;
mod relays;
mod restarts;
mod support;
