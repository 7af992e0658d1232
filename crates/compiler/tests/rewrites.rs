//! Small time loops, and what the passes before differentiation make of their steps.

use ebbtide_compiler::{Fusion, Pass, compile, listings};
use ebbtide_ir::{Program, Rank};

/// A loop whose `body` makes `v99` of `v2`. `SHAPE` in it stands for their type.
fn program(shape: &[usize], body: &str) -> Program {
    let ty = format!("float{shape:?}");
    let all = Vec::from_iter(shape.iter().map(|extent| format!("0:{extent}"))).join(", ");
    let text = format!(
        "input \"x\": SHAPE\nrank 0 {{\nat \"test:1\"\nv0: SHAPE = read input=\"x\" selection=[{all}]
        v100: SHAPE = time_loop(v0) steps=5 stride=1 body=(v2: SHAPE) {{
            v1: bool = const [1.0]\n{body}\nyield v1, v99
        }}\nadd_misfit(v100)\n}}"
    );
    let program: Program = text.replace("SHAPE", &ty).parse().unwrap();
    program.verify().unwrap();
    program
}

/// The step's operations on arrays, with their types, once dead code has gone.
fn step(shape: &[usize], body: &str) -> Vec<String> {
    let listings = listings(&program(shape, body), &["x"], Rank(0)).unwrap();
    let text = &listings.iter().find(|listing| listing.0 == Pass::Prune).unwrap().1;
    let lines = text.lines().skip_while(|line| !line.contains("time_loop")).skip(1);
    let operation = |line: &str| {
        let (ty, rest) = line.split_once(": float")?.1.split_once(" = ")?;
        Some(format!("{}{ty}", rest.split_once('(')?.0))
    };
    lines.take_while(|line| !line.contains("yield")).filter_map(operation).collect()
}

/// Why work is in no kernel, forward or in the adjoint.
fn unfused(shape: &[usize], body: &str) -> Vec<&'static str> {
    let sweeps = compile(&program(shape, body), &["x"], true).unwrap().ranks.remove(0);
    Fusion::of(&sweeps).unfused.iter().map(|work| work.reason).collect()
}

const NONE: [&str; 0] = [];

#[test]
fn the_axis_that_is_solved_along_becomes_the_layers() {
    let solve = |axis| format!("v99: SHAPE = tridiagonal(v2, v2, v2, v2) axis={axis} scaled=false");
    assert_eq!(step(&[40, 50, 60], &solve(0)), ["tridiagonal[40, 50, 60]"]);
    assert_eq!(step(&[40, 50, 60], &solve(1)), ["tridiagonal[50, 40, 60]"]);
    assert_eq!(step(&[40, 50, 60], &solve(2)), ["tridiagonal[60, 40, 50]"]);
    assert_eq!(unfused(&[40, 50, 60], &solve(2)), NONE);
}

#[test]
fn axes_keep_their_order_without_a_reason() {
    assert_eq!(step(&[50, 12, 12], "v99: SHAPE = sin(v2)"), ["sin[50, 12, 12]"]);
    assert_eq!(step(&[50, 40, 5], "v99: SHAPE = sin(v2)"), ["sin[5, 50, 40]"]);
    let flattened = "v3: float[10000] = reshape(v2)\nv4: SHAPE = reshape(v3)\nv99: SHAPE = sin(v4)";
    assert_eq!(step(&[50, 40, 5], flattened).last().unwrap(), "sin[50, 40, 5]");
}

#[test]
fn a_fourth_axis_is_split() {
    assert_eq!(step(&[2, 9, 40, 50], "v99: SHAPE = sin(v2)"), ["sin[9, 40, 50]"; 2]);
}

/// Writes the sine of one time level to the next. `index` makes `v10` of the step and `v4`, which is 3.
fn advancing(index: &str) -> String {
    format!(
        "v3: int = step\nv4: int = const [3.0]\nv5: int = const [1.0]\n{index}
        v11: int = add(v10, v5)\nv12: int = mod(v11, v4)
        v13: float[9, 40, 50] = gather(v2, v10) axis=3\nv14: float[9, 40, 50] = sin(v13)
        v99: SHAPE = scatter(v2, v12, v14) axis=3 add=false"
    )
}

#[test]
fn an_index_that_goes_round_is_a_renaming() {
    assert_eq!(step(&[9, 40, 50, 3], &advancing("v10: int = mod(v3, v4)")), ["sin[9, 40, 50]"]);
}

#[test]
fn any_other_index_selects_a_part() {
    let body = advancing("v6: int = mul(v3, v3)\nv10: int = mod(v6, v4)");
    assert_eq!(
        step(&[9, 40, 50, 3], &body).iter().filter(|op| op.starts_with("select")).count(),
        5
    );
    assert_eq!(unfused(&[9, 40, 50, 3], &body), NONE);
}

#[test]
fn an_update_of_the_interior_is_a_select_of_a_window() {
    let body = "v3: float[30, 40] = slice(v2) [6:36, 5:45]\nv4: float[30, 40] = sin(v3)
        v99: SHAPE = update(v2, v4) region=[5:35, 5:45] add=false";
    let expected = ["window[30, 40]", "sin[30, 40]", "window[40, 50]", "select[40, 50]"];
    assert_eq!(step(&[40, 50], body), expected);
    assert_eq!(unfused(&[40, 50], body), NONE);
}

#[test]
fn a_strip_fuses_only_from_nearby_and_between_two_pieces_of_work() {
    let filled = |from: &str, out: &str| {
        format!(
            "v3: SHAPE = sin(v2)\nv4: float[40, 1] = slice(v3) [0:40, {from}]
            {out}: SHAPE = update(v3, v4) region=[0:40, 0:1] add=false\n"
        )
    };
    let then_work = |from| filled(from, "v5") + "v99: SHAPE = cos(v5)";
    assert_eq!(unfused(&[40, 50], &then_work("1:2")), NONE);
    for body in [then_work("48:49"), filled("1:2", "v99")] {
        assert!(step(&[40, 50], &body).contains(&"update[40, 50]".into()));
        assert!(unfused(&[40, 50], &body).contains(&"it writes a strip or a layer, in place"));
    }
}

#[test]
fn a_loop_over_layers_is_a_chain_of_maps() {
    let body = "v3: int = const [1.0]\nv4: int = const [3.0]
        v99: SHAPE = repeat(v1, v2) most=3 body=(v5: int, v6: SHAPE) {
            v7: int = add(v5, v3)\nv8: bool = less(v7, v4)
            v9: float[40, 50] = gather(v6, v5) axis=2\nv10: float[40, 50] = sin(v9)
            v11: SHAPE = scatter(v6, v7, v10) axis=2 add=false\nyield v8, v11
        }";
    let turn = ["sin[1, 40, 50]", "update[4, 40, 50]"];
    assert_eq!(step(&[40, 50, 4], body), [&["slice[1, 40, 50]"][..], &turn, &turn, &turn].concat());
}

#[test]
fn a_box_is_read_back_from_what_was_written() {
    let body = "v3: float[36, 46] = window(v2) offset=[2, 2]\nv4: float[36, 46] = sin(v3)
        v5: SHAPE = update(v2, v4) region=[2:38, 2:48] add=false
        v6: float[34, 46] = window(v5) offset=[3, 2]\nv99: SHAPE = window(v6) offset=[-3, -2]";
    let expected = ["window[36, 46]", "sin[36, 46]", "window[34, 46]", "window[40, 50]"];
    assert_eq!(step(&[40, 50], body), expected);
}

#[test]
fn an_index_out_of_range_is_still_looked_up() {
    let listings =
        listings(&program(&[9, 40, 50, 3], &advancing("v10: int = mul(v3, v5)")), &["x"], Rank(0));
    let (_, text) = listings.unwrap().into_iter().find(|listing| listing.0 == Pass::Prune).unwrap();
    assert_eq!(text.matches("int = gather(").count(), 2);
}

/// A shift would give each cell of the strip another cell of the corner's column.
#[test]
fn a_strip_is_not_filled_by_a_shift_of_a_box_that_is_broadcast() {
    let body = |rows: usize| {
        format!(
            "v3: SHAPE = sin(v2)\nv4: float[40, 1] = slice(v3) [0:40, 1:2]
            v5: float[{rows}, 1] = slice(v3) [0:{rows}, 2:3]\nv6: float[40, 1] = add(v4, v5)
            v7: SHAPE = update(v3, v6) region=[0:40, 0:1] add=false\nv99: SHAPE = cos(v7)"
        )
    };
    let is_updated = |rows| step(&[40, 50], &body(rows)).contains(&"update[40, 50]".into());
    assert_eq!([40, 1].map(is_updated), [false, true]);
}
