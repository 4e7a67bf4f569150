//! Selects the backend. Nothing but the configured directory or endpoint is ever contacted.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use hyper::Uri;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, RetryConfig, StaticCredentialProvider};
use serde::{Deserialize, Serialize};

use crate::ConfigError;
use crate::transport::Transport;

const DEFAULT_REGION: &str = "us-east-1";

/// The table `history.object_store` of an archive.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectStoreConfig {
    /// An existing directory. By default it is `objects` in the data directory.
    pub directory: Option<PathBuf>,
    /// The URL of an S3-compatible server.
    pub endpoint: Option<String>,
    pub bucket: Option<String>,
    pub region: Option<String>,
    /// A TOML file with `access_key_id` and `secret_access_key`. It overrides the environment.
    pub credentials_file: Option<PathBuf>,
    /// A PEM file with the certificate authorities of `endpoint`, which replace the public ones.
    pub ca_file: Option<PathBuf>,
    /// The path of the archive's objects in the store. By default it is the archive's name.
    pub prefix: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialsFile {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

pub(crate) struct Backend {
    pub store: Arc<dyn ObjectStore>,
    /// The directory or the bucket's URL.
    pub location: String,
    pub directory: Option<PathBuf>,
}

impl ObjectStoreConfig {
    /// Returns whether the objects are in the default directory.
    pub fn is_default_location(&self) -> bool {
        self.directory.is_none() && self.endpoint.is_none() && self.bucket.is_none()
    }

    pub fn iter_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.directory, &mut self.credentials_file, &mut self.ca_file].into_iter().flatten()
    }

    /// Checks the fields, and reads the files that they name. It sends no request.
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.parse_prefix("default")?;
        self.create_backend(Path::new("/")).map(drop)
    }

    pub(crate) fn parse_prefix(
        &self,
        default_prefix: &str,
    ) -> Result<object_store::path::Path, ConfigError> {
        let prefix = self.prefix.as_deref().unwrap_or(default_prefix);
        let path = object_store::path::Path::parse(prefix).ok().filter(|p| !p.as_ref().is_empty());
        path.ok_or_else(|| ConfigError::MalformedPrefix { prefix: prefix.into() })
    }

    pub(crate) fn create_backend(&self, default_directory: &Path) -> Result<Backend, ConfigError> {
        match (&self.directory, &self.endpoint, &self.bucket) {
            (Some(_), Some(_), _) => Err(ConfigError::TwoLocations),
            (_, Some(endpoint), Some(bucket)) => self.create_bucket_backend(endpoint, bucket),
            (directory, None, None) => {
                self.create_directory_backend(directory.as_deref().unwrap_or(default_directory))
            }
            _ => Err(ConfigError::IncompleteBucket),
        }
    }

    fn create_directory_backend(&self, directory: &Path) -> Result<Backend, ConfigError> {
        let bucket_fields = [
            ("region", self.region.is_some()),
            ("credentials_file", self.credentials_file.is_some()),
            ("ca_file", self.ca_file.is_some()),
        ];
        if let Some((field, _)) = bucket_fields.into_iter().find(|&(_, is_set)| is_set) {
            return Err(ConfigError::FieldWithoutBucket { field });
        }
        let store = LocalFileSystem::new_with_prefix(directory)
            .map_err(|cause| create_file_error("directory", directory, cause))?;
        // By default the backend syncs neither a file nor its directory.
        let store = Arc::new(store.with_fsync(true));
        let location = directory.display().to_string();
        Ok(Backend { store, location, directory: Some(directory.into()) })
    }

    fn create_bucket_backend(&self, endpoint: &str, bucket: &str) -> Result<Backend, ConfigError> {
        if !is_secure_endpoint(endpoint) {
            return Err(ConfigError::InsecureEndpoint { endpoint: endpoint.into() });
        }
        // Without explicit credentials, the builder would ask the instance metadata service.
        let credentials = Arc::new(StaticCredentialProvider::new(self.load_credentials()?));
        let retry = RetryConfig {
            max_retries: 2,
            retry_timeout: Duration::from_secs(5),
            ..RetryConfig::default()
        };
        let store = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_bucket_name(bucket)
            .with_region(self.region.as_deref().unwrap_or(DEFAULT_REGION))
            .with_credentials(credentials)
            .with_retry(retry)
            // Some compatible servers lack the request that deletes several objects.
            .with_disable_bulk_delete(true)
            .with_http_connector(Transport::new(self.ca_file.as_deref())?)
            .build()
            .map_err(|cause| ConfigError::Client(cause.to_string()))?;
        let location = format!("{}/{bucket}", endpoint.trim_end_matches('/'));
        Ok(Backend { store: Arc::new(store), location, directory: None })
    }

    fn load_credentials(&self) -> Result<AwsCredential, ConfigError> {
        let Some(path) = &self.credentials_file else {
            let read_variable = |name| env::var(name).ok().filter(|value| !value.is_empty());
            let keys =
                read_variable("AWS_ACCESS_KEY_ID").zip(read_variable("AWS_SECRET_ACCESS_KEY"));
            let (key_id, secret_key) = keys.ok_or(ConfigError::MissingCredentials)?;
            return Ok(AwsCredential {
                key_id,
                secret_key,
                token: read_variable("AWS_SESSION_TOKEN"),
            });
        };
        let field = "credentials_file";
        let text =
            fs::read_to_string(path).map_err(|cause| create_file_error(field, path, cause))?;
        // The parser's error would quote the secret.
        let expectation = "expected TOML with the strings access_key_id and secret_access_key";
        let file: CredentialsFile =
            toml::from_str(&text).map_err(|_| create_file_error(field, path, expectation))?;
        let (key_id, secret_key) = (file.access_key_id, file.secret_access_key);
        Ok(AwsCredential { key_id, secret_key, token: file.session_token })
    }
}

/// The objects hold every member's trades, so they cross no network without TLS.
fn is_secure_endpoint(endpoint: &str) -> bool {
    let Ok(uri) = endpoint.parse::<Uri>() else { return false };
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    match uri.scheme_str() {
        Some("https") => !host.is_empty(),
        Some("http") => is_loopback,
        _ => false,
    }
}

pub(crate) fn create_file_error(
    field: &'static str,
    path: &Path,
    cause: impl ToString,
) -> ConfigError {
    ConfigError::File { field, path: path.into(), cause: cause.to_string() }
}
