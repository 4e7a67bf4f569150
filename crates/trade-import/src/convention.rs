//! A choice between two ways to write values, which holds for a whole file.

use anyhow::{Result, bail};
use clap::ValueEnum;

/// The two values of a command-line option.
pub trait Style: ValueEnum + Copy + PartialEq {
    const OPTION: &str;

    fn format_option(self) -> String {
        let value = self.to_possible_value().expect("no variant is skipped");
        format!("{} {}", Self::OPTION, value.get_name())
    }
}

/// The value of a cell under each style in which it is valid.
pub type Interpretations<S, T> = Vec<(S, T)>;

pub fn list_interpretations<S: Style, T>(parse: impl Fn(S) -> Option<T>) -> Interpretations<S, T> {
    S::value_variants().iter().filter_map(|&style| Some((style, parse(style)?))).collect()
}

pub enum Convention<S> {
    /// The user passed the option.
    Declared(S),
    /// This cell is the first that is valid in only one style.
    Inferred {
        style: S,
        row_number: u64,
        text: Box<str>,
    },
    Unknown,
}

impl<S: Style> Convention<S> {
    /// `cells` are pairs of a row number and a text.
    pub fn select<'a, T>(
        declared_style: Option<S>,
        mut cells: impl Iterator<Item = (u64, &'a str)>,
        interpret: impl Fn(&str) -> Interpretations<S, T>,
    ) -> Self {
        let infer = |(row_number, text): (u64, &str)| match interpret(text)[..] {
            [(style, _)] => Some(Self::Inferred { style, row_number, text: text.into() }),
            _ => None,
        };
        declared_style
            .map(Self::Declared)
            .or_else(|| cells.find_map(infer))
            .unwrap_or(Self::Unknown)
    }

    /// Returns the value of `text` in this convention, or `None` if it is valid in no style. If
    /// the convention is unknown, `default_style` decides between different values.
    pub fn resolve<T: PartialEq + ToString>(
        &self,
        text: &str,
        mut interpretations: Interpretations<S, T>,
        default_style: Option<S>,
    ) -> Result<Option<T>> {
        let style = match (self, &interpretations[..]) {
            (_, []) => return Ok(None),
            (Self::Declared(style) | Self::Inferred { style, .. }, _) => *style,
            (Self::Unknown, [(first_style, first), (second_style, second)]) if first != second => {
                let Some(style) = default_style else {
                    bail!(
                        "{text:?} is ambiguous: it is {} with {} and {} with {}",
                        first.to_string(),
                        first_style.format_option(),
                        second.to_string(),
                        second_style.format_option()
                    );
                };
                style
            }
            (Self::Unknown, [(style, _), ..]) => *style,
        };
        let required_option = || interpretations[0].0.format_option();
        match (interpretations.iter().position(|(other, _)| *other == style), self) {
            (Some(index), _) => Ok(Some(interpretations.swap_remove(index).1)),
            (None, Self::Inferred { row_number, text: other_text, .. }) => bail!(
                "{text:?} needs {}, but {other_text:?} in row {row_number} needs {}; use one \
                 convention in the file",
                required_option(),
                style.format_option()
            ),
            (None, _) => bail!("{text:?} is not valid with {}", style.format_option()),
        }
    }
}
