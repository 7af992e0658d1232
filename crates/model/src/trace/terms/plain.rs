//! Checks that a plain array gives each cell the number that it gives it on one rank.

use super::axis::{Axis, Label, Role};
use super::recipe::hash;
use super::survey::Survey;
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// A plain array, where it meets cells.
struct Meeting<'a> {
    /// Stands for where it is made and where it is used.
    key: u64,
    /// What meets the cells: the array, or a multiple or a function of it.
    value: Value,
    numbers: &'a [f64],
    shape: &'a [usize],
    cells: &'a [Axis],
}

impl Survey<'_> {
    fn meetings(&self) -> Vec<Meeting<'_>> {
        let has_cells = |value: Value| {
            self.cells[value].axes.iter().any(|axis| axis.has(Role::Owned) || axis.has(Role::Read))
        };
        let mut meetings = Vec::new();
        let mut meet = |user: &Inst, value: Value, cells: Value| {
            let is_index = self.tables[cells].dtype == DType::Int;
            if is_index || has_cells(value) || !has_cells(cells) {
                return;
            }
            let mut open = vec![value];
            while let Some(array) = open.pop() {
                let (Source::Inst(inst), shape @ [_, ..]) =
                    (&self.sources[array], &self.tables[array].shape[..])
                else {
                    continue;
                };
                match &inst.op {
                    Op::Unary(_) | Op::Binary(Binary::Mul) | Op::Broadcast => open.extend(
                        inst.args
                            .iter()
                            .rev()
                            .max_by_key(|&&x| (self.size(x), self.tables[x].shape.len())),
                    ),
                    Op::Const(numbers) => {
                        let lines = [inst.site, user.site].map(|site| self.line(site));
                        let key = hash((lines, user.op.name(), shape.len()));
                        let cells = &self.cells[cells].axes;
                        let cells = &cells[cells.len() - shape.len()..];
                        meetings.push(Meeting { key, value, numbers, shape, cells });
                    }
                    _ => {}
                }
            }
        };
        self.main.visit(&mut |inst| match &inst.op {
            Op::Binary(_) | Op::Select => {
                inst.args.iter().for_each(|&arg| meet(inst, arg, inst.outs[0]))
            }
            Op::TimeLoop { body, .. } | Op::Repeat { body, .. } => {
                let state = inst.args.iter().rev().zip(body.params.iter().rev());
                state.take(inst.outs.len()).for_each(|(&first, &param)| meet(inst, first, param));
            }
            _ => {}
        });
        meetings
    }
}

fn is_known(label: Label) -> bool {
    label.is_held() || label.role == Role::Masked
}

/// One of the plain arrays of a job of one rank.
struct Original<'a> {
    meeting: Meeting<'a>,
    /// For each axis, the index of each cell that it has just once.
    indices: Vec<FxHashMap<u64, Option<usize>>>,
    tolerance: f64,
}

impl<'a> Original<'a> {
    fn new(meeting: Meeting<'a>) -> Self {
        let indices = |axis: &Axis| {
            let mut indices = FxHashMap::default();
            for (index, label) in axis.labels().enumerate().filter(|x| is_known(x.1)) {
                indices.entry(label.name).and_modify(|old| *old = None).or_insert(Some(index));
            }
            indices
        };
        let sizes = meeting.numbers.iter().filter(|x| x.is_finite()).map(|x| x.abs());
        let tolerance = 1e-6 * sizes.fold(0.0, f64::max);
        Self { indices: meeting.cells.iter().map(indices).collect(), tolerance, meeting }
    }

    /// Whether they agree on all the cells that both are known to have.
    fn includes(&self, piece: &Meeting) -> bool {
        let whole = &self.meeting;
        let is_empty = |x: &Meeting| x.cells.iter().any(|axis| axis.len() == 0);
        let is_one_number = piece.numbers.len() == 1 && piece.numbers == whole.numbers;
        if is_empty(piece) || is_empty(whole) || is_one_number {
            return true;
        }
        // The positions of each such cell in the piece and in the whole.
        let mut pairs = vec![(0, 0)];
        for (i, axis) in piece.cells.iter().enumerate() {
            let (len, all) = (piece.shape[i], whole.shape[i]);
            let place = |index: usize| match axis.at(index) {
                _ if all == 1 => Some(0),
                _ if len != axis.len() || axis.has_edge() => None,
                // A rank that has all the cells may mask out those of others.
                label if label.role == Role::Masked && len == all => None,
                label if is_known(label) => *self.indices[i].get(&label.name)?,
                _ => (self.indices[i].is_empty() && len == all).then_some(index),
            };
            let places = Vec::from_iter((0..len).filter_map(|index| Some((index, place(index)?))));
            let along = |(a, b)| places.iter().map(move |(i, j)| (a * len + i, b * all + j));
            pairs = pairs.into_iter().flat_map(along).collect();
        }
        pairs.into_iter().all(|(a, b)| {
            let [a, b] = [(piece.numbers, a), (whole.numbers, b)].map(|(x, i)| x[i % x.len()]);
            a == b || (a - b).abs() <= self.tolerance || (a.is_nan() && b.is_nan())
        })
    }
}

pub(super) struct Originals<'a>(FxHashMap<u64, Vec<Original<'a>>>);

impl<'a> Originals<'a> {
    pub fn new(serial: Option<&'a Survey>) -> Self {
        let mut originals = FxHashMap::<_, Vec<_>>::default();
        for meeting in serial.into_iter().flat_map(Survey::meetings) {
            originals.entry(meeting.key).or_default().push(Original::new(meeting));
        }
        Self(originals)
    }

    /// A rank's values that give some cell another number than one rank does.
    pub fn misplaced(&self, rank: &Survey) -> FxHashSet<Value> {
        let is_wrong = |piece: &Meeting| {
            self.0.get(&piece.key).is_some_and(|all| !all.iter().any(|whole| whole.includes(piece)))
        };
        rank.meetings().into_iter().filter(is_wrong).map(|piece| piece.value).collect()
    }
}
