//! Fault scenarios in virtual time. The cluster checks every promise after each event, so a test
//! asserts only what its scenario adds. `SIMULATOR_TRACE=1` with `--nocapture` prints the events.

mod adversary;
mod attacks;
mod catch_up;
mod checker;
mod data_path;
mod drafts;
mod epochs;
mod fallback;
mod history;
mod late_blocks;
mod leaders;
mod memory;
mod overload;
mod parameters;
mod partitions;
mod producers;
mod readiness;
mod recovery;
mod regions;
mod regressions;
mod relays;
mod replay_lag;
mod restores;
mod slow_blocks;
mod slow_machines;
mod snapshots;
mod stalls;
mod starvation;
mod support;
mod time_bounds;
mod validators;
mod worst_case;
