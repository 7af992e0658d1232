//! Where the state of each inner loop comes from, which tells whether it can bring a settled slope.

use ebbtide_ir::{Binary::*, Block, DType, Inst, Op, Tables, Value};
use rustc_hash::{FxHashMap, FxHashSet};

/// By the loop's index.
pub type Starts = FxHashMap<Value, Start>;

#[derive(Clone)]
pub struct Start {
    /// One for each place in the state, unless another loop or a solver has led to it.
    pub guesses: Vec<Option<Guess>>,
    /// The two numbers that the first test compares.
    pub sides: Option<[Value; 2]>,
}

#[derive(Clone, Default)]
pub struct Guess {
    /// The indices of the loops that carry it from call to call, so that it is a guess only in their
    /// first turns. `None` is the time loop.
    pub carried_by: Vec<Option<Value>>,
    /// Whether it is a bare input, or has no derivative at all.
    pub is_given: bool,
    /// Whether the equation is made from it too, as that of an implicit step is.
    pub is_data: bool,
}

pub fn starts(main: &Block, tables: &Tables, is_active: impl Fn(Value) -> bool) -> Starts {
    let (mut makers, mut states, mut loops) = (FxHashMap::default(), FxHashMap::default(), vec![]);
    main.visit(&mut |inst| {
        makers.extend(inst.outs.iter().map(|&out| (out, inst)));
        if let Op::Repeat { body, .. } | Op::TimeLoop { body, .. } = &inst.op {
            let index = matches!(inst.op, Op::Repeat { .. }).then(|| body.params[0]);
            states
                .extend(body.params.iter().zip(&inst.args).map(|(&x, &first)| (x, (first, index))));
            if index.is_some() && super::idle::tests_state(body, &is_active) {
                loops.push((inst, body));
            }
        }
    });
    let origins = Origins { makers, states, tables, is_active: &is_active };
    loops.into_iter().map(|(inst, body)| (body.params[0], origins.start(inst, body))).collect()
}

struct Origins<'a> {
    makers: FxHashMap<Value, &'a Inst>,
    /// Each loop's state, with its first value and the loop's index.
    states: FxHashMap<Value, (Value, Option<Value>)>,
    tables: &'a Tables,
    is_active: &'a dyn Fn(Value) -> bool,
}

impl Origins<'_> {
    fn start(&self, inst: &Inst, body: &Block) -> Start {
        let unchanged = (1..inst.args.len()).filter(|&i| body.results[i] == body.params[i]);
        let mut open = Vec::from_iter(unchanged.map(|i| inst.args[i]).chain(body.captures()));
        let mut data = FxHashSet::default();
        while let Some(x) = open.pop() {
            if (self.is_active)(x) && data.insert(x) {
                open.extend(self.terms_of(x).unwrap_or_default());
            }
        }
        let guesses = inst.args[1..].iter().map(|&x| self.guess(x, &data)).collect();
        Start { guesses, sides: sides(inst.args[0], &self.makers, self.tables) }
    }

    /// The active values that an array operation makes it from.
    fn terms_of(&self, x: Value) -> Option<Vec<Value>> {
        let Inst { op, args, .. } = self.makers.get(&x).filter(|inst| inst.op.is_pure())?;
        let is_zero = |x| self.makers.get(x).is_some_and(|x| x.op == Op::Const([0.0].into()));
        let is_blank = *op == Op::Binary(Mul) && args.iter().any(is_zero);
        Some(args.iter().copied().filter(|&x| !is_blank && (self.is_active)(x)).collect())
    }

    fn guess(&self, start: Value, data: &FxHashSet<Value>) -> Option<Guess> {
        let sole = |&x: &Value| self.terms_of(x).filter(|terms| terms.len() == 1).map(|x| x[0]);
        let is_data = std::iter::successors(Some(start), sole).any(|x| data.contains(&x));
        let (mut open, mut seen) = (vec![(start, false)], FxHashSet::default());
        let mut guess = Guess { carried_by: Vec::new(), is_given: true, is_data };
        while let Some((x, is_worked)) = open.pop() {
            if !(self.is_active)(x) || !seen.insert((x, is_worked)) {
                continue;
            } else if let Some(&(first, index)) = self.states.get(&x) {
                guess.carried_by.extend((!guess.carried_by.contains(&index)).then_some(index));
                open.push((first, is_worked));
                continue;
            }
            match &self.makers.get(&x)?.op {
                Op::Read { .. } => guess.is_given &= !is_worked,
                // A halo is like the cells beside it.
                Op::Wait(_) => {}
                op => {
                    let is_worked = is_worked || matches!(op, Op::Unary(_) | Op::Binary(_));
                    open.extend(self.terms_of(x)?.into_iter().map(|x| (x, is_worked)));
                }
            }
        }
        Some(guess)
    }
}

/// The real numbers whose comparison a truth rests on. A count of truths is no such number.
pub fn sides(
    truth: Value,
    makers: &FxHashMap<Value, &Inst>,
    tables: &Tables,
) -> Option<[Value; 2]> {
    let (mut open, mut seen, mut found) = (vec![truth], FxHashSet::default(), None);
    while let Some(x) = open.pop() {
        let Some(Inst { op, args, .. }) = makers.get(&x).filter(|_| seen.insert(x)) else {
            continue;
        };
        if matches!(op, Op::Binary(Less | LessEqual | NotEqual))
            && args.iter().any(|&x| tables[x].dtype == DType::Float)
        {
            (found, open) = (Some([args[0], args[1]]), args.clone());
        } else if tables[x].dtype != DType::Float
            || *op == Op::Unary(ebbtide_ir::Unary::Cast)
            || super::warm::only_gathers(op)
        {
            open.extend(args);
        }
    }
    found
}
