//! Writes beside each value on the way to a collective how many tied elements it stands for.

use super::Stages;
use ebbtide_ir::Binary::{Add, Equal, Max, Min};
use ebbtide_ir::*;
use rustc_hash::FxHashMap;

/// The count of what is no extreme, such as the number that a running maximum starts from. Every
/// rank may hold that, so it must weigh nothing beside an element, and yet share with its like.
const NO_COUNT: f64 = 1.0 / (1u128 << 127) as f64;
/// A state that ties with itself doubles its count in each step.
const MOST_COUNT: f64 = (1u64 << 60) as f64;

pub(super) fn write(RankProgram { tables, main }: &mut RankProgram, stages: &Stages) {
    if !stages.places.is_empty() {
        let (counts, insts, site) = Default::default();
        Writer { stages, tables, counts, insts, site }.block(main, &[]);
    }
}

struct Writer<'a> {
    stages: &'a Stages,
    tables: &'a mut Tables,
    /// By origin.
    counts: FxHashMap<Value, Value>,
    /// Those of the block that is being written.
    insts: Vec<Inst>,
    site: Site,
}

impl Writer<'_> {
    /// The block also gives the counts of some results, whose places are taken from the end.
    fn block(&mut self, block: &mut Block, passed_on: &[usize]) {
        let outer = std::mem::take(&mut self.insts);
        for inst in std::mem::take(&mut block.insts) {
            self.site = inst.site;
            match inst.outs[..] {
                _ if inst.op.blocks().next().is_some() => self.control(inst),
                [out] if self.stages.needed.contains(&out) => self.stage(inst),
                _ => self.insts.push(inst),
            }
        }
        self.append_counts(&mut block.results, passed_on);
        block.insts = std::mem::replace(&mut self.insts, outer);
    }

    /// Lets a loop carry counts in its state, and a branch give them.
    fn control(&mut self, mut inst: Inst) {
        let params = inst.op.blocks().next().map_or(Vec::new(), |block| block.params.clone());
        let is_needed = |values: &[Value], place: usize| {
            values.iter().rev().nth(place).is_some_and(|x| self.stages.needed.contains(x))
        };
        let places =
            (0..inst.outs.len()).filter(|&i| is_needed(&inst.outs, i) || is_needed(&params, i));
        let places = Vec::from_iter(places);
        if let Op::TimeLoop { body, .. } | Op::Repeat { body, .. } = &mut inst.op {
            self.append_counts(&mut inst.args, &places);
            self.declare_counts(&mut body.params, &places);
        }
        inst.op.blocks_mut().for_each(|nested| self.block(nested, &places));
        self.declare_counts(&mut inst.outs, &places);
        self.insts.push(inst);
    }

    fn append_counts(&mut self, values: &mut Vec<Value>, places: &[usize]) {
        for x in Vec::from_iter(places.iter().map(|place| values[values.len() - 1 - place])) {
            values.push(self.counts_of(x, self.stages.origin(x)));
        }
    }

    fn declare_counts(&mut self, values: &mut Vec<Value>, places: &[usize]) {
        for x in Vec::from_iter(places.iter().map(|place| values[values.len() - 1 - place])) {
            let counts = self.tables.new_value(self.floats(x));
            self.counts.insert(x, counts);
            values.push(counts);
        }
    }

    fn stage(&mut self, mut inst: Inst) {
        let (out, operands) = (inst.outs[0], self.stages.operands(&inst, self.tables));
        let of_args = inst.args.iter().zip(&operands);
        let mut of_args = Vec::from_iter(of_args.map(|(&x, &origin)| self.counts_of(x, origin)));
        if self.stages.places.contains(&out) {
            (inst.op, inst.args) = (Op::Binary(Max), vec![of_args[0], self.number(NO_COUNT)]);
            return self.insts.push(inst);
        }
        self.insts.push(inst.clone());
        let counts = match inst.op {
            Op::Reduce { axis, .. } => {
                let ties = self.binary(Equal, inst.args[0], out);
                let ties = self.emit_as(Op::Unary(Unary::Cast), &[ties], Some(self.floats(ties)));
                self.emit(Op::Reduce { kind: Reduction::Sum, axis }, &[ties])
            }
            Op::Binary(Min | Max) => {
                let [zero, most] = [0.0, MOST_COUNT].map(|x| self.number(x));
                let [a, b] = [0, 1].map(|i| {
                    let is_tied = self.binary(Equal, inst.args[i], out);
                    self.emit(Op::Select, &[is_tied, of_args[i], zero])
                });
                let both = self.binary(Add, a, b);
                self.binary(Min, both, most)
            }
            Op::Binary(_) => self.binary(Max, of_args[0], of_args[1]),
            _ => {
                match inst.op {
                    Op::Select => of_args[0] = inst.args[0],
                    Op::Gather { .. } | Op::Scatter { .. } => of_args[1] = inst.args[1],
                    _ => {}
                }
                self.emit_as(inst.op.clone(), &of_args, Some(self.floats(out)))
            }
        };
        self.counts.insert(out, counts);
    }

    /// In the shape of `x`. They are zeros if it has none.
    fn counts_of(&mut self, x: Value, origin: Option<Value>) -> Value {
        let ty = Some(self.floats(x));
        match origin.and_then(|origin| self.counts.get(&origin)) {
            Some(&counts) => self.emit_as(Op::Reshape, &[counts], ty),
            None => self.emit_as(Op::Const([0.0].into()), &[], ty),
        }
    }

    fn floats(&self, like: Value) -> Type {
        self.tables[like].with_dtype(DType::Float)
    }

    fn number(&mut self, x: f64) -> Value {
        self.emit_as(Op::Const([x].into()), &[], Some(Type::scalar(DType::Float)))
    }

    fn binary(&mut self, f: Binary, a: Value, b: Value) -> Value {
        self.emit(Op::Binary(f), &[a, b])
    }

    fn emit(&mut self, op: Op, args: &[Value]) -> Value {
        self.emit_as(op, args, None)
    }

    fn emit_as(&mut self, op: Op, args: &[Value], stated: Option<Type>) -> Value {
        let types = output_types(&op, args, stated.as_ref(), self.tables);
        let out = self.tables.new_value(types.expect("counts fit what they count").remove(0));
        self.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site: self.site });
        out
    }
}
