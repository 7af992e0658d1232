//! One stage's loop along a row. Its text names no row, only their order of use.

use super::Context;
use crate::emit::body::{Body, EACH, Memory, RoundPass, for_each};
use crate::emit::position;
use crate::frame::{Bounds, Offset};
use crate::rows::{GROUP, Link, Row, RowStage};
use crate::schedule::column::{Action, Buffer};
use crate::schedule::cycles::{Gait, gait};
use crate::schedule::passes::Pass;
use crate::schedule::stages::Stage;
use std::collections::{BTreeMap, BTreeSet};

/// The part of a kernel's inputs that it can prefetch. In a sweep, the rest come from other kernels.
const STORED_INPUTS: f64 = 0.66;
/// The rows without layers that a stage with passes prefetches.
const FLAT_PREFETCHES: usize = 2;

/// The layered steps of each pass.
fn steps(Stage { column, passes, .. }: &Stage) -> impl Iterator<Item = usize> {
    let layered = || column.steps.iter().zip(&passes.place).filter(|(step, _)| step.layers > 1);
    (0..passes.passes.len()).map(move |pass| layered().filter(|step| *step.1 == Some(pass)).count())
}

/// By stage and pass, how many rows it prefetches. Passes share the inputs of their height by their work.
pub fn prefetches(Context { graph, layout, .. }: &Context) -> Vec<Vec<usize>> {
    fn loads(stage: &Stage) -> impl Iterator<Item = (usize, usize)> {
        stage.passes.passes.iter().map(|pass| pass.layers).zip(steps(stage))
    }
    let (mut all, mut done) = (BTreeMap::new(), BTreeMap::new());
    for (layers, steps) in layout.stages.iter().flat_map(loads) {
        *all.entry(layers).or_insert(0) += steps;
    }
    let mut share = |(layers, steps): (usize, usize)| {
        let fields = (0..graph.inputs).filter(|&id| !Buffer::Input(id).is_profile(graph));
        let fields = fields.filter(|&id| graph.nodes[id].layers == layers).count();
        let (rows, all) = ((fields as f64 * STORED_INPUTS).ceil() as usize, all[&layers].max(1));
        let (due, done) = (|steps| (steps * rows + all / 2) / all, done.entry(layers).or_insert(0));
        *done += steps;
        due(*done) - due(*done - steps)
    };
    layout.stages.iter().map(|stage| loads(stage).map(&mut share).collect()).collect()
}

/// Also gives the inside of a module, whose `run` performs the stage.
pub fn emit(context: &Context, stage: &Stage, prefetches: &[usize]) -> (RowStage, String) {
    let Stage { column, passes, .. } = stage;
    let steps = Vec::from_iter(steps(stage));
    let Gait { abreast, together, .. } = gait(stage);
    // The guarded form seldom runs, and is not worth compiling several times.
    let abreast = if context.is_guarded { 1 } else { abreast };
    let operations = |pass: usize| {
        steps[pass] * passes.passes[pass].layers * if together[pass] { abreast } else { 1 }
    };
    let operations = (0..passes.passes.len()).map(operations).collect();
    let (rows, in_pass, heights, lone) = Default::default();
    let mut memory = Rows { context, stage, rows, operations, in_pass, heights, lone };
    let in_pass = passes.passes.iter().zip(prefetches);
    let in_pass = in_pass.map(|(pass, &count)| memory.prefetch(count, pass.layers));
    let in_pass: Vec<String> = in_pass.collect();
    let mut flat = memory.prefetch(if passes.passes.is_empty() { 0 } else { FLAT_PREFETCHES }, 1);
    let body = Body::new(context.graph, stage, memory, &in_pass);
    let kept = body.column_elements;
    // The processor fetches ahead only where addresses keep going one way.
    let is_backward = passes.passes.first().is_some_and(|pass| pass.reverse == Some(true));
    let sign = if is_backward { "-" } else { "" };
    // The processor foresees no lone line, and the passes would wait for each.
    let mut ends = String::new();
    for &[nth, layers, k] in body.memory.lone.iter().filter(|_| !passes.passes.is_empty()) {
        let (text, by) = if layers == 1 { (&mut flat, "GROUP") } else { (&mut ends, "LANES") };
        let next = format!("x{layers}{EACH}, {layers}, {sign}{abreast} * {by}, {k}");
        line!(text, "fetch(vector(row(rows, {nth}), {next}));");
    }
    // The vectors of a group share each line of a flat row.
    let mut flat = format!("if starts_group(x{EACH}) {{\n{flat}}}\n{ends}");
    for layers in &body.memory.heights {
        flat.insert_str(0, &format!("let x{layers}{EACH} = index(x{EACH} * {layers});\n"));
    }

    let mut text = String::from("use crate::*;\nuse crate::rows::*;\n");
    let statements = body.text_with(abreast, |pass| together[pass]);
    let is_guarded = context.is_guarded && statements.contains("::<GUARDED>");
    line!(text, "const GUARDED: bool = {is_guarded};\n#[inline(never)]");
    line!(
        text,
        "pub unsafe extern \"C\" fn run(rows: *const *mut f64, from: isize, to: isize, numbers: *const f64, scratch: *mut f64) {{"
    );
    let (ends, goes_on, within) = match is_backward {
        true => ("[last, first]", "x >= last", "max"),
        false => ("[first, last]", "x <= last", "min"),
    };
    line!(
        text,
        "align_stack();\nif from >= to {{ return }}\nlet {ends} = [floor(from), floor(to - 1)];"
    );
    line!(text, "let mut x = first;\nwhile {goes_on} {{");
    for nth in 0..abreast {
        // At the end of the row, the last vector is made again.
        let x =
            if nth == 0 { "x".into() } else { format!("last.{within}(x + {sign}{nth} * LANES)") };
        line!(text, "let (x_{nth}, kept_{nth}) = ({x}, at(scratch, {}));", nth * kept);
    }
    line!(
        text,
        "{}{statements}x = index(x + {sign}{abreast} * LANES);\n}}}}",
        for_each(&flat, abreast)
    );

    let placed = column.steps.iter().zip(&passes.place).filter(|(_, place)| place.is_some());
    let work = placed.map(|(step, _)| step.layers).sum();
    let (rows, links) = (body.memory.rows, links(context, stage));
    (RowStage { rows, links, scratch: abreast * kept, work }, text)
}

fn links(context: &Context, Stage { column, ahead, .. }: &Stage) -> Vec<Link> {
    let mut links = Vec::new();
    for (store, step) in column.steps.iter().enumerate().rev() {
        let Action::Store(written) = step.action else { continue };
        let (mut is_needed, mut reads) = (vec![false; store + 1], BTreeSet::new());
        is_needed[store] = true;
        for (id, step) in column.steps[..=store].iter().enumerate().rev() {
            match step.action {
                _ if !is_needed[id] => {}
                Action::Load { buffer, offset, .. } if !buffer.is_profile(context.graph) => {
                    reads.insert((buffer, [offset[0] - ahead[&written], offset[1]]));
                }
                _ => step.args().for_each(|arg| is_needed[arg] = true),
            }
        }
        let written = context.place(written);
        links.extend(reads.into_iter().map(|(read, offset)| Link {
            written,
            read: context.place(read),
            offset,
        }));
    }
    links
}

struct Rows<'a> {
    context: &'a Context<'a>,
    stage: &'a Stage,
    rows: Vec<Row>,
    /// Those on vectors, for one run of each pass.
    operations: Vec<usize>,
    /// The rows that the pass under way has used, with their layers. A profile has no place in a row.
    in_pass: BTreeMap<usize, Option<usize>>,
    /// The layers of all rows.
    heights: BTreeSet<usize>,
    /// The lines that are used outside the passes: by row, its layers, and the layer.
    lone: BTreeSet<[usize; 3]>,
}

impl Rows<'_> {
    /// Asks for so many more rows, at the vector's own place.
    fn prefetch(&mut self, count: usize, layers: usize) -> String {
        let place = format!("{}{layers}{EACH}", if layers == 1 { "x" } else { "i" });
        self.heights.insert(layers);
        let ask = |_| {
            self.rows.push(Row::Ahead(layers));
            format!("prefetch(at(row(rows, {}), {place}));\n", self.rows.len() - 1)
        };
        (0..count).map(ask).collect()
    }

    /// The arguments of `vector`. Each pass loads its own pointers, so that no others take up its
    /// registers, and finds all its vectors at constant offsets from one place for each height.
    fn place(&mut self, row: Row, buffer: Buffer, by: i32, k: &str) -> String {
        let layers = self.context.graph.nodes[buffer.node(self.context.graph)].layers;
        let nth = position(&mut self.rows, row);
        self.heights.insert(layers);
        if let Ok(k) = k.parse() {
            self.lone.insert([nth, layers, k]);
            return format!("row(rows, {nth}), x{layers}{EACH}, {layers}, {by}, {k}");
        }
        self.in_pass.insert(nth, Some(layers));
        let down = if k == "k" { "0".into() } else { format!("{k} - k") };
        format!("row{nth}, i{layers}{EACH}, {layers}, {by}, {down}")
    }
}

impl Memory for Rows<'_> {
    const IS_ROWS: bool = true;

    fn load(&mut self, buffer: Buffer, [down, across]: Offset, k: &str) -> String {
        if let Buffer::Input(index) = buffer
            && buffer.is_profile(self.context.graph)
        {
            let nth = position(&mut self.rows, Row::Whole(index));
            if k.parse::<usize>().is_ok() {
                return format!("load_one(at(row(rows, {nth}), {k}))");
            }
            self.in_pass.insert(nth, None);
            return format!("load_one(at(row{nth}, {k}))");
        }
        let place = self.place(Row::Read(self.context.place(buffer), down), buffer, across, k);
        match across.rem_euclid(GROUP as i32) {
            0 => format!("load(vector({place}))"),
            lanes => format!("shifted::<{lanes}>({place})"),
        }
    }

    fn store(&mut self, buffer: Buffer, k: &str, value: &str) -> String {
        let row = Row::Write(self.context.place(buffer), self.stage.ahead[&buffer]);
        format!("store(vector({}), {value});", self.place(row, buffer, 0, k))
    }

    fn mask(&mut self, _: Bounds) -> String {
        unreachable!("rows have no ends")
    }

    fn number(&self, index: usize) -> String {
        self.context.numbers[index].clone()
    }

    fn round_pass(&mut self, pass: usize) -> RoundPass {
        let (backlog, mut round) = (position(&mut self.rows, Row::Backlog), RoundPass::default());
        line!(round.before, "drain(row(rows, {backlog}), {});", self.operations[pass]);
        let Pass { layers: own, reverse } = self.stage.passes.passes[pass];
        let (first, step) = if reverse == Some(true) { (own - 1, -1) } else { (0, 1) };
        let used = std::mem::take(&mut self.in_pass);
        used.keys().for_each(|nth| line!(round.before, "let row{nth} = row(rows, {nth});"));
        for layers in BTreeSet::from_iter(used.into_values().flatten().chain([own])) {
            line!(round.start, "let mut i{layers}{EACH} = deeper(x{layers}{EACH}, {first});");
            line!(round.advance, "i{layers}{EACH} = deeper(i{layers}{EACH}, {step});");
        }
        round
    }
}
