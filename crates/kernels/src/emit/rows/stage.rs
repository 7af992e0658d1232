//! One stage's loop along a row. Its text names no row, only their order of use.

use super::Context;
use super::assembly::{Assembler, can_lower};
use crate::emit::body::{Body, EACH, Memory, RoundPass, for_each};
use crate::emit::position;
use crate::frame::{Bounds, Offset};
use crate::rows::{GROUP, Link, Row, RowStage};
use crate::schedule::column::{Action, Buffer};
use crate::schedule::cycles::{Gait, gait};
use crate::schedule::loops::split;
use crate::schedule::passes::Pass;
use crate::schedule::stages::Stage;
use std::collections::{BTreeMap, BTreeSet};

/// The part of a kernel's inputs that it can prefetch. In a sweep, the rest come from other kernels.
const STORED_INPUTS: f64 = 0.66;
/// The rows without layers that a stage with passes prefetches.
const FLAT_PREFETCHES: usize = 2;
/// The least operations between two calls to the backlog from assembly, each of which costs thirty.
const BETWEEN_DRAINS: usize = 1000;
const AVX2: &str = r#"all(target_feature = "avx2", not(target_feature = "avx512f"))"#;
const PARAMETERS: &str =
    "rows: *const *mut f64, from: isize, to: isize, numbers: *const f64, scratch: *mut f64";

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
    let (mut rows, mut ahead) = (Vec::new(), Vec::new());
    for (pass, &count) in passes.passes.iter().zip(prefetches) {
        ahead.push(Vec::from_iter(rows.len()..rows.len() + count));
        rows.extend(std::iter::repeat_n(Row::Ahead(pass.layers), count));
    }
    rows.extend([Row::Ahead(1); FLAT_PREFETCHES].into_iter().filter(|_| !ahead.is_empty()));
    let mut gait = gait(stage);
    // The guarded form seldom runs, and is not worth compiling several times.
    gait.abreast = if context.is_guarded { 1 } else { gait.abreast };
    let (mut scratch, mut text) = function(context, stage, &gait, &ahead, &mut rows, false);

    let placed = || column.steps.iter().zip(&passes.place).filter(|(_, place)| place.is_some());
    // An adjoint waits for its rows, and is slower in short loops: see `journal/rings-and-factors.md`.
    if !context.graph.scaled().contains(&true)
        && !ahead.is_empty()
        && column.steps.iter().all(|step| step.layers == 1 || can_lower(step))
    {
        let (split, gait) = split(context.graph, stage);
        let ahead = dealt(&rows, &split);
        let (own_scratch, own) = function(context, &split, &gait, &ahead, &mut rows, true);
        text = format!("#[cfg(not({AVX2}))]\n{text}#[cfg({AVX2})]\n{own}");
        scratch = scratch.max(own_scratch);
    }
    let is_guarded = context.is_guarded && text.contains("::<GUARDED>");
    let head = format!("use crate::*;\nuse crate::rows::*;\nconst GUARDED: bool = {is_guarded};\n");
    let work = placed().map(|(step, _)| step.layers).sum();
    (RowStage { rows, links: links(context, stage), scratch, work }, head + &text)
}

/// Shares the rows to prefetch among the passes of their height, by their work.
fn dealt(rows: &[Row], stage: &Stage) -> Vec<Vec<usize>> {
    let (steps, passes) = (Vec::from_iter(steps(stage)), &stage.passes.passes);
    let mut ahead = vec![Vec::new(); passes.len()];
    for (nth, &row) in rows.iter().enumerate() {
        let alike = (0..passes.len()).filter(|&pass| row == Row::Ahead(passes[pass].layers));
        let idlest = alike.max_by_key(|&pass| steps[pass] / (2 * ahead[pass].len() + 1));
        idlest.into_iter().for_each(|pass| ahead[pass].push(nth));
    }
    ahead
}

/// The elements of its scratch memory, and its text. In assembly, vectors that go abreast are neighbours.
fn function(
    context: &Context,
    stage: &Stage,
    &Gait { abreast, ref together, .. }: &Gait,
    ahead: &[Vec<usize>],
    rows: &mut Vec<Row>,
    is_assembly: bool,
) -> (usize, String) {
    let passes = &stage.passes.passes;
    let (mut operations, mut draining) = (vec![0; passes.len()], 0);
    for (pass, steps) in steps(stage).enumerate() {
        let is_soon = is_assembly && operations[draining] < BETWEEN_DRAINS;
        draining = if is_soon { draining } else { pass };
        operations[draining] +=
            steps * passes[pass].layers * if together[draining] { abreast } else { 1 };
    }
    let heights = passes.iter().flat_map(|pass| [1, pass.layers]).collect();
    let (in_pass, lone) = Default::default();
    let memory = Rows { context, stage, rows, operations, in_pass, heights, lone };
    let in_pass = passes.iter().zip(ahead).map(|(pass, ahead)| {
        ahead.iter().map(|&nth| prefetch(nth, &format!("i{}", pass.layers))).collect()
    });
    let body = Body::new(context.graph, stage, memory, &Vec::from_iter(in_pass));
    let (kept, rows) = (body.column_elements, &body.memory.rows[..]);
    let mut assembler = Assembler::new(context, stage, rows, &body.slots, [kept, abreast]);
    let own_loop =
        |pass, vectors| is_assembly.then(|| assembler.pass(pass, vectors, &ahead[pass]))?;
    let statements = body.text_with(abreast, |pass| together[pass], own_loop);

    // The processor fetches ahead only where addresses keep going one way.
    let is_backward = passes.first().is_some_and(|pass| pass.reverse == Some(true));
    let (ends, goes_on, sign) = match is_backward {
        true => ("[last, first]", "x >= last", "-"),
        false => ("[first, last]", "x <= last", ""),
    };
    let places = body.memory.places(kept, abreast, is_backward, is_assembly && abreast == 2);
    let (head, statements) = (&assembler.head, assembler.with_stores(&statements));
    let text = format!(
        "#[inline(never)]\npub unsafe extern \"C\" fn run({PARAMETERS}) {{\n\
         align_stack();\nif from >= to {{ return }}\n{head}\
         let {ends} = [floor(from), floor(to - 1)];\nlet mut x = first;\nwhile {goes_on} {{\n\
         {places}{statements}x = index(x + {sign}{abreast} * LANES);\n}}}}\n"
    );
    (assembler.scratch(), text)
}

fn prefetch(nth: usize, place: &str) -> String {
    format!("prefetch(at(row(rows, {nth}), {place}{EACH}));\n")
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
    rows: &'a mut Vec<Row>,
    /// Those on vectors, from each run of a pass until the backlog is next drained. Some have none.
    operations: Vec<usize>,
    /// The rows that the pass under way has used, with their layers. A profile has no place in a row.
    in_pass: BTreeMap<usize, Option<usize>>,
    /// The layers of all rows.
    heights: BTreeSet<usize>,
    /// The lines that are used outside the passes: by row, its layers, and the layer.
    lone: BTreeSet<[usize; 3]>,
}

impl Rows<'_> {
    /// Finds the vectors that go abreast from `x`, and prefetches their flat rows.
    fn places(&self, kept: usize, abreast: usize, is_backward: bool, is_pair: bool) -> String {
        let mut text = String::new();
        for nth in 0..abreast {
            // At the end of the row, a vector is made again.
            let x = match (nth, is_pair, is_backward) {
                (0, true, false) => "pair(x, from, to)".into(),
                (0, true, true) => "pair(x - LANES, from, to)".into(),
                (_, true, _) => "x_0 + LANES".into(),
                (0, ..) => "x".into(),
                (.., true) => format!("last.max(x - {nth} * LANES)"),
                (.., false) => format!("last.min(x + {nth} * LANES)"),
            };
            line!(text, "let (x_{nth}, kept_{nth}) = ({x}, at(scratch, {}));", nth * kept);
            for layers in &self.heights {
                match is_pair && nth == 1 {
                    true => line!(text, "let x{layers}_1 = x{layers}_0 + {layers} * LANES;"),
                    false => line!(text, "let x{layers}_{nth} = index(x_{nth} * {layers});"),
                }
            }
        }
        let flat = (0..self.rows.len()).filter(|&nth| self.rows[nth] == Row::Ahead(1));
        let mut flat = String::from_iter(flat.map(|nth| prefetch(nth, "x1")));
        // An adjoint has many lone lines. The processor foresees none, and the passes would wait for each.
        if !self.stage.passes.passes.is_empty() && self.context.graph.scaled().contains(&true) {
            let (sign, mut ends) = (if is_backward { "-" } else { "" }, String::new());
            for &[nth, layers, k] in &self.lone {
                let (into, by) =
                    if layers == 1 { (&mut flat, "GROUP") } else { (&mut ends, "LANES") };
                let next = format!("x{layers}{EACH}, {layers}, {sign}{abreast} * {by}, {k}");
                line!(into, "fetch(vector(row(rows, {nth}), {next}));");
            }
            text += &for_each(&ends, abreast);
        }
        // The vectors of a group share each line of a flat row.
        text + &match is_pair {
            true => for_each(&flat, 1),
            false => for_each(&format!("if starts_group(x{EACH}) {{\n{flat}}}\n"), abreast),
        }
    }

    /// The arguments of `vector`. Each pass loads its own pointers, so that no others take up its
    /// registers, and finds all its vectors at constant offsets from one place for each height.
    fn place(&mut self, row: Row, buffer: Buffer, by: i32, k: &str) -> String {
        let layers = self.context.graph.nodes[buffer.node(self.context.graph)].layers;
        let nth = position(self.rows, row);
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
            let nth = position(self.rows, Row::Whole(index));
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
        let (backlog, mut round) = (position(self.rows, Row::Backlog), RoundPass::default());
        if self.operations[pass] > 0 {
            line!(round.before, "drain(row(rows, {backlog}), {});", self.operations[pass]);
        }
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
