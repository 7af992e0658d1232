//! Merging workers' shares into a job's result, a window of rows at a time.
//!
//! Floats are added in rank order, so partial sums cannot be made on the way: their bits would
//! depend on which ranks share a machine. Instead one merger asks for each window, rank by rank, and
//! passes it on when it is whole. It holds only that window and a batch of parcels.

use crate::comparison::{Comparison, Tally, norm};
use crate::rank::{Contribution, Entry};
use crate::shares::Cut;
use crate::{Ask, Error, ModelFailure, Outcome, Parcel, Plan, Share, ShareIndex, Tensor};
use ebbtide_ir::{ExactSum, Pick, Rank, Threshold, add_selected, adjoint_output, write_selected};
use roaring::RoaringTreemap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

/// A window has about so many numbers. One row is never cut.
pub(crate) const WINDOW_ELEMENTS: Threshold = Threshold(1 << 21);

/// A result with only its arrays' shapes.
pub type Outline = Outcome<Vec<usize>>;

/// One of the result's arrays, or what stands for it in a run that it is compared with.
struct Array {
    name: Arc<str>,
    is_gradient: bool,
    /// Of one row. An array that is not written by rows is one.
    row_shape: Vec<usize>,
    has_rows: bool,
    /// The shape of a gradient that a block holds in one piece. Each element then counts as a row.
    cut_from: Option<Vec<usize>>,
    /// The numbers of an output's rows, in order. A gradient's are their places.
    rows: Option<RoaringTreemap>,
    /// By rank, the elements that it may have for one row.
    loads: Vec<usize>,
}

enum Step {
    /// Begins these rows of this array.
    Open(usize, Range<usize>),
    Add(Ask),
    /// Ends those that are open: the job's, and after it the other runs'.
    Close,
}

struct Window {
    array: usize,
    places: Range<usize>,
    /// The numbers of an output's rows.
    rows: Vec<u64>,
    elements: Vec<f64>,
}

pub struct Merger {
    outline: Outline,
    comparison: Option<Comparison>,
    /// By rank, without their rows.
    ranks: Vec<Contribution>,
    arrays: Vec<Array>,
    batches: VecDeque<Vec<Step>>,
    open: Vec<Window>,
    /// Of closed windows, since fresh memory is slow to touch.
    spare: Vec<Vec<f64>>,
}

impl Merger {
    /// Takes every worker's index, in any order. A model's failure comes out here.
    pub fn new(plan: &Plan, indices: Vec<ShareIndex>, batch_bytes: usize) -> Result<Self, Error> {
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
        let (mut outcome, mut ranks) = (Outline::default(), Vec::new());
        let mut written = BTreeMap::<_, RoaringTreemap>::new();
        for ShareIndex { share, rows } in indices {
            outcome.statistics.include(&share.statistics);
            outcome.excesses.extend(&share.excesses);
            ranks.extend(share.contributions);
            rows.into_iter().for_each(|(name, rows)| *written.entry(name).or_default() |= rows);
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

        for name in &plan.wrt {
            outcome.gradients.insert(name.clone(), plan.inputs[name].shape.to_vec());
        }
        for (name, output) in &plan.outputs {
            let rows =
                output.has_rows.then(|| written.get(name).map_or(0, |rows| rows.len() as usize));
            let shape = rows.into_iter().chain(output.shape.iter().copied());
            outcome.outputs.insert(name.clone(), shape.collect());
        }
        let bytes =
            |shape: &Vec<usize>| shape.iter().fold(8, |n, &len| u64::saturating_mul(n, len as u64));
        plan.result.check_result(outcome.arrays().map(bytes).fold(0, u64::saturating_add))?;

        let comparison = plan.compared.clone().map(|plan| Comparison::new(plan, reference));
        let (arrays, batches, open, spare) = Default::default();
        let mut merger = Self { outline: outcome, comparison, ranks, arrays, batches, open, spare };
        let steps = merger.list_steps(plan, written, batch_bytes / size_of::<f64>());
        merger.batches =
            pack(steps, batch_bytes / size_of::<f64>()).map(|(batch, _)| batch).collect();
        Ok(merger)
    }

    /// In the order of [`Outcome::arrays`], each with the most elements that it fetches.
    fn list_steps(
        &mut self,
        plan: &Plan,
        mut written: BTreeMap<Arc<str>, RoaringTreemap>,
        most: usize,
    ) -> Vec<(Step, usize)> {
        let Self { outline, ranks, arrays, .. } = self;
        let mut loads = BTreeMap::new();
        let (mut added_whole, mut added_by_records) = (BTreeSet::new(), BTreeSet::new());
        // Of blocks, only the first keeps results. Each batch is a call to every machine.
        let keepers = if plan.block.is_some() { 1 } else { ranks.len() };
        for (rank, contribution) in ranks.iter().enumerate().take(keepers) {
            for target in &contribution.targets {
                let all = loads.entry((&*target.name, target.is_gradient));
                let load: usize = target.selection.iter().map(Pick::count).product();
                all.or_insert_with(|| vec![0; ranks.len()])[rank] += load + ENTRY_ELEMENTS;
                let name = plan.original(&target.name);
                if target.is_gradient && target.selection.len() == plan.inputs[name].shape.len() {
                    added_whole.insert(name);
                } else if target.is_gradient {
                    added_by_records.insert(name);
                }
            }
        }
        let gradients = outline.gradients.iter().map(|each| (each, true));
        let outputs = outline.outputs.iter().filter(|(name, _)| plan.original(name) == &***name);
        let mut all = Vec::from_iter(gradients.chain(outputs.map(|each| (each, false))));
        // An adjoint field is merged as a gradient, but has its place among the outputs.
        all.sort_by_key(|&((name, _), is_gradient)| match adjoint_output(name) {
            Some(field) => (true, field),
            None => (!is_gradient, &**name),
        });
        let mut steps = Vec::new();
        for ((name, shape), is_gradient) in all {
            let has_rows = match is_gradient {
                true => !shape.is_empty() && !added_whole.contains(&**name),
                false => plan.outputs[name].has_rows,
            };
            let others = plan.compared.iter().flat_map(|it| it.counterparts(name, is_gradient));
            let others = others.filter(|it| is_gradient || outline.outputs.get(it) == Some(shape));
            let (first, len) = (arrays.len(), shape.iter().product());
            // A comparison needs the norm of each whole write.
            let is_cut =
                (plan.block.is_some() && plan.compared.is_none() && len > WINDOW_ELEMENTS.get())
                    && (is_gradient && !has_rows && !added_by_records.contains(&**name));
            let row_shape = if is_cut { &[] } else { &shape[usize::from(has_rows)..] };
            arrays.extend([name.clone()].into_iter().chain(others).map(|name| Array {
                rows: (has_rows && !is_gradient).then(|| written.remove(&name).unwrap_or_default()),
                loads: loads.get(&(&*name, is_gradient)).cloned().unwrap_or_default(),
                row_shape: row_shape.into(),
                has_rows,
                cut_from: is_cut.then(|| shape.clone()),
                is_gradient,
                name,
            }));
            let rows = if has_rows { shape[0] } else { 1 };
            let at_once = (WINDOW_ELEMENTS.get()
                / (row_shape.iter().product::<usize>() + ENTRY_ELEMENTS))
                .max(1);
            let (rows, at_once) =
                if is_cut { (len, WINDOW_ELEMENTS.get()) } else { (rows, at_once) };
            for places in (0..rows).step_by(at_once).map(|start| start..rows.min(start + at_once)) {
                for (number, array) in arrays.iter().enumerate().skip(first) {
                    steps.push((Step::Open(number, places.clone()), 0));
                    steps.extend(array.asks(&places, most));
                }
                steps.push((Step::Close, 0));
            }
        }
        steps
    }

    /// What every worker must be asked, batch by batch.
    pub fn asks(&self) -> impl Iterator<Item = Vec<Ask>> {
        let ask = |step: &Step| if let Step::Add(ask) = step { Some(ask.clone()) } else { None };
        self.batches.iter().map(move |steps| steps.iter().filter_map(ask).collect())
    }

    pub fn is_complete(&self) -> bool {
        self.batches.is_empty()
    }

    /// Takes all the answers to the next batch, in any order. `pass_on` gets the elements of
    /// [`Outcome::arrays`], one after another. They are no result until [`Self::finish`] succeeds.
    pub fn add(
        &mut self,
        parcels: Vec<Parcel>,
        mut pass_on: impl FnMut(&[f64]),
    ) -> Result<(), Error> {
        let missing = || Error::Machine("a part of the result is missing".into());
        let mut parcels =
            BTreeMap::from_iter(parcels.into_iter().map(|it| ((it.ask, it.rank.0), it)));
        let mut number = 0;
        for step in self.batches.pop_front().ok_or_else(missing)? {
            match step {
                Step::Open(array, places) => {
                    let Array { is_gradient, row_shape, rows, .. } = &self.arrays[array];
                    let rows = rows.iter().flat_map(|all| {
                        let mut rows = all.iter();
                        rows.advance_to(self.arrays[array].row(places.start));
                        rows.take(places.len())
                    });
                    let rows = rows.collect();
                    let mut elements = self.spare.pop().unwrap_or_default();
                    let len = places.len() * row_shape.iter().product::<usize>();
                    elements.clear();
                    elements.reserve_exact(len);
                    elements.resize(len, if *is_gradient { 0.0 } else { f64::NAN });
                    self.open.push(Window { array, places, rows, elements });
                }
                Step::Add(Ask { is_gradient, ranks, cut, .. }) => {
                    for rank in in_order(ranks, is_gradient) {
                        let parcel = parcels.remove(&(number, rank)).ok_or_else(missing)?;
                        self.write(parcel, cut.as_ref());
                    }
                    number += 1;
                }
                Step::Close => {
                    self.close()?;
                    pass_on(&self.open[0].elements);
                    self.spare.extend(self.open.drain(..).map(|window| window.elements));
                }
            }
        }
        Ok(())
    }

    fn write(&mut self, Parcel { rank, entries, .. }: Parcel, cut: Option<&Cut>) {
        let is_jobs = self.open.len() == 1;
        let Window { array, places, rows, elements } = self.open.last_mut().expect("one is open");
        let Array { name, is_gradient, row_shape, .. } = &self.arrays[*array];
        for Entry { target, row, elements: part, .. } in entries {
            let (picks, row) =
                (&self.ranks[rank.0 as usize].targets[target].selection, row.unwrap_or(0));
            if let Some(cut) = cut {
                let mut rest = &part[..];
                cut.runs(picks, |start, run| {
                    let terms = rest.split_off(..run.len()).expect("it was cut alike");
                    elements[start..].iter_mut().zip(terms).for_each(|(sum, x)| *sum += x);
                });
                continue;
            }
            // A gradient that is merged whole may be added to by records too.
            let shape = &row_shape[row_shape.len() - picks.len()..];
            let place = match rows.is_empty() {
                true => row as usize - places.start,
                false => rows.partition_point(|&it| it < row),
            };
            let cells = &mut elements[place * shape.iter().product::<usize>()..];
            if !is_gradient {
                write_selected(cells, shape, picks, &part);
                continue;
            }
            add_selected(cells, shape, picks, &part);
            if let Some(Comparison { parts, .. }) = self.comparison.as_mut().filter(|_| is_jobs) {
                *parts.entry(name.clone()).or_default() += norm(part.iter().copied());
            }
        }
    }

    fn close(&mut self) -> Result<(), Error> {
        let (Window { array, elements, .. }, others) =
            self.open.split_first_mut().expect("one is open");
        let Array { name, is_gradient, .. } = &self.arrays[*array];
        if !is_gradient {
            elements.iter_mut().for_each(|x| *x = if x.is_nan() { f64::NAN } else { *x });
        } else if !elements.iter().fold(true, |all, x| all & x.is_finite()) {
            return Err(overflow(&format!("the gradient for `{name}`")));
        }
        let other = |run: usize| others.get(run).map_or(&[][..], |window| &window.elements);
        match self.comparison.as_mut().filter(|_| !others.is_empty()) {
            Some(it) if *is_gradient => it.note_gradient(name, elements, other(0), other(1)),
            Some(it) => it.note_output(name, elements, other(0), other(1)),
            None => {}
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Outline, Error> {
        assert!(self.is_complete(), "a part of the result is missing");
        if let Some(comparison) = &self.comparison {
            comparison.conclude(&mut self.outline)?;
        }
        for (name, shape) in std::mem::take(&mut self.outline.gradients) {
            match adjoint_output(&name) {
                Some(field) => self.outline.outputs.insert(field.into(), shape),
                None => self.outline.gradients.insert(name, shape),
            };
        }
        Ok(self.outline)
    }
}

/// What a row takes in memory beside its numbers, counted as numbers.
const ENTRY_ELEMENTS: usize = 16;

impl Array {
    fn row(&self, place: usize) -> u64 {
        let numbered = |all: &RoaringTreemap| all.select(place as u64).expect("it has so many");
        self.rows.as_ref().map_or(place as u64, numbered)
    }

    fn asks(&self, places: &Range<usize>, most: usize) -> impl Iterator<Item = (Step, usize)> {
        let row = |place| self.row(place);
        let rows =
            if self.has_rows { row(places.start)..=row(places.end - 1) } else { 0..=u64::MAX };
        let is_gradient = self.is_gradient;
        let ranks = in_order(0..self.loads.len() as u32, is_gradient);
        let cut = self.cut_from.clone().map(|shape| Cut { shape, cells: places.clone() });
        let load = |of_row: usize| match cut {
            Some(_) => of_row.min(places.len()),
            None => of_row * places.len(),
        };
        let loads = ranks.map(|rank| (rank, load(self.loads[rank as usize])));
        pack(Vec::from_iter(loads), most).map(move |(some, load)| {
            let ends = [some[0], some[some.len() - 1]];
            let ranks = ends[0].min(ends[1])..ends[0].max(ends[1]) + 1;
            let (name, rows, cut) = (self.name.clone(), rows.clone(), cut.clone());
            (Step::Add(Ask { name, is_gradient, rows, ranks, cut }), load)
        })
    }
}

/// Gradients are added in rank order, onto +0. Of an output the lowest rank writes last, and so wins.
fn in_order(ranks: Range<u32>, is_gradient: bool) -> impl Iterator<Item = u32> {
    ranks
        .clone()
        .map(move |rank| if is_gradient { rank } else { ranks.start + ranks.end - 1 - rank })
}

/// Cuts items into runs whose loads come to at most so much, or that have one item with a load.
fn pack<T>(
    items: impl IntoIterator<Item = (T, usize)>,
    most: usize,
) -> impl Iterator<Item = (Vec<T>, usize)> {
    let mut runs = Vec::<(Vec<T>, usize)>::new();
    for (item, load) in items {
        match runs.last_mut() {
            Some((run, all)) if *all == 0 || load == 0 || *all + load <= most => {
                run.push(item);
                *all += load;
            }
            _ => runs.push((vec![item], load)),
        }
    }
    runs.into_iter()
}

/// Merges every worker's share, in any order, and in memory.
pub fn merge(plan: &Plan, shares: Vec<Share>) -> Result<Outcome, Error> {
    let (indices, rows): (_, Vec<_>) =
        shares.into_iter().map(Share::split).collect::<Result<_, _>>()?;
    let (mut merger, mut all) = (Merger::new(plan, indices, 8 * WINDOW_ELEMENTS.0)?, Vec::new());
    for asks in Vec::from_iter(merger.asks()) {
        let parcels = rows.iter().map(|rows| rows.parcels(&asks)).collect::<Result<Vec<_>, _>>()?;
        merger.add(parcels.into_iter().flatten().collect(), |some| all.extend_from_slice(some))?;
    }
    let mut all = all.into_iter();
    let filled = |shape: Vec<usize>| Tensor {
        elements: all.by_ref().take(shape.iter().product()).collect(),
        shape,
    };
    Ok(merger.finish()?.map(filled))
}

fn overflow(what: &str) -> Error {
    let message = format!("{what} is not finite: its terms are, but their sum overflows");
    ModelFailure { message, rank: Rank(0), step: None, site: None }.into()
}
