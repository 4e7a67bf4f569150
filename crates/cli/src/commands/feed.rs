use std::borrow::Cow;
use std::fmt;
use std::io::{self, BufWriter, Write};
use std::str::FromStr;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use anyhow::{Result, bail};
use hinterland_api_types::FeedCursor;
use hinterland_client::{BlockActivity, FeedError, HouseActivity};
use hinterland_types::{
    AdminAction, Chain, ClearingEntry, DateTime, Height, Name, Outcome, ParseError, Timestamp,
    Trade, Transaction, TransactionDetails, TransactionId, TransactionOutcome, impl_serde_as_text,
};

use super::UsageError;
use crate::session::{Session, SessionArgs, warn_unless_refused};

/// Prints a member's final results, payments, obligations and the confirmations that await it, as JSON lines.
///
/// Each line has a cursor, which is the same on every node. Pass the last one that you processed
/// to --after, and the feed continues with no gap or duplicate. Exits 1 if the chain does not
/// contain the block of the cursor, or if a restore of the whole network may have abandoned it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: SessionArgs,
    /// Starts after this cursor, or after the block at this height
    #[arg(long, value_name = "CURSOR", default_value = "0")]
    after: Cursor,
    /// Waits for new blocks instead of exiting at the latest one
    #[arg(long)]
    follow: bool,
    /// Prints every member's final results and entries, and all transactions, for an operator or an auditor
    #[arg(long)]
    all: bool,
}

/// A position in the feed: `HEIGHT-INDEX:BLOCK_ID`, or `HEIGHT:BLOCK_ID` at the end of a block.
/// After a restore it ends with `@EPOCH`. Input may omit `:BLOCK_ID`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Cursor {
    block: FeedCursor,
    event_index: Option<u32>,
}

impl Cursor {
    /// Returns the end of the last block whose events all precede this cursor, which is on `chain`.
    fn get_last_complete_block(self, chain: &Chain) -> FeedCursor {
        match self.event_index {
            Some(_) => {
                FeedCursor::for_block(chain, Height(self.block.height.0.saturating_sub(1)), None)
            }
            None => self.block,
        }
    }

    fn get_sort_key(self) -> (Height, u32) {
        (self.block.height, self.event_index.unwrap_or(u32::MAX))
    }
}

fn split_position(cursor: &str) -> (&str, &str) {
    cursor.split_at(cursor.find([':', '@']).unwrap_or(cursor.len()))
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let block = self.block.to_string();
        let (height, suffix) = split_position(&block);
        let index = self.event_index.map_or(String::new(), |index| format!("-{index}"));
        write!(formatter, "{height}{index}{suffix}")
    }
}

impl FromStr for Cursor {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let (position, suffix) = split_position(text);
        let parse_cursor = || {
            let (height, event_index) = match position.split_once('-') {
                Some((height, event_index)) => (height, Some(event_index.parse().ok()?)),
                None => (position, None),
            };
            Some(Self { block: format!("{height}{suffix}").parse().ok()?, event_index })
        };
        parse_cursor()
            .ok_or_else(|| ParseError::new(text, "a cursor such as 120-3:BLOCK_ID, or a height"))
    }
}
impl_serde_as_text!(Cursor);

#[derive(serde::Serialize)]
struct Event<'a> {
    cursor: Cursor,
    height: Height,
    block_time: DateTime,
    #[serde(flatten)]
    content: EventContent<'a>,
}

#[derive(serde::Serialize)]
#[serde(untagged)]
enum EventContent<'a> {
    Trade {
        status: Outcome,
        submitter: Name,
        trade: Cow<'a, Trade>,
    },
    Transaction {
        status: TransactionOutcome,
        transaction_id: TransactionId,
        action: &'a AdminAction,
        #[serde(flatten)]
        details: Option<TransactionDetails>,
    },
    Entry {
        status: TransactionOutcome,
        participant: Name,
        entry: &'a ClearingEntry,
    },
}

impl<'a> EventContent<'a> {
    fn for_transaction(
        (transaction, status, details): (
            &'a Transaction,
            TransactionOutcome,
            Option<TransactionDetails>,
        ),
    ) -> Self {
        let transaction_id = transaction.compute_id();
        Self::Transaction { status, transaction_id, action: &transaction.action, details }
    }

    fn for_entry((participant, entry): (Name, &'a ClearingEntry)) -> Self {
        Self::Entry { status: TransactionOutcome::Applied, participant, entry }
    }
}

/// One block of a member's feed, or of the feed of all members.
trait FeedBlock: Sized + Send + 'static {
    async fn read_page(session: &Session, cursor: FeedCursor) -> Result<Vec<Self>, FeedError>;

    fn get_position(&self) -> (FeedCursor, Timestamp);

    fn iter_contents(&self, member: Name) -> impl Iterator<Item = EventContent<'_>>;
}

impl FeedBlock for BlockActivity {
    async fn read_page(session: &Session, cursor: FeedCursor) -> Result<Vec<Self>, FeedError> {
        session.reader.read_feed_page(session.name, cursor).await
    }

    fn get_position(&self) -> (FeedCursor, Timestamp) {
        (self.cursor(), self.timestamp)
    }

    /// Lists the proven events first, so that no node can change their cursors.
    fn iter_contents(&self, member: Name) -> impl Iterator<Item = EventContent<'_>> {
        let describe_trade = |status, submitter, trade| EventContent::Trade {
            status,
            submitter,
            trade: Cow::Borrowed(trade),
        };
        let results = self.results.iter().filter(|result| result.outcome.is_final());
        let results = results.map(move |r| describe_trade(r.outcome, r.submitter, &r.trade));
        let transactions = self.transactions.iter().map(|t| (t, TransactionOutcome::Applied, None));
        let entries =
            self.entries.iter().map(move |entry| EventContent::for_entry((member, entry)));
        let awaiting = self
            .awaiting
            .iter()
            .map(move |c| describe_trade(Outcome::Pending, c.submitter, &c.trade));
        results
            .chain(transactions.map(EventContent::for_transaction))
            .chain(entries)
            .chain(awaiting)
    }
}

impl FeedBlock for HouseActivity {
    async fn read_page(session: &Session, cursor: FeedCursor) -> Result<Vec<Self>, FeedError> {
        session.reader.read_house_feed_page(cursor).await
    }

    fn get_position(&self) -> (FeedCursor, Timestamp) {
        (self.cursor, self.timestamp)
    }

    fn iter_contents(&self, _: Name) -> impl Iterator<Item = EventContent<'_>> {
        let results =
            self.iter_results().filter(|result| result.outcome.is_final()).map(|result| {
                let trade = Cow::Owned(result.trade.to_trade());
                EventContent::Trade { status: result.outcome, submitter: result.submitter, trade }
            });
        let transactions = self.iter_transactions().map(EventContent::for_transaction);
        results.chain(transactions).chain(self.iter_entries().map(EventContent::for_entry))
    }
}

pub fn run(args: Args) -> Result<()> {
    let session = if args.follow { args.session.connect() } else { args.session.open() }?;
    if args.all {
        session.require_auditor()?;
        return print_feed::<HouseActivity>(&session, &args, Height(0));
    }
    let Some(admission_height) = session.find_admission_height() else {
        let name = session.name;
        bail!(UsageError(format!(
            "--as {name} is not a participant, so it has no feed except --all"
        )));
    };
    print_feed::<BlockActivity>(&session, &args, admission_height)
}

fn print_feed<B: FeedBlock>(
    session: &Session,
    args: &Args,
    admission_height: Height,
) -> Result<()> {
    let start = verify_start(session, args.after, args.follow)?;
    let cursor = match start.get_last_complete_block(&session.reader.chain()) {
        cursor if cursor.height < admission_height => {
            session.reader.create_cursor(admission_height)
        }
        cursor => cursor,
    };
    // One page is printed while the next is fetched.
    let (sender, pages) = mpsc::sync_channel(1);
    let member = session.name;
    let printer = thread::spawn(move || print_pages::<B>(pages, member, start));
    let end = fetch_pages(session, cursor, args.follow, sender);
    printer.join().expect("the printer does not panic")?;
    eprintln!("Continue with --after {}", end?);
    Ok(())
}

/// Checks that the chain contains the block of `cursor`.
fn verify_start(session: &Session, cursor: Cursor, should_follow: bool) -> Result<Cursor> {
    loop {
        match session.runtime.block_on(session.reader.verify_cursor(cursor.block)) {
            Err(FeedError::Read(error)) if should_follow => warn_unless_refused(error)?,
            Err(FeedError::Read(error)) => bail!(
                "no node has the block of --after {cursor}, as after a restore of the network \
                 from an earlier backup: {error}"
            ),
            Err(FeedError::CursorMismatch(mismatch))
                if mismatch == cursor.block.create_mismatch() =>
            {
                bail!("no node has the block of --after {cursor}: {mismatch}")
            }
            result => return Ok(Cursor { block: result?, ..cursor }),
        }
        thread::sleep(session.chain.parameters().block_interval());
    }
}

/// Returns the cursor after the last page, once the feed has ended or `pages` is closed.
fn fetch_pages<B: FeedBlock>(
    session: &Session,
    mut cursor: FeedCursor,
    should_follow: bool,
    pages: SyncSender<Vec<B>>,
) -> Result<FeedCursor> {
    // The last height is fixed, so that a busy chain cannot prolong the run.
    let last_height = session.reader.get_verified_height();
    while should_follow || cursor.height < last_height {
        let request = B::read_page(session, cursor);
        let blocks = match session.runtime.block_on(request) {
            Err(FeedError::Read(error)) if should_follow => {
                warn_unless_refused(error)?;
                Vec::new()
            }
            result => result?,
        };
        match blocks.last() {
            Some(last) => cursor = last.get_position().0,
            None => session.runtime.block_on(session.reader.wait_for_height(cursor.height.next())),
        }
        if pages.send(blocks).is_err() {
            break;
        }
    }
    Ok(cursor)
}

fn print_pages<B: FeedBlock>(pages: Receiver<Vec<B>>, member: Name, start: Cursor) -> Result<()> {
    let mut stdout = BufWriter::new(io::stdout().lock());
    for blocks in pages {
        let events = blocks.iter().flat_map(|block| {
            let (position, timestamp) = block.get_position();
            block.iter_contents(member).zip(0..).map(move |(content, event_index)| {
                let cursor = Cursor { block: position, event_index: Some(event_index) };
                Event { cursor, height: position.height, block_time: DateTime(timestamp), content }
            })
        });
        for event in events.filter(|event| event.cursor.get_sort_key() > start.get_sort_key()) {
            serde_json::to_writer(&mut stdout, &event)?;
            writeln!(stdout)?;
        }
        stdout.flush()?;
    }
    Ok(())
}
