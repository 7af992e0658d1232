//! Lowers one block. It is walked backwards, so that the first sight of a value is its last use.

use super::copies::{Chain, Item, arrange};
use super::fields::{FieldWork, lower_on_fields};
use super::{Code, Instruction, Kind, Message, Operand, Operands, Sizes, Target};
use ebbtide_comm::Expected;
use ebbtide_ir::{Array, Block, DType, Inst, Op, Prepared, Scalars, Site, Tables, Type, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// What all of a rank's blocks share.
#[derive(Default)]
pub struct Frame {
    /// Each slot's first contents: a constant, or nothing.
    pub slots: Vec<Array>,
    pub field_slots: Vec<(usize, Arc<[f64]>)>,
    pub fixed: FxHashMap<Value, u32>,
    pub targets: Vec<Target>,
    pub watched: Vec<Inst>,
    /// The values that are written out in the program, in this phase or an earlier one.
    pub constants: FxHashMap<Value, Arc<[f64]>>,
    /// Scatters by their indices and the type of their base, so that they share a table.
    assemblies: FxHashMap<(Value, Type), Prepared>,
    scalars: FxHashMap<u64, u32>,
    sizes: Sizes,
}

impl Frame {
    pub fn new(sizes: &Sizes) -> Self {
        Self { sizes: sizes.clone(), ..Self::default() }
    }

    pub fn new_slot(&mut self, contents: Array) -> u32 {
        self.slots.push(contents);
        self.slots.len() as u32 - 1
    }

    fn prepare(&mut self, inst: &Inst, tables: &Tables) -> Prepared {
        let mut prepared = Prepared::new(inst, tables);
        if let Op::Scatter { add: true, axis } = inst.op
            && let Some(indices) = self.constants.get(&inst.args[1])
            && axis + 1 == tables[inst.args[0]].shape.len()
        {
            let key = (inst.args[1], tables[inst.args[0]].clone());
            let shared = self.assemblies.entry(key).or_insert_with(|| {
                // A slot holds the table too, so that it is in the account.
                self.slots.extend(prepared.fix_indices(indices));
                prepared
            });
            return shared.clone();
        }
        prepared
    }

    fn watch(&mut self, inst: &Inst) -> usize {
        self.watched.push(inst.clone());
        self.watched.len() - 1
    }

    /// Each block fills the slot with its own part.
    fn field(&mut self, numbers: &Arc<[f64]>) -> u32 {
        let same = |other: &[f64]| {
            std::ptr::eq(other, &**numbers)
                || bytemuck::cast_slice::<_, u8>(other) == bytemuck::cast_slice::<_, u8>(numbers)
        };
        let known = self.field_slots.iter().find(|(_, other)| same(other)).map(|&(slot, _)| slot);
        known.unwrap_or_else(|| {
            self.field_slots.push((self.slots.len(), numbers.clone()));
            self.slots.push(Array::default());
            self.slots.len() - 1
        }) as u32
    }

    fn constant(&mut self, numbers: &[f64]) -> u32 {
        let [number] = numbers else { return self.new_slot(numbers.into()) };
        let known = self.scalars.get(&number.to_bits()).copied();
        let slot = known.unwrap_or_else(|| self.new_slot(numbers.into()));
        self.scalars.insert(number.to_bits(), slot);
        slot
    }
}

/// The most that interpreting a self-contained block holds at once.
pub fn peak_bytes(block: &Block, tables: &Tables) -> u64 {
    lower(block, 0, tables, &mut Frame::default()).peak_bytes
}

/// The first `lent` parameters stay in their slots, because the caller needs them afterwards.
pub fn lower(block: &Block, lent: usize, tables: &Tables, frame: &mut Frame) -> Code {
    let mut lasting = FxHashMap::default();
    lasting.extend(block.params[..lent].iter().map(|&p| (p, frame.new_slot(Array::default()))));
    let (locals, live, code) = Default::default();
    let mut lowering = Lowering { tables, frame, lasting, locals, live, code };
    lowering.hoist_constants(block);

    lowering.code.results = lowering.read(&block.results);
    lowering.note_peak(block.results.iter().map(|&value| lowering.copy_bytes(value)).sum());
    lowering.insts(block);
    lowering.note_peak(lowering.dead_bytes(&block.params));
    lowering.code.params = lowering.write(&block.params);
    let mut code = lowering.code;
    code.instructions.reverse();
    code.instructions.shrink_to_fit();
    code
}

/// The values that a later instruction will read, and the bytes that they take.
#[derive(Clone, Default)]
struct Live {
    values: FxHashSet<Value>,
    bytes: u64,
}

struct Lowering<'a> {
    tables: &'a Tables,
    frame: &'a mut Frame,
    /// Constants and lent parameters. Like fixed values, they never die in this block.
    lasting: FxHashMap<Value, u32>,
    locals: FxHashMap<Value, u32>,
    live: Live,
    /// Its instructions are in reverse order until the end.
    code: Code,
}

impl Lowering<'_> {
    /// Written-out constants take their memory anyway, so they get slots and no instructions.
    fn hoist_constants(&mut self, block: &Block) {
        for inst in &block.insts {
            match &inst.op {
                Op::Const(numbers) if numbers.len() == self.tables[inst.outs[0]].elements() => {
                    let slot = if self.frame.sizes.layers(self.tables, inst.outs[0]).is_some() {
                        self.frame.field(numbers)
                    } else {
                        self.frame.constant(numbers)
                    };
                    self.lasting.insert(inst.outs[0], slot);
                    self.frame.constants.insert(inst.outs[0], numbers.clone());
                }
                Op::Fused(_) => {}
                op => op.blocks().for_each(|nested| self.hoist_constants(nested)),
            }
        }
    }

    fn insts(&mut self, block: &Block) {
        // A block has no halos to copy.
        let mut items = match self.frame.sizes.frame {
            Some(_) => block.insts.iter().map(Item::Plain).collect(),
            None => arrange(block, self.tables),
        };
        items.retain(|item| !matches!(item, Item::Plain(inst) if self.is_hoisted(inst)));
        while let Some(item) = items.pop() {
            let inst = match item {
                Item::Plain(inst) => inst,
                Item::Chain(chain) => {
                    self.chain(chain);
                    continue;
                }
            };
            match &inst.op {
                Op::When { then, otherwise } => self.when(inst, then, otherwise),
                Op::Repeat { most, body, .. } => self.repeat(inst, *most, body),
                _ if let Some(kind) = lower_on_fields(inst, self.tables, &self.frame.sizes) => {
                    self.emit(kind, &inst.args, &inst.outs, inst.site);
                }
                Op::Wait(_) if let Some(receive) = self.receive(items.last(), inst) => {
                    items.pop();
                    self.emit(Kind::Message(receive), &[], &inst.outs, inst.site);
                }
                _ if Scalars::takes(inst, self.tables) => {
                    let mut run = vec![inst];
                    while let Some(&Item::Plain(inst)) = items.last()
                        && Scalars::takes(inst, self.tables)
                        && self.frame.sizes.frame.is_none()
                    {
                        items.pop();
                        run.push(inst);
                    }
                    self.scalars(run);
                }
                _ => self.plain(inst),
            }
        }
    }

    fn is_hoisted(&self, inst: &Inst) -> bool {
        matches!(inst.op, Op::Const(_)) && self.lasting.contains_key(&inst.outs[0])
    }

    fn plain(&mut self, inst: &Inst) {
        let kind = self.kind(inst);
        let args = match kind {
            Kind::Message(Message::Send { known: Some(_), .. }) => &inst.args[..1],
            Kind::Message(Message::Post { known: Some(_), .. }) => &[],
            _ => &inst.args[..],
        };
        self.emit(kind, args, &inst.outs, inst.site);
        let emitted = self.code.instructions.last_mut().expect("it was just pushed");
        emitted.work = crate::planning::work_of(inst, self.tables);
    }

    /// `run` is in reverse order.
    fn scalars(&mut self, mut run: Vec<&Inst>) {
        let (end, watched) = (self.here(), self.frame.watched.len());
        let after = (run.len() > 1).then(|| self.live.clone());
        run.iter().for_each(|inst| self.plain(inst));
        let Some(after) = after else { return };
        run.reverse();
        let outs = run.iter().map(|inst| inst.outs[0]).filter(|out| after.values.contains(out));
        let (outs, site) = (Vec::from_iter(outs), run[0].site);
        let literal = |value| Some(self.frame.constants.get(&value)?[0]);
        let (run, args) = Scalars::new(&run, &outs, self.tables, literal);
        let watched = Some(watched).filter(|&watched| watched < self.frame.watched.len());
        self.live = after;
        self.emit(
            Kind::Scalars { run: run.into(), watched, skip: self.here() - end },
            &args,
            &outs,
            site,
        );
    }

    fn chain(&mut self, Chain { base, strips, out, site }: Chain) {
        let args = Vec::from_iter(base.into_iter().chain(strips.iter().map(|&(source, _)| source)));
        let strips = strips.into_iter().map(|(_, strip)| strip).collect();
        let blank = base.is_none().then(|| self.tables[out].elements());
        self.emit(Kind::Copies { strips, blank }, &args, &[out], site);
    }

    /// One instruction for a wait and the post before it, which needs no array for its request.
    fn receive(&self, before: Option<&Item>, wait: &Inst) -> Option<Message> {
        let &Item::Plain(post @ &Inst { op: Op::Post { channel, .. }, .. }) = before? else {
            return None;
        };
        let is_its_own = post.outs == wait.args
            && (wait.site, &wait.op) == (post.site, &Op::Wait(channel))
            && !self.live.values.contains(&post.outs[0]);
        let expected = Expected::new(channel, &self.tables[wait.outs[0]]);
        Some(Message::Receive { expected, known: self.known(&post.args).filter(|_| is_its_own)? })
    }

    /// The values of integers that are all constants.
    fn known<const N: usize>(&self, values: &[Value]) -> Option<[i32; N]> {
        let number = |value| i32::try_from(self.frame.constants.get(value)?[0] as i64).ok();
        values.iter().map(number).collect::<Option<Vec<_>>>()?.try_into().ok()
    }

    fn when(&mut self, inst: &Inst, then: &Block, otherwise: &Block) {
        let (after, end) = (self.live.clone(), self.here());
        let mut used: Vec<Value> = inst.uses().skip(1).collect();
        used.sort();
        used.dedup();
        let branch = |this: &mut Self, block: &Block| {
            this.live = after.clone();
            this.assign(&block.results, &inst.outs, inst.site);
            this.insts(block);
            this.discard(&used, inst.site);
        };
        branch(self, otherwise);
        self.push(Kind::Skip(self.here() - end), inst.site);
        let second = self.here() - 1;
        branch(self, then);
        self.emit(Kind::SkipUnless(self.here() - second), &inst.args, &[], inst.site);
    }

    fn repeat(&mut self, inst: &Inst, most: u64, body: &Block) {
        let (index, state) = (body.params[0], &body.params[1..]);
        let (captures, site) = (body.captures(), inst.site);
        let mark = |this: &mut Self, turn: &[Value]| {
            if this.frame.sizes.frame.is_some()
                && ebbtide_kernels::is_sub_stepping(inst, this.tables)
            {
                this.emit(Kind::Fields(FieldWork::SubStep.into()), turn, &[], site);
            }
        };
        mark(self, &[]);
        self.discard(&captures, inst.site);
        self.assign(state, &inst.outs, inst.site);
        let end = self.here();
        self.push(Kind::Back(0), inst.site);

        // `go_on` travels in the index's slot, which is dead whenever a turn ends.
        self.read(&[index]);
        self.assign(&body.results, &body.params, inst.site);
        self.insts(body);
        mark(self, &[index]);
        self.discard(state, inst.site);
        let counter = self.frame.new_slot(Array::default()) as usize;
        let turn = Kind::Turn { most, counter, skip: self.here() - end };
        self.emit(turn, &[index], &[index], inst.site);
        self.code.instructions[end].kind = Kind::Back(self.here() - end);
        self.assign(&inst.args, &body.params, inst.site);
    }

    fn kind(&mut self, inst: &Inst) -> Kind {
        let mut target = |name: &_, selection: &_, is_gradient| {
            let (name, selection) = (Clone::clone(name), Clone::clone(selection));
            self.frame.targets.push(Target { name, selection, is_gradient });
            Kind::Write(self.frame.targets.len() - 1)
        };
        match &inst.op {
            Op::Fused(call) => {
                let lens = inst.outs.iter().map(|&out| self.tables[out].elements());
                let outputs = lens.map(|len| (len, self.frame.sizes.room(len))).collect();
                Kind::Kernel { call: call.clone(), outputs, watched: self.frame.watch(inst) }
            }
            Op::Step => Kind::Step,
            Op::Read { input, selection } => Kind::Read {
                input: input.clone(),
                selection: selection.clone(),
                len: self.tables[inst.outs[0]].elements(),
                watched: self.frame.watch(inst),
            },
            Op::AddGradient { input, selection } => target(input, selection, true),
            Op::Record { output, selection, .. } => target(output, selection, false),
            Op::AddMisfit => Kind::AddMisfit,
            Op::Check { message } => Kind::Check(message.clone()),
            Op::CountKinks => Kind::CountKinks,
            op if op.communicates() => Kind::Message(self.message(inst)),
            op => {
                let prepared = self.frame.prepare(inst, self.tables);
                let computes = matches!(
                    op,
                    Op::Unary(_)
                        | Op::Binary(_)
                        | Op::Reduce { .. }
                        | Op::MulAdd { .. }
                        | Op::Cumsum { .. }
                        | Op::Tridiagonal { .. }
                );
                let may_overflow = computes
                    && !prepared.takes_first()
                    && self.tables[inst.outs[0]].dtype == DType::Float;
                Kind::Pure {
                    prepared: prepared.into(),
                    watched: may_overflow.then(|| self.frame.watch(inst)),
                }
            }
        }
    }

    fn message(&self, inst: &Inst) -> Message {
        let out = || &self.tables[inst.outs[0]];
        let is_request = |ticket: Value| self.tables[ticket].shape.is_empty();
        match inst.op {
            Op::Send(channel) => {
                let (dtype, known) = (self.tables[inst.args[0]].dtype, self.known(&inst.args[1..]));
                Message::Send { context: channel.context, dtype, known }
            }
            Op::Post { channel, .. } => {
                Message::Post { context: channel.context, known: self.known(&inst.args) }
            }
            Op::Wait(channel) => Message::Wait(Expected::new(channel, out())),
            Op::Choose { blocking } => Message::Choose { blocking },
            Op::Probe { channel, blocking } => {
                Message::Probe { context: channel.context, blocking }
            }
            Op::StartSum { context, ref group, totals, keys } => {
                Message::StartSum { context, group: group.clone(), totals, keys: keys as u32 }
            }
            Op::FinishSum { context } => Message::FinishSum { context, totals: out().elements() },
            Op::ReverseSums { context, ref group, totals } => {
                Message::ReverseSums { context, group: group.clone(), totals }
            }
            Op::SendAdjoint if is_request(inst.args[1]) => Message::SendSumAdjoint,
            Op::ReceiveAdjoint if is_request(inst.args[0]) => Message::ReceiveSumAdjoint,
            Op::SendAdjoint => Message::SendAdjoint,
            Op::ReceiveAdjoint => Message::ReceiveAdjoint { len: out().elements() },
            ref op => unreachable!("`{}` does not communicate", op.name()),
        }
    }

    /// Drops those of `values` that the code after this point does not read.
    fn discard(&mut self, values: &[Value], site: Site) {
        let unread = |value: &Value| self.is_local(*value) && !self.live.values.contains(value);
        let unread: Vec<Value> = values.iter().copied().filter(unread).collect();
        self.assign(&unread, &[], site);
    }

    fn assign(&mut self, from: &[Value], to: &[Value], site: Site) {
        if !from.is_empty() {
            self.emit(Kind::Move, from, to, site);
        }
    }

    fn emit(&mut self, kind: Kind, args: &[Value], outs: &[Value], site: Site) {
        let after = self.live.bytes;
        let made: u64 = outs.iter().map(|&value| self.bytes(value)).sum();
        let outs = self.write(outs);
        let args = self.read(args);
        let first_dies = self.code[args].first().is_some_and(|first| first.dies());
        // Each live value is charged as if it had its own buffer, so sharing can only save.
        self.note_peak(match &kind {
            // The instructions that `Scalars` stands in for have been counted.
            Kind::Move | Kind::Scalars { .. } => 0,
            Kind::Pure { prepared, .. } if prepared.is_in_place() && first_dies => 0,
            Kind::Copies { blank: None, .. } if first_dies => 0,
            Kind::Kernel { call, .. } => made + Array::footprint(call.scratch) as u64,
            Kind::Fields(work) => made + work.dense_bytes(),
            _ => made,
        });
        self.code.peak_bytes = self.code.peak_bytes.max(after);
        self.code.instructions.push(Instruction { kind, args, outs, site, work: 0 });
    }

    fn push(&mut self, kind: Kind, site: Site) {
        self.emit(kind, &[], &[], site);
    }

    fn here(&self) -> usize {
        self.code.instructions.len()
    }

    fn note_peak(&mut self, extra: u64) {
        self.code.peak_bytes = self.code.peak_bytes.max(self.live.bytes + extra);
    }

    fn dead_bytes(&self, values: &[Value]) -> u64 {
        let dead = values.iter().filter(|&&v| self.is_local(v) && !self.live.values.contains(&v));
        dead.map(|&value| self.bytes(value)).sum()
    }

    /// A result that outlasts the block is shared with it, and may be copied by the next step.
    fn copy_bytes(&self, value: Value) -> u64 {
        if self.is_local(value) { 0 } else { self.bytes(value) }
    }

    fn bytes(&self, value: Value) -> u64 {
        self.frame.sizes.bytes(self.tables, value)
    }

    fn is_local(&self, value: Value) -> bool {
        !self.lasting.contains_key(&value) && !self.frame.fixed.contains_key(&value)
    }

    fn read(&mut self, values: &[Value]) -> Operands {
        self.operands(values, |live, value, bytes| {
            let dies = live.values.insert(value);
            live.bytes += if dies { bytes } else { 0 };
            dies
        })
    }

    fn write(&mut self, values: &[Value]) -> Operands {
        self.operands(values, |live, value, bytes| {
            let is_read = live.values.remove(&value);
            live.bytes -= if is_read { bytes } else { 0 };
            !is_read
        })
    }

    fn operands(&mut self, values: &[Value], dies: fn(&mut Live, Value, u64) -> bool) -> Operands {
        let start = self.code.operands.len();
        for &value in values.iter().rev() {
            let operand = match self.lasting.get(&value).or(self.frame.fixed.get(&value)) {
                Some(&slot) => Operand::new(slot, false),
                None => {
                    let new = || self.frame.new_slot(Array::default());
                    let slot = *self.locals.entry(value).or_insert_with(new);
                    let bytes = self.bytes(value);
                    Operand::new(slot, dies(&mut self.live, value, bytes))
                }
            };
            self.code.operands.push(operand);
        }
        self.code.operands[start..].reverse();
        Operands { start: start as u32, end: self.code.operands.len() as u32 }
    }
}
