//! Places where two of the compiler's shortcuts meet, which single operations seldom reach by chance.

use super::Author;
use ebbtide_ir::{Binary::*, Unary::*, *};

impl Author {
    pub fn meeting(&mut self, x: Value) -> Built<Value> {
        match self.own.u8(..4) {
            0 => self.unread_argument(x),
            1 => self.constant_with_a_rule(x),
            2 => self.masked_pole(x),
            _ => self.box_within_a_box(x),
        }
    }

    /// The function hands `x` on, and only its rule knows of the other argument.
    fn unread_argument(&mut self, x: Value) -> Built<Value> {
        let other = self.exactly(&self.shape(x))?;
        let types = vec![self.b.type_of(x).clone(); 4];
        let given = self.b.open(&types[..2]);
        let forward = self.b.close(&given[..1])?;
        let cotangent = self.b.open(&types)[3];
        let part = self.with(cotangent, Mul, 0.25)?;
        let reverse = self.b.close(&[cotangent, part])?;
        Ok(self.b.custom(&[x, other], forward, reverse)?[0])
    }

    fn constant_with_a_rule(&mut self, x: Value) -> Built<Value> {
        let types = vec![self.b.type_of(x).clone(); 3];
        self.b.open(&types[..1]);
        let two = self.b.constant(&types[0], &[2.0])?;
        let forward = self.b.close(&[two])?;
        let given = self.b.open(&types);
        let reverse = self.b.close(&given[2..])?;
        let two = self.b.custom(&[x], forward, reverse)?[0];
        let other = self.like(&self.shape(x)).and_then(|other| self.positive(other))?;
        let (a, b) = if self.own.bool() { (two, other) } else { (other, two) };
        let y = self.b.binary([Div, Div, Mul, Pow][self.own.usize(..4)], a, b)?;
        self.b.unary(Atan, y)
    }

    /// A harmonic sum that passes through infinities, whose zeros a mask has put there.
    fn masked_pole(&mut self, x: Value) -> Built<Value> {
        let (least, zero, one) = (self.b.float(0.1), self.b.float(0.0), self.b.float(1.0));
        let is_open = self.b.binary(Less, least, x)?;
        let x = self.b.select(is_open, x, zero)?;
        let other = self.like(&self.shape(x)).and_then(|other| self.positive(other))?;
        let x = if self.own.bool() { x } else { self.b.binary(Mul, x, x)? };
        let resistance = self.b.binary(Div, one, x)?;
        let both = self.b.binary([Add, Mul][self.own.usize(..2)], resistance, other)?;
        let divisor = if self.own.bool() { both } else { self.b.unary(Sqrt, both)? };
        self.b.binary(Div, one, divisor)
    }

    /// Sets an interior inside a ring, sets both inside `x`, and reads the interior back.
    fn box_within_a_box(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let inset = |shape: &[usize], by: usize, like: &[usize]| {
            let span = |(&n, &whole): (&usize, &usize)| match whole > 4 {
                true => Span::from(by..n - by),
                false => Span::from(0..n),
            };
            Vec::from_iter(shape.iter().zip(like).map(span))
        };
        let (outer, inner) = (inset(&shape, 1, &shape), inset(&shape, 2, &shape));
        let interior = self.b.slice(x, &inner).and_then(|y| self.b.unary(Sin, y))?;
        let ring = self.b.slice(x, &outer).and_then(|y| self.b.unary(Cos, y))?;
        let ring = self.b.update(ring, &inset(&self.shape(ring), 1, &shape), interior, false)?;
        let x = self.b.update(x, &outer, ring, false)?;
        let back = self.b.slice(x, &inner)?;
        self.mix(x, back)
    }

    /// A solve with one more layer than `x`, which is masked and then cut down to be a next state.
    pub fn cut_solve(&mut self, x: Value) -> Built<Value> {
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

    /// Records a sum that nothing else needs, and then perhaps writes over it.
    pub fn overwritten_sum(&mut self) -> Built<()> {
        let (name, context) = (format!("output {}", self.fresh()), Context(self.fresh()));
        let (terms, other) = (self.exactly(&[1])?, self.exactly(&[1])?);
        let request = self.b.start_sum(context, Group::All, terms, 1)?;
        let total = self.b.finish_sum(context, request, &Type::new(DType::Float, &[1]))?;
        let place = [(0..1).into()];
        self.b.record(&name, &[1], &place, total)?;
        let is_due = self.own_truth()?;
        let then = self.block(&[], |author, _| {
            author.b.record(&name, &[1], &place, other).map(|()| Vec::new())
        })?;
        let otherwise = self.block(&[], |_, _| Ok(Vec::new()))?;
        self.b.when(is_due, then, otherwise).map(drop)
    }
}
