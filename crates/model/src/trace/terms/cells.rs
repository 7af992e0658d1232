//! Finds terms over cells that several ranks hold: those of a halo or of another team's grid,
//! and land that only some tilings cover.

use super::origin::{Basis, hash, moves_or_sums};
use super::sources::Source;
use super::survey::{Survey, Term};
use super::{OR_OWN, TileHint, refusal};
use crate::Error;
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeSet;

/// Refuses a term that is made cell by cell from a padded field, with no mask to choose among them.
pub(super) fn check_halos(surveys: &[Survey]) -> Result<(), Error> {
    let search = |survey: &Survey| {
        let leaves = survey.terms.iter().flat_map(|term| {
            let found = term.leaves.iter().map(|&(leaf, ..)| halo_and_mask(survey, leaf));
            found.map(|found| (survey.line(term.site).clone(), found))
        });
        Vec::from_iter(leaves.filter(|(_, (has_halo, _))| *has_halo))
    };
    let found: Vec<_> = surveys.par_iter().flat_map_iter(search).collect();
    // A rank that owns all its cells has a mask with no zeros, so one rank's speaks for the line.
    let masked = FxHashSet::from_iter(found.iter().filter(|(_, x)| x.1).map(|(line, _)| line));
    let Some((line, _)) = found.iter().find(|(line, _)| !masked.contains(line)) else {
        return Ok(());
    };
    let problem = "this term has cells that neighbouring ranks hold too, in a halo or as ghosts or \
                   elements of a mesh, so they would count more than once. Take `interior` of it, \
                   or mask it with `owns_element`";
    Err(refusal(line, format!("{problem}. {OR_OWN}")))
}

fn halo_and_mask(survey: &Survey, term: Value) -> (bool, bool) {
    let (mut has_halo, mut has_mask) = (false, false);
    survey.sources.walk([term], |value, source| {
        let is_plain = survey.origin(value).is_some_and(|o| o.basis == Basis::Constants);
        if survey.hints.overlapping.contains(&value) {
            has_halo = true;
        } else if is_plain {
            has_mask |= may_mask(survey, value);
        } else {
            return same_cells(survey, source);
        }
        Vec::new()
    });
    (has_halo, has_mask)
}

/// Whether a plain array may have zeros.
fn may_mask(survey: &Survey, plain: Value) -> bool {
    let has_zeros = match survey.inst(plain) {
        Some(Inst { op: Op::Const(numbers), .. }) => numbers.contains(&0.0),
        _ => true,
    };
    has_zeros && !survey.shape(plain).is_empty()
}

/// The values whose cells all go into this one, or at least more of them than a tile has.
fn same_cells(survey: &Survey, source: &Source) -> Vec<Value> {
    let Source::Inst(inst) = source else { return source.inputs().to_vec() };
    let cells = |value: Value| survey.shape(value).iter().rev().take(2);
    let keeps_cells = match inst.op {
        Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Reshape | Op::Transpose { .. } => true,
        Op::Reduce { kind: Reduction::Sum, .. } | Op::StopGradient => true,
        Op::Window { .. } | Op::Slice(_) => {
            let (tiles, out) = (&survey.hints.tiles, inst.outs[0]);
            let fits =
                |tile: &TileHint| cells(out).zip(tile.shape.iter().rev()).all(|(a, b)| a <= b);
            cells(inst.args[0]).eq(cells(out)) || !(tiles.is_empty() || tiles.iter().any(fits))
        }
        _ => false,
    };
    if keeps_cells { inst.args.clone() } else { Vec::new() }
}

/// Refuses a term that takes in a tile's land, where other rank counts leave out other land.
pub(super) fn check_land(surveys: &[Survey]) -> Result<(), Error> {
    let search = |survey: &Survey| {
        let mut tiles = survey.hints.tiles.iter().filter(|tile| tile.lacks_land);
        let term =
            tiles.find_map(|tile| survey.terms.iter().find(|x| has_land(survey, tile, x)))?;
        let problem = "this term may not be zero on land, and how much land the ranks hold depends \
                       on their number. Add `grid.sum` of it, or mask it with `where`";
        Some(refusal(survey.line(term.site), format!("{problem}. {OR_OWN}")))
    };
    surveys.par_iter().find_map_first(search).map_or(Ok(()), Err)
}

fn has_land(survey: &Survey, tile: &TileHint, term: &Term) -> bool {
    let is_field = |value: Value| survey.shape(value).ends_with(&tile.shape);
    let mut has_land = false;
    survey.sources.walk(term.leaves.iter().map(|&(leaf, ..)| leaf), |value, source| {
        if let Source::Inst(Inst { op, args, .. }) = source
            && is_field(value)
        {
            match op {
                Op::Select => return Vec::new(),
                Op::Binary(Binary::Mul) if args.iter().any(|&x| is_mask(survey, tile, x)) => {
                    return Vec::new();
                }
                Op::Read { input, .. } => has_land |= tile.mask.as_ref() != Some(input),
                Op::Binary(Binary::Add | Binary::Sub) => {
                    let is_level = |&x: &Value| !survey.origin(x).is_some_and(|o| o.is_zero);
                    has_land |= args.iter().filter(|&&x| survey.shape(x).is_empty()).any(is_level);
                }
                _ => {}
            }
        }
        same_cells(survey, source)
    });
    has_land
}

/// Whether a factor is a test, the grid's mask, a plain array or a multiple of one of those.
fn is_mask(survey: &Survey, tile: &TileHint, factor: Value) -> bool {
    let mut is_mask = false;
    survey.sources.walk([factor], |value, source| {
        let Source::Inst(Inst { op, args, .. }) = source else { return Vec::new() };
        is_mask |= survey.shape(value).len() >= 2
            && match op {
                Op::Read { input, .. } => tile.mask.as_ref().is_none_or(|mask| mask == input),
                // On a tile with no land, a plain mask is all ones.
                op => survey.is_whole(value) || matches!(op, Op::Const(_) | Op::Select),
            };
        match op {
            Op::Binary(Binary::Mul) => args.clone(),
            op if moves_or_sums(op) || *op == Op::Binary(Binary::Div) => vec![args[0]],
            _ => Vec::new(),
        }
    });
    is_mask
}

/// Refuses a term over a grid that two teams add alike, however each has divided the grid.
pub(super) fn check_teams(surveys: &[Survey]) -> Result<(), Error> {
    let recipes = |survey: &Survey| {
        let terms = survey.terms.iter();
        let leaves = terms.flat_map(|term| term.leaves.iter().map(move |leaf| (term, leaf.0)));
        Vec::from_iter(leaves.filter_map(|(term, leaf)| {
            let (recipe, team) = recipe(survey, leaf)?;
            Some(((hash((survey.line(term.site), term.occasion?.form, recipe)), team), term.site))
        }))
    };
    let found: Vec<_> = surveys.par_iter().map(recipes).collect();
    let mut firsts = FxHashMap::default();
    for (rank, found) in found.into_iter().enumerate() {
        for ((recipe, team), site) in found {
            let &mut (other, others_team) = firsts.entry(recipe).or_insert((rank, team));
            if others_team != team {
                let problem = format!(
                    "the teams of ranks {other} and {rank} add the same term to the misfit. If it \
                     should count once, add it in one team only. {OR_OWN}"
                );
                return Err(refusal(surveys[rank].line(site), problem));
            }
        }
    }
    Ok(())
}

/// A hash of all that goes into a value, apart from which tile it is for, and the team whose tiles
/// those are. There is none if a message of the model's own goes into it.
pub(super) fn recipe(survey: &Survey, value: Value) -> Option<(u64, Context)> {
    if survey.hints.team_reads.is_empty() {
        return None;
    }
    let (mut steps, mut teams, mut is_known) = (BTreeSet::new(), FxHashSet::default(), true);
    survey.sources.walk([value], |value, source| {
        let hints = survey.hints;
        if let Some(&given) = hints
            .exchanged
            .get(&value)
            .or(hints.pooled.get(&value).map(|&place| &hints.given[place].1))
        {
            return vec![given];
        }
        if let Some((team, input, record)) = hints.team_reads.get(&value) {
            teams.insert(*team);
            steps.insert(hash(input));
            return Vec::from_iter(*record);
        }
        match source {
            Source::Inst(inst) => _ = steps.insert(step(survey, inst)),
            Source::OneOf(inst, values) => {
                let condition = matches!(inst.op, Op::When { .. }).then(|| inst.args[0]);
                return values.iter().copied().chain(condition).collect();
            }
            Source::Opaque => is_known = false,
        }
        source.inputs().to_vec()
    });
    Some((hash(steps), *teams.iter().min().filter(|_| is_known)?))
}

fn step(survey: &Survey, inst: &Inst) -> u64 {
    let line = survey.line(inst.site);
    match &inst.op {
        Op::Slice(region) => hash((line, Vec::from_iter(region.iter().map(|span| span.start)))),
        op => hash((line, format!("{op:?}"))),
    }
}
