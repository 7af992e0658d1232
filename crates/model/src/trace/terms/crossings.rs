//! Refuses a message that has one end inside a function with a custom rule and the other outside.
//! The end inside has no adjoint, so the derivative along the message would be lost.

use super::refusal;
use crate::Error;
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// A send, or the wait for a receive.
struct End<'a> {
    context: Context,
    /// The source, the destination and the tag, where they are plain and no wildcard.
    address: [Option<i64>; 3],
    is_send: bool,
    is_inside: bool,
    line: &'a Arc<str>,
}

impl End<'_> {
    fn may_meet(&self, other: &Self) -> bool {
        let agrees = |(a, b): (&Option<i64>, Option<i64>)| a.zip(b).is_none_or(|(a, b)| a == b);
        self.is_send != other.is_send && self.address.iter().zip(other.address).all(agrees)
    }
}

pub(super) fn check(program: &Program) -> Result<(), Error> {
    let ends_of = |(rank, program)| ends(rank, program);
    let has_rule = |rank: &RankProgram| {
        let mut found = false;
        rank.main.visit(&mut |inst| found |= matches!(inst.op, Op::Custom { .. }));
        found
    };
    if !program.ranks.par_iter().any(has_rule) {
        return Ok(());
    }
    let all: Vec<_> = program.ranks.par_iter().enumerate().flat_map_iter(ends_of).collect();
    let mut sides = FxHashMap::<_, Vec<_>>::default();
    all.iter().for_each(|end| sides.entry((end.context, end.is_inside)).or_default().push(end));
    let meets = |end: &End, is_inside| {
        let side = sides.get(&(end.context, is_inside));
        side.is_some_and(|side| side.iter().any(|other| end.may_meet(other)))
    };
    let crosses = |end: &&End| end.is_inside && meets(end, false) && !meets(end, true);
    let problem = "this end of a message is inside a function with a custom rule, and its other end \
                   is outside, so its derivative would be lost. Move both ends to the same side";
    let found = all.par_iter().find_first(crosses);
    found.map_or(Ok(()), |end| Err(refusal(end.line, problem.into())))
}

fn ends(rank: usize, RankProgram { tables, main }: &RankProgram) -> Vec<End<'_>> {
    let (mut numbers, mut posts) = (FxHashMap::default(), FxHashMap::default());
    let [mut inside, mut in_rule] = <[FxHashSet<Value>; 2]>::default();
    let (here, mut ends) = (Some(rank as i64), Vec::new());
    main.visit(&mut |inst| {
        let plain = |at: usize| numbers.get(&inst.args[at]).copied().filter(|&n| n != ANY);
        let (channel, address) = match &inst.op {
            Op::Send(channel) => (channel, [here, plain(1), plain(2)]),
            Op::Wait(channel) => {
                let [source, tag] = posts.get(&inst.args[0]).copied().unwrap_or([None; 2]);
                (channel, [source, here, tag])
            }
            Op::Post { .. } => return posts.extend([(inst.outs[0], [plain(0), plain(1)])]),
            Op::Const(n) if n.len() == 1 => return numbers.extend([(inst.outs[0], n[0] as i64)]),
            Op::Custom { forward, reverse } => {
                forward.visit(&mut |inst| inside.extend(inst.outs.first()));
                return reverse.visit(&mut |inst| in_rule.extend(inst.outs.first()));
            }
            _ => return,
        };
        if !in_rule.contains(&inst.outs[0]) {
            ends.push(End {
                context: channel.context,
                address,
                is_send: matches!(inst.op, Op::Send(_)),
                is_inside: inside.contains(&inst.outs[0]),
                line: &tables.sites[inst.site.line as usize],
            });
        }
    });
    ends
}
