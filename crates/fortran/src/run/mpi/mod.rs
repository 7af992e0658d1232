//! MPI's calls, as messages of the model. A send never blocks, so a receive is made when it is waited for.

mod arrangements;
mod collectives;

use super::Machine;
use super::arithmetic::Numbers;
use super::calls::Actual;
use super::names::Entity;
use crate::graph::{Graph, Mask, Node, dimensions};
use crate::halt::{refuse, require};
use crate::memory::{Data, Numeric, Subscript, Type, View};
use crate::read::syntax::{Argument, Expr};
use ebbtide_model::{Binary, Comm, DType, Traced, check, constant, when};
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
    envelope: Envelope,
}

/// The other rank, and the tag.
type Envelope = (i64, Node);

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

    /// MPI knows such a constant by its address, so it may come under any name.
    fn is(&self, at: usize, constant: &str) -> bool {
        let entity = self.expression(at).name().and_then(|name| self.machine.entity(name, false));
        matches!(entity, Some(Entity::Variable(View { data: Data::Numbers(store), .. })) if &*store.name == constant)
    }

    /// The buffer at `at`, with so many items of the type at `ty`.
    fn buffer(&self, at: usize, count: i64, ty: usize) -> View {
        require!(!self.is(at, "mpi_in_place"), "MPI_IN_PLACE can be traced only in a reduction");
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
            // Either datatype is as wide as the promoted reals.
            (1 | 2, Type::Numeric(Numeric::Real(_))) if machine.source.promotes => true,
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

    fn envelope(&self, at: usize, team: &Team) -> Envelope {
        const ANY: &str = "MPI_ANY_SOURCE and MPI_ANY_TAG cannot be traced";
        let (machine, peer) = (self.machine, self.integer(at));
        let tag = machine.indices(self.expression(at + 1));
        require!(tag.shape.is_empty(), "a tag must be one integer");
        let is_a_rank = (0..team.comm.size() as i64).contains(&peer);
        machine.memory.forbid(&(!is_a_rank && peer != PROC_NULL).into(), &|| match peer {
            -1 => ANY.into(),
            _ => format!("there is no rank {peer}"),
        });
        let is_negative = machine.graph().binary(Binary::Less, &tag.node, &0.into());
        machine.memory.forbid(&is_negative, &|| format!("this tag is negative, and {ANY}"));
        let is_valid = is_a_rank && is_negative.number() != Some(1.0);
        (if is_valid { peer } else { PROC_NULL }, tag.node)
    }

    fn root(&self, at: usize, team: &Team) -> usize {
        usize::try_from(self.integer(at))
            .ok()
            .filter(|&root| root < team.comm.size())
            .unwrap_or_else(|| refuse!("there is no such root"))
    }

    fn set_status(&self, at: usize, envelopes: &[Envelope]) {
        if self.is(at, "mpi_status_ignore") || self.is(at, "mpi_statuses_ignore") {
            return;
        }
        let parts = envelopes.iter().flat_map(|(source, tag)| {
            [
                (*source).into(),
                if *source == PROC_NULL { (-1).into() } else { tag.clone() },
                0.into(),
            ]
        });
        let status = self.elements(at, 3 * envelopes.len() as i64);
        for (element, part) in status.elements(self.machine.graph()).zip(parts) {
            self.machine.set_integer(&element, part);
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
            "barrier" | "type_commit" => 1,
            "type_free" | "comm_free" => {
                a.set(0, 0);
                1
            }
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
        // A receive is given only its tag, and may get anything.
        let may_follow_reals =
            nodes.iter().any(|(node, axes)| node.rests_on_reals() || axes.is_empty());
        let result = result.map(|view| {
            let (&Type::Numeric(ty), shape) = (&view.ty, view.shape()) else {
                unreachable!("a buffer has numbers")
            };
            Numbers {
                node: graph.leaf(
                    &dimensions(&shape),
                    ty.dtype(),
                    ty.dtype() == DType::Float || may_follow_reals,
                ),
                imaginary: None,
                ty,
                shape,
            }
        });
        // A statement that has sent or received cannot run again by cases.
        self.memory.oldest_changed.set(0);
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
        // All that may split a statement into cases is worked out before anything is sent.
        let side = |at: usize, team: usize| {
            let (buffer, team) = (a.buffer(at, a.integer(at + 1), at + 2), a.team(team));
            let envelope = a.envelope(at + 3, &team);
            (Some(buffer).filter(|_| envelope.0 != PROC_NULL), team, envelope)
        };
        let send = |(buffer, team, (peer, tag)): (Option<View>, Rc<Team>, Envelope)| {
            if let Some(buffer) = &buffer {
                let parts = [
                    self.load(buffer).numbers(),
                    Numbers::scalar(tag.clone(), Numeric::Integer(4)),
                ];
                self.message(&parts, None, move |x| {
                    team.comm.send(x[0], peer, x[1].reshape(&[]));
                    None
                });
            }
            self.request(buffer, None, (peer, tag))
        };
        let receive = |(buffer, team, envelope): (Option<View>, Rc<Team>, Envelope)| {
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
            "send" | "ssend" | "bsend" | "rsend" => drop(self.wait(send(side(0, 5)))),
            "isend" | "issend" => a.set(6, send(side(0, 5))),
            "irecv" => a.set(6, receive(side(0, 5))),
            "recv" => a.set_status(6, &[self.wait(receive(side(0, 5)))]),
            "sendrecv" => {
                let (outgoing, incoming) = (side(0, 10), side(5, 10));
                self.wait(send(outgoing));
                a.set_status(11, &[self.wait(receive(incoming))]);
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

    fn request(&self, buffer: Option<View>, receive: Option<Receive>, envelope: Envelope) -> i64 {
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
    fn wait(&self, handle: i64) -> Envelope {
        if handle == 0 {
            return (-1, (-1).into());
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
                let ((peer, tag), (other, its_tag)) = (&request.envelope, &earlier.envelope);
                let is_rival = peer == other
                    && request
                        .receive
                        .as_ref()
                        .is_some_and(|own| Rc::ptr_eq(&own.team, &each.team));
                if is_rival && !tag.is_same(its_tag) {
                    self.memory.forbid(&self.graph().binary(Binary::Equal, tag, its_tag), &|| {
                        "an earlier receive has this one's source and tag, so wait for that first".into()
                    });
                }
                is_rival && tag.is_same(its_tag)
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
            let (Type::Numeric(ty), (peer, tag), size) =
                (&buffer.ty, request.envelope.clone(), buffer.size())
            else {
                continue;
            };
            let room = ebbtide_model::Type::new(ty.dtype(), &[size]);
            self.deliver(&[Numbers::scalar(tag, Numeric::Integer(4))], &buffer, move |x| {
                let received = team.comm.recv(&room, peer, x[0].reshape(&[]));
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
