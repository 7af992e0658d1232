use super::regroup;
use crate::contract::contract;
use ebbtide_ir::*;
use fastrand::Rng;

const SHAPE: [usize; 3] = [3, 60, 60];
/// No step below reaches this far, so the cells further in do not feel the frame's edges.
const MARGIN: usize = 28;

/// A loop with one state, whose reverse step is made of that state and of its cotangent.
fn sweeps(step: impl FnOnce(&mut Builder, Value, Value) -> Built<Vec<Value>>) -> Sweeps {
    let mut b = Builder::new();
    let params = b.open(&[(); 3].map(|()| Type::field(DType::Float, &SHAPE)));
    let results = step(&mut b, params[0], params[2]).unwrap();
    let step = b.close(&results).unwrap();
    let (initial, first, lagging, again, start, finals) = Default::default();
    let reverse = Some(Reverse { kept: 0, again, start, step, finals });
    let phase = Phase { steps: Some(1), initial, finals: vec![params[0]], first, lagging, reverse };
    Sweeps { tables: b.into_tables(), phases: vec![phase] }
}

fn step_of(sweeps: &Sweeps) -> &Block {
    &sweeps.phases[0].reverse.as_ref().unwrap().step
}

/// A running sum of the state, with some of each layer's own.
fn pressure(rng: &mut Rng, b: &mut Builder, state: Value) -> Built<Value> {
    let (running, number) = (b.cumsum(state, 0, rng.bool())?, b.float(2.0));
    let own = [state, b.binary(Binary::Mul, number, state)?, b.binary(Binary::Mul, state, state)?];
    let mut sides = [running, own[rng.usize(..3)]];
    rng.shuffle(&mut sides);
    b.binary(if rng.bool() { Binary::Add } else { Binary::Sub }, sides[0], sides[1])
}

fn random_step(rng: &mut Rng, b: &mut Builder, state: Value, g: Value) -> Built<Vec<Value>> {
    let (mut values, mut reach) = (vec![g], 0);
    for _ in 0..rng.usize(5..25) {
        let [x, y] = [(); 2].map(|()| values[values.len() - 1 - rng.usize(..values.len().min(4))]);
        let layer = rng.usize(..SHAPE[0]);
        let region = [layer..layer + 1, 0..SHAPE[1], 0..SHAPE[2]].map(Span::from);
        values.push(match rng.u8(..17) {
            0..3 if reach + 5 <= MARGIN => {
                let far = if rng.u8(..4) == 0 { 5 } else { 1 };
                reach += far as usize;
                b.window(x, &[0, rng.isize(-far..=far), rng.isize(-far..=far)], &SHAPE)?
            }
            0..5 => b.binary(Binary::Add, x, y)?,
            5..7 => b.binary(Binary::Sub, x, y)?,
            7 => b.unary(Unary::Neg, x)?,
            8 => b.binary(Binary::Scale, x, state)?,
            12 => {
                let number = b.float(-2.0);
                b.binary(Binary::Mul, number, x)?
            }
            13 => {
                let factor = if rng.bool() { pressure(rng, b, state)? } else { state };
                let product = b.binary(Binary::Scale, x, factor)?;
                let sum = b.reduce(Reduction::Sum, product, 0)?;
                b.binary(Binary::Add, y, sum)?
            }
            14 => {
                let (zero, product) = (b.float(0.0), b.binary(Binary::Scale, x, state)?);
                let test = b.binary(Binary::Less, zero, state)?;
                let sides = [b.select(test, product, zero)?, b.select(test, zero, product)?];
                b.binary(Binary::Sub, sides[0], sides[1])?
            }
            15 | 16 => {
                let flat = b.slice(state, &region)?;
                let reverse = rng.bool();
                let mut sum = b.cumsum(x, 0, reverse)?;
                for _ in 0..rng.usize(1..4) {
                    let number = b.float([-2.0, 0.5, -1.0][rng.usize(..3)]);
                    let factor = [state, flat][rng.usize(..2)];
                    let factor = [factor, number, b.binary(Binary::Mul, number, factor)?];
                    let term = b.binary(Binary::Scale, x, factor[rng.usize(..3)])?;
                    let term = match rng.u8(..4) {
                        0 => b.binary(Binary::Mul, term, number)?,
                        1 => b.cumsum(term, 0, reverse)?,
                        _ => term,
                    };
                    sum =
                        b.binary(if rng.bool() { Binary::Add } else { Binary::Sub }, sum, term)?;
                }
                sum
            }
            9 => {
                let running = b.cumsum(x, 0, rng.bool())?;
                let sum = b.reduce(Reduction::Sum, running, 0)?;
                b.binary(Binary::Sub, y, sum)?
            }
            _ => {
                let part = b.slice(y, &region)?;
                let patched = b.update(x, &region, part, true)?;
                b.cumsum(patched, 0, rng.bool())?
            }
        });
    }
    Ok(vec![values[values.len() - 1], values[rng.usize(..values.len())]])
}

/// Small whole numbers add up to the same in any order.
#[test]
fn sums_keep_their_terms() {
    let (mut changed, mut contracted) = (0, 0);
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let before = sweeps(|b, state, g| random_step(&mut rng, b, state, g));
        let mut after = before.clone();
        regroup(&mut after);
        changed += usize::from(after != before);
        contract(&mut after);
        let is_mul_add = |inst: &Inst| matches!(inst.op, Op::MulAdd { .. });
        contracted += usize::from(step_of(&after).insts.iter().any(is_mul_add));
        let mut whole =
            || Vec::from_iter((0..SHAPE.iter().product()).map(|_| rng.i8(-2..=2).into()));
        let args = Vec::from_iter((0..3).map(|_| Array::from(&whole()[..])));
        let [before, after] = [before, after].map(|sweeps| {
            let outs = PreparedBlock::new(step_of(&sweeps), &sweeps.tables).eval(args.clone());
            let is_inner = |x: usize| (MARGIN..SHAPE[2] - MARGIN).contains(&(x % SHAPE[2]));
            let inner = |out: &Array| {
                let cells = (0..out.len()).filter(|&at| is_inner(at) && is_inner(at / SHAPE[2]));
                Vec::from_iter(cells.map(|at| out[at]))
            };
            Vec::from_iter(outs.unwrap().iter().map(inner))
        });
        assert_eq!(before, after, "seed {seed}");
    }
    assert!(changed > 200 && contracted > 50);
}

#[test]
fn a_cotangents_terms_come_row_by_row_and_a_forward_sum_stays() {
    let mut sweeps = sweeps(|b, state, g| {
        let stencil = |x| {
            let (after, before) =
                (b.window(x, &[0, 1, 0], &SHAPE)?, b.window(x, &[0, -1, 0], &SHAPE)?);
            let sum = b.binary(Binary::Add, after, x)?;
            b.binary(Binary::Add, sum, before)
        };
        [state, g].map(stencil).into_iter().collect()
    });
    regroup(&mut sweeps);
    let name = |inst: &Inst| match &inst.op {
        Op::Window { offset } => offset[1].to_string(),
        op => op.name().to_string(),
    };
    let names = Vec::from_iter(step_of(&sweeps).insts.iter().map(name));
    assert_eq!(names, ["1", "-1", "add", "add", "-1", "add", "1", "add"]);
}

#[test]
fn only_a_cotangents_products_become_multiply_adds() {
    let mut sweeps = sweeps(|b, state, g| {
        let mut results = Vec::new();
        for x in [state, g] {
            let product = b.binary(Binary::Mul, x, state)?;
            results.push(b.binary(Binary::Sub, x, product)?);
        }
        let (summed, shared) = (b.binary(Binary::Scale, g, state)?, b.binary(Binary::Scale, g, g)?);
        results.extend([b.cumsum(summed, 0, true)?, b.binary(Binary::Add, g, shared)?, shared]);
        Ok(results)
    });
    contract(&mut sweeps);
    let each = step_of(&sweeps).insts.iter().map(|inst| (inst.op.name(), inst.args.len()));
    let wanted = [("mul_add", 3), ("mul", 2), ("sub", 2), ("scale", 2), ("add", 2), ("cumsum", 2)];
    assert_eq!(Vec::from_iter(each), wanted);
}

#[test]
fn a_sum_by_parts_goes_the_way_of_the_cotangent() {
    let mut sweeps = sweeps(|b, state, g| {
        let above = b.cumsum(state, 0, false)?;
        let product = b.binary(Binary::Scale, g, above)?;
        [g, product].map(|x| b.reduce(Reduction::Sum, x, 0)).into_iter().collect()
    });
    regroup(&mut sweeps);
    let each = Vec::from_iter(step_of(&sweeps).insts.iter().map(|inst| &inst.op));
    let up = &Op::Cumsum { axis: 0, reverse: true };
    assert_eq!(Vec::from_iter(each.iter().map(|&op| op == up)), [true, false, false, true, false]);
}

#[test]
fn a_term_is_added_as_soon_as_it_is_made() {
    let mut sweeps = sweeps(|b, state, g| {
        let product = b.binary(Binary::Scale, g, state)?;
        let other = b.unary(Unary::Exp, state)?;
        Ok(vec![b.binary(Binary::Add, g, product)?, other])
    });
    contract(&mut sweeps);
    let names = Vec::from_iter(step_of(&sweeps).insts.iter().map(|inst| inst.op.name()));
    assert_eq!(names, ["mul_add", "exp"]);
}

fn operations(sweeps: &Sweeps) -> Vec<&str> {
    let names = step_of(sweeps).insts.iter().map(|inst| inst.op.name());
    names.filter(|&name| name != "const").collect()
}

#[test]
fn a_stencils_cotangent_takes_one_multiply_add_for_each_neighbour() {
    let mut sweeps = sweeps(|b, state, g| {
        let (number, product) = (b.float(2.0), b.binary(Binary::Scale, g, state)?);
        let (twice, mut sum) = (b.binary(Binary::Mul, g, number)?, g);
        for (f, by) in [(Binary::Add, 1), (Binary::Sub, -1)] {
            let terms = b.binary(f, twice, product)?;
            let moved = b.window(terms, &[0, 0, by], &SHAPE)?;
            sum = b.binary(Binary::Add, sum, moved)?;
        }
        Ok(vec![sum])
    });
    regroup(&mut sweeps);
    contract(&mut sweeps);
    let mut names = operations(&sweeps);
    names.retain(|&name| name != "window");
    names.sort_unstable();
    assert_eq!(names, ["add", "mul_add", "mul_add", "sub"]);
}

#[test]
fn only_a_choice_that_passes_a_product_to_one_side_or_the_other_moves_to_its_factor() {
    let mut sweeps = sweeps(|b, state, g| {
        let zero = b.float(0.0);
        let test = b.binary(Binary::Less, zero, state)?;
        let (both, one) = (b.binary(Binary::Scale, g, state)?, b.binary(Binary::Scale, g, state)?);
        [[both, zero], [zero, both], [one, zero]]
            .map(|[x, y]| b.select(test, x, y))
            .into_iter()
            .collect()
    });
    regroup(&mut sweeps);
    let wanted = ["less", "scale", "select", "scale", "select", "scale", "select"];
    assert_eq!(operations(&sweeps), wanted);
}

/// An alarm is such a difference, of a cotangent or of a product that overflows.
#[test]
fn terms_that_cancel_still_show_an_infinity() {
    for (form, cotangent) in (0..4).zip([f64::INFINITY, 1e200, 1e200, f64::NAN]) {
        let mut sweeps = sweeps(|b, state, g| {
            let (number, product) = (b.float(2.0), b.binary(Binary::Scale, g, state)?);
            let (sum, twice) = (b.binary(Binary::Add, product, g)?, b.binary(Binary::Add, g, g)?);
            let doubled = b.binary(Binary::Mul, g, number)?;
            let [x, y] = [[g; 2], [product; 2], [sum; 2], [twice, doubled]][form];
            Ok(vec![b.binary(Binary::Sub, x, y)?])
        });
        regroup(&mut sweeps);
        contract(&mut sweeps);
        let args = [1e200, 1e200, cotangent].map(|x| Array::filled(SHAPE.iter().product(), x));
        let outs = PreparedBlock::new(step_of(&sweeps), &sweeps.tables).eval(args.into());
        assert!(outs.unwrap()[0][0].is_nan(), "form {form}");
    }
}
