//! Tells the trace which values other ranks have a part in, so that the misfit counts them rightly.

use super::{Comm, derive};
use crate::trace::{self, emit_as};
use crate::{Input, Traced};
use ebbtide_ir::{Group, Op};

impl Comm {
    /// Marks the result of this collective call as the same on all its ranks.
    pub(crate) fn replicated(&self, x: Traced, part: u8) -> Traced {
        let copy = emit_as(Op::Reshape, &[x], &x.ty());
        trace::with(|recorder| {
            let value = recorder.value(copy);
            recorder.hints.replicated.insert(value, derive(self.id, [part]));
        });
        copy
    }

    /// Marks an array as having cells that other ranks of this communicator have too.
    pub(crate) fn overlapping(&self, x: Traced) -> Traced {
        trace::with(|recorder| {
            let value = recorder.value(x);
            recorder.hints.overlapping.extend((self.size > 1).then_some(value));
        });
        x
    }

    /// Marks `padded` as `field` with other ranks' cells round it.
    pub(crate) fn exchanged(&self, field: Traced, padded: Traced) -> Traced {
        let has_grown = trace::with(|recorder| {
            let [field, padded] = [field, padded].map(|array| recorder.value(array));
            recorder.hints.exchanged.extend((padded != field).then_some((padded, field)));
            padded != field
        });
        if has_grown { self.overlapping(padded) } else { padded }
    }

    /// Marks an array as this rank's share of an input that the communicator has divided.
    pub(crate) fn share_of(&self, input: &Input, record: Option<Traced>, x: Traced) -> Traced {
        if self.group != Group::All {
            trace::with(|recorder| {
                let (value, record) = (recorder.value(x), record.map(|n| recorder.value(n)));
                recorder.hints.team_reads.insert(value, (self.id, input.name().into(), record));
            });
        }
        x
    }

    /// Marks what this rank gives to a sum or a gather. The number is for [`pooled`].
    pub(super) fn give(&self, x: Traced) -> (Traced, usize) {
        trace::with(|recorder| {
            let value = recorder.value(x);
            recorder.hints.given.push((self.id, value, recorder.builder.site()));
            (recorder.handle(value), recorder.hints.given.len() - 1)
        })
    }
}

/// Marks the result of a sum or a gather.
pub(super) fn pooled(result: Traced, given: usize) -> Traced {
    trace::with(|recorder| {
        let value = recorder.value(result);
        recorder.hints.pooled.insert(value, given);
    });
    result
}
