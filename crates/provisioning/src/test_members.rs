//! The generated members of a devnet or of a test deployment.

use anyhow::Result;
use hinterland_types::{Amount, Name};
use rayon::prelude::*;

use crate::layout::Layout;
use crate::manifest::{AuditorEntry, Manifest, ParticipantEntry};

/// The participant that every other participant of a devnet has authorised as its agent.
pub const AGENT_NAME: &str = "exchange";
/// The auditor of a devnet.
pub const AUDITOR_NAME: &str = "auditor";
const ZONE_COUNT: usize = 8;
const OPERATOR_COUNT: usize = 3;
const OPERATOR_THRESHOLD: u32 = 2;

pub fn get_default_credit_limit() -> Amount {
    "1000000000".parse().expect("the literal is an amount")
}

impl Manifest {
    /// Sets the zones, the participants, the auditor and the operators of a test network, and
    /// generates their keys.
    pub fn generate_members(
        &mut self,
        layout: &Layout,
        participant_count: u16,
        credit_limit: Amount,
    ) -> Result<()> {
        let (agent, auditor): (Name, Name) = (AGENT_NAME.parse()?, AUDITOR_NAME.parse()?);
        let generate_member = |name: Name| {
            let key_files = layout.get_key_files(name);
            key_files.generate_member_key().map(|()| key_files.public_file)
        };
        let generate_participant = |name: Name| -> Result<ParticipantEntry> {
            let agents = if name == agent { vec![] } else { vec![agent] };
            let public_key_file = generate_member(name)?;
            Ok(ParticipantEntry { name, public_key_file, credit_limit, agents })
        };
        let utilities = (0..participant_count).map(|index| format!("utility-{index:03}"));
        let mut names = utilities.map(|name| name.parse()).collect::<Result<Vec<Name>, _>>()?;
        names.push(agent);
        let zones = (0..ZONE_COUNT).map(|index| format!("zone-{index}").parse());
        self.zones = zones.collect::<Result<_, _>>()?;
        self.participants =
            names.into_par_iter().map(generate_participant).collect::<Result<_>>()?;
        self.auditors =
            vec![AuditorEntry { name: auditor, public_key_file: generate_member(auditor)? }];
        for index in 0..OPERATOR_COUNT {
            let name = format!("operator-{index}").parse()?;
            self.operators.push(AuditorEntry { name, public_key_file: generate_member(name)? });
        }
        self.operator_threshold = OPERATOR_THRESHOLD;
        Ok(())
    }
}
