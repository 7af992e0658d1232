//! Linear systems that the model solves by itself, each of which is held to its equation.

use super::{fraction, probe, solve_beside, tally};
use crate::comm::teams_of;
use crate::error::ensure;
use crate::trace::{self, Claim, Mark, Subject, keeping_site};
use crate::{Comm, DType, Grid, Reduction, Traced, for_loop, insist, select, when, zeros};
use std::cell::OnceCell;

/// What such a solver is taken to reach, if it applies the matrix of another.
const USUAL_ERROR: f64 = 1e-8;
/// What rounding may leave of a product, relative to its terms.
const ROUNDING: f64 = 1e-12;
/// By how much a measure that rests on noise may miss the tolerance.
const MARGIN: f64 = 10.0;
/// Numbers below this have lost digits to underflow, as a decaying adjoint's do.
const UNDERFLOW: f64 = 1e-290;

/// [`LinearSolve::solve`] with its defaults.
#[track_caller]
pub fn linear_solve(
    apply: impl Fn(Traced) -> Traced,
    b: Traced,
    solve: impl FnOnce(Traced) -> Traced,
    solve_transposed: impl Fn(Traced) -> Traced,
) -> Traced {
    LinearSolve::default().solve(apply, b, solve, solve_transposed)
}

#[derive(Clone, Copy, Debug)]
pub struct LinearSolve<'a> {
    /// A solve fails the job if its residual's norm is above this, times that of its right side.
    pub tolerance: f64,
    /// The ranks that share the system, which must all make the call. By default they are those of
    /// the communicators that `apply` and `solve` use.
    pub comm: Option<&'a Comm>,
}

impl Default for LinearSolve<'_> {
    fn default() -> Self {
        Self { tolerance: 1e-6, comm: None }
    }
}

impl LinearSolve<'_> {
    /// The `x` for which `apply(x)` equals `b`. `apply` is linear in `x`, and derivatives reach all
    /// else that it uses. `solve` and `solve_transposed` map a right-hand side to its solution for
    /// the matrix and for its transpose; they are never differentiated.
    #[track_caller]
    pub fn solve(
        self,
        apply: impl Fn(Traced) -> Traced,
        b: Traced,
        solve: impl FnOnce(Traced) -> Traced,
        solve_transposed: impl Fn(Traced) -> Traced,
    ) -> Traced {
        let Self { tolerance, comm } = self;
        super::require_tolerance(tolerance);
        probe::note_solver(USUAL_ERROR);
        let fitting = |what: &str, x: Traced| {
            let (given, wanted) = (x.ty(), b.ty());
            let fits = given.shape == wanted.shape;
            ensure!(fits, Shape, "the {what} gives {given}, but the right side is {wanted}");
            x.cast(DType::Float)
        };
        let (apply, system) = (&|x| fitting("matrix", keeping_site(|| apply(x))), OnceCell::new());
        let solve = |b: Traced| {
            let ((x, images), used) = teams_of(|| {
                let x = keeping_site(|| solve(b)).cast(DType::Float);
                let [u, v, w] = noises(&x.shape());
                (x, images(apply, [x, x * u, x * v, u, v, w], &b.shape()))
            });
            let teams = comm.map_or(used, |comm| vec![comm.clone()]);
            system.get_or_init(|| System { apply, teams, tolerance }).check(b, x, images);
            x
        };
        let solve_transposed = |given: Traced, solution| {
            let system = system.get().expect("a function is traced before its rule");
            let rows = system.rows(solution, &b.shape());
            let found = |like: Traced, cells: &dyn Fn() -> Traced| {
                let cells = super::aside(zeros(&like.shape()), |none| select(cells(), 1.0, none));
                Claim::without_grid(Subject::Found, &[like], cells.gt(0))
            };
            // A solver could spread the NaN that a later solve has left in a wall.
            let was_spoilt = || rows.is_lone & given.isnan();
            let side = select(found(given, &was_spoilt), 0.0, given);
            let solve = |b| fitting("transposed solver", keeping_site(|| solve_transposed(b)));
            let x = solve(side);
            let spoilt = found(x, &|| match x.shape() == given.shape() {
                true => {
                    system.check_faint(&rows, [side, x], solve);
                    system.check_transposed(&rows, side, x) | was_spoilt()
                }
                false => system.check_transposed(&rows, side, x),
            });
            // A division is what the error's message traces a NaN back to.
            select(spoilt, 0.0, x) / select(spoilt, 0.0, 1.0)
        };
        solve_beside(apply, |b| b, b, zeros(&[0]), solve, solve_transposed)
    }
}

struct System<'a> {
    apply: &'a dyn Fn(Traced) -> Traced,
    teams: Vec<Comm>,
    tolerance: f64,
}

/// What two products show of the matrix, and the noises that its transpose is tested with.
struct Rows {
    has_equation: Traced,
    /// Whether a row reads no other unknown.
    is_lone: Traced,
    size: Traced,
    noises: [Traced; 2],
}

impl System<'_> {
    /// It holds too with each row divided by its size, so that large rows hide no others.
    fn check(&self, b: Traced, x: Traced, [image, xu, xv, u, v, w]: [Traced; 6]) {
        let sizes = u.abs() + v.abs() + w.abs();
        let counts = sizes.gt(0) & sizes.isfinite() & !is_left_as_land(x, b);
        // A gap in the right side may stay one.
        let counts = counts & (b.isfinite() | image.isfinite());
        let residual = (b - image).abs() - ROUNDING * (xu.abs() + xv.abs()) - UNDERFLOW;
        let residual = select(residual.lt(0), 0.0, residual);
        let fields = [residual, b, residual / sizes, b / sizes];
        let [left, side, left_by_rows, by_rows] =
            self.norms(fields.map(|x| select(counts, x, 0.0)));
        let is_solved = left.le(self.tolerance * side)
            & left_by_rows.le(MARGIN * self.tolerance * by_rows)
            & left.isfinite();
        insist(is_solved, &self.failure("`solve`", "the matrix"));
    }

    /// For a forward solution, and equations of this shape.
    fn rows(&self, solution: Traced, equations: &[usize]) -> Rows {
        let unknowns = &solution.shape()[..];
        let count_calls = || {
            trace::with(|recorder| {
                let results = recorder.marks.values().filter(|x| matches!(x, Mark::Result { .. }));
                [results.count(), recorder.origins.len()]
            })
        };
        let ([u, v, w], [collectives, of_grids]) = (noises(unknowns), count_calls());
        let [au, av] = images(self.apply, [u, v], equations);
        let size = au.abs() + av.abs();
        let is_lone = match unknowns == equations {
            true => (au * v - av * u).abs().le(1e-13 * size),
            false => false.into(),
        };
        // A residual may cancel between tiles that have the same noise. But a matrix that takes a
        // collective may count on all ranks holding the same unknowns. If it uses a grid too, their
        // solutions tell.
        let [all_collectives, all_of_grids] = count_calls();
        let may_be_shared = all_collectives > collectives;
        let teams = self.teams.iter().filter(|_| !may_be_shared || all_of_grids > of_grids);
        let noises = teams.fold([u, w], |noises, team| {
            let mut place = team.scan(1.0, Reduction::Sum);
            if may_be_shared {
                let own = select(solution.isfinite(), solution * v, 0.0).sum();
                let [all, ranks] = tally(team, [own, 1.0.into()]);
                let [spread] = tally(team, [(own - all / ranks).abs()]);
                place = select(spread.le(self.tolerance * all.abs()), 1.0, place);
            }
            noises.map(|noise| 2.0 * fraction(noise * place) - 1.0)
        });
        Rows { has_equation: size.gt(0) & size.isfinite(), is_lone, size, noises }
    }

    /// The transpose is known only by `x . A v = b . v`, which must hold for any noise `v`.
    ///
    /// A solver may leave out rows that only fix a value, as at a wall. If it has, this gives those
    /// rows, so that the job fails only if the gradient needs them.
    fn check_transposed(&self, rows: &Rows, b: Traced, x: Traced) -> Traced {
        let Rows { has_equation, is_lone, noises: [u, w], .. } = *rows;
        // Only then is each unknown known to have a row of its own.
        let counts = match x.shape() == b.shape() {
            true => has_equation & !is_left_as_land(x, b),
            false => true.into(),
        };
        let walls = counts & is_lone;
        let counts = counts & (b.isfinite() | !is_lone);
        let probes = [(u, !is_lone), (w, !is_lone), (u, is_lone), (w, is_lone)];
        let probes = probes.map(|(noise, rows)| select(counts & rows, noise, 0.0));
        let images = images(self.apply, probes, &x.shape());
        let [first, second, third, fourth] = [0, 1, 2, 3].map(|i| {
            let given = select(probes[i].eq(0), 0.0, b * probes[i]);
            let found = select(has_equation & images[i].ne(0), x * images[i], 0.0);
            let [scale] = self.norms([given]);
            let ([given], [found, terms]) = (self.sums([given]), self.sums([found, found.abs()]));
            // What is not finite goes on, and fails the job where it began.
            (found - given).abs().gt(MARGIN * self.tolerance * scale + ROUNDING * terms + UNDERFLOW)
        });
        let [joined] = self.sums([probes[0].abs()]);
        let is_wrong = first | second | joined.eq(0) & (third | fourth);
        insist(!is_wrong, &self.failure("`solve_transposed`", "the matrix's transpose"));
        walls & (third | fourth)
    }

    /// The residual's norm says nothing of unknowns whose cotangents are faint, as in a large unit. A
    /// sound solver leaves the far tails of an adjoint just as rough. So if some are, it must solve
    /// for a right side that lies on those unknowns alone.
    fn check_faint(&self, rows: &Rows, [b, x]: [Traced; 2], solve: impl Fn(Traced) -> Traced) {
        let Rows { has_equation, is_lone, size, noises: [u, _] } = *rows;
        super::aside(zeros(&[0]), |none| {
            let counts = has_equation & !is_left_as_land(x, b) & b.isfinite();
            let [whole] = self.norms([select(counts, b, 0.0)]);
            let [joined] = self.sums([select(counts & !is_lone, 1.0, 0.0)]);
            let is_faint = b.ne(0) & b.abs().lt(self.tolerance.sqrt() * whole);
            let is_faint = is_faint & counts & (!is_lone | joined.eq(0));
            // Each unknown is weighed by its own terms.
            let terms = b.abs() + (size * x).abs();
            let v = select(is_faint & terms.gt(UNDERFLOW), u / terms, 0.0);
            let probes = [v, select(is_faint, u / size, 0.0), zeros(&b.shape()) + 1.0];
            let [image, side, row_sums] = images(self.apply, probes, &b.shape());
            let gaps =
                select(has_equation & image.ne(0), x * image, 0.0) - select(v.ne(0), b * v, 0.0);
            let is_held = counts & !is_lone & row_sums.abs().gt(ROUNDING * size);
            let [gap, held] = self.sums([gaps, select(is_held, 1.0, 0.0)]);
            // If the level is free, the transpose has no solution for most right sides.
            let is_regular = held.gt(0) | joined.eq(0);
            let trial = || {
                let side = select(counts & (!is_lone | joined.eq(0)), side, 0.0);
                self.check_transposed(rows, side, solve(side));
            };
            when(is_regular & gap.abs().gt(MARGIN * self.tolerance), trial, || ());
            none
        });
    }

    fn failure(&self, solver: &str, matrix: &str) -> String {
        format!(
            "{solver} did not converge to {:e} for {matrix}. It must solve for any right side, as \
             a tangent's or an adjoint's is unlike the last. Start it from zero, give it more \
             iterations, or state what it reaches as the `tolerance` of `linear_solve`",
            self.tolerance
        )
    }

    fn sums<const N: usize>(&self, fields: [Traced; N]) -> [Traced; N] {
        self.teams.iter().fold(fields.map(Traced::sum), |sums, team| tally(team, sums))
    }

    /// Scaled first, since the squares could underflow or overflow.
    fn norms<const N: usize>(&self, fields: [Traced; N]) -> [Traced; N] {
        let scales = self.sums(fields.map(Traced::abs));
        let scaled = std::array::from_fn(|i| fields[i] / select(scales[i].eq(0), 1.0, scales[i]));
        let squares: [_; N] = self.sums(scaled.map(|x| x * x));
        std::array::from_fn(|i| scales[i] * squares[i].sqrt())
    }
}

/// The land in which a solver has put a zero or a gap, if its cells are those of the right side.
fn is_left_as_land(x: Traced, b: Traced) -> Traced {
    let wet = Grid::water_in(x).filter(|_| x.shape() == b.shape());
    wet.map_or(false.into(), |wet| !wet & (x.eq(0) | !x.isfinite()))
}

/// The matrix times each array, from one copy of its instructions.
fn images<const N: usize>(
    apply: &dyn Fn(Traced) -> Traced,
    arrays: [Traced; N],
    shape: &[usize],
) -> [Traced; N] {
    for_loop(N as u64, [zeros(shape); N], |mut images, turn| {
        images[0] = apply((1..N).fold(arrays[0], |x, i| select(turn.eq(i), arrays[i], x)));
        images.rotate_left(1);
        images
    })
}

/// Between -1 and 1. They are the same on every rank.
fn noises(shape: &[usize]) -> [Traced; 3] {
    let mut noise = super::noise_from(0, shape);
    [(); 3].map(|()| {
        noise = probe::another(noise);
        2.0 * fraction(noise) - 1.0
    })
}
