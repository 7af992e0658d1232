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
    let [wanted, in_misfit] = [true, false].map(|with_outputs| {
        let mut wanted = FxHashMap::default();
        find_wanted(main, tables, with_outputs, &mut wanted);
        wanted
    });
    let (known, of_totals, single, constants, insts, site) = Default::default();
    Writer { tables, wanted, in_misfit, known, of_totals, single, constants, insts, site }
        .block(main);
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

/// Whether it is a power or a logarithm, of which a drift is often given. These share one rule.
fn is_curved(op: &Op) -> bool {
    use Unary::*;
    matches!(op, Op::Binary(Binary::Pow) | Op::Unary(Cbrt | Expm1 | Log | Log1p))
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
fn find_wanted(
    block: &Block,
    tables: &Tables,
    with_outputs: bool,
    wanted: &mut FxHashMap<Value, u32>,
) {
    for inst in block.insts.iter().rev() {
        for nested in inst.op.blocks() {
            let mut places = running(inst, tables);
            places.retain(|&place| with_outputs || wanted.contains_key(&inst.outs[place]));
            let after = places.into_iter().map(|place| nested.results[1 + place]);
            wanted.extend(after.map(|after| (after, DEPTH)));
            if matches!(inst.op, Op::When { .. }) {
                for (out, &result) in inst.outs.iter().zip(&nested.results) {
                    let left = wanted.get(out).max(wanted.get(&result)).copied();
                    wanted.extend(left.map(|left| (result, left)));
                }
            }
        }
        inst.op.blocks().for_each(|nested| find_wanted(nested, tables, with_outputs, wanted));
        let (args, left) = match inst.op {
            Op::Record { .. } if !with_outputs => continue,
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
    /// Those that go into the misfit. None counts among `of_totals`, since one term's allowance
    /// excuses all the others.
    in_misfit: FxHashMap<Value, u32>,
    /// For each value in which terms may have cancelled, its magnitude, and how deep that goes.
    known: FxHashMap<Value, (Value, u32)>,
    /// Totals, which each division rounds in its own way, and what is made only of those and of single
    /// numbers. Only such a zero may be something else on other ranks. That of a mask such as `1 - gap`,
    /// or of two fill values that cancel, is zero on all.
    of_totals: FxHashSet<Value>,
    /// The values that hold one number, perhaps many times.
    single: FxHashSet<Value>,
    constants: FxHashSet<Value>,
    insts: Vec<Inst>,
    site: Site,
}

impl Writer<'_> {
    fn block(&mut self, block: &mut Block) {
        let outer = std::mem::take(&mut self.insts);
        self.note_handed_on(&block.params);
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
            self.note_totals(&inst);
            self.constants.extend(inst.outs.iter().filter(|_| matches!(inst.op, Op::Const(_))));
            self.follow(&inst);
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

    /// A number from a loop, a branch or a message may be a total.
    fn note_handed_on(&mut self, values: &[Value]) {
        let is_number = |x: &&Value| self.tables[**x] == Type::scalar(DType::Float);
        self.of_totals.extend(values.iter().filter(is_number));
    }

    fn note_totals(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let is_single = |x: &Value| self.tables[*x].elements() == 1 || self.single.contains(x);
        let has_cells = !args.iter().all(|x| is_single(x) || self.of_totals.contains(x));
        let has_total = args.iter().any(|x| self.of_totals.contains(x));
        match op {
            Op::Read { .. } => {}
            Op::Const(numbers) if numbers.len() > 1 => {}
            Op::Cumsum { .. } | Op::FinishSum { .. } | Op::Reduce { kind: Reduction::Sum, .. } => {
                self.of_totals.extend(outs)
            }
            _ if !op.is_pure() => self.note_handed_on(outs),
            _ if has_cells => {}
            _ if has_total => self.of_totals.extend(outs),
            _ => self.single.extend(outs),
        }
    }

    fn is_of_totals(&self, x: Value) -> bool {
        self.of_totals.contains(&x) && !self.in_misfit.contains_key(&x)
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
                let may_cancel = matches!(
                    inst.op,
                    Op::Binary(Binary::Add | Binary::Sub)
                        | Op::Update { add: true, .. }
                        | Op::Cumsum { .. }
                        | Op::StartSum { keys: 0, .. }
                        | Op::Reduce { kind: Reduction::Sum, .. }
                );
                let is_followed = !is_curved(&inst.op) || self.is_of_totals(out);
                if deepest.is_some() && is_followed || may_cancel && !args.is_empty() {
                    let magnitude = self.made(inst, args);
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
                let is_zero = self.is_zero(out);
                let [a, b] = [x, args[1]].map(|x| {
                    let (all, some) = (self.as_factor(x, out), self.as_summands(x));
                    self.select(is_zero, all, some)
                });
                self.binary(Add, a, b)
            }
            Op::Binary(times @ (Mul | Scale)) => {
                let [a, b] = [[x, args[1]], [args[1], x]].map(|[x, factor]| {
                    // Even a total may be a mask, and what it multiplies may be a fill value.
                    let may_mask = x != factor && !self.constants.contains(&factor);
                    let x = match may_mask && self.is_of_totals(out) {
                        true => self.without_zeros(x),
                        false => self.as_factor(x, out),
                    };
                    let factor = if may_mask { self.abs(factor) } else { self.at_most(factor) };
                    self.binary(times, x, factor)
                });
                self.binary(Max, a, b)
            }
            Op::Binary(Div) => {
                let (x, divisor) = (self.as_factor(x, out), self.abs(args[1]));
                self.binary(Div, x, divisor)
            }
            Op::Unary(Unary::Sqrt) => {
                let (terms, most) = (self.as_summands(x), self.at_most(x));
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
        if !self.is_of_totals(x) {
            return size;
        }
        let error = self.error(x);
        self.binary(Binary::Add, size, error)
    }

    fn apart(&mut self, a: Value, b: Value) -> Value {
        let difference = self.binary(Binary::Sub, a, b);
        self.abs(difference)
    }

    /// A mask's zeros are left out here if no later sum will do so.
    fn as_factor(&mut self, x: Value, product: Value) -> Value {
        if self.is_of_totals(product) { self.as_summands(x) } else { self.of(x) }
    }

    /// Cells that are exactly zero add nothing.
    fn as_summands(&mut self, x: Value) -> Value {
        if self.is_of_totals(x) { self.of(x) } else { self.without_zeros(x) }
    }

    fn without_zeros(&mut self, x: Value) -> Value {
        let Some(&(all, _)) = self.known.get(&x) else { return self.abs(x) };
        let (is_zero, zero) = (self.is_zero(x), self.number(0.0));
        self.select(is_zero, zero, all)
    }

    fn is_zero(&mut self, x: Value) -> Value {
        let zero = self.number(0.0);
        self.binary(Binary::Equal, x, zero)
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
