//! States whose form the compiler makes use of, and near misses of each.

use super::Author;
use ebbtide_ir::{Binary::*, Unary::*, *};

/// The time levels of a field, along one of its axes.
#[derive(Clone, Copy)]
pub struct Levels {
    axis: usize,
    count: usize,
    /// The field before the loop.
    first: Value,
}

impl Author {
    /// Ends a step so that the reverse might read some of its values from the next state.
    pub fn recoverable(&mut self, x: Value) -> Built<Value> {
        match self.own.u8(..4) {
            0 => self.cut_solve(x),
            1 => self.trimmed(x),
            2 => self.padded(x),
            _ => {
                let y = self.told_by_its_output(x)?;
                self.unread_argument(y)
            }
        }
    }

    /// A function whose rule reads its output.
    fn told_by_its_output(&mut self, x: Value) -> Built<Value> {
        let (bounded, positive) = (self.b.unary(Sin, x)?, self.positive(x)?);
        match self.own.u8(..5) {
            0 => self.b.unary(Exp, bounded),
            1 => self.b.unary(Sqrt, positive),
            2 => self.b.binary(Div, bounded, positive),
            3 if self.own.bool() => {
                self.b.binary(Pow, positive, bounded).and_then(|y| self.b.unary(Tanh, y))
            }
            3 => self.positive(bounded).and_then(|base| self.b.binary(Pow, base, bounded)),
            _ => {
                let half = self.b.float(0.5);
                self.b.binary(Div, half, positive)
            }
        }
    }

    /// A solve with one more layer than `x`, which is masked and then cut down to be a next state.
    fn cut_solve(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let Some((&layers, plane)) = shape.split_first() else { return Ok(x) };
        let (taller, start) = ([&[layers + 1], plane].concat(), vec![0; shape.len()]);
        let rhs = self.b.window(x, &start, &taller)?;
        let band = self.like(&taller).and_then(|band| self.b.unary(Sin, band))?;
        let diagonal = self.positive(band).and_then(|diagonal| self.with(diagonal, Add, 2.0))?;
        let mut solved = self.b.tridiagonal([band, diagonal, band], rhs, 0)?;
        if self.own.u8(..4) > 0 {
            let is_wet = self.numbers(plane).and_then(|depth| self.with(depth, Less, 0.6))?;
            let zero = self.b.float(0.0);
            solved = self.b.select(is_wet, solved, zero)?;
        }
        self.b.window(solved, &start, &shape)
    }

    /// A wider array that is trimmed, and now and then scored in the cells that are cut off.
    fn trimmed(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let wider = Vec::from_iter(shape.iter().map(|extent| extent + self.own.usize(..3)));
        let wide = self.field(x, &wider).and_then(|y| self.told_by_its_output(y))?;
        let offset = Vec::from_iter(shape.iter().map(|_| self.own.isize(-1..=2)));
        match self.own.u8(..6) {
            0 => self.misfit(wide)?,
            1 => self.b.window(wide, &vec![0; shape.len()], &shape).and_then(|y| self.misfit(y))?,
            _ => {}
        }
        self.b.window(wide, &offset, &shape)
    }

    /// A steady array that is only trimmed, though a rule gives all of it a cotangent.
    pub fn steady_and_trimmed(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let wider = Vec::from_iter(shape.iter().map(|extent| extent + 1));
        let wide = self.read(&wider).and_then(|input| self.told_by_its_output(input))?;
        let trimmed = self.b.window(wide, &vec![0; shape.len()], &shape)?;
        let (trimmed, y) = (self.unread_argument_of(trimmed, x)?, self.field(x, &wider)?);
        let y = self.unread_argument_of(y, wide)?;
        let y = self.b.window(y, &vec![1; shape.len()], &shape)?;
        self.mix(trimmed, y)
    }

    /// A narrower array that is padded, and given strips that may lie over it or over each other.
    fn padded(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        if shape.is_empty() || shape.contains(&0) {
            return Ok(x);
        }
        let margins = Vec::from_iter(shape.iter().map(|&extent| isize::from(extent > 2)));
        let narrower = shape.iter().zip(&margins).map(|(extent, &by)| extent - 2 * by as usize);
        let inner = self.b.window(x, &margins, &Vec::from_iter(narrower))?;
        let inner = self.told_by_its_output(inner)?;
        let offset = |by: &isize| [-by, -by, -by, -by, 0, 1][self.own.usize(..6)];
        let offset = Vec::from_iter(margins.iter().map(offset));
        let mut padded = self.b.window(inner, &offset, &shape)?;
        for _ in 0..self.own.usize(..4) {
            let axis = self.own.usize(..shape.len());
            let mut region = Vec::from_iter(shape.iter().map(|&extent| Span::from(0..extent)));
            let last = shape[axis] - 1;
            let position = [0, last, 0, last, last / 2][self.own.usize(..5)];
            region[axis] = (position..position + 1).into();
            if self.own.u8(..6) == 0 {
                region[axis] =
                    Span { start: last, step: -(last.max(1) as isize), len: 1 + last.min(1) };
            }
            let strip = self.b.slice(x, &region).and_then(|y| self.b.unary(Cos, y))?;
            padded = self.b.update(padded, &region, strip, self.own.u8(..4) == 0)?;
        }
        Ok(padded)
    }

    /// Gives the state too: a field with time levels, and a counter.
    pub fn levels(&mut self) -> Built<(Levels, [Value; 2])> {
        let mut shape = Vec::from_iter((0..self.own.usize(1..4)).map(|_| self.own.usize(2..6)));
        let (axis, count) = (self.own.usize(..=shape.len()), self.own.usize(2..8));
        shape.insert(axis, count);
        let (offsets, input) = (self.numbers(&shape)?, self.read(&shape)?);
        let first = self.b.binary(Add, offsets, input)?;
        Ok((Levels { axis, count, first }, [first, self.b.int(self.own.i64(0..3))?]))
    }

    /// Sets one level from others, by indices that usually go round together.
    pub fn next_levels(&mut self, levels: Levels, state: &[Value]) -> Built<[Value; 2]> {
        let (Levels { axis, count, first }, mut field, counter) = (levels, state[0], state[1]);
        let pace = self.own.usize(1..3);
        let mut next_counter = self.with_int(counter, Add, pace)?;
        if self.own.bool() {
            let period = count + usize::from(self.own.u8(..4) == 0);
            next_counter = self.with_int(next_counter, Mod, period)?;
        }
        let step = self.b.step();
        let clock = match self.own.u8(..8) {
            0 => self.b.binary(Mul, step, step)?,
            1 => self.b.binary(Sub, counter, step)?,
            2 => self.with_int(step, Min, 7)?,
            3 | 4 => step,
            _ => counter,
        };
        let index = |author: &mut Self| {
            let ahead = author.own.usize(..count);
            let later = author.with_int(clock, Add, ahead)?;
            match author.own.u8(..16) {
                0 => author.b.int(0),
                1 => author
                    .with_int(later, Mul, 2)
                    .and_then(|twice| author.with_int(twice, Mod, count)),
                _ => author.with_int(later, Mod, count),
            }
        };
        let (old, now, new) = (index(self)?, index(self)?, index(self)?);
        let (old, now) = (self.b.gather(field, axis, old)?, self.b.gather(field, axis, now)?);
        let level = self.b.unary(Sin, now).and_then(|now| self.mix(old, now))?;
        self.keep(level);
        match self.own.u8(..12) {
            0 => field = self.numbers(&self.shape(field)).and_then(|by| self.mix(field, by))?,
            1 => field = self.b.cumsum(field, axis, false).and_then(|y| self.b.unary(Sin, y))?,
            2 => self.keep(field),
            3 => self.b.add_misfit(field)?,
            6 => field = self.mix(field, first)?,
            7 => {
                let mut along = vec![1; self.shape(field).len()];
                along[axis] = count;
                field = self.numbers(&along).and_then(|by| self.mix(field, by))?;
            }
            4 | 5 => field = self.b.unary(Sin, field)?,
            _ => {}
        }
        Ok([self.b.scatter(field, axis, new, level, self.own.u8(..4) == 0)?, next_counter])
    }
}
