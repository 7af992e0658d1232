//! Which strips a tile trades with which ranks. Tiles may be any rectangles, and narrower than the
//! halo, so strips are found by intersecting them.

use super::Tile;
use crate::array::whole;
use crate::{Comm, Traced};
use ebbtide_ir::{Span, Type};
use std::ops::Range;

#[derive(Debug)]
pub(super) struct Halo(Vec<Trade>);

/// One strip each way between this tile and another, or one of its periodic images.
#[derive(Debug)]
struct Trade {
    peer: usize,
    /// Places in this rank's padded field.
    outgoing: [Span; 2],
    incoming: [Span; 2],
    /// Tags number the images, so the peer's tag for this one mirrors this rank's for the peer.
    outgoing_tag: usize,
    incoming_tag: usize,
}

impl Halo {
    pub fn plan(
        tiles: &[Tile],
        rank: usize,
        shape: [usize; 2],
        periodic: [bool; 2],
        width: usize,
    ) -> Self {
        let laps = [0, 1].map(|i| if periodic[i] { width.div_ceil(shape[i]) as isize } else { 0 });
        let images: Vec<[isize; 2]> = (-laps[0]..=laps[0])
            .flat_map(|y| (-laps[1]..=laps[1]).map(move |x| [y, x]))
            .map(|[y, x]| [y * shape[0] as isize, x * shape[1] as isize])
            .collect();
        let (own, mut trades) = (&tiles[rank], Vec::new());
        for (tag, &[y, x]) in images.iter().enumerate() {
            for (peer, tile) in tiles.iter().enumerate() {
                let along_y = overlaps(&own.y, &tile.y, y, width);
                let along_x = overlaps(&own.x, &tile.x, x, width);
                if let (Some(rows), Some(columns)) = (along_y, along_x)
                    && (peer, y, x) != (rank, 0, 0)
                {
                    trades.push(Trade {
                        peer,
                        outgoing: [rows.0, columns.0],
                        incoming: [rows.1, columns.1],
                        outgoing_tag: images.len() - 1 - tag,
                        incoming_tag: tag,
                    });
                }
            }
        }
        Self(trades)
    }

    /// Fills the halos of padded fields, each of which has a collective call of its own. All
    /// strips are sent before any is awaited.
    pub fn exchange(&self, calls: &[Comm], mut fields: Vec<Traced>) -> Vec<Traced> {
        let mut own_strips = Vec::new();
        for (call, &field) in calls.iter().zip(&fields) {
            for trade in &self.0 {
                if trade.peer == call.rank() {
                    let mirror = self.0.iter().find(|other| {
                        (other.peer, other.outgoing_tag) == (trade.peer, trade.incoming_tag)
                    });
                    let mirror = mirror.expect("images come in pairs");
                    own_strips.push(field.slice(&region(field, mirror.outgoing)));
                } else {
                    let strip = field.slice(&region(field, trade.outgoing));
                    call.send(strip, trade.peer, trade.outgoing_tag);
                }
            }
        }
        let mut own_strips = own_strips.into_iter();
        for (call, field) in calls.iter().zip(&mut fields) {
            for trade in &self.0 {
                let place = region(*field, trade.incoming);
                let strip = if trade.peer == call.rank() {
                    own_strips.next().expect("cut above")
                } else {
                    let shape: Vec<_> = place.iter().map(|span| span.len).collect();
                    call.recv(&Type::new(field.dtype(), &shape), trade.peer, trade.incoming_tag)
                        .data
                };
                *field = field.update(&place, strip, false);
            }
        }
        fields
    }
}

/// Along one axis, the own cells in the other's halo and the other's cells in the own halo, as
/// places in the own padded field. The other is moved by `shift` first.
fn overlaps(
    own: &Range<usize>,
    other: &Range<usize>,
    shift: isize,
    width: usize,
) -> Option<(Span, Span)> {
    let (len, width) = (own.len() as isize, width as isize);
    let start = other.start as isize + shift - own.start as isize + width;
    let end = start + other.len() as isize;
    let span =
        |start: isize, end: isize| (start < end).then(|| (start as usize..end as usize).into());
    span((start - width).max(width), (end + width).min(width + len))
        .zip(span(start.max(0), end.min(len + 2 * width)))
}

fn region(field: Traced, cells: [Span; 2]) -> Vec<Span> {
    let shape = field.shape();
    [&whole(&shape[..shape.len() - 2]), &cells[..]].concat()
}
