//! Random programs, and a rank that runs one through a schedule of repeats and reversals.

use crate::rank::{ROOM, Rank};
use ebbtide_comm::testing::Dice;
use ebbtide_comm::{Pass, Ticket};
use ebbtide_ir::{ANY, Context, Group};
use std::collections::BTreeMap;

/// Receives name their source and tag in the first context, and only their source in the second.
/// In the third they name only the tag. The last mixes all kinds, so its programs may deadlock.
const CONTEXTS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Envelope {
    pub context: u64,
    pub peer: i64,
    pub tag: i64,
}

/// Requests are named by numbers that are unique in the whole script.
#[derive(Clone, Debug)]
pub enum Action {
    Send(Envelope),
    Post(usize, Envelope),
    Wait(usize, u64),
    Choose(Vec<usize>, bool),
    Probe(Envelope, bool),
    StartSum(usize, Vec<usize>),
    FinishSum(usize),
    /// A sum that only a check reads: it is finished late, and not repeated.
    CheckSum,
}

/// The actions of each step and rank.
pub struct Script(pub Vec<Vec<Vec<Action>>>);

/// What a receive of some rank accepts, and how many such messages and receives there have been.
#[derive(Default)]
struct Class {
    sent: usize,
    posted: usize,
}

impl Script {
    /// Writes down one possible run, so that most scripts can finish.
    pub fn random(ranks: usize, seed: u64) -> Self {
        let mut dice = Dice::new(seed, 1);
        let mut below = |bound: usize| dice.below(bound as u64) as usize;
        let contexts = CONTEXTS as usize - usize::from(below(4) > 0);
        let mut classes: BTreeMap<(usize, Envelope), Class> = BTreeMap::new();
        // Each open receive's name, class and position in that class.
        let mut receives: Vec<(usize, (usize, Envelope), usize)> = Vec::new();
        let (mut sums, mut names) = (Vec::new(), 0..);
        let mut steps = vec![vec![Vec::new(); ranks]; 1 + below(9)];
        let last = steps.len() - 1;
        for (number, step) in steps.iter_mut().enumerate() {
            let mut actions_left = below(20 * ranks);
            while actions_left > 0 || (number == last && receives.len() + sums.len() > 0) {
                actions_left = actions_left.saturating_sub(1);
                let is_due = |(_, class, index): &(_, _, usize)| *index < classes[class].sent;
                match below(12) {
                    // The last step winds up whatever is open.
                    0..=4 if actions_left > 0 || !receives.is_empty() => {
                        let (to, from) = (below(ranks).min(below(ranks)), below(ranks));
                        let (context, tag) =
                            (below(contexts).max(below(contexts)) as u64, below(2) as i64);
                        let kind = if context == 3 { below(4) as u64 } else { context };
                        let peer = if kind & 2 == 2 { ANY } else { from as i64 };
                        let any_tag = if kind & 1 == 1 { ANY } else { tag };
                        let mut key = (to, Envelope { context, peer, tag: any_tag });
                        if !receives.is_empty() && (actions_left == 0 || below(2) == 0) {
                            key = receives[below(receives.len())].1;
                        }
                        let (to, Envelope { context, peer, tag: class_tag }) = key;
                        let class = classes.entry(key).or_default();
                        if actions_left > 0 && class.posted == class.sent {
                            let name = names.next().unwrap();
                            step[to].push(Action::Post(name, key.1));
                            receives.push((name, key, class.posted));
                            class.posted += 1;
                        }
                        if class.sent < class.posted && below(4) > 0 {
                            let from = if peer == ANY { from } else { peer as usize };
                            let tag = if class_tag == ANY { tag } else { class_tag };
                            step[from].push(Action::Send(Envelope {
                                context,
                                peer: to as i64,
                                tag,
                            }));
                            class.sent += 1;
                        }
                    }
                    5..=7 if !receives.is_empty() => {
                        let index = below(receives.len());
                        if is_due(&receives[index]) {
                            let (name, (rank, envelope), _) = receives.remove(index);
                            step[rank].push(Action::Wait(name, envelope.context));
                        }
                    }
                    8 if !receives.is_empty() => {
                        let rank = receives[below(receives.len())].1.0;
                        let some = receives.iter().filter(|r| r.1.0 == rank && below(3) > 0);
                        let some: Vec<_> = some.collect();
                        let blocking = some.iter().any(|r| is_due(r)) && below(2) == 0;
                        step[rank]
                            .push(Action::Choose(some.iter().map(|r| r.0).collect(), blocking));
                    }
                    9 => {
                        let peer = [ANY, below(ranks) as i64][below(2)];
                        let (context, tag) = (below(contexts) as u64, below(3) as i64 - 1);
                        step[below(ranks)]
                            .push(Action::Probe(Envelope { context, peer, tag }, false));
                    }
                    10 if actions_left > 0 && below(3) == 0 => {
                        let is_whole = below(2) == 0;
                        let members: Vec<_> =
                            (0..ranks).filter(|_| is_whole || below(2) == 0).collect();
                        let name = names.next().unwrap();
                        for &rank in &members {
                            step[rank].push(Action::StartSum(name, members.clone()));
                            sums.push((rank, name));
                        }
                    }
                    10 if below(8) == 0 => step.iter_mut().for_each(|a| a.push(Action::CheckSum)),
                    11 => {
                        for (rank, name) in sums.extract_if(.., |_| below(2) == 0) {
                            step[rank].push(Action::FinishSum(name));
                        }
                    }
                    _ => {}
                }
            }
        }
        (0..ranks).for_each(|rank| postpone_posts(&mut steps, rank, &mut below));
        Self(steps)
    }
}

/// Moves some posts later, across steps too, so that their messages come first.
fn postpone_posts(
    steps: &mut [Vec<Vec<Action>>],
    rank: usize,
    below: &mut impl FnMut(usize) -> usize,
) {
    let numbered = steps.iter_mut().enumerate();
    let mut actions: Vec<_> =
        numbered.flat_map(|(n, step)| step[rank].drain(..).map(move |a| (n, a))).collect();
    for start in (0..actions.len()).rev() {
        let Action::Post(name, class) = actions[start].1 else { continue };
        for index in (start..actions.len() - 1).take(below(2) * below(30)) {
            match &actions[index + 1].1 {
                Action::Post(_, other) if *other == class => break,
                Action::Wait(other, _) if *other == name => break,
                Action::Choose(names, _) if names.contains(&name) => break,
                _ => actions[index].0 = actions[index + 1].0,
            }
            actions.swap(index, index + 1);
        }
    }
    actions.into_iter().for_each(|(number, action)| steps[number][rank].push(action));
}

/// A hash of all that a rank has learnt. Each message carries its sender's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Digest(u64);

impl Digest {
    pub fn learn(&mut self, facts: &[f64]) {
        facts.iter().for_each(|fact| self.0 = Dice::new(self.0, fact.to_bits()).below(1 << 40));
    }

    pub fn number(self) -> f64 {
        self.0 as f64
    }

    pub fn payload(&mut self, rank: usize) -> Vec<f64> {
        self.learn(&[rank as f64]);
        vec![self.number(); self.0 as usize % (ROOM + 1)]
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub digest: Digest,
    requests: BTreeMap<usize, i64>,
    /// The last step's messages: whether each was sent, its ticket, and its first element.
    tickets: Vec<(bool, Ticket, f64)>,
}

/// What a new epoch needs to go on from a step boundary.
#[derive(Clone)]
pub struct Saved {
    state: State,
    open: Vec<u8>,
}

#[derive(Clone)]
pub struct Checkpoint {
    pub boundary: usize,
    pub is_reversing: bool,
    saved: Saved,
    record: Vec<u8>,
}

pub struct Outcome {
    pub digest: Digest,
    pub checkpoints: Vec<Checkpoint>,
}

impl Script {
    /// Runs the first pass and then reverses it. Repeats and cotangents are checked on the way.
    pub async fn run(&self, rank: &mut Rank, schedule: u64, from: Option<&Checkpoint>) -> Outcome {
        let (steps, mut dice) = (self.0.len(), Dice::new(schedule, 2));
        let mut snapshots = vec![(0, State::default(), rank.endpoint.capture())];
        let (mut state, mut first, mut reversed_to) = (State::default(), 0, steps);
        if let Some(Checkpoint { boundary, is_reversing, saved, record }) = from {
            let open = rank.endpoint.read_open(&mut &saved.open[..]).unwrap();
            rank.endpoint.resume(&open, &mut &record[..]).unwrap();
            (state, first) = (saved.state.clone(), *boundary);
            if *is_reversing {
                (first, reversed_to) = (steps, *boundary);
            } else {
                snapshots.push((first, state.clone(), open));
            }
        }

        let (mut states, mut checks, mut captures) = (BTreeMap::new(), Vec::new(), Vec::new());
        for number in first..steps {
            self.step(rank, number, Pass::First, &mut state, &mut checks).await;
            while checks.len() > if number + 1 == steps { 0 } else { 2 } {
                rank.context = Context(CONTEXTS);
                let count = rank.finish_sum(checks.remove(0), 1).await;
                assert_eq!(count, [self.0[0].len() as f64]);
            }
            states.insert(number, state.clone());
            let open = rank.endpoint.capture();
            if checks.is_empty() {
                captures.push((number + 1, false, state.clone(), open.clone()));
            }
            if dice.below(3) == 0 {
                snapshots.push((number + 1, state.clone(), open));
            }
        }
        if from.is_none_or(|checkpoint| !checkpoint.is_reversing) {
            rank.finish().await;
        }

        for target in (0..reversed_to).rev() {
            snapshots.retain(|(boundary, ..)| *boundary <= target);
            let (boundary, mut repeated, open) = snapshots.last().unwrap().clone();
            rank.endpoint.restore(&open);
            for number in boundary..=target {
                self.step(rank, number, Pass::Repeat, &mut repeated, &mut checks).await;
                assert_eq!(*states.entry(number).or_insert_with(|| repeated.clone()), repeated);
                if dice.below(2) == 0 {
                    snapshots.push((number + 1, repeated.clone(), rank.endpoint.capture()));
                }
            }
            reverse(rank, target, &repeated).await;
            captures.push((target, true, state.clone(), rank.endpoint.capture()));
        }
        rank.finish().await;

        let mut record = Vec::new();
        rank.endpoint.save_record().write(&mut record).unwrap();
        let checkpoints = captures.into_iter().map(|(boundary, is_reversing, state, open)| {
            assert!(rank.endpoint.is_complete(&open));
            let mut saved = Saved { state, open: Vec::new() };
            open.write(&mut saved.open).unwrap();
            Checkpoint { boundary, is_reversing, saved, record: record.clone() }
        });
        Outcome { digest: state.digest, checkpoints: checkpoints.collect() }
    }

    /// Checks nothing that it receives.
    pub async fn first_pass(&self, rank: &mut Rank) {
        let mut state = State::default();
        for number in 0..self.0.len() {
            self.step(rank, number, Pass::First, &mut state, &mut Vec::new()).await;
        }
        rank.finish().await;
    }

    async fn step(
        &self,
        rank: &mut Rank,
        number: usize,
        pass: Pass,
        State { digest, requests, tickets }: &mut State,
        checks: &mut Vec<i64>,
    ) {
        rank.begin(number as u64, pass).await;
        tickets.clear();
        for action in &self.0[number][rank.me as usize] {
            match action {
                Action::Send(Envelope { context, peer, tag }) => {
                    rank.context = Context(*context);
                    let payload = digest.payload(rank.me as usize);
                    let ticket = rank.send(*peer, *tag, &payload).await;
                    tickets.push((true, ticket, payload.first().copied().unwrap_or(0.0)));
                }
                Action::Post(name, Envelope { context, peer, tag }) => {
                    rank.context = Context(*context);
                    requests.insert(*name, rank.post(*peer, *tag).await);
                }
                Action::Wait(name, context) => {
                    rank.context = Context(*context);
                    let received = rank.wait(requests.remove(name).unwrap()).await;
                    let Ticket { peer, count, .. } = received.ticket;
                    digest.learn(&[peer as f64, received.tag as f64]);
                    digest.learn(&received.payload[..count as usize]);
                    tickets.push((false, received.ticket, received.payload[0]));
                }
                Action::Choose(names, blocking) => {
                    let open: Vec<_> = names.iter().map(|name| requests[name]).collect();
                    digest.learn(&[rank.choose(&open, *blocking).await as f64]);
                }
                Action::Probe(Envelope { context, peer, tag }, blocking) => {
                    rank.context = Context(*context);
                    if let Some(found) = rank.probe(*peer, *tag, *blocking).await {
                        digest.learn(&[found.source as f64, found.tag as f64, found.count as f64]);
                    }
                }
                Action::StartSum(name, members) => {
                    rank.context = Context(CONTEXTS + 1 + *name as u64);
                    let members = members.iter().map(|member| ebbtide_ir::Rank(*member as u32));
                    let group = Group::Only(members.collect());
                    requests.insert(*name, rank.start_sum(&group, 1, &[digest.number()]).await);
                }
                Action::FinishSum(name) => {
                    rank.context = Context(CONTEXTS + 1 + *name as u64);
                    digest.learn(&rank.finish_sum(requests.remove(name).unwrap(), 1).await);
                }
                Action::CheckSum if pass == Pass::First => {
                    rank.context = Context(CONTEXTS);
                    checks.push(rank.start_sum(&Group::All, 1, &[1.0]).await);
                }
                Action::CheckSum => {}
            }
        }
        rank.end().await;
    }
}

/// Each receiver returns what it got, negated, so a sender can tell if cotangents were mixed up.
async fn reverse(rank: &mut Rank, number: usize, state: &State) {
    rank.begin(number as u64, Pass::Reverse).await;
    for &(is_sent, ticket, element) in state.tickets.iter().rev() {
        if is_sent {
            let cotangent = rank.call(|e, site| e.receive_adjoint(ticket, ROOM, site)).await;
            let expected = (0..ROOM as i64).map(|i| if i < ticket.count { -element } else { 0.0 });
            assert_eq!(*cotangent, expected.collect::<Vec<_>>());
        } else {
            rank.call(|e, site| e.send_adjoint([-element; ROOM][..].into(), ticket, site)).await;
        }
    }
    // As a custom rule may do.
    rank.context = Context(0);
    rank.send(rank.me, 0, &[7.0]).await;
    assert_eq!(rank.receive(rank.me, 0).await.payload[0], 7.0);
    rank.end().await;
}
