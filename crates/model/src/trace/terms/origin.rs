//! Fingerprints that tell when two ranks compute the very same value.
//!
//! A fingerprint is a hash of how a value is made from constants, parts of inputs and the results
//! of collectives. Values with one fingerprint are equal, whichever ranks hold them.

use super::Hints;
use ebbtide_ir::*;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

/// Where a value comes from. `None` stands for one that depends on a message to this rank alone.
pub(super) type Origin = Option<Fingerprint>;

#[derive(Clone, Copy, Debug)]
pub(super) struct Fingerprint {
    pub hash: u64,
    /// A hash that holds between rank counts too: it takes all collectives' results for the same.
    pub form: u64,
    pub basis: Basis,
    /// Whether it is made cell by cell from constants and whole inputs, so that ranks may hold it
    /// alike for different cells.
    pub is_uniform: bool,
    /// Whether it is empty, or all zeros.
    pub is_zero: bool,
}

/// The most telling thing that a value depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Basis {
    Constants,
    Inputs,
    Collectives,
}

pub(super) fn hash(source: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    source.hash(&mut hasher);
    hasher.finish()
}

pub(super) fn leaf(source: impl Hash, basis: Basis) -> Fingerprint {
    let hash = hash(source);
    Fingerprint { hash, form: hash, basis, is_uniform: true, is_zero: false }
}

impl Fingerprint {
    pub fn and(self, other: Self) -> Self {
        Self {
            hash: hash((self.hash, other.hash)),
            form: hash((self.form, other.form)),
            basis: self.basis.max(other.basis),
            is_uniform: self.is_uniform && other.is_uniform,
            is_zero: self.is_zero && other.is_zero,
        }
    }
}

fn join(a: Origin, b: Origin) -> Origin {
    Some(a?.and(b?))
}

/// The occasion of a branch. One that is zero never comes.
fn provided(occasion: Origin, condition: Origin) -> Origin {
    let never = [occasion, condition].into_iter().flatten().find(|origin| origin.is_zero);
    never.or(join(occasion, condition))
}

/// The origins of one rank's values.
pub(super) struct Origins<'a> {
    inputs: &'a BTreeMap<Arc<str>, Type>,
    tables: &'a Tables,
    hints: &'a Hints,
    turns: usize,
    time_loops: usize,
    values: Vec<Origin>,
    /// By value, whether its origin is final. Most are after a loop's first turns.
    settled: Vec<bool>,
    /// For each misfit term and record, in the program's order: the origin of all that decides
    /// when it happens and where it goes.
    occasions: Vec<Origin>,
}

impl<'a> Origins<'a> {
    /// A change in one part of a loop's state reaches any other within as many turns as there are
    /// parts. `turns` must be more than that, and the same for all ranks.
    pub fn new(program: &'a Program, rank: usize, hints: &'a Hints, turns: usize) -> Self {
        let (inputs, rank) = (&program.inputs, &program.ranks[rank]);
        let (tables, values) = (&rank.tables, vec![None; rank.tables.types.len()]);
        let (settled, occasions) = (vec![false; values.len()], Vec::new());
        let mut origins =
            Self { inputs, tables, hints, turns, time_loops: 0, values, settled, occasions };
        origins.block(&rank.main, &[], Some(leaf((), Basis::Constants)));
        origins
    }

    pub fn into_values_and_occasions(self) -> (Vec<Origin>, Vec<Origin>) {
        (self.values, self.occasions)
    }

    fn of(&self, values: &[Value]) -> Vec<Origin> {
        values.iter().map(|value| self.values[value.0 as usize]).collect()
    }

    fn block(&mut self, block: &Block, params: &[Origin], occasion: Origin) -> Vec<Origin> {
        for (param, origin) in block.params.iter().zip(params) {
            self.values[param.0 as usize] = *origin;
        }
        for inst in &block.insts {
            let settled = |value: &Value| self.settled[value.0 as usize];
            let is_plain = inst.op.blocks().next().is_none();
            if is_plain && inst.outs.first().is_some_and(settled) {
                continue;
            }
            let is_invariant = is_plain && inst.args.iter().all(settled);
            for (out, origin) in inst.outs.iter().zip(self.inst(inst, occasion)) {
                let origin = self.collected(*out).or(origin);
                let origin = origin.filter(|_| !self.hints.own.contains(out));
                self.values[out.0 as usize] = origin;
                self.settled[out.0 as usize] = is_invariant || origin.is_none();
            }
        }
        self.of(&block.results)
    }

    fn collected(&self, value: Value) -> Origin {
        let result = leaf(self.hints.replicated.get(&value)?, Basis::Collectives);
        Some(Fingerprint { form: 0, is_uniform: self.tables[value].shape.is_empty(), ..result })
    }

    fn inst(&mut self, inst: &Inst, occasion: Origin) -> Vec<Origin> {
        let args = self.of(&inst.args);
        match &inst.op {
            Op::AddMisfit => self.occasions.push(occasion),
            Op::Record { output, selection, .. } => {
                let place = leaf((output, selection), Basis::Constants);
                self.occasions.push(join(occasion, Some(place)));
            }
            Op::When { then, otherwise } => {
                let then = self.block(then, &[], provided(occasion, args[0]));
                let unless = join(args[0], Some(leaf("otherwise", Basis::Constants)));
                let otherwise = self.block(otherwise, &[], provided(occasion, unless));
                return then.iter().zip(otherwise).map(|(a, b)| either(*a, b, args[0])).collect();
            }
            Op::TimeLoop { body, .. } => {
                self.time_loops += 1;
                let steps = leaf(self.time_loops, Basis::Constants);
                return self.looped(body, args, Some(steps), false);
            }
            Op::Repeat { body, .. } => {
                let params = [&[Some(leaf("turn", Basis::Constants))], &args[1..]].concat();
                return self.looped(body, params, provided(occasion, args[0]), true).split_off(1);
            }
            Op::Custom { forward, reverse } => {
                let results = self.block(forward, &args, occasion);
                self.block(reverse, &[], None);
                return results;
            }
            op if op.communicates() || args.iter().any(Option::is_none) => {}
            _ if !inst.outs.is_empty() => return vec![self.computed(inst, &args)],
            _ => {}
        }
        vec![None; inst.outs.len()]
    }

    fn computed(&self, Inst { op, outs, .. }: &Inst, args: &[Origin]) -> Origin {
        let (ty, constants) = (&self.tables[outs[0]], Basis::Constants);
        // A type that follows from the arguments is left out: that of an `allgather` has the rank
        // count in it.
        let own = match op {
            Op::Const(numbers) => {
                leaf((ty, Vec::from_iter(numbers.iter().map(|x| x.to_bits()))), constants)
            }
            Op::Read { input, selection } => leaf((input, selection), Basis::Inputs),
            Op::Unary(Unary::Cast) | Op::Broadcast => leaf((op.name(), ty), constants),
            Op::Unary(_) | Op::Binary(_) | Op::Select => leaf(op.name(), constants),
            Op::Reshape => leaf(ty, constants),
            Op::Window { offset } => leaf((offset, ty), constants),
            op => leaf(format!("{op:?}"), constants),
        };
        let mut result = args.iter().copied().fold(Some(own), join)?;
        if matches!(op, Op::Reshape) {
            result.form = args[0]?.form;
        }
        result.is_uniform &= match op {
            Op::Read { input, selection } => {
                let extents = self.inputs[input].shape.iter().rev();
                let is_whole = |(pick, &extent): (&Pick, _)| [1, extent].contains(&pick.count());
                selection.iter().rev().zip(extents).all(is_whole)
            }
            Op::Window { .. } | Op::Update { .. } => false,
            Op::Slice(_) | Op::Gather { .. } | Op::Scatter { .. } => ty.elements() == 1,
            _ => true,
        };
        let is_zero = |position: usize| args[position].is_some_and(|arg| arg.is_zero);
        result.is_zero = ty.elements() == 0
            || match op {
                Op::Const(numbers) => numbers.iter().all(|&x| x == 0.0),
                Op::Binary(Binary::Mul) => is_zero(0) || is_zero(1),
                Op::Binary(Binary::Add | Binary::Sub) => is_zero(0) && is_zero(1),
                Op::Select => is_zero(2) && (is_zero(0) || is_zero(1)),
                op => moves_or_sums(op) && is_zero(0),
            };
        Some(result)
    }

    /// What the body's parameters end as. All ranks leave a time loop together, but each decides
    /// for itself when an inner loop ends.
    fn looped(
        &mut self,
        body: &Block,
        mut params: Vec<Origin>,
        mut occasion: Origin,
        is_inner: bool,
    ) -> Vec<Origin> {
        let occasions = self.occasions.len();
        for _ in 0..self.turns {
            self.occasions.truncate(occasions);
            let results = self.block(body, &params, occasion);
            if is_inner {
                occasion = join(occasion, results[0]);
            }
            for (param, next) in params.iter_mut().rev().zip(results[1..].iter().rev()) {
                *param = either(*param, *next, occasion);
            }
        }
        params
    }
}

/// The origin of a value that is `a` or `b`, as `choice` decides.
fn either(a: Origin, b: Origin, choice: Origin) -> Origin {
    let (either, choice) = (join(a, b)?, choice?);
    let Fingerprint { hash, form, .. } = either.and(choice);
    Some(Fingerprint { hash, form, basis: either.basis.max(choice.basis), ..either })
}

/// Whether each element of the result is a sum of elements of the first argument, up to its sign.
pub(super) fn moves_or_sums(op: &Op) -> bool {
    matches!(
        op,
        Op::Unary(Unary::Neg | Unary::Cast)
            | Op::StopGradient
            | Op::Broadcast
            | Op::Reshape
            | Op::Transpose { .. }
            | Op::Window { .. }
            | Op::Slice(_)
            | Op::Gather { .. }
            | Op::Cumsum { .. }
            | Op::Reduce { kind: Reduction::Sum, .. }
    )
}
