use ebbtide_compression::{Bundle, Packer};
use fastrand::Rng;
use twox_hash::XxHash3_64;

const ODD: [u64; 10] = [
    0,
    1 << 63,
    1,
    0x800f_ffff_ffff_ffff,
    0x7ff0_0000_0000_0000,
    0xfff0_0000_0000_0000,
    0x7ff0_0000_0000_0001,
    0xfff8_0000_dead_beef,
    0x7fef_ffff_ffff_ffff,
    u64::MAX,
];

/// Strips in which each group is smooth, still, zero or noise, at any scale, with some odd elements.
/// Only exact operations make them, so they are the same on any processor.
fn series(seed: u64) -> ([usize; 2], Vec<Vec<f64>>) {
    let rng = &mut Rng::with_seed(seed);
    let (groups, layers, oddness) = (rng.u32(0..12), rng.u32(1..20), [0, 1, 30][seed as usize % 3]);
    let mut strips = vec![Vec::new(); 30];
    let (mut kind, mut pace, mut scale) = (0, 0.0, 0.0);
    for group in 0..groups {
        if group == 0 || rng.u32(0..8) == 0 {
            (kind, pace) = (rng.u32(0..6), rng.f64() / f64::from(1 << rng.u32(0..12)));
            scale = f64::from_bits(if rng.bool() { 1023 } else { rng.u64(1..2047) } << 52);
        }
        for (layer, x) in (0..layers).flat_map(|layer| (0..8).map(move |x| (layer, x))) {
            for (time, strip) in (0..).zip(&mut strips) {
                let at =
                    f64::from(time) * pace + f64::from(layer + group) / 50.0 + f64::from(x) / 7.0;
                strip.push(match kind {
                    _ if rng.u32(0..100) < oddness => f64::from_bits(ODD[rng.u32(0..10) as usize]),
                    0 => 0.0,
                    1 => f64::from_bits(rng.u64(..)),
                    2 => scale * (f64::from(x) - 3.5),
                    _ => scale * ((at - 0.5) / (1.0 + at * at)),
                });
            }
        }
    }
    ([groups as usize, layers as usize], strips)
}

/// Cuts the groups into bundles of runs of any lengths, and clears what lies beyond those.
fn bundled(seed: u64) -> (impl Fn() -> Packer, usize, Vec<Vec<f64>>) {
    let (([groups, layers], mut strips), rng) = (series(seed), &mut Rng::with_seed(seed));
    let (mut bundles, mut first) = (Vec::<Bundle>::new(), 0);
    while first < groups {
        let longest = rng.u32(1..=(groups - first) as u32);
        let mut bundle = [(); 8].map(|()| longest.min(rng.u32(0..3 * longest)) as usize);
        bundle[rng.u32(0..8) as usize] = longest as usize;
        for strip in &mut strips {
            let own = strip[first * layers * 8..].iter_mut().take(longest as usize * layers * 8);
            let beyond = own.enumerate().filter(|(at, _)| at / 8 / layers >= bundle[at % 8]);
            beyond.for_each(|(_, element)| *element = 0.0);
        }
        first += longest as usize;
        bundles.push(bundle);
    }
    let count = bundles.len();
    (move || Packer::of(bundles.clone(), layers), count, strips)
}

fn bits(strip: &[f64]) -> &[u64] {
    bytemuck::cast_slice(strip)
}

fn packed(packer: &mut Packer, strip: &[f64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    packer.pack(strip, &mut bytes);
    bytes
}

#[test]
fn any_bits_come_back() {
    for seed in 0..600 {
        let ((packer, _, strips), mut rng) = (bundled(seed), Rng::with_seed(seed));
        let (mut sender, mut receiver) = (packer(), packer());
        let forgets = Vec::from_iter(strips.iter().map(|_| rng.u32(0..20) == 0));
        let mut message = Vec::new();
        for (strip, &forgets) in strips.iter().zip(&forgets) {
            forgets.then(|| sender.forget());
            sender.pack(strip, &mut message);
        }
        let mut rest = &message[..];
        for (strip, &forgets) in strips.iter().zip(&forgets) {
            forgets.then(|| receiver.forget());
            let mut back = vec![7.0; strip.len()];
            receiver.unpack(&mut rest, &mut back).unwrap();
            assert_eq!(bits(&back), bits(strip), "seed {seed}");
        }
        assert!(rest.is_empty(), "seed {seed}");
    }
}

#[test]
fn damage_is_refused_and_changes_nothing() {
    for seed in 0..200 {
        let ((packer, bundles, strips), mut rng) = (bundled(seed), Rng::with_seed(seed));
        let (mut sender, mut receiver) = (packer(), packer());
        let messages = Vec::from_iter(strips.iter().map(|strip| packed(&mut sender, strip)));
        for (nth, (strip, message)) in strips.iter().zip(&messages).enumerate() {
            let (mut back, mut flipped, mut head) =
                (strip.clone(), message.clone(), message.clone());
            flipped[rng.usize(..message.len())] ^= 1 << rng.u32(0..8);
            head[rng.usize(..8 + 2 * bundles)] ^= rng.u8(1..);
            let noise = Vec::from_iter((0..2 * message.len()).map(|_| rng.u8(..) >> (seed % 8)));
            let (cut, other) = (&message[..rng.usize(..message.len())], &messages[(nth + 1) % 30]);
            for mut damaged in [&flipped[..], &head, &noise, cut, other] {
                assert!(receiver.unpack(&mut damaged, &mut back).is_none(), "seed {seed}");
            }
            back.fill(7.0);
            receiver.unpack(&mut &message[..], &mut back).unwrap();
            assert_eq!(bits(&back), bits(strip), "seed {seed}");
        }
    }
}

/// The checksum is made to fit, so that the checks behind it are reached.
#[test]
fn no_bytes_cause_a_panic() {
    let mut outcomes = [0; 2];
    for seed in 0..600 {
        let ((packer, bundles, strips), mut rng) = (bundled(seed), Rng::with_seed(seed));
        let (mut sender, mut receiver) = (packer(), packer());
        let mut taken = 0;
        for strip in &strips {
            let message = packed(&mut sender, strip);
            let mut body = message[4..message.len() - 8].to_vec();
            let end = if rng.bool() { body.len() } else { 4 + 2 * bundles };
            let at = rng.usize(..end);
            match rng.u32(0..4) {
                0 => body.truncate(at),
                1 => body[at..].fill([0, 255][at % 2]),
                2 => body[at] = rng.u8(..),
                _ => {}
            }
            let checksum = XxHash3_64::oneshot_with_seed(taken, &body).to_le_bytes();
            let message = [&(body.len() as u32).to_le_bytes()[..], &body, &checksum].concat();
            let is_taken = receiver.unpack(&mut &message[..], &mut strip.clone()).is_some();
            taken += u64::from(is_taken);
            outcomes[usize::from(is_taken)] += 1;
        }
    }
    assert!(outcomes.iter().all(|&count| count > 1000), "{outcomes:?}");
}

/// Machines of one job may differ. A deliberate change of the format changes this number.
#[test]
fn every_processor_packs_the_same_bytes() {
    let mut all = Vec::new();
    for (packer, _, strips) in (0..100).map(bundled) {
        let mut packer = packer();
        strips.iter().for_each(|strip| packer.pack(strip, &mut all));
    }
    assert_eq!(XxHash3_64::oneshot(&all), 894_431_865_739_835_028);
}

#[test]
fn each_group_has_its_own_prediction() {
    // One is a cubic in time and noise down the layers, and the other is the opposite.
    let (mut rng, mut packer) = (Rng::with_seed(0), Packer::new(2, 32));
    let mut noise = |count| Vec::from_iter((0..count).map(|_| f64::from(rng.u32(..))));
    let fixed = noise(32 * 8);
    for time in 0..20 {
        let (top, cubic) = (noise(8), f64::from(time * time * time));
        let sloping = (0..32 * 8).map(|at| top[at % 8] + (at / 8) as f64);
        let strip = Vec::from_iter(fixed.iter().map(|x| x + cubic).chain(sloping));
        // Two layers are sent in full, and the others take about a bit an element.
        let most = 2 * 64 + 2 * 64;
        assert!(packed(&mut packer, &strip).len() <= most || time < 7, "time {time}");
    }
}

#[test]
fn a_run_predicts_its_own_next_cells() {
    let (mut rng, mut packer) = (Rng::with_seed(0), Packer::of(vec![[64; 8]], 4));
    let starts = Vec::from_iter((0..4 * 8).map(|_| f64::from(rng.u32(..))));
    let cubic = |at: usize| starts[at % 32] + (at / 32).pow(3) as f64;
    // Four cells are sent in full, and the others take under two bits an element.
    let most = 4 * 32 * 8 + 60 * 32 / 4;
    assert!(packed(&mut packer, &Vec::from_iter((0..64 * 32).map(cubic))).len() <= most);
}

#[test]
fn timeless_strips_come_back_in_any_order() {
    for seed in 0..100 {
        let (packer, _, strips) = bundled(seed);
        let (mut writer, mut reader) = (packer().timeless(), packer().timeless());
        let mut kept = Vec::from_iter(strips.iter().map(|it| (it, packed(&mut writer, it))));
        Rng::with_seed(seed).shuffle(&mut kept);
        for (strip, bytes) in kept {
            let mut back = vec![7.0; strip.len()];
            reader.unpack(&mut &bytes[..], &mut back).unwrap();
            assert_eq!(bits(&back), bits(strip), "seed {seed}");
        }
    }
}
