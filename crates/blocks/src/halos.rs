//! Copies the cells that a batch needs of stored fields from the blocks that own them.

use crate::borders::Borders;
use crate::kept::{self, Way};
use crate::memory::Line;
use crate::order::Progress;
use crate::post::{Header, Label};
use crate::strips::{Route, Strips};
use crate::{Area, Fault, Peers};
use ebbtide_ir::Array;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

pub struct Patch {
    pub peer: usize,
    /// Among those that go the same way between the two blocks.
    pub part: u64,
    pub is_sent: bool,
    pub area: Area,
    /// The receiver's own cells, from which depths are counted.
    pub receiver: Area,
    pub strips: Mutex<Strips>,
    /// The last job that sent or received it, which the next must follow.
    pub last: Mutex<Option<Arc<Progress>>>,
}

/// A stored value whose halo must be deepened.
pub struct Need {
    pub value: usize,
    pub home: *mut Line,
    pub route: Route,
    /// Whether it comes as many steps after the route's last strip as that did after its own.
    pub follows: bool,
    pub way: Way,
}

// SAFETY: the block keeps the memory of `home` until the batch has ended, and orders all jobs on it.
unsafe impl Send for Need {}
// SAFETY: as for `Send`.
unsafe impl Sync for Need {}

impl Need {
    /// By any block.
    pub fn is_fetched(&self) -> bool {
        !matches!(&self.way, Way::Held(_, lacking) if lacking.is_empty())
    }

    fn is_fetched_by(&self, block: usize) -> bool {
        !matches!(&self.way, Way::Held(_, lacking) if !lacking.contains(&block))
    }

    fn lacks(&self, patch: &Patch) -> bool {
        let cells = |depth| patch.receiver.grown(depth).meet(&patch.area).cells();
        cells(self.route.wants) > cells(self.route.has)
    }
}

impl Hash for Need {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.value, self.route, self.follows, self.is_fetched()).hash(state);
    }
}

/// What a batch needs from other blocks.
pub struct Exchange {
    pub borders: Arc<Borders>,
    pub needs: Vec<Need>,
    pub sweep: u64,
    pub digest: u64,
    /// The strips that have come and are yet to be kept, by need and patch.
    unwritten: Mutex<FxHashMap<[usize; 2], Array>>,
}

impl Exchange {
    pub fn new(borders: Arc<Borders>, needs: Vec<Need>, sweep: u64, digest: u64) -> Self {
        Self { borders, needs, sweep, digest, unwritten: Mutex::default() }
    }

    pub fn keeps(&self) -> bool {
        self.needs.iter().any(|need| matches!(need.way, Way::Fetched(Some(_))))
    }

    /// Follows all of its patches. No lane waits for it.
    pub fn keep(&self) {
        let keep = self.borders.peers.keep.as_deref().expect("only then is anything kept");
        let (mut strips, mut halos) = (self.unwritten.lock(), Vec::new());
        for (nth, need) in self.needs.iter().enumerate() {
            if let Way::Fetched(Some(kept)) = &need.way {
                let packed = |(index, patch): (usize, &Patch)| {
                    let (dense, own) = (strips.remove(&[nth, index])?, &mut patch.strips.lock());
                    Some(own.of(need.route, patch, &self.borders.layout).pack_for_log(&dense))
                };
                halos
                    .push((&**kept, self.borders.patches.iter().enumerate().map(packed).collect()));
            }
        }
        kept::write(keep, &halos);
    }

    /// The message that a patch waits for, if any.
    pub fn awaited(&self, patch: usize) -> Option<Label> {
        let patch = &self.borders.patches[patch];
        let label = Label { from: patch.peer, sweep: self.sweep, part: patch.part };
        (!patch.is_sent && self.crosses(patch)).then_some(label)
    }

    pub fn is_offline(&self) -> bool {
        !self.needs.iter().any(|need| need.is_fetched_by(self.borders.peers.block))
    }

    pub fn is_reverse(&self) -> bool {
        self.needs[0].route.is_reverse
    }

    pub fn crosses(&self, patch: &Patch) -> bool {
        self.fetched(patch).any(|need| need.lacks(patch))
    }

    /// The needs that a patch's receiver does not have on its disk.
    fn fetched(&self, patch: &Patch) -> impl Iterator<Item = &Need> {
        let receiver = if patch.is_sent { patch.peer } else { self.borders.peers.block };
        self.needs.iter().filter(move |need| need.is_fetched_by(receiver))
    }

    pub fn has_work(&self, patch: &Patch) -> bool {
        self.crosses(patch) || !patch.is_sent && self.needs.iter().any(|need| need.lacks(patch))
    }

    /// Sends a patch, or takes in the message that it has waited for.
    pub fn cross(&self, index: usize, got: Option<Vec<u8>>) -> Result<(), Fault> {
        let (patch, Peers { post, keep, block, .. }) =
            (&self.borders.patches[index], &self.borders.peers);
        let keep = || keep.as_deref().expect("only then is anything kept");
        let header = Header { sweep: self.sweep, part: patch.part, digest: self.digest };
        let (strips, layout) = (&mut *patch.strips.lock(), &self.borders.layout);
        strips.forget(|route| {
            let is_followed = self.fetched(patch).any(|need| need.follows && need.route == *route);
            self.crosses(patch) && route.is_reverse == self.is_reverse() && !is_followed
        });
        if patch.is_sent {
            let mut message = header.bytes().to_vec();
            for need in self.fetched(patch) {
                let strip = strips.of(need.route, patch, layout);
                if strip.len() > 0 {
                    // SAFETY: the lanes that wrote these cells have passed, and their next writers wait.
                    let dense = unsafe { strip.gather(need.home) };
                    strip.write(&dense, !post.is_near(patch.peer), &mut message);
                }
            }
            post.send(patch.peer, &message);
            return Ok(());
        }
        let mut rest = got.as_ref().map_or(Ok(&[][..]), |message| header.body(message))?;
        for (nth, need @ Need { route, way, home, .. }) in self.needs.iter().enumerate() {
            let strip = strips.of(*route, patch, layout);
            let dense = match way {
                _ if strip.len() == 0 => continue,
                _ if need.is_fetched_by(*block) => strip.read(&mut rest).ok_or(Fault::Diverged)?,
                Way::Held(Some(found), _) => {
                    strip.unpack_from_log(&found.read(keep(), index)?).ok_or(Fault::Damaged)?
                }
                _ => continue,
            };
            // SAFETY: the lanes that wrote these cells have passed, and their readers wait.
            unsafe { strip.scatter(&dense, *home) };
            if let Way::Fetched(Some(_)) = way {
                self.unwritten.lock().insert([nth, index], dense);
            }
        }
        Ok(())
    }
}
