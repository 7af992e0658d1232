//! Arranges the copies round a block's messages.
//!
//! A chain of updates to one array becomes one instruction, which takes each part straight from the
//! array that it was sliced from. It is put off until its result is needed. A rank then writes all
//! its halos at once, just before the kernel that reads them, and touches no large array while it waits.

use ebbtide_ir::{Block, Inst, Op, Part, Site, Span, Strip, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet};

pub enum Item<'a> {
    Plain(&'a Inst),
    Chain(Chain),
}

pub struct Chain {
    /// `None` if the strips write all of a new array.
    pub base: Option<Value>,
    /// Each with the array that it reads.
    pub strips: Vec<(Value, Strip)>,
    pub out: Value,
    pub site: Site,
}

pub fn arrange<'a>(block: &'a Block, tables: &Tables) -> Vec<Item<'a>> {
    let mut uses = FxHashMap::<Value, usize>::default();
    let mut count = |value| *uses.entry(value).or_default() += 1;
    block.results.iter().copied().for_each(&mut count);
    for inst in &block.insts {
        match inst.op {
            Op::Fused(_) => inst.args.iter().copied().for_each(&mut count),
            _ => inst.uses().for_each(&mut count),
        }
    }
    let mut items = Vec::with_capacity(block.insts.len());
    for run in block.insts.chunk_by(|a, b| only_moves(&a.op) && only_moves(&b.op)) {
        match run.iter().any(|inst| matches!(inst.op, Op::Update { .. })) {
            true => Run::new(run, tables, &uses).arrange(&mut items),
            false => items.extend(run.iter().map(Item::Plain)),
        }
    }
    items
}

/// Copies pass no other operation, for they would keep their sources alive meanwhile.
fn only_moves(op: &Op) -> bool {
    use Op::*;
    matches!(op, Const(_) | Slice(_) | Reshape | Window { .. } | Update { .. })
        || matches!(op, Send(_) | Post { .. } | Wait(_) | SendAdjoint | ReceiveAdjoint)
}

struct Run<'a, 'b> {
    insts: &'a [Inst],
    tables: &'b Tables,
    /// Where each value that is used just once is made.
    makers: FxHashMap<Value, usize>,
    /// Where each value is first the base of an update.
    overwritten: FxHashMap<Value, usize>,
}

impl<'a, 'b> Run<'a, 'b> {
    fn new(insts: &'a [Inst], tables: &'b Tables, uses: &FxHashMap<Value, usize>) -> Self {
        let (mut makers, mut overwritten) = (FxHashMap::default(), FxHashMap::default());
        for (at, inst) in insts.iter().enumerate() {
            makers.extend(inst.outs.first().filter(|x| uses.get(x) == Some(&1)).map(|&x| (x, at)));
            if let Op::Update { .. } = inst.op {
                overwritten.entry(inst.args[0]).or_insert(at);
            }
        }
        Self { insts, tables, makers, overwritten }
    }

    fn arrange(&self, items: &mut Vec<Item<'a>>) {
        let mut absorbed = FxHashSet::default();
        let strips = Vec::from_iter((0..self.insts.len()).map(|at| self.strip(at, &mut absorbed)));
        let blanks = self.blanks(&strips, &mut absorbed);
        let mut open: Vec<Chain> = Vec::new();
        for (at, (inst, strip)) in self.insts.iter().zip(strips).enumerate() {
            let mut close = |open: &mut Vec<Chain>, is_due: &dyn Fn(&Chain) -> bool| {
                items.extend(open.extract_if(.., |chain| is_due(chain)).map(Item::Chain));
            };
            let Some((source, strip)) = strip else {
                if !absorbed.contains(&at) {
                    close(&mut open, &|chain| inst.args.contains(&chain.out));
                    items.push(Item::Plain(inst));
                }
                continue;
            };
            let (base, out, site) = (inst.args[0], inst.outs[0], inst.site);
            let goes_on = self.makers.contains_key(&base);
            // Readers of the base go first, so that it is not shared when it is written.
            close(&mut open, &|chain| {
                let reads_base = chain.strips.iter().any(|(source, _)| *source == base);
                chain.out == source || reads_base || chain.out == base && !goes_on
            });
            match open.iter_mut().find(|chain| chain.out == base) {
                Some(chain) => {
                    chain.strips.push((source, strip));
                    chain.out = out;
                }
                None => {
                    let base = Some(base).filter(|base| !blanks.contains(base));
                    open.push(Chain { base, strips: vec![(source, strip)], out, site });
                }
            }
        }
        items.extend(open.into_iter().map(Item::Chain));
    }

    /// For an update: the strip, and the array that it reads. Notes the views that it replaces.
    fn strip(&self, at: usize, absorbed: &mut FxHashSet<usize>) -> Option<(Value, Strip)> {
        let inst = &self.insts[at];
        let Op::Update { region, add } = &inst.op else { return None };
        if inst.is_range_checked(self.tables) {
            return None;
        }
        let to = Part { shape: &self.tables[inst.args[0]].shape, region };
        let maker = |value| self.makers.get(&value).map(|&at| (at, &self.insts[at]));
        let (mut part, mut views) = (inst.args[1], Vec::new());
        let len: usize = region.iter().map(|span| span.len).product();
        if self.tables[part].elements() != len {
            let everywhere = Span { start: 0, step: 0, len };
            return Some((
                part,
                Strip::new(to, Part { shape: &[1], region: &[everywhere] }, *add)?,
            ));
        }
        let stays = |source: Value| self.overwritten.get(&source).is_none_or(|&first| first > at);
        while let Some((view, Inst { op: Op::Reshape, args, .. })) = maker(part)
            && stays(args[0])
        {
            views.push(view);
            part = args[0];
        }
        if let Some((view, Inst { op: Op::Slice(region), args, .. })) = maker(part)
            && stays(args[0])
            && let Some(strip) =
                Strip::new(to, Part { shape: &self.tables[args[0]].shape, region }, *add)
        {
            absorbed.extend(views.into_iter().chain([view]));
            return Some((args[0], strip));
        }
        let strip = Strip::new(to, Part { shape: &[len], region: &[(0..len).into()] }, *add)?;
        absorbed.extend(views);
        Some((part, strip))
    }

    /// The constants that the updates which follow write over, in bands of columns from left to
    /// right. They need not be filled.
    fn blanks(
        &self,
        strips: &[Option<(Value, Strip)>],
        absorbed: &mut FxHashSet<usize>,
    ) -> FxHashSet<Value> {
        let (mut blanks, mut covered) = (FxHashSet::default(), FxHashMap::default());
        for (at, (inst, strip)) in self.insts.iter().zip(strips).enumerate() {
            let Some(&out) = inst.outs.first() else { continue };
            match (&inst.op, &self.tables[out].shape[..]) {
                (Op::Const(_), _) => _ = covered.insert(out, (at, 0)),
                (Op::Update { region, add: false }, &[rows, columns])
                    if strip.is_some()
                        && self.makers.contains_key(&inst.args[0])
                        && let Some(&(constant, done)) = covered.get(&inst.args[0])
                        && region[..]
                            == [(0..rows).into(), (done..done + region[1].len).into()] =>
                {
                    covered.insert(out, (constant, done + region[1].len));
                    if done + region[1].len == columns {
                        absorbed.insert(constant);
                        blanks.insert(self.insts[constant].outs[0]);
                    }
                }
                _ => {}
            }
        }
        blanks
    }
}
