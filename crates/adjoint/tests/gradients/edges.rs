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
