//! One rank's terms of the misfit, each taken apart into a weighted sum.

use super::Hints;
use super::origin::{Basis, Fingerprint, Origin, Origins, leaf, moves_or_sums};
use super::prune::Edit;
use super::sources::{Source, Sources};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) struct Term {
    pub site: Site,
    pub occasion: Origin,
    /// Whether it reaches the misfit through a global sum, which must stay as it is.
    pub is_in_sum: bool,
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
    pub is_in_sum: bool,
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
    pub hints: &'a Hints,
    origins: Vec<Origin>,
    pub sources: Sources<'a>,
    pub terms: Vec<Term>,
    pub parts: Vec<Part>,
    /// The terms and records in the program's order, with their occasions.
    deeds: Vec<(&'a Inst, Origin)>,
}

impl<'a> Survey<'a> {
    pub fn new(program: &'a Program, rank: usize, hints: &'a Hints, turns: usize) -> Self {
        let (origins, occasions) =
            Origins::new(program, rank, hints, turns).into_values_and_occasions();
        let RankProgram { tables, main } = &program.ranks[rank];
        let (mut sources, mut deeds) = (Sources::new(&program.ranks[rank]), Vec::new());
        main.visit(&mut |inst| {
            deeds.extend(matches!(inst.op, Op::AddMisfit | Op::Record { .. }).then_some(inst));
        });
        for value in hints.own.iter().chain(hints.replicated.keys()) {
            sources.0[value.0 as usize] = Source::Opaque;
        }
        let deeds = deeds.into_iter().zip(occasions).collect();
        let mut survey =
            Self { tables, hints, origins, sources, terms: vec![], parts: vec![], deeds };
        let terms = survey.deeds.iter().filter(|(inst, _)| matches!(inst.op, Op::AddMisfit));
        survey.terms = terms
            .map(|&(inst, occasion)| survey.take_apart(inst.args[0], inst.site, occasion))
            .collect();
        survey
    }

    /// The sums and gathers that reach the misfit linearly, or by a root or a logarithm.
    pub fn totals(&self) -> FxHashSet<Context> {
        let leaves = self.terms.iter().flat_map(|term| &term.leaves).map(|&(value, ..)| value);
        let mut totals = FxHashSet::default();
        self.sources.walk(leaves, |value, source| {
            if let Some(&place) = self.hints.pooled.get(&value) {
                let (call, given, _) = self.hints.given[place];
                if self.feeds_back(value, given) {
                    return Vec::new();
                }
                totals.insert(call);
                return vec![given];
            }
            let Source::Inst(Inst { op, args, .. }) = source else {
                return source.inputs().to_vec();
            };
            match op {
                Op::Binary(Binary::Add | Binary::Sub | Binary::Mul) | Op::Select => args.clone(),
                Op::Update { .. } | Op::Scatter { .. } => args.clone(),
                Op::Unary(Unary::Sqrt | Unary::Log | Unary::Log1p) => args.clone(),
                op if moves_or_sums(op) || *op == Op::Binary(Binary::Div) => vec![args[0]],
                _ => Vec::new(),
            }
        });
        totals
    }

    /// Whether a sum is part of the model's dynamics, in that its result goes into its next turn.
    fn feeds_back(&self, total: Value, given: Value) -> bool {
        let mut is_reached = false;
        self.sources.walk([given], |value, source| {
            is_reached |= value == total && value != given;
            let pooled = self.hints.pooled.get(&value).map(|&place| self.hints.given[place].1);
            source.inputs().iter().copied().chain(pooled).collect()
        });
        is_reached
    }

    /// Takes what the rank gives to any rank's `totals` for terms too, and then gathers the parts.
    pub fn finish(&mut self, totals: &FxHashSet<Context>) {
        for &(call, given, site) in self.hints.given.iter().filter(|x| totals.contains(&x.0)) {
            let occasion = Fingerprint { form: 0, ..leaf(call, Basis::Constants) };
            let term = self.take_apart(given, site, Some(occasion));
            self.terms.push(Term { is_in_sum: true, ..term });
        }
        self.parts = self.gather_parts();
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
        match self.sources[value] {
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

    fn take_apart(&self, value: Value, site: Site, occasion: Origin) -> Term {
        let mut term =
            Term { site, occasion, is_in_sum: false, leaves: Vec::new(), sums: Vec::new() };
        // A value is numbered after its arguments, so its weight is whole when its turn comes.
        let mut open = BTreeMap::from([(value, (1.0, 1usize))]);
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

    fn gather_parts(&self) -> Vec<Part> {
        let (mut parts, mut places) = (Vec::new(), FxHashMap::default());
        for &Term { site, occasion, is_in_sum, ref leaves, .. } in &self.terms {
            for &(value, weight, times) in leaves {
                let Some(origin) = self.part_of(value, occasion) else { continue };
                let place = *places.entry(origin.hash).or_insert_with(|| {
                    let is_total = self.hints.replicated.contains_key(&value);
                    parts.push(Part {
                        origin,
                        value,
                        weight: 0.0,
                        times: 0,
                        is_total,
                        is_in_sum,
                        site,
                    });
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
