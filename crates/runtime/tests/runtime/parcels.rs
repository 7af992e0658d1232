//! Results whose parts are too long for one parcel.

use crate::Case;
use ebbtide_model::*;
use ebbtide_runtime::Local;

const RANKS: usize = 3;
const LEN: usize = 300_000;
const STEPS: usize = 9;

#[test]
fn parcels_are_merged_in_rank_order_on_any_placement() {
    // The small one is rounded away unless it is added last.
    const WEIGHTS: [f64; RANKS] = [1e17, 1.0, -1e17];
    let forcing = vec![0.0; STEPS * LEN];
    let case = Case::new(RANKS, &[("x", &[STEPS, LEN], &forcing)], |comm| {
        time_loop(STEPS as u64, Traced::from(0.0), |u, n| {
            let row = input("x").read_record(n, index![..]);
            (comm.rank() == 0).then(|| record("rank", row + 10 * n));
            add_uncompared_misfit(row * WEIGHTS[comm.rank()] * (n + 1));
            u
        });
    });
    let job = case.prepare(None).unwrap();
    for workers in 1..=RANKS {
        let outcome = case.run(&job, &Local { workers, ..Local::default() }).unwrap();
        assert_eq!(outcome.outputs["rank"].shape, [STEPS, LEN]);
        let rows = |of: &'_ [f64]| Vec::from_iter(of.chunks(LEN).map(<[f64]>::to_vec));
        let gradient = rows(&outcome.gradients["x"].elements);
        for (n, output) in rows(&outcome.outputs["rank"].elements).into_iter().enumerate() {
            let sum = WEIGHTS.iter().fold(0.0, |sum, weight| sum + weight * (n + 1) as f64);
            assert!(gradient[n].iter().all(|&x| x == sum), "{} is not {sum}", gradient[n][0]);
            assert!(output.iter().all(|&x| x == 10.0 * n as f64));
        }
    }
}
