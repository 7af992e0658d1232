//! Refusals, a model's own failures, and faults of the machine.

use crate::models::heat;
use crate::*;
use ebbtide_model::*;
use ebbtide_runtime::{Error, Input};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

fn here(lines_up: u32, line: u32) -> Option<String> {
    Some(format!("{}:{}", file!(), line - lines_up))
}

#[test]
fn the_budgets_that_a_refusal_names_work_and_no_less_does() {
    let mut case = heat(3, [30, 30], 400);
    case.options.max_recompute = 2.0;
    let Err(Error::Refused(refusal)) = case.prepare(Some(1000)) else { panic!("not refused") };
    assert!(case.prepare(Some(refusal.least_bytes - 1)).is_err());
    let plan = case.prepare(Some(refusal.least_bytes)).unwrap().plan;
    assert!(plan.recomputed_steps <= 2 * plan.steps && plan.rank_bytes <= refusal.least_bytes);
    case.options.max_recompute = f64::INFINITY;
    assert!(case.prepare(Some(refusal.least_at_all_bytes - 1)).is_err());
    let plan = case.prepare(Some(refusal.least_at_all_bytes)).unwrap().plan;
    assert!(plan.to_string().contains("which is more than 5; more memory"), "{plan}");
}

#[test]
fn a_model_too_large_for_any_machine_is_refused() {
    let case = Case::new(64, &[("x", &[], &[1.0])], |comm| {
        add_own_misfit(time_loop(
            1 << 20,
            full(&[1 << 40], input("x").read() + comm.rank()),
            |x, _| x * x,
        ));
    });
    assert!(matches!(case.prepare(None), Err(Error::Refused(refusal)) if refusal.of_machines));
}

#[test]
fn a_lagging_check_names_its_own_step_on_every_run() {
    let case = Case::new(4, &[("x", &[], &[1.0])], |comm| {
        add_misfit(time_loop(200, input("x").read(), |x, _| {
            check(comm.sum(x).lt(4.0 * 1e6), "the run blew up");
            2.0 * x
        }));
    });
    let site = here(4, line!());
    for seed in 0..4 {
        let failure =
            case.failure(&Local { workers: seed, delays: Some(seed as u64), ..Local::default() });
        let (message, rank) = ("the run blew up".into(), ebbtide_ir::Rank(0));
        assert_eq!(failure, ModelFailure { message, rank, step: Some(20), site: site.clone() });
    }
}

#[test]
fn a_lagging_check_comes_before_a_later_steps_failure() {
    let case = Case::new(2, &[("x", &[], &[1.0])], |comm| {
        time_loop(30, input("x").read(), |x, n| {
            add_own_misfit(x / (n - 9 - comm.rank()));
            check(comm.sum(x).lt(200.0), "too much");
            2.0 * x
        });
    });
    let failure = case.failure(&Local { workers: 2, ..Local::default() });
    assert_eq!((&*failure.message, failure.step), ("too much", Some(7)));
}

#[test]
fn going_past_a_bound_is_the_models_failure() {
    let bounded = |model: fn(Traced, Traced) -> Traced| {
        let arrays: [(&str, &[usize], &[f64]); 1] = [("x", &[3], &[1.0; 3])];
        let case = Case::new(2, &arrays, |_| add_misfit(time_loop(9, input("x").read(), model)));
        let failure = case.failure(&Local::default());
        (failure.step, failure.message)
    };
    let (step, message) = bounded(|x, n| while_loop(4, x, |_, i| i.lt(n), |x, _| x * x));
    assert_eq!((step, &*message), (Some(5), "an inner loop has not stopped after its 4 turns"));
    let (step, message) = bounded(|x, n| x * input("x").read_record(n, &[]));
    assert_eq!((step, &*message), (Some(3), "record 3 is out of bounds for `x`, which has 3"));
}

#[test]
fn a_deadlock_is_the_models_failure() {
    let case = Case::new(2, &[("x", &[], &[1.0])], |comm| {
        let x = input("x").read();
        add_own_misfit(x * comm.recv(&x.ty(), 1 - comm.rank(), 0).data);
        comm.send(x, 1 - comm.rank(), 0);
    });
    for workers in [1, 2] {
        assert!(
            case.failure(&Local { workers, ..Local::default() }).message.starts_with("deadlock")
        );
    }
}

#[test]
fn inputs_must_be_the_ones_that_were_traced_for() {
    let mut case = heat(2, [4, 5], 2);
    case.inputs.get_mut("kappa").unwrap().shape = vec![5, 4];
    let message = "the input `kappa` has shape (5, 4), but the model was traced for (4, 5)";
    assert_eq!(case.outcome(), Err(Error::Invalid(message.into())));
    case.inputs.remove("kappa");
    assert_eq!(case.outcome(), Err(Error::Invalid("the input `kappa` is missing".into())));
}

/// Gives ones, until it has been read so many times.
pub struct Flaky(pub AtomicU64, pub fn(&mut [f64]) -> std::io::Result<()>);

impl Source for Flaky {
    fn read(&self, _: usize, into: &mut [f64]) -> std::io::Result<()> {
        into.fill(1.0);
        let left = self.0.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1));
        left.map(drop).or_else(|_| self.1(into))
    }
}

#[test]
fn a_failing_disk_or_a_drifting_recomputation_is_the_machines_fault() {
    let mut case = Case::new(2, &[("x", &[60], &[1.0; 60])], |comm| {
        let step = |u: Traced, n| (u + input("x").read_record(n, &[])).sin() + comm.sum(u) / 9.0;
        add_uncompared_misfit(time_loop(60, Traced::from(0.0), step));
    });
    let job = case.with_snapshots(3);
    let broken: fn(&mut [f64]) -> _ = |_| Err(std::io::Error::other("bad sector"));
    let drifting: fn(&mut [f64]) -> _ = |x| {
        x[0] = 1.000_001;
        Ok(())
    };
    for (after, expected) in [(broken, "bad sector"), (drifting, "not what the first pass made")] {
        let source = Arc::new(Flaky(120.into(), after));
        case.inputs.insert("x".into(), Input { shape: vec![60], source });
        let result = case.run(&job, &Local { workers: 2, ..Local::default() });
        assert!(
            matches!(&result, Err(Error::Machine(why)) if why.contains(expected)),
            "{result:?}"
        );
    }
}

#[test]
fn a_watcher_sees_progress_and_can_cancel() {
    let mut case = Case::new(3, &[("x", &[], &[1.0])], |comm| {
        add_uncompared_misfit(time_loop(50_000_000, input("x").read(), |x, _| comm.sum(x).sin()));
    });
    case.options.goal = Goal::Forward;
    let local = Local { threads: Some(2), ..Local::default() };
    let worker = local.workers(&case.prepare(None).unwrap(), &case.inputs).unwrap().remove(0);
    let watch = |seen: Progress| match seen.fraction > 0.0 && seen.forward_steps > 0 {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    assert_eq!(worker.run(watch).err(), Some(Error::Cancelled));
}

#[test]
fn a_sum_or_a_message_past_its_limit_is_refused_by_the_plan() {
    let planned = |model: fn(&Comm, Traced)| {
        let case = Case::new(2, &[("x", &[], &[1.0])], |comm| {
            model(comm, input("x").read());
            add_own_misfit(input("x").read());
        });
        case.prepare(None).map(drop)
    };
    assert_eq!(planned(|comm, x| _ = comm.sums(full(&[1 << 20], x), 1)), Ok(()));
    let sum = planned(|comm, x| _ = comm.sums(full(&[(1 << 20) + 1], x), 1));
    let message = planned(|comm, x| comm.send(full(&[(1 << 27) + 1], x), 0, 0));
    for (refusal, words) in [(sum, "1048576 totals"), (message, "134217728 elements")] {
        let Err(Error::Invalid(why)) = refusal else { panic!("{refusal:?}") };
        assert!(why.contains(words) && why.contains(file!()), "{why}");
    }
}
