use ebbtide_compression::Packer;
use std::time::Instant;
#[test]
fn scratch() {
    for name in std::env::var("FILES").unwrap().split(' ') {
        let raw = std::fs::read(name).unwrap();
        let all: Vec<f64> = raw.chunks(8).map(|c| f64::from_le_bytes(c.try_into().unwrap())).collect();
        for timeless in [false, true] { unsafe { unsafe extern "C" { fn mallopt(a: i32, b: i32) -> i32; } mallopt(-1, 1<<30); mallopt(-3, 1<<25); }
        let (mut a, mut bytes, mut elems, mut t, mut n) = (&all[..], [0usize; 2], [0usize; 2], [0f64; 2], 0usize);
        while !a.is_empty() {
            let (nb, layers, times) = (a[0] as usize, a[1] as usize, a[2] as usize);
            let b: Vec<[usize; 8]> = a[3..][..8 * nb].chunks(8).map(|c| std::array::from_fn(|x| c[x] as usize)).collect();
            a = &a[3 + 8 * nb..];
            let len = b.iter().map(|b| b.iter().max().unwrap()).sum::<usize>() * layers * 8;
            let real = b.iter().flatten().sum::<usize>() * layers;
            let mk = || { let p = Packer::of(b.clone(), layers); if timeless { p.timeless() } else { p } };
            let (mut s, mut r) = (mk(), mk());
            for i in 0..times {
                let (strip, mut m, mut back) = (&a[..len], Vec::new(), vec![0.0; len]);
                a = &a[len..];
                let t0 = Instant::now();
                s.pack(strip, &mut m);
                let t1 = Instant::now();
                r.unpack(&mut &m[..], &mut back).unwrap();
                if i >= 7 { t[0] += (t1 - t0).as_secs_f64(); t[1] += t1.elapsed().as_secs_f64(); n += real; }
                assert!(back.iter().zip(strip).all(|(a, b)| a.to_bits() == b.to_bits()));
                for (k, on) in [i == 0, i >= 7].into_iter().enumerate() { if on { bytes[k] += m.len(); elems[k] += real; } }
            }
        }
        println!("{name} timeless={timeless}: first {:.2} later {:.3} B; pack {:.2} unpack {:.2} ns", bytes[0] as f64 / elems[0] as f64, bytes[1] as f64 / elems[1] as f64, t[0] * 1e9 / n as f64, t[1] * 1e9 / n as f64);
        }
    }
}
