use super::*;

/// Returns a file with a further column, and one row per value.
fn create_column(header: &str, values: &[&str]) -> String {
    let create_row =
        |(value, number)| format!("{},{value}\n", ROW.replace("T-1", &format!("T-{number}")));
    format!("{HEADER},{header}\n{}", String::from_iter(values.iter().zip(1..).map(create_row)))
}

fn list_notices(text: &str) -> Vec<String> {
    read_file(text).notices
}

fn read_file(text: &str) -> crate::TradeFile {
    let (options, signer) = (ReadOptions::default(), parse_name("utility-000"));
    let file = parse_trades(
        &crate::TradeText::decode(text.as_bytes()),
        &options,
        &DIRECTORY,
        signer,
        None,
    );
    file.unwrap()
}

#[test]
fn refuses_a_value_that_changes_the_meaning_of_its_row_unless_the_column_is_ignored() {
    for (header, label, harmless_value, value) in [
        ("currency", "currency", "EUR", "NOK"),
        ("Trade Ccy", "trade_ccy", "€", "ISK"),
        ("Währung", "währung", "EUR", "ct"),
        ("currency", "currency", "GBP", "GBp"),
        ("Moeda", "moeda", "EUR", "BRL"),
        ("unit", "unit", "MWh", "MW"),
        ("QuantityUOM", "quantityuom", "mwh", "therm"),
        ("Price unit", "price_unit", "EUR/MWh", "EUR/kWh"),
        ("Price unit", "price_unit", "EUR/MWh", "ct/MWh"),
        ("Price unit", "price_unit", "€/MWh", "CHF/MWh"),
        ("Mengeneinheit", "mengeneinheit", "MWh", "kWh"),
        ("status", "status", "ACTIVE", "CANCELLED"),
        ("TradeStatus", "tradestatus", "Confirmed", "Pending"),
        ("Deal state", "deal_state", "", "X"),
        ("action", "action", "NEW", "MODIFY"),
        ("Action type", "action_type", "Buy", "D"),
        ("cancelled", "cancelled", "N", "Y"),
        ("void", "void", "-", "✓"),
        ("deleted_at", "deleted_at", "", "2030-01-30"),
        ("IsActive", "isactive", "TRUE", "0"),
        ("Cancelled (Y/N)", "cancelled_y_n", "N", "Y"),
        ("Active (Y/N)", "active_y_n", "Y", "N"),
        ("cancel_ind", "cancel_ind", "N", "Y"),
        ("cancelled_at_utc", "cancelled_at_utc", "", "2030-01-30"),
        ("isdeleted", "isdeleted", "f", "t"),
        ("ISCANCELLED", "iscancelled", "0", "1"),
        ("not_cancelled", "not_cancelled", "Y", "N"),
        ("TRADESTATUS", "tradestatus", "NEW", "PENDING"),
        ("STATUSCODE", "statuscode", "NEW", "PENDING"),
        ("TRADECCY", "tradeccy", "EUR", "ISK"),
        ("deletion_flag", "deletion_flag", "", "X"),
        ("type", "type", "Spot", "Cancelled by trader"),
        ("ExecType", "exectype", "Trade", "Trade Cancel"),
        ("ExecType", "exectype", "Trade", "TradeCancel"),
        ("Trade Type", "trade_type", "Trade not cancelled", "Trade Cancelled"),
        ("note", "note", "replaces cancelled T-7", "Spot trade was cancelled."),
        ("note", "note", "Good till cancelled", "Trade cancelled by seller"),
        ("note", "note", "It isn't cancelled", "T-1 cancelled"),
        ("Lifecycle", "lifecycle", "NEWT", "CNCL"),
        ("Stornokennzeichen", "stornokennzeichen", "", "X"),
        ("Trading Unit", "trading_unit", "Power", "kW"),
        ("Total", "total", "1052.50 EUR", "£1052.50"),
        ("remark", "remark", "not cancelled", "Void"),
        ("\"\",trader", "9", "", "storniert"),
    ] {
        let text = create_column(header, &[harmless_value, value]);
        assert_refused(&text, &format!("row 3: in column {label}, "));
        assert_refused(&text, &format!("--ignore-column {label} "));
        let table = TableOptions { ignored_columns: vec![label.into()], ..Default::default() };
        let trades = parse_file(&text, &ReadOptions { table, ..Default::default() });
        assert_eq!(trades.map(|trades| trades.len()), Ok(2), "{header}");
        let trades = parse_file(create_column(header, &[harmless_value; 2]), &Default::default());
        assert_eq!(trades.map(|trades| trades.len()), Ok(2), "{header}");
    }
}

#[test]
fn names_ordinary_columns_and_needs_no_option_for_them() {
    for (header, values) in [
        ("trader", ["KW", "Anna"]),
        ("business_unit", ["Power", "Gas"]),
        ("unit_price", ["84.20", "1"]),
        ("status_date", ["2030-01-30", ""]),
        ("event_id", ["1", "2"]),
        ("reverse_charge", ["Y", "N"]),
        ("cancellation_fee", ["10", "0"]),
        ("valid_from", ["2030-01-30", ""]),
        ("transaction", ["A", "B"]),
        ("side", ["BUY", "SELL"]),
        ("approved_by", ["Anna", ""]),
        ("try_count", ["1", "2"]),
        ("check_ok_nok", ["OK", "OK"]),
        ("book", ["CAD-12", "NOK4711"]),
    ] {
        let expected = format!("these columns are ignored, and not sent: {header}");
        assert_eq!(list_notices(&create_column(header, &values)), [expected]);
    }
    assert_eq!(list_notices(&format!("{HEADER},\n{ROW},\n")), [""; 0]);
}

#[test]
fn names_the_one_currency_of_the_cells_and_the_headers() {
    let expected = "the prices are in EUR, which must be the ledger's currency";
    assert_eq!(
        list_notices(&create_column("currency", &["eur", "€", "EUR.", "ＥＵＲ"]))[1],
        expected
    );
    let create_part = |symbol| format!("{HEADER} ({symbol})\n{ROW}\n");
    assert_eq!(list_notices(&create_part("€").repeat(2)), [expected]);
    assert_refused(
        &(create_part("€") + &create_part("£")),
        "differs from the currency EUR in row 1",
    );
    assert_refused(&create_part("¢"), "is not the main unit of a currency");
    assert_refused(&format!("{HEADER} €,ccy\n{ROW},NOK"), "row 2: in column ccy");
}

#[test]
fn refuses_another_unit_in_the_header_or_the_cell_of_a_term() {
    let text = format!("{HEADER}\n{ROW}");
    assert_refused(&text.replace("quantity_mwh", "Quantity (kWh)"), "has no column quantity_mwh");
    assert_refused(&text.replace("per_mwh", "per_mwh (ct)"), "has no column price_per_mwh");
    for title in ["Quantities in kWh", ",,,,,,[GWh],", ",,,,,,,ct/kWh"] {
        assert_refused(&format!("{title}\n{text}"), "but the columns are in MWh");
    }
    for note in ["All quantities in kWh", "# Quantities in kWh"] {
        assert_refused(&format!("{text}\n{note}"), "but the columns are in MWh");
    }
    assert_refused(&text.replace("1234.5", "1234.5 kWh"), "row 2, column quantity_mwh");
    assert_refused(&text.replace("-50.25", "£50.25"), "row 2, column price_per_mwh");
}

#[test]
fn refuses_an_appended_file_whose_status_is_under_another_header() {
    let text = create_column("note", &["a"]) + &create_column("status", &["X"]);
    assert_refused(&text, "row 3 is a header with \"status\" in place of \"note\"");
}

#[test]
fn compares_the_currency_of_titles_notes_and_dollar_signs_with_the_ledger() {
    let in_dollars = |code| format!("{HEADER} ($),currency\n{ROW},{code}\n");
    for (text, accepted, refused) in [
        (format!("Currency,GBP\n{HEADER}\n{ROW}\n"), "GBP", "EUR"),
        (format!("All prices in £/MWh\n{HEADER}\n{ROW}\n"), "GBP", "EUR"),
        (format!("{HEADER}\n{ROW}\n# Prices in NOK.\n"), "NOK", "EUR"),
        (format!("{HEADER} ($)\n{ROW}\n"), "CAD", "RSD"),
        (create_column("Value (£)", &["1052.50"]), "GBP", "EUR"),
        (create_column("Amount (GBP)", &["1052.50"]), "GBP", "EUR"),
        (create_column("amount_gbp", &["1052.50"]), "GBP", "EUR"),
        (create_column("GBPAmount", &["1052.50"]), "GBP", "EUR"),
        (create_column("AMOUNTGBP", &["1052.50"]), "GBP", "EUR"),
        (create_column("Total", &["−1’052.50 CHF"]), "CHF", "EUR"),
        (create_column("Total", &["US$1052.50"]), "USD", "EUR"),
        (create_column("TotalSEK", &["1052.50"]), "SEK", "EUR"),
        (create_column("Total", &["1052.50 GBP"]), "GBP", "EUR"),
        (create_column("Total", &["GBP -1052.50"]), "GBP", "EUR"),
        (in_dollars("USD"), "USD", "AUD"),
        (in_dollars("AUD"), "AUD", "USD"),
    ] {
        let currency = read_file(&text).currency.expect(&text);
        let check = |code: &str| currency.check_ledger_currency(code.parse().unwrap()).is_ok();
        assert_eq!((check(accepted), check(refused)), (true, false), "{text}");
    }
    assert!(read_file(&format!("Try our prices/MWh\n{HEADER}\n{ROW}\n")).currency.is_none());
}
