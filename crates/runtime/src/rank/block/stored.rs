//! Lists of arrays in a checkpoint, some of which may be a block's fields.
//!
//! A list has only the places of its fields. Their cells are in [`shards`](super::shards).

use crate::rank::saved::Reader;
use ebbtide_blocks::Stored;
use ebbtide_comm::items::{put, take};
use ebbtide_comm::packed;
use ebbtide_ir::Array;
use ebbtide_persist::damaged;
use std::io::{self, Write};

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
