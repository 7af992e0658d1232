//! Whole-grid programs, interpreted as one plain rank, against the ranks that they were lifted from.

mod at_random;
mod edges;
mod lifted;
mod mixed;
mod obstacles;
mod operations;
mod seams;
mod singular;
mod verifier;

use crate::harness::*;
use ebbtide_ir::{Block, Blocks, Frame, Inst, Op, Program, RankProgram, Tables, WholeGrid};
use ebbtide_runtime::{Goal, Options, Outcome};
use std::sync::Arc;

const SHAPE: [usize; 2] = [13, 17];
const WRT: [&str; 7] = ["x", "k", "rate", "forcing", "west", "south", "faces"];
type Model<'a> = &'a (dyn Fn(&Comm) + Sync);

fn data() -> Arrays {
    let ([ny, nx], cells) = (SHAPE, SHAPE[0] * SHAPE[1]);
    // A bay with an island, which touches two edges and leaves much land far from water.
    let is_wet = |[y, x]: [usize; 2]| x + y < 15 && x < 11 && y < 9 && [y, x] != [4, 4];
    let mask = Vec::from_iter((0..cells).map(|i| f64::from(is_wet([i / nx, i % nx]))));
    let shore = Vec::from_iter((0..cells).map(|i| f64::from(i % nx > 0)));
    x(&[2, ny, nx], &numbers(2 * cells))
        .with("k", &SHAPE, &numbers(3 * cells)[2 * cells..])
        .with("forcing", &[4, ny, nx], &numbers(5 * cells)[cells..])
        .with("west", &[4, 2, ny], &numbers(9 * ny)[ny..])
        .with("south", &[4, 2, nx], &numbers(10 * nx)[2 * nx..])
        .with("faces", &[ny, nx - 1], &numbers(cells)[ny..])
        .with("rate", &[], [0.11])
        .with("bay", &SHAPE, mask)
        .with("shore", &SHAPE, shore)
}

fn grid(comm: &Comm, halo: usize, mask: Option<&str>) -> Grid {
    let mask = mask.map(input);
    Grid::new(
        comm,
        SHAPE,
        GridOptions { halo, wet: mask.as_ref().map(Mask::Input), ..Default::default() },
    )
}

fn traced(ranks: usize, model: Model) -> Program {
    let program = trace_for_blocks(ranks, Arc::new(data()), model).unwrap();
    program.verify().unwrap();
    if let Blocks::Obstacle(why) = &program.blocks {
        assert!(!why.contains("blocks would get"), "the lift has made a mistake: {why}");
    }
    program
}

fn seeds(usual: u64) -> u64 {
    std::env::var("EBBTIDE_SEEDS").map_or(usual, |count| count.parse().unwrap())
}

/// Says which seed has failed.
fn naming<T>(seed: u64, test: impl FnOnce() -> T) -> T {
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(test));
    outcome.unwrap_or_else(|_| panic!("with seed {seed}"))
}

/// On plain ranks.
fn outcome(program: Program) -> Result<Outcome, String> {
    on_a_block(&Program { blocks: Blocks::NotAsked, ..program })
}

fn on_a_block(program: &Program) -> Result<Outcome, String> {
    let wrt = WRT.into_iter().filter(|&name| program.inputs.contains_key(name));
    let options =
        Options { goal: Goal::Gradient { wrt: wrt.map(Arc::from).collect() }, ..interpreted() };
    run(Ok(program.clone()), &data(), options, local())
}

#[track_caller]
fn whole_grid(program: &Program) -> &WholeGrid {
    match &program.blocks {
        Blocks::Whole(whole) => whole,
        other => panic!("on {} ranks: {other:?}", program.ranks.len()),
    }
}

fn alone(program: &Program, mut rank: RankProgram) -> Result<Outcome, String> {
    rank.tables.types.iter_mut().for_each(|ty| ty.is_field = false);
    outcome(Program { ranks: vec![rank], ..program.clone() })
}

fn bits(numbers: &[f64]) -> Vec<Option<u64>> {
    numbers.iter().map(|x| (!x.is_nan()).then(|| x.to_bits())).collect()
}

#[track_caller]
fn assert_alike(found: &Outcome, expected: &Outcome, tolerance: f64) {
    assert_close(&[found.misfit], &[expected.misfit], tolerance);
    assert!(found.outputs.keys().eq(expected.outputs.keys()));
    for (name, output) in &expected.outputs {
        assert_eq!(found.outputs[name].shape, output.shape);
        assert_eq!(bits(&found.outputs[name].elements), bits(&output.elements), "{name}");
    }
    for (name, gradient) in &expected.gradients {
        assert_close(&found.gradients[name].elements, &gradient.elements, tolerance);
    }
}

#[track_caller]
fn assert_lifts(model: Model) {
    let program = traced(1, model);
    let whole = whole_grid(&program);
    let lifted = alone(&program, whole.program.clone()).unwrap();
    assert!(lifted.gradients["x"].elements.iter().any(|&x| x != 0.0));
    assert_alike(&alone(&program, with_garbage(whole)).unwrap(), &lifted, 1e-14);
    for ranks in [1, 3, 7] {
        let program = traced(ranks, model);
        assert_eq!(format!("{:?}", whole_grid(&program)), format!("{whole:?}"));
        assert_alike(&lifted, &outcome(program).unwrap(), 1e-12);
    }
}

/// The program as a block may run it: each field holds garbage beyond the exact cells, and what
/// leaves the fields takes those for zeros.
fn with_garbage(WholeGrid { frame, program, .. }: &WholeGrid) -> RankProgram {
    let (RankProgram { mut tables, mut main }, columns) = (program.clone(), frame.shape[1]);
    let (mut exact, reach) = (vec![0.0; frame.cells()], Frame::EXACT_HALOS * frame.halo);
    for cell in frame.near_runs().flatten() {
        for row in 0..=2 * reach {
            exact[cell + row * columns - reach * (columns + 1)..][..=2 * reach].fill(1.0);
        }
    }
    let mask = tables.new_value(Type::new(DType::Bool, &frame.shape));
    spoil(&mut main, &mut tables, mask);
    let (op, site) = (Op::Const(exact.into()), Default::default());
    main.insts.insert(0, Inst { op, args: Vec::new(), outs: vec![mask], site });
    RankProgram { tables, main }
}

fn spoil(block: &mut Block, tables: &mut Tables, exact: ebbtide_ir::Value) {
    for mut inst in std::mem::take(&mut block.insts) {
        inst.op.blocks_mut().for_each(|nested| spoil(nested, tables, exact));
        let is_field = |x: &ebbtide_ir::Value| tables[*x].is_field;
        let [takes, gives] = [&inst.args, &inst.outs].map(|values| values.iter().any(is_field));
        let (site, has_blocks) = (inst.site, inst.op.blocks().count() > 0);
        let fill = |tables: &mut Tables, from, to, number: f64| {
            let outs = vec![tables.new_value(Type::scalar(tables[from].dtype))];
            let select =
                Inst { op: Op::Select, args: vec![exact, from, outs[0]], outs: vec![to], site };
            [Inst { op: Op::Const([number].into()), args: Vec::new(), outs, site }, select]
        };
        let mut after = Vec::new();
        if gives && !has_blocks {
            let (out, ty) = (inst.outs[0], tables[inst.outs[0]].clone());
            let garbage = if ty.dtype == DType::Float { f64::NAN } else { 1.0 };
            inst.outs[0] = tables.new_value(ty);
            after.extend(fill(tables, inst.outs[0], out, garbage));
        } else if takes && !has_blocks {
            let nothing = match inst.op {
                Op::Reduce { kind: Reduction::Max, .. } => f64::NEG_INFINITY,
                Op::Reduce { kind: Reduction::Min, .. } => f64::INFINITY,
                Op::Total | Op::Sample { .. } | Op::Window { .. } => 0.0,
                ref op => panic!("{op:?} takes a field"),
            };
            let seen = tables.new_value(tables[inst.args[0]].clone());
            block.insts.extend(fill(
                tables,
                std::mem::replace(&mut inst.args[0], seen),
                seen,
                nothing,
            ));
        }
        block.insts.push(inst);
        block.insts.extend(after);
    }
}

/// A step of a tile, which reaches as far as the halo.
fn diffuse(grid: &Grid, u: Traced, k: Traced) -> Traced {
    let (padded, far) = (grid.exchange(&[u])[0], grid.halo() as isize);
    let at = |y, x| grid.at(padded, y, x);
    (u + 0.1 * k * (at(0, far) + 0.5 * at(-far, 1) + at(1, -1) - 3.0 * u)).tanh()
}
