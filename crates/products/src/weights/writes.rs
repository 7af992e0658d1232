//! Each write to an output, with when it happens and what tells it from every other.

use crate::unfolded::visit;
use crate::writer::Writer;
use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::*;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;

pub struct Write<'a> {
    pub output: &'a Arc<str>,
    pub shape: &'a Arc<[usize]>,
    pub selection: &'a Selection,
    pub value: Value,
    /// In a time loop, what [`Op::Step`] lacks of the model's step, counted over the whole run.
    steps_before: Option<f64>,
    /// The digits of its number that are known, each with its base: its rank, and its place there.
    digits: [(usize, usize); 2],
    /// The turn of each inner loop around it, with the most turns.
    turns: &'a [(Value, u64)],
}

impl Write<'_> {
    /// How long after the step `first` it happens. That is the same however steps are grouped.
    pub fn step(&self, w: &mut Writer, first: f64) -> Option<Value> {
        let before = w.int(self.steps_before? - first);
        let step = w.apply(Op::Step, &[]);
        Some(w.binary(Binary::Add, step, before))
    }

    /// For each of its elements, a number that no other write of the step has in the same place.
    pub fn number(&self, w: &mut Writer) -> Value {
        let mut number = w.int(0.0);
        let mut append = |w: &mut Writer, digit: Value, base: usize| {
            let base = w.int(base as f64);
            let shifted = w.binary(Binary::Mul, number, base);
            number = w.binary(Binary::Add, shifted, digit);
        };
        self.turns.iter().for_each(|&(turn, most)| append(w, turn, most as usize));
        // A list may name an index twice.
        if self.selection.iter().any(|pick| matches!(pick, Pick::List(_))) {
            let ty = w.tables[self.value].with_dtype(DType::Int);
            let places = Op::Const((0..ty.elements()).map(|place| place as f64).collect());
            let places = w.push(places, &[], Some(&ty))[0];
            append(w, places, ty.elements());
        }
        for (digit, base) in self.digits.into_iter().rev() {
            let digit = w.int(digit as f64);
            append(w, digit, base);
        }
        w.cast(number, DType::Float)
    }
}

type ForTerm<'a> = &'a (dyn Fn(&mut Writer, Value) + Sync);
type ForRecord<'a> = &'a (dyn Fn(&mut Writer, &Write) + Sync);

/// Puts what these write in the place of each term of the misfit, and of each record.
pub fn rewrite(ranks: &mut [RankProgram], term: ForTerm, record: ForRecord) {
    let count = ranks.len();
    ranks.par_iter_mut().enumerate().for_each(|(rank, RankProgram { tables, main })| {
        let mut records = 0;
        main.visit(&mut |inst| records += usize::from(matches!(inst.op, Op::Record { .. })));
        let (w, digits) = (Writer::new(tables), [(rank, count), (0, records)]);
        Rewriter { w, term, record, digits, steps: 0, start: None, turns: Vec::new() }.block(main);
    });
}

struct Rewriter<'a> {
    w: Writer<'a>,
    term: ForTerm<'a>,
    record: ForRecord<'a>,
    digits: [(usize, usize); 2],
    /// Those of the time loops so far.
    steps: u64,
    /// In a time loop, the step of the whole run from which [`Site::later`] counts.
    start: Option<f64>,
    turns: Vec<(Value, u64)>,
}

impl Rewriter<'_> {
    fn block(&mut self, block: &mut Block) {
        let outer = std::mem::take(&mut self.w.insts);
        std::mem::take(&mut block.insts).into_iter().for_each(|inst| self.inst(inst));
        block.insts = std::mem::replace(&mut self.w.insts, outer);
    }

    fn inst(&mut self, mut inst: Inst) {
        self.w.site = inst.site;
        match &mut inst.op {
            Op::AddMisfit => return (self.term)(&mut self.w, inst.args[0]),
            Op::Record { output, shape, selection } => {
                let steps_before = self.start.map(|start| start + f64::from(inst.site.later));
                let (value, digits, turns) = (inst.args[0], self.digits, &self.turns[..]);
                let write = Write { output, shape, selection, value, steps_before, digits, turns };
                self.digits[1].0 += 1;
                return (self.record)(&mut self.w, &write);
            }
            Op::TimeLoop { steps, stride, body } => {
                // Grouping makes two loops of one, and `later` counts from the start of the first.
                let latest = body.insts.iter().map(|inst| inst.site.later).max().unwrap_or(0);
                let earlier = (u32::from(latest) + 1).saturating_sub(*stride);
                self.start = Some(self.steps as f64 - f64::from(earlier));
                self.block(body);
                (self.start, self.steps) = (None, self.steps + *steps * u64::from(*stride));
            }
            Op::Repeat { most, body, .. } => {
                self.turns.push((body.params[0], *most));
                self.block(body);
                self.turns.pop();
            }
            op => op.blocks_mut().for_each(|nested| self.block(nested)),
        }
        self.w.insts.push(inst);
    }
}

/// The outputs of which an element may be written twice in one step.
pub fn contested(ranks: &[RankProgram]) -> Vec<Arc<str>> {
    let mut moments = BTreeMap::<_, Vec<&Selection>>::new();
    for rank in ranks {
        let mut loops = 0;
        for top in &rank.main.insts {
            let is_loop = matches!(top.op, Op::TimeLoop { .. });
            loops += usize::from(is_loop);
            let mut records = Vec::new();
            visit(top, &mut |inst| match &inst.op {
                // What it holds is then listed twice.
                Op::Repeat { most: 2.., body, .. } => body.visit(&mut |inner| records.push(inner)),
                _ => records.push(inst),
            });
            for inst in records {
                if let Op::Record { output, shape, selection } = &inst.op {
                    let moment = is_loop.then_some((loops, inst.site.later));
                    moments.entry((output, shape, moment)).or_default().push(selection);
                }
            }
        }
    }
    let overlap = |shape: &[usize], selections: &[&Selection]| {
        let (mut is_written, mut found) = (vec![false; shape.iter().product()], false);
        for selection in selections {
            selection_runs(shape, selection, |start, _, len| {
                found |= is_written[start..][..len].contains(&true);
                is_written[start..][..len].fill(true);
            });
        }
        found
    };
    let found = moments.iter().filter(|((_, shape, _), selections)| overlap(shape, selections));
    let mut names = Vec::from_iter(found.map(|(&(output, ..), _)| output.clone()));
    names.dedup();
    names
}
