//! What a value rests on, through branches, loops and messages.

use ebbtide_ir::{Block, Channel, Context, Inst, Op, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Node {
    Value(usize, Value),
    /// Of those that are sent with a known tag, with a traced one, or with any at all.
    Message(Part, Context, Option<Option<u32>>),
    Sum(Context),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Part {
    Payload,
    /// Its source, tag and count.
    Envelope,
}

impl Node {
    pub fn is_shared(&self) -> bool {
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
pub struct Sources {
    of: FxHashMap<Node, Vec<Node>>,
    /// That of the block which is being added.
    rank: usize,
}

impl Sources {
    pub fn of_ranks(ranks: &[(&Block, &Tables)]) -> Self {
        let mut sources = Self::default();
        for (rank, (main, _)) in ranks.iter().enumerate() {
            sources.rank = rank;
            sources.block(main, &[]);
        }
        sources
    }

    /// Within an inner loop's body, in any turn.
    pub fn of_turns(rank: usize, body: &Block) -> Self {
        let mut sources = Self { rank, ..Self::default() };
        sources.pairs(&body.params[1..], &body.results[1..]);
        sources.block(body, &[]);
        sources
    }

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

    pub fn behind(&self, mut open: Vec<Node>) -> FxHashSet<Node> {
        let mut found = FxHashSet::from_iter(open.iter().copied());
        while let Some(node) = open.pop() {
            open.extend(self.of.get(&node).into_iter().flatten().filter(|&&x| found.insert(x)));
        }
        found
    }
}
