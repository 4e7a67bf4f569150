use anyhow::Result;
use serde_json::json;

use crate::session::SessionArgs;
use crate::terminal::print_line;

/// Prints the verified participants, gate extensions and settings as JSON.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: SessionArgs,
}

pub fn run(args: Args) -> Result<()> {
    let session = args.session.open()?;
    let directory = session.reader.get_directory();
    let mut output = serde_json::to_value(directory.settings())?;
    output["participants"] = json!(directory.participants());
    output["gate_extensions"] = json!(directory.state().gate_extensions);
    print_line(serde_json::to_string_pretty(&output)?)
}
