//! What a traced program is expected to ask of its machines.

use crate::Case;
use crate::models::{ungrouped, wave};
use ebbtide_model::*;
use ebbtide_runtime::{Crew, Forecast, Goal, Options};
use std::time::Duration;

const STEPS: u64 = 10_000;

/// Sixteen tiles of a model with one exchange in a step.
fn forecast(side: usize, options: GridOptions) -> Forecast {
    let case = Case::new(16, &[("x", &[side, side], &wave(side * side, 0.3))], |comm| {
        let grid = Grid::new(comm, [side, side], options);
        let last = time_loop(STEPS, grid.read(&input("x")), |x, _| {
            let padded = grid.exchange(&[x])[0];
            (grid.at(padded, 0, 1) + grid.at(padded, 1, 0)).sin()
        });
        add_misfit(last * last);
    });
    ebbtide_runtime::forecast(&case.program, &Options { goal: Goal::Forward, ..Options::default() })
        .unwrap()
}

#[test]
fn crossings_and_bytes_are_those_of_the_halo() {
    // A group sends only the side of the halo that the stencil reads.
    for (options, steps_in_a_group, sides) in
        [(GridOptions::default(), 4, 0.5), (ungrouped(), 1, 1.0)]
    {
        let Forecast { crossings, sent_bytes, .. } = forecast(1024, options);
        assert_eq!((crossings, sent_bytes.len()), ((STEPS / steps_in_a_group) as f64, 4));
        let across_the_middle = sides * STEPS as f64 * 1024.0 * 8.0;
        assert!((1.0..1.5).contains(&(sent_bytes[0] / across_the_middle)), "{sent_bytes:?}");
    }
}

#[test]
fn only_a_large_grid_gains_from_a_slow_network() {
    let gain = |side, options| {
        let (forecast, round_trip) = (forecast(side, options), Duration::from_millis(1));
        let seconds =
            |count| forecast.seconds(Crew::alike(count, 1), round_trip, Default::default());
        seconds(1) / seconds(16)
    };
    for options in [GridOptions::default(), ungrouped()] {
        assert!(gain(64, options) < 0.5 && gain(2048, options) > 2.0);
    }
}
