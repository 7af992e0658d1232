use ebbtide_compiler::{compile, listings};
use ebbtide_ir::{Program, Sweeps};
use ebbtide_model::{Arrays, Comm, DType, Traced, Type, input, trace};
use ebbtide_runtime::{Error, Goal, Inputs, Local, Options, Outcome, Tensor, run};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A model with its inputs. Gradients are taken for all the inputs that it reads.
#[derive(Clone, Default)]
pub struct Case {
    pub program: Program,
    inputs: BTreeMap<Arc<str>, Tensor>,
}

pub fn with(name: &str, shape: &[usize], elements: &[f64]) -> Case {
    Case::default().with(name, shape, elements)
}

impl Case {
    pub fn with(mut self, name: &str, shape: &[usize], elements: &[f64]) -> Self {
        self.inputs.insert(name.into(), Tensor { shape: shape.into(), elements: elements.into() });
        self
    }

    pub fn on(mut self, ranks: usize, model: impl Fn(&Comm) + Sync) -> Self {
        let add = |arrays: Arrays, (name, x): (&Arc<str>, &Tensor)| {
            arrays.with(name, &x.shape, x.elements.clone())
        };
        let arrays = self.inputs.iter().fold(Arrays::default(), add);
        self.program = trace(ranks, Arc::new(arrays), model).unwrap_or_else(|e| panic!("{e}"));
        self
    }

    pub fn serial(self, model: impl Fn() + Sync) -> Self {
        self.on(1, |_| model())
    }

    pub fn sweeps(&self) -> Vec<Sweeps> {
        // This verifies what each pass makes.
        listings(&self.program, &self.wrt(), ebbtide_ir::Rank(0)).unwrap_or_else(|e| panic!("{e}"));
        compile(&self.program, &self.wrt(), false).unwrap().ranks
    }

    pub fn try_gradient(&self) -> Result<Outcome, Error> {
        self.sweeps();
        self.run(Goal::Gradient { wrt: self.wrt() }, None)
    }

    /// Also checks that differentiating changed nothing of the forward run.
    pub fn gradient(&self) -> Outcome {
        let outcome = self.try_gradient().unwrap_or_else(|e| panic!("{e}"));
        let plain = self.forward();
        assert_eq!(outcome.misfit.to_bits(), plain.misfit.to_bits());
        assert_eq!(format!("{:?}", outcome.outputs), format!("{:?}", plain.outputs));
        outcome
    }

    pub fn forward(&self) -> Outcome {
        self.run(Goal::Forward, None).unwrap_or_else(|e| panic!("{e}"))
    }

    /// The gradient with the fewest snapshots that the planner will accept.
    pub fn frugal_gradient(&self) -> Outcome {
        let goal = || Goal::Gradient { wrt: self.wrt() };
        let Err(Error::Refused(refusal)) = self.run(goal(), Some(1)) else { panic!("1 byte fits") };
        self.run(goal(), Some(refusal.least_bytes)).unwrap_or_else(|e| panic!("{e}"))
    }

    #[track_caller]
    pub fn expect(&self, misfit: f64, gradients: &[(&str, &[f64])]) -> Outcome {
        let outcome = self.gradient();
        assert_close(&[outcome.misfit], &[misfit]);
        for &(name, expected) in gradients {
            assert_close(&outcome.gradients[name].elements, expected);
        }
        outcome
    }

    /// Compares the gradient with differences of the sixth order, in a random direction.
    #[track_caller]
    pub fn expect_differences(&self) -> Outcome {
        const STEP: f64 = 1e-3;
        let outcome = self.gradient();
        for (name, gradient) in &outcome.gradients {
            let direction = random(gradient.elements.len(), 7);
            let misfit = |steps: f64| {
                let mut moved = self.clone();
                let elements = &mut moved.inputs.get_mut(name).unwrap().elements;
                elements.iter_mut().zip(&direction).for_each(|(x, d)| *x += steps * STEP * d);
                moved.forward().misfit
            };
            let across = |steps| (misfit(steps) - misfit(-steps)) / (60.0 * STEP);
            let expected = 45.0 * across(1.0) - 9.0 * across(2.0) + across(3.0);
            let found = dot(&gradient.elements, &direction);
            let tolerance = 1e-9 * (1.0 + expected.abs() + outcome.misfit.abs());
            assert!((found - expected).abs() < tolerance, "{name}: {found}, not {expected}");
        }
        outcome
    }

    fn wrt(&self) -> Vec<Arc<str>> {
        self.program.inputs.keys().cloned().collect()
    }

    fn run(&self, goal: Goal, rank_bytes: Option<u64>) -> Result<Outcome, Error> {
        let inputs: Inputs =
            self.inputs.iter().map(|(k, x)| (k.clone(), x.clone().into())).collect();
        let max_recompute = if rank_bytes.is_some() { 1e9 } else { 2.0 };
        let options =
            Options { goal, rank_bytes, max_recompute, compiled: false, ..Options::default() };
        run(&self.program, &inputs, &options, &Local { threads: Some(1), ..Local::default() })
    }
}

pub fn read(name: &str) -> Traced {
    input(name).read()
}

pub fn floats(shape: &[usize]) -> Type {
    Type::new(DType::Float, shape)
}

/// Numbers between -1 and 1.
pub fn random(count: usize, seed: u64) -> Vec<f64> {
    let mut rng = fastrand::Rng::with_seed(seed);
    (0..count).map(|_| 2.0 * rng.f64() - 1.0).collect()
}

pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    assert_eq!(a.len(), b.len());
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

#[track_caller]
pub fn assert_close(found: &[f64], expected: &[f64]) {
    let close = |(a, b): (&f64, &f64)| (a - b).abs() <= 1e-13 * b.abs().max(1.0);
    let agree = found.len() == expected.len() && found.iter().zip(expected).all(close);
    assert!(agree, "found {found:?}, expected {expected:?}");
}
