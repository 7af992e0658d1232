//! Random stencils, cut and compiled for every vector width, against the plain interpreter.

mod crowded;
mod generate;
mod products;
mod rows;
mod steps;

use ebbtide_ir::sharing::Share;
use ebbtide_ir::*;
use ebbtide_kernels::rows::{Row, RowStage};
use ebbtide_kernels::{Isa, Library, Tuning, Verdict, fuse, fuse_with};
use fastrand::Rng;
use generate::{chain, fan, limiter, steering, stencil};
use steps::steps;
use strum::VariantArray;

fn sweeps(mut b: Builder, results: &[Value]) -> Sweeps {
    let first = b.close(results).unwrap();
    let lagging = Block::default();
    let phase =
        Phase { steps: Some(1), initial: vec![], finals: vec![], first, lagging, reverse: None };
    Sweeps { tables: b.into_tables(), phases: vec![phase] }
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

/// The block's results, or `None` if it fails.
fn run_block(
    block: &Block,
    tables: &Tables,
    args: &[Array],
    mut kernel: impl FnMut(&Inst, &Fused, &[Array]) -> Option<Vec<Array>>,
) -> Option<Vec<Array>> {
    let mut held = vec![Array::default(); tables.types.len()];
    block.params.iter().zip(args).for_each(|(param, arg)| held[param.0 as usize] = arg.clone());
    for inst in &block.insts {
        let args: Vec<Array> = inst.args.iter().map(|arg| held[arg.0 as usize].clone()).collect();
        let outs = if let Op::Fused(call) = &inst.op {
            kernel(inst, call, &args)?
        } else {
            let base = args.first().cloned().unwrap_or_default();
            vec![Prepared::new(inst, tables).eval(base, &Vec::from_iter(&args)).ok()?]
        };
        inst.outs.iter().zip(outs).for_each(|(out, array)| held[out.0 as usize] = array);
    }
    Some(block.results.iter().map(|result| held[result.0 as usize].clone()).collect())
}

/// Adds the kernels that it calls to `calls`.
fn run_compiled(
    sweeps: &Sweeps,
    library: &Library,
    args: &[Array],
    calls: &mut usize,
) -> Option<Vec<Array>> {
    run_block(&sweeps.phases[0].first, &sweeps.tables, args, |inst, call, args| {
        // Poison shows any cell that a kernel fails to write, or reads before writing.
        let poison = |&out: &Value| Array::filled(sweeps.tables[out].elements(), 1e300);
        let mut outs: Vec<Array> = inst.outs.iter().map(poison).collect();
        let run = |outs: &mut [Array], poison: f64, count: usize| {
            library.run_by(call, &Vec::from_iter(args), outs, &mut false, |form| {
                // Shares go in either order, so that what one writes in another's cells would stay.
                let shares =
                    (0..count).map(|nth| if *calls % 4 < 3 { nth } else { count - 1 - nth });
                let each =
                    shares.map(|nth| form(&mut vec![poison; call.scratch], Share { nth, count }));
                each.max().unwrap()
            })
        };
        let verdict = run(&mut outs, f64::NAN, 1);
        // A NaN only sends a kernel to its guarded form, so a number is tried too.
        let mut again: Vec<Array> = inst.outs.iter().map(poison).collect();
        assert_eq!(run(&mut again, 12345.0, 1 + *calls % 3), verdict);
        let is_same = |(a, b): (&f64, &f64)| a == b || (a.is_nan() && b.is_nan());
        let all_same = outs.iter().zip(&again).all(|(a, b)| a.iter().zip(b.iter()).all(is_same));
        assert!(all_same || verdict == Verdict::Failed, "it reads scratch memory unwritten");
        *calls += 1;
        if verdict == Verdict::Failed {
            return None;
        }
        let is_finite = outs.iter().all(|out| out.iter().all(|x| x.is_finite()));
        assert_eq!(verdict == Verdict::Finite, is_finite);
        Some(outs)
    })
}

fn all_bits(arrays: Option<Vec<Array>>, scaled: bool) -> Option<Vec<Vec<u64>>> {
    let canonical = |x: f64| match x.is_nan() {
        true => f64::NAN,
        false if scaled => x + 0.0,
        false => x,
    };
    let bits = |array: &Array| array.iter().map(|&x| canonical(x).to_bits()).collect();
    arrays.map(|arrays| arrays.iter().map(bits).collect())
}

fn isas() -> impl Iterator<Item = Isa> {
    [Isa::Sse2, Isa::Avx2, Isa::Avx512].into_iter().filter(|&isa| isa <= Isa::best())
}

type Generator = fn(u64, [usize; 2], bool) -> Sweeps;

type Sizes = fn(u64) -> Vec<[usize; 2]>;

/// How many seeds go into one library, and how many are tried unless more are asked for.
const BATCH: usize = 24;

/// `EBBTIDE_SEEDS=24..1000` tries other seeds.
fn seeds() -> Vec<u64> {
    let range = std::env::var("EBBTIDE_SEEDS").unwrap_or(format!("0..{BATCH}"));
    let (first, end) = range.split_once("..").expect("EBBTIDE_SEEDS is a range, such as 0..100");
    let seeds = Vec::from_iter(first.parse::<u64>().unwrap()..end.parse().unwrap());
    assert!(!seeds.is_empty());
    seeds
}

fn compare(generate: Generator, sizes: Sizes, scaled: bool) {
    for seeds in seeds().chunks(BATCH) {
        let (whole, shared) = seeds.split_at(seeds.len() / 2);
        compare_batch(generate, whole, sizes, scaled, &Tuning::default());
        compare_batch(generate, shared, sizes, scaled, &Tuning { least_shared: 0 });
    }
}

fn compare_batch(generate: Generator, seeds: &[u64], sizes: Sizes, scaled: bool, tuning: &Tuning) {
    let sized = |&seed: &u64| sizes(seed).into_iter().map(move |size| (seed, size));
    let cases: Vec<_> = seeds.iter().flat_map(sized).collect();
    let plain: Vec<_> = cases.iter().map(|&(seed, size)| generate(seed, size, scaled)).collect();
    let mut fused = plain.clone();
    let source = fuse_with(&mut fused, tuning);
    let dir = tempfile::tempdir().unwrap();
    for isa in isas() {
        let library = source.build(isa, dir.path()).unwrap().load(dir.path()).unwrap();
        let mut calls = 0;
        for ((plain, fused), &(seed, size)) in plain.iter().zip(&fused).zip(&cases) {
            let args = arguments(plain, &mut Rng::with_seed(seed << 8 | size[1] as u64));
            let expected =
                PreparedBlock::new(&plain.phases[0].first, &plain.tables).eval(args.clone());
            let found = run_compiled(fused, &library, &args, &mut calls);
            let same = all_bits(expected.ok(), scaled) == all_bits(found, scaled);
            assert!(same, "seed {seed}, size {size:?}, {isa:?}, {tuning:?}");
        }
        assert!(calls >= cases.len());
    }
}

/// Larger than any generator's padded tile, and than twice the reach of its kernels.
const FRAME: [usize; 2] = [70, 93];

fn with_fields(mut sweeps: Sweeps) -> Sweeps {
    sweeps.tables.types.iter_mut().for_each(|ty| ty.is_field = ty.shape.ends_with(&FRAME));
    sweeps
}

/// Checks each row kernel on the arguments that the interpreter would give it.
fn compare_rows(generate: impl Fn(u64) -> Sweeps, scaled: bool) {
    compare_rows_with(&Vec::from_iter(isas()), generate, scaled);
}

fn compare_rows_with(isas: &[Isa], generate: impl Fn(u64) -> Sweeps, scaled: bool) {
    for seeds in seeds().chunks(BATCH) {
        let plain = Vec::from_iter(seeds.iter().map(|&seed| with_fields(generate(seed))));
        let (mut fused, dir) = (plain.clone(), tempfile::tempdir().unwrap());
        let source = fuse(&mut fused);
        for &isa in isas {
            let library = source.build(isa, dir.path()).unwrap().load(dir.path()).unwrap();
            let (mut calls, mut quick_numbers) = (0, 0);
            for (Sweeps { tables, phases }, (plain, &seed)) in
                fused.iter().zip(plain.iter().zip(seeds))
            {
                let mut rng = Rng::with_seed(seed << 8 | isa as u64);
                let args = arguments(plain, &mut rng);
                let found = run_block(&phases[0].first, tables, &args, |inst, fused, args| {
                    let expected =
                        PreparedBlock::new(&fused.body, tables).eval(args.to_vec()).ok()?;
                    let is_field = |&x: &Value| tables[x].is_field;
                    let is_on_fields = inst.args.iter().chain(&inst.outs).any(is_field);
                    assert_eq!(library.row_kernel(fused.kernel).is_some(), is_on_fields);
                    let library = &library;
                    let call = rows::Call {
                        fused,
                        tables,
                        library,
                        args,
                        expected: &expected,
                        is_signless: scaled,
                    };
                    for _ in 0..if is_on_fields { 4 } else { 0 } {
                        quick_numbers += call
                            .check(&mut rng)
                            .unwrap_or_else(|fault| panic!("seed {seed}, {isa:?}: {fault}"));
                    }
                    calls += usize::from(is_on_fields);
                    Some(expected)
                });
                let expected = PreparedBlock::new(&plain.phases[0].first, &plain.tables).eval(args);
                assert!(all_bits(expected.ok(), scaled) == all_bits(found, scaled), "seed {seed}");
            }
            assert!(calls >= seeds.len() / 2 && (quick_numbers > 0) == scaled);
        }
    }
}

fn few_sizes(seed: u64) -> Vec<[usize; 2]> {
    vec![[6, 19], [9, 8 + seed as usize % 9], [1 + seed as usize % 3, 4]]
}

/// At some widths a ring's vectors fill its lines to the last lane.
fn every_width(seed: u64) -> Vec<[usize; 2]> {
    (2..42).map(|width| [2 + (seed as usize + width) % 5, width]).collect()
}

/// A kernel is compiled for the extents that all its calls share, so every third seed has one size.
fn uneven_ranks(seed: u64) -> Vec<[usize; 2]> {
    let mut sizes = every_width(seed);
    sizes.extend([[1, 17], [23, 1], [19, 64 + seed as usize % 16]]);
    if seed % 3 == 2 { vec![sizes[Rng::with_seed(seed).usize(..sizes.len())]] } else { sizes }
}

#[test]
fn several_steps_of_a_model_have_the_interpreters_bits() {
    compare(steps, uneven_ranks, false);
}

#[test]
fn their_adjoints_have_them_up_to_the_sign_of_zero() {
    compare(steps, uneven_ranks, true);
}

#[test]
fn forward_kernels_have_the_interpreters_bits() {
    compare(stencil, few_sizes, false);
    compare(chain, every_width, false);
}

#[test]
fn guarded_products_have_them_up_to_the_sign_of_zero() {
    compare(stencil, few_sizes, true);
    compare(chain, every_width, true);
}

#[test]
fn row_stages_have_the_interpreters_bits_from_the_cells_that_they_name() {
    compare_rows(|seed| stencil(seed, FRAME, false), false);
    for generate in [steps, chain] {
        compare_rows(|seed| rows::on_frame(generate(seed, [5, 9], false), FRAME), false);
    }
}

#[test]
fn so_do_crowded_stages_in_assembly() {
    // In the first, a pass that stays in Rust picks a layer for one in assembly.
    let generate = |seed| crowded::crowded(167 + seed, FRAME);
    compare_rows_with(&[Isa::best().min(Isa::Avx2)], generate, false);
}

#[test]
fn so_do_those_of_adjoints_and_their_quick_forms_are_right_or_nan() {
    for generate in [stencil, steering] {
        compare_rows(|seed| generate(seed, FRAME, true), true);
    }
    for generate in [steps, chain, fan] {
        compare_rows(|seed| rows::on_frame(generate(seed, [5, 9], true), FRAME), true);
    }
}

#[test]
fn some_of_those_stages_write_several_rows_and_read_their_own_sums_back() {
    let adjoint = |seed| with_fields(rows::on_frame(steps(seed, [5, 9], true), FRAME));
    let source = fuse(&mut [0, 1, 2].map(adjoint));
    let scatters = |stage: &RowStage| {
        stage.rows.iter().any(|row| {
            matches!(*row, Row::Write(sum, ahead @ 1..) if stage.rows.contains(&Row::Read(sum, ahead - 1)))
        })
    };
    let forms = source.row_kernels().flat_map(|kernel| &kernel.quick);
    assert!(forms.flat_map(|form| &form.stages).any(scatters));
}

#[test]
fn a_step_on_fields_is_one_kernel_wherever_its_scalars_are_made() {
    let mut b = Builder::new();
    let types = [&FRAME[..], &[]].map(|shape| Type::new(DType::Float, shape));
    let [x, number] = b.open(&types)[..] else { unreachable!() };
    let square = b.binary(Binary::Mul, x, x).unwrap();
    let sums = b.reduce(Reduction::Sum, square, 0).unwrap();
    let factor = b.unary(Unary::Exp, number).unwrap();
    let (scaled, moved) = (b.binary(Binary::Mul, square, factor), b.window(x, &[0, 1], &FRAME));
    let results = [b.bool(true), sums, scaled.unwrap(), moved.unwrap()];
    let mut ranks = [with_fields(sweeps(b, &results))];
    fuse(&mut ranks);
    let names = Vec::from_iter(ranks[0].phases[0].first.insts.iter().map(|inst| inst.op.name()));
    assert_eq!(names, ["exp", "const", "fused", "reduce"]);
}

#[test]
fn rings_that_share_a_stage_are_not_read_before_they_are_written() {
    compare(fan, every_width, true);
}

#[test]
fn terms_that_share_their_work_keep_their_bits_when_all_are_stored() {
    compare(limiter, few_sizes, false);
}

#[test]
fn a_quick_form_leaves_out_only_what_a_nan_would_show() {
    compare(steering, every_width, true);
}

/// The guarded form is slow enough to break the promise of a reverse pass in five forward runs.
#[test]
fn marks_for_infinities_do_not_keep_an_adjoint_from_its_quick_form() {
    let mut ranks = [steps::friction()];
    let (source, dir) = (fuse(&mut ranks), tempfile::tempdir().unwrap());
    let library = source.build(Isa::best(), dir.path()).unwrap().load(dir.path()).unwrap();
    let Sweeps { tables, phases } = &ranks[0];
    let (mut calls, mut careful) = (0, false);
    for inst in &phases[0].first.insts {
        let Op::Fused(call) = &inst.op else { continue };
        let filled = |&x: &Value| Array::filled(tables[x].elements(), 0.5);
        let args = Vec::from_iter(inst.args.iter().map(filled));
        let mut outs = Vec::from_iter(inst.outs.iter().map(filled));
        library.run(call, &Vec::from_iter(&args), &mut outs, &mut careful, 0);
        calls += 1;
    }
    assert!(calls > 0 && !careful);
}

#[test]
fn every_elementwise_operation_has_vector_code_with_the_interpreters_bits() {
    let mut b = Builder::new();
    let special = [0.0, -0.0, 0.5, -1.0, 2.5, -7.0, 1e-310, 1e300, f64::INFINITY, f64::NAN];
    let shapes = [[special.len(), 1], [1, special.len()]];
    let [x, y] = b.open(&shapes.map(|shape| Type::new(DType::Float, &shape)))[..] else {
        unreachable!()
    };
    let [x, y] = [x, y].map(|array| b.broadcast(array, &[special.len(); 2]).unwrap());
    let [p, q] = [Binary::Less, Binary::NotEqual].map(|f| b.binary(f, x, y).unwrap());
    let mut results = Vec::new();
    for &f in Unary::VARIANTS.iter().filter(|&&f| f != Unary::Cast) {
        results.push(b.unary(f, y).or_else(|_| b.unary(f, p)).unwrap());
    }
    // The sign of a guarded product's zero is free, so the random kernels test that one.
    for &f in Binary::VARIANTS.iter().filter(|&&f| f != Binary::Scale) {
        results.push(b.binary(f, x, y).or_else(|_| b.binary(f, p, q)).unwrap());
    }
    let plain = sweeps(b, &results);
    let args = vec![Array::from(&special[..]); 2];
    let expected = PreparedBlock::new(&plain.phases[0].first, &plain.tables).eval(args.clone());
    let expected = format!("{:?}", Vec::from_iter(expected.unwrap().iter().map(|x| x.to_vec())));
    let mut ranks = [plain];
    let (source, dir) = (fuse(&mut ranks), tempfile::tempdir().unwrap());
    assert!(ranks[0].phases[0].first.insts.iter().all(|inst| matches!(inst.op, Op::Fused(_))));
    for isa in isas() {
        let library = source.build(isa, dir.path()).unwrap().load(dir.path()).unwrap();
        let found = run_compiled(&ranks[0], &library, &args, &mut 0).unwrap();
        assert_eq!(format!("{:?}", Vec::from_iter(found.iter().map(|x| x.to_vec()))), expected);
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
    for _ in 0..6600 {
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
fn a_parted_stencil_repeats_cheap_work_and_is_handed_what_is_costly() {
    let (mut b, shape) = (Builder::new(), [2, 9, 21]);
    let [x] = b.open(&[Type::new(DType::Float, &shape)])[..] else { unreachable!() };
    let mut terms = vec![b.unary(Unary::Tanh, x).unwrap()];
    for i in 0..20 {
        let beside = b.window(terms[0], &[0, i as isize % 3 - 1, 1], &shape).unwrap();
        terms.push(b.binary(Binary::Add, terms[i], beside).unwrap());
    }
    let sum = b.cumsum(terms[20], 2, false).unwrap();
    let sum = terms.iter().fold(sum, |sum, &term| b.binary(Binary::Sub, term, sum).unwrap());
    let results = [b.bool(true), sum];
    let plain = sweeps(b, &results);
    let mut ranks = [plain.clone()];
    let (source, dir) = (fuse(&mut ranks), tempfile::tempdir().unwrap());
    assert_eq!(ranks[0].phases[0].first.insts.iter().map(|inst| inst.outs.len()).max(), Some(2));

    let library = source.build(Isa::best(), dir.path()).unwrap().load(dir.path()).unwrap();
    let args = vec![Array::from(&Vec::from_iter((0..378).map(|i| f64::from(i).sin()))[..])];
    let found = run_compiled(&ranks[0], &library, &args, &mut 0).unwrap();
    let expected = PreparedBlock::new(&plain.phases[0].first, &plain.tables).eval(args).unwrap();
    assert!(found[1][..] == expected[1][..]);
}

#[test]
fn a_damaged_cache_entry_is_built_again() {
    let (source, dir) = (fuse(&mut [stencil(1, [4, 9], false)]), tempfile::tempdir().unwrap());
    let whole = source.build(Isa::Sse2, dir.path()).unwrap();
    let mut files = std::fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path());
    let entry = files.find(|path| path.extension().is_some_and(|it| it == "kernels")).unwrap();
    let mut bytes = std::fs::read(&entry).unwrap();
    bytes[1000] ^= 1;
    std::fs::write(&entry, bytes).unwrap();
    assert_eq!(source.build(Isa::Sse2, dir.path()).unwrap(), whole);
}
