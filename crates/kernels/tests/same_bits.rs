//! Random stencils, cut and compiled for every vector width, against the plain interpreter.

use ebbtide_ir::*;
use ebbtide_kernels::{Isa, Library, Verdict, fuse};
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
fn stencil(seed: u64, [ny, nx]: [usize; 2], scaled: bool) -> Sweeps {
    let mut rng = Rng::with_seed(seed);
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
        values.extend(made.ok());
    }
    let mut results = vec![b.bool(true)];
    results.extend(values[inputs..].iter().rev().step_by(rng.usize(2..12)));
    sweeps(b, &results)
}

fn sweeps(mut b: Builder, results: &[Value]) -> Sweeps {
    let first = b.close(results).unwrap();
    let lagging = Block::default();
    let phase =
        Phase { steps: Some(1), initial: vec![], finals: vec![], first, lagging, reverse: None };
    Sweeps { tables: b.into_tables(), phases: vec![phase] }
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

fn arguments(sweeps: &Sweeps, rng: &mut Rng) -> Vec<Array> {
    let specials = if rng.bool() { 0 } else { 40 };
    let mut number = || match rng.usize(..1000) {
        draw if draw < specials => [f64::NAN, f64::INFINITY, -0.0][draw % 3],
        ..100 => 0.0,
        _ => rng.f64() * 4.0 - 2.0,
    };
    let params = sweeps.phases[0].first.params.iter();
    params
        .map(|&p| (0..sweeps.tables[p].elements()).map(|_| number()).collect::<Vec<_>>()[..].into())
        .collect()
}

/// The block's results, or `None` if it fails. Adds the kernels that it calls to `calls`.
fn run_compiled(
    sweeps: &Sweeps,
    library: &Library,
    args: &[Array],
    calls: &mut usize,
) -> Option<Vec<Array>> {
    let block = &sweeps.phases[0].first;
    let mut held = vec![Array::default(); sweeps.tables.types.len()];
    block.params.iter().zip(args).for_each(|(param, arg)| held[param.0 as usize] = arg.clone());
    for inst in &block.insts {
        let args: Vec<Array> = inst.args.iter().map(|arg| held[arg.0 as usize].clone()).collect();
        let outs = if let Op::Fused(call) = &inst.op {
            // Poison shows any cell that a kernel fails to write, or reads before writing.
            let poison = |&out: &Value| Array::filled(sweeps.tables[out].elements(), 1e300);
            let mut outs: Vec<Array> = inst.outs.iter().map(poison).collect();
            let (args, mut scratch) = (Vec::from_iter(&args), vec![f64::NAN; call.scratch]);
            let verdict = library.run(call, &args, &mut outs, &mut scratch, &mut false);
            // A NaN only sends a kernel to its guarded form, which finds the scratch memory written.
            let mut again: Vec<Array> = inst.outs.iter().map(poison).collect();
            scratch.fill(12345.0);
            library.run(call, &args, &mut again, &mut scratch, &mut false);
            let is_same = |(a, b): (&f64, &f64)| a == b || (a.is_nan() && b.is_nan());
            let all_same =
                outs.iter().zip(&again).all(|(a, b)| a.iter().zip(b.iter()).all(is_same));
            assert!(all_same || verdict == Verdict::Failed, "it reads scratch memory unwritten");
            *calls += 1;
            if verdict == Verdict::Failed {
                return None;
            }
            let is_finite = outs.iter().all(|out| out.iter().all(|x| x.is_finite()));
            assert_eq!(verdict == Verdict::Finite, is_finite);
            outs
        } else {
            let base = args.first().cloned().unwrap_or_default();
            vec![Prepared::new(inst, &sweeps.tables).eval(base, &Vec::from_iter(&args)).ok()?]
        };
        inst.outs.iter().zip(outs).for_each(|(out, array)| held[out.0 as usize] = array);
    }
    Some(block.results.iter().map(|result| held[result.0 as usize].clone()).collect())
}

fn isas() -> impl Iterator<Item = Isa> {
    [Isa::Sse2, Isa::Avx2, Isa::Avx512].into_iter().filter(|&isa| isa <= Isa::best())
}

fn compare(seeds: std::ops::Range<u64>, scaled: bool) {
    let sizes = |seed: u64| [[6, 19], [9, 8 + seed as usize % 9], [1 + seed as usize % 3, 4]];
    let cases: Vec<_> = seeds.flat_map(|seed| sizes(seed).map(|size| (seed, size))).collect();
    let plain: Vec<Sweeps> =
        cases.iter().map(|&(seed, size)| stencil(seed, size, scaled)).collect();
    let mut fused = plain.clone();
    let source = fuse(&mut fused);
    let bits = |array: &Array| -> Vec<u64> {
        let canonical = |x: f64| {
            if x.is_nan() {
                f64::NAN
            } else if scaled {
                x + 0.0
            } else {
                x
            }
        };
        array.iter().map(|&x| canonical(x).to_bits()).collect()
    };
    let dir = tempfile::tempdir().unwrap();
    for isa in isas() {
        let library = source.build(isa, dir.path()).unwrap().load(dir.path()).unwrap();
        let mut calls = 0;
        for ((plain, fused), &(seed, size)) in plain.iter().zip(&fused).zip(&cases) {
            let args = arguments(plain, &mut Rng::with_seed(seed));
            let expected =
                PreparedBlock::new(&plain.phases[0].first, &plain.tables).eval(args.clone());
            let found = run_compiled(fused, &library, &args, &mut calls);
            let all_bits = |arrays: Vec<Array>| Vec::from_iter(arrays.iter().map(bits));
            let same = expected.ok().map(all_bits) == found.map(all_bits);
            assert!(same, "seed {seed}, size {size:?}, {isa:?}");
        }
        assert!(calls >= cases.len());
    }
}

/// `EBBTIDE_FIRST_SEED` moves on to other stencils.
fn seeds() -> std::ops::Range<u64> {
    let first = std::env::var("EBBTIDE_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    first..first + 24
}

#[test]
fn forward_kernels_have_the_interpreters_bits() {
    compare(seeds(), false);
}

#[test]
fn guarded_products_have_them_up_to_the_sign_of_zero() {
    compare(seeds(), true);
}

/// As in the adjoint of a stencil. At some widths a ring's vectors fill its lines to the last lane.
#[test]
fn the_cells_round_a_ring_are_zero_at_every_width() {
    let spread = |nx: usize| {
        let mut b = Builder::new();
        let [x] = b.open(&[Type::new(DType::Float, &[4, nx])])[..] else { unreachable!() };
        let costly = b.unary(Unary::Tanh, x).and_then(|y| b.binary(Binary::Scale, x, y)).unwrap();
        let offsets = [[-1, 0], [-1, -2], [0, -1], [-2, -1], [0, 0], [0, -2]];
        let moved = offsets.map(|offset| b.window(costly, &offset, &[6, nx + 2]).unwrap());
        let sum = moved.into_iter().reduce(|a, c| b.binary(Binary::Add, a, c).unwrap()).unwrap();
        let results = [b.bool(true), sum];
        sweeps(b, &results)
    };
    let plain: Vec<_> = (2..42).map(spread).collect();
    let mut fused = plain.clone();
    let (source, dir) = (fuse(&mut fused), tempfile::tempdir().unwrap());
    for isa in isas() {
        let library = source.build(isa, dir.path()).unwrap().load(dir.path()).unwrap();
        for ((plain, fused), nx) in plain.iter().zip(&fused).zip(2..) {
            let args = vec![Array::filled(4 * nx, 0.5)];
            let found = run_compiled(fused, &library, &args, &mut 0).unwrap();
            let expected = PreparedBlock::new(&plain.phases[0].first, &plain.tables).eval(args);
            assert!(found[1][..] == expected.unwrap()[1][..], "width {nx}, {isa:?}");
        }
    }
}

#[test]
fn a_cell_that_no_output_needs_is_still_checked() {
    let mut b = Builder::new();
    let types = [Type::new(DType::Float, &[2, 4, 11]), Type::new(DType::Float, &[5])];
    let [x, table] = b.open(&types)[..] else { unreachable!() };
    let index = b.cast(x, DType::Int).unwrap();
    let found = b.gather(table, 0, index).unwrap();
    let inner = b.window(found, &[0, 1, 1], &[2, 2, 9]).unwrap();
    let results = [b.bool(true), b.unary(Unary::Neg, inner).unwrap()];
    let mut ranks = [sweeps(b, &results)];
    let (source, dir) = (fuse(&mut ranks), tempfile::tempdir().unwrap());
    assert_eq!(ranks[0].phases[0].first.insts.len(), 2, "one kernel, and a constant");
    for isa in isas() {
        let library = source.build(isa, dir.path()).unwrap().load(dir.path()).unwrap();
        for (cell, value) in (0..88)
            .flat_map(|cell| [0.0, 4.0, 5.0, -1.0, 0.5, 1e300, f64::NAN].map(|value| (cell, value)))
        {
            let mut x = Array::filled(88, 1.0);
            x.make_mut()[cell] = value;
            let found = run_compiled(&ranks[0], &library, &[x, Array::filled(5, 2.0)], &mut 0);
            assert_eq!(found.is_some(), value == 0.0 || value == 4.0, "{value} at {cell}, {isa:?}");
        }
    }
}

#[test]
fn an_update_that_is_empty_before_the_layers_changes_nothing() {
    let mut b = Builder::new();
    let [x] = b.open(&[Type::new(DType::Float, &[1, 3, 3, 9])])[..] else { unreachable!() };
    let (region, zero) = ([0..0, 1..2, 0..3, 0..9].map(Span::from), b.float(0.0));
    let negated = b.unary(Unary::Neg, x).unwrap();
    let results = [b.bool(true), b.update(negated, &region, zero, false).unwrap()];
    let mut ranks = [sweeps(b, &results)];
    let (source, dir) = (fuse(&mut ranks), tempfile::tempdir().unwrap());
    let library = source.build(Isa::Sse2, dir.path()).unwrap().load(dir.path()).unwrap();
    let found = run_compiled(&ranks[0], &library, &[Array::filled(81, 1.0)], &mut 0).unwrap();
    assert_eq!(found[1][..], [-1.0; 81]);
}

#[test]
fn a_long_stretch_is_split_and_a_parted_one_repeats_its_work() {
    let mut b = Builder::new();
    let [x] = b.open(&[Type::new(DType::Float, &[20_003])])[..] else { unreachable!() };
    let mut rng = Rng::with_seed(0);
    let mut powers = vec![x];
    (0..8).for_each(|i| powers.push(b.binary(Binary::Mul, powers[i], x).unwrap()));
    let mut sum = b.cumsum(powers[8], 0, false).unwrap();
    sum = powers.iter().fold(sum, |sum, &power| b.binary(Binary::Sub, power, sum).unwrap());
    sum = b.cumsum(sum, 0, true).unwrap();
    for _ in 0..2200 {
        sum = b.binary([Binary::Add, Binary::Sub][rng.usize(..2)], x, sum).unwrap();
    }
    let results = [b.bool(true), sum];
    let plain = sweeps(b, &results);
    let mut ranks = [plain.clone()];
    let (source, dir) = (fuse(&mut ranks), tempfile::tempdir().unwrap());
    let insts = &ranks[0].phases[0].first.insts;
    let kernels = Vec::from_iter(insts.iter().filter(|inst| matches!(inst.op, Op::Fused(_))));
    assert!(kernels.len() > 4 && kernels.iter().all(|kernel| kernel.outs.len() == 1));

    let library = source.build(Isa::best(), dir.path()).unwrap().load(dir.path()).unwrap();
    let args = vec![Array::from(&Vec::from_iter((0..20_003).map(|_| rng.f64()))[..])];
    let found = run_compiled(&ranks[0], &library, &args, &mut 0).unwrap();
    let expected = PreparedBlock::new(&plain.phases[0].first, &plain.tables).eval(args).unwrap();
    assert!(found[1][..] == expected[1][..]);
}

#[test]
fn a_damaged_cache_entry_is_built_again() {
    let (source, dir) = (fuse(&mut [stencil(1, [4, 9], false)]), tempfile::tempdir().unwrap());
    let whole = source.build(Isa::Sse2, dir.path()).unwrap();
    let entry = std::fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path();
    let mut bytes = std::fs::read(&entry).unwrap();
    bytes[1000] ^= 1;
    std::fs::write(&entry, bytes).unwrap();
    assert_eq!(source.build(Isa::Sse2, dir.path()).unwrap(), whole);
}
