//! Turns bank transactions into payments of obligations.
//!
//! The result depends on no obligation's status, so the same entry always gives the same references.
//! [`crate::PaymentScreen`] then compares the payments with the books.

use std::collections::{HashMap, HashSet};

use hinterland_types::{
    AdminAction, ChainId, Currency, Cycle, MAX_ACTION_BYTES, MAX_ROW_COUNT, Name,
    ObligationReference, PaymentRow, encode, normalize_payment_reference,
};

use crate::{BankTransaction, format_amount};

/// A transaction with the payment that it describes.
#[derive(Debug)]
pub struct MatchedTransaction {
    pub transaction: BankTransaction,
    pub row: PaymentRow,
}

/// A transaction that pays no obligation. Its `bank_reference` is unique within its entry.
#[derive(Debug)]
pub struct UnmatchedTransaction {
    pub transaction: Box<BankTransaction>,
    pub reason: String,
}

/// What the references of a chain's obligations denote.
pub struct ObligationIndex<'a> {
    pub chain_id: ChainId,
    pub currency: Currency,
    /// In order of admission.
    pub participants: &'a [Name],
    /// Ordered by `cycle_number`.
    pub cycles: &'a [Cycle],
}

impl ObligationIndex<'_> {
    /// Returns the payment of each of one file's `transactions`, or else why it has none.
    pub fn match_transactions(
        &self,
        mut transactions: Vec<BankTransaction>,
    ) -> Vec<Result<MatchedTransaction, UnmatchedTransaction>> {
        add_reference_suffixes(&mut transactions);
        exclude_repeated_references(&mut transactions);
        let match_transaction = |transaction| {
            let row = (self.find_obligation(&transaction))
                .and_then(|(participant, cycle)| create_row(&transaction, participant, cycle));
            match row {
                Ok(row) => Ok(MatchedTransaction { transaction, row }),
                Err(reason) => {
                    Err(UnmatchedTransaction { transaction: Box::new(transaction), reason })
                }
            }
        };
        transactions.into_iter().map(match_transaction).collect()
    }

    /// Returns the participant and the cycle of the reference that `transaction` quotes.
    fn find_obligation(&self, transaction: &BankTransaction) -> Result<(Name, Name), String> {
        let BankTransaction { exclusion, currency, texts, .. } = transaction;
        if let Some(exclusion) = exclusion {
            return Err(exclusion.clone());
        }
        if *currency != self.currency.to_string() {
            return Err(format!("its currency is {currency}, not {}", self.currency));
        }
        let reference = find_quoted_reference(texts)?;
        let (participant, cycle) = self.resolve_reference(reference).ok_or_else(|| {
            format!("reference {reference} is not of this chain, or is from before a restore")
        })?;
        Ok((participant, cycle.cycle))
    }

    /// Returns the participant and the cycle that `reference` names, whether or not they have an obligation.
    pub fn resolve_reference(&self, reference: ObligationReference) -> Option<(Name, &Cycle)> {
        let participant = self.participants.get(reference.participant_index as usize);
        let cycle = self.cycles.get((reference.cycle_number as usize).wrapping_sub(1));
        let is_named = |&(&participant, cycle): &(&Name, &Cycle)| {
            let (cycle, participant) =
                ((cycle.cycle_number, cycle.cycle), (reference.participant_index, participant));
            ObligationReference::new(self.chain_id, cycle, participant) == reference
        };
        participant.zip(cycle).filter(is_named).map(|(&participant, cycle)| (participant, cycle))
    }
}

/// Makes the references of an entry's transactions distinct. A suffix depends neither on the chain
/// nor on the order of the transactions, so one that was recorded by hand keeps it once it matches.
fn add_reference_suffixes(transactions: &mut [BankTransaction]) {
    let mut sorted = Vec::from_iter(transactions);
    sorted.sort_by_cached_key(|part| {
        (part.get_change(), part.exclusion.is_some(), part.bank_reference.clone())
    });
    let mut occurrence_counts = HashMap::new();
    for part in sorted {
        let suffix = match find_quoted_reference(&part.texts) {
            Ok(quoted) => format!("/{}-{}", quoted.cycle_number, quoted.participant_index),
            Err(_) => format!("/{}", format_amount(part.amount)),
        };
        let shared = [
            part.bank_reference.as_mut().filter(|_| part.shares_reference),
            part.entry_reference.as_mut().filter(|_| part.shares_entry_reference),
        ];
        for reference in shared.into_iter().flatten() {
            *reference += &suffix;
            let count =
                occurrence_counts.entry((part.entry_number, reference.clone())).or_insert(0);
            *count += 1;
            *reference += &format!("-{count}");
        }
    }
}

/// Excludes a payment that has the reference of an earlier one of its statement, because the ledger would
/// take it for a repetition. It gets a reference under which the operators can record it.
fn exclude_repeated_references(transactions: &mut [BankTransaction]) {
    let mut entry_numbers = HashMap::new();
    let mut assigned = HashSet::new();
    for part in transactions.iter_mut().filter(|part| part.exclusion.is_none()) {
        let mut find_earlier = |reference: &Option<String>| {
            let key = (part.report_index, normalize_payment_reference(reference.as_ref()?));
            let earlier_number = *entry_numbers.entry(key).or_insert(part.entry_number);
            (earlier_number != part.entry_number).then_some(earlier_number)
        };
        let (own_match, entry_match) =
            (find_earlier(&part.bank_reference), find_earlier(&part.entry_reference));
        let Some(earlier_number) = own_match.or(entry_match) else { continue };
        part.exclusion = Some(format!(
            "it has the AcctSvcrRef of entry {earlier_number}; record it if it is a further payment"
        ));
        part.entry_reference = None;
        if let Some(reference) = part.bank_reference.as_mut().filter(|_| own_match.is_some()) {
            let mut candidates = (2..).map(|count| format!("{reference}/{count}"));
            *reference = candidates
                .find(|text| {
                    assigned.insert((part.report_index, normalize_payment_reference(text)))
                })
                .expect("the range is endless");
        }
    }
}

fn find_quoted_reference(texts: &[String]) -> Result<ObligationReference, &'static str> {
    let mut references = Vec::from_iter(texts.iter().flat_map(|text| list_references(text)));
    references.dedup();
    match references[..] {
        [] => Err("it quotes no valid reference of an obligation"),
        [reference] => Ok(reference),
        _ => Err("it quotes the references of several obligations"),
    }
}

fn create_row(
    transaction: &BankTransaction,
    participant: Name,
    cycle: Name,
) -> Result<PaymentRow, String> {
    let reference = transaction.bank_reference.as_ref().ok_or("it has no AcctSvcrRef")?;
    let parse_reference =
        |text: &String| text.parse().map_err(|error| format!("AcctSvcrRef: {error}"));
    let row = PaymentRow {
        participant,
        direction: transaction.direction,
        amount: transaction.amount,
        reference: parse_reference(reference)?,
        other_references: transaction
            .entry_reference
            .iter()
            .map(parse_reference)
            .collect::<Result<_, _>>()?,
        booking_date: transaction.booking_date,
        cycle: Some(cycle),
        allow_similar_reference: false,
    };
    row.check_values().map(|()| row).map_err(|error| error.to_string())
}

/// Payers and banks insert spaces and change the letter case.
fn list_references(text: &str) -> Vec<ObligationReference> {
    let text =
        String::from_iter(text.chars().filter(char::is_ascii_alphanumeric)).to_ascii_uppercase();
    let candidates = text
        .match_indices("RF")
        .filter_map(|(start, _)| text.get(start..start + ObligationReference::LENGTH));
    candidates.filter_map(|candidate| candidate.parse().ok()).collect()
}

/// Divides `rows` among as few `record_payments` actions as their limits allow, in order.
pub fn split_into_actions(rows: Vec<PaymentRow>) -> Vec<AdminAction> {
    let empty_length = encode(&AdminAction::RecordPayments { payments: Vec::new() }).len();
    let mut groups = Vec::<(usize, Vec<PaymentRow>)>::new();
    for row in rows {
        let row_length = encode(&row).len();
        match groups.last_mut() {
            Some((length, rows))
                if rows.len() < MAX_ROW_COUNT && *length + row_length <= MAX_ACTION_BYTES =>
            {
                *length += row_length;
                rows.push(row);
            }
            _ => groups.push((empty_length + row_length, vec![row])),
        }
    }
    groups.into_iter().map(|(_, payments)| AdminAction::RecordPayments { payments }).collect()
}
