//! Random exchanges of several fields' strips at once, as the compiler bundles them.

use super::Author;
use ebbtide_ir::*;

impl Author {
    pub fn halos(&mut self) -> Built<()> {
        // A context that others use too is often not regular enough for bundles.
        let context = Context(if self.shared.u8(..4) == 0 { 0 } else { self.fresh() });
        let distances =
            Vec::from_iter((0..self.shared.usize(1..4)).map(|_| self.shared.usize(..3)));
        let (mut fields, mut strips) = (Vec::new(), Vec::new());
        let kinds: [&[usize]; 3] = [&[], &[self.extents[0]], &[2, 3]];
        for field in 0..self.shared.usize(2..5) {
            let layers = kinds[self.shared.usize(..3)];
            let shape = [layers, &[self.own.usize(4..7), self.own.usize(8..11)]].concat();
            let is_constant = self.own.u8(..6) == 0;
            fields.push(if is_constant { self.numbers(&shape)? } else { self.exactly(&shape)? });
            for &distance in &distances {
                let shape = [layers, &[self.shared.usize(1..3), self.shared.usize(1..9)]].concat();
                strips.push((field, distance, self.shared.i64(0..3), shape));
            }
        }
        for (field, distance, tag, shape) in &strips {
            let region = self.somewhere(fields[*field], shape);
            let strip = self.b.slice(fields[*field], &region)?;
            let (to, tag) =
                (self.b.int(((self.rank + distance) % self.ranks) as i64)?, self.b.int(*tag)?);
            self.b.send(context, strip, to, tag, None)?;
            if self.own.u8(..12) == 0 {
                self.arithmetic(2)?;
            }
        }
        let mut requests = Vec::new();
        for (field, distance, tag, shape) in &strips {
            let from = self.b.int(((self.rank + 2 * self.ranks - distance) % self.ranks) as i64)?;
            let (payload, tag) = (Type::new(DType::Float, shape), self.b.int(*tag)?);
            requests.push((*field, self.b.post(context, &payload, from, tag)?));
        }
        if self.own.bool() {
            self.own.shuffle(&mut requests);
        }
        for (field, request) in requests {
            let mut strip = self.b.wait(&request)?.payload;
            for _ in 0..[1, 1, 1, 2][self.own.usize(..4)] {
                let shape = self.shape(strip);
                let region = self.somewhere(fields[field], &shape);
                fields[field] = self.b.update(fields[field], &region, strip, self.own.bool())?;
                // As a periodic edge is filled from the field itself.
                let region = self.somewhere(fields[field], &shape);
                strip = self.b.slice(fields[field], &region)?;
            }
        }
        fields.into_iter().for_each(|field| self.keep(field));
        Ok(())
    }

    /// A region of this shape in a field, which may run backwards.
    fn somewhere(&mut self, field: Value, shape: &[usize]) -> Vec<Span> {
        let extents = self.shape(field);
        let span = |(&extent, &len): (&usize, &usize)| match self.own.usize(..=extent - len) {
            start if self.own.u8(..8) == 0 => Span { start: start + len - 1, step: -1, len },
            start => (start..start + len).into(),
        };
        extents.iter().zip(shape).map(span).collect()
    }
}
