//! Roots of zero, and other kinks, in cells that the model never asks for. Plain ranks are the reference.

use super::*;
use ebbtide_products::{Purpose, direction_of, tangent};
use rayon::prelude::*;

/// A rank also takes the roots of its halo's cells, which are copies or lie beyond a wall.
fn has_roots_in_halos(seed: u64) -> bool {
    seed % 5 == 1
}

/// A rank's exchanges can put a pole too far back for its slope to be shown to be zero.
fn has_poles(seed: u64) -> bool {
    seed % 5 == 2
}

/// Any of these makes plain ranks fail, count a kink, or do neither, depending on where its zeros lie.
fn singular(seed: u64, rng: &mut fastrand::Rng, [x, by]: [Traced; 2]) -> Traced {
    match rng.usize(..9) {
        0 => (9.81 * x).sqrt(),
        1 => (x * x + (x * by) * (x * by)).sqrt() * x,
        2 => x.pow(input("rate").read().stop_gradient() + 0.5),
        3 => (x * by * by).sqrt().expand_dims(0).sum_along(0),
        4 => select(x.gt(0), x.sqrt() * by, 0),
        5 => x.maximum(0) * (by * x).abs(),
        6 => x * x.abs() / (1.0 + by * by),
        7 if has_poles(seed) => 1.0 / (1.0 + (by / x) * (by / x)),
        _ => (by * by * x * x + x * x).sqrt(),
    }
}

/// The depth is zero beyond the grid, and in a few cells.
fn model(comm: &Comm, seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let periodic = [[false; 2], [false; 2], [false, true], [true; 2]][rng.usize(..4)];
    let halo = rng.usize(1..3);
    let grid = &Grid::new(comm, SHAPE, GridOptions { halo, periodic, ..Default::default() });
    let depth = grid.read(&input("k"));
    let row = input("west").read_part(index![0, 0]).expand_dims(1);
    let east = grid.at(grid.exchange(&[depth])[0], 0, 1);
    let fixed = singular(seed, &mut rng, [0.5 * (depth + east), row]);
    let u = time_loop(2, grid.read(&input("x")), |mut u, _| {
        let rng = &mut rng.clone();
        for _ in 0..rng.usize(1..3) {
            let [y, x] = [[0, 1], [1, 0], [-1, -1], [0, -1]][rng.usize(..4)];
            let padded = grid.exchange(&[depth * (2.0 + u.sin())])[0];
            let (here, there) = (grid.interior(padded), grid.at(padded, y, x));
            let edge =
                [index![.., .., 0].to_vec(), index![.., -1].to_vec()][rng.usize(..2)].clone();
            u = match rng.usize(..9) {
                0 => u + 0.1 * singular(seed, rng, [here + there, u]),
                1 if has_roots_in_halos(seed) => {
                    u + 0.1 * grid.at(singular(seed, rng, [padded, 0.7.into()]), y, x)
                }
                2 | 3 => {
                    u.add_at(&edge, 0.1 * singular(seed, rng, [here.get(&edge), u.get(&edge)]))
                }
                4 => u + 0.1 * singular(seed, rng, [(here + there) / row, row]),
                5 => u + 0.1 * singular(seed, rng, [row * (2.0 + u.sin()), 9.81 / row]),
                6 => u + 0.1 * select((depth + east).gt(0), fixed * u.sin(), 0),
                7 => {
                    let line = input("west").read_part(index![1]).maximum(0.6) - 0.6;
                    let is_open = line.gt(0) & u.get(index![.., .., 0]).lt(99);
                    let speed = select(is_open, line.sqrt() * u.get(index![.., .., 1]), 0);
                    u.add_at(index![.., .., 0], 0.1 * speed)
                }
                _ => (0..9).fold(u, |u, _| 0.5 * (u + grid.at(grid.exchange(&[u])[0], y, x))),
            };
        }
        u
    });
    add_misfit(u * u);
}

fn with_zeros(seed: u64) -> Arrays {
    let is_dry = |[y, x]: [usize; 2]| match seed % 4 {
        0 => x == 0,
        1 => (4..7).contains(&y) && (5..9).contains(&x),
        2 => y == 0,
        _ => [y, x] == [12, 0] || [y, x] == [6, 16],
    };
    let mut depth = data().0["k"].1.to_vec();
    (0..depth.len()).filter(|i| is_dry([i / SHAPE[1], i % SHAPE[1]])).for_each(|i| depth[i] = 0.0);
    let mut all = data().with("k", &SHAPE, depth);
    for name in ["k", "x", "west"] {
        let ty = all.0[name].0.clone();
        all = all.with(&direction_of(name), &ty.shape, numbers(ty.elements()));
    }
    all
}

/// The gradient, a tangent or the Hessian's product.
fn derivative(program: Program, data: &Arrays, kind: u64) -> Result<Outcome, String> {
    let wrt = Vec::from_iter(["k", "x", "west"].map(Arc::<str>::from));
    let (program, goal) = (program.into(), Goal::Gradient { wrt: wrt.clone() });
    let (program, goal) = match kind {
        0 => (tangent(&program, &wrt, &Purpose::Jacobian(None)).unwrap(), Goal::Forward),
        1 => (tangent(&program, &wrt, &Purpose::Hessian).unwrap(), goal),
        _ => (program, goal),
    };
    run_classes(&program, data, Options { goal, ..interpreted() }, local())
}

#[test]
fn blocks_fail_and_count_kinks_only_where_plain_ranks_do() {
    let compare = |seed: u64| {
        let (data, kind) = (with_zeros(seed), seed / 4 % 4);
        let program = traced(1, &|comm| model(comm, seed));
        whole_grid(&program);
        let plain = Program { blocks: Blocks::NotAsked, ..program.clone() };
        match [program, plain].map(|program| derivative(program, &data, kind)) {
            [Ok(found), Ok(expected)] => {
                assert_alike(&found, &expected, 1e-10);
                let counts = [found.kinks, expected.kinks];
                let has_fewer = has_roots_in_halos(seed) && counts.is_sorted();
                assert!(counts[0] == counts[1] || has_fewer, "{counts:?} kinks");
                [1, usize::from(found.kinks > 0)]
            }
            [Err(why), Ok(_)] => panic!("only blocks fail: {why}"),
            [Ok(_), Err(why)] if !has_poles(seed) => panic!("only plain ranks fail: {why}"),
            [_, Err(_)] => [0; 2],
        }
    };
    let seeds = seeds(400);
    let each = (0..seeds).into_par_iter().map(|seed| naming(seed, || compare(seed)));
    let [ran, kinked] = each.reduce_with(|a, b| [a[0] + b[0], a[1] + b[1]]).unwrap();
    assert!(ran > seeds as usize / 2 && kinked > ran / 8, "{ran} ran, and {kinked} had kinks");
}
