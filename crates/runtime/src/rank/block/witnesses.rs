//! Holds a block's recomputed states against those of the first pass, without stalling its sweeps.

use super::OnBlock;
use super::later::is_unsettled;
use crate::rank::Stop;
use crate::rank::checksum::checksum;
use ebbtide_blocks::{Fault, Field, Pending};
use ebbtide_ir::Array;
use std::collections::VecDeque;

/// The checksum of one of a state's arrays.
enum Sum {
    Known(u64),
    OfField(Pending),
    /// It is that of these numbers, which another pass may have settled already.
    OfUnsettled(Array),
}

#[derive(Default)]
pub struct Witnesses {
    /// Those of the first pass, by the state's number over the whole run.
    first: Vec<(u64, Vec<Sum>)>,
    /// In the order of their reversal.
    due: VecDeque<Comparison>,
}

struct Comparison {
    state: u64,
    in_loop: u64,
    sums: [Vec<Sum>; 2],
}

impl OnBlock {
    pub fn witness(&mut self, state: u64, values: &[Array]) -> Result<(), Fault> {
        let sums = self.sums(values);
        let mut first = std::mem::take(&mut self.witnesses.first);
        // Those that are ready become numbers, and let go of the arrays that they were taken of.
        let ahead = self.engine.steps_ahead(false) as u64;
        let ready = first.iter_mut().rev().skip_while(|(at, _)| at + ahead > state);
        let is_known = |sum: &Sum| matches!(sum, Sum::Known(_));
        for (_, sums) in ready.take_while(|(_, sums)| !sums.iter().all(is_known)) {
            for sum in sums {
                *sum = Sum::Known(self.number(sum)?);
            }
        }
        first.push((state, sums));
        self.witnesses.first = first;
        Ok(())
    }

    /// For state `n` of the phase that starts at `offset`. A fault shows some steps later.
    pub fn check_witness(&mut self, offset: u64, n: u64, values: &[Array]) -> Result<(), Stop> {
        let state = offset + n;
        // A loop that has stopped early leaves some for states that are never reversed.
        while self.witnesses.first.pop_if(|(first, _)| *first > state).is_some() {}
        if let Some((_, first)) = self.witnesses.first.pop_if(|(first, _)| *first == state) {
            let sums = [first, self.sums(values)];
            self.witnesses.due.push_back(Comparison { state, in_loop: n, sums });
        }
        self.compare_witnesses(state + self.engine.steps_ahead(true) as u64)
    }

    /// Compares those of the states from `least` on.
    pub(super) fn compare_witnesses(&mut self, least: u64) -> Result<(), Stop> {
        while let Some(due) = self.witnesses.due.pop_front_if(|due| due.state >= least) {
            let [first, again] = due
                .sums
                .map(|sums| sums.iter().map(|sum| self.number(sum)).collect::<Result<Vec<_>, _>>());
            if first? != again? {
                return Err(Stop::drifted("the block", due.in_loop));
            }
        }
        Ok(())
    }

    fn sums(&mut self, values: &[Array]) -> Vec<Sum> {
        let sum = |array: &Array| match array.held::<Field>() {
            Some(field) => Sum::OfField(self.engine.checksum(field)),
            None if is_unsettled(array) => Sum::OfUnsettled(array.clone()),
            None => Sum::Known(checksum(std::slice::from_ref(array))),
        };
        values.iter().map(sum).collect()
    }

    fn number(&mut self, sum: &Sum) -> Result<u64, Fault> {
        match sum {
            Sum::Known(number) => Ok(*number),
            Sum::OfField(pending) => self.engine.wait(pending).map(|sum| sum[0].to_bits()),
            Sum::OfUnsettled(array) => {
                let mut array = array.clone();
                self.settle(&mut array).map(|()| checksum(&[array]))
            }
        }
    }
}
