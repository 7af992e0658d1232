//! Jobs that come as a form: two files, and the options of `ebbtide submit`.

use super::transfers::{Transfers, receive};
use super::{By, Converter, Numbered, Served};
use axum::body::{Body, HttpBody};
use axum::extract::multipart::{Field, MultipartError};
use axum::extract::{FromRequest, Multipart, Query, Request};
use axum::{Extension, Json};
use ebbtide_node::{Node, Unnamed};
use ebbtide_protocol::timeouts::REFUSED_FORM_READ;
use ebbtide_protocol::{At, Error, Names, Result, Status, limits};
use ebbtide_store::blocking;
use futures::StreamExt;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::time::timeout;

const MOST_OPTIONS: u64 = 64;
const OPTION_BYTES: u64 = 16 << 10;
/// The parser holds all that it has read until it finds the start of a field.
const UNPARSED_BYTES: u64 = 16 << 20;

/// Where a form's files go.
struct Spool<'a> {
    folder: &'a Path,
    /// What the parser has read, and not given out as a part of a file.
    unparsed: Arc<AtomicU64>,
}

pub async fn submit(
    node: Served,
    Extension(user): By,
    Extension(converter): Extension<Arc<Converter>>,
    Extension(transfers): Extension<Arc<Transfers>>,
    Query(Numbered { request: number }): Query<Numbered>,
    request: Request,
) -> Result<Json<Status>> {
    let length = request.body().size_hint().lower();
    let spool = Spool { folder: &transfers.scratch, unparsed: Arc::default() };
    let unparsed = spool.unparsed.clone();
    let guarded = request.map(|body| {
        Body::from_stream(receive(body).map(move |piece| {
            let held = unparsed.fetch_add(piece.as_ref().map_or(0, |p| p.len() as u64), Relaxed);
            limits::check("bytes outside a form's files", held, UNPARSED_BYTES).and(piece)
        }))
    });
    let form = Multipart::from_request(guarded, &()).await;
    let mut form =
        form.map_err(|_| Error::Rejected("the body must be multipart/form-data".into()))?;
    let read = async {
        limits::check("bytes in a request", length, limits::BLOB_BYTES)?;
        let _turn = transfers.turn(&user.0, UNPARSED_BYTES).await;
        read(&mut form, &spool).await
    };
    let read = read.await;
    if read.is_err() {
        // Closing on a client that is still sending would reset the connection, and lose the answer.
        _ = timeout(REFUSED_FORM_READ, async {
            while let Ok(Some(mut field)) = form.next_field().await {
                while let Ok(Some(_)) = field.chunk().await {
                    spool.unparsed.store(0, Relaxed);
                }
            }
        })
        .await;
    }
    let (files, options) = read?;
    match take(&node, &user.0, &converter, files, options, number).await {
        // An upload's holders have died since. The form has all that it takes to try again.
        Err(Error::Lost(why)) => Err(Error::Unavailable(why)),
        answer => answer.map(Json),
    }
}

async fn take(
    node: &Node,
    user: &str,
    converter: &Converter,
    files: [Unnamed; 2],
    options: Vec<OsString>,
    number: u64,
) -> Result<Status> {
    // During an upgrade, the job may get an older build than this node's.
    let version = node.formats().await?.program;
    let (mut spec, mut conversion) = converter.job(user, &files, options, version).await?;
    (spec.request, spec.fresh) = (Some(number), spec.fresh.and(Some(number)));
    let uploads = BTreeMap::from_iter(spec.uploads().map(|upload| (upload.hash, upload)));
    let missing = match node.reserve(user, uploads.values().copied().collect()).await {
        // A result that the user has already needs no room.
        Err(refusal @ Error::Refused(_)) => {
            return match node.submit(user, spec, false).await {
                Err(Error::Lost(_)) => Err(refusal),
                answer => answer,
            };
        }
        missing => missing?,
    };
    let sending = async {
        for upload in uploads.into_values() {
            let bytes = conversion.next(upload).await?;
            if missing.contains(&upload) {
                node.upload(user, upload.hash, bytes).await?;
            }
        }
        Ok::<_, Error>(())
    };
    node.while_sending(user, spec.program.hash, sending).await?;
    drop((conversion, files));
    node.submit(user, spec, false).await
}

/// The program and the inputs, and the options.
async fn read(form: &mut Multipart, spool: &Spool<'_>) -> Result<([Unnamed; 2], Vec<OsString>)> {
    let (mut program, mut inputs, mut file_name) = (None, None, None);
    let mut options = Vec::<OsString>::new();
    while let Some(field) = form.next_field().await.map_err(unreadable)? {
        match field.name() {
            Some(name @ "program") if program.is_some() => return Err(repeated(name)),
            Some(name @ "inputs") if inputs.is_some() => return Err(repeated(name)),
            Some("program") => program = Some(spool.keep(field).await?),
            Some("inputs") => {
                file_name = Names::fitted(None, field.file_name()).inputs;
                inputs = Some(spool.keep(field).await?);
            }
            _ => options.push(option(field).await?.into()),
        }
        limits::check("options", options.len() as u64, MOST_OPTIONS)?;
    }
    const NAMING: &str = "--inputs-name=";
    if !options.iter().any(|option| option.as_encoded_bytes().starts_with(NAMING.as_bytes())) {
        options.extend(file_name.map(|name| format!("{NAMING}{name}").into()));
    }
    match (program, inputs) {
        (Some(program), Some(inputs)) => Ok(([program, inputs], options)),
        _ => Err(Error::Rejected("the form needs the files `program` and `inputs`".into())),
    }
}

fn repeated(field: &str) -> Error {
    Error::Rejected(format!(
        "the form has `{field}` twice, but is for one job: send a form for each member, and add up \
         their results"
    ))
}

impl Spool<'_> {
    /// Only the store can say that there is no room for a job. Another node may have room for its form.
    async fn keep(&self, field: Field<'_>) -> Result<Unnamed> {
        self.write(field).await.map_err(|error| match error {
            Error::Full(why) => Error::Unavailable(format!("{why}; send the form to another node")),
            other => other,
        })
    }

    async fn write(&self, mut field: Field<'_>) -> Result<Unnamed> {
        let file = Unnamed::new_in(self.folder)?;
        while let Some(chunk) = field.chunk().await.map_err(unreadable)? {
            blocking(|| (&file.0).write_all(&chunk)).at(self.folder.display())?;
            let less = |held: u64| Some(held.saturating_sub(chunk.len() as u64));
            _ = self.unparsed.fetch_update(Relaxed, Relaxed, less);
        }
        Ok(file)
    }
}

/// A field with no value is a flag.
async fn option(mut field: Field<'_>) -> Result<String> {
    let mut value = Vec::new();
    while let Some(chunk) = field.chunk().await.map_err(unreadable)? {
        value.extend(chunk);
        limits::check("bytes in an option", value.len() as u64, OPTION_BYTES)?;
    }
    let name = field.name().unwrap_or_default();
    let is_word = name.bytes().all(|c| c.is_ascii_lowercase() || c == b'-');
    let is_word = is_word && (1..64).contains(&name.len());
    match String::from_utf8(value).ok().filter(|text| is_word && !text.contains('\0')) {
        Some(text) if text.is_empty() => Ok(format!("--{name}")),
        Some(text) => Ok(format!("--{name}={text}")),
        None => Err(Error::Rejected(format!("the field `{name:.64}` is not an option with text"))),
    }
}

fn unreadable(error: MultipartError) -> Error {
    Error::Rejected(format!("cannot read the form: {}", error.body_text()))
}
