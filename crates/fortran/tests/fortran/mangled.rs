//! A mangled source is refused with a line, or traced. It never panics or hangs.

use crate::harness::*;
use fastrand::Rng;

const WORDS: [&str; 24] = [
    "(",
    ")",
    ",",
    ":",
    "::",
    "=",
    "=>",
    "*",
    "**",
    "%",
    "'",
    "&",
    ";",
    "\n",
    "0",
    "-1",
    "2147483647",
    "99999999999",
    "x",
    "y",
    ".and.",
    "end",
    "\u{e9}",
    "\t",
];

/// Most mistakes only change a word or move a line, so that the parser lets them through.
fn mangle(rng: &mut Rng, text: &str) -> String {
    let is_word = |c: char| c.is_ascii_alphanumeric() || c == '_';
    let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
    for _ in 0..rng.u8(1..4) {
        let (at, other) = (rng.usize(..lines.len()), rng.usize(..lines.len()));
        let words = |line: &str| {
            Vec::from_iter(
                line.split(|c| !is_word(c)).filter(|word| !word.is_empty()).map(str::to_owned),
            )
        };
        let (own, near) =
            (words(&lines[at]), words(&lines[(at + rng.usize(..3)).min(lines.len() - 1)]));
        match (rng.u8(..10), rng.choice(own), rng.choice(near)) {
            (0, ..) => lines[at].clear(),
            (1, ..) => lines[at] = lines[other].clone(),
            (2..=4, Some(word), _) => {
                lines[at] = lines[at].replacen(&word, rng.choice(WORDS).unwrap(), 1)
            }
            (_, Some(word), Some(new)) => {
                let places = Vec::from_iter(lines[at].match_indices(&word).map(|(place, _)| place));
                let place = rng.choice(places).unwrap();
                lines[at].replace_range(place..place + word.len(), &new);
            }
            _ => {}
        }
    }
    lines.join("\n")
}

#[test]
fn mangled_sources_are_traced_or_refused() {
    let (free, fixed) = (include_str!("features.f90"), include_str!("fixed.f"));
    let (modules, cases) = free.split_at(free.find("subroutine case_").unwrap());
    let cases = Vec::from_iter(
        cases.split("subroutine case_").skip(1).map(|rest| format!("subroutine case_{rest}")),
    );
    let options = Options {
        means_turns: true,
        most: vec![(String::new(), 4)],
        most_statements: 20_000,
        ..Options::default()
    };
    let (mut traced, mut panicked) = (0, Vec::new());
    for seed in seeds(0..2500) {
        let rng = &mut Rng::with_seed(seed);
        let (case, is_fixed) = rng
            .choice(&cases)
            .filter(|_| rng.u8(..8) > 0)
            .map_or((fixed, true), |case| (case, false));
        let name = case
            .to_lowercase()
            .split("subroutine ")
            .nth(1)
            .unwrap()
            .split('(')
            .next()
            .unwrap()
            .to_owned();
        let text =
            mangle(rng, &[if case.contains("use shapes") { modules } else { "" }, case].concat());
        let mode = rng.choice([Mode::Traced, Mode::Known, Mode::Columns]).unwrap();
        let outcome = std::panic::catch_unwind(|| {
            let source = Source::parse(
                "t.f90",
                &text,
                &Reading { fixed: Some(is_fixed), ..Reading::default() },
            )?;
            run_case(&source.into(), &options, &name, mode)
        });
        match outcome {
            Ok(Ok(_)) => traced += 1,
            Ok(Err(message))
                if ["t.f90:", &name, "not finite"].iter().any(|word| message.contains(word)) => {}
            Ok(Err(message)) => panicked.push(format!("seed {seed}: {message}")),
            Err(_) => panicked.push(format!("seed {seed} panicked")),
        }
    }
    assert!(panicked.is_empty(), "{}", panicked.join("\n"));
    assert!(traced > 100, "only {traced} were traced");
}
