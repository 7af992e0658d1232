//! A calibration's search, which has its node run one job after another.
//!
//! It is a function of its answers, and those are saved results, which a job's identity finds again.
//! So after a fault it retraces its steps. A quota may have taken some, so one that is asked to pause
//! has its state kept.

mod cluster;
mod model;

use super::{Calibration, Errand, Event, NodeLink, Order};
use cluster::Cluster;
use ebbtide_calibration::vector::add_up;
use ebbtide_calibration::{End, Failure, Point, Request, Search, Step};
use ebbtide_protocol::{CALIBRATION, Error, Iterate, Origin, Result, Saved, Spec, Verdict, stored};
use ebbtide_runtime::{Outcome, Tensor};
use ebbtide_store::CHUNK_BYTES;
use model::{Free, Model, Tensors};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeMap;
use std::mem::take;
use std::path::Path;
use std::sync::{Arc, mpsc};

pub(super) fn run(
    Calibration { job, spec, blobs, state, recoveries }: Calibration,
    scratch: &Path,
    link: &NodeLink,
    orders: &mpsc::Receiver<Order>,
) -> Result<()> {
    let cluster = Cluster { link, orders, scratch, blobs, is_pausing: false.into() };
    let settings = spec.search.as_ref().expect("it is a calibration").settings;
    let request = CALIBRATION.decode(&cluster.upload(settings)?);
    let request: Request = request.map_err(Error::rejected)?;
    let (free, text) = (Free::new(&request.controls), request.text.clone());
    let models = spec.cases().map(|case| Model::new(&cluster, case, &free));
    let mut models = models.collect::<Result<Vec<_>>>()?;
    let is_compared = models.iter().any(Model::is_compared);
    let (mut search, mut log) = match state.and_then(|blob| cluster.recall(blob).ok()) {
        Some(state) => state,
        None => (request.search(is_compared).map_err(Error::rejected)?, Log::default()),
    };
    let (best, values, end) = match descend(&mut search, &mut log, &mut models, &free, link) {
        Err(_) if cluster.is_pausing.get() => return cluster.keep(&(search, log)),
        ended => ended?,
    };

    let mut figures = log.figures(&end);
    let departures = search.controls().departures(&values);
    figures["departures"] = json!(Vec::from_iter(free.names().zip(departures)));
    (figures["settings"], figures["series"]) = (text.into(), json!(spec.series));
    let mut origin = log.origins[best.number].take().expect("the model ran at the best point");
    origin.notes.insert(Origin::CALIBRATION.into(), figures.to_string().into());
    let of_case = |case: Spec| Origin::new(&case, Default::default());
    let others = Vec::from_iter(spec.cases().skip(1).map(of_case));
    if !others.is_empty() {
        origin.notes.insert("other members".into(), json!(others).to_string().into());
    }
    for name in free.names() {
        origin
            .notes
            .insert(Origin::start_of(name), spec.inputs[name].checksum().to_string().into());
    }
    let outcome = Outcome {
        misfit: best.misfit,
        gradients: BTreeMap::new(),
        outputs: log.columns().chain(free.masks()).chain(models[0].fields(&values)).collect(),
        kinks: 0,
        loops: BTreeMap::new(),
        statistics: Default::default(),
        excesses: Default::default(),
        rank_check: None,
    };
    let (machines, profile, reused, unloaded) = (1, None, false, None);
    let saved = Saved { job, origin, outcome, machines, recoveries, profile, reused, unloaded };
    let bytes = stored::encode(&saved);
    bytes.chunks(CHUNK_BYTES).for_each(|piece| link.send(&Event::Elements(bytes.slice_ref(piece))));
    let verdict = Verdict::of_result(end.is_converged(), end.to_string());
    link.send(&Event::Errand(Errand::Judge(verdict)));
    link.send(&Event::Errand(Errand::Save(best.misfit, log.origins.len() as u64)));
    Ok(())
}

fn descend(
    search: &mut Search,
    log: &mut Log,
    models: &mut [Model],
    free: &Free,
    link: &NodeLink,
) -> Result<(Point, Vec<f64>, End)> {
    loop {
        let unasked = &mut models[log.sum.vectors.len()..];
        match search.advance().map_err(|Failure(why)| log.failures[&why].clone())? {
            Step::Ask { values, comparison } => {
                let answers = unasked.iter_mut().map(|model| model.gradient(&values, comparison));
                let outcome = log.add_up(answers, free)?;
                let Sum { misfits, vectors, origin, is_new, .. } = take(&mut log.sum);
                log.computed += usize::from(is_new);
                log.origins.push(origin.filter(|_| outcome.is_ok()));
                let (misfit, vector) = (add_up(&misfits), add_up(&vectors));
                search.tell(outcome.map(|()| (misfit[0], &vector[..])));
            }
            Step::Multiply { values, direction } => {
                for model in unasked {
                    match model.product(&values, &direction, &mut log.sum.outputs)? {
                        Some(product) => log.sum.add(0.0, product),
                        None => break,
                    }
                }
                let Sum { vectors, .. } = take(&mut log.sum);
                search.tell_product((vectors.len() == models.len()).then_some(&add_up(&vectors)));
                log.products += 1;
            }
            Step::Reached { point, .. } => {
                let iterate = Iterate {
                    iteration: log.history.len() as u64,
                    misfit: point.misfit,
                    prior: point.prior,
                    gradients: log.origins.len() as u64,
                };
                link.send(&Event::Errand(Errand::Note(iterate)));
                log.history.push((iterate, point.steepness));
            }
            Step::Ended { point, values, end } => return Ok((point, values, end)),
        }
    }
}

/// What the first problems have answered to the open question.
#[derive(Default, Serialize, Deserialize)]
struct Sum {
    misfits: Vec<[f64; 1]>,
    vectors: Vec<Vec<f64>>,
    origin: Option<Origin>,
    is_new: bool,
    /// Of the runs towards the next problem's product.
    outputs: Vec<Tensors>,
}

impl Sum {
    fn add(&mut self, misfit: f64, vector: Vec<f64>) {
        self.misfits.push([misfit]);
        self.vectors.push(vector);
        self.outputs.clear();
    }
}

/// What the result tells of the way to it.
#[derive(Default, Serialize, Deserialize)]
struct Log {
    sum: Sum,
    /// Each iterate with its steepness.
    history: Vec<(Iterate, f64)>,
    /// For each answer, that of its first job, unless the model failed.
    origins: Vec<Option<Origin>>,
    /// By their words, which are all that the search keeps.
    failures: BTreeMap<String, Error>,
    computed: usize,
    products: usize,
    sweeps_s: f64,
    total_s: f64,
}

impl Log {
    /// Adds the problems' misfits and gradients to the sum, until one fails.
    fn add_up(
        &mut self,
        answers: impl Iterator<Item = Result<cluster::Answer>>,
        free: &Free,
    ) -> Result<Result<(), Failure>> {
        for answer in answers {
            let answer = answer?;
            self.sum.is_new |= answer.after_s >= 0.0;
            self.total_s = self.total_s.max(answer.after_s);
            let Saved { outcome, origin, .. } = match answer.end {
                Ok(saved) => saved,
                Err(error) => {
                    self.failures.insert(error.to_string(), error.clone());
                    return Ok(Err(Failure(error.to_string())));
                }
            };
            if answer.after_s >= 0.0 {
                self.sweeps_s += outcome.statistics.forward_s + outcome.statistics.reverse_s;
            }
            self.sum.origin.get_or_insert(origin);
            self.sum.add(outcome.misfit, free.pack(&outcome.gradients)?);
        }
        Ok(Ok(()))
    }

    fn figures(&self, end: &End) -> serde_json::Value {
        json!({
            "converged": end.is_converged(),
            "reason": end.to_string(),
            "stats": {
                "gradients": self.origins.len(),
                "computed": self.computed,
                "failed": self.origins.iter().filter(|origin| origin.is_none()).count(),
                "products": self.products,
                "sweeps_s": self.sweeps_s,
                "total_s": self.total_s,
            },
        })
    }

    fn columns(&self) -> impl Iterator<Item = (Arc<str>, Tensor)> {
        let row = |&(it, norm): &(Iterate, f64)| [it.misfit, it.prior, norm, it.gradients as f64];
        let names = ["misfit", "prior", "gradient_norm", "gradients"].into_iter();
        names.enumerate().map(move |(column, name)| {
            let elements = Vec::from_iter(self.history.iter().map(|it| row(it)[column]));
            (format!("history of {name}").into(), Tensor { shape: vec![elements.len()], elements })
        })
    }
}
