//! The house's own list of its members' bank accounts.

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Context, Error, Result, anyhow, ensure};
use hinterland_types::Name;
use iban::IbanLike;

use crate::table::Table;

/// The limit of the SEPA scheme.
const MAX_NAME_LENGTH: usize = 70;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BankAccount {
    pub holder: HolderName,
    pub iban: Iban,
    pub bic: Option<Bic>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HolderName(pub(crate) String);

/// In its electronic form, with valid check digits.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Iban(pub(crate) String);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Bic(pub(crate) String);

fn normalize_code(text: &str) -> String {
    text.split_whitespace().collect::<String>().to_ascii_uppercase()
}

impl FromStr for HolderName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(
            !text.contains('\u{fffd}'),
            "name {text:?} is not valid UTF-8; save the file as CSV UTF-8"
        );
        let is_invalid = |c: char| c.is_control() || matches!(c, '\u{fffe}' | '\u{ffff}');
        ensure!(
            (1..=MAX_NAME_LENGTH).contains(&text.trim().chars().count())
                && !text.contains(is_invalid),
            "name {text:?} must have 1 to {MAX_NAME_LENGTH} printable characters"
        );
        Ok(Self(text.trim().into()))
    }
}

impl FromStr for Iban {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let iban = normalize_code(text).parse::<iban::BaseIban>();
        let iban = iban.map_err(|error| anyhow!("iban {text:?} is invalid: {error}"))?;
        Ok(Self(iban.electronic_str().into()))
    }
}

impl Iban {
    /// Returns whether `account` is this IBAN, or the national account number (BBAN) within it.
    pub(crate) fn matches_account(&self, account: &str) -> bool {
        [&self.0, &self.0[4..]].contains(&normalize_code(account).as_str())
    }
}

impl FromStr for Bic {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let code = normalize_code(text);
        ensure!(
            matches!(code.len(), 8 | 11)
                && code.bytes().all(|byte| byte.is_ascii_alphanumeric())
                && code[4..6].bytes().all(|byte| byte.is_ascii_uppercase()),
            "bic {text:?} must have 8 or 11 letters and digits, with a country as the fifth and sixth"
        );
        Ok(Self(code))
    }
}

/// Reads a table with the columns `participant`, `name`, `iban` and optionally `bic`.
pub fn parse_bank_details(bytes: &[u8]) -> Result<BTreeMap<Name, BankAccount>> {
    let mut accounts = BTreeMap::new();
    for (number, cells) in Table::parse(bytes, ["participant", "name", "iban", "bic"], 3)?.rows {
        let [participant, name, iban, bic] = &cells;
        let mut add_row = || {
            let bic = (!bic.is_empty()).then(|| bic.parse()).transpose()?;
            let account = BankAccount { holder: name.parse()?, iban: iban.parse()?, bic };
            let earlier =
                accounts.insert(participant.parse().context("participant")?, account.clone());
            ensure!(
                earlier.is_none_or(|earlier| earlier == account),
                "an earlier row has another account of participant {participant}"
            );
            Ok(())
        };
        add_row().with_context(|| format!("row {number}"))?;
    }
    Ok(accounts)
}
