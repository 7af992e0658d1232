//! Picks out the work that leads to a step's exchanges, in a form that does not depend on the tile.
//!
//! A rank can do that work for its neighbours if they all have the same form. Then each of its
//! values is a function of a cell's place in the grid, whichever rank computes it.

use super::needs::Needs;
use super::reach::{Geometry, Operand, Reach, Shift};
use super::{Origin, step_of};
use crate::trace::{Recorder, Source, Sources};
use crate::{Grid, Input, Traced};
use ebbtide_ir::{Binary, Block, Context, DType, Inst, Op, RankProgram, Unary, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A field that leads to an exchange. Each comes after its arguments.
#[derive(PartialEq)]
pub(super) struct Node {
    pub kind: Kind,
    pub args: Vec<Arg>,
    pub dtype: DType,
    pub layers: Vec<usize>,
    /// Whether it is made in each step, and not once before the loop.
    pub varies: bool,
}

#[derive(PartialEq)]
pub(super) enum Kind {
    /// Its offsets and regions leave out y and x.
    Work(Op),
    /// The bits of a number that fills it.
    Number(u64),
    Exchange,
    /// Its arguments are those of a record and a fill, if it has them.
    Read {
        input: Arc<str>,
        has_record: bool,
    },
    /// It is fixed, and its owners send it once. If it was `exchanged`, it is zero in the cells
    /// that no rank owns. If not, they do not matter.
    Fetch {
        exchanged: bool,
    },
    /// A slot of the loop's state. Its argument is what the loop starts from.
    State(usize),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Arg<F = usize> {
    Field(F, Shift),
    /// A value that is read whole, by a hash that is the same only where the value is.
    Common(u64),
}

/// An array of the loop's state that leads to an exchange.
#[derive(PartialEq)]
pub(super) struct Slot {
    pub param: usize,
    pub next: usize,
}

/// What one rank's time loop shows.
pub(super) struct Loop {
    pub steps: u64,
    pub nodes: Vec<Node>,
    pub slots: BTreeMap<usize, Slot>,
    /// By node, the value that it stands for.
    pub values: Vec<Value>,
    /// By node, the cells that the rest of the step reads. For a slot's next value, that includes
    /// what is read after the loop.
    pub read: Vec<Option<Reach>>,
    /// The slots whose halos are read as they come, in the step or after the loop.
    pub halos_read: BTreeMap<usize, Reach>,
    pub reads: FxHashMap<Value, (Input, Option<Traced>, Option<Traced>)>,
    /// The values of the body, nested ones too, that may change from step to step.
    pub varying: FxHashSet<Value>,
    /// By place in the body, whether the instruction is needed as it was written.
    pub is_kept: Vec<bool>,
    /// The stencil's values whose derivatives may have kinks.
    pub kinked: FxHashSet<Value>,
    /// Whether the stencil waits for a collective in each step.
    pub waits: bool,
}

pub(super) struct Analysis<'a> {
    main: &'a Block,
    recorder: &'a Recorder,
    grid: &'a Grid,
    recipe: &'a dyn Fn(Value) -> Option<u64>,
    geometry: Geometry<'a>,
    sources: Sources<'a>,
    /// By value, whether it is part of one of the grid's exchanges.
    in_exchange: Vec<bool>,
    needs: Needs<'a>,
    /// For each context, the instruction of the main block that has all its messages, if one has.
    homes: FxHashMap<Context, Option<usize>>,
}

impl<'a> Analysis<'a> {
    pub fn new(
        rank: &'a RankProgram,
        recorder: &'a Recorder,
        grid: &'a Grid,
        recipe: &'a dyn Fn(Value) -> Option<u64>,
    ) -> Self {
        let RankProgram { tables, main } = rank;
        let geometry = Geometry { tables, tile: grid.tile_shape() };
        let (mut in_exchange, mut needs) = (vec![false; tables.types.len()], Needs::new(geometry));
        for &result in recorder.origins.keys() {
            if let Some(Origin::Exchange { field, made }) = grid.origin(&recorder.origins, result) {
                in_exchange[made.start as usize..made.end as usize].fill(true);
                needs.require(*field, Reach::TILE);
            }
        }
        needs.walk(main, &|inst| inst.outs.first().is_some_and(|out| in_exchange[out.0 as usize]));

        let mut homes = FxHashMap::from_iter(recorder.calls.keys().map(|&comm| (comm, None)));
        for (place, top) in main.insts.iter().enumerate() {
            let mut note = |inst: &Inst| {
                if let Some(context) = context_of(inst) {
                    let home = homes.entry(context).or_insert(Some(place));
                    *home = home.filter(|&home| home == place);
                }
            };
            note(top);
            top.op.blocks().for_each(|block| block.visit(&mut note));
        }
        let sources = Sources::new(rank);
        Self { main, recorder, grid, recipe, geometry, sources, in_exchange, needs, homes }
    }

    /// For each time loop, what it shows, unless its steps cannot be grouped.
    pub fn loops(&self) -> Vec<Option<Loop>> {
        let insts = self.main.insts.iter().enumerate();
        let loops = insts.filter_map(|(place, inst)| Some((place, inst, step_of(inst)?)));
        let analyse = |(place, inst, body): (usize, &Inst, &Block)| {
            let is_plain =
                self.is_always(body.results[0], true) && self.keeps_to_itself(place, body);
            is_plain.then(|| self.time_loop(inst, body))?
        };
        loops.map(analyse).collect()
    }

    fn is_always(&self, value: Value, truth: bool) -> bool {
        match &self.sources[value] {
            Source::Inst(Inst { op: Op::Unary(Unary::Not), args, .. }) => {
                self.is_always(args[0], !truth)
            }
            _ => self.sources.numbers(value) == Some(&[truth.into()]),
        }
    }

    /// Whether all of a step's messages belong to collective calls that begin and end in it. Which
    /// message any other receive takes may depend on the waits that grouping removes.
    fn keeps_to_itself(&self, place: usize, body: &Block) -> bool {
        let (mut requests, mut holds) = (FxHashSet::default(), true);
        body.visit(&mut |inst| {
            if inst.op.communicates() {
                holds &=
                    context_of(inst).is_some_and(|context| self.homes[&context] == Some(place));
                if matches!(inst.op, Op::Wait(_) | Op::FinishSum { .. }) {
                    let request = inst.args[0];
                    holds &= requests.contains(&request) || self.sources.numbers(request).is_some();
                } else {
                    requests.extend(inst.outs.iter().copied());
                }
            }
        });
        holds
    }

    fn origin(&self, value: Value) -> Option<&'a Origin> {
        self.grid.origin(&self.recorder.origins, value)
    }

    fn is_in_exchange(&self, inst: &Inst) -> bool {
        inst.outs.first().is_some_and(|out| self.in_exchange[out.0 as usize])
    }

    fn time_loop(&self, inst: &Inst, body: &Block) -> Option<Loop> {
        let Op::TimeLoop { steps, .. } = inst.op else { return None };
        let varying = self.varying(body);
        let made = body.insts.iter().flat_map(|inst| inst.outs.iter().copied());
        let is_exchange =
            |&value: &Value| matches!(self.origin(value), Some(Origin::Exchange { .. }));
        let (mut open, mut found) = (Vec::from_iter(made.filter(is_exchange)), BTreeMap::new());
        while let Some(value) = open.pop() {
            if !found.contains_key(&value) {
                let (kind, args) = match body.params.iter().position(|&param| param == value) {
                    Some(_) if self.geometry.is_line(value) => return None,
                    Some(slot) => {
                        open.push(body.results[slot + 1]);
                        (Kind::State(slot), vec![Arg::Field(inst.args[slot], [0, 0])])
                    }
                    None => self.node(value, varying.contains(&value))?,
                };
                open.extend(args.iter().filter_map(|arg| match *arg {
                    Arg::Field(value, _) => Some(value),
                    Arg::Common(_) => None,
                }));
                found.insert(value, (kind, args));
            }
        }

        let values = Vec::from_iter(found.keys().copied());
        let number = |value: Value| values.binary_search(&value).ok();
        let node = |(value, (kind, args)): (Value, (Kind, Vec<Arg<Value>>))| {
            let args = args.into_iter().map(|arg| match arg {
                Arg::Field(value, shift) => Arg::Field(number(value).expect("was found"), shift),
                Arg::Common(hash) => Arg::Common(hash),
            });
            let (ty, varies) = (&self.geometry.tables[value], varying.contains(&value));
            let layers = ty.shape[..ty.shape.len().saturating_sub(2)].to_vec();
            Node { kind, args: args.collect(), dtype: ty.dtype, layers, varies }
        };
        let nodes = Vec::from_iter(found.into_iter().map(node));
        let reads = values.iter().filter_map(|&value| match self.origin(value)? {
            Origin::Read { input, record, fill } => Some((value, (input.clone(), *record, *fill))),
            Origin::Exchange { .. } => None,
        });
        let reads = FxHashMap::from_iter(reads);

        // What is left of the step reads the stencil's fields, and gives it numbers and profiles.
        let is_widened = |value: Value| varying.contains(&value) && number(value).is_some();
        let (mut rest, mut wanted) = (Needs::new(self.geometry), FxHashSet::default());
        let (mut slots, mut halos_read) = (BTreeMap::new(), BTreeMap::new());
        for (slot, (&param, &out)) in body.params.iter().zip(&inst.outs).enumerate() {
            let (next, mut need) = (body.results[slot + 1], self.needs.of(param));
            self.needs.of(out).map(|after| after.add_to(&mut need));
            if let Some(param) = number(param) {
                slots.insert(slot, Slot { param, next: number(next)? });
                if need.is_some_and(|need| !Reach::TILE.contains(need)) {
                    halos_read.insert(slot, self.needs.of(out).unwrap_or(Reach::TILE));
                }
            } else {
                need.map(|need| rest.require(next, need));
                wanted.insert(next);
            }
        }
        let (mut is_kept, mut awaited) = (vec![false; body.insts.len()], FxHashSet::default());
        let mut waits = false;
        for (inst, is_kept) in body.insts.iter().zip(&mut is_kept).rev() {
            if let Some(&out) = inst.outs.first().filter(|&&out| is_widened(out)) {
                let given: Vec<_> = match (&nodes[number(out)?].kind, reads.get(&out)) {
                    (Kind::Exchange, _) => Vec::new(),
                    (_, Some((_, record, fill))) => {
                        record.iter().chain(fill).filter_map(|x| x.value()).collect()
                    }
                    _ => {
                        let args = inst.args.iter().zip(&nodes[number(out)?].args);
                        args.filter(|(_, arg)| matches!(arg, Arg::Common(_)))
                            .map(|x| *x.0)
                            .collect()
                    }
                };
                given.iter().for_each(|&x| _ = rest.require(x, self.geometry.extent(x)));
                wanted.extend(&given);
                awaited.extend(given);
            } else if !self.is_in_exchange(inst) {
                *is_kept = inst.op.has_effects() || inst.outs.iter().any(|x| wanted.contains(x));
                wanted.extend(inst.uses().filter(|_| *is_kept));
                if inst.outs.iter().any(|out| awaited.contains(out)) {
                    awaited.extend(inst.uses());
                    waits |= inst.op.has_effects();
                }
            }
        }
        let is_gone = |inst: &Inst| inst.outs.first().is_some_and(|&out| is_widened(out));
        // An exchange inside a branch stays, and reads its field's tile.
        for inner in body.insts.iter().flat_map(|inst| inst.op.blocks()) {
            inner.visit(&mut |inst| {
                if let Some(Origin::Exchange { field, .. }) =
                    inst.outs.first().and_then(|&out| self.origin(out))
                {
                    rest.require(*field, Reach::TILE);
                }
            });
        }
        rest.walk(body, &|inst| self.is_in_exchange(inst) || is_gone(inst));
        let read =
            values.iter().map(|&value| rest.of(value).filter(|_| is_widened(value))).collect();
        let kinked = values.iter().copied().filter(|&value| self.may_have_kinks(value)).collect();
        Some(Loop {
            kinked,
            steps,
            nodes,
            slots,
            values,
            read,
            halos_read,
            reads,
            varying,
            is_kept,
            waits,
        })
    }

    fn may_have_kinks(&self, value: Value) -> bool {
        let Source::Inst(Inst { op, args, .. }) = self.sources[value] else { return false };
        let number =
            |value: &Value| self.sources.numbers(*value).filter(|x| x.len() == 1).map(|x| x[0]);
        let is_raised = || match self.sources[args[0]] {
            Source::Inst(Inst { op: Op::Binary(Binary::Add), args, .. }) => {
                args.iter().filter_map(number).any(|number| number > 0.0)
            }
            _ => false,
        };
        match op {
            Op::Unary(Unary::Sqrt | Unary::Cbrt) => !is_raised(),
            Op::Binary(Binary::Pow) => {
                number(&args[1]).is_none_or(|x| 0.0 < x && x < 1.0) && !is_raised()
            }
            op => *op == Op::Binary(Binary::Atan2),
        }
    }

    /// The rest of a step's values can be made once, before the loop.
    fn varying(&self, body: &Block) -> FxHashSet<Value> {
        let mut varying = FxHashSet::from_iter(body.params.iter().copied());
        for inst in &body.insts {
            let is_source = inst.op.is_pure() || matches!(inst.op, Op::Read { .. });
            if !is_source
                || self.is_in_exchange(inst)
                || inst.args.iter().any(|arg| varying.contains(arg))
                || may_fail(inst, self.geometry.tables)
            {
                varying.extend(&inst.outs);
                note_nested(inst, &mut varying);
            }
        }
        varying
    }

    /// How a field is made from others, if another rank could make it so.
    fn node(&self, value: Value, varies: bool) -> Option<(Kind, Vec<Arg<Value>>)> {
        let common = |value: Value| (self.recipe)(value).map(Arg::Common);
        let (need, extent) = (self.needs.of(value), self.geometry.extent(value));
        match self.origin(value) {
            Some(&Origin::Exchange { field, .. }) if varies => {
                return Some((Kind::Exchange, vec![Arg::Field(field, [0, 0])]));
            }
            Some(Origin::Read { input, record, fill }) => {
                let args = record.iter().chain(fill).map(|x| match x.value() {
                    Some(x) => self.geometry.tables[x].shape.is_empty().then(|| common(x))?,
                    None => x.known().map(|number| Arg::Common(number.to_bits())),
                });
                let kind = Kind::Read { input: input.name().into(), has_record: record.is_some() };
                return Some((kind, args.collect::<Option<_>>()?));
            }
            _ if !varies && self.is_exchanged(value, u64::MAX) => {
                return Some((Kind::Fetch { exchanged: true }, Vec::new()));
            }
            _ => {}
        }
        let work = || {
            let Source::Inst(inst) = self.sources[value] else { return None };
            // It is safer to fetch a fixed tile than to ask how it was made.
            let is_light = matches!(inst.op, Op::Const(_) | Op::Window { .. } | Op::Slice(_));
            if !varies && !is_light && Reach::TILE.contains(extent) {
                return None;
            }
            let operands = self.geometry.operands(inst, need.unwrap_or(Reach::TILE))?;
            let args = inst.args.iter().zip(operands).map(|(&arg, operand)| match operand {
                Operand::Field(shift) => Some(Arg::Field(arg, shift)),
                Operand::Line => (extent == Reach::TILE).then_some(Arg::Field(arg, [0, 0])),
                Operand::Whole => common(arg),
            });
            Some((without_plane(&inst.op), args.collect::<Option<_>>()?))
        };
        let is_line = self.geometry.is_line(value);
        let is_own = extent.contains(Reach::TILE) && need.is_none_or(|x| Reach::TILE.contains(x));
        let fetch = || (!varies && (is_own || is_line)).then(|| Kind::Fetch { exchanged: false });
        (!is_line).then(work).flatten().or_else(|| Some((fetch()?, Vec::new())))
    }

    /// Whether a value is the result of an exchange, which loops may have handed on. It can have
    /// gone from one slot of a state to another in at most `turns` steps.
    fn is_exchanged(&self, value: Value, turns: u64) -> bool {
        match &self.sources[value] {
            _ if matches!(self.origin(value), Some(Origin::Exchange { .. })) => true,
            Source::OneOf(Inst { op: Op::TimeLoop { steps, body, .. }, outs, .. }, from) => {
                let turns = match outs.contains(&value) {
                    true if self.is_always(body.results[0], true) => {
                        outs.len().min(*steps as usize) as u64
                    }
                    true => 0,
                    false => turns,
                };
                turns > 0 && self.is_exchanged(from[from.len() - 1], turns - 1)
            }
            _ => false,
        }
    }
}

fn note_nested(inst: &Inst, values: &mut FxHashSet<Value>) {
    for block in inst.op.blocks() {
        values.extend(&block.params);
        for inst in &block.insts {
            values.extend(&inst.outs);
            note_nested(inst, values);
        }
    }
}

pub(super) fn may_fail(inst: &Inst, tables: &ebbtide_ir::Tables) -> bool {
    match inst.op {
        Op::Read { .. } => !inst.args.is_empty(),
        Op::Gather { .. } | Op::Scatter { .. } => true,
        _ => inst.op.is_pure() && inst.is_range_checked(tables),
    }
}

fn without_plane(op: &Op) -> Kind {
    fn layers<T: Copy>(axes: &[T]) -> Arc<[T]> {
        axes[..axes.len() - 2].into()
    }
    Kind::Work(match op {
        Op::Const(numbers) => return Kind::Number(numbers[0].to_bits()),
        Op::Window { offset } => Op::Window { offset: layers(offset) },
        Op::Slice(region) => Op::Slice(layers(region)),
        &Op::Update { ref region, add } => Op::Update { region: layers(region), add },
        op => op.clone(),
    })
}

fn context_of(inst: &Inst) -> Option<Context> {
    inst.op.communicates().then(|| context_mut(&mut inst.op.clone()).copied())?
}

/// The context of a message or a sum. A choice has none: it may look into several.
pub(super) fn context_mut(op: &mut Op) -> Option<&mut Context> {
    match op {
        Op::Send(channel) | Op::Post { channel, .. } | Op::Wait(channel) => {
            Some(&mut channel.context)
        }
        Op::StartSum { context, .. } | Op::FinishSum { context } => Some(context),
        _ => None,
    }
}
