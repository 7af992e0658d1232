//! A NaN or an infinity that spoils a result is traced to where it began. Others do no harm.

use crate::*;
use ebbtide_model::*;

const SHAPE: [usize; 2] = [8, 24];

/// Diffusion between a first row of land, which holds NaNs, and the rest.
fn with_land(
    options: GridOptions,
    p: &[f64],
    change: impl Fn(Traced, Traced, Traced) -> Traced + Sync,
) -> Case {
    let land = [&[f64::NAN; 24][..], &[1.0; 7 * 24]].concat();
    Case::new(3, &[("p", &SHAPE, p), ("start", &SHAPE, &land)], |comm| {
        let grid = Grid::new(comm, SHAPE, options);
        let (p, wet) = (grid.read(&input("p")), grid.indices()[0].gt(0));
        let end = time_loop(60, grid.read(&input("start")), |t, n| {
            let padded = grid.exchange(&[t])[0];
            change(0.5 * t + 0.25 * (grid.at(padded, 0, 1) + grid.at(padded, 0, -1)), p, n)
        });
        add_misfit(select(wet, end, 0.0));
    })
}

/// `p`, except for one cell of the last rank.
fn everywhere(p: f64, odd: f64) -> Vec<f64> {
    (0..8 * 24).map(|cell| if cell == 5 * 24 + 20 { odd } else { p }).collect()
}

/// The same from the interpreter and from kernels, on one worker and on three.
fn failure(case: Case) -> (ModelFailure, Option<u32>) {
    let failure = case.failure(&Local::default());
    assert_eq!(
        case.compiled().failure(&Local { workers: 3, delays: Some(1), ..Local::default() }),
        failure
    );
    let line = failure
        .site
        .as_ref()
        .and_then(|site| site.strip_prefix(concat!(file!(), ":"))?.parse().ok());
    (failure, line)
}

#[test]
fn nans_that_stay_on_land_are_no_error() {
    for options in [GridOptions::default(), models::grouped()] {
        let case = with_land(options, &everywhere(0.9, 0.9), |t, p, _| (t * p).sqrt());
        let outcome = case.outcome().unwrap();
        assert_eq!(outcome.gradients["p"].elements[..24], [0.0; 24]);
        assert_eq!(bits(&case.compiled().outcome().unwrap()), bits(&outcome));
    }
}

/// A model whose logarithm gives NaN in one cell from step 18 on, and the line of that.
fn late_nan(options: GridOptions) -> (Case, u32) {
    let case = with_land(options, &everywhere(100.0, 17.5), |t, p, n| {
        let masked = select(p.gt(200.0), (-p - n).sqrt(), 0.0);
        let source = (p - n).log();
        t + 0.001 * source + masked
    });
    (case, line!() - 3)
}

#[test]
fn a_nan_is_traced_past_land_and_other_ranks_to_its_cell() {
    let (case, source) = late_nan(GridOptions::default());
    let (failure, line) = failure(case);
    assert_eq!((failure.rank.0, failure.step, line), (2, Some(18), Some(source)));
    assert!(
        failure.message.starts_with("the misfit is not finite: a term is NaN (rank 1, at"),
        "{failure}"
    );
    assert!(
        failure
            .message
            .ends_with("`log` in the model gave NaN in cell (2, 6) of an array of shape (5, 10)"),
        "{failure}"
    );
}

#[test]
fn a_nan_in_a_group_of_steps_is_traced_to_its_line_step_and_cell() {
    let (case, source) = late_nan(models::grouped());
    let (failure, line) = failure(case);
    assert_eq!((failure.rank.0, failure.step, line), (2, Some(18), Some(source)));
    let birth = "`log` in the model gave NaN in cell (8, 7) of an array of shape (14, 14)";
    assert!(failure.message.ends_with(birth), "{failure}");
}

#[test]
fn a_cell_that_has_always_made_nans_is_not_blamed_for_a_new_one() {
    let case = Case::new(1, &[("p", &[3], &[-1.0, 100.0, 17.5])], |_| {
        let p = input("p").read();
        let (total, _) = time_loop(30, (p, p), |(total, _), n| {
            let source = (p - n).log();
            (total + select(p.gt(0), source, 0.0), source)
        });
        add_misfit(total);
    });
    let (failure, _) = failure(case);
    assert!(failure.message.ends_with("NaN in cell (2,) of an array of shape (3,)"), "{failure}");
}

#[test]
fn a_failed_check_says_what_went_before() {
    let case = Case::new(2, &[("x", &[], &[10.0])], |comm| {
        add_own_misfit(time_loop(50, input("x").read() + comm.rank(), |x, _| {
            let x = x * x;
            check(comm.sum(x).lt(f64::INFINITY), "the run blew up");
            x
        }));
    });
    let (failure, _) = failure(case);
    assert!(
        failure
            .message
            .starts_with("the run blew up, after `mul` in the model gave inf (rank 0, step 8"),
        "{failure}"
    );
}

#[test]
fn an_exploding_adjoint_is_traced_too() {
    let case = Case::new(2, &[("x", &[], &[0.0])], |comm| {
        let growth = if comm.rank() == 1 { 1e10 } else { 1.0 };
        add_own_misfit(time_loop(50, input("x").read(), |x, _| (growth * x).sin()));
    });
    let (failure, line) = failure(case);
    assert_eq!((failure.rank.0, failure.step, line), (1, Some(19), Some(line!() - 3)));
    assert!(failure.message.starts_with("the gradient for `x` is not finite"), "{failure}");
    assert!(failure.message.ends_with("in the derivative gave inf"), "{failure}");
}

#[test]
fn an_infinite_derivative_is_an_error() {
    let case = Case::new(1, &[("x", &[2], &[4.0, 0.0])], |_| add_misfit(input("x").read().sqrt()));
    let (failure, _) = failure(case);
    assert!(failure.message.contains("in the derivative gave inf in cell (1,)"), "{failure}");
}

#[test]
fn a_gap_in_an_input_is_named() {
    let case = Case::new(1, &[("wind", &[3, 2], &[1.0, 2.0, 3.0, f64::NAN, 5.0, 6.0])], |_| {
        add_misfit(time_loop(3, zeros(&[2]), |x, n| x + input("wind").read_record(n, &[])));
    });
    let (failure, _) = failure(case);
    assert!(
        failure
            .message
            .ends_with("the input `wind` gave NaN in cell (1, 1) of an array of shape (3, 2)"),
        "{failure}"
    );
}

#[test]
fn an_infinite_slope_that_a_mask_drops_is_not_blamed() {
    let field = |zero: usize| Vec::from_iter((0..8 * 24).map(|cell| f64::from(cell != zero)));
    for steps in [0, 4] {
        let case = Case::new(1, &[("x", &SHAPE, &field(77)), ("wet", &SHAPE, &field(3))], |_| {
            let wet = input("wet").read().stop_gradient();
            let terms = |x: Traced| {
                let root = x.sqrt();
                root + select(wet.gt(0), 1.0 / (wet * x + wet), 0.0)
            };
            let x = input("x").read();
            let step = |(x, total): (Traced, Traced), _| (0.9 * x, total + terms(x));
            add_misfit(if steps == 0 { terms(x) } else { time_loop(steps, (x, x), step).1 });
        });
        let root = line!() - 7;
        let (failure, line) = failure(case);
        assert_eq!(line, Some(root));
        assert!(failure.message.contains("gave inf in cell (3, 5)"), "{failure}");
    }
}

#[test]
fn an_infinite_slope_is_blamed_though_the_last_steps_drop_it() {
    let x = Vec::from_iter((0..8 * 24).map(|cell| f64::from(cell != 77)));
    let case = Case::new(1, &[("x", &SHAPE, &x)], |_| {
        time_loop(4, input("x").read(), |x, n| {
            add_misfit(select(n.lt(2), x.sqrt(), 0.0));
            0.9 * x
        });
    });
    let root = format!("{}:{}", file!(), line!() - 4);
    for failure in [case.failure(&Local::default()), case.compiled().failure(&Local::default())] {
        assert_eq!(failure.site.as_deref(), Some(&*root), "{failure}");
    }
}

#[test]
fn of_two_operations_on_one_line_both_ways_name_the_same() {
    let x = Vec::from_iter((0..8 * 24).map(|cell| f64::from(cell != 77)));
    failure(Case::new(1, &[("x", &SHAPE, &x)], |_| add_misfit(input("x").read().log().exp())));
}
