//! Random sums of products, with the axes in any order.

use super::{compare_batch, seeds, sweeps};
use ebbtide_ir::*;
use ebbtide_kernels::{Tuning, fuse};
use fastrand::Rng;

fn product(seed: u64, [rows, columns]: [usize; 2], scaled: bool) -> Sweeps {
    let rng = &mut Rng::with_seed(seed);
    // Each factor lacks an axis that the other has. The sum is along the first of these.
    let mut axes =
        [([3, 17, 300][rng.usize(..3)], 2), (rows, 0), (columns, 1), (3, rng.usize(..3))]
            .into_iter()
            .enumerate()
            .collect::<Vec<_>>();
    rng.shuffle(&mut axes);
    let ty = |factor: usize| {
        let extents = axes.iter().map(|&(_, (n, lacking))| if lacking == factor { 1 } else { n });
        Type::new(DType::Float, &Vec::from_iter(extents.skip_while(|&n| n == 1)))
    };
    let mut b = Builder::default();
    let mut factors = b.open(&[ty(0), ty(1)]).to_vec();
    if rng.bool() {
        factors[0] = b.broadcast(factors[0], &ty(3).shape).unwrap();
    }
    let times = if scaled { Binary::Scale } else { Binary::Mul };
    let terms = b.binary(times, factors[0], factors[1]).unwrap();
    let axis = axes.iter().position(|axis| axis.0 == 0).unwrap();
    let total = b.reduce(Reduction::Sum, terms, axis).unwrap();
    sweeps(b, &[total])
}

#[test]
fn sums_of_products_have_the_interpreters_bits() {
    let sizes = |_| vec![[3, 3], [4, 16], [9, 5], [6, 23], [37, 8]];
    for scaled in [false, true] {
        compare_batch(product, &seeds(), sizes, scaled, &Tuning::default());
    }
}

#[test]
fn no_term_of_a_product_is_stored() {
    let mut all = Vec::from_iter(seeds().into_iter().map(|seed| product(seed, [4, 16], true)));
    fuse(&mut all);
    assert!(all.iter().all(|sweeps| sweeps.phases[0].first.insts.len() == 1));
}
