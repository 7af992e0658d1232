//! Times the interpreter on a tile's small instructions, exact sums, and the verifier.

use ebbtide_ir::*;
use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Instant;

/// The best of several batches, since other work on the machine can only add time.
fn time(name: &str, calls: u32, mut call: impl FnMut()) {
    let batch = |_| {
        let start = Instant::now();
        (0..calls).for_each(|_| call());
        start.elapsed().as_secs_f64() * 1e9 / f64::from(calls)
    };
    println!("{:12.0} ns  {name}", (0..9).map(batch).fold(f64::INFINITY, f64::min));
}

const PARAMETERS: &str = "v0: float[16, 34, 66], v1: float[16, 1, 64], v2: float[16, 32, 1],
    v3: float, v4: int[64], v5: float[2048], v6: float[16, 32, 2], v7: bool[34, 66],
    v8: int[2048], v9: float[16, 28, 3], v10: float[16, 3, 60]";

const INSTRUCTIONS: &str = "\
v11: float[16, 1, 64] = slice(v0) [0:16, 1:2, 1:65]
v11: float[16, 32, 1] = slice(v0) [0:16, 1:33, 1:2]
v11: float[16, 32, 2] = slice(v0) [0:16, 1:33, 1:3]
v11: float[16, 34, 66] = update(v0, v1) region=[0:16, 0:1, 1:65] add=false
v11: float[16, 34, 66] = update(v0, v2) region=[0:16, 1:33, 0:1] add=false
v11: float[16, 34, 66] = update(v0, v2) region=[0:16, 1:33, 0:1] add=true
v11: float[16, 34, 66] = update(v0, v3) region=[0:16, 1:33, 0:1] add=false
v11: float[16, 34, 66] = update(v0, v6) region=[0:16, 1:33, 0:2] add=false
v11: float[16, 28, 3] = slice(v0) [0:16, 3:31, 3:6]
v11: float[16, 3, 60] = slice(v0) [0:16, 3:6, 3:63]
v11: float[16, 34, 66] = update(v0, v9) region=[0:16, 3:31, 0:3] add=false
v11: float[16, 34, 66] = update(v0, v9) region=[0:16, 3:31, 3:6] add=true
v11: float[16, 34, 66] = update(v0, v3) region=[0:16, 3:31, 0:3] add=false
v11: float[16, 34, 66] = update(v0, v10) region=[0:16, 0:3, 3:63] add=false
v11: float[16, 34, 66] = update(v0, v10) region=[0:16, 3:6, 3:63] add=true
v11: float[16, 34, 1] = reduce(v0) kind=sum axis=2
v11: float = mul(v3, v3)
v11: float[64] = gather(v5, v4) axis=0
v11: float[2048] = gather(v5, v8) axis=0
v11: float[2048] = scatter(v5, v8, v5) axis=0 add=true
v11: int[2048] = add(v8, v8)
v11: float[1] = reduce(v5) kind=max axis=0
v11: float[2048] = mul(v5, v5)
v11: float[2048] = exp(v5)
v11: float[2048] = log(v5)
v11: float[2048] = sin(v5)
v11: float[2048] = pow(v5, v5)
v11: float[16, 34, 66] = select(v7, v0, v3)
v11: float[16, 34, 66] = window(v0) offset=[0, 1, 1]
v11: float[16, 34, 66] = cumsum(v0) axis=2 reverse=false
v11: float[16, 34, 66] = tridiagonal(v3, v0, v3, v0) axis=0 scaled=false";

fn main() {
    let mut rng = fastrand::Rng::with_seed(1);
    for line in INSTRUCTIONS.lines() {
        let program: Program = format!("rank 0 ({PARAMETERS}) {{ {line} }}").parse().unwrap();
        let RankProgram { tables, main } = &program.ranks[0];
        let prepared = Prepared::new(&main.insts[0], tables);
        let random = |&arg: &Value| {
            let mut array = Array::scratch(tables[arg].elements());
            array.make_mut().fill_with(|| f64::from(rng.u8(1..100)));
            array
        };
        let args: Vec<_> = main.insts[0].args.iter().map(random).collect();
        let (mut base, args) = (args[0].clone(), Vec::from_iter(&args));
        time(line, 1000, || {
            base = prepared.eval(std::mem::take(&mut base), black_box(&args)).unwrap();
        });
        if matches!(main.insts[0].op, Op::Update { .. } | Op::Slice(_)) {
            // Other ranks run between a tile's kernel and the arrival of its halos.
            let mut tiles: VecDeque<_> = (0..4000).map(|_| Array::from(&**args[0])).collect();
            time("    the same, out of the cache", 2000, || {
                let tile = tiles.pop_front().unwrap();
                if prepared.takes_first() {
                    tiles.push_back(prepared.eval(tile, &args).unwrap());
                } else {
                    black_box(prepared.eval(Array::default(), &[&tile]).unwrap());
                    tiles.push_back(tile);
                }
            });
        }
    }

    for powers in [1, 60, 150, 900] {
        let term = |_| (rng.f64() - 0.5) * 0.5f64.powi(rng.i32(0..powers));
        let terms: Vec<_> = (0..2048).map(term).collect();
        time(&format!("an exact sum of 2048 terms over {powers} powers of two"), 1000, || {
            let mut sum = ExactSum::default();
            sum.add_slice(black_box(&terms));
            black_box(sum.round());
        });
    }

    let rank = || {
        let mut b = Builder::new();
        let mut x = b.zeros(&Type::new(DType::Float, &[16, 34, 66])).unwrap();
        for _ in 0..333 {
            let region = [(0..16).into(), (1..2).into(), (1..65).into()];
            let strip = b.slice(x, &region).unwrap();
            x = b.update(x, &region, strip, true).unwrap();
            x = b.binary(Binary::Mul, x, x).unwrap();
        }
        b.finish().unwrap()
    };
    let program = Program { ranks: (0..4096).map(|_| rank()).collect(), ..Program::default() };
    time("verifying 4096 ranks of 1000 instructions", 1, || program.verify().unwrap());
}
