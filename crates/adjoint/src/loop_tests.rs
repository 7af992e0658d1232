//! Finds the loops whose turns may be a way to solve an equation, and not the physics.
//!
//! No program shows which is meant, and the slopes differ, so such a loop must state its
//! [`Slopes`]. See journal/slopes-of-loops.md.

use crate::Error;
use ebbtide_ir::{Block, Channel, Context, Inst, Op, Slopes, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cell::LazyCell;

/// Refuses a loop with active state and unstated slopes, if its test rests on state that varies with
/// the inputs: its own, or through a message that of any rank's inner loop. That state need not be
/// active, since a residual may serve only the test.
pub fn check_loops(
    ranks: &[(&Block, &Tables)],
    is_active: impl Fn(usize, Value) -> bool,
    varies: impl Fn(usize, Value) -> bool,
) -> Result<(), Error> {
    let mut loops = Vec::new();
    for (rank, (main, _)) in ranks.iter().enumerate() {
        main.visit(&mut |inst| {
            if let Op::Repeat { body, slopes, .. } = &inst.op
                && body.params.iter().any(|&x| varies(rank, x))
            {
                loops.push((rank, inst, &**body, *slopes));
            }
        });
    }
    let of_all_ranks = LazyCell::new(|| {
        let mut sources = Sources::default();
        for (rank, (main, _)) in ranks.iter().enumerate() {
            sources.rank = rank;
            sources.block(main, &[]);
        }
        sources
    });
    let rests_on_state = |messages: Vec<Node>| {
        let found = of_all_ranks.behind(messages);
        loops.iter().any(|&(rank, _, body, _)| has_state(&found, rank, body, |x| varies(rank, x)))
    };
    for &(rank, inst, body, _) in loops.iter().filter(|it| it.3 == Slopes::Unstated) {
        if !body.params.iter().any(|&x| is_active(rank, x)) {
            continue;
        }
        let tested = tested(rank, body);
        let messages = Vec::from_iter(tested.iter().copied().filter(Node::is_shared));
        // New state that no turn changes is made before the loop, and so is its part of the test.
        let (outer, state) = (body.captures(), body.params.iter().zip(&body.results));
        let mut fixed =
            state.skip(1).filter(|&(&old, new)| varies(rank, old) && outer.contains(new));
        let is_tested = |(_, &new): (&Value, &Value)| {
            of_all_ranks.behind(tested.iter().copied().collect()).contains(&Node::Value(rank, new))
        };
        if has_state(&tested, rank, body, |x| varies(rank, x))
            || fixed.any(is_tested)
            || !messages.is_empty() && rests_on_state(messages)
        {
            let site = ranks[rank].1.sites[inst.site.line as usize].clone();
            return Err(Error::UnstatedSlopes { site });
        }
    }
    Ok(())
}

/// Whether a loop's test rests on a part of its state that varies, or on a payload, which may hold one.
pub fn tests_state(body: &Block, varies: impl Fn(Value) -> bool) -> bool {
    let tested = tested(0, body);
    has_state(&tested, 0, body, varies)
        || tested.iter().any(|node| matches!(node, Node::Message(Part::Payload, ..)))
}

/// All that a loop's test rests on within its body, in any turn.
fn tested(rank: usize, body: &Block) -> FxHashSet<Node> {
    let mut sources = Sources { rank, ..Sources::default() };
    sources.pairs(&body.params[1..], &body.results[1..]);
    sources.block(body, &[]);
    sources.behind(vec![Node::Value(rank, body.results[0])])
}

/// A test sees the new state, which need not be made from the old.
fn has_state(
    nodes: &FxHashSet<Node>,
    rank: usize,
    body: &Block,
    varies: impl Fn(Value) -> bool,
) -> bool {
    let has = |value| nodes.contains(&Node::Value(rank, value));
    let mut state = body.params.iter().zip(&body.results).skip(1);
    state.any(|(&old, &new)| varies(old) && (has(old) || has(new)))
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Node {
    Value(usize, Value),
    /// Of those that are sent with a known tag, with a traced one, or with any at all.
    Message(Part, Context, Option<Option<u32>>),
    Sum(Context),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Payload,
    /// Its source, tag and count.
    Envelope,
}

impl Node {
    fn is_shared(&self) -> bool {
        !matches!(self, Self::Value(..))
    }

    fn sent(part: Part, Channel { context, tag }: Channel) -> [Self; 2] {
        [Some(tag), None].map(|tag| Self::Message(part, context, tag))
    }

    fn received(part: Part, Channel { context, tag }: Channel) -> [Self; 2] {
        [tag.map(Some), tag.and(Some(None))].map(|tag| Self::Message(part, context, tag))
    }
}

/// What each node is made from, or chosen by, but for what `stop_gradient` hides.
#[derive(Default)]
struct Sources {
    of: FxHashMap<Node, Vec<Node>>,
    /// That of the block which is being added.
    rank: usize,
}

impl Sources {
    /// The `conditions` decide whether it runs.
    fn block(&mut self, block: &Block, conditions: &[Value]) {
        block.insts.iter().for_each(|inst| self.inst(inst, conditions));
    }

    fn inst(&mut self, inst: &Inst, conditions: &[Value]) {
        let Inst { op, args, outs, .. } = inst;
        match op {
            Op::StopGradient => {}
            Op::When { .. } => {
                self.each(outs, args);
                for branch in op.blocks() {
                    self.pairs(outs, &branch.results);
                    self.block(branch, &[conditions, args].concat());
                }
            }
            Op::Repeat { body, .. } | Op::TimeLoop { body, .. } => {
                let lead = args.len() - outs.len();
                let (tests, state) =
                    ([&args[..lead], &body.results[..1]].concat(), &body.params[lead..]);
                self.each(outs, &tests);
                self.pairs(outs, state);
                self.pairs(state, &args[lead..]);
                self.pairs(state, &body.results[1..]);
                self.block(body, &[conditions, &tests].concat());
            }
            Op::Custom { forward, .. } => {
                self.each(outs, &Vec::from_iter(inst.uses()));
                self.pairs(outs, &forward.results);
                self.pairs(&forward.params, args);
                self.block(forward, conditions);
            }
            &Op::Send(channel) => {
                for (part, from) in [(Part::Payload, &args[..]), (Part::Envelope, &args[1..])] {
                    self.link(
                        &Node::sent(part, channel),
                        &self.nodes(&[from, conditions].concat()),
                    );
                }
            }
            &Op::Wait(channel) => {
                self.link(&self.nodes(&outs[..1]), &Node::received(Part::Payload, channel));
                self.link(&self.nodes(&outs[1..]), &Node::received(Part::Envelope, channel));
            }
            &Op::Probe { channel, .. } => {
                self.link(&self.nodes(outs), &Node::received(Part::Envelope, channel));
            }
            &Op::StartSum { context, .. } => self.link(&[Node::Sum(context)], &self.nodes(args)),
            &Op::FinishSum { context } => self.link(&self.nodes(outs), &[Node::Sum(context)]),
            _ => self.each(outs, args),
        }
    }

    fn nodes(&self, values: &[Value]) -> Vec<Node> {
        values.iter().map(|&value| Node::Value(self.rank, value)).collect()
    }

    fn link(&mut self, nodes: &[Node], sources: &[Node]) {
        nodes.iter().for_each(|&node| self.of.entry(node).or_default().extend(sources));
    }

    fn each(&mut self, values: &[Value], sources: &[Value]) {
        self.link(&self.nodes(values), &self.nodes(sources));
    }

    fn pairs(&mut self, values: &[Value], sources: &[Value]) {
        values.iter().zip(sources).for_each(|(&value, &source)| self.each(&[value], &[source]));
    }

    fn behind(&self, mut open: Vec<Node>) -> FxHashSet<Node> {
        let mut found = FxHashSet::from_iter(open.iter().copied());
        while let Some(node) = open.pop() {
            open.extend(self.of.get(&node).into_iter().flatten().filter(|&&x| found.insert(x)));
        }
        found
    }
}
