//! A job as its user holds it, and as it travels.

use crate::Memo;
use ebbtide_ir::ClassedProgram;
use ebbtide_protocol::{Error, InputSpec, Layout, Names, Result, Spec, limits, random};
use ebbtide_runtime::{Options, Tensor};
use ebbtide_store::Hash;
use rayon::prelude::*;
use std::collections::BTreeMap;

pub struct Submission<'a> {
    pub program: &'a ClassedProgram,
    pub inputs: BTreeMap<&'a str, &'a Tensor>,
    pub options: Options,
    pub layout: Layout,
    /// Computes again, even if a result is saved.
    pub fresh: bool,
    pub series: Option<String>,
    pub inputs_name: Option<&'a str>,
    pub memo: &'a Memo,
}

pub struct EncodedJob<'a> {
    pub spec: Spec,
    /// Inputs are copied only if the cluster lacks them.
    pub contents: BTreeMap<Hash, &'a [u8]>,
    pub(crate) memo: &'a Memo,
}

impl<'a> Submission<'a> {
    pub fn encode(&self, detached: bool) -> Result<EncodedJob<'a>> {
        let Self { program, inputs, options, layout, fresh, series, inputs_name, memo } = self;
        if options.max_recompute.is_nan() {
            return Err(Error::Rejected("max_recompute must be a number".into()));
        }
        let lend = |(name, input): (&&str, &&'a Tensor)| {
            let bytes: &[u8] = bytemuck::cast_slice(&input.elements);
            let what = format!("bytes in input {name:?}");
            limits::check(&what, bytes.len() as u64, limits::BLOB_BYTES)?;
            Ok((memo.input(name, input), bytes))
        };
        let forecast = || memo.forecast(program, options);
        let ((encoded, forecast), elements) = rayon::join(
            || rayon::join(|| memo.program(program), forecast),
            || inputs.par_iter().map(lend).collect::<Result<Vec<_>>>(),
        );
        let elements = elements?;
        let describe = |((&name, input), &(upload, _)): ((&&str, &&Tensor), _)| {
            (name.into(), InputSpec { shape: input.shape.clone(), upload })
        };
        let spec = Spec {
            program: encoded.0,
            ranks: program.ranks.len() as u32,
            inputs: inputs.iter().zip(&elements).map(describe).collect(),
            // JSON has no infinity.
            options: Options {
                max_recompute: options.max_recompute.min(f64::MAX),
                ..options.clone()
            },
            layout: layout.clone(),
            forecast,
            fresh: fresh.then(random),
            detached,
            request: Some(random()),
            series: series.clone(),
            names: Names::fitted(program.notes.get("model").map(|name| &**name), *inputs_name),
            numerics: ebbtide_runtime::NUMERICS_VERSION,
            planned_bytes: 0,
        };
        spec.check()?;
        let contents = elements.into_iter().chain([(encoded.0, &encoded.1[..])]);
        Ok(EncodedJob {
            spec,
            contents: contents.map(|(upload, bytes)| (upload.hash, bytes)).collect(),
            memo,
        })
    }
}
