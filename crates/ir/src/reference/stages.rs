//! Finds the extremes that are taken of divided ones, as in a running maximum. Their ties depend on
//! the division too.

use crate::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The values of one rank that come from its divided extremes, each with about how many of those
/// it stands for.
pub(super) struct Stages(BTreeMap<Value, f64>);

impl Stages {
    /// `lines` are the delicate ones.
    pub fn of(RankProgram { tables, main }: &RankProgram, lines: &[Arc<str>]) -> Self {
        let is_divided = &Vec::from_iter(tables.sites.iter().map(|x| lines.contains(&ties_at(x))));
        let mut stages = Self(BTreeMap::new());
        loop {
            let found = stages.0.len();
            stages.follow(main, tables, is_divided);
            if stages.0.len() == found {
                return stages;
            }
        }
    }

    pub fn feed(&self, inst: &Inst) -> bool {
        inst.args.iter().any(|x| self.0.contains_key(x))
    }

    /// Whether the rank may choose between two of them in some other way than by an extreme, as
    /// `where(now > peak, now, peak)` does.
    pub fn may_be_chosen_by_hand(&self, RankProgram { tables, main }: &RankProgram) -> bool {
        let (mut plain, mut found) = (BTreeSet::<Value>::new(), false);
        main.visit(&mut |inst| match inst.op {
            Op::Const(_) => plain.extend(&inst.outs),
            _ if !self.feed(inst) => {}
            Op::Custom { .. } | Op::Send(_) | Op::StopGradient => found = true,
            Op::Binary(_) if tables[inst.outs[0]].dtype == DType::Bool => {
                found |= !inst.args.iter().any(|x| plain.contains(x))
            }
            _ => {}
        });
        found
    }

    pub fn weight(&self, x: Value) -> f64 {
        self.0.get(&x).copied().unwrap_or(1.0)
    }

    fn follow(&mut self, block: &Block, tables: &Tables, is_divided: &[bool]) {
        for inst in &block.insts {
            match &inst.op {
                Op::TimeLoop { body, steps: turns, .. } | Op::Repeat { body, most: turns } => {
                    self.follow(body, tables, is_divided);
                    // A loop's flag and its turn's number come before its state.
                    for back in 1..=inst.outs.len() {
                        let [first, state, next, out] =
                            [&inst.args, &body.params, &body.results, &inst.outs]
                                .map(|values| values[values.len() - back]);
                        if self.0.contains_key(&first) || self.0.contains_key(&next) {
                            let weight = self.weight(first);
                            self.0
                                .extend([(state, weight * (*turns).max(1) as f64), (out, weight)]);
                        }
                    }
                }
                Op::When { then, otherwise } => {
                    inst.op.blocks().for_each(|nested| self.follow(nested, tables, is_divided));
                    for (i, &out) in inst.outs.iter().enumerate() {
                        self.pass([then.results[i], otherwise.results[i]], out);
                    }
                }
                Op::StopGradient => {}
                op if !op.is_pure() || tables[inst.outs[0]].dtype != DType::Float => {}
                Op::Reduce { kind: Reduction::Min | Reduction::Max, .. }
                    if is_divided[inst.site.line as usize] =>
                {
                    self.0.insert(inst.outs[0], 1.0);
                }
                Op::Unary(_) | Op::Binary(_) | Op::Select => {
                    // A field that an extreme scales is no extreme, and its limiters' ties are not the division's.
                    let out = inst.outs[0];
                    let is_whole = |x: &Value| tables[*x].elements() == tables[out].elements();
                    self.pass(inst.args.iter().copied().filter(is_whole), out);
                    if let Op::Binary(Binary::Min | Binary::Max) = inst.op {
                        let both = self.weight(inst.args[0]) + self.weight(inst.args[1]);
                        self.0.entry(out).and_modify(|weight| *weight = both.min(MOST_WEIGHT));
                    }
                }
                _ => self.pass(inst.args.iter().copied(), inst.outs[0]),
            }
        }
    }

    fn pass(&mut self, from: impl IntoIterator<Item = Value>, to: Value) {
        let most = from.into_iter().filter_map(|x| self.0.get(&x).copied()).reduce(f64::max);
        self.0.extend(most.map(|weight| (to, weight)));
    }
}

/// An extreme that is set against itself doubles its weight each time.
const MOST_WEIGHT: f64 = 1e9;
