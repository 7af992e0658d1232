use ebbtide_ir::ExactSum;
use fastrand::Rng;

fn sum(terms: &[f64]) -> ExactSum {
    let mut sum = ExactSum::default();
    sum.add_slice(terms);
    sum
}

#[test]
fn it_rounds_once() {
    let (half, tiny) = (f64::EPSILON / 2.0, 5e-324);
    for (terms, wanted) in [
        (&[][..], 0.0),
        (&[-0.0], 0.0),
        (&[1e300, 1.0, -1e300], 1.0),
        (&[1.0, half], 1.0),
        (&[1.0, half, tiny], 1f64.next_up()),
        (&[1f64.next_up(), half, -tiny], 1f64.next_up()),
        (&[-1.0, -half, -tiny], -1f64.next_up()),
        (&[f64::MIN_POSITIVE, -tiny], f64::MIN_POSITIVE.next_down()),
        (&[f64::MAX, f64::MAX, -f64::MAX], f64::MAX),
        (&[f64::MAX, 1e292], f64::INFINITY),
        (&[f64::MAX, f64::NEG_INFINITY, f64::MAX], f64::NEG_INFINITY),
        (&[f64::INFINITY, 1.0, f64::NEG_INFINITY], f64::NAN),
        (&[-f64::NAN], f64::NAN),
        (&[1e300, f64::NAN], f64::NAN),
    ] {
        // Padding sends the terms through the vector path, in one lane.
        let padded: Vec<_> =
            terms.iter().flat_map(|&x| [[x, 0., 0., 0.], [0.; 4]].concat()).collect();
        for terms in [terms, &padded] {
            assert_eq!(ExactSum::of(terms).to_bits(), wanted.to_bits(), "{terms:?}");
            assert_eq!(sum(terms).round().to_bits(), wanted.to_bits(), "{terms:?}");
        }
    }
}

#[test]
fn it_agrees_with_integer_arithmetic() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..2000 {
        let unit = 2f64.powi(rng.i32(-1000..900));
        let least = if rng.bool() { 0 } else { -(1 << 53) };
        let shifts = rng.u32(1..60);
        let term = |_| i128::from(rng.i64(least..1 << 53)) << rng.u32(..shifts);
        let whole: Vec<i128> = (0..700).map(term).collect();
        let terms: Vec<_> = whole.iter().map(|&n| n as f64 * unit).collect();
        assert_eq!(sum(&terms).round(), whole.iter().sum::<i128>() as f64 * unit);
    }
}

#[test]
fn order_grouping_and_travel_change_nothing() {
    let mut rng = Rng::with_seed(2);
    for _ in 0..2000 {
        let (lowest, range) = (rng.u64(..2047), 1 << rng.u8(..12));
        let count = rng.usize(..600);
        let term = |_| {
            let exponent = (lowest + rng.u64(..range)).min(2046 + u64::from(range == 1));
            f64::from_bits(rng.u64(..) & !(0x7ff << 52) | exponent << 52)
        };
        let mut terms: Vec<_> = (0..count).map(term).collect();
        let mut one_by_one = ExactSum::default();
        terms.iter().for_each(|&x| one_by_one.add(x));

        rng.shuffle(&mut terms);
        let mut merged = ExactSum::default();
        for part in terms.chunks(rng.usize(1..400)) {
            merged.merge(&postcard::from_bytes(&postcard::to_stdvec(&sum(part)).unwrap()).unwrap());
        }
        assert_eq!(merged, one_by_one);
        terms.iter().for_each(|&x| merged.add(-x));
        assert_eq!(merged, ExactSum::default());
    }
}

#[test]
fn an_ordinary_sum_is_small_on_the_wire() {
    let mut rng = Rng::with_seed(3);
    let terms: Vec<_> = (0..100_000).map(|_| 4000.0 * rng.f64()).collect();
    assert!(postcard::to_stdvec(&sum(&terms)).unwrap().len() <= 24);
}
