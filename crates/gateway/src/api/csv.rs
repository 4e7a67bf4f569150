//! Reads a request's CSV file as `hinterland submit` does.

use clap::ValueEnum;
use hinterland_reports::parse_time_zone;
use hinterland_trade_import::{ReadOptions, TableOptions, TradeFile, TradeText, parse_trades};
use hinterland_types::Directory;

use super::GatewayState;
use super::error::{ApiResult, ErrorCode};

/// The options of [`ReadOptions`], as a query has them.
pub struct CsvOptions {
    pub time_zone: Option<String>,
    pub date_order: Option<String>,
    pub decimal_mark: Option<String>,
    pub hash_rows: Option<String>,
    pub assume_complete: Option<bool>,
    pub expected_row_count: Option<usize>,
    pub ignore_column: Option<String>,
}

impl CsvOptions {
    pub async fn parse_file(self, state: &GatewayState, bytes: &[u8]) -> ApiResult<TradeFile> {
        let time_zone = self.time_zone.as_deref().map(parse_time_zone).transpose();
        let ignored_columns = self.ignore_column.iter().flat_map(|list| list.split(','));
        let options = ReadOptions {
            time_zone: time_zone.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?,
            date_order: parse_choice("date_order", self.date_order)?,
            decimal_mark: parse_choice("decimal_mark", self.decimal_mark)?,
            hash_rows: parse_choice("hash_rows", self.hash_rows)?,
            table: TableOptions {
                assume_complete: self.assume_complete == Some(true),
                expected_row_count: self.expected_row_count,
                ignored_columns: ignored_columns.map(String::from).collect(),
            },
        };
        let read_rows = |directory: &Directory| {
            tokio::task::block_in_place(|| {
                parse_trades(&TradeText::decode(bytes), &options, directory, state.name, None)
            })
        };
        let result = match read_rows(&state.reader.get_directory()) {
            Ok(file) if !file.needs_current_directory => Ok(file),
            _ => state.reader.check_directory(read_rows).await?,
        };
        let result = match result.as_ref().ok().and_then(|file| file.currency.clone()) {
            Some(currency) => {
                let terms = state.reader.get_clearing_terms(state.name).await?.value;
                currency.check_ledger_currency(terms.currency).and(result)
            }
            None => result,
        };
        result.map_err(|error| {
            ErrorCode::InvalidRequest.with_message(format_args!(
                "nothing was accepted: {error:#}\nAn option such as --time-zone is the query \
                 parameter time_zone."
            ))
        })
    }
}

fn parse_choice<T: ValueEnum>(name: &str, text: Option<String>) -> ApiResult<Option<T>> {
    text.map(|text| T::from_str(&text, true)).transpose().map_err(|error| {
        ErrorCode::InvalidRequest.with_message(format_args!("the parameter {name} has an {error}"))
    })
}
