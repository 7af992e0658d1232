//! Shows which of a rank's values rest, in each of their summands, on data that no other rank holds.

use super::cells::is_zero;
use super::flow::{Facts, Rules, solve};
use super::recipe::Basis;
use super::survey::Survey;
use super::{Field, Made, Mark};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// From the best to the worst, so that a choice between two is the greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Ownership {
    /// Zeros, or no elements at all.
    #[default]
    Nothing,
    Own,
    /// Each element is an own one plus another, so that only a function of it is the rank's own.
    Offset,
    /// Other ranks may hold it too.
    Foreign,
    /// Some of its elements are ones that other ranks hold, as in a stack of residuals and a prior.
    Stacked,
}
use Ownership::*;

/// How the model's own messages are taken.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mail {
    /// What comes is the rank's own.
    Trusted,
    /// What comes is not.
    Foreign,
    /// Nor is what goes, since another rank may make the same term from it.
    BothWays,
}

/// `shared` has the recipes that the misfit needs on several ranks.
pub(super) fn ownership(survey: &Survey, shared: &FxHashSet<u64>, mail: Mail) -> Facts<Ownership> {
    let gift = |inst: &Inst| match survey.marks.get(inst.outs.first()?)? {
        &Mark::Gives { call, given, .. } => Some((call, given)),
        _ => None,
    };
    let (gifts, mut sent) =
        (survey.insts().into_iter().filter_map(gift).collect(), FxHashSet::default());
    if mail == Mail::BothWays {
        let sends = survey.insts().into_iter().filter(|x| matches!(x.op, Op::Send(_)));
        survey.sources.walk(sends.map(|inst| inst.args[0]), |value, source| {
            sent.extend(survey.recipes[value].map(|recipe| recipe.hash));
            source.inputs().to_vec()
        });
    }
    // A loop's facts only get worse, so they come to rest.
    solve(&Owning { survey, shared, mail, sent, gifts }, survey.program, survey.marks, usize::MAX)
}

struct Owning<'a> {
    survey: &'a Survey<'a>,
    shared: &'a FxHashSet<u64>,
    mail: Mail,
    /// The recipes that the rank's messages are made from, if they are not to count as its own.
    sent: FxHashSet<u64>,
    /// What it gives to each collective call.
    gifts: FxHashMap<Context, Value>,
}

impl Owning<'_> {
    fn is_shared(&self, value: Value) -> bool {
        self.survey.recipes[value].is_some_and(|recipe| self.shared.contains(&recipe.hash))
    }

    /// Of a value that is judged by its recipe alone.
    fn by_recipe(&self, value: Value) -> Ownership {
        let is_kept = |hash| !self.shared.contains(&hash) && !self.sent.contains(&hash);
        if self.survey.recipes[value].is_some_and(|x| is_kept(x.hash)) { Own } else { Foreign }
    }

    /// Of an array that takes each element from one of two others.
    fn side_by_side(&self, values: [Value; 2], facts: &Facts<Ownership>) -> Ownership {
        let is_held = |&x: &Value| facts[x] == Foreign && !self.survey.cells[x].has_mail;
        match values.iter().any(is_held) {
            true => Stacked,
            false => facts[values[0]].max(facts[values[1]]),
        }
    }

    fn by_operation(&self, inst: &Inst, out: Value, facts: &Facts<Ownership>) -> Ownership {
        let (survey, args) = (self.survey, &inst.args[..]);
        let worst = args.iter().map(|&x| facts[x]).max().unwrap_or(Foreign);
        // A plain array beside a stack may be a stack too, whose last numbers all ranks have.
        let is_plain = |x: Value| survey.recipes[x].is_some_and(|x| x.basis == Basis::Constants);
        let of = |i: usize| match facts[args[i]] {
            Own | Offset if worst == Stacked && is_plain(args[i]) => Stacked,
            fact => fact,
        };
        let is_own = |i: usize| matches!(of(i), Own | Offset);
        // A rank may cut its piece from an array that all hold, or be alone in taking a function.
        // The rank that it sends the array to may do the same, though.
        let may_be_sent = self.mail == Mail::BothWays && !args.iter().all(|&x| self.is_shared(x));
        let anew = || if may_be_sent { Foreign } else { self.by_recipe(out) };
        // A choice hands on one of its sides as it is, with any summand that others hold too.
        let chosen = |sides: &[Value]| {
            if sides.iter().any(|&x| matches!(facts[x], Offset | Stacked)) { Offset } else { Own }
        };
        match &inst.op {
            Op::Const(_) | Op::Read { .. } => self.by_recipe(out),
            Op::Binary(Binary::Add | Binary::Sub) if is_own(0) || is_own(1) => worst.min(Offset),
            Op::Binary(Binary::Add | Binary::Sub) => worst,
            Op::Binary(Binary::Mul) if of(0).min(of(1)) == Nothing => Nothing,
            Op::Binary(Binary::Div) if of(0) == Nothing => Nothing,
            Op::Binary(Binary::Mul) if args[0] != args[1] && !(is_own(0) && is_own(1)) => {
                match of(0).min(of(1)) {
                    Foreign => worst,
                    best => best,
                }
            }
            Op::Binary(Binary::Div) if !is_own(1) => of(0),
            Op::Unary(Unary::Neg | Unary::Cast) => worst,
            Op::Unary(Unary::Abs) | Op::Binary(Binary::Min | Binary::Max)
                if (0..args.len()).any(is_own) =>
            {
                chosen(args)
            }
            Op::Unary(_) | Op::Binary(_) | Op::Tridiagonal { .. } => match worst {
                _ if (0..args.len()).any(is_own) => Own,
                Stacked => Stacked,
                _ => anew(),
            },
            Op::Select if is_own(0) => chosen(&args[1..]),
            Op::Select => self.side_by_side([args[1], args[2]], facts),
            Op::Gather { .. } if is_own(1) => chosen(&args[..1]),
            Op::Window { .. } | Op::Slice(_) if survey.keeps_all(inst) => worst,
            Op::Window { .. } | Op::Slice(_) | Op::Gather { .. } => match of(0) {
                Foreign => anew(),
                fact => fact.min(Foreign),
            },
            Op::Update { .. } | Op::Scatter { .. } => {
                self.side_by_side([args[0], args[args.len() - 1]], facts)
            }
            Op::Reduce { axis, .. } if survey.cells[args[0]].is_padded_along(*axis) => Foreign,
            _ => worst,
        }
    }
}

impl Rules for Owning<'_> {
    type Fact = Ownership;

    fn made(&self, inst: &Inst, out: Value, facts: &Facts<Ownership>) -> Ownership {
        if inst.op.communicates() {
            return if self.mail == Mail::Trusted { Own } else { Foreign };
        } else if self.survey.size(out) == 0 || is_zero(self.survey.cells[out].uniform) {
            return Nothing;
        }
        match self.by_operation(inst, out, facts) {
            Own | Offset | Stacked if self.is_shared(out) => Foreign,
            fact => fact,
        }
    }

    fn either(&self, inst: &Inst, out: Value, [a, b, _]: [&Ownership; 3]) -> Ownership {
        let takes_a_turn = match inst.op {
            Op::TimeLoop { steps, .. } => steps > 0,
            Op::Repeat { most, .. } => most > 0 && self.survey.number(inst.args[0]) == Some(1.0),
            _ => false,
        };
        if takes_a_turn && inst.outs.contains(&out) { *a } else { *a.max(b) }
    }

    fn marked(
        &self,
        out: Value,
        mark: &Mark,
        fact: Ownership,
        facts: &Facts<Ownership>,
    ) -> Ownership {
        match *mark {
            // A halo is kept out of a term by a check, and out of a sum by the rule above.
            Mark::Field(Field { made: Made::From(field), .. }) => facts[field],
            Mark::Result { call, .. } => match self.gifts.get(&call) {
                Some(&x) if facts[x] > Own && !self.survey.cells[x].has_mail => Foreign,
                _ => self.by_recipe(out),
            },
            _ => fact,
        }
    }
}
