//! Linear systems, differentiated through their equation and not through a solver's iterations.

use crate::error::ensure;
use crate::trace::{Mark, keeping_site, mark};
use crate::{Carried, Comm, State, Traced, check, custom, index, select, stack, while_loop, zeros};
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
    solve_beside(apply, b, zeros(&[0]), solve, solve_transposed)
}

/// The transposed system is also solved if only `guess` needs a derivative. That derivative is zero
/// if the system has a solution. If it has none, the result kept a part of the guess that a singular
/// matrix does not see, and the solver fails the job.
#[track_caller]
fn solve_beside(
    apply: impl FnOnce(Traced) -> Traced,
    b: Traced,
    guess: Traced,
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
        (solution, b - image, guess),
        |(solution, ..)| solution,
        |_, _, cotangent| {
            (zeros(&solution.shape()), solve_transposed(cotangent), zeros(&guess.shape()))
        },
    )
}

/// Products with the matrix are renewed after this many turns, before their rounding errors show.
const RENEWED_EVERY: u64 = 16;
/// They are also renewed when the residual has shrunk by this factor, since those errors have not.
const RENEWED_BELOW: f64 = 1e-8;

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
    /// depend on it beyond the tolerance, and so its derivative is zero. If a singular matrix makes
    /// that untrue of the misfit, the gradient fails.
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
        let solve = |b, guess, hint| self.iterate(comm, &apply, b, &precondition, guess, hint);
        let hint = match guess {
            Some(_) => {
                " If it is singular, the solution keeps a part of the guess, which the misfit must not depend on"
            }
            None => "",
        };
        let solve_transposed = |cotangent| {
            let solution = solve(cotangent, None, hint);
            mark(zeros(&[0]), Mark::ExactRule);
            check_symmetry(comm, &apply, solution);
            solution
        };
        let start = guess.map_or_else(|| zeros(&[0]), |guess| guess.cast(DType::Float));
        solve_beside(apply, b, start, |b| solve(b, guess, ""), solve_transposed)
    }

    /// The pipelined form of Ghysels and Vanroose, in which a turn's sums travel together with the
    /// messages of `apply`. It carries the matrix's products along, and so must renew them often.
    fn iterate(
        self,
        comm: &Comm,
        apply: &impl Fn(Traced) -> Traced,
        b: Traced,
        precondition: &impl Fn(Traced) -> Traced,
        guess: Option<Traced>,
        hint: &str,
    ) -> Traced {
        let (b, size) = normalised(comm, b);
        let nothing = zeros(&b.shape());
        let (x, residual, scale) = match guess {
            Some(guess) => start_from(comm, apply, b, guess),
            None => (nothing, b, comm.sum(b * b)),
        };
        let target = scale * self.tolerance.powi(2);
        let lift = |x: Traced| {
            let descent = precondition(x);
            (descent, apply(descent))
        };
        let turn = |Turn { x, r, p, s, u, w, q, z, length, progress, done, .. }, floor: Traced| {
            let sums = start_dots(comm, [(r, r), (r, u), (u, w)]);
            let (m, n) = lift(w);
            let [error, next, curvature] = sums();
            let moved = error.gt(target) & error.gt(floor) & done.lt(self.most);
            let kept = select(done.eq(0), 0.0, next / progress);
            let step =
                select(moved, next, 0.0) / select(moved, curvature - kept * next / length, 1.0);
            let [s, q, z] = [(w, s), (m, q), (n, z)].map(|(new, old)| new + kept * old);
            let p = select(moved, u + kept * p, p);
            let (x, [r, u, w]) =
                (x + step * p, [(r, s), (u, q), (w, z)].map(|(a, b)| a - step * b));
            let (length, progress) = (select(moved, step, length), select(moved, next, progress));
            Turn { x, r, p, s, u, w, q, z, length, progress, error, done: done + moved, moved }
        };
        let one = Traced::from(1.0);
        let falls = (self.tolerance.ln() / RENEWED_BELOW.ln()).ceil() as u64;
        let ((x, ..), _, (error, ..), _) = while_loop(
            self.most / RENEWED_EVERY + falls + 2,
            ((x, residual, nothing), (one, one), (one, Traced::from(0), Traced::from(true)), scale),
            |&(_, _, (error, done, moved), _), _| moved | error.gt(target) & done.lt(self.most),
            |((x, r, p), (length, progress), (_, done, _), floor), _| {
                let sum = start_dots(comm, [(r, r)]);
                let s = apply(p);
                let ((u, w), (q, z), [error]) = (lift(r), lift(s), sum());
                let floor = select(error.le(floor), error * RENEWED_BELOW.powi(2), floor);
                let moved = true.into();
                let Turn { x, r, p, length, progress, error, done, moved, .. } = while_loop(
                    RENEWED_EVERY,
                    Turn { x, r, p, s, u, w, q, z, length, progress, error, done, moved },
                    |last, taken| last.moved & taken.lt(RENEWED_EVERY),
                    |last, _| turn(last, floor),
                );
                mark(error, Mark::Iterates);
                ((x, r, p), (length, progress), (error, done, moved), floor)
            },
        );
        mark(error, Mark::Iterates);
        let failure = format!(
            "conjugate gradients did not converge to {:e} in {} iterations; \
             is the matrix symmetric, positive definite and finite?{hint}",
            self.tolerance, self.most
        );
        check(error.le(target), &failure);
        x * size
    }
}

/// What one turn leaves to the next, with `A` for the matrix and `M` for the preconditioner.
#[derive(Clone)]
struct Turn {
    /// The solution, its residual, and the last direction.
    x: Traced,
    r: Traced,
    p: Traced,
    /// `A p`, `M r`, `A u`, `M s` and `A q`.
    s: Traced,
    u: Traced,
    w: Traced,
    q: Traced,
    z: Traced,
    /// The last step along `p`, and `r . u` before it.
    length: Traced,
    progress: Traced,
    /// `r . r` as the turn found it.
    error: Traced,
    /// The steps so far, and whether this turn took one. If it did not, the products are spoiled.
    done: Traced,
    moved: Traced,
}

impl State for Turn {
    fn visit(&mut self, visitor: &mut dyn FnMut(&mut Carried)) {
        let Self { x, r, p, s, u, w, q, z, length, progress, error, done, moved } = self;
        let parts = [x, r, p, s, u, w, q, z, length, progress, error, done, moved];
        parts.into_iter().for_each(|part| part.visit(visitor));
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
    start_dots(comm, pairs)()
}

/// Gives the means to wait for them.
fn start_dots<const N: usize>(
    comm: &Comm,
    pairs: [(Traced, Traced); N],
) -> impl Fn() -> [Traced; N] {
    // Kernels write whole layers, so a stack of those needs no copies.
    let layer = |x: Traced| if let [len] = x.shape()[..] { x.reshape(&[1, len]) } else { x };
    let request = comm.start_sum(stack(&pairs.map(|(a, b)| layer(a * b)), 0), &[N], true);
    move || {
        let totals = request.wait().data;
        std::array::from_fn(|i| totals.get(index![i]))
    }
}
