use ebbtide_ir::*;

#[test]
fn it_builds_what_the_text_says() -> Built<()> {
    let (mut b, input) = (Builder::new(), Type::new(DType::Float, &[8]));
    b.set_site("heat.py:1");
    let start = b.read("start", &input, &[(2..6).into()], None)?;
    let state = b.open(&[b.type_of(start).clone()])[0];
    b.set_site("heat.py:2");
    let (peer, tag) = (b.int(0)?, b.step());
    b.send(Context(1), state, peer, tag, None)?;
    let request = b.post(Context(1), &b.type_of(state).clone(), peer, peer)?;
    let received = b.wait(&request)?;
    let next = b.binary(Binary::Mul, received.count, start)?;
    let go_on = b.bool(true);
    let body = b.close(&[go_on, next])?;
    assert_eq!(body.captures(), [start]);
    let last = b.time_loop(5, &[start], body)?[0];
    b.add_misfit(last)?;

    let inputs = [("start".into(), input)].into();
    let program = Program { inputs, ranks: vec![b.finish()?], ..Program::default() };
    program.verify().unwrap();
    let wanted = r#"input "start": float[8]

rank 0 {
    at "heat.py:1"
    v0: float[4] = read input="start" selection=[2:6]
    at "heat.py:2"
    v14: float[4] = time_loop(v0) steps=5 stride=1 body=(v1: float[4]) {
        v2: int = const [0.0]
        v3: int = step
        v4: int = const [4.0]
        v5: int[4] = send(v1, v2, v3, v4) c1
        v6: int = post(v2, v2) channel=c1/0 payload=float[4]
        v7: float[4], v8: int, v9: int, v10: int, v11: int[4] = wait(v6) c1/0
        v12: float[4] = mul(v10, v0)
        v13: bool = const [1.0]
        yield v13, v12
    }
    add_misfit(v14)
}
"#;
    assert_eq!(program.to_string(), wanted);
    Ok(())
}

#[test]
fn a_mistake_names_its_line_and_building_goes_on() -> Built<()> {
    let mut b = Builder::new();
    let x = b.zeros(&Type::new(DType::Float, &[3, 4]))?;
    let y = b.zeros(&Type::new(DType::Int, &[3]))?;
    b.set_site("model.py:9");
    let error = b.binary(Binary::Add, x, y).unwrap_err();
    assert_eq!(error.to_string(), "model.py:9: shapes (3, 4), (3,) cannot be broadcast together");
    assert_eq!(b.known_number(y), Some(0.0));
    assert_eq!(b.finish()?.main.insts.len(), 2);
    Ok(())
}

#[test]
fn a_value_cannot_escape_its_block() -> Built<()> {
    let mut b = Builder::new();
    b.open(&[]);
    let inner = b.float(1.0);
    b.close(&[])?;
    assert_eq!(b.add_misfit(inner).unwrap_err().problem, Problem::Escaped);
    b.open(&[]);
    assert_eq!(b.close(&[inner]).unwrap_err().problem, Problem::Escaped);
    assert_eq!(b.depth(), 0);
    Ok(())
}
