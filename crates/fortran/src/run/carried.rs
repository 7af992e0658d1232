//! Loops that stay loops in the program. Their state is whatever a turn changes, which is found by
//! tracing turns on trial until nothing more does.

use super::Machine;
use crate::graph::{Axes, Axis, Mask, Node};
use crate::memory::{Key, Part, Store, Trial, axes_of};
use crate::read::syntax::Jump;
use ebbtide_model::{Binary, DType, Reduction, Slopes, Traced, polling_loop_with};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cell::RefCell;
use std::rc::Rc;

/// One array of a loop's state: a box of a variable.
#[derive(Clone)]
pub struct Piece {
    store: Rc<Store>,
    key: Key,
    /// A bound on where it is unset after a turn.
    unset: Node,
    /// Whether only the job can tell where, so that the loop carries its shadow too.
    has_shadow: bool,
}

/// Those of each array of a loop's state.
pub fn axes_of_state(pieces: &[Piece]) -> Vec<Axes> {
    let axes = |piece: &Piece| vec![axes_of(&piece.key); 1 + usize::from(piece.has_shadow)];
    pieces.iter().flat_map(axes).collect()
}

/// What turns have written of one variable.
struct Changes {
    store: Rc<Store>,
    /// Along each dimension, the ends of all that was written, unless every write had one subscript.
    spans: Vec<Option<(i64, i64)>>,
    keys: Vec<Vec<(i64, i64)>>,
    seen: FxHashSet<Vec<(i64, i64)>>,
    is_state: bool,
}

impl Changes {
    fn add(&mut self, key: &[Part]) {
        let inside = |(part, &len): (&Part, &usize)| {
            (part.ends().0.max(0), part.ends().1.min(len as i64 - 1))
        };
        let ends = Vec::from_iter(key.iter().zip(&self.store.shape).map(inside));
        if ends.iter().all(|(least, most)| least <= most) && self.seen.insert(ends.clone()) {
            self.keys.push(ends);
            for (at, span) in self
                .spans
                .iter_mut()
                .enumerate()
                .filter(|(at, span)| span.is_some() || !matches!(key[*at], Part::At(_)))
            {
                let from = span.map_or(0, |_| self.keys.len() - 1);
                *span = self.keys[from..]
                    .iter()
                    .map(|key| key[at])
                    .chain(*span)
                    .reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
            }
        }
    }

    /// So an array of several fields is carried as one array for each.
    fn boxes(&self) -> Vec<Key> {
        let points = |key: &Vec<(i64, i64)>| {
            Vec::from_iter(key.iter().zip(&self.spans).map(|(ends, span)| span.unwrap_or(*ends)))
        };
        let mut distinct = Vec::from_iter(self.keys.iter().map(points));
        distinct.sort_unstable();
        distinct.dedup();
        let part = |(at, (least, most)): (usize, (i64, i64))| match self.spans[at] {
            Some(_) => Part::Run {
                axis: Axis::cell(at, (most - least + 1) as usize),
                start: least,
                step: 1,
            },
            None => Part::At(least),
        };
        distinct.into_iter().map(|ends| ends.into_iter().enumerate().map(part).collect()).collect()
    }
}

impl Machine {
    fn contents(&self, pieces: &[Piece], care: Mask) -> Vec<Node> {
        pieces.iter().map(|piece| piece.store.peek(self.graph(), &piece.key, care)).collect()
    }

    /// The arrays of a loop's state, as they are now.
    pub(super) fn state(&self, pieces: &[Piece], care: Mask) -> Vec<Node> {
        let arrays = |(piece, now): (&Piece, Node)| {
            let shadow = piece.has_shadow.then(|| self.graph().shadow(&now, false));
            [now].into_iter().chain(shadow)
        };
        pieces.iter().zip(self.contents(pieces, care)).flat_map(arrays).collect()
    }

    /// Gives each array of the state a new leaf. In the first turn, it is unset where it is now.
    fn renew(&self, pieces: &[Piece], is_first: &Node) -> Vec<Node> {
        let (graph, mut leaves) = (self.graph(), Vec::new());
        let may_be_first =
            is_first.number().map_or_else(|| graph.may_be(is_first, 1.0), |_| is_first.clone());
        for (piece, now) in pieces.iter().zip(self.contents(pieces, self.mask())) {
            let (axes, dtype) = (axes_of(&piece.key), now.dtype());
            let leaf =
                graph.leaf(&axes, dtype, dtype == DType::Float || piece.store.follows_reals.get());
            let carried = piece.has_shadow.then(|| graph.leaf(&axes, DType::Int, false));
            let exact = carried.clone().unwrap_or_else(|| {
                graph.select(is_first, &graph.shadow(&now, false), &piece.unset)
            });
            let first = graph.select(&may_be_first, &graph.shadow(&now, true), &0.into());
            let bound = graph.binary(Binary::Max, &first, &piece.unset);
            self.memory.write(
                &piece.store,
                &piece.key,
                &graph.doubted(&leaf, &exact, &bound),
                self.mask(),
            );
            leaves.extend([leaf].into_iter().chain(carried));
        }
        leaves
    }

    /// Makes the state that of any turn's start. `is_first` says whether it is the first.
    pub(super) fn begin_turn(&self, pieces: &[Piece], is_first: &Node) -> (Trial, Vec<Node>) {
        (self.memory.begin(), self.renew(pieces, is_first))
    }

    /// Makes the state that of the loop's end, which has taken a turn wherever the mask holds.
    pub(super) fn end_loop(&self, pieces: &[Piece]) -> Vec<Node> {
        self.renew(pieces, &false.into())
    }

    /// Gives the state, and all that the turns need of what was made before this moment.
    pub(super) fn find_state(
        &self,
        moment: u64,
        is_first: &Node,
        turn: &dyn Fn() -> Node,
    ) -> (Vec<Piece>, Vec<Node>) {
        let (graph, entry) = (self.graph(), self.mask());
        let (mut changes, mut places, mut pieces) =
            (Vec::<Changes>::new(), FxHashMap::default(), Vec::<Piece>::new());
        self.require_no_requests();
        loop {
            let (position, (trial, _)) = (self.position(), self.begin_turn(&pieces, is_first));
            let inner = self.memory.begin();
            let goes_on = turn();
            self.memory.mask.set(entry);
            self.require_no_requests();
            for (store, key) in self.memory.written(&inner) {
                let place = *places.entry(Rc::as_ptr(&store)).or_insert(changes.len());
                if place == changes.len() {
                    changes.push(Changes {
                        spans: vec![None; key.len()],
                        store,
                        keys: Vec::new(),
                        seen: FxHashSet::default(),
                        is_state: false,
                    });
                }
                changes[place].add(&key);
            }
            let piece_of = |each: &Changes| {
                Vec::from_iter(each.boxes().into_iter().map(|key| Piece {
                    store: each.store.clone(),
                    key,
                    unset: 0.into(),
                    has_shadow: false,
                }))
            };
            let candidates = Vec::from_iter(changes.iter().map(piece_of));
            let after = Vec::from_iter(candidates.iter().map(|own| self.contents(own, entry)));
            let (cells, effects) =
                (self.memory.changed_cells(&inner), self.memory.take_effects(Some(&trial)));
            self.memory.undo(&trial);
            self.return_to(position);

            let (mut next, mut shadows, mut is_settled) = (Vec::new(), Vec::new(), true);
            for (table, at, before) in cells {
                is_settled &= before.is_none();
                self.memory.forget(&table, at);
            }
            for ((each, own), after) in changes.iter_mut().zip(candidates).zip(&after) {
                each.is_state |= !self
                    .contents(&own, entry)
                    .iter()
                    .zip(after)
                    .all(|(before, after)| before.is_same(after));
                let follows_reals =
                    after.iter().any(|node| node.dtype() != DType::Float && node.rests_on_reals());
                is_settled &= !follows_reals || each.store.follows_reals.replace(true);
                for (piece, after) in own.into_iter().zip(after).filter(|_| each.is_state) {
                    let unset =
                        graph.reduce(Reduction::Max, &graph.shadow(after, true), &[Axis::PHASE]);
                    shadows.push(if unset.number() == Some(0.0) {
                        unset.clone()
                    } else {
                        graph.shadow(after, false)
                    });
                    next.push(Piece { unset, ..piece });
                }
            }
            // Until all that changes is in the state, a variable looks unset in more than the first turn.
            let is_alike = |(old, new): (&Piece, &Piece)| {
                Rc::ptr_eq(&old.store, &new.store) && old.key == new.key
            };
            let is_complete = next.len() == pieces.len() && pieces.iter().zip(&next).all(is_alike);
            for (at, new) in next.iter_mut().enumerate() {
                new.unset = if is_complete {
                    graph.binary(Binary::Max, &new.unset, &pieces[at].unset)
                } else {
                    0.into()
                };
                let is_exact =
                    graph.binary(Binary::Equal, &shadows[at], &new.unset).number() == Some(1.0);
                new.has_shadow = is_complete && (pieces[at].has_shadow || !is_exact);
                is_settled &= is_complete
                    && new.has_shadow == pieces[at].has_shadow
                    && graph.binary(Binary::Equal, &new.unset, &pieces[at].unset).number()
                        == Some(1.0);
            }
            if is_settled && next.len() == pieces.len() {
                let needs = effects.iter().flat_map(|effect| &effect.needs).chain(&shadows);
                return (
                    pieces,
                    graph.older(after.iter().flatten().chain(needs).chain([&goes_on]), moment),
                );
            }
            pieces = next;
        }
    }

    /// Repeats `turn` for as long as the mask holds, which is the same in all cells. A turn narrows it.
    pub(super) fn while_loop(&self, most: u64, turn: &dyn Fn()) {
        let (graph, entry, since) = (self.graph(), self.mask(), self.jumps.borrow().len());
        // Which jump has left the loop, by its place among these.
        let (exits, exit) = (RefCell::new(Vec::<Jump>::new()), self.copy_of(&0.into()));
        let outer = self.assumed.replace(entry);
        let turn = || {
            turn();
            let goes_on = graph.test(self.mask());
            for (jump, mask) in self.jumps.borrow_mut().split_off(since) {
                let mut exits = exits.borrow_mut();
                let place = exits.iter().position(|each| *each == jump).unwrap_or(exits.len());
                if place == exits.len() {
                    exits.push(jump);
                }
                self.fill(&exit, &(place as i64).into(), mask);
            }
            goes_on
        };
        let (moment, is_first) = (graph.moment(), graph.leaf(&[], DType::Bool, false));
        let (pieces, mut needs) = self.find_state(moment, &is_first, &turn);
        let (starts, begins) = (self.state(&pieces, entry), graph.test(entry));
        let (trial, leaves) = self.begin_turn(&pieces, &is_first);
        let goes_on = turn();
        let (nexts, effects) = (self.state(&pieces, entry), self.memory.take_effects(Some(&trial)));
        self.memory.undo(&trial);
        self.assumed.set(outer);
        needs.extend(starts.iter().chain([&begins]).cloned());

        let (ends, axes) = (self.end_loop(&pieces), axes_of_state(&pieces));
        let slopes = if self.options.means_turns { Slopes::Turns } else { Slopes::Unstated };
        self.memory.add_effect(needs, move |graph| {
            let traced = |goes_on: &Node, state: &[Node]| -> Vec<Traced> {
                graph.emit(state);
                state
                    .iter()
                    .zip(&axes)
                    .map(|(node, axes)| graph.traced(node, axes))
                    .chain([graph.traced(goes_on, &[])])
                    .collect()
            };
            let body = |state: Vec<Traced>, turn: Traced| {
                graph.in_block(|| {
                    graph.bind(&is_first, turn.eq(0));
                    leaves.iter().zip(state).for_each(|(leaf, traced)| graph.bind(leaf, traced));
                    graph.perform(&effects);
                    traced(&goes_on, &nexts)
                })
            };
            let last = polling_loop_with(
                slopes,
                most,
                traced(&begins, &starts),
                |state, _| (state[axes.len()], state),
                body,
            );
            ends.iter().zip(last).for_each(|(leaf, traced)| graph.bind(leaf, traced));
        });

        let (exits, which) = (exits.into_inner(), self.load(&exit).numbers());
        let mut rest = entry;
        for (place, jump) in exits.iter().enumerate() {
            let is_this =
                graph.mask(&graph.binary(Binary::Equal, &which.node, &(place as i64).into()));
            let taken = if place + 1 == exits.len() { rest } else { graph.and(rest, is_this) };
            self.jumps.borrow_mut().push((jump.clone(), taken));
            rest = graph.without(rest, taken);
        }
        // If no turn can leave the loop, the job fails once it begins one.
        self.memory.mask.set(rest);
    }
}
