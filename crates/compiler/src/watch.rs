//! Verifies and prints what each pass has made.

use crate::{Error, Pass};
use ebbtide_adjoint::Hoisted;
use ebbtide_ir::{ClassedProgram, Member, Rank, RankProgram, Sweeps, VerifyError};
use rayon::prelude::*;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// It finds a faulty pass whose fault a later one hides. It is off since it slows compiling, and is
/// for random programs. See `journal/the-gate.md`.
static EVERY_PASS: AtomicBool = AtomicBool::new(cfg!(debug_assertions));

/// For the rest of this process. `EBBTIDE_VERIFY_EVERY_PASS` does the same, in a test's nodes too.
pub fn verify_every_pass() {
    EVERY_PASS.store(true, Relaxed);
}

pub fn verifies_every_pass() -> bool {
    EVERY_PASS.load(Relaxed) || std::env::var_os("EBBTIDE_VERIFY_EVERY_PASS").is_some()
}

pub struct Watch<'a> {
    pub program: &'a ClassedProgram,
    /// The one pass to look at, or `None` for all.
    only: Option<Pass>,
    printed: Option<Rank>,
    listings: Mutex<Vec<(Pass, String)>>,
}

impl<'a> Watch<'a> {
    pub fn new(program: &'a ClassedProgram, only: Option<Pass>, printed: Option<Rank>) -> Self {
        Self { program, only, printed, listings: Mutex::default() }
    }

    /// Until it is differentiated, a class must keep to the rules of a traced program.
    pub fn traced(&self, pass: Pass, class: usize, code: &RankProgram) -> Result<(), Error> {
        if self.skips(pass) {
            return Ok(());
        }
        let bound = |member: &Member| {
            let mut code = code.clone();
            member.bind(&mut code.main);
            code
        };
        let ranks = &self.program.ranks;
        let rank = lowest(ranks, class);
        let verdict = self.program.verify_rewritten(rank, &bound(&ranks[rank.0 as usize]));
        self.note(pass, class, ranks, verdict, |member| format!("{:#}", bound(member)))
    }

    pub fn hoisted(&self, pass: Pass, class: usize, code: &Hoisted) -> Result<(), Error> {
        if self.skips(pass) {
            return Ok(());
        }
        self.traced(pass, class, &code.to_program())
    }

    pub fn sweeps(&self, pass: Pass, class: usize, code: &Sweeps) -> Result<(), Error> {
        self.sweeps_of(pass, class, code, &self.program.ranks)
    }

    pub fn all(&self, pass: Pass, classes: &[Sweeps]) -> Result<(), Error> {
        self.regrouped(pass, classes, &self.program.ranks)
    }

    /// The same, once ranks may have changed their classes.
    pub fn regrouped(&self, pass: Pass, classes: &[Sweeps], ranks: &[Member]) -> Result<(), Error> {
        let each = classes.par_iter().enumerate();
        each.try_for_each(|(class, code)| self.sweeps_of(pass, class, code, ranks))
    }

    pub fn start_again(&self) {
        self.listings.lock().expect("no pass panicked").clear();
    }

    pub fn into_listings(self) -> Vec<(Pass, String)> {
        self.listings.into_inner().expect("no pass panicked")
    }

    fn sweeps_of(
        &self,
        pass: Pass,
        class: usize,
        code: &Sweeps,
        ranks: &[Member],
    ) -> Result<(), Error> {
        if self.skips(pass) {
            return Ok(());
        }
        self.note(pass, class, ranks, code.verify(), |member| format!("{:#}", member.sweeps(code)))
    }

    fn skips(&self, pass: Pass) -> bool {
        self.only.is_some_and(|only| only != pass)
    }

    fn note(
        &self,
        pass: Pass,
        class: usize,
        ranks: &[Member],
        verdict: Result<(), VerifyError>,
        text: impl FnOnce(&Member) -> String,
    ) -> Result<(), Error> {
        verdict.map_err(|fault| Error::Faulty {
            pass,
            fault: VerifyError { rank: Some(lowest(ranks, class)), ..fault },
        })?;
        let printed = self.printed.and_then(|Rank(rank)| ranks.get(rank as usize));
        if let Some(member) = printed.filter(|member| member.class as usize == class) {
            self.listings.lock().expect("no pass panicked").push((pass, text(member)));
        }
        Ok(())
    }
}

fn lowest(ranks: &[Member], class: usize) -> Rank {
    let found = ranks.iter().position(|member| member.class as usize == class);
    Rank(found.expect("every class has a rank") as u32)
}
