//! Open edges, arrays along one axis and other pieces, with a mistake planted in each rule.

use super::*;
use std::ops::Range;

const COUNTS: [usize; 5] = [2, 4, 7, 12, 40];

fn range(cells: Range<usize>) -> Index {
    cells.into()
}

/// Draws the same step on every rank, and goes wrong at the `mistake`th chance to do so.
struct Author<'a> {
    grid: &'a Grid,
    rng: fastrand::Rng,
    n: Traced,
    mistake: Option<usize>,
    chances: usize,
    /// Whether the grid divides so that a right model of this kind is wrong.
    is_too_thin: bool,
}

impl Author<'_> {
    fn errs(&mut self) -> bool {
        self.chances += 1;
        self.mistake == Some(self.chances - 1)
    }

    fn tile(&self, axis: usize) -> Range<usize> {
        let Tile { y, x } = self.grid.tile();
        [y, x][axis].clone()
    }

    /// The tile's stretch of an axis, or another of its length.
    fn stretch(&mut self, axis: usize) -> Range<usize> {
        let (own, all) = (self.tile(axis), SHAPE[axis]);
        match [self.errs(), self.errs(), self.errs()] {
            [true, ..] => 0..own.len(),
            [_, true, _] => all - own.end..all - own.start,
            [.., true] if own.start > 0 => own.start - 1..own.end - 1,
            _ => own,
        }
    }

    /// Two layers along the tile, in one of the ways that people get them.
    fn line(&mut self, axis: usize) -> Traced {
        let (data, own) = (input(["west", "south"][axis]), self.stretch(axis));
        let n = if self.errs() && own.start > 0 { self.n + 1 } else { self.n };
        let numbers = Vec::from_iter((0..2 * SHAPE[axis]).map(|i| (i / 3 % 4) as f64));
        match self.rng.usize(..6) {
            0 => data.read_record(n, &[(..).into(), range(own)]),
            1 => data.read_record(n, &[]).sin().narrow(1, own),
            2 => data.read_record(n, &[]).narrow(1, own).cumsum(0).cos(),
            3 => data.read_record(n, &[]).take(&Vec::from_iter(own)[..], 1),
            4 => data
                .read_record(n, index![.., Traced::from(&Vec::from_iter(own)[..])])
                .moveaxis(0, 1),
            _ => {
                let layers = numbers.chunks(SHAPE[axis]).flat_map(|layer| &layer[own.clone()]);
                constant(DType::Float, &[2, own.len()], &Vec::from_iter(layers.copied()))
            }
        }
    }

    fn by_row_or_column(&mut self, u: Traced) -> Traced {
        let axis = self.rng.usize(..2);
        let line = self.line(axis);
        let line = if self.errs() { line.cumsum(1) } else { line };
        let line = if self.errs() { line.flip(1) } else { line };
        (u + 0.3 * line.expand_dims([2, 1][axis])).tanh()
    }

    fn by_indices(&mut self, u: Traced) -> Traced {
        let ([y, x], [row, column]) = (self.grid.indices(), SHAPE.map(|n| self.rng.usize(..n)));
        let x = if self.errs() { arange(self.tile(1).len()) } else { x };
        let given = input("south").read_record(self.n, index![0]).take(x, 0);
        select(y.eq(row) | x.lt(column) & (y + x).gt(9), given, 0.9 * u)
    }

    fn by_zonal_sum(&mut self, u: Traced) -> Traced {
        let axis = self.rng.usize(..2);
        let given = if self.errs() && self.grid.comm().rank() == 1 { 2.0 * u } else { u };
        let sums = self.grid.sum_along(given, axis);
        u - 0.02 * if self.errs() { sums / self.tile(axis).len() } else { sums }
    }

    fn by_flat_slices(&mut self, u: Traced) -> Traced {
        let (flat, layer) = (full(&u.shape(), 0.25), self.rng.usize(..2));
        let flat = if self.errs() { flat.shift(&[1, 0]) } else { flat };
        u * self.grid.at(self.grid.exchange(&[flat.get(index![layer]) + 0.5])[0], 1, 0)
    }

    /// Sets part of a row or column from the cells beside it, in a tile or in a padded field.
    fn by_edge(&mut self, u: Traced) -> Traced {
        let (axis, is_padded, is_last) =
            (self.rng.usize(..2), self.rng.u8(..3) == 0, self.rng.bool());
        let pad = if is_padded { self.grid.halo() } else { 0 };
        let f = if is_padded { self.grid.exchange(&[u])[0] } else { u };
        let (inset, depth) = (self.rng.usize(..2), self.rng.usize(..3));
        let from_side = |cells| if is_last { SHAPE[axis] + 2 * pad - 1 - cells } else { cells };
        let (place, source) = (from_side(inset), from_side(inset + depth));
        let holds = |tile: &Tile, cell: usize| {
            let own = [&tile.y, &tile.x][axis];
            (own.start..own.end + 2 * pad).contains(&cell)
        };
        self.is_too_thin |= self.grid.tiles().iter().any(|x| holds(x, place) && !holds(x, source));
        let (tile, own, along) = (self.grid.tile(), self.tile(axis), self.tile(1 - axis));
        let local = |cell: usize| cell.clamp(own.start, own.end + 2 * pad - 1) - own.start;
        let source = if self.errs() && along.start > 0 { source + 1 } else { source };

        let mut part = self.rng.usize(..3) * 2..SHAPE[1 - axis] + 2 * pad - self.rng.usize(..2);
        part = part.start.max(along.start)..part.end.min(along.end + 2 * pad);
        part.start += usize::from(self.errs() && along.start > 0);
        let is_here = (self.errs() || holds(&tile, place)) && !part.is_empty();
        let is_here = !(self.errs() && along.start > 0) && is_here;
        let part =
            if part.is_empty() { 0..1 } else { part.start - along.start..part.end - along.start };
        let at = |layers: Index, cell: usize| {
            let mut index = [layers, local(cell).into(), range(part.clone())];
            index[1..].rotate_left(axis);
            index
        };

        let (all, line) = (Index::from(..), self.line(1 - axis));
        let (here, inner) = (f.get(&at(all, place)), f.get(&at(all, source)));
        let given = if is_padded { inner * inner } else { line.narrow(1, part.clone()) };
        let target = at(all, place);
        let new = match self.rng.usize(..6) {
            5 if is_here => f + zeros(&f.shape()).set(&target, inner - here) * 0.5,
            5 => f + zeros(&f.shape()) * 0.5,
            _ if !is_here => f,
            0 => f.set(&target, 0.7),
            1 => f.set(&target, given),
            2 => f.add_at(&target, 0.2 * (given - inner)),
            3 => f.set(&target, select(here.gt(inner), here / (2.0 + inner * inner), given)),
            _ => f.set(&at(1.into(), place), (inner * given).cumsum(0).get(index![1]).sin()),
        };
        match is_padded {
            true => 0.5 * (self.grid.at(new, 1, -1) + self.grid.at(new, -1, 1)),
            false => new,
        }
    }

    /// Adds a row or column, and a prior on its data, to the misfit.
    fn by_section(&mut self, u: Traced) -> Traced {
        let (axis, place) = (self.rng.usize(..2), self.rng.usize(..3));
        let (own, line) = (self.tile(axis), self.line(1 - axis));
        let is_late = self.tile(1 - axis).start > 0;
        let times = [self.errs() && is_late, self.errs() && is_late].map(usize::from);
        if self.errs() || own.contains(&place) {
            let mut index =
                [(..).into(), (place.max(own.start) - own.start).into(), Index::from(..)];
            index[1..].rotate_left(axis);
            let miss = u.get(&index) - line;
            (0..1 + times[0] - times[1]).for_each(|_| add_misfit(miss * miss));
            add_misfit(line.sin());
        }
        u
    }

    /// On most tiles, a field looks the same before and after its edge is set.
    fn before_and_after(&mut self, u: Traced) -> Traced {
        let (kind, mut both) = (self.rng.usize(..3), [u, self.by_edge(u)]);
        let is_inner = self.tile(0).start > 0 && self.tile(0).end < SHAPE[0];
        if self.errs() && is_inner {
            both.reverse();
        }
        let [y, x] = [[0, 1, 12], [0, 16, 3]].map(|cells: [usize; 3]| Traced::from(&cells[..]));
        let mut shared = both.map(|f| match kind {
            0 => self.grid.at(self.grid.exchange(&[f])[0], 1, 1),
            1 => 0.01 * self.grid.sum(f),
            _ => self.grid.sample(f, y, x).sum(),
        });
        if self.errs() && is_inner {
            shared.reverse();
        }
        (both[1] + 0.3 * shared[0] - 0.1 * shared[1]).sin()
    }
}

/// Gives its chances to go wrong, or `None` if a tile is too thin for it.
fn model(comm: &Comm, seed: u64, mistake: Option<usize>) -> Option<usize> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mask = [None, None, Some("bay"), Some("shore")][rng.usize(..4)];
    let (halo, periodic) = (rng.usize(1..3), [rng.bool(), true]);
    let grid = &match mask.is_none() && seed % 3 == 2 {
        true => Grid::new(comm, SHAPE, GridOptions { halo, periodic, ..Default::default() }),
        false => grid(comm, halo, mask),
    };
    let (k, chances) = (grid.read(&input("k")), std::cell::Cell::new(None));
    let u = time_loop(2, grid.read(&input("x")), |u, n| {
        let mut author =
            Author { grid, rng: rng.clone(), n, mistake, chances: 0, is_too_thin: false };
        let mut u = diffuse(grid, u, k);
        for _ in 0..author.rng.usize(1..4) {
            let (kind, within) = (author.rng.usize(..11), author.rng.usize(..5));
            let change = std::cell::RefCell::new(|u| match kind {
                0 => author.by_row_or_column(u),
                1 => author.by_indices(u),
                2 => author.by_zonal_sum(u),
                3 => author.by_flat_slices(u),
                9 | 10 if mask.is_none() => author.by_section(u),
                4 | 5 => author.before_and_after(u),
                _ => author.by_edge(u),
            });
            let change = |u| change.borrow_mut()(u);
            u = match within {
                0 => for_loop(2, u, |u, _| change(u)),
                1 => when(n.eq(1), || change(u), || u),
                _ => change(u),
            };
        }
        chances.set(Some(author.chances).filter(|_| !author.is_too_thin));
        u
    });
    grid.record("u", u);
    add_misfit(grid.sum(u * u));
    chances.get()
}

fn proved(ranks: usize, model: Model) -> Option<Program> {
    let program = trace_for_blocks(ranks, Arc::new(data()), model).ok()?;
    let is_proved = program.notes.get("rank_check").is_some_and(|it| it.starts_with("proved"));
    is_proved.then_some(program)
}

fn chances_on(ranks: usize, seed: u64) -> Option<usize> {
    let found = std::sync::Mutex::new(Vec::new());
    _ = trace(ranks, Arc::new(data()), |comm| {
        let chances = model(comm, seed, None);
        found.lock().unwrap().extend((comm.size() == ranks).then_some(chances));
    });
    found.into_inner().unwrap().into_iter().min().flatten()
}

#[test]
fn random_edges_are_proved_and_lifted_rightly() {
    let mut lifted = 0;
    for seed in 0..24 {
        let model: Model = &|comm| _ = model(comm, seed, None);
        println!("seed {seed}");
        let serial = traced(1, model);
        let expected = outcome(serial.clone()).unwrap();
        if let Blocks::Whole(whole) = &serial.blocks {
            let found = alone(&serial, whole.program.clone()).unwrap();
            assert_alike(&found, &expected, 1e-12);
            assert_alike(&alone(&serial, with_garbage(whole)).unwrap(), &found, 1e-14);
            lifted += 1;
        }
        for ranks in COUNTS.into_iter().filter(|&ranks| chances_on(ranks, seed).is_some()) {
            let program = proved(ranks, model).expect("it is proved");
            let is_same = format!("{:?}", program.blocks) == format!("{:?}", serial.blocks);
            assert!(is_same, "on {ranks} ranks: {:.200}", format!("{:?}", program.blocks));
            assert_alike(&outcome(program).unwrap(), &expected, 1e-12);
        }
    }
    assert!(lifted > 14, "{lifted} were lifted");
}

/// A mistake may do no harm on some tiles, and may then be proved.
#[test]
fn no_planted_mistake_that_changes_the_answer_is_proved() {
    let (mut caught, mut harmless) = (0, 0);
    for seed in 0..30 {
        for mistake in 0..chances_on(1, seed).expect("one tile is wide enough") {
            let model: Model = &|comm| _ = model(comm, seed, Some(mistake));
            let ranks = COUNTS[(seed as usize + mistake) % 4];
            let Some(program) = proved(ranks, model) else {
                caught += 1;
                continue;
            };
            println!("seed {seed}, mistake {mistake}, {ranks} ranks");
            assert_alike(&outcome(program).unwrap(), &outcome(traced(1, model)).unwrap(), 1e-12);
            harmless += 1;
        }
    }
    assert!(caught > 100 && harmless > 10, "{caught} were caught, and {harmless} did no harm");
}

#[test]
fn an_input_that_is_one_short_lies_on_the_east_faces() {
    let model: Model = &|comm| {
        let grid = grid(comm, 1, None);
        let [tile, padded] =
            [None, Some(3.0.into())].map(|x| grid.read_region(&input("faces"), None, x));
        grid.record("tile", tile);
        grid.record("west", grid.at(padded, 0, -1));
        grid.record("own", grid.interior(padded));
        add_misfit(grid.read(&input("x")) * tile * grid.at(padded, 1, 1));
    };
    assert_lifts(model);
    let (found, faces) = (outcome(traced(40, model)).unwrap(), &data().0["faces"].1);
    let row = |name: &str| found.outputs[name].elements[..SHAPE[1]].to_vec();
    assert_eq!(row("tile"), [&faces[..SHAPE[1] - 1], &[0.0]].concat());
    assert_eq!(row("own"), [&faces[..SHAPE[1] - 1], &[3.0]].concat());
    assert_eq!(row("west"), [&[3.0], &faces[..SHAPE[1] - 1]].concat());
}

/// It is no field, so an update that misses the tile still shows in it.
#[test]
fn a_whole_map_must_have_all_its_updates() {
    let with = |is_skipped: fn(&Tile) -> bool| {
        proved(4, &|comm| {
            let (grid, map) = (grid(comm, 1, None), input("k").read());
            let map = if is_skipped(&grid.tile()) { map } else { map.set(index![0], 2.0) };
            let Tile { y, x } = grid.tile();
            add_misfit(grid.read(&input("x")) * map.cumsum(0).get(&[range(y), range(x)]));
        })
    };
    assert!(with(|_| false).is_some());
    assert!(with(|tile| tile.y.start > 0).is_none());
}
