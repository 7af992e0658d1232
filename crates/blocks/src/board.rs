//! Which tasks of consecutive sweeps may run.
//!
//! A tile waits for its neighbours in the sweep before, and for the patches of halo beside it. A
//! patch waits for the tiles under it in the sweep before, and for its message.

use crate::halos::Exchange;
use crate::post::Label;
use crate::sweep::Sweep;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

/// By tile.
pub type Followers = Arc<Vec<Vec<u32>>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Patch,
    Tile,
    /// Writing what the patches have brought to disk.
    Keep,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    sweep: u64,
    pub part: Part,
    pub index: u32,
}

struct Running {
    sweep: Arc<Sweep>,
    /// By part and index, how many things each still waits for, or `None` once it has ended.
    awaited: [Vec<Option<u32>>; 3],
    left: usize,
    /// In the next sweep, once there is one.
    followers: Option<Followers>,
}

#[derive(Default)]
pub struct Board {
    /// The number of the first of `sweeps`.
    first: u64,
    sweeps: VecDeque<Running>,
    /// Other blocks wait for patches, so those go first.
    ready: BinaryHeap<(bool, Reverse<Ticket>)>,
    pub mail: FxHashMap<Label, Vec<u8>>,
    expected: FxHashMap<Label, Ticket>,
}

impl Board {
    /// How many sweeps have ended, with all before them.
    pub fn ended(&self) -> u64 {
        self.first + self.sweeps.iter().take_while(|running| running.left == 0).count() as u64
    }

    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    /// `followers` are those of the last sweep's tiles.
    pub fn add(&mut self, sweep: Sweep, followers: Followers) {
        let number = self.first + self.sweeps.len() as u64;
        let patches = sweep.exchange.as_ref().map_or(&[][..], |x| &x.borders.patches);
        let keeps = sweep.exchange.as_ref().is_some_and(Exchange::keeps);
        let keeping = vec![patches.len() as u32; keeps.into()];
        let mut awaited = [vec![0; patches.len()], vec![0; sweep.tiling.tiles.len()], keeping];
        let mut note = |part: Part, indices: &[u32]| {
            indices.iter().for_each(|&index| awaited[part as usize][index as usize] += 1);
        };
        if let Some(last) = self.sweeps.back_mut() {
            let tiles = last.awaited[Part::Tile as usize].iter().enumerate();
            for (tile, _) in tiles.filter(|(_, awaited)| awaited.is_some()) {
                note(Part::Tile, &followers[tile]);
                if !patches.is_empty() {
                    note(Part::Patch, &last.sweep.tiling.patches_on[tile]);
                }
            }
            last.followers = Some(followers);
        }
        for (index, patch) in (0..).zip(patches) {
            note(Part::Tile, &sweep.tiling.tiles_beside[index as usize]);
            let label = sweep.exchange.as_ref().and_then(|exchange| exchange.awaited(patch));
            if let Some(label) = label.filter(|label| !self.mail.contains_key(label)) {
                note(Part::Patch, &[index]);
                self.expected.insert(label, Ticket { part: Part::Patch, sweep: number, index });
            }
        }
        for part in [Part::Patch, Part::Tile, Part::Keep] {
            let free = (0..).zip(&awaited[part as usize]).filter(|(_, count)| **count == 0);
            free.for_each(|(index, _)| self.offer(Ticket { part, sweep: number, index }));
        }
        let left = awaited.iter().map(Vec::len).sum();
        let awaited = awaited.map(|counts| counts.into_iter().map(Some).collect());
        self.sweeps.push_back(Running { sweep: sweep.into(), awaited, left, followers: None });
    }

    /// Gives whether a task was waiting for it.
    pub fn deliver(&mut self, label: Label, message: Vec<u8>) -> bool {
        self.mail.insert(label, message);
        self.expected.remove(&label).map(|ticket| self.release(ticket)).is_some()
    }

    /// The most urgent task, with the message that it has waited for.
    pub fn take(&mut self) -> Option<(Ticket, Arc<Sweep>, Option<Vec<u8>>)> {
        let (_, Reverse(ticket)) = self.ready.pop()?;
        let sweep = self.running(ticket).sweep.clone();
        let exchange = sweep.exchange.as_ref().filter(|_| ticket.part == Part::Patch);
        let label = exchange.and_then(|x| x.awaited(&x.borders.patches[ticket.index as usize]));
        let message = label.and_then(|label| self.mail.remove(&label));
        Some((ticket, sweep, message))
    }

    /// Gives whether it was the last of its sweep.
    pub fn finish(&mut self, ticket: Ticket) -> bool {
        let (running, index) = (self.running(ticket), ticket.index as usize);
        running.awaited[ticket.part as usize][index] = None;
        running.left -= 1;
        let (tiling, followers) = (running.sweep.tiling.clone(), running.followers.clone());
        let (is_last, next) = (running.left == 0, Ticket { sweep: ticket.sweep + 1, ..ticket });
        let keeping = &[0][..running.awaited[Part::Keep as usize].len()];
        let has_patches = followers.is_some() && self.running(next).sweep.exchange.is_some();
        let mut release = |like: Ticket, part, indices: &[u32]| {
            indices.iter().for_each(|&index| self.release(Ticket { part, index, ..like }));
        };
        match (ticket.part, followers) {
            (Part::Patch, _) => {
                release(ticket, Part::Tile, &tiling.tiles_beside[index]);
                release(ticket, Part::Keep, keeping);
            }
            (Part::Tile, Some(followers)) => {
                release(next, Part::Tile, &followers[index]);
                if has_patches {
                    release(next, Part::Patch, &tiling.patches_on[index]);
                }
            }
            (Part::Tile, None) | (Part::Keep, _) => {}
        }
        is_last
    }

    pub fn remove_ended(&mut self) -> Vec<Arc<Sweep>> {
        let ended = self.ended();
        let count = (ended - std::mem::replace(&mut self.first, ended)) as usize;
        self.sweeps.drain(..count).map(|running| running.sweep).collect()
    }

    fn running(&mut self, ticket: Ticket) -> &mut Running {
        &mut self.sweeps[(ticket.sweep - self.first) as usize]
    }

    fn release(&mut self, ticket: Ticket) {
        let awaited = &mut self.running(ticket).awaited[ticket.part as usize];
        let awaited = awaited[ticket.index as usize].as_mut().expect("it waits");
        *awaited -= 1;
        if *awaited == 0 {
            self.offer(ticket);
        }
    }

    fn offer(&mut self, ticket: Ticket) {
        self.ready.push((ticket.part == Part::Patch, Reverse(ticket)));
    }
}
