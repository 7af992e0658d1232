//! Merging workers' shares into a job's result, a parcel at a time.
//!
//! Floats are added in rank order, so partial sums cannot be made on the way: their bits would
//! depend on which ranks share a machine. Instead a share is cut into parcels, whose ids put them in
//! that order wherever they come from. Whoever merges them holds only the result and a few parcels.

use crate::comparison::{Comparison, Tally, norm};
use crate::rank::{Contribution, Entry};
use crate::{Error, ModelFailure, Outcome, Plan, Share, Tensor};
use ebbtide_ir::{ExactSum, Rank, Run, add_selected, write_selected};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A parcel is closed when it has so many numbers. One row is never cut.
const PARCEL_ELEMENTS: usize = 1 << 20;

/// Parcels are merged in the order of their ids. The number counts those of one rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ParcelId {
    /// They are added in rank order, onto +0.
    Gradients(Rank, u32),
    /// The lowest rank writes last, and so wins.
    Outputs(Reverse<Rank>, u32),
}

/// Some of the rows that one rank wrote.
#[derive(Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub id: ParcelId,
    entries: Vec<Entry>,
}

/// All of a share but its parcels.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShareIndex {
    share: Share,
    parcels: Vec<ParcelId>,
    /// Those that its ranks wrote of each output.
    rows: BTreeMap<Arc<str>, BTreeSet<u64>>,
}

impl Share {
    pub fn into_parcels(mut self) -> (ShareIndex, Vec<Parcel>) {
        let (mut parcels, mut rows) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for Contribution { rank, targets, entries, .. } in &mut self.contributions {
            let (gradients, outputs): (Vec<_>, Vec<_>) =
                entries.drain(..).partition(|entry| targets[entry.target].is_gradient);
            for entry in &outputs {
                rows.entry(targets[entry.target].name.clone()).or_default().extend(entry.row);
            }
            parcels.extend(pack(gradients, |number| ParcelId::Gradients(*rank, number)));
            parcels.extend(pack(outputs, |number| ParcelId::Outputs(Reverse(*rank), number)));
        }
        let ids = parcels.iter().map(|parcel| parcel.id).collect();
        (ShareIndex { share: self, parcels: ids, rows }, parcels)
    }
}

fn pack(entries: Vec<Entry>, id: impl Fn(u32) -> ParcelId) -> Vec<Parcel> {
    let (mut parcels, mut elements) = (Vec::<Parcel>::new(), PARCEL_ELEMENTS);
    for entry in entries {
        if elements >= PARCEL_ELEMENTS {
            parcels.push(Parcel { id: id(parcels.len() as u32), entries: Vec::new() });
            elements = 0;
        }
        elements += entry.elements.len();
        parcels.last_mut().expect("one is open").entries.push(entry);
    }
    parcels
}

pub struct Merger {
    outcome: Outcome,
    comparison: Option<Comparison>,
    /// By rank, without their entries.
    ranks: Vec<Contribution>,
    /// Those of each output, in order.
    rows: BTreeMap<Arc<str>, Vec<u64>>,
    /// The shape of a row of each output.
    shapes: BTreeMap<Arc<str>, Vec<usize>>,
    due: BTreeSet<ParcelId>,
}

impl Merger {
    /// Takes every worker's index, in any order. A model's failure comes out here.
    pub fn new(plan: &Plan, indices: Vec<ShareIndex>) -> Result<Self, Error> {
        let shares = || indices.iter().map(|index| &index.share);
        if let Some(failure) = shares().find_map(|share| share.failure.clone()) {
            let mut symptoms = shares().flat_map(|share| &share.symptoms);
            let origins = shares().flat_map(|share| &share.origins);
            let symptom = symptoms.find(|symptom| symptom.failure == failure);
            return Err(Error::Model(match symptom {
                Some(symptom) if plan.block.is_some() => symptom.on_block(),
                Some(symptom) => symptom.explain(origins),
                None => failure,
            }));
        }
        let (mut outcome, mut ranks, mut due) = (Outcome::default(), Vec::new(), BTreeSet::new());
        let mut written = BTreeMap::<_, BTreeSet<_>>::new();
        for ShareIndex { share, parcels, rows } in indices {
            outcome.statistics.include(&share.statistics);
            ranks.extend(share.contributions);
            due.extend(parcels);
            rows.into_iter().for_each(|(name, rows)| written.entry(name).or_default().extend(rows));
        }
        ranks.sort_by_key(|contribution| contribution.rank);
        if !ranks.iter().map(|contribution| contribution.rank.0).eq(0..plan.pieces()) {
            return Err(Error::Machine("the workers' shares do not hold every rank once".into()));
        }

        let (mut misfit, mut reference) = (ExactSum::default(), Tally::default());
        for contribution in &ranks {
            misfit.merge(&contribution.misfit);
            reference.merge(&contribution.reference);
            outcome.kinks += contribution.kinks;
            for (site, idleness) in &contribution.loops {
                outcome.loops.entry(site.clone()).or_default().merge(*idleness);
            }
        }
        outcome.misfit = misfit.round();
        outcome.statistics.steps = outcome.statistics.steps.saturating_sub(reference.steps);
        if !outcome.misfit.is_finite() {
            return Err(overflow("the misfit"));
        }

        let mut bytes = 0u64;
        let mut filled = |shape: Vec<usize>, x: f64| {
            let more = shape.iter().fold(8, |n, &len| u64::saturating_mul(n, len as u64));
            bytes = bytes.saturating_add(more);
            plan.result.check_result(bytes)?;
            Ok::<_, Error>(Tensor { elements: vec![x; shape.iter().product()], shape })
        };
        for name in &plan.wrt {
            outcome.gradients.insert(name.clone(), filled(plan.inputs[name].shape.to_vec(), 0.0)?);
        }
        let comparison = plan.compared.clone().map(|plan| {
            let runs = plan.runs.iter().filter(|(run, _)| *run != Run::Serial);
            let zeros = runs.flat_map(|(run, _)| {
                outcome.gradients.iter().map(|(name, zeros)| (run.alias(name), zeros.clone()))
            });
            let gradients = zeros.collect();
            Comparison { plan, tally: reference, gradients, parts: BTreeMap::new() }
        });
        let (mut rows, mut shapes) = (BTreeMap::new(), BTreeMap::new());
        for (name, output) in &plan.outputs {
            let own = Vec::from_iter(written.remove(name).unwrap_or_default());
            let shape = output.has_rows.then_some(own.len()).into_iter();
            let shape = shape.chain(output.shape.iter().copied()).collect();
            outcome.outputs.insert(name.clone(), filled(shape, f64::NAN)?);
            rows.insert(name.clone(), own);
            shapes.insert(name.clone(), output.shape.to_vec());
        }
        Ok(Self { outcome, comparison, ranks, rows, shapes, due })
    }

    pub fn is_complete(&self) -> bool {
        self.due.is_empty()
    }

    /// Refuses any parcel but the next.
    pub fn add(&mut self, Parcel { id, entries }: Parcel) -> Result<(), Error> {
        if self.due.pop_first() != Some(id) {
            return Err(Error::Machine("a part of the result came out of turn".into()));
        }
        let (ParcelId::Gradients(rank, _) | ParcelId::Outputs(Reverse(rank), _)) = id;
        for Entry { target, row, elements: part, .. } in entries {
            let target = &self.ranks[rank.0 as usize].targets[target];
            let (name, picks) = (&target.name, &target.selection);
            if target.is_gradient {
                let gradient = match &mut self.comparison {
                    Some(comparison) if comparison.plan.aliases.run(name).is_some() => {
                        comparison.gradients.get_mut(name)
                    }
                    comparison => {
                        if let Some(Comparison { parts, .. }) = comparison {
                            *parts.entry(name.clone()).or_default() += norm(part.iter().copied());
                        }
                        self.outcome.gradients.get_mut(name)
                    }
                };
                let Some(Tensor { shape, elements }) = gradient else { continue };
                let shape = &shape[usize::from(row.is_some())..];
                let start = row.unwrap_or(0) as usize * shape.iter().product::<usize>();
                add_selected(&mut elements[start..], shape, picks, &part);
            } else if let Some(Tensor { elements, .. }) = self.outcome.outputs.get_mut(name) {
                let (shape, rows) = (&self.shapes[name], &self.rows[name]);
                let place = rows.partition_point(|&other| Some(other) < row);
                let start = place * shape.iter().product::<usize>();
                write_selected(&mut elements[start..], shape, picks, &part);
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Outcome, Error> {
        assert!(self.is_complete(), "a part of the result is missing");
        for (name, gradient) in &self.outcome.gradients {
            if !gradient.elements.iter().all(|x| x.is_finite()) {
                return Err(overflow(&format!("the gradient for `{name}`")));
            }
        }
        if let Some(comparison) = &self.comparison {
            comparison.conclude(&mut self.outcome)?;
        }
        for (name, array) in std::mem::take(&mut self.outcome.gradients) {
            match ebbtide_ir::adjoint_output(&name) {
                Some(field) => self.outcome.outputs.insert(field.into(), array),
                None => self.outcome.gradients.insert(name, array),
            };
        }
        let outputs = self.outcome.outputs.values_mut().flat_map(|output| &mut output.elements);
        outputs.filter(|x| x.is_nan()).for_each(|x| *x = f64::NAN);
        Ok(self.outcome)
    }
}

/// Merges every worker's share, in any order.
pub fn merge(plan: &Plan, shares: Vec<Share>) -> Result<Outcome, Error> {
    let (indices, parcels): (Vec<_>, Vec<_>) = shares.into_iter().map(Share::into_parcels).unzip();
    let mut parcels = Vec::from_iter(parcels.into_iter().flatten());
    parcels.sort_by_key(|parcel| parcel.id);
    let mut merger = Merger::new(plan, indices)?;
    parcels.into_iter().try_for_each(|parcel| merger.add(parcel))?;
    merger.finish()
}

fn overflow(what: &str) -> Error {
    let message = format!("{what} is not finite: its terms are, but their sum overflows");
    ModelFailure { message, rank: Rank(0), step: None, site: None }.into()
}
