//! Forward mode: each value that matters gains a tangent, which is computed beside it.
//!
//! The new program adds the misfit's tangent in place of the misfit, and records each output's in
//! place of that output. Its gradient is therefore the Hessian's product with the direction.

mod activity;
mod arrays;
mod extremes;
mod kinks;
mod loops;
mod messages;
mod roots;
mod solvers;

use crate::unfolded::{Unfolded, line};
use crate::writer::Writer;
use crate::{Error, MISFIT, coverage};
use activity::Activity;
use ebbtide_adjoint::{Derivative, as_powers};
use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// A forward run gives the tangents of these results, or of the misfit and all the outputs.
    Jacobian(Option<Vec<Arc<str>>>),
    /// The gradient is `J' J v`, where `J` is the Jacobian of the residuals.
    GaussNewton,
    /// The gradient is the product with the misfit's Hessian.
    Hessian,
}

/// The input that holds the direction in which another is changed.
pub fn direction_of(input: &str) -> Arc<str> {
    format!("the direction of {input}").into()
}

/// The tangent of a verified program, for a change of the inputs named in `along`.
pub fn tangent(
    program: &ClassedProgram,
    along: &[Arc<str>],
    purpose: &Purpose,
) -> Result<ClassedProgram, Error> {
    let (mut job, results) = match purpose {
        Purpose::Jacobian(results) => (Unfolded::new(program, "jvp"), results.clone()),
        Purpose::GaussNewton => (Unfolded::new(program, "gauss-newton"), Some(vec![MISFIT.into()])),
        Purpose::Hessian => (Unfolded::new(program, "hvp"), Some(vec![MISFIT.into()])),
    };
    let results =
        results.unwrap_or_else(|| job.outputs().into_keys().chain([MISFIT.into()]).collect());
    coverage::require_checked(program, &results)?;
    job.keep_only(&results)?;
    job.drop_adjoint_fields();
    for name in along {
        ebbtide_adjoint::check_input(&program.inputs, name)?;
        if program.shaped_by.contains_key(name) {
            return Err(ebbtide_adjoint::Error::TakenPlain { name: name.to_string() }.into());
        }
        job.program.inputs.insert(direction_of(name), program.inputs[name].clone());
    }
    for Reference { tolerance, .. } in job.program.reference.iter_mut() {
        tolerance.misfit = tolerance.gradient;
    }
    let blocks = job.program.blocks.clone();
    for ranks in job.divisions() {
        let is_second = *purpose == Purpose::Hessian;
        let derivative = match purpose {
            Purpose::Jacobian(_) => Derivative::Tangent,
            Purpose::GaussNewton => Derivative::GaussNewton,
            Purpose::Hessian => Derivative::Curvature,
        };
        ranks.par_iter_mut().for_each(|rank| {
            as_powers(rank, derivative).into_iter().for_each(|powers| *rank = powers);
        });
        let activity = &Activity::new(ranks, along, is_second)?;
        let mains = Vec::from_iter(ranks.iter().map(|rank| (&rank.main, &rank.tables)));
        // The side on which a sign leaves zero is no slope.
        let plain = is_second.then(|| Activity::new(ranks, along, false)).transpose()?;
        let plain = plain.as_ref().unwrap_or(activity);
        let varies = |rank, value| plain.varies(rank, value);
        ebbtide_adjoint::check_loops(&mains, varies, |rank, x| plain.matters(rank, x))?;
        let has_roots = roots::may_move(ranks, activity);
        let minds_kinks = is_second && kinks::may_occur(ranks, activity);
        let verdicts =
            ranks.par_iter_mut().enumerate().map(|(rank, RankProgram { tables, main })| {
                activity.widen(&mut tables.bounds);
                let (tangents, sides, literals, solvers) = Default::default();
                let asked = match &blocks {
                    Blocks::Whole(whole) => Some(whole.asked(main, tables, true)),
                    Blocks::NotAsked | Blocks::Obstacle(_) => None,
                };
                let w = Writer::new(tables);
                *main = Forward {
                    w,
                    rank,
                    activity,
                    purpose,
                    minds_kinks,
                    has_roots,
                    asked,
                    roots: roots::singular(main),
                    still: roots::still(main, |x| activity.varies(rank, x)),
                    tangents,
                    sides,
                    literals,
                    solvers,
                }
                .block(main)?;
                ebbtide_adjoint::prune(main);
                Ok(())
            });
        verdicts.collect::<Vec<_>>().into_iter().collect::<Result<(), Error>>()?;
    }
    Ok(job.fold())
}

/// Writes one rank's tangent.
struct Forward<'a> {
    w: Writer<'a>,
    rank: usize,
    activity: &'a Activity,
    purpose: &'a Purpose,
    minds_kinks: bool,
    /// Whether any rank has a root that may be zero and move.
    has_roots: bool,
    /// On blocks, where kinks count.
    asked: Option<Asked>,
    /// Each has its value's shape. One that is absent is zero, or is of no use.
    tangents: FxHashMap<Value, Value>,
    /// What some values are just past a sign's step, each with how much further that is followed.
    sides: FxHashMap<Value, (Value, usize)>,
    roots: FxHashSet<Value>,
    still: FxHashSet<Value>,
    /// The constants that one number fills.
    literals: FxHashMap<Value, f64>,
    solvers: solvers::Open,
}

impl Forward<'_> {
    fn is_active(&self, value: Value) -> bool {
        self.activity.value(self.rank, value)
    }

    fn tangent(&self, value: Value) -> Option<Value> {
        self.tangents.get(&value).copied()
    }

    fn tangent_or_zeros(&mut self, value: Value) -> Value {
        self.tangent(value).unwrap_or_else(|| self.w.zeros(&self.w.shape(value)))
    }

    fn block(&mut self, block: &Block) -> Result<Block, Error> {
        self.with_tangents(block, &[], &[])
    }

    /// A block that also takes the tangents of `given`, and gives those of `wanted`.
    fn with_tangents(
        &mut self,
        block: &Block,
        given: &[Value],
        wanted: &[Value],
    ) -> Result<Block, Error> {
        let mut params = block.params.clone();
        for &param in given {
            params.push(self.new_tangent(param));
        }
        self.nested(params, |this| {
            block.insts.iter().try_for_each(|inst| this.inst(inst))?;
            this.count_roots(block);
            let tangents = wanted.iter().map(|&result| this.tangent_or_zeros(result));
            Ok(block.results.iter().copied().chain(tangents).collect())
        })
    }

    /// The block that `write` fills, and gives the results of.
    fn nested(
        &mut self,
        params: Vec<Value>,
        write: impl FnOnce(&mut Self) -> Result<Vec<Value>, Error>,
    ) -> Result<Block, Error> {
        let (outer, site) = (std::mem::take(&mut self.w.insts), self.w.site);
        let results = write(self)?;
        self.w.site = site;
        Ok(Block { params, insts: std::mem::replace(&mut self.w.insts, outer), results })
    }

    /// Names a tangent that has yet to be defined.
    fn new_tangent(&mut self, value: Value) -> Value {
        let tangent = self.w.like(value);
        self.tangents.insert(value, tangent);
        tangent
    }

    fn inst(&mut self, inst: &Inst) -> Result<(), Error> {
        let Inst { op, args, outs, site } = inst;
        self.w.site = *site;
        match op {
            array_ops!() => self.array(inst),
            Op::Read { input, selection } => {
                self.w.insts.push(inst.clone());
                if self.is_active(outs[0]) {
                    let op = Op::Read { input: direction_of(input), selection: selection.clone() };
                    let tangent = self.new_tangent(outs[0]);
                    self.w.define(&[tangent], op, args);
                }
            }
            Op::AddMisfit => {
                let Some(tangent) = self.tangent(args[0]) else { return Ok(()) };
                if *self.purpose == Purpose::GaussNewton && !self.is_of_residuals(inst) {
                    return Err(Error::NoResidual(line(self.w.tables, inst)));
                }
                // A term that has blown up may still have a finite tangent.
                let (is_finite, message) = (self.w.is_finite(args[0]), "the misfit is not finite");
                self.w.push(Op::Check { message: message.into() }, &[is_finite], None);
                self.w.push(Op::AddMisfit, &[tangent], None);
            }
            Op::Record { output, .. } => self.record(op, output, args[0]),
            message_ops!() => self.message(inst),
            Op::When { then, otherwise } => self.when(inst, [then, otherwise])?,
            Op::Repeat { body, .. } if self.activity.solver(self.rank, inst) => {
                self.fixed_point(inst, body)?;
            }
            Op::Repeat { body, .. } | Op::TimeLoop { body, .. } => self.looped(inst, body)?,
            Op::Custom { forward, reverse, role } => {
                self.custom(inst, [forward, reverse], *role)?
            }
            #[allow(unreachable_patterns, reason = "the family holds terms and records too")]
            Op::Step | result_ops!() => self.w.insts.push(inst.clone()),
            Op::Fused(_) => unreachable!("kernels are made later"),
        }
        Ok(())
    }

    fn is_of_residuals(&self, inst: &Inst) -> bool {
        line(self.w.tables, inst).contains(AS_RESIDUALS)
    }

    /// A gap, such as land, stays one. Elsewhere the tangent must be finite.
    fn record(&mut self, op: &Op, output: &str, value: Value) {
        let (tangent, w) = (self.tangents.get(&value), &mut self.w);
        let (is_gap, nan) = (w.binary(Binary::NotEqual, value, value), w.float(f64::NAN));
        let mut recorded = w.float(0.0);
        if let Some(&tangent) = tangent {
            // Adding zero settles the sign of a zero, which kernels may choose.
            recorded = w.binary(Binary::Add, tangent, recorded);
            let is_finite = w.is_finite(recorded);
            let is_sound = w.binary(Binary::Or, is_gap, is_finite);
            let message = format!("the tangent of `{output}` is not finite").into();
            w.push(Op::Check { message }, &[is_sound], None);
        }
        let recorded = w.select(is_gap, nan, recorded);
        w.push(op.clone(), &[recorded], None);
    }

    fn when(&mut self, inst: &Inst, branches: [&Block; 2]) -> Result<(), Error> {
        let slots = self.active_slots(&inst.outs);
        let [then, otherwise] = branches
            .map(|branch| self.with_tangents(branch, &[], &picked(&branch.results, &slots)));
        let op = Op::When { then: then?.into(), otherwise: otherwise?.into() };
        self.define_with_tangents(&inst.outs, &slots, op, &inst.args);
        Ok(())
    }

    fn active_slots(&self, values: &[Value]) -> Vec<usize> {
        (0..values.len()).filter(|&slot| self.is_active(values[slot])).collect()
    }

    fn define_with_tangents(&mut self, outs: &[Value], slots: &[usize], op: Op, args: &[Value]) {
        let tangents = Vec::from_iter(slots.iter().map(|&slot| self.new_tangent(outs[slot])));
        self.w.define(&[outs, &tangents].concat(), op, args);
    }
}

fn picked(values: &[Value], slots: &[usize]) -> Vec<Value> {
    slots.iter().map(|&slot| values[slot]).collect()
}
