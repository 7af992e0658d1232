//! Work on fields that is in no kernel, but treats each column by itself, such as joining tracers.
//! Each block interprets it on a dense copy of just its own cells.

use ebbtide_ir::{Inst, Op, PreparedBlock, Tables, Type, Value};

#[derive(Debug)]
pub struct Columns {
    inst: Inst,
    /// Of its arguments, and then of its output.
    types: Vec<Type>,
}

impl Columns {
    /// `None` for other work, and for any that could fail on one block alone.
    pub fn new(inst: &Inst, tables: &Tables) -> Option<Self> {
        let is_field = |value: &Value| tables[*value].is_field;
        // The rules of types keep these off the grid's axes, if they give a field.
        let is_apart = match &inst.op {
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::MulAdd { .. } | Op::Broadcast => true,
            Op::Transpose { .. } | Op::Slice(_) | Op::Update { .. } => true,
            Op::Reduce { .. } | Op::Cumsum { .. } | Op::Tridiagonal { .. } => true,
            Op::Window { offset } => offset.ends_with(&[0, 0]),
            _ => false,
        };
        let suits = is_apart && is_field(&inst.outs[0]) && inst.args.iter().any(is_field);
        let types = inst.args.iter().chain(&inst.outs).map(|&value| tables[value].clone());
        (suits && !inst.is_range_checked(tables))
            .then(|| Self { inst: inst.clone(), types: types.collect() })
    }

    /// Those of its output.
    pub fn layers(&self) -> usize {
        self.types.last().and_then(Type::layers).expect("it gives a field")
    }

    /// For fields of so many rows and columns.
    pub fn on(&self, map: [usize; 2]) -> PreparedBlock {
        let (mut inst, mut tables) = (self.inst.clone(), Tables::default());
        for (value, ty) in inst.args.iter_mut().chain(&mut inst.outs).zip(&self.types) {
            let part = || Type::new(ty.dtype, &[&ty.shape[..ty.shape.len() - 2], &map].concat());
            *value = tables.new_value(if ty.is_field { part() } else { ty.clone() });
        }
        if let Op::Slice(region) | Op::Update { region, .. } = &mut inst.op {
            *region =
                [&region[..region.len() - 2], &map.map(|len| (0..len).into())].concat().into();
        }
        super::fields::alone(&inst, &tables)
    }
}
