//! Fortran's mutable storage, under masks and lanes, with the means to undo what a statement did.
//!
//! A *lane* is a loop whose turns all run at once, as an axis of every value. The *mask* says in which
//! of their turns, and under which traced tests, the present statement runs.

mod content;
mod dependence;
mod key;
mod view;

pub use key::{Key, Part, axes_of, whole};
pub use view::*;

use crate::graph::{Axes, Axis, Effect, Graph, Mask, Node, Shape};
use crate::halt::{Halt, refuse};
use crate::read::syntax::{Name, Site, Text};
use content::{Content, Frame};
use ebbtide_model::{Binary, DType, Reduction, Unary};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::rc::Rc;

const MOST_ACCESSES: usize = 1 << 22;

/// When and where a variable came to be.
#[derive(Clone)]
pub struct Birth {
    pub time: u64,
    pub mask: Mask,
    lanes: Axes,
}

impl Birth {
    pub fn before_all() -> Self {
        Self { time: 0, mask: Mask::ALWAYS, lanes: Axes::new() }
    }
}

/// An array of numbers or logicals, or one of them.
pub struct Store {
    pub name: Name,
    pub shape: Shape,
    pub birth: Birth,
    content: RefCell<Content>,
    /// The trial for which its content was last saved.
    saved: Cell<u64>,
    /// The time of its last write, other than by a reduction.
    written: Cell<u64>,
    /// Whether a loop carries it as integers or logicals that depend on traced reals.
    pub follows_reals: Cell<bool>,
}

/// An array of strings, pointers or allocations, which must be known while tracing.
pub struct Table {
    pub name: Name,
    pub shape: Shape,
    pub birth: Birth,
    /// Otherwise it is of strings.
    pub is_of_slots: bool,
    /// Whether an omitted routine may have left an array here that does not begin at 1.
    pub has_lost_bounds: Cell<bool>,
    cells: RefCell<Vec<Entry>>,
}

/// What a cell holds under each of some masks that exclude each other.
type Entry = SmallVec<[(Mask, Held); 1]>;

#[derive(Clone, PartialEq)]
pub enum Held {
    /// For a string, that it is not known.
    Nothing,
    Text(Text),
    Target(Rc<View>),
}

#[derive(Clone, PartialEq)]
pub enum Touch {
    Read,
    /// With the bits of its value, if that is one known number.
    Write(Option<u64>),
    /// A read and a write, which stand for all the turns of these lanes.
    Reduce(Reduction, Axes),
}

pub struct Access {
    pub store: Rc<Store>,
    pub key: Key,
    mask: Mask,
    pub touch: Touch,
}

/// A write of reals, while a loop is watched.
#[derive(Clone)]
pub struct Written {
    pub store: Rc<Store>,
    /// A hash of which they are, whatever the lanes that ran over them.
    pub elements: u64,
    pub mask: Mask,
    /// Unless it is a known array.
    pub value: Option<Node>,
    pub site: Site,
}

#[derive(Clone)]
pub struct Lane {
    pub axis: Axis,
    began: u64,
    mask: Mask,
    /// Its turns have no order to keep.
    is_forall: bool,
}

enum Undo {
    Content(Rc<Store>, Content),
    Cell(Rc<Table>, usize, Entry),
}

/// A point to which all storage can return.
#[derive(Clone, Copy)]
pub struct Trial {
    pub began: u64,
    mask: Mask,
    /// The lengths of the lists at that point.
    trials: usize,
    lanes: usize,
    log: usize,
    undo: usize,
    effects: usize,
    writes: usize,
}

pub struct Memory {
    pub graph: Graph,
    pub mask: Cell<Mask>,
    /// Within WHERE, the elements of the present expression that are computed.
    pub guard: Cell<Mask>,
    clock: Cell<u64>,
    lanes: RefCell<Vec<Lane>>,
    trials: RefCell<Vec<u64>>,
    log: RefCell<Vec<Access>>,
    undo: RefCell<Vec<Undo>>,
    effects: RefCell<Vec<Effect>>,
    writes: RefCell<Vec<Written>>,
    /// How many loops want the writes.
    watchers: Cell<usize>,
    /// The buffers of messages that are on their way, by their requests.
    pub in_flight: RefCell<Vec<(i64, Rc<Store>, Key)>>,
    is_apart: Cell<bool>,
    /// The birth of the oldest storage that has changed since this was last reset.
    pub oldest_changed: Cell<u64>,
}

impl Store {
    pub fn new(name: Name, shape: Shape, birth: Birth, fill: Node) -> Rc<Self> {
        Rc::new(Self {
            name,
            shape,
            birth,
            content: Content::new(fill).into(),
            saved: 0.into(),
            written: 0.into(),
            follows_reals: false.into(),
        })
    }

    fn frame<'a>(&'a self, graph: &'a Graph) -> Frame<'a> {
        Frame { graph, shape: &self.shape, own_lanes: &self.birth.lanes, care: Mask::ALWAYS }
    }

    /// Puts other nodes of the same numbers in the place of those that it holds.
    pub fn rewrite(&self, f: impl FnMut(&Node) -> Node) {
        self.content.borrow_mut().map(f);
    }

    /// A read that is not logged. It is right wherever `care` holds.
    pub fn peek(&self, graph: &Graph, key: &[Part], care: Mask) -> Node {
        graph.pruned(&self.content.borrow().read(Frame { care, ..self.frame(graph) }, key), care)
    }
}

impl Table {
    pub fn new(name: Name, shape: Shape, birth: Birth, is_of_slots: bool, fill: Held) -> Rc<Self> {
        let cells = vec![Entry::from([(Mask::ALWAYS, fill)]); shape.iter().product()];
        Rc::new(Self {
            name,
            shape,
            birth,
            is_of_slots,
            has_lost_bounds: false.into(),
            cells: cells.into(),
        })
    }
}

impl Memory {
    pub fn new(graph: Graph) -> Self {
        let (lanes, trials, log, undo, effects, in_flight, is_apart) = Default::default();
        Self {
            graph,
            mask: Mask::ALWAYS.into(),
            guard: Mask::ALWAYS.into(),
            clock: 0.into(),
            lanes,
            trials,
            log,
            undo,
            effects,
            writes: RefCell::default(),
            watchers: 0.into(),
            in_flight,
            is_apart,
            oldest_changed: u64::MAX.into(),
        }
    }

    pub fn tick(&self) -> u64 {
        self.clock.set(self.clock.get() + 1);
        self.clock.get()
    }

    pub fn birth(&self) -> Birth {
        Birth { time: self.tick(), mask: self.mask.get(), lanes: self.lanes() }
    }

    /// The outermost first.
    pub fn lanes(&self) -> Axes {
        self.lanes.borrow().iter().map(|lane| lane.axis).collect()
    }

    /// For what can be done only in one turn at a time.
    pub fn require_order(&self, what: &str) {
        if let Some(lane) = self.lanes().first() {
            Halt::Carried(*lane, format!("it has {what}")).raise()
        }
    }

    pub fn open_trials(&self) -> usize {
        self.trials.borrow().len()
    }

    /// For what holds from the program's start, wherever it is first needed.
    pub fn apart<T>(&self, body: impl FnOnce() -> T) -> T {
        let outer = (
            self.mask.replace(Mask::ALWAYS),
            self.lanes.take(),
            self.trials.take(),
            self.oldest_changed.get(),
        );
        let was_apart = self.is_apart.replace(true);
        let outcome = Halt::catch(|| self.guarded(Mask::ALWAYS, body));
        self.is_apart.set(was_apart);
        self.mask.set(outer.0);
        self.lanes.replace(outer.1);
        self.trials.replace(outer.2);
        self.oldest_changed.set(outer.3);
        // It may be half done, so it cannot be tried again.
        outcome.unwrap_or_else(|halt| match halt {
            Halt::Refused(reason) => Halt::Exhausted(reason).raise(),
            Halt::Undecided => {
                Halt::Exhausted("this size must be known while tracing".into()).raise()
            }
            other => other.raise(),
        })
    }

    pub fn guarded<T>(&self, guard: Mask, body: impl FnOnce() -> T) -> T {
        let outer = self.guard.replace(guard);
        let result = body();
        self.guard.set(outer);
        result
    }

    /// Where what is being computed counts.
    fn care(&self) -> Mask {
        self.graph.and(self.mask.get(), self.guard.get())
    }

    pub fn read(&self, store: &Rc<Store>, key: &[Part]) -> Node {
        if self.lanes.borrow().last().is_some_and(|lane| store.birth.time < lane.began) {
            self.note(store, key, self.mask.get(), Touch::Read);
        }
        store.peek(&self.graph, key, self.mask.get())
    }

    pub fn write(&self, store: &Rc<Store>, key: &[Part], value: &Node, mask: Mask) {
        if !self.is_apart.get() {
            store.written.set(self.tick());
        }
        self.change(store, key, value, mask, Touch::Write(value.number().map(f64::to_bits)));
    }

    fn change(&self, store: &Rc<Store>, key: &[Part], value: &Node, mask: Mask, touch: Touch) {
        self.prepare(store, key, mask, touch);
        self.note_write(store, key, value, mask);
        store.content.borrow_mut().write(
            store.frame(&self.graph),
            key,
            value,
            mask,
            store.birth.mask,
        );
    }

    /// For elements that move with every open lane, and that several turns may share. `added` gives
    /// the sum of the terms and what it is given.
    pub fn accumulate(&self, store: &Rc<Store>, key: &[Part], added: impl FnOnce(Node) -> Node) {
        let (graph, mask) = (&self.graph, self.mask.get());
        let touch = Touch::Reduce(Reduction::Sum, Axes::new());
        let old = store.peek(graph, key, mask);
        if key::is_box(key) {
            return self.change(store, key, &added(old), mask, touch);
        }
        let terms = self.require_set(&added(Node::Number(0.0, old.dtype())));
        self.prepare(store, key, mask, touch);
        self.note_write(store, key, &terms, mask);
        store.content.borrow_mut().add_at(store.frame(graph), key, &terms, mask);
    }

    fn note_write(&self, store: &Rc<Store>, key: &[Part], value: &Node, mask: Mask) {
        if self.watchers.get() > 0 && value.dtype() == DType::Float {
            let ends = SmallVec::<[_; 4]>::from_iter(key.iter().map(Part::ends));
            self.writes.borrow_mut().push(Written {
                store: store.clone(),
                elements: FxBuildHasher.hash_one(ends),
                mask,
                value: (!value.is_known() || value.axes().is_empty()).then(|| value.clone()),
                site: self.graph.site.borrow().clone(),
            });
        }
    }

    /// Gives the number of the next write.
    pub fn watch_writes(&self) -> usize {
        self.watchers.set(self.watchers.get() + 1);
        self.writes.borrow().len()
    }

    /// Those from this number on, and the number of the next.
    pub fn writes_since(&self, first: usize) -> (Vec<Written>, usize) {
        let mut writes = self.writes.borrow_mut();
        let since = if self.watchers.get() > 1 {
            writes[first..].to_vec()
        } else {
            writes.split_off(first)
        };
        (since, writes.len())
    }

    pub fn stop_watching(&self) {
        if self.watchers.replace(self.watchers.get() - 1) == 1 {
            self.writes.take();
        }
    }

    fn prepare(&self, store: &Rc<Store>, key: &[Part], mask: Mask, touch: Touch) {
        if self
            .in_flight
            .borrow()
            .iter()
            .any(|(_, buffer, part)| Rc::ptr_eq(buffer, store) && key::may_meet(part, key))
        {
            refuse!(
                "this changes `{}` while a message uses it. Wait for the request first",
                store.name
            );
        }
        self.oldest_changed.set(self.oldest_changed.get().min(store.birth.time));
        if let Some(&began) = self.trials.borrow().last().filter(|&&began| store.birth.time < began)
        {
            self.note(store, key, mask, touch);
            if store.saved.replace(began) != began {
                self.undo
                    .borrow_mut()
                    .push(Undo::Content(store.clone(), store.content.borrow().clone()));
            }
        }
    }

    fn note(&self, store: &Rc<Store>, key: &[Part], mask: Mask, touch: Touch) {
        let mut log = self.log.borrow_mut();
        if log.len() >= MOST_ACCESSES {
            Halt::Exhausted("a loop round this line runs too many statements in one turn".into())
                .raise()
        }
        log.push(Access { store: store.clone(), key: key.into(), mask, touch });
    }

    /// Whether [`accumulate`](Self::accumulate) can take these elements.
    pub fn can_accumulate(&self, store: &Store, key: &[Part]) -> bool {
        let (moves, lanes) = (axes_of(key), self.lanes());
        let is_shared = |lane: &Axis| moves.contains(lane) != store.birth.lanes.contains(lane);
        let has_own_copies = || lanes.iter().any(|lane| store.birth.lanes.contains(lane));
        !key.iter().any(Part::is_traced)
            && lanes.iter().all(is_shared)
            && (key::is_box(key) || !has_own_copies())
    }

    /// The open lanes in all of whose turns these elements have so far been one and the same.
    pub fn lanes_across(&self, store: &Store, key: &[Part]) -> Axes {
        let (since, moves) = (store.birth.time.max(store.written.get()), axes_of(key));
        let lanes = self.lanes.borrow();
        let is_known = !key.iter().any(Part::is_traced);
        lanes
            .iter()
            .filter(|lane| is_known && since < lane.began && !moves.contains(&lane.axis))
            .map(|lane| lane.axis)
            .collect()
    }

    /// Combines the elements with the terms of all the turns of `lanes`. Gives the result.
    pub fn reduce(
        &self,
        store: &Rc<Store>,
        key: &[Part],
        lanes: &[Axis],
        kind: Reduction,
        term: &Node,
        idle: &Node,
    ) -> Node {
        let graph = &self.graph;
        let outer =
            self.lanes.borrow().iter().find(|lane| lane.axis == lanes[0]).expect("it is open").mask;
        let term = if self.mask.get() == outer {
            term.clone()
        } else {
            graph.choose(self.mask.get(), term, idle)
        };
        let f = match (kind, idle.dtype()) {
            (Reduction::Min, DType::Bool) => Binary::And,
            (Reduction::Max, DType::Bool) => Binary::Or,
            (Reduction::Min, _) => Binary::Min,
            (Reduction::Max, _) => Binary::Max,
            (Reduction::Sum, _) => Binary::Add,
            (Reduction::Product, _) => Binary::Mul,
        };
        let total =
            graph.binary(f, &store.peek(graph, key, outer), &graph.reduce(kind, &term, lanes));
        self.change(store, key, &total, outer, Touch::Reduce(kind, lanes.into()));
        total
    }

    /// `None` if it differs within the mask.
    pub fn held(&self, table: &Table, at: usize) -> Option<Held> {
        let covers = |(mask, _): &&(Mask, Held)| self.graph.implies(self.mask.get(), *mask);
        table.cells.borrow()[at].iter().find(covers).map(|(_, held)| held.clone())
    }

    pub fn hold(&self, table: &Rc<Table>, at: usize, held: Held) {
        if let Some(lane) = self.lanes.borrow().iter().find(|lane| table.birth.time < lane.began) {
            Halt::Carried(lane.axis, format!("its turns change `{}`", table.name)).raise()
        }
        self.oldest_changed.set(self.oldest_changed.get().min(table.birth.time));
        let (graph, entry) = (&self.graph, &mut table.cells.borrow_mut()[at]);
        if self.trials.borrow().last().is_some_and(|&began| table.birth.time < began) {
            self.undo.borrow_mut().push(Undo::Cell(table.clone(), at, entry.clone()));
        }
        let mut mask = if graph.implies(table.birth.mask, self.mask.get()) {
            Mask::ALWAYS
        } else {
            self.mask.get()
        };
        entry
            .iter()
            .filter(|(_, old)| *old == held)
            .for_each(|(old, _)| mask = graph.or(mask, *old));
        entry.iter_mut().for_each(|(old, _)| *old = graph.without(*old, mask));
        entry.retain(|(old, _)| *old != Mask::NEVER);
        entry.push((mask, held));
    }

    /// For a cell that differs from one turn of a traced loop to the next.
    pub fn forget(&self, table: &Rc<Table>, at: usize) {
        self.hold(table, at, Held::Nothing);
        table.cells.borrow_mut()[at].clear();
    }

    pub fn add_effect(&self, needs: Vec<Node>, emit: impl Fn(&Graph) + 'static) {
        self.effects.borrow_mut().push(Effect {
            site: self.graph.site.borrow().clone(),
            needs,
            emit: Box::new(emit),
        });
    }

    /// Those since a trial began, or else all.
    pub fn take_effects(&self, since: Option<&Trial>) -> Vec<Effect> {
        self.effects.borrow_mut().split_off(since.map_or(0, |trial| trial.effects))
    }

    /// Refuses the statement, or fails the job, if `is_wrong` holds anywhere under the mask.
    pub fn forbid(&self, is_wrong: &Node, message: &dyn Fn() -> String) {
        if is_wrong.number() == Some(0.0) {
            return;
        }
        let (graph, mask) = (&self.graph, self.care());
        let is_wrong = graph.checked(is_wrong);
        if is_wrong.is_known()
            && graph.binary(Binary::And, &graph.possible(mask), &is_wrong).number() == Some(0.0)
        {
            return;
        }
        let is_fine =
            graph.unary(Unary::Not, &graph.binary(Binary::And, &graph.test(mask), &is_wrong));
        let is_repeated = self
            .effects
            .borrow()
            .iter()
            .rev()
            .take(64)
            .any(|effect| matches!(&effect.needs[..], [only] if only.is_same(&is_fine)));
        match is_fine.number() {
            Some(1.0) => {}
            _ if is_fine.is_known() => refuse!("{}", message()),
            _ if is_repeated => {}
            _ => {
                let message = message();
                self.add_effect(vec![is_fine.clone()], move |graph| {
                    ebbtide_model::check(graph.traced(&is_fine, is_fine.axes()), &message)
                });
            }
        }
    }

    /// The same numbers, which are checked to be set wherever the mask holds.
    pub fn require_set(&self, node: &Node) -> Node {
        let graph = &self.graph;
        if node.may_be_unset() {
            let bound =
                graph.select(&graph.possible(self.care()), &graph.shadow(node, true), &0.into());
            if let Some(what) = graph.blame(&bound) {
                let is_unset = graph.binary(Binary::Less, &0.into(), &graph.shadow(node, false));
                self.forbid(&is_unset, &|| format!("this depends on {what}"));
            }
        }
        graph.checked(node)
    }

    pub fn begin(&self) -> Trial {
        let trial = Trial {
            began: self.tick(),
            mask: self.mask.get(),
            trials: self.trials.borrow().len(),
            lanes: self.lanes.borrow().len(),
            log: self.log.borrow().len(),
            undo: self.undo.borrow().len(),
            effects: self.effects.borrow().len(),
            writes: self.writes.borrow().len(),
        };
        self.trials.borrow_mut().push(trial.began);
        trial
    }

    pub fn keep(&self, trial: &Trial) {
        self.trials.borrow_mut().truncate(trial.trials);
        self.lanes.borrow_mut().truncate(trial.lanes);
        if trial.trials == 0 {
            self.log.borrow_mut().truncate(trial.log);
            self.undo.borrow_mut().truncate(trial.undo);
        }
    }

    pub fn undo(&self, trial: &Trial) {
        for undo in self.undo.borrow_mut().drain(trial.undo..).rev() {
            match undo {
                Undo::Content(store, content) => drop(store.content.replace(content)),
                Undo::Cell(table, at, entry) => table.cells.borrow_mut()[at] = entry,
            }
        }
        self.log.borrow_mut().truncate(trial.log);
        self.effects.borrow_mut().truncate(trial.effects);
        self.writes.borrow_mut().truncate(trial.writes);
        self.mask.set(trial.mask);
        self.keep(trial);
    }

    /// What has been written since a trial began, of the storage that was there before it.
    pub fn written(&self, trial: &Trial) -> Vec<(Rc<Store>, Key)> {
        let is_older_write =
            |access: &&Access| access.touch != Touch::Read && access.store.birth.time < trial.began;
        self.log.borrow()[trial.log..]
            .iter()
            .filter(is_older_write)
            .map(|access| (access.store.clone(), access.key.clone()))
            .collect()
    }

    /// Likewise, the cells that now hold something else, each with what it held.
    pub fn changed_cells(&self, trial: &Trial) -> Vec<(Rc<Table>, usize, Option<Held>)> {
        let (mut seen, mut changed) = (rustc_hash::FxHashSet::default(), Vec::new());
        for undo in &self.undo.borrow()[trial.undo..] {
            if let Undo::Cell(table, at, entry) = undo
                && table.birth.time < trial.began
                && seen.insert((Rc::as_ptr(table), *at))
            {
                let before = entry
                    .iter()
                    .find(|(mask, _)| self.graph.implies(trial.mask, *mask))
                    .map(|(_, held)| held.clone());
                changed.extend(
                    (before != self.held(table, *at)).then(|| (table.clone(), *at, before)),
                );
            }
        }
        changed
    }

    pub fn open_lane(&self, trial: &Trial, axis: Axis, is_forall: bool) {
        self.lanes.borrow_mut().push(Lane {
            axis,
            began: trial.began,
            mask: trial.mask,
            is_forall,
        });
    }

    pub fn is_forall(&self, axis: Axis) -> bool {
        self.lanes.borrow().iter().any(|lane| lane.axis == axis && lane.is_forall)
    }

    /// Ends the innermost lane, unless one of its turns depends on another.
    pub fn settle_lane(&self, trial: &Trial) {
        let lane = self.lanes.borrow_mut().pop().expect("one is open");
        let (log, outer) = (self.log.borrow(), self.lanes());
        self.graph.spend((log.len() - trial.log) / 8);
        let (mut places, mut by_store) = (FxHashMap::default(), Vec::<Vec<&Access>>::new());
        for access in log[trial.log..].iter().filter(|access| access.store.birth.time < lane.began)
        {
            let place = *places.entry(Rc::as_ptr(&access.store)).or_insert(by_store.len());
            by_store.resize_with(by_store.len().max(place + 1), Vec::new);
            by_store[place].push(access);
        }
        for accesses in &by_store {
            let store = &accesses[0].store;
            if !(dependence::Record {
                graph: &self.graph,
                lane: &lane,
                outer: &outer,
                store,
                accesses,
            })
            .settle(!lane.is_forall)
            {
                Halt::Carried(
                    lane.axis,
                    format!("`{}` passes from one turn to another", store.name),
                )
                .raise()
            }
        }
    }
}
