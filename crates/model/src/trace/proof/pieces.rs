//! Knows which cells of one rank's array a rank's own holds, where that is no field.
//!
//! Such a *piece* may be a stretch of boundary data, a row along an edge, or a function of `y` cut to
//! the tile. A rank's instruction gives one if one rank does the same operation, and the rank's
//! arguments are pieces of that one's which lie in line. A piece that is the tile of a field has its
//! form, and so has one that is all of an array. A value may be several pieces, if only by chance.

use super::Share;
use super::forms::{Form, Forms, Layout::*, Part};
use super::serial::{Guide, Step, key};
use super::stretches::{self, Along, Axis, Stretch, Take};
use crate::Tile;
use crate::trace::terms::hash;
use ebbtide_ir::*;

#[derive(Clone, PartialEq)]
pub(super) struct Piece {
    formula: u64,
    axes: Vec<Axis>,
}

/// What a slice or a window takes along each axis.
fn takes(inst: &Inst, tables: &Tables) -> Option<Vec<Take>> {
    let window = |(&start, &len)| Take { start, step: 1, len };
    match &inst.op {
        Op::Slice(region) => Some(region.iter().map(Take::from).collect()),
        Op::Window { offset } => {
            Some(offset.iter().zip(&*tables[inst.outs[0]].shape).map(window).collect())
        }
        _ => None,
    }
}

/// Every way to choose one from each list.
fn choices<T: Clone>(lists: impl IntoIterator<Item = Vec<T>>) -> Vec<Vec<T>> {
    lists.into_iter().fold(vec![Vec::new()], |chosen, list| {
        let longer = |so_far: &Vec<T>| {
            Vec::from_iter(list.iter().map(|x| [&so_far[..], std::slice::from_ref(x)].concat()))
        };
        chosen.iter().flat_map(longer).collect()
    })
}

impl Forms<'_> {
    /// On one rank, for work on a box of a field, and for a field that meets a whole array. The
    /// other ranks come by these formulas only through their pieces.
    pub(super) fn on_one_rank(&self, inst: &Inst) -> Option<Form> {
        let (out, forms) = (inst.outs[0], inst.args.iter().map(|&x| self.of(x)));
        let forms = forms.collect::<Option<Vec<_>>>().filter(|_| self.steps.is_some())?;
        let parts = forms.iter().filter(|form| !matches!(form.layout, Whole { .. }));
        let field = parts.map(|form| Some(form.layout)).reduce(|a, b| a?.and(b?))??.settled();
        let Field { pad, .. } = field else { return None };
        let layout = match inst.op {
            Op::Slice(_) | Op::Window { .. } if self.pad_of(out).is_none() => {
                let mut axes = takes(inst, self.tables)?.into_iter().zip(self.shape(inst.args[0]));
                axes.all(|(take, &extent)| take.is_inside(extent)).then_some(Whole { flat: 0 })?
            }
            _ if self.pad_of(out) != Some(pad) => return None,
            Op::Unary(_) | Op::Binary(_) | Op::Select => field,
            Op::Update { .. } if self.pad_of(inst.args[1]).is_some_and(|own| own != pad) => {
                return None;
            }
            Op::Update { .. } => field,
            Op::Tridiagonal { axis, .. } if axis + 2 < self.shape(out).len() => field,
            _ => return None,
        };
        let args = forms.iter().zip(&inst.args);
        let args = Vec::from_iter(
            args.map(|(x, &arg)| (x.formula, x.layout.divided(), &self.tables[arg])),
        );
        let formula = hash(("on one rank", format!("{:?}", inst.op), args, &self.tables[out]));
        Some(Form { formula, layout })
    }

    /// The field that a value is, if one rank has it as a whole array with a field's shape.
    pub(super) fn cut_to_tile(&self, value: Value) -> Option<Form> {
        let pad = self.pad_of(value)?;
        let is_alone = self.grid?.tiles().len() == 1;
        let is_tile = |piece: &&Piece| self.fresh(piece, value, pad) == Some([[pad; 2]; 2]);
        let formula = match self.of(value) {
            Some(Form { formula, layout: Whole { .. } }) if is_alone => formula,
            _ => self.pieces.get(&value)?.iter().find(is_tile)?.formula,
        };
        Some(Form { formula, layout: super::Layout::field(pad) })
    }

    /// Stands for a term that one rank has whole, such as a section or a prior on boundary data. Each
    /// element has a random weight, so that the ranks' shares add up only if each is in just one.
    pub(super) fn piece_of_term(&self, value: Value) -> Option<Part> {
        let (guide, own) = (self.guide?, self.shape(value));
        let share = |piece: &Piece, all: &[usize]| {
            (own.len() == all.len()).then_some(())?;
            let mut axes = piece.axes.iter().zip(own).zip(all).enumerate();
            axes.try_fold(Share { own: 1, all: 1 }, |share, (axis, ((held, &own), &all))| {
                let start = match held {
                    Some(held) => usize::try_from(held.start).ok()?,
                    None => (own == all).then_some(0)?,
                };
                let is_valid = held.iter().all(|held| *held == Stretch::of(start, own));
                let weight = |so_far: usize, cells: std::ops::Range<usize>| {
                    let each = cells.map(|cell| hash((axis, cell)) as usize);
                    so_far.wrapping_mul(each.fold(0, usize::wrapping_add))
                };
                (is_valid && start + own <= all).then(|| Share {
                    own: weight(share.own, start..start + own),
                    all: weight(share.all, 0..all),
                })
            })
        };
        self.pieces.get(&value)?.iter().find_map(|piece| {
            let mut terms = guide.terms().iter().filter(|term| term.1 == piece.formula);
            terms
                .find_map(|&(x, _, term)| Some((term, Some(share(piece, &guide.tables[x].shape)?))))
        })
    }

    /// Sets the form and the pieces of an instruction's result. `made` is its form by the other rules.
    pub(super) fn set_guided(&mut self, inst: &Inst, made: Option<Form>, guide: &Guide) {
        let out = inst.outs[0];
        // The line at which a formula first differs from all of one rank's is the one to blame.
        let mut form = made.filter(|form| guide.has(form.formula));
        let may_cut = !form.is_some_and(|form| matches!(form.layout, Field { .. }))
            && matches!(inst.op, Op::Slice(_) | Op::Window { .. } | Op::Read { .. } | Op::Const(_));
        let is_plain = !may_cut && !inst.args.iter().any(|arg| self.pieces.contains_key(arg));
        if form.is_some() && is_plain || self.tables[out].elements() == 0 {
            return self.set(out, form);
        }
        let mut found = self.matches(inst, guide);
        if let Op::Const(_) = inst.op {
            // A small tile of a mask may equal those of others, so they are taken in their order.
            let is_free = |(step, _): &(&Step, _)| {
                *self.constants.entry(step.inst.outs[0]).or_insert(out) == out
            };
            if let Some(chosen) = found.iter().position(is_free).or(found.first().map(|_| 0)) {
                found[..=chosen].rotate_right(1);
                form = form.filter(|form| form.formula == found[0].1.formula);
            }
        } else {
            let line = &self.tables.sites[inst.site.line as usize];
            found
                .sort_by_key(|(step, _)| guide.tables.sites[step.inst.site.line as usize] != *line);
            let formed = |(step, piece): &(&Step, Piece)| self.formed(piece, out, step, guide);
            form = form.or_else(|| found.iter().find_map(formed));
        }
        let mut pieces = Vec::new();
        for piece in found.into_iter().map(|(_, piece)| piece).chain(self.narrowed(inst)) {
            if form.is_none_or(|form| form.formula != piece.formula) && !pieces.contains(&piece) {
                pieces.push(piece);
            }
        }
        self.set(out, form);
        self.pieces.extend((!pieces.is_empty()).then_some((out, pieces)));
    }

    /// Along y and x: the tile's extent, that of one rank's, and where it begins in that.
    fn sides(&self) -> Option<[(usize, usize, usize); 2]> {
        let (Tile { y, x }, all) = (self.grid?.tile(), self.guide?.tile.as_ref()?);
        let [y, x] = [(y, &all.y), (x, &all.x)].map(|(own, all)| {
            let start = own.start.checked_sub(all.start).filter(|_| own.end <= all.end)?;
            Some((own.len(), all.len(), start))
        });
        Some([y?, x?])
    }

    /// The tile along the last two axes of a field.
    fn tile(&self, pad: usize) -> Option<[Stretch; 2]> {
        Some(self.sides()?.map(|(len, _, start)| Stretch::of(start, len + 2 * pad)))
    }

    /// Where the tile would begin along an axis, which has so many `after` it.
    fn starts(&self, own: usize, all: usize, after: usize) -> Vec<usize> {
        if own == all {
            return vec![0];
        }
        let sides = self.sides().map(|[y, x]| if after == 0 { [x, y] } else { [y, x] });
        let fits = sides.into_iter().flatten().filter(|(tile, whole, _)| own + whole == all + tile);
        fits.map(|(.., start)| start).collect()
    }

    /// All that a value is known to be a piece of, its own form first.
    fn pieces_of(&self, value: Value) -> impl Iterator<Item = Piece> {
        let own = self.of(value).and_then(|Form { formula, layout }| {
            let shape = self.shape(value);
            let mut axes = Vec::from_iter(shape.iter().map(|&len| Some(Stretch::of(0, len))));
            match layout {
                Whole { flat } => axes.iter_mut().rev().take(flat).for_each(|axis| *axis = None),
                Field { pad, fresh, .. } => {
                    let last = axes.last_chunk_mut::<2>()?;
                    for ((axis, mut tile), fresh) in last.iter_mut().zip(self.tile(pad)?).zip(fresh)
                    {
                        tile.valid.start += (pad - fresh[0]) as isize;
                        tile.valid.end -= (pad - fresh[1]) as isize;
                        *axis = Some(tile);
                    }
                }
                _ => return None,
            }
            Some(Piece { formula, axes })
        });
        own.into_iter().chain(self.pieces.get(&value).into_iter().flatten().cloned())
    }

    /// A slice is also a smaller piece of whatever its argument is a piece of.
    fn narrowed(&self, inst: &Inst) -> Vec<Piece> {
        let Some(takes) = takes(inst, self.tables) else { return Vec::new() };
        let narrow = |Piece { formula, axes }| {
            let each = axes.iter().zip(self.shape(inst.args[0])).zip(&takes);
            let axes = each.map(|((held, &extent), &take)| stretches::narrowed(held, extent, take));
            Some(Piece { formula, axes: axes.collect::<Option<_>>()? })
        };
        self.pieces_of(inst.args[0]).filter_map(narrow).collect()
    }

    /// Each of one rank's steps of whose result an instruction makes a piece.
    fn matches<'g>(&self, inst: &Inst, guide: &'g Guide) -> Vec<(&'g Step<'g>, Piece)> {
        let firsts = match inst.op {
            Op::Const(_) | Op::Read { .. } => vec![0],
            _ if inst.args.is_empty() => Vec::new(),
            _ => self.pieces_of(inst.args[0]).map(|piece| piece.formula).collect(),
        };
        let steps = firsts.into_iter().flat_map(|first| guide.steps(key(inst, self.tables, first)));
        let mut found = Vec::new();
        for step in steps {
            let [own, all] = [(inst, self.tables), (step.inst, guide.tables)];
            if inst.args.len() != step.args.len() {
                continue;
            }
            let args = inst.args.iter().zip(&step.inst.args).zip(&step.args);
            let args = args.map(|((&x, &wanted), &form)| self.operands(x, wanted, form, guide));
            let made = match inst.op {
                Op::Const(_) => self.equal_cuts(inst, all),
                _ => Vec::from_iter(choices(args).iter().filter_map(|x| self.axes(own, all, x))),
            };
            found.extend(
                made.into_iter().map(|axes| (step, Piece { formula: step.out.formula, axes })),
            );
        }
        found
    }

    /// The ways in which a value is a piece of one rank's `wanted`, which has this form.
    fn operands(&self, value: Value, wanted: Value, form: Form, guide: &Guide) -> Vec<Vec<Along>> {
        let (own, all) = (self.shape(value), &*guide.tables[wanted].shape);
        let same = self.pieces_of(value).filter(|piece| piece.formula == form.formula);
        let mut ways = Vec::from_iter(same.map(|piece| piece.axes));
        // On a thin tile, a slice or a new shape may change nothing, and is then not traced.
        if let Some(view) = guide.view(wanted, form).filter(|_| ways.is_empty()) {
            let from = self.operands(value, view.inst.args[0], view.args[0], guide);
            let takes = takes(view.inst, guide.tables);
            ways.extend(from.iter().filter_map(|from| {
                match (&view.inst.op, &takes) {
                    (_, Some(takes)) => (from.iter().zip(takes))
                        .map(|(along, &all)| stretches::taken(along, Take::all(along.own), all))
                        .collect(),
                    (Op::Reshape, _) => stretches::reshaped(from, own, all),
                    _ => pointwise(std::slice::from_ref(from), own, all, None),
                }
            }));
        }
        let along = |mut axes: Vec<Axis>| {
            (own.len() == all.len() && !own.contains(&0) && !all.contains(&0)).then_some(())?;
            // A field's formula may leave out what is written beyond the tile.
            if let Field { pad, .. } = form.layout {
                let last = axes.last_chunk_mut::<2>()?.iter_mut().zip(own.last_chunk::<2>()?);
                for ((axis, &len), tile) in last.zip(self.tile(pad)?) {
                    *axis = Some(match axis.take() {
                        Some(held) => held.within(tile.valid)?,
                        None => (tile.valid.len() == len).then_some(tile)?,
                    });
                }
            }
            (axes.into_iter().zip(own).zip(all))
                .map(|((x, &own), &all)| Along::new(x, own, all))
                .collect()
        };
        ways.into_iter().filter_map(along).collect()
    }

    /// Where the rank's result lies in that of one rank.
    fn axes(
        &self,
        (inst, tables): (&Inst, &Tables),
        (theirs, their_tables): (&Inst, &Tables),
        args: &[Vec<Along>],
    ) -> Option<Vec<Axis>> {
        let (own, all) = (&*tables[inst.outs[0]].shape, &*their_tables[theirs.outs[0]].shape);
        (own.len() == all.len() && !all.contains(&0)).then_some(())?;
        if let Some((own, all)) = takes(inst, tables).zip(takes(theirs, their_tables)) {
            let each = args[0].iter().zip(own).zip(all);
            return each.map(|((from, own), all)| stretches::taken(from, own, all)).collect();
        }
        let held = |args: &[Along]| Vec::from_iter(args.iter().map(|along| along.held.clone()));
        match (&inst.op, &theirs.op) {
            (Op::Read { input, selection }, Op::Read { input: other, selection: all }) => {
                let each =
                    selection.iter().zip(&**all).map(|(own, all)| stretches::picked(own, all));
                each.collect::<Option<_>>().filter(|_| input == other)
            }
            (Op::Update { region, add }, Op::Update { region: all, add: adds }) if add == adds => {
                let number = Along { held: None, own: 1, all: 1 };
                let axis = |(axis, base): (usize, &Along)| {
                    let starts = self.starts(base.own, base.all, own.len() - 1 - axis);
                    let spans = [&region[axis], &all[axis]].map(Take::from);
                    stretches::updated([base, args[1].get(axis).unwrap_or(&number)], spans, &starts)
                };
                args[0].iter().enumerate().map(axis).collect()
            }
            (op, other) if op != other => None,
            (Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient, _) => {
                pointwise(args, own, all, None)
            }
            (
                &(Op::Reduce { axis, .. } | Op::Cumsum { axis, .. } | Op::Tridiagonal { axis, .. }),
                _,
            ) => pointwise(args, own, all, Some(axis)),
            (Op::Reshape, _) => stretches::reshaped(&args[0], own, all),
            (Op::Transpose { order }, _) => {
                Some(order.iter().map(|&axis| args[0][axis].held.clone()).collect())
            }
            (&Op::Gather { axis }, _) if args[0][axis].is_whole() => {
                Some([&args[0][..axis], &args[1], &args[0][axis + 1..]].map(held).concat())
            }
            _ => None,
        }
    }

    /// The places at which a constant equals one rank's, of those where the tile may lie.
    fn equal_cuts(&self, inst: &Inst, (theirs, tables): (&Inst, &Tables)) -> Vec<Vec<Axis>> {
        let (own, all) = (self.shape(inst.outs[0]), &*tables[theirs.outs[0]].shape);
        let (Op::Const(numbers), Op::Const(whole), true) =
            (&inst.op, &theirs.op, own.len() == all.len())
        else {
            return Vec::new();
        };
        let bits = |numbers: &[f64], at: usize| numbers[at.min(numbers.len() - 1)].to_bits();
        let is_equal = |starts: &Vec<usize>| {
            let cut = starts.iter().zip(own).map(|(&start, len)| Pick::from(start..start + len));
            let mut is_equal = true;
            selection_runs(all, &Vec::from_iter(cut), |far, near, len| {
                is_equal =
                    is_equal && (0..len).all(|i| bits(whole, far + i) == bits(numbers, near + i));
            });
            is_equal
        };
        let starts = (0..own.len()).map(|i| self.starts(own[i], all[i], own.len() - 1 - i));
        let axis = |(start, &len)| Some(Stretch::of(start, len)).filter(|_| whole.len() > 1);
        let cuts = choices(starts).into_iter().filter(is_equal);
        cuts.map(|starts| starts.into_iter().zip(own).map(axis).collect()).collect()
    }

    /// How much of the halo a piece has right, if it has all the layers of the tile.
    fn fresh(&self, piece: &Piece, value: Value, pad: usize) -> Option<[[usize; 2]; 2]> {
        let (layers, plane) = piece.axes.split_last_chunk::<2>()?;
        (self.pad_of(value) == Some(pad) && are_whole(layers, self.shape(value))).then_some(())?;
        let tile = self.tile(pad)?;
        let [y, x] = [0, 1].map(|axis| {
            let (tile, held) = (&tile[axis], plane[axis].as_ref().unwrap_or(&tile[axis]));
            let lacked = [held.valid.start - tile.valid.start, tile.valid.end - held.valid.end];
            let [before, after] = lacked.map(|cells| pad.checked_sub(cells.max(0) as usize));
            (held.start == tile.start).then_some([before?, after?])
        });
        Some([y?, x?])
    }

    /// The form of one rank's result, if a piece of that is enough to have it.
    fn formed(&self, piece: &Piece, value: Value, step: &Step, guide: &Guide) -> Option<Form> {
        let (own, all) = (self.shape(value), &*guide.tables[step.inst.outs[0]].shape);
        let layout = match step.out.layout {
            Field { pad, is_zero_on_land, .. } if own[..own.len() - 2] == all[..all.len() - 2] => {
                Field { pad, fresh: self.fresh(piece, value, pad)?, is_zero_on_land }
            }
            layout @ Whole { .. } if own == all && are_whole(&piece.axes, all) => layout,
            _ => return None,
        };
        Some(Form { formula: piece.formula, layout })
    }
}

fn are_whole(axes: &[Axis], shape: &[usize]) -> bool {
    axes.iter().zip(shape).all(|(held, &len)| held.iter().all(|it| *it == Stretch::of(0, len)))
}

/// Of an operation that broadcasts its arguments, and may work `along` an axis that they have whole.
fn pointwise(
    args: &[Vec<Along>],
    own: &[usize],
    all: &[usize],
    along: Option<usize>,
) -> Option<Vec<Axis>> {
    (own.len() == all.len()).then_some(())?;
    let axis = |axis: usize| {
        let mut args = args.iter().filter_map(|arg| arg.iter().rev().nth(all.len() - 1 - axis));
        match along == Some(axis) {
            true => args.all(Along::is_whole).then(|| Some(Stretch::of(0, all[axis]))),
            false => stretches::shared(args, [own[axis], all[axis]]),
        }
    };
    (0..all.len()).map(axis).collect()
}
