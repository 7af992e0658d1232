//! Verifies and prints what each pass has made.

use crate::{Error, Pass};
use ebbtide_adjoint::Hoisted;
use ebbtide_ir::{Program, Rank, RankProgram, Sweeps, VerifyError};
use rayon::prelude::*;
use std::fmt::Display;
use std::sync::Mutex;

pub struct Watch {
    /// The one pass to look at, or `None` for all.
    only: Option<Pass>,
    printed: Option<Rank>,
    listings: Mutex<Vec<(Pass, String)>>,
}

impl Watch {
    pub fn new(only: Option<Pass>, printed: Option<Rank>) -> Self {
        Self { only, printed, listings: Mutex::default() }
    }

    /// Until it is differentiated, a rank must keep to the rules of a traced program.
    pub fn traced(
        &self,
        pass: Pass,
        rank: usize,
        code: &RankProgram,
        traced: &Program,
    ) -> Result<(), Error> {
        if self.skips(pass) {
            return Ok(());
        }
        let rank = Rank(rank as u32);
        self.note(pass, rank, traced.verify_rewritten(rank, code), code)
    }

    pub fn hoisted(
        &self,
        pass: Pass,
        rank: usize,
        code: &Hoisted,
        traced: &Program,
    ) -> Result<(), Error> {
        if self.skips(pass) {
            return Ok(());
        }
        self.traced(pass, rank, &code.to_program(), traced)
    }

    pub fn sweeps(&self, pass: Pass, rank: usize, code: &Sweeps) -> Result<(), Error> {
        if self.skips(pass) {
            return Ok(());
        }
        self.note(pass, Rank(rank as u32), code.verify(), code)
    }

    pub fn all(&self, pass: Pass, ranks: &[Sweeps]) -> Result<(), Error> {
        ranks.par_iter().enumerate().try_for_each(|(rank, code)| self.sweeps(pass, rank, code))
    }

    pub fn into_listings(self) -> Vec<(Pass, String)> {
        self.listings.into_inner().expect("no pass panicked")
    }

    fn skips(&self, pass: Pass) -> bool {
        self.only.is_some_and(|only| only != pass)
    }

    fn note(
        &self,
        pass: Pass,
        rank: Rank,
        verdict: Result<(), VerifyError>,
        code: &impl Display,
    ) -> Result<(), Error> {
        verdict.map_err(|fault| Error::Faulty {
            pass,
            fault: VerifyError { rank: Some(rank), ..fault },
        })?;
        if self.printed == Some(rank) {
            self.listings.lock().expect("no pass panicked").push((pass, format!("{code:#}")));
        }
        Ok(())
    }
}
