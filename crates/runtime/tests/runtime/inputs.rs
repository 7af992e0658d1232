//! A machine is sent only the blocks of an input that its ranks are foreseen to read.

use super::*;
use ebbtide_ir::{Pick, Span};
use ebbtide_model::{Traced, add_misfit, input, time_loop};
use std::collections::BTreeSet;
use std::sync::Mutex;

const SHAPE: [usize; 3] = [3, 70, 101];
const BLOCK: usize = 1024;

#[derive(Default)]
struct Spy(Mutex<BTreeSet<u64>>);

impl Source for Spy {
    fn read(&self, start: usize, into: &mut [f64]) -> std::io::Result<()> {
        self.0.lock().unwrap().extend((start..start + into.len()).map(|at| (at / BLOCK) as u64));
        into.fill(1.0);
        Ok(())
    }
}

#[test]
fn the_index_of_a_streamed_gradient_is_planned_for_as_far_as_the_steps_reach() {
    let least = |records: usize, steps| {
        let case = Case::new(1, &[("x", &[records, 512], &vec![0.5; records * 512])], |_| {
            let record = |n: Traced| input("x").read_record(n % records, &[]);
            add_misfit(time_loop(steps, input("x").read_record(0, &[]), |u, n| {
                (u + record(n)).sin()
            }));
        });
        case.with_snapshots(1).plan.rank_bytes
    };
    let few = least(2, 2000);
    assert!(least(2000, 2000) > few + 2000 * 100);
    assert!(least(2000, 10) < few + 20 * 256);
}

#[test]
fn a_rank_reads_the_blocks_that_were_foreseen() {
    let backwards = Pick::Span(Span { start: 69, step: -33, len: 3 });
    let rows = [(0..70).into(), (9..12).into(), backwards, Pick::List([40, 5, 41].into())];
    let columns = [(0..101).into(), (95..101).into(), (7..8).into(), Pick::List([100, 0].into())];
    for (row, column) in rows.iter().flat_map(|row| columns.iter().map(move |c| (row, c))) {
        for is_streamed in [false, true] {
            let picks: [Pick; 3] = [(1..3).into(), row.clone(), column.clone()];
            let elements = vec![1.0; SHAPE.iter().product()];
            let case = Case::new(1, &[("x", &SHAPE, &elements)], |_| {
                let x = input("x");
                match is_streamed {
                    true => {
                        time_loop(3, (), |(), n| add_misfit(x.read_picks(Some(n), &picks[1..])))
                    }
                    false => add_misfit(x.read_picks(None, &picks)),
                }
            });
            let spy = Arc::new(Spy::default());
            let inputs = [("x".into(), Input { shape: SHAPE.into(), source: spy.clone() })].into();
            run(&case.program, &inputs, &case.options, &Local::default()).unwrap();
            let blocks = |Stretch { is_of_records, start, end }| {
                let records = 0..if is_of_records { SHAPE[0] } else { 1 };
                let firsts = records.map(|record| record * SHAPE[1] * SHAPE[2]);
                firsts.flat_map(move |at| at + start..at + end).map(|at| (at / BLOCK) as u64)
            };
            let foreseen = stretches_read(&case.program.ranks[0], "x", &SHAPE);
            let foreseen = BTreeSet::from_iter(foreseen.into_iter().flat_map(blocks));
            let read = spy.0.lock().unwrap();
            // A run of a streamed record may be rounded out into the next block at either end.
            let is_near = |block: &u64| read.iter().any(|other| other.abs_diff(*block) <= 1);
            assert!(read.is_subset(&foreseen) && foreseen.iter().all(is_near), "{picks:?}");
        }
    }
}
