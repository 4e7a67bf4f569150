//! What a task returns to Python.

use hinterland_client::ResultHandle;
use hinterland_types::{Receipt, Trade};
use pyo3::prelude::*;
use pyo3::types::PyString;
use serde::Serialize;

pub struct Reply {
    pub json: String,
    /// They stay in Rust, which builds a receipt only on request.
    pub results: Vec<ProvenResult>,
}

impl Reply {
    pub fn new(value: impl Serialize) -> Self {
        Self { json: format_json(&value), results: Vec::new() }
    }

    pub fn with_results(self, results: impl IntoIterator<Item = impl Into<ProvenResult>>) -> Self {
        Self { results: results.into_iter().map(Into::into).collect(), ..self }
    }
}

pub fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the value has a JSON form")
}

/// A verified final result.
#[pyclass(frozen, module = "hinterland._native")]
pub struct ProvenResult(Source);

enum Source {
    Handle(ResultHandle),
    Receipt(Box<Receipt>),
}

impl From<ResultHandle> for ProvenResult {
    fn from(handle: ResultHandle) -> Self {
        Self(Source::Handle(handle))
    }
}

impl From<Receipt> for ProvenResult {
    fn from(receipt: Receipt) -> Self {
        Self(Source::Receipt(receipt.into()))
    }
}

#[pymethods]
impl ProvenResult {
    fn format_trade(&self) -> String {
        let trade: &Trade = match &self.0 {
            Source::Handle(handle) => handle.trade(),
            Source::Receipt(receipt) => &receipt.trade,
        };
        format_json(trade)
    }

    fn format_receipt(&self) -> String {
        match &self.0 {
            Source::Handle(handle) => format_json(&handle.create_receipt()),
            Source::Receipt(receipt) => format_json(receipt),
        }
    }

    /// `dataclasses.asdict` copies the fields of a `FinalResult` one by one.
    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyAny>, (String,))> {
        let class = py.import("hinterland.results")?.getattr("_StoredReceipt")?;
        Ok((class, (self.format_receipt(),)))
    }
}

type Strings<'py> = Vec<Bound<'py, PyString>>;

/// Returns the outcomes, the submitters, the heights and the leaf indexes of `results`.
#[pyfunction]
pub fn list_result_columns<'py>(
    py: Python<'py>,
    results: Vec<Bound<'py, ProvenResult>>,
) -> (Strings<'py>, Strings<'py>, Vec<u64>, Vec<u32>) {
    let rows = results.iter().map(|result| {
        let (outcome, submitter, height, leaf_index) = match &result.get().0 {
            Source::Handle(h) => (h.outcome(), h.submitter(), h.height(), h.location().leaf_index),
            Source::Receipt(r) => (r.result, r.submitter, r.height, r.leaf_index),
        };
        let outcome = PyString::intern(py, &outcome.to_string());
        (outcome, PyString::intern(py, submitter.as_str()), height.0, leaf_index)
    });
    rows.collect()
}
