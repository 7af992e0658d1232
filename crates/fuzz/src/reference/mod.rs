//! An independent answer: all ranks take turns on one thread, and write one scalar tape.
//!
//! There are no transposed messages here, since a number keeps its place on the tape as it
//! travels. Only the elementary functions and exact sums, which have oracles of their own, are
//! shared with the engine. Open choices follow what the engine's run recorded, and the reference
//! deadlocks if that was not a legal choice.

mod arrays;
mod rank;
mod tape;

use crate::Case;
use ebbtide_ir::{Context, ExactSum, Group};
use ebbtide_runtime::Tensor;
use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::task::Waker;
use tape::{Derivative, Number, Tape};

pub type Named<T> = BTreeMap<Arc<str>, T>;
pub type Gradients = Named<Vec<Derivative>>;

pub struct Answer {
    pub misfit: f64,
    pub gradients: Gradients,
    /// Whether a convention has decided some slope.
    pub has_kinks: bool,
    /// Each output's rows, one after another.
    pub outputs: Named<Vec<f64>>,
}

/// All that the ranks share.
#[derive(Default)]
struct World {
    tape: Tape,
    inputs: Named<Vec<Number>>,
    misfit: Vec<Number>,
    /// By step, an output's elements with the rank that wrote each.
    outputs: Named<BTreeMap<u64, Vec<(usize, f64)>>>,
    /// The messages that no receive has taken, in the order of sending.
    messages: Vec<Message>,
    /// Each member's terms. The number tells apart the sums of one group in one context.
    sums: HashMap<(Context, Group, usize), Vec<Vec<Number>>>,
    /// Counts instructions, to tell when no rank can move.
    moves: u64,
}

struct Message {
    context: Context,
    source: i64,
    destination: i64,
    tag: i64,
    payload: Vec<Number>,
}

impl World {
    fn sum(&mut self, terms: &[Number]) -> Number {
        let mut sum = ExactSum::default();
        terms.iter().for_each(|term| sum.add(term.value));
        self.tape.push(sum.round(), terms.iter().map(|&term| (term, 1.0)))
    }
}

/// Gives `None` if the ranks deadlock or leave a message behind.
pub fn answer(case: &Case, choices: &Named<Tensor>) -> Option<Answer> {
    let mut world = World::default();
    for (name, tensor) in &case.inputs {
        let varies = case.program.default_wrt.contains(name);
        let number = |&x: &f64| if varies { world.tape.variable(x) } else { x.into() };
        let numbers = tensor.elements.iter().map(number).collect();
        world.inputs.insert(name.clone(), numbers);
    }
    let shared = RefCell::new(world);
    let run = |rank| Box::pin(rank::run(&case.program, rank, choices, &shared));
    let mut ranks: Vec<_> = (0..case.program.ranks.len()).map(run).collect();
    while !ranks.is_empty() {
        let (before, waker) = (shared.borrow().moves, Waker::noop());
        let context = &mut std::task::Context::from_waker(waker);
        ranks.retain_mut(|rank| rank.as_mut().poll(context).is_pending());
        if shared.borrow().moves == before {
            return None;
        }
    }

    let mut world = shared.take();
    let terms = std::mem::take(&mut world.misfit);
    let misfit = world.sum(&terms);
    let (derivative, has_kinks) = world.tape.gradient(misfit);
    let gradient = |name: &Arc<str>| {
        (name.clone(), world.inputs[name].iter().map(|&x| derivative(x)).collect())
    };
    let output = |(name, rows): (_, BTreeMap<_, Vec<(usize, f64)>>)| {
        (name, rows.into_values().flatten().map(|(_, x)| x).collect())
    };
    world.messages.is_empty().then_some(Answer {
        misfit: misfit.value,
        gradients: case.program.default_wrt.iter().map(gradient).collect(),
        has_kinks,
        outputs: world.outputs.into_iter().map(output).collect(),
    })
}
