//! The rules of the form that runs.

use super::VerifyError;
use super::scope::{Rules, Scopes};
use crate::problem::require;
use crate::typing::{decision, same_types};
use crate::*;

struct Lowered;

impl Rules<'_> for Lowered {
    const REDEFINES: bool = true;
    const MAX_DEPTH: usize = MAX_LOWERED_DEPTH;

    fn check(&mut self, inst: &Inst, _: &[(&Op, usize)]) -> Result<(), Problem> {
        let lowered = !matches!(
            inst.op,
            Op::TimeLoop { .. } | Op::Custom { .. } | Op::AssumeEqual(_) | Op::FixedPoint { .. }
        );
        require!(lowered, Malformed, "`{}` cannot be in a sweep", inst.op.name());
        Ok(())
    }
}

impl Sweeps {
    /// Checks what a pass made of a verified program.
    pub fn verify(&self) -> Result<(), VerifyError> {
        let mut scopes = Scopes::new(&self.tables, Lowered)?;
        for phase in &self.phases {
            scopes.require_live(&phase.initial)?;
            scopes.block(&phase.first)?;
            scopes.block(&phase.lagging)?;
            phase.reverse.iter().try_for_each(|reverse| scopes.block(&reverse.again))?;
            scopes.define(&phase.finals)?;
        }
        for reverse in self.phases.iter().rev().flat_map(|phase| &phase.reverse) {
            scopes.block(&reverse.start)?;
            scopes.block(&reverse.step)?;
            scopes.define(&reverse.finals)?;
        }
        self.phases.iter().enumerate().try_for_each(|(index, phase)| {
            let named = |problem| Problem::Malformed(format!("in phase {index}, {problem}")).into();
            self.check_signatures(phase).map_err(named)
        })
    }

    fn check_signatures(&self, phase: &Phase) -> Result<(), Problem> {
        let types = |lists: &[&[Value]]| -> Vec<Type> {
            lists.iter().copied().flatten().map(|&value| self.tables[value].clone()).collect()
        };
        let expect = |given: &[Value], wanted: &[&[Value]], what: &str| {
            same_types(&types(wanted), &types(&[given]), &format!("{what} must have the right"))
        };
        let Phase { initial, finals, first, lagging, .. } = phase;
        let count = phase.reverse.as_ref().map_or(0, |reverse| reverse.kept);
        let kept = first.results.get(1 + finals.len()..).and_then(|rest| rest.get(..count));
        let Some(kept) = kept else {
            return Err(Problem::Malformed("`first` has too few results".into()));
        };
        // A stretch that runs once has no state coming in, in either direction.
        let carried = |state| if phase.steps.is_some() { state } else { &[][..] };

        decision(&self.tables[first.results[0]], "the first result of `first`")?;
        expect(initial, &[carried(finals)], "the initial state")?;
        expect(&first.params, &[initial], "the parameters of `first`")?;
        expect(&first.results[1..], &[finals, kept, &lagging.params], "the results of `first`")?;
        expect(&lagging.results, &[], "the results of `lagging`")?;
        if let Some(Reverse { again, start, step, finals: adjoint, .. }) = &phase.reverse {
            let given = [initial, finals, kept, carried(adjoint)];
            expect(&again.params, &[initial], "the parameters of `again`")?;
            expect(&again.results, &[finals, kept], "the results of `again`")?;
            expect(&start.params, &[], "the parameters of `start`")?;
            expect(&start.results, &[carried(adjoint)], "the results of `start`")?;
            expect(&step.params, &given, "the parameters of `step`")?;
            expect(&step.results, &[adjoint], "the results of `step`")?;
        }
        Ok(())
    }
}
