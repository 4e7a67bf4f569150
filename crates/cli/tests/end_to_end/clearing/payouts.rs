//! A simulated bank executes every order, and must never pay a member more than it has earned.

use super::bank::{Bank, parse_units};
use crate::harness::{Output, Workspace};

const OPERATOR: &str = "--dir net --as operator-0";
const HOUSE_IBAN: &str = "--house-iban DE89370400440532013000";

impl Workspace {
    /// `utility-001` and `utility-002` each earn `price`.
    fn settle_day(&self, trade_id: &str, price: u32) {
        self.write_trades("day.csv", &[(trade_id, &(price / 2).to_string())]);
        let text = std::fs::read_to_string(self.resolve_path("day.csv")).unwrap();
        let second_row = text.lines().last().unwrap().replace("utility-001", "utility-002");
        self.write_file("day.csv", &format!("{text}{second_row}\n"));
        self.run_command("submit --dir net --as exchange --receipts receipts day.csv", 0);
    }

    fn close_cycle(&self, cycle: &str) {
        self.run_command(
            &format!("transaction apply --dir net close-cycle {cycle} --value-date 2030-01-31"),
            0,
        );
    }

    #[track_caller]
    fn order_payouts(&self, options: &str, expected_status: i32) -> Output {
        let details = "participant,name,iban\nutility-001,utility-001,NL91ABNA0417164300\n\
                       utility-002,utility-002,GB29NWBK60161331926819\n";
        self.write_file("details.csv", details);
        let files = format!("--bank-details details.csv --house-name House {HOUSE_IBAN}");
        self.run_command(&format!("cycle payouts {OPERATOR} {files} {options}"), expected_status)
    }

    fn record_payouts(&self, rows: &str) {
        self.write_file(
            "rows.csv",
            &format!("participant,direction,amount,reference,cycle\n{rows}\n"),
        );
        self.run_command("transaction apply --dir net record-payments rows.csv", 0);
    }
}

#[track_caller]
fn assert_paid(bank: &Bank, expected: [&str; 2]) {
    let actual =
        ["utility-001", "utility-002"].map(|name| -bank.net_payments.get(name).unwrap_or(&0));
    assert_eq!(actual, expected.map(parse_units));
}

#[test]
fn no_further_order_and_no_restore_repeats_a_payout() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    let names = Vec::from_iter(workspace.list_running_nodes().iter().map(ToString::to_string));
    let restart_network = |script: &str, command: Option<&str>| {
        workspace.run_command("devnet down --dir net", 0);
        let mut shell = std::process::Command::new("sh");
        assert!(
            shell
                .args(["-c", script])
                .current_dir(workspace.resolve_path(""))
                .status()
                .unwrap()
                .success()
        );
        let output = command.map(|command| workspace.run_command(command, 0).stdout);
        workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
        workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
        output
    };
    restart_network("cp -a net/data backup", None);
    let mut bank = Bank::default();

    workspace.settle_day("T-1", 1000);
    workspace.close_cycle("monday");
    let first_order = workspace.order_payouts("monday --exclude utility-002", 0).stdout;
    bank.execute_order(&first_order);
    assert_eq!(workspace.order_payouts("monday --exclude utility-002", 0).stdout, first_order);
    assert!(workspace.order_payouts("monday", 1).stderr.contains("needs a new --message-id"));
    let output = workspace.order_payouts("monday --message-id M-2 --order-directory empty", 1);
    assert!(output.stderr.contains("has no earlier one"), "{output:?}");
    let output = workspace.order_payouts("monday --message-id M-2", 0);
    assert!(output.stderr.contains("utility-001 is omitted"), "{output:?}");
    bank.execute_order(&output.stdout);
    assert_eq!(workspace.order_payouts("monday --message-id M-3", 1).stdout, "");
    assert_paid(&bank, ["1000", "1000"]);

    // The bank rejects the first order of this cycle for utility-002.
    workspace.settle_day("T-2", 700);
    workspace.close_cycle("tuesday");
    bank.execute_order(&workspace.order_payouts("tuesday", 0).stdout);
    bank.book_entry("utility-002", parse_units("700"), "");
    bank.execute_order(
        &workspace.order_payouts("tuesday --message-id T-2 --reorder utility-002", 0).stdout,
    );
    assert_paid(&bank, ["1700", "1700"]);

    // One cycle under a new id takes the trades of both abandoned ones.
    let summary =
        restart_network("rm -r net/data && mv backup net/data", Some("restore run --dir net"));
    let epoch =
        &serde_json::from_str::<serde_json::Value>(&summary.unwrap()).unwrap()["next_epoch"];
    workspace.settle_day("T-1", 1000);
    workspace.settle_day("T-2", 700);
    workspace.settle_day("T-3", 50);
    workspace.close_cycle("repeated");
    let options = format!("repeated --reconciled-restore {epoch} --message-id R-1");
    let output = workspace.order_payouts(&options, 1);
    assert!(
        output
            .stderr
            .contains("utility-001 is omitted: orders from before the restore pay it 1700.00"),
        "{output:?}"
    );
    workspace.record_payouts("utility-001,to,1000,B-1,repeated\nutility-001,to,700,B-2,");
    assert!(workspace.order_payouts(&options, 1).stderr.contains("restore pay it 700.00"));
    workspace.run_command(
        "transaction apply --dir net reverse-payment-to utility-001 700 --reference B-2",
        0,
    );
    workspace.record_payouts("utility-001,to,700,B-2/2,repeated\nutility-002,to,1700,B-3,repeated");
    bank.execute_order(
        &workspace.order_payouts(&format!("{options} --reorder utility-002"), 0).stdout,
    );
    assert_paid(&bank, ["1750", "1750"]);
}
