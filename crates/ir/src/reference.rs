//! A second division of a job among fewer ranks, whose answer the job's must agree with.
//!
//! The two run as one program: the job's ranks do their own work, and then the first of them do
//! that of the reference. So schedules, checkpoints and recoveries cover both, and know of neither.

use crate::*;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::sync::Arc;

/// Among a program's notes, that which says whether its answer was proved or compared.
pub const RANK_CHECK: &str = "rank_check";
/// Begins the reference's names for inputs and outputs, so that it gets results of its own.
/// It also begins the message of a check that may fail in the reference and not end the job.
const ALIAS: char = '\0';
/// Keeps the reference's messages apart from the job's.
const APART: u64 = 0x7265_6665_7265_6e63;
/// Where the ranks that have no part in a loop of the reference learn that it has stopped early.
const STOPS: Context = Context(0x7374_6f70_7065_6421);

/// What shows that a program's answer is that of the serial run, if anything does.
pub fn rank_check(notes: &Notes, ranks: usize) -> &str {
    match notes.get(RANK_CHECK) {
        Some(note) => note,
        None if ranks == 1 => "this is the run on one rank",
        None => "not compared, since an earlier version traced the program",
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reference {
    #[serde(deserialize_with = "crate::classes::one_for_a_rank")]
    pub ranks: Vec<RankProgram>,
    /// Where to look if the answers differ.
    pub advice: Arc<str>,
}

impl Reference {
    /// The name that a joined program's reference has for an input or an output.
    pub fn alias(name: &str) -> Arc<str> {
        format!("{ALIAS}{name}").into()
    }

    /// What the model calls an input or an output of a joined program.
    pub fn original(name: &str) -> &str {
        name.strip_prefix(ALIAS).unwrap_or(name)
    }

    /// Adds its work to that of one of the job's ranks.
    fn follow(&self, rank: usize, ranks: usize, RankProgram { tables, main }: &mut RankProgram) {
        // A loop of no steps makes each run begin and end its own phases.
        let mut body = Block::default();
        body.results = vec![emit(tables, &mut body, Op::Const([1.0].into()), &[], DType::Bool)];
        main.insts.push(time_loop(0, 1, body));

        let own = self.ranks.get(rank).map(|program| self.moved_into(tables, program));
        let loops = self.ranks[0].main.insts.iter().filter_map(|inst| match &inst.op {
            Op::TimeLoop { steps, stride, body } => Some((*steps, *stride, may_stop(body))),
            _ => None,
        });
        let Some(mut own) = own else {
            for (steps, stride, may_stop) in loops {
                let (mut body, flag) = (Block::default(), Op::Const([f64::from(!may_stop)].into()));
                let flag = emit(tables, &mut body, flag, &[], DType::Bool);
                body.results =
                    vec![if may_stop { on_any_rank(tables, &mut body, flag) } else { flag }];
                main.insts.push(time_loop(steps, stride, body));
            }
            return;
        };
        let bodies = own.insts.iter_mut().filter(|inst| matches!(inst.op, Op::TimeLoop { .. }));
        for (body, (.., may_stop)) in bodies.flat_map(|inst| inst.op.blocks_mut()).zip(loops) {
            if may_stop && self.ranks.len() < ranks {
                body.results[0] = on_any_rank(tables, body, body.results[0]);
            }
        }
        main.insts.append(&mut own.insts);
    }

    /// One of its ranks' main blocks, with values, sites and contexts that are new to `tables`.
    fn moved_into(&self, tables: &mut Tables, rank: &RankProgram) -> Block {
        let (values, lines) = (tables.types.len() as u32, tables.sites.len() as u32);
        let run =
            format!("in the run on {} that the job is compared with", RankCount(self.ranks.len()));
        tables.types.extend_from_slice(&rank.tables.types);
        tables.sites.extend(rank.tables.sites.iter().map(|site| format!("{site}, {run}").into()));
        let bounds = rank.tables.bounds.iter();
        tables.bounds.extend(bounds.map(|(context, &most)| (Context(context.0 ^ APART), most)));

        let mut main = rank.main.clone();
        main.map_values(&mut |value| Value(value.0 + values));
        set_apart(&mut main, lines, &Group::Only((0..self.ranks.len() as u32).map(Rank).collect()));
        main
    }
}

fn set_apart(block: &mut Block, lines: u32, team: &Group) {
    for inst in &mut block.insts {
        inst.site.line += lines;
        inst.op.blocks_mut().for_each(|nested| set_apart(nested, lines, team));
        match &mut inst.op {
            Op::Read { input: name, .. } | Op::Record { output: name, .. } => {
                *name = Reference::alias(name)
            }
            Op::Send(channel)
            | Op::Wait(channel)
            | Op::Post { channel, .. }
            | Op::Probe { channel, .. } => channel.context.0 ^= APART,
            Op::FinishSum { context } => context.0 ^= APART,
            Op::StartSum { context, group, .. } => {
                context.0 ^= APART;
                if *group == Group::All {
                    *group = team.clone();
                }
            }
            _ => {}
        }
    }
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

/// Prints as ``the output `a` `` or ``the outputs `a`, `b` ``.
pub fn outputs_text(names: &[Arc<str>]) -> String {
    format!("the output{} `{}`", if names.len() == 1 { "" } else { "s" }, names.join("`, `"))
}

/// Prints as `1 rank` or `4 ranks`.
pub struct RankCount(pub usize);

impl std::fmt::Display for RankCount {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} rank{}", self.0, if self.0 == 1 { "" } else { "s" })
    }
}

impl ClassedProgram {
    /// The program without its reference, whose results then say that they were not compared.
    pub fn uncompared(&self) -> Self {
        let mut program = self.clone();
        if program.reference.take().is_some() {
            let note = "not compared, since the comparison was turned off";
            program.notes.insert(RANK_CHECK.into(), note.into());
        }
        program
    }

    /// The verified program as it runs, with its reference after it. That begins after the
    /// program's own time loops and one more.
    pub fn joined(&self) -> Cow<'_, Self> {
        let Some(reference) = &self.reference else { return Cow::Borrowed(self) };
        let join = |rank| {
            let mut program = self.rank(rank);
            reference.follow(rank, self.ranks.len(), &mut program);
            program
        };
        let ranks = (0..self.ranks.len()).into_par_iter().map(join).collect();
        let mut inputs = self.inputs.clone();
        inputs.extend(self.inputs.iter().map(|(name, ty)| (Reference::alias(name), ty.clone())));
        Cow::Owned(Program { inputs, ranks, ..Program::default() }.into())
    }
}
