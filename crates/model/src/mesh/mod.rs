//! An unstructured mesh, divided among the ranks.
//!
//! A mesh has *nodes*, which hold the state, and *elements*, which each join the same number of
//! nodes: the vertices and triangles of finite elements, or the cells and faces of finite volumes.
//! A field's last axis runs over this rank's own nodes or, once *padded*, over its ghosts too.

mod partition;

use crate::array::whole;
use crate::error::{ensure, fail};
use crate::trace::{Axis, Claim, Field, Made, Mark, Subject, hash};
use crate::{Comm, Input, Traced, constant, record_part, trace};
use ebbtide_ir::{DType, Pick, ShapeText, Span, Type};
use partition::{Part, Partition};
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct Mesh {
    comm: Comm,
    name: u64,
    partition: Arc<Partition>,
    element_count: usize,
    corners: usize,
    /// The corners of this rank's elements, as positions in a padded field.
    local_elements: Arc<[usize]>,
    /// The same, as an array for each corner, so that the program holds them only once.
    corner_arrays: Vec<Traced>,
    trades: Arc<[Trade]>,
    own_axis: Axis,
    padded_axis: Axis,
    element_axis: Axis,
}

/// The call that made an array, for the proof that the ranks change nothing.
#[derive(Clone, Copy, Hash)]
pub(crate) enum OnMesh {
    /// `read`, `read_padded` or `read_elements`, whose indices show what they are.
    Read,
    Exchange,
    Interior,
    Corner(usize),
    Assemble,
}

/// What goes each way between this rank and another, as positions in a padded field.
#[derive(Debug)]
struct Trade {
    peer: usize,
    outgoing: Vec<usize>,
    incoming: Range<usize>,
}

impl Mesh {
    /// `elements` lists `corners` node numbers for each element. A rank holds the elements within
    /// `layers` of its own nodes, and their other nodes as ghosts.
    #[track_caller]
    pub fn new(
        comm: &Comm,
        nodes: usize,
        elements: &[usize],
        corners: usize,
        layers: usize,
    ) -> Self {
        let numbers = elements.len();
        let even = corners > 0 && numbers.is_multiple_of(corners);
        ensure!(even, Shape, "{numbers} node numbers do not make elements of {corners}");
        let hash = blake3::hash(&Vec::from_iter(elements.iter().flat_map(|n| n.to_le_bytes())));
        let name = format!("{:.16}", hash.to_hex());
        Self::divide(comm, nodes, corners, layers, &name, || Ok(elements.to_vec()))
    }

    /// As [`new`](Self::new), for an input with a row for each element. It shapes the program, and
    /// is gone through once for all ranks, so a large mesh is traced faster.
    #[track_caller]
    pub fn from_input(comm: &Comm, nodes: usize, elements: &Input, layers: usize) -> Self {
        let (name, shape) = (format!("`{}`", elements.name()), elements.shape());
        let &[_, corners @ (1..)] = shape else {
            fail!(Shape, "{name} must have a row for each element, not shape {}", ShapeText(shape))
        };
        let numbers = elements.values();
        let node = |&number: &f64| match number >= 0.0 && number.fract() == 0.0 {
            true => Ok(number as usize),
            false => Err(format!("{name} holds {number}, but node numbers count from 0")),
        };
        Self::divide(comm, nodes, corners, layers, &name, || numbers.iter().map(node).collect())
    }

    /// `name` is the same on all ranks that have the same elements. Only one asks for them.
    #[track_caller]
    fn divide(
        comm: &Comm,
        nodes: usize,
        corners: usize,
        layers: usize,
        name: &str,
        elements: impl FnOnce() -> Result<Vec<usize>, String>,
    ) -> Self {
        let ranks = comm.size();
        ensure!(layers > 0, Bounds, "a mesh needs at least one layer of ghosts");
        ensure!(ranks <= nodes, Limit, "a mesh of {nodes} nodes cannot hold {ranks} ranks");
        ensure!(nodes <= i32::MAX as usize, Limit, "a mesh may have at most {} nodes", i32::MAX);
        let call = format!("Mesh of {nodes} nodes, {layers} layers, elements of {corners} {name}");
        let partition = trace::memo(blake3::hash(format!("{call} on {ranks}").as_bytes()), || {
            Partition::new(nodes, elements()?, corners, layers, ranks).map(Arc::new)
        });
        let partition = match &*partition {
            Ok(partition) => partition.clone(),
            Err(cause) => fail!(Bounds, "the mesh cannot be partitioned: {cause}"),
        };
        let name = hash((&call, comm.identity()));
        comm.collective(call);

        let Partition { elements, owners, parts } = &*partition;
        let own = &parts[comm.rank()];
        let positions: FxHashMap<_, _> = own.nodes.iter().zip(0..).collect();
        let local_nodes = own.elements.iter().flat_map(|e| &elements[e * corners..][..corners]);
        let local_elements: Arc<[usize]> = local_nodes.map(|node| positions[node]).collect();
        let trade = |ghosts: &[usize]| {
            let (peer, start) = (owners[ghosts[0]], positions[&ghosts[0]]);
            let Part { nodes, owned, .. } = &parts[peer];
            let wanted = nodes[*owned..].iter().filter(|&&node| owners[node] == comm.rank());
            let outgoing = wanted.map(|node| positions[node]).collect();
            Trade { peer, outgoing, incoming: start..start + ghosts.len() }
        };
        let ghosts = own.nodes[own.owned..].chunk_by(|&a, &b| owners[a] == owners[b]);
        let (trades, element_count) = (ghosts.map(trade).collect(), elements.len() / corners);
        let is_owned = |position: usize| position < own.owned;
        let nodes = |count| Axis::of_mesh(&own.nodes, (0..count).map(is_owned));
        let (own_axis, padded_axis) = (nodes(own.owned), nodes(own.nodes.len()));
        let firsts = local_elements.iter().copied().step_by(corners);
        let element_axis = Axis::of_mesh(&own.elements, firsts.map(is_owned));
        let comm = comm.clone();
        Self {
            comm,
            name,
            partition,
            element_count,
            corners,
            corner_arrays: (0..corners)
                .map(|at| corner_array(&local_elements, corners, at))
                .collect(),
            local_elements,
            trades,
            own_axis,
            padded_axis,
            element_axis,
        }
    }

    fn part(&self) -> &Part {
        &self.partition.parts[self.comm.rank()]
    }

    /// Stands for the mesh and its communicator, on any number of ranks.
    pub(crate) fn name(&self) -> u64 {
        self.name
    }

    pub(crate) fn element_count(&self) -> usize {
        self.element_count
    }

    #[track_caller]
    fn claim(&self, call: OnMesh, args: &[Traced], made: Traced) -> Traced {
        match self.comm.has_all_ranks() {
            true => {
                Claim::without_grid(Subject::Mesh { mesh: self.clone().into(), call }, args, made)
            }
            false => made,
        }
    }

    pub fn comm(&self) -> &Comm {
        &self.comm
    }

    /// Each node's rank.
    pub fn owners(&self) -> &[usize] {
        &self.partition.owners
    }

    /// The global numbers of this rank's own nodes.
    pub fn own_nodes(&self) -> &[usize] {
        &self.padded_nodes()[..self.part().owned]
    }

    /// The global numbers of its own nodes and then of its ghosts.
    pub fn padded_nodes(&self) -> &[usize] {
        &self.part().nodes
    }

    /// The global numbers of the elements that it holds. Neighbours hold some of them too.
    pub fn elements(&self) -> &[usize] {
        &self.part().elements
    }

    /// The corners of its elements, as positions in a padded field.
    pub fn local_elements(&self) -> &[usize] {
        &self.local_elements
    }

    /// For each of its elements, whether this is the one rank that should count it in a sum.
    #[track_caller]
    pub fn owns_element(&self) -> Traced {
        let firsts = self.local_elements.iter().step_by(self.corners);
        let owned: Vec<_> = firsts.map(|&node| f64::from(node < self.part().owned)).collect();
        constant(DType::Bool, &[owned.len()], &owned)
    }

    /// This rank's own nodes of a global field, or of one of its records.
    #[track_caller]
    pub fn read(&self, input: &Input, record: Option<Traced>) -> Traced {
        let own = read(input, record, self.own_nodes(), self.owners().len(), "node");
        self.claim(OnMesh::Read, &[], marked(own, &self.own_axis, Made::Directly))
    }

    /// As [`read`](Self::read), with the ghosts.
    #[track_caller]
    pub fn read_padded(&self, input: &Input, record: Option<Traced>) -> Traced {
        let padded = read(input, record, self.padded_nodes(), self.owners().len(), "node");
        self.claim(OnMesh::Read, &[], marked(padded, &self.padded_axis, Made::Directly))
    }

    /// This rank's elements of a global array whose last axis runs over the elements.
    #[track_caller]
    pub fn read_elements(&self, input: &Input, record: Option<Traced>) -> Traced {
        let elements = read(input, record, self.elements(), self.element_count, "element");
        self.claim(OnMesh::Read, &[], marked(elements, &self.element_axis, Made::Directly))
    }

    /// Pads each field with its ghosts. A field that is padded already gets new ones.
    #[track_caller]
    pub fn exchange(&self, fields: &[Traced]) -> Vec<Traced> {
        let mut started = Vec::new();
        for &field in fields {
            let (own, layers) = (self.interior(field), layers(field));
            let what = format!("exchange of {} layers {}", own.dtype(), ShapeText(&layers));
            let call = self.comm.collective(what);
            for trade in &*self.trades {
                call.send(own.gather(trade.outgoing[..].into(), layers.len()), trade.peer, 0);
            }
            started.push((call, own, layers));
        }
        let finish = |(call, own, layers): (Comm, Traced, Vec<usize>)| {
            let mut padded = own.window(&[], &[self.padded_nodes().len()]);
            for Trade { peer, incoming, .. } in &*self.trades {
                let room = Type::new(own.dtype(), &[&layers[..], &[incoming.len()]].concat());
                let place: Vec<Span> = [whole(&layers), vec![incoming.clone().into()]].concat();
                padded = padded.update(&place, call.recv(&room, *peer, 0).data, false);
            }
            let [from, to] = trace::with(|recorder| [own, padded].map(|x| recorder.value(x)));
            if from != to {
                padded = marked(padded, &self.padded_axis, Made::From(from));
            }
            self.claim(OnMesh::Exchange, &[own], padded)
        };
        started.into_iter().map(finish).collect()
    }

    /// This rank's own nodes of a field, padded or not.
    #[track_caller]
    pub fn interior(&self, field: Traced) -> Traced {
        let (owned, padded) = (self.own_nodes().len(), self.padded_nodes().len());
        let shape = field.shape();
        let (fits, text) =
            (shape.ends_with(&[owned]) || shape.ends_with(&[padded]), ShapeText(&shape));
        ensure!(
            fits,
            Shape,
            "a field must end in {owned} nodes, or {padded} with ghosts, not {text}"
        );
        self.claim(OnMesh::Interior, &[field], field.window(&[], &[owned]))
    }

    /// A padded field at the elements' corners: for each corner, an array over the elements.
    #[track_caller]
    pub fn at_corners(&self, padded: Traced) -> Vec<Traced> {
        let (shape, nodes) = (padded.shape(), self.padded_nodes().len());
        ensure!(
            shape.ends_with(&[nodes]),
            Shape,
            "expected a padded field of {nodes} nodes, not shape {}; exchange it first",
            ShapeText(&shape)
        );
        (0..self.corners)
            .map(|corner| {
                let values = padded.gather(self.corner(corner), shape.len() - 1);
                let values = marked(values, &self.element_axis, Made::Directly);
                self.claim(OnMesh::Corner(corner), &[padded], values)
            })
            .collect()
    }

    /// The transpose of [`at_corners`](Self::at_corners): adds what each element gives to each of
    /// its corners into this rank's own nodes. The bits are the same for every rank count.
    #[track_caller]
    pub fn assemble(&self, corners: &[Traced]) -> Traced {
        let (given, wanted, count) = (corners.len(), self.corners, self.elements().len());
        ensure!(given == wanted, Shape, "elements have {wanted} corners, not {given}");
        let (first, layers) = (corners[0].ty(), layers(corners[0]));
        ensure!(first.shape.ends_with(&[count]), Shape, "expected {count} elements, not {first}");
        let dtype = corners.iter().fold(DType::Int, |dtype, part| dtype.join(part.dtype()));
        let shape = [&layers[..], &[self.padded_nodes().len()]].concat();
        let mut sums = marked(constant(dtype, &shape, &[0.0]), &self.padded_axis, Made::Directly);
        for (corner, &part) in corners.iter().enumerate() {
            sums = sums.scatter(self.corner(corner), layers.len(), part, true);
        }
        let own = marked(self.interior(sums), &self.own_axis, Made::Directly);
        self.claim(OnMesh::Assemble, corners, own)
    }

    fn corner(&self, corner: usize) -> Traced {
        let array = self.corner_arrays[corner];
        // A mesh may outlive the branch that made it.
        let is_at_hand = trace::with(|recorder| {
            let value = recorder.value(array);
            recorder.builder.in_scope(value)
        });
        if is_at_hand { array } else { corner_array(&self.local_elements, self.corners, corner) }
    }

    /// The exact sum of a field over the whole mesh, each node counted once.
    #[track_caller]
    pub fn sum(&self, field: Traced) -> Traced {
        self.comm.sum(self.interior(field))
    }

    /// Writes this rank's nodes of a global output.
    #[track_caller]
    pub fn record(&self, name: &str, field: Traced) {
        let (own, layers) = (self.interior(field), layers(field));
        let place = [whole(&layers), vec![Pick::List(self.own_nodes().into())]].concat();
        record_part(name, &[&layers[..], &[self.owners().len()]].concat(), &place, own);
    }
}

fn corner_array(elements: &[usize], corners: usize, corner: usize) -> Traced {
    Vec::from_iter(elements.iter().skip(corner).step_by(corners).copied())[..].into()
}

/// Tells the trace which nodes or elements a field has, so that the misfit counts each once.
#[track_caller]
fn marked(field: Traced, axis: &Axis, made: Made) -> Traced {
    trace::mark(field, Mark::Field(Field { axes: vec![axis.clone()], wet: None, made }))
}

/// The shape of a field without its last axis.
fn layers(field: Traced) -> Vec<usize> {
    field.shape()[..field.axis(-1)].to_vec()
}

#[track_caller]
fn read(
    input: &Input,
    record: Option<Traced>,
    items: &[usize],
    count: usize,
    kind: &str,
) -> Traced {
    let shape = input.shape().get(usize::from(record.is_some())..).unwrap_or_default();
    let (name, text, fits) = (input.name(), ShapeText(input.shape()), shape.ends_with(&[count]));
    ensure!(fits, Shape, "input `{name}` has shape {text}, which does not end in {count} {kind}s");
    let picks = [whole(&shape[..shape.len() - 1]), vec![Pick::List(items.into())]].concat();
    input.read_picks(record, &picks)
}
