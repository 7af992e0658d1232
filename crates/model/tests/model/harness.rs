pub use ebbtide_model::*;
use ebbtide_runtime::{Goal, Local, Options, Outcome, Tensor};
use std::sync::Arc;

pub const RANKS: [usize; 3] = [1, 3, 16];

pub fn x(shape: &[usize], values: &[f64]) -> Arrays {
    Arrays::default().with("x", shape, values)
}

/// Distinct numbers between 0.5 and 1.5.
pub fn numbers(count: usize) -> Vec<f64> {
    (1..=count).map(|i| 0.5 + (i as f64 * 0.618_033_988_749_895).fract()).collect()
}

pub fn float(shape: &[usize]) -> Type {
    Type::new(DType::Float, shape)
}

/// This rank's row of the input `x`.
pub fn own_row(comm: &Comm) -> Traced {
    input("x").read_part(index![comm.rank()])
}

/// This rank's share of the input `x`, which has one axis.
pub fn own_share(comm: &Comm) -> Traced {
    let cut = |rank: usize| input("x").shape()[0] * rank / comm.size();
    input("x").read_part(index![cut(comm.rank())..cut(comm.rank() + 1)])
}

pub fn run_with(
    options: Options,
    local: Local,
    ranks: usize,
    data: &Arrays,
    model: impl Fn(&Comm) + Sync,
) -> Result<Outcome, String> {
    run(trace(ranks, Arc::new(data.clone()), model), data, options, local)
}

pub fn run(
    program: Result<ebbtide_ir::Program, Error>,
    data: &Arrays,
    options: Options,
    local: Local,
) -> Result<Outcome, String> {
    run_classes(&program.map_err(|e| e.to_string())?, data, options, local)
}

pub fn run_classes(
    program: &impl ebbtide_ir::AsClasses,
    data: &Arrays,
    options: Options,
    local: Local,
) -> Result<Outcome, String> {
    let tensor = |(name, (ty, values)): (&String, &(Type, Arc<[f64]>))| {
        let tensor = Tensor { shape: ty.shape.to_vec(), elements: values.to_vec() };
        (name.as_str().into(), tensor.into())
    };
    let inputs = data.0.iter().map(tensor).collect();
    ebbtide_runtime::run(program, &inputs, &options, &local).map_err(|e| e.to_string())
}

/// Options for the gradient with respect to `x`.
pub fn interpreted() -> Options {
    Options {
        goal: Goal::Gradient { wrt: vec!["x".into()] },
        compiled: false,
        ..Options::default()
    }
}

pub fn local() -> Local {
    Local { threads: Some(2), ..Local::default() }
}

#[track_caller]
pub fn gradient(ranks: usize, data: &Arrays, model: impl Fn(&Comm) + Sync) -> Outcome {
    run_with(interpreted(), local(), ranks, data, model).unwrap()
}

/// The model of an ensemble, which says that it has no run on fewer ranks.
pub fn only_on(ranks: usize, model: impl Fn(&Comm) + Sync) -> impl Fn(&Comm) + Sync {
    move |comm| {
        assert_eq!(comm.size(), ranks);
        model(comm)
    }
}

#[track_caller]
pub fn of_members(ranks: usize, data: &Arrays, model: impl Fn(&Comm) + Sync) -> Outcome {
    gradient(ranks, data, only_on(ranks, model))
}

#[track_caller]
pub fn assert_members_fail(
    ranks: usize,
    data: &Arrays,
    words: &[&str],
    model: impl Fn(&Comm) + Sync,
) {
    assert_fails(ranks, data, words, only_on(ranks, model));
}

#[track_caller]
pub fn forward(ranks: usize, data: &Arrays, model: impl Fn(&Comm) + Sync) -> Outcome {
    run_with(Options { goal: Goal::Forward, ..interpreted() }, local(), ranks, data, model).unwrap()
}

/// Asserts that tracing or differentiating fails, with all of `words` in the message.
#[track_caller]
pub fn assert_fails(ranks: usize, data: &Arrays, words: &[&str], model: impl Fn(&Comm) + Sync) {
    let message =
        run_with(interpreted(), local(), ranks, data, model).map(|o| o.misfit).unwrap_err();
    assert!(words.iter().all(|word| message.contains(word)), "{words:?} are not in: {message}");
}

#[track_caller]
pub fn assert_close(found: &[f64], expected: &[f64], tolerance: f64) {
    let scale = expected.iter().filter(|x| x.is_finite()).fold(0.0, |most, x| x.abs().max(most));
    let close = |(a, b): (&f64, &f64)| {
        a == b || a.is_nan() && b.is_nan() || (a - b).abs() <= tolerance * scale
    };
    let same = found.len() == expected.len() && found.iter().zip(expected).all(close);
    assert!(same, "found {found:?}\nexpected {expected:?}");
}

#[track_caller]
pub fn assert_result(outcome: &Outcome, misfit: f64, gradient: &[f64]) {
    assert_close(&[outcome.misfit], &[misfit], 1e-12);
    assert_close(&outcome.gradients["x"].elements, gradient, 1e-12);
}

/// Asserts that a model's misfit is `serial` of the input `x`, that its gradient matches finite
/// differences of `serial`, and that delays between simulated machines change no bit.
#[track_caller]
pub fn assert_like_serial(
    ranks: usize,
    data: &Arrays,
    serial: impl Fn(&[f64]) -> f64,
    model: impl Fn(&Comm) + Sync,
) -> Outcome {
    like_serial(ranks, data, &serial, &model)
}

/// Not generic, so that it is compiled once.
#[track_caller]
fn like_serial(
    ranks: usize,
    data: &Arrays,
    serial: &dyn Fn(&[f64]) -> f64,
    model: &(dyn Fn(&Comm) + Sync),
) -> Outcome {
    let (outcome, x) = (gradient(ranks, data, model), &data.0["x"].1);
    let moved = |i: usize, by: f64| {
        let mut x = x.to_vec();
        x[i] += by;
        serial(&x)
    };
    let slope = |i: usize, h: f64| (moved(i, h) - moved(i, -h)) / (2.0 * h);
    let slopes = (0..x.len()).map(|i| (4.0 * slope(i, 5e-5) - slope(i, 1e-4)) / 3.0);
    assert_close(&[outcome.misfit], &[serial(x)], 1e-11);
    assert_close(&outcome.gradients["x"].elements, &Vec::from_iter(slopes), 1e-7);

    let delayed = Local { threads: Some(1), workers: ranks.min(3), delays: Some(7), ..local() };
    let again = run_with(interpreted(), delayed, ranks, data, model).unwrap();
    assert_eq!(again.checksum(), outcome.checksum());
    outcome
}

/// A score that tells every position from every other.
pub fn score(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().zip(1..).map(|(y, position)| f64::from(position) * y * y).sum()
}

pub fn traced_score(y: Traced) -> Traced {
    (arange(y.size()) + 1) * y.ravel() * y.ravel()
}
