//! The checkpoints of the first pass that a job needs, to do without its snapshots after a loss.

use super::{Anchors, PhasePlan, Plan};
use ebbtide_blocks::SWEEP_STEPS;
use ebbtide_schedule::Rhythm;

impl Plan {
    /// For the sweeps from anchors, if they can run beside the reversal. Only several blocks do that.
    pub(crate) fn rhythm(&self, phase: &PhasePlan) -> Option<Rhythm> {
        let periods = self.division.as_ref()?.periods();
        let [forward, reverse] = [0, 1].map(|way| (SWEEP_STEPS[way] * periods[way]) as u64);
        Some(Rhythm { forward, offset: phase.offset, reverse: forward * reverse })
    }

    /// `None` if no loop is reversed.
    pub fn anchors(&self) -> Option<Anchors> {
        let reversed = || self.phases.iter().filter(|it| it.is_loop && it.schedule.steps > 0);
        let snapshots = reversed().max_by_key(|phase| phase.steps)?.schedule.snapshots;
        Some(Anchors {
            steps: reversed().map(|phase| phase.steps).sum(),
            // They are asked for by the clock, and so come a little early or late.
            apart: (snapshots * 7 / 8).max(1),
            stride: self.division.as_ref().map_or(1, |it| SWEEP_STEPS[0] * it.periods()[0]) as u64,
            first_pass: self.progress([self.steps, 0, 0]).fraction,
        })
    }
}
