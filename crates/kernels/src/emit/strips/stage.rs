//! One stage's loop along a row. Its text names no ring and no cells, only their order of use.

use super::prefetch;
use super::rings::Rings;
use crate::emit::body::{Body, EACH, Memory, for_each};
use crate::emit::position;
use crate::frame::{Bounds, Offset};
use crate::graph::Graph;
use crate::schedule::column::Buffer;
use crate::schedule::regions::Regions;
use crate::schedule::stages::Stage;
use std::collections::BTreeSet;

pub struct StageCode {
    /// The inside of a module, whose `quick::run` and `guarded::run` perform the stage.
    pub text: String,
    /// Whether those two differ.
    pub is_guarded: bool,
    pub rows: Vec<Buffer>,
    pub masks: Vec<Bounds>,
    /// How many slots of the prefetching queue it gets through.
    pub slots: usize,
    pub column_elements: usize,
}

/// What the stages of a kernel have in common.
pub struct Context<'a> {
    pub graph: &'a Graph,
    pub regions: &'a Regions,
    pub rings: &'a Rings,
    pub numbers: Vec<String>,
    /// The steps between two prefetches.
    pub spacing: usize,
    /// How many vectors go together through a stage that would wait for its own results.
    pub abreast: usize,
}

pub fn emit(context: &Context, stage: &Stage) -> StageCode {
    let (mut in_pass, mut asked) = (Vec::new(), 0);
    for (count, layers) in prefetch::in_passes(stage, context.spacing) {
        let mut text = String::new();
        for nth in 0..count {
            line!(text, "prefetch(*ahead{EACH}.offset({} + {count} * k));", asked + nth);
        }
        in_pass.push(text);
        asked += count * layers;
    }
    let (rows, masks, shifts) = Default::default();
    let memory = Strips { context, stage, rows, masks, shifts };
    let body = Body::new(context.graph, stage, memory, &in_pass);
    let abreast = if stage.waits_for_itself() && stage.passes.passes.len() <= 3 {
        context.abreast
    } else {
        1
    };

    let (mut head, kept) = (String::new(), body.column_elements);
    line!(head, "let (ahead{EACH}, columns) = (call.ahead(i, {asked}), call.columns(i));");
    line!(head, "let kept{EACH} = at(scratch, nth * {kept});");
    for &(layers, by) in &body.memory.shifts {
        line!(head, "let {} = beside(i, {by}, vectors, {layers});", shift_name(layers, by));
    }
    for mask in 0..body.memory.masks.len() {
        line!(head, "let cells{mask}{EACH} = between(columns, *limits.add({mask}));");
    }
    if stage.passes.passes.is_empty() {
        line!(head, "let k = 0;\n{}", in_pass[0]);
    }
    line!(head, "let (i, nth) = (i + 1, nth + 1);");

    let mut text = String::from("use crate::*;\nuse crate::strips::*;\n#[inline(always)]\n");
    line!(text, "unsafe fn row<const GUARDED: bool>(call: &Call) {{\nalign_stack();");
    line!(text, "let Call {{ rows, limits, scratch, numbers, vectors, .. }} = *call;");
    for row in 0..body.memory.rows.len() {
        line!(text, "let row{row} = *rows.add({row});");
    }
    // The last group may repeat vectors of the one before.
    line!(text, "let mut next = 0;\nwhile next < vectors {{");
    line!(text, "let (i, nth) = (next.min(vectors - {abreast}), 0);");
    line!(text, "{}{}next = index(i);\n}}}}", for_each(&head, abreast), body.text(abreast));
    let is_guarded = text.contains("::<GUARDED>");
    for (name, is_guarded) in [("quick", false), ("guarded", true)] {
        line!(text, "pub mod {name} {{ #[inline(never)]");
        line!(
            text,
            "pub unsafe fn run(call: &super::Call) {{ super::row::<{is_guarded}>(call) }} }}"
        );
    }
    let Strips { rows, masks, .. } = body.memory;
    StageCode { text, is_guarded, rows, masks, slots: asked, column_elements: abreast * kept }
}

fn shift_name(layers: usize, by: i32) -> String {
    format!("x{layers}_{by}{EACH}").replace('-', "m")
}

struct Strips<'a> {
    context: &'a Context<'a>,
    stage: &'a Stage,
    rows: Vec<Buffer>,
    masks: Vec<Bounds>,
    /// The heights and the shifts along x that addresses have used.
    shifts: BTreeSet<(usize, i32)>,
}

impl Strips<'_> {
    fn address(&mut self, buffer: Buffer, [down, across]: Offset, k: &str) -> String {
        let layers = self.context.graph.nodes[buffer.node(self.context.graph)].layers;
        self.shifts.insert((layers, across));
        let (row, x) = (position(&mut self.rows, buffer), shift_name(layers, across));
        let rows = down as isize * self.context.rings.stride(layers) as isize;
        match k.parse::<usize>() {
            Ok(k) => format!("at(at(row{row}, {x}), {rows} + {k} * LANES)"),
            Err(_) => format!("at(at(row{row}, index({x} + {k} * LANES)), {rows})"),
        }
    }
}

impl Memory for Strips<'_> {
    fn load(&mut self, buffer: Buffer, offset: Offset, k: &str) -> String {
        match buffer.is_profile(self.context.graph) {
            true => format!("load_one(at(row{}, {k}))", position(&mut self.rows, buffer)),
            false => format!("load({})", self.address(buffer, offset, k)),
        }
    }

    fn store(&mut self, buffer: Buffer, k: &str, value: &str) -> String {
        let (address, written) = (
            self.address(buffer, [0, 0], k),
            buffer.cells(self.context.graph, self.context.regions),
        );
        let has_margin = matches!(buffer, Buffer::Output(_))
            && written != self.context.graph.nodes[buffer.node(self.context.graph)].bounds;
        match has_margin || self.context.regions.pads_rings() {
            true => format!("store({address}, keep({}, {value}));", self.mask(written)),
            false => format!("store({address}, {value});"),
        }
    }

    fn mask(&mut self, cells: Bounds) -> String {
        format!("cells{}{EACH}", position(&mut self.masks, cells.overlap(self.stage.bounds)))
    }

    fn number(&self, index: usize) -> String {
        self.context.numbers[index].clone()
    }
}
