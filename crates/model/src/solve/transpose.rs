//! Solves for the transpose of a matrix, by a solver for the matrix itself.
//!
//! The method may converge on a matrix that is not symmetric, so that is checked: `u . A v` must
//! equal `v . A u`, for the solution `u` and several `v`.

use super::leaks::Level;
use super::{dots, noise, normalised};
use crate::{Comm, Traced, insist, select, while_loop, zeros};
use std::cell::Cell;

/// By how much the two products may differ, relative to their terms.
const ASYMMETRY: f64 = 1e-7;
/// What rounding leaves of a row's product, relative to its image of noise.
const NIL: f64 = 1e-14;
/// A sum that is this small, relative to its terms, is taken for rounding.
const NEGLIGIBLE: f64 = 1e-9;
/// A solution counts as level if its mean makes up this much of its square.
const LEVEL: f64 = 0.9999;
/// How many noises are then smoothed. One may miss a mistake by chance.
const PROBES: u64 = 3;
/// A gap this small, relative to its terms, is hardly chance, so no further noise is smoothed.
const CLEAR: f64 = 1e-4 * ASYMMETRY;

thread_local! {
    /// The loosest tolerance among the solvers that have been traced since this was last cleared.
    static LOOSEST: Cell<f64> = const { Cell::new(0.0) };
}

/// A matrix that is itself applied by a solver is only as symmetric as that is exact.
pub fn note_solver(tolerance: f64) {
    LOOSEST.set(LOOSEST.get().max(tolerance));
}

pub struct Transpose<'a> {
    pub comm: &'a Comm,
    pub apply: &'a dyn Fn(Traced) -> Traced,
    /// The solution that is being differentiated.
    pub forward: Traced,
    pub tolerance: f64,
}

impl Transpose<'_> {
    /// A *lone* row, as on land or a closed edge, reads no other unknown. Others may read its unknown
    /// all the same, which spoils the solution in that row alone. It is then NaN there, so that the
    /// job fails only if the gradient needs it. `smooth` solves roughly, and never fails.
    pub fn solve(
        &self,
        b: Traced,
        solve: impl FnOnce(Traced) -> Traced,
        smooth: impl Fn(Traced) -> Traced,
    ) -> (Traced, Level) {
        let Self { comm, apply, .. } = *self;
        let noise = noise(comm, &b.shape());
        let earlier = LOOSEST.take();
        let (image, row_sums) = (apply(noise), apply(zeros(&b.shape()) + 1.0));
        let inner = LOOSEST.get();
        note_solver(earlier);
        let error = if inner > 0.0 { 10.0 * inner.max(self.tolerance) } else { 0.0 };
        let is_lone = (image - row_sums * noise).abs().le(1e-13 * image.abs());
        // A row of zeros has no equation, and so no derivative.
        let is_fixed = is_lone & !image.eq(0);
        let is_driven = is_fixed & b.abs().gt(0);
        let [of_joined, of_fixed, of_driven] = [!is_lone, is_fixed, is_driven].map(|rows| {
            let v = select(rows, noise, 0.0);
            (v, apply(v))
        });
        // If fixed rows are read but do not read, their right side is no part of the transpose's
        // other rows. No symmetric matrix is like that. Only those that have a right side matter.
        let any = |rows: Traced, x: Traced| (select(rows, 1.0, 0.0), select(x.eq(0), 0.0, 1.0));
        let [reads, is_read] = dots(comm, [any(is_fixed, of_joined.1), any(!is_lone, of_driven.1)]);
        let is_one_way = reads.eq(0) & is_read.gt(0);
        let was_spoilt = is_lone & !b.eq(b) | is_driven & is_one_way;
        let (b, varying, level) = self.without_level(select(was_spoilt, 0.0, b), !is_lone, image);
        let solution = solve(b);

        let (u, _) = normalised(comm, solution);
        let au = apply(u);
        // Measured by the terms themselves, since rows may differ in size by their units. Against
        // noise, a mistake adds up only as their norm does. An inner solver's errors may do worse.
        let agrees = |(v, av): (Traced, Traced)| {
            let terms = [u * av, v * au];
            let (gap, size) = (terms[0] - terms[1], terms[0].abs() + terms[1].abs());
            let (one, (size, total)) = (zeros(&u.shape()) + 1.0, normalised(comm, size));
            let [gap, square] = dots(comm, [(one, gap), (size, size)]);
            gap.abs().le(total * (ASYMMETRY * square.sqrt() + error.clamp(1e-11, ASYMMETRY)))
        };
        // Noise hardly shows a slight and smooth lack of symmetry. This does, unless `u` is level.
        let v = u * u.abs();
        let av = apply(v);
        let [a, b, uu, vv, auau, avav] =
            dots(comm, [(u, av), (v, au), (u, u), (v, v), (au, au), (av, av)]);
        let is_near = (a - b).abs().le(ASYMMETRY * ((uu * avav).sqrt() + (vv * auau).sqrt()));
        // And this does, unless the forward solution is.
        let (v, _) = normalised(comm, varying);
        let (av, [us, vs]) = (apply(v), [u, v].map(Traced::abs));
        let pairs = [(u, av), (v, au), (us, av.abs()), (vs, au.abs()), (us * vs, image.abs())];
        let [a, b, terms, others, rows] = dots(comm, pairs);
        let fits_forward = (a - b).abs().le(ASYMMETRY.max(error) * (terms + others) + NIL * rows);

        // One noise may miss a mistake by chance.
        let other = select(is_lone, 0.0, another(noise));
        let fits_noise = agrees(of_joined) & agrees((other, apply(other)));
        // The last test is too fine for an inner solver's errors.
        let fits_level =
            (inner == 0.0).then(|| self.fits_level([u, au], !is_lone, [noise, image], smooth));
        let is_symmetric = is_near & fits_forward & fits_noise & fits_level.unwrap_or(true.into());
        insist(is_symmetric, "conjugate gradients need a symmetric matrix");
        let is_spoilt = was_spoilt | is_fixed & !agrees(of_fixed);
        // A division is what the error's message traces a NaN back to.
        (select(is_spoilt, 0.0, solution) / select(is_spoilt, 0.0, 1.0), level)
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

    /// A matrix may send a level field to zero, as that of a pressure under a rigid lid does. A right
    /// side must then add up to zero, and the adjoint's is often far smaller than what it was made
    /// of. So a mean that is only rounding is taken out. A larger one has no derivative that we know.
    ///
    /// Gives that right side, the forward solution without its mean over the `joined` rows, and what
    /// becomes of a level field.
    fn without_level(&self, b: Traced, joined: Traced, image: Traced) -> (Traced, Traced, Level) {
        let level = select(joined, 1.0, 0.0);
        let own = |x| (level, select(joined, x, 0.0));
        let (x, row_sums) = (self.forward, (self.apply)(level));
        let terms = [level, row_sums.abs(), image.abs(), b, b.abs(), x];
        let [rows, of_level, usual, sum, size, held] = dots(self.comm, terms.map(own));
        let is_singular = of_level.lt(NIL * usual);
        let may_go = is_singular & sum.abs().le(NEGLIGIBLE * size);
        let b = select(joined & may_go, b - sum / rows, b);
        let level = Level { joined, image: row_sums, image_of_noise: image, is_singular };
        (b, select(joined, x - held / rows, 0.0), level)
    }
}

fn another(noise: Traced) -> Traced {
    1.0 + (997.3 * noise) % 1.0
}
