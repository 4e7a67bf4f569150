use std::time::Duration;

use anyhow::Result;
use hinterland_gateway::{GatewayOptions, Member, run_gateway};
use tokio::runtime::Builder;

use crate::identity::{Identity, IdentityArgs, TlsArgs};
use crate::terminal::{intercept_termination, print_line, wait_until_interrupted};

/// The outbox has one thread, so more of these gain nothing, and each keeps its own free memory.
const MAX_THREAD_COUNT: usize = 4;
/// The time that the tasks get to close their SQLite connections, which removes the WAL.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves a JSON API that submits a member's trades and verifies every answer.
///
/// It stores each request before it acknowledges it, and sends it until it has its result, across
/// restarts. It prints its URL once it accepts requests. The tokens are the files `token` and
/// `read-only-token` in the data directory.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: IdentityArgs,
    #[command(flatten)]
    options: GatewayOptions,
    #[command(flatten)]
    tls: TlsArgs,
}

pub fn run(args: Args) -> Result<()> {
    let Identity { chain, name, key } = args.identity.load()?;
    let client_options = args.tls.create_options()?;
    let is_interrupted = intercept_termination()?;
    let _log_guard = hinterland_node::start_logging();
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
    let runtime = Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    let print_url = |scheme, address| print_line(format_args!("{scheme}://{address}"));
    let gateway = run_gateway(args.options, Member { chain, name, key }, client_options, print_url);
    let result = runtime.block_on(async {
        tokio::select! {
            result = gateway => result,
            () = wait_until_interrupted(&is_interrupted) => Ok(()),
        }
    });
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}
