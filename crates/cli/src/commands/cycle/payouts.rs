//! Orders each payout once.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hinterland_bank::{
    BankAccount, Bic, HolderName, Iban, ObligationIndex, PayoutOrder, compute_unrecorded_amount,
    format_amount, parse_bank_details, write_payout_order,
};
use hinterland_client::CycleReport;
use hinterland_trade_import::read_trade_bytes;
use hinterland_types::{
    Chain, DateTime, DeliveryDay, Name, ObligationReport, ObligationStatus, PaymentDirection,
};

use super::ExportArgs;
use super::order_directory::{OrderDirectory, StoredTransfer};
use crate::session::Session;

#[derive(clap::Args)]
pub struct PayoutArgs {
    #[command(flatten)]
    export: ExportArgs,
    /// A CSV file with the columns participant, name, iban and optionally bic
    #[arg(long, value_name = "FILE")]
    bank_details: PathBuf,
    /// The holder of the house's bank account
    #[arg(long, value_name = "TEXT")]
    house_name: HolderName,
    #[arg(long, value_name = "IBAN")]
    house_iban: Iban,
    #[arg(long, value_name = "BIC")]
    house_bic: Option<Bic>,
    /// [default: the cycle's value date]
    #[arg(long, value_name = "DATE")]
    execution_date: Option<DeliveryDay>,
    /// Withholds the payout of this participant
    #[arg(long = "exclude", value_name = "NAME")]
    excluded_participants: Vec<Name>,
    /// The id of a further order for the cycle [default: the same for every export, so that the bank refuses a repetition]
    #[arg(long, value_name = "TEXT")]
    message_id: Option<String>,
    /// Orders this participant's unpaid amount although an earlier order may cover it, as after a return by the bank
    #[arg(long = "reorder", value_name = "NAME")]
    reordered_participants: Vec<Name>,
    /// Holds a copy of every order. All operators use the same one [default: beside the trust file]
    #[arg(long, value_name = "DIRECTORY")]
    order_directory: Option<PathBuf>,
    /// Confirms that the books match the bank's since the restore that started this epoch. After a restore, it is required
    #[arg(long, value_name = "EPOCH")]
    reconciled_restore: Option<u32>,
}

/// A restore can abandon the record of a payout that the bank has made, and the ledger cannot tell
/// whether it has. Each later restore has another epoch, so a script's confirmation does not cover it.
fn check_reconciliation(chain: &Chain, reconciled_epoch: Option<u32>) -> Result<()> {
    let Some(restore) = chain.iter_restores().next_back() else { return Ok(()) };
    let (epoch, kept_until) =
        (restore.next_epoch.0, chain.get_slot_start(restore.start_block.slot));
    ensure!(
        reconciled_epoch == Some(epoch),
        "the network was restored to its state at {}, so this order could repeat payouts that the \
         bank has already made. Import the bank's statements since then, exclude the payouts that it \
         has accepted and not booked, and confirm that with --reconciled-restore {epoch}",
        DateTime(kept_until)
    );
    Ok(())
}

pub fn write_payouts(args: PayoutArgs) -> Result<()> {
    let path = &args.bank_details;
    let accounts = read_trade_bytes(path).and_then(|bytes| parse_bank_details(&bytes));
    let accounts = accounts.with_context(|| format!("cannot use {}", path.display()))?;
    let (session, CycleReport { terms, cycle, mut obligations }) = args.export.read_cycle()?;
    let chain = session.reader.chain();
    check_reconciliation(&chain, args.reconciled_restore)?;
    let options =
        [("exclude", &args.excluded_participants), ("reorder", &args.reordered_participants)];
    for (option, names) in options {
        for name in names {
            let is_listed = obligations.iter().any(|report| report.participant == *name);
            ensure!(is_listed, "--{option} {name} has no obligation in cycle {}", cycle.cycle);
        }
    }
    obligations.retain(|report| {
        report.obligation.direction == PaymentDirection::ToParticipant
            && report.status != ObligationStatus::Paid
            && !args.excluded_participants.contains(&report.participant)
    });
    ensure!(!obligations.is_empty(), "cycle {} has no unpaid payout", cycle.cycle);

    let directory = OrderDirectory::open(args.order_directory.clone(), &chain)?;
    let default_id = format!("HL-{}-{}", &chain.id().to_string()[..12], cycle.cycle_number);
    let message_id = args.message_id.as_ref().unwrap_or(&default_id);
    // The bank refuses a second first order by its id, so a directory that lacks the first can do no harm.
    let mut transfers = directory.transfers.iter().map(|stored| &stored.transfer);
    ensure!(
        *message_id == default_id
            || transfers.any(|t| t.reference.cycle_number == cycle.cycle_number),
        "--message-id is for a further order, and {} has no earlier one for cycle {}. Copy the \
         orders that have been written into it, or omit --message-id if this is the first",
        directory.path.display(),
        cycle.cycle
    );
    let earlier =
        directory.transfers.iter().filter(|stored| stored.transfer.message_id != *message_id);
    let candidates = obligations
        .iter()
        .filter(|report| !args.reordered_participants.contains(&report.participant));
    let omissions =
        find_omissions(&session, &Vec::from_iter(earlier), candidates.collect(), &accounts)?;
    for (name, reason) in &omissions {
        eprintln!("{name} is omitted: {reason}");
    }
    obligations.retain(|report| !omissions.contains_key(&report.participant));
    ensure!(!obligations.is_empty(), "every unpaid payout of cycle {} is omitted", cycle.cycle);

    let order = PayoutOrder {
        message_id,
        cycle: &cycle,
        currency: terms.currency,
        execution_date: args.execution_date.unwrap_or(cycle.value_date),
        house: &BankAccount { holder: args.house_name, iban: args.house_iban, bic: args.house_bic },
        accounts: &accounts,
    };
    let mut content = Vec::new();
    let (count, total) = write_payout_order(&mut content, &order, &obligations)?;
    let stored_path = directory.store_order(message_id, &content)?;
    args.export
        .write_output(|output| Ok(output.write_all(&content).and_then(|()| output.flush())?))?;
    eprintln!(
        "{count} payouts of {} {} in total on {}, with the message id {message_id}. Its record is {}",
        format_amount(total),
        terms.currency,
        order.execution_date,
        stored_path.display()
    );
    Ok(())
}

/// Returns why an `earlier` transfer may have paid a payout, for each such one among `payouts`.
fn find_omissions(
    session: &Session,
    earlier: &[&StoredTransfer],
    payouts: Vec<&ObligationReport>,
    accounts: &BTreeMap<Name, BankAccount>,
) -> Result<BTreeMap<Name, String>> {
    let transfers = earlier.iter().map(|stored| &stored.transfer);
    let by_reference: HashMap<_, _> = transfers.map(|t| (t.reference.to_string(), t)).collect();
    let mut omissions = BTreeMap::new();
    for &ObligationReport { participant, reference, .. } in payouts.iter().copied() {
        if let Some(transfer) = by_reference.get(&reference.to_string()) {
            let reason = format!(
                "order {} pays it {} for this cycle. If the bank has rejected or returned that, or \
                 if it is recorded and more is due, pass --reorder {participant}",
                transfer.message_id,
                format_amount(transfer.amount)
            );
            omissions.insert(participant, reason);
        }
    }

    let chain = session.reader.chain();
    let Some(kept_height) = chain.iter_restores().map(|restore| restore.common_height).min() else {
        return Ok(omissions);
    };
    let books = session.runtime.block_on(session.reader.get_house_books())?.value;
    let participants = &Vec::from_iter(books.headrooms.iter().map(|entry| entry.participant));
    let (chain_id, currency, cycles) = (chain.id(), books.terms.currency, &books.cycles);
    let index = ObligationIndex { chain_id, currency, participants, cycles };
    let first_new_cycle_number =
        1 + cycles.partition_point(|cycle| cycle.height <= kept_height) as u32;
    let (mut by_participant, mut abandoned) = (HashMap::<_, Vec<_>>::new(), Vec::new());
    for &stored in earlier {
        match index.resolve_reference(stored.transfer.reference) {
            Some((participant, _)) => by_participant.entry(participant).or_default().push(stored),
            None => abandoned.push(stored),
        }
    }
    for &ObligationReport { participant, reference, .. } in payouts {
        // The restored chain may have given the member's index to another, and its account may have changed.
        let iban = accounts.get(&participant).map(|account| &account.iban);
        let mut own = by_participant.remove(&participant).unwrap_or_default();
        own.extend(abandoned.iter().filter(|StoredTransfer { transfer, .. }| {
            transfer.reference.participant_index == reference.participant_index
                || Some(&transfer.iban) == iban
        }));
        // An order since the latest restore has passed this check.
        if own.is_empty() || own.iter().any(|stored| stored.is_after_restore) {
            continue;
        }
        let obligations =
            session.runtime.block_on(session.reader.list_obligations(participant))?.value;
        let transfers = own.iter().map(|stored| &stored.transfer);
        let amount = compute_unrecorded_amount(transfers, &obligations, first_new_cycle_number);
        if amount.0 > 0 {
            let reason = format!(
                "orders from before the restore pay it {} that is recorded against none of its \
                 obligations. Record that with --cycle. If it exceeded them and is recorded without \
                 a cycle, or if the bank has not paid it, pass --reorder {participant}",
                format_amount(amount)
            );
            omissions.insert(participant, reason);
        }
    }
    Ok(omissions)
}
