//! Counts the points where a slope is infinite though the value is finite, as for `sqrt` at 0.
//!
//! There a convention decides the derivative, unless the job fails, and users are told.

use super::Reverser;
use crate::powers::AS_POWER;
use crate::signs::Signs;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{
    Binary, Block, DType, Inst, Op, Phase, Reduction, Unary, Value, impure_ops, stack_ops,
};
use rustc_hash::FxHashMap;
use {Binary::*, Unary::*};

/// How many operations on a `where` is looked for.
const MASK_DEPTH: usize = 64;

/// How many operations of a later phase are repeated to find a mask.
const STEADY_DEPTH: usize = 8;

/// How many products back a factor's zeros are looked for.
const FACTOR_DEPTH: usize = 4;

/// A phase that has been reversed already, where a fixed value may yet be masked.
pub struct Later {
    position: usize,
    body: Block,
    /// What enters a loop's state, and so goes out of sight.
    into_state: Vec<Value>,
    from_state: Vec<Value>,
}

impl Later {
    pub fn new(position: usize, phase: &Phase, body: Block) -> Self {
        let (into_state, from_state) = match phase.steps {
            Some(_) => (
                [&phase.initial[..], &body.results].concat(),
                [&body.params[..], &phase.finals].concat(),
            ),
            None => Default::default(),
        };
        Self { position, body, into_state, from_state }
    }
}

/// An instruction and its phase. `None` is a use that cannot be followed.
type User<'a> = Option<(&'a Inst, usize)>;

/// What is known about one block.
pub struct Kinks<'a> {
    block: &'a Block,
    phase: usize,
    later: &'a [Later],
    /// Each value's users, once they are needed.
    users: FxHashMap<Value, Vec<User<'a>>>,
    /// How later phases make their values. `None` is from their state.
    makers: FxHashMap<Value, Option<&'a Inst>>,
    masks: FxHashMap<(Value, Discards), Mask>,
}

/// What counts as throwing a cell away.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Discards {
    /// A `where` or a trim.
    Selections,
    /// Also an extreme that strictly passes it over, and a factor of zero that does not move.
    All,
}

/// The cells of a value that nothing throws away. `None` is all of them.
type Mask = Option<Value>;

impl<'a> Kinks<'a> {
    pub fn new(block: &'a Block, phase: usize, later: &'a [Later]) -> Self {
        let (users, makers, masks) = Default::default();
        Self { block, phase, later, users, makers, masks }
    }

    fn users(&mut self, value: Value) -> Vec<User<'a>> {
        if self.users.is_empty() {
            let results = if self.later.is_empty() { &self.block.results[..] } else { &[] };
            self.add_users(self.block, self.phase, results);
            for Later { position, body, into_state, from_state } in self.later {
                self.add_users(body, *position, into_state);
                self.makers.extend(from_state.iter().map(|&state| (state, None)));
                for inst in &body.insts {
                    self.makers.extend(inst.outs.iter().map(|&out| (out, Some(inst))));
                }
            }
        }
        self.users.get(&value).cloned().unwrap_or_default()
    }

    fn add_users(&mut self, block: &'a Block, phase: usize, out_of_sight: &[Value]) {
        let uses = block.insts.iter().flat_map(|i| i.uses().map(move |v| (v, Some((i, phase)))));
        for (value, user) in uses.chain(out_of_sight.iter().map(|&value| (value, None))) {
            self.users.entry(value).or_default().push(user);
        }
    }
}

/// The positions of the arguments that are all zero at an operation's kinks, if it can have any.
fn singular_args(op: &Op) -> &'static [usize] {
    match op {
        Op::Unary(Sqrt | Cbrt) | Op::Binary(Pow) => &[0],
        Op::Binary(Atan2) => &[0, 1],
        Op::Unary(Cast | Neg | Abs | Sign | Floor | Ceil | Trunc | Round | Not) => &[],
        Op::Unary(Exp | Expm1 | Log | Log1p | Sin | Cos | Tanh | Atan) => &[],
        Op::Unary(Erf | Erfc | Logistic) => &[],
        Op::Binary(Add | Sub | Mul | Div | Scale | Min | Max | Mod) => &[],
        Op::Binary(Less | LessEqual | Equal | NotEqual | And | Or) => &[],
        Op::Const(_) | Op::Select | Op::Broadcast | Op::Reshape | Op::Transpose { .. } => &[],
        Op::Window { .. } | Op::Slice(_) | Op::Update { .. } | Op::Gather { .. } => &[],
        Op::Scatter { .. } | Op::Reduce { .. } | Op::Cumsum { .. } => &[],
        Op::Tridiagonal { .. } | Op::MulAdd { .. } | Op::StopGradient | Op::Fused(_) => &[],
        stack_ops!() | ebbtide_ir::frame_ops!() | impure_ops!() => &[],
    }
}

impl<'a> Reverser<'a> {
    pub fn count_kinks(&mut self, inst: &Inst, kinks: &mut Kinks<'a>) {
        let zeros = Vec::from_iter(singular_args(&inst.op).iter().map(|&at| inst.args[at]));
        if zeros.is_empty() || (inst.op == Op::Binary(Pow) && !self.activity.value(zeros[0])) {
            return;
        }
        let y = inst.outs[0];
        if !self.has_cotangent(y) || zeros.iter().any(|&x| self.is_positive(x)) {
            return;
        }
        let mut conditions = Vec::new();
        if inst.op == Op::Binary(Pow) {
            if self.e.literal(inst.args[1]).is_some_and(|power| power <= 0.0 || power >= 1.0) {
                return;
            }
            let (zero, power) = (self.e.float(0.0), self.primal.of(inst.args[1]));
            conditions.push(self.e.binary(Less, zero, power));
            conditions.push(self.e.with_number(Less, power, 1.0));
        }
        for &x in &zeros {
            conditions.push(self.e.with_number(Equal, self.primal.of(x), 0.0));
        }
        if let [x] = *zeros {
            let used = self.mask(y, Discards::All, kinks, MASK_DEPTH);
            let used = used.into_iter().chain(self.asked_cells(y));
            let used = used.reduce(|a, b| self.e.binary(And, a, b));
            self.meet_zero(x, y, &conditions, used);
            conditions.extend(self.varying_cells(x));
        }
        self.count_unless_masked(y, conditions, kinks);
    }

    pub fn count_unless_masked(&mut self, y: Value, tests: Vec<Value>, kinks: &mut Kinks<'a>) {
        let points = self.unless_masked(y, tests, kinks);
        self.e.push(Op::CountKinks, vec![points], None);
    }

    /// The cells that pass all the tests, and in which `y` is not thrown away.
    pub fn unless_masked(
        &mut self,
        y: Value,
        mut tests: Vec<Value>,
        kinks: &mut Kinks<'a>,
    ) -> Value {
        tests.extend(self.mask(y, Discards::Selections, kinks, MASK_DEPTH));
        tests.extend(self.counted_cells(y));
        tests.into_iter().reduce(|a, b| self.e.binary(And, a, b)).expect("there is a test")
    }

    /// Leaves out the cells that `where` or `maximum` filled with something inactive.
    fn varying_cells(&mut self, x: Value) -> Mask {
        let Inst { op, args, .. } = self.definitions.get(&x)?;
        let primal = self.primal.all(args);
        match (op, &args.iter().map(|&arg| self.activity.value(arg)).collect::<Vec<_>>()[..]) {
            (Op::Select, [_, true, false]) => Some(primal[0]),
            (Op::Select, [_, false, true]) => Some(self.e.unary(Not, primal[0])),
            (Op::Binary(Max), [true, false]) => {
                Some(self.e.binary(LessEqual, primal[1], primal[0]))
            }
            (Op::Binary(Max), [false, true]) => {
                Some(self.e.binary(LessEqual, primal[0], primal[1]))
            }
            _ => None,
        }
    }

    /// The result broadcasts to the value.
    fn mask(&mut self, value: Value, by: Discards, kinks: &mut Kinks<'a>, depth: usize) -> Mask {
        if let Some(&known) = kinks.masks.get(&(value, by)) {
            return known;
        }
        let (mut mask, mut discards) = (None, false);
        for user in kinks.users(value) {
            let used = match user {
                Some((inst, phase)) if !self.activity.inst(inst, phase) => continue,
                Some((inst, _)) if depth > 0 => self.used_by(inst, value, by, kinks, depth - 1),
                _ => None,
            };
            discards |= used.is_some();
            let share = user.and_then(|(inst, _)| self.share_of(inst, value));
            let used = used.into_iter().chain(share).reduce(|a, b| self.e.binary(And, a, b));
            mask = used.map(|used| mask.map_or(used, |mask| self.e.binary(Or, mask, used)));
            if mask.is_none() {
                break;
            }
        }
        let mask = mask.filter(|_| discards);
        kinks.masks.insert((value, by), mask);
        mask
    }

    fn used_by(
        &mut self,
        user: &Inst,
        value: Value,
        by: Discards,
        kinks: &mut Kinks<'a>,
        depth: usize,
    ) -> Mask {
        let Inst { op, args, outs, .. } = user;
        let site = &self.e.tables.sites[user.site.line as usize];
        let is_marked = site.contains(ebbtide_ir::AS_OWN_KINKS) || site.ends_with(AS_POWER);
        let condition = (*op == Op::Select && (args[1] != args[2] || is_marked)).then(|| args[0]);
        let condition = condition.and_then(|x| self.at_hand(x, kinks, STEADY_DEPTH));
        let counted = (by == Discards::All).then(|| self.counted(user, value, kinks)).flatten();
        let mut beyond = |this: &mut Self| {
            let masks = this.mask(outs[0], by, kinks, depth).into_iter().chain(counted);
            masks.reduce(|a, b| this.e.binary(And, a, b))
        };
        let shape = self.e.shape(value);
        let used = match op {
            Op::Select if let Some(condition) = condition => {
                let chosen =
                    if value == args[1] { condition } else { self.e.unary(Not, condition) };
                beyond(self).map_or(chosen, |mask| self.e.binary(And, mask, chosen))
            }
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast => beyond(self)?,
            Op::Reduce { .. } => return beyond(self),
            Op::Window { offset } if self.e.tables[outs[0]].elements() < shape.iter().product() => {
                let mask = beyond(self).unwrap_or(self.e.constant(DType::Bool, 1.0));
                let mask = self.e.broadcast(mask, &self.e.shape(outs[0]));
                return Some(self.e.window(mask, super::recover::opposite(offset), &shape));
            }
            Op::Window { offset } => {
                let mask = beyond(self)?;
                let mask = self.e.broadcast(mask, &self.e.shape(outs[0]));
                let mask = self.leaving(mask, outs[0], value);
                return Some(self.e.window(mask, super::recover::opposite(offset), &shape));
            }
            Op::Reshape => {
                let mask = beyond(self)?;
                let mask = self.e.broadcast(mask, &self.e.shape(outs[0]));
                return Some(self.e.shaped(Op::Reshape, mask, &shape));
            }
            // These put an edge's data on a block's frame, and copy the laps of a periodic axis.
            Op::Spread { cells } | Op::Sample { cells } if args.len() == 1 => {
                let (mask, cells) = (beyond(self)?, cells.clone());
                let mask = self.e.broadcast(mask, &self.e.shape(outs[0]));
                let mask = self.leaving(mask, outs[0], value);
                let is_spread = matches!(op, Op::Spread { .. });
                let back = if is_spread { Op::Sample { cells } } else { Op::Spread { cells } };
                let ones = self.e.cast(mask, DType::Float);
                let counts = self.e.shaped(back, ones, &shape);
                return Some(self.e.with_number(NotEqual, counts, 0.0));
            }
            Op::Slice(region) => {
                let mask = beyond(self).unwrap_or(self.e.constant(DType::Bool, 1.0));
                let mask = self.e.broadcast(mask, &self.e.shape(outs[0]));
                let none = self.e.full(self.e.tables[value].with_dtype(DType::Bool), 0.0);
                let put = Op::Update { region: region.clone(), add: false };
                return Some(self.e.apply(put, &[none, mask]));
            }
            &Op::Tridiagonal { axis, .. } | &Op::Cumsum { axis, .. } => {
                let mask = beyond(self)?;
                let mask = self.e.broadcast(mask, &self.e.shape(outs[0]));
                self.e.reduce(Reduction::Max, mask, axis)
            }
            _ => return None,
        };
        if self.e.shape(outs[0]) == shape {
            return Some(used);
        }
        let used = self.leaving(used, outs[0], value);
        let used = self.e.broadcast(used, &self.e.shape(outs[0]));
        Some(self.e.unbroadcast(Reduction::Max, used, &shape))
    }

    /// The cells in which an extreme or a product does not hide a small change of its argument.
    fn counted(
        &mut self,
        Inst { op, args, outs, .. }: &Inst,
        value: Value,
        kinks: &Kinks<'a>,
    ) -> Mask {
        let other = args.iter().copied().find(|&arg| arg != value);
        let (is_max, other) = match op {
            Op::Binary(Mul) => {
                let is_still = self.still_zeros(other?, kinks, FACTOR_DEPTH)?;
                return Some(self.e.unary(Not, is_still));
            }
            Op::Binary(f @ (Min | Max)) => (*f == Max, other?),
            Op::Reduce { kind: kind @ (Reduction::Min | Reduction::Max), .. } => {
                (*kind == Reduction::Max, outs[0])
            }
            _ => return None,
        };
        let [own, other] = [value, other].map(|x| self.at_hand(x, kinks, STEADY_DEPTH));
        let [lesser, greater] = if is_max { [own?, other?] } else { [other?, own?] };
        let loses = self.e.binary(Less, lesser, greater);
        Some(self.e.unary(Not, loses))
    }

    /// The cells of a factor that are zero, and stay so as the inputs change. `None` is none of them.
    fn still_zeros(&mut self, x: Value, kinks: &Kinks<'a>, depth: usize) -> Option<Value> {
        if self.e.literal(x).is_some_and(|number| number != 0.0) {
            return None;
        } else if !self.activity.varies(x) {
            let mut sides = Vec::new();
            self.tested_sides(x, FACTOR_DEPTH, &mut sides);
            let x = self.at_hand(x, kinks, STEADY_DEPTH)?;
            let mut zeros = self.e.with_number(Equal, x, 0.0);
            // A test that is at its tie changes with the least move.
            for (a, b) in sides {
                let b =
                    b.map_or(Some(self.e.float(0.0)), |b| self.at_hand(b, kinks, STEADY_DEPTH))?;
                let a = self.at_hand(a, kinks, STEADY_DEPTH)?;
                let differs = self.e.binary(NotEqual, a, b);
                zeros = self.e.binary(And, zeros, differs);
            }
            return Some(zeros);
        }
        let Inst { op, args, .. } = self.definitions.get(&x).filter(|_| depth > 0)?;
        let factors = match op {
            Op::Binary(Mul) => &args[..],
            Op::Binary(Div) | Op::Unary(Neg) => &args[..1],
            _ => return None,
        };
        let zeros = factors.iter().filter_map(|&x| self.still_zeros(x, kinks, depth - 1));
        Vec::from_iter(zeros).into_iter().reduce(|a, b| self.e.binary(Or, a, b))
    }

    /// The two sides of each moving test that a mask is made from, cell by cell. A sign's second is zero.
    fn tested_sides(&self, mask: Value, depth: usize, sides: &mut Vec<(Value, Option<Value>)>) {
        let definition = self.definitions.get(&mask).filter(|_| depth > 0);
        let Some(Inst { op: op @ (Op::Unary(_) | Op::Binary(_) | Op::Select), args, .. }) =
            definition
        else {
            return;
        };
        match op {
            Op::Unary(Sign) | Op::Binary(Less | LessEqual | Equal | NotEqual)
                if args.iter().any(|&x| self.activity.varies(x)) =>
            {
                sides.push((args[0], args.get(1).copied()));
            }
            _ => args.iter().for_each(|&x| self.tested_sides(x, depth - 1, sides)),
        }
    }

    /// A value of this phase or an earlier one, or one of a later phase that follows from those.
    fn at_hand(&mut self, value: Value, kinks: &Kinks<'a>, depth: usize) -> Option<Value> {
        let Some(&maker) = kinks.makers.get(&value) else { return Some(self.primal.of(value)) };
        let is_steady = |op: &Op| op.is_pure() || matches!(op, Op::Read { .. });
        let Inst { op, args, .. } = maker.filter(|inst| depth > 0 && is_steady(&inst.op))?;
        let args = args.iter().map(|&arg| self.at_hand(arg, kinks, depth - 1));
        let args = args.collect::<Option<_>>()?;
        Some(self.e.expression(op.clone(), args, self.e.tables[value].clone()))
    }

    pub fn is_positive(&self, value: Value) -> bool {
        let may_make_zero = &|inst: &Inst| self.may_make_zero(inst);
        Signs { literal: &|x| self.e.literal(x), definitions: &self.definitions, may_make_zero }
            .is_positive(value)
    }
}
