//! The time of statements and of the feed on a long chain.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read};

use anyhow::Result;
use clap::value_parser;
use hinterland_api_types::BINARY_MEDIA_TYPE;
use hinterland_devnet::DevnetOptions;
use hinterland_types::{NodeId, NodeStatus, Role};
use rayon::prelude::*;
use serde_json::json;

use super::cluster::{Cluster, check_report};
use super::{Environment, format_participant, map_concurrently, measure_ms};

/// Runs a load, and then times statements and the feed on one producer.
#[derive(clap::Args)]
pub struct Options {
    #[arg(long, value_name = "N", default_value_t = 1_000, value_parser = value_parser!(u16).range(2..))]
    participants: u16,
    /// Trades per second.
    #[arg(long, value_name = "N", default_value_t = 15_000)]
    rate: u32,
    #[arg(long, value_name = "N", default_value_t = 300)]
    duration_s: u32,
    /// The members that read one after another. Then all members read their statements at once.
    #[arg(default_values = ["utility-000", "utility-030", "utility-900"])]
    members: Vec<String>,
}

/// The reads of one producer, at a fixed height.
struct Reader<'a> {
    cluster: &'a Cluster<'a>,
    api_url: &'a str,
    height: u64,
}

pub fn measure_reads(environment: &Environment, options: &Options) -> Result<()> {
    let &Options { participants, rate, duration_s, ref members } = options;
    let devnet_options = DevnetOptions {
        validator_count: 4,
        producer_count: 2,
        leader_count: 1,
        participant_count: participants,
        ..DevnetOptions::default()
    };
    let cluster = &Cluster::launch(environment, &devnet_options)?;
    let bench = cluster.start_bench(&format!("--rate {rate} --duration-s {duration_s}"))?;
    check_report(&cluster.wait_for_report(bench)?)?;
    let api_url = &cluster.get_node(NodeId::new(Role::Producer, 0))?.api_url;
    let token = cluster.devnet.auditor_token().to_string();
    let status: NodeStatus = cluster.fetch_json(&format!("{api_url}/v1/status"), &token)?;
    let reader = Reader { cluster, api_url, height: status.finalized_height.0 };
    members.iter().try_for_each(|member| reader.measure_member(member))?;
    reader.measure_all_statements(participants)
}

impl Reader<'_> {
    fn create_token(&self, member: &str) -> Result<String> {
        self.cluster.run_command(&format!("token --as {member}"))
    }

    fn fetch_statement(&self, member: &str, token: &str, query: &str) -> Result<impl Read> {
        let (Self { api_url, height, .. }, day) = (self, self.cluster.delivery_day);
        let path = format!("/v1/accounts/{member}/statements/{day}");
        let url = format!("{api_url}{path}?time_zone=UTC&height={height}{query}");
        Ok(self.cluster.fetch_body(&url, token, "*/*")?.into_reader())
    }

    fn read_feed(&self, token: &str) -> Result<()> {
        let mut next_height = 1;
        while next_height <= self.height {
            let url = format!("{}/v1/feed/page?from_height={next_height}", self.api_url);
            let mut page = self.cluster.fetch_body(&url, token, BINARY_MEDIA_TYPE)?.into_reader();
            (_, next_height) =
                <(u64, u64) as borsh::BorshDeserialize>::deserialize_reader(&mut page)?;
            io::copy(&mut page, &mut io::sink())?;
        }
        Ok(())
    }

    fn measure_member(&self, member: &str) -> Result<()> {
        let (token, day, height) =
            (self.create_token(member)?, self.cluster.delivery_day, self.height);
        let (trade_count, csv_ms) = measure_ms(|| {
            let mut lines =
                BufReader::new(self.fetch_statement(member, &token, "&format=csv")?).lines();
            lines.try_fold(0, |count, line| Ok(count + u64::from(line?.contains("\"trade\""))))
        })?;
        let command =
            format!("statement --as {member} --day {day} --time-zone UTC --height {height}");
        let line = json!({
            "member": member,
            "statement_trade_count": trade_count,
            "csv_statement_ms": csv_ms,
            "verified_statement_ms": measure_ms(|| self.cluster.run_command(&command))?.1,
            "feed_ms": measure_ms(|| self.read_feed(&token))?.1,
        });
        println!("{line}");
        Ok(())
    }

    fn measure_all_statements(&self, participant_count: u16) -> Result<()> {
        let members = Vec::from_iter((0..participant_count).map(format_participant));
        let tokens: Vec<_> =
            members.par_iter().map(|member| self.create_token(member)).collect::<Result<_>>()?;
        let read_statement = |(member, token): (&String, &String)| {
            anyhow::Ok(io::copy(&mut self.fetch_statement(member, token, "")?, &mut io::sink())?)
        };
        let (results, duration_ms) =
            measure_ms(|| Ok(map_concurrently(members.iter().zip(&tokens), read_statement)))?;
        let mut result_counts = BTreeMap::new();
        for result in results {
            let name = result.map_or_else(|error| error.to_string(), |_| "complete".into());
            *result_counts.entry(name).or_insert(0) += 1;
        }
        println!("{}", json!({ "all_statements_ms": duration_ms, "result_counts": result_counts }));
        Ok(())
    }
}
