//! Random time loops, with rotating levels, traced indices, halos that are traded by hand and
//! shares of one row. Each must give its misfit on one rank, or be refused.

use crate::harness::*;
use crate::mixed_terms::{Counts, seeds};
use fastrand::Rng;

const ROWS: usize = 12;
const COLUMNS: usize = 4;
/// More than a trial runs at first.
const STEPS: u64 = 100;
const MISTAKES: usize = 11;

/// The choices that make a model.
#[derive(Clone, Copy, Debug)]
struct Plan {
    by_hand: bool,
    /// With 1, no traced index is used.
    levels: usize,
    stencil: usize,
    has_wall: bool,
    term: usize,
    /// The only step with a term, if it is not after the loop.
    due: Option<u64>,
    mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    NoExchange,
    OneSideOnly,
    ExchangeStopsLate,
    WallOnEveryRank,
    SpacingOfShare,
    LevelByRank,
    LevelByOwnCells,
    MeanOfShare,
    HaloOfEarlierStep,
    WrongPeer,
    SourceOnEveryRank,
}
use Mistake::*;

impl Plan {
    fn draw(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mistakes: [_; MISTAKES] = [
            NoExchange,
            OneSideOnly,
            ExchangeStopsLate,
            WallOnEveryRank,
            SpacingOfShare,
            LevelByRank,
            LevelByOwnCells,
            MeanOfShare,
            HaloOfEarlierStep,
            WrongPeer,
            SourceOnEveryRank,
        ];
        Self {
            by_hand: rng.bool(),
            levels: rng.usize(1..4),
            stencil: rng.usize(..3),
            has_wall: rng.bool(),
            term: rng.usize(..4),
            due: rng.bool().then(|| rng.u64(3..STEPS)),
            mistake: (seed % 2 == 1).then(|| mistakes[rng.usize(..MISTAKES)]),
        }
    }

    fn errs(self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn model(self, comm: &Comm) {
        let (rank, size) = (comm.rank(), comm.size());
        let grid =
            (!self.by_hand).then(|| Grid::new(comm, [ROWS, COLUMNS], GridOptions::default()));
        let rows = ROWS * rank / size..ROWS * (rank + 1) / size;
        let (own, is_first) = match &grid {
            Some(grid) => (grid.read(&input("x")), grid.tile().y.start == 0),
            None => (input("x").read_part(index![rows]), rank == 0),
        };
        // A field's neighbours to the south and to the north.
        let lone = |f: Traced| [1, -1].map(|by| f.shift(&[by, 0]));
        let exchanged = |f: Traced| match &grid {
            Some(grid) => [1, -1].map(|by| grid.at(grid.exchange(&[f])[0], by, 0)),
            None => {
                let [next, last] = [1, size - 1].map(|by| (rank + by) % size);
                let source = if self.errs(WrongPeer) { [last, next] } else { [next, last] };
                let after = comm.sendrecv(f.get(index![..1]), source[1], source[0], 0).data;
                let before = comm.sendrecv(f.get(index![-1..]), source[0], source[1], 1).data;
                let padded = concatenate(&[before, f, after], 0);
                [padded.get(index![2..]), padded.get(index![..-2])]
            }
        };
        let neighbours = |f: Traced, n: Traced| match self.mistake {
            Some(NoExchange) => lone(f),
            Some(OneSideOnly) => [exchanged(f)[0], lone(f)[1]],
            Some(ExchangeStopsLate) => {
                let (a, b) = when(n.lt(80), || exchanged(f).into(), || <(_, _)>::from(lone(f)));
                [a, b]
            }
            _ => exchanged(f),
        };
        let level = |n: Traced| match self.levels {
            1 => Index::At(0),
            levels => Index::Array(n % levels),
        };
        let add_term = |t: Traced, south: Traced, n: Traced| {
            let f = t.get(&[match self.mistake {
                Some(LevelByRank) => level(n + rank),
                Some(LevelByOwnCells) => Index::Array(t.get(index![.., 0, 0]).argmax(0)),
                _ => level(n),
            }]);
            let fresh = exchanged(f)[0];
            let south = if self.errs(HaloOfEarlierStep) && rank > 0 { south } else { fresh };
            match self.term {
                _ if self.errs(MeanOfShare) => gather_by_hand(comm, f.pow(2).mean()),
                0 => add_misfit((f - own).pow(2)),
                1 => add_misfit((south - f) * own),
                2 => add_misfit(comm.sum(f * own).pow(2)),
                _ => gather_by_hand(comm, (f * own).sum()),
            }
        };
        let start = (stack(&vec![own; self.levels], 0), own);
        let (t, south) = time_loop(STEPS, start, |(t, _), n| {
            let f = t.get(&[level(n)]);
            let [south, north] = neighbours(f, n);
            let spacing = if self.errs(SpacingOfShare) { f.shape()[0] } else { ROWS };
            let change =
                [south + north - 2.0 * f, north - f, (south - north).tanh() * own][self.stencil];
            let mut new = f + 0.05 * change / spacing + 0.01 * (own - f);
            if (self.has_wall && is_first) || self.errs(WallOnEveryRank) {
                new = new.set(index![0], 0.25);
            }
            if self.errs(SourceOnEveryRank) {
                new = new.add_at(index![0, 0], 0.01);
            }
            let t = t.set(&[level(n + 1)], new);
            if let Some(due) = self.due {
                only_when(n.eq(due), || add_term(t, south, n + 1));
            }
            (t, south)
        });
        if self.due.is_none() {
            add_term(t, south, STEPS.into());
        }
    }
}

fn gather_by_hand(comm: &Comm, subtotal: Traced) {
    comm.send(subtotal, 0, 9);
    if comm.rank() == 0 {
        let parts = (0..comm.size()).map(|rank| comm.recv(&float(&[]), rank, 9).data);
        add_misfit(parts.reduce(|a, b| a + b).unwrap().pow(2));
    }
}

#[test]
fn any_mix_of_steps_gives_the_misfit_of_one_rank_or_is_refused() {
    let (data, mut counts) = (x(&[ROWS, COLUMNS], &numbers(ROWS * COLUMNS)), Counts::default());
    for seed in seeds(60) {
        let plan = Plan::draw(seed);
        let misfit = |ranks| {
            let options =
                ebbtide_runtime::Options { goal: ebbtide_runtime::Goal::Forward, ..interpreted() };
            run_with(options, local(), ranks, &data, |comm| plan.model(comm)).map(|x| x.misfit)
        };
        let expected = misfit(1).unwrap();
        for ranks in [2, 5, ROWS] {
            let found = misfit(ranks);
            let is_close = |found: &f64| (found - expected).abs() <= 1e-10 * expected.abs();
            let run = format!("seed {seed} on {ranks} ranks, {plan:?}");
            assert!(found.iter().all(is_close), "{run}: {found:?}, not {expected}");
            counts.note(&run, file!(), plan.mistake.is_none(), found.err());
        }
    }
    counts.assert_both_kinds_were_tried();
}
