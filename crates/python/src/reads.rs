//! The reads, each with its reply in the JSON forms of the API.

use std::io::Cursor;
use std::ops::Range;

use hinterland_client::api::FeedCursor;
use hinterland_client::{ChainReader, SettlementError, SettlementQuery, TradeLookup, Verified};
use hinterland_types::{DeliveryDay, Height, Name, QuarterHour, Trade, TradeId, TradeIdentity};
use serde::Deserialize;
use serde_json::json;

use crate::failure::Failure;
use crate::feed::{read_feed_page, start_feed};
use crate::reply::Reply;
use crate::session::Session;

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "snake_case")]
pub enum Request {
    SynchronizeHeight,
    GetAccount { participant: Name, with_positions: bool },
    GetBook { participant: Name, with_paid_obligations: bool },
    ListAccounts,
    ListCancellations { participant: Name },
    ListOpenItems { participant: Name },
    ListSettledTrades { participant: Name, day: DeliveryDay, height: Option<Height> },
    FindTrade { buyer: Name, seller: Name, trade_id: TradeId, day: Option<DeliveryDay> },
    StartFeed { cursor: FeedCursor, follow: bool },
    ReadFeedPage { cursor: FeedCursor, follow: bool },
}

pub async fn run_read(session: &Session, request: Request) -> Result<Reply, Failure> {
    let reader = session.prepare_read();
    Ok(match request {
        Request::SynchronizeHeight => Reply::new(reader.await?.synchronize_height().await?),
        Request::GetAccount { participant, with_positions: false } => {
            let Verified { height, value } = reader.await?.get_account(participant).await?;
            Reply::new(json!({"height": height, "account": value, "positions": null}))
        }
        Request::GetAccount { participant, with_positions: true } => {
            let Verified { height, value: (account, positions) } =
                reader.await?.get_account_with_positions(participant).await?;
            Reply::new(json!({"height": height, "account": account, "positions": positions}))
        }
        Request::GetBook { participant, with_paid_obligations } => {
            let Verified { height, value } =
                reader.await?.get_book(participant, with_paid_obligations).await?;
            Reply::new((height, value.headroom, value.terms, value.obligations))
        }
        Request::ListAccounts => {
            let Verified { height, value } = reader.await?.list_accounts().await?;
            Reply::new((height, value.accounts, value.clearing_balance))
        }
        Request::ListCancellations { participant } => {
            Reply::new(reader.await?.list_cancellations(participant).await?.value)
        }
        Request::ListOpenItems { participant } => {
            Reply::new(reader.await?.list_open_items(participant).await?)
        }
        Request::ListSettledTrades { participant, day, height } => {
            let deliveries = list_quarter_hours(day);
            let query = SettlementQuery { participant, deliveries, height, identity: None };
            list_settled_trades(reader.await?, &query).await?
        }
        Request::FindTrade { buyer, seller, trade_id, day } => {
            let identity = TradeIdentity { buyer, seller, trade_id };
            match day {
                Some(day) => {
                    let party = if session.get_name() == seller { seller } else { buyer };
                    find_settled_trade(reader.await?, party, &identity, day).await?
                }
                None => find_trade(reader.await?, &identity).await?,
            }
        }
        Request::StartFeed { cursor, follow } => start_feed(session, cursor, follow).await?,
        Request::ReadFeedPage { cursor, follow } => read_feed_page(session, cursor, follow).await?,
    })
}

/// Replies with the indexes of the `trades` that have a result.
pub async fn find_earlier_results(session: &Session, trades: &[Trade]) -> Result<Reply, Failure> {
    let reader = session.connect_reader().await?;
    let results = reader.find_earlier_results(&Vec::from_iter(trades)).await?;
    let indexes = Vec::from_iter((0..trades.len()).filter(|&index| results[index].is_some()));
    Ok(Reply::new(indexes).with_results(results.into_iter().flatten()))
}

fn list_quarter_hours(day: DeliveryDay) -> Range<QuarterHour> {
    let [start, end] = [day, DeliveryDay(day.0 + 1)].map(|d| QuarterHour::containing(d.start()));
    start..end
}

async fn list_settled_trades(
    reader: &ChainReader,
    query: &SettlementQuery,
) -> Result<Reply, SettlementError> {
    if let Some(height) = query.height {
        reader.wait_for_block(height).await?;
    }
    let mut trades = reader.read_settled_trades(query, Cursor::new(Vec::new()), |_| {}).await?;
    let mut settlements = Vec::new();
    while let Some(event) = trades.read_event().transpose()? {
        settlements.push((event.trade, event.height, event.block_time.0));
    }
    Ok(Reply::new((trades.header().height, settlements)))
}

async fn find_trade(reader: &ChainReader, identity: &TradeIdentity) -> Result<Reply, Failure> {
    loop {
        let (status, receipt) = match reader.find_trade(identity).await? {
            TradeLookup::Unknown => return Ok(Reply::new(json!({"status": "unknown"}))),
            TradeLookup::Pending => match reader.find_pending_confirmation(identity).await? {
                Some(pending) => {
                    return Ok(Reply::new(json!({"status": "pending", "pending": pending})));
                }
                // The confirmation has had a result since the first read.
                None => continue,
            },
            TradeLookup::Final(receipt) => (receipt.result.to_string(), receipt),
            TradeLookup::Cancelled(receipt, _) => ("cancelled".to_owned(), receipt),
        };
        return Ok(Reply::new(json!({"status": status})).with_results([*receipt]));
    }
}

async fn find_settled_trade(
    reader: &ChainReader,
    party: Name,
    identity: &TradeIdentity,
    day: DeliveryDay,
) -> Result<Reply, Failure> {
    let Verified { height, value } =
        reader.find_settled_trade(party, identity, list_quarter_hours(day)).await?;
    let Some(receipt) = value else {
        return Ok(Reply::new(json!({"status": "not_settled", "height": height})));
    };
    let cancellation = reader.find_cancellation(&receipt).await?;
    let status = if cancellation.is_some() { "cancelled" } else { "settled" };
    Ok(Reply::new(json!({"status": status})).with_results([receipt]))
}
