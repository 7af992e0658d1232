//! Cuts conjugate gradients short, so that a trial need not wait for them to converge.
//!
//! Jobs with one matrix and one right side take the same turns. So a few turns show any difference,
//! provided that they reach every cell. The solutions are then wrong, which hides nothing as long as
//! the model does only arithmetic on them: no threshold waits for the true values.

use super::super::{Mark, Marks};
use super::excerpt::{Appender, state_name};
use super::fields::Carried;
use ebbtide_ir::{Binary::*, *};
use rustc_hash::FxHashSet;

/// Of each of a solver's two loops.
const TURNS: u64 = 2;
/// With fewer unknowns, a solver is cheap to run to its end.
const LARGE: usize = 4096;
/// Solutions are recorded as if a time loop of this number had left them.
const SOLUTIONS: usize = usize::MAX;

/// One rank's solvers, by a result of each of their loops.
pub(in super::super) struct Solvers(FxHashSet<Value>);

impl Solvers {
    pub fn new(marks: &Marks) -> Self {
        Self(marks.iter().filter(|x| matches!(x.1, Mark::Iterates)).map(|x| *x.0).collect())
    }

    /// Whether it has a large solver, and may be judged without the true solutions.
    pub fn can_cut(&self, RankProgram { tables, main }: &RankProgram, ranks: usize) -> bool {
        let mut is_large = false;
        main.visit(&mut |inst| {
            is_large |= self.is_solver(inst) && tables[inst.outs[0]].elements() * ranks >= LARGE
        });
        let before = main.insts.iter().take_while(|inst| !self.holds_solver(inst)).count();
        is_large && self.is_rational(&main.insts[before..], tables, &mut FxHashSet::default())
    }

    /// Gives the solutions, which the program now records.
    pub fn cut(ranks: &[Self], program: &mut Program) -> Vec<Carried> {
        let mut solutions = Vec::new();
        for (rank, RankProgram { tables, main }) in program.ranks.iter_mut().enumerate() {
            ranks[rank].cut_block(main, tables, rank, &mut solutions);
        }
        solutions
    }

    fn is_loop(&self, inst: &Inst) -> bool {
        inst.outs.iter().any(|out| self.0.contains(out))
    }

    fn is_solver(&self, inst: &Inst) -> bool {
        matches!(&inst.op, Op::Custom { forward, .. } if forward.insts.iter().any(|x| self.is_loop(x)))
    }

    fn holds_solver(&self, inst: &Inst) -> bool {
        self.is_solver(inst)
            || inst.op.blocks().flat_map(|x| &x.insts).any(|x| self.holds_solver(x))
    }

    /// Whether all that may come from a solution is only moved, added, multiplied and divided. Such
    /// values are gathered in `solved`. A solver's matrix is seen here too, where it gives the residual.
    fn is_rational(&self, insts: &[Inst], tables: &Tables, solved: &mut FxHashSet<Value>) -> bool {
        let is_float = |x: &&Value| tables[**x].dtype == DType::Float;
        insts.iter().all(|inst| {
            let takes = inst.args.iter().any(|arg| solved.contains(arg));
            if takes || inst.op.communicates() || inst.op.blocks().next().is_some() {
                solved.extend(inst.outs.iter().filter(is_float));
            }
            let mut follow = |block: &Block| {
                solved.extend(block.params.iter().filter(is_float));
                self.is_rational(&block.insts, tables, solved)
            };
            match &inst.op {
                _ if self.is_solver(inst) => true,
                Op::Custom { forward, .. } => follow(forward),
                // Each turn's solution could not be recorded.
                Op::Repeat { body, .. } => !self.holds_solver(inst) && follow(body),
                Op::TimeLoop { .. } | Op::When { .. } => inst.op.blocks().all(follow),
                Op::Unary(Unary::Cast) if takes => is_float(&&inst.outs[0]),
                Op::Unary(Unary::Neg)
                | Op::Binary(Add | Sub | Mul | Div)
                | Op::Select
                | Op::Broadcast
                | Op::Reshape
                | Op::Transpose { .. }
                | Op::Window { .. }
                | Op::Slice(_)
                | Op::Update { .. }
                | Op::Gather { .. }
                | Op::Scatter { .. }
                | Op::Reduce { kind: Reduction::Sum, .. }
                | Op::Cumsum { .. }
                | Op::Tridiagonal { .. }
                | Op::StopGradient
                | Op::AssumeEqual(_)
                | Op::AddMisfit
                | Op::Record { .. }
                | Op::Send(_)
                | Op::StartSum { keys: 0, .. } => true,
                _ => !takes,
            }
        })
    }

    fn cut_block(
        &self,
        block: &mut Block,
        tables: &mut Tables,
        rank: usize,
        solutions: &mut Vec<Carried>,
    ) {
        for mut inst in std::mem::take(&mut block.insts) {
            if !self.is_solver(&inst) {
                let runs = if let Op::Custom { .. } = inst.op { 1 } else { usize::MAX };
                let blocks = inst.op.blocks_mut().take(runs);
                blocks.for_each(|x| self.cut_block(x, tables, rank, solutions));
                block.insts.push(inst);
                continue;
            }
            inst.op.blocks_mut().for_each(|x| self.shorten(x, tables));
            let (solution, site) = (inst.outs[0], inst.site);
            let output = state_name(SOLUTIONS, rank, solution);
            block.insts.push(inst);
            Appender { tables, block, site }.record(output.clone(), solution);
            solutions.push(Carried::whole(SOLUTIONS, &tables.sites[site.line as usize], output));
        }
    }

    fn shorten(&self, block: &mut Block, tables: &mut Tables) {
        // The test of convergence follows the loop.
        let mut has_ended = false;
        block.insts.retain(|inst| {
            has_ended |= self.is_loop(inst);
            !(has_ended && matches!(inst.op, Op::Check { .. }))
        });
        for inst in &mut block.insts {
            inst.op.blocks_mut().for_each(|x| self.shorten(x, tables));
            if self.is_loop(inst)
                && let Op::Repeat { most, body } = &mut inst.op
            {
                *most = TURNS;
                let (turn, go_on) = (body.params[0], body.results[0]);
                let mut end = Appender { tables, block: body, site: inst.site };
                let last =
                    end.emit(Op::Const([(TURNS - 1) as f64].into()), &[], Type::scalar(DType::Int));
                let is_early = end.emit(Op::Binary(Less), &[turn, last], Type::scalar(DType::Bool));
                body.results[0] =
                    end.emit(Op::Binary(And), &[go_on, is_early], Type::scalar(DType::Bool));
            }
        }
    }
}
