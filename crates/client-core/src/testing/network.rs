//! The ledger's rules for one identity, without signatures or tries, so that a test can run a million
//! blocks. `tracker::tests` compares it with the real ledger.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::*;

use super::contract::{MISTYPED, Terms, TradeState};
use super::create_ledger;
use crate::clock::{Now, get_slot_time};
use crate::resolution::ResultHandle;

pub const BLOCK_INTERVAL: Duration = Duration::from_secs(2);
/// The terms of a trade with another identity, which stays pending.
pub const UNRELATED: Terms = 8;
const MAX_HEIGHT: u64 = 200;

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let block_interval_ms = BLOCK_INTERVAL.as_millis() as u64;
    let parameters = Parameters { block_interval_ms, ..Parameters::default() };
    Fixture::new(&FixtureConfig { parameters, ..FixtureConfig::default() })
});
#[allow(clippy::disallowed_methods, reason = "only differences of instants are used")]
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
static TRADE: LazyLock<Trade> = LazyLock::new(|| FIXTURE.create_trade("T-1", 0, 1));
static FINALITY_PROOF: LazyLock<FinalityProof> = LazyLock::new(|| {
    let mut ledger = create_ledger(&FIXTURE);
    let feed = (TRADE.buyer, SessionId(Default::default()), true);
    super::finalize_results(&FIXTURE, &mut ledger, (Slot(1), 0, 0), &[], feed).finality_proof
});
thread_local! {
    static EMPTY_BLOCKS: Vec<Arc<VerifiedResults>> =
        (0..MAX_HEIGHT).map(|height| create_block(height, Vec::new())).collect();
}

fn create_block(height: u64, results: Vec<ProvenResult>) -> Arc<VerifiedResults> {
    let mut proof = FINALITY_PROOF.clone();
    (proof.headers[0].height, proof.headers[0].slot) = (Height(height), Slot(height));
    Arc::new(VerifiedResults::create_unproven(&FIXTURE.chain, proof, results))
}

/// The signer is the buyer.
pub fn create_trade(terms: Terms) -> Trade {
    let mut trade = Trade { price_per_mwh: Price(terms.into()), ..TRADE.clone() };
    match terms {
        MISTYPED => trade.delivery_start.0 += 365 * 96,
        UNRELATED => trade.trade_id = "unrelated".parse().expect("the id is valid"),
        _ => {}
    }
    trade
}

pub fn get_terms(trade: &Trade) -> Terms {
    trade.price_per_mwh.0 as Terms
}

#[derive(Debug, Clone)]
pub struct SentBatch {
    pub id: BatchId,
    pub expiry_slot: Slot,
    pub intent: Intent,
    pub trades: Vec<Trade>,
}

#[derive(Clone, Copy)]
pub struct IdentityState {
    pub state: TradeState,
    pending_expiry: Slot,
    replacement_expiry: Slot,
    result_location: ResultLocation,
}

impl IdentityState {
    pub fn new(state: TradeState) -> Self {
        let result_location = ResultLocation { height: Height(0), leaf_index: 0 };
        Self { state, pending_expiry: Slot(0), replacement_expiry: Slot(0), result_location }
    }
}

pub struct FinalBlock {
    pub results: Arc<VerifiedResults>,
    pub batch_ids: Vec<BatchId>,
}

/// A block's height is its slot.
pub struct Network {
    pub identity: IdentityState,
    pub blocks: Vec<FinalBlock>,
    /// The batches for the next block.
    pub batches: Vec<SentBatch>,
    pub delayed_batches: Vec<SentBatch>,
    pub is_quota_full: bool,
    pub is_suspended: bool,
    batch_count: u64,
}

impl Network {
    pub fn new(state: TradeState) -> Self {
        let mut network = Self {
            identity: IdentityState::new(state),
            blocks: Vec::with_capacity(32),
            batches: Vec::new(),
            delayed_batches: Vec::new(),
            is_quota_full: false,
            is_suspended: false,
            batch_count: 0,
        };
        (0..3).for_each(|_| network.finalize_block());
        network
    }

    pub fn get_height(&self) -> Height {
        Height(self.blocks.len() as u64 - 1)
    }

    pub fn read_clock(&self) -> Now {
        let Height(height) = self.get_height();
        let time = get_slot_time(&FIXTURE.chain, Slot(height));
        let instant = *ORIGIN + BLOCK_INTERVAL * height as u32;
        Now { instant, estimate: time, lower_bound: time, is_system_time_ahead: false }
    }

    pub fn create_batch_id(&mut self) -> BatchId {
        self.batch_count += 1;
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(&self.batch_count.to_le_bytes());
        borsh::from_slice(&bytes).expect("an id has 32 bytes")
    }

    pub fn get_result(&self, location: ResultLocation) -> ResultHandle {
        let block = &self.blocks[location.height.0 as usize];
        ResultHandle::new(block.results.clone(), location.leaf_index as usize)
    }

    pub fn find_pending_trade(&self) -> Option<Trade> {
        let TradeState::Pending(terms) = self.identity.state else { return None };
        Some(create_trade(terms))
    }

    /// The delayed batches arrive in the reverse order, after the others.
    pub fn release_batches(&mut self) {
        self.batches.extend(self.delayed_batches.drain(..).rev());
    }

    pub fn finalize_block(&mut self) {
        let height = self.blocks.len() as u64;
        let (mut results, mut batch_ids) = (Vec::new(), Vec::new());
        for SentBatch { id, expiry_slot, intent, trades } in std::mem::take(&mut self.batches) {
            if expiry_slot < Slot(height) {
                continue;
            }
            batch_ids.push(id);
            for trade in trades {
                let leaf_index = results.len() as u32;
                let location = ResultLocation { height: Height(height), leaf_index };
                let outcome = self.execute_trade(get_terms(&trade), intent, expiry_slot, location);
                let (salt, submitter) = (Salt::ZERO, trade.buyer);
                if outcome != Outcome::Pending {
                    results.push(ProvenResult { leaf_index, salt, submitter, outcome, trade });
                }
            }
        }
        let results = match results.is_empty() {
            true => EMPTY_BLOCKS.with(|blocks| blocks[height as usize].clone()),
            false => create_block(height, results),
        };
        self.blocks.push(FinalBlock { results, batch_ids });
    }

    pub fn execute_trade(
        &mut self,
        terms: Terms,
        intent: Intent,
        expiry_slot: Slot,
        location: ResultLocation,
    ) -> Outcome {
        use TradeState::*;
        let identity = &mut self.identity;
        let first_expiry = match intent {
            Intent::RepeatConfirm(slot) | Intent::RepeatReplace(slot) => slot.min(expiry_slot),
            _ => expiry_slot,
        };
        let may_replace = intent.is_correction()
            && first_expiry >= identity.replacement_expiry
            && (first_expiry >= identity.pending_expiry || !intent.is_repetition());
        let outcome = match (identity.state, intent) {
            _ if terms == UNRELATED => return Outcome::Pending,
            (Final(own, _), _) if own == terms => Outcome::Duplicate(identity.result_location),
            (Final(..), _) => Outcome::Conflict,
            _ if terms == MISTYPED => Outcome::OutsideWindow,
            (Pending(own), Intent::Withdraw) if own == terms => Outcome::Withdrawn,
            (Pending(_), Intent::Withdraw) => Outcome::Mismatch,
            (_, Intent::Withdraw) => Outcome::NotPending,
            _ if self.is_suspended => Outcome::Suspended,
            (Pending(own), _) if own == terms || may_replace => Outcome::Pending,
            (Awaiting(other), _)
                if other == terms && first_expiry >= identity.replacement_expiry =>
            {
                Outcome::Settled
            }
            (Pending(_) | Awaiting(_), _) => Outcome::Mismatch,
            (Free, _) if self.is_quota_full => Outcome::QuotaExceeded,
            (Free, _) => Outcome::Pending,
        };
        if outcome.is_final() {
            (identity.state, identity.result_location) = (Final(terms, outcome), location);
        }
        let is_refused_by_counterparty =
            outcome == Outcome::Mismatch && matches!(identity.state, Awaiting(_));
        if intent.is_correction() && (outcome == Outcome::Pending || is_refused_by_counterparty) {
            identity.replacement_expiry = identity.replacement_expiry.max(first_expiry);
        }
        if outcome == Outcome::Pending && identity.state != Pending(terms) {
            (identity.state, identity.pending_expiry) = (Pending(terms), first_expiry);
        }
        outcome
    }
}
