//! Makes multiply-adds of the products that a block's reverse step adds to its cotangents.
//!
//! Forward values keep their bits, so the reverse step takes the branches that the forward one took.
//! A block has one program for the whole grid, so nothing here depends on how that is divided.

use crate::regroup::{is_sum, timing::Times};
use crate::writer::{Writer, at_position};
use ebbtide_ir::{Binary, Block, DType, Inst, Op, Reduction, Sweeps, Tables, Value};
use rustc_hash::FxHashMap;

/// A factor of so many operations may be made again in a neighbouring cell.
const LIGHT: usize = 6;

pub fn contract(sweeps: &mut Sweeps) {
    crate::regroup::for_each_reverse_step(sweeps, |step, tables, mut times| {
        step.insts.iter().for_each(|inst| times.learn(inst, tables));
        let products = products(step, tables, &times);
        let mut writer = Writer::new(tables);
        for mut inst in std::mem::take(&mut step.insts) {
            writer.site = inst.site;
            take_in(&mut inst, &products, &mut writer);
            writer.insts.push(inst);
        }
        step.insts = writer.insts;
        add_early(step, tables, &times);
    });
}

/// Moves each addition up to its last operand. A long step is cut into several kernels, which then
/// hand on a sum in place of its terms and their factors.
fn add_early(step: &mut Block, tables: &Tables, times: &Times) {
    let (mut places, mut placed) = (FxHashMap::default(), Vec::new());
    for (own, inst) in (1..).zip(std::mem::take(&mut step.insts)) {
        let rises = match inst.op {
            Op::Const(_) | Op::MulAdd { .. } => true,
            Op::Reshape => times.of(inst.outs[0]).lag.is_some(),
            _ => is_sum(&inst, tables) && inst.args.iter().any(|&x| times.of(x).lag.is_some()),
        };
        let operands = inst.args.iter().filter_map(|arg| places.get(arg).copied());
        let place = if rises { operands.max().unwrap_or(0) } else { own };
        places.extend(inst.outs.iter().map(|&out| (out, place)));
        placed.push((place, inst));
    }
    placed.sort_by_key(|&(place, _)| place);
    step.insts = placed.into_iter().map(|(_, inst)| inst).collect();
}

#[derive(Clone)]
struct Product {
    factors: [Value; 2],
    scaled: bool,
    /// The offset at which both factors are read.
    offset: Option<[isize; 2]>,
    users: usize,
}

/// Whether an instruction could multiply for itself, in place of reading this product.
fn adds(inst: &Inst, product: Value, tables: &Tables) -> bool {
    let elements = |value: Value| tables[value].elements();
    match inst.op {
        Op::Binary(Binary::Add | Binary::Sub) => {
            inst.args[0] != inst.args[1] && elements(inst.outs[0]) == elements(product)
        }
        Op::Cumsum { axis, .. } | Op::Reduce { kind: Reduction::Sum, axis } => {
            axis + 3 == tables[product].shape.len() && tables[product].shape[axis] > 1
        }
        _ => false,
    }
}

/// Tells which products are as cheap to make in a neighbouring cell as to read from there.
struct Shifting<'a> {
    tables: &'a Tables,
    users: FxHashMap<Value, usize>,
    /// The operations on as many layers that make each value of the step's inputs.
    costs: FxHashMap<Value, usize>,
}

impl<'a> Shifting<'a> {
    fn of(step: &Block, tables: &'a Tables) -> Self {
        let mut this = Self { tables, users: Default::default(), costs: Default::default() };
        for inst in &step.insts {
            inst.args.iter().for_each(|&arg| *this.users.entry(arg).or_default() += 1);
            let own = match inst.op {
                Op::Const(_) | Op::Window { .. } | Op::Reshape | Op::Broadcast => 0,
                Op::Unary(f) => f.definition().traits.cost,
                Op::Binary(f) => f.definition().traits.cost,
                Op::Select | Op::MulAdd { .. } => 1,
                _ => LIGHT + 1,
            };
            for &out in &inst.outs {
                let cost = inst.args.iter().map(|&arg| this.cost(arg, out)).sum::<usize>() + own;
                this.costs.insert(out, cost.min(LIGHT + 1));
            }
        }
        this
    }

    fn cost(&self, value: Value, user: Value) -> usize {
        let is_as_wide = self.tables[value].elements() >= self.tables[user].elements();
        self.costs.get(&value).copied().filter(|_| is_as_wide).unwrap_or(0)
    }

    /// A cotangent with several users is stored in place of its products.
    fn suits(&self, &Product { factors: [g, factor], .. }: &Product) -> bool {
        !self.tables[factor].is_field || self.users[&g] > 2 && self.cost(factor, g) <= LIGHT
    }
}

/// The products that are only ever added to something. One with another user is made anyway.
fn products(step: &Block, tables: &Tables, times: &Times) -> FxHashMap<Value, Product> {
    let mut products = FxHashMap::<Value, Product>::default();
    let shifting = Shifting::of(step, tables);
    let shift = |inst: &Inst, product: &Product| {
        let Op::Window { offset } = &inst.op else { return None };
        let suits = is_sum(inst, tables) && product.offset.is_none() && shifting.suits(product);
        offset.last_chunk().copied().filter(|_| suits)
    };
    let (mut others, mut shifted) = (step.results.clone(), Vec::new());
    for inst in &step.insts {
        for value in inst.uses() {
            let Some(product) = products.get_mut(&value) else { continue };
            product.users += 1;
            if let offset @ Some(_) = shift(inst, product) {
                let moved = Product { offset, users: 0, ..product.clone() };
                products.insert(inst.outs[0], moved);
                shifted.push([value, inst.outs[0]]);
            } else if !adds(inst, value, tables) {
                others.push(value);
            }
        }
        if let Op::Binary(f @ (Binary::Mul | Binary::Scale)) = inst.op
            && let Some(at) = (0..2).find(|&at| tables[inst.args[at]] == tables[inst.outs[0]])
            && tables[inst.outs[0]].is_field
            && tables[inst.outs[0]].dtype == DType::Float
            && times.of(inst.outs[0]).lag.is_some()
        {
            let (factors, scaled) = ([inst.args[at], inst.args[1 - at]], f == Binary::Scale);
            products.insert(inst.outs[0], Product { factors, scaled, offset: None, users: 0 });
        }
    }
    others.iter().for_each(|value| _ = products.remove(value));
    for [value, moved] in shifted {
        if !products.contains_key(&value) {
            products.remove(&moved);
        }
    }
    products
}

fn take_in(inst: &mut Inst, products: &FxHashMap<Value, Product>, writer: &mut Writer) {
    let added = inst.args.iter().enumerate().rev().filter_map(|(at, &arg)| {
        Some((at, products.get(&arg).filter(|_| adds(inst, arg, writer.tables))?))
    });
    let Some((at, product)) = added.min_by_key(|(_, product)| product.users) else { return };
    let Product { factors, scaled, offset, .. } = product.clone();
    let op = inst.op.clone();
    if !scaled && !matches!(op, Op::Binary(_)) {
        return;
    }
    let [a, b] = factors.map(|x| match (offset, writer.tables[x].clone()) {
        (Some(offset), ty) if ty.is_field => {
            writer.window(x, &[&vec![0; ty.shape.len() - 2], &offset[..]].concat(), &ty.to_shape())
        }
        _ => x,
    });
    (inst.op, inst.args) = match op {
        Op::Binary(f) => {
            let [negates_addend, negates_product] = [0, 1].map(|own| f == Binary::Sub && at == own);
            (Op::MulAdd { negates_product, negates_addend, scaled }, vec![a, b, inst.args[1 - at]])
        }
        Op::Reduce { axis, .. } => {
            let (shape, running) = (writer.shape(a), Op::Cumsum { axis, reverse: false });
            let last = at_position(&shape, axis, shape[axis] - 1);
            (Op::Slice(last.into()), vec![writer.apply(running, &[a, b])])
        }
        running => (running, vec![a, b]),
    };
}
