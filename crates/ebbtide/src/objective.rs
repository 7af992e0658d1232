//! Many gradients of one problem, as an optimiser asks for them.

use crate::side_by_side::{in_member, side_by_side};
use crate::{Client, Error, Options, Outcome, Problem, Program, Result, Tensor, Watch};
use ebbtide_client::{Given, Memo, Traffic};
use ebbtide_ir::{Block, RankProgram, Reference, WholeGrid};
use ebbtide_protocol::{Upload, stored};
use rayon::prelude::*;
use std::sync::Arc;

/// A problem whose `wrt` inputs take one value after another. [`crate::Client::evaluate`] encodes
/// its program once, and hashes and sends only the inputs that have changed.
pub struct Objective {
    pub(crate) problem: Problem,
    pub(crate) options: Options,
    pub(crate) memo: Memo,
    /// The ranks' programs, without their source positions.
    instructions: Vec<Upload>,
    /// The program as it was given, and what stands for its comparison in the same way.
    given: Arc<Program>,
    comparison: Vec<Upload>,
}

impl Objective {
    pub fn new(problem: Problem, options: Options) -> Result<Self> {
        problem.check(&options.gradient_goal())?;
        let problem =
            Problem { program: options.applied_to(&problem.program), ..problem.pinned()? };
        let program = problem.program.as_ref();
        let ranks = (0..program.ranks.len()).into_par_iter();
        let mut instructions: Vec<_> = ranks.map(|rank| hash_of(program.rank(rank), &[])).collect();
        // Blocks give other bits than plain ranks do.
        if let ebbtide_ir::Blocks::Whole(whole) = &program.blocks {
            let WholeGrid { frame, program, .. } = &**whole;
            instructions
                .extend([hash_of(program.clone(), &[]), Upload::of(&stored::naming(frame))]);
        }
        let mut comparison = Vec::new();
        if let Some(reference) = &program.reference {
            let Reference { ranks, own_lines, excused_checks, .. } = reference;
            comparison = ranks.par_iter().map(|rank| hash_of(rank.clone(), own_lines)).collect();
            comparison.push(Upload::of(&stored::naming(excused_checks)));
        }
        let (given, memo) = (problem.program.clone(), Memo::default());
        for (name, input) in problem.read_inputs()? {
            if let Given::Streamed(_) = input {
                memo.input(name, input)?;
            }
        }
        Ok(Self { problem, options, memo, instructions, given, comparison })
    }

    /// Whether the gradients from now on are compared with a run on other ranks, as they are at first
    /// if the program has one. That changes none of their bits.
    pub fn set_compared(&mut self, is_wanted: bool) {
        if self.given.reference.is_some() && is_wanted != self.is_compared() {
            self.problem.program =
                if is_wanted { self.given.clone() } else { self.given.uncompared().into() };
            self.memo.forget_program();
        }
    }

    /// Compares the gradients from now on, within these tolerances where the program's own are less.
    pub fn compare_within(&mut self, misfit: f64, gradient: f64) {
        if self.given.reference.is_some() {
            self.problem.program = self.given.compared_within(misfit, gradient).into();
            self.memo.forget_program();
        }
    }

    /// The model at its present values, for other products than the gradient.
    pub fn linearization(&self) -> Result<crate::Linearization> {
        self.linearized(None)
    }

    /// The same for a search, whose products are listed with its gradients.
    pub fn linearization_in_series(&self) -> Result<crate::Linearization> {
        self.linearized(self.options.series.clone())
    }

    fn linearized(&self, series: Option<String>) -> Result<crate::Linearization> {
        let problem = Problem { program: self.given.clone(), ..self.problem.clone() };
        crate::Linearization::new(problem, Options { series, ..self.options.clone() })
    }

    pub fn is_compared(&self) -> bool {
        self.problem.program.reference.is_some()
    }

    pub fn wrt(&self) -> Vec<Arc<str>> {
        self.problem.wrt(&self.options.gradient_goal()).to_vec()
    }

    /// An input as it now stands, unless it is streamed.
    pub fn elements(&self, name: &str) -> Option<&[f64]> {
        self.problem.inputs.get(name).map(|input| &input.elements[..])
    }

    /// Gives new elements, in row-major order, to an input that did not shape the program.
    pub fn set(&mut self, name: &str, elements: &[f64]) -> Result<()> {
        let Problem { program, inputs, .. } = &mut self.problem;
        let Some((name, ty)) = program.given_inputs().find(|(known, _)| ***known == *name) else {
            return Err(Error::Input(format!("the model reads no input `{name}`")));
        };
        if program.shaped_by.contains_key(name) {
            return Err(Error::Input(format!("`{name}` shaped the program, so it cannot change")));
        }
        let (held, given) = (ty.elements(), elements.len());
        if held != given {
            return Err(Error::Input(format!("`{name}` has {held} elements, not {given}")));
        }
        let is_same = |old: &Tensor| {
            old.elements.iter().zip(elements).all(|(a, b)| a.to_bits() == b.to_bits())
        };
        if !inputs.get(name).is_some_and(is_same) {
            inputs.insert(
                name.clone(),
                Tensor { shape: ty.shape.to_vec(), elements: elements.into() },
            );
            self.memo.forget(name);
        }
        Ok(())
    }

    /// Undoes [`set`](Self::set) for an input that was streamed.
    pub fn stream_again(&mut self, name: &str) {
        if self.problem.streams.contains_key(name) && self.problem.inputs.remove(name).is_some() {
            self.memo.forget(name);
        }
    }

    /// The name under which the cluster groups the gradients from now on.
    pub fn set_series(&mut self, series: String) {
        self.options.series = Some(series);
    }

    /// A hash of all that decides the gradient's bits. Unlike a job's id, it stays the same when
    /// the model's lines move in their file.
    pub fn fingerprint(&self) -> String {
        let (program, inputs) = (&self.problem.program, self.problem.read_inputs());
        let hash = |(name, input): (&str, Given)| Upload {
            hash: self.memo.input(name, input).expect("`new` has read the streams").checksum,
            len: size_of::<f64>() as u64 * input.shape().iter().product::<usize>() as u64,
        };
        let values: Vec<_> =
            inputs.expect("`new` has checked them").into_par_iter().map(hash).collect();
        let version = ebbtide_runtime::numerics_version();
        // A gradient must not stand in for one that is to be compared more strictly.
        let tolerance = program
            .reference
            .as_ref()
            .map(|x| Upload::of(&stored::naming(&(x.tolerance, x.is_forward))));
        let comparison = self.comparison.iter().filter(|_| self.is_compared()).chain(&tolerance);
        let instructions = Vec::from_iter(self.instructions.iter().chain(comparison));
        let all = (version, instructions, &program.inputs, values, self.wrt());
        stored::name_of(&all).to_string()
    }

    /// The gradients of several, from jobs that run side by side.
    pub fn evaluate_all(all: &[&Self], client: &Client, watch: Watch) -> Result<Vec<Outcome>> {
        side_by_side(all.len(), watch, |number, watch| {
            client.evaluate(all[number], watch).map_err(in_member(number, all.len()))
        })
    }

    pub fn traffic(&self) -> Traffic {
        self.memo.traffic()
    }
}

/// Of all that a job's id covers of a rank but its source positions. Of those it keeps only which are
/// among the `own_lines`.
fn hash_of(mut rank: RankProgram, own_lines: &[Arc<str>]) -> Upload {
    fn forget_lines(block: &mut Block, is_own: &[bool]) {
        for inst in &mut block.insts {
            inst.site.line = u32::from(is_own.get(inst.site.line as usize) == Some(&true));
            inst.op.blocks_mut().for_each(|block| forget_lines(block, is_own));
        }
    }
    let is_own = Vec::from_iter(rank.tables.sites.drain(..).map(|site| own_lines.contains(&site)));
    forget_lines(&mut rank.main, &is_own);
    Upload::of(&stored::naming(&rank))
}
