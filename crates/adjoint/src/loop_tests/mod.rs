//! Finds the loops whose turns may be a way to solve an equation, and not the physics.
//!
//! No program shows which is meant, and the slopes differ, so such a loop must state its
//! [`Slopes`]. See journal/slopes-of-loops.md.

mod skips;
mod sources;

use crate::Error;
use ebbtide_ir::{Block, DType, Op, Slopes, Tables, Unary, Value};
use rustc_hash::FxHashSet;
use sources::{Node, Part, Sources};
use std::cell::LazyCell;

/// Refuses a loop with unstated slopes, if a test of state that moves with the inputs decides
/// whether a number passes a turn unchanged, or is the only way in for the inputs. The loop's own test decides
/// that for all its numbers. The state is the loop's, or through a message that of any rank's inner
/// loop. It need not matter, since a residual may serve only the test.
///
/// A value `varies` if it has a derivative, and `matters` if a small change of it moves a result.
pub fn check_loops(
    ranks: &[(&Block, &Tables)],
    varies: impl Fn(usize, Value) -> bool,
    matters: impl Fn(usize, Value) -> bool,
) -> Result<(), Error> {
    let mut loops = Vec::new();
    for (rank, (main, _)) in ranks.iter().enumerate() {
        main.visit(&mut |inst| {
            if let Op::Repeat { body, slopes, .. } = &inst.op {
                loops.push((rank, inst, &**body, *slopes));
            }
        });
    }
    let of_all_ranks = LazyCell::new(|| Sources::of_ranks(ranks));
    let reaches_state = |tested: &FxHashSet<Node>| {
        let messages = Vec::from_iter(tested.iter().copied().filter(Node::is_shared));
        !messages.is_empty() && {
            let found = of_all_ranks.behind(messages);
            loops
                .iter()
                .any(|&(rank, _, body, _)| has_state(&found, rank, body, |x| varies(rank, x)))
        }
    };
    for &(rank, inst, body, _) in loops.iter().filter(|it| it.3 == Slopes::Unstated) {
        let (main, tables) = ranks[rank];
        let (varies, is_real) = (|x| varies(rank, x), |x: Value| tables[x].dtype == DType::Float);
        let state = || body.params.iter().copied().zip(body.results.iter().copied()).skip(1);
        let numbers = || state().filter(|&(old, _)| is_real(old) && matters(rank, old));
        if numbers().next().is_none() {
            continue;
        }
        let within = Sources::of_turns(rank, body);
        let behind = |values: &[Value]| {
            within.behind(values.iter().map(|&value| Node::Value(rank, value)).collect())
        };
        let values_behind = |value| {
            let own = |node| if let Node::Value(_, x) = node { Some(x) } else { None };
            Vec::from_iter(behind(&[value]).into_iter().filter_map(own))
        };
        let mut signs = FxHashSet::default();
        body.visit(&mut |inst| {
            signs.extend((inst.op == Op::Unary(Unary::Sign)).then(|| inst.outs[0]))
        });

        let stops = || {
            let tested = behind(&body.results[..1]);
            // New state that no turn changes is made before the loop, and so is its part of the test.
            let outer = body.captures();
            let mut fixed = state().filter(|(old, new)| varies(*old) && outer.contains(new));
            let is_tested = |(_, new)| {
                let all = of_all_ranks.behind(tested.iter().copied().collect());
                all.contains(&Node::Value(rank, new))
            };
            has_state(&tested, rank, body, varies) || fixed.any(is_tested) || reaches_state(&tested)
        };
        let turn = LazyCell::new(|| skips::Turn::new(body, (main, tables), &varies));
        let skips = || {
            let tests = numbers().flat_map(|(old, new)| turn.skips(old, new));
            let tested = behind(&Vec::from_iter(tests));
            // The bounds of a bisection have no derivative, and yet they move.
            let moves = |(old, _)| {
                tested.contains(&Node::Value(rank, old))
                    && is_real(old)
                    && values_behind(old).into_iter().any(varies)
            };
            state().any(moves) || reaches_state(&tested)
        };
        let is_steered = |(old, _)| {
            let sources = values_behind(old);
            let is_test = |&x: &Value| !is_real(x) || signs.contains(&x);
            let tests = Vec::from_iter(sources.iter().copied().filter(is_test));
            (!varies(old) || !numbers().any(|(_, new)| turn.is_fed(new)))
                && sources.iter().any(|&x| if varies(old) { turn.is_fed(x) } else { varies(x) })
                && behind(&tests).contains(&Node::Value(rank, old))
        };
        if numbers().any(|(old, _)| varies(old)) && stops() || skips() || numbers().any(is_steered)
        {
            let site = tables.sites[inst.site.line as usize].clone();
            return Err(Error::UnstatedSlopes { site });
        }
    }
    Ok(())
}

/// Whether a loop's test rests on a part of its state that varies, or on a payload, which may hold one.
pub fn tests_state(body: &Block, varies: impl Fn(Value) -> bool) -> bool {
    let tested = Sources::of_turns(0, body).behind(vec![Node::Value(0, body.results[0])]);
    has_state(&tested, 0, body, varies)
        || tested.iter().any(|node| matches!(node, Node::Message(Part::Payload, ..)))
}

/// A test sees the new state, which need not be made from the old.
fn has_state(
    nodes: &FxHashSet<Node>,
    rank: usize,
    body: &Block,
    varies: impl Fn(Value) -> bool,
) -> bool {
    let has = |value| nodes.contains(&Node::Value(rank, value));
    let mut state = body.params.iter().zip(&body.results).skip(1);
    state.any(|(&old, &new)| varies(old) && (has(old) || has(new)))
}
