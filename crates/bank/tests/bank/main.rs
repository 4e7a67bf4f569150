mod payouts;
mod screening;
mod statements;
mod tables;

use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;

const CHAIN_ID: ChainId = ChainId([0xab; 32]);

fn parse_amount(text: &str) -> Amount {
    text.parse().unwrap()
}

fn create_cycle() -> Cycle {
    Cycle {
        cycle: parse_name("monday"),
        cycle_number: 1,
        value_date: "2030-02-01".parse().unwrap(),
        height: Height(9),
        block_time: "2030-01-31T17:00:00Z".parse().unwrap(),
        obligation_count: 3,
        total_from_participants: parse_amount("30.51"),
        total_to_participants: parse_amount("30.50"),
        salt: Salt::ZERO,
        lines_digest: Hash::ZERO,
    }
}

fn get_reference(participant_index: u16) -> ObligationReference {
    let participant = (participant_index.into(), get_utility_name(participant_index));
    ObligationReference::new(CHAIN_ID, (1, parse_name("monday")), participant)
}
