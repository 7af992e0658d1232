//! Sums of one number that every rank gives alike, such as `allreduce(k)`, which is `comm.size * k`.
//! The rules are shown that product in its place, as they are shown `counts`.

use super::Mark;
use super::counts::{View, fold};
use super::flow::solve;
use super::recipe::{Basis, Recipes, name_calls};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// One rank's part in a sum of single floats over all the ranks.
#[derive(Clone, Copy)]
struct Sum {
    given: Value,
    request: Value,
    total: Value,
    result: Value,
    /// Of what is given.
    recipe: u64,
    is_plain: bool,
}

/// By the name of its call.
type Sums = FxHashMap<u64, Sum>;

pub(super) fn put_in<'a>(job: &mut View<'a>, fewer: &mut View<'a>) {
    let mut common = None::<Sums>;
    let mut found = [Vec::new(), Vec::new()];
    for (view, found) in [&*fewer, &*job].into_iter().zip(&mut found) {
        let names = std::cell::LazyCell::new(|| name_calls(&view.ranks, &view.marks));
        for rank in 0..view.ranks.len() {
            let sums = sums(view, rank, || &names[rank]);
            let common = common.get_or_insert_with(|| sums.clone());
            common.retain(|name, sum| sums.get(name).is_some_and(|x| x.recipe == sum.recipe));
            if common.is_empty() {
                return;
            }
            found.push(sums);
        }
    }
    let mut common = common.unwrap_or_default();
    if may_cancel(&fewer.ranks[0].main, &common) {
        return;
    }
    // Any other is more likely a prior that was summed by mistake, whose line the rules name.
    common.retain(|_, sum| is_divisor(&fewer.ranks[0].main, sum.result));
    if common.is_empty() {
        return;
    }
    found.iter_mut().flatten().for_each(|sums| sums.retain(|name, _| common.contains_key(name)));
    for (view, found) in [fewer, job].into_iter().zip(found) {
        let count = view.ranks.len() as f64;
        for ((rank, marks), sums) in
            view.ranks.to_mut().iter_mut().zip(view.marks.to_mut()).zip(found)
        {
            let (mut made, mut numbers) = (FxHashMap::default(), FxHashMap::default());
            for Sum { given, request, total, result, is_plain, .. } in sums.into_values() {
                marks.remove(&result);
                numbers.insert(request, (count.to_bits(), true));
                made.insert(total, (Op::Binary(Binary::Mul), vec![given, request]));
                // No edit may take the product apart, since the job's own program lacks it.
                made.extend((!is_plain).then(|| (result, (Op::StopGradient, vec![total]))));
            }
            replace(&mut rank.main, &mut made);
            fold(&mut rank.main, &rank.tables, &mut numbers);
        }
    }
}

/// Those to which the rank gives what no message has a hand in.
fn sums<'a>(view: &View, rank: usize, names: impl Fn() -> &'a FxHashMap<Value, u64>) -> Sums {
    let (program @ RankProgram { tables, main }, marks) = (&view.ranks[rank], &view.marks[rank]);
    let (mut made_from, mut found) = (FxHashMap::default(), Vec::new());
    main.visit(&mut |Inst { op, args, outs, .. }| match op {
        Op::StartSum { keys: 0, .. } if tables[args[0]] == Type::scalar(DType::Float) => {
            made_from.insert(outs[0], args[0]);
        }
        Op::FinishSum { .. } if made_from.contains_key(&args[0]) => {
            made_from.insert(outs[0], args[0]);
        }
        Op::Reshape if let Some(Mark::Result { team: None, .. }) = marks.get(&outs[0]) => {
            let request = made_from.get(&args[0]);
            found.extend(request.map(|&request| [made_from[&request], request, args[0], outs[0]]));
        }
        _ => {}
    });
    if found.is_empty() {
        return Sums::default();
    }
    let recipes = Recipes { tables, calls: names(), teamed: &FxHashSet::default() };
    let recipes = solve(&recipes, program, marks, super::turns([program].into_iter()));
    let sum = |[given, request, total, result]: [Value; 4]| {
        let recipe = recipes[given].filter(|x| x.basis < Basis::Collectives)?;
        let (recipe, is_plain) = (recipe.hash, recipe.basis == Basis::Constants);
        Some((names()[&result], Sum { given, request, total, result, recipe, is_plain }))
    };
    found.into_iter().filter_map(sum).collect()
}

/// Whether one is divided by another, as in a weighted mean, which is then that of one rank.
fn may_cancel(main: &Block, sums: &Sums) -> bool {
    let (mut reached, mut found) = (FxHashSet::from_iter(sums.values().map(|x| x.result)), false);
    main.visit(&mut |inst| {
        let fed = inst.args.iter().filter(|x| reached.contains(x)).count();
        found |= fed == 2 && matches!(inst.op, Op::Binary(Binary::Mul | Binary::Div));
        reached.extend(inst.outs.iter().filter(|_| fed > 0));
    });
    found
}

fn is_divisor(main: &Block, result: Value) -> bool {
    let (mut reached, mut found) = (FxHashSet::from_iter([result]), false);
    main.visit(&mut |Inst { op, args, outs, .. }| {
        found |= *op == Op::Binary(Binary::Div) && reached.contains(&args[1]);
        if args.iter().any(|x| reached.contains(x)) {
            reached.extend(outs);
        }
    });
    found
}

fn replace(block: &mut Block, made: &mut FxHashMap<Value, (Op, Vec<Value>)>) {
    for inst in &mut block.insts {
        inst.op.blocks_mut().for_each(|nested| replace(nested, made));
        if let Some(new) = inst.outs.first().and_then(|out| made.remove(out)) {
            (inst.op, inst.args) = new;
        }
    }
}
