//! The interpreter on worked examples. `ebbtide-fuzz` compares it with a scalar one at random.

use ebbtide_ir::*;

fn prepare(block: &str) -> PreparedBlock {
    let rank = format!("rank 0 {block}").parse::<Program>().unwrap().ranks.remove(0);
    PreparedBlock::new(&rank.main, &rank.tables)
}

/// Evaluates `v9`, with `v0` as [[1, 2, 3], [4, 5, 6]].
fn eval(insts: &str) -> Result<Vec<f64>, EvalError> {
    let block =
        prepare(&format!("{{ v0: float[2, 3] = const [1, 2, 3, 4, 5, 6] {insts} yield v9 }}"));
    block.eval(Vec::new()).map(|outs| outs[0].to_vec()).map_err(|failure| failure.error)
}

/// Each line is `instructions => elements`. Comparing them as text tells zeros and NaNs apart.
#[track_caller]
fn check(lines: &str) {
    for (insts, wanted) in lines.lines().filter_map(|line| line.split_once(" => ")) {
        let found = eval(insts).map_or_else(|e| e.to_string(), |elements| format!("{elements:?}"));
        assert_eq!(found.replace(".0", ""), wanted, "{insts}");
    }
}

#[test]
fn layouts() {
    check(
        "v9: float[3, 2] = transpose(v0) order=[1, 0] => [1, 4, 2, 5, 3, 6]
         v9: float[2, 4] = window(v0) offset=[1, -1] => [0, 4, 5, 6, 0, 0, 0, 0]
         v9: float[1, 2] = window(v0) offset=[0, 7] => [0, 0]
         v9: float[2, 2] = slice(v0) [1:-1:-1, 0:4:2] => [4, 6, 1, 3]
         v9: float[0, 3] = slice(v0) [9:9, 0:3] => []
         v1: float[2, 1] = const [7, 8] v9: float[2, 3] = broadcast(v1) => [7, 7, 7, 8, 8, 8]
         v1: float = const [9] v9: float[2, 3] = update(v0, v1) region=[0:2, 1:2] add=true => [1, 11, 3, 4, 14, 6]
         v9: float[2, 3] = update(v0, v0) region=[0:2, 2:-1:-1] add=false => [3, 2, 1, 6, 5, 4]",
    );
}

#[test]
fn along_an_axis() {
    check(
        "v1: int[2] = const [2, 0] v9: float[2, 2] = gather(v0, v1) axis=1 => [3, 1, 6, 4]
         v1: int[2] = const [1] v9: float[2, 3] = scatter(v0, v1, v0) axis=0 add=true => [1, 2, 3, 9, 12, 15]
         v1: int[2] = const [0] v9: float[2, 3] = scatter(v0, v1, v0) axis=0 add=false => [4, 5, 6, 4, 5, 6]
         v9: float[2, 1] = reduce(v0) kind=product axis=1 => [6, 120]
         v1: float[3] = const [1, NaN, 2] v9: float[1] = reduce(v1) kind=max axis=0 => [NaN]
         v1: float[0] = const [] v9: float[1] = reduce(v1) kind=min axis=0 => [inf]
         v1: bool[0] = const [] v9: bool[1] = reduce(v1) kind=max axis=0 => [0]
         v1: float[3] = const [1e16, 1, -1e16] v9: float[1] = reduce(v1) kind=sum axis=0 => [0]
         v9: float[2, 3] = cumsum(v0) axis=1 reverse=true => [6, 5, 3, 15, 11, 6]
         v1: float[2, 1] = const [NaN, 2] v2: float = const [2] v3: float[2, 1] = const [1, NaN] v9: float[2, 3] = tridiagonal(v1, v2, v3, v0) axis=0 scaled=false => [-1, -0.5, 0, 3, 3, 3]
         v1: float = const [134217729] v2: float = const [1] v3: float = const [0] v4: float[2] = const [134217729, 18014398777917440] v9: float[2] = tridiagonal(v1, v2, v3, v4) axis=0 scaled=false => [134217729, -1]",
    );
}

#[test]
fn a_product_is_added_with_one_rounding() {
    let terms = "v1: float[2] = const [134217729, 0] v2: float[2] = const [134217729, NaN] \
        v3: float = const [18014398777917440] v9: float[2] = mul_add(v1, v2, v3)";
    check(&format!(
        "{terms} negates_product=true negates_addend=false scaled=false => [-1, NaN]
         {terms} negates_product=false negates_addend=true scaled=true => [1, -1.801439877791744e16]
         v1: float[3] = const [1, NaN, 2] v2: float[3] = const [2, 0, 1] v9: float[3] = cumsum(v1, v2) axis=0 reverse=true => [4, 2, 2]
         v1: float[2, 1] = const [1, -1] v9: float[2, 3] = cumsum(v0, v1) axis=0 reverse=false => [1, 2, 3, -3, -3, -3]
         v1: float[2] = const [-134217728, 134217729] v2: float[2] = const [134217730, 134217729] v9: float[2] = cumsum(v1, v2) axis=0 reverse=false => [-1.801439877791744e16, 1]"
    ));
}

#[test]
fn zeros_and_nans() {
    let pairs = "v1: float[4] = const [NaN, 1, 0, -0.0] v2: float[4] = const [0, NaN, inf, 0]";
    for (op, wanted) in [
        ("float[4] = scale", "[0, NaN, 0, 0]"),
        ("float[4] = min", "[NaN, NaN, 0, 0]"),
        ("float[4] = max", "[NaN, NaN, inf, 0]"),
        ("bool[4] = less_equal", "[0, 0, 1, 1]"),
        ("bool[4] = not_equal", "[1, 1, 1, 0]"),
    ] {
        check(&format!("{pairs} v9: {op}(v1, v2) => {wanted}"));
    }
}

#[test]
fn a_long_extreme_equals_the_fold_in_order() {
    let mut rng = fastrand::Rng::with_seed(1);
    let block = prepare("(v0: float[53]) { v1: float[1] = reduce(v0) kind=min axis=0 yield v1 }");
    for _ in 0..2000 {
        let mut x = [1.0; 53];
        for _ in 0..3 {
            x[rng.usize(..53)] = [0.0, -0.0, 0.0, -0.0, 0.5, -1.0, f64::NAN][rng.usize(..7)];
        }
        let wanted = x.into_iter().reduce(|a, b| if a < b || a.is_nan() { a } else { b }).unwrap();
        assert_eq!(block.eval(vec![x[..].into()]).unwrap()[0][0].to_bits(), wanted.to_bits());
    }
}

#[test]
fn indices_and_integers_are_checked() {
    check(
        "v1: int = const [2] v9: float[3] = gather(v0, v1) axis=0 => index 2 is out of bounds for an axis of size 2
         v1: int[2] = const [0, -1] v9: float[2, 3] = scatter(v0, v1, v0) axis=0 add=true => index -1 is out of bounds for an axis of size 2
         v1: int = const [0] v2: float[0] = const [] v9: float = gather(v2, v1) axis=0 => index 0 is out of bounds for an axis of size 0
         v1: int = const [4503599627370496] v9: int = add(v1, v1) => an integer result is undefined, or not below 2^53
         v1: int = const [0] v9: int = mod(v1, v1) => an integer result is undefined, or not below 2^53
         v1: int[3] = const [9007199254740991, 2, -5] v9: int[1] = reduce(v1) kind=sum axis=0 => an integer result is undefined, or not below 2^53
         v1: float = const [NaN] v9: int = cast(v1) => NaN cannot be converted to int
         v9: bool[2, 3] = cast(v0) => 2 cannot be converted to bool
         v1: int = const [0] v9: int = neg(v1) => [0]",
    );
}

#[test]
fn an_unshared_base_is_updated_in_place_and_a_shared_one_is_kept() {
    let block = prepare(
        "(v0: float[2, 2]) {
            v1: float[1, 2] = slice(v0) [0:1, 0:2]
            v2: float[2, 2] = update(v0, v1) region=[1:2, 0:2] add=true
            v4: float[4] = fused(v2) kernel=0 scratch=0 numbers=[] lengths=[] (v2: float[2, 2]) {
                v3: float[4] = reshape(v2)
                yield v3
            }
            yield v4
        }",
    );
    let base = Array::from(&[1.0, 2.0, 3.0, 4.0][..]);
    let copied = block.eval(vec![base.clone()]).unwrap().remove(0);
    assert_eq!((&*base, &*copied), (&[1.0, 2.0, 3.0, 4.0][..], &[1.0, 2.0, 4.0, 6.0][..]));
    let address = base.as_ptr();
    assert_eq!(block.eval(vec![base]).unwrap()[0].as_ptr(), address);
}

#[test]
fn selections_are_outer_products_in_as_few_runs_as_can_be() {
    let shape = [3, 3, 2];
    let picks = [Pick::List([2, 0, 2].into()), (1..3).into(), (0..2).into()];
    let mut runs = Vec::new();
    selection_runs(&shape, &picks, |global, local, len| runs.push((global, local, len)));
    assert_eq!(runs, [(14, 0, 4), (2, 4, 4), (14, 8, 4)]);

    let picks = [picks[0].clone(), (1..2).into(), Pick::Span(Span { start: 1, step: -1, len: 2 })];
    let (part, mut sums) = ([15.0, 14.0, 3.0, 2.0, 15.0, 14.0], [0.0; 18]);
    add_selected(&mut sums, &shape, &picks, &part);
    assert_eq!((sums[3], sums[14], sums.iter().sum::<f64>()), (3.0, 28.0, 63.0));
}

#[test]
fn a_scatter_with_fixed_indices_keeps_its_bits() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..300 {
        let (layers, extent, terms) = (rng.usize(1..3), rng.usize(1..30), rng.usize(1..90));
        let base = format!("float[{layers}, {extent}]");
        let text = format!(
            "rank 0 (v0: {base}, v1: int[{terms}], v2: float[{layers}, {terms}]) {{
                v3: {base} = scatter(v0, v1, v2) axis=1 add=true
            }}"
        );
        let rank = text.parse::<Program>().unwrap().ranks.remove(0);
        let mut random = |len: usize, draw: &dyn Fn(f64) -> f64| {
            Array::from(&Vec::from_iter((0..len).map(|_| draw(rng.f64())))[..])
        };
        let base = random(layers * extent, &|x| x - 0.5);
        // Some indices are repeated many times, and now and then one is out of range.
        let indices = random(terms, &|x| (x * x * (extent as f64 + 0.1)).floor());
        let part = random(layers * terms, &|x| (20.0 * x).exp());

        let mut prepared = Prepared::new(&rank.main.insts[0], &rank.tables);
        let eval =
            |p: &Prepared| p.eval(base.clone(), &[&base, &indices, &part]).map(|a| a.to_vec());
        let wanted = eval(&prepared);
        assert_eq!(prepared.fix_indices(&indices).is_some(), wanted.is_ok());
        assert_eq!(eval(&prepared), wanted);
    }
}
