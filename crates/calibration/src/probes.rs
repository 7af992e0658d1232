//! Trial steps from a point, which tell what the search's own account of the cost cannot.

use crate::controls::TOUCHING;
use crate::terrain::{Asking, Point, ROUNDING, Terrain};
use crate::vector::{Elimination, Vector, blend, dot, each, is_finite, most, only, times};

/// A probe must climb this many times as steeply as it set out downhill. It does so past a smooth
/// least that is near, and neither on a slope nor at a kink.
const CLIMB: f64 = 10.0;
/// Steps of unknown length are tried this factor apart, and at most so many of them.
pub const FACTOR: f64 = 100.0;
const TRIES: usize = 20;
/// A valley is sought with at most so many probes, until they explain all but this part of the
/// gradient. It matters if it leads further than this part of an input's size.
const VALLEY_PROBES: usize = 12;
pub const UNEXPLAINED: f64 = 1e-8;
const FAR: f64 = 0.01;

#[derive(Clone, Copy)]
pub struct Probes<'a> {
    pub terrain: &'a Terrain<'a>,
    pub point: &'a Point,
    /// A probe's length, as a part of an input's size.
    pub part: f64,
}

impl<'a> Probes<'a> {
    pub fn new(terrain: &'a Terrain<'a>, point: &'a Point, tolerance: f64) -> Self {
        Self { terrain, point, part: (100.0 * tolerance).clamp(1e-4, 0.1) }
    }

    /// Whether the cost turns upwards within a short step, whatever the first gradient and the
    /// scales were.
    pub fn is_least(&self) -> Asking<bool> {
        let (terrain, point, controls) = (self.terrain, self.point, self.terrain.controls);
        if !self.is_on_its_bounds() {
            return Ok(false);
        } else if point.steepness == 0.0 {
            return Ok(true);
        }
        let (short, downhill) =
            (times(self.part, &controls.sizes(&point.z)), terrain.downhill(point));
        let moves = short.iter().zip(controls.reaches(&downhill));
        let length = moves.map(|(far, reach)| far / reach).fold(f64::INFINITY, f64::min);
        let Some(first) = self.climb(length, &downhill)? else { return Ok(false) };
        // The stiffest variables decide that direction. Others may still be far from their least,
        // and their gradients then hardly change when every variable takes a short step.
        let short = only(&controls.even_step(&short), |i| downhill[i] != 0.0);
        let step = each(short.len(), |i| short[i].copysign(downhill[i]));
        if step.len() == 1 {
            return Ok(true);
        }
        let Some(beyond) = terrain.step(point, 1.0, &step)? else { return Ok(true) };
        if self.is_rough(&[&first, &beyond]) {
            return Ok(false);
        }
        let (here, there) = (&point.gradient, &beyond.gradient);
        let lagging = only(&step, |i| (there[i] - here[i]).abs() < here[i].abs() / 2.0);
        Ok(self.step_out(&lagging, 1.0)?.is_none() && !self.is_in_a_valley(&short, first)?)
    }

    /// The end of a step downhill, if the cost has turned steeply upwards by then.
    pub fn climb(&self, length: f64, way: &[f64]) -> Asking<Option<Point>> {
        let Self { terrain, point, .. } = *self;
        let climbs =
            |end: &Point| end.slope(&point.z, &end.z) > -CLIMB * point.slope(&point.z, &end.z);
        Ok(terrain.step(point, length, way)?.filter(climbs))
    }

    /// Smoothing hides the rough part of a gradient. Only a prior is a reason to leave that.
    fn is_rough(&self, nearby: &[&Point]) -> bool {
        self.terrain.controls.each.iter().enumerate().any(|(k, control)| {
            let is_alike = |near: &&Point| near.unborne[k] < 2.0 * self.point.unborne[k];
            control.hides_detail() && nearby.iter().all(is_alike)
        })
    }

    /// Whether smoothed values are within their bounds, and on those that they are said to press on.
    pub fn is_on_its_bounds(&self) -> bool {
        let (point, controls) = (self.point, self.terrain.controls);
        point.contact.as_ref().is_none_or(|contact| {
            let room = controls.room(&point.z);
            let misses = each(point.z.len(), |i| room.miss(i, contact.forces[i], 0.0));
            let [misses, forces, slopes] =
                [&misses, &*contact.forces, &*contact.slopes].map(|x| controls.greatest(x));
            let reaches = controls.reaches(&point.z);
            (0..misses.len()).all(|k| {
                misses[k] <= TOUCHING * reaches[k]
                    || misses[k] * forces[k].max(slopes[k]) < UNEXPLAINED * point.cost().abs()
            })
        })
    }

    fn is_in_a_valley(&self, short: &[f64], beyond: Point) -> Asking<bool> {
        let far = (FAR / self.part).max(1.0);
        self.newton_steps(short, Some(beyond), |newton| {
            let way = each(short.len(), |i| short[i] * newton[i]);
            let step = || self.terrain.step(self.point, far / most(newton), &way);
            Ok(most(newton) > far && step()?.is_some_and(|there| there.is_below(self.point)))
        })
    }

    /// Every probe that is not along a narrow valley climbs its side. Together they give the
    /// curvature in the space that they span, and so Newton's step in it, as Lanczos's method does.
    /// Tells whether any of those steps `is_enough`. Variables are in units of their `short` step.
    pub fn newton_steps(
        &self,
        short: &[f64],
        first: Option<Point>,
        mut is_enough: impl FnMut(&[f64]) -> Asking<bool>,
    ) -> Asking<bool> {
        let Self { terrain, point, .. } = *self;
        let (free, count) = (terrain.free(point), short.len());
        let in_z = |way: &[f64]| each(count, |i| short[i] * way[i]);
        let pull = in_z(&terrain.downhill(point));
        let (mut ways, mut changes, mut pulls) = (Vec::new(), Vec::new(), Vector::new());
        let (mut overlaps, mut curvatures) = (Products::default(), Products::default());
        let probes = VALLEY_PROBES.min(free.iter().filter(|&&is_free| is_free).count());
        let probe = |way: &[f64]| terrain.step(point, 1.0 / most(way), &in_z(way));
        let mut latest = if first.is_some() { first } else { probe(&pull)? };
        while let Some(beyond) = latest {
            let change =
                each(count, |i| (beyond.gradient[i] - point.gradient[i]) / point.steepness);
            let change = only(&in_z(&change), |i| free[i]);
            if !is_finite(&change) {
                return Ok(false);
            }
            let moved = each(count, |i| (beyond.z[i] - point.z[i]) / short[i]);
            let moved = only(&moved, |i| short[i] > 0.0);
            pulls.push(dot(&moved, &pull));
            ways.push(moved);
            changes.push(change);
            let weights = curvatures.of(&ways, &changes).solve(&pulls);
            if is_enough(&blend(vec![0.0; count], &weights, &ways))? {
                return Ok(true);
            }
            if ways.len() == probes {
                return Ok(false);
            }
            let mut way = blend(pull.clone(), &times(-1.0, &weights), &changes);
            for _ in 0..2 {
                let along = each(ways.len(), |k| -dot(&ways[k], &way));
                way = blend(way, &overlaps.of(&ways, &ways).solve(&along), &ways);
            }
            if most(&way) <= UNEXPLAINED * most(&pull) {
                return Ok(false);
            }
            latest = probe(&way)?;
        }
        Ok(false)
    }

    /// A lower point straight downhill, if there is one. The scale may be wrong by many powers of
    /// ten, as the default is for an input that starts from zero.
    pub fn step_down(&self) -> Asking<Option<Point>> {
        let Self { terrain, point, .. } = *self;
        let stride = terrain.stride(point);
        if let found @ Some(_) = self.step_out(&stride, 1.0)? {
            return Ok(found);
        }
        let (fall, mut length) = (-dot(&point.gradient, &stride), 1.0);
        for _ in 0..TRIES {
            length /= FACTOR;
            if length * fall <= ROUNDING * point.cost().abs() {
                break;
            }
            if let found @ Some(_) =
                terrain.step(point, length, &stride)?.filter(|x| x.is_below(point))
            {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// The lowest end of ever longer steps, if any lowers the cost.
    pub fn step_out(&self, way: &[f64], mut length: f64) -> Asking<Option<Point>> {
        let mut last = self.point.clone();
        for _ in 0..TRIES {
            match self.terrain.step(self.point, length, way)? {
                Some(beyond) if !last.is_below(&beyond) && beyond.z != last.z => last = beyond,
                _ => break,
            }
            if last.slope(&self.point.z, &last.z) >= 0.0 {
                break;
            }
            length *= FACTOR;
        }
        Ok(last.is_below(self.point).then_some(last))
    }
}

/// The products of two lists of vectors that grow, each worked out once.
#[derive(Default)]
struct Products(Vec<Vector>);

impl Products {
    fn of(&mut self, rows: &[Vector], columns: &[Vector]) -> &Self {
        self.0.resize(rows.len(), Vector::new());
        for (known, row) in self.0.iter_mut().zip(rows) {
            known.extend(columns[known.len()..].iter().map(|column| dot(row, column)));
        }
        self
    }

    /// Unknowns that rounding leaves open are zero.
    fn solve(&self, right: &[f64]) -> Vector {
        let size = right.len();
        Elimination::new(size, |i, j| self.0[i][j], size as f64 * f64::EPSILON)
            .solve(right.to_vec())
    }
}
