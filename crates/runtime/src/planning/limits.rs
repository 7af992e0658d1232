//! The limits on one sum and one message, which a program shows before it runs.

use crate::Error;
use ebbtide_comm::{MOST_ELEMENTS, MOST_TOTALS};
use ebbtide_ir::{Op, RankProgram};
use rustc_hash::FxHashMap;

pub(super) fn check(RankProgram { main, tables }: &RankProgram) -> Result<(), Error> {
    let (mut constants, mut first) = (FxHashMap::default(), None);
    main.visit(&mut |inst| {
        let (what, asked, most) = match inst.op {
            Op::Const(ref numbers) if numbers.len() == 1 => {
                constants.insert(inst.outs[0], numbers[0] as usize);
                return;
            }
            Op::StartSum { totals, .. } => ("totals in one sum", totals, MOST_TOTALS),
            Op::Send(_) if let Some(&count) = constants.get(&inst.args[3]) => {
                ("elements in one message", count, MOST_ELEMENTS)
            }
            _ => return,
        };
        if asked > most {
            let line = &tables.sites[inst.site.line as usize];
            first.get_or_insert(format!(
                "there can be at most {most} {what}, not {asked}; divide the array (at {line})"
            ));
        }
    });
    first.map_or(Ok(()), |message| Err(Error::Invalid(message)))
}
