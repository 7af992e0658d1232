//! Chooses the products of a block's forward step that become multiply-adds.
//!
//! The choice is made on the traced program, whatever is differentiated for. It then follows each sum
//! through its copies, so a plain run, a repeated step and a reverse step all have the same forward
//! bits. The rules for derivatives see only the product and the sum.

use crate::emit::{Emitter, Names, Runs};
use crate::powers::{Derivative, as_powers};
use ebbtide_ir::{Binary::*, *};
use rustc_hash::{FxHashMap, FxHashSet};

/// For some sums and differences, the position of the product that is not rounded by itself.
pub type Unrounded = FxHashMap<Value, usize>;

type Makers<'a> = FxHashMap<Value, &'a Inst>;

pub fn choose(rank: &RankProgram) -> Unrounded {
    // A gradient takes some products for powers, and puts them out of a sum's reach.
    let powers = as_powers(rank, Derivative::Gradient);
    let (own, rank) = (rank.tables.types.len(), powers.as_ref().unwrap_or(rank));
    let (mut emitter, mut names) = (Emitter::new(&rank.tables), Names::default());
    emitter.open(Runs::AtMostOnce);
    emitter.inline(&rank.main, &mut names, Some(&rank.tables.types));
    let mut main = emitter.close(Vec::new());
    crate::prune(&mut main);

    let mut survey = Survey {
        tables: &emitter.tables,
        uses: FxHashMap::default(),
        makers: Makers::default(),
        tested: FxHashSet::default(),
    };
    main.visit(&mut |inst| survey.learn(inst));
    let mut chosen = Unrounded::default();
    for inst in main.insts.iter().filter(|inst| matches!(inst.op, Op::TimeLoop { .. })) {
        inst.op.blocks().for_each(|body| survey.choose(body, &mut chosen));
    }
    for added in own..rank.tables.types.len() {
        names.get(Value(added as u32)).map(|name| chosen.remove(&name));
    }
    let mut unrounded = Unrounded::default();
    rank.main.visit(&mut |inst| {
        let Some(name) = inst.outs.first().and_then(|&sum| names.get(sum)) else { return };
        // The emitter may have brought a product that is the same in every step into the loop.
        let is_traced = |&&at: &&usize| {
            inst.args.get(at).is_some_and(|&x| names.of(x) == survey.makers[&name].args[at])
        };
        unrounded.extend(
            chosen
                .get(&name)
                .filter(|_| matches!(inst.op, Op::Binary(_)))
                .filter(is_traced)
                .map(|&at| (inst.outs[0], at)),
        );
    });
    unrounded
}

struct Survey<'a> {
    tables: &'a Tables,
    uses: FxHashMap<Value, usize>,
    makers: Makers<'a>,
    /// The values whose last bit might decide a branch, or whether a root or a quotient is finite.
    tested: FxHashSet<Value>,
}

impl<'a> Survey<'a> {
    fn learn(&mut self, inst @ Inst { op, args, outs, .. }: &'a Inst) {
        let results = op.blocks().flat_map(|block| &block.results);
        args.iter().chain(results).for_each(|&x| *self.uses.entry(x).or_default() += 1);
        self.makers.extend(outs.iter().map(|&out| (out, inst)));
        match op {
            Op::Binary(Add | Sub | Mul) | Op::Unary(Unary::Neg) => {}
            Op::Binary(Div) => _ = self.tested.insert(args[1]),
            Op::Binary(_) | Op::Unary(_) => self.tested.extend(args),
            _ => {}
        }
    }

    /// Only among the work that leads to a block's results, so that no misfit changes by itself.
    fn choose(&self, block: &Block, chosen: &mut Unrounded) {
        let local = FxHashSet::from_iter(block.insts.iter().flat_map(|inst| &inst.outs));
        let mut needed = FxHashSet::from_iter(block.results.iter().copied());
        for inst in block.insts.iter().rev() {
            if !inst.outs.iter().any(|out| needed.contains(out)) {
                continue;
            }
            needed.extend(inst.uses());
            inst.op.blocks().for_each(|nested| self.choose(nested, chosen));
            let (Op::Binary(f @ (Add | Sub)), &[sum]) = (&inst.op, &inst.outs[..]) else {
                continue;
            };
            let ty = &self.tables[sum];
            let suits = |&at: &usize| {
                let (own, other) = (inst.args[at], inst.args[1 - at]);
                // Equal products must still cancel, as they do in a lake at rest.
                let may_cancel = *f == Sub && self.tables[other] == *ty && self.is_product(other);
                let is_product = local.contains(&own) && self.makers[&own].op == Op::Binary(Mul);
                is_product && self.uses[&own] == 1 && self.tables[own] == *ty && !may_cancel
            };
            if ty.is_field && ty.dtype == DType::Float && !self.tested.contains(&sum) {
                chosen.extend([1, 0].into_iter().find(suits).map(|at| (sum, at)));
            }
        }
    }

    /// Whether it is one, perhaps of another cell.
    fn is_product(&self, x: Value) -> bool {
        self.makers.get(&x).is_some_and(|inst| match inst.op {
            Op::Window { .. } | Op::Slice(_) | Op::Reshape | Op::Broadcast => {
                self.is_product(inst.args[0])
            }
            _ => inst.op == Op::Binary(Mul),
        })
    }
}

/// Makes the multiply-adds in one of a phase's blocks.
pub fn contract(
    block: &mut Block,
    unrounded: &Unrounded,
    factors: &mut FxHashMap<Value, Vec<Value>>,
) {
    for inst in &mut block.insts {
        inst.op.blocks_mut().for_each(|nested| contract(nested, unrounded, factors));
        let Op::Binary(f) = inst.op else { continue };
        if f == Mul {
            factors.insert(inst.outs[0], inst.args.clone());
        } else if let Some(&at) = unrounded.get(&inst.outs[0])
            && let Some(factors) = factors.get(&inst.args[at])
        {
            let [negates_addend, negates_product] = [0, 1].map(|own| f == Sub && at == own);
            inst.op = Op::MulAdd { negates_product, negates_addend, scaled: false };
            inst.args = [&factors[..], &[inst.args[1 - at]]].concat();
        }
    }
}
