//! The inventory file: the hosts, and the number of nodes of each role on each.

use std::collections::{BTreeMap, HashSet};
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hinterland_types::{Chain, NodeId, Role};
use serde::Deserialize;

use crate::files::read_toml;
use crate::manifest::Manifest;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Inventory {
    /// Holds `NODE.public.json` for every node.
    pub public_key_directory: Option<PathBuf>,
    #[serde(default)]
    pub installation: Installation,
    /// A manifest without nodes.
    #[serde(default)]
    pub genesis: Manifest,
    pub hosts: Vec<HostEntry>,
}

/// The paths and the user on every host.
#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Installation {
    pub executable: String,
    pub host_directory: String,
    pub data_root: String,
    /// Holds the watermarks, on a volume that no image or backup of the host includes.
    pub watermark_root: Option<String>,
    pub user: String,
}

impl Installation {
    pub fn get_watermark_path(&self, chain: &Chain, node: NodeId) -> Option<PathBuf> {
        let root = self.watermark_root.as_ref()?;
        Some(format!("{root}/{node}.{:.16}.epochs", chain.id().to_string()).into())
    }
}

impl Default for Installation {
    fn default() -> Self {
        Self {
            executable: "/usr/local/bin/hinterland".into(),
            host_directory: "/etc/hinterland".into(),
            data_root: "/var/lib/hinterland".into(),
            watermark_root: None,
            user: "hinterland".into(),
        }
    }
}

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct HostEntry {
    pub name: String,
    /// The DNS name or IP address that other hosts and clients dial. The default is `name`.
    address: Option<String>,
    pub region: Option<String>,
    listen_ip: Option<IpAddr>,
    first_port: u16,
    leaders: u16,
    producers: u16,
    validators: u16,
    archives: u16,
}

impl Default for HostEntry {
    fn default() -> Self {
        let [leaders, producers, validators, archives] = [0; 4];
        let name = String::new();
        let first_port = 7000;
        Self {
            name,
            address: Default::default(),
            region: Default::default(),
            listen_ip: Default::default(),
            first_port,
            leaders,
            producers,
            validators,
            archives,
        }
    }
}

/// A node with its host and its ports.
#[derive(Debug, Clone, Copy)]
pub(super) struct Placement<'a> {
    pub node: NodeId,
    pub host: &'a HostEntry,
    pub peer_port: u16,
    pub api_port: u16,
}

impl Inventory {
    pub fn load(path: &Path) -> Result<Self> {
        let inventory: Self = read_toml(path)?;
        inventory.validate().with_context(|| format!("{} is not valid", path.display()))?;
        Ok(inventory)
    }

    /// Names and paths go into file names and unit files, so they must need no quoting.
    fn validate(&self) -> Result<()> {
        let Installation { executable, host_directory, data_root, watermark_root, user } =
            &self.installation;
        let paths = [
            ("executable", executable),
            ("host_directory", host_directory),
            ("data_root", data_root),
        ];
        for (field, path) in
            paths.into_iter().chain(watermark_root.iter().map(|root| ("watermark_root", root)))
        {
            let is_valid = path.strip_prefix('/').is_some_and(|p| p.split('/').all(is_plain_name));
            ensure!(is_valid, "{field} {path:?} must be an absolute path of {PLAIN_CHARACTERS}");
        }
        for (field, path) in paths {
            ensure!(
                watermark_root.as_ref().is_none_or(|root| !Path::new(root).starts_with(path)),
                "watermark_root must be outside {field} {path}, or a backup would include the watermarks"
            );
        }
        ensure!(is_plain_name(user), "user {user:?} must consist of {PLAIN_CHARACTERS}");
        let mut names = HashSet::new();
        for host @ HostEntry { name, .. } in &self.hosts {
            ensure!(is_plain_name(name), "host name {name:?} must consist of {PLAIN_CHARACTERS}");
            ensure!(names.insert(name), "host name {name:?} appears twice");
            ensure!(host.list_roles().next().is_some(), "host {name} has no node");
        }
        let Manifest { leaders, producers, validators, archives, .. } = &self.genesis;
        let has_no_nodes = [leaders, producers, validators, archives].iter().all(|l| l.is_empty());
        ensure!(has_no_nodes, "[genesis] lists nodes; an inventory counts them in [[hosts]]");
        Ok(())
    }
}

const PLAIN_CHARACTERS: &str = "ASCII letters, digits, `.`, `_` and `-`";

fn is_plain_name(text: &str) -> bool {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    text.bytes().all(is_plain) && !matches!(text, "" | "." | "..")
}

impl HostEntry {
    pub fn get_address(&self) -> &str {
        self.address.as_ref().unwrap_or(&self.name)
    }

    /// Returns `address:port`, with an IPv6 address in brackets.
    pub fn format_authority(&self, port: u16) -> String {
        match self.get_address() {
            address if address.contains(':') => format!("[{address}]:{port}"),
            address => format!("{address}:{port}"),
        }
    }

    /// The default is the unspecified address of the family that others dial.
    pub fn get_listen_ip(&self) -> IpAddr {
        self.listen_ip.unwrap_or(match self.get_address().parse() {
            Ok(IpAddr::V6(_)) => std::net::Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        })
    }

    /// Lists the role of each node of the host.
    fn list_roles(&self) -> impl Iterator<Item = Role> {
        let counts = [self.leaders, self.producers, self.validators, self.archives];
        let repeat_role = |(role, count): (Role, u16)| std::iter::repeat_n(role, count.into());
        Role::ALL.into_iter().zip(counts).flat_map(repeat_role)
    }
}

/// Numbers the nodes of each role in the order of `hosts`, and gives each two consecutive ports.
pub(super) fn place_nodes(hosts: &[HostEntry]) -> Result<Vec<Placement<'_>>> {
    let mut role_counts = BTreeMap::<Role, u16>::new();
    let mut placements = Vec::new();
    for host in hosts {
        let mut ports = host.first_port..=u16::MAX;
        for role in host.list_roles() {
            let (peer_port, api_port) = ports.next().zip(ports.next()).with_context(|| {
                format!("first_port {} of host {} leaves too few ports", host.first_port, host.name)
            })?;
            let count = role_counts.entry(role).or_default();
            placements.push(Placement {
                node: NodeId::new(role, *count),
                host,
                peer_port,
                api_port,
            });
            *count = count.checked_add(1).with_context(|| format!("too many {role}s"))?;
        }
    }
    Ok(placements)
}
