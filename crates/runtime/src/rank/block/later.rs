//! Puts off arithmetic on what is still pending, such as adding a total to a running cotangent.

use super::OnBlock;
use ebbtide_blocks::{Fault, Pending};
use ebbtide_ir::{Array, PreparedBlock};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;

enum State {
    /// Work that cannot fail, with its arguments.
    Due(Arc<PreparedBlock>, Vec<Array>),
    Done(Array),
}

type Later = Mutex<State>;

/// All that has been put off and may not be done yet, oldest first, each with its step.
#[derive(Default)]
pub struct Backlog {
    work: VecDeque<(usize, Array)>,
    steps: usize,
}

/// An inner loop could put off more without end.
const MOST_PUT_OFF: usize = 1024;

pub fn is_unsettled(array: &Array) -> bool {
    array.held::<Pending>().is_some() || array.held::<Later>().is_some()
}

impl OnBlock {
    /// Replaces what is pending or put off by its numbers.
    pub(super) fn await_numbers(&mut self, array: &mut Array) -> Result<(), Fault> {
        if let Some(pending) = array.held::<Pending>() {
            *array = self.engine.wait(pending)?;
        } else if let Some(state) = array.clone().held::<Later>() {
            let mut state = state.lock();
            *array = match std::mem::replace(&mut *state, State::Done(Array::default())) {
                State::Done(known) => known,
                State::Due(work, mut args) => {
                    args.iter_mut().try_for_each(|arg| self.await_numbers(arg))?;
                    work.eval(args).expect("it cannot fail").remove(0)
                }
            };
            *state = State::Done(array.clone());
        }
        Ok(())
    }

    pub(super) fn compute(
        &mut self,
        work: &Arc<PreparedBlock>,
        args: Vec<Array>,
    ) -> Result<Array, Fault> {
        let waits = args.iter().any(is_unsettled);
        let mut made = Array::holding(Later::new(State::Due(work.clone(), args)));
        if waits {
            self.backlog.work.push_back((self.backlog.steps, made.clone()));
            self.catch_up(usize::MAX)?;
        } else {
            self.await_numbers(&mut made)?;
        }
        Ok(made)
    }

    pub(super) fn age_backlog(&mut self, is_reverse: bool) -> Result<(), Fault> {
        self.backlog.steps += 1;
        self.catch_up(self.engine.steps_ahead(is_reverse))
    }

    /// Does the work that was put off more than so many steps ago.
    fn catch_up(&mut self, behind: usize) -> Result<(), Fault> {
        while let Backlog { work, steps } = &mut self.backlog
            && let is_full = work.len() > MOST_PUT_OFF
            && let Some((_, mut due)) =
                work.pop_front_if(|(at, _)| is_full || *steps - *at > behind)
        {
            self.await_numbers(&mut due)?;
        }
        Ok(())
    }
}
