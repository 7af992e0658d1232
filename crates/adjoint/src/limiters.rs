//! Gives a limiter such as `(r + |r|) / (1 + |r|)` its slopes where `r = a / b` is huge.
//!
//! The cotangents of its numerator and its divisor cancel there, and underflow. So in those cells both
//! are divided by `|r|`, and worked out from `b / a`.

use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Unary::*, *};
use rustc_hash::FxHashMap;

const HUGE: f64 = 1e80;
/// How many operations may lie between the two quotients.
const DEPTH: usize = 6;

/// `None` if the program has no such limiter.
pub fn rescaled(rank: &RankProgram) -> Option<RankProgram> {
    let (mut makers, mut limiters) = (Makers::default(), FxHashMap::default());
    rank.main.visit(&mut |inst| {
        if let (Op::Binary(Div), &[above, below]) = (&inst.op, &inst.args[..])
            && let Some(Some(ratio)) = ratio_in(&makers, below, DEPTH)
            && ratio_in(&makers, above, DEPTH) == Some(Some(ratio))
        {
            limiters.insert(inst.outs[0], ratio);
        }
        makers.extend(inst.outs.iter().map(|&out| (out, inst)));
    });
    (!limiters.is_empty()).then(|| {
        let RankProgram { mut tables, mut main } = rank.clone();
        let (insts, site) = Default::default();
        Rescaler { makers, limiters, tables: &mut tables, insts, site }.block(&mut main);
        RankProgram { tables, main }
    })
}

type Makers<'a> = FxHashMap<Value, &'a Inst>;

/// The positions of the arguments that a positive factor must scale, so as to scale the result.
fn scaled_args(makers: &Makers, Inst { op, args, .. }: &Inst) -> Option<&'static [usize]> {
    let is_constant =
        |at: usize| makers.get(&args[at]).is_some_and(|x| matches!(x.op, Op::Const(_)));
    Some(match op {
        Op::Const(_) => &[],
        Op::Unary(Neg | Abs) => &[0],
        Op::Binary(Mul | Div) if is_constant(1) => &[0],
        Op::Binary(Mul) if is_constant(0) => &[1],
        Op::Binary(Add | Sub | Min | Max) => &[0, 1],
        Op::Select => &[1, 2],
        _ => return None,
    })
}

/// The one quotient in which a value is linear, piece by piece. The inner `None` is a constant.
fn ratio_in(makers: &Makers, x: Value, depth: usize) -> Option<Option<Value>> {
    let inst = makers.get(&x)?;
    let Some(positions) = scaled_args(makers, inst) else {
        return (inst.op == Op::Binary(Div)).then_some(Some(x));
    };
    positions.iter().try_fold(None, |found: Option<Value>, &at| {
        let own = ratio_in(makers, inst.args[at], depth.checked_sub(1)?)?;
        found.zip(own).is_none_or(|(a, b)| a == b).then_some(found.or(own))
    })
}

struct Rescaler<'a> {
    makers: Makers<'a>,
    /// Each with its ratio.
    limiters: FxHashMap<Value, Value>,
    tables: &'a mut Tables,
    insts: Vec<Inst>,
    site: Site,
}

impl Rescaler<'_> {
    fn block(&mut self, block: &mut Block) {
        for mut inst in std::mem::take(&mut block.insts) {
            inst.op.blocks_mut().for_each(|nested| self.block(nested));
            if let Some(&ratio) = inst.outs.first().and_then(|out| self.limiters.get(out)) {
                self.site = inst.site;
                let (size, huge) = (self.unary(Abs, ratio), self.float(HUGE));
                let tests =
                    [self.binary(Less, huge, size), self.with_number(Less, size, f64::INFINITY)];
                let (is_huge, one) = (self.binary(And, tests[0], tests[1]), self.float(1.0));
                let [a, b] =
                    [0, 1].map(|at| self.select(is_huge, self.makers[&ratio].args[at], one));
                let inverse = self.binary(Div, b, a);
                let by = self.unary(Abs, inverse);
                let [above, below] = [0, 1].map(|at| self.scaled(inst.args[at], by));
                let ways = [self.binary(Div, above, below), self.apply(inst.op, &inst.args)];
                (inst.op, inst.args) = (Op::Select, vec![is_huge, ways[0], ways[1]]);
            }
            block.insts.append(&mut self.insts);
            block.insts.push(inst);
        }
    }

    fn scaled(&mut self, x: Value, by: Value) -> Value {
        let inst = self.makers[&x];
        match scaled_args(&self.makers, inst) {
            None => self.unary(Sign, x),
            Some([]) => self.binary(Mul, x, by),
            Some(positions) => {
                let mut args = inst.args.clone();
                positions.iter().for_each(|&at| args[at] = self.scaled(args[at], by));
                self.apply(inst.op.clone(), &args)
            }
        }
    }

    fn push(&mut self, op: Op, args: &[Value], stated: Option<&Type>) -> Value {
        let mut types = output_types(&op, args, stated, self.tables).expect("passes keep types");
        let out = self.tables.new_value(types.remove(0));
        self.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site: self.site });
        out
    }
}

impl Writer for Rescaler<'_> {
    fn apply(&mut self, op: Op, args: &[Value]) -> Value {
        self.push(op, args, None)
    }

    fn float(&mut self, x: f64) -> Value {
        self.push(Op::Const([x].into()), &[], Some(&Type::scalar(DType::Float)))
    }
}
