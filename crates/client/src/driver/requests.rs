//! The requests that carry batches to producers.

use std::time::{Duration, Instant};

use hinterland_api_types::ErrorCode;
use hinterland_client_core::dispatcher::{Request, RequestId};
use hinterland_client_core::limits::MAX_SMALL_BODY_BYTES;
use hinterland_client_core::router::Reply;
use hinterland_types::{Batch, Intent, Token};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::ChainReader;
use crate::transport::{NodeError, Payload, read_body};

/// A node verifies a repeated token once per connection.
const TOKEN_REUSE_DURATION: Duration = Duration::from_secs(60);

pub(super) struct BatchRequests {
    reader: ChainReader,
    token: Option<Token>,
    token_signed_at: Instant,
    /// Each task returns its reply, and when that arrived.
    pub tasks: JoinSet<(RequestId, Reply, Instant)>,
}

impl BatchRequests {
    pub fn new(reader: ChainReader) -> Self {
        let token = reader.create_token();
        Self { reader, token, token_signed_at: Instant::now(), tasks: JoinSet::new() }
    }

    pub fn refresh_token(&mut self) {
        if self.token_signed_at.elapsed() >= TOKEN_REUSE_DURATION {
            self.token = self.reader.create_token();
            self.token_signed_at = Instant::now();
        }
    }

    pub fn spawn_request(&mut self, request: Request) {
        self.tasks.spawn(send_request(self.reader.clone(), self.token.clone(), request));
    }
}

/// With `token`, the batch does not wait for the budget of an address that other clients share.
async fn send_request(
    reader: ChainReader,
    token: Option<Token>,
    request: Request,
) -> (RequestId, Reply, Instant) {
    let node = request.producer.into();
    let exchange = async {
        // A withdrawal settles nothing, and its trade may settle while it waits.
        if let Err(error) = reader.check_trust_writes()
            && !borsh::from_slice::<Batch>(&request.body)
                .is_ok_and(|batch| batch.intent() == Intent::Withdraw)
        {
            return Err(NodeError::from_transport(error));
        }
        let response = reader.transport().send_request(
            node,
            "/v1/batches",
            token.as_ref(),
            Payload::Binary(request.body),
        );
        read_body(response.await?, MAX_SMALL_BODY_BYTES).await
    };
    let reply = match timeout(request.max_duration, exchange)
        .await
        .unwrap_or(Err(NodeError::Timeout))
    {
        Ok(_) => Reply::Accepted,
        Err(NodeError::Refused(error)) if error.code == ErrorCode::Overloaded => Reply::Overloaded,
        Err(error) => {
            tracing::debug!(%node, %error, "a request to a producer failed");
            Reply::Failed
        }
    };
    (request.id, reply, Instant::now())
}
