//! Merging workers' shares into a job's result.

use crate::origin::{Origin, Symptom};
use crate::planning::results::check_result;
use crate::rank::Contribution;
use crate::{Error, ModelFailure, Plan, Tensor, WorkerProfile};
use ebbtide_ir::{ExactSum, Rank, add_selected, write_selected};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What one worker's ranks produced, or that the model failed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Share {
    pub(crate) contributions: Vec<Contribution>,
    pub(crate) failure: Option<ModelFailure>,
    pub(crate) symptoms: Vec<Symptom>,
    pub(crate) origins: Vec<Origin>,
    pub(crate) statistics: Statistics,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub misfit: f64,
    pub gradients: BTreeMap<Arc<str>, Tensor>,
    /// The recorded outputs.
    pub outputs: BTreeMap<Arc<str>, Tensor>,
    /// The points at which a derivative was a convention.
    pub kinks: u64,
    pub statistics: Statistics,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub forward_s: f64,
    pub reverse_s: f64,
    /// The time that all the ranks have run for, together.
    pub busy_s: f64,
    /// The steps of time loops in the first pass.
    pub steps: u64,
    pub recomputed_steps: u64,
    /// Those of them that the last epoch repeated from kept payloads, with no network.
    pub offline_steps: u64,
    /// The most that any rank held, as measured.
    pub peak_rank_bytes: u64,
    /// Of those that were asked for a profile.
    pub workers: Vec<WorkerProfile>,
}

impl Statistics {
    /// Adds another worker's.
    pub(crate) fn include(&mut self, other: &Self) {
        self.forward_s = self.forward_s.max(other.forward_s);
        self.reverse_s = self.reverse_s.max(other.reverse_s);
        self.busy_s += other.busy_s;
        self.steps = self.steps.max(other.steps);
        self.recomputed_steps = self.recomputed_steps.max(other.recomputed_steps);
        self.offline_steps = self.offline_steps.max(other.offline_steps);
        self.peak_rank_bytes = self.peak_rank_bytes.max(other.peak_rank_bytes);
        self.workers.extend_from_slice(&other.workers);
    }
}

impl Outcome {
    /// BLAKE3 of the misfit and the gradients' values, in name order, in hexadecimal.
    pub fn checksum(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.misfit.to_le_bytes());
        for gradient in self.gradients.values() {
            hasher.update(bytemuck::cast_slice(&gradient.elements));
        }
        hasher.finalize().to_hex().to_string()
    }
}

/// Merges every worker's share, in any order. A model's failure comes out here.
pub fn merge(plan: &Plan, shares: Vec<Share>) -> Result<Outcome, Error> {
    if let Some(failure) = shares.iter().find_map(|share| share.failure.clone()) {
        let mut symptoms = shares.iter().flat_map(|share| &share.symptoms);
        let origins = shares.iter().flat_map(|share| &share.origins);
        let symptom = symptoms.find(|symptom| symptom.failure == failure);
        return Err(symptom.map_or(failure, |symptom| symptom.explain(origins)).into());
    }
    let mut outcome = Outcome::default();
    shares.iter().for_each(|share| outcome.statistics.include(&share.statistics));
    let mut ranks: Vec<Contribution> = shares.into_iter().flat_map(|s| s.contributions).collect();
    ranks.sort_by_key(|contribution| contribution.rank);
    if !ranks.iter().map(|contribution| contribution.rank.0).eq(0..plan.ranks) {
        return Err(Error::Machine("the workers' shares do not hold every rank once".into()));
    }

    let mut misfit = ExactSum::default();
    for contribution in &ranks {
        misfit.merge(&contribution.misfit);
        outcome.kinks += contribution.kinks;
    }
    outcome.misfit = misfit.round();
    if !outcome.misfit.is_finite() {
        return Err(overflow("the misfit"));
    }
    for name in &plan.wrt {
        outcome.gradients.insert(name.clone(), gradient(plan, name, &ranks)?);
    }
    let mut bytes = outcome.gradients.values().map(|it| 8 * it.elements.len() as u64).sum();
    for name in plan.outputs.keys() {
        outcome.outputs.insert(name.clone(), output(plan, name, &ranks, &mut bytes)?);
    }
    Ok(outcome)
}

fn overflow(what: &str) -> Error {
    let message = format!("{what} is not finite: its terms are, but their sum overflows");
    ModelFailure { message, rank: Rank(0), step: None, site: None }.into()
}

/// Adds in rank order, onto +0.
fn gradient(plan: &Plan, name: &str, ranks: &[Contribution]) -> Result<Tensor, Error> {
    let ty = &plan.inputs[name];
    let mut elements = vec![0.0; ty.elements()];
    for (entry, picks) in ranks.iter().flat_map(|rank| rank.writes(name, true)) {
        let shape = &ty.shape[usize::from(entry.row.is_some())..];
        let start = entry.row.unwrap_or(0) as usize * shape.iter().product::<usize>();
        add_selected(&mut elements[start..], shape, picks, &entry.elements);
    }
    match elements.iter().all(|x| x.is_finite()) {
        true => Ok(Tensor { shape: ty.shape.to_vec(), elements }),
        false => Err(overflow(&format!("the gradient for `{name}`"))),
    }
}

/// The lowest rank writes last, and so wins. `bytes` counts the whole result.
fn output(
    plan: &Plan,
    name: &str,
    ranks: &[Contribution],
    bytes: &mut u64,
) -> Result<Tensor, Error> {
    let output = &plan.outputs[name];
    let writes = || ranks.iter().rev().flat_map(|rank| rank.writes(name, false));
    let rows: BTreeSet<u64> = writes().filter_map(|(entry, _)| entry.row).collect();
    let rows: Vec<u64> = rows.into_iter().collect();
    let shape: Vec<usize> =
        output.has_rows.then_some(rows.len()).into_iter().chain(output.shape.to_vec()).collect();
    *bytes =
        bytes.saturating_add(shape.iter().fold(8, |n, &len| u64::saturating_mul(n, len as u64)));
    check_result(*bytes)?;
    let mut elements = vec![f64::NAN; shape.iter().product()];
    for (entry, picks) in writes() {
        let row = rows.partition_point(|&row| Some(row) < entry.row);
        let start = row * output.shape.iter().product::<usize>();
        write_selected(&mut elements[start..], &output.shape, picks, &entry.elements);
    }
    elements.iter_mut().filter(|x| x.is_nan()).for_each(|x| *x = f64::NAN);
    Ok(Tensor { shape, elements })
}
