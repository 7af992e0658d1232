//! The rules of matching, applied in the plainest way: one step at a time, with a view of all ranks.

use crate::script::{Action, Digest, Envelope, Script};
use ebbtide_ir::ANY;
use std::collections::BTreeMap;

/// A step, a round, a source and a sequence number.
type Stamp = (usize, usize, usize, usize);

#[derive(Clone)]
struct Message {
    stamp: Stamp,
    context: u64,
    tag: i64,
    payload: Vec<f64>,
}

#[derive(Clone, Default)]
struct Process {
    digest: Digest,
    next: usize,
    receives: Vec<(usize, Envelope, Option<Message>)>,
    messages: Vec<Message>,
}

#[derive(Default)]
struct World {
    processes: Vec<Process>,
    /// Each sum's total so far, and how many have added to it of how many.
    sums: BTreeMap<usize, (f64, usize, usize)>,
    step: usize,
    round: usize,
    sent: usize,
}

fn fits(envelope: &Envelope, message: &Message) -> bool {
    envelope.context == message.context
        && [ANY, message.stamp.2 as i64].contains(&envelope.peer)
        && [ANY, message.tag].contains(&envelope.tag)
}

impl Process {
    /// The message for a receive that has `earlier` receives before it.
    fn candidate(&self, envelope: &Envelope, earlier: usize, closed: Stamp) -> Option<usize> {
        let fitting = self.messages.iter().enumerate().filter(|(_, m)| fits(envelope, m));
        let (index, message) = fitting.min_by_key(|(_, message)| message.stamp)?;
        let wanted =
            |(_, envelope, got): &(_, _, Option<_>)| got.is_none() && fits(envelope, message);
        let is_decided = envelope.peer != ANY || message.stamp < closed;
        (is_decided && !self.receives[..earlier].iter().any(wanted)).then_some(index)
    }

    fn match_receives(&mut self, closed: Stamp) -> bool {
        let before = self.messages.len();
        for index in 0..self.receives.len() {
            if let (_, envelope, None) = self.receives[index]
                && let Some(message) = self.candidate(&envelope, index, closed)
            {
                self.receives[index].2 = Some(self.messages.remove(message));
            }
        }
        self.messages.len() < before
    }
}

impl World {
    /// Tries a rank's next action. Returns whether anything changed.
    fn act(&mut self, rank: usize, action: &Action) -> bool {
        let closed = if self.round == 0 { (0, 0, 0, 0) } else { (self.step, self.round, 0, 0) };
        let process = &mut self.processes[rank];
        let has_matched = process.match_receives(closed);
        let find = |name: &usize| process.receives.iter().position(|r| r.0 == *name).unwrap();
        match action {
            Action::Send(Envelope { context, peer, tag }) => {
                self.sent += 1;
                let (stamp, payload) =
                    ((self.step, self.round, rank, self.sent), process.digest.payload(rank));
                let message = Message { stamp, context: *context, tag: *tag, payload };
                self.processes[*peer as usize].messages.push(message);
            }
            Action::Post(name, envelope) => {
                process.receives.push((*name, *envelope, None));
                process.match_receives(closed);
            }
            Action::Wait(name, _) => {
                let index = find(name);
                let Some(message) = process.receives[index].2.clone() else { return has_matched };
                process.receives.remove(index);
                process.digest.learn(&[message.stamp.2 as f64, message.tag as f64]);
                process.digest.learn(&message.payload);
            }
            Action::Choose(names, _) if names.is_empty() => process.digest.learn(&[-1.0]),
            Action::Choose(names, _) => {
                let stamps =
                    names.iter().map(|n| process.receives[find(n)].2.as_ref().map(|m| m.stamp));
                let complete: Vec<_> = stamps.zip(0..).filter_map(|(s, i)| Some((s?, i))).collect();
                match complete.iter().min() {
                    Some(&(stamp, index)) if stamp < closed || complete.len() == names.len() => {
                        process.digest.learn(&[index as f64]);
                    }
                    _ => return has_matched,
                }
            }
            Action::Probe(envelope, _) => {
                let found = process.candidate(envelope, process.receives.len(), closed);
                let Some(index) = found else { return has_matched };
                let Message { stamp, tag, payload, .. } = &process.messages[index];
                process.digest.learn(&[stamp.2 as f64, *tag as f64, payload.len() as f64]);
            }
            Action::StartSum(name, members) => {
                let sum = self.sums.entry(*name).or_insert((0.0, 0, members.len()));
                (sum.0, sum.1) = (sum.0 + process.digest.number(), sum.1 + 1);
            }
            Action::FinishSum(name) => match self.sums[name] {
                (total, added, members) if added == members => process.digest.learn(&[total]),
                _ => return has_matched,
            },
            Action::CheckSum => {}
        }
        self.processes[rank].next += 1;
        true
    }

    /// Runs all ranks until none can move. Returns whether anything changed.
    fn run(&mut self, step: &[Vec<Action>]) -> bool {
        let mut has_moved = false;
        while (step.iter().enumerate()).any(|(rank, actions)| {
            actions.get(self.processes[rank].next).is_some_and(|action| self.act(rank, action))
        }) {
            has_moved = true;
        }
        has_moved
    }

    /// Answers no to every test and probe. Returns whether there was one.
    fn refuse(&mut self, step: &[Vec<Action>]) -> bool {
        let mut has_refused = false;
        for (process, actions) in self.processes.iter_mut().zip(step) {
            match actions.get(process.next) {
                Some(Action::Choose(_, false)) => process.digest.learn(&[-1.0]),
                Some(Action::Probe(_, false)) => {}
                _ => continue,
            }
            (process.next, has_refused) = (process.next + 1, true);
        }
        has_refused
    }
}

/// Each rank's final digest, or `None` if the script deadlocks.
pub fn digests(script: &Script) -> Option<Vec<Digest>> {
    let processes = vec![Process::default(); script.0[0].len()];
    let mut world = World { processes, ..World::default() };
    for (number, step) in script.0.iter().enumerate() {
        (world.step, world.round) = (number, 0);
        world.processes.iter_mut().for_each(|process| process.next = 0);
        world.run(step);
        while world.processes.iter().zip(step).any(|(p, actions)| p.next < actions.len()) {
            world.round += 1;
            if !world.run(step) {
                world.refuse(step).then_some(())?;
                world.run(step);
            }
        }
    }
    Some(world.processes.iter().map(|process| process.digest).collect())
}
