//! Finds the hosts and regions whose loss would stop the chain.

use std::collections::BTreeMap;

use hinterland_types::{Role, compute_fault_threshold};

use super::inventory::Placement;

pub(super) fn list_warnings(placements: &[Placement]) -> Vec<String> {
    let mut domains = BTreeMap::<String, Vec<Role>>::new();
    for Placement { node, host, .. } in placements {
        domains.entry(format!("host {}", host.name)).or_default().push(node.role);
        let region = host.region.as_deref().unwrap_or("(unnamed)");
        domains.entry(format!("region {region}")).or_default().push(node.role);
    }
    let count_nodes = |role| placements.iter().filter(|p| p.node.role == role).count();
    let validator_count = count_nodes(Role::Validator);
    let quorum = validator_count - compute_fault_threshold(validator_count);
    let mut warnings = Vec::new();
    for (domain, roles) in domains {
        let count_remaining =
            |role| count_nodes(role) - roles.iter().filter(|&&other| other == role).count();
        let remaining_count = count_remaining(Role::Validator);
        if remaining_count < quorum {
            warnings.push(format!(
                "losing {domain} leaves {remaining_count} of {validator_count} validators; \
                 the quorum is {quorum}"
            ));
        }
        if count_remaining(Role::Producer) == 0 {
            warnings.push(format!("losing {domain} leaves no producer"));
        }
    }
    warnings
}
