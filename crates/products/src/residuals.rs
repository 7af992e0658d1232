//! Makes outputs of a model's residuals, so that a Gauss-Newton product can be a tangent's job and then
//! a gradient's. In one job the tangent would be in every snapshot, and be repeated with every step.

use crate::unfolded::{Unfolded, line};
use crate::writer::Writer;
use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::*;
use std::sync::Arc;

/// Beyond these, carrying the residuals' tangents between two jobs would cost more than it saves.
const MOST_OUTPUTS: usize = 64;
const MOST_ELEMENTS: f64 = (1 << 25) as f64;

/// A program whose misfit is half the sum of the squares of the outputs that are named. There is none if
/// the job is compared, since other ranks hold other residuals, or if a term is made in another way.
pub fn with_residuals_recorded(
    program: &ClassedProgram,
) -> Option<(ClassedProgram, Vec<Arc<str>>)> {
    program.reference.is_none().then_some(())?;
    let (job, found) = recorded(program, false);
    let is_cheap = found.names.len() <= MOST_OUTPUTS && found.elements <= MOST_ELEMENTS;
    (!found.names.is_empty() && !found.lacks_some && is_cheap).then(|| (job.fold(), found.names))
}

/// Records the residuals that it can, and tells whether that leaves none out. Of an inner loop only the
/// last turn remains, and that or a field only if it is cheap. The program must be compared with nothing.
pub fn with_residuals_shown(program: &ClassedProgram) -> (ClassedProgram, Vec<Arc<str>>, bool) {
    let (job, found) = recorded(program, true);
    (job.fold(), found.names, !found.lacks_some)
}

fn recorded(program: &ClassedProgram, unwraps: bool) -> (Unfolded, Found) {
    let halo = if let Blocks::Whole(whole) = &program.blocks { whole.frame.halo } else { 0 };
    let mut found = Found { unwraps, margin: Frame::COMPUTED_HALOS * halo, ..Found::default() };
    let mut job = Unfolded::new(program, "gauss-newton");
    job.drop_adjoint_fields();
    for RankProgram { tables, main } in &mut job.program.ranks {
        found.record(main, tables, 1.0, false);
    }
    (job, found)
}

#[derive(Default)]
struct Found {
    /// Whether it looks into the copies, the masks and the totals of terms.
    unwraps: bool,
    /// That of a field on blocks.
    margin: usize,
    names: Vec<Arc<str>>,
    elements: f64,
    lacks_some: bool,
}

impl Found {
    fn record(&mut self, block: &mut Block, tables: &mut Tables, rows: f64, is_repeated: bool) {
        let mut w = Writer::new(tables);
        for mut inst in std::mem::take(&mut block.insts) {
            let inner_rows =
                if let Op::TimeLoop { steps, .. } = inst.op { steps as f64 } else { rows };
            let repeats = is_repeated || matches!(inst.op, Op::Repeat { .. });
            inst.op.blocks_mut().for_each(|x| self.record(x, w.tables, inner_rows, repeats));
            if inst.op == Op::AddMisfit {
                w.site = inst.site;
                let total = maker(inst.args[0], &w).filter(|x| self.unwraps && x.op == Op::Total);
                let term = total.unwrap_or(&inst).args[0];
                let elements = rows * w.tables[term].elements().max(1) as f64;
                let is_too_large = (is_repeated || w.tables[term].is_field)
                    && self.elements + elements > MOST_ELEMENTS;
                let residuals = self.residuals_of(term, &mut w).filter(|_| !is_too_large);
                // Each turn writes over the last.
                self.lacks_some |= residuals.is_none() || is_repeated;
                if let Some(residuals) = residuals {
                    self.elements += elements;
                    self.write(residuals, &mut w);
                }
            }
            w.insts.push(inst);
        }
        block.insts = w.insts;
    }

    fn write(&mut self, mut residuals: Value, w: &mut Writer) {
        let output: Arc<str> = format!("residuals, part {}", self.names.len()).into();
        self.names.push(output.clone());
        let mut shape = w.tables[residuals].shape.to_vec();
        if w.tables[residuals].is_field {
            let (layers, mut offset) = (shape.len() - 2, vec![0; shape.len()]);
            offset[layers..].fill(self.margin as isize);
            shape[layers..].iter_mut().for_each(|extent| *extent -= 2 * self.margin);
            let (op, ty) = (Op::Window { offset: offset.into() }, Type::new(DType::Float, &shape));
            residuals = w.push(op, &[residuals], Some(&ty))[0];
        } else {
            let is_finite = w.is_finite(residuals);
            w.push(Op::Check { message: "a residual is not finite".into() }, &[is_finite], None);
        }
        let selection = shape.iter().map(|&extent| (0..extent).into()).collect();
        w.push(Op::Record { output, shape: shape.into(), selection }, &[residuals], None);
    }

    /// `r`, if the term is `0.5 * (r * r)` as `add_residuals` wrote it.
    fn residuals_of(&self, term: Value, w: &mut Writer) -> Option<Value> {
        let is_zero = |x: Value| maker(x, w).is_some_and(|x| x.op == Op::Const([0.0].into()));
        let Inst { op, args, .. } = maker(term, w)?;
        match op {
            Op::Reshape if self.unwraps => {
                let (ty, residuals) = (w.tables[term].clone(), self.residuals_of(args[0], w)?);
                return Some(w.push(Op::Reshape, &[residuals], Some(&ty))[0]);
            }
            Op::Select if self.unwraps && is_zero(args[2]) => {
                let (cells, residuals) = (args[0], self.residuals_of(args[1], w)?);
                return Some(w.only_where(cells, residuals));
            }
            _ => {}
        }
        let factors = |product: Value| {
            let inst = maker(product, w)?;
            let is_ours =
                inst.op == Op::Binary(Binary::Mul) && line(w.tables, inst).contains(AS_RESIDUALS);
            is_ours.then(|| [inst.args[0], inst.args[1]])
        };
        let [first, second] = factors(factors(term)?[1])?;
        (first == second).then_some(first)
    }
}

fn maker<'a>(x: Value, w: &'a Writer) -> Option<&'a Inst> {
    w.insts.iter().rfind(|inst| inst.outs == [x])
}
