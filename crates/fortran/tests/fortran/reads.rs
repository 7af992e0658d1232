//! Seeded formats, and records that fit them more or less.

use crate::harness::*;
use fastrand::Rng;

const NUMBERS: [&str; 14] = [
    "1",
    "-25",
    "+7",
    "1.5",
    "-.25",
    "3.",
    "12e1",
    "1.5d-2",
    "2.5+1",
    "1.25E+002",
    "",
    "1 2",
    "-",
    "x",
];

fn one_of<'a>(rng: &mut Rng, items: &[&'a str]) -> &'a str {
    items[rng.usize(..items.len())]
}

/// An edit for reals, and some text for it.
fn field(rng: &mut Rng) -> (String, String) {
    let (width, decimals) = (rng.usize(9..13), rng.u8(..4));
    let letters = one_of(rng, &["f", "e", "d", "g", "es", "en", "F", "ES"]);
    let has_exponent = letters.starts_with(['e', 'E', 'g']) && rng.bool();
    let edit = format!("{letters}{width}.{decimals}{}", if has_exponent { "e3" } else { "" });
    // Only now and then is it no number.
    let end = NUMBERS.len() - usize::from(rng.u8(..8) > 0);
    let number = one_of(rng, &NUMBERS[..end]);
    (edit, if rng.bool() { format!("{number:>width$}") } else { format!("{number:<width$}") })
}

fn formatted(rng: &mut Rng) -> (String, String) {
    let (mut edits, mut text) = (Vec::new(), String::new());
    for _ in 0..rng.u8(1..4) {
        let (edit, own) = field(rng);
        let (edit, own) = match rng.u8(..7) {
            0 => (format!("2x, {edit}"), format!("ab{own}")),
            1 => (format!("2{edit}"), own.repeat(2)),
            2 => (format!("2(1x, {edit})"), format!("9{own}").repeat(2)),
            3 => (format!("{edit} /"), own + "\n"),
            _ => (edit, own),
        };
        edits.push(edit);
        text += &own;
    }
    (format!("'({})'", edits.join(", ")), text + "\n")
}

fn listed(rng: &mut Rng) -> (String, String) {
    let mut item = |_| {
        let value = one_of(rng, &[&NUMBERS[..12], &["2*3", "2*", "/"]].concat());
        format!("{value}{}", one_of(rng, &[" ", ",", " , ", "\n"]))
    };
    ("*".into(), String::from_iter((0..4).map(&mut item)) + "\n")
}

/// What a READ leaves after it fails is up to the compiler, so then only the kind of failure counts.
fn case(name: &str, seed: u64) -> String {
    let rng = &mut Rng::with_seed(seed);
    let (format, text) = if rng.u8(..3) == 0 { listed(rng) } else { formatted(rng) };
    let lines = Vec::from_iter(text.repeat(rng.usize(1..4)).lines().map(|x| format!("'{x}'")));
    format!(
        "subroutine {name}(x, y)
        real(8) :: x(64), y(400); character(120) :: lines({})
        lines = [character(120) :: {}]; y(2:9) = 7
        read (lines, {format}, iostat=i) y(2:{})
        if (i /= 0) y(2:9) = sign(1, i)
        end\n",
        lines.len(),
        lines.join(", "),
        rng.u8(2..8)
    )
}

#[test]
fn random_reads_give_the_values_of_gfortran() {
    compare_seeded(2300..2500, &[Mode::Known], case);
}
