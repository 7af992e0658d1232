//! Writes random kernels that strain the assembly: many rows, coefficients and carries at once, and
//! only the operations that it has.

use crate::sweeps;
use ebbtide_ir::{Binary::*, Unary::*, *};
use fastrand::Rng;

pub fn crowded(seed: u64, [ny, nx]: [usize; 2]) -> Sweeps {
    let (mut rng, mut b) = (Rng::with_seed(seed), Builder::new());
    let whole = [[2, 3, 6, 7, 9][rng.usize(..5)], ny, nx];
    let kinds: [&[usize]; 4] = [&whole, &whole, &whole[1..], &[whole[0], 1, 1]];
    let types = (0..rng.usize(3..24)).map(|nth| Type::new(DType::Float, kinds[nth % 4]));
    let inputs = b.open(&Vec::from_iter(types));
    let mut values = vec![inputs[0]];
    for _ in 0..rng.usize(10..90) {
        let x = values[rng.usize(..values.len()).max(rng.usize(..values.len()))];
        let [y, z] = [(); 2].map(|()| operand(&mut b, &mut rng, &inputs, &values).unwrap());
        let made = work(&mut b, &mut rng, [x, y, z]).unwrap();
        values.push(b.broadcast(made, &whole).unwrap());
    }
    let mut results = vec![b.bool(true)];
    results.extend(values[1..].iter().rev().step_by(rng.usize(2..7)));
    sweeps(b, &results)
}

fn operand(b: &mut Builder, rng: &mut Rng, inputs: &[Value], values: &[Value]) -> Built<Value> {
    let input = inputs[rng.usize(..inputs.len())];
    let shape = b.type_of(input).shape.to_vec();
    match rng.u8(..8) {
        0 => Ok(b.float([0.0, 0.5, -2.0, 1.0][rng.usize(..4)])),
        1 | 2 if !shape.contains(&1) => {
            let by = [rng.isize(-1..=1) * rng.isize(0..2), rng.isize(-1..=1), rng.isize(-6..=6)];
            b.window(input, &by[3 - shape.len()..], &shape)
        }
        1..5 => Ok(input),
        _ => Ok(values[rng.usize(..values.len())]),
    }
}

/// The first operand has all the layers.
fn work(b: &mut Builder, rng: &mut Rng, [x, y, z]: [Value; 3]) -> Built<Value> {
    let (shape, zero) = (b.type_of(x).shape.to_vec(), b.float(0.0));
    let [layer, other] = [(); 2].map(|()| {
        let at = [0, shape[0] - 1, rng.usize(..shape[0])][rng.usize(..3)];
        [at..at + 1, 0..shape[1], 0..shape[2]].map(Span::from)
    });
    let mut args = [x, y, z];
    rng.shuffle(&mut args);
    let [p, q, r] = args;
    match rng.u8(..24) {
        0 => b.unary([Neg, Abs, Sqrt, Floor, Ceil, Trunc, Round][rng.usize(..7)], x),
        1..8 => {
            let [p, q] = if rng.bool() { [x, y] } else { [y, x] };
            b.binary([Add, Add, Sub, Sub, Mul, Mul, Div, Min, Max][rng.usize(..9)], p, q)
        }
        8..12 => {
            let (negates_product, negates_addend) = (rng.bool(), rng.bool());
            let op = Op::MulAdd { negates_product, negates_addend, scaled: false };
            Ok(b.infer(op, &[p, [p, q, q][rng.usize(..3)], [x, x, r][rng.usize(..3)]], None)?[0])
        }
        12..15 => {
            let test = b.binary([Less, LessEqual, Equal, NotEqual][rng.usize(..4)], y, x)?;
            let second = b.binary(Less, z, y)?;
            let tests = [
                test,
                second,
                b.unary(Not, test)?,
                b.binary([And, Or][rng.usize(..2)], test, second)?,
            ];
            let (test, sides) =
                (tests[rng.usize(..4)], [[p, q], [x, zero], [zero, x]][rng.usize(..3)]);
            if rng.u8(..4) == 0 {
                b.cast(test, DType::Float)
            } else {
                b.select(test, sides[0], sides[1])
            }
        }
        15 => {
            let (test, sides) = (b.binary(Less, zero, x)?, [[x, zero], [zero, x]][rng.usize(..2)]);
            b.select(test, sides[0], sides[1])
        }
        16 | 17 => b.window(x, &[[-2, -1, -1, 1, 1][rng.usize(..5)], 0, 0], &shape),
        18 | 19 => b.cumsum(x, 0, rng.u8(..4) == 0),
        20 => b.reduce(Reduction::Sum, x, 0),
        21 => b.tridiagonal([y, z, y], x, 0),
        22 => b.slice(x, &layer),
        _ => b.slice(x, &layer).and_then(|part| b.update(x, &other, part, rng.bool())),
    }
}
