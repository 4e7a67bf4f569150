//! Converts the cells of a table to trades.

use std::ops::{ControlFlow, RangeInclusive};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use hinterland_types::{Name, QuarterHour, Trade, TradeError};

use crate::convention::Convention;
use crate::header::COLUMNS;
use crate::names::Names;
use crate::number::{NumberFormat, parse_duration};
use crate::table::{Problem, Row, Table};
use crate::time::{self, DateOrder};
use crate::{ReadOptions, TradeList, trade_id};

const MAX_REPORTED_ERRORS: usize = 50;

pub struct RowParser<'a> {
    options: &'a ReadOptions,
    names: &'a Names<'a>,
    signer: Name,
    number_format: NumberFormat,
    date_order: Convention<DateOrder>,
    window: Option<RangeInclusive<QuarterHour>>,
    /// A file has few distinct times, and a time is tried against many formats.
    quarter_hours: HashMap<Box<str>, QuarterHour>,
    errors: Vec<String>,
}

impl<'a> RowParser<'a> {
    /// Infers the conventions that `options` leaves open from `table`.
    pub fn new(
        table: &Table,
        options: &'a ReadOptions,
        names: &'a Names<'a>,
        signer: Name,
        window: Option<RangeInclusive<QuarterHour>>,
    ) -> Self {
        let (numbers, times) = (table.samples.iter_numbers(), table.samples.iter_times());
        Self {
            options,
            names,
            signer,
            number_format: NumberFormat::select(options.decimal_mark, table.separator(), numbers),
            date_order: Convention::select(options.date_order, times, time::interpret_time),
            window,
            quarter_hours: HashMap::default(),
            errors: Vec::new(),
        }
    }

    /// Returns the trade of each row of `table`, or lists the errors.
    pub fn parse_rows(mut self, table: &Table) -> Result<TradeList> {
        let mut trades = TradeList::with_capacity(table.row_count());
        let mut first_row_numbers = Vec::with_capacity(table.row_count());
        table.visit_rows(|row| {
            if self.errors.len() >= MAX_REPORTED_ERRORS {
                self.errors.push(format!("row {} and later rows were not checked", row.number));
                return ControlFlow::Break(());
            }
            if let Some(trade) = self.parse_row(row) {
                match trades.push_row(&trade) {
                    None => first_row_numbers.push(row.number),
                    Some(index) => {
                        check_repetition(&trade, &trades.get_trade(index), first_row_numbers[index])
                            .unwrap_or_else(|error| self.report_error(row, "trade_id", error))
                    }
                }
            }
            ControlFlow::Continue(())
        })?;
        self.errors.extend(table.truncation.clone());
        ensure!(self.errors.is_empty(), "the file has errors:\n  {}", self.errors.join("\n  "));
        Ok(trades)
    }

    /// Returns the trade of `row`, or records an error for each invalid cell.
    fn parse_row(&mut self, row: &Row) -> Option<Trade> {
        if let Some(problem @ (Problem::Defect(text) | Problem::Ambiguity(text))) = row.problem {
            self.errors.push(format!("row {}: {text}", row.number));
            if matches!(problem, Problem::Defect(_)) {
                return None;
            }
        }
        let names = self.names;
        let trade_id = self.parse_cell(row, 0, |_, text| trade_id::parse_trade_id(text));
        let buyer = self.parse_cell(row, 1, |_, text| names.find_participant(text));
        let seller = self.parse_cell(row, 2, |_, text| names.find_participant(text));
        let zone = self.parse_cell(row, 3, |_, text| names.find_zone(text));
        let delivery_start = self.parse_cell(row, 4, Self::parse_quarter_hour);
        let duration_min = self.parse_cell(row, 5, |_, text| Ok(parse_duration(text)?));
        let quantity_mwh =
            self.parse_cell(row, 6, |parser, text| parser.number_format.parse_number(text));
        let price_per_mwh =
            self.parse_cell(row, 7, |parser, text| parser.number_format.parse_number(text));
        let trade = Trade {
            trade_id: trade_id?,
            buyer: buyer?,
            seller: seller?,
            zone: zone?,
            delivery_start: delivery_start?,
            duration_min: duration_min?,
            quantity_mwh: quantity_mwh?,
            price_per_mwh: price_per_mwh?,
        };
        let result = names.directory.check_trade(self.signer, &trade);
        result.map_err(|error| self.report_error(row, get_column(&error), error)).ok()?;
        Some(trade)
    }

    fn parse_cell<T>(
        &mut self,
        row: &Row,
        column_index: usize,
        parse: impl FnOnce(&mut Self, &str) -> Result<T>,
    ) -> Option<T> {
        let text = Some(row.cells[column_index]).filter(|text| !text.is_empty());
        let result = text.context("the cell is empty").and_then(|text| parse(self, text));
        result.map_err(|error| self.report_error(row, COLUMNS[column_index], error)).ok()
    }

    fn parse_quarter_hour(&mut self, text: &str) -> Result<QuarterHour> {
        if let Some(&quarter_hour) = self.quarter_hours.get(text) {
            return Ok(quarter_hour);
        }
        let time_zone = self.options.time_zone.as_ref();
        let quarter_hour = time::parse_time(text, time_zone, &self.date_order)?.try_into()?;
        if let Some(window) = &self.window {
            ensure!(
                window.contains(&quarter_hour),
                "{text:?} is {quarter_hour}, outside the delivery window from {} to {}",
                window.start(),
                window.end()
            );
        }
        self.quarter_hours.insert(text.into(), quarter_hour);
        Ok(quarter_hour)
    }

    fn report_error(&mut self, row: &Row, column: &str, error: impl std::fmt::Display) {
        self.errors.push(format!("row {}, column {column}: {error:#}", row.number));
    }
}

/// Checks a `trade` whose identity is also that of `first_trade`.
fn check_repetition(trade: &Trade, first_trade: &Trade, first_row_number: u64) -> Result<()> {
    ensure!(
        trade == first_trade,
        "row {first_row_number} has {} with other terms",
        trade.to_identity()
    );
    ensure!(
        !trade_id::may_be_rounded(trade.trade_id.as_str()),
        "row {first_row_number} also has {}, which a spreadsheet may have rounded; {}",
        trade.trade_id,
        trade_id::REMEDY
    );
    Ok(())
}

fn get_column(error: &TradeError) -> &'static str {
    match error {
        TradeError::UnknownParticipant { field, .. } => field,
        TradeError::UnknownZone { .. } => "zone",
        TradeError::SameParty { .. } | TradeError::Unauthorised { .. } => "buyer or seller",
        TradeError::InvalidDuration { .. } => "duration_min",
        TradeError::InvalidQuantity { .. } => "quantity_mwh",
        TradeError::InvalidPrice { .. } => "price_per_mwh",
    }
}
