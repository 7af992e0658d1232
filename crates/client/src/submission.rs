//! A job as its user holds it, and as it travels.

use crate::memo::Hashed;
use crate::{Memo, Stream};
use ebbtide_ir::ClassedProgram;
use ebbtide_protocol::{
    Case, Error, InputSpec, Kind, Layout, Names, Result, Search, Spec, Streamed, random,
};
use ebbtide_runtime::{Goal, Options, Tensor};
use ebbtide_store::Hash;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;

/// An input's elements.
#[derive(Clone, Copy)]
pub enum Given<'a> {
    Held(&'a Tensor),
    Streamed(&'a Stream),
}

impl<'a> Given<'a> {
    pub fn shape(self) -> &'a [usize] {
        let (Self::Held(Tensor { shape, .. }) | Self::Streamed(Stream { shape, .. })) = self;
        shape
    }
}

pub struct Submission<'a> {
    pub program: &'a ClassedProgram,
    pub inputs: BTreeMap<&'a str, Given<'a>>,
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
    pub(crate) contents: BTreeMap<Hash, Content<'a>>,
    pub(crate) memo: &'a Memo,
}

pub struct Content<'a> {
    /// For messages.
    pub name: String,
    pub hashed: Arc<Hashed>,
    pub body: Body<'a>,
}

#[derive(Clone, Copy)]
pub enum Body<'a> {
    Held(&'a [u8]),
    Streamed(&'a str, &'a Stream),
}

impl<'a> EncodedJob<'a> {
    /// The uploads that are not streamed, in the order of their hashes.
    pub fn held(&self) -> impl Iterator<Item = &'a [u8]> {
        self.contents.values().filter_map(|content| match content.body {
            Body::Held(bytes) => Some(bytes),
            Body::Streamed(..) => None,
        })
    }

    /// Makes it the calibration with these settings, of its own problem and those of `others`.
    pub(crate) fn into_search(mut self, others: Vec<Self>, settings: &'a [u8]) -> Result<Self> {
        let hashed = self.memo.hash(settings);
        let mut search =
            Search { settings: hashed.digest.upload, others: Vec::new(), owner: String::new() };
        let content = Content { name: "the settings".into(), hashed, body: Body::Held(settings) };
        self.contents.insert(search.settings.hash, content);
        for Self { spec: Spec { program, ranks, inputs, .. }, contents, .. } in others {
            search.others.push(Case { program, ranks, inputs });
            self.contents.extend(contents);
        }
        self.spec.search = Some(search);
        self.spec.check().map(|()| self)
    }
}

impl<'a> Submission<'a> {
    /// If the cluster `lags`, the program is in the last release's format.
    pub fn encode(&self, detached: bool, lags: bool) -> Result<EncodedJob<'a>> {
        let Self { program, inputs, options, layout, fresh, series, inputs_name, memo } = self;
        if options.max_recompute.is_nan() {
            return Err(Error::Rejected("max_recompute must be a number".into()));
        }
        for (name, &input) in inputs.iter().filter(|(_, it)| matches!(it, Given::Streamed(_))) {
            memo.input(name, input)?; // On this thread, and not on those below.
        }
        let describe = |(&name, &input): (&&'a str, &Given<'a>)| {
            let hashed = memo.input(name, input)?;
            let (upload, checksum) = (hashed.digest.upload, hashed.checksum);
            let (body, streamed) = match input {
                Given::Held(tensor) => (Body::Held(bytemuck::cast_slice(&tensor.elements)), None),
                Given::Streamed(stream @ &Stream { precision, .. }) => {
                    (Body::Streamed(name, stream), Some(Streamed { precision, checksum }))
                }
            };
            let spec = InputSpec { shape: input.shape().into(), upload, streamed };
            Ok(((name.into(), spec), Content { name: format!("the input `{name}`"), hashed, body }))
        };
        let forecast = || memo.forecast(program, options);
        let ((newest, forecast), described) = rayon::join(
            || rayon::join(|| memo.program(program), forecast),
            || inputs.par_iter().map(describe).collect::<Result<(Vec<_>, Vec<_>)>>(),
        );
        let (specs, contents) = described?;
        let (hashed, encoded) = if lags { memo.older_program(&newest.1)? } else { newest };
        let spec = Spec {
            program: hashed.digest.upload,
            ranks: program.ranks.len() as u32,
            inputs: BTreeMap::from_iter(specs),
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
            numerics: ebbtide_runtime::numerics_version(),
            planned_bytes: 0,
            accepted_with: None,
            search: None,
            asked_by: None,
            kind: Some(Kind::of_program(&program.notes, options.goal != Goal::Forward)),
        };
        spec.check()?;
        let contents = contents.into_iter().chain([Content {
            name: "the program".into(),
            hashed: hashed.clone(),
            body: Body::Held(encoded),
        }]);
        Ok(EncodedJob {
            spec,
            contents: contents
                .map(|content| (content.hashed.digest.upload.hash, content))
                .collect(),
            memo,
        })
    }
}
