//! A trade file, which is also the gateway's CSV body, yields only trades that its signer may confirm.
#![no_main]

use hinterland_fuzz::FIXTURE;
use hinterland_trade_import::{ReadOptions, TradeText, parse_trades};
use hinterland_types::testing::get_utility_name;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (directory, signer) = (FIXTURE.chain.genesis_directory(), get_utility_name(0));
    let text = TradeText::decode(bytes);
    if let Ok(file) = parse_trades(&text, &ReadOptions::default(), directory, signer, None) {
        for trade in file.trades.iter_rows() {
            assert!(directory.may_confirm(signer, trade.buyer, trade.seller));
            assert!(file.trades.find_index(&trade).is_some());
        }
    }
});
