//! One rank's terms of the misfit, each taken apart into a weighted sum.

use super::origin::{Basis, Fingerprint, Hints, Origin, Origins, leaf};
use super::prune::Edit;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How a value is made.
#[derive(Clone, Default)]
pub(super) enum Source<'a> {
    Inst(&'a Inst),
    /// It is one of these values, as a loop or a branch passes them on.
    OneOf(&'a Inst, Vec<Value>),
    #[default]
    Opaque,
}

pub(super) struct Term {
    pub site: Site,
    pub occasion: Origin,
    /// What is not a sum or a multiple of anything else, with its weight and how often it occurs.
    pub leaves: Vec<(Value, f64, usize)>,
    /// The sums and multiples, last first.
    sums: Vec<Value>,
}

/// All that a rank adds of one value on one occasion.
pub(super) struct Part {
    /// Of the value and its occasion. Plain numbers are all multiples of one value.
    pub origin: Fingerprint,
    pub value: Value,
    pub weight: f64,
    pub times: usize,
    /// Whether it is the very result of a collective.
    pub is_total: bool,
    pub site: Site,
}

impl Part {
    /// Its form and, to twelve digits, its weight.
    pub fn kind(&self) -> (u64, u64) {
        (self.origin.form, self.weight.to_bits().wrapping_add(1 << 11) >> 12)
    }
}

pub(super) struct Survey<'a> {
    tables: &'a Tables,
    origins: Vec<Origin>,
    pub sources: Vec<Source<'a>>,
    pub terms: Vec<Term>,
    pub parts: Vec<Part>,
    /// The terms and records in the program's order, with their occasions.
    deeds: Vec<(&'a Inst, Origin)>,
}

impl<'a> Survey<'a> {
    pub fn new(program: &'a Program, rank: usize, hints: &Hints, turns: usize) -> Self {
        let (origins, occasions) =
            Origins::new(program, rank, hints, turns).into_values_and_occasions();
        let RankProgram { tables, main } = &program.ranks[rank];
        let (mut sources, mut deeds) = (vec![Source::Opaque; origins.len()], Vec::new());
        main.visit(&mut |inst| {
            note_sources(inst, &mut sources);
            deeds.extend(matches!(inst.op, Op::AddMisfit | Op::Record { .. }).then_some(inst));
        });
        for value in hints.own.iter().chain(hints.replicated.keys()) {
            sources[value.0 as usize] = Source::Opaque;
        }
        let deeds = deeds.into_iter().zip(occasions).collect();
        let mut survey = Self { tables, origins, sources, terms: vec![], parts: vec![], deeds };
        let terms = survey.deeds.iter().filter(|(inst, _)| matches!(inst.op, Op::AddMisfit));
        survey.terms = terms.map(|&(inst, occasion)| survey.take_apart(inst, occasion)).collect();
        survey.parts = survey.gather_parts(hints);
        survey
    }

    pub fn origin(&self, value: Value) -> Origin {
        self.origins[value.0 as usize]
    }

    pub fn shape(&self, value: Value) -> &'a Arc<[usize]> {
        &self.tables[value].shape
    }

    pub fn is_whole(&self, value: Value) -> bool {
        self.tables[value].dtype != DType::Float
    }

    pub fn line(&self, site: Site) -> &'a Arc<str> {
        &self.tables.sites[site.line as usize]
    }

    /// Of all the rank's values and occasions, each once.
    pub fn hashes(&self) -> FxHashSet<u64> {
        let occasions = self.terms.iter().map(|term| &term.occasion);
        self.origins.iter().chain(occasions).flatten().map(|origin| origin.hash).collect()
    }

    /// How many parts there are of each kind.
    pub fn tally(&self) -> FxHashMap<(u64, u64), usize> {
        let mut tally = FxHashMap::default();
        self.parts.iter().for_each(|part| *tally.entry(part.kind()).or_default() += 1);
        tally
    }

    /// The hashes of when and where the rank records.
    pub fn records(&self) -> impl Iterator<Item = u64> {
        let records = self.deeds.iter().filter(|(inst, _)| !matches!(inst.op, Op::AddMisfit));
        records.filter_map(|(_, occasion)| Some((*occasion)?.hash))
    }

    /// What becomes of each term and record, in the program's order, without the `copies`.
    pub fn edits(&self, copies: &FxHashSet<u64>) -> Vec<Edit> {
        let is_copy = |origin: Origin| origin.is_some_and(|origin| copies.contains(&origin.hash));
        let mut terms = self.terms.iter();
        let edit = |&(inst, occasion): &(&Inst, Origin)| {
            if !matches!(inst.op, Op::AddMisfit) {
                return Edit {
                    without: Vec::from_iter(is_copy(occasion).then(|| inst.args[0])),
                    sums: vec![],
                };
            }
            let term = terms.next().expect("one for each instruction");
            let leaves = term.leaves.iter().map(|&(value, ..)| value);
            let without = Vec::from_iter(leaves.filter(|&x| is_copy(self.part_of(x, occasion))));
            let sums = term.sums.iter().rev().filter(|_| !without.is_empty());
            let sums = sums.filter_map(|&sum| self.inst(sum));
            let sums =
                sums.map(|sum| (sum.clone(), self.summands(sum).map(|x| x.is_some()))).collect();
            Edit { without, sums }
        };
        self.deeds.iter().map(edit).collect()
    }

    pub fn inst(&self, value: Value) -> Option<&'a Inst> {
        match self.sources[value.0 as usize] {
            Source::Inst(inst) => Some(inst),
            _ => None,
        }
    }

    fn number(&self, value: Value) -> Option<f64> {
        match &self.inst(value)?.op {
            Op::Const(numbers) if self.shape(value).is_empty() => Some(numbers[0]),
            _ => None,
        }
    }

    /// The weight of each argument in a scalar sum or multiple, as in `0.5 * (own + prior)`.
    fn summands(&self, inst: &Inst) -> [Option<f64>; 2] {
        let number = |position: usize| self.number(inst.args[position]);
        match inst.op {
            _ if self.tables[inst.outs[0]] != Type::scalar(DType::Float) => [None, None],
            Op::Unary(Unary::Neg) => [Some(-1.0), None],
            Op::Binary(Binary::Add) => [Some(1.0), Some(1.0)],
            Op::Binary(Binary::Sub) => [Some(1.0), Some(-1.0)],
            Op::Binary(Binary::Mul) if number(0).is_some() => [None, number(0)],
            Op::Binary(Binary::Mul) => [number(1), None],
            Op::Binary(Binary::Div) => [number(1).map(f64::recip), None],
            _ => [None, None],
        }
    }

    fn take_apart(&self, add: &Inst, occasion: Origin) -> Term {
        let mut term = Term { site: add.site, occasion, leaves: Vec::new(), sums: Vec::new() };
        // A value is numbered after its arguments, so its weight is whole when its turn comes.
        let mut open = BTreeMap::from([(add.args[0], (1.0, 1usize))]);
        while let Some((value, (weight, times))) = open.pop_last() {
            let sum = self.inst(value).map(|inst| (inst, self.summands(inst)));
            let Some((sum, factors)) = sum.filter(|(_, factors)| *factors != [None, None]) else {
                term.leaves.push((value, weight * self.number(value).unwrap_or(1.0), times));
                continue;
            };
            term.sums.push(value);
            for (&arg, factor) in sum.args.iter().zip(factors) {
                let Some(factor) = factor else { continue };
                let (total, count) = open.entry(arg).or_default();
                (*total, *count) = (*total + weight * factor, times.saturating_add(*count));
            }
        }
        term
    }

    fn part_of(&self, value: Value, occasion: Origin) -> Origin {
        let (origin, occasion) = (self.origin(value)?, occasion?);
        let one = self.number(value).map(|_| leaf("one", Basis::Constants));
        let part = one.unwrap_or(origin).and(occasion);
        (!origin.is_zero && !occasion.is_zero).then_some(part)
    }

    fn gather_parts(&self, hints: &Hints) -> Vec<Part> {
        let (mut parts, mut places) = (Vec::new(), FxHashMap::default());
        for &Term { site, occasion, ref leaves, .. } in &self.terms {
            for &(value, weight, times) in leaves {
                let Some(origin) = self.part_of(value, occasion) else { continue };
                let place = *places.entry(origin.hash).or_insert_with(|| {
                    let is_total = hints.replicated.contains_key(&value);
                    parts.push(Part { origin, value, weight: 0.0, times: 0, is_total, site });
                    parts.len() - 1
                });
                parts[place].weight += weight;
                parts[place].times = times.saturating_add(parts[place].times);
            }
        }
        parts.retain(|part| part.weight != 0.0);
        parts
    }
}

fn note_sources<'a>(inst: &'a Inst, sources: &mut [Source<'a>]) {
    let mut pass = |to: &[Value], from: &[&[Value]]| {
        for (position, to) in to.iter().enumerate() {
            let values = from.iter().map(|from| from[position]).collect();
            sources[to.0 as usize] = Source::OneOf(inst, values);
        }
    };
    match &inst.op {
        Op::When { then, otherwise } => pass(&inst.outs, &[&then.results, &otherwise.results]),
        Op::TimeLoop { body, steps, .. } => {
            pass(&body.params, &[&inst.args, &body.results[1..]]);
            pass(&inst.outs, &[if *steps == 0 { &inst.args } else { &body.results[1..] }]);
        }
        Op::Repeat { body, .. } => {
            pass(&body.params[1..], &[&inst.args[1..], &body.results[1..]]);
            pass(&inst.outs, &[&body.results[1..]]);
        }
        Op::Custom { forward, .. } => {
            pass(&forward.params, &[&inst.args]);
            pass(&inst.outs, &[&forward.results]);
        }
        op if op.communicates() => {}
        _ => inst.outs.iter().for_each(|out| sources[out.0 as usize] = Source::Inst(inst)),
    }
}
