//! Lowers the instructions that touch a block's fields.

use super::columns::Columns;
use super::{Kind, Sizes};
use ebbtide_blocks::Cells;
use ebbtide_ir::{
    Array, Block, Fused, Inst, Op, PreparedBlock, Reduction, Selection, Sweeps, Tables, Threshold,
    Unary,
};
use std::sync::Arc;

/// The most elements in each array of [`FieldWork::Small`], as a profile may have.
const SMALL_LEN: Threshold = Threshold(128);

/// The sub-steps of a sweep. With more, its margins cost more than storing their flat fields does.
pub const SWEEP_TURNS: u64 = 4;

#[derive(Debug)]
pub enum FieldWork {
    /// With the layers of each output.
    Kernel(Arc<Fused>, Box<[usize]>),
    /// Arithmetic on a few numbers that cannot fail, and so can be put off while any is pending.
    Small(Arc<PreparedBlock>),
    /// `corner` is the place in the selection of the frame's corner.
    Read {
        input: Arc<str>,
        selection: Selection,
        corner: [isize; 2],
        layers: usize,
    },
    /// One number for each layer.
    Fill(Array),
    /// `(x) -> field`, where `profile` broadcasts `x` to one number for each layer.
    Broadcast {
        profile: PreparedBlock,
    },
    Total {
        totals: usize,
    },
    /// `(x) -> field`, where `lines` broadcasts `x` to one number for each layer and row.
    Lines {
        lines: PreparedBlock,
    },
    /// Along each row. Sums are exact.
    Fold(Reduction),
    Sample(Arc<[usize]>),
    Spread {
        cells: Arc<[usize]>,
        layers: usize,
    },
    CountKinks,
    /// A stack of fields is a list of their handles, so these move no cell.
    EmptyStack,
    Push,
    Row,
    /// Comes before each sub-step, with its number, and after the last.
    SubStep,
    Columns {
        work: Columns,
        bytes: u64,
    },
    /// Whatever else the engine lacks is interpreted, on dense copies of the fields' `cells`.
    Dense {
        work: PreparedBlock,
        cells: Cells,
        /// Whether only the first block does it.
        is_result: bool,
        makes_fields: Box<[bool]>,
        bytes: u64,
    },
}

impl Kind {
    /// Whether it gives the engine work on fields, which all blocks must then be given.
    pub fn queues_work(&self) -> bool {
        matches!(self, Self::Fields(work) if !matches!(**work, FieldWork::Small(_)))
    }

    /// Whether it needs the numbers of its pending arguments.
    pub fn waits(&self) -> bool {
        self.queues_work() || !matches!(self, Self::Fields(_) | Self::Move)
    }
}

impl FieldWork {
    /// What it holds for a moment, besides its arguments and outputs.
    pub fn dense_bytes(&self) -> u64 {
        if let Self::Dense { bytes, .. } | Self::Columns { bytes, .. } = self { *bytes } else { 0 }
    }
}

/// `None` if the instruction is the same on a block as anywhere.
pub fn lower_on_fields(inst: &Inst, tables: &Tables, sizes: &Sizes) -> Option<Kind> {
    let [rows, _] = sizes.frame.as_ref()?.shape;
    let layers = |value: &_| sizes.layers(tables, *value);
    let (from, to) = (inst.args.first().and_then(layers), inst.outs.first().and_then(layers));
    let keeps_elements = matches!(inst.op, Op::Reshape | Op::StopGradient | Op::Unary(Unary::Cast));
    let is_placed = inst.args.first().is_some_and(|x| sizes.edges.placed.contains_key(x));
    // A move waits for nothing.
    if is_placed || keeps_elements && from == to && !inst.is_range_checked(tables) {
        return Some(Kind::Move);
    }
    let is_result = inst.outs.first().is_some_and(|out| sizes.edges.results.contains(out));
    if !is_result && inst.args.iter().chain(&inst.outs).find_map(layers).is_none() {
        let is_sure = match inst.op {
            Op::Unary(_) | Op::Binary(_) | Op::Reduce { .. } | Op::Update { .. } => {
                !inst.is_range_checked(tables)
            }
            ref op => matches!(op, Op::Select | Op::Broadcast | Op::Slice(_) | Op::Window { .. }),
        };
        let is_small =
            inst.args.iter().chain(&inst.outs).all(|&x| tables[x].elements() <= SMALL_LEN.get());
        let work = || FieldWork::Small(alone(inst, tables).into());
        return (is_sure && is_small).then(|| Kind::Fields(work().into()));
    }
    let is_profile = || tables[inst.args[0]].shape.iter().rev().take(2).all(|&len| len == 1);
    let work = match (&inst.op, to) {
        (Op::Fused(call), _) if let Some(each) = inst.outs.iter().map(layers).collect() => {
            FieldWork::Kernel(call.clone(), each)
        }
        (Op::Read { input, selection }, Some(layers)) => FieldWork::Read {
            input: input.clone(),
            selection: selection.clone(),
            corner: sizes.edges.placed[&inst.outs[0]],
            layers,
        },
        (Op::Const(number), Some(layers)) => FieldWork::Fill(Array::filled(layers, number[0])),
        (Op::Broadcast, Some(_)) if from.is_none() => {
            let (x, field) = (&tables[inst.args[0]], &tables[inst.outs[0]]);
            let (layers, plane) = field.shape.split_at(field.shape.len() - 2);
            let shape = [layers, &[if is_profile() { 1 } else { plane[0] }, 1]].concat();
            let mut own = Tables::default();
            let args = vec![own.new_value(x.clone())];
            let outs = vec![own.new_value(ebbtide_ir::Type::new(field.dtype, &shape))];
            let widened = alone(&Inst { args, outs, ..inst.clone() }, &own);
            match is_profile() {
                true => FieldWork::Broadcast { profile: widened },
                false => FieldWork::Lines { lines: widened },
            }
        }
        (Op::Total, None) if tables[inst.outs[0]].elements() == from? * rows && from > Some(0) => {
            FieldWork::Fold(Reduction::Sum)
        }
        (&Op::Reduce { kind: kind @ (Reduction::Min | Reduction::Max), axis }, None)
            if axis + 1 == tables[inst.args[0]].shape.len()
                && tables[inst.outs[0]].dtype == ebbtide_ir::DType::Float =>
        {
            FieldWork::Fold(kind)
        }
        (Op::Total, None) if from?.is_multiple_of(tables[inst.outs[0]].elements()) => {
            FieldWork::Total { totals: tables[inst.outs[0]].elements() }
        }
        (Op::Sample { cells }, None) => FieldWork::Sample(cells.clone()),
        (Op::Spread { cells }, Some(layers)) if from.is_none() => {
            FieldWork::Spread { cells: cells.clone(), layers }
        }
        (Op::EmptyStack, _) => FieldWork::EmptyStack,
        (Op::Push, _) => FieldWork::Push,
        (Op::Row, _) => FieldWork::Row,
        (Op::CountKinks, _) => FieldWork::CountKinks,
        _ if let Some(work) = Columns::new(inst, tables) => {
            let fields = inst.args.iter().chain(&inst.outs).filter(|value| layers(value).is_some());
            let bytes =
                fields.map(|&field| sizes.part_bytes(tables[field].elements()) as u64).sum();
            FieldWork::Columns { work, bytes }
        }
        (op, _) => {
            // All else only moves cells about, and they may come back to a field.
            let leaves = matches!(op, Op::Window { .. } | Op::Reduce { .. } | Op::Total);
            let fields = inst.args.iter().chain(&inst.outs).filter(|value| layers(value).is_some());
            let copies = fields.map(|&field| Array::footprint(tables[field].elements()) as u64);
            let inner = op.blocks().map(|body| super::peak_bytes(body, tables));
            FieldWork::Dense {
                is_result,
                work: alone(inst, tables),
                cells: if leaves && to.is_none() { Cells::Exact } else { Cells::Computed },
                makes_fields: inst.outs.iter().map(|out| layers(out).is_some()).collect(),
                bytes: if is_result && sizes.lacks_results { 0 } else { copies.chain(inner).sum() },
            }
        }
    };
    Some(Kind::Fields(work.into()))
}

pub(super) fn alone(inst: &Inst, tables: &Tables) -> PreparedBlock {
    let (params, results) = (inst.args.clone(), inst.outs.clone());
    PreparedBlock::new(&Block { params, insts: vec![inst.clone()], results }, tables)
}

/// Refuses sweeps in which a field meets an operation that can be neither queued nor interpreted.
pub fn check_fields(Sweeps { tables, phases }: &Sweeps) -> Result<(), String> {
    let mut fault = None;
    for phase in phases {
        let reverse = phase.reverse.iter().flat_map(|r| [&r.again, &r.start, &r.step]);
        for block in [&phase.first, &phase.lagging].into_iter().chain(reverse) {
            block.visit(&mut |Inst { op, args, outs, site }| {
                let is_field = |value: &_| tables[*value].is_field;
                let takes_fields = match op {
                    Op::When { .. } | Op::Repeat { .. } => true,
                    Op::CountKinks => args.len() == 1,
                    _ => op.is_pure(),
                };
                if !takes_fields && args.iter().chain(outs).any(is_field) {
                    fault.get_or_insert((op.name(), site.line));
                }
            });
        }
    }
    fault.map_or(Ok(()), |(name, line)| {
        let line = tables.sites.get(line as usize).map_or("", |line| line);
        Err(format!("a block cannot perform `{name}` on a field (at {line})"))
    })
}
