//! Sums of products, such as those of matrices, which never store their terms.
//!
//! A model's `matmul` or `einsum` is traced as a broadcast product and a sum along one axis, and each
//! of its adjoints is such a pair too. So the interpreter already defines their bits and their order.

mod loops;

pub use loops::perform;

use ebbtide_ir::{Binary, Block, DType, Fused, Inst, Op, Reduction, Tables, Value};
use loops::Nest;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// A product is fused with its sum if it has this many terms for each element of its larger factor.
/// Others cost little to store, and an ordinary kernel can fuse them with what comes before.
const LEAST_REUSE: usize = 2;
/// A sum along rows no longer than this is slow by itself, so it is fused in any case.
const SHORT_ROW: usize = 64;

/// Stands for the kernel of such a call, until it has its place in a library.
pub const UNPLACED: u32 = u32::MAX;

/// Makes a call of each such pair, but for a block's fields, which have row kernels.
pub fn find(block: &mut Block, tables: &mut Tables) {
    let mut uses = FxHashMap::<Value, usize>::default();
    for value in block.insts.iter().flat_map(Inst::uses).chain(block.results.clone()) {
        *uses.entry(value).or_default() += 1;
    }
    let makers = block.insts.iter().filter_map(|inst| Some((*inst.outs.first()?, inst)));
    let makers: FxHashMap<Value, &Inst> = makers.collect();
    let unspread = |x: Value| match makers.get(&x) {
        Some(Inst { op: Op::Broadcast, args, .. }) => args[0],
        _ => x,
    };
    let (mut calls, mut spent) = (FxHashMap::default(), FxHashSet::default());
    for sum in &block.insts {
        let Op::Reduce { kind: Reduction::Sum, axis } = sum.op else { continue };
        let Some(&product) = makers.get(&sum.args[0]).filter(|_| uses[&sum.args[0]] == 1) else {
            continue;
        };
        let Op::Binary(Binary::Mul | Binary::Scale) = product.op else { continue };
        let (factors, terms) = ([0, 1].map(|at| unspread(product.args[at])), &tables[sum.args[0]]);
        let largest = tables[factors[0]].elements().max(tables[factors[1]].elements());
        let is_short = terms.shape[axis..].iter().product::<usize>() <= SHORT_ROW;
        let is_field = |&x: &Value| tables[x].is_field;
        if terms.dtype != DType::Float
            || terms.elements() <= SHORT_ROW
            || terms.elements() < LEAST_REUSE * largest && !is_short
            || crate::cut::is_fusable(sum, tables)
            || factors.iter().chain(&sum.args).chain(&sum.outs).any(is_field)
        {
            continue;
        }
        calls.insert(sum.outs[0], call(product, sum, factors, tables));
        spent.insert(sum.args[0]);
        for &spread in product.args.iter().filter(|&&x| unspread(x) != x) {
            uses.entry(spread).and_modify(|count| *count -= 1);
            spent.extend((uses[&spread] == 0).then_some(spread));
        }
    }
    block.insts.retain(|inst| inst.outs.first().is_none_or(|out| !spent.contains(out)));
    for inst in &mut block.insts {
        if let Some(call) = inst.outs.first().and_then(|out| calls.remove(out)) {
            *inst = call;
        }
    }
}

fn call(product: &Inst, sum: &Inst, factors: [Value; 2], tables: &mut Tables) -> Inst {
    let mut like = |x: Value| tables.new_value(tables[x].clone());
    let mut body = Block { params: factors.map(&mut like).into(), ..Block::default() };
    let mut args = body.params.clone();
    for at in (0..2).filter(|&at| product.args[at] != factors[at]) {
        args[at] = like(product.args[at]);
        let (args, outs) = (vec![body.params[at]], vec![args[at]]);
        body.insts.push(Inst { op: Op::Broadcast, args, outs, site: product.site });
    }
    let (terms, total) = (like(sum.args[0]), like(sum.outs[0]));
    body.insts.push(Inst { args, outs: vec![terms], ..product.clone() });
    body.insts.push(Inst { args: vec![terms], outs: vec![total], ..sum.clone() });
    body.results.push(total);

    let arrays = [factors[0], factors[1], total];
    let is_scaled = product.op == Op::Binary(Binary::Scale);
    let nest = Nest::new(&tables[terms].shape, arrays.map(|x| &*tables[x].shape), is_scaled);
    let lengths = arrays.map(|x| tables[x].elements()).into();
    let fused =
        Fused { body, kernel: UNPLACED, numbers: nest.numbers(), lengths, scratch: nest.scratch() };
    Inst { op: Op::Fused(Arc::new(fused)), args: factors.into(), ..sum.clone() }
}
