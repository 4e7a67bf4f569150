//! A bank that executes the house's orders and the members' transfers, and issues statements.

use std::collections::BTreeMap;

use hinterland_types::Amount;

#[derive(Default)]
pub struct Bank {
    /// What each member has paid less what it has received.
    pub net_payments: BTreeMap<String, i128>,
    unreported_entries: String,
    entry_count: usize,
}

pub fn parse_units(text: &str) -> i128 {
    text.parse::<Amount>().unwrap().0
}

/// Returns the text of the first element `name` in `xml`.
fn get_element<'a>(xml: &'a str, name: &str) -> &'a str {
    let (_, rest) = xml.split_once(&format!("<{name}")).unwrap();
    rest.split(['>', '<']).nth(1).unwrap()
}

impl Bank {
    /// A positive amount is a credit to the house's account.
    pub fn book_entry(&mut self, member: &str, units: i128, reference: &str) {
        self.entry_count += 1;
        *self.net_payments.entry(member.into()).or_default() += units;
        let indicator = if units > 0 { "CRDT" } else { "DBIT" };
        self.unreported_entries += &format!(
            "<Ntry><Amt Ccy=\"EUR\">{}</Amt><CdtDbtInd>{indicator}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>\
             <AcctSvcrRef>E{}</AcctSvcrRef><NtryDtls><TxDtls><RmtInf><Ustrd>{reference}</Ustrd></RmtInf>\
             </TxDtls></NtryDtls></Ntry>",
            Amount(units.abs()),
            self.entry_count
        );
    }

    /// The account holders have the names of the members.
    pub fn execute_order(&mut self, order: &str) {
        for transfer in order.split("<CdtTrfTxInf>").skip(1) {
            let units = parse_units(get_element(transfer, "InstdAmt"));
            self.book_entry(get_element(transfer, "Nm"), -units, get_element(transfer, "Ustrd"));
        }
    }

    pub fn issue_statement(&mut self) -> String {
        let entries = std::mem::take(&mut self.unreported_entries);
        format!(
            "<Document><BkToCstmrStmt><Stmt><Acct><Id><IBAN>DE89370400440532013000</IBAN></Id></Acct>{entries}</Stmt></BkToCstmrStmt></Document>"
        )
    }
}
