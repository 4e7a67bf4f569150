//! Decides who pays for a request, and delays or refuses it while that budget is used up.

use std::hash::Hash;
use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use futures_util::{StreamExt, stream};
use hinterland_api_types::ErrorCode;
use hinterland_types::{Authority, Name, Transaction};
use tokio::sync::OwnedSemaphorePermit;

use super::{Account, ClientId, Connection};
use crate::error::{ApiError, ApiResult};

/// A response of at most this length is sent even to a member without free memory.
const MAX_SMALL_RESPONSE_BYTES: usize = 4 * 1024;

impl Connection {
    /// Charges the request to the member's account that `find_account` returns, or else to the address.
    /// The budget of the address does not precede `find_account`, because a member may share its address
    /// with a client that has none left.
    pub async fn admit_request(
        &self,
        find_account: impl FnOnce() -> Option<Arc<Account>>,
    ) -> ApiResult<()> {
        self.charge_cpu_time();
        self.record_activity();
        self.set_account(find_account().unwrap_or_else(|| self.address_account.clone()));
        self.check_budget().await
    }

    pub fn get_member_account(&self, member: Name) -> Arc<Account> {
        self.budgets.get_account(ClientId::Member(member))
    }

    fn has_memory(&self, client: ClientId, reserved_bytes: usize) -> bool {
        !client.is_member() || reserved_bytes < self.budgets.limits.max_memory_bytes_per_client
    }

    /// Waits until the current account has memory and CPU time left.
    pub async fn wait_for_budget(&self) {
        let account = self.get_account();
        let mut reserved_bytes = account.reserved_bytes.subscribe();
        let _ = reserved_bytes.wait_for(|&bytes| self.has_memory(account.client, bytes)).await;
        account.cpu_time_us.wait_for_balance().await;
    }

    async fn check_budget(&self) -> ApiResult<()> {
        self.limit_wait(self.wait_for_budget()).await
    }

    /// Precedes the work of a request that has waited since its admission.
    pub async fn check_cpu_time(&self) -> ApiResult<()> {
        self.limit_wait(self.get_account().cpu_time_us.yield_and_wait_for_balance()).await
    }

    /// Precedes the assembly of a large response, which is charged only once it is complete.
    pub async fn acquire_response_permit(&self) -> ApiResult<OwnedSemaphorePermit> {
        let acquisition = async {
            let permit = self.get_account().response_permit.clone().acquire_owned().await;
            self.wait_for_budget().await;
            permit.expect("the semaphore is never closed")
        };
        self.limit_wait(acquisition).await
    }

    /// Refuses the request if `waiting` for a budget exceeds `read_timeout`.
    async fn limit_wait<T>(&self, waiting: impl Future<Output = T>) -> ApiResult<T> {
        if let Ok(output) = tokio::time::timeout(self.budgets.limits.read_timeout, waiting).await {
            return Ok(output);
        }
        self.check_memory()?;
        let client = self.get_account().client;
        let rate = self.budgets.limits.cpu_time_us.per_second;
        let message = format_args!("{client} exceeds {rate} microseconds of CPU time per second");
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    pub fn check_memory(&self) -> ApiResult<()> {
        let account = self.get_account();
        let client = account.client;
        let bytes = *account.reserved_bytes.borrow();
        if self.has_memory(client, bytes) {
            return Ok(());
        }
        let limit = self.budgets.limits.max_memory_bytes_per_client;
        let message = format_args!(
            "{client} has {bytes} bytes in unfinished requests and unread responses; the limit is {limit}"
        );
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    /// Charges `body` until it is sent. A stream produces a frame only while CPU time is left.
    pub async fn reserve_body(self: Arc<Self>, body: Body) -> ApiResult<Body> {
        if body.size_hint().exact().is_some() {
            let bytes = to_bytes(body, usize::MAX).await.expect("the body is in memory");
            // Concurrent requests were all admitted before any had a response.
            if bytes.len() > MAX_SMALL_RESPONSE_BYTES {
                self.check_memory()?;
            }
            return Ok(self.reserve_bytes(bytes).into());
        }
        let frames = stream::unfold((self, body.into_data_stream()), |mut state| async {
            let (connection, frames) = &mut state;
            connection.get_account().cpu_time_us.wait_for_balance().await;
            let frame = frames.next().await?;
            connection.record_activity();
            Some((frame.map(|bytes| connection.reserve_bytes(bytes)), state))
        });
        Ok(Body::from_stream(frames))
    }
}

/// Charges a request without a token to `signer`, who has signed the verified and unexpired message
/// `id`. Whoever has seen the message can send it, so its sender pays for each repetition.
pub async fn admit_signed_request(signer: Name, id: impl Hash) -> ApiResult<()> {
    let connection = Connection::get_current();
    let is_new = connection.budgets.recent_ids.lock().insert_id(id);
    if is_new && !connection.get_account().client.is_member() {
        connection.set_account(connection.get_member_account(signer));
        connection.check_budget().await?;
    }
    Ok(())
}

/// Admits a verified and unexpired `transaction`, which every node then executes and stores. The
/// operators have no limit, because they sign jointly and admit thousands of members at once.
pub async fn admit_transaction(transaction: &Transaction) -> ApiResult<()> {
    let Authority::Participant(signer) = transaction.action.get_authority() else { return Ok(()) };
    let id = transaction.compute_id();
    admit_signed_request(signer, id).await?;
    let budgets = &Connection::get_current().budgets;
    let account = budgets.get_account(ClientId::Member(signer));
    let mut recent_ids = budgets.recent_ids.lock();
    let admission_id = ("admitted", id);
    if recent_ids.contains_id(admission_id) {
        return Ok(());
    }
    if account.transactions.get_delay(1).is_some() {
        let rate = budgets.limits.transactions.per_second;
        let message = format_args!("{signer} exceeds {rate} transactions per second");
        return Err(ApiError::new(ErrorCode::Overloaded, message));
    }
    account.transactions.charge_amount(1);
    recent_ids.insert_id(admission_id);
    Ok(())
}
