//! `EBBTIDE_SEEDS=first..end` runs other programs than the usual ones.

use ebbtide_fuzz::{
    Compiled, Tally, Trap, batches, check, check_gradient, check_products, compile,
};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var("EBBTIDE_SEEDS") else { return usual };
    let (first, end) = range.split_once("..").expect("a range, such as 0..1000");
    first.parse().unwrap()..end.parse().unwrap()
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Reports a failure at once, since a long run takes hours.
fn attempt<T>(what: String, work: impl FnOnce() -> Result<T, String>) -> Option<T> {
    let outcome = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err("panicked".into()));
    outcome.map_err(|why| println!("{what}: {why}")).ok()
}

/// Plain threads, since a job blocks its caller and plans on rayon's pool.
fn check_all(
    batches: Vec<Vec<u64>>,
    threads: usize,
    compiles: bool,
    check: impl Fn(u64, Option<Compiled>) -> Result<Tally, String> + Sync,
) -> Tally {
    let programs = batches.iter().map(Vec::len).sum::<usize>() as u64;
    let (batches, passed) = (Mutex::new(batches.into_iter()), Mutex::new(Vec::new()));
    let next = || batches.lock().unwrap().next();
    let work = || {
        while let Some(seeds) = next() {
            let build = || compiles.then(|| compile(&seeds).map_err(|e| e.to_string())).transpose();
            let Some(built) = attempt(format!("seeds {seeds:?}"), build) else { continue };
            let mut built = built.into_iter().flatten();
            for &seed in &seeds {
                let tally = attempt(format!("seed {seed}"), || check(seed, built.next()));
                passed.lock().unwrap().extend(tally);
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let tally: Tally = passed.into_inner().unwrap().into_iter().sum();
    println!("{tally:?}");
    assert_eq!(programs - tally.programs, 0, "programs failed");
    tally
}

#[test]
fn interpreted() {
    const USUAL: u64 = 300;
    let tally = check_all(batches(seeds(0..USUAL), 1), cores().min(8), false, check);
    if tally.programs < USUAL {
        return; // Too few for the proportions below, as when one seed is looked into.
    }
    assert!(tally.nonzero_gradients * 10 >= tally.programs * 9);
    let rarest = tally.with_open_choices.min(tally.rescheduled).min(tally.resumed_in_reverse);
    assert!(tally.with_bundles * 20 >= tally.programs);
    assert!(rarest * 10 >= tally.programs);
}

fn against_the_tape(seeds: Range<u64>, trap: Option<Trap>) -> Tally {
    check_all(batches(seeds, 1), cores().min(8), false, |seed, _| check_gradient(seed, trap))
}

/// It makes only the first check, and so reaches many more programs.
#[test]
fn gradients() {
    let tally = against_the_tape(seeds(1000..2500), None);
    assert!(tally.programs < 300 || tally.nonzero_gradients * 10 >= tally.programs * 9);
    assert!(tally.programs < 300 || (4 * tally.plain).min(40 * tally.restarted) >= tally.programs);
}

#[test]
fn a_hidden_slope_is_given_or_refused() {
    for trap in [Trap::Closure, Trap::Pole] {
        println!("{trap:?}");
        let Tally { programs, refused, .. } = against_the_tape(seeds(0..150), Some(trap));
        assert!(programs < 150 || refused.min(programs - refused) * 20 >= programs);
    }
}

#[test]
fn products() {
    let check = |seed, _| check_products(seed);
    let tally = check_all(batches(seeds(0..400), 1), cores().min(8), false, check);
    let answered = tally.programs - tally.refused;
    assert!(tally.programs < 400 || tally.nonzero_gradients * 4 >= tally.programs * 3);
    assert!(tally.programs < 400 || tally.smooth * 4 >= answered * 3);
}

/// One of its derivatives has 74,880 terms.
#[test]
fn a_scalar_that_is_read_very_often() {
    check(7003941, None).unwrap();
}

#[test]
fn compiled() {
    let seeds = seeds(300..364);
    // A larger batch would save little more, and `rustc` would need gigabytes.
    let batch = seeds.clone().count().div_ceil(2 * cores()).clamp(1, 6);
    let tally = check_all(batches(seeds, batch), cores(), true, check);
    assert!(tally.programs < 12 || tally.kernels >= 10 * tally.programs);
}
