//! What can be told of one rank's messages before it runs.

use ebbtide_ir::{Block, Channel, Inst, NOBODY, Op, Phase, Sweeps, Tables, Type, Value};
use ebbtide_ir::{array_ops, control_ops, result_ops};
use rustc_hash::{FxHashMap, FxHashSet};

pub struct KnownMessages {
    /// For each phase, its sends and its posted receives in their order.
    pub phases: Vec<Vec<End>>,
    /// The channels that the rank also uses in some way that `phases` does not show.
    pub irregular: FxHashSet<Channel>,
}

/// A send or a receive that every step makes, with the same peer and tag.
#[derive(PartialEq, Eq, Hash)]
pub struct End {
    pub is_sent: bool,
    pub peer: usize,
    pub channel: Channel,
    pub payload: Type,
    /// Whether it is in a time loop, its payload is whole, and only its adjoint reads its envelope.
    pub is_plain: bool,
    /// Where the send or the wait is.
    pub first: Place,
    pub again: Option<Place>,
    pub adjoint: Option<Adjoint>,
    /// For a receive, its payload's position among the values that a step keeps.
    pub kept: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Place {
    pub at: usize,
    /// Sends with the same number have only copies between them.
    pub burst: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Adjoint {
    pub place: Place,
    /// The ticket's position among the values that a step keeps.
    pub kept: usize,
}

type Literals = FxHashMap<Value, f64>;

impl KnownMessages {
    pub fn new(Sweeps { tables, phases }: &Sweeps) -> Self {
        let (mut literals, mut irregular) = Default::default();
        let phases =
            phases.iter().map(|phase| survey(phase, tables, &mut literals, &mut irregular));
        Self { phases: phases.collect(), irregular }
    }
}

fn survey(
    phase: &Phase,
    tables: &Tables,
    literals: &mut Literals,
    irregular: &mut FxHashSet<Channel>,
) -> Vec<End> {
    let first = Reading::new(&phase.first, literals);
    let mut ends = first.ends(tables, literals, irregular);
    if phase.steps.is_none() {
        for (&fixed, result) in phase.finals.iter().zip(&phase.first.results[1..]) {
            literals.extend(literals.get(result).map(|&number| (fixed, number)));
        }
        ends.iter_mut().for_each(|end| end.is_plain = false);
    }
    let reverse = phase.reverse.iter().flat_map(|reverse| [&reverse.start, &reverse.step]);
    for block in reverse.chain([&phase.lagging]) {
        block.visit(&mut |inst| irregular.extend(channel(&inst.op)));
    }

    let Some(reverse) = phase.reverse.as_ref().filter(|_| phase.steps.is_some()) else {
        ends.iter_mut().for_each(|end| end.is_plain &= first.uses(first.ticket(end.first)) == 0);
        return ends;
    };
    let [again, step] = [&reverse.again, &reverse.step].map(|block| Reading::new(block, literals));
    let repeats = again.ends(tables, literals, irregular);
    let route = |end: &End| (end.is_sent, end.peer, end.channel);
    if !ends.iter().map(route).eq(repeats.iter().map(route)) {
        irregular.extend(ends.iter().map(|end| end.channel));
    }
    let states = phase.finals.len();
    let kept = phase.first.results[1 + states..][..reverse.kept].iter().copied();
    let kept: FxHashMap<Value, usize> = kept.zip(0..).collect();
    for (end, repeat) in ends.iter_mut().zip(repeats) {
        end.again = Some(repeat.first);
        let tickets = [first.ticket(end.first), again.ticket(repeat.first)];
        end.adjoint = kept.get(&tickets[0]).and_then(|&kept| {
            let at = step.only_user(reverse.step.params[2 * states + kept])?;
            let Inst { op, args, outs, .. } = &reverse.step.insts[at];
            let cotangent = match op {
                Op::SendAdjoint => args[0],
                Op::ReceiveAdjoint => outs[0],
                _ => return None,
            };
            let fits = tables[cotangent].elements() == end.payload.elements()
                && reverse.again.results[states + kept] == tickets[1];
            fits.then_some(Adjoint { place: step.place(at), kept })
        });
        let payloads = [first.payload(end.first), again.payload(repeat.first)];
        let position = kept.get(&payloads[0]).copied().filter(|_| !end.is_sent);
        end.kept = position.filter(|&kept| reverse.again.results[states + kept] == payloads[1]);
        let uses = [first.uses(tickets[0]), again.uses(tickets[1])];
        end.is_plain &= repeat.is_plain && uses == [usize::from(end.adjoint.is_some()); 2];
    }
    ends
}

struct Reading<'a> {
    block: &'a Block,
    /// How often each value is used, and by which instruction last, if not as a result.
    users: FxHashMap<Value, (usize, Option<usize>)>,
    bursts: Vec<usize>,
}

impl<'a> Reading<'a> {
    fn new(block: &'a Block, literals: &mut Literals) -> Self {
        let (mut users, mut bursts, mut burst) = (FxHashMap::default(), Vec::new(), 0);
        let mut note = |value, user| {
            let (count, last) = users.entry(value).or_default();
            (*count, *last) = (*count + 1, user);
        };
        for (at, inst) in block.insts.iter().enumerate() {
            match &inst.op {
                Op::Const(numbers) if numbers.len() == 1 => {
                    literals.insert(inst.outs[0], numbers[0]);
                }
                // Its body reads nothing from outside.
                Op::Fused(_) => inst.args.iter().for_each(|&arg| note(arg, Some(at))),
                _ => inst.uses().for_each(|value| note(value, Some(at))),
            }
            burst += usize::from(!is_brief(&inst.op));
            bursts.push(burst);
        }
        block.results.iter().for_each(|&result| note(result, None));
        Self { block, users, bursts }
    }

    fn uses(&self, value: Value) -> usize {
        self.users.get(&value).map_or(0, |&(count, _)| count)
    }

    fn only_user(&self, value: Value) -> Option<usize> {
        self.users.get(&value).filter(|(count, _)| *count == 1)?.1
    }

    fn place(&self, at: usize) -> Place {
        Place { at, burst: self.bursts[at] }
    }

    /// Of a wait.
    fn payload(&self, place: Place) -> Value {
        self.block.insts[place.at].outs[0]
    }

    fn ticket(&self, place: Place) -> Value {
        *self.block.insts[place.at].outs.last().expect("a send or a wait gives a ticket")
    }

    fn ends(
        &self,
        tables: &Tables,
        literals: &Literals,
        irregular: &mut FxHashSet<Channel>,
    ) -> Vec<End> {
        let (mut ends, mut waits) = (Vec::new(), FxHashSet::default());
        for (at, inst) in self.block.insts.iter().enumerate() {
            for nested in inst.op.blocks() {
                nested.visit(&mut |inst| irregular.extend(channel(&inst.op)));
            }
            let peer = inst.args.get(usize::from(matches!(inst.op, Op::Send(_))));
            let peer = peer.and_then(|peer| literals.get(peer)).copied();
            let wait = || self.only_user(inst.outs[0]);
            match (self.end(at, peer, tables, literals), &inst.op) {
                (Some(end), _) => {
                    waits.insert(end.first.at);
                    ends.push(end);
                }
                (None, Op::Wait(_)) if waits.contains(&at) => {}
                (None, Op::Send(_)) if peer == Some(NOBODY as f64) => {}
                (None, Op::Post { .. }) if peer == Some(NOBODY as f64) => waits.extend(wait()),
                (None, op) => irregular.extend(channel(op)),
            }
        }
        ends
    }

    fn end(
        &self,
        at: usize,
        peer: Option<f64>,
        tables: &Tables,
        literals: &Literals,
    ) -> Option<End> {
        let inst = &self.block.insts[at];
        let (channel, peer) = (channel(&inst.op)?, peer.filter(|&peer| peer >= 0.0)? as usize);
        // A bundle travels in one context, and would be counted against that one's bound.
        if tables.bounds.contains_key(&channel.context) {
            return None;
        }
        let (at, payload, tag, is_plain) = match inst.op {
            Op::Send(_) => {
                let payload = &tables[inst.args[0]];
                let is_whole = literals.get(&inst.args[3]) == Some(&(payload.elements() as f64));
                (at, payload, inst.args[2], is_whole)
            }
            Op::Post { .. } => {
                let at = self.only_user(inst.outs[0])?;
                let Inst { op, outs, .. } = &self.block.insts[at];
                let payload = outs.first().filter(|_| *op == Op::Wait(channel))?;
                (at, &tables[*payload], inst.args[1], outs[1..4].iter().all(|&x| self.uses(x) == 0))
            }
            _ => return None,
        };
        (literals.get(&tag) == Some(&channel.tag?.into())).then(|| End {
            is_sent: matches!(inst.op, Op::Send(_)),
            peer,
            channel,
            payload: payload.clone(),
            is_plain: is_plain && !self.block.insts[at].site.in_custom,
            first: self.place(at),
            again: None,
            adjoint: None,
            kept: None,
        })
    }
}

fn channel(op: &Op) -> Option<Channel> {
    match *op {
        Op::Send(channel) | Op::Wait(channel) => Some(channel),
        Op::Post { channel, .. } | Op::Probe { channel, .. } => Some(channel),
        _ => None,
    }
}

/// Whether a send may be put off until after it: it cannot wait, and it takes no time to speak of.
fn is_brief(op: &Op) -> bool {
    match op {
        Op::Const(_) | Op::Slice(_) | Op::Reshape | Op::Window { .. } | Op::Update { .. } => true,
        Op::Gather { .. } | Op::Transpose { .. } | Op::Broadcast => true,
        Op::Send(_) | Op::SendAdjoint | Op::Post { .. } => true,
        Op::Wait(_) | Op::ReceiveAdjoint | Op::Choose { .. } | Op::Probe { .. } => false,
        Op::StartSum { .. } | Op::FinishSum { .. } | Op::ReverseSums { .. } => false,
        array_ops!() | Op::Fused(_) | Op::Step | Op::Read { .. } => false,
        result_ops!() | control_ops!() => false,
    }
}
