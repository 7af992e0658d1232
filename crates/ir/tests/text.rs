//! The text and binary forms.

use ebbtide_ir::*;

const EVERYTHING: &str = include_str!("programs/everything.ir");

fn parse(text: &str) -> Program {
    text.parse().unwrap()
}

/// In classes, and rank by rank as older formats have it.
fn stored(program: &Program) -> [Vec<u8>; 2] {
    let older = ClassedProgram { ranks: Vec::new(), ..ClassedProgram::apart(program.clone()) };
    [program.clone().into(), older].map(|form| postcard::to_stdvec(&form).unwrap())
}

fn written_out(program: &ClassedProgram) -> Program {
    let ClassedProgram { notes, inputs, shaped_by, default_wrt, coasts, .. } = program.clone();
    let ranks = (0..program.ranks.len()).map(|rank| program.rank(rank)).collect();
    Program {
        notes,
        inputs,
        shaped_by,
        default_wrt,
        coasts,
        ranks,
        reference: None,
        blocks: program.blocks.clone(),
    }
}

#[test]
fn both_forms_round_trip() {
    let program = parse(EVERYTHING);
    program.verify().unwrap();
    assert_eq!(program.to_string(), EVERYTHING);
    for bytes in stored(&program) {
        assert_eq!(written_out(&postcard::from_bytes(&bytes).unwrap()), program);
    }
}

#[test]
fn operations_that_only_passes_make_round_trip() {
    let text = r#"
rank 0 {
    at "model.py:1"
    v0: float[2] = receive_adjoint(v9)
    v3: float[2] = fused(v0) kernel=4 scratch=128 numbers=[] lengths=[] (v1: float[2]) {
        v2: float[2] = neg(v1)
        yield v2
    }
    send_adjoint(v3, v9)
    add_gradient(v3) input="x" selection=[0:2]
    count_kinks(v8)
}
"#;
    assert_eq!(parse(text).to_string(), text);
}

#[test]
fn the_alternate_form_cuts_long_lists() {
    let program = parse("rank 0 { v0: int[9] = const [1, 2, 3, 4, 5, 6, 7, 8, 9] }");
    assert!(format!("{program:#}").contains("7.0, 8.0, ... 9 in all]"));
}

#[test]
fn a_syntax_error_names_its_line() {
    let error = "rank 0 { ; a comment\n\n  v0: float = gamma }".parse::<Program>().unwrap_err();
    assert_eq!(error.to_string(), "line 3: expected an operation, not `gamma`");
}

#[test]
fn deep_nesting_is_refused_before_it_overflows_the_stack() {
    let text = format!("rank 0 {{ {}", "time_loop steps=1 stride=1 body={".repeat(100_000));
    assert!(text.parse::<Program>().unwrap_err().expected.contains("nested"));

    let encode = |text| postcard::to_stdvec(&parse(text).ranks[0].main).unwrap();
    let level = &encode("rank 0 { time_loop steps=1 stride=1 body={} }")[..5];
    let error = postcard::from_bytes::<Block>(&level.repeat(100_000)).unwrap_err();
    assert_eq!(error, postcard::Error::SerdeDeCustom);
}

/// Whatever survives damage and the verifier must also be safe to interpret.
#[test]
fn damaged_programs_cause_no_panic() {
    let mut rng = fastrand::Rng::with_seed(1);
    let intact = stored(&parse(EVERYTHING));
    let (mut refused, mut ran) = (0, 0);
    for trial in 0..15_000 {
        let mut bytes = intact[trial % 2].clone();
        let place = rng.usize(..bytes.len());
        match rng.u8(..3) {
            0 => bytes[place] = rng.u8(..8),
            1 => bytes[place] = rng.u8(..),
            _ => drop(bytes.splice(place..place, vec![0xff; rng.usize(1..10)])),
        }
        let Ok(classed) = postcard::from_bytes::<ClassedProgram>(&bytes) else { continue };
        let program = written_out(&classed);
        let _ = program.to_string().parse::<Program>();
        if classed.verify().is_err() {
            refused += 1;
            continue;
        }
        program.verify().unwrap();
        let RankProgram { tables, main } = &program.ranks[0];
        for inst in main.insts.iter().filter(|inst| inst.op.is_pure()) {
            let prepared = Prepared::new(inst, tables);
            if inst.args.iter().chain(&inst.outs).all(|&value| tables[value].elements() < 1 << 16) {
                let zeros = |&arg| Array::filled(tables[arg].elements(), 0.0);
                let args: Vec<_> = inst.args.iter().map(zeros).collect();
                let base = args.first().cloned().unwrap_or_default();
                let out = prepared.eval(base, &Vec::from_iter(&args));
                ran += usize::from(out.is_ok());
            }
        }
    }
    assert!(refused > 1000 && ran > 1000, "{refused} refused, {ran} ran");
}

#[test]
fn the_terms_of_a_comparison_survive_the_text() {
    let reference = Reference {
        ranks: vec![RankProgram::default()],
        excused_checks: ["there is no room".into()].into(),
        tolerance: RankTolerance { misfit: 1e-8, gradient: 2.5e-3 },
        ..Reference::default()
    };
    let ranks = vec![RankProgram::default(); 2];
    let program = Program { ranks, reference: Some(reference.clone()), ..Program::default() };
    let read = parse(&program.to_string()).reference.unwrap();
    assert_eq!(
        (read.excused_checks, read.tolerance),
        (reference.excused_checks, reference.tolerance)
    );
}
