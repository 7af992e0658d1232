//! When a kernel that walks down the rows can have each value. It is only an estimate, by which
//! sums are put in order, so no kernel has to keep to it.

use ebbtide_ir::{Inst, Op, Tables, Value};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time {
    /// The loops along the row that must end before it. Times are ordered by this first, so that a
    /// stage adds up all the terms that it can make, and a later one need not read their rows.
    stage: usize,
    /// How many rows on it needs the step's incoming cotangents. `None` if it is no cotangent.
    pub lag: Option<isize>,
    /// Its pass over the layers in that stage, if it needs one. The odd ones go down.
    pass: usize,
}

impl Time {
    /// That of the value in another column.
    pub fn moved(self, offset: [isize; 2]) -> Self {
        let lag = self.lag.map(|lag| lag + offset[0]);
        match offset != [0, 0] && self.pass > 0 {
            true => Self { lag, stage: self.stage + 1, pass: 0 },
            false => Self { lag, ..self },
        }
    }

    pub fn goes_up(self) -> bool {
        self.pass > 0 && self.pass.is_multiple_of(2)
    }

    fn with(self, other: Self) -> Self {
        let (stage, pass) = (self.stage, self.pass).max((other.stage, other.pass));
        Self { lag: self.lag.max(other.lag), stage, pass }
    }

    fn going(self, up: bool) -> Self {
        let pass = self.pass.max(1);
        Self { pass: pass + usize::from(pass.is_multiple_of(2) != up), ..self }
    }

    fn after_pass(self) -> Self {
        Self { pass: self.pass + usize::from(self.pass > 0), ..self }
    }
}

pub struct Times(FxHashMap<Value, Time>);

impl Times {
    pub fn new(cotangents: &[Value]) -> Self {
        Self(cotangents.iter().map(|&x| (x, Time { lag: Some(0), ..Time::default() })).collect())
    }

    pub fn of(&self, value: Value) -> Time {
        self.0.get(&value).copied().unwrap_or_default()
    }

    pub fn learn(&mut self, inst: &Inst, tables: &Tables) {
        let ready = inst.uses().map(|x| self.of(x)).fold(Time::default(), Time::with);
        let time = match inst.op {
            Op::Window { ref offset } if tables[inst.outs[0]].is_field => {
                ready.moved(*offset.last_chunk().expect("a field has rows and columns"))
            }
            Op::Cumsum { reverse, .. } => ready.going(reverse),
            Op::Tridiagonal { .. } => ready.going(false).going(true),
            Op::Reduce { .. } => ready.going(false).after_pass(),
            Op::Slice(_) => ready.after_pass(),
            _ => ready,
        };
        self.0.extend(inst.outs.iter().map(|&out| (out, time)));
    }
}
