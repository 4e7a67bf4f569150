//! Turns the verified feed of one participant, or of all, into rows.

use anyhow::Result;
use hinterland_api_types::FeedCursor;
use hinterland_client::{BlockActivity, ChainReader, HouseActivity};
use hinterland_types::{
    AdminAction, CashMovement, ClearingEntry, ClearingEvent, Name, ResultRef, TransactionOutcome,
};
use tokio::task::block_in_place;

use super::principals::PrincipalCancellations;
use super::sums::Delivery;
use super::tables::Append;

#[derive(Clone, Copy)]
pub enum Scope {
    Participant(Name),
    AllParticipants,
}

/// Returns the rows of the next page after `cursor`, which has no block if the chain has none yet.
pub async fn read_page(
    reader: &ChainReader,
    scope: Scope,
    cursor: FeedCursor,
    cancellations: &mut PrincipalCancellations,
) -> Result<Append> {
    let mut append = Append::new(cursor);
    match scope {
        Scope::Participant(name) => {
            let start = match reader.get_directory().find_participant(name) {
                Some(entry) if entry.admission_height > cursor.height => {
                    reader.create_cursor(entry.admission_height)
                }
                _ => cursor,
            };
            let page = reader.read_feed_page(name, start).await?;
            cancellations.cover_page(reader, name, &page).await?;
            block_in_place(|| {
                for block in &page {
                    add_member_block(&mut append, name, block);
                    for location in cancellations.take_locations(block.height) {
                        append.add_cancellation(location);
                    }
                }
            });
        }
        Scope::AllParticipants => {
            let page = reader.read_house_feed_page(cursor).await?;
            block_in_place(|| page.iter().for_each(|block| add_house_block(&mut append, block)));
        }
    }
    Ok(append)
}

fn add_member_block(append: &mut Append, participant: Name, block: &BlockActivity) {
    append.start_block(block.cursor(), block.timestamp);
    for result in &block.results {
        add_result(append, result.leaf_index, result.as_result(), &[participant]);
    }
    block.transactions.iter().for_each(|transaction| add_action(append, &transaction.action));
    block.entries.iter().for_each(|entry| add_entry(append, participant, entry));
}

fn add_house_block(append: &mut Append, block: &HouseActivity) {
    append.start_block(block.cursor, block.timestamp);
    for (result, leaf_index) in block.iter_results().zip(block.get_first_result_index()..) {
        add_result(append, leaf_index, result, &[*result.trade.buyer, *result.trade.seller]);
    }
    for (transaction, outcome, _) in block.iter_transactions() {
        if outcome == TransactionOutcome::Applied {
            add_action(append, &transaction.action);
        }
    }
    block.iter_entries().for_each(|(participant, entry)| add_entry(append, participant, entry));
}

/// Adds a final result, with the cash entries of those `participants` that are its parties.
fn add_result(append: &mut Append, leaf_index: u32, result: ResultRef, participants: &[Name]) {
    if result.outcome.is_final() {
        append.add_result(leaf_index, result);
    }
    for &participant in participants {
        if let Some(movement) = CashMovement::from_result(participant, result) {
            let delivery = Delivery::for_party(participant, result.trade);
            append.add_cash_entry(participant, &movement, Some(delivery));
        }
    }
}

fn add_action(append: &mut Append, action: &AdminAction) {
    if let Some((participant, movement)) =
        action.get_participant().zip(CashMovement::from_action(action))
    {
        append.add_cash_entry(participant, &movement, None);
    }
}

fn add_entry(append: &mut Append, participant: Name, entry: &ClearingEntry) {
    let Some(movement) = CashMovement::from_entry(participant, entry) else { return };
    let mut delivery = None;
    if let ClearingEvent::Cancellation { trade, location } = &entry.event {
        append.add_cancellation(*location);
        delivery = Some(Delivery::for_party(participant, trade.to_ref()).to_reversed());
    }
    append.add_cash_entry(participant, &movement, delivery);
}
