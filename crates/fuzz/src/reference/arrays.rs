//! The pure operations, one element at a time, from their definitions.

use super::tape::{Number, Tape};
use ebbtide_ir::{Binary, DType, Op, Reduction, Span, Type, Unary, math};
use std::f64::consts::FRAC_2_SQRT_PI;

/// An argument: its shape and its elements.
pub type Argument<'a> = (&'a [usize], &'a [Number]);

/// Calls `visit` with every index of a shape, in row-major order.
pub fn each_index(shape: &[usize], mut visit: impl FnMut(&[usize])) {
    let mut index = vec![0; shape.len()];
    for mut position in 0..shape.iter().product() {
        for (i, extent) in index.iter_mut().zip(shape).rev() {
            (*i, position) = (position % extent, position / extent);
        }
        visit(&index);
    }
}

pub fn position(shape: &[usize], index: impl IntoIterator<Item = usize>) -> usize {
    shape.iter().zip(index).fold(0, |position, (extent, i)| position * extent + i)
}

fn broadcast((shape, elements): Argument, index: &[usize]) -> Number {
    let own = index[index.len() - shape.len()..].iter().zip(shape);
    elements[position(shape, own.map(|(i, extent)| i % extent))]
}

fn tabulate<T>(shape: &[usize], mut element: impl FnMut(&[usize]) -> T) -> Vec<T> {
    let mut elements = Vec::new();
    each_index(shape, |index| elements.push(element(index)));
    elements
}

pub fn evaluate(op: &Op, args: &[Argument], out: &Type, tape: &mut Tape) -> Vec<Number> {
    let shape = &*out.shape;
    let (from, x) = args.first().copied().unwrap_or_default();
    let mut y = match op {
        Op::Const(numbers) => {
            (0..out.elements()).map(|i| numbers[i % numbers.len()].into()).collect()
        }
        Op::Unary(f) => x.iter().map(|&x| unary(*f, x, tape)).collect(),
        Op::Binary(f) => {
            tabulate(shape, |i| binary(*f, broadcast(args[0], i), broadcast(args[1], i), tape))
        }
        Op::Select => tabulate(shape, |i| {
            broadcast(args[if broadcast(args[0], i).value == 1.0 { 1 } else { 2 }], i)
        }),
        Op::Broadcast => tabulate(shape, |i| broadcast(args[0], i)),
        Op::Reshape => x.to_vec(),
        Op::StopGradient => x.iter().map(|x| x.value.into()).collect(),
        Op::Transpose { order } => tabulate(shape, |i| {
            let axis_of = |axis| order.iter().position(|&to| to == axis).unwrap();
            x[position(from, (0..from.len()).map(|axis| i[axis_of(axis)]))]
        }),
        Op::Window { offset } => tabulate(shape, |i| {
            let moved = i.iter().zip(&**offset).map(|(i, &offset)| i.wrapping_add_signed(offset));
            let inside = moved.clone().zip(from).all(|(i, &extent)| i < extent);
            if inside { x[position(from, moved)] } else { Number::default() }
        }),
        Op::Slice(region) => in_region(from, region).iter().map(|&i| x[i]).collect(),
        Op::Update { region, add } => store(x, in_region(from, region), args[1].1, *add, tape),
        Op::Gather { axis } => taken(from, *axis, args[1].1).iter().map(|&i| x[i]).collect(),
        Op::Scatter { axis, add } => store(x, taken(from, *axis, args[1].1), args[2].1, *add, tape),
        Op::Reduce { kind, axis } => {
            let fold =
                |line: Vec<usize>| reduce(*kind, &Vec::from_iter(line.iter().map(|&i| x[i])), tape);
            lines(from, *axis).into_iter().map(fold).collect()
        }
        Op::Cumsum { axis, reverse } => {
            let mut y = x.to_vec();
            for mut line in lines(from, *axis) {
                if *reverse {
                    line.reverse();
                }
                let mut sum = Number::default();
                for i in line {
                    sum = binary(Binary::Add, sum, x[i], tape);
                    y[i] = sum;
                }
            }
            y
        }
        Op::Tridiagonal { axis, .. } => {
            let bands = std::array::from_fn(|arg| tabulate(shape, |i| broadcast(args[arg], i)));
            let mut y = args[3].1.to_vec();
            lines(shape, *axis).iter().for_each(|line| solve(line, &bands, &mut y, tape));
            y
        }
        _ => unreachable!("`{}` is not pure", op.name()),
    };
    if out.dtype != DType::Float {
        y.iter_mut().for_each(|y| *y = (y.value + 0.0).into());
    }
    y
}

fn unary(f: Unary, x: Number, tape: &mut Tape) -> Number {
    let v = x.value;
    let (value, slope) = match f {
        Unary::Cast => (v, 1.0),
        Unary::Neg => (-v, -1.0),
        Unary::Abs => (v.abs(), math::sign(v)),
        Unary::Sign => return math::sign(v).into(),
        Unary::Floor => return v.floor().into(),
        Unary::Ceil => return v.ceil().into(),
        Unary::Trunc => return v.trunc().into(),
        Unary::Round => return v.round_ties_even().into(),
        Unary::Sqrt if v == 0.0 => return tape.kink(v, x),
        Unary::Sqrt => (v.sqrt(), 0.5 / v.sqrt()),
        Unary::Cbrt => (math::cbrt(v), v.cbrt() / (3.0 * v)),
        Unary::Exp => (math::exp(v), v.exp()),
        Unary::Expm1 => (math::expm1(v), v.exp()),
        Unary::Log => (math::log(v), 1.0 / v),
        Unary::Log1p => (math::log1p(v), 1.0 / (1.0 + v)),
        Unary::Sin => (math::sin(v), v.cos()),
        Unary::Cos => (math::cos(v), -v.sin()),
        Unary::Tanh => (math::tanh(v), v.cosh().powi(-2)),
        Unary::Atan => (math::atan(v), 1.0 / (1.0 + v * v)),
        Unary::Erf => (math::erf(v), FRAC_2_SQRT_PI * (-v * v).exp()),
        Unary::Erfc => (math::erfc(v), -FRAC_2_SQRT_PI * (-v * v).exp()),
        Unary::Logistic => (math::logistic(v), 0.25 * (0.5 * v).cosh().powi(-2)),
        Unary::Not => (1.0 - v, 0.0),
    };
    tape.push(value, [(x, slope)])
}

fn binary(f: Binary, x: Number, y: Number, tape: &mut Tape) -> Number {
    let (a, b) = (x.value, y.value);
    let truth = |truth: bool| (f64::from(truth), 0.0, 0.0);
    // On the tape an infinity stands for its reciprocal, so the slope behind it is not lost.
    let (is_pole, b_is_pole) = (a.is_infinite() && b.is_finite(), a.is_finite() && b.is_infinite());
    let (value, by_a, by_b) = match f {
        Binary::Div if b == 0.0 && a.is_normal() => (a / b, 0.0, 1.0 / a),
        Binary::Div if b_is_pole => (a / b, 0.0, a),
        Binary::Add if is_pole => (a + b, 1.0, 0.0),
        Binary::Mul if is_pole && b != 0.0 => (a * b, 1.0 / b, 0.0),
        Binary::Add => (a + b, 1.0, 1.0),
        Binary::Sub => (a - b, 1.0, -1.0),
        Binary::Mul | Binary::Scale => (a * b, b, a),
        Binary::Div => (a / b, 1.0 / b, -a / (b * b)),
        Binary::Min | Binary::Max if a == b => (b, 0.5, 0.5),
        Binary::Min => return if a < b || a.is_nan() { x } else { y },
        Binary::Max => return if a > b || a.is_nan() { x } else { y },
        Binary::Pow => (math::pow(a, b), b * a.powf(b - 1.0), a.powf(b) * a.ln()),
        Binary::Atan2 => (math::atan2(a, b), b / (a * a + b * b), -a / (a * a + b * b)),
        Binary::Mod => (math::modulo(a, b), 1.0, ((math::modulo(a, b) - a) / b).round()),
        Binary::Less => truth(a < b),
        Binary::LessEqual => truth(a <= b),
        Binary::Equal => truth(a == b),
        Binary::NotEqual => truth(a != b),
        Binary::And => truth(a + b == 2.0),
        Binary::Or => truth(a + b >= 1.0),
    };
    tape.push(value, [(x, by_a), (y, by_b)])
}

fn reduce(kind: Reduction, line: &[Number], tape: &mut Tape) -> Number {
    let mut fold = |f, start: f64| line.iter().fold(start.into(), |y, &x| binary(f, y, x, tape));
    let extreme = match kind {
        Reduction::Sum => return fold(Binary::Add, 0.0),
        Reduction::Product => return fold(Binary::Mul, 1.0),
        Reduction::Min => fold(Binary::Min, f64::INFINITY).value,
        Reduction::Max => fold(Binary::Max, f64::NEG_INFINITY).value,
    };
    let tied = line.iter().filter(|x| x.value == extreme);
    let share = 1.0 / tied.clone().count() as f64;
    tape.push(extreme, tied.map(|&x| (x, share)))
}

/// Differentiates the elimination itself, where the engine solves the transposed system.
fn solve(line: &[usize], bands: &[Vec<Number>; 3], x: &mut [Number], tape: &mut Tape) {
    let zero = Number::default();
    let less_product = |a, b, c, tape: &mut Tape| {
        let product = binary(Binary::Mul, b, c, tape);
        let mut difference = binary(Binary::Sub, a, product, tape);
        // A solve does not round its product.
        difference.value = (-b.value).mul_add(c.value, a.value);
        difference
    };
    let (mut c, mut d, mut ratios) = (zero, zero, Vec::new());
    for (k, &i) in line.iter().enumerate() {
        let lower = if k == 0 { zero } else { bands[0][i] };
        let upper = if k + 1 == line.len() { zero } else { bands[2][i] };
        let divisor = less_product(bands[1][i], lower, c, tape);
        let mut p = binary(Binary::Div, 1.0.into(), divisor, tape);
        c = binary(Binary::Mul, upper, p, tape);
        if (bands[1][i].value * p.value).hypot(lower.value * p.value) < 0.5f64.powi(24) {
            p.value = f64::NAN;
        }
        d = binary(Binary::Mul, less_product(x[i], lower, d, tape), p, tape);
        x[i] = d;
        ratios.push(c);
    }
    let mut above = zero;
    for (&i, c) in line.iter().zip(ratios).rev() {
        above = less_product(x[i], c, above, tape);
        x[i] = above;
    }
}

fn store(
    base: &[Number],
    at: Vec<usize>,
    part: &[Number],
    add: bool,
    tape: &mut Tape,
) -> Vec<Number> {
    let mut y = base.to_vec();
    for (i, &x) in at.into_iter().zip(part.iter().cycle()) {
        y[i] = if add { binary(Binary::Add, y[i], x, tape) } else { x };
    }
    y
}

fn in_region(shape: &[usize], region: &[Span]) -> Vec<usize> {
    tabulate(&Vec::from_iter(region.iter().map(|span| span.len)), |index| {
        let along =
            |(span, &i): (&Span, _)| (span.start as isize + span.step * i as isize) as usize;
        position(shape, region.iter().zip(index).map(along))
    })
}

/// The positions that `numpy.take` reads.
fn taken(shape: &[usize], axis: usize, indices: &[Number]) -> Vec<usize> {
    let mut result = shape.to_vec();
    result[axis] = indices.len();
    tabulate(&result, |index| at_level(shape, index, axis, indices[index[axis]].value as usize))
}

/// The positions in each line along an axis.
fn lines(shape: &[usize], axis: usize) -> Vec<Vec<usize>> {
    let mut across = shape.to_vec();
    across[axis] = 1;
    tabulate(&across, |index| (0..shape[axis]).map(|k| at_level(shape, index, axis, k)).collect())
}

fn at_level(shape: &[usize], index: &[usize], axis: usize, level: usize) -> usize {
    position(shape, index.iter().enumerate().map(|(a, &i)| if a == axis { level } else { i }))
}
