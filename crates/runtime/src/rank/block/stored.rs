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
    let is_field = |&at: &usize| arrays[at].held::<Stored>().is_some();
    put(&Vec::from_iter((0..arrays.len()).filter(is_field)), out)?;
    packed::write(arrays, out)
}

pub fn read(from: &mut Reader) -> io::Result<Vec<Array>> {
    let (fields, mut arrays) = (take::<Vec<usize>>(from)?, packed::read(from)?);
    for at in fields {
        let found = arrays.get_mut(at).zip(from.fields.pop_front());
        let (place, field) = found.ok_or_else(|| damaged("a field is in no shard"))?;
        *place = field;
    }
    Ok(arrays)
}
