//! Random communication. Every pattern sends before it waits, and all ranks write the patterns in
//! the same order, so none can deadlock.

use super::{Author, choice_name};
use ebbtide_ir::{Binary::*, *};

#[derive(Clone)]
pub enum Pending {
    /// With `holed`, the payload may hold NaNs.
    Receive { request: Request, holed: bool },
    /// With `only_reported`, nothing but checks and misfits reads the totals, so they may lag.
    Sum { context: Context, request: Value, totals: Type, only_reported: bool },
}

/// A ring of messages and a sum, any part of which may stay open from one step to the next.
pub struct Relay {
    context: Context,
    payload: Type,
    sends_early: bool,
    posts_early: bool,
    sums_early: bool,
    open: Vec<Pending>,
}

impl Pending {
    fn request(&mut self) -> &mut Value {
        match self {
            Self::Receive { request, .. } => &mut request.value,
            Self::Sum { request, .. } => request,
        }
    }
}

impl Relay {
    pub fn requests(&mut self) -> Vec<Value> {
        self.open.iter_mut().map(|pending| *pending.request()).collect()
    }
}

impl Author {
    /// Messages between named peers. Patterns share contexts and tags, so order must be kept.
    pub fn exchange(&mut self) -> Built<()> {
        let (context, payload) = (Context(self.shared.u64(..2)), self.payload_type());
        let tag = match self.shared.i64(0..4) {
            3 => self.shared_number(3)?,
            tag => self.b.int(tag)?,
        };
        let (destination, sources) = if self.shared.u8(..3) == 0 {
            let shift = self.shared_number(self.ranks)?;
            (self.around(Add, shift)?, vec![self.around(Sub, shift)?])
        } else {
            let ranks = self.ranks as i64;
            let draw = |_| Some(self.shared.i64(-1..ranks)).filter(|&r| r >= 0).unwrap_or(NOBODY);
            let destinations: Vec<_> = (0..ranks).map(draw).collect();
            let senders = (0..ranks).filter(|&r| destinations[r as usize] == self.rank as i64);
            let mut senders: Vec<_> = senders.collect();
            senders.extend(senders.is_empty().then_some(NOBODY));
            let sources = senders.into_iter().map(|sender| self.b.int(sender));
            let sources = sources.collect::<Built<_>>()?;
            (self.b.int(destinations[self.rank])?, sources)
        };
        let holed = self.shared.u8(..5) == 0 && payload.dtype == DType::Float;
        let send = |author: &mut Self| {
            if !holed {
                return author.send(context, &payload, destination, tag);
            }
            let x = author.exactly(&payload.shape).and_then(|x| author.with_holes(x))?;
            author.b.send(context, x, destination, tag, None).map(drop)
        };
        let sends_first = self.own.bool();
        if sends_first {
            send(self)?;
        }
        for source in sources {
            let request = self.b.post(context, &payload, source, tag)?;
            self.pending.push(Pending::Receive { request, holed });
        }
        if sends_first { Ok(()) } else { send(self) }
    }

    pub fn sum(&mut self) -> Built<()> {
        let (colours, totals) = (self.shared.usize(1..4), self.shared.usize(1..4));
        // Sums in one context are told apart only by their order.
        let context = Context(if self.shared.bool() { self.fresh() } else { 0 });
        let only_reported = self.shared.bool();
        let sum = match self.shared.u8(..3) {
            0 => self.start_least(colours, totals, only_reported)?,
            _ => self.start_sum(context, colours, totals, only_reported)?,
        };
        self.pending.push(sum);
        Ok(())
    }

    /// The first key is a sign, so that it often ties, and the last is the rank.
    fn start_least(&mut self, colours: usize, len: usize, only_reported: bool) -> Built<Pending> {
        let (context, group) = (Context(self.fresh()), self.group(colours));
        let totals = Type::new(DType::Float, &[3, len]);
        let row = |row: usize| [(row..row + 1).into(), (0..len).into()];
        let (x, signs) = (self.exactly(&totals.shape)?, self.exactly(&[1, len])?);
        let (signs, rank) = (self.b.unary(Unary::Sign, signs)?, self.b.float(self.rank as f64));
        let x = self.b.update(x, &row(0), signs, false)?;
        let x = self.b.update(x, &row(2), rank, false)?;
        let request = self.b.start_least(context, group, x)?;
        Ok(Pending::Sum { context, request, totals, only_reported })
    }

    /// Ranks sum with those that have the same remainder by `colours`.
    pub fn group(&self, colours: usize) -> Group {
        let peers = (0..self.ranks).filter(|rank| rank % colours == self.rank % colours);
        let peers = peers.map(|rank| Rank(rank as u32)).collect();
        if colours == 1 { Group::All } else { Group::Only(peers) }
    }

    fn start_sum(
        &mut self,
        context: Context,
        colours: usize,
        totals: usize,
        only_reported: bool,
    ) -> Built<Pending> {
        let group = self.group(colours);
        let terms = self.own.usize(1..12);
        let x = if totals == 1 { self.pick() } else { self.exactly(&[totals, terms])? };
        let request = self.b.start_sum(context, group, x, totals)?;
        let totals = Type::new(DType::Float, &[totals]);
        Ok(Pending::Sum { context, request, totals, only_reported })
    }

    /// Receives whose order is open, and changes the answer.
    pub fn open_choice(&mut self) -> Built<()> {
        let (context, payload) = (Context(self.fresh()), self.payload_type());
        let (any, zero) = (self.b.int(ANY)?, self.b.int(0)?);
        let mut folded = self.pick();
        match self.shared.u8(..5) {
            // All send to a root, which takes any source, directly or through a probe.
            kind @ (0 | 1) => {
                let (root, any_tag) = (self.shared.usize(..self.ranks), self.shared.bool());
                let own_tag = self.b.int(self.rank as i64 % 2)?;
                let (sent, wanted) = if any_tag { (own_tag, any) } else { (zero, zero) };
                let destination = self.b.int(root as i64)?;
                self.send(context, &payload, destination, sent)?;
                for _ in (0..self.ranks).filter(|_| self.rank == root).collect::<Vec<_>>() {
                    let mut source = any;
                    if kind == 1 {
                        source = self.b.probe(context, any, wanted, true)?.source;
                        self.record_choice(source)?;
                    }
                    folded = self.receive_into(folded, context, &payload, source, wanted)?;
                }
            }
            // Each sends where its data says, and a sum tells each how many to expect.
            2 => {
                let destination = self.exactly(&[]).and_then(|x| self.index(x, self.ranks))?;
                self.send(context, &payload, destination, zero)?;
                let expected = self.count_arrivals(destination)?;
                for turn in 0..self.ranks {
                    let turn = self.b.int(turn as i64)?;
                    let condition = self.b.binary(Less, turn, expected)?;
                    let then = self.block(&[], |author, _| {
                        Ok(vec![author.receive_into(folded, context, &payload, any, zero)?])
                    })?;
                    let otherwise = self.block(&[], |_, _| Ok(vec![folded]))?;
                    folded = self.b.when(condition, then, otherwise)?[0];
                }
            }
            // Each takes its two neighbours' messages in the order of `waitany` or `testany`.
            kind => {
                let one = self.b.int(1)?;
                let peers = [self.around(Add, one)?, self.around(Sub, one)?];
                let first = self.b.post(context, &payload, peers[0], zero)?;
                let second = self.b.post(context, &payload, peers[1], zero)?;
                peers.into_iter().try_for_each(|peer| self.send(context, &payload, peer, zero))?;
                let chosen = self.b.choose(&[first.value, second.value], kind == 3)?;
                self.record_choice(chosen)?;
                let swap = self.b.binary(Equal, chosen, one)?;
                for (a, b) in [(&first, &second), (&second, &first)] {
                    let request =
                        Request { value: self.b.select(swap, b.value, a.value)?, ..a.clone() };
                    let received = self.b.wait(&request)?;
                    folded = self.mix(folded, received.payload)?;
                }
            }
        }
        self.keep(folded);
        Ok(())
    }

    pub fn start_relay(&mut self) -> Built<Relay> {
        let [sends_early, posts_early, sums_early] = [4, 4, 4].map(|n| self.shared.u8(..n) == 0);
        let (context, payload, open) = (Context(self.fresh()), self.payload_type(), Vec::new());
        let mut relay = Relay { context, payload, sends_early, posts_early, sums_early, open };
        self.begin_relay(&mut relay).map(|()| relay)
    }

    /// Does what comes before a step boundary.
    pub fn begin_relay(&mut self, relay: &mut Relay) -> Built<()> {
        relay.open.clear();
        if relay.sends_early {
            self.relay_send(relay)?;
        }
        if relay.posts_early {
            relay.open.push(self.relay_post(relay)?);
        }
        if relay.sums_early {
            // Each rank's own data decides in which of the two steps it waits.
            let mut sum = self.start_sum(relay.context, 1, 2, false)?;
            let (is_due, x) = (self.own_truth()?, self.exactly(&[2])?);
            let (x, left) = self.finish_if(is_due, relay.context, *sum.request(), x)?;
            *sum.request() = left;
            self.keep(x);
            relay.open.push(sum);
        }
        Ok(())
    }

    /// Does the rest, with the requests that came across the boundary.
    pub fn end_relay(&mut self, relay: &Relay, requests: &[Value]) -> Built<()> {
        let mut open = relay.open.clone();
        open.iter_mut().zip(requests).for_each(|(pending, &value)| *pending.request() = value);
        match (relay.sends_early, relay.posts_early) {
            (true, false) => open.push(self.relay_post(relay)?),
            (false, true) => self.relay_send(relay)?,
            _ => {}
        }
        open.into_iter().try_for_each(|pending| self.finish(pending))
    }

    fn relay_send(&mut self, relay: &Relay) -> Built<()> {
        let one = self.b.int(1)?;
        let next = self.around(Add, one)?;
        self.send(relay.context, &relay.payload, next, one)
    }

    fn relay_post(&mut self, relay: &Relay) -> Built<Pending> {
        let one = self.b.int(1)?;
        let previous = self.around(Sub, one)?;
        let request = self.b.post(relay.context, &relay.payload, previous, one)?;
        Ok(Pending::Receive { request, holed: false })
    }

    /// An integer in `0..count` on which all ranks agree: from the step, or from a global sum.
    pub fn shared_number(&mut self, count: usize) -> Built<Value> {
        if let Some(step) = self.step.filter(|_| self.shared.bool()) {
            let later = self.with_int(step, Add, 1)?;
            return self.with_int(later, Mod, count);
        }
        let (context, x) = (Context(self.fresh()), self.pick());
        let request = self.b.start_sum(context, Group::All, x, 1)?;
        let total = self.b.finish_sum(context, request, &Type::scalar(DType::Float))?;
        self.index(total, count)
    }

    /// Finishes some of what is pending, in any order.
    pub fn finish_some(&mut self) -> Built<()> {
        let mut rng = self.own.fork();
        while !self.pending.is_empty() && rng.u8(..3) > 0 {
            let pending = self.pending.swap_remove(rng.usize(..self.pending.len()));
            self.finish(pending)?;
        }
        Ok(())
    }

    pub fn finish_all(&mut self) -> Built<()> {
        std::mem::take(&mut self.pending).into_iter().try_for_each(|pending| self.finish(pending))
    }

    pub fn finish(&mut self, pending: Pending) -> Built<()> {
        let x = match pending {
            Pending::Receive { request, holed } => {
                let received = self.b.wait(&request)?;
                let weight = self.b.unary(Unary::Cos, received.count)?;
                let x = self.b.binary(Mul, received.payload, weight)?;
                if holed { self.without_holes(x)? } else { x }
            }
            Pending::Sum { context, request, totals, only_reported } => {
                let totals = self.b.finish_sum(context, request, &totals)?;
                let x = self.b.unary(Unary::Atan, totals)?;
                if only_reported {
                    let is_number = self.b.binary(Equal, x, x)?;
                    self.b.check(is_number, "a sum is NaN")?;
                    return if self.own.bool() { self.misfit(x) } else { Ok(()) };
                }
                x
            }
        };
        self.keep(x);
        Ok(())
    }

    fn payload_type(&mut self) -> Type {
        let dtype = if self.shared.u8(..10) == 0 { DType::Int } else { DType::Float };
        let shapes: [&[usize]; 8] =
            [&[], &[0], &[1], &[5], &[9], &[3, 1], &[2, 7], &[self.extents[0], 1, 4]];
        Type::new(dtype, shapes[self.shared.usize(..shapes.len())])
    }

    /// Sends some array, or a constant, or as much of either as the data says.
    pub fn send(
        &mut self,
        context: Context,
        ty: &Type,
        destination: Value,
        tag: Value,
    ) -> Built<()> {
        let is_constant = self.own.u8(..10) == 0;
        let x = if is_constant { self.numbers(&ty.shape)? } else { self.exactly(&ty.shape)? };
        let x = if ty.dtype == DType::Int { self.index(x, 3)? } else { x };
        let count = match self.own.u8(..5) {
            0 => Some(self.exactly(&[]).and_then(|y| self.index(y, ty.elements() + 1))?),
            _ => None,
        };
        self.b.send(context, x, destination, tag, count).map(drop)
    }

    pub fn receive_into(
        &mut self,
        folded: Value,
        context: Context,
        payload: &Type,
        source: Value,
        tag: Value,
    ) -> Built<Value> {
        let request = self.b.post(context, payload, source, tag)?;
        let received = self.b.wait(&request)?;
        self.record_choice(received.source)?;
        let tagged = self.b.binary(Sub, received.payload, received.tag)?;
        self.mix(folded, tagged)
    }

    /// How many ranks chose this one as their destination.
    fn count_arrivals(&mut self, destination: Value) -> Built<Value> {
        let (context, ty) = (Context(self.fresh()), Type::new(DType::Int, &[self.ranks]));
        let all = self.b.constant(&ty, &Vec::from_iter((0..self.ranks).map(|rank| rank as f64)))?;
        let chosen = self.b.binary(Equal, all, destination)?;
        let request = self.b.start_sum(context, Group::All, chosen, self.ranks)?;
        let (counts, rank) =
            (self.b.finish_sum(context, request, &ty)?, self.b.int(self.rank as i64)?);
        self.b.gather(counts, 0, rank)
    }

    pub fn record_choice(&mut self, outcome: Value) -> Built<()> {
        self.b.record(&choice_name(self.rank, outcome), &[], &[], outcome)
    }

    /// The rank some way round the ring.
    fn around(&mut self, direction: Binary, distance: Value) -> Built<Value> {
        let rank = self.b.int(self.rank as i64)?;
        let moved = self.b.binary(direction, rank, distance)?;
        self.with_int(moved, Mod, self.ranks)
    }
}
