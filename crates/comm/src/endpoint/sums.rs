//! A rank's part in sums, and in their adjoints.
//!
//! Members start a sum in one step and in one order, but each may finish it anywhere later, or
//! never. So an adjoint sum is named by the forward start, and runs in that step's reversal. A
//! member adds its share as soon as that is known: where its finish is transposed, or at once if
//! the step left the sum open. Any later, and it could be waiting for a rank that needs the share.

use super::calls::{MOST_A_STEP, SUM, ordinal_of, request_of, step_of};
use super::open::OpenSum;
use super::{Endpoint, Obstacle};
use crate::exchange::{Choice, Contribution, Outcome, SumKey, Trigger};
use crate::message::{Kind, Message};
use crate::record::{Event, SumKind};
use crate::{Awaited, MOST_TOTALS, Misuse, Pass, lock};
use ebbtide_ir::{Array, Context, Group, NOBODY, Site};
use std::sync::Arc;
use std::task::{Poll, ready};

/// The adjoint of a sum that the step under reversal started.
pub(super) struct AdjointSum {
    request: i64,
    key: SumKey,
    group: Group,
    /// `None` until this rank has added its share.
    outcome: Option<Arc<Outcome>>,
}

impl Endpoint {
    /// Starts a sum of `totals` equal runs of `elements`, or with `keys` a search for the least, as
    /// [`Op::StartSum`](ebbtide_ir::Op::StartSum) says. It is pending only after a mistake.
    pub fn start_sum(
        &mut self,
        context: Context,
        group: &Group,
        totals: usize,
        keys: u32,
        elements: &[f64],
        site: Site,
    ) -> Poll<i64> {
        let kind = ready!(self.kind_of_sum(context, group, totals, site));
        let is_repeat = self.step.pass == Pass::Repeat;
        if is_repeat {
            // A repeated step may leave out sums, so the record says which this one is.
            let Some(ordinal) = self.record.as_mut().and_then(|r| r.next_sum(kind)) else {
                return self.misuse(Misuse::Diverged, site);
            };
            self.made.sums = ordinal;
        }
        let request = ready!(self.request(self.made.sums, site)) | SUM;
        self.made.sums += 1;
        self.note(Event::Summed { kind, is_left_open: false });

        let (counts, members) = (&mut self.made.sums_by_context, (context, kind.group));
        let index = counts.iter().position(|(known, _)| *known == members).unwrap_or_else(|| {
            counts.push((members, 0));
            counts.len() - 1
        });
        let ordinal = counts[index].1;
        counts[index].1 += 1;
        let key = SumKey { turn: self.turn, context, ordinal, group: kind.group, totals, keys };
        let outcome = match &self.kept {
            Some(kept) if self.shares_turn => {
                let Some(totals) = kept.totals(request) else {
                    return self.misuse(Misuse::Diverged, site);
                };
                Arc::new(Outcome { result: (totals, 0).into(), ..Outcome::default() })
            }
            _ => self.contribute(key, group, elements, site),
        };
        self.kept.iter_mut().for_each(|kept| kept.note_sum(self.turn, request, &outcome));
        self.sums.push(OpenSum { request, kind, site, outcome, is_repeat });
        Poll::Ready(request)
    }

    /// A sum over all ranks in a turn of its own, between the two passes. A rank's `share` has one
    /// element for each total, or none.
    pub fn confer(&mut self, totals: usize, share: &[f64]) -> Poll<Array> {
        let (turn, site) = (self.turn, Site::default());
        let key = SumKey { turn, context: Context(0), ordinal: 0, group: 0, totals, keys: 0 };
        let outcome = self.conference.take();
        let outcome = outcome.unwrap_or_else(|| self.contribute(key, &Group::All, share, site));
        self.conference = Some(outcome.clone());
        let totals = ready!(self.await_totals(&outcome, site));
        self.conference = None;
        self.end_turn(None);
        Poll::Ready(totals)
    }

    /// May be called in any later step, or between steps.
    pub fn finish_sum(
        &mut self,
        context: Context,
        request: i64,
        totals: usize,
        site: Site,
    ) -> Poll<Array> {
        ready!(self.resume_call());
        if request == NOBODY {
            return Poll::Ready(Array::filled(totals, 0.0));
        }
        let Some(index) = self.sums.iter().rposition(|sum| sum.request == request) else {
            return self.misuse(Misuse::Request, site);
        };
        let result = ready!(self.await_totals(&self.sums[index].outcome.clone(), site));
        // Ranks agree by context on which sums have adjoints.
        if self.sums.remove(index).kind.context != context {
            return self.misuse(Misuse::Channel, site);
        } else if result.len() != totals {
            return self.misuse(Misuse::Totals { asked: totals, possible: result.len() }, site);
        }
        Poll::Ready(result)
    }

    /// Opens the adjoints of this step's sums of one kind, before anything in its reversal blocks.
    pub fn reverse_sums(
        &mut self,
        context: Context,
        group: &Group,
        totals: usize,
        site: Site,
    ) -> Poll<()> {
        let kind = ready!(self.kind_of_sum(context, group, totals, site));
        let (step, turn, context) = (self.step.number, self.turn, context.adjoint());
        let record = self.record.as_mut().expect("a run that is reversed keeps a record");
        let sums = match record.sums(step, kind) {
            Ok(sums) => sums,
            Err(error) => return self.fail_on_disk(&error),
        };
        for (ordinal, (position, is_left_open)) in (0..).zip(sums) {
            let key = SumKey { turn, context, ordinal, group: kind.group, totals, keys: 0 };
            let outcome = is_left_open.then(|| {
                let held = self.cotangents.take(self.rank, step, MOST_A_STEP + position);
                let share = held.map_or_else(|| Array::filled(totals, 0.0), |m| m.payload);
                self.contribute(key, group, &share, site)
            });
            let request = request_of(step, position) | SUM;
            self.adjoint_sums.push(AdjointSum { request, key, group: group.clone(), outcome });
        }
        Poll::Ready(())
    }

    /// Gives this rank's cotangent of a sum's totals. It is pending only after a mistake.
    pub fn send_sum_adjoint(&mut self, cotangent: Array, request: i64, site: Site) -> Poll<()> {
        ready!(self.resume_call());
        if request == NOBODY {
            return Poll::Ready(());
        } else if step_of(request) < self.step.number {
            // It waits for its step as a message from this rank, with a number that no other has.
            let sequence = MOST_A_STEP + ordinal_of(request);
            let header = self.header(Kind::Adjoint, step_of(request), sequence, site);
            self.cotangents.push(Message::new(header, cotangent));
            return Poll::Ready(());
        }
        let is_due = |sum: &AdjointSum| sum.request == request && sum.outcome.is_none();
        let Some(index) = self.adjoint_sums.iter().rposition(is_due) else {
            return self.misuse(Misuse::CrossesRule, site);
        };
        let (key, group) = (self.adjoint_sums[index].key, self.adjoint_sums[index].group.clone());
        self.adjoint_sums[index].outcome = Some(self.contribute(key, &group, &cotangent, site));
        Poll::Ready(())
    }

    /// The sum of all the members' cotangents of a sum that this step started.
    pub fn receive_sum_adjoint(&mut self, request: i64, site: Site) -> Poll<Array> {
        ready!(self.resume_call());
        let mut sums = self.adjoint_sums.iter().enumerate().rev();
        let found = sums.find(|(_, sum)| sum.request == request);
        let Some((index, outcome)) = found.and_then(|(i, sum)| Some((i, sum.outcome.clone()?)))
        else {
            return self.misuse(Misuse::CrossesRule, site);
        };
        let totals = ready!(self.await_totals(&outcome, site));
        self.adjoint_sums.remove(index);
        Poll::Ready(totals)
    }

    pub(super) fn open_sum(&self, request: i64) -> Option<&OpenSum> {
        self.sums.iter().rfind(|sum| sum.request == request)
    }

    pub(super) fn watch(&self, outcome: &Outcome) {
        lock(&outcome.waiters).push(self.rank);
        self.exchange.hurry_sums(self.turn);
    }

    fn kind_of_sum(
        &mut self,
        context: Context,
        group: &Group,
        totals: usize,
        site: Site,
    ) -> Poll<SumKind> {
        ready!(self.resume_call());
        let ranks = self.exchange.config.placement.len();
        let Some(group) = SumKey::hash_group(group, self.rank, ranks) else {
            return self.misuse(Misuse::Group, site);
        };
        if totals > MOST_TOTALS {
            return self.misuse(Misuse::Totals { asked: totals, possible: MOST_TOTALS }, site);
        }
        Poll::Ready(SumKind { context, group, totals: totals as u32 })
    }

    fn contribute(
        &mut self,
        key: SumKey,
        group: &Group,
        elements: &[f64],
        site: Site,
    ) -> Arc<Outcome> {
        let part = Contribution { key, group, elements, place: self.place(site) };
        let (outcome, must_flush) = self.exchange.contribute(part);
        self.must_flush |= must_flush;
        outcome
    }

    fn await_totals(&mut self, outcome: &Outcome, site: Site) -> Poll<Array> {
        let has_come = |_: &Self| outcome.result.get().is_some();
        self.attempt(site, has_come, |this| {
            if let Some((totals, _)) = outcome.result.get() {
                return Ok(totals.clone());
            }
            this.watch(outcome);
            let awaits = Some(Awaited::Sum(Vec::new()));
            Err(Obstacle { trigger: Trigger::Sum, choice: Choice::None, awaits })
        })
    }
}
