//! Messages that are received late: planned for, measured, and held to the budget.

use crate::{Case, bits};
use ebbtide_comm::Disk;
use ebbtide_comm::testing::SmallDisk;
use ebbtide_model::*;
use ebbtide_runtime::{Error, Excess, Goal, Local, Options, Outcome, Plan, PlannedJob, prepare};

const LEN: usize = 10_000;
/// Further than any window reaches.
const LATE: usize = 20;
const STEPS: u64 = 60;
const PILE_BYTES: u64 = (LATE * LEN * 8) as u64;

fn send(comm: &Comm, x: Traced, is_due: impl Into<Traced>) {
    comm.send(full(&[LEN], x), select(is_due, 1 - comm.rank(), NOBODY), 0);
}

fn post(comm: &Comm, is_due: impl Into<Traced>) -> Request {
    comm.irecv(&zeros(&[LEN]).ty(), select(is_due, 1 - comm.rank(), NOBODY), 0)
}

fn mix(x: Traced, mail: Request) -> Traced {
    0.9 * x + (x + mail.wait().data.mean()).sin()
}

fn case(model: impl Fn(&Comm, Traced) -> Traced + Sync) -> Case {
    Case::new(2, &[("x", &[2], &[0.3, 0.8])], |comm| {
        add_own_misfit(model(comm, input("x").read_part(index![comm.rank()])));
    })
}

fn delay_line(comm: &Comm, x: Traced, late: Traced) -> Traced {
    time_loop(STEPS, x, |x, n| {
        send(comm, x, (n + late).lt(STEPS));
        mix(x, post(comm, n.ge(late)))
    })
}

/// Only an input, and so only a run, can tell how late it receives.
fn late_by_its_data() -> Case {
    case(|comm, x| delay_line(comm, x, select(x.gt(0.0), LATE, 0)))
}

/// The budget has no room beyond the plan, and the snapshots' messages show in the peak.
fn assert_planned(case: Case) {
    let roomy = case.outcome().unwrap();
    for snapshots in [1, 6] {
        let job = case.prepare(Some(case.with_snapshots(snapshots).plan.rank_bytes)).unwrap();
        let local = Local { workers: 2, delays: Some(snapshots), ..Local::default() };
        let outcome = case.run(&job, &local).unwrap();
        assert_eq!(bits(&outcome), bits(&roomy));
        let held = outcome.statistics.peak_rank_bytes;
        assert!(held <= job.plan.rank_bytes && held > snapshots / 2 * PILE_BYTES, "{held}");
        // A snapshot may hold a pile of messages, and one of payloads that its step kept.
        assert!(job.plan.rank_bytes < 2 * (snapshots + 6) * PILE_BYTES, "{}", job.plan);
    }
}

#[test]
fn requests_in_the_state_are_planned_for() {
    assert_planned(case(|comm, x| {
        let queue = Vec::from_iter((0..LATE).map(|_| post(comm, false)));
        let (x, queue) = time_loop(STEPS, (x, queue), |(x, mut queue), _| {
            send(comm, x, true);
            queue.push(post(comm, true));
            (mix(x, queue.remove(0)), queue)
        });
        queue.into_iter().fold(x, mix)
    }));
}

#[test]
fn messages_that_a_later_loop_drains_are_planned_for() {
    assert_planned(case(|comm, x| {
        let x = time_loop(STEPS, x, |x, n| {
            send(comm, x, true);
            mix(x, post(comm, n.ge(LATE)))
        });
        time_loop(LATE as u64, x, |x, _| mix(x, post(comm, true)))
    }));
}

#[test]
fn messages_that_are_received_in_batches_are_planned_for() {
    assert_planned(case(|comm, x| {
        time_loop(STEPS, x, |x, n| {
            send(comm, x, true);
            let batch = || for_loop(LATE as u64, x, |x, _| mix(x, post(comm, true)));
            when((n % LATE).eq(LATE - 1), batch, || x.sin())
        })
    }));
}

#[test]
fn a_sender_has_room_for_the_cotangents_that_come_early() {
    assert_planned(case(|comm, x| {
        let x = time_loop(STEPS, x, |x, n| {
            send(comm, x, comm.rank() == 0);
            if comm.rank() == 0 { x.cos() } else { mix(x, post(comm, n.ge(LATE))) }
        });
        (0..LATE * comm.rank()).fold(x, |x, _| mix(x, post(comm, true)))
    }));
}

#[test]
fn a_delay_that_the_steps_number_decides_is_planned_for() {
    assert_planned(case(|comm, x| delay_line(comm, x, LATE.into())));
}

#[test]
fn a_line_that_is_filled_before_the_loop_is_planned_for() {
    let run = |comm: &Comm, x| {
        time_loop(STEPS, x, |x, n| {
            when(n.lt(STEPS - LATE as u64), || send(comm, x, true), || ());
            mix(x, post(comm, true))
        })
    };
    assert_planned(case(|comm, x| {
        (0..LATE).for_each(|_| send(comm, x, true));
        run(comm, x)
    }));
    assert_planned(case(|comm, x| {
        for_loop(LATE as u64, (), |(), _| send(comm, x, true));
        run(comm, x)
    }));
}

#[test]
fn a_tag_that_a_later_loop_receives_is_planned_for() {
    assert_planned(case(|comm, x| {
        let (other, ty) = (1 - comm.rank(), zeros(&[LEN]).ty());
        let trade = |x: Traced| {
            comm.send(x, other, 0);
            x + comm.recv(&x.ty(), other, 0).data
        };
        let x = time_loop(LATE as u64, x, |x, _| {
            comm.send(full(&[LEN], x), other, 1);
            trade(x).sin()
        });
        let x = time_loop(STEPS, x, |x, _| trade(x).sin());
        time_loop(LATE as u64, x, |x, _| mix(trade(x), comm.irecv(&ty, other, 1)))
    }));
}

#[test]
fn messages_that_never_pile_up_are_not_planned_for() {
    let bytes = |is_due: fn(Traced, Traced) -> [Traced; 2]| {
        let case = case(|comm, x| {
            time_loop(STEPS, x, |x, n| {
                let [sends, receives] = is_due(x, n);
                when(sends, || send(comm, x, true), || ());
                when(receives, || mix(x, post(comm, true)), || x.sin())
            })
        });
        case.with_snapshots(1).plan.rank_bytes
    };
    assert!(bytes(|_, n| [(n % 3).eq(0), (n % 3).lt(1)]) < PILE_BYTES);
    assert!(bytes(|x, n| [n.ge(0), x.lt(1e9)]) < PILE_BYTES);
}

#[test]
fn late_numbers_are_not_priced_as_the_fields_that_share_their_tag() {
    // Waiting for any tag makes another program, which may differ by far less than a field.
    for (fields, last_tag, slack) in [(1, 0, 0), (STEPS, 0, 0), (STEPS, ANY, 1024)] {
        let with_tags = |tag: i64, last_tag: i64| {
            case(|comm, x| {
                let other = 1 - comm.rank();
                let x = time_loop(fields, x, |x, _| {
                    comm.send(full(&[LEN], x), other, tag);
                    mix(x, comm.irecv(&zeros(&[LEN]).ty(), other, tag))
                });
                let x = time_loop(STEPS, x, |x, _| {
                    comm.send(x, other, 0);
                    x.sin()
                });
                for_loop(STEPS, x, |x, _| mix(x, comm.irecv(&x.ty(), other, last_tag)))
            })
        };
        let (shared, budget) =
            (with_tags(0, last_tag), with_tags(1, 0).with_snapshots(1).plan.rank_bytes);
        shared.run(&shared.prepare(Some(budget + slack)).unwrap(), &Local::default()).unwrap();
    }
}

#[test]
fn late_fields_are_not_priced_as_the_numbers_that_share_their_tag() {
    assert_planned(case(|comm, x| {
        let other = 1 - comm.rank();
        time_loop(STEPS, x, |x, n| {
            let is_due = (n + LATE).lt(STEPS);
            comm.send(x, select(is_due, other, NOBODY), 0);
            send(comm, x, is_due);
            let x = mix(x, comm.irecv(&x.ty(), select(n.ge(LATE), other, NOBODY), 0));
            mix(x, post(comm, n.ge(LATE)))
        })
    }));
}

fn filled_with_short_messages(tag: i64) -> Case {
    case(|comm, x| {
        (0..LATE).for_each(|_| comm.send(zeros(&[1]), 1 - comm.rank(), 0));
        time_loop(STEPS, x, |x, n| {
            send(comm, x, n.lt(STEPS - LATE as u64));
            mix(x, comm.irecv(&zeros(&[LEN]).ty(), 1 - comm.rank(), tag))
        })
    })
}

#[test]
fn a_line_of_fields_that_is_filled_with_short_messages_is_planned_for() {
    assert_planned(filled_with_short_messages(0));
}

#[test]
fn such_a_line_is_planned_for_if_its_waits_name_no_tag() {
    assert_planned(filled_with_short_messages(ANY));
}

#[test]
fn such_a_line_is_planned_for_with_several_senders_and_tags() {
    assert_planned(case(|comm, x| {
        (0..LATE).for_each(|n| comm.send(zeros(&[1]), 1 - comm.rank(), n % 3));
        comm.send(zeros(&[1]), comm.rank(), 7);
        let post = || comm.irecv(&zeros(&[LEN]).ty(), ANY, ANY);
        let x = time_loop(STEPS, x, |x, n| {
            send(comm, x, n.lt(STEPS - LATE as u64));
            mix(x, post())
        });
        mix(x, post())
    }));
}

/// Runs it under one plan, which it keeps to.
fn within(case: &Case, budget: u64, local: &Local) -> (Outcome, Plan) {
    let job = case.prepare(Some(budget)).unwrap();
    let outcome = case.run(&job, local).unwrap();
    assert_eq!(bits(&outcome), bits(&case.outcome().unwrap()));
    let held = outcome.statistics.peak_rank_bytes;
    assert!(held <= budget && job.plan.rank_bytes <= budget, "{held} of {budget}");
    assert_eq!(outcome.statistics.recomputed_steps, job.plan.recomputed_steps);
    (outcome, job.plan)
}

fn apart(seed: u64) -> Local {
    Local { workers: 2, delays: Some(seed), ..Local::default() }
}

#[test]
fn a_delay_that_data_decides_runs_in_a_budget_that_a_schedule_fits() {
    let known = case(|comm, x| delay_line(comm, x, LATE.into()));
    for snapshots in [3, 6, 30] {
        let budget = known.with_snapshots(snapshots).plan.rank_bytes;
        within(&late_by_its_data(), budget, &apart(snapshots));
    }
}

#[test]
fn a_delay_that_data_decides_runs_in_any_budget_that_is_accepted() {
    let case = late_by_its_data();
    assert!(case.with_snapshots(1).plan.rank_bytes < PILE_BYTES);
    for snapshots in [1, 3, 6, 30] {
        let budget = case.with_snapshots(snapshots).plan.rank_bytes;
        within(&case, budget, &Local::default());
        within(&case, budget, &apart(snapshots));
    }
}

#[test]
fn so_do_thousands_of_late_numbers_from_any_source() {
    let case = case(|comm, x| {
        let late = select(x.gt(0.0), 1500, 0);
        time_loop(2000, x, |x, n| {
            comm.send(x, select((n + late).lt(2000), 1 - comm.rank(), NOBODY), 0);
            mix(x, comm.irecv(&x.ty(), select(n.ge(late), ANY, NOBODY), 0))
        })
    });
    within(&case, case.with_snapshots(100).plan.rank_bytes, &Local::default());
}

#[test]
fn so_does_a_burst_that_is_received_one_at_a_time() {
    let case = case(|comm, x| {
        let start = select(x.gt(0.0), 3, 0);
        time_loop(STEPS, x, |x, n| {
            if comm.rank() == 0 {
                for_loop(2 * LATE as u64, (), |(), i| send(comm, x + i, n.eq(start)));
                return x.sin();
            }
            mix(x, post(comm, n.gt(start) & n.le(start + 2 * LATE)))
        })
    });
    // The sender needs room for a step's cotangents. The receiver has none for its messages.
    let job = case.with_snapshots(3);
    assert!(
        job.pieces[1].reserve.forward + job.pieces[1].reserve.in_flight < 2 * PILE_BYTES as usize
    );
    within(&case, job.plan.rank_bytes, &Local::default());
    within(&case, job.plan.rank_bytes, &apart(1));
}

#[test]
fn a_rank_that_fills_its_budget_does_not_keep_room_from_one_that_is_late() {
    let lopsided = case(|comm, x| {
        let late = select(x.gt(0.0), LATE, 0);
        let len = if comm.rank() == 0 { 40 * LEN } else { 1 };
        let fixed = (x * arange(len)).sin();
        let x = time_loop(STEPS, x, |x, n| match comm.rank() {
            0 => {
                send(comm, x, (n + late).lt(STEPS));
                (x * fixed).cos().mean()
            }
            _ => mix(x, post(comm, n.ge(late))),
        });
        x.sin()
    });
    let budget = lopsided.with_snapshots(STEPS).plan.rank_bytes + 4 * PILE_BYTES;
    within(&lopsided, budget, &Local::default());
}

fn large_state_with_late_messages() -> Case {
    let mut case = case(|comm, x| {
        let late = select(x.gt(0.0), 4, 0);
        let step = |u: Traced, n: Traced| {
            send(comm, u.mean(), (n + late).lt(400));
            (u + post(comm, n.ge(late)).wait().data.mean()).sin()
        };
        time_loop(400, full(&[4 * LEN], x), step).mean()
    });
    case.options.free_disk_bytes = Some(1 << 40);
    case.options.max_recompute = 2.0;
    case
}

#[test]
fn snapshots_on_disk_have_room_for_a_delay_that_data_decides() {
    let case = large_state_with_late_messages();
    let budget = case.with_snapshots(10).plan.rank_bytes;
    let (_, plan) = within(&case, budget, &Local::default());
    assert!(plan.disk_snapshots > 0, "{plan}");
}

#[test]
fn a_backlog_that_cannot_be_foreseen_grows_into_the_budget_and_no_further() {
    let case = late_by_its_data();
    let (outcome, _) = within(&case, 100 * PILE_BYTES, &Local::default());
    assert!(outcome.statistics.peak_rank_bytes > 30 * PILE_BYTES);
    within(&case, 4 * PILE_BYTES, &apart(1));
}

#[test]
fn late_messages_that_would_fill_the_disk_cost_snapshots() {
    const LINE_BYTES: u64 = 4 * LEN as u64 * 8;
    let line = |comm: &Comm, x: Traced, steps: u64| {
        let late = select(x.gt(-1e9), 4, 0);
        time_loop(steps, x, |x, n| {
            send(comm, x, (n + late).lt(steps));
            mix(x, post(comm, n.ge(late)))
        })
    };
    let case = case(|comm, x| line(comm, line(comm, x, 100), 300));
    let (expected, mut shelving) = (bits(&case.outcome().unwrap()), case.shelving(6, 40));
    for reserve in shelving.pieces.iter_mut().map(|piece| &mut piece.reserve) {
        (reserve.forward, reserve.reverse) = (0, 0);
    }
    // The first fills the disk in the first pass, and the second would only in reverse.
    for job in [case.with_snapshots(100), case.with_snapshots(24), shelving] {
        let run = |lines: u64| {
            let disk = Some(SmallDisk::new(lines * LINE_BYTES, lines * LINE_BYTES));
            let outcome = case.run(&job, &Local { disk, ..Local::default() }).unwrap();
            assert_eq!(bits(&outcome), expected);
            outcome.statistics.recomputed_steps
        };
        assert!(run(40) > job.plan.recomputed_steps);
        assert_eq!(run(1000), job.plan.recomputed_steps);
    }
}

/// A known limit. On a cluster this is a full disk, and the job is tried again.
#[test]
#[should_panic(expected = "it lacks the disk")]
fn a_delay_that_fits_neither_memory_nor_disk_is_refused_first_or_runs() {
    let case = late_by_its_data();
    if let Ok(job) = case.prepare(Some(2 * PILE_BYTES)) {
        let disk = Some(SmallDisk::new(2 * PILE_BYTES, 2 * PILE_BYTES));
        let ending = case.run(&job, &Local { disk, ..Local::default() });
        assert!(!matches!(ending, Err(Error::Full(_))), "it lacks the disk");
    }
}

#[test]
fn a_job_whose_late_messages_fill_the_disk_is_told_so() {
    let case = late_by_its_data();
    let (job, disk) = (case.prepare(Some(2 * PILE_BYTES)), SmallDisk::new(PILE_BYTES, PILE_BYTES));
    let ending = case.run(&job.unwrap(), &Local { disk: Some(disk), ..Local::default() });
    let Err(Error::Full(why)) = ending else { panic!("{ending:?}") };
    assert!(why.contains("late messages need 1.") && why.contains("MiB or more"), "{why}");
}

#[test]
fn late_messages_that_pass_the_cap_on_the_disk_stop_the_job() {
    const MESSAGE_BYTES: u64 = 8 * LEN as u64;
    let case = late_until(600);
    let mut job = case.with_snapshots(100);
    for (messages, seed) in [(0, 1), (0, 2), (40, 3)] {
        job.plan.disk_bytes = Some(messages * MESSAGE_BYTES);
        let disk = SmallDisk::new(u64::MAX, u64::MAX);
        let ending = case.run(&job, &Local { disk: Some(disk.clone()), ..apart(seed) });
        assert!(matches!(ending, Err(Error::TooLarge(why)) if why.contains("Raise `--disk`")));
        // It finds out within the steps that are under way.
        assert!(u64::MAX - disk.free_bytes() <= 2 * (messages + 16) * MESSAGE_BYTES);
    }
    job.plan.disk_bytes = Some(2000 * MESSAGE_BYTES);
    assert!(case.run(&job, &apart(1)).unwrap().excesses.is_empty());
}

#[test]
fn planned_messages_that_timing_sends_to_disk_stop_no_job() {
    let mut case = case(|comm, x| {
        time_loop(STEPS, x, |x, n| {
            send(comm, x, (n + LATE).lt(STEPS));
            mix(x, post(comm, n.ge(LATE)))
        })
    });
    case.options.disk_bytes = Some(0);
    let mut job = case.with_snapshots(3);
    job.pieces.iter_mut().for_each(|piece| piece.reserve.in_flight = 0);
    for seed in 0..20 {
        assert!(case.run(&job, &apart(seed)).unwrap().excesses.is_empty());
    }
}

#[test]
fn an_index_of_late_messages_that_passes_the_budget_is_reported() {
    let case = case(|comm, x| {
        let late = select(x.gt(0.0), 4000, 0);
        let peer = |is_due: Traced| select(is_due, 1 - comm.rank(), NOBODY);
        time_loop(8000, x, |x, n| {
            comm.send(full(&[4100], x), peer((n + late).lt(8000)), 0);
            mix(x, comm.irecv(&zeros(&[4100]).ty(), peer(n.ge(late)), 0))
        })
    });
    let forward = |rank_bytes| Options { goal: Goal::Forward, rank_bytes, ..case.options.clone() };
    let least = prepare(&case.program, &forward(None)).unwrap().plan.rank_bytes;
    let job = prepare(&case.program, &forward(Some(least))).unwrap();
    let outcome = case.run(&job, &Local::default()).unwrap();
    assert!(outcome.statistics.peak_rank_bytes > least, "{:?} of {least}", outcome.statistics);
    assert_eq!(outcome.excesses, [Excess::Memory].into());
}

/// A known limit: the plan gives snapshots all of the cap.
#[test]
#[should_panic(expected = "it passed the cap")]
fn late_messages_and_snapshots_keep_to_the_cap_together() {
    let case = large_state_with_late_messages();
    let mut job = case.with_snapshots(1);
    job.plan.disk_bytes = Some(job.plan.disk_snapshot_bytes / 2);
    let outcome = case.run(&job, &Local::default()).unwrap();
    assert!(!outcome.excesses.contains(&Excess::Disk), "it passed the cap");
}

/// Its messages are four steps late until step `end`, and it trades a field on time in every step.
fn late_until(end: u64) -> Case {
    case(|comm, x| {
        let (late, other) = (select(x.gt(-1e9), 4, 0), 1 - comm.rank());
        time_loop(600, x, |x, n| {
            comm.send(full(&[LEN], x), other, 1);
            send(comm, x, (n + late).lt(end));
            let x = mix(x, comm.irecv(&zeros(&[LEN]).ty(), other, 1));
            mix(x, post(comm, n.ge(late) & n.lt(end)))
        })
    })
}

fn repeats_on_a_disk_of(messages: u64, case: &Case, job: &PlannedJob) -> u64 {
    let bytes = messages * 8 * LEN as u64;
    let local = Local { disk: Some(SmallDisk::new(bytes, bytes)), ..Local::default() };
    let outcome = case.run(job, &local).unwrap();
    let repeats = outcome.statistics.recomputed_steps;
    let has_passed = repeats as f64 > job.plan.max_recompute * job.plan.steps as f64;
    assert_eq!(outcome.excesses.contains(&Excess::Repeats), has_passed);
    repeats
}

#[test]
fn a_short_spell_of_late_messages_costs_no_snapshots() {
    let case = late_until(12);
    let job = case.with_snapshots(100);
    assert!(repeats_on_a_disk_of(200, &case, &job) == job.plan.recomputed_steps, "it was thinned");
}

#[test]
fn nor_does_one_pile_that_waits_through_the_whole_loop() {
    let case = case(|comm, x| {
        let (late, other) = (select(x.gt(-1e9), 590, 0), 1 - comm.rank());
        time_loop(600, x, |x, n| {
            comm.send(full(&[LEN], x), other, 1);
            send(comm, x, n.lt(8));
            let x = mix(x, comm.irecv(&zeros(&[LEN]).ty(), other, 1));
            mix(x, post(comm, n.ge(late) & n.lt(late + 8)))
        })
    });
    let job = case.with_snapshots(100);
    assert_eq!(repeats_on_a_disk_of(200, &case, &job), job.plan.recomputed_steps);
}

#[test]
fn a_job_that_is_thinned_keeps_the_disk_level_that_fits() {
    let case = late_until(600);
    let mut job = case.shelving(3, 40);
    job.pieces.iter_mut().for_each(|piece| piece.reserve.forward = 0);
    let repeats = repeats_on_a_disk_of(240, &case, &job);
    let half_the_level = ebbtide_schedule::Schedule::alone(600, 3).with_disk(20, 4).repeats();
    assert!(repeats <= 2 * half_the_level, "it lost its disk level");
}

#[test]
fn a_thinned_disk_level_gives_the_same_bits_wherever_a_loop_stops() {
    for (seed, stop) in (0..).zip([95, 181, 199]) {
        let case = case(|comm, x| {
            let late = select(x.gt(-1e9), 4, 0);
            time_loop_until(200, x, |x, n| {
                send(comm, x, (n + late).le(stop));
                (mix(x, post(comm, n.ge(late))), n.ge(stop))
            })
        });
        let (expected, mut job) = (bits(&case.outcome().unwrap()), case.shelving(3, 40));
        job.pieces.iter_mut().for_each(|piece| piece.reserve.forward = 0);
        for messages in [20, 50, 80, 130] {
            let disk = Some(SmallDisk::new(messages * 8 * LEN as u64, u64::MAX));
            let outcome = case.run(&job, &Local { disk, ..apart(seed + messages) }).unwrap();
            assert_eq!(bits(&outcome), expected);
        }
    }
}

/// A known limit: the plan cannot tell this job from one whose data makes nothing late.
#[test]
#[should_panic(expected = "it passed its limit")]
fn a_job_that_is_thinned_keeps_its_limit_on_repeats() {
    let mut case = late_until(600);
    case.options.max_recompute = 2.0;
    let repeats = repeats_on_a_disk_of(200, &case, &case.with_snapshots(100));
    assert!(repeats <= 2 * 600, "it passed its limit");
}

#[test]
fn a_backlog_that_is_planned_for_is_no_leak() {
    const RANKS: usize = 300;
    let case = Case::new(RANKS, &[("x", &[], &[0.5])], |comm| {
        let field = full(&[1 << 14], input("x").read());
        comm.send(field, if comm.rank() > 0 { 0 } else { NOBODY }, 0);
        let x = time_loop(STEPS, field.mean(), |x, _| x.sin());
        let turns = if comm.rank() == 0 { RANKS as u64 - 1 } else { 1 };
        let source = if comm.rank() == 0 { ANY } else { NOBODY };
        add_uncompared_misfit(for_loop(turns, x, |x, _| {
            x + comm.recv(&field.ty(), source, 0).data.mean()
        }));
    });
    let plain = Options { goal: Goal::Forward, ..case.options.clone() };
    case.run(&prepare(&case.program, &plain).unwrap(), &Local::default()).unwrap();
}

#[test]
fn messages_that_are_never_received_stop_a_job_before_they_fill_the_disk() {
    let case = case(|comm, x| {
        time_loop(1 << 20, x, |x, _| {
            send(comm, x, x.lt(1e9));
            x.sin()
        })
    });
    let mut job = case.prepare(Some(4 * PILE_BYTES)).unwrap();
    for reserve in job.pieces.iter_mut().map(|piece| &mut piece.reserve) {
        assert_eq!(reserve.most_waiting as u64, 4 * PILE_BYTES + (2 << 30));
        reserve.most_waiting = 8 * PILE_BYTES as usize;
    }
    let failures =
        [Local::default(), apart(1), apart(2)].map(|local| match case.run(&job, &local) {
            Err(Error::Backlog(why)) => why,
            other => panic!("{other:?}"),
        });
    assert!(failures.iter().all(|failure| *failure == failures[0]), "{failures:?}");
    let words = ["rank 0 leaves more than", file!(), "in step 0"];
    assert!(words.iter().all(|words| failures[0].contains(words)), "{}", failures[0]);
}

/// A known limit: only a run can tell how late its data makes it, and whether it will catch up.
#[test]
#[should_panic(expected = "it was accepted, and stopped")]
fn a_delay_past_the_bound_on_waiting_messages_is_refused_first_or_runs() {
    const RANKS: usize = 256;
    let case = Case::new(RANKS, &[("x", &[], &[0.5])], |comm| {
        let x = input("x").read();
        let late = select(x.gt(0.0), 300, 0);
        let peer = |is_due: Traced| select(is_due, 0, NOBODY);
        add_own_misfit(time_loop(600, x, |x, n| {
            if comm.rank() > 0 {
                return x;
            }
            comm.send(full(&[LEN], x), peer((n + late).lt(600)), 0);
            mix(x, comm.irecv(&zeros(&[LEN]).ty(), peer(n.ge(late)), 0))
        }));
    });
    if let Ok(job) = case.prepare(Some(2 * PILE_BYTES)) {
        let ending = case.run(&job, &Local::default());
        assert!(ending.is_ok(), "it was accepted, and stopped: {ending:?}");
    }
}

#[test]
fn many_ranks_that_are_late_take_one_plan_whatever_the_budget() {
    const RANKS: usize = 12;
    let case = Case::new(RANKS, &[("x", &[RANKS], &[0.5; RANKS])], |comm| {
        let x = input("x").read_part(index![comm.rank()]);
        let late = select(x.gt(0.0), LATE, 0);
        let peer = |by: usize, is_due| select(is_due, (comm.rank() + by) % RANKS, NOBODY);
        add_own_misfit(time_loop(STEPS, x, |x, n| {
            comm.send(full(&[LEN], x), peer(1, (n + late).lt(STEPS)), 0);
            mix(x, comm.irecv(&zeros(&[LEN]).ty(), peer(RANKS - 1, n.ge(late)), 0))
        }));
    });
    for piles in [2, 4, 5, 6, 7, 8, 10] {
        within(&case, piles * PILE_BYTES, &Local::default());
    }
}
