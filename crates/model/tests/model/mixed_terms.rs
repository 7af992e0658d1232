//! Random misfits on slices, grids and meshes. Each must give its answer on one rank, or be refused.

use crate::harness::*;
use fastrand::Rng;
use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const SIDE: usize = 6;
const CELLS: usize = SIDE * SIDE;

enum Domain {
    Slices,
    Grid(Grid),
    Coast(Grid),
    Mesh(Mesh),
}

/// Writes one model. It draws the same numbers on every rank, and for every rank count.
struct Author<'a> {
    comm: &'a Comm,
    rng: Rng,
    domain: Domain,
    /// Whether it may draw what depends on the rank count, and whether it has.
    may_err: bool,
    has_erred: &'a AtomicBool,
}

impl Author<'_> {
    /// One of `right` choices, or now and then one of the `wrong` ones that follow those.
    fn draw(&mut self, right: usize, wrong: usize) -> usize {
        if self.may_err && self.rng.usize(..4) == 0 {
            self.has_erred.store(true, Relaxed);
            return right + self.rng.usize(..wrong);
        }
        self.rng.usize(..right)
    }

    fn weight(&mut self) -> Traced {
        [0.5, 0.25, 2.0, 1.0 / 3.0, -1.0, 6.0][self.rng.usize(..6)].into()
    }

    /// This rank's share of `x`, with `more` cells after it.
    fn slice(&self, more: usize) -> Traced {
        let cut = |rank: usize| CELLS * rank / self.comm.size();
        input("x")
            .read_part(index![cut(self.comm.rank())..CELLS.min(cut(self.comm.rank() + 1) + more)])
    }

    fn own(&self) -> Traced {
        match &self.domain {
            Domain::Slices => self.slice(0),
            Domain::Grid(grid) | Domain::Coast(grid) => grid.read(&input("field")),
            Domain::Mesh(mesh) => mesh.read(&input("x"), None),
        }
    }

    /// A number that is the same on every rank, and for every rank count.
    fn shared(&mut self) -> Traced {
        let parameter = input("k").read_part(index![self.rng.usize(..2)]);
        match self.draw(8, 7) {
            0 => parameter,
            1 => parameter.pow(2),
            2 => input("k").read().sin().sum(),
            3 => self.comm.sum(self.masked(self.own())) / CELLS,
            4 => self.comm.sum(self.masked(self.own().pow(2))).sqrt() * parameter,
            5 => match &self.domain {
                Domain::Coast(grid) => grid.max(self.own()).value,
                _ => self.comm.allreduce(1.0 / self.own().max().sqrt(), Reduction::Min),
            },
            6 => self.comm.bcast(parameter.exp(), 0),
            7 => self.weight(),
            8 => self.own().max(),
            9 => self.own().mean(),
            10 => parameter + self.comm.rank(),
            11 => self.comm.allreduce(self.own().max(), Reduction::Min),
            12 => self.comm.bcast(self.own().sum(), 0),
            13 => self.comm.allgather(self.own().sum()).max(),
            _ => self.own().ravel().get(index![0]),
        }
    }

    /// Differences between neighbours, each pair on one rank.
    fn roughness(&self) -> Traced {
        match &self.domain {
            Domain::Slices => self.slice(1).diff(0),
            Domain::Grid(grid) | Domain::Coast(grid) => {
                let padded = grid.exchange(&[self.masked(self.own())])[0];
                self.masked(grid.at(padded, 0, 1) - grid.at(padded, 0, 0))
            }
            Domain::Mesh(mesh) => {
                let ends = mesh.at_corners(mesh.exchange(&[self.own()])[0]);
                mesh.owns_element() * (ends[1] - ends[0])
            }
        }
    }

    /// Cells of which other ranks have some too.
    fn padded(&self) -> Traced {
        match &self.domain {
            Domain::Slices => self.slice(1),
            Domain::Grid(grid) | Domain::Coast(grid) => grid.read_padded(&input("field"), 0.0),
            Domain::Mesh(mesh) => mesh.read_padded(&input("x"), None),
        }
    }

    /// A number for each of this rank's cells.
    fn field(&mut self) -> Traced {
        let own = self.own();
        match self.draw(7, 5) {
            0 => own,
            1 => (own - self.shared()).pow(2),
            2 => own + self.shared(),
            3 => own * full(&own.shape(), self.shared()),
            4 => select(own.gt(1.0), own, self.shared()),
            5 => self.field() * self.field(),
            6 => {
                let rate = self.shared();
                for_loop(2, own, |u, _| (rate * u).sin())
            }
            7 => own.cumsum(-1),
            8 => own - own.roll(1, -1),
            9 => own / own.size(),
            10 => own * own.shift(&[1]),
            _ => own.set(index![..1], 0.0),
        }
    }

    fn masked(&self, field: Traced) -> Traced {
        match &self.domain {
            Domain::Coast(grid) => grid.read(&input("wet")) * field,
            _ => field,
        }
    }

    /// Cells that each belong in the misfit once.
    fn cells(&mut self) -> Traced {
        match self.draw(4, 4) {
            0 => self.roughness().pow(2),
            1..4 => {
                let field = self.field();
                self.masked(field)
            }
            4 => self.field(),
            5 => self.padded().pow(2),
            6 => self.own().diff(-1),
            _ => concatenate(&[self.cells().ravel(), input("k").read()], 0).pow(2),
        }
    }

    /// A number that is a sum of terms.
    fn sum(&mut self, depth: usize) -> Traced {
        let size = self.comm.size();
        match self.draw(if depth == 0 { 7 } else { 15 }, 8) + if depth == 0 { 100 } else { 0 } {
            0 | 100 => self.shared(),
            1 | 101 => self.cells().sum(),
            2 | 102 => self.cells().sum_along(-1).sum(),
            3 | 103 => self.comm.sum(self.cells()),
            4 | 104 => input("k").read_part(index![1]).cos() / size,
            5 | 105 => match (self.shared(), self.comm.rank()) {
                (shared, 0) => shared.tanh(),
                _ => 0.0.into(),
            },
            6 | 106 => self.comm.allgather(self.cells().sum()).sum(),
            7 | 8 => self.sum(depth - 1) + self.sum(depth - 1),
            9 => self.sum(depth - 1) - self.weight() * self.sum(depth - 1),
            10 => self.cells().sum() * self.shared() + self.sum(depth - 1),
            11 => stack(&[self.cells().sum(), self.sum(depth - 1)], 0).sum(),
            12 => {
                let cells = self.later(Self::cells);
                for_loop(2, 0.0.into(), |total: Traced, _| total + cells().sum())
            }
            13 => {
                let (first, second) = (self.cells().sum(), self.cells().sum());
                when(self.shared().gt(1.0), || first, || second)
            }
            14 => self.comm.sum(self.cells().sum()).pow(2),
            15 | 107 => self.cells().sum().pow(2),
            16 | 108 => self.cells().mean(),
            17 | 109 => self.cells().max(),
            18 | 110 => self.cells().sum() * self.cells().sum(),
            19 | 111 => self.shared() * (self.own().size() + 3),
            20 | 112 => select(self.own().sum().gt(0.0), self.shared(), 1e9),
            21 | 113 => self.comm.sum(self.cells().sum() + self.shared()).abs(),
            _ => {
                let (cells, shared) = (self.cells().sum(), self.shared());
                for_loop(2, 0.0.into(), |total: Traced, _| total + cells + shared)
            }
        }
    }

    /// For a loop's body, which cannot borrow the author to change it.
    fn later(&mut self, draw: fn(&mut Self) -> Traced) -> impl Fn() -> Traced {
        let author = RefCell::new(self);
        move || draw(&mut author.borrow_mut())
    }

    fn add_term(&mut self) {
        match self.draw(6, 1) {
            0 => add_misfit(self.cells()),
            1 => {
                let cells = self.later(Self::cells);
                add_misfit(time_loop(2, 0.0.into(), |total: Traced, _| total + cells().sum()));
            }
            2 => {
                let sum = self.later(|author| author.sum(1));
                time_loop(3, (), |(), n| {
                    let term = sum();
                    only_when(n.gt(0), || add_misfit(term));
                });
            }
            3..6 => add_misfit(self.sum(2)),
            _ => {
                let term = self.sum(0);
                only_when(self.own().sum().gt(9.0), || add_misfit(term));
            }
        }
    }
}

fn domain(comm: &Comm, choice: u64) -> Domain {
    let wet = input("wet");
    let grid = |wet| Grid::new(comm, [SIDE; 2], GridOptions { wet, ..Default::default() });
    let edges = Vec::from_iter((1..CELLS).flat_map(|node| [node - 1, node]));
    match choice {
        0 => Domain::Slices,
        1 => Domain::Grid(grid(None)),
        2 => Domain::Coast(grid(Some(Mask::Input(&wet)))),
        _ => Domain::Mesh(Mesh::new(comm, CELLS, &edges, 2, 1)),
    }
}

fn try_model(seed: u64, data: &Arrays, counts: &mut Counts) {
    let has_erred = AtomicBool::new(false);
    let model = |comm: &Comm| {
        let (rng, domain, may_err) = (Rng::with_seed(seed), domain(comm, seed % 4), seed % 8 < 4);
        let mut author = Author { comm, rng, domain, may_err, has_erred: &has_erred };
        (0..=seed / 8 % 2).for_each(|_| author.add_term());
        // So that all inputs are read, whatever was drawn.
        add_misfit(
            0.0 * ["x", "field", "k"]
                .map(|name| input(name).read().sum())
                .into_iter()
                .reduce(|a, b| a + b)
                .unwrap(),
        );
    };
    let answer = |ranks| {
        let goal =
            ebbtide_runtime::Goal::Gradient { wrt: vec!["x".into(), "field".into(), "k".into()] };
        let options = ebbtide_runtime::Options { goal, ..interpreted() };
        let outcome = run_with(options, local(), ranks, data, model)?;
        let slopes = outcome.gradients.values().flat_map(|slopes| slopes.elements.clone());
        Ok::<_, String>(Vec::from_iter(slopes.chain([outcome.misfit])))
    };
    // Any two rank counts that give an answer must agree, even if one rank is refused.
    let mut expected = None;
    let try_on = |ranks| {
        let (answer, is_right) = (answer(ranks), !has_erred.load(Relaxed));
        match &answer {
            Ok(found) => {
                let expected = expected.get_or_insert_with(|| found.clone());
                let is_close = |(a, b): (&f64, &f64)| (a - b).abs() <= 1e-9 * (1.0 + b.abs());
                let agrees = found.iter().zip(&*expected).all(is_close);
                let program =
                    || trace(ranks, Arc::new(data.clone()), model).unwrap().ranks.remove(0);
                assert!(
                    agrees,
                    "seed {seed} on {ranks} ranks: {:?}, not {:?}\n{}",
                    found.last(),
                    expected.last(),
                    program()
                );
            }
            Err(message) => assert!(message.contains(file!()), "seed {seed}: {message}"),
        }
        if ranks > 1 {
            counts.note(&format!("seed {seed} on {ranks} ranks"), file!(), is_right, answer.err());
        }
    };
    [1, 2, 3, 5, 12].into_iter().for_each(try_on);
}

/// `EBBTIDE_SEEDS` and `EBBTIDE_FIRST_SEED` ask for others.
pub fn seeds(count: u64) -> std::ops::Range<u64> {
    let number = |name, default| std::env::var(name).map_or(default, |x| x.parse().unwrap());
    let first = number("EBBTIDE_FIRST_SEED", 0);
    first..first + number("EBBTIDE_SEEDS", count)
}

/// Of runs, by whether they were right by construction and by whether they were refused.
#[derive(Default)]
pub struct Counts([[usize; 2]; 2]);

impl Counts {
    pub fn note(&mut self, run: &str, file: &str, is_right: bool, refusal: Option<String>) {
        self.0[usize::from(is_right)][usize::from(refusal.is_some())] += 1;
        let Some(message) = refusal else { return };
        assert!(message.contains(file), "{run}: {message}");
        assert!(!is_right, "{run} is right, but: {message}");
    }

    pub fn assert_both_kinds_were_tried(&self) {
        let [[harmless, caught], [accepted, refused]] = self.0;
        println!(
            "right: {accepted} accepted, {refused} refused; suspect: {harmless} accepted, {caught} refused"
        );
        assert!(accepted > 0 && caught > harmless, "{accepted}, {caught} of {harmless}");
    }
}

#[test]
fn any_mix_of_terms_gives_the_answer_of_one_rank_or_is_refused() {
    let wet = Vec::from_iter((0..CELLS).map(|cell| f64::from(cell / SIDE < 2 || cell % SIDE > 3)));
    let data = x(&[CELLS], &numbers(CELLS)).with("field", &[SIDE; 2], numbers(CELLS));
    let data = data.with("k", &[2], [0.7, 1.3]).with("wet", &[SIDE; 2], wet);
    let mut counts = Counts::default();
    seeds(160).for_each(|seed| try_model(seed, &data, &mut counts));
    counts.assert_both_kinds_were_tried();
}
