//! Makes do with fewer snapshots, if the late messages that they keep on disk would fill it.
//!
//! A rank may give up the snapshots of the first pass by itself. Before the reverse pass, all then
//! agree on how many the disks have room for, and make them again from the start of each loop.

use super::Stop;
use super::timeline::Timeline;
use crate::{Excess, PhasePlan};
use ebbtide_comm::Crowding;
use ebbtide_ir::Array;

/// With fewer, a long loop would never end, so the job waits for room.
const FEWEST: u64 = 4;
/// The counts of snapshots that ranks choose from are the first so many of [`count`].
const CHOICES: usize = 64;

fn count(choice: usize) -> u64 {
    (FEWEST as f64 * 1.25f64.powi(choice as i32)) as u64
}

/// No fewer than a rank holds at once, in memory and on disk.
fn most_snapshots(plans: &[PhasePlan]) -> u64 {
    let reversed = plans.iter().filter(|plan| plan.is_loop && plan.schedule.steps > 0);
    reversed.map(|plan| plan.schedule.snapshots + plan.schedule.disk.states).sum()
}

impl Timeline {
    /// For each step. To thin the job instead would only pass its limit on repeats.
    pub fn keep_to_disk_cap(&self) -> Result<(), Stop> {
        let around = &self.machine.around;
        let cap = around.plan.disk_cap(around.counters.len());
        let passed = cap.filter(|&cap| self.machine.link.0.unplanned_disk_bytes() > cap);
        passed.map_or(Ok(()), |cap| Err(Stop::Fault(Excess::refusal(cap).into())))
    }

    /// For each step of the first pass.
    pub fn shed_if_crowded(&mut self) {
        if !self.has_shed
            && self.machine.link.0.is_disk_crowded()
            && most_snapshots(&self.machine.around.plan.phases) > FEWEST
        {
            self.shed();
        }
    }

    fn shed(&mut self) {
        self.has_shed = true;
        self.shelf.abandon();
        self.trails.iter_mut().for_each(|trail| trail.snapshots.truncate(1));
    }

    /// Leaves the schedules alone if their messages take at most half of what each disk has for them.
    pub async fn fit_snapshots_to_disks(&mut self, plans: &[PhasePlan]) -> Result<(), Stop> {
        let planned = most_snapshots(plans);
        if planned <= FEWEST {
            return Ok(());
        }
        let Crowding { snapshot_bytes, all_bytes, taken_bytes, worker, neighbours } =
            self.machine.link.0.crowding();
        let totals = self.confer(&[snapshot_bytes as f64, self.has_shed.into()]).await?;
        let has_any_shed = totals[1] > 0.0;
        if totals[0] == 0.0 && !has_any_shed {
            return Ok(());
        }

        let mut share = vec![[0.0; 3]; neighbours.len()];
        let taken_bytes = if self.task == 0 { taken_bytes } else { 0 };
        share[worker] = [snapshot_bytes, all_bytes, taken_bytes].map(|bytes| bytes as f64);
        let totals = self.confer(share.as_flattened()).await?;
        let here = || totals.chunks(3).zip(&neighbours).filter(|(_, is_near)| **is_near);
        let [each, all, taken] = [0, 1, 2].map(|i| here().map(|(it, _)| it[i]).sum::<f64>());
        let room = (self.machine.around.disk.free_bytes() as f64 + taken) / 2.0;
        let lacks_room = |snapshots: u64| f64::from((snapshots as f64 * each).min(all) > room);

        let choices = (0..CHOICES).map(count).chain([planned]);
        let lacking = self.confer(&Vec::from_iter(choices.map(lacks_room))).await?;
        if has_any_shed || lacking[CHOICES] > 0.0 {
            let most = count(lacking[..CHOICES].iter().rposition(|&n| n == 0.0).unwrap_or(0));
            self.shed();
            self.trails.iter_mut().for_each(|trail| trail.cursor.thin(most, trail.steps));
        }
        Ok(())
    }

    /// Sums over all the ranks. The totals are not the rank's memory.
    async fn confer(&mut self, share: &[f64]) -> Result<Vec<f64>, Stop> {
        let mut totals = Vec::new();
        let mut keep = |sums: Array| totals = sums.to_vec();
        self.machine.until(|end| end.confer(share.len(), share).map(&mut keep)).await?;
        Ok(totals)
    }
}
