//! Keeps a virtual machine's idle cores from halting, once its host has made them wait.
//!
//! A busy host may wake a halted core behind other work, and leave it there. One that never halts
//! keeps its place. `journal/robbed-machines.md` has the measurements.

use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::time::Duration;

const LOOK: Duration = Duration::from_millis(250);
/// The part of all cores' time that the host must take within one look.
const STOLEN: f64 = 0.03;

/// For a worker whose threads wait for other machines. It lasts as long as the process, and does
/// nothing unless those threads were given every core.
pub fn keep_cores_awake(threads: usize) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let (Ok(mut before), true) = (KernelStats::current(), threads >= allowed.count() as usize)
    else {
        return;
    };
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(LOOK);
            let Ok(now) = KernelStats::current() else { return };
            let [then_ms, now_ms] = [&before, &now].map(|it| it.total.steal_ms().unwrap_or(0));
            let stolen = Duration::from_millis(now_ms.saturating_sub(then_ms));
            if stolen > LOOK.mul_f64(STOLEN * now.cpu_time.len() as f64) {
                break;
            }
            before = now;
        }
        for core in (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)) {
            _ = std::thread::Builder::new().name("awake".into()).spawn(move || occupy(core));
        }
    });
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
