//! A plan counts the result, and refuses one that cannot be saved.

use crate::Case;
use ebbtide_model::*;
use ebbtide_runtime::{Error, Goal, Options, Outcome, ResultSize, prepare};

const CELLS: u64 = 1000;

fn case(ranks: usize, model: impl Fn(&Comm, Traced) + Sync) -> Case {
    let cells = [1.0; CELLS as usize];
    Case::new(ranks, &[("x", &[cells.len()], &cells)], |comm| {
        let x = input("x").read();
        model(comm, x);
        add_own_misfit(x * x);
    })
}

fn recording(steps: u64, write: impl Fn(Traced, Traced) + Sync) -> Case {
    case(1, |_, x| {
        time_loop(steps, x, |x, n| {
            write(x, n);
            x.sin()
        });
    })
}

fn only_if(condition: Traced, act: impl Fn()) {
    when(condition, act, || ());
}

fn size(case: &Case) -> ResultSize {
    case.prepare(None).unwrap().plan.result
}

fn bytes(outcome: &Outcome) -> u64 {
    let arrays = outcome.gradients.values().chain(outcome.outputs.values());
    arrays.map(|array| 8 * array.elements.len() as u64).sum()
}

/// On a machine of 4 GiB.
fn refusal(case: &Case) -> String {
    match case.prepare(None).and_then(|job| job.plan.result.check_memory(4 << 30)) {
        Err(Error::TooLarge(why)) => why,
        other => panic!("it was not refused: {other:?}"),
    }
}

#[test]
fn rows_that_the_step_decides_are_counted_exactly() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..40 {
        let (steps, ranks, from) = (rng.u64(1..90), rng.usize(1..4), rng.usize(..60));
        let periods = [(); 3].map(|()| rng.usize(1..12));
        let case = case(ranks, |comm, x| {
            assert_eq!(comm.size(), ranks);
            let x = comm.bcast(x, 0);
            record("start", x);
            for _ in 0..2 {
                time_loop(steps, x, |x, n| {
                    let is_due = |which: usize| (n % periods[which]).eq(0);
                    only_if(is_due(comm.rank()), || record("turns", x));
                    only_if(n.lt(from), || only_if(!is_due(1), || record("nested", x.sum())));
                    only_if(is_due(2), || record("nested", x.sum()));
                    x.sin()
                });
            }
        });
        let ResultSize { least_bytes, most_bytes, .. } = size(&case);
        assert_eq!([least_bytes, most_bytes], [bytes(&case.outcome().unwrap()); 2]);
    }
}

#[test]
fn rows_that_data_decides_are_bounded_and_not_refused() {
    const STEPS: u64 = 10_000_000;
    let by_state = recording(STEPS, |x, n| {
        only_if((n % 2).eq(0), || only_if(x.sum().lt(0.0), || record("x", x)));
    });
    let ResultSize { least_bytes, most_bytes, .. } = size(&by_state);
    assert_eq!([least_bytes, most_bytes], [8 * CELLS, 8 * CELLS * (1 + STEPS / 2)]);

    let stopping = case(1, |_, x| {
        time_loop_until(STEPS, x, |x, _| {
            record("x", x);
            (x * 0.5, x.sum().lt(1.0))
        });
    });
    let ResultSize { least_bytes, most_bytes, .. } = size(&stopping);
    assert!((least_bytes..most_bytes).contains(&bytes(&stopping.outcome().unwrap())));
}

#[test]
fn rows_that_data_decides_stop_at_what_the_machine_can_save() {
    let run = |last: u64, machine_bytes| {
        let case = case(1, |_, x| {
            time_loop_until(10_000, x, |x, n| {
                record("x", x);
                (x.sin(), n.ge(last))
            });
        });
        let mut job = case.prepare(None).unwrap();
        job.plan.result.keep_within(machine_bytes).unwrap();
        assert_eq!(job.plan.result.held_bytes, machine_bytes);
        case.run(&job, &Default::default()).map(|outcome| bytes(&outcome))
    };
    assert_eq!(run(198, 12 << 20), Ok(200 * 8 * CELLS));
    let Err(Error::TooLarge(why)) = run(300, 12 << 20) else { panic!("it should not fit") };
    assert!(why.contains("all that 12MiB of memory can save"), "{why}");
}

#[test]
fn a_result_past_the_memory_is_refused_by_the_name_of_its_largest_array() {
    let always = recording(21_000_000, |x, _| {
        record("total", x.sum());
        record("field", x);
    });
    let why = refusal(&always);
    assert!(why.starts_with("gathering and saving a result of 156.62GiB takes 4."), "{why}");
    assert!(why.contains("the output `field` takes 156.47GiB. Record fewer steps"), "{why}");
    let endless = recording(20_000_000, |x, _| record("field", x.broadcast_to(&[10, 1000])));
    assert!(refusal(&endless).contains("is past the limit of 1TiB: the output `field`"));
    let plain = prepare(&endless.program, &Options { goal: Goal::Forward, ..endless.options });
    assert!(matches!(plain, Err(Error::TooLarge(_))));

    let every =
        |period| recording(1_000_000, |x, n| only_if((n % period).eq(0), || record("x", x)));
    assert_eq!(size(&every(4)).least_bytes, 8 * CELLS * 250_001);
    assert!(size(&every(1)).check_memory(1 << 30).is_ok(), "it is merged by windows");
    assert!(size(&every(4)).check_memory(256 << 20).is_err());
    assert!(size(&every(400)).check_memory(256 << 20).is_ok());
}

#[test]
fn parts_that_overlap_are_counted_for_each_rank() {
    const LEN: usize = 1 << 20;
    let overlapping = Case::new(512, &[("x", &[LEN], &vec![1.0; LEN])], |_| {
        add_own_misfit(input("x").read().sin());
    });
    let options = Options { machine_bytes: Some(1 << 40), ..overlapping.options };
    let overlapping = Case { options, ..overlapping };
    assert!(refusal(&overlapping).contains("the ranks' parts of it take 4.01GiB together"));
}
