//! Finds the inputs that would make a singular matrix regular, as `leak` does in `L + leak * area`.
//!
//! Any such change makes the solution's level jump, and the slope depends on that jump, which the
//! adjoint cannot know. So that input's gradient is made NaN. An input is followed only if it meets
//! the matrix by arithmetic within each cell, since every rank can then work out what it does.

use super::dots;
use crate::trace::{self, emit};
use crate::{Comm, Traced, full, select, zeros};
use ebbtide_ir::elementwise::{ChainRule, Scaled, Writer};
use ebbtide_ir::{Binary, DType, Inst, Op, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// A change in a row's sum is rounding below this, relative to all changes in the image of noise.
const NIL: f64 = 1e-13;
/// The jump does not matter if the adjoint's terms for it cancel to this.
const CANCELLED: f64 = 1e-9;

/// An input that a matrix is made from, and one part of it that was read for that.
pub struct Suspect {
    name: Arc<str>,
    pub part: Traced,
    /// Whether each read of it is of one number.
    is_numbers: bool,
}

/// The inputs that are followed into an image of the matrix.
pub fn suspects(image: Traced) -> Vec<Suspect> {
    let mut found = Vec::<Suspect>::new();
    for inst in chain(image) {
        let Op::Read { input, .. } = &inst.op else { continue };
        let is_numbers = weight(&inst).is_some();
        match found.iter_mut().find(|other| other.name == *input) {
            Some(other) => other.is_numbers &= is_numbers,
            None => {
                found.push(Suspect { name: input.clone(), part: handle(inst.outs[0]), is_numbers })
            }
        }
    }
    found
}

/// What a matrix does to a level field, in the rows that read other unknowns.
pub struct Level {
    pub joined: Traced,
    pub image: Traced,
    pub image_of_noise: Traced,
    pub is_singular: Traced,
}

impl Level {
    /// A cotangent for each suspect: NaN if it leaks, and otherwise zero.
    pub fn cotangents(&self, comm: &Comm, adjoint: Traced, suspects: &[Suspect]) -> Vec<Traced> {
        let adjoint = select(self.joined, adjoint, 0.0);
        let ends = [self.image, self.image_of_noise].map(|end| (end, chain(end)));
        let leak = |suspect: &Suspect, rise: fn(&Inst) -> f64| {
            let [leak, usual] = ends.each_ref().map(|(end, chain)| {
                select(self.joined, tangent(chain, &suspect.name, rise, *end), 0.0)
            });
            select(leak.abs().gt(NIL * usual.abs().sum()), leak, 0.0)
        };
        let leaks = Vec::from_iter(suspects.iter().map(|suspect| leak(suspect, |_| 1.0)));
        // One number's terms cancel over the rows if it leaks evenly. Ranks may differ in their
        // suspects, so all share one sum, with weights that keep them from cancelling each other.
        let numbers = suspects.iter().filter(|suspect| suspect.is_numbers);
        let weighted = numbers.map(|suspect| leak(suspect, |read| weight(read).unwrap_or(1.0)));
        let terms = adjoint * weighted.fold(zeros(&adjoint.shape()), |a, b| a + b);
        let one = full(&adjoint.shape(), 1.0);
        let [sum, size] = dots(comm, [(one, terms), (one, terms.abs())]);
        let cancels = sum.abs().le(CANCELLED * size);
        let cotangent = |(suspect, leak): (&Suspect, Traced)| {
            let is_excused = cancels & Traced::from(suspect.is_numbers);
            let is_lost = self.is_singular & (adjoint * leak).abs().sum().gt(0) & !is_excused;
            // A division is what the error's message traces a NaN back to.
            zeros(&suspect.part.shape()) / select(is_lost, 0.0, 1.0)
        };
        suspects.iter().zip(leaks).map(cotangent).collect()
    }
}

/// If a read is of one known element of an input, a weight that all ranks give to that element.
fn weight(read: &Inst) -> Option<f64> {
    let Op::Read { input, selection } = &read.op else { return None };
    let record = |&arg| trace::with(|recorder| recorder.builder.known_number(arg));
    let records = read.args.iter().map(|arg| record(arg).map(|at| at as usize));
    let picks = selection.iter().map(|pick| (pick.count() == 1).then(|| pick.index(0)));
    let place: Vec<_> = records.chain(picks).collect::<Option<_>>()?;
    let name = format!("{input}{place:?}");
    Some(2.0 + name.bytes().fold(0.0, |x: f64, byte| (1e3 * x + f64::from(byte)).sin()))
}

fn handle(value: Value) -> Traced {
    trace::with(|recorder| recorder.handle(value))
}

fn value(x: Traced) -> Value {
    trace::with(|recorder| recorder.value(x))
}

/// The arithmetic within each cell that leads to `end`, in order, with the reads that begin it. An
/// input that also gets there in another way is left out, since the two ways may cancel. One
/// such way is through what a loop's state starts from.
fn chain(end: Traced) -> Vec<Inst> {
    trace::with(|recorder| {
        let builder = &recorder.builder;
        let (mut direct, mut hidden) = (FxHashSet::from_iter(end.value()), FxHashSet::default());
        let (mut chain, mut left_out, mut contexts) = (Vec::new(), Vec::new(), Vec::new());
        for inst in builder.open_blocks().into_iter().flatten().rev() {
            let [is_direct, is_hidden] =
                [&direct, &hidden].map(|set| inst.outs.iter().any(|out| set.contains(out)));
            // A body's second call must find what its first did, so it heeds none of that one's sends.
            let is_sent = matches!(inst.op, Op::Send(channel) if contexts.contains(&channel.context))
                && !recorder.first_takes.iter().any(|made| made.contains(&inst.outs[0].0));
            if !(is_direct || is_hidden || is_sent) {
                continue;
            }
            let is_followed = match &inst.op {
                Op::StopGradient => continue,
                Op::Unary(f) if f.definition().derivative.is_none() => continue,
                Op::Binary(f) if f.definition().derivative.is_none() => continue,
                Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::Reshape => true,
                Op::Read { input, .. } => {
                    left_out.extend(is_hidden.then(|| input.clone()));
                    true
                }
                Op::Wait(channel) => {
                    contexts.push(channel.context);
                    false
                }
                _ => false,
            };
            if is_followed && is_direct && builder.type_of(inst.outs[0]).dtype == DType::Float {
                direct.extend(&inst.args);
                chain.push(inst.clone());
            }
            if is_hidden || !is_followed {
                hidden.extend(inst.uses());
            }
            let mut used = Vec::from_iter(inst.uses());
            // An inner loop may start from the state of an outer one.
            while !used.is_empty() {
                used = used.iter().filter_map(|x| recorder.firsts.get(x).copied()).collect();
                hidden.extend(&used);
            }
        }
        chain
            .retain(|inst| !matches!(&inst.op, Op::Read { input, .. } if left_out.contains(input)));
        chain.reverse();
        chain
    })
}

/// How fast the chain's end changes if each part of an input rises by its `rise`.
fn tangent(chain: &[Inst], name: &str, rise: fn(&Inst) -> f64, end: Traced) -> Traced {
    let mut tangents = FxHashMap::<Value, Traced>::default();
    for inst @ Inst { op, args, outs, .. } in chain {
        let (y, of) = (outs[0], |at: usize| tangents.get(&args[at]).copied());
        let shape = handle(y).shape();
        let mut forward = Forward { y };
        let given = |at: usize| of(at).map(|x| Scaled::from(value(x.broadcast_to(&shape))));
        let plain = |term: Scaled| term.by * handle(term.value);
        let found = match op {
            Op::Read { input, .. } => (**input == *name).then(|| full(&shape, rise(inst))),
            Op::Reshape => of(0).map(|x| x.reshape(&shape)),
            Op::Select => of(1).or(of(2)).map(|_| {
                let [a, b] = [1, 2].map(|at| of(at).unwrap_or(0.0.into()));
                select(handle(args[0]), a, b)
            }),
            Op::Unary(f) if let Some(rule) = f.definition().derivative => {
                given(0).map(|g| plain(rule(&mut forward, [args[0], y], g)))
            }
            Op::Binary(f) if let Some(rule) = f.definition().derivative => {
                let term = |at| Some(plain(rule(&mut forward, [args[0], args[1]], given(at)?)[at]));
                (0..2).filter_map(term).reduce(|a, b| a + b)
            }
            _ => of(0),
        };
        tangents.extend(found.map(|x| (y, x.broadcast_to(&shape))));
    }
    end.value().and_then(|end| tangents.get(&end).copied()).unwrap_or(0.0.into())
}

/// Within a cell, an operation's rule takes a tangent forward just as it takes a cotangent back.
struct Forward {
    y: Value,
}

impl Writer for Forward {
    fn apply(&mut self, op: Op, args: &[Value]) -> Value {
        value(emit(op, &Vec::from_iter(args.iter().map(|&x| handle(x)))))
    }

    fn float(&mut self, x: f64) -> Value {
        value(x.into())
    }
}

impl ChainRule for Forward {
    fn literal(&self, value: Value) -> Option<f64> {
        trace::with(|recorder| recorder.builder.known_number(value))
    }

    fn times(&mut self, term: Scaled, factor: Value) -> Scaled {
        term.on(self.binary(Binary::Mul, term.value, factor))
    }

    fn times_number(&mut self, term: Scaled, number: f64) -> Scaled {
        Scaled { by: term.by * number, ..term }
    }

    fn output(&mut self) -> Value {
        self.y
    }

    fn output_is_free(&self) -> bool {
        true
    }

    fn whole_output(&self) -> Value {
        self.y
    }
}
