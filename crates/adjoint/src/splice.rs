//! Writes instructions into a traced program, whose own values keep their names.

use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{DType, Inst, Op, Site, Tables, Type, Value, output_types};

pub struct Splice<'a> {
    pub tables: &'a mut Tables,
    /// Those that have yet to be put in their block.
    pub insts: Vec<Inst>,
    pub site: Site,
}

impl<'a> Splice<'a> {
    pub fn new(tables: &'a mut Tables) -> Self {
        Self { tables, insts: Vec::new(), site: Site::default() }
    }

    pub fn push(&mut self, op: Op, args: &[Value], stated: Option<&Type>) -> Value {
        let mut types = output_types(&op, args, stated, self.tables).expect("passes keep types");
        let out = self.tables.new_value(types.remove(0));
        self.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site: self.site });
        out
    }
}

impl Writer for Splice<'_> {
    fn apply(&mut self, op: Op, args: &[Value]) -> Value {
        self.push(op, args, None)
    }

    fn float(&mut self, x: f64) -> Value {
        self.push(Op::Const([x].into()), &[], Some(&Type::scalar(DType::Float)))
    }
}
