//! Reads the transactions of an ISO 20022 statement (camt.053) or notification (camt.054).

use anyhow::{Context, Result, bail, ensure};
use hinterland_types::{Amount, DeliveryDay, PaymentDirection};
use roxmltree::Node;

use crate::xml::{find_node, find_text, get_text, list_nodes, parse_amount, parse_document};
use crate::{Iban, format_amount};

/// What banks write in place of a reference that they lack.
const PLACEHOLDERS: [&str; 3] = ["NONREF", "NOTPROVIDED", "NOT PROVIDED"];

/// The subfamilies of `BkTxCd` that mark the bank's own charges, interest and taxes.
const CHARGE_CODES: [&str; 6] = ["CHRG", "FEES", "COMM", "COMT", "INTR", "TAXE"];
/// Those that mark a return or a reversal.
const RETURN_CODES: [&str; 5] = ["RRTN", "ARET", "UPDD", "RPCR", "RCDD"];

/// An entry, or one transaction of an entry that books several.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BankTransaction {
    /// The position of the entry in its file, counted from 1.
    pub entry_number: usize,
    /// The position of the entry's statement or notification in its file.
    pub report_index: usize,
    /// The `AcctSvcrRef` of the transaction, or else of its entry.
    pub bank_reference: Option<String>,
    /// The `AcctSvcrRef` of the entry, if that is not `bank_reference`.
    pub entry_reference: Option<String>,
    /// Whether other transactions of the entry have the same `bank_reference`.
    pub shares_reference: bool,
    /// Whether other transactions have the same `entry_reference`.
    pub shares_entry_reference: bool,
    pub booking_date: Option<DeliveryDay>,
    /// A credit to the house's account is `from_participant`.
    pub direction: PaymentDirection,
    pub amount: Amount,
    pub currency: String,
    pub counterparty: String,
    /// The end-to-end id and the remittance information.
    pub texts: Vec<String>,
    /// Why the transaction is no payment, whatever its texts say.
    pub exclusion: Option<String>,
}

/// Returns the transactions in the order of the file. An error names the entry.
///
/// The file must report on the account `house_iban`. Its entries for other accounts are excluded.
pub fn parse_statement(bytes: &[u8], house_iban: &Iban) -> Result<Vec<BankTransaction>> {
    let text = encoding_rs::UTF_8.decode(bytes).0;
    let document = parse_document(&text)?;
    let reports = Vec::from_iter(document.descendants().filter(|node| {
        let parent_name = node.parent().map_or("", |parent| parent.tag_name().name());
        matches!(
            (parent_name, node.tag_name().name()),
            ("BkToCstmrStmt", "Stmt") | ("BkToCstmrDbtCdtNtfctn", "Ntfctn")
        )
    }));
    ensure!(!reports.is_empty(), "it holds no statement (camt.053) and no notification (camt.054)");
    let (mut transactions, mut other_accounts) = (Vec::new(), Vec::new());
    let mut entry_numbers = 1..;
    for (report_index, &report) in reports.iter().enumerate() {
        let get_line = |node: Node| document.text_pos_at(node.range().start).row;
        let account = find_text(report, &["Acct/Id/IBAN", "Acct/Id/Othr/Id"]);
        let account = account.with_context(|| {
            format!("the statement in line {} has no Acct/Id", get_line(report))
        })?;
        let other_account = Some(account).filter(|account| !house_iban.matches_account(account));
        let (first_index, mut booked_change) = (transactions.len(), 0);
        for (entry, entry_number) in list_nodes(report, "Ntry").into_iter().zip(&mut entry_numbers)
        {
            let parts = parse_entry(entry, (report_index, entry_number), other_account.as_deref())
                .with_context(|| format!("entry {entry_number} in line {}", get_line(entry)))?;
            if find_status(entry).is_some_and(|status| status == "BOOK") {
                booked_change += parts.iter().map(BankTransaction::get_change).sum::<i128>();
            }
            transactions.extend(parts);
        }
        let balance_change = find_balance_change(report)
            .with_context(|| format!("a balance of the statement in line {}", get_line(report)))?;
        if let Some(balance_change) = balance_change.filter(|&change| change != booked_change) {
            let [booked, stated] =
                [booked_change, balance_change].map(|change| format_amount(Amount(change)));
            for transaction in &mut transactions[first_index..] {
                transaction.exclusion.get_or_insert_with(|| {
                    format!("the booked entries of its statement add up to {booked}, and the balances differ by {stated}")
                });
            }
        }
        other_accounts.extend(other_account);
    }
    ensure!(
        other_accounts.len() < reports.len(),
        "it is for the account {:?}, and --house-iban is {}",
        other_accounts[0],
        house_iban.0
    );
    Ok(transactions)
}

/// Returns the closing booked balance less the opening one, unless the statement lacks one or has several.
fn find_balance_change(report: Node) -> Result<Option<i128>> {
    let balances = list_nodes(report, "Bal");
    let find_balance = |code: &str| -> Result<_> {
        let has_code = |&&balance: &&Node| {
            find_text(balance, &["Tp/CdOrPrtry/Cd"]).is_some_and(|text| text == code)
        };
        let [&balance] = Vec::from_iter(balances.iter().filter(has_code))[..] else {
            return Ok(None);
        };
        let (amount, _) = parse_amount(find_node(balance, &["Amt"]).context("it has no Amt")?)?;
        Ok(Some(
            parse_direction(balance)?.context("it has no CdtDbtInd")?.get_cash_change(amount).0,
        ))
    };
    let opening = find_balance("OPBD")?.or(find_balance("PRCD")?);
    Ok(opening.zip(find_balance("CLBD")?).map(|(opening, closing)| closing - opening))
}

fn find_status(entry: Node) -> Option<String> {
    find_text(entry, &["Sts/Cd", "Sts/Prtry", "Sts"])
}

/// Returns why the bank transaction code of an entry or a transaction rules out a payment.
fn find_code_exclusion(node: Node) -> Option<String> {
    let code = find_text(node, &["BkTxCd/Domn/Fmly/SubFmlyCd"])?;
    let is_charge = CHARGE_CODES
        .contains(&&*code)
        .then(|| format!("it is a charge, interest or a tax ({code})"));
    is_charge.or_else(|| {
        RETURN_CODES.contains(&&*code).then(|| format!("it returns an earlier payment ({code})"))
    })
}

fn parse_entry(
    entry: Node,
    (report_index, entry_number): (usize, usize),
    other_account: Option<&str>,
) -> Result<Vec<BankTransaction>> {
    let (amount, currency) = parse_amount(find_node(entry, &["Amt"]).context("it has no Amt")?)?;
    let status = find_status(entry).context("it has no Sts")?;
    let booking_date = find_text(entry, &["BookgDt/Dt", "BookgDt/DtTm"]);
    let booking_date = booking_date.map(|text| text.get(..10).unwrap_or(&text).parse()).transpose();
    let details = list_nodes(entry, "NtryDtls/TxDtls");
    let mut whole = BankTransaction {
        entry_number,
        report_index,
        bank_reference: find_reference(entry, "AcctSvcrRef"),
        entry_reference: None,
        shares_reference: false,
        shares_entry_reference: details.len() > 1,
        booking_date: booking_date.context("BookgDt")?,
        direction: parse_direction(entry)?.context("it has no CdtDbtInd")?,
        amount,
        currency,
        counterparty: String::new(),
        texts: Vec::new(),
        exclusion: if let Some(account) = other_account {
            Some(format!("it is for the account {account}, which is not the house's"))
        } else if status != "BOOK" {
            Some(format!("its status is {status}, not BOOK"))
        } else if matches!(find_text(entry, &["RvslInd"]).as_deref(), Some("true" | "1")) {
            Some("it reverses an earlier entry".into())
        } else {
            find_code_exclusion(entry)
        },
    };
    let parts = details.iter().map(|&detail| parse_part(&whole, detail));
    let parts: Option<Vec<_>> = parts.collect::<Result<_>>()?;
    let get_change = BankTransaction::get_change;
    if details.len() <= 1 {
        // The texts of one transaction say nothing about the rest of a batch.
        let batch_counts = Vec::from_iter(
            list_nodes(entry, "NtryDtls/Btch/NbOfTxs").into_iter().filter_map(get_text),
        );
        if batch_counts.len() > 1
            || batch_counts.iter().any(|count| !matches!(count.parse(), Ok(0 | 1)))
        {
            let (total, count) = (batch_counts.join(" + "), details.len());
            whole
                .exclusion
                .get_or_insert(format!("it books {total} transactions and lists {count}"));
        } else if let Some([part]) = parts.as_deref()
            && get_change(part) != get_change(&whole)
        {
            let (part_amount, total) = (format_amount(part.amount), format_amount(amount));
            whole.exclusion.get_or_insert(format!(
                "its transaction of {part_amount} does not add up to {total}"
            ));
        }
        whole.texts.extend(find_text(entry, &["AddtlNtryInf"]));
        if let Some(&detail) = details.first() {
            whole.add_details(detail);
        }
        return Ok(vec![whole]);
    }
    match parts.filter(|parts| parts.iter().map(get_change).sum::<i128>() == get_change(&whole)) {
        Some(mut parts) => {
            let mut references =
                Vec::from_iter(parts.iter().map(|part| part.bank_reference.clone()));
            references.sort_unstable();
            // Otherwise the entry's reference with a suffix may be that of another transaction.
            let has_own_references = parts.iter().all(|part| part.entry_reference.is_some());
            for part in &mut parts {
                part.entry_reference.take_if(|_| !has_own_references);
                let first = references.partition_point(|other| *other < part.bank_reference);
                part.shares_reference = references.get(first + 1) == Some(&part.bank_reference);
            }
            Ok(parts)
        }
        None => {
            let (count, total) = (details.len(), format_amount(amount));
            whole
                .exclusion
                .get_or_insert(format!("its {count} transactions do not add up to {total}"));
            Ok(vec![whole])
        }
    }
}

/// Returns `None` unless `detail` has an amount in the currency of its entry.
fn parse_part(entry: &BankTransaction, detail: Node) -> Result<Option<BankTransaction>> {
    let amount = find_node(detail, &["Amt", "AmtDtls/TxAmt/Amt", "AmtDtls/InstdAmt/Amt"]);
    let amount = amount.map(parse_amount).transpose()?;
    let Some((amount, _)) = amount.filter(|(_, currency)| *currency == entry.currency) else {
        return Ok(None);
    };
    let mut part = BankTransaction {
        direction: parse_direction(detail)?.unwrap_or(entry.direction),
        amount,
        ..entry.clone()
    };
    part.add_details(detail);
    Ok(Some(part))
}

impl BankTransaction {
    /// Returns the change of the house's bank balance.
    pub(crate) fn get_change(&self) -> i128 {
        self.direction.get_cash_change(self.amount).0
    }

    fn add_details(&mut self, detail: Node) {
        if let Some(own) = find_reference(detail, "Refs/AcctSvcrRef") {
            self.entry_reference =
                self.bank_reference.replace(own.clone()).filter(|other| *other != own);
        }
        let name_paths = match self.direction {
            PaymentDirection::FromParticipant => ["RltdPties/Dbtr/Pty/Nm", "RltdPties/Dbtr/Nm"],
            PaymentDirection::ToParticipant => ["RltdPties/Cdtr/Pty/Nm", "RltdPties/Cdtr/Nm"],
        };
        self.counterparty = find_text(detail, &name_paths).unwrap_or_default();
        // Banks break a long text into several elements, even within a word.
        let lines =
            Vec::from_iter(list_nodes(detail, "RmtInf/Ustrd").into_iter().filter_map(get_text));
        self.texts.extend((!lines.is_empty()).then(|| lines.join(" ")));
        for path in [
            "Refs/EndToEndId",
            "RmtInf/Strd/CdtrRefInf/Ref",
            "RmtInf/Strd/AddtlRmtInf",
            "AddtlTxInf",
        ] {
            self.texts.extend(list_nodes(detail, path).into_iter().filter_map(get_text));
        }
        if find_node(detail, &["RtrInf"]).is_some() {
            self.exclusion.get_or_insert("it returns an earlier payment".into());
        }
        self.exclusion = self.exclusion.take().or_else(|| find_code_exclusion(detail));
    }
}

fn parse_direction(node: Node) -> Result<Option<PaymentDirection>> {
    Ok(match find_text(node, &["CdtDbtInd"]).as_deref() {
        Some("CRDT") => Some(PaymentDirection::FromParticipant),
        Some("DBIT") => Some(PaymentDirection::ToParticipant),
        Some(other) => bail!("CdtDbtInd is {other:?}; expected CRDT or DBIT"),
        None => None,
    })
}

fn find_reference(node: Node, path: &str) -> Option<String> {
    find_text(node, &[path]).filter(|text| !PLACEHOLDERS.contains(&&*text.to_ascii_uppercase()))
}
