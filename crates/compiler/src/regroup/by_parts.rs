//! Sums by parts over the layers: `g . cumsum(s)` is `s . reversed_cumsum(g)`.
//!
//! A hydrostatic pressure is a running sum down the layers, and its cotangent is one that goes up.
//! The slope for the layers' thickness would otherwise need the first again, in a pass of its own.

use super::timing::Times;
use crate::writer::{Writer, at_position};
use ebbtide_ir::{Binary, Block, DType, Inst, Op, Reduction, Tables, Unary, Value};
use rustc_hash::FxHashMap;

/// How many operations may lie between the running sum and its product with the cotangent.
const DEPTH: usize = 2;

pub fn sum_by_parts(step: &mut Block, tables: &mut Tables, mut times: Times) {
    step.insts.iter().for_each(|inst| times.learn(inst, tables));
    let insts = std::mem::take(&mut step.insts);
    let makers = insts.iter().flat_map(|inst| inst.outs.iter().map(move |&out| (out, inst)));
    let (writer, makers) = (Writer::new(tables), makers.collect());
    let mut this = ByParts { writer, times, makers, running: FxHashMap::default() };
    let found = Vec::from_iter(insts.iter().map(|inst| this.factors(inst)));
    let turned = FxHashMap::from_iter(found.iter().flatten().map(|&([g, _], way)| (g, way)));
    for (mut inst, found) in insts.iter().cloned().zip(found) {
        this.writer.site = inst.site;
        if let Some(([g, f], reverse)) = found {
            let terms = this.terms(g, f);
            this.sum(&mut inst, terms, reverse);
        } else if let Some((x, &reverse)) =
            this.summed(&inst).and_then(|x| Some((x, turned.get(&x)?)))
        {
            // The cotangent's own sum is then an end of its running sum.
            this.sum(&mut inst, x, reverse);
        }
        this.writer.insts.push(inst);
    }
    step.insts = this.writer.insts;
}

/// A forward value, and what it is multiplied by.
#[derive(Clone, Copy)]
struct Part {
    source: Value,
    weight: Value,
    is_negative: bool,
}

struct ByParts<'a> {
    writer: Writer<'a>,
    times: Times,
    makers: FxHashMap<Value, &'a Inst>,
    /// The running sums that have been written, by their terms and whether they go up.
    running: FxHashMap<(Value, bool), Value>,
}

impl ByParts<'_> {
    /// What an instruction sums over the layers.
    fn summed(&self, inst: &Inst) -> Option<Value> {
        let Op::Reduce { kind: Reduction::Sum, axis } = inst.op else { return None };
        let ty = &self.writer.tables[inst.args[0]];
        (ty.is_field && axis + 3 == ty.shape.len()).then_some(inst.args[0])
    }

    /// The cotangent and the forward value of a sum that suits, and the way that it is to go.
    fn factors(&self, inst: &Inst) -> Option<([Value; 2], bool)> {
        let product = self.makers.get(&self.summed(inst)?)?;
        let (Op::Binary(Binary::Scale), &[g, f]) = (&product.op, &product.args[..]) else {
            return None;
        };
        let suits = self.times.of(g).lag.is_some()
            && self.times.of(f).lag.is_none()
            && self.writer.tables[g] == self.writer.tables[f];
        suits.then_some(([g, f], !self.way(f, DEPTH)?))
    }

    /// The instruction that makes a value, if it only adds up others of its type, or running sums.
    fn linear(&self, value: Value) -> Option<&Inst> {
        let (inst, tables) = (*self.makers.get(&value)?, &self.writer.tables);
        let is_linear = match inst.op {
            Op::Binary(Binary::Add | Binary::Sub) => true,
            Op::Cumsum { axis, .. } => axis + 3 == tables[value].shape.len(),
            _ => false,
        };
        let are_alike = inst.args.iter().all(|&arg| tables[arg] == tables[value]);
        (is_linear && are_alike && tables[value].dtype == DType::Float).then_some(inst)
    }

    /// Whether the running sum in a value goes up, if it has one.
    fn way(&self, value: Value, depth: usize) -> Option<bool> {
        let inst = self.linear(value)?;
        match inst.op {
            Op::Cumsum { reverse, .. } => Some(reverse),
            _ => inst.args.iter().find_map(|&arg| self.way(arg, depth.checked_sub(1)?)),
        }
    }

    /// Layers that add up to what those of `g * f` do.
    fn terms(&mut self, g: Value, f: Value) -> Value {
        let mut parts = Vec::new();
        self.transpose(Part { source: f, weight: g, is_negative: false }, &mut parts);
        parts.sort_by_key(|part| (part.source, part.is_negative));
        let mut products = Vec::new();
        for alike in parts.chunk_by(|a, b| a.source == b.source) {
            let part = alike.iter().copied().reduce(|a, b| self.add(a, b));
            let part = part.expect("no chunk is empty");
            let weight = self.writer.binary(Binary::Scale, part.weight, part.source);
            products.push(Part { weight, ..part });
        }
        let total =
            products.into_iter().reduce(|a, b| self.add(a, b)).expect("it has a running sum");
        match total.is_negative {
            true => self.writer.apply(Op::Unary(Unary::Neg), &[total.weight]),
            false => total.weight,
        }
    }

    /// Takes a part back to the terms of the running sum in it, and to what is added to that.
    fn transpose(&mut self, part: Part, parts: &mut Vec<Part>) {
        let Some(Inst { op, args, .. }) = self.makers.get(&part.source).copied() else {
            return parts.push(part);
        };
        let (is_sum, tables) = (self.way(part.source, DEPTH).is_some(), &self.writer.tables);
        let is_field = |at: usize| tables[args[at]] == tables[part.source];
        match *op {
            Op::Cumsum { reverse, .. } if is_sum => {
                let weight = self.running(part.weight, !reverse);
                parts.push(Part { source: args[0], weight, ..part });
            }
            Op::Binary(f) if is_sum => {
                self.transpose(Part { source: args[0], ..part }, parts);
                let is_negative = part.is_negative != (f == Binary::Sub);
                self.transpose(Part { source: args[1], is_negative, ..part }, parts);
            }
            // A layer's own share, as in the midpoint rule.
            Op::Binary(Binary::Mul)
                if let Some(at) =
                    (0..2).find(|&at| is_field(at) && !tables[args[1 - at]].is_field) =>
            {
                let weight = self.writer.binary(Binary::Scale, part.weight, args[1 - at]);
                parts.push(Part { source: args[at], weight, ..part });
            }
            _ => parts.push(part),
        }
    }

    fn add(&mut self, a: Part, b: Part) -> Part {
        let f = if a.is_negative == b.is_negative { Binary::Add } else { Binary::Sub };
        Part { weight: self.writer.binary(f, a.weight, b.weight), ..a }
    }

    fn running(&mut self, x: Value, reverse: bool) -> Value {
        let op = Op::Cumsum { axis: self.writer.shape(x).len() - 3, reverse };
        *self.running.entry((x, reverse)).or_insert_with(|| self.writer.apply(op, &[x]))
    }

    /// Makes the instruction a sum of these layers, which goes this way.
    fn sum(&mut self, inst: &mut Inst, x: Value, reverse: bool) {
        let shape = self.writer.shape(x);
        let axis = shape.len() - 3;
        let end = at_position(&shape, axis, if reverse { 0 } else { shape[axis] - 1 });
        (inst.op, inst.args) = (Op::Slice(end.into()), vec![self.running(x, reverse)]);
    }
}
