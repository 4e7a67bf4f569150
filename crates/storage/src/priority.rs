//! The scheduling priority of work that no vote waits for.

/// A thread with this niceness gets a tenth of the CPU time of one that competes with it. A greater
/// value would prolong the rare wait for a lock that a preempted thread holds.
#[cfg(target_os = "linux")]
const NICENESS_INCREMENT: i32 = 10;

/// Makes the calling thread yield the processor to the protocol and the executor.
pub fn lower_thread_priority() {
    // Only Linux applies the niceness to one thread.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(NICENESS_INCREMENT);
}
