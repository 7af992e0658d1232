//! Vector-Jacobian products. Each record becomes a term of the misfit, weighted by a new input.
//!
//! Data may decide which steps give an output a row, and which of several writes stands. So a forward
//! run first records those, in the place of the values.

mod writes;

use crate::unfolded::{Outputs, Unfolded, retain};
use crate::writer::Writer;
use crate::{Error, REWRITTEN_FOR, coverage};
use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use writes::{Write, contested, rewrite};

/// Row-major arrays, by name.
pub type Arrays = BTreeMap<Arc<str>, (Type, Vec<f64>)>;

pub struct Weighted {
    /// Its gradient is the product. It reads [`weights_of`] each result.
    pub program: ClassedProgram,
    /// Its other new inputs. They hold for the model's inputs that they were found with.
    pub tables: Arrays,
}

pub fn weights_of(result: &str) -> Arc<str> {
    format!("the weights of {result}").into()
}

fn rows_of(output: &str) -> Arc<str> {
    format!("the rows of {output}").into()
}

fn writers_of(output: &str, division: usize) -> Arc<str> {
    format!("the writers of {output} in run {division}").into()
}

/// `results` are outputs, or the misfit. `run` gives the outputs of a forward run.
pub fn weighted<E: From<Error>>(
    program: &ClassedProgram,
    results: &[Arc<str>],
    mut run: impl FnMut(ClassedProgram) -> Result<Arrays, E>,
) -> Result<Weighted, E> {
    coverage::require_checked(program, results)?;
    let mut job = Unfolded::new(program, "vjp");
    // Weights for recorded residuals complete a Gauss-Newton product.
    job.program
        .notes
        .extend(program.notes.get(REWRITTEN_FOR).map(|it| (REWRITTEN_FOR.into(), it.clone())));
    let outputs = job.keep_only(results)?;

    let mut tables = Arrays::new();
    let contests = Vec::from_iter(job.divisions().map(|ranks| contested(ranks)));
    for (division, contested) in contests.iter().enumerate() {
        let finds_rows = division == 0 && outputs.values().any(|output| output.has_rows);
        if finds_rows || !contested.is_empty() {
            tables.extend(run(survey(job.alone(division), division, contested))?);
        }
    }
    let firsts = describe(&outputs, &mut tables, &mut job.program.inputs);
    if results.iter().any(|name| &**name == crate::MISFIT) {
        job.program.inputs.insert(weights_of(crate::MISFIT), Type::scalar(DType::Float));
    }
    for ((division, ranks), contested) in job.divisions().enumerate().zip(&contests) {
        rewrite(ranks, &weigh_term, &|w, write| {
            let writers =
                contested.contains(write.output).then(|| writers_of(write.output, division));
            weigh_record(w, write, firsts.get(write.output).copied(), writers);
        });
    }
    Ok(Weighted { program: job.fold(), tables })
}

/// Records when each output is written, and by which write. All else is dead, but for messages.
fn survey(mut job: Unfolded, division: usize, contested: &[Arc<str>]) -> ClassedProgram {
    job.program.notes.insert(REWRITTEN_FOR.into(), "survey".into());
    job.drop_adjoint_fields();
    for rank in &mut job.program.ranks {
        retain(&mut rank.main, &|inst| !matches!(inst.op, Op::Check { .. }));
    }
    rewrite(&mut job.program.ranks, &|_, _| {}, &|w, write| {
        if let Some(step) = write.step(w, 0.0).filter(|_| division == 0) {
            let (output, shape, selection) = (rows_of(write.output), [].into(), [].into());
            w.push(Op::Record { output, shape, selection }, &[step], None);
        }
        if contested.contains(write.output) {
            let (output, number) = (writers_of(write.output, division), write.number(w));
            let (shape, selection) = (write.shape.clone(), write.selection.clone());
            let numbers = w.broadcast(number, &w.shape(write.value));
            w.push(Op::Record { output, shape, selection }, &[numbers], None);
        }
    });
    job.fold()
}

/// Turns each list of steps into a table of rows, and lists the new inputs. Gives the step with which
/// each table begins.
fn describe(
    outputs: &Outputs,
    tables: &mut Arrays,
    inputs: &mut BTreeMap<Arc<str>, Type>,
) -> BTreeMap<Arc<str>, f64> {
    let mut firsts = BTreeMap::new();
    for (name, output) in outputs {
        let mut shape = output.shape.to_vec();
        if let Some((ty, steps)) = tables.get_mut(&rows_of(name)) {
            shape.insert(0, steps.len());
            let [first, last] = [steps.first(), steps.last()].map(|x| x.copied().unwrap_or(0.0));
            let mut rows = vec![-1.0; (last - first) as usize + 1];
            (0..).zip(&*steps).for_each(|(row, step)| rows[(step - first) as usize] = row.into());
            (*ty, *steps) = (Type::new(DType::Int, &[rows.len()]), rows);
            firsts.insert(name.clone(), first);
        }
        inputs.insert(weights_of(name), Type::new(DType::Float, &shape));
    }
    inputs.extend(tables.iter().map(|(name, (ty, _))| (name.clone(), ty.clone())));
    firsts
}

fn weigh_term(w: &mut Writer, term: Value) {
    let weight = read(w, weights_of(crate::MISFIT), DType::Float, &[], None);
    let weighted = w.binary(Binary::Mul, weight, term);
    w.push(Op::AddMisfit, &[weighted], None);
}

fn weigh_record(w: &mut Writer, write: &Write, first: Option<f64>, writers: Option<Arc<str>>) {
    let Write { output, selection, value, .. } = *write;
    let step = first.and_then(|first| write.step(w, first));
    let row = step.map(|step| read(w, rows_of(output), DType::Int, &[], Some(step)));
    // A gap, such as land, has no weight.
    let mut counts = w.binary(Binary::Equal, value, value);
    if let Some(writers) = writers {
        let (winner, own) = (read(w, writers, DType::Float, selection, row), write.number(w));
        let stands = w.binary(Binary::Equal, winner, own);
        counts = w.binary(Binary::And, counts, stands);
    }
    let weights = read(w, weights_of(output), DType::Float, selection, row);
    let weights = w.only_where(counts, weights);
    let terms = w.binary(Binary::Scale, weights, value);
    w.push(Op::AddMisfit, &[terms], None);
}

fn read(w: &mut Writer, input: Arc<str>, dtype: DType, at: &[Pick], row: Option<Value>) -> Value {
    w.push(Op::Read { input, selection: at.into() }, row.as_slice(), Some(&Type::scalar(dtype)))[0]
}
