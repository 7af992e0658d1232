//! Shorthands for the instructions that rules are written in.

use super::Emitter;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{DType, Op, Reduction, Shape, Shaped, Type, Unary, Value, output_types};
use std::sync::Arc;

impl Writer for Emitter {
    fn apply(&mut self, op: Op, args: &[Value]) -> Value {
        let args = self.with_lines_widened(&op, args);
        let ty = output_types(&op, &args, None, &self.tables).expect("rules keep types").remove(0);
        self.expression(op, args, ty)
    }

    fn float(&mut self, x: f64) -> Value {
        self.constant(DType::Float, x)
    }
}

impl Emitter {
    /// Rules carry what they know through a broadcast unchanged. On blocks that may be a *line*, with a
    /// number for each row, which can meet a field only as a field.
    fn with_lines_widened(&mut self, op: &Op, args: &[Value]) -> Vec<Value> {
        let field = args.iter().map(|&x| self.tables[x].clone()).find(|ty| ty.is_field);
        let (Some(field), Op::Binary(_) | Op::Select) = (field, op) else { return args.to_vec() };
        let frame = &field.shape[field.shape.len() - 2..];
        let widen = |&x: &Value| match self.tables[x].clone() {
            line if !line.is_field && line.shape.ends_with(&[frame[0], 1]) => {
                let shape = [&line.shape[..line.shape.len() - 2], frame].concat();
                self.expression(Op::Broadcast, vec![x], Type::field(line.dtype, &shape))
            }
            _ => x,
        };
        args.iter().map(widen).collect()
    }

    pub fn shape(&self, x: Value) -> Shape {
        self.tables[x].to_shape()
    }

    pub fn int(&mut self, n: i64) -> Value {
        self.constant(DType::Int, n as f64)
    }

    pub fn full(&mut self, ty: Type, x: f64) -> Value {
        self.expression(Op::Const([x].into()), Vec::new(), ty)
    }

    /// The type of a value's cotangent.
    pub fn floats(&self, like: Value) -> Type {
        self.tables[like].with_dtype(DType::Float)
    }

    pub fn cast(&mut self, x: Value, dtype: DType) -> Value {
        self.expression(Op::Unary(Unary::Cast), vec![x], self.tables[x].with_dtype(dtype))
    }

    pub fn reduce(&mut self, kind: Reduction, x: Value, axis: usize) -> Value {
        self.apply(Op::Reduce { kind, axis }, &[x])
    }

    pub fn broadcast(&mut self, x: Value, shape: &(impl Shaped + ?Sized)) -> Value {
        if self.has_shape(x, shape) { x } else { self.shaped(Op::Broadcast, x, shape) }
    }

    pub fn reshape(&mut self, x: Value, shape: &[usize]) -> Value {
        if *self.tables[x].shape == *shape { x } else { self.shaped(Op::Reshape, x, shape) }
    }

    pub fn window(
        &mut self,
        x: Value,
        offset: Arc<[isize]>,
        shape: &(impl Shaped + ?Sized),
    ) -> Value {
        let is_whole = self.has_shape(x, shape) && offset.iter().all(|&shift| shift == 0);
        if is_whole { x } else { self.shaped(Op::Window { offset }, x, shape) }
    }

    /// Undoes a broadcast from `shape`, by reducing along the axes that it stretched.
    pub fn unbroadcast(&mut self, kind: Reduction, mut x: Value, shape: &[usize]) -> Value {
        let wide = self.shape(x);
        let added = wide.len() - shape.len();
        for (axis, &extent) in wide.iter().enumerate() {
            if extent != axis.checked_sub(added).map_or(1, |axis| shape[axis]) {
                x = self.reduce(kind, x, axis);
            }
        }
        self.reshape(x, shape)
    }

    fn has_shape(&self, x: Value, shape: &(impl Shaped + ?Sized)) -> bool {
        self.tables[x] == shape.of(self.tables[x].dtype)
    }

    pub fn shaped(&mut self, op: Op, x: Value, shape: &(impl Shaped + ?Sized)) -> Value {
        let types = output_types(&op, &[x], Some(&shape.of(self.tables[x].dtype)), &self.tables);
        self.expression(op, vec![x], types.expect("rules keep types").remove(0))
    }
}
