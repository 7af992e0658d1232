//! The names under which the later runs read inputs and write outputs, and so get results of their own.

use super::Run;
use crate::{ClassedProgram, Inst, Op};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

impl Run {
    /// No model has such a name, since it could lead out of the folder that a result is unpacked in.
    pub fn alias(self, name: &str) -> Arc<str> {
        format!("../{self:?}/{name}").into()
    }
}

/// For each alias in a joined program, its run and the model's own name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Aliases(BTreeMap<Arc<str>, (Run, Arc<str>)>);

impl Aliases {
    pub fn of(program: &ClassedProgram) -> Self {
        let Some(reference) = &program.reference else { return Self::default() };
        let mut names = BTreeSet::from_iter(program.inputs.keys().cloned());
        for rank in &reference.ranks {
            rank.main.visit(&mut |Inst { op, .. }| {
                if let Op::Record { output, .. } = op {
                    names.extend([output.clone(), Self::of_magnitudes(output)]);
                }
            });
        }
        let of_run = |run: Run| names.iter().map(move |x| (run.alias(x), (run, x.clone())));
        Self(reference.runs().flat_map(of_run).collect())
    }

    /// The output in which a reference records the magnitudes of another's terms.
    pub fn of_magnitudes(output: &str) -> Arc<str> {
        format!("../the terms of {output}").into()
    }

    /// The later run that has this name, unless it is the job's own.
    pub fn run(&self, name: &str) -> Option<Run> {
        self.0.get(name).map(|&(run, _)| run)
    }

    /// What the model calls it.
    pub fn original<'a>(&'a self, name: &'a str) -> &'a str {
        self.0.get(name).map_or(name, |(_, original)| original)
    }
}
