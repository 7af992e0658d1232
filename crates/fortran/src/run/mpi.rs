//! MPI's calls, as messages of the model. A send never blocks, so a receive is made when it is waited for.

use super::Machine;
use super::arithmetic::Numbers;
use super::calls::Actual;
use super::expressions::Value;
use crate::graph::{Graph, Mask, Node, dimensions, is_mark};
use crate::halt::{refuse, require};
use crate::memory::{Data, Numeric, Subscript, Type, View};
use crate::read::syntax::{Argument, Expr};
use ebbtide_model::{Comm, DType, Reduction, Traced, check, constant, when};
use rustc_hash::FxHashMap;
use std::rc::Rc;

/// As in `mpif.h`.
const PROC_NULL: i64 = -2;
const UNDEFINED: i64 = -32766;
const FIRST_DERIVED_TYPE: i64 = 100;

#[derive(Default)]
pub struct Messages {
    /// By their handles, from 1.
    pub(super) teams: Vec<Rc<Team>>,
    pub(super) types: Vec<Datatype>,
    requests: Vec<Request>,
    last_request: i64,
    is_initialised: bool,
}

pub(super) struct Team {
    pub comm: Comm,
    /// For a Cartesian one, each dimension's extent, and whether it is periodic.
    pub grid: Vec<(i64, bool)>,
}

/// The places of its elements in a buffer, and how far it reaches.
#[derive(Clone)]
pub(super) struct Datatype {
    pub base: i64,
    pub places: Vec<i64>,
    pub extent: i64,
}

struct Request {
    handle: i64,
    mask: Mask,
    /// Of a receive that has not been made yet.
    receive: Option<Receive>,
    envelope: [i64; 2],
}

struct Receive {
    buffer: View,
    team: Rc<Team>,
}

impl Messages {
    pub fn of(comm: &Comm) -> Self {
        Self {
            teams: vec![Team { comm: comm.clone(), grid: Vec::new() }.into()],
            ..Self::default()
        }
    }
}

/// The arguments of one call.
#[derive(Clone, Copy)]
pub(super) struct Arguments<'a> {
    pub machine: &'a Machine,
    pub list: &'a [Argument],
}

impl Arguments<'_> {
    pub fn expression(&self, at: usize) -> &Expr {
        &self.list.get(at).unwrap_or_else(|| refuse!("this call has too few arguments")).value
    }

    pub fn integer(&self, at: usize) -> i64 {
        self.machine.integer(self.expression(at))
    }

    /// So many elements of an array, from the one that is given.
    pub fn elements(&self, at: usize, count: i64) -> View {
        let Actual::Storage(view, origin) = self.machine.actual(self.expression(at)) else {
            refuse!("this argument is not present")
        };
        let view = self.machine.target(view);
        let (array, start) =
            origin.map_or_else(|| (view.clone(), vec![0.into(); view.rank()]), |origin| *origin);
        // Whole layers keep their shape, and so stay slices.
        let (shape, count) = (array.shape(), count.max(0) as usize);
        let is_of_layers = |&rank: &usize| {
            start[..rank].iter().all(|index| index.number() == Some(0.0))
                && count.checked_rem(shape[..rank].iter().product()) == Some(0)
        };
        let leading = &shape[..(0..shape.len()).rev().find(is_of_layers).unwrap_or(0)];
        match view.rank() == 0 && count == 1 {
            true => view,
            false => array.sequence(
                &self.machine.memory,
                &start,
                leading,
                Some(count / leading.iter().product::<usize>()),
            ),
        }
    }

    pub fn integers(&self, at: usize, count: i64) -> Vec<i64> {
        self.machine.plain_list(&self.machine.load(&self.elements(at, count)).numbers())
    }

    pub fn set(&self, at: usize, number: i64) {
        self.set_all(at, &[number]);
    }

    pub fn set_all(&self, at: usize, numbers: &[i64]) {
        let (machine, view) = (self.machine, self.elements(at, numbers.len() as i64));
        view.elements(machine.graph())
            .zip(numbers)
            .for_each(|(element, &number)| machine.assign(&element, &number.into()));
    }

    pub fn team(&self, at: usize) -> Rc<Team> {
        let handle = self.integer(at);
        let teams = &self.machine.messages.borrow().teams;
        teams
            .get((handle - 1) as usize)
            .cloned()
            .unwrap_or_else(|| refuse!("this is not a communicator"))
    }

    fn is(&self, at: usize, constant: &str) -> bool {
        self.expression(at).name().is_some_and(|name| &**name == constant)
    }

    /// The buffer at `at`, with so many items of the type at `ty`.
    fn buffer(&self, at: usize, count: i64, ty: usize) -> View {
        let (machine, handle) = (self.machine, self.integer(ty));
        let derived =
            machine.messages.borrow().types.get((handle - FIRST_DERIVED_TYPE) as usize).cloned();
        let view = match &derived {
            None => self.elements(at, count),
            Some(Datatype { places, extent, .. }) => {
                machine.graph().spend(places.len().saturating_mul(count.max(0) as usize) / 16);
                let places = Vec::from_iter(
                    (0..count)
                        .flat_map(|item| places.iter().map(move |place| item * extent + place)),
                );
                let all = self.elements(at, places.iter().max().map_or(0, |last| last + 1));
                let flat = all.sequence(&machine.memory, &vec![0.into(); all.rank()], &[], None);
                flat.section(
                    machine.graph(),
                    [Subscript::List(machine.list_of(&places).node, places.len())],
                )
            }
        };
        let fits = match (derived.map_or(handle, |each| each.base), &view.ty) {
            // A program that counts on promotion names the promoted type.
            (2, Type::Numeric(Numeric::Real(4))) => machine.source.promotes,
            (1, Type::Numeric(Numeric::Real(4)))
            | (2, Type::Numeric(Numeric::Real(8)))
            | (5, Type::Numeric(Numeric::Logical)) => true,
            (3, Type::Numeric(Numeric::Integer(4))) | (4, Type::Numeric(Numeric::Integer(8))) => {
                true
            }
            _ => false,
        };
        require!(fits, "this datatype is not that of the buffer, which is a {}", view.ty);
        view
    }

    fn envelope(&self, at: usize, team: &Team) -> [i64; 2] {
        let [peer, tag] = [at, at + 1].map(|at| self.integer(at));
        require!(peer != -1 && tag != -1, "MPI_ANY_SOURCE and MPI_ANY_TAG cannot be traced");
        require!(
            peer == PROC_NULL || (0..team.comm.size() as i64).contains(&peer),
            "there is no rank {peer}"
        );
        [peer, tag]
    }

    fn root(&self, at: usize, team: &Team) -> usize {
        usize::try_from(self.integer(at))
            .ok()
            .filter(|&root| root < team.comm.size())
            .unwrap_or_else(|| refuse!("there is no such root"))
    }

    fn set_status(&self, at: usize, envelopes: &[[i64; 2]]) {
        if !self.is(at, "mpi_status_ignore") && !self.is(at, "mpi_statuses_ignore") {
            self.set_all(
                at,
                &Vec::from_iter(envelopes.iter().flat_map(|&[source, tag]| [source, tag, 0])),
            );
        }
    }
}

impl Machine {
    pub(super) fn require_no_requests(&self) {
        require!(
            self.messages.borrow().requests.is_empty(),
            "a request is still open here. Each step must wait for all that it starts"
        );
    }

    pub(super) fn mpi(&self, name: &str, list: &[Argument]) -> Option<View> {
        require!(self.program.is_some(), "`{name}` can be traced only in a whole program");
        require!(
            list.iter().all(|each| each.keyword.is_none()),
            "the arguments of `{name}` must have no keywords"
        );
        self.memory.require_order("a call of MPI");
        let a = Arguments { machine: self, list };
        // Each gives the place of its last argument, which takes the error.
        let last = match &name[4..] {
            "init" | "init_thread" => {
                self.messages.borrow_mut().is_initialised = true;
                (name == "mpi_init_thread").then(|| a.set(1, a.integer(0))).map_or(0, |()| 2)
            }
            "initialized" => {
                let is_initialised = self.messages.borrow().is_initialised;
                self.assign(&a.elements(0, 1), &is_initialised.into());
                1
            }
            "finalize" => 0,
            "barrier" | "type_commit" | "type_free" | "comm_free" => 1,
            "abort" => {
                self.memory.forbid(&true.into(), &|| "the program aborts here".into());
                2
            }
            own @ ("comm_rank" | "comm_size") => {
                let team = a.team(0);
                a.set(
                    1,
                    if own == "comm_rank" { team.comm.rank() } else { team.comm.size() } as i64,
                );
                2
            }
            own => self
                .between_two(own, a)
                .or_else(|| self.collective(own, a))
                .or_else(|| self.arrangement(own, a))
                .unwrap_or_else(|| refuse!("`{name}` cannot be traced")),
        };
        require!(list.len() == last + 1, "`{name}` takes {} arguments", last + 1);
        a.set(last, 0);
        None
    }

    /// Adds an effect that runs where the mask holds. It gets the nodes flat, and gives an array like `result`.
    fn message(
        &self,
        nodes: &[Numbers],
        result: Option<&View>,
        body: impl Fn(&[Traced]) -> Option<Traced> + 'static,
    ) -> Option<Numbers> {
        let graph = self.graph();
        let test = if graph.implies(self.assumed.get(), self.mask()) {
            true.into()
        } else {
            graph.test(self.mask())
        };
        let nodes = Vec::from_iter(
            nodes.iter().map(|x| (self.memory.require_set(&x.node), dimensions(&x.shape))),
        );
        let result = result.map(|view| {
            let (&Type::Numeric(ty), shape) = (&view.ty, view.shape()) else {
                unreachable!("a buffer has numbers")
            };
            let rests_on_reals = ty.dtype() == DType::Float
                || nodes.is_empty()
                || nodes.iter().any(|(node, _)| node.rests_on_reals());
            Numbers {
                node: graph.leaf(&dimensions(&shape), ty.dtype(), rests_on_reals),
                imaginary: None,
                ty,
                shape,
            }
        });
        let leaf = result.as_ref().map(|result| result.node.clone());
        self.memory.add_effect(
            nodes.iter().map(|(node, _)| node.clone()).chain([test.clone()]).collect(),
            move |graph: &Graph| {
                let flat = Vec::from_iter(
                    nodes.iter().map(|(node, axes)| graph.traced(node, axes).ravel()),
                );
                let shape = |leaf: &Node| Vec::from_iter(leaf.axes().iter().map(|axis| axis.len));
                let run = || {
                    Vec::from_iter(
                        body(&flat)
                            .zip(leaf.as_ref())
                            .map(|(found, leaf)| found.reshape(&shape(leaf)).cast(leaf.dtype())),
                    )
                };
                let zeros = || {
                    Vec::from_iter(
                        leaf.iter().map(|leaf| constant(leaf.dtype(), &shape(leaf), &[0.0])),
                    )
                };
                let found = if test.number() == Some(1.0) {
                    run()
                } else {
                    when(graph.traced(&test, &[]), run, zeros)
                };
                leaf.iter().zip(found).for_each(|(leaf, traced)| graph.bind(leaf, traced));
            },
        );
        result
    }

    fn between_two(&self, name: &str, a: Arguments) -> Option<usize> {
        let send = |at: usize, team: usize| {
            let (buffer, team) = (a.buffer(at, a.integer(at + 1), at + 2), a.team(team));
            let envelope @ [peer, tag] = a.envelope(at + 3, &team);
            if peer != PROC_NULL {
                self.message(&[self.load(&buffer).numbers()], None, move |x| {
                    team.comm.send(x[0], peer, tag);
                    None
                });
            }
            self.request(Some(buffer).filter(|_| peer != PROC_NULL), None, envelope)
        };
        let receive = |at: usize, team: usize| {
            let (buffer, team) = (a.buffer(at, a.integer(at + 1), at + 2), a.team(team));
            let envelope = a.envelope(at + 3, &team);
            let buffer = Some(buffer).filter(|_| envelope[0] != PROC_NULL);
            buffer.iter().for_each(|buffer| {
                self.spoil(
                    buffer,
                    self.spoilt(
                        "a buffer whose message has not been waited for. It was asked for",
                        "",
                    ),
                )
            });
            self.request(buffer.clone(), buffer.map(|buffer| Receive { buffer, team }), envelope)
        };
        match name {
            "send" | "ssend" | "bsend" | "rsend" => drop(self.wait(send(0, 5))),
            "isend" | "issend" => a.set(6, send(0, 5)),
            "irecv" => a.set(6, receive(0, 5)),
            "recv" => a.set_status(6, &[self.wait(receive(0, 5))]),
            "sendrecv" => {
                self.wait(send(0, 10));
                a.set_status(11, &[self.wait(receive(5, 10))]);
            }
            "wait" | "waitall" => {
                let at = usize::from(name == "waitall");
                let handles = a.integers(at, if name == "wait" { 1 } else { a.integer(0) });
                a.set_status(
                    at + 1,
                    &Vec::from_iter(handles.iter().map(|&handle| self.wait(handle))),
                );
                a.set_all(at, &vec![0; handles.len()]);
                return Some(at + 2);
            }
            _ => return None,
        }
        Some(if name == "sendrecv" {
            12
        } else if name.starts_with('i') || name == "recv" {
            7
        } else {
            6
        })
    }

    fn request(&self, buffer: Option<View>, receive: Option<Receive>, envelope: [i64; 2]) -> i64 {
        let messages = &mut *self.messages.borrow_mut();
        // Handles begin again, so that they are the same in every step.
        messages.last_request =
            if messages.requests.is_empty() { 1 } else { messages.last_request + 1 };
        let handle = messages.last_request;
        messages.requests.push(Request { handle, mask: self.mask(), receive, envelope });
        if let Some(view @ View { data: Data::Numbers(store), .. }) =
            &buffer.filter(|view| view.size() > 0)
        {
            self.memory.in_flight.borrow_mut().push((
                handle,
                store.clone(),
                view.key(self.graph()),
            ));
        }
        handle
    }

    /// Gives the source and the tag.
    fn wait(&self, handle: i64) -> [i64; 2] {
        if handle == 0 {
            return [-1, -1];
        }
        let mut messages = self.messages.borrow_mut();
        let at = messages
            .requests
            .iter()
            .position(|each| each.handle == handle)
            .unwrap_or_else(|| refuse!("this request is not open"));
        let request = messages.requests.remove(at);
        let mut ended = Vec::new();
        // Messages with one envelope match their receives in order.
        for earlier in &mut messages.requests[..at] {
            let is_alike = |each: &mut Receive| {
                request.receive.as_ref().is_some_and(|own| Rc::ptr_eq(&own.team, &each.team))
                    && earlier.envelope == request.envelope
            };
            ended.extend(
                earlier
                    .receive
                    .take_if(is_alike)
                    .map(|receive| (earlier.handle, earlier.mask, Some(receive))),
            );
        }
        drop(messages);
        for (handle, mask, receive) in
            ended.into_iter().chain([(handle, request.mask, request.receive)])
        {
            require!(
                mask == self.mask(),
                "a request must be waited for under the tests under which it was made"
            );
            self.memory.in_flight.borrow_mut().retain(|(own, ..)| *own != handle);
            let Some(Receive { buffer, team }) = receive else { continue };
            let (Type::Numeric(ty), [peer, tag], size) =
                (&buffer.ty, request.envelope, buffer.size())
            else {
                continue;
            };
            let room = ebbtide_model::Type::new(ty.dtype(), &[size]);
            self.deliver(&[], &buffer, move |_| {
                let received = team.comm.recv(&room, peer, tag);
                check(
                    received.count.eq(size),
                    "this message is shorter than its receive's count, which cannot be traced",
                );
                received.data
            });
        }
        request.envelope
    }

    fn deliver(
        &self,
        nodes: &[Numbers],
        buffer: &View,
        body: impl Fn(&[Traced]) -> Traced + 'static,
    ) {
        let result = self.message(nodes, Some(buffer), move |x| Some(body(x)));
        self.assign(buffer, &result.expect("it was asked for").into());
    }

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

    fn collective(&self, name: &str, a: Arguments) -> Option<usize> {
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
        require!(!a.is(0, "mpi_in_place"), "MPI_IN_PLACE can be traced only in a reduction");
        let (ranks, receives) =
            (team.comm.size(), !has_root || a.root(last - 2, &team) == team.comm.rank());
        let counts = match has_counts {
            false => vec![own.size(); ranks],
            true if has_root => {
                self.require_once("`mpi_gatherv`");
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

    /// Communicators and datatypes, which are made before the time loop.
    fn arrangement(&self, name: &str, a: Arguments) -> Option<usize> {
        let add_team = |at: usize, make: &dyn Fn(&Comm) -> Option<Comm>, grid: Vec<(i64, bool)>| {
            self.require_once("the making of a communicator");
            self.graph().perform(&self.memory.take_effects(None));
            ebbtide_model::set_site(&self.site());
            let made = make(&a.team(0).comm).map(|comm| {
                let teams = &mut self.messages.borrow_mut().teams;
                teams.push(Team { comm, grid }.into());
                teams.len() as i64
            });
            a.set(at, made.unwrap_or(0));
            at + 1
        };
        let add_type = |old: usize, items: &mut dyn Iterator<Item = i64>, extent: i64| {
            let handle = a.integer(old);
            let known =
                self.messages.borrow().types.get((handle - FIRST_DERIVED_TYPE) as usize).cloned();
            let inner = known.unwrap_or(Datatype { base: handle, places: vec![0], extent: 1 });
            let places = Vec::from_iter(
                items
                    .flat_map(|item| {
                        inner.places.iter().map(move |place| item * inner.extent + place)
                    })
                    .inspect(|_| _ = self.graph().spend(1)),
            );
            require!(
                places.iter().all(|&place| place >= 0),
                "a datatype with a negative stride cannot be traced"
            );
            let new = Datatype { base: inner.base, places, extent: extent * inner.extent };
            let mut messages = self.messages.borrow_mut();
            let at = messages
                .types
                .iter()
                .position(|each| {
                    (each.base, &each.places, each.extent) == (new.base, &new.places, new.extent)
                })
                .unwrap_or(messages.types.len());
            if at == messages.types.len() {
                messages.types.push(new);
            }
            drop(messages);
            a.set(old + 1, FIRST_DERIVED_TYPE + at as i64);
            old + 2
        };
        let coordinates = |team: &Team, mut rank: i64| {
            let mut found =
                Vec::from_iter(team.grid.iter().rev().map(|&(len, _)| (rank % len, rank /= len).0));
            found.reverse();
            found
        };
        let rank_at = |team: &Team, place: &[i64]| {
            let along = |rank: i64, (&at, &(len, wraps)): (&i64, &(i64, bool))| {
                (wraps || (0..len).contains(&at)).then(|| rank * len + at.rem_euclid(len))
            };
            place.iter().zip(&team.grid).try_fold(0, along).unwrap_or(PROC_NULL)
        };
        Some(match name {
            "comm_dup" => add_team(1, &|comm| Some(comm.dup()), a.team(0).grid.clone()),
            "comm_split" => add_team(
                3,
                &|comm| {
                    comm.split(
                        Some(a.integer(1)).filter(|&colour| colour != UNDEFINED),
                        a.integer(2),
                    )
                },
                Vec::new(),
            ),
            "cart_create" => {
                let grid = Vec::from_iter(
                    a.integers(2, a.integer(1))
                        .into_iter()
                        .zip(a.integers(3, a.integer(1)).into_iter().map(|wraps| wraps != 0)),
                );
                let size = grid
                    .iter()
                    .try_fold(1i64, |size, &(len, _)| size.checked_mul(len).filter(|_| len > 0));
                require!(
                    size == Some(a.team(0).comm.size() as i64),
                    "a Cartesian communicator must have all the ranks"
                );
                add_team(5, &|comm| Some(comm.dup()), grid)
            }
            "dims_create" => {
                a.set_all(
                    2,
                    &balanced(a.integer(0), a.integers(2, a.integer(1)))
                        .unwrap_or_else(|| refuse!("these extents do not divide the ranks")),
                );
                3
            }
            "cart_coords" => {
                a.set_all(3, &coordinates(&a.team(0), a.integer(1)));
                4
            }
            "cart_rank" => {
                a.set(2, rank_at(&a.team(0), &a.integers(1, a.team(0).grid.len() as i64)));
                3
            }
            "cart_shift" => {
                let (team, direction, by) = (a.team(0), a.integer(1) as usize, a.integer(2));
                for (at, by) in [(3, -by), (4, by)] {
                    let mut place = coordinates(&team, team.comm.rank() as i64);
                    *place
                        .get_mut(direction)
                        .unwrap_or_else(|| refuse!("this communicator has no such dimension")) +=
                        by;
                    a.set(at, rank_at(&team, &place));
                }
                5
            }
            "type_contiguous" => add_type(1, &mut (0..a.integer(0)), a.integer(0)),
            "type_vector" => {
                let [count, len, stride] = [0, 1, 2].map(|at| a.integer(at));
                add_type(
                    3,
                    &mut (0..count).flat_map(|block| block * stride..block * stride + len),
                    (count - 1) * stride + len,
                )
            }
            _ => return None,
        })
    }
}

/// Fills the extents that are zero, as near to each other as they can be and the largest first.
fn balanced(ranks: i64, mut extents: Vec<i64>) -> Option<Vec<i64>> {
    fn factors(
        left: i64,
        count: usize,
        most: i64,
        known: &mut FxHashMap<(i64, usize, i64), Option<Vec<i64>>>,
    ) -> Option<Vec<i64>> {
        if count == 0 {
            return (left == 1).then(Vec::new);
        } else if let Some(found) = known.get(&(left, count, most)) {
            return found.clone();
        }
        let found = (1..=most.min(left)).filter(|first| left % first == 0).find_map(|first| {
            Some([vec![first], factors(left / first, count - 1, first, known)?].concat())
        });
        known.insert((left, count, most), found.clone());
        found
    }
    let fixed = extents
        .iter()
        .filter(|&&len| len != 0)
        .try_fold(1i64, |all, &len| all.checked_mul(len).filter(|_| len > 0))?;
    let free = extents.iter().filter(|&&len| len == 0).count();
    (ranks % fixed == 0 && ranks <= 1 << 20 && free < 16).then_some(())?;
    let mut found = factors(ranks / fixed, free, ranks, &mut FxHashMap::default())?.into_iter();
    extents.iter_mut().filter(|len| **len == 0).for_each(|len| *len = found.next().unwrap_or(1));
    Some(extents)
}
