//! The beginnings of a program that fails, whose outputs show the way to the failure.

use crate::unfolded::{Unfolded, retain};
use ebbtide_ir::{ClassedProgram, Inst, Op};

/// The programs that end just before a failure in this step of a time loop, or with no step, outside
/// the loops. A failure does not say which loop, so there is one for each, the longest first.
pub fn beginnings(
    program: &ClassedProgram,
    step: Option<u64>,
) -> impl Iterator<Item = ClassedProgram> {
    let is_loop = |inst: &Inst| matches!(inst.op, Op::TimeLoop { .. });
    let loops = program.code()[0].main.insts.iter().filter(|inst| is_loop(inst)).count();
    (0..loops).rev().map(move |last| {
        let mut job = Unfolded::new(program, "until its failure");
        for rank in &mut job.program.ranks {
            retain(&mut rank.main, &|inst| !matches!(inst.op, Op::AddMisfit));
            let insts = &mut rank.main.insts;
            let at = (0..insts.len()).filter(|&at| is_loop(&insts[at])).nth(last);
            insts.truncate(1 + at.expect("all ranks have the same loops"));
            if let (Some(Inst { op: Op::TimeLoop { steps, stride, .. }, .. }), Some(step)) =
                (insts.last_mut(), step)
            {
                *steps = (step / u64::from(*stride)).min(*steps);
                if *steps == 0 {
                    insts.pop();
                }
            }
        }
        job.fold()
    })
}
