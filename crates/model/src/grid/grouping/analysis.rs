//! Parts each of a rank's time loops into its stencil and the rest of its step.

use super::messages::Homes;
use super::needs::Needs;
use super::reach::{Geometry, Operand, Reach};
use super::stencil::{Arg, Kind, Loop, Node, Slot};
use super::{Origin, step_of};
use crate::Grid;
use crate::trace::{Recorder, Source, Sources};
use ebbtide_ir::{Binary, Block, DType, Inst, Op, RankProgram, Unary, Value};
use rustc_hash::FxHashSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;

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

        let sources = Sources::new(rank);
        Self { main, recorder, grid, recipe, geometry, sources, in_exchange, needs }
    }

    /// For each time loop, what it shows, unless its steps cannot be grouped.
    pub fn loops(&self) -> Vec<Option<Loop>> {
        let homes = Homes::new(self.main, self.recorder);
        let insts = self.main.insts.iter().enumerate();
        let loops = insts.filter_map(|(place, inst)| Some((place, inst, step_of(inst)?)));
        let analyse = |(place, inst, body): (usize, &Inst, &Block)| {
            let is_plain = self.is_always(body.results[0], true)
                && homes.keeps_to_itself(place, body, &self.sources);
            let mut found = is_plain.then(|| self.stencil(inst, body))??;
            self.add_rest(inst, body, &mut found);
            Some(found)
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

    fn origin(&self, value: Value) -> Option<&'a Origin> {
        self.grid.origin(&self.recorder.origins, value)
    }

    fn is_in_exchange(&self, inst: &Inst) -> bool {
        inst.outs.first().is_some_and(|out| self.in_exchange[out.0 as usize])
    }

    /// Follows each of the step's exchanges back, through the state and out of the loop.
    fn stencil(&self, inst: &Inst, body: &Block) -> Option<Loop> {
        let Op::TimeLoop { steps, .. } = inst.op else { return None };
        let varying = self.varying(body);
        let made = body.insts.iter().flat_map(|inst| inst.outs.iter().copied());
        let is_exchange =
            |&value: &Value| matches!(self.origin(value), Some(Origin::Exchange { .. }));
        let (mut open, mut found) = (Vec::from_iter(made.filter(is_exchange)), BTreeMap::new());
        while let Some(value) = open.pop() {
            if let Entry::Vacant(entry) = found.entry(value) {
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
                entry.insert((kind, args));
            }
        }

        // Fixed work leaves the loop, and a fixed field may reach the frame by a message. The adjoint
        // could then not see what discards a root of zero in it.
        let work = found.iter().filter(|(x, _)| varying.contains(x) && !body.params.contains(x));
        let fixed = work.flat_map(|(_, (_, args))| args).filter_map(|arg| match *arg {
            Arg::Field(value, _) if !varying.contains(&value) => Some(value),
            _ => None,
        });
        let mut own = body.insts.iter().flat_map(|inst| &inst.outs);
        if own.any(|x| !varying.contains(x) && self.is_steep(*x))
            || self.follows_root(fixed.collect())
        {
            return None;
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
        let slots = body.params.iter().zip(&body.results[1..]).enumerate().filter_map(
            |(slot, (&param, &next))| {
                Some((slot, Slot { param: number(param)?, next: number(next)? }))
            },
        );
        let kinked = values.iter().copied().filter(|&value| self.may_have_kinks(value)).collect();
        let (reads, slots) = (reads.collect(), slots.collect());
        Some(Loop { steps, nodes, slots, values, reads, varying, kinked, ..Loop::default() })
    }

    /// What is left of the step reads the stencil's fields, and gives it numbers and profiles.
    fn add_rest(&self, inst: &Inst, body: &Block, found: &mut Loop) {
        let (mut rest, mut wanted) = (Needs::new(self.geometry), FxHashSet::default());
        for (slot, (&param, &out)) in body.params.iter().zip(&inst.outs).enumerate() {
            let (next, after) = (body.results[slot + 1], self.needs.of(out));
            let need = self.needs.of(param).into_iter().chain(after).reduce(Reach::hull);
            if !found.slots.contains_key(&slot) {
                need.map(|need| rest.require(next, need));
                wanted.insert(next);
            } else if need.is_some_and(|need| !Reach::TILE.contains(need)) {
                found.halos_read.insert(slot, after.unwrap_or(Reach::TILE));
            }
        }
        let mut awaited = FxHashSet::default();
        found.is_kept = vec![false; body.insts.len()];
        for (place, inst) in body.insts.iter().enumerate().rev() {
            if let Some(node) = inst.outs.first().and_then(|&out| found.widened(out)) {
                for given in common_args(inst, node, found) {
                    rest.require(given, self.geometry.extent(given));
                    wanted.insert(given);
                    awaited.insert(given);
                }
            } else if !self.is_in_exchange(inst)
                && (inst.op.has_effects() || inst.outs.iter().any(|out| wanted.contains(out)))
            {
                found.is_kept[place] = true;
                wanted.extend(inst.uses());
                if inst.outs.iter().any(|out| awaited.contains(out)) {
                    awaited.extend(inst.uses());
                    found.waits |= inst.op.has_effects();
                }
            }
        }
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
        let is_widened = |inst: &Inst| inst.outs.iter().any(|&out| found.widened(out).is_some());
        rest.walk(body, &|inst| self.is_in_exchange(inst) || is_widened(inst));
        let read = |&value: &Value| found.widened(value).and(rest.of(value));
        found.read = found.values.iter().map(read).collect();
    }

    /// Whether arithmetic alone leads to one of these values from a root that may be zero.
    fn follows_root(&self, mut open: Vec<Value>) -> bool {
        let mut seen = FxHashSet::default();
        while let Some(value) = open.pop() {
            if let Source::Inst(Inst { op, args, .. }) = self.sources[value]
                && op.is_pure()
                && *op != Op::StopGradient
                && self.geometry.tables[value].dtype == DType::Float
                && seen.insert(value)
            {
                if self.is_steep(value) {
                    return true;
                }
                open.extend(args);
            }
        }
        false
    }

    fn is_steep(&self, value: Value) -> bool {
        let is_angle = |inst: &Inst| inst.op == Op::Binary(Binary::Atan2);
        matches!(self.sources[value], Source::Inst(inst) if !is_angle(inst))
            && self.may_have_kinks(value)
    }

    /// A root of a sum with a positive number is taken to have none, which saves it a mask.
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
            // The misfit's check may have given it a new argument, which would be out of order.
            if inst.args.iter().any(|&arg| arg > value) {
                return None;
            }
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
        let fetch = || (!varies && (is_own || is_line)).then_some(Kind::Fetch { exchanged: false });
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

/// The numbers and profiles that a node takes from the rest of the step.
fn common_args(inst: &Inst, node: usize, found: &Loop) -> Vec<Value> {
    if let Some((_, record, fill)) = found.reads.get(&inst.outs[0]) {
        return record.iter().chain(fill).filter_map(|x| x.value()).collect();
    }
    let args = inst.args.iter().zip(&found.nodes[node].args);
    args.filter_map(|(&value, arg)| matches!(arg, Arg::Common(_)).then_some(value)).collect()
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
