//! Loops of one turn whose reverse is repeated.

use crate::case::*;
use ebbtide_model::*;

/// Each step solves a nonlinear equation around a ring of three ranks.
fn ring(total: impl Fn(&Comm, Traced) -> Traced + Sync) -> Case {
    with("p", &[], &[0.5]).with("x", &[3], &[1.0, 2.0, -0.5]).on(3, |comm| {
        let (rank, size) = (comm.rank(), comm.size());
        let (p, start) = (read("p"), input("x").read_part(&[Index::At(rank as isize)]));
        let method = FixedPoint { tolerance: 1e-14, ..FixedPoint::default() };
        let step = |old: Traced, _| {
            let update = |x: Traced| {
                comm.send(x, (rank + 1) % size, 0);
                let before = comm.recv(&x.ty(), (rank + size - 1) % size, 0).data;
                old + p * before.sin() - 0.05 * total(comm, x)
            };
            method.solve(comm, update, old)
        };
        add_own_misfit(time_loop(12, start, step).pow(2.0));
    })
}

#[test]
fn a_fixed_point_has_its_slopes_whatever_is_recomputed() {
    let case = ring(|comm, x| comm.sum(x));
    let frugal = case.frugal_gradient();
    assert!(frugal.statistics.recomputed_steps > 0);
    assert_eq!(case.expect_differences().checksum(), frugal.checksum());
}

#[test]
fn a_sum_that_goes_by_the_record_is_not_reversed_twice() {
    let case = ring(|comm, x| {
        let [first, second] = [x, x.cos()].map(|x| comm.isum(x));
        first.wait().data + second.wait().data
    });
    let refusal = ebbtide_compiler::compile(&case.program, &["p"], false).err().unwrap();
    assert!(refusal.to_string().contains("cannot make a non-blocking sum"), "{refusal}");
}
