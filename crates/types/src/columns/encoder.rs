//! Turns batches into columns.

use std::hint::select_unpredictable;
use std::sync::Arc;

use foldhash::HashMap;

use super::TradeForm;
use super::integers::IntegerWriter;
use super::repetitions::RepetitionTable;
use super::text::TextWriter;
use crate::prefetch::{iter_prefetched, prefetch_value};
use crate::varint::append_varint;
use crate::{Batch, Name, TradeRef};

const INITIAL_NAME_CAPACITY: usize = 256;

/// Appends the number of `batches`, and then each column with its length.
pub fn append_columns(output: &mut Vec<u8>, batches: &[Arc<Batch>]) {
    let trade_count: usize = batches.iter().map(|batch| batch.trade_count()).sum();
    let name_capacity = trade_count.min(INITIAL_NAME_CAPACITY);
    let mut encoder = Encoder {
        name_entries: HashMap::with_capacity_and_hasher(name_capacity, Default::default()),
        repetitions: RepetitionTable::with_capacity(trade_count),
        ..Encoder::default()
    };
    iter_prefetched(batches, prefetch_batch).for_each(|batch| encoder.write_batch(batch));
    append_varint(output, batches.len() as u128);
    for column in encoder.into_columns() {
        append_varint(output, column.len() as u128);
        output.extend_from_slice(&column);
    }
}

fn prefetch_batch(batch: &Batch) {
    prefetch_value(&batch.packed_trades().names[..]);
    prefetch_value(&batch.get_digests().trades[..]);
    prefetch_value(&batch.packed_trades().records[..]);
    prefetch_value(batch.get_encoded_body());
}

#[derive(Default)]
struct Encoder<'a> {
    signers: IntegerWriter,
    expiry_slots: IntegerWriter,
    trade_counts: IntegerWriter,
    tail_lengths: IntegerWriter,
    forms: IntegerWriter,
    distances: IntegerWriter,
    parties: IntegerWriter,
    zones: IntegerWriter,
    delivery_starts: IntegerWriter,
    durations: IntegerWriter,
    quantities: IntegerWriter,
    prices: IntegerWriter,
    trade_ids: TextWriter<'a>,
    names: TextWriter<'a>,
    /// The nonce, the tail and the signature of each batch.
    verbatim_bytes: Vec<u8>,
    /// For each name, its index, and the number of the last batch whose trades have it.
    name_entries: HashMap<Name, (u32, u32)>,
    /// The number of names that `names` holds.
    written_name_count: u32,
    /// The names in the order of their indexes.
    listed_names: Vec<&'a Name>,
    batch_number: u32,
    /// The indexes of the current batch's names.
    batch_name_indexes: Vec<u32>,
    repetitions: RepetitionTable,
}

impl<'a> Encoder<'a> {
    fn write_batch(&mut self, batch: &'a Batch) {
        self.batch_number += 1;
        let signer_index = self.find_name_entry(batch.get_signer_ref()).0;
        self.signers.write_integer(signer_index.into());
        self.write_new_name(signer_index);
        self.expiry_slots.write_integer(batch.expiry_slot().0 as i64);
        let trades = batch.packed_trades();
        let digests = &batch.get_digests().trades;
        self.repetitions.prefetch_slots(digests);
        let mut tail = batch.get_encoded_body();
        // Other bytes would be restored for these trades, so they stay in the tail.
        let is_canonical = trades.has_minimal_varints && self.list_batch_names(&trades.names);
        let trade_count = if is_canonical { batch.trade_count() } else { 0 };
        self.trade_counts.write_size(trade_count);
        if trade_count > 0 {
            tail = &tail[trades.encoded_length..];
            self.repetitions.prefetch_candidates(digests);
            for (index, (record, digest)) in trades.records.iter().zip(digests).enumerate() {
                if let Some(distance) = self.repetitions.find_or_insert(digest) {
                    self.forms.write_integer(TradeForm::Repetition as i64);
                    self.distances.write_size(distance);
                } else {
                    let name_indexes =
                        record.name_indexes.map(|index| self.batch_name_indexes[index as usize]);
                    self.write_trade(batch.get_trade(index), name_indexes, signer_index);
                }
            }
        }
        self.tail_lengths.write_size(tail.len());
        for bytes in [&batch.nonce().0, tail, &batch.signature().0] {
            self.verbatim_bytes.extend_from_slice(bytes);
        }
    }

    fn find_name_entry(&mut self, name: &'a Name) -> &mut (u32, u32) {
        self.name_entries.entry(*name).or_insert_with(|| {
            self.listed_names.push(name);
            (self.listed_names.len() as u32 - 1, 0)
        })
    }

    /// Fills `batch_name_indexes`. Returns false, and forgets the new names, if `names` has a repetition.
    fn list_batch_names(&mut self, names: &'a [Name]) -> bool {
        self.batch_name_indexes.clear();
        let batch_number = self.batch_number;
        for name in names {
            let (index, last_batch_number) = self.find_name_entry(name);
            let index = *index;
            if std::mem::replace(last_batch_number, batch_number) == batch_number {
                for new_name in self.listed_names.drain(self.written_name_count as usize..) {
                    self.name_entries.remove(new_name);
                }
                return false;
            }
            self.batch_name_indexes.push(index);
        }
        true
    }

    /// Writes the name at `index` if this is its first use. A batch lists its names in that order.
    #[inline(always)]
    fn write_new_name(&mut self, index: u32) {
        if index == self.written_name_count {
            self.written_name_count += 1;
            self.names.write_text(self.listed_names[index as usize].as_bytes());
        }
    }

    #[inline(always)]
    fn write_party(&mut self, index: u32) {
        self.parties.write_integer(index.into());
        self.write_new_name(index);
    }

    #[inline(always)]
    fn write_trade(&mut self, trade: TradeRef<'a>, name_indexes: [u32; 3], signer_index: u32) {
        let TradeRef {
            trade_id, delivery_start, duration_min, quantity_mwh, price_per_mwh, ..
        } = trade;
        let [buyer, seller, zone] = name_indexes;
        // The side is unpredictable, so it selects values instead of a branch.
        let is_sale = buyer != signer_index;
        let (form, party) =
            select_unpredictable(is_sale, (TradeForm::Sale, buyer), (TradeForm::Purchase, seller));
        self.write_party(party);
        if is_sale & (seller != signer_index) {
            self.forms.write_integer(TradeForm::Complete as i64);
            self.write_party(seller);
        } else {
            self.forms.write_integer(form as i64);
        }
        self.zones.write_integer(zone.into());
        self.write_new_name(zone);
        self.delivery_starts.write_integer(delivery_start.0.into());
        self.durations.write_integer(duration_min.into());
        self.quantities.write_integer(quantity_mwh.0);
        self.prices.write_integer(price_per_mwh.0);
        self.trade_ids.write_text(trade_id);
    }

    fn into_columns(self) -> impl Iterator<Item = Vec<u8>> {
        let integer_columns = [
            self.signers.into_bytes(),
            self.expiry_slots.into_bytes(),
            self.trade_counts.into_bytes(),
            self.tail_lengths.into_bytes(),
            self.forms.into_bytes(),
            self.distances.into_bytes(),
            self.parties.into_bytes(),
            self.zones.into_bytes(),
            self.delivery_starts.into_bytes(),
            self.durations.into_bytes(),
            self.quantities.into_bytes(),
            self.prices.into_bytes(),
        ];
        (integer_columns.into_iter())
            .chain(self.trade_ids.into_columns())
            .chain(self.names.into_columns())
            .chain([self.verbatim_bytes])
    }
}
