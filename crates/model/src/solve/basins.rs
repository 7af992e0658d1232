//! The basins in which a singular matrix leaves the level free, as under a rigid lid.

use super::dots;
use super::probe::Probe;
use crate::{Comm, DType, Traced, insist, select, while_loop, zeros};

/// What rounding may leave of a basin's row sums, relative to the sizes of its rows.
const NIL: f64 = 1e-12;
const MOST_BASINS: u64 = 10_000;

/// Where a constant can be added to the solution of a singular system.
#[derive(Clone, Copy, Debug)]
pub enum Singular {
    /// In one basin, of all the rows that read other unknowns.
    Everywhere,
    /// In each basin by itself. A row's label is its basin's number from 1, or 0 if it is in none.
    Basins(Traced),
}

pub(super) struct Basins<'a> {
    comm: &'a Comm,
    labels: Traced,
}

impl<'a> Basins<'a> {
    pub fn new(comm: &'a Comm, singular: Singular, probe: &Probe) -> Self {
        let labels = match singular {
            Singular::Everywhere => probe.is_joined,
            Singular::Basins(labels) => labels,
        };
        Self { comm, labels: labels.cast(DType::Float) }
    }

    pub fn covers(&self) -> Traced {
        self.labels.gt(0)
    }

    /// Fails the job unless the matrix sends a field to zero that has its own level in each basin.
    pub fn check(&self, apply: &dyn Fn(Traced) -> Traced, probe: &Probe) {
        let labels = self.labels;
        insist(
            labels.ge(0) & labels.le(MOST_BASINS) & labels.eq(labels.floor()),
            &format!("the labels in `singular` must be whole numbers from 0 to {MOST_BASINS}"),
        );
        let [sums, sizes] = self.means([apply(labels).abs(), labels * probe.sizes()]);
        insist(
            sums.le(NIL.max(probe.error) * sizes),
            "`singular` names a basin whose level the matrix does not leave free. Leave `singular` \
             out if the matrix is regular. Otherwise give it a label for each row: 1, 2 and so on \
             for the closed basins, and 0 elsewhere",
        );
    }

    /// Fails the job unless `b` adds up to zero in each basin, as only then is there a solution.
    pub fn check_balance(&self, b: Traced, tolerance: f64) {
        let (b, terms) = (b.cast(DType::Float), super::terms::size_of_terms(b));
        let allowed = tolerance * b.abs() + super::ROUNDING * select(terms.isfinite(), terms, 0.0);
        let [mean, allowed] = self.means([b, allowed]);
        insist(
            mean.abs().le(allowed + f64::MIN_POSITIVE),
            "the right side does not add up to zero in a closed basin, so the equation has no \
             solution. Balance what flows in and out. If the mean is only rounding, or is meant \
             to be taken out, pass `remove_mean=True` (in Rust, call `solve_without_mean`)",
        );
    }

    /// `x` less its mean in each basin.
    pub fn centred(&self, x: Traced) -> Traced {
        let [mean] = self.means([x]);
        x - mean
    }

    /// A right side that has a solution. What is left of one that was nearly level is mostly
    /// rounding, which has a mean of its own.
    pub fn balanced(&self, b: Traced) -> Traced {
        self.centred(self.centred(b))
    }

    /// For each field, its mean over each row's basin, and zero in the rows that have none.
    fn means<const N: usize>(&self, fields: [Traced; N]) -> [Traced; N] {
        let Self { comm, labels } = *self;
        let nothing = zeros(&labels.shape());
        let (means, _) = while_loop(
            MOST_BASINS,
            ([nothing; N], Traced::from(true)),
            |&(_, are_left), _| are_left,
            |(means, _), turn| {
                let [is_own, is_later] = [labels.eq(turn + 1), labels.gt(turn + 1)];
                let [own, later] = [is_own, is_later].map(|rows| select(rows, 1.0, 0.0));
                let [rows, later] = dots(comm, [(own, own), (later, later)]);
                let sums = dots(comm, fields.map(|x| (own, select(is_own, x, 0.0))));
                let rows = rows.maximum(1.0);
                (std::array::from_fn(|i| select(is_own, sums[i] / rows, means[i])), later.gt(0))
            },
        );
        means
    }
}
