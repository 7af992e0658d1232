//! Makes one program of a job and the runs that it is compared with. The job's ranks do their own
//! work, and then the first of them do that of each later run.

use super::magnitudes;
use super::team::{Team, idle, time_loops};
use crate::*;
use rayon::prelude::*;
use std::borrow::Cow;

/// Keeps a later run's messages apart from the job's, and from the other runs'.
const APART: u64 = 0x7265_6665_7265_6e63;

impl ClassedProgram {
    /// The verified program as it runs, with the later runs after it.
    pub fn joined(&self) -> Cow<'_, Self> {
        let Some(reference) = &self.reference else { return Cow::Borrowed(self) };
        let (ranks, teams) = (self.ranks.len(), self.teams());
        let join = |rank| {
            let mut program = self.rank(rank);
            for &(run, members) in &teams {
                let own = (rank < members).then(|| {
                    let own = reference.edited_for(run, self.rank_of(run, rank));
                    run.moved_into(&mut program.tables, own, members)
                });
                // A loop of no steps makes each run begin and end its own phases.
                idle(&mut program, 0, 1, false);
                Team { members, ranks }.append(own, self.first_of(run), &mut program);
            }
            program
        };
        let ranks = (0..ranks).into_par_iter().map(join).collect();
        let mut inputs = self.inputs.clone();
        for run in reference.runs() {
            inputs.extend(self.inputs.iter().map(|(name, ty)| (run.alias(name), ty.clone())));
        }
        Cow::Owned(
            Program { inputs, ranks, notes: self.notes.clone(), ..Program::default() }.into(),
        )
    }

    /// The later runs, each with how many of the first ranks make it.
    pub fn teams(&self) -> Vec<(Run, usize)> {
        let team = |run| (run, self.division_of(run).map_or(self.ranks.len(), <[_]>::len));
        self.reference.iter().flat_map(Reference::runs).map(team).collect()
    }

    /// One of a later run's ranks, as it was traced.
    pub fn rank_of(&self, run: Run, rank: usize) -> RankProgram {
        self.division_of(run).map_or_else(|| self.rank(rank), |ranks| ranks[rank].clone())
    }

    /// A later run's ranks, unless they are the job's.
    fn division_of(&self, run: Run) -> Option<&[RankProgram]> {
        let reference = self.reference.as_ref()?;
        match run {
            Run::Reference => Some(&reference.ranks),
            Run::OwnTerms => None,
        }
    }

    /// The later runs of the joined program, each with its first phase.
    pub fn later_runs(&self) -> Vec<(Run, usize)> {
        let mut loops = time_loops(&self.classes[0].main).count();
        let begins = |run| {
            let first = 2 * loops + 1;
            loops += 1 + time_loops(self.first_of(run)).count();
            (run, first)
        };
        self.reference.iter().flat_map(Reference::runs).map(begins).collect()
    }

    /// The main block of one of a run's ranks, which all have the same time loops.
    fn first_of(&self, run: Run) -> &Block {
        &self.division_of(run).map_or(&self.classes[0], |ranks| &ranks[0]).main
    }
}

impl Reference {
    /// One of a run's ranks, with only the terms, records and checks that the run is there for.
    fn edited_for(&self, run: Run, mut rank: RankProgram) -> RankProgram {
        fn retain(block: &mut Block, keeps: &impl Fn(&Inst) -> bool) {
            block.insts.retain(keeps);
            let nested = block.insts.iter_mut().flat_map(|inst| inst.op.blocks_mut());
            nested.for_each(|nested| retain(nested, keeps));
        }
        let is_own = |site: Site| self.own_lines.contains(&rank.tables.sites[site.line as usize]);
        retain(&mut rank.main, &|inst| match inst.op {
            Op::AddMisfit => is_own(inst.site) == (run == Run::OwnTerms),
            Op::Record { .. } | Op::Check { .. } => run == Run::Reference,
            _ => true,
        });
        if run == Run::Reference {
            magnitudes::add_to(&mut rank);
        }
        rank
    }
}

impl Run {
    /// One of its ranks' main blocks, with values, sites and contexts that are new to `tables`.
    fn moved_into(self, tables: &mut Tables, rank: RankProgram, team: usize) -> Block {
        let (values, lines) = (tables.types.len() as u32, tables.sites.len() as u32);
        let run = format!("in the run on {} that the job is compared with", RankCount(team));
        tables.types.extend(rank.tables.types);
        tables.sites.extend(rank.tables.sites.iter().map(|site| format!("{site}, {run}").into()));
        let bounds = rank.tables.bounds.into_iter();
        tables.bounds.extend(bounds.map(|(context, most)| (self.apart(context), most)));

        let mut main = rank.main;
        main.map_values(&mut |value| Value(value.0 + values));
        self.set_apart(&mut main, lines);
        main
    }

    fn apart(self, context: Context) -> Context {
        Context(context.0 ^ APART.rotate_left(self as u32))
    }

    fn set_apart(self, block: &mut Block, lines: u32) {
        for inst in &mut block.insts {
            inst.site.line += lines;
            inst.op.blocks_mut().for_each(|nested| self.set_apart(nested, lines));
            match &mut inst.op {
                Op::Read { input: name, .. } | Op::Record { output: name, .. } => {
                    *name = self.alias(name)
                }
                Op::Send(channel)
                | Op::Wait(channel)
                | Op::Post { channel, .. }
                | Op::Probe { channel, .. } => channel.context = self.apart(channel.context),
                Op::FinishSum { context } | Op::StartSum { context, .. } => {
                    *context = self.apart(*context)
                }
                _ => {}
            }
        }
    }
}
