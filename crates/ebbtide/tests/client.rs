//! A model written in Rust, run through the public client on real processes.

use ebbtide::check::{OneRank, Verdict};
use ebbtide::{Arrays, Client, Comm, Error, Index, Options, Problem, Progress};
use ebbtide::{Linearization, Product, Tensor, add_misfit, input, time_loop};
use std::ops::ControlFlow;

const START: [f64; 4] = [1.0, 2.0, 3.0, 4.0];

/// With `s` the sum of the start, the sum after `n` steps is `s / (1 + n s)`.
fn decay(ranks: usize, steps: u64) -> ebbtide::Result<Problem> {
    Problem::trace(ranks, Arrays::default().with("start", &[4], START), |comm: &Comm| {
        let bound = |rank: usize| Some((rank * START.len() / comm.size()) as isize);
        let mine =
            Index::Range { start: bound(comm.rank()), stop: bound(comm.rank() + 1), step: 1 };
        let start = input("start").read_part(&[mine]);
        add_misfit(time_loop(steps, start, |u, _| u / (1.0 + comm.sum(u))));
    })
}

fn embedded() -> (Client, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Client::embedded(env!("CARGO_BIN_EXE_ebbtide").as_ref(), Some(dir.path())).unwrap(), dir)
}

fn options() -> Options {
    Options { wrt: vec!["start".into()], ranks_per_process: Some(2), ..Options::default() }
}

fn patiently(_: &Progress) -> ControlFlow<()> {
    ControlFlow::Continue(())
}

#[test]
fn computes_and_checks_a_gradient() {
    let ((client, _dir), problem) = (embedded(), decay(4, 20).unwrap());
    let outcome = client.gradient(&problem, &options(), &mut patiently).unwrap();
    assert_eq!((outcome.stats.steps, outcome.stats.reused), (20, false));
    assert!((outcome.misfit * 20.1 - 1.0).abs() < 1e-13);
    for slope in &outcome.gradient["start"].elements {
        assert!((slope * 201.0 * 201.0 - 1.0).abs() < 1e-11);
    }

    let check = client.check(&problem, || decay(1, 20), &options(), &mut patiently).unwrap();
    assert_eq!(check.verdict, Verdict::Right);
    assert!(matches!(check.one_rank, OneRank::Difference(difference) if difference < 1e-11));
}

#[test]
fn gives_a_tangent_and_a_hessian_product() {
    let (client, _dir) = embedded();
    let model = Linearization::new(decay(4, 20).unwrap(), options()).unwrap();
    let times = |product| {
        let direction = Tensor { shape: vec![4], elements: vec![0.0, 1.0, 0.0, 0.0] };
        model
            .multiply(&client, &product, [("start".into(), direction)].into(), &mut patiently)
            .unwrap()
    };
    assert!((times(Product::Jvp(None)).misfit * 201f64.powi(2) - 1.0).abs() < 1e-11);
    for curvature in &times(Product::Hvp).gradient["start"].elements {
        assert!((curvature * 201f64.powi(3) + 40.0).abs() < 1e-8);
    }
}

#[test]
fn a_profile_accounts_for_the_wait_and_changes_no_bit() {
    let ((client, _dir), problem) = (embedded(), decay(4, 20).unwrap());
    let plain = client.gradient(&problem, &options(), &mut patiently).unwrap();
    let profile = client.profile(&problem, &options(), &mut patiently).unwrap();
    assert_eq!((&profile.outcome.checksum, profile.outcome.stats.reused), (&plain.checksum, false));
    let stages: f64 = profile.stages.iter().map(|stage| stage.seconds).sum();
    assert!((stages / profile.outcome.stats.total_s - 1.0).abs() < 0.01, "{profile}");
    assert!(profile.ranks_s.len() == 4 && profile.threads.busy_s() > 0.0);
}

#[test]
fn a_watcher_can_end_the_wait() {
    let (client, _dir) = embedded();
    let options = Options { memory: Some(1 << 20), max_recompute: Some(100.0), ..options() };
    let ended = client.gradient(&decay(4, 10_000_000).unwrap(), &options, &mut |progress| {
        if progress.seconds_left.is_some() { ControlFlow::Break(()) } else { patiently(progress) }
    });
    assert!(matches!(ended, Err(Error::Cancelled)), "{ended:?}");
}
