//! Lets a product of roots be differentiated as the power that it is, such as `h * sqrt(h)`.
//!
//! A root of zero that moves fails the job, unless a selection discards it. So such a product gets a
//! selection, which takes the power's derivative where the base is zero. No value changes.

use crate::emit::Expression;
use crate::signs::steep_roots;
use crate::splice::Splice;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Unary::*, *};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// Ends the site of a selection between equal values, which discards roots where its test fails.
pub const AS_POWER: &str = ", as a power";
/// An exponent this close to a whole number counts as that, since three thirds may be rounded.
const ROUNDING: f64 = 1e-9;

/// What will be taken of the rewritten program.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Derivative {
    Gradient,
    Tangent,
    /// It takes the slopes of the residuals themselves, which their squares must not hide.
    GaussNewton,
    Curvature,
}

/// `None` if the program has no such product.
pub fn as_powers(rank: &RankProgram, derivative: Derivative) -> Option<RankProgram> {
    let roots = steep_roots(&rank.main);
    if roots.is_empty() {
        return None;
    }
    let RankProgram { mut tables, mut main } = rank.clone();
    let mut makers = FxHashMap::default();
    rank.main.visit(&mut |inst| makers.extend(inst.outs.iter().map(|&out| (out, inst))));
    let (w, (numbers, known, factors, halves)) = (Splice::new(&mut tables), Default::default());
    Powers { w, derivative, roots, makers, numbers, known, factors, halves }.block(&mut main);
    (tables.types.len() > rank.tables.types.len()).then_some(RankProgram { tables, main })
}

/// Values that are computed alike have the same one.
type Number = Value;

#[derive(Clone, Copy)]
struct Factor {
    base: Value,
    exponent: f64,
    /// Whether the product holds a root of it that nothing discards yet.
    is_steep: bool,
}

type Factors = BTreeMap<Number, Factor>;

/// What is kept of `w * sqrt(h)`.
#[derive(Clone, Copy)]
enum Part {
    /// `sqrt(h)`
    Root,
    /// `w`
    Weight,
    /// `w * h`
    Radicand,
}

struct Powers<'a> {
    w: Splice<'a>,
    derivative: Derivative,
    roots: FxHashSet<Value>,
    makers: FxHashMap<Value, &'a Inst>,
    numbers: FxHashMap<Value, Number>,
    known: FxHashMap<Expression, Number>,
    /// Those of products and powers. A divisor only weighs them.
    factors: FxHashMap<Value, Factors>,
    /// The square roots that each value is a multiple of.
    halves: FxHashMap<Value, Vec<Number>>,
}

impl Powers<'_> {
    fn block(&mut self, block: &mut Block) {
        for mut inst in std::mem::take(&mut block.insts) {
            inst.op.blocks_mut().for_each(|nested| self.block(nested));
            if inst.op.is_pure() || matches!(inst.op, Op::Read { .. }) {
                let (y, args) = (inst.outs[0], inst.args.iter().map(|&x| self.number(x)).collect());
                let number = self.number_of(&inst, args, y);
                self.numbers.insert(y, number);
                self.w.site = inst.site;
                let is_of_residuals = self.derivative == Derivative::GaussNewton
                    && self.w.tables.sites[inst.site.line as usize].contains(AS_RESIDUALS);
                if self.w.tables[y].dtype == DType::Float && !is_of_residuals {
                    self.rewrite(&mut inst);
                }
            }
            block.insts.append(&mut self.w.insts);
            block.insts.push(inst);
        }
    }

    fn rewrite(&mut self, inst: &mut Inst) {
        let (y, args) = (inst.outs[0], inst.args.clone());
        let (mut factors, mut halves) = (Factors::new(), Vec::new());
        match (&inst.op, self.exponent(inst)) {
            (Op::Binary(Mul), _) => {
                let [a, b] = [args[0], args[1]];
                factors = self.factors(a);
                for (number, other) in self.factors(b) {
                    let own = factors.entry(number).or_insert(Factor { exponent: 0.0, ..other });
                    own.exponent += other.exponent;
                    own.is_steep |= other.is_steep;
                }
                halves = [self.halves(a), self.halves(b)].concat();
                if let Some(&root) = self.halves(a).iter().find(|x| self.halves(b).contains(x)) {
                    halves.retain(|&other| other != root);
                    self.square(inst, [a, b], root);
                }
                self.flatten(inst, &mut factors);
            }
            (_, Some(exponent)) => {
                factors = self.factors(args[0]);
                for factor in factors.values_mut() {
                    let inner = factor.exponent;
                    factor.exponent *= exponent;
                    if self.roots.contains(&y) {
                        factor.is_steep |= self.uncover(inst, *factor, inner);
                    }
                }
                if inst.op == Op::Unary(Sqrt) && self.roots.contains(&y) {
                    halves.push(self.number(y));
                } else if exponent > 1.0 {
                    self.flatten(inst, &mut factors);
                }
            }
            (Op::Unary(Neg) | Op::Binary(Div), _) => {
                (factors, halves) = (self.factors(args[0]), self.halves(args[0]).to_vec());
            }
            _ if self.is_own_kinks(inst) => {
                // Grouped steps put this selection round each root, with one inside it for the cells
                // that mean nothing. They must hide no power.
                let masked = self.makers.get(&args[1]).filter(|inner| inner.op == Op::Select);
                factors = self.factors(masked.map_or(args[1], |inner| inner.args[1]));
                halves = self.halves(args[1]).to_vec();
            }
            _ => {
                if let Some(at) = self.passed_on(inst) {
                    let inner = self.halves(args[at]).to_vec();
                    halves = inner.into_iter().map(|root| self.moved(inst, root)).collect();
                }
            }
        }
        self.factors.extend((!factors.is_empty()).then_some((y, factors)));
        self.halves.extend((!halves.is_empty()).then_some((y, halves)));
    }

    /// Where their common root is zero, the product of two factors moves as what is under it does.
    fn square(&mut self, inst: &mut Inst, [a, b]: [Value; 2], root: Number) {
        let [first, second, a, b] =
            [(a, Part::Radicand), (b, Part::Weight), (a, Part::Root), (b, Part::Root)]
                .map(|(x, part)| self.part(x, root, part));
        let power = self.w.binary(Scale, first, second);
        let [a, b] = [a, b].map(|x| self.w.with_number(Equal, x, 0.0));
        let cells = self.w.binary(And, a, b);
        self.take_slope(inst, cells, power);
    }

    /// A power above 1 is level at zero, though it be written with roots.
    fn flatten(&mut self, inst: &mut Inst, factors: &mut Factors) {
        for factor in factors.values_mut().filter(|x| x.is_steep && x.exponent > 1.0 + ROUNDING) {
            let Factor { base, exponent, .. } = *factor;
            factor.is_steep = false;
            if self.derivative == Derivative::Gradient {
                // The chain rule finds that zero by itself, and at less cost than a power.
                let (cells, y) = (self.w.with_number(NotEqual, base, 0.0), self.plain(inst));
                let sites = &mut self.w.tables.sites;
                let marked = format!("{}{AS_POWER}", sites[inst.site.line as usize]).into();
                inst.site.line = sites.len() as u32;
                sites.push(marked);
                // The next factor writes this selection again, and must keep its mark.
                self.w.site = inst.site;
                (inst.op, inst.args) = (Op::Select, vec![cells, y, y]);
            } else {
                // The other factors are left out, so a square must have no curvature to offer.
                let exponent = if exponent > 2.0 + ROUNDING { exponent } else { exponent.min(1.5) };
                let power = self.w.with_number(Pow, base, exponent);
                let cells = self.w.with_number(Equal, base, 0.0);
                self.take_slope(inst, cells, power);
            }
        }
    }

    /// Whether a root is steep in a factor, which has the exponent `inner` under it. The zeros of a
    /// power would drop that slope, as in `cbrt(h**3)`, so the root is shown that the base moves.
    fn uncover(&mut self, root: &mut Inst, factor: Factor, inner: f64) -> bool {
        let is_second = self.derivative == Derivative::Curvature;
        let is_even = inner == 2.0 || inner % 2.0 == 0.0 && !is_second;
        let is_size = is_even && (factor.exponent - 1.0).abs() < ROUNDING;
        let is_steep = !is_size && factor.exponent < if is_second { 2.0 } else { 1.0 } + ROUNDING;
        if is_steep && inner > 1.0 {
            let (cells, still) =
                (self.w.with_number(Equal, factor.base, 0.0), self.still(factor.base));
            let still = self.w.only_where(cells, still);
            root.args[0] = self.w.binary(Sub, root.args[0], still);
        }
        is_steep
    }

    /// Gives the instruction the derivatives of `power` in some cells.
    fn take_slope(&mut self, inst: &mut Inst, cells: Value, power: Value) {
        let (y, still) = (self.plain(inst), self.still(power));
        let held = self.w.apply(Op::StopGradient, &[y]);
        let moving = self.w.binary(Sub, held, still);
        (inst.op, inst.args) = (Op::Select, vec![cells, moving, y]);
    }

    /// A zero that moves against `x`. Subtracting it changes no bit, not even the sign of a zero.
    fn still(&mut self, x: Value) -> Value {
        let held = self.w.apply(Op::StopGradient, &[x]);
        self.w.binary(Sub, held, x)
    }

    fn plain(&mut self, inst: &Inst) -> Value {
        self.w.apply(inst.op.clone(), &inst.args)
    }

    /// Writes a multiple of a square root again, in part.
    fn part(&mut self, x: Value, root: Number, part: Part) -> Value {
        let (inst, ty) = (self.makers[&x], self.w.tables[x].clone());
        let (at, root) = match inst.op {
            Op::Unary(Sqrt) => {
                return match part {
                    Part::Root => x,
                    Part::Weight => self.w.push(Op::Const([1.0].into()), &[], Some(&ty)),
                    Part::Radicand => inst.args[0],
                };
            }
            Op::Unary(_) | Op::Binary(_) => {
                (usize::from(!self.halves(inst.args[0]).contains(&root)), root)
            }
            _ if self.is_own_kinks(inst) => return self.part(inst.args[1], root, part),
            _ => {
                let at = self.passed_on(inst).expect("it holds a root");
                let position = self.halves(x).iter().position(|&own| own == root);
                (at, self.halves(inst.args[at])[position.expect("it holds this root")])
            }
        };
        let mut args = inst.args.clone();
        args[at] = self.part(args[at], root, part);
        match (&inst.op, part) {
            (Op::Unary(_) | Op::Binary(_), Part::Root) if self.w.tables[args[at]] == ty => args[at],
            (Op::Unary(_) | Op::Binary(_), Part::Root) => {
                self.w.push(Op::Broadcast, &[args[at]], Some(&ty))
            }
            _ => self.w.push(inst.op.clone(), &args, Some(&ty)),
        }
    }

    fn is_own_kinks(&self, Inst { op, site, .. }: &Inst) -> bool {
        *op == Op::Select && self.w.tables.sites[site.line as usize].contains(AS_OWN_KINKS)
    }

    /// The argument whose cells an operation only moves, or replaces by a constant.
    fn passed_on(&self, Inst { op, args, .. }: &Inst) -> Option<usize> {
        match op {
            Op::Reshape | Op::Slice(_) | Op::Window { .. } => Some(0),
            Op::Select => (1..3).find(|at| self.literal(args[3 - at]).is_some()),
            _ => None,
        }
    }

    /// The number of a root after such an operation.
    fn moved(&mut self, inst: &Inst, root: Number) -> Number {
        if inst.op == Op::Select {
            return root;
        }
        let fresh = Value(u32::MAX - self.known.len() as u32);
        self.number_of(inst, vec![root], fresh)
    }

    fn number_of(&mut self, inst: &Inst, args: Vec<Number>, otherwise: Number) -> Number {
        let ty = self.w.tables[inst.outs[0]].clone();
        *self.known.entry(Expression { op: inst.op.clone(), args, ty }).or_insert(otherwise)
    }

    fn number(&self, x: Value) -> Number {
        self.numbers.get(&x).copied().unwrap_or(x)
    }

    fn halves(&self, x: Value) -> &[Number] {
        self.halves.get(&x).map_or(&[], |halves| halves)
    }

    fn factors(&self, base: Value) -> Factors {
        let varies = self.literal(base).is_none() && self.w.tables[base].dtype == DType::Float;
        let own =
            (self.number(self.unclipped(base)), Factor { base, exponent: 1.0, is_steep: false });
        self.factors
            .get(&base)
            .cloned()
            .unwrap_or_else(|| varies.then_some(own).into_iter().collect())
    }

    /// `maximum(h, 0)` is a factor of `h`: wherever they differ, a product with it is level.
    fn unclipped(&self, x: Value) -> Value {
        let Some(Inst { op: Op::Binary(Max), args, .. }) = self.makers.get(&x) else { return x };
        (0..2).find(|at| self.literal(args[1 - at]) == Some(0.0)).map_or(x, |at| args[at])
    }

    fn exponent(&self, Inst { op, args, .. }: &Inst) -> Option<f64> {
        match op {
            Op::Unary(Sqrt) => Some(0.5),
            Op::Unary(Cbrt) => Some(1.0 / 3.0),
            Op::Binary(Pow) => self.literal(args[1]).filter(|&n| n > 0.0),
            _ => None,
        }
    }

    fn literal(&self, x: Value) -> Option<f64> {
        crate::signs::literal(&self.makers, x)
    }
}
