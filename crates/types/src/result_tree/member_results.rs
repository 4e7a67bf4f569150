//! A block's results, divided by participant, so that one participant reads only its own.

use std::io;

use borsh::BorshDeserialize;
use foldhash::HashMap;

use super::ResultTree;
use super::layout::iter_batch_outcomes;
use crate::varint::{append_varint, decode_zigzag, encode_zigzag, read_varint};
use crate::{
    Confirmation, Directory, Name, Outcome, ParticipantSummary, Price, Quantity, QuarterHour,
    ResultRef, Trade, TradeRef, append_encoding,
};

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

/// Names become their indexes in `directory`. The fields that vary least are adjacent, so that they
/// compress together.
fn append_confirmation(
    output: &mut Vec<u8>,
    directory: &Directory,
    submitter: Name,
    trade: TradeRef,
) {
    const VALIDATED: &str = "the names of an executed trade are in the directory";
    for name in [submitter, *trade.buyer, *trade.seller] {
        append_varint(output, directory.find_participant_index(name).expect(VALIDATED) as u128);
    }
    append_varint(output, directory.find_zone_index(*trade.zone).expect(VALIDATED) as u128);
    append_varint(output, encode_zigzag(trade.quantity_mwh.0.into()));
    append_varint(output, encode_zigzag(trade.price_per_mwh.0.into()));
    append_encoding(output, &(trade.delivery_start, trade.duration_min, trade.trade_id_bytes()));
}

fn read_confirmation(input: &mut &[u8], directory: &Directory) -> io::Result<Confirmation> {
    let mut read_name = || {
        let entry = directory.participants().get(read_varint(input)? as usize);
        entry.map(|entry| entry.name).ok_or(io::Error::from(io::ErrorKind::InvalidData))
    };
    let [submitter, buyer, seller] = [read_name()?, read_name()?, read_name()?];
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
    Ok(Confirmation { submitter, trade })
}

/// The index of a batch in its block, and of a confirmation in that batch.
pub(super) type ConfirmationIndex = (usize, usize);

impl ResultTree {
    pub fn participant_count(&self) -> usize {
        self.summaries.len()
    }

    /// Appends what [`MemberResults::decode`] reads for the participant at `participant_index`, or
    /// nothing if its results are empty. `directory` is that of the block or of a descendant.
    pub fn append_member_results(
        &self,
        directory: &Directory,
        participant_index: usize,
        output: &mut Vec<u8>,
    ) {
        let summary = &self.summaries[participant_index];
        let awaiting = self.iter_awaiting(participant_index);
        if summary.is_empty() && awaiting.len() == 0 {
            return;
        }
        append_encoding(output, summary);
        let mut previous_index = 0;
        for &leaf_index in self.get_participant_leaves(participant_index) {
            let result = self.get_result(leaf_index).expect("the leaf holds a result");
            append_varint(output, (leaf_index - previous_index).into());
            append_encoding(output, &result.outcome);
            append_confirmation(output, directory, result.submitter, result.trade);
            previous_index = leaf_index;
        }
        awaiting.for_each(|(submitter, trade)| {
            append_confirmation(output, directory, submitter, trade)
        });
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
        let indexes = self.index_participants();
        let mut lists = vec![Vec::new(); self.summaries.len()];
        for sides in pending.into_values() {
            for (side_index, index) in sides.into_iter().enumerate() {
                let Some(index) = index else { continue };
                let (_, trade) = self.get_confirmation(index);
                if let Some(&party_index) = indexes.get([trade.buyer, trade.seller][side_index]) {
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
