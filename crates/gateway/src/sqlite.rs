//! Connections to SQLite files, and columns that hold a value as text.

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use hinterland_provisioning::files::{SECRET_MODE, create_file};
use rusqlite::config::DbConfig;
use rusqlite::types::{FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{Connection, OpenFlags};

const BUSY_TIMEOUT: Duration = Duration::from_secs(10);
const CACHE_KIB: i64 = 24 << 10;

/// Opens the file at `path` in WAL mode, in which readers do not block the writer. A new file is
/// private to its owner.
pub fn open_database(path: &Path) -> Result<Connection> {
    if !path.exists() {
        create_file(path, "", SECRET_MODE)?;
    }
    let open = || {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags(path, flags)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        connection.pragma_update(None, "cache_size", -CACHE_KIB)?;
        // Otherwise SQLite compiles a statement again for each value of an indexed parameter.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
        rusqlite::Result::<_>::Ok(connection)
    };
    open().with_context(|| format!("cannot open {}", path.display()))
}

/// A column that is read with `FromStr`.
pub struct Text<T>(pub T);

impl<T: FromStr<Err: std::error::Error + Send + Sync + 'static>> FromSql for Text<T> {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        value.as_str()?.parse().map(Self).map_err(FromSqlError::other)
    }
}
