//! Gives kernels their `[layer, y, x]`, in whatever order a model has its axes, and splits small
//! extra axes into separate arrays.
//!
//! Loops and branches hand arrays on in the new layout. An instruction that needs the model's own,
//! such as a read or a send, gets a transposed copy, which `hoist` moves out of loops if it can.
//! No bit of a forward value changes, so a sum along a split axis adds its parts in their order.

mod operations;
mod parts;
mod places;

use crate::axes::Alignment;
use crate::known::Known;
use crate::writer::Writer;
use ebbtide_ir::{Block, Inst, Op, RankProgram, Section, Value};
use parts::Parts;
use places::{Layout, Places};
use rustc_hash::FxHashMap;

pub fn arrange(RankProgram { tables, main }: &mut RankProgram) {
    let known = Known::of(main, tables);
    if let Some(places) = Places::choose(main, tables, &known) {
        let (w, (arranged, sections)) = (Writer::new(tables), Default::default());
        Arranger { w, known, places, arranged, sections }.block(main, &[]);
    }
}

struct Arranger<'a> {
    w: Writer<'a>,
    known: Known,
    places: Places,
    /// The values that now exist only in parts. The others keep their names.
    arranged: FxHashMap<Value, Parts>,
    /// The number of each in the tables.
    sections: FxHashMap<Section, u16>,
}

impl Arranger<'_> {
    /// The last parameters and results get the `layouts`.
    fn block(&mut self, block: &mut Block, layouts: &[Option<Layout>]) {
        let (outer, site) = (std::mem::take(&mut self.w.insts), self.w.site);
        block.params = self.define(&block.params, layouts);
        std::mem::take(&mut block.insts).into_iter().for_each(|inst| self.inst(inst));
        self.w.site = site;
        block.results = self.hand_on(&block.results, layouts);
        block.insts = std::mem::replace(&mut self.w.insts, outer);
    }

    fn inst(&mut self, mut inst: Inst) {
        self.w.site = inst.site;
        if let Some(alignment) = Alignment::of(&inst, self.w.tables)
            && let Some(layout) = self.places.of_dims(&inst, &alignment, self.w.tables)
        {
            return self.by_parts(&inst, &alignment, &layout);
        }
        let layout = |&out: &Value| self.places.of_value(out, self.w.tables);
        let (of_args, of_outs) = match inst.op {
            Op::TimeLoop { .. } | Op::Repeat { .. } => {
                (true, inst.outs.iter().map(layout).collect())
            }
            Op::When { .. } => (false, inst.outs.iter().map(layout).collect()),
            _ => (false, Vec::new()),
        };
        inst.args = self.hand_on(&inst.args, if of_args { &of_outs } else { &[] });
        inst.op.blocks_mut().for_each(|nested| self.block(nested, &of_outs));
        inst.outs = self.define(&inst.outs, &of_outs);
        self.w.insts.push(inst);
    }

    /// The values that stand for these parameters or outputs.
    fn define(&mut self, values: &[Value], layouts: &[Option<Layout>]) -> Vec<Value> {
        let each = |(x, layout): (Value, Option<&Layout>)| {
            let Some(layout) = layout else { return vec![x] };
            let ty = self.w.tables[x].clone();
            let part = |_: &[usize]| self.w.tables.new_value(Parts::part_type(layout, &ty));
            let parts = Parts::new(layout, &ty, part);
            self.arranged.insert(x, parts.clone());
            parts.arrays
        };
        with_layouts(values, layouts).flat_map(each).collect()
    }

    /// The values that stand for these arguments or results.
    fn hand_on(&mut self, values: &[Value], layouts: &[Option<Layout>]) -> Vec<Value> {
        let each = |(x, layout): (Value, Option<&Layout>)| match layout {
            Some(layout) => self.parts(x, layout).arrays,
            None => vec![self.as_written(x)],
        };
        with_layouts(values, layouts).flat_map(each).collect()
    }

    fn as_written(&mut self, x: Value) -> Value {
        self.arranged.get(&x).map_or(x, |parts| parts.put_together(&mut self.w))
    }

    fn parts(&mut self, x: Value, layout: &Layout) -> Parts {
        if let Some(parts) = self.arranged.get(&x).filter(|parts| parts.layout == *layout) {
            return parts.clone();
        }
        let ty = self.w.tables[x].clone();
        let part = match self.known.literal(x) {
            _ if ty.shape.is_empty() => self.as_written(x),
            Some(number) => self.w.filled(Parts::part_type(layout, &ty), &[number]),
            None => return Parts::take_apart(self.as_written(x), layout, &mut self.w),
        };
        Parts::new(layout, &ty, |_| part)
    }
}

/// The layouts belong to the last of the values.
fn with_layouts<'a>(
    values: &'a [Value],
    layouts: &'a [Option<Layout>],
) -> impl Iterator<Item = (Value, Option<&'a Layout>)> {
    let lead = std::iter::repeat_n(None, values.len().saturating_sub(layouts.len()));
    values.iter().copied().zip(lead.chain(layouts.iter().map(Option::as_ref)))
}
