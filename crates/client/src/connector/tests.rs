use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use super::*;

/// Returns the outcome of a connection through a proxy that sends `response`, and the proxy's request.
async fn connect_with_response(response: &str) -> (Result<TcpStream, String>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://user:secret@{}", listener.local_addr().unwrap());
    let connector = Connector::new(&proxy_url, "");
    let serve_request = async {
        let mut stream = BufReader::new(listener.accept().await.unwrap().0);
        let mut request = String::new();
        while stream.read_line(&mut request).await.unwrap() > "\r\n".len() {}
        stream.write_all(response.as_bytes()).await.unwrap();
        request
    };
    let connection = connector.oneshot(Uri::from_static("https://node.test:7001/v1/status"));
    let (result, request) = tokio::join!(connection, serve_request);
    (result.map(TokioIo::into_inner).map_err(|error| describe_causes(&*error)), request)
}

#[tokio::test]
async fn a_tunnel_names_the_node_and_a_refusal_names_the_proxy() {
    let (result, request) = connect_with_response("HTTP/1.1 200 OK\r\n\r\n").await;
    assert_eq!(result.unwrap().read(&mut [0]).await.unwrap(), 0);
    assert!(request.starts_with("CONNECT node.test:7001 HTTP/1.1\r\n"), "{request}");
    assert!(request.contains("Proxy-Authorization: Basic dXNlcjpzZWNyZXQ=\r\n"), "{request}");

    let error = connect_with_response("HTTP/1.1 407 Denied\r\n\r\n").await.0.unwrap_err();
    assert!(error.contains("HTTPS_PROXY") && error.contains("authorization required"), "{error}");
    assert!(!error.contains("secret"), "{error}");
    assert!(list_connection_failures().contains(&error));
}

#[test]
fn loopback_plain_http_and_no_proxy_bypass_the_proxy() {
    let connector = Connector::new("http://127.0.0.1:1", ".internal.test");
    let has_proxy = |url| connector.find_proxy(&Uri::from_static(url)).unwrap().is_some();
    assert!(has_proxy("https://node.test"));
    for url in [
        "https://127.0.0.2:7001",
        "https://[::1]:7001",
        "https://localhost",
        "http://node.test",
        "https://node.internal.test",
    ] {
        assert!(!has_proxy(url), "{url}");
    }
}
