//! Random loops and branches.

use super::Author;
use ebbtide_ir::{Binary::*, *};
use std::mem::{replace, take};

impl Author {
    pub fn time_loop(&mut self) -> Built<()> {
        // The longer loops let a rank run as far ahead as it may.
        let most = [3, 9, 9, 24][self.shared.usize(..4)];
        let (steps, stops_early) = (self.shared.u64(..=most), self.shared.u8(..5) == 0);
        let mut relay = self.start_relay()?;
        self.finish_all()?;
        let (arrays, odd) = (self.state()?, self.odd_state()?);
        let levels = (self.has_meetings && self.own.bool()).then(|| self.levels()).transpose()?;
        let mut state = [&[odd], &arrays[..], &relay.requests()].concat();
        let usual = state.len();
        state.extend(levels.iter().flat_map(|(_, state)| state));

        let body = self.block(&state, |author, given| {
            let (given, of_levels) = given.split_at(usual);
            let (odd, (arrays, requests)) = (given[0], given[1..].split_at(arrays.len()));
            author.step = Some(author.b.step());
            author.pool.extend(arrays);
            author.use_odd_state(odd)?;
            let levels = levels.map(|(form, _)| author.next_levels(form, of_levels)).transpose()?;
            author.statements(2)?;
            author.end_relay(&relay, requests)?;
            author.begin_relay(&mut relay)?;
            author.statements(4)?;
            let go_on = match stops_early {
                true => author.shared_number(6).and_then(|n| author.with_int(n, NotEqual, 0))?,
                false => author.b.bool(true),
            };
            let first = vec![go_on, author.next_odd_state(odd)?];
            let levels = levels.into_iter().flatten().collect();
            Ok([first, author.next_state(arrays)?, relay.requests(), levels].concat())
        })?;
        self.step = None;
        let last = self.b.time_loop(steps, &state, body)?;
        let (arrays, requests) = last[1..usual].split_at(arrays.len());
        arrays.iter().chain(last.get(usual)).for_each(|&x| self.keep(x));
        self.use_odd_state(last[0])?;
        self.end_relay(&relay, requests)
    }

    /// A part of the state that the pool cannot hold: integers, truths, or an array with NaNs.
    fn odd_state(&mut self) -> Built<Value> {
        let x = self.pick();
        match self.own.u8(..3) {
            0 => self.index(x, 5),
            1 => self.with(x, Less, 0.0),
            _ => self.with_holes(x),
        }
    }

    fn use_odd_state(&mut self, odd: Value) -> Built<()> {
        if self.own.u8(..3) == 0 {
            let x = self.b.cast(odd, DType::Float).and_then(|x| self.without_holes(x))?;
            self.keep(x);
        }
        Ok(())
    }

    fn next_odd_state(&mut self, odd: Value) -> Built<Value> {
        let x = self.like(&self.shape(odd))?;
        match self.b.type_of(odd).dtype {
            DType::Float => self.mix(odd, x),
            DType::Int => self.b.binary(Add, odd, x).and_then(|x| self.index(x, 5)),
            DType::Bool => self.with(x, Less, 0.1).and_then(|x| self.b.binary(NotEqual, odd, x)),
        }
    }

    /// A branch that all ranks take alike, so it may communicate.
    pub fn shared_when(&mut self) -> Built<()> {
        let condition = self.shared_number(2).and_then(|n| self.with_int(n, Equal, 0))?;
        let state = self.state()?;
        self.when(condition, &state, |author| author.statements(2))?
            .iter()
            .for_each(|&x| self.keep(x));
        Ok(())
    }

    pub fn shared_repeat(&mut self) -> Built<()> {
        let (turns, state) = (self.shared_number(4)?, self.state()?);
        self.repeat(turns, &state, |author| author.statements(2))?
            .iter()
            .for_each(|&x| self.keep(x));
        Ok(())
    }

    /// A branch or a loop that follows this rank's own data.
    pub fn own_control(&mut self, x: Value) -> Built<Value> {
        let n = self.exactly(&[]).and_then(|y| self.index(y, 4))?;
        if self.own.bool() {
            return Ok(self.repeat(n, &[x], |author| author.arithmetic(4))?[0]);
        }
        let condition = self.with_int(n, Less, 2)?;
        Ok(self.when(condition, &[x], |author| author.arithmetic(4))?[0])
    }

    /// Both branches run `write`, and give a new version of `state`.
    fn when(
        &mut self,
        condition: Value,
        state: &[Value],
        write: fn(&mut Self) -> Built<()>,
    ) -> Built<Vec<Value>> {
        let mut branch = || self.block(&[], |a, _| write(a).and_then(|()| a.next_state(state)));
        let (then, otherwise) = (branch()?, branch()?);
        self.b.when(condition, then, otherwise)
    }

    fn repeat(
        &mut self,
        turns: Value,
        state: &[Value],
        write: fn(&mut Self) -> Built<()>,
    ) -> Built<Vec<Value>> {
        self.repeat_with(turns, state, |author, given| {
            author.pool.extend(given);
            write(author).and_then(|()| author.next_state(given))
        })
    }

    /// `turn` maps the state to the next.
    pub fn repeat_with(
        &mut self,
        turns: Value,
        state: &[Value],
        turn: impl FnOnce(&mut Self, &[Value]) -> Built<Vec<Value>>,
    ) -> Built<Vec<Value>> {
        let was_in_repeat = replace(&mut self.in_repeat, true);
        let body = self.block(&[&[turns], state].concat(), |author, given| {
            let (next, done) = (turn(author, &given[1..])?, author.with_int(given[0], Add, 1)?);
            Ok([vec![author.b.binary(Less, done, turns)?], next].concat())
        })?;
        self.in_repeat = was_in_repeat;
        let go_on = self.with_int(turns, NotEqual, 0)?;
        self.b.repeat(3, go_on, state, body)
    }

    /// A nested block whose parameters have the types of `like`.
    pub fn block(
        &mut self,
        like: &[Value],
        write: impl FnOnce(&mut Self, &[Value]) -> Built<Vec<Value>>,
    ) -> Built<Block> {
        let outer = (self.pool.clone(), take(&mut self.unused), take(&mut self.pending));
        let types: Vec<_> = like.iter().map(|&x| self.b.type_of(x).clone()).collect();
        let params = self.b.open(&types);
        let results = write(self, &params)?;
        (self.pool, self.unused, self.pending) = outer;
        self.b.close(&results)
    }

    fn state(&mut self) -> Built<Vec<Value>> {
        let count = self.own.usize(1..=3);
        let array = |_| match self.own.u8(..8) {
            0..3 => Ok(self.pick()),
            kind => match (kind, self.tile_shape()) {
                (3, shape) => self.b.zeros(&Type::new(DType::Float, &shape)),
                (_, shape) => self.exactly(&shape),
            },
        };
        (0..count).map(array).collect()
    }

    /// Folds most of what the block computed into a new state. Some arrays pass through unchanged,
    /// or are replaced outright, as older time levels are.
    fn next_state(&mut self, state: &[Value]) -> Built<Vec<Value>> {
        self.finish_all()?;
        let mut next = state.to_vec();
        for (index, &old) in state.iter().enumerate() {
            let older = state[(index + 1) % state.len()];
            next[index] = match self.own.u8(..8) {
                0 if self.shape(older) == self.shape(old) => older,
                1 => self.exactly(&self.shape(old)).and_then(|x| self.b.unary(Unary::Atan, x))?,
                _ => old,
            };
        }
        while let Some(x) = self.unused.pop() {
            let index = self.own.usize(..state.len());
            if self.own.u8(..8) > 0 {
                next[index] = self.mix(next[index], x)?;
            }
        }
        if self.has_meetings && self.own.bool() {
            next[0] = self.recoverable(next[0])?;
        }
        Ok(next)
    }
}
