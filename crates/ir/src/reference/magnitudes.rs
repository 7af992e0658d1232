//! Has a reference work out how large the terms of its misfit and of its outputs are.
//!
//! A number such as the drift of a conserved total is only the rounding of its terms, which differs
//! with the division. Its *magnitude* is what it would be if those terms did not cancel, as in a
//! running error analysis. That is followed for a few operations, and from step to step only in a
//! running total or extreme, so a model that makes rounding grow gains no allowance by it.

use crate::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// How many sums and products are followed.
const DEPTH: u32 = 12;

/// The magnitudes of an output become another output. Those of a term are added to the misfit with
/// both signs, so that they leave its exact sum as it is, and count among its terms.
pub(super) fn add_to(RankProgram { tables, main }: &mut RankProgram) {
    let mut wanted = FxHashMap::default();
    find_wanted(main, tables, &mut wanted);
    let (known, exact, of_totals, of_numbers, insts, site) = Default::default();
    Writer { tables, wanted, known, exact, of_totals, of_numbers, insts, site }.block(main);
}

/// The arguments from whose magnitudes that of the result comes, and what that adds to the depth.
fn followed<'a>(inst: &'a Inst, tables: &Tables) -> (&'a [Value], u32) {
    use Binary::*;
    let (args, depth) = match inst.op {
        Op::Binary(Add | Sub | Mul | Scale) | Op::Update { add: true, .. } => (&inst.args[..], 1),
        _ if is_curved(&inst.op) => (&inst.args[..1], 1),
        Op::Binary(Div)
        | Op::Unary(Unary::Sqrt)
        | Op::Cumsum { .. }
        | Op::StartSum { keys: 0, .. }
        | Op::Reduce { kind: Reduction::Sum, .. } => (&inst.args[..1], 1),
        Op::Binary(Min | Max) | Op::Update { .. } => (&inst.args[..], 0),
        Op::Select => (&inst.args[1..], 0),
        Op::Unary(Unary::Neg | Unary::Abs)
        | Op::Reduce { kind: Reduction::Min | Reduction::Max, .. }
        | Op::StartSum { .. }
        | Op::Broadcast
        | Op::Reshape
        | Op::Transpose { .. }
        | Op::Window { .. }
        | Op::Slice(_)
        | Op::Gather { .. }
        | Op::StopGradient => (&inst.args[..1], 0),
        Op::FinishSum { .. } if tables[inst.outs[0]].dtype == DType::Float => {
            return (&inst.args, 0);
        }
        _ => return (&[], 0),
    };
    let is_float = |&x: &Value| tables[x].dtype == DType::Float;
    let is_empty = |&x: &Value| tables[x].elements() == 0;
    if args.iter().any(is_float) && !args.iter().all(is_empty) { (args, depth) } else { (&[], 0) }
}

/// Whether it is a continuous function of its first argument that has no rule of its own here.
fn is_curved(op: &Op) -> bool {
    use Unary::*;
    matches!(
        op,
        Op::Binary(Binary::Pow)
            | Op::Unary(Cbrt | Exp | Expm1 | Log | Log1p | Sin | Cos | Tanh | Atan)
    )
}

/// The places in a time loop's state of the numbers that only gather a total or an extreme.
fn running(inst: &Inst, tables: &Tables) -> Vec<usize> {
    let Op::TimeLoop { body, .. } = &inst.op else { return Vec::new() };
    let is_running = |&place: &usize| {
        let (before, after) = (body.params[place], body.results[1 + place]);
        if tables[before] != Type::scalar(DType::Float) {
            return false;
        }
        let (mut gathers, mut feeds) = (false, false);
        body.visit(&mut |Inst { op, args, outs, .. }| match op {
            _ if !args.contains(&before) => {}
            Op::Record { .. } => {}
            Op::Binary(Binary::Add | Binary::Min | Binary::Max)
                if outs[0] == after && args[0] != args[1] =>
            {
                gathers = true
            }
            _ => feeds = true,
        });
        gathers && !feeds
    };
    (0..inst.outs.len()).filter(is_running).collect()
}

/// By value, how much deeper its terms are to be followed.
fn find_wanted(block: &Block, tables: &Tables, wanted: &mut FxHashMap<Value, u32>) {
    for inst in block.insts.iter().rev() {
        for nested in inst.op.blocks() {
            let after = running(inst, tables).into_iter().map(|place| nested.results[1 + place]);
            wanted.extend(after.map(|after| (after, DEPTH)));
            if matches!(inst.op, Op::When { .. }) {
                for (out, &result) in inst.outs.iter().zip(&nested.results) {
                    let left = wanted.get(out).max(wanted.get(&result)).copied();
                    wanted.extend(left.map(|left| (result, left)));
                }
            }
        }
        inst.op.blocks().for_each(|nested| find_wanted(nested, tables, wanted));
        let (args, left) = match inst.op {
            Op::AddMisfit | Op::Record { .. } => (&inst.args[..], Some(DEPTH)),
            _ => {
                let (args, depth) = followed(inst, tables);
                (args, inst.outs.first().and_then(|out| wanted.get(out)?.checked_sub(depth)))
            }
        };
        let Some(left) = left else { continue };
        for &arg in args {
            wanted.entry(arg).and_modify(|most| *most = left.max(*most)).or_insert(left);
        }
    }
}

struct Writer<'a> {
    tables: &'a mut Tables,
    wanted: FxHashMap<Value, u32>,
    /// For each value in which terms may have cancelled, its magnitude, and how deep that goes.
    known: FxHashMap<Value, (Value, u32)>,
    /// The values that no division rounds otherwise, since no sum, message or state goes into them.
    exact: FxHashSet<Value>,
    /// Those among the known that come from a total, which each division rounds in its own way. Only
    /// such a zero may be something else on other ranks. That of two fill values is zero on all.
    of_totals: FxHashSet<Value>,
    /// The arrays that are only put together from totals, as a list of drifts is, and have no cells.
    of_numbers: FxHashSet<Value>,
    insts: Vec<Inst>,
    site: Site,
}

impl Writer<'_> {
    fn block(&mut self, block: &mut Block) {
        let outer = std::mem::take(&mut self.insts);
        for mut inst in std::mem::take(&mut block.insts) {
            let running = running(&inst, self.tables);
            for nested in inst.op.blocks_mut() {
                let before = running.iter().map(|&place| self.handed_on(nested.params[place], 0));
                nested.params.extend(Vec::from_iter(before));
                self.block(nested);
            }
            self.site = inst.site;
            self.hand_out(&mut inst, running);
            let place = self.insts.len();
            self.note_exact(&inst);
            self.follow(&inst);
            self.note_numbers(&inst);
            self.insts.insert(place, inst);
        }
        block.insts = std::mem::replace(&mut self.insts, outer);
    }

    /// Gives a loop or a branch the magnitudes of its results as further results.
    fn hand_out(&mut self, inst: &mut Inst, mut places: Vec<usize>) {
        let starts = Vec::from_iter(places.iter().map(|&place| self.spread(inst.args[place])));
        inst.args.extend(starts);
        let mut depth = 0;
        if let Op::When { then, otherwise } = &inst.op {
            let both = |place: usize| [then.results[place], otherwise.results[place]];
            let has_total = |&place: &usize| both(place).iter().any(|x| self.of_totals.contains(x));
            places.extend((0..inst.outs.len()).filter(has_total));
            let results = places.iter().flat_map(|&place| both(place));
            depth = results.filter_map(|x| Some(self.known.get(&x)?.1)).max().unwrap_or(0);
        }
        for nested in inst.op.blocks_mut().filter(|_| !places.is_empty()) {
            let first = nested.results.len() - inst.outs.len();
            std::mem::swap(&mut self.insts, &mut nested.insts);
            for place in &places {
                nested.results.push(self.spread(nested.results[first + place]));
            }
            std::mem::swap(&mut self.insts, &mut nested.insts);
        }
        for place in places {
            inst.outs.push(self.handed_on(inst.outs[place], depth));
        }
    }

    /// A new value, which is to hold the magnitude of a parameter or of a result.
    fn handed_on(&mut self, x: Value, depth: u32) -> Value {
        let magnitude = self.tables.new_value(Type::new(DType::Float, &self.tables[x].shape));
        self.known.insert(x, (magnitude, depth));
        self.of_totals.insert(x);
        magnitude
    }

    /// A value's magnitude, in its shape and with no derivative.
    fn spread(&mut self, x: Value) -> Value {
        let magnitude = self.of(x);
        let fixed = self.like(Op::StopGradient, &[magnitude], magnitude);
        self.like(Op::Broadcast, &[fixed], x)
    }

    fn note_exact(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let is_exact = match op {
            Op::Read { .. } | Op::Const(_) => true,
            Op::Reduce { .. } | Op::Cumsum { .. } => false,
            op => op.is_pure() && args.iter().all(|arg| self.exact.contains(arg)),
        };
        let exact = outs.iter().filter(|&&out| is_exact || self.tables[out].dtype != DType::Float);
        self.exact.extend(exact);
    }

    fn note_numbers(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let is_listed = match op {
            Op::Const(numbers) => numbers.len() == 1,
            _ => {
                !args.is_empty() && op.is_pure() && args.iter().all(|x| self.of_numbers.contains(x))
            }
        };
        let is_total = |&x: &Value| self.of_totals.contains(&x) && self.tables[x].elements() == 1;
        self.of_numbers.extend(outs.iter().filter(|x| is_listed || is_total(x)));
    }

    fn follow(&mut self, inst: &Inst) {
        match &inst.op {
            Op::AddMisfit if self.known.contains_key(&inst.args[0]) => self.term(inst.args[0]),
            Op::Record { output, shape, selection } => {
                let (output, shape) = (Aliases::of_magnitudes(output), shape.clone());
                let magnitude = self.of(inst.args[0]);
                self.effect(Op::Record { output, shape, selection: selection.clone() }, magnitude);
            }
            _ if let [out] = inst.outs[..]
                && self.wanted.contains_key(&out) =>
            {
                let (args, step) = followed(inst, self.tables);
                let deepest = args.iter().filter_map(|arg| Some(self.known.get(arg)?.1)).max();
                // Steps that are written out one after another may each have a term.
                if deepest.is_some_and(|depth| depth + step > DEPTH) {
                    args.iter().for_each(|arg| _ = self.known.remove(arg));
                    return self.follow(inst);
                }
                let is_total = matches!(
                    inst.op,
                    Op::Cumsum { .. }
                        | Op::StartSum { keys: 0, .. }
                        | Op::Reduce { kind: Reduction::Sum, .. }
                );
                let is_sum = matches!(
                    inst.op,
                    Op::Binary(Binary::Add | Binary::Sub) | Op::Update { add: true, .. }
                );
                let has_total = is_total || args.iter().any(|arg| self.of_totals.contains(arg));
                let may_cancel = deepest.is_some() || (is_total || is_sum) && !args.is_empty();
                if may_cancel && (has_total || !is_curved(&inst.op)) {
                    let magnitude = self.made(inst, args);
                    self.of_totals.extend(has_total.then_some(out));
                    self.known.insert(out, (magnitude, deepest.unwrap_or(0) + step));
                }
            }
            _ => {}
        }
    }

    fn term(&mut self, term: Value) {
        let total = self.totals(term, 1);
        let [zero, most] = [0.0, 1e300].map(|x| self.number(x));
        let is_finite = self.binary(Binary::Less, total, most);
        let total = self.select(is_finite, total, zero);
        let total = self.like(Op::StopGradient, &[total], total);
        let negated = self.like(Op::Unary(Unary::Neg), &[total], total);
        self.effect(Op::AddMisfit, total);
        self.effect(Op::AddMisfit, negated);
    }

    fn made(&mut self, Inst { op, args, outs, .. }: &Inst, followed: &[Value]) -> Value {
        use Binary::*;
        let (x, out) = (args[0], outs[0]);
        match *op {
            Op::Unary(Unary::Neg | Unary::Abs) | Op::StartSum { keys: 1.., .. } => self.of(x),
            Op::Binary(Add | Sub) => {
                let [a, b] = [x, args[1]].map(|x| self.of(x));
                self.binary(Add, a, b)
            }
            Op::Binary(times @ (Mul | Scale)) => {
                let [a, b] = [[x, args[1]], [args[1], x]].map(|[x, factor]| {
                    let (x, factor) = (self.as_factor(x), self.at_most(factor));
                    self.binary(times, x, factor)
                });
                self.binary(Max, a, b)
            }
            Op::Binary(Div) => {
                let (x, divisor) = (self.as_factor(x), self.abs(args[1]));
                self.binary(Div, x, divisor)
            }
            Op::Unary(Unary::Sqrt) => {
                let (terms, most) = (self.as_factor(x), self.at_most(x));
                let root = self.elementwise(op.clone(), &[most]);
                self.binary(Div, terms, root)
            }
            _ if is_curved(op) => {
                let (mut moved, error) = (args.clone(), self.error(x));
                moved[0] = self.binary(Add, x, error);
                let other = self.elementwise(op.clone(), &moved);
                let (change, rounding) = (self.apart(other, out), self.number(Gap::ROUNDING));
                let (terms, own) = (self.binary(Div, change, rounding), self.abs(out));
                self.binary(Max, terms, own)
            }
            Op::Binary(Min | Max) => {
                let [a, b] = [x, args[1]].map(|x| {
                    let (behind, error) = (self.apart(x, out), self.error(x));
                    let may_win = self.binary(Less, behind, error);
                    let (terms, zero) = (self.of(x), self.number(0.0));
                    self.select(may_win, terms, zero)
                });
                self.binary(Max, a, b)
            }
            Op::Reduce { kind: Reduction::Sum, .. } | Op::Cumsum { .. } => {
                let summands = self.as_summands(x);
                self.like(op.clone(), &[summands], out)
            }
            Op::Reduce { axis, .. } => {
                let (wins, all, zero) = (self.binary(Equal, x, out), self.of(x), self.number(0.0));
                let winners = self.select(wins, all, zero);
                self.like(Op::Reduce { kind: Reduction::Max, axis }, &[winners], out)
            }
            Op::StartSum { totals, .. } => self.totals(x, totals),
            Op::FinishSum { .. } => self.like(Op::Reshape, &[self.known[&x].0], out),
            _ => {
                let first = usize::from(*op == Op::Select);
                let mut args = args.clone();
                args[first..][..followed.len()].iter_mut().for_each(|arg| *arg = self.of(*arg));
                self.like(op.clone(), &args, out)
            }
        }
    }

    fn of(&mut self, x: Value) -> Value {
        match self.known.get(&x) {
            Some(&(magnitude, _)) => magnitude,
            None => self.abs(x),
        }
    }

    /// How far rounding may have moved a value.
    fn error(&mut self, x: Value) -> Value {
        let (terms, rounding) = (self.of(x), self.number(Gap::ROUNDING));
        self.binary(Binary::Mul, terms, rounding)
    }

    /// How large a value may be on other ranks.
    fn at_most(&mut self, x: Value) -> Value {
        let size = self.abs(x);
        if !self.of_totals.contains(&x) {
            return size;
        }
        let error = self.error(x);
        self.binary(Binary::Add, size, error)
    }

    fn apart(&mut self, a: Value, b: Value) -> Value {
        let difference = self.binary(Binary::Sub, a, b);
        self.abs(difference)
    }

    /// Cells that are exactly zero add nothing, though they are the difference of two fill values.
    fn as_summands(&mut self, x: Value) -> Value {
        let has_cells = self.tables[x].elements() > 1 && !self.of_numbers.contains(&x);
        if has_cells { self.without_zeros(x) } else { self.as_factor(x) }
    }

    /// The zeros of a mask such as `1 - gap` have no rounding, whatever they multiply.
    fn as_factor(&mut self, x: Value) -> Value {
        if self.exact.contains(&x) { self.without_zeros(x) } else { self.of(x) }
    }

    fn without_zeros(&mut self, x: Value) -> Value {
        let Some(&(all, _)) = self.known.get(&x) else { return self.abs(x) };
        let zero = self.number(0.0);
        let is_zero = self.binary(Binary::Equal, x, zero);
        self.select(is_zero, zero, all)
    }

    /// Of the sums of so many equal runs.
    fn totals(&mut self, x: Value, runs: usize) -> Value {
        let (summands, length) = (self.as_summands(x), self.tables[x].elements() / runs);
        let rows = self.emit(Op::Reshape, &[summands], Type::new(DType::Float, &[runs, length]));
        let sum = Op::Reduce { kind: Reduction::Sum, axis: 1 };
        self.emit(sum, &[rows], Type::new(DType::Float, &[runs, 1]))
    }

    fn abs(&mut self, mut x: Value) -> Value {
        if self.tables[x].dtype != DType::Float {
            x = self.like(Op::Unary(Unary::Cast), &[x], x);
        }
        self.like(Op::Unary(Unary::Abs), &[x], x)
    }

    fn number(&mut self, x: f64) -> Value {
        self.emit(Op::Const([x].into()), &[], Type::scalar(DType::Float))
    }

    fn binary(&mut self, f: Binary, a: Value, b: Value) -> Value {
        self.elementwise(Op::Binary(f), &[a, b])
    }

    fn select(&mut self, test: Value, a: Value, b: Value) -> Value {
        self.elementwise(Op::Select, &[test, a, b])
    }

    fn elementwise(&mut self, op: Op, args: &[Value]) -> Value {
        let types = crate::typing::output_types(&op, args, None, self.tables);
        self.emit(op, args, types.expect("the model has combined such shapes").remove(0))
    }

    /// Floats in the shape of another value.
    fn like(&mut self, op: Op, args: &[Value], other: Value) -> Value {
        self.emit(op, args, Type::new(DType::Float, &self.tables[other].shape))
    }

    fn emit(&mut self, op: Op, args: &[Value], ty: Type) -> Value {
        let out = self.tables.new_value(ty);
        self.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site: self.site });
        out
    }

    fn effect(&mut self, op: Op, x: Value) {
        self.insts.push(Inst { op, args: vec![x], outs: Vec::new(), site: self.site });
    }
}
