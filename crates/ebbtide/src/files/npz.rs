//! NumPy's `.npz` archives, so that a saved program can be run where there is no Python.

use super::{Values, Variable, requirements};
use crate::{Error, Program, Result, Tensor, Tensors};
use ebbtide_protocol::limits;
use npyz::{DType, NpyFile, Order, TypeChar, WriterBuilder};
use rayon::prelude::*;
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use zip::{CompressionMethod, ZipArchive, ZipWriter, result::ZipError, write::SimpleFileOptions};

/// NumPy's own limit.
const HEADER_BYTES: usize = 10_000;
const PROVENANCE_BYTES: u64 = 1 << 26;

/// An open file. All that is read through it is of one version, whatever takes its name meanwhile.
pub struct Archive<'a> {
    path: &'a Path,
    zip: ZipArchive<Place>,
}

/// A place of its own in a shared file, so that arrays are read and unpacked side by side.
#[derive(Clone)]
struct Place(Arc<File>, u64);

impl Read for Place {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(into, self.1).inspect(|&read| self.1 += read as u64)
    }
}

impl Seek for Place {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let (from, by) = match to {
            SeekFrom::Start(at) => (at, 0),
            SeekFrom::Current(by) => (self.1, by),
            SeekFrom::End(by) => (self.0.metadata()?.len(), by),
        };
        self.1 = from.checked_add_signed(by).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.1)
    }
}

impl<'a> Archive<'a> {
    pub fn open(path: &'a Path) -> Result<Self> {
        let open = || io::Result::Ok(ZipArchive::new(Place(File::open(path)?.into(), 0))?);
        Ok(Self { path, zip: open().map_err(Error::io("read", path))? })
    }

    pub fn names(&self) -> Result<Vec<String>> {
        let names = self.zip.file_names().collect::<std::result::Result<Vec<_>, _>>();
        let names = names.map_err(|why| Error::io("read", self.path)(why.into()))?;
        Ok(names.iter().map(|name| name.strip_suffix(".npy").unwrap_or(name).into()).collect())
    }

    /// Reads those of the named arrays that it has. A small file can stand for gigabytes, so no
    /// array is unpacked before `suits` has accepted its shape.
    pub fn read<'n>(
        &self,
        names: impl IntoIterator<Item = &'n str>,
        suits: impl Fn(&str, &[usize]) -> Result<()> + Sync,
    ) -> Result<Tensors> {
        let unreadable = Error::io("read", self.path);
        let read = |name: &str| {
            let mut zip = self.zip.clone();
            let mut entry = match zip.by_name(&format!("{name}.npy")) {
                Err(ZipError::FileNotFound) => return Ok(None),
                entry => {
                    BufReader::with_capacity(1 << 16, entry.map_err(|e| unreadable(e.into()))?)
                }
            };
            let named = |why: io::Error| match why.raw_os_error() {
                Some(_) => unreadable(why),
                None => unreadable(io::Error::other(format!("the array `{name}`: {why}"))),
            };
            let file = open_array(&mut entry).map_err(named)?;
            let shape = Vec::from_iter(file.shape().iter().map(|&extent| extent as usize));
            suits(name, &shape)?;
            let bytes =
                shape.iter().fold(8, |bytes, &extent| u64::saturating_mul(bytes, extent as _));
            limits::check(&format!("bytes of the input `{name}`"), bytes, limits::BLOB_BYTES)?;
            let array = decode(file, shape).map_err(named)?;
            // An entry's checksum is tested only when its end is read.
            io::copy(&mut entry, &mut io::sink()).map_err(named)?;
            Ok(Some((name.into(), array)))
        };
        let names: BTreeSet<&str> = names.into_iter().collect();
        let arrays: Vec<Result<_>> = names.into_par_iter().map(read).collect();
        arrays.into_iter().filter_map(Result::transpose).collect()
    }

    /// The attributes that [`write`] was given, if it was.
    pub fn provenance(&self) -> Option<Value> {
        let mut zip = self.zip.clone();
        let text = open_array(BufReader::new(zip.by_name("provenance.npy").ok()?)).ok()?;
        text.dtype().num_bytes().filter(|&bytes| bytes as u64 <= PROVENANCE_BYTES)?;
        serde_json::from_str(&text.data::<String>().ok()?.next()?.ok()?).ok()
    }

    /// The type that a model would see in an array, and its shape.
    pub(super) fn header(&self, name: &str) -> Result<Option<(&'static str, Vec<usize>)>> {
        let mut zip = self.zip.clone();
        let file = match zip.by_name(&format!("{name}.npy")) {
            Err(ZipError::FileNotFound) => return Ok(None),
            entry => entry.map_err(io::Error::from).and_then(open_array),
        };
        let file = file.map_err(Error::io("read", self.path))?;
        let ty = match file.dtype() {
            DType::Plain(ty) if ty.type_char() == TypeChar::Float => "float64",
            DType::Plain(ty) if ty.type_char() == TypeChar::Bool => "bool",
            _ => "int64",
        };
        Ok(Some((ty, file.shape().iter().map(|&extent| extent as usize).collect())))
    }

    /// Of one whose shape has been accepted.
    pub(super) fn array(&self, name: &str) -> Result<Option<Tensor>> {
        Ok(self.read([name], |_, _| Ok(()))?.into_values().next())
    }

    /// Refuses an archive that differs in something that the model looked at, besides numbers and
    /// shapes. The Python package notes each of its questions with the answer, as JSON. The inputs
    /// of `wrt` are floats whatever the archive holds.
    pub fn check_looks(&self, program: &Program, wrt: &[String]) -> Result<()> {
        let names = self.names()?;
        let answer = |question: &str| -> Result<Value> {
            let (wording, subjects) = question.split_once(" `").unwrap_or((question, "`"));
            let subjects = subjects.strip_suffix('`').unwrap_or(subjects);
            let first = subjects.split("` and `").next().unwrap_or_default();
            // An input of another shape is refused later.
            let traced = program.inputs.get(first).map(|ty| &ty.shape[..]);
            let shape = || {
                Result::<_>::Ok(
                    self.header(first)?.map(|it| it.1).filter(|it| Some(&it[..]) == traced),
                )
            };
            match wording {
                "the type of" => return Ok(self.header(subjects)?.map(|(ty, _)| ty).into()),
                _ if wording.starts_with("the inputs' names") => return Ok(names.clone().into()),
                "the sets among the inputs' names" => return Ok(sets_among(&names).into()),
                "the levels of" if shape()?.is_some() => requirements::sea_levels(self, first)?,
                "the orientation of" if let Some(&[rows, columns]) = shape()?.as_deref() => {
                    requirements::north_up(self, first, [rows, columns])?
                }
                _ => {} // An archive has no units, axes or coordinates.
            }
            Ok(Value::Null)
        };
        let is_one_of = |types: &[&str], name: &String| {
            let is_widened =
                wrt.contains(name) || program.default_wrt.iter().any(|it| **it == **name);
            !is_widened && matches!(self.header(name), Ok(Some((ty, _))) if types.contains(&ty))
        };
        for (key, then) in &program.notes {
            let need = |prefix, unfit: &'static [&str]| key.strip_prefix(prefix).zip(Some(unfit));
            if let Some((list, unfit)) = need("needs floats in one of ", &["int64", "bool"])
                .or(need("needs numbers in one of ", &["bool"]))
                && let Ok(list) = serde_json::from_str::<Vec<String>>(list)
                && list.iter().all(|name| is_one_of(unfit, name))
                && let Some(first) = list.first()
            {
                return Err(Error::Input(format!(
                    "the type of `{first}` shaped this program, which was traced with floats: give \
                     it floats, or trace the model again"
                )));
            }
            let Some(question) = key.strip_prefix("looked at ") else { continue };
            let now = answer(question)?;
            if serde_json::from_str::<Value>(then).ok().as_ref() != Some(&now) {
                return Err(Error::Input(format!(
                    "{question} shaped this program as {then}, and not as {now}; trace the model \
                     again"
                )));
            }
        }
        Ok(())
    }
}

/// The parser's time doubles with each bracket in a header, so it gets only one that is plain.
fn open_array(mut entry: impl Read) -> io::Result<NpyFile<impl Read>> {
    let mut start = vec![0; 12];
    entry.read_exact(&mut start)?;
    let (text_from, len) = match start[6] {
        1 => (10, u16::from_le_bytes([start[8], start[9]]).into()),
        _ => (12, u32::from_le_bytes([start[8], start[9], start[10], start[11]]) as usize),
    };
    let not_plain = || io::Error::other("it is not a plain array of numbers");
    if !(2..=HEADER_BYTES).contains(&len) {
        return Err(not_plain());
    }
    start.resize(text_from + len, 0);
    entry.read_exact(&mut start[12..])?;
    // One opens the header, one the shape, and a date's unit has the third.
    if start[text_from..].iter().filter(|byte| b"{([".contains(byte)).count() > 3 {
        return Err(not_plain());
    }
    NpyFile::new(io::Cursor::new(start).chain(entry))
}

fn decode(file: NpyFile<impl Read>, shape: Vec<usize>) -> io::Result<Tensor> {
    fn all<T: npyz::Deserialize>(
        file: NpyFile<impl Read>,
        widen: fn(T) -> f64,
    ) -> io::Result<Vec<f64>> {
        file.data().map_err(io::Error::other)?.map(|element| element.map(widen)).collect()
    }
    fn exact<T: npyz::Deserialize + Into<i128>>(file: NpyFile<impl Read>) -> io::Result<Vec<f64>> {
        let widen = |x: T| match x.into() {
            x if x.abs() <= 1 << 53 => Ok(x as f64),
            _ => Err(io::Error::other("it holds integers beyond 2**53")),
        };
        file.data().map_err(io::Error::other)?.map(|element| widen(element?)).collect()
    }
    let (order, dtype) = (file.order(), file.dtype());
    let kind = match &dtype {
        DType::Plain(plain) => Some((plain.type_char(), plain.size_field())),
        _ => None,
    };
    let data = match kind {
        Some((TypeChar::Float, 8)) => all(file, |x: f64| x),
        Some((TypeChar::Float, 4)) => all(file, |x: f32| x.into()),
        Some((TypeChar::Int, 8)) => exact::<i64>(file),
        Some((TypeChar::Int, 4)) => all(file, |x: i32| x.into()),
        Some((TypeChar::Int, 2)) => all(file, |x: i16| x.into()),
        Some((TypeChar::Int, 1)) => all(file, |x: i8| x.into()),
        Some((TypeChar::Uint, 8)) => exact::<u64>(file),
        Some((TypeChar::Uint, 4)) => all(file, |x: u32| x.into()),
        Some((TypeChar::Uint, 2)) => all(file, |x: u16| x.into()),
        Some((TypeChar::Uint, 1)) => all(file, |x: u8| x.into()),
        Some((TypeChar::Bool, 1)) => all(file, |x: bool| x.into()),
        _ => Err(io::Error::other(format!("its type {} is not a real number", dtype.descr()))),
    }?;
    let data = match order {
        Order::C => data,
        Order::Fortran => (0..data.len()).map(|i| data[column_major(i, &shape)]).collect(),
    };
    Ok(Tensor { shape, elements: data })
}

/// Where a column-major array keeps the element with this row-major position.
fn column_major(row_major: usize, shape: &[usize]) -> usize {
    let peel = |(rest, position), &extent| (rest / extent, position * extent + rest % extent);
    shape.iter().rev().fold((row_major, 0), peel).1
}

/// Any `attributes` go into the array `provenance` as JSON, with the variables' units and axes.
pub fn write(
    file: impl Write + Seek,
    variables: &[Variable],
    attributes: Option<Value>,
) -> io::Result<()> {
    if attributes.is_some() && variables.iter().any(|x| x.name == "provenance") {
        let why = "an `.npz` keeps the name `provenance` for itself: save this as NetCDF or Zarr";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
    }
    let mut archive = ZipWriter::new(file);
    let stored =
        SimpleFileOptions::default().compression_method(CompressionMethod::Stored).large_file(true);
    for Variable { name, values, .. } in variables {
        archive.start_file(format!("{name}.npy"), stored)?;
        match *values {
            Values::Doubles { shape, elements } => {
                write_doubles(&mut archive, shape, |add| add(elements))?
            }
            Values::OnDisk(it) => write_doubles(&mut archive, &it.shape, |add| it.scan(add))?,
            Values::Npy(bytes) => archive.write_all(bytes)?,
        }
    }
    if let Some(mut provenance) = attributes {
        let units = variables.iter().filter_map(|x| Some((&x.name, x.units.clone()?)));
        provenance["units"] = units.collect();
        provenance["axes"] = variables.iter().map(|x| (&x.name, x.axes.clone())).collect();
        archive.start_file("provenance.npy", stored)?;
        write_text(&mut archive, &provenance.to_string())?;
    }
    archive.finish()?;
    Ok(())
}

fn write_doubles(
    entry: impl Write,
    shape: &[usize],
    fill: impl FnOnce(&mut dyn FnMut(&[f64]) -> io::Result<()>) -> io::Result<()>,
) -> io::Result<()> {
    let shape: Vec<u64> = shape.iter().map(|&extent| extent as u64).collect();
    let mut entry = BufWriter::with_capacity(1 << 16, entry);
    let options = npyz::WriteOptions::<f64>::new().default_dtype().shape(&shape);
    let mut writer = options.writer(&mut entry).begin_nd()?;
    fill(&mut |elements| writer.extend(elements.iter().copied()))?;
    writer.finish()?;
    entry.flush()
}

/// The bytes of an `.npy` file with this list.
pub fn integers(list: &[i64]) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let options = npyz::WriteOptions::<i64>::new().default_dtype().shape(&[list.len() as u64]);
    let mut writer = options.writer(&mut bytes).begin_nd()?;
    writer.extend(list.iter().copied())?;
    writer.finish()?;
    Ok(bytes)
}

fn write_text(entry: impl Write, text: &str) -> io::Result<()> {
    let unicode = format!("<U{}", text.chars().count()).parse().map_err(io::Error::other)?;
    let options = npyz::WriteOptions::<str>::new().dtype(DType::Plain(unicode)).shape(&[]);
    let mut writer = options.writer(entry).begin_nd()?;
    writer.push(text)?;
    writer.finish()
}

/// As `looks.py` answers it.
fn sets_among(names: &[String]) -> Vec<String> {
    let is_a_set = |name: &&String| name.ends_with("_chart") || *name == "reading_time";
    let mut sets = Vec::from_iter(names.iter().filter(is_a_set).cloned());
    sets.sort();
    sets.extend(names.iter().filter(|name| name.starts_with("observed_")).cloned());
    sets
}
