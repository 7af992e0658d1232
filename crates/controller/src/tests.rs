//! The ledger and placement by themselves. `tests/simulation` runs them in whole clusters.

mod day;
mod efforts;
mod express;
mod fairness;
mod forecasts;
mod holds;
mod lab;
mod mergers;
mod restores;
mod results;
mod retentions;
mod searches;

use super::ledger::*;
use super::placement::{Offer, Placing, place};
use ebbtide_comm::testing::Dice;
use ebbtide_contract::{Boundary, Forecast, Options};
use ebbtide_protocol::*;
use ebbtide_store::{Blob, Fate, Group, Hash};
use std::time::Duration;

const HOUR: Stamp = 3_600_000_000;

fn spec(ranks: u32) -> Spec {
    let (program, inputs, options) =
        (Upload::of(b"program"), Default::default(), Options::default());
    Spec {
        program,
        ranks,
        inputs,
        options,
        layout: Layout::default(),
        forecast: None,
        fresh: None,
        detached: true,
        request: None,
        series: None,
        names: Default::default(),
        numerics: 3,
        planned_bytes: 0,
        accepted_with: None,
        search: None,
        asked_by: None,
        kind: Some(ebbtide_protocol::Kind::Forward),
    }
}

pub(crate) fn member(boot: Boot, cores: usize, memory_bytes: u64) -> Member {
    let capacity = Capacity { cores, memory_bytes, vectors: Vectors::Avx2 };
    Member {
        id: boot,
        boot,
        address: boot.to_string(),
        capacity,
        down_since: None,
        zone: None,
        builds: Vec::new(),
    }
}

impl Ledger {
    fn pin_program(&mut self, now: Stamp) -> Blob {
        self.apply(now, Command::Pin("ada".into(), vec![spec(1).program])).unwrap();
        self.pinned(spec(1).program).unwrap()
    }

    fn queue(&mut self, spec: Spec) -> JobId {
        let blobs = vec![self.pin_program(0)];
        match self.apply(
            0,
            Command::Submit {
                user: "ada".into(),
                spec: spec.into(),
                blobs,
                searched: None,
                owned: None,
            },
        ) {
            Ok(Applied::Submitted(job)) => job,
            other => panic!("{other:?}"),
        }
    }

    fn start(&mut self, job: JobId) -> Stamp {
        let member = member(1, 1, 1);
        let seat = Seat { boot: 1, address: "1".into(), share: member.capacity, borrowed_cores: 0 };
        self.apply(0, Command::Join(member)).unwrap();
        self.apply(
            0,
            Command::Begin { job, seats: vec![seat], impatient: false, is_shrunk: false },
        )
        .unwrap();
        self.stamp
    }

    fn fate(&self, group: Group) -> Fate {
        self.fates(&[group])[0].1
    }
}

fn checkpoint(lease: Stamp, serial: u64) -> Report {
    let manifest = Blob { group: Group { lease, serial }, hash: Hash([0; 32]), len: 0, home: None };
    let reached = Reached { boundary: Boundary(serial), stage: 0, progress: Default::default() };
    Report::Checkpoint(
        Checkpoint { manifest, fixed: Group { lease, serial: 1 }, reached, anchors: None },
        Default::default(),
    )
}

fn idle_offer(member: &Member) -> Offer<'_> {
    Offer {
        member,
        free: member.capacity,
        round_trip: None,
        speed: 1.0,
        run_times: Default::default(),
        is_full: false,
    }
}

#[test]
fn an_upload_that_expires_and_comes_again_is_safe_from_a_late_clean_up() {
    let mut ledger = Ledger::default();
    let old = ledger.pin_program(HOUR);
    ledger.apply(3 * HOUR, Command::Expire(Duration::ZERO)).unwrap();
    let new = ledger.pin_program(3 * HOUR);
    assert_eq!((ledger.fate(old.group), ledger.fate(new.group)), (Fate::Dead, Fate::Open));
    let stale = Command::Submit {
        user: "ada".into(),
        spec: spec(1).into(),
        blobs: vec![old],
        searched: None,
        owned: None,
    };
    assert!(ledger.apply(0, stale).is_err());
}

#[test]
fn a_submission_that_is_repeated_after_its_job_was_saved_has_reused_nothing() {
    for fresh in [None, Some(7)] {
        let (mut ledger, first) = (Ledger::default(), Spec { fresh, request: Some(1), ..spec(1) });
        let job = ledger.queue(first.clone());
        let (epoch, result) = (ledger.start(job), ledger.pin_program(0));
        let saved = Report::Saved { result, steps: 1, misfit: 0.0, spent: Default::default() };
        ledger.apply(0, Command::Report(job, epoch, saved)).unwrap();
        assert_eq!(ledger.queue(first), job);
        assert!(!ledger.saved[&job].is_reused_by("ada"));
        assert_eq!(ledger.queue(Spec { request: Some(2), ..spec(1) }), job);
        assert!(ledger.saved[&job].is_reused_by("ada"));
    }
}

#[test]
fn the_next_job_of_a_series_frees_the_inputs_that_it_replaces_unless_another_awaits_them() {
    let mut ledger = Ledger::default();
    let [fixed, first, second, third] = [0, 1, 2, 3].map(|value| Upload::of(&[value; 8]));
    let run = |ledger: &mut Ledger, varied| {
        let input =
            |upload| ebbtide_protocol::InputSpec { shape: Vec::new(), upload, streamed: None };
        let inputs = [("a".into(), input(fixed)), ("b".into(), input(varied))].into();
        let spec = Box::new(Spec { inputs, series: Some("tides".into()), ..spec(1) });
        ledger.apply(0, Command::Pin("ada".into(), spec.uploads().collect())).unwrap();
        let blobs = spec.uploads().filter_map(|upload| ledger.pinned(upload)).collect();
        let submit =
            Command::Submit { user: "ada".into(), spec, blobs, searched: None, owned: None };
        let Ok(Applied::Submitted(job)) = ledger.apply(0, submit) else { panic!("refused") };
        let epoch = ledger.start(job);
        let result = ledger.pinned(fixed).unwrap();
        let saved = Report::Saved { result, steps: 1, misfit: 0.0, spent: Default::default() };
        ledger.apply(0, Command::Report(job, epoch, saved)).unwrap();
    };
    run(&mut ledger, first);
    run(&mut ledger, second);
    ledger.apply(0, Command::Pin("bob".into(), vec![second])).unwrap();
    run(&mut ledger, third);
    let kept = [fixed, first, second, third].map(|upload| ledger.pinned(upload).is_some());
    assert_eq!(kept, [true, false, true, true]);
}

#[test]
fn a_job_is_saved_in_the_latest_series_that_asked_for_it_while_it_ran() {
    let mut ledger = Ledger::default();
    let names = Vec::from_iter((0..150).map(|number| number.to_string()));
    let submit = |name: &String| ledger.queue(Spec { series: Some(name.clone()), ..spec(1) });
    let job = Vec::from_iter(names.iter().map(submit))[0];
    let (epoch, result) = (ledger.start(job), ledger.pin_program(0));
    let saved = Report::Saved { result, steps: 1, misfit: 0.0, spent: Default::default() };
    ledger.apply(0, Command::Report(job, epoch, saved)).unwrap();
    assert!(ledger.saved[&job].owners["ada"].all_series().eq(&names[49..]));
}

#[test]
fn an_old_epoch_commits_nothing() {
    let mut ledger = Ledger::default();
    let job = ledger.queue(spec(1));
    let old = ledger.start(job);
    ledger.apply(0, Command::Down(1)).unwrap();
    ledger.start(job);
    assert!(ledger.apply(0, Command::Report(job, old, checkpoint(old, 2))).is_err());
    assert_eq!(ledger.fate(Group { lease: old, serial: 2 }), Fate::Dead);
}

#[test]
fn a_spare_takes_the_seat_of_the_machine_that_it_replaces() {
    let mut ledger = Ledger::default();
    let job = ledger.queue(spec(4));
    let members = (1..=6).map(|boot| member(boot, 1, 1));
    members.for_each(|member| _ = ledger.apply(0, Command::Join(member)).unwrap());
    let mut begin = |boots: [Boot; 4], lost| {
        let seat = |boot| Seat {
            boot,
            address: String::new(),
            share: member(boot, 1, 1).capacity,
            borrowed_cores: 0,
        };
        let seats = boots.map(seat).into();
        ledger.apply(0, Command::Begin { job, seats, impatient: false, is_shrunk: false }).unwrap();
        let seats = ledger.jobs[&job].epoch().unwrap().seats.clone();
        ledger.apply(0, Command::Down(lost)).unwrap();
        seats.iter().map(|seat| seat.boot).collect::<Vec<_>>()
    };
    assert_eq!(begin([1, 2, 3, 4], 2), [1, 2, 3, 4]);
    assert_eq!(begin([1, 3, 4, 5], 1), [1, 5, 3, 4]);
    assert_eq!(begin([3, 4, 5, 6], 3), [6, 5, 3, 4]);
}

#[test]
fn a_long_sweep_keeps_a_few_checkpoints_that_are_spread_over_it() {
    let mut ledger = Ledger::default();
    let job = ledger.queue(spec(1));
    let epoch = ledger.start(job);
    for serial in 2..=1000 {
        ledger.apply(0, Command::Report(job, epoch, checkpoint(epoch, serial))).unwrap();
    }
    let kept: Vec<_> = ledger.jobs[&job].checkpoints.iter().map(|c| c.reached.boundary.0).collect();
    assert_eq!((kept.len(), &kept[30..]), (32, &[999, 1000][..]));
    assert!(kept[0] < 70 && kept.windows(2).all(|pair| pair[1] - pair[0] < 70), "{kept:?}");
    let alive =
        (1..=1000).filter(|&serial| ledger.fate(Group { lease: epoch, serial }) != Fate::Dead);
    assert_eq!(alive.count(), 32 + 1);
}

#[test]
fn states_that_repeats_make_are_kept_most_densely_where_the_reversal_goes_next() {
    let mut ledger = Ledger::default();
    let job = ledger.queue(spec(1));
    let (epoch, mut serial) = (ledger.start(job), 1);
    let mut take = |ledger: &mut Ledger, boundary| {
        serial += 1;
        let Report::Checkpoint(mut new, spent) = checkpoint(epoch, serial) else { unreachable!() };
        new.reached.boundary = boundary;
        ledger.apply(0, Command::Report(job, epoch, Report::Checkpoint(new, spent))).unwrap();
    };
    let kept = |ledger: &Ledger| {
        Vec::from_iter(ledger.jobs[&job].checkpoints.iter().map(|c| c.reached.boundary))
    };
    let reversed = Boundary::reverse(1000);
    take(&mut ledger, reversed);
    (1..=990).for_each(|state| take(&mut ledger, reversed.repeating(state)));
    assert_eq!(kept(&ledger).pop(), Some(reversed), "the job goes on from it");
    let states = Vec::from_iter(kept(&ledger).iter().filter_map(|at| at.state()));
    assert_eq!((states.len(), states[30]), (31, 990));
    assert!(states.windows(2).all(|two| 2 * (two[1] - two[0]) < 1000 - two[0]), "{states:?}");

    let setback = Setback { reason: String::new(), cause: Cause::LostCheckpoint(reversed) };
    ledger.apply(0, Command::Report(job, epoch, Report::Interrupted(setback))).unwrap();
    assert_eq!(kept(&ledger), [], "no epoch can begin with the others");
}

#[test]
fn a_shared_folders_earlier_nodes_are_no_prospect() {
    let mut ledger = Ledger::default();
    (1..=3).for_each(|boot| _ = ledger.apply(0, Command::Join(member(boot, 1, 1))).unwrap());
    ledger.apply(0, Command::Down(1)).unwrap();
    let job = ledger.queue(spec(1));
    let machines = |is_shared| ledger.prospect(job, is_shared, 0).unwrap().machines.len();
    assert_eq!([false, true].map(machines), [3, 2]);
}

#[test]
fn a_submission_that_joins_a_job_with_no_plan_yet_is_screened() {
    let mut ledger = Ledger::default();
    let job = ledger.queue(Spec { fresh: Some(1), ..spec(1) });
    let epoch = ledger.start(job);
    assert_eq!(ledger.id_for("ada", &Spec { fresh: Some(2), ..spec(1) }), job);
    assert!(ledger.prospect(job, false, 0).is_some_and(|prospect| prospect.may_wait));
    ledger.apply(0, Command::Report(job, epoch, Report::Planned(vec![1]))).unwrap();
    assert!(ledger.prospect(job, false, 0).is_none());
}

#[test]
fn a_fresh_job_attaches_only_to_its_own_settings() {
    let mut ledger = Ledger::default();
    let fresh = |nonce, threads| Spec {
        fresh: Some(nonce),
        layout: Layout { threads, ..Layout::default() },
        ..spec(1)
    };
    let first = ledger.queue(fresh(1, None));
    assert_eq!(ledger.queue(fresh(2, None)), first);
    assert_ne!(ledger.queue(fresh(3, Some(1))), first);
    assert_ne!(ledger.queue(spec(2)), first);
}

#[test]
fn a_job_gets_only_what_is_free_and_always_gets_an_idle_cluster() {
    for seed in 0..5000 {
        let mut dice = Dice::new(seed, 0);
        let mut some = |bound: u64| match dice.below(8) {
            0 => Some(u64::MAX),
            1..=4 => Some(1 + dice.below(bound)),
            _ => None,
        };
        let mut spec = spec(some(100).unwrap_or(1).min(limits::RANKS) as u32);
        spec.options.rank_bytes = some(1 << 30);
        spec.layout.machines = some(9).map(|n| n as usize);
        spec.layout.threads = some(9).map(|n| n as usize);
        spec.layout.ranks_per_process = some(9).map(|n| n as usize);
        let mut ledger = Ledger::default();
        let job = ledger.queue(spec.clone());
        let (job, idle) = (&ledger.jobs[&job], seed % 2 == 0);
        let machines = 0..=dice.below(8);
        let members = machines.map(|n| member(n, 1 + dice.below(16) as usize, dice.below(1 << 35)));
        let members: Vec<_> = members.collect();
        let offers = members.iter().map(|member| {
            let mut free = member.capacity;
            if !idle {
                free.cores = dice.below(free.cores as u64 + 1) as usize;
                free.memory_bytes = dice.below(free.memory_bytes + 1);
            }
            Offer { free, ..idle_offer(member) }
        });
        let offers: Vec<_> = offers.collect();
        let allowed = (seed % 4 > 1).then(|| 1 + dice.below(50) as usize);
        let Some(Placing { seats, .. }) = place(job, &offers, allowed) else {
            assert!(!idle, "seed {seed}");
            continue;
        };
        for Seat { boot, share, .. } in &seats {
            let free = offers[*boot as usize].free;
            assert!((1..=free.cores).contains(&share.cores), "seed {seed}");
            assert!(share.memory_bytes <= free.memory_bytes, "seed {seed}");
        }
        if let Some(machines) = spec.layout.machines {
            assert_eq!(seats.len(), machines.min(members.len()).min(spec.ranks as usize));
        }
    }
}

#[test]
fn a_job_gets_no_machine_whose_memory_is_all_held() {
    let mut spec = spec(12);
    spec.options.rank_bytes = Some(96 << 20);
    (spec.layout.machines, spec.layout.threads) = (Some(3), Some(1));
    let mut ledger = Ledger::default();
    let job = ledger.queue(spec);
    let members: Vec<_> = (0..5).map(|boot| member(boot, 5, 16 << 30)).collect();
    let is_placed = |held: Boot, allowed| {
        let offer = |member| {
            let &Member { boot, capacity, .. } = member;
            let left = Capacity { cores: 1, memory_bytes: 0, ..capacity };
            Offer { free: if boot < held { left } else { capacity }, ..idle_offer(member) }
        };
        place(&ledger.jobs[&job], &Vec::from_iter(members.iter().map(offer)), allowed).is_some()
    };
    for allowed in [None, Some(3)] {
        assert!(is_placed(2, allowed) && !is_placed(3, allowed));
    }
}

#[test]
fn a_job_does_without_one_end_of_a_failed_link() {
    let mut ledger = Ledger::default();
    let id = ledger.queue(spec(100));
    let members: Vec<_> = (0..4).map(|n| member(n, 4, 1 << 30)).collect();
    let offers: Vec<_> = members.iter().map(idle_offer).collect();
    let used = |blames: &[(Boot, Boot)]| {
        let mut job = ledger.jobs[&id].clone();
        job.blames = blames.into();
        let mut boots: Vec<_> =
            place(&job, &offers, None).unwrap().seats.iter().map(|seat| seat.boot).collect();
        boots.sort();
        boots
    };
    assert_eq!(used(&[(0, 1)]), [0, 2, 3]);
    assert_eq!(used(&[(0, 1), (0, 2), (0, 3)]), [1, 2, 3], "the accuser is the one at fault");
    assert_eq!(used(&[(2, 2)]), [0, 1, 3]);
    assert_eq!(used(&[(0, 0), (1, 1), (2, 2), (3, 3)]).len(), 1);
}

#[test]
fn a_job_forgets_no_machine_that_it_shuns() {
    let mut ledger = Ledger::default();
    let job = ledger.queue(spec(1));
    for on in (100..300).chain([100; 50]) {
        let epoch = ledger.start(job);
        let setback = Setback { reason: "a cut".into(), cause: Cause::Blame { by: 1, on } };
        ledger.apply(0, Command::Report(job, epoch, Report::Interrupted(setback))).unwrap();
    }
    let mut shunned = Vec::from_iter(ledger.jobs[&job].blames.iter().map(|&(_, on)| on));
    shunned.sort();
    assert_eq!(shunned, Vec::from_iter(100..300));
}

#[test]
fn a_node_that_goes_down_clears_its_links_of_blame_but_not_itself() {
    let mut ledger = Ledger::default();
    let job = ledger.queue(spec(1));
    ledger.start(job);
    ledger.jobs.get_mut(&job).unwrap().blames = vec![(2, 1), (1, 3), (1, 1), (2, 3)];
    ledger.apply(0, Command::Down(1)).unwrap();
    assert_eq!(ledger.jobs[&job].blames, [(1, 1), (2, 3)]);
}

#[test]
fn a_job_leaves_out_the_machines_that_would_not_shorten_it() {
    let members: Vec<_> = (0..64).map(|n| member(n, 8, 32 << 30)).collect();
    let used = |work_s: f64, ample_bytes, micros: Option<u64>, machines| {
        let (crossings, sent_bytes) = (20_000.0, vec![4e9; 9]);
        let work_s = work_s / ebbtide_contract::Corrections::default().work;
        let forecast = Forecast { work_s, longest_s: 0.0, crossings, sent_bytes, ample_bytes };
        let layout = Layout { machines, ..Layout::default() };
        let mut ledger = Ledger::default();
        let id = ledger.queue(Spec { forecast: Some(forecast), layout, ..spec(512) });
        let round_trip = micros.map(Duration::from_micros);
        let offer = |member| Offer { round_trip, ..idle_offer(member) };
        place(&ledger.jobs[&id], &members.iter().map(offer).collect::<Vec<_>>(), None)
            .unwrap()
            .seats
            .len()
    };
    assert_eq!(used(100.0, 0, Some(1000), None), 1);
    assert!(used(100.0, 0, Some(10), None) > 16, "the network is fast");
    // A real job with as little work for each crossing was quickest on 2, and much slower on 8.
    assert!((2..8).contains(&used(1000.0, 0, Some(1000), None)));
    assert!((8..48).contains(&used(10_000.0, 0, Some(1000), None)));
    assert!(used(1e6, 0, Some(1000), None) > 56);
    assert!(used(1.0, 100 << 30, Some(1000), None) == 4, "it needs their memory");
    assert_eq!(used(100.0, 0, Some(1000), Some(7)), 7);
    assert_eq!(used(100.0, 0, None, None), 64);
}

/// A log is applied again after an upgrade, and its later commands name the jobs of its earlier ones.
#[test]
fn ids_are_as_the_first_release_made_them() {
    use ebbtide_contract::Goal;
    let released = |value: &[u8]| JobId::from(Hash::of(&[&[21], value].concat()));
    let upload = |byte| Upload { hash: Hash([byte; 32]), len: 8 };
    let mut spec = Spec { program: upload(1), ..spec(2) };
    spec.inputs.insert(
        "x".into(),
        ebbtide_protocol::InputSpec { shape: vec![1], upload: upload(2), streamed: None },
    );
    spec.options = Options { goal: Goal::Forward, rank_bytes: Some(5), ..Options::default() };
    spec.layout = Layout { threads: Some(6), ..Layout::default() };
    let identity = [&[3][..], &[1; 32], &[8, 2, 1, 1, b'x', 1, 1], &[2; 32], &[8, 0]].concat();
    assert_eq!(JobId::from(spec.identity()), released(&identity));

    let (options, layout) = ([0, 1, 5, 0, 0, 0], [0, 1, 6, 0, 0, 0, 0, 0]);
    let settings =
        [&spec.identity().0[..], &options, &2f64.to_le_bytes(), &[1, 0], &layout].concat();
    assert_eq!(JobId::from(spec.identity_with_settings()), released(&settings));
    assert_ne!(Spec { numerics: 4, ..spec.clone() }.identity(), spec.identity());
}
