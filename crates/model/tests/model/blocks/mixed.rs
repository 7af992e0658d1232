//! Random models that mix all that blocks take. `EBBTIDE_SEEDS` runs more.

use super::*;
use rayon::prelude::*;

struct Author<'a> {
    grid: &'a Grid,
    periodic: [bool; 2],
    /// A solver needs a grid with no land far from water.
    may_solve: bool,
    rng: fastrand::Rng,
    n: Traced,
    depth: usize,
}

impl Author<'_> {
    fn own(&self, axis: usize) -> std::ops::Range<usize> {
        let Tile { y, x } = self.grid.tile();
        [y, x][axis].clone()
    }

    fn offsets(&mut self) -> [isize; 2] {
        let far = self.grid.halo() as isize;
        [(); 2].map(|()| [-far, far, self.rng.isize(-far..=far)][self.rng.usize(..3)])
    }

    /// Two layers along the tile's stretch of an axis.
    fn line(&self, axis: usize) -> Traced {
        input(["west", "south"][axis]).read_record(self.n, &[(..).into(), self.own(axis).into()])
    }

    /// The index of a row or column so far in from a side, if this rank is at that side.
    fn edge(&self, x: Traced, axis: usize, is_last: bool, inward: usize) -> Option<[Index; 3]> {
        let (own, len) = (self.own(axis), x.shape()[1 + axis]);
        let inward = inward.min(len - 1);
        let place = if is_last { len - 1 - inward } else { inward };
        let mut index = [(..).into(), place.into(), Index::from(..)];
        index[1..].rotate_left(axis);
        if is_last { own.end == SHAPE[axis] } else { own.start == 0 }.then_some(index)
    }

    /// Fills the halo beyond each wall, in one of the ways that people do.
    fn walled(&mut self, mut x: Traced) -> Traced {
        let (halo, periodic) = (self.grid.halo(), self.periodic);
        for (axis, is_last) in [(0, false), (0, true), (1, false), (1, true)] {
            let way = self.rng.usize(..5);
            for depth in (0..halo).filter(|_| !periodic[axis]) {
                let [to, wall, mirror] = [depth, halo, 2 * halo - 1 - depth]
                    .map(|inward| self.edge(x, axis, is_last, inward));
                let Some(((to, wall), mirror)) = to.zip(wall).zip(mirror) else { continue };
                x = match way {
                    0 => x.set(&to, x.get(&wall)),
                    1 => x.set(&to, -x.get(&mirror)),
                    2 => x.set(&to, input("rate").read()),
                    3 => x.add_at(&to, (x.get(&wall) * x.get(&mirror)).sin()),
                    _ => x,
                };
            }
        }
        x
    }

    fn padded(&mut self, u: Traced) -> Traced {
        let x = self.grid.exchange(&[u])[0];
        let x = match self.rng.usize(..6) {
            0 => x * self.grid.read_padded(&input("k"), input("rate").read()),
            1 => (x + 0.5).cos(),
            2 => x + self.grid.read_region(&input("forcing"), Some(self.n), Some(0.7.into())),
            _ => x,
        };
        if self.rng.u8(..3) > 0 { self.walled(x) } else { x }
    }

    fn stencil(&mut self, u: Traced) -> Traced {
        let (x, [a, b]) = (self.padded(u), [(); 2].map(|()| self.offsets()));
        let far = match self.rng.usize(..3) {
            0 => self.grid.interior((x * x.shift(&[0, b[1]])).shift(&[b[0], 0])),
            _ => self.grid.at(x, b[0], b[1]),
        };
        (0.6 * self.grid.at(x, a[0], a[1]) + 0.3 * far + 0.2 * u).sin()
    }

    fn open_edge(&mut self, u: Traced, other: Traced) -> Traced {
        let (axis, is_last, way) = (self.rng.usize(..2), self.rng.bool(), self.rng.usize(..4));
        let (inward, line) = (self.rng.usize(..3), self.line(1 - axis));
        let [here, inner] = [0, inward].map(|inward| self.edge(u, axis, is_last, inward));
        let Some((here, inner)) = here.zip(inner) else { return u };
        let (old, inner) = (u.get(&here), other.get(&inner));
        match way {
            0 => u.set(&here, line),
            1 => u.set(&here, inner),
            2 => u.add_at(&here, 0.2 * (line - inner)),
            _ => u.set(&here, select(old.gt(inner), line * inner, old.cumsum(0))),
        }
    }

    fn solved(&mut self, u: Traced) -> Traced {
        let (grid, has_walls) = (self.grid, self.rng.bool());
        let apply = |x: Traced| {
            let mut padded = grid.exchange(&[x])[0];
            for (axis, is_last) in [(0, false), (0, true), (1, false), (1, true)] {
                let [to, from] =
                    [1, 0].map(|out| self.edge(padded, axis, is_last, grid.halo() - out));
                if let Some((to, from)) = to.zip(from).filter(|_| has_walls && !self.periodic[axis])
                {
                    padded = padded.set(&to, padded.get(&from));
                }
            }
            let around = [[0, 1], [0, -1], [1, 0], [-1, 0]].map(|[y, x]| grid.at(padded, y, x));
            around.into_iter().fold(x, |sum, other| sum + input("rate").read() * (x - other))
        };
        ConjugateGradient { tolerance: 1e-13, most: 200 }.solve(grid.comm(), apply, u)
    }

    /// Each call of the result draws the same changes.
    fn nested(&mut self, other: Traced) -> impl Fn(Traced) -> Traced {
        let (rng, this) = (self.rng.fork(), &*self);
        move |u| {
            let mut inner = Author { rng: rng.clone(), depth: this.depth + 1, ..*this };
            (0..inner.rng.usize(1..3)).fold(u, |u, _| inner.change(u, other))
        }
    }

    fn change(&mut self, u: Traced, other: Traced) -> Traced {
        let (grid, n, axis) = (self.grid, self.n, self.rng.usize(..2));
        match self.rng.usize(..16) {
            0 | 1 => self.open_edge(u, other),
            2 => (u + 0.3 * self.line(axis).expand_dims(2 - axis as isize)).tanh(),
            3 if self.depth < 2 => {
                let (turns, turn) = (self.rng.u64(..[12, 3][self.depth]), self.nested(other));
                for_loop(turns, u, |u, _| turn(u))
            }
            4 if self.depth < 2 => {
                let way = self.nested(other);
                when(n.eq(1), || way(u), || other)
            }
            5 | 10 if self.may_solve && self.depth == 0 => self.solved(u),
            6 => u / (1.0 + 0.01 * grid.sum(other * other)) + 0.1 * grid.max(other + 0.1 * u).value,
            7 if self.may_solve => u - 0.02 * grid.sum_along(other, axis),
            8 => (0..self.rng.usize(4..10)).fold(u, |u, _| self.stencil(u)),
            9 => 0.5 * (u.cumsum(0) + other.sum_along(0) * grid.read(&input("k"))).sin(),
            _ => self.stencil(u) + 0.1 * other,
        }
    }
}

pub fn model(comm: &Comm, seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let periodic =
        [[false, true], [true, false], [true; 2], [false; 2], [false, true]][rng.usize(..5)];
    let (halo, land) = ([1, 1, 2, 3, 5][rng.usize(..5)], rng.usize(..5));
    let mask = ["bay", "shore"].get(land).copied().map(input);
    let wet = mask.as_ref().map(Mask::Input);
    let grid = &Grid::new(comm, SHAPE, GridOptions { halo, periodic, wet, ..Default::default() });
    let author = |rng, n| Author { grid, periodic, may_solve: land > 0, rng, n, depth: 0 };
    let start = grid.read(&input("x"));
    let carried = author(rng.fork(), 0.into()).padded(0.5 * start);
    let [u, v, _] = time_loop(3, [start, start.cos(), carried], |[u, v, carried], n| {
        let mut author = author(rng.clone(), n);
        let [y, x] = author.offsets();
        let mut state = [u + 0.2 * grid.at(carried, y, x), v];
        for _ in 0..author.rng.usize(1..5) {
            state = [author.change(state[0], state[1]), state[author.rng.usize(..2)]];
            state.rotate_left(author.rng.usize(..2));
        }
        [state[0], state[1], author.padded(state[1])]
    });
    grid.record("u", u);
    add_misfit(grid.sum(u * v));
}

#[test]
fn random_mixtures_are_lifted_rightly() {
    let is_lifted = |seed: u64| {
        let program = traced([1, 4][seed as usize % 2], &|comm| model(comm, seed));
        let Blocks::Whole(whole) = &program.blocks else { return false };
        let expected = outcome(traced(1, &|comm| model(comm, seed))).unwrap();
        assert_alike(&alone(&program, with_garbage(whole)).unwrap(), &expected, 1e-9);
        assert_alike(&on_a_block(&program).unwrap(), &expected, 1e-9);
        true
    };
    let seeds = seeds(40);
    let lifted =
        (0..seeds).into_par_iter().filter(|&seed| naming(seed, || is_lifted(seed))).count() as u64;
    assert!(lifted > seeds * 2 / 3, "{lifted} of {seeds} were lifted");
}
