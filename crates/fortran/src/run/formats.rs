//! The text that input and output statements take apart: formats, lists and namelists.

use crate::halt::{refuse, require};
use crate::read::string_at;

const MOST_EDITS: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq)]
pub enum Edit {
    /// Its letter, its width, and the number after its point, or else what that means.
    Field(u8, Option<usize>, usize),
    Literal(Vec<u8>),
    Skip(usize),
    NextRecord,
}

/// A format with its repeats spelled out, and the place from which it goes round again.
pub struct Format {
    pub edits: Vec<Edit>,
    pub again: usize,
}

fn number(text: &mut &[u8]) -> Option<usize> {
    *text = text.trim_ascii_start();
    let (digits, rest) = text.split_at(text.iter().take_while(|c| c.is_ascii_digit()).count());
    *text = rest;
    str::from_utf8(digits).ok()?.parse().ok().map(|number: usize| number.min(MOST_EDITS))
}

/// What follows a field's letter. It must reach a separator, so that no part is taken for another edit.
fn field(letter: u8, text: &mut &[u8]) -> Option<Edit> {
    let takes = |text: &mut &[u8], signs: &[u8]| {
        let rest = text.trim_ascii_start().split_first();
        rest.filter(|(sign, _)| signs.contains(sign)).map(|(_, rest)| *text = rest).is_some()
    };
    _ = letter == b'e' && takes(text, b"sSnN");
    let width = number(text);
    let decimals = if takes(text, b".") { number(text)? } else { usize::from(letter == b'i') };
    // The width of the exponent matters only to what is written.
    if b"eg".contains(&letter) && takes(text, b"eE") {
        number(text)?;
    }
    let is_whole = b",/)'\"".contains(text.trim_ascii_start().first()?);
    (is_whole && (letter == b'a' || width.is_some()))
        .then_some(Edit::Field(letter, width, decimals))
}

impl Format {
    /// `None` if it has an edit that is not known here.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let (mut text, mut edits, mut again) =
            (text.trim_ascii().strip_prefix(b"(")?, Vec::new(), 0);
        // Where each open group begins, with its count.
        let mut groups = Vec::new();
        loop {
            let count = number(&mut text);
            text = text.trim_ascii_start();
            let (first, before) = (text.first()?.to_ascii_lowercase(), text);
            text = &text[1..];
            let (start, count) = match first {
                b',' if count.is_none() => continue,
                b'(' => {
                    again = if groups.is_empty() { edits.len() } else { again };
                    groups.push((edits.len(), count));
                    continue;
                }
                b')' => match groups.pop() {
                    Some(group) => group,
                    None => return Some(Self { edits, again }),
                },
                _ => {
                    edits.push(match first {
                        b'\'' | b'"' => {
                            let (literal, length) = string_at(before)?;
                            text = &before[length..];
                            Edit::Literal(literal)
                        }
                        b'x' => Edit::Skip(1),
                        b'/' => Edit::NextRecord,
                        b'a' | b'i' | b'l' | b'f' | b'e' | b'd' | b'g' => field(first, &mut text)?,
                        _ => return None,
                    });
                    (edits.len() - 1, count)
                }
            };
            let once = edits.len();
            for _ in 1..count.unwrap_or(1) {
                edits.extend_from_within(start..once);
                (edits.len() <= MOST_EDITS).then_some(())?;
            }
        }
    }
}

/// With Fortran's exponents, as in `1d-3` and `1.5+3`.
pub fn real(word: &str) -> Option<String> {
    let mut word = word.to_lowercase().replace(['d', 'q'], "e");
    if let Some(sign) = word.rfind(['+', '-']).filter(|&at| at > 0 && !word.contains('e')) {
        word.insert(sign, 'e');
    }
    word.parse::<f64>().is_ok().then_some(word)
}

/// One value of list-directed input.
#[derive(Clone)]
pub enum Item {
    Word(Vec<u8>),
    Quoted(Vec<u8>),
    /// The variable keeps what it has.
    Null,
}

/// A place in some records.
#[derive(Clone, Default)]
pub struct Cursor {
    pub text: std::rc::Rc<[u8]>,
    pub at: usize,
    /// What is left of `3*value`.
    repeats: Option<(usize, Item)>,
    /// Whether a value has been read, and no comma since.
    is_after_value: bool,
    /// The end of a file counts as a record, which a read has passed once it has met it.
    pub is_past_end: bool,
}

impl Cursor {
    pub fn new(text: impl Into<std::rc::Rc<[u8]>>) -> Self {
        Self { text: text.into(), ..Self::default() }
    }

    fn rest(&self) -> &[u8] {
        &self.text[self.at..]
    }

    pub fn is_at_end(&self) -> bool {
        self.rest().is_empty()
    }

    fn take_while(&mut self, test: impl Fn(u8) -> bool) -> Vec<u8> {
        let taken = Vec::from_iter(self.rest().iter().copied().take_while(|&c| test(c)));
        self.at += taken.len();
        taken
    }

    pub fn next_record(&mut self) {
        self.take_while(|c| c != b'\n');
        *self = Self {
            text: self.text.clone(),
            at: self.text.len().min(self.at + 1),
            ..Self::default()
        };
    }

    pub fn previous_record(&mut self) {
        if std::mem::take(&mut self.is_past_end) {
            return;
        }
        self.at = self.text[..self.at.saturating_sub(1)]
            .iter()
            .rposition(|&c| c == b'\n')
            .map_or(0, |end| end + 1);
    }

    /// So many characters of this record, or those that it has.
    pub fn field(&mut self, width: usize) -> Vec<u8> {
        let field =
            Vec::from_iter(self.rest().iter().copied().take(width).take_while(|&c| c != b'\n'));
        self.at += field.len();
        field
    }

    fn skip_blanks(&mut self, has_comments: bool) {
        self.take_while(|c| c.is_ascii_whitespace());
        while has_comments && self.rest().starts_with(b"!") {
            self.take_while(|c| c != b'\n');
            self.take_while(|c| c.is_ascii_whitespace());
        }
    }

    /// `None` at the end of the text. After a slash, all that is left is null.
    pub fn item(&mut self, is_namelist: bool) -> Option<Item> {
        if let Some((left, item)) = self.repeats.take() {
            self.repeats = (left > 1).then(|| (left - 1, item.clone()));
            return Some(item);
        }
        // As in gfortran, a comma that only empty records precede is no null value.
        self.is_after_value |=
            !is_namelist && self.rest().iter().find(|c| !b" \t".contains(c)) == Some(&b'\n');
        self.skip_separator(is_namelist);
        self.is_after_value = true;
        if b",/".contains(self.rest().first()?) {
            return Some(Item::Null);
        }
        let mut after_count = self.rest();
        let count = number(&mut after_count).filter(|_| after_count.starts_with(b"*"));
        let count = count.and_then(|_| {
            String::from_utf8(self.take_while(|c| c != b'*')).ok()?.parse::<usize>().ok()
        });
        self.at += usize::from(count.is_some());
        let item = match self.rest().first() {
            Some(b'\'' | b'"') => {
                let (string, length) = string_at(self.rest())?;
                self.at += length;
                Item::Quoted(string.into_iter().filter(|&c| c != b'\n').collect())
            }
            _ => Some(self.take_while(|c| {
                !(c.is_ascii_whitespace() || b",/".contains(&c) || is_namelist && c == b'!')
            }))
            .filter(|word| !word.is_empty())
            .map_or(Item::Null, Item::Word),
        };
        require!(
            !matches!(&item, Item::Word(word) if word.contains(&b';')),
            "compilers differ on whether a semicolon ends a value, so this cannot be read"
        );
        self.repeats = count.filter(|&count| count > 1).map(|count| (count - 1, item.clone()));
        Some(item)
    }

    fn skip_separator(&mut self, has_comments: bool) {
        self.skip_blanks(has_comments);
        if std::mem::take(&mut self.is_after_value) && self.rest().starts_with(b",") {
            self.at += 1;
            self.skip_blanks(has_comments);
        }
    }

    /// Moves past `&name`, if that is to come.
    pub fn find_group(&mut self, name: &str) -> bool {
        while !self.is_at_end() {
            self.take_while(|c| !b"&$!".contains(&c));
            if self.rest().starts_with(b"!") {
                self.next_record();
            } else if !self.is_at_end() {
                self.at += 1;
                if self
                    .take_while(|c| c.is_ascii_alphanumeric() || c == b'_')
                    .eq_ignore_ascii_case(name.as_bytes())
                {
                    self.is_after_value = true;
                    return true;
                }
            }
        }
        false
    }

    /// The length of the `name(1:2)%part =` that stands here, if one does.
    fn object_length(&self) -> Option<usize> {
        let (mut depth, mut has_ended) = (0, false);
        self.rest().first().filter(|c| c.is_ascii_alphabetic())?;
        for (at, &c) in self.rest().iter().enumerate() {
            match c {
                b'=' if depth == 0 => return Some(at + 1),
                b'(' => depth += 1,
                b')' if depth > 0 => depth -= 1,
                _ if c.is_ascii_whitespace() => has_ended |= depth == 0,
                _ if depth > 0
                    || !has_ended && (c.is_ascii_alphanumeric() || b"_%".contains(&c)) => {}
                _ => return None,
            }
        }
        None
    }

    /// Within a namelist, whether values are still to come for the present object.
    pub fn has_values(&mut self) -> bool {
        if self.repeats.is_none() {
            self.skip_separator(true);
        }
        self.repeats.is_some()
            || self.object_length().is_none()
                && !matches!(self.rest().first(), None | Some(b'/' | b'&' | b'$'))
    }

    /// The next object of a namelist, until its end.
    pub fn object(&mut self) -> Option<String> {
        while self.has_values() {
            require!(
                matches!(self.item(true), Some(Item::Null)),
                "this namelist has more values than a variable takes"
            );
        }
        if self.is_at_end() {
            refuse!("this namelist has no end");
        }
        let length = self.object_length()?;
        self.at += length;
        Some(String::from_utf8_lossy(&self.text[self.at - length..self.at - 1]).into())
    }
}
