use hinterland_bank::*;
use hinterland_types::testing::get_utility_name;

use super::*;

const HOUSE_IBAN: &str = "DE89370400440532013000";

fn parse_text(text: &str) -> anyhow::Result<Vec<BankTransaction>> {
    parse_statement(text.as_bytes(), &HOUSE_IBAN.parse().unwrap())
}

pub fn wrap_entries(entries: &str) -> String {
    let namespace = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08";
    format!(
        "<Document xmlns=\"{namespace}\"><BkToCstmrStmt><Stmt>\
         <Acct><Id><IBAN>{HOUSE_IBAN}</IBAN></Id></Acct>\n{entries}</Stmt></BkToCstmrStmt></Document>"
    )
}

pub fn create_entry(amount: &str, details: &[String]) -> String {
    let details = String::from_iter(details.iter().map(|text| format!("<TxDtls>{text}</TxDtls>")));
    format!(
        "<Ntry><Amt Ccy=\"EUR\">{amount}</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>\
         <AcctSvcrRef>B1</AcctSvcrRef><NtryDtls>{details}</NtryDtls></Ntry>\n"
    )
}

pub fn create_remittance(text: impl std::fmt::Display) -> String {
    format!("<RmtInf><Ustrd>{text}</Ustrd></RmtInf>")
}

fn create_code(subfamily: &str) -> String {
    format!("<BkTxCd><Domn><Fmly><SubFmlyCd>{subfamily}</SubFmlyCd></Fmly></Domn></BkTxCd>")
}

pub fn match_transactions(text: &str) -> Vec<Result<MatchedTransaction, UnmatchedTransaction>> {
    let index = ObligationIndex {
        chain_id: CHAIN_ID,
        currency: Currency::default(),
        participants: &[0, 1].map(get_utility_name),
        cycles: &[create_cycle()],
    };
    index.match_transactions(parse_text(text).unwrap())
}

fn match_statement(text: &str) -> Vec<Result<PaymentRow, UnmatchedTransaction>> {
    match_transactions(text).into_iter().map(|result| result.map(|matched| matched.row)).collect()
}

fn format_unmatched_csv(text: &str) -> String {
    let unmatched = match_statement(text).into_iter().filter_map(Result::err);
    let mut output = Vec::new();
    write_unmatched_csv(&mut output, &Vec::from_iter(unmatched.map(|item| ("a.xml".into(), item))))
        .unwrap();
    String::from_utf8(output).unwrap()
}

/// Describes each transaction's payment, or else why it has none.
fn import_statement(text: &str) -> Vec<String> {
    let describe_row = |PaymentRow { participant, direction, amount, reference, cycle, .. }| {
        format!(
            "{direction} {participant} {} {reference} {}",
            format_amount(amount),
            cycle.unwrap()
        )
    };
    let results = match_statement(text);
    results
        .into_iter()
        .map(|result| result.map_or_else(|unmatched| unmatched.reason, describe_row))
        .collect()
}

#[test]
fn reference_is_found_wherever_and_however_a_bank_writes_it() {
    let reference = get_reference(1).to_string();
    let (start, end) = reference.split_at(11);
    for details in [
        create_remittance(format!("power, ref. {} thanks", reference.to_lowercase())),
        create_remittance(format!("{start} </Ustrd><Ustrd>{end}")),
        format!("<Amt Ccy='EUR'>10.50</Amt>{}", create_remittance(&reference)),
        format!("<Amt Ccy='USD'>12</Amt>{}", create_remittance(&reference)),
        format!("<RmtInf><Strd><CdtrRefInf><Ref>{start} {end}</Ref></CdtrRefInf></Strd></RmtInf>"),
        format!(
            "<Refs><EndToEndId>{reference}</EndToEndId></Refs>{}",
            create_remittance(&reference)
        ),
    ] {
        let statement = wrap_entries(&create_entry("10.5", &[details]));
        let notification =
            statement.replace("BkToCstmrStmt", "BkToCstmrDbtCdtNtfctn").replace("Stmt>", "Ntfctn>");
        let version_2 = statement.replace("<Cd>BOOK</Cd>", "BOOK");
        let prefixed =
            statement.replace('<', "<c:").replace("<c:/", "</c:").replace("xmlns", "xmlns:c");
        for text in [format!("\u{feff}{statement}"), notification, version_2, prefixed] {
            assert_eq!(
                import_statement(&text),
                ["from_participant utility-001 10.50 B1 monday"],
                "{text}"
            );
        }
    }
}

#[test]
fn entry_that_is_no_certain_payment_is_unmatched_with_its_reason() {
    let reference = get_reference(1).to_string();
    let statement = wrap_entries(&create_entry("10.50", &[create_remittance(&reference)]));
    let format_reference = |chain_id, cycle, participant| {
        ObligationReference::new(chain_id, (1, parse_name(cycle)), (1, parse_name(participant)))
            .to_string()
    };
    let other_chain = format_reference(ChainId::ZERO, "monday", "utility-001");
    for (old, new, expected) in [
        ("BOOK", "PDNG", "its status is PDNG"),
        ("<Sts>", "<RvslInd>true</RvslInd><Sts>", "it reverses"),
        ("<RmtInf>", "<RtrInf/><RmtInf>", "it returns"),
        ("<Sts>", &format!("{}<Sts>", create_code("CHRG")), "it is a charge"),
        ("<RmtInf>", &format!("{}<RmtInf>", create_code("FEES")), "it is a charge"),
        ("<Sts>", &format!("{}<Sts>", create_code("RRTN")), "it returns"),
        (
            "<TxDtls>",
            "<Btch><NbOfTxs>2</NbOfTxs></Btch><TxDtls>",
            "it books 2 transactions and lists 1",
        ),
        ("<RmtInf>", "<Amt Ccy='EUR'>1</Amt><RmtInf>", "of 1.00 does not add up to 10.50"),
        ("EUR", "USD", "its currency is USD"),
        (">B1<", ">NONREF<", "no AcctSvcrRef"),
        ("10.50", "10.505", "whole cents"),
        ("10.50", "0", "must be positive"),
        ("00001<", "00000<", "no valid reference"),
        (&reference, &format_reference(CHAIN_ID, "monday", "north"), "before a restore"),
        (&reference, &format_reference(CHAIN_ID, "friday", "utility-001"), "before a restore"),
        (&reference, &other_chain, "not of this chain"),
        (&reference, &get_reference(2).to_string(), "not of this chain"),
        (&reference, &format!("{reference} {}", get_reference(0)), "several obligations"),
    ] {
        let results = import_statement(&statement.replace(old, new));
        assert!(results.len() == 1 && results[0].contains(expected), "{new}: {results:?}");
    }
}

#[test]
fn transactions_of_one_entry_get_references_that_do_not_depend_on_their_order() {
    let create_part = |(amount, index)| {
        format!("<Amt Ccy=\"EUR\">{amount}</Amt>{}", create_remittance(get_reference(index)))
    };
    let mut parts = [(1, 0), (2, 1), (2, 1)].map(create_part);
    let import_parts = |total, parts: &[String]| {
        let mut results =
            import_statement(&wrap_entries(&create_entry(total, parts)).replace("CRDT", "DBIT"));
        results.sort();
        results
    };
    let expected = [
        "to_participant utility-000 1.00 B1/1-0-1 monday",
        "to_participant utility-001 2.00 B1/1-1-1 monday",
        "to_participant utility-001 2.00 B1/1-1-2 monday",
    ];
    assert_eq!(import_parts("5", &parts), expected);
    parts.reverse();
    assert_eq!(import_parts("5", &parts), expected);
    assert_eq!(import_parts("4.90", &parts), ["its 3 transactions do not add up to 4.90"]);
    parts[2] += "<Refs><AcctSvcrRef>OWN</AcctSvcrRef></Refs>";
    assert_eq!(import_parts("5", &parts)[0], "to_participant utility-000 1.00 OWN monday");
}

#[test]
fn transaction_has_one_reference_whether_or_not_it_matches() {
    let list_references = |text: &str, cycles: &[Cycle]| {
        let participants = &[0, 1].map(get_utility_name);
        let index = ObligationIndex {
            chain_id: CHAIN_ID,
            currency: Currency::default(),
            participants,
            cycles,
        };
        Vec::from_iter(index.match_transactions(parse_text(text).unwrap()).into_iter().map(
            |result| {
                result.map_or_else(
                    |item| item.transaction.bank_reference.unwrap(),
                    |matched| matched.row.reference.to_string(),
                )
            },
        ))
    };
    let mut parts = [(8, 0), (2, 1), (1, 1)].map(|(amount, index)| {
        format!("<Amt Ccy='EUR'>{amount}</Amt>{}", create_remittance(get_reference(index)))
    });
    let mut expected = ["B1/1-0-1", "B1/1-1-2", "B1/1-1-1"];
    for _ in 0..2 {
        let text = wrap_entries(&create_entry("11", &parts));
        assert_eq!(list_references(&text, &[create_cycle()]), expected);
        assert_eq!(list_references(&text, &[]), expected);
        assert_eq!(list_references(&text.replace("BOOK", "PDNG"), &[create_cycle()]), expected);
        parts.reverse();
        expected.reverse();
    }
}

#[test]
fn transaction_is_one_payment_whichever_of_its_references_a_file_states() {
    let remittance = create_remittance(get_reference(1));
    let both =
        create_entry("1", &[format!("<Refs><AcctSvcrRef>T1</AcctSvcrRef></Refs>{remittance}")]);
    let match_entry = |entry: &str| match_statement(&wrap_entries(entry)).remove(0).unwrap();
    let entry_only = match_entry(&create_entry("1", &[remittance]));
    let transaction_only = match_entry(&both.replace("<AcctSvcrRef>B1</AcctSvcrRef>", ""));
    assert!(match_entry(&both).is_same_payment(&entry_only));
    assert!(match_entry(&both).is_same_payment(&transaction_only));
    assert!(!match_entry(&both).is_same_payment(&match_entry(&both.replace("T1", "T2"))));
}

#[test]
fn second_entry_with_the_reference_of_an_earlier_one_is_unmatched() {
    let entry = create_entry("1", &[create_remittance(get_reference(1))]);
    let text = wrap_entries(&entry.repeat(3));
    let results = import_statement(&text);
    assert_eq!(results[0], "from_participant utility-001 1.00 B1 monday");
    assert!(
        results[1..].iter().all(|reason| reason.starts_with("it has the AcctSvcrRef of entry 1"))
    );
    let table = format_unmatched_csv(&text).replace("\n,", "\nu,");
    let rows = parse_payments(table.as_bytes(), &create_options("EUR")).unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.reference.as_str())), ["B1/2", "B1/3"]);
}

#[test]
fn statement_whose_entries_differ_from_its_balances_pays_nothing() {
    let create_balance = |code, amount, direction| {
        format!(
            "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>{amount}</Amt>\
             <CdtDbtInd>{direction}</CdtDbtInd></Bal>"
        )
    };
    let entry = create_entry("3", &[create_remittance(get_reference(1))]);
    let pending_entry = create_entry("9", &[]).replace("BOOK", "PDNG");
    let import_balances = |closing_amount| {
        let balances =
            create_balance("OPBD", "1", "DBIT") + &create_balance("CLBD", closing_amount, "CRDT");
        import_statement(&wrap_entries(&format!("{balances}{entry}{pending_entry}"))).remove(0)
    };
    assert_eq!(import_balances("2"), "from_participant utility-001 3.00 B1 monday");
    assert!(import_balances("4").ends_with("add up to 3.00, and the balances differ by 5.00"));
}

#[test]
fn unmatched_table_keeps_references_and_the_booking_date_as_text() {
    let entry = create_entry("7", &["<Refs><AcctSvcrRef>0012</AcctSvcrRef></Refs>".into()]);
    let entry = entry.replace("<Sts>", "<BookgDt><Dt>2027-01-04</Dt></BookgDt><Sts>");
    let table = format_unmatched_csv(&wrap_entries(&entry)).replace("\n,", "\nu,");
    assert!(table.contains(",'0012,") && table.ends_with(",B1,'2027-01-04\n"), "{table}");
    let row = parse_payments(table.as_bytes(), &create_options("EUR")).unwrap().remove(0);
    assert_eq!(Vec::from_iter(row.iter_references().map(|text| text.as_str())), ["0012", "B1"]);
    assert_eq!(row.booking_date, Some("2027-01-04".parse().unwrap()));
}

#[test]
fn bad_file_gets_an_error_that_names_the_entry() {
    let valid = create_entry("1", &[]);
    let nested = format!("{}{}", "<a>".repeat(100_000), "</a>".repeat(100_000));
    for (text, expected) in [
        (
            wrap_entries(&(valid.clone() + &create_entry("1,50", &[]))),
            "entry 2 in line 3: Amt \"1,50\"",
        ),
        (wrap_entries(&create_entry("-1", &[])), "entry 1 in line 2: Amt \"-1\""),
        (wrap_entries(&valid.replace("CRDT", "C")), "entry 1 in line 2: CdtDbtInd"),
        (wrap_entries(&valid).replace("</Document>", ""), "not well-formed XML"),
        (
            format!("<!DOCTYPE d [<!ENTITY e \"x\">]>{}", wrap_entries(&valid)),
            "not well-formed XML",
        ),
        (wrap_entries(&valid).replace("DE89", "DE90"), "it is for the account \"DE90"),
        (wrap_entries(&valid).replace("Acct>", "Other>"), "in line 1 has no Acct/Id"),
        (nested, "not well-formed XML"),
        (wrap_entries(&valid).replace("BkToCstmrStmt", "BkToCstmrAcctRpt"), "no statement"),
    ] {
        let error = format!("{:#}", parse_text(&text).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn unmatched_entry_becomes_a_payment_once_it_names_a_participant() {
    let text =
        wrap_entries(&create_entry("7", &[create_remittance("=1+1;=2")])).replace(">B1<", ">-B1<");
    let table = format_unmatched_csv(&text);
    assert!(
        table.ends_with("\n,from_participant,7.00,'-B1,,EUR,it quotes no valid reference of an obligation,,'=1+1 =2,a.xml,1,,\n"),
        "{table}"
    );
    let rows =
        parse_payments(table.replace("\n,", "\nu,").as_bytes(), &create_options("EUR")).unwrap();
    assert_eq!((rows[0].reference.as_str(), rows[0].amount), ("-B1", parse_amount("7")));
}

#[test]
fn unmatched_transactions_of_one_entry_get_distinct_references() {
    let parts = [5, 1, 5].map(|amount| format!("<Amt Ccy='EUR'>{amount}</Amt>"));
    let table =
        format_unmatched_csv(&wrap_entries(&create_entry("11", &parts))).replace("\n,", "\nu,");
    let rows = parse_payments(table.as_bytes(), &create_options("EUR")).unwrap();
    let references = Vec::from_iter(rows.iter().map(|row| row.reference.as_str()));
    assert_eq!(references, ["B1/5.00-1", "B1/1.00-1", "B1/5.00-2"]);
    let repeated = table.replace("B1/5.00-2", "b1/5.00-1");
    let error = parse_payments(repeated.as_bytes(), &create_options("EUR")).unwrap_err();
    assert!(error.to_string().starts_with("rows 2 and 4 have the reference"), "{error}");
}

#[test]
fn only_entries_of_the_house_account_are_payments() {
    let entry = create_entry("1", &[create_remittance(get_reference(1))]);
    let text = wrap_entries(&format!(
        "{entry}</Stmt><Stmt><Acct><Id><IBAN>NL91ABNA0417164300</IBAN></Id></Acct>{entry}</Stmt>\
         <Stmt><Acct><Id><Othr><Id>37040044 0532013000</Id></Othr></Id></Acct>{entry}"
    ));
    let payment = "from_participant utility-001 1.00 B1 monday";
    let reason = "it is for the account NL91ABNA0417164300, which is not the house's";
    assert_eq!(import_statement(&text), [payment, reason, payment]);
}

#[test]
fn rows_are_split_at_both_limits_of_an_action() {
    for (reference_length, expected_count) in [(10, 3), (100, 4)] {
        let row = PaymentRow {
            participant: parse_name(&"p".repeat(28)),
            direction: PaymentDirection::FromParticipant,
            amount: CENT,
            reference: "r".repeat(reference_length).parse().unwrap(),
            cycle: Some(parse_name(&"c".repeat(28))),
            other_references: Vec::new(),
            booking_date: None,
            allow_similar_reference: false,
        };
        let actions = split_into_actions(vec![row; 2_500]);
        assert!(actions.iter().all(|action| action.check_values().is_ok()));
        let row_count: usize = actions.iter().map(|action| action.get_payment_rows().len()).sum();
        assert_eq!((actions.len(), row_count), (expected_count, 2_500));
    }
}

fn create_options(currency: &str) -> PaymentFileOptions {
    PaymentFileOptions { currency: Some(currency.into()), ..Default::default() }
}

#[test]
fn rows_in_another_currency_than_the_chain_s_are_refused() {
    let payments = b"participant,direction,amount,reference,currency\nu,from,7.00,B1,USD\n";
    let transfers = b"participant,amount,currency\nu,7.00,USD\nv,-7.00,usd\n";
    for options in [create_options("EUR"), PaymentFileOptions::default()] {
        let results =
            [parse_payments(payments, &options).err(), parse_transfers(transfers, &options).err()];
        for error in results {
            assert!(format!("{:#}", error.unwrap()).contains("currency is \"USD\""));
        }
    }
    assert_eq!(parse_payments(payments, &create_options("USD")).unwrap().len(), 1);
    assert_eq!(parse_transfers(transfers, &create_options("USD")).unwrap().len(), 2);
}
