//! Holds a random program's tangents and Hessian products against its gradients, which the tape checks.

use crate::check::{Checked, calm, ensure, forward_options, plain_options, plan, run, same_bits};
use crate::{Case, Tally, generate};
use ebbtide_ir::{
    AsClasses, Binary, Block, ClassedProgram, DType, Inst, Op, Program, RankProgram, Tables, Type,
    Unary,
};
use ebbtide_products::{Error, MISFIT, Purpose, direction_of, tangent, weighted, weights_of};
use ebbtide_runtime::{Local, Options, Outcome, Tensor};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::sync::Arc;

type Vector = BTreeMap<Arc<str>, Tensor>;

/// How far two inner products may be apart, as a part of their terms' magnitudes.
const TOLERANCE: f64 = 1e-12;
/// A second derivative's terms may cancel within one element, where they cannot be seen.
const SYMMETRY: f64 = 1e-10;
/// Differences on one side are right only to first order.
const ONE_SIDED: f64 = 1e-5;
const POLE: &str = "a slope may be infinite here";

pub fn check_products(seed: u64) -> Checked<Tally> {
    let (mut case, mut rng) = (generate(seed, None), Rng::with_seed(!seed));
    let mut tally = Tally { programs: 1, ..Tally::default() };
    // Half of all programs have a custom rule, and would show only a refusal.
    if !seed.is_multiple_of(8) {
        case.program.ranks.iter_mut().for_each(|rank| drop_rules(&mut rank.main));
    }
    let wrt = case.inputs.iter().filter(|(name, _)| case.program.default_wrt.contains(name));
    let wrt = Vector::from_iter(wrt.map(|(name, x)| (name.clone(), x.clone())));
    let [u, v] = [(); 2].map(|()| random_like(&wrt, &mut rng));
    let mut checks = || {
        tally.nonzero_gradients = transposes_agree(&case, &v, &mut rng)?.into();
        // With `stop_gradient`, a gradient is that of no function, and has no symmetric derivative.
        case.program.ranks.iter_mut().for_each(|rank| let_gradients_flow(&mut rank.main));
        tally.smooth = hessian_agrees(&case, [&u, &v])?.into();
        Ok(())
    };
    match checks() {
        Ok(()) => return Ok(tally),
        Err(Stop::Failed(why)) => return Err(why),
        Err(Stop::ForARule) => {
            let mut has_rule = false;
            for rank in &case.program.ranks {
                rank.main.visit(&mut |inst| has_rule |= matches!(inst.op, Op::Custom { .. }));
            }
            ensure(has_rule, || "it was refused for a custom rule, and has none".into())?;
        }
        Err(Stop::NotFinite(why)) => {
            for RankProgram { tables, main } in &mut case.program.ranks {
                stop_at_poles(main, tables);
            }
            let stopped = outcome("poles", &case, &forward_options()).err();
            let has_pole = stopped.is_some_and(|message| message.contains(POLE));
            ensure(has_pole, || format!("all its slopes are finite, but {why}"))?;
        }
    }
    Ok(Tally { refused: 1, ..tally })
}

enum Stop {
    ForARule,
    NotFinite(String),
    Failed(String),
}

impl From<String> for Stop {
    fn from(why: String) -> Self {
        if why.contains("is not finite") { Self::NotFinite(why) } else { Self::Failed(why) }
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        match error {
            Error::CustomRule(_) | Error::HiddenRecord { .. } => Self::ForARule,
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// `w . J v` must equal `J' w . v`. Gives whether that is more than `0 = 0`.
fn transposes_agree(case: &Case, v: &Vector, rng: &mut Rng) -> Result<bool, Stop> {
    let jvp = along(case, v, Purpose::Jacobian(None))?;
    let tangents = outcome("jvp", &jvp, &forward_options())?;
    let stormy = Local { threads: Some(3), workers: 3, delays: Some(rng.u64(..)), ..calm() };
    let again = run("delayed jvp", &jvp, &plan(&jvp, &forward_options())?, &stormy)?;
    same_bits(&tangents, &again, false)?;

    let Outcome { outputs: mut tangents, misfit, .. } = tangents;
    tangents.insert(MISFIT.into(), Tensor { shape: Vec::new(), elements: vec![misfit] });
    let (w, names) = (random_like(&tangents, rng), Vec::from_iter(tangents.keys().cloned()));
    let found = weighted(&case.program.as_classes(), &names, |survey| {
        let outputs = outcome("survey", &variant(case, &survey, []), &forward_options())?.outputs;
        let array = |x: Tensor| (Type::new(DType::Float, &x.shape), x.elements);
        Ok::<_, Stop>(outputs.into_iter().map(|(name, x)| (name, array(x))).collect())
    })?;
    let tensor = |(ty, elements): (Type, _)| Tensor { shape: ty.shape.to_vec(), elements };
    let tables = found.tables.into_iter().map(|(name, x)| (name, tensor(x)));
    let weights = w.iter().map(|(name, x)| (weights_of(name), x.clone()));
    let vjp = variant(case, &found.program, tables.chain(weights));
    let gradients = outcome("vjp", &vjp, &plain_options())?.gradients;
    let sides = [dot(&w, &tangents), dot(&gradients, v)];
    ensure(are_close(sides, TOLERANCE), || format!("jvp and vjp give {sides:?}"))?;
    Ok(sides[0][0] != 0.0)
}

/// It must be symmetric, unless the directions lead to different sides of a kink. Differences of
/// gradients must confirm it, unless the misfit or a comparison jumps that way. Gives whether central
/// ones do, which are closer.
fn hessian_agrees(case: &Case, [u, v]: [&Vector; 2]) -> Result<bool, Stop> {
    let times = |x: &Vector| {
        Ok::<_, Stop>(outcome("hvp", &along(case, x, Purpose::Hessian)?, &plain_options())?)
    };
    let [times_u, times_v] = [times(u)?, times(v)?];
    let sides = [dot(u, &times_v.gradients), dot(v, &times_u.gradients)];
    let moved = |step: f64| {
        let mut moved = variant(case, &case.program.as_classes(), []);
        for (name, direction) in v {
            let elements = moved.inputs.get_mut(name).expect("it is an input").elements.iter_mut();
            elements.zip(&direction.elements).for_each(|(x, change)| *x += step * change);
        }
        moved
    };
    let at = |step| outcome("moved", &moved(step), &plain_options());
    let slope = |step| Ok::<_, Stop>(dot(u, &at(step)?.gradients));
    let ([above, size], [below, _]) = (slope(1e-7)?, slope(-1e-7)?);
    let sides = sides.map(|[value, terms]| [value, terms + size]);
    if !are_close(sides, SYMMETRY) {
        // Only where the two sides differ is the product not odd.
        let opposite = [
            dot(&negated(u), &times(&negated(v))?.gradients),
            dot(&negated(v), &times(&negated(u))?.gradients),
        ];
        let is_odd = (0..2).all(|i| are_close([sides[i], opposite[i]], SYMMETRY));
        // This comes first, since the runs below may be refused.
        ensure(times_v.kinks > 0 && !is_odd, || {
            format!("the Hessian is not symmetric: {sides:?}")
        })?;
    }
    let is_smooth = are_close([sides[0], [(above - below) / 2e-7, 0.0]], 1e-7);
    if is_smooth && times_v.kinks == 0 {
        return Ok(true);
    }
    // Differences are taken on the product's own side of any kink.
    for step in [1e-7, 1e-9, 1e-11] {
        let curvature = (slope(2.0 * step)?[0] - slope(step)?[0]) / step;
        if are_close([sides[0], [curvature, 0.0]], ONE_SIDED) {
            return Ok(is_smooth);
        }
    }
    let [here, beside] = [0.0, 1e-11].map(|step| {
        let (mut case, mut rng) = (moved(step), Rng::with_seed(0));
        for RankProgram { tables, main } in &mut case.program.ranks {
            add_up_decisions(main, tables, &mut rng);
        }
        outcome("decisions", &case, &forward_options())
    });
    let jumps = (at(1e-11)?.misfit - at(0.0)?.misfit).abs() > 1e-7 * size;
    ensure(jumps || here?.misfit != beside?.misfit, || {
        format!("differences refute the product {sides:?}")
    })?;
    Ok(false)
}

/// Makes the misfit a checksum of the comparisons and roundings, which have no derivative.
fn add_up_decisions(block: &mut Block, tables: &mut Tables, rng: &mut Rng) {
    use {Binary::*, Unary::*};
    for mut inst in std::mem::take(&mut block.insts) {
        if !matches!(inst.op, Op::Custom { .. }) {
            inst.op.blocks_mut().for_each(|nested| add_up_decisions(nested, tables, rng));
        }
        let (site, out) = (inst.site, inst.outs.first().copied());
        let decides = match inst.op {
            Op::AddMisfit => continue,
            Op::Binary(f) => matches!(f, Less | LessEqual | Equal | NotEqual),
            Op::Unary(f) => matches!(f, Sign | Floor | Ceil | Trunc | Round),
            _ => false,
        };
        block.insts.push(inst);
        let Some(out) = out.filter(|_| decides) else { continue };
        let ty = tables[out].clone();
        let mut emit = |op, args: &[_], dtype| {
            let out = tables.new_value(Type::new(dtype, &ty.shape));
            block.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site });
            out
        };
        let weights = (0..ty.elements().max(1)).map(|_| rng.f64()).collect();
        let weights = emit(Op::Const(weights), &[], DType::Float);
        let numbers = emit(Op::Unary(Cast), &[out], DType::Float);
        let terms = emit(Op::Binary(Mul), &[numbers, weights], DType::Float);
        let sizes = emit(Op::Unary(Abs), &[terms], DType::Float);
        let most = emit(Op::Const([1e9].into()), &[], DType::Float);
        let are_small = emit(Op::Binary(Less), &[sizes, most], DType::Bool);
        let args = vec![emit(Op::Select, &[are_small, terms, weights], DType::Float)];
        block.insts.push(Inst { op: Op::AddMisfit, args, outs: Vec::new(), site });
    }
}

fn stop_at_poles(block: &mut Block, tables: &mut Tables) {
    use {Binary::*, Unary::*};
    for mut inst in std::mem::take(&mut block.insts) {
        if !matches!(inst.op, Op::Custom { .. }) {
            inst.op.blocks_mut().for_each(|nested| stop_at_poles(nested, tables));
        }
        let x = match inst.op {
            Op::Binary(Div | Atan2) => Some(inst.args[1]),
            Op::Binary(Pow) | Op::Unary(Sqrt | Cbrt | Log) => Some(inst.args[0]),
            _ => None,
        };
        if let Some(x) = x {
            let zero = tables.new_value(Type::scalar(tables[x].dtype));
            let differs = tables.new_value(Type::new(DType::Bool, &tables[x].shape));
            let check = [
                (Op::Const([0.0].into()), vec![], vec![zero]),
                (Op::Binary(NotEqual), vec![x, zero], vec![differs]),
                (Op::Check { message: POLE.into() }, vec![differs], vec![]),
            ];
            block.insts.extend(check.map(|(op, args, outs)| Inst {
                op,
                args,
                outs,
                site: inst.site,
            }));
        }
        block.insts.push(inst);
    }
}

fn along(case: &Case, direction: &Vector, purpose: Purpose) -> Result<Case, Stop> {
    let program = tangent(&case.program.as_classes(), &case.program.default_wrt, &purpose)?;
    Ok(variant(case, &program, direction.iter().map(|(name, x)| (direction_of(name), x.clone()))))
}

fn variant(
    case: &Case,
    new: &ClassedProgram,
    more: impl IntoIterator<Item = (Arc<str>, Tensor)>,
) -> Case {
    let ranks = (0..new.ranks.len()).map(|rank| new.rank(rank)).collect();
    let program = Program { ranks, inputs: new.inputs.clone(), ..case.program.clone() };
    Case { program, inputs: case.inputs.clone().into_iter().chain(more).collect() }
}

fn outcome(what: &str, case: &Case, options: &Options) -> Checked<Outcome> {
    crate::check::run_to_the_end(what, case, options, &calm())
}

fn drop_rules(block: &mut Block) {
    for mut inst in std::mem::take(&mut block.insts) {
        inst.op.blocks_mut().for_each(drop_rules);
        let Inst { op: Op::Custom { forward, .. }, args, outs, site } = inst else {
            block.insts.push(inst);
            continue;
        };
        let copy = |(from, to)| Inst { op: Op::Reshape, args: vec![from], outs: vec![to], site };
        block.insts.extend(args.into_iter().zip(forward.params).map(copy));
        block.insts.extend(forward.insts);
        block.insts.extend(forward.results.into_iter().zip(outs).map(copy));
    }
}

fn let_gradients_flow(block: &mut Block) {
    for inst in &mut block.insts {
        if inst.op == Op::StopGradient {
            inst.op = Op::Reshape;
        }
        inst.op.blocks_mut().for_each(let_gradients_flow);
    }
}

fn random_like(vector: &Vector, rng: &mut Rng) -> Vector {
    let mut vector = vector.clone();
    vector.values_mut().flat_map(|x| &mut x.elements).for_each(|x| *x = rng.f64() - 0.5);
    vector
}

fn negated(vector: &Vector) -> Vector {
    let mut vector = vector.clone();
    vector.values_mut().flat_map(|x| &mut x.elements).for_each(|x| *x = -*x);
    vector
}

/// An inner product that leaves out the gaps, and the sum of its terms' magnitudes.
fn dot(a: &Vector, b: &Vector) -> [f64; 2] {
    let pairs = a.iter().flat_map(|(name, a)| a.elements.iter().zip(&b[name].elements));
    let terms = pairs.map(|(a, b)| a * b).filter(|term| !term.is_nan());
    terms.fold([0.0; 2], |[sum, size], term| [sum + term, size + term.abs()])
}

fn are_close([[a, a_terms], [b, b_terms]]: [[f64; 2]; 2], tolerance: f64) -> bool {
    (a - b).abs() <= tolerance * (a_terms + b_terms)
}
