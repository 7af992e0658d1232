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
    let mut cores = own_cores();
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
            is_seated = is_seated || is_awake && seat(LANE_THREADS, &cores);
        }
    });
}

/// Those on which this thread may run.
fn own_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

fn look() -> Option<f64> {
    let (before, started) = (KernelStats::current().ok()?, Instant::now());
    std::thread::sleep(LOOK);
    stolen(&before, &KernelStats::current().ok()?, started.elapsed())
}

fn stolen(before: &KernelStats, after: &KernelStats, between: Duration) -> Option<f64> {
    let stolen_ms = after.total.steal_ms()?.saturating_sub(before.total.steal_ms()?);
    let all = between * after.cpu_time.len() as u32;
    Some(Duration::from_millis(stolen_ms).div_duration_f64(all).min(1.0))
}

/// A core that is kept awake no longer fetches waiting threads from others, so each of a block's
/// threads gets its own. Gives whether there were enough of them.
fn seat(name: &str, cores: &[usize]) -> bool {
    let tasks = Process::myself().and_then(|it| it.tasks()).into_iter().flatten().flatten();
    let lanes = tasks.filter(|task| task.stat().is_ok_and(|it| it.comm == name));
    let seat = |(task, &core): (Task, _)| pin(Pid::from_raw(task.tid), core);
    lanes.zip(cores).map(seat).filter(|&is_seated| is_seated).count() == cores.len()
}

fn pin(thread: Option<Pid>, core: usize) -> bool {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(thread, &only).is_ok()
}

fn occupy(core: usize) {
    if give_way_on(core) {
        loop {
            // A host takes `pause` for a wish to give way. This too leaves the sibling its units.
            // SAFETY: every x86-64 processor has it.
            unsafe { std::arch::x86_64::_mm_lfence() };
        }
    }
}

/// Any other thread then takes the core from this one at once.
fn give_way_on(core: usize) -> bool {
    // SAFETY: it reads the priority, and changes only this thread's class.
    let is_lowest = unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed::<libc::sched_param>()) == 0
    };
    is_lowest && pin(None, core)
}

#[cfg(test)]
mod tests {
    use super::*;
    use procfs::FromReadSI;
    use std::sync::Barrier;

    #[test]
    fn the_stolen_part_is_of_all_the_cores_time() {
        let stats = |stolen_s: u64| {
            let times = format!("7 0 7 7 0 0 0 {} 0 0", stolen_s * procfs::ticks_per_second());
            let cores = "cpu0 1 0 1 1\ncpu1 1 0 1 1";
            let text = format!("cpu  {times}\n{cores}\nctxt 1\nbtime 1\nprocesses 1\n");
            KernelStats::from_read(text.as_bytes(), procfs::current_system_info()).unwrap()
        };
        let part = |after| stolen(&stats(5), &stats(after), Duration::from_secs(4));
        assert_eq!([5, 7, 99, 4].map(part), [0.0, 0.25, 1.0, 0.0].map(Some));
    }

    #[test]
    fn a_thread_that_keeps_a_core_awake_has_the_lowest_class_there() {
        let core = *own_cores().last().unwrap();
        // SAFETY: it only reads this thread's class.
        let class = || unsafe { libc::sched_getscheduler(0) };
        let found = std::thread::spawn(move || (give_way_on(core), class(), own_cores())).join();
        assert_eq!(found.unwrap(), (true, libc::SCHED_IDLE, vec![core]));
    }

    #[test]
    fn each_thread_gets_a_core_of_its_own_and_too_few_are_noticed() {
        let (all, name) = (own_cores(), "to be seated");
        let cores = &all[..all.len().min(2)];
        assert!(!seat(name, cores));
        let together = &Barrier::new(cores.len() + 1);
        let (is_seated, mut found) = std::thread::scope(|scope| {
            let work = || {
                (0..2).for_each(|_| _ = together.wait());
                own_cores()
            };
            let start = |_| std::thread::Builder::new().name(name.into()).spawn_scoped(scope, work);
            let threads = Vec::from_iter(cores.iter().flat_map(start));
            together.wait();
            let is_seated = seat(name, cores);
            together.wait();
            (is_seated, Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap())))
        });
        found.sort();
        assert_eq!((is_seated, &found[..], own_cores()), (true, cores, all.clone()));
    }
}
