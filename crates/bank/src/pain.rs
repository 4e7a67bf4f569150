//! A cycle's payouts as an ISO 20022 credit transfer initiation, pain.001.001.09.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::{Result, ensure};
use hinterland_types::{
    Amount, Currency, Cycle, DeliveryDay, Name, ObligationReport, ObligationStatus,
    PaymentDirection,
};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};

use crate::{BankAccount, format_amount};

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:pain.001.001.09";
/// 999,999,999.99, the limit of a SEPA credit transfer.
const MAX_SEPA_AMOUNT: Amount = Amount(99_999_999_999_000);
const MAX_ID_LENGTH: usize = 35;

pub struct PayoutOrder<'a> {
    /// Banks refuse a second order with the same id.
    pub message_id: &'a str,
    pub cycle: &'a Cycle,
    pub currency: Currency,
    pub execution_date: DeliveryDay,
    pub house: &'a BankAccount,
    pub accounts: &'a BTreeMap<Name, BankAccount>,
}

/// Writes a transfer of the unpaid amount of each payout among `obligations`, and returns their number
/// and their total. After an error in the arguments, it has written nothing.
pub fn write_payout_order(
    mut output: impl Write,
    order: &PayoutOrder,
    obligations: &[ObligationReport],
) -> Result<(usize, Amount)> {
    let payouts = Vec::from_iter(obligations.iter().filter(|report| {
        report.obligation.direction == PaymentDirection::ToParticipant
            && report.status != ObligationStatus::Paid
    }));
    order.check_payouts(&payouts)?;
    let total = Amount(payouts.iter().map(|report| report.obligation.get_unpaid_amount().0).sum());
    let write_totals = |writer: &mut Writer<_>| {
        write_text(writer, "NbOfTxs", &payouts.len().to_string())?;
        write_text(writer, "CtrlSum", &format_amount(total))
    };
    let mut writer = Writer::new_with_indent(&mut output, ' ', 2);
    writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
    writer.create_element("Document").with_attribute(("xmlns", NAMESPACE)).write_inner_content(
        |writer| {
            write_parent(writer, "CstmrCdtTrfInitn", |writer| {
                write_parent(writer, "GrpHdr", |writer| {
                    write_text(writer, "MsgId", order.message_id)?;
                    write_text(writer, "CreDtTm", &order.cycle.block_time.to_string())?;
                    write_totals(writer)?;
                    write_text(writer, "InitgPty/Nm", &order.house.holder.0)
                })?;
                write_parent(writer, "PmtInf", |writer| {
                    write_text(writer, "PmtInfId", order.message_id)?;
                    write_text(writer, "PmtMtd", "TRF")?;
                    // Each payout then has its own entry in the statement.
                    write_text(writer, "BtchBookg", "false")?;
                    write_totals(writer)?;
                    order.write_debtor(writer)?;
                    payouts.iter().try_for_each(|payout| order.write_transfer(writer, payout))
                })
            })
        },
    )?;
    writeln!(output)?;
    output.flush()?;
    Ok((payouts.len(), total))
}

impl PayoutOrder<'_> {
    fn is_sepa(&self) -> bool {
        self.currency.to_string() == "EUR"
    }

    fn check_payouts(&self, payouts: &[&ObligationReport]) -> Result<()> {
        let Self { message_id, cycle, .. } = self;
        ensure!(
            (1..=MAX_ID_LENGTH).contains(&message_id.len())
                && message_id.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-'),
            "message_id {message_id:?} must have 1 to {MAX_ID_LENGTH} letters, digits and hyphens"
        );
        ensure!(!payouts.is_empty(), "cycle {} has no unpaid payout", cycle.cycle);
        let participants = payouts.iter().map(|report| &report.participant);
        let unknown = Vec::from_iter(
            participants.filter(|name| !self.accounts.contains_key(name)).map(Name::as_str),
        );
        ensure!(unknown.is_empty(), "the bank details have no row for {}", unknown.join(", "));
        for ObligationReport { participant, obligation, .. } in payouts {
            let amount = obligation.get_unpaid_amount();
            ensure!(
                amount <= MAX_SEPA_AMOUNT || !self.is_sepa(),
                "the payout of {} to {participant} exceeds the SEPA limit; exclude it, and pay it separately",
                format_amount(amount)
            );
        }
        Ok(())
    }

    fn write_debtor<W: Write>(&self, writer: &mut Writer<W>) -> io::Result<()> {
        if self.is_sepa() {
            write_text(writer, "PmtTpInf/SvcLvl/Cd", "SEPA")?;
        }
        write_text(writer, "ReqdExctnDt/Dt", &self.execution_date.to_string())?;
        write_text(writer, "Dbtr/Nm", &self.house.holder.0)?;
        write_text(writer, "DbtrAcct/Id/IBAN", &self.house.iban.0)?;
        match &self.house.bic {
            Some(bic) => write_text(writer, "DbtrAgt/FinInstnId/BICFI", &bic.0)?,
            None => write_text(writer, "DbtrAgt/FinInstnId/Othr/Id", "NOTPROVIDED")?,
        }
        write_text(writer, "ChrgBr", "SLEV")
    }

    fn write_transfer<W: Write>(
        &self,
        writer: &mut Writer<W>,
        payout: &ObligationReport,
    ) -> io::Result<()> {
        let BankAccount { holder, iban, bic } = &self.accounts[&payout.participant];
        let reference = payout.reference.to_string();
        write_parent(writer, "CdtTrfTxInf", |writer| {
            write_text(writer, "PmtId/EndToEndId", &reference)?;
            write_parent(writer, "Amt", |writer| {
                let amount = format_amount(payout.obligation.get_unpaid_amount());
                let currency = self.currency.to_string();
                let element =
                    writer.create_element("InstdAmt").with_attribute(("Ccy", currency.as_str()));
                element.write_text_content(BytesText::new(&amount)).map(drop)
            })?;
            bic.iter()
                .try_for_each(|bic| write_text(writer, "CdtrAgt/FinInstnId/BICFI", &bic.0))?;
            write_text(writer, "Cdtr/Nm", &holder.0)?;
            write_text(writer, "CdtrAcct/Id/IBAN", &iban.0)?;
            write_text(writer, "RmtInf/Ustrd", &reference)
        })
    }
}

fn write_parent<W: Write>(
    writer: &mut Writer<W>,
    name: &str,
    write_children: impl FnOnce(&mut Writer<W>) -> io::Result<()>,
) -> io::Result<()> {
    writer.create_element(name).write_inner_content(write_children).map(drop)
}

/// Writes `text` in the nested elements of `path`, such as `Dbtr/Nm`.
fn write_text<W: Write>(writer: &mut Writer<W>, path: &str, text: &str) -> io::Result<()> {
    match path.split_once('/') {
        Some((name, rest)) => write_parent(writer, name, |writer| write_text(writer, rest, text)),
        None => writer.create_element(path).write_text_content(BytesText::new(text)).map(drop),
    }
}
