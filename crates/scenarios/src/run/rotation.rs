//! Rotates the agent's key while batches of both the old and the new key are in flight.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hinterland_api_types::{AccountResponse, BatchRequest, ErrorCode};
use hinterland_client::{Client, ClientOptions, Resolution};
use hinterland_devnet::{AGENT_NAME, Devnet};
use hinterland_types::{
    AdminAction, Batch, BatchContent, Chain, Height, Name, Nonce, Price, Quantity, QuarterHour,
    Role, SigningKey, Timestamp, Token, Trade,
};
use rayon::prelude::*;

use super::operator::Operator;
use crate::history::{KeyRequest, KeyUse};
use crate::record::http::{Endpoint, RequestError, create_tls_config};

const BATCH_INTERVAL: Duration = Duration::from_millis(5);
/// How long batches are sent before the transaction, and after its receipt.
const OVERLAP: Duration = Duration::from_millis(600);
/// The lifetime of a batch and of a token, and the timeout of the resubmission.
const LIFETIME: Duration = Duration::from_secs(30);
const DELIVERY_DELAY: Duration = Duration::from_hours(24);

/// Replaces `old_key` with `new_key`, and returns every use of the two.
pub fn rotate_agent_key(
    devnet: &Devnet,
    operator: &Operator,
    old_key: &SigningKey,
    new_key: &SigningKey,
) -> Result<Vec<KeyUse>> {
    let chain = devnet.chain();
    let agent = AGENT_NAME.parse()?;
    let keys = [old_key, new_key];
    let endpoints = list_running_endpoints(devnet, devnet.auditor_token())?;
    let is_stopped = AtomicBool::new(false);
    let (height, mut uses) = thread::scope(|scope| {
        let sender = scope.spawn(|| send_batches(chain, &endpoints, agent, keys, &is_stopped));
        thread::sleep(OVERLAP);
        let action =
            AdminAction::RotateKey { participant: agent, public_key: new_key.public_key() };
        let height = operator.apply_action(devnet, action);
        thread::sleep(OVERLAP);
        is_stopped.store(true, Ordering::Relaxed);
        (height, sender.join().expect("the sender does not panic"))
    });
    let height = height?;

    // The other trades of the old key are never signed again, so a late result exposes it.
    let old_uses = uses.iter().filter(|key_use| key_use.public_key == old_key.public_key());
    let trades = old_uses.step_by(2).filter_map(|key_use| key_use.get_trade().cloned()).collect();
    uses.extend(resubmit_trades(devnet, agent, new_key, trades)?);

    for key in keys {
        let token = Token::sign(chain, key, agent, Timestamp::now() + LIFETIME);
        let member_endpoints = list_running_endpoints(devnet, &token)?;
        let reads = endpoints.par_iter().zip(&member_endpoints);
        let requests = reads.filter_map(|(auditor, member)| try_token(auditor, member, height));
        let create_use = |request| KeyUse { signer: agent, public_key: key.public_key(), request };
        let reads: Vec<_> = requests.map(create_use).collect();
        ensure!(!reads.is_empty(), "no node has answered a read at height {height}");
        uses.extend(reads);
    }
    Ok(uses)
}

fn list_running_endpoints(devnet: &Devnet, token: &Token) -> Result<Vec<Endpoint>> {
    let tls = create_tls_config(None)?;
    let mut endpoints = Vec::new();
    for node in devnet.nodes() {
        if devnet.is_running(node.name)? {
            endpoints.push(Endpoint::new(node.name, &node.api_url, token, tls.clone()));
        }
    }
    Ok(endpoints)
}

/// Sends a new trade under each of `keys` to the producers in turn, until `is_stopped` is set.
fn send_batches(
    chain: &Chain,
    endpoints: &[Endpoint],
    signer: Name,
    keys: [&SigningKey; 2],
    is_stopped: &AtomicBool,
) -> Vec<KeyUse> {
    let producers = endpoints.iter().filter(|endpoint| endpoint.node.role == Role::Producer);
    let mut uses = Vec::new();
    for producer in producers.cycle().take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
        for key in keys {
            let trade = create_trade(chain);
            let now = Timestamp::now();
            let expiry_slot = chain.get_slot_at(now + LIFETIME);
            let trades = vec![trade.clone()];
            let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot, trades };
            let request = BatchRequest::from(&Batch::sign(chain, key, content));
            // An acknowledgement promises nothing, so only the chain shows what was accepted.
            producer.post_json("/v1/batches", &request).ok();
            let request = KeyRequest::Batch { trade, receipt_height: None };
            uses.push(KeyUse { signer, public_key: key.public_key(), request });
        }
        thread::sleep(BATCH_INTERVAL);
    }
    uses
}

/// The price is zero, because `bench` expects that only its own trades change a balance.
fn create_trade(chain: &Chain) -> Trade {
    let directory = chain.genesis_directory();
    Trade {
        trade_id: format!("rotation-{}", rand::random::<u64>()).parse().expect("it is valid"),
        buyer: directory.participants()[0].name,
        seller: directory.participants()[1].name,
        zone: directory.zones()[0],
        delivery_start: QuarterHour::containing(Timestamp::now() + DELIVERY_DELAY),
        duration_min: 15,
        quantity_mwh: Quantity(1),
        price_per_mwh: Price(0),
    }
}

/// Submits `trades` through the client library, and fails unless each gets a final result.
#[tokio::main(flavor = "current_thread")]
async fn resubmit_trades(
    devnet: &Devnet,
    signer: Name,
    key: &SigningKey,
    trades: Vec<Trade>,
) -> Result<Vec<KeyUse>> {
    let options = ClientOptions::default();
    let client = Client::connect(devnet.chain().clone(), signer, key.clone(), options).await?;
    let submissions = trades.iter().map(|trade| client.submit(trade.clone()));
    let submissions = submissions.collect::<Result<Vec<_>, _>>()?;
    let mut uses = Vec::new();
    for (trade, submission) in trades.into_iter().zip(submissions) {
        let resolution = tokio::time::timeout(LIFETIME, submission).await;
        let receipt_height = match resolution.context("a resubmitted trade has no result")?? {
            Resolution::Final(result) => Some(result.create_receipt().height),
            other => bail!("trade {} has outcome {}", trade.trade_id, other.outcome()),
        };
        let request = KeyRequest::Batch { trade, receipt_height };
        uses.push(KeyUse { signer, public_key: key.public_key(), request });
    }
    Ok(uses)
}

/// Reads with the token of `member`, once the same node has answered `auditor` at `min_height`.
/// Returns nothing if the node is not ready for either read.
fn try_token(auditor: &Endpoint, member: &Endpoint, min_height: Height) -> Option<KeyRequest> {
    let path = format!("/v1/accounts/{AGENT_NAME}?min_height={min_height}");
    let height = auditor.get_json::<AccountResponse>(&path).ok()?.height;
    let is_answered = match member.get_json::<AccountResponse>(&path) {
        Ok(_) => true,
        Err(RequestError::Refused(refusal)) if refusal.code == ErrorCode::Unauthenticated => false,
        Err(_) => return None,
    };
    Some(KeyRequest::Read { node: member.node, height, is_answered })
}
