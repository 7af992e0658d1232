//! What a kernel does at each row of its walk, in order, and how long each ring's rows last.

use crate::graph::Graph;
use crate::schedule::column::{Action, Buffer};
use crate::schedule::stages::{Layout, Stage};
use std::collections::BTreeMap;

/// Rows, as margins from the frame's top and bottom.
type Rows = [i32; 2];

#[derive(Clone, Copy)]
pub enum Work {
    /// Copies a row of an input into its ring.
    Load(Buffer),
    Stage(usize),
    /// Copies a row of an output out of its ring.
    Store(Buffer),
}

pub struct Task {
    pub work: Work,
    /// How many rows ahead of the walk it runs.
    pub lead: i32,
    pub rows: Rows,
    /// The rows that it works on or that are read from it. It gives zeros for the latter.
    pub wanted: Rows,
    pub writes: Vec<Buffer>,
}

#[derive(Clone, Copy)]
pub struct Life {
    /// The task that writes a row.
    pub writer: usize,
    /// How many tasks later the row is last read.
    pub length: usize,
}

pub struct Tasks {
    pub list: Vec<Task>,
    pub lives: BTreeMap<Buffer, Life>,
    /// The furthest along x that a ring is read.
    pub widest_shift: usize,
}

impl Tasks {
    pub fn new(graph: &Graph, layout: &Layout) -> Self {
        let mut this = Self { list: Vec::new(), lives: BTreeMap::new(), widest_shift: 0 };
        let rows = |buffer: Buffer| {
            let bounds = graph.nodes[buffer.node(graph)].bounds;
            [bounds.low[0], bounds.high[0]]
        };
        // An input is copied as late as it can be: for the first stage that reads furthest ahead.
        let mut fronts: BTreeMap<Buffer, (i32, usize)> = BTreeMap::new();
        for (index, stage) in layout.stages.iter().enumerate() {
            for (buffer, [down, _]) in reads(graph, stage) {
                let front = fronts.entry(buffer).or_insert((stage.lead + down, index));
                if stage.lead + down > front.0 {
                    *front = (stage.lead + down, index);
                }
            }
        }
        fronts.retain(|buffer, _| matches!(buffer, Buffer::Input(_)));

        let mut readers = Vec::new();
        for (index, stage) in layout.stages.iter().enumerate() {
            for (&buffer, &(lead, _)) in fronts.iter().filter(|(_, front)| front.1 == index) {
                this.push(Work::Load(buffer), lead, rows(buffer), vec![buffer]);
            }
            let writes = Vec::from_iter(stage.column.steps.iter().filter_map(|step| {
                if let Action::Store(buffer) = step.action { Some(buffer) } else { None }
            }));
            let own = [stage.bounds.low[0], stage.bounds.high[0]];
            readers.extend(reads(graph, stage).map(|read| (this.list.len(), read)));
            this.push(Work::Stage(index), stage.lead, own, writes.clone());
            for buffer in writes.into_iter().filter(|buffer| matches!(buffer, Buffer::Output(_))) {
                readers.push((this.list.len(), (buffer, [0, 0])));
                this.push(Work::Store(buffer), stage.lead, rows(buffer), Vec::new());
            }
        }
        readers
            .into_iter()
            .for_each(|(reader, (buffer, offset))| this.read(reader, buffer, offset));
        this
    }

    fn push(&mut self, work: Work, lead: i32, rows: Rows, writes: Vec<Buffer>) {
        let life = Life { writer: self.list.len(), length: 0 };
        self.lives.extend(writes.iter().map(|&buffer| (buffer, life)));
        let wanted = if let Work::Load(_) = work { [i32::MAX; 2] } else { rows };
        self.list.push(Task { work, lead, rows, wanted, writes });
    }

    fn read(&mut self, reader: usize, buffer: Buffer, [down, across]: [i32; 2]) {
        let (count, Task { lead, rows, .. }) = (self.list.len(), &self.list[reader]);
        let (row, read) = (lead + down, [rows[0] + down, rows[1] - down]);
        let life = self.lives.get_mut(&buffer).expect("a task writes every ring");
        let writer = &mut self.list[life.writer];
        writer.wanted = [0, 1].map(|side| writer.wanted[side].min(read[side]));
        let later = usize::try_from(writer.lead - row).expect("a writer runs ahead") * count;
        let length = (later + reader).checked_sub(life.writer).expect("it writes first");
        life.length = life.length.max(length);
        self.widest_shift = self.widest_shift.max(across.unsigned_abs() as usize);
    }

    pub fn has_ring(&self, buffer: Buffer) -> bool {
        self.lives.contains_key(&buffer)
    }

    /// The walk goes from the first of these to the frame's rows less the second.
    pub fn walks(&self) -> Rows {
        let first = self.list.iter().map(|task| task.wanted[0] - task.lead).min();
        let last = self.list.iter().map(|task| task.wanted[1] + task.lead).min();
        [first.unwrap_or(0), last.unwrap_or(0)]
    }

    /// How many lines, each one layer of one row, the rings hold on average.
    pub fn live_lines(&self, graph: &Graph) -> usize {
        let each = self
            .lives
            .iter()
            .map(|(buffer, life)| graph.nodes[buffer.node(graph)].layers * (life.length + 1));
        each.sum::<usize>() / self.list.len().max(1)
    }
}

/// The rings that a stage reads, and where. A number or a profile is read from its array.
fn reads<'a>(graph: &'a Graph, stage: &'a Stage) -> impl Iterator<Item = (Buffer, [i32; 2])> + 'a {
    stage.column.steps.iter().filter_map(|step| match step.action {
        Action::Load { buffer, offset, .. } if !buffer.is_profile(graph) => Some((buffer, offset)),
        _ => None,
    })
}
