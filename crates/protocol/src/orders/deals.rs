//! What a lead reads in a plan about its ranks' places.

use super::{Deal, Planned, Portion};
use crate::Capacity;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// A machine that is so many times as slow as most is left, which costs at most a factor of two.
pub const SLOWNESS: f64 = 3.0;

pub fn usual_speed(speeds: &[f64]) -> f64 {
    let mut speeds = speeds.to_vec();
    speeds.sort_by(f64::total_cmp);
    speeds[speeds.len() / 2]
}

pub fn give_pieces(portions: &mut [Portion], piece_of: impl Fn(u32) -> Bytes) {
    let pieces = portions.iter_mut().flat_map(|portion| &mut portion.pieces);
    pieces.for_each(|(&rank, piece)| *piece = piece_of(rank));
}

impl Planned {
    /// The same plan, with the ranks in other places.
    pub fn redealt(&self, mut workers: Vec<Portion>) -> Self {
        let pieces = BTreeMap::from_iter(self.workers.iter().flat_map(|portion| &portion.pieces));
        give_pieces(&mut workers, |rank| pieces[&rank].clone());
        Self { workers, follows_speeds: true, ..self.clone() }
    }

    /// By seat, the estimated work of these phases, up to a factor that all seats share.
    pub fn work_in(&self, phases: RangeInclusive<usize>, seats: usize) -> Vec<f64> {
        let mut work = vec![0.0; seats];
        for portion in &self.workers {
            let ranks =
                portion.pieces.keys().filter_map(|&rank| self.phase_work.get(rank as usize));
            let each = ranks.flat_map(|all| &all[phases.clone()]).copied();
            work[portion.seat] += each.reduce(|sum, work| sum + work).unwrap_or(portion.work);
        }
        work
    }

    pub fn deal(&self, seats: &[Capacity]) -> Deal {
        let (mut ranks, mut held) = (vec![Vec::new(); seats.len()], vec![0; seats.len()]);
        for portion in &self.workers {
            ranks[portion.seat].extend(portion.pieces.keys());
            held[portion.seat] += portion.bytes;
        }
        let is_full = |(held, seat): (&u64, &Capacity)| held + self.rank_bytes > seat.memory_bytes;
        let is_tight = held.iter().zip(seats).any(is_full);
        Deal { ranks, follows_speeds: self.follows_speeds, is_tight }
    }
}
