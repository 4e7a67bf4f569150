//! The panic policy. A panic aborts the process, because a node must not continue with a violated
//! invariant or a lost thread. The exception is a panic inside [`contain_panic`].

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::thread;
use std::time::Duration;

/// It allows for resolving a backtrace.
const PRINT_TIMEOUT: Duration = Duration::from_secs(5);

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// An operation panicked. The panic hook has logged the message.
#[derive(Debug, thiserror::Error)]
#[error("the node failed to answer this request; its log has the cause")]
pub struct ContainedPanic;

/// Makes every panic outside [`contain_panic`] abort the process before it unwinds.
pub fn install_panic_policy() {
    let print_message = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        if IS_CONTAINED.get() {
            tracing::error!(panic = %information, "a request panicked");
        } else {
            // Printing blocks while nothing reads standard error.
            let _ = thread::Builder::new().spawn(|| {
                thread::sleep(PRINT_TIMEOUT);
                std::process::abort();
            });
            print_message(information);
            std::process::abort();
        }
    }));
}

/// Runs `operation`, which must not change the protocol's state, the ledger or the storage.
pub fn contain_panic<T>(operation: impl FnOnce() -> T) -> Result<T, ContainedPanic> {
    let was_contained = IS_CONTAINED.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(operation));
    IS_CONTAINED.set(was_contained);
    result.map_err(|_| ContainedPanic)
}

/// Applies [`contain_panic`] to each poll of `future`.
pub(crate) async fn contain_future<F: Future>(future: F) -> Result<F::Output, ContainedPanic> {
    let mut future = std::pin::pin!(future);
    std::future::poll_fn(|context| match contain_panic(|| future.as_mut().poll(context)) {
        Ok(poll) => poll.map(Ok),
        Err(error) => Err(error).into(),
    })
    .await
}
