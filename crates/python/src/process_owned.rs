//! A value that a forked child neither uses nor drops.

/// The child lacks the threads that may hold the value's locks, and may have closed its descriptors and
/// reused their numbers. So the child leaks it.
pub struct ProcessOwned<T> {
    process_id: u32,
    value: Option<T>,
}

impl<T> ProcessOwned<T> {
    pub fn new(value: T) -> Self {
        Self { process_id: std::process::id(), value: Some(value) }
    }

    /// Returns `None` in a forked child.
    pub fn get(&self) -> Option<&T> {
        self.value.as_ref().filter(|_| self.process_id == std::process::id())
    }
}

impl<T> Drop for ProcessOwned<T> {
    fn drop(&mut self) {
        if self.get().is_none() {
            std::mem::forget(self.value.take());
        }
    }
}
