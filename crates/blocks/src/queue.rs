//! The work that has been asked for since the last batch.

use crate::kept::Name;
use crate::margin::Margin;
use crate::memory::Buffer;
use crate::sinks::Sink;
use crate::sources::Source;
use crate::{DivisionId, Layout};
use ebbtide_ir::{Array, Fused};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

/// A value on every computed cell. It is stored only if a copy of this outlives its batch's queue.
#[derive(Clone)]
pub struct Field(Arc<Handle>);

struct Handle {
    layers: usize,
    /// Its number in the queue, while it has no buffer.
    queued: usize,
    /// A move gives it others. The old buffer lasts while a checkpoint reads it.
    place: Mutex<Option<(Arc<Buffer>, Arc<Layout>)>>,
    /// Until then, what one of its cells needs of the batch's other values.
    reach: Margin,
    /// From then on, how far its buffer is right beyond the block's own cells.
    halo: Mutex<Margin>,
    /// The batch that made it.
    sweep: OnceLock<u64>,
    /// If it is part of a loop's state.
    name: OnceLock<Name>,
}

/// Where a field lay before a move, which is still right since no field changes.
pub(crate) struct Former {
    handle: Weak<Handle>,
    place: (Arc<Buffer>, Arc<Layout>),
    halo: Margin,
}

impl Former {
    pub fn is_of(&self, field: &Field, division: DivisionId) -> bool {
        self.handle.as_ptr() == Arc::as_ptr(&field.0) && self.place.1.division == division
    }
}

impl Field {
    pub(crate) fn as_former(&self) -> Former {
        let (handle, place) = (Arc::downgrade(&self.0), (self.buffer(), self.layout()));
        Former { handle, place, halo: *self.0.halo.lock() }
    }

    pub(crate) fn return_to(&self, Former { place, halo, .. }: Former) {
        (*self.0.place.lock(), *self.0.halo.lock()) = (Some(place), halo);
    }

    pub(crate) fn stored(layers: usize, buffer: Arc<Buffer>, layout: Arc<Layout>) -> Self {
        let (place, (reach, halo, sweep, name)) =
            (Some((buffer, layout)).into(), Default::default());
        Self(Handle { layers, queued: 0, place, reach, halo, sweep, name }.into())
    }

    /// Another handle to a stored field, which no move of this one affects.
    pub(crate) fn pinned(&self) -> Self {
        Self::stored(self.layers(), self.buffer(), self.layout())
    }

    /// That in which it is stored, unless it is still queued.
    pub(crate) fn division(&self) -> Option<DivisionId> {
        self.0.place.lock().as_ref().map(|(_, layout)| layout.division)
    }

    fn is_stored(&self) -> bool {
        self.0.place.lock().is_some()
    }

    pub fn layers(&self) -> usize {
        self.0.layers
    }

    pub(crate) fn reach(&self) -> Margin {
        if self.is_stored() { Margin::default() } else { self.0.reach }
    }

    pub(crate) fn sweep(&self) -> &OnceLock<u64> {
        &self.0.sweep
    }

    pub(crate) fn name(&self) -> &OnceLock<Name> {
        &self.0.name
    }

    /// Gives its halo before and after.
    pub(crate) fn deepen(&self, least: Margin) -> (Margin, Margin) {
        let halo = &mut *self.0.halo.lock();
        (std::mem::replace(halo, halo.max(least)), *halo)
    }

    /// Nothing of a new buffer is right beyond the block's own cells.
    pub(crate) fn rehouse(&self, buffer: Buffer, layout: &Arc<Layout>) {
        *self.0.halo.lock() = Margin::default();
        self.house(buffer, layout);
    }

    pub(crate) fn house(&self, buffer: Buffer, layout: &Arc<Layout>) {
        *self.0.place.lock() = Some((buffer.into(), layout.clone()));
    }

    pub(crate) fn buffer(&self) -> Arc<Buffer> {
        self.0.place.lock().as_ref().expect("the sweep that makes it has been launched").0.clone()
    }

    pub(crate) fn layout(&self) -> Arc<Layout> {
        self.0.place.lock().as_ref().expect("the sweep that makes it has been launched").1.clone()
    }
}

pub enum Work {
    /// With those of its arguments that are no fields.
    Kernel(Arc<Fused>, Vec<Option<Array>>),
    Source(Source),
    Sink(Arc<Sink>),
}

impl Work {
    /// The dense arrays that it holds until its batch has ended.
    pub fn arrays(&self) -> impl Iterator<Item = &Array> {
        let (wholes, other) = match self {
            Self::Kernel(_, wholes) => (&wholes[..], None),
            Self::Source(
                Source::Dense(it, _)
                | Source::Profile(it)
                | Source::Lines(it)
                | Source::Spread(_, it),
            ) => (&[][..], Some(it)),
            Self::Sink(sink) => (&[][..], sink.array()),
        };
        wholes.iter().flatten().chain(other)
    }
}

/// All that decides how a batch runs, or a sweep. Time loops repeat a few of these.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Pattern {
    /// By value.
    pub layers: Vec<usize>,
    /// Those that are made, and must be stored so far beyond the wanted cells.
    pub kept: Vec<(usize, Margin)>,
    pub nodes: Vec<Node>,
    /// The first node of each.
    pub steps: Vec<usize>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Node {
    pub kind: Kind,
    pub args: Vec<Option<usize>>,
    pub outs: Range<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    Kernel(u32),
    Source,
    Sink,
    /// A sink whose result nobody holds.
    Unwanted,
}

#[derive(Default)]
pub struct Queue {
    pattern: Pattern,
    works: Vec<Work>,
    fields: Vec<Field>,
    /// The numbers of the stored fields, by their addresses.
    stored: FxHashMap<usize, usize>,
    /// The widest of its values'.
    pub reach: i32,
}

/// A queue's work, from one exchange of halos to the next.
pub struct Batch {
    pub pattern: Pattern,
    pub works: Vec<Work>,
    /// By value.
    pub fields: Vec<Field>,
    pub steps: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.works.len()
    }

    pub fn steps(&self) -> usize {
        self.pattern.steps.len()
    }

    pub fn begin_step(&mut self) {
        self.pattern.steps.push(self.works.len());
    }

    /// `outs` are the layers of each output, and its reach.
    pub fn push<'a>(
        &mut self,
        work: Work,
        args: impl IntoIterator<Item = Option<&'a Field>>,
        outs: impl IntoIterator<Item = (usize, Margin)>,
    ) -> Vec<Field> {
        let args = args.into_iter().map(|arg| arg.map(|field| self.number(field))).collect();
        let first = self.fields.len();
        for (layers, reach) in outs {
            let (queued, (place, halo, sweep, name)) = (self.fields.len(), Default::default());
            self.reach = self.reach.max(reach.widest());
            self.add(Field(Handle { layers, queued, place, reach, halo, sweep, name }.into()));
        }
        let kind = match &work {
            Work::Kernel(call, _) => Kind::Kernel(call.kernel),
            Work::Source(_) => Kind::Source,
            Work::Sink(_) => Kind::Sink,
        };
        self.pattern.nodes.push(Node { kind, args, outs: first..self.fields.len() });
        self.works.push(work);
        self.fields[first..].into()
    }

    fn add(&mut self, field: Field) {
        self.pattern.layers.push(field.layers());
        self.fields.push(field);
    }

    fn number(&mut self, field: &Field) -> usize {
        if !field.is_stored() {
            return field.0.queued;
        }
        let next = self.fields.len();
        let number = *self.stored.entry(Arc::as_ptr(&field.0).addr()).or_insert(next);
        if number == next {
            self.add(field.clone());
        }
        number
    }

    pub fn close(self) -> Batch {
        let Self { mut pattern, works, fields, .. } = self;
        for (value, Field(handle)) in fields.iter().enumerate() {
            if Arc::strong_count(handle) > 1 && handle.place.lock().is_none() {
                pattern.kept.push((value, Margin::default()));
            }
        }
        for (node, work) in pattern.nodes.iter_mut().zip(&works) {
            if matches!(work, Work::Sink(sink) if Arc::strong_count(sink) == 1) {
                node.kind = Kind::Unwanted;
            }
        }
        Batch { steps: pattern.steps.len(), pattern, works, fields }
    }
}
