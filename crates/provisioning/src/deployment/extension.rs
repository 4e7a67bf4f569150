//! Applies the new hosts and the regions of an inventory to an existing deployment, whose chain id
//! stays.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hinterland_node::NodeConfig;
use hinterland_types::{
    AdminAction, Chain, Epoch, NodeChange, NodeId, NodeUpdate, Role, SignedTransaction, Timestamp,
};

use super::inventory::{HostEntry, Installation, Inventory, Placement, place_nodes};
use super::{
    Deployment, KeySource, check_watermark_root, collect_regions, failure_domains, get_host_layout,
    prepare_hosts, systemd, write_hosts,
};
use crate::credit_limits::{create_proposal, get_proposal_expiry};
use crate::files::{
    SECRET_MODE, create_json, create_private_directory, read_json, read_toml, replace_json,
};
use crate::key_files::read_node_public_keys;
use crate::layout::{Layout, list_configured_nodes};
use crate::manifest::{NodeEntry, check_node_addresses};

const PROPOSAL_DIRECTORY: &str = "node-changes";
const REGIONS_INSTRUCTION: &str = "[regions] has changed. Copy the configuration files to the \
                                   existing hosts, and restart their nodes one host at a time.";
const WATERMARK_INSTRUCTION: &str = "watermark_root has changed. On each existing host, create that \
    directory and install the new systemd units. Then, one node at a time, stop the node, move its watermark \
    to the new epoch_floor_file, copy its configuration file, start it and wait until `hinterland status` \
    passes. If over f validators move at once, the chain waits for a restore.";

/// The nodes of each host directory, by host name.
type DeployedHosts = BTreeMap<String, Vec<NodeId>>;

/// Writes a directory for each host that has none, and the proposal that adds its nodes in `epoch`.
/// The default epoch follows that of the latest proposal. A failure removes the new directories.
/// Then updates `[regions]` and the watermarks' paths in the other hosts' configuration files.
pub(super) fn extend_deployment(
    inventory: &Inventory,
    base_directory: &Path,
    output: &Layout,
    key_source: KeySource,
    epoch: Option<Epoch>,
) -> Result<Deployment> {
    let chain = Chain::new(read_json(&output.genesis_file())?)?;
    let deployed = list_deployed_hosts(output)?;
    let placements = renumber_nodes(&chain, &deployed, place_nodes(&inventory.hosts)?)?;
    let (old, new): (Vec<_>, Vec<_>) =
        placements.iter().partition(|placement| deployed.contains_key(&placement.host.name));
    let new_hosts = inventory.hosts.iter().filter(|host| !deployed.contains_key(&host.name));
    let new_hosts: Vec<&HostEntry> = new_hosts.collect();
    ensure!(
        new.is_empty() || !chain.genesis().operators.is_empty(),
        "the chain has no operator, so it cannot add a node"
    );
    let mut addresses = HashSet::new();
    for Placement { node, host, peer_port, api_port } in &placements {
        for address in [peer_port, api_port].map(|&port| host.format_authority(port)) {
            ensure!(
                addresses.insert(address.clone()),
                "the address {address} of {node} appears twice"
            );
        }
    }

    let regions = collect_regions(&placements);
    let expired_change = epoch.and_then(|epoch| read_expired_change(output, epoch));
    let write_additions = || {
        check_watermark_root(&inventory.installation, key_source, &new)?;
        let key_directory = inventory.public_key_directory.as_deref();
        let entries = prepare_hosts(output, key_directory, key_source, &new)?;
        let change = create_change(&chain, base_directory, &new, entries)?;
        write_hosts(output, &chain, &inventory.installation, &regions, &new)?;
        write_proposal(output, &chain, change, epoch, expired_change.as_ref())
    };
    let mut instructions = Vec::new();
    if !new.is_empty() {
        instructions.push(write_additions().inspect_err(|_| {
            for host in &new_hosts {
                fs::remove_dir_all(get_host_layout(output, host).directory).ok();
            }
        })?);
    } else if let Some(expired) = &expired_change {
        let change = NodeChange { updates: Vec::new(), ..expired.clone() };
        instructions.push(write_proposal(output, &chain, change, epoch, Some(expired))?);
    }
    if update_watermark_paths(output, &chain, &inventory.installation, &old)? {
        instructions.insert(0, WATERMARK_INSTRUCTION.into());
    }
    let mut have_regions_changed = false;
    for Placement { node, host, .. } in old {
        let path = get_host_layout(output, host).get_config_file(node);
        let config: NodeConfig = read_toml(&path)?;
        if config.regions != regions {
            NodeConfig { regions: regions.clone(), ..config }.save(&path)?;
            have_regions_changed = true;
        }
    }
    if have_regions_changed {
        instructions.insert(0, REGIONS_INSTRUCTION.into());
    }
    ensure!(
        !instructions.is_empty(),
        "{} exists and has every host and region of the inventory; --epoch N renews \
         node-changes/epoch-N.json if it has expired, or was renamed from an earlier epoch",
        output.directory.display()
    );
    let mut warnings = failure_domains::list_warnings(&placements);
    let is_omitted = |name: &&String| inventory.hosts.iter().all(|host| host.name != **name);
    warnings.extend(deployed.keys().filter(is_omitted).map(|name| {
        format!("the inventory omits host {name}; only `change-nodes --remove` removes its nodes")
    }));
    Ok(Deployment { chain, warnings, instruction: Some(instructions.join("\n")) })
}

/// Configures the watermarks under `watermark_root`, and returns whether any was elsewhere.
fn update_watermark_paths(
    output: &Layout,
    chain: &Chain,
    installation: &Installation,
    placements: &[Placement],
) -> Result<bool> {
    let Some(root) = &installation.watermark_root else { return Ok(false) };
    let mut has_changed = false;
    for &Placement { node, host, .. } in placements {
        let layout = get_host_layout(output, host);
        let path = layout.get_config_file(node);
        let config: NodeConfig = read_toml(&path)?;
        if config.epoch_floor_file.as_ref().is_some_and(|path| path.starts_with(root)) {
            continue;
        }
        systemd::replace_service(&layout.directory.join("systemd"), installation)?;
        let epoch_floor_file = installation.get_watermark_path(chain, node);
        NodeConfig { epoch_floor_file, ..config }.save(&path)?;
        has_changed = true;
    }
    Ok(has_changed)
}

fn list_entries(directory: &Path) -> Result<Vec<(String, PathBuf)>> {
    let entries = directory.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("cannot list {}", directory.display()))?;
    Ok(entries
        .iter()
        .map(|entry| (entry.file_name().display().to_string(), entry.path()))
        .collect())
}

fn list_deployed_hosts(output: &Layout) -> Result<DeployedHosts> {
    let entries = list_entries(&output.directory.join("hosts"))?.into_iter();
    let read_host = |(name, directory)| {
        let mut nodes = list_configured_nodes(&Layout { directory })?;
        nodes.sort_unstable();
        Ok((name, nodes))
    };
    entries.filter(|(_, path)| path.is_dir()).map(read_host).collect()
}

/// Keeps the names of the deployed nodes wherever the inventory lists their host, and gives each new
/// node an index above all earlier ones of its role.
fn renumber_nodes<'a>(
    chain: &Chain,
    deployed: &DeployedHosts,
    mut placements: Vec<Placement<'a>>,
) -> Result<Vec<Placement<'a>>> {
    let genesis_nodes = chain.nodes().iter().map(|(node, _)| node);
    let mut next_indexes = [0; Role::ALL.len()];
    for NodeId { role, index } in genesis_nodes.chain(deployed.values().flatten().copied()) {
        next_indexes[role as usize] = index.saturating_add(1).max(next_indexes[role as usize]);
    }
    for host_placements in placements.chunk_by_mut(|a, b| a.host.name == b.host.name) {
        let name = &host_placements[0].host.name;
        if let Some(nodes) = deployed.get(name) {
            ensure!(
                host_placements.iter().map(|p| p.node.role).eq(nodes.iter().map(|node| node.role)),
                "the node counts of host {name} differ from its directory; list further nodes as a \
                 new host with another name and first_port"
            );
            host_placements
                .iter_mut()
                .zip(nodes)
                .for_each(|(placement, &node)| placement.node = node);
            continue;
        }
        for Placement { node, .. } in host_placements {
            node.index = next_indexes[node.role as usize];
            next_indexes[node.role as usize] = node.index.saturating_add(1);
        }
    }
    Ok(placements)
}

/// Returns a change that is valid in epoch 0.
fn create_change(
    chain: &Chain,
    base_directory: &Path,
    placements: &[Placement],
    entries: Vec<NodeEntry>,
) -> Result<NodeChange> {
    let read_update = |(&Placement { node, .. }, entry)| {
        let NodeEntry { public_key_file, address, api_url } = entry;
        check_node_addresses(node, &address, &api_url)?;
        let keys = read_node_public_keys(&base_directory.join(public_key_file))?;
        Ok(NodeUpdate { node, address, api_url, keys })
    };
    let updates = placements.iter().zip(entries).map(read_update).collect::<Result<_>>()?;
    let change = NodeChange::new(Epoch(0), Vec::new(), updates);
    chain.apply_node_change(&change)?;
    Ok(change)
}

fn get_proposal_path(output: &Layout, epoch: Epoch) -> PathBuf {
    output.directory.join(PROPOSAL_DIRECTORY).join(format!("epoch-{epoch}.json"))
}

/// Returns the change in the file of the current `epoch`, if it has expired or names another epoch.
fn read_expired_change(output: &Layout, epoch: Epoch) -> Option<NodeChange> {
    let SignedTransaction { transaction, .. } =
        read_json(&get_proposal_path(output, epoch)).ok()?;
    let AdminAction::ChangeNodes(change) = transaction.action else { return None };
    (transaction.expires_at.0 <= Timestamp::now() || change.epoch != epoch).then_some(change)
}

/// Returns what the operators have to do with the proposal, which includes and replaces `expired_change`.
fn write_proposal(
    output: &Layout,
    chain: &Chain,
    mut change: NodeChange,
    epoch: Option<Epoch>,
    expired_change: Option<&NodeChange>,
) -> Result<String> {
    // A host whose directory was deleted has given up its names.
    let deployed = Vec::from_iter(list_deployed_hosts(output)?.into_values().flatten());
    let mut renewed = expired_change.map(|expired| expired.updates.clone()).unwrap_or_default();
    renewed.retain(|NodeUpdate { node, .. }| {
        deployed.contains(node) && change.updates.iter().all(|update| update.node != *node)
    });
    change.updates.splice(..0, renewed);
    let directory = output.directory.join(PROPOSAL_DIRECTORY);
    create_private_directory(&directory)?;
    let parse_epoch = |(name, _): (String, _)| {
        name.strip_prefix("epoch-")?.strip_suffix(".json")?.parse().ok().map(Epoch)
    };
    let latest_epoch = list_entries(&directory)?.into_iter().filter_map(parse_epoch).max();
    let epoch = epoch.or(latest_epoch.map(Epoch::next)).unwrap_or(Epoch(0));
    let nodes = Vec::from_iter(change.updates.iter().map(|update| update.node.to_string()));
    let signed = create_proposal(
        chain,
        AdminAction::ChangeNodes(NodeChange { epoch, ..change }),
        get_proposal_expiry(chain),
    );
    let path = get_proposal_path(output, epoch);
    match expired_change {
        Some(_) => replace_json(&path, &signed)?,
        None => create_json(&path, &signed, SECRET_MODE)?,
    }
    Ok(format!(
        "Start the new nodes ({}). They join when the operators sign and submit {} with \
         `hinterland transaction`, in epoch {epoch} and before {}.",
        nodes.join(", "),
        path.display(),
        signed.transaction.expires_at
    ))
}
