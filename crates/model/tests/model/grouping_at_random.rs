//! Random models on a grid, grouped and as written.

use crate::grouping::period;
use crate::harness::*;
use ebbtide_runtime::Options;
use fastrand::Rng;

const LAYERS: usize = 2;

/// A field, and how many cells of its halo are right. A tile has `None`.
type Field = (Traced, Option<usize>);

struct Writer<'a> {
    rng: Rng,
    grid: &'a Grid,
    fields: Vec<Field>,
    numbers: Vec<Traced>,
    /// Whether to make some mistakes, and to write some work that no other rank could repeat.
    is_wild: bool,
}

impl Writer<'_> {
    fn any(&mut self) -> Field {
        let count = self.fields.len();
        self.fields[self.rng.usize(..count).max(self.rng.usize(..count))]
    }

    fn tile(&mut self) -> Traced {
        self.grid.interior(self.any().0)
    }

    /// A padded field with so many right cells in its halo.
    fn padded(&mut self, least: usize) -> (Traced, usize) {
        match self.any() {
            (field, Some(right)) if right >= least => (field, right),
            (field, Some(_)) if self.is_wild && self.rng.u8(..8) == 0 => (field, least),
            (field, _) => {
                self.fields.push((self.grid.exchange(&[field])[0], Some(self.grid.halo())));
                (self.fields[self.fields.len() - 1].0, self.grid.halo())
            }
        }
    }

    fn pair(&mut self) -> (Traced, Traced, Option<usize>) {
        match (self.any(), self.any()) {
            ((a, Some(m)), (b, Some(n))) => (a, b, Some(m.min(n))),
            ((a, _), (b, _)) => (self.grid.interior(a), self.grid.interior(b), None),
        }
    }

    fn offset(&mut self) -> [isize; 2] {
        [self.rng.isize(-1..=1), self.rng.isize(-1..=1)]
    }

    fn number(&mut self) -> Traced {
        self.numbers[self.rng.usize(..self.numbers.len())]
    }

    fn work(&mut self, n: Traced) {
        let (grid, (a, b, right)) = (self.grid, self.pair());
        let field = match self.rng.u8(..if self.is_wild { 21 } else { 17 }) {
            0 => (0.5 * (a - b), right),
            1 if self.rng.bool() => ((a * b).sin(), right),
            1 => ((a.cos() + 1.5 * b.tanh().exp() + b.cos().abs()).abs().sqrt(), right),
            2 => (select(a.gt(b), a, 0.5 * b), right),
            3 => (a.cos() * self.number(), right),
            4 => (0.5 * a.cumsum(0) + a.shift(&[1, 0, 0]).tanh(), right),
            5 => (a.narrow(0, 1..2).sin() * b, right),
            6 => (tridiagonal(0.25, 2.0 + a.sin(), 0.25, b, 0), right),
            7 | 8 => {
                let ((field, right), by) = (self.padded(1), self.offset());
                (0.5 * (field.shift(&by) + field), Some(right - 1))
            }
            9 | 10 => {
                let ((field, _), [y, x]) = (self.padded(1), self.offset());
                (grid.at(field, y, x) - 0.5 * self.tile(), None)
            }
            11 => {
                let ((field, _), halo) = (self.padded(1), grid.halo());
                let [rows, columns] = grid.tile_shape();
                let faces =
                    field.narrow(1, halo..halo + rows).narrow(2, halo - 1..halo + columns + 1);
                (0.25 * faces.diff(2).sin().diff(2), None)
            }
            12 => {
                let [y, x] = grid.tile_shape().map(|cells| grid.halo()..grid.halo() + cells);
                let (base, part) = (self.padded(0).0, 0.5 * self.tile());
                let write = if self.rng.bool() { Traced::set } else { Traced::add_at };
                (write(base, index![.., y, x], part), Some(0))
            }
            13 => (self.tile() * (0.1 * grid.indices()[self.rng.usize(..2)]).cos(), None),
            14 => (grid.read_record(&input("rain"), n % 3) * self.tile().sin(), None),
            15 => {
                let rain = grid.read_region(&input("rain"), Some(n % 3), Some(0.75.into()));
                let (field, right) = self.padded(0);
                (0.5 * (rain + field), Some(right))
            }
            16 => (self.tile() * (grid.sum(self.tile()) * 0.01).cos(), None),
            17 => (a * (0.1 * grid.comm().rank() as f64), right),
            18 => (when((n % 2).eq(0), || a, || b), right),
            19 => (0.1 * self.tile().cumsum(-1), None),
            _ => (self.tile().shift(&self.offset()), None),
        };
        self.fields.push(field);
    }

    /// Sums, gauges, branches and records, which do not reach the next state.
    fn observe(&mut self, n: Traced, name: &str, gauges: &[Gauges; 2]) {
        let (grid, tile, is_due) = (self.grid, self.tile(), (n % 3).eq(self.rng.i32(0..3)));
        match self.rng.u8(..7) {
            0 => record(name, grid.sum(tile)),
            1 => only_when(is_due, || grid.record(name, tile)),
            2 => add_misfit(grid.sum(tile.sin())),
            3 => {
                let field = self.any().0;
                only_when(is_due, || {
                    gauges[0].collect(field).into_iter().for_each(|x| record(name, x))
                });
            }
            4 => add_misfit(gauges[1].sample(self.padded(1).0).sin()),
            5 => only_when(is_due, || gauges[1].record(name, gauges[1].sample(tile))),
            _ => record(name, grid.max(tile).value),
        }
    }

    /// A field to take the place of one of the state's.
    fn like(&mut self, right: Option<usize>) -> Traced {
        match right {
            Some(right) => self.padded(right).0,
            None => self.tile(),
        }
    }
}

struct Case {
    seed: u64,
    shape: [usize; 2],
    wet: Option<Vec<bool>>,
    data: Arrays,
    ranks: usize,
}

impl Case {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let shape @ [ny, nx] = [rng.usize(3..14), rng.usize(3..20)];
        let (coast, slope) = (rng.f64(), rng.f64());
        let is_wet = |cell: usize| {
            let (y, x) = (cell / nx, cell % nx);
            (y < 2 && x < 2) || slope * y as f64 + (x as f64) < coast * nx as f64
        };
        let wet = rng.bool().then(|| (0..ny * nx).map(is_wet).collect());
        let rain = Vec::from_iter((0..3 * ny * nx).map(|_| rng.f64()));
        let data =
            x(&[LAYERS, ny, nx], &numbers(LAYERS * ny * nx)).with("rain", &[3, ny, nx], rain);
        Self { seed, shape, wet, data, ranks: [1, 2, 3, 6, 9][rng.usize(..5)] }
    }

    fn model(&self, comm: &Comm, may_group: bool) {
        let mut rng = Rng::with_seed(!self.seed);
        let (halo, periodic) = (rng.usize(1..3), [rng.bool(), rng.bool()]);
        let (wet, exchange_every) = (self.wet.as_deref().map(Mask::Cells), Some(rng.u8(2..5)));
        let grid =
            &Grid::new(comm, self.shape, GridOptions { halo, periodic, wet, exchange_every });
        let gauges =
            [grid.gauges(&[[0, 0], [1, 1]]), grid.bilinear_gauges(&[[0.25, 0.5]], Point::Centre)];
        let (tile, padded) = (grid.read(&input("x")), grid.read_padded(&input("x"), 0.25));
        let fixed = vec![
            (tile.sin(), None),
            (padded.cos().shift(&[0, -1]), Some(halo - 1)),
            (grid.exchange(&[0.5 * tile])[0], Some(halo)),
            (padded, Some(halo)),
        ];
        let rights = Vec::from_iter(
            (0..rng.usize(1..4)).map(|_| [None, Some(0), Some(halo)][rng.usize(..3)]),
        );
        let is_wild = rng.u8(..4) == 0;
        let writer = |rng, fields, numbers| Writer { rng, grid, fields, numbers, is_wild };
        let mut start = writer(rng.fork(), fixed.clone(), Vec::new());
        let mut state = (Vec::from_iter(rights.iter().map(|&right| start.like(right))), 0.5.into());
        for phase in 0..rng.usize(1..3) {
            let (steps, rng) = (rng.u64(2..10), rng.fork());
            state = time_loop_until(steps, state, |(fields, clock): (Vec<_>, Traced), n| {
                let fields = fixed.iter().copied().chain(fields.into_iter().zip(rights.clone()));
                let profile = constant(DType::Float, &[LAYERS, 1, 1], &[0.5, -0.75]);
                let numbers = vec![clock.sin(), (0.3 * n).cos(), profile];
                let mut step = writer(rng.clone(), fields.collect(), numbers);
                for line in 0..step.rng.usize(3..12) {
                    step.work(n);
                    if step.rng.u8(..4) == 0 {
                        step.observe(n, &format!("seen_{phase}_{line}"), &gauges);
                    }
                }
                let next = rights.iter().map(|&right| step.like(right)).collect();
                // A loop that might stop early is never grouped.
                ((next, clock + 0.25), if may_group { false.into() } else { n.lt(0) })
            });
        }
        for (slot, (field, right)) in state.0.into_iter().zip(rights).enumerate() {
            let is_read = right.is_some_and(|right| right > 0 || is_wild) && rng.bool();
            let last = if is_read { grid.at(field, 1, -1) } else { grid.interior(field) };
            grid.record(&format!("last_{slot}"), last);
            add_misfit(grid.sum(last.sin()));
        }
    }
}

/// `EBBTIDE_SEEDS=0..5000` tries others.
#[test]
fn grouping_changes_no_forward_bit_and_no_gradient() {
    let seeds = std::env::var("EBBTIDE_SEEDS").unwrap_or("0..150".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (seeds, mut grouped) = (first.parse().unwrap()..end.parse().unwrap(), 0);
    for case in seeds.clone().map(Case::new) {
        println!("seed {}", case.seed);
        let run = |may_group| {
            // Kernels are slow to compile, so few cases have them.
            let options = Options { compiled: may_group && case.seed % 100 == 1, ..interpreted() };
            run_with(options, local(), case.ranks, &case.data, |comm| case.model(comm, may_group))
        };
        let (plain, found) = match (run(false), run(true)) {
            (Ok(plain), Ok(found)) => (plain, found),
            (plain, found) => {
                assert_eq!(plain.err(), found.err());
                continue;
            }
        };
        assert_eq!(plain.misfit.to_bits(), found.misfit.to_bits());
        assert_eq!(format!("{:?}", plain.outputs), format!("{:?}", found.outputs));
        assert_eq!(plain.statistics.steps, found.statistics.steps);
        assert_close(&found.gradients["x"].elements, &plain.gradients["x"].elements, 1e-11);
        grouped += u64::from(period(case.ranks, &case.data, |comm| case.model(comm, true)) > 1);
    }
    println!("{grouped} were grouped");
    assert!(2 * grouped > seeds.end - seeds.start, "only {grouped} were grouped");
}
