//! A SeaweedFS server on loopback addresses, with the S3 interface over HTTP and HTTPS.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

use hinterland_devnet::{Signal, reserve_addresses};
use hinterland_node::ObjectStoreConfig;
use hinterland_objects::ObjectClient;
use nix::sys::signal::kill;
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::harness::wait_for_value;

const PORT_OPTIONS: [&str; 9] = [
    "s3.port",
    "s3.port.https",
    "filer.port",
    "s3.port.grpc",
    "filer.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
];
const OPTIONS: &str = "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.peers=none \
    -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=100 -volume.minFreeSpace=0 \
    -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0 \
    -s3.cert.file=certificate.pem -s3.key.file=key.pem";
const IDENTITIES: &str = r#"{"identities": [{"name": "archive", "actions": ["Read", "Write", "List"],
    "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}"#;

static PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/install-seaweedfs");
    let output = Command::new(script).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().into()
});

pub struct ObjectServer {
    process: Child,
    /// In the order of `PORT_OPTIONS`.
    addresses: Vec<SocketAddr>,
    directory: TempDir,
}

impl ObjectServer {
    /// Returns before the server accepts requests.
    pub fn spawn() -> Self {
        let directory = TempDir::new().unwrap();
        let write_file = |name, text: &str| fs::write(directory.path().join(name), text).unwrap();
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        write_file("certificate.pem", &certified.cert.pem());
        write_file("key.pem", &certified.signing_key.serialize_pem());
        write_file("s3.json", IDENTITIES);
        write_file(
            "credentials.toml",
            "access_key_id = 'test-key'\nsecret_access_key = 'test-secret'",
        );
        let addresses = reserve_addresses(&directory.path().join("s3.json"), PORT_OPTIONS.len());
        let addresses = addresses.unwrap();
        let ports = PORT_OPTIONS.iter().zip(&addresses);
        let process = Command::new(&*PROGRAM)
            .args(OPTIONS.split_whitespace())
            .args(ports.map(|(option, address)| format!("-{option}={}", address.port())))
            .current_dir(&directory)
            .env_clear()
            .env("TMPDIR", directory.path())
            .stdout(File::create(directory.path().join("output")).unwrap())
            .stderr(File::create(directory.path().join("log")).unwrap())
            .spawn();
        Self { process: process.unwrap(), addresses, directory }
    }

    /// Creates `bucket`, and returns the configuration of an archive that reaches it over HTTPS.
    pub fn create_bucket(&self, bucket: &str) -> ObjectStoreConfig {
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        let url = format!("http://{}/buckets/{bucket}/", self.addresses[2]);
        wait_for_value("a bucket", || agent.post(&url).send_empty().ok());
        let config = ObjectStoreConfig {
            endpoint: Some(format!("https://{}", self.addresses[1])),
            bucket: Some(bucket.into()),
            credentials_file: Some(self.directory.path().join("credentials.toml")),
            ca_file: Some(self.directory.path().join("certificate.pem")),
            ..ObjectStoreConfig::default()
        };
        let client = create_client(&config, "probe");
        wait_for_value("a writable bucket", || client.put_object("probe", "probe").ok());
        config
    }

    pub fn get_http_endpoint(&self) -> String {
        format!("http://{}", self.addresses[0])
    }

    /// Returns an HTTP endpoint at which each request arrives `delay_ms` later.
    pub fn spawn_delaying_proxy(&self, delay_ms: u64) -> String {
        let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.addresses[0]);
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let forward_bytes = |mut source: TcpStream, mut sink: TcpStream, delay| -> io::Result<()> {
            let mut buffer = vec![0; 1 << 20];
            sink.set_nodelay(true)?;
            while let Ok(length @ 1..) = source.read(&mut buffer) {
                thread::sleep(delay);
                sink.write_all(&buffer[..length])?;
            }
            sink.shutdown(Shutdown::Both)
        };
        thread::spawn(move || {
            for client in listener.incoming() {
                let (client, server) = (client?, TcpStream::connect(address)?);
                let (request_source, request_sink) = (client.try_clone()?, server.try_clone()?);
                let delay = Duration::from_millis(delay_ms);
                thread::spawn(move || forward_bytes(request_source, request_sink, delay));
                thread::spawn(move || forward_bytes(server, client, Duration::ZERO));
            }
            io::Result::Ok(())
        });
        endpoint
    }

    pub fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process.id() as i32), signal).unwrap();
    }
}

impl Drop for ObjectServer {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
        // The server ignores TMPDIR for these sockets.
        for (option, address) in PORT_OPTIONS.iter().zip(&self.addresses) {
            let service = option.replace(".port.", "-");
            fs::remove_file(format!("/tmp/seaweedfs-{service}-{}.sock", address.port())).ok();
        }
    }
}

pub fn create_client(config: &ObjectStoreConfig, prefix: &str) -> ObjectClient {
    ObjectClient::new(config, Path::new("unused"), prefix).unwrap()
}
