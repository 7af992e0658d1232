//! What comes out: gradients, outputs and statistics.

use crate::models::{heat, relay, wave};
use crate::*;
use ebbtide_model::*;

/// The misfit of a plain run with one input moved along a direction.
fn moved(case: &Case, name: &str, direction: &[f64], by: f64) -> f64 {
    let mut inputs = case.inputs.clone();
    let mut elements = vec![0.0; direction.len()];
    inputs[name].source.read(0, &mut elements).unwrap();
    elements.iter_mut().zip(direction).for_each(|(x, d)| *x += by * d);
    inputs.insert(name.into(), Tensor { shape: inputs[name].shape.clone(), elements }.into());
    let options = Options { goal: Goal::Forward, ..case.options.clone() };
    run(&case.program, &inputs, &options, &Local::default()).unwrap().misfit
}

#[test]
fn gradients_agree_with_differences() {
    for (case, name) in [(heat(4, [7, 6], 13), "forcing"), (relay(4, 6), "x")] {
        let outcome = case.run(&case.with_snapshots(2), &Local::default()).unwrap();
        let gradient = &outcome.gradients[name].elements;
        let direction = wave(gradient.len(), 2.3);
        let [ahead, behind] = [1e-5, -1e-5].map(|by| moved(&case, name, &direction, by));
        let slope = gradient.iter().zip(&direction).map(|(g, d)| g * d).sum();
        assert_close(slope, (ahead - behind) / 2e-5, 1e-6);
    }
}

#[test]
fn an_output_has_a_row_for_each_step_that_wrote_it_and_the_lowest_rank_wins() {
    let case = Case::new(3, &[("x", &[], &[2.0])], |comm| {
        let rank = comm.rank();
        own_output("rows");
        let x = time_loop(3000, input("x").read(), |x, n| {
            let part = full(&[2], n + 10_000 * rank);
            only_when((n % 4).eq(rank / 2), || {
                record_part("rows", &[5], &[(rank..rank + 2).into()], part)
            });
            only_when(n.lt(0), || record("never", x));
            x
        });
        record("undefined", -(-x).sqrt());
        add_misfit(x);
    });
    let outputs = case.outcome().unwrap().outputs;
    assert_eq!(
        (&outputs["rows"].shape[..], &outputs["never"].shape[..]),
        (&[1500, 5][..], &[0][..])
    );
    for (n, pair) in (0..).step_by(4).map(f64::from).zip(outputs["rows"].elements.chunks(10)) {
        let (none, third) = (f64::NAN, 20_001.0 + n);
        let expected = [n, n, 10_000.0 + n, none, none, none, none, third, third, none];
        assert_eq!(format!("{pair:?}"), format!("{expected:?}"));
    }
    assert_eq!(outputs["undefined"].elements[0].to_bits(), f64::NAN.to_bits());
}

#[test]
fn gradients_add_in_rank_order_onto_positive_zero() {
    let factors = [1e16, 1.0, -1e16, 1.0];
    let case = Case::new(4, &[("p", &[2], &[0.0, 0.0])], |comm| {
        add_uncompared_misfit(
            input("p").read() * constant(DType::Float, &[2], &[factors[comm.rank()], -0.0]),
        );
    });
    let outcome = case.run(&case.prepare(None).unwrap(), &Local { workers: 3, ..Local::default() });
    assert_eq!(format!("{:?}", outcome.unwrap().gradients["p"].elements), "[1.0, 0.0]");
}

#[test]
fn ranks_stay_within_an_account_that_is_nearly_tight() {
    let heat = || models::heat_on(models::ungrouped(), 2, [160, 320], 24);
    for mut case in [heat(), heat().compiled()] {
        // One worker runs it, and would never use the memory for kept payloads.
        case.options.disk_bytes = Some(0);
        // The wider tile has padded rows of whole vectors.
        let state = 160 * 166 * 8;
        for snapshots in [1, 4, 15] {
            let job = case.with_snapshots(snapshots);
            let peak = case.run(&job, &Local::default()).unwrap().statistics.peak_rank_bytes;
            let account = job.plan.rank_bytes;
            assert!(peak <= account && account <= peak + 22 * state, "{peak} of {account}");
            assert!(account <= job.plan.budget_bytes && peak >= snapshots * state);
        }
    }
}

#[test]
fn grouped_ranks_stay_within_an_account_that_is_nearly_tight() {
    let heat = || models::heat_on(models::grouped(), 2, [160, 320], 72);
    for mut case in [heat(), heat().compiled()] {
        case.options.disk_bytes = Some(0);
        let state = 160 * 160 * 8;
        for snapshots in [1, 4, 15] {
            let job = case.with_snapshots(snapshots);
            assert!(job.plan.phases.iter().any(|phase| phase.stride == 3));
            let peak = case.run(&job, &Local::default()).unwrap().statistics.peak_rank_bytes;
            let account = job.plan.rank_bytes;
            // What is set aside for a step's records and lagging sums now counts for three.
            assert!(peak <= account && account <= peak + 40 * state, "{peak} of {account}");
            assert!(account <= job.plan.budget_bytes && peak >= snapshots * state);
        }
    }
}

#[test]
fn a_refusal_says_when_grouping_took_the_memory() {
    for (options, is_grouped) in [(models::grouped(), true), (models::ungrouped(), false)] {
        let refusal = models::heat_on(options, 2, [16, 32], 24).prepare(Some(1000)).unwrap_err();
        assert_eq!(refusal.to_string().contains("exchange_every=1"), is_grouped);
    }
}

#[test]
fn every_snapshot_is_charged_for_the_messages_in_a_pipeline() {
    let (len, depth) = (10_000, 5);
    let case = Case::new(2, &[("x", &[], &[1.0])], |comm| {
        let (x, other) = (input("x").read(), 1 - comm.rank());
        let send = |x| comm.send(full(&[len], x), other, 0);
        let receive = || comm.recv(&zeros(&[len]).ty(), other, 0).data.mean();
        (0..depth).for_each(|_| send(x));
        let x = time_loop(50, x, |x, _| {
            send(x);
            (x * receive()).cos()
        });
        (0..depth).for_each(|_| add_own_misfit(x * receive()));
    });
    let [few, more] = [5, 15].map(|snapshots| case.with_snapshots(snapshots).plan.rank_bytes);
    assert!(more - few >= (10 * depth * 8 * len) as u64);
}

#[test]
fn an_update_works_in_place_through_branches_and_loops() {
    let len = 1 << 18;
    let mut case = Case::new(1, &[("x", &[], &[1.0])], |_| {
        let x = input("x").read();
        let end = time_loop(10, full(&[len], x).set(&[Index::At(0)], 0.0), |big, n| {
            let put = |big: Traced, i: Traced| big.add_at(&[Index::Array(i)], x);
            let big = when((n % 2).eq(0), || put(big, n), || big.set(&[Index::At(-1)], n));
            for_loop(3, big, |big, i| put(big.reshape(&[2, len / 2]).ravel(), i))
        });
        add_misfit(end.narrow(0, 0..3));
    });
    case.options.goal = Goal::Forward;
    let outcome = case.outcome().unwrap();
    assert_eq!(outcome.misfit, 34.0);
    assert!(outcome.statistics.peak_rank_bytes < 9 * len as u64, "{:?}", outcome.statistics);
}
