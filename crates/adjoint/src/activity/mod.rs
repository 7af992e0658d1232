//! Finds what derivatives flow through.
//!
//! A value is *active* if it varies with the inputs asked for, and the misfit varies with it. Both
//! questions are answered over all ranks at once, so that the two ends of a message, and all the
//! members of a sum, agree on whether it has an adjoint.

mod calls;
mod carriers;
mod channels;
mod closures;
mod poles;
mod roots;
mod slopes;

pub use channels::Channels;
pub use closures::check_rules;
pub use poles::{is_logarithm, pole};
pub use slopes::check_slopes;

use crate::Hoisted;
use crate::emit::Emitter;
use crate::graph::{Graph, Node, Shared};
use closures::Closures;
use ebbtide_ir::{
    Block, Context, DType, Inst, Op, Role, Tables, Unary, Value, array_ops, control_ops,
    impure_ops, result_ops, stack_ops,
};
use poles::Pole;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// One rank's share of the answer.
pub struct Activity<'a> {
    varied: Graph,
    active: Graph,
    after_poles: Graph,
    after_logarithms: Graph,
    carriers: Graph,
    after_quotients: Graph,
    after_powers: Graph,
    under_roots: Graph,
    channels: &'a Channels,
    /// Whether any rank has a rule of the model's own, which may do anything with a cotangent.
    pub has_rules: bool,
    plain_phases: usize,
}

impl<'a> Activity<'a> {
    pub fn of_ranks(
        ranks: &[Hoisted],
        channels: &'a Channels,
        wrt: &[&str],
        loose: &FxHashSet<Context>,
    ) -> Vec<Self> {
        let plain_phases = ranks.first().map_or(0, |rank| rank.plain_phases);
        let flow = |rank| Flow::new(rank, channels, wrt, None);
        let flows: Vec<_> = ranks.par_iter().map(flow).collect();
        let varied = varied(&flows);
        let active = active(&flows, &varied);
        let is_rule = |op: &Op| matches!(op, Op::Custom { role: Role::Model, .. });
        let has_rules = ranks
            .par_iter()
            .any(|rank| rank.main.insts.iter().any(|inst| crate::contains(inst, &is_rule)));
        let after_poles = poles::after(&flows, &active, |_| true);
        let after_logarithms = poles::after(&flows, &active, |pole| pole.is_logarithm);
        let roots = roots::under(ranks, &flows, &active);
        let each = varied.into_iter().zip(active).zip(after_poles).zip(after_logarithms).zip(roots);
        let mut activities = Vec::from_iter(each.map(
            |((((varied, active), after_poles), after_logarithms), under_roots)| {
                let (carriers, after_quotients, after_powers) = Default::default();
                Self {
                    varied,
                    active,
                    after_poles,
                    after_logarithms,
                    carriers,
                    after_quotients,
                    after_powers,
                    under_roots,
                    channels,
                    has_rules,
                    plain_phases,
                }
            },
        ));
        let found = carriers::find(ranks, &flows, &activities, loose);
        let found = found.carriers.into_iter().zip(found.after_quotients).zip(found.after_powers);
        for (own, found) in activities.iter_mut().zip(found) {
            ((own.carriers, own.after_quotients), own.after_powers) = found;
        }
        activities
    }

    pub fn value(&self, value: Value) -> bool {
        self.active.reached(value)
    }

    /// Whether a value varies with the inputs, though the misfit may not vary with it.
    pub fn varies(&self, value: Value) -> bool {
        self.varied.reached(value)
    }

    /// Whether an active value may be infinite because another is zero.
    pub fn follows_pole(&self, value: Value) -> bool {
        self.after_poles.reached(value)
    }

    /// The same, by way of a logarithm.
    pub fn follows_logarithm(&self, value: Value) -> bool {
        self.after_logarithms.reached(value)
    }

    /// Whether a quotient may make a value huge.
    pub fn follows_quotient(&self, value: Value) -> bool {
        self.after_quotients.reached(value)
    }

    /// Whether a value may be huge with a huge slope behind it, by a quotient or a power.
    pub fn may_be_huge(&self, value: Value) -> bool {
        self.follows_quotient(value) || self.after_powers.reached(value)
    }

    /// Whether a phase has the careful adjoint.
    pub fn is_careful(&self, phase: usize) -> bool {
        phase >= self.plain_phases
    }

    /// Whether a value may have a faint cotangent in the careful adjoint.
    pub fn needs_faint(&self, value: Value) -> bool {
        self.carriers.reached(value)
    }

    /// Whether what an instruction of the given phase sends or receives may have one. All ranks agree on it.
    pub fn carries(&self, op: &Op, phase: usize) -> bool {
        self.is_careful(phase)
            && self.shared(op, phase).is_some_and(|node| self.carriers.reached(node))
    }

    /// Whether a value may be a term under a root whose block cannot see that it is a square.
    pub fn is_under_root(&self, value: Value) -> bool {
        self.under_roots.reached(value)
    }

    /// Where one end of a message or a sum meets the others.
    fn shared(&self, op: &Op, phase: usize) -> Option<Shared> {
        match *op {
            Op::Send(channel) | Op::Wait(channel) => Some(self.channels.messages(channel, phase)),
            Op::StartSum { context, .. } | Op::FinishSum { context } => Some(Shared::Sum(context)),
            _ => None,
        }
    }

    /// Whether an instruction of the given phase has a transpose.
    pub fn inst(&self, inst: &Inst, phase: usize) -> bool {
        let shared = |node: Shared| self.active.reached(node);
        inst.outs.iter().any(|&out| self.value(out))
            || match &inst.op {
                Op::AddMisfit => self.value(inst.args[0]),
                op if let Some(node) = self.shared(op, phase) => shared(node),
                Op::Custom { .. } => contexts(inst).into_iter().any(|c| shared(Shared::Rule(c))),
                Op::Repeat { body, .. } | Op::TimeLoop { body, .. } => self.block(body, phase),
                op => op.blocks().any(|block| self.block(block, phase)),
            }
    }

    /// Whether each phase has anything to transpose on this rank.
    pub fn phases(&self, main: &Block) -> Vec<bool> {
        let mut phases = vec![false];
        for inst in &main.insts {
            let stretch = phases.len() - 1;
            match inst.op {
                Op::TimeLoop { .. } => phases.extend([self.inst(inst, stretch + 1), false]),
                _ => phases[stretch] = phases[stretch] || self.inst(inst, stretch),
            }
        }
        phases
    }

    fn block(&self, block: &Block, phase: usize) -> bool {
        block.insts.iter().any(|inst| self.inst(inst, phase))
    }
}

/// For each rank, what varies with the inputs.
fn varied(flows: &[Flow]) -> Vec<Graph> {
    let mut varied: Vec<_> = flows.par_iter().map(Flow::downstream).collect();
    Graph::search_together(&mut varied);
    varied
}

/// For each rank, what of that moves the misfit.
fn active(flows: &[Flow], varied: &[Graph]) -> Vec<Graph> {
    let upstream = |(flow, varied): (&Flow, &Graph)| flow.upstream(varied);
    let mut active: Vec<_> = flows.par_iter().zip(varied).map(upstream).collect();
    Graph::search_together(&mut active);
    active
}

/// The paths along which a small change travels on one rank.
struct Flow<'a> {
    edges: Vec<(Node, Node)>,
    misfits: Vec<Value>,
    poles: Vec<Pole>,
    /// For each output of a time loop that takes a step, the result of the body that it is.
    last_results: FxHashMap<Node, Value>,
    /// `None` takes custom rules at their word.
    closures: Option<Closures<'a>>,
    e: &'a Emitter,
    channels: &'a Channels,
    wrt: &'a [&'a str],
    phase: usize,
    nodes: u32,
}

impl<'a> Flow<'a> {
    fn new(
        rank: &'a Hoisted,
        channels: &'a Channels,
        wrt: &'a [&'a str],
        closures: Option<Closures<'a>>,
    ) -> Self {
        let (edges, misfits, poles, last_results, phase, nodes) = Default::default();
        let e = &rank.emitter;
        let mut flow =
            Self { edges, misfits, poles, last_results, closures, e, channels, wrt, phase, nodes };
        flow.block(&rank.main);
        flow
    }

    fn downstream(&self) -> Graph {
        let mut graph = Graph::default();
        self.edges.iter().for_each(|&(from, to)| graph.link(from, to));
        graph
    }

    fn upstream(&self, varied: &Graph) -> Graph {
        let mut graph = Graph::default();
        let seeds = self.misfits.iter().map(|&misfit| (misfit.into(), Node::Source));
        for (from, to) in self.edges.iter().copied().chain(seeds) {
            if varied.reached(from) {
                graph.link(to, from);
            }
        }
        graph
    }

    fn block(&mut self, block: &Block) {
        block.insts.iter().for_each(|inst| self.inst(inst));
    }

    fn inst(&mut self, inst: &Inst) {
        let Inst { op, args, outs, .. } = inst;
        if self.inner_inst(inst) {
            return;
        }
        match op {
            Op::Read { input, .. } if self.wrt.contains(&&**input) => self.feed(Node::Source, outs),
            Op::AddMisfit => self.misfits.push(args[0]),
            Op::Send(channel) => self.link(args[0], self.channels.messages(*channel, self.phase)),
            Op::Wait(channel) => self.feed(self.channels.messages(*channel, self.phase), outs),
            Op::StartSum { context, .. } => self.link(args[0], Shared::Sum(*context)),
            Op::FinishSum { context } => self.feed(Shared::Sum(*context), outs),
            Op::When { .. } => op.blocks().for_each(|branch| {
                self.block(branch);
                self.pairs(&branch.results, outs);
            }),
            Op::Repeat { body, .. } => self.looped(body, &args[1..], &body.params[1..], outs),
            Op::TimeLoop { body, steps, .. } => {
                let lasts = outs.iter().zip(&body.results[1..]).filter(|_| *steps > 0);
                self.last_results.extend(lasts.map(|(&out, &result)| (out.into(), result)));
                self.phase += 1;
                self.looped(body, args, &body.params, outs);
                self.phase += 1;
            }
            Op::Custom { forward, .. } => {
                let rule = self.rule(inst, contexts(inst).into_iter().map(Shared::Rule));
                self.look_inside(inst, forward, rule);
            }
            Op::Step | Op::Read { .. } | Op::Post { .. } | Op::Choose { .. } | Op::Probe { .. } => {
            }
            Op::AssumeEqual(_) | Op::FixedPoint { .. } => {}
            Op::Record { .. } | Op::Check { .. } | Op::AddGradient { .. } | Op::CountKinks => {}
            Op::SendAdjoint | Op::ReceiveAdjoint | Op::ReverseSums { .. } | Op::Fused(_) => {}
            array_ops!() => {
                for &position in differentiable(inst, &self.e.tables) {
                    self.link(args[position], outs[0]);
                }
                if let Some(at) = pole(inst, self.e) {
                    let is_logarithm = is_logarithm(op);
                    self.poles.push(Pole { arg: args[at], out: outs[0], is_logarithm });
                }
            }
        }
    }

    /// Links a custom function's arguments to its results, and to the rules that run with its own.
    fn rule(&mut self, inst: &Inst, partners: impl Iterator<Item = Shared>) -> Node {
        let rule = self.node();
        inst.args.iter().for_each(|&arg| self.link(arg, rule));
        self.feed(rule, &inst.outs);
        for partner in partners {
            self.link(rule, partner);
            self.link(partner, rule);
        }
        rule
    }

    fn node(&mut self) -> Node {
        self.nodes += 1;
        Node::Inst(self.nodes)
    }

    fn looped(&mut self, body: &Block, initial: &[Value], state: &[Value], outs: &[Value]) {
        self.block(body);
        self.pairs(initial, state);
        self.pairs(&body.results[1..], state);
        self.pairs(state, outs);
    }

    fn link(&mut self, from: impl Into<Node>, to: impl Into<Node>) {
        self.edges.push((from.into(), to.into()));
    }

    /// Links to those of the values that are real numbers.
    fn feed(&mut self, from: impl Into<Node> + Copy, values: &[Value]) {
        let real = values.iter().filter(|&&value| self.e.tables[value].dtype == DType::Float);
        self.edges.extend(real.map(|&value| (from.into(), value.into())));
    }

    fn pairs(&mut self, from: &[Value], to: &[Value]) {
        from.iter().zip(to).for_each(|(&from, &to)| self.link(from, to));
    }
}

/// The positions of the arguments that an array operation has a derivative for.
fn differentiable(inst: &Inst, tables: &Tables) -> &'static [usize] {
    match inst.op {
        Op::Unary(Unary::Cast) if tables[inst.args[0]] != tables[inst.outs[0]] => &[],
        Op::Unary(f) if f.definition().derivative.is_none() => &[],
        Op::Binary(f) if f.definition().derivative.is_none() => &[],
        Op::Unary(_) | Op::Broadcast | Op::Reshape | Op::Transpose { .. } => &[0],
        Op::Window { .. } | Op::Slice(_) | Op::Gather { .. } => &[0],
        Op::Reduce { .. } | Op::Cumsum { .. } | ebbtide_ir::frame_ops!() => &[0],
        Op::Binary(_) | Op::Update { .. } => &[0, 1],
        Op::Select => &[1, 2],
        Op::MulAdd { .. } => &[0, 1, 2],
        Op::Scatter { .. } => &[0, 2],
        Op::Tridiagonal { .. } => &[0, 1, 2, 3],
        Op::Const(_) | Op::StopGradient | Op::Fused(_) | stack_ops!() | impure_ops!() => &[],
    }
}

/// The contexts in which a custom function or its rule communicates.
fn contexts(custom: &Inst) -> Vec<Context> {
    let mut contexts = Vec::new();
    for block in custom.op.blocks() {
        block.visit(&mut |inst| match inst.op {
            Op::Send(channel) | Op::Wait(channel) => contexts.push(channel.context),
            Op::StartSum { context, .. } => contexts.push(context),
            Op::Post { .. } | Op::Choose { .. } | Op::Probe { .. } | Op::FinishSum { .. } => {}
            Op::SendAdjoint | Op::ReceiveAdjoint | Op::ReverseSums { .. } | Op::Fused(_) => {}
            array_ops!() | Op::Step | Op::Read { .. } | result_ops!() | control_ops!() => {}
        });
    }
    contexts
}
