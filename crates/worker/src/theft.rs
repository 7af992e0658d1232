//! Watches the time that a virtual machine's host takes from it, and keeps its cores from halting then.
//!
//! A busy host may wake a halted core behind other work, and leave it there. One that never halts
//! keeps its place. `journal/robbed-machines.md` has the measurements.

use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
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
        let mut part = 0.0;
        while let Some(seen) = look() {
            part += WEIGHT * (seen - part);
            report(part);
            for core in cores.extract_if(.., |_| part > WAKING) {
                _ = std::thread::Builder::new().name("awake".into()).spawn(move || occupy(core));
            }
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

/// Any other thread takes the core from it at once.
fn occupy(core: usize) {
    let mut only = CpuSet::new();
    only.set(core);
    // SAFETY: it reads the priority, and changes only this thread's class.
    let is_lowest = unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed::<libc::sched_param>()) == 0
    };
    if is_lowest && sched_setaffinity(None, &only).is_ok() {
        loop {
            // A host takes `pause` for a wish to give way. This too leaves the sibling its units.
            // SAFETY: every x86-64 processor has it.
            unsafe { std::arch::x86_64::_mm_lfence() };
        }
    }
}
