//! Watches a loop that iterates to a tolerance, for a start so near its answer that the turns which
//! settle its value are too few to settle its slope.
//!
//! The start may bring the right slope along, from an earlier call. So each call only notes what it
//! found, and the job fails if none at that line was sound. A [guess](super::starts) brings none, so
//! the job also fails if the calls that start from one lose a part of the line's slopes.

use super::Reverser;
use super::control::Carried;
use super::faint::Lane;
use super::idle::needs;
use super::starts::{Guess, Start, Starts, sides};
use crate::emit::Emitter;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{
    Binary::*, Block, DType, Inst, Op, Reduction, Settling, Tables, Type, Unary::*, Value,
};
use rustc_hash::FxHashMap;

/// A start is warm if it is off by less than this part. No tolerance is larger.
const WARM: f64 = 1e-3;
/// The sides of an equation start alike if they differ by this part of them, or of the unknown.
const ALIKE: f64 = 1e-6;
/// A residual that starts within this many tolerances leaves over 3% of its slope unsettled.
const NEAR: f64 = 30.0;
/// How many operations back a test is followed.
const DEPTH: usize = 24;

/// A loop that goes on while the size of something is above a tolerance, or while the sides of an
/// equation differ.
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
    /// Whether it tests no size. It may then be no iteration at all, unless its sides start alike.
    is_signed: bool,
    start: Start,
    /// Which side of the first test is the residual, if the loop improves just one array.
    residual: Option<usize>,
}

/// What judges whole arrays. Gaps count as zeros.
pub trait Measures: Writer {
    fn total(&mut self, x: Value) -> Value;

    /// Whether the loop with this index, or else the time loop, is in its first turn.
    fn is_first(&mut self, index: Option<Value>) -> Value;

    fn size(&mut self, x: Value) -> Value {
        let size = self.unary(Abs, x);
        let is_finite = self.with_number(Less, size, f64::INFINITY);
        let size = self.only_where(is_finite, size);
        self.total(size)
    }

    /// Whether `x` is more than this part of `whole`.
    fn exceeds(&mut self, x: Value, part: f64, whole: Value) -> Value {
        let [x, whole] = [x, whole].map(|x| self.size(x));
        let allowed = self.with_number(Mul, whole, part);
        self.binary(Less, allowed, x)
    }
}

impl Iteration {
    pub fn of(
        body: &Block,
        tables: &Tables,
        starts: &Starts,
        literal: impl Fn(Value) -> Option<f64>,
        is_active: impl Fn(Value) -> bool,
    ) -> Option<Self> {
        let made = body.insts.iter().flat_map(|inst| inst.outs.iter().map(move |&out| (out, inst)));
        let test = Test { makers: made.collect(), literal: &literal };
        let start = starts.get(&body.params[0])?.clone();
        let sized = test.comparison(body.results[0], DEPTH);
        let signed = || start.sides.and(sides(body.results[0], &test.makers, tables));
        let ([size, tolerance], is_signed) = (sized.or_else(signed)?, sized.is_none());
        let seen = if is_signed { body.results[0] } else { size };
        let (state, tested) = (&body.params[1..], needs(body, seen));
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
        let is_alone = improved.len() == 1;
        let tested = improved.filter(|&slot| tested.contains(&state[slot])).collect();
        let elements = tables[state[*unknowns.first()?]].elements();
        let is_given = literal(tolerance).is_none() && body.captures().contains(&tolerance);
        let mut behind = rustc_hash::FxHashSet::from_iter([seen]);
        for inst in body.insts.iter().rev() {
            let is_new = |out: &Value| unknowns.iter().any(|&slot| body.results[1 + slot] == *out);
            if inst.outs.iter().any(|out| behind.contains(out) && !is_new(out)) {
                behind.extend(inst.uses());
            }
        }
        let is_clock = |(&x, &next)| test.is_clock(body, size, x, next);
        if state.iter().zip(&body.results[1..]).any(is_clock) {
            return None;
        }
        // An equation has a parameter. Without one, the loop only puts its state in order.
        if is_signed && !body.captures().iter().any(|&x| behind.contains(&x) && is_active(x)) {
            return None;
        }
        // The size of the unknowns themselves is held to a limit, however small its unit.
        let is_seen = |&slot: &usize| behind.contains(&body.results[1 + slot]);
        let is_new = |x: &Value| unknowns.iter().any(|&slot| body.results[1 + slot] == *x);
        // But one over another may be a relative residual.
        let is_ratio = |inst: &&Inst| {
            inst.op == Op::Binary(Div) && {
                let below = needs(body, inst.args[1]);
                unknowns.iter().any(|&slot| below.contains(&state[slot]))
            }
        };
        let is_plain = |x: &Value| {
            is_new(x) || test.only_measures(*x) && !test.makers.get(x).is_some_and(is_ratio)
        };
        if !is_signed && !is_given && unknowns.iter().all(is_seen) && behind.iter().all(is_plain) {
            return None;
        }
        let tests_result =
            !is_signed && unknowns.iter().all(|&slot| !behind.contains(&state[slot]));
        let against = (is_given && !is_signed).then_some(elements.max(1));
        let pair =
            sides(body.results[0], &test.makers, tables).filter(|_| tests_result && is_alone);
        let residual = pair.and_then(|pair| pair.iter().position(|&x| x == size));
        Some(Self {
            unknowns,
            tested,
            size,
            tolerance,
            tests_result,
            against,
            is_signed,
            start,
            residual,
        })
    }

    /// One of the `findings`, or zero, and whether the call has lost slopes that no other could have
    /// settled for it. `is_left` says whether an unknown's slope has yet to settle.
    pub fn judge<W: Measures>(
        &self,
        w: &mut W,
        (ends, has_turned): ([&[Value]; 2], Value),
        is_left: impl Fn(&mut W, usize) -> Value,
        findings: [u8; 2],
    ) -> [Value; 2] {
        let [rough, sound] = findings.map(|finding| w.float(finding.into()));
        let mut is_rough = self.is_warm(w, ends, |w, slot| {
            let is_left = is_left(w, slot);
            let is_guess = self.is_signed.then(|| self.is_guess(w, slot, ends[1][slot], |_| true));
            is_guess.map_or(is_left, |is_guess| w.binary(And, is_guess, is_left))
        });
        // A correction moves by all of itself, so only its residual shows a start that is warm.
        if let Some((at, sides)) = self.residual.zip(self.start.sides) {
            let (near, zero) = (w.with_number(Mul, sides[1 - at], NEAR), w.float(0.0));
            let excess = w.binary(Sub, sides[at], near);
            let excess = w.binary(Max, excess, zero);
            let (is_far, is_left) = (w.exceeds(excess, 1.0, zero), is_left(w, self.unknowns[0]));
            let is_near = w.binary(Less, is_far, is_left);
            let is_near = self.unless_limited(w, is_near, ends[1]);
            is_rough = w.binary(Or, is_rough, is_near);
        }
        let is_lost = self.is_warm(w, ends, |w, slot| {
            // An implicit step that has nothing to do yet rightly hands on the slope of its start.
            let is_guess = self.is_guess(w, slot, ends[1][slot], |guess| !guess.is_data);
            let is_left = is_left(w, slot);
            w.binary(And, is_guess, is_left)
        });
        let sound = if self.is_signed { w.only_where(has_turned, sound) } else { sound };
        [w.select(is_rough, rough, sound), is_lost]
    }

    /// Whether this call started an unknown from a guess that `counts`. An answer of zero is that of
    /// a sea at rest, which nothing has forced yet.
    fn is_guess<W: Measures>(
        &self,
        w: &mut W,
        slot: usize,
        answer: Value,
        counts: fn(&Guess) -> bool,
    ) -> Value {
        let (zero, guess) = (w.float(0.0), self.start.guesses[slot].as_ref());
        let Some(guess) = guess.filter(|x| counts(x) && (x.is_given || !self.is_signed)) else {
            return w.binary(Less, zero, zero);
        };
        let mut tests = Vec::from_iter(guess.carried_by.iter().map(|&index| w.is_first(index)));
        tests.extend(self.is_signed.then(|| self.starts_alike(w, answer)).flatten());
        let is_forced = w.exceeds(answer, 1.0, zero);
        tests.into_iter().fold(is_forced, |a, b| w.binary(And, a, b))
    }

    /// Whether some unknown that `matters` has hardly moved, and nothing that is tested has grown.
    fn is_warm<W: Measures>(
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
        let rests = rests.into_iter().reduce(|a, b| w.binary(Or, a, b)).expect("it has unknowns");
        let rests = self.unless_limited(w, rests, lasts);
        self.tested.iter().fold(rests, |is_warm, &slot| {
            let has_grown = w.exceeds(lasts[slot], 1.0 + WARM, firsts[slot]);
            w.binary(Less, has_grown, is_warm)
        })
    }

    /// A number that is small neither by itself nor beside the unknowns is a limit, as on a speed,
    /// unless the loop starts just on it.
    fn unless_limited<W: Measures>(&self, w: &mut W, truth: Value, lasts: &[Value]) -> Value {
        let Some(elements) = self.against else { return truth };
        let (one, answer) = (w.float(1.0), lasts[self.unknowns[0]]);
        let is_large = w.exceeds(self.tolerance, WARM, one);
        let is_like = w.exceeds(self.tolerance, WARM / elements as f64, answer);
        let is_limit = w.binary(And, is_large, is_like);
        let is_on = self.starts_alike(w, answer);
        let is_limit = is_on.map_or(is_limit, |is_on| w.binary(Less, is_on, is_limit));
        w.binary(Less, is_limit, truth)
    }

    fn starts_alike<W: Measures>(&self, w: &mut W, answer: Value) -> Option<Value> {
        let [a, b] = self.start.sides?;
        let (gap, both) = (w.binary(Sub, a, b), w.binary(Add, a, b));
        let [both, answer] = [both, answer].map(|x| w.size(x));
        let size = w.binary(Add, both, answer);
        let is_far = w.exceeds(gap, ALIKE, size);
        Some(w.unary(Not, is_far))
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

    /// Whether `size` is what a clock lacks of an end, on which its last step is cut to land.
    fn is_clock(&self, body: &Block, size: Value, now: Value, next: Value) -> bool {
        let args = |x: &Value, ops: &[Op]| {
            self.makers.get(x).filter(|inst| ops.contains(&inst.op)).map_or(&[][..], |x| &x.args)
        };
        let is_rest = |x, time| args(x, &[Op::Binary(Sub)]).contains(&time);
        let is_cut =
            |step| args(step, &[Op::Binary(Min), Op::Select]).iter().any(|x| is_rest(x, now));
        // An end that moves with the clock makes an equation.
        let is_fixed = |&end: &Value| end == next || !needs(body, end).contains(&now);
        let is_lack = |x| is_rest(x, next) && args(x, &[Op::Binary(Sub)]).iter().all(is_fixed);
        args(&size, &[Op::Unary(Abs)]).iter().any(is_lack)
            && args(&next, &[Op::Binary(Add)]).iter().any(is_cut)
    }

    /// What passes a limit, as `minimum(c, 0)` does, has no slope while it is zero.
    fn is_clipped(&self, x: Value) -> bool {
        self.makers.get(&x).is_some_and(|Inst { op, args, .. }| match op {
            Op::Binary(Min | Max) => args.iter().any(|&x| (self.literal)(x) == Some(0.0)),
            _ => only_gathers(op) && args.iter().any(|&x| self.is_clipped(x)),
        })
    }

    /// Whether it is made by nothing that could compare the two sides of an equation.
    fn only_measures(&self, x: Value) -> bool {
        self.makers.get(&x).is_none_or(|inst| match &inst.op {
            Op::Binary(Add) => self.is_size(x, DEPTH),
            Op::Unary(Abs | Sqrt | Neg) | Op::Binary(Mul | Div | Min | Max) => true,
            op => matches!(op, Op::Const(_) | Op::Select) || only_gathers(op),
        })
    }

    /// Whether it is written as a magnitude, a square, or a norm of such.
    fn is_size(&self, x: Value, depth: usize) -> bool {
        let Some(Inst { op, args, .. }) = self.makers.get(&x).filter(|_| depth > 0) else {
            return false;
        };
        let is_size = |&x: &Value| self.is_size(x, depth - 1);
        match op {
            Op::Unary(Abs) => !self.is_clipped(args[0]),
            Op::Binary(Mul) if args[0] == args[1] => !self.is_clipped(args[0]),
            Op::Binary(Mul) => args.iter().any(is_size),
            Op::Binary(Add) => args.iter().all(|x| is_size(x) || (self.literal)(*x) == Some(0.0)),
            Op::Unary(Sqrt | Neg) | Op::Binary(Div | Pow) => is_size(&args[0]),
            Op::Select | Op::Binary(Max) => args.iter().any(is_size),
            _ => only_gathers(op) && args.iter().any(is_size),
        }
    }
}

/// Whether it moves elements, or takes their sum or extreme on one rank or on all.
pub fn only_gathers(op: &Op) -> bool {
    matches!(op, Op::Broadcast | Op::Reshape | Op::Window { .. } | Op::Slice(_) | Op::Update { .. })
        || matches!(op, Op::Gather { .. } | Op::Reduce { .. } | Op::Total | Op::Custom { .. })
        || matches!(op, Op::StartSum { .. } | Op::FinishSum { .. })
}

impl Measures for Emitter {
    fn total(&mut self, x: Value) -> Value {
        self.unbroadcast(Reduction::Sum, x, &[])
    }

    fn is_first(&mut self, index: Option<Value>) -> Value {
        let step = |e: &mut Self| e.expression(Op::Step, Vec::new(), Type::scalar(DType::Int));
        let (turn, zero) = (index.unwrap_or_else(|| step(self)), self.int(0));
        self.binary(Equal, turn, zero)
    }
}

impl Reverser<'_> {
    /// What a loop that has been reversed has found, from its cotangents after and before its turns.
    /// Those are the arguments of [`Settling::new`].
    pub fn settling(
        &mut self,
        inst: &Inst,
        body: &Block,
        carried: &[Carried],
        [after, before]: [&[Value]; 2],
    ) -> Option<[Value; 3]> {
        let (literal, is_active) = (|x| self.e.literal(x), |x| self.activity.value(x));
        let mut iteration = Iteration::of(body, &self.e.tables, self.starts, literal, is_active)?;
        iteration.tolerance = self.primal.of(iteration.tolerance);
        let Start { guesses, sides } = &mut iteration.start;
        let indices = guesses.iter_mut().flatten().flat_map(|x| x.carried_by.iter_mut().flatten());
        indices.chain(sides.iter_mut().flatten()).for_each(|x| *x = self.primal.of(*x));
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
        let is_left = |e: &mut Emitter, slot: usize| {
            // A start with no derivative has none of the right slope.
            let part =
                Settling::ROUGH * if activity.value(inst.args[1 + slot]) { 1.0 } else { 0.01 };
            let (is_used, is_left) =
                (is_used(e, slot), e.exceeds(before[place(slot)], part, after[place(slot)]));
            e.binary(And, is_used, is_left)
        };
        let is_idle = e.is_first(Some(self.kept.of(body.params[0])));
        let call = ([&ends[0][..], &ends[1]], e.unary(Not, is_idle));
        let [finding, is_lost] = iteration.judge(e, call, is_left, Settling::OF_ADJOINTS);
        let [mut left, mut settled] = [zero; 2];
        for at in iteration.unknowns.iter().map(|&slot| place(slot)) {
            let taken = e.binary(Sub, after[at], before[at]);
            let [rest, taken] = [before[at], taken].map(|x| e.size(x));
            (left, settled) = (e.binary(Add, left, rest), e.binary(Add, settled, taken));
        }
        Some([e.only_where(is_any_used, finding), e.only_where(is_lost, left), settled])
    }
}
