//! What a rank holds at a boundary, and its stored form.
//!
//! Each part starts with the build and its rank's fingerprint. The fixed values or a [`Moving`]
//! follow, and after that the ledger's rows that were on disk.

use super::ledger::{Entry, Ledger};
use super::link::Crossing;
use crate::{BUILD, Part};
use ebbtide_comm::{Disk, Packed};
use ebbtide_ir::Array;
use ebbtide_persist::damaged;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;

pub struct Saved {
    /// Of the rank's program: no other may resume from this.
    pub fingerprint: [u8; 32],
    pub fixed: Packed,
    pub moving: Moving,
}

#[derive(Serialize, Deserialize)]
pub struct Moving {
    /// The state, and what the step before it kept. A reversal saves none that it can recompute.
    pub values: Option<Packed>,
    pub adjoint: Packed,
    pub crossing: Crossing,
    /// The phases up to the one that is under way.
    pub phases: Vec<SavedPhase>,
    /// The steps that have been run, recomputed and reversed.
    pub counts: [u64; 3],
    /// The record of messages, as the endpoint stores it.
    pub record: Vec<u8>,
    pub ledger: Ledger,
}

#[derive(Serialize, Deserialize)]
pub struct SavedPhase {
    pub steps: u64,
    pub kept: Vec<Array>,
    pub start: Crossing,
}

impl Saved {
    pub fn write(&self, part: Part, disk: &dyn Disk, out: &mut dyn io::Write) -> io::Result<()> {
        put(&(BUILD, self.fingerprint), out)?;
        match part {
            Part::Fixed => put(&self.fixed, out),
            Part::Moving => {
                put(&self.moving, out)?;
                self.moving.ledger.spilled(disk, |entry| put(&entry, out))
            }
        }
    }
}

/// Reads a part, and gives the rows that follow it, each decoded when it is asked for.
pub fn read<T: DeserializeOwned>(
    mut bytes: &[u8],
    fingerprint: [u8; 32],
) -> io::Result<(T, impl Iterator<Item = io::Result<Entry>>)> {
    if take::<(u64, [u8; 32])>(&mut bytes)? != (BUILD, fingerprint) {
        return Err(damaged("it was written by another program or another build"));
    }
    let part = take(&mut bytes)?;
    Ok((part, std::iter::from_fn(move || (!bytes.is_empty()).then(|| take(&mut bytes)))))
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> io::Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(damaged)?;
    *bytes = rest;
    Ok(value)
}

fn put(value: &impl Serialize, out: &mut dyn io::Write) -> io::Result<()> {
    /// Keeps the writer's own error, which postcard would replace by a vague one.
    struct Keeping<'a>(&'a mut dyn io::Write, Option<io::Error>);

    impl io::Write for Keeping<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.1 = self.0.write_all(bytes).err();
            if self.1.is_some() { Err(io::ErrorKind::Other.into()) } else { Ok(bytes.len()) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    let mut out = Keeping(out, None);
    let written = postcard::to_io(value, &mut out).map(drop);
    written.map_err(|error| out.1.unwrap_or_else(|| io::Error::other(error)))
}
