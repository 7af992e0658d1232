//! A server that receives from any source, and clients that only sums keep in their order.
//!
//! A client asks once the one before it has its answer. Nothing needs those sums' totals, so the
//! compiler is tempted not to wait for them. The tape deadlocks on any other order than this one.

use super::Author;
use super::messages::Pending;
use ebbtide_ir::*;

impl Author {
    pub fn queue(&mut self) -> Built<()> {
        let mut ranks = Vec::from_iter(0..self.ranks);
        self.shared.shuffle(&mut ranks);
        let (server, others) = (ranks[0], &ranks[1..]);
        let clients = &others[..others.len().min(self.shared.usize(2..4))];
        let (context, payload) = (Context(self.fresh()), Type::new(DType::Float, &[2]));
        let (any, asks, answers) = (self.b.int(ANY)?, self.b.int(0)?, self.b.int(1)?);
        let mut folded = self.pick();
        for (turn, &client) in clients.iter().enumerate() {
            if self.rank == client {
                let server = self.b.int(server as i64)?;
                self.send(context, &payload, server, asks)?;
                let request = self.b.post(context, &payload, server, answers)?;
                folded =
                    self.b.wait(&request).and_then(|answer| self.mix(folded, answer.payload))?;
            } else if self.rank == server {
                folded = self.receive_into(folded, context, &payload, any, asks)?;
                let client = self.b.int(client as i64)?;
                self.send(context, &payload, client, answers)?;
            }
            let Some(&next) = clients.get(turn + 1) else { break };
            match (self.shared.u8(..3), others.get(clients.len())) {
                (0, _) => self.barrier(None)?,
                (1, Some(&between)) => {
                    self.barrier(Some([client, between]))?;
                    self.barrier(Some([between, next]))?;
                }
                _ => self.barrier(Some([client, next]))?,
            }
        }
        self.keep(folded);
        Ok(())
    }

    /// Of two ranks, or of all.
    fn barrier(&mut self, team: Option<[usize; 2]>) -> Built<()> {
        let context = Context(self.fresh());
        let group = match team {
            None => Group::All,
            Some(team) if !team.contains(&self.rank) => return Ok(()),
            Some([a, b]) => Group::Only([a.min(b), a.max(b)].map(|rank| Rank(rank as u32)).into()),
        };
        let term = self.b.float(1.0);
        let request = self.b.start_sum(context, group, term, 1)?;
        let totals = Type::scalar(DType::Float);
        if self.own.bool() {
            return self.b.finish_sum(context, request, &totals).map(drop);
        }
        self.finish(Pending::Sum { context, request, totals, only_reported: true })
    }
}
