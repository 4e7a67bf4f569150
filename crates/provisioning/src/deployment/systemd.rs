//! The systemd units of a host.

use std::fs;
use std::path::Path;

use anyhow::Result;
use hinterland_types::NodeId;

use super::inventory::Installation;
use crate::files::{PUBLIC_MODE, create_file};

/// Writes the template `hinterland@.service`. The keys are writable because a node erases those that an
/// epoch retires.
pub(super) fn replace_service(directory: &Path, paths: &Installation) -> Result<()> {
    let Installation { executable, host_directory, data_root, watermark_root, user } = paths;
    let volumes = Vec::from_iter([data_root].into_iter().chain(watermark_root).cloned()).join(" ");
    let service = format!(
        "[Unit]
Description=Hinterland node %i
PartOf=hinterland.target
Wants=network-online.target
After=network-online.target time-sync.target
RequiresMountsFor={volumes}
StartLimitIntervalSec=0

[Service]
Type=exec
User={user}
ExecStart={executable} run --config {host_directory}/config/%i.toml
Restart=on-failure
RestartSec=1
TimeoutStopSec=10
LimitNOFILE=65536
UMask=0077
NoNewPrivileges=true
PrivateDevices=true
PrivateTmp=true
ProtectHome=read-only
ProtectSystem=strict
ReadWritePaths={volumes} {host_directory}/keys
"
    );
    let path = directory.join("hinterland@.service");
    // If the file remains, its creation reports that.
    fs::remove_file(&path).ok();
    create_file(&path, &service, PUBLIC_MODE)
}

/// Writes the service, and `hinterland.target`, which starts `nodes`.
pub(super) fn write_units(directory: &Path, paths: &Installation, nodes: &[NodeId]) -> Result<()> {
    replace_service(directory, paths)?;
    let dependencies: String =
        nodes.iter().map(|node| format!("Wants=hinterland@{node}.service\n")).collect();
    let target = format!(
        "[Unit]
Description=The Hinterland nodes of this host
{dependencies}
[Install]
WantedBy=multi-user.target
"
    );
    create_file(&directory.join("hinterland.target"), &target, PUBLIC_MODE)
}
