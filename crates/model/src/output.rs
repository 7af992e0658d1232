//! What a model gives back: its misfit, its records and its checks.

use crate::array::whole;
use crate::error::{ensure, reject};
use crate::trace::{self, Mark, emit_as, emit_effect};
use crate::{Comm, Traced};
use ebbtide_ir::{AS_RESIDUALS, DType, Op, Pick, check_output_name};

/// Adds every element to the job's misfit. The ranks' terms add up to what one rank would add, or
/// the job fails. So a global sum or a prior that all ranks add counts once. If one rank cannot run the
/// whole model, a term that several ranks may repeat needs [`add_own_misfit`] or [`add_shared_misfit`].
#[track_caller]
pub fn add_misfit(x: impl Into<Traced>) {
    emit_effect(Op::AddMisfit, &[x.into()]);
}

/// Adds a term as it is on every rank, though others hold the same numbers. It is still compared with
/// fewer ranks, unless those read only a part of its inputs, as with the members of an ensemble.
#[track_caller]
pub fn add_own_misfit(x: impl Into<Traced>) {
    let x = x.into();
    add_misfit(trace::mark(emit_as(Op::Reshape, &[x], &x.ty()), Mark::Own));
}

/// As [`add_own_misfit`], for a term that is meant to change with the rank count. Only the other terms
/// are then compared.
// Gains a term that has no counterpart on one rank. It is not the default, since nothing then shows
// that term to be right. See journal/one-rank-is-the-reference.md.
#[track_caller]
pub fn add_uncompared_misfit(x: impl Into<Traced>) {
    let x = x.into();
    trace::at_site_with(trace::UNCOMPARED, || add_own_misfit(x));
}

/// Adds a term once for a team whose ranks all call this. The model is refused unless they make the
/// term alike, from the same inputs and collectives.
#[track_caller]
pub fn add_shared_misfit(x: impl Into<Traced>, team: &Comm) {
    let x = x.into();
    // A copy, since the model may add `x` in another way too.
    let term = emit_as(Op::Reshape, &[x], &x.ty());
    team.share(term);
    if team.rank() == 0 {
        add_misfit(term);
    }
}

/// Adds half the sum of the squares to the misfit. Unlike [`add_misfit`], it keeps the residuals
/// themselves, which Gauss-Newton products and error bars need.
#[track_caller]
pub fn add_residuals(residuals: impl Into<Traced>) {
    add_residuals_by(residuals, add_misfit);
}

/// The same, where `add` is such as [`add_own_misfit`]. It must add the terms as they are.
#[track_caller]
pub fn add_residuals_by(residuals: impl Into<Traced>, add: impl FnOnce(Traced)) {
    let residuals = residuals.into().cast(DType::Float);
    trace::at_site_with(AS_RESIDUALS, || add(0.5 * (residuals * residuals)));
}

/// Does nothing, since every output is proved or compared.
pub fn compare_outputs() {}

/// Says that an output changes with the rank count, as one rank's diagnostic does. Any other must be
/// what one rank would write, or the job fails.
#[track_caller]
pub fn own_output(name: &str) {
    trace::with(|recorder| recorder.own_outputs.insert(name.into()));
}

/// States how far the misfit and each gradient may be from those of the run that the job is compared
/// with, relative to their norms. A mistake that is smaller passes too. Of several, the greatest holds.
#[track_caller]
pub fn rank_tolerance(tolerance: f64) {
    let is_valid = tolerance > 0.0 && tolerance.is_finite();
    ensure!(is_valid, Bounds, "a rank tolerance must be finite and above 0, not {tolerance}");
    trace::with(|recorder| {
        recorder.rank_tolerance = Some(recorder.rank_tolerance.unwrap_or(0.0).max(tolerance))
    });
}

/// Fails the job, naming the step, rank and line, unless every element is true.
#[track_caller]
pub fn check(condition: impl Into<Traced>, message: &str) {
    trace::with(|recorder| recorder.checks.insert(message.into()));
    insist(condition, message);
}

/// A check of the library's. Unlike the model's own, it fails a job in its reference too.
#[track_caller]
pub(crate) fn insist(condition: impl Into<Traced>, message: &str) {
    emit_effect(Op::Check { message: message.into() }, &[condition.into()]);
}

/// Writes a whole output, or in a time loop its next row. Ranks that write it must hold one value.
#[track_caller]
pub fn record(name: &str, x: impl Into<Traced>) {
    let x = x.into();
    let shape = x.shape();
    record_part(name, &shape, &whole(&shape), x);
}

/// Writes this rank's part of an output with the given global shape.
#[track_caller]
pub fn record_part(name: &str, shape: &[usize], place: &[Pick], x: impl Into<Traced>) {
    check_output_name(name).unwrap_or_else(|problem| reject(problem));
    let op = Op::Record { output: name.into(), shape: shape.into(), selection: place.into() };
    emit_effect(op, &[x.into()]);
}
