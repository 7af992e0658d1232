//! The memory account: a bound on everything that a rank holds, in each phase.

use super::backlog::Backlog;
use super::bounds::Bounded;
use super::{Plan, Windows};
use crate::code::{Pass, RankCode, Sizes};
use crate::rank::{INDEX_BYTES, PAGE_ELEMENTS, SNAPSHOT_BYTES, log_bytes, rows_in_page};
use ebbtide_comm::{EVENT_BYTES, Keeping, MOST_A_STEP, Reserve};
use ebbtide_ir::{Array, Block, Group, Inst, Op, Sweeps, Tables, Type, Value};
use ebbtide_kernels::OWN_SCRATCH;
use ebbtide_schedule::{Need, Schedule};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

/// What a rank's record of its messages may take before it goes to disk.
pub const RECORD_BYTES: usize = 32 << 10;
/// A rank's task, its endpoint and its mailbox.
const TASK_BYTES: f64 = 8192.0;
/// An instruction as it is traced or as it is lowered, with its arguments and its value's type.
const INSTRUCTION_BYTES: f64 = 320.0;
/// A constant is held as it was inflated, and twice while it is decoded.
const LOADING_COPIES: f64 = 3.0;
/// A message's header and its place in a queue, or one total of a sum.
const ENVELOPE_BYTES: f64 = 192.0;
/// A backlog is held by the rank itself, and by a durable checkpoint while that is written.
const LIVE_COPIES: f64 = 2.0;
/// How many steps' payloads a rank may also have as a link packed them, to keep.
const PACKED_STEPS: f64 = 2.0;
/// A payload's block may be a fifth longer than the payload.
const BLOCK_TO_PAYLOAD: f64 = 1.2;
/// A link copies a message whole. So much of that copy is among the buffers of its worker.
const BUFFERED_BYTES: f64 = (1 << 20) as f64;

/// Sizes are kept as floats, so that an absurd program saturates and is refused.
#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    /// What is charged throughout: the program, the results, the record, a durable checkpoint.
    constant: f64,
    /// What a block takes besides, if it queues its work.
    queue: f64,
    /// Of those two, the dense arrays on their way to or from fields.
    handed: [f64; 2],
    /// The durable checkpoint's part of that constant.
    checkpoint: f64,
    /// The most that comes in during one step of a loop, and during all the other phases together.
    incoming: [f64; 2],
    /// The same for one step whose messages all stay until it has ended, as they do to be kept.
    whole_step: f64,
    backlog: Backlog,
    /// The most that a step leaves open in sums for its lagging block.
    lagging_sums: f64,
    /// What its worker holds while it loads the program, before any phase.
    loading: f64,
    /// Whether threads that help with its kernels need memory of it.
    lends: bool,
    phases: Vec<PhaseAccount>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct PhaseAccount {
    /// Of a time loop.
    state: f64,
    first: f64,
    /// What each step leaves for its lagging block.
    deferred: f64,
    reverse: f64,
    snapshot: f64,
    /// What a repeated step holds at most.
    again: f64,
    /// What is free between steps, of `first` and of `reverse`.
    idle: [f64; 2],
}

impl Account {
    pub fn new(
        sweeps: &Sweeps,
        inputs: &BTreeMap<Arc<str>, Type>,
        sizes: &Sizes,
        backlog: Backlog,
    ) -> Self {
        let (code, tables) = (RankCode::new(sweeps, sizes), &sweeps.tables);
        let size = |values: &[Value]| {
            values.iter().map(|&value| sizes.bytes(tables, value) as f64).sum::<f64>()
        };
        let [passing, queued, inputs_queued] =
            sizes.frame.as_ref().map_or([0.0; 3], |_| super::block::queue_bytes(sweeps, sizes));
        let mut account = Self {
            constant: lasting(sweeps, &code, sizes)
                + link_copies(sweeps, sizes)
                + table_indices(sweeps, inputs)
                + passing,
            queue: queued + inputs_queued,
            handed: [passing, queued],
            checkpoint: 0.0,
            incoming: [0.0; 2],
            whole_step: 0.0,
            backlog,
            lagging_sums: 0.0,
            loading: code.slots.iter().map(|x| LOADING_COPIES * size_of_val(&**x) as f64).sum(),
            lends: sizes.frame.is_some()
                || (code.watched.iter())
                    .any(|inst| matches!(&inst.op, Op::Fused(call) if call.scratch > OWN_SCRATCH)),
            phases: Vec::new(),
        };
        let (mut checkpoint, mut events, bounded) = (0f64, 0f64, Bounded::new(sweeps));
        for (phase, lowered) in sweeps.phases.iter().zip(&code.phases) {
            let made = &phase.first.results[1..][..phase.finals.len() + lowered.kept()];
            let (state, kept) = (size(made), size(&made[phase.finals.len()..]));
            let fixed = |pass: &Pass| pass.fixed_bytes as f64;
            let is_loop = phase.steps.is_some();
            let mut own = PhaseAccount::default();
            let working =
                (lowered.first.peak_bytes as f64).max(state + lowered.lagging.peak_bytes as f64);
            own.first = fixed(&lowered.pass) + working;
            own.idle[0] = working - state;
            let deferred = size(&phase.lagging.params);
            match is_loop {
                true => (own.state, own.deferred) = (size(&phase.initial), deferred),
                false => own.first += deferred,
            }
            let open = |inst: &Inst| match inst.op {
                Op::FinishSum { .. } => Reserve::sum_bytes(tables[inst.outs[0]].elements()) as f64,
                _ => 0.0,
            };
            account.lagging_sums = account.lagging_sums.max(worst(&phase.lagging, false, &open));
            checkpoint = checkpoint.max(fixed(&lowered.pass) + if is_loop { state } else { 0.0 });

            let mut blocks = vec![&phase.first];
            if let Some((reverse, lowered)) = phase.reverse.as_ref().zip(lowered.reverse.as_ref()) {
                let adjoint = size(&reverse.start.results);
                let mut working =
                    (state + lowered.start.peak_bytes as f64).max(lowered.step.peak_bytes as f64);
                if is_loop {
                    let references = (SNAPSHOT_BYTES + 2 * size_of::<Array>() * made.len()) as f64;
                    (own.snapshot, own.again) =
                        (state + references, lowered.again.peak_bytes as f64);
                    working = (own.snapshot + lowered.step.peak_bytes as f64)
                        .max(state + lowered.start.peak_bytes as f64)
                        .max(state + adjoint + lowered.again.peak_bytes as f64);
                    account.constant += references;
                }
                own.reverse = fixed(&lowered.pass) + working;
                // It may be loading a state, beside the one after it.
                own.idle[1] = (working - own.snapshot - state - adjoint).max(0.0);
                account.constant += kept;
                checkpoint = checkpoint.max(fixed(&lowered.pass) + state + adjoint);
                blocks.extend([&reverse.again, &reverse.start, &reverse.step]);
                events = events.max(most_events(&phase.first));
            }
            let full = |inst: &Inst| arriving(inst, tables, sizes);
            let arriving = |block| bounded.arriving(block, true, ENVELOPE_BYTES, &full);
            let incoming = blocks.into_iter().map(arriving).fold(0.0, f64::max);
            match is_loop {
                true => {
                    let whole = bounded.arriving(&phase.first, false, ENVELOPE_BYTES, &full);
                    account.incoming[0] = account.incoming[0].max(incoming);
                    account.whole_step = account.whole_step.max(whole).max(incoming);
                }
                false => account.incoming[1] += incoming,
            }
            account.phases.push(own);
        }
        account.constant += checkpoint;
        account.checkpoint = checkpoint;
        if events > 0.0 {
            // A durable checkpoint holds the chapter that was being written.
            account.constant += 1.5 * RECORD_BYTES as f64 + events * EVENT_BYTES as f64;
        }
        account
    }

    pub fn with_more(&self, bytes: f64) -> Self {
        Self { constant: self.constant + bytes, ..self.clone() }
    }

    pub fn with_queue(&self, period: usize) -> Self {
        Self { constant: self.constant + period as f64 * self.queue, ..self.clone() }
    }

    /// The dense arrays on their way to or from fields, with a queue of this period.
    pub fn handed_bytes(&self, period: usize) -> f64 {
        self.handed[0] + period as f64 * self.handed[1]
    }

    /// For a rank that waits while its checkpoint is written, and so holds nothing more for it.
    /// A block then copies its fields only between steps, and in their memory.
    pub fn without_checkpoint(&self) -> Self {
        let [passing, _] = self.handed;
        let constant = self.constant - self.checkpoint - passing;
        let mut own = Self { constant, checkpoint: 0.0, ..self.clone() };
        for PhaseAccount { first, reverse, idle, .. } in &mut own.phases {
            *first += (passing - idle[0]).max(0.0);
            *reverse += if *reverse > 0.0 { (passing - idle[1]).max(0.0) } else { 0.0 };
        }
        own
    }

    /// With no snapshots or messages.
    pub fn fullest(&self) -> f64 {
        self.constant + self.phases.iter().map(|it| it.first.max(it.reverse)).fold(0.0, f64::max)
    }

    /// With so many `times` what the `larger` of two accounts has over the `smaller`. Each figure is
    /// the greatest of some sums, so it is no more than such a line between its ends.
    pub fn plus(&self, times: f64, larger: &Self, smaller: Option<&Self>) -> Self {
        let mix = |figure: &dyn Fn(&Self) -> f64| {
            figure(self) + (times * (figure(larger) - smaller.map_or(0.0, figure))).ceil()
        };
        let phase = |n: usize| PhaseAccount {
            state: mix(&|it| it.phases[n].state),
            first: mix(&|it| it.phases[n].first),
            deferred: mix(&|it| it.phases[n].deferred),
            reverse: mix(&|it| it.phases[n].reverse),
            snapshot: mix(&|it| it.phases[n].snapshot),
            idle: [0.0; 2],
            again: mix(&|it| it.phases[n].again),
        };
        Self {
            constant: mix(&|it| it.constant),
            loading: mix(&|it| it.loading),
            queue: mix(&|it| it.queue),
            handed: [0, 1].map(|n| mix(&|it| it.handed[n])),
            phases: (0..self.phases.len()).map(phase).collect(),
            ..self.clone()
        }
    }

    /// How much of its spare memory goes to threads that help it. Messages may use the rest.
    pub fn lent_bytes(&self, spare: u64) -> u64 {
        match (self.lends, self.incoming) {
            (false, _) => 0,
            (true, [0.0, 0.0]) => spare,
            (true, _) => spare / 2,
        }
    }

    /// How many snapshots' memory it takes to repeat one of a phase's steps.
    pub fn repeat_room(&self, phase: usize) -> u64 {
        let PhaseAccount { snapshot, again, .. } = self.phases[phase];
        (again / snapshot.max(1.0)).ceil() as u64
    }

    pub fn state_bytes(&self) -> f64 {
        self.phases.iter().map(|phase| phase.state).fold(0.0, f64::max)
    }

    pub fn checkpoint_bytes(&self) -> f64 {
        self.checkpoint
    }

    pub fn deferred_bytes(&self) -> f64 {
        self.phases.iter().map(|phase| phase.deferred).fold(0.0, f64::max)
    }

    pub fn lagging_sum_bytes(&self) -> f64 {
        self.lagging_sums
    }

    /// The most that comes in during one step of a loop.
    pub fn step_bytes(&self) -> f64 {
        self.incoming[0]
    }

    /// What it takes to keep payloads on disk.
    pub fn keeping_bytes(&self, windows: Windows) -> f64 {
        Keeping::rank_bytes(windows.reverse, self.whole_step)
    }

    /// For the messages of the steps that are under way, in the first pass and in reverse.
    fn in_flight(&self, windows: Windows, keeps_payloads: bool) -> [f64; 2] {
        let [each, once] = self.incoming;
        let [first, back] = [windows.first, windows.reverse].map(f64::from);
        // A turn under way then also holds what it will keep, or in reverse the messages of a step
        // that is repeated early.
        let kept = if keeps_payloads { self.whole_step } else { 0.0 };
        [once + first * each + (first + PACKED_STEPS) * kept, once + back * (each + kept)]
    }

    pub fn needs(&self, windows: Windows, keeps_payloads: bool) -> Vec<Need> {
        let Backlog { forward, reverse } = self.backlog(windows);
        let (in_flight, lag) = (self.in_flight(windows, keeps_payloads), f64::from(windows.lag));
        let keeping = if keeps_payloads { self.keeping_bytes(windows) } else { 0.0 };
        let always =
            self.constant + self.lasting_copies() * forward + LIVE_COPIES * reverse + keeping;
        // Far above any machine, and low enough that sums over ranks and phases cannot overflow.
        let whole = |bytes: f64| bytes.min((1u64 << 60) as f64) as u64;
        let need = |phase: &PhaseAccount| Need {
            first: whole(always + in_flight[0] + phase.first + lag * phase.deferred),
            reverse: if phase.reverse > 0.0 {
                whole(always + in_flight[1] + phase.reverse)
            } else {
                0
            },
            snapshot: if phase.snapshot > 0.0 { whole(phase.snapshot + forward) } else { 0 },
        };
        let mut needs = Vec::from_iter(self.phases.iter().map(need));
        needs[0].first = needs[0].first.max(whole(self.loading));
        needs
    }

    /// The planned backlog, and as much more as `spare` bytes allow under these schedules. The rank
    /// may leave `most_waiting` bytes beyond what was planned.
    pub fn reserve(
        &self,
        plan: &Plan,
        schedules: &[Schedule],
        spare: u64,
        most_waiting: u64,
    ) -> Reserve {
        let phases = self.phases.iter().zip(schedules).filter(|(phase, _)| phase.snapshot > 0.0);
        let snapshots: f64 = phases.map(|(_, schedule)| schedule.snapshots as f64).sum();
        let copies = snapshots + self.lasting_copies() + LIVE_COPIES;
        let more = spare as f64 / (BLOCK_TO_PAYLOAD * copies);
        let Backlog { forward, reverse } = self.backlog(plan.windows);
        Reserve {
            forward: (forward + more) as usize,
            reverse: (reverse + more) as usize,
            in_flight: (self.in_flight(plan.windows, plan.keeps_payloads)[0] + more) as usize,
            most_open: (forward + more) as usize,
            most_waiting: (forward as u64).saturating_add(most_waiting) as usize,
        }
    }

    fn backlog(&self, windows: Windows) -> Backlog {
        let forward = self.backlog.forward + f64::from(windows.lag) * self.lagging_sums;
        let is_reversed = self.phases.iter().any(|phase| phase.reverse > 0.0);
        Backlog { forward, reverse: if is_reversed { self.backlog.reverse } else { 0.0 } }
    }

    /// How many backlogs there are besides the snapshots': each reversed loop keeps its first.
    fn lasting_copies(&self) -> f64 {
        LIVE_COPIES + self.phases.iter().filter(|phase| phase.snapshot > 0.0).count() as f64
    }
}

/// The program with its constants, and the rows of gradients and outputs that are in memory. A
/// durable checkpoint may hold older copies of those rows.
fn lasting(sweeps: &Sweeps, code: &RankCode, sizes: &Sizes) -> f64 {
    // A block holds its part of a constant field as it was written, and as a field.
    let fields = code.field_slots.iter().map(|(_, numbers)| 2 * sizes.part_bytes(numbers.len()));
    let constants: usize = code.slots.iter().map(|x| Array::footprint(x.len())).chain(fields).sum();
    let mut total =
        TASK_BYTES + (constants + (sweeps.tables.types.len() + code.slots.len()) * 24) as f64;
    let (mut longest_row, mut logs) = (None, 0);
    for phase in &sweeps.phases {
        let reverse = phase.reverse.iter().flat_map(|r| [&r.again, &r.start, &r.step]);
        for block in [&phase.first, &phase.lagging].into_iter().chain(reverse) {
            for top in &block.insts {
                let is_once = phase.steps.is_none() && top.op.blocks().next().is_none();
                let mut count = |inst: &Inst| {
                    total += INSTRUCTION_BYTES;
                    if let Op::AddGradient { .. } | Op::Record { .. } = inst.op {
                        // A record's gradient is added to a page of its table.
                        let page = if inst.args.len() > 1 { PAGE_ELEMENTS } else { 0 };
                        let row = sizes.bytes(&sweeps.tables, inst.args[0]);
                        let row = row.max(Array::footprint(page) as u64) as f64;
                        let is_once = is_once && page == 0;
                        total += if is_once { row } else { 2.0 * row };
                        if !is_once {
                            logs += usize::from(matches!(inst.op, Op::Record { .. }));
                            longest_row = Some(row.max(longest_row.unwrap_or(0.0)));
                        }
                    }
                };
                count(top);
                top.op.blocks().for_each(|nested| nested.visit(&mut count));
            }
        }
    }
    // Closed rows, the room into which they grow, and a checkpoint's older ones.
    total + longest_row.map_or(0.0, |row| 3.0 * log_bytes(logs) as f64 + 2.0 * row)
}

/// What is held in memory for each page that the gradients of streamed inputs can have on disk.
fn table_indices(sweeps: &Sweeps, inputs: &BTreeMap<Arc<str>, Type>) -> f64 {
    let is_streamed =
        |inst: &Inst| matches!(inst.op, Op::AddGradient { .. }) && inst.args.len() > 1;
    let (mut pages, mut additions) = (HashMap::new(), 0.0);
    for phase in &sweeps.phases {
        let steps = phase.steps.unwrap_or(1) as f64;
        for block in phase.reverse.iter().flat_map(|reverse| [&reverse.start, &reverse.step]) {
            additions += steps * worst(block, false, &|inst| f64::from(is_streamed(inst)));
            block.visit(&mut |inst| match &inst.op {
                Op::AddGradient { input, selection } if is_streamed(inst) => {
                    let rows = rows_in_page(sweeps.tables[inst.args[0]].elements());
                    let count = (inputs[input].shape[0] as u64).div_ceil(rows);
                    pages.insert((input.clone(), selection.clone()), count.saturating_sub(1));
                }
                _ => {}
            });
        }
    }
    additions.min(pages.into_values().fold(0, u64::saturating_add) as f64) * INDEX_BYTES as f64
}

/// What links hold of the longest message that the rank sends, and of the longest that it receives.
fn link_copies(sweeps: &Sweeps, sizes: &Sizes) -> f64 {
    let mut longest = [0, 0];
    for phase in &sweeps.phases {
        let reverse = phase.reverse.iter().flat_map(|reverse| [&reverse.start, &reverse.step]);
        for block in reverse.chain([&phase.first]) {
            block.visit(&mut |inst| {
                let (way, payload) = match inst.op {
                    Op::Send(_) | Op::SendAdjoint => (0, inst.args[0]),
                    Op::Wait(_) | Op::ReceiveAdjoint => (1, inst.outs[0]),
                    _ => return,
                };
                longest[way] = sizes.bytes(&sweeps.tables, payload).max(longest[way]);
            });
        }
    }
    longest.iter().map(|&bytes| (bytes as f64 - BUFFERED_BYTES).max(0.0)).sum()
}

/// A bound on what the record notes of one step. The bounds of nested solvers multiply, but a step
/// fails at its limit of sums.
fn most_events(step: &Block) -> f64 {
    let count = |counts: fn(&Op) -> bool| worst(step, false, &|inst| f64::from(counts(&inst.op)));
    let others =
        count(|op| op.communicates() && !matches!(op, Op::StartSum { .. } | Op::FinishSum { .. }));
    count(Op::communicates).min(others + f64::from(MOST_A_STEP))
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
pub(super) fn worst(block: &Block, at_once: bool, of: &impl Fn(&Inst) -> f64) -> f64 {
    worst_where(block, &|body| at_once && waits_for_all(body), of)
}

/// The same, where a loop has two turns if its body `waits`.
pub(super) fn worst_where(
    block: &Block,
    waits: &impl Fn(&Block) -> bool,
    of: &impl Fn(&Inst) -> f64,
) -> f64 {
    let inner = |block| worst_where(block, waits, of);
    let each = block.insts.iter().map(|inst| match &inst.op {
        Op::When { then, otherwise } => inner(then).max(inner(otherwise)),
        Op::Repeat { most, body, .. } => {
            (if waits(body) { 2.min(*most) } else { *most }) as f64 * inner(body)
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
