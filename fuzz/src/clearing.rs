//! Valid clearing actions and bank files.

use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;

use crate::{BLOCKS, FIXTURE};

pub const HOUSE_IBAN: &str = "DE89370400440532013000";

pub fn create_cycle() -> Cycle {
    Cycle {
        cycle: parse_name("monday"),
        cycle_number: 1,
        value_date: "2030-02-01".parse().unwrap(),
        height: Height(9),
        block_time: "2030-01-31T17:00:00Z".parse().unwrap(),
        obligation_count: 2,
        total_from_participants: CENT,
        total_to_participants: CENT,
        salt: Salt::ZERO,
        lines_digest: Hash::ZERO,
    }
}

/// Returns a camt.053 file that pays an obligation of [`create_cycle`], and a table of each kind.
pub fn create_bank_files() -> Vec<String> {
    let (cycle, participant) = ((1, create_cycle().cycle), (1, get_utility_name(1)));
    let reference = ObligationReference::new(FIXTURE.chain.id(), cycle, participant);
    let transaction = format!(
        "<TxDtls><Refs><AcctSvcrRef>T1</AcctSvcrRef><EndToEndId>E1</EndToEndId></Refs>\
         <Amt Ccy=\"EUR\">10.50</Amt><CdtDbtInd>CRDT</CdtDbtInd><RltdPties><Dbtr><Nm>A</Nm></Dbtr>\
         </RltdPties><RmtInf><Ustrd>{reference}</Ustrd></RmtInf></TxDtls>"
    );
    let create_statement = |amount, count| {
        format!(
            "<Document><BkToCstmrStmt><Stmt><Acct><Id><IBAN>{HOUSE_IBAN}</IBAN></Id></Acct><Ntry>\
             <Amt Ccy=\"EUR\">{amount}</Amt><CdtDbtInd>CRDT</CdtDbtInd><RvslInd>false</RvslInd>\
             <Sts><Cd>BOOK</Cd></Sts><AcctSvcrRef>B1</AcctSvcrRef><NtryDtls>{}</NtryDtls></Ntry>\
             </Stmt></BkToCstmrStmt></Document>",
            transaction.repeat(count)
        )
    };
    vec![
        create_statement("10.50", 1),
        create_statement("21", 2),
        "participant,direction,amount,reference,cycle,currency\nutility-001,from,10.50,B1,monday,EUR\n".into(),
        "Title\nparticipant;amount;cycle\nutility-001;-1.000,50;\nutility-002;1.000,50;monday\n".into(),
        format!("participant,name,iban,bic\nutility-001,\"A, B\",{HOUSE_IBAN},COBADEFFXXX\n"),
    ]
}

/// Returns every clearing action, and a change of the nodes with its readiness, to follow [`BLOCKS`].
pub fn create_valid_actions() -> Vec<AdminAction> {
    let [participant, other] = [0, 1].map(get_utility_name);
    let Cycle { cycle, value_date, .. } = create_cycle();
    let (direction, amount) = (PaymentDirection::FromParticipant, CENT);
    let reference: PaymentReference = "B1".parse().unwrap();
    let trade = FIXTURE.create_trade("t1", 0, 1);
    let replacement = FIXTURE.create_trade("replacement", 0, 1);
    let tree = &BLOCKS[0].1;
    let is_trade = |&index: &u32| tree.get_result(index).is_some_and(|r| r.trade == trade.to_ref());
    let location = ResultLocation {
        height: Height(1),
        leaf_index: (0..tree.leaf_count()).find(is_trade).unwrap(),
    };
    let create_entry = |(participant, amount)| TransferRow { participant, amount, cycle: None };
    let payment = PaymentRow {
        participant,
        direction,
        amount,
        reference: reference.clone(),
        cycle: Some(cycle),
        other_references: vec![reference.clone()],
        booking_date: Some(DeliveryDay(22_000)),
        allow_similar_reference: true,
    };
    let change = NodeChange::new(Epoch(0), vec![NodeId::new(Role::Producer, 2)], Vec::new());
    vec![
        AdminAction::SetCollateral { participant, collateral: amount },
        AdminAction::SetRiskPrice(RiskPrice { zone: trade.zone, risk_price: trade.price_per_mwh }),
        AdminAction::SetCurrency { currency: Currency::default() },
        AdminAction::CloseCycle { cycle, value_date },
        AdminAction::RecordPayments { payments: vec![payment] },
        AdminAction::ReversePayment { participant, direction, amount, reference },
        AdminAction::CancelTrade {
            trade: trade.into(),
            location,
            restore_epoch: Epoch(0),
            replacement: Some(replacement.into()),
        },
        AdminAction::OpenHouseAccount {
            participant: parse_name("house"),
            public_key: FIXTURE.node_keys[&NodeId::new(Role::Leader, 0)].network_key.public_key(),
            credit_limit: MAX_CREDIT_LIMIT,
        },
        AdminAction::PostEntries {
            reference: "fee".parse().unwrap(),
            entries: [(participant, amount), (other, Amount(-amount.0))].map(create_entry).into(),
        },
        AdminAction::SuspendParticipant { participant },
        AdminAction::CloseOut {
            participant,
            confirmed_by: Some(other),
            trades: vec![FIXTURE.create_trade("close-out", 1, 0)],
        },
        AdminAction::ChangeNodes(change.clone()),
        AdminAction::ActivateChange {
            signatures: FIXTURE.sign_readiness(&change, Slot(3), &[]),
            change,
        },
    ]
}
