//! A block's results, divided by participant, so that one participant reads only its own.

use std::io;

use borsh::BorshDeserialize;
use foldhash::HashMap;

use super::ResultTree;
use super::layout::iter_batch_outcomes;
use crate::results::flag_recipients;
use crate::varint::{append_varint, decode_zigzag, encode_zigzag, read_varint};
use crate::{
    AdminAction, Confirmation, Directory, MAX_PARTICIPANT_COUNT, Name, Outcome, ParticipantSummary,
    Price, Quantity, QuarterHour, ResultRef, Trade, TradeIndexes, TradeRef, append_encoding,
};

const TYPICAL_ENTRY_BYTES: usize = 72;
/// The submitter of a booked trade, unless that is a participant. Its name follows the trade.
const OPERATOR_INDEX: usize = MAX_PARTICIPANT_COUNT;

/// What one block holds for one participant.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MemberResults {
    pub summary: ParticipantSummary,
    pub results: Vec<LeafResult>,
    /// See [`ResultTree::list_awaiting`].
    pub awaiting: Vec<Confirmation>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LeafResult {
    pub leaf_index: u32,
    pub submitter: Name,
    pub outcome: Outcome,
    pub trade: Trade,
}

impl LeafResult {
    pub fn as_result(&self) -> ResultRef<'_> {
        ResultRef { submitter: self.submitter, outcome: self.outcome, trade: self.trade.to_ref() }
    }
}

impl MemberResults {
    /// Reads the summary, as many results as it counts, and then the awaiting confirmations.
    pub fn decode(directory: &Directory, mut input: &[u8]) -> io::Result<Self> {
        let summary = ParticipantSummary::deserialize(&mut input)?;
        let mut results = Vec::new();
        let mut leaf_index = 0_u32;
        for _ in 0..summary.result_count {
            leaf_index = leaf_index.wrapping_add(read_varint(&mut input)? as u32);
            let outcome = Outcome::deserialize(&mut input)?;
            let Confirmation { submitter, trade } = read_confirmation(&mut input, directory)?;
            results.push(LeafResult { leaf_index, submitter, outcome, trade });
        }
        let mut awaiting = Vec::new();
        while !input.is_empty() {
            awaiting.push(read_confirmation(&mut input, directory)?);
        }
        Ok(Self { summary, results, awaiting })
    }
}

const VALIDATED: &str = "the names of an executed trade are in the directory";

/// Returns the indexes in `directory` of the submitter, the buyer, the seller and the zone.
fn find_name_indexes(directory: &Directory, submitter: Name, trade: TradeRef) -> [usize; 4] {
    let submitter = directory.find_participant_index(submitter).unwrap_or(OPERATOR_INDEX);
    let [buyer, seller] = [*trade.buyer, *trade.seller]
        .map(|name| directory.find_participant_index(name).expect(VALIDATED));
    [submitter, buyer, seller, directory.find_zone_index(*trade.zone).expect(VALIDATED)]
}

/// The fields that vary least are adjacent, so that they compress together.
fn append_confirmation(output: &mut Vec<u8>, name_indexes: [usize; 4], trade: TradeRef) {
    name_indexes.into_iter().for_each(|index| append_varint(output, index as u128));
    append_varint(output, encode_zigzag(trade.quantity_mwh.0.into()));
    append_varint(output, encode_zigzag(trade.price_per_mwh.0.into()));
    append_encoding(output, &(trade.delivery_start, trade.duration_min, trade.trade_id_bytes()));
}

fn read_confirmation(input: &mut &[u8], directory: &Directory) -> io::Result<Confirmation> {
    let get_name = |index| {
        let entry = directory.participants().get(index as usize);
        entry.map(|entry| entry.name).ok_or(io::Error::from(io::ErrorKind::InvalidData))
    };
    let submitter_index = read_varint(input)?;
    let [buyer, seller] = [get_name(read_varint(input)?)?, get_name(read_varint(input)?)?];
    let zone =
        *directory.zones().get(read_varint(input)? as usize).ok_or(io::ErrorKind::InvalidData)?;
    let quantity_mwh = Quantity(decode_zigzag(read_varint(input)?));
    let price_per_mwh = Price(decode_zigzag(read_varint(input)?));
    let (delivery_start, duration_min, trade_id): (QuarterHour, _, _) =
        BorshDeserialize::deserialize(input)?;
    let trade = Trade {
        trade_id,
        buyer,
        seller,
        zone,
        delivery_start,
        duration_min,
        quantity_mwh,
        price_per_mwh,
    };
    let submitter = match submitter_index as usize {
        OPERATOR_INDEX => Name::deserialize(input)?,
        _ => get_name(submitter_index)?,
    };
    Ok(Confirmation { submitter, trade })
}

/// The index of a batch in its block, and of a confirmation in that batch.
pub(super) type ConfirmationIndex = (usize, usize);

impl ResultTree {
    pub fn participant_count(&self) -> usize {
        self.summaries.len()
    }

    /// Returns what [`MemberResults::decode`] reads for each participant, or no bytes if its results
    /// are empty. `directory` is that of the block or of a descendant.
    pub fn encode_member_results(&self, directory: &Directory) -> Vec<Vec<u8>> {
        let start_output = |(participant_index, summary): (usize, &ParticipantSummary)| {
            let awaiting_count = self.iter_awaiting(participant_index).len();
            let entry_count = summary.result_count as usize + awaiting_count;
            let mut output = Vec::with_capacity(entry_count * TYPICAL_ENTRY_BYTES);
            if !summary.is_empty() || awaiting_count > 0 {
                append_encoding(&mut output, summary);
            }
            output
        };
        let mut outputs: Vec<_> = self.summaries.iter().enumerate().map(start_output).collect();
        let leaves = self.results.map_result_leaves(
            &self.batches,
            |_, ResultRef { submitter, outcome, trade }| {
                (outcome, find_name_indexes(directory, submitter, trade), trade)
            },
            |_, batch| {
                let resolved = batch.look_up_names(
                    directory.digest(),
                    |name| directory.find_participant_index(name),
                    |name| directory.find_zone_index(name),
                );
                move |index, outcome| {
                    let TradeIndexes { buyer, seller, zone } = resolved.get_indexes(index);
                    (
                        outcome,
                        [resolved.get_signer_index(), buyer, seller, zone],
                        batch.get_trade(index),
                    )
                }
            },
        );
        let mut leaf_index = self.results.get_first_result_index();
        let mut previous_indexes = vec![0; outputs.len()];
        let mut entry = Vec::new();
        leaves.for_each(|(outcome, name_indexes @ [submitter, buyer, seller, _], trade)| {
            entry.clear();
            append_encoding(&mut entry, &outcome);
            append_confirmation(&mut entry, name_indexes, trade);
            if submitter == OPERATOR_INDEX {
                let booked = &self.results.clearing.booked_trades;
                let index = booked.len() - (self.leaf_count - leaf_index) as usize;
                append_encoding(&mut entry, &booked[index].submitter);
            }
            for (index, is_recipient) in flag_recipients(submitter, outcome, [buyer, seller]) {
                if let Some(output) = outputs.get_mut(index).filter(|_| is_recipient) {
                    append_varint(output, (leaf_index - previous_indexes[index]).into());
                    output.extend_from_slice(&entry);
                    previous_indexes[index] = leaf_index;
                }
            }
            leaf_index += 1;
        });
        for (participant_index, output) in outputs.iter_mut().enumerate() {
            for (submitter, trade) in self.iter_awaiting(participant_index) {
                append_confirmation(output, find_name_indexes(directory, submitter, trade), trade);
            }
        }
        outputs
    }

    /// Lists, by identity, the block's confirmations that await the participant at
    /// `participant_index` at the block's end.
    pub fn list_awaiting(&self, participant_index: usize) -> Vec<Confirmation> {
        let awaiting = self.iter_awaiting(participant_index);
        awaiting
            .map(|(submitter, trade)| Confirmation { submitter, trade: trade.to_trade() })
            .collect()
    }

    fn iter_awaiting(
        &self,
        participant_index: usize,
    ) -> impl ExactSizeIterator<Item = (Name, TradeRef<'_>)> {
        let lists = self.awaiting_by_participant.get_or_init(|| self.collect_awaiting());
        lists[participant_index].iter().map(|&index| self.get_confirmation(index))
    }

    fn get_confirmation(
        &self,
        (batch_index, trade_index): ConfirmationIndex,
    ) -> (Name, TradeRef<'_>) {
        let batch = &self.batches[batch_index];
        (batch.signer(), batch.get_trade(trade_index))
    }

    fn collect_awaiting(&self) -> Vec<Vec<ConfirmationIndex>> {
        // For each identity, the last confirmation that awaits its buyer and its seller.
        let mut pending = HashMap::<_, [Option<ConfirmationIndex>; 2]>::default();
        let batches = iter_batch_outcomes(&self.batches, &self.results);
        for (batch_index, (batch, outcomes)) in batches.enumerate() {
            let confirmations = batch.get_digests().identities.iter().zip(outcomes);
            for (trade_index, (identity, &outcome)) in confirmations.enumerate() {
                if outcome == Outcome::Pending {
                    let trade = batch.get_trade(trade_index);
                    let sides = pending.entry(identity).or_default();
                    for (side, &party) in sides.iter_mut().zip([trade.buyer, trade.seller]) {
                        if party != batch.signer() {
                            *side = Some((batch_index, trade_index));
                        }
                    }
                } else if outcome.is_final() && !pending.is_empty() {
                    pending.remove(identity);
                }
            }
        }
        // A rotation cancels the participant's confirmations at the end of its block.
        let applied = self.summaries.iter().flat_map(|summary| &summary.transactions);
        let rotated = Vec::from_iter(applied.filter_map(|transaction| match transaction.action {
            AdminAction::RotateKey { participant, .. } => Some(participant),
            _ => None,
        }));
        let indexes = self.index_participants();
        let mut lists = vec![Vec::new(); self.summaries.len()];
        for sides in pending.into_values() {
            for (side_index, index) in sides.into_iter().enumerate() {
                let Some(index) = index else { continue };
                let (signer, trade) = self.get_confirmation(index);
                if let Some(&party_index) = indexes.get([trade.buyer, trade.seller][side_index])
                    && !rotated.contains(&signer)
                {
                    lists[party_index].push(index);
                }
            }
        }
        for list in &mut lists {
            list.sort_by_cached_key(|&index| {
                let (_, trade) = self.get_confirmation(index);
                (trade.buyer, trade.seller, trade.trade_id_bytes())
            });
        }
        lists
    }
}
