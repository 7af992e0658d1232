//! Random models in the style of an ocean code, with their axes in any order.
//!
//! The passes that rewrite layouts work only on loops. So each model is compared with the same
//! steps written out one after another: the same bits forward, and the same gradient to rounding.

use ebbtide_compiler::{Pass, listings};
use ebbtide_ir::{Program, Rank};
use ebbtide_model::{
    Arrays, Comm, Continuation, DType, Index, Reduction, Traced, Type, add_own_misfit, for_loop,
    full, input, record, select, stack, time_loop, trace, tridiagonal, when,
};
use ebbtide_runtime::{Goal, Inputs, Local, Options, Outcome, Tensor, run};
use fastrand::Rng;
use std::sync::Arc;

/// The model's own axes. `TIME` and `TRACER` may be absent.
const LAYER: usize = 2;
const TIME: usize = 3;
const TRACER: usize = 4;

/// Two fields, and the time index.
type State = ([Traced; 2], Traced);

struct Model {
    seed: u64,
    extents: [usize; 5],
    /// The axes that the fields have, in their order.
    order: Vec<usize>,
    steps: u64,
    /// How the time index advances.
    clock: usize,
}

/// One step, as it is traced.
struct Step<'a> {
    model: &'a Model,
    comm: &'a Comm,
    rng: Rng,
    has_loops: bool,
    now: Traced,
    fields: [Traced; 2],
}

fn range(start: usize, len: usize) -> Index {
    (start..start + len).into()
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let extents = [9..22, 9..22, 3..11, 2..5, 2..4].map(|extents| rng.usize(extents));
        let mut order = vec![0, 1, LAYER];
        order.extend(rng.bool().then_some(TIME));
        order.extend((rng.u8(..4) == 0).then_some(TRACER));
        if rng.bool() {
            rng.shuffle(&mut order);
        }
        Self { seed, extents, order, steps: rng.u64(1..6), clock: rng.usize(..5) }
    }

    fn shape(&self) -> Vec<usize> {
        self.order.iter().map(|&axis| self.extents[axis]).collect()
    }

    fn inputs(&self) -> [(&'static str, Tensor); 3] {
        let mut rng = Rng::with_seed(self.seed);
        let map = self.order.iter().map(|&axis| if axis < LAYER { self.extents[axis] } else { 1 });
        [("a", self.shape()), ("b", self.shape()), ("map", map.collect())].map(|(name, shape)| {
            let mut number = |_| if rng.u8(..20) == 0 { -0.0 } else { rng.f64() - 0.5 };
            let elements = (0..shape.iter().product::<usize>()).map(&mut number).collect();
            (name, Tensor { shape, elements })
        })
    }

    fn program(&self, has_loops: bool) -> Program {
        let add = |all: Arrays, (name, x): (&str, Tensor)| all.with(name, &x.shape, x.elements);
        let arrays = self.inputs().into_iter().fold(Arrays::default(), add);
        let model = |comm: &Comm| {
            let start = (["a", "b"].map(|name| input(name).read()), Traced::from(1));
            let step = |state, n| self.step(comm, has_loops, state, n);
            let (fields, now) = match has_loops {
                true => time_loop(self.steps, start, step),
                false => (0..self.steps).fold(start, |state, n| step(state, n.into())),
            };
            record("a", fields[0]);
            record("b", fields[1]);
            let last = self.index(|axis| if axis == TIME { now.into() } else { (..).into() });
            add_own_misfit((fields[0].get(&last) + 0.5).pow(2));
            add_own_misfit(fields[1].sin());
        };
        trace(1, Arc::new(arrays), model).unwrap_or_else(|e| panic!("seed {}: {e}", self.seed))
    }

    fn index(&self, item: impl FnMut(usize) -> Index) -> Vec<Index> {
        self.order.iter().copied().map(item).collect()
    }

    fn step(&self, comm: &Comm, has_loops: bool, (fields, before): State, n: Traced) -> State {
        let levels = self.extents[TIME];
        let now = match self.clock {
            0 | 1 => (before + 1) % levels,
            2 => (n * 2 + 1) % levels,
            3 => (n * n) % levels,
            _ => select(n.lt(2), n, before),
        };
        let rng = Rng::with_seed(!self.seed);
        let mut step = Step { model: self, comm, rng, has_loops, now, fields };
        (0..step.rng.usize(3..9)).for_each(|_| step.statement());
        (step.fields, now)
    }
}

impl Step<'_> {
    fn statement(&mut self) {
        let target = self.rng.usize(..2);
        let (x, axes) = (self.fields[target], self.model.order.len());
        let layers = self.model.order.iter().position(|&axis| axis == LAYER).unwrap() as isize;
        let any = self.rng.usize(..axes) as isize;
        self.fields[target] = match self.rng.u8(..26) {
            0 => {
                tridiagonal(0.1, 2.0 + self.fields[0].sin(), self.fields[1].tanh() * 0.2, x, layers)
            }
            1 => x + 0.1 * self.fields[1 - target].cumsum(layers),
            2 => x - 0.1 * x.reduce(Reduction::Sum, &[any], true),
            3 | 4 => x * (1.0 + input("map").read()),
            5 => self.padded(x, any),
            6 => self.loop_over_layers(x),
            7 => {
                let (other, now) = (self.boxes(x), self.now);
                when(now.lt(1), || other.sin(), || x)
            }
            8 => x + 1e-3 * self.comm.sum(x.sin()),
            9 => self.through_a_message(x),
            10 => stack(&[x.cos(), x], any).sum_along(any) * 0.5,
            11 => x.moveaxis(any, 0).tanh().moveaxis(0, any) + 0.3 * x.roll(1, any),
            _ => self.boxes(x),
        };
    }

    /// The lengths of a box, by the model's axes. `None` is a single position.
    fn lengths(&mut self) -> [Option<usize>; 5] {
        let thin = self.rng.usize(..8);
        std::array::from_fn(|axis| match self.model.extents[axis] {
            _ if axis == TIME => (self.rng.u8(..8) == 0).then_some(self.model.extents[TIME]),
            _ if axis == thin || axis == TRACER && self.rng.bool() => {
                self.rng.choice([None, Some(2)])?
            }
            extent => Some(extent - self.rng.usize(..extent.min(5))),
        })
    }

    fn place(&mut self, lengths: [Option<usize>; 5]) -> Vec<Index> {
        let model = self.model;
        model.index(|axis| {
            let extent = model.extents[axis];
            let spare = extent - lengths[axis].unwrap_or(1);
            let start = if self.rng.bool() {
                self.rng.usize(..=spare)
            } else {
                self.rng.usize(..=spare.min(2))
            };
            match lengths[axis] {
                None if axis == TIME && (model.clock != 1 || self.rng.u8(..4) > 0) => {
                    ((self.now + start) % extent).into()
                }
                None => start.into(),
                Some(len) if start > 0 && self.rng.u8(..20) == 0 => {
                    let (last, end) = ((start + len - 1) as isize, start as isize - 1);
                    Index::Range { start: Some(last), stop: Some(end), step: -1 }
                }
                Some(len) => range(start, len),
            }
        })
    }

    /// Writes a box from others of the same size.
    fn boxes(&mut self, x: Traced) -> Traced {
        let lengths = self.lengths();
        let [a, b] = self.fields.map(|field| field.get(&self.place(lengths)));
        let place = self.place(lengths);
        let part = match self.rng.u8(..8) {
            0 => a,
            1 => 2.0 * a - b,
            2 => self.rng.choice([0.0, -0.0, 0.25]).unwrap().into(),
            3 => x.get(&place),
            _ => a.sin() * b + 0.5 * a,
        };
        match self.rng.u8(..6) {
            0 => x * 0.5 + full(&x.shape(), 0.0).set(&place, part),
            1 | 2 => x.add_at(&place, part),
            3 => (x * 0.9).set(&place, part).sin(),
            _ => x.set(&place, part),
        }
    }

    fn padded(&mut self, x: Traced, axis: isize) -> Traced {
        let how = self.rng.choice([Continuation::Edge, Continuation::Wrap, Continuation::Reflect]);
        let wide = x.moveaxis(axis, -1).extend(&[(1, 1)], how.unwrap()).moveaxis(-1, axis);
        let extent = x.shape()[axis as usize];
        0.5 * (wide.narrow(axis, 0..extent) + wide.narrow(axis, 2..extent + 2))
    }

    fn loop_over_layers(&mut self, x: Traced) -> Traced {
        let model = self.model;
        let layer =
            |k: Traced| model.index(|axis| if axis == LAYER { k.into() } else { (..).into() });
        let turn = |x: Traced, k: Traced| {
            x.set(&layer(k + 1), x.get(&layer(k + 1)) + 0.5 * x.get(&layer(k)).sin())
        };
        let turns = model.extents[LAYER] as u64 - 1;
        match self.has_loops {
            true => for_loop(turns, x, turn),
            false => (0..turns).fold(x, |x, k| turn(x, k.into())),
        }
    }

    fn through_a_message(&mut self, x: Traced) -> Traced {
        let strip =
            |start| self.model.index(|axis| if axis == 0 { range(start, 2) } else { (..).into() });
        let sent = x.get(&strip(5));
        self.comm.send(sent, 0, 1);
        let received = self.comm.recv(&Type::new(DType::Float, &sent.shape()), 0, 1);
        x.set(&strip(0), received.data)
    }
}

fn gradient(model: &Model, program: &Program, compiled: bool) -> Outcome {
    let inputs = model.inputs().into_iter().filter(|x| program.inputs.contains_key(x.0));
    let inputs: Inputs = inputs.map(|(name, x)| (name.into(), x.into())).collect();
    let goal = Goal::Gradient { wrt: program.inputs.keys().cloned().collect() };
    let options = Options { goal, compiled, ..Options::default() };
    let local = Local { threads: Some(1), ..Local::default() };
    run(program, &inputs, &options, &local).unwrap_or_else(|e| panic!("seed {}: {e}", model.seed))
}

/// The passes that change a program. Every pass's result is verified on the way.
fn passes_at_work(model: &Model, program: &Program) -> Vec<Pass> {
    let texts =
        listings(program, &["a"], Rank(0)).unwrap_or_else(|e| panic!("seed {}: {e}", model.seed));
    let operations = |text: &str| {
        let names = text.lines().filter_map(|line| line.split_once(" = ")?.1.split_once('('));
        Vec::from_iter(names.map(|name| name.0.to_owned()))
    };
    let mut before = operations(&format!("{:#}", program.ranks[0]));
    let early = texts.iter().take_while(|(pass, _)| *pass != Pass::Hoist);
    let changed =
        early.filter(|(_, text)| std::mem::replace(&mut before, operations(text)) != before);
    changed.map(|(pass, _)| *pass).collect()
}

/// `EBBTIDE_SEEDS=200..5000` tries other seeds.
fn seeds(usual: &str) -> std::ops::Range<u64> {
    let range = std::env::var("EBBTIDE_SEEDS").unwrap_or(usual.into());
    let (first, end) = range.split_once("..").expect("EBBTIDE_SEEDS is a range, such as 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn a_rewritten_model_agrees_with_its_steps_written_out() {
    let mut at_work = Vec::new();
    for seed in seeds("0..150") {
        let model = Model::new(seed);
        let [looped, plain] = [true, false].map(|has_loops| model.program(has_loops));
        assert_eq!(passes_at_work(&model, &plain), [], "seed {seed}");
        at_work.extend(passes_at_work(&model, &looped));

        let [found, expected] = [looped, plain].map(|program| gradient(&model, &program, false));
        let bits = |x: &Tensor| Vec::from_iter(x.elements.iter().map(|x| x.to_bits()));
        assert_eq!(found.misfit.to_bits(), expected.misfit.to_bits(), "seed {seed}");
        for (name, output) in &expected.outputs {
            assert!(bits(&found.outputs[name]) == bits(output), "seed {seed}: {name} differs");
        }
        for (name, expected) in &expected.gradients {
            let scale = expected.elements.iter().fold(1.0, |most, x| x.abs().max(most));
            let mut pairs = found.gradients[name].elements.iter().zip(&expected.elements);
            assert!(pairs.all(|(a, b)| (a - b).abs() < 1e-12 * scale), "seed {seed}: {name}");
        }
    }
    for pass in [Pass::Unroll, Pass::Rotate, Pass::Arrange, Pass::Windows] {
        assert!(at_work.iter().filter(|&&other| other == pass).count() >= 5, "{pass} did little");
    }
}

#[test]
fn its_kernels_have_the_bits_of_the_interpreter() {
    for seed in seeds("0..6") {
        let model = Model::new(seed);
        let program = model.program(true);
        let [found, expected] = [true, false].map(|compiled| gradient(&model, &program, compiled));
        assert_eq!(found.checksum(), expected.checksum(), "seed {seed}");
    }
}

/// How many times a step's work is written out, if it scans along these axes.
fn parts(shape: &[usize], scanned: &[isize]) -> usize {
    let arrays = Arrays::default().with("a", shape, vec![1.0; shape.iter().product()]);
    let model = |_: &Comm| {
        let step = |x: Traced, _| scanned.iter().fold(x.tanh(), |x, &axis| x.cumsum(axis));
        add_own_misfit(time_loop(3, input("a").read(), step));
    };
    let program = trace(1, Arc::new(arrays), model).unwrap();
    let texts = listings(&program, &["a"], Rank(0)).unwrap();
    let (_, arranged) = texts.iter().find(|(pass, _)| *pass == Pass::Arrange).unwrap();
    arranged.matches("tanh(").count()
}

#[test]
fn no_array_is_split_into_so_many_parts_that_compiling_seems_to_hang() {
    assert_eq!(parts(&[20, 10, 62, 67], &[1]), 20);
    assert_eq!(parts(&[4, 10, 62, 67], &[0, 1]), 1);
    assert_eq!(parts(&[8, 4, 10, 64, 67], &[0, 2]), 1);
    assert_eq!(parts(&[12, 12, 12, 20, 20], &[2]), 1);
}
