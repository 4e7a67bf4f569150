use hinterland_bank::*;

const PAYMENTS: &str = "participant,direction,amount,reference,cycle\n\
                        a,from_participant,1234.50,B 1,monday\n\
                        b,to_participant,7.00,B2,\n";
const DETAILS: &str =
    "participant,name,iban,bic\na,Stadtwerke Süd,DE89370400440532013000,COBADEFF\n";

fn parse_text(text: &str) -> Result<Vec<hinterland_types::PaymentRow>, String> {
    parse_payments(text.as_bytes(), &Default::default()).map_err(|error| format!("{error:#}"))
}

#[test]
fn payments_as_a_spreadsheet_saves_them_equal_the_clean_ones() {
    let saved = "\u{feff}Payments;;;;;\r\n\r\nAmount;Participant;Direction;Reference;Cycle;Note\r\n\
                 1.234,50; a ;From participant;B 1;monday;x\r\n;;;;;\r\n7,00;b;TO;B2;;\r\n";
    assert_eq!(parse_text(saved), parse_text(PAYMENTS));
    assert_eq!(parse_text(PAYMENTS).unwrap()[0].amount, super::parse_amount("1234.5"));
}

#[test]
fn bad_or_ambiguous_payment_is_refused_with_its_row() {
    for (old, new, expected) in [
        ("7.00", "-7.00", "row 3: amount -7.00000 must be positive"),
        ("7.00", "\"7,000\"", "row 3: amount"),
        ("1234.50", "1,234.50", "row 2 has 6 cells"),
        ("1234.50", "1.00001", "row 2: amount 1.00001 pays an obligation"),
        ("to_participant", "credit", "row 3: direction"),
        ("B2", "2.70111E+15", "row 3: reference"),
        ("monday", "\"monday", "row 2 has a line break"),
        ("B2,\n", "B", "cut off within row 3"),
        ("amount", "sum", "no column amount"),
        ("participant,", "c,from,1,B3\nparticipant,", "row 1 has data above the header"),
    ] {
        let error = parse_text(&PAYMENTS.replacen(old, new, 1)).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn bank_details_are_normalized_and_checked() {
    let typed =
        "IBAN\tParticipant\tName\tBIC\nde89 3704 0044 0532 0130 00\ta\tStadtwerke Süd\tcobadeff";
    assert_eq!(
        parse_bank_details(typed.as_bytes()).unwrap(),
        parse_bank_details(DETAILS.as_bytes()).unwrap()
    );
    let latin_1 = Vec::from_iter(DETAILS.chars().map(|character| character as u8));
    for (bytes, expected) in [
        (DETAILS.replace("3000", "3001").into_bytes(), "row 2: iban"),
        (DETAILS.replace("COBADEFF", "COBA").into_bytes(), "row 2: bic"),
        (format!("{DETAILS}a,Other,NL91ABNA0417164300\n").into_bytes(), "row 3: an earlier row"),
        (latin_1, "not valid UTF-8"),
    ] {
        let error = format!("{:#}", parse_bank_details(&bytes).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}
