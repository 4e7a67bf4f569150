//! Sequences of unsigned integers of 0 to 64 bits, least significant bit first.

#[derive(Default)]
pub(super) struct BitWriter {
    bytes: Vec<u8>,
    /// The bits that follow `bytes`. There are fewer than 64.
    pending_bits: u64,
    pending_count: u32,
}

impl BitWriter {
    /// `value` must have at most `width` significant bits.
    #[inline(always)]
    pub fn write_bits(&mut self, value: u64, width: u32) {
        let bits = u128::from(self.pending_bits) | u128::from(value) << (self.pending_count % 64);
        self.pending_bits = bits as u64;
        self.pending_count += width;
        if self.pending_count >= u64::BITS {
            self.bytes.extend_from_slice(&self.pending_bits.to_le_bytes());
            self.pending_bits = (bits >> u64::BITS) as u64;
            self.pending_count -= u64::BITS;
        }
    }

    /// Pads the last byte with zeros.
    pub fn into_bytes(mut self) -> Vec<u8> {
        let length = self.pending_count.div_ceil(u8::BITS) as usize;
        self.bytes.extend_from_slice(&self.pending_bits.to_le_bytes()[..length]);
        self.bytes
    }
}

/// Reads zeros beyond the end of its bytes, so a read cannot fail.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_offset: 0 }
    }

    /// `width` must be at most 64.
    #[inline(always)]
    pub fn read_bits(&mut self, width: u32) -> u64 {
        let rest = self.bytes.get(self.bit_offset / 8..).unwrap_or_default();
        let window = rest.first_chunk().copied().unwrap_or_else(|| pad_window(rest));
        let bits = (u128::from_le_bytes(window) >> (self.bit_offset % 8)) as u64;
        self.bit_offset += width as usize;
        bits & !u64::MAX.unbounded_shl(width)
    }
}

#[cold]
fn pad_window(bytes: &[u8]) -> [u8; 16] {
    let mut window = [0; 16];
    window[..bytes.len()].copy_from_slice(bytes);
    window
}
