//! TLS, and the bodies of requests.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;

use super::support::*;

fn start_request(gateway: &Gateway, path: &str, length_header: &str) -> TcpStream {
    let mut stream = TcpStream::connect(&gateway.api.url["http://".len()..]).unwrap();
    let token = &gateway.api.token;
    write!(
        stream,
        "POST {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{length_header}\r\n\r\n"
    )
    .unwrap();
    stream
}

#[test]
fn address_off_loopback_needs_tls() {
    let workspace = start_small_devnet();
    // A documentation address, which no interface has.
    let arguments = "gateway --dir net --as exchange --data-dir exchange --listen 192.0.2.1:0";
    assert!(
        workspace.run_command(arguments, 1).stderr.contains("the tokens need --tls-certificate")
    );

    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    workspace.write_file("certificate.pem", &certified.cert.pem());
    workspace.write_file("key.pem", &certified.signing_key.serialize_pem());
    let gateway = Gateway::start(
        &workspace,
        "exchange",
        "--tls-certificate certificate.pem --tls-private-key key.pem",
    );
    let request_status = |url: &str| {
        let mut curl = Command::new("curl");
        curl.args(["--fail", "--noproxy", "*", "--oauth2-bearer", &gateway.api.token, "--cacert"]);
        curl.arg(workspace.resolve_path("certificate.pem")).arg(format!("{url}/v1/status"));
        curl.output().unwrap().status.success()
    };
    assert!(request_status(&gateway.api.url));
    assert!(!request_status(&gateway.api.url.replace("https", "http")));
}

#[test]
fn chunked_body_counts_with_its_length_and_an_oversized_one_gets_its_status() {
    let workspace = start_small_devnet();
    let gateway = Gateway::start(&workspace, "utility-000", "");
    let send_chunked_trade = |index| {
        let body = create_trade(&format!("T-{index}"), "1.00").to_string();
        let mut stream = start_request(
            &gateway,
            "/v1/trades?wait=result&timeout_s=300",
            "Transfer-Encoding: chunked",
        );
        write!(stream, "{:x}\r\n{body}\r\n0\r\n\r\n", body.len()).unwrap();
        stream
    };
    let _waiting_requests = Vec::from_iter((0..8).map(send_chunked_trade));
    gateway.api.wait_for_statuses(&["pending"; 8]);

    let body = vec![b' '; 30_000_000];
    let chunked_body =
        [format!("{:x}\r\n", body.len()).as_bytes(), &body, b"\r\n0\r\n\r\n"].concat();
    for (length_header, body) in
        [("Content-Length: 30000000", body), ("Transfer-Encoding: chunked", chunked_body)]
    {
        let mut stream = start_request(&gateway, "/v1/trades/bulk", length_header);
        stream.write_all(&body).unwrap();
        let status_line = BufReader::new(stream).lines().next().unwrap().unwrap();
        assert!(status_line.starts_with("HTTP/1.1 413"), "{status_line}");
    }
}
