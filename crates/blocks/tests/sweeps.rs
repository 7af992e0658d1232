//! Random stencils on random coasts have the interpreter's bits, however blocks, sweeps and tasks are cut.

#[path = "sweeps/turns.rs"]
mod turns;

use ebbtide_blocks::{
    Area, Block, Cells, Decision, Division, DivisionId, Fault, Field, Inbox, Keep, Operand, Peers,
    Post, Slider, Span, Tuning, halo_depth,
};
use ebbtide_ir::*;
use ebbtide_kernels::{Isa, Library, Source, fuse};
use fastrand::Rng;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Barrier, Mutex, mpsc};
use std::time::{Duration, Instant};

const STEPS: usize = 24;

struct Case {
    frame: Frame,
    layers: usize,
    near: Vec<bool>,
    /// One kernel, from the state, a forcing, weights, the mask and a number.
    sweeps: Sweeps,
    source: Source,
}

impl Case {
    fn new(rng: &mut Rng) -> Self {
        let (halo, layers) = (rng.usize(1..=3), rng.usize(1..=4));
        let margin = Frame::COMPUTED_HALOS * halo;
        let shape = [rng.usize(1..70), rng.usize(1..150)].map(|cells| cells + 2 * margin);
        let mut near = vec![false; shape[0] * shape[1]];
        for _ in 0..rng.usize(1..8) {
            let [y, x] = shape.map(|extent| {
                let from = rng.usize(margin..extent - margin);
                from..=rng.usize(from..extent - margin)
            });
            y.for_each(|y| near[y * shape[1]..][x.clone()].fill(true));
        }
        let turns = (1..near.len()).filter(|&cell| near[cell] != near[cell - 1]).collect();
        let mut sweeps = step(rng, [layers, shape[0], shape[1]], halo as isize).unwrap();
        let source = fuse(std::slice::from_mut(&mut sweeps));
        Self { frame: Frame { shape, halo, near: turns }, layers, near, sweeps, source }
    }

    fn is_exact(&self, element: usize) -> bool {
        let ([rows, columns], halo) = (self.frame.shape, self.frame.halo);
        let round = |at: usize, extent: usize| at.saturating_sub(halo)..(at + halo + 1).min(extent);
        let (y, x) = (element / columns % rows, element % columns);
        round(y, rows).any(|y| self.near[y * columns..][round(x, columns)].contains(&true))
    }

    /// Zeros have no sign after a guarded product.
    fn exact_cells(&self, dense: &[f64]) -> Vec<f64> {
        let cell = |(at, x): (usize, &f64)| if self.is_exact(at) { x + 0.0 } else { 0.0 };
        dense.iter().enumerate().map(cell).collect()
    }
}

fn step(rng: &mut Rng, shape: [usize; 3], halo: isize) -> Built<Sweeps> {
    let (mut b, field) = (Builder::new(), |shape: &[usize]| Type::field(DType::Float, shape));
    let (mask, number) = (Type::field(DType::Bool, &shape[1..]), Type::scalar(DType::Float));
    let params = b.open(&[field(&shape), field(&shape), field(&shape[1..]), mask, number]);
    let [state, forcing, weights, near, number] = params[..] else { unreachable!() };
    let (forced, zero) = (b.binary(Binary::Add, state, forcing)?, b.float(0.0));
    let costly = b.unary(Unary::Tanh, forced)?;
    let costly = if shape[0] > 1 { b.cumsum(costly, 0, rng.bool())? } else { costly };
    let water = b.select(near, costly, zero)?;
    let mut next = b.binary(Binary::Mul, water, number)?;
    let scatters = rng.bool();
    for _ in 0..rng.usize(1..5) {
        let offset = [0, rng.isize(-halo..=halo), rng.isize(-halo..=halo)];
        // An adjoint shifts its products, and its stages then make several rows at once.
        let term = if scatters {
            let (factor, weights) = (b.float(rng.f64()), b.unary(Unary::Tanh, weights)?);
            let weights = b.binary(Binary::Mul, weights, factor)?;
            let term = b.binary(Binary::Scale, water, weights)?;
            b.window(term, &offset, &shape)?
        } else {
            let moved = b.window(water, &offset, &shape)?;
            let weights = b.window(weights, &offset[1..], &shape[1..])?;
            b.binary(Binary::Scale, moved, weights)?
        };
        next = b.binary(Binary::Add, next, term)?;
    }
    let first = b.close(&[next])?;
    let (initial, finals, lagging) = Default::default();
    let phase = Phase { steps: Some(1), initial, finals, first, lagging, reverse: None };
    Ok(Sweeps { tables: b.into_tables(), phases: vec![phase] })
}

fn random_tuning(rng: &mut Rng) -> Tuning {
    Tuning {
        steps: [rng.usize(1..7), rng.usize(1..7)],
        patch: [rng.usize(1..30), rng.usize(1..6)],
        window: [rng.u64(1..9), rng.u64(1..40)],
        fused: [rng.usize(1..5), rng.usize(1..5)],
        followers: rng.usize(1..9),
        thread_bytes: rng.usize(1..8) << 20,
        ring_bytes: 0,
        least_groups: rng.usize(1..12),
        tasks_a_thread: rng.f64() * 8.0,
        least_work: 1,
        cached_bytes: if rng.bool() { 0 } else { usize::MAX },
        shuffle: None,
    }
}

/// Draws new cuts, which may leave blocks without cells. All blocks draw the same.
struct Slides(Option<(Slider, usize)>, Rng, u32);

impl Slides {
    fn none() -> Self {
        Self(None, Rng::with_seed(0), 0)
    }

    fn of(case: &Case, division: &Division, seed: u64) -> Self {
        let slider = (Slider::new(&case.frame, division.clone()), division.blocks());
        Self(division.may_slide().then_some(slider), Rng::with_seed(seed), 0)
    }

    fn now_and_then(&mut self, block: &mut Block, one_in: u8, abandons: bool) {
        let Self(Some((slider, blocks)), rng, count) = self else { return };
        if rng.u8(..one_in) == 0 {
            let weight = |_| if rng.u8(..5) == 0 { 0.0 } else { rng.f64() };
            let areas = slider.divide(&Vec::from_iter((0..*blocks).map(weight)));
            *count += 1;
            let abandoned = (0..*count).filter(|_| abandons && rng.bool()).map(DivisionId);
            block.slide(Decision { areas, abandoned: abandoned.collect() });
        }
    }
}

/// Every other one lets any block have the whole frame.
fn maybe_sliding(division: Division, case: &Case, seed: u64) -> Division {
    if seed.is_multiple_of(2) { division } else { division.with_leeway(&case.frame, 1e6, false) }
}

/// Gives the checksum of the last state.
fn check(case: &Case, block: &mut Block, seed: u64, mut slides: Slides) -> u64 {
    let (mut rng, cells, layers) = (Rng::with_seed(seed), case.frame.cells(), case.layers);
    let first = &case.sweeps.phases[0].first;
    let [inst @ Inst { op: Op::Fused(call), .. }] = &first.insts[..] else { panic!("{first:?}") };
    let interpreted = PreparedBlock::new(first, &case.sweeps.tables);
    // A NaN on land makes the tasks beside it run again, guarded.
    let on_land = if rng.bool() { f64::NAN } else { 1.0 };
    let weights = Vec::from_iter(case.near.iter().map(|&x| if x { rng.f64() } else { on_land }));
    let near = Vec::from_iter(case.near.iter().map(|&x| f64::from(x)));
    let fixed = [Array::from(&weights[..]), near[..].into()];
    let fixed_fields = fixed.clone().map(|dense| block.import(dense));
    let water = Vec::from_iter((0..cells).filter(|&cell| case.near[cell]));
    let points: Arc<[usize]> = (0..20).map(|_| water[rng.usize(..water.len())]).collect();

    let profile = Vec::from_iter((0..layers).map(|_| rng.f64()));
    let mut state = block.fill(profile[..].into());
    let mut dense =
        Array::from(&Vec::from_iter((0..layers * cells).map(|at| profile[at / cells]))[..]);
    let (mut pending, mut snapshots, mut kinks) = (Vec::new(), Vec::<(Field, _)>::new(), 0);
    let (keeps_all, mut saves) = (rng.bool(), Vec::new());
    block.set_queue_room(if rng.bool() { 0 } else { usize::MAX });
    for n in 0..STEPS {
        if n % 10 < 5 {
            block.name_state(n as u64, [&state]);
        }
        slides.now_and_then(block, 3, true);
        // Reversed steps go back, and one is outside the loop.
        let step = if n % 10 < 5 { n } else { n / 10 * 10 + 9 - n % 10 };
        block.enter_step(Some(step as u64).filter(|_| n != 17), n / 5 % 2 == 1);
        block.begin_step(n / 5 % 2 == 1).unwrap();
        let added = Vec::from_iter((0..layers * points.len()).map(|_| rng.f64()));
        let mut forcing = vec![0.0; layers * cells];
        for (at, x) in added.iter().enumerate() {
            forcing[at / points.len() * cells + points[at % points.len()]] += x;
        }
        let number = Array::scalar(rng.f64());
        let spread = block.spread(points.clone(), added[..].into(), layers);
        let fields = [state, spread, fixed_fields[0].clone(), fixed_fields[1].clone()];
        let operand = |arg| match fields.get(first.params.iter().position(|x| x == arg).unwrap()) {
            Some(field) => Operand::Field(field.clone()),
            None => Operand::Whole(number.clone()),
        };
        state = block.kernel(call, inst.args.iter().map(operand).collect(), &[layers]).remove(0);
        let args = [&[dense, forcing[..].into()], &fixed[..], &[number]].concat();
        dense = interpreted.eval(args).unwrap().remove(0);

        let expected = case.exact_cells(&dense);
        match if keeps_all && n % 10 < 5 { 4 } else { rng.u8(..9) } {
            0 => pending.push((block.total(&state, 1), vec![ExactSum::of(&expected)])),
            1 => {
                let totals = expected.chunks(cells).map(ExactSum::of).collect();
                pending.push((block.total(&state, layers), totals));
            }
            2 => {
                let samples = expected.chunks(cells).flat_map(|x| points.iter().map(|&at| x[at]));
                pending.push((block.sample(&state, points.clone()), samples.collect()));
            }
            3 => {
                block.count_kinks(&state);
                kinks += expected.iter().filter(|&&x| x != 0.0).count() as u64;
            }
            4 => snapshots.push((state.clone(), dense.clone())),
            5 if rng.bool() => {
                let stored = block.store(&state).unwrap();
                let own =
                    (0..layers).flat_map(|layer| stored.layer(layer, Cells::Computed).to_vec());
                state = block.restore(Vec::from_iter(own)[..].into(), layers).unwrap();
            }
            6 if !snapshots.is_empty() => (state, dense) = rng.choice(&snapshots).unwrap().clone(),
            7 => {
                let mut fields = [state.clone()];
                let milestone = block.milestone(&mut fields);
                saves.push((
                    milestone,
                    fields,
                    block.layout().own_area(),
                    case.exact_cells(&dense),
                ));
            }
            _ => {}
        }
    }
    for (milestone, [field], area, expected) in saves {
        kinks -= block.pass(&milestone).unwrap();
        let stored = block.store_at(&milestone, &field).unwrap();
        let Area { rows, columns } = stored.area();
        assert_eq!(stored.area(), area);
        let rows = expected
            .chunks(case.frame.shape[1])
            .zip((0..case.frame.shape[0] as i32).cycle())
            .filter(|(_, y)| rows.contains(y));
        let own = rows.flat_map(|(row, _)| columns.clone().map(|x| row[x as usize]));
        assert!(own.eq(stored.dense(Cells::Exact).iter().copied()), "seed {seed}");
    }
    let checksum = block.checksum(&fixed_fields[0]);
    snapshots.push((state, dense));
    for (pending, expected) in pending {
        assert_eq!(block.wait(&pending).unwrap()[..], expected, "seed {seed}");
    }
    for (field, dense) in snapshots {
        let collected = block.collect(&field, Cells::Exact).unwrap();
        assert!(collected.is_none_or(|x| x[..] == case.exact_cells(&dense)), "seed {seed}");
        assert!(
            block.export(&[field], Cells::Exact).unwrap()[0][..] == case.exact_cells(&dense),
            "seed {seed}"
        );
    }
    assert_eq!(block.take_kinks(), Ok(kinks), "seed {seed}");
    block.wait(&checksum).unwrap()[0].to_bits()
}

struct Sender(usize, mpsc::Sender<(usize, usize, Vec<u8>)>);

impl Post for Sender {
    fn send(&self, to: usize, message: &[u8]) {
        self.1.send((self.0, to, message.into())).unwrap();
    }

    /// Or a loaded machine would have the balancer add moves of its own.
    fn cell_s(&self) -> Option<f64> {
        Some(0.0)
    }

    fn is_near(&self, to: usize) -> bool {
        (self.0 + to).is_multiple_of(3)
    }
}

/// Runs each block on a thread, and delivers their messages in a random order.
fn on_blocks<T: Send>(division: &Division, run: impl Fn(Peers) -> T + Sync) -> Vec<T> {
    let inboxes = &Vec::from_iter((0..division.blocks()).map(|_| Inbox::default()));
    let (sender, receiver) = mpsc::channel();
    std::thread::scope(|scope| {
        let start = |(block, inbox): (usize, &Inbox)| {
            let (post, run) = (Arc::new(Sender(block, sender.clone())), &run);
            let peers = Peers {
                division: division.clone(),
                block,
                post,
                inbox: inbox.clone(),
                reverses: true,
                keep: None,
            };
            scope.spawn(move || {
                let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run(peers)));
                outcome.inspect_err(|_| inboxes.iter().for_each(Inbox::halt))
            })
        };
        let blocks = Vec::from_iter(inboxes.iter().enumerate().map(start));
        drop(sender);
        let (mut rng, mut travelling) = (Rng::with_seed(0), Vec::new());
        while let Ok(first) = receiver.recv() {
            travelling.push(first);
            while !travelling.is_empty() {
                let (from, to, message) = travelling.swap_remove(rng.usize(..travelling.len()));
                inboxes[to].deliver(from, message);
                travelling.extend(receiver.try_iter());
            }
        }
        blocks.into_iter().map(|block| block.join().unwrap().unwrap()).collect()
    })
}

#[test]
fn any_blocks_sweeps_and_tasks_give_the_interpreters_bits() {
    let cases = Vec::from_iter((0..24).map(|seed| Case::new(&mut Rng::with_seed(seed))));
    let (cache, sources) =
        (tempfile::tempdir().unwrap(), Vec::from_iter(cases.iter().map(|x| &x.source)));
    let binaries = [Isa::Sse2, Isa::Avx2, Isa::Avx512]
        .map(|isa| Source::build_together(&sources, isa.min(Isa::best()), cache.path()).unwrap());
    for (seed, case) in (0..).zip(&cases) {
        let libraries =
            binaries.each_ref().map(|all| Arc::new(all[seed as usize].load(cache.path()).unwrap()));
        let (library, mut rng) = (&libraries[2], Rng::with_seed(seed));
        let checksum =
            check(case, &mut Block::new(&case.frame, library.clone(), 1), seed, Slides::none());
        for threads in [1, 2, 3, 8] {
            let (library, tuning) = (libraries[threads % 3].clone(), random_tuning(&mut rng));
            let block = &mut Block::tuned(&case.frame, library, threads, tuning);
            assert_eq!(check(case, block, seed, Slides::none()), checksum, "seed {seed}");
        }
        for blocks in [2, rng.usize(3..8), rng.usize(18..40)] {
            let weights = Vec::from_iter((0..blocks).map(|_| 0.2 + rng.f64()));
            let depth = halo_depth(library.row_kernel(0)) * rng.usize(1..=2);
            let Tuning { steps, patch, window, .. } = random_tuning(&mut rng);
            let division = maybe_sliding(
                Division::new(&case.frame, &weights, depth),
                case,
                seed + blocks as u64,
            );
            let checksums = on_blocks(&division, |peers| {
                let rng = &mut Rng::with_seed(seed + peers.block as u64);
                let tuning = Tuning { steps, patch, window, ..random_tuning(rng) };
                let (library, threads) = (libraries[peers.block % 3].clone(), rng.usize(1..4));
                check(
                    case,
                    &mut Block::among(&case.frame, library, threads, tuning, peers),
                    seed,
                    Slides::of(case, &division, seed),
                )
            });
            assert_eq!(checksums, vec![checksum; blocks], "seed {seed}");
        }
    }
}

/// A failure here comes on every run, however calm the machine is.
#[test]
fn any_order_that_the_waits_allow_gives_the_interpreters_bits() {
    let cases = Vec::from_iter((0..24).map(|seed| Case::new(&mut Rng::with_seed(seed))));
    let (cache, sources) =
        (tempfile::tempdir().unwrap(), Vec::from_iter(cases.iter().map(|x| &x.source)));
    let binaries = Source::build_together(&sources, Isa::best(), cache.path()).unwrap();
    let orders = std::env::var("EBBTIDE_SEEDS").map_or(6, |seeds| seeds.parse().unwrap());
    for ((number, case), binary) in (0..).zip(&cases).zip(binaries) {
        let library = Arc::new(binary.load(cache.path()).unwrap());
        for order in 0..orders {
            let seed = 24 * order + number;
            let (rng, shuffle) = (&mut Rng::with_seed(seed), Some(3 * seed + order % 3));
            let tuning = Tuning { shuffle, ..random_tuning(rng) };
            let lone = || Block::tuned(&case.frame, library.clone(), 1 << (order % 4), tuning);
            let checksum = check(case, &mut lone(), seed, Slides::none());

            let weights = Vec::from_iter((0..rng.usize(2..6)).map(|_| 0.2 + rng.f64()));
            let depth = halo_depth(library.row_kernel(0)) * rng.usize(1..=2);
            let division = Division::new(&case.frame, &weights, depth);
            let division = maybe_sliding(division, case, seed + order);
            let among = |peers: Peers| {
                let (rng, Tuning { steps, patch, window, .. }) =
                    (&mut Rng::with_seed(seed + peers.block as u64), tuning);
                let tuning = Tuning { steps, patch, window, shuffle, ..random_tuning(rng) };
                Block::among(&case.frame, library.clone(), rng.usize(1..4), tuning, peers)
            };
            let slides = || Slides::of(case, &division, seed);
            turns::on_blocks(&division, seed, |peers| {
                assert_eq!(check(case, &mut among(peers), seed, slides()), checksum, "seed {seed}");
            });
            if order == number % 6 {
                let alone = repeat(case, &mut lone(), seed, Slides::none());
                turns::on_blocks(&division, seed, |peers| {
                    let block =
                        &mut among(Peers { keep: Some(Arc::new(Disk::default())), ..peers });
                    assert_eq!(repeat(case, block, seed, slides()), alone, "seed {seed}");
                });
            }
        }
    }
}

#[derive(Default)]
struct Disk(Mutex<Vec<u8>>, Mutex<HashMap<u64, Vec<u8>>>, Mutex<Vec<[u64; 2]>>);

impl Keep for Disk {
    fn write(&self, bytes: &[u8]) -> Option<u64> {
        let mut held = self.0.lock().unwrap();
        held.extend_from_slice(bytes);
        Some((held.len() - bytes.len()) as u64)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()> {
        let covers = |&[from, to]: &[u64; 2]| from <= offset && offset + bytes.len() as u64 <= to;
        assert!(self.2.lock().unwrap().iter().any(covers), "a read was not announced");
        bytes.copy_from_slice(&self.0.lock().unwrap()[offset as usize..][..bytes.len()]);
        Ok(())
    }

    fn expect(&self, offset: u64, bytes: u64) {
        self.2.lock().unwrap().push([offset, offset + bytes]);
    }

    fn set_note(&self, step: u64, note: Vec<u8>) -> std::io::Result<()> {
        self.1.lock().unwrap().insert(step, note);
        Ok(())
    }

    fn note(&self, step: u64) -> std::io::Result<Option<Vec<u8>>> {
        Ok(self.1.lock().unwrap().get(&step).cloned())
    }
}

/// Gives the checksums of some repeated states, and how many steps made them.
fn repeat(case: &Case, block: &mut Block, seed: u64, mut slides: Slides) -> (Vec<u64>, u64) {
    let (mut rng, first) = (Rng::with_seed(seed), &case.sweeps.phases[0].first);
    let [inst @ Inst { op: Op::Fused(call), .. }] = &first.insts[..] else { panic!("{first:?}") };
    let weight = |&is_near| if is_near { rng.f64() } else { f64::NAN };
    let [weights, near] = [
        Vec::from_iter(case.near.iter().map(weight)),
        Vec::from_iter(case.near.iter().map(|&x| f64::from(x))),
    ]
    .map(|dense| block.import(dense[..].into()));
    let start = block.fill(Array::filled(case.layers, 0.1));
    block.drain().unwrap();
    let advance = |block: &mut Block, state: Field, n: u64| {
        block.name_state(n, [&state]);
        block.enter_step(Some(n), false);
        block.begin_step(false).unwrap();
        let fields = [state, start.clone(), weights.clone(), near.clone()];
        let operand = |arg| match fields.get(first.params.iter().position(|x| x == arg).unwrap()) {
            Some(field) => Operand::Field(field.clone()),
            None => Operand::Whole(Array::scalar((n as f64).sin())),
        };
        block.kernel(call, inst.args.iter().map(operand).collect(), &[case.layers]).remove(0)
    };
    let (mut state, mut snapshots) = (start.clone(), Vec::new());
    for n in 0..160 {
        snapshots.extend((n % 7 == 0 && (14..60).contains(&n)).then(|| (n, state.clone())));
        slides.now_and_then(block, 16, false);
        state = advance(block, state, n);
    }
    let (mut checksums, mut repeats) = (Vec::new(), 0);
    for (from, snapshot) in snapshots {
        block.drain().unwrap();
        let steps = rng.u64(1..14);
        let state = (from..from + steps).fold(snapshot, |state, n| advance(block, state, n));
        let checksum = block.checksum(&state);
        checksums.push(block.wait(&checksum).unwrap()[0].to_bits());
        repeats += steps;
    }
    (checksums, repeats)
}

#[test]
fn repeats_from_any_snapshot_need_no_network() {
    let cases = Vec::from_iter((0..12).map(|seed| Case::new(&mut Rng::with_seed(seed))));
    let (cache, sources) =
        (tempfile::tempdir().unwrap(), Vec::from_iter(cases.iter().map(|x| &x.source)));
    let binaries = Source::build_together(&sources, Isa::best(), cache.path()).unwrap();
    for ((seed, case), binary) in (0..).zip(&cases).zip(binaries) {
        let (library, mut rng) =
            (Arc::new(binary.load(cache.path()).unwrap()), Rng::with_seed(seed));
        let alone =
            repeat(case, &mut Block::new(&case.frame, library.clone(), 1), seed, Slides::none());
        for blocks in [2, rng.usize(3..8), rng.usize(18..40)] {
            let division =
                maybe_sliding(Division::new(&case.frame, &vec![1.0; blocks], 16), case, seed);
            let (steps, Tuning { patch, window, .. }) =
                ([rng.usize(2..5), 1], random_tuning(&mut rng));
            on_blocks(&division, |peers| {
                let rng = &mut Rng::with_seed(seed + peers.block as u64);
                let tuning = Tuning { steps, patch, window, ..random_tuning(rng) };
                let peers = Peers { keep: Some(Arc::new(Disk::default())), ..peers };
                let block = &mut Block::among(&case.frame, library.clone(), 2, tuning, peers);
                let slides = Slides::of(case, &division, seed);
                assert_eq!(repeat(case, block, seed, slides), alone, "seed {seed}");
                // A batch that crosses to another division fetches the fixed fields.
                let least = if division.may_slide() { alone.1 / 4 } else { alone.1 };
                assert!((least..=alone.1).contains(&block.offline_steps()), "seed {seed}");
            });
        }
    }
}

fn sea(shape: [usize; 2]) -> Frame {
    Frame { shape, halo: 1, near: [0, shape[0] * shape[1]].into() }
}

#[test]
fn blocks_that_are_asked_for_other_work_give_no_result() {
    let frame = sea([20, 20]);
    let inboxes = Mutex::new(Vec::new());
    let totals = on_blocks(&Division::new(&frame, &[1.0; 2], 8), |peers| {
        inboxes.lock().unwrap().push(peers.inbox.clone());
        let layers = 1 + peers.block;
        let block = &mut Block::among(&frame, Default::default(), 1, Tuning::default(), peers);
        let field = block.fill(Array::filled(layers, 1.0));
        let total = block.total(&field, 1);
        let total = block.wait(&total).map(|total| total[0]);
        inboxes.lock().unwrap().iter().for_each(Inbox::halt);
        total
    });
    assert_eq!(totals, [Err(Fault::Diverged), Err(Fault::Halted)]);
}

#[test]
fn blocks_are_compact_and_sized_by_their_weights() {
    let (frame, mut rng) = (sea([1030, 1030]), Rng::with_seed(0));
    for blocks in [2, 7, 31, 32, 100] {
        let weights = Vec::from_iter((0..blocks).map(|_| 1.0 + rng.f64()));
        let division = Division::new(&frame, &weights, 8);
        for (block, weight) in weights.iter().enumerate() {
            let (own, share) = (division.own(block), weight / weights.iter().sum::<f64>());
            let [rows, columns] = own.shape();
            assert!(own.cells() as f64 <= 1.07 * share * frame.cells() as f64, "{blocks}: {own:?}");
            assert!(rows.max(columns) <= 4 * rows.min(columns), "{blocks}: {own:?}");
        }
    }
}

#[test]
fn a_checksum_shows_any_flipped_bit_of_an_exact_cell_and_no_other() {
    let frame = Frame { shape: [7, 20], halo: 1, near: [63, 76].into() };
    let block = &mut Block::new(&frame, Default::default(), 1);
    let mut checksum = |dense: &[f64]| {
        let field = block.import(dense.into());
        let pending = block.checksum(&field);
        block.wait(&pending).unwrap()[0].to_bits()
    };
    let dense = Vec::from_iter((0..2 * frame.cells()).map(|at| at as f64 / 1000.0));
    let sound = checksum(&dense);
    for at in 0..dense.len() {
        let mut damaged = dense.clone();
        damaged[at] = f64::from_bits(dense[at].to_bits() ^ 1 << (at % 64));
        let is_exact = (2..5).contains(&(at / 20 % 7)) && (2..17).contains(&(at % 20));
        assert_eq!(checksum(&damaged) != sound, is_exact, "element {at}");
    }
}

/// A faulty line of memory flips the same bit of many words.
#[test]
fn a_checksum_shows_the_same_bit_flipped_in_any_two_cells() {
    let (frame, mut rng) = (sea([1, 4]), Rng::with_seed(0));
    let block = &mut Block::new(&frame, Default::default(), 1);
    let mut checksum = |dense: &[f64]| {
        let field = block.import(dense.into());
        let pending = block.checksum(&field);
        block.wait(&pending).unwrap()[0].to_bits()
    };
    for layers in [1, 9] {
        let dense = Vec::from_iter((0..layers * frame.cells()).map(|_| 0.001 + rng.f64() / 2.0));
        let sound = checksum(&dense);
        let pairs = (0..dense.len()).flat_map(|one| (0..one).map(move |other| [one, other]));
        for (pair, bit) in pairs.flat_map(|pair| (0..64).map(move |bit| (pair, bit))) {
            let mut damaged = dense.clone();
            pair.iter()
                .for_each(|&at| damaged[at] = f64::from_bits(dense[at].to_bits() ^ 1 << bit));
            assert_ne!(checksum(&damaged), sound, "bit {bit} of {pair:?}");
        }
    }
}

/// A message, after its receiver.
type Letter = (usize, Vec<u8>);

/// Holds back the messages that a test names, until it is opened.
struct Gate {
    post: Arc<dyn Post>,
    /// Given a message's batch and patch.
    is_held: Box<dyn Fn([u64; 2]) -> bool + Send + Sync>,
    held: Mutex<Option<Vec<Letter>>>,
    seen: Mutex<Vec<[u64; 2]>>,
}

impl Gate {
    fn on(
        peers: &mut Peers,
        is_held: impl Fn([u64; 2]) -> bool + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (post, held) = (peers.post.clone(), Some(Vec::new()).into());
        let gate =
            Arc::new(Self { post, is_held: Box::new(is_held), held, seen: Mutex::default() });
        peers.post = gate.clone();
        gate
    }

    fn open(&self) {
        let held = self.held.lock().unwrap().take().unwrap();
        assert!(!held.is_empty());
        held.into_iter().for_each(|(to, message)| self.post.send(to, &message));
    }
}

impl Post for Gate {
    fn cell_s(&self) -> Option<f64> {
        self.post.cell_s()
    }

    fn send(&self, to: usize, message: &[u8]) {
        let label = bytemuck::pod_read_unaligned(&message[..16]);
        self.seen.lock().unwrap().push(label);
        match self.held.lock().unwrap().as_mut().filter(|_| (self.is_held)(label)) {
            Some(held) => held.push((to, message.into())),
            None => self.post.send(to, message),
        }
    }
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "{what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// A step that mixes each cell with its neighbours, on a sea that two blocks share side by side.
struct Diffusion {
    frame: Frame,
    call: Arc<Fused>,
    /// By argument. The other is the state.
    is_mask: Vec<bool>,
    library: Arc<Library>,
    division: Division,
    _cache: tempfile::TempDir,
}

impl Diffusion {
    fn new() -> Self {
        let (shape, mut b) = ([160, 240], Builder::new());
        let near = (3..157).flat_map(|y| [3, 237].map(|x| y * shape[1] + x)).collect();
        let frame = Frame { shape, halo: 1, near };
        let params = b.open(&[DType::Float, DType::Bool].map(|dtype| Type::field(dtype, &shape)));
        let zero = b.float(0.0);
        let state = b.select(params[1], params[0], zero).unwrap();
        let mut next = b.unary(Unary::Tanh, state).unwrap();
        for offset in [[0, 1], [0, -1], [1, 0], [-1, 0]] {
            let moved = b.window(state, &offset, &frame.shape).unwrap();
            next = b.binary(Binary::Sub, moved, next).unwrap();
        }
        let (first, (initial, finals, lagging)) = (b.close(&[next]).unwrap(), Default::default());
        let phase = Phase { steps: Some(1), initial, finals, first, lagging, reverse: None };
        let mut sweeps = Sweeps { tables: b.into_tables(), phases: vec![phase] };
        let (source, cache) =
            (fuse(std::slice::from_mut(&mut sweeps)), tempfile::tempdir().unwrap());
        let binaries = Source::build_together(&[&source], Isa::best(), cache.path()).unwrap();
        let library = Arc::new(binaries[0].load(cache.path()).unwrap());
        let [Inst { op: Op::Fused(call), args, .. }] = &sweeps.phases[0].first.insts[..] else {
            panic!()
        };
        let is_mask = args.iter().map(|arg| *arg == params[1]).collect();
        let division = Division::new(&frame, &[1.0; 2], 8);
        assert_eq!(division.own(0).rows, division.own(1).rows);
        Self { frame, call: call.clone(), is_mask, library, division, _cache: cache }
    }

    fn block(&self, peers: Peers) -> Block {
        // Each sweep is one lane, so only its rows can pass one another.
        let tuning = Tuning { least_work: 1, tasks_a_thread: 0.0, ..Tuning::default() };
        let mut block = Block::among(&self.frame, self.library.clone(), 4, tuning, peers);
        block.set_queue_room(usize::MAX);
        block
    }

    fn steps(&self, block: &mut Block, state: Field, steps: Range<u64>, is_reverse: bool) -> Field {
        steps.fold(state, |state, n| {
            block.name_state(n, [&state].into_iter().filter(|_| !is_reverse));
            block.begin_step(is_reverse).unwrap();
            let mut near = vec![0.0; self.frame.cells()];
            self.frame.near_runs().for_each(|run| near[run].fill(1.0));
            let fields = [state, block.import(near[..].into())];
            let args =
                self.is_mask.iter().map(|&it| Operand::Field(fields[usize::from(it)].clone()));
            block.kernel(&self.call, args.collect(), &[1]).remove(0)
        })
    }
}

#[test]
fn a_late_patch_holds_up_only_the_rows_from_its_own_on() {
    let model = Diffusion::new();
    on_blocks(&model.division, |mut peers| {
        // The last of a border's ten patches, in the second batch.
        let gate = Gate::on(&mut peers, |label| label == [1, 9]);
        let block = &mut model.block(peers);
        let start = block.fill(Array::scalar(0.1));
        let _end = model.steps(block, start, 0..17, false);
        let has_sent = |label| gate.seen.lock().unwrap().contains(&label);
        eventually("the first rows wait for the last", || has_sent([1, 9]) && has_sent([3, 0]));
        gate.open();
        block.drain().unwrap();
        block.finish().unwrap();
    });
}

#[test]
fn repeats_go_on_while_the_adjoint_waits_for_another_block() {
    let (model, both) = (Diffusion::new(), Barrier::new(2));
    on_blocks(&model.division, |mut peers| {
        let is_closed = Arc::new(AtomicBool::new(false));
        let is_held = is_closed.clone();
        let gate = Gate::on(&mut peers, move |_| is_held.load(SeqCst));
        let block = &mut model.block(Peers { keep: Some(Arc::new(Disk::default())), ..peers });
        let start = block.fill(Array::scalar(0.1));
        let snapshot = model.steps(block, start, 0..8, false);
        let last = model.steps(block, snapshot.clone(), 8..60, false);
        let cotangent = model.steps(block, last.clone(), 0..2, true);
        block.drain().unwrap();
        both.wait();

        is_closed.store(true, SeqCst);
        let _cotangent = model.steps(block, cotangent, 0..20, true);
        let reversed = Arc::<AtomicU64>::default();
        block.count_when_done(&reversed, 22);
        block.take_spans();
        let again = model.steps(block, snapshot, 8..60, false);
        let is_repeat = |span: &Span| span.is_reverse == Some(false) && !span.kernels.is_empty();
        eventually("no step is repeated", || block.take_spans().iter().any(is_repeat));
        eventually("the adjoint has sent nothing", || {
            gate.held.lock().unwrap().as_ref().is_some_and(|held| !held.is_empty())
        });
        assert_eq!(reversed.load(SeqCst), 0, "steps count that are only queued");
        both.wait();
        gate.open();
        let sums = [last, again].map(|state| block.checksum(&state));
        let [first, again] = sums.map(|sum| block.wait(&sum).unwrap()[0].to_bits());
        assert_eq!((first, reversed.load(SeqCst)), (again, 22));
        block.finish().unwrap();
    });
}

#[test]
fn the_adjoint_need_not_fetch_back_a_state_that_a_repeat_has_moved() {
    let mut model = Diffusion::new();
    model.division = model.division.with_leeway(&model.frame, 2.0, false);
    let areas = Slider::new(&model.frame, model.division.clone()).divide(&[1.0, 2.0]);
    let moving_batches = on_blocks(&model.division, |mut peers| {
        let gate = Gate::on(&mut peers, |_| false);
        let block = &mut model.block(peers);
        let step = |block: &mut Block, state: Field, n: u64, is_reverse| {
            block.enter_step(Some(n), is_reverse);
            model.steps(block, state, n..n + 1, is_reverse)
        };
        let forward = |block: &mut Block, state, steps: Range<u64>| {
            steps.fold(state, |state, n| step(block, state, n, false))
        };
        let start = block.fill(Array::scalar(0.1));
        let at_cut = forward(block, start.clone(), 0..4);
        block.slide(Decision { areas: areas.clone(), abandoned: Vec::new() });
        let end = forward(block, at_cut, 4..8);
        let _turned = step(block, end, 7, true);
        let at_cut = forward(block, start, 0..4);
        let _end = forward(block, at_cut.clone(), 4..8);
        let _back = step(block, at_cut, 3, true);
        block.drain().unwrap();
        block.finish().unwrap();
        let seen = gate.seen.lock().unwrap();
        HashSet::<u64>::from_iter(seen.iter().filter(|it| it[1] >> 32 == 1).map(|it| it[0]))
    });
    // The first block hands cells over in the first pass and in the repeat, and gets none back.
    assert_eq!(Vec::from_iter(moving_batches.iter().map(HashSet::len)), [2, 0]);
}
