//! Settles which adjoint a random program gets, and holds the plain one against the careful one.

use crate::check::{Checked, calm, ensure, plain_options, plan, run};
use crate::{Case, Trap, generate};
use ebbtide_compiler::{Care, insist_on, needs_care};

#[derive(Clone, Copy, PartialEq)]
pub enum Course {
    Careful,
    Plain,
    /// The plain adjoint gave up.
    Restarted,
}

/// The seed's program, with the adjoint that a job would end with. Two in three try the plain one,
/// however little it saves. Unless that gives up, it must fail and count kinks as the careful one does.
pub fn settled(seed: u64, trap: Option<Trap>) -> Checked<(Case, Course)> {
    let with = |care| {
        let mut case = generate(seed, trap);
        insist_on(care, &mut case.program.notes);
        case
    };
    let careful = with(Care::Full);
    let mut rng = fastrand::Rng::with_seed(seed.rotate_left(32));
    if rng.bool() && rng.u8(..3) > 0 || trap == Some(Trap::Closure) {
        return Ok((careful, Course::Careful));
    }
    let kinks = |case: &Case| {
        Checked::Ok(run("a trial", case, &plan(case, &plain_options())?, &calm())?.kinks)
    };
    let plain = with(Care::Alarms);
    let found = kinks(&plain);
    if found.as_ref().is_err_and(|why| needs_care(why)) {
        return Ok((careful, Course::Restarted));
    }
    let wanted = kinks(&careful);
    ensure(found.as_ref().ok() == wanted.as_ref().ok(), || {
        format!("the plain adjoint's kinks are {found:?}, and the careful one's {wanted:?}")
    })?;
    Ok((plain, Course::Plain))
}
