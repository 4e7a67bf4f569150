//! Runs blocking tasks off the async threads, a bounded number at a time and one per client.

use std::sync::Arc;
use std::time::Duration;

use hinterland_api_types::ErrorCode;
use tokio::sync::Semaphore;

use crate::budget::Connection;
use crate::error::{ApiError, ApiResult};

pub struct BlockingPool {
    permits: Arc<Semaphore>,
    queue_timeout: Duration,
}

impl BlockingPool {
    pub fn new(task_count: usize, queue_timeout: Duration) -> Self {
        Self { permits: Arc::new(Semaphore::new(task_count)), queue_timeout }
    }

    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let timeout = self.queue_timeout;
        let connection = Connection::get_current();
        let acquisition = async {
            let account = connection.get_account();
            let client_permit = account.read_permit.clone().acquire_owned().await;
            account.disk_read_bytes.wait_for_balance().await;
            (client_permit, self.permits.clone().acquire_owned().await)
        };
        let Ok(permits) = tokio::time::timeout(timeout, acquisition).await else {
            let message = format_args!("the read from storage was queued for {timeout:?}");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        };
        // The task holds the permits, because it keeps running if the client disconnects.
        let handle = tokio::task::spawn_blocking(move || {
            let _permits = permits;
            connection.run_blocking(task)?
        });
        handle.await.map_err(|error| ApiError::new(ErrorCode::StorageUnavailable, error))?
    }
}

/// Runs `task`, which reads no storage, on a blocking thread without a queue.
pub async fn run_blocking_task<T: Send + 'static>(
    task: impl FnOnce() -> T + Send + 'static,
) -> ApiResult<T> {
    let connection = Connection::get_current();
    let handle = tokio::task::spawn_blocking(|| connection.run_blocking(task));
    Ok(handle.await.map_err(|error| ApiError::new(ErrorCode::Overloaded, error))??)
}
