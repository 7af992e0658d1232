//! Rows that only fix a value, which other rows read. Moving those values to the right side of the
//! others makes the matrix symmetric.
//!
//! That only combines the equations, so it changes neither their solution nor any derivative.

use super::probe::Probe;
use super::tally;
use crate::trace::{self, Claim, Subject};
use crate::{Comm, Traced, custom_as, insist, select};
use ebbtide_ir::Role;

pub struct Walls<'a> {
    apply: &'a dyn Fn(Traced) -> Traced,
    /// That of those rows, and zero in the others.
    diagonal: Traced,
}

impl<'a> Walls<'a> {
    pub fn new(comm: &Comm, apply: &'a dyn Fn(Traced) -> Traced, shape: &[usize]) -> Self {
        // The reverse pass works this out again, where it would keep what a solver had found.
        let product = |x| apply(x).stop_gradient();
        // With noise of its own, no rank would be seen to hold the same system as another. But ranks
        // whose matrix works on a grid do not, and a cell must differ from its neighbours.
        let uses_of_grids = || trace::with(|recorder| recorder.origins.len());
        let earlier = uses_of_grids();
        let noise = || match uses_of_grids() > earlier {
            true => super::noise(comm, shape),
            false => super::noise_from(0, shape),
        };
        let Probe { noise, image, row_sums, is_joined, joined: [(_, of_joined)], .. } =
            Probe::by(shape, noise, &product, 0.0);
        // A row of zeros has no equation.
        let is_fixed = !is_joined & !image.eq(0);
        let of_fixed = product(select(is_fixed, noise, 0.0));
        let rows = [is_fixed & of_joined.ne(0), is_joined & of_fixed.ne(0)];
        let [reads, is_read] = tally(comm, rows.map(|rows| select(rows, 1.0, 0.0)));
        // No symmetric matrix has rows that are read but do not read.
        let is_wall = is_fixed & reads.eq(0) & is_read.gt(0);
        let is_wall = Claim::without_grid(Subject::Found, &[row_sums], is_wall);
        Self { apply, diagonal: select(is_wall, row_sums, 0.0) }
    }

    /// Noise may miss that a row reads others, as it does an unknown in a far smaller unit.
    pub fn check(&self, comm: &Comm, x: Traced, image: Traced) {
        let test = |()| {
            let is_off =
                (image - self.diagonal * x).abs().gt(1e-9 * image.abs() + f64::MIN_POSITIVE);
            let [rows] = tally(comm, [select(self.diagonal.ne(0) & is_off, 1.0, 0.0)]);
            insist(rows.eq(0), "conjugate gradients need a symmetric matrix");
        };
        custom_as(Role::Solver, (), test, |(), (), ()| ());
    }

    /// A right side or a residual, for the symmetric matrix.
    pub fn moved(&self, b: Traced) -> Traced {
        let is_wall = self.diagonal.ne(0);
        let values = select(is_wall, b, 0.0) / select(is_wall, self.diagonal, 1.0);
        select(is_wall, b, b - (self.apply)(values))
    }

    /// Walls are solved apart, since a preconditioner may leave them out or spread them inwards.
    pub fn descent(&self, precondition: impl Fn(Traced) -> Traced, residual: Traced) -> Traced {
        let is_wall = self.diagonal.ne(0);
        let inverse = 1.0 / select(is_wall, self.diagonal, 1.0);
        select(is_wall, inverse * residual, precondition(select(is_wall, 0.0, residual)))
    }

    /// The product with the symmetric matrix.
    pub fn apply(&self, x: Traced) -> Traced {
        let is_wall = self.diagonal.ne(0);
        select(is_wall, self.diagonal * x, (self.apply)(select(is_wall, 0.0, x)))
    }
}
