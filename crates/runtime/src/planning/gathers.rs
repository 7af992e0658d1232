//! Finds the receives from any source that need no round to close.
//!
//! Closing a round shows that no lesser message can come, and takes several crossings of the
//! network. A receiver knows as much once it has this step's message from every rank that can send
//! it one. But it then goes on a round early, which must change no later choice. So a loop
//! qualifies only if, within a step, no other rank can wait for what a receiver does afterwards.

use ebbtide_comm::Gather;
use ebbtide_ir::{ANY, Block, ClassedProgram, Context, Inst, Member, Op, Sweeps, Value};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// What one rank does with messages. Time loops are numbered in their order.
#[derive(Default)]
struct MessageUses {
    rank: i64,
    constants: FxHashMap<Value, i64>,
    /// With the loop and the destination, if it is made at most once a step and to a fixed rank.
    sends: Vec<(Context, Option<(usize, i64)>)>,
    /// The contexts in which a loop receives from any source, and those in which a source is named.
    open: FxHashSet<(Context, usize)>,
    named: FxHashSet<Context>,
    /// The loops in which rounds may matter.
    ordered: FxHashSet<usize>,
    /// Whether a receive from any source may stay open while the rank does something else.
    leaves_open: bool,
}

/// Each rank's gathers.
pub fn gathers(program: &ClassedProgram, compiled: &[Sweeps]) -> Vec<Vec<Gather>> {
    let surveys: Vec<_> =
        (0..program.ranks.len()).into_par_iter().map(|r| MessageUses::new(program, r)).collect();
    let mut ordered = FxHashSet::from_iter(surveys.iter().flat_map(|s| &s.ordered).copied());
    // Sums that lag have been moved out of these blocks.
    for sweeps in compiled {
        for (at, phase) in sweeps.phases.iter().filter(|phase| phase.steps.is_some()).enumerate() {
            phase.first.visit(&mut |inst| {
                ordered.extend(matches!(inst.op, Op::FinishSum { .. }).then_some(at));
            });
        }
    }
    let mut loops = FxHashMap::<Context, Option<usize>>::default();
    let mut senders = FxHashMap::<(Context, i64), Vec<i64>>::default();
    for MessageUses { rank, sends, .. } in &surveys {
        for &(context, place) in sends {
            let at = place.map(|(at, _)| at);
            loops
                .entry(context)
                .and_modify(|known| _ = known.take_if(|k| Some(*k) != at))
                .or_insert(at);
            place.inspect(|&(_, to)| senders.entry((context, to)).or_default().push(*rank));
        }
    }
    let are_all_awaited = surveys.iter().all(|survey| !survey.leaves_open);
    let of_rank = |MessageUses { rank, open, named, .. }: &MessageUses| {
        let gather = |&(context, at): &(Context, usize)| {
            let senders = senders.get(&(context, *rank))?;
            let qualifies = are_all_awaited
                && !ordered.contains(&at)
                && !named.contains(&context)
                && loops[&context] == Some(at)
                && senders.is_sorted_by(|a, b| a < b);
            qualifies.then_some(Gather { context, senders: senders.len() })
        };
        let mut gathers = Vec::from_iter(open.iter().filter_map(gather));
        gathers.sort_by_key(|gather| gather.context);
        gathers
    };
    surveys.iter().map(of_rank).collect()
}

#[derive(Clone, Copy)]
struct Position<'a> {
    member: &'a Member,
    time_loop: Option<usize>,
    in_inner_loop: bool,
}

impl MessageUses {
    fn new(program: &ClassedProgram, rank: usize) -> Self {
        let mut survey = Self { rank: rank as i64, ..Self::default() };
        let member = &program.ranks[rank];
        let here = Position { member, time_loop: None, in_inner_loop: false };
        survey.walk(&program.class_of(rank).main, here, &mut false);
        Self { constants: FxHashMap::default(), ..survey }
    }

    /// `has_chosen` is whether the step may have received from any source so far.
    fn walk(&mut self, block: &Block, here: Position, has_chosen: &mut bool) {
        let mut loops = 0..;
        for (index, Inst { op, args, outs, .. }) in block.insts.iter().enumerate() {
            match op {
                Op::Const(numbers) if numbers.len() == 1 => {
                    self.constants.insert(outs[0], here.member.number(numbers[0]) as i64);
                }
                Op::Send(channel) => {
                    let to = self.constants.get(&args[1]).copied();
                    let place = here.time_loop.zip(to).filter(|_| !here.in_inner_loop);
                    self.sends.push((channel.context, place));
                    self.ordered
                        .extend(here.time_loop.filter(|_| *has_chosen && to != Some(self.rank)));
                }
                Op::Post { channel, .. }
                    if self.constants.get(&args[0]).is_some_and(|&from| from != ANY) =>
                {
                    self.named.insert(channel.context);
                }
                Op::Post { channel, .. } => {
                    *has_chosen = true;
                    self.open.extend(here.time_loop.map(|at| (channel.context, at)));
                    if !self.constants.contains_key(&args[0]) {
                        self.ordered.extend(here.time_loop);
                    }
                    let next = block.insts.get(index + 1);
                    self.leaves_open |= !next.is_some_and(|next| {
                        matches!(next.op, Op::Wait(_)) && next.args[0] == outs[0]
                    });
                }
                Op::Choose { .. } | Op::Probe { .. } => self.ordered.extend(here.time_loop),
                Op::TimeLoop { body, .. } => {
                    self.walk(body, Position { time_loop: loops.next(), ..here }, &mut false);
                }
                // What an inner loop sends before it receives also follows its last turn's receives.
                Op::Repeat { body, .. } => {
                    let (inner, had_chosen) =
                        (Position { in_inner_loop: true, ..here }, *has_chosen);
                    self.walk(body, inner, has_chosen);
                    if *has_chosen != had_chosen {
                        self.walk(body, inner, has_chosen);
                    }
                }
                _ => op.blocks().for_each(|nested| self.walk(nested, here, has_chosen)),
            }
        }
    }
}
