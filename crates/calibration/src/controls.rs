//! From the search's variables to an input's values: scaling, smoothing, bounds and the prior.

use crate::Smoother;
use crate::contact::Room;
use crate::survey::{ABSURD, FEW};
use crate::variance::{Heed, Probing};
use crate::vector::{GRAIN, Vector, blend, dot, each, most, norm, update};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// As a part of the scale: a value that is no further from a bound is on it, but for rounding.
const ROUNDING: f64 = 1e-9;
/// The same for a smoothed value, as a part of its input's greatest change.
pub(crate) const TOUCHING: f64 = 1e-5;

/// What a user says of one input. `free` and `wet` cover the whole field, in row-major order, and
/// the vectors cover its free cells.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Settings {
    pub name: String,
    pub shape: Vec<usize>,
    pub free: Vec<bool>,
    pub wet: Vec<bool>,
    pub start: Vector,
    pub lower: Option<Vector>,
    pub upper: Option<Vector>,
    pub scale: Option<Vector>,
    pub prior_mean: Option<Vector>,
    pub prior_sigma: Option<Vector>,
    /// In cells: one length, or one for each axis.
    pub smoothing: Vec<f64>,
    /// The axes whose ends are neighbours.
    #[serde(default)]
    pub periodic: Vec<usize>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Invalid {
    #[error("`{0}` has no cell that is both finite and inside the mask")]
    NoCells(String),
    #[error("`{0}` has a `prior_mean`, so it needs a `prior_sigma`")]
    MeanAlone(String),
    #[error(
        "the `smoothing` of `{name}` is {given:?}, but must be a length of 0 to a million cells, \
         or one for each of its {axes} axes"
    )]
    Smoothing { name: String, given: Vec<f64>, axes: usize },
    #[error("{rule}, but `{cell}` has {found}")]
    Cell { rule: &'static str, cell: String, found: String },
}

impl Settings {
    fn require(
        &self,
        rule: &'static str,
        shown: &[&[f64]],
        holds: impl Fn(usize) -> bool,
    ) -> Result<(), Invalid> {
        let mut places = (0..self.free.len()).filter(|&at| self.free[at]).enumerate();
        let Some((first, at)) = places.find(|&(i, _)| !holds(i)) else { return Ok(()) };
        let Self { name, shape, .. } = self;
        let index = each(shape.len(), |k| at / shape[k + 1..].iter().product::<usize>() % shape[k]);
        let cell = if index.is_empty() { name.clone() } else { format!("{name}{index:?}") };
        let found = each(shown.len(), |k| format!("{:?}", shown[k][first]).to_lowercase());
        Err(Invalid::Cell { rule, cell, found: found.join(" and ") })
    }

    /// The lower bounds, the start and the upper bounds.
    fn bounded(&self) -> Result<[Vector; 3], Invalid> {
        let count = self.start.len();
        let lower = self.lower.clone().unwrap_or_else(|| vec![f64::NEG_INFINITY; count]);
        let upper = self.upper.clone().unwrap_or_else(|| vec![f64::INFINITY; count]);
        let rule = "the `bounds` must be (lower, upper)";
        self.require(rule, &[&lower, &upper], |i| lower[i] <= upper[i])?;
        // In a file of single precision, a start on a bound may have been rounded past it.
        let start = each(count, |i| {
            let (given, nearest) = (self.start[i], self.start[i].clamp(lower[i], upper[i]));
            let is_on = f64::from(nearest as f32) == given || f64::from(given as f32) == nearest;
            if is_on { nearest } else { given }
        });
        let rule = "the start must lie within the `bounds`";
        self.require(rule, &[&start], |i| (lower[i]..=upper[i]).contains(&start[i]))?;
        Ok([lower, start, upper])
    }

    fn check_sizes(&self) -> Result<(), Invalid> {
        for (rule, cells, least) in [
            ("`prior_sigma` must be positive", &self.prior_sigma, 0.0),
            ("`prior_mean` must be finite", &self.prior_mean, f64::NEG_INFINITY),
            ("`scale` must be positive", &self.scale, 0.0),
        ] {
            if let Some(cells) = cells {
                self.require(rule, &[cells], |i| cells[i] > least && cells[i].is_finite())?;
            }
        }
        match (&self.prior_mean, &self.prior_sigma) {
            (Some(_), None) => Err(Invalid::MeanAlone(self.name.clone())),
            _ => Ok(()),
        }
    }

    fn lengths(&self) -> Result<Vector, Invalid> {
        let (given, axes) = (&self.smoothing, self.shape.len());
        if ![1, axes].contains(&given.len()) || !given.iter().all(|x| (0.0..=1e6).contains(x)) {
            return Err(Invalid::Smoothing { name: self.name.clone(), given: given.clone(), axes });
        }
        Ok(each(axes, |axis| given[axis % given.len()]))
    }
}

/// The free cells of one input. The model sees `mean + sigma * gain * smooth(noise)`, within the
/// bounds, and the prior makes that noise white. For variables `z`, it is `first + z * scale / sigma`.
///
/// With no prior, the start and the scale stand for its mean and its sigma.
#[derive(Clone, Serialize, Deserialize)]
pub struct Control {
    pub start: Vector,
    pub lower: Vector,
    pub upper: Vector,
    pub scale: Vector,
    pub mean: Vector,
    pub sigma: Option<Vector>,
    pub smoother: Smoother,
    /// Smoothing averages variables away. With this gain, those of size 1 still make a change of
    /// size `scale`, and a cell's prior still has the standard deviation `sigma`.
    pub gain: Vector,
    /// The noise, and the values, where `z` is zero.
    first: Vector,
    origin: Vector,
    /// The smoothed start, if that is not the origin. Only rough and huge noise would give it exactly,
    /// since that would have to undo every detail of the gain.
    opening: Option<Vector>,
    /// The scale in sigmas, if that differs between cells that are smoothed together.
    in_sigmas: Option<Vector>,
}

/// How far an input's free cells have gone from their start.
#[derive(Serialize)]
pub struct Departure {
    /// The first cell's start.
    pub first: f64,
    pub rms: f64,
    pub on_bounds: usize,
}

/// Those that have been worked out, by their field's shape, free cells, wet cells, lengths and periodic
/// axes.
type Gains = Vec<((Vec<usize>, Vec<bool>, Vec<bool>, Vector, Vec<usize>), Vector)>;

impl Control {
    pub fn new(settings: Settings) -> Result<Self, Invalid> {
        Self::beside(settings, &mut Gains::new(), &mut || Ok(()))
    }

    fn beside<E: From<Invalid>>(
        settings: Settings,
        gains: &mut Gains,
        heed: Heed<E>,
    ) -> Result<Self, E> {
        let count = settings.start.len();
        if count == 0 {
            return Err(Invalid::NoCells(settings.name).into());
        }
        let [lower, start, upper] = settings.bounded()?;
        settings.check_sizes()?;
        let (lengths, Settings { shape, free, wet, periodic, .. }) =
            (settings.lengths()?, &settings);
        let smoother = Smoother::new(shape, free, wet, &lengths, periodic);
        let mut gain = vec![1.0; count];
        if !smoother.is_identity() {
            let map = (shape.clone(), free.clone(), wet.clone(), lengths.clone(), periodic.clone());
            if let Some((_, known)) = gains.iter().find(|(other, _)| *other == map) {
                gain.clone_from(known);
            } else {
                let variance =
                    Probing::spaced(shape, free, &lengths, periodic).smoothed(&smoother, heed)?;
                gain = each(count, |i| 1.0 / variance[i].sqrt());
                gains.push((map, gain.clone()));
            }
        }
        // A short list holds coefficients, maybe of unlike sizes. A field's cells are all of one kind.
        let is_list = count <= FEW && shape.iter().filter(|&&len| len > 1).count() <= 1;
        let Settings { scale, prior_mean, prior_sigma: sigma, .. } = settings;
        let mut mean = prior_mean.unwrap_or_else(|| start.clone());
        let scale = scale.or_else(|| sigma.clone()).unwrap_or_else(|| {
            let rms = norm(&start) / (count as f64).sqrt();
            each(count, |i| {
                let size = if is_list && start[i] != 0.0 { start[i].abs() } else { rms };
                let typical =
                    if size > 0.0 { size } else { f64::INFINITY }.min(upper[i] - lower[i]);
                if typical > 0.0 && typical.is_finite() { typical / 10.0 } else { 1.0 }
            })
        });
        let away = |i: usize| sigma.as_ref().map_or(0.0, |sigma| (start[i] - mean[i]) / sigma[i]);
        let (mut first, mut origin, mut in_sigmas) = (each(count, away), start.clone(), None);
        let mut opening = None;
        if let Some(sigma) = sigma.as_ref().filter(|_| !smoother.is_identity()) {
            let varies = |cells: &Vector| cells.iter().any(|&x| x != cells[0]);
            in_sigmas = Some(each(count, |i| scale[i] / sigma[i])).filter(varies);
            // No smooth change takes one cell far to its bound and spares its neighbours. So the mean
            // is cut there, and the rest presses on the bound, as it does with no smoothing.
            let cut = each(count, |i| mean[i].clamp(lower[i], upper[i]));
            let excess = each(count, |i| (cut[i] - mean[i]) / sigma[i]);
            // What all cells have in common is no detail, and stays in the mean.
            let common = excess.iter().fold(excess[0], |a, &b| a.max(b.min(0.0)).min(b.max(0.0)));
            let rest = each(count, |i| excess[i] - common);
            mean = each(count, |i| cut[i] - common * sigma[i]);
            let away = |i: usize| (start[i] - mean[i]) / sigma[i];
            (first, origin) =
                (smoother.transposed(each(count, |i| rest[i] / gain[i])), mean.clone());
            // A departure of many small sigmas would be smoothed into one of many large ones.
            if start != mean && !varies(sigma) {
                let wanted = smoother.apply(each(count, away));
                let noise = each(count, |i| away(i) / gain[i]);
                let found = smoother.apply(noise.clone());
                let found = each(count, |i| gain[i] * found[i]);
                // The model may fail further from the mean than its start is.
                let part = (most(&wanted) / most(&found)).min(1.0);
                first = blend(first, &[part], &[noise]);
                origin = each(count, |i| mean[i] + sigma[i] * part * found[i]);
                opening = Some(each(count, |i| mean[i] + sigma[i] * wanted[i]));
            }
        }
        Ok(Self {
            start,
            lower,
            upper,
            scale,
            mean,
            sigma,
            smoother,
            gain,
            first,
            origin,
            opening,
            in_sigmas,
        })
    }

    /// What `z` adds to the values, in units of the scale, if they had no bounds.
    pub fn change(&self, z: &[f64]) -> Vector {
        let mut change = vec![0.0; z.len()];
        self.change_into(z, &mut change);
        change
    }

    fn change_into(&self, z: &[f64], change: &mut [f64]) {
        update(change, |i, _| z[i] * self.weight(i));
        self.smoother.apply_to(change);
        update(change, |i, x| self.gain[i] * x / self.weight(i));
    }

    /// The gradient for `z`, from one for the values, if they had no bounds.
    pub fn pull_back(&self, slopes: &[f64]) -> Vector {
        let mut pull = vec![0.0; slopes.len()];
        self.transposed_into(&each(slopes.len(), |i| self.scale[i] * slopes[i]), &mut pull);
        pull
    }

    /// Of [`Self::change`].
    fn transposed_into(&self, slopes: &[f64], pull: &mut [f64]) {
        update(pull, |i, _| self.gain[i] * slopes[i] / self.weight(i));
        self.smoother.apply_transposed_to(pull);
        if let Some(weights) = &self.in_sigmas {
            update(pull, |i, x| x * weights[i]);
        }
    }

    /// Whether its smoothing only slows the search for fine detail, and is no part of the cost.
    pub(crate) fn hides_detail(&self) -> bool {
        !self.smoother.is_identity() && self.sigma.is_none()
    }

    /// Whether it has bounds that are no bounds of single variables.
    fn may_touch(&self) -> bool {
        !self.smoother.is_identity() && self.lower.iter().chain(&self.upper).any(|x| x.is_finite())
    }

    fn departure(&self, values: &[f64]) -> Departure {
        let gap = |i: usize| (values[i] - self.lower[i]).min(self.upper[i] - values[i]);
        let count = values.len();
        let change = each(count, |i| values[i] - self.start[i]);
        let near = if self.smoother.is_identity() { 0.0 } else { TOUCHING * most(&change) };
        Departure {
            first: self.start[0],
            rms: norm(&change) / (count as f64).sqrt(),
            on_bounds: (0..count).filter(|&i| gap(i) <= near.max(ROUNDING * self.scale[i])).count(),
        }
    }

    /// How far a value moves for each unit of all the `z` round it.
    pub fn unit(&self, cell: usize) -> f64 {
        self.scale[cell] * self.gain[cell]
    }

    fn weight(&self, cell: usize) -> f64 {
        self.in_sigmas.as_ref().map_or(1.0, |cells| cells[cell])
    }
}

/// All the inputs that may change, end to end.
#[derive(Clone, Serialize, Deserialize)]
pub struct Controls {
    pub each: Vec<Control>,
    /// The bounds of `z`. A smoothed input's variables have none.
    pub lower: Vector,
    pub upper: Vector,
}

impl Controls {
    /// A caller may not want to wait for the gain of a large smoothed field.
    pub fn of<E: From<Invalid>>(each: Vec<Settings>, heed: Heed<E>) -> Result<Self, E> {
        let mut gains = Gains::new();
        let each = each.into_iter().map(|settings| Control::beside(settings, &mut gains, heed));
        Ok(Self::new(each.collect::<Result<_, _>>()?))
    }

    pub fn new(each: Vec<Control>) -> Self {
        let cells = || each.iter().flat_map(|c| (0..c.start.len()).map(move |i| (c, i)));
        let bound = |c: &Control, i: usize, value: f64, none: f64| match c.smoother.is_identity() {
            true => (value - c.origin[i]) / c.scale[i],
            false => none,
        };
        let lower = cells().map(|(c, i)| bound(c, i, c.lower[i], f64::NEG_INFINITY)).collect();
        let upper = cells().map(|(c, i)| bound(c, i, c.upper[i], f64::INFINITY)).collect();
        Self { each, lower, upper }
    }

    /// What the model sees.
    pub fn values(&self, z: &[f64]) -> Vector {
        self.changed(|c| &c.origin, z)
    }

    /// The prior's term, and the gradient for `z` of that and the misfit together. `slopes` is the
    /// misfit's gradient for the values, in units of their scales.
    pub fn cost(&self, z: &[f64], slopes: &[f64]) -> (f64, Vector) {
        let (mut prior, mut gradient) = (0.0, self.pull_back(slopes));
        for ((c, z), own) in self.split(z).zip(self.split_mut(&mut gradient)) {
            if let Some(sigma) = &c.sigma {
                let noise = each(z.len(), |i| c.first[i] + c.scale[i] / sigma[i] * z[i]);
                prior += 0.5 * dot(&noise, &noise);
                update(own, |i, x| x + c.scale[i] / sigma[i] * noise[i]);
            }
        }
        (prior, gradient)
    }

    pub fn times_scale(&self, vector: &[f64]) -> Vector {
        self.map(vector, |c, i, x| c.scale[i] * x)
    }

    pub fn departures(&self, values: &[f64]) -> Vec<Departure> {
        self.split(values).map(|(control, own)| control.departure(own)).collect()
    }

    /// Each input with its part of a vector.
    pub fn split<'a>(
        &'a self,
        mut vector: &'a [f64],
    ) -> impl Iterator<Item = (&'a Control, &'a [f64])> {
        self.each.iter().map(move |control| {
            let own;
            (own, vector) = vector.split_at(control.start.len());
            (control, own)
        })
    }

    fn split_mut<'a>(&self, mut vector: &'a mut [f64]) -> Vec<&'a mut [f64]> {
        let part =
            |c: &Control| vector.split_off_mut(..c.start.len()).expect("it has all the cells");
        self.each.iter().map(part).collect()
    }

    /// A vector of which each input fills its own part, from its part of another.
    fn filled(&self, from: &[f64], fill: impl Fn(&Control, &[f64], &mut [f64]) + Sync) -> Vector {
        let mut vector = vec![0.0; from.len()];
        let parts = Vec::from_iter(self.split(from).zip(self.split_mut(&mut vector)));
        let least = (GRAIN * parts.len()).div_ceil(from.len().max(1));
        parts.into_par_iter().with_min_len(least).for_each(|((c, from), own)| fill(c, from, own));
        vector
    }

    fn map(&self, vector: &[f64], cell: impl Fn(&Control, usize, f64) -> f64 + Sync) -> Vector {
        self.filled(vector, |c, from, own| update(own, |i, _| cell(c, i, from[i])))
    }

    pub(crate) fn by_input(
        &self,
        vector: &[f64],
        map: impl Fn(&Control, &[f64]) -> Vector,
    ) -> Vector {
        Vec::from_iter(self.split(vector).map(|(control, own)| map(control, own))).concat()
    }

    pub(crate) fn change(&self, z: &[f64]) -> Vector {
        self.filled(z, Control::change_into)
    }

    /// The transpose of [`Self::change`].
    pub(crate) fn pull_back(&self, slopes: &[f64]) -> Vector {
        self.filled(slopes, Control::transposed_into)
    }

    pub(crate) fn start(&self) -> Vector {
        self.each.iter().flat_map(|control| control.start.iter().copied()).collect()
    }

    /// Whether a search begins with values that no `z` gives.
    pub(crate) fn has_opening(&self) -> bool {
        self.each.iter().any(|control| control.opening.is_some())
    }

    /// Those values, changed by `z`.
    pub(crate) fn opening(&self, z: &[f64]) -> Vector {
        self.changed(|c| c.opening.as_ref().unwrap_or(&c.origin), z)
    }

    fn changed(&self, from: fn(&Control) -> &Vector, z: &[f64]) -> Vector {
        self.map(&self.change(z), |c, i, change| {
            (from(c)[i] + c.scale[i] * change).clamp(c.lower[i], c.upper[i])
        })
    }

    pub(crate) fn may_touch(&self) -> bool {
        self.each.iter().any(Control::may_touch)
    }

    pub(crate) fn room(&self, z: &[f64]) -> Room {
        let change = self.change(z);
        let side = |bounds: fn(&Control) -> &Vector, none: f64| {
            self.map(&change, |c, i, change| match c.smoother.is_identity() {
                true => none,
                false => (bounds(c)[i] - c.origin[i]) / c.scale[i] - change,
            })
        };
        Room { down: side(|c| &c.lower, f64::NEG_INFINITY), up: side(|c| &c.upper, f64::INFINITY) }
    }

    /// The variables of a smoothed input act together, so each gets the greatest of their sizes.
    pub(crate) fn widest(&self, sizes: Vector) -> Vector {
        self.by_input(&sizes, |c, own| match c.smoother.is_identity() {
            true => own.to_vec(),
            false => vec![most(own); own.len()],
        })
    }

    /// The size of each value, in units of `z`.
    pub(crate) fn magnitudes(&self, values: &[f64]) -> Vector {
        self.widest(self.map(values, |c, i, value| value.abs() / c.unit(i)))
    }

    /// Each input's number, for each of its cells.
    pub(crate) fn spread(&self, numbers: &[f64]) -> Vector {
        self.each.iter().zip(numbers).flat_map(|(c, &x)| vec![x; c.start.len()]).collect()
    }

    /// The greatest change that `z` makes in each input, in units of the scale.
    pub(crate) fn reaches(&self, z: &[f64]) -> Vector {
        self.greatest(&self.change(z))
    }

    /// The greatest magnitude in each input's part of a vector.
    pub(crate) fn greatest(&self, vector: &[f64]) -> Vector {
        self.split(vector).map(|(_, own)| most(own)).collect()
    }

    /// Each input's greatest value at `z`, in units of the scale. One that has come to zero is as
    /// large as a millionth of its start, or a hundredth of its sigma if a bound may hold it there.
    pub(crate) fn sizes(&self, z: &[f64]) -> Vector {
        let of_input = |(c, x): (&Control, &[f64])| {
            let sigma = c.sigma.as_ref().filter(|_| c.may_touch());
            let least = |i: usize| sigma.map_or(1e-6 * c.start[i].abs(), |sigma| 1e-2 * sigma[i]);
            most(&each(x.len(), |i| x[i].abs().max(least(i)) / c.scale[i]))
        };
        self.split(&self.values(z)).map(of_input).collect()
    }

    /// Whether a value that no prior or bound holds has outgrown its whole input's start and scale. A
    /// start of zero tells nothing of a value's size.
    pub(crate) fn is_absurd(&self, z: &[f64]) -> bool {
        self.split(z).filter(|(c, _)| c.sigma.is_none()).any(|(c, z)| {
            let (change, size) = (c.change(z), most(&c.start));
            (0..z.len()).any(|i| {
                let bound = if change[i] > 0.0 { c.upper[i] } else { c.lower[i] };
                let is_far = change[i].abs() > ABSURD * (size / c.scale[i]).max(1.0);
                is_far && bound.is_infinite() && c.start[i] != 0.0
            })
        })
    }

    /// The step that moves all the cells of each input that many times their scale.
    pub(crate) fn even_step(&self, lengths: &[f64]) -> Vector {
        let inputs = self.each.iter().zip(lengths);
        inputs.flat_map(|(c, length)| c.gain.iter().map(move |gain| length / gain)).collect()
    }

    /// Each variable stops at its bounds.
    pub(crate) fn moved(&self, z: &[f64], length: f64, way: &[f64]) -> Vector {
        each(z.len(), |i| (z[i] + length * way[i]).clamp(self.lower[i], self.upper[i]))
    }

    /// Whether a variable's slope presses it against a bound.
    pub(crate) fn blocks(&self, cell: usize, z: f64, slope: f64) -> bool {
        (slope > 0.0 && z <= self.lower[cell]) || (slope < 0.0 && z >= self.upper[cell])
    }
}
