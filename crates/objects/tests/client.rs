//! The configuration, and the requests to a directory. The tests of the program use a real S3 server.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use hinterland_objects::{ObjectClient, ObjectStoreConfig};

#[test]
fn wrong_configuration_names_its_field_and_no_secret() {
    let directory = tempfile::tempdir().unwrap();
    let [valid, malformed] = ["valid", "malformed"].map(|name| directory.path().join(name));
    fs::write(&valid, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    fs::write(&malformed, "secret_access_key = top-secret").unwrap();
    let bucket = "endpoint = 'https://127.0.0.1:1'\nbucket = 'a'";
    for (text, expected) in [
        ("bucket = 'a'".into(), "needs endpoint and bucket together"),
        ("region = 'a'".into(), "region requires endpoint and bucket"),
        ("directory = '/absent'".into(), "directory /absent"),
        ("prefix = 'a/../b'".into(), "prefix \"a/../b\""),
        ("endpoint = 'http://example.org'\nbucket = 'a'".into(), "neither an https URL"),
        ("endpoint = '127.0.0.1'\nbucket = 'a'".into(), "neither an https URL"),
        (format!("{bucket}\ndirectory = '/'"), "both directory and endpoint"),
        (format!("{bucket}\ncredentials_file = {malformed:?}"), "expected TOML with"),
        (
            format!("{bucket}\ncredentials_file = {valid:?}\nca_file = {valid:?}"),
            "no PEM certificate",
        ),
    ] {
        let error = toml::from_str::<ObjectStoreConfig>(&text).unwrap().validate().unwrap_err();
        let message = error.to_string();
        assert!(message.contains(expected) && !message.contains("top-secret"), "{message}");
    }
}

#[test]
fn absent_or_short_object_is_no_error() {
    let directory = tempfile::tempdir().unwrap();
    let client = ObjectClient::new(&ObjectStoreConfig::default(), directory.path(), "a/b").unwrap();
    client.put_object("c/d", "0123").unwrap();
    assert_eq!(client.read_range("c/d", 1..3).unwrap().unwrap(), "12");
    for (name, range) in [("c/d", 2..5), ("c/d", 7..9), ("c/e", 0..1)] {
        assert_eq!(client.read_range(name, range).unwrap(), None);
    }
    assert_eq!(client.list_objects("c").unwrap(), [("d".into(), 4)]);
    (0..2).for_each(|_| client.delete_object("c/d").unwrap());
    assert_eq!(client.list_objects("c").unwrap(), []);
}

/// Returns a client of a bucket, and the socket of its server.
fn create_bucket_client() -> (ObjectClient, TcpListener) {
    let (directory, listener) =
        (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let credentials_file = directory.path().join("credentials");
    fs::write(&credentials_file, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    let config = ObjectStoreConfig {
        endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        bucket: Some("a".into()),
        credentials_file: Some(credentials_file),
        ..ObjectStoreConfig::default()
    };
    (ObjectClient::new(&config, directory.path(), "a").unwrap(), listener)
}

/// `respond` gets the head of each request in lower case, and returns a status and an object of four bytes.
fn spawn_mock_bucket(
    mut respond: impl FnMut(&str) -> (u16, &'static str) + Send + 'static,
) -> ObjectClient {
    let (client, listener) = create_bucket_client();
    std::thread::spawn(move || {
        for socket in listener.incoming() {
            let (mut socket, mut head) = (BufReader::new(socket.unwrap()), String::new());
            while socket.read_line(&mut head).unwrap() > 2 {}
            let head = head.to_lowercase();
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
            socket
                .read_exact(&mut vec![0; length.map_or(0, |text| text.parse().unwrap())])
                .unwrap();
            let (status, body) = respond(&head);
            let length = if status < 300 && !head.starts_with("put") { 4 } else { 0 };
            let response = format!(
                "HTTP/1.1 {status} \r\nConnection: close\r\nETag: \"a\"\r\nContent-Length: {length}\r\n\
                 Content-Range: bytes 0-3/4\r\nLast-Modified: Tue, 01 Jan 2030 00:00:00 GMT\r\n\r\n{body}"
            );
            socket.get_mut().write_all(response.as_bytes()).ok();
        }
    });
    client
}

#[test]
fn store_id_is_created_on_a_server_without_conditional_writes() {
    let mut is_stored = false;
    let client = spawn_mock_bucket(move |head| match head.starts_with("put") {
        true if head.contains("if-none-match") => (501, ""),
        true => {
            is_stored = true;
            (200, "")
        }
        false if is_stored => (200, "0123"),
        false => (404, ""),
    });
    assert_eq!(client.read_store_id().unwrap(), "0123");
}

#[test]
fn object_that_the_server_cannot_send_is_damaged_unless_the_server_sends_nothing() {
    // The answers to a read of the object and of the store's id. An empty body is a truncated one.
    for (object_answer, id_answer, is_damaged) in [
        ((206, ""), (200, "0123"), true),
        ((206, ""), (200, ""), false),
        ((403, ""), (200, "0123"), false),
    ] {
        let client = spawn_mock_bucket(move |head| match head {
            _ if head.starts_with("head") => (200, ""),
            _ if head.contains("hinterland-store-id") => id_answer,
            _ => object_answer,
        });
        assert_eq!(client.read_range("pack", 0..4).ok(), is_damaged.then_some(None));
    }
}

#[test]
fn cancellation_ends_a_request_to_a_silent_server() {
    let (client, listener) = create_bucket_client();
    client.check_availability().unwrap();
    let error = std::thread::scope(|scope| {
        let read = scope.spawn(|| client.read_range("a", 0..1));
        let _connection = listener.accept().unwrap();
        client.cancel_requests();
        read.join().unwrap().unwrap_err()
    });
    assert_eq!(error.cause, "the node is stopping");
    assert!(client.check_availability().is_err());
}
