//! The command-line form of a change of the node set, the checks that precede it, and the wait for it.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::{join_all, select_ok};
use hinterland_client::{ChainReader, ClientOptions, Credentials};
use hinterland_provisioning::key_files::read_node_public_keys;
use hinterland_provisioning::manifest::check_node_addresses;
use hinterland_types::{
    Chain, Epoch, MIN_ARCHIVE_COUNT, NodeChange, NodeId, NodeUpdate, Role, compute_fault_threshold,
};
use tokio::time::{sleep, timeout};

use crate::commands::UsageError;
use crate::readiness::ReadinessReport;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct NodeChangeArgs {
    /// The current epoch, as printed by `hinterland status`. The change applies to no other
    #[arg(long, value_name = "N")]
    epoch: u32,
    /// Removes a node; may be repeated
    #[arg(long = "remove", value_name = "NODE")]
    removals: Vec<NodeId>,
    /// Adds a node, or replaces its keys and addresses; may be repeated
    #[arg(long = "set", num_args = 4, value_names = ["NODE", "PUBLIC_KEY_FILE", "ADDRESS", "API_URL"])]
    updates: Vec<String>,
    /// Does not wait for a node with new keys; may be repeated
    #[arg(long = "absent", value_name = "NODE")]
    absent_nodes: Vec<NodeId>,
}

impl NodeChangeArgs {
    pub fn into_change(self) -> Result<NodeChange> {
        if self.removals.is_empty() && self.updates.is_empty() {
            bail!(UsageError("change-nodes requires --remove or --set".into()));
        }
        let read_update = |[node, key_file, address, api_url]: [String; 4]| {
            let node = node.parse().map_err(|error| UsageError(format!("--set: {error}")))?;
            check_node_addresses(node, &address, &api_url)?;
            Ok(NodeUpdate {
                node,
                address,
                api_url,
                keys: read_node_public_keys(Path::new(&key_file))?,
            })
        };
        let updates = self.updates.as_chunks().0.iter().cloned().map(read_update);
        let updates = updates.collect::<Result<_>>()?;
        let change = NodeChange::new(Epoch(self.epoch), self.removals, updates);
        Ok(NodeChange { absent_nodes: self.absent_nodes, ..change })
    }
}

/// Waits until `change` leaves clients a quorum of the validators and a producer, without which
/// they could not even submit a correction. The nodes check only the peer addresses.
pub async fn wait_for_api_urls(
    reader: &ChainReader,
    options: &ClientOptions,
    change: &NodeChange,
) -> Result<()> {
    if change.updates.is_empty() && change.removals.is_empty() {
        return Ok(());
    }
    let deadline = Instant::now() + options.read_timeout;
    let mut request_timeout = MIN_REQUEST_TIMEOUT;
    loop {
        reader.refresh_epochs(MIN_REQUEST_TIMEOUT).await;
        let chain = reader.chain();
        // The ledger refuses such a change, or has applied it.
        let Ok(nodes) = chain.apply_node_change(change) else { return Ok(()) };
        let endpoints = change.updates.iter().map(|update| (update.node, update.api_url.clone()));
        let options = ClientOptions { endpoints: endpoints.collect(), ..options.clone() };
        let next_reader = ChainReader::new(chain.clone(), Credentials::Anonymous, &options)?;
        let find_failure = async |node| match timeout(
            request_timeout,
            next_reader.get_status_response(node),
        )
        .await
        {
            Ok(result) => result.err().map(|error| error.to_string()),
            Err(_) => Some("the request timed out".to_owned()),
        };
        let mut causes = Vec::new();
        for role in [Role::Validator, Role::Producer] {
            let members = Vec::from_iter(nodes.iter().filter(|(node, _)| node.role == role));
            let is_new = |node, api_url| {
                chain.get_node(node).is_none_or(|current| current.api_url != api_url)
            };
            let removals = Vec::from_iter(change.removals.iter().filter(|node| node.role == role));
            if removals.is_empty()
                && !members.iter().any(|(node, entry)| is_new(*node, entry.api_url.as_str()))
            {
                continue;
            }
            let errors = join_all(members.iter().map(|(node, _)| find_failure(*node))).await;
            let failures =
                members.iter().zip(errors).filter_map(|(member, error)| Some((member, error?)));
            let failures = Vec::from_iter(failures);
            let max_failure_count = match role {
                Role::Validator => compute_fault_threshold(members.len()),
                _ => members.len() - 1,
            };
            // A change that costs clients no node may be the remedy for those that are down.
            if failures.len() > max_failure_count
                && (failures.iter().any(|((node, entry), _)| is_new(*node, entry.api_url.as_str()))
                    || join_all(removals.iter().map(|&&node| find_failure(node)))
                        .await
                        .contains(&None))
            {
                causes.extend(failures.iter().map(|((node, entry), error)| {
                    format!("api_url of {node}, {}: {error}", entry.api_url)
                }));
            }
        }
        if causes.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "after the change, clients would reach no quorum of the validators or no producer; {}",
            causes.join("; ")
        );
        sleep(RETRY_INTERVAL).await;
        request_timeout = deadline
            .saturating_duration_since(Instant::now())
            .clamp(MIN_REQUEST_TIMEOUT, 2 * request_timeout);
    }
}

/// Says so if the first producer that answers has another pending change than `change`.
pub async fn warn_about_replacement(reader: &ChainReader, change: &NodeChange) {
    let requests =
        reader.chain().iter_node_ids(Role::Producer).map(|node| Box::pin(reader.get_change(node)));
    if let Ok(Ok((response, _))) = timeout(MIN_REQUEST_TIMEOUT, select_ok(requests)).await
        && let Some(pending) = response.readiness.pending_change
        && pending.change.epoch == change.epoch
        && pending.change != *change
    {
        let name = pending
            .change
            .release
            .map_or("change of the nodes".into(), |release| format!("release {release}"));
        eprintln!(
            "warning: unless it has executed before, this change discards the pending {name}"
        );
    }
}

/// Waits until `change`, which has become pending, ends its epoch. A release may wait for days.
pub async fn wait_for_activation(
    reader: &ChainReader,
    options: &ClientOptions,
    change: &NodeChange,
) -> Result<()> {
    if let Some(release) = change.release {
        eprintln!(
            "{release} activates once its nodes are ready, which `hinterland upgrade status` shows."
        );
        return Ok(());
    }
    if timeout(options.read_timeout, reader.wait_for_epoch_end(change.epoch)).await.is_err() {
        let report = ReadinessReport::fetch(reader.chain(), options).await?;
        match report.pending_change.as_ref().filter(|pending| pending.change == *change) {
            Some(pending) => bail!(
                "the change is pending until {}, and activates by itself once its nodes are ready: {}",
                pending.expires_at,
                report.describe_wait().unwrap_or_default()
            ),
            None => reader.refresh_epochs(MIN_REQUEST_TIMEOUT).await,
        }
    }
    let next = reader.chain().find_next_epoch(change.epoch);
    let proof = next.as_ref().and_then(|next| next.start_proof()?.as_node_change());
    ensure!(
        proof.is_some_and(|proof| proof.change == *change),
        "the change has not ended epoch {}, and no node reports it as pending: it has expired, or \
         been cancelled or replaced",
        change.epoch
    );
    Ok(())
}

/// Says what follows if `change` removes an archive and may leave too few for pruning. The count is known
/// only if `chain` has the epoch of `change`.
pub fn warn_about_archives(chain: &Chain, change: &NodeChange) {
    if !change.removals.iter().any(|node| node.role == Role::Archive) {
        return;
    }
    let next =
        chain.find_epoch(change.epoch).and_then(|chain| chain.apply_node_change(change).ok());
    let cause = match next
        .map(|nodes| nodes.iter().filter(|(node, _)| node.role == Role::Archive).count())
    {
        Some(MIN_ARCHIVE_COUNT..) => return,
        Some(0) => {
            "this change leaves no archive, so the pruned blocks are lost unless the removed archives keep running until the nodes have fetched them"
        }
        Some(_) => {
            "this change leaves one archive, which then holds the only copy of the pruned blocks"
        }
        None => "this change removes an archive",
    };
    eprintln!(
        "warning: {cause}. With fewer than {MIN_ARCHIVE_COUNT} archives no node prunes. Each fetches its \
         pruned blocks until its disk is half full, `hinterland status` fails while any is missing, and \
         new blocks fill the rest, which stops trading. To avoid that, add an archive in the same change."
    );
}
