//! What each block reads of the inputs, so that its machine fetches no more.

use super::{PlannedJob, Summary};
use crate::code::{Sizes, part_in};
use crate::{Stretch, stretches_of};
use ebbtide_ir::{Op, Pick, Selection, Sweeps};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct BlockRead {
    input: Arc<str>,
    is_of_records: bool,
    is_in_loop: bool,
    selection: Selection,
    /// The place in the selection of the frame's corner, if each block reads only the part that it holds.
    corner: Option<[isize; 2]>,
}

pub(super) fn block_reads(sweeps: &Sweeps, sizes: &Sizes) -> Vec<BlockRead> {
    let mut reads = Vec::new();
    for phase in &sweeps.phases {
        let reverse = phase.reverse.iter().flat_map(|r| [&r.again, &r.start, &r.step]);
        for block in [&phase.first, &phase.lagging].into_iter().chain(reverse) {
            block.visit(&mut |inst| {
                let Op::Read { input, selection } = &inst.op else { return };
                let read = BlockRead {
                    input: input.clone(),
                    is_of_records: !inst.args.is_empty(),
                    is_in_loop: phase.steps.is_some(),
                    selection: selection.clone(),
                    corner: sizes.corner_of(inst.outs[0]),
                };
                if !reads.contains(&read) {
                    reads.push(read);
                }
            });
        }
    }
    reads
}

impl Summary {
    /// Whether a loop reads any input cell by cell.
    pub(super) fn loops_read(&self) -> bool {
        self.block_reads.iter().flatten().any(|read| read.is_in_loop && read.corner.is_some())
    }

    /// By block, all of an input that it may ever read. It is `None` unless the job has several.
    pub fn stretches_by_block(
        &self,
        job: &PlannedJob,
        input: &str,
    ) -> Option<Vec<BTreeSet<Stretch>>> {
        let (division, reads) = job.plan.division.as_ref().zip(self.block_reads.as_ref())?;
        let mut all = vec![BTreeSet::new(); division.blocks()];
        for read in reads.iter().filter(|read| *read.input == *input) {
            let shape = &self.inputs[input].shape;
            let cover = |picks: &[Pick]| stretches_of(shape, read.is_of_records, picks);
            let whole = cover(&read.selection);
            for (block, own) in all.iter_mut().enumerate() {
                let area =
                    if read.is_in_loop { division.range(block) } else { division.held(block) };
                let part = |corner| part_in(&area, &read.selection, corner).0;
                own.extend(read.corner.map_or_else(|| whole.clone(), |at| cover(&part(at))));
            }
        }
        Some(all)
    }
}
