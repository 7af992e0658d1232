//! Loops, branches and custom rules on one rank.

use crate::case::*;
use ebbtide_model::*;

fn inputs() -> Case {
    with("p", &[], &[0.5]).with("x", &[3], &[1.0, 2.0, -0.5])
}

#[test]
fn a_parameter_a_start_and_streamed_forcing() {
    let forcing = [1.0, 2.0, 3.0, 4.0];
    let case =
        with("p", &[], &[2.0]).with("x", &[], &[3.0]).with("f", &[4], &forcing).serial(|| {
            let step = |x, n: Traced| read("p") * x + input("f").read_record(n, &[]);
            add_misfit(time_loop(3, read("x"), step));
        });
    case.expect(35.0, &[("p", &[42.0]), ("x", &[8.0]), ("f", &[4.0, 2.0, 1.0, 0.0])]);
}

#[test]
fn loops_follow_one_another_and_may_have_no_steps() {
    for (first, second) in [(0, 0), (0, 2), (3, 0), (2, 3)] {
        let case = with("p", &[], &[2.0]).serial(|| {
            let p = read("p");
            let x = time_loop(first, p, |x, _| x * p);
            add_misfit(time_loop(second, x, |y, _| y * p) + x);
        });
        let (m, n) = (first as i32 + 1, (first + second) as i32 + 1);
        let slope = |power: i32| f64::from(power) * 2f64.powi(power - 1);
        case.expect(2f64.powi(m) + 2f64.powi(n), &[("p", &[slope(m) + slope(n)])]);
    }
}

#[test]
fn a_loop_that_stops_early() {
    let case = with("p", &[], &[2.0]).serial(|| {
        let grow = |x: Traced, _| (x * read("p"), x.gt(5.0));
        add_misfit(time_loop_until(100, Traced::from(1.0), grow));
    });
    case.expect(16.0, &[("p", &[32.0])]);
}

#[test]
fn time_levels_swap_repeat_and_stand_still() {
    let case = inputs().serial(|| {
        let (p, x) = (read("p"), read("x"));
        let last = time_loop(5, [x, x, x * p, x, x], |[old, now, still, _, reset], _| {
            let next = old + still * now.sin() + reset;
            [now, next, still, next, x]
        });
        last.into_iter().for_each(|field| add_misfit(field * field));
    });
    case.expect_differences();
}

#[test]
fn branches_by_step_and_by_data() {
    let case = inputs().serial(|| {
        let p = read("p");
        let last = time_loop(7, read("x"), |x, n| {
            let y = (x * p).exp();
            only_when((n % 3).eq(2), || add_misfit(y.take(n % 2, 0) * p));
            let inner = || when(x.sum().gt(1.0), || x - y, || p * x);
            when((n % 2).eq(0), inner, || x)
        });
        add_misfit(last * last);
    });
    case.expect_differences();
}

#[test]
fn what_can_fail_stays_in_its_branch() {
    let case = inputs().serial(|| {
        let (x, beyond) = (read("x"), (read("p") * 100.0).cast(DType::Int));
        time_loop(2, (), |(), n| only_when(n.gt(5), || add_misfit(x.take(beyond, 0))));
        time_loop(0, (), |(), _| add_misfit(x.take(beyond, 0)));
    });
    case.expect(0.0, &[("x", &[0.0; 3])]);
}

#[test]
fn inner_loops_nest_and_vary_in_length() {
    let case = inputs().serial(|| {
        let p = read("p");
        let last = time_loop(4, read("x"), |x, n| {
            let outer = |y: Traced, i: Traced| {
                add_misfit(y * i);
                for_loop(2, y, |z, j| z.sin() * p + x * (i + j) * 0.1)
            };
            while_loop(5, x, |_, i| i.lt(n), outer)
        });
        add_misfit(last * last);
    });
    case.expect_differences();
}

#[test]
fn an_inner_loop_too_long_to_reverse_is_refused() {
    let case = with("x", &[4096], &[1.0; 4096]).serial(|| {
        add_misfit(while_loop(1 << 30, read("x"), |_, i| i.lt(3), |x, _| x * x));
    });
    let error = ebbtide_compiler::compile(&case.program, &["x"], false).unwrap_err().to_string();
    assert!(error.contains("control.rs") && error.contains("too many turns"), "{error}");
}

#[test]
fn an_input_that_is_not_read_is_refused() {
    let case = inputs().serial(|| add_misfit(read("p")));
    let error = ebbtide_compiler::compile(&case.program, &["q"], false).unwrap_err().to_string();
    assert!(error.contains("`q`") && error.contains("it reads: p"), "{error}");
}

#[test]
fn a_custom_rule_replaces_the_derivative() {
    let case = with("p", &[], &[3.0]).serial(|| {
        let p = read("p");
        let step = |x: Traced, _| custom(x, |x| x * p, |x, y, g| g * (x + y + p));
        add_misfit(time_loop(2, p, step));
    });
    case.expect(27.0, &[("p", &[(9.0 + 27.0 + 3.0) * (3.0 + 9.0 + 3.0)])]);
}

#[test]
fn stop_gradient_cuts_one_path() {
    let case = with("p", &[], &[3.0]).serial(|| add_misfit(read("p") * read("p").stop_gradient()));
    case.expect(9.0, &[("p", &[3.0])]);
}

#[test]
fn a_solve_is_read_back_from_a_trimmed_state() {
    let case = with("x", &[3, 6], &random(18, 1)).serial(|| {
        let last = time_loop(3, [read("x"); 2], |[a, b], _| {
            let solve = |x: Traced| tridiagonal(x.sin(), 4.0 + x, 0.3, x.shift(&[0, 1]) + x, 0);
            let columns = solve(a).window(&[0, 1], &[3, 4]).pad(&[(0, 0), (1, 1)], 0.0);
            let layers = solve(b).window(&[1, 0], &[2, 6]).pad(&[(1, 0), (0, 0)], 0.0);
            [columns.set(index![.., 0], b.get(index![.., 2])), layers]
        });
        add_misfit(last[0] * last[1]);
    });
    case.expect_differences();
}
