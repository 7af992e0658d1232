//! What the traced program shows of the messages and requests that outlive a step.
//!
//! Tags and conditions may depend on data, so this is an estimate. What does not fit in it, or in
//! whatever the budget leaves besides, waits on disk.

mod lateness;

use super::account::worst;
use super::bounds::payload_bytes;
use super::occasions::Transfer;
use crate::code::Sizes;
use ebbtide_comm::Reserve;
use ebbtide_ir::{Block, ClassedProgram, Context, DType, Inst, Op, RankProgram, Tables, Value};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a rank that may be late at all is allowed beyond the estimate: a few small messages.
const SPARE_BYTES: f64 = 4096.0;

/// One rank's bytes, as in [`Reserve`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Backlog {
    pub forward: f64,
    pub reverse: f64,
}

/// Some messages or sums of one context.
#[derive(Clone, Copy, Default)]
struct Pile {
    count: f64,
    bytes: f64,
}

type Links = FxHashMap<Value, Vec<Value>>;
type Piles = FxHashMap<Context, Pile>;

/// For each context, the phases that use it, with the most bytes that all ranks send in each.
type Traffic = FxHashMap<Context, BTreeMap<usize, f64>>;

/// By class.
pub fn backlogs(program: &ClassedProgram, sizes: &Sizes) -> Vec<Backlog> {
    let ranks: Vec<_> =
        program.classes.par_iter().map(|rank| MessageFlow::new(rank, sizes)).collect();
    let mut traffic = Traffic::default();
    for (survey, count) in ranks.iter().zip(program.counts()) {
        for (context, phase, bytes) in survey.traffic() {
            *traffic.entry(context).or_default().entry(phase).or_default() += count as f64 * bytes;
        }
    }
    let piles: Vec<_> = ranks.par_iter().map(|rank| rank.piles(&traffic)).collect();
    let mut highest = Piles::default();
    piles.iter().for_each(|piles| merge(&mut highest, piles, f64::max));

    let mut foreseen = vec![<[Piles; 2]>::default(); ranks.len()];
    let lateness = lateness::foresee(program, |class, end| ranks[class].end_bytes(end));
    for (member, lateness) in program.ranks.iter().zip(lateness) {
        for (way, piles) in foreseen[member.class as usize].iter_mut().enumerate() {
            let pile = |both: &[f64; 2]| Pile { bytes: both[way], ..Pile::default() };
            merge(piles, &lateness.iter().map(|(&at, both)| (at, pile(both))).collect(), f64::max);
        }
    }

    let total = |piles: &Piles| piles.values().map(|pile| pile.bytes).sum::<f64>();
    let backlog = |((rank, piles), [mut late, mut early]): ((&MessageFlow, &Piles), [Piles; 2])| {
        merge(&mut late, piles, f64::max);
        // What is received late is answered early, and the answer waits where the message began.
        let (mut answers, mut summed) = (Piles::default(), FxHashSet::default());
        let mut reverse = 0.0;
        rank.main.visit(&mut |inst| match inst.op {
            Op::Send(channel) if let Some(pile) = highest.get(&channel.context) => {
                let Pile { count, bytes } = answers.entry(channel.context).or_default();
                *count += pile.count;
                *bytes += pile.bytes.min(pile.count * rank.message_bytes(inst.args[0]));
            }
            Op::StartSum { context, .. } if summed.insert(context) => {
                reverse += piles.get(&context).map_or(0.0, |pile| pile.bytes);
            }
            _ => {}
        });
        for (context, answers) in answers {
            let of_one_step = rank.bounded_bytes(context, answers, rank.longest_stride());
            let bytes = &mut early.entry(context).or_default().bytes;
            *bytes = bytes.max(answers.bytes.min(of_one_step.max(highest[&context].bytes)));
        }
        let [forward, reverse] = [total(&late), reverse + total(&early)]
            .map(|b| if b > 0.0 { b + SPARE_BYTES } else { b });
        Backlog { forward, reverse }
    };
    ranks.iter().zip(&piles).zip(foreseen).map(backlog).collect()
}

fn merge(into: &mut Piles, piles: &Piles, combine: fn(f64, f64) -> f64) {
    for (&context, pile) in piles {
        let Pile { count, bytes } = into.entry(context).or_default();
        (*count, *bytes) = (combine(*count, pile.count), combine(*bytes, pile.bytes));
    }
}

fn add(piles: &mut Piles, context: Context, count: f64, each: f64) {
    let pile = piles.entry(context).or_default();
    (pile.count, pile.bytes) = (pile.count + count, pile.bytes + count * each);
}

struct MessageFlow<'a> {
    main: &'a Block,
    tables: &'a Tables,
    sizes: &'a Sizes,
    /// Stretches and time loops in turn, each with its state, its instructions and its steps.
    phases: Vec<(&'a [Value], &'a [Inst], f64)>,
    /// Where each value's integers may go, and where they may have come from.
    onward: Links,
    back: Links,
}

impl<'a> MessageFlow<'a> {
    fn new(RankProgram { main, tables }: &'a RankProgram, sizes: &'a Sizes) -> Self {
        let mut stretches = main.insts.split(|inst| matches!(inst.op, Op::TimeLoop { .. }));
        let mut phases = Vec::from_iter(stretches.next().map(|insts| (&[][..], insts, 1.0)));
        for inst in &main.insts {
            if let Op::TimeLoop { steps, body, .. } = &inst.op {
                phases.push((&body.params, &body.insts, *steps as f64));
                phases.extend(stretches.next().map(|insts| (&[][..], insts, 1.0)));
            }
        }
        let (mut onward, mut back) = (Links::default(), Links::default());
        let mut link = |from: &[Value], to: &[Value]| {
            let pairs = from.iter().rev().zip(to.iter().rev());
            for (&from, &to) in pairs.filter(|(_, to)| tables[**to].dtype == DType::Int) {
                onward.entry(from).or_default().push(to);
                back.entry(to).or_default().push(from);
            }
        };
        main.visit(&mut |Inst { op, args, outs, .. }| match op {
            Op::When { .. } => op.blocks().for_each(|branch| link(&branch.results, outs)),
            Op::Repeat { body, .. } | Op::TimeLoop { body, .. } => {
                let state = &body.params[body.params.len() - outs.len()..];
                [(&args[..], state), (&body.results, state), (state, outs)]
                    .into_iter()
                    .for_each(|(from, to)| link(from, to));
            }
            _ if op.is_pure() => args.chunks(1).for_each(|arg| link(arg, outs)),
            _ => {}
        });
        Self { main, tables, sizes, phases, onward, back }
    }

    fn message_bytes(&self, payload: Value) -> f64 {
        Reserve::message_bytes(self.sizes.room(self.tables[payload].elements())) as f64
    }

    /// What a send sends, or what a wait has room for.
    fn end_bytes(&self, &Transfer { inst, count, .. }: &Transfer) -> f64 {
        let Op::Send(channel) = inst.op else { return self.message_bytes(inst.outs[0]) };
        let bound = self.tables.bounds.get(&channel.context).map(|&elements| elements as usize);
        let limits = bound.into_iter().chain(count.map(|count| count as usize));
        let elements = limits.fold(self.tables[inst.args[0]].elements(), usize::min);
        Reserve::message_bytes(self.sizes.room(elements)) as f64
    }

    /// What is left of a pile by the model's bound, if it is all from so many of the model's steps.
    fn bounded_bytes(&self, context: Context, pile: Pile, steps: f64) -> f64 {
        let Some(&elements) = self.tables.bounds.get(&context) else { return pile.bytes };
        let payloads = payload_bytes(pile.count, (steps * elements as f64) as u64);
        pile.bytes.min(pile.count * Reserve::message_bytes(0) as f64 + payloads)
    }

    fn longest_stride(&self) -> f64 {
        let stride =
            |inst: &Inst| if let Op::TimeLoop { stride, .. } = inst.op { stride } else { 1 };
        self.main.insts.iter().map(stride).max().unwrap_or(1).into()
    }

    fn traffic(&self) -> Vec<(Context, usize, f64)> {
        let mut traffic = Vec::new();
        for (phase, &(_, insts, steps)) in self.phases.iter().enumerate() {
            each(insts, steps, &|_, _| true, &mut |inst, times| match inst.op {
                Op::Send(channel) => {
                    traffic.push((channel.context, phase, times * self.message_bytes(inst.args[0])))
                }
                Op::Post { channel, .. } | Op::Wait(channel) => {
                    traffic.push((channel.context, phase, 0.0))
                }
                _ => {}
            });
        }
        traffic
    }

    fn piles(&self, traffic: &Traffic) -> Piles {
        let (mut held, counted) = self.open_requests();
        let (mut of_one_step, mut drained) = (Piles::default(), Piles::default());
        for (phase, &(state, insts, steps)) in self.phases.iter().enumerate() {
            let prompt = prompt_requests(state, insts, traffic);
            let (mut late, mut taken) = (Piles::default(), Piles::default());
            // A loop that both sends and receives is taken to keep pace with itself.
            let only_takes = |body: &Block, context| {
                let sends = |inst: &Inst| matches!(inst.op, Op::Send(c) if c.context == context);
                worst(body, false, &|inst| f64::from(sends(inst))) == 0.0
            };
            each(insts, 1.0, &only_takes, &mut |inst, times| match inst.op {
                Op::Wait(channel) if !counted.contains(&inst.args[0]) => {
                    let (context, bytes) = (channel.context, self.message_bytes(inst.outs[0]));
                    if traffic[&context][&phase] == 0.0 {
                        add(&mut taken, context, times * steps, bytes);
                    } else if phase % 2 == 1 && !prompt.contains(&inst.args[0]) {
                        add(&mut late, context, times, bytes);
                    }
                }
                _ => {}
            });
            for (piles, steps) in [(&mut late, 1.0), (&mut taken, steps)] {
                for (&context, pile) in piles {
                    pile.bytes = self.bounded_bytes(context, *pile, steps * self.longest_stride());
                }
            }
            // What a phase takes where no rank sends was all left over from earlier ones.
            for (context, pile) in &mut taken {
                pile.bytes = pile.bytes.min(traffic[context].range(..phase).map(|(_, b)| b).sum());
            }
            merge(&mut of_one_step, &late, f64::max);
            merge(&mut drained, &taken, |a, b| a + b);
        }
        [of_one_step, drained].iter().for_each(|more| merge(&mut held, more, |a, b| a + b));
        held
    }

    /// The requests that stay open across a step's end, and the values that they are counted for.
    fn open_requests(&self) -> (Piles, FxHashSet<Value>) {
        let (mut sources, mut awaited) = (Vec::new(), Vec::new());
        self.main.visit(&mut |inst| match inst.op {
            Op::Post { channel, ref payload } => {
                let bytes = Reserve::message_bytes(self.sizes.room(payload.elements()));
                sources.push((inst.outs[0], (bytes, channel.context)));
            }
            Op::StartSum { context, totals, .. } => {
                sources.push((inst.outs[0], (Reserve::sum_bytes(totals), context)));
            }
            Op::Wait(_) | Op::FinishSum { .. } => awaited.push((inst.args[0], ())),
            _ => {}
        });
        let requests = spread(&self.onward, sources);
        let (mut most, mut crossing) = (Piles::default(), Vec::new());
        let mut later = FxHashSet::default();
        for inst in self.main.insts.iter().rev() {
            inst.outs.iter().for_each(|out| _ = later.remove(out));
            let Op::TimeLoop { body, .. } = &inst.op else {
                later.extend(inst.uses().filter(|value| requests.contains_key(value)));
                continue;
            };
            later.extend(body.captures().into_iter().filter(|value| requests.contains_key(value)));
            let mut piles = Piles::default();
            for &value in later.iter().chain(&body.params) {
                let Some(&(bytes, context)) = requests.get(&value) else { continue };
                add(&mut piles, context, self.tables[value].elements() as f64, bytes as f64);
                crossing.push((value, ()));
            }
            merge(&mut most, &piles, f64::max);
            later.extend(inst.args.iter().filter(|value| requests.contains_key(value)));
        }
        // A request that nothing can wait for stays open for good.
        let awaited = spread(&self.back, awaited);
        for &(_, insts, steps) in &self.phases {
            each(insts, steps, &|_, _| true, &mut |inst, times| {
                if let Op::Post { .. } | Op::StartSum { .. } = inst.op
                    && !awaited.contains_key(&inst.outs[0])
                {
                    let (bytes, context) = requests[&inst.outs[0]];
                    add(&mut most, context, times, bytes as f64);
                }
            });
        }
        (most, spread(&self.onward, crossing).into_keys().collect())
    }
}

/// Gives each value that the sources reach the greatest of their marks.
fn spread<T: Copy + Ord>(links: &Links, mut pending: Vec<(Value, T)>) -> FxHashMap<Value, T> {
    let mut marks = FxHashMap::default();
    while let Some((value, mark)) = pending.pop() {
        if marks.get(&value).is_none_or(|&old| old < mark) {
            marks.insert(value, mark);
            pending.extend(links.get(&value).into_iter().flatten().map(|&to| (to, mark)));
        }
    }
    marks
}

/// Visits instructions with the most times that they run. A loop's turns count for a receive only
/// if `counts_turns` says so of the loop's body and the receive's context.
fn each<'a>(
    insts: &'a [Inst],
    times: f64,
    counts_turns: &impl Fn(&Block, Context) -> bool,
    visitor: &mut dyn FnMut(&'a Inst, f64),
) {
    for inst in insts {
        visitor(inst, times);
        for block in inst.op.blocks() {
            let most = if let Op::Repeat { most, .. } = inst.op { most as f64 } else { 1.0 };
            each(&block.insts, times, counts_turns, &mut |inner, times| match inner.op {
                Op::Wait(c) if most > 1.0 && !counts_turns(block, c.context) => {
                    visitor(inner, times)
                }
                _ => visitor(inner, times * most),
            });
        }
    }
}

/// The receives that every step posts, from a source that never changes, in a context that no
/// other phase uses.
fn prompt_requests(state: &[Value], step: &[Inst], traffic: &Traffic) -> FxHashSet<Value> {
    let made = step.iter().filter(|inst| !matches!(inst.op, Op::Const(_)));
    let made: FxHashSet<_> = made.flat_map(|inst| &inst.outs).chain(state).collect();
    let is_prompt = |inst: &&Inst| {
        matches!(inst.op, Op::Post { channel, .. }
            if traffic[&channel.context].len() == 1 && !made.contains(&inst.args[0]))
    };
    step.iter().filter(is_prompt).map(|post| post.outs[0]).collect()
}
