//! The files of the dashboard, which are part of the binary.

use axum::Router;
use axum::response::Redirect;
use axum::routing::get;

use crate::static_files::{CSS, HTML, JAVASCRIPT, SVG, create_file_router};

/// The path, media type and content of each file.
const FILES: [(&str, &str, &str); 7] = [
    ("/dashboard", HTML, include_str!("../../dashboard/index.html")),
    ("/dashboard/icon.svg", SVG, include_str!("../../dashboard/icon.svg")),
    ("/dashboard/style.css", CSS, include_str!("../../dashboard/style.css")),
    ("/dashboard/main.js", JAVASCRIPT, include_str!("../../dashboard/main.js")),
    ("/dashboard/elements.js", JAVASCRIPT, include_str!("../../dashboard/elements.js")),
    ("/dashboard/model.js", JAVASCRIPT, include_str!("../../dashboard/model.js")),
    ("/dashboard/view.js", JAVASCRIPT, include_str!("../../dashboard/view.js")),
];

pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    create_file_router(FILES)
        .route("/", get(async || Redirect::temporary("dashboard")))
        .route("/dashboard/", get(async || Redirect::temporary("../dashboard")))
}
