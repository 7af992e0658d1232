//! Rewrites the slices and updates in loops as windows and selects, which kernels fuse.
//!
//! What is far from a stencil stays as it is: a strip that comes in a message, or from the other
//! side of the array, is best written in place.

mod boxes;
mod edges;
mod lookups;

use crate::known::Known;
use crate::writer::Writer;
use ebbtide_ir::{Block, Inst, Op, RankProgram, Span, Tables, Value};
use ebbtide_kernels::{REACH, extents};
use rustc_hash::{FxHashMap, FxHashSet};

pub fn windows(RankProgram { tables, main }: &mut RankProgram) {
    let known = Known::of(main, tables);
    rewrite(main, tables, &known, &mut Names::default());
}

/// What stands for each value that has gone.
type Names = FxHashMap<Value, Value>;

fn rewrite(block: &mut Block, tables: &mut Tables, known: &Known, names: &mut Names) {
    let is_in_loop = block.insts.iter().any(|inst| known.varies(inst));
    let (views, layers, params) = (Default::default(), Default::default(), &block.params);
    let (boxes, joined) = Default::default();
    let mut rewriter =
        Rewriter { w: Writer::new(tables), known, params, views, layers, boxes, joined };
    for mut inst in std::mem::take(&mut block.insts) {
        let varies = known.varies(&inst);
        inst.args.iter_mut().for_each(|x| *x = *names.get(x).unwrap_or(x));
        inst.op.blocks_mut().for_each(|nested| rewrite(nested, rewriter.w.tables, known, names));
        rewriter.w.site = inst.site;
        let has_plane = |x: &Value| is_plane(&rewriter.w.tables[*x].shape);
        let is_empty = |x: &Value| rewriter.w.tables[*x].elements() == 0;
        let new = match inst.op {
            _ if !varies || inst.args.iter().chain(&inst.outs).any(is_empty) => None,
            _ if !inst.args.first().is_some_and(has_plane) => None,
            Op::Slice(ref region) => Some(rewriter.read(inst.args[0], region)),
            Op::Window { ref offset } => Some(rewriter.window(inst.args[0], offset, inst.outs[0])),
            Op::Update { ref region, add } => {
                Some(rewriter.write(inst.args[0], region, inst.args[1], add))
            }
            Op::Gather { .. } | Op::Scatter { .. } => rewriter.lookup(&inst),
            _ => None,
        };
        match new {
            Some(new) => _ = names.insert(inst.outs[0], new),
            None => rewriter.w.insts.push(inst),
        }
        rewriter.note_joining();
    }
    block.results.iter_mut().for_each(|x| *x = *names.get(x).unwrap_or(x));
    block.insts = if is_in_loop { rewriter.fuse_edges() } else { rewriter.w.insts };
}

/// The work on one block.
struct Rewriter<'a> {
    w: Writer<'a>,
    known: &'a Known,
    params: &'a [Value],
    /// The values that are a box of another, and where in it they start.
    views: FxHashMap<Value, (Value, Vec<usize>)>,
    /// The values that differ from another in one layer.
    layers: FxHashMap<Value, boxes::Layer>,
    /// The values in which a box has been set, with what it holds.
    boxes: FxHashMap<Value, (Vec<Span>, Value)>,
    /// The arrays that are being put together from a strip, as `concatenate` does.
    joined: FxHashSet<Value>,
}

impl Rewriter<'_> {
    fn note_joining(&mut self) {
        let Some(Inst { op, args, outs, .. }) = self.w.insts.last() else { return };
        let is_joining = match op {
            Op::Window { .. } => {
                let [from, to] = [args[0], outs[0]].map(|x| &self.w.tables[x].shape);
                from.iter().zip(to.iter()).rev().take(2).any(|(from, to)| 2 * from <= *to)
            }
            Op::Update { .. } => self.joined.contains(&args[0]),
            _ => false,
        };
        self.joined.extend(outs.iter().filter(|_| is_joining));
    }
}

/// Whether kernels can work on an array of this shape.
fn is_plane(shape: &[usize]) -> bool {
    extents(shape).is_some_and(|[_, rows, columns]| rows * columns > 1)
}

/// Whether a box takes most of each row and column, up to a stencil's reach from the edges.
fn is_wide(region: &[Span], shape: &[usize]) -> bool {
    let is_wide = |(span, &extent): (&Span, &usize)| {
        span.start.max(extent - span.start - span.len) <= REACH && 2 * span.len > extent
    };
    is_box(region) && region.iter().zip(shape).rev().take(2).all(is_wide)
}

fn is_box(region: &[Span]) -> bool {
    region.iter().all(|span| span.step == 1)
}

fn lengths(region: &[Span]) -> Vec<usize> {
    region.iter().map(|span| span.len).collect()
}
