//! A cycle as a table of who pays whom.

use std::io::Write;

use anyhow::Result;
use hinterland_types::{Amount, Currency, Cycle, Obligation, ObligationReport};

use crate::format_amount;

const HEADER: [&str; 11] = [
    "record",
    "cycle",
    "value_date",
    "currency",
    "net_amount",
    "participant",
    "direction",
    "amount",
    "paid_amount",
    "status",
    "reference",
];

/// Writes one row per obligation, and then the house's. `net_amount` is what the row's party
/// receives, so that column sums to zero.
pub fn write_cycle_csv(
    output: impl Write,
    cycle: &Cycle,
    currency: Currency,
    obligations: &[ObligationReport],
) -> Result<()> {
    let mut writer = csv::Writer::from_writer(output);
    writer.write_record(HEADER)?;
    let mut write_row = |record: &str, net_amount, details: [String; 6]| {
        let common = [
            record.into(),
            cycle.cycle.to_string(),
            cycle.value_date.to_string(),
            currency.to_string(),
            format_amount(net_amount),
        ];
        writer.write_record(common.iter().chain(&details))
    };
    for &ObligationReport { participant, obligation, status, reference } in obligations {
        let Obligation { direction, amount, paid_amount, .. } = obligation;
        let details = [
            participant.to_string(),
            direction.to_string(),
            format_amount(amount),
            format_amount(paid_amount),
            status.to_string(),
            reference.to_string(),
        ];
        write_row("obligation", Amount(-direction.get_cash_change(amount).0), details)?;
    }
    write_row("house", cycle.get_house_amount(), Default::default())?;
    Ok(writer.flush()?)
}
