//! The scheduling priorities of a node's threads, relative to its protocol thread.

/// A thread with this niceness gets an eighth of the CPU time of an executor thread that competes with it.
/// A greater value would prolong the rare wait for a lock that a preempted thread holds.
const BACKGROUND_NICENESS: i32 = 14;
/// With a third of its weight, the executor's threads leave the protocol thread most of a core. On two
/// busy cores they otherwise delay its relaying by up to 500 ms (`journal/measurements/bare-quorum.md`).
const EXECUTOR_NICENESS: i32 = 5;

/// Makes the calling thread yield the processor to the protocol and the executor.
pub fn lower_thread_priority() {
    set_niceness(BACKGROUND_NICENESS);
}

/// Makes the calling thread, and those that it starts, yield the processor to the protocol.
pub fn set_executor_priority() {
    set_niceness(EXECUTOR_NICENESS);
}

#[cfg(target_os = "linux")]
fn set_niceness(increment: i32) {
    use rustix::process::{getpid, getpriority_process, setpriority_process};
    let main_niceness = getpriority_process(Some(getpid()));
    let _ = main_niceness.and_then(|niceness| setpriority_process(None, niceness + increment));
}

/// Only Linux applies the niceness to one thread.
#[cfg(not(target_os = "linux"))]
fn set_niceness(_increment: i32) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;

    #[test]
    fn background_thread_of_the_executor_has_the_niceness_of_any_other() {
        let read_niceness = || getpriority_process(None).unwrap();
        let initial = read_niceness();
        let lower_twice = move || {
            [set_executor_priority, lower_thread_priority].map(|set_priority| {
                set_priority();
                read_niceness()
            })
        };
        let expected = [5, 14].map(|increment| (initial + increment).min(19));
        assert_eq!(std::thread::spawn(lower_twice).join().unwrap(), expected);
        assert_eq!(read_niceness(), initial);
    }
}
