//! Makes the forward step hand out what its reverse cannot work out alone.
//!
//! That is whatever came from other ranks, and how many turns each reversed inner loop took. A
//! value from inside a loop is handed out as a stack, with a row for each turn. Single numbers that
//! took a pass over an array to find are kept too, and so are a few samples of a field.

use super::Reverser;
use super::recover::Recoveries;
use crate::emit::{Names, Runs};
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Block, DType, Inst, Op, Tables, Type, Value};
use rustc_hash::FxHashSet;

/// The single numbers that a step takes from computed arrays on its way to the next state, such as
/// the greatest speed. A repeated step finds them anyway.
pub fn summaries(body: &Block, next: &Recoveries, tables: &Tables) -> FxHashSet<Value> {
    let made: FxHashSet<_> = body.insts.iter().flat_map(|inst| &inst.outs).collect();
    let mut needed = FxHashSet::from_iter(body.results[1..].iter().copied());
    let mut summaries = FxHashSet::default();
    for inst in body.insts.iter().rev() {
        if !(crate::handles_messages(inst) || inst.outs.iter().any(|out| needed.contains(out))) {
            continue;
        }
        needed.extend(inst.uses());
        let is_costly = match inst.op {
            Op::Reduce { .. } | Op::Total | Op::Sample { .. } => true,
            Op::Gather { .. } | Op::Slice(_) => made.contains(&inst.args[0]),
            _ => false,
        };
        if is_costly && tables[inst.outs[0]].elements() == 1 && tables[inst.args[0]].elements() > 1
        {
            summaries.insert(inst.outs[0]);
        }
    }
    let computed = made.into_iter().filter(|&&value| !next.covers(value)).collect();
    add_samples(body, &computed, false, tables, &mut summaries);
    summaries
}

/// The few cells that a branch picks from a computed field, as gauges do. To find them again, the
/// reverse step would compute the whole field, even in the steps that skip the branch. On a block,
/// all its threads would also wait for any sample or total.
fn add_samples(
    block: &Block,
    made: &FxHashSet<&Value>,
    is_branch: bool,
    tables: &Tables,
    samples: &mut FxHashSet<Value>,
) {
    const CELLS_FOR_EACH_SAMPLE: usize = 8;
    let mut computed = FxHashSet::<Value>::default();
    for inst in &block.insts {
        let is_computed = |value| made.contains(value) || computed.contains(value);
        let few = || {
            let [field, picked] = [inst.args[0], inst.outs[0]].map(|x| tables[x].elements());
            (CELLS_FOR_EACH_SAMPLE * picked <= field).then_some(inst.outs[0])
        };
        match inst.op {
            Op::When { .. } if !is_branch => {
                inst.op.blocks().for_each(|b| add_samples(b, made, true, tables, samples));
            }
            Op::Gather { .. } if is_branch && is_computed(&inst.args[0]) => samples.extend(few()),
            Op::Sample { .. } | Op::Total => samples.extend(few()),
            _ if is_branch && inst.args.iter().any(is_computed) => computed.extend(&inst.outs),
            _ => {}
        }
    }
}

/// That of fields is a field too, since a block holds only its own cells of each row.
fn stack_type(most: u64, row: &Type) -> Type {
    match (row.layers(), row.shape.last_chunk()) {
        (Some(layers), Some(&[rows, columns])) => {
            Type::field(DType::Float, &[1 + most as usize * layers, rows, columns])
        }
        _ => Type::new(DType::Float, &[1 + most as usize * row.elements()]),
    }
}

impl Reverser<'_> {
    /// Whether an instruction's outputs are kept, rather than computed again.
    pub fn is_kept(&self, inst: &Inst) -> bool {
        match &inst.op {
            Op::When { .. } => false,
            Op::Repeat { .. } if self.activity.inst(inst, self.phase) => false,
            Op::Custom { forward, .. } => {
                let sums = |inst| crate::contains(inst, &|op| *op == Op::Total);
                forward.insts.iter().any(|inst| crate::communicates(inst) || sums(inst))
            }
            _ if inst.outs.first().is_some_and(|out| self.summaries.contains(out)) => true,
            _ => crate::communicates(inst),
        }
    }

    /// The values of a block that can be kept. A loop's index stands for its count of turns.
    pub fn kept_in(&self, block: &Block) -> Vec<Value> {
        let mut kept = Vec::new();
        self.visit_kept(block, &mut Vec::new(), &mut |value, _| kept.push(value));
        kept
    }

    /// Each comes with the greatest counts of the loops that stack it, the outermost first.
    fn visit_kept(
        &self,
        block: &Block,
        loops: &mut Vec<u64>,
        visit: &mut impl FnMut(Value, &[u64]),
    ) {
        for inst in &block.insts {
            match &inst.op {
                _ if self.is_kept(inst) => inst.outs.iter().for_each(|&out| visit(out, loops)),
                Op::When { .. } => inst.op.blocks().for_each(|b| self.visit_kept(b, loops, visit)),
                Op::Repeat { most, body, .. } if self.activity.inst(inst, self.phase) => {
                    visit(body.params[0], loops);
                    loops.push(*most);
                    self.visit_kept(body, loops, visit);
                    loops.pop();
                }
                _ => {}
            }
        }
    }

    /// A copy of the step, and its values that hold everything in `kept_in`.
    pub fn keeping_step(&mut self, body: &Block, runs: Runs) -> (Block, Vec<Value>) {
        let names = &mut Names::default();
        self.e.open_like(body, runs, names, None);
        let kept = self.keeping(body, names);
        (self.e.close(names.all(&body.results)), kept)
    }

    fn keeping(&mut self, block: &Block, names: &mut Names) -> Vec<Value> {
        let mut kept = Vec::new();
        for inst in &block.insts {
            let mut args = names.all(&inst.args);
            let op = match &inst.op {
                Op::When { then, otherwise } => self.keeping_when([then, otherwise], names),
                &Op::Repeat { most, ref body, .. } if self.activity.inst(inst, self.phase) => {
                    self.e.open_like(body, Runs::AnyNumber, names, None);
                    let inner = self.keeping(body, names);
                    let (index, one) = (names.of(body.params[0]), self.e.int(1));
                    self.e.param(Type::scalar(DType::Int));
                    let mut results = names.all(&body.results);
                    results.push(self.e.binary(Binary::Add, index, one));
                    args.push(self.e.int(0));
                    self.close_stacking(most, index, &inner, results, &mut args)
                }
                _ => {
                    self.e.copy(inst, names, None);
                    kept.extend(names.all(if self.is_kept(inst) { &inst.outs } else { &[] }));
                    continue;
                }
            };
            self.e.site = inst.site;
            let results = &op.blocks().next().expect("it is a branch or a loop").results;
            let are_stacks = Vec::from_iter(results.iter().rev().map(|x| self.stacks.contains(x)));
            let outs = self.e.push(op, args, None);
            let stacks = outs.iter().rev().zip(are_stacks).filter(|&(_, is_stack)| is_stack);
            self.stacks.extend(stacks.map(|(out, _)| out));
            names.bind(&inst.outs, &outs);
            kept.extend(&outs[inst.outs.len()..]);
        }
        kept
    }

    /// Each branch gives zeros for what the other keeps. They are fixed, and so cost nothing.
    fn keeping_when(&mut self, branches: [&Block; 2], names: &mut Names) -> Op {
        let [(mut then, if_so), (mut otherwise, if_not)] = branches.map(|branch| {
            self.e.open(Runs::AtMostOnce);
            let kept = self.keeping(branch, names);
            (self.e.close(names.all(&branch.results)), kept)
        });
        let mut zeros = |values: &[Value]| Vec::from_iter(values.iter().map(|&x| self.blank(x)));
        then.results.extend([if_so.clone(), zeros(&if_not)].concat());
        otherwise.results.extend([zeros(&if_so), if_not].concat());
        Op::When { then: then.into(), otherwise: otherwise.into() }
    }

    fn blank(&mut self, like: Value) -> Value {
        let ty = self.e.tables[like].clone();
        if self.stacks.contains(&like) { self.empty_stack(&ty) } else { self.e.full(ty, 0.0) }
    }

    fn empty_stack(&mut self, ty: &Type) -> Value {
        let stack = self.e.push(Op::EmptyStack, Vec::new(), Some(ty))[0];
        self.stacks.insert(stack);
        stack
    }

    /// Closes an inner loop's body, adding to its state a stack for each of `values`.
    pub fn close_stacking(
        &mut self,
        most: u64,
        index: Value,
        values: &[Value],
        mut results: Vec<Value>,
        args: &mut Vec<Value>,
    ) -> Op {
        let mut types = Vec::new();
        for &value in values {
            let ty = stack_type(most, &self.e.tables[value]);
            let stack = self.e.param(ty.clone());
            let stack = self.e.apply(Op::Push, &[stack, index, value]);
            self.stacks.insert(stack);
            results.push(stack);
            types.push(ty);
        }
        let body = self.e.close(results).into();
        args.extend(types.iter().map(|ty| self.empty_stack(ty)));
        Op::Repeat { most, body, slopes: Default::default() }
    }

    /// What one turn has left in each stack, as a value of the given type.
    pub fn unstack(&mut self, stacks: &[Value], types: Vec<Type>, turn: Value) -> Vec<Value> {
        let row = |(&stack, ty)| self.e.expression(Op::Row, vec![stack, turn], ty);
        stacks.iter().zip(types).map(row).collect()
    }

    /// The types of [`Self::kept_in`], for one run of the block.
    fn kept_types(&self, block: &Block) -> Vec<Type> {
        let mut types = Vec::new();
        self.visit_kept(block, &mut Vec::new(), &mut |value, loops| {
            let ty = self.e.tables[value].clone();
            types.push(loops.iter().rfold(ty, |row, &most| stack_type(most, &row)));
        });
        types
    }

    /// Does some work with the kept values of a loop's body narrowed to one turn.
    pub fn at_turn<T>(
        &mut self,
        body: &Block,
        turn: Value,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let values = self.kept_in(body);
        let (stacks, types) = (self.kept.all(&values), self.kept_types(body));
        self.lazily(|this| {
            let rows = this.unstack(&stacks, types, turn);
            this.kept.bind(&values, &rows);
        });
        let result = work(self);
        self.kept.bind(&values, &stacks);
        result
    }
}
