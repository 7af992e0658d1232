//! Converts what release 0.2.0 stored of the comparison.

use super::{OutputStanding, RankCheck, Reference, Standing};
use crate::Op;
use crate::classes::each_mut;

/// It stored only the words.
pub(super) fn rank_check(text: &str) -> RankCheck {
    let headings = [
        (", but for the output", OutputStanding::Unproved),
        (", which has other numbers for the output", OutputStanding::Differing),
    ];
    let exceptions = headings.into_iter().flat_map(|(heading, standing)| {
        let (_, list) = text.split_once(heading).unwrap_or_default();
        list.split('`').skip(1).step_by(2).map(move |output| (output.into(), standing))
    });
    RankCheck { exceptions: exceptions.collect(), ..standing(text).saying(text) }
}

fn standing(text: &str) -> Standing {
    let own = "not compared in the terms that are each rank's own. The rest is ";
    let beginnings = [
        ("proved", Standing::Shown),
        ("compared", Standing::Shown),
        ("not compared with fewer ranks", Standing::Short),
        ("not compared with one rank", Standing::Short),
        ("not compared, since a check failed", Standing::Short),
        ("not compared, since an earlier version", Standing::Short),
        ("undecided", Standing::Short),
        ("nothing to compare", Standing::NoSharedMisfit),
        ("not compared, since the model says that its terms", Standing::NoSharedMisfit),
    ];
    let text = text.strip_prefix(own).unwrap_or(text);
    let found = beginnings.into_iter().find(|(beginning, _)| text.starts_with(beginning));
    found.map_or(Standing::Waived, |(_, standing)| standing)
}

impl Reference {
    /// It marked an excused check by a NUL before its message.
    pub(crate) fn convert_released_checks(&mut self) {
        for rank in &mut self.ranks {
            each_mut(&mut rank.main, &mut |inst| {
                if let Op::Check { message } = &mut inst.op
                    && let Some(said) = message.strip_prefix('\0')
                {
                    *message = said.into();
                    self.excused_checks.insert(message.clone());
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Notes, OutputStanding, RankCheck};

    #[test]
    fn a_program_from_before_the_comparison_falls_short() {
        assert_eq!(RankCheck::of(&Notes::new(), 4).standing, crate::Standing::Short);
        assert_eq!(RankCheck::of(&Notes::new(), 1).standing, crate::Standing::Waived);
    }

    #[test]
    fn released_words_become_verdicts_that_outlast_a_new_wording() {
        let differing = "compared with a run on 1 rank, which has other numbers for the output `b`";
        let own = "not compared, since the model says that its terms are each rank's own";
        for (text, unchecked, differing) in [
            ("proved", "", ""),
            ("proved, but for the outputs `a`, `c`", "ac", ""),
            (differing, "", "b"),
            ("nothing to compare, since the model has no misfit", "abc", ""),
            (own, "abc", ""),
        ] {
            let mut notes = Notes::from([("rank_check".into(), text.into())]);
            RankCheck { text: "reworded".into(), ..RankCheck::of(&notes, 4) }.note_in(&mut notes);
            let (check, outputs) = (RankCheck::of(&notes, 4), ["a", "b", "c"].into_iter());
            assert_eq!(
                String::from_iter(outputs.clone().filter(|x| check.passes_over(x))),
                unchecked
            );
            let differs = |x: &&str| check.exceptions.get(*x) == Some(&OutputStanding::Differing);
            assert_eq!(String::from_iter(outputs.filter(differs)), differing);
        }
    }
}
