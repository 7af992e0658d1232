//! Writes one rank's instructions again: its loops, its branches, and all that has no field.

use super::boxes::Place;
use super::frame::{Cells, Framing};
use super::needs::Needs;
use crate::Grid;
use crate::trace::proof::{Forms, Layout};
use crate::trace::{Source, Sources, Trace};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// How a value of the trace is held in the whole-grid program.
#[derive(Clone, Copy, PartialEq)]
pub enum Held {
    AsWritten,
    /// With one element along its last two axes, along which it does not vary. It may then meet
    /// a field, or be widened to whichever shape.
    Flat,
    /// On the frame, whether it was a tile or was padded.
    Field,
    /// As the sum of its elements, which is all that is known of a subtotal.
    Sum,
    /// As a field, of whose near cells it is the least or the greatest.
    Extreme(Reduction),
    /// Not at all, as yet. It comes from a box of a field, and is written once it is known where it goes.
    Later,
}

pub struct Writer<'a> {
    pub b: Builder,
    pub forms: &'a Forms<'a>,
    pub needs: &'a Needs<'a>,
    pub sources: Sources<'a>,
    pub framing: &'a Framing<'a>,
    serial: &'a Trace,
    /// One for each kind of [`Cells`].
    masks: Vec<Value>,
    values: FxHashMap<Value, (Held, Value)>,
    /// Those for [`Held::Later`] that have been wanted as they are.
    written: FxHashMap<Value, (Held, Value)>,
    pub framed: FxHashMap<(Value, Place), Value>,
}

/// The error names the line that it cannot write.
pub fn write(serial: &Trace, grid: &Grid) -> Result<WholeGrid, String> {
    let main = &serial.program.ranks[0].main;
    let forms = &Forms::new(serial);
    let needs = &Needs::of(serial, forms);
    let framing = &Framing::new(grid);
    let (b, masks, values, written, framed) = Default::default();
    let mut writer = Writer {
        b,
        forms,
        needs,
        sources: Sources::new(&serial.program.ranks[0]),
        framing,
        serial,
        masks,
        values,
        written,
        framed,
    };
    let mut written = || {
        for cells in Cells::ALL {
            if cells == Cells::Counted && !framing.has_laps() {
                writer.masks.push(writer.mask(Cells::Near));
                continue;
            }
            let marks = Vec::from_iter(framing.marks(cells).into_iter().map(f64::from));
            writer
                .masks
                .push(writer.b.constant(&Type::field(DType::Bool, &framing.shape), &marks)?);
        }
        writer.insts(main)?;
        std::mem::take(&mut writer.b).finish()
    };
    let mut program = written().map_err(|error| error.to_string())?;
    if framing.has_laps() {
        super::seams::join(&mut program, framing);
    }
    let mut used = FxHashSet::<Value>::default();
    program.main.visit(&mut |inst| used.extend(&inst.args));
    let is_idle = |x: &Value| writer.masks.contains(x) && !used.contains(x);
    program.main.insts.retain(|inst| !inst.outs.iter().any(is_idle));
    Ok(WholeGrid { frame: framing.frame(), program, laps: framing.laps })
}

impl Writer<'_> {
    pub fn refuse<T>(&self, what: &str) -> Built<T> {
        Err(self.b.error(Problem::Malformed(format!("blocks cannot run {what}"))))
    }

    /// The values of an input that every job of this program must give unchanged.
    pub fn shaping(&self, input: &str) -> Option<Arc<[f64]>> {
        self.serial.recorders[0].job.usage().shaping.get(input).cloned()
    }

    pub fn mask(&self, cells: Cells) -> Value {
        self.masks[cells as usize]
    }

    pub fn held(&self, value: Value) -> (Held, Value) {
        self.values[&value]
    }

    pub fn holding(&self, value: Value) -> Held {
        match self.forms.of(value).map(|form| form.layout) {
            Some(Layout::Field { .. }) => Held::Field,
            Some(Layout::Whole { flat: 2 }) => Held::Flat,
            _ => Held::AsWritten,
        }
    }

    /// The type of one of the trace's values, if it is held so.
    pub fn ty(&self, value: Value, held: Held) -> Type {
        let Type { dtype, shape, .. } = &self.forms.tables[value];
        let (layers, cells) = shape.split_at(shape.len().saturating_sub(2));
        let cells = match held {
            Held::AsWritten | Held::Later => cells.to_vec(),
            Held::Flat => cells.iter().map(|&extent| extent.min(1)).collect(),
            Held::Field => self.framing.shape.to_vec(),
            Held::Sum | Held::Extreme(_) => return Type::scalar(DType::Float),
        };
        Type { is_field: held == Held::Field, ..Type::new(*dtype, &[layers, &cells].concat()) }
    }

    /// One of the trace's values, held as it is wanted.
    pub fn get(&mut self, value: Value, wanted: Held) -> Built<Value> {
        if wanted == Held::Field && matches!(self.held(value).0, Held::AsWritten | Held::Later) {
            return self.on_frame(value).and_then(|x| self.widened(x));
        }
        let ((held, x), ty) = (self.written(value)?, self.ty(value, wanted));
        match held {
            _ if *self.b.type_of(x) == ty && (held == wanted || held == Held::Flat) => Ok(x),
            Held::Flat if let Some(number) = self.b.known_number(x) => {
                self.b.constant(&ty, &[number])
            }
            Held::Flat => self.emit(Op::Broadcast, &[x], &ty),
            Held::Extreme(kind) => {
                let x = self.extreme(kind, x)?;
                if ty.shape.is_empty() { Ok(x) } else { self.emit(Op::Broadcast, &[x], &ty) }
            }
            _ => self.refuse("work on a field that is not the same in every cell"),
        }
    }

    fn written(&mut self, value: Value) -> Built<(Held, Value)> {
        let (Held::Later, Source::Inst(inst)) = (self.held(value).0, &self.sources[value]) else {
            return Ok(self.held(value));
        };
        let inst = *inst;
        if !self.written.get(&value).is_some_and(|&(_, x)| self.b.in_scope(x)) {
            let made = self.at_line_of(inst, |this| this.made(inst))?;
            self.written.insert(value, made);
        }
        Ok(self.written[&value])
    }

    pub fn at_line_of<T>(
        &mut self,
        inst: &Inst,
        write: impl FnOnce(&mut Self) -> Built<T>,
    ) -> Built<T> {
        let site = self.b.site();
        self.at(inst);
        write(self).inspect(|_| self.b.use_site(site))
    }

    fn is_for_later(&self, inst: &Inst) -> bool {
        let is_whole = matches!(self.layout(inst.outs[0]), Some(Layout::Whole { .. }));
        let has_box = |&x: &Value| matches!(self.held(x).0, Held::Field | Held::Later);
        is_whole
            && inst.op.is_pure()
            && self.needs.call(inst).is_none()
            && inst.args.iter().any(has_box)
    }

    pub fn all(&mut self, values: &[Value], wanted: &[Held]) -> Built<Vec<Value>> {
        values.iter().zip(wanted).map(|(&value, &held)| self.get(value, held)).collect()
    }

    pub fn emit(&mut self, op: Op, args: &[Value], ty: &Type) -> Built<Value> {
        Ok(self.b.infer(op, args, Some(ty))?[0])
    }

    pub fn set(&mut self, values: &[Value], held: &[Held], to: &[Value]) {
        self.values
            .extend(values.iter().copied().zip(held.iter().copied().zip(to.iter().copied())));
    }

    pub fn at(&mut self, inst: &Inst) {
        self.b.set_site(&self.forms.tables.sites[inst.site.line as usize]);
    }

    pub fn insts(&mut self, block: &Block) -> Built<()> {
        block.insts.iter().filter(|inst| self.needs.keeps(inst)).try_for_each(|inst| {
            self.at(inst);
            match &inst.op {
                Op::When { then, otherwise } => self.when(inst, [then, otherwise]),
                Op::TimeLoop { body, .. } | Op::Repeat { body, .. } => self.looped(inst, body),
                Op::Custom { forward, reverse, role } => {
                    self.solver(inst, [forward, reverse], *role)
                }
                result_ops!() => self.effect(inst),
                _ if self.is_for_later(inst) => {
                    self.values.insert(inst.outs[0], (Held::Later, inst.outs[0]));
                    Ok(())
                }
                _ => {
                    let (out, (held, made)) = (inst.outs[0], self.made(inst)?);
                    if *self.b.type_of(made) != self.ty(out, held)
                        && !matches!(held, Held::Extreme(_))
                    {
                        return self.refuse("this operation, which changes a field's type");
                    }
                    self.values.insert(out, (held, made));
                    Ok(())
                }
            }
        })
    }

    fn made(&mut self, inst: &Inst) -> Built<(Held, Value)> {
        let (out, held) = (inst.outs[0], self.holding(inst.outs[0]));
        let ty = self.ty(out, held);
        if let Some(call) = self.needs.call(inst) {
            return self.called(call, out);
        } else if let Some(made) = self.on_extreme(inst)? {
            return Ok(made);
        } else if held == Held::Field {
            return Ok((held, self.on_field(inst, &ty)?));
        } else if let Some(sum) = self.subtotal(inst)? {
            return Ok((Held::Sum, sum));
        } else if let Some(cut) = self.out_of_field(inst)? {
            return Ok((held, cut));
        }
        let made = match &inst.op {
            op if op.communicates() => return self.refuse("a request that is carried"),
            Op::Const(numbers) if held == Held::Flat && !numbers.is_empty() => {
                let layers = numbers.iter().step_by((numbers.len() / ty.elements().max(1)).max(1));
                self.b.constant(&ty, &Vec::from_iter(layers.copied()))?
            }
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient
                if held == Held::Flat =>
            {
                let args = self.all(&inst.args, &[Held::Flat; 3])?;
                self.emit(inst.op.clone(), &args, &ty)?
            }
            op => {
                let args = self.all(&inst.args, &[Held::AsWritten; 4])?;
                self.emit(op.clone(), &args, &ty)?
            }
        };
        Ok((held, made))
    }

    pub fn effect_as_written(&mut self, inst: &Inst) -> Built<()> {
        let x = self.get(inst.args[0], Held::AsWritten)?;
        self.b.infer(inst.op.clone(), &[x], None).map(drop)
    }

    /// Opens a nested block, whose parameters stand for these of the trace.
    pub fn open(&mut self, params: &[Value], held: &[Held]) {
        let types = Vec::from_iter(params.iter().zip(held).map(|(&x, &held)| self.ty(x, held)));
        let given = self.b.open(&types);
        self.set(params, held, &given);
    }

    /// Writes the rest of a nested block that has been opened, and closes it.
    pub fn finish(
        &mut self,
        of: &Inst,
        block: &Block,
        results: &[Value],
        held: &[Held],
    ) -> Built<Block> {
        self.insts(block)?;
        self.at(of);
        let results = self.all(results, held)?;
        self.b.close(&results)
    }

    fn when(&mut self, inst: &Inst, ways: [&Block; 2]) -> Built<()> {
        let outs = self.needs.carried(inst, &inst.outs);
        let held = Vec::from_iter(outs.iter().map(|&out| self.holding(out)));
        let test = self.get(inst.args[0], Held::AsWritten)?;
        let mut write = |way: &Block| {
            self.b.open(&[]);
            self.finish(inst, way, &self.needs.carried(inst, &way.results), &held)
        };
        let (then, otherwise) = (write(ways[0])?, write(ways[1])?);
        let made = self.b.when(test, then, otherwise)?;
        self.set(&outs, &held, &made);
        Ok(())
    }

    fn looped(&mut self, inst: &Inst, body: &Block) -> Built<()> {
        // An inner loop has a test before its first state, and a turn before each.
        let (needs, turns) = (self.needs, body.params.len() - inst.outs.len());
        let kept =
            |values: &[Value], before| [&values[..before], &needs.carried(inst, values)].concat();
        let params = kept(&body.params, turns);
        let held = Vec::from_iter(params.iter().map(|&param| self.holding(param)));
        let args = self.all(
            &kept(&inst.args, turns),
            &[&[Held::AsWritten][..turns], &held[turns..]].concat(),
        )?;
        self.open(&params, &held);
        let results = [&[Held::AsWritten], &held[turns..]].concat();
        let body = self.finish(inst, body, &kept(&body.results, 1), &results)?.into();
        let op = match inst.op {
            Op::TimeLoop { steps, stride, .. } => Op::TimeLoop { steps, stride, body },
            Op::Repeat { most, slopes, .. } => Op::Repeat { most, body, slopes },
            _ => unreachable!("it is a loop"),
        };
        let made = self.b.infer(op, &args, None)?.to_vec();
        self.set(&kept(&inst.outs, 0), &held[turns..], &made);
        Ok(())
    }
}
