//! Finds the work that a block would do more slowly than plain ranks. It depends on the program alone.

use crate::code::{FieldWork, Kind, Sizes, lower_on_fields};
use ebbtide_compiler::{compile_classes, frame_of};
use ebbtide_ir::{Block, ClassedProgram, DType, Inst, Op, Program, Tables, Value};
use ebbtide_kernels::rows::RowKernel;

/// With fewer cells, one thread does all the work anyway.
const LEAST_CELLS: usize = 2048;

/// The first line at which the steps of a whole-grid program would copy fields on one thread.
pub fn slow_on_blocks(Program { inputs, blocks, .. }: &Program) -> Option<String> {
    let (inputs, blocks) = (inputs.clone(), blocks.clone());
    let program = ClassedProgram { inputs, blocks, ..ClassedProgram::default() };
    let frame = frame_of(&program)?;
    (frame.near_runs().map(|run| run.len()).sum::<usize>() >= LEAST_CELLS).then_some(())?;
    let floats = program.inputs.iter().filter(|(_, ty)| ty.dtype == DType::Float);
    let compiled = |wrt: &[_]| compile_classes(&program, wrt, false).ok();
    // The job reports a program that cannot be compiled.
    let sweeps = compiled(&Vec::from_iter(floats.map(|(name, _)| name.clone())))
        .or_else(|| compiled(&[]))?
        .classes
        .remove(0);
    let search = Search {
        tables: &sweeps.tables,
        sizes: Sizes::on_block(&sweeps, frame),
        frame: frame.shape,
    };
    let (inst, what) = sweeps.phases.iter().find_map(|phase| {
        let runs = phase.steps.map_or(Runs::Once, |_| Runs::Always);
        let reverse = phase.reverse.iter().map(|reverse| &reverse.step);
        [&phase.first, &phase.lagging]
            .into_iter()
            .chain(reverse)
            .find_map(|x| search.first(x, runs))
    })?;
    Some(format!(
        "{}: plain ranks are quicker at {what}",
        sweeps.tables.sites[inst.site.line as usize]
    ))
}

struct Search<'a> {
    tables: &'a Tables,
    sizes: Sizes,
    frame: [usize; 2],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Runs {
    Once,
    /// In a loop, under a condition. A read or a record is then taken to be rare.
    Sometimes,
    Always,
}

impl Search<'_> {
    fn is_field(&self, value: &Value) -> bool {
        self.sizes.layers(self.tables, *value).is_some_and(|layers| layers > 0)
    }

    fn is_dense(&self, inst: &Inst) -> bool {
        let lowered = || lower_on_fields(inst, self.tables, &self.sizes);
        inst.args.iter().chain(&inst.outs).any(|x| self.is_field(x))
            && !RowKernel::suits(self.frame, inst, self.tables)
            && matches!(lowered(), Some(Kind::Fields(work)) if matches!(*work, FieldWork::Dense { .. }))
    }

    fn first<'a>(&self, block: &'a Block, runs: Runs) -> Option<(&'a Inst, String)> {
        block.insts.iter().find_map(|inst| {
            let has_field = |values: &[Value]| values.iter().any(|x| self.is_field(x));
            let what = match &inst.op {
                Op::When { .. } => {
                    return inst.op.blocks().find_map(|x| self.first(x, runs.min(Runs::Sometimes)));
                }
                Op::Repeat { body, .. } => return self.first(body, Runs::Always),
                _ if runs == Runs::Once || !self.is_dense(inst) => return None,
                Op::Push | Op::Row => "the reverse of an inner loop on fields".into(),
                Op::Window { .. } if has_field(&inst.args) != has_field(&inst.outs) => (runs
                    == Runs::Always)
                    .then(|| "reading or recording a field in every step".into())?,
                op => format!("this `{}` of a field", op.name()),
            };
            Some((inst, what))
        })
    }
}
