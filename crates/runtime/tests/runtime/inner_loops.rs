//! A reversed inner loop touches memory for the turns that it takes, whatever it may take.

use crate::models::wave;
use crate::*;
use ebbtide_model::*;

const CELLS: usize = 512;

/// A loop of two or three turns, which holds one that trades its field, in a branch.
fn outcome(most: u64) -> Outcome {
    let case = Case::new(2, &[("x", &[2, CELLS], &wave(2 * CELLS, 0.3))], |comm| {
        let other = 1 - comm.rank();
        let trade = |x: Traced, _| {
            comm.send(x, other, 0);
            (x * comm.recv(&x.ty(), other, 0).data).sin() + 0.5
        };
        let end = time_loop(4, input("x").read_part(index![comm.rank()]), |x, n| {
            let turn = |x: Traced, i: Traced| {
                when(i.gt(0), || while_loop(most, x, |_, j| j.lt(i), trade), || x.cos())
            };
            while_loop(most, x, |_, i| i.lt(2 + n % 2), turn)
        });
        add_own_misfit(end * end);
    });
    let options = Options { machine_bytes: Some(1 << 40), ..case.options };
    Case { options, ..case }.outcome().unwrap()
}

#[test]
fn a_generous_bound_costs_no_memory_and_changes_no_bit() {
    let (tight, generous) = (outcome(4), outcome(256));
    assert_eq!(bits(&generous), bits(&tight));
    let [tight, generous] = [tight, generous].map(|outcome| outcome.statistics.peak_rank_bytes);
    assert!(generous < 2 * tight, "{generous} bytes, against {tight}");
}
