//! Sorts a column's steps into passes up and down the layers, keeping few values between passes.

use super::Storage;
use super::column::{Action, Column, Layer, Step};
use smallvec::SmallVec;

pub(super) type Users = SmallVec<[usize; 4]>;

#[derive(Clone, Copy, Debug)]
pub struct Pass {
    pub layers: usize,
    /// Whether it runs from the last layer to the first, once some step cares.
    pub reverse: Option<bool>,
}

pub struct Passes {
    pub passes: Vec<Pass>,
    /// The pass that a step runs in, or that a flat step runs before. `None` if nothing needs it.
    /// Loads with layers belong to no pass: each pass that wants one repeats it. So do steps that
    /// only choose among flat values by layer, which the middle layers get for nothing.
    pub place: Vec<Option<usize>>,
    /// The last pass that reads a step's layers back from memory, if any does.
    pub kept_until: Vec<Option<usize>>,
    /// The first pass that can use each step.
    pub(super) ready: Vec<usize>,
}

impl Step {
    pub fn is_layered_load(&self) -> bool {
        self.layers > 1 && matches!(self.action, Action::Load { .. })
    }

    fn direction(&self) -> Option<bool> {
        match self.action {
            Action::Sum | Action::Pivot | Action::Eliminate { .. } => Some(false),
            Action::Cumsum { reverse } => Some(reverse),
            Action::Substitute { .. } => Some(true),
            _ => None,
        }
    }

    pub fn is_elementwise(&self) -> bool {
        matches!(self.action, Action::Pointwise(_) | Action::Mask(_) | Action::InLayers { .. })
    }
}

impl Pass {
    fn admits(&self, layers: usize, direction: Option<bool>) -> bool {
        self.layers == layers && direction.is_none_or(|way| self.reverse.unwrap_or(way) == way)
    }
}

impl Passes {
    pub fn of(column: &Column, storage: Storage) -> Self {
        let count = column.steps.len();
        let mut users = vec![Users::new(); count];
        let mut live = Vec::new();
        for (id, step) in column.steps.iter().enumerate().rev() {
            if matches!(step.action, Action::Store(_)) || !users[id].is_empty() {
                step.args().for_each(|arg| users[arg].push(id));
                live.extend((!step.is_layered_load()).then_some(id));
            }
        }
        live.reverse();

        let (place, kept_until) = (vec![None; count], vec![None; count]);
        let mut this = Self { passes: Vec::new(), place, kept_until, ready: vec![0; count] };
        for &id in &live {
            let step = &column.steps[id];
            let is_uniform = |arg: usize| {
                column.height(arg) == 1
                    || this.place[arg].is_none() && !column.steps[arg].is_layered_load()
            };
            let is_read_back = |&user: &usize| {
                matches!(column.steps[user].action, Action::Recall(_) | Action::Pick(_))
            };
            let is_repeated = storage == Storage::Rows
                && step.layers > 1
                && step.is_elementwise()
                && step.args().all(is_uniform)
                && !users[id].iter().any(is_read_back);
            match is_repeated {
                true => this.ready[id] = this.earliest(step),
                false => this.place_early(column, id),
            }
        }
        live.retain(|&id| this.place[id].is_some());
        live.iter().rev().for_each(|&id| this.sink(column, id, &users[id]));
        // A rank's kernel has many steps to search through, and cannot afford the least cuts.
        if storage == Storage::Rows {
            (1..this.passes.len()).for_each(|later| this.fill(column, later - 1, &users));
        } else {
            live.iter().for_each(|&id| this.rise(column, id, &users));
        }
        for &id in live.iter().filter(|&&id| column.height(id) > 1) {
            let last = users[id].iter().filter_map(|&user| this.place[user]).max();
            this.kept_until[id] = last.filter(|&last| Some(last) > this.place[id]);
        }
        this
    }

    /// The first pass in which all of a step's operands are at hand.
    fn earliest(&self, step: &Step) -> usize {
        let waits =
            |arg: usize| matches!(step.action, Action::Recall(_)) && self.place[arg].is_some();
        step.args().map(|arg| self.ready[arg] + usize::from(waits(arg))).max().unwrap_or(0)
    }

    pub(super) fn put(&mut self, column: &Column, id: usize, pass: usize) {
        self.place[id] = Some(pass);
        self.ready[id] = pass + usize::from(column.steps[id].gives_one_layer());
    }

    fn place_early(&mut self, column: &Column, id: usize) {
        let step = &column.steps[id];
        let (mut earliest, mut direction) = (self.earliest(step), step.direction());
        if step.layers == 1 {
            self.put(column, id, earliest);
            return;
        }
        // The layer just visited is still in a register.
        if let Action::Recall(Layer::Down(down @ (-1 | 1))) = step.action
            && self.passes[earliest - 1].admits(step.layers, Some(down == 1))
        {
            (earliest, direction) = (earliest - 1, Some(down == 1));
        }
        let fits = |&pass: &usize| self.passes[pass].admits(step.layers, direction);
        let pass = (earliest..self.passes.len()).find(fits).unwrap_or_else(|| {
            self.passes.push(Pass { layers: step.layers, reverse: None });
            self.passes.len() - 1
        });
        self.put(column, id, pass);
        self.passes[pass].reverse = self.passes[pass].reverse.or(direction);
    }

    /// Moves a step down to its first user, so that it need not be kept on the way.
    fn sink(&mut self, column: &Column, id: usize, users: &[usize]) {
        let step = &column.steps[id];
        let recalled =
            users.iter().any(|&user| matches!(column.steps[user].action, Action::Recall(_)));
        let Some(wanted) = users.iter().filter_map(|&user| self.place[user]).min() else { return };
        let movable = step.is_elementwise() || matches!(step.action, Action::Cumsum { .. });
        if movable
            && step.layers > 1
            && !recalled
            && self.passes[wanted].admits(step.layers, step.direction())
        {
            self.put(column, id, wanted);
            self.passes[wanted].reverse = self.passes[wanted].reverse.or(step.direction());
        }
    }

    /// Moves a step back up to its operands, if one of them then need not be kept.
    fn rise(&mut self, column: &Column, id: usize, users: &[Users]) {
        let step = &column.steps[id];
        if step.layers == 1 || !step.is_elementwise() {
            return;
        }
        let earliest = self.earliest(step);
        let ends_there = |arg: usize| {
            column.height(arg) > 1
                && self.place[arg] == Some(earliest)
                && users[arg].iter().all(|&user| user == id || self.place[user] <= Some(earliest))
        };
        if step.args().any(ends_there) {
            self.put(column, id, earliest);
        }
    }
}
