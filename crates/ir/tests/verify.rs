//! Each case is a small program, with the error beside the line at fault.

use ebbtide_ir::*;

/// `; error: text` marks the line that must be refused, with a part of the message.
#[track_caller]
fn refused(text: &str) {
    let marked = text.lines().zip(1..).find_map(|(line, number)| {
        line.split_once("; error: ").map(|(_, message)| (number, message))
    });
    let (line, message) = marked.unwrap();
    let error = text.parse::<Program>().unwrap().verify().unwrap_err();
    assert!(error.problem.to_string().contains(message), "{error}");
    assert_eq!(error.site.as_deref(), Some(&*format!("line {line}")), "{error}");
}

/// Each line is tried alone, on one rank that has a few values to work on.
#[track_caller]
fn each_refused(lines: &str) {
    for line in lines.lines().filter(|line| !line.trim().is_empty()) {
        refused(&format!(
            r#"input "x": float[4, 3]
            rank 0 {{
                v0: float[4, 3] = const [0]
                v1: float[4] = const [0]
                v2: int = const [7]
                v3: bool = const [1]
                {line}
            }}"#
        ));
    }
}

#[test]
fn a_sum_ends_with_as_many_totals_as_it_started_with() {
    refused(
        "rank 0 {
            v0: float[4] = const [0]
            v1: int = start_sum(v0) context=c0 group=all totals=4
            v2: float[3] = finish_sum(v1) context=c0 ; error: has 4 totals, not 3
        }",
    );
}

#[test]
fn shapes_and_element_types() {
    each_refused(
        r#"
        v9: float[4, 3] = add(v0, v1) ; error: shapes (4, 3), (4,) cannot be broadcast
        v9: int = div(v2, v2) ; error: `div` gives (float), not (int)
        v9: float[4] = select(v1, v1, v1) ; error: must be boolean
        v9: bool = and(v3, v2) ; error: must be boolean
        v9: float[11] = reshape(v0) ; error: cannot reshape (4, 3) into (11,)
        v9: float[3] = broadcast(v0) ; error: cannot be broadcast
        v9: float[3, 3] = transpose(v0) order=[1, 1] ; error: not an order of 2 axes
        v9: float[4] = window(v0) offset=[0, 0] ; error: 1 axes were given
        v9: float[4] = update(v1, v1) region=[0:2] add=false ; error: cannot put shape (4,)
        v9: bool = update(v3, v3) region=[] add=true ; error: cannot hold int
        v9: float[4] = gather(v1, v1) axis=0 ; error: indices must be integers
        v9: float[4] = scatter(v1, v2, v1) axis=0 add=true ; error: a place of shape ()
        v9: float[4, 3] = tridiagonal(v1, v0, v0, v0) axis=0 scaled=false ; error: cannot be broadcast
        v9: float[3] = const [1, 2] ; error: 2 numbers do not fill
        v9: int = const [0.5] ; error: does not fit type int
        v9: float[4] = neg(v1, v1) ; error: needs other arguments
        reshape(v1) ; error: needs an output type
        v9: int[4] = send(v1, v3, v2, v2) c0 ; error: a destination must be an integer
        v9: int = start_sum(v0) context=c0 group=all totals=5 ; error: does not divide
        v9: int = start_sum(v0) context=c0 group=all totals=0 ; error: does not divide
        "#,
    );
}

#[test]
fn bounds() {
    each_refused(
        r#"
        v9: float[2] = slice(v1) [3:5] ; error: index 4 is out of bounds for axis 0 with size 4
        v9: float[3] = slice(v1) [1:-2:-1] ; error: index -1 is out of bounds
        v9: float[0] = slice(v1) [0:0:0] ; error: step cannot be zero
        v9: float[2] = slice(v1) [0:9223372036854775807:4611686018427387904] ; error: at most
        v9: float[4] = window(v1) offset=[-9223372036854775808] ; error: at most
        v9: float[4] = cumsum(v1) axis=1 reverse=false ; error: has no axis 1
        v9: float[1, 3] = read input="x" selection=[[4], 0:3] ; error: in input `x`, index 4
        v9: float[4] = read(v2) input="x" selection=[0:4] ; error: index 3 is out of bounds
        v9: int[1, 1] = read input="x" selection=[0:1, 0:1] ; error: holds float, not int
        v9: float = read input="y" selection=[] ; error: no input `y`
        record(v1) output="y" shape=[3] selection=[0:4] ; error: out of bounds
        record(v2) output="y" shape=[4294967296, 4294967296] selection=[] ; error: has over
        "#,
    );
}

#[test]
fn scopes_and_control_flow() {
    each_refused(
        r#"
        v9: float = neg(v9) ; error: v9 is not defined
        add_misfit(v99) ; error: v99 is not defined
        v2: int = neg(v2) ; error: v2 is defined twice
        when(v3) then={ v8: int = neg(v2) } otherwise={ add_misfit(v8) } ; error: has ended
        v9: int = when(v3) then={ yield v2 } otherwise={ yield v3 } ; error: both branches
        when(v2) then={} otherwise={} ; error: must be boolean
        v9: int = time_loop(v2) steps=1 stride=1 body=(v8: int) { yield v3, v1 } ; error: must keep its shapes
        time_loop steps=1 stride=1 body={} ; error: whether to go on
        time_loop steps=9999999999 stride=1 body={ yield v3 } ; error: at most
        repeat(v3) most=1 body={ yield v3 } ; error: takes an index
        when(v3) then={ time_loop steps=1 stride=1 body={ yield v3 } } otherwise={} ; error: inside another
        v9: int = step ; error: outside a time loop
        custom forward={} reverse={ add_misfit(v1) } ; error: only in reverse
        custom forward={} reverse={ yield v1 } ; error: must give its arguments'
        "#,
    );
}

#[test]
fn what_only_passes_may_make() {
    each_refused(
        r#"
        add_gradient(v0) input="x" selection=[0:4, 0:3] ; error: cannot be in a traced program
        v9: float[4] = empty_stack ; error: cannot be in a traced program
        fused kernel=0 scratch=0 numbers=[] lengths=[] {} ; error: cannot be in a traced program
        "#,
    );
}

#[test]
fn channels_and_groups() {
    each_refused(
        r#"
        v9: int[4] = send(v1, v2, v2, v2) c0/8 ; error: the channel has tag 8
        v9: int = post(v2, v2) channel=c0/0 payload=float ; error: the channel has tag 0
        v9: int = start_sum(v1) context=c0 group=[0, 0] totals=1 ; error: names rank 0 twice
        v9: int = start_sum(v1) context=c0 group=[0, 1] totals=1 ; error: names rank 1
        v9: int = start_sum(v1) context=c0 group=[] totals=1 ; error: lacks it
        "#,
    );
}

#[test]
fn ranks_must_agree() {
    refused(
        "rank 0 { v0: bool = const [1]  time_loop steps=5 stride=1 body={ yield v0 } }
         rank 1 { v0: bool = const [1]  time_loop steps=6 stride=1 body={ yield v0 } } ; error: same time",
    );
    refused(
        r#"rank 0 { v0: float[1] = const [1]  record(v0) output="a" shape=[2] selection=[0:1] }
           rank 1 { v0: float[1] = const [1]
               record(v0) output="a" shape=[3] selection=[1:2] } ; error: elsewhere with shape (2,)"#,
    );
}

#[test]
fn errors_name_the_rank_and_the_source_line() {
    let text = r#"rank 0 {} rank 1 { at "heat.py:12" v0: int = step }"#;
    let error = text.parse::<Program>().unwrap().verify().unwrap_err().to_string();
    assert_eq!(error, "heat.py:12: on rank 1, `step` has no meaning outside a time loop");
}

#[test]
fn limits() {
    let deep = MAX_DEPTH + 1;
    let nest = "when(v0) then={".repeat(deep);
    for text in [
        String::new(),
        "rank 0 { v0: float[0, 4294967296, 4294967296] = const [0] }".into(),
        "rank 0 { v0: float[1, 1, 1, 1, 1, 1, 1, 1, 1] = const [0] }".into(),
        format!("rank 0 {{ v0: bool = const [1] {nest} {} }}", "} otherwise={}".repeat(deep)),
    ] {
        let error = text.parse::<Program>().unwrap().verify().unwrap_err();
        assert!(matches!(error.problem, Problem::Limit(_)), "{error}");
    }
}

/// One reversed stretch, whose blocks are borrowed from the branches of a parsed program.
fn sweeps(first: &str, again: &str, step: &str) -> Sweeps {
    let text = format!(
        "rank 0 {{ when then={first} otherwise={again}
                   v50: float, v51: float = when then={step} otherwise={{}} }}"
    );
    let RankProgram { tables, main } = text.parse::<Program>().unwrap().ranks.remove(0);
    let blocks: Vec<_> = main.insts.iter().flat_map(|inst| inst.op.blocks().cloned()).collect();
    let [first, again, step, empty] = blocks.try_into().unwrap();
    let reverse =
        Some(Reverse { kept: 0, again, start: empty.clone(), step, finals: vec![Value(51)] });
    let finals = vec![Value(50)];
    let phase = Phase { steps: None, initial: vec![], finals, first, lagging: empty, reverse };
    Sweeps { tables, phases: vec![phase] }
}

#[test]
fn the_blocks_of_a_phase_must_fit_together() {
    let first = "{ v0: bool = const [1]  v1: float = const [2]  yield v0, v1 }";
    let again = "{ v2: float = const [2]  yield v2 }";
    let step = "(v3: float) { v4: float = mul(v3, v50)  yield v4 }";
    let good = sweeps(first, again, step);
    good.verify().unwrap();
    assert!(good.to_string().contains("\n    reverse step (v3: float) {\n"));

    let kernel = "(v3: float) { v4: float = fused kernel=0 scratch=0 numbers=[] lengths=[] { yield v3 }  yield v4 }";
    for (sweeps, message) in [
        (sweeps(first, "{ yield v1 }", step), "v1 is not defined here"),
        (sweeps(first, "{ yield v50 }", step), "v50 is not defined here"),
        (sweeps(first, "{}", step), "the results of `again`"),
        (sweeps(first, again, "{ yield v50 }"), "the parameters of `step`"),
        (sweeps(first, again, kernel), "v3 is not defined here"),
    ] {
        let error = sweeps.verify().unwrap_err().to_string();
        assert!(error.contains(message), "{error}");
    }
}
