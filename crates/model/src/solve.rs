//! Equations, differentiated at their solution and not through a solver's iterations.

mod basins;
mod convergence;
mod fixed_point;
mod norm;
mod own;
mod probe;
mod regular;
mod rows;
mod terms;
mod transpose;
mod walls;
mod waves;

pub use basins::Singular;
pub use fixed_point::FixedPoint;
pub use own::{LinearSolve, linear_solve};

use crate::error::ensure;
use crate::trace::{self, Mark, emit_as, keeping_site, mark};
use crate::{Comm, Traced, custom_as, for_loop, index, insist, select, stack, while_loop, zeros};
use basins::Basins;
use ebbtide_ir::{DType, MAX_AXES, MAX_STEPS, Op, Role};
use norm::Norm;
use probe::Probe;
use regular::Regular;
use rows::Attempt;
use transpose::Transpose;
use walls::Walls;
use waves::Waves;

/// The transposed system is also solved if only `guess` needs a derivative. That derivative is zero
/// unless the matrix is singular, which the solver then finds out. It is given the forward solution too.
/// Both solvers are for the equations as `combined` makes them.
#[track_caller]
fn solve_beside(
    apply: impl FnOnce(Traced) -> Traced,
    combined: impl Fn(Traced) -> Traced,
    b: Traced,
    guess: Traced,
    solve: impl FnOnce(Traced) -> Traced,
    solve_transposed: impl FnOnce(Traced, Traced) -> Traced,
) -> Traced {
    // A tangent's solve replaces this copy, and leaves any other use of `b` alone.
    let copy = |x: Traced| emit_as(Op::Reshape, &[x], &x.ty());
    let b = copy(b.cast(DType::Float));
    let side = keeping_site(|| combined(b));
    // Inside `custom`, the solver's messages have no adjoints even if they share `apply`'s tags.
    let solution =
        keeping_site(|| custom_as(Role::Solver, (), |()| solve(copy(side)), |(), _, _| ()))
            .stop_gradient();
    let image = keeping_site(|| apply(solution));
    let (given, wanted) = (image.ty(), b.ty());
    ensure!(given == wanted, Shape, "the matrix gives {given}, but the right side is {wanted}");
    // A change in the residual moves the solution by the inverse of the matrix times that change.
    custom_as(
        Role::Solution,
        (solution, keeping_site(|| combined(b - image)), guess),
        |(solution, ..)| solution,
        |(solution, ..), _, cotangent| {
            let adjoint = solve_transposed(cotangent, solution);
            (zeros(&solution.shape()), adjoint, zeros(&guess.shape()))
        },
    )
}

/// How often the method may start, each time from the true residual of its last solution.
const STARTS: u64 = 4;
/// What rounding leaves of a residual, relative to the norms of the matrix and the solution.
const ROUNDING: f64 = 4.0 * f64::EPSILON;
/// How much further off the measure by rows may end, since noise shows their sizes only roughly.
const SLACK_OF_ROWS: f64 = 100.0;
/// Rounding excuses no relative residual above this, which is a sign of a singular matrix.
const MOST_EXCUSED: f64 = 1e-3;
/// The norm of what may be left of noise that is smoothed. Any one wave has about 0.3 of it at first.
const SMOOTHED: f64 = 0.03;
const UNDECLARED: &str = " If it is singular, pass `singular=True`. If a row only fixes a value, \
    move that to the right side of the others";
const UNLABELLED: &str = " If it has basins that are not joined, give each its label in `singular`";

/// Conjugate gradients, for a symmetric positive definite matrix whose unknowns are spread over
/// the ranks. Its sums are exact, so it takes the same iterations for every rank count.
#[derive(Clone, Copy, Debug)]
pub struct ConjugateGradient {
    /// The norm of the residual to stop at, relative to that of the right-hand side. The true
    /// residual may exceed it by the rounding of the matrix's product. It holds too, within a factor
    /// of ten, with each row divided by its size.
    pub tolerance: f64,
    /// Needing more iterations fails the job. Each restart for small rows may take as many again.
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
    /// depend on it beyond the tolerance, and so its derivative is zero.
    #[track_caller]
    pub fn solve_from(
        self,
        comm: &Comm,
        apply: impl Fn(Traced) -> Traced,
        b: Traced,
        precondition: impl Fn(Traced) -> Traced,
        guess: impl Into<Option<Traced>>,
    ) -> Traced {
        self.solve_any(comm, apply, b, precondition, guess.into(), None)
    }

    /// The same for a matrix that leaves the solution's level free, whatever the inputs are. The job
    /// fails unless `b` adds up to zero in each basin, and the solution then does so too. The methods
    /// above give no gradient for such a matrix.
    #[track_caller]
    pub fn solve_singular(
        self,
        comm: &Comm,
        apply: impl Fn(Traced) -> Traced,
        b: Traced,
        precondition: impl Fn(Traced) -> Traced,
        guess: impl Into<Option<Traced>>,
        singular: Singular,
    ) -> Traced {
        let apply = |x| keeping_site(|| apply(x));
        let x = self.solve_without_mean(comm, apply, b, precondition, guess, singular);
        // Apart from the solver, which a tangent runs on a right side of its own.
        let check = |()| {
            let probe = Probe::new(comm, &apply, &b.shape(), self.tolerance);
            Basins::new(comm, singular, &probe).check_balance(b, self.tolerance);
        };
        custom_as(Role::Solver, (), check, |(), (), ()| ());
        x
    }

    /// The same, but each basin's mean is first taken out of `b`.
    #[track_caller]
    pub fn solve_without_mean(
        self,
        comm: &Comm,
        apply: impl Fn(Traced) -> Traced,
        b: Traced,
        precondition: impl Fn(Traced) -> Traced,
        guess: impl Into<Option<Traced>>,
        singular: Singular,
    ) -> Traced {
        self.solve_any(comm, apply, b, precondition, guess.into(), Some(singular))
    }

    #[track_caller]
    fn solve_any(
        self,
        comm: &Comm,
        apply: impl Fn(Traced) -> Traced,
        b: Traced,
        precondition: impl Fn(Traced) -> Traced,
        guess: Option<Traced>,
        singular: Option<Singular>,
    ) -> Traced {
        let (tolerance, shape) = (self.tolerance, b.shape());
        state_tolerance(tolerance);
        if let Some(guess) = guess {
            let (given, wanted) = (guess.ty(), b.ty());
            let fits = given.shape == wanted.shape;
            ensure!(fits, Shape, "the guess is {given}, but the right side is {wanted}");
        }
        if let Some(Singular::Basins(labels)) = singular {
            let (given, wanted) = (labels.ty(), b.ty());
            let fits = given.shape == wanted.shape;
            ensure!(fits, Shape, "the basins' labels are {given}, but the right side is {wanted}");
        }
        let as_given = |x| {
            let image = keeping_site(|| apply(x));
            let (given, wanted) = (image.ty(), b.ty());
            let fits = given.shape == wanted.shape;
            ensure!(fits, Shape, "the matrix gives {given}, but the right side is {wanted}");
            image
        };
        let may_have_walls = !matches!(singular, Some(Singular::Everywhere));
        let walls = keeping_site(|| may_have_walls.then(|| Walls::new(comm, &as_given, &shape)));
        let apply = |x| walls.as_ref().map_or_else(|| as_given(x), |walls| walls.apply(x));
        let precondition = |residual| {
            let given = |residual| keeping_site(|| precondition(residual));
            walls.as_ref().map_or_else(|| given(residual), |walls| walls.descent(given, residual))
        };
        let probe = || Probe::new(comm, &apply, &shape, tolerance);
        let iterate = |b, guess, hint| self.iterate(comm, &apply, b, &precondition, guess, hint);
        let solve_in = |basins: &Basins, b, guess: Option<Traced>| {
            let guess = guess.map(|guess| basins.centred(guess.cast(DType::Float)));
            basins.centred(iterate(basins.balanced(b), guess, UNLABELLED))
        };
        let roughly = |b, norm: Norm, target: f64| {
            self.descend(comm, &apply, &precondition, (b, norm), target.into(), 0.into()).0
        };
        let solve = |b| {
            let Some(singular) = singular else { return iterate(b, guess, UNDECLARED) };
            let probe = probe();
            let basins = Basins::new(comm, singular, &probe);
            basins.check(&apply, &probe);
            solve_in(&basins, b, guess)
        };
        let solve_transposed = |cotangent, forward| {
            let (probe, apply) = (&probe(), &apply);
            let basins = singular.map(|singular| Basins::new(comm, singular, probe));
            let solve = |b| match &basins {
                Some(basins) => solve_in(basins, b, None),
                None => iterate(b, None, UNDECLARED),
            };
            let transpose = Transpose { comm, apply, probe, forward };
            let solution =
                transpose.solve(cotangent, solve, |noise| roughly(noise, Norm::Plain, SMOOTHED));
            mark(zeros(&[0]), Mark::ExactRule);
            solution
        };
        let start = guess.map_or_else(|| zeros(&[0]), |guess| guess.cast(DType::Float));
        // The image has a cotangent only if the matrix has a derivative, and only that can be wrong.
        let check_waves = |_, _, cotangent| {
            let probe = &probe();
            let basins = singular.map(|singular| Basins::new(comm, singular, probe));
            // Noise may have more digits to lose than the model asks of its own right sides.
            let patient = Self { most: self.most.saturating_mul(STARTS).min(MAX_STEPS), ..self };
            Waves { comm, apply: &apply, weights: probe.weights(&precondition), probe, basins }
                .check(|b, left| {
                    patient.descend(comm, &apply, &precondition, b, left.into(), 0.into()).0
                });
            cotangent
        };
        let check_levels = |_, _, cotangent| {
            let probe = &probe();
            let basins = singular.map(|singular| Basins::new(comm, singular, probe));
            let rows = basins.iter().fold(probe.is_joined, |rows, basins| rows & !basins.covers());
            let regular = Regular { comm, apply: &apply, probe, rows, most: self.most };
            regular.check(probe.weights(&precondition), |b, norm| roughly(b, norm, regular::ROUGH));
            cotangent
        };
        let x = solve_beside(
            |x| {
                let image = as_given(x);
                walls.iter().for_each(|walls| walls.check(comm, x, image));
                custom_as(Role::Test, image, |image| image, check_waves)
            },
            |b| walls.as_ref().map_or(b, |walls| walls.moved(b)),
            b,
            start,
            solve,
            solve_transposed,
        );
        match singular {
            Some(Singular::Everywhere) => x,
            _ => custom_as(Role::Test, x, |x| x, check_levels),
        }
    }

    /// The usual form of the method. The residual that it carries drifts from the true one, so that
    /// is worked out at the end, and the method starts again from it if need be. It also does so if
    /// small rows are left unsolved, and then weighs those more.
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
        let (target, most_excused) = (self.tolerance * scale.sqrt(), MOST_EXCUSED * scale.sqrt());
        let attempt = |x, residual| Attempt { b, x, residual, tolerance: self.tolerance };
        let (no, unknown) = (Traced::from(false), Traced::from(f64::INFINITY));
        let ((x, residual, _), (has_ended, pass, are_all_seen), error, allowed, _) = while_loop(
            STARTS,
            ((x, residual, nothing + 1.0), (no, no, no), unknown, target, Traced::from(0)),
            |&(_, (_, pass, _), error, allowed, done), starts| {
                let is_unsolved = error.gt(allowed) | error.le(allowed) & !pass;
                starts.eq(0) | is_unsolved & done.lt(self.most) & starts.lt(STARTS)
            },
            |((x, residual, weights), _, error, allowed, done), _| {
                let was_near = error.le(allowed);
                let (step, left, done) = self.descend(
                    comm,
                    apply,
                    precondition,
                    (residual, Norm::Weighted(weights)),
                    target,
                    done,
                );
                let (x, has_ended) = (x + step, left.le(target));
                let residual = b - apply(x);
                // Rounding errors lie in the largest rows, so they show the norm of the matrix.
                let image = apply(residual);
                let [error, image, length] =
                    dots(comm, [(residual, residual), (image, image), (x, x)]).map(Traced::sqrt);
                let rounding = ROUNDING * length * (image / select(error.gt(0), error, 1.0));
                let allowed = target + select(rounding.lt(most_excused), rounding, most_excused);
                let allowed = select(has_ended | was_near, allowed, 0.0);
                let rows = attempt(x, residual).by_values(comm, apply);
                let findings = (has_ended, rows.pass(1.0), rows.are_all_seen);
                let done = select(error.le(allowed), 0, done);
                ((x, residual, rows.weights(target)), findings, error, allowed, done)
            },
        );
        let failure = format!(
            "conjugate gradients did not converge to {:e} in {} iterations; \
             is the matrix symmetric, positive definite and finite?{hint}. If a solver applies it, \
             give that one a smaller `tolerance`, or this one a larger",
            self.tolerance, self.most
        );
        insist(error.le(target) | error.le(allowed), &failure);

        let rows = attempt(x, residual).by_places(comm, apply, !(pass & are_all_seen));
        let failure = "conjugate gradients left some rows unsolved, since others are far larger; \
             precondition by the diagonal, raise `most`, or move fixed values to the right side in \
             place of a penalty";
        insist(rows.pass(select(has_ended, SLACK_OF_ROWS, 1.0)), failure);
        x * size
    }

    /// Gives the step that removes a residual, the norm of what is left, and the turns so far.
    fn descend(
        self,
        comm: &Comm,
        apply: &impl Fn(Traced) -> Traced,
        precondition: &impl Fn(Traced) -> Traced,
        (residual, norm): (Traced, Norm),
        target: Traced,
        done: Traced,
    ) -> (Traced, Traced, Traced) {
        let measure = |residual: Traced| {
            let descent = precondition(residual);
            let [error, progress] = norm.and_progress(comm, residual, descent, target);
            (descent, error, progress)
        };
        let (direction, error, progress) = measure(residual);
        let (step, .., error, done) = while_loop(
            self.most,
            (zeros(&residual.shape()), residual, direction, progress, error, done),
            |&(.., error, done), _| error.gt(target) & done.lt(self.most),
            |(step, residual, direction, progress, _, done), _| {
                let image = apply(direction);
                let [curvature] = dots(comm, [(direction, image)]);
                let length = progress / curvature;
                let residual = residual - length * image;
                let (descent, error, next) = measure(residual);
                let turned = descent + next / progress * direction;
                (step + length * direction, residual, turned, next, error, done + 1)
            },
        );
        (step, error, done)
    }
}

/// Tells a solver that uses this one, and the comparison of divisions, how exact it is.
#[track_caller]
fn state_tolerance(tolerance: f64) {
    require_tolerance(tolerance);
    probe::note_solver(tolerance);
    trace::with(|recorder| recorder.loosest_solve = recorder.loosest_solve.max(tolerance));
}

#[track_caller]
fn require_tolerance(tolerance: f64) {
    ensure!(0.0 < tolerance && tolerance < 1.0, Bounds, "tolerance {tolerance} is not in (0, 1)");
}

/// A rule must be linear in the cotangents that several ranks share, and its loops are exempt from
/// that check. Work that only tests them may be too.
fn aside<S: crate::State>(x: S, work: impl Fn(S) -> S) -> S {
    for_loop(1, x, |x, _| work(x))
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

/// Numbers between 1 and 2 with no pattern.
fn noise(comm: &Comm, shape: &[usize]) -> Traced {
    // Ranks that differ in a constant are compiled apart, so only those with few cells do.
    noise_from(if shape.iter().product::<usize>() < 16 { 16 * comm.rank() } else { 0 }, shape)
}

fn noise_from(first: usize, shape: &[usize]) -> Traced {
    let places = (zeros(&[shape.iter().product()]) + 1.0).cumsum(0);
    // Cells on either side of a cut may have the same place, if their tiles differ in width.
    let first = first as f64 + 1.0 / (1 + shape.last().unwrap_or(&0)) as f64;
    (1.0 + fraction(1e4 * (places + first).sin())).reshape(shape)
}

/// `x % 1`, at a small part of its cost.
fn fraction(x: Traced) -> Traced {
    x - x.floor()
}

fn dots<const N: usize>(comm: &Comm, pairs: [(Traced, Traced); N]) -> [Traced; N] {
    let totals = comm.sums(layers(pairs.map(|(a, b)| a * b)), 1);
    std::array::from_fn(|i| totals.get(index![i]))
}

/// The sums of some fields, for a test.
fn tally<const N: usize>(comm: &Comm, fields: [Traced; N]) -> [Traced; N] {
    let totals = comm.tally(layers(fields));
    std::array::from_fn(|i| totals.get(index![i]))
}

/// Kernels write whole layers, so a stack of those needs no copies.
fn layers<const N: usize>(fields: [Traced; N]) -> Traced {
    let layer = |x: Traced| match x.shape().len() {
        1 | MAX_AXES => x.reshape(&[1, x.size()]),
        _ => x,
    };
    stack(&fields.map(layer), 0)
}
