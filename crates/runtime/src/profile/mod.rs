//! Finding where a worker's time goes.

mod recorder;

pub(crate) use recorder::{Recorder, begin_step, doing, follow, help, kernel, turn};

pub use ebbtide_contract::profile::*;

use crate::CompiledJob;
use ebbtide_ir::{Inst, Op};
use std::collections::BTreeMap;

impl CompiledJob {
    /// Where each kernel comes from, by its first call.
    pub fn kernel_lines(&self) -> BTreeMap<u32, Lines> {
        let mut kernels = BTreeMap::new();
        for sweeps in &self.classes {
            let mut note = |inst: &Inst| {
                let Op::Fused(call) = &inst.op else { return };
                kernels.entry(call.kernel).or_insert_with(|| {
                    let mut lines = Lines::new();
                    let work = call.body.insts.iter().filter(|i| !matches!(i.op, Op::Const(_)));
                    for line in work.filter_map(|i| sweeps.tables.sites.get(i.site.line as usize)) {
                        *lines.entry(line.clone()).or_default() += 1;
                    }
                    lines
                });
            };
            for phase in &sweeps.phases {
                let reverse = phase.reverse.iter().flat_map(|r| [&r.again, &r.start, &r.step]);
                let blocks = [&phase.first, &phase.lagging].into_iter().chain(reverse);
                blocks.for_each(|block| block.visit(&mut note));
            }
        }
        kernels
    }
}
