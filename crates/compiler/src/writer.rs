//! Writes the instructions of a block that a pass rebuilds.

use ebbtide_ir::{Binary, DType, Inst, Op, Shaped, Site, Span, Tables, Type, Value, output_types};

pub struct Writer<'a> {
    pub tables: &'a mut Tables,
    /// The source position of the instructions that follow.
    pub site: Site,
    pub insts: Vec<Inst>,
}

impl<'a> Writer<'a> {
    pub fn new(tables: &'a mut Tables) -> Self {
        Self { tables, site: Site::default(), insts: Vec::new() }
    }

    pub fn shape(&self, x: Value) -> Vec<usize> {
        self.tables[x].shape.to_vec()
    }

    /// `stated` is as for [`output_types`].
    pub fn push(&mut self, op: Op, args: &[Value], stated: Option<Type>) -> Vec<Value> {
        let types = output_types(&op, args, stated.as_ref(), self.tables);
        let types = types.expect("passes keep types").into_iter();
        let outs = Vec::from_iter(types.map(|ty| self.tables.new_value(ty)));
        self.insts.push(Inst { op, args: args.to_vec(), outs: outs.clone(), site: self.site });
        outs
    }

    pub fn apply(&mut self, op: Op, args: &[Value]) -> Value {
        self.push(op, args, None)[0]
    }

    pub fn binary(&mut self, f: Binary, a: Value, b: Value) -> Value {
        self.apply(Op::Binary(f), &[a, b])
    }

    pub fn constant(&mut self, dtype: DType, shape: &[usize], numbers: &[f64]) -> Value {
        self.filled(Type::new(dtype, shape), numbers)
    }

    pub fn filled(&mut self, ty: Type, numbers: &[f64]) -> Value {
        self.push(Op::Const(numbers.into()), &[], Some(ty))[0]
    }

    pub fn index(&mut self, index: usize) -> Value {
        self.constant(DType::Int, &[], &[index as f64])
    }

    pub fn reshape(&mut self, x: Value, shape: &[usize]) -> Value {
        if self.shape(x) == shape { x } else { self.shaped(Op::Reshape, x, shape) }
    }

    /// Widens the type too.
    pub fn broadcast(&mut self, mut x: Value, to: &Type) -> Value {
        if self.tables[x].dtype != to.dtype {
            let ty = self.tables[x].with_dtype(to.dtype);
            x = self.push(Op::Unary(ebbtide_ir::Unary::Cast), &[x], Some(ty))[0];
        }
        if self.tables[x] == *to { x } else { self.push(Op::Broadcast, &[x], Some(to.clone()))[0] }
    }

    pub fn window(&mut self, x: Value, offset: &[isize], shape: &(impl Shaped + ?Sized)) -> Value {
        let ty = &self.tables[x];
        let is_whole = *ty == shape.of(ty.dtype) && offset.iter().all(|&shift| shift == 0);
        if is_whole { x } else { self.shaped(Op::Window { offset: offset.into() }, x, shape) }
    }

    pub fn slice(&mut self, x: Value, region: &[Span]) -> Value {
        if region == whole(&self.shape(x)) { x } else { self.apply(Op::Slice(region.into()), &[x]) }
    }

    pub fn update(&mut self, base: Value, region: &[Span], part: Value, add: bool) -> Value {
        self.apply(Op::Update { region: region.into(), add }, &[base, part])
    }

    fn shaped(&mut self, op: Op, x: Value, shape: &(impl Shaped + ?Sized)) -> Value {
        self.push(op, &[x], Some(shape.of(self.tables[x].dtype)))[0]
    }
}

pub fn whole(shape: &[usize]) -> Vec<Span> {
    shape.iter().map(|&extent| Span::from(0..extent)).collect()
}

/// The region that holds one position of an axis, and all of the others.
pub fn at_position(shape: &[usize], axis: usize, position: usize) -> Vec<Span> {
    let mut region = whole(shape);
    region[axis] = (position..position + 1).into();
    region
}

/// The extents other than 1.
pub fn long_extents(shape: &[usize]) -> impl Iterator<Item = usize> {
    shape.iter().copied().filter(|&extent| extent != 1)
}
