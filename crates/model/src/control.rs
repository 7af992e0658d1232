//! Loops, branches and custom derivatives. Each body is traced once.

use crate::error::ensure;
use crate::state::{
    buffers, conform, flatten, flatten_carried, flatten_like, join_buffers, refill, with_buffers,
};
use crate::trace::{self, block, continue_block, emit, emit_all, keeping_site};
use crate::{Request, State, Traced};
use ebbtide_ir::{Block, DType, Op, Role, Slopes, Type};

fn types(arrays: &[Traced]) -> Vec<Type> {
    arrays.iter().map(|x| x.ty()).collect()
}

/// Traces a loop's body, and gives the first state in the form that the loop carries. `body` gets
/// that form, and the means to flatten a later state like it. If it completes a request that had no
/// buffer, the form gains one and the body is traced again.
#[track_caller]
fn loop_body<S: State>(
    mut form: S,
    body: impl Fn(&S, &mut dyn FnMut(&S) -> Vec<Traced>) -> Block,
) -> (S, Block) {
    loop {
        let (calls, mut wanted) = (trace::with(|recorder| recorder.count_calls()), buffers(&form));
        let traced = body(&form, &mut |next| {
            join_buffers(&mut wanted, next);
            flatten_carried(&form, next)
        });
        if wanted == buffers(&form) {
            return (form, traced);
        }
        trace::with(|recorder| recorder.rewind_calls(&calls));
        form = with_buffers(&form, &wanted);
    }
}

/// A block that may run several times within a step.
#[track_caller]
fn repeating_block(
    most: u64,
    params: &[Type],
    body: impl FnOnce(&[Traced]) -> Vec<Traced>,
) -> Block {
    let outer = trace::with(|recorder| (recorder.repeating, recorder.turns));
    let inner = (outer.0 + 1, outer.1.saturating_mul(most));
    trace::with(|recorder| (recorder.repeating, recorder.turns) = inner);
    let traced = block(params, body);
    trace::with(|recorder| (recorder.repeating, recorder.turns) = outer);
    traced
}

/// Takes `steps` time steps. `step` maps the state and the step's number, from 0, to the next
/// state. Every rank must run the same time loops, and they are where checkpoints are taken.
///
/// The step is traced once for all steps, so it may not change what it captures:
///
/// ```compile_fail,E0594
/// let mut time = 0.0;
/// ebbtide_model::time_loop(10, (), |(), _| time += 0.5);
/// ```
#[track_caller]
pub fn time_loop<S: State>(steps: u64, initial: S, step: impl Fn(S, Traced) -> S) -> S {
    time_loop_until(steps, initial, |state, n| (step(state, n), false.into()))
}

/// A time loop of at most `steps` steps. It ends after the first step that also returns true,
/// which all ranks must agree on.
#[track_caller]
pub fn time_loop_until<S: State>(
    steps: u64,
    initial: S,
    step: impl Fn(S, Traced) -> (S, Traced),
) -> S {
    let nested = trace::with(|recorder| recorder.builder.depth()) > 0;
    ensure!(
        !nested,
        Malformed,
        "a time loop cannot be inside another loop or a branch; within a step, use `for_loop`"
    );
    let (initial, body) = loop_body(initial, |form, flatten_next| {
        let starts = flatten(form);
        block(&types(&starts), |params| {
            let n = emit(Op::Step, &[]);
            let starts = params
                .iter()
                .filter_map(|param| param.value())
                .zip(starts.into_iter().map(Some))
                .collect();
            trace::with(|recorder| recorder.starts = starts);
            trace::with(|recorder| recorder.step = Some((n, steps)));
            let (next, stop) = keeping_site(|| step(refill(form, params), n));
            trace::with(|recorder| recorder.step = None);
            [vec![!stop], flatten_next(&next)].concat()
        })
    });
    let op = Op::TimeLoop { steps, stride: 1, body: body.into() };
    refill(&initial, &emit_all(op, &flatten(&initial), None))
}

/// A time loop whose `body` stands for `stride` steps, and also says whether to go on.
#[track_caller]
pub(crate) fn strided_loop(
    steps: u64,
    stride: u32,
    initial: &[Traced],
    body: impl FnOnce(&[Traced]) -> Vec<Traced>,
) -> Vec<Traced> {
    let body = block(&types(initial), body).into();
    emit_all(Op::TimeLoop { steps, stride, body }, initial, None)
}

/// Repeats `body` within a step while `go_on` holds. Both also get the number of turns taken so
/// far. Going on after `most` turns fails the job.
///
/// If `go_on` rests on state that has a derivative, differentiating it needs [`while_loop_with`].
#[track_caller]
pub fn while_loop<S: State>(
    most: u64,
    initial: S,
    go_on: impl Fn(&S, Traced) -> Traced,
    body: impl Fn(S, Traced) -> S,
) -> S {
    while_loop_with(Slopes::Unstated, most, initial, go_on, body)
}

/// A [`while_loop`] that says which derivative is meant. One that solves an equation is better
/// written as a [`FixedPoint`](crate::FixedPoint), whose slopes are right from any start.
#[track_caller]
pub fn while_loop_with<S: State>(
    slopes: Slopes,
    most: u64,
    initial: S,
    go_on: impl Fn(&S, Traced) -> Traced,
    body: impl Fn(S, Traced) -> S,
) -> S {
    let go_on = |state, turn| (go_on(&state, turn), state);
    polling_loop_with(slopes, most, initial, go_on, body)
}

/// A [`while_loop`] whose test gives the state back, so that it may complete the state's requests.
#[track_caller]
pub fn polling_loop<S: State>(
    most: u64,
    initial: S,
    go_on: impl Fn(S, Traced) -> (Traced, S),
    body: impl Fn(S, Traced) -> S,
) -> S {
    polling_loop_with(Slopes::Unstated, most, initial, go_on, body)
}

/// A [`polling_loop`] that says which derivative is meant.
#[track_caller]
pub fn polling_loop_with<S: State>(
    slopes: Slopes,
    most: u64,
    initial: S,
    go_on: impl Fn(S, Traced) -> (Traced, S),
    body: impl Fn(S, Traced) -> S,
) -> S {
    let (begin, initial) = keeping_site(|| go_on(initial, 0.into()));
    let (initial, body) = loop_body(initial, |form, flatten_next| {
        let params = [vec![Type::scalar(DType::Int)], types(&flatten(form))].concat();
        repeating_block(most, &params, |params| {
            let next = keeping_site(|| body(refill(form, &params[1..]), params[0]));
            let (more, next) = go_on(refill(form, &flatten_next(&next)), params[0] + 1);
            [vec![more], flatten_next(&next)].concat()
        })
    });
    let args = [vec![begin], flatten(&initial)].concat();
    refill(&initial, &emit_all(Op::Repeat { most, body: body.into(), slopes }, &args, None))
}

/// Repeats `body` within a step, as a faster component sub-cycles. It gets the turn's number.
///
/// If a test of the state decides whether a turn changes it, differentiating it needs
/// [`for_loop_with`].
#[track_caller]
pub fn for_loop<S: State>(turns: u64, initial: S, body: impl Fn(S, Traced) -> S) -> S {
    for_loop_with(Slopes::Unstated, turns, initial, body)
}

/// A [`for_loop`] that says which derivative is meant.
#[track_caller]
pub fn for_loop_with<S: State>(
    slopes: Slopes,
    turns: u64,
    initial: S,
    body: impl Fn(S, Traced) -> S,
) -> S {
    while_loop_with(slopes, turns, initial, |_, taken| taken.lt(turns), body)
}

/// Runs one branch or the other, by a single boolean.
#[track_caller]
pub fn when<S: State>(
    condition: impl Into<Traced>,
    then: impl FnOnce() -> S,
    otherwise: impl FnOnce() -> S,
) -> S {
    when_completing(condition, then, || (otherwise(), Vec::new())).0
}

/// A [`when`] whose branches may complete requests from outside them. `otherwise` also lists each
/// of those, as the first branch left it and as it leaves it itself. They come back merged.
#[track_caller]
pub fn when_completing<S: State>(
    condition: impl Into<Traced>,
    then: impl FnOnce() -> S,
    otherwise: impl FnOnce() -> (S, Vec<(Request, Request)>),
) -> (S, Vec<Request>) {
    let condition = condition.into();
    let mut form = None;
    let then = block(&[], |_| flatten(form.insert(then())));
    let (mut form, mut last) = ((form.expect("the branch was traced"), Vec::new()), Vec::new());
    let mut wanted = Vec::new();
    let otherwise = block(&[], |_| {
        let (state, pairs) = keeping_site(otherwise);
        let requests: Vec<_>;
        (form.1, requests) = pairs.into_iter().unzip();
        let second = (state, requests);
        wanted = buffers(&form);
        join_buffers(&mut wanted, &second);
        last = flatten_carried(&with_buffers(&form, &wanted), &second);
        last.clone()
    });
    // The first branch may have given a plain number where the second gives more.
    let then = continue_block(then, || {
        form = with_buffers(&form, &wanted);
        flatten(&form).into_iter().zip(last).map(|(x, like)| conform(x, like)).collect()
    });
    refill(
        &form,
        &emit_all(Op::When { then: then.into(), otherwise: otherwise.into() }, &[condition], None),
    )
}

/// Runs `body` for its effects, if the condition holds.
#[track_caller]
pub fn only_when(condition: impl Into<Traced>, body: impl FnOnce()) {
    when(condition, body, || ());
}

/// Computes `forward(x)` with a derivative of the model's own. `reverse` maps `x`, the result and
/// the result's cotangent to the cotangent of `x`. All else that `forward` uses must need none.
#[track_caller]
pub fn custom<X: State, Y: State>(
    x: X,
    forward: impl FnOnce(X) -> Y,
    reverse: impl FnOnce(X, Y, Y) -> X,
) -> Y {
    custom_as(Role::Model, x, forward, reverse)
}

#[track_caller]
pub(crate) fn custom_as<X: State, Y: State>(
    role: Role,
    x: X,
    forward: impl FnOnce(X) -> Y,
    reverse: impl FnOnce(X, Y, Y) -> X,
) -> Y {
    let args = flatten(&x);
    let (x_types, mut y) = (types(&args), None);
    let forward = block(&x_types, |params| flatten(y.insert(forward(refill(&x, params)))));
    let y = y.expect("the function was traced");
    let y_types = types(&flatten(&y));
    let reverse = repeating_block(1, &[&x_types[..], &y_types, &y_types].concat(), |params| {
        let (given, rest) = params.split_at(x_types.len());
        let (results, cotangents) = rest.split_at(y_types.len());
        let back = || reverse(refill(&x, given), refill(&y, results), refill(&y, cotangents));
        flatten_like(&x, &keeping_site(back))
    });
    refill(
        &y,
        &emit_all(
            Op::Custom { forward: forward.into(), reverse: reverse.into(), role },
            &args,
            None,
        ),
    )
}
