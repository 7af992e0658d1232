//! The same proof, for ranks that are traced in other processes.

use super::{Effects, Listed, grid_of};
use crate::Grid;
use crate::trace::proof::Share;
use crate::trace::proof::forms::{Effect, Forms, Kind, Rules};
use crate::trace::proof::serial::Serial;
use crate::trace::{Recorder, Trace};

/// For each of a rank's effects, which of one rank's has its kind and formula, and the rank's share
/// of the elements, as so many of so many.
pub type Digest = Vec<(usize, Option<(usize, usize)>)>;

/// What one rank does.
pub(in crate::trace) struct Wanted<'a> {
    serial: Listed<'a>,
    guide: Serial<'a>,
    /// The job's.
    grid: &'a Grid,
}

impl<'a> Wanted<'a> {
    /// Whether some of a job's ranks all exchange the same, as far as can be told without one rank's run.
    pub fn may_be_met_by(some: &Trace) -> bool {
        let calls = |nth| {
            let forms = Forms::of_rank(some, nth, grid_of(some, nth), Rules::ForBlocks, None);
            let calls = forms.effects.into_iter().filter(|effect| effect.kind == Kind::Call);
            calls.map(|call| call.part).collect::<Option<Vec<_>>>()
        };
        let known = Vec::from_iter((0..some.recorders.len()).filter_map(calls));
        known.iter().all(|calls| *calls == known[0])
    }

    /// `None` as for [`Effects::of`].
    pub fn of(serial: &'a Trace, first: &'a Recorder) -> Option<Self> {
        let (grid, whole) = (Grid::first_of(first)?, grid_of(serial, 0)?);
        (grid.is_like(whole) && grid.tiles().len() == first.ranks)
            .then(|| Serial::new(serial, Rules::ForBlocks))
            .map(|guide| Self {
                serial: Listed::new(serial, 0, guide.effects().to_vec()),
                guide,
                grid,
            })
    }

    /// `None` if this rank of a trace does anything that one rank does not.
    pub fn digest(&self, trace: &Trace, nth: usize) -> Option<Digest> {
        let grid = Grid::first_of(&trace.recorders[nth]).filter(|own| self.grid.is_same(own))?;
        let numbered = |Effect { kind, part, .. }| {
            let (formula, share) = part?;
            let is_it = |it: &Effect| it.kind == kind && it.part.is_some_and(|x| x.0 == formula);
            Some((self.serial.effects.iter().position(is_it)?, share.map(|it| (it.own, it.all))))
        };
        self.guide
            .effects_of(trace, nth, Some(grid), Rules::ForBlocks)
            .into_iter()
            .map(numbered)
            .collect()
    }

    /// Takes a digest for each of the job's ranks.
    pub fn accepts(self, mut digests: Vec<Digest>) -> bool {
        let Self { serial, .. } = self;
        // A term of which every rank adds the whole counts once.
        for term in (0..serial.effects.len()).filter(|&i| serial.effects[i].kind == Kind::Term) {
            let times = |rank: &Digest| rank.iter().filter(|&&x| x == (term, None)).count();
            if digests.iter().all(|rank| times(rank) == times(&digests[0])) {
                digests[1..].iter_mut().for_each(|rank| rank.retain(|&x| x != (term, None)));
            }
        }
        let effect = |(nth, share): (usize, Option<_>)| {
            let Effect { kind, part, site } = &serial.effects[nth];
            let share = share.map(|(own, all)| Share { own, all });
            Effect {
                kind: kind.clone(),
                part: part.map(|(formula, _)| (formula, share)),
                site: *site,
            }
        };
        let listed = |digest: Digest| Listed {
            effects: digest.into_iter().map(effect).collect(),
            lines: serial.lines,
        };
        let ranks = digests.into_iter().map(listed).collect();
        Effects { ranks, serial }.first_unproved().is_none()
    }
}
