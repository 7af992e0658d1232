//! What one rank does, as a guide for the proof of each of the others.
//!
//! A tile away from an edge does not set that edge. So it is held against the run of one rank as that
//! looks from the tile: without the updates that miss it. Formulas then hold only on that tile, so
//! each call's result is told apart by its number, and the rank's effects are given the full formulas
//! before they are set beside those of the others.

use super::forms::{Effect, Form, Forms, Kind, Rules};
use crate::grid::Origin;
use crate::trace::Trace;
use crate::trace::terms::hash;
use crate::{Grid, Tile};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

/// One of its instructions. In a loop it may come several times, as the state's forms weaken.
pub(super) struct Step<'a> {
    pub inst: &'a Inst,
    pub args: Vec<Form>,
    pub out: Form,
}

impl Step<'_> {
    /// Whether it differs only in the names of its values.
    fn repeats(&self, other: &Self, tables: &Tables) -> bool {
        let [own, their] = [self.inst, other.inst];
        let [values, theirs] = [own, their].map(|inst| inst.args.iter().chain(&inst.outs));
        (own.site.line, &own.op, &self.args, self.out)
            == (their.site.line, &their.op, &other.args, other.out)
            && values.zip(theirs).all(|(&a, &b)| tables[a] == tables[b])
    }
}

#[derive(Default)]
pub(super) struct Steps<'a> {
    pub list: Vec<Step<'a>>,
    pub formulas: FxHashSet<u64>,
    /// The whole arrays that it adds to the misfit, each with its formula and that of the term.
    pub terms: Vec<(Value, u64, u64)>,
}

pub(super) struct Guide<'a> {
    pub tables: &'a Tables,
    /// A box round the water, from whose corner all indices count.
    pub tile: Option<Tile>,
    /// Whether it leaves out any update.
    pub is_local: bool,
    steps: Steps<'a>,
    by_key: FxHashMap<u64, Vec<usize>>,
    /// The steps that only move elements, by their result and its formula.
    views: FxHashMap<(Value, u64), usize>,
    effects: Vec<Effect>,
}

/// The same for all instructions that may match, given the formula of the `first` argument.
pub(super) fn key(inst: &Inst, tables: &Tables, first: u64) -> u64 {
    let made = &tables[inst.outs[0]];
    let how = match &inst.op {
        Op::Const(_) => hash(("const", &tables.sites[inst.site.line as usize])),
        Op::Read { input, .. } => hash(("read", input)),
        Op::Slice(_) | Op::Window { .. } => hash(("take", first)),
        op => hash((op.name(), first)),
    };
    hash((how, made.dtype, made.shape.len()))
}

impl<'a> Guide<'a> {
    fn new(trace: &'a Trace, rules: Rules<'a>, missed: &[Value]) -> Self {
        let Forms { tables, grid, steps, effects, .. } = Forms::of_serial(trace, rules, missed);
        let (steps, is_local) = (steps.unwrap_or_default(), !missed.is_empty());
        let (mut by_key, mut views) = (FxHashMap::<_, Vec<_>>::default(), FxHashMap::default());
        let (mut seen, mut distinct) = (FxHashSet::default(), FxHashMap::<_, Vec<_>>::default());
        for (nth, step @ Step { inst, args, out }) in steps.list.iter().enumerate() {
            let is_scalar = args.is_empty() && tables[inst.outs[0]].shape.is_empty();
            if is_scalar || !seen.insert((inst.outs[0], out.formula)) {
                continue;
            }
            // Nested solvers repeat a step thousands of times, and each repeat would match them all.
            let each = inst.args.iter().zip(args);
            let from = each.map(|(&x, it)| (it.formula, views.get(&(x, it.formula)).copied()));
            let alike = distinct.entry((out.formula, Vec::from_iter(from))).or_default();
            let earlier = alike.iter().copied().find(|&old| step.repeats(&steps.list[old], tables));
            if let Op::Slice(_) | Op::Window { .. } | Op::Reshape | Op::Broadcast = inst.op {
                views.insert((inst.outs[0], out.formula), earlier.unwrap_or(nth));
            }
            if earlier.is_some() {
                continue;
            }
            // Equal constants are told apart by their order.
            alike.extend((!matches!(inst.op, Op::Const(_))).then_some(nth));
            let mut first = inst.args.first().zip(args.first());
            by_key
                .entry(key(inst, tables, first.map_or(0, |x| x.1.formula)))
                .or_default()
                .push(nth);
            while let Some(&view) = first.and_then(|(&x, form)| views.get(&(x, form.formula))) {
                let view: &Step = &steps.list[view];
                first = Some((&view.inst.args[0], &view.args[0]));
                by_key.entry(key(inst, tables, view.args[0].formula)).or_default().push(nth);
            }
        }
        Self { tables, tile: grid.map(Grid::tile), is_local, steps, by_key, views, effects }
    }

    pub fn has(&self, formula: u64) -> bool {
        self.steps.formulas.contains(&formula)
    }

    pub fn steps(&self, key: u64) -> impl Iterator<Item = &Step<'a>> {
        self.by_key.get(&key).into_iter().flatten().map(|&nth| &self.steps.list[nth])
    }

    pub fn terms(&self) -> &[(Value, u64, u64)] {
        &self.steps.terms
    }

    pub fn view(&self, value: Value, form: Form) -> Option<&Step<'a>> {
        Some(&self.steps.list[*self.views.get(&(value, form.formula))?])
    }
}

pub(super) struct Serial<'a> {
    trace: &'a Trace,
    rules: Rules<'a>,
    whole: Guide<'a>,
    /// The updates of a part of what has a field's shape, with the rows and the columns.
    boxes: Vec<(Value, [Span; 2])>,
    /// By the updates that they leave out.
    locals: Mutex<FxHashMap<Vec<Value>, Arc<OnceLock<Guide<'a>>>>>,
}

impl<'a> Serial<'a> {
    pub fn new(trace: &'a Trace, rules: Rules<'a>) -> Self {
        let (RankProgram { tables, main }, recorder) =
            (&trace.program.ranks[0], &trace.recorders[0]);
        let (mut boxes, grid) = (Vec::new(), Grid::first_of(recorder));
        let is_exchange = |value: Value| {
            let has = |origin: &Origin| matches!(origin, Origin::Exchange { made, .. } if made.contains(&value.0));
            recorder.origins.values().any(|(_, origin)| has(origin))
        };
        main.visit(&mut |inst| {
            if let (Op::Update { region, .. }, Some(grid)) = (&inst.op, grid)
                && let Some(&spans) = region.last_chunk::<2>()
                && let Some(plane) = tables[inst.outs[0]].shape.last_chunk::<2>()
                && [grid.tile_shape(), grid.padded_shape()].contains(plane)
                && spans.map(|span| span.len) != *plane
                && !is_exchange(inst.outs[0])
            {
                boxes.push((inst.outs[0], spans));
            }
        });
        Self { trace, rules, whole: Guide::new(trace, rules, &[]), boxes, locals: Mutex::default() }
    }

    pub fn effects(&self) -> &[Effect] {
        &self.whole.effects
    }

    /// Those of one of a job's ranks.
    pub fn effects_of(
        &self,
        job: &Trace,
        nth: usize,
        grid: Option<&Grid>,
        rules: Rules,
    ) -> Vec<Effect> {
        let follow = |guide| Forms::of_rank(job, nth, grid, rules, guide).effects;
        let missed = grid.map(|grid| self.missed(&job.program.ranks[nth], grid));
        let Some(missed) = missed.filter(|missed| !missed.is_empty()) else {
            return follow(grid.map(|_| &self.whole));
        };
        let cell = crate::trace::lock(&self.locals).entry(missed.clone()).or_default().clone();
        let local = cell.get_or_init(|| Guide::new(self.trace, self.rules, &missed));
        let mut effects = follow(Some(local));
        self.generalize(&mut effects, local);
        effects
    }

    fn missed(&self, RankProgram { tables, main }: &RankProgram, grid: &Grid) -> Vec<Value> {
        // A rank may hold all of an array that has the grid's shape, and then updates all of it.
        let mut replicated = FxHashSet::default();
        main.visit(&mut |inst| {
            replicated.extend(matches!(inst.op, Op::Update { .. }).then(|| &tables[inst.outs[0]]));
        });
        let (Tile { y, x }, Some(all)) = (grid.tile(), &self.whole.tile) else { return Vec::new() };
        let is_missed = |&&(value, [rows, columns]): &&(Value, [Span; 2])| {
            let ty = &self.whole.tables[value];
            let pads = ty.shape[ty.shape.len() - 1] - all.x.len();
            let misses = |span: Span, own: &Range<usize>, first: usize| {
                let mut cells = (0..span.len).map(|i| first + Pick::Span(span).index(i));
                !cells.any(|cell| (own.start..own.end + pads).contains(&cell))
            };
            !replicated.contains(ty)
                && (misses(rows, &y, all.y.start) || misses(columns, &x, all.x.start))
        };
        self.boxes.iter().filter(is_missed).map(|&(value, _)| value).collect()
    }

    /// Gives each effect the full formula of one that looks the same from the tile. Where several do,
    /// it takes them in turn.
    fn generalize(&self, effects: &mut [Effect], local: &Guide) {
        let mut alike = FxHashMap::<(Kind, u64), (usize, Vec<_>)>::default();
        assert_eq!(local.effects.len(), self.effects().len());
        for (seen, full) in local.effects.iter().zip(self.effects()) {
            if let Some((formula, seen_share)) = seen.part {
                alike
                    .entry((seen.kind.clone(), formula))
                    .or_default()
                    .1
                    .push((seen_share.is_none(), full.part));
            }
        }
        let mut full = |Effect { kind, part, .. }: &Effect| {
            let (formula, share) = (*part)?;
            let (turn, parts) = alike.get_mut(&(kind.clone(), formula))?;
            let (was_whole, full) = parts[std::mem::replace(turn, *turn + 1) % parts.len()];
            let (formula, whole) = full?;
            (was_whole == whole.is_none()).then_some((formula, share))
        };
        effects.iter_mut().for_each(|effect| effect.part = full(effect));
    }
}
