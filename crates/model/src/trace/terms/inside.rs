//! Finds the shared values that are mixed into a rank's own terms.
//!
//! A shared value is harmless once it has met the rank's own data in anything but a sum, as in
//! `(own - shared) ** 2`, or has been spread over the rank's own cells. It is still a term by itself
//! if it has only been added, as in a running total, or set beside own data, as by `concatenate`.

use super::origin::{Basis, moves_or_sums};
use super::sources::Source;
use super::survey::Survey;
use ebbtide_ir::*;
use rustc_hash::FxHashSet;
use std::sync::Arc;

pub(super) struct Shared {
    pub hash: u64,
    /// Where it was mixed in.
    pub site: Site,
    pub term: Site,
}

#[derive(Default)]
pub(super) struct Found {
    pub mixed: Vec<Shared>,
    /// The hashes of the shared values that the rank adds, mixed in or not.
    pub added: Vec<u64>,
}

/// How a value reaches the misfit.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Way {
    /// Linearly, so that all its summands are terms.
    Summed,
    /// Through a function of each element, so that only elements that are wholly shared are.
    Elements,
}

pub(super) struct Inside<'a> {
    survey: &'a Survey<'a>,
    alike: &'a FxHashSet<u64>,
    is_piece: &'a dyn Fn(&str, &[usize]) -> bool,
    /// By value, whether some of its elements may be free of the rank's own data.
    has_gaps: Vec<bool>,
    seen: FxHashSet<(Value, Way)>,
    open: Vec<(Value, Way, Site)>,
    found: Found,
}

impl<'a> Inside<'a> {
    /// `alike` has the hashes that several ranks hold. `is_piece` tells whether an array that a line
    /// makes has one element for each of a rank's own cells.
    pub fn search(
        survey: &'a Survey<'a>,
        alike: &'a FxHashSet<u64>,
        is_piece: &'a dyn Fn(&str, &[usize]) -> bool,
    ) -> Found {
        let (seen, open, found) = Default::default();
        let has_gaps = vec![false; survey.sources.0.len()];
        let mut inside = Self { survey, alike, is_piece, has_gaps, seen, open, found };
        inside.find_gaps();
        for term in survey.terms.iter().filter(|term| !term.occasion.is_some_and(|o| o.is_zero)) {
            // A shared part can be left to one rank only if it is known when the others add it.
            let is_foreseen = term
                .occasion
                .is_some_and(|o| o.basis == Basis::Constants || alike.contains(&o.hash));
            for &(value, weight, _) in &term.leaves {
                if weight != 0.0 && !(is_foreseen && inside.is_alike(value)) {
                    inside.open.push((value, Way::Summed, term.site));
                    inside.open_rows(value);
                }
            }
            while let Some((value, way, site)) = inside.open.pop() {
                let hash = inside.visit(value, way, site);
                inside.found.mixed.extend(hash.map(|hash| Shared { hash, site, term: term.site }));
                inside.found.added.extend(hash);
            }
        }
        let parts = survey.parts.iter().filter_map(|part| survey.origin(part.value));
        inside.found.added.extend(parts.map(|part| part.hash));
        inside.found
    }

    /// Opens the shared rows of a residual. They stay shared whatever they meet element by element,
    /// such as the rank's own vector of weights.
    fn open_rows(&mut self, term: Value) {
        let survey = self.survey;
        survey.sources.walk([term], |value, source| {
            let is_settled = self.is_alike(value) || survey.hints.overlapping.contains(&value);
            let inst = match source {
                _ if is_settled => return Vec::new(),
                Source::Inst(inst) => inst,
                source => return source.inputs().to_vec(),
            };
            let (joined, mut args) = (self.joined(inst), inst.args.clone());
            match inst.op {
                Op::Update { .. } | Op::Scatter { .. } => {
                    let is_data = |part: &Value| {
                        let is_row = joined.is_some() || !survey.shape(*part).is_empty();
                        let origin = survey.origin(*part).filter(|o| o.basis > Basis::Constants);
                        is_row && origin.is_some_and(|o| o.is_uniform || joined.is_some())
                    };
                    let written = joined.clone().unwrap_or_else(|| args.split_off(args.len() - 1));
                    let rows = written.iter().filter(|&part| is_data(part) && self.is_alike(*part));
                    let rows = Vec::from_iter(rows.map(|&row| (row, Way::Elements, inst.site)));
                    self.open.extend(rows);
                    joined.unwrap_or_else(|| [&args[..1], &written].concat())
                }
                Op::Unary(_) | Op::Binary(_) | Op::Select => {
                    args.retain(|&arg| self.size(arg) == self.size(value));
                    args
                }
                Op::Reshape | Op::Transpose { .. } | Op::Reduce { .. } | Op::StopGradient => args,
                _ => Vec::new(),
            }
        });
    }

    fn is_alike(&self, value: Value) -> bool {
        self.survey.origin(value).is_some_and(|origin| self.alike.contains(&origin.hash))
    }

    fn is_open(&self, value: Value) -> bool {
        self.has_gaps[value.0 as usize] || self.is_alike(value)
    }

    fn find_gaps(&mut self) {
        let mut is_settled = false;
        while !std::mem::replace(&mut is_settled, true) {
            for (value, source) in self.survey.sources.0.iter().enumerate() {
                let is_padded = || self.survey.hints.overlapping.contains(&Value(value as u32));
                if !self.has_gaps[value] && self.makes_gaps(source) && !is_padded() {
                    (self.has_gaps[value], is_settled) = (true, false);
                }
            }
        }
    }

    fn makes_gaps(&self, source: &Source<'a>) -> bool {
        let any_open = |values: &[Value]| values.iter().any(|&value| self.is_open(value));
        let has_gaps = |value: &Value| self.has_gaps[value.0 as usize];
        let inst = match source {
            Source::Opaque => return false,
            Source::OneOf(inst @ Inst { op: Op::When { .. }, .. }, values) => {
                return self.chooses_alike(inst) && any_open(values);
            }
            // A rank's state is its own, even if all the ranks start from the same.
            Source::OneOf(_, values) => return values.iter().any(has_gaps),
            Source::Inst(inst) => inst,
        };
        let args = &inst.args[..];
        match inst.op {
            Op::Update { .. } if let Some(parts) = self.joined(inst) => any_open(&parts),
            Op::Update { .. } | Op::Scatter { .. } => any_open(&[args[0], args[args.len() - 1]]),
            Op::Select if self.is_alike(args[0]) => any_open(&args[1..]),
            Op::Window { .. } if self.pads(inst) => true,
            Op::Reduce { .. } if self.size(inst.outs[0]) == 1 => false,
            Op::Gather { .. } => has_gaps(&args[0]),
            _ => args.iter().all(|&arg| self.is_open(arg)) && args.iter().any(has_gaps),
        }
    }

    /// The arrays that make up the whole result, if this is the last step of `concatenate`.
    fn joined(&self, mut inst: &'a Inst) -> Option<Vec<Value>> {
        if !matches!(inst.op, Op::Update { .. }) {
            return None;
        }
        let (shape, mut parts) = (self.survey.shape(inst.outs[0]), Vec::new());
        while let Op::Update { region, add: false } = &inst.op {
            let is_last = region.iter().zip(&**shape).all(|(span, &n)| span.start + span.len == n);
            if parts.is_empty() && !is_last {
                return None;
            }
            parts.push(inst.args[1]);
            inst = self.survey.inst(inst.args[0])?;
        }
        parts.push(*inst.args.first().filter(|_| matches!(inst.op, Op::Window { .. }))?);
        let elements: usize = parts.iter().map(|&part| self.size(part)).sum();
        (elements == shape.iter().product()).then_some(parts)
    }

    fn chooses_alike(&self, inst: &Inst) -> bool {
        !matches!(inst.op, Op::When { .. } | Op::Select) || self.is_alike(inst.args[0])
    }

    fn size(&self, value: Value) -> usize {
        self.survey.shape(value).iter().product()
    }

    fn pads(&self, inst: &Inst) -> bool {
        matches!(inst.op, Op::Window { .. }) && self.size(inst.outs[0]) > self.size(inst.args[0])
    }

    /// Gives the value's hash if it is a shared term, and otherwise opens those that may hold one.
    fn visit(&mut self, value: Value, way: Way, site: Site) -> Option<u64> {
        let (survey, origin) = (self.survey, self.survey.origin(value));
        let is_own = way == Way::Elements && !self.is_open(value);
        if is_own || self.size(value) == 0 || !self.seen.insert((value, way)) {
            return None;
        }
        match origin {
            Some(origin) if origin.is_zero => return None,
            Some(origin) if self.is_alike(value) => {
                let is_piece = (self.is_piece)(survey.line(site), survey.shape(value));
                return (!(origin.is_uniform && is_piece)).then_some(origin.hash);
            }
            // Whole numbers that the rank has worked out for itself, such as its cells' indices.
            Some(origin) if origin.basis == Basis::Constants && survey.is_whole(value) => {
                return None;
            }
            _ => {}
        }
        match &survey.sources[value] {
            Source::Opaque => {}
            Source::OneOf(inst, values) => self.open_choice(inst, values, way),
            Source::Inst(inst) => self.open_args(inst, way),
        }
        None
    }

    /// A shared value that the rank's own data choose is its own.
    fn open_choice(&mut self, inst: &Inst, values: &[Value], way: Way) {
        for &value in values {
            if self.chooses_alike(inst) || !self.is_alike(value) {
                self.open_arg(inst, value, way);
            }
        }
    }

    fn open_args(&mut self, inst: &Inst, way: Way) {
        let args = &inst.args[..];
        // With no own data in it, this is how the rank weighs a shared value for itself.
        let is_weighing = matches!(inst.op, Op::Unary(_) | Op::Binary(_))
            && !matches!(inst.op, Op::Binary(Binary::Add | Binary::Sub));
        if is_weighing && args.iter().all(|&arg| self.is_alike(arg)) {
            let origins = args.iter().filter_map(|&arg| self.survey.origin(arg));
            let shared = origins.filter(|origin| origin.basis > Basis::Constants);
            return self.found.added.extend(shared.map(|origin| origin.hash));
        }
        let is_linear_in = |position: usize| match inst.op {
            Op::Binary(Binary::Add | Binary::Sub) => true,
            Op::Binary(Binary::Mul | Binary::Div) => {
                let is_divisor = position == 1 && inst.op == Op::Binary(Binary::Div);
                self.is_alike(args[1 - position]) && !is_divisor
            }
            Op::Update { .. } | Op::Scatter { .. } => position == 0 || position == args.len() - 1,
            // The piece that a rank cuts from a shared array is its own.
            _ => {
                let is_cut = self.is_alike(args[0]) && !self.pads(inst);
                position == 0 && moves_or_sums(&inst.op) && !is_cut
            }
        };
        let ways = args.iter().enumerate().map(|(position, arg)| match inst.op {
            _ if is_linear_in(position) => Some(way),
            Op::Gather { .. } | Op::Scatter { .. } | Op::Read { .. } => None,
            _ => {
                let have_gaps = [arg, &inst.outs[0]].iter().all(|x| self.has_gaps[x.0 as usize]);
                (have_gaps && !self.is_alike(*arg)).then_some(Way::Elements)
            }
        });
        if inst.op == Op::Select {
            return self.open_choice(inst, &args[1..], way);
        }
        for (&arg, way) in args.iter().zip(Vec::from_iter(ways)) {
            way.into_iter().for_each(|way| self.open_arg(inst, arg, way));
        }
    }

    /// Opens an argument, unless the instruction spreads it over the rank's own cells.
    fn open_arg(&mut self, inst: &Inst, arg: Value, way: Way) {
        let room = match inst.op {
            Op::Binary(_) | Op::Select | Op::Broadcast => {
                Some(self.survey.shape(inst.outs[0]).clone())
            }
            _ => room(inst, self.survey).filter(|_| self.survey.shape(arg).is_empty()),
        };
        let is_spread = room.is_some_and(|room| {
            let is_piece = || (self.is_piece)(self.survey.line(inst.site), &room);
            room != *self.survey.shape(arg) && (room.contains(&0) || is_piece())
        });
        if !is_spread {
            self.open.push((arg, way, inst.site));
        }
    }
}

/// The shape of the cells that an instruction writes in place.
pub(super) fn room(inst: &Inst, survey: &Survey) -> Option<Arc<[usize]>> {
    match inst.op {
        Op::Update { ref region, .. } => Some(region.iter().map(|span| span.len).collect()),
        Op::Scatter { axis, .. } => {
            let (base, indices) = (survey.shape(inst.args[0]), survey.shape(inst.args[1]));
            Some([&base[..axis], indices, &base[axis + 1..]].concat().into())
        }
        _ => None,
    }
}
