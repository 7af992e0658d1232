//! A calibration's search, which has its node run one job after another.
//!
//! It saves no state. It is a function of its answers, and those are saved results, which a job's
//! identity finds again. So after an interruption it begins anew, and computes nothing twice.

mod cluster;
mod model;

use super::{Calibration, Errand, Event, NodeLink, Order};
use cluster::Cluster;
use ebbtide_calibration::{End, Failure, Request, Step};
use ebbtide_protocol::{CALIBRATION, Error, Iterate, Origin, Result, Saved, stored};
use ebbtide_runtime::{Outcome, Tensor};
use ebbtide_store::CHUNK_BYTES;
use model::{Free, Model};
use serde_json::json;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, mpsc};

pub(super) fn run(
    Calibration { job, spec, blobs, recoveries }: Calibration,
    scratch: &Path,
    link: &NodeLink,
    orders: &mpsc::Receiver<Order>,
) -> Result<()> {
    let cluster = Cluster { link, orders, scratch, blobs };
    let settings = spec.search.as_ref().expect("it is a calibration").settings;
    let request = CALIBRATION.decode(&cluster.upload(settings)?);
    let request: Request = request.map_err(Error::rejected)?;
    let (free, text) = (Free::new(&request.controls), request.text.clone());
    let models = spec.cases().map(|case| Model::new(&cluster, case, &free));
    let mut models = models.collect::<Result<Vec<_>>>()?;
    let is_compared = models.iter().any(Model::is_compared);
    let mut search = request.search(is_compared).map_err(Error::rejected)?;
    let mut log = Log::default();
    let (best, values, end) = loop {
        match search.advance().map_err(|Failure(why)| log.failures[&why].clone())? {
            Step::Ask { values, comparison } => {
                let answers = models.iter_mut().map(|model| model.gradient(&values, comparison));
                match log.add_up(answers, &free)? {
                    Ok((misfit, gradient)) => search.tell(Ok((misfit, &gradient))),
                    Err(failure) => search.tell(Err(failure)),
                }
            }
            Step::Multiply { values, direction } => {
                let products = models.iter_mut().map(|model| model.product(&values, &direction));
                let products: Option<Vec<_>> = products.collect::<Result<_>>()?;
                search
                    .tell_product(products.and_then(|all| all.into_iter().reduce(add)).as_deref());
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
            Step::Ended { point, values, end } => break (point, values, end),
        }
    };

    let mut figures = log.figures(&end);
    let departures = search.controls().departures(&values);
    figures["departures"] = json!(Vec::from_iter(free.names().zip(departures)));
    (figures["settings"], figures["series"]) = (text.into(), json!(spec.series));
    let mut origin = log.origins[best.number].take().expect("the model ran at the best point");
    origin.notes.insert(Origin::CALIBRATION.into(), figures.to_string().into());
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
        rank_check: None,
    };
    let (machines, profile, reused, unloaded) = (1, None, false, None);
    let saved = Saved { job, origin, outcome, machines, recoveries, profile, reused, unloaded };
    let bytes = stored::encode(&saved);
    bytes.chunks(CHUNK_BYTES).for_each(|piece| link.send(&Event::Elements(bytes.slice_ref(piece))));
    link.send(&Event::Errand(Errand::Save(best.misfit, log.origins.len() as u64)));
    Ok(())
}

/// What the result tells of the way to it.
#[derive(Default)]
struct Log {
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
    /// The misfit and the gradient of all the problems together.
    fn add_up(
        &mut self,
        answers: impl Iterator<Item = Result<cluster::Answer>>,
        free: &Free,
    ) -> Result<Result<(f64, Vec<f64>), Failure>> {
        let (mut sum, mut origin, mut is_new) = (Ok(None), None, false);
        for answer in answers {
            let answer = answer?;
            is_new |= answer.after_s >= 0.0;
            self.total_s = self.total_s.max(answer.after_s);
            let Saved { outcome, origin: own, .. } = match answer.end {
                Ok(saved) => saved,
                Err(error) => {
                    (sum, origin) = (Err(Failure(error.to_string())), None);
                    self.failures.insert(error.to_string(), error);
                    break;
                }
            };
            if answer.after_s >= 0.0 {
                self.sweeps_s += outcome.statistics.forward_s + outcome.statistics.reverse_s;
            }
            origin.get_or_insert(own);
            let gradient = free.pack(&outcome.gradients)?;
            sum = sum.map(|earlier| match earlier {
                Some((misfit, slopes)) => Some((misfit + outcome.misfit, add(slopes, gradient))),
                None => Some((outcome.misfit, gradient)),
            });
        }
        self.computed += usize::from(is_new);
        self.origins.push(origin);
        Ok(sum.map(|sum| sum.expect("a calibration has a problem")))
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

fn add(mut sum: Vec<f64>, term: Vec<f64>) -> Vec<f64> {
    sum.iter_mut().zip(term).for_each(|(sum, term)| *sum += term);
    sum
}
