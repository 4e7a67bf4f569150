//! The compact encoding of the trades of a batch, in which each name is written once.
//!
//! Decoding copies no string: it validates the bytes and lists the offsets and numbers in them.

use std::io;

use borsh::BorshDeserialize;
use foldhash::{HashMap, HashMapExt};

use crate::varint::{VarintReader, append_varint, decode_zigzag, encode_zigzag};
use crate::{Name, Price, Quantity, QuarterHour, TradeId, TradeRef, append_encoding};

/// A trade with a one-byte `trade_id` is encoded in this many bytes or more.
pub(crate) const MIN_TRADE_BYTES: usize = 12;

/// The number of names that few batches exceed.
pub(crate) const TYPICAL_NAME_COUNT: usize = 50;

/// A table of contents of encoded trades.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct PackedTrades {
    pub names: Vec<Name>,
    pub records: Vec<TradeRecord>,
    /// The length of the trades with their count.
    pub encoded_length: usize,
    /// Whether no integer is longer than its value needs.
    pub has_minimal_varints: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct TradeRecord {
    trade_id_offset: u32,
    trade_id_length: u16,
    /// The indexes in `names` of the buyer, the seller and the zone.
    pub name_indexes: [u32; 3],
    delivery_start: QuarterHour,
    duration_min: u8,
    quantity_mwh: Quantity,
    price_per_mwh: Price,
}

/// Returns the table of contents of `trades`, which is right if `output` starts with the batch's content.
pub(crate) fn append_packed_trades<'a>(
    output: &mut Vec<u8>,
    trades: impl ExactSizeIterator<Item = TradeRef<'a>>,
) -> PackedTrades {
    let initial_length = output.len();
    let mut name_indexes = HashMap::with_capacity(trades.len().min(TYPICAL_NAME_COUNT) + 2);
    let mut names = Vec::new();
    append_encoding(output, &(trades.len() as u32));
    let records = Vec::from_iter(trades.map(|trade| {
        let name_count = names.len() as u32;
        let indexes = [trade.buyer, trade.seller, trade.zone].map(|name| {
            *name_indexes.entry(name).or_insert_with(|| {
                names.push(*name);
                names.len() as u32 - 1
            })
        });
        append_packed_trade(output, &trade, indexes, name_count)
    }));
    let encoded_length = output.len() - initial_length;
    PackedTrades { names, records, encoded_length, has_minimal_varints: true }
}

/// Appends `trade` to earlier trades that have `name_count` names. Returns its record if `output` starts
/// with the batch's content.
#[inline(always)]
pub(crate) fn append_packed_trade(
    output: &mut Vec<u8>,
    trade: &TradeRef,
    name_indexes: [u32; 3],
    mut name_count: u32,
) -> TradeRecord {
    let &TradeRef { trade_id, delivery_start, duration_min, quantity_mwh, price_per_mwh, .. } =
        trade;
    append_short_varint(output, trade_id.len() as u32);
    let trade_id_offset = output.len() as u32;
    output.extend_from_slice(trade_id);
    for (field, name) in [trade.buyer, trade.seller, trade.zone].iter().enumerate() {
        append_short_varint(output, name_indexes[field]);
        if name_indexes[field] == name_count {
            // A copy of a constant length needs no call.
            output.push(name.length);
            let end = output.len() + usize::from(name.length);
            output.extend_from_slice(&name.padded_bytes);
            output.truncate(end);
            name_count += 1;
        }
    }
    output.extend_from_slice(&delivery_start.0.to_le_bytes());
    output.push(duration_min);
    append_varint(output, encode_zigzag(quantity_mwh.0.into()));
    append_varint(output, encode_zigzag(price_per_mwh.0.into()));
    TradeRecord {
        trade_id_offset,
        trade_id_length: trade_id.len() as u16,
        name_indexes,
        delivery_start,
        duration_min,
        quantity_mwh,
        price_per_mwh,
    }
}

/// Appends a `value` that is usually below 128.
#[inline(always)]
fn append_short_varint(output: &mut Vec<u8>, value: u32) {
    if value < 0x80 { output.push(value as u8) } else { append_varint(output, value.into()) }
}

impl PackedTrades {
    /// Reads the trades at the start of `input`, which is a suffix of `encoded`.
    pub fn read(encoded: &[u8], mut input: &[u8]) -> io::Result<Self> {
        let input = &mut input;
        let initial_length = input.len();
        let mut varints = VarintReader::default();
        let trade_count = u32::deserialize_reader(input)? as usize;
        let capacity = trade_count.min(input.len() / MIN_TRADE_BYTES);
        let mut names = Vec::new();
        let mut records = Vec::with_capacity(capacity);
        for _ in 0..trade_count {
            let trade_id_length = varints.read_varint(input)?.try_into().unwrap_or(usize::MAX);
            let trade_id_offset = (encoded.len() - input.len()) as u32;
            TradeId::check_bytes(read_bytes(input, trade_id_length)?)?;
            let mut name_indexes = [0; 3];
            for index in &mut name_indexes {
                *index = read_name(varints.read_varint(input)?, input, &mut names)?;
            }
            let (delivery_start, duration_min) = BorshDeserialize::deserialize_reader(input)?;
            records.push(TradeRecord {
                trade_id_offset,
                trade_id_length: trade_id_length as u16,
                name_indexes,
                delivery_start,
                duration_min,
                quantity_mwh: Quantity(decode_zigzag(varints.read_varint(input)?)),
                price_per_mwh: Price(decode_zigzag(varints.read_varint(input)?)),
            });
        }
        let encoded_length = initial_length - input.len();
        Ok(Self { names, records, encoded_length, has_minimal_varints: !varints.has_padding })
    }

    /// Returns the trade of `record`, given the bytes that it was read from.
    #[inline]
    pub fn get_trade<'a>(&'a self, encoded: &'a [u8], record: &TradeRecord) -> TradeRef<'a> {
        let [buyer, seller, zone] = record.name_indexes.map(|index| &self.names[index as usize]);
        TradeRef {
            trade_id: &encoded[record.trade_id_offset as usize..][..record.trade_id_length.into()],
            buyer,
            seller,
            zone,
            delivery_start: record.delivery_start,
            duration_min: record.duration_min,
            quantity_mwh: record.quantity_mwh,
            price_per_mwh: record.price_per_mwh,
        }
    }
}

pub(crate) fn read_bytes<'a>(input: &mut &'a [u8], length: usize) -> io::Result<&'a [u8]> {
    input.split_off(..length).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

/// Checks the `index` of one of `names`, or of a new name, which it reads from `input`.
#[inline]
fn read_name(index: u64, input: &mut &[u8], names: &mut Vec<Name>) -> io::Result<u32> {
    let name_count = names.len() as u64;
    if index > name_count {
        return Err(io::Error::other(format!("name index {index} exceeds {name_count}")));
    }
    if index == name_count {
        names.push(Name::deserialize_reader(input)?);
    }
    Ok(index as u32)
}
