//! Messages in the order of their arrival, of which the older may wait on disk.
//!
//! Data can make messages later than any plan foresaw. Those that find no room in memory go to
//! disk, which changes no match. A disk's error is left with the [`Annex`], so that looking through
//! a queue cannot fail.

mod annex;
mod page;
mod pages;

pub(crate) use annex::Annex;

use crate::Pass;
use crate::exchange::scramble;
use crate::message::{Header, Kind, Message};
use ebbtide_ir::{Context, Rank};
use page::{Page, Seats};
use pages::Pages;
use std::io;
use std::sync::Arc;

/// What stays in memory of each page on disk.
const INDEX_BYTES: usize = size_of::<Page>() + size_of::<pages::Entry>();

/// A copy shares the payloads and the pages.
#[derive(Clone, Default)]
pub(crate) struct Queue {
    pages: Pages,
    resident: Vec<Message>,
    resident_bytes: usize,
}

/// A message that is still in its queue.
#[derive(Clone, Copy)]
pub(crate) struct Seen {
    pub at: Position,
    pub header: Header,
    pub len: usize,
}

/// It holds until the queue changes.
#[derive(Clone, Copy)]
pub(crate) enum Position {
    OnDisk { page: pages::Index, seat: u32 },
    Resident(usize),
}

/// What is known of a message that is sought, so that most pages need not be read for it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sought {
    pub context: Option<Context>,
    pub source: Option<Rank>,
    pub tag: Option<i64>,
    pub step: Option<u64>,
}

/// A Bloom filter of the fields of [`Sought`].
#[derive(Clone, Copy)]
struct Marks(u64);

impl Marks {
    const ANY: Self = Self(0);

    fn of(Sought { context, source, tag, step }: Sought) -> Self {
        let [context, source] = [context.map(|it| it.0), source.map(|it| it.0.into())];
        let fields = [context, source, tag.map(|tag| tag as u64), step].into_iter().zip(0..);
        let bit = |(field, nth): (Option<u64>, u64)| Some(1 << (16 * nth + scramble(field?) % 16));
        Self(fields.filter_map(bit).sum())
    }

    fn with(self, &Header { context, tag, stamp, .. }: &Header) -> Self {
        let (context, source) = (Some(context), Some(stamp.source));
        Self(
            self.0 | Self::of(Sought { context, source, tag: Some(tag), step: Some(stamp.step) }).0,
        )
    }

    fn may_have(self, sought: Sought) -> bool {
        Self::of(sought).0 & !self.0 == 0
    }
}

impl Sought {
    pub fn fits(&self, header: &Header) -> bool {
        self.source.is_none_or(|source| source == header.stamp.source)
            && self.tag.is_none_or(|tag| tag == header.tag)
            && self.context.is_none_or(|context| context == header.context)
            && self.step.is_none_or(|step| step == header.stamp.step)
    }
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.resident.is_empty() && self.pages.is_empty()
    }

    pub fn len(&self) -> usize {
        let on_disk = self.pages.iter().map(|(_, seats)| seats.count_ones() as usize);
        on_disk.sum::<usize>() + self.resident.len()
    }

    pub fn resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    /// No less than all its messages would take in memory.
    pub fn most_bytes(&self) -> usize {
        self.resident_bytes + self.pages.iter().map(|(page, _)| page.bytes).sum::<usize>()
    }

    pub fn push(&mut self, message: Message) {
        self.resident_bytes += message.bytes();
        self.resident.push(message);
    }

    /// Moves what is in memory to disk, if that is more than `room` bytes.
    #[inline]
    pub fn keep_within(&mut self, room: usize, annex: &Arc<Annex>) {
        if self.resident_bytes > room {
            self.spill(annex);
        }
    }

    #[cold]
    fn spill(&mut self, annex: &Arc<Annex>) {
        self.take_back_small_pages();
        let mut written = 0;
        while written < self.resident.len()
            && annex.failure().is_none()
            && let Some((page, count)) =
                annex.noting_failure(Page::write(annex, &self.resident[written..]))
        {
            self.resident_bytes -= page.bytes;
            self.pages.push((Arc::new(page), Seats::MAX >> (Seats::BITS - count as u32)));
            written += count;
        }
        self.resident.drain(..written);
    }

    /// Reads back the last pages, if they are to be written again with what is in memory. Pages
    /// double in this way until they are full, however few messages come at a time.
    fn take_back_small_pages(&mut self) {
        while let Some(last) = self.pages.last()
            && let &(ref page, seats) = self.pages.get(last)
            && page.bytes < 2 * self.resident_bytes
            && Page::has_room(
                seats.count_ones() as usize + self.resident.len(),
                page.bytes + self.resident_bytes,
            )
            && let Some(older) =
                page.noting_failure(page.messages(seats).collect::<io::Result<Vec<_>>>())
        {
            self.resident_bytes += older.iter().map(Message::bytes).sum::<usize>();
            self.resident.splice(..0, older);
            self.pages.vacate(last, seats);
        }
    }

    /// The messages that fit, oldest first.
    #[inline]
    pub fn find(&self, sought: Sought) -> impl Iterator<Item = Seen> {
        let pages = self.pages.indexed();
        let pages = pages.filter(move |(_, (page, _))| page.marks.may_have(sought));
        let on_disk = pages.flat_map(move |(index, (page, seats))| {
            let envelopes = page.noting_failure(page.envelopes(*seats)).into_iter().flatten();
            envelopes.filter(move |(_, it)| sought.fits(&it.header)).map(move |(seat, it)| Seen {
                at: Position::OnDisk { page: index, seat },
                header: it.header,
                len: it.len,
            })
        });
        let resident =
            self.resident.iter().enumerate().filter(move |(_, m)| sought.fits(&m.header));
        on_disk.chain(resident.map(|(index, Message { header, payload, .. })| Seen {
            at: Position::Resident(index),
            header: *header,
            len: payload.len(),
        }))
    }

    /// Gives `None` only if the disk fails.
    pub fn remove(&mut self, at: Position) -> Option<Message> {
        match at {
            Position::Resident(index) => {
                self.resident_bytes -= self.resident[index].bytes();
                Some(self.resident.remove(index))
            }
            Position::OnDisk { page: index, seat } => {
                let (page, _) = self.pages.get(index);
                let message = page.noting_failure(page.messages(1 << seat).next()?)?;
                self.pages.vacate(index, 1 << seat);
                Some(message)
            }
        }
    }

    /// Takes a message by its identity, from a queue whose order does not matter.
    pub fn take(&mut self, source: Rank, step: u64, sequence: u32) -> Option<Message> {
        if let Some(index) = self.resident.iter().position(|m| m.is(source, step, sequence)) {
            self.resident_bytes -= self.resident[index].bytes();
            return Some(self.resident.swap_remove(index));
        }
        let sought = Sought { source: Some(source), step: Some(step), ..Sought::default() };
        let seen = self.find(sought).find(|seen| seen.header.stamp.sequence == sequence)?;
        self.remove(seen.at)
    }

    pub fn clear(&mut self) {
        self.pages = Pages::default();
        self.resident.clear();
        self.resident_bytes = 0;
    }

    /// Empties it, oldest first.
    pub fn drain(&mut self, mut take: impl FnMut(Message)) {
        for (page, seats) in std::mem::take(&mut self.pages).iter() {
            page.messages(*seats).filter_map(|read| page.noting_failure(read)).for_each(&mut take);
        }
        self.resident.drain(..).for_each(take);
        self.resident_bytes = 0;
    }

    /// Copies of them all, oldest first and one at a time.
    pub fn messages(&self) -> impl Iterator<Item = io::Result<Message>> {
        // The error's own kind would blame whatever they are being copied from or to.
        let unreadable = || io::Error::other("a message that waits on disk could not be read");
        let on_disk = self.pages.iter().flat_map(move |(page, seats)| {
            page.messages(*seats).map(move |read| page.noting_failure(read).ok_or_else(unreadable))
        });
        on_disk.chain(self.resident.iter().cloned().map(Ok))
    }

    /// Adds another queue's messages in no particular order, but for those of reversed steps.
    pub fn add_forward(&mut self, other: &Self) {
        if other.pages.iter().all(|(page, seats)| seats & page.of_reverse == 0) {
            self.pages.append(&other.pages);
        } else {
            let pages =
                other.pages.iter().map(|(page, seats)| (page.clone(), seats & !page.of_reverse));
            pages.filter(|(_, seats)| *seats != 0).for_each(|entry| self.pages.push(entry));
        }
        other.resident.iter().for_each(|message| self.push_if_forward(message));
    }

    pub fn push_if_forward(&mut self, message: &Message) {
        if message.header.kind != Kind::Ordinary(Pass::Reverse) {
            self.push(message.clone());
        }
    }

    /// The part that is on disk, and the part that is in memory.
    pub fn split(&self) -> [Self; 2] {
        let (pages, resident) = (self.pages.clone(), self.resident.clone());
        [Self { pages, ..Self::default() }, Self { pages: Pages::default(), resident, ..*self }]
    }

    /// Undoes a [`split`](Self::split).
    pub fn put_behind(&mut self, on_disk: &Self) {
        let newer = std::mem::replace(&mut self.pages, on_disk.pages.clone());
        self.pages.append(&newer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileDisk;
    use crate::message::Stamp;
    use crate::testing::Dice;
    use ebbtide_ir::{Array, DType, Site};

    fn message(step: u64, len: usize) -> Message {
        let stamp = Stamp { step, round: 0, source: Rank(0), sequence: 0 };
        let (kind, context, dtype) = (Kind::Ordinary(Pass::First), Context(0), DType::Float);
        let (tag, site) = (step as i64 % 3, Site::default());
        let header =
            Header { turn: 0, tick: 0, stamp, kind, context, tag, dtype, site, loop_step: None };
        Message::new(header, Array::filled(len, step as f64))
    }

    fn annex() -> Arc<Annex> {
        Annex::new(Arc::new(FileDisk::new(std::env::temp_dir())))
    }

    #[test]
    fn messages_that_go_to_disk_one_at_a_time_fill_their_pages() {
        for (len, most_pages) in [(1, 70), (256, 260)] {
            let (mut queue, annex) = (Queue::default(), annex());
            for step in 0..4000 {
                queue.push(message(step, len));
                queue.keep_within(0, &annex);
            }
            assert!(queue.pages.iter().count() <= most_pages, "{}", queue.pages.iter().count());
        }
    }

    /// A known limit: no budget is charged for the index.
    #[test]
    #[should_panic(expected = "its index outgrows its room")]
    fn the_index_of_a_queue_on_disk_keeps_within_its_room() {
        let (mut queue, annex, room) = (Queue::default(), annex(), 16 << 10);
        for step in 0..20_000 {
            queue.push(message(step, 1));
            queue.keep_within(room, &annex);
        }
        let index = queue.pages.iter().count() * INDEX_BYTES;
        assert!(index <= room, "its index outgrows its room");
    }

    #[test]
    fn a_queue_and_its_copies_keep_their_messages_in_order() {
        for seed in 0..6 {
            let (mut dice, annex) = (Dice::new(seed, 0), annex());
            let (mut queue, mut steps, mut copies) = (Queue::default(), Vec::new(), Vec::new());
            for step in 0..3000 {
                queue.push(message(step, [0, 1, 300, 9000][dice.below(seed % 4 + 1) as usize]));
                steps.push(step);
                queue.keep_within(1000 * dice.below(3) as usize, &annex);
                let tag = dice.below(6);
                let found =
                    queue.find(Sought { tag: Some(tag as i64), ..Sought::default() }).next();
                let oldest =
                    steps.iter().position(|step| step % 3 == tag).map(|at| steps.remove(at));
                assert_eq!(
                    found.map(|seen| queue.remove(seen.at).unwrap().header.stamp.step),
                    oldest
                );
                copies.extend((step % 333 == 0).then(|| (queue.clone(), steps.clone())));
            }
            for (queue, steps) in copies {
                let messages = Vec::from_iter(queue.messages().map(Result::unwrap));
                assert!(messages.iter().map(|m| m.header.stamp.step).eq(steps), "seed {seed}");
                assert!(
                    messages
                        .iter()
                        .all(|m| m.payload.iter().all(|&x| x == m.header.stamp.step as f64))
                );
            }
        }
    }
}
