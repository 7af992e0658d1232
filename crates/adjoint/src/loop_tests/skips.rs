//! Finds the tests whose outcome decides whether a number passes a turn of its loop unchanged.
//!
//! Each test is supposed to hold in all cells, and then in none. What follows from that is traced
//! through selections and through arithmetic with 0 and 1, so `where(done, x, x - step)` and
//! `x - (1 - done) * step` are alike. A floor or a mask after that changes nothing.

use ebbtide_ir::{Binary::*, Block, DType, Inst, Op, Slopes, Tables, Unary::*, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq)]
enum Fact {
    Zero,
    One,
    /// It has no derivative.
    Fixed,
    /// A message's, as a halo is.
    Received,
    /// The elements of a part of the state, as the turn found them.
    Old(Value),
    /// Its slopes all come from the state.
    Own,
    /// It has a slope from outside the loop.
    Fed,
}

/// A test, and its outcome.
type Outcome = (Value, bool);

#[derive(Clone)]
struct Facts {
    always: Fact,
    /// Those that differ from `always`.
    given: BTreeMap<Outcome, Fact>,
}

impl Facts {
    fn after(&self, outcome: Outcome) -> Fact {
        *self.given.get(&outcome).unwrap_or(&self.always)
    }
}

pub struct Turn<'a> {
    tables: &'a Tables,
    varies: &'a dyn Fn(Value) -> bool,
    makers: FxHashMap<Value, &'a Inst>,
    facts: FxHashMap<Value, Facts>,
}

impl<'a> Turn<'a> {
    /// That of a loop somewhere in `main`.
    pub fn new(
        body: &Block,
        (main, tables): (&'a Block, &'a Tables),
        varies: &'a dyn Fn(Value) -> bool,
    ) -> Self {
        let mut makers = FxHashMap::default();
        main.visit(&mut |inst| makers.extend(inst.op.is_pure().then(|| (inst.outs[0], inst))));
        let mut turn = Self { tables, varies, makers, facts: FxHashMap::default() };
        for &old in &body.params[1..] {
            let always =
                if tables[old].dtype == DType::Float { Fact::Old(old) } else { Fact::Fixed };
            turn.define(old, Facts { always, given: BTreeMap::new() });
        }
        turn.block(body);
        turn
    }

    /// The tests that can leave `new` as `old` was.
    pub fn skips(&self, old: Value, new: Value) -> Vec<Value> {
        let given = self.of(new).given.into_iter();
        given.filter(|&(_, fact)| fact == Fact::Old(old)).map(|((test, _), _)| test).collect()
    }

    /// Whether a value has a slope from outside the loop, within one turn.
    pub fn is_fed(&self, value: Value) -> bool {
        self.of(value).always == Fact::Fed
    }

    fn of(&self, value: Value) -> Facts {
        let always = match self.makers.get(&value).map(|inst| &inst.op) {
            Some(Op::Const(numbers)) if **numbers == [0.0] => Fact::Zero,
            Some(Op::Const(numbers)) if **numbers == [1.0] => Fact::One,
            _ if (self.varies)(value) => Fact::Fed,
            _ => Fact::Fixed,
        };
        self.facts.get(&value).cloned().unwrap_or(Facts { always, given: BTreeMap::new() })
    }

    fn define(&mut self, value: Value, mut facts: Facts) {
        if self.tables[value].dtype == DType::Bool && facts.always == Fact::Fixed {
            facts.given.extend([((value, false), Fact::Zero), ((value, true), Fact::One)]);
        }
        self.facts.insert(value, facts);
    }

    fn pass(&mut self, to: &[Value], from: &[Value]) {
        to.iter().zip(from).for_each(|(&to, &from)| self.define(to, self.of(from)));
    }

    fn block(&mut self, block: &Block) {
        for Inst { op, args, outs, .. } in &block.insts {
            match op {
                Op::Const(_) => {}
                Op::Wait(_) if self.tables[outs[0]].dtype == DType::Float => {
                    self.define(outs[0], Facts { always: Fact::Received, given: BTreeMap::new() });
                }
                Op::When { then, otherwise } => {
                    op.blocks().for_each(|branch| self.block(branch));
                    for (at, &out) in outs.iter().enumerate() {
                        let args = [args[0], then.results[at], otherwise.results[at]];
                        self.apply(&Op::Select, &args, out);
                    }
                }
                Op::Repeat { body, slopes: Slopes::Unstated, .. } => {
                    self.pass(&body.params[1..], &args[1..]);
                    self.block(body);
                    self.pass(outs, &body.results[1..]);
                }
                op if op.is_pure() => self.apply(op, args, outs[0]),
                _ => self.pass(outs, outs),
            }
        }
    }

    fn apply(&mut self, op: &Op, args: &[Value], out: Value) {
        // That has no jump at which a solver could stop.
        let (op, args) = match args {
            &[test, a, b] if *op == Op::Select && self.is_extreme(test, [a, b]) => {
                (&Op::Binary(Max), &args[1..])
            }
            _ => (op, args),
        };
        let (args, varies) = (Vec::from_iter(args.iter().map(|&x| self.of(x))), (self.varies)(out));
        let fact = |known: &[Fact]| match follows(op, known).unwrap_or_else(|| mixture(known)) {
            Fact::Own | Fact::Fed if !varies => Fact::Fixed,
            fact => fact,
        };
        let always = fact(&Vec::from_iter(args.iter().map(|arg| arg.always)));
        let outcomes = FxHashSet::from_iter(args.iter().flat_map(|arg| arg.given.keys().copied()));
        let after = |outcome| {
            let known = Vec::from_iter(args.iter().map(|arg| arg.after(outcome)));
            let is_open = match op {
                // A second test may choose the side that the first has skipped, or skip other rows.
                Op::Select => known[0] == Fact::Fixed,
                Op::Update { add, .. } => !add,
                // A floor seldom binds at an answer, and a step's bounds lie round zero.
                op => matches!(op, Op::Binary(Min | Max)),
            };
            let mut sides = args.iter().filter_map(|arg| arg.given.get(&outcome).copied());
            let is_skipped = |it: &Fact| {
                matches!(it, Fact::Old(_)) || *it == Fact::Zero && matches!(op, Op::Binary(_))
            };
            let skipped = match known[..] {
                // The change that a skipped turn proposes.
                [Fact::Old(a), Fact::Old(b)] if *op == Op::Binary(Sub) && a == b => {
                    Some(Fact::Zero)
                }
                _ => sides.find(|it| is_open && is_skipped(it)),
            };
            (outcome, skipped.unwrap_or_else(|| fact(&known)))
        };
        let given = outcomes.into_iter().map(after).filter(|&(_, fact)| fact != always).collect();
        self.define(out, Facts { always, given });
    }

    /// Whether a selection is between the two sides of its own comparison.
    fn is_extreme(&self, test: Value, [a, b]: [Value; 2]) -> bool {
        /// How far back two expressions are compared.
        const DEPTH: usize = 6;
        self.makers.get(&test).is_some_and(|Inst { op, args, .. }| {
            let are = |sides: [Value; 2]| (0..2).all(|i| self.is_same(args[i], sides[i], DEPTH));
            matches!(op, Op::Binary(Less | LessEqual)) && (are([a, b]) || are([b, a]))
        })
    }

    fn is_same(&self, a: Value, b: Value, depth: usize) -> bool {
        let makers = self.makers.get(&a).zip(self.makers.get(&b)).filter(|_| depth > 0);
        a == b
            || makers.is_some_and(|(a, b)| {
                let mut args = a.args.iter().zip(&b.args);
                a.op == b.op && args.all(|(&a, &b)| self.is_same(a, b, depth - 1))
            })
    }
}

/// What an operation gives exactly, if its arguments tell.
fn follows(op: &Op, args: &[Fact]) -> Option<Fact> {
    use Fact::*;
    Some(match (op, args) {
        (Op::Select, &[One, x, _] | &[Zero, _, x]) => x,
        (Op::Select, &[_, a, b]) if a == b => a,
        // A mask, as an exchange is on blocks.
        (Op::Select, &[_, old @ Old(_), Zero]) => old,
        (Op::Unary(Not | Exp), [Zero]) | (Op::Binary(Or), [One, _] | [_, One]) => One,
        (Op::Unary(Not), [One]) | (Op::Binary(Sub), [One, One]) => Zero,
        (Op::Binary(Mul | And), [Zero, _] | [_, Zero]) | (Op::Binary(Div), [Zero, _]) => Zero,
        (Op::Unary(Neg | Abs) | Op::Reduce { .. }, [Zero]) => Zero,
        (Op::Tridiagonal { .. }, [.., Zero]) => Zero,
        (Op::Binary(Mul | And), &[One, x] | &[x, One]) | (Op::Binary(Div), &[x, One]) => x,
        (Op::Binary(Add | Or), &[Zero, x] | &[x, Zero]) | (Op::Binary(Sub), &[x, Zero]) => x,
        (Op::Unary(Cast) | Op::Broadcast | Op::Reshape | Op::Transpose { .. }, &[x]) => x,
        (Op::Window { .. } | Op::Slice(_) | Op::Gather { .. }, &[x, ..]) => x,
        (Op::Update { add, .. } | Op::Scatter { add, .. }, &[base, .., part])
            if part == Received && !add || part == if *add { Zero } else { base } =>
        {
            base
        }
        _ => return None,
    })
}

/// Where the slopes of any function of these come from.
fn mixture(args: &[Fact]) -> Fact {
    use Fact::*;
    args.iter().fold(Fixed, |all, &next| match (all, next) {
        (Fed, _) | (_, Fed | Received) => Fed,
        (_, Old(_) | Own) => Own,
        _ => all,
    })
}
