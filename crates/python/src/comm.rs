//! Communicators and requests.

use crate::array::reduction;
use crate::operand::{self, Export, Operand};
use crate::site::{Answer, attempt, traced, unknown};
use ebbtide_model::{self as model, Traced, Type, constant};
use pyo3::prelude::*;

#[pyclass(frozen)]
pub struct Comm(pub model::Comm);

/// The blocking or the non-blocking form of a collective.
macro_rules! either {
    ($py:ident, $blocking:ident, $comm:ident.($wait:ident, $start:ident) $arguments:tt) => {
        if $blocking {
            $comm.$wait $arguments.export($py)
        } else {
            $comm.$start $arguments.export($py)
        }
    };
}

#[pymethods]
impl Comm {
    #[getter]
    fn rank(&self) -> usize {
        self.0.rank()
    }

    #[getter]
    fn size(&self) -> usize {
        self.0.size()
    }

    fn dup(&self, py: Python) -> PyResult<Self> {
        attempt(py, || Self(self.0.dup()))
    }

    fn bounded(&self, py: Python, elements: usize) -> PyResult<Self> {
        attempt(py, || Self(self.0.bounded(elements)))
    }

    fn split(&self, py: Python, color: Option<i64>, key: i64) -> PyResult<Option<Self>> {
        attempt(py, || self.0.split(color, key).map(Self))
    }

    fn send(&self, py: Python, x: Operand, to: [Operand; 2], count: Option<Operand>) -> Answer {
        let [destination, tag] = to;
        traced(py, || {
            match count {
                Some(count) => self.0.send_first(x, count, destination, tag),
                None => self.0.send(x, destination, tag),
            }
            model::Request::sent()
        })
    }

    fn irecv(&self, py: Python, dtype: &str, shape: Vec<usize>, from: [Operand; 2]) -> Answer {
        let (room, [source, tag]) = (Type::new(operand::dtype(dtype)?, &shape), from);
        traced(py, || self.0.irecv(&room, source, tag))
    }

    fn probe(&self, py: Python, from: [Operand; 2], blocking: bool) -> Answer {
        let (comm, [source, tag]) = (&self.0, from);
        attempt(py, || either!(py, blocking, comm.(probe, iprobe)(source, tag)))?
    }

    fn barrier(&self, py: Python, blocking: bool) -> Answer {
        let comm = &self.0;
        attempt(py, || either!(py, blocking, comm.(barrier, ibarrier)()))?
    }

    /// Zeros in place of the array that only the root has.
    fn like_root(&self, py: Python, root: usize) -> Answer {
        traced(py, || {
            let ty = self.0.root_type(root);
            constant(ty.dtype, &ty.shape, &[0.0])
        })
    }

    /// Each collective takes what it needs of the arguments. Without `counts`, it is even.
    #[pyo3(signature = (name, blocking, x, *, op = "sum", root = None, counts = None, sent = None))]
    #[allow(clippy::too_many_arguments)]
    fn collective(
        &self,
        py: Python,
        name: &str,
        blocking: bool,
        x: Operand,
        op: &str,
        root: Option<Operand>,
        counts: Option<Vec<usize>>,
        sent: Option<Vec<usize>>,
    ) -> Answer {
        let (comm, b) = (&self.0, blocking);
        attempt(py, || {
            let (x, op, root) = (x.get(), reduction(op), root.map_or(0.into(), Traced::from));
            match (name, counts.as_deref(), sent.as_deref()) {
                ("sum", ..) => either!(py, b, comm.(sum, isum)(x)),
                ("bcast", ..) => either!(py, b, comm.(bcast, ibcast)(x, root)),
                ("reduce", ..) => either!(py, b, comm.(reduce, ireduce)(x, op, root)),
                ("allreduce", ..) => either!(py, b, comm.(allreduce, iallreduce)(x, op)),
                ("scan", ..) => either!(py, b, comm.(scan, iscan)(x, op)),
                ("exscan", ..) => either!(py, b, comm.(exscan, iexscan)(x, op)),
                ("reduce_scatter", Some(n), _) => {
                    either!(py, b, comm.(reduce_scatter, ireduce_scatter)(x, op, n))
                }
                ("gather", None, _) => either!(py, b, comm.(gather, igather)(x, root)),
                ("gather", Some(n), _) => either!(py, b, comm.(gatherv, igatherv)(x, n, root)),
                ("allgather", None, _) => either!(py, b, comm.(allgather, iallgather)(x)),
                ("allgather", Some(n), _) => either!(py, b, comm.(allgatherv, iallgatherv)(x, n)),
                ("scatter", None, _) => either!(py, b, comm.(scatter, iscatter)(x, root)),
                ("scatter", Some(n), _) => either!(py, b, comm.(scatterv, iscatterv)(x, n, root)),
                ("alltoall", None, None) => either!(py, b, comm.(alltoall, ialltoall)(x)),
                ("alltoall", Some(received), Some(sent)) => {
                    either!(py, b, comm.(alltoallv, ialltoallv)(x, sent, received))
                }
                _ => unknown(name),
            }
        })?
    }

    fn alltoall_first(&self, py: Python, x: Operand, counts: Operand) -> Answer {
        traced(py, || self.0.alltoall_first(x.get(), counts.get()))
    }

    fn locate(&self, py: Python, greatest: bool, blocking: bool, pair: [Operand; 2]) -> Answer {
        let (comm, [value, index]) = (&self.0, pair);
        attempt(py, || match greatest {
            true => either!(py, blocking, comm.(maxloc, imaxloc)(value, index)),
            false => either!(py, blocking, comm.(minloc, iminloc)(value, index)),
        })?
    }
}

#[pyclass(frozen, from_py_object)]
#[derive(Clone)]
pub struct Request(pub model::Request);

#[pymethods]
impl Request {
    /// This and `test` also give the request as it is afterwards.
    fn wait(&self, py: Python) -> Answer {
        let mut request = self.0.clone();
        traced(py, || (request.complete(), request))
    }

    fn test(&self, py: Python) -> Answer {
        let mut request = self.0.clone();
        traced(py, || (request.test(), request))
    }
}

/// Completes one or some of the requests, and also gives them as they are afterwards.
#[pyfunction]
pub fn wait_among(py: Python, requests: Vec<Request>, only_one: bool) -> Answer {
    let mut open: Vec<_> = requests.into_iter().map(|request| request.0).collect();
    match only_one {
        true => traced(py, || (model::waitany(&mut open), open)),
        false => traced(py, || (model::waitsome(&mut open), open)),
    }
}
