use super::*;

#[test]
fn totals_samples_and_spreads_have_their_transposes() {
    let program: Program = r#"
        input "x": float[3, 2]
        rank 0 {
            v0: float[3, 2] = read input="x" selection=[0:3, 0:2]
            v1: float[3, 2, 2] = spread(v0) cells=[3, 3]
            v2: float[3, 2] = sample(v1) cells=[0, 3]
            v3: float[2] = total(v2)
            v4: float[2] = mul(v3, v3)
            add_misfit(v4)
        }"#
    .parse()
    .unwrap();
    // The runs are [0, 1 + 2, 0] and [3 + 4, 0, 5 + 6].
    let data = x(&[3, 2], &[1.0, 2.0, 3.0, 4.0, 5.0, 6.0]);
    let outcome = run(Ok(program), &data, interpreted(), local()).unwrap();
    assert_result(&outcome, 333.0, &[6.0, 6.0, 36.0, 36.0, 36.0, 36.0]);
}
