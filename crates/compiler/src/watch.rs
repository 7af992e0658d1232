//! Verifies and prints what each pass has made.

use crate::{Error, Pass};
use ebbtide_adjoint::Hoisted;
use ebbtide_ir::{Program, Rank, Sweeps, VerifyError};
use rayon::prelude::*;
use std::fmt::Display;

pub struct Watch {
    /// The one pass to look at, or `None` for all.
    only: Option<Pass>,
    printed: Option<Rank>,
    pub listings: Vec<(Pass, String)>,
}

impl Watch {
    pub fn new(only: Option<Pass>, printed: Option<Rank>) -> Self {
        Self { only, printed, listings: Vec::new() }
    }

    /// Until it is differentiated, a program must keep to the rules of a traced one.
    pub fn hoisted(
        &mut self,
        pass: Pass,
        traced: &Program,
        ranks: &[Hoisted],
    ) -> Result<(), Error> {
        if self.skips(pass) {
            return Ok(());
        }
        let ranks = ranks.par_iter().map(Hoisted::to_program).collect();
        let program = Program { inputs: traced.inputs.clone(), ranks, ..Program::default() };
        self.note(pass, program.verify(), &program.ranks)
    }

    pub fn sweeps(&mut self, pass: Pass, ranks: &[Sweeps]) -> Result<(), Error> {
        if self.skips(pass) {
            return Ok(());
        }
        self.note(pass, ranks.par_iter().try_for_each(Sweeps::verify), ranks)
    }

    fn skips(&self, pass: Pass) -> bool {
        self.only.is_some_and(|only| only != pass)
    }

    fn note(
        &mut self,
        pass: Pass,
        verdict: Result<(), VerifyError>,
        ranks: &[impl Display],
    ) -> Result<(), Error> {
        verdict.map_err(|fault| Error::Faulty { pass, fault })?;
        let text = self.printed.map(|Rank(rank)| format!("{:#}", ranks[rank as usize]));
        self.listings.extend(text.map(|text| (pass, text)));
        Ok(())
    }
}
