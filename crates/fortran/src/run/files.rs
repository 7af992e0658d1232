//! Which files are open, and where each has been read to. Nothing is written, so what a program would
//! have written is only noted, and cannot be read.

use super::Machine;
use super::expressions::Value;
use super::formats::Cursor;
use super::text::trimmed;
use crate::halt::{refuse, require};
use crate::read::syntax::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const STANDARD_INPUT: i64 = 5;
const MOST_BYTES: u64 = 1 << 30;

/// The specifiers of OPEN that leave a file as it is read here, with the words that each may have, if
/// not any. With any other, the file can only be written.
const PLAIN: [(&str, &[&str]); 18] = [
    ("unit", &[]),
    ("newunit", &[]),
    ("file", &[]),
    ("iostat", &[]),
    ("iomsg", &[]),
    ("err", &[]),
    ("delim", &[]),
    ("sign", &[]),
    ("recl", &[]),
    ("status", &["old", "unknown"]),
    ("action", &["read", "readwrite"]),
    ("form", &["formatted"]),
    ("access", &["sequential"]),
    ("position", &["rewind", "asis"]),
    ("blank", &["null"]),
    ("decimal", &["point"]),
    ("pad", &["yes"]),
    ("encoding", &["default"]),
];

#[derive(Default)]
pub struct Files {
    open: FxHashMap<i64, Connection>,
    written: FxHashSet<PathBuf>,
    /// Whether each is there, of those that the program has made or deleted.
    is_there: FxHashMap<PathBuf, bool>,
    /// Whether something was opened or written where it is not known to happen just once.
    is_unsure: bool,
    /// Whether an omitted routine may have left units open that are not listed.
    has_others: bool,
    last_new_unit: i64,
    /// For each unit, whether a library's call has read it before it has set its place.
    reads_on: BTreeMap<i64, bool>,
}

#[derive(Default)]
struct Connection {
    path: PathBuf,
    /// A file is read when it is first needed, since most are opened only to be written.
    cursor: Option<Cursor>,
    longest_record: Option<usize>,
}

impl Connection {
    fn place(&self) -> usize {
        self.cursor.as_ref().map_or(0, |cursor| cursor.at)
    }
}

pub enum Failure {
    End,
    Error(String),
    /// Whether the statement fails cannot be told.
    Unknown,
}

impl Files {
    pub fn with_input(path: Option<PathBuf>) -> Self {
        let input = path.map(|path| (STANDARD_INPUT, Connection { path, ..Default::default() }));
        Self { open: input.into_iter().collect(), ..Self::default() }
    }

    /// This unit, or else all that are open, can be read no further.
    pub fn lose_place(&mut self, unit: Option<i64>) {
        self.open.retain(|&each, _| unit.is_some_and(|unit| unit != each));
        self.has_others = true;
    }

    /// For a file that an omitted routine may have written.
    pub fn lose_contents(&mut self, path: PathBuf) {
        self.written.insert(path);
    }

    pub fn is_open(&self, unit: i64) -> bool {
        self.open.contains_key(&unit)
    }

    pub fn leave_at(&mut self, unit: i64, cursor: Cursor) {
        self.reads_on.entry(unit).or_insert(true);
        self.open.entry(unit).and_modify(|connection| connection.cursor = Some(cursor));
    }

    /// Gives the places at which a library's call finds the open units.
    pub fn begin_call(&mut self) -> FxHashMap<i64, usize> {
        self.reads_on.clear();
        self.open.iter().map(|(&unit, connection)| (unit, connection.place())).collect()
    }

    /// A file of which the same call, made again, would read other records.
    pub fn moved_since(&self, places: &FxHashMap<i64, usize>) -> Option<&Path> {
        self.reads_on.iter().filter(|(_, reads_on)| **reads_on).find_map(|(unit, _)| {
            let (connection, found) = (self.open.get(unit)?, places.get(unit).unwrap_or(&0));
            (connection.place() != *found).then_some(&*connection.path)
        })
    }

    fn exists(&self, path: &Path) -> bool {
        self.is_there.get(path).copied().unwrap_or_else(|| path.exists())
    }

    fn make(&mut self, path: &Path) {
        self.written.insert(path.into());
        self.is_there.insert(path.into(), true);
    }
}

impl Machine {
    pub(super) fn lose_track(&self) -> Result<(), Failure> {
        self.memory.require_order("a statement on a file");
        self.files.borrow_mut().is_unsure = true;
        Ok(())
    }

    pub(super) fn unit(&self, options: &[Argument]) -> i64 {
        keyword(options, "unit")
            .filter(|unit| **unit != Expr::Star)
            .map_or(STANDARD_INPUT, |unit| self.integer(unit))
    }

    pub(super) fn path(&self, name: &Expr) -> PathBuf {
        self.options.folder.join(&*String::from_utf8_lossy(trimmed(&self.text(name))))
    }

    /// The file of a unit that is given none.
    fn path_of(&self, unit: i64) -> PathBuf {
        let open = self.files.borrow().open.get(&unit).map(|connection| connection.path.clone());
        open.unwrap_or_else(|| self.options.folder.join(format!("fort.{unit}")))
    }

    /// Empty if it is not given, or not known.
    pub(super) fn word(&self, options: &[Argument], name: &str) -> String {
        match keyword(options, name).map(|value| self.value(value)) {
            Some(Value::Text(Ok(text))) => String::from_utf8_lossy(trimmed(&text)).to_lowercase(),
            _ => String::new(),
        }
    }

    /// The unit is `None` if it is not known.
    pub(super) fn note_write(&self, unit: Option<f64>) {
        match unit.map(|unit| self.path_of(unit as i64)) {
            Some(path) => self.files.borrow_mut().make(&path),
            None => self.files.borrow_mut().is_unsure = true,
        }
    }

    pub(super) fn open(&self, options: &[Argument]) -> Result<(), Failure> {
        let new = keyword(options, "newunit").map(|variable| {
            self.files.borrow_mut().last_new_unit -= 1;
            let unit = if self.runs_once() { self.files.borrow().last_new_unit - 10 } else { -10 };
            self.assign(&self.storage(variable), &unit.into());
            unit
        });
        let [status, action, position] =
            ["status", "action", "position"].map(|name| self.word(options, name));
        let must_exist = status == "old" || action == "read";
        let name = keyword(options, "file");
        let has_name = name.is_none_or(|name| matches!(self.value(name), Value::Text(Ok(_))));
        if !self.runs_once() || !has_name {
            self.lose_track()?;
            let path = name.filter(|_| has_name).map(|name| self.path(name));
            let is_there = path.is_some_and(|path| self.files.borrow().exists(&path));
            let is_output = action == "write" || position == "append";
            return if must_exist && !is_there && !is_output {
                Err(Failure::Unknown)
            } else {
                Ok(())
            };
        }
        let unit = new.unwrap_or_else(|| self.unit(options));
        let path = name.map_or_else(|| self.path_of(unit), |name| self.path(name));
        let is_plain = options.iter().all(|each| {
            PLAIN.iter().any(|(name, words)| {
                each.keyword.as_deref() == Some(name)
                    && (words.is_empty() || words.contains(&&*self.word(options, name)))
            })
        });
        let longest_record = keyword(options, "recl")
            .filter(|_| is_plain)
            .map(|length| self.integer(length) as usize);
        let is_tested = keyword(options, "iostat").or(keyword(options, "err")).is_some();
        let mut files = self.files.borrow_mut();
        let exists = files.exists(&path);
        if must_exist && !exists {
            if !files.written.contains(&path) || files.is_there.contains_key(&path) {
                return Err(Failure::Error(format!("{} does not exist", path.display())));
            }
        } else if status == "new" && exists && is_tested {
            return Err(Failure::Error(format!("{} exists already", path.display())));
        } else if !is_plain || !exists {
            files.make(&path);
        }
        if new.is_some() || position == "rewind" {
            files.reads_on.entry(unit).or_insert(false);
        }
        let old = files.open.remove(&unit).filter(|old| old.path == path && position != "rewind");
        let cursor = old.and_then(|old| old.cursor);
        files.open.insert(unit, Connection { path, cursor, longest_record });
        Ok(())
    }

    /// CLOSE, REWIND and BACKSPACE.
    pub(super) fn reposition(&self, verb: &str, options: &[Argument]) -> Result<(), Failure> {
        let (unit, deletes) = (self.unit(options), self.word(options, "status") == "delete");
        let files = &mut *self.files.borrow_mut();
        if matches!(verb, "close" | "rewind") {
            files.reads_on.entry(unit).or_insert(false);
        }
        match (verb, files.open.get_mut(&unit)) {
            ("close", _) => {
                let closed = files.open.remove(&unit).filter(|_| deletes);
                files.is_there.extend(closed.map(|connection| (connection.path, false)));
            }
            ("rewind", Some(connection)) => connection.cursor = None,
            (_, Some(Connection { cursor: Some(cursor), .. })) => cursor.previous_record(),
            _ => {}
        }
        Ok(())
    }

    pub(super) fn inquire(&self, options: &[Argument]) -> Result<(), Failure> {
        let is_sure = self.runs_once() && !self.files.borrow().is_unsure;
        let path = keyword(options, "file").filter(|_| is_sure).map(|name| self.path(name));
        let path = path.filter(|path| {
            let files = self.files.borrow();
            !files.written.contains(path) || files.is_there.contains_key(path)
        });
        let knows_units = is_sure && !self.files.borrow().has_others;
        for Argument { keyword: name, value } in options {
            match (name.as_deref(), &path) {
                (Some("unit" | "file" | "iostat" | "iomsg" | "err"), _) => {}
                (Some("exist"), Some(path)) => {
                    let exists = self.files.borrow().exists(path);
                    self.assign(&self.storage(value), &exists.into())
                }
                (Some("opened"), None) if is_sure && keyword(options, "unit").is_some() => {
                    let unit = self.unit(options);
                    let is_open = [0, 5, 6].contains(&unit) || self.files.borrow().is_open(unit);
                    match is_open || knows_units {
                        true => self.assign(&self.storage(value), &is_open.into()),
                        false => {
                            self.spoil(&self.storage(value), self.spoilt("what INQUIRE gives", ""))
                        }
                    }
                }
                _ => self.spoil(&self.storage(value), self.spoilt("what INQUIRE gives", "")),
            }
        }
        Ok(())
    }

    pub(super) fn cursor(&self, unit: i64) -> Result<Cursor, Failure> {
        self.require_once("input");
        let files = self.files.borrow();
        require!(
            !files.is_unsure,
            "a file was opened or moved where the model's state decides, so no more can be read"
        );
        let Connection { path, cursor, longest_record } = files.open.get(&unit).unwrap_or_else(|| {
            refuse!("no file is open as unit {unit}, or an omitted routine may have read it. For the standard input, give `stdin`")
        });
        require!(
            !files.written.contains(path),
            "{} is not there, is written by the program, or is not opened as plain text, so it cannot be read",
            path.display()
        );
        if let Some(cursor) = cursor {
            return Ok(cursor.clone());
        }
        let size =
            std::fs::metadata(path).ok().filter(|about| about.is_file()).map(|about| about.len());
        require!(
            size.is_some_and(|size| size <= MOST_BYTES),
            "{} is not a file of at most 1 GiB",
            path.display()
        );
        let mut text = std::fs::read(path)
            .map_err(|error| Failure::Error(format!("{}: {error}", path.display())))?;
        text.retain(|&c| c != b'\r');
        require!(
            longest_record
                .is_none_or(|most| text.split(|&c| c == b'\n').all(|line| line.len() <= most)),
            "{} has a line that is longer than its RECL",
            path.display()
        );
        Ok(Cursor::new(text))
    }
}
