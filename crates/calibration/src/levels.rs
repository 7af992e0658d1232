//! Trial steps for cells with no gradient at all. Those that act through a square or a product have
//! none at zero, whether the cost is least there or greatest.

use crate::probes::{FACTOR, Probes, UNEXPLAINED};
use crate::terrain::{Asking, Point, Question};
use crate::vector::{Vector, dot, each, is_zero, most, normalised, only, times, uneven};
use std::ops::Range;

const SHORTER_TRIES: usize = 4;
/// Steps within which no function saturates: from zero in any unit, and as a part of another value.
const TINY: f64 = 1e-30;
const TINY_PART: f64 = 1e-12;
/// The edge of a plateau is sought within so many halvings of the way from the start.
const HALVINGS: u32 = 48;
/// At most so many probes seek a saddle.
const SADDLE_PROBES: usize = 6;

pub enum Finding {
    Lower(Point),
    Nothing,
    /// Nothing either, but a failure of the model has kept some cells from being tried.
    Untried,
}

pub fn explore(probes: &Probes) -> Asking<Finding> {
    let (point, controls) = (probes.point, probes.terrain.controls);
    let room = |bounds: &[f64]| {
        each(bounds.len(), |i| point.gradient[i] == 0.0 && point.z[i] != bounds[i])
    };
    let may_go = [room(&controls.lower), room(&controls.upper)];
    let mut level = Level { probes, point, may_go, is_in_doubt: false, last: None };
    match level.try_all() {
        Err(Stop::Asking(question)) => Err(question),
        Err(Stop::Found(lower)) => Ok(Finding::Lower(lower)),
        Ok(()) if level.is_in_doubt => Ok(Finding::Untried),
        Ok(()) => Ok(Finding::Nothing),
    }
}

/// Why the trials end early.
enum Stop {
    Asking(Question),
    Found(Point),
}

impl From<Question> for Stop {
    fn from(question: Question) -> Self {
        Self::Asking(question)
    }
}

/// The cells of one point that have no gradient.
struct Level<'a> {
    probes: &'a Probes<'a>,
    point: &'a Point,
    /// Downwards and upwards, the cells that no bound and no failure of the model keeps back.
    may_go: [Vec<bool>; 2],
    is_in_doubt: bool,
    /// The latest step, and where it led.
    last: Option<(Vector, Option<Point>)>,
}

impl Level<'_> {
    fn try_all(&mut self) -> Result<(), Stop> {
        let (point, controls) = (self.point, self.probes.terrain.controls);
        let mut cells = 0..0;
        for (control, values) in controls.split(&controls.values(&point.z)) {
            cells = cells.end..cells.end + values.len();
            let gradient = &point.gradient[cells.clone()];
            if gradient.contains(&0.0) {
                let sizes = each(values.len(), |i| values[i] / control.unit(i));
                self.try_input(&cells, most(&only(&sizes, |i| gradient[i] == 0.0)))?;
            }
        }
        self.back_from_a_plateau()
    }

    fn try_input(&mut self, cells: &Range<usize>, size: f64) -> Result<(), Stop> {
        let mut felt = None;
        for sign in [1.0, -1.0] {
            let length = self.length_that_runs(cells, sign)?;
            let steps = self.steps(cells, sign);
            for step in &steps {
                let short = self.within_a_parabola(step, length)?;
                let pull = self.follow(step, short)?;
                if is_zero(&pull) {
                    break;
                }
                felt.get_or_insert((step.clone(), short, pull));
            }
            for tiny in [TINY, TINY_PART * size] {
                self.follow(&steps[0], tiny)?;
            }
        }
        felt.map_or(Ok(()), |(step, short, pull)| self.with_mixed_signs(&step, short, &pull))
    }

    /// An uneven step and an even one. A field that acts through its differences does not feel the
    /// second, and a penalty on its roughness resists the first.
    fn steps(&self, cells: &Range<usize>, sign: f64) -> [Vector; 2] {
        let may_go = &self.may_go[usize::from(sign > 0.0)];
        let even = each(may_go.len(), |i| if may_go[i] && cells.contains(&i) { sign } else { 0.0 });
        [each(even.len(), |i| uneven(i) * even[i]), even]
    }

    /// A long step may have crossed the least, and ended where a function has saturated.
    fn back_from_a_plateau(&mut self) -> Result<(), Stop> {
        let point = self.point;
        let moved = only(&point.z, |i| point.gradient[i] == 0.0);
        let (mut flat, mut steep, mut halvings) = (0, HALVINGS, 1);
        while flat < halvings && halvings < steep {
            match self.visit(1.0 / (1u64 << halvings) as f64 - 1.0, &moved)? {
                Some(there) if there.is_below(point) => return Err(Stop::Found(there)),
                Some(there) if !point.is_below(&there) => flat = halvings,
                _ => steep = halvings,
            }
            halvings = (flat + steep) / 2;
        }
        Ok(())
    }

    /// If the model fails at every length, all these cells are kept from this side.
    fn length_that_runs(&mut self, cells: &Range<usize>, sign: f64) -> Asking<f64> {
        let ([step, _], z) = (self.steps(cells, sign), &self.point.z);
        for length in ever_shorter(self.probes.part) {
            let is_lost = z.iter().zip(&step).all(|(z, step)| z + length * step == *z);
            if is_lost || self.visit(length, &step)?.is_some() {
                return Ok(length);
            }
        }
        self.may_go[usize::from(sign > 0.0)][cells.clone()].fill(false);
        self.is_in_doubt = true;
        Ok(self.probes.part)
    }

    fn visit(&mut self, length: f64, way: &[f64]) -> Asking<Option<Point>> {
        let step = times(length, way);
        let end = match self.last.take() {
            Some((last, end)) if last == step => end,
            _ => self.probes.terrain.step(self.point, 1.0, &step)?,
        };
        self.last = Some((step, end.clone()));
        Ok(end)
    }

    /// A short step's length. A cost that climbs otherwise may have dipped on the way.
    fn within_a_parabola(&mut self, way: &[f64], longest: f64) -> Asking<f64> {
        let (point, mut short) = (self.point, longest);
        for length in ever_shorter(longest) {
            short = length;
            let Some(beyond) = self.visit(length, way)? else { break };
            let rise = beyond.cost() - point.cost();
            if !point.is_below(&beyond) || beyond.slope(&point.z, &beyond.z) < 3.0 * rise {
                break;
            }
        }
        Ok(short)
    }

    /// The way down for these cells, at the end of a step.
    fn pull(&mut self, step: &[f64], length: f64) -> Asking<Vector> {
        let beyond = self.visit(length, step)?.unwrap_or_else(|| self.point.clone());
        Ok(only(&times(-1.0, &beyond.gradient), |i| self.point.gradient[i] == 0.0))
    }

    /// Takes a step, tries what its pull suggests, and gives that pull.
    fn follow(&mut self, step: &[f64], length: f64) -> Result<Vector, Stop> {
        let pull = self.pull(step, length)?;
        self.try_ways(step, length, &pull).map(|()| pull)
    }

    fn try_ways(&self, step: &[f64], length: f64, pull: &[f64]) -> Result<(), Stop> {
        let pull = self.allowed(pull);
        let onward = only(step, |i| pull[i] != 0.0 && (pull[i] > 0.0) == (step[i] > 0.0));
        let others = only(&pull, |i| step[i] == 0.0);
        let mut ways = if is_zero(&onward) { Vec::new() } else { vec![onward, pull] };
        // In a product, one factor's step shows which way the other should go.
        if !is_zero(&others) {
            ways.push(normalised(&others).iter().zip(step).map(|(a, b)| a + b).collect());
        }
        for way in ways {
            if let Some(lower) = self.probes.step_out(&normalised(&way), length)? {
                return Err(Stop::Found(lower));
            }
        }
        Ok(())
    }

    fn allowed(&self, way: &[f64]) -> Vector {
        let may_go = &self.may_go;
        only(way, |i| may_go[usize::from(way[i] > 0.0)][i])
    }

    /// For a product that should be negative. Turning one factor does that, however many it has.
    /// Among stiffer terms, conjugate gradients come upon a way in which the cost curves down.
    fn with_mixed_signs(&mut self, step: &[f64], length: f64, pull: &[f64]) -> Result<(), Stop> {
        if pull.iter().filter(|&&x| x != 0.0).count() < 2 {
            return Ok(());
        }
        let (mut turned, strongest) = (only(step, |i| pull[i] != 0.0), most(pull));
        turned[pull.iter().position(|x| x.abs() == strongest).unwrap_or(0)] *= -1.0;
        self.follow(&self.allowed(&turned), length)?;
        let is_free = each(step.len(), |i| self.may_go[0][i] && self.may_go[1][i]);
        let mut residual = only(&normalised(pull), |i| is_free[i]);
        let mut way = residual.clone();
        for _ in 0..SADDLE_PROBES {
            if most(&residual) <= UNEXPLAINED {
                break;
            }
            let step = normalised(&way);
            let pull = only(&self.pull(&step, length)?, |i| is_free[i]);
            let (curvature, along) = (-dot(&pull, &step), dot(&residual, &step));
            if curvature <= 0.0 {
                return self.try_ways(&step, length, &pull);
            }
            let next = each(step.len(), |i| residual[i] + along * (pull[i] / curvature));
            let kept = dot(&next, &next) / dot(&residual, &residual);
            (way, residual) = (each(step.len(), |i| next[i] + kept * way[i]), next);
        }
        Ok(())
    }
}

fn ever_shorter(longest: f64) -> impl Iterator<Item = f64> {
    std::iter::successors(Some(longest), |length| Some(length / FACTOR)).take(SHORTER_TRIES)
}
