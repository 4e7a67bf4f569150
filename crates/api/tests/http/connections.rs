use std::fs;
use std::path::Path;
use std::sync::Arc;

use axum::body::Body;
use hinterland_api::{Api, ApiConfig, TlsFiles};
use hinterland_types::{EpochRegistry, NodeState, NodeStatus};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::harness::*;

/// Sends `request` and returns what the server writes until it closes the connection.
async fn send_raw(server: &TestServer, request: &str) -> String {
    let mut stream = TcpStream::connect(server.address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn incomplete_headers_close_the_connection() {
    let server =
        TestServer::start_with(create_config(|limits| limits.header_timeout = SHORT_TIMEOUT)).await;
    assert_eq!(send_raw(&server, "GET /v1/status HTTP/1.1\r\n").await, "");
}

#[tokio::test]
async fn incomplete_body_times_out() {
    let server =
        TestServer::start_with(create_config(|limits| limits.body_timeout = SHORT_TIMEOUT)).await;
    let response =
        send_raw(&server, "POST /v1/batches HTTP/1.1\r\ncontent-length: 9\r\n\r\n{").await;
    assert!(
        response.starts_with("HTTP/1.1 408") && response.contains("request_timeout"),
        "{response}"
    );
}

#[tokio::test]
async fn very_large_declared_body_is_refused_unread() {
    let server = TestServer::start().await;
    let response =
        send_raw(&server, "POST /v1/batches HTTP/1.1\r\ncontent-length: 9000000000\r\n\r\n").await;
    assert!(
        response.starts_with("HTTP/1.1 413") && response.contains("body_too_large"),
        "{response}"
    );
}

/// Starts a server with a new certificate in `directory`, and opens a connection that trusts it.
async fn connect_to_tls_server(directory: &Path) -> (TestServer, TlsStream<TcpStream>) {
    let [certificate_file, private_key_file] =
        ["cert.pem", "key.pem"].map(|name| directory.join(name));
    let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    fs::write(&certificate_file, certified.cert.pem()).unwrap();
    fs::write(&private_key_file, certified.signing_key.serialize_pem()).unwrap();
    let tls = Some(TlsFiles { certificate_file, private_key_file });
    let server = TestServer::start_with(ApiConfig { tls, ..create_config(|_| {}) }).await;

    let mut roots = rustls::RootCertStore::empty();
    roots.add(certified.cert.der().clone()).unwrap();
    #[expect(deprecated, reason = "the ring provider has no post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let stream = TcpStream::connect(server.address).await.unwrap();
    let stream = TlsConnector::from(Arc::new(config))
        .connect("localhost".try_into().unwrap(), stream)
        .await
        .unwrap();
    (server, stream)
}

#[tokio::test]
async fn tls_avoids_p_384_although_the_client_prefers_it() {
    let directory = tempfile::tempdir().unwrap();
    let (_server, stream) = connect_to_tls_server(directory.path()).await;
    let group = stream.get_ref().1.negotiated_key_exchange_group().unwrap().name();
    assert_ne!(group, rustls::NamedGroup::secp384r1);
}

#[tokio::test]
async fn tls_serves_the_configured_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let (server, stream) = connect_to_tls_server(directory.path()).await;
    let request = server.create_request("GET", "/v1/status", "").body(Body::empty()).unwrap();
    let status: NodeStatus = Answer::read(send_request(stream, request).await).await.parse();
    assert_eq!(status.state, NodeState::Active);
}

#[tokio::test]
async fn csv_statement_is_refused_only_over_http_1_0_with_tls() {
    let create_request = |server: &mut TestServer, format: &str, version: &str| {
        server.confirm_trade("exchange", "a");
        let token = server.sign_token("auditor", server.get_token_expiry());
        format!(
            "GET /v1/accounts/utility-000/statements/2030-01-02?time_zone=UTC&format={format} \
             HTTP/{version}\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n\r\n"
        )
    };
    for (format, version, status) in
        [("csv", "1.0", 400), ("csv", "1.1", 200), ("json", "1.0", 200)]
    {
        let directory = tempfile::tempdir().unwrap();
        let (mut server, mut stream) = connect_to_tls_server(directory.path()).await;
        stream.write_all(create_request(&mut server, format, version).as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with(&format!("HTTP/{version} {status}")), "{response}");
        assert_eq!(response.contains("proxy_http_version 1.1"), status == 400, "{response}");
    }
    let mut server = TestServer::start().await;
    let request = create_request(&mut server, "csv", "1.0");
    let response = send_raw(&server, &request).await;
    assert!(response.starts_with("HTTP/1.0 200"), "{response}");
}

#[tokio::test]
async fn missing_tls_file_is_named() {
    let server = TestServer::start().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("missing.pem");
    let tls = Some(TlsFiles { certificate_file: path.clone(), private_key_file: path.clone() });
    let config = ApiConfig { tls, ..ApiConfig::default() };
    let error =
        Api::new(EpochRegistry::new(server.fixture.chain.clone()), server.node.clone(), config)
            .err()
            .unwrap();
    assert!(error.to_string().contains(&format!("certificate_file {}", path.display())), "{error}");
}
