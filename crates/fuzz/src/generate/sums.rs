//! Sums that each rank finishes in its own way, tangled with messages.
//!
//! A rank starts them only after a message that the rank below sends once it has started its own.
//! In reverse, then, any share that is added later than it could be is a deadlock.

use super::Author;
use ebbtide_ir::{Binary::*, *};

const TOTALS: usize = 2;

/// The sums and messages of one such statement.
struct Tangle {
    context: Context,
    colours: usize,
    /// For each sum, whether this rank never waits for it.
    dropped: Vec<bool>,
}

impl Author {
    pub fn tangled_sums(&mut self) -> Built<()> {
        let (context, colours) = (Context(self.fresh()), self.shared.usize(1..3));
        let (count, rounds) = (self.shared.usize(1..4), self.shared.usize(..3));
        let dropped = (0..count).map(|_| self.own.u8(..5) == 0).collect();
        let tangle = Tangle { context, colours, dropped };

        let x = self.exactly(&[TOTALS])?;
        let mut state = self.open_tangle(&tangle, x)?;
        let round = |author: &mut Self, state: &[Value]| {
            author.close_tangle(&tangle, state).and_then(|x| author.open_tangle(&tangle, x))
        };
        if self.own.bool() {
            state = (0..rounds).try_fold(state, |state, _| round(self, &state))?;
        } else {
            let turns = self.b.int(rounds as i64)?;
            state = self.repeat_with(turns, &state, round)?;
        }
        let x = self.close_tangle(&tangle, &state)?;
        self.keep(x);
        Ok(())
    }

    /// Gives an array, and then the requests.
    fn open_tangle(&mut self, tangle: &Tangle, x: Value) -> Built<Vec<Value>> {
        let below = self.b.int(if self.rank == 0 { NOBODY } else { self.rank as i64 - 1 })?;
        let (tag, payload) = (self.b.int(0)?, self.b.type_of(x).clone());
        let request = self.b.post(tangle.context, &payload, below, tag)?;
        let received = self.b.wait(&request)?;
        let x = self.mix(x, received.payload)?;
        self.maybe_in_branches(|author| {
            let mut state = vec![x];
            for _ in &tangle.dropped {
                let terms = author.exactly(&[TOTALS]).and_then(|y| author.mix(x, y))?;
                let group = author.group(tangle.colours);
                state.push(author.b.start_sum(tangle.context, group, terms, TOTALS)?);
            }
            Ok(state)
        })
    }

    fn close_tangle(&mut self, tangle: &Tangle, state: &[Value]) -> Built<Value> {
        let (mut x, mut requests) = (state[0], Vec::new());
        for (&request, _) in state[1..].iter().zip(&tangle.dropped).filter(|(_, gone)| !**gone) {
            let mut left = request;
            if !self.in_repeat && self.own.bool() {
                let chosen = self.b.choose(&[request], false)?;
                self.record_choice(chosen)?;
                let is_done = self.with_int(chosen, Equal, 0)?;
                (x, left) = self.finish_if(is_done, tangle.context, request, x)?;
            }
            requests.push(left);
        }
        let above = if self.rank + 1 == self.ranks { NOBODY } else { self.rank as i64 + 1 };
        let (above, tag, yes) = (self.b.int(above)?, self.b.int(0)?, self.b.bool(true));
        let results = self.maybe_in_branches(|author| {
            author.b.send(tangle.context, x, above, tag, None)?;
            let (mut x, mut requests) = (x, requests.clone());
            author.own.shuffle(&mut requests);
            for request in requests {
                x = author.finish_if(yes, tangle.context, request, x)?.0;
            }
            Ok(vec![x])
        })?;
        Ok(results[0])
    }

    /// Mixes a sum's totals into `x` if `is_due`. Also gives the request, or `NOBODY` once done.
    pub fn finish_if(
        &mut self,
        is_due: Value,
        context: Context,
        request: Value,
        x: Value,
    ) -> Built<(Value, Value)> {
        let nobody = self.b.int(NOBODY)?;
        let now = self.b.select(is_due, request, nobody)?;
        let totals = self.b.finish_sum(context, now, &Type::new(DType::Float, &[TOTALS]))?;
        let totals = self.b.unary(Unary::Atan, totals)?;
        Ok((self.mix(x, totals)?, self.b.select(is_due, nobody, request)?))
    }

    /// A truth that follows this rank's own data.
    pub fn own_truth(&mut self) -> Built<Value> {
        let n = self.exactly(&[]).and_then(|y| self.index(y, 2))?;
        self.with_int(n, Equal, 0)
    }

    fn maybe_in_branches(
        &mut self,
        write: impl Fn(&mut Self) -> Built<Vec<Value>>,
    ) -> Built<Vec<Value>> {
        if self.own.bool() {
            return write(self);
        }
        let condition = self.own_truth()?;
        let mut branch = || self.block(&[], |author, _| write(author));
        let (then, otherwise) = (branch()?, branch()?);
        self.b.when(condition, then, otherwise)
    }
}
