//! Runs the commands of the tutorial and of every guide. `CONTRIBUTING.md` has the conventions.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use hinterland_devnet::reserve_addresses;
use pulldown_cmark::{CodeBlockKind, Event, Parser, Tag, TagEnd};
use rayon::prelude::*;

use crate::{get_repository_root, list_markdown_files};

/// A guide mostly waits for blocks, so two cores suffice for this number of small devnets.
const CONCURRENT_GUIDE_COUNT: usize = 8;
const GUIDE_TIMEOUT_S: u32 = 300;
const BLOCK_SEPARATOR: &str = "--- end of block ---";
/// The ports that the guides name, with the offset of each in a range of reserved ports.
const PORT_OFFSETS: [(&str, u16, u16); 4] = [
    ("first_port = ", 7000, 0),
    ("first_port = ", 7012, 12),
    ("127.0.0.1:", 8400, 14),
    ("127.0.0.1:", 8401, 15),
];
const PORT_COUNT: u16 = 16;
/// Stops the script's gateways and nodes, also after a failed command.
const PREAMBLE: &str = r#"
set -e -o pipefail
stop_processes() {
    kill $(jobs -p) 2> /dev/null || true
    if [ -e net/devnet.json ]; then hinterland devnet down --dir net; fi
    for host in net/hosts/*; do if [ -d "$host" ]; then hinterland host stop --dir "$host"; fi; done
}
trap stop_processes EXIT
"#;

/// A block of commands, and the lines that the guide shows of its standard output.
struct Step {
    commands: String,
    expected_output: String,
}

fn parse_steps(document: &str) -> Vec<Step> {
    let mut steps: Vec<Step> = Vec::new();
    let (mut language, mut text) = (String::new(), String::new());
    for event in Parser::new(document) {
        match event {
            Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(name))) => {
                (language, text) = (name.into(), String::new());
            }
            Event::Text(part) => text += &part,
            Event::End(TagEnd::CodeBlock) => match language.as_str() {
                "sh" => steps.push(Step { commands: text.clone(), expected_output: String::new() }),
                "text" => steps.last_mut().expect("no preceding sh block").expected_output += &text,
                _ => {}
            },
            _ => {}
        }
    }
    steps
}

/// Turns the comments that address the reader into the equivalent shell code.
fn translate_line(line: &str) -> String {
    if let Some(command) = line.strip_suffix("# exits 1") {
        format!("{command} && exit 1 || test $? = 1\n")
    } else if let Some(command) = line.strip_suffix("# repeat if it prints nothing") {
        format!("until {command} | grep .; do sleep 0.2; done\n")
    } else if let Some(command) = line.strip_suffix("# repeat if it exits 1") {
        format!("until {command}; do test $? = 1; sleep 0.2; done\n")
    } else {
        format!("{line}\n")
    }
}

/// Replaces the guide's fixed ports, which may belong to another process, with reserved ones.
fn replace_ports(script: &str, owner_file: &Path) -> Result<String> {
    let addresses = reserve_addresses(owner_file, usize::from(4 * PORT_COUNT))?;
    let range = addresses.windows(PORT_COUNT.into()).find(|range| {
        range.iter().zip(range[0].port()..).all(|(address, port)| address.port() == port)
    });
    let first_port = range.expect("no consecutive ports are free")[0].port();
    Ok(PORT_OFFSETS.iter().fold(script.into(), |script, (prefix, port, offset)| {
        script.replace(&format!("{prefix}{port}"), &format!("{prefix}{}", first_port + offset))
    }))
}

fn run_steps(steps: &[Step]) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let resolve_path = |name| directory.path().join(name);
    let mut script = String::from(PREAMBLE);
    for step in steps {
        script.extend(step.commands.lines().map(translate_line));
        script += &format!("echo '{BLOCK_SEPARATOR}'\n");
    }
    let stdout_file = File::create(resolve_path("stdout"))?;
    fs::write(resolve_path("guide.sh"), replace_ports(&script, &resolve_path("stdout"))?)?;
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_hinterland")).parent().unwrap();
    let status = Command::new("timeout")
        .args([&GUIDE_TIMEOUT_S.to_string(), "bash", "guide.sh"])
        .current_dir(&directory)
        .env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH")?))
        .env("XDG_STATE_HOME", resolve_path("state"))
        .env("no_proxy", "*")
        .stdin(Stdio::null())
        .stdout(stdout_file)
        .stderr(File::create(resolve_path("stderr"))?)
        .status()?;
    let stdout = fs::read_to_string(resolve_path("stdout"))?;
    let stderr = fs::read_to_string(resolve_path("stderr"))?;
    let outputs = Vec::from_iter(stdout.split(BLOCK_SEPARATOR));
    let last_commands = &steps[outputs.len().min(steps.len()) - 1].commands;
    ensure!(
        status.success() && outputs.len() > steps.len(),
        "{status} in\n{last_commands}\n{stdout}\n{stderr}"
    );
    for (step, output) in steps.iter().zip(outputs) {
        for expected in step.expected_output.lines().flat_map(|line| line.split('…')) {
            ensure!(output.contains(expected), "{expected:?} is not in {output}");
        }
    }
    Ok(())
}

#[test]
fn commands_of_each_guide_print_what_it_shows() {
    let docs_directory = get_repository_root().join("docs");
    let mut pages = list_markdown_files(&docs_directory.join("guides"));
    // Its commands need a binary of another release, so `tests/releases.rs` runs them.
    pages.retain(|page| !page.ends_with("operators/upgrade.md"));
    pages.push(docs_directory.join("tutorial.md"));
    let filter = std::env::var("HINTERLAND_GUIDE").unwrap_or_default();
    pages.retain(|page| page.to_string_lossy().contains(&filter));
    assert!(!pages.is_empty(), "no guide's path contains HINTERLAND_GUIDE={filter}");

    let run_guide = |page: &Path| {
        let steps = parse_steps(&fs::read_to_string(page)?);
        ensure!(!steps.is_empty(), "the guide has no sh block");
        run_steps(&steps)
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(CONCURRENT_GUIDE_COUNT).build().unwrap();
    let failures: Vec<_> = pool.install(|| {
        let results = pages.iter().par_bridge().map(|page| (page.display(), run_guide(page)));
        results.filter_map(|(page, result)| Some(format!("{page}: {:#}", result.err()?))).collect()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn wrong_exit_status_or_output_fails_a_guide() {
    let is_passing = |commands: &str, expected: &str| {
        let document = format!("```sh\n{commands}\n```\n```text\n{expected}\n```");
        run_steps(&parse_steps(&document)).is_ok()
    };
    assert!(is_passing("false # exits 1\necho a b c", "a … c"));
    assert!(!is_passing("echo a b c", "a … d"));
    assert!(!is_passing("false | cat\necho a", "a"));
    assert!(!is_passing("true # exits 1\necho a", "a"));
    assert!(!is_passing("(exit 2) # exits 1\necho a", "a"));
}
