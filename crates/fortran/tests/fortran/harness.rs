//! A *case* is `subroutine name(x, y)`, which sets `real(8) :: y(400)` from `real(8) :: x(64)`.

pub use ebbtide_fortran::*;
pub use ebbtide_model::{Arrays, Comm, DType, Traced, add_misfit, constant, index, input, record};
use ebbtide_runtime::{Goal, Local, Outcome, Tensor};
use std::path::{Path, PathBuf};
use std::process::Command;
pub use std::sync::Arc;

pub const INPUTS: usize = 64;
pub const OUTPUTS: usize = 400;
const COLUMNS: usize = 3;
const STEP: f64 = 1e-6;

pub fn file(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fortran").join(name)
}

/// The seeds in `EBBTIDE_SEEDS=FIRST..END`, or else these.
pub fn seeds(default: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let parsed = |text: String| {
        text.split_once("..").map(|(first, end)| first.parse().unwrap()..end.parse().unwrap())
    };
    std::env::var("EBBTIDE_SEEDS").ok().and_then(parsed).unwrap_or(default)
}

pub fn has_gfortran() -> bool {
    let is_there = Command::new("gfortran").arg("--version").output().is_ok();
    assert!(is_there || std::env::var_os("EBBTIDE_SKIP_NOTHING").is_none(), "gfortran is missing");
    is_there
}

/// What the program prints, as numbers.
pub fn compiled(files: &[PathBuf], folder: &Path) -> Vec<f64> {
    let flags = [
        "-O0",
        "-w",
        "-std=legacy",
        "-ffp-contract=off",
        "-fcheck=bounds",
        "-ffree-line-length-none",
        "-o",
        "main",
    ];
    let built =
        Command::new("gfortran").args(flags).args(files).current_dir(folder).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    let ran = Command::new(folder.join("main")).current_dir(folder).output().unwrap();
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
    String::from_utf8(ran.stdout)
        .unwrap()
        .split_whitespace()
        .map(|word| word.parse().unwrap())
        .collect()
}

/// Interprets a model of the input `x`, with its gradient.
pub fn run(
    ranks: usize,
    shape: &[usize],
    x: &[f64],
    model: &(dyn Fn(&Comm) + Sync),
) -> Result<Outcome, String> {
    run_stating(false, ranks, shape, x, model)
}

/// If it `means_turns`, that is said of the finished program, as the option of a job does.
fn run_stating(
    means_turns: bool,
    ranks: usize,
    shape: &[usize],
    x: &[f64],
    model: &(dyn Fn(&Comm) + Sync),
) -> Result<Outcome, String> {
    let program =
        ebbtide_model::trace(ranks, Arc::new(Arrays::default().with("x", shape, x)), model)
            .map_err(|error| error.to_string())?;
    let program = ebbtide_ir::ClassedProgram::apart(program);
    let program = if means_turns { program.with_slopes_of_turns() } else { program };
    let inputs = [("x".into(), Tensor { shape: shape.into(), elements: x.into() }.into())]
        .into_iter()
        .collect();
    let options = ebbtide_runtime::Options {
        goal: Goal::Gradient { wrt: vec!["x".into()] },
        compiled: false,
        ..Default::default()
    };
    ebbtide_runtime::run(
        &program,
        &inputs,
        &options,
        &Local { threads: Some(1), ..Local::default() },
    )
    .map_err(|error| error.to_string())
}

pub fn traced(given: &Given) -> Traced {
    match given {
        Given::Traced(x) => *x,
        Given::Known { dtype, shape, elements } => constant(*dtype, shape, elements),
        other => panic!("{other:?} is no array"),
    }
}

pub fn or_raise<T>(outcome: Result<T, String>) -> T {
    outcome.unwrap_or_else(|refusal| ebbtide_model::raise(refusal))
}

fn numbers(seed: u64) -> Vec<f64> {
    let mut rng = fastrand::Rng::with_seed(seed);
    (0..INPUTS).map(|_| 2.0 * rng.f64() - 1.0).collect()
}

fn weights() -> Vec<f64> {
    (0..OUTPUTS).map(|i| 1.0 + i as f64 / 100.0).collect()
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    Traced,
    Known,
    Columns,
    /// As `Traced`, but the tracer is not told which slopes are meant.
    Unstated,
}

/// `y`, the gradient of a weighted sum of it, and the loops that were unrolled.
type Ran = (Vec<f64>, Vec<f64>, Vec<String>);

pub fn run_case(
    source: &Arc<Source>,
    options: &Options,
    name: &str,
    mode: Mode,
) -> Result<Ran, String> {
    let (columns, unrolled) =
        (Vec::from_iter((0..COLUMNS as u64).map(numbers)), std::sync::Mutex::default());
    let (shape, x) = match mode {
        Mode::Columns => (
            vec![INPUTS, COLUMNS],
            (0..INPUTS * COLUMNS).map(|at| columns[at % COLUMNS][at / COLUMNS]).collect(),
        ),
        _ => (vec![INPUTS], numbers(0)),
    };
    let is_unstated = mode == Mode::Unstated;
    let options = &Options { means_turns: options.means_turns && !is_unstated, ..options.clone() };
    let outcome = run_stating(is_unstated, 1, &shape, &x, &|_| {
        let whole = input("x").read();
        let given = if mode == Mode::Known {
            Given::Known { dtype: DType::Float, shape: shape.clone(), elements: x[..].into() }
        } else {
            whole.into()
        };
        let arguments = vec![
            (None, given),
            (None, ebbtide_model::zeros(&[&[OUTPUTS], &shape[1..]].concat()).into()),
        ];
        let call = Call {
            routine: name.into(),
            arguments,
            columns: usize::from(mode == Mode::Columns),
            ..Call::default()
        };
        let returned = or_raise(source.call(options, &[], &call));
        let y = traced(&returned.values.unwrap_err()[1])
            .reshape(&[OUTPUTS, shape.get(1).map_or(1, |n| *n)])
            .moveaxis(0, -1);
        *unrolled.lock().unwrap() = returned.unrolled;
        record("y", y);
        add_misfit(y * &weights()[..]);
        add_misfit(0.0 * whole);
    })?;
    Ok((
        outcome.outputs["y"].elements.to_vec(),
        outcome.gradients["x"].elements.to_vec(),
        unrolled.into_inner().unwrap(),
    ))
}

/// Compares each case with gfortran in each mode, and gives the mistakes.
pub fn compare(
    files: &[PathBuf],
    names: &[String],
    options: &Options,
    modes: &dyn Fn(&str) -> &'static [Mode],
) -> Vec<String> {
    let (folder, direction) = (tempfile::tempdir().unwrap(), numbers(99));
    let moved =
        |by: f64| Vec::from_iter(numbers(0).iter().zip(&direction).map(|(x, d)| x + by * d));
    let points =
        Vec::from_iter((0..COLUMNS as u64).map(numbers).chain([moved(STEP), moved(-STEP)]));
    std::fs::write(
        folder.path().join("x"),
        String::from_iter(points.concat().iter().map(|x| format!("{x:e}\n"))),
    )
    .unwrap();
    let calls = String::from_iter(names.iter().map(|name| {
        format!("do i = 1, 5; y = 0; call {name}(x(:, i), y); print '(es26.17e3)', y; end do\n")
    }));
    let driver = format!(
        "real(8) :: x({INPUTS}, 5), y({OUTPUTS})\nopen(10, file='x')\nread(10, *) x\n{calls}end\n"
    );
    std::fs::write(folder.path().join("driver.f90"), driver).unwrap();
    let expected = compiled(&[files, &[folder.path().join("driver.f90")]].concat(), folder.path());

    let (source, mut mistakes) =
        (Arc::new(Source::read(files, &Reading::default()).unwrap()), Vec::new());
    for (name, expected) in names.iter().zip(expected.chunks(5 * OUTPUTS)) {
        let [middle, above, below] =
            [0, 3, 4].map(|point| dot(&expected[point * OUTPUTS..], &weights()));
        let (slope, bend) = ((above - below) / (2.0 * STEP), (above + below - 2.0 * middle) / STEP);
        for &mode in modes(name) {
            let mistake = run_case(&source, options, name, mode).and_then(|(y, gradient, _)| {
                if let Some(at) = (0..y.len()).find(|&at| !is_close(y[at], expected[at], 1e-11)) {
                    return Err(format!("y({}) is {}, not {}", at + 1, y[at], expected[at]));
                }
                // Differences say nothing across a jump or a kink.
                let found = dot(&gradient, &direction);
                let is_right = matches!(mode, Mode::Known | Mode::Columns)
                    || bend.abs() > 1e-2
                    || is_close(found, slope, 1e-4);
                is_right.then_some(()).ok_or(format!("the slope is {found}, not {slope}"))
            });
            mistakes.extend(mistake.err().map(|mistake| format!("{name}, {mode:?}: {mistake}")));
        }
    }
    mistakes
}

/// Compares the case that `write` makes of each seed, under the name that it is given.
pub fn compare_seeded(
    default: std::ops::Range<u64>,
    modes: &'static [Mode],
    write: fn(&str, u64) -> String,
) {
    if !has_gfortran() {
        return;
    }
    let (folder, seeds) = (tempfile::tempdir().unwrap(), seeds(default));
    let names = Vec::from_iter(seeds.clone().map(|seed| format!("case{seed}")));
    let path = folder.path().join("cases.f90");
    let cases = names.iter().zip(seeds).map(|(name, seed)| write(name, seed));
    std::fs::write(&path, String::from_iter(cases)).unwrap();
    let options = Options { means_turns: true, ..Options::default() };
    let mistakes = compare(&[path], &names, &options, &|_| modes);
    assert!(
        mistakes.is_empty(),
        "{}\nThe source is in {}",
        mistakes.join("\n"),
        folder.keep().display()
    );
}

pub fn is_close(found: f64, expected: f64, tolerance: f64) -> bool {
    (found - expected).abs() <= tolerance * expected.abs().max(1.0)
}
