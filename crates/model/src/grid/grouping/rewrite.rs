//! Writes a time loop again with several steps as its body, and its stencil on a wider frame.
//!
//! The rest of the step is copied as it is, and reads the stencil's fields through windows.

use super::analysis::may_fail;
use super::messages::context_mut;
use super::period::{Plan, Turns};
use super::reach::{Geometry, Reach, Shift};
use super::stencil::{Arg, Kind, Loop, Node};
use crate::array::whole;
use crate::trace::{self, emit, emit_as};
use crate::{Grid, Traced, constant, control, full, select};
use ebbtide_ir::{Block, Inst, Op, Site, Span, Type, Value};
use rustc_hash::{FxHashMap, FxHashSet};

pub(super) fn time_loop(inst: Inst, found: &Loop, plan: &Plan, grid: &Grid) {
    let Op::TimeLoop { body, .. } = &inst.op else { unreachable!("it was analysed as a loop") };
    let is_fixed = |inst: &&Inst| inst.outs.first().is_some_and(|x| !found.varying.contains(x));
    body.insts.iter().filter(is_fixed).cloned().for_each(append);
    use_site(inst.site);
    let wide = grid.widened(plan.halo);
    let mut writer = Writer {
        found,
        plan,
        owned: wide.halo.owned(),
        near_water: wide.without_inland(),
        wide,
        fields: vec![None; found.nodes.len()],
        names: FxHashMap::default(),
        stand_ins: FxHashMap::default(),
    };
    writer.before_loop();

    let start = |(slot, &arg): (usize, &Value)| match found.slots.contains_key(&slot) {
        true => writer.field(arg),
        false => handle(arg),
    };
    let (mut state, mut taken) = (Vec::from_iter(inst.args.iter().enumerate().map(start)), 0);
    for Turns { count, steps } in &plan.loops {
        let first = u8::try_from(taken).expect("the steps left over go first, and are few");
        use_site(inst.site);
        state = control::strided_loop(*count, steps.len() as u32, &state, |params| {
            let mut state = params.to_vec();
            for (later, wanted) in (first..).zip(steps) {
                state = writer.step(body, state, later, wanted);
            }
            use_site(inst.site);
            writer.end_turn(&mut state, steps.len() as u8);
            [vec![true.into()], state].concat()
        });
        taken += count * steps.len() as u64;
    }
    for (slot, (out, last)) in inst.outs.into_iter().zip(state).enumerate() {
        let last = if found.slots.contains_key(&slot) { writer.narrow(last, out) } else { last };
        append(Inst { op: Op::Reshape, args: vec![value(last)], outs: vec![out], site: inst.site });
    }
}

struct Writer<'a> {
    found: &'a Loop,
    plan: &'a Plan,
    wide: Grid,
    /// The cells of the frame that some rank owns.
    owned: Traced,
    /// Those that an exchange keeps, if it clears some land.
    near_water: Option<Traced>,
    /// By node, its field on the frame.
    fields: Vec<Option<Traced>>,
    /// What the step being written calls the values of the model's.
    names: FxHashMap<Value, Value>,
    /// For each exchange that is put off, its result and the field that it was given.
    stand_ins: FxHashMap<Value, Traced>,
}

impl Writer<'_> {
    fn field(&self, value: Value) -> Traced {
        self.found.node(value).and_then(|node| self.fields[node]).expect("it comes before its uses")
    }

    /// Makes the fields that do not change.
    fn before_loop(&mut self) {
        let (nodes, values) = (&self.found.nodes, &self.found.values);
        let is_fetched = |&node: &usize| matches!(nodes[node].kind, Kind::Fetch { .. });
        let fetched = Vec::from_iter((0..nodes.len()).filter(is_fetched));
        let tile = |&node: &usize| {
            let (field, tile) = (handle(values[node]), self.wide.tile_shape());
            let tile = match self.geometry(|geometry| geometry.is_line(values[node])) {
                true => field.broadcast_to(&[&nodes[node].layers[..], &tile].concat()),
                false => field.window(&self.corner(values[node]).map(|first| -first), &tile),
            };
            (tile, self.wide.halo.padded_cells())
        };
        let fields = self.wide.exchange_cells(&Vec::from_iter(fetched.iter().map(tile)), None);
        for (node, field) in fetched.into_iter().zip(fields) {
            self.fields[node] = Some(match nodes[node].kind {
                Kind::Fetch { exchanged: true } => field,
                _ => select(self.owned, field, harmless(&nodes[node])),
            });
        }
        let makers = trace::with(|recorder| {
            let insts = recorder.builder.open_blocks()[0].iter();
            let made = insts
                .filter_map(|inst| Some((self.found.node(*inst.outs.first()?)?, inst.clone())));
            Vec::from_iter(made.filter(|(node, _)| !is_fetched(node)))
        });
        for (node, inst) in makers {
            use_site(inst.site);
            self.widen(node, &inst);
        }
    }

    /// Writes one of the model's steps, and gives the next state.
    fn step(
        &mut self,
        body: &Block,
        state: Vec<Traced>,
        later: u8,
        wanted: &[Option<Reach>],
    ) -> Vec<Traced> {
        self.names.clear();
        for (&param, array) in body.params.iter().zip(state) {
            match self.found.node(param) {
                Some(node) => self.fields[node] = Some(array),
                None => _ = self.names.insert(param, value(array)),
            }
        }
        for (inst, &is_kept) in body.insts.iter().zip(&self.found.is_kept) {
            use_site(Site { later, ..inst.site });
            match inst.outs.first() {
                Some(out) if !self.found.varying.contains(out) => {}
                Some(&out) if let Some(node) = self.found.node(out) => {
                    self.widen(node, inst);
                    if let Some(cells) = wanted[node].filter(|_| self.found.kinked.contains(&out)) {
                        self.fields[node] = Some(self.masked(out, cells));
                    }
                }
                Some(&out) if inst.op == Op::Step => {
                    self.names.insert(out, value(emit(Op::Step, &[]) + usize::from(later)));
                }
                _ if is_kept => self.copy(inst, later),
                _ => {}
            }
        }
        let next = |(slot, &next): (usize, &Value)| match self.found.slots.contains_key(&slot) {
            true => self.field(next),
            false => handle(self.name(next)),
        };
        body.results[1..].iter().enumerate().map(next).collect()
    }

    fn widen(&mut self, index: usize, inst: &Inst) {
        let node = &self.found.nodes[index];
        let frame = self.wide.padded_shape();
        let ty = Type::new(node.dtype, &[&node.layers[..], &frame].concat());
        let field = match &node.kind {
            &Kind::Number(bits) => constant(ty.dtype, &ty.shape, &[f64::from_bits(bits)]),
            Kind::Exchange => {
                let Arg::Field(field, _) = node.args[0] else { unreachable!("it takes a field") };
                let field = self.fields[field].expect("it comes before its uses");
                let kept = self.near_water.unwrap_or(self.owned);
                let result = select(kept, field, Traced::from(false).cast(ty.dtype));
                if self.near_water.is_none() {
                    self.stand_ins.insert(value(result), self.before_exchange(field));
                }
                result
            }
            Kind::Read { .. } => {
                let (input, record, fill) = &self.found.reads[&inst.outs[0]];
                let [record, fill] = [record, fill]
                    .map(|x| x.map(|x| x.value().map_or(x, |value| handle(self.name(value)))));
                // An input that is one short gives the fill to its last faces too, and those matter.
                let is_short = !input.shape().ends_with(&self.wide.shape());
                let rest =
                    if is_short { Traced::from(false).cast(ty.dtype) } else { harmless(node) };
                self.wide.read_region(input, record, fill.or(Some(rest)))
            }
            Kind::Work(op) => {
                let args = inst.args.iter().zip(&node.args).map(|(&given, arg)| match arg {
                    Arg::Field(_, shift) => self.field(given).shift(shift),
                    Arg::Common(_) => handle(self.name(given)),
                });
                work(op, &Vec::from_iter(args), &ty)
            }
            Kind::Fetch { .. } | Kind::State(_) => {
                unreachable!("no instruction of the step makes it")
            }
        };
        self.fields[index] = Some(field);
    }

    /// A field without the cells that mean nothing, so that no kinks are counted there.
    fn masked(&self, value: Value, cells: Reach) -> Traced {
        let first = cells.corner().map(|first| -(first + self.plan.halo as isize));
        let shape = cells.cells(self.wide.halo.tile_cells()).map(|[a, b]| (b - a) as usize);
        let mut counts = full(&shape, true).window(&first, &self.wide.padded_shape());
        if self.geometry(|geometry| Reach::TILE.contains(geometry.extent(value))) {
            counts &= self.owned;
        }
        let field = select(counts, self.field(value), 1.0);
        // The halo's values are needed, but its kinks are its owners'.
        let (corner, frame) = ([-(self.plan.halo as isize); 2], self.wide.padded_shape());
        let own = full(&self.wide.tile_shape(), true).window(&corner, &frame);
        trace::at_site_with(ebbtide_ir::AS_OWN_KINKS, || emit(Op::Select, &[own, field, field]))
    }

    fn before_exchange(&self, field: Traced) -> Traced {
        field.value().and_then(|result| self.stand_ins.get(&result).copied()).unwrap_or(field)
    }

    /// A node's field as the rest of the step reads it, which may not need the exchange.
    fn shown(&self, node: usize) -> Traced {
        let field = self.fields[node].expect("it comes before its uses");
        let is_own = self.plan.read[node].is_none_or(|cells| Reach::TILE.contains(cells));
        if is_own { self.before_exchange(field) } else { field }
    }

    /// What this step calls a value of the model's.
    fn name(&mut self, old: Value) -> Value {
        if !self.found.varying.contains(&old) {
            return old;
        }
        if !self.names.contains_key(&old) {
            let new = match self.found.node(old) {
                Some(node) => value(self.narrow(self.shown(node), old)),
                None => trace::with(|recorder| {
                    recorder.builder.new_value(recorder.builder.type_of(old).clone())
                }),
            };
            self.names.insert(old, new);
        }
        self.names[&old]
    }

    fn copy(&mut self, inst: &Inst, later: u8) {
        let mut inst = inst.clone();
        // One window on the frame serves for a window on a window, where it adds no zeros.
        if let Op::Window { offset } = &mut inst.op
            && let Some(node) = self.found.widened(inst.args[0])
            && let [from, to] = [inst.args[0], inst.outs[0]].map(|x| handle(x).shape())
            && let plane = (offset.len() - 2..offset.len())
            && plane.clone().all(|i| 0 <= offset[i] && offset[i] as usize + to[i] <= from[i])
        {
            let mut moved = offset.to_vec();
            let first = self.place(inst.args[0]);
            plane.zip(first).for_each(|(axis, first)| moved[axis] += first);
            let window = self.shown(node).window(&moved, &to);
            self.names.insert(inst.outs[0], value(window));
            return;
        }
        inst.map_values(&mut |value| self.name(value));
        delay(&mut inst, later);
        append(inst);
    }

    fn geometry<T>(&self, ask: impl FnOnce(Geometry) -> T) -> T {
        let tile = self.wide.tile_shape();
        trace::with(|recorder| ask(Geometry { tables: recorder.builder.tables(), tile }))
    }

    fn corner(&self, value: Value) -> Shift {
        self.geometry(|geometry| geometry.extent(value).corner())
    }

    /// Where the first cell of a model's array lies in the frame.
    fn place(&self, value: Value) -> Shift {
        self.corner(value).map(|first| first + self.plan.halo as isize)
    }

    /// The part of a frame that the model's array `like` holds.
    fn narrow(&self, field: Traced, like: Value) -> Traced {
        field.window(&self.place(like), &handle(like).shape())
    }

    /// Exchanges the state. The arithmetic goes first, so that it makes one kernel, and then the
    /// exchange, so that it travels during the sums, gauges and branches.
    fn end_turn(&mut self, state: &mut [Traced], steps: u8) {
        let tile = self.wide.halo.tile_cells();
        let slots = self.plan.state.iter();
        let slots =
            Vec::from_iter(slots.filter(|slot| self.plan.renews(self.found, *slot.0, steps)));
        let sent =
            slots.iter().map(|&(&slot, x)| (self.before_exchange(state[slot]), x.cells(tile)));
        let sent = Vec::from_iter(sent);
        let fields = FxHashSet::from_iter(sent.iter().map(|&(field, _)| value(field)));

        let (work, mut rest) = work_first(&fields);
        let last = rest.iter().rposition(|inst| inst.outs.iter().any(|out| fields.contains(out)));
        work.into_iter().chain(rest.drain(..last.map_or(0, |last| last + 1))).for_each(append);
        let received = self.wide.exchange_cells(&sent, None);
        rest.into_iter().for_each(append);
        for ((&slot, _), field) in slots.into_iter().zip(received) {
            state[slot] = field;
        }
    }
}

/// Performs an operation whose offsets and regions leave out y and x.
fn work(op: &Op, args: &[Traced], ty: &Type) -> Traced {
    let plane = whole::<Span>(&ty.shape[ty.shape.len() - 2..]);
    let op = match op {
        Op::Window { offset } => return args[0].window(&[offset, &[0; 2][..]].concat(), &ty.shape),
        Op::Slice(region) if **region == whole(&args[0].shape()[..region.len()]) => return args[0],
        Op::Slice(region) => Op::Slice([region, &plane[..]].concat().into()),
        &Op::Update { ref region, add } => {
            Op::Update { region: [region, &plane[..]].concat().into(), add }
        }
        op => op.clone(),
    };
    emit_as(op, args, ty)
}

/// For cells that do not matter. Unlike zero, it seldom sends a kernel down its guarded path.
fn harmless(node: &Node) -> Traced {
    Traced::from(true).cast(node.dtype)
}

/// Takes back a turn's instructions, and parts the arithmetic from the sums, messages, checks and
/// branches, and from all that follows from those. What may fail passes a check only if `fields`
/// need it and the check is of an earlier step.
fn work_first(fields: &FxHashSet<Value>) -> (Vec<Inst>, Vec<Inst>) {
    trace::with(|recorder| {
        let (insts, mut needed) = (recorder.builder.take_back(), fields.clone());
        for inst in insts.iter().rev() {
            if inst.outs.iter().any(|out| needed.contains(out)) {
                needed.extend(inst.uses());
            }
        }
        let (mut late, mut checked) = (FxHashSet::default(), None);
        insts.into_iter().partition(|inst| {
            let is_safe = !may_fail(inst, recorder.builder.tables())
                || needed.contains(&inst.outs[0]) && checked != Some(inst.site.later);
            let is_work = (inst.op.is_pure() || matches!(inst.op, Op::Read { .. } | Op::Step))
                && is_safe
                && !inst.args.iter().any(|arg| late.contains(arg));
            late.extend(inst.outs.iter().copied().filter(|_| !is_work));
            if matches!(inst.op, Op::Check { .. }) {
                checked = Some(inst.site.later);
            }
            is_work
        })
    })
}

/// Puts an instruction in a later step of its turn, whose messages have contexts of their own.
fn delay(inst: &mut Inst, later: u8) {
    inst.site.later = later;
    if let Some(context) = context_mut(&mut inst.op) {
        context.0 = context.0.wrapping_add(later.into());
    }
    inst.op.blocks_mut().flat_map(|block| &mut block.insts).for_each(|inst| delay(inst, later));
}

fn handle(value: Value) -> Traced {
    trace::with(|recorder| recorder.handle(value))
}

fn value(array: Traced) -> Value {
    trace::with(|recorder| recorder.value(array))
}

fn append(inst: Inst) {
    trace::with(|recorder| recorder.builder.append(inst));
}

fn use_site(site: Site) {
    trace::with(|recorder| recorder.builder.use_site(site));
}
