//! In how many steps an instruction runs, as far as the step's number alone decides that.

use ebbtide_ir::{ANY, Array, Block, Inst, Op, Prepared, RankProgram, Tables, Type, Value};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The most steps that are tried, for all of a job's guards together. Later ones count as unknown.
pub const TRIED_STEPS: u64 = 1 << 26;
/// How many are tried at once, as the elements of one array.
const BATCH: usize = 4096;
/// A longer chain of arithmetic counts as unknown, which bounds the recursion.
const DEEPEST: u32 = 64;
/// A peer that takes more conditions to select counts as unknown.
const MOST_CHOICES: usize = 8;
/// An inner loop that may take more turns counts as one that data ends.
const TRIED_TURNS: u64 = 1 << 16;

/// The conditions under which an instruction runs in a step of its phase.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Guard {
    pub steps: u64,
    pub stride: u32,
    pub conditions: Conditions,
    /// How often it runs in a step in which they hold: at least, and at most.
    pub turns: [u64; 2],
    /// Whether data has a say too, in a branch, an inner loop or the end of the time loop.
    is_uncertain: bool,
}

/// Each with the value that it must have.
pub type Conditions = Vec<(Formula, bool)>;

/// A send or a wait, in those steps in which it has one peer.
pub struct Transfer<'a> {
    pub phase: usize,
    pub inst: &'a Inst,
    pub guard: Guard,
    /// As the class has it, if it is known.
    pub peer: Option<f64>,
    /// Of a send's elements, if it is known.
    pub count: Option<f64>,
    /// Whether it is a wait for any tag.
    pub takes_any_tag: bool,
}

/// A function of the step's number. Ranks that trace the same one give equal formulas.
#[derive(Clone)]
pub struct Formula(Arc<Term>);

struct Term {
    fingerprint: [u8; 32],
    depth: u32,
    is_constant: bool,
    op: Op,
    ty: Type,
    args: Vec<Formula>,
}

impl Ord for Formula {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.fingerprint.cmp(&other.0.fingerprint)
    }
}

impl PartialOrd for Formula {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Formula {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Formula {}

/// The values of formulas in one batch of steps, by fingerprint.
type Values = FxHashMap<[u8; 32], Array>;

impl Formula {
    /// The interpreter gives it, for all the `numbers` at once.
    fn values(&self, numbers: &Array, known: &mut Values) -> Option<Array> {
        let Term { fingerprint, op, ty, args, .. } = &*self.0;
        let values = match op {
            _ if known.contains_key(fingerprint) => return known.get(fingerprint).cloned(),
            Op::Step => numbers.clone(),
            Op::Const(number) => Array::filled(numbers.len(), number[0]),
            _ => {
                let mut tables = Tables::default();
                let mut batched =
                    |ty: &Type| tables.new_value(Type::new(ty.dtype, &[numbers.len()]));
                let inst = Inst {
                    op: op.clone(),
                    args: args.iter().map(|arg| batched(&arg.0.ty)).collect(),
                    outs: vec![batched(ty)],
                    site: Default::default(),
                };
                let args = args.iter().map(|arg| arg.values(numbers, known));
                let args = args.collect::<Option<Vec<_>>>()?;
                let args: Vec<&Array> = args.iter().collect();
                Prepared::new(&inst, &tables).eval(args[0].clone(), &args).ok()?
            }
        };
        known.insert(*fingerprint, values.clone());
        Some(values)
    }

    fn constant(&self) -> Option<f64> {
        let values = || self.values(&Array::scalar(0.0), &mut Values::default());
        self.0.is_constant.then(values)?.map(|values| values[0])
    }

    /// The constants that it selects from, each with the guard under which it does.
    fn choices(&self, guard: Guard) -> Vec<(Guard, Option<f64>)> {
        match (&self.0.op, &self.0.args[..]) {
            (Op::Select, [condition, a, b]) if guard.conditions.len() < MOST_CHOICES => {
                let branch = |(formula, value): (&Self, bool)| {
                    let mut inner = guard.clone();
                    inner.conditions.push((condition.clone(), value));
                    formula.choices(inner)
                };
                [(a, true), (b, false)].into_iter().flat_map(branch).collect()
            }
            _ => vec![(guard, self.constant())],
        }
    }
}

/// Some steps in a row.
pub struct Batch {
    numbers: Array,
    known: Values,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    /// For each step, whether the conditions must hold, and whether they may.
    pub fn holds(&mut self, conditions: &[(Formula, bool)]) -> Vec<[bool; 2]> {
        let mut all = vec![[true; 2]; self.len()];
        for (formula, wanted) in conditions {
            let values = formula.values(&self.numbers, &mut self.known);
            for (i, [must, may]) in all.iter_mut().enumerate() {
                let holds = values.as_ref().map(|values| (values[i] != 0.0) == *wanted);
                (*must, *may) = (*must && holds == Some(true), *may && holds != Some(false));
            }
        }
        all
    }
}

struct Walk<'a, F> {
    tables: &'a Tables,
    is_wanted: F,
    formulas: FxHashMap<Value, Formula>,
    found: Vec<(usize, &'a Inst, Guard)>,
}

impl<'a, F: Fn(&Inst) -> bool> Walk<'a, F> {
    fn inst(&mut self, inst: &'a Inst, phase: usize, guard: &Guard) {
        match &inst.op {
            Op::When { then, otherwise } => {
                for (block, value) in [(then, true), (otherwise, false)] {
                    let mut inner = guard.clone();
                    match self.formulas.get(&inst.args[0]) {
                        Some(formula) => inner.conditions.push((formula.clone(), value)),
                        None => (inner.is_uncertain, inner.turns[0]) = (true, 0),
                    }
                    self.block(block, phase, &inner);
                }
            }
            &Op::Repeat { most, ref body, .. } => {
                let own = self.turns(inst.args[0], most, body).map_or([0, most], |n| [n; 2]);
                let turns = [0, 1].map(|i| guard.turns[i].saturating_mul(own[i]));
                self.block(body, phase, &Guard { turns, is_uncertain: true, ..guard.clone() });
            }
            Op::Custom { forward, .. } => self.block(forward, phase, guard),
            _ if (self.is_wanted)(inst) => self.found.push((phase, inst, guard.clone())),
            _ => self.learn(inst),
        }
    }

    fn block(&mut self, block: &'a Block, phase: usize, guard: &Guard) {
        block.insts.iter().for_each(|inst| self.inst(inst, phase, guard));
    }
}

impl<'a, F> Walk<'a, F> {
    fn learn(&mut self, inst: &Inst) {
        if let Op::Const(_) | Op::Step | Op::Unary(_) | Op::Binary(_) | Op::Select = inst.op {
            let formula = self.formula(inst);
            self.formulas.extend(formula.map(|formula| (inst.outs[0], formula)));
        }
    }

    fn formula(&self, inst: &Inst) -> Option<Formula> {
        let ty = Some(&self.tables[inst.outs[0]]).filter(|ty| ty.elements() == 1)?;
        let args = inst.args.iter().map(|arg| self.formulas.get(arg).cloned());
        let args = args.collect::<Option<Vec<_>>>()?;
        let depth = 1 + args.iter().map(|arg| arg.0.depth).max().unwrap_or(0);
        let prints: Vec<_> = args.iter().map(|arg| arg.0.fingerprint).collect();
        let text = postcard::to_stdvec(&(&inst.op, ty.dtype, prints)).ok()?;
        let (fingerprint, op, ty) = (blake3::hash(&text).into(), inst.op.clone(), ty.clone());
        let is_constant = op != Op::Step && args.iter().all(|arg| arg.0.is_constant);
        let term = Term { fingerprint, depth, is_constant, op, ty, args };
        (depth <= DEEPEST).then(|| Formula(term.into()))
    }

    fn is_always_true(&self, value: Value) -> bool {
        self.constant(value).is_some_and(|x| x != 0.0)
    }

    fn constant(&self, value: Value) -> Option<f64> {
        self.formulas.get(&value)?.constant()
    }

    /// Those of an inner loop whose test reads nothing but its index.
    fn turns(&self, begins: Value, most: u64, body: &'a Block) -> Option<u64> {
        if !self.is_always_true(begins) || most > TRIED_TURNS {
            return None;
        }
        let outer = body.captures().into_iter().filter(|&value| self.constant(value).is_some());
        let formulas = outer.map(|value| (value, self.formulas[&value].clone())).collect();
        let mut inner = Walk { tables: self.tables, is_wanted: (), formulas, found: Vec::new() };
        // The index stands in for the step's number, which is then unknown.
        let (op, outs) = (Op::Step, vec![body.params[0]]);
        inner.learn(&Inst { op, args: Vec::new(), outs, site: Default::default() });
        body.insts.iter().filter(|inst| inst.op != Op::Step).for_each(|inst| inner.learn(inst));
        let ends = [(inner.formulas.get(&body.results[0])?.clone(), false)];
        let mut each = Guard::batches(most, 1).flat_map(|mut batch| batch.holds(&ends));
        each.position(|[must, _]| must).map(|last| last as u64 + 1)
    }
}

impl Guard {
    /// The wanted instructions, each with its phase. Stretches and time loops take turns as phases.
    pub fn of_each(
        rank: &RankProgram,
        is_wanted: impl Fn(&Inst) -> bool,
    ) -> Vec<(usize, &Inst, Self)> {
        Self::walk(rank, is_wanted).found
    }

    pub fn of_transfers(rank: &RankProgram) -> Vec<Transfer<'_>> {
        let is_wanted =
            |inst: &Inst| matches!(inst.op, Op::Send(_) | Op::Post { .. } | Op::Wait(_));
        let (walk, mut transfers) = (Self::walk(rank, is_wanted), Vec::new());
        let mut posts = FxHashMap::<_, &Inst>::default();
        for &(phase, inst, ref guard) in &walk.found {
            // A wait in a later phase would read the source's formula at other steps.
            let post = posts.get(&(phase, inst.args[0])).copied();
            let (peer, count, tag) = match inst.op {
                Op::Send(_) => (Some(inst.args[1]), walk.constant(inst.args[3]), None),
                Op::Wait(_) => (post.map(|it| it.args[0]), None, post.map(|it| it.args[1])),
                _ => {
                    posts.insert((phase, inst.outs[0]), inst);
                    continue;
                }
            };
            let takes_any_tag = tag.and_then(|tag| walk.constant(tag)) == Some(ANY as f64);
            let choices = match peer.and_then(|peer| walk.formulas.get(&peer)) {
                Some(formula) => formula.choices(guard.clone()),
                None => vec![(guard.clone(), None)],
            };
            let transfer =
                |(guard, peer)| Transfer { phase, inst, guard, peer, count, takes_any_tag };
            transfers.extend(choices.into_iter().map(transfer));
        }
        transfers
    }

    /// The first `steps` of a loop.
    pub fn batches(steps: u64, stride: u64) -> impl Iterator<Item = Batch> {
        (0..steps).step_by(BATCH).map(move |first| {
            let mut numbers = Array::filled(BATCH.min((steps - first) as usize), 0.0);
            let each = numbers.make_mut().iter_mut().zip(first..);
            each.for_each(|(number, n)| *number = (n * stride) as f64);
            Batch { numbers, known: Values::default() }
        })
    }

    fn walk<F: Fn(&Inst) -> bool>(
        RankProgram { main, tables }: &RankProgram,
        is_wanted: F,
    ) -> Walk<'_, F> {
        let mut walk = Walk { tables, is_wanted, formulas: Default::default(), found: Vec::new() };
        let (conditions, turns) = (Vec::new(), [1; 2]);
        let once = Self { steps: 1, stride: 1, conditions, turns, is_uncertain: false };
        let mut phase = 0;
        for inst in &main.insts {
            let &Op::TimeLoop { steps, stride, ref body } = &inst.op else {
                walk.inst(inst, phase, &once);
                continue;
            };
            let before = walk.found.len();
            walk.block(body, phase + 1, &Self { steps, stride, ..once.clone() });
            let may_stop = !walk.is_always_true(body.results[0]);
            walk.found[before..].iter_mut().for_each(|(.., guard)| guard.is_uncertain |= may_stop);
            phase += 2;
        }
        walk
    }
}

/// For some sets of guards, each of one phase: in how many steps any of a set holds.
pub struct Occasions<'a>(BTreeMap<&'a BTreeSet<Guard>, [f64; 2]>);

impl<'a> Occasions<'a> {
    pub fn count(sets: impl Iterator<Item = &'a BTreeSet<Guard>>) -> Self {
        let sets: BTreeSet<_> = sets.collect();
        let guards = sets.iter().flat_map(|set| set.iter());
        let tried = TRIED_STEPS / guards.filter(|g| !g.conditions.is_empty()).count().max(1) as u64;
        Self(sets.into_par_iter().map(|set| (set, count(set, tried))).collect())
    }

    /// At least, and at most.
    pub fn of(&self, guards: &BTreeSet<Guard>) -> [f64; 2] {
        self.0[guards]
    }
}

fn count(guards: &BTreeSet<Guard>, tried: u64) -> [f64; 2] {
    let Some(&Guard { steps, stride, .. }) = guards.first() else { return [0.0; 2] };
    let is_bare = |guard: &&Guard| guard.conditions.is_empty();
    if guards.iter().filter(is_bare).any(|guard| !guard.is_uncertain) {
        return [steps as f64; 2];
    } else if guards.iter().all(|guard| is_bare(&guard)) {
        return [0.0, steps as f64];
    }
    let tried = tried.min(steps);
    let mut counts = [0, steps - tried];
    for mut batch in Guard::batches(tried, stride.into()) {
        let mut any = vec![[false; 2]; batch.len()];
        for guard in guards {
            for (any, [must, may]) in any.iter_mut().zip(batch.holds(&guard.conditions)) {
                *any = [any[0] | (must && !guard.is_uncertain), any[1] | may];
            }
        }
        for (kind, count) in counts.iter_mut().enumerate() {
            *count += any.iter().filter(|holds| holds[kind]).count() as u64;
        }
    }
    counts.map(|count| count as f64)
}
