//! Blocking collectives. They are made of sends, receives and the engine's sums and searches for
//! the least, so none has a derivative of its own. All but `alltoall` take O(log P) rounds.

use super::request::Pending;
use super::{Comm, Request, is_nobody, ties};
use crate::array::resized;
use crate::error::ensure;
use crate::trace::{self, emit};
use crate::trace::{Claim, Subject};
use crate::{Traced, concatenate, constant, index, insist, select, stack, zeros};
use ebbtide_ir::{DType, MAX_INT, NOBODY, Op, Reduction, ShapeText, Type};
use std::ops::Range;

/// The most elements whose extremes the engine finds. For more, the bytes of their keys and of their
/// exact adjoints would cost more than a tree of messages does.
const MOST_COMPARED: usize = 4096;

/// An extreme value and where it is.
#[derive(Clone, Copy, Debug)]
pub struct Located {
    pub value: Traced,
    pub index: Traced,
}

impl Comm {
    /// Returns once every rank has called it.
    #[track_caller]
    pub fn barrier(&self) {
        let call = self.collective("barrier".into());
        call.engine_sum(zeros(&[0]), Type::new(DType::Float, &[0]), 0).wait();
    }

    /// The root's `x`, on every rank. Elsewhere `x` gives only the type.
    #[track_caller]
    pub fn bcast(&self, x: impl Into<Traced>, root: impl Into<Traced>) -> Traced {
        let (x, root) = (x.into(), root.into());
        let call = self.rooted(format!("bcast of {}", x.ty()), root);
        call.offer_type(x, root);
        call.give_from(root, x);
        call.replicated(call.spread(x, root, 0), Reduction::Sum)
    }

    /// The type of the array that `root` gives to the next `bcast` or `scatter`, for ranks that
    /// cannot tell. They learn it while tracing, so the model may be called again.
    #[track_caller]
    pub fn root_type(&self, root: usize) -> Type {
        self.world_rank(root.into(), false);
        trace::notices::<Type>(self.next_call(), root..root + 1).remove(0)
    }

    /// The sum of all elements on all ranks, rounded once, so the same however they are divided.
    #[track_caller]
    pub fn sum(&self, x: impl Into<Traced>) -> Traced {
        self.sums(x.into(), 0)
    }

    /// The sums over all ranks and over all but the first `axes` axes, in one exchange.
    #[track_caller]
    pub fn sums(&self, x: Traced, axes: usize) -> Traced {
        let shape = x.shape();
        ensure!(axes <= shape.len(), Shape, "shape {} has no {axes} axes", ShapeText(&shape));
        self.start_sum(x, &shape[..axes], true).wait().data
    }

    /// The sum of each layer, for a solver's test. It is no term of the model's, so it may take in
    /// land, halos, and what several ranks hold.
    #[track_caller]
    pub(crate) fn tally(&self, layers: Traced) -> Traced {
        let call = self.collective("a solver's test on all the ranks of its `comm`".into());
        let start = crate::trace::Moment::now().0;
        let request = call.engine_sum(layers, Type::new(DType::Float, &layers.shape()[..1]), 0);
        let made = start..crate::trace::Moment::now().0;
        crate::trace::with(|recorder| recorder.collections.push(made));
        call.replicated(request.wait().data, Reduction::Sum)
    }

    /// The sums along the last axis and over all ranks, of which the caller tells the proof.
    #[track_caller]
    pub(crate) fn sum_rows(&self, rows: Traced) -> Traced {
        let shape = rows.shape();
        let totals = Type::new(DType::Float, &shape[..shape.len() - 1]);
        let call = self.collective(format!("sum along an axis into {totals}"));
        call.replicated(call.engine_sum(rows, totals, 0).wait().data, Reduction::Sum)
    }

    #[track_caller]
    pub(crate) fn start_sum(&self, x: Traced, shape: &[usize], blocking: bool) -> Request {
        let totals = Type::new(x.dtype().join(DType::Int), shape);
        let call = match blocking {
            true => self.collective(format!("sum into {totals}")),
            false => self.collective(format!("non-blocking sum into {totals}")).carriable(),
        };
        call.give(x, Reduction::Sum);
        let request = call.engine_sum(x, totals, 0);
        Request::joined([request], move |totals| call.replicated(totals[0], Reduction::Sum))
    }

    #[track_caller]
    fn engine_sum(&self, x: Traced, totals: Type, keys: usize) -> Request {
        let (context, group) = (self.context, self.group.clone());
        let handle = emit(Op::StartSum { context, group, totals: totals.elements(), keys }, &[x]);
        Request::new(handle, Pending::Sum { context, totals })
    }

    /// Element by element, the least of the ranks' keys, compared in order. Of ranks that tie in
    /// all, the lowest wins. A NaN is the least of all.
    #[track_caller]
    fn least_keys<const N: usize>(&self, own: [Traced; N]) -> [Traced; N] {
        let rank = constant(DType::Int, &own[0].shape(), &[self.rank as f64]);
        let rows = stack(&[&own[..], &[rank]].concat(), 0);
        let least = self.engine_sum(rows, rows.ty(), N + 1).wait().data;
        std::array::from_fn(|i| least.get(index![i]).cast(own[i].dtype()))
    }

    /// The sums of the ranks' arrays element by element, within this collective call.
    #[track_caller]
    pub(super) fn add_up(&self, x: Traced) -> Traced {
        let call = self.collective(format!("sum of {}", x.ty()));
        match x.size() <= 2 * MOST_COMPARED {
            true => call.engine_sum(x, x.ty(), 0).wait().data,
            false => call.all_fold([x], |[a], [b]| [a + b])[0],
        }
    }

    fn compares_in_engine(&self, x: Traced) -> bool {
        self.size > 1 && x.size() <= MOST_COMPARED
    }

    /// Combines the ranks' arrays element by element. Sums are exact. The least or greatest values
    /// that tie share the derivative equally, as do the elements of which they are the extremes.
    #[track_caller]
    pub fn allreduce(&self, x: impl Into<Traced>, kind: Reduction) -> Traced {
        let x = x.into();
        if kind == Reduction::Sum {
            return self.sums(x, x.shape().len());
        }
        let call = self.collective(format!("allreduce by {kind:?} of {}", x.ty()));
        call.give(x, kind);
        let flip = |x: Traced| if x.dtype() == DType::Bool { !x } else { -x };
        let find = |x: Traced| match (kind, call.compares_in_engine(x)) {
            (Reduction::Min, true) => call.least_keys([x])[0],
            (Reduction::Max, true) => flip(call.least_keys([flip(x)])[0]),
            _ => call.all_fold([operand(x, kind)], |[a], [b]| [combine(kind, a, b)])[0],
        };
        let all = match self.tie_counts(x, kind) {
            Some(counts) => call.sharing_ties(x, counts, find),
            None => find(x),
        };
        let all = call.replicated(settled(all, kind), kind);
        match self.has_all_ranks() {
            true => Claim::without_grid(Subject::OverRanks { kind }, &[x], all),
            false => all,
        }
    }

    /// As [`allreduce`](Self::allreduce), but for the root alone. Other ranks get `None`, or zeros
    /// if the root is traced.
    #[track_caller]
    pub fn reduce(
        &self,
        x: impl Into<Traced>,
        kind: Reduction,
        root: impl Into<Traced>,
    ) -> Option<Traced> {
        let (x, root) = (x.into(), root.into());
        let call = self.rooted(format!("reduce by {kind:?} of {}", x.ty()), root);
        call.on_root(call.allreduce(x, kind), root)
    }

    /// Reduces element by element, and gives each rank its `counts` rows of the result.
    #[track_caller]
    pub fn reduce_scatter(&self, x: Traced, kind: Reduction, counts: &[usize]) -> Traced {
        let call = self.uneven("reduce_scatter", x, counts, counts.iter().sum(), 0.into());
        call.allreduce(x, kind).narrow(0, rows(counts, self.rank..self.rank + 1))
    }

    /// Element by element, the least of the ranks' values and its index. Ties go to the lowest
    /// index, so with global indices the result and its derivative do not depend on the rank count.
    #[track_caller]
    pub fn minloc(&self, value: impl Into<Traced>, index: impl Into<Traced>) -> Located {
        let value = value.into();
        self.locate(Reduction::Min, value, Located { value, index: index.into() })
    }

    /// As [`minloc`](Self::minloc), for the greatest.
    #[track_caller]
    pub fn maxloc(&self, value: impl Into<Traced>, index: impl Into<Traced>) -> Located {
        let value = value.into();
        self.locate(Reduction::Max, value, Located { value, index: index.into() })
    }

    /// The least or the greatest of the ranks' `own`, which each has found `among` its elements.
    #[track_caller]
    pub(crate) fn locate(&self, kind: Reduction, among: Traced, own: Located) -> Located {
        let signed = |x: Traced| if kind == Reduction::Max { -x } else { x };
        let value = signed(own.value);
        let call = self.collective(format!("minloc or maxloc of {}", value.ty()));
        call.give(among, kind);
        let given = own.index;
        let own = [value, given.broadcast_to(&value.shape())];
        let [value, index] = match call.compares_in_engine(value) {
            true => call.least_keys(own),
            false => call.all_fold(own, least),
        };
        let [value, index] =
            [settled(signed(value), kind), index].map(|x| call.replicated(x, kind));
        call.find(given, index);
        Located { value, index }
    }

    /// The least of all elements on all ranks, and its index. `index` numbers the elements, each
    /// differently. Ties go to the lowest index. A rank may have no elements.
    #[track_caller]
    pub fn min_of_all(&self, x: Traced, index: impl Into<Traced>) -> Located {
        let among = x;
        let index = index.into().broadcast_to(&x.shape()).ravel().pad(&[(0, 1)], MAX_INT as i64);
        let worst = if x.dtype() == DType::Float { f64::INFINITY } else { MAX_INT };
        let x = x.ravel().pad(&[(0, 1)], constant(x.dtype().join(DType::Int), &[], &[worst]));
        let wins = x.eq(x.stop_gradient().min()) | x.isnan();
        let position = select(wins, index, MAX_INT as i64).argmin(0);
        let own = Located { value: x.gather(position, 0), index: index.gather(position, 0) };
        self.locate(Reduction::Min, among, own)
    }

    /// As [`min_of_all`](Self::min_of_all), for the greatest.
    #[track_caller]
    pub fn max_of_all(&self, x: Traced, index: impl Into<Traced>) -> Located {
        let Located { value, index } = self.min_of_all(-x, index);
        Located { value: settled(-value, Reduction::Max), index }
    }

    /// Combines the arrays of the ranks up to and including this one.
    #[track_caller]
    pub fn scan(&self, x: impl Into<Traced>, kind: Reduction) -> Traced {
        let mut x = operand(x.into(), kind);
        let call = self.collective(format!("scan by {kind:?} of {}", x.ty()));
        let counts = self.tie_counts(x, kind);
        let may_tie = counts.is_some();
        x = ties::with_counts(x, counts);
        for distance in self.distances() {
            match call.pass_up(x, distance) {
                Some(lower) if may_tie => x = ties::joined(lower, x, |a, b| combine(kind, a, b)),
                Some(lower) => x = combine(kind, lower, x),
                None => {}
            }
        }
        if may_tie { x.get(index![0]) } else { x }
    }

    /// Combines the arrays of the ranks before this one. Rank 0 gets the reduction's identity.
    #[track_caller]
    pub fn exscan(&self, x: impl Into<Traced>, kind: Reduction) -> Traced {
        let x = x.into();
        let call = self.collective(format!("exscan by {kind:?} of {}", x.ty()));
        let inclusive = call.scan(x, kind);
        call.pass_up(inclusive, 1).unwrap_or_else(|| identity(kind, &inclusive.ty()))
    }

    /// Stacks the ranks' arrays on the root. Other ranks get `None`, or zeros if the root is traced.
    #[track_caller]
    pub fn gather(&self, x: impl Into<Traced>, root: impl Into<Traced>) -> Option<Traced> {
        self.gatherv(x.into().expand_dims(0), &vec![1; self.size], root)
    }

    /// As [`gather`](Self::gather), but joins `counts` rows from each rank.
    #[track_caller]
    pub fn gatherv(&self, x: Traced, counts: &[usize], root: impl Into<Traced>) -> Option<Traced> {
        let root = root.into();
        let call = self.uneven("gather", x, counts, self.own(counts), root);
        let whole = with_rows(&x.ty(), counts.iter().sum());
        call.give(x, Reduction::Sum);
        let joined = call.join_on_first(x, counts);
        let rows = call.hand_over(joined, &whole, 0.into(), root)?;
        // With a traced root every rank gets an array, and all but one get zeros.
        Some(root.known().map_or(rows, |_| call.replicated(rows, Reduction::Sum)))
    }

    #[track_caller]
    pub fn allgather(&self, x: impl Into<Traced>) -> Traced {
        self.allgatherv(x.into().expand_dims(0), &vec![1; self.size])
    }

    #[track_caller]
    pub fn allgatherv(&self, x: Traced, counts: &[usize]) -> Traced {
        let call = self.uneven("allgather", x, counts, self.own(counts), 0.into());
        let whole = with_rows(&x.ty(), counts.iter().sum());
        call.give(x, Reduction::Sum);
        let joined = call.join_on_first(x, counts).unwrap_or_else(|| blank(&whole));
        call.replicated(call.spread(joined, 0.into(), 1), Reduction::Sum)
    }

    /// Gives each rank its row of the root's `x`. Elsewhere `x` gives only the type.
    #[track_caller]
    pub fn scatter(&self, x: Traced, root: impl Into<Traced>) -> Traced {
        self.scatterv(x, &vec![1; self.size], root).get(index![0])
    }

    /// As [`scatter`](Self::scatter), with `counts` rows for each rank.
    #[track_caller]
    pub fn scatterv(&self, x: Traced, counts: &[usize], root: impl Into<Traced>) -> Traced {
        let root = root.into();
        let call = self.uneven("scatter", x, counts, counts.iter().sum(), root);
        call.offer_type(x, root);
        let held = rows(counts, self.subtree(self.rank));
        let first = call.hand_over(Some(x), &x.ty(), root, 0.into());
        let x = match self.parent() {
            Some(parent) => call.recv(&with_rows(&x.ty(), held.len()), parent, 0).data,
            None => first.expect("rank 0 is given the whole"),
        };
        let part = |ranks| {
            let Range { start, end } = rows(counts, ranks);
            x.narrow(0, start - held.start..end - held.start)
        };
        self.children().rev().for_each(|child| call.send(part(self.subtree(child)), child, 0));
        part(self.rank..self.rank + 1)
    }

    /// Sends row `i` to rank `i`, and returns a row from each rank.
    #[track_caller]
    pub fn alltoall(&self, x: Traced) -> Traced {
        let ty = self.check_rows(x, &vec![1; self.size], self.size);
        let (row, ranks) = (Type::new(ty.dtype, &ty.shape[1..]), self.size as u64);
        let call = self.collective(format!("alltoall of one row of {row} each"));
        // Written out, the loops would make the program grow with the square of the ranks.
        crate::for_loop(ranks, (), |(), rank| call.send(x.gather(rank, 0), rank, 0));
        crate::for_loop(ranks, constant(ty.dtype, &ty.shape, &[0.0]), |all, rank| {
            all.scatter(rank, 0, call.recv(&row, rank, 0).data, false)
        })
    }

    /// Sends `sent[i]` rows to rank `i`, and joins `received[i]` rows from each.
    #[track_caller]
    pub fn alltoallv(&self, x: Traced, sent: &[usize], received: &[usize]) -> Traced {
        self.ialltoallv(x, sent, received).wait().data
    }

    /// Sends rank `i` the first `counts[i]` rows of `x[i]`, where the counts are traced. Returns
    /// what came from each rank, padded with zeros, and how many rows that was.
    #[track_caller]
    pub fn alltoall_first(&self, x: Traced, counts: Traced) -> (Traced, Traced) {
        let (ty, size) = (x.ty(), self.size);
        let fits = ty.shape.len() >= 2 && ty.shape[0] == size && *counts.shape() == [size];
        ensure!(fits, Shape, "expected rows and a count for each of {size} ranks, not {ty}");
        // The turns of the loops around it are calls of their own, in one context.
        let turns = trace::with(|recorder| recorder.turns);
        let bound = self.bound.map(|elements| elements.saturating_mul(turns as usize));
        let call = Comm { bound, ..self.collective(format!("alltoall of up to {ty}")) };
        let row: usize = ty.shape[2..].iter().product();
        for rank in 0..size {
            call.send_first(x.get(index![rank]), counts.get(index![rank]) * row, rank, 0);
        }
        let room = Type::new(ty.dtype, &ty.shape[1..]);
        let messages = (0..size).map(|rank| call.recv(&room, rank, 0));
        let (data, counts): (Vec<_>, Vec<_>) = messages.map(|m| (m.data, m.count)).unzip();
        (stack(&data, 0), stack(&counts, 0).floor_divide(row.max(1)))
    }
}

/// The checks that collectives share.
impl Comm {
    #[track_caller]
    pub(super) fn rooted(&self, call: String, root: Traced) -> Comm {
        let (ty, size) = (root.ty(), self.size);
        ensure!(ty == Type::scalar(DType::Int), DType, "a root must be one integer, not {ty}");
        let (exists, problem) = (root.ge(0) & root.lt(size), format!("is not one of {size} ranks"));
        match root.known() {
            Some(root) => {
                ensure!(exists.known() == Some(1.0), Bounds, "root {root} {problem}");
                self.collective(format!("{call} with root {root}"))
            }
            None => {
                insist(exists, &format!("the root {problem}"));
                self.collective(format!("{call} with a traced root"))
            }
        }
    }

    /// Starts a collective that deals in `counts` rows a rank, where `x` must have `own` rows.
    #[track_caller]
    pub(super) fn uneven(
        &self,
        name: &str,
        x: Traced,
        counts: &[usize],
        own: usize,
        root: Traced,
    ) -> Comm {
        let whole = with_rows(&self.check_rows(x, counts, own), counts.iter().sum());
        let even = counts.iter().all(|&count| count == counts[0]);
        let pieces = if even { String::new() } else { format!(" in pieces of {counts:?}") };
        self.rooted(format!("{name} of {whole}{pieces}"), root)
    }

    #[track_caller]
    pub(super) fn check_rows(&self, x: Traced, counts: &[usize], own: usize) -> Type {
        let (ty, size, given) = (x.ty(), self.size, counts.len());
        ensure!(given == size, Shape, "{given} counts were given for {size} ranks");
        let shape = ShapeText(&ty.shape);
        ensure!(ty.shape.first() == Some(&own), Shape, "expected {own} rows, not shape {shape}");
        ty
    }

    pub(super) fn own(&self, counts: &[usize]) -> usize {
        counts.get(self.rank).map_or(0, |count| *count)
    }

    pub(super) fn offer_type(&self, x: Traced, root: Traced) {
        if root.known() == Some(self.rank as f64) {
            trace::announce(self.id, self.rank, x.ty());
        }
    }

    /// What a traced root broadcasts is taken as written.
    #[track_caller]
    pub(super) fn give_from(&self, root: Traced, x: Traced) {
        if root.known() == Some(self.rank as f64) {
            self.give(x, Reduction::Sum);
        }
    }

    pub(super) fn on_root(&self, x: Traced, root: Traced) -> Option<Traced> {
        let is_root = root.eq(self.rank);
        match is_root.known() {
            Some(truth) => (truth == 1.0).then_some(x),
            None => Some(select(is_root, x, Traced::from(false))),
        }
    }
}

/// A binomial tree. Each rank heads a run of consecutive ranks, so folding keeps their order.
impl Comm {
    fn distances(&self) -> impl DoubleEndedIterator<Item = usize> + use<> {
        (0..self.size.next_power_of_two().ilog2()).map(|level| 1 << level)
    }

    fn subtree(&self, head: usize) -> Range<usize> {
        let reach = 1usize.checked_shl(head.trailing_zeros()).unwrap_or(self.size);
        head..(head + reach).min(self.size)
    }

    fn parent(&self) -> Option<usize> {
        (self.rank > 0).then(|| self.rank & (self.rank - 1))
    }

    fn children(&self) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let Range { start, end } = self.subtree(self.rank);
        self.distances().map(move |distance| start + distance).filter(move |&child| child < end)
    }

    /// Broadcasts down the tree, turned so that `root` heads it.
    fn spread(&self, mut x: Traced, root: Traced, tag: usize) -> Traced {
        let place = (Traced::from(self.rank) - root) % self.size;
        let peer = |exists: Traced, place: Traced| match exists.known() {
            Some(0.0) => NOBODY.into(),
            _ => select(exists, (place + root) % self.size, NOBODY),
        };
        for distance in self.distances().rev() {
            let (in_pair, child) = (place % (2 * distance), place + distance);
            self.send(x, peer(in_pair.eq(0) & child.lt(self.size), child), tag);
            let parent = peer(in_pair.eq(distance), place - distance);
            if !is_nobody(parent) {
                x = select(parent.ne(NOBODY), self.recv(&x.ty(), parent, tag).data, x);
            }
        }
        x
    }

    /// Folds up the tree, and gives every rank the result.
    pub(crate) fn all_fold<const N: usize>(
        &self,
        mut own: [Traced; N],
        fold: impl Fn([Traced; N], [Traced; N]) -> [Traced; N],
    ) -> [Traced; N] {
        for child in self.children() {
            own = fold(own, std::array::from_fn(|i| self.recv(&own[i].ty(), child, i).data));
        }
        if let Some(parent) = self.parent() {
            own.iter().enumerate().for_each(|(i, &x)| self.send(x, parent, i));
        }
        std::array::from_fn(|i| self.spread(own[i], 0.into(), N + i))
    }

    fn join_on_first(&self, x: Traced, counts: &[usize]) -> Option<Traced> {
        let room = |child| with_rows(&x.ty(), rows(counts, self.subtree(child)).len());
        let received = self.children().map(|child| self.recv(&room(child), child, 0).data);
        let joined = concatenate(&Vec::from_iter([x].into_iter().chain(received)), 0);
        let Some(parent) = self.parent() else { return Some(joined) };
        self.send(joined, parent, 0);
        None
    }

    /// Moves an array between the head of the tree and the root, either of which may be traced.
    fn hand_over(&self, x: Option<Traced>, ty: &Type, from: Traced, to: Traced) -> Option<Traced> {
        if from.eq(to).known() == Some(1.0) {
            return x.filter(|_| from.known() == Some(self.rank as f64));
        }
        if let Some(x) = x {
            self.send(x, select(from.eq(self.rank), to, NOBODY), 1);
        }
        let source = select(to.eq(self.rank), from, NOBODY);
        (!is_nobody(source)).then(|| self.recv(ty, source, 1).data)
    }

    /// Sends `x` to the rank `distance` above, and receives from the one as far below.
    fn pass_up(&self, x: Traced, distance: usize) -> Option<Traced> {
        if self.rank + distance < self.size {
            self.send(x, self.rank + distance, 0);
        }
        self.rank.checked_sub(distance).map(|lower| self.recv(&x.ty(), lower, 0).data)
    }
}

/// The rows that belong to a run of ranks.
pub(super) fn rows(counts: &[usize], ranks: Range<usize>) -> Range<usize> {
    counts[..ranks.start].iter().sum()..counts[..ranks.end].iter().sum()
}

pub(super) fn with_rows(ty: &Type, rows: usize) -> Type {
    Type::new(ty.dtype, &resized(&ty.shape, 0, rows))
}

fn blank(ty: &Type) -> Traced {
    constant(ty.dtype, &ty.shape, &[0.0])
}

/// `x` with the element type that reducing it gives.
#[track_caller]
pub(super) fn operand(x: Traced, kind: Reduction) -> Traced {
    match kind {
        Reduction::Sum | Reduction::Product => x.cast(x.dtype().join(DType::Int)),
        Reduction::Min | Reduction::Max => x.cast(x.dtype()),
    }
}

/// Makes an extreme of zero positive. Which of two zeros wins depends on how they are divided.
#[track_caller]
pub(super) fn settled(x: Traced, kind: Reduction) -> Traced {
    let is_extreme = matches!(kind, Reduction::Min | Reduction::Max);
    if is_extreme && x.dtype() == DType::Float { x + 0.0 } else { x }
}

pub(super) fn combine(kind: Reduction, lower: Traced, higher: Traced) -> Traced {
    match kind {
        Reduction::Sum => lower + higher,
        Reduction::Product => lower * higher,
        Reduction::Min => select(higher.lt(lower) | higher.isnan(), higher, lower),
        Reduction::Max => select(higher.gt(lower) | higher.isnan(), higher, lower),
    }
}

pub(super) fn identity(kind: Reduction, ty: &Type) -> Traced {
    let (least, greatest) = match ty.dtype {
        DType::Float => (f64::NEG_INFINITY, f64::INFINITY),
        DType::Int => (-MAX_INT, MAX_INT),
        DType::Bool => (0.0, 1.0),
    };
    let number = match kind {
        Reduction::Sum => 0.0,
        Reduction::Product => 1.0,
        Reduction::Min => greatest,
        Reduction::Max => least,
    };
    constant(ty.dtype, &ty.shape, &[number])
}

/// The lesser of two values with their indices. A NaN is the least of all.
pub(super) fn least([a, i]: [Traced; 2], [b, j]: [Traced; 2]) -> [Traced; 2] {
    let tie = a.eq(b) | a.isnan() & b.isnan();
    let second_wins = select(tie, j.lt(i), b.lt(a) | b.isnan());
    [select(second_wins, b, a), select(second_wins, j, i)]
}
