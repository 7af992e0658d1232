//! A product needs its outputs to be those of one rank, which earlier releases did not always show.

use crate::Error;
use ebbtide_ir::{ClassedProgram, Op};
use std::collections::BTreeSet;
use std::sync::Arc;

/// The outputs that are neither proved nor compared.
fn unchecked_outputs(program: &ClassedProgram) -> BTreeSet<Arc<str>> {
    let (check, mut names) = (program.rank_check(), BTreeSet::new());
    for class in program.classes.iter().filter(|_| program.reference.is_none()) {
        class.main.visit(&mut |inst| match &inst.op {
            Op::Record { output, .. } if check.passes_over(output) => {
                _ = names.insert(output.clone())
            }
            _ => {}
        });
    }
    names
}

pub fn require_checked(program: &ClassedProgram, names: &[Arc<str>]) -> Result<(), Error> {
    let first = unchecked_outputs(program).into_iter().find(|name| names.contains(name));
    first.map_or(Ok(()), |name| Err(Error::Unchecked(name)))
}
