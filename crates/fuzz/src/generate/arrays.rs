//! Random arithmetic, arranged so that values and derivatives stay finite.

use super::{Author, INPUTS, RECORDS};
use ebbtide_ir::{Binary::*, Unary::*, *};

impl Author {
    pub fn arithmetic(&mut self, most: usize) -> Built<()> {
        for _ in 0..self.own.usize(..=most) {
            let x = self.pick();
            let y = match self.own.u8(..32) {
                0..5 if self.has_meetings => self.meeting(x)?,
                0..8 => self.combine(x)?,
                8..11 => self.function(x)?,
                11 | 12 => self.choice(x)?,
                13 => self.over_land(x)?,
                14..19 => self.stencil(x)?,
                19..23 if !self.shape(x).is_empty() => self.along_an_axis(x)?,
                19..27 => self.rearrange(x)?,
                27 | 28 => {
                    let input = self.read(&self.shape(x))?;
                    self.b.binary(Add, x, input)?
                }
                29 if self.b.depth() < 3 => self.own_control(x)?,
                29 | 30 => self.custom(x)?,
                _ => {
                    let shape = self.tile_shape();
                    let other = self.exactly(&shape)?;
                    self.mix(other, x)?
                }
            };
            self.keep(y);
        }
        Ok(())
    }

    fn combine(&mut self, x: Value) -> Built<Value> {
        let y = self.like(&self.shape(x))?;
        let (a, b) = if self.own.bool() { (x, y) } else { (y, x) };
        match self.own.u8(..12) {
            0 => self.positive(b).and_then(|b| self.b.binary(Div, a, b)),
            1 => {
                let (base, power) = (self.positive(a)?, self.b.unary(Cos, b)?);
                self.b.binary(Pow, base, power)
            }
            2 => {
                let op = [Atan2, Mod][self.own.usize(..2)];
                self.positive(b).and_then(|b| self.b.binary(op, a, b))
            }
            3 => {
                let number = [0.0, 0.5, -0.3, 1.0][self.own.usize(..4)];
                self.with(x, Mul, number)
            }
            _ => self.b.binary([Add, Add, Sub, Sub, Mul, Mul, Min, Max][self.own.usize(..8)], a, b),
        }
    }

    fn function(&mut self, x: Value) -> Built<Value> {
        match self.own.u8(..10) {
            0 | 1 => {
                let f = [Sqrt, Cbrt, Log, Log1p][self.own.usize(..4)];
                self.positive(x).and_then(|x| self.b.unary(f, x))
            }
            2 => {
                let bounded = self.b.unary(Cos, x)?;
                self.b.unary([Exp, Expm1, Tanh][self.own.usize(..3)], bounded)
            }
            3 => {
                let flat = match self.own.usize(..7) {
                    index @ 0..5 => self.b.unary([Sign, Floor, Ceil, Trunc, Round][index], x)?,
                    _ => self.b.stop_gradient(x)?,
                };
                let flat = self.b.unary(Cos, flat)?;
                self.b.binary(Mul, x, flat)
            }
            4 if !self.has_speeds => self.squared_root(x),
            4 => {
                // A speed, whose root has no derivative at rest.
                let y = self.like(&self.shape(x))?;
                let squares = [self.b.binary(Mul, x, x)?, self.b.binary(Mul, y, y)?];
                let sum = self.b.binary(Add, squares[0], squares[1])?;
                self.b.unary(Sqrt, sum)
            }
            5 => {
                let n = self.step.map_or_else(|| self.b.int(2), Ok)?;
                let phase = self.b.unary(Cos, n)?;
                self.b.binary(Mul, x, phase)
            }
            _ => self.b.unary([Neg, Abs, Sin, Cos, Atan][self.own.usize(..5)], x),
        }
    }

    /// A `where`, often with NaNs and infinities on the side that it does not take.
    fn choice(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let other = self.like(&shape)?;
        let (condition, taken) = match self.own.u8(..3) {
            0 => {
                let least = self.b.float(0.1);
                let risky = match self.own.usize(..3) {
                    2 => self.b.binary(Div, least, x)?,
                    index => self.b.unary([Log, Sqrt][index], x)?,
                };
                (self.b.binary(Less, least, x)?, self.b.binary(Mul, risky, other)?)
            }
            _ => {
                let (left, right) = (self.like(&shape)?, self.with(x, LessEqual, 0.25)?);
                let left = self.b.binary([Less, NotEqual][self.own.usize(..2)], left, x)?;
                let condition = self.b.binary([And, Or][self.own.usize(..2)], left, right)?;
                if self.own.u8(..4) == 0 {
                    return self.b.binary(Mul, x, condition);
                }
                (condition, x)
            }
        };
        if self.own.bool() {
            return self.b.select(condition, taken, other);
        }
        let opposite = self.b.unary(Not, condition)?;
        self.b.select(opposite, other, taken)
    }

    /// Lets NaNs spread through a few operations before they are masked.
    fn over_land(&mut self, x: Value) -> Built<Value> {
        let mut x = self.with_holes(x)?;
        for _ in 0..self.own.u8(..4) {
            x = match self.own.u8(..5) {
                0 => self.function(x)?,
                1 => self.stencil(x)?,
                2 if !self.shape(x).is_empty() => self.along_an_axis(x)?,
                _ => self.combine(x)?,
            };
        }
        self.without_holes(x)
    }

    pub fn with_holes(&mut self, x: Value) -> Built<Value> {
        let holed = self.read_input(INPUTS[2], &self.shape(x))?;
        self.b.binary([Add, Mul][self.own.usize(..2)], holed, x)
    }

    pub fn without_holes(&mut self, x: Value) -> Built<Value> {
        let (is_number, filler) = (self.b.binary(Equal, x, x)?, self.like(&self.shape(x))?);
        self.b.select(is_number, x, filler)
    }

    /// A shift, a trim or a pad, often beside the array that it came from.
    fn stencil(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let reach = match self.own.u8(..40) {
            0 => 1 << 32,
            1..4 => 4,
            _ => 1,
        };
        let shift = |_| reach * (self.own.isize(-2..=2) / self.own.isize(1..3));
        let offset: Vec<_> = shape.iter().map(shift).collect();
        if self.own.u8(..3) == 0 {
            let resize = |&n: &usize| n.saturating_add_signed(self.own.isize(-1..=2)).max(1);
            let resized: Vec<_> = shape.iter().map(resize).collect();
            return self.b.window(x, &offset, &resized);
        }
        let shifted = self.b.window(x, &offset, &shape)?;
        self.b.binary([Add, Sub, Sub, Mul][self.own.usize(..4)], shifted, x)
    }

    fn along_an_axis(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        // Kernels fuse along the layers, and leave other axes to the interpreter.
        let axis = if self.own.bool() { 0 } else { self.below(shape.len()) };
        let extent = shape[axis];
        match self.own.u8(..9) {
            0 | 1 => {
                let sums = self.b.cumsum(x, axis, self.own.bool())?;
                self.with(sums, Mul, 0.5)
            }
            2 | 3 => {
                let lower = self.like(&shape).and_then(|band| self.b.unary(Sin, band))?;
                let upper = if self.own.bool() { lower } else { self.numbers(&shape)? };
                let diagonal = if self.own.bool() { x } else { self.like(&shape)? };
                let diagonal = self.positive(diagonal)?;
                let diagonal = self.with(diagonal, Add, 2.0)?;
                self.b.tridiagonal([lower, diagonal, upper], x, axis)
            }
            4 if extent > 0 => {
                let bounded = self.b.unary(Sin, x)?;
                let kind =
                    [Reduction::Product, Reduction::Min, Reduction::Max][self.own.usize(..3)];
                self.b.reduce(kind, bounded, axis)
            }
            5 | 6 if extent > 0 => {
                let counts = if self.own.bool() { vec![] } else { vec![self.own.usize(1..5)] };
                let indices = self.exactly(&counts).and_then(|y| self.index(y, extent))?;
                if self.own.bool() {
                    return self.b.gather(x, axis, indices);
                }
                let part = self.exactly(&[&shape[..axis], &counts, &shape[axis + 1..]].concat())?;
                self.b.scatter(x, axis, indices, part, self.own.bool())
            }
            _ => self.b.reduce(Reduction::Sum, x, axis),
        }
    }

    fn rearrange(&mut self, x: Value) -> Built<Value> {
        let shape = self.shape(x);
        let mut region: Vec<_> = shape.iter().map(|&extent| self.span(extent)).collect();
        if self.own.bool() && shape.first().is_some_and(|&layers| layers > 0) {
            let layer = self.below(shape[0]);
            region = shape.iter().map(|&extent| (0..extent).into()).collect();
            region[0] = (layer..layer + 1).into();
        }
        match self.own.u8(..9) {
            8 if shape.len() < 4 => {
                let taller = [&[self.own.usize(1..3)], &*shape].concat();
                self.b.broadcast(x, &taller)
            }
            0 => {
                let mut order: Vec<_> = (0..shape.len()).collect();
                self.own.shuffle(&mut order);
                self.b.transpose(x, &order)
            }
            1 => self.b.reshape(x, &Vec::from_iter(shape.iter().copied().filter(|&n| n != 1))),
            2 | 3 => self.b.slice(x, &region),
            kind => {
                let place: Vec<_> = region.iter().map(|span| span.len).collect();
                let part = self.exactly(if kind == 4 { &[] } else { &place })?;
                self.b.update(x, &region, part, self.own.bool())
            }
        }
    }

    /// A function whose rule is not its true derivative.
    fn custom(&mut self, x: Value) -> Built<Value> {
        let ty = self.b.type_of(x).clone();
        let given = self.b.open(std::slice::from_ref(&ty))[0];
        let y = self.b.unary(Sin, given)?;
        let forward = self.b.close(&[y])?;
        let given = self.b.open(&[ty.clone(), ty.clone(), ty]);
        let damping = self.b.unary(Cos, given[self.own.usize(..2)])?;
        let cotangent = self.b.binary(Mul, given[2], damping)?;
        let cotangent = self.with(cotangent, Mul, 0.75)?;
        let reverse = self.b.close(&[cotangent])?;
        Ok(self.b.custom(&[x], forward, reverse)?[0])
    }

    /// Part of a random input that has no NaNs, in the given shape.
    pub fn read(&mut self, shape: &[usize]) -> Built<Value> {
        let input = INPUTS[[0, 0, 1, 3, 4][self.own.usize(..5)]];
        let x = self.read_input(input, shape)?;
        self.b.broadcast(x, shape)
    }

    fn read_input(&mut self, (name, whole): (&str, &[usize]), shape: &[usize]) -> Built<Value> {
        let record = match self.step {
            _ if name != "forcing" => None,
            Some(step) => Some(self.with_int(step, Mod, RECORDS)?),
            None => Some(self.b.int(self.own.i64(0..RECORDS as i64))?),
        };
        let axes = &whole[usize::from(record.is_some())..];
        let counts = shape.iter().rev().copied().chain(std::iter::repeat(1));
        let pick = |(&extent, count): (&usize, usize)| {
            // Tiles differ in size, and must still draw alike.
            let mut rng = self.own.fork();
            match rng.u8(..6) {
                1.. if count <= extent => {
                    let start = rng.usize(..=extent - count);
                    Pick::from(start..start + count)
                }
                _ => Pick::List((0..count).map(|_| rng.usize(..extent)).collect()),
            }
        };
        let mut picks: Vec<_> = axes.iter().rev().zip(counts).map(pick).collect();
        picks.reverse();
        let x = self.b.read(name, &Type::new(DType::Float, whole), &picks, record)?;
        self.fit(x, shape)
    }

    /// Some array that broadcasts to the shape.
    pub fn like(&mut self, shape: &[usize]) -> Built<Value> {
        self.pick_then(|author, x| author.fit(x, shape))
    }

    pub fn exactly(&mut self, shape: &[usize]) -> Built<Value> {
        let x = self.like(shape)?;
        if *self.shape(x) == *shape { Ok(x) } else { self.b.broadcast(x, shape) }
    }

    /// Sums, cuts or pads `x` until it broadcasts to the shape.
    fn fit(&mut self, mut x: Value, shape: &[usize]) -> Built<Value> {
        while let from = self.shape(x)
            && from.len() > shape.len()
        {
            let summed = if from[0] == 1 { x } else { self.b.reduce(Reduction::Sum, x, 0)? };
            x = self.b.reshape(summed, &from[1..])?;
        }
        let from = self.shape(x);
        let pairs = from.iter().zip(&shape[shape.len() - from.len()..]);
        let to: Vec<_> = pairs.map(|(&from, &to)| if from == 1 { 1 } else { to }).collect();
        let middle = |(&from, &to): (&usize, &usize)| (from as isize - to as isize) / 2;
        let offset: Vec<_> = from.iter().zip(&to).map(middle).collect();
        if *from == *to { Ok(x) } else { self.b.window(x, &offset, &to) }
    }

    /// A bounded array of `x`'s shape that depends on both arguments.
    pub fn mix(&mut self, x: Value, y: Value) -> Built<Value> {
        let y = self.fit(y, &self.shape(x))?;
        let sum = self.b.binary(Add, x, y)?;
        let size = self.positive(sum)?;
        self.b.binary(Div, sum, size)
    }

    /// Integers in `0..extent` that depend on the data.
    pub fn index(&mut self, x: Value, extent: usize) -> Built<Value> {
        let bounded = self.b.unary(Sin, x)?;
        let whole = self.with(bounded, Mul, 97.0).and_then(|x| self.b.unary(Floor, x))?;
        let whole = self.b.cast(whole, DType::Int)?;
        self.with_int(whole, Mod, extent)
    }

    pub fn numbers(&mut self, shape: &[usize]) -> Built<Value> {
        let (ty, mut rng) = (Type::new(DType::Float, shape), self.own.fork());
        let numbers: Vec<_> = (0..ty.elements()).map(|_| 2.0 * rng.f64() - 1.0).collect();
        self.b.constant(&ty, &numbers)
    }

    pub fn tile_shape(&mut self) -> Vec<usize> {
        let [nz, ny, nx] = self.extents;
        let shapes: [&[usize]; 8] = [
            &[nz, ny, nx],
            &[nz, ny, nx],
            &[nz, ny, nx],
            &[ny, nx],
            &[ny, nx],
            &[nz, 1, 1],
            &[nx],
            &[],
        ];
        shapes[self.own.usize(..shapes.len())].to_vec()
    }

    pub fn positive(&mut self, x: Value) -> Built<Value> {
        let square = self.b.binary(Mul, x, x)?;
        self.with(square, Add, 0.8)
    }

    fn below(&mut self, count: usize) -> usize {
        (self.own.f64() * count as f64) as usize
    }

    /// Usually most of an axis, but sometimes strided, backwards or empty.
    fn span(&mut self, extent: usize) -> Span {
        let (start, kind) = (self.below(extent), self.own.u8(..24));
        let (step, len) = match kind {
            _ if extent == 0 => (1, 0),
            0 => (1, 0),
            1..4 => (-1, start + 1),
            4..7 => (2, (extent - start).div_ceil(2)),
            7..12 => (1, 1),
            12..18 => (1, extent - start),
            _ => return (0..extent).into(),
        };
        Span { start, step, len }
    }
}
