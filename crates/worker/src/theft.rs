//! Watches the time that a virtual machine's host takes from it, and keeps its cores from halting then.
//!
//! A busy host may wake a halted core behind other work, and leave it there. One that never halts
//! keeps its place. `journal/robbed-machines.md` has the measurements.

use ebbtide_runtime::LANE_THREADS;
use procfs::process::{Process, Task};
use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use std::time::{Duration, Instant};

const LOOK: Duration = Duration::from_millis(100);
/// What one look counts for, beside those before it.
const WEIGHT: f64 = 0.25;
/// The part of their time that the cores must lose to be kept awake from then on.
const WAKING: f64 = 0.02;

/// Reports the part of the cores' time that was stolen lately, for as long as the process lasts.
/// Cores are kept awake only if the worker's `threads` were given all of them.
pub fn watch(threads: usize, report: impl Fn(f64) + Send + 'static) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let mut cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    if threads < cores.len() {
        cores.clear();
    }
    std::thread::spawn(move || {
        let (mut part, mut is_awake, mut is_seated) = (0.0, false, false);
        while let Some(seen) = look() {
            part += WEIGHT * (seen - part);
            report(part);
            if part > WAKING && !std::mem::replace(&mut is_awake, true) {
                for &core in &cores {
                    _ = std::thread::Builder::new()
                        .name("awake".into())
                        .spawn(move || occupy(core));
                }
            }
            is_seated = is_seated || is_awake && seat_lanes(&cores);
        }
    });
}

fn look() -> Option<f64> {
    let (before, started) = (KernelStats::current().ok()?, Instant::now());
    std::thread::sleep(LOOK);
    let after = KernelStats::current().ok()?;
    let stolen_ms = after.total.steal_ms()?.saturating_sub(before.total.steal_ms()?);
    let all = started.elapsed() * after.cpu_time.len() as u32;
    Some(Duration::from_millis(stolen_ms).div_duration_f64(all).min(1.0))
}

/// A core that is kept awake no longer fetches waiting threads from others, so each of a block's
/// threads gets its own. Gives whether there were enough of them.
fn seat_lanes(cores: &[usize]) -> bool {
    let tasks = Process::myself().and_then(|it| it.tasks()).into_iter().flatten().flatten();
    let lanes = tasks.filter(|task| task.stat().is_ok_and(|it| it.comm == LANE_THREADS));
    let seat = |(task, &core): (Task, _)| pin(Pid::from_raw(task.tid), core);
    lanes.zip(cores).map(seat).filter(|&is_seated| is_seated).count() == cores.len()
}

fn pin(thread: Option<Pid>, core: usize) -> bool {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(thread, &only).is_ok()
}

/// Any other thread takes the core from it at once.
fn occupy(core: usize) {
    // SAFETY: it reads the priority, and changes only this thread's class.
    let is_lowest = unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed::<libc::sched_param>()) == 0
    };
    if is_lowest && pin(None, core) {
        loop {
            // A host takes `pause` for a wish to give way. This too leaves the sibling its units.
            // SAFETY: every x86-64 processor has it.
            unsafe { std::arch::x86_64::_mm_lfence() };
        }
    }
}
