//! Gives a limiter such as `(r + |r|) / (1 + |r|)` its slopes where `r = a / b` is huge.
//!
//! The cotangents of its numerator and its divisor cancel there, and underflow. So in those cells both
//! are divided by `|r|`, and worked out from `b / a`.

use crate::splice::Splice;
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
        Rescaler { makers, limiters, w: Splice::new(&mut tables) }.block(&mut main);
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
    w: Splice<'a>,
}

impl Rescaler<'_> {
    fn block(&mut self, block: &mut Block) {
        for mut inst in std::mem::take(&mut block.insts) {
            inst.op.blocks_mut().for_each(|nested| self.block(nested));
            if let Some(&ratio) = inst.outs.first().and_then(|out| self.limiters.get(out)) {
                self.w.site = inst.site;
                let (size, huge) = (self.w.unary(Abs, ratio), self.w.float(HUGE));
                let tests = [
                    self.w.binary(Less, huge, size),
                    self.w.with_number(Less, size, f64::INFINITY),
                ];
                let (is_huge, one) = (self.w.binary(And, tests[0], tests[1]), self.w.float(1.0));
                let [a, b] =
                    [0, 1].map(|at| self.w.select(is_huge, self.makers[&ratio].args[at], one));
                let inverse = self.w.binary(Div, b, a);
                let by = self.w.unary(Abs, inverse);
                let [above, below] = [0, 1].map(|at| self.scaled(inst.args[at], by));
                let ways = [self.w.binary(Div, above, below), self.w.apply(inst.op, &inst.args)];
                (inst.op, inst.args) = (Op::Select, vec![is_huge, ways[0], ways[1]]);
            }
            block.insts.append(&mut self.w.insts);
            block.insts.push(inst);
        }
    }

    fn scaled(&mut self, x: Value, by: Value) -> Value {
        let inst = self.makers[&x];
        match scaled_args(&self.makers, inst) {
            None => self.w.unary(Sign, x),
            Some([]) => self.w.binary(Mul, x, by),
            Some(positions) => {
                let mut args = inst.args.clone();
                positions.iter().for_each(|&at| args[at] = self.scaled(args[at], by));
                self.w.apply(inst.op.clone(), &args)
            }
        }
    }
}
