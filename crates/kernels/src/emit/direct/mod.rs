//! A kernel that reads and writes its arrays where they lie, a vector of neighbouring columns at a time.

mod memory;
mod prefetch;
mod rings;

use super::body::Body;
use super::{Code, PARAMETERS, WIDEST, number_texts};
use crate::frame::Bounds;
use crate::graph::{EXTENT_NAMES, Fit, Graph, Pointwise};
use crate::schedule::column::{Action, Buffer};
use crate::schedule::regions::Regions;
use crate::schedule::stages::{Layout, Stage};
use memory::Direct;
use prefetch::{InStage, Prefetches};
use std::collections::BTreeSet;

/// A stage with more steps than this is compiled apart from the others, and beside them.
const LONG_STAGE: usize = 100;

/// `numbers` has the value of each number that all calls share; the others are read at run time.
pub fn emit(graph: &Graph, regions: &Regions, layout: &Layout, numbers: &[Option<f64>]) -> Code {
    let numbers = number_texts(numbers);
    let mut extents = String::new();
    for (name, value) in EXTENT_NAMES.iter().zip(&numbers) {
        line!(extents, "let {name} = {value} as isize;");
    }
    // Vectors start on cache lines: those of the arrays if rows are whole lines, else of the rings.
    let busiest = layout.stages.iter().max_by_key(|stage| stage.column.steps.len());
    let low = busiest.map_or(0, |stage| stage.bounds.low[1]);
    line!(extents, "let origin = if nx % {WIDEST} == 0 {{ 0 }} else {{ {low} }};");

    let prefetches = Prefetches::plan(graph, layout);
    let (mut text, mut calls, mut column_elements) = (String::new(), String::new(), 0);
    for (index, (stage, ahead)) in layout.stages.iter().zip(&prefetches.stages).enumerate() {
        let body =
            Body::new(graph, stage, Direct::new(graph, regions, layout, stage), &ahead.in_pass);
        column_elements = column_elements.max(body.column_elements);
        let inline = if stage.column.steps.len() > LONG_STAGE { "never" } else { "always" };
        line!(text, "mod stage{index} {{\nuse super::*;\n#[inline({inline})]");
        line!(
            text,
            "pub unsafe fn row<const GUARDED: bool>({PARAMETERS}, walk: isize, found: &mut Findings) {{"
        );
        line!(text, "align_stack();\nlet j = walk + {};\n{extents}", stage.lead);
        for number in used_numbers(graph, stage) {
            line!(text, "let number{number} = {};", numbers[number]);
        }
        write_row(&mut text, &body, ahead);
        line!(text, "}}}}");
        line!(calls, "stage{index}::row::<GUARDED>(arrays, scratch, numbers, walk, &mut found);");
        for step in &stage.column.steps {
            if let Action::Store(Buffer::Output(index)) = step.action {
                calls += &body.memory.clear_margins(index);
            }
        }
    }
    let leads = layout.stages.iter().map(|stage| stage.lead);
    let (first, last) = (leads.clone().max().unwrap_or(0), leads.min().unwrap_or(0));
    line!(text, "const COLUMNS: isize = {column_elements};\n#[inline(always)]");
    line!(text, "pub unsafe fn walk<const GUARDED: bool>({PARAMETERS}) -> Verdict {{\n{extents}");
    text += &rings::prepare(layout, regions);
    line!(text, "{}let mut found = Findings::none();", prefetches.before_walk);
    line!(text, "for walk in {}..ny + {} {{\n{}{calls}}}", -first, -last, prefetches.before_stages);
    line!(text, "found.verdict()\n}}");
    let [gaps, lines] = rings::before(layout, None);
    Code { text, shared: Default::default(), elements: column_elements + gaps, lines }
}

fn used_numbers(graph: &Graph, stage: &Stage) -> BTreeSet<usize> {
    let used = stage.column.steps.iter().filter_map(|step| match step.action {
        Action::Number(index) | Action::Pointwise(Pointwise::Gather { last: index, .. }) => {
            Some(index)
        }
        Action::Store(Buffer::Check(check)) => match graph.checks[check].1 {
            Fit::Index { last } => Some(last),
            _ => None,
        },
        _ => None,
    });
    used.collect()
}

/// One stage's loop along row `j`, a vector of columns from `i` at a time.
fn write_row(text: &mut String, body: &Body<Direct>, ahead: &InStage) {
    let InStage { before_row: before, each_vector, .. } = ahead;
    let memory = &body.memory;
    let stage = memory.stage;
    let rows = |cells: Bounds| format!("{} <= j && j < ny - {}", cells.low[0], cells.high[0]);
    let (low, end) = (stage.bounds.low[1], format!("nx - {}", stage.bounds.high[1]));
    line!(text, "if !({}) {{ return; }}", rows(stage.bounds));
    line!(text, "let Findings {{ mut watch, mut misfits }} = *found;");
    line!(text, "{}{before}let [mut i, _] = vectors({low}, {end}, origin);", memory.row_pointers());
    line!(text, "while i < {end} {{\n{each_vector}");

    for (&cells, index) in &memory.masks {
        let lanes = format!("{} - i, nx - {} - i", cells.low[1], cells.high[1]);
        line!(text, "let cells{index} = lanes_within({}, {lanes});", rows(cells));
    }
    // A watch of its own, or each vector's outputs would wait on those of the last.
    line!(text, "let (mut seen, kept_0) = (splat(0.0), scratch);");
    line!(text, "{}watch = op_add(watch, seen);", body.text(1));
    line!(text, "i += LANES;\n}}");
    line!(text, "*found = Findings {{ watch, misfits }};");
}
