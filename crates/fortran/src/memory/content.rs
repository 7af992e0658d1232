//! An array's elements, as immutable values.
//!
//! A write leaves a *patch*, and a read that lies inside a patch takes a slice of it. So a scratch
//! array never becomes an array of the program. A value may have lanes that its key lacks: each of
//! those loops' turns then has a copy of the array to itself.

use super::key::{Key, Part, axes_of, cover, known_axes, may_meet, whole};
use crate::graph::{Axes, Axis, Graph, Mask, Node, Pick, Place, joint, size_of, stride, walk};
use crate::halt::Halt;
use ebbtide_model::{Binary, DType};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

#[derive(Clone)]
pub struct Content {
    /// Along the axes of [`whole`].
    base: Node,
    /// Boxes, the oldest first.
    patches: Vec<(Key, Node)>,
    /// The last patches, as far as each is one element, with their places among those. So a sweep that
    /// goes cell by cell need not search them all for each.
    points: FxHashMap<Point, usize>,
}

type Point = SmallVec<[i64; 4]>;

fn point(key: &[Part]) -> Option<Point> {
    key.iter().map(|part| if let Part::At(at) = part { Some(*at) } else { None }).collect()
}

/// What reads and writes need to know of an array.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub graph: &'a Graph,
    pub shape: &'a [usize],
    /// The lanes that were open when the array was made, whose turns each have their own.
    pub own_lanes: &'a [Axis],
    /// What is read matters only where this holds.
    pub care: Mask,
}

impl Frame<'_> {
    fn cell(&self, at: usize) -> Axis {
        Axis::cell(at, self.shape[at])
    }

    fn cells(&self) -> Axes {
        axes_of(&whole(self.shape))
    }

    /// A part of what lies in a box, without the choices that do not matter to the reader.
    fn taken(&self, (key, node): (&[Part], &Node), picks: &[(Axis, Pick)]) -> Node {
        let (graph, moved) = (self.graph, axes_of(key));
        // The reader's tests along the box's own axes are of other elements.
        let careless =
            graph.for_all(graph.without(Mask::ALWAYS, self.care), &|axis| moved.contains(axis));
        graph.take(&graph.pruned(node, graph.without(Mask::ALWAYS, careless)), picks)
    }

    fn position(&self, key: &[Part]) -> Node {
        let index = |(at, part): (usize, &Part)| (self.cell(at), part.node(self.graph));
        self.graph.position(&Vec::from_iter(key.iter().enumerate().rev().map(index)))
    }

    /// No two runs share an axis, and none has one of these.
    fn distinct(&self, key: &[Part], taken: &[Axis]) -> Key {
        let mut taken = Axes::from(taken);
        let part = |part: &Part| match part {
            Part::Run { axis, .. } if taken.contains(axis) => Part::Any(part.node(self.graph)),
            Part::Run { axis, .. } => {
                taken.push(*axis);
                part.clone()
            }
            _ => part.clone(),
        };
        key.iter().map(part).collect()
    }

    /// The part of a box that lies inside. Each run that had to be cut has a new axis, and is listed
    /// with its old one and its place.
    fn clipped(&self, key: &[Part]) -> Option<(Key, Vec<(Axis, Place)>)> {
        let (mut inside, mut places) = (Key::from(key), Vec::new());
        for (at, (part, &cells)) in inside.iter_mut().zip(self.shape).enumerate() {
            let turns = Some(part.turns_within(cells)).filter(|turns| !turns.is_empty())?;
            if let Part::Run { axis, start, step } = part
                && turns.len() < axis.len
            {
                let place = Place {
                    axis: Axis::cell(at, axis.len),
                    start: turns.start,
                    step: 1,
                    len: turns.len(),
                };
                places.push((*axis, place));
                (*axis, *start) = (place.own(), *start + *step * turns.start as i64);
            }
        }
        Some((inside, places))
    }
}

/// If a subscript is one of a few known ones, the mask that chooses, and the key for each side.
fn sides(key: &[Part]) -> Option<(Mask, [Key; 2])> {
    key.iter().enumerate().find_map(|(at, part)| {
        let Part::Any(index) = part else { return None };
        let (mask, a, b) = index.sides()?;
        Some((
            mask,
            [a, b].map(|side| {
                key[..at]
                    .iter()
                    .cloned()
                    .chain([Part::of(side.clone())])
                    .chain(key[at + 1..].iter().cloned())
                    .collect()
            }),
        ))
    })
}

fn contains(outer: &[Part], inner: &[Part]) -> bool {
    outer.iter().zip(inner).all(|(outer, inner)| outer.contains(inner))
}

impl Content {
    pub fn new(base: Node) -> Self {
        Self { base, patches: Vec::new(), points: FxHashMap::default() }
    }

    pub fn map(&mut self, mut f: impl FnMut(&Node) -> Node) {
        self.base = f(&self.base);
        self.patches.iter_mut().for_each(|(_, node)| *node = f(node));
    }

    /// What is out of bounds has any value.
    pub fn read(&self, frame: Frame, key: &[Part]) -> Node {
        let graph = frame.graph;
        if key.is_empty() {
            return self.base.clone();
        }
        if let Some((mask, [a, b])) = sides(key) {
            return graph.choose(mask, &self.read(frame, &a), &self.read(frame, &b));
        }
        let (mut key, mut lookups) = (frame.distinct(key, &[]), Vec::new());
        for (at, part) in key.iter_mut().enumerate() {
            if let Part::Any(index) = part {
                lookups.push((frame.cell(at), index.clone()));
                *part = Part::all(frame.cell(at));
            }
        }
        let zero = Node::Number(0.0, self.base.dtype());
        let Some((key, places)) = frame.clipped(&key) else { return zero };
        let found = self.look(frame, &key);
        let padded =
            graph.assemble(&zero, &[(places.iter().map(|(_, place)| *place).collect(), found)]);
        let found = graph.rename(&padded, places.iter().map(|(axis, place)| (place.axis, *axis)));
        if lookups.is_empty() { found } else { graph.gather(&found, &lookups) }
    }

    /// The patches that may matter to a box.
    fn near(&self, key: &[Part]) -> std::ops::Range<usize> {
        let first = self.patches.len() - self.points.len();
        match point(key).map(|point| self.points.get(&point)) {
            Some(Some(at)) => first + at..first + at + 1,
            Some(None) => 0..first,
            None => 0..self.patches.len(),
        }
    }

    fn look(&self, frame: Frame, key: &[Part]) -> Node {
        let (graph, all, patches) =
            (frame.graph, whole(frame.shape), &self.patches[self.near(key)]);
        graph.spend(patches.len() / 8);
        let under = patches.iter().rposition(|(patch, _)| contains(patch, key));
        let over = Vec::from_iter(
            patches[under.map_or(0, |at| at + 1)..]
                .iter()
                .filter(|(patch, _)| may_meet(patch, key)),
        );
        let picks = |from: &[Part], is_picked: &dyn Fn(usize) -> bool| {
            Vec::from_iter(
                (0..key.len()).filter(|&at| is_picked(at)).filter_map(|at| from[at].pick(&key[at])),
            )
        };
        if over.is_empty() {
            let (from, node) =
                under.map_or((&all, &self.base), |at| (&patches[at].0, &patches[at].1));
            return frame.taken((from, node), &picks(from, &|_| true));
        }
        // Along the dimensions in which it crosses patches, all of them are assembled. So the reads of
        // a stencil share one assembly.
        let crosses = Vec::from_iter(
            (0..key.len()).map(|at| over.iter().any(|(patch, _)| !patch[at].contains(&key[at]))),
        );
        let fits = |(patch, _): &&(Key, Node)| {
            (0..key.len()).all(|at| crosses[at] || patch[at].contains(&key[at]))
        };
        let layers = Vec::from_iter(patches[under.unwrap_or(0)..].iter().filter(fits));
        let part = |(patch, node): &&(Key, Node)| {
            let (mut picks, mut places) = (picks(patch, &|at| !crosses[at]), Vec::new());
            for at in (0..key.len()).filter(|&at| crosses[at]) {
                let (_, step, count) = patch[at].lattice();
                let (start, step) = (patch[at].ends().0, step.abs());
                let place = Place {
                    axis: frame.cell(at),
                    start: start as usize,
                    step: step as usize,
                    len: count as usize,
                };
                picks.extend(patch[at].pick(&Part::Run { axis: place.own(), start, step }));
                places.push(place);
            }
            (places, frame.taken((patch, node), &picks))
        };
        let base = match under.is_some() || cover(layers.iter().map(|(patch, _)| patch), key) {
            true => Node::Number(0.0, self.base.dtype()),
            false => frame.taken((&all, &self.base), &picks(&all, &|at| !crosses[at])),
        };
        graph.take(
            &graph.assemble(&base, &Vec::from_iter(layers.iter().map(part))),
            &picks(&all, &|at| crosses[at]),
        )
    }

    /// Writes where `mask` holds. The array means something only where `care` does.
    pub fn write(&mut self, frame: Frame, key: &[Part], value: &Node, mut mask: Mask, care: Mask) {
        let graph = frame.graph;
        if let Some((choice, [a, b])) = sides(key) {
            self.write(frame, &a, value, graph.and(mask, choice), care);
            return self.write(frame, &b, value, graph.without(mask, choice), care);
        }
        let mut key = frame.distinct(key, frame.own_lanes);
        let runs = Axes::from_iter(
            key.iter().filter(|part| matches!(part, Part::Run { .. })).map(|part| part.axes()[0]),
        );
        let mut shared = known_axes(&key);
        shared.retain(|axis| !frame.own_lanes.contains(axis));
        let picks_one =
            |axis: &Axis| runs.contains(axis) || axis.is_lane() && !shared.contains(axis);
        if !axes_of(&key).iter().all(picks_one) {
            return self.scatter(frame, &key, value, mask);
        }
        for (at, part) in key.iter_mut().enumerate() {
            if let Part::Any(index) = part {
                let is_hit = graph.binary(Binary::Equal, &graph.count(frame.cell(at), 0, 1), index);
                (mask, *part) = (graph.and(mask, graph.mask(&is_hit)), Part::all(frame.cell(at)));
            }
        }
        let rest = graph.without(care, mask);
        let value = match rest {
            Mask::NEVER => value.clone(),
            _ => graph.choose(
                mask,
                value,
                &graph.pruned(&self.read(Frame { care: rest, ..frame }, &key), rest),
            ),
        };
        if key.is_empty() {
            self.base = value;
        } else if let Some((key, places)) = frame.clipped(&key) {
            let cuts = places.iter().map(|(axis, place)| {
                (*axis, Pick::Run { start: place.start, step: 1, axis: place.own() })
            });
            self.put(frame, key, graph.take(&value, &Vec::from_iter(cuts)));
        }
    }

    fn put(&mut self, frame: Frame, key: Key, value: Node) {
        let (graph, cells, axes) = (frame.graph, frame.cells(), axes_of(&key));
        let (mut near, point) = (self.near(&key), point(&key));
        graph.spend(near.len() / 8);
        match &point {
            Some(point) if self.points.contains_key(point) => {
                return self.patches[near.start].1 = value;
            }
            Some(_) => {}
            None => self.points.clear(),
        }
        if self.patches[near.clone()].iter().any(|(patch, _)| contains(&key, patch)) {
            near.end -=
                self.patches.extract_if(near.clone(), |(patch, _)| contains(&key, patch)).count();
        }
        if contains(&key, &whole(frame.shape)) {
            self.base = Node::Number(0.0, value.dtype());
            if value.axes().is_empty() {
                return self.base = value;
            }
        }
        let is_plain = |node: &Node, axes: &[Axis]| {
            node.is_known() && node.axes().iter().all(|axis| axes.contains(axis))
        };
        if !is_plain(&self.base, &cells)
            || !is_plain(&value, &axes)
            || self.patches[near].iter().any(|(patch, _)| may_meet(patch, &key))
        {
            let place = self.points.len();
            self.points.extend(point.map(|point| (point, place)));
            return self.patches.push((key, value));
        }
        let offset =
            |at: usize, cells_along: i64| cells_along as isize * stride(&cells, frame.cell(at));
        let first = (0..key.len()).map(|at| offset(at, key[at].lattice().0)).sum();
        let step = |axis| {
            (0..key.len())
                .filter(|&at| key[at].axes() == [axis])
                .map(|at| offset(at, key[at].lattice().1))
                .sum()
        };
        let elements = graph.spread(&value, &axes);
        let mut elements = elements.iter();
        graph.change(&mut self.base, &cells, value.may_be_unset(), |data| {
            walk(&axes, first, &step, &mut |at| data[at] = *elements.next().expect("one for each"));
        });
    }

    /// Adds terms at known places that may repeat. Nothing here may have a lane that the key lacks.
    pub fn add_at(&mut self, frame: Frame, key: &[Part], terms: &Node, mask: Mask) {
        let (graph, cells) = (frame.graph, frame.cells());
        let (base, zero) =
            (self.read(frame, &whole(frame.shape)), Node::Number(0.0, terms.dtype()));
        let (terms, position) =
            (graph.select(&graph.test(mask), terms, &zero), frame.position(key));
        *self = Self::new(graph.binary(
            Binary::Add,
            &base,
            &graph.scatter(&zero, &cells, &position, &terms, true),
        ));
    }

    fn scatter(&mut self, frame: Frame, key: &[Part], value: &Node, mask: Mask) {
        let (graph, cells, axes) = (frame.graph, frame.cells(), axes_of(key));
        let (base, test) = (self.read(frame, &whole(frame.shape)), graph.test(mask));
        let (position, outside) = (frame.position(key), Node::from(size_of(&cells) as i64));
        let is_apart = |axis: &&Axis| {
            axis.is_lane() && (frame.own_lanes.contains(axis) || !known_axes(key).contains(axis))
        };
        let private = base.axes().iter().filter(|axis| axis.is_lane());
        let Some(&lane) =
            private.chain(joint([value.axes(), test.axes(), &axes]).iter().filter(is_apart)).min()
        else {
            return *self = Self::new(graph.scatter(
                &base,
                &cells,
                &graph.select(&test, &position, &outside),
                value,
                false,
            ));
        };
        // Each turn has its own copy. If all write the same places, each element looks its value up.
        let lane = known_axes(key)
            .into_iter()
            .filter(|axis| axis.is_lane() && !is_apart(&axis))
            .max()
            .unwrap_or(lane);
        let give_up = || {
            Halt::Carried(
                lane,
                "each turn writes other scattered elements of an array of its own".into(),
            )
            .raise()
        };
        if !position.is_known() || axes.iter().any(|axis| is_apart(&axis)) {
            give_up();
        }
        let mut sources = vec![-1.0; graph.afford(&cells)];
        for (source, &at) in graph.spread(&position, &axes).iter().enumerate() {
            if std::mem::replace(&mut sources[at as usize], source as f64) >= 0.0 {
                give_up();
            }
        }
        let sources = graph.known(&cells, DType::Int, sources);
        let index = |&axis: &Axis| {
            (
                axis,
                graph.map([&sources], DType::Int, |[source]| {
                    (source as usize / stride(&axes, axis) as usize % axis.len) as f64
                }),
            )
        };
        let [test, value] =
            [&test, value].map(|node| graph.gather(node, &Vec::from_iter(axes.iter().map(index))));
        let is_hit =
            graph.binary(Binary::And, &graph.binary(Binary::LessEqual, &0.into(), &sources), &test);
        *self = Self::new(graph.select(&is_hit, &value, &base));
    }
}
