//! Holds a block's states against their witnesses, without stalling its sweeps.

use super::OnBlock;
use super::later::is_unsettled;
use crate::rank::Stop;
use crate::rank::checksum::checksum;
use ebbtide_blocks::{Fault, Field, Pending};
use ebbtide_ir::Array;
use std::collections::{BTreeMap, VecDeque};

/// The checksum of one of a state's arrays.
#[derive(Clone)]
enum Sum {
    Known(u64),
    OfField(Pending),
    /// It is that of these numbers, which another pass may have settled already.
    OfUnsettled(Array),
}

#[derive(Default)]
pub struct Witnesses {
    /// By the state's number over the whole run.
    first: BTreeMap<u64, Vec<Sum>>,
    /// The state before which the first pass's are numbers.
    known: u64,
    /// In the order of their reversal.
    due: VecDeque<Comparison>,
}

struct Comparison {
    state: u64,
    in_loop: u64,
    sums: [Vec<Sum>; 2],
}

impl OnBlock {
    pub(super) fn take_witness(&mut self, state: u64, values: &[Array]) -> Result<(), Fault> {
        if !self.witnesses.first.contains_key(&state) {
            let sums = self.sums(values);
            self.witnesses.first.insert(state, sums);
        }
        // Those that are ready become numbers, and let go of the arrays that they were taken of.
        let end = (state + 1).saturating_sub(self.engine.steps_ahead(false) as u64);
        if end > self.witnesses.known {
            let mut first = std::mem::take(&mut self.witnesses.first);
            for sum in first.range_mut(self.witnesses.known..end).flat_map(|(_, sums)| sums) {
                *sum = Sum::Known(self.number(sum)?);
            }
            (self.witnesses.first, self.witnesses.known) = (first, end);
        }
        Ok(())
    }

    /// For state `n` of the phase that starts at `offset`. A fault shows some steps later.
    pub(super) fn queue_comparison(&mut self, offset: u64, n: u64, values: &[Array]) {
        if let Some(first) = self.witnesses.first.get(&(offset + n)).cloned() {
            let sums = [first, self.sums(values)];
            self.witnesses.due.push_back(Comparison { state: offset + n, in_loop: n, sums });
        }
    }

    pub(super) fn forget_witness(&mut self, state: u64) -> Result<(), Stop> {
        self.witnesses.first.remove(&state);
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
                self.await_numbers(&mut array).map(|()| checksum(&[array]))
            }
        }
    }
}
