//! The misfit's sensitivity to a model's state, through time.

use crate::array::whole;
use crate::error::{ensure, reject};
use crate::trace::{self, emit_effect};
use crate::{Error, Grid, Input, Mesh, Traced, when};
use ebbtide_ir::*;
use rustc_hash::FxHashSet;

/// Gives `x` back. A gradient then has the output `adjoint_NAME`: the misfit's derivative for a change
/// of what this gives. In a time loop it has a row for steps 0, `every`, and so on.
/// Ranks that make this call must hold one value.
#[track_caller]
#[must_use = "only what is made from the result has a part in the field"]
pub fn record_adjoint(name: &str, x: Traced, every: u64) -> Traced {
    let shape = x.shape();
    if trace::with(|recorder| recorder.ranks) > 1 {
        // This is checked as any record of a whole output is, and then taken out.
        let (output, selection) = (adjoint_input(name), whole(&shape).into());
        emit_effect(Op::Record { output, shape: shape[..].into(), selection }, &[x]);
    }
    record_adjoint_part(name, &shape, &whole(&shape), x, every)
}

/// The same for this rank's part of a global array. Where parts overlap, they add up.
#[track_caller]
#[must_use = "only what is made from the result has a part in the field"]
pub fn record_adjoint_part(
    name: &str,
    shape: &[usize],
    place: &[Pick],
    x: Traced,
    every: u64,
) -> Traced {
    nudged(name, shape, x, every, |input, row| input.read_picks(row, place).reshape(&x.shape()))
}

impl Grid {
    /// [`record_adjoint`] for a field. A cell's copies in halos change with it.
    #[track_caller]
    #[must_use = "only what is made from the result has a part in the field"]
    pub fn record_adjoint(&self, name: &str, field: Traced, every: u64) -> Traced {
        let tile = self.interior(field).shape();
        let fill = (field.shape() != tile).then(|| (-0.0).into());
        let shape = [&tile[..tile.len() - 2], &self.shape()].concat();
        nudged(name, &shape, field, every, |input, row| self.read_region(input, row, fill))
    }
}

impl Mesh {
    /// [`record_adjoint`] for a field. A node's ghosts change with it.
    #[track_caller]
    #[must_use = "only what is made from the result has a part in the field"]
    pub fn record_adjoint(&self, name: &str, field: Traced, every: u64) -> Traced {
        let own = self.interior(field).shape();
        let read = if field.shape() == own { Self::read } else { Self::read_padded };
        let shape = [&own[..own.len() - 1], &[self.owners().len()]].concat();
        nudged(name, &shape, field, every, |input, row| read(self, input, row))
    }
}

/// Adds the rank's part of an input of zeros, whose gradient is the field.
#[track_caller]
fn nudged(
    name: &str,
    shape: &[usize],
    x: Traced,
    every: u64,
    read: impl Fn(&Input, Option<Traced>) -> Traced,
) -> Traced {
    let output = format!("adjoint_{name}");
    check_output_name(&output).unwrap_or_else(|problem| reject(problem));
    ensure!(every > 0, Bounds, "`every` must be 1 or more");
    ensure!(x.dtype() == DType::Float, DType, "`{name}` is {}, and so has no adjoint", x.ty());
    let own = adjoint_input(name);
    let (step, repeating) = trace::with(|recorder| (recorder.step, recorder.repeating));
    ensure!(repeating == 0, Malformed, "an inner loop or a custom rule cannot record an adjoint");
    let rows = step.map(|(_, steps)| steps.div_ceil(every) as usize);
    let (row, shape) = (shape, [rows.as_slice(), shape].concat());
    let input = Input::never_stored(own, Type::new(DType::Float, &shape));
    // All ranks have the same loops, so other rows are those of another call.
    ensure!(
        shape == input.shape() || !input.shape().ends_with(row),
        Malformed,
        "{}",
        twice(&output)
    );
    let [here, there] = [&shape, input.shape()].map(ShapeText);
    ensure!(
        shape == input.shape(),
        Shape,
        "the adjoint of `{name}` has shape {here} here, but {there} in another call or on another \
         rank. Give each call its own name. Record a rank's part through its grid or mesh, or \
         give its global `shape` and this rank's part `at`"
    );
    match step {
        Some((n, _)) if every > 1 => {
            let row = || (n / every).cast(DType::Int);
            when((n % every).eq(0), || x + read(&input, Some(row())), || x)
        }
        _ => x + read(&input, step.map(|(n, _)| n)),
    }
}

fn twice(name: &str) -> String {
    format!(
        "another call records `{name}` too, and each needs a name of its own. If a spin-up shares \
         this step, give it another name there, or leave the call out"
    )
}

/// Refuses two calls with one name, whose fields would be added up.
pub(crate) fn check_names(RankProgram { tables, main }: &RankProgram) -> Result<(), Error> {
    let (mut seen, mut verdict) = (FxHashSet::default(), Ok(()));
    main.visit(&mut |inst| {
        if let Op::Read { input, .. } = &inst.op
            && let Some(name) = adjoint_output(input).filter(|&name| !seen.insert(name))
        {
            let line = &tables.sites[inst.site.line as usize];
            verdict = Err(Error::Job(format!("{line}: {}", twice(name))));
        }
    });
    verdict
}
