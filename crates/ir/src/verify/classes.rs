//! Verifies a class once, and then only what its other ranks change in it.

use super::VerifyError;
use super::traced::Job;
use crate::classes::keeps_peers_apart;
use crate::problem::require;
use crate::typing::{check_access, check_selection};
use crate::*;
use rayon::prelude::*;

impl ClassedProgram {
    /// Gives the verdict of [`Program::verify`] on the ranks' own programs.
    pub fn verify(&self) -> Result<(), VerifyError> {
        let placed: Vec<_> = self.classes.par_iter().map(placed).collect();
        let fits = |rank: usize| {
            placed[self.ranks[rank].class as usize].iter().all(|inst| self.fits(inst, rank))
        };
        let mut some = self.firsts();
        some.extend((0..self.ranks.len()).into_par_iter().find_first(|&rank| !fits(rank)));
        some.sort_unstable();
        let programs: Vec<_> = some.par_iter().map(|&rank| self.rank(rank)).collect();
        self.job().verify(&Vec::from_iter(some.into_iter().zip(&programs)))?;

        let apart: Vec<_> = self.classes.par_iter().map(|c| keeps_peers_apart(&c.main)).collect();
        let is_sound = |rank: &Member| !rank.has_peers() || apart[rank.class as usize];
        require!(self.ranks.iter().all(is_sound), Malformed, "a class computes with its peers");
        self.job().verify_blocks(&self.blocks)?;
        self.job().verify_reference(self.reference.as_ref())
    }

    /// Checks what a pass made of one of this program's ranks, by the rules for a rank alone.
    pub fn verify_rewritten(&self, rank: Rank, code: &RankProgram) -> Result<(), VerifyError> {
        self.job().verify_alone(rank.0 as usize, code)
    }

    fn job(&self) -> Job<'_> {
        Job { inputs: &self.inputs, ranks: self.ranks.len() }
    }

    fn fits(&self, inst: &Inst, rank: usize) -> bool {
        let member = &self.ranks[rank];
        match &inst.op {
            Op::Read { input, selection } => self.inputs.get(input).is_some_and(|ty| {
                let selection = member.read(input, selection);
                check_access(input, ty, &selection, !inst.args.is_empty()).is_ok()
            }),
            Op::Record { output, shape, selection } => {
                check_selection(&member.recorded(output, selection), shape).is_ok()
            }
            Op::StartSum { group: Group::Only(members), .. } => {
                members.contains(&Rank(rank as u32))
            }
            _ => true,
        }
    }
}

/// The instructions that may be valid on one of a class's ranks and not on another.
fn placed(class: &RankProgram) -> Vec<&Inst> {
    let mut found = Vec::new();
    class.main.visit(&mut |inst| {
        let is_placed =
            matches!(inst.op, Op::Read { .. } | Op::Record { .. } | Op::StartSum { .. });
        found.extend(is_placed.then_some(inst));
    });
    found
}
