//! Says when a sequence of arrays has reached its limit: the turns of a fixed point, or the sums of
//! the series for its adjoint or its tangent.
//!
//! An array must first have *neared* it on the whole. Then each element is judged by its own size,
//! since they may differ in units. See journal/judging-convergence.md.

use super::tally;
use crate::{Comm, Traced, select, when};

/// A change of so small a part of an element shows no rate.
const ROUNDING: f64 = 64.0 * f64::EPSILON;
/// An element counts as no smaller than this part of the mean of those that move, so that neither the
/// far tail of a plume nor a zero is followed until it underflows.
const RANGE: f64 = 1e-24;
/// An element jitters if it has turned round so often while the array came no closer.
const SWINGS: f64 = 6.0;
/// How much the jitter of elements that miss their tolerance may exceed that of all others.
const LOUDEST: f64 = 1000.0;

/// What is kept of an array between turns: some numbers for each element, and some for all. It
/// starts as zeros.
pub type Past = ([Traced; 5], [Traced; 3]);

/// A turn's result for one array.
#[derive(Clone, Copy)]
pub struct Turn {
    pub size: Traced,
    pub change: Traced,
    pub past: Past,
}

/// Each holds of all arrays on all ranks.
pub struct Verdict {
    pub is_finite: Traced,
    pub has_neared: Traced,
    pub has_ended: Traced,
}

pub struct Judge<'a> {
    pub comm: &'a Comm,
    pub tolerance: f64,
    pub absolute: f64,
    pub most: u64,
    /// How many turns came before this one.
    pub earlier: Traced,
}

impl Judge<'_> {
    pub fn judge(&self, arrays: impl Iterator<Item = Turn>) -> (Verdict, Vec<Past>) {
        let [mut is_finite, mut has_neared, mut has_ended] = [Traced::from(true); 3];
        let pasts = Vec::from_iter(arrays.map(|turn| {
            let allowed = self.tolerance * turn.size + (self.absolute + f64::MIN_POSITIVE);
            let [excess] = tally(self.comm, [turn.change.abs() - allowed]);
            let (has_settled, past) = self.elements(turn, allowed, excess.le(0));
            is_finite &= excess.lt(f64::INFINITY);
            (has_neared, has_ended) = (has_neared & excess.le(0), has_ended & has_settled);
            past
        }));
        (Verdict { is_finite, has_neared, has_ended }, pasts)
    }

    fn elements(&self, turn: Turn, allowed: Traced, has_neared: Traced) -> (Traced, Past) {
        let Turn { size, change, past } = turn;
        let ([last, before, was_close, peak, swings], [floor, least, least_share]) = past;
        let (step, peak, nil) = (change.abs(), peak.maximum(size), floor + f64::MIN_POSITIVE);

        // Aitken's estimate of what is left. It spans two turns, as Jacobi's method may move an
        // element in every other one. Noise can spoil it by chance, but hardly twice in a row.
        let (net, bend) = ((change + last).abs(), (change - before).abs());
        let is_close = self.earlier.ge(2) & (net * (net / (allowed + nil))).le(bend);
        let is_within = step.le(allowed + nil);
        // A slow mode may hide behind a fast one, so it allows for the slowest that `most` has room for.
        let part = select(self.earlier.lt(self.most), (10.0 / self.most as f64).min(1.0), 1.0);
        let is_small = step.le(part * allowed + nil);
        let is_settled = step.le(ROUNDING * size + nil) | is_small & (is_close | was_close.gt(0));

        // Its sign is that of the latest move. The first is none, since it may only set a fill value.
        let way = select(self.earlier.gt(0), change.sign(), 0.0);
        let swings = select(way.eq(0) | (way * swings).gt(0), swings, way * (swings.abs() + 1.0));

        let closely = || {
            let open = |x: Traced| select(is_settled, 0.0, x);
            let moving = |x: Traced| select(swings.eq(0), 0.0, x);
            let fields = [
                open(1.0.into()),
                open(select(swings.abs().gt(SWINGS), 0.0, 1.0)),
                open(step / peak.maximum(step + nil)),
                select(is_within, step, 0.0),
                select(is_within, 0.0, step),
                moving(1.0.into()),
                moving(size),
                moving(peak),
            ];
            let [open, steady, share, within, beyond, movers, sizes, peaks] =
                tally(self.comm, fields);
            let gains = (within + beyond).lt(least) | share.lt(least_share);
            // An element near zero may never come to rest, for the rounding of those that it reads.
            let is_faint = beyond.le(LOUDEST * within + ROUNDING * sizes);
            let floor = self.tolerance * RANGE * peaks / movers.maximum(1.0);
            let lows = [floor, least.minimum(within + beyond), least_share.minimum(share)];
            (open.eq(0) | steady.eq(0) & !gains & is_faint, gains, lows)
        };
        let afar = || (false.into(), true.into(), [floor, f64::MAX.into(), f64::MAX.into()]);
        let (has_settled, gains, [floor, least, share]) = when(has_neared, closely, afar);
        let [least, share] = [least, share].map(|x| select(self.earlier.gt(0), x, f64::MAX));
        let swings = select(gains, swings.sign(), swings);
        let elements = [change, last, select(is_close, 1.0, 0.0), peak, swings];
        (has_settled, (elements, [floor, least, share]))
    }
}
