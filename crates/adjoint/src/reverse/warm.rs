//! Watches a loop that iterates to a tolerance, for a start so near its answer that the turns which
//! settle its value are too few to settle its slope.
//!
//! The start may bring the right slope along, from an earlier call. So each call only notes what it
//! found, and the job fails if none at that line was sound.

use super::Reverser;
use super::control::Carried;
use super::faint::Lane;
use super::idle::{needs, tests_state};
use crate::emit::Emitter;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Binary::*, Block, DType, Inst, Op, Reduction, Settling, Tables, Unary::*, Value};
use rustc_hash::FxHashMap;

/// A start is warm if it is off by less than this part. No tolerance is larger.
const WARM: f64 = 1e-3;
/// How many operations back a test is followed.
const DEPTH: usize = 24;

/// A loop that goes on while the size of something is above a tolerance.
pub struct Iteration {
    /// The active places in its state that each turn improves.
    pub unknowns: Vec<usize>,
    /// Those that the size rests on, and that a turn may add to, such as a time.
    tested: Vec<usize>,
    pub size: Value,
    pub tolerance: Value,
    /// Whether the size follows from the new state alone. Otherwise the first test saw some other number.
    pub tests_result: bool,
    /// The elements of the first unknown, if the tolerance is there after the loop but is no literal.
    against: Option<usize>,
}

/// What judges whole arrays. Gaps count as zeros.
pub trait Measures: Writer {
    fn total(&mut self, x: Value) -> Value;

    /// Whether `x` is more than this part of `whole`.
    fn exceeds(&mut self, x: Value, part: f64, whole: Value) -> Value {
        let [x, whole] = [x, whole].map(|x| {
            let size = self.unary(Abs, x);
            let is_finite = self.with_number(Less, size, f64::INFINITY);
            let size = self.only_where(is_finite, size);
            self.total(size)
        });
        let allowed = self.with_number(Mul, whole, part);
        self.binary(Less, allowed, x)
    }
}

impl Iteration {
    /// A slope is rough if this part of it is yet to be settled.
    pub const ROUGH: f64 = 1e-3;

    pub fn of(
        body: &Block,
        tables: &Tables,
        literal: impl Fn(Value) -> Option<f64>,
        is_active: impl Fn(Value) -> bool,
    ) -> Option<Self> {
        let made = body.insts.iter().flat_map(|inst| inst.outs.iter().map(move |&out| (out, inst)));
        let test = Test { makers: made.collect(), literal: &literal };
        let [size, tolerance] = test.comparison(body.results[0], DEPTH)?;
        tests_state(body, &is_active).then_some(())?;
        let (state, tested) = (&body.params[1..], needs(body, size));
        let is_improved = |&slot: &usize| {
            let (x, next) = (state[slot], body.results[1 + slot]);
            // A step that is halved until it is good enough is no unknown.
            let is_scaled = test.makers.get(&next).is_some_and(|Inst { op, args, .. }| {
                matches!(op, Op::Binary(Mul | Div))
                    && args.iter().all(|&arg| arg == x || literal(arg).is_some())
            });
            tables[x].dtype == DType::Float
                && next != x
                && !is_scaled
                && needs(body, next).contains(&x)
        };
        let improved = Vec::from_iter((0..state.len()).filter(is_improved)).into_iter();
        let unknowns = Vec::from_iter(improved.clone().filter(|&slot| is_active(state[slot])));
        let tested = improved.filter(|&slot| tested.contains(&state[slot])).collect();
        let elements = tables[state[*unknowns.first()?]].elements();
        let is_given = literal(tolerance).is_none() && body.captures().contains(&tolerance);
        let mut behind = rustc_hash::FxHashSet::from_iter([size]);
        for inst in body.insts.iter().rev() {
            let is_new = |out: &Value| unknowns.iter().any(|&slot| body.results[1 + slot] == *out);
            if inst.outs.iter().any(|out| behind.contains(out) && !is_new(out)) {
                behind.extend(inst.uses());
            }
        }
        let tests_result = unknowns.iter().all(|&slot| !behind.contains(&state[slot]));
        let against = is_given.then_some(elements.max(1));
        Some(Self { unknowns, tested, size, tolerance, tests_result, against })
    }

    /// Whether some unknown that `matters` has hardly moved, and nothing that is tested has grown.
    pub fn is_warm<W: Measures>(
        &self,
        w: &mut W,
        [firsts, lasts]: [&[Value]; 2],
        matters: impl Fn(&mut W, usize) -> Value,
    ) -> Value {
        // Of two truths, `a < b` is "not a, but b".
        let rests = Vec::from_iter(self.unknowns.iter().map(|&slot| {
            let way = w.binary(Sub, lasts[slot], firsts[slot]);
            let (has_moved, matters) = (w.exceeds(way, WARM, lasts[slot]), matters(w, slot));
            w.binary(Less, has_moved, matters)
        }));
        let mut rests =
            rests.into_iter().reduce(|a, b| w.binary(Or, a, b)).expect("it has unknowns");
        // A number that is small neither by itself nor beside the unknowns is a limit, as on a speed.
        if let Some(elements) = self.against {
            let (one, part) = (w.float(1.0), WARM / elements as f64);
            let is_large = w.exceeds(self.tolerance, WARM, one);
            let is_like = w.exceeds(self.tolerance, part, lasts[self.unknowns[0]]);
            let is_limit = w.binary(And, is_large, is_like);
            rests = w.binary(Less, is_limit, rests);
        }
        self.tested.iter().fold(rests, |is_warm, &slot| {
            let has_grown = w.exceeds(lasts[slot], 1.0 + WARM, firsts[slot]);
            w.binary(Less, has_grown, is_warm)
        })
    }
}

struct Test<'a> {
    makers: FxHashMap<Value, &'a Inst>,
    literal: &'a dyn Fn(Value) -> Option<f64>,
}

impl Test<'_> {
    /// The size and the tolerance whose comparison a truth is made of.
    fn comparison(&self, truth: Value, depth: usize) -> Option<[Value; 2]> {
        let (Inst { op, args, .. }, depth) = (self.makers.get(&truth)?, depth.checked_sub(1)?);
        let is_pair = |&[size, tolerance]: &[Value; 2]| {
            self.is_size(size, DEPTH)
                && (self.literal)(tolerance).is_none_or(|x| 0.0 < x && x <= WARM)
        };
        let own = match op {
            Op::Binary(Less | LessEqual) => {
                [[args[1], args[0]], [args[0], args[1]]].into_iter().find(is_pair)
            }
            Op::Unary(Not | Cast) | Op::Binary(And | Or | Equal | NotEqual) | Op::Select => None,
            _ if only_gathers(op) => None,
            _ => return None,
        };
        own.or_else(|| args.iter().find_map(|&arg| self.comparison(arg, depth)))
    }

    /// Whether it is written as a magnitude, a square, or a norm of such.
    fn is_size(&self, x: Value, depth: usize) -> bool {
        let Some(Inst { op, args, .. }) = self.makers.get(&x).filter(|_| depth > 0) else {
            return false;
        };
        let is_size = |&x: &Value| self.is_size(x, depth - 1);
        match op {
            Op::Unary(Abs) => true,
            Op::Binary(Mul) => args[0] == args[1] || args.iter().any(is_size),
            Op::Binary(Add) => args.iter().all(|x| is_size(x) || (self.literal)(*x) == Some(0.0)),
            Op::Unary(Sqrt | Neg) | Op::Binary(Div | Pow) => is_size(&args[0]),
            Op::Select | Op::Binary(Max) => args.iter().any(is_size),
            _ => only_gathers(op) && args.iter().any(is_size),
        }
    }
}

/// Whether it moves elements, or takes their sum or extreme on one rank or on all.
fn only_gathers(op: &Op) -> bool {
    matches!(op, Op::Broadcast | Op::Reshape | Op::Window { .. } | Op::Slice(_) | Op::Update { .. })
        || matches!(op, Op::Gather { .. } | Op::Reduce { .. } | Op::Total | Op::Custom { .. })
        || matches!(op, Op::StartSum { .. } | Op::FinishSum { .. })
}

impl Measures for Emitter {
    fn total(&mut self, x: Value) -> Value {
        self.unbroadcast(Reduction::Sum, x, &[])
    }
}

impl Reverser<'_> {
    /// What a loop that has been reversed has found, from its cotangents after and before its turns.
    pub fn settling(
        &mut self,
        inst: &Inst,
        body: &Block,
        carried: &[Carried],
        [after, before]: [&[Value]; 2],
    ) -> Option<Value> {
        let (literal, is_active) = (|x| self.e.literal(x), |x| self.activity.value(x));
        let mut iteration = Iteration::of(body, &self.e.tables, literal, is_active)?;
        iteration.tolerance = self.primal.of(iteration.tolerance);
        let place = |slot: usize| {
            let is_own =
                |item: &Carried| (item.param, item.lane) == (body.params[1 + slot], Lane::Plain);
            carried.iter().position(is_own).expect("it is active")
        };
        let mut ends = [&inst.args[1..], &inst.outs].map(|ends| self.primal.all(ends));
        let (e, activity) = (&mut *self.e, self.activity);
        let zero = e.float(0.0);
        let is_used = |e: &mut Emitter, slot| e.exceeds(after[place(slot)], 1.0, zero);
        let mut is_any_used = e.constant(DType::Bool, 0.0);
        for &slot in &iteration.unknowns {
            // Cells that the misfit does not feel, as on land, may drift.
            let (is_felt, is_used) =
                (e.with_number(NotEqual, before[place(slot)], 0.0), is_used(e, slot));
            let is_unused = e.unary(Not, is_used);
            let cells = e.binary(Or, is_unused, is_felt);
            ends.iter_mut().for_each(|end| end[slot] = e.only_where(cells, end[slot]));
            is_any_used = e.binary(Or, is_any_used, is_used);
        }
        let is_rough = iteration.is_warm(e, [&ends[0], &ends[1]], |e, slot| {
            // A start with no derivative has none of the right slope.
            let part =
                Iteration::ROUGH * if activity.value(inst.args[1 + slot]) { 1.0 } else { 0.01 };
            let (is_used, is_left) =
                (is_used(e, slot), e.exceeds(before[place(slot)], part, after[place(slot)]));
            e.binary(And, is_used, is_left)
        });
        let [rough, sound] = Settling::OF_ADJOINTS.map(|finding| e.float(finding.into()));
        let otherwise = e.only_where(is_any_used, sound);
        Some(e.select(is_rough, rough, otherwise))
    }
}
