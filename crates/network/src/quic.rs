//! The UDP socket of a node, and the QUIC parameters of its connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quinn::congestion::CubicConfig;
use quinn::{
    AckFrequencyConfig, EndpointConfig, MtuDiscoveryConfig, TokioRuntime, TransportConfig,
};
use socket2::{Domain, Socket, Type};
use tokio::runtime::Handle;

/// quinn sends up to 10 datagrams in one GSO call, whose limit is 65,507 bytes.
const MAX_DATAGRAM_BYTES: u16 = 6_500;
/// All peers share one socket. The kernel caps this at `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 16 * 1024 * 1024;
const STREAM_WINDOW_BYTES: u32 = 8 * 1024 * 1024;
/// A burst of this size needs no acknowledgement and no pacing timer.
const INITIAL_CONGESTION_WINDOW_BYTES: u64 = 1024 * 1024;
/// The number of packets that may arrive before one is acknowledged without delay.
const ACK_THRESHOLD: u32 = 10;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The only way to detect a killed peer. It also disconnects a paused process.
const IDLE_TIMEOUT: Duration = Duration::from_millis(2_300);
/// The number of one-way network delays that is added to `IDLE_TIMEOUT`.
const DELAY_ALLOWANCE: u32 = 4;

#[derive(Clone)]
pub(crate) struct QuicSocket {
    pub endpoint: quinn::Endpoint,
    /// Sends, receives, encrypts and decrypts the packets of both lanes.
    pub runtime: Handle,
}

impl QuicSocket {
    pub fn bind(address: SocketAddr, runtime: Handle) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        // The TCP listener on the same port already excludes a second node.
        socket.set_reuse_address(true)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(MAX_DATAGRAM_BYTES).map_err(io::Error::other)?;
        let endpoint = {
            let _context = runtime.enter();
            quinn::Endpoint::new(config, None, socket.into(), Arc::new(TokioRuntime))?
        };
        Ok(Self { endpoint, runtime })
    }
}

pub(crate) fn create_transport_config(network_delay: Duration) -> Arc<TransportConfig> {
    let mut mtu_discovery = MtuDiscoveryConfig::default();
    mtu_discovery.upper_bound(MAX_DATAGRAM_BYTES);
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency.ack_eliciting_threshold(ACK_THRESHOLD.into());
    ack_frequency.reordering_threshold(2u32.into());
    let mut congestion = CubicConfig::default();
    congestion.initial_window(INITIAL_CONGESTION_WINDOW_BYTES);
    let idle_timeout = IDLE_TIMEOUT + DELAY_ALLOWANCE * network_delay;
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(2u32.into())
        .max_concurrent_uni_streams(0u32.into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        // A blocked bulk stream cannot take the share of the control stream.
        .send_window(2 * u64::from(STREAM_WINDOW_BYTES))
        .initial_rtt(network_delay.max(Duration::from_millis(1)))
        .mtu_discovery_config(Some(mtu_discovery))
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(congestion))
        .enable_segmentation_offload(true)
        .keep_alive_interval(Some(KEEPALIVE_INTERVAL))
        .max_idle_timeout(idle_timeout.try_into().ok());
    Arc::new(config)
}
