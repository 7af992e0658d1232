//! Writes instructions beside those of a verified program, whose values keep their names.

use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::*;
use rustc_hash::FxHashMap;

pub struct Writer<'a> {
    pub tables: &'a mut Tables,
    /// Those of the block that is being written.
    pub insts: Vec<Inst>,
    pub site: Site,
}

impl elementwise::Writer for Writer<'_> {
    fn apply(&mut self, op: Op, args: &[Value]) -> Value {
        self.push(op, args, None)[0]
    }

    fn float(&mut self, x: f64) -> Value {
        self.full(&Type::scalar(DType::Float), x)
    }
}

impl<'a> Writer<'a> {
    pub fn new(tables: &'a mut Tables) -> Self {
        Self { tables, insts: Vec::new(), site: Site::default() }
    }

    pub fn push(&mut self, op: Op, args: &[Value], stated: Option<&Type>) -> Vec<Value> {
        let types = output_types(&op, args, stated, self.tables).expect("rules keep types");
        let outs = Vec::from_iter(types.into_iter().map(|ty| self.tables.new_value(ty)));
        self.define(&outs, op, args);
        outs
    }

    /// Writes an instruction whose outputs already have their names.
    pub fn define(&mut self, outs: &[Value], op: Op, args: &[Value]) {
        self.insts.push(Inst { op, args: args.to_vec(), outs: outs.to_vec(), site: self.site });
    }

    pub fn shape(&self, x: Value) -> Shape {
        self.tables[x].to_shape()
    }

    /// A new name with the type of `x`.
    pub fn like(&mut self, x: Value) -> Value {
        self.tables.new_value(self.tables[x].clone())
    }

    pub fn full(&mut self, ty: &Type, x: f64) -> Value {
        self.push(Op::Const([x].into()), &[], Some(ty))[0]
    }

    pub fn int(&mut self, n: f64) -> Value {
        self.full(&Type::scalar(DType::Int), n)
    }

    pub fn zeros(&mut self, shape: &(impl Shaped + ?Sized)) -> Value {
        self.full(&shape.of(DType::Float), 0.0)
    }

    pub fn cast(&mut self, x: Value, dtype: DType) -> Value {
        let ty = self.tables[x].with_dtype(dtype);
        if ty == self.tables[x] { x } else { self.push(Op::Unary(Unary::Cast), &[x], Some(&ty))[0] }
    }

    pub fn reshape(&mut self, x: Value, shape: &[usize]) -> Value {
        self.shaped(Op::Reshape, x, shape)
    }

    pub fn broadcast(&mut self, x: Value, shape: &(impl Shaped + ?Sized)) -> Value {
        self.shaped(Op::Broadcast, x, shape)
    }

    fn shaped(&mut self, op: Op, x: Value, shape: &(impl Shaped + ?Sized)) -> Value {
        let ty = shape.of(self.tables[x].dtype);
        if ty == self.tables[x] { x } else { self.push(op, &[x], Some(&ty))[0] }
    }

    pub fn stop_gradient(&mut self, x: Value) -> Value {
        self.apply(Op::StopGradient, &[x])
    }

    pub fn is_finite(&mut self, x: Value) -> Value {
        let size = self.unary(Unary::Abs, x);
        self.with_number(Binary::Less, size, f64::INFINITY)
    }

    /// A block with names of its own. Its messages meet only those of other copies with this `salt`.
    pub fn copy(&mut self, block: &Block, salt: u64) -> Block {
        let (mut copy, outer) = (block.clone(), block.captures());
        let mut names = FxHashMap::from_iter(outer.into_iter().map(|x| (x, x)));
        copy.map_values(&mut |x| *names.entry(x).or_insert_with(|| self.like(x)));
        self.set_apart(&mut copy, salt);
        copy
    }

    /// Writes such a copy here, and gives its results.
    pub fn inline(&mut self, block: &Block, args: &[Value], salt: u64) -> Vec<Value> {
        let mut copy = self.copy(block, salt);
        let names = FxHashMap::from_iter(copy.params.iter().copied().zip(args.iter().copied()));
        copy.map_values(&mut |x| names.get(&x).copied().unwrap_or(x));
        self.insts.extend(copy.insts);
        copy.results
    }

    fn set_apart(&mut self, block: &mut Block, salt: u64) {
        for inst in &mut block.insts {
            inst.op.blocks_mut().for_each(|nested| self.set_apart(nested, salt));
            let (Op::Send(Channel { context, .. })
            | Op::Wait(Channel { context, .. })
            | Op::Post { channel: Channel { context, .. }, .. }
            | Op::Probe { channel: Channel { context, .. }, .. }
            | Op::StartSum { context, .. }
            | Op::FinishSum { context }) = &mut inst.op
            else {
                continue;
            };
            let bound = self.tables.bounds.get(context).copied();
            *context = context.apart(salt);
            self.tables.bounds.extend(bound.map(|most| (*context, most)));
        }
    }
}
