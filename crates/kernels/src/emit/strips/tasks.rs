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
    /// Tasks of one group take a turn's rows together, one row after another.
    pub group: usize,
}

#[derive(Clone)]
pub struct Life {
    /// The task that writes a row.
    pub writer: usize,
    /// Each task that uses the row, and how many rows the walk has advanced by then.
    pub uses: Vec<(usize, usize)>,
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
        let (mut group, mut size) = (0, 0);
        for (index, stage) in layout.stages.iter().enumerate() {
            size += stage.column.steps.len();
            if size > crate::knob("GROUP", 0) { (group, size) = (group + 1, stage.column.steps.len()); }
            for (&buffer, &(lead, _)) in fronts.iter().filter(|(_, front)| front.1 == index) {
                this.push(Work::Load(buffer), lead, rows(buffer), vec![buffer], group);
            }
            let writes = Vec::from_iter(stage.column.steps.iter().filter_map(|step| {
                if let Action::Store(buffer) = step.action { Some(buffer) } else { None }
            }));
            let own = [stage.bounds.low[0], stage.bounds.high[0]];
            readers.extend(reads(graph, stage).map(|read| (this.list.len(), read)));
            this.push(Work::Stage(index), stage.lead, own, writes.clone(), group);
            for buffer in writes.into_iter().filter(|buffer| matches!(buffer, Buffer::Output(_))) {
                readers.push((this.list.len(), (buffer, [0, 0])));
                this.push(Work::Store(buffer), stage.lead, rows(buffer), Vec::new(), group);
            }
        }
        readers
            .into_iter()
            .for_each(|(reader, (buffer, offset))| this.read(reader, buffer, offset));
        this
    }

    fn push(&mut self, work: Work, lead: i32, rows: Rows, writes: Vec<Buffer>, group: usize) {
        let life = Life { writer: self.list.len(), uses: vec![(self.list.len(), 0)] };
        self.lives.extend(writes.iter().map(|&buffer| (buffer, life.clone())));
        let wanted = if let Work::Load(_) = work { [i32::MAX; 2] } else { rows };
        self.list.push(Task { work, lead, rows, wanted, writes, group });
    }

    fn read(&mut self, reader: usize, buffer: Buffer, [down, across]: [i32; 2]) {
        let Task { lead, rows, .. } = &self.list[reader];
        let (row, read) = (lead + down, [rows[0] + down, rows[1] - down]);
        let life = self.lives.get_mut(&buffer).expect("a task writes every ring");
        let writer = &mut self.list[life.writer];
        writer.wanted = [0, 1].map(|side| writer.wanted[side].min(read[side]));
        let later = usize::try_from(writer.lead - row).expect("a writer runs ahead");
        life.uses.push((reader, later));
        self.widest_shift = self.widest_shift.max(across.unsigned_abs() as usize);
    }

    pub fn has_ring(&self, buffer: Buffer) -> bool {
        self.lives.contains_key(&buffer)
    }

    /// The work of a turn of `batch` rows, in order: each task, and its row from the turn's first.
    pub fn turn(&self, batch: usize) -> Vec<(usize, i32)> {
        let each = |task: usize| (0..batch).map(move |nth| (task, nth));
        let mut turn = Vec::from_iter((0..self.list.len()).flat_map(each));
        turn.sort_by_key(|&(task, nth)| (self.list[task].group, nth, task));
        turn.into_iter().map(|(task, nth)| (task, self.list[task].lead + nth as i32)).collect()
    }

    /// How many rows after a ring's row is written `writer` may write over it.
    pub fn free_after(&self, life: &Life, writer: usize, batch: usize) -> usize {
        let after = |&(user, later): &(usize, usize)| match writer > user {
            true => later,
            false if self.list[writer].group == self.list[user].group => later + 1,
            false => later + batch,
        };
        life.uses.iter().map(after).max().unwrap_or(0)
    }

    /// The walk goes from the first of these to the frame's rows less the second.
    pub fn walks(&self) -> Rows {
        let first = self.list.iter().map(|task| task.wanted[0] - task.lead).min();
        let last = self.list.iter().map(|task| task.wanted[1] + task.lead).min();
        [first.unwrap_or(0), last.unwrap_or(0)]
    }

    /// How many lines, each one layer of one row, the rings hold on average.
    pub fn live_lines(&self, graph: &Graph) -> usize {
        let each = self.lives.iter().map(|(buffer, life)| {
            let ends = life.uses.iter().map(|(task, later)| later * self.list.len() + task);
            let length = ends.max().unwrap_or(0) + 1 - life.writer;
            graph.nodes[buffer.node(graph)].layers * length
        });
        each.sum::<usize>() / self.list.len().max(1)
    }
}

/// The rings that a stage reads, and where. A number or a profile is read from its array.
fn reads<'a>(graph: &'a Graph, stage: &'a Stage) -> impl Iterator<Item = (Buffer, [i32; 2])> + 'a {
    stage.column.steps.iter().filter_map(|step| match step.action {
        Action::Load { buffer, offset, .. } if !is_profile(graph, buffer) => Some((buffer, offset)),
        _ => None,
    })
}

pub fn is_profile(graph: &Graph, buffer: Buffer) -> bool {
    let bounds = graph.nodes[buffer.node(graph)].bounds;
    matches!(buffer, Buffer::Input(_)) && bounds.is_broadcast(0) && bounds.is_broadcast(1)
}
