//! Reverse-mode differentiation of whole programs, messages included.

mod emit;
mod graph;
mod lower;
mod prune;

use ebbtide_ir::{Inst, Op, Program, Sweeps};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

/// Why a program cannot be differentiated as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("cannot differentiate for `{name}`: the model does not read it (it reads {known})")]
    UnknownInput { name: String, known: String },
}

/// Each rank's sweeps for the gradient of the misfit with respect to the inputs named in `wrt`.
/// With none, they make a plain forward run. The program must have been verified.
pub fn differentiate(program: &Program, wrt: &[impl AsRef<str>]) -> Result<Vec<Sweeps>, Error> {
    assert!(wrt.is_empty(), "only plain runs so far");
    let ranks: Vec<_> = program.ranks.par_iter().map(lower::simplify).collect();
    let after_choices: FxHashSet<_> =
        ranks.par_iter().flat_map_iter(lower::sums_after_choices).collect();
    let mut ranks: Vec<_> =
        ranks.into_par_iter().map(|rank| lower::lower(rank, |_, _, _| Vec::new())).collect();
    prune::prune_repeats(&mut ranks);
    let finish = |mut rank: Sweeps| {
        rank.phases.iter_mut().for_each(|phase| lower::lag(phase, &rank.tables, &after_choices));
        lower::renumber(rank)
    };
    Ok(ranks.into_par_iter().map(finish).collect())
}

/// Whether an instruction, or one nested in it, passes a test.
fn contains(inst: &Inst, test: &impl Fn(&Op) -> bool) -> bool {
    test(&inst.op) || inst.op.blocks().flat_map(|b| &b.insts).any(|inner| contains(inner, test))
}

fn communicates(inst: &Inst) -> bool {
    contains(inst, &Op::communicates)
}
