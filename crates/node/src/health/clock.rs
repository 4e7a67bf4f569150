//! Estimates of clocks. Each is an interval, so that a slow network is never taken for skew.

use hinterland_types::Timestamp;

/// Every time that a peer states is limited to this, so that no sum of them overflows.
const MAX_MILLISECONDS: i64 = 1 << 50;

pub(super) fn limit_milliseconds(value_ms: i64) -> i64 {
    value_ms.clamp(-MAX_MILLISECONDS, MAX_MILLISECONDS)
}

pub(super) fn convert_timestamp(timestamp: Timestamp) -> i64 {
    limit_milliseconds(timestamp.0.try_into().unwrap_or(i64::MAX))
}

/// The bounds on how far one clock is ahead of another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Offset {
    pub min_ms: i64,
    pub max_ms: i64,
}

impl Offset {
    pub fn from_exact(offset_ms: i64) -> Self {
        Self { min_ms: offset_ms, max_ms: offset_ms }
    }

    pub fn subtract(self, other: Self) -> Self {
        Self { min_ms: self.min_ms - other.max_ms, max_ms: self.max_ms - other.min_ms }
    }

    pub fn estimate_ms(self) -> i64 {
        self.min_ms.midpoint(self.max_ms)
    }

    /// Returns the estimate if the magnitude of the offset certainly exceeds `tolerance_ms`.
    pub fn find_excess_ms(self, tolerance_ms: i64) -> Option<i64> {
        (self.min_ms > tolerance_ms || self.max_ms < -tolerance_ms).then(|| self.estimate_ms())
    }

    /// Returns the latest offset that `count` of `offsets` have certainly reached.
    pub fn find_reached(offsets: &[Self], count: usize) -> Option<Self> {
        let mut minima = Vec::from_iter(offsets.iter().map(|offset| offset.min_ms));
        minima.sort_unstable();
        Some(Self::from_exact(minima[minima.len().checked_sub(count)?]))
    }

    /// Returns the bounds on the median of `offsets`. Of two middle values, the one nearer to `own`
    /// is the median. A minority of false offsets cannot move it outside the true ones.
    pub fn find_median(offsets: &[Self], own: Self) -> Option<Self> {
        let (mut minima, mut maxima): (Vec<_>, Vec<_>) =
            offsets.iter().map(|offset| (offset.min_ms, offset.max_ms)).unzip();
        minima.sort_unstable();
        maxima.sort_unstable();
        [offsets.len().checked_sub(1)? / 2, offsets.len() / 2]
            .map(|index| Self { min_ms: minima[index], max_ms: maxima[index] })
            .into_iter()
            .min_by_key(|median| median.subtract(own).estimate_ms().abs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_median_ms(offsets_ms: &[i64]) -> Option<i64> {
        let offsets: Vec<_> = offsets_ms.iter().copied().map(Offset::from_exact).collect();
        Offset::find_median(&offsets, Offset::from_exact(0)).map(Offset::estimate_ms)
    }

    #[test]
    fn a_minority_cannot_move_the_median_and_a_tie_favours_the_own_clock() {
        assert_eq!(find_median_ms(&[]), None);
        assert_eq!(find_median_ms(&[498, MAX_MILLISECONDS, 502]), Some(502));
        assert_eq!(find_median_ms(&[-60_000, -60_000, 1, 2]), Some(1));
        assert_eq!(find_median_ms(&[60_000, 60_000, 1, 2]), Some(2));
    }

    #[test]
    fn an_offset_is_reached_only_by_enough_clocks_however_few_answer() {
        let find_reached_ms = |offsets_ms: &[i64]| {
            let offsets = Vec::from_iter(offsets_ms.iter().copied().map(Offset::from_exact));
            Offset::find_reached(&offsets, 3).map(Offset::estimate_ms)
        };
        assert_eq!(find_reached_ms(&[60_000, 0]), None);
        assert_eq!(find_reached_ms(&[60_000, 0, 60_000]), Some(0));
        assert_eq!(find_reached_ms(&[0, -9_000, 1, -9_000, -9_000, 2, -9_000]), Some(0));
    }

    #[test]
    fn a_long_round_trip_is_not_skew() {
        assert_eq!(Offset { min_ms: -1_900, max_ms: 5 }.find_excess_ms(100), None);
        assert_eq!(Offset { min_ms: -540, max_ms: -460 }.find_excess_ms(100), Some(-500));
    }
}
