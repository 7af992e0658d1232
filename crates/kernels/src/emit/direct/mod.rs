//! A kernel that reads and writes its arrays where they lie, a vector of neighbouring columns at a time.

mod memory;
mod prefetch;
mod rings;

use super::body::Body;
use super::{Code, PARAMETERS, SHARE, WIDEST, number_texts, warm_up};
use crate::frame::Bounds;
use crate::graph::{EXTENT_NAMES, Fit, Graph, Pointwise};
use crate::schedule::column::{Action, Buffer};
use crate::schedule::regions::Regions;
use crate::schedule::stages::{Layout, Stage};
use crate::source::{Calls, Tuning};
use memory::Direct;
use prefetch::{InStage, Prefetches};
use std::collections::BTreeSet;

/// A stage with more steps than this is compiled apart from the others, and beside them.
const LONG_STAGE: usize = 100;

/// A stage is told whether the turn is its share's own, and its share of the row.
const TURN: &str = "walk: isize, is_own: bool, of_row: [isize; 2], found: &mut Findings";

pub fn emit(
    graph: &Graph,
    regions: &Regions,
    layout: &Layout,
    all: &Calls,
    tuning: &Tuning,
) -> Code {
    let numbers = number_texts(&all.numbers);
    let warm_up = warm_up(graph, layout.stages.iter().map(|stage| stage.lead));
    let most_bands = all.most_bands(warm_up, tuning);
    // A long array is a single row, so that is what its shares divide.
    let divides_rows = all.is_large(tuning) && all.frame[0] < WIDEST && layout.rings.is_empty();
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
        line!(text, "pub unsafe fn row<const GUARDED: bool>({PARAMETERS}, {TURN}) {{");
        line!(text, "align_stack();\nlet j = walk + {};\n{extents}", stage.lead);
        if divides_rows || most_bands == 1 || layout.rings.is_empty() {
            line!(text, "let is_own = true;");
        }
        for number in used_numbers(graph, stage) {
            line!(text, "let number{number} = {};", numbers[number]);
        }
        write_row(&mut text, &body, ahead, divides_rows);
        line!(text, "}}}}");
        line!(
            calls,
            "stage{index}::row::<GUARDED>(arrays, scratch, numbers, walk, is_own, of_row, &mut found);"
        );
        for step in &stage.column.steps {
            if let Action::Store(Buffer::Output(index)) = step.action {
                calls += &body.memory.clear_margins(index);
            }
        }
    }
    let leads = layout.stages.iter().map(|stage| stage.lead);
    let (first, last) = (leads.clone().max().unwrap_or(0), leads.min().unwrap_or(0));
    line!(text, "const COLUMNS: isize = {column_elements};\n#[inline(always)]");
    line!(
        text,
        "pub unsafe fn walk<const GUARDED: bool>({PARAMETERS}, {SHARE}) -> Verdict {{\n{extents}"
    );
    text += &rings::prepare(layout, regions);
    line!(text, "{}let mut found = Findings::none();", prefetches.before_walk);
    let of_walk = if divides_rows || most_bands == 1 { "[0, 1]" } else { "[nth, shares]" };
    let (first, last, early) = (-first, -last, if layout.rings.is_empty() { 0 } else { warm_up });
    line!(text, "let [own, end] = share_of([{first}, ny + {last}], {of_walk});");
    line!(text, "for walk in (own - {early}).max({first})..end {{");
    let is_own = if divides_rows { "nth == 0" } else { "walk >= own" };
    line!(text, "let (is_own, of_row) = ({is_own}, [nth, shares]);");
    line!(text, "{}{calls}}}", prefetches.before_stages);
    line!(text, "found.verdict()\n}}");
    let [gaps, lines] = rings::before(layout, None);
    let most_shares = if divides_rows { all.frame[1] } else { most_bands };
    Code { text, elements: column_elements + gaps, lines, most_shares }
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
fn write_row(text: &mut String, body: &Body<Direct>, ahead: &InStage, is_divided: bool) {
    let InStage { before_row: before, each_vector, .. } = ahead;
    let memory = &body.memory;
    let stage = memory.stage;
    let rows = |cells: Bounds| format!("{} <= j && j < ny - {}", cells.low[0], cells.high[0]);
    let (low, end) = (stage.bounds.low[1], format!("nx - {}", stage.bounds.high[1]));
    line!(text, "if !({}) {{ return; }}", rows(stage.bounds));
    line!(text, "let Findings {{ mut watch, mut misfits }} = *found;");
    line!(text, "{}{before}let end = {end};", memory.row_pointers());
    line!(text, "let [mut i, after] = vectors({low}, end, origin);");
    if is_divided {
        line!(text, "let own = share_of([0, (after - i) / LANES], of_row);");
        line!(text, "let [mut i, end] = [i + own[0] * LANES, end.min(i + own[1] * LANES)];");
    }
    line!(text, "while i < end {{\n{each_vector}");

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
