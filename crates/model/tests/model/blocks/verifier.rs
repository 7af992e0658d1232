//! Mistakes that are planted in whole-grid programs must be found, unless they do no harm.

use super::*;
use ebbtide_ir::{Binary, Role};
use rayon::prelude::*;

/// No flux through the walls, and shifts that bring the corners of the laps into the grid.
fn channel(comm: &Comm) {
    let grid =
        Grid::new(comm, SHAPE, GridOptions { periodic: [false, true], ..Default::default() });
    let u = time_loop(3, grid.read(&input("x")), |u, _| {
        let padded = grid.exchange(&[u])[0];
        let padded = padded.set(index![.., 0], padded.get(index![.., 1]));
        let u = u + 0.2 * (grid.at(padded, -1, 0) - u);
        (0..2).fold(u, |u, _| u + 0.4 * (grid.at(grid.exchange(&[u])[0], 0, -1) - u))
    });
    add_misfit(u * u);
}

/// The program with a change to the `nth` of the instructions that `plant` can change.
fn planted(
    whole: &WholeGrid,
    nth: usize,
    plant: impl Fn(&Inst, &Tables) -> Option<Inst>,
) -> Option<WholeGrid> {
    fn change(block: &mut Block, each: &mut dyn FnMut(&mut Inst)) {
        for inst in &mut block.insts {
            each(inst);
            inst.op.blocks_mut().for_each(|nested| change(nested, each));
        }
    }
    let (mut faulty, mut count) = (whole.clone(), 0);
    change(&mut faulty.program.main, &mut |inst| {
        let Some(other) = plant(inst, &whole.program.tables) else { return };
        if count == nth {
            *inst = other;
        }
        count += 1;
    });
    (count > nth).then_some(faulty)
}

fn makers(whole: &WholeGrid, is_such: impl Fn(&Op) -> bool) -> Vec<ebbtide_ir::Value> {
    let mut found = Vec::new();
    whole
        .program
        .main
        .visit(&mut |inst| found.extend(inst.outs.iter().filter(|_| is_such(&inst.op))));
    found
}

/// It passes on one of its arguments.
fn skipped(inst: &Inst, at: usize, tables: &Tables) -> Option<Inst> {
    let copy = Inst { op: Op::Broadcast, args: vec![inst.args[at]], ..inst.clone() };
    (tables[inst.args[at]] == tables[inst.outs[0]]).then_some(copy)
}

#[test]
fn the_walls_of_a_periodic_channel_go_on_in_the_laps() {
    let program = traced(1, &channel);
    let (whole, expected) = (whole_grid(&program), outcome(program.clone()).unwrap());
    assert_alike(&on_a_block(&program).unwrap(), &expected, 1e-12);

    // Only the grid's own rows are copied now.
    let (rows, width) = (whole.own()[0].clone(), whole.frame.shape[1]);
    let on_grid_only = |inst: &Inst, tables: &Tables| {
        let Op::Const(marks) = &inst.op else { return None };
        let mark = |cell: usize| if rows.contains(&(cell / width)) { marks[cell] } else { 1.0 };
        let op = || Op::Const((0..marks.len()).map(mark).collect());
        tables[inst.outs[0]].is_field.then(|| Inst { op: op(), ..inst.clone() })
    };
    let faulty = planted(whole, 0, on_grid_only).unwrap();
    let misfit = alone(&program, faulty.program.clone()).unwrap().misfit;
    assert!((misfit - expected.misfit).abs() > 1e-3);
    let message = faulty.verify_cells().unwrap_err().to_string();
    assert!(message.contains("verifier.rs") && message.contains("cell at [0, 0]"), "{message}");
}

#[test]
fn no_planted_mistake_that_changes_the_answer_is_verified() {
    let try_all = |seed: u64| {
        let (program, mut found) = (traced(1, &|comm| mixed::model(comm, seed)), [0; 5]);
        let Blocks::Whole(whole) = &program.blocks else { return found };
        let expected = alone(&program, whole.program.clone()).unwrap();
        let spreads = makers(whole, |op| matches!(op, Op::Spread { .. }));
        let masks = makers(whole, |op| matches!(op, Op::Const(_)));
        let is_refresh = |inst: &Inst| {
            inst.op == Op::Select
                && spreads.contains(&inst.args[2])
                && masks.contains(&inst.args[0])
        };
        let plant = |kind, inst: &Inst, tables: &Tables| match (kind, &inst.op) {
            (0, _) if is_refresh(inst) => skipped(inst, 1, tables),
            (1, Op::Sample { cells }) if cells.len() > 50 => {
                let op = Op::Sample { cells: cells.iter().map(|cell| cell + 1).collect() };
                Some(Inst { op, ..inst.clone() })
            }
            (2, Op::Custom { forward, reverse, role: role @ Role::Solution }) => {
                let mut reverse = reverse.clone();
                let sum = reverse.insts.get_mut(2).filter(|it| it.op == Op::Binary(Binary::Add));
                let sum = sum.filter(|sum| spreads.contains(&sum.args[1]))?;
                *sum = skipped(sum, 0, tables)?;
                let op = Op::Custom { forward: forward.clone(), reverse, role: *role };
                Some(Inst { op, ..inst.clone() })
            }
            (3, Op::Select) if masks.contains(&inst.args[0]) && !is_refresh(inst) => {
                skipped(inst, 1, tables)
            }
            (4, Op::Window { offset }) if tables[inst.args[0]].is_field => {
                let op = Op::Window { offset: offset.iter().map(|by| 2 * by).collect() };
                tables[inst.outs[0]].is_field.then(|| Inst { op, ..inst.clone() })
            }
            _ => None,
        };
        for kind in 0..found.len() {
            let each = |nth| planted(whole, nth, |inst, tables| plant(kind, inst, tables));
            let mut harmless = 0;
            for faulty in (0..).map_while(each) {
                if faulty.verify_cells().is_err() {
                    found[kind] += 1;
                } else if harmless < 2 {
                    harmless += 1;
                    // The last two make another model, which must still use only a block's cells.
                    let clean = if kind < 3 {
                        Ok(expected.clone())
                    } else {
                        alone(&program, faulty.program.clone())
                    };
                    match (alone(&program, with_garbage(&faulty)), clean) {
                        (Ok(found), Ok(clean)) => assert_alike(&found, &clean, 1e-12),
                        (found, clean) => assert_eq!(found.err(), clean.err(), "seed {seed}"),
                    }
                }
            }
        }
        found
    };
    let add = |a: [usize; 5], b: [usize; 5]| std::array::from_fn(|kind| a[kind] + b[kind]);
    let found = (0..seeds(20)).into_par_iter().map(try_all).reduce_with(add).unwrap();
    println!("{found:?} were found");
    assert!(found.iter().all(|&count| count > 0), "{found:?} were found");
}
