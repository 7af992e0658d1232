//! How large a job's result is, and what it takes to gather and save it.

use super::occasions::{Guard, Occasions};
use crate::Error;
use crate::merging::WINDOW_ELEMENTS;
use ebbtide_compiler::CompiledClasses;
use ebbtide_ir::{ClassedProgram, Inst, Op, Pick, RankProgram, Sweeps};
use ebbtide_schedule::Size;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MOST_BYTES: u64 = 1 << 40;
/// What it takes to merge a large result by windows: the batches on their way, and the start of the
/// result, which does not wait on disk. Besides, there are so many copies of one window.
const STREAMING_BYTES: f64 = (512 << 20) as f64;
const WINDOW_COPIES: f64 = 8.0;
/// Generous bounds: for the number of each row of an output, and as a share of the parts, for the lists
/// of windows and chunks.
const NUMBER_BYTES: f64 = 64.0;
const INDEX_SHARE: f64 = 0.01;
/// The most that rows which no plan can count may add to a result, whatever the memory.
const RESULT_BYTES: u64 = 2 << 30;
/// Memory is held for the ranks' parts of it, which may overlap, to be this much larger.
const PARTS_BYTES: u64 = 2900 << 20;
/// What a row takes on its way, beside its numbers.
const ROW_BYTES: u64 = 16;
/// What it takes in memory, beside its numbers.
const HELD_ROW_BYTES: f64 = 256.0;
/// How many copies of the parts, and of a small result, the merging machine holds if all ranks are its own.
const COPIES: [f64; 2] = [3.0, 3.0];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResultSize {
    /// The gradients, and the rows of outputs that are sure to be written.
    pub least_bytes: u64,
    /// With every row that data may ask for.
    pub most_bytes: u64,
    /// The memory with which one machine merges and saves the least.
    pub saving_bytes: u64,
    /// The same with the rows that data may ask for, as far as that machine has it.
    pub held_bytes: u64,
    /// The ranks' parts of the least, together.
    parts_bytes: u64,
    /// The memory with which the most is saved.
    enough_bytes: u64,
    /// What the most adds to the parts, and to the memory for saving if that held it whole.
    more: [u64; 2],
    /// What the largest array is, and its bytes.
    largest: Option<(String, u64)>,
}

/// What one rank writes to one part of an output in one of the model's steps, whenever any of
/// these guards holds.
struct Write<'a> {
    output: &'a Arc<str>,
    /// The phase, and the place within its stride.
    moment: (usize, u8),
    row_elements: f64,
    elements: f64,
    class: usize,
    guards: BTreeSet<Guard>,
}

impl ResultSize {
    pub(super) fn new(
        program: &ClassedProgram,
        compiled: &CompiledClasses,
        wrt: &[Arc<str>],
        compared: Option<&crate::Compared>,
    ) -> Self {
        let writes: Vec<Write> =
            program.classes.par_iter().enumerate().flat_map_iter(writes).collect();
        let mut rows = BTreeMap::<_, (f64, BTreeSet<Guard>)>::new();
        for Write { output, moment, row_elements, guards, .. } in &writes {
            let (elements, all) = rows.entry((*output, *moment)).or_default();
            *elements = *row_elements;
            all.extend(guards.iter().cloned());
        }
        let guards = writes.iter().map(|write| &write.guards);
        let occasions = Occasions::count(guards.chain(rows.values().map(|(_, guards)| guards)));

        let called =
            |what: &str, name: &str| match compared.map_or(name, |x| x.aliases.original(name)) {
                original if original == name => format!("the {what} `{name}`"),
                original => format!("the compared run's {what} `{original}`"),
            };
        let gradient = |name: &Arc<str>| {
            let bytes = 8.0 * program.inputs[name].elements() as f64;
            (called("gradient for", name), [bytes; 2])
        };
        let mut arrays: BTreeMap<String, [f64; 2]> = wrt.iter().map(gradient).collect();
        let (mut longest_row, mut numbered) = (longest_gradient_row(program, compiled), 0.0);
        for ((output, (phase, _)), (elements, guards)) in &rows {
            let bytes = arrays.entry(called("output", output)).or_default();
            let ([least, most], row) = (occasions.of(guards), 8.0 * elements);
            (longest_row, numbered) = (row.max(longest_row), numbered + most);
            // Outside the loops an output is one row, written or not.
            let is_loop = phase % 2 == 1;
            *bytes =
                if is_loop { [bytes[0] + least * row, bytes[1] + most * row] } else { [row; 2] };
        }
        let [least, most] = [0, 1].map(|i| arrays.values().map(|bytes| bytes[i]).sum::<f64>());
        let largest = arrays.into_iter().map(|(name, [bytes, _])| (name, bytes as u64));
        let largest = largest.max_by_key(|(_, bytes)| *bytes);

        let gradients = compiled.classes.par_iter().map(|sweeps| gradient_parts(program, sweeps));
        let gradients: Vec<_> = gradients.collect();
        let mut outputs = vec![Vec::new(); program.classes.len()];
        for write in &writes {
            outputs[write.class].push((occasions.of(&write.guards), write.elements));
        }
        // A rank's rows and their bytes, at least or at most.
        let of_rank = |rank: usize, i: usize| {
            let outputs = outputs[program.ranks[rank].class as usize].iter();
            let parts = outputs.chain(&gradients[compiled.ranks[rank].class as usize]);
            let row = |elements: &f64| 8.0 * elements + ROW_BYTES as f64;
            parts.fold([0.0; 2], |[count, bytes], (rows, elements)| {
                [count + rows[i], bytes + rows[i] * row(elements)]
            })
        };
        let each = Vec::from_iter((0..program.ranks.len()).map(|r| [0, 1].map(|i| of_rank(r, i))));
        let [[parts, saving], [most_parts, most_saving]] =
            [(0, least), (1, most)].map(|(i, result)| {
                let [count, parts] = [0, 1].map(|j| each.iter().map(|it| it[i][j]).sum::<f64>());
                [parts, COPIES[0] * parts + COPIES[1] * result + HELD_ROW_BYTES * count]
            });
        let more = [most_parts - parts, most_saving - saving].map(|bytes| bytes as u64);
        let capped = COPIES[0] * PARTS_BYTES as f64 + COPIES[1] * RESULT_BYTES as f64;
        // Each rank keeps one row of each of its parts in memory.
        let open = |rank: usize| {
            let outputs = outputs[program.ranks[rank].class as usize].iter();
            let parts = outputs.chain(&gradients[compiled.ranks[rank].class as usize]);
            parts.map(|(_, elements)| 8.0 * elements).sum::<f64>()
        };
        let streaming = STREAMING_BYTES
            + WINDOW_COPIES * longest_row.max(8.0 * WINDOW_ELEMENTS.0 as f64)
            + (0..program.ranks.len()).map(open).sum::<f64>()
            + NUMBER_BYTES * numbered
            + INDEX_SHARE * most_parts.min(parts + least + PARTS_BYTES as f64);
        let enough_bytes = most_saving.min(streaming) as u64;
        let [held, saving] = [most_saving.min(saving + capped), saving].map(|it| it.min(streaming));
        let [least_bytes, most_bytes, saving_bytes, held_bytes, parts_bytes] =
            [least, most, saving, held, parts].map(|bytes| bytes as u64);
        Self {
            least_bytes,
            most_bytes,
            saving_bytes,
            held_bytes,
            parts_bytes,
            enough_bytes,
            more,
            largest,
        }
    }

    /// Keeps the result to what a machine with this much memory can save.
    pub fn keep_within(&mut self, machine_bytes: u64) -> Result<(), Error> {
        self.held_bytes = self.held_bytes.min(machine_bytes);
        self.check_memory(machine_bytes)
    }

    /// Refuses a result that a machine with this much memory cannot save.
    pub fn check_memory(&self, machine_bytes: u64) -> Result<(), Error> {
        if let Some((name, bytes)) = self.largest.as_ref().filter(|_| self.least_bytes > MOST_BYTES)
        {
            return Err(Error::TooLarge(format!(
                "a result of {} is past the limit of {}: {name} takes {}. {ADVICE}",
                Size(self.least_bytes),
                Size(MOST_BYTES),
                Size(*bytes)
            )));
        }
        if self.saving_bytes <= machine_bytes {
            return Ok(());
        }
        let cause = match &self.largest {
            Some((name, bytes)) if self.parts_bytes / 2 <= self.least_bytes => {
                format!("{name} takes {}. {ADVICE}", Size(*bytes))
            }
            _ => format!(
                "the ranks' parts of it take {} together. Have each rank read and record only its \
                 own part, or record less often",
                Size(self.parts_bytes)
            ),
        };
        Err(Error::TooLarge(format!(
            "gathering and saving a result of {} takes {} of memory on one machine, which has at \
             most {} for this job: {cause}",
            Size(self.least_bytes),
            Size(self.saving_bytes),
            Size(machine_bytes),
        )))
    }

    /// Refuses a large result that not even all the machines together could hold. This comes before
    /// the ranks are planned, whose refusal would give advice that cannot help.
    pub(super) fn check_all_memory(&self, all_bytes: u64) -> Result<(), Error> {
        let is_hopeless = self.least_bytes > all_bytes.max(RESULT_BYTES);
        if is_hopeless { self.check_memory(all_bytes) } else { Ok(()) }
    }

    /// The most that can be saved, since a job whose rows pass that is stopped.
    pub fn bound_bytes(&self) -> u64 {
        self.most_bytes.min(self.least_bytes.saturating_add(RESULT_BYTES))
    }

    /// For rows that data asked for, and so no plan could count.
    pub(crate) fn check_result(&self, bytes: u64) -> Result<(), Error> {
        let more = self.most_bytes - self.least_bytes;
        self.check("the result has", bytes, [self.least_bytes, more], RESULT_BYTES)
    }

    /// The same for the parts that the workers of one machine have written.
    pub(crate) fn check_parts(&self, bytes: u64) -> Result<(), Error> {
        let what = "the ranks' parts of the result have";
        self.check(what, bytes, [self.parts_bytes, self.more[0]], u64::MAX)
    }

    /// Of the `more` that data may add to the `least`, it allows the share that memory is held for.
    fn check(
        &self,
        what: &str,
        bytes: u64,
        [least, more]: [u64; 2],
        cap: u64,
    ) -> Result<(), Error> {
        let spare = self.held_bytes.saturating_sub(self.saving_bytes);
        let share = spare as f64 / self.more[1] as f64;
        let fits = if self.held_bytes < self.enough_bytes && more > 0 {
            (share * more as f64) as u64
        } else {
            cap
        };
        let limit = least.saturating_add(fits.min(cap));
        if bytes <= limit {
            return Ok(());
        }
        let memory = format!(", which is all that {} of memory can save", Size(self.held_bytes));
        let why = if fits < cap { &memory } else { "" };
        Err(Error::TooLarge(format!("{what} passed {}{why}. {ADVICE}", Size(limit))))
    }
}

const ADVICE: &str = "Record fewer steps, under `when`, or fewer cells";

fn elements(selection: &[Pick]) -> f64 {
    selection.iter().map(|pick| pick.count() as f64).product()
}

fn writes((class, rank): (usize, &RankProgram)) -> Vec<Write<'_>> {
    let mut writes = FxHashMap::default();
    let is_record = |inst: &Inst| matches!(inst.op, Op::Record { .. });
    for (phase, inst, guard) in Guard::of_each(rank, is_record) {
        let Op::Record { output, shape, selection } = &inst.op else { continue };
        let moment = (phase, inst.site.later);
        let write = writes.entry((output, selection, moment)).or_insert_with(|| Write {
            output,
            moment,
            row_elements: shape.iter().map(|&len| len as f64).product(),
            elements: elements(selection),
            class,
            guards: BTreeSet::new(),
        });
        write.guards.insert(guard);
    }
    writes.into_values().collect()
}

/// In bytes. A gradient is merged whole, unless it is added to only by records.
fn longest_gradient_row(program: &ClassedProgram, compiled: &CompiledClasses) -> f64 {
    let mut most = 0;
    let phases = compiled.classes.iter().flat_map(|sweeps| &sweeps.phases);
    for reverse in phases.filter_map(|phase| phase.reverse.as_ref()) {
        for block in [&reverse.start, &reverse.step] {
            block.visit(&mut |inst| {
                if let Op::AddGradient { input, selection } = &inst.op {
                    let axes = program.inputs[input].shape.iter().rev().take(selection.len());
                    most = axes.product::<usize>().max(most);
                }
            });
        }
    }
    8.0 * most as f64
}

/// The rows, at least and at most, and their elements, of each part of an input that the rank adds
/// to. Which records of a streamed input it comes to is not known.
fn gradient_parts(program: &ClassedProgram, sweeps: &Sweeps) -> Vec<([f64; 2], f64)> {
    let mut parts = FxHashMap::default();
    for reverse in sweeps.phases.iter().filter_map(|phase| phase.reverse.as_ref()) {
        for block in [&reverse.start, &reverse.step] {
            block.visit(&mut |inst| {
                if let Op::AddGradient { input, selection } = &inst.op {
                    let records = inst.args.get(1).map_or(1, |_| program.inputs[input].shape[0]);
                    parts.insert((input.clone(), selection.clone()), records as f64);
                }
            });
        }
    }
    parts
        .iter()
        .map(|((_, selection), &most)| ([1.0, most.max(1.0)], elements(selection)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_memory_limits_the_parts_that_a_machines_workers_write_together() {
        let size = ResultSize {
            more: [8 << 30, 24 << 30],
            held_bytes: 12 << 30,
            enough_bytes: 24 << 30,
            ..ResultSize::default()
        };
        assert!(size.check_parts(4 << 30).is_ok() && size.check_parts(5 << 30).is_err());
    }
}
