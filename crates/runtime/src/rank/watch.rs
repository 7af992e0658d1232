//! Notes where NaNs and infinities first appear on a rank, in case they later fail the job.

use super::link::unmetered;
use super::machine::Machine;
use crate::Boundary;
use crate::code::{Kind, Operand, peak_bytes};
use crate::origin::{Origin, trace};
use ebbtide_ir::{Array, Block, Inst, Op, ShapeText, Site};
use rustc_hash::FxHashMap;

/// After this many looks, a rank's values count as too unruly to be worth more.
const MOST_LOOKS: usize = 64;
/// The most that interpreting a kernel again may take, for a moment and outside the budget.
const MOST_TRACE_BYTES: u64 = 64 << 20;
/// The most that a rank keeps of which cells were not finite, outside the budget too.
const MOST_NOTED_BYTES: usize = 1 << 20;

/// A bit for each cell of each output, which is set if the cell was not finite.
#[derive(Default)]
struct Cells(Vec<Vec<u8>>);

impl Cells {
    fn of(arrays: &[Array]) -> Self {
        let byte = |cells: &[f64]| cells.iter().rfold(0, |b, x| b << 1 | u8::from(!x.is_finite()));
        Self(arrays.iter().map(|array| array.chunks(8).map(byte).collect()).collect())
    }

    fn has(&self, output: usize, cell: usize) -> bool {
        let byte = self.0.get(output).and_then(|bytes| bytes.get(cell / 8));
        byte.is_some_and(|byte| byte >> (cell % 8) & 1 == 1)
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }
}

/// Where the values of one origin have got to, in a reverse step.
enum Trail {
    Born,
    /// The slots that may hold them.
    In(Vec<usize>),
    /// They went into a message or a gradient, or have all been dropped.
    Over,
}

#[derive(Default)]
pub struct Watch {
    pub origins: Vec<Origin>,
    /// Those of the last origins. An adjoint makes many infinities that a zero soon drops, and a
    /// kernel shows only those that reach its outputs. So an origin whose trail ends is blamed last.
    trails: Vec<Trail>,
    /// For each watched instruction that has run, the most such values that it has made.
    most: Vec<Option<usize>>,
    /// Where it made them, so that land and the cells beyond an edge are not blamed for new ones.
    cells: FxHashMap<usize, Cells>,
    noted_bytes: usize,
    /// How many the state held when they were last counted.
    in_state: usize,
    /// The origins from here on are of the step under way, if more such values appeared in it.
    rose_at: Option<usize>,
    looks: usize,
}

impl Watch {
    pub fn new(instructions: usize) -> Self {
        Self { most: vec![None; instructions], ..Self::default() }
    }

    /// Whether a watched instruction has run.
    #[inline]
    pub fn has_seen(&self, number: usize) -> bool {
        self.most[number].is_some()
    }

    /// Notes an instruction's cells if there is room, and returns those that it had before.
    fn note(&mut self, number: usize, outputs: &[Array]) -> Cells {
        let before = self.cells.remove(&number).unwrap_or_default();
        self.noted_bytes -= before.bytes();
        let bytes: usize = outputs.iter().map(|array| array.len().div_ceil(8)).sum();
        if self.noted_bytes + bytes <= MOST_NOTED_BYTES {
            self.cells.insert(number, Cells::of(outputs));
            self.noted_bytes += bytes;
        }
        before
    }

    pub fn end_step(&mut self, state: &[Array]) {
        self.trails.clear();
        if let Some(first) = self.rose_at.take() {
            let before = std::mem::replace(&mut self.in_state, count(state));
            self.origins[first..]
                .iter_mut()
                .for_each(|o| o.is_lasting = !o.is_new || self.in_state > before);
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn count(arrays: &[Array]) -> usize {
    let mut count = 0;
    for array in arrays {
        for x in array.iter() {
            count += usize::from(!x.is_finite());
        }
    }
    count
}

impl Machine {
    /// Looks at the staged outputs of an instruction, whose arguments are still in their slots.
    #[inline]
    pub fn look(&mut self, number: usize, args: &[Operand], may_be_infinite: bool) {
        if self.step.pass == ebbtide_comm::Pass::Repeat {
            return;
        }
        let found = if may_be_infinite { count(&self.staged) } else { 0 };
        let most = self.watch.most[number];
        self.watch.most[number] = most.max(Some(found));
        if found > most.unwrap_or(0) {
            self.investigate(number, args, most.is_some());
        }
    }

    /// Comes after an instruction, once its outputs are in their slots.
    #[inline]
    pub fn follow(&mut self, kind: &Kind, args: &[Operand], outs: &[Operand]) {
        if !self.watch.trails.is_empty() && self.step.pass != ebbtide_comm::Pass::Repeat {
            self.follow_trails(matches!(kind, Kind::Message(_) | Kind::Write(_)), args, outs);
        }
    }

    #[cold]
    fn follow_trails(&mut self, sends: bool, args: &[Operand], outs: &[Operand]) {
        let Watch { origins, trails, .. } = &mut self.watch;
        let first = origins.len() - trails.len();
        for (trail, origin) in trails.iter_mut().zip(&mut origins[first..]) {
            let (mut slots, is_used) = match std::mem::replace(trail, Trail::Over) {
                Trail::Born => (Vec::new(), true),
                Trail::In(slots) => {
                    let is_used = args.iter().any(|arg| slots.contains(&arg.slot()));
                    (slots, is_used)
                }
                Trail::Over => continue,
            };
            if is_used && sends {
                continue;
            }
            slots.retain(|&slot| !args.iter().any(|arg| arg.dies() && arg.slot() == slot));
            let holds = |out: &&Operand| {
                is_used && !out.dies() && count(std::slice::from_ref(&self.slots[**out])) > 0
            };
            slots.extend(outs.iter().filter(holds).map(|out| out.slot()));
            if slots.is_empty() {
                // It counts as land does, since a later step may yet let such values through.
                (origin.moment, origin.is_new, origin.is_lasting) =
                    (Boundary::forward(0), false, true);
            } else {
                *trail = Trail::In(slots);
            }
        }
    }

    #[cold]
    fn investigate(&mut self, number: usize, args: &[Operand], is_new: bool) {
        self.watch.rose_at.get_or_insert(self.watch.origins.len());
        if self.watch.looks >= MOST_LOOKS || self.around.plan.block.is_some() {
            return;
        }
        let old = self.watch.note(number, &self.staged);
        let args: Vec<&Array> = args.iter().map(|&arg| &self.slots[arg]).collect();
        // What is there from the first step, in the arguments too, is most likely land.
        let is_land = !is_new && args.iter().any(|arg| count(std::slice::from_ref(arg)) > 0);
        let is_reference = self.around.plan.is_reference(self.step.number);
        if is_land || is_reference && self.moment().is_reverse() {
            return;
        }
        self.watch.looks += 1;
        let inst = &self.watched[number];
        if let Some((what, site)) = unmetered(|| self.describe(inst, &args, &old)) {
            let (birth, moment) = (self.place(what, site), self.moment());
            self.watch.origins.push(Origin { birth, moment, is_new, is_lasting: false });
            self.watch.trails.extend(moment.is_reverse().then_some(Trail::Born));
        }
    }

    fn describe(&self, inst: &Inst, args: &[&Array], old: &Cells) -> Option<(String, Site)> {
        let mut outputs = inst.outs.iter().zip(&self.staged).enumerate();
        let (out, cell, value) = outputs.find_map(|(nth, (out, array))| {
            let is_new = |&cell: &usize| !array[cell].is_finite() && !old.has(nth, cell);
            (0..array.len()).find(is_new).map(|cell| (*out, cell, array[cell]))
        })?;
        let in_cell = |shape: &[usize], index: Vec<usize>| match shape {
            [] => String::new(),
            _ => {
                format!(" in cell {} of an array of shape {}", ShapeText(&index), ShapeText(shape))
            }
        };
        let local = |maker: &Inst, cell| {
            let shape = &self.tables[maker.outs[0]].shape;
            let Some(section) = maker.site.section.checked_sub(1) else {
                return Some(in_cell(shape, unravel(cell, shape)));
            };
            let section = self.tables.sections.get(section as usize)?;
            Some(in_cell(&section.whole, section.locate(&unravel(cell, shape), shape)?))
        };
        let whose = if self.moment().is_reverse() { "the derivative" } else { "the model" };
        match &inst.op {
            Op::Read { input, selection } => {
                let input = self.around.plan.original(input);
                let near = unravel(cell, &self.tables[out].shape);
                let far = selection.iter().zip(near).map(|(pick, position)| pick.index(position));
                let index = args.iter().map(|record| record[0] as usize).chain(far).collect();
                let cell = in_cell(&self.around.inputs[input].shape, index);
                Some((format!("the input `{input}` gave {value}{cell}"), inst.site))
            }
            Op::Fused(call) if 3 * peak_bytes(&call.body, &self.tables) > MOST_TRACE_BYTES => {
                let result = call.body.results[inst.outs.iter().position(|&x| x == out)?];
                let maker = call.body.insts.iter().find(|inst| inst.outs == [result]);
                let cell = maker.and_then(|maker| local(maker, cell)).unwrap_or_default();
                Some((format!("{whose} gave {value}{cell}, at or near this line"), inst.site))
            }
            op => {
                let alone = Block {
                    params: inst.args.clone(),
                    insts: vec![inst.clone()],
                    results: vec![out],
                };
                let block = op.blocks().next().unwrap_or(&alone);
                let birth = trace(block, args, &self.tables, |nth, cell| !old.has(nth, cell))?;
                let (name, cell) =
                    (birth.inst.op.name(), local(birth.inst, birth.cell).unwrap_or_default());
                let why = match birth.inst.op {
                    Op::Tridiagonal { .. } => ", since its matrix is singular or needs pivoting",
                    _ => "",
                };
                let value = birth.value;
                Some((format!("`{name}` in {whose} gave {value}{cell}{why}"), birth.inst.site))
            }
        }
    }
}

fn unravel(mut cell: usize, shape: &[usize]) -> Vec<usize> {
    let mut index = vec![0; shape.len()];
    for (position, extent) in index.iter_mut().zip(shape).rev() {
        (*position, cell) = (cell % extent, cell / extent);
    }
    index
}
