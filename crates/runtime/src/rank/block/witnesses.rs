//! Holds a block's states against their witnesses, without stalling its sweeps.

use super::OnBlock;
use super::awaited::Awaited;
use super::later::is_unsettled;
use crate::rank::Stop;
use crate::rank::checksum::checksum;
use ebbtide_blocks::{Fault, Field, Pending};
use ebbtide_ir::Array;
use std::collections::BTreeMap;

/// The checksum of one of a state's arrays.
#[derive(Clone)]
pub enum Sum {
    Known(u64),
    OfField(Pending),
    /// It is that of these numbers, which another pass may have settled already.
    OfUnsettled(Array),
}

#[derive(Default)]
pub struct Witnesses {
    /// By the state's number over the whole run.
    first: BTreeMap<u64, Vec<Sum>>,
    /// The states whose sums are not numbers yet.
    unknown: Awaited<u64>,
    comparisons: Awaited<Comparison>,
}

impl Witnesses {
    pub fn has(&self, state: u64) -> bool {
        self.first.contains_key(&state)
    }
}

struct Comparison {
    in_loop: u64,
    sums: [Vec<Sum>; 2],
}

impl OnBlock {
    pub(super) fn take_witness(&mut self, state: u64, values: &[Array]) -> Result<(), Fault> {
        if !self.witnesses.first.contains_key(&state) {
            let sums = self.sums(values);
            self.witnesses.first.insert(state, sums);
            self.witnesses.unknown.push(&self.engine, 1, state);
        }
        // Those that are ready become numbers, and let go of the arrays that they were taken of.
        while let Some(state) = self.witnesses.unknown.next_due(&self.engine) {
            if let Some(sums) = self.witnesses.first.remove(&state) {
                let known = self.number_of(&sums)?;
                self.restore_witness(state, known);
            }
        }
        Ok(())
    }

    pub(super) fn restore_witness(&mut self, state: u64, witness: u64) {
        self.witnesses.first.entry(state).or_insert(vec![Sum::Known(witness)]);
    }

    /// For state `n` of the phase that starts at `offset`. A fault shows once the sums have come.
    pub(super) fn queue_comparison(&mut self, offset: u64, n: u64, values: &[Array]) {
        if let Some(first) = self.witnesses.first.get(&(offset + n)).cloned() {
            let sums = [first, self.sums(values)];
            self.witnesses.comparisons.push(&self.engine, 1, Comparison { in_loop: n, sums });
        }
    }

    pub(super) fn forget_witness(&mut self, state: u64) -> Result<(), Stop> {
        self.witnesses.first.remove(&state);
        self.compare_due_witnesses()
    }

    pub(super) fn compare_due_witnesses(&mut self) -> Result<(), Stop> {
        while let Some(comparison) = self.witnesses.comparisons.next_due(&self.engine) {
            self.compare(comparison)?;
        }
        Ok(())
    }

    pub(super) fn compare_all_witnesses(&mut self) -> Result<(), Stop> {
        while let Some(comparison) = self.witnesses.comparisons.next_of_all() {
            self.compare(comparison)?;
        }
        Ok(())
    }

    fn compare(&mut self, Comparison { in_loop, sums }: Comparison) -> Result<(), Stop> {
        match self.number_of(&sums[0])? == self.number_of(&sums[1])? {
            true => Ok(()),
            false => Err(Stop::drifted("the block", in_loop)),
        }
    }

    /// It changes with any one of them, and that of one sum is that sum.
    pub(super) fn number_of(&mut self, sums: &[Sum]) -> Result<u64, Fault> {
        let mixed = |all: u64| all.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        sums.iter().try_fold(0, |all, sum| Ok(mixed(all).wrapping_add(self.number(sum)?)))
    }

    pub(super) fn sums(&mut self, values: &[Array]) -> Vec<Sum> {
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
