//! The cancellations of an agent's principals, which the agent's own feed lacks.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use hinterland_client::{BlockActivity, ChainReader, Verified};
use hinterland_types::{Height, Name, ResultLocation};

pub struct PrincipalCancellations {
    /// The reversed results, by the height that cancels them.
    locations: BTreeMap<Height, Vec<ResultLocation>>,
    /// `locations` is complete up to this height.
    height: Height,
    /// Whether the member has confirmed a trade of other parties. Otherwise its own feed has every cancellation.
    has_foreign_trade: bool,
}

impl PrincipalCancellations {
    pub fn new(has_foreign_trade: bool) -> Self {
        Self { locations: BTreeMap::new(), height: Height(0), has_foreign_trade }
    }

    /// Reads the cancellations in `page`, unless an earlier read has covered them.
    pub async fn cover_page(
        &mut self,
        reader: &ChainReader,
        agent: Name,
        page: &[BlockActivity],
    ) -> Result<()> {
        let (Some(first), Some(last)) = (page.first(), page.last()) else { return Ok(()) };
        let mut trades = page.iter().flat_map(|block| &block.results).map(|result| &result.trade);
        self.has_foreign_trade =
            self.has_foreign_trade || trades.any(|trade| !trade.has_party(agent));
        if !self.has_foreign_trade || last.height <= self.height {
            return Ok(());
        }
        let Verified { height, value: last_cancellation_height } =
            reader.find_last_cancellation_height(agent).await?;
        let mut cancellations = HashMap::new();
        if last_cancellation_height >= first.height {
            // A party may have authorised or revoked the agent since the directory was read.
            let directory = reader.refresh_directory().await?;
            let principals = directory.participants().iter().filter(|e| e.agents.contains(&agent));
            let start = ResultLocation { height: Height(first.height.0 - 1), leaf_index: 0 };
            let settlements = Vec::from_iter(principals.map(|entry| (entry.name, start)));
            cancellations = reader.find_cancellations(settlements).await?;
        }
        (self.locations, self.height) = (BTreeMap::new(), height);
        for (location, cancellation) in cancellations {
            self.locations.entry(cancellation.height).or_default().push(location);
        }
        Ok(())
    }

    pub fn take_locations(&mut self, height: Height) -> Vec<ResultLocation> {
        self.locations.remove(&height).unwrap_or_default()
    }
}
