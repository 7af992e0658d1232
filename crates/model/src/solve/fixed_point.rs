//! Nonlinear equations `x = update(x)`, differentiated at their solution.
//!
//! The iterations that find it are not differentiated. The update is then applied once more, in a
//! loop of one turn that [`Op::FixedPoint`] marks, so the program holds the equation itself. The
//! adjoint `w = g + J' w` is the sum of the series `g + J' g + ...`, and each reversal of that turn
//! adds one term.

use super::convergence::{Judge, Past, Turn, Verdict};
use super::{aside, state_tolerance, tally};
use crate::error::ensure;
use crate::state::{flatten, flatten_carried, refill};
use crate::trace::{self, Mark, emit_effect, keeping_site, mark};
use crate::{
    Comm, DType, Grid, State, Traced, custom_as, for_loop, insist, select, while_loop, zeros,
};
use ebbtide_ir::{Inst, MAX_STEPS, Op, Role};
use std::cell::Cell;

/// Repeats an update until it changes nothing. Its sums are exact, so it takes the same turns for
/// every rank count.
#[derive(Clone, Copy, Debug)]
pub struct FixedPoint {
    /// It stops when what is left of each element's way is at most this, times its size.
    pub tolerance: f64,
    /// What is allowed beyond that, for an array whose solution may be zero.
    pub absolute: f64,
    /// The job fails, forward or in reverse, unless each array's mean change meets the tolerance in
    /// so many turns. Small or slow elements may take up to four times as many, and 100 more.
    pub most: u64,
}

impl Default for FixedPoint {
    fn default() -> Self {
        Self { tolerance: 1e-10, absolute: 0.0, most: 1000 }
    }
}

/// Numbers whose values mean nothing. Their cotangents hold each array's sum and past, the count of
/// terms and whether they have neared their limit, and last whether the series goes on.
type Progress = (Vec<(Traced, Past)>, [Traced; 2], Traced);

impl FixedPoint {
    /// The `x` that `update` leaves as it is. Derivatives reach all else that `update` uses, and do
    /// not depend on `guess`. Near the solution, `update` must shrink errors, as Newton's step does.
    #[track_caller]
    pub fn solve<S: State>(self, comm: &Comm, update: impl Fn(S) -> S, guess: S) -> S {
        let Self { tolerance, absolute, most } = self;
        ensure!(absolute >= 0.0 && absolute.is_finite(), Bounds, "`absolute` cannot be {absolute}");
        ensure!(most > 0, Bounds, "a fixed point needs a turn, so `most` cannot be 0");
        state_tolerance(tolerance);
        let start = Vec::from_iter(flatten(&guess).into_iter().map(|x| x.cast(DType::Float)));
        let form = refill(&guess, &start);
        let update =
            |x: &[Traced]| flatten_carried(&form, &keeping_site(|| update(refill(&form, x))));
        let is_nested = Cell::new(trace::with(|recorder| recorder.repeating > 0));
        let run = Run { method: self, is_nested: &is_nested };
        let found = keeping_site(|| {
            custom_as(Role::Solver, (), |()| run.iterate(comm, &update, start), |(), _, _| ())
        });
        let found = Vec::from_iter(found.into_iter().map(Traced::stop_gradient));

        let zero = Traced::from(0.0);
        let progress =
            (Vec::from_iter(found.iter().map(|&x| (x, ([x; 5], [zero; 3])))), [zero; 2], zero);
        let last = for_loop(1, (progress, found), |state, _| {
            emit_effect(Op::FixedPoint { most: run.utmost() }, &[state.0.2]);
            let (progress, x) = run.watch(comm, state);
            (progress, update(&x))
        });
        refill(&form, &run.watch(comm, last).1)
    }
}

#[derive(Clone, Copy)]
struct Run<'a> {
    method: FixedPoint,
    /// Whether it lies in an inner loop, or its update has turned out to hold one.
    is_nested: &'a Cell<bool>,
}

impl Run<'_> {
    fn iterate(
        self,
        comm: &Comm,
        update: &impl Fn(&[Traced]) -> Vec<Traced>,
        start: Vec<Traced>,
    ) -> Vec<Traced> {
        let FixedPoint { tolerance, absolute, most } = self.method;
        let pasts = start.iter().map(|x| ([zeros(&x.shape()); 5], [Traced::from(0.0); 3]));
        let (pasts, [no, yes]) = (Vec::from_iter(pasts), [false, true].map(Traced::from));
        let (x, _, [is_finite, _, has_ended]) = while_loop(
            self.utmost(),
            (start, pasts, [yes, no, no]),
            |&(_, _, [is_finite, has_neared, has_ended]), turns| {
                !has_ended & is_finite & self.may_go_on(turns, has_neared)
            },
            |(x, pasts, [_, had_neared, _]), earlier| {
                let next = update(&x);
                self.is_nested.set(self.is_nested.get() || has_traced_a_loop());
                let turns = next.iter().zip(x).zip(pasts).map(|((&new, old), past)| {
                    let [new, old] = [new, old].map(without_gaps);
                    Turn { size: new.abs(), change: new - old, past }
                });
                let (Verdict { is_finite, has_neared, has_ended }, pasts) =
                    Judge { comm, tolerance, absolute, most, earlier }.judge(turns);
                (next, pasts, [is_finite, had_neared | has_neared, has_ended])
            },
        );
        bound_latest_loop(self.utmost());
        insist(is_finite, "the iteration for a fixed point gave a number that is not finite");
        let failure = format!(
            "the fixed point did not converge to {tolerance:e} in {most} turns. Damp the update, \
             use Newton's step, or raise `most`. An array whose solution is zero needs `absolute`"
        );
        insist(has_ended, &failure);
        x
    }

    /// The tail of a plume has more digits to gain than its core, and noise takes some turns to be
    /// known for that. But memory is planned for the messages of all turns, and nested bounds multiply.
    fn utmost(self) -> u64 {
        let most = self.method.most;
        let more = if self.is_nested.get() { most / 2 } else { most.saturating_mul(3) };
        most.saturating_add(more).saturating_add(100).min(MAX_STEPS).max(most)
    }

    fn may_go_on(self, turns: Traced, has_neared: Traced) -> Traced {
        turns.lt(self.method.most) | has_neared & turns.lt(self.utmost())
    }

    /// Changes neither `x` nor its cotangent, which it takes for the next term of the series.
    fn watch(self, comm: &Comm, state: (Progress, Vec<Traced>)) -> (Progress, Vec<Traced>) {
        let rule = |_, _, (progress, terms): (Progress, Vec<Traced>)| {
            mark(zeros(&[0]), Mark::ExactRule);
            // A plan keeps room for the messages of all turns, unless it sees each wait for all ranks.
            tally(comm, [Traced::from(0.0)]);
            (aside(progress, |progress| self.add(comm, progress, &terms)), terms)
        };
        custom_as(Role::Series, state, |state| state, rule)
    }

    fn add(self, comm: &Comm, progress: Progress, terms: &[Traced]) -> Progress {
        let FixedPoint { tolerance, most, .. } = self.method;
        let (arrays, [earlier, had_neared], _) = progress;
        let mut sums = Vec::new();
        let turns = arrays.into_iter().zip(terms).map(|((sum, past), &term)| {
            let (change, ([.., peak, _], _)) = (without_gaps(term), past);
            sums.push(sum + change);
            // Terms may cancel, and a series has no `absolute`.
            Turn { size: (sum + change).abs().maximum(peak), change, past }
        });
        let (Verdict { is_finite, has_neared, has_ended }, pasts) =
            Judge { comm, tolerance, absolute: 0.0, most, earlier }.judge(turns);
        let has_neared = has_neared | had_neared.gt(0);
        let failure = format!(
            "the tangent or the adjoint of the fixed point did not converge to {tolerance:e} in {most} turns. The \
             update must have finite slopes at the solution, and shrink errors there: damp it, use \
             Newton's step, or raise `most`"
        );
        insist(is_finite & (has_ended | self.may_go_on(earlier, has_neared)), &failure);
        let counts = [earlier + 1.0, select(has_neared, 1.0, 0.0)];
        (sums.into_iter().zip(pasts).collect(), counts, select(has_ended, 0.0, 1.0))
    }
}

/// Land may hold NaN. Any number there must settle as the water does, since the model may read it.
fn without_gaps(x: Traced) -> Traced {
    Grid::water_in(x).map_or(x, |wet| select(wet, x, select(x.isfinite(), x, 0.0)))
}

/// In the innermost open block.
fn has_traced_a_loop() -> bool {
    fn has_loop(insts: &[Inst]) -> bool {
        let is_or_has =
            |op: &Op| matches!(op, Op::Repeat { .. }) || op.blocks().any(|x| has_loop(&x.insts));
        insts.iter().any(|inst| is_or_has(&inst.op))
    }
    trace::with(|recorder| recorder.builder.open_blocks().pop().is_some_and(has_loop))
}

/// Its bound is known only once its body has been traced.
fn bound_latest_loop(turns: u64) {
    trace::with(|recorder| {
        let mut insts = recorder.builder.take_back();
        if let Some(Inst { op: Op::Repeat { most, .. }, .. }) = insts.last_mut() {
            *most = turns;
        }
        insts.into_iter().for_each(|inst| recorder.builder.append(inst));
    });
}
