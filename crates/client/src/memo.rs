//! What a client works out once for all the jobs that share a program.

use crate::Given;
use ebbtide_ir::ClassedProgram;
use ebbtide_protocol::Result;
use ebbtide_protocol::parts::{self, Digest, PART_BYTES};
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_runtime::{Forecast, Options};
use ebbtide_store::Hash;
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

/// It serves one set of options. Its owner says when the program or an input has changed.
#[derive(Default)]
pub struct Memo {
    program: OnceLock<(Arc<Hashed>, Vec<u8>)>,
    older_program: OnceLock<Result<(Arc<Hashed>, Vec<u8>)>>,
    forecast: OnceLock<Option<Forecast>>,
    inputs: Mutex<BTreeMap<String, Arc<Hashed>>>,
    traffic: Mutex<Traffic>,
}

/// The bytes of programs and inputs that a client has dealt with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Traffic {
    pub hashed_bytes: u64,
    pub sent_bytes: u64,
}

pub struct Hashed {
    pub digest: Digest,
    /// Of an input's elements as doubles. Unless it is streamed, that is its upload's hash.
    pub checksum: Hash,
}

impl Memo {
    pub fn input(&self, name: &str, input: Given) -> Result<Arc<Hashed>> {
        if let Some(known) = self.inputs.lock().unwrap().get(name) {
            return Ok(known.clone());
        }
        let hashed = match input {
            Given::Held(tensor) => self.hash(bytemuck::cast_slice(&tensor.elements)),
            Given::Streamed(stream) => {
                let hashed = stream.hash(name)?;
                self.traffic.lock().unwrap().hashed_bytes += hashed.digest.upload.len;
                hashed
            }
        };
        self.inputs.lock().unwrap().insert(name.into(), hashed.clone());
        Ok(hashed)
    }

    pub fn forget(&self, input: &str) {
        self.inputs.lock().unwrap().remove(input);
    }

    pub fn forget_program(&mut self) {
        (self.program, self.older_program, self.forecast) = Default::default();
    }

    pub fn traffic(&self) -> Traffic {
        *self.traffic.lock().unwrap()
    }

    pub(super) fn program(&self, program: &ClassedProgram) -> &(Arc<Hashed>, Vec<u8>) {
        self.program.get_or_init(|| {
            let bytes = PROGRAM.encode(program);
            (self.hash(&bytes), bytes)
        })
    }

    pub(super) fn older_program(&self, newest: &[u8]) -> Result<&(Arc<Hashed>, Vec<u8>)> {
        let older =
            || crate::formats::for_last_release(&PROGRAM, newest).map(|it| (self.hash(&it), it));
        self.older_program.get_or_init(older).as_ref().map_err(Clone::clone)
    }

    pub(super) fn forecast(&self, program: &ClassedProgram, options: &Options) -> Option<Forecast> {
        self.forecast.get_or_init(|| ebbtide_runtime::forecast(program, options)).clone()
    }

    pub(super) fn count_sent(&self, bytes: &[u8]) {
        self.traffic.lock().unwrap().sent_bytes += bytes.len() as u64;
    }

    pub(super) fn hash(&self, bytes: &[u8]) -> Arc<Hashed> {
        let (len, all) = (bytes.len() as u64, bytes.par_chunks(PART_BYTES as usize));
        self.traffic.lock().unwrap().hashed_bytes += len;
        let digest = match all.len() {
            0 | 1 => Digest::of_one_part(bytes),
            _ => {
                Digest::new(len, all.enumerate().map(|(n, it)| parts::leaf(n as u64, it)).collect())
            }
        };
        Arc::new(Hashed { checksum: digest.upload.hash, digest })
    }
}
