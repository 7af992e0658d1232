//! Rewrites a job to run only some of its steps, and to record what a trial compares.

use ebbtide_ir::*;
use rustc_hash::FxHashSet;
use std::fmt::Display;
use std::sync::Arc;

/// Of an output that belongs to a time loop.
pub(super) fn record_name(number: usize, what: impl Display) -> String {
    format!("loop {number}: {what}")
}

/// Of the output that has what a rank's loop leaves in a value.
pub(super) fn state_name(number: usize, rank: usize, value: Value) -> String {
    record_name(number, format!("{rank} {}", value.0))
}

/// Of the outputs that are 1 where a line's term adds anything: outside a time loop, and inside.
pub(super) fn term_names(line: &str) -> [String; 2] {
    [format!("outside {line}"), format!("inside {line}")]
}

pub(super) struct Excerpt<'a> {
    /// For each time loop, the steps to run.
    pub steps: &'a [Vec<u64>],
    /// The lines whose terms are left out.
    pub own: &'a FxHashSet<Arc<str>>,
    pub records_terms: bool,
    pub records_states: bool,
}

impl Excerpt<'_> {
    pub fn of(&self, program: &Program) -> Program {
        let mut program = program.clone();
        for (rank, RankProgram { tables, main }) in program.ranks.iter_mut().enumerate() {
            self.block(main, tables, rank, None);
        }
        program
    }

    /// `steps` are those of the time loop that it is in.
    fn block(&self, block: &mut Block, tables: &mut Tables, rank: usize, steps: Option<&[u64]>) {
        let mut loops = self.steps.iter().enumerate();
        for mut inst in std::mem::take(&mut block.insts) {
            let line = tables.sites[inst.site.line as usize].clone();
            let mut end = Appender { tables, block, site: inst.site };
            match (&mut inst.op, steps) {
                (Op::Record { .. } | Op::CountKinks, _) => continue,
                (Op::AddMisfit, _) if self.own.contains(&line) => continue,
                (Op::AddMisfit, _) if self.records_terms => {
                    end.record_term(inst.args[0], &line, steps.is_some())
                }
                (Op::Step, Some(steps @ [_, ..])) => {
                    let numbers = Op::Const(steps.iter().map(|&step| step as f64).collect());
                    let numbers = end.emit(numbers, &[], Type::new(DType::Int, &[steps.len()]));
                    inst.args = vec![numbers, end.emit(Op::Step, &[], Type::scalar(DType::Int))];
                    inst.op = Op::Gather { axis: 0 };
                }
                (Op::TimeLoop { steps: count, body, .. }, _)
                    if let Some((number, steps)) = loops.next() =>
                {
                    *count = steps.len() as u64;
                    self.block(body, end.tables, rank, Some(steps));
                    let state = inst.outs.clone();
                    end.block.insts.push(inst);
                    for value in state.into_iter().filter(|_| self.records_states) {
                        end.record(state_name(number, rank, value), value);
                    }
                    continue;
                }
                (op, _) => op.blocks_mut().for_each(|x| self.block(x, end.tables, rank, steps)),
            }
            block.insts.push(inst);
        }
    }
}

/// Adds instructions to the end of a block.
pub(super) struct Appender<'a> {
    pub tables: &'a mut Tables,
    pub block: &'a mut Block,
    pub site: Site,
}

impl Appender<'_> {
    pub fn emit(&mut self, op: Op, args: &[Value], ty: Type) -> Value {
        let out = self.tables.new_value(ty);
        self.block.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site: self.site });
        out
    }

    fn flat(&mut self, x: Value) -> Value {
        let ty = &self.tables[x];
        self.emit(Op::Reshape, &[x], Type::new(ty.dtype, &[ty.elements()]))
    }

    pub fn record(&mut self, name: String, x: Value) {
        let (len, x) = (self.tables[x].elements(), self.flat(x));
        let args = vec![self.emit(Op::Unary(Unary::Cast), &[x], Type::new(DType::Float, &[len]))];
        let selection = [Pick::Span(Span::from(0..len))].into();
        let op = Op::Record { output: name.into(), shape: [len].into(), selection };
        self.block.insts.push(Inst { op, args, outs: Vec::new(), site: self.site });
    }

    /// The first two steps show too little to count.
    fn record_term(&mut self, term: Value, line: &str, in_loop: bool) {
        let (term, flag) = (self.flat(term), || Type::new(DType::Bool, &[1]));
        let (ty, number) = (self.tables[term].clone(), |x: f64| Op::Const([x].into()));
        let zero = self.emit(number(0.0), &[], Type::scalar(ty.dtype));
        let each =
            self.emit(Op::Binary(Binary::NotEqual), &[term, zero], ty.with_dtype(DType::Bool));
        let mut any = self.emit(Op::Reduce { kind: Reduction::Max, axis: 0 }, &[each], flag());
        if in_loop {
            let steps =
                [number(1.0), Op::Step].map(|op| self.emit(op, &[], Type::scalar(DType::Int)));
            let is_late = self.emit(Op::Binary(Binary::Less), &steps, Type::scalar(DType::Bool));
            any = self.emit(Op::Binary(Binary::And), &[any, is_late], flag());
        }
        self.record(term_names(line)[usize::from(in_loop)].clone(), any);
    }
}
