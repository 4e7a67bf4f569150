use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

use hinterland_devnet::reserve_addresses;

use crate::harness::Workspace;

pub const NODES: [&str; 6] =
    ["leader-0", "producer-0", "validator-0", "validator-1", "validator-2", "validator-3"];

pub struct NodeProcess(pub Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Starts the nodes of `create_network`.
pub fn start_nodes(workspace: &Workspace) -> [NodeProcess; 6] {
    NODES.map(|name| {
        workspace.run_command(&format!("init --config {name}.toml"), 0);
        spawn_node(workspace, name)
    })
}

pub fn spawn_node(workspace: &Workspace, name: &str) -> NodeProcess {
    let mut command = workspace.create_command(&format!("run --config {name}.toml"));
    NodeProcess(command.stderr(Stdio::null()).spawn().unwrap())
}

/// Runs `keygen` for every member and node, and writes the manifest and the configurations.
pub fn create_network(workspace: &Workspace, operators: &str) {
    let mut manifest = format!("zones = ['zone-0']\n{operators}");
    for name in ["utility-000", "utility-001", "exchange"] {
        workspace.run_command(&format!("keygen --role participant --output keys/{name}"), 0);
        let agents = if name == "exchange" { "[]" } else { "['exchange']" };
        manifest += &format!(
            "[[participants]]\nname = '{name}'\npublic_key_file = 'keys/{name}.public.json'\n\
             credit_limit = '1000'\nagents = {agents}\n"
        );
    }
    let addresses = reserve_addresses(&workspace.resolve_path("keys"), 2 * NODES.len()).unwrap();
    let nodes = NODES.iter().zip(addresses.as_chunks().0);
    for (name, [peer_address, api_address]) in nodes.clone() {
        let (role, _) = name.split_once('-').unwrap();
        workspace.run_command(&format!("keygen --role {role} --output keys/{name}"), 0);
        manifest += &format!(
            "[[{role}s]]\npublic_key_file = 'keys/{name}.public.json'\n\
             address = '{peer_address}'\napi_url = 'http://{api_address}'\n"
        );
    }
    workspace.write_file("manifest.toml", &manifest);
    let output = workspace.run_command("genesis --manifest manifest.toml --output genesis.json", 0);
    for (name, [peer_address, api_address]) in nodes {
        let config = format!(
            "node = '{name}'\ngenesis_file = 'genesis.json'\nchain_id = '{}'\n\
             key_file = 'keys/{name}.secret.json'\ndata_directory = 'data/{name}'\n\
             peer_listen_address = '{peer_address}'\napi_listen_address = '{api_address}'\n",
            output.stdout.trim()
        );
        workspace.write_file(&format!("{name}.toml"), &config);
    }
}

#[test]
fn a_network_from_keygen_genesis_init_and_run_settles_a_trade() {
    let workspace = Workspace::new();
    create_network(&workspace, "");
    let _processes = start_nodes(&workspace);
    workspace.write_trades("trades.csv", &[("a", "50")]);
    let identity = "--genesis genesis.json --key keys/exchange.secret.json --as exchange";
    workspace.run_command(&format!("submit {identity} --receipts out trades.csv"), 0);
    workspace.run_command("verify --genesis genesis.json out", 0);
}

#[test]
fn the_operators_set_the_credit_limits_that_the_genesis_file_omits() {
    let workspace = Workspace::new();
    workspace.run_command("keygen --role operator --output keys/alice", 0);
    let operators = "operator_threshold = 1\n[[operators]]\nname = 'alice'\n\
                     public_key_file = 'keys/alice.public.json'\n";
    create_network(&workspace, operators);
    for participant in workspace.read_json("genesis.json")["participants"].as_array().unwrap() {
        assert_eq!(participant["credit_limit"], "0.00000");
    }
    let _processes = start_nodes(&workspace);
    let files = workspace.list_files("credit-limits").join(" ");
    let identity = "--genesis genesis.json --key keys/alice.secret.json --as alice";
    workspace.run_command(&format!("transaction sign {identity} {files}"), 0);
    workspace.run_command(
        &format!("transaction submit --genesis genesis.json --receipts out {files}"),
        0,
    );
    workspace.write_trades("trades.csv", &[("a", "50")]);
    let identity = "--genesis genesis.json --key keys/exchange.secret.json --as exchange";
    workspace.run_command(&format!("submit {identity} --receipts out trades.csv"), 0);
}

#[test]
fn setup_commands_refuse_unsafe_requests() {
    let workspace = Workspace::new();
    create_network(&workspace, "");
    workspace.run_command("init --config validator-0.toml", 0);
    let manifest = fs::read_to_string(workspace.resolve_path("manifest.toml")).unwrap();
    workspace.write_file("key.toml", &manifest.replace("validator-1.public", "validator-0.public"));
    workspace.write_file("url.toml", &manifest.replace("http://", ""));
    for (arguments, expected) in [
        ("init --config validator-0.toml", "never overwrites"),
        ("run --config validator-0.toml --fault mute", "development"),
        ("genesis --manifest manifest.toml --output genesis.json", "exists"),
        ("genesis --manifest key.toml --output new.json", "appears twice"),
        ("genesis --manifest url.toml --output new.json", "api_url"),
        (
            "token --genesis genesis.json --key keys/exchange.secret.json --as utility-000",
            "public key",
        ),
    ] {
        let output = workspace.run_command(arguments, 1);
        assert!(output.stderr.contains(expected), "{arguments}: {output:?}");
    }
}

#[test]
fn keygen_keeps_the_secret_private_and_never_overwrites_it() {
    let workspace = Workspace::new();
    workspace.run_command("keygen --role auditor --output audit.v1", 0);
    let secret = workspace.read_json("audit.v1.secret.json");
    let metadata = fs::metadata(workspace.resolve_path("audit.v1.secret.json")).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    let public_text = workspace.read_json("audit.v1.public.json").to_string();
    assert!(!public_text.contains(secret["signing_key"].as_str().unwrap()));
    workspace.run_command("keygen --role auditor --output audit.v1", 1);
    assert_eq!(workspace.read_json("audit.v1.secret.json"), secret);
}
