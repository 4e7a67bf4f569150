//! The names of a batch as indexes in a directory. Verification computes them on the batch's arrival.

use std::borrow::Cow;
use std::ops::Range;

use crate::prefetch::prefetch_value;
use crate::{Batch, Hash, MAX_PARTICIPANT_COUNT, MAX_ZONE_COUNT, Name, TradeIndexes};

/// The index of a name that a directory lacks.
const ABSENT: usize = u16::MAX as usize;
const _: () = assert!(MAX_PARTICIPANT_COUNT <= ABSENT && MAX_ZONE_COUNT <= ABSENT);

/// The indexes of the names of a batch in one directory.
#[derive(Debug, Clone, Default)]
pub struct ResolvedTrades {
    signer_index: u16,
    /// The buyer, the seller and the zone of each trade.
    name_indexes: Vec<[u16; 3]>,
}

impl ResolvedTrades {
    pub(crate) fn with_capacity(signer_index: usize, trade_count: usize) -> Self {
        let name_indexes = Vec::with_capacity(trade_count);
        Self { signer_index: signer_index as u16, name_indexes }
    }

    #[inline]
    pub(crate) fn push_indexes(&mut self, TradeIndexes { buyer, seller, zone }: TradeIndexes) {
        self.name_indexes.push([buyer, seller, zone].map(|index| index as u16));
    }

    /// Returns the participant index of the signer of the trades.
    #[inline]
    pub fn get_signer_index(&self) -> usize {
        self.signer_index.into()
    }

    #[inline]
    pub fn prefetch_indexes(&self, trade_indexes: Range<usize>) {
        prefetch_value(&self.name_indexes[trade_indexes]);
    }

    #[inline(always)]
    pub fn get_indexes(&self, trade_index: usize) -> TradeIndexes {
        let [buyer, seller, zone] = self.name_indexes[trade_index].map(usize::from);
        TradeIndexes { buyer, seller, zone }
    }
}

impl Batch {
    /// Returns the indexes in the directory with `directory_digest`, and checks nothing. Unless the batch
    /// has been verified under that directory, the two functions look its names up. A name that they do
    /// not find gets an index beyond every directory.
    pub(crate) fn look_up_names(
        &self,
        directory_digest: Hash,
        find_participant_index: impl Fn(Name) -> Option<usize>,
        find_zone_index: impl Fn(Name) -> Option<usize>,
    ) -> Cow<'_, ResolvedTrades> {
        if let Some(trades) = self.find_resolved_trades(directory_digest) {
            return Cow::Borrowed(trades);
        }
        let find_indexes = |&name: &Name| {
            [find_participant_index(name), find_zone_index(name)].map(|i| i.unwrap_or(ABSENT))
        };
        let indexes = Vec::from_iter(self.packed_trades().names.iter().map(find_indexes));
        let [signer_index, _] = find_indexes(&self.signer());
        let mut trades = ResolvedTrades::with_capacity(signer_index, self.trade_count());
        for record in &self.packed_trades().records {
            let [[buyer, _], [seller, _], [_, zone]] =
                record.name_indexes.map(|i| indexes[i as usize]);
            trades.push_indexes(TradeIndexes { buyer, seller, zone });
        }
        Cow::Owned(trades)
    }
}
