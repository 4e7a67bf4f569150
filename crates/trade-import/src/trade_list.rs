//! The trades of a file, in less than half the memory of a `Vec<Trade>`.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hinterland_types::{Name, Price, Quantity, QuarterHour, Trade};

struct PackedTrade {
    /// The end of its `trade_id` in [`TradeList::trade_ids`].
    id_end: u32,
    /// The buyer, the seller and the zone in [`TradeList::names`].
    name_indexes: [u32; 3],
    delivery_start: QuarterHour,
    duration_min: u8,
    quantity_mwh: Quantity,
    price_per_mwh: Price,
}

/// Holds each identity once, and which trade each row has. An index refers to the distinct trades.
#[derive(Default)]
pub struct TradeList {
    trades: Vec<PackedTrade>,
    trade_ids: String,
    names: Vec<Name>,
    indexes_by_name: HashMap<Name, u32>,
    indexes_by_identity: HashTable<u32>,
    hasher: RandomState,
    row_indexes: Vec<u32>,
}

impl TradeList {
    pub(crate) fn with_capacity(row_count: usize) -> Self {
        Self {
            trades: Vec::with_capacity(row_count),
            indexes_by_identity: HashTable::with_capacity(row_count),
            row_indexes: Vec::with_capacity(row_count),
            ..Self::default()
        }
    }

    /// Appends a row. If an earlier row has its identity, it repeats that trade, whose index is returned.
    pub(crate) fn push_row(&mut self, trade: &Trade) -> Option<usize> {
        let hash = self.hash_identity(trade);
        if let Some(index) = self.find_identity(hash, trade) {
            self.row_indexes.push(index as u32);
            return Some(index);
        }
        let index = self.trades.len() as u32;
        self.trade_ids.push_str(trade.trade_id.as_str());
        let intern_name = |name| {
            *self.indexes_by_name.entry(name).or_insert_with(|| {
                self.names.push(name);
                self.names.len() as u32 - 1
            })
        };
        self.trades.push(PackedTrade {
            id_end: self.trade_ids.len() as u32,
            name_indexes: [trade.buyer, trade.seller, trade.zone].map(intern_name),
            delivery_start: trade.delivery_start,
            duration_min: trade.duration_min,
            quantity_mwh: trade.quantity_mwh,
            price_per_mwh: trade.price_per_mwh,
        });
        self.indexes_by_identity.insert_unique(hash, index, |_| {
            unreachable!("the table has the capacity for every row")
        });
        self.row_indexes.push(index);
        None
    }

    pub fn trade_count(&self) -> usize {
        self.trades.len()
    }

    pub fn row_count(&self) -> usize {
        self.row_indexes.len()
    }

    pub fn get_trade(&self, index: usize) -> Trade {
        let packed = &self.trades[index];
        let [buyer, seller, zone] = self.get_names(index);
        Trade {
            trade_id: self.get_trade_id(index).parse().expect("a listed trade_id is valid"),
            buyer: *buyer,
            seller: *seller,
            zone: *zone,
            delivery_start: packed.delivery_start,
            duration_min: packed.duration_min,
            quantity_mwh: packed.quantity_mwh,
            price_per_mwh: packed.price_per_mwh,
        }
    }

    /// Returns the index of the trade with the identity of `trade`, whatever its terms.
    pub fn find_index(&self, trade: &Trade) -> Option<usize> {
        self.find_identity(self.hash_identity(trade), trade)
    }

    /// Iterates over the index of each row's trade.
    pub fn iter_row_indexes(&self) -> impl Iterator<Item = usize> {
        self.row_indexes.iter().map(|&index| index as usize)
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = Trade> {
        self.iter_row_indexes().map(|index| self.get_trade(index))
    }

    /// Returns the buyer, the seller and the zone.
    pub fn get_names(&self, index: usize) -> [&Name; 3] {
        self.trades[index].name_indexes.map(|name_index| &self.names[name_index as usize])
    }

    pub fn get_trade_id(&self, index: usize) -> &str {
        let start = index.checked_sub(1).map_or(0, |previous| self.trades[previous].id_end);
        &self.trade_ids[start as usize..self.trades[index].id_end as usize]
    }

    fn hash_identity(&self, trade: &Trade) -> u64 {
        self.hasher.hash_one((&trade.buyer, &trade.seller, &trade.trade_id))
    }

    fn find_identity(&self, hash: u64, trade: &Trade) -> Option<usize> {
        let has_identity = |&index: &u32| {
            self.get_trade_id(index as usize) == trade.trade_id.as_str()
                && self.get_names(index as usize)[..2] == [&trade.buyer, &trade.seller]
        };
        self.indexes_by_identity.find(hash, has_identity).map(|&index| index as usize)
    }
}
