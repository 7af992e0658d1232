//! Makes outputs of a model's residuals, so that a Gauss-Newton product can be a tangent's job and then
//! a gradient's. In one job the tangent would be in every snapshot, and be repeated with every step.

use crate::unfolded::{Unfolded, line};
use crate::writer::Writer;
use ebbtide_ir::*;
use std::sync::Arc;

/// Beyond these, carrying the residuals' tangents between two jobs would cost more than it saves.
const MOST_OUTPUTS: usize = 64;
const MOST_ELEMENTS: f64 = (1 << 25) as f64;

/// What it may cost to record them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Worth {
    AProduct,
    Anything,
}

/// A program whose misfit is half the sum of the squares of the outputs that are named. There is none if
/// the job is compared, since other ranks hold other residuals, or if a term is made in another way.
pub fn with_residuals_recorded(
    program: &ClassedProgram,
    worth: Worth,
) -> Option<(ClassedProgram, Vec<Arc<str>>)> {
    program.reference.is_none().then_some(())?;
    let (mut job, mut found) = (Unfolded::new(program, "gauss-newton"), Found::default());
    job.drop_adjoint_fields();
    for RankProgram { tables, main } in &mut job.program.ranks {
        found.record(main, tables, 1.0)?;
    }
    let is_cheap = found.names.len() <= MOST_OUTPUTS && found.elements <= MOST_ELEMENTS;
    (!found.names.is_empty() && (is_cheap || worth == Worth::Anything))
        .then(|| (job.fold(), found.names))
}

#[derive(Default)]
struct Found {
    names: Vec<Arc<str>>,
    elements: f64,
}

impl Found {
    fn record(&mut self, block: &mut Block, tables: &mut Tables, rows: f64) -> Option<()> {
        let mut w = Writer::new(tables);
        for mut inst in std::mem::take(&mut block.insts) {
            let inner_rows = match inst.op {
                Op::TimeLoop { steps, .. } => steps as f64,
                // Each turn would write over the last.
                Op::Repeat { .. } => f64::INFINITY,
                _ => rows,
            };
            inst.op
                .blocks_mut()
                .try_for_each(|nested| self.record(nested, w.tables, inner_rows))?;
            if inst.op == Op::AddMisfit {
                let residuals = residuals_of(&inst, &w)?;
                let output: Arc<str> = format!("residuals, part {}", self.names.len()).into();
                self.names.push(output.clone());
                self.elements += rows * w.tables[residuals].elements().max(1) as f64;
                rows.is_finite().then_some(())?;

                w.site = inst.site;
                let (is_finite, shape) = (w.is_finite(residuals), w.shape(residuals));
                w.push(
                    Op::Check { message: "a residual is not finite".into() },
                    &[is_finite],
                    None,
                );
                let selection = shape.iter().map(|&extent| (0..extent).into()).collect();
                w.push(
                    Op::Record { output, shape: shape[..].into(), selection },
                    &[residuals],
                    None,
                );
            }
            w.insts.push(inst);
        }
        block.insts = w.insts;
        Some(())
    }
}

/// `r`, if this adds `0.5 * (r * r)` just as `add_residuals` wrote it.
fn residuals_of(term: &Inst, w: &Writer) -> Option<Value> {
    let factors = |product: Value| {
        let inst = w.insts.iter().rfind(|inst| inst.outs == [product])?;
        let is_ours =
            inst.op == Op::Binary(Binary::Mul) && line(w.tables, inst).contains(AS_RESIDUALS);
        is_ours.then(|| [inst.args[0], inst.args[1]])
    };
    let [first, second] = factors(factors(term.args[0])?[1])?;
    (first == second).then_some(first)
}
