//! Fingerprints that tell when two ranks compute the very same value.
//!
//! A fingerprint is a hash of how a value is made from constants, parts of inputs and the results
//! of collectives. Values with one fingerprint are equal, whichever ranks hold them.

use ebbtide_ir::{Block, Context, Inst, Op, RankProgram, Tables, Value};
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

/// Where a value comes from. `None` stands for one that depends on a message to this rank alone.
pub(super) type Origin = Option<Fingerprint>;

#[derive(Clone, Copy, Debug)]
pub(super) struct Fingerprint {
    pub hash: u64,
    pub basis: Basis,
    pub extent: Extent,
}

/// What a value's size goes back to. Equal values may still be each rank's own part of a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Extent {
    /// Data that all the ranks have.
    Shared,
    /// An array filled with one number, which could be either.
    Filled,
    /// A tile of a grid.
    Tile,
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

fn leaf(source: impl Hash, basis: Basis) -> Origin {
    Some(Fingerprint { hash: hash(source), basis, extent: Extent::Shared })
}

fn join(a: Origin, b: Origin) -> Origin {
    let (a, b) = (a?, b?);
    leaf((a.hash, b.hash), a.basis.max(b.basis)).map(|o| o.sized(a.extent.max(b.extent)))
}

impl Fingerprint {
    fn sized(self, extent: Extent) -> Self {
        Self { extent, ..self }
    }
}

/// What the library knows of one rank's values beyond their instructions.
#[derive(Default)]
pub(crate) struct Hints {
    /// The results that a collective call made the same on all its ranks.
    pub replicated: HashMap<Value, Context>,
    /// The shapes of the rank's tiles.
    pub tiles: Vec<[usize; 2]>,
}

/// The origins of one rank's values.
pub(super) struct Origins<'a> {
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
    pub fn new(rank: &'a RankProgram, hints: &'a Hints, turns: usize) -> Self {
        let (tables, values) = (&rank.tables, vec![None; rank.tables.types.len()]);
        let (settled, occasions) = (vec![false; values.len()], Vec::new());
        let mut origins = Self { tables, hints, turns, time_loops: 0, values, settled, occasions };
        origins.block(&rank.main, &[], leaf((), Basis::Constants));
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
                let call = self.hints.replicated.get(out);
                let origin = call.map_or(origin, |call| leaf(call, Basis::Collectives));
                self.values[out.0 as usize] = origin;
                self.settled[out.0 as usize] = is_invariant || origin.is_none();
            }
        }
        self.of(&block.results)
    }

    fn inst(&mut self, inst: &Inst, occasion: Origin) -> Vec<Origin> {
        let args = self.of(&inst.args);
        match &inst.op {
            Op::AddMisfit => self.occasions.push(occasion),
            Op::Record { output, selection, .. } => {
                self.occasions.push(join(occasion, leaf((output, selection), Basis::Constants)));
            }
            Op::When { then, otherwise } => {
                let then = self.block(then, &[], join(occasion, args[0]));
                let otherwise = self.block(otherwise, &[], join(args[0], occasion));
                return then.iter().zip(otherwise).map(|(a, b)| either(*a, b, args[0])).collect();
            }
            Op::TimeLoop { body, .. } => {
                self.time_loops += 1;
                return self.looped(body, args, leaf(self.time_loops, Basis::Constants), false);
            }
            Op::Repeat { body, .. } => {
                let params = [&[leaf("turn", Basis::Constants)], &args[1..]].concat();
                return self.looped(body, params, join(occasion, args[0]), true).split_off(1);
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

    fn computed(&self, inst: &Inst, args: &[Origin]) -> Origin {
        let (ty, constants) = (&self.tables[inst.outs[0]], Basis::Constants);
        let from = |own| args.iter().copied().fold(own, join);
        let is_tile = || self.hints.tiles.iter().any(|tile| ty.shape.ends_with(tile));
        let tile_or = |extent| if is_tile() { Extent::Tile } else { extent };
        match &inst.op {
            Op::Const(numbers) => {
                let bits: Vec<_> = numbers.iter().map(|number| number.to_bits()).collect();
                let is_filled = !ty.shape.is_empty() && bits.iter().all(|&b| b == bits[0]);
                let extent = tile_or(if is_filled { Extent::Filled } else { Extent::Shared });
                Some(leaf((ty, bits), constants)?.sized(extent))
            }
            Op::Read { input, selection } => from(leaf((input, selection), Basis::Inputs)),
            Op::Broadcast => {
                let result = from(leaf(ty, constants))?;
                Some(result.sized(tile_or(result.extent.max(Extent::Filled))))
            }
            op @ (Op::Unary(_) | Op::Binary(_) | Op::Select) => {
                // An array of data that has the result's shape shows that the shape is no tile's.
                let sets_shape = |(arg, origin): (&Value, &Origin)| {
                    let is_data =
                        origin.is_some_and(|o| o.basis > constants && o.extent == Extent::Shared);
                    is_data && !ty.shape.is_empty() && self.tables[*arg].shape == ty.shape
                };
                let result = from(leaf((op.name(), ty), constants))?;
                let is_shared = inst.args.iter().zip(args).any(sets_shape);
                Some(if is_shared { result.sized(Extent::Shared) } else { result })
            }
            op => {
                let result = from(leaf((format!("{op:?}"), ty), constants))?;
                let sized_like =
                    if matches!(op, Op::Tridiagonal { .. }) { args.last() } else { args.first() };
                Some(
                    result.sized(
                        sized_like.copied().flatten().map_or(Extent::Shared, |arg| arg.extent),
                    ),
                )
            }
        }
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
    let (a, b) = (a?, b?);
    let b_sets_shape = a.basis == Basis::Constants && b.basis > Basis::Constants;
    let extent =
        if b_sets_shape && b.extent == Extent::Shared { b.extent } else { a.extent.max(b.extent) };
    let joined = join(join(Some(a), Some(b)), choice)?;
    Some(Fingerprint { basis: a.basis.max(b.basis), extent, ..joined })
}
