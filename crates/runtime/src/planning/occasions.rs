//! In how many steps an instruction runs, as far as the step's number alone decides that.

use ebbtide_ir::{Array, Block, Inst, Op, Prepared, RankProgram, Tables, Type, Value};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The most steps that are tried, for all of a job's guards together. Later ones count as unknown.
const TRIED_STEPS: u64 = 1 << 26;
/// How many are tried at once, as the elements of one array.
const BATCH: usize = 4096;
/// A longer chain of arithmetic counts as unknown, which bounds the recursion.
const DEEPEST: u32 = 64;

/// The conditions under which an instruction runs in a step of its phase.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Guard {
    steps: u64,
    stride: u32,
    /// Each with the value that it must have.
    conditions: Vec<(Formula, bool)>,
    /// Whether data has a say too, in a branch, an inner loop or the end of the time loop.
    is_uncertain: bool,
}

/// A function of the step's number. Ranks that trace the same one give equal formulas.
#[derive(Clone)]
struct Formula(Arc<Term>);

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
                let mut batched = |ty: &Type| {
                    tables.new_value(Type { shape: [numbers.len()].into(), dtype: ty.dtype })
                };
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
}

struct Walk<'a, F> {
    tables: &'a Tables,
    is_wanted: F,
    formulas: FxHashMap<Value, Formula>,
    found: Vec<(usize, &'a Inst, Guard)>,
}

impl<'a, F: Fn(&Inst) -> bool> Walk<'a, F> {
    fn inst(&mut self, inst: &'a Inst, phase: usize, guard: &Guard) {
        let uncertain = || Guard { is_uncertain: true, ..guard.clone() };
        match &inst.op {
            Op::When { then, otherwise } => {
                for (block, value) in [(then, true), (otherwise, false)] {
                    let mut inner = guard.clone();
                    match self.formulas.get(&inst.args[0]) {
                        Some(formula) => inner.conditions.push((formula.clone(), value)),
                        None => inner.is_uncertain = true,
                    }
                    self.block(block, phase, &inner);
                }
            }
            Op::Repeat { body, .. } => self.block(body, phase, &uncertain()),
            Op::Custom { forward, .. } => self.block(forward, phase, guard),
            Op::Const(_) | Op::Step | Op::Unary(_) | Op::Binary(_) | Op::Select => {
                let formula = self.formula(inst);
                self.formulas.extend(formula.map(|formula| (inst.outs[0], formula)));
            }
            _ if (self.is_wanted)(inst) => self.found.push((phase, inst, guard.clone())),
            _ => {}
        }
    }

    fn block(&mut self, block: &'a Block, phase: usize, guard: &Guard) {
        block.insts.iter().for_each(|inst| self.inst(inst, phase, guard));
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
        let Some(formula) = self.formulas.get(&value).filter(|f| f.0.is_constant) else {
            return false;
        };
        formula.values(&Array::scalar(0.0), &mut Values::default()).is_some_and(|x| x[0] != 0.0)
    }
}

impl Guard {
    /// The wanted instructions, each with its phase. Stretches and time loops take turns as phases.
    pub fn of_each(
        RankProgram { main, tables }: &RankProgram,
        is_wanted: impl Fn(&Inst) -> bool,
    ) -> Vec<(usize, &Inst, Self)> {
        let mut walk = Walk { tables, is_wanted, formulas: Default::default(), found: Vec::new() };
        let once = Self { steps: 1, stride: 1, conditions: Vec::new(), is_uncertain: false };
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
        walk.found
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
    for first in (0..tried).step_by(BATCH) {
        let len = BATCH.min((tried - first) as usize);
        let mut numbers = Array::filled(len, 0.0);
        let each = numbers.make_mut().iter_mut().zip(first..);
        each.for_each(|(number, n)| *number = (n * u64::from(stride)) as f64);
        let (mut known, mut any) = (Values::default(), vec![[false; 2]; len]);
        for guard in guards {
            let mut all = vec![[!guard.is_uncertain, true]; len];
            for (formula, wanted) in &guard.conditions {
                let values = formula.values(&numbers, &mut known);
                for (i, [must, may]) in all.iter_mut().enumerate() {
                    let holds = values.as_ref().map(|values| (values[i] != 0.0) == *wanted);
                    (*must, *may) = (*must && holds == Some(true), *may && holds != Some(false));
                }
            }
            any.iter_mut()
                .zip(all)
                .for_each(|(any, all)| *any = [any[0] | all[0], any[1] | all[1]]);
        }
        for (kind, count) in counts.iter_mut().enumerate() {
            *count += any.iter().filter(|holds| holds[kind]).count() as u64;
        }
    }
    counts.map(|count| count as f64)
}
