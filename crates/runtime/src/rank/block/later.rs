//! Puts off arithmetic on what is still pending, such as adding a total to a running cotangent.

use super::OnBlock;
use ebbtide_blocks::{Fault, Pending};
use ebbtide_ir::{Array, PreparedBlock};
use parking_lot::Mutex;
use std::sync::Arc;

enum State {
    /// Work that cannot fail, with its arguments.
    Due(Arc<PreparedBlock>, Vec<Array>),
    Done(Array),
}

type Later = Mutex<State>;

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

    pub(super) fn is_on_its_way(&self, array: &Array) -> bool {
        match array.held::<Later>().map(Mutex::lock).as_deref() {
            Some(State::Due(_, args)) => args.iter().all(|arg| self.is_on_its_way(arg)),
            _ => array.held().is_none_or(|pending| self.engine.is_on_its_way(pending)),
        }
    }

    pub(super) fn compute(
        &mut self,
        work: &Arc<PreparedBlock>,
        args: Vec<Array>,
    ) -> Result<Array, Fault> {
        let waits = args.iter().any(is_unsettled);
        let mut made = Array::holding(Later::new(State::Due(work.clone(), args)));
        if waits {
            self.backlog.push(&self.engine, 1, made.clone());
            self.catch_up()?;
        } else {
            self.await_numbers(&mut made)?;
        }
        Ok(made)
    }

    /// Does the work that was put off and is due.
    pub(super) fn catch_up(&mut self) -> Result<(), Fault> {
        while let Some(mut due) = self.backlog.next_due(&self.engine) {
            self.await_numbers(&mut due)?;
        }
        Ok(())
    }
}
