//! How far a job has come.

use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Progress {
    /// What the job is doing, in a few words.
    pub stage: String,
    /// The estimated part of the sweeps that is done, from 0 to 1.
    pub fraction: f64,
    pub seconds_left: Option<f64>,
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.stage)?;
        if let Some(seconds) = self.seconds_left {
            let (seconds, percent) = (seconds.ceil() as u64, (100.0 * self.fraction).floor());
            let (hours, minutes) = (seconds / 3600, seconds / 60 % 60);
            write!(f, ", {percent}%, {hours}:{minutes:02}:{:02} left", seconds % 60)?;
        }
        Ok(())
    }
}
