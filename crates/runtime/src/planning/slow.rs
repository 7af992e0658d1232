//! Finds the work that a block would do more slowly than plain ranks. It depends on the program alone.

use super::cost::{operations, visit_expected};
use crate::code::{FieldWork, Kind, Sizes, grid_cells, lower_on_fields};
use ebbtide_blocks::Layout;
use ebbtide_compiler::{compile_classes, frame_of};
use ebbtide_ir::{
    Block, Blocks, ClassedProgram, DType, Inst, Op, Phase, Program, Role, Tables, Value, WholeGrid,
};
use ebbtide_kernels::rows::RowKernel;

/// With fewer cells, one thread does all the work anyway.
const LEAST_CELLS: usize = 2048;
/// The laps that a periodic axis must be as long as, so that they add at most a quarter to the work.
const LEAST_PERIOD: usize = 8;
/// A state with less padding than this takes no time or memory to speak of.
const LEAST_PADDING_BYTES: usize = 256 << 10;
/// The operations for each cell of a step that pay for taking it row by row.
const LEAST_OPERATIONS: f64 = 300.0;
/// And those that pay for each layer that one thread copies out of the fields, while the rest wait.
const OPERATIONS_A_COPY: f64 = 500.0;
/// And those that pay for copying laps in each step.
const HEAVY_OPERATIONS: f64 = 4000.0;
/// And those that pay for each layer of a solver, if it takes some hundred iterations. Its sweeps are
/// too short to share well among threads: see `journal/solvers-on-blocks.md`.
const SOLVER_OPERATIONS: f64 = 24_000.0;
/// With fewer exchanges of layered fields, plain ranks already fuse nearly all of a periodic step.
const LEAST_EXCHANGES: usize = 4;

/// The first line at which a whole-grid program would be slower than its ranks' own.
pub fn slow_on_blocks(Program { inputs, blocks, .. }: &Program) -> Option<String> {
    let (inputs, blocks) = (inputs.clone(), blocks.clone());
    let program = ClassedProgram { inputs, blocks, ..ClassedProgram::default() };
    let frame = frame_of(&program)?;
    let Blocks::Whole(whole) = &program.blocks else { return None };
    if let Some(line) = mostly_padding(whole) {
        return Some(format!("{line}: plain ranks are quicker at so narrow a grid"));
    }
    if let Some(why) = too_small(whole) {
        return Some(why);
    }
    (grid_cells(frame) >= LEAST_CELLS).then_some(())?;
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
    let dense = sweeps.phases.iter().find_map(|phase| {
        let repeats = phase.steps.is_some();
        let reverse = phase.reverse.iter().map(|reverse| &reverse.step);
        [&phase.first, &phase.lagging]
            .into_iter()
            .chain(reverse)
            .find_map(|x| search.first(x, repeats))
    });
    let (inst, what) = dense.or_else(|| search.too_light(&sweeps.phases))?;
    Some(format!(
        "{}: plain ranks are quicker at {what}",
        sweeps.tables.sites[inst.site.line as usize]
    ))
}

/// Laps, and a solver's iterations, cost the same however little else there is.
fn too_small(whole @ WholeGrid { frame, program, laps }: &WholeGrid) -> Option<String> {
    if whole.own().iter().zip(laps).any(|(own, lap)| own.len() < LEAST_PERIOD * lap) {
        return Some("plain ranks are quicker at so short a periodic axis".into());
    }
    let (tables, mut solver) = (&program.tables, None);
    program.main.visit(&mut |inst| {
        let is_solver = matches!(inst.op, Op::Custom { role: Role::Solver, .. });
        let layers = inst.outs.first().filter(|_| is_solver).and_then(|&x| tables[x].layers());
        solver = solver.max(layers.map(|layers| (layers, inst.site.line)));
    });
    let steps = program.main.insts.iter().filter(|inst| matches!(inst.op, Op::TimeLoop { .. }));
    let step = Vec::from_iter(steps.flat_map(|it| it.op.blocks()).flat_map(|body| &body.insts));
    let work = step.iter().filter(|inst| inst.op.is_pure()).map(|inst| operations(inst, tables));
    let work = work.sum::<f64>() / frame.cells() as f64;
    if let Some((layers, line)) = solver {
        let line = &tables.sites[line as usize];
        return (work < SOLVER_OPERATIONS * layers as f64 || grid_cells(frame) < LEAST_CELLS).then(
            || {
                format!(
                    "{line}: plain ranks are quicker at a solver, with so little work beside it"
                )
            },
        );
    }
    // An exchange has become a choice of the near cells, which is then shifted.
    let shifts = step.iter().filter(|inst| matches!(inst.op, Op::Window { .. }));
    let shifted = Vec::from_iter(shifts.map(|inst| inst.args[0]));
    let is_fixed = |x: Value| program.main.insts.iter().any(|inst| inst.outs == [x]);
    let exchanges = step.iter().filter(|Inst { op, args, outs, .. }| {
        let is_shifted =
            *op == Op::Select && !tables[args[2]].is_field && shifted.contains(&outs[0]);
        is_shifted && is_fixed(args[0]) && tables[outs[0]].layers() > Some(1)
    });
    (*laps != [0; 2] && (work < HEAVY_OPERATIONS || exchanges.count() < LEAST_EXCHANGES))
        .then(|| "plain ranks are quicker at a periodic grid with so simple a step".into())
}

/// The first time loop whose state would have more padding than cells.
fn mostly_padding(WholeGrid { frame, program, .. }: &WholeGrid) -> Option<&str> {
    let (tables, layout) = (&program.tables, Layout::new(frame));
    let is_swollen = |inst: &&Inst| {
        let layers = inst.outs.iter().filter_map(|&out| tables[out].layers()).sum();
        let own = layers * grid_cells(frame) * size_of::<f64>();
        layout.field_bytes(layers) > own + LEAST_PADDING_BYTES.max(own)
    };
    let mut loops = program.main.insts.iter().filter(|inst| matches!(inst.op, Op::TimeLoop { .. }));
    Some(&tables.sites[loops.find(is_swollen)?.site.line as usize])
}

struct Search<'a> {
    tables: &'a Tables,
    sizes: Sizes,
    frame: [usize; 2],
}

impl Search<'_> {
    fn is_field(&self, value: &Value) -> bool {
        self.sizes.layers(self.tables, *value).is_some_and(|layers| layers > 0)
    }

    fn is_dense(&self, inst: &Inst) -> bool {
        let lowered = || lower_on_fields(inst, self.tables, &self.sizes);
        inst.args.iter().chain(&inst.outs).any(|x| self.is_field(x))
            && !RowKernel::suits(inst, self.tables)
            && matches!(lowered(), Some(Kind::Fields(work)) if matches!(*work, FieldWork::Dense { .. } | FieldWork::Columns { .. }))
    }

    /// Whether it takes a field out of the frame, or puts one in.
    fn is_copy(&self, inst: &Inst) -> bool {
        matches!(inst.op, Op::Window { .. })
            && self.is_field(&inst.args[0]) != self.is_field(&inst.outs[0])
    }

    /// The first work on fields that is in a loop, and in no kernel.
    fn first<'a>(&self, block: &'a Block, repeats: bool) -> Option<(&'a Inst, String)> {
        block.insts.iter().find_map(|inst| match &inst.op {
            Op::When { .. } => inst.op.blocks().find_map(|way| self.first(way, repeats)),
            Op::Repeat { body, .. } => self.first(body, true),
            _ if !repeats || !self.is_dense(inst) || self.is_copy(inst) => None,
            op => Some((inst, format!("this `{}` of a field", op.name()))),
        })
    }

    /// Weighs all the time loops together. A copy under a condition is taken to be rare.
    fn too_light<'a>(&self, phases: &'a [Phase]) -> Option<(&'a Inst, String)> {
        let (mut spare, mut copying, mut first, mut first_copy) = (0.0, 0.0, None, None);
        let cells = (self.frame[0] * self.frame[1]) as f64;
        for (phase, steps) in phases.iter().filter_map(|x| Some((x, x.steps? as f64))) {
            spare -= steps * LEAST_OPERATIONS;
            visit_expected(&phase.first, steps, &mut |inst, times| {
                spare += times * operations(inst, self.tables) / cells;
                first.get_or_insert(inst);
            });
            let reverse = phase.reverse.iter().flat_map(|reverse| &reverse.step.insts);
            let all = phase.first.insts.iter().chain(&phase.lagging.insts).chain(reverse);
            for copy in all.filter(|inst| self.is_copy(inst)) {
                copying +=
                    steps * OPERATIONS_A_COPY * self.tables[copy.args[0]].elements() as f64 / cells;
                first_copy.get_or_insert(copy);
            }
        }
        match spare < 0.0 {
            true => Some((first?, "a step with so little arithmetic".into())),
            false => first_copy
                .filter(|_| spare < copying)
                .map(|x| (x, "streaming or recording so much in every step".into())),
        }
    }
}
