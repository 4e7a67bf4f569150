//! Lets few TLS handshakes compute at a time, so that thousands of new connections delay no feed.

use std::pin::pin;
use std::task::Poll;

use futures_util::{pending, poll};
use tokio::sync::Semaphore;

/// Leaves half of a producer's API threads to its established connections.
const MAX_COMPUTING_COUNT: usize = 2;

pub struct HandshakeQueue(Semaphore);

impl HandshakeQueue {
    pub fn new() -> Self {
        Self(Semaphore::new(MAX_COMPUTING_COUNT))
    }

    /// Queues each step of `handshake`. A step that waits for the client holds no permit.
    pub async fn run_handshake<F: Future>(&self, handshake: F) -> F::Output {
        let mut handshake = pin!(handshake);
        loop {
            let permit = self.0.acquire().await.expect("the semaphore is never closed");
            // The other ready tasks run first, and the handshakes among them join the queue.
            tokio::task::yield_now().await;
            if let Poll::Ready(output) = poll!(&mut handshake) {
                return output;
            }
            drop(permit);
            pending!();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn later_task_overtakes_queued_handshakes_and_silent_clients_block_none() {
        let (queue, count) = (Arc::new(HandshakeQueue::new()), Arc::new(AtomicUsize::new(0)));
        let (mut silent, mut handshakes) = (JoinSet::new(), JoinSet::new());
        for _ in 0..100 {
            let (first, second, count) = (queue.clone(), queue.clone(), count.clone());
            silent.spawn(async move { first.run_handshake(std::future::pending::<()>()).await });
            let handshake = async move { count.fetch_add(1, Ordering::Relaxed) };
            handshakes.spawn(async move { second.run_handshake(handshake).await });
        }
        let earlier_count = tokio::spawn(async move { count.load(Ordering::Relaxed) });
        assert!(earlier_count.await.unwrap() < 10);
        assert_eq!(handshakes.join_all().await.len(), 100);
    }
}
