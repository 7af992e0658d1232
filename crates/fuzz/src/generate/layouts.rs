//! The shapes of code that the compiler rewrites for kernels, and near misses of each.
//!
//! Tiles are often too small for these, so each makes a field of its own.

use super::Author;
use ebbtide_ir::{Binary::*, Unary::*, *};

fn whole(shape: &[usize]) -> Vec<Span> {
    shape.iter().map(|&extent| Span::from(0..extent)).collect()
}

/// All but a margin of the rows and columns.
fn inset(shape: &[usize], by: usize) -> Vec<Span> {
    let mut region = whole(shape);
    for span in region.iter_mut().rev().take(2) {
        *span = (by..span.len - by).into();
    }
    region
}

fn at(shape: &[usize], axis: usize, position: usize) -> Vec<Span> {
    let mut region = whole(shape);
    region[axis] = (position..position + 1).into();
    region
}

impl Author {
    pub fn rewritten(&mut self, x: Value) -> Built<Value> {
        let layers = Vec::from_iter(self.own.bool().then(|| self.own.usize(2..5)));
        let shape = [layers, vec![self.own.usize(6..9), self.own.usize(6..11)]].concat();
        let mut field = self.field(x, &shape)?;
        for _ in 0..self.own.usize(1..3) {
            field = match self.own.u8(..7) {
                0 => self.box_within_a_box(field)?,
                1 | 2 => self.boxes(field)?,
                3 => self.edge(field)?,
                4 => self.listed(field)?,
                5 if self.b.depth() < 3 => self.loop_over_layers(field)?,
                _ => self.symmetric_solve(field)?,
            };
        }
        self.b.unary(Sin, field)
    }

    /// An array whose cells all differ, and that varies with `x`.
    pub fn field(&mut self, x: Value, shape: &[usize]) -> Built<Value> {
        let field = self.numbers(shape)?;
        let field = self.read(shape).and_then(|input| self.b.binary(Add, field, input))?;
        self.mix(field, x)
    }

    /// Sets an interior inside a ring, sets both inside `x`, and reads the interior back. Before all
    /// that, the interior is joined to a strip.
    fn box_within_a_box(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let (outer, inner, last) = (inset(&shape, 1), inset(&shape, 2), shape.len() - 1);
        let interior = self.b.slice(x, &inner).and_then(|y| self.b.unary(Sin, y))?;

        let mut wider = self.shape(interior).to_vec();
        let strip = self.b.slice(interior, &at(&wider, last, 0))?;
        let mut rest = whole(&wider);
        (rest[last].start, wider[last]) = (1, wider[last] + 1);
        let faces = self.b.window(strip, &vec![0; shape.len()], &wider)?;
        let faces = self.b.update(faces, &rest, interior, false)?;
        let faces = self.b.unary(Cos, faces)?;

        let ring = self.b.slice(x, &outer).and_then(|y| self.b.unary(Cos, y))?;
        let ring = self.b.update(ring, &inset(&self.shape(ring), 1), interior, false)?;
        let x = self.b.update(x, &outer, ring, false)?;
        let back = self.b.slice(x, &inner)?;
        self.mix(x, back).and_then(|x| self.mix(x, faces))
    }

    /// Writes boxes that were read from older versions of the array, often from the same place.
    fn boxes(&mut self, x: Value) -> Built<Value> {
        let (shape, mut versions) = (self.shape(x), vec![x]);
        let mut to = whole(&shape);
        for _ in 0..self.own.usize(2..5) {
            if self.own.bool() {
                to = shape.iter().map(|&extent| self.most_of(extent)).collect();
            }
            let mut from = to.clone();
            for (span, &extent) in from.iter_mut().zip(&*shape) {
                if self.own.u8(..4) == 0 {
                    span.start = self.own.usize(..=extent - span.len);
                }
            }
            let source = versions[self.own.usize(..versions.len())];
            let mut part = self.b.slice(source, &from)?;
            match self.own.u8(..6) {
                0 | 1 => part = self.b.unary(Sin, part)?,
                2 => part = self.b.stop_gradient(part)?,
                _ => {}
            }
            let base = match self.own.u8(..8) {
                0 => self
                    .b
                    .constant(&self.b.type_of(x).clone(), &[[0.0, -0.0][self.own.usize(..2)]])?,
                _ => versions[versions.len() - 1],
            };
            versions.push(self.b.update(base, &to, part, self.own.u8(..4) == 0)?);
        }
        let older = versions[self.own.usize(..versions.len())];
        let axis = self.own.usize(..shape.len());
        to[axis].start = self.own.usize(..=shape[axis] - to[axis].len);
        let back = self.b.slice(versions[versions.len() - 1], &to)?;
        let older = self.mix(older, back)?;
        // The angle tells the two zeros apart.
        let angle = self.with(versions[versions.len() - 1], Atan2, -1.0)?;
        self.mix(angle, older)
    }

    /// One position, or all but a few.
    fn most_of(&mut self, extent: usize) -> Span {
        let len = if self.own.u8(..4) == 0 { 1 } else { extent - self.own.usize(..extent.min(4)) };
        let start = self.own.usize(..=extent - len);
        (start..start + len).into()
    }

    /// Fills a strip from strips nearby, or from far off.
    fn edge(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let axis = self.own.usize(..shape.len());
        let [to, near, far] = [(); 3].map(|()| at(&shape, axis, self.own.usize(..shape[axis])));
        let other = self.b.unary(Cos, x)?;
        let (near, far) = (self.b.slice(x, &near)?, self.b.slice(other, &far)?);
        let part = match self.own.u8(..4) {
            0 => near,
            1 => self.b.unary(Neg, far)?,
            2 => self.b.binary(Mul, near, far)?,
            _ => self.with(near, Mul, 2.0).and_then(|twice| self.b.binary(Sub, twice, far))?,
        };
        let x = self.b.update(x, &to, part, self.own.u8(..4) == 0)?;
        self.b.unary(Atan, x)
    }

    /// Constant indices that pad the array with its own cells, and so repeat.
    fn listed(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let axis = self.own.usize(..shape.len());
        let mut indices = Vec::from_iter((0..shape[axis]).map(|index| index as f64));
        for _ in 0..self.own.usize(..4) {
            let ends = [0, indices.len(), 0, indices.len(), 1];
            indices.insert(ends[self.own.usize(..5)], self.own.usize(..shape[axis]) as f64);
        }
        let indices = self.b.constant(&Type::new(DType::Int, &[indices.len()]), &indices)?;
        let padded = self.b.gather(x, axis, indices).and_then(|y| self.b.unary(Sin, y))?;
        match self.own.bool() {
            true => self.mix(x, padded),
            false => self.b.scatter(x, axis, indices, padded, self.own.bool()),
        }
    }

    /// Each turn sets a layer from the one before it.
    fn loop_over_layers(&mut self, x: Value) -> Built<Value> {
        let (ty, axis) = (self.b.type_of(x).clone(), self.own.usize(..2));
        let (extent, add) = (ty.shape[axis], self.own.bool());
        let turns = self.own.usize(..=extent + 1);
        let given = self.b.open(&[Type::scalar(DType::Int), ty]);
        let done = self.with_int(given[0], Add, 1)?;
        let (from, to) = (self.with_int(given[0], Mod, extent)?, self.with_int(done, Mod, extent)?);
        let before = self.b.gather(given[1], axis, from).and_then(|y| self.b.unary(Sin, y))?;
        let layer = self.b.gather(x, axis, to).and_then(|y| self.b.binary(Mul, y, before))?;
        let next = self.b.scatter(given[1], axis, to, layer, add)?;
        let go_on = self.with_int(done, Less, turns)?;
        let body = self.b.close(&[go_on, next])?;
        let go_on = self.b.bool(turns > 0);
        Ok(self.b.repeat(turns.max(1) as u64, go_on, &[x], body)?[0])
    }

    /// One band is the other moved, usually as a symmetric matrix has it.
    fn symmetric_solve(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let (axis, band) = (self.own.usize(..shape.len()), self.b.unary(Sin, x)?);
        let mut offset = vec![0; shape.len()];
        if self.own.u8(..4) == 0 {
            offset[self.own.usize(..shape.len())] = 1;
        }
        offset[axis] = [-1, 1][self.own.usize(..2)];
        let moved = self.b.window(band, &offset, &shape)?;
        let diagonal = self.positive(x).and_then(|diagonal| self.with(diagonal, Add, 2.0))?;
        let bands = if self.own.bool() { [moved, diagonal, band] } else { [band, diagonal, moved] };
        self.b.tridiagonal(bands, x, axis)
    }

    /// A branch that picks a few cells of a computed field, as gauges do.
    pub fn sampled(&mut self, x: Value) -> Built<Value> {
        let (cells, is_due) = (self.field(x, &[24])?, self.own_truth()?);
        self.b.open(&[]);
        let indices = self.b.slice(cells, &[(0..2).into()]).and_then(|y| self.index(y, 24))?;
        let picked = self.b.gather(cells, 0, indices).and_then(|y| self.b.unary(Sin, y))?;
        let sampled = self.mix(x, picked)?;
        let then = self.b.close(&[sampled])?;
        self.b.open(&[]);
        let otherwise = self.b.close(&[x])?;
        Ok(self.b.when(is_due, then, otherwise)?[0])
    }
}
