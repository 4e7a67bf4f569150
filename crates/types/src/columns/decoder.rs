//! Restores batches from columns.

use std::hint::select_unpredictable;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;

use super::TradeForm;
use super::integers::IntegerReader;
use super::text::TextReader;
use crate::packed_trades::{
    MIN_TRADE_BYTES, PackedTrades, TYPICAL_NAME_COUNT, TradeRecord, append_packed_trade, read_bytes,
};
use crate::varint::read_varint;
use crate::{
    Batch, MAX_BATCH_CONFIRMATIONS, Name, Nonce, Price, Quantity, QuarterHour, Signature, Slot,
    TradeId, TradeRef, append_encoding,
};

/// What a confirmation with a UUID takes in the columns. Few take three times that in their batch.
const TYPICAL_TRADE_BYTES: usize = 24;

/// Decodes what [`super::append_columns`] has written at the start of `input`.
///
/// It fails as soon as the sum of [`Batch::encoded_length`] exceeds `max_bytes`, so its time and memory
/// are linear in that.
pub fn decode_columns(input: &[u8], max_bytes: usize) -> io::Result<Vec<Arc<Batch>>> {
    decode_limited_columns(input, max_bytes, usize::MAX)
}

/// Also fails before it decodes more than `max_trade_count` trades. Nothing else can take far more memory
/// than its part of `input`.
pub(super) fn decode_limited_columns(
    mut input: &[u8],
    max_bytes: usize,
    max_trade_count: usize,
) -> io::Result<Vec<Arc<Batch>>> {
    let input_length = input.len();
    let batch_count = read_varint(&mut input)?;
    let take_column = || {
        let length = read_varint(&mut input)?.try_into().unwrap_or(usize::MAX);
        read_bytes(&mut input, length)
    };
    let mut decoder = Decoder::new(take_column, max_bytes, max_trade_count)?;
    decoder.trades.reserve(input_length / TYPICAL_TRADE_BYTES);
    (0..batch_count).map(|_| decoder.read_batch().map(Arc::new)).collect()
}

/// A trade without its id.
#[derive(Clone, Copy)]
struct Terms {
    /// The indexes of the buyer, the seller and the zone among the names of all batches.
    name_indexes: [u32; 3],
    delivery_start: QuarterHour,
    duration_min: u8,
    quantity_mwh: Quantity,
    price_per_mwh: Price,
}

struct Decoder<'a> {
    signers: IntegerReader<'a>,
    expiry_slots: IntegerReader<'a>,
    trade_counts: IntegerReader<'a>,
    tail_lengths: IntegerReader<'a>,
    forms: IntegerReader<'a>,
    distances: IntegerReader<'a>,
    parties: IntegerReader<'a>,
    zones: IntegerReader<'a>,
    delivery_starts: IntegerReader<'a>,
    durations: IntegerReader<'a>,
    quantities: IntegerReader<'a>,
    prices: IntegerReader<'a>,
    trade_ids: TextReader<'a>,
    names: NameTable<'a>,
    verbatim_bytes: &'a [u8],
    /// The trades that are no repetitions, each with the range of its id in `trade_ids`.
    trades: Vec<(Range<usize>, Terms)>,
    /// The content of the current batch.
    content: Vec<u8>,
    /// The names of its trades.
    batch_names: Vec<Name>,
    batch_number: usize,
    /// The sum of the encoded lengths of the earlier batches.
    decoded_bytes: usize,
    max_bytes: usize,
    decoded_trade_count: usize,
    max_trade_count: usize,
}

struct NameTable<'a> {
    reader: TextReader<'a>,
    entries: Vec<NameEntry>,
}

struct NameEntry {
    name: Name,
    /// The last batch whose trades have the name, and its index in that batch.
    batch_number: usize,
    batch_name_index: u32,
}

impl NameTable<'_> {
    /// Reads the index of a known name or of the next one.
    #[inline(always)]
    fn read_index(&mut self, column: &mut IntegerReader) -> io::Result<u32> {
        let index = column.read_size();
        if index >= self.entries.len() {
            self.read_new_name(index)?;
        }
        Ok(index as u32)
    }

    #[inline(never)]
    fn read_new_name(&mut self, index: usize) -> io::Result<()> {
        let name_count = self.entries.len();
        if index > name_count {
            return Err(io::Error::other(format!("name index {index} exceeds {name_count}")));
        }
        let range = self.reader.read_text()?;
        let name = Name::from_bytes(&self.reader.texts[range]).map_err(io::Error::other)?;
        self.entries.push(NameEntry { name, batch_number: 0, batch_name_index: 0 });
        Ok(())
    }
}

impl<'a> Decoder<'a> {
    fn new(
        mut take_column: impl FnMut() -> io::Result<&'a [u8]>,
        max_bytes: usize,
        max_trade_count: usize,
    ) -> io::Result<Self> {
        Ok(Self {
            signers: IntegerReader::new(take_column()?),
            expiry_slots: IntegerReader::new(take_column()?),
            trade_counts: IntegerReader::new(take_column()?),
            tail_lengths: IntegerReader::new(take_column()?),
            forms: IntegerReader::new(take_column()?),
            distances: IntegerReader::new(take_column()?),
            parties: IntegerReader::new(take_column()?),
            zones: IntegerReader::new(take_column()?),
            delivery_starts: IntegerReader::new(take_column()?),
            durations: IntegerReader::new(take_column()?),
            quantities: IntegerReader::new(take_column()?),
            prices: IntegerReader::new(take_column()?),
            trade_ids: TextReader::new(&mut take_column)?,
            names: NameTable {
                reader: TextReader::new(&mut take_column)?,
                entries: Vec::with_capacity(TYPICAL_NAME_COUNT),
            },
            verbatim_bytes: take_column()?,
            trades: Vec::new(),
            content: Vec::new(),
            batch_names: Vec::with_capacity(TYPICAL_NAME_COUNT),
            batch_number: 0,
            decoded_bytes: 0,
            max_bytes,
            decoded_trade_count: 0,
            max_trade_count,
        })
    }

    #[inline(always)]
    fn check_length(&self, further_bytes: usize) -> io::Result<()> {
        let max_bytes = self.max_bytes;
        if self.decoded_bytes.saturating_add(further_bytes) > max_bytes {
            return Err(io::Error::other(format!("the batches exceed max_bytes {max_bytes}")));
        }
        Ok(())
    }

    fn read_batch(&mut self) -> io::Result<Batch> {
        self.batch_number += 1;
        let signer_index = self.names.read_index(&mut self.signers)?;
        let signer = self.names.entries[signer_index as usize].name;
        let nonce = Nonce::deserialize(&mut self.verbatim_bytes)?;
        let expiry_slot = Slot(self.expiry_slots.read_integer() as u64);
        self.content.clear();
        append_encoding(&mut self.content, &(signer, nonce, expiry_slot));
        let trade_count = self.trade_counts.read_size();
        let trades = (trade_count > 0).then(|| self.read_trades(trade_count, signer_index));
        let trades = trades.transpose()?;
        let tail = read_bytes(&mut self.verbatim_bytes, self.tail_lengths.read_size())?;
        let signature = Signature::deserialize(&mut self.verbatim_bytes)?;
        let batch = Batch::from_parsed([&self.content, tail].concat(), trades, signature)?;
        self.check_length(batch.encoded_length())?;
        self.decoded_bytes += batch.encoded_length();
        Ok(batch)
    }

    /// Appends `trade_count` trades to `content`.
    fn read_trades(&mut self, trade_count: usize, signer_index: u32) -> io::Result<PackedTrades> {
        self.check_length(trade_count.saturating_mul(MIN_TRADE_BYTES))?;
        self.decoded_trade_count = self.decoded_trade_count.saturating_add(trade_count);
        if self.decoded_trade_count > self.max_trade_count {
            let message = format!("the batches exceed max_trade_count {}", self.max_trade_count);
            return Err(io::Error::other(message));
        }
        let start = self.content.len();
        self.content.reserve(3 * TYPICAL_TRADE_BYTES * trade_count.min(MAX_BATCH_CONFIRMATIONS));
        append_encoding(&mut self.content, &(trade_count as u32));
        self.batch_names.clear();
        let mut records = Vec::with_capacity(trade_count);
        for _ in 0..trade_count {
            let (trade_id_range, terms) = self.read_trade(signer_index)?;
            records.push(self.append_trade(trade_id_range, terms));
            self.check_length(self.content.len())?;
        }
        let (names, encoded_length) = (self.batch_names.clone(), self.content.len() - start);
        Ok(PackedTrades { names, records, encoded_length, has_minimal_varints: true })
    }

    /// Returns the range of the trade's id in `trade_ids`, and its terms.
    #[inline(always)]
    fn read_trade(&mut self, signer_index: u32) -> io::Result<(Range<usize>, Terms)> {
        let form = self.forms.read_size();
        if form == TradeForm::Repetition as usize {
            let (distance, trade_count) = (self.distances.read_size(), self.trades.len());
            return self.trades.get(trade_count.wrapping_sub(distance)).cloned().ok_or_else(|| {
                io::Error::other(format!("distance {distance} must be 1 to {trade_count}"))
            });
        }
        let party = self.names.read_index(&mut self.parties)?;
        let [buyer, seller] = if form < TradeForm::Complete as usize {
            let is_sale = form == TradeForm::Sale as usize;
            select_unpredictable(is_sale, [party, signer_index], [signer_index, party])
        } else {
            [party, self.names.read_index(&mut self.parties)?]
        };
        let terms = Terms {
            name_indexes: [buyer, seller, self.names.read_index(&mut self.zones)?],
            delivery_start: QuarterHour(self.delivery_starts.read_integer() as u32),
            duration_min: self.durations.read_integer() as u8,
            quantity_mwh: Quantity(self.quantities.read_integer()),
            price_per_mwh: Price(self.prices.read_integer()),
        };
        let trade_id_range = self.trade_ids.read_text()?;
        if !(self.trade_ids.is_printable && trade_id_range.len() <= TradeId::MAX_CHARACTERS) {
            TradeId::check_bytes(&self.trade_ids.texts[trade_id_range.clone()])?;
        }
        self.trades.push((trade_id_range.clone(), terms));
        Ok((trade_id_range, terms))
    }

    #[inline(always)]
    fn append_trade(&mut self, trade_id_range: Range<usize>, terms: Terms) -> TradeRecord {
        let Terms { name_indexes, delivery_start, duration_min, quantity_mwh, price_per_mwh } =
            terms;
        let name_count = self.batch_names.len() as u32;
        let mut batch_name_indexes = [0; 3];
        for field in 0..3 {
            let entry = &mut self.names.entries[name_indexes[field] as usize];
            if entry.batch_number != self.batch_number {
                entry.batch_number = self.batch_number;
                entry.batch_name_index = self.batch_names.len() as u32;
                self.batch_names.push(entry.name);
            }
            batch_name_indexes[field] = entry.batch_name_index;
        }
        let get_name = |field: usize| &self.batch_names[batch_name_indexes[field] as usize];
        let trade = TradeRef {
            trade_id: &self.trade_ids.texts[trade_id_range],
            buyer: get_name(0),
            seller: get_name(1),
            zone: get_name(2),
            delivery_start,
            duration_min,
            quantity_mwh,
            price_per_mwh,
        };
        append_packed_trade(&mut self.content, &trade, batch_name_indexes, name_count)
    }
}
