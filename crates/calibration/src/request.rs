//! A whole calibration as its user states it, for a search that runs elsewhere.

use crate::{Controls, Invalid, Limits, Search, Settings};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub controls: Vec<Settings>,
    pub iterations: usize,
    pub tolerance: f64,
    pub is_gauss_newton: bool,
    /// The settings in the user's terms, for the result to say how it was made.
    pub text: String,
}

impl Request {
    pub fn search(self, is_compared: bool) -> Result<Search, Invalid> {
        let Self { controls, iterations, tolerance, is_gauss_newton, .. } = self;
        let controls = Controls::of::<Invalid>(controls, &mut || Ok(()))?;
        let limits = Limits { iterations, tolerance, is_compared };
        let search = Search::new(controls.into(), limits);
        Ok(if is_gauss_newton { search.by_gauss_newton() } else { search })
    }
}
