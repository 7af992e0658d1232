//! What a client works out once for all the jobs that share a program.

use ebbtide_ir::ClassedProgram;
use ebbtide_protocol::Upload;
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_runtime::{Forecast, Options, Tensor};
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};

/// It serves one set of options. Its owner says when the program or an input has changed.
#[derive(Default)]
pub struct Memo {
    program: OnceLock<(Upload, Vec<u8>)>,
    forecast: OnceLock<Option<Forecast>>,
    inputs: Mutex<BTreeMap<String, Upload>>,
    traffic: Mutex<Traffic>,
}

/// The bytes of programs and inputs that a client has dealt with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Traffic {
    pub hashed_bytes: u64,
    pub sent_bytes: u64,
}

impl Memo {
    pub fn input(&self, name: &str, input: &Tensor) -> Upload {
        let known = self.inputs.lock().unwrap().get(name).copied();
        known.unwrap_or_else(|| {
            let upload = self.hash(bytemuck::cast_slice(&input.elements));
            self.inputs.lock().unwrap().insert(name.into(), upload);
            upload
        })
    }

    pub fn forget(&self, input: &str) {
        self.inputs.lock().unwrap().remove(input);
    }

    pub fn forget_program(&mut self) {
        (self.program, self.forecast) = Default::default();
    }

    pub fn traffic(&self) -> Traffic {
        *self.traffic.lock().unwrap()
    }

    pub(super) fn program(&self, program: &ClassedProgram) -> &(Upload, Vec<u8>) {
        self.program.get_or_init(|| {
            let bytes = PROGRAM.encode(program);
            (self.hash(&bytes), bytes)
        })
    }

    pub(super) fn forecast(&self, program: &ClassedProgram, options: &Options) -> Option<Forecast> {
        self.forecast.get_or_init(|| Forecast::new(program, options)).clone()
    }

    pub(super) fn count_sent(&self, bytes: &[u8]) {
        self.traffic.lock().unwrap().sent_bytes += bytes.len() as u64;
    }

    fn hash(&self, bytes: &[u8]) -> Upload {
        self.traffic.lock().unwrap().hashed_bytes += bytes.len() as u64;
        Upload::of(bytes)
    }
}
