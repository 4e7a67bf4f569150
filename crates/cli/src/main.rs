//! The `hinterland` command.

/// Replaces the standard macro in every module. That one panics if standard error is a closed pipe
/// or on a full disk, and a lost diagnostic must not end an operation.
macro_rules! eprintln {
    ($($arguments:tt)*) => {{
        let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($arguments)*)));
    }};
}

mod commands;
mod diagnosis;
mod environment;
mod identity;
mod lost_blocks;
mod readiness;
mod receipt_bundle;
mod reused_ids;
mod session;
mod terminal;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The allocator returns free memory to the system after four times this. With its default, a node under
/// uneven load faults the same pages in again and again. See `journal/data-path/huge-pages.md`.
const PURGE_DELAY_MS: std::ffi::c_long = 2_500;

/// A Byzantine fault tolerant settlement ledger for electricity trades.
#[derive(Parser)]
#[command(name = "hinterland", version)]
#[command(
    after_help = "Exit status: 0 on success, 1 on a failed operation or check, 2 on wrong usage."
)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

// Each command's help text is the doc comment of its `Args`.
#[derive(Subcommand)]
enum Command {
    Demo(commands::demo::Args),
    Devnet(commands::devnet::Args),
    Submit(commands::submit::Args),
    Withdraw(commands::withdraw::Args),
    Gateway(commands::gateway::Args),
    /// Prints the pending confirmations that a participant has signed or awaits, as JSON lines.
    ///
    /// Each line has the terms, the other party's terms that got a mismatch, the fields that differ,
    /// and the parties that have to act. The lines have no proof.
    OpenItems(commands::lookup::OpenItemsArgs),
    Transaction(commands::transaction::Args),
    Verify(commands::verify::Args),
    Trust(commands::trust::Args),
    Feed(commands::feed::Args),
    Statement(commands::statement::Args),
    /// Prints verified cash balances, credit limits, suspensions and agents.
    ///
    /// Prints one JSON line per account. A participant gets its own. Without --participant, an
    /// auditor or an operator gets all.
    Account(commands::lookup::AccountArgs),
    /// Prints a participant's verified net energy per zone and quarter-hour as JSON.
    Positions(commands::lookup::AccountArgs),
    Trade(commands::lookup::TradeArgs),
    /// Prints how far a participant's exposure may still rise, verified, as a JSON line.
    ///
    /// An agent names the participant with --participant. Without it, an auditor or an operator gets
    /// one line per participant.
    Headroom(commands::lookup::AccountArgs),
    /// Prints a participant's verified obligations as JSON lines, with their status and reference.
    ///
    /// With --unpaid and without --participant, an auditor or an operator gets those of all participants.
    Obligations(commands::books::ObligationsArgs),
    /// Prints the clearing house's verified totals as JSON, for an operator or an auditor.
    Books(session::SessionArgs),
    Cycle(commands::cycle::Args),
    CashStatement(commands::cash_statement::Args),
    CloseOut(commands::close_out::Args),
    ImportStatement(commands::import_statement::Args),
    Audit(commands::audit::Args),
    Evidence(commands::evidence::Args),
    Directory(commands::directory::Args),
    Token(commands::token::Args),
    Bench(commands::bench::Args),
    BenchMerge(commands::bench_merge::Args),
    Deploy(commands::deploy::Args),
    Host(commands::host::Args),
    Status(commands::status::Args),
    Upgrade(commands::upgrade::Args),
    Restore(commands::restore::Args),
    Keygen(commands::keygen::Args),
    Genesis(commands::genesis::Args),
    Init(commands::init::Args),
    Run(commands::run::Args),
}

fn main() -> ExitCode {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    hinterland_node::install_panic_policy();
    let arguments: Vec<_> = std::env::args_os().collect();
    let matches =
        environment::add_variables(Cli::command(), &arguments).get_matches_from(arguments);
    let Cli { command } = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    // If this fails, the inherited limit stays, and an operation that exceeds it reports the error.
    hinterland_devnet::raise_open_file_limit().ok();
    hinterland_client::set_trust_warning_handler(|error| eprintln!("warning: {error}"));
    // A node has its own handlers.
    if !matches!(command, Command::Run(_)) {
        terminal::handle_termination_as_process_1().expect("the signals can be caught");
    }
    let result = match command {
        Command::Demo(args) => commands::demo::run(args),
        Command::Devnet(args) => commands::devnet::run(args),
        Command::Submit(args) => commands::submit::run(args),
        Command::Withdraw(args) => commands::withdraw::run(args),
        Command::Gateway(args) => commands::gateway::run(args),
        Command::OpenItems(args) => commands::lookup::print_open_items(args),
        Command::Transaction(args) => commands::transaction::run(args),
        Command::Verify(args) => commands::verify::run(args),
        Command::Trust(args) => commands::trust::run(args),
        Command::Feed(args) => commands::feed::run(args),
        Command::Statement(args) => commands::statement::run(args),
        Command::Account(args) => commands::lookup::print_accounts(args),
        Command::Positions(args) => commands::lookup::print_positions(args),
        Command::Trade(args) => commands::lookup::print_trade(args),
        Command::Headroom(args) => commands::books::print_headroom(args),
        Command::Obligations(args) => commands::books::print_obligations(args),
        Command::Books(args) => commands::books::print_books(args),
        Command::CashStatement(args) => commands::cash_statement::run(args),
        Command::CloseOut(args) => commands::close_out::run(args),
        Command::Cycle(args) => commands::cycle::run(args),
        Command::ImportStatement(args) => commands::import_statement::run(args),
        Command::Audit(args) => commands::audit::run(args),
        Command::Evidence(args) => commands::evidence::run(args),
        Command::Directory(args) => commands::directory::run(args),
        Command::Token(args) => commands::token::run(args),
        Command::Bench(args) => commands::bench::run(args),
        Command::BenchMerge(args) => commands::bench_merge::run(args),
        Command::Deploy(args) => commands::deploy::run(args),
        Command::Host(args) => commands::host::run(args),
        Command::Status(args) => commands::status::run(args),
        Command::Upgrade(args) => commands::upgrade::run(args),
        Command::Restore(args) => commands::restore::run(args),
        Command::Keygen(args) => commands::keygen::run(args),
        Command::Genesis(args) => commands::genesis::run(args),
        Command::Init(args) => commands::init::run(args),
        Command::Run(args) => commands::run::run(args),
    };
    hinterland_client::flush_trust_files();
    let Err(error) = result else { return ExitCode::SUCCESS };
    for failure in hinterland_client::list_connection_failures() {
        eprintln!("warning: {failure}");
    }
    eprintln!("error: {error:#}");
    ExitCode::from(if error.is::<commands::UsageError>() { 2 } else { 1 })
}
