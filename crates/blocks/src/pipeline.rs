//! Lays a sweep's stages out as a wavefront. In each turn every stage makes one row, as far ahead of
//! the others as they need, so a value lives in a ring of a few rows.

use crate::margin::Margin;
use crate::queue::{Kind, Pattern};
use crate::rotation::Rotation;
use ebbtide_kernels::Library;
use ebbtide_kernels::rows::{GROUP, Place, Row, RowEntry, RowForm, RowKernel};
use std::sync::{Arc, OnceLock};

#[derive(Clone, Default)]
pub struct Value {
    pub layers: usize,
    /// `None` if nothing depends on it.
    pub margin: Option<Margin>,
    /// That is beyond a tile, and this beyond the sweep's wanted cells. It is needed only within both.
    pub extent: Margin,
    /// The oldest and the newest row that a turn uses, from the turn's own.
    pub rows: Option<[i32; 2]>,
    /// Values with as many layers share their rows' memory.
    pub class: usize,
    /// Whether it may hold a NaN in vain.
    is_suspect: bool,
}

#[derive(Clone, Copy)]
pub enum Action {
    Stage {
        node: usize,
        /// Unless the pipeline is only measured.
        entry: Option<RowEntry>,
    },
    Source {
        node: usize,
        value: usize,
    },
    Sink {
        node: usize,
        value: usize,
    },
    Store {
        value: usize,
    },
    /// Gives the task up if the value is not finite on exact cells, and clears its NaNs on others.
    Verify {
        value: usize,
    },
}

pub struct Call {
    pub action: Action,
    /// In turn `j` it works on row `j + lead`.
    pub lead: i32,
    /// The most rows beyond that one at which it makes a value.
    pub ahead: i32,
    /// As for a [`Value`].
    pub margin: Margin,
    pub extent: Margin,
    /// The values that it makes, each so many rows on from its own.
    pub made: Vec<(usize, i32)>,
    /// The values whose oldest rows no later call reads.
    pub freed: Vec<usize>,
    /// The stored values whose next rows are prefetched after it, and whether its stage has already
    /// asked for its own columns of each.
    pub fetches: Vec<(usize, bool)>,
    pub rows: Vec<Argument>,
    links: Vec<(usize, usize, [i32; 2])>,
    /// Roughly, its instructions for one group.
    pub work: usize,
}

#[derive(Clone, Copy)]
pub enum Argument {
    /// Of a value, so many rows on from the call's own.
    Row(usize, i32),
    Whole(usize),
    /// A row to prefetch with so many layers, where none is needed.
    Ahead(usize),
    Backlog,
}

impl Call {
    fn new(action: Action) -> Self {
        let ([lead, ahead], [margin, extent], made, freed, fetches, rows, links, work) =
            Default::default();
        Self { action, lead, ahead, margin, extent, made, freed, fetches, rows, links, work }
    }

    fn uses(&self) -> impl Iterator<Item = (usize, i32)> {
        self.rows.iter().filter_map(|argument| match *argument {
            Argument::Row(value, dy) => Some((value, self.lead + dy)),
            Argument::Whole(_) | Argument::Ahead(_) | Argument::Backlog => None,
        })
    }
}

#[derive(Default)]
pub struct Pipeline {
    pub values: Vec<Value>,
    pub calls: Vec<Call>,
    /// The values that are read where they are stored, and those that have rings.
    pub stored: Vec<usize>,
    pub ringed: Vec<usize>,
    /// The arguments that are no fields, by node and position.
    pub wholes: Vec<[usize; 2]>,
    /// The layers of each class of rings.
    pub classes: Vec<usize>,
    /// The cells that a task needs of what is stored.
    pub reach: Margin,
    /// The groups that a stage may read beyond a task's own.
    pub overhang: i32,
    pub scratch: usize,
    /// By class, the most rows that are in use at once.
    most_rows: Vec<usize>,
    /// Whether it has quick forms, and so may give up.
    pub is_quick: bool,
    /// Without and with rows that linger, once a task has needed each.
    pub rotations: [OnceLock<Arc<Rotation>>; 2],
}

impl Pipeline {
    /// With quick forms if they are wanted, and no NaN of theirs could be hidden.
    pub fn new(pattern: &Pattern, library: &Library, is_quick: bool) -> Self {
        let rows = |kernel| library.row_kernel(kernel).expect("a kernel on fields has rows");
        Self::of(pattern, &rows, Some(library), is_quick)
    }

    pub fn of<'a>(
        pattern: &Pattern,
        rows: &dyn Fn(u32) -> &'a RowKernel,
        library: Option<&Library>,
        is_quick: bool,
    ) -> Self {
        let value = |&layers| Value { layers, ..Value::default() };
        let mut this =
            Self { values: pattern.layers.iter().map(value).collect(), ..Self::default() };
        let mut exits = Vec::from_iter(pattern.kept.iter().map(|&(value, _)| (value, None)));
        pattern.kept.iter().for_each(|&(value, extent)| this.values[value].extent = extent);
        for (node, asked) in pattern.nodes.iter().enumerate() {
            match asked.kind {
                Kind::Kernel(kernel) => {
                    let forms = rows(kernel);
                    let quick = forms.quick.as_ref().filter(|_| is_quick);
                    let form = quick.unwrap_or(&forms.exact);
                    let is_suspect =
                        |arg: &Option<usize>| arg.is_some_and(|x| this.values[x].is_suspect);
                    if asked
                        .args
                        .iter()
                        .zip(&form.hides)
                        .any(|(arg, &hides)| hides && is_suspect(arg))
                    {
                        return Self::of(pattern, rows, library, false);
                    }
                    let given = Vec::from_iter(asked.args.iter().map(is_suspect));
                    for (out, (is_scaled, inputs)) in asked.outs.clone().zip(&forms.origins) {
                        this.values[out].is_suspect =
                            *is_scaled && quick.is_some() || inputs.iter().any(|&at| given[at]);
                    }
                    let entry = |stage| Some(library?.row_entry(kernel, quick.is_some(), stage));
                    this.add_stages(pattern, node, form, entry);
                }
                Kind::Source => {
                    let value = asked.outs.start;
                    let mut call = Call::new(Action::Source { node, value });
                    (call.made, call.work) = (vec![(value, 0)], pattern.layers[value]);
                    call.rows.push(Argument::Row(value, 0));
                    this.calls.push(call);
                }
                Kind::Sink => exits.extend(asked.args[0].map(|value| (value, Some(node)))),
                Kind::Unwanted => {}
            }
        }
        exits.iter().for_each(|&(value, _)| this.values[value].margin = Some(Margin::default()));
        this.trace_needs();
        this.add_exits(&exits, pattern);
        this.lay_rings();
        this.deal_prefetches();
        this.count_rows();
        this
    }

    fn add_stages(
        &mut self,
        pattern: &Pattern,
        node: usize,
        form: &RowForm,
        entry: impl Fn(usize) -> Option<RowEntry>,
    ) {
        let (asked, temporaries) = (&pattern.nodes[node], self.values.len());
        let temporary = |&layers| Value { layers, ..Value::default() };
        self.values.extend(form.temporaries.iter().map(temporary));
        let value = |place| match place {
            Place::Input(at) => asked.args[at].expect("rows are of fields"),
            Place::Temporary(at) => temporaries + at,
            Place::Output(at) => asked.outs.start + at,
        };
        for (index, stage) in form.stages.iter().enumerate() {
            let mut call = Call::new(Action::Stage { node, entry: entry(index) });
            for &row in &stage.rows {
                call.rows.push(match row {
                    Row::Read(place, dy) => Argument::Row(value(place), dy),
                    Row::Write(place, dy) => {
                        call.made.push((value(place), dy));
                        call.ahead = call.ahead.max(dy);
                        Argument::Row(value(place), dy)
                    }
                    Row::Whole(at) => {
                        self.wholes.push([node, at]);
                        Argument::Whole(self.wholes.len() - 1)
                    }
                    Row::Ahead(layers) => Argument::Ahead(layers),
                    Row::Backlog => Argument::Backlog,
                });
            }
            let links = stage.links.iter();
            call.links
                .extend(links.map(|link| (value(link.written), value(link.read), link.offset)));
            (call.work, self.scratch) = (stage.work, self.scratch.max(stage.scratch));
            self.calls.push(call);
        }
    }

    /// Walks back from the results. That gives each call its margin and its lead, and drops those
    /// that nothing needs.
    fn trace_needs(&mut self) {
        let Self { values, calls, .. } = self;
        for mut call in std::mem::take(calls).into_iter().rev() {
            if call.made.iter().all(|&(made, _)| values[made].margin.is_none()) {
                continue;
            }
            // These come first, since a stage may read what it has made itself.
            for &(written, read, offset) in &call.links {
                if let Some(margin) = values[written].margin {
                    values[read].margin.get_or_insert_default().cover(margin, offset);
                    let extent = values[written].extent;
                    values[read].extent.cover(extent, offset);
                }
            }
            for &(made, dy) in &call.made {
                let Value { margin, extent, rows, .. } = values[made];
                margin.into_iter().for_each(|margin| call.margin.cover(margin, [-dy, 0]));
                call.extent.cover(extent, [-dy, 0]);
                call.lead = call.lead.max(rows.map_or(0, |[_, newest]| newest - dy));
            }
            for &(_, _, offset) in &call.links {
                let mut read = Margin::default();
                read.cover(call.margin, offset);
                self.overhang = read.groups().into_iter().fold(self.overhang, i32::max);
            }
            self.overhang = call.margin.groups().into_iter().fold(self.overhang, i32::max);
            let made = call.made.iter().map(|&(made, dy)| (made, call.lead + dy));
            for (value, row) in call.uses().chain(made) {
                let [oldest, newest] = values[value].rows.unwrap_or([row; 2]);
                values[value].rows = Some([oldest.min(row), newest.max(row)]);
            }
            calls.push(call);
        }
        calls.reverse();
        self.overhang += 1;
    }

    /// A row leaves as soon as it is made, while it is in the nearest cache.
    fn add_exits(&mut self, exits: &[(usize, Option<usize>)], pattern: &Pattern) {
        let mut values = Vec::from_iter(exits.iter().map(|&(value, _)| value));
        values.sort_unstable();
        values.dedup();
        for value in values {
            let maker =
                self.calls.iter().position(|call| call.made.iter().any(|made| made.0 == value));
            let [oldest, newest] = self.values[value].rows.unwrap_or_default();
            let lead = newest.max(0);
            self.values[value].rows = Some([oldest, lead]);
            let own = exits.iter().filter(|exit| exit.0 == value);
            let own = own.map(|exit| {
                exit.1.map_or(Action::Store { value }, |node| Action::Sink { node, value })
            });
            let verify = self.values[value].is_suspect.then_some(Action::Verify { value });
            self.is_quick |= verify.is_some();
            let (rows, work) = (vec![Argument::Row(value, 0)], 2 * self.values[value].layers);
            let kept = pattern.kept.iter().find(|kept| kept.0 == value);
            let extent = kept.map(|kept| kept.1).unwrap_or_default();
            let call =
                |action| Call { lead, extent, rows: rows.clone(), work, ..Call::new(action) };
            let at = maker.map_or(0, |maker| maker + 1);
            self.calls.splice(at..at, verify.into_iter().chain(own).map(call));
        }
    }

    fn lay_rings(&mut self) {
        let mut is_made = vec![false; self.values.len()];
        let mut last_user = vec![0; self.values.len()];
        for (index, call) in self.calls.iter().enumerate() {
            call.made
                .iter()
                .for_each(|&(made, _)| (is_made[made], last_user[made]) = (true, index));
            for (value, row) in call.uses() {
                if self.values[value].rows.is_some_and(|[oldest, _]| oldest == row) {
                    last_user[value] = index;
                }
            }
        }
        self.classes = self.values.iter().map(|value| value.layers).collect();
        self.classes.sort_unstable();
        self.classes.dedup();
        for (index, value) in self.values.iter_mut().enumerate().filter(|it| it.1.rows.is_some()) {
            value.class = self.classes.partition_point(|&layers| layers < value.layers);
            match (is_made[index], value.margin) {
                (true, _) => {
                    self.ringed.push(index);
                    self.calls[last_user[index]].freed.push(index);
                }
                (false, Some(margin)) => {
                    self.stored.push(index);
                    self.reach.cover(margin, [0, 0]);
                }
                (false, None) => {}
            }
        }
    }

    /// The next turn's stored rows are dealt evenly to the stages that can prefetch as they compute,
    /// and the rest are asked for between calls.
    fn deal_prefetches(&mut self) {
        let mut places = Vec::new();
        for (index, call) in self.calls.iter().enumerate() {
            for (at, &argument) in call.rows.iter().enumerate() {
                if let Argument::Ahead(layers) = argument {
                    places.push((layers, index, at));
                }
            }
        }
        for &layers in &self.classes {
            let cold = self.stored.iter().filter(|&&value| self.values[value].layers == layers);
            let cold = Vec::from_iter(cold.copied());
            let places = Vec::from_iter(places.iter().filter(|place| place.0 == layers));
            let spacing = places.len().max(cold.len());
            for (nth, &value) in cold.iter().enumerate() {
                let Some(&&(_, index, at)) = places.get(nth * spacing / cold.len()) else {
                    let index = nth * self.calls.len() / cold.len();
                    self.calls[index].fetches.push((value, false));
                    continue;
                };
                let call = &mut self.calls[index];
                let newest = self.values[value].rows.map_or(0, |rows| rows[1]);
                call.rows[at] = Argument::Row(value, newest + 1 - call.lead);
                call.fetches.push((value, true));
            }
        }
    }

    fn count_rows(&mut self) {
        // Each class has a blank row, and each result may have one that has yet to leave.
        let mut live = vec![1; self.classes.len()];
        for Value { class, rows, .. } in self.ringed.iter().map(|&value| &self.values[value]) {
            live[*class] += rows.map_or(0, |[oldest, newest]| (newest - oldest) as usize);
        }
        for call in &self.calls {
            if let Action::Store { value } = call.action {
                live[self.values[value].class] += 1;
            }
        }
        self.most_rows = live.clone();
        for call in &self.calls {
            call.made.iter().for_each(|&(value, _)| live[self.values[value].class] += 1);
            self.most_rows.iter_mut().zip(&live).for_each(|(most, &now)| *most = now.max(*most));
            call.freed.iter().for_each(|&value| live[self.values[value].class] -= 1);
        }
    }

    /// The most lines of working memory that a task touches, on a tile of so many groups.
    pub fn ring_lines(&self, groups: usize) -> usize {
        let row = |layers: usize| (groups + 2 * self.overhang as usize) * layers + 1;
        let rows = self.classes.iter().zip(&self.most_rows).map(|(&layers, n)| n * row(layers));
        self.scratch.div_ceil(GROUP) + rows.sum::<usize>()
    }

    /// How far beyond its own row a turn reads stored values, and stores its results.
    pub fn leads(&self) -> [i32; 2] {
        let reads = self.stored.iter().filter_map(|&value| Some(self.values[value].rows?[1]));
        let stores = self.calls.iter().filter(|call| matches!(call.action, Action::Store { .. }));
        [reads.fold(0, i32::max), stores.map(|call| call.lead).fold(0, i32::max)]
    }

    /// The layers of each value that it stores.
    pub fn results(&self) -> impl Iterator<Item = usize> + Clone {
        self.calls.iter().filter_map(|call| match call.action {
            Action::Store { value } => Some(self.values[value].layers),
            _ => None,
        })
    }

    /// Roughly, the instructions for one group.
    pub fn work(&self) -> usize {
        self.calls.iter().map(|call| call.work).sum()
    }

    /// For one group, the most lines that are in use at once.
    pub fn live_lines(&self) -> usize {
        let lines = |value: &usize, more: i32| {
            let Value { layers, rows, .. } = self.values[*value];
            rows.map_or(0, |[oldest, newest]| (newest - oldest + more) as usize * layers)
        };
        let layers =
            |values: &[usize]| values.iter().map(|&x| self.values[x].layers).sum::<usize>();
        let mut live = self.ringed.iter().map(|value| lines(value, 0)).sum::<usize>()
            + self.stored.iter().map(|value| lines(value, 2)).sum::<usize>();
        let mut most = live;
        for call in &self.calls {
            live += call.made.iter().map(|&(x, _)| self.values[x].layers).sum::<usize>();
            most = most.max(live);
            live -= layers(&call.freed);
        }
        most
    }
}
