//! A time loop that exchanges halos once in several steps.
//!
//! In between, a rank computes the cells that it would have received, as their owners do. The
//! steps then make one kernel, which reads the tile from memory once and waits for nobody.

use super::Grid;
use super::demand::{Cells, Demand, Need, Obstacle, Purpose, contains, is_common, overlap};
use super::halo::assume_equal;
use crate::error::fail;
use crate::state::{flatten, flatten_like, refill};
use crate::trace::{self, emit, keeping_site};
use crate::{State, Traced, control, select};
use ebbtide_ir::{Block, Inst, Op, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::hash::Hasher;
use std::ops::Range;
use std::sync::{MutexGuard, PoisonError};

/// What a rank's trace has shown of its padded fields.
#[derive(Debug, Default)]
pub(super) struct Halos {
    /// The fields whose halos hold what their owners hold.
    whole: FxHashSet<Value>,
    /// While exchanges are put off, the cells of a padded field that some rank owns.
    owned: Option<Traced>,
    /// The result of each such exchange, and the field that it was given.
    deferred: FxHashMap<Value, Value>,
}

/// What the end of a loop's body must exchange.
struct Settlement {
    /// For each array of the state that is exchanged, the cells that are read.
    cells: Vec<Option<Cells>>,
    /// The deferred exchanges whose halos the body does not read.
    unread: FxHashMap<Value, Value>,
    /// For each array of the next state whose halo the body reads, the cells that it both computes
    /// and receives.
    twice: Vec<Option<Cells>>,
    fingerprint: u64,
}

impl Grid {
    /// As [`time_loop`](crate::time_loop), with the same bits. If the grid has an
    /// [`exchange_every`](super::GridOptions::exchange_every), the step's exchanges of padded
    /// fields send messages only once in that many steps. A field that the step exchanges before
    /// it reads it comes back exchanged. `step` is called several times.
    #[track_caller]
    pub fn time_loop<S: State>(&self, steps: u64, initial: S, step: impl Fn(S, Traced) -> S) -> S {
        let Some(every) = self.exchange_every else {
            return crate::time_loop(steps, initial, step);
        };
        let (owned, odd) = (self.halo.owned(), (steps % u64::from(every)) as u8);
        let mut state = initial;
        for (turns, later) in [(odd.into(), 0..1), (steps / u64::from(every), odd..odd + every)] {
            if turns > 0 {
                state = self.strides(turns, later, owned, state, &step);
            }
        }
        state
    }

    /// A loop whose body is the model's steps that are this much `later` than the body's number.
    #[track_caller]
    fn strides<S: State>(
        &self,
        turns: u64,
        later: Range<u8>,
        owned: Traced,
        form: S,
        step: &impl Fn(S, Traced) -> S,
    ) -> S {
        let (initial, mut cells) = (flatten(&form), Vec::new());
        let mut finals = control::strided_loop(turns, later.len() as u32, &initial, |params| {
            let (mut next, mut insts) = (params.to_vec(), Vec::new());
            self.halos().owned = Some(owned);
            for later in later {
                let n = emit(Op::Step, &[]) + usize::from(later);
                next = flatten_like(&form, &keeping_site(|| step(refill(&form, &next), n)));
                let traced = trace::with(|recorder| recorder.builder.take_back());
                insts.extend(traced.into_iter().map(|inst| delayed(inst, later)));
            }
            self.halos().owned = None;

            let settlement = self.settle(&insts, [&initial, params, &next].map(values));
            self.comm.collective(format!(
                "a step whose work on halos, which must be alike on all ranks, has the mark {:016x}",
                settlement.fingerprint
            ));
            let (mut work, mut rest) = work_first(insts, &settlement.unread);
            cells = settlement.cells;
            // The exchange goes ahead of the rest, but for what its own fields come from.
            let sent = values(&next).into_iter().zip(&cells).filter(|(_, cells)| cells.is_some());
            let sent = Vec::from_iter(sent.map(|(x, _)| before(x, &self.halos().deferred)));
            let last = rest.iter().rposition(|inst| inst.outs.iter().any(|out| sent.contains(out)));
            work.extend(rest.drain(..last.map_or(0, |last| last + 1)));
            append(work);
            let computed = next.clone();
            self.renew(&mut next, &cells);
            append(rest);
            for (index, cells) in settlement.twice.into_iter().enumerate() {
                cells.inspect(|&cells| assume_equal(computed[index], next[index], cells));
            }
            [vec![true.into()], next].concat()
        });
        let all = self.halo.padded_cells();
        self.renew(&mut finals, &Vec::from_iter(cells.iter().map(|cells| cells.and(Some(all)))));
        refill(&form, &finals)
    }

    /// Exchanges these cells of those arrays that have any.
    #[track_caller]
    fn renew(&self, arrays: &mut [Traced], cells: &[Option<Cells>]) {
        let given = |array: Traced| {
            let field = before(values(&[array])[0], &self.halos().deferred);
            trace::with(|recorder| recorder.handle(field))
        };
        let wanted = arrays.iter_mut().zip(cells).filter_map(|(x, cells)| Some((x, (*cells)?)));
        let (arrays, cells): (Vec<_>, Vec<_>) = wanted.unzip();
        let fields = Vec::from_iter(arrays.iter().map(|array| given(**array)).zip(cells));
        arrays.into_iter().zip(self.exchange_cells(&fields)).for_each(|(old, new)| *old = new);
    }

    #[track_caller]
    fn settle(&self, body: &[Inst], [initial, params, next]: [Vec<Value>; 3]) -> Settlement {
        let (halos, tile) = (self.halos(), self.halo.tile_cells());
        let settled = trace::with(|recorder| {
            let (tables, Halos { whole, deferred, .. }) = (recorder.builder.tables(), &*halos);
            let demand = |repeats| {
                let (needs, fingerprint) = Default::default();
                Demand { tables, tile, whole, deferred, repeats, needs, fingerprint }
            };
            let exchanged = exchanged(demand(false), body, &params, &next)?;
            let mut demand = demand(true);
            // What is not exchanged must be made in full, for whatever the next turn needs it.
            let hand_back = |demand: &mut Demand, (param, &next): (&Value, &Value)| {
                let purpose = demand.needs.get(param).map_or(Purpose::Own, |need| need.purpose);
                let need = match exchanged.contains(param) && purpose != Purpose::Common {
                    true => Need { cells: tile, purpose: Purpose::Own },
                    false => demand.all_of(next, purpose),
                };
                demand.require(next, need)
            };
            demand.walk(body)?;
            while params.iter().zip(&next).filter(|&pair| hand_back(&mut demand, pair)).count() > 0
            {
                demand.fingerprint = Default::default();
                demand.walk(body)?;
            }
            for (param, &first) in params.iter().zip(&initial) {
                demand.needs.get(param).copied().map(|need| demand.require(first, need));
            }
            demand.walk_repeated(recorder.builder.open_blocks()[0])?;

            let read = |value: &Value| demand.needs.get(value).map_or(tile, |need| need.cells);
            let cells = params.iter().map(|param| exchanged.contains(param).then(|| read(param)));
            let exchanges =
                body.iter().filter_map(|inst| deferred.get_key_value(inst.outs.first()?));
            let unread = exchanges.filter(|(result, _)| contains(tile, read(result)));
            let twice = params.iter().zip(&next).map(|(param, next)| {
                let is_read = deferred.contains_key(next) && !contains(tile, read(next));
                is_read.then(|| overlap(read(param), read(next)))
            });
            Ok(Settlement {
                twice: twice.collect(),
                cells: cells.collect(),
                unread: unread.map(|(&result, &field)| (result, field)).collect(),
                fingerprint: demand.fingerprint.finish(),
            })
        });
        drop(halos);
        settled.unwrap_or_else(|obstacle| self.refuse(obstacle))
    }

    fn refuse(&self, obstacle: Obstacle) -> ! {
        let (Obstacle::Narrow(site) | Obstacle::Local(site) | Obstacle::Nested(site)) = obstacle;
        trace::with(|recorder| recorder.builder.use_site(site));
        let why = match obstacle {
            Obstacle::Narrow(_) => {
                "it reads cells that this rank does not hold. Exchange each padded field of the \
                 state at the step's very start or very end, work on whole padded fields, and take \
                 `interior` for checks and terms, but not for the next state. Widen `halo` to \
                 what `exchange_every` steps read"
            }
            Obstacle::Local(_) => {
                "they may not have the same values. Work column by column or with shifts, on \
                 fields from `read_padded` or `exchange`, and on numbers from inputs or constants"
            }
            Obstacle::Nested(_) => {
                "it cannot repeat a branch, an inner loop or a custom function, nor put off an \
                 exchange inside one. Choose with `where` (`select` in Rust), use a plain `for`, \
                 or leave out `exchange_every`"
            }
        };
        fail!(
            Malformed,
            "with `exchange_every`, a rank repeats this line for its neighbours, but {why}"
        )
    }

    /// Stands in for the exchange of padded fields, if that is being put off.
    #[track_caller]
    pub(super) fn defer(&self, fields: &[Traced]) -> Option<Vec<Traced>> {
        let owned = self.halos().owned?;
        let defer = |&field: &Traced| {
            let result = select(owned, field, Traced::from(false).cast(field.dtype()));
            let pair = values(&[result, field]);
            self.halos().deferred.insert(pair[0], pair[1]);
            self.exchanged(field, result)
        };
        let can_wait = fields.iter().all(|field| field.shape().ends_with(&self.padded_shape()));
        can_wait.then(|| fields.iter().map(defer).collect())
    }

    pub(super) fn is_deferring(&self) -> bool {
        self.halos().owned.is_some()
    }

    /// Notes that a field's halo holds what its owners hold.
    pub(super) fn vouch_for(&self, padded: Traced) -> Traced {
        self.halos().whole.extend(values(&[padded]));
        padded
    }

    fn halos(&self) -> MutexGuard<'_, Halos> {
        self.halos.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The parameters of the state that an exchange at the body's end renews: those that the step
/// exchanges last, and those that it makes from an exchange and reads no halo of before the next.
fn exchanged(
    mut demand: Demand,
    body: &[Inst],
    params: &[Value],
    next: &[Value],
) -> Result<FxHashSet<Value>, Obstacle> {
    let (tile, deferred, state) = (demand.tile, demand.deferred, || params.iter().zip(next));
    let padded = tile.map(|[start, end]| [0, start + end]);
    let mut follows = FxHashSet::from_iter(deferred.keys().copied());
    // A value may take a turn for each array of the state to get from one to another.
    loop {
        let before = follows.len();
        for inst in body {
            let mut inputs = inst.op.blocks().flat_map(Block::captures).chain(inst.args.to_vec());
            if inputs.any(|input| follows.contains(&input)) {
                follows.extend(inst.outs.iter().copied());
            }
        }
        let fed = Vec::from_iter(state().filter(|(_, next)| follows.contains(next)));
        follows.extend(fed.into_iter().map(|(&param, _)| param));
        if follows.len() == before {
            break;
        }
    }
    let is_exchanged = |demand: &Demand, (param, next): (&Value, &Value)| {
        let is_field = follows.contains(next) && demand.all_of(*next, Purpose::Own).cells == padded;
        let has_idle_halo = demand.needs.get(param).is_none_or(|need| contains(tile, need.cells));
        deferred.contains_key(next) || (is_field && has_idle_halo)
    };
    loop {
        demand.walk(body)?;
        let hand_back = |&pair: &(&Value, &Value)| {
            let all = demand.all_of(*pair.1, Purpose::Own);
            let cells = if is_exchanged(&demand, pair) { tile } else { all.cells };
            demand.require(*pair.1, Need { cells, ..all })
        };
        if state().filter(hand_back).count() == 0 {
            let pairs = state().filter(|&pair| is_exchanged(&demand, pair));
            return Ok(pairs.map(|(&param, _)| param).collect());
        }
    }
}

/// The field as it was before any of these exchanges.
fn before(value: Value, exchanges: &FxHashMap<Value, Value>) -> Value {
    exchanges.get(&value).map_or(value, |&field| before(field, exchanges))
}

fn values(arrays: &[Traced]) -> Vec<Value> {
    trace::with(|recorder| arrays.iter().map(|&array| recorder.value(array)).collect())
}

fn append(insts: Vec<Inst>) {
    trace::with(|recorder| insts.into_iter().for_each(|inst| recorder.builder.append(inst)));
}

fn delayed(mut inst: Inst, later: u8) -> Inst {
    inst.site.later = later;
    for Block { insts, .. } in inst.op.blocks_mut() {
        *insts = std::mem::take(insts).into_iter().map(|inst| delayed(inst, later)).collect();
    }
    inst
}

/// Parts the arithmetic from the sums, messages and branches, which would end a kernel, and from
/// all that follows from those. An `unread` exchange is passed by.
fn work_first(insts: Vec<Inst>, unread: &FxHashMap<Value, Value>) -> (Vec<Inst>, Vec<Inst>) {
    let mut late = FxHashSet::default();
    let read = |inst: &Inst| !inst.outs.iter().any(|out| unread.contains_key(out));
    let bypass = |mut inst: Inst| {
        inst.map_values(&mut |value| before(value, unread));
        inst
    };
    insts.into_iter().filter(read).map(bypass).partition(|inst| {
        let is_work = is_common(&inst.op) && !inst.args.iter().any(|arg| late.contains(arg));
        late.extend(inst.outs.iter().copied().filter(|_| !is_work));
        is_work
    })
}
