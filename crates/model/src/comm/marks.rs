//! Tells the trace what goes into each collective and what comes out, so that the misfit can be
//! checked against that of one rank.

use super::Comm;
use crate::trace::{self, Mark, emit_as};
use crate::{Traced, constant};
use ebbtide_ir::{DType, Group, Op, Reduction};

impl Comm {
    /// Whether both are one communicator, on whichever of its ranks.
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        self.id == other.id
    }

    pub(crate) fn identity(&self) -> u64 {
        self.id.0
    }

    #[track_caller]
    pub(crate) fn has_all_ranks(&self) -> bool {
        trace::with(|recorder| recorder.ranks == self.size)
    }

    /// Notes what this rank gives to this collective call, and how the ranks' are combined. To
    /// gather or to broadcast counts as to sum.
    #[track_caller]
    pub(crate) fn give(&self, x: Traced, combined: Reduction) {
        let given = trace::with(|recorder| recorder.value(x));
        let place = constant(DType::Bool, &[0], &[0.0]);
        trace::mark(place, Mark::Gives { call: self.context, given, combined });
    }

    /// Notes that `found` is one of the ranks' `given` indices.
    #[track_caller]
    pub(crate) fn find(&self, given: Traced, found: Traced) {
        let [given, found] = trace::with(|recorder| [given, found].map(|x| recorder.value(x)));
        trace::mark(constant(DType::Bool, &[0], &[0.0]), Mark::Finds { given, found });
    }

    /// Notes that all the ranks hold this term alike.
    #[track_caller]
    pub(crate) fn share(&self, term: Traced) {
        let call = self.collective(format!("a shared term of {}", term.ty())).context;
        let term = trace::with(|recorder| recorder.value(term));
        trace::mark(constant(DType::Bool, &[0], &[0.0]), Mark::Shared { call, term });
    }

    /// Marks the result of this collective call as the same on all the ranks that get it.
    #[track_caller]
    pub(crate) fn replicated(&self, x: Traced, combined: Reduction) -> Traced {
        let copy = emit_as(Op::Reshape, &[x], &x.ty());
        let (ranks, site) = trace::with(|recorder| (recorder.ranks, recorder.builder.site()));
        let team = match &self.group {
            Group::Only(members) if self.size < ranks => members.iter().min().copied(),
            _ => None,
        };
        let is_sum = combined == Reduction::Sum;
        trace::mark(copy, Mark::Result { call: self.context, id: self.id, team, is_sum, site })
    }
}
