//! Models that several tests run.

use crate::Case;
use ebbtide_model::*;

pub fn wave(len: usize, frequency: f64) -> Vec<f64> {
    (0..len).map(|i| 0.6 + 0.3 * (i as f64 * frequency).sin()).collect()
}

/// Nonlinear diffusion with a little of everything: a spin-up that is not reversed, two loops that
/// are, streamed forcing, a lagging check, outputs, gauges from any source, and an inner loop.
pub fn heat(ranks: usize, shape: [usize; 2], steps: u64) -> Case {
    let has_room = shape[0] * shape[1] >= 100 * ranks;
    heat_on(if has_room { grouped() } else { ungrouped() }, ranks, shape, steps)
}

/// For tests whose figures are those of single steps and a halo of one cell.
pub fn ungrouped() -> GridOptions<'static> {
    GridOptions { exchange_every: Some(1), ..GridOptions::default() }
}

/// Three steps for an exchange, which a small grid does not get unasked.
pub fn grouped() -> GridOptions<'static> {
    GridOptions { exchange_every: Some(3), ..GridOptions::default() }
}

pub fn heat_on(options: GridOptions, ranks: usize, [ny, nx]: [usize; 2], steps: u64) -> Case {
    let records = steps as usize / 3 + 1;
    let (kappa, start, forcing) =
        (wave(ny * nx, 0.7), wave(ny * nx, 0.3), wave(records * ny * nx, 1.1));
    let arrays: [(&str, &[usize], &[f64]); 3] = [
        ("kappa", &[ny, nx], &kappa),
        ("start", &[ny, nx], &start),
        ("forcing", &[records, ny, nx], &forcing),
    ];
    Case::new(ranks, &arrays, |comm| {
        let grid = Grid::new(comm, [ny, nx], options);
        let gauges = grid.gauges(&[[0, 0], [ny - 1, nx - 1], [ny / 2, 1]]);
        let kappa = grid.read(&input("kappa"));
        let diffuse = |t: Traced| {
            let padded = grid.exchange(&[t])[0];
            let at = |y, x| grid.at(padded, y, x);
            t + 0.2 * kappa * t * (at(0, 1) + at(0, -1) + at(1, 0) + at(-1, 0) - 4.0 * t)
        };
        let start = grid.read(&input("start"));
        let spun = time_loop(3, start, |t, _| diffuse(t)).stop_gradient();
        let middle = time_loop(steps, 0.5 * (spun + start), |t, n| {
            let record_number = (n / 3).floor().cast(DType::Int);
            let t = diffuse(t) + 0.01 * t * grid.read_record(&input("forcing"), record_number);
            only_when((n % 4).eq(3), || {
                grid.record("field", t);
                gauges.collect(t).into_iter().for_each(|seen| add_misfit(seen * seen));
            });
            let heat = comm.sum(t);
            check(heat.gt(0.0), "the heat is gone");
            record("heat", heat);
            t
        });
        let end = time_loop(steps / 2, middle, |t, _| for_loop(2, t, |t, _| diffuse(t)));
        add_misfit(end * end);
    })
}

/// Each rank passes its value to a neighbour, which takes it a step later, from any source.
pub fn relay(ranks: usize, steps: u64) -> Case {
    Case::new(ranks, &[("x", &[ranks], &wave(ranks, 1.0))], |comm| {
        let x = input("x").read_part(&[Index::At(comm.rank() as isize)]);
        let pass_on = |x: Traced| {
            comm.send(x, (comm.rank() + 1) % ranks, 0);
            comm.irecv(&x.ty(), ANY, 0)
        };
        let (x, last) = time_loop(steps, (x, pass_on(x)), |(x, request), _| {
            let x = (x * request.wait().data).sin() + 0.1 * comm.sum(x) / ranks as f64 + 0.4;
            (x, pass_on(x))
        });
        add_own_misfit(x * last.wait().data);
    })
}
