//! Open edges, reversed layers and inner loops on blocks.

use crate::divisions::assert_like_plain_ranks_in_any_division;
use crate::models::wave;
use crate::*;
use ebbtide_ir::Op;
use ebbtide_model::*;

const SHAPE: [usize; 2] = [44, 70];
const STEPS: u64 = 12;

/// Its sub-steps are `turns` in a loop within a loop, which ends within a sweep.
fn shelf(ranks: usize, turns: u64) -> Case {
    let ([ny, nx], cells) = (SHAPE, SHAPE[0] * SHAPE[1]);
    let arrays: [(&str, &[usize], &[f64]); 3] = [
        ("start", &[3, ny, nx], &wave(3 * cells, 0.3)),
        ("by_row", &[ny], &wave(ny, 0.7)),
        ("west", &[STEPS as usize, 3, ny], &wave(STEPS as usize * 3 * ny, 1.1)),
    ];
    Case::traced(trace_for_blocks, ranks, &arrays, |comm| {
        let grid = Grid::new(comm, SHAPE, GridOptions::default());
        let Tile { y, x } = grid.tile();
        let by_row = input("by_row").read_part(index![y.clone(), Index::NewAxis]);
        let end = time_loop(STEPS, grid.read(&input("start")), |t, n| {
            let west = input("west").read_record(n, index![.., y.clone()]);
            let weight = (0.3 * t.flip(0)).cumsum(0).diff(0).flip(0).cumsum(0).get(index![1]);
            let sub_step = |level: Traced, _| {
                let padded = grid.exchange(&[level])[0];
                let at = |y, x| grid.at(padded, y, x);
                let level = level + 0.2 * (at(0, 1) + at(-1, 0) * by_row.cos() - 2.0 * level).sin();
                let edge = 0.5 * (level.get(index![.., 2]) + west.get(index![0]));
                if x.start == 0 { level.set(index![.., 0], edge) } else { level }
            };
            let level = for_loop(2, weight, |level, _| for_loop(turns, level, sub_step));
            let t = (t + 0.3 * level * t.get(index![1])).tanh();
            let edge = t.get(index![.., .., 1]) * west;
            if x.start == 0 { t.set(index![.., .., 0], edge) } else { t }
        });
        add_misfit(end * end);
    })
}

#[test]
fn any_division_has_the_interpreters_bits_and_the_answer_of_plain_ranks() {
    assert_like_plain_ranks_in_any_division(|ranks| shelf(ranks, 5), [1e-13, 1e-12]);
}

#[test]
fn all_its_work_on_fields_is_in_kernels() {
    let job = shelf(2, 5).compiled().prepare(None).unwrap();
    let ebbtide_ir::Sweeps { tables, phases } = &*job.pieces[0].sweeps;
    fn check(block: &ebbtide_ir::Block, tables: &ebbtide_ir::Tables) {
        for inst in &block.insts {
            match inst.op {
                Op::Repeat { .. } => inst.op.blocks().for_each(|body| check(body, tables)),
                Op::Fused(_) | Op::Push | Op::Row | Op::Sample { .. } | Op::Total => {}
                Op::Reshape | Op::CountKinks => {}
                _ => assert!(!inst.args.iter().any(|&x| tables[x].is_field), "{:?}", inst.op),
            }
        }
    }
    check(&phases[1].first, tables);
    check(&phases[1].reverse.as_ref().unwrap().step, tables);
}
