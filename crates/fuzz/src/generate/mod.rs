//! Writes a random program from a seed.
//!
//! Each rank is written in turn from two streams of random numbers. The *shared* stream is the same
//! on all ranks, and decides what they must agree on: loops, messages and outputs. So no draw from
//! it may depend on the rank or on the *own* stream, which decides the arithmetic in between.

mod arrays;
mod control;
mod halos;
mod layouts;
mod meetings;
mod messages;
mod queues;
mod states;
mod sums;

use ebbtide_ir::*;
use ebbtide_runtime::Tensor;
use fastrand::Rng;
use std::collections::BTreeMap;
use std::sync::Arc;

const RECORDS: usize = 9;
/// `holed` has NaNs, as land does, and `forcing` is read a record at a time.
const INPUTS: [(&str, &[usize]); 5] = [
    ("field", &[5, 12, 40]),
    ("surface", &[12, 40]),
    ("holed", &[12, 40]),
    ("scalar", &[]),
    ("forcing", &[RECORDS, 12, 40]),
];

pub struct Case {
    pub program: Program,
    pub inputs: BTreeMap<Arc<str>, Tensor>,
}

/// A way to hide a slope from the chain rule. The engine must give that slope, or no gradient.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trap {
    /// A function with a rule reads a value that is not its argument.
    Closure,
    /// A finite value is made of an infinity that no mask explains.
    Pole,
}

pub fn generate(seed: u64, trap: Option<Trap>) -> Case {
    ebbtide_compiler::verify_every_pass();
    let mut rng = Rng::with_seed(seed);
    let ranks = [1, 1, 2, 2, 3, 3, 4, 5, 7][rng.usize(..9)];
    // Ranks with the same arithmetic share kernels, though their extents differ.
    let (shared, own, alike) = (rng.fork(), rng.fork(), rng.u8(..3) > 0);
    let (layers, widest) = (rng.usize(1..=5), [3, 3, 9, 9, 20, 36][rng.usize(..6)]);
    let write = |rank| {
        let rows = if rng.u8(..30) == 0 { 0 } else { rng.usize(1..=6) };
        let extents = [layers, rows, rng.usize(1..=widest)];
        let own = if alike { own.clone() } else { rng.fork() };
        let author =
            Author { shared: shared.clone(), own, rank, ranks, extents, ..Author::default() };
        let (has_halos, has_meetings) = (seed.is_multiple_of(2), seed % 3 == 1 || trap.is_some());
        let author = Author { has_halos, has_meetings, has_speeds: seed % 9 != 1, trap, ..author };
        author.main().unwrap_or_else(|error| panic!("seed {seed} is ill typed: {error}"))
    };
    let mut program = Program { ranks: (0..ranks).map(write).collect(), ..Program::default() };

    let mut inputs = BTreeMap::new();
    for (name, shape) in INPUTS {
        let ty = Type::new(DType::Float, shape);
        let element = |_| match rng.u8(..16) {
            0..4 if name == "holed" => f64::NAN,
            4 => 0.0,
            _ => 2.0 * rng.f64() - 1.0,
        };
        let elements = (0..ty.elements()).map(element).collect();
        inputs.insert(name.into(), Tensor { shape: shape.into(), elements });
        program.inputs.insert(name.into(), ty);
        if rng.u8(..4) > 0 || (name == "forcing" && program.default_wrt.is_empty()) {
            program.default_wrt.push(name.into());
        }
    }
    Case { program, inputs }
}

/// The output in which a rank records what an open choice gave it, for the reference to follow.
pub fn choice_name(rank: usize, outcome: Value) -> String {
    format!("choice {outcome} of rank {rank}")
}

/// Writes one rank.
#[derive(Default)]
struct Author {
    b: Builder,
    shared: Rng,
    own: Rng,
    rank: usize,
    ranks: usize,
    /// The layers, rows and columns of this rank's tile.
    extents: [usize; 3],
    /// The finite float arrays in scope.
    pool: Vec<Value>,
    /// Those of the current block that nothing uses yet.
    unused: Vec<Value>,
    /// What the current block has started, and will finish at some later point.
    pending: Vec<messages::Pending>,
    step: Option<Value>,
    /// Outputs have one row a step, so an inner loop records nothing.
    in_repeat: bool,
    names: u64,
    has_halos: bool,
    has_meetings: bool,
    /// Their kinks are so common that they would hide any other that is not counted.
    has_speeds: bool,
    trap: Option<Trap>,
}

impl Author {
    fn main(mut self) -> Built<RankProgram> {
        let [nz, ny, nx] = self.extents;
        for shape in [&[nz, ny, nx][..], &[ny, nx], &[nz, ny, nx]] {
            let x = self.read(shape)?;
            self.keep(x);
        }
        for _ in 0..[0, 1, 1, 1, 2, 3][self.shared.usize(..6)] {
            self.statements(2)?;
            self.time_loop()?;
        }
        self.statements(3)?;
        self.finish_all()?;
        self.unused.push(self.pool[self.pool.len() - 1]);
        while let Some(x) = self.unused.pop() {
            self.misfit(x)?;
        }
        self.b.finish()
    }

    fn statements(&mut self, most: usize) -> Built<()> {
        for _ in 0..self.shared.usize(..=most) {
            self.b.set_site(&format!("statement:{}", self.shared.u16(..)));
            let may_nest = self.b.depth() < 3;
            match self.shared.u8(..20) {
                0..3 if self.has_halos => self.halos()?,
                0..5 => self.exchange()?,
                5..8 if !self.in_repeat => self.open_choice()?,
                5..10 => self.sum()?,
                10 | 11 if may_nest => self.shared_when()?,
                12 if may_nest => self.shared_repeat()?,
                13 if !self.in_repeat => self.record()?,
                14 => self.pick_then(Self::misfit)?,
                15 | 16 if may_nest => self.tangled_sums()?,
                17 if self.has_meetings && !self.in_repeat => self.overwritten_sum()?,
                18 | 19 if self.has_meetings && !self.in_repeat && self.ranks > 2 => {
                    self.queue()?
                }
                _ => self.arithmetic(12)?,
            }
            self.arithmetic(2)?;
            self.finish_some()?;
        }
        Ok(())
    }

    /// Weights that differ from cell to cell make a misplaced cotangent show.
    fn misfit(&mut self, x: Value) -> Built<()> {
        let weights = self.numbers(&self.shape(x))?;
        let term = self.b.binary(Binary::Mul, x, weights)?;
        let term = if self.own.bool() { self.b.unary(Unary::Sin, term)? } else { term };
        self.b.add_misfit(term)
    }

    /// Neighbouring ranks' parts overlap, and the last row is left unwritten.
    fn record(&mut self) -> Built<()> {
        let (name, columns) = (format!("output {}", self.fresh()), self.shared.usize(1..4));
        let x = self.exactly(&[2, columns])?;
        let place = [(self.rank..self.rank + 2).into(), (0..columns).into()];
        self.b.record(&name, &[self.ranks + 2, columns], &place, x)
    }

    /// A number that all ranks agree on, and that no other statement has.
    fn fresh(&mut self) -> u64 {
        self.names += 1;
        self.names + 1
    }

    fn shape(&self, x: Value) -> Arc<[usize]> {
        self.b.type_of(x).shape.clone()
    }

    fn keep(&mut self, x: Value) {
        self.pool.push(x);
        self.unused.push(x);
    }

    /// An array in scope, most often one that would otherwise go unused.
    fn pick(&mut self) -> Value {
        let (draws, wants_unused) = ([self.own.f64(), self.own.f64()], self.own.u8(..3) > 0);
        match self.unused.pop_if(|_| wants_unused) {
            Some(x) => x,
            None => self.pool[(draws[0].max(draws[1]) * self.pool.len() as f64) as usize],
        }
    }

    fn pick_then<T>(&mut self, then: impl FnOnce(&mut Self, Value) -> Built<T>) -> Built<T> {
        let x = self.pick();
        then(self, x)
    }

    /// `x op number`.
    fn with(&mut self, x: Value, op: Binary, number: f64) -> Built<Value> {
        let number = self.b.float(number);
        self.b.binary(op, x, number)
    }

    /// `n op whole`, as an integer or a truth.
    fn with_int(&mut self, n: Value, op: Binary, whole: usize) -> Built<Value> {
        let whole = self.b.int(whole as i64)?;
        self.b.binary(op, n, whole)
    }
}
