//! The requests. Each has a timeout, and any thread may make one.

use std::error::Error;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;
use std::{io, iter};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use crate::config::Backend;
use crate::{ConfigError, ObjectStoreConfig, RequestError};

/// A request may take this long, and the time of its bytes at [`MIN_BYTES_PER_SECOND`].
const BASE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;
const MAX_CONCURRENT_READS: usize = 32;
/// It is outside every prefix, so all archives on one store read the same id.
const STORE_ID_NAME: &str = "hinterland-store-id";
/// A server that fails this many reads of an object in a row, and answers other requests in between, has
/// found the object corrupt.
const MAX_READ_ATTEMPTS: usize = 3;
const EIO: i32 = 5;

type Result<T> = std::result::Result<T, RequestError>;

/// The objects below one prefix. It is cheap to clone.
#[derive(Clone)]
pub struct ObjectClient(Arc<Shared>);

struct Shared {
    backend: Backend,
    prefix: ObjectPath,
    /// `None` only during `drop`.
    runtime: Option<Runtime>,
    is_closed: watch::Sender<bool>,
    /// The error of the latest request, if that has failed.
    last_error: Mutex<Option<RequestError>>,
    /// Why this client may not modify the store.
    write_refusal: Mutex<Option<String>>,
    read_count: AtomicU64,
}

impl Drop for Shared {
    /// A plain drop would panic on a thread of another runtime.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl ObjectClient {
    /// Sends no request. `default_directory` must exist if `config` names no other location.
    pub fn new(
        config: &ObjectStoreConfig,
        default_directory: &Path,
        default_prefix: &str,
    ) -> std::result::Result<Self, ConfigError> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("objects")
            .enable_all()
            .build();
        Ok(Self(Arc::new(Shared {
            prefix: config.parse_prefix(default_prefix)?,
            backend: config.create_backend(default_directory)?,
            runtime: Some(runtime.map_err(|cause| ConfigError::Client(cause.to_string()))?),
            is_closed: watch::Sender::new(false),
            last_error: Mutex::default(),
            write_refusal: Mutex::default(),
            read_count: AtomicU64::new(0),
        })))
    }

    /// Returns the directory or the bucket's URL, with the prefix.
    pub fn describe_location(&self) -> String {
        format!("{}/{}", self.0.backend.location, self.0.prefix)
    }

    /// Returns `None` for a bucket.
    pub fn get_directory(&self) -> Option<&PathBuf> {
        self.0.backend.directory.as_ref()
    }

    /// Fails if the latest request to a bucket has. A caller that others wait for then need not wait for
    /// a timeout.
    pub fn check_availability(&self) -> Result<()> {
        let error = lock(&self.0.last_error).clone();
        error.filter(|_| self.get_directory().is_none()).map_or(Ok(()), Err)
    }

    /// Returns the number of ranges that this client and its clones have requested.
    pub fn get_read_count(&self) -> u64 {
        self.0.read_count.load(Ordering::Relaxed)
    }

    /// Makes the running and all later requests fail.
    pub fn cancel_requests(&self) {
        self.0.is_closed.send_replace(true);
    }

    /// Makes all later writes and deletions fail with `reason`.
    pub fn refuse_writes(&self, reason: String) {
        *lock(&self.0.write_refusal) = Some(reason);
    }

    /// The object is durable when this returns.
    pub fn put_object(&self, name: &str, content: impl Into<Bytes>) -> Result<()> {
        self.check_writes("write", name)?;
        let (store, path, content) = (self.get_store(), self.get_path(name), content.into());
        let length = content.len() as u64;
        self.run_request("write", name, length, async move {
            store.put(&path, content.into()).await.map(drop)
        })
    }

    /// Returns `None` if the object is absent, ends before `range` does, or is one that the store cannot send.
    pub fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        Ok(self.read_ranges(&[(name.into(), range)])?.remove(0))
    }

    /// Does [`Self::read_range`] for all `requests`, several at a time.
    pub fn read_ranges(&self, requests: &[(String, Range<u64>)]) -> Result<Vec<Option<Bytes>>> {
        self.0.read_count.fetch_add(requests.len() as u64, Ordering::Relaxed);
        let mut contents = Vec::with_capacity(requests.len());
        for requests in requests.chunks(8 * MAX_CONCURRENT_READS) {
            let length = requests.iter().map(|(_, range)| range.end - range.start).sum();
            let reads = Vec::from_iter(requests.iter().map(|(name, range)| {
                let is_bucket = self.get_directory().is_none();
                fetch_range(self.get_store(), self.get_path(name), range.clone(), is_bucket)
            }));
            let reads = stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect::<Vec<_>>();
            contents.extend(self.run_request("read", &requests[0].0, length, reads)?);
        }
        Ok(contents)
    }

    /// Lists the name within `directory` and the length of each of its objects, sorted by name.
    pub fn list_objects(&self, directory: &str) -> Result<Vec<(String, u64)>> {
        let (store, path) = (self.get_store(), self.get_path(directory));
        let mut listing = store.list(Some(&path)).chunks(1_000);
        let mut objects = Vec::new();
        // Each page of a long listing has its own timeout.
        loop {
            let page;
            (page, listing) = self.run_request("list", directory, 0, async move {
                let page = listing.next().await.into_iter().flatten();
                Ok((page.collect::<object_store::Result<Vec<_>>>()?, listing))
            })?;
            if page.is_empty() {
                objects.sort();
                return Ok(objects);
            }
            let prefix_length = path.as_ref().len() + 1;
            objects.extend(page.iter().filter_map(|object| {
                Some((object.location.as_ref().get(prefix_length..)?.to_owned(), object.size))
            }));
        }
    }

    /// Succeeds if the object is absent.
    pub fn delete_object(&self, name: &str) -> Result<()> {
        self.check_writes("delete", name)?;
        let (store, path) = (self.get_store(), self.get_path(name));
        self.run_request("delete", name, 0, async move {
            ignore_loss(store.delete(&path).await).map(drop)
        })
    }

    /// Returns the bytes that identify the store, which the first caller draws at random.
    pub fn read_store_id(&self) -> Result<Bytes> {
        let (store, path) = (self.get_store(), ObjectPath::from(STORE_ID_NAME));
        self.run_request("read", STORE_ID_NAME, 0, async move {
            if let Some(object) = ignore_loss(store.get(&path).await)? {
                return object.bytes().await;
            }
            let id = Bytes::from(format!("{:032x}\n", rand::random::<u128>()));
            match store.put_opts(&path, id.clone().into(), PutMode::Create.into()).await {
                Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => {}
                // Some servers lack conditional writes. Every check reads the id again.
                Err(_) if ignore_loss(store.head(&path).await)?.is_none() => {
                    store.put(&path, id.into()).await?;
                }
                Err(_) => {}
            }
            store.get(&path).await?.bytes().await
        })
    }

    fn get_store(&self) -> Arc<dyn ObjectStore> {
        self.0.backend.store.clone()
    }

    fn get_path(&self, name: &str) -> ObjectPath {
        self.0.prefix.parts().chain(ObjectPath::from(name).parts()).collect()
    }

    /// Fails after [`Self::refuse_writes`].
    pub fn check_writes(&self, operation: &'static str, name: &str) -> Result<()> {
        let refusal = lock(&self.0.write_refusal).clone();
        refusal.map_or(Ok(()), |reason| Err(self.create_error(operation, name, reason)))
    }

    pub fn create_error(&self, operation: &'static str, name: &str, cause: String) -> RequestError {
        RequestError { operation, name: name.into(), location: self.describe_location(), cause }
    }

    fn run_request<T: Send + 'static>(
        &self,
        operation: &'static str,
        name: &str,
        length: u64,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> Result<T> {
        let timeout = BASE_TIMEOUT + Duration::from_secs(length / MIN_BYTES_PER_SECOND);
        let mut is_closed = self.0.is_closed.subscribe();
        let (sender, receiver) = mpsc::sync_channel(1);
        self.0.runtime.as_ref().expect("the client is open").spawn(async move {
            let result = tokio::select! {
                biased;
                _ = is_closed.wait_for(|&is_closed| is_closed) => Err("the node is stopping".into()),
                result = request => result.map_err(|error| describe_error(&error)),
                () = tokio::time::sleep(timeout) => Err(format!("no answer within {timeout:?}")),
            };
            sender.send(result).ok();
        });
        let result = receiver.recv().unwrap_or_else(|_| Err("the request was aborted".into()));
        let result = result.map_err(|cause| self.create_error(operation, name, cause));
        *lock(&self.0.last_error) = result.as_ref().err().cloned();
        result
    }
}

async fn fetch_range(
    store: Arc<dyn ObjectStore>,
    path: ObjectPath,
    range: Range<u64>,
    is_bucket: bool,
) -> object_store::Result<Option<Bytes>> {
    if range.is_empty() {
        return Ok(Some(Bytes::new()));
    }
    for _ in 0..MAX_READ_ATTEMPTS {
        let error = match ignore_loss(store.get_range(&path, range.clone()).await) {
            Ok(bytes) => {
                return Ok(bytes.filter(|bytes| bytes.len() as u64 == range.end - range.start));
            }
            Err(error) => error,
        };
        // Each backend has another error for a range beyond the end.
        match store.head(&path).await {
            Ok(object) if object.size < range.end => return Ok(None),
            Ok(_) if is_bucket && !is_refusal(&error) && can_send_other_object(&*store).await => {}
            _ => return Err(error),
        }
    }
    Ok(None)
}

fn is_refusal(error: &object_store::Error) -> bool {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    matches!(error, PermissionDenied { .. } | Unauthenticated { .. })
}

async fn can_send_other_object(store: &dyn ObjectStore) -> bool {
    match store.get(&ObjectPath::from(STORE_ID_NAME)).await {
        Ok(object) => object.bytes().await.is_ok(),
        Err(error) => matches!(error, object_store::Error::NotFound { .. }),
    }
}

/// Maps an absent object and a bad sector to `None`.
fn ignore_loss<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    let is_bad_sector = |cause: &(dyn Error + 'static)| {
        cause.downcast_ref().and_then(io::Error::raw_os_error) == Some(EIO)
    };
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) if iter_causes(&error).any(is_bad_sector) => Ok(None),
        result => result.map(Some),
    }
}

fn iter_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    iter::successors(Some(error), |&error| error.source())
}

/// The HTTP client's message omits the root cause, such as a refused connection.
fn describe_error(error: &object_store::Error) -> String {
    let message = error.to_string();
    match iter_causes(error).last().map(ToString::to_string) {
        Some(cause) if !message.contains(&cause) => format!("{message}: {cause}"),
        _ => message,
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
