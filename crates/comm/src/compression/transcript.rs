//! A rank's own copy of what it receives, which can be unpacked from the start of any run of steps.
//!
//! A link's packing rests on payloads from before the run, so the first few of each route are packed
//! again. After those, whoever reads the copy has the link's own history, and its bytes will do.

use super::{Compressor, DEPTH, Route};
use crate::frame::Frame;
use crate::message::Message;
use ebbtide_ir::Rank;
use rustc_hash::FxHashMap;

/// A frame as it came, packed, over a link.
#[derive(Clone, Debug)]
pub(crate) struct Original {
    pub bytes: Vec<u8>,
    /// How many payloads of its route the link had unpacked with this one.
    pub nth: u64,
}

pub(crate) struct Transcript {
    compressor: Compressor,
    /// For the routes that the compressor has a history of.
    streaks: FxHashMap<Route, Streak>,
}

/// A route's latest payloads that are in the histories of both the link and the reader.
#[derive(Clone, Copy)]
struct Streak {
    run: u64,
    len: usize,
    /// The link's count at the last of them.
    nth: u64,
    payloads: usize,
}

impl Transcript {
    pub fn within(history_bytes: usize) -> Self {
        Self { compressor: Compressor::within(history_bytes), streaks: Default::default() }
    }

    /// Gives a message's frame. Those of one `run`, in order, need nothing else to be decoded.
    pub fn frame(
        &mut self,
        run: u64,
        destination: Rank,
        Message { header, payload, .. }: &Message,
        original: Option<Original>,
    ) -> Vec<u8> {
        let (route, len) = (Route::new(destination, header), payload.len());
        let (last, nth) = (self.streaks.get(&route).copied(), original.as_ref().map(|o| o.nth));
        let unbroken = last.filter(|s| (s.run, s.len, Some(s.nth + 1)) == (run, len, nth));
        let before = unbroken.map_or(0, |streak| streak.payloads);
        // While originals are copied, the compressor's history falls behind the reader's.
        if last.is_some_and(|last| last.run != run) || before >= DEPTH {
            self.compressor.forget(route);
        }
        let is_in_history = self.compressor.admits(route, len);
        if is_in_history {
            let payloads = if nth.is_some() { before + 1 } else { 0 };
            self.streaks.insert(route, Streak { run, len, nth: nth.unwrap_or(0), payloads });
        }
        match original {
            Some(original) if before >= DEPTH => original.bytes,
            _ => {
                let (frame, mut bytes) = (Frame::Message { destination, header: *header }, vec![]);
                frame.encode(payload, Some(&mut self.compressor), &mut bytes);
                bytes.shrink_to_fit();
                bytes
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Header, Kind, Pass, Stamp};
    use crate::testing::Dice;
    use ebbtide_ir::{Context, DType, Site};

    const RUN: u64 = 32;

    fn message(step: u64, tag: i64, len: usize) -> Message {
        let stamp = Stamp { step, round: 0, source: Rank(0), sequence: 0 };
        let (kind, context, site) = (Kind::Ordinary(Pass::First), Context(0), Site::default());
        let (turn, tick, dtype, loop_step) = (step, step, DType::Float, None);
        let header = Header { turn, tick, stamp, kind, context, tag, dtype, site, loop_step };
        let wave = Vec::from_iter((0..len).map(|i| (0.01 * step as f64 + 0.1 * i as f64).sin()));
        Message::new(header, wave[..].into())
    }

    /// Checks every bit, and gives how many frames of 300 were the link's own. Once in `rarity`,
    /// a payload changes length, travels plain, or is left out of the transcript.
    fn copies(seed: u64, rarity: u64, history_bytes: usize) -> usize {
        let (mut dice, mut lens, mut copied) = (Dice::new(seed, 0), [64, 200, 40], 0);
        let [mut sender, mut receiver, mut reader] = <[Compressor; 3]>::default();
        let mut transcript = Transcript::within(history_bytes);
        for (step, tag) in (0..100).flat_map(|step| [(step, 0), (step, 1), (step, 2)]) {
            if (step % RUN, tag) == (0, 0) {
                reader = Compressor::default();
            }
            if dice.below(rarity) == 0 {
                lens[tag] = [8, 40, 64, 200][dice.below(4) as usize];
            }
            let (sent, mut wire) = (message(step, tag as i64, lens[tag]), Vec::new());
            let frame = Frame::Message { destination: Rank(1), header: sent.header };
            frame.encode(&sent.payload, (dice.below(rarity) > 0).then_some(&mut sender), &mut wire);
            let came = Frame::decode(&mut &wire[..], &mut receiver).unwrap().unwrap();
            let original = came.nth.map(|nth| Original { bytes: wire, nth });
            if dice.below(rarity) > 0 {
                let place = original.as_ref().map(|original| original.bytes.as_ptr());
                let held = original.clone().zip(place);
                let kept = transcript.frame(step / RUN, Rank(1), &sent, original);
                copied +=
                    usize::from(held.is_some_and(|h| h.0.bytes == kept && h.1 == kept.as_ptr()));
                let read = Frame::decode(&mut &kept[..], &mut reader).unwrap().unwrap();
                assert_eq!(read.payload.as_bytes(), sent.payload.as_bytes(), "seed {seed}");
            }
        }
        copied
    }

    #[test]
    fn only_the_start_of_a_run_is_packed_again() {
        assert_eq!(copies(0, u64::MAX, usize::MAX), 3 * 3 * (RUN as usize - DEPTH));
    }

    #[test]
    fn a_run_can_be_read_alone_whatever_breaks_a_streak() {
        let room = [usize::MAX, DEPTH * 8 * 250, DEPTH * 8 * 70];
        let copied = (0..300).map(|seed| copies(seed, 4 << (seed % 5), room[seed as usize % 3]));
        assert!(copied.sum::<usize>() > 5000);
    }
}
