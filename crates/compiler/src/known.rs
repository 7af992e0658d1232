//! What is known of a program's values before it runs.

use ebbtide_ir::{Array, Block, DType, Inst, Op, Prepared, Span, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// The values of single integers and booleans.
pub type Counters = FxHashMap<Value, f64>;

/// Whether an instruction computes one integer or boolean from its arguments alone.
pub fn is_counter(inst: &Inst, tables: &Tables) -> bool {
    let is_single = |x: &Value| tables[*x].shape.is_empty() && tables[*x].dtype != DType::Float;
    inst.op.is_pure() && inst.args.iter().chain(&inst.outs).all(is_single)
}

/// Evaluates an instruction, if it is a counter whose arguments are known and it does not fail.
pub fn fold(inst: &Inst, tables: &Tables, counters: &mut Counters) {
    if !is_counter(inst, tables) {
        return;
    }
    let args = inst.args.iter().map(|arg| counters.get(arg).map(|&x| Array::scalar(x)));
    let Some(args) = args.collect::<Option<Vec<_>>>() else { return };
    let base = args.first().cloned().unwrap_or_default();
    if let Ok(out) = Prepared::new(inst, tables).eval(base, &Vec::from_iter(&args)) {
        counters.insert(inst.outs[0], out[0]);
    }
}

/// The index of a gather or a scatter, if it is a single one, and the extent that it indexes.
pub fn single_index(inst: &Inst, tables: &Tables) -> Option<(Value, usize)> {
    let (Op::Gather { axis } | Op::Scatter { axis, .. }) = inst.op else { return None };
    let index = inst.args[1];
    tables[index].shape.is_empty().then(|| (index, tables[inst.args[0]].shape[axis]))
}

/// The region that a window takes, if it lies within its array.
pub fn trimmed(offset: &[isize], from: Value, to: Value, tables: &Tables) -> Option<Vec<Span>> {
    let inside = |axis: usize| {
        let start = usize::try_from(offset[axis]).ok()?;
        let end = start + tables[to].shape[axis];
        (end <= tables[from].shape[axis]).then(|| Span::from(start..end))
    };
    (0..offset.len()).map(inside).collect()
}

pub struct Known {
    constants: FxHashMap<Value, Arc<[f64]>>,
    /// The values that may change from one turn of a loop to the next.
    varying: FxHashSet<Value>,
}

impl Known {
    pub fn of(main: &Block, tables: &Tables) -> Self {
        let mut known = Self { constants: FxHashMap::default(), varying: FxHashSet::default() };
        known.block(main, false, tables);
        known
    }

    fn block(&mut self, block: &Block, in_loop: bool, tables: &Tables) {
        self.varying.extend(block.params.iter().filter(|_| in_loop));
        for inst in &block.insts {
            if let Op::Const(numbers) = &inst.op {
                self.constants.insert(inst.outs[0], numbers.clone());
            }
            let is_part = match &inst.op {
                Op::Window { offset } => {
                    trimmed(offset, inst.args[0], inst.outs[0], tables).is_some()
                }
                op => {
                    matches!(op, Op::Slice(_) | Op::Reshape | Op::Broadcast | Op::Transpose { .. })
                }
            };
            if is_part && let Some(number) = self.literal(inst.args[0]) {
                self.constants.insert(inst.outs[0], [number].into());
            }
            let loops = matches!(inst.op, Op::TimeLoop { .. } | Op::Repeat { .. });
            inst.op.blocks().for_each(|nested| self.block(nested, in_loop || loops, tables));
            let is_expression = inst.op.is_pure() || matches!(inst.op, Op::Read { .. });
            if in_loop && (!is_expression || self.varies(inst)) {
                self.varying.extend(&inst.outs);
            }
        }
    }

    /// Whether an instruction must stay in its loop, for the sake of its arguments.
    pub fn varies(&self, inst: &Inst) -> bool {
        inst.args.iter().any(|arg| self.varying.contains(arg))
    }

    /// The one number that fills a value.
    pub fn literal(&self, value: Value) -> Option<f64> {
        self.constants.get(&value).filter(|numbers| numbers.len() == 1).map(|numbers| numbers[0])
    }

    /// The indices of a gather or a scatter, if they are constant and all in bounds.
    pub fn indices(&self, inst: &Inst, tables: &Tables) -> Option<Vec<usize>> {
        let (Op::Gather { axis } | Op::Scatter { axis, .. }) = inst.op else { return None };
        let (numbers, extent) =
            (self.constants.get(&inst.args[1])?, tables[inst.args[0]].shape[axis]);
        let all = numbers.iter().cycle().take(tables[inst.args[1]].elements());
        all.map(|&index| (0.0..extent as f64).contains(&index).then_some(index as usize)).collect()
    }
}
