//! Finds the ranks that a part of a model works with.

use super::Comm;
use ebbtide_ir::Group;
use std::cell::RefCell;

thread_local! {
    /// For each group, the first of its communicators to be used, while that is being asked.
    static USED: RefCell<Option<Vec<Comm>>> = const { RefCell::new(None) };
}

pub(super) fn note_use(comm: &Comm) {
    USED.with_borrow_mut(|used| {
        if let Some(used) = used
            && used.iter().all(|known| known.group != comm.group)
        {
            used.push(comm.clone());
        }
    });
}

/// Traces `part`, and gives communicators that together span all those that it has used.
pub(crate) fn teams_of<T>(part: impl FnOnce() -> T) -> (T, Vec<Comm>) {
    let earlier = USED.replace(Some(Vec::new()));
    let made = part();
    let used = USED.replace(earlier).unwrap_or_default();
    used.iter().for_each(note_use);
    match used.iter().find(|comm| comm.group == Group::All) {
        Some(all) => (made, vec![Comm::of_all(all.rank, all.size)]),
        None => (made, used),
    }
}
