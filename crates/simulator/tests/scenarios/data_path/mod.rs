//! The data path under faults, attacks and overload. Each test asserts its outcome, and that the run
//! has reached its fault.

/// Runs the function `$name` as the test `$name::reduced`, and as `$name::full_size` with 100
/// validators in four regions. CI omits that if it is named `long_full_size` instead.
macro_rules! test_at_both_sizes {
    ($name:ident, $reduced_size:expr) => {
        test_at_both_sizes!($name, $reduced_size, full_size);
    };
    ($name:ident, $reduced_size:expr, $full_size_name:ident) => {
        mod $name {
            use super::*;

            #[test]
            fn reduced() -> TestResult {
                $name($reduced_size)
            }

            #[test]
            #[ignore = "100 validators take up to minutes"]
            fn $full_size_name() -> TestResult {
                $name(Size { validator_count: 100, region_count: 4 })
            }
        }
    };
}

mod attacks;
mod backlogs;
mod client_core;
mod clients;
mod congestion;
mod crowd;
mod floods;
mod large_networks;
mod peak_failures;
mod relays;
mod restarts;
mod support;
