//! A periodic grid on blocks, with a solver, zonal sums and extremes.

use crate::divisions::assert_like_plain_ranks_in_any_division;
use crate::models::wave;
use crate::*;
use ebbtide_model::*;

const SHAPE: [usize; 2] = [30, 67];

fn channel(ranks: usize) -> Case {
    let ([ny, nx], cells) = (SHAPE, SHAPE[0] * SHAPE[1]);
    let arrays: [(&str, &[usize], &[f64]); 2] =
        [("start", &[3, ny, nx], &wave(3 * cells, 0.3)), ("wind", &[ny], &wave(ny, 0.7))];
    Case::traced(trace_for_blocks, ranks, &arrays, |comm| {
        let options = GridOptions { periodic: [false, true], ..Default::default() };
        let grid = Grid::new(comm, SHAPE, options);
        let wind = input("wind").read_part(index![grid.tile().y, Index::NewAxis]);
        let around = |x: Traced| {
            let padded = grid.exchange(&[x])[0];
            let at = |y, x| grid.at(padded, y, x);
            at(0, 1) + at(0, -1) + at(1, 0) + at(-1, 0)
        };
        let end = time_loop(12, grid.read(&input("start")), |t, _| {
            let t = (0.3 * around(t) + wind - 0.01 * grid.sum_along(t, 1)).sin();
            let apply = |x| x - 0.02 * around(x);
            let level = ConjugateGradient::default().solve(comm, apply, t.sum_along(0));
            record("least", grid.min(t).value);
            t + 0.1 * around(level) / (2.0 + grid.max(t).value)
        });
        add_misfit(end * end);
    })
}

#[test]
fn any_division_has_the_interpreters_bits_and_the_answer_of_plain_ranks() {
    assert_like_plain_ranks_in_any_division(channel, [1e-12, 1e-10]);
}
