//! Turns a pass's steps, in given layers, into a [`Run`]. Each has the bits of its function in
//! `target/avx2.rs`.

use super::Assembler;
use super::run::{Address, Kind, Run, Value};
use crate::graph::Pointwise;
use crate::schedule::column::{Action, Layer, Step};
use ebbtide_ir::{Binary, Unary};
use rustc_hash::FxHashMap;

const fn either_way(name: &'static str) -> Kind {
    Kind::Two(name, None, Some(None))
}

const fn test(predicate: u8, turned: u8) -> Kind {
    Kind::Two("vcmppd", Some(predicate), Some(Some(turned)))
}

const ADD: Kind = either_way("vaddpd");
const MULTIPLY: Kind = either_way("vmulpd");
const DIVIDE: Kind = Kind::Two("vdivpd", None, None);
const AND: Kind = either_way("vandpd");
const XOR: Kind = either_way("vxorpd");
const NOT_EQUAL: Kind = test(4, 4);
const MINUS_PRODUCT: Kind = Kind::MultiplyAdd("vfnmadd");
/// These give their second operand unless the first is strictly beyond it.
const LEAST: Kind = Kind::Two("vminpd", None, None);
const GREATEST: Kind = Kind::Two("vmaxpd", None, None);

/// The one instruction that performs it on its operands as they are.
fn instruction(op: Pointwise) -> Option<Kind> {
    let rounding = |mode: u8| Kind::One("vroundpd", Some(8 | mode));
    Some(match op {
        Pointwise::Binary(Binary::Add) => ADD,
        Pointwise::Binary(Binary::Sub) => Kind::Two("vsubpd", None, None),
        Pointwise::Binary(Binary::Mul | Binary::Scale) => MULTIPLY,
        Pointwise::Binary(Binary::Div) => DIVIDE,
        Pointwise::Binary(Binary::Less) => test(0x11, 0x1e),
        Pointwise::Binary(Binary::LessEqual) => test(0x12, 0x1d),
        Pointwise::Binary(Binary::Equal) => test(0, 0),
        Pointwise::Binary(Binary::NotEqual) => NOT_EQUAL,
        Pointwise::Unary(Unary::Sqrt) => Kind::One("vsqrtpd", None),
        Pointwise::Unary(Unary::Round) => rounding(0),
        Pointwise::Unary(Unary::Floor) => rounding(1),
        Pointwise::Unary(Unary::Ceil) => rounding(2),
        Pointwise::Unary(Unary::Trunc) => rounding(3),
        Pointwise::MulAdd { negates_product, negates_addend, .. } => {
            let names = [["vfmadd", "vfmsub"], ["vfnmadd", "vfnmsub"]];
            Kind::MultiplyAdd(names[usize::from(negates_product)][usize::from(negates_addend)])
        }
        _ => return None,
    })
}

/// Elementary functions are left to the Rust compiler.
pub fn can_lower(step: &Step) -> bool {
    match step.action {
        Action::Pointwise(
            Pointwise::Select
            | Pointwise::Unary(Unary::Neg | Unary::Abs | Unary::Not)
            | Pointwise::Binary(Binary::Min | Binary::Max | Binary::And | Binary::Or),
        ) => true,
        Action::Pointwise(op) => instruction(op).is_some(),
        _ => true,
    }
}

pub struct Lowering<'a, 'b> {
    assembler: &'a mut Assembler<'b>,
    pass: usize,
    run: Run,
    /// In a loop, the work that is the same in all its layers, which comes before it.
    hoisted: Option<&'a mut Run>,
    /// The vector and the layer in hand, the step, and which copy of it this is.
    vector: usize,
    layer: i32,
    origin: [usize; 2],
    /// By step, its value, or its mask if it is a test.
    made: Vec<Option<usize>>,
    /// By step, its place among the run's carries.
    carries: FxHashMap<usize, usize>,
}

impl<'a, 'b> Lowering<'a, 'b> {
    pub fn run(
        assembler: &'a mut Assembler<'b>,
        pass: usize,
        vectors: std::ops::Range<usize>,
        layers: &[i32],
        hoisted: Option<&'a mut Run>,
    ) -> Run {
        let (own, carrying) = (Vec::from_iter(assembler.steps(pass)), assembler.carries(pass));
        let (run, made, carries) = Default::default();
        let mut this = Self {
            assembler,
            pass,
            run,
            hoisted,
            vector: 0,
            layer: 0,
            origin: [0; 2],
            made,
            carries,
        };
        let count = carrying.len();
        this.run.carried =
            (0..count * vectors.len()).map(|nth| this.push(Value::Carry(nth))).collect();
        for &layer in layers {
            for (nth, vector) in vectors.clone().enumerate() {
                (this.vector, this.layer) = (vector, layer);
                this.made = vec![None; this.assembler.stage.column.steps.len()];
                this.carries = carrying.iter().copied().zip(nth * count..).collect();
                own.iter().for_each(|&id| this.effects(id));
                this.origin[1] += 1;
            }
        }
        this.run
    }

    fn step(&self, id: usize) -> Step {
        self.assembler.stage.column.steps[id]
    }

    fn push(&mut self, value: Value) -> usize {
        self.run.push(value, self.origin)
    }

    fn make(&mut self, kind: Kind, args: &[usize]) -> usize {
        let made = Value::Made(kind, args.into());
        let fixed: Option<Vec<_>> = args.iter().map(|&arg| self.run.fixed(arg)).collect();
        let (Some(fixed), Some(hoisted)) = (fixed, &mut self.hoisted) else {
            return self.push(made);
        };
        let args = fixed.into_iter().map(|at| hoisted.push(Value::Memory(at), [0; 2])).collect();
        let value = hoisted.push(Value::Made(kind, args), [0; 2]);
        let known = hoisted.values.iter().find_map(|known| match known {
            Value::Made(Kind::Store(home), args) if args[0] == value => Some(*home),
            _ => None,
        });
        let home = known.unwrap_or_else(|| self.assembler.spare());
        hoisted.push(Value::Made(Kind::Store(home), [value][..].into()), [0; 2]);
        self.push(Value::Memory(home))
    }

    fn constant(&mut self, x: f64) -> usize {
        let address = self.assembler.constant(x);
        self.push(Value::Memory(address))
    }

    fn store(&mut self, to: Address, value: usize) {
        self.push(Value::Made(Kind::Store(to), [value][..].into()));
    }

    /// What a step leaves for later. The rest is made only if this needs it.
    fn effects(&mut self, id: usize) {
        let step = self.step(id);
        self.origin[0] = id;
        match step.action {
            Action::Store(buffer) => {
                let to = self.assembler.written(buffer, self.vector, self.layer);
                let value = self.value(step.arg(0));
                self.store(to, value);
            }
            Action::Pick(at) if at as i32 == self.layer => {
                let (to, value) = (self.assembler.result(id, self.vector), self.value(step.arg(0)));
                self.store(to, value);
            }
            Action::Sum => _ = self.scan(id),
            _ if self.carries.contains_key(&id) => _ = self.made(id),
            _ => {}
        }
        if let Some(slot) = self.assembler.slot(id, self.vector, self.layer) {
            let value = self.value(id);
            self.store(slot, value);
        }
    }

    fn is_here(&self, id: usize) -> bool {
        let stage = self.assembler.stage;
        stage.column.height(id) > 1 && stage.passes.place[id].is_none_or(|pass| pass == self.pass)
    }

    fn is_mask(&self, id: usize) -> bool {
        self.is_here(id) && matches!(self.step(id).action, Action::Pointwise(op) if op.is_test())
    }

    fn value(&mut self, id: usize) -> usize {
        let made = self.made(id);
        if !self.is_mask(id) {
            return made;
        }
        let one = self.constant(1.0);
        self.make(AND, &[made, one])
    }

    fn mask(&mut self, id: usize) -> usize {
        let made = self.made(id);
        if self.is_mask(id) {
            return made;
        }
        let zero = self.constant(0.0);
        self.make(NOT_EQUAL, &[made, zero])
    }

    fn made(&mut self, id: usize) -> usize {
        if let Some(made) = self.made[id] {
            return made;
        }
        let user = std::mem::replace(&mut self.origin[0], id);
        let made = if self.is_here(id) {
            self.compute(id)
        } else {
            let slot = self.assembler.slot(id, self.vector, self.layer);
            let address = slot.unwrap_or_else(|| self.assembler.flat(id, self.vector));
            self.push(Value::Memory(address))
        };
        (self.made[id], self.origin[0]) = (Some(made), user);
        made
    }

    fn compute(&mut self, id: usize) -> usize {
        let step = self.step(id);
        match step.action {
            Action::Load { buffer, offset: [down, across], layer: Layer::Down(deeper) } => {
                let layer = self.layer + deeper;
                let Some(at) = self.assembler.read(buffer, down, self.vector, layer) else {
                    return self.constant(0.0);
                };
                match self.assembler.layers_of(buffer) {
                    None => self.push(Value::Broadcast(at)),
                    Some(layers) => self.shifted(at, layers, across as isize),
                }
            }
            Action::InLayers { from, to } => {
                self.value(step.arg(usize::from(!(from..to).contains(&self.layer))))
            }
            Action::Recall(Layer::Down(deeper)) if !self.carries.contains_key(&id) => {
                let (layer, layers) = (self.layer + deeper, self.step(step.arg(0)).layers as i32);
                match self.assembler.slot(step.arg(0), self.vector, layer) {
                    Some(slot) if (0..layers).contains(&layer) => self.push(Value::Memory(slot)),
                    _ => self.constant(0.0),
                }
            }
            Action::Pointwise(op) => self.pointwise(op, step),
            _ => self.scan(id),
        }
    }

    /// The vector that begins so many columns on.
    fn shifted(&mut self, at: Address, layers: usize, by: isize) -> usize {
        let mut vector = |nth: isize| {
            let bytes = at.bytes + (by.div_euclid(4) + nth) * layers as isize * at.stride;
            self.run.push(Value::Memory(Address { bytes, ..at }), self.origin)
        };
        if by % 4 == 0 {
            return vector(0);
        }
        let [low, high] = [0, 1].map(vector);
        let middle = self.make(Kind::Two("vperm2f128", Some(0x21), Some(Some(0x03))), &[low, high]);
        let odd_then_even = Kind::Two("vshufpd", Some(0b0101), None);
        match by.rem_euclid(4) {
            1 => self.make(odd_then_even, &[low, middle]),
            2 => middle,
            _ => self.make(odd_then_even, &[middle, high]),
        }
    }

    /// A step that takes something from the layer before.
    fn scan(&mut self, id: usize) -> usize {
        let (step, nth) = (self.step(id), self.carries[&id]);
        let (args, carry) =
            (Vec::from_iter(step.args().map(|arg| self.value(arg))), self.run.carried[nth]);
        let (value, next) = match (step.action, &args[..]) {
            (Action::Recall(_), &[x]) => (Some(carry), x),
            (Action::Sum | Action::Cumsum { .. }, &[x]) => (None, self.make(ADD, &[carry, x])),
            (Action::Cumsum { .. }, &[a, b]) => {
                (None, self.make(Kind::MultiplyAdd("vfmadd"), &[a, b, carry]))
            }
            (Action::Pivot, &[lower, diagonal, upper]) => {
                let (one, divisor) =
                    (self.constant(1.0), self.make(MINUS_PRODUCT, &[lower, carry, diagonal]));
                let pivot = self.make(DIVIDE, &[one, divisor]);
                (Some(pivot), self.make(MULTIPLY, &[upper, pivot]))
            }
            (Action::Eliminate { .. }, &[lower, pivot, rhs]) => {
                let difference = self.make(MINUS_PRODUCT, &[lower, carry, rhs]);
                (None, self.make(MULTIPLY, &[difference, pivot]))
            }
            (Action::Substitute { .. }, &[c, d]) => {
                (None, self.make(MINUS_PRODUCT, &[c, carry, d]))
            }
            (other, _) => unreachable!("{other:?} is in no row's pass"),
        };
        self.run.carried[nth] = next;
        value.unwrap_or(next)
    }

    fn pointwise(&mut self, op: Pointwise, step: Step) -> usize {
        let (kind, args) = match op {
            Pointwise::Select => return self.select(step),
            Pointwise::Binary(Binary::And) => {
                (AND, step.args().map(|arg| self.mask(arg)).collect())
            }
            Pointwise::Binary(Binary::Or) => {
                (either_way("vorpd"), step.args().map(|arg| self.mask(arg)).collect())
            }
            Pointwise::Unary(Unary::Not) => {
                (XOR, vec![self.mask(step.arg(0)), self.constant(f64::from_bits(!0))])
            }
            Pointwise::Unary(Unary::Neg) => {
                (XOR, vec![self.value(step.arg(0)), self.constant(-0.0)])
            }
            Pointwise::Unary(Unary::Abs) => {
                (AND, vec![self.value(step.arg(0)), self.constant(f64::from_bits(!0 >> 1))])
            }
            Pointwise::Binary(f @ (Binary::Min | Binary::Max)) => {
                let [a, b] = [0, 1].map(|at| self.value(step.arg(at)));
                let extreme = self.make(if f == Binary::Min { LEAST } else { GREATEST }, &[a, b]);
                (Kind::Blend, vec![extreme, a, self.make(NOT_EQUAL, &[a, a])])
            }
            _ => (
                instruction(op).expect("`can_lower` has passed it"),
                step.args().map(|arg| self.value(arg)).collect(),
            ),
        };
        self.make(kind, &args)
    }

    fn select(&mut self, step: Step) -> usize {
        let [test, yes, no] = [0, 1, 2].map(|at| step.arg(at));
        let is_zero = |id: usize| self.step(id).action == Action::Zero;
        let is_positive = |x: usize| {
            let test = self.step(test);
            test.action == Action::Pointwise(Pointwise::Binary(Binary::Less))
                && is_zero(test.arg(0))
                && test.arg(1) == x
        };
        let (kind, args) = match [is_zero(yes), is_zero(no)] {
            [_, true] if is_positive(yes) => (GREATEST, vec![self.value(yes), self.value(no)]),
            [true, _] if is_positive(no) => (LEAST, vec![self.value(yes), self.value(no)]),
            [_, true] => (AND, vec![self.mask(test), self.value(yes)]),
            [true, _] => (Kind::Two("vandnpd", None, None), vec![self.mask(test), self.value(no)]),
            _ => (Kind::Blend, vec![self.value(no), self.value(yes), self.mask(test)]),
        };
        self.make(kind, &args)
    }
}
