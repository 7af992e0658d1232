//! Which messages travel together. The random programs check what they compute.

use ebbtide_compiler::compile;
use ebbtide_ir::{Block, Op, Program};

/// In each step two ranks trade `v1`, `v2` and `last`. `between` follows the first send, `after` the receives, and
/// `source` is that of the first receive. Gives the shapes that rank 0 sends in the
/// first pass, in a repeat and in reverse, and how many values a step keeps.
fn sent([between, after]: [&str; 2], source: &str, last: &str) -> ([Vec<Vec<usize>>; 3], usize) {
    let rank = |rank: usize| {
        format!(
            "rank {rank} {{
            at \"test:1\"
            v0: float[4, 2, 32] = read input=\"x\" selection=[0:4, 0:2, 0:32]
            v5: int = const [{peer}.0]
            v6: int = const [0.0]
            v7: int = const [256.0]
            v8: int = const [6.0]
            v9: int = const [-1.0]
            v3: float[1, 2, 3] = const [2.0]
            v50: float[4, 2, 32] = time_loop(v0) steps=5 stride=1 body=(v1: float[4, 2, 32]) {{
                v2: float[4, 2, 32] = neg(v1)
                v4: float[1, 2, 3] = slice(v1) [0:1, 0:2, 0:3]
                v10: int[4] = send(v1, v5, v6, v7) c1/0
                {between}
                v11: int[4] = send(v2, v5, v6, v7) c2/0
                v12: int[4] = send({last}, v5, v6, v8) c3/0
                v20: int = post({source}, v6) channel=c1/0 payload=float[4, 2, 32]
                v21: float[4, 2, 32], v22: int, v23: int, v24: int, v25: int[4] = wait(v20) c1/0
                v26: int = post(v5, v6) channel=c2/0 payload=float[4, 2, 32]
                v27: float[4, 2, 32], v28: int, v29: int, v30: int, v31: int[4] = wait(v26) c2/0
                v32: int = post(v5, v6) channel=c3/0 payload=float[1, 2, 3]
                v33: float[1, 2, 3], v34: int, v35: int, v36: int, v37: int[4] = wait(v32) c3/0
                v38: float[4, 2, 32] = add(v21, v27)
                v39: float[4, 2, 32] = update(v38, v33) region=[0:1, 0:2, 0:3] add=true
                {after}
                v40: bool = const [1.0]
                yield v40, v39
            }}
            add_misfit(v50)
            }}\n",
            peer = 1 - rank
        )
    };
    let text = format!("input \"x\": float[4, 2, 32]\n{}{}", rank(0), rank(1));
    let program: Program = text.parse().unwrap();
    program.verify().unwrap();
    let sweeps = compile(&program, &["x"], false).unwrap().ranks.remove(0);
    let (phase, reverse) = (&sweeps.phases[1], sweeps.phases[1].reverse.as_ref().unwrap());
    let shapes = |block: &Block| {
        let sends = block.insts.iter().filter(|i| matches!(i.op, Op::Send(_) | Op::SendAdjoint));
        Vec::from_iter(sends.map(|send| sweeps.tables[send.args[0]].shape.to_vec()))
    };
    ([&phase.first, &reverse.again, &reverse.step].map(shapes), reverse.kept)
}

#[test]
fn one_message_goes_each_way_in_every_pass_with_its_layers() {
    assert_eq!(sent([""; 2], "v5", "v4"), ([(); 3].map(|()| vec![vec![4, 64 + 64 + 2]]), 2));
}

#[test]
fn a_step_that_needs_all_the_parts_in_reverse_keeps_the_bundle() {
    let product = "v60: float[4, 2, 32] = mul(v21, v27)
        add_misfit(v60)";
    let [without, with] = ["", product].map(|after| sent(["", after], "v5", "v3"));
    assert_eq!((with.0, with.1), (without.0, without.1 + 1));
}

#[test]
fn a_message_with_no_derivative_goes_alone() {
    let ([first, _, reverse], _) = sent([""; 2], "v5", "v3");
    assert_eq!((first, reverse), (vec![vec![4, 128], vec![1, 2, 3]], vec![vec![4, 128]]));
}

#[test]
fn no_send_is_put_off_past_a_wait_or_taken_from_an_open_choice() {
    let sum = "v41: int = start_sum(v3) context=c9 group=all totals=1
        v42: float = finish_sum(v41) context=c9";
    for (between, source) in [(sum, "v5"), ("", "v9")] {
        let ([first, again, _], _) = sent([between, ""], source, "v4");
        assert_eq!(first, [vec![4, 2, 32], vec![4, 66]]);
        assert_eq!(again, first);
    }
}

/// The first receive of the next step would take the message that is left over.
#[test]
fn a_channel_that_leaves_a_message_over_is_not_bundled() {
    let ([first, ..], _) = sent(["v41: int[4] = send(v2, v5, v6, v7) c1/0", ""], "v5", "v4");
    assert_eq!(first, [vec![4, 2, 32], vec![4, 2, 32], vec![4, 66]]);
}
