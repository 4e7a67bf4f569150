//! Submits trades with random ids as a devnet's agent, at a fixed rate, through a gateway or through
//! the client library. A latency runs from a trade's scheduled time to its result `settled`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::body::Bytes;
use axum::http::Request;
use clap::Parser;
use hinterland_client::{Client, ClientOptions, load_chain, load_signing_key};
use hinterland_types::{Name, Outcome, Price, Quantity, QuarterHour, Timestamp, Trade};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const WARM_UP: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Parser)]
struct Args {
    /// The devnet directory
    #[arg(long)]
    dir: PathBuf,
    /// The URL of the agent's gateway [default: the client library submits]
    #[arg(long, requires = "token_file")]
    url: Option<String>,
    #[arg(long)]
    token_file: Option<PathBuf>,
    /// Trades per second
    #[arg(long, default_value_t = 1_000)]
    rate: u32,
    /// Passes this many trades to the library's bulk submitter at once, and prints their duration
    #[arg(long, value_name = "N", conflicts_with_all = ["url", "rate"])]
    burst: Option<u64>,
    #[arg(long, default_value_t = 1)]
    trades_per_request: u32,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
}

enum Target {
    Library(Client),
    Gateway {
        http: Box<hyper_util::client::legacy::Client<HttpConnector, Full<Bytes>>>,
        url: String,
        token: String,
    },
}

impl Target {
    async fn settle_trades(&self, trades: Vec<Trade>) -> Result<()> {
        let (http, url, token) = match self {
            Self::Gateway { http, url, token } => (http, url, token),
            Self::Library(client) => {
                for submission in Vec::from_iter(trades.into_iter().map(|t| client.submit(t))) {
                    ensure!(submission?.await?.outcome() == Outcome::Settled, "not settled");
                }
                return Ok(());
            }
        };
        let (path, body) = match trades.as_slice() {
            [trade] => ("trades", Bytes::from(serde_json::to_vec(trade)?)),
            trades => ("trades/bulk", Bytes::from(serde_json::to_vec(trades)?)),
        };
        loop {
            let request = Request::post(format!("{url}/v1/{path}?timeout_s=300"))
                .header("Authorization", format!("Bearer {token}"));
            let response = http.request(request.body(Full::new(body.clone()))?).await?;
            let is_overloaded = response.status() == 429;
            let body = response.into_body().collect().await?.to_bytes();
            let text = str::from_utf8(&body)?;
            if !is_overloaded {
                ensure!(
                    text.matches(r#""status":"settled""#).count() == trades.len(),
                    "{text:.300}"
                );
                return Ok(());
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

/// A few participants are far busier than the rest.
fn create_trade(participants: &[Name], zones: &[Name]) -> Trade {
    let count = participants.len();
    let buyer_index = (rand::random::<f64>().powi(3) * count as f64) as usize;
    let first_delivery = QuarterHour::containing(Timestamp::now()).0 + 8;
    Trade {
        trade_id: hex::encode(rand::random::<[u8; 18]>()).parse().expect("hex is a trade_id"),
        buyer: participants[buyer_index],
        seller: participants[(buyer_index + rand::random_range(1..count)) % count],
        zone: zones[rand::random_range(0..zones.len())],
        delivery_start: QuarterHour(first_delivery + rand::random_range(0..96)),
        duration_min: 15,
        quantity_mwh: Quantity(rand::random_range(1..5_000)),
        price_per_mwh: Price(rand::random_range(-1_000..20_000)),
    }
}

async fn measure_burst(client: &Client, trades: Vec<Trade>) -> Result<()> {
    // A running client has seen several blocks.
    sleep(WARM_UP).await;
    let (sender, mut updates) = tokio::sync::mpsc::unbounded_channel();
    let (submitter, count, start) =
        (client.create_bulk_submitter(sender), trades.len(), Instant::now());
    trades.into_iter().zip(0..).try_for_each(|(trade, tag)| submitter.submit(trade, tag))?;
    drop(submitter);
    let mut settled_count = 0;
    while let Some(update) = updates.recv().await {
        let outcomes = update.resolutions.iter().map(|(_, resolution)| resolution.outcome());
        settled_count += outcomes.filter(|&outcome| outcome == Outcome::Settled).count();
    }
    ensure!(settled_count == count, "{settled_count} of {count} trades have settled");
    println!("{count} settled in {:.3} s", start.elapsed().as_secs_f64());
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let chain = Arc::new(load_chain(args.dir.join("genesis.json"))?);
    let (directory, agent) = (chain.genesis_directory().clone(), "exchange".parse()?);
    let names = directory.participants().iter().map(|entry| entry.name);
    let participants = Vec::from_iter(names.filter(|&name| name != agent));
    let target = Arc::new(match args.url.zip(args.token_file) {
        Some((url, token_file)) => {
            let mut connector = HttpConnector::new();
            connector.set_nodelay(true);
            let builder = hyper_util::client::legacy::Client::builder(TokioExecutor::new());
            let token = std::fs::read_to_string(token_file)?.trim().into();
            Target::Gateway { http: Box::new(builder.build(connector)), url, token }
        }
        None => {
            let key = load_signing_key(args.dir.join("keys/exchange.secret.json"))?;
            Target::Library(Client::connect(chain, agent, key, ClientOptions::default()).await?)
        }
    });

    if let (Some(count), Target::Library(client)) = (args.burst, &*target) {
        let trades = (0..count).map(|_| create_trade(&participants, directory.zones()));
        return measure_burst(client, trades.collect()).await;
    }

    let interval = Duration::from_secs(args.trades_per_request.into()) / args.rate;
    let (mut scheduled_at, mut requests) = (Instant::now(), JoinSet::new());
    let start = scheduled_at + WARM_UP;
    while scheduled_at < start + Duration::from_secs(args.duration_s) {
        sleep_until(scheduled_at).await;
        let trades =
            (0..args.trades_per_request).map(|_| create_trade(&participants, directory.zones()));
        let (target, trades) = (target.clone(), trades.collect());
        requests.spawn(async move {
            target.settle_trades(trades).await?;
            anyhow::Ok((scheduled_at >= start).then(|| scheduled_at.elapsed().as_millis()))
        });
        // Fixed intervals would put the requests at the same few points of every slot.
        scheduled_at += interval.mul_f64(rand::random_range(0.5..1.5));
    }
    let results = requests.join_all().await.into_iter().filter_map(Result::transpose);
    let mut latencies_ms = results.collect::<Result<Vec<_>>>()?;
    latencies_ms.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies_ms[latencies_ms.len() * percent / 100]);
    let count = latencies_ms.len() * args.trades_per_request as usize;
    let rate = count as f64 / start.elapsed().as_secs_f64();
    println!("{count} settled, {rate:.0}/s to the last result, p50 {p50} ms, p99 {p99} ms");
    Ok(())
}
