//! The transposes of branches, loops and custom functions.

use super::Reverser;
use super::faint::Lane;
use crate::emit::Runs;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary, Block, DType, Inst, Op, Type, Value};

/// Something whose cotangent a reversed loop carries, under its four forward names. For an outer
/// value that the body reads, they are all the same.
pub struct Carried {
    /// Before the first turn.
    pub first: Value,
    pub param: Value,
    pub result: Value,
    /// After the last turn.
    pub last: Value,
    pub lane: Lane,
}

/// If a loop's body is at a fixed point, its signal and how often it may be reversed.
pub fn fixed_point(body: &Block) -> Option<(Value, u64)> {
    body.insts.iter().find_map(|inst| match inst.op {
        Op::FixedPoint { most } => Some((inst.args[0], most)),
        _ => None,
    })
}

impl<'a> Reverser<'a> {
    /// Running cotangents pass through the reversed branches, so that one that has nothing to add
    /// hands them on untouched, and the other can add in place.
    pub fn when(&mut self, inst: &Inst, branches: [&'a Block; 2]) {
        let targets = self.slots(&self.active_captures(branches));
        let positions = 0..inst.outs.len();
        let outs = Lane::ALL.map(|lane| positions.clone().map(move |i| (i, lane)));
        let seed = |(i, lane)| Some((i, lane, self.take_from((inst.outs[i], lane))?));
        let seeds = Vec::from_iter(outs.into_iter().flatten().filter_map(seed));
        let running: Vec<_> = targets.iter().map(|&target| self.take_plain_from(target)).collect();
        let outer = std::mem::take(&mut self.cotangents);
        let [(mut then, if_so), (mut otherwise, if_not)] = branches.map(|branch| {
            self.e.open(Runs::AtMostOnce);
            for (&target, term) in targets.iter().zip(&running) {
                term.iter().for_each(|&term| self.add_to(target, term.into()));
            }
            seeds.iter().for_each(|&(i, lane, term)| self.add_to((branch.results[i], lane), term));
            self.block(branch, &[]);
            let after = Vec::from_iter(targets.iter().map(|&target| self.take_plain_from(target)));
            std::mem::take(&mut self.cotangents).finish();
            (self.e.close(Vec::new()), after)
        });
        self.cotangents = outer;

        self.e.site = inst.site;
        let mut changed = Vec::new();
        for ((target, if_so), if_not) in targets.into_iter().zip(if_so).zip(if_not) {
            if if_so == if_not {
                if_so.into_iter().for_each(|same| self.add_to(target, same.into()));
            } else {
                then.results.push(self.or_zeros(if_so.map(Into::into), target.0));
                otherwise.results.push(self.or_zeros(if_not.map(Into::into), target.0));
                changed.push(target);
            }
        }
        let op = Op::When { then: then.into(), otherwise: otherwise.into() };
        let outs = self.e.push(op, self.primal.all(&inst.args), None);
        changed.into_iter().zip(outs).for_each(|(target, out)| self.add_to(target, out.into()));
    }

    pub fn repeat(&mut self, inst: &Inst, most: u64, body: &'a Block) {
        let carried = self.carried(body, &inst.args[1..], &body.params[1..], &inst.outs);
        let after = Vec::from_iter(carried.iter().map(|item| self.after_loop(item)));
        let turns = self.kept.of(body.params[0]);
        let before = self.turns(most, body, &carried, &after, turns);
        self.count_idle(body, turns);
        for (item, cotangent) in carried.iter().zip(before) {
            self.add_to((item.first, item.lane), cotangent.into());
        }
    }

    /// Runs the turns backwards, each from the state that replay saved for it. The one turn
    /// at a fixed point is reversed until its signal has no cotangent.
    fn turns(
        &mut self,
        most: u64,
        body: &'a Block,
        carried: &[Carried],
        after: &[Value],
        turns: Value,
    ) -> Vec<Value> {
        let (state, site) = (&body.params[1..], self.e.site);
        let (zero, one) = (self.e.int(0), self.e.int(1));
        let fixed_point = fixed_point(body).and_then(|(signal, most)| {
            Some((carried.iter().position(|item| item.param == signal)?, most))
        });
        let mut args = vec![self.e.binary(Binary::Less, zero, turns)];
        args.extend(after);

        self.e.open(Runs::AnyNumber);
        let done = self.e.param(Type::scalar(DType::Int));
        let done = self.e.binary(Binary::Add, done, one);
        let turn =
            if fixed_point.is_some() { zero } else { self.e.binary(Binary::Sub, turns, done) };
        let mut results = vec![self.e.binary(Binary::Less, done, turns)];
        self.lazily(|this| {
            let types = state.iter().map(|&value| this.e.tables[value].clone()).collect();
            let states = this.unstack(&this.histories.all(state), types, turn);
            this.primal.bind(&body.params, &[vec![turn], states].concat());
        });
        results.extend(self.at_turn(body, turn, |this| this.turn(body, carried)));
        if let Some((signal, _)) = fixed_point {
            results[0] = self.e.with_number(Binary::NotEqual, results[1 + signal], 0.0);
        }
        let most = fixed_point.map_or(most, |(_, most)| most);
        let op =
            Op::Repeat { most, body: self.e.close(results).into(), slopes: Default::default() };

        self.e.site = site;
        self.e.push(op, args, None)
    }

    pub fn custom(&mut self, inst: &Inst, reverse: &Block) {
        let mut given = Vec::new();
        for &out in &inst.outs {
            // Kernels choose the sign of a zero cotangent, and a rule could see it.
            let cotangent = self.take_plain(out).map(|g| self.e.with_number(Binary::Add, g, 0.0));
            given.push(cotangent.unwrap_or_else(|| self.e.full(self.e.tables[out].clone(), 0.0)));
        }
        let [args, outs] = [&inst.args, &inst.outs].map(|values| self.primal.all(values));
        self.primal.bind(&reverse.params, &[args, outs, given].concat());
        let cotangents = self.e.inline(reverse, &mut self.primal, None);
        for (&arg, cotangent) in inst.args.iter().zip(cotangents) {
            self.add(arg, cotangent.into());
        }
    }

    /// A loop's active state, then the active outer values that it reads.
    pub fn carried(
        &self,
        body: &Block,
        initial: &[Value],
        state: &[Value],
        outs: &[Value],
    ) -> Vec<Carried> {
        let active = (0..state.len()).filter(|&i| self.activity.value(state[i]));
        let state = active.map(|i| [initial[i], state[i], body.results[i + 1], outs[i]]);
        let outer = self.active_captures([body]).into_iter().map(|value| [value; 4]);
        let name = |[first, param, result, last]: [Value; 4]| {
            let slots = self.slots(&[param]).into_iter();
            slots.map(move |(_, lane)| Carried { first, param, result, last, lane })
        };
        state.chain(outer).flat_map(name).collect()
    }

    /// The cotangent that a reversed loop starts from.
    pub fn after_loop(&mut self, item: &Carried) -> Value {
        let cotangent = self.take_from((item.last, item.lane));
        self.or_zeros(cotangent, item.param)
    }

    /// Reverses one turn of a loop. The open block gains the cotangents after it as parameters, and
    /// those before it are returned.
    pub fn turn(&mut self, body: &'a Block, carried: &[Carried]) -> Vec<Value> {
        let outer = std::mem::take(&mut self.cotangents);
        for item in carried {
            let after = self.e.param(self.e.floats(item.param));
            self.add_to((item.result, item.lane), after.into());
        }
        self.block(body, &[]);
        let take = |item: &Carried| {
            let cotangent = self.take_from((item.param, item.lane));
            self.or_zeros(cotangent, item.param)
        };
        let before = carried.iter().map(take).collect();
        std::mem::replace(&mut self.cotangents, outer).finish();
        before
    }
}
