//! Solves for the transpose of a matrix, by a solver for the matrix itself.
//!
//! The method may converge on a matrix that is not symmetric, so that is checked: `u . A v` must
//! equal `v . A u`, for the solution `u` and several `v`.

use super::probe::{Probe, another};
use super::{dots, normalised};
use crate::{Comm, Traced, insist, select, while_loop, zeros};

/// By how much the two products may differ, relative to their terms.
const ASYMMETRY: f64 = 1e-7;
/// What rounding leaves of a row's product, relative to its image of noise.
const NIL: f64 = 1e-14;
/// A solution counts as level if its mean makes up this much of its square.
const LEVEL: f64 = 0.9999;
/// How many noises are then smoothed. One may miss a mistake by chance.
const PROBES: u64 = 3;
/// A gap this small, relative to its terms, is hardly chance, so no further noise is smoothed.
const CLEAR: f64 = 1e-4 * ASYMMETRY;

pub struct Transpose<'a> {
    pub comm: &'a Comm,
    pub apply: &'a dyn Fn(Traced) -> Traced,
    /// The solution that is being differentiated.
    pub forward: Traced,
    pub probe: &'a Probe,
}

impl Transpose<'_> {
    /// A lone row that is read, and is not among the [walls](super::walls), spoils its own solution.
    /// That is then NaN there, so that the job fails only if the gradient needs it.
    /// `smooth` solves roughly, and never fails.
    pub fn solve(
        &self,
        b: Traced,
        solve: impl FnOnce(Traced) -> Traced,
        smooth: impl Fn(Traced) -> Traced,
    ) -> Traced {
        let Self { comm, apply, .. } = *self;
        let Probe { noise, image, is_joined, joined: [of_joined, of_other], error, inner, .. } =
            *self.probe;
        let is_lone = !is_joined;
        // A row of zeros has no equation, and so no derivative.
        let is_fixed = is_lone & !image.eq(0);
        let of_fixed = select(is_fixed, noise, 0.0);
        let of_fixed = (of_fixed, apply(of_fixed));
        let was_spoilt = is_lone & !b.eq(b);
        // No iteration could remove a cotangent there. One image alone might vanish by chance.
        // A guess that has stayed there might have a slope, so that still fails the job.
        let is_empty = is_lone & image.eq(0) & self.probe.sizes().eq(0) & self.forward.eq(0);
        let solution = solve(select(was_spoilt | is_empty, 0.0, b));

        let (u, _) = normalised(comm, solution);
        let au = apply(u);
        // Measured by the terms themselves, since rows may differ in size by their units. Against
        // noise, a mistake adds up only as their norm does. An inner solver's errors may do worse.
        let agrees = |(v, av): (Traced, Traced)| {
            let terms = [u * av, v * au];
            let (gap, size) = (terms[0] - terms[1], terms[0].abs() + terms[1].abs());
            let (one, (size, total)) = (zeros(&u.shape()) + 1.0, normalised(comm, size));
            let [gap, square] = dots(comm, [(one, gap), (size, size)]);
            gap.abs()
                .le(total * (ASYMMETRY * square.sqrt() + error.clamp(1e-11, ASYMMETRY).max(inner)))
        };
        // Noise hardly shows a slight and smooth lack of symmetry. This does, unless `u` is level.
        let v = u * u.abs();
        let av = apply(v);
        let [a, b, uu, vv, auau, avav] =
            dots(comm, [(u, av), (v, au), (u, u), (v, v), (au, au), (av, av)]);
        let is_near =
            (a - b).abs().le(ASYMMETRY.max(inner) * ((uu * avav).sqrt() + (vv * auau).sqrt()));
        // And this does, unless the forward solution is.
        let (v, _) = normalised(comm, self.varying());
        let (av, [us, vs]) = (apply(v), [u, v].map(Traced::abs));
        let pairs = [(u, av), (v, au), (us, av.abs()), (vs, au.abs()), (us * vs, image.abs())];
        let [a, b, terms, others, rows] = dots(comm, pairs);
        let fits_forward = (a - b).abs().le(ASYMMETRY.max(error) * (terms + others) + NIL * rows);

        // One noise may miss a mistake by chance.
        let fits_noise = agrees(of_joined) & agrees(of_other);
        // The last test is too fine for an inner solver's errors.
        let fits_level =
            (error == 0.0).then(|| self.fits_level([u, au], is_joined, [noise, image], smooth));
        let is_symmetric = is_near & fits_forward & fits_noise & fits_level.unwrap_or(true.into());
        insist(is_symmetric, "conjugate gradients need a symmetric matrix");
        let is_spoilt = was_spoilt | is_fixed & !agrees(of_fixed);
        // A division is what the error's message traces a NaN back to.
        select(is_spoilt, 0.0, solution) / select(is_spoilt, 0.0, 1.0)
    }

    /// Tests a solution `u` that is nearly level, as for a mean, on the solution `v` for some noise.
    /// The gap is then the product of that noise with the mistake in `u` itself.
    fn fits_level(
        &self,
        [u, au]: [Traced; 2],
        joined: Traced,
        [noise, image]: [Traced; 2],
        smooth: impl Fn(Traced) -> Traced,
    ) -> Traced {
        let (level, own) = (select(joined, 1.0, 0.0), select(joined, u, 0.0));
        let [rows, sum, square] = dots(self.comm, [(level, level), (level, own), (own, own)]);
        let is_level = (sum * sum).gt(LEVEL * rows * square);
        let (_, fits, _) = while_loop(
            PROBES,
            (noise, Traced::from(true), is_level),
            |&(.., is_in_doubt), probes| is_in_doubt & probes.lt(PROBES),
            |(noise, fits, _), _| {
                let v = smooth(select(joined, noise - 1.5, 0.0));
                let v = select(joined & v.abs().lt(f64::INFINITY), v, 0.0);
                let terms = [u * (self.apply)(v), v * au];
                let (gap, size) = (terms[0] - terms[1], terms[0].abs() + terms[1].abs());
                let pairs =
                    [(zeros(&u.shape()) + 1.0, gap), (size, size), ((u * v).abs(), image.abs())];
                let [gap, square, rounding] = dots(self.comm, pairs);
                let is_small = gap.abs().le(ASYMMETRY * square.sqrt() + NIL * rounding);
                (another(noise), fits & is_small, gap.abs().gt(CLEAR * square.sqrt()))
            },
        );
        fits
    }

    /// The forward solution in the joined rows, less its mean there.
    fn varying(&self) -> Traced {
        let (joined, x) = (self.probe.is_joined, self.forward);
        let level = select(joined, 1.0, 0.0);
        let [rows, sum] = dots(self.comm, [(level, level), (level, select(joined, x, 0.0))]);
        select(joined, x - sum / rows, 0.0)
    }
}
