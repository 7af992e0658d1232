//! Where calibrations run. A search works only between its gradients, so it holds some memory of one
//! machine, but no cores, and does not queue with the jobs that need those.

use super::ledger::{Boot, Cause, Command, Job, Ledger, Report, Seat, Setback};
use super::placement::{Offer, take};
use ebbtide_protocol::{Capacity, Error, JobId};
use ebbtide_runtime::Size;
use std::collections::BTreeMap;

/// Unless there is only one, a machine's searches hold at most one byte in so many.
const BYTES_A_SEARCH: u64 = 4;

/// Starts those of the queued searches that have room, the oldest first.
pub fn start(ledger: &Ledger, mut ready: Vec<(JobId, &Job)>, offers: &mut [Offer]) -> Vec<Command> {
    let mut held = BTreeMap::<Boot, u64>::new();
    for seat in ledger.epochs().filter(|epoch| epoch.is_search()).flat_map(|epoch| &epoch.seats) {
        *held.entry(seat.boot).or_default() += seat.share.memory_bytes;
    }
    let most = ledger.members.values().map(|member| member.capacity.memory_bytes).max();
    ready.sort_by_key(|(_, job)| job.turn);
    let begin = |(id, job): (JobId, &Job)| {
        let memory_bytes = job.spec.search_bytes();
        if let Some(most) = most.filter(|&most| most < memory_bytes) {
            let (needed, most) = (Size(memory_bytes), Size(most));
            let why =
                format!("the search needs {needed} of one machine, and the largest has {most}");
            return Some(Command::Stop(id, Error::Refused(why)));
        }
        let has_made_way = job.setbacks.last().is_some_and(|it| it.cause == Cause::Moved);
        if has_made_way && ledger.awaited_by(job).is_some() {
            return None;
        }
        let fits = |Offer { member, free, .. }: &&Offer| {
            let allowed = member.capacity.memory_bytes / BYTES_A_SEARCH;
            free.memory_bytes >= memory_bytes
                && held.get(&member.boot).is_none_or(|held| held + memory_bytes <= allowed)
        };
        let Offer { member, .. } = offers.iter().filter(fits).max_by_key(|offer| {
            let is_blamed = job.blames.iter().any(|&(_, on)| on == offer.member.boot);
            (!is_blamed, !offer.is_full, offer.free.memory_bytes)
        })?;
        let share = Capacity { cores: 0, memory_bytes, ..member.capacity };
        let (boot, address) = (member.boot, member.address.clone());
        let seats = vec![Seat { boot, address, share, borrowed_cores: 0 }];
        *held.entry(boot).or_default() += memory_bytes;
        take(offers, &seats);
        Some(Command::Begin { job: id, seats, impatient: false, is_shrunk: false })
    };
    ready.into_iter().filter_map(begin).collect()
}

/// A search whose job `has_waited` while its own machine stands idle may hold the very memory that
/// the queue is waiting for. It then rests until that job has ended.
pub fn make_way(ledger: &Ledger, has_waited: impl Fn(JobId, &Job) -> bool) -> Option<Command> {
    ledger.jobs.iter().filter(|(_, job)| job.is_search()).find_map(|(&id, search)| {
        let epoch = search.epoch()?;
        ledger
            .awaited_by(search)
            .filter(|&(id, job)| job.epoch().is_none() && has_waited(id, job))?;
        let mut busy = ledger.epochs().filter(|it| !it.is_search()).flat_map(|it| &it.seats);
        busy.all(|seat| seat.boot != epoch.seats[0].boot).then(|| {
            let reason = "it gave up its memory while its gradient waited".into();
            Command::Report(
                id,
                epoch.id,
                Report::Interrupted(Setback { reason, cause: Cause::Moved }),
            )
        })
    })
}
