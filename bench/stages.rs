//! Times the generated stages of a block's steps on rings as large as a sweep's.
//!
//! ```text
//! cargo run --release --example stages build model.program new.stages [avx2]
//! cargo run --release --example stages time old.stages new.stages
//! ```
//!
//! `ebbtide trace` makes the program, and each build may be of another commit. Builds take turns, so
//! their ratios hold on a busy machine. Times are nanoseconds for a group of eight columns.

use ebbtide_ir::{Block, Op, Sweeps};
use ebbtide_kernels::rows::{Backlog, GROUP, Place, Row, RowEntry};
use ebbtide_kernels::{Binary, Isa, Library, extents};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::error::Error;
use std::time::Instant;

const GROUPS: usize = 12;
/// Each has rings of its own, as in a sweep. Together they overflow the second-level cache.
const STEPS: usize = 3;
const ROUNDS: usize = 400;
/// The rows that are timed together, after as many that fill the cache.
const ROWS: usize = 8;

/// A row kernel, with the layers of its arguments and of its results.
#[derive(Serialize, Deserialize)]
struct Call {
    kernel: u32,
    numbers: Vec<f64>,
    layers: [Vec<usize>; 2],
}

/// The calls are those of a repeated step, and those of a reversed one.
type Build = (Binary, [Vec<Call>; 2]);

fn main() -> Result<(), Box<dyn Error>> {
    let args = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(args.iter().map(String::as_str))[..] {
        ["build", program, out] => build(program, out, Isa::best()),
        ["build", program, out, "avx2"] => build(program, out, Isa::Avx2),
        ["time", ref builds @ ..] => time(builds),
        _ => Err("give `build PROGRAM OUT [avx2]`, or `time OUT...`".into()),
    }
}

fn build(program: &str, out: &str, isa: Isa) -> Result<(), Box<dyn Error>> {
    let (program, began) = (ebbtide::load_program(program.as_ref())?, Instant::now());
    let compiled = ebbtide_compiler::compile_classes(&program, &program.default_wrt, true)?;
    let passes = began.elapsed();
    let binary = compiled.source.build(isa, tempfile::tempdir()?.path())?;
    println!("the passes took {passes:.2?}, and rustc {:.2?}", began.elapsed() - passes);

    let Sweeps { tables, phases } = &compiled.classes[0];
    let reverse = phases.iter().find_map(|phase| phase.steps.and(phase.reverse.as_ref()));
    let reverse = reverse.ok_or("no time loop is reversed")?;
    let calls = |step: &Block| {
        let fused = step.insts.iter().filter_map(|inst| match &inst.op {
            Op::Fused(fused) => compiled.source.row_kernel(fused.kernel).and(Some((fused, inst))),
            _ => None,
        });
        let layers = |&value| extents(&tables[value].shape).map_or(1, |[layers, ..]| layers);
        Vec::from_iter(fused.map(|(fused, inst)| Call {
            kernel: fused.kernel,
            numbers: fused.numbers.clone(),
            layers: [&inst.args, &inst.outs].map(|values| values.iter().map(layers).collect()),
        }))
    };
    let build: Build = (binary, [calls(&reverse.again), calls(&reverse.step)]);
    Ok(std::fs::write(out, postcard::to_stdvec(&build)?)?)
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Line([f64; GROUP]);

/// The stages of one step, each with its arguments for every turn, and the memory behind those.
#[derive(Default)]
struct Walk {
    stages: Vec<(RowEntry, *const f64, Vec<Vec<*mut f64>>)>,
    memory: Vec<Vec<Line>>,
}

impl Walk {
    fn allocate(&mut self, lines: usize) -> *mut f64 {
        let line = Line(std::array::from_fn(|_| 0.5 + fastrand::f64()));
        self.memory.push(vec![line; lines + fastrand::usize(1..64)]);
        self.memory.last_mut().expect("it was just added").as_mut_ptr().cast()
    }

    fn add(&mut self, library: &Library, call: &Call, backlog: *mut f64) {
        let kernel = library.row_kernel(call.kernel).expect("only row kernels are listed");
        let form = kernel.quick.as_ref().unwrap_or(&kernel.exact);
        let layers = |place| match place {
            Place::Input(index) => call.layers[0][index],
            Place::Output(index) => call.layers[1][index],
            Place::Temporary(index) => form.temporaries[index],
        };
        // Each stage runs as far ahead as its readers need, and a ring has the rows in use.
        let (mut leads, mut spans) = (Vec::new(), HashMap::<Place, [i32; 2]>::new());
        for stage in form.stages.iter().rev() {
            let needed = stage.rows.iter().filter_map(|row| match row {
                Row::Write(place, by) => Some(spans.get(place)?[1] - by),
                _ => None,
            });
            let lead = needed.max().unwrap_or(0);
            for row in &stage.rows {
                let (Row::Read(place, by) | Row::Write(place, by)) = *row else { continue };
                let [first, last] = spans.entry(place).or_insert([lead + by; 2]);
                (*first, *last) = ((lead + by).min(*first), (lead + by).max(*last));
            }
            leads.insert(0, lead);
        }
        let ring = |(place, [first, last]): (Place, [i32; 2])| {
            let lines = (GROUPS + 2) * layers(place);
            let row = |_| self.allocate(lines).wrapping_add(layers(place) * GROUP);
            (place, Vec::from_iter((first..=last).map(row)))
        };
        let rings: HashMap<_, _> = spans.into_iter().map(ring).collect();
        let profile = self.allocate(64);
        for (index, (stage, lead)) in form.stages.iter().zip(leads).enumerate() {
            let pointer = |row: &Row, turn: usize| match *row {
                Row::Read(place, by) | Row::Write(place, by) => {
                    let ring = &rings[&place];
                    ring[(turn as i32 + lead + by).rem_euclid(ring.len() as i32) as usize]
                }
                Row::Backlog => backlog,
                _ => profile,
            };
            let turn = |turn| stage.rows.iter().map(|row| pointer(row, turn)).collect();
            let entry = library.row_entry(call.kernel, true, index);
            self.stages.push((entry, call.numbers.as_ptr(), (0..2 * ROWS).map(turn).collect()));
        }
    }

    /// The time of each stage.
    fn run(&mut self) -> Vec<f64> {
        let (scratch, mut times) = (self.allocate(1 << 12), vec![0.0; self.stages.len()]);
        for turn in 0..2 * ROWS {
            let mut before = Instant::now();
            for ((entry, numbers, rows), time) in self.stages.iter().zip(&mut times) {
                // SAFETY: each row has a spare group at both ends.
                unsafe { entry(rows[turn].as_ptr(), 0, (GROUPS * GROUP) as _, *numbers, scratch) };
                let began = std::mem::replace(&mut before, Instant::now());
                *time += if turn < ROWS { 0.0 } else { (before - began).as_nanos() as f64 };
            }
        }
        let each = times.len() / STEPS;
        let total = |stage: usize| times[stage..].iter().step_by(each).sum::<f64>();
        (0..each).map(|stage| total(stage) / (STEPS * ROWS * GROUPS) as f64).collect()
    }
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

fn time(paths: &[&str]) -> Result<(), Box<dyn Error>> {
    let mut builds = Vec::new();
    for path in paths {
        let (binary, calls): Build = postcard::from_bytes(&std::fs::read(path)?)?;
        builds.push((binary.load(&std::env::temp_dir())?, calls));
    }
    let allowed = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    let mut backlog = Backlog { current: std::ptr::null_mut(), pace: 0 };
    for (step, name) in ["forward", "adjoint"].into_iter().enumerate() {
        let mut rounds = vec![Vec::new(); builds.len()];
        for round in 0..ROUNDS {
            let mut core = CpuSet::new();
            core.set(cores[round % cores.len()]);
            sched_setaffinity(None, &core)?;
            // Rings get new memory each time, since the placing of their pages can cost a tenth.
            let mut run = |(library, calls): &(Library, [Vec<Call>; 2])| {
                let (mut walk, backlog) = (Walk::default(), (&raw mut backlog).cast());
                let all = (0..STEPS).flat_map(|_| &calls[step]);
                all.for_each(|call| walk.add(library, call, backlog));
                walk.run()
            };
            // The first on a new core is slower.
            run(&builds[round % builds.len()]);
            builds.iter().zip(&mut rounds).for_each(|(build, rounds)| rounds.push(run(build)));
        }
        // The quickest rounds had a core to themselves, and the slower ones shared it.
        let total = |build: usize, round: usize| rounds[build][round].iter().sum::<f64>();
        let all = |round| (0..builds.len()).map(|build| total(build, round)).sum::<f64>();
        let mut order = Vec::from_iter(0..ROUNDS);
        order.sort_by(|&a, &b| all(a).total_cmp(&all(b)));
        println!("{name}: the ratio and each stage's time, in quick rounds and in slow ones");
        for (build, (path, own)) in paths.iter().zip(&rounds).enumerate() {
            print!("  {path:12}");
            for some in [&order[..ROUNDS / 8], &order[ROUNDS * 5 / 8..]] {
                let ratio = median(some.iter().map(|&at| total(build, at) / total(0, at)));
                let stage = |stage: usize| median(some.iter().map(|&at| own[at][stage]));
                print!("  {ratio:.3} {:.0?}", Vec::from_iter((0..own[0].len()).map(stage)));
            }
            println!();
        }
    }
    Ok(())
}
