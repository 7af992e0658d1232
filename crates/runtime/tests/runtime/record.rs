//! The record drives the reverse pass.

use crate::{Case, bits};
use ebbtide_model::*;
use ebbtide_runtime::{Local, Outcome};
use std::collections::BTreeSet;

const RANKS: usize = 6;
const STEPS: usize = 12;
const START: [f64; RANKS] = [0.31, -0.72, 0.53, 0.94, -0.15, 0.66];
/// Mail goes to these few ranks, so that each has several messages to choose from.
const HUBS: f64 = 2.0;

/// Each rank mails its number to a rank that the number picks, and folds in its own mail in the
/// order that it comes. It records that order.
fn post_office(comm: &Comm) {
    let place = [Pick::Span((comm.rank()..comm.rank() + 1).into()), Pick::Span((0..RANKS).into())];
    let last = time_loop(STEPS as u64, input("x").read_part(index![comm.rank()]), |x, n| {
        let hub = ((x.abs() * 1000.0).floor() % HUBS).cast(DType::Int);
        let destination = (hub + n) % RANKS;
        comm.send(x, destination, 0);
        let counts = comm.allreduce(arange(RANKS).eq(destination), Reduction::Sum);
        let count = counts.get(index![comm.rank()]);
        let fold = |(x, sources): (Traced, Traced), turn| {
            let mail = comm.recv(&x.ty(), ANY, 0);
            ((0.8 * x + mail.data).sin(), sources.set(index![turn], mail.source))
        };
        let (x, sources) =
            while_loop(RANKS as u64, (x, full(&[RANKS], -1)), |_, turn| turn.lt(count), fold);
        record_part("sources", &[RANKS, RANKS], &place, sources.reshape(&[1, RANKS]));
        x
    });
    add_own_misfit(last * (comm.rank() + 1));
}

/// The misfit and gradient of the run with these matches, by forward differentiation in one loop.
fn serial(sources: &[f64]) -> (f64, [f64; RANKS]) {
    let unit = |rank| std::array::from_fn(|i| f64::from(i == rank));
    let mut states: [(f64, [f64; RANKS]); RANKS] = std::array::from_fn(|r| (START[r], unit(r)));
    for step in sources.chunks(RANKS * RANKS) {
        let sent = states;
        for ((x, slope), sources) in states.iter_mut().zip(step.chunks(RANKS)) {
            for (mail, its_slope) in
                sources.iter().filter(|s| **s >= 0.0).map(|s| sent[*s as usize])
            {
                let angle = 0.8 * *x + mail;
                *x = angle.sin();
                *slope = std::array::from_fn(|i| angle.cos() * (0.8 * slope[i] + its_slope[i]));
            }
        }
    }
    let weigh = |part: &dyn Fn(usize) -> f64| (0..RANKS).map(|r| (r + 1) as f64 * part(r)).sum();
    (weigh(&|r| states[r].0), std::array::from_fn(|i| weigh(&|r| states[r].1[i])))
}

fn sources(outcome: &Outcome) -> &[f64] {
    &outcome.outputs["sources"].elements
}

fn is_right_for(outcome: &Outcome, sources: &[f64]) -> bool {
    let (misfit, gradient) = serial(sources);
    let pairs = gradient.iter().zip(&*outcome.gradients["x"].elements);
    pairs.chain([(&misfit, &outcome.misfit)]).all(|(a, b)| (a - b).abs() <= 1e-11 * a.abs() + 1e-15)
}

/// Runs under many delays and placements, with so few snapshots that steps are repeated often.
fn runs(arrival_order: bool) -> Vec<Outcome> {
    let case = Case::new(RANKS, &[("x", &[RANKS], &START)], post_office);
    let job = case.with_snapshots(2);
    let run = |seed: u64| {
        let (workers, sockets) = (1 + seed as usize % RANKS, seed % 4 == 3);
        let local =
            Local { workers, sockets, delays: Some(seed), arrival_order, ..Local::default() };
        let outcome = case.run(&job, &local).unwrap();
        assert!(outcome.statistics.recomputed_steps > STEPS as u64);
        outcome
    };
    (0..12).map(run).collect()
}

#[test]
fn in_arrival_order_each_gradient_is_right_for_its_own_record_and_for_no_other() {
    let runs = runs(true);
    let records: BTreeSet<_> = runs.iter().map(|run| format!("{:?}", sources(run))).collect();
    assert!(records.len() > runs.len() / 2, "only {} runs differ", records.len());
    for run in &runs {
        for other in &runs {
            assert_eq!(is_right_for(run, sources(other)), sources(run) == sources(other));
        }
    }
}

#[test]
fn otherwise_every_run_gives_the_same_bits() {
    let runs = runs(false);
    assert!(runs.iter().all(|run| bits(run) == bits(&runs[0])));
    assert!(is_right_for(&runs[0], sources(&runs[0])));
    for taken in sources(&runs[0]).chunks(RANKS) {
        assert!(taken.iter().filter(|source| **source >= 0.0).is_sorted());
    }
}
