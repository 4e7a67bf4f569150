//! Appends an optional field to an encoding that stored blocks already use.
//!
//! The top bit of a count says whether the field follows. A value whose field is empty therefore
//! keeps its encoding and its digest.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

const EXTENSION_FLAG: u32 = 1 << 31;

fn is_empty<T: Default + PartialEq>(extension: &T) -> bool {
    *extension == T::default()
}

pub(crate) fn flag_count<T: Default + PartialEq>(count: u32, extension: &T) -> u32 {
    if is_empty(extension) { count } else { count | EXTENSION_FLAG }
}

pub(crate) fn write_extension<T: Default + PartialEq + BorshSerialize>(
    extension: &T,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if is_empty(extension) { Ok(()) } else { extension.serialize(writer) }
}

/// Returns `flagged_count` without its flag, and the extension.
pub(crate) fn read_extension<T: Default + PartialEq + BorshDeserialize>(
    flagged_count: u32,
    reader: &mut impl io::Read,
) -> io::Result<(u32, T)> {
    if flagged_count & EXTENSION_FLAG == 0 {
        return Ok((flagged_count, T::default()));
    }
    let extension = T::deserialize_reader(reader)?;
    if is_empty(&extension) {
        return Err(io::Error::other("a count announces an extension, which is empty"));
    }
    Ok((flagged_count ^ EXTENSION_FLAG, extension))
}
