//! Keeps a consortium's credit limits out of its genesis file, which every member holds.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use hinterland_types::{
    AdminAction, Chain, DateTime, Nonce, SignedTransaction, Timestamp, Transaction,
};

use crate::files::{SECRET_MODE, create_json, create_private_directory};
use crate::manifest::Manifest;

/// The name of the directory of proposals, beside the genesis file.
const DIRECTORY_NAME: &str = "credit-limits";
/// How long after its creation, or after a later genesis time, a proposal can execute.
const PROPOSAL_LIFETIME: Duration = Duration::from_hours(30 * 24);

/// The actions that give the participants their first credit limits.
#[derive(Default)]
pub struct InitialCreditLimits(Vec<AdminAction>);

impl Manifest {
    /// Sets each credit limit to 0 and returns the actions that restore them. A development chain
    /// keeps its limits, and so does a chain without operators, on which no transaction can set one.
    pub fn take_credit_limits(&mut self) -> Result<InitialCreditLimits> {
        let mut actions = Vec::new();
        if !self.development && !self.operators.is_empty() {
            // A limit of 0 needs its action too, because the ledger cannot tell it from an omitted one.
            for entry in &mut self.participants {
                let participant = entry.name;
                let credit_limit = std::mem::take(&mut entry.credit_limit);
                let action = AdminAction::SetCreditLimit { participant, credit_limit };
                action.check_values().with_context(|| format!("participant {participant}"))?;
                actions.push(action);
            }
        }
        Ok(InitialCreditLimits(actions))
    }
}

impl InitialCreditLimits {
    /// Writes one unsigned transaction per participant beside `genesis_file`. If there is any,
    /// returns what the operators have to do with them.
    pub fn write_proposals(self, chain: &Chain, genesis_file: &Path) -> Result<Option<String>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let output_directory = genesis_file.with_file_name(DIRECTORY_NAME);
        create_private_directory(&output_directory)?;
        let expires_at = get_proposal_expiry(chain);
        for action in self.0 {
            let participant = action.get_participant().expect("a credit limit has a participant");
            let signed = create_proposal(chain, action, expires_at);
            create_json(
                &output_directory.join(format!("{participant}.json")),
                &signed,
                SECRET_MODE,
            )?;
        }
        Ok(Some(format!(
            "Trades on credit get `suspended` until the operators sign and submit {}/*.json with \
             `hinterland transaction`, before {expires_at}.",
            output_directory.display()
        )))
    }
}

pub(crate) fn get_proposal_expiry(chain: &Chain) -> DateTime {
    let Timestamp(start_ms) = Timestamp::now().max(chain.genesis().genesis_time_ms);
    DateTime(Timestamp(start_ms - start_ms % 1_000) + PROPOSAL_LIFETIME)
}

pub(crate) fn create_proposal(
    chain: &Chain,
    action: AdminAction,
    expires_at: DateTime,
) -> SignedTransaction {
    let chain_id = chain.id();
    let nonce = Nonce(rand::random());
    SignedTransaction::new(Transaction { chain_id, nonce, expires_at, action })
}
