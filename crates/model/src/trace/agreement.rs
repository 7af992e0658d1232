//! Checks that the ranks of each communicator make the same collective calls in the same order.

use super::Recorder;
use crate::Error;
use std::collections::HashMap;
use std::sync::Arc;

/// Each call with the arguments that must agree, and its source position.
pub(crate) type Calls = Vec<(String, Arc<str>)>;

pub(super) fn check(traces: &[Recorder]) -> Result<(), Error> {
    let mut firsts = HashMap::new();
    for trace in traces {
        for (context, calls) in &trace.calls {
            let &mut (first, expected) = firsts.entry(context).or_insert((trace, calls));
            let agreed = expected.iter().zip(calls).take_while(|(a, b)| a.0 == b.0).count();
            let differs = |one: &Calls, other: &Calls, other_stalled: bool| {
                agreed < one.len() && (agreed < other.len() || !other_stalled)
            };
            if differs(expected, calls, trace.stalled) || differs(calls, expected, first.stalled) {
                let describe = |rank: usize, calls: &Calls| match calls.get(agreed) {
                    Some((call, site)) => format!("rank {rank} calls {call} at {site}"),
                    None => format!("rank {rank} makes no more of them"),
                };
                return Err(Error::Job(format!(
                    "mismatched collectives: {}, but {}",
                    describe(first.rank, expected),
                    describe(trace.rank, calls)
                )));
            }
        }
    }
    Ok(())
}
