//! Turns an inventory into a genesis file and one directory per host.

mod certificates;
mod extension;
mod failure_domains;
mod inventory;
mod systemd;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hinterland_node::{ApiTlsConfig, HistoryConfig, NodeConfig};
use hinterland_types::{Chain, Epoch, MIN_ARCHIVE_COUNT, Regions, Role};
use rayon::prelude::*;

use self::certificates::TestAuthority;
use self::inventory::{HostEntry, Installation, Inventory, Placement, place_nodes};
use crate::credit_limits::InitialCreditLimits;
use crate::files::{PUBLIC_MODE, create_directory, create_json};
use crate::key_files::KeyFiles;
use crate::layout::Layout;
use crate::manifest::{Manifest, NodeEntry};
use crate::test_members::get_default_credit_limit;

const API_CERTIFICATE_FILE: &str = "keys/api.crt";
const API_KEY_FILE: &str = "keys/api.key";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeySource {
    /// The inventory names public key files, and no secret is read or written.
    Inventory,
    /// Every key and certificate is generated, and the members are those of a devnet.
    Generated { participant_count: u16 },
}

pub struct Deployment {
    pub chain: Chain,
    /// Describes each host and region whose loss would stop the chain.
    pub warnings: Vec<String>,
    /// Says which proposals the operators have to sign: credit limits, or the addition of nodes.
    pub instruction: Option<String>,
}

/// Creates `output_directory`, and removes it again on failure. If it holds a deployment, adds the
/// inventory's new hosts to that chain, with a proposal for `epoch`, and updates the regions.
pub fn create_deployment(
    inventory_file: &Path,
    output_directory: &Path,
    key_source: KeySource,
    epoch: Option<Epoch>,
) -> Result<Deployment> {
    let inventory = Inventory::load(inventory_file)?;
    let base_directory = inventory_file.parent().unwrap_or(Path::new(""));
    if (Layout { directory: output_directory.into() }).genesis_file().exists() {
        let output = Layout::new(output_directory)?;
        return extension::extend_deployment(
            &inventory,
            base_directory,
            &output,
            key_source,
            epoch,
        );
    }
    ensure!(
        epoch.is_none(),
        "--epoch is given, and {} holds no deployment",
        output_directory.display()
    );
    output_directory.parent().map(create_directory).transpose()?;
    fs::create_dir(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let layout = Layout::new(output_directory)?;
    write_deployment(inventory, base_directory, &layout, key_source).inspect_err(|_| {
        fs::remove_dir_all(output_directory).ok();
    })
}

fn write_deployment(
    inventory: Inventory,
    base_directory: &Path,
    output: &Layout,
    key_source: KeySource,
) -> Result<Deployment> {
    let Inventory { public_key_directory, installation, genesis: mut manifest, hosts } = inventory;
    let placements = place_nodes(&hosts)?;
    if let KeySource::Generated { participant_count } = key_source {
        let Manifest { zones, participants, auditors, operators, .. } = &manifest;
        ensure!(
            public_key_directory.is_none()
                && zones.len() + participants.len() + auditors.len() + operators.len() == 0,
            "an inventory for generated keys has no public_key_directory, zones, participants, \
             auditors or operators"
        );
        let credit_limit = get_default_credit_limit();
        manifest.generate_members(output, participant_count, credit_limit)?;
    }
    check_watermark_root(&installation, key_source, &placements)?;
    let archive_count = placements.iter().filter(|p| p.node.role == Role::Archive).count();
    ensure!(
        archive_count >= MIN_ARCHIVE_COUNT || key_source != KeySource::Inventory,
        "the inventory needs at least {MIN_ARCHIVE_COUNT} archives, and has {archive_count}; with fewer, no \
         node prunes its blocks, so every disk fills"
    );
    let entries = prepare_hosts(output, public_key_directory.as_deref(), key_source, &placements)?;
    for (placement, entry) in placements.iter().zip(entries) {
        manifest.add_node(placement.node.role, entry);
    }
    let credit_limits = match key_source {
        KeySource::Inventory => manifest.take_credit_limits()?,
        KeySource::Generated { .. } => InitialCreditLimits::default(),
    };
    let chain = manifest.assemble_chain(base_directory)?;
    let instruction = credit_limits.write_proposals(&chain, &output.genesis_file())?;
    create_json(&output.genesis_file(), chain.genesis(), PUBLIC_MODE)?;
    write_hosts(output, &chain, &installation, &collect_regions(&placements), &placements)?;
    Ok(Deployment { warnings: failure_domains::list_warnings(&placements), instruction, chain })
}

/// A watermark beside the keys is in every image of the machine, and so hides a start from that image.
fn check_watermark_root(
    installation: &Installation,
    key_source: KeySource,
    placements: &[Placement],
) -> Result<()> {
    let has_validator = placements.iter().any(|placement| placement.node.role == Role::Validator);
    ensure!(
        installation.watermark_root.is_some()
            || key_source != KeySource::Inventory
            || !has_validator,
        "the inventory lacks installation.watermark_root; name a directory on a volume that no disk \
         image or backup includes, or validators that start from images can fork the chain"
    );
    Ok(())
}

fn collect_regions(placements: &[Placement]) -> Regions {
    placements.iter().filter_map(|p| Some((p.host.region.clone()?, p.node))).collect()
}

/// Creates the directories of the hosts of `placements`, with any generated keys.
fn prepare_hosts(
    output: &Layout,
    public_key_directory: Option<&Path>,
    key_source: KeySource,
    placements: &[Placement],
) -> Result<Vec<NodeEntry>> {
    let mut hosts: Vec<_> = placements.iter().map(|placement| placement.host).collect();
    hosts.dedup_by(|a, b| a.name == b.name);
    for host in &hosts {
        get_host_layout(output, host).create_subdirectories(&["config", "keys", "systemd"])?;
    }
    if key_source != KeySource::Inventory {
        generate_certificates(output, &hosts)?;
    }
    let create_entry = |placement @ &Placement { node, host, peer_port, api_port }| {
        let public_key_file = match key_source {
            KeySource::Inventory => {
                let directory = public_key_directory.context("public_key_directory is missing")?;
                KeyFiles::from_prefix(&directory.join(node.to_string())).public_file
            }
            KeySource::Generated { .. } => generate_keys(output, placement)?,
        };
        let api_url = format!("https://{}", host.format_authority(api_port));
        Ok(NodeEntry { public_key_file, address: host.format_authority(peer_port), api_url })
    };
    placements.par_iter().map(create_entry).collect()
}

fn write_hosts(
    output: &Layout,
    chain: &Chain,
    installation: &Installation,
    regions: &Regions,
    placements: &[Placement],
) -> Result<()> {
    let host_placements = placements.par_chunk_by(|a, b| a.host.name == b.host.name);
    host_placements.try_for_each(|nodes| write_host(output, chain, installation, regions, nodes))
}

fn get_host_layout(output: &Layout, host: &HostEntry) -> Layout {
    Layout { directory: output.directory.join("hosts").join(&host.name) }
}

/// Returns the public key file.
fn generate_keys(output: &Layout, placement: &Placement) -> Result<PathBuf> {
    let key_files = get_host_layout(output, placement.host).get_key_files(placement.node);
    key_files.generate_node_keys(placement.node.role).map(|()| key_files.public_file)
}

fn generate_certificates(output: &Layout, hosts: &[&HostEntry]) -> Result<()> {
    let authority = TestAuthority::generate(&output.directory.join("tls-root.pem"))?;
    hosts.par_iter().try_for_each(|host| {
        let directory = get_host_layout(output, host).directory;
        let [certificate_file, key_file] =
            [API_CERTIFICATE_FILE, API_KEY_FILE].map(|name| directory.join(name));
        authority.issue_certificate(host.get_address(), &certificate_file, &key_file)
    })
}

/// Writes the files of the host of `placements`.
fn write_host(
    output: &Layout,
    chain: &Chain,
    installation: &Installation,
    regions: &Regions,
    placements: &[Placement],
) -> Result<()> {
    let layout = get_host_layout(output, placements[0].host);
    create_json(&layout.genesis_file(), chain.genesis(), PUBLIC_MODE)?;
    // Paths are relative to the configuration file, so the host directory can move.
    let relative = Layout { directory: "..".into() };
    for &Placement { node, host, peer_port, api_port } in placements {
        let config = NodeConfig {
            node,
            genesis_file: relative.genesis_file(),
            chain_id: chain.id(),
            key_file: relative.get_key_files(node).secret_file,
            epoch_floor_file: installation.get_watermark_path(chain, node),
            release_directory: None,
            trust_file: None,
            min_network_delay_ms: None,
            data_directory: Path::new(&installation.data_root).join(node.to_string()),
            peer_listen_address: (host.get_listen_ip(), peer_port).into(),
            api_listen_address: (host.get_listen_ip(), api_port).into(),
            fault: None,
            regions: regions.clone(),
            history: HistoryConfig::with_all_archives(chain, node),
            api_tls: Some(ApiTlsConfig {
                certificate_file: relative.directory.join(API_CERTIFICATE_FILE),
                key_file: relative.directory.join(API_KEY_FILE),
            }),
        };
        config.save(&layout.get_config_file(node))?;
    }
    let nodes: Vec<_> = placements.iter().map(|placement| placement.node).collect();
    systemd::write_units(&layout.directory.join("systemd"), installation, &nodes)
}
