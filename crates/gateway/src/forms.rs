//! Jobs that come as a form: two files, and the options of `ebbtide submit`.

use super::{By, Converter, Served};
use axum::extract::Multipart;
use axum::extract::multipart::{Field, MultipartError, MultipartRejection};
use axum::http::{HeaderMap, header};
use axum::{Extension, Json};
use ebbtide_node::Unnamed;
use ebbtide_protocol::timeouts::REFUSED_FORM_READ;
use ebbtide_protocol::{At, Error, Names, Result, Status, limits};
use ebbtide_store::blocking;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::Write;
use std::sync::Arc;
use tokio::time::timeout;

const MOST_OPTIONS: u64 = 64;
const OPTION_BYTES: u64 = 16 << 10;

pub async fn submit(
    node: Served,
    Extension(user): By,
    Extension(converter): Extension<Arc<Converter>>,
    headers: HeaderMap,
    form: Result<Multipart, MultipartRejection>,
) -> Result<Json<Status>> {
    let mut form =
        form.map_err(|_| Error::Rejected("the body must be multipart/form-data".into()))?;
    let read = read(&mut form, &headers, &converter).await;
    if read.is_err() {
        // Closing on a client that is still sending would reset the connection, and lose the answer.
        _ = timeout(REFUSED_FORM_READ, async {
            while let Ok(Some(_)) = form.next_field().await {}
        })
        .await;
    }
    let (files, options) = read?;
    let (spec, mut conversion) = converter.job(&files, options).await?;
    let uploads = BTreeMap::from_iter(spec.uploads().map(|upload| (upload.hash, upload)));
    let missing = node.reserve(&user.0, uploads.values().copied().collect()).await?;
    for upload in uploads.into_values() {
        let bytes = conversion.next(upload).await?;
        if missing.contains(&upload) {
            node.upload(&user.0, upload.hash, bytes).await?;
        }
    }
    drop((conversion, files));
    node.submit(&user.0, spec, false).await.map(Json)
}

/// The program and the inputs, and the options.
async fn read(
    form: &mut Multipart,
    headers: &HeaderMap,
    converter: &Converter,
) -> Result<([Unnamed; 2], Vec<OsString>)> {
    let length = headers.get(header::CONTENT_LENGTH).and_then(|n| n.to_str().ok()?.parse().ok());
    limits::check("bytes in a request", length.unwrap_or(0), limits::BLOB_BYTES)?;
    let (mut program, mut inputs, mut file_name) = (None, None, None);
    let mut options = Vec::<OsString>::new();
    while let Some(field) = form.next_field().await.map_err(unreadable)? {
        match field.name() {
            Some("program") => program = Some(spool(field, converter).await?),
            Some("inputs") => {
                file_name = Names::fitted(None, field.file_name()).inputs;
                inputs = Some(spool(field, converter).await?);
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

/// Only the store can say that there is no room for a job. Another node may have room for its form.
async fn spool(field: Field<'_>, converter: &Converter) -> Result<Unnamed> {
    write(field, converter).await.map_err(|error| match error {
        Error::Full(why) => Error::Unavailable(format!("{why}; send the form to another node")),
        other => other,
    })
}

async fn write(mut field: Field<'_>, converter: &Converter) -> Result<Unnamed> {
    let file = converter.file()?;
    while let Some(chunk) = field.chunk().await.map_err(unreadable)? {
        blocking(|| (&file.0).write_all(&chunk)).at(converter.scratch.display())?;
    }
    Ok(file)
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
