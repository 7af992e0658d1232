//! How long a job would take on so many machines, from its traced program alone. The machines are
//! chosen before anything is planned, so this is rough: it is to tell one from eight, or from sixty.

use super::cost::{fused_time, visit_expected};
use super::division::LONG_PERIOD;
use super::{Forecast, Goal, Graph, Options};
use ebbtide_blocks::{SWEEP_STEPS, THREAD_BYTES};
use ebbtide_compiler::{as_compiled, frame_of};
use ebbtide_ir::{AsClasses, Block, Frame, Op, RankProgram};
use rayon::prelude::*;

/// A gradient's arithmetic in forward runs, and how many of its sweeps send messages.
const GRADIENT_WORK: f64 = 5.0;
const GRADIENT_SWEEPS: f64 = 2.0;
const INTERPRETER_SLOWNESS: f64 = 10.0;
/// How deep a halo a block usually sends for each step.
const HALO_CELLS: f64 = 1.25;

/// `None` if the program is not well formed, which its job will report.
pub fn forecast(program: &impl AsClasses, options: &Options) -> Option<Forecast> {
    let program = &*program.as_classes();
    program.verify().ok()?;
    // A block has a thread for each rank at most, and each has its rings.
    let frame = frame_of(program).filter(|_| options.compiled);
    let threads = frame.map(|_| program.ranks.len() as f64);
    let rings = threads.map_or(0.0, |threads| threads * THREAD_BYTES as f64);
    let program = as_compiled(program);
    let program = &*program.joined();
    let is_gradient = options.goal != Goal::Forward;
    let (work, sweeps) = if is_gradient { (GRADIENT_WORK, GRADIENT_SWEEPS) } else { (1.0, 1.0) };
    let work = work * if options.compiled { 1.0 } else { INTERPRETER_SLOWNESS };
    let each = |rank: &RankProgram| {
        let time = work * fused_time(&rank.main, &rank.tables);
        (time, ample_bytes(rank, is_gradient), crossings(&rank.main))
    };
    let classes: Vec<_> = program.classes.par_iter().map(each).collect();
    let ranks = Vec::from_iter(program.ranks.iter().map(|rank| classes[rank.class as usize]));
    let graph = Graph::new(program).loaded(|rank| (ranks[rank].0, 0));
    let (crossings, sent_bytes) = match frame.zip(threads) {
        Some((frame, most)) => halos(&program.classes[0], frame, most as usize, is_gradient),
        None => (
            sweeps * ranks.iter().map(|rank| rank.2).fold(0.0, f64::max),
            sent_bytes(&graph).map(|bytes| sweeps * bytes).collect(),
        ),
    };
    Some(Forecast {
        work_s: 1e-9 * ranks.iter().map(|rank| rank.0).sum::<f64>(),
        longest_s: 1e-9 * ranks.iter().map(|rank| rank.0).fold(0.0, f64::max)
            / threads.unwrap_or(1.0),
        ample_bytes: (rings + ranks.iter().map(|rank| rank.1).sum::<f64>()) as u64,
        crossings,
        sent_bytes,
    })
    .filter(|this| (this.work_s + this.crossings + this.sent_bytes.iter().sum::<f64>()).is_finite())
}

/// One partition serves every power of two, since it is made by halving.
fn sent_bytes(graph: &Graph) -> impl Iterator<Item = f64> {
    let halvings = graph.ranks.len().max(1).ilog2();
    let parts = graph.partition(&vec![1.0; 1 << halvings]);
    (0..halvings).rev().map(move |shift| {
        let mut sent = vec![0.0; 1 << (halvings - shift)];
        for (load, part) in graph.ranks.iter().zip(&parts) {
            let cut = |edge: &&(u32, f64)| parts[edge.0 as usize] >> shift != part >> shift;
            sent[part >> shift] += load.edges.iter().filter(cut).map(|e| e.1 / 2.0).sum::<f64>();
        }
        sent.into_iter().fold(0.0, f64::max)
    })
}

/// The crossings and the sent bytes of up to `most` blocks. Each of their sweeps exchanges one
/// halo, unless it is repeated.
fn halos(whole: &RankProgram, frame: &Frame, most: usize, is_gradient: bool) -> (f64, Vec<f64>) {
    let [forward, reverse] = SWEEP_STEPS.map(|steps| 1.0 / (LONG_PERIOD * steps) as f64);
    let (sweeps, states) =
        if is_gradient { (forward + reverse, GRADIENT_SWEEPS) } else { (forward, 1.0) };
    let layer_steps = |inst: &ebbtide_ir::Inst| {
        let layers = inst.outs.iter().filter_map(|&out| whole.tables[out].layers());
        steps(inst) * layers.sum::<usize>() as f64
    };
    let of_border =
        8.0 * HALO_CELLS * states * whole.main.insts.iter().map(layer_steps).sum::<f64>();
    let cells = frame.near_runs().map(|run| run.len()).sum::<usize>() as f64;
    let border = |blocks: f64| 4.0 * (1.0 - 1.0 / blocks) * (cells / blocks).sqrt();
    let sent = (1..=most.ilog2()).map(|halvings| of_border * border((1u64 << halvings) as f64));
    (sweeps * whole.main.insts.iter().map(steps).sum::<f64>(), sent.collect())
}

/// A sum goes up a tree and down again. One that is taken once in a step is supposed to lag.
fn crossings(main: &Block) -> f64 {
    let steps = main.insts.iter().map(steps).fold(1.0, f64::max);
    let (mut crossings, mut sent) = (0.0, 0.0);
    visit_expected(main, 1.0, &mut |inst, times| match inst.op {
        Op::Send(_) => sent = times.max(sent),
        Op::Wait(_) => crossings += times.min(std::mem::take(&mut sent)),
        Op::FinishSum { .. } if times > steps => crossings += 2.0 * times,
        _ => {}
    });
    crossings
}

fn steps(inst: &ebbtide_ir::Inst) -> f64 {
    if let Op::TimeLoop { steps, .. } = inst.op { steps as f64 } else { 0.0 }
}

/// Every value at once, and twice the snapshots with which a loop is repeated twice.
fn ample_bytes(rank: &RankProgram, is_gradient: bool) -> f64 {
    let mut elements = rank.tables.types.iter().map(|ty| ty.elements() as f64).sum::<f64>();
    for inst in rank.main.insts.iter().filter(|_| is_gradient) {
        let state: f64 = inst.outs.iter().map(|&out| rank.tables[out].elements() as f64).sum();
        elements += 2.0 * state * (6.0 * steps(inst)).cbrt();
    }
    (1 << 20) as f64 + 8.0 * elements
}
