//! Nonlinear equations `x = update(x)`, differentiated at their solution.
//!
//! The iterations that find it are not differentiated. The update is then applied once more, in a
//! loop of one turn that [`Op::FixedPoint`] marks, so the program holds the equation itself. The
//! adjoint `w = g + J' w` is the sum of the series `g + J' g + ...`, and each reversal of that turn
//! adds one term.

use super::state_tolerance;
use crate::error::ensure;
use crate::state::{flatten, flatten_carried, refill};
use crate::trace::{Mark, emit_effect, keeping_site, mark};
use crate::{Comm, DType, State, Traced, custom_as, for_loop, insist, select, while_loop};
use ebbtide_ir::{Op, Role};

/// Repeats an update until it changes nothing. Its sums are exact, so it takes the same turns for
/// every rank count.
#[derive(Clone, Copy, Debug)]
pub struct FixedPoint {
    /// It stops when each array's mean change is at most this, times that array's mean size.
    pub tolerance: f64,
    /// What is allowed beyond that, for an array whose solution may be zero.
    pub absolute: f64,
    /// Needing more turns fails the job, forward or in reverse.
    pub most: u64,
}

impl Default for FixedPoint {
    fn default() -> Self {
        Self { tolerance: 1e-10, absolute: 0.0, most: 1000 }
    }
}

/// Numbers whose values mean nothing. Their cotangents say whether the series goes on, how many terms
/// it has had, and their total size in each array.
type Progress = (Traced, Traced, Vec<Traced>);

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
        let found = keeping_site(|| {
            custom_as(Role::Solver, (), |()| self.iterate(comm, &update, start), |(), _, _| ())
        });
        let found = Vec::from_iter(found.into_iter().map(Traced::stop_gradient));

        let zero = Traced::from(0.0);
        let progress = (zero, zero, vec![zero; found.len()]);
        let last = for_loop(1, (progress, found), |state, _| {
            emit_effect(Op::FixedPoint { most }, &[state.0.0]);
            let (progress, x) = self.watch(comm, state);
            (progress, update(&x))
        });
        refill(&form, &self.watch(comm, last).1)
    }

    fn iterate(
        self,
        comm: &Comm,
        update: &impl Fn(&[Traced]) -> Vec<Traced>,
        start: Vec<Traced>,
    ) -> Vec<Traced> {
        let Self { tolerance, absolute, most } = self;
        let (x, has_ended, is_finite) = while_loop(
            most,
            (start, Traced::from(false), Traced::from(true)),
            |&(_, has_ended, is_finite), turns| !has_ended & is_finite & turns.lt(most),
            |(x, ..), _| {
                let next = update(&x);
                let excess = |(&new, &old): (&Traced, &Traced)| {
                    comm.sum((new - old).abs() - (tolerance * new.abs() + absolute))
                };
                let excess = Vec::from_iter(next.iter().zip(&x).map(excess));
                let has_ended = all(excess.iter().map(|x| x.le(0)));
                (next, has_ended, all(excess.iter().map(|x| x.lt(f64::INFINITY))))
            },
        );
        insist(is_finite, "the iteration for a fixed point gave a number that is not finite");
        let failure = format!(
            "the fixed point did not converge to {tolerance:e} in {most} turns. Damp the update, \
             use Newton's step, or raise `most`. An array whose solution is zero needs `absolute`"
        );
        insist(has_ended, &failure);
        x
    }

    /// Changes neither `x` nor its cotangent, which it takes for the next term of the series.
    fn watch(self, comm: &Comm, state: (Progress, Vec<Traced>)) -> (Progress, Vec<Traced>) {
        let Self { tolerance, most, .. } = self;
        let failure = format!(
            "the tangent or the adjoint of the fixed point did not converge to {tolerance:e} in {most} turns. The \
             update must have finite slopes at the solution, and shrink errors there: damp it, use \
             Newton's step, or raise `most`"
        );
        let rule = |_, _, ((_, terms, totals), term): (Progress, Vec<Traced>)| {
            mark(crate::zeros(&[0]), Mark::ExactRule);
            let sizes = term.iter().map(|&x| comm.sum(aside(x, Traced::abs))).collect::<Vec<_>>();
            let progress = aside((0.0.into(), terms, totals), |(_, terms, totals): Progress| {
                let totals = Vec::from_iter(totals.iter().zip(&sizes).map(|(&a, &b)| a + b));
                let has_ended = all(sizes.iter().zip(&totals).map(|(a, &b)| a.le(tolerance * b)));
                let is_finite = all(totals.iter().map(|total| total.lt(f64::INFINITY)));
                insist(is_finite & (has_ended | terms.lt(most)), &failure);
                (select(has_ended, 0.0, 1.0), terms + 1.0, totals)
            });
            (progress, term)
        };
        custom_as(Role::Series, state, |state| state, rule)
    }
}

/// A rule must be linear in the cotangents that several ranks share, and its loops are exempt from
/// that check. This work only decides when to stop, so it may be too.
fn aside<S: State>(x: S, work: impl Fn(S) -> S) -> S {
    for_loop(1, x, |x, _| work(x))
}

fn all(tests: impl Iterator<Item = Traced>) -> Traced {
    tests.fold(true.into(), |a, b| a & b)
}
