//! Finds the tests whose outcome decides whether a number passes a turn of its loop unchanged.
//!
//! Each test is supposed to hold in all cells, and then in none. What follows from that is traced
//! through selections and through arithmetic with 0 and 1, so `where(done, x, x - step)` and
//! `x - (1 - done) * step` are alike.

use ebbtide_ir::{Binary::*, Block, DType, Inst, Op, Tables, Unary::*, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default, PartialEq)]
enum Fact {
    Zero,
    One,
    /// The elements of a part of the state, as the turn found them.
    Old(Value),
    /// A message's, as a halo is.
    Received,
    #[default]
    Unknown,
}

/// A test, and its outcome.
type Outcome = (Value, bool);

#[derive(Clone, Default)]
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

/// Each part of a loop's state that some tests may leave unchanged, with those tests. `main` has the
/// constants.
pub fn skips(body: &Block, main: &Block, tables: &Tables) -> Vec<(Value, Vec<Value>)> {
    let mut turn = Turn { tables, facts: FxHashMap::default(), compared: FxHashMap::default() };
    main.visit(&mut |inst| match &inst.op {
        Op::Const(numbers) if **numbers == [0.0] => turn.set(inst.outs[0], Fact::Zero),
        Op::Const(numbers) if **numbers == [1.0] => turn.set(inst.outs[0], Fact::One),
        _ => {}
    });
    for &old in &body.params[1..] {
        match tables[old].dtype {
            DType::Float => turn.set(old, Fact::Old(old)),
            _ => turn.define(old, Facts::default()),
        }
    }
    turn.block(body);
    let skip = |(&old, new): (&Value, &Value)| {
        let given = turn.facts.get(new)?.given.iter();
        let tests = given.filter(|(_, fact)| **fact == Fact::Old(old)).map(|((test, _), _)| *test);
        Some((old, Vec::from_iter(tests))).filter(|(_, tests)| !tests.is_empty())
    };
    body.params.iter().zip(&body.results).skip(1).filter_map(skip).collect()
}

struct Turn<'a> {
    tables: &'a Tables,
    facts: FxHashMap<Value, Facts>,
    /// The two sides of each comparison of size.
    compared: FxHashMap<Value, [Value; 2]>,
}

impl Turn<'_> {
    fn set(&mut self, value: Value, always: Fact) {
        self.facts.insert(value, Facts { always, ..Facts::default() });
    }

    fn define(&mut self, value: Value, mut facts: Facts) {
        if self.tables[value].dtype == DType::Bool && facts.always == Fact::Unknown {
            facts.given.extend([((value, false), Fact::Zero), ((value, true), Fact::One)]);
        }
        self.facts.insert(value, facts);
    }

    fn block(&mut self, block: &Block) {
        for Inst { op, args, outs, .. } in &block.insts {
            match op {
                Op::Const(_) => {}
                Op::Wait(_) if self.tables[outs[0]].dtype == DType::Float => {
                    self.set(outs[0], Fact::Received);
                }
                Op::When { then, otherwise } => {
                    op.blocks().for_each(|branch| self.block(branch));
                    for (at, &out) in outs.iter().enumerate() {
                        let args = [args[0], then.results[at], otherwise.results[at]];
                        self.apply(&Op::Select, &args, out);
                    }
                }
                op if op.is_pure() => self.apply(op, args, outs[0]),
                _ => outs.iter().for_each(|&out| self.define(out, Facts::default())),
            }
        }
    }

    fn apply(&mut self, op: &Op, args: &[Value], out: Value) {
        match (op, args) {
            (Op::Binary(Less | LessEqual), &[a, b]) => _ = self.compared.insert(out, [a, b]),
            // That is a minimum or a maximum, which has no jump at which a solver could stop.
            (Op::Select, &[test, a, b])
                if self.compared.get(&test).is_some_and(|it| *it == [a, b] || *it == [b, a]) =>
            {
                return;
            }
            _ => {}
        }
        let unknown = Facts::default();
        let args = Vec::from_iter(args.iter().map(|arg| self.facts.get(arg).unwrap_or(&unknown)));
        let always = follows(op, &Vec::from_iter(args.iter().map(|arg| arg.always)));
        let outcomes = FxHashSet::from_iter(args.iter().flat_map(|arg| arg.given.keys().copied()));
        let after = |it| (it, follows(op, &Vec::from_iter(args.iter().map(|arg| arg.after(it)))));
        let given = outcomes.into_iter().map(after).filter(|&(_, fact)| fact != always).collect();
        self.define(out, Facts { always, given });
    }
}

fn follows(op: &Op, args: &[Fact]) -> Fact {
    use Fact::*;
    match (op, args) {
        (Op::Select, &[One, x, _] | &[Zero, _, x]) => x,
        (Op::Select, &[_, a, b]) if a == b => a,
        // A mask, as an exchange is on blocks.
        (Op::Select, &[_, old @ Old(_), Zero]) => old,
        (Op::Unary(Not), [Zero]) | (Op::Binary(Or), [One, _] | [_, One]) => One,
        (Op::Unary(Not), [One]) | (Op::Binary(Sub), [One, One]) => Zero,
        (Op::Binary(Mul | And), [Zero, _] | [_, Zero]) | (Op::Binary(Div), [Zero, _]) => Zero,
        (Op::Unary(Neg | Abs), [Zero]) | (Op::Tridiagonal { .. }, [.., Zero]) => Zero,
        (Op::Binary(Mul | And), &[One, x] | &[x, One]) | (Op::Binary(Div), &[x, One]) => x,
        (Op::Binary(Add | Or), &[Zero, x] | &[x, Zero]) | (Op::Binary(Sub), &[x, Zero]) => x,
        (Op::Unary(Cast) | Op::Broadcast | Op::Reshape | Op::Transpose { .. }, &[x]) => x,
        (Op::Window { .. } | Op::Slice(_) | Op::Gather { .. }, &[x, ..]) => x,
        (Op::Update { add, .. } | Op::Scatter { add, .. }, &[base, .., part])
            if part == Received && !add || part == if *add { Zero } else { base } =>
        {
            base
        }
        _ => Unknown,
    }
}
