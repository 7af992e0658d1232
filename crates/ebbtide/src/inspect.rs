//! Shows how one rank's part of a gradient is computed.

use crate::profile::text::{main_lines, write_unfused};
use crate::{Error, Options, Problem, Result};
use ebbtide_client::Given;
use ebbtide_compiler::{Fusion, Pass, compile_classes, frame_of, listings};
use ebbtide_ir::{Block, Rank, Sweeps};
use ebbtide_runtime::{Local, Plan, prepare};
use ebbtide_schedule::{Action, Cursor, DiskLevel, Holding, Schedule};
use serde::Serialize;
use std::fmt;

/// The widest that the left column gets. A longer line goes on below.
const COLUMN: usize = 72;
/// How much of a schedule is shown before the rest is left out.
const MOST_ITEMS: usize = 24;

#[derive(Clone, Debug, Serialize)]
pub struct Inspection {
    pub rank: u32,
    /// Each phase's instructions beside their adjoint, before kernels are fused.
    pub program: String,
    /// The kernels of a step, and the work that is in none.
    pub fusion: Fusion,
    /// The messages of a real run beside their transpose.
    pub record: String,
    pub schedule: String,
}

/// Peers may depend on data, so this runs the gradient, on the threads of this process.
/// It leaves out any run that the job is compared with.
pub fn inspect(problem: &Problem, options: &Options, rank: u32) -> Result<Inspection> {
    check_rank(problem, rank)?;
    let goal = options.gradient_goal();
    let problem = &*problem.under(options);
    problem.check(&goal)?;
    let inputs = problem.read_inputs()?.into_iter();
    let local = |input| match input {
        Given::Held(tensor) => tensor.clone().into(),
        Given::Streamed(it) => {
            ebbtide_runtime::Input { shape: it.shape.clone(), source: it.source.clone() }
        }
    };
    let inputs = inputs.map(|(name, input)| (name.into(), local(input))).collect();
    let layout = options.layout(false);
    let local = Local { threads: layout.threads, delays: layout.delays, ..Local::default() };
    let planning = options.planning(goal);
    let (record, unfused, job) =
        ebbtide_runtime::with_care_if_needed(&problem.program.uncompared(), |program| {
            let job = prepare(program, &planning)?;
            let record = local.record(&job, &inputs, Rank(rank))?;
            Ok((record, compile_classes(program, &job.plan.wrt, false), job))
        })?;
    let unfused = unfused.map_err(|error| Error::Input(error.to_string()))?;
    Ok(Inspection {
        rank,
        program: program(&unfused.rank(rank as usize), &job.plan),
        fusion: match options.interpret {
            true => Fusion::default(),
            false => Fusion::of(&job.pieces[rank as usize].sweeps),
        },
        record,
        schedule: schedule(&job.plan),
    })
}

/// One rank's program as the compiler's pass of this name leaves it. Nothing is run.
pub fn inspect_pass(problem: &Problem, options: &Options, rank: u32, pass: &str) -> Result<String> {
    check_rank(problem, rank)?;
    let pass: Pass = pass.parse().map_err(|_| {
        let known = Vec::from_iter(Pass::ALL.iter().map(Pass::to_string)).join(", ");
        Error::Input(format!("there is no pass `{pass}`: the passes are {known}"))
    })?;
    let goal = options.gradient_goal();
    let problem = &*problem.under(options);
    problem.check(&goal)?;
    let wrt = prepare(&problem.program.uncompared(), &options.planning(goal))?.plan.wrt;
    let listings = listings(&problem.program, &wrt, Rank(rank))
        .map_err(|error| Error::Input(error.to_string()))?;
    Ok(listings.into_iter().filter(|listing| listing.0 == pass).map(|listing| listing.1).collect())
}

fn check_rank(problem: &Problem, rank: u32) -> Result<()> {
    let ranks = problem.program.ranks.len();
    if rank > 0 && frame_of(&problem.program).is_some() {
        let why = "blocks have one program, which is shown as that of rank 0. For another, add `--plain-ranks`";
        return Err(Error::Input(why.into()));
    }
    if rank as usize >= ranks {
        return Err(Error::Input(format!(
            "there is no rank {rank}: the model has {ranks}, from 0"
        )));
    }
    Ok(())
}

fn program(sweeps: &Sweeps, plan: &Plan) -> String {
    let named = |blocks: &[(&str, &Block)]| -> String {
        let busy = blocks.iter().filter(|(_, block)| !block.insts.is_empty());
        busy.map(|(name, block)| format!("{name} {:#}\n", block.display(&sweeps.tables))).collect()
    };
    let phases =
        sweeps.phases.iter().zip(&plan.phases).enumerate().map(|(index, (phase, planned))| {
            let when = match phase.steps {
                Some(steps) => format!(
                    "a time loop of {steps} steps, from step {} of the record",
                    planned.offset
                ),
                None => format!("once, as step {} of the record", planned.offset),
            };
            let forward =
                named(&[("forward", &phase.first), ("once its sums are done", &phase.lagging)]);
            let adjoint =
                phase.reverse.as_ref().map_or("no derivative flows here".into(), |reverse| {
                    named(&[
                        ("before the last step's adjoint", &reverse.start),
                        ("adjoint", &reverse.step),
                    ])
                });
            format!("phase {index}: {when}\n{}", beside(&forward, &adjoint))
        });
    Vec::from_iter(phases).join("\n")
}

fn beside(left: &str, right: &str) -> String {
    let lines: Vec<Vec<char>> = left.lines().map(|line| line.chars().collect()).collect();
    let left: Vec<String> =
        lines.iter().flat_map(|line| line.chunks(COLUMN)).map(String::from_iter).collect();
    let right: Vec<&str> = right.lines().collect();
    let width = lines.iter().map(Vec::len).max().unwrap_or(0).min(COLUMN);
    let row = |index| {
        let (left, right) =
            (left.get(index).map_or("", String::as_str), right.get(index).unwrap_or(&""));
        format!("{left:width$} | {right}").trim_end().to_owned() + "\n"
    };
    (0..left.len().max(right.len())).map(row).collect()
}

fn schedule(plan: &Plan) -> String {
    let reversed = plan
        .phases
        .iter()
        .enumerate()
        .filter(|(_, phase)| phase.is_loop && phase.schedule.steps > 0);
    let loops =
        reversed.map(|(index, phase)| format!("\nphase {index}:\n{}", walk(phase.schedule)));
    format!("{plan}\n{}", String::from_iter(loops))
}

/// A loop's schedule in words, if it runs all its steps. State `n` is the one before step `n`.
fn walk(schedule: Schedule) -> String {
    let mut cursor = Cursor::new(schedule);
    let stored = (0..schedule.steps).filter(|&state| cursor.stores(state) || state == 0);
    let stored: Vec<u64> = stored.collect();
    let stored = stored.chunk_by(|a, b| a + 1 == *b).map(|run| span(run[0], run[run.len() - 1]));
    let stored = shortened(stored, ", ");

    let DiskLevel { states, period } = schedule.disk;
    let written =
        format!("  the first pass writes {states} states to disk, one in every {period}\n");
    let written = if states > 0 { &written } else { "" };

    cursor.hold(Holding { groups: u64::MAX, can_write: false });
    cursor.turn(schedule.steps, Vec::new());
    let mut actions = cursor.peekable();
    let moves = std::iter::from_fn(|| {
        Some(match actions.next()? {
            Action::Load(state) | Action::Unshelve(state) => format!("load state {state}"),
            Action::Advance { from, to } if to == from + 1 => {
                let single = |action: &Action| matches!(action, Action::Advance { from, to } if *to == from + 1);
                let more = std::iter::from_fn(|| actions.next_if(single)).count() as u64;
                format!("repeat {}, storing every state", span(from, from + more))
            }
            Action::Advance { from, to } | Action::Shelve { from, to } => {
                format!("repeat {}, and store state {to}", span(from, to - 1))
            }
            Action::Park(_) | Action::Drop | Action::Unpark => {
                unreachable!("a cursor makes no sweep early")
            }
            Action::Forget => "forget the state that was loaded".into(),
            Action::Reverse(step) => {
                let reverses = |action: &Action| matches!(action, Action::Reverse(_));
                let more = std::iter::from_fn(|| actions.next_if(reverses)).count() as u64;
                format!("reverse {}", span(step, step - more))
            }
        })
    });
    format!("{written}  the first pass stores states {stored}\n  {}\n", shortened(moves, "\n  "))
}

fn span(first: u64, last: u64) -> String {
    if first == last { first.to_string() } else { format!("{first} to {last}") }
}

fn shortened(mut items: impl Iterator<Item = String>, separator: &str) -> String {
    let mut shown: Vec<_> = items.by_ref().take(MOST_ITEMS).collect();
    shown.extend(items.next().map(|_| format!("and {} more", 1 + items.count())));
    shown.join(separator)
}

impl fmt::Display for Inspection {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { rank, program, fusion, record, schedule } = self;
        let record = if record.is_empty() { "no messages or sums\n" } else { record };
        writeln!(f, "# The program of rank {rank}, beside its adjoint\n\n{program}")?;
        writeln!(f, "# The kernels of rank {rank}, in a step\n")?;
        writeln!(f, "kernel  operations  in       main lines")?;
        for call in &fusion.kernels {
            let operations: u32 = call.lines.iter().map(|line| line.1).sum();
            let pass = if call.is_adjoint { "adjoint" } else { "forward" };
            writeln!(f, "{:6} {operations:11}  {pass}  {}", call.number, main_lines(&call.lines))?;
        }
        write_unfused(f, &fusion.unfused, usize::MAX)?;
        writeln!(f, "\n# The record of rank {rank}, beside its transpose\n\n{record}")?;
        write!(f, "# The schedule\n\n{}", schedule.trim_end())
    }
}
