//! Removes operations that change no bit, such as `x * 1`, `x.T.T` and a constant `where`.
//!
//! It comes after differentiation. Before it, dropping `x * 1` would merge two lists of cotangent
//! terms, and so change the order in which a gradient is added up.
//!
//! `x + 0` stays, since it turns -0 into +0. So do `x * 0` and `x - x`, which may be NaN.

use ebbtide_ir::{
    Binary, Block, Inst, Op, Span, Sweeps, Tables, Unary, Value, impure_ops, stack_ops,
};
use rustc_hash::FxHashMap;

pub fn simplify(Sweeps { tables, phases }: &mut Sweeps) {
    let mut literals = FxHashMap::default();
    for phase in phases {
        for block in Sweeps::blocks_mut(std::slice::from_mut(phase)) {
            let (names, undoable) = Default::default();
            let mut simplifier = Simplifier {
                tables,
                literals: &mut literals,
                names,
                undoable,
                needs_pruning: false,
            };
            simplifier.block(block);
            if simplifier.needs_pruning {
                ebbtide_adjoint::prune(block);
            }
        }
        if phase.steps.is_none() {
            for (&fixed, result) in phase.finals.iter().zip(&phase.first.results[1..]) {
                literals.extend(literals.get(result).map(|&number| (fixed, number)));
            }
        }
    }
}

/// The work on one of a phase's blocks.
struct Simplifier<'a> {
    tables: &'a Tables,
    /// The values that are one number throughout, those of earlier phases included.
    literals: &'a mut FxHashMap<Value, f64>,
    /// What stands for each value that has gone.
    names: FxHashMap<Value, Value>,
    /// The operation and the argument behind each value that a later operation might undo.
    undoable: FxHashMap<Value, (Op, Value)>,
    /// Whether a rewrite has dropped a use, so that other instructions may be dead.
    needs_pruning: bool,
}

impl Simplifier<'_> {
    fn block(&mut self, block: &mut Block) {
        block.insts.retain_mut(|inst| {
            self.rename(&mut inst.args);
            inst.op.blocks_mut().for_each(|nested| self.block(nested));
            self.join_transposes(inst);
            self.look_past_layers(inst);
            let stays = self.same_as(inst).is_none_or(|same| self.replace(inst, same));
            self.learn(inst);
            stays
        });
        self.rename(&mut block.results);
    }

    /// A value that gives the instruction's output when it is broadcast.
    fn same_as(&self, Inst { op, args, outs, .. }: &Inst) -> Option<Value> {
        let literal = |position: usize| self.literals.get(&args[position]);
        let beside = |position: usize, identity: f64| {
            literal(position)
                .filter(|x| x.to_bits() == identity.to_bits())
                .map(|_| args[1 - position])
        };
        let has_type = |x: &Value| self.tables[*x] == self.tables[outs[0]];
        let first_if = |is_whole: bool| Some(args[0]).filter(|x| is_whole && has_type(x));
        let undone =
            || self.undoable.get(&args[0]).filter(|(inner, _)| inner == op).map(|&(_, x)| x);
        match op {
            Op::Binary(Binary::Mul) => beside(1, 1.0).or_else(|| beside(0, 1.0)),
            Op::Binary(Binary::Div) => beside(1, 1.0),
            Op::Binary(Binary::Add) => beside(1, -0.0).or_else(|| beside(0, -0.0)),
            Op::Binary(Binary::Sub) => beside(1, 0.0),
            Op::Unary(Unary::Neg) => undone(),
            Op::Select if args[1] == args[2] => Some(args[1]),
            Op::Select => literal(0).map(|&truth| args[if truth != 0.0 { 1 } else { 2 }]),
            Op::Reshape => first_if(true).or_else(|| undone().filter(has_type)),
            Op::Unary(Unary::Cast) | Op::Broadcast => first_if(true),
            Op::Transpose { order } => first_if(order.is_sorted()),
            Op::Window { offset } => first_if(offset.iter().all(|&shift| shift == 0)),
            Op::Slice(region) => first_if(region.iter().all(|span| span.step == 1)),
            Op::Const(_) | Op::Unary(_) | Op::Binary(_) | Op::Update { .. } => None,
            Op::Gather { .. } | Op::Scatter { .. } | Op::Reduce { .. } | Op::Cumsum { .. } => None,
            Op::Tridiagonal { .. } | Op::MulAdd { .. } | Op::StopGradient | Op::Fused(_) => None,
            stack_ops!() | ebbtide_ir::frame_ops!() | impure_ops!() => None,
        }
    }

    /// Returns whether the instruction must stay, if only to broadcast.
    fn replace(&mut self, inst: &mut Inst, same: Value) -> bool {
        let (from, to) = (&self.tables[same], &self.tables[inst.outs[0]]);
        if from.dtype != to.dtype || inst.is_range_checked(self.tables) {
            return true;
        }
        self.needs_pruning |= inst.args != [same];
        if from == to {
            self.names.insert(inst.outs[0], same);
        } else {
            (inst.op, inst.args) = (Op::Broadcast, vec![same]);
        }
        from != to
    }

    fn join_transposes(&mut self, inst: &mut Inst) {
        if let Op::Transpose { order } = &mut inst.op
            && let Some((Op::Transpose { order: inner }, x)) = self.undoable.get(&inst.args[0])
        {
            (*order, inst.args[0]) = (order.iter().map(|&axis| inner[axis]).collect(), *x);
            self.needs_pruning = true;
        }
    }

    /// The adjoint of a loop over layers reads each from an array in which it has cleared others.
    fn look_past_layers(&mut self, inst: &mut Inst) {
        let Op::Slice(read) = &inst.op else { return };
        while let Some((Op::Update { region, .. }, base)) = self.undoable.get(&inst.args[0])
            && is_layer(read, &self.tables[*base].shape)
            && region != read
        {
            inst.args[0] = *base;
            self.needs_pruning = true;
        }
    }

    fn learn(&mut self, Inst { op, args, outs, .. }: &Inst) {
        if let Op::Const(numbers) = op
            && let [number] = numbers[..]
        {
            self.literals.insert(outs[0], number);
        }
        if matches!(op, Op::Broadcast | Op::Reshape) {
            self.literals.extend(self.literals.get(&args[0]).map(|&number| (outs[0], number)));
        }
        let sets_layer = matches!(op, Op::Update { region, .. } if is_layer(region, &self.tables[outs[0]].shape));
        if sets_layer || matches!(op, Op::Unary(Unary::Neg) | Op::Reshape | Op::Transpose { .. }) {
            self.undoable.insert(outs[0], (op.clone(), args[0]));
        }
    }

    fn rename(&self, values: &mut [Value]) {
        values.iter_mut().for_each(|value| *value = *self.names.get(value).unwrap_or(value));
    }
}

/// Whether a region is all of one of an array's layers.
fn is_layer(region: &[Span], shape: &[usize]) -> bool {
    let [layers, rows, columns] = region else { return false };
    let is_whole = |span: &Span, extent: usize| extent > 1 && *span == (0..extent).into();
    (layers.len, layers.step) == (1, 1) && is_whole(rows, shape[1]) && is_whole(columns, shape[2])
}
