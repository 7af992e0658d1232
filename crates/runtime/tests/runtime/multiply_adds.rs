//! A block's forward step rounds some products together with their sums.

use crate::models::wave;
use crate::*;
use ebbtide_compiler::AS_WRITTEN;
use ebbtide_model::*;

const SHAPE: [usize; 2] = [9, 12];

/// A loop of this step, from `x`. Its end is recorded, and its misfit is the sum of that.
fn looped(ranks: usize, x: &[f64], step: impl Fn(&Grid, Traced, Traced) -> Traced + Sync) -> Case {
    let k = wave(SHAPE[0] * SHAPE[1], 0.7);
    Case::traced(trace_for_blocks, ranks, &[("x", &SHAPE, x), ("k", &SHAPE, &k)], |comm| {
        let grid = Grid::new(comm, SHAPE, GridOptions::default());
        let k = grid.read(&input("k"));
        let end = time_loop(4, grid.read(&input("x")), |x, _| step(&grid, x, k));
        grid.record("end", end);
        add_misfit(end);
    })
}

fn start() -> Vec<f64> {
    wave(SHAPE[0] * SHAPE[1], 0.3)
}

fn end(case: &Case) -> Vec<f64> {
    case.outcome().unwrap().outputs["end"].elements.to_vec()
}

fn as_written(mut case: Case) -> Case {
    case.program.notes.insert(AS_WRITTEN.into(), "".into());
    case
}

/// It has a product that a gradient takes for a power, and a root that a gradient leaves in place.
fn flow(grid: &Grid, x: Traced, k: Traced) -> Traced {
    let (padded, depth) = (grid.exchange(&[x])[0], x.abs());
    let drag = 0.3 * depth * depth.sqrt() + select(k.gt(0.0), k.sqrt(), 0.0) * x;
    x + 0.1 * (k * grid.at(padded, 0, 1) - grid.at(padded, 1, 0)) - 0.1 * drag
}

#[test]
fn a_block_has_the_fields_of_plain_ranks_to_rounding_and_their_bits_without_multiply_adds() {
    let mut plain = looped(3, &start(), flow);
    plain.program.blocks = Default::default();
    let (plain, own) = (end(&plain), end(&looped(2, &start(), flow)));
    assert_eq!(end(&as_written(looped(2, &start(), flow))), plain);
    assert_ne!(own, plain);
    own.iter().zip(&plain).for_each(|(a, b)| assert!((a - b).abs() < 1e-14));
}

#[test]
fn the_forward_bits_do_not_depend_on_the_ranks_or_on_what_is_differentiated_for() {
    let expected = end(&looped(1, &start(), flow));
    let only = |name: &str| Goal::Gradient { wrt: vec![name.into()] };
    for (ranks, goal) in [(1, Goal::Forward), (4, only("x")), (6, only("k"))] {
        let mut case = looped(ranks, &start(), flow);
        case.options.goal = goal;
        assert_eq!(end(&case), expected);
    }
}

/// The test sees only what a product lost in its rounding, so the other rounding would never pass it.
#[test]
fn the_reverse_step_takes_the_branches_that_the_forward_one_took() {
    let case = looped(1, &start(), |_, x, k| {
        let lost = 0.1 * x + (-0.1) * x;
        select((lost * k).gt(0.0), 2.0 * x, x)
    });
    let (ends, outcome) = (end(&case), case.outcome().unwrap());
    let gains = Vec::from_iter(ends.iter().zip(start()).map(|(end, start)| end / start));
    assert!(gains.contains(&1.0) && gains.contains(&16.0));
    assert_eq!(outcome.gradients["x"].elements[..], gains);
}

#[test]
fn exact_cancellations_and_exact_tests_are_kept() {
    let steps: [fn(&Grid, Traced, Traced) -> Traced; 3] = [
        // Equal products, as in a lake at rest.
        |_, x, k| 1e20 * ((x + 0.0) * k - x * k),
        // A product with another use, as in splitting a number into halves.
        |_, x, _| {
            let large = 134217729.0 * x;
            x - (large - (large - x))
        },
        |_, x, _| (0.1 * x + (-0.1) * x).sign() + x,
    ];
    for step in steps {
        let forward = |mut case: Case| {
            case.options.goal = Goal::Forward;
            end(&case)
        };
        assert_eq!(
            forward(looped(1, &start(), step)),
            forward(as_written(looped(1, &start(), step)))
        );
    }
}
