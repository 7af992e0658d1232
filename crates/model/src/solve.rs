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
        let tolerance = self.tolerance;
        ensure!(
            0.0 < tolerance && tolerance < 1.0,
            Bounds,
            "tolerance {tolerance} is not in (0, 1)"
        );
        let apply = |x| keeping_site(|| apply(x));
        let precondition = |residual| keeping_site(|| precondition(residual));
        let solve = |b| self.iterate(comm, &apply, b, &precondition);
        linear_solve(apply, b, solve, |cotangent| {
            let solution = solve(cotangent);
            check_symmetry(comm, &apply, solution);
            solution
        })
    }

    fn iterate(
        self,
        comm: &Comm,
        apply: &impl Fn(Traced) -> Traced,
        b: Traced,
        precondition: &impl Fn(Traced) -> Traced,
    ) -> Traced {
        // A decaying adjoint is soon too small to square.
        let size = comm.sum(b.abs());
        let residual = b / select(size.eq(0), 1.0, size);
        let measure = |residual: Traced| {
            let descent = precondition(residual);
            let [error, progress] = dots(comm, [(residual, residual), (residual, descent)]);
            (descent, error, progress)
        };
        let (direction, error, progress) = measure(residual);
        let target = error * self.tolerance.powi(2);
        let (x, .., error) = while_loop(
            self.most,
            (zeros(&b.shape()), residual, direction, progress, error),
            |&(.., error), taken| error.gt(target) & taken.lt(self.most),
            |(x, residual, direction, progress, _), _| {
                let image = apply(direction);
                let length = progress / comm.sum(direction * image);
                let residual = residual - length * image;
                let (descent, error, next) = measure(residual);
                (
                    x + length * direction,
                    residual,
                    descent + next / progress * direction,
                    next,
                    error,
                )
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

/// The method may converge on a matrix that is nearly symmetric, but would then solve the
/// wrong system in reverse. For a symmetric one, `u . A v` equals `v . A u`.
fn check_symmetry(comm: &Comm, apply: &impl Fn(Traced) -> Traced, u: Traced) {
    let size = comm.sum(u.abs());
    let u = u / select(size.eq(0), 1.0, size);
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
