//! Payloads cross the network as their difference from a prediction, with no loss.
//!
//! A simulation sends much the same strip on every step. Both ends of a link keep the last few
//! payloads of each route, and extrapolate them alike, so only the bits that they get wrong travel.

pub mod packed;
mod transcript;

use crate::message::{Header, Kind};
pub(crate) use ebbtide_compression::DEPTH;
use ebbtide_compression::{History, Recipe};
use ebbtide_ir::{Array, Context, Rank};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
pub(crate) use transcript::{Original, Transcript};

/// Shorter payloads are not worth a history.
const LEAST_ELEMENTS: usize = 32;
/// What a rank may keep of what it has sent. Routes that come later travel plain.
const MOST_BYTES: usize = 4 << 20;

/// The messages that are likely to resemble each other. One rank sends them all, so they reach the
/// other end in the order in which they were packed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Route {
    ends: [Rank; 2],
    context: Context,
    tag: i64,
    /// A cotangent has no context or tag, but the number of the message that it answers.
    answers: Option<u32>,
}

impl Route {
    pub fn new(destination: Rank, header: &Header) -> Self {
        let Header { stamp, context, tag, kind, .. } = *header;
        let answers = (kind == Kind::Adjoint).then_some(stamp.sequence);
        Self { ends: [stamp.source, destination], context, tag, answers }
    }
}

/// How a payload was packed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Packing {
    len: usize,
    recipe: Recipe,
}

/// The sending end of one rank's routes, or the receiving end of one link's.
pub(crate) struct Compressor {
    histories: FxHashMap<Route, History>,
    bytes: usize,
    most_bytes: usize,
}

impl Default for Compressor {
    fn default() -> Self {
        Self::within(MOST_BYTES)
    }
}

impl Compressor {
    pub fn within(most_bytes: usize) -> Self {
        Self { histories: Default::default(), bytes: 0, most_bytes: most_bytes.min(MOST_BYTES) }
    }

    /// Lets a new compressor unpack what is packed on a route from now on.
    fn forget(&mut self, route: Route) {
        self.histories.get_mut(&route).into_iter().for_each(History::forget);
    }

    /// Whether a payload of this length would be packed. If so, its history now has room.
    fn admits(&mut self, route: Route, len: usize) -> bool {
        self.history(route, len).is_some()
    }

    /// How many payloads of a route have been packed or unpacked here.
    pub fn count(&self, route: Route) -> u64 {
        self.histories.get(&route).map_or(0, History::payloads)
    }

    /// `None` if the payload is to travel plain. Otherwise it must be [`pack`](Self::pack)ed next.
    pub fn choose(&mut self, route: Route, payload: &[f64]) -> Option<Packing> {
        let len = payload.len();
        Some(Packing { len, recipe: self.history(route, len)?.recipe_for(payload) })
    }

    pub fn pack(&mut self, route: Route, packing: Packing, payload: &[f64], bytes: &mut Vec<u8>) {
        let history = self.histories.get_mut(&route).expect("the packing was chosen here");
        history.pack(packing.recipe, payload.into(), bytes);
    }

    /// `None` if the bytes are not what the other end could have packed.
    pub fn unpack(&mut self, route: Route, packing: Packing, bytes: &[u8]) -> Option<Array> {
        let Packing { len, recipe } = packing;
        let history = self.histories.entry(route).or_default();
        (len <= MOST_BYTES / size_of::<f64>()).then(|| history.unpack(len, recipe, bytes))?
    }

    fn history(&mut self, route: Route, len: usize) -> Option<&mut History> {
        let size = |len: usize| DEPTH * len * size_of::<f64>();
        let held = self.histories.get(&route).map_or(0, |history| size(history.elements()));
        let bytes = self.bytes - held + size(len);
        (len >= LEAST_ELEMENTS && bytes <= self.most_bytes).then(|| {
            self.bytes = bytes;
            self.histories.entry(route).or_default().resized(len)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Dice;

    fn route(tag: i64) -> Route {
        Route { ends: [Rank(0), Rank(1)], context: Context(0), tag, answers: None }
    }

    /// Checks every bit, and gives the bytes that travelled.
    fn send([from, to]: &mut [Compressor; 2], route: Route, payload: &[f64]) -> usize {
        let Some(packing) = from.choose(route, payload) else { return size_of_val(payload) };
        let mut bytes = Vec::new();
        from.pack(route, packing, payload, &mut bytes);
        let arrived = to.unpack(route, packing, &bytes).unwrap();
        assert_eq!(arrived.as_bytes(), bytemuck::cast_slice::<_, u8>(payload));
        bytes.len()
    }

    fn wave(step: usize, len: usize) -> Vec<f64> {
        (0..len).map(|i| (0.01 * step as f64 + 0.1 * i as f64).sin()).collect()
    }

    #[test]
    fn any_bits_arrive_as_they_were_sent() {
        let odd = [f64::NAN, -f64::NAN, f64::INFINITY, f64::MAX, f64::MIN, 5e-324, -0.0, 0.0];
        for seed in 0..200 {
            let (mut dice, mut ends) = (Dice::new(seed, 0), Default::default());
            let (mut len, rarity) = (dice.below(300) as usize, 1 << dice.below(12));
            for step in 0..60 {
                if dice.below(20) == 0 {
                    len = dice.below(300) as usize;
                }
                let mut payload = wave(step, len);
                for element in &mut payload {
                    match dice.below(rarity) {
                        0 => *element = f64::from_bits(dice.below(u64::MAX) >> dice.below(64)),
                        1 => *element = odd[dice.below(8) as usize],
                        _ => {}
                    }
                }
                send(&mut ends, route(dice.below(2) as i64), &payload);
            }
        }
    }

    #[test]
    fn what_is_smooth_in_time_or_alike_in_layers_shrinks() {
        let (mut dice, mut ends) = (Dice::new(1, 0), Default::default());
        let smooth: usize = (0..200).map(|step| send(&mut ends, route(0), &wave(step, 512))).sum();
        assert!(smooth < 200 * 512 * 3, "{smooth}");
        let layer: Vec<f64> = (0..40).map(|_| dice.below(1 << 52) as f64 / 7.0).collect();
        assert!(send(&mut ends, route(1), &layer.repeat(10)) < 2 * 40 * 8);
    }

    #[test]
    fn what_is_smooth_only_in_layers_shrinks() {
        let (mut dice, mut ends) = (Dice::new(1, 0), Default::default());
        let columns = Vec::from_iter((0..40).map(|_| dice.below(1 << 52) as f64 * 1e-13));
        let cell = |i: usize| (columns[i % 40] + 0.01 * (i / 40) as f64).sin();
        let bytes = send(&mut ends, route(0), &Vec::from_iter((0..40 * 32).map(cell)));
        assert!(bytes < 40 * 32 * 4, "{bytes}");
    }

    #[test]
    fn a_new_compressor_takes_over_once_the_past_is_forgotten() {
        let mut ends = <[Compressor; 2]>::default();
        let mut run = |steps: std::ops::Range<usize>| -> usize {
            ends[0].forget(route(0));
            ends[1] = Compressor::default();
            steps.map(|step| send(&mut ends, route(0), &wave(step, 512))).sum()
        };
        assert!(run(0..32).max(run(32..64)) < 32 * 512 * 4);
    }

    #[test]
    fn histories_stay_within_their_limit() {
        let (mut ends, zeros) = (<[Compressor; 2]>::default(), vec![0.0; 20_000]);
        let packed = (0..9).filter(|&tag| send(&mut ends, route(tag), &zeros) < 160_000).count();
        assert_eq!(packed, MOST_BYTES / (DEPTH * 160_000));
    }

    #[test]
    fn bytes_that_are_cut_short_or_too_many_are_refused() {
        let (mut from, payload, mut bytes) = (Compressor::default(), wave(0, 100), Vec::new());
        let packing = from.choose(route(0), &payload).unwrap();
        from.pack(route(0), packing, &payload, &mut bytes);
        let whole = bytes.len();
        bytes.push(0);
        for len in 0..=bytes.len() {
            let arrived = Compressor::default().unpack(route(0), packing, &bytes[..len]);
            assert_eq!(arrived.is_some(), len == whole);
        }
    }
}
