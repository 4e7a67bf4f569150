//! The extension module `hinterland._native`, through which the Python package drives `hinterland-client`.
//!
//! No Rust thread calls Python, and no call into this module waits for the network. A call starts a task
//! and returns. The task's completion makes an eventfd readable, for which the caller waits in Python.
//! Waiting, signals, asyncio, gevent and the interpreter's exit are thereby Python's own.

mod connection;
mod diagnostics;
mod failure;
mod feed;
mod notifier;
mod process_owned;
mod reads;
mod reply;
mod session;
mod submission;
mod task;
mod trades;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::connection::{Connection, Watcher};
    #[pymodule_export]
    use crate::diagnostics::take_warnings;
    #[pymodule_export]
    use crate::notifier::Notifier;
    #[pymodule_export]
    use crate::reply::{ProvenResult, list_result_columns};
    #[pymodule_export]
    use crate::submission::Submission;
    #[pymodule_export]
    use crate::task::Task;

    #[pyfunction]
    fn flush_trust_files(py: Python<'_>) {
        py.detach(hinterland_client::flush_trust_files);
    }

    #[pymodule_init]
    fn initialize_module(_module: &Bound<'_, PyModule>) -> PyResult<()> {
        crate::diagnostics::install_subscriber();
        Ok(())
    }
}
