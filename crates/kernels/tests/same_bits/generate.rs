//! Writes random kernels.

use crate::sweeps;
use ebbtide_ir::*;
use fastrand::Rng;

const UNARY: [Unary; 13] = {
    use Unary::*;
    [Neg, Abs, Sqrt, Floor, Sign, Exp, Tanh, Sin, Cbrt, Log, Ceil, Trunc, Round]
};
const BINARY: [Binary; 12] = {
    use Binary::*;
    [Add, Add, Add, Sub, Sub, Sub, Mul, Mul, Mul, Div, Min, Max]
};

/// The structure comes from `seed` alone, so tiles of different sizes mostly share kernels.
/// With `scaled`, products are guarded, and nothing is sensitive to the sign of a zero.
pub fn stencil(seed: u64, [ny, nx]: [usize; 2], scaled: bool) -> Sweeps {
    let (mut rng, mut more) = (Rng::with_seed(seed), Rng::with_seed(!seed));
    let nz = rng.usize(2..6);
    let shapes: [&[usize]; 7] =
        [&[nz, ny, nx], &[nz, ny, nx], &[ny, nx], &[ny, nx], &[nz, 1, 1], &[nx], &[ny, 1]];
    let mut b = Builder::new();
    let mut values = b.open(&shapes.map(|shape| Type::new(DType::Float, shape)));
    let (inputs, length) = (values.len(), rng.usize(5..60));
    while values.len() < inputs + length {
        let mut pick = || values[rng.usize(..values.len()).max(rng.usize(..values.len()))];
        let [x, y, z, w] = [pick(), pick(), pick(), pick()];
        let shape = b.type_of(x).shape.to_vec();
        let layer = |rng: &mut Rng| {
            let mut region: Vec<Span> = shape.iter().map(|&extent| (0..extent).into()).collect();
            (region[0].start, region[0].len) = (rng.usize(..shape[0]), 1);
            region
        };
        let made = match rng.usize(..21) {
            0 => b.unary(UNARY[rng.usize(..UNARY.len())], x),
            1..=4 => match BINARY[rng.usize(..BINARY.len())] {
                Binary::Mul | Binary::Div if scaled => b.binary(Binary::Scale, x, y),
                binary => b.binary(binary, x, y),
            },
            5 => {
                let number = b.float([0.0, 0.5, -2.0][rng.usize(..3)]);
                b.binary(Binary::Mul, x, number)
            }
            6 => b.binary(Binary::Less, x, y).and_then(|test| b.select(test, z, w)),
            7..=9 => {
                let offset: Vec<isize> =
                    shape.iter().map(|_| rng.isize(-2..=2) / rng.isize(1..3)).collect();
                b.window(x, &offset, &shape)
            }
            10 | 11 => {
                // Trim or pad, work there, and come back.
                let by = [rng.isize(-1..=1), rng.isize(-2..=2), rng.isize(-7..=3)];
                let by = &by[3 - shape.len()..];
                let resized =
                    shape.iter().zip(by).map(|(&n, by)| n.saturating_add_signed(-by).max(1));
                let resized: Vec<usize> = resized.collect();
                let back: Vec<isize> = by.iter().map(|by| -by / 2).collect();
                let (p, q) =
                    (b.window(x, by, &resized).unwrap(), b.window(x, &back, &resized).unwrap());
                let sum = b.binary(Binary::Add, p, q).unwrap();
                values.extend(rng.bool().then_some(sum));
                b.window(sum, &back, &shape)
            }
            12 => b.reduce(Reduction::Sum, x, 0),
            13 => b.cumsum(x, 0, rng.bool()),
            14 if scaled => {
                let args = [values[2], values[1], values[4], x];
                b.infer(Op::Tridiagonal { axis: 0, scaled }, &args, None).map(|outs| outs[0])
            }
            14 => b.tridiagonal([y, z, w], x, 0),
            15 => b.slice(x, &layer(&mut rng)),
            16 => {
                let part = b.slice(x, &layer(&mut rng)).unwrap();
                b.update(x, &layer(&mut rng), part, rng.bool())
            }
            17..=19 => indexing(&mut b, &mut rng, [x, y]),
            _ => b.broadcast(x, &[nz, ny, nx]),
        };
        values.extend(made.ok().map(|made| with_product(&mut b, &mut more, [made, y, z], scaled)));
    }
    let mut results = vec![b.bool(true)];
    results.extend(values[inputs..].iter().rev().step_by(rng.usize(2..12)));
    sweeps(b, &results)
}

/// Now and then, a multiply-add or a weighted sum of the first value, of its type.
fn with_product(b: &mut Builder, rng: &mut Rng, args: [Value; 3], scaled: bool) -> Value {
    let (op, count) = match rng.u8(..12) {
        0 | 1 => {
            (Op::MulAdd { negates_product: rng.bool(), negates_addend: rng.bool(), scaled }, 3)
        }
        2 if scaled => (Op::Cumsum { axis: 0, reverse: rng.bool() }, 2),
        _ => return args[0],
    };
    let made = b.infer(op, &args[..count], None).map(|outs| outs[0]).ok();
    made.filter(|&made| b.type_of(made) == b.type_of(args[0])).unwrap_or(args[0])
}

/// Integer arithmetic on `x`, and a gather from `table`. In one case in six it may leave its range.
fn indexing(b: &mut Builder, rng: &mut Rng, [x, table]: [Value; 2]) -> Result<Value, BuildError> {
    let (len, risk) = (b.type_of(table).elements(), rng.usize(..18));
    let with = |b: &mut Builder, binary, x, number: i64| {
        let number = b.int(number)?;
        b.binary(binary, x, number)
    };
    let (size, zero) = (b.unary(Unary::Abs, x)?, b.float(0.0));
    let is_small = with(b, Binary::Less, size, 1000)?;
    let tame = if risk == 0 { x } else { b.select(is_small, x, zero)? };
    let whole = with(b, Binary::Mul, tame, 3).and_then(|x| b.unary(Unary::Trunc, x))?;
    let whole = b.cast(whole, DType::Int)?;
    let product = with(b, Binary::Mul, whole, if risk == 1 { 1 << 51 } else { -7 })?;
    let index = with(b, Binary::Mod, product, len as i64 + i64::from(risk == 2))?;
    let table = b.reshape(table, &[len])?;
    let found = b.gather(table, 0, index)?;
    // The sign of an integer's zero would show in the angle.
    if rng.bool() { b.binary(Binary::Atan2, product, whole) } else { Ok(found) }
}

/// Selections on whether a guarded product is NaN, as an adjoint steers its marks with. Some are
/// safe to leave out of a quick kernel, and others only look so.
pub fn steering(seed: u64, [ny, nx]: [usize; 2], _: bool) -> Sweeps {
    use Binary::*;
    let (mut rng, mut b, whole) = (Rng::with_seed(seed), Builder::new(), [3, ny, nx]);
    let fields = b.open(&[&whole[..], &whole, &whole[1..]].map(|x| Type::new(DType::Float, x)));
    let mut link = |b: &mut Builder, g: Value| {
        let [x, y, z] = [(); 3].map(|()| fields[rng.usize(..3)]);
        let g = b.binary(Scale, g, x)?;
        let offset = &[0, rng.isize(-1..=1), rng.isize(-1..=1)][3 - b.type_of(y).shape.len()..];
        let moved = b.window(y, offset, &b.type_of(y).shape.clone())?;
        let term = match rng.u8(..8) {
            0 => b.binary(Scale, fields[0], y)?,
            1 | 2 => b.binary(Scale, g, moved)?,
            3 => g,
            _ => b.binary(Scale, g, y)?,
        };
        let (is_nan, test) = (b.binary(NotEqual, g, g)?, b.binary(Less, y, z)?);
        let cells = b.binary(if rng.u8(..8) == 0 { Or } else { And }, is_nan, test)?;
        let instead = [g, b.float(0.0), b.float(0.0), z][rng.usize(..4)];
        b.select(cells, instead, term)
    };
    let last = (0..=seed % 3).fold(fields[1], |g, _| link(&mut b, g).unwrap());
    let results = [b.bool(true), last];
    sweeps(b, &results)
}

/// Costly values that are each read at several offsets, as in the adjoint of several steps. Such
/// a kernel is all rings, which [`stencil`] seldom needs.
pub fn chain(seed: u64, [ny, nx]: [usize; 2], scaled: bool) -> Sweeps {
    let mut rng = Rng::with_seed(seed);
    let (nz, halo) = (rng.usize(1..4), rng.usize(1..=4));
    let padded = |halo: usize| [nz, ny + 2 * halo, nx + 2 * halo];
    let mut b = Builder::new();
    let (whole, mut now) = (padded(halo), if scaled { 0 } else { halo });
    let shapes: [&[usize]; 3] = [&padded(now), &whole, &whole[1..]];
    let [mut x, field, flat] = b.open(&shapes.map(|shape| Type::new(DType::Float, shape)))[..]
    else {
        unreachable!()
    };
    let mut results = vec![b.bool(true)];
    let mut link = |b: &mut Builder, x: Value| {
        let from = now;
        now = if scaled { now + rng.usize(..3) } else { now.saturating_sub(rng.usize(..3)) }
            .min(halo);
        let factor = b.broadcast(if rng.bool() { field } else { flat }, &whole)?;
        let inset = (halo - from) as isize;
        let factor = b.window(factor, &[0, inset, inset], &padded(from))?;
        let factor = b.unary([Unary::Tanh, Unary::Exp][rng.usize(..2)], factor)?;
        let mut costly = b.binary(if scaled { Binary::Scale } else { Binary::Mul }, x, factor)?;
        if rng.u8(..4) == 0 {
            costly = b.cumsum(costly, 0, rng.bool())?;
        }
        let (centre, reach) = (from as isize - now as isize, rng.isize(1..=2));
        let mut moved = |b: &mut Builder| {
            let [y, x] = [(); 2].map(|()| centre + rng.isize(-reach..=reach));
            b.window(costly, &[0, y, x], &padded(now))
        };
        let first = moved(b)?;
        (0..4).try_fold(first, |sum, _| moved(b).and_then(|term| b.binary(Binary::Add, sum, term)))
    };
    for links_left in (0..2 + seed % 3).rev() {
        x = link(&mut b, x).unwrap();
        results.extend((links_left == 0 || seed % 5 == links_left).then_some(x));
    }
    sweeps(b, &results)
}

/// Solutions of nearly the same size, each spread over the whole frame, as the cotangents of
/// several fields are. Their rings share a stage that is wider than some of them.
pub fn fan(seed: u64, [ny, nx]: [usize; 2], scaled: bool) -> Sweeps {
    let mut rng = Rng::with_seed(seed);
    let whole = [rng.usize(2..4), ny + 4, nx + 4];
    let mut b = Builder::new();
    let [x, field] = b.open(&[(); 2].map(|()| Type::new(DType::Float, &whole)))[..] else {
        unreachable!()
    };
    let mut terms = Vec::new();
    for branch in 0..rng.usize(2..=3) {
        let [above, below, left, right] = [(); 4].map(|()| rng.usize(..=branch.min(1) * 2));
        let shape = [whole[0], whole[1] - above - below, whole[2] - left - right];
        let inset = [0, above as isize, left as isize];
        let [x, band] = [x, field].map(|array| b.window(array, &inset, &shape).unwrap());
        let system = [band, b.float(5.0 + branch as f64), band, x];
        let solved = b.infer(Op::Tridiagonal { axis: 0, scaled }, &system, None).unwrap()[0];
        for [down, right] in [[-1, -1], [-1, 1], [1, -1], [1, 1]] {
            let offset = [0, down - inset[1], right * rng.isize(1..=2) - inset[2]];
            terms.push(b.window(solved, &offset, &whole).unwrap());
        }
    }
    let sum = terms.into_iter().reduce(|sum, term| b.binary(Binary::Add, sum, term).unwrap());
    let results = [b.bool(true), sum.unwrap()];
    sweeps(b, &results)
}

/// Terms that share costly work with a shifted one, and are added to it as in a limiter's adjoint.
pub fn limiter(seed: u64, [ny, nx]: [usize; 2], _: bool) -> Sweeps {
    let (mut rng, mut b) = (Rng::with_seed(seed), Builder::new());
    let shape = [rng.usize(1..4), ny, nx];
    let x = b.open(&[Type::new(DType::Float, &shape)])[0];
    let mut write = || {
        let mut terms = vec![b.binary(Binary::Mul, x, x)?];
        for _ in 0..rng.usize(4..10) {
            let under = b.binary(Binary::Add, x, terms[terms.len() - 1])?;
            terms.push(b.binary(Binary::Div, x, under)?);
        }
        let offset = [0, rng.isize(-2..=2), [-1, 1, 2][rng.usize(..3)]];
        let mut total = b.window(terms[terms.len() - 1], &offset, &shape)?;
        for join in [Binary::Add, Binary::Sub, Binary::Mul] {
            let own = terms.iter().try_fold(x, |own, &term| b.binary(join, own, term))?;
            total = b.binary(Binary::Add, total, own)?;
        }
        Ok::<_, BuildError>([b.bool(true), total])
    };
    let results = write().unwrap();
    sweeps(b, &results)
}
