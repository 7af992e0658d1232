//! Places where two of the compiler's shortcuts meet, which single operations seldom reach by chance.

use super::{Author, Trap};
use ebbtide_ir::{Binary::*, Unary::*, *};

impl Author {
    pub fn meeting(&mut self, x: Value) -> Built<Value> {
        match self.own.u8(..19) {
            0..6 if self.trap == Some(Trap::Closure) => self.closure(x, true),
            0..6 if self.trap == Some(Trap::Pole) => self.pole(x, false),
            0 | 1 => self.unread_argument(x),
            2 | 3 => self.constant_with_a_rule(x),
            4 | 5 => self.pole(x, true),
            6 => self.closure(x, false),
            7 => self.rule_that_sees_signs(x),
            8 => self.squared_root(x),
            9 => self.multiples(x),
            10 if self.b.depth() < 3 => self.sampled(x),
            11 => self.steady_and_trimmed(x),
            12 => self.guarded(x),
            13 if self.has_speeds => self.drag(x),
            _ => self.rewritten(x),
        }
    }

    /// The function hands `x` on, and only its rule knows of the other argument.
    pub fn unread_argument(&mut self, x: Value) -> Built<Value> {
        let other = self.exactly(&self.shape(x))?;
        self.unread_argument_of(x, other)
    }

    pub fn unread_argument_of(&mut self, x: Value, other: Value) -> Built<Value> {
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

    /// A rule that would give a wrong slope for a cotangent of -0.
    fn rule_that_sees_signs(&mut self, x: Value) -> Built<Value> {
        let types = vec![self.b.type_of(x).clone(); 3];
        let given = self.b.open(&types[..1]);
        let forward = self.b.close(&given)?;
        let cotangent = self.b.open(&types)[2];
        let angle = self.with(cotangent, Atan2, -1.0)?;
        let (is_zero, is_below) = (self.with(cotangent, Equal, 0.0)?, self.with(angle, Less, 0.0)?);
        let is_wrong = self.b.binary(And, is_zero, is_below)?;
        let slope = self.b.binary(Add, cotangent, is_wrong)?;
        let reverse = self.b.close(&[slope])?;
        let y = self.b.custom(&[x], forward, reverse)?[0];
        let is_positive = self.with(y, Less, 0.0).and_then(|below| self.b.unary(Not, below))?;
        let opposite = self.b.unary(Neg, y)?;
        self.b.select(is_positive, opposite, x)
    }

    /// A function that reads a value which is not its argument, by one of several ways. Unless it
    /// `hides` that value's slope from its rule, the value has none.
    fn closure(&mut self, x: Value, hides: bool) -> Built<Value> {
        let types = vec![self.b.type_of(x).clone(); 3];
        let mut other = self.exactly(&types[0].shape)?;
        if !hides {
            other = self.b.stop_gradient(other)?;
        }
        let given = self.b.open(&types[..1])[0];
        let read = match self.own.u8(..4) {
            0 => other,
            1 => self.unread_argument_of(given, other)?,
            2 => {
                let state = self.b.open(&[Type::scalar(DType::Int), types[0].clone()]);
                let (no, next) = (self.b.bool(false), self.b.unary(Cos, state[1])?);
                let body = self.b.close(&[no, next])?;
                let go_on = self.b.bool(self.own.bool());
                self.b.repeat(1, go_on, &[other], body)?[0]
            }
            _ => {
                // Contexts are counted for what ranks share, and this is the rank's own affair.
                let (context, own) = (Context(1 << 32 | self.own.u64(..1 << 32)), self.rank as i64);
                let (own, tag) = (self.b.int(own)?, self.b.int(0)?);
                self.b.send(context, other, own, tag, None)?;
                let request = self.b.post(context, &types[0], own, tag)?;
                self.b.wait(&request)?.payload
            }
        };
        let y = self.mix(given, read)?;
        let forward = self.b.close(&[y])?;
        let given = self.b.open(&types);
        let reverse = self.b.close(&given[2..])?;
        Ok(self.b.custom(&[x], forward, reverse)?[0])
    }

    /// A harmonic sum that passes through infinities, where a mask or an input has zeros.
    fn pole(&mut self, x: Value, is_masked: bool) -> Built<Value> {
        let (least, zero, one) = (self.b.float(0.1), self.b.float(0.0), self.b.float(1.0));
        if !is_masked {
            let depth = self.read(&self.shape(x)).and_then(|input| self.with(input, Max, 0.0))?;
            let other = self.positive(x)?;
            let resistance = self.b.binary(Div, one, depth)?;
            let both = self.b.binary([Add, Mul][self.own.usize(..2)], resistance, other)?;
            return self.b.binary(Div, one, both);
        }
        let is_open = self.b.binary(Less, least, x)?;
        let x = self.b.select(is_open, x, zero)?;
        let other = self.like(&self.shape(x)).and_then(|other| self.positive(other))?;
        let x = if self.own.bool() { x } else { self.b.binary(Mul, x, x)? };
        let resistance = self.b.binary(Div, one, x)?;
        let both = self.b.binary([Add, Mul][self.own.usize(..2)], resistance, other)?;
        let divisor = if self.own.bool() { both } else { self.b.unary(Sqrt, both)? };
        self.b.binary(Div, one, divisor)
    }

    /// A root of zeros that is the same in every step, and is squared again by way of `x`.
    pub fn squared_root(&mut self, x: Value) -> Built<Value> {
        let size = self.read(&self.shape(x)).and_then(|input| self.b.unary(Abs, input))?;
        let root = self.b.unary(Sqrt, size)?;
        let once = self.b.binary(Mul, root, x)?;
        self.b.binary(Mul, once, root)
    }

    /// A root of a quotient by a speed, which is at rest where an input is zero.
    fn drag(&mut self, x: Value) -> Built<Value> {
        let u = self.read(&self.shape(x))?;
        let v = self.b.binary(Mul, u, x)?;
        let squares = [self.b.binary(Mul, u, u)?, self.b.binary(Mul, v, v)?];
        let speed =
            self.b.binary(Add, squares[0], squares[1]).and_then(|y| self.b.unary(Sqrt, y))?;
        let (depth, one) = (self.positive(x)?, self.b.float(1.0));
        let divisor = self.b.binary(Add, depth, speed)?;
        self.b.binary(Div, one, divisor).and_then(|y| self.b.unary(Sqrt, y))
    }

    /// A steady index that is out of bounds unless its branch is taken.
    fn guarded(&mut self, x: Value) -> Built<Value> {
        let (table, index) = (self.read(&[2])?, self.read(&[]).and_then(|y| self.index(y, 4))?);
        let is_within = self.with_int(index, Less, 2)?;
        self.b.open(&[]);
        let y = self.b.gather(table, 0, index).and_then(|entry| self.mix(x, entry))?;
        let then = self.b.close(&[y])?;
        self.b.open(&[]);
        let otherwise = self.b.close(&[x])?;
        Ok(self.b.when(is_within, then, otherwise)?[0])
    }

    /// Single numbers times constants, whose cotangents are handed on term by term.
    fn multiples(&mut self, x: Value) -> Built<Value> {
        let number = self.exactly(&[])?;
        let mut y = x;
        for _ in 0..self.own.usize(1..4) {
            let (op, by) = [(Mul, 0.5), (Mul, -0.5), (Mul, 0.0), (Div, -4.0)][self.own.usize(..4)];
            let multiple = self.with(number, op, by)?;
            y = self.b.binary([Add, Sub, Mul][self.own.usize(..3)], y, multiple)?;
        }
        self.b.unary(Atan, y)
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
