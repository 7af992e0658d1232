//! The edges of the conditions under which shortcuts are right.

use crate::case::*;
use ebbtide_ir::{Block, Context, Op};
use ebbtide_model::*;

#[test]
fn a_constant_of_any_size_may_be_divided() {
    for number in [1e-200, 1e-160, 1e-40, 1e40, 1e200] {
        let case = with("x", &[], &[2.0]).serial(|| add_misfit(number / read("x")));
        assert_close(&[case.gradient().gradients["x"].elements[0] / number], &[-0.25]);
    }
}

/// Rank 1 asks after the first barrier, and rank 0 after the second. Rank 2 chooses between them.
#[test]
fn a_barrier_follows_the_choice_of_an_earlier_turn() {
    fn join_sums(block: &mut Block) {
        for inst in &mut block.insts {
            if let Op::StartSum { context, .. } | Op::FinishSum { context } = &mut inst.op {
                *context = Context(77);
            }
            inst.op.blocks_mut().for_each(join_sums);
        }
    }
    let mut case = with("x", &[3], &[1.0, 2.0, 0.0]).on(3, |comm| {
        let x = read("x").get(index![comm.rank()]);
        time_loop(3, x, |state, _| {
            let serve = |got: Traced, _| {
                comm.barrier();
                10.0 * got + comm.recv(&x.ty(), ANY, 0).data
            };
            if comm.rank() == 2 {
                add_own_misfit(for_loop(2, Traced::from(0.0), serve));
                comm.barrier();
                return state;
            }
            for asker in [1, 0] {
                comm.barrier();
                if comm.rank() == asker {
                    comm.send(x, 2, 0);
                }
            }
            state
        });
    });
    // The library wants as many calls on each rank, with a context for each. The IR does not.
    for step in case.program.ranks[2].main.insts.iter_mut().flat_map(|inst| inst.op.blocks_mut()) {
        step.insts.retain(|inst| !matches!(inst.op, Op::StartSum { .. } | Op::FinishSum { .. }));
    }
    case.program.ranks.iter_mut().for_each(|rank| join_sums(&mut rank.main));
    case.expect(63.0, &[("x", &[3.0, 30.0, 0.0])]);
}

#[test]
fn a_product_may_underflow_though_a_slope_does_not() {
    let x = [5e-324, 0.3, 2.0, -0.5, 0.5, 3.0, 1e-200, 1e-200, 1e100];
    let case = with("x", &[3, 3], &x)
        .serial(|| add_misfit(read("x").reduce(Reduction::Product, &[1], false)));
    let slopes = &case.gradient().gradients["x"].elements;
    assert_close(&slopes[..6], &[0.6, 0.0, 0.0, 1.5, -1.5, -0.25]);
    assert_close(&[slopes[6] * 1e100, slopes[7] * 1e100], &[1.0, 1.0]);
}

fn clipped(x: Traced) -> Traced {
    custom(x, |x| x, |_, _, g: Traced| g.maximum(-1.0).minimum(1.0))
}

/// The two steps give the steady square infinities of both signs.
fn rests_under_a_root(square: fn(Traced, Traced) -> Traced) {
    let case = with("u", &[], &[0.0]).with("v", &[], &[0.0]).with("h", &[], &[4.0]).serial(|| {
        time_loop(2, read("v"), |v, n| {
            let speed = square(read("u"), v).sqrt();
            add_misfit((3.0 * n - 1.0) * (1.0 / (read("h") + speed)).sqrt());
            0.5 * v
        });
    });
    let outcome = case.expect(0.5, &[("u", &[0.0]), ("v", &[0.0]), ("h", &[-0.0625])]);
    assert_eq!(outcome.kinks, 2);
}

#[test]
fn a_speed_at_rest_may_lie_under_a_root_of_a_quotient() {
    rests_under_a_root(|u, v| u * u + v * v);
    rests_under_a_root(|u, v| read("h") * (u.pow(2) + v * v));
    rests_under_a_root(|u, v| 0.5 * (u * u + clipped(v).pow(2)));
}

#[test]
fn a_weighted_speed_may_rest_there_beside_a_custom_rule() {
    rests_under_a_root(|u, v| read("h") * (u * u + clipped(v).pow(2)));
    rests_under_a_root(|u, v| (u * u + v * v) / clipped(read("h")));
    rests_under_a_root(|u, v| read("h") * u * u + u * clipped(v) + v.pow(2));
}

#[test]
fn a_rule_sees_the_sign_of_an_infinite_slope_at_a_weight_of_zero() {
    let case = with("k", &[], &[0.0]).with("u", &[], &[2.0]);
    let case = case.serial(|| add_misfit(-(clipped(read("k")) * read("u").pow(2)).sqrt()));
    case.expect(0.0, &[("k", &[-1.0]), ("u", &[0.0])]);
}

#[test]
fn a_rule_sees_the_sign_of_an_infinite_slope() {
    let case = with("x", &[], &[0.0]).serial(|| add_misfit(-clipped(read("x")).sqrt()));
    case.expect(0.0, &[("x", &[-1.0])]);
}

/// One rank, whose `body` makes the misfit `v99` of the number `v0`.
fn written(x: f64, body: &str) -> Case {
    let mut case = with("x", &[], &[x]);
    let text = format!(
        "input \"x\": float\nrank 0 {{\nat \"test:1\"\nv0: float = read input=\"x\" selection=[]
        {body}\nadd_misfit(v99)\n}}"
    );
    case.program = text.parse().unwrap();
    case.program.verify().unwrap();
    case
}

/// Its start has a finish in its own block, so only the other finish shows that it is loose.
#[test]
fn a_sum_may_also_be_finished_in_a_branch_that_is_not_taken() {
    let body = "v1: int = start_sum(v0) context=c1 group=all totals=1
        v2: float = const [0.0]\nv3: bool = less(v0, v2)
        v5: float = when(v3) then={
            v4: float = finish_sum(v1) context=c1\nyield v4
        } otherwise={\nyield v0\n}
        v6: float = finish_sum(v1) context=c1\nv99: float = mul(v5, v6)";
    written(3.0, body).expect(9.0, &[("x", &[6.0])]);
}

#[test]
fn a_multiple_of_a_number_hands_on_the_cotangent_of_its_slice_too() {
    let body = "v1: float = const [0.5]\nv2: float = mul(v0, v1)
        v3: float = slice(v2) []\nv99: float = mul(v2, v3)";
    written(3.0, body).expect(2.25, &[("x", &[1.5])]);
}
