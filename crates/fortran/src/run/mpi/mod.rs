//! MPI's calls, as messages of the model. A send never blocks, so a receive is made when it is waited for.

mod arrangements;
mod collectives;

use super::Machine;
use super::arithmetic::Numbers;
use super::calls::Actual;
use crate::graph::{Graph, Mask, Node, dimensions};
use crate::halt::{refuse, require};
use crate::memory::{Data, Numeric, Subscript, Type, View};
use crate::read::syntax::{Argument, Expr};
use ebbtide_model::{Comm, DType, Traced, check, constant, when};
use std::rc::Rc;

/// As in `mpif.h`.
const PROC_NULL: i64 = -2;
const UNDEFINED: i64 = -32766;
const FIRST_DERIVED_TYPE: i64 = 100;

#[derive(Default)]
pub struct Messages {
    /// By their handles, from 1.
    teams: Vec<Rc<Team>>,
    types: Vec<Datatype>,
    requests: Vec<Request>,
    last_request: i64,
    is_initialised: bool,
}

struct Team {
    pub comm: Comm,
    /// For a Cartesian one, each dimension's extent, and whether it is periodic.
    pub grid: Vec<(i64, bool)>,
}

/// The places of its elements in a buffer, and how far it reaches.
#[derive(Clone)]
struct Datatype {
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
struct Arguments<'a> {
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
}
