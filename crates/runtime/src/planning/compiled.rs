//! The costly part of preparing a job, which knows nothing of machines or budgets.

use super::account::{self, Account};
use super::block::LONGEST_BATCH;
use super::cost::StepCosts;
use super::reads::{BlockRead, block_reads};
use super::rings::ring_bytes;
use super::{Goal, Graph, Output, ResultSize, backlog, gathers, limits, windows};
use crate::code::{Sizes, check_fields};
use crate::{Compared, Error};
use ebbtide_comm::{Gather, MOST_STEPS};
use ebbtide_compiler::{
    Care, CompiledClasses, Kernels, as_compiled, compile_joined, frame_of, insist_on,
};
use ebbtide_ir::{
    Block, Blocks, ClassedProgram, Group, Inst, Member, Op, Rank, Reference, Sweeps, Type,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A program that has been verified, differentiated, fused and accounted for.
pub struct CompiledJob {
    pub summary: Summary,
    pub classes: Vec<Sweeps>,
    pub source: ebbtide_kernels::Source,
}

/// All that it takes to plan a compiled job for any machines.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub wrt: Vec<Arc<str>>,
    pub result: ResultSize,
    /// How many ranks its one class stands for, if it runs on blocks.
    pub block_ranks: Option<u32>,
    pub(super) obstacle: Option<Arc<str>>,
    pub(super) compared: Option<Compared>,
    pub(super) inputs: BTreeMap<Arc<str>, Type>,
    pub(super) outputs: BTreeMap<Arc<str>, Output>,
    pub(super) phases: Vec<PhaseSummary>,
    pub(super) sums_lag: bool,
    pub(super) sizes: Sizes,
    /// What the first block and each other one hold, however few their cells.
    pub(super) without_fields: Option<[Account; 2]>,
    pub(super) halo_depth: usize,
    /// As [`ring_bytes`] gives them.
    pub(super) ring_bytes: Vec<f64>,
    pub(super) block_reads: Option<Vec<BlockRead>>,
    /// By class.
    pub(super) accounts: Vec<Account>,
    pub(super) costs: Vec<Vec<StepCosts>>,
    pub(super) hashes: Vec<[u8; 32]>,
    /// By rank.
    pub(super) members: Vec<Member>,
    pub(super) gathers: Vec<Vec<Gather>>,
    pub(super) graph: Graph,
    /// That of the careful adjoint, with which a job that has the plain one may have to start again.
    pub(super) careful: Option<Box<Self>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PhaseSummary {
    pub steps: u64,
    pub stride: u64,
    pub is_loop: bool,
    pub is_reversed: bool,
    pub may_stop: bool,
    pub repeats_sums: bool,
}

impl CompiledJob {
    /// `fuses` is [`Options::compiled`](super::Options::compiled).
    pub fn new(program: &ClassedProgram, goal: &Goal, fuses: bool) -> Result<Self, Error> {
        program.verify().map_err(Error::invalid)?;
        let kernels = |wanted| if fuses { wanted } else { Kernels::None };
        let (mut job, care) = Self::with_one_adjoint(program, goal, kernels(Kernels::Written))?;
        if care == Care::Alarms {
            let mut careful = program.clone();
            insist_on(Care::Full, &mut careful.notes);
            let (careful, _) = Self::with_one_adjoint(&careful, goal, kernels(Kernels::Outlined))?;
            job.summary.careful = Some(careful.summary.into());
        }
        Ok(job)
    }

    fn with_one_adjoint(
        program: &ClassedProgram,
        goal: &Goal,
        kernels: Kernels,
    ) -> Result<(Self, Care), Error> {
        let block_ranks = frame_of(program).map(|_| program.ranks.len() as u32);
        let obstacle = match &program.blocks {
            Blocks::Obstacle(obstacle) => Some(obstacle.clone()),
            Blocks::NotAsked | Blocks::Whole(_) => None,
        };
        let program = &*as_compiled(program);
        program.classes.iter().try_for_each(limits::check)?;
        let wrt = wrt(program, goal)?;
        let (inputs, compared) = (program.inputs.clone(), Compared::of(program));
        let runs = program.reference.iter().filter(|it| !it.is_forward).flat_map(Reference::runs);
        let aliases = runs.flat_map(|run| wrt.iter().map(move |name| run.alias(name)));
        let both = Vec::from_iter(wrt.iter().cloned().chain(aliases));
        let own_phases = program.later_runs().first().map_or(usize::MAX, |&(_, phase)| phase);
        let (teams, program) = (teams(program), &*program.joined());
        let compiled =
            compile_joined(program, own_phases, &both, kernels).map_err(Error::invalid)?;
        let result = ResultSize::new(program, &compiled, &both, compared.as_ref());
        let CompiledClasses { classes, ranks: members, source, care } = compiled;
        let phases = phases(program, &classes)?;

        let sizes = match frame_of(program).filter(|_| kernels != Kernels::None) {
            Some(frame) => {
                check_fields(&classes[0]).map_err(Error::Invalid)?;
                Sizes::on_block(&classes[0], frame)
            }
            None => Sizes::new(&classes),
        };
        let traced = backlog::backlogs(program, &sizes);
        let mut backlogs = vec![traced[0]; classes.len()];
        for (now, before) in members.iter().zip(&program.ranks) {
            backlogs[now.class as usize] = traced[before.class as usize];
        }
        let account = |(sweeps, backlog)| {
            Account::new(&as_if_alone(sweeps, &teams), &program.inputs, &sizes, backlog)
        };
        let accounts: Vec<_> = classes.par_iter().zip(backlogs).map(account).collect();
        let without_fields = sizes.frame.as_ref().map(|_| {
            let each = [true, false].map(|is_first| sizes.without_fields(is_first));
            each.map(|sizes| Account::new(&classes[0], &program.inputs, &sizes, traced[0]))
        });
        let summary = Summary {
            wrt,
            result,
            block_ranks,
            obstacle,
            compared,
            inputs,
            outputs: outputs(program),
            phases,
            sums_lag: windows::sums_lag(&classes),
            block_reads: sizes.frame.as_ref().map(|_| block_reads(&classes[0], &sizes)),
            ring_bytes: sizes
                .frame
                .iter()
                .flat_map(|_| ring_bytes(&classes[0], &sizes, &source))
                .collect(),
            sizes,
            without_fields,
            halo_depth: ebbtide_blocks::halo_depth(source.row_kernels()),
            accounts,
            costs: classes.par_iter().map(StepCosts::of_phases).collect(),
            hashes: classes.par_iter().map(|c| hash(&(&c.phases, &c.tables.types))).collect(),
            members,
            gathers: gathers::gathers(program, &classes),
            graph: Graph::new(program),
            careful: None,
        };
        Ok((Self { summary, classes, source }, care))
    }
}

pub(super) fn hash(value: &impl Serialize) -> [u8; 32] {
    blake3::hash(&postcard::to_stdvec(value).expect("memory can be written")).into()
}

/// The first phase and the ranks of the job's own run and of each later one, unless they have all.
fn teams(program: &ClassedProgram) -> Vec<(usize, Option<Group>)> {
    let later = program.later_runs().into_iter().zip(program.teams());
    let later = later.map(|((_, phase), (_, team))| (phase, team));
    let group = |team: usize| {
        (team < program.ranks.len()).then(|| Group::Only((0..team as u32).map(Rank).collect()))
    };
    let all = [(0, program.ranks.len())].into_iter().chain(later);
    all.map(|(phase, team)| (phase, group(team))).collect()
}

/// A sum over all ranks bounds the messages of a solver's loop. So does one over all of a run's.
fn as_if_alone<'a>(sweeps: &'a Sweeps, teams: &[(usize, Option<Group>)]) -> Cow<'a, Sweeps> {
    fn widen(block: &mut Block, team: &Group) {
        for inst in &mut block.insts {
            match &mut inst.op {
                Op::StartSum { group, .. } if group == team => *group = Group::All,
                op @ (Op::Repeat { .. } | Op::When { .. }) => {
                    op.blocks_mut().for_each(|nested| widen(nested, team));
                }
                _ => {}
            }
        }
    }
    let mut sweeps = Cow::Borrowed(sweeps);
    for p in 0..sweeps.phases.len() {
        if let Some((_, Some(team))) = teams.iter().rfind(|(first, _)| *first <= p) {
            let ebbtide_ir::Phase { first, reverse, .. } = &mut sweeps.to_mut().phases[p];
            let reverse =
                reverse.iter_mut().flat_map(|r| [&mut r.again, &mut r.start, &mut r.step]);
            reverse.chain([first]).for_each(|block| widen(block, team));
        }
    }
    sweeps
}

/// All ranks agree on when a loop stops, so one's program tells.
fn may_stop(main: &Block, body: &Block) -> bool {
    let goes_on = |inst: &Inst| {
        inst.outs[..] == body.results[..1] && matches!(&inst.op, Op::Const(test) if test[0] != 0.0)
    };
    !body.insts.iter().chain(&main.insts).any(goes_on)
}

fn phases(program: &ClassedProgram, classes: &[Sweeps]) -> Result<Vec<PhaseSummary>, Error> {
    let main = &program.classes[0].main;
    let mut loops = main.insts.iter().filter_map(|inst| match &inst.op {
        Op::TimeLoop { stride, body, .. } => Some((u64::from(*stride), may_stop(main, body))),
        _ => None,
    });
    let summary = |(p, phase): (usize, &ebbtide_ir::Phase)| {
        let (stride, may_stop) = phase.steps.and_then(|_| loops.next()).unwrap_or((1, false));
        PhaseSummary {
            steps: phase.steps.unwrap_or(1),
            stride,
            may_stop,
            is_loop: phase.steps.is_some(),
            is_reversed: phase.reverse.is_some(),
            repeats_sums: classes.iter().any(|sweeps| repeats_sums(&sweeps.phases[p])),
        }
    };
    let phases = Vec::from_iter(classes[0].phases.iter().enumerate().map(summary));
    if phases.iter().map(|phase| phase.steps + LONGEST_BATCH).sum::<u64>() >= MOST_STEPS {
        return Err(Error::Invalid(format!("a job must have fewer than {MOST_STEPS} steps")));
    }
    Ok(phases)
}

fn repeats_sums(phase: &ebbtide_ir::Phase) -> bool {
    let starts = |inst: &ebbtide_ir::Inst| f64::from(matches!(inst.op, Op::StartSum { .. }));
    phase
        .reverse
        .as_ref()
        .is_some_and(|reverse| account::worst(&reverse.again, false, &starts) > 0.0)
}

fn wrt(program: &ClassedProgram, goal: &Goal) -> Result<Vec<Arc<str>>, Error> {
    let mut wrt = match goal {
        Goal::Forward => return Ok(Vec::new()),
        Goal::Gradient { wrt } if wrt.is_empty() => program.default_wrt.clone(),
        Goal::Gradient { wrt } => wrt.clone(),
    };
    if wrt.is_empty() {
        let read: Vec<&str> = program.given_inputs().map(|(name, _)| &**name).collect();
        return Err(Error::Invalid(format!(
            "name the inputs to differentiate for with `wrt`, since the model has no default; it reads: {}",
            read.join(", ")
        )));
    }
    wrt.extend(program.adjoint_inputs().cloned());
    wrt.sort();
    wrt.dedup();
    Ok(wrt)
}

fn outputs(program: &ClassedProgram) -> BTreeMap<Arc<str>, Output> {
    let mut outputs = BTreeMap::new();
    for top in program.classes.iter().flat_map(|class| &class.main.insts) {
        let mut note = |inst: &ebbtide_ir::Inst| {
            if let Op::Record { output, shape, .. } = &inst.op {
                let has_rows = matches!(top.op, Op::TimeLoop { .. });
                outputs.insert(output.clone(), Output { shape: shape.clone(), has_rows });
            }
        };
        note(top);
        top.op.blocks().for_each(|block| block.visit(&mut note));
    }
    outputs
}
