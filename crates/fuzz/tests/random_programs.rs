//! `EBBTIDE_SEEDS=first..end` runs other programs than the usual ones.

use ebbtide_fuzz::{Tally, check};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var("EBBTIDE_SEEDS") else { return usual };
    let (first, end) = range.split_once("..").expect("a range, such as 0..1000");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Plain threads, since a job blocks its caller and plans on rayon's pool.
fn check_all(seeds: Range<u64>, kernels: Option<&Path>) -> Tally {
    let (seeds, results) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let next = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next() {
            let checked = std::panic::catch_unwind(|| check(seed, kernels));
            let checked = checked.unwrap_or_else(|_| Err("panicked".into()));
            let checked = checked.map_err(|why| println!("seed {seed}: {why}"));
            results.lock().unwrap().push(checked);
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..cores.min(8)).for_each(|_| drop(scope.spawn(work))));

    let results = results.into_inner().unwrap();
    let tally: Tally = results.iter().flatten().copied().sum();
    println!("{tally:?}");
    assert_eq!(results.len() as u64 - tally.programs, 0, "programs failed");
    tally
}

#[test]
fn interpreted() {
    const USUAL: u64 = 300;
    let tally = check_all(seeds(0..USUAL), None);
    if tally.programs < USUAL {
        return; // Too few for the proportions below, as when one seed is looked into.
    }
    assert!(tally.nonzero_gradients * 10 >= tally.programs * 9);
    let rarest = tally.with_open_choices.min(tally.rescheduled).min(tally.resumed_in_reverse);
    assert!(rarest * 10 >= tally.programs);
}

#[test]
fn compiled() {
    let kernels = tempfile::tempdir().unwrap();
    check_all(seeds(300..312), Some(kernels.path()));
}
