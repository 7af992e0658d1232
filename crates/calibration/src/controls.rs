//! From the search's variables to an input's values: scaling, smoothing, bounds and the prior.

use crate::Smoother;
use crate::vector::{Vector, dot, each, most, norm, only};
use serde::{Deserialize, Serialize};

/// As a part of the scale: a value that is no further past a bound is on it, but for rounding.
const ROUNDING: f64 = 1e-9;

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

    fn smoother(&self) -> Result<Smoother, Invalid> {
        let (given, axes) = (&self.smoothing, self.shape.len());
        if ![1, axes].contains(&given.len()) || !given.iter().all(|x| (0.0..=1e6).contains(x)) {
            return Err(Invalid::Smoothing { name: self.name.clone(), given: given.clone(), axes });
        }
        let lengths = each(axes, |axis| given[axis % given.len()]);
        Ok(Smoother::new(&self.shape, &self.free, &self.wet, &lengths))
    }
}

/// The free cells of one input. Variables `z` stand for a raw field, `first + scale * gain * z`, on
/// which the search's own bounds and the prior act. Within the bounds, the model sees
/// `mean + sigma * smooth((raw - mean) / sigma)`.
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
    /// The raw field, and what the model sees, where `z` is zero.
    first: Vector,
    origin: Vector,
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

impl Control {
    pub fn new(settings: Settings) -> Result<Self, Invalid> {
        let count = settings.start.len();
        if count == 0 {
            return Err(Invalid::NoCells(settings.name));
        }
        let [lower, start, upper] = settings.bounded()?;
        settings.check_sizes()?;
        let smoother = settings.smoother()?;
        let Settings { scale, prior_mean, prior_sigma: sigma, .. } = settings;
        let mean = prior_mean.unwrap_or_else(|| start.clone());
        let scale = scale.or_else(|| sigma.clone()).unwrap_or_else(|| {
            let rms = norm(&start) / (count as f64).sqrt();
            each(count, |i| {
                let typical = if rms > 0.0 { rms } else { f64::INFINITY }.min(upper[i] - lower[i]);
                if typical > 0.0 && typical.is_finite() { typical / 10.0 } else { 1.0 }
            })
        });
        let gain = smoother.footprint().into_iter().map(f64::sqrt).collect();
        let (mut first, mut origin, mut in_sigmas) = (start.clone(), start.clone(), None);
        if let Some(sigma) = sigma.as_ref().filter(|_| !smoother.is_identity()) {
            let varies = |cells: &Vector| cells.iter().any(|&x| x != cells[0]);
            in_sigmas = Some(each(count, |i| scale[i] / sigma[i])).filter(varies);
            if varies(sigma) && start != mean {
                // A departure of many small sigmas would be smoothed into one of many large ones.
                first = each(count, |i| mean[i].clamp(lower[i], upper[i]));
            }
            let departure = smoother.apply(each(count, |i| (first[i] - mean[i]) / sigma[i]));
            origin = each(count, |i| mean[i] + sigma[i] * departure[i]);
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
            in_sigmas,
        })
    }

    /// What `z` adds to the values, in units of the scale, if they had no bounds.
    pub fn change(&self, z: &[f64]) -> Vector {
        let raw = each(z.len(), |i| self.gain[i] * z[i] * self.weight(i));
        let smooth = self.smoother.apply(raw);
        each(z.len(), |i| smooth[i] / self.weight(i))
    }

    /// The gradient for `z`, from one for the values, if they had no bounds.
    pub fn pull_back(&self, slopes: &[f64]) -> Vector {
        let scaled = each(slopes.len(), |i| self.scale[i] * slopes[i] / self.weight(i));
        let smooth = self.smoother.transposed(scaled);
        each(slopes.len(), |i| self.gain[i] * smooth[i] * self.weight(i))
    }

    fn departure(&self, values: &[f64]) -> Departure {
        let gap = |i: usize| (values[i] - self.lower[i]).min(self.upper[i] - values[i]);
        let count = values.len();
        Departure {
            first: self.start[0],
            rms: norm(&each(count, |i| values[i] - self.start[i])) / (count as f64).sqrt(),
            on_bounds: (0..count).filter(|&i| gap(i) <= ROUNDING * self.scale[i]).count(),
        }
    }

    /// How far the raw field moves for each unit of `z`.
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
    /// The bounds of `z`.
    pub lower: Vector,
    pub upper: Vector,
}

impl Controls {
    pub fn new(each: Vec<Control>) -> Self {
        let cells = || each.iter().flat_map(|c| (0..c.start.len()).map(move |i| (c, i)));
        let lower = cells().map(|(c, i)| (c.lower[i] - c.first[i]) / c.unit(i)).collect();
        let upper = cells().map(|(c, i)| (c.upper[i] - c.first[i]) / c.unit(i)).collect();
        Self { each, lower, upper }
    }

    /// What the model sees, and where that follows `z` and is not held by a bound.
    pub fn values(&self, z: &[f64]) -> (Vector, Vec<bool>) {
        let cells = self.split(z).flat_map(|(c, z)| {
            c.change(z).into_iter().enumerate().map(|(i, change)| {
                let unbounded = c.origin[i] + c.scale[i] * change;
                let value = unbounded.clamp(c.lower[i], c.upper[i]);
                let is_within = (unbounded - value).abs() <= ROUNDING * c.scale[i];
                (value, is_within || c.smoother.is_identity())
            })
        });
        cells.unzip()
    }

    /// The prior's term, and the gradient for `z` of that and the misfit together. `slopes` is the
    /// misfit's gradient for the values, and `follows` came with those.
    pub fn cost(&self, z: &[f64], slopes: &[f64], follows: &[bool]) -> (f64, Vector) {
        let slopes = only(slopes, |i| follows[i]);
        let (mut prior, mut gradient) = (0.0, Vec::with_capacity(z.len()));
        for ((c, z), (_, slopes)) in self.split(z).zip(self.split(&slopes)) {
            let mut own = c.pull_back(slopes);
            if let Some(sigma) = &c.sigma {
                let spread = |i: usize| sigma[i] * c.gain[i];
                let away =
                    each(z.len(), |i| (c.first[i] - c.mean[i] + c.unit(i) * z[i]) / spread(i));
                prior += 0.5 * dot(&away, &away);
                (0..z.len()).for_each(|i| own[i] += away[i] * c.unit(i) / spread(i));
            }
            gradient.append(&mut own);
        }
        (prior, gradient)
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

    /// The greatest change that `z` makes in each input, in units of the scale.
    pub(crate) fn reaches(&self, z: &[f64]) -> Vector {
        self.split(z).map(|(control, z)| most(&control.change(z))).collect()
    }

    /// Each input's greatest value at `z`, in units of the scale. One that has come to zero is as
    /// large as a millionth of its start.
    pub(crate) fn sizes(&self, z: &[f64]) -> Vector {
        let of_input = |(c, x): (&Control, &[f64])| {
            most(&each(x.len(), |i| x[i].abs().max(1e-6 * c.start[i].abs()) / c.scale[i]))
        };
        self.split(&self.values(z).0).map(of_input).collect()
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
