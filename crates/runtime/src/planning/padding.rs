//! Lets blocks take a small grid with any budget that would do for plain ranks.
//!
//! A block's fields have margins, whole groups and whole pages, and it holds a few more of them. A large
//! grid saves more than that, but a small one does not.

use super::{Machines, Options, Plan, PlannedJob, Summary};
use crate::Error;
use ebbtide_schedule::Refusal;

/// As much as a worker may hold for the network, which a lone block never uses.
const MOST_BYTES: u64 = 8 << 20;
/// Of the grid's own cells in a block's fields, plain ranks need at least this part.
const PLAIN_SHARE: f64 = 0.75;

impl Summary {
    /// A budget that is too small only for the padding gets the least plan, with the rest outside it.
    pub(super) fn plan_with_padding(
        &self,
        options: &Options,
        ranks: u32,
        machines: &Machines,
    ) -> Result<PlannedJob, Error> {
        let within = |rank_bytes| {
            self.plan_blocks(&Options { rank_bytes, ..options.clone() }, ranks, machines)
        };
        let may_be_alone = machines.ranks_per_block.is_none_or(|each| each >= ranks as usize);
        let (strict, cells) = match (within(options.rank_bytes), self.sizes.share_of_cells()) {
            (Err(Error::Refused(refusal)), Some(cells)) if may_be_alone && !refusal.of_machines => {
                (refusal, cells)
            }
            (planned, _) => return planned,
        };
        let [besides, most] =
            [self.bytes_without_cells(true), MOST_BYTES].map(|all| all / u64::from(ranks));
        let charged = |bytes: u64| {
            let padding = bytes.saturating_sub(besides) as f64 * (1.0 - PLAIN_SHARE * cells);
            bytes - most.min(padding as u64)
        };
        let given_bytes = strict.given_bytes;
        let (mut room, mut too_much) = (given_bytes, strict.least_bytes + 1);
        while room + 1 < too_much {
            let middle = room.midpoint(too_much);
            *(if charged(middle) <= given_bytes { &mut room } else { &mut too_much }) = middle;
        }
        let mut job = within(Some(room)).map_err(|error| match error {
            Error::Refused(refusal) if !refusal.of_machines => {
                let [least_bytes, least_at_all_bytes] =
                    [refusal.least_bytes, refusal.least_at_all_bytes].map(charged);
                Refusal { given_bytes, least_bytes, least_at_all_bytes, ..refusal }.into()
            }
            error => error,
        })?;
        let plan = &mut job.plan;
        let block = plan.block.as_mut().expect("it runs on blocks");
        block.padding_bytes = plan.rank_bytes.saturating_sub(given_bytes);
        (plan.rank_bytes, plan.budget_bytes) = (plan.rank_bytes - block.padding_bytes, given_bytes);
        Ok(job)
    }
}

impl Plan {
    /// What a rank has held, without any padding that passed its budget.
    pub(crate) fn charged(&self, held_bytes: u64) -> u64 {
        let padding = self.block.map_or(0, |block| block.padding_bytes);
        held_bytes - padding.min(held_bytes.saturating_sub(self.rank_bytes))
    }
}
