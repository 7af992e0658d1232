//! Telling where a NaN or an infinity came from, once it has made a job fail.
//!
//! Such values are often harmless: land holds them, and `where` masks them. So ranks only note
//! where new ones appear, and the notes of all ranks are weighed when something fails.

use crate::{Boundary, ModelFailure};
use ebbtide_ir::{Array, Block, DType, Inst, Op, Prepared, Tables, Value};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

const WAY_OUT: &str = ". If the model divides by zero, or takes a root or a logarithm of it, mask \
    those cells with `where`, add a small number, or rewrite it, as `a * b / (a + b)` for \
    `1 / (1 / a + 1 / b)`. A divisor above 1e150 may count as infinite: guard the \
    quotient that made it, as in `where(abs(x) > 1e-100, k / x, ...)`";

/// A rank's own failure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Symptom {
    pub failure: ModelFailure,
    pub moment: Boundary,
    /// Whether a misfit or a gradient was not finite.
    pub is_non_finite: bool,
}

/// A value that is not finite, though all that it was computed from is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// What made it, in which cell, and where.
    pub birth: ModelFailure,
    pub moment: Boundary,
    /// Whether the same instruction made fewer in earlier steps. Land makes them from the start.
    pub is_new: bool,
    /// Whether the state that the step made had more of them than before.
    pub is_lasting: bool,
}

impl Symptom {
    /// Most of a block's values never leave the cache, so it has no origins to go by.
    pub fn on_block(&self) -> ModelFailure {
        let mut failure = self.explain(std::iter::empty());
        if self.is_non_finite {
            failure.message += ". Run the job with `--plain-ranks` to learn where that began";
        }
        failure
    }

    /// The failure, led back to the likeliest origin if there is one.
    pub fn explain<'a>(&self, origins: impl Iterator<Item = &'a Origin>) -> ModelFailure {
        let doubt = |origin: &Origin| match origin {
            _ if origin.moment > self.moment => None,
            Origin { is_new: true, is_lasting: true, .. } => Some(0),
            Origin { is_new: true, moment, .. } if *moment == self.moment => Some(1),
            _ if !self.is_non_finite => None,
            _ if origin.moment == self.moment => Some(2),
            Origin { is_lasting, .. } => is_lasting.then_some(3),
        };
        let ranked = origins.filter_map(|origin| {
            let other_sweep = origin.moment.is_reverse() != self.moment.is_reverse();
            Some(((other_sweep, doubt(origin)?, origin.moment, origin.birth.rank), &origin.birth))
        });
        let advice = if self.is_non_finite && self.moment.is_reverse() { WAY_OUT } else { "" };
        let Some((_, birth)) = ranked.min_by_key(|(key, _)| *key) else {
            let message = format!("{}{advice}", self.failure.message);
            return ModelFailure { message, ..self.failure.clone() };
        };
        if self.is_non_finite {
            let message = format!("{}{advice}. It began when {}", self.failure, birth.message);
            ModelFailure { message, ..birth.clone() }
        } else {
            let message = format!("{}, after {birth}", self.failure.message);
            ModelFailure { message, ..self.failure.clone() }
        }
    }
}

/// A cell that an instruction made non-finite from finite arguments.
#[derive(Clone, Copy)]
pub struct Birth<'a> {
    pub inst: &'a Inst,
    pub cell: usize,
    pub value: f64,
}

/// Interprets a pure block, and finds the first birth that reaches a cell of a result that
/// `is_wanted`.
///
/// Beside each value goes a shadow, which is 1 where the value is finite and elsewhere a NaN whose
/// payload numbers its birth. Running the same instruction on the shadows carries those numbers to
/// the cells that depend on them, with no rule for each operation.
pub fn trace<'a>(
    block: &'a Block,
    args: &[&Array],
    tables: &Tables,
    is_wanted: impl Fn(usize, usize) -> bool,
) -> Option<Birth<'a>> {
    const INHERITED: u64 = f64::NAN.to_bits() | 1 << 50;
    let shade = |array: &Array| {
        let shadow =
            array.iter().map(|x| if x.is_finite() { 1.0 } else { f64::from_bits(INHERITED) });
        (array.clone(), Array::from(&shadow.collect::<Vec<_>>()[..]))
    };
    let number = |shadow: f64| {
        (shadow.to_bits() & INHERITED == INHERITED).then_some(shadow.to_bits() as u32)
    };
    let mut values: FxHashMap<Value, (Array, Array)> =
        block.params.iter().copied().zip(args.iter().map(|arg| shade(arg))).collect();
    let last_uses: FxHashMap<Value, usize> = block
        .insts
        .iter()
        .enumerate()
        .flat_map(|(i, inst)| inst.args.iter().map(move |&arg| (arg, i)))
        .collect();
    let mut births = Vec::new();
    for (i, inst) in block.insts.iter().enumerate() {
        let evaluate = |inst: &Inst, of_shadows: bool| {
            let pick = |arg: &Value| match &values[arg] {
                (_, shadow) if of_shadows && tables[*arg].dtype == DType::Float => shadow,
                (real, _) => real,
            };
            let (prepared, args) =
                (Prepared::new(inst, tables), inst.args.iter().map(pick).collect::<Vec<_>>());
            prepared
                .eval(
                    args.first()
                        .filter(|_| prepared.takes_first())
                        .map_or_else(Array::default, |&a| a.clone()),
                    &args,
                )
                .ok()
        };
        let real = evaluate(inst, false)?;
        let mut shadow = match inst.op {
            _ if real.iter().all(|x| x.is_finite()) => real.clone(),
            // A mask or a table that the model wrote itself is no mistake.
            Op::Const(_) => shade(&real).1,
            Op::Unary(_) => values[&inst.args[0]].1.clone(),
            Op::Binary(_) => {
                let mut sum = Inst { op: Op::Binary(ebbtide_ir::Binary::Add), ..inst.clone() };
                let mut shadow = evaluate(&sum, true)?;
                // A sum keeps either number. The interpreter would name the earlier birth.
                sum.args.reverse();
                for (one, &other) in shadow.make_mut().iter_mut().zip(&*evaluate(&sum, true)?) {
                    if number(other).is_some_and(|n| n > 0 && Some(n) < number(*one)) {
                        *one = other;
                    }
                }
                shadow
            }
            _ => evaluate(inst, true)?,
        };
        for (cell, (shadow, &value)) in shadow.make_mut().iter_mut().zip(&*real).enumerate() {
            if value.is_finite() {
                *shadow = 1.0;
            } else if number(*shadow).is_none() {
                births.push(Birth { inst, cell, value });
                *shadow = f64::from_bits(INHERITED | births.len() as u64);
            }
        }
        let is_spent = |arg: &&Value| last_uses[arg] == i && !block.results.contains(arg);
        inst.args.iter().filter(is_spent).for_each(|arg| _ = values.remove(arg));
        values.insert(inst.outs[0], (real, shadow));
    }
    let reaching = block.results.iter().enumerate().flat_map(|(nth, result)| {
        values[result].1.iter().enumerate().map(move |(cell, &shadow)| (nth, cell, shadow))
    });
    let wanted = reaching.filter(|&(nth, cell, _)| is_wanted(nth, cell));
    let first = wanted.filter_map(|(.., shadow)| number(shadow)?.checked_sub(1)).min()?;
    Some(births[first as usize])
}
