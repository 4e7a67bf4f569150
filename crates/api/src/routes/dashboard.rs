//! The files of the dashboard, which are part of the binary.

use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::get;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, media type and content of each file.
const FILES: [(&str, &str, &str); 7] = [
    ("/dashboard", "text/html; charset=utf-8", include_str!("../../dashboard/index.html")),
    ("/dashboard/icon.svg", "image/svg+xml", include_str!("../../dashboard/icon.svg")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("../../dashboard/style.css")),
    ("/dashboard/main.js", JAVASCRIPT, include_str!("../../dashboard/main.js")),
    ("/dashboard/elements.js", JAVASCRIPT, include_str!("../../dashboard/elements.js")),
    ("/dashboard/model.js", JAVASCRIPT, include_str!("../../dashboard/model.js")),
    ("/dashboard/view.js", JAVASCRIPT, include_str!("../../dashboard/view.js")),
];

pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let router = Router::new().route("/", get(async || Redirect::temporary("dashboard")));
    FILES.into_iter().fold(router, |router, (path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
