//! Receives from any source that skip the closing of a round must match as if they had not.

use crate::models::wave;
use crate::{Case, bits};
use ebbtide_comm::testing::Dice;
use ebbtide_ir::ANY;
use ebbtide_model::*;
use ebbtide_runtime::Local;

const RANKS: usize = 4;
const START: [f64; RANKS] = [0.31, -0.72, 0.53, 0.94];

/// Checks that gathers change no bit, and gives how many were found.
fn gathers_of(seed: u64, step: impl Fn(&Comm, Traced, Traced) -> Traced + Sync) -> usize {
    let case = Case::new(RANKS, &[("x", &[RANKS, 1], &START)], |comm| {
        let start = input("x").read_part(index![comm.rank()]);
        let last = time_loop(12, start, |x, n| step(comm, x, n));
        add_own_misfit(last * last * (comm.rank() + 1));
    });
    let job = case.prepare(None).unwrap();
    let mut by_rounds = job.clone();
    let found = by_rounds.pieces.iter_mut().map(|piece| piece.gathers.drain(..).count()).sum();
    let expected = bits(&case.run(&by_rounds, &Local::default()).unwrap());
    for workers in [1, 3] {
        let layout = Local { workers, delays: Some(seed), ..Local::default() };
        assert_eq!(bits(&case.run(&job, &layout).unwrap()), expected, "seed {seed}");
    }
    found
}

/// Folds in messages from any source, so that their order matters.
fn take(comm: &Comm, x: Traced, messages: usize) -> Traced {
    for_loop(messages as u64, x, |x, _| 0.9 * x + (x + 2.0 * comm.recv(&x.ty(), ANY, 0).data).sin())
}

fn gather(comm: &Comm, x: Traced, root: usize) -> Traced {
    comm.send(x, root, 0);
    if comm.rank() == root { take(comm, x, RANKS) } else { x.cos() }
}

#[test]
fn a_second_gather_takes_the_receivers_own_message_last() {
    let twice = |comm: &Comm, x, _| gather(&comm.dup(), gather(comm, x, 0), 0);
    assert_eq!(gathers_of(1, twice), 2);
}

#[test]
fn rounds_close_where_another_rank_awaits_the_receiver() {
    assert_eq!(gathers_of(2, |comm, x, _| gather(&comm.dup(), gather(comm, x, 0), 2)), 0);
    let with_sum = |comm: &Comm, x, _| x + comm.sum(gather(comm, x, 0)).sin();
    assert_eq!(gathers_of(3, with_sum), 0);
}

#[test]
fn rounds_close_where_a_rank_can_send_twice_a_step() {
    assert_eq!(gathers_of(4, |comm, x, _| gather(comm, gather(comm, x, 0), 0)), 0);
}

#[test]
fn senders_may_skip_steps_and_messages_may_be_taken_late() {
    for seed in 0..40 {
        let step = |comm: &Comm, mut x: Traced, n: Traced| {
            let mut dice = Dice::new(seed, 0);
            let root = dice.below(RANKS as u64) as usize;
            for comm in [comm.dup(), comm.dup()] {
                let periods = [(); RANKS].map(|()| 1 + dice.below(3) as usize);
                let (is_own, lag) =
                    (|period: usize| (n % period).eq(0), 1 + dice.below(2) as usize);
                comm.send(x, root, 0);
                let other = comm.dup();
                when(is_own(periods[comm.rank()]), || other.send(x, root, 0), || ());
                x = x.cos();
                if comm.rank() == root {
                    x = when((n % lag).eq(lag - 1), || take(&comm, x, lag * RANKS), || x);
                    for period in periods {
                        x = when(is_own(period), || take(&other, x, 1), || x);
                    }
                }
            }
            x
        };
        assert_eq!(gathers_of(seed, step), 4, "seed {seed}");
    }
}

#[test]
fn gauges_in_grouped_steps_are_gathers() {
    let case = Case::new(RANKS, &[("x", &[16, 16], &wave(256, 0.3))], |comm| {
        let options = GridOptions { exchange_every: Some(2), ..GridOptions::default() };
        let grid = Grid::new(comm, [16, 16], options);
        let gauges = grid.gauges(&[[0, 0], [15, 15], [8, 1]]);
        time_loop(8, grid.read(&input("x")), |x, n| {
            let padded = grid.exchange(&[x])[0];
            let x = x + 0.2 * (grid.at(padded, 0, 1) - grid.at(padded, -1, 0));
            only_when((n % 4).eq(3), || {
                gauges.collect(x).into_iter().for_each(|seen| add_misfit(seen * seen));
            });
            record("total", comm.sum(x));
            x
        });
    });
    assert_eq!(case.prepare(None).unwrap().pieces[0].gathers.len(), 2);
}
