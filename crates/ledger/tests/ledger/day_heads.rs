//! The hash chains per participant and delivery day. `model` checks their byte format.

use hinterland_ledger::Finalization;
use hinterland_types::testing::{FixtureConfig, get_utility_name};
use hinterland_types::*;

use crate::administration::create_admission;
use crate::harness::{AGENT, Harness, QUARTER_HOUR, get_signer_name};
use crate::snapshots::{export_snapshot, import_snapshot};

const DAY: u64 = 96 * QUARTER_HOUR;

type Row = (Height, Timestamp, Trade);

fn compute_heads(rows: &[Row]) -> Vec<DayHead> {
    let mut builder = HeadBuilder::default();
    for (height, timestamp, trade) in rows {
        builder.add_settlement(*height, *timestamp, trade);
    }
    builder.finish()
}

/// Settles one trade between utilities 0 and 1 for each of `day_offsets` after the day of `slot`.
fn settle_trades(
    harness: &mut Harness,
    slot: u64,
    day_offsets: &[u32],
) -> (Finalization, Vec<Row>) {
    let timestamp = harness.fixture.chain.get_slot_start(Slot(slot));
    let mut trades = harness.create_trades(&format!("{slot}-"), day_offsets.len());
    for (trade, offset) in trades.iter_mut().zip(day_offsets) {
        trade.delivery_start = QuarterHour(QuarterHour::containing(timestamp).0 + 96 * offset);
    }
    let finalization = harness.append_block(slot, &harness.sign_batches(AGENT, slot, &trades));
    assert_eq!(finalization.tree.results().outcomes, vec![Outcome::Settled; trades.len()]);
    let height = finalization.block.header().height;
    (finalization, trades.into_iter().map(|trade| (height, timestamp, trade)).collect())
}

/// Settles trades for 22 delivery days, which need several buckets.
fn settle_many_days(harness: &mut Harness) -> (Finalization, Vec<Row>) {
    let mut rows = Vec::new();
    for day in 0..20 {
        rows.extend(settle_trades(harness, 1 + day * DAY, &[2, 1, 2, 3]).1);
    }
    (harness.append_block(400 * DAY, &[]), rows)
}

#[test]
fn rows_reproduce_the_heads_and_no_altered_rows_do() {
    let (latest, rows) = settle_many_days(&mut Harness::default());
    let heads = latest.view.prove_heads(get_utility_name(0)).unwrap().heads;
    assert_eq!((heads.len(), &heads), (22, &compute_heads(&rows)));
    let alterations: [fn(&mut Vec<Row>); 6] = [
        |rows| drop(rows.remove(6)),
        |rows| rows.insert(6, rows[6].clone()),
        |rows| rows.swap(4, 6),
        |rows| rows[6].0.0 += 1,
        |rows| rows[5].1.0 += 1,
        |rows| rows[6].2.price_per_mwh.0 += 1,
    ];
    for (index, alter_rows) in alterations.iter().enumerate() {
        let mut altered = rows.clone();
        alter_rows(&mut altered);
        assert_ne!(compute_heads(&altered), heads, "alteration {index}");
    }
}

#[test]
fn proof_shows_exactly_the_heads_of_its_participant() {
    let (Finalization { view, block, .. }, _) = settle_many_days(&mut Harness::default());
    let participant = get_utility_name(1);
    let proof = view.prove_heads(participant).unwrap();
    assert_eq!(proof.verify(block.header(), participant), Ok(()));
    assert!(proof.verify(block.header(), get_utility_name(0)).is_err());
    let alterations: [fn(&mut HeadsProof); 8] = [
        |proof| proof.heads.clear(),
        |proof| proof.heads.truncate(21),
        |proof| proof.heads.swap(0, 21),
        |proof| proof.heads[21] = proof.heads[0],
        |proof| proof.heads[3].event_count -= 1,
        |proof| proof.heads[3].last_height.0 -= 1,
        |proof| proof.coverage.first_height.0 += 1,
        |proof| proof.coverage.first_complete_day.0 += 1,
    ];
    for (index, alter_proof) in alterations.iter().enumerate() {
        let mut altered = proof.clone();
        alter_proof(&mut altered);
        assert!(altered.verify(block.header(), participant).is_err(), "alteration {index}");
    }
}

#[test]
fn agent_idle_and_newly_admitted_participants_have_provably_no_heads() {
    let mut harness = Harness::default();
    settle_trades(&mut harness, 1, &[1]);
    let latest = harness.append_block(2, &harness.wrap_actions(2, &[create_admission(9, 9)]));
    for participant in [AGENT, 2, 9].map(get_signer_name) {
        let proof = latest.view.prove_heads(participant).unwrap();
        assert_eq!(proof.verify(latest.block.header(), participant), Ok(()));
        assert_eq!(proof.heads, []);
        let coverage = HeadCoverage { first_height: Height(1), first_complete_day: DeliveryDay(0) };
        assert_eq!(proof.coverage, coverage);
    }
    assert_eq!(latest.view.prove_heads(get_utility_name(10)), None);
}

#[test]
fn each_change_renews_a_salt_that_no_other_leaf_has() {
    let mut harness = Harness::default();
    let mut salts = Vec::new();
    for slot in [1, 2] {
        let view = settle_trades(&mut harness, slot, &[1]).0.view;
        for participant in [0, 1].map(get_utility_name) {
            salts.push(view.prove_heads(participant).unwrap().salt.0);
            salts.push(view.prove_account(participant).unwrap().1.salt.0);
        }
    }
    assert_eq!(std::collections::BTreeSet::from_iter(salts).len(), 8);
}

#[test]
fn heads_of_an_upgraded_chain_are_complete_after_the_last_day_with_an_earlier_trade() {
    for version in [RulesVersion::V1, RulesVersion::V2, RulesVersion::V3] {
        let mut harness = Harness::default();
        let participant = get_utility_name(0);
        harness.producer.set_build_version(version);
        let (old, old_rows) = settle_trades(&mut harness, 1, &[3, 1]);
        assert_eq!(old.view.prove_heads(participant), None);
        harness.producer.set_build_version(RulesVersion::LATEST);
        let (latest, rows) = settle_trades(&mut harness, 2, &[3, 4]);
        let proof = latest.view.prove_heads(participant).unwrap();
        assert_eq!(proof.verify(latest.block.header(), participant), Ok(()));
        let last_old_day = DeliveryDay::containing(old_rows[0].2.delivery_start);
        let first_complete_day = DeliveryDay(last_old_day.0 + 1);
        assert_eq!(proof.coverage, HeadCoverage { first_height: Height(2), first_complete_day });
        assert_eq!(proof.heads, compute_heads(&rows));
    }
}

#[test]
fn imported_ledger_extends_the_heads() {
    let mut harness = Harness::default();
    let (Finalization { view, block, .. }, _) = settle_many_days(&mut harness);
    let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    let mut ledger = import_snapshot(&harness, block.header(), &snapshot).unwrap();
    let (next, _) = settle_trades(&mut harness, 400 * DAY + 1, &[1]);
    assert_eq!(ledger.replay_block(&next.block), Ok(()));
}

#[test]
fn day_is_written_as_its_utc_date() {
    let day = DeliveryDay::containing("2030-02-01T00:45:00+01:00".parse().unwrap());
    assert_eq!((day.to_string(), "2030-01-31".parse()), ("2030-01-31".to_owned(), Ok(day)));
    for text in ["1969-12-31", "2030-02-30", "2030-01-31T00:00:00Z", ""] {
        assert!(text.parse::<DeliveryDay>().is_err(), "{text:?}");
    }
}

#[test]
fn heads_of_several_chunks_survive_an_import() {
    let parameters = Parameters { delivery_horizon_days: 366, ..Parameters::default() };
    let config = FixtureConfig { participant_count: 60, parameters, ..Default::default() };
    let mut harness = Harness::from_config(&config);
    for (slot, buyer) in (1..).zip((0..60).step_by(2)) {
        let create_trade = |day: u32| {
            let trade = harness.fixture.create_trade(&day.to_string(), buyer, buyer + 1);
            Trade { delivery_start: QuarterHour(trade.delivery_start.0 + 96 * day), ..trade }
        };
        let trades = Vec::from_iter((0..360).map(create_trade));
        harness.append_block(slot, &harness.sign_batches(AGENT, slot, &trades));
    }
    let Finalization { view, block, .. } = harness.append_block(31, &[]);
    let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    let head_length = encode(&view.prove_heads(get_utility_name(0)).unwrap().heads[0]).len();
    assert!(snapshot.iter().all(|chunk| chunk.len() < 60 * 360 * head_length));
    let imported = import_snapshot(&harness, block.header(), &snapshot).unwrap().get_view();
    for participant in (0..60).map(get_utility_name) {
        let proof = imported.prove_heads(participant).unwrap();
        assert_eq!((proof.heads.len(), proof.verify(block.header(), participant)), (360, Ok(())));
    }
}
