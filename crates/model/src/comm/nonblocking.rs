//! Non-blocking collectives. A rank must not need another to reach its `wait` before it can finish
//! its own, so nothing is forwarded: sums use the engine's tree, and the rest go direct.

use super::collective::{combine, identity, least, operand, rows, settled, with_rows};
use super::ties::{sharing_counted, with_counts};
use super::{Comm, Request, agree, derive};
use crate::error::ensure;
use crate::{Traced, concatenate, index, select, stack, zeros};
use ebbtide_ir::{NOBODY, Reduction, Type};
use std::ops::Range;

impl Comm {
    #[track_caller]
    pub fn ibarrier(&self) -> Request {
        let (nothing, all) = (zeros(&[0]), 0..self.size);
        let call = self.collective("ibarrier".into()).carriable();
        Request::joined(call.trade(nothing, all.clone(), all), |_| zeros(&[0]))
    }

    #[track_caller]
    pub fn ibcast(&self, x: impl Into<Traced>, root: impl Into<Traced>) -> Request {
        let (x, root) = (x.into(), root.into());
        let call = self.rooted(format!("ibcast of {}", x.ty()), root).carriable();
        call.offer_type(x, root);
        call.give_from(root, x);
        call.send_from(root, |_| x);
        Request::joined([call.irecv(&x.ty(), root, 0)], move |data| {
            call.replicated(data[0], Reduction::Sum)
        })
    }

    #[track_caller]
    pub fn isum(&self, x: impl Into<Traced>) -> Request {
        self.start_sum(x.into(), &[], false)
    }

    #[track_caller]
    pub fn iallreduce(&self, x: impl Into<Traced>, kind: Reduction) -> Request {
        let (x, all) = (operand(x.into(), kind), 0..self.size);
        if kind == Reduction::Sum {
            return self.start_sum(x, &x.shape(), false);
        }
        let call = self.collective(format!("iallreduce by {kind:?} of {}", x.ty())).carriable();
        call.give(x, kind);
        call.reducing(x, kind, all.clone(), all)
            .map(move |x| call.replicated(settled(x, kind), kind))
    }

    /// Ranks other than the root get zeros.
    #[track_caller]
    pub fn ireduce(
        &self,
        x: impl Into<Traced>,
        kind: Reduction,
        root: impl Into<Traced>,
    ) -> Request {
        let (x, root) = (x.into(), root.into());
        let call = self.rooted(format!("ireduce by {kind:?} of {}", x.ty()), root);
        // The request remembers its root, so it can stand for another only if that is known.
        let call = if root.known().is_some() { call.carriable() } else { call };
        let is_root = root.eq(self.rank);
        call.iallreduce(x, kind).map(move |result| select(is_root, result, false))
    }

    #[track_caller]
    pub fn ireduce_scatter(&self, x: Traced, kind: Reduction, counts: &[usize]) -> Request {
        let call =
            self.uneven("ireduce_scatter", x, counts, counts.iter().sum(), 0.into()).carriable();
        let own = rows(counts, self.rank..self.rank + 1);
        call.iallreduce(x, kind).map(move |result| result.narrow(0, own.clone()))
    }

    /// As [`minloc`](Self::minloc). The data are the values stacked on their indices.
    #[track_caller]
    pub fn iminloc(&self, value: impl Into<Traced>, index: impl Into<Traced>) -> Request {
        self.extreme("iminloc", 1, value.into(), index.into())
    }

    /// As [`iminloc`](Self::iminloc), for the greatest.
    #[track_caller]
    pub fn imaxloc(&self, value: impl Into<Traced>, index: impl Into<Traced>) -> Request {
        self.extreme("imaxloc", -1, value.into(), index.into())
    }

    #[track_caller]
    fn extreme(&self, name: &str, sign: i64, value: Traced, index: Traced) -> Request {
        let pair = stack(&[sign * value, index.broadcast_to(&value.shape())], 0);
        let call = self.collective(format!("{name} of {}", pair.ty())).carriable();
        let kind = if sign > 0 { Reduction::Min } else { Reduction::Max };
        call.give(value, kind);
        Request::joined(call.trade(pair, 0..self.size, 0..self.size), move |pairs| {
            let pairs = pairs.iter().map(|pair| [0, 1].map(|row| pair.get(index![row])));
            let [value, index] = pairs.reduce(least).expect("a communicator has a rank");
            call.replicated(stack(&[settled(sign * value, kind), index], 0), kind)
        })
    }

    #[track_caller]
    pub fn iscan(&self, x: impl Into<Traced>, kind: Reduction) -> Request {
        let x = operand(x.into(), kind);
        let call = self.collective(format!("iscan by {kind:?} of {}", x.ty())).carriable();
        call.reducing(x, kind, self.rank..self.size, 0..self.rank + 1)
    }

    #[track_caller]
    pub fn iexscan(&self, x: impl Into<Traced>, kind: Reduction) -> Request {
        let x = operand(x.into(), kind);
        let call = self.collective(format!("iexscan by {kind:?} of {}", x.ty())).carriable();
        call.reducing(x, kind, self.rank + 1..self.size, 0..self.rank)
    }

    /// Sends `x` to some ranks, and combines what others send.
    #[track_caller]
    fn reducing(
        &self,
        x: Traced,
        kind: Reduction,
        to: Range<usize>,
        from: Range<usize>,
    ) -> Request {
        let (counts, fold) = (self.tie_counts(x, kind), folding(kind, x.ty()));
        Request::joined(self.trade(with_counts(x, counts), to, from), move |data| {
            if counts.is_some() && !data.is_empty() {
                sharing_counted(data, &fold)
            } else {
                fold(data)
            }
        })
    }

    /// Ranks other than the root get zeros.
    #[track_caller]
    pub fn igather(&self, x: impl Into<Traced>, root: impl Into<Traced>) -> Request {
        self.igatherv(x.into().expand_dims(0), &vec![1; self.size], root)
    }

    #[track_caller]
    pub fn igatherv(&self, x: Traced, counts: &[usize], root: impl Into<Traced>) -> Request {
        let root = root.into();
        let call = self.uneven("igather", x, counts, self.own(counts), root).carriable();
        call.send(x, root, 0);
        if root.known().is_some_and(|root| root != self.rank as f64) {
            return call.irecv(&with_rows(&x.ty(), counts.iter().sum()), NOBODY, 0);
        }
        let is_root = root.eq(self.rank);
        call.receive_rows(&x.ty(), counts, |rank| select(is_root, rank, NOBODY))
    }

    #[track_caller]
    pub fn iallgather(&self, x: impl Into<Traced>) -> Request {
        self.iallgatherv(x.into().expand_dims(0), &vec![1; self.size])
    }

    #[track_caller]
    pub fn iallgatherv(&self, x: Traced, counts: &[usize]) -> Request {
        let call = self.uneven("iallgather", x, counts, self.own(counts), 0.into()).carriable();
        call.give(x, Reduction::Sum);
        (0..self.size).for_each(|rank| call.send(x, rank, 0));
        call.receive_rows(&x.ty(), counts, Traced::from)
            .map(move |all| call.replicated(all, Reduction::Sum))
    }

    #[track_caller]
    pub fn iscatter(&self, x: Traced, root: impl Into<Traced>) -> Request {
        self.iscatterv(x, &vec![1; self.size], root).map(|row| row.get(index![0]))
    }

    #[track_caller]
    pub fn iscatterv(&self, x: Traced, counts: &[usize], root: impl Into<Traced>) -> Request {
        let root = root.into();
        let call = self.uneven("iscatter", x, counts, counts.iter().sum(), root).carriable();
        call.offer_type(x, root);
        call.send_from(root, |rank| x.narrow(0, rows(counts, rank..rank + 1)));
        call.irecv(&with_rows(&x.ty(), self.own(counts)), root, 0)
    }

    #[track_caller]
    pub fn ialltoall(&self, x: Traced) -> Request {
        self.ialltoallv(x, &vec![1; self.size], &vec![1; self.size])
    }

    #[track_caller]
    pub fn ialltoallv(&self, x: Traced, sent: &[usize], received: &[usize]) -> Request {
        let ty = self.check_rows(x, sent, sent.iter().sum());
        let (given, size) = (received.len(), self.size);
        ensure!(given == size, Shape, "{given} counts were given for {size} ranks");
        let row = Type::new(ty.dtype, &ty.shape[1..]);
        let call = self.collective(format!("alltoall of rows of {row}")).carriable();
        let (mut start, own) = (0, self.rank);
        ensure!(
            sent[own] == received[own],
            Shape,
            "a rank must take as many rows as it gives itself"
        );
        for (rank, count) in sent.iter().enumerate() {
            for (from, to, rows) in [(own, rank, count), (rank, own, &received[rank])] {
                let pair = derive(call.id, [from, to].map(usize::to_le_bytes).as_flattened());
                agree(pair, format!("alltoall with {rows} rows from rank {from} to rank {to}"));
            }
            call.send(x.narrow(0, start..start + count), rank, 0);
            start += count;
        }
        call.receive_rows(&ty, received, Traced::from)
    }

    /// Sends `x` to some ranks, and posts receives of its like from others.
    fn trade(&self, x: Traced, to: Range<usize>, from: Range<usize>) -> Vec<Request> {
        to.for_each(|rank| self.send(x, rank, 0));
        from.map(|rank| self.irecv(&x.ty(), rank, 0)).collect()
    }

    /// Sends every rank its part, if this one is the root.
    fn send_from(&self, root: Traced, part: impl Fn(usize) -> Traced) {
        let is_root = root.eq(self.rank);
        if is_root.known() != Some(0.0) {
            (0..self.size).for_each(|rank| self.send(part(rank), select(is_root, rank, NOBODY), 0));
        }
    }

    fn receive_rows(
        &self,
        ty: &Type,
        counts: &[usize],
        source: impl Fn(usize) -> Traced,
    ) -> Request {
        let post = |(rank, &count)| self.irecv(&with_rows(ty, count), source(rank), 0);
        Request::joined(counts.iter().enumerate().map(post), |data| concatenate(data, 0))
    }
}

/// Combines arrays in the order of their ranks.
fn folding(kind: Reduction, ty: Type) -> impl Fn(&[Traced]) -> Traced {
    move |data| {
        let folded = data.iter().copied().reduce(|lower, higher| combine(kind, lower, higher));
        folded.unwrap_or_else(|| identity(kind, &ty))
    }
}
