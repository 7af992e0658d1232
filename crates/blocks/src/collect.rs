//! Brings a whole field to the first block, which alone keeps records and gradients.

use crate::post::{COLLECTED, Header, Label};
use crate::{Block, Cells, Fault, Field};
use ebbtide_ir::Array;

impl Block {
    /// As [`export`](Self::export), but every other block gets `None`, and holds no more than its part.
    pub fn collect(&mut self, field: &Field, cells: Cells) -> Result<Option<Array>, Fault> {
        let Some(peers) = self.team.as_ref().map(|team| team.peers.clone()) else {
            return Ok(self.export(std::slice::from_ref(field), cells)?.pop());
        };
        // Until the first block has come this far, parts would only pile up there.
        let arrival = self.fill(Array::default());
        let arrival = self.checksum(&arrival);
        self.wait(&arrival)?;
        let division = self
            .team
            .as_ref()
            .expect("it has peers")
            .course
            .itinerary
            .division(self.layout.division)
            .clone();
        let (stored, sweep, part) = (self.store(field)?, self.submitted, COLLECTED);
        let header = Header { sweep, part, digest: self.team.as_ref().map_or(0, |x| x.digest) };
        let mut own = header.bytes().to_vec();
        (0..field.layers()).for_each(|layer| own.extend(stored.layer(layer, cells).as_bytes()));
        if peers.block > 0 {
            peers.post.send(0, &own);
            return Ok(None);
        }
        let ([rows, columns], mut own) = (self.layout.frame, Some(own));
        let mut dense = Array::scratch(field.layers() * rows * columns);
        for from in 0..peers.division.blocks() {
            let message =
                own.take().map_or_else(|| self.receive(Label { from, sweep, part }), Ok)?;
            let (mut rest, area) = (header.body(&message)?, division.own(from));
            for plane in dense.make_mut().chunks_mut(rows * columns) {
                for y in area.rows.clone() {
                    let first = y as usize * columns + area.columns.start as usize;
                    let row = bytemuck::cast_slice_mut(&mut plane[first..][..area.columns.len()]);
                    row.copy_from_slice(rest.split_off(..row.len()).ok_or(Fault::Diverged)?);
                }
            }
        }
        Ok(Some(dense))
    }

    fn receive(&mut self, label: Label) -> Result<Vec<u8>, Fault> {
        loop {
            self.threads.ended()?;
            match self.threads.take(label) {
                Some(message) => return Ok(message),
                None => self.threads.await_news(),
            }
        }
    }
}
