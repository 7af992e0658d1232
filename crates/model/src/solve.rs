//! Linear systems, differentiated through their equation and not through a solver's iterations.

use crate::error::ensure;
use crate::trace::keeping_site;
use crate::{Comm, Traced, check, custom, index, select, stack, while_loop, zeros};
use ebbtide_ir::DType;

/// The `x` for which `apply(x)` equals `b`. `apply` is linear in `x`, and derivatives reach all
/// else that it uses. `solve` and `solve_transposed` map a right-hand side to its solution for the
/// matrix and for its transpose; they are never differentiated.
#[track_caller]
pub fn linear_solve(
    apply: impl FnOnce(Traced) -> Traced,
    b: Traced,
    solve: impl FnOnce(Traced) -> Traced,
    solve_transposed: impl FnOnce(Traced) -> Traced,
) -> Traced {
    let b = b.cast(DType::Float);
    // Inside `custom`, the solver's messages have no adjoints even if they share `apply`'s tags.
    let solution = keeping_site(|| custom((), |()| solve(b), |(), _, _| ())).stop_gradient();
    let image = keeping_site(|| apply(solution));
    let (given, wanted) = (image.ty(), b.ty());
    ensure!(given == wanted, Shape, "the matrix gives {given}, but the right side is {wanted}");
    // A change in the residual moves the solution by the inverse of the matrix times that change.
    custom(
        (solution, b - image),
        |(solution, _)| solution,
        |_, _, cotangent| (zeros(&solution.shape()), solve_transposed(cotangent)),
    )
}

/// Conjugate gradients, for a symmetric positive definite matrix whose unknowns are spread over
/// the ranks. Its sums are exact, so it takes the same iterations for every rank count.
#[derive(Clone, Copy, Debug)]
pub struct ConjugateGradient {
    /// The norm of the residual to stop at, relative to that of the right-hand side.
    pub tolerance: f64,
    /// Needing more iterations fails the job.
    pub most: u64,
}

impl Default for ConjugateGradient {
    fn default() -> Self {
        Self { tolerance: 1e-12, most: 1000 }
    }
}

impl ConjugateGradient {
    /// [`linear_solve`] by this method. `b` holds this rank's own rows, with no halo or ghosts.
    #[track_caller]
    pub fn solve(self, comm: &Comm, apply: impl Fn(Traced) -> Traced, b: Traced) -> Traced {
        self.solve_preconditioned(comm, apply, b, |residual| residual)
    }

    /// `precondition` roughly inverts the matrix, and is symmetric positive definite too.
    #[track_caller]
    pub fn solve_preconditioned(
        self,
        comm: &Comm,
        apply: impl Fn(Traced) -> Traced,
        b: Traced,
        precondition: impl Fn(Traced) -> Traced,
    ) -> Traced {
        self.solve_from(comm, apply, b, precondition, None)
    }

    /// Starts from the best multiple of `guess`, so a poor one does no harm. The solution does not
    /// depend on it beyond the tolerance, and so it gets no derivative.
    #[track_caller]
    pub fn solve_from(
        self,
        comm: &Comm,
        apply: impl Fn(Traced) -> Traced,
        b: Traced,
        precondition: impl Fn(Traced) -> Traced,
        guess: impl Into<Option<Traced>>,
    ) -> Traced {
        let (tolerance, guess) = (self.tolerance, guess.into());
        ensure!(
            0.0 < tolerance && tolerance < 1.0,
            Bounds,
            "tolerance {tolerance} is not in (0, 1)"
        );
        if let Some(guess) = guess {
            let (given, wanted) = (guess.ty(), b.ty());
            let fits = given.shape == wanted.shape;
            ensure!(fits, Shape, "the guess is {given}, but the right side is {wanted}");
        }
        let apply = |x| keeping_site(|| apply(x));
        let precondition = |residual| keeping_site(|| precondition(residual));
        let solve = |b, guess| self.iterate(comm, &apply, b, &precondition, guess);
        let solve_transposed = |cotangent| {
            let solution = solve(cotangent, None);
            check_symmetry(comm, &apply, solution);
            solution
        };
        linear_solve(apply, b, |b| solve(b, guess), solve_transposed)
    }

    /// The form of Chronopoulos and Gear, in which a turn's sums are all taken at one point.
    fn iterate(
        self,
        comm: &Comm,
        apply: &impl Fn(Traced) -> Traced,
        b: Traced,
        precondition: &impl Fn(Traced) -> Traced,
        guess: Option<Traced>,
    ) -> Traced {
        let (b, size) = normalised(comm, b);
        let nothing = zeros(&b.shape());
        let (x, residual, scale) = match guess {
            Some(guess) => start_from(comm, apply, b, guess),
            None => (nothing, b, comm.sum(b * b)),
        };
        let target = scale * self.tolerance.powi(2);
        // Each pair is a vector and the matrix times it. `kept` is the share of the last direction
        // that the next one takes. The first turn has no direction yet, and only measures.
        let (none, [zero, one]) = ((nothing, nothing), [0.0, 1.0].map(Traced::from));
        let (x, .., error) = while_loop(
            self.most.saturating_add(1),
            (x, residual, none, none, (zero, one, one), one),
            |&(.., error), taken| taken.eq(0) | error.gt(target) & taken.le(self.most),
            |(x, residual, descent, last, (kept, length, progress), _), taken| {
                let direction = (descent.0 + kept * last.0, descent.1 + kept * last.1);
                let (x, residual) = (x + length * direction.0, residual - length * direction.1);
                let descent = precondition(residual);
                let image = apply(descent);
                let [error, next, curvature] =
                    dots(comm, [(residual, residual), (residual, descent), (descent, image)]);
                let kept = select(taken.eq(0), 0.0, next / progress);
                let length = next / select(error.eq(0), 1.0, curvature - kept * next / length);
                (x, residual, (descent, image), direction, (kept, length, next), error)
            },
        );
        let failure = format!(
            "conjugate gradients did not converge to {:e} in {} iterations; \
             is the matrix symmetric, positive definite and finite?",
            self.tolerance, self.most
        );
        check(error.le(target), &failure);
        x * size
    }
}

/// `x` divided by its size, and that size. A decaying adjoint is soon too small to square.
fn normalised(comm: &Comm, x: Traced) -> (Traced, Traced) {
    let size = comm.sum(x.abs());
    (x / select(size.eq(0), 1.0, size), size)
}

/// The multiple of `guess` that is nearest to the solution in the matrix's norm, its residual, and
/// the square of the norm of `b`. A guess that is zero or not finite counts for nothing.
fn start_from(
    comm: &Comm,
    apply: &impl Fn(Traced) -> Traced,
    b: Traced,
    guess: Traced,
) -> (Traced, Traced, Traced) {
    let (guess, _) = normalised(comm, guess.cast(DType::Float));
    let image = apply(guess);
    let [along, curvature, scale] = dots(comm, [(guess, b), (guess, image), (b, b)]);
    let helps = curvature.gt(0);
    let multiple = along / select(helps, curvature, 1.0);
    let part = |x: Traced| select(helps, multiple * x, 0.0);
    (part(guess), b - part(image), scale)
}

/// The method may converge on a matrix that is nearly symmetric, but would then solve the
/// wrong system in reverse. For a symmetric one, `u . A v` equals `v . A u`.
fn check_symmetry(comm: &Comm, apply: &impl Fn(Traced) -> Traced, u: Traced) {
    let (u, _) = normalised(comm, u);
    let v = u * u.abs();
    let (au, av) = (apply(u), apply(v));
    let [a, b, uu, vv, auau, avav] =
        dots(comm, [(u, av), (v, au), (u, u), (v, v), (au, au), (av, av)]);
    let symmetric = (a - b).abs().le(1e-7 * ((uu * avav).sqrt() + (vv * auau).sqrt()));
    check(symmetric, "conjugate gradients need a symmetric matrix");
}

fn dots<const N: usize>(comm: &Comm, pairs: [(Traced, Traced); N]) -> [Traced; N] {
    // Kernels write whole layers, so a stack of those needs no copies.
    let layer = |x: Traced| if let [len] = x.shape()[..] { x.reshape(&[1, len]) } else { x };
    let totals = comm.sums(stack(&pairs.map(|(a, b)| layer(a * b)), 0), 1);
    std::array::from_fn(|i| totals.get(index![i]))
}
