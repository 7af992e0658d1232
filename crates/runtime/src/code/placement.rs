//! The part of a selection from an input that lies in one block.

use ebbtide_blocks::Area;
use ebbtide_ir::{Pick, Selection, Span};

/// `corner` is the place in the selection of the frame's corner. Also gives the part's own area.
pub fn part_in(held: &Area, selection: &[Pick], corner: [isize; 2]) -> (Selection, Area) {
    let (layers, map) = selection.split_last_chunk::<2>().expect("it is of a map");
    let extent =
        |axis: usize| -corner[axis] as i32..(map[axis].count() as isize - corner[axis]) as i32;
    let area = held.meet(&Area { rows: extent(0), columns: extent(1) });
    let cut = [0, 1].map(|axis| {
        let cells = [&area.rows, &area.columns][axis];
        let (first, len) = ((cells.start - extent(axis).start) as usize, cells.len());
        match &map[axis] {
            pick @ &Pick::Span(span) => Pick::Span(Span { start: pick.index(first), len, ..span }),
            Pick::List(list) => Pick::List(list.iter().skip(first).take(len).copied().collect()),
        }
    });
    (layers.iter().cloned().chain(cut).collect(), area)
}
