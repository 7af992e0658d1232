//! The compiler's passes, in order, from a traced program to the [`Sweeps`] of each class of ranks.
//!
//! [`differentiated`] and [`run`] are the list. The work of most passes is in `adjoint` and `kernels`.

mod arrange;
mod axes;
mod branches;
mod bundle;
mod care;
mod contract;
mod flips;
mod fusion;
mod known;
mod literals;
mod overlap;
mod reads;
mod regroup;
mod rotate;
mod simplify;
mod totals;
mod unroll;
mod watch;
mod windows;
mod writer;

pub use adjoint::Care;
pub use care::{insist_on, needs_care};
pub use fusion::{Call, Fusion, Unfused};

use ebbtide_adjoint as adjoint;
use ebbtide_ir::{AsClasses, Blocks, ClassedProgram, Member, Program, Rank, Sweeps, VerifyError};
use ebbtide_kernels::Source;
use rayon::prelude::*;
use std::borrow::Cow;
use watch::Watch;
pub use watch::verify_every_pass;

/// The passes' names, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum Pass {
    /// Writes out the turns of short loops over layers.
    Unroll,
    /// Makes constants of time indices that go round.
    Rotate,
    /// Puts axes in the order `[layer, y, x]`, splits small extra ones apart, and cancels reversals.
    Arrange,
    /// Makes windows of slices, and selects of updates.
    Windows,
    /// Computes equal expressions once, and outside the loops in which they do not change.
    Hoist,
    /// Removes dead code.
    Prune,
    /// Puts off the wait for a sum until the messages that do not need it are under way.
    Overlap,
    /// Cuts the program into phases, and gives a reverse to those that derivatives flow through.
    Differentiate,
    /// Makes the adjoint's sums over a block's fields exact, and keeps its margin from counting kinks.
    Totals,
    /// Takes checks, records and misfits out of repeated steps.
    PruneRepeats,
    /// Lets a step go on without the sums that its next state does not need.
    Lag,
    /// Removes operations that change no bit.
    Simplify,
    /// Factors the sums of a block's reverse step, and orders them as a walk down the rows meets their terms.
    Regroup,
    /// Makes multiply-adds of the products that a block's reverse step adds to its cotangents.
    Contract,
    /// Gives each definition a name of its own.
    Renumber,
    /// Turns pure stretches into kernels.
    Fuse,
    /// Joins the messages that two ranks trade at the same point of a step.
    Bundle,
}

impl Pass {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Differentiation(#[from] adjoint::Error),
    #[error("Ebbtide made a faulty program of this model, as found after `{pass}`: {fault}")]
    Faulty { pass: Pass, fault: VerifyError },
}

/// How far [`Pass::Fuse`] goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kernels {
    None,
    /// As far as a plan needs. That is all the way on blocks, whose halos depend on the code.
    Outlined,
    Written,
}

#[derive(Debug)]
pub struct Compiled {
    pub ranks: Vec<Sweeps>,
    /// The kernels. Empty if [`Pass::Fuse`] was left out.
    pub source: Source,
}

/// The same, with ranks that are alike sharing their sweeps.
#[derive(Debug)]
pub struct CompiledClasses {
    /// Those of the program, and then the variants of them that their ranks' neighbours call for.
    pub classes: Vec<Sweeps>,
    pub ranks: Vec<Member>,
    pub source: Source,
    pub care: Care,
}

impl CompiledClasses {
    pub fn rank(&self, rank: usize) -> Sweeps {
        self.ranks[rank].sweeps(&self.classes[self.ranks[rank].class as usize])
    }
}

/// Passes take each class for a rank. Those that need only one follow each other on it, while it is
/// in the cache.
fn differentiated(
    wrt: &[&str],
    plain_phases: usize,
    watch: &Watch,
) -> Result<(Vec<Sweeps>, adjoint::Sums), Error> {
    let program = watch.program;
    let hoisted = program.classes.par_iter().enumerate().map(|(rank, traced)| {
        let mut code = traced.clone();
        unroll::unroll(&mut code);
        watch.traced(Pass::Unroll, rank, &code)?;

        rotate::rotate(&mut code);
        watch.traced(Pass::Rotate, rank, &code)?;

        arrange::arrange(&mut code);
        flips::cancel_flips(&mut code);
        if frame_of(program).is_some() {
            reads::narrow_reads(&mut code.main);
        }
        watch.traced(Pass::Arrange, rank, &code)?;

        windows::windows(&mut code);
        watch.traced(Pass::Windows, rank, &code)?;

        let mut hoisted = adjoint::hoist(&code, wrt);
        if let Blocks::Whole(whole) = &program.blocks {
            hoisted.whole = Some(whole.clone());
        }
        watch.hoisted(Pass::Hoist, rank, &hoisted)?;

        adjoint::prune(&mut hoisted.main);
        watch.hoisted(Pass::Prune, rank, &hoisted)?;
        Ok(hoisted)
    });
    let mut hoisted = hoisted.collect::<Result<Vec<_>, Error>>()?;

    let has_choices = hoisted.par_iter().any(adjoint::makes_choices);
    hoisted.par_iter_mut().enumerate().try_for_each(|(rank, hoisted)| {
        if !has_choices {
            let (main, tables) = hoisted.parts_mut();
            overlap::overlap(main, tables);
        }
        watch.hoisted(Pass::Overlap, rank, hoisted)
    })?;

    let sums = adjoint::Sums::of(&hoisted);
    hoisted.iter_mut().for_each(|hoisted| hoisted.plain_phases = plain_phases);
    let ranks = adjoint::differentiate(hoisted, &program.counts(), &program.inputs, wrt, &sums)?;
    watch.all(Pass::Differentiate, &ranks)?;
    Ok((ranks, sums))
}

fn run(
    wrt: &[&str],
    kernels: Kernels,
    own_phases: usize,
    watch: &Watch,
) -> Result<CompiledClasses, Error> {
    let (program, frame) = (watch.program, frame_of(watch.program));
    adjoint::check_slopes(program, wrt)?;
    let ((mut ranks, sums), care) = care::lighter(&program.notes, own_phases, |care| {
        watch.start_again();
        // A run that the job is compared with is always careful, so that it changes no bit of the job's.
        differentiated(wrt, if care == Care::Alarms { own_phases } else { 0 }, watch)
    })?;

    if let Blocks::Whole(whole) = &program.blocks {
        ranks.iter_mut().for_each(|sweeps| totals::totals(sweeps, whole));
    }
    watch.all(Pass::Totals, &ranks)?;

    adjoint::prune_repeats(&mut ranks);
    watch.all(Pass::PruneRepeats, &ranks)?;

    ranks.par_iter_mut().enumerate().try_for_each(|(rank, sweeps)| {
        if frame.is_some() {
            branches::part_branches(sweeps);
        }
        adjoint::lag(sweeps, &sums, frame);
        watch.sweeps(Pass::Lag, rank, sweeps)?;

        simplify::simplify(sweeps);
        watch.sweeps(Pass::Simplify, rank, sweeps)?;

        if frame.is_some() {
            regroup::regroup(sweeps);
        }
        watch.sweeps(Pass::Regroup, rank, sweeps)?;

        if frame.is_some() {
            contract::contract(sweeps);
        }
        watch.sweeps(Pass::Contract, rank, sweeps)?;

        *sweeps = adjoint::renumber(std::mem::take(sweeps));
        watch.sweeps(Pass::Renumber, rank, sweeps)
    })?;

    let mut source = Source::default();
    if kernels == Kernels::Outlined && frame.is_none() {
        ebbtide_kernels::outline(&mut ranks);
    } else if kernels != Kernels::None {
        source = ebbtide_kernels::fuse(&mut ranks);
        watch.all(Pass::Fuse, &ranks)?;
    }

    let mut members = program.ranks.clone();
    bundle::bundle(&mut ranks, &mut members);
    watch.regrouped(Pass::Bundle, &ranks, &members)?;
    Ok(CompiledClasses { classes: ranks, ranks: members, source, care })
}

/// The frame of a program that runs as a block.
pub fn frame_of(program: &ClassedProgram) -> Option<&ebbtide_ir::Frame> {
    match &program.blocks {
        Blocks::Whole(whole) => Some(&whole.frame),
        Blocks::NotAsked | Blocks::Obstacle(_) => None,
    }
}

/// What is compiled of a program. If it has a whole-grid form, that is its only rank.
pub fn as_compiled(program: &ClassedProgram) -> Cow<'_, ClassedProgram> {
    let Blocks::Whole(whole) = &program.blocks else { return Cow::Borrowed(program) };
    Cow::Owned(ClassedProgram::apart(Program {
        inputs: program.inputs.clone(),
        default_wrt: program.default_wrt.clone(),
        ranks: vec![whole.program.clone()],
        blocks: program.blocks.clone(),
        notes: program.notes.clone(),
        ..Program::default()
    }))
}

/// Compiles a verified program for the gradient of its misfit with respect to the inputs named in
/// `wrt`. With none, it makes a plain forward run.
///
/// The result is always verified, and after [`verify_every_pass`] so is that of every pass.
pub fn compile_classes(
    program: &ClassedProgram,
    wrt: &[impl AsRef<str>],
    fuses: bool,
) -> Result<CompiledClasses, Error> {
    compile_joined(program, usize::MAX, wrt, if fuses { Kernels::Written } else { Kernels::None })
}

/// The same for a program in which runs to compare with follow the job's `own_phases`.
pub fn compile_joined(
    program: &ClassedProgram,
    own_phases: usize,
    wrt: &[impl AsRef<str>],
    kernels: Kernels,
) -> Result<CompiledClasses, Error> {
    let only = (!watch::verifies_every_pass()).then_some(Pass::Bundle);
    run(&names(wrt), kernels, own_phases, &Watch::new(&as_compiled(program), only, None))
}

/// The same for every rank by itself, which is what sharing is held against.
pub fn compile(program: &Program, wrt: &[impl AsRef<str>], fuses: bool) -> Result<Compiled, Error> {
    let CompiledClasses { classes, source, .. } =
        compile_classes(&ClassedProgram::apart(program.clone()), wrt, fuses)?;
    Ok(Compiled { ranks: classes, source })
}

/// The text of one rank after each pass. Every pass's result is verified, on all classes.
pub fn listings(
    program: &impl AsClasses,
    wrt: &[impl AsRef<str>],
    rank: Rank,
) -> Result<Vec<(Pass, String)>, Error> {
    let program = program.as_classes();
    let program = as_compiled(&program);
    let watch = Watch::new(&program, None, Some(rank));
    run(&names(wrt), Kernels::Written, usize::MAX, &watch)?;
    Ok(watch.into_listings())
}

fn names(wrt: &[impl AsRef<str>]) -> Vec<&str> {
    wrt.iter().map(AsRef::as_ref).collect()
}
