//! MPI's collective calls.

use super::{Arguments, FIRST_DERIVED_TYPE, Team};
use crate::graph::{Node, dimensions, is_mark};
use crate::halt::{refuse, require};
use crate::memory::{Numeric, Subscript, Type, View};
use crate::run::Machine;
use crate::run::arithmetic::Numbers;
use crate::run::expressions::Value;
use ebbtide_model::{Comm, Reduction, Traced, check, concatenate};

impl Machine {
    /// What these ranks know while tracing, if each knows all of its buffer. So a size that one rank has
    /// read from a file is known to all.
    fn told(
        &self,
        team: &Team,
        tellers: std::ops::Range<usize>,
        own: impl FnOnce() -> Option<Vec<f64>>,
    ) -> Option<Vec<Vec<f64>>> {
        self.runs_once().then_some(())?;
        self.graph().perform(&self.memory.take_effects(None));
        ebbtide_model::set_site(&self.site());
        let own = tellers.contains(&team.comm.rank()).then(own).flatten();
        let mark = self.spoilt("what was unset on the rank that sent it", "");
        let adopted = |numbers: &[f64]| {
            Vec::from_iter(numbers.iter().map(|&x| if is_mark(x) { mark } else { x }))
        };
        team.comm
            .tell(tellers, own.map(Into::into))
            .into_iter()
            .map(|numbers| numbers.as_deref().map(adopted))
            .collect()
    }

    fn known_elements(&self, buffer: &View) -> Option<Vec<f64>> {
        let x = self.load(buffer).numbers();
        x.node.is_known().then(|| self.graph().spread(&x.node, &dimensions(&x.shape)).into())
    }

    fn store_elements(&self, buffer: &View, elements: Vec<f64>) {
        let (&Type::Numeric(ty), shape) = (&buffer.ty, buffer.shape()) else {
            unreachable!("a buffer has numbers")
        };
        require!(elements.len() == buffer.size(), "the ranks give different counts here");
        self.assign(
            buffer,
            &Numbers {
                node: self.graph().known(&dimensions(&shape), ty.dtype(), elements),
                imaginary: None,
                ty,
                shape,
            }
            .into(),
        );
    }

    /// Integers that all ranks know. Reals are left to the job, since each such call has ranks traced again.
    fn told_by_all(&self, team: &Team, buffer: &View) -> Option<Vec<Vec<f64>>> {
        (!matches!(buffer.ty, Type::Numeric(Numeric::Real(_)))).then_some(())?;
        self.told(team, 0..team.comm.size(), || {
            self.known_elements(buffer).filter(|all| !all.iter().any(|&x| is_mark(x)))
        })
    }

    pub(super) fn collective(&self, name: &str, a: Arguments) -> Option<usize> {
        match name {
            "bcast" => self.broadcast(a),
            "allreduce" | "reduce" => self.reduce_over_ranks(a, name == "reduce"),
            "allgather" | "gather" | "allgatherv" | "gatherv" => {
                return Some(self.gather(a, !name.starts_with("all"), name.ends_with('v')));
            }
            "scatter" => {
                let (team, count) = (a.team(7), a.integer(4));
                let (root, target) = (a.root(6, &team), a.buffer(3, count, 5));
                let (ranks, Type::Numeric(ty)) = (team.comm.size(), target.ty.clone()) else {
                    return None;
                };
                let nothing = Numbers {
                    shape: [ranks * target.size()][..].into(),
                    ..Numbers::scalar(Node::Number(0.0, ty.dtype()), ty)
                };
                let all = if team.comm.rank() == root {
                    self.load(&a.buffer(0, a.integer(1) * ranks as i64, 2)).numbers()
                } else {
                    nothing
                };
                self.deliver(&[all], &target, move |x| {
                    team.comm.scatter(x[0].reshape(&[ranks, x[0].size() / ranks]), root)
                });
            }
            _ => return None,
        }
        [("bcast", 5), ("allreduce", 6), ("reduce", 7), ("scatter", 8)]
            .iter()
            .find(|row| row.0 == name)
            .map(|row| row.1)
    }

    fn broadcast(&self, a: Arguments) {
        let (team, count) = (a.team(4), a.integer(1));
        let root = a.root(3, &team);
        let whole = self.target(self.examined(Some(a.expression(0))));
        if let Type::Text(length) = whole.ty {
            require!(
                count as usize == length * whole.size(),
                "a string can be broadcast only as a whole"
            );
            self.require_once("a broadcast of a string");
            for element in whole.elements(self.graph()) {
                let told = self.told(&team, root..root + 1, || {
                    Some(self.load_text(&element, length).ok()?.iter().map(|&c| c.into()).collect())
                });
                self.assign(
                    &element,
                    &told.map_or(Value::Text(Err(0)), |told| {
                        Value::text(Vec::from_iter(told[0].iter().map(|&c| c as u8)))
                    }),
                );
            }
            return;
        }
        let buffer = a.buffer(0, count, 2);
        if let Some(mut told) = self.told(&team, root..root + 1, || self.known_elements(&buffer)) {
            return self.store_elements(&buffer, told.remove(0));
        }
        let own = self.load(&buffer).numbers();
        let own = if team.comm.rank() == root {
            own
        } else {
            own.with(Node::Number(0.0, own.ty.dtype()), own.ty)
        };
        self.deliver(&[own], &buffer, move |x| team.comm.bcast(x[0], root));
    }

    fn reduce_over_ranks(&self, a: Arguments, has_root: bool) {
        let (team, count) = (a.team(5 + usize::from(has_root)), a.integer(2));
        let own = a.buffer(usize::from(a.is(0, "mpi_in_place")), count, 3);
        let receives = !has_root || a.root(5, &team) == team.comm.rank();
        let target =
            if receives { a.buffer(1, count, 3) } else { self.temporary(&own.ty, &own.shape()) };
        let is_logical = matches!(own.ty, Type::Numeric(Numeric::Logical));
        let (kind, f): (_, fn(f64, f64) -> f64) = match (a.integer(4), is_logical) {
            (1, false) => (Reduction::Sum, |a, b| a + b),
            (2, false) | (5, true) => (Reduction::Min, f64::min),
            (3, false) | (6, true) => (Reduction::Max, f64::max),
            (4, false) => (Reduction::Product, |a, b| a * b),
            _ => refuse!("this operation cannot be traced for a {}", own.ty),
        };
        match self.told_by_all(&team, &own) {
            Some(all) => self.store_elements(
                &target,
                all.into_iter()
                    .reduce(|a, b| a.iter().zip(b).map(|(&a, b)| f(a, b)).collect())
                    .unwrap_or_default(),
            ),
            None => self.deliver(&[self.load(&own).numbers()], &target, move |x| {
                team.comm.allreduce(x[0], kind)
            }),
        }
        if matches!(kind, Reduction::Sum | Reduction::Product) {
            let total = self.load(&target).numbers();
            self.assign(
                &target,
                &total.with(self.fitted(total.node.clone(), total.ty), total.ty).into(),
            );
        }
    }

    fn gather(&self, a: Arguments, has_root: bool, has_counts: bool) -> usize {
        let last = 7 + usize::from(has_root) + usize::from(has_counts);
        let (team, own) = (a.team(last - 1), a.buffer(0, a.integer(1), 2));
        let (ranks, receives) =
            (team.comm.size(), !has_root || a.root(last - 2, &team) == team.comm.rank());
        let counts = match has_counts {
            false => vec![own.size(); ranks],
            // Only the root need have the counts.
            true if has_root && !receives && !self.runs_once() => vec![0; ranks],
            true if has_root && self.runs_once() => {
                let told = self
                    .told(&team, 0..ranks, || Some(vec![own.size() as f64]))
                    .expect("every rank knows its count");
                told.iter().map(|count| count[0] as usize).collect()
            }
            true => {
                a.integers(4, ranks as i64).into_iter().map(|count| count.max(0) as usize).collect()
            }
        };
        let all = self.temporary(&own.ty, &[counts.iter().sum()]);
        let (sent, sizes) = (team.clone(), counts.clone());
        match self.told_by_all(&team, &own) {
            Some(told) => self.store_elements(&all, told.concat()),
            None if has_root && has_counts && !self.runs_once() => {
                let root = a.root(last - 2, &team);
                self.deliver(&[self.load(&own).numbers()], &all, move |x| {
                    sent_to_root(&sent.comm, x[0], &sizes, root)
                })
            }
            None => self.deliver(&[self.load(&own).numbers()], &all, move |x| {
                sent.comm.allgatherv(x[0], &sizes)
            }),
        }
        if receives {
            let starts = if has_counts {
                a.integers(5, ranks as i64)
            } else {
                (0..ranks as i64).map(|rank| rank * a.integer(4)).collect()
            };
            let ty = 5 + usize::from(has_counts);
            require!(
                a.integer(ty) < FIRST_DERIVED_TYPE && starts.iter().all(|&start| start >= 0),
                "a gather into a derived datatype cannot be traced"
            );
            let places = Vec::from_iter(
                starts.iter().zip(&counts).flat_map(|(&start, &count)| start..start + count as i64),
            );
            let buffer = a.buffer(3, places.iter().max().map_or(0, |last| last + 1), ty);
            let flat = buffer.sequence(&self.memory, &vec![0.into(); buffer.rank()], &[], None);
            self.assign(
                &flat.section(
                    self.graph(),
                    [Subscript::List(self.list_of(&places).node, places.len())],
                ),
                &self.load(&all),
            );
        }
        last
    }
}

/// On the root, every rank's `own` in a row. The others get nothing, and need no counts.
fn sent_to_root(comm: &Comm, own: Traced, counts: &[usize], root: usize) -> Traced {
    let comm = comm.dup();
    comm.send(own, root, 0);
    if comm.rank() != root {
        return own.narrow(0, 0..0);
    }
    let part = |(rank, &count): (usize, &usize)| {
        let received = comm.recv(&ebbtide_model::Type::new(own.dtype(), &[count]), rank, 0);
        check(received.count.eq(count), "the ranks give different counts here");
        received.data
    };
    concatenate(&Vec::from_iter(counts.iter().enumerate().map(part)), 0)
}
