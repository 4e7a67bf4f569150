//! Restores batches from columns.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;

use super::integers::IntegerReader;
use super::text::TextReader;
use super::{Terms, TradeForm};
use crate::packed_trades::{append_packed_trade, read_bytes};
use crate::varint::read_varint;
use crate::{
    Batch, Name, Nonce, Price, Quantity, QuarterHour, Signature, Slot, TradeRef, append_encoding,
};

/// Decodes what [`super::append_columns`] has written at the start of `input`.
///
/// It fails as soon as the sum of [`Batch::encoded_length`] exceeds `max_bytes`, so its time and memory
/// are linear in that.
pub fn decode_columns(mut input: &[u8], max_bytes: usize) -> io::Result<Vec<Arc<Batch>>> {
    let batch_count = read_varint(&mut input)?;
    let take_column = || {
        let length = read_varint(&mut input)?.try_into().unwrap_or(usize::MAX);
        read_bytes(&mut input, length)
    };
    let mut decoder = Decoder::new(take_column, max_bytes)?;
    (0..batch_count).map(|_| decoder.read_batch().map(Arc::new)).collect()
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
    /// The trades that are no repetitions, each with the range of its id in `trade_id_bytes`.
    trades: Vec<(Range<usize>, Terms)>,
    trade_id_bytes: Vec<u8>,
    /// The content of the current batch.
    content: Vec<u8>,
    batch_number: usize,
    /// The sum of the encoded lengths of the earlier batches.
    decoded_bytes: usize,
    max_bytes: usize,
}

struct NameTable<'a> {
    texts: TextReader<'a>,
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
        let (index, name_count) = (column.read_size(), self.entries.len());
        if index > name_count {
            return Err(io::Error::other(format!("name index {index} exceeds {name_count}")));
        }
        if index == name_count {
            let name = Name::from_bytes(self.texts.read_text()?).map_err(io::Error::other)?;
            self.entries.push(NameEntry { name, batch_number: 0, batch_name_index: 0 });
        }
        Ok(index as u32)
    }
}

impl<'a> Decoder<'a> {
    fn new(
        mut take_column: impl FnMut() -> io::Result<&'a [u8]>,
        max_bytes: usize,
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
            names: NameTable { texts: TextReader::new(&mut take_column)?, entries: Vec::new() },
            verbatim_bytes: take_column()?,
            trades: Vec::new(),
            trade_id_bytes: Vec::new(),
            content: Vec::new(),
            batch_number: 0,
            decoded_bytes: 0,
            max_bytes,
        })
    }

    #[inline(always)]
    fn check_length(&self, further_bytes: usize) -> io::Result<()> {
        let max_bytes = self.max_bytes;
        if self.decoded_bytes + further_bytes > max_bytes {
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
        if trade_count > 0 {
            append_encoding(&mut self.content, &(trade_count as u32));
        }
        let mut name_count = 0;
        for _ in 0..trade_count {
            let trade_index = self.read_trade(signer_index)?;
            self.append_trade(trade_index, &mut name_count);
            self.check_length(self.content.len())?;
        }
        let tail = read_bytes(&mut self.verbatim_bytes, self.tail_lengths.read_size())?;
        let signature = Signature::deserialize(&mut self.verbatim_bytes)?;
        let batch = Batch::from_encoded([&self.content, tail].concat(), signature)?;
        self.check_length(batch.encoded_length())?;
        self.decoded_bytes += batch.encoded_length();
        Ok(batch)
    }

    /// Returns the index of the next trade in `trades`.
    #[inline(always)]
    fn read_trade(&mut self, signer_index: u32) -> io::Result<usize> {
        let (form, trade_count) = (self.forms.read_size(), self.trades.len());
        let mut read_party = || self.names.read_index(&mut self.parties);
        let [buyer, seller] = match TradeForm::ALL.get(form) {
            Some(TradeForm::Purchase) => [signer_index, read_party()?],
            Some(TradeForm::Sale) => [read_party()?, signer_index],
            Some(TradeForm::Complete) => [read_party()?, read_party()?],
            Some(TradeForm::Repetition) => {
                let distance = self.distances.read_size();
                return trade_count.checked_sub(distance).filter(|_| distance > 0).ok_or_else(|| {
                    io::Error::other(format!("distance {distance} must be 1 to {trade_count}"))
                });
            }
            None => return Err(io::Error::other(format!("trade form {form} is unknown"))),
        };
        let terms = Terms {
            name_indexes: [buyer, seller, self.names.read_index(&mut self.zones)?],
            delivery_start: QuarterHour(self.delivery_starts.read_integer() as u32),
            duration_min: self.durations.read_integer() as u8,
            quantity_mwh: Quantity(self.quantities.read_integer()),
            price_per_mwh: Price(self.prices.read_integer()),
        };
        let start = self.trade_id_bytes.len();
        self.trade_id_bytes.extend_from_slice(self.trade_ids.read_text()?);
        self.trades.push((start..self.trade_id_bytes.len(), terms));
        Ok(trade_count)
    }

    /// Appends a trade to `content`, whose earlier trades have `name_count` names.
    #[inline(always)]
    fn append_trade(&mut self, trade_index: usize, name_count: &mut u32) {
        let (trade_id_range, terms) = self.trades[trade_index].clone();
        let Terms { name_indexes, delivery_start, duration_min, quantity_mwh, price_per_mwh } =
            terms;
        let earlier_name_count = *name_count;
        let batch_name_indexes = name_indexes.map(|index| {
            let entry = &mut self.names.entries[index as usize];
            if entry.batch_number != self.batch_number {
                (entry.batch_number, entry.batch_name_index) = (self.batch_number, *name_count);
                *name_count += 1;
            }
            entry.batch_name_index
        });
        let [buyer, seller, zone] = name_indexes.map(|i| &self.names.entries[i as usize].name);
        let trade = TradeRef {
            trade_id: &self.trade_id_bytes[trade_id_range],
            buyer,
            seller,
            zone,
            delivery_start,
            duration_min,
            quantity_mwh,
            price_per_mwh,
        };
        append_packed_trade(&mut self.content, &trade, batch_name_indexes, earlier_name_count);
    }
}
