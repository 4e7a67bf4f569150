//! The cancellations of an agent's principals, which the agent's own feed lacks.

use std::collections::BTreeMap;

use anyhow::Result;
use hinterland_client::{BlockActivity, ChainReader};
use hinterland_types::{Directory, Height, Name, ResultLocation};

#[derive(Default)]
pub struct PrincipalCancellations {
    /// The reversed results, by the height that cancels them.
    locations: BTreeMap<Height, Vec<ResultLocation>>,
    /// `locations` is complete up to this height.
    height: Height,
}

impl PrincipalCancellations {
    /// Reads the cancellations in `page`, unless an earlier read has covered them.
    pub async fn cover_page(
        &mut self,
        reader: &ChainReader,
        agent: Name,
        page: &[BlockActivity],
    ) -> Result<()> {
        let (Some(first), Some(last)) = (page.first(), page.last()) else { return Ok(()) };
        let mut directory = reader.get_directory();
        let has_authorised = |directory: &Directory, party: Name| {
            directory.find_participant(party).is_some_and(|entry| entry.agents.contains(&agent))
        };
        let trades = page.iter().flat_map(|block| &block.results).map(|result| &result.trade);
        if trades.filter(|t| !t.has_party(agent)).any(|t| !has_authorised(&directory, t.buyer)) {
            directory = reader.refresh_directory().await?;
            self.height = Height(0);
        }
        if last.height <= self.height {
            return Ok(());
        }
        // With this location, a principal's book is read only if a block from `first` on has a cancellation.
        let start = ResultLocation { height: Height(first.height.0 - 1), leaf_index: 0 };
        let principals = directory.participants().iter().filter(|e| e.agents.contains(&agent));
        let settlements = Vec::from_iter(principals.map(|entry| (entry.name, start)));
        let height = reader.get_verified_height();
        let cancellations = match reader.find_cancellations(settlements).await {
            Ok(cancellations) => cancellations,
            Err(error) => {
                // A principal that has revoked the agent refuses it, and is left out of the next attempt.
                reader.refresh_directory().await?;
                return Err(error.into());
            }
        };
        *self = Self { locations: BTreeMap::new(), height };
        for (location, cancellation) in cancellations {
            self.locations.entry(cancellation.height).or_default().push(location);
        }
        Ok(())
    }

    pub fn take_locations(&mut self, height: Height) -> Vec<ResultLocation> {
        self.locations.remove(&height).unwrap_or_default()
    }
}
