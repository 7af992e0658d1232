use crate::printable;
use std::path::Path;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The job was not started, because no schedule fits its budget or no machines can hold it.
    #[error("{}", printable(.0))]
    Refused(String),
    /// The inputs or options do not suit the program.
    #[error("{}", printable(.0))]
    Input(String),
    /// The model itself failed: a check, a NaN, a deadlock. Running it again would do the same.
    #[error("{}", printable(.0))]
    Model(String),
    #[error("cancelled")]
    Cancelled,
    #[error("{}", printable(.0))]
    Cluster(String),
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: std::io::Error },
}

impl Error {
    /// For `map_err`: says what was being done to which file.
    pub fn io<'a>(verb: &'a str, path: &'a Path) -> impl Fn(std::io::Error) -> Self + Copy + 'a {
        move |cause| Self::Io { action: format!("{verb} {}", path.display()), cause }
    }
}

impl From<ebbtide_runtime::Error> for Error {
    fn from(error: ebbtide_runtime::Error) -> Self {
        use ebbtide_runtime::Error::*;
        let message = error.to_string();
        match error {
            Invalid(_) => Self::Input(message),
            Refused(_) | TooLarge(_) | Backlog(_) | Full(_) => Self::Refused(message),
            Model(_) => Self::Model(message),
            Machine(_) | Link { .. } | Checkpoint { .. } => Self::Cluster(message),
            Cancelled => Self::Cancelled,
        }
    }
}

impl From<ebbtide_protocol::Error> for Error {
    fn from(error: ebbtide_protocol::Error) -> Self {
        use ebbtide_protocol::Error::*;
        match error {
            Job(error) => error.into(),
            Refused(message) | Full(message) => Self::Refused(message),
            Rejected(message) => Self::Input(message),
            Lost(message) | Unavailable(message) => Self::Cluster(message),
        }
    }
}

impl From<ebbtide_model::Error> for Error {
    fn from(error: ebbtide_model::Error) -> Self {
        Self::Input(error.to_string())
    }
}
