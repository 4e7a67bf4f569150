//! Partitions without privileges. Node addresses are not part of the chain id, so each side gets a
//! genesis file in which the nodes of the other side have the addresses of TCP relays.
//!
//! A blocked relay stops reading, so bytes and the end of a stream are delayed as by lost packets.
//! Unlike with lost packets, the sender's kernel still gets acknowledgements.

use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hinterland_devnet::Devnet;
use hinterland_node::NodeConfig;
use hinterland_provisioning::files::{PUBLIC_MODE, create_json};
use hinterland_types::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::scenario::Blocked;

const BUFFER_BYTES: usize = 64 * 1024;
/// How long a new connection waits for the partition to end.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Dropping this closes every relayed connection.
pub struct Relays {
    blocked: watch::Sender<Blocked>,
    _runtime: Runtime,
}

impl Relays {
    /// Starts one relay per node, and rewrites the configuration of the nodes, which are stopped.
    pub fn insert(devnet: &Devnet, isolated_nodes: &[NodeId], directory: &Path) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let blocked = watch::Sender::new(Blocked::default());
        for is_target_isolated in [false, true] {
            let mut genesis = devnet.chain().genesis().clone();
            let entries = (genesis.leaders.iter_mut())
                .chain(&mut genesis.producers)
                .chain(&mut genesis.validators);
            let genesis_file =
                directory.join(format!("genesis-{}.json", u8::from(is_target_isolated)));
            for (node, entry) in devnet.nodes().iter().zip(entries) {
                if isolated_nodes.contains(&node.name) == is_target_isolated {
                    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
                    let target =
                        std::mem::replace(&mut entry.address, listener.local_addr()?.to_string());
                    let relay = Relay { target, is_target_isolated, blocked: blocked.subscribe() };
                    runtime.spawn(relay.accept_connections(listener));
                } else {
                    let config = NodeConfig::load(&node.config_file)?;
                    NodeConfig { genesis_file: genesis_file.clone(), ..config }
                        .save(&node.config_file)?;
                }
            }
            create_json(&genesis_file, &genesis, PUBLIC_MODE)?;
        }
        Ok(Self { blocked, _runtime: runtime })
    }

    pub fn set_blocked(&self, blocked: Blocked) {
        self.blocked.send_replace(blocked);
    }
}

#[derive(Clone)]
struct Relay {
    target: String,
    is_target_isolated: bool,
    blocked: watch::Receiver<Blocked>,
}

impl Relay {
    async fn accept_connections(self, listener: TcpListener) {
        loop {
            if let Ok((source, _)) = listener.accept().await {
                tokio::spawn(self.clone().relay_connection(source));
            }
        }
    }

    async fn relay_connection(self, source: TcpStream) -> io::Result<()> {
        // A TCP handshake needs both directions.
        timeout(CONNECT_TIMEOUT, self.wait_until(|blocked| *blocked == Blocked::default()))
            .await??;
        let target = TcpStream::connect(&self.target).await?;
        source.set_nodelay(true)?;
        target.set_nodelay(true)?;
        let (source_reader, source_writer) = source.into_split();
        let (target_reader, target_writer) = target.into_split();
        let (request_result, response_result) = tokio::join!(
            self.copy_bytes(source_reader, target_writer, self.is_target_isolated),
            self.copy_bytes(target_reader, source_writer, !self.is_target_isolated)
        );
        request_result.and(response_result)
    }

    async fn copy_bytes(
        &self,
        mut reader: OwnedReadHalf,
        mut writer: OwnedWriteHalf,
        is_inbound: bool,
    ) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        loop {
            let result = reader.read_buf(&mut buffer).await;
            self.wait_until(|b| if is_inbound { !b.inbound } else { !b.outbound }).await?;
            if result? == 0 {
                return Ok(());
            }
            writer.write_all(&buffer).await?;
            buffer.clear();
        }
    }

    async fn wait_until(&self, predicate: impl FnMut(&Blocked) -> bool) -> io::Result<()> {
        self.blocked.clone().wait_for(predicate).await.map(drop).map_err(io::Error::other)
    }
}
