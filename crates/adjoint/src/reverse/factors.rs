//! Multiplies a cotangent's narrow factors together before they meet it.
//!
//! A model that writes `flux * mask * dt / area` has an adjoint with three products on a layered
//! array, where one would do. A factor is *narrow* if it has fewer long axes than the cotangent.
//!
//! Factors are never spread over a sum, so whatever was zero times anything stays zero.

use crate::emit::{Emitter, Names, Runs};
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Block, DType, Inst, Op, Reduction, Unary, Value};
use rustc_hash::{FxHashMap, FxHashSet};

/// Writes a reverse step again. The `exact` values keep their arithmetic. What it no longer needs
/// is left for pruning.
pub fn gather(e: &mut Emitter, step: &Block, runs: Runs, exact: &FxHashSet<Value>) -> Block {
    let mut uses = FxHashMap::<Value, usize>::default();
    let used = step.insts.iter().flat_map(Inst::uses).chain(step.results.iter().copied());
    used.for_each(|value| *uses.entry(value).or_default() += 1);

    let (mut absorbed, mut free) = (FxHashSet::default(), FxHashMap::<Value, usize>::default());
    for inst in step.insts.iter().rev() {
        let [out] = inst.outs[..] else { continue };
        let long = |v: Value| e.tables[v].shape.iter().filter(|&&extent| extent > 1).count();
        if uses.get(&out) == free.get(&out) {
            absorbed.insert(out);
        }
        let absorbs = !exact.contains(&out)
            && match inst.op {
                Op::Binary(Binary::Mul) => e.literal(inst.args[1]).is_some(),
                Op::Binary(Binary::Scale) => {
                    long(inst.args[1]) < long(out) || absorbed.contains(&out)
                }
                Op::Reduce { kind: Reduction::Sum, .. } => true,
                _ => false,
            };
        if absorbs {
            *free.entry(inst.args[0]).or_default() += 1;
        }
    }
    let mut this = Gatherer { e, names: Names::default(), products: FxHashMap::default() };
    this.e.open_like(step, runs, &mut this.names, None);
    for inst in &step.insts {
        this.e.copy(inst, &mut this.names, None);
        if let [out] = inst.outs[..]
            && !exact.contains(&out)
            && this.e.tables[out].dtype == DType::Float
            && let Some((product, saves)) = this.product(inst)
        {
            if saves {
                let value = this.multiplied(product);
                this.names.bind(&[out], &[value]);
            }
            // Another user would need the value multiplied out in any case.
            if uses.get(&out) == Some(&1) || (super::on("M") && absorbed.contains(&out)) {
                this.products.insert(out, product);
            }
        }
    }
    this.e.close(this.names.all(&step.results))
}

/// `value * factor * by`, which has the shape of `value`.
#[derive(Clone, Copy)]
struct Product {
    value: Value,
    factor: Option<Value>,
    by: f64,
}

struct Gatherer<'a> {
    e: &'a mut Emitter,
    names: Names,
    /// Another way to write some of the step's values.
    products: FxHashMap<Value, Product>,
}

impl Gatherer<'_> {
    /// An instruction's output as a product, and whether that takes fewer wide operations.
    fn product(&mut self, Inst { op, args, outs, .. }: &Inst) -> Option<(Product, bool)> {
        let (new, out) = (self.names.all(args), self.e.tables[outs[0]].clone());
        let (known, shape) = (self.products.get(args.first()?).copied(), self.e.shape(args[0]));
        let own = known.unwrap_or(Product { value: new[0], factor: None, by: 1.0 });
        let keeps_type = self.e.tables[args[0]] == out;
        match *op {
            Op::Unary(Unary::Neg) => Some((Product { by: -own.by, ..own }, known.is_some())),
            Op::Binary(Binary::Mul) if keeps_type => {
                let by = own.by * self.e.literal(new[1])?;
                is_moderate(by).then_some((Product { by, ..own }, known.is_some()))
            }
            Op::Binary(Binary::Scale) if keeps_type => {
                let factors = Vec::from_iter(own.factor.into_iter().chain([new[1]]));
                if self.are_narrow(&factors, &shape) {
                    let factor = factors.into_iter().reduce(|a, b| self.scale(a, b));
                    Some((Product { factor, ..own }, known.is_some()))
                } else {
                    Some((Product { value: self.scale(known?.value, new[1]), ..own }, false))
                }
            }
            Op::Binary(f @ (Binary::Add | Binary::Sub)) => {
                let (a, b) = (known?, *self.products.get(&args[1])?);
                (a.factor == b.factor && a.by.abs() == b.by.abs()).then(|| {
                    let adds = (f == Binary::Add) == (a.by == b.by);
                    let f = if adds { Binary::Add } else { Binary::Sub };
                    (Product { value: self.e.binary(f, a.value, b.value), ..a }, true)
                })
            }
            Op::Reduce { kind: Reduction::Sum, axis } | Op::Cumsum { axis, .. } => {
                let product = known.filter(|_| self.is_constant(own, shape.len() - axis))?;
                let value = self.e.apply(op.clone(), &[product.value]);
                Some((Product { value, ..product }, !keeps_type))
            }
            Op::Window { ref offset } if keeps_type => {
                let mut axes = offset.iter().rev().zip(1..);
                let passes = axes.all(|(&shift, axis)| shift == 0 || self.is_constant(own, axis));
                let value = self.e.window(known.filter(|_| passes)?.value, offset.clone(), &shape);
                Some((Product { value, ..own }, false))
            }
            _ => None,
        }
    }

    fn multiplied(&mut self, Product { value, factor, by }: Product) -> Value {
        let narrowest = factor.unwrap_or(value);
        let scaled =
            if by == 1.0 { narrowest } else { self.e.with_number(Binary::Mul, narrowest, by) };
        if factor.is_some() { self.scale(value, scaled) } else { scaled }
    }

    fn scale(&mut self, a: Value, b: Value) -> Value {
        self.e.binary(Binary::Scale, a, b)
    }

    /// Whether some long axis of a shape is one along which none of the factors varies.
    fn are_narrow(&self, factors: &[Value], shape: &[usize]) -> bool {
        let mut long = shape.iter().rev().zip(1..).filter(|&(&extent, _)| extent > 1);
        long.any(|(_, axis)| factors.iter().all(|&factor| self.extent(factor, axis) == 1))
    }

    fn is_constant(&self, product: Product, from_end: usize) -> bool {
        product.factor.is_none_or(|factor| self.extent(factor, from_end) == 1)
    }

    fn extent(&self, value: Value, from_end: usize) -> usize {
        self.e.tables[value].shape.iter().rev().nth(from_end - 1).copied().unwrap_or(1)
    }
}

/// Whether constant factors with this product are far from overflow and underflow.
pub fn is_moderate(by: f64) -> bool {
    (1e-100..1e100).contains(&by.abs())
}
