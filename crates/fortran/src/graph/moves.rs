//! Slices, assemblies, lookups and reductions.

use super::elementwise::{hull, of_numbers};
use super::{Axes, Axis, Graph, Node, Op, is_mark, joint, size_of, stride, walk};
use ebbtide_model::{Binary, DType, Reduction};
use smallvec::SmallVec;

/// What to take along one axis.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Pick {
    At(usize),
    /// It becomes this other axis.
    Run {
        start: usize,
        step: isize,
        axis: Axis,
    },
}

/// Where a part lies along one axis of an assembly. The part's own axis has the same `id`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Place {
    pub axis: Axis,
    pub start: usize,
    pub step: usize,
    pub len: usize,
}

impl Pick {
    pub fn all(axis: Axis) -> Self {
        Self::Run { start: 0, step: 1, axis }
    }

    fn axis(self) -> Option<Axis> {
        match self {
            Self::At(_) => None,
            Self::Run { axis, .. } => Some(axis),
        }
    }

    /// One pick that does what `next` does to this one's result.
    fn then(self, next: Option<Self>) -> Self {
        let Self::Run { start, step, .. } = self else { return self };
        let place = |at: usize| start.strict_add_signed(step * at as isize);
        match next {
            None => self,
            Some(Self::At(at)) => Self::At(place(at)),
            Some(Self::Run { start, step: inner, axis }) => {
                Self::Run { start: place(start), step: step * inner, axis }
            }
        }
    }
}

impl Place {
    pub fn own(self) -> Axis {
        Axis { len: self.len, ..self.axis }
    }
}

pub(super) fn pick_of(picks: &[(Axis, Pick)], axis: Axis) -> Option<Pick> {
    picks.iter().find(|(each, _)| *each == axis).map(|(_, pick)| *pick)
}

/// An assembly's axes, as a part with these places has them.
pub(super) fn axes_of_part(axes: &[Axis], places: &[Place]) -> Axes {
    axes.iter()
        .map(|&axis| {
            places.iter().find(|place| place.axis == axis).map_or(axis, |place| place.own())
        })
        .collect()
}

impl Graph {
    /// An axis that the node lacks is passed over.
    pub fn take(&self, node: &Node, picks: &[(Axis, Pick)]) -> Node {
        let matters =
            |&&(axis, pick): &&(Axis, Pick)| node.axes().contains(&axis) && pick != Pick::all(axis);
        let picks = SmallVec::<[_; 4]>::from_iter(picks.iter().filter(matters).copied());
        let Some(array) = node.array().filter(|_| !picks.is_empty()) else { return node.clone() };
        let picked = |axis| pick_of(&picks, axis).unwrap_or(Pick::all(axis));
        let axes = Axes::from_iter(node.axes().iter().filter_map(|&axis| picked(axis).axis()));
        let distinct = joint(axes.chunks(1));
        if let Some((mask, a, b)) = node.choice()
            && picks.iter().all(|&(axis, _)| !self.mentions(mask, axis))
            && a.choice().is_none()
        {
            // The second side may be a long chain of earlier choices, so it is not followed.
            let b = self.taken(b, &picks);
            return self.choose(mask, &self.take(a, &picks), &b);
        }
        match &array.op {
            Op::Take(first) if distinct.len() == axes.len() => {
                let source = &array.args[0];
                let both = |&axis: &Axis| {
                    let first = pick_of(first, axis).unwrap_or(Pick::all(axis));
                    (axis, first.then(first.axis().and_then(|axis| pick_of(&picks, axis))))
                };
                self.taken(source, &SmallVec::<[_; 4]>::from_iter(source.axes().iter().map(both)))
            }
            _ => self.taken(node, &picks),
        }
    }

    fn taken(&self, node: &Node, picks: &[(Axis, Pick)]) -> Node {
        let all = SmallVec::<[_; 4]>::from_iter(
            node.axes().iter().map(|&axis| (axis, pick_of(picks, axis).unwrap_or(Pick::all(axis)))),
        );
        if all.iter().all(|&(axis, pick)| pick == Pick::all(axis)) {
            return node.clone();
        }
        let axes = Axes::from_iter(all.iter().filter_map(|(_, pick)| pick.axis()));
        if joint(axes.chunks(1)).len() < axes.len() {
            let index = |&(axis, pick): &(Axis, Pick)| match pick {
                Pick::At(at) => (axis, Node::from(at as i64)),
                Pick::Run { start, step, axis: new } => {
                    (axis, self.count(new, start as i64, step as i64))
                }
            };
            return self.gather(node, &Vec::from_iter(all.iter().map(index)));
        }
        let Some(data) = node.known() else {
            let op = Op::Take(all.iter().copied().collect());
            return self.made(op, &[node], axes, node.dtype(), |array| array.range = node.range());
        };
        let (mut first, mut steps) = (0, SmallVec::<[_; 4]>::new());
        for &(axis, pick) in &all {
            let (Pick::At(start) | Pick::Run { start, .. }) = pick;
            first += start as isize * stride(node.axes(), axis);
            if let Pick::Run { step, axis: new, .. } = pick {
                steps.push((new, step * stride(node.axes(), axis)));
            }
        }
        if axes.is_empty() {
            return Node::Number(data[first as usize], node.dtype());
        }
        let mut taken = Vec::with_capacity(self.afford(&axes));
        let step = |axis| steps.iter().find(|(each, _)| *each == axis).map_or(0, |(_, step)| *step);
        walk(&axes, first, &step, &mut |at| taken.push(data[at]));
        self.known(&axes, node.dtype(), taken)
    }

    /// Gives each of the first axes the name beside it.
    pub fn rename(&self, node: &Node, pairs: impl IntoIterator<Item = (Axis, Axis)>) -> Node {
        self.take(node, &Vec::from_iter(pairs.into_iter().map(|(old, new)| (old, Pick::all(new)))))
    }

    /// `base` with the parts laid over it in order. All have places along the same axes.
    pub fn assemble(&self, base: &Node, parts: &[(Vec<Place>, Node)]) -> Node {
        let is_whole =
            |(places, _): &(Vec<Place>, Node)| places.iter().all(|place| place.own() == place.axis);
        let (base, parts) = parts
            .iter()
            .rposition(is_whole)
            .map_or((base, parts), |at| (&parts[at].1, &parts[at + 1..]));
        let Some((places, _)) = parts.first() else { return base.clone() };
        let placed = Axes::from_iter(places.iter().map(|place| place.axis));
        let as_whole = |axis: &Axis| *placed.iter().find(|each| each.id == axis.id).unwrap_or(axis);
        let lists = Vec::from_iter(
            parts.iter().map(|(_, part)| Axes::from_iter(part.axes().iter().map(as_whole))),
        );
        let axes = joint(
            [base.axes()]
                .into_iter()
                .chain(lists.iter().map(|list| &list[..]))
                .chain(placed.chunks(1)),
        );
        let args = Vec::from_iter([base].into_iter().chain(parts.iter().map(|(_, part)| part)));
        self.spend(parts.len());
        if !args.iter().all(|arg| arg.is_known()) {
            let op = Op::Assemble(parts.iter().map(|(places, _)| places.clone()).collect());
            return self
                .made(op, &args, axes, base.dtype(), |array| array.range = hull(&array.args));
        }
        let mut data = self.spread(base, &axes).into_owned();
        for (places, part) in parts {
            let own = axes_of_part(&axes, places);
            let first =
                places.iter().map(|place| place.start as isize * stride(&axes, place.axis)).sum();
            let step = |axis| match places.iter().find(|place| place.own() == axis) {
                Some(place) => place.step as isize * stride(&axes, place.axis),
                None => stride(&axes, axis),
            };
            let elements = self.spread(part, &own);
            let mut elements = elements.iter();
            walk(&own, first, &step, &mut |at| data[at] = *elements.next().expect("one for each"));
        }
        self.known(&axes, base.dtype(), data)
    }

    /// The place of an element among axes that count as one. An index out of bounds is moved inside.
    pub fn position(&self, indices: &[(Axis, Node)]) -> Node {
        indices.iter().fold(0.into(), |outer: Node, (axis, index)| {
            let index = self.binary(Binary::Max, index, &0.into());
            let index = self.binary(Binary::Min, &index, &(axis.len as i64 - 1).into());
            match outer.number() {
                Some(0.0) => index,
                _ => self.binary(
                    Binary::Add,
                    &self.binary(Binary::Mul, &outer, &(axis.len as i64).into()),
                    &index,
                ),
            }
        })
    }

    /// Looks along some axes, at indices that may share the node's other axes.
    pub fn gather(&self, node: &Node, indices: &[(Axis, Node)]) -> Node {
        let own = |axis: &Axis| {
            indices.iter().find(|(each, _)| each == axis).map(|(_, index)| index.clone())
        };
        let is_shared = |axis: &Axis| {
            indices
                .iter()
                .any(|(each, index)| node.axes().contains(each) && index.axes().contains(axis))
        };
        let index = |axis: &Axis| {
            Some((*axis, own(axis).or_else(|| is_shared(axis).then(|| self.count(*axis, 0, 1)))?))
        };
        let indices = Vec::from_iter(node.axes().iter().filter_map(index));
        let merged = Axes::from_iter(indices.iter().map(|(axis, _)| *axis));
        self.gathered(node, &merged, &self.position(&indices))
    }

    pub(super) fn gathered(&self, node: &Node, merged: &[Axis], position: &Node) -> Node {
        let Some(first) = node.axes().iter().position(|axis| merged.contains(axis)) else {
            return node.clone();
        };
        let mut others =
            Axes::from_iter(node.axes().iter().filter(|axis| !merged.contains(axis)).copied());
        let mut axes = others.clone();
        axes.insert_from_slice(first, position.axes());
        if !node.is_known() || !position.is_known() {
            let op = Op::Gather(merged.into());
            return self.made(op, &[node, position], axes, node.dtype(), |array| {
                array.range = node.range()
            });
        }
        others.insert_from_slice(first, merged);
        let (data, inner) = (self.spread(node, &others), size_of(&others[first + merged.len()..]));
        let mut found = Vec::with_capacity(self.afford(&axes));
        for run in data.chunks(size_of(merged) * inner) {
            for &at in position.known().expect("it is known") {
                found.extend(&run[at as usize * inner..][..inner]);
            }
        }
        self.known(&axes, node.dtype(), found)
    }

    /// `base`, which has no axes but `cells`, with values at these positions. One past the end is dropped.
    /// Values that it `adds` must be set.
    pub fn scatter(
        &self,
        base: &Node,
        cells: &[Axis],
        position: &Node,
        values: &Node,
        adds: bool,
    ) -> Node {
        let args = [base, position, values];
        if !args.iter().all(|arg| arg.is_known()) {
            return self.made(
                Op::Scatter(cells.into(), adds),
                &args,
                cells.into(),
                base.dtype(),
                |array| {
                    if !adds {
                        array.range = hull([base, values])
                    }
                },
            );
        }
        let (mut data, axes) =
            (self.spread(base, cells).into_owned(), joint([values.axes(), position.axes()]));
        for (&at, &value) in self.spread(position, &axes).iter().zip(&*self.spread(values, &axes)) {
            if let Some(cell) = data.get_mut(at as usize).filter(|cell| !adds || !is_mark(**cell)) {
                *cell = if adds { *cell + value } else { value };
            }
        }
        self.known(cells, base.dtype(), data)
    }

    /// Of a known node, the sums of the elements that come before each along an axis.
    pub fn sums_before(&self, node: &Node, axis: Axis) -> Node {
        let axes = Axes::from_iter(
            node.axes().iter().filter(|each| **each != axis).copied().chain([axis]),
        );
        let sums = |run: &[f64]| {
            Vec::from_iter(run.iter().scan(0.0, |sum, x| Some(std::mem::replace(sum, *sum + x))))
        };
        self.known(
            &axes,
            node.dtype(),
            self.spread(node, &axes).chunks(axis.len).flat_map(sums).collect(),
        )
    }

    /// Over axes that are not empty, whether or not the node has them.
    pub fn reduce(&self, kind: Reduction, node: &Node, over: &[Axis]) -> Node {
        self.reduce_rounding(kind, node, over, |x| x)
    }

    /// Of a known node, with every partial result in single precision.
    pub fn reduce_in_single(&self, kind: Reduction, node: &Node, over: &[Axis]) -> Node {
        self.reduce_rounding(kind, node, over, |x| (x as f32).into())
    }

    fn reduce_rounding(
        &self,
        kind: Reduction,
        node: &Node,
        over: &[Axis],
        round: fn(f64) -> f64,
    ) -> Node {
        if node.dtype() == DType::Bool {
            let found = self.reduce(kind, &self.cast(node, DType::Int), over);
            return self.binary(Binary::Less, &0.into(), &found);
        }
        let is_extreme = matches!(kind, Reduction::Min | Reduction::Max);
        let over = Axes::from_iter(
            over.iter().filter(|axis| !is_extreme || node.axes().contains(axis)).copied(),
        );
        if over.is_empty() {
            return node.clone();
        }
        let axes = Axes::from_iter(node.axes().iter().filter(|axis| !over.contains(axis)).copied());
        if !node.is_known() {
            let ((least, most), count) = (node.range(), size_of(&over) as f64);
            return self.made(
                Op::Reduce(kind, over),
                &[node],
                axes,
                node.dtype(),
                |array| match kind {
                    Reduction::Sum => array.range = (least * count, most * count),
                    Reduction::Product => {}
                    _ => array.range = (least, most),
                },
            );
        }
        let f = match kind {
            Reduction::Sum => Binary::Add,
            Reduction::Product => Binary::Mul,
            Reduction::Min => Binary::Min,
            Reduction::Max => Binary::Max,
        };
        let both = |a: f64, b: f64| {
            [a, b].into_iter().find(|&x| is_mark(x)).unwrap_or(round(of_numbers(
                f,
                node.dtype(),
                a,
                b,
            )))
        };
        let data = self.spread(node, &[&axes[..], &over].concat());
        let totals = data.chunks(size_of(&over)).filter_map(|run| run.iter().copied().reduce(both));
        self.known(&axes, node.dtype(), totals.collect())
    }
}
