//! Builds the largest state of the default parameters, and prints the slowest block of each action and of
//! each boundary of time:
//! `cargo run --release -p hinterland-ledger --example largest_state [MEMBER_COUNT] [ZONE_COUNT] [RULES_VERSION]`.
//!
//! The default state has 106 million positions. Admissions then raise its members to the limit of 10,000.
//! `100 1000` has 134 million, in as many zones as a chain can have. `MEMBER_COUNT` is even and at least 100.
//! The state is built under rules version 4, and the other cases run under `RULES_VERSION`.

mod driver;
mod state;

use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;

use crate::driver::{Driver, get_zone_name};
use crate::state::{CURRENT_HOUR, LARGEST_MEMBER, LAST_HOUR, create_cycle};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The operators' transactions that one block may hold.
const ACTION_COUNT: u16 = 100;
/// Enough blocks to complete the work that an earlier block has left.
const FOLLOWING_BLOCK_COUNT: usize = 300;
const HOUSE_ACCOUNT: &str = "fund";

fn create_key(purpose: &str, index: u16) -> PublicKey {
    SigningKey::from(Hash::of_value(purpose, &index)).public_key()
}

fn measure_actions(driver: &mut Driver, name: &str, create_action: impl Fn(u16) -> AdminAction) {
    let actions = (0..ACTION_COUNT).map(create_action);
    driver
        .measure_case(&format!("{ACTION_COUNT} × {name}"), |driver| driver.apply_actions(actions));
}

fn apply_in_blocks(driver: &mut Driver, actions: Vec<AdminAction>) {
    actions.chunks(ACTION_COUNT.into()).for_each(|actions| driver.apply_actions(actions.to_vec()));
}

fn measure_members(driver: &mut Driver) {
    let credit_limit = MAX_CREDIT_LIMIT;
    let participant = parse_name(HOUSE_ACCOUNT);
    let public_key = create_key(HOUSE_ACCOUNT, 0);
    driver.measure_case("open_house_account", |driver| {
        driver.apply_actions([AdminAction::OpenHouseAccount {
            participant,
            public_key,
            credit_limit,
        }]);
    });
    measure_actions(driver, "admit_participant", |index| AdminAction::AdmitParticipant {
        participant: parse_name(&format!("member-{index}")),
        public_key: create_key("member", index),
        credit_limit,
    });
    measure_actions(driver, "set_credit_limit", |index| AdminAction::SetCreditLimit {
        participant: get_utility_name(index),
        credit_limit,
    });
    measure_actions(driver, "suspend_participant", |index| AdminAction::SuspendParticipant {
        participant: get_utility_name(index),
    });
    measure_actions(driver, "reinstate_participant", |index| AdminAction::ReinstateParticipant {
        participant: get_utility_name(index),
    });
    let member_count = driver.member_count;
    let list_agents = |offset| {
        (0..member_count).map(move |i| [i, (i + offset) % member_count].map(get_utility_name))
    };
    driver.measure_case("revoke_agent or authorise_agent by every member", |driver| {
        for offset in 1..=5 {
            driver.apply_actions(
                list_agents(offset)
                    .map(|[participant, agent]| AdminAction::RevokeAgent { participant, agent }),
            );
            driver
                .apply_actions(list_agents(99).map(|[participant, agent]| {
                    AdminAction::AuthoriseAgent { participant, agent }
                }));
        }
    });
}

fn measure_settings(driver: &mut Driver) {
    let get_auditor = |index| parse_name(&format!("auditor-{index}"));
    driver.measure_case("add_zone and add_auditor, up to 1,000 of each", |driver| {
        let zones = (driver.count_zones() as u16..1_000)
            .map(|index| AdminAction::AddZone { zone: get_zone_name(index) });
        let auditors = (1..1_000).map(|index| AdminAction::AddAuditor {
            auditor: get_auditor(index),
            public_key: create_key("auditor", index),
        });
        apply_in_blocks(driver, zones.chain(auditors).collect());
    });
    measure_actions(driver, "suspend_zone", |index| AdminAction::SuspendZone {
        zone: get_zone_name(index),
    });
    measure_actions(driver, "reinstate_zone", |index| AdminAction::ReinstateZone {
        zone: get_zone_name(index),
    });
    measure_actions(driver, "remove_auditor", |index| AdminAction::RemoveAuditor {
        auditor: get_auditor(index + 1),
    });
    measure_actions(driver, "set_pending_quota", |index| AdminAction::SetPendingQuota {
        pending_quota: 500_099 - u32::from(index),
    });
    let first_delivery = driver.create_trade([0, 1], 0, CURRENT_HOUR + 1).delivery_start;
    measure_actions(driver, "extend_gate", |index| {
        let closes_at = DateTime(Timestamp(first_delivery.start().0 - 1_000 * u64::from(index)));
        AdminAction::ExtendGate(GateExtension { first_delivery, closes_at })
    });
}

fn measure_payments(driver: &mut Driver) {
    let (direction, member_count) = (PaymentDirection::FromParticipant, driver.member_count);
    let get_reference = |number: usize| format!("BANK-{number}").parse().unwrap();
    let get_payer = |number: usize| get_utility_name((number % usize::from(member_count)) as u16);
    let create_row = |number| {
        let terms = PaymentTerms { participant: get_payer(number), direction, amount: CENT };
        PaymentRow::new(terms, get_reference(number), None)
    };
    driver.measure_case("record_payments with 2,000 rows, up to 500,000 payments", |driver| {
        for first in (0..500_000).step_by(2 * MAX_ROW_COUNT) {
            driver.apply_actions([first, first + MAX_ROW_COUNT].map(|first| {
                AdminAction::RecordPayments {
                    payments: (first..first + MAX_ROW_COUNT).map(create_row).collect(),
                }
            }));
        }
    });
    measure_actions(driver, "reverse_payment", |index| {
        let PaymentRow { participant, amount, reference, .. } = create_row(index.into());
        AdminAction::ReversePayment { participant, direction, amount, reference }
    });
    let create_transfer = |participant, amount| TransferRow { participant, amount, cycle: None };
    let payer_count = usize::from(member_count).min(MAX_ROW_COUNT - 1);
    let mut entries =
        Vec::from_iter((0..payer_count).map(|n| create_transfer(get_payer(n), Amount(-1))));
    entries.push(create_transfer(parse_name(HOUSE_ACCOUNT), Amount(payer_count as i128)));
    driver.measure_case("post_entries with 2,000 rows", |driver| {
        driver.apply_actions([0, 1].map(|number| AdminAction::PostEntries {
            reference: get_reference(number),
            entries: entries.clone(),
        }));
    });
    driver.measure_case("close_cycle", |driver| driver.apply_actions([create_cycle("last")]));
}

fn measure_exposure(driver: &mut Driver) {
    let zones = driver.fixture.chain.genesis().zones.clone();
    for (name, price) in [("first", 5_000), ("new", 6_000)] {
        let prices = zones.iter().map(|&zone| RiskPrice { zone, risk_price: Price(price) });
        driver.measure_case(&format!("set_risk_price: a {name} price in each zone"), |driver| {
            apply_in_blocks(driver, prices.map(AdminAction::SetRiskPrice).collect());
        });
    }
    measure_actions(driver, "set_collateral", |index| AdminAction::SetCollateral {
        participant: get_utility_name(index),
        collateral: CENT,
    });
}

fn measure_bookings(driver: &mut Driver) {
    let create_trade = |index| driver.create_trade([index, index ^ 1], 0, LAST_HOUR);
    let trades = Vec::from_iter((0..ACTION_COUNT).map(create_trade));
    let header = driver.settle_trades(&trades).block.header().clone();
    let first_leaf_index = header.leaf_count - u32::from(ACTION_COUNT);
    measure_actions(driver, "cancel_trade with a replacement", |index| {
        let trade = Box::new(trades[usize::from(index)].clone());
        let replacement = Trade { trade_id: "replacement".parse().unwrap(), ..*trade.clone() };
        AdminAction::CancelTrade {
            trade,
            location: ResultLocation {
                height: header.height,
                leaf_index: first_leaf_index + u32::from(index),
            },
            restore_epoch: Epoch(0),
            replacement: Some(replacement.into()),
        }
    });
    let (participant, buyer) = (get_utility_name(3), parse_name(HOUSE_ACCOUNT));
    driver.apply_actions([AdminAction::SuspendParticipant { participant }]);
    let close_outs = [0, 1].map(|zone| {
        let create_trade =
            |n| Trade { buyer, ..driver.create_trade([0, 3], zone, LAST_HOUR - n % 160) };
        let trades = (0..MAX_ROW_COUNT as u32).map(create_trade).collect();
        AdminAction::CloseOut { participant, confirmed_by: None, trades }
    });
    driver.measure_case("close_out with 2,000 trades", |driver| driver.apply_actions(close_outs));
    driver.apply_actions([AdminAction::ReinstateParticipant { participant }]);
}

fn measure_rotations(driver: &mut Driver) {
    driver.measure_case(
        "100 × rotate_key, with 500,000 corrected confirmations, and the following blocks",
        |driver| {
            driver.apply_actions((LARGEST_MEMBER..ACTION_COUNT).map(|index| {
                AdminAction::RotateKey {
                    participant: get_utility_name(index),
                    public_key: create_key("rotation", index),
                }
            }));
            driver.append_empty_blocks(FOLLOWING_BLOCK_COUNT);
        },
    );
}

/// Measures the first block after `quarter_hour_count` further boundaries, and the following blocks.
fn measure_boundary(driver: &mut Driver, name: &str, quarter_hour_count: u64) {
    driver.skip_quarter_hours(quarter_hour_count);
    driver.measure_case(name, |driver| driver.append_empty_blocks(FOLLOWING_BLOCK_COUNT));
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse::<u16>().unwrap());
    let member_count = arguments.next().unwrap_or(9_898);
    let zone_count = arguments.next().unwrap_or(8);
    let rules_version = arguments.next().map(|n| RulesVersion::from_number(n.into()).unwrap());
    let driver = &mut Driver::new(member_count, zone_count);
    driver.fill_accounts();
    driver.measure_case("an empty block", |driver| driver.append_empty_blocks(10));
    driver.measure_case("5,000 confirmations, until the pool is full", Driver::fill_pool);
    driver.measure_case("6,000 confirmations, until the shares are full", Driver::fill_shares);
    driver.skip_quarter_hours(1);
    driver.measure_case("the first block of the rules version, after a restart", |driver| {
        driver.activate_version(rules_version.unwrap_or(RulesVersion::LATEST));
    });
    measure_members(driver);
    measure_settings(driver);
    measure_payments(driver);
    measure_exposure(driver);
    measure_bookings(driver);
    measure_boundary(driver, "the start of a quarter-hour", 1);
    measure_boundary(driver, "the expiry of every member's oldest positions", 2);
    measure_boundary(driver, "the end of every member's first delivery", 1);
    driver.measure_case("a trade of every member, until each has 255 recent changes", |driver| {
        (0..255).for_each(|_| driver.settle_rounds(1));
    });
    driver.measure_case(
        "a trade that makes every member due for a merge, and the following blocks",
        |driver| {
            driver.settle_rounds(1);
            driver.append_empty_blocks(FOLLOWING_BLOCK_COUNT);
        },
    );
    driver.measure_case("5,000 trades in random zones and hours", |driver| {
        (0..30).for_each(|_| driver.settle_rounds(10_000 / usize::from(driver.member_count)));
    });
    measure_rotations(driver);
    measure_boundary(driver, "an outage of 45 min", 3);
    measure_boundary(driver, "an outage of 1 day", 96);
    measure_boundary(
        driver,
        "an outage of 30 days, after which all positions, confirmations and tombstones expire",
        30 * 96,
    );
}
