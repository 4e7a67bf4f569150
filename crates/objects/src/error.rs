//! The errors of the configuration and of requests.

use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("history.object_store needs endpoint and bucket together")]
    IncompleteBucket,
    #[error("history.object_store.{field} requires endpoint and bucket")]
    FieldWithoutBucket { field: &'static str },
    #[error("history.object_store has both directory and endpoint; remove one of them")]
    TwoLocations,
    #[error(
        "history.object_store.endpoint {endpoint:?} is neither an https URL nor an http URL with a \
         loopback address"
    )]
    InsecureEndpoint { endpoint: String },
    #[error("history.object_store.prefix {prefix:?} is not a relative path without empty segments")]
    MalformedPrefix { prefix: String },
    #[error(
        "history.object_store has no credentials; set credentials_file, or the environment variables \
         AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
    )]
    MissingCredentials,
    #[error("cannot use history.object_store.{field} {path}: {cause}")]
    File { field: &'static str, path: PathBuf, cause: String },
    #[error("cannot create the client of history.object_store: {0}")]
    Client(String),
}

/// The store has not answered, or has refused. It says nothing about the object.
#[derive(Debug, Clone, thiserror::Error)]
#[error("cannot {operation} {name} in the object store {location}: {cause}")]
pub struct RequestError {
    pub operation: &'static str,
    pub name: String,
    pub location: String,
    pub cause: String,
}
