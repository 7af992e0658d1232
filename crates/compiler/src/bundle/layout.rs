//! Where each part lies in a bundle.
//!
//! Between machines, a payload's layers are each predicted from those above. So a bundle has the
//! layers of its largest part, and each part has some columns of every layer.

use ebbtide_ir::{DType, Inst, Op, Region, Site, Tables, Threshold, Type, Value};

/// With more, padding the small parts would waste too much.
const MOST_LAYERS: usize = 128;
/// Shorter parts, such as corners, gain too little from layers to pay for padding.
const LEAST_LAYERED: Threshold = Threshold(128);

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Layout {
    pub ty: Type,
    /// The first column of each part, and then the end.
    edges: Vec<usize>,
}

/// Writes instructions.
pub struct Pen<'a> {
    pub insts: Vec<Inst>,
    pub tables: &'a mut Tables,
    pub site: Site,
}

impl Layout {
    /// For the types that the parts are sent with.
    pub fn new(parts: &[&Type]) -> Self {
        let largest = parts.iter().max_by_key(|part| part.elements()).expect("it has parts");
        let layers = match largest.shape[..] {
            [layers, _, ..]
                if layers <= MOST_LAYERS && largest.elements() >= LEAST_LAYERED.get() =>
            {
                layers
            }
            _ => 1,
        };
        let mut edges = vec![0];
        for part in parts {
            edges.push(edges[edges.len() - 1] + part.elements().div_ceil(layers));
        }
        Self { ty: Type::new(largest.dtype, &[layers, edges[parts.len()]]), edges }
    }

    pub fn pack(&self, parts: &[Value], pen: &mut Pen) -> Value {
        let mut columns = Vec::new();
        for (index, &part) in parts.iter().enumerate() {
            let shape = self.shape(index);
            let part = pen.resize(part, shape[0] * shape[1]);
            columns.push(pen.apply(Op::Reshape, vec![part], &shape));
        }
        let mut bundle = pen.constant(0.0, self.ty.clone());
        for (index, part) in columns.into_iter().enumerate() {
            let update = Op::Update { region: self.region(index), add: false };
            bundle = pen.apply(update, vec![bundle, part], &self.ty.shape);
        }
        bundle
    }

    /// Defines `part`.
    pub fn unpack(&self, bundle: Value, index: usize, part: Value, pen: &mut Pen) {
        let columns = pen.apply(Op::Slice(self.region(index)), vec![bundle], &self.shape(index));
        let elements = pen.resize(columns, pen.tables[part].elements());
        pen.push(Op::Reshape, vec![elements], vec![part]);
    }

    fn shape(&self, index: usize) -> [usize; 2] {
        [self.ty.shape[0], self.edges[index + 1] - self.edges[index]]
    }

    fn region(&self, index: usize) -> Region {
        [(0..self.ty.shape[0]).into(), (self.edges[index]..self.edges[index + 1]).into()].into()
    }
}

impl Pen<'_> {
    pub fn push(&mut self, op: Op, args: Vec<Value>, outs: Vec<Value>) {
        self.insts.push(Inst { op, args, outs, site: self.site });
    }

    pub fn make(&mut self, op: Op, args: Vec<Value>, ty: Type) -> Value {
        let out = self.tables.new_value(ty);
        self.push(op, args, vec![out]);
        out
    }

    pub fn int(&mut self, number: usize) -> Value {
        self.constant(number as f64, Type::scalar(DType::Int))
    }

    fn constant(&mut self, number: f64, ty: Type) -> Value {
        self.make(Op::Const([number].into()), Vec::new(), ty)
    }

    fn apply(&mut self, op: Op, args: Vec<Value>, shape: &[usize]) -> Value {
        let ty = Type::new(self.tables[args[0]].dtype, shape);
        self.make(op, args, ty)
    }

    /// The first `len` elements, padded with zeros.
    fn resize(&mut self, x: Value, len: usize) -> Value {
        let given = self.tables[x].elements();
        if given == len {
            return x;
        }
        let flat = self.apply(Op::Reshape, vec![x], &[given]);
        let op = match len < given {
            true => Op::Slice([(0..len).into()].into()),
            false => Op::Window { offset: [0].into() },
        };
        self.apply(op, vec![flat], &[len])
    }
}
