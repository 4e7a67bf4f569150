//! Three business days with a cancellation, a short payment and a default, under load and with nodes
//! killed. The test keeps its own books, from the files that it submits and the entries of its bank.

use std::collections::BTreeMap;
use std::fs;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;

use hinterland_devnet::Signal;
use hinterland_types::{Amount, QuarterHour, Timestamp};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use super::bank::{Bank, parse_units};
use crate::harness::{Output, Workspace};

const HEADER: &str =
    "trade_id,buyer,seller,zone,delivery_start,duration_min,quantity_mwh,price_per_mwh\n";
const OPERATOR: &str = "--dir net --as operator-0";
const DEFAULTER: &str = "utility-003";
const UNIT: i128 = 100_000;

/// What each account has earned from trades and transfers, in units of 0.00001.
type Earnings = BTreeMap<String, i128>;

fn move_earnings(earnings: &mut Earnings, from: &str, to: &str, units: i128) {
    *earnings.entry(from.into()).or_default() -= units;
    *earnings.entry(to.into()).or_default() += units;
}

fn parse_lines(output: &Output) -> Vec<Value> {
    output.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn get_units(value: &Value) -> i128 {
    parse_units(value.as_str().unwrap())
}

/// Settles random trades among three members until `stop` is closed.
fn run_load(workspace: &Workspace, delivery_start: QuarterHour, stop: Receiver<()>) -> Earnings {
    let (mut earnings, mut random) = (Earnings::new(), StdRng::seed_from_u64(1));
    for round in (0..).take_while(|_| stop.try_recv() == Err(TryRecvError::Empty)) {
        let mut text = String::from(HEADER);
        for index in 0..200 {
            let buyer_index = random.random_range(0..3);
            let seller_index = (buyer_index + random.random_range(1..3)) % 3;
            let [buyer, seller] =
                [buyer_index, seller_index].map(|index| format!("utility-00{index}"));
            let (kwh, cents) = (random.random_range(100..1_000), random.random_range(1_000..9_000));
            text += &format!(
                "L{round}-{index},{buyer},{seller},zone-{},{delivery_start},60,0.{kwh},{}.{:02}\n",
                index % 2,
                cents / 100,
                cents % 100
            );
            move_earnings(&mut earnings, &buyer, &seller, kwh * cents);
        }
        workspace.write_file("load.csv", &text);
        workspace.run_command(
            &format!("submit --dir net --as exchange --receipt-file load-{round} load.csv"),
            0,
        );
    }
    earnings
}

struct House<'a> {
    workspace: &'a Workspace,
    delivery_start: QuarterHour,
    bank: Bank,
    earnings: Earnings,
}

impl House<'_> {
    #[track_caller]
    fn run_command(&self, arguments: &str) -> Output {
        self.workspace.run_command(arguments, 0)
    }

    fn apply_action(&self, action: &str) {
        self.run_command(&format!("transaction apply --dir net {action}"));
    }

    /// Two operators and `signers` sign.
    fn sign_and_submit(&self, signers: &[&str], sign_options: &str, file: &str) -> Output {
        for signer in ["operator-0", "operator-1"].iter().chain(signers) {
            self.run_command(&format!(
                "transaction sign --dir net --as {signer} {sign_options} {file}"
            ));
        }
        self.run_command(&format!("transaction submit --dir net --receipts receipts {file}"))
    }

    /// Writes one trade of whole MWh at a whole price, and adds it to the earnings.
    fn write_trade(
        &mut self,
        trade_id: &str,
        buyer: &str,
        seller: &str,
        quantity: i128,
        price: i128,
    ) {
        let start = self.delivery_start;
        let row = format!("{trade_id},{buyer},{seller},zone-0,{start},15,{quantity},{price}\n");
        self.workspace.write_file(&format!("{trade_id}.csv"), &(HEADER.to_owned() + &row));
        move_earnings(&mut self.earnings, buyer, seller, quantity * price * UNIT);
    }

    fn submit_trade(&self, trade_id: &str, expected_status: i32) -> Output {
        let arguments =
            format!("submit --dir net --as exchange --receipts {trade_id} {trade_id}.csv");
        self.workspace.run_command(&arguments, expected_status)
    }

    /// Closes and settles a cycle, while `node` is down. The defaulter pays at most `payment_limit`.
    fn close_day(&mut self, cycle: &str, node: &str, payment_limit: i128) {
        self.workspace.signal_node(node, Signal::SIGKILL);
        self.apply_action(&format!("close-cycle {cycle} --value-date 2030-01-31"));
        let table = self.run_command(&format!("cycle export {OPERATOR} {cycle}")).stdout;
        let rows =
            Vec::from_iter(table.lines().skip(1).map(|line| Vec::from_iter(line.split(','))));
        assert_eq!(rows.iter().map(|row| parse_units(row[4])).sum::<i128>(), 0, "{table}");
        for row in rows.iter().filter(|row| row[6] == "from_participant") {
            let limit = if row[5] == DEFAULTER { payment_limit } else { i128::MAX };
            if limit > 0 {
                self.bank.book_entry(row[5], parse_units(row[7]).min(limit), row[10]);
            }
        }
        let options =
            "--bank-details details.csv --house-name House --house-iban DE89370400440532013000";
        let order = self.run_command(&format!("cycle payouts {OPERATOR} {options} {cycle}"));
        self.bank.execute_order(&order.stdout);
        self.run_command(&format!("devnet start --dir net {node}"));
        self.workspace.write_file(&format!("{cycle}.xml"), &self.bank.issue_statement());
        assert!(!self.import_statement(cycle, cycle).stdout.contains("already_recorded"));
        self.run_command("status --genesis net/genesis.json --wait-s 60");
    }

    fn import_statement(&self, cycle: &str, output_directory: &str) -> Output {
        let output = self.run_command(&format!(
            "import-statement {OPERATOR} --house-iban DE89370400440532013000 --output {output_directory} {cycle}.xml"
        ));
        assert!(output.stdout.contains("0 unmatched"), "{output:?}");
        self.sign_and_submit(&[], "", &format!("{output_directory}/payments-001.json"))
    }

    fn list_unpaid_obligations(&self) -> Vec<Value> {
        parse_lines(&self.run_command(&format!("obligations {OPERATOR} --unpaid")))
    }

    /// A trade has a price of 5,000 instead of 50. The operators correct it after its cycle has closed.
    fn run_first_day(&mut self) {
        self.write_trade("mistake", "utility-000", "utility-001", 100, 5_000);
        self.submit_trade("mistake", 0);
        self.write_trade("purchase", DEFAULTER, "utility-002", 100, 80);
        self.submit_trade("purchase", 0);
        self.workspace.write_file(
            "fees.csv",
            "participant,amount\nutility-000,-9000\nutility-001,-9000\nfund,18000\n",
        );
        self.apply_action("post-entries fees.csv --reference contributions");
        ["utility-000", "utility-001"]
            .iter()
            .for_each(|member| move_earnings(&mut self.earnings, member, "fund", 9_000 * UNIT));
        self.close_day("monday", "producer-0", i128::MAX);
        assert!(self.list_unpaid_obligations().is_empty());
    }

    fn run_second_day(&mut self) {
        let receipt = &self.workspace.list_files("mistake")[0];
        let action =
            format!("cancel-trade {receipt} --replacement-id corrected --price-per-mwh 50");
        self.run_command(&format!("transaction propose --dir net --output cancel.json {action}"));
        let other_receipt = &self.workspace.list_files("purchase")[0];
        self.workspace.run_command(
            &format!("transaction sign {OPERATOR} --receipt {other_receipt} cancel.json"),
            1,
        );
        self.sign_and_submit(&[], &format!("--receipt {receipt}"), "cancel.json");
        move_earnings(&mut self.earnings, "utility-001", "utility-000", 100 * 5_000 * UNIT);
        self.write_trade("corrected", "utility-000", "utility-001", 100, 50);
        assert_eq!(self.submit_trade("mistake", 1).list_results(), ["cancelled"]);
        let withdrawal =
            "withdraw --dir net --as utility-000 --buyer utility-000 --seller utility-001 mistake";
        assert_eq!(self.workspace.run_command(withdrawal, 1).list_results(), ["cancelled"]);
        assert_eq!(self.submit_trade("corrected", 0).list_results(), ["settled"]);

        self.write_trade("loss", DEFAULTER, "utility-002", 200, 90);
        self.submit_trade("loss", 0);
        self.close_day("tuesday", "leader-0", 6_000 * UNIT);
        let [shortfall] = &self.list_unpaid_obligations()[..] else {
            panic!("expected one shortfall")
        };
        assert_eq!(
            (&shortfall["participant"], &shortfall["status"]),
            (&DEFAULTER.into(), &"part_paid".into())
        );
    }

    /// The defaulter is long 300 MWh and owes 12,000. Selling them brings 10,000, and the fund pays the rest.
    fn run_third_day(&mut self) {
        self.apply_action(&format!("suspend {DEFAULTER}"));
        for (trade_id, buyer, signers, quantity, price) in [
            ("to-member", "utility-001", &["utility-001"][..], 200, 35),
            ("to-fund", "fund", &[], 100, 30),
        ] {
            self.write_trade(trade_id, buyer, DEFAULTER, quantity, price);
            self.run_command(&format!("close-out {OPERATOR} --participant {DEFAULTER} --output {trade_id}.json {trade_id}.csv"));
            self.sign_and_submit(signers, "", &format!("{trade_id}.json"));
        }
        self.apply_action(&format!("transfer {DEFAULTER} fund 10000 --reference proceeds"));
        self.apply_action(&format!(
            "transfer fund {DEFAULTER} 12000 --reference default --to-cycle tuesday"
        ));
        move_earnings(&mut self.earnings, "fund", DEFAULTER, 2_000 * UNIT);
        self.close_day("wednesday", "validator-1", 0);
        assert!(self.list_unpaid_obligations().is_empty());
    }

    fn reconcile_books(&self) {
        assert!(!self.import_statement("monday", "repeated").stdout.contains(" applied\n"));
        let books: Value =
            serde_json::from_str(&self.run_command(&format!("books {OPERATOR}")).stdout).unwrap();
        assert_eq!(get_units(&books["bank_balance"]), self.bank.net_payments.values().sum());
        assert_eq!(get_units(&books["house_accounts"]["fund"]), 13_000 * UNIT);

        let mut feed_balances = Earnings::new();
        for line in parse_lines(&self.run_command(&format!("feed {OPERATOR} --all"))) {
            assert!(line["block_time"].is_string());
            if let Some(participant) = line["participant"].as_str() {
                *feed_balances.entry(participant.into()).or_default() +=
                    get_units(&line["entry"]["cash_change"]);
            } else if line["status"] == "settled" {
                let trade: hinterland_types::Trade =
                    serde_json::from_value(line["trade"].clone()).unwrap();
                move_earnings(
                    &mut feed_balances,
                    trade.buyer.as_str(),
                    trade.seller.as_str(),
                    trade.compute_amount().0,
                );
            }
        }
        let headrooms = parse_lines(&self.run_command(&format!("headroom {OPERATOR}")));
        for (member, earned) in &self.earnings {
            let expected = earned + self.bank.net_payments.get(member).unwrap_or(&0);
            let headroom = headrooms.iter().find(|line| line["participant"] == **member).unwrap();
            assert_eq!(
                (get_units(&headroom["cash_balance"]), feed_balances[member]),
                (expected, expected),
                "{member}"
            );
            let statement = self
                .run_command(&format!("cash-statement {OPERATOR} --participant {member}"))
                .stdout;
            assert!(statement.contains("\n,\"opening\",,,,,0.00000,"), "{member}");
            assert!(
                statement.contains(&format!("\n,\"closing\",,,,,{},", Amount(expected))),
                "{member}"
            );
        }
        let positions = self.run_command(&format!("positions --dir net --as {DEFAULTER}")).stdout;
        assert!(positions.contains("\"positions\": []"), "{positions}");
        let receipts =
            self.run_command("verify --genesis net/genesis.json receipts corrected").stdout;
        assert!(
            receipts.contains("signed by operator-0 and operator-1 and utility-001"),
            "{receipts}"
        );
    }

    /// The period starts with the block of the first cycle, and ends before that of the second.
    fn check_statement_of_period(&self) {
        let cycles = parse_lines(&self.run_command(&format!("cycle list {OPERATOR}")));
        let [from, until] = [0, 1].map(|index| cycles[index]["block_time"].as_str().unwrap());
        let arguments =
            format!("cash-statement --dir net --as {DEFAULTER} --from {from} --until {until}");
        let statement = self.run_command(&arguments).stdout;
        let rows = statement.lines().skip(1).map(|line| Vec::from_iter(line.split(',')));
        let expected = [
            "\"opening\",,,,,-8000.00000",
            "\"obligation\",,\"monday\",8000.00000,8000.00000,",
            "\"payment\",,\"monday\",8000.00000,0.00000,",
            "\"trade\",\"utility-002\",,-18000.00000,-18000.00000,",
            "\"closing\",,,,,-18000.00000",
        ];
        assert_eq!(Vec::from_iter(rows.map(|row| row[1..7].join(","))), expected);
    }
}

#[test]
fn three_business_days_reconcile_with_the_bank_to_the_cent() {
    let workspace = &Workspace::new();
    let cluster =
        "--validators 4 --producers 2 --leaders 2 --participants 4 --block-interval-ms 200";
    workspace.run_command(&format!("devnet up --dir net {cluster}"), 0);
    let details = String::from_iter(
        (0..4).map(|index| format!("utility-00{index},utility-00{index},NL91ABNA0417164300\n")),
    );
    fs::write(workspace.resolve_path("details.csv"), format!("participant,name,iban\n{details}"))
        .unwrap();
    let delivery_start = QuarterHour(QuarterHour::containing(Timestamp::now()).0 + 96);
    let mut house =
        House { workspace, delivery_start, bank: Bank::default(), earnings: Earnings::new() };
    house.run_command("keygen --role participant --output fund");
    house.apply_action("open-house-account fund --public-key fund.public.json");
    house.apply_action("set-risk-price zone-0 100");

    let load_earnings = thread::scope(|scope| {
        let (stop_sender, stop) = mpsc::channel();
        let load = scope.spawn(move || run_load(workspace, delivery_start, stop));
        house.run_first_day();
        house.run_second_day();
        house.run_third_day();
        drop(stop_sender);
        load.join().unwrap()
    });
    assert_eq!(load_earnings.len(), 3);
    load_earnings
        .into_iter()
        .for_each(|(member, units)| *house.earnings.entry(member).or_default() += units);
    house.reconcile_books();
    house.check_statement_of_period();
    house.run_command("audit export --dir net --as auditor --output chain.bin");
    house.run_command("audit replay --genesis net/genesis.json chain.bin");
}
