//! The configuration, and the requests to a directory. The tests of the program use a real S3 server.

use std::fs;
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

#[test]
fn cancellation_ends_a_request_to_a_silent_server() {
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
    let client = ObjectClient::new(&config, directory.path(), "a").unwrap();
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
