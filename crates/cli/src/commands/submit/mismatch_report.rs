//! Tells the user of `submit` in which fields the parties disagree, and who has to act.

use std::collections::HashSet;
use std::time::Duration;

use hinterland_client::Client;
use hinterland_trade_import::TradeList;
use hinterland_types::{Name, OpenItem, Outcome, TermDifference, Trade};
use tokio::time::{Instant, sleep, timeout};

use super::statuses::TradeStatus;

/// Most files are resolved within this time, and then need no read of the open items.
const MIN_POLL_PAUSE: Duration = Duration::from_secs(2);
/// A poll downloads f + 1 lists, which starve the feed on a slow link. So it ends after this time,
/// and is followed by a pause of `POLL_PAUSE_FACTOR` times its duration.
const POLL_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_PAUSE_FACTOR: u32 = 3;
const LAST_READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Prints each explanation once, on standard error.
pub struct MismatchReporter<'a> {
    client: &'a Client,
    name: Name,
    trades: &'a TradeList,
    is_replacement: bool,
    printed: HashSet<String>,
}

impl<'a> MismatchReporter<'a> {
    pub fn new(
        client: &'a Client,
        name: Name,
        trades: &'a TradeList,
        is_replacement: bool,
    ) -> Self {
        Self { client, name, trades, is_replacement, printed: HashSet::new() }
    }

    /// Reports the other parties' mismatches with the trades that are pending, until dropped.
    pub async fn watch_pending(&mut self) {
        let is_party = |index| self.trades.get_names(index)[..2].contains(&&self.name);
        if !(0..self.trades.trade_count()).any(is_party) {
            return std::future::pending().await;
        }
        sleep(MIN_POLL_PAUSE).await;
        loop {
            let started_at = Instant::now();
            // `report_unsettled` reads again, and reports a failure.
            let items = timeout(POLL_TIMEOUT, self.client.list_open_items()).await;
            for item in items.ok().and_then(Result::ok).unwrap_or_default() {
                let submitted =
                    self.trades.find_index(&item.trade).map(|i| self.trades.get_trade(i));
                if item.submitter == self.name && submitted.as_ref() == Some(&item.trade) {
                    self.print_explanation(&item.trade, false, &item);
                }
            }
            sleep(MIN_POLL_PAUSE.max(started_at.elapsed() * POLL_PAUSE_FACTOR)).await;
        }
    }

    /// Explains the trades whose outcome is `pending` or `mismatch`. Corrects the status of those in
    /// whose place the member has other terms pending, since the feed does not show a replacement by
    /// another process.
    pub async fn report_unsettled(&mut self, statuses: &mut [TradeStatus]) {
        let is_open =
            |s: &TradeStatus| matches!(s.outcome, Some(Outcome::Pending | Outcome::Mismatch));
        if !statuses.iter().any(is_open) {
            return;
        }
        let Ok(Ok(items)) =
            timeout(LAST_READ_TIMEOUT, self.client.reader().list_open_items(self.name)).await
        else {
            return eprintln!(
                "warning: no node listed the open items; run `hinterland open-items`"
            );
        };
        let items =
            items.iter().filter_map(|item| Some((self.trades.find_index(&item.trade)?, item)));
        let mut items = Vec::from_iter(items.filter(|&(index, _)| is_open(&statuses[index])));
        items.sort_by_key(|&(index, _)| index);
        for (index, item) in items {
            let (trade, status) = (self.trades.get_trade(index), &mut statuses[index]);
            // A `mismatch` that the client has checked has another cause, such as a closed gate.
            let may_be_superseded =
                status.is_superseded || status.outcome == Some(Outcome::Pending);
            self.print_explanation(&trade, may_be_superseded, item);
            if item.submitter == self.name && item.trade != trade {
                status.is_superseded = self.is_replacement && may_be_superseded;
                status.outcome = Some(Outcome::Mismatch);
            }
        }
    }

    fn print_explanation(&mut self, submitted: &Trade, may_be_superseded: bool, item: &OpenItem) {
        let advice = match (self.is_replacement, may_be_superseded) {
            (true, true) => "A later replacement has superseded the row",
            (true, false) => "The ledger did not replace it, as when its gate has closed",
            (false, _) => "If the file is right, submit it with --replace",
        };
        let Some(explanation) = explain_item(self.name, advice, submitted, item) else {
            return;
        };
        let line = format!("trade {}: {explanation}", submitted.to_identity());
        if self.printed.insert(line.clone()) {
            eprintln!("{line}");
        }
    }
}

/// Returns `None` if the confirmation of `name` is pending and the other party has not answered it.
/// `advice` is for the case that it has other terms than `submitted`.
fn explain_item(name: Name, advice: &str, submitted: &Trade, item: &OpenItem) -> Option<String> {
    let first = item.submitter;
    let second = item.trade.get_other_party(item.submitter);
    if first == name && item.trade != *submitted {
        let differences =
            format_differences([&item.trade, submitted], ["on the ledger", "in the file"]);
        return Some(format!(
            "the pending confirmation of {name} has other terms: {differences}. {advice}"
        ));
    }
    let refused = if first == name { item.refused_trade.as_ref()? } else { submitted };
    if *refused == item.trade {
        return Some(format!(
            "the terms of both parties now agree, and {second} must submit again"
        ));
    }
    let labels = [first, second].map(|party| format!("for {party}"));
    let differences = format_differences([&item.trade, refused], [&labels[0], &labels[1]]);
    Some(format!(
        "the parties disagree: {differences}. Either {second} submits the terms of {first}, or \
         {first} submits those of {second} with --replace and {second} then submits again"
    ))
}

fn format_differences([first, second]: [&Trade; 2], labels: [&str; 2]) -> String {
    let format_field = |TermDifference { field, values }| {
        format!("{field} is {} {} and {} {}", values[0], labels[0], values[1], labels[1])
    };
    Vec::from_iter(first.list_differences(second).into_iter().map(format_field)).join("; ")
}
