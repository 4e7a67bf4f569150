//! What earlier orders have told the bank to pay. The ledger learns of a payout only from a statement,
//! and a restore can make it forget one.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use hinterland_types::{Amount, ObligationReference, ObligationReport, PaymentDirection};

use crate::Iban;
use crate::xml::{find_node, find_text, list_nodes, parse_amount, parse_document};

/// One transfer of a pain.001 file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OrderedTransfer {
    pub message_id: String,
    pub reference: ObligationReference,
    pub amount: Amount,
    pub iban: Iban,
}

/// Reads a file that [`crate::write_payout_order`] has written.
pub fn parse_payout_order(bytes: &[u8]) -> Result<Vec<OrderedTransfer>> {
    let text = encoding_rs::UTF_8.decode(bytes).0;
    let document = parse_document(&text)?;
    let order = find_node(document.root(), &["Document/CstmrCdtTrfInitn"])
        .context("it is no pain.001 file")?;
    let get_text =
        |node, path| find_text(node, &[path]).with_context(|| format!("it lacks {path}"));
    let message_id = get_text(order, "GrpHdr/MsgId")?;
    let parse_transfer = |node| {
        Ok(OrderedTransfer {
            message_id: message_id.clone(),
            reference: get_text(node, "PmtId/EndToEndId")?.parse()?,
            amount: parse_amount(find_node(node, &["Amt/InstdAmt"]).context("it lacks InstdAmt")?)?
                .0,
            iban: get_text(node, "CdtrAcct/Id/IBAN")?.parse()?,
        })
    };
    let transfers = list_nodes(order, "PmtInf/CdtTrfTxInf");
    ensure!(!transfers.is_empty(), "it holds no transfer");
    transfers.into_iter().map(parse_transfer).collect()
}

/// Returns how much of a member's `transfers` no obligation of the restored chain accounts for.
///
/// A transfer is misplaced as far as it exceeds the obligation that it quotes, or if that no longer exists.
/// It is accounted for once it is recorded against an obligation from `first_new_cycle_number` on.
pub fn compute_unrecorded_amount<'a>(
    transfers: impl IntoIterator<Item = &'a OrderedTransfer>,
    obligations: &[ObligationReport],
    first_new_cycle_number: u32,
) -> Amount {
    let mut ordered_amounts = HashMap::<_, i128>::new();
    for transfer in transfers {
        if transfer.reference.cycle_number >= first_new_cycle_number {
            *ordered_amounts.entry(transfer.reference.to_string()).or_default() +=
                transfer.amount.0;
        }
    }
    let mut unrecorded = 0;
    for ObligationReport { obligation, reference, .. } in obligations {
        if obligation.direction == PaymentDirection::ToParticipant
            && obligation.cycle_number >= first_new_cycle_number
        {
            let ordered = ordered_amounts.remove(&reference.to_string()).unwrap_or(0);
            unrecorded += (ordered - obligation.amount.0).max(0)
                - (obligation.paid_amount.0 - ordered).max(0);
        }
    }
    Amount((unrecorded + ordered_amounts.values().sum::<i128>()).max(0))
}
