//! Reads the blocks after a cursor from the verified feeds of one participant or of all.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use hinterland_api_types::FeedCursor;
use hinterland_client::{BlockActivity, ChainReader};
use hinterland_types::{ClearingEvent, Height, Name, ProvenResult, ResultLocation, Timestamp};

use super::entries::{CashEntry, iter_cash_entries};

const MAX_CONCURRENT_PAGES: usize = 8;
/// A step ends with the block that reaches this many rows, which bounds its memory.
const MAX_STEP_ROWS: usize = 100_000;

/// What one final block adds to the tables.
pub struct MirroredBlock {
    pub cursor: FeedCursor,
    pub block_time: Timestamp,
    pub results: Vec<ProvenResult>,
    pub entries: Vec<CashEntry>,
    /// The settled results that the block reverses. Each also has a cash entry.
    pub cancellations: Vec<ResultLocation>,
}

impl MirroredBlock {
    pub fn count_rows(&self) -> usize {
        self.results.len() + self.entries.len()
    }
}

#[derive(Clone, Copy)]
pub enum Scope {
    Participant(Name),
    AllParticipants,
}

impl Scope {
    /// An event can be in several feeds. Among all participants, it counts in that of `owner`.
    fn takes_event(self, participant: Name, owner: Name) -> bool {
        matches!(self, Self::Participant(_)) || participant == owner
    }
}

/// Returns the blocks at consecutive heights after `cursor`, or none if the chain has none yet.
pub async fn read_blocks(
    reader: &ChainReader,
    scope: Scope,
    cursor: FeedCursor,
) -> Result<Vec<MirroredBlock>> {
    let mut end_height = Height(u64::MAX);
    let mut directory = reader.get_directory();
    if matches!(scope, Scope::AllParticipants) {
        // A later block could involve a participant that this directory lacks.
        reader.refresh_directory().await?;
        let verified = reader.get_verified_directory();
        (end_height, directory) = (verified.height.next(), verified.value);
    }
    let feeds = Vec::from_iter(directory.participants().iter().filter_map(|entry| match scope {
        Scope::Participant(name) if name != entry.name => None,
        _ if entry.admission_height > cursor.height => {
            Some((entry.name, reader.create_cursor(entry.admission_height)))
        }
        _ => Some((entry.name, cursor)),
    }));
    let read_page = |(participant, start): (Name, FeedCursor)| async move {
        (participant, start, reader.read_feed_page(participant, start).await)
    };
    // The directory is in order of admission, so the first page starts at the lowest height.
    let mut pages = stream::iter(feeds).map(read_page).buffered(MAX_CONCURRENT_PAGES);
    let mut blocks = Vec::<MirroredBlock>::new();
    let mut is_first_page = true;
    while let Some((participant, start, page)) = pages.next().await {
        let page = page?;
        end_height = end_height.min(Height(start.height.0 + page.len() as u64));
        if std::mem::take(&mut is_first_page) {
            blocks.extend(page.iter().map(|activity| MirroredBlock {
                cursor: activity.cursor(),
                block_time: activity.timestamp,
                results: Vec::new(),
                entries: Vec::new(),
                cancellations: Vec::new(),
            }));
        }
        blocks.retain(|block| block.cursor.height <= end_height);
        let later_blocks = blocks.iter_mut().skip_while(|b| b.cursor.height <= start.height);
        for (block, activity) in later_blocks.zip(page) {
            add_activity(block, scope, participant, activity)?;
        }
        let mut row_count = 0;
        blocks.retain(|block| {
            let has_space = row_count < MAX_STEP_ROWS;
            row_count += block.count_rows();
            has_space
        });
        if blocks.is_empty() {
            break;
        }
    }
    Ok(blocks)
}

fn add_activity(
    block: &mut MirroredBlock,
    scope: Scope,
    participant: Name,
    activity: BlockActivity,
) -> Result<()> {
    let (actual, expected) = (activity.cursor(), block.cursor);
    ensure!(actual == expected, "the feed of {participant} has block {actual}, not {expected}");
    block.entries.extend(iter_cash_entries(participant, &activity));
    for entry in &activity.entries {
        if let ClearingEvent::Cancellation { trade, location } = &entry.event
            && scope.takes_event(participant, trade.buyer)
        {
            block.cancellations.push(*location);
        }
    }
    block.results.extend(activity.results.into_iter().filter(|result| {
        let is_shared = result.outcome.is_for_both_parties();
        let owner = if is_shared { result.trade.buyer } else { result.submitter };
        result.outcome.is_final() && scope.takes_event(participant, owner)
    }));
    Ok(())
}
