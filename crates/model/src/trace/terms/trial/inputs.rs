//! The inputs of a trial: the job's own, moved so that a start at rest or a perfect fit hides nothing.

use super::super::recipe::hash;
use crate::Dataset;
use ebbtide_ir::{DType, Program, Type};
use ebbtide_runtime::{Input, Inputs, Source};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A larger input is not loaded, and random numbers stand in for it.
const LARGEST: usize = 1 << 26;

pub(super) struct Given(BTreeMap<Arc<str>, (Vec<usize>, Values)>);

impl Given {
    /// `program` is the one that was traced last, which knows of all the inputs that either uses.
    pub fn load(dataset: &dyn Dataset, program: &Program) -> Self {
        let load = |(name, ty): (&Arc<str>, &Type)| {
            let is_fixed = ty.dtype != DType::Float || program.shaped_by.contains_key(name);
            (name.clone(), (ty.shape.to_vec(), Values::load(dataset, name, ty, is_fixed)))
        };
        Self(program.inputs.iter().map(load).collect())
    }

    /// Those that a gradient could be taken for.
    pub fn free(&self, program: &Program) -> Vec<Arc<str>> {
        let is_free = |name: &&Arc<str>| {
            let values = &self.0[*name].1;
            values.dtype == DType::Float
                && values.given.is_some()
                && !program.shaped_by.contains_key(*name)
        };
        program.inputs.keys().filter(is_free).cloned().collect()
    }

    /// Those that a program reads, each element moved by random shares of `stir` and of `rounding`.
    pub fn moved(&self, program: &Program, stir: f64, rounding: f64) -> Inputs {
        let input = |name: &Arc<str>| {
            let (shape, values) = self.0[name].clone();
            (name.clone(), Input { shape, source: Arc::new(Values { stir, rounding, ..values }) })
        };
        program.inputs.keys().map(input).collect()
    }
}

/// One input, moved a little.
#[derive(Clone)]
struct Values {
    /// `None` if they cannot be had.
    given: Option<Arc<[f64]>>,
    seed: u64,
    dtype: DType,
    response: Response,
    stir: f64,
    rounding: f64,
}

#[derive(Clone, Copy)]
enum Response {
    /// It shaped the program, or looks like a mask, a count or indices.
    Stays,
    /// Its zeros stay, since they may stand for land.
    Scales,
    /// It is all zeros.
    Shifts,
}

impl Values {
    fn load(dataset: &dyn Dataset, name: &str, ty: &Type, is_fixed: bool) -> Self {
        let given = (is_fixed || ty.elements() <= LARGEST).then(|| dataset.values(name).ok());
        let given = given.flatten().filter(|values| values.len() == ty.elements());
        let response = match given.as_deref() {
            _ if is_fixed => Response::Stays,
            Some(all) if all.iter().all(|&x| x == 0.0) => Response::Shifts,
            Some(all @ [first, _, ..]) if all.iter().all(|x| x == first) => Response::Scales,
            Some(all) if all.iter().all(|x| x.fract() == 0.0) => Response::Stays,
            _ => Response::Scales,
        };
        Self { given, seed: hash(name), dtype: ty.dtype, response, stir: 0.0, rounding: 0.0 }
    }
}

impl Source for Values {
    fn read(&self, start: usize, into: &mut [f64]) -> std::io::Result<()> {
        for (index, x) in (start..).zip(into) {
            let bits = hash((self.seed, index));
            let [a, b] = [bits as u32, (bits >> 32) as u32].map(|x| f64::from(x) / 2f64.powi(32));
            let stand_in = if self.dtype == DType::Float { 0.5 + a } else { a.round() };
            let given = self.given.as_ref().map_or(stand_in, |given| given[index]);
            *x = match self.response {
                Response::Stays => given,
                Response::Scales => given * (1.0 - self.stir * a) * (1.0 + self.rounding * b),
                Response::Shifts => self.stir * a * (1.0 + self.rounding * b),
            };
        }
        Ok(())
    }
}
