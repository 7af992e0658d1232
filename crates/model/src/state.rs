//! What loops carry and branches return: any nest of arrays and requests.

use crate::error::ensure;
use crate::{Request, Traced};
use std::fmt::Debug;

/// Implement this for a struct of your own, to carry it. All that `visit` leaves out must stay as it
/// is, and `Debug` is how that is checked.
pub trait State: Clone + Debug {
    /// Visits every array and request, always in the same order.
    fn visit(&mut self, visitor: &mut dyn FnMut(&mut Carried));
}

/// One part of a state.
#[derive(Clone, Debug)]
pub enum Carried {
    Array(Traced),
    Request(Request),
}

impl Carried {
    fn arrays(&mut self) -> Vec<&mut Traced> {
        match self {
            Self::Array(x) => vec![x],
            Self::Request(request) => request.arrays(),
        }
    }

    fn kind(&self) -> String {
        match self {
            Self::Array(_) => "an array".into(),
            Self::Request(request) => request.kind(),
        }
    }
}

impl State for Carried {
    fn visit(&mut self, visitor: &mut dyn FnMut(&mut Carried)) {
        visitor(self);
    }
}

macro_rules! leaf {
    ($type:ty, $variant:ident) => {
        impl State for $type {
            fn visit(&mut self, visitor: &mut dyn FnMut(&mut Carried)) {
                let mut carried = Carried::$variant(Clone::clone(self));
                visitor(&mut carried);
                if let Carried::$variant(visited) = carried {
                    *self = visited;
                }
            }
        }
    };
}
leaf!(Traced, Array);
leaf!(Request, Request);

impl State for () {
    fn visit(&mut self, _: &mut dyn FnMut(&mut Carried)) {}
}

impl<S: State> State for Vec<S> {
    fn visit(&mut self, visitor: &mut dyn FnMut(&mut Carried)) {
        self.iter_mut().for_each(|part| part.visit(visitor));
    }
}

impl<S: State, const N: usize> State for [S; N] {
    fn visit(&mut self, visitor: &mut dyn FnMut(&mut Carried)) {
        self.iter_mut().for_each(|part| part.visit(visitor));
    }
}

macro_rules! tuple {
    ($($part:ident $position:tt),+) => {
        impl<$($part: State),+> State for ($($part,)+) {
            fn visit(&mut self, visitor: &mut dyn FnMut(&mut Carried)) {
                $(self.$position.visit(visitor);)+
            }
        }
    };
}
tuple!(A 0, B 1);
tuple!(A 0, B 1, C 2);
tuple!(A 0, B 1, C 2, D 3);
tuple!(A 0, B 1, C 2, D 3, E 4);
tuple!(A 0, B 1, C 2, D 3, E 4, F 5);

fn parts(state: &impl State) -> Vec<Carried> {
    let mut parts = Vec::new();
    state.clone().visit(&mut |part| parts.push(part.clone()));
    parts
}

pub(crate) fn flatten(state: &impl State) -> Vec<Traced> {
    parts(state).iter_mut().flat_map(Carried::arrays).map(|x| *x).collect()
}

/// Which parts are requests that have a buffer.
pub(crate) fn buffers(state: &impl State) -> Vec<bool> {
    parts(state).iter().map(|x| matches!(x, Carried::Request(x) if x.has_buffer())).collect()
}

/// Adds the buffers of a state to those that are `wanted`.
pub(crate) fn join_buffers(wanted: &mut [bool], state: &impl State) {
    wanted.iter_mut().zip(buffers(state)).for_each(|(wanted, has)| *wanted |= has);
}

pub(crate) fn with_buffers<S: State>(state: &S, wanted: &[bool]) -> S {
    let (mut state, mut wanted) = (state.clone(), wanted.iter());
    state.visit(&mut |part| {
        if let (Carried::Request(request), Some(&wanted)) = (part, wanted.next()) {
            request.set_buffered(wanted);
        }
    });
    state
}

/// A state of the same form with other arrays.
pub(crate) fn refill<S: State>(form: &S, arrays: &[Traced]) -> S {
    let (mut state, mut arrays) = (form.clone(), arrays.iter());
    state.visit(&mut |part| {
        part.arrays().into_iter().zip(&mut arrays).for_each(|(old, new)| *old = *new);
    });
    state
}

/// The arrays of a state that takes the place of `form`. The builder rejects any change of type
/// that [`conform`] does not mend.
pub(crate) fn flatten_like<S: State>(form: &S, state: &S) -> Vec<Traced> {
    let (wanted, given) = (parts(form), parts(state));
    let (m, n) = (wanted.len(), given.len());
    ensure!(m == n, Shape, "expected {m} arrays or requests from this loop or branch, found {n}");
    for (i, (old, new)) in wanted.iter().zip(&given).enumerate() {
        let (a, b) = (old.kind(), new.kind());
        ensure!(a == b, Shape, "item {i} of this loop or branch is {a}, and then {b}");
    }
    let state = with_buffers(state, &buffers(form));
    flatten(&state).into_iter().zip(flatten(form)).map(|(x, like)| conform(x, like)).collect()
}

/// As [`flatten_like`], for a state that a loop or a branch gives. Only its arrays reach the
/// program, so a change to anything else would be lost.
pub(crate) fn flatten_carried<S: State>(form: &S, state: &S) -> Vec<Traced> {
    let arrays = flatten_like(form, state);
    let rest = |state: &S| {
        let mut state = state.clone();
        let mut parts = parts(form).into_iter();
        state.visit(&mut |part| *part = parts.next().expect("both have as many parts"));
        format!("{state:?}")
    };
    ensure!(
        rest(form) == rest(state),
        Malformed,
        "this loop or branch changes a part of its state that `visit` leaves out, but it is traced \
         only once: make that part a `Traced`, and visit it"
    );
    arrays
}

/// Lets a number stand for an array, and an integer for a float.
pub(crate) fn conform(x: Traced, like: Traced) -> Traced {
    let x = x.cast(like.dtype().join(x.dtype()));
    if x.known().is_some() { x.broadcast_to(&like.shape()) } else { x }
}
