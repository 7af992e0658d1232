//! Small programs, and their text after a pass.

use ebbtide_compiler::{Pass, listings};
use ebbtide_ir::{Program, Rank};

/// `body` follows a read of `v0`.
fn after(pass: Pass, wrt: &[&str], body: &str) -> String {
    let read = "v0: float[2, 3] = read input=\"x\" selection=[0:2, 0:3]";
    let text = format!("input \"x\": float[2, 3]\nrank 0 {{\nat \"test:1\"\n{read}\n{body}\n}}");
    let program: Program = text.parse().unwrap();
    program.verify().unwrap();
    let listings = listings(&program, wrt, Rank(0)).unwrap();
    assert_eq!(Vec::from_iter(listings.iter().map(|listing| listing.0)), Pass::ALL);
    let text = &listings.iter().find(|listing| listing.0 == pass).unwrap().1;
    Vec::from_iter(text.lines().filter(|line| !line.trim().starts_with("at "))).join("\n")
}

/// The arithmetic and layout that is left of `body`, whose result is `v9`.
fn simplified(body: &str) -> Vec<String> {
    let text = after(Pass::Simplify, &[], &format!("{body}\nadd_misfit(v9)"));
    let operations = text.lines().filter_map(|line| Some(line.split_once(" = ")?.1));
    operations
        .filter(|op| !op.starts_with("const") && !op.starts_with("read"))
        .map(String::from)
        .collect()
}

fn with_number(operation: &str, number: &str) -> Vec<String> {
    simplified(&format!("v1: float = const [{number}]\nv9: float[2, 3] = {operation}"))
}

const DECAY: &str = "
    v20: float[2, 3] = time_loop(v0) steps=5 stride=1 body=(v1: float[2, 3]) {
        v2: float[2, 3] = exp(v0)
        v3: float[2, 3] = exp(v0)
        v4: float[2, 3] = sin(v1)
        v5: float = const [1.0]
        v6: float[2, 3] = mul(v1, v5)
        v7: float[2, 3] = mul(v6, v2)
        v8: float[2, 3] = sub(v7, v3)
        v9: int = start_sum(v8) context=c1 group=all totals=1
        v10: float = finish_sum(v9) context=c1
        v11: bool = less(v10, v5)
        check(v11) message=\"too large\"
        v12: bool = const [1.0]
        yield v12, v8
    }
    add_misfit(v20)";

#[test]
fn a_decay_after_each_pass() {
    for &pass in Pass::ALL {
        insta::assert_snapshot!(pass.to_string(), after(pass, &["x"], DECAY));
    }
}

#[test]
fn arithmetic_that_keeps_every_bit_goes() {
    for (operation, number) in [
        ("mul(v0, v1)", "1.0"),
        ("mul(v1, v0)", "1.0"),
        ("div(v0, v1)", "1.0"),
        ("sub(v0, v1)", "0.0"),
        ("add(v0, v1)", "-0.0"),
        ("add(v1, v0)", "-0.0"),
    ] {
        assert_eq!(with_number(operation, number), [""; 0], "{operation} with {number}");
    }
    assert_eq!(simplified("v1: float[2, 3] = neg(v0)\nv9: float[2, 3] = neg(v1)"), [""; 0]);
}

#[test]
fn arithmetic_that_could_change_a_zero_or_a_nan_stays() {
    for (operation, number) in [
        ("add(v0, v1)", "0.0"),
        ("sub(v0, v1)", "-0.0"),
        ("sub(v1, v0)", "0.0"),
        ("mul(v0, v1)", "0.0"),
        ("div(v1, v0)", "1.0"),
    ] {
        assert_eq!(with_number(operation, number), [operation]);
    }
}

#[test]
fn a_product_that_widens_its_type_or_shape_still_does() {
    let widens =
        "v1: float = const [1.0]\nv2: bool[2, 3] = less(v0, v1)\nv9: float[2, 3] = mul(v2, v1)";
    assert_eq!(simplified(widens), ["less(v0, v1)", "mul(v2, v1)"]);
    let stretches = "v1: float[4, 2, 3] = const [1.0]\nv9: float[4, 2, 3] = mul(v0, v1)";
    assert_eq!(simplified(stretches), ["broadcast(v0)"]);
}

#[test]
fn transposes_join_and_cancel() {
    let twice = "v1: float[3, 2] = transpose(v0) order=[1, 0]\nv9: float[2, 3] = transpose(v1) order=[1, 0]";
    assert_eq!(simplified(twice), [""; 0]);
    let turned = "v1: float[4, 2, 3] = broadcast(v0)
        v2: float[2, 4, 3] = transpose(v1) order=[1, 0, 2]
        v9: float[2, 3, 4] = transpose(v2) order=[0, 2, 1]";
    assert_eq!(simplified(turned), ["broadcast(v0)", "transpose(v1) order=[1, 2, 0]"]);
}

#[test]
fn only_views_of_the_whole_in_its_own_order_go() {
    assert_eq!(simplified("v1: float[6] = reshape(v0)\nv9: float[2, 3] = reshape(v1)"), [""; 0]);
    for (view, goes) in [
        ("slice(v0) [0:2, 0:3]", true),
        ("slice(v0) [1:-1:-1, 0:3]", false),
        ("window(v0) offset=[0, 0]", true),
        ("window(v0) offset=[0, 1]", false),
    ] {
        assert_eq!(simplified(&format!("v9: float[2, 3] = {view}")).is_empty(), goes, "{view}");
    }
}

#[test]
fn a_constant_where_keeps_only_its_chosen_side() {
    for (truth, left) in [("1.0", "sin(v0)"), ("0.0", "cos(v0)")] {
        let body = format!(
            "v1: bool[2, 3] = const [{truth}]\nv2: float[2, 3] = sin(v0)\nv3: float[2, 3] = cos(v0)
            v9: float[2, 3] = select(v1, v2, v3)"
        );
        assert_eq!(simplified(&body), [left]);
    }
}

/// The order of a block's messages, with `between` after a first sum and before a second of `terms`.
fn overlapped(between: &str, terms: &str, context: &str) -> String {
    let body = format!(
        "v1: int = start_sum(v0) context=c1 group=all totals=1
        v2: float = finish_sum(v1) context=c1
        v3: float = sqrt(v2)
        {between}
        v6: float[2, 3] = mul(v0, v0)
        v7: int = start_sum({terms}) context={context} group=all totals=1
        v8: float = finish_sum(v7) context={context}
        v9: float = mul(v3, v8)
        add_misfit(v9)"
    );
    let text = after(Pass::Overlap, &["x"], &body);
    let names = text.split([' ', '(']).filter_map(|word| word.strip_suffix("_sum"));
    Vec::from_iter(names).join(" ")
}

#[test]
fn only_independent_sums_overlap() {
    assert_eq!(overlapped("", "v6", "c2"), "start start finish finish");
    let check = "v4: bool = less(v2, v3)\ncheck(v4) message=\"no\"";
    let choice = "v4: int = const [-2.0]\nv5: int = choose(v4) blocking=false";
    for (between, terms, context) in
        [("", "v3", "c2"), ("", "v6", "c1"), (check, "v6", "c2"), (choice, "v6", "c2")]
    {
        assert_eq!(overlapped(between, terms, context), "start finish start finish");
    }
}
