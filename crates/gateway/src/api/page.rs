//! The files of the back office's page. They hold no data, so they need no token.

use axum::Router;
use hinterland_api::static_files::{CSS, HTML, JAVASCRIPT, SVG, create_file_router};

pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    create_file_router([
        ("/", HTML, include_str!("../../page/index.html")),
        ("/page/icon.svg", SVG, include_str!("../../../api/dashboard/icon.svg")),
        ("/page/style.css", CSS, include_str!("../../page/style.css")),
        ("/page/main.js", JAVASCRIPT, include_str!("../../page/main.js")),
        ("/page/gateway.js", JAVASCRIPT, include_str!("../../page/gateway.js")),
        ("/page/view.js", JAVASCRIPT, include_str!("../../page/view.js")),
    ])
}
