//! The cells from which a file's decimal mark and date order are inferred.

use foldhash::HashSet;

use crate::header::Cells;
use crate::number::{shows_decimal_mark, shows_grouping};

/// The date order is inferred from this many distinct times, which cover 100 days.
const MAX_SAMPLED_TIMES: usize = 9_600;

/// Each sample is the first of its kind, with its row number.
#[derive(Default)]
pub struct Samples {
    numbers: Vec<(u64, Box<str>)>,
    has_decimal_mark: bool,
    has_grouping: bool,
    times: Vec<(u64, Box<str>)>,
    distinct_times: HashSet<Box<str>>,
}

impl Samples {
    pub fn add_row(&mut self, number: u64, &[.., time, _, quantity, price]: &Cells) {
        for text in [quantity, price] {
            let is_first_mark = !self.has_decimal_mark && shows_decimal_mark(text);
            let is_first_grouping = !self.has_grouping && shows_grouping(text);
            if is_first_mark || is_first_grouping {
                self.has_decimal_mark |= is_first_mark;
                self.has_grouping |= is_first_grouping;
                self.numbers.push((number, text.into()));
            }
        }
        if self.times.len() < MAX_SAMPLED_TIMES && !self.distinct_times.contains(time) {
            self.distinct_times.insert(time.into());
            self.times.push((number, time.into()));
        }
    }

    /// Removes the samples of the rows from `first_number` on.
    pub fn truncate(&mut self, first_number: u64) {
        self.numbers.retain(|(number, _)| *number < first_number);
        self.times.retain(|(number, _)| *number < first_number);
    }

    pub fn iter_numbers(&self) -> impl Iterator<Item = (u64, &str)> + Clone {
        self.numbers.iter().map(|(number, text)| (*number, &**text))
    }

    pub fn iter_times(&self) -> impl Iterator<Item = (u64, &str)> {
        self.times.iter().map(|(number, text)| (*number, &**text))
    }
}
