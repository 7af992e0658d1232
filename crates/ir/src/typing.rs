//! The typing rule of every operation. The builder infers types with it, and the verifier checks
//! them with it.
//!
//! Arithmetic takes any element types and widens them, so no `Cast` is needed to mix them.

use crate::DType::{Bool, Float, Int};
use crate::elementwise::Gives;
use crate::problem::require;
use crate::*;
use smallvec::{SmallVec, smallvec};
use std::sync::Arc;

pub type Types = SmallVec<[Type; 1]>;

/// The types of an instruction's outputs.
///
/// Some operations are told their first output's type, in `stated`: `Const`, `Cast`, `Broadcast`,
/// `Reshape`, `Window`, `Read`, `Wait`, `FinishSum`, `ReceiveAdjoint`, `EmptyStack`, `Row`, `Total`
/// and `Spread`. The others ignore it.
pub fn output_types(
    op: &Op,
    args: &[Value],
    stated: Option<&Type>,
    tables: &Tables,
) -> Result<Types, Problem> {
    let args: SmallVec<[&Type; 4]> = args.iter().map(|&arg| &tables[arg]).collect();
    let gives_field = |ty: &Type| crate::fields::gives_field(op, &args, stated, &ty.shape);
    let stated = || {
        let Some(ty) = stated else { return malformed(op, "an output type") };
        check_size(&ty.shape).map(|()| ty)
    };
    let int = || Type::scalar(Int);
    let is_ticket = |ty: &Type| *ty == Type::ticket() || *ty == int();
    let of = |values: &[Value]| values.iter().map(|&v| tables[v].clone()).collect::<Types>();
    let owned = |types: &[&Type]| types.iter().map(|&ty| ty.clone()).collect::<Types>();
    let elementwise = |gives, widest: DType, role| match gives {
        Gives::Stated => stated().map(|ty| ty.dtype),
        Gives::Float => Ok(Float),
        Gives::Widest => Ok(widest),
        Gives::Number | Gives::CheckedNumber => Ok(widest.join(Int)),
        Gives::Comparison => Ok(Bool),
        Gives::Logic => boolean(&Type::scalar(widest), role).map(|()| Bool),
    };

    #[allow(unreachable_patterns, reason = "the last arm names whole families")]
    let ty = match (op, &args[..]) {
        (Op::Const(numbers), []) => constant(numbers, stated()?)?,
        (Op::Step, []) => int(),
        (Op::Unary(f), [x]) => {
            x.with_dtype(elementwise(f.definition().gives, x.dtype, "the argument of `not`")?)
        }
        (Op::Binary(f), [a, b]) => {
            let (gives, joint) = (f.definition().gives, a.dtype.join(b.dtype));
            let dtype = elementwise(gives, joint, "each side of `&` and `|`")?;
            Type::sharing(dtype, joint_shape(&args)?)
        }
        (Op::Select, [condition, a, b]) => {
            boolean(condition, "the condition of `where`")?;
            Type::sharing(a.dtype.join(b.dtype), joint_shape(&args)?)
        }
        (Op::Broadcast, [x]) => {
            broadcasts_to(x, stated()?)?;
            stated()?.with_dtype(x.dtype)
        }
        (Op::Reshape, [x]) => {
            let to = stated()?;
            let (old, new) = (ShapeText(&x.shape), ShapeText(&to.shape));
            require!(x.elements() == to.elements(), Shape, "cannot reshape {old} into {new}");
            to.with_dtype(x.dtype)
        }
        (Op::Transpose { order }, [x]) => {
            let axes = x.shape.len();
            let complete = order.len() == axes && (0..axes).all(|axis| order.contains(&axis));
            require!(complete, Bounds, "{} is not an order of {axes} axes", ShapeText(order));
            Type::sharing(x.dtype, order.iter().map(|&axis| x.shape[axis]).collect())
        }
        (Op::Window { offset }, [x]) => {
            one_for_each_axis(offset.len(), &x.shape)?;
            one_for_each_axis(stated()?.shape.len(), &x.shape)?;
            let near = offset.iter().all(|shift| shift.unsigned_abs() <= MAX_ELEMENTS);
            require!(near, Limit, "a shift may be at most {MAX_ELEMENTS} cells");
            stated()?.with_dtype(x.dtype)
        }
        (Op::Slice(region), [x]) => Type::sharing(x.dtype, region_shape(region, &x.shape)?),
        (Op::Update { region, add }, [base, part]) => {
            let shape = region_shape(region, &base.shape)?;
            stores(base, part, if part.shape.is_empty() { &[] } else { &shape }, *add)?
        }
        (Op::Gather { axis }, [x, indices]) => taken(x, indices, *axis)?,
        (Op::Scatter { axis, add }, [base, indices, part]) => {
            stores(base, part, &taken(base, indices, *axis)?.shape, *add)?
        }
        (Op::Reduce { kind, axis }, [x]) => reduced(x, *kind, *axis)?,
        (Op::Cumsum { axis, .. }, [x]) => {
            has_axis(x, *axis)?;
            x.with_dtype(x.dtype.join(Int))
        }
        (Op::Cumsum { axis, .. }, [x, weights]) => {
            has_axis(x, *axis)?;
            broadcasts_to(weights, x)?;
            x.with_dtype(Float)
        }
        (Op::MulAdd { .. }, [_, _, _]) => Type::sharing(Float, joint_shape(&args)?),
        (Op::Tridiagonal { axis, .. }, [lower, diagonal, upper, rhs]) => {
            has_axis(rhs, *axis)?;
            [lower, diagonal, upper].iter().try_for_each(|band| broadcasts_to(band, rhs))?;
            rhs.with_dtype(Float)
        }
        (Op::StopGradient, [x]) => (*x).clone(),
        (Op::Total, [x]) => {
            let totals = stated()?.elements();
            let even = x.elements().is_multiple_of(totals);
            require!(even, Shape, "{x} does not divide into {totals} sums of equal length");
            stated()?.with_dtype(Float)
        }
        (Op::Sample { cells }, [x, traced @ ..]) => sampled(x, cells, traced)?,
        (Op::Spread { cells }, [x, traced @ ..]) => {
            let field = stated()?.with_dtype(Float);
            stores(&field, x, &sampled(&field, cells, traced)?.shape, true)?
        }
        (Op::EmptyStack, []) => stated()?.clone(),
        (Op::Push, [stack, index, _]) => {
            integers(&[*index], &["a turn"]).map(|()| (*stack).clone())?
        }
        (Op::Row, [_, index]) => integers(&[*index], &["a turn"]).and_then(|()| stated())?.clone(),

        (Op::Read { selection, .. }, record @ ([] | [_])) => {
            integers(record, &["a record number"])?;
            Type::sharing(stated()?.dtype, selection.iter().map(Pick::count).collect())
        }
        (Op::AddGradient { selection, .. }, [x, record @ ..]) if record.len() <= 1 => {
            integers(record, &["a record number"])?;
            return fills(x, selection).map(|()| smallvec![]);
        }
        (Op::AddMisfit, [_]) => return Ok(smallvec![]),
        (Op::Record { shape, selection, .. }, [x]) => {
            check_size(shape)?;
            check_selection(selection, shape)?;
            return fills(x, selection).map(|()| smallvec![]);
        }
        (Op::AssumeEqual(region), [x, y]) if x == y => {
            return region_shape(region, &x.shape).map(|_| smallvec![]);
        }
        (Op::CountKinks, [_] | [_, _] | [_, _, _, _, _]) => return Ok(smallvec![]),
        (Op::FixedPoint { .. }, [signal]) if **signal == Type::scalar(Float) => {
            return Ok(smallvec![]);
        }
        (Op::Check { .. }, [condition]) => {
            return boolean(condition, "the condition of a check").map(|()| smallvec![]);
        }

        (Op::Send(_), [_, envelope @ ..]) if envelope.len() == 3 => {
            integers(envelope, &["a destination", "a tag", "a count"])?;
            Type::ticket()
        }
        (Op::Post { payload, .. }, [_, _]) => {
            check_size(&payload.shape)?;
            integers(&args, &["a source", "a tag"])?;
            int()
        }
        (Op::Wait(_), [_]) => {
            integers(&args, &["a request"])?;
            return Ok(smallvec![stated()?.clone(), int(), int(), int(), Type::ticket()]);
        }
        (Op::Choose { .. }, requests) => {
            requests.iter().try_for_each(|request| integers(&[request], &["a request"]))?;
            int()
        }
        (Op::Probe { .. }, [_, _]) => {
            integers(&args, &["a source", "a tag"])?;
            return Ok(smallvec![Type::scalar(Bool), int(), int(), int()]);
        }
        (Op::StartSum { totals, keys, .. }, [x]) => {
            let even = *totals <= MAX_ELEMENTS && x.elements().is_multiple_of(*totals);
            require!(even, Shape, "{x} does not divide into {totals} sums of equal length");
            let fits = *keys == 0 || (x.elements() == *totals && x.shape.first() == Some(keys));
            require!(fits, Shape, "{x} is not {totals} elements in {keys} rows of keys");
            int()
        }
        (Op::FinishSum { .. }, [_]) => {
            integers(&args, &["a request"])?;
            stated()?.clone()
        }
        (Op::SendAdjoint, [_, ticket]) if is_ticket(ticket) => return Ok(smallvec![]),
        (Op::ReceiveAdjoint, [ticket]) if is_ticket(ticket) => stated()?.clone(),
        (Op::ReverseSums { .. }, []) => return Ok(smallvec![]),

        (Op::When { then, otherwise }, [condition]) => {
            decision(condition, "the condition of a branch")?;
            let plain = then.params.is_empty() && otherwise.params.is_empty();
            require!(plain, Malformed, "a branch has no parameters");
            let results = of(&then.results);
            same_types(&results, &of(&otherwise.results), "both branches must give the same")?;
            return Ok(results);
        }
        (Op::Repeat { most, body, .. }, [go_on, state @ ..]) => {
            decision(go_on, "the condition of a loop")?;
            let params = of(&body.params);
            require!(params.first() == Some(&int()), Malformed, "a loop's body takes an index");
            return looped(*most, owned(state), &params[1..], &of(&body.results));
        }
        (Op::TimeLoop { steps, stride, body }, state) => {
            let fits = (1..=crate::MAX_STRIDE).contains(stride);
            require!(fits, Limit, "a time loop's stride is 1 to {}", crate::MAX_STRIDE);
            return looped(*steps, owned(state), &of(&body.params), &of(&body.results));
        }
        (Op::Custom { forward, reverse, .. }, x) => {
            let (x, y) = (owned(x), of(&forward.results));
            same_types(&x, &of(&forward.params), "a custom function must take its arguments'")?;
            let given = [&x[..], &y, &y].concat();
            same_types(&given, &of(&reverse.params), "a custom rule must take x, y and dy's")?;
            same_types(&x, &of(&reverse.results), "a custom rule must give its arguments'")?;
            return Ok(y);
        }
        (Op::Fused(fused), x) => {
            same_types(&owned(x), &of(&fused.body.params), "a kernel must take its arguments'")?;
            return Ok(of(&fused.body.results));
        }
        // Spelt out, so that a new operation needs a rule above.
        (Op::Const(_) | Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast, _)
        | (Op::Reshape | Op::Transpose { .. } | Op::Window { .. } | Op::Slice(_), _)
        | (Op::Update { .. } | Op::Gather { .. } | Op::Scatter { .. } | Op::Reduce { .. }, _)
        | (Op::Cumsum { .. } | Op::Tridiagonal { .. } | Op::StopGradient | Op::MulAdd { .. }, _)
        | (stack_ops!() | frame_ops!() | impure_ops!(), _) => {
            return malformed(op, "other arguments");
        }
    };
    check_size(&ty.shape)?;
    Ok(smallvec![Type { is_field: gives_field(&ty)?, ..ty }])
}

/// Checks that an instruction's outputs have the types that its operation gives.
pub(crate) fn check_outputs(
    op: &Op,
    args: &[Value],
    outs: &[&Type],
    tables: &Tables,
) -> Result<(), Problem> {
    let types = output_types(op, args, outs.first().copied(), tables)?;
    let agree = types.iter().eq(outs.iter().copied());
    require!(agree, Malformed, "`{}` gives ({}), not ({})", op.name(), list(&types), list(outs));
    Ok(())
}

/// Checks that a selection, after a record number if there is one, lies inside an input.
pub(crate) fn check_access(
    name: &str,
    input: &Type,
    selection: &[Pick],
    by_record: bool,
) -> Result<(), Problem> {
    check_size(&input.shape)?;
    require!(!by_record || !input.shape.is_empty(), Shape, "input `{name}` has no records");
    check_selection(selection, &input.shape[usize::from(by_record)..])
        .map_err(|problem| Problem::Bounds(format!("in input `{name}`, {problem}")))
}

pub(crate) fn check_size(shape: &[usize]) -> Result<(), Problem> {
    require!(shape.len() <= MAX_AXES, Limit, "an array may have at most {MAX_AXES} axes");
    let elements = shape.iter().fold(1usize, |n, &extent| n.saturating_mul(extent.max(1)));
    let shape = ShapeText(shape);
    require!(elements <= MAX_ELEMENTS, Limit, "shape {shape} has over {MAX_ELEMENTS} elements");
    Ok(())
}

/// The shape that NumPy's broadcasting gives these arrays.
fn joint_shape(types: &[&Type]) -> Result<Arc<[usize]>, Problem> {
    if let Some(widest) = types.iter().find(|to| types.iter().all(|ty| fits(&ty.shape, &to.shape)))
    {
        return Ok(widest.shape.clone());
    }
    let mut shape = vec![1; types.iter().map(|ty| ty.shape.len()).max().unwrap_or(0)];
    for ty in types {
        let pairs = shape.iter_mut().rev().zip(ty.shape.iter().rev());
        pairs.filter(|(joint, _)| **joint == 1).for_each(|(joint, extent)| *joint = *extent);
    }
    require!(
        types.iter().all(|ty| fits(&ty.shape, &shape)),
        Shape,
        "shapes {} cannot be broadcast together",
        list(types.iter().map(|ty| ShapeText(&ty.shape)))
    );
    Ok(shape.into())
}

fn fits(from: &[usize], to: &[usize]) -> bool {
    from.len() <= to.len() && from.iter().rev().zip(to.iter().rev()).all(|(a, b)| a == b || *a == 1)
}

fn broadcasts_to(x: &Type, to: &Type) -> Result<(), Problem> {
    let (old, new) = (ShapeText(&x.shape), ShapeText(&to.shape));
    require!(fits(&x.shape, &to.shape), Shape, "shape {old} cannot be broadcast to {new}");
    Ok(())
}

fn constant(numbers: &[f64], ty: &Type) -> Result<Type, Problem> {
    let count = numbers.len();
    require!(count == 1 || count == ty.elements(), Shape, "{count} numbers do not fill {ty}");
    match numbers.iter().find(|&&x| !ty.dtype.holds(x)) {
        Some(x) => Err(Problem::DType(format!("{x:?} does not fit type {}", ty.dtype))),
        None => Ok(ty.clone()),
    }
}

fn reduced(x: &Type, kind: Reduction, axis: usize) -> Result<Type, Problem> {
    has_axis(x, axis)?;
    let extreme = matches!(kind, Reduction::Min | Reduction::Max);
    let defined = !extreme || x.dtype != Int || x.shape[axis] > 0;
    require!(defined, Shape, "an empty axis of {x} has no least or greatest element");
    let shape = [&x.shape[..axis], &[1], &x.shape[axis + 1..]].concat();
    Ok(Type::new(if extreme { x.dtype } else { x.dtype.join(Int) }, &shape))
}

fn taken(x: &Type, indices: &Type, axis: usize) -> Result<Type, Problem> {
    has_axis(x, axis)?;
    require!(indices.dtype == Int, DType, "indices must be integers, not {}", indices.dtype);
    Ok(Type::new(x.dtype, &[&x.shape[..axis], &indices.shape, &x.shape[axis + 1..]].concat()))
}

fn sampled(x: &Type, cells: &[usize], traced: &[&Type]) -> Result<Type, Problem> {
    let [layers @ .., rows, columns] = &*x.shape else {
        return Err(Problem::Shape(format!("{x} has no rows and columns")));
    };
    cells.iter().try_for_each(|&cell| check_index(cell as i128, layers.len(), rows * columns))?;
    let count = match traced {
        [] => cells.len(),
        [list] if cells.is_empty() && list.dtype == Int && list.shape.len() == 1 => list.elements(),
        _ => return Err(Problem::Shape("the cells must be one list of integers".into())),
    };
    Ok(Type::new(x.dtype, &[layers, &[count]].concat()))
}

/// The type of `base` once `part` is written to a place of the given shape.
fn stores(base: &Type, part: &Type, place: &[usize], add: bool) -> Result<Type, Problem> {
    let (given, wanted) = (ShapeText(&part.shape), ShapeText(place));
    require!(*part.shape == *place, Shape, "cannot put shape {given} in a place of shape {wanted}");
    let (from, to) = (if add { part.dtype.join(Int) } else { part.dtype }, base.dtype);
    require!(to.join(from) == to, DType, "an array of {to} cannot hold {from} elements");
    Ok(base.clone())
}

fn fills(x: &Type, selection: &[Pick]) -> Result<(), Problem> {
    let place: SmallVec<[usize; MAX_AXES]> = selection.iter().map(Pick::count).collect();
    stores(x, x, &place, false).map(drop)
}

fn looped(most: u64, state: Types, params: &[Type], results: &[Type]) -> Result<Types, Problem> {
    require!(most <= MAX_STEPS, Limit, "a loop may run at most {MAX_STEPS} times, not {most}");
    require!(!results.is_empty(), Malformed, "a loop's body must say whether to go on");
    decision(&results[0], "the condition of a loop")?;
    same_types(&state, params, "a loop's body must take its state's")?;
    same_types(&state, &results[1..], "a loop's state must keep its")?;
    Ok(state)
}

/// `rule` is a sentence that lacks only "shapes", "element types" or "number of arrays".
pub(crate) fn same_types(wanted: &[Type], given: &[Type], rule: &str) -> Result<(), Problem> {
    let (m, n) = (wanted.len(), given.len());
    require!(m == n, Shape, "{rule} number of arrays: expected {m}, found {n}");
    for (i, (a, b)) in wanted.iter().zip(given).enumerate() {
        let has_shape = a.shape == b.shape && a.is_field == b.is_field;
        require!(has_shape, Shape, "{rule} shapes: item {i} is {a}, then {b}");
        require!(a.dtype == b.dtype, DType, "{rule} element types: item {i} is {a}, then {b}");
    }
    Ok(())
}

fn region_shape(region: &[Span], shape: &[usize]) -> Result<Arc<[usize]>, Problem> {
    one_for_each_axis(region.len(), shape)?;
    region.iter().enumerate().try_for_each(|(axis, span)| check_span(span, axis, shape[axis]))?;
    Ok(region.iter().map(|span| span.len).collect())
}

pub(crate) fn check_selection(selection: &[Pick], shape: &[usize]) -> Result<(), Problem> {
    one_for_each_axis(selection.len(), shape)?;
    selection.iter().zip(shape).enumerate().try_for_each(|(axis, (pick, &extent))| match pick {
        Pick::Span(span) => check_span(span, axis, extent),
        Pick::List(list) => list.iter().try_for_each(|&i| check_index(i as i128, axis, extent)),
    })
}

fn check_span(span: &Span, axis: usize, extent: usize) -> Result<(), Problem> {
    let &Span { start, step, len } = span;
    require!(step != 0, Bounds, "a slice's step cannot be zero");
    let small = step.unsigned_abs().max(start).max(len) <= MAX_ELEMENTS;
    require!(small, Limit, "a slice's start, step and length may be at most {MAX_ELEMENTS}");
    if len > 0 {
        check_index(start as i128, axis, extent)?;
        check_index(start as i128 + step as i128 * (len as i128 - 1), axis, extent)?;
    }
    Ok(())
}

fn check_index(index: i128, axis: usize, extent: usize) -> Result<(), Problem> {
    let inside = (0..extent as i128).contains(&index);
    require!(inside, Bounds, "index {index} is out of bounds for axis {axis} with size {extent}");
    Ok(())
}

fn one_for_each_axis(count: usize, shape: &[usize]) -> Result<(), Problem> {
    let text = ShapeText(shape);
    require!(count == shape.len(), Shape, "{count} axes were given for an array of shape {text}");
    Ok(())
}

fn has_axis(x: &Type, axis: usize) -> Result<(), Problem> {
    let shape = ShapeText(&x.shape);
    require!(axis < x.shape.len(), Bounds, "an array of shape {shape} has no axis {axis}");
    Ok(())
}

fn boolean(x: &Type, role: &str) -> Result<(), Problem> {
    let dtype = x.dtype;
    require!(dtype == Bool, DType, "{role} must be boolean, not {dtype}; use a comparison");
    Ok(())
}

pub(crate) fn decision(x: &Type, role: &str) -> Result<(), Problem> {
    boolean(x, role)?;
    require!(x.shape.is_empty(), Shape, "{role} must be a single value, not {x}; use any or all");
    Ok(())
}

fn integers(args: &[&Type], roles: &[&str]) -> Result<(), Problem> {
    for (x, role) in args.iter().zip(roles) {
        require!(x.dtype == Int, DType, "{role} must be an integer, not {x}");
        require!(x.shape.is_empty(), Shape, "{role} must be a single integer, not {x}");
    }
    Ok(())
}

fn malformed<T>(op: &Op, needs: &str) -> Result<T, Problem> {
    Err(Problem::Malformed(format!("`{}` needs {needs}", op.name())))
}

pub(crate) fn list(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
