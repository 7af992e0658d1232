//! Choosing a job's machines, so that no core and no byte of memory is given out twice.

use super::experience::RunTimes;
use super::ledger::{Boot, Cause, Job, Member, Seat, Setback};
use ebbtide_contract::Crew;
use ebbtide_protocol::{Capacity, Memory, Spec};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// More machines are taken only if fewer would be this many times as slow.
const WORTHWHILE: f64 = 1.03;
/// A job keeps the number that it had unless that is this slow, since another moves all its ranks.
const WORTH_A_PLAN: f64 = 1.07;
/// A job that would take all of so many machines, for so long, leaves one spare unless that makes it
/// this slow. A loss then changes no plan. See `journal/restarts.md`.
const SPARE: (usize, f64, f64) = (8, 20.0, 1.05);
/// Machines below this speed are taken last, and the slowest of them last of all. An order among the
/// others would change with every job, and each new machine must fetch its inputs.
const SLOW: f64 = 0.8;

/// A machine that can be given work, and what running epochs have left of it.
#[derive(Clone)]
pub struct Offer<'a> {
    pub member: &'a Member,
    pub free: Capacity,
    /// To other machines. Nodes that share one machine have none.
    pub round_trip: Option<Duration>,
    /// Of its cores, where a usual machine has 1.
    pub speed: f64,
    /// The cluster's, and so the same in all offers.
    pub run_times: Arc<RunTimes>,
    /// Whether a job has lately found no room on its disk.
    pub is_full: bool,
}

impl Offer<'_> {
    fn grade(&self) -> u8 {
        (10.0 * self.speed.min(SLOW)) as u8
    }
}

/// Where a job is to run. It holds its seats' memory until it has been planned, and then gives back the rest.
#[derive(Clone)]
pub struct Placing {
    pub seats: Vec<Seat>,
    /// Whether an idle cluster would give it more.
    pub is_shrunk: bool,
}

/// What a job is to get.
struct Size<'a> {
    /// Those that it may use, each with what it can use of the whole machine, the largest first.
    offers: Vec<(&'a Offer<'a>, Capacity)>,
    machines: usize,
    cores: usize,
    bytes: u64,
    is_shrunk: bool,
}

/// Gives the job what it would get of an idle cluster, or nothing until that much is free. Among
/// other jobs it is `allowed` about so many cores, and makes do with half of them.
pub fn place(job: &Job, offers: &[Offer], allowed: Option<usize>) -> Option<Placing> {
    let size = size(job, offers, allowed)?;
    let is_sharing = allowed.is_some() && !is_starved(job);
    let grades =
        BTreeMap::from_iter(size.offers.iter().map(|(it, _)| (it.member.boot, it.grade())));
    let free =
        size.offers.iter().map(|&(offer, _)| (offer.member, job.spec.layout.usable(offer.free)));
    // Cores with no memory would stand idle, while their ranks crowded onto the other machines.
    let is_of_use = |(Member { capacity: whole, .. }, free): &(&Member, Capacity)| {
        let of_core = (size.bytes / size.cores as u64).min(whole.memory_bytes / whole.cores as u64);
        free.cores > 0 && free.memory_bytes >= of_core
    };
    let mut free: Vec<_> = free.filter(is_of_use).collect();
    free.sort_by_key(|(member, free)| {
        Reverse((free.cores, grades[&member.boot], free.memory_bytes))
    });
    let fewest_with = |cores, most: usize| {
        let count = fewest(free.iter().map(|(_, free)| free), |_| (cores, size.bytes))?;
        let count =
            if job.spec.layout.machines.is_some() { count.max(size.machines) } else { count };
        free.get(..count).filter(|_| count <= most.min(size.cores)).map(<[_]>::to_vec)
    };
    // These have its deal, its payloads and its inputs.
    let warm = || {
        let seated: BTreeSet<_> = job.seated.iter().collect();
        let mut warm = free.clone();
        warm.sort_by_key(|(member, _)| !seated.contains(&member.boot));
        warm.truncate(size.machines);
        let is_enough = covers(total(warm.iter().map(|(_, free)| free)), (size.cores, size.bytes));
        (is_enough && warm.len() == size.machines && seated.contains(&warm[0].0.boot))
            .then_some(warm)
    };
    // That leaves whole machines to the jobs that need them.
    let tightest = || {
        let fits = |(_, free): &&(_, Capacity)| covers(total([free]), (size.cores, size.bytes));
        free.iter().rfind(fits).filter(|_| is_sharing && size.machines == 1).map(|&one| vec![one])
    };
    // A job that is scattered spends its time on the network.
    let most = match job.spec.layout.machines {
        Some(_) => size.machines,
        None if is_sharing => 2 * size.machines - 1,
        None => usize::MAX,
    };
    let halved = || fewest_with(size.cores.div_ceil(2), most).filter(|_| is_sharing);
    let roomiest = || {
        let mut roomiest = free.clone();
        roomiest.sort_by_key(|(_, free)| Reverse(free.memory_bytes));
        roomiest.truncate(size.machines);
        (total(roomiest.iter().map(|(_, free)| free)).1 >= size.bytes).then_some(roomiest)
    };
    let chosen = match is_starved(job) {
        true => roomiest(),
        false => warm().or_else(tightest).or_else(|| fewest_with(size.cores, most)).or_else(halved),
    }?;

    let chosen = if is_starved(job) { chosen } else { in_old_seats(&job.seated, chosen) };
    let cores = deal(size.cores as u64, chosen.iter().map(|(_, free)| free.cores as u64));
    let all_cores: u64 = cores.iter().sum();
    let seat = |(&(member, free), &cores): (&(&Member, Capacity), &u64)| {
        let part =
            |bytes: u64, of: u64| (u128::from(bytes) * u128::from(cores) / u128::from(of)) as u64;
        // Ranks are dealt by their work, so a machine may get more than its part of them.
        let slack = if chosen.len() > 1 { size.bytes / 2 } else { 0 };
        let own = part(member.capacity.memory_bytes, member.capacity.cores as u64);
        let bytes = own.max(part(size.bytes + slack, all_cores)).min(free.memory_bytes);
        let share = Capacity { cores: cores as usize, memory_bytes: bytes, ..free };
        Seat { boot: member.boot, address: member.address.clone(), share, borrowed_cores: 0 }
    };
    let mut seats: Vec<_> = chosen.iter().zip(&cores).map(seat).collect();
    if !is_sharing || total(seats.iter().map(|seat| &seat.share)).1 < size.bytes {
        seats
            .iter_mut()
            .zip(&chosen)
            .for_each(|(s, (_, free))| s.share.memory_bytes = free.memory_bytes);
    }
    Some(Placing { seats, is_shrunk: size.is_shrunk })
}

/// Those that come in place of others take their seats, whatever their processors, if they have as
/// many cores. So the blocks that remain keep their plan, and all that they have stored.
fn in_old_seats<'a>(
    seated: &[Boot],
    chosen: Vec<(&'a Member, Capacity)>,
) -> Vec<(&'a Member, Capacity)> {
    if seated.len() != chosen.len() || chosen.iter().any(|it| it.1.cores != chosen[0].1.cores) {
        return chosen;
    }
    let (old, by_boot) =
        (BTreeSet::from_iter(seated), BTreeMap::from_iter(chosen.iter().map(|it| (it.0.boot, it))));
    let mut newcomers = chosen.iter().filter(|(member, _)| !old.contains(&member.boot));
    seated
        .iter()
        .filter_map(|boot| by_boot.get(boot).copied().or_else(|| newcomers.next()))
        .copied()
        .collect()
}

pub fn cores(job: &Job, offers: &[Offer], allowed: usize) -> usize {
    size(job, offers, Some(allowed)).map_or(0, |size| size.cores)
}

pub fn has_room(offers: &[Offer], seats: &[Seat]) -> bool {
    seats.iter().all(|Seat { boot, share, .. }| {
        let place = offers.binary_search_by_key(boot, |offer| offer.member.boot);
        place.is_ok_and(|place| covers(total([&offers[place].free]), total([share])))
    })
}

pub fn take(offers: &mut [Offer], seats: &[Seat]) {
    change(offers, seats, |free, _, share| {
        (
            free.cores.saturating_sub(share.cores),
            free.memory_bytes.saturating_sub(share.memory_bytes),
        )
    });
}

pub fn give_back(offers: &mut [Offer], seats: &[Seat]) {
    change(offers, seats, |free, whole, share| {
        let bytes = free.memory_bytes + share.memory_bytes;
        (whole.cores.min(free.cores + share.cores), whole.memory_bytes.min(bytes))
    });
}

/// Offers are in the order of their boots. `to` is given what is free, the whole, and the seat's share.
fn change(
    offers: &mut [Offer],
    seats: &[Seat],
    to: fn(Capacity, Capacity, Capacity) -> (usize, u64),
) {
    for seat in seats {
        if let Ok(place) = offers.binary_search_by_key(&seat.boot, |offer| offer.member.boot) {
            let Offer { free, member, .. } = &mut offers[place];
            (free.cores, free.memory_bytes) = to(*free, member.capacity, seat.share);
        }
    }
}

fn size<'a>(job: &Job, offers: &'a [Offer], allowed: Option<usize>) -> Option<Size<'a>> {
    let (spec, ranks) = (&job.spec, job.spec.ranks as usize);
    let mut offers = without_blamed(offers.iter().filter(|it| it.member.may_run(job)), &job.blames);
    // A job that lacks memory tries them all the same, since it may need nothing of their disks.
    let full = offers.iter().filter(|offer| offer.is_full).count();
    let spares_full = (1..offers.len()).contains(&full) && job.shortages().next().is_none();
    offers.retain(|offer| !(spares_full && offer.is_full));
    let offers = offers.into_iter();
    let mut offers: Vec<_> =
        offers.map(|offer| (offer, spec.layout.usable(offer.member.capacity))).collect();
    offers.sort_by_key(|(offer, whole)| Reverse((whole.cores, offer.grade(), whole.memory_bytes)));
    if is_starved(job) {
        offers.sort_by_key(|(_, whole)| Reverse(whole.memory_bytes));
    }
    let idle: Vec<_> = offers.iter().map(|&(_, whole)| whole).take(ranks).collect();
    let of_core = |(offer, _): &(&Offer, _)| {
        offer.member.capacity.memory_bytes / offer.member.capacity.cores as u64
    };
    let of_core = offers.iter().map(of_core).min()?;

    // Ranks are whole, so each machine but one may be left with room for almost another.
    let budget =
        spec.options.rank_bytes.map(|bytes| bytes.saturating_add(spec.layout.overhead_bytes()));
    let wish = |machines| budget.map(|bytes| bytes.saturating_mul((ranks + machines - 1) as u64));
    let enough = || fewest(&idle, |machines| (ranks, wish(machines).unwrap_or(0)));
    let most = spec.layout.machines.or_else(enough).unwrap_or(idle.len()).min(idle.len());
    let round_trip = usual_round_trip(offers.iter().filter_map(|(offer, _)| offer.round_trip));
    let most = round_trip
        .and_then(|time| worthwhile(job, &offers[..most], offers.len(), time, wish))
        .unwrap_or(most);
    let most = if is_starved(job) { machines_for_memory(job, &idle, most) } else { most };
    let (most_cores, most_bytes) = total(&idle[..most]);
    // Threads beyond the ranks share their large operations. That is less efficient, so it is only
    // for a job that has a cluster of one machine to itself.
    let spare = match offers[..] {
        [(only, _)] if allowed.is_none() => only.free.cores.min(useful_threads(spec)),
        _ => 0,
    };
    let most_cores = most_cores.min(ranks.max(spare));

    // A bound that is far past what the machines have says nothing of what the job needs.
    let ample = spec.forecast.as_ref().map(|forecast| forecast.ample_bytes);
    let known = |machines| {
        let budget = wish(machines).filter(|bytes| bytes / 2 <= most_bytes);
        budget.into_iter().chain(ample.filter(|&bytes| bytes <= most_bytes)).min()
    };
    let lacked = job.shortages().max().map(|bytes| bytes.saturating_add(bytes / 4).min(most_bytes));
    let need = |machines| known(machines).max(lacked);
    let (mut machines, mut cores) = (most, most_cores);
    if let Some(allowed) = allowed.filter(|&allowed| allowed < cores && !is_starved(job)) {
        // Cores that are left with no memory are of no use to others.
        let fair = allowed.max((need(1).unwrap_or(0) / of_core.max(1)) as usize).max(1);
        // Few sizes, so that they pack well and a deal is often found again.
        let whole = idle[0].cores;
        cores = cores.min(if fair >= whole { fair - fair % whole } else { 1 << fair.ilog2() });
        if spec.layout.machines.is_none() {
            machines =
                fewest(&idle[..most], |count| (cores, need(count).unwrap_or(0))).unwrap_or(most);
            if machines > 1 {
                cores = total(&idle[..machines]).0.min(most_cores);
            }
        }
        cores = cores.max(machines);
    }
    let bytes = match need(machines) {
        _ if is_starved(job) => u64::MAX,
        Some(bytes) => bytes,
        None => of_core * cores as u64 / 2,
    };
    let bytes = bytes.min(total(&idle[..machines]).1);
    Some(Size { offers, machines, cores, bytes, is_shrunk: cores < most_cores || spares_full })
}

/// How many threads its arrays could keep busy, going by its largest input.
fn useful_threads(spec: &Spec) -> usize {
    const ELEMENTS_A_THREAD: usize = 16 << 10;
    let elements = |shape: &[usize]| shape.iter().copied().fold(1, usize::saturating_mul);
    spec.inputs.values().map(|input| elements(&input.shape)).max().unwrap_or(0) / ELEMENTS_A_THREAD
}

/// It has twice been given too little memory. Now it waits for the largest machines, and has them whole.
pub fn is_starved(job: &Job) -> bool {
    job.shortages().count() > 1
}

/// Those that cover what it has lacked, and twice as many after each try, up to all that add memory.
fn machines_for_memory(job: &Job, idle: &[Capacity], usual: usize) -> usize {
    let lacked = job.shortages().max().unwrap_or(0);
    let enough = fewest(idle, |_| (0, lacked)).unwrap_or(idle.len()).max(usual);
    let useful = job.spec.layout.roomiest(idle.iter().copied(), job.spec.ranks).len();
    useful.min(enough << (job.shortages().count() - 2).min(16))
}

/// Whether it has just found too little memory in the best of these machines, so that no try would help.
pub fn awaits_larger(job: &Job, offers: &[Offer]) -> bool {
    let is_short =
        matches!(job.setbacks.last(), Some(Setback { cause: Cause::Shortage { .. }, .. }));
    if !is_short || job.shortages().count() <= 2 {
        return false;
    }
    let whole = |boot| {
        let place = offers.binary_search_by_key(boot, |offer| offer.member.boot).ok()?;
        Some(offers[place].member.capacity)
    };
    let tried: Option<Vec<_>> = job.seated.iter().map(whole).collect();
    let best = job.spec.memory_of(offers.iter().map(|offer| offer.member.capacity));
    tried.is_some_and(|tried| Memory::of(&tried, job.spec.ranks).covers(best))
}

/// A node's quickest answer may have taken two trips, as when the leader asks its followers.
pub fn usual_round_trip(trips: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut trips = Vec::from_iter(trips);
    trips.sort();
    trips.get(trips.len() / 4).copied()
}

/// How many of the machines, which are the best of `all`, shorten the job, if that is to be chosen and can be foreseen.
fn worthwhile(
    Job { spec, seated, attempts, .. }: &Job,
    machines: &[(&Offer, Capacity)],
    all: usize,
    round_trip: Duration,
    wish: impl Fn(usize) -> Option<u64>,
) -> Option<usize> {
    let forecast = spec.forecast.as_ref().filter(|_| spec.layout.machines.is_none())?;
    let corrections = machines.first()?.0.run_times.corrections(spec);
    let memory = |count| (0, wish(count).unwrap_or(u64::MAX).min(forecast.ample_bytes));
    let fewest = fewest(machines.iter().map(|(_, whole)| whole), memory)?;
    let crews = machines.iter().scan(Crew::default(), |crew, (offer, whole)| {
        *crew = crew.with(whole.cores, offer.speed);
        Some(*crew)
    });
    let seconds = |crew: Crew| (crew.machines, forecast.seconds(crew, round_trip, corrections));
    // A job that resumes takes even a slow spare, since with fewer machines it would lose its snapshots.
    let had = if attempts.is_empty() { 0 } else { seated.len() };
    let fewest = if had <= machines.len() { fewest.max(had) } else { fewest };
    let waits: Vec<_> = crews.skip(fewest - 1).map(seconds).collect();
    let least = waits.iter().map(|&(_, wait)| wait).fold(f64::INFINITY, f64::min);
    let as_before =
        waits.iter().find(|&&(count, wait)| count == seated.len() && wait <= WORTH_A_PLAN * least);
    let (many, long_s, dearest) = SPARE;
    let with_a_spare = |&&(count, wait): &&(usize, f64)| {
        count + 1 == all && all >= many && (long_s..=dearest * least).contains(&wait)
    };
    as_before
        .or_else(|| waits.iter().find(|it| it.1 <= WORTHWHILE * least || with_a_spare(it)))
        .map(|&(count, _)| count)
}

/// Leaves out the stragglers, and one end of every link that has failed the job, but never all.
fn without_blamed<'a>(
    offers: impl Iterator<Item = &'a Offer<'a>>,
    blames: &[(Boot, Boot)],
) -> Vec<&'a Offer<'a>> {
    let (mut guilt, mut foes) = (BTreeMap::<Boot, usize>::new(), BTreeSet::new());
    for &(by, on) in blames {
        *guilt.entry(by).or_default() += 1;
        *guilt.entry(on).or_default() += 2;
        foes.extend([(by, on), (on, by)]);
    }
    let mut ranked: Vec<_> = offers.collect();
    ranked.sort_by_cached_key(|offer| guilt.get(&offer.member.boot));
    let mut kept: Vec<&Offer> = Vec::new();
    for offer in ranked {
        let boot = offer.member.boot;
        let clashes = |other| foes.contains(&(boot, other));
        let clashes = || clashes(boot) || kept.iter().any(|kept| clashes(kept.member.boot));
        if kept.is_empty() || !guilt.contains_key(&boot) || !clashes() {
            kept.push(offer);
        }
    }
    kept
}

/// Cores and bytes.
type Amount = (usize, u64);

pub fn total<'a>(machines: impl IntoIterator<Item = &'a Capacity>) -> Amount {
    totals(machines).last().map_or((0, 0), |(_, total)| total)
}

/// Of the first machine, of the first two, and so on.
fn totals<'a>(
    machines: impl IntoIterator<Item = &'a Capacity>,
) -> impl Iterator<Item = (usize, Amount)> {
    (1..).zip(machines.into_iter().scan((0, 0), |total: &mut Amount, machine| {
        *total = (total.0 + machine.cores, total.1 + machine.memory_bytes);
        Some(*total)
    }))
}

fn covers(total: Amount, need: Amount) -> bool {
    total.0 >= need.0 && total.1 >= need.1
}

fn fewest<'a>(
    machines: impl IntoIterator<Item = &'a Capacity>,
    need: impl Fn(usize) -> Amount,
) -> Option<usize> {
    totals(machines).find(|&(count, total)| covers(total, need(count))).map(|(count, _)| count)
}

/// Shares out as much of `amount` as fits, as evenly as the room allows.
fn deal(mut amount: u64, room: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut shares: Vec<u64> = room.collect();
    let mut order: Vec<usize> = (0..shares.len()).collect();
    order.sort_by_key(|&i| shares[i]);
    for (left, i) in (1..=order.len() as u64).rev().zip(order) {
        shares[i] = shares[i].min(amount / left);
        amount -= shares[i];
    }
    shares
}
