//! Searches for the order of a [`Run`]'s operations, and for the coefficients that stay in registers.

use super::registers::{Allocation, Plan, REGISTERS};
use super::run::{Kind, Run, Value};
use crate::schedule::anneal::Random;

/// The registers that one operation may need at once.
pub const LEAST_OPEN: usize = 4;
/// The moves for each operation, and the most operations that they may lay out in all.
const MOVES: usize = 6;
const EFFORT: usize = 100_000;

pub fn cost(run: &Run, plan: &Plan) -> f64 {
    Allocation::new(run, plan, false).cost
}

/// The best of a few plain orders. Without `pinned` values, it chooses those too.
pub fn first_plan(run: &Run, pinned: Option<Vec<usize>>) -> (f64, Plan) {
    let orders =
        [[1, 0], [0, 1]].map(|axes| in_order(run, |id| axes.map(|axis| run.origins[id][axis])));
    let plans = orders.into_iter().flat_map(|order| {
        [1, 2].map(|worth_loading| Plan {
            order: order.clone(),
            pinned: pinned.clone().unwrap_or_default(),
            worth_loading,
        })
    });
    least(
        plans.map(
            |plan| if pinned.is_some() { (cost(run, &plan), plan) } else { with_pins(run, plan) },
        ),
    )
}

pub fn least<T>(each: impl Iterator<Item = (f64, T)>) -> (f64, T) {
    each.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a choice")
}

/// As the keys say, but with each operation's operands before it.
fn in_order(run: &Run, key: impl Fn(usize) -> [usize; 2]) -> Vec<usize> {
    let mut open = Vec::from_iter((0..run.values.len()).filter(|&id| run.is_made(id)));
    open.sort_by_key(|&id| std::cmp::Reverse((key(id), id)));
    let (mut order, mut is_done) = (Vec::new(), vec![false; run.values.len()]);
    while let Some(&id) = open.last() {
        match run.args(id).iter().find(|&&arg| run.is_made(arg) && !is_done[arg]) {
            Some(&arg) => open.push(arg),
            None => order.extend(open.pop().filter(|_| !std::mem::replace(&mut is_done[id], true))),
        }
    }
    order
}

/// Pins more and more coefficients, those first that no instruction could take from memory.
fn with_pins(run: &Run, plan: Plan) -> (f64, Plan) {
    let mut gains = vec![0; run.values.len()];
    for &id in &plan.order {
        let Value::Made(kind, args) = &run.values[id] else { continue };
        let is_ordered = matches!(kind, Kind::Two(.., None));
        let in_memory =
            args.iter().filter(|&&arg| matches!(run.values[arg], Value::Memory(_))).count();
        for (at, &arg) in args.iter().enumerate().filter(|x| run.fixed(*x.1).is_some()) {
            gains[arg] += if is_ordered && at == 0 {
                5
            } else if in_memory > 1 {
                3
            } else {
                2
            };
        }
    }
    let mut ranked = Vec::from_iter((0..gains.len()).filter(|&id| gains[id] > 0));
    ranked.sort_by_key(|&id| std::cmp::Reverse(gains[id]));
    ranked.truncate(REGISTERS - LEAST_OPEN - run.carried.len());
    let plans =
        (0..=ranked.len()).map(|count| Plan { pinned: ranked[..count].to_vec(), ..plan.clone() });
    least(plans.map(|plan| (cost(run, &plan), plan)))
}

/// Moves operations up with their operands, or down with their users, for as long as that is no worse.
pub fn improved(run: &Run, mut best: (f64, Plan)) -> Plan {
    let (mut random, count) = (Random(1), best.1.order.len());
    let fixed = Vec::from_iter((0..run.values.len()).filter(|&id| run.fixed(id).is_some()));
    for _ in 0..(MOVES * count).min(EFFORT / count.max(1)) {
        let mut plan = best.1.clone();
        if let Some(id) = random.pick(&fixed).filter(|_| random.unit() < 0.15) {
            let is_full = plan.pinned.len() + run.carried.len() + LEAST_OPEN == REGISTERS;
            let other = random.pick(&plan.pinned).filter(|_| is_full || random.unit() < 0.5);
            plan.pinned.retain(|&pinned| pinned != id && Some(pinned) != other);
            let has_room = plan.pinned.len() + run.carried.len() + LEAST_OPEN < REGISTERS;
            plan.pinned.extend((has_room && !best.1.pinned.contains(&id)).then_some(id));
        } else {
            let from = (random.unit() * count as f64) as usize;
            let to = (from as f64 + (random.unit() - 0.5) * random.unit() * 80.0) as usize;
            shift(run, &mut plan.order, from, to.min(count - 1));
        }
        let trial = cost(run, &plan);
        if trial <= best.0 {
            best = (trial, plan);
        }
    }
    best.1
}

fn shift(run: &Run, order: &mut [usize], from: usize, to: usize) {
    let mut moves = vec![false; run.values.len()];
    moves[order[from]] = true;
    let part = &mut order[from.min(to)..=from.max(to)];
    if to < from {
        for &id in part.iter().rev() {
            run.args(id).iter().for_each(|&arg| moves[arg] |= moves[id]);
        }
    } else {
        part.iter().for_each(|&id| moves[id] |= run.args(id).iter().any(|&arg| moves[arg]));
    }
    part.sort_by_key(|&id| moves[id] == (to > from));
}
