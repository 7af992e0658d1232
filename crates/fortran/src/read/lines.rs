//! Turns a file into plain statements, one to a line, so that the parser sees only one form.
//!
//! Comments, continuations, INCLUDE lines and labelled DO loops are gone afterwards. A label stands
//! on a CONTINUE of its own, and each string is replaced by its number in a table.

use super::Reading;
use super::syntax::{Site, Text};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

const MOST_BYTES: usize = 16 << 20;
const MOST_STATEMENT_BYTES: usize = 1 << 18;
const MOST_NESTED_INCLUDES: usize = 16;
const FIXED_COLUMNS: usize = 72;
/// It is longer than a source's own names may be.
pub(super) const BLANK_COMMON: &str =
    "the_block_of_common_that_has_no_name_of_its_own_and_is_called_blank";
/// It stands before the name that an assignment sets.
pub(super) const TARGET: &str = "target_of_an_assignment__";
pub(super) const MPI_CONSTANTS: &str = include_str!("mpif.h");

#[derive(Default)]
pub(super) struct Lines {
    pub text: String,
    pub sites: Vec<Site>,
    pub strings: Vec<Text>,
    /// The labels that end the open DO loops.
    ends: Vec<u32>,
    bytes_read: usize,
}

type Line<'a> = (Site, &'a [u8]);

impl Lines {
    pub fn of_file(path: &Path, how: &Reading) -> Result<Self, String> {
        let extension = path.extension().unwrap_or_default().to_string_lossy();
        let is_fixed =
            how.fixed.unwrap_or(matches!(&*extension.to_lowercase(), "f" | "for" | "f77" | "ftn"));
        let mut lines = Self::default();
        let mut text = lines.read(path)?;
        let has_directives =
            text.split(|&c| c == b'\n').any(|line| line.trim_ascii().starts_with(b"#"));
        if has_directives || uses_a_macro(&text, is_fixed, how) {
            text = preprocessed(path, how)?;
        }
        lines.add(path, &text, is_fixed, how, 0)?;
        Ok(lines)
    }

    pub fn of_text(name: &str, text: &[u8], how: &Reading) -> Result<Self, String> {
        let mut lines = Self::default();
        lines.add(name.as_ref(), text, how.fixed.unwrap_or(false), how, 0)?;
        Ok(lines)
    }

    fn read(&mut self, path: &Path) -> Result<Vec<u8>, String> {
        let failed = |error| format!("{}: {error}", path.display());
        let about = std::fs::metadata(path).map_err(failed)?;
        if !about.is_file() || about.len() > MOST_BYTES as u64 {
            return Err(format!("{}: a source must be a file of at most 16 MiB", path.display()));
        }
        std::fs::read(path).map_err(failed)
    }

    fn add(
        &mut self,
        path: &Path,
        text: &[u8],
        is_fixed: bool,
        how: &Reading,
        depth: usize,
    ) -> Result<(), String> {
        // Even an empty file counts, or files that include each other could take for ever.
        self.bytes_read += text.len() + 1024;
        if self.bytes_read > MOST_BYTES || depth > MOST_NESTED_INCLUDES {
            return Err(format!(
                "{}: with what it includes, this source is too large",
                path.display()
            ));
        }
        let lines = numbered(path, text);
        let joined =
            if is_fixed { join_fixed(&lines, how.line_length)? } else { join_free(&lines) };
        for (site, line) in joined {
            if line.len() > MOST_STATEMENT_BYTES {
                return Err(format!("{site}: this statement is too long"));
            }
            for statement in self.without_strings(&line).split(';') {
                match self.included(statement.trim()) {
                    None => self.add_statement(&site, statement.trim()),
                    Some(name) if name == "mpif.h" => {
                        MPI_CONSTANTS.lines().for_each(|line| self.push(&site, line));
                    }
                    Some(name) => {
                        let folders = path
                            .parent()
                            .into_iter()
                            .chain(how.includes.iter().map(PathBuf::as_path));
                        let file =
                            folders.map(|folder| folder.join(&name)).find(|file| file.exists());
                        let file = file.ok_or(format!(
                            "{site}: `{name}` is not beside this file, or in `includes`"
                        ))?;
                        let text = self.read(&file)?;
                        self.add(&file, &text, is_fixed, how, depth + 1)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn included(&self, statement: &str) -> Option<String> {
        let number =
            statement.strip_prefix("include")?.trim().strip_prefix('\'')?.strip_suffix('\'')?;
        Some(String::from_utf8_lossy(self.strings.get(number.parse::<usize>().ok()?)?).into())
    }

    fn quoted(&mut self, string: &[u8]) -> String {
        self.strings.push(string.into());
        format!("'{}'", self.strings.len() - 1)
    }

    fn without_strings(&mut self, line: &[u8]) -> String {
        let lower = String::from_iter(
            line.iter().map(|&c| if c.is_ascii() { c.to_ascii_lowercase() as char } else { '?' }),
        );
        if let (Some(label), rest) = labelled(lower.trim())
            && let Some(items) = rest.strip_prefix("format").map(str::trim)
            && items.starts_with('(')
            && items.ends_with(')')
        {
            let start = lower.trim_end().len() - items.len();
            return format!("{label} format({})", self.quoted(&line[start..start + items.len()]));
        }
        let (mut plain, mut at) = (String::new(), 0);
        while at < line.len() {
            if !is_quote(line[at]) {
                plain.push(if line[at].is_ascii_whitespace() {
                    ' '
                } else {
                    lower.as_bytes()[at] as char
                });
                at += 1;
                continue;
            }
            let Some((string, length)) = string_at(&line[at..]) else { return plain + "?" };
            plain += &self.quoted(&string);
            at += length;
        }
        plain
    }

    fn add_statement(&mut self, site: &Site, statement: &str) {
        let (label, rest) = labelled(statement);
        let rest = &with_blank_common_named(with_plain_forall_mask(self.without_end_label(rest)));
        let rest = &with_target_marked(rest);
        let Some(label) = label.filter(|_| !rest.starts_with("format('")) else {
            return self.push(site, if label.is_some() { statement } else { rest });
        };
        let (mark, packed) = (format!("{label} continue"), rest.replace(' ', ""));
        let ends =
            |word: &str| packed.strip_prefix(word).is_some_and(|name| name.chars().all(is_in_name));
        // A jump to the end of a construct may come from any of its branches.
        let order = if ends("endif") || ends("endselect") { [rest, &mark] } else { [&mark, rest] };
        order.iter().for_each(|line| self.push(site, line));
        let mut is_ended = ends("enddo");
        while self.ends.pop_if(|end| *end == label).is_some() {
            if !std::mem::take(&mut is_ended) {
                self.push(site, "end do");
            }
        }
    }

    /// Notes the 10 of `do 10 i = 1, n`, and leaves it out.
    fn without_end_label(&mut self, statement: &str) -> String {
        let name =
            statement.split_once(':').filter(|(name, _)| name.trim().chars().all(is_in_name));
        let (name, rest) = statement.split_at(name.map_or(0, |(name, _)| name.len() + 1));
        match rest.trim().strip_prefix("do ").map(|rest| labelled(rest.trim())) {
            Some((Some(end), control)) => {
                self.ends.push(end);
                format!("{name}do {}", control.trim_start_matches(','))
            }
            _ => statement.into(),
        }
    }

    fn push(&mut self, site: &Site, statement: &str) {
        if !statement.is_empty() {
            // The parser would pass over these, as parts of comments, directives or continuations.
            self.text += &statement.replace(['&', '!', '#', '\\', '\0'], "?").replace("/*", "/ *");
            self.text.push('\n');
            self.sites.push(site.clone());
        }
    }
}

/// What follows the parenthesis with which `text` begins, if it does.
fn after_parenthesis(text: &str) -> Option<&str> {
    let mut depth = 0;
    let end = text.strip_prefix('(').and(text.find(|c| {
        depth += i32::from(c == '(') - i32::from(c == ')');
        depth == 0
    }))?;
    Some(text[end + 1..].trim_start())
}

/// Fortran has no reserved words, but the parser takes the `rank` of `rank(2) = 1` for a statement's.
fn with_target_marked(statement: &str) -> String {
    fn after_name(text: &str) -> &str {
        text.trim_start().trim_start_matches(is_in_name).trim_start()
    }
    let mut start = statement;
    while start.starts_with(|c: char| c.is_ascii_alphabetic()) {
        let mut rest = after_name(start);
        while let Some(next) = after_parenthesis(rest).or(rest.strip_prefix('%').map(after_name)) {
            rest = next;
        }
        if rest.starts_with('=') {
            return format!("{} {TARGET}{start}", &statement[..statement.len() - start.len()])
                .trim()
                .into();
        } else if !["if", "where", "forall"]
            .contains(&start.split([' ', '(']).next().unwrap_or_default())
        {
            break;
        }
        start = after_parenthesis(after_name(start)).unwrap_or_default();
    }
    statement.into()
}

/// The parser takes only an operation as the mask of a FORALL.
fn with_plain_forall_mask(mut statement: String) -> String {
    let header = |(at, word): (usize, &str)| {
        let rest = statement[at + word.len()..].trim_start().strip_prefix('(')?;
        (!statement[..at].ends_with(is_in_name)).then(|| statement.len() - rest.len())
    };
    let Some(first) = statement.match_indices("forall").find_map(header) else { return statement };
    let (mut depth, mut item, mut has_control, mut is_control) = (0, first, false, false);
    for at in first..statement.len() {
        match (statement.as_bytes()[at], depth) {
            (b'(' | b'[', _) => depth += 1,
            (b')', 0) => {
                if has_control && !is_control {
                    statement.insert_str(at, ") .and. .true.");
                    statement.insert(item, '(');
                }
                break;
            }
            (b')' | b']', _) => depth -= 1,
            (b':', 0) => is_control = statement[item..at].contains('='),
            (b',', 0) => (item, has_control, is_control) = (at + 1, is_control, false),
            _ => {}
        }
    }
    statement
}

/// The parser takes the slashes of `common // a` for an operator.
fn with_blank_common_named(statement: String) -> String {
    match statement.strip_prefix("common").filter(|rest| rest.starts_with([' ', '/'])) {
        Some(rest) if !rest.contains('=') => {
            format!("common {}", rest.replace(' ', "").replace("//", &format!("/{BLANK_COMMON}/")))
        }
        _ => statement,
    }
}

fn is_quote(c: u8) -> bool {
    c == b'\'' || c == b'"'
}

fn is_in_name(c: char) -> bool {
    c.is_ascii_alphanumeric() || c == '_'
}

/// The string that `text` starts with, and how many bytes it takes there.
pub(crate) fn string_at(text: &[u8]) -> Option<(Vec<u8>, usize)> {
    let (quote, mut string, mut at) = (text[0], Vec::new(), 1);
    loop {
        let is_quote = *text.get(at)? == quote;
        if is_quote && text.get(at + 1) != Some(&quote) {
            return Some((string, at + 1));
        }
        string.push(text[at]);
        at += 1 + usize::from(is_quote);
    }
}

fn labelled(statement: &str) -> (Option<u32>, &str) {
    let rest = statement.trim_start_matches(|c: char| c.is_ascii_digit());
    match statement[..statement.len() - rest.len()].parse() {
        Ok(label) => (Some(label), rest.trim()),
        Err(_) => (None, statement),
    }
}

/// No other file may meet the preprocessor, which would take parts of its comments for C's own.
fn uses_a_macro(text: &[u8], is_fixed: bool, how: &Reading) -> bool {
    let names = Vec::from_iter(how.defines.iter().filter_map(|each| each.split(['=', '(']).next()));
    text.split(|&c| c == b'\n')
        .filter(|line| !(is_fixed && line.first().is_some_and(|c| b"cC*".contains(c))))
        .flat_map(|line| without_comment(line, &mut None).split(|&c| !is_in_name(c.into())))
        .any(|word| names.iter().any(|name| name.as_bytes() == word))
}

fn preprocessed(path: &Path, how: &Reading) -> Result<Vec<u8>, String> {
    let output = Command::new("cpp")
        .args(["-traditional", "-undef", "-nostdinc", "-w", "-x", "c"])
        .args(how.defines.iter().map(|define| format!("-D{define}")))
        .args(how.includes.iter().flat_map(|folder| ["-I".as_ref(), folder.as_os_str()]))
        .arg(Path::new(".").join(path))
        .stdin(Stdio::null())
        .output()
        .map_err(|error| format!("{}: it needs the preprocessor `cpp`: {error}", path.display()))?;
    match output.status.success() {
        true => Ok(output.stdout),
        false => Err(String::from_utf8_lossy(&output.stderr).trim().into()),
    }
}

/// The lines with their places, as the preprocessor's markers give them.
fn numbered<'a>(path: &Path, text: &'a [u8]) -> Vec<Line<'a>> {
    let base_name =
        |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let (mut file, mut number, mut lines) = (base_name(path), 1usize, Vec::new());
    for line in text.split(|&c| c == b'\n') {
        let marker = line.strip_prefix(b"# ").map(String::from_utf8_lossy);
        if let Some((next, rest)) = marker.as_ref().and_then(|marker| marker.split_once(" \""))
            && let Ok(next) = next.parse()
        {
            (file, number) = (base_name(rest.split('"').next().unwrap_or_default().as_ref()), next);
            continue;
        }
        if !line.trim_ascii().is_empty() {
            lines.push((format!("{file}:{number}").into(), line.trim_ascii_end()));
        }
        number = number.saturating_add(1);
    }
    lines
}

/// `quote` is that of a string which is still open.
fn without_comment<'a>(line: &'a [u8], quote: &mut Option<u8>) -> &'a [u8] {
    for (at, &c) in line.iter().enumerate() {
        match *quote {
            Some(open) if open == c => *quote = None,
            None if is_quote(c) => *quote = Some(c),
            None if c == b'!' => return line[..at].trim_ascii_end(),
            _ => {}
        }
    }
    line
}

fn join_free(lines: &[Line]) -> Vec<(Site, Vec<u8>)> {
    let (mut joined, mut quote, mut goes_on) = (Vec::<(Site, Vec<u8>)>::new(), None, false);
    for (site, line) in lines.iter().filter(|(_, line)| !line.trim_ascii().starts_with(b"!")) {
        let resumed = line.trim_ascii_start().strip_prefix(b"&").filter(|_| goes_on);
        if !goes_on {
            joined.push((site.clone(), Vec::new()));
            quote = None;
        }
        let statement = &mut joined.last_mut().expect("one was begun").1;
        let start = if quote.is_some() { line.trim_ascii_start() } else { line };
        let line = without_comment(resumed.unwrap_or(start), &mut quote);
        goes_on = line.ends_with(b"&");
        statement.extend(&line[..line.len() - usize::from(goes_on)]);
    }
    joined
}

fn join_fixed(lines: &[Line], length: Option<usize>) -> Result<Vec<(Site, Vec<u8>)>, String> {
    let (mut joined, mut quote) = (Vec::<(Site, Vec<u8>)>::new(), None);
    let (room, mut unused) = (length.unwrap_or(FIXED_COLUMNS).saturating_sub(6), 0);
    for (site, line) in lines {
        let indent = line.len() - line.trim_ascii_start().len();
        if b"cC*".contains(&line[0]) || line[indent] == b'!' && indent != 5 {
            continue;
        }
        let (label, mark, rest) = match line.iter().take(6).position(|&c| c == b'\t') {
            Some(tab) if matches!(line[tab + 1], b'1'..=b'9') => {
                (&line[..tab], b'+', &line[tab + 2..])
            }
            Some(tab) => (&line[..tab], b' ', &line[tab + 1..]),
            None if line.len() > 5 => (&line[..5], line[5], &line[6..]),
            None => (*line, b' ', &[][..]),
        };
        if !label.iter().all(|c| b" 0123456789".contains(c)) {
            return Err(format!(
                "{site}: this is not fixed form. If the file is free, give `fixed=False`"
            ));
        }
        if matches!(mark, b' ' | b'0') || joined.is_empty() {
            joined.push((
                site.clone(),
                label.iter().filter(|&&c| c != b' ').chain(b" ").copied().collect(),
            ));
            quote = None;
        }
        let statement = &mut joined.last_mut().expect("one was begun").1;
        // A string that goes on has the blanks up to the last column.
        statement.resize(statement.len() + if quote.is_some() { unused } else { 0 }, b' ');
        let rest = without_comment(
            if length.is_some() { &rest[..rest.len().min(room)] } else { rest },
            &mut quote,
        );
        if rest.len() > room {
            return Err(format!(
                "{site}: this line goes past column 72. Give the `line_length` that it is compiled with"
            ));
        }
        statement.extend(rest);
        unused = (room - rest.len()).min(MOST_STATEMENT_BYTES);
    }
    Ok(joined)
}
