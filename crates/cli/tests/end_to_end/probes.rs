//! Reads from one node of a workspace's devnet.

use hinterland_api_types::{Problem, ProblemKind};
use serde_json::Value;

use crate::harness::{Workspace, wait_for_value};

impl Workspace {
    /// Returns the HTTP status and the body, unless the node is down.
    pub fn send_read(&self, node: &str, path: &str) -> Option<(u16, Value)> {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let request = ureq::Agent::from(config.build()).get(self.get_node(node).api_url + path);
        let token = format!("Bearer {}", self.open_devnet().auditor_token());
        let mut response = request.header("Authorization", token).call().ok()?;
        let body = serde_json::from_reader(response.body_mut().as_reader()).ok()?;
        Some((response.status().as_u16(), body))
    }

    /// Returns the body, whatever the status.
    pub fn read_body(&self, node: &str, path: &str) -> Option<Value> {
        Some(self.send_read(node, path)?.1)
    }

    pub fn read_gauge(&self, node: &str, series: &str) -> Option<f64> {
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        let mut response = agent.get(self.get_node(node).api_url + "/metrics").call().ok()?;
        let text = response.body_mut().read_to_string().ok()?;
        let prefix = format!("hinterland_{series} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    pub fn list_problems(&self, node: &str) -> Option<Vec<Problem>> {
        serde_json::from_value(self.read_body(node, "/v1/diagnosis")?["problems"].take()).ok()
    }

    /// Waits until `node` reports a problem of `kind` that names exactly `expected_nodes`.
    #[track_caller]
    pub fn wait_for_problem(
        &self,
        node: &str,
        kind: ProblemKind,
        expected_nodes: &[&str],
    ) -> Problem {
        let is_expected = |problem: &Problem| {
            let names: Vec<_> = problem.nodes.iter().map(ToString::to_string).collect();
            problem.kind == kind && names == expected_nodes
        };
        wait_for_value(&format!("{kind} of {expected_nodes:?} on {node}"), || {
            self.list_problems(node)?.into_iter().find(is_expected)
        })
    }

    /// Waits until `node` reports on the validators and finds no problem. The machine's own disk
    /// may be nearly full.
    #[track_caller]
    pub fn wait_for_health(&self, node: &str) {
        wait_for_value(&format!("a diagnosis of {node} without a problem"), || {
            self.read_body(node, "/v1/diagnosis")?["available_validator_count"].as_u64()?;
            let problems = self.list_problems(node)?;
            problems.iter().all(|problem| problem.kind == ProblemKind::DiskNearlyFull).then_some(())
        });
    }
}
