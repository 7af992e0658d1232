//! Writes instructions, sharing equal ones and hoisting out of loops what does not change in them.
//!
//! Forward and reverse code both pass through here. Nothing is reordered or folded, so no bit of a
//! forward value changes.

mod copy;
mod expression;
mod hoist;
mod light;
mod ops;
mod pinned;

pub use copy::Names;
pub use expression::Expression;
pub use hoist::{Hoisted, hoist};

use ebbtide_ir::{
    Binary, Block, DType, Inst, Op, Reduction, Site, Tables, Type, Unary, Value, output_types,
};
use light::Light;
use rustc_hash::{FxHashMap, FxHashSet};

/// How often a block runs, compared with the one around it.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Runs {
    #[default]
    AtMostOnce,
    AnyNumber,
    AtLeastOnce,
}

impl Runs {
    pub fn steps(steps: u64) -> Self {
        if steps == 0 { Self::AnyNumber } else { Self::AtLeastOnce }
    }
}

#[derive(Default)]
struct Scope {
    block: Block,
    runs: Runs,
    known: FxHashMap<Expression, Value>,
    /// The light values of outer scopes that have been computed again in this one.
    copies: FxHashMap<Value, Value>,
}

#[derive(Clone, Default)]
struct Facts {
    /// The position of the scope that defines the value.
    depth: usize,
    /// The one number that fills it.
    literal: Option<f64>,
    /// Whether it is made of finite constants and masks, by operations that keep it finite.
    is_finite: bool,
    /// Whether it is made of squares so that it is never negative, and is flat where it is zero.
    is_square: bool,
    light: Option<Box<Light>>,
}

pub struct Emitter {
    pub tables: Tables,
    /// The source position of the instructions that follow.
    pub site: Site,
    facts: Vec<Facts>,
    /// The open blocks, outermost first. The second is the time loop, if there is one.
    scopes: Vec<Scope>,
    /// The values of the program that is being copied which must stay in place.
    pinned: FxHashSet<Value>,
}

impl Emitter {
    /// It begins with none of the rank's values.
    pub fn new(Tables { sites, bounds, sections, .. }: &Tables) -> Self {
        let (sites, bounds, sections) = (sites.clone(), bounds.clone(), sections.clone());
        let tables = Tables { types: Vec::new(), sites, bounds, sections };
        let (site, facts, scopes, pinned) = Default::default();
        Self { tables, site, facts, scopes, pinned }
    }

    pub fn literal(&self, value: Value) -> Option<f64> {
        self.facts(value).literal
    }

    pub fn is_finite(&self, value: Value) -> bool {
        self.tables[value].dtype != DType::Float || self.facts(value).is_finite
    }

    pub fn is_square(&self, value: Value) -> bool {
        self.facts(value).is_square
    }

    pub fn open(&mut self, runs: Runs) {
        self.scopes.push(Scope { runs, ..Scope::default() });
    }

    pub fn param(&mut self, ty: Type) -> Value {
        let param = self.value(ty);
        self.block().params.push(param);
        param
    }

    pub fn close(&mut self, results: Vec<Value>) -> Block {
        Block { results, ..self.scopes.pop().expect("a block is open").block }
    }

    /// A value of the innermost block, or a fixed one if none is open, for the caller to define.
    pub fn value(&mut self, ty: Type) -> Value {
        self.value_at(self.scopes.len().saturating_sub(1), ty)
    }

    /// Writes an instruction where it stands: one with effects, nested blocks or several outputs.
    pub fn push(&mut self, op: Op, mut args: Vec<Value>, stated: Option<&Type>) -> Vec<Value> {
        let types = output_types(&op, &args, stated, &self.tables).expect("passes keep types");
        self.freshen(&op, &mut args, self.scopes.len() - 1);
        let outs: Vec<_> = types.into_iter().map(|ty| self.value(ty)).collect();
        let inst = Inst { op, args, outs: outs.clone(), site: self.site };
        self.block().insts.push(inst);
        outs
    }

    pub fn constant(&mut self, dtype: DType, x: f64) -> Value {
        self.expression(Op::Const([x].into()), Vec::new(), Type::scalar(dtype))
    }

    /// Writes an instruction with one output and no effects, unless an equal one is at hand.
    pub fn expression(&mut self, op: Op, args: Vec<Value>, ty: Type) -> Value {
        if let Op::Const(numbers) = &op
            && numbers.len() == 1
            && !ty.shape.is_empty()
        {
            // Kernels take the number as a literal, and no memory is filled with it.
            let number = self.constant(ty.dtype, numbers[0]);
            return self.expression(Op::Broadcast, vec![number], ty);
        }
        let expression = Expression { op, args, ty };
        let floor = expression.args.iter().map(|&arg| self.facts(arg).depth).max();
        let floor = floor.unwrap_or(usize::from(expression.op == Op::Step));
        if let Some(&value) = self.scopes[floor..].iter().find_map(|s| s.known.get(&expression)) {
            return value;
        }
        let depth = self.home(&expression, floor);
        let value = self.write(expression.clone(), depth);
        self.facts[value.0 as usize].light = self.lightness(&expression);
        self.scopes[depth].known.insert(expression, value);
        value
    }

    /// The scope for an expression whose arguments exist from `floor` inwards.
    fn home(&self, expression: &Expression, mut floor: usize) -> usize {
        if matches!(expression.op, Op::Const(_)) {
            return 0;
        }
        if expression.can_fail() {
            let guarded = self.scopes.iter().rposition(|scope| scope.runs != Runs::AtLeastOnce);
            floor = floor.max(guarded.unwrap_or(0));
        }
        self.outside_loop(floor).unwrap_or(self.scopes.len() - 1)
    }

    /// The first scope from `depth` inwards that has a loop open directly inside it.
    fn outside_loop(&self, depth: usize) -> Option<usize> {
        (depth..self.scopes.len() - 1).find(|&d| self.scopes[d + 1].runs != Runs::AtMostOnce)
    }

    fn write(&mut self, Expression { op, mut args, ty }: Expression, depth: usize) -> Value {
        let literal = match &op {
            Op::Const(numbers) if numbers.len() == 1 => Some(numbers[0]),
            Op::Broadcast | Op::Reshape => self.literal(args[0]),
            _ => None,
        };
        let is_finite = match &op {
            Op::Const(numbers) => numbers.iter().all(|x| x.is_finite()),
            Op::Binary(Binary::Div) if self.literal(args[1]).is_none_or(|x| x == 0.0) => false,
            Op::Binary(Binary::Pow) | Op::Read { .. } | Op::Tridiagonal { .. } => false,
            Op::Unary(Unary::Exp | Unary::Expm1 | Unary::Log | Unary::Log1p) => false,
            _ => args.iter().all(|&arg| self.is_finite(arg)),
        };
        let is_square = self.makes_square(&op, &args);
        self.freshen(&op, &mut args, depth);
        let value = self.value_at(depth, ty);
        self.facts[value.0 as usize].is_finite = is_finite;
        self.facts[value.0 as usize].literal = literal;
        self.facts[value.0 as usize].is_square = is_square;
        self.scopes[depth].block.insts.push(Inst { op, args, outs: vec![value], site: self.site });
        value
    }

    fn makes_square(&self, op: &Op, args: &[Value]) -> bool {
        let all = |args: &[Value]| args.iter().all(|&arg| self.is_square(arg));
        match op {
            Op::Const(numbers) => numbers.iter().all(|&x| x >= 0.0),
            Op::Unary(Unary::Abs) => true,
            Op::Binary(Binary::Mul) => args[0] == args[1] || all(args),
            Op::Binary(Binary::Pow) => {
                self.literal(args[1]).is_some_and(|x| x > 0.0 && x % 2.0 == 0.0)
            }
            Op::Binary(Binary::Div) => {
                all(&args[..1]) && self.literal(args[1]).is_some_and(|x| x > 0.0)
            }
            Op::Select => all(&args[1..]),
            Op::Binary(Binary::Add) | Op::Reduce { kind: Reduction::Sum, .. } => all(args),
            Op::Broadcast | Op::Reshape | Op::Transpose { .. } => all(args),
            Op::Window { .. } | Op::Slice(_) | Op::Update { .. } => all(args),
            ebbtide_ir::frame_ops!() => all(&args[..1]),
            _ => false,
        }
    }

    fn value_at(&mut self, depth: usize, ty: Type) -> Value {
        self.facts.push(Facts { depth, ..Facts::default() });
        self.tables.new_value(ty)
    }

    fn facts(&self, value: Value) -> &Facts {
        &self.facts[value.0 as usize]
    }

    fn block(&mut self) -> &mut Block {
        &mut self.scopes.last_mut().expect("a block is open").block
    }
}
