//! The memory account: a bound on everything that a rank holds, in each phase.

use crate::code::{Pass, RankCode, Sizes};
use crate::rank::{LOG_BYTES, SNAPSHOT_BYTES};
use ebbtide_comm::EVENT_BYTES;
use ebbtide_ir::{Array, Block, Channel, Context, Group, Inst, Op, Phase, Sweeps, Tables, Value};
use ebbtide_schedule::Need;
use rustc_hash::{FxHashMap, FxHashSet};

/// What a rank's record of its messages may take before it goes to disk.
pub const RECORD_BYTES: usize = 32 << 10;
/// A rank's task, its endpoint and its mailbox.
const TASK_BYTES: f64 = 8192.0;
/// An instruction as it is traced or as it is lowered, with its arguments and its value's type.
const INSTRUCTION_BYTES: f64 = 320.0;
/// A message's header and its place in a queue, or one total of a sum.
const ENVELOPE_BYTES: f64 = 192.0;
/// The least that a rank may hold in messages that it is slow to receive.
const BACKLOG_BYTES: f64 = 32768.0;
const WIDEST_WINDOW: u32 = 16;

/// Sizes are kept as floats, so that an absurd program saturates and is refused.
pub struct Account {
    /// What is charged throughout: the program, the results, the record, a durable checkpoint.
    constant: f64,
    /// The most that comes in during one step of a loop, and during all the other phases together.
    incoming: [f64; 2],
    phases: Vec<PhaseAccount>,
}

#[derive(Default)]
struct PhaseAccount {
    /// Of a time loop.
    state: f64,
    first: f64,
    /// What each step leaves for its lagging block.
    deferred: f64,
    reverse: f64,
    snapshot: f64,
}

/// The limits on messages, which are the same for every rank.
#[derive(Clone, Copy)]
pub struct Messages {
    pub window: u32,
    pub backlog_bytes: u64,
}

impl Messages {
    /// The window is as wide as it can be for the memory of about two states. It depends on
    /// the program alone, since it sets the lag, and so which of two failures is reported.
    pub fn new(accounts: &[Account]) -> Self {
        let most = |of: &dyn Fn(&Account) -> f64| accounts.iter().map(of).fold(0.0, f64::max);
        let in_phases =
            |of: fn(&PhaseAccount) -> f64| most(&|a| a.phases.iter().map(of).fold(0.0, f64::max));
        let room = (2.0 * in_phases(|phase| phase.state)).max(256.0 * 1024.0);
        let each = most(&|account| account.incoming[0]) + in_phases(|phase| phase.deferred);
        let backlog = BACKLOG_BYTES + most(&|account| account.incoming.iter().sum());
        Self {
            window: ((room / each) as u32).clamp(2, WIDEST_WINDOW),
            backlog_bytes: backlog as u64,
        }
    }
}

impl Account {
    pub fn new(sweeps: &Sweeps, sizes: &Sizes) -> Self {
        let (code, tables) = (RankCode::new(sweeps, sizes), &sweeps.tables);
        let size = |values: &[Value]| {
            values.iter().map(|&value| sizes.bytes(tables, value) as f64).sum::<f64>()
        };
        let mut account = Self {
            constant: lasting(sweeps, &code, sizes),
            incoming: [0.0; 2],
            phases: Vec::new(),
        };
        let (mut checkpoint, mut events) = (0f64, 0f64);
        let shared = shared_contexts(&sweeps.phases);
        for (phase, lowered) in sweeps.phases.iter().zip(&code.phases) {
            let made = &phase.first.results[1..][..phase.finals.len() + lowered.kept()];
            let (state, kept) = (size(made), size(&made[phase.finals.len()..]));
            let fixed = |pass: &Pass| pass.fixed_bytes as f64;
            let is_loop = phase.steps.is_some();
            let mut own = PhaseAccount::default();
            let working =
                (lowered.first.peak_bytes as f64).max(state + lowered.lagging.peak_bytes as f64);
            own.first = fixed(&lowered.pass) + working;
            let deferred = size(&phase.lagging.params);
            match is_loop {
                true => (own.state, own.deferred) = (size(&phase.initial), deferred),
                false => own.first += deferred,
            }
            checkpoint = checkpoint.max(fixed(&lowered.pass) + if is_loop { state } else { 0.0 });

            let mut blocks = vec![&phase.first];
            if let Some((reverse, lowered)) = phase.reverse.as_ref().zip(lowered.reverse.as_ref()) {
                let adjoint = size(&reverse.start.results);
                let mut working =
                    (state + lowered.start.peak_bytes as f64).max(lowered.step.peak_bytes as f64);
                if is_loop {
                    let references = (SNAPSHOT_BYTES + 2 * size_of::<Array>() * made.len()) as f64;
                    let crossing = crossing(&phase.first, tables, sizes, &shared)
                        + drained(sweeps, phase, sizes);
                    own.snapshot = state + references + crossing;
                    working = (own.snapshot + lowered.step.peak_bytes as f64)
                        .max(state + lowered.start.peak_bytes as f64)
                        .max(state + adjoint + lowered.again.peak_bytes as f64);
                    account.constant += references + crossing;
                }
                own.reverse = fixed(&lowered.pass) + working;
                account.constant += kept;
                checkpoint = checkpoint.max(fixed(&lowered.pass) + state + adjoint);
                blocks.extend([&reverse.start, &reverse.step]);
                events = events
                    .max(worst(&phase.first, false, &|inst| f64::from(inst.op.communicates())));
            }
            let arriving = |block| worst(block, true, &|inst| arriving(inst, tables, sizes));
            let incoming = blocks.into_iter().map(arriving).fold(0.0, f64::max);
            match is_loop {
                true => account.incoming[0] = account.incoming[0].max(incoming),
                false => account.incoming[1] += incoming,
            }
            account.phases.push(own);
        }
        account.constant += checkpoint;
        if events > 0.0 {
            account.constant += RECORD_BYTES as f64 + events * EVENT_BYTES as f64;
        }
        account
    }

    pub fn needs(&self, messages: Messages) -> Vec<Need> {
        let (window, [each, once]) = (f64::from(messages.window), self.incoming);
        let backlog = if each + once > 0.0 { messages.backlog_bytes as f64 } else { 0.0 };
        let always = self.constant + window * each + once + backlog;
        // Far above any machine, and low enough that sums over ranks and phases cannot overflow.
        let whole = |bytes: f64| bytes.min((1u64 << 60) as f64) as u64;
        let need = |phase: &PhaseAccount| Need {
            first: whole(always + phase.first + window * phase.deferred),
            reverse: if phase.reverse > 0.0 { whole(always + phase.reverse) } else { 0 },
            snapshot: whole(phase.snapshot),
        };
        self.phases.iter().map(need).collect()
    }
}

/// The program with its constants, and the rows of gradients and outputs that are in memory. A
/// durable checkpoint may hold older copies of those rows.
fn lasting(sweeps: &Sweeps, code: &RankCode, sizes: &Sizes) -> f64 {
    let constants: usize = code.slots.iter().map(|array| Array::footprint(array.len())).sum();
    let mut total =
        TASK_BYTES + (constants + (sweeps.tables.types.len() + code.slots.len()) * 24) as f64;
    let mut longest_row = None;
    for phase in &sweeps.phases {
        let reverse = phase.reverse.iter().flat_map(|r| [&r.again, &r.start, &r.step]);
        for block in [&phase.first, &phase.lagging].into_iter().chain(reverse) {
            for top in &block.insts {
                let is_once = phase.steps.is_none() && top.op.blocks().next().is_none();
                let mut count = |inst: &Inst| {
                    total += INSTRUCTION_BYTES;
                    if let Op::AddGradient { .. } | Op::Record { .. } = inst.op {
                        let row = sizes.bytes(&sweeps.tables, inst.args[0]) as f64;
                        total += if is_once { row } else { 2.0 * row };
                        if !is_once {
                            longest_row = Some(row.max(longest_row.unwrap_or(0.0)));
                        }
                    }
                };
                count(top);
                top.op.blocks().for_each(|nested| nested.visit(&mut count));
            }
        }
    }
    // A page of closed rows, the same as bytes, and a checkpoint's older page.
    total + longest_row.map_or(0.0, |row| 3.0 * LOG_BYTES as f64 + 2.0 * row)
}

/// What an instruction takes out of the rank's mail.
fn arriving(inst: &Inst, tables: &Tables, sizes: &Sizes) -> f64 {
    match inst.op {
        Op::Wait(_) | Op::ReceiveAdjoint => {
            ENVELOPE_BYTES + sizes.bytes(tables, inst.outs[0]) as f64
        }
        Op::StartSum { totals, .. } => ENVELOPE_BYTES * (1 + totals) as f64,
        _ => 0.0,
    }
}

/// Sums over a block's instructions, on the worst branches and with loops at their bounds. If
/// only what is there `at_once` counts, a loop that waits for all ranks in each turn has two.
fn worst(block: &Block, at_once: bool, of: &impl Fn(&Inst) -> f64) -> f64 {
    let each = block.insts.iter().map(|inst| match &inst.op {
        Op::When { then, otherwise } => worst(then, at_once, of).max(worst(otherwise, at_once, of)),
        Op::Repeat { most, body } => {
            let turns = if at_once && waits_for_all(body) { 2.min(*most) } else { *most };
            turns as f64 * worst(body, at_once, of)
        }
        _ => of(inst),
    });
    each.sum()
}

fn waits_for_all(block: &Block) -> bool {
    let is_finished = |start: &Inst| {
        let finishes =
            |inst: &Inst| matches!(inst.op, Op::FinishSum { .. }) && inst.args == start.outs;
        block.insts.iter().any(finishes)
    };
    let starts = |inst: &&Inst| matches!(inst.op, Op::StartSum { group: Group::All, .. });
    block.insts.iter().filter(starts).any(is_finished)
}

/// The contexts that more than one phase sends or receives in.
fn shared_contexts(phases: &[Phase]) -> FxHashSet<Context> {
    let (mut first_seen, mut shared) = (FxHashMap::default(), FxHashSet::default());
    for (p, phase) in phases.iter().enumerate() {
        phase.first.visit(&mut |inst| {
            if let Op::Send(channel) | Op::Post { channel, .. } | Op::Wait(channel) = inst.op
                && *first_seen.entry(channel.context).or_insert(p) != p
            {
                shared.insert(channel.context);
            }
        });
    }
    shared
}

/// The messages that the stretches outside the loops take from a loop's own channels. A pipeline
/// that is several steps deep ends so, and then holds as many in every snapshot.
fn drained(sweeps: &Sweeps, looping: &Phase, sizes: &Sizes) -> f64 {
    let mut own = FxHashSet::default();
    looping.first.visit(&mut |inst| {
        if let Op::Wait(channel) = inst.op {
            own.insert(channel);
        }
    });
    let meets = |a: &Channel, b: Channel| {
        a.context == b.context && a.tag.zip(b.tag).is_none_or(|(a, b)| a == b)
    };
    let taken = |inst: &Inst| match inst.op {
        Op::Wait(channel) if own.iter().any(|own| meets(own, channel)) => {
            arriving(inst, &sweeps.tables, sizes)
        }
        _ => 0.0,
    };
    let stretches = sweeps.phases.iter().filter(|phase| phase.steps.is_none());
    stretches.map(|stretch| worst(&stretch.first, false, &taken)).sum()
}

/// The messages that may be received a step after they were sent, and so belong to a snapshot.
/// A receive that every step posts and waits for, in a context of the loop's own, is not one.
fn crossing(step: &Block, tables: &Tables, sizes: &Sizes, shared: &FxHashSet<Context>) -> f64 {
    let varying = step.insts.iter().filter(|inst| !matches!(inst.op, Op::Const(_)));
    let varying: FxHashSet<Value> =
        varying.flat_map(|inst| &inst.outs).chain(&step.params).copied().collect();
    let mut steady = FxHashSet::default();
    let mut total = 0.0;
    step.visit(&mut |inst| {
        total += if let Op::Wait(_) = inst.op { arriving(inst, tables, sizes) } else { 0.0 }
    });
    for inst in &step.insts {
        match inst.op {
            Op::Post { channel, .. }
                if !shared.contains(&channel.context) && !varying.contains(&inst.args[0]) =>
            {
                steady.insert(inst.outs[0]);
            }
            Op::Wait(_) if steady.contains(&inst.args[0]) => total -= arriving(inst, tables, sizes),
            _ => {}
        }
    }
    total
}
