//! The rules of a traced program.

use super::VerifyError;
use super::scope::{Rules, Scopes};
use crate::problem::require;
use crate::typing::{check_access, check_size, list};
use crate::*;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::Arc;

impl Program {
    /// Reports the first fault of the lowest rank that has one.
    pub fn verify(&self) -> Result<(), VerifyError> {
        let job = Job { inputs: &self.inputs, ranks: self.ranks.len() };
        job.verify(&Vec::from_iter(self.ranks.iter().enumerate()))?;
        job.verify_blocks(&self.blocks)?;
        job.verify_reference(self.reference.as_ref())
    }
}

/// What a rank is checked against.
#[derive(Clone, Copy)]
pub(super) struct Job<'a> {
    pub inputs: &'a BTreeMap<Arc<str>, Type>,
    pub ranks: usize,
}

impl<'a> Job<'a> {
    pub fn verify_reference(self, reference: Option<&'a Reference>) -> Result<(), VerifyError> {
        let Some(Reference { ranks, .. }) = reference else { return Ok(()) };
        require!(ranks.len() < self.ranks, Malformed, "a reference must have fewer ranks");
        Self { ranks: ranks.len(), ..self }.verify(&Vec::from_iter(ranks.iter().enumerate()))
    }

    pub fn verify_blocks(self, blocks: &'a Blocks) -> Result<(), VerifyError> {
        let Blocks::Whole(whole) = blocks else { return Ok(()) };
        let WholeGrid { frame, program, laps } = &**whole;
        check_size(&frame.shape)?;
        let has_margin = frame.halo > 0 && frame.shape.iter().all(|&cells| cells > frame.halo);
        let is_ordered = frame.near.len() % 2 == 0 && frame.near.is_sorted_by(|a, b| a < b);
        let margin = frame.halo.saturating_mul(Frame::COMPUTED_HALOS);
        let [rows, columns] = frame.shape;
        let is_inside = |run: std::ops::Range<usize>| {
            let (row, column) = (run.start / columns, run.start % columns);
            let fits = |from: usize, len: usize, extent: usize| {
                from >= margin && from.saturating_add(len).saturating_add(margin) <= extent
            };
            fits(row, 1, rows) && fits(column, run.len(), columns)
        };
        let has_laps = laps.iter().zip(frame.shape).all(|(&lap, cells)| lap < cells);
        let is_framed = has_margin && has_laps && is_ordered && frame.near_runs().all(is_inside);
        require!(is_framed, Malformed, "a frame must list its near cells in order, with a margin");
        let mut fields = program.tables.types.iter().filter(|ty| ty.is_field);
        let are_framed = fields.all(|ty| ty.shape.ends_with(&frame.shape));
        require!(are_framed, Malformed, "a field must have the rows and columns of its frame");
        let mut is_silent = true;
        program.main.visit(&mut |inst| is_silent &= !inst.op.communicates());
        require!(is_silent, Malformed, "a whole-grid program has no messages");
        Self { ranks: 1, ..self }.verify_together(&[(0, program)])
    }

    /// Checks some of the ranks, of which the first is rank 0.
    pub fn verify(self, some: &[(usize, &'a RankProgram)]) -> Result<(), VerifyError> {
        let mut types = some.iter().flat_map(|(_, code)| &code.tables.types);
        require!(!types.any(|ty| ty.is_field), Malformed, "only a whole-grid program has fields");
        self.verify_together(some)
    }

    fn verify_together(self, some: &[(usize, &'a RankProgram)]) -> Result<(), VerifyError> {
        let is_as_traced = some.iter().all(|(_, code)| code.tables.sections.is_empty());
        require!(is_as_traced, Malformed, "only the compiler makes sections");
        let ranks = self.ranks;
        let allowed = (1..=MAX_RANKS).contains(&ranks);
        require!(allowed, Limit, "a job has from 1 to {MAX_RANKS} ranks, not {ranks}");
        self.inputs.values().try_for_each(|ty| check_size(&ty.shape))?;

        let checked: Vec<_> =
            some.par_iter().map(|&(index, code)| self.verify_rank(index, code)).collect();
        let (mut loops, mut outputs) = (None, BTreeMap::new());
        for (&(index, code), checked) in some.iter().zip(checked) {
            let on_rank = |error| VerifyError { rank: Some(Rank(index as u32)), ..error };
            let at = |site: Option<Site>, message| {
                let site = site.map(|site| code.tables.sites[site.line as usize].clone());
                on_rank(VerifyError { rank: None, site, problem: Problem::Malformed(message) })
            };
            let rank = checked.map_err(on_rank)?;

            let steps: Vec<_> = rank.loops.iter().map(|&(steps, _)| steps).collect();
            let first: &Vec<u64> = loops.get_or_insert_with(|| steps.clone());
            if steps != *first {
                let odd =
                    rank.loops.iter().enumerate().find(|(i, own)| first.get(*i) != Some(&own.0));
                let (own, first) = (list(steps), list(first));
                let message = format!(
                    "time loops have [{own}] steps, but on rank 0 they have [{first}]; \
                     all ranks must run the same time loops"
                );
                return Err(at(odd.map(|(_, own)| own.1), message));
            }
            for (name, output, site) in rank.outputs {
                let first = *outputs.entry(name).or_insert(output);
                if output != first {
                    let message = format!("`{name}` is recorded {output}, but elsewhere {first}");
                    return Err(at(Some(site), message));
                }
            }
        }
        Ok(())
    }

    pub fn verify_alone(self, index: usize, code: &'a RankProgram) -> Result<(), VerifyError> {
        self.verify_rank(index, code).map(drop)
    }

    fn verify_rank(
        self,
        index: usize,
        RankProgram { tables, main }: &'a RankProgram,
    ) -> Result<Traced<'a>, VerifyError> {
        let values = tables.types.len();
        require!(values <= MAX_VALUES, Limit, "a rank may have at most {MAX_VALUES} values");
        let closed = main.params.is_empty() && main.results.is_empty();
        require!(closed, Malformed, "a rank's main block has no parameters or results");
        let rules = Traced {
            job: self,
            rank: Rank(index as u32),
            tables,
            numbers: FxHashMap::default(),
            sums: FxHashMap::default(),
            loops: Vec::new(),
            steps: 0,
            outputs: Vec::new(),
        };
        let mut scopes = Scopes::new(tables, rules)?;
        scopes.block(main)?;
        Ok(scopes.rules)
    }
}

struct Traced<'a> {
    job: Job<'a>,
    rank: Rank,
    tables: &'a Tables,
    /// The integer constants, any of which may be a tag.
    numbers: FxHashMap<Value, f64>,
    /// How many totals each request for a sum stands for.
    sums: FxHashMap<Value, usize>,
    loops: Vec<(u64, Site)>,
    steps: u64,
    outputs: Vec<(&'a str, Output<'a>, Site)>,
}

#[derive(Clone, Copy, PartialEq)]
struct Output<'a> {
    shape: &'a [usize],
    in_time_loop: bool,
}

impl std::fmt::Display for Output<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let side = if self.in_time_loop { "inside" } else { "outside" };
        write!(f, "with shape {} {side} a time loop", ShapeText(self.shape))
    }
}

impl<'a> Rules<'a> for Traced<'a> {
    const REDEFINES: bool = false;
    const MAX_DEPTH: usize = MAX_DEPTH;

    fn check(&mut self, inst: &'a Inst, within: &[(&Op, usize)]) -> Result<(), Problem> {
        let in_time_loop = matches!(within.first(), Some((Op::TimeLoop { .. }, _)));
        let in_rule = || within.iter().any(|place| matches!(place, (Op::Custom { .. }, 1)));
        let refuse = |place| Err(Problem::Malformed(format!("`{}` {place}", inst.op.name())));
        match &inst.op {
            Op::AddGradient { .. }
            | Op::SendAdjoint
            | Op::ReceiveAdjoint
            | Op::ReverseSums { .. }
            | stack_ops!()
            | Op::MulAdd { .. }
            | Op::Fused(_) => return refuse("cannot be in a traced program"),
            Op::Cumsum { .. } if inst.args.len() > 1 => {
                return refuse("cannot have weights in a traced program");
            }
            Op::AddMisfit | Op::Record { .. } if in_rule() => {
                return refuse("cannot be in a custom rule, which runs only in reverse");
            }
            Op::AddMisfit if within.iter().any(|(op, _)| matches!(op, Op::Custom { .. })) => {
                return refuse("cannot be in a custom function, which hides it from the gradient");
            }
            Op::Step if !in_time_loop => return refuse("has no meaning outside a time loop"),
            Op::TimeLoop { .. } if !within.is_empty() => return Err(Problem::nested_time_loop()),
            Op::TimeLoop { steps, stride, .. } => {
                self.loops.push((*steps, inst.site));
                self.steps += steps * u64::from(*stride);
                require!(
                    self.steps <= MAX_STEPS,
                    Limit,
                    "a job may have {MAX_STEPS} steps at most"
                );
            }
            Op::Const(numbers) if numbers.len() == 1 && self.dtype(inst) == DType::Int => {
                self.numbers.insert(inst.outs[0], numbers[0]);
            }
            Op::Read { input, selection } => {
                let Some(ty) = self.job.inputs.get(input) else {
                    return Err(Problem::Malformed(format!("there is no input `{input}`")));
                };
                let (held, read) = (ty.dtype, self.dtype(inst));
                require!(held == read, DType, "input `{input}` holds {held}, not {read}");
                check_access(input, ty, selection, !inst.args.is_empty())?;
            }
            Op::Record { output, shape, .. } => {
                self.outputs.push((output, Output { shape, in_time_loop }, inst.site));
            }
            Op::Send(channel) => self.check_tag(channel, inst.args[2])?,
            Op::Post { channel, .. } | Op::Probe { channel, .. } => {
                self.check_tag(channel, inst.args[1])?;
            }
            Op::StartSum { group, totals, .. } => {
                self.sums.insert(inst.outs[0], *totals);
                if let Group::Only(members) = group {
                    self.check_group(members)?;
                }
            }
            Op::FinishSum { .. } => {
                let taken = self.tables[inst.outs[0]].elements();
                let totals = self.sums.get(&inst.args[0]).copied().unwrap_or(taken);
                require!(totals == taken, Shape, "the sum has {totals} totals, not {taken}");
            }
            Op::Step | Op::AddMisfit | Op::Check { .. } | Op::Wait(_) | Op::Choose { .. } => {}
            Op::FixedPoint { most } => {
                let is_state = |body: &crate::Block| body.params.contains(&inst.args[0]);
                if !matches!(within.last(), Some((Op::Repeat { most: 1, body, .. }, _)) if is_state(body))
                {
                    return refuse("must mark the state of a loop of one turn");
                }
                require!(
                    (1..=MAX_STEPS).contains(most),
                    Limit,
                    "it may take from 1 to {MAX_STEPS} turns"
                );
            }
            Op::AssumeEqual(_) | Op::CountKinks => {}
            #[allow(unreachable_patterns, reason = "the family holds the stacks too")]
            Op::When { .. } | Op::Repeat { .. } | Op::Custom { .. } | array_ops!() => {}
        }
        Ok(())
    }
}

impl Traced<'_> {
    fn dtype(&self, inst: &Inst) -> DType {
        self.tables[inst.outs[0]].dtype
    }

    fn check_tag(&self, channel: &Channel, tag: Value) -> Result<(), Problem> {
        let Some(stated) = channel.tag else { return Ok(()) };
        let agrees = self.numbers.get(&tag) == Some(&stated.into());
        require!(agrees, Malformed, "the channel has tag {stated}, but {tag} is not that constant");
        Ok(())
    }

    fn check_group(&self, members: &[Rank]) -> Result<(), Problem> {
        let mut unseen = vec![true; self.job.ranks];
        for &Rank(member) in members {
            let fresh = unseen.get_mut(member as usize).is_some_and(std::mem::take);
            require!(
                fresh,
                Malformed,
                "a group names rank {member} twice, or it is not in the job"
            );
        }
        require!(members.contains(&self.rank), Malformed, "a rank sums in a group that lacks it");
        Ok(())
    }
}
