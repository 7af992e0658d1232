//! What the leader has seen of how long jobs take, by which it corrects their forecasts.

use super::EpochStatus;
use super::ledger::{Epoch, Stamp};
use ebbtide_contract::{Corrections, Crew};
use ebbtide_protocol::Spec;
use ebbtide_protocol::timeouts::{EXPERIENCE_KEPT, SPEEDS_WATCHED, Ticks};
use ebbtide_store::Hash;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const PROGRAMS_KEPT: usize = 32;
/// An epoch that has done less of its job has not seen much of both sweeps.
const LEAST_PART: f64 = 0.5;
/// Other programs may be foreseen badly for reasons of their own, so they move a guess only so far.
const MOST_BORROWED: f64 = 3.0;

#[derive(Default)]
pub struct Experience {
    /// These count only once their epochs end, so that no job is moved by its own timing.
    running: BTreeMap<Stamp, RunTime>,
    pub run_times: Arc<RunTimes>,
}

/// The newest first, and one for each program.
#[derive(Clone, Default)]
pub struct RunTimes(VecDeque<RunTime>);

#[derive(Clone, Copy)]
struct RunTime {
    program: Hash,
    at: Ticks,
    work: f64,
    /// One machine tells nothing of it.
    network: Option<f64>,
}

/// What an epoch's machines have shown of themselves.
pub struct Conditions {
    pub crew: Crew,
    pub round_trip: Option<Duration>,
}

impl Experience {
    pub fn note(
        &mut self,
        now: Ticks,
        spec: &Spec,
        epoch: &Epoch,
        status: &EpochStatus,
        Conditions { crew, round_trip }: Conditions,
    ) {
        let part = status.progress.fraction - epoch.resumed_from().map_or(0.0, |at| at.fraction);
        let sweeps_s = status.spent.forward_s + status.spent.reverse_s;
        let is_telling = part >= LEAST_PART && sweeps_s >= SPEEDS_WATCHED.0.as_secs_f64();
        let Some(forecast) = spec.forecast.as_ref().filter(|_| is_telling) else { return };
        // The others wait for the busiest machine, which is no fault of the network's.
        let work = status.busiest_s / part / (forecast.work_s / crew.cores);
        let waiting_s = (sweeps_s / part - work * forecast.computing_s(crew.cores)).max(0.0);
        let network = round_trip.map(|time| waiting_s / forecast.network_s(crew, time));
        let network = network.filter(|ratio| ratio.is_finite());
        if work.is_normal() {
            self.running
                .insert(epoch.id, RunTime { program: program(spec), at: now, work, network });
        }
    }

    pub fn forget_the_past(&mut self, now: Ticks, is_running: impl Fn(&Stamp) -> bool) {
        let RunTimes(ended) = Arc::make_mut(&mut self.run_times);
        for (_, run) in self.running.extract_if(.., |epoch, _| !is_running(epoch)) {
            let older = ended.iter().position(|older| older.program == run.program);
            let older = older.and_then(|place| ended.remove(place));
            // What keeps a job on one machine is not tried again there, so it must grow old.
            ended.push_front(match older {
                Some(RunTime { at, network: network @ Some(_), .. }) if run.network.is_none() => {
                    RunTime { at, network, ..run }
                }
                _ => run,
            });
        }
        ended.truncate(PROGRAMS_KEPT);
        ended.retain(|run| now - run.at < EXPERIENCE_KEPT);
    }
}

impl RunTimes {
    /// Those of the program's last job, or else the median of the other programs'.
    pub fn corrections(&self, spec: &Spec) -> Corrections {
        let (usual, program) = (Corrections::default(), program(spec));
        let own = self.0.iter().find(|run| run.program == program);
        let choose = |of: fn(&RunTime) -> Option<f64>, usual: f64| {
            own.and_then(of).unwrap_or_else(|| {
                let mut all = Vec::from_iter(self.0.iter().filter_map(of));
                all.sort_by(f64::total_cmp);
                let median = all.get(all.len() / 2).unwrap_or(&usual);
                median.clamp(usual / MOST_BORROWED, usual * MOST_BORROWED)
            })
        };
        Corrections {
            work: choose(|run| Some(run.work), usual.work),
            network: choose(|run| run.network, usual.network),
        }
    }
}

/// The forecast is the client's word, so it is part of the name: a wrong one teaches only of itself.
fn program(spec: &Spec) -> Hash {
    ebbtide_protocol::stored::name_of(&(
        spec.program,
        &spec.options,
        spec.forecast.as_ref().map(|it| it.work_s as f32),
    ))
}
