//! The command-line form of each action.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use hinterland_provisioning::key_files::read_member_public_key;
use hinterland_types::{
    AdminAction, Amount, BlockId, Chain, DateTime, Epoch, GateExtension, Height, LostBlocks, Name,
    PaymentDirection, PaymentReference, PaymentRow, PaymentTerms, Price, Quantity, QuarterHour,
    check_payment_reference,
};

use super::clearing::ClearingArgs;
use super::node_change::NodeChangeArgs;
use crate::commands::UsageError;

#[derive(clap::Subcommand)]
pub enum ActionArgs {
    /// Admits a participant, with a zero balance and no agent
    Admit {
        participant: Name,
        /// The participant's public key file, from `hinterland keygen`
        #[arg(long, value_name = "FILE")]
        public_key: PathBuf,
        #[arg(long, value_name = "AMOUNT")]
        credit_limit: Amount,
    },
    /// Refuses every new confirmation that involves a participant
    Suspend { participant: Name },
    /// Ends a suspension
    Reinstate { participant: Name },
    /// Sets how far below zero a participant's cash balance may go
    SetCreditLimit { participant: Name, credit_limit: Amount },
    /// Replaces a participant's key, which ends its tokens and feeds
    RotateKey {
        participant: Name,
        /// The new public key file, from `hinterland keygen`
        #[arg(long, value_name = "FILE")]
        public_key: PathBuf,
    },
    /// Keeps the gates of a delivery and of all later ones open, or reopens them
    ExtendGate {
        /// The first delivery_start, such as 2030-01-31T14:15:00Z
        #[arg(long, value_name = "TIME")]
        first_delivery: QuarterHour,
        /// The time before which none of these gates closes
        #[arg(long, value_name = "TIME")]
        closes_at: DateTime,
    },
    /// Records that a participant has paid the clearing house, which raises its balance
    PaymentFrom(PaymentArgs),
    /// Records that the clearing house pays a participant, which lowers its balance
    PaymentTo(PaymentArgs),
    #[command(flatten)]
    Clearing(ClearingArgs),
    /// Lets an agent confirm a participant's trades. The participant signs
    AuthoriseAgent { participant: Name, agent: Name },
    /// Ends an agent's authority. The participant signs
    RevokeAgent { participant: Name, agent: Name },
    /// Adds, removes or rekeys nodes, which starts the next epoch once they are ready
    ChangeNodes(NodeChangeArgs),
    /// Discards the pending change of the nodes, or the pending release
    CancelChange {
        /// The current epoch, as printed by `hinterland status`
        #[arg(long, value_name = "N")]
        epoch: u32,
    },
    /// Adds an operator, who signs transactions and reads all data
    AddOperator(ReaderArgs),
    /// Removes an operator, which voids its tokens and its signatures
    RemoveOperator { operator: Name },
    /// Sets the number of operators that must sign a transaction
    SetOperatorThreshold { operator_threshold: u32 },
    /// Adds an auditor, who reads all data
    AddAuditor(ReaderArgs),
    /// Removes an auditor, which voids its tokens
    RemoveAuditor { auditor: Name },
    /// Adds a bidding zone
    AddZone { zone: Name },
    /// Refuses every new confirmation in a zone. Its positions and results stay
    SuspendZone { zone: Name },
    /// Ends the suspension of a zone
    ReinstateZone { zone: Name },
    /// Sets the largest absolute price per MWh of a new confirmation
    SetPriceLimit { price_limit: Price },
    /// Sets the largest quantity in MWh of a new confirmation
    SetQuantityLimit { quantity_limit: Quantity },
    /// Sets the number of unmatched confirmations that one participant may have
    SetPendingQuota { pending_quota: u32 },
    /// Sets the one-way delay that the nodes' timeouts allow for
    SetNetworkDelay { network_delay_ms: u64 },
    /// Supplies the exact references of earlier payments whose blocks no node holds
    RevealReferences {
        #[arg(value_name = "TEXT", required = true)]
        references: Vec<PaymentReference>,
    },
    /// Declares that no node holds a range of blocks, so that pruning continues
    DeclareLostBlocks {
        first_height: u64,
        last_height: u64,
        /// The id of the block below FIRST_HEIGHT
        previous_block_id: BlockId,
    },
}

#[derive(clap::Args)]
pub struct ReaderArgs {
    name: Name,
    /// The public key file, from `hinterland keygen`
    #[arg(long, value_name = "FILE")]
    public_key: PathBuf,
}

#[derive(clap::Args)]
pub struct PaymentArgs {
    participant: Name,
    amount: Amount,
    /// The bank's reference, in printable ASCII. The ledger records each reference once
    #[arg(long, value_name = "TEXT")]
    reference: PaymentReference,
    /// The cycle whose obligation the payment settles [default: it changes the cash balance]
    #[arg(long, value_name = "ID")]
    cycle: Option<Name>,
}

impl PaymentArgs {
    fn into_action(self, direction: PaymentDirection) -> AdminAction {
        let Self { participant, amount, reference, cycle } = self;
        if cycle.is_some() {
            let row =
                PaymentRow::new(PaymentTerms { participant, direction, amount }, reference, cycle);
            return AdminAction::RecordPayments { payments: vec![row] };
        }
        AdminAction::RecordPayment { participant, direction, amount, reference }
    }
}

impl ActionArgs {
    pub fn into_action(self, chain: &Arc<Chain>) -> Result<AdminAction> {
        let action = match self {
            Self::Admit { participant, public_key, credit_limit } => {
                let public_key = read_member_public_key(&public_key)?;
                AdminAction::AdmitParticipant { participant, public_key, credit_limit }
            }
            Self::Suspend { participant } => AdminAction::SuspendParticipant { participant },
            Self::Reinstate { participant } => AdminAction::ReinstateParticipant { participant },
            Self::SetCreditLimit { participant, credit_limit } => {
                AdminAction::SetCreditLimit { participant, credit_limit }
            }
            Self::RotateKey { participant, public_key } => AdminAction::RotateKey {
                participant,
                public_key: read_member_public_key(&public_key)?,
            },
            Self::ExtendGate { first_delivery, closes_at } => {
                AdminAction::ExtendGate(GateExtension { first_delivery, closes_at })
            }
            Self::CancelChange { epoch } => AdminAction::CancelChange { epoch: Epoch(epoch) },
            Self::ChangeNodes(args) => AdminAction::ChangeNodes(args.into_change()?),
            Self::AddOperator(ReaderArgs { name, public_key }) => AdminAction::AddOperator {
                operator: name,
                public_key: read_member_public_key(&public_key)?,
            },
            Self::RemoveOperator { operator } => AdminAction::RemoveOperator { operator },
            Self::SetOperatorThreshold { operator_threshold } => {
                AdminAction::SetOperatorThreshold { operator_threshold }
            }
            Self::AddAuditor(ReaderArgs { name, public_key }) => AdminAction::AddAuditor {
                auditor: name,
                public_key: read_member_public_key(&public_key)?,
            },
            Self::RemoveAuditor { auditor } => AdminAction::RemoveAuditor { auditor },
            Self::AddZone { zone } => AdminAction::AddZone { zone },
            Self::SuspendZone { zone } => AdminAction::SuspendZone { zone },
            Self::ReinstateZone { zone } => AdminAction::ReinstateZone { zone },
            Self::SetPriceLimit { price_limit } => AdminAction::SetPriceLimit { price_limit },
            Self::SetQuantityLimit { quantity_limit } => {
                AdminAction::SetQuantityLimit { quantity_limit }
            }
            Self::SetPendingQuota { pending_quota } => {
                AdminAction::SetPendingQuota { pending_quota }
            }
            Self::SetNetworkDelay { network_delay_ms } => {
                AdminAction::SetNetworkDelay { network_delay_ms }
            }
            Self::RevealReferences { references } => AdminAction::RevealReferences { references },
            Self::DeclareLostBlocks { first_height, last_height, previous_block_id } => {
                AdminAction::DeclareLostBlocks(LostBlocks {
                    first_height: Height(first_height),
                    last_height: Height(last_height),
                    previous_block_id,
                })
            }
            Self::Clearing(args) => args.into_action(chain)?,
            Self::PaymentFrom(payment) => payment.into_action(PaymentDirection::FromParticipant),
            Self::PaymentTo(payment) => payment.into_action(PaymentDirection::ToParticipant),
            Self::AuthoriseAgent { participant, agent } => {
                AdminAction::AuthoriseAgent { participant, agent }
            }
            Self::RevokeAgent { participant, agent } => {
                AdminAction::RevokeAgent { participant, agent }
            }
        };
        let reference = action.as_payment().map(|(_, reference)| reference);
        let check = action.check_values().and(reference.map_or(Ok(()), check_payment_reference));
        check.map_err(|error| UsageError(error.to_string()))?;
        Ok(action)
    }
}
