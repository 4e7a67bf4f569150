//! Holds trades back until all of them are verified.

use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};

use borsh::BorshDeserialize;
use hinterland_types::{BlockHeader, DateTime, Height, Timestamp, Trade, TradeEvent};

use super::query::SettlementQuery;

pub(super) struct TradeBuffer<'a, S: Write> {
    query: &'a SettlementQuery,
    /// The last block whose trades are kept.
    header: BlockHeader,
    writer: BufWriter<S>,
    trade_count: u64,
}

#[derive(Clone, Copy)]
pub(super) struct BufferPosition {
    offset: u64,
    trade_count: u64,
}

impl<'a, S: Read + Write + Seek> TradeBuffer<'a, S> {
    pub fn new(
        query: &'a SettlementQuery,
        header: BlockHeader,
        mut storage: S,
    ) -> io::Result<Self> {
        storage.rewind()?;
        Ok(Self { query, header, writer: BufWriter::new(storage), trade_count: 0 })
    }

    pub fn get_height(&self) -> Height {
        self.header.height
    }

    /// Keeps `trade`, which settled at `height`, if the query selects it.
    pub fn add_trade(
        &mut self,
        height: Height,
        timestamp: Timestamp,
        trade: &Trade,
    ) -> io::Result<()> {
        if height > self.header.height || !self.query.selects_trade(trade) {
            return Ok(());
        }
        self.trade_count += 1;
        borsh::to_writer(&mut self.writer, &(height, DateTime(timestamp), trade))
    }

    pub fn get_position(&mut self) -> io::Result<BufferPosition> {
        Ok(BufferPosition { offset: self.writer.stream_position()?, trade_count: self.trade_count })
    }

    pub fn discard_after(&mut self, position: BufferPosition) -> io::Result<()> {
        self.trade_count = position.trade_count;
        self.writer.seek(SeekFrom::Start(position.offset)).map(drop)
    }

    pub fn finish(self) -> io::Result<SettledTrades<S>> {
        let Self { header, writer, trade_count, .. } = self;
        let mut storage = writer.into_inner()?;
        storage.rewind()?;
        Ok(SettledTrades { header, reader: BufReader::new(storage), remaining_count: trade_count })
    }
}

/// Iterates over verified trades, each with the height at which it settled.
pub struct SettledTrades<S> {
    header: BlockHeader,
    reader: BufReader<S>,
    remaining_count: u64,
}

impl<S> SettledTrades<S> {
    /// Returns the final block up to which the trades are complete.
    pub fn header(&self) -> &BlockHeader {
        &self.header
    }
}

impl<S: Read> SettledTrades<S> {
    /// Like `next`, with the time of the block.
    pub fn read_event(&mut self) -> Option<io::Result<TradeEvent>> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        let fields = BorshDeserialize::deserialize_reader(&mut self.reader);
        Some(fields.map(|(height, block_time, trade)| TradeEvent {
            height,
            block_time,
            trade,
            is_cancellation: false,
        }))
    }
}

impl<S: Read> Iterator for SettledTrades<S> {
    type Item = io::Result<(Height, Trade)>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.read_event()?.map(|event| (event.height, event.trade)))
    }
}
