//! What one rank's trace shows by itself, and what shows when all are set beside that of one rank.

use super::cells::{Cells, Placing};
use super::flow::{Facts, solve};
use super::plain::Originals;
use super::recipe::{Recipe, Recipes, hash};
use super::{Mark, Marks};
use crate::trace::sources::{Source, Sources};
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

pub(super) struct Survey<'a> {
    pub program: &'a RankProgram,
    pub main: &'a Block,
    pub tables: &'a Tables,
    pub marks: &'a Marks,
    pub sources: Sources<'a>,
    pub calls: FxHashMap<Value, u64>,
    pub recipes: Facts<Option<Recipe>>,
    pub cells: Facts<Cells>,
    /// Whether a value that is on both sides of a sum is two parts, and not one with both weights.
    pub sides_apart: bool,
    /// By site, a hash of the line that holds between ranks.
    lines: Vec<u64>,
    /// The lines at which several teams each make a collective call.
    teamed: &'a FxHashSet<&'a str>,
}

impl<'a> Survey<'a> {
    pub fn new(
        rank: &'a RankProgram,
        marks: &'a Marks,
        calls: FxHashMap<Value, u64>,
        teamed: &'a FxHashSet<&'a str>,
        turns: usize,
        sides_apart: bool,
    ) -> Self {
        let (RankProgram { tables, main }, sources) = (rank, Sources::new(rank));
        let recipes = solve(&Recipes { tables, calls: &calls, teamed }, rank, marks, turns);
        let cells = solve(&Placing { tables, sources: &sources }, rank, marks, turns);
        let lines = tables.sites.iter().map(hash).collect();
        Self {
            program: rank,
            main,
            tables,
            marks,
            sources,
            calls,
            recipes,
            cells,
            sides_apart,
            lines,
            teamed,
        }
    }

    pub fn line(&self, site: Site) -> u64 {
        self.lines[site.line as usize]
    }

    pub fn text(&self, site: Site) -> &'a str {
        &self.tables.sites[site.line as usize]
    }

    pub fn is_teamed(&self, value: Value) -> bool {
        matches!(self.marks.get(&value), Some(&Mark::Result { team: Some(_), site, .. })
            if self.teamed.contains(self.text(site)))
    }

    pub fn size(&self, value: Value) -> usize {
        self.tables[value].elements()
    }

    /// Whether a window or a slice leaves nothing out.
    pub fn keeps_all(&self, inst: &Inst) -> bool {
        let [from, to] = [inst.args[0], inst.outs[0]].map(|value| &self.tables[value].shape);
        let fits = |axis: usize, by: isize| by <= 0 && from[axis] + by.unsigned_abs() <= to[axis];
        match &inst.op {
            Op::Window { offset } => offset.iter().enumerate().all(|(axis, &by)| fits(axis, by)),
            op => matches!(op, Op::Slice(_)) && from == to,
        }
    }

    /// Stands for a line's use of a value in an operation.
    pub fn use_of(&self, inst: &Inst, arg: Value) -> u64 {
        // An array of one number is that number, whatever the size of the tile.
        let what = self.cells[arg].uniform.or(self.recipes[arg].map(|recipe| recipe.hash));
        hash((self.line(inst.site), inst.op.name(), what))
    }

    /// Stands for an operation with one of its arguments, if that is a plain float.
    fn factor(&self, inst: &Inst, arg: Value) -> Option<u64> {
        let number =
            self.cells[arg].uniform.filter(|_| self.tables[inst.outs[0]].dtype == DType::Float);
        matches!(inst.op, Op::Binary(_)).then_some(hash((inst.op.name(), number?)))
    }

    /// Stands for the shape that a line cuts from.
    pub fn shape_in(&self, inst: &Inst) -> u64 {
        hash((self.line(inst.site), &self.tables[inst.args[0]].shape))
    }

    /// Stands for the axis that a gather looks along, with its extent.
    pub fn looked_along(&self, inst: &Inst) -> Option<u64> {
        let Op::Gather { axis } = inst.op else { return None };
        Some(hash((self.along(inst, inst.args[0], axis), self.tables[inst.args[0]].shape[axis])))
    }

    /// Stands for an axis that a line works along.
    pub fn along(&self, inst: &Inst, arg: Value, axis: usize) -> u64 {
        hash((self.line(inst.site), inst.op.name(), self.tables[arg].shape.len(), axis))
    }

    /// Stand for the single rows and columns at which a line writes less than a slab.
    pub fn points(&self, inst: &Inst) -> impl Iterator<Item = u64> {
        let axes = &self.cells[inst.args[0]].axes;
        let region = if let Op::Update { region, .. } = &inst.op { &region[..] } else { &[] };
        let cut =
            Vec::from_iter(region.iter().zip(axes).filter(|(span, axis)| span.len != axis.len()));
        let is_box = cut.len() > 1;
        let names = cut
            .into_iter()
            .filter(|(span, _)| span.len == 1)
            .map(|(span, axis)| axis.at(span.start).name);
        names
            .filter(move |&name| is_box && name != 0)
            .map(|name| hash((self.line(inst.site), name)))
    }

    /// The axis that an instruction works along, if any, and that with its extent.
    fn extent(&self, inst: &Inst) -> Option<(u64, u64)> {
        let (Op::Reduce { axis, .. } | Op::Cumsum { axis, .. } | Op::Tridiagonal { axis, .. }) =
            inst.op
        else {
            return None;
        };
        let arg = *inst.args.last()?;
        let along = self.along(inst, arg, axis);
        Some((along, hash((along, self.tables[arg].shape[axis]))))
    }

    pub fn insts(&self) -> Vec<&'a Inst> {
        let mut insts = Vec::new();
        self.main.visit(&mut |inst| insts.push(inst));
        insts
    }

    /// The line that makes a value.
    pub fn origin(&self, value: Value) -> u64 {
        match self.sources[value] {
            Source::Inst(inst) | Source::OneOf(inst, _) => self.line(inst.site),
            Source::Opaque => 0,
        }
    }

    /// A value's recipe, and a hash of that with the line that makes it.
    fn made_at(&self, value: Value) -> Option<(u64, u64)> {
        self.recipes[value].map(|recipe| (recipe.hash, recipe.hash ^ self.origin(value)))
    }

    fn hashes(&self) -> impl Iterator<Item = (u64, u64)> {
        (0..self.tables.types.len()).filter_map(|value| self.made_at(Value(value as u32)))
    }
}

/// The ranks of a job, set beside a job of one rank.
pub(super) struct Comparison<'a> {
    /// That job, if it is the whole model.
    pub serial: Option<&'a Survey<'a>>,
    pub originals: Originals<'a>,
    /// The recipes that one rank has.
    recipes: FxHashSet<u64>,
    /// Those that the job's ranks have too, each with its line.
    common: FxHashSet<u64>,
    /// What the lines do on one rank.
    deeds: FxHashSet<u64>,
    numbers: FxHashSet<(u64, u32)>,
    divided: FxHashSet<u64>,
    /// Each operation with each plain number that it takes on one rank, and the lines that do any.
    factors: FxHashSet<u64>,
    lines: FxHashSet<u64>,
    /// How many the job has.
    ranks: usize,
}

impl<'a> Comparison<'a> {
    pub fn new(ranks: &[Survey], serial: Option<&'a Survey<'a>>) -> Self {
        let (recipes, common, deeds, numbers, divided, factors, lines) = Default::default();
        let mut this = Self {
            serial,
            originals: Originals::new(serial),
            recipes,
            common,
            deeds,
            numbers,
            divided,
            factors,
            lines,
            ranks: ranks.len(),
        };
        let Some(serial) = serial else { return this };
        for inst in serial.insts().into_iter().filter(|inst| !inst.outs.is_empty()) {
            let (line, out) = (serial.line(inst.site), inst.outs[0]);
            this.deeds.extend(inst.args.iter().map(|&arg| serial.use_of(inst, arg)));
            this.factors.extend(inst.args.iter().filter_map(|&arg| serial.factor(inst, arg)));
            this.lines.insert(line);
            this.deeds.extend(serial.extent(inst).map(|(_, extent)| extent));
            this.deeds.extend(serial.looked_along(inst));
            match &inst.op {
                Op::Const(numbers) if serial.tables[out].dtype == DType::Float => {
                    this.numbers.extend(numbers.iter().map(|&x| (line, (x as f32).to_bits())));
                }
                Op::Window { .. } | Op::Slice(_) | Op::Gather { .. } => {
                    _ = this.deeds.insert(serial.shape_in(inst))
                }
                Op::Update { .. } if serial.cells[inst.args[0]].axes.len() > 1 => {
                    this.deeds.extend(serial.points(inst))
                }
                _ => {}
            }
            if let Some(Mark::Result { .. }) = serial.marks.get(&out) {
                this.deeds.extend(serial.recipes[out].map(|recipe| recipe.elements));
            }
        }
        this.recipes.extend(serial.hashes().map(|(recipe, _)| recipe));
        let compare = |rank: &Survey| {
            let (insts, common) =
                (rank.insts(), rank.hashes().filter(|x| this.recipes.contains(&x.0)).map(|x| x.1));
            let extents = insts.iter().filter_map(|inst| rank.extent(inst));
            let divided = extents.filter(|&(_, extent)| !this.has(extent)).map(|(along, _)| along);
            (Vec::from_iter(common), Vec::from_iter(divided))
        };
        for (common, divided) in ranks.par_iter().map(compare).collect::<Vec<_>>() {
            this.common.extend(common);
            this.divided.extend(divided);
        }
        this
    }

    /// Whether the other job has this value too. A field that one rank holds whole is not common
    /// where the ranks hold pieces of it, even if another line reads all of it.
    pub fn is_common(&self, survey: &Survey, value: Value) -> bool {
        let is_serial =
            self.serial.is_some_and(|serial| std::ptr::eq(serial.tables, survey.tables));
        let is_number =
            survey.tables[value].shape.is_empty() && survey.cells[value].uniform.is_some();
        survey.made_at(value).is_some_and(|(recipe, at)| match is_serial && !is_number {
            true => self.common.contains(&at),
            false => self.recipes.contains(&recipe),
        })
    }

    pub fn has(&self, deed: u64) -> bool {
        self.serial.is_none() || self.deeds.contains(&deed)
    }

    /// Whether one rank uses an instruction's plain numbers too, which are then none such as `comm.size`.
    pub fn has_numbers(&self, survey: &Survey, inst: &Inst) -> bool {
        let is_by_ranks = |arg| {
            inst.op == Op::Binary(Binary::Div) && survey.number(arg) == Some(self.ranks as f64)
        };
        // A line that only several ranks go through may have a twin that one does.
        let is_used = |arg: Value, factor| match self.lines.contains(&survey.line(inst.site)) {
            true => self.has(survey.use_of(inst, arg)),
            false => self.factors.contains(&factor) && !is_by_ranks(arg),
        };
        inst.args.iter().all(|&arg| survey.factor(inst, arg).is_none_or(|x| is_used(arg, x)))
    }

    /// Whether a line's plain arrays have this number on one rank, but for rounding.
    pub fn has_number(&self, line: u64, x: f64) -> bool {
        x == 0.0 || x == 1.0 || self.numbers.contains(&(line, (x as f32).to_bits()))
    }

    pub fn is_divided(&self, along: u64) -> bool {
        self.divided.contains(&along)
    }
}
