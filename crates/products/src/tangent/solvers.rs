//! The tangent of a solution solves an equation of the same kind, and is written as the library writes
//! any such solve. Its own gradient is then exact too, and never goes through an iteration.

use super::extremes::sum_and_share;
use super::{Forward, Purpose};
use crate::Error;
use crate::unfolded::{line, retain};
use ebbtide_ir::elementwise::Writer as _;
use ebbtide_ir::*;
use rustc_hash::FxHashMap;

// What sets the messages of each kind of copy apart.
const SOLVING: u64 = 1;
const RESTATING: u64 = 2;
const JUDGING: u64 = 3;

/// The linear solves that have begun.
#[derive(Default)]
pub struct Open {
    /// Each [`Role::Solver`], by its output.
    solvers: FxHashMap<Value, Inst>,
    /// By the solution, as the residual uses it.
    residuals: FxHashMap<Value, Residual>,
}

struct Residual {
    solver: Inst,
    /// The zeros that stand for the solution's tangent.
    unknown: Value,
    /// Where its instructions begin, in the block that is being written.
    start: usize,
}

pub fn is_fixed_point(body: &Block) -> bool {
    most_turns(body).is_some()
}

fn most_turns(body: &Block) -> Option<u64> {
    body.insts
        .iter()
        .find_map(|inst| if let Op::FixedPoint { most } = inst.op { Some(most) } else { None })
}

/// The place in a fixed point's state of the number that ends its series.
fn signal(body: &Block) -> usize {
    let mark = body.insts.iter().find(|inst| matches!(inst.op, Op::FixedPoint { .. }));
    let place = mark.and_then(|mark| body.params[1..].iter().position(|&x| x == mark.args[0]));
    place.expect("it has been verified")
}

/// Whether a solver has used its right side by the time that it has its result. Tests follow that.
fn hears(solver: &Block, right: Value) -> bool {
    let last = solver.insts.iter().position(|inst| inst.outs.contains(&solver.results[0]));
    let insts = solver.insts[..last.map_or(0, |last| last + 1)].to_vec();
    Block { insts, results: solver.results.clone(), ..Block::default() }.captures().contains(&right)
}

fn without_results(mut block: Block) -> Block {
    retain(&mut block, &|inst| {
        !matches!(inst.op, Op::AddMisfit | Op::Record { .. } | Op::CountKinks)
    });
    block
}

fn alone(inst: Inst) -> Block {
    Block { params: Vec::new(), results: inst.outs.clone(), insts: vec![inst] }
}

impl Forward<'_> {
    pub fn custom(
        &mut self,
        inst: &Inst,
        [forward, rule]: [&Block; 2],
        role: Role,
    ) -> Result<(), Error> {
        let Inst { args, outs, .. } = inst;
        let is_needed = self.activity.solver(self.rank, inst);
        self.w.insts.push(inst.clone());
        match role {
            Role::Solver if forward.results.len() == 1 => {
                self.solvers.solvers.insert(outs[0], inst.clone());
            }
            Role::Solution if is_needed => self.solution(inst)?,
            Role::Test | Role::Series => {
                for (&arg, &out) in args.iter().zip(outs) {
                    self.tangents.extend(self.tangent(arg).map(|tangent| (out, tangent)));
                }
                // No reverse pass will make the test.
                if is_needed && matches!(self.purpose, Purpose::Jacobian(_)) {
                    self.undifferentiated(|this| {
                        this.w.inline(rule, &args.repeat(3), JUDGING);
                        Ok(Vec::new())
                    })?;
                }
            }
            Role::Model if is_needed && let Some(parts) = sum_and_share(self.w.tables, inst) => {
                self.over_ranks(inst, rule, parts);
            }
            Role::Model | Role::Solver | Role::Solution => {}
        }
        Ok(())
    }

    /// Notes the start of a residual, if `found` is what a solver gave.
    pub fn begin_residual(&mut self, found: Value, solution: Value) {
        if let Some(solver) = self.solvers.solvers.remove(&found) {
            let unknown = self.w.zeros(&self.w.shape(solution));
            self.tangents.extend(self.is_active(solution).then_some((solution, unknown)));
            let start = self.w.insts.len();
            self.solvers.residuals.insert(solution, Residual { solver, unknown, start });
        }
    }

    /// With `A x = b`, `A dx = db - dA x`. That is the residual's tangent for `dx = 0`.
    fn solution(&mut self, inst: &Inst) -> Result<(), Error> {
        let (site, x) = (line(self.w.tables, inst), inst.outs[0]);
        let Residual { mut solver, unknown, start } =
            self.solvers.residuals.remove(&inst.args[0]).ok_or(Error::CustomRule(site.clone()))?;
        let insts = self.w.insts[start..self.w.insts.len() - 1].to_vec();
        let right = self.tangent_or_zeros(inst.args[1]);
        let residual = Block { params: vec![inst.args[0], unknown], insts, results: vec![right] };

        let steps = solver.op.blocks_mut().next().expect("it is a function");
        let mut first = steps.insts.remove(0);
        if !hears(steps, first.outs[0]) && self.w.tables[x].elements() > 0 {
            return Err(Error::DeafSolver(site));
        }
        // Kernels choose the sign of a zero tangent, and a solver could see it.
        first.args[0] = self.w.with_number(Binary::Add, right, 0.0);
        steps.insts.insert(0, first);
        let found = self.w.inline(&alone(solver), &[], SOLVING)[0];
        let mut tangent = self.w.stop_gradient(found);

        if *self.purpose == Purpose::Hessian {
            let left = self.w.inline(&without_results(residual), &[x, tangent], RESTATING)[0];
            let equation = Inst { args: vec![tangent, left, inst.args[2]], ..inst.clone() };
            tangent = self.w.inline(&alone(equation), &[], RESTATING)[0];
        }
        self.tangents.extend(self.is_active(x).then_some((x, tangent)));
        Ok(())
    }

    /// With `x = f(x)`, `dx` is the fixed point of the tangent of `f` at `x`. The loop's state has
    /// `x` after all that [`Role::Series`] keeps, which ends with its signal.
    pub fn fixed_point(&mut self, inst: &Inst, body: &Block) -> Result<(), Error> {
        let counts = match signal(body) {
            // As version 0.3.0 saved it, before a count and one number for each array.
            0 => inst.outs.len() / 2 + 1,
            last => last + 1,
        };
        let x = &inst.outs[counts..];
        let is_series = |inst: &&Inst| matches!(inst.op, Op::Custom { role: Role::Series, .. });
        let series = body.insts.iter().find(is_series);
        let series = series.ok_or_else(|| Error::CustomRule(line(self.w.tables, inst)))?;
        let mut params = body.params[..=counts].to_vec();
        params.extend(x.iter().map(|&x| self.w.like(x)));
        let turn = self.nested(params.clone(), |this| {
            for inner in &body.insts {
                if !std::ptr::eq(inner, series) {
                    this.inst(inner)?;
                    continue;
                }
                let mut outs = series.outs.clone();
                for (out, &x) in outs[counts..].iter_mut().zip(x) {
                    let (value, tangent) = (*out, this.w.like(x));
                    this.w.define(&[value], Op::Reshape, &[x]);
                    this.tangents.extend(this.is_active(value).then_some((value, tangent)));
                    *out = tangent;
                }
                this.w.define(&outs, series.op.clone(), &params[1..]);
            }
            let nexts = body.results[1 + counts..].iter().map(|&next| this.tangent_or_zeros(next));
            Ok(body.results[..=counts].iter().copied().chain(nexts).collect())
        })?;

        let rule = series.op.blocks().nth(1).expect("it has a rule");
        // The tangent is found at the loop's start, which is already the solution.
        let (mut first, start) = (turn.clone(), &inst.args[1 + counts..]);
        first.map_values(&mut |v| x.iter().position(|&x| x == v).map_or(v, |at| start[at]));
        let found = self.undifferentiated(|this| Ok(this.iterate(&first, rule, counts)))?;

        let mut update = inst.clone();
        if self.minds_kinks {
            let body = Self::beside_tangent(&turn, body, series, &found);
            update.op = Op::Repeat { most: 1, body: body.into(), slopes: Slopes::Turns };
        }
        let values = self.w.inline(&without_results(alone(update)), &[], RESTATING);
        inst.outs.iter().zip(values).for_each(|(&out, x)| self.w.define(&[out], Op::Reshape, &[x]));
        let args = [&inst.args[..=counts], &found].concat();
        let last = self.w.push(
            Op::Repeat { most: 1, body: turn.into(), slopes: Slopes::Turns },
            &args,
            None,
        );
        for (&x, &tangent) in x.iter().zip(&last[counts..]) {
            self.tangents.extend(self.is_active(x).then_some((x, tangent)));
        }
        Ok(())
    }

    /// The update itself, with its ties broken as they are in the `turn` of its tangent at `found`.
    fn beside_tangent(turn: &Block, body: &Block, series: &Inst, found: &[Value]) -> Block {
        let mut insts = turn.insts.clone();
        let at = insts.iter().position(|inst| inst.op == series.op).expect("it has a series");
        let tangents = &turn.insts[at].outs[series.outs.len() - found.len()..];
        // Just before the series are the values, which now pass through it in place of their tangents.
        for (inst, (&tangent, &found)) in
            insts[at - found.len()..].iter_mut().zip(tangents.iter().zip(found))
        {
            (inst.outs, inst.args) = (vec![tangent], vec![found]);
        }
        insts[at] = series.clone();
        Block { params: body.params.clone(), insts, results: body.results.clone() }
    }

    /// Repeats a turn from zero. Its changes are the terms of a series, which `rule` ends.
    fn iterate(&mut self, turn: &Block, rule: &Block, counts: usize) -> Vec<Value> {
        let (w, most) = (&mut self.w, most_turns(turn).expect("it is at a fixed point"));
        let Block { params, mut insts, results } = w.copy(&without_results(turn.clone()), SOLVING);
        insts.retain(|inst| !matches!(inst.op, Op::FixedPoint { .. }));
        let outer = std::mem::replace(&mut w.insts, insts);
        let (state, nexts) = (&params[1..], &results[1 + counts..]);
        let mut terms = state.to_vec();
        for (term, &next) in terms[counts..].iter_mut().zip(nexts) {
            *term = w.binary(Binary::Sub, next, *term);
        }
        let judged = w.inline(rule, &[state, state, &terms].concat(), JUDGING);
        let goes_on = w.with_number(Binary::NotEqual, judged[signal(turn)], 0.0);
        let results = [&[goes_on], &judged[..counts], nexts].concat();
        let insts = std::mem::replace(&mut w.insts, outer);

        let mut start = vec![w.full(&Type::scalar(DType::Bool), 1.0)];
        start.extend(state.iter().map(|&x| w.zeros(&w.shape(x))));
        let (most, body) = (MAX_STEPS.min(most + 1), Block { params, insts, results }.into());
        w.push(Op::Repeat { most, body, slopes: Slopes::Turns }, &start, None).split_off(counts)
    }

    /// Writes work that has no derivative, and whose messages have no adjoints.
    fn undifferentiated(
        &mut self,
        write: impl FnOnce(&mut Self) -> Result<Vec<Value>, Error>,
    ) -> Result<Vec<Value>, Error> {
        let forward = self.nested(Vec::new(), write)?;
        let params = forward.results.repeat(2).into_iter().map(|x| self.w.like(x)).collect();
        let (forward, reverse) = (forward.into(), Block { params, ..Block::default() }.into());
        let outs = self.w.push(Op::Custom { forward, reverse, role: Role::Solver }, &[], None);
        Ok(outs.into_iter().map(|out| self.w.stop_gradient(out)).collect())
    }
}
