//! Loops, branches and custom derivatives. Each body is traced once.

use crate::error::ensure;
use crate::state::{conform, flatten, flatten_like, refill};
use crate::trace::{block, continue_block, emit, emit_all, keeping_site};
use crate::{Request, State, Traced};
use ebbtide_ir::{DType, Op, Type};

fn types(arrays: &[Traced]) -> Vec<Type> {
    arrays.iter().map(|x| x.ty()).collect()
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
    let finals = strided_loop(steps, 1, &flatten(&initial), |params| {
        let n = emit(Op::Step, &[]);
        let (next, stop) = keeping_site(|| step(refill(&initial, params), n));
        [vec![!stop], flatten_like(&initial, &next)].concat()
    });
    refill(&initial, &finals)
}

/// A time loop whose `body` stands for `stride` steps, and also says whether to go on.
#[track_caller]
pub(crate) fn strided_loop(
    steps: u64,
    stride: u32,
    initial: &[Traced],
    body: impl FnOnce(&[Traced]) -> Vec<Traced>,
) -> Vec<Traced> {
    let nested = crate::trace::with(|recorder| recorder.builder.depth()) > 0;
    ensure!(
        !nested,
        Malformed,
        "a time loop cannot be inside another loop or a branch; within a step, use `for_loop`"
    );
    let body = block(&types(initial), body).into();
    emit_all(Op::TimeLoop { steps, stride, body }, initial, None)
}

/// Repeats `body` within a step while `go_on` holds. Both also get the number of turns taken so
/// far. Going on after `most` turns fails the job.
#[track_caller]
pub fn while_loop<S: State>(
    most: u64,
    initial: S,
    go_on: impl Fn(&S, Traced) -> Traced,
    body: impl Fn(S, Traced) -> S,
) -> S {
    let go_on = |state, turn| (go_on(&state, turn), state);
    polling_loop(most, initial, go_on, body)
}

/// A [`while_loop`] whose test gives the state back, so that it may complete the state's requests.
#[track_caller]
pub fn polling_loop<S: State>(
    most: u64,
    initial: S,
    go_on: impl Fn(S, Traced) -> (Traced, S),
    body: impl Fn(S, Traced) -> S,
) -> S {
    let (begin, initial) = keeping_site(|| go_on(initial, 0.into()));
    let arrays = flatten(&initial);
    let params = [vec![Type::scalar(DType::Int)], types(&arrays)].concat();
    let body = block(&params, |params| {
        let next = keeping_site(|| body(refill(&initial, &params[1..]), params[0]));
        let next = flatten_like(&initial, &next);
        let (more, next) = go_on(refill(&initial, &next), params[0] + 1);
        [vec![more], flatten(&next)].concat()
    });
    refill(
        &initial,
        &emit_all(Op::Repeat { most, body: body.into() }, &[vec![begin], arrays].concat(), None),
    )
}

/// Repeats `body` within a step, as a faster component sub-cycles. It gets the turn's number.
#[track_caller]
pub fn for_loop<S: State>(turns: u64, initial: S, body: impl Fn(S, Traced) -> S) -> S {
    while_loop(turns, initial, |_, taken| taken.lt(turns), body)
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
    let otherwise = block(&[], |_| {
        let (state, pairs) = keeping_site(otherwise);
        let requests: Vec<_>;
        (form.1, requests) = pairs.into_iter().unzip();
        last = flatten_like(&form, &(state, requests));
        last.clone()
    });
    // The first branch may have given a plain number where the second gives more.
    let then = continue_block(then, || {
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
    let args = flatten(&x);
    let (x_types, mut y) = (types(&args), None);
    let forward = block(&x_types, |params| flatten(y.insert(forward(refill(&x, params)))));
    let y = y.expect("the function was traced");
    let y_types = types(&flatten(&y));
    let reverse = block(&[&x_types[..], &y_types, &y_types].concat(), |params| {
        let (given, rest) = params.split_at(x_types.len());
        let (results, cotangents) = rest.split_at(y_types.len());
        let back = || reverse(refill(&x, given), refill(&y, results), refill(&y, cotangents));
        flatten_like(&x, &keeping_site(back))
    });
    refill(
        &y,
        &emit_all(Op::Custom { forward: forward.into(), reverse: reverse.into() }, &args, None),
    )
}
