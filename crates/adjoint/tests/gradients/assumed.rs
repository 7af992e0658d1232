//! Values that a reverse step reads from the next state, because the program says that it may.

use crate::case::*;
use ebbtide_compiler::compile;
use ebbtide_ir::{Block, Op, Span};
use ebbtide_model::*;
use fastrand::Rng;
use std::sync::Arc;

/// The operations of this name in the reverse of the last rank's last loop.
fn in_reverse(case: &Case, name: &str) -> usize {
    let phases = compile(&case.program, &["x"], false).unwrap().ranks.pop().unwrap().phases;
    let step = &phases[phases.len() - 2].reverse.as_ref().unwrap().step;
    step.insts.iter().filter(|inst| inst.op.name() == name).count()
}

fn with_bodies(case: &Case, edit: impl Fn(&mut Block)) -> Case {
    let mut case = case.clone();
    let insts = case.program.ranks.iter_mut().flat_map(|rank| &mut rank.main.insts);
    insts.flat_map(|inst| inst.op.blocks_mut()).for_each(edit);
    case
}

fn without_promises(case: &Case) -> Case {
    with_bodies(case, |body| body.insts.retain(|inst| !matches!(inst.op, Op::AssumeEqual(_))))
}

/// A step solves for a flow, exchanges it, and moves a height with it.
fn flow(seed: u64, steps: u64, moved: impl Fn(Traced, &mut Rng) -> Traced + Sync) -> Case {
    let mut rng = Rng::with_seed(seed);
    let (ranks, every, periodic) = (rng.usize(2..7), rng.u8(2..4), [rng.bool(), rng.bool()]);
    with("x", &[3, 9, 11], &random(297, seed)).on(ranks, |comm| {
        let (halo, exchange_every) = (3 * usize::from(every), Some(every));
        let options = GridOptions { halo, periodic, exchange_every, ..Default::default() };
        let grid = Grid::new(comm, [9, 11], options);
        let start = grid.read_padded(&input("x"), 0.25);
        let (u, h) = grid.time_loop(steps * u64::from(every), (start, start), |(u, h), _| {
            let rng = &mut Rng::with_seed(!seed);
            let pushed = u + (shifted(h, rng) - shifted(u, rng)).sin();
            let u = grid.exchange(&[tridiagonal(-0.2, 1.5 + h * h, -0.3, pushed, 0)])[0];
            (u, grid.exchange(&[h + 0.1 * moved(u, rng)])[0])
        });
        add_own_misfit(grid.interior(u * h).sin());
    })
}

fn shifted(x: Traced, rng: &mut Rng) -> Traced {
    x.shift(&[rng.isize(-1..2), rng.isize(-1..2)])
}

#[test]
fn the_last_solve_of_a_group_is_not_repeated() {
    let case = flow(0, 2, |u, _| u * u.shift(&[0, -1]));
    let solves = [&case, &without_promises(&case)].map(|case| in_reverse(case, "tridiagonal"));
    assert_eq!(solves[0] + 1, solves[1]);
    case.expect_differences();
}

#[test]
fn a_promise_that_is_too_narrow_is_not_used() {
    let case = flow(0, 2, |u, _| u * u.shift(&[0, -1]));
    let narrowed = with_bodies(&case, |body| {
        for inst in &mut body.insts {
            if let Op::AssumeEqual(region) = &mut inst.op {
                let columns = &mut Arc::make_mut(region)[2];
                *columns = Span::from(columns.start + 1..columns.start + columns.len);
            }
        }
    });
    assert_eq!(in_reverse(&narrowed, "tridiagonal"), in_reverse(&case, "tridiagonal") + 1);
}

#[test]
fn promises_change_no_bit_and_no_count_of_kinks() {
    let mut used = 0;
    for seed in 0..40 {
        let case = flow(seed, 2, |u, rng| {
            let mut x = u;
            let at = rng.usize(..3);
            for turn in 0..3 {
                x = match rng.usize(..8) {
                    _ if turn == at => x * shifted(x, rng),
                    0 => x.cumsum(0).tanh(),
                    1 => x * x.get(index![-1]),
                    2 => x.add_at(index![0], u.get(index![1]).sin()),
                    3 => x * u.reduce(Reduction::Sum, &[0], true),
                    4 => tridiagonal(0.2, 2.0 + u * u, 0.1, x, 0),
                    5 => select(u.gt(0), x, u),
                    6 => x * (u * u).sqrt(),
                    _ => x.shift(&[1, 0, 0]).cos(),
                };
            }
            x
        });
        let plain = without_promises(&case);
        used += usize::from(in_reverse(&case, "tridiagonal") < in_reverse(&plain, "tridiagonal"));
        let [found, wanted] = [case, plain].map(|case| case.gradient());
        assert_eq!((found.checksum(), found.kinks), (wanted.checksum(), wanted.kinks), "{seed}");
    }
    assert!(used >= 20, "{used}");
}
