//! Refuses custom rules that would silently give only part of a gradient.

use super::terms::{Mark, Marks};
use crate::Error;
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::FxHashSet;

fn refusal(rank: &RankProgram, site: Site, problem: &str) -> Error {
    Error::Job(format!("{}: {problem}", rank.tables.sites[site.line as usize]))
}

/// Each function with a rule, with its two blocks. Solvers have no arguments, and are left out.
fn customs(rank: &RankProgram) -> Vec<(&Inst, &Block, &Block)> {
    let mut found = Vec::new();
    rank.main.visit(&mut |inst| match &inst.op {
        Op::Custom { forward, reverse, .. } if !inst.args.is_empty() => {
            found.push((inst, &**forward, &**reverse));
        }
        _ => {}
    });
    found
}

/// Refuses a rule that is not linear for a result that several ranks hold, since each rank has only
/// its part of the cotangent. Values with one `recipe` are equal, on whichever ranks.
pub(super) fn check_linear<'a>(
    program: &'a Program,
    marks: &[Marks],
    recipe: impl Fn(usize, Value) -> Option<u64> + Sync,
) -> Result<(), Error> {
    let results = |(number, rank): (_, &'a RankProgram)| {
        let bent = customs(rank).into_iter().filter(|(inst, _, rule)| bends(rule, inst.outs.len()));
        let outs = bent
            .flat_map(|(inst, _, rule)| inst.outs.iter().map(move |&out| (out, (inst.site, rule))));
        let outs = outs.filter(|&(out, _)| rank.tables[out].elements() > 0);
        Vec::from_iter(outs.filter_map(|(out, made)| Some((recipe(number, out)?, made))))
    };
    let found: Vec<_> = program.ranks.par_iter().enumerate().map(results).collect();
    let mut seen = FxHashSet::default();
    for ((results, rank), marks) in found.into_iter().zip(&program.ranks).zip(marks) {
        if let Some(&(_, (site, rule))) = results.iter().find(|(hash, _)| seen.contains(hash)) {
            let mut made = rule.insts.iter().flat_map(|inst| &inst.outs);
            let problem = if made.any(|x| matches!(marks.get(x), Some(Mark::ExactRule))) {
                "several ranks give conjugate gradients the same system, but its unknowns must be \
                 divided among the ranks. Give each rank only its own rows"
            } else {
                "several ranks hold this function's result alike, so each has only a part of its \
                 cotangent, and the custom rule is not linear. Apply the rule to `comm.allreduce` of \
                 the cotangent, and divide by `comm.size`"
            };
            return Err(refusal(rank, site, problem));
        }
        seen.extend(results.into_iter().map(|(hash, _)| hash));
    }
    Ok(())
}

/// Whether a rule puts its `count` cotangents through more than linear steps. What has been
/// through a message or a solver's loop is not followed.
fn bends(rule: &Block, count: usize) -> bool {
    let mut parts = FxHashSet::from_iter(&rule.params[rule.params.len() - count..]);
    rule.insts.iter().filter(|inst| !inst.op.communicates()).any(|inst| {
        let at = Vec::from_iter((0..inst.args.len()).filter(|&i| parts.contains(&inst.args[i])));
        if at.is_empty() || inst.op.blocks().next().is_some() {
            return false;
        }
        parts.extend(&inst.outs);
        match &inst.op {
            Op::Binary(Binary::Add | Binary::Sub) | Op::Update { .. } | Op::Scatter { .. } => false,
            Op::Binary(Binary::Mul) => at.len() > 1,
            Op::Binary(Binary::Div) => at != [0],
            Op::Select => at.contains(&0),
            Op::Tridiagonal { .. } => at != [3],
            Op::Unary(Unary::Neg | Unary::Cast)
            | Op::StopGradient
            | Op::Broadcast
            | Op::Reshape
            | Op::Transpose { .. }
            | Op::Window { .. }
            | Op::Slice(_)
            | Op::Gather { .. }
            | Op::Cumsum { .. }
            | Op::Reduce { kind: Reduction::Sum, .. } => false,
            _ => true,
        }
    })
}
