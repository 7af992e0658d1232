//! Ranks share a class only if compiling each by itself would have given the same.

use super::*;
use ebbtide_compiler::compile_classes;
use ebbtide_ir::{ClassedProgram, DType, Type};
use ebbtide_model::*;
use fastrand::Rng;

const COLUMNS: usize = 12;

/// Ranks in a ring, most of them alike. The odd ones differ in what a pass or the account looks at.
fn ring(seed: u64) -> Case {
    let mut rng = Rng::with_seed(seed);
    let (ranks, hop, steps) = (rng.usize(5..14), rng.usize(1..4), rng.u64(2..7));
    let (is_late, has_sum) = (rng.bool(), rng.bool());
    let oddities = Vec::from_iter((0..ranks).map(|_| rng.u8(..20)));
    let values = Vec::from_iter((0..ranks * COLUMNS).map(|_| rng.f64() - 0.3));
    Case::new(ranks, &[("x", &[ranks, COLUMNS], &values)], |comm| {
        let (rank, size) = (comm.rank(), comm.size());
        let odd =
            |kind: u8, usual: f64, other: f64| if oddities[rank] == kind { other } else { usual };
        let (next, last) = ((rank + hop) % size, (rank + size - hop % size) % size);
        let (start, len) = (rank % 3, odd(0, 8.0, 5.0) as usize);
        let own = input("x").read_part(index![rank, start..start + len]);
        check(own.lt(9.0), &format!("rank {rank} is out of range"));
        let pair = Type::new(DType::Float, &[2]);
        let last_state = time_loop(steps, own, |u, _| {
            let given = if oddities[rank] == 1 { u.stop_gradient() } else { u };
            comm.send(given.narrow(0, 0..2), next, 0);
            // Work between two sends keeps them from travelling together.
            let second = if oddities[rank] == 2 { u.sin() } else { u };
            comm.send(second.narrow(0, 2..4), next, 1);
            if is_late {
                comm.send(u.narrow(0, 1..3), last, 2);
            }
            let [a, b] = [0, 1].map(|tag| comm.recv(&pair, last, tag).data);
            let all = if has_sum { comm.sum(u) } else { 1.0.into() };
            let mixed = concatenate(&[a * b, u.narrow(0, 2..len)], 0);
            (odd(3, 0.9, 1.0) * mixed + 0.1 * (all * u).cos()) * odd(4, 1.0, 0.5)
                + odd(5, 0.0, -0.0)
        });
        let late = |total: Traced, _| total + comm.recv(&pair, next, 2).data;
        let total = for_loop(if is_late { steps } else { 0 }, zeros(&[2]), late);
        let place = [(rank..rank + 1).into(), (start..start + len).into()];
        record_part("last", &[size, COLUMNS], &place, last_state.expand_dims(0));
        add_own_misfit(last_state * last_state);
        add_own_misfit(total * odd(6, 1.0, rank as f64));
    })
}

/// The same stand-ins, but no two ranks share a class.
fn unshared(program: &ClassedProgram) -> ClassedProgram {
    let mut all = program.clone();
    all.classes = (0..all.ranks.len()).map(|rank| program.class_of(rank).clone()).collect();
    (0..).zip(&mut all.ranks).for_each(|(class, rank)| rank.class = class);
    all
}

#[test]
fn sharing_changes_no_instruction_no_byte_and_no_bit() {
    let (mut ranks, mut classes, mut variants) = (0, 0, 0);
    for seed in 0..60 {
        println!("seed {seed}");
        let case = ring(seed);
        let shared = ClassedProgram::from(case.program.clone());
        let shared: ClassedProgram =
            postcard::from_bytes(&postcard::to_stdvec(&shared).unwrap()).unwrap();
        let compiled =
            [&shared, &unshared(&shared)].map(|x| compile_classes(x, &["x"], true).unwrap());
        for (rank, traced) in case.program.ranks.iter().enumerate() {
            assert_eq!(format!("{:?}", shared.rank(rank)), format!("{traced:?}"));
            let [once, alone] = compiled.each_ref().map(|job| format!("{:?}", job.rank(rank)));
            assert_eq!(once, alone);
        }
        assert_eq!(compiled[0].source, compiled[1].source);
        ranks += shared.ranks.len();
        classes += shared.classes.len();
        variants += compiled[0].classes.len() - shared.classes.len();

        let jobs = [&shared, &unshared(&shared), &ClassedProgram::apart(case.program.clone())]
            .map(|program| prepare(program, &case.options).unwrap());
        assert_eq!(jobs[0].plan, jobs[1].plan);
        assert_eq!(format!("{:?}", jobs[0].graph), format!("{:?}", jobs[1].graph));
        let local = Local { workers: 3, ..Local::default() };
        let [once, _, alone] = jobs.each_ref().map(|job| case.run(job, &local).unwrap());
        assert_eq!(bits(&once), bits(&alone));
        assert!(once.statistics.peak_rank_bytes <= jobs[0].plan.rank_bytes);
    }
    assert!(2 * classes < ranks && variants >= 10, "{classes} and {variants} for {ranks} ranks");
}

#[test]
fn a_rank_is_verified_with_its_own_part_and_peers() {
    let rank = |rank: usize, start: usize, added: &str| {
        format!(
            "rank {rank} {{
            at \"test:1\"
            v0: float[2] = read input=\"x\" selection=[{start}:{}]
            v1: int = const [{rank}.0]
            v2: int = const [0.0]
            v3: int[4] = send(v0, v1, v2, v2) c1/0
            {added}
            }}\n",
            start + 2
        )
    };
    let program = |ranks: [String; 2]| -> Program {
        format!("input \"x\": float[5]\n{}", ranks.concat()).parse().unwrap()
    };
    let beyond = program([rank(0, 0, ""), rank(1, 4, "")]);
    let classed = ClassedProgram::from(beyond.clone());
    assert_eq!(classed.classes.len(), 1);
    assert_eq!(classed.verify().unwrap_err(), beyond.verify().unwrap_err());

    let sum = "v4: int = add(v1, v1)";
    let computing = ClassedProgram::from(program([rank(0, 0, sum), rank(1, 2, sum)]));
    assert_eq!(computing.classes.len(), 2);
    let mut edited = ClassedProgram::from(program([rank(0, 0, ""), rank(1, 2, "")]));
    edited.verify().unwrap();
    edited.classes[0].main.insts[3].args[3] = ebbtide_ir::Value(1);
    assert!(edited.verify().unwrap_err().to_string().contains("computes with its peers"));
}

#[test]
fn an_alltoall_grows_no_faster_than_its_ranks() {
    let sizes = |ranks: usize, blocks: bool| {
        let case = Case::new(ranks, &[("x", &[ranks], &vec![0.5; ranks])], |comm| {
            let x = input("x").read_part(index![comm.rank()]).broadcast_to(&[comm.size()]);
            add_own_misfit(if blocks { comm.alltoall(x) } else { comm.ialltoall(x).wait().data });
        });
        let values: usize = case.program.ranks.iter().map(|rank| rank.tables.types.len()).sum();
        [values, postcard::to_stdvec(&ClassedProgram::from(case.program)).unwrap().len()]
    };
    let ([few, many], stored) = ([70, 140].map(|n| sizes(n, true)), |n| sizes(n, false)[1]);
    assert!(many[0] <= 2 * few[0] && many[1] < 3 * few[1], "{few:?} and {many:?}");
    assert!(stored(140) < 3 * stored(70));
}
