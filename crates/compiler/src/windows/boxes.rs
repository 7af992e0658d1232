//! Reading and writing boxes that are nearly as wide as their array.

use super::{Rewriter, is_box, is_wide, lengths};
use crate::known::trimmed;
use crate::writer::{at_position, whole};
use ebbtide_ir::{Binary, DType, Op, Span, Type, Value};

pub struct Layer {
    base: Value,
    position: usize,
    /// What the layer now holds, if that is an array at hand.
    contents: Option<Value>,
}

/// The axis of the layers and the one that a region takes, if it takes one of several.
fn one_layer(region: &[Span], shape: &[usize]) -> Option<(usize, usize)> {
    let axis = shape.len().checked_sub(3)?;
    (region[axis].len == 1 && shape[axis] > 1).then_some((axis, region[axis].start))
}

/// A region, as it lies in one of the layers that it takes.
fn within_layer(region: &[Span], axis: usize) -> Vec<Span> {
    [&region[..axis], &[(0..1).into()], &region[axis + 1..]].concat()
}

impl Rewriter<'_> {
    pub(super) fn read(&mut self, x: Value, region: &[Span]) -> Value {
        if let Some(out) = self.read_back(x, region) {
            return out;
        }
        let shape = self.w.shape(x);
        let out = if !is_wide(region, &shape) {
            self.w.slice(x, region)
        } else if let Some((axis, position)) = one_layer(region, &shape) {
            let layer = self.layer(x, axis, position);
            return self.read(layer, &within_layer(region, axis));
        } else {
            let offset = Vec::from_iter(region.iter().map(|span| span.start as isize));
            self.w.window(x, &offset, &lengths(region))
        };
        self.note_view(out, x, region);
        out
    }

    pub(super) fn window(&mut self, x: Value, offset: &[isize], like: Value) -> Value {
        let region = trimmed(offset, x, like, self.w.tables);
        if let Some(out) = region.as_ref().and_then(|region| self.read_back(x, region)) {
            return out;
        }
        let out = self.w.window(x, offset, &self.w.tables[like].to_shape());
        region.iter().for_each(|region| self.note_view(out, x, region));
        out
    }

    /// Takes a region from the box that was written over it, so that the rest may be dead.
    fn read_back(&mut self, x: Value, region: &[Span]) -> Option<Value> {
        let (written, part) = self.boxes.get(&x)?;
        let within = |(span, written): (&Span, &Span)| {
            let start = span.start.checked_sub(written.start)?;
            (span.step == 1 && start + span.len <= written.len).then_some(Span { start, ..*span })
        };
        let inner: Vec<Span> = region.iter().zip(written).map(within).collect::<Option<_>>()?;
        let (part, first_new) = (*part, Value(self.w.tables.types.len() as u32));
        let out = is_wide(&inner, &self.w.shape(part)).then(|| self.read(part, &inner))?;
        // An older value may have users that come before `x`.
        if out >= first_new {
            self.note_view(out, x, region);
        }
        Some(out)
    }

    /// Looks past the updates of other layers, so that a loop over layers is a chain of maps.
    fn layer(&mut self, mut x: Value, axis: usize, position: usize) -> Value {
        let (region, asked) = (at_position(&self.w.shape(x), axis, position), x);
        while let Some(layer) = self.layers.get(&x) {
            match layer.contents {
                _ if layer.position != position => x = layer.base,
                Some(contents) => return contents,
                None => break,
            }
        }
        let out = self.w.slice(x, &region);
        self.note_view(out, asked, &region);
        out
    }

    fn note_view(&mut self, view: Value, of: Value, region: &[Span]) {
        if view != of && is_box(region) {
            self.views.insert(view, self.origin(of, region));
        }
    }

    /// The array that a box of `x` lies in, and where in it the box starts.
    fn origin(&self, x: Value, region: &[Span]) -> (Value, Vec<usize>) {
        let (root, start) = self.views.get(&x).cloned().unwrap_or((x, vec![0; region.len()]));
        (root, start.iter().zip(region).map(|(start, span)| start + span.start).collect())
    }

    pub(super) fn write(&mut self, base: Value, region: &[Span], part: Value, add: bool) -> Value {
        let ty = self.w.tables[base].clone();
        // Setting a box to what it holds changes no value and no derivative.
        let is_own = self.views.get(&part) == Some(&self.origin(base, region)) && is_box(region)
            || self
                .boxes
                .get(&base)
                .is_some_and(|(written, old)| written == region && *old == part);
        if is_own && !add {
            return base;
        }
        let is_checked = add && ty.dtype != DType::Float;
        if !is_wide(region, &ty.shape) || is_checked || self.joined.contains(&base) {
            return self.w.update(base, region, part, add);
        }
        if region == whole(&ty.shape) {
            return if add {
                self.w.binary(Binary::Add, base, part)
            } else {
                self.w.broadcast(part, &ty)
            };
        }
        if let Some((axis, position)) = one_layer(region, &ty.shape) {
            return self.write_layer(base, region, [axis, position], part, add);
        }
        // A few layers of the state are less to write in place than all of them are to copy.
        let is_few = |axis: usize| 2 * region[axis].len < ty.shape[axis];
        if ty.shape.len().checked_sub(3).is_some_and(is_few) && self.params.contains(&base) {
            return self.w.update(base, region, part, add);
        }

        let offset = Vec::from_iter(region.iter().map(|span| -(span.start as isize)));
        let place = Type { shape: lengths(region).into(), ..ty };
        let part = self.w.broadcast(part, &place);
        let mut out = self.w.window(part, &offset, &ty.shape);
        if add || self.known.literal(base).is_none_or(|number| number.to_bits() != 0) {
            let inside = self.w.filled(place.with_dtype(DType::Bool), &[1.0]);
            let inside = self.w.window(inside, &offset, &ty.shape);
            // Adding -0 changes no bit. The base then gets its cotangent whole, with no copy.
            let outside = if add { self.w.constant(DType::Float, &[], &[-0.0]) } else { base };
            out = self.w.apply(Op::Select, &[inside, out, outside]);
        }
        if add {
            out = self.w.binary(Binary::Add, base, out);
        }
        self.boxes.extend((!add).then(|| (out, (region.to_vec(), part))));
        out
    }

    /// Writes the whole layer, which a kernel can do, and the runtime can do in place.
    fn write_layer(
        &mut self,
        base: Value,
        region: &[Span],
        [axis, position]: [usize; 2],
        mut part: Value,
        mut add: bool,
    ) -> Value {
        let ty = self.w.tables[base].clone();
        let all = at_position(&ty.shape, axis, position);
        if region != all {
            let old = self.layer(base, axis, position);
            (part, add) = (self.write(old, &within_layer(region, axis), part, add), false);
        }
        let out = self.w.update(base, &all, part, add);
        let is_layer = !add && self.w.tables[part] == Type { shape: lengths(&all).into(), ..ty };
        self.layers.insert(out, Layer { base, position, contents: is_layer.then_some(part) });
        out
    }
}
