//! An array in a layout of the compiler's choosing, and the ways into and out of it.

use super::places::{Layout, Place, axes_in};
use crate::writer::{Writer, whole};
use ebbtide_ir::{Op, Section, Span, Type, Value};

#[derive(Clone)]
pub struct Parts {
    pub layout: Layout,
    /// As the model wrote it.
    pub ty: Type,
    /// One array of `[layer, y, x]` for each of [`positions`].
    pub arrays: Vec<Value>,
}

/// Every position along the split axes, in row-major order, with 0 for the other axes.
pub fn positions(layout: &Layout, shape: &[usize]) -> Vec<Vec<usize>> {
    layout.iter().zip(shape).fold(vec![Vec::new()], |starts, (&place, &extent)| {
        let count = if place == Some(Place::Split) { extent } else { 1 };
        let longer = |start: Vec<usize>| (0..count).map(move |p| [&start[..], &[p]].concat());
        starts.into_iter().flat_map(longer).collect()
    })
}

/// What is given for each axis, in the order `[layer, y, x]`.
pub fn in_order<T: Copy>(layout: &Layout, items: &[T], missing: T) -> [T; 3] {
    let item = |axis| layout.iter().position(|&place| place == Some(Place::Axis(axis)));
    std::array::from_fn(|axis| item(axis).map_or(missing, |at| items[at]))
}

impl Parts {
    pub fn part_type(layout: &Layout, ty: &Type) -> Type {
        Type { shape: in_order(layout, &ty.shape, 1).into(), ..*ty }
    }

    pub fn section(layout: &Layout, ty: &Type, position: &[usize]) -> Section {
        let axes = in_order(layout, &Vec::from_iter((0..layout.len()).map(Some)), None);
        Section { whole: ty.shape.clone(), corner: position.to_vec(), axes }
    }

    /// Parts with these arrays.
    pub fn new(layout: &Layout, ty: &Type, mut part: impl FnMut(&[usize]) -> Value) -> Self {
        let arrays = positions(layout, &ty.shape).iter().map(|position| part(position)).collect();
        Self { layout: layout.clone(), ty: ty.clone(), arrays }
    }

    /// Positions along the axes that are not split are ignored.
    pub fn at(&self, position: impl Fn(usize) -> usize) -> Value {
        let split = (0..self.layout.len()).filter(|&axis| self.layout[axis] == Some(Place::Split));
        self.arrays[split.fold(0, |index, axis| index * self.ty.shape[axis] + position(axis))]
    }

    pub fn take_apart(x: Value, layout: &Layout, w: &mut Writer) -> Self {
        let ty = w.tables[x].clone();
        let (axes, shape) = (axes_in(layout), in_order(layout, &ty.shape, 1));
        let mut order = Vec::from_iter(0..axes.len());
        order.sort_by_key(|&at| axes[at]);
        Self::new(layout, &ty, |position| {
            let mut part = w.slice(x, &region(layout, &ty.shape, position));
            if !order.is_sorted() {
                part = w.reshape(part, &Vec::from_iter(axes.iter().map(|&axis| shape[axis])));
                part = w.apply(Op::Transpose { order: order.clone().into() }, &[part]);
            }
            w.reshape(part, &shape)
        })
    }

    pub fn put_together(&self, w: &mut Writer) -> Value {
        let Self { layout, ty, arrays } = self;
        let (axes, shape) = (axes_in(layout), in_order(layout, &ty.shape, 1));
        let order = Vec::from_iter(axes.iter().map(|a| axes.iter().filter(|&b| b < a).count()));
        let mut joined = None;
        for (position, mut part) in positions(layout, &ty.shape).iter().zip(arrays.iter().copied())
        {
            if !order.is_sorted() {
                let used = (0..3).filter(|axis| axes.contains(axis)).map(|axis| shape[axis]);
                part = w.reshape(part, &Vec::from_iter(used));
                part = w.apply(Op::Transpose { order: order.clone().into() }, &[part]);
            }
            let region = region(layout, &ty.shape, position);
            part = w.reshape(part, &Vec::from_iter(region.iter().map(|span| span.len)));
            joined = Some(match joined {
                None => w.window(part, &vec![0; region.len()], &ty.shape),
                Some(joined) => w.update(joined, &region, part, false),
            });
        }
        joined.expect("there is a part")
    }
}

/// Where a part lies in the whole array.
fn region(layout: &Layout, shape: &[usize], position: &[usize]) -> Vec<Span> {
    let mut region = whole(shape);
    for axis in (0..shape.len()).filter(|&axis| layout[axis] == Some(Place::Split)) {
        region[axis] = (position[axis]..position[axis] + 1).into();
    }
    region
}
