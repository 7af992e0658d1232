//! What ends a statement early. It unwinds, as the modelling library's mistakes do.

use crate::graph::Axis;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

#[derive(Debug)]
pub(crate) enum Halt {
    /// Within a loop whose turns run at once, this may be no mistake, so the loop then runs in order.
    Refused(String),
    /// The turns of this loop cannot run at once, for this reason.
    Carried(Axis, String),
    /// A limit was passed, so nothing else is tried.
    Exhausted(String),
    /// A size has several possible values, so its statement must run once for each.
    Undecided,
    Stopped,
}

impl Halt {
    pub fn raise(self) -> ! {
        resume_unwind(Box::new(self))
    }

    pub fn catch<T>(body: impl FnOnce() -> T) -> Result<T, Self> {
        catch_unwind(AssertUnwindSafe(body)).map_err(|payload| match payload.downcast() {
            Ok(halt) => *halt,
            Err(other) => resume_unwind(other),
        })
    }
}

macro_rules! refuse {
    ($($message:tt)+) => {
        $crate::halt::Halt::Refused(format!($($message)+)).raise()
    };
}

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {{
        let holds: bool = $condition;
        if !holds {
            $crate::halt::refuse!($($message)+)
        }
    }};
}

pub(crate) use {refuse, require};
