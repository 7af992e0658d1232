//! Makes one program of a job and the runs that it is compared with. The job's ranks do their own
//! work, and then the first of them do that of each later run.

use super::nudge::nudge;
use crate::*;
use rayon::prelude::*;
use std::borrow::Cow;

/// Keeps a later run's messages apart from the job's, and from the other runs'.
const APART: u64 = 0x7265_6665_7265_6e63;
/// Where the ranks that have no part in a loop of the reference learn that it has stopped early.
const STOPS: Context = Context(0x7374_6f70_7065_6421);

impl ClassedProgram {
    /// The verified program as it runs, with the later runs after it.
    pub fn joined(&self) -> Cow<'_, Self> {
        let Some(reference) = &self.reference else { return Cow::Borrowed(self) };
        let ranks = self.ranks.len();
        let join = |rank| {
            let mut program = self.rank(rank);
            for run in reference.runs() {
                let (own, team) = match run {
                    Run::OwnTerms => (Some(self.rank(rank)), ranks),
                    _ => (reference.ranks.get(rank).cloned(), reference.ranks.len()),
                };
                let own = own.map(|own| reference.edited_for(run, own));
                Follower { run, team, ranks }.follow(own, self.first_of(run), &mut program);
            }
            program
        };
        let ranks = (0..ranks).into_par_iter().map(join).collect();
        let mut inputs = self.inputs.clone();
        for run in reference.runs() {
            inputs.extend(self.inputs.iter().map(|(name, ty)| (run.alias(name), ty.clone())));
        }
        Cow::Owned(Program { inputs, ranks, ..Program::default() }.into())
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
        let reference = self.reference.as_ref().filter(|_| run != Run::OwnTerms);
        &reference.map_or(&self.classes[0], |reference| &reference.ranks[0]).main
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
        if run == Run::Nudged {
            nudge(&mut rank, &self.delicate_lines);
        }
        rank
    }
}

/// A later run, on the first `team` of the job's `ranks`.
#[derive(Clone, Copy)]
struct Follower {
    run: Run,
    team: usize,
    ranks: usize,
}

impl Follower {
    /// Adds the run's work to that of one of the job's ranks, which has its `own` part or none.
    fn follow(self, own: Option<RankProgram>, first: &Block, job: &mut RankProgram) {
        let RankProgram { tables, main } = job;
        // A loop of no steps makes each run begin and end its own phases.
        let mut body = Block::default();
        body.results = vec![emit(tables, &mut body, Op::Const([1.0].into()), &[], DType::Bool)];
        main.insts.push(time_loop(0, 1, body));

        let Some(mut own) = own.map(|own| self.moved_into(tables, own)) else {
            for (steps, stride, may_stop) in time_loops(first) {
                let (mut body, flag) = (Block::default(), Op::Const([f64::from(!may_stop)].into()));
                let flag = emit(tables, &mut body, flag, &[], DType::Bool);
                body.results =
                    vec![if may_stop { on_any_rank(tables, &mut body, flag) } else { flag }];
                main.insts.push(time_loop(steps, stride, body));
            }
            return;
        };
        let bodies = own.insts.iter_mut().filter(|inst| matches!(inst.op, Op::TimeLoop { .. }));
        let bodies = bodies.flat_map(|inst| inst.op.blocks_mut());
        for (body, (.., may_stop)) in bodies.zip(time_loops(first)) {
            if may_stop && self.team < self.ranks {
                body.results[0] = on_any_rank(tables, body, body.results[0]);
            }
        }
        main.insts.append(&mut own.insts);
    }

    /// One of its ranks' main blocks, with values, sites and contexts that are new to `tables`.
    fn moved_into(self, tables: &mut Tables, rank: RankProgram) -> Block {
        let (values, lines) = (tables.types.len() as u32, tables.sites.len() as u32);
        let run = format!("in the run on {} that the job is compared with", RankCount(self.team));
        tables.types.extend(rank.tables.types);
        tables.sites.extend(rank.tables.sites.iter().map(|site| format!("{site}, {run}").into()));
        let bounds = rank.tables.bounds.into_iter();
        tables.bounds.extend(bounds.map(|(context, most)| (self.apart(context), most)));

        let mut main = rank.main;
        main.map_values(&mut |value| Value(value.0 + values));
        self.set_apart(&mut main, lines, &Group::Only((0..self.team as u32).map(Rank).collect()));
        main
    }

    fn apart(self, context: Context) -> Context {
        Context(context.0 ^ APART.rotate_left(self.run as u32))
    }

    fn set_apart(self, block: &mut Block, lines: u32, team: &Group) {
        for inst in &mut block.insts {
            inst.site.line += lines;
            inst.op.blocks_mut().for_each(|nested| self.set_apart(nested, lines, team));
            match &mut inst.op {
                Op::Read { input: name, .. } | Op::Record { output: name, .. } => {
                    *name = self.run.alias(name)
                }
                Op::Send(channel)
                | Op::Wait(channel)
                | Op::Post { channel, .. }
                | Op::Probe { channel, .. } => channel.context = self.apart(channel.context),
                Op::FinishSum { context } => *context = self.apart(*context),
                Op::StartSum { context, group, .. } => {
                    *context = self.apart(*context);
                    if *group == Group::All && self.team < self.ranks {
                        *group = team.clone();
                    }
                }
                _ => {}
            }
        }
    }
}

/// Their steps, their strides, and whether they may stop early.
fn time_loops(main: &Block) -> impl Iterator<Item = (u64, u32, bool)> {
    main.insts.iter().filter_map(|inst| match &inst.op {
        Op::TimeLoop { steps, stride, body } => Some((*steps, *stride, may_stop(body))),
        _ => None,
    })
}

fn may_stop(body: &Block) -> bool {
    let goes_on =
        |inst: &Inst| inst.outs == body.results[..1] && inst.op == Op::Const([1.0].into());
    !body.insts.iter().any(goes_on)
}

fn time_loop(steps: u64, stride: u32, body: Block) -> Inst {
    let op = Op::TimeLoop { steps, stride, body: body.into() };
    Inst { op, args: Vec::new(), outs: Vec::new(), site: Site::default() }
}

fn emit(tables: &mut Tables, block: &mut Block, op: Op, args: &[Value], dtype: DType) -> Value {
    let out = tables.new_value(Type::scalar(dtype));
    block.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site: Site::default() });
    out
}

fn on_any_rank(tables: &mut Tables, block: &mut Block, flag: Value) -> Value {
    let start = Op::StartSum { context: STOPS, group: Group::All, totals: 1, keys: 0 };
    let request = emit(tables, block, start, &[flag], DType::Int);
    let count = emit(tables, block, Op::FinishSum { context: STOPS }, &[request], DType::Int);
    let zero = emit(tables, block, Op::Const([0.0].into()), &[], DType::Int);
    emit(tables, block, Op::Binary(Binary::Less), &[zero, count], DType::Bool)
}
