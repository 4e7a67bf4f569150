//! Reads of cancellations. A receipt proves that a trade settled, and only these show whether it still stands.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Read, Seek, Write};

use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use hinterland_api_types::BookResponse;
use hinterland_types::{
    BlockHeader, Cancellation, Height, Name, Outcome, Receipt, ResultLocation, Trade, TradeEvent,
};

use super::{ChainReader, SettledTrades, SettlementQuery, Verified, convert_answer};
use crate::transport::NodeError;
use crate::{ReadError, SettlementError};

const MAX_CONCURRENT_READS: usize = 8;

/// The cancellations of one participant, and the latest block that has cancelled anyone's trade.
type CancellationList = (Vec<Cancellation>, Height);

/// Verified cancellations, which are read again only after a block that has cancelled a trade.
#[derive(Default)]
pub(crate) struct CancellationCache {
    pub cancellations: HashMap<ResultLocation, Cancellation>,
    /// The height up to which each party's cancellations are complete.
    read_heights: HashMap<Name, Height>,
    /// The latest height of any read.
    height: Height,
    /// The latest block up to `height` that has cancelled anyone's trade.
    last_cancellation_height: Height,
}

impl CancellationCache {
    /// Adds the cancellations of `settlements` up to at least `min_height`.
    pub async fn refresh_parties(
        &mut self,
        reader: &ChainReader,
        settlements: impl IntoIterator<Item = (Name, ResultLocation)>,
        min_height: Height,
    ) -> Result<(), ReadError> {
        let mut first_heights = BTreeMap::<_, Height>::new();
        for (party, location) in settlements {
            let height = first_heights.entry(party).or_insert(location.height());
            *height = location.height().min(*height);
        }
        let Some(&first_party) = first_heights.keys().next() else { return Ok(()) };
        if self.height < min_height.max(Height(1)) {
            // An agent can read its own book even after a party has revoked it.
            let name = reader.credentials().get_name();
            let participant =
                name.filter(|&name| reader.get_directory().find_participant(name).is_some());
            let party = participant.unwrap_or(first_party);
            self.insert_list(party, reader.read_cancellations(party, min_height).await?);
        }
        first_heights.retain(|party, first_height| {
            let read_height = self.read_heights.get(party).copied().unwrap_or_default();
            read_height.max(*first_height) < self.last_cancellation_height
        });
        let reads = stream::iter(first_heights.into_keys()).map(|party| {
            reader.read_cancellations(party, min_height).map_ok(move |list| (party, list))
        });
        let mut reads = reads.buffer_unordered(MAX_CONCURRENT_READS);
        while let Some((party, list)) = reads.try_next().await? {
            self.insert_list(party, list);
        }
        Ok(())
    }

    fn insert_list(&mut self, party: Name, list: Verified<CancellationList>) {
        let Verified { height, value: (cancellations, last_cancellation_height) } = list;
        self.cancellations.extend(cancellations.into_iter().map(|item| (item.location, item)));
        self.read_heights.insert(party, height);
        self.height = self.height.max(height);
        self.last_cancellation_height = self.last_cancellation_height.max(last_cancellation_height);
    }
}

/// Iterates over verified settlements in order, and then over the cancellations in order.
pub struct TradeEvents<S> {
    settlements: SettledTrades<S>,
    cancellations: std::vec::IntoIter<TradeEvent>,
}

impl<S> TradeEvents<S> {
    /// Returns the final block up to which the events are complete.
    pub fn header(&self) -> &BlockHeader {
        self.settlements.header()
    }
}

impl<S: Read> Iterator for TradeEvents<S> {
    type Item = io::Result<TradeEvent>;

    fn next(&mut self) -> Option<Self::Item> {
        self.settlements.read_event().or_else(|| self.cancellations.next().map(Ok))
    }
}

impl ChainReader {
    /// Returns all cancelled trades of the participant, in order of cancellation. An agent gets no `details`.
    pub async fn list_cancellations(
        &self,
        participant: Name,
    ) -> Result<Verified<Vec<Cancellation>>, ReadError> {
        let min_height = self.select_min_height().await?;
        let Verified { height, value } = self.read_cancellations(participant, min_height).await?;
        Ok(Verified { height, value: value.0 })
    }

    /// `None` proves that the trade of `receipt` is not cancelled at the current height.
    pub async fn find_cancellation(
        &self,
        receipt: &Receipt,
    ) -> Result<Option<Cancellation>, ReadError> {
        let location = ResultLocation { height: receipt.height, leaf_index: receipt.leaf_index };
        let settlement = (self.select_party(&receipt.trade), location);
        let settlements = (receipt.result == Outcome::Settled).then_some(settlement);
        Ok(self.find_cancellations(settlements).await?.remove(&location))
    }

    /// Returns the party whose book this reader may read, if it may read `trade`.
    pub fn select_party(&self, trade: &Trade) -> Name {
        self.credentials().get_name().filter(|&name| name == trade.seller).unwrap_or(trade.buyer)
    }

    /// Returns the cancellations, up to the current height, of at least those `settlements` that have
    /// one. Each is a party and the location of its result. It needs one request, and one per party
    /// only if a block after the party's first result has cancelled any trade.
    pub async fn find_cancellations(
        &self,
        settlements: impl IntoIterator<Item = (Name, ResultLocation)>,
    ) -> Result<HashMap<ResultLocation, Cancellation>, ReadError> {
        let (mut cache, settlements) = (CancellationCache::default(), Vec::from_iter(settlements));
        if !settlements.is_empty() {
            cache.refresh_parties(self, settlements, self.select_min_height().await?).await?;
        }
        Ok(cache.cancellations)
    }

    /// Returns the latest block, up to at least the verified height, that has cancelled anyone's trade. It
    /// reads the book of `participant`.
    pub async fn find_last_cancellation_height(
        &self,
        participant: Name,
    ) -> Result<Verified<Height>, ReadError> {
        let Verified { height, value } =
            self.read_cancellations(participant, self.get_verified_height()).await?;
        Ok(Verified { height, value: value.1 })
    }

    /// Like [`ChainReader::read_settled_trades`], with each block's time, and with the cancellations
    /// that `query` selects. Together they give the participant's cash and positions.
    pub async fn read_trade_events<S: Read + Write + Seek>(
        &self,
        query: &SettlementQuery,
        storage: S,
        report_failure: impl FnMut(&ReadError),
    ) -> Result<TradeEvents<S>, SettlementError> {
        let settlements = self.read_settled_trades(query, storage, report_failure).await?;
        let last_height = settlements.header().height;
        let (mut cancellations, _) =
            self.read_cancellations(query.participant, last_height).await?.value;
        cancellations.retain(|cancellation| cancellation.height <= last_height);
        let events = cancellations.iter().filter_map(Cancellation::to_event);
        let events = Vec::from_iter(events.filter(|event| query.selects_trade(&event.trade)));
        Ok(TradeEvents { settlements, cancellations: events.into_iter() })
    }

    async fn read_cancellations(
        &self,
        participant: Name,
        min_height: Height,
    ) -> Result<Verified<CancellationList>, ReadError> {
        let name = self.credentials().get_name();
        let is_agent = name.is_some_and(|name| {
            name != participant && self.get_directory().find_participant(name).is_some()
        });
        let verify = |response: BookResponse, min_height| {
            let height = self.verify_book(&response, participant, min_height)?.height;
            let cancellations = response
                .cancellations
                .filter(|list| is_agent || list.iter().all(|c| c.details.is_some()));
            let cancellations = cancellations
                .ok_or(NodeError::from_malformed("cancellations or their details are absent"))?;
            Ok(Verified { height, value: (cancellations, response.proof.last_cancellation_height) })
        };
        let path = format!("/v1/accounts/{participant}/book?with_cancellations=true");
        convert_answer(&path, self.query_json_from(min_height, &path, verify).await)
    }
}
