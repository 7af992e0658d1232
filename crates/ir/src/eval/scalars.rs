//! A run of instructions on single numbers, which needs no array for what it works out on the way.

use super::loops::Rows;
use crate::{Binary, DType, Inst, Op, Tables, Unary, Value};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// Each step makes one number, and later ones name it by its position.
#[derive(Debug)]
pub struct Scalars {
    steps: Box<[Step]>,
    results: Box<[u32]>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Literal(f64),
    /// An argument's element at a known place.
    Element(u32, usize),
    Gather {
        table: u32,
        index: u32,
    },
    Unary(Unary, u32),
    Binary(Binary, [u32; 2]),
    Select([u32; 3]),
    /// The same number, if it is of this type.
    Checked(DType, u32),
}

impl Scalars {
    /// Whether an instruction can be in a run.
    pub fn takes(Inst { op, args, outs, .. }: &Inst, tables: &Tables) -> bool {
        let numbers = match op {
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Reshape | Op::Broadcast => &args[..],
            // A table of one element might be made within the run.
            Op::Gather { .. } if tables[args[0]].elements() > 1 => &args[1..],
            Op::Slice(_) if tables[args[0]].elements() > 1 => &[],
            _ => return false,
        };
        numbers.iter().chain(outs).all(|&value| tables[value].elements() == 1)
    }

    /// Also gives the values that it needs as arguments.
    pub fn new(
        insts: &[&Inst],
        results: &[Value],
        tables: &Tables,
        literal: impl Fn(Value) -> Option<f64>,
    ) -> (Self, Vec<Value>) {
        let (mut steps, mut args, mut made) = (Vec::new(), Vec::new(), FxHashMap::default());
        let push = |steps: &mut Vec<Step>, step| {
            steps.push(step);
            steps.len() as u32 - 1
        };
        for inst in insts {
            let mut argument = |value| {
                args.extend(Some(value).filter(|value| !args.contains(value)));
                args.iter().position(|&arg| arg == value).expect("it was just added") as u32
            };
            let table = inst.args[0];
            let table =
                matches!(inst.op, Op::Gather { .. } | Op::Slice(_)).then(|| argument(table));
            let mut number = |arg: usize| {
                let value = inst.args[arg];
                *made.entry(value).or_insert_with(|| {
                    let step = literal(value).map(Step::Literal);
                    push(&mut steps, step.unwrap_or_else(|| Step::Element(argument(value), 0)))
                })
            };
            let step = match (&inst.op, table) {
                (Op::Slice(region), Some(table)) => {
                    let axes = region.iter().zip(&*tables[inst.args[0]].shape);
                    let place = axes.fold(0, |place, (span, extent)| place * extent + span.start);
                    Step::Element(table, place)
                }
                (_, Some(table)) => Step::Gather { table, index: number(1) },
                (&Op::Unary(f), _) => Step::Unary(f, number(0)),
                (&Op::Binary(f), _) => Step::Binary(f, [0, 1].map(number)),
                (Op::Select, _) => Step::Select([0, 1, 2].map(number)),
                _ => {
                    let same = number(0);
                    made.insert(inst.outs[0], same);
                    continue;
                }
            };
            let mut out = push(&mut steps, step);
            if inst.is_range_checked(tables) {
                out = push(&mut steps, Step::Checked(tables[inst.outs[0]].dtype, out));
            }
            made.insert(inst.outs[0], out);
        }
        let results = results.iter().map(|result| made[result]).collect();
        (Self { steps: steps.into(), results }, args)
    }

    /// The results, or `None` if an instruction fails or computes a number that is not finite. The
    /// instructions must then be run one by one, to say where.
    #[inline]
    pub fn eval<'a>(&self, arg: impl Fn(usize) -> &'a [f64]) -> Option<SmallVec<[f64; 8]>> {
        let mut made = SmallVec::<[f64; 128]>::new();
        for &step in &self.steps {
            let (of, mut out) = (|position: u32| made[position as usize], [0.0]);
            made.push(match step {
                Step::Literal(number) => number,
                Step::Element(table, place) => arg(table as usize)[place],
                Step::Gather { table, index } => {
                    let index = Some(of(index)).filter(|&index| index >= 0.0)?;
                    *arg(table as usize).get(index as usize)?
                }
                Step::Unary(f, x) => {
                    (f.definition().value)(&mut out, &[of(x)]);
                    Some(out[0]).filter(|y| y.is_finite())?
                }
                Step::Binary(f, [a, b]) => {
                    let (a, b) = (&[of(a)], &[of(b)]);
                    (f.definition().value)(Rows { nest: None, out: &mut out, a, b });
                    Some(out[0]).filter(|y| y.is_finite())?
                }
                Step::Select([condition, a, b]) => of(if of(condition) != 0.0 { a } else { b }),
                Step::Checked(dtype, x) => Some(of(x) + 0.0).filter(|&x| dtype.holds(x))?,
            });
        }
        Some(self.results.iter().map(|&result| made[result as usize]).collect())
    }
}
