//! How many machines a job is given, on clusters that its forecast does not describe.

use super::*;
use crate::EpochStatus;
use crate::experience::{Conditions, Experience};
use ebbtide_contract::{Corrections, Crew, Progress};
use ebbtide_protocol::timeouts::EXPERIENCE_KEPT;
use ebbtide_protocol::{Spent, Stage};

const ROUND_TRIP: Duration = Duration::from_millis(1);

fn forecast() -> Forecast {
    Forecast {
        work_s: 500.0,
        longest_s: 1.0,
        crossings: 20_000.0,
        sent_bytes: vec![4e9; 9],
        ample_bytes: 0,
    }
}

fn seconds(machines: usize, truth: Corrections) -> f64 {
    forecast().seconds(Crew::alike(machines, 8), ROUND_TRIP, truth)
}

/// Places a job on 64 idle machines, of which the first are slow, and gives their boots.
fn chosen(experience: &Experience, seated: usize, slow: u64) -> Vec<Boot> {
    let members = Vec::from_iter((0..64).map(|n| member(n, 8, 32 << 30)));
    let mut ledger = Ledger::default();
    let id = ledger.queue(Spec { forecast: Some(forecast()), ..spec(512) });
    let mut job = ledger.jobs[&id].clone();
    job.seated = (0..seated as u64).collect();
    let offers = members.iter().map(|member| Offer {
        round_trip: Some(ROUND_TRIP),
        speed: if member.boot < slow { 0.5 } else { 1.0 },
        run_times: experience.run_times.clone(),
        ..idle_offer(member)
    });
    place(&job, &Vec::from_iter(offers), None).unwrap().seats.iter().map(|seat| seat.boot).collect()
}

/// Shows the leader an epoch that is three quarters through.
fn watch(experience: &mut Experience, machines: usize, truth: Corrections) {
    let (mut ledger, spec) = (Ledger::default(), Spec { forecast: Some(forecast()), ..spec(512) });
    let id = ledger.queue(spec.clone());
    ledger.start(id);
    let mut epoch = ledger.jobs[&id].epoch().unwrap().clone();
    epoch.seats = vec![epoch.seats[0].clone(); machines];
    let status = EpochStatus {
        stage: Stage::Running,
        progress: Progress { fraction: 0.75, ..Progress::default() },
        steps: 0,
        note: None,
        efforts: Vec::new(),
        spent: Spent { forward_s: 0.75 * seconds(machines, truth), ..Spent::default() },
        busiest_s: 0.75 * seconds(machines, Corrections { network: 0.0, ..truth }),
    };
    let conditions = Conditions { crew: Crew::alike(machines, 8), round_trip: Some(ROUND_TRIP) };
    experience.note(0, &spec, &epoch, &status, conditions);
}

#[test]
fn the_second_job_is_within_a_twentieth_of_the_best_until_the_timing_is_old() {
    for (work, network) in [(20.0, 0.1), (0.5, 3.0), (0.2, 10.0)] {
        let (truth, mut experience) = (Corrections { work, network }, Experience::default());
        let best = (1..=64).map(|count| seconds(count, truth)).fold(f64::MAX, f64::min);
        let first = chosen(&experience, 0, 0).len();
        assert!(seconds(first, truth) > 1.1 * best, "the guess is poor for {truth:?}");
        watch(&mut experience, first, truth);
        experience.forget_the_past(1, |_| true);
        assert_eq!(chosen(&experience, 0, 0).len(), first, "the job is still running");
        experience.forget_the_past(2, |_| false);
        assert!(seconds(chosen(&experience, first, 0).len(), truth) < 1.05 * best);
        experience.forget_the_past(EXPERIENCE_KEPT, |_| false);
        assert_eq!(chosen(&experience, 0, 0).len(), first);
    }
}

#[test]
fn a_series_keeps_a_number_that_is_nearly_as_good_and_slow_machines_come_last() {
    let none = Experience::default();
    let usual = chosen(&none, 0, 0).len();
    assert_eq!(
        [usual - 1, usual + 1, 2].map(|had| chosen(&none, had, 0).len()),
        [usual - 1, usual + 1, usual]
    );
    assert!(chosen(&none, 0, 10).iter().all(|&boot| boot >= 10));
}

/// The main job for 7,200 steps, as `journal/how-many-machines.md` has it on real machines.
#[test]
fn slow_machines_are_left_out_unless_a_job_resumes_on_as_many() {
    let seats = |speeds: &[f64], had: usize| {
        let members = Vec::from_iter((0..speeds.len() as u64).map(|n| member(n, 8, 32 << 30)));
        let (work_s, crossings) = (4000.0, 2700.0);
        let forecast = Some(Forecast { work_s, crossings, ..forecast() });
        let mut ledger = Ledger::default();
        let id = ledger.queue(Spec { forecast, ..spec(512) });
        if had > 0 {
            ledger.start(id);
        }
        let mut job = ledger.jobs[&id].clone();
        job.seated = (100..).take(had).collect();
        let offer =
            |(member, &speed)| Offer { round_trip: Some(ROUND_TRIP), speed, ..idle_offer(member) };
        let offers = Vec::from_iter(members.iter().zip(speeds).map(offer));
        Vec::from_iter(place(&job, &offers, None).unwrap().seats.iter().map(|seat| seat.boot))
    };
    let mut speeds = [1.0; 24];
    assert_eq!(seats(&speeds, 0).len(), 23);
    speeds[..4].copy_from_slice(&[0.35, 0.4, 0.5, 0.75]);
    assert_eq!(seats(&speeds, 0), Vec::from_iter(4..24));
    assert_eq!(seats(&speeds, 23), Vec::from_iter((4..24).chain([3, 2, 1])));
    assert!((30..48).contains(&seats(&[1.0; 64], 0).len()));
}

#[test]
fn a_long_job_on_many_machines_leaves_a_spare_which_takes_the_lost_seat() {
    let seats = |boots: &[Boot], work_s, seated: &[Boot]| {
        let mut members = Vec::from_iter(boots.iter().map(|&boot| member(boot, 8, 32 << 30)));
        members.iter_mut().step_by(2).for_each(|it| it.capacity.vectors = Vectors::Avx512);
        let (mut ledger, forecast) = (Ledger::default(), Some(Forecast { work_s, ..forecast() }));
        let id = ledger.queue(Spec { forecast, ..spec(512) });
        let mut job = ledger.jobs[&id].clone();
        job.seated = seated.into();
        let offer = |member| Offer { round_trip: Some(ROUND_TRIP), ..idle_offer(member) };
        let placing = place(&job, &Vec::from_iter(members.iter().map(offer)), None).unwrap();
        Vec::from_iter(placing.seats.iter().map(|seat| seat.boot))
    };
    let all = Vec::from_iter(0..24);
    assert_eq!(seats(&all[..12], 1e6, &[]).len(), 12, "a spare would cost too much");
    let mut seated = seats(&all, 1e6, &[]);
    assert_eq!(seated, all[..23]);
    seated.reverse();
    let left = Vec::from_iter(all.iter().copied().filter(|&boot| boot != seated[5]));
    let after = seats(&left, 1e6, &seated);
    seated[5] = 23;
    assert_eq!(after, seated);
    assert_eq!(
        seats(&[&left[..], &[24]].concat(), 1e6, &seated),
        seated,
        "one that joins is spare"
    );
}
