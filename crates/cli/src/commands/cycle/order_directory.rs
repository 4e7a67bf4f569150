//! The copies of all payout orders, which lie outside the chain so that no restore undoes them.
//!
//! An order that is written after a restore goes into that restore's subdirectory.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hinterland_bank::{OrderedTransfer, parse_payout_order};
use hinterland_provisioning::files::{acquire_lock, create_private_directory, read_file};
use hinterland_provisioning::output_file::OutputTarget;
use hinterland_storage::sync_parent;
use hinterland_types::Chain;
use walkdir::WalkDir;

pub struct OrderDirectory {
    pub path: PathBuf,
    pub transfers: Vec<StoredTransfer>,
    /// Takes the new orders.
    current_directory: PathBuf,
    _lock: File,
}

pub struct StoredTransfer {
    pub transfer: OrderedTransfer,
    /// Whether it was ordered after the latest restore.
    pub is_after_restore: bool,
    path: PathBuf,
}

impl OrderDirectory {
    /// Waits for other writers, and reads every order.
    pub fn open(path: Option<PathBuf>, chain: &Chain) -> Result<Self> {
        let default_name = format!("payout-orders-{}", &chain.id().to_string()[..12]);
        let path = path.or_else(|| Some(chain.trust_file()?.with_file_name(default_name)));
        let path = path.context("there is no trust file, so --order-directory is required")?;
        let current_directory = match chain.iter_restores().next_back() {
            Some(restore) => path.join(format!("restore-{}", restore.next_epoch)),
            None => path.clone(),
        };
        create_private_directory(&current_directory)?;
        let _lock = acquire_lock(&path.join("lock"))?;
        let mut transfers = Vec::new();
        for entry in WalkDir::new(&path).follow_links(true).sort_by_file_name() {
            let path = entry?.into_path();
            if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("xml")) {
                let order = parse_payout_order(&read_file(&path)?);
                let order = order.with_context(|| format!("cannot use {}", path.display()))?;
                let is_after_restore = path.starts_with(&current_directory);
                let create_entry =
                    |transfer| StoredTransfer { transfer, is_after_restore, path: path.clone() };
                transfers.extend(order.into_iter().map(create_entry));
            }
        }
        Ok(Self { path, transfers, current_directory, _lock })
    }

    /// Durably stores an order unless the same one is stored, and returns its path.
    pub fn store_order(&self, message_id: &str, content: &[u8]) -> Result<PathBuf> {
        let stored = self.transfers.iter().find(|stored| stored.transfer.message_id == message_id);
        let path = stored.map_or_else(
            || self.current_directory.join(format!("{message_id}.xml")),
            |s| s.path.clone(),
        );
        if path.exists() {
            ensure!(
                read_file(&path)? == content,
                "another order with the message id {message_id} has been written, and its record is \
                 {}. A further order needs a new --message-id. Delete that record only if the bank \
                 has not accepted the order and never will",
                path.display()
            );
        } else {
            OutputTarget::resolve(&path)?.write(|file| Ok(file.write_all(content)?))?;
            path.ancestors()
                .skip(1)
                .take(2)
                .try_for_each(|directory: &Path| sync_parent(directory))?;
        }
        Ok(path)
    }
}
