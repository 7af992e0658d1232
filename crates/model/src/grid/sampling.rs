//! Sampling a field at cells that are known only while the job runs.

use super::Grid;
use crate::error::ensure;
use crate::trace::{self, Claim, Moment, Subject};
use crate::{Traced, select};
use ebbtide_ir::{DType, Reduction};

impl Grid {
    /// A field's values in the cells with these rows and columns, whose shape replaces y and x. Every
    /// rank gives all the cells, and gets all the values. Land has zero, as has all that is past an
    /// edge that is not periodic.
    #[track_caller]
    pub fn sample(&self, field: Traced, y: Traced, x: Traced) -> Traced {
        let are_whole = y.dtype() == DType::Int && x.dtype() == DType::Int;
        ensure!(
            are_whole,
            DType,
            "rows and columns must be integers, not {} and {}",
            y.ty(),
            x.ty()
        );
        let (tile, shape) = (self.in_water(field.cast(DType::Float), 0), (y + x).shape());
        let [y, x] = [(y, 0), (x, 1)].map(|(place, axis)| {
            let place = if self.periodic[axis] { place % self.shape[axis] } else { place };
            place.broadcast_to(&shape).ravel()
        });
        let (own, [rows, columns]) = (self.tile(), self.tile_shape());
        let layers = &tile.shape()[..tile.shape().len() - 2];

        let start = Moment::now();
        let (row, column) = (y - own.y.start, x - own.x.start);
        let is_own = row.ge(0) & row.lt(rows) & column.ge(0) & column.lt(columns);
        let flat = tile.reshape(&[layers, &[rows * columns]].concat());
        let picked = flat.gather(select(is_own, row * columns + column, 0), layers.len());
        // Adding -0 changes no bit of the owner's value.
        let part = select(is_own, picked, -0.0);
        let call = self.comm.collective(format!("sample of {}", part.ty()));
        let [all] = call.all_fold([part], |[a], [b]| [a + b]);
        let all = call.replicated(all, Reduction::Sum);
        let made = start.0..Moment::now().0;
        trace::with(|recorder| recorder.collections.push(made));

        let all = Claim::make(self, Subject::Sampled, &[tile, y, x], all);
        // The sign of a zero would show which land belongs to no rank.
        (all + 0.0).reshape(&[layers, &shape].concat())
    }
}
