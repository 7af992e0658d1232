//! The machine itself. `python/tests/test_convergence.py` has what a search finds, on real jobs.

use ebbtide_calibration::vector::{Vector, dot, each};
use ebbtide_calibration::{Control, Controls, End, Failure, Limits, Search, Settings, Step};

type Model = fn(&[f64]) -> (f64, Vector);

fn plain(shape: &[usize], start: impl Fn(usize) -> f64 + Sync) -> Settings {
    let (name, all) = ("x".into(), vec![true; shape.iter().product()]);
    let (start, smoothing) = (each(all.len(), start), vec![0.0]);
    Settings {
        name,
        shape: shape.into(),
        free: all.clone(),
        wet: all,
        start,
        smoothing,
        ..Settings::default()
    }
}

fn field(side: usize) -> Settings {
    let all = |x| Some(vec![x; side * side]);
    let start = plain(&[side, side], |i| (i % 7) as f64 / 10.0);
    Settings {
        lower: all(0.0),
        upper: all(0.7),
        prior_sigma: all(2.0),
        smoothing: vec![1.5],
        ..start
    }
}

fn rosenbrock(x: &[f64]) -> (f64, Vector) {
    let (mut misfit, mut slopes) = (0.0, vec![0.0; x.len()]);
    for i in 1..x.len() {
        let (across, along) = (x[i] - x[i - 1] * x[i - 1], 1.0 - x[i - 1]);
        misfit += 100.0 * across * across + along * along;
        slopes[i] += 200.0 * across;
        slopes[i - 1] -= 400.0 * across * x[i - 1] + 2.0 * along;
    }
    (misfit, slopes)
}

fn product(x: &[f64]) -> (f64, Vector) {
    let error = x[0] * x[1] + 4.0;
    (error * error, vec![2.0 * error * x[1], 2.0 * error * x[0], 0.0])
}

/// Every point that was asked for, and then the end's. The model fails beyond 3.
fn run(
    settings: Settings,
    model: Model,
    iterations: usize,
    between: fn(Search) -> Search,
) -> (Vec<Vector>, End) {
    let controls = Controls::new(vec![Control::new(settings).unwrap()]);
    let limits = Limits { iterations, tolerance: 1e-7, is_compared: true };
    let (mut search, mut path) = (Search::new(controls.into(), limits), Vec::new());
    loop {
        search = between(search);
        match search.advance().unwrap() {
            Step::Ask { values, .. } => {
                search = between(search);
                let ((misfit, slopes), runs) = (model(&values), values.iter().all(|&x| x < 3.0));
                search
                    .tell(runs.then_some((misfit, &slopes[..])).ok_or(Failure("too large".into())));
                path.push(values);
                path.dedup();
            }
            Step::Reached { .. } => {}
            Step::Multiply { .. } => unreachable!("it is not by Gauss-Newton"),
            Step::Ended { values, end, .. } => {
                path.push(values);
                return (path, end);
            }
        }
    }
}

#[test]
fn a_search_that_is_saved_and_read_between_all_calls_asks_for_the_same_bits() {
    let too_far = Settings { scale: Some(vec![50.0; 4]), ..plain(&[4], |_| 0.5) };
    let smoothed =
        Settings { scale: Some(vec![0.05; 25]), lower: Some(vec![-1.0; 25]), ..field(5) };
    let cases: [(_, Model); 3] =
        [(too_far, rosenbrock), (smoothed, rosenbrock), (plain(&[3], |_| 0.0), product)];
    for (settings, model) in cases {
        let reread = |search| postcard::from_bytes(&postcard::to_stdvec(&search).unwrap()).unwrap();
        let unbroken = run(settings.clone(), model, 100, |search| search);
        assert!(unbroken.0.len() > 15, "{unbroken:?}");
        assert_eq!(run(settings, model, 100, reread), unbroken);
    }
}

/// A change of these bits costs an interrupted calibration its logbook.
#[test]
fn the_bits_depend_on_no_build_or_thread_count() {
    for threads in [1, 3] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let (path, _) = pool.install(|| run(field(520), rosenbrock, 4, |search| search));
        let end = path.last().unwrap();
        assert_eq!(
            end.iter().fold(0u64, |hash, x| hash.rotate_left(7) ^ x.to_bits()),
            11015374216028491637
        );
    }
}

#[test]
fn a_product_is_the_same_in_any_order() {
    let mut a = each(40_000, |i| [1e16, 0.1, -1e16][i % 3] * (1 + i / 3 % 5) as f64);
    let forward = dot(&a, &vec![0.3; a.len()]);
    a.sort_by(f64::total_cmp);
    assert_eq!(forward, dot(&a, &vec![0.3; a.len()]));
}

#[test]
fn a_long_valley_is_followed_for_more_steps_than_are_remembered() {
    let mut upper = vec![2.0; 40];
    upper[39] = 0.81;
    let settings = Settings { upper: Some(upper), ..plain(&[40], |i| [-1.2, 0.5][i % 2]) };
    let (path, end) = run(settings, rosenbrock, 1000, |search| search);
    let least = path.last().unwrap();
    assert!(end.is_converged() && (150..300).contains(&path.len()), "{end} after {}", path.len());
    assert!((least[39] - 0.81).abs() < 1e-15);
    assert!(rosenbrock(least).1[..39].iter().all(|slope| slope.abs() < 1e-3));
}
