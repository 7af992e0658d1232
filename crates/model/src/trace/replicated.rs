//! Leaves to one rank what all the ranks of a communicator do alike.
//!
//! If each of them adds the very same term to the misfit, such as a global sum or a prior, the
//! misfit would grow with the rank count. The term is kept on the lowest rank only. A record that
//! a lower rank always overwrites is dropped too, which only saves work.

use super::origin::{Basis, Extent, Fingerprint, Hints, Origin, Origins, hash};
use crate::Error;
use ebbtide_ir::*;
use rayon::prelude::*;
use std::collections::{BTreeSet, HashMap, HashSet};

/// A hash of what is done and when, and how many times the rank has done the same before.
type Key = (u64, usize);

/// How many additions and scalings of one misfit term are looked through.
const MOST_PARTS: usize = 1024;
const MOST_DIVISORS: usize = 8;

/// `groups` holds the ranks of each communicator, in ascending order.
pub(super) fn count_once(
    ranks: &mut [RankProgram],
    hints: &[Hints],
    groups: &BTreeSet<Vec<usize>>,
) -> Result<(), Error> {
    let mut parts = 0;
    for rank in &*ranks {
        rank.main.visit(&mut |inst| {
            if matches!(inst.op, Op::TimeLoop { .. } | Op::Repeat { .. }) {
                parts = parts.max(inst.outs.len());
            }
        });
    }
    let survey = |(rank, hints): (&mut RankProgram, _)| {
        let origins = Origins::new(rank, hints, parts + 2).into_values_and_occasions();
        let deeds = Pruner::run(rank, &origins, &HashSet::new());
        (origins, deeds)
    };
    let (origins, deeds): (Vec<_>, Vec<_>) = ranks.par_iter_mut().zip(hints).map(survey).unzip();

    let mut doers = HashMap::<Key, Vec<usize>>::new();
    for (rank, deeds) in deeds.iter().enumerate() {
        deeds.iter().for_each(|deed| doers.entry(deed.key).or_default().push(rank));
    }
    let covered = |doers: &Vec<usize>| {
        let is_covered = |group: &&Vec<usize>| group.iter().all(|r| doers.binary_search(r).is_ok());
        groups.iter().filter(is_covered).collect::<Vec<_>>()
    };
    let alike: HashMap<_, _> = doers.iter().map(|(key, doers)| (key, covered(doers))).collect();

    let prune =
        |(rank, ((program, origins), deeds)): (usize, ((&mut RankProgram, _), &Vec<Deed>))| {
            let mut copies = HashSet::new();
            for Deed { key, term, divisors, site } in deeds {
                let site = &program.tables.sites[site.0 as usize];
                let copied = || alike[key].iter().filter(|g| g[1..].binary_search(&rank).is_ok());
                let is_copy = match term {
                    None => doers[key][0] != rank,
                    Some(_) if copied().next().is_none() => false,
                    Some(Fingerprint { extent: Extent::Shared, .. }) => true,
                    Some(Fingerprint { extent: Extent::Tile, basis: Basis::Inputs, .. }) => false,
                    Some(_) => return Some(ambiguous(site)),
                };
                let is_shared_out = |group: &&&Vec<usize>| divisors.contains(&(group.len() as f64));
                if let Some(group) = copied().find(is_shared_out).filter(|_| is_copy) {
                    return Some(shared_out(site, group.len()));
                }
                copies.extend(is_copy.then_some(*key));
            }
            Pruner::run(program, origins, &copies);
            None
        };
    let each = ranks.par_iter_mut().zip(&origins).zip(&deeds).enumerate();
    each.filter_map(prune).find_first(|_| true).map_or(Ok(()), Err)
}

fn ambiguous(site: &str) -> Error {
    Error::Job(format!(
        "{site}: every rank adds the same array to the misfit, and it could be one shared array or \
         each rank's own. If it is shared, add it on one rank only. If not, add `comm.sum` of it"
    ))
}

/// MPI codes divide a global term by the rank count, so that it adds up to itself again.
fn shared_out(site: &str, ranks: usize) -> Error {
    Error::Job(format!(
        "{site}: all {ranks} ranks add the same term to the misfit, divided by {ranks}. Such a term \
         counts once, so leave the division out if it was to share the term among the ranks. If \
         you do mean to divide, add the term on one rank only"
    ))
}

/// A record, or a term of the misfit, that other ranks might have too.
struct Deed {
    key: Key,
    term: Option<Fingerprint>,
    divisors: Vec<f64>,
    site: Site,
}

/// Lists a rank's deeds, and takes out those that are `copies`.
struct Pruner<'a> {
    tables: &'a mut Tables,
    values: &'a [Origin],
    occasions: std::slice::Iter<'a, Origin>,
    copies: &'a HashSet<Key>,
    /// The instructions that a misfit term can be taken apart at.
    linear: HashMap<Value, Inst>,
    numbers: HashMap<Value, f64>,
    /// The numbers that a value has been divided by, in its last scalings and sums.
    divisors: HashMap<Value, Vec<f64>>,
    repeats: HashMap<u64, usize>,
    deeds: Vec<Deed>,
    site: Site,
    parts_left: usize,
}

impl<'a> Pruner<'a> {
    fn run(
        RankProgram { tables, main }: &'a mut RankProgram,
        (values, occasions): &'a (Vec<Origin>, Vec<Origin>),
        copies: &'a HashSet<Key>,
    ) -> Vec<Deed> {
        let (linear, numbers, divisors, repeats, deeds, site, parts_left) = Default::default();
        let occasions = occasions.iter();
        let mut pruner = Self {
            tables,
            values,
            occasions,
            copies,
            linear,
            numbers,
            divisors,
            repeats,
            deeds,
            site,
            parts_left,
        };
        pruner.block(main);
        pruner.deeds
    }

    fn block(&mut self, block: &mut Block) {
        for mut inst in std::mem::take(&mut block.insts) {
            inst.op.blocks_mut().for_each(|nested| self.block(nested));
            if matches!(inst.op, Op::AddMisfit | Op::Record { .. })
                && let Some(&Some(occasion)) = self.occasions.next()
            {
                (self.site, self.parts_left) = (inst.site, MOST_PARTS);
                let rest = match inst.op {
                    Op::AddMisfit => self.strip(inst.args[0], occasion.hash, &mut block.insts),
                    _ => (!self.is_copy(None, Vec::new(), occasion.hash)).then_some(inst.args[0]),
                };
                let Some(rest) = rest else { continue };
                inst.args[0] = rest;
            } else if self.is_linear(&inst) {
                self.linear.insert(inst.outs[0], inst.clone());
            }
            self.note_divisors(&inst);
            block.insts.push(inst);
        }
    }

    /// A half counts only as a whole number divided by, since so many misfits have one.
    fn note_divisors(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let number = |position: usize| self.numbers.get(&args[position]).copied();
        let (term, divisor) = match op {
            Op::Const(numbers) if numbers.len() == 1 => {
                self.numbers.insert(outs[0], numbers[0]);
                return;
            }
            Op::Reshape | Op::Reduce { kind: Reduction::Sum, .. } => (args[0], None),
            Op::Binary(Binary::Div) if let Some(by) = number(1) => {
                (args[0], (by != 2.0 || self.tables[args[1]].dtype == DType::Int).then_some(by))
            }
            Op::Binary(Binary::Mul) if let Some(by) = number(0).or(number(1)) => {
                let whole = by.recip().round();
                let term = args[usize::from(number(0).is_some())];
                (term, (whole != 2.0 && whole.recip() == by).then_some(whole))
            }
            _ => return,
        };
        let earlier = self.divisors.get(&term).into_iter().flatten().copied();
        let divisors: Vec<_> = divisor.into_iter().chain(earlier).take(MOST_DIVISORS).collect();
        if !divisors.is_empty() {
            self.divisors.insert(outs[0], divisors);
        }
    }

    fn is_copy(
        &mut self,
        term: Option<Fingerprint>,
        divisors: Vec<f64>,
        circumstances: u64,
    ) -> bool {
        let deed = hash((term.map(|term| term.hash), circumstances));
        let key = (deed, *self.repeats.entry(deed).and_modify(|n| *n += 1).or_insert(0));
        self.deeds.push(Deed { key, term, divisors, site: self.site });
        self.copies.contains(&key)
    }

    fn constant(&self, value: Value) -> Option<u64> {
        let origin = self.values[value.0 as usize]?;
        (origin.basis == Basis::Constants).then_some(origin.hash)
    }

    /// Sums of scalars, and scalars times constants, as in `0.5 * (own + prior)`.
    fn is_linear(&self, inst: &Inst) -> bool {
        let linear = match inst.op {
            Op::Unary(Unary::Neg) | Op::Binary(Binary::Add | Binary::Sub) => true,
            Op::Binary(Binary::Mul) => inst.args.iter().any(|&arg| self.constant(arg).is_some()),
            Op::Binary(Binary::Div) => self.constant(inst.args[1]).is_some(),
            _ => false,
        };
        linear && self.tables[inst.outs[0]] == Type::scalar(DType::Float)
    }

    /// What is left of a term without its copied parts, if anything. `weight` is a hash of the
    /// term's occasion and of its factor in the misfit. New instructions go to `insts`.
    fn strip(&mut self, term: Value, weight: u64, insts: &mut Vec<Inst>) -> Option<Value> {
        let origin = self.values[term.0 as usize];
        if self.constant(term).is_some() {
            return Some(term);
        }
        let divisors = self.divisors.get(&term).cloned().unwrap_or_default();
        let is_copy = origin.is_some() && self.is_copy(origin, divisors, weight);
        let Some(mut inst) = self.linear.get(&term).filter(|_| self.parts_left > 0).cloned() else {
            return (!is_copy).then_some(term);
        };
        self.parts_left -= 1;
        let factors: Vec<_> = inst.args.iter().filter_map(|&arg| self.constant(arg)).collect();
        let mut parts = Vec::new();
        for (position, &arg) in inst.args.iter().enumerate().rev() {
            let weight = match (&inst.op, position) {
                (Op::Binary(Binary::Add), _) | (Op::Binary(Binary::Sub), 0) => weight,
                (Op::Binary(Binary::Sub) | Op::Unary(_), _) => !weight,
                (op, _) => hash((weight, op.name(), &factors)),
            };
            parts.insert(0, self.strip(arg, weight, insts));
        }
        (inst.op, inst.args) = match (inst.op, &parts[..]) {
            _ if is_copy => return None,
            _ if parts.iter().zip(&inst.args).all(|(new, old)| *new == Some(*old)) => {
                return Some(term);
            }
            (Op::Binary(Binary::Add), &[None, rest]) => return rest,
            (Op::Binary(Binary::Add | Binary::Sub), &[rest, None]) => return rest,
            (Op::Binary(Binary::Sub), &[None, rest]) => (Op::Unary(Unary::Neg), vec![rest?]),
            (op, _) => (op, parts.iter().copied().collect::<Option<_>>()?),
        };
        let types = output_types(&inst.op, &inst.args, None, self.tables).expect("scalars");
        let rest = self.tables.new_value(types[0].clone());
        insts.push(Inst { outs: vec![rest], ..inst });
        Some(rest)
    }
}
