//! Lists of arrays in a checkpoint, some of which may be a block's fields.
//!
//! A list has only the places of its fields. Their cells are in [`shards`](super::shards).

use super::OnBlock;
use crate::rank::saved::Reader;
use ebbtide_blocks::{Fault, Field, Stored};
use ebbtide_comm::items::{put, take};
use ebbtide_comm::packed;
use ebbtide_ir::Array;
use ebbtide_persist::damaged;
use std::io::{self, Write};

impl OnBlock {
    /// Makes an array fit for [`write`], on any thread.
    pub fn store(&mut self, array: &mut Array) -> Result<(), Fault> {
        self.settle(array)?;
        if let Some(field) = array.held::<Field>() {
            *array = Array::holding(self.engine.store(field)?);
        }
        Ok(())
    }

    /// A field from the [`bytes`](Stored::bytes) that `fill` gives.
    pub fn reload(
        &mut self,
        layers: usize,
        fill: impl FnOnce(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Array> {
        let mut filled = Ok(());
        let field = self.engine.reload(layers, |bytes| filled = fill(bytes));
        filled.and(field.map(Array::holding).map_err(|_| io::ErrorKind::Interrupted.into()))
    }
}

pub fn write(arrays: &[Array], out: &mut dyn Write) -> io::Result<()> {
    let fields = || arrays.iter().enumerate().filter_map(|(at, x)| Some((at, x.held::<Stored>()?)));
    put(&Vec::from_iter(fields().map(|(at, field)| (at, field.layers()))), out)?;
    packed::write(arrays, out)
}

pub fn read(from: &mut Reader, mut block: Option<&mut OnBlock>) -> io::Result<Vec<Array>> {
    let (fields, mut arrays) = (take::<Vec<(usize, usize)>>(from)?, packed::read(from)?);
    let wrong = || damaged("a field is not one of this block's");
    for (at, layers) in fields {
        let (block, place) = block.as_deref_mut().zip(arrays.get_mut(at)).ok_or_else(wrong)?;
        let field = block.engine.restore(from.shards.next(&block.own, layers)?, layers);
        *place = Array::holding(field.map_err(io::Error::other)?);
    }
    Ok(arrays)
}
