//! Adds up the contributions to each cotangent, with as few whole-array operations as it can.
//!
//! A cotangent is a list of terms until something reads it. No terms is a zero that costs nothing.

use super::Reverser;
use super::faint::Lane;
use ebbtide_ir::elementwise::{Scaled, Writer};
use ebbtide_ir::{Binary, Inst, Op, Reduction, Unary, Value};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;

/// An addition to a few cells, made in place by an `Update` or a `Scatter`.
pub struct Patch {
    pub op: Op,
    pub indices: Option<Value>,
    pub part: Scaled,
}

#[derive(Default)]
struct Terms {
    /// Each has the target's shape, or one that the target was broadcast to.
    dense: Vec<Scaled>,
    patches: Vec<Patch>,
}

#[derive(Default)]
pub struct Cotangents {
    terms: FxHashMap<Value, Terms>,
    /// The targets that have gained dense terms since the last `settle`.
    unsettled: Vec<Value>,
    /// The lane of `terms`, and the terms of the others.
    pub lane: Lane,
    aside: [FxHashMap<Value, Terms>; Lane::ALL.len()],
    /// Values that could not carry a faint cotangent, each with that, until they are marked.
    pub lost: Vec<(Value, Value)>,
    /// The sum of the [alarms](super::alarms) of each shape, until they are checked.
    pub alarms: Vec<Value>,
}

impl Cotangents {
    /// Ends a block. A cotangent that nothing has taken would be missing from the gradient.
    pub fn finish(self) {
        let lost = Vec::from_iter(
            self.terms
                .keys()
                .chain(self.aside.iter().flat_map(|x| x.keys()))
                .chain(self.lost.iter().map(|(x, _)| x)),
        );
        assert!(lost.is_empty(), "the cotangents of {lost:?} were lost");
        assert!(self.alarms.is_empty(), "some alarms were not checked");
    }

    /// Gives the lane that it has left.
    pub fn enter(&mut self, lane: Lane) -> Lane {
        for lane in [self.lane, lane] {
            std::mem::swap(&mut self.terms, &mut self.aside[lane as usize]);
        }
        std::mem::replace(&mut self.lane, lane)
    }
}

impl Reverser<'_> {
    pub fn add(&mut self, target: Value, term: Scaled) {
        if self.activity.value(target) && term.by != 0.0 {
            self.cotangents.terms.entry(target).or_default().dense.push(term);
            self.cotangents.unsettled.push(target);
        }
    }

    pub fn patch(&mut self, target: Value, patch: Patch) {
        if self.activity.value(target) {
            self.cotangents.terms.entry(target).or_default().patches.push(patch);
        }
    }

    pub fn has_cotangent(&self, target: Value) -> bool {
        self.cotangents.terms.contains_key(&target)
    }

    /// Whether a cotangent is zero but for a few cells.
    pub fn is_sparse(&self, target: Value) -> bool {
        self.cotangents.terms.get(&target).is_some_and(|terms| terms.dense.is_empty())
    }

    /// Adds a multiple of one cotangent to another, term by term. Returns false if it cannot.
    pub fn hand_on(&mut self, from: Value, to: Value, factor: f64) -> bool {
        let Entry::Occupied(terms) = self.cotangents.terms.entry(from) else { return true };
        if !terms.get().patches.is_empty() {
            return false;
        }
        for term in terms.remove().dense {
            let term = self.times_number(term, factor);
            self.add(to, term);
        }
        true
    }

    /// Removes a cotangent and adds it up. `None` is zero.
    pub fn take(&mut self, target: Value) -> Option<Scaled> {
        let Terms { dense, patches } = self.cotangents.terms.remove(&target)?;
        let total = self.total(target, dense);
        if patches.is_empty() {
            return total;
        }
        let mut base = match total {
            Some(total) => self.signed(total),
            None => self.or_zeros(None, target).into(),
        };
        for Patch { op, indices, part } in patches {
            let part = self.plain(Scaled { by: part.by * base.by, ..part });
            base.value = self.e.apply(op, &[&[base.value], indices.as_slice(), &[part]].concat());
        }
        Some(base)
    }

    pub fn take_plain(&mut self, target: Value) -> Option<Value> {
        self.take(target).map(|cotangent| self.plain(cotangent))
    }

    pub fn take_or_zeros(&mut self, target: Value) -> Value {
        let cotangent = self.take(target);
        self.or_zeros(cotangent, target)
    }

    pub fn or_zeros(&mut self, cotangent: Option<Scaled>, target: Value) -> Value {
        match cotangent {
            Some(cotangent) => self.plain(cotangent),
            None => self.e.full(self.e.floats(target), 0.0),
        }
    }

    /// Adds up all dense terms now. A kernel ends at a message or a branch, and would otherwise
    /// have to store each of them. For the same reason, a shifted field hands its terms on to the
    /// field, if `is_local` says that the shift belongs to this block.
    pub fn settle(&mut self, is_local: impl Fn(Value) -> bool) {
        let mut position = 0;
        while let Some(&target) = self.cotangents.unsettled.get(position) {
            position += 1;
            if let Some(&inst @ Inst { op: Op::Window { .. }, args, .. }) =
                self.definitions.get(&target)
                && is_local(target)
                && self.e.tables[target].elements() <= self.e.tables[args[0]].elements()
            {
                self.rule(inst, Default::default());
            }
        }
        for target in std::mem::take(&mut self.cotangents.unsettled) {
            let Some(mut terms) = self.cotangents.terms.remove(&target) else { continue };
            terms.dense = Vec::from_iter(self.total(target, terms.dense));
            self.cotangents.terms.insert(target, terms);
        }
    }

    /// Multiplies the factor out.
    pub fn plain(&mut self, Scaled { value, by }: Scaled) -> Value {
        match by {
            1.0 => value,
            -1.0 => self.e.unary(Unary::Neg, value),
            _ => self.e.with_number(Binary::Mul, value, by),
        }
    }

    /// Multiplies out all of the factor but its sign.
    pub fn signed(&mut self, term: Scaled) -> Scaled {
        let value = self.plain(Scaled { by: term.by.abs(), ..term });
        Scaled { value, by: term.by.signum() }
    }

    /// `term * number`.
    pub fn times_number(&mut self, term: Scaled, number: f64) -> Scaled {
        // Factors are gathered only while their product is far from overflow and underflow.
        let by = term.by * number;
        if number == 0.0 || (1e-100..1e100).contains(&by.abs()) {
            return Scaled { by, ..term };
        }
        let value = self.plain(term);
        self.e.with_number(Binary::Scale, value, number).into()
    }

    /// `term * factor`, where zero times anything is zero. The factor broadcasts to the term.
    pub fn times(&mut self, term: Scaled, factor: Value) -> Scaled {
        if let Some(number) = self.e.literal(factor) {
            return self.times_number(term, number);
        }
        let (ty, factor_ty) = (&self.e.tables[term.value], &self.e.tables[factor]);
        if self.e.literal(term.value) == Some(1.0) && ty == factor_ty {
            return term.on(factor);
        }
        term.on(self.e.binary(Binary::Scale, term.value, factor))
    }

    /// Terms of one shape are added before they are reduced to the target's.
    fn total(&mut self, target: Value, mut terms: Vec<Scaled>) -> Option<Scaled> {
        let shape = self.e.shape(target);
        terms.sort_by_cached_key(|term| self.e.shape(term.value));
        let mut narrow = Vec::new();
        let mut rest = &terms[..];
        while let Some(first) = rest.first() {
            let wide = self.e.shape(first.value);
            let alike = rest.iter().take_while(|term| self.e.shape(term.value) == wide);
            let group;
            (group, rest) = rest.split_at(alike.count());
            if wide == shape {
                narrow.extend(group);
            } else if let Some(sum) = self.sum(group.to_vec()) {
                narrow.push(sum.on(self.e.unbroadcast(Reduction::Sum, sum.value, &shape)));
            }
        }
        self.sum(narrow)
    }

    /// Terms with the same factor, up to its sign, are added before they are multiplied by it.
    fn sum(&mut self, mut terms: Vec<Scaled>) -> Option<Scaled> {
        terms.sort_by_key(|term| term.value);
        terms.dedup_by(|later, earlier| {
            let same = later.value == earlier.value;
            earlier.by += if same { later.by } else { 0.0 };
            same
        });
        terms.retain(|term| term.by != 0.0);
        terms.sort_by(|a, b| a.by.abs().total_cmp(&b.by.abs()));
        let groups = terms.chunk_by(|a, b| a.by.abs() == b.by.abs());
        let sums: Vec<_> = groups.filter_map(|group| self.add_alike(group)).collect();
        if sums.len() <= 1 {
            return sums.first().copied();
        }
        let signed: Vec<_> = sums.into_iter().map(|sum| self.signed(sum)).collect();
        self.add_alike(&signed)
    }

    /// Adds terms whose factors differ only in sign. The result is negative only if all are.
    fn add_alike(&mut self, terms: &[Scaled]) -> Option<Scaled> {
        terms.iter().copied().reduce(|a, b| {
            let (a, b) = if a.by < b.by { (b, a) } else { (a, b) };
            let f = if a.by == b.by { Binary::Add } else { Binary::Sub };
            a.on(self.e.binary(f, a.value, b.value))
        })
    }
}
