//! Mistakes in a model. They unwind to the start of the trace, so that `a + b` is not a `Result`.

use crate::trace;
use ebbtide_ir::Problem;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;

pub type Cause = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A mistake at one line of a model.
    #[error("{site}: {problem} (rank {rank})")]
    Model { site: Arc<str>, rank: usize, problem: Problem },
    /// A mistake that no one line is to blame for.
    #[error("{0}")]
    Job(String),
    /// What the model gave to [`raise`].
    #[error(transparent)]
    Foreign(Cause),
    /// What was given to [`Error::interrupt`]. Tracing gives it back as `Foreign`.
    #[error(transparent)]
    Interrupted(Cause),
}

impl Error {
    /// Ends the trace with what [`attempt`](crate::attempt) has returned.
    pub fn throw(self) -> ! {
        throw(self)
    }

    /// Ends all tracing for a cause that is not the model's, such as Ctrl-C. After [`raise`], a job
    /// goes on if only its trace on fewer ranks has failed.
    pub fn interrupt(cause: impl Into<Cause>) -> ! {
        throw(Self::Interrupted(cause.into()))
    }
}

impl From<ebbtide_ir::Reshaped> for Error {
    fn from(reshaped: ebbtide_ir::Reshaped) -> Self {
        Self::Job(reshaped.to_string())
    }
}

/// Ends the trace with an error of the model's own.
pub fn raise(cause: impl Into<Cause>) -> ! {
    throw(Error::Foreign(cause.into()))
}

pub(crate) fn throw(error: Error) -> ! {
    panic::resume_unwind(Box::new(error))
}

pub(crate) fn catch<T>(body: impl FnOnce() -> T) -> Result<T, Error> {
    panic::catch_unwind(AssertUnwindSafe(body)).map_err(|payload| match payload.downcast() {
        Ok(error) => *error,
        Err(other) => panic::resume_unwind(other),
    })
}

#[track_caller]
pub(crate) fn reject(problem: Problem) -> ! {
    throw(trace::with(|recorder| recorder.error(problem)))
}

/// Ends the trace with the given kind of [`Problem`], at the model's current line.
macro_rules! fail {
    ($kind:ident, $($message:tt)+) => {
        $crate::error::reject(ebbtide_ir::Problem::$kind(format!($($message)+)))
    };
}

macro_rules! ensure {
    ($condition:expr, $($problem:tt)+) => {
        if !$condition {
            $crate::error::fail!($($problem)+)
        }
    };
}

pub(crate) use {ensure, fail};
