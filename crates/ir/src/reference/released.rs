//! Converts what release 0.2.0 stored of the comparison.

use super::{Reference, Standing};
use crate::Op;
use crate::classes::each_mut;

/// It stored only the words.
pub(super) fn standing(text: &str) -> Standing {
    let own = "not compared in the terms that are each rank's own. The rest is ";
    let beginnings = [
        ("proved", Standing::Shown),
        ("compared", Standing::Shown),
        ("not compared with fewer ranks", Standing::NoReference),
        ("not compared with one rank", Standing::Short),
        ("not compared, since a check failed", Standing::Short),
        ("undecided", Standing::Short),
    ];
    let text = text.strip_prefix(own).unwrap_or(text);
    let found = beginnings.into_iter().find(|(beginning, _)| text.starts_with(beginning));
    found.map_or(Standing::Waived, |(_, standing)| standing)
}

impl Reference {
    /// It marked an excused check by a NUL before its message.
    pub(crate) fn convert_released_checks(&mut self) {
        let fallbacks = self.fallbacks.iter_mut().flat_map(|division| &mut division.ranks);
        for rank in self.ranks.iter_mut().chain(fallbacks) {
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
