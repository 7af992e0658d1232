//! Asks each reading by itself whether it sees the directions that the precision matrix calls free.
//!
//! That matrix adds the readings up, so a faint one can be lost in the rounding of an exact one. A
//! residual's own tangent is held only against its own terms, which no weight or unit changes.

use crate::NeedsAllModes;
use crate::vector::{Vector, blend, each, uneven};

/// A residual whose terms cancel to this part does not see a direction, which has errors of its own.
const CANCELLED: f64 = 1e-4;
/// Nor does one whose tangent is within so many times the errors that its parts show.
const MARGIN: f64 = 10.0;
/// One blend of the directions may be unseen by chance, and one split of it may hide its terms.
const BLENDS: usize = 2;
const SPLITS: usize = 2;

/// Gives the tangents of the residuals for each change of the values, and whether none is left out.
pub type Tangents<'a, E> = &'a mut dyn FnMut(Vec<Vector>) -> Result<(Vec<Vector>, bool), E>;

/// Refuses unless every residual is shown not to see them.
pub fn require_unseen<E: From<NeedsAllModes>>(
    directions: &[Vector],
    tangents: Tangents<E>,
) -> Result<(), E> {
    let size = directions[0].len();
    let mut noises = (0..).map(|draw| each(size, |i| 2.0 * uneven(draw * size + i) - 1.0));
    let mut is_sure = true;
    for _ in 0..BLENDS {
        let weights = noises.next().expect("they never end");
        let whole = blend(vec![0.0; size], &weights[..directions.len()], directions);
        let mut changes = vec![whole.clone()];
        for shares in noises.by_ref().take(SPLITS) {
            let part = each(size, |i| shares[i] * whole[i]);
            changes.extend([each(size, |i| whole[i] - part[i]), part]);
        }
        let (found, are_all) = tangents(changes)?;
        is_sure &= are_all;
        let is_blind = |(row, &tangent): (usize, &f64)| {
            let allowed = found[1..].chunks(2).map(|parts| {
                let [a, b] = [parts[0][row], parts[1][row]];
                CANCELLED * a.abs().min(b.abs()) + MARGIN * (a + b - tangent).abs()
            });
            // A gap is a residual that was never added.
            tangent.is_nan() || tangent.abs() <= allowed.sum()
        };
        if !found[0].iter().enumerate().all(is_blind) {
            return Err(NeedsAllModes::TooInexact.into());
        }
    }
    if is_sure { Ok(()) } else { Err(NeedsAllModes::Unrecorded.into()) }
}
