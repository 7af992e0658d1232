//! A cursor over the text form. White space is free, and `;` starts a comment.

use super::Syntax;
use crate::{DType, MAX_LOWERED_DEPTH, MAX_VALUES, Site, Tables, Type, Value};
use std::str::FromStr;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: expected {expected}")]
pub struct ParseError {
    pub line: usize,
    pub expected: String,
}

pub type Parsed<T> = Result<T, ParseError>;

#[derive(Default)]
pub struct Parser<'a> {
    rest: &'a str,
    line: usize,
    depth: usize,
    tables: Tables,
    /// The position that the last `at` named.
    site: Option<Site>,
}

impl<'a> Parser<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { rest: text, line: 1, ..Self::default() }
    }

    pub fn expected(&self, what: &str) -> ParseError {
        ParseError { line: self.line, expected: what.into() }
    }

    pub fn at_end(&mut self) -> bool {
        self.ahead().is_empty()
    }

    /// The text from the next token on.
    pub fn ahead(&mut self) -> &'a str {
        loop {
            let (space, rest) = self.rest.split_at(self.rest.len() - self.rest.trim_start().len());
            self.line += space.matches('\n').count();
            self.rest = rest;
            if !rest.starts_with(';') {
                return rest;
            }
            self.rest = rest.trim_start_matches(|c| c != '\n');
        }
    }

    /// Takes the token if it is next.
    pub fn take(&mut self, token: &str) -> bool {
        let is_whole = |rest: &&str| !(token.ends_with(is_in_word) && rest.starts_with(is_in_word));
        self.ahead().strip_prefix(token).filter(is_whole).map(|rest| self.rest = rest).is_some()
    }

    pub fn expect(&mut self, token: &str) -> Parsed<()> {
        if self.take(token) { Ok(()) } else { Err(self.expected(&format!("`{token}`"))) }
    }

    pub fn after<T: Syntax>(&mut self, token: &str) -> Parsed<T> {
        self.expect(token)?;
        T::parse(self)
    }

    pub fn word(&mut self) -> Parsed<&'a str> {
        let text = self.ahead();
        self.rest = text.trim_start_matches(is_in_word);
        let word = &text[..text.len() - self.rest.len()];
        if word.is_empty() { Err(self.expected("a name or a number")) } else { Ok(word) }
    }

    pub fn parsed<T: FromStr>(&mut self, what: &str) -> Parsed<T> {
        self.word().ok().and_then(|word| word.parse().ok()).ok_or_else(|| self.expected(what))
    }

    /// A string as Rust's `{:?}` writes it.
    pub fn string(&mut self) -> Parsed<String> {
        self.expect("\"")?;
        let (mut chars, mut string) = (self.rest.chars(), String::new());
        loop {
            let next = match chars.next() {
                Some('"') => break,
                Some('\\') => unescape(&mut chars),
                next => next.filter(|&c| c != '\n'),
            };
            string.push(next.ok_or_else(|| self.expected("a well-formed string"))?);
        }
        self.rest = chars.as_str();
        Ok(string)
    }

    /// Items with commas between them, up to and including `close`.
    pub fn until<T>(&mut self, close: &str, item: fn(&mut Self) -> Parsed<T>) -> Parsed<Vec<T>> {
        let mut items = Vec::new();
        while !self.take(close) {
            if !items.is_empty() && !self.take(",") {
                return Err(self.expected(&format!("`,` or `{close}`")));
            }
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        if self.depth > MAX_LOWERED_DEPTH {
            return Err(self.expected("less deeply nested blocks"));
        }
        self.depth += 1;
        let parsed = parse(self);
        self.depth -= 1;
        parsed
    }

    /// `v3: float[4]`.
    pub fn definition(&mut self) -> Parsed<Value> {
        let value = Value::parse(self)?;
        let index = value.0 as usize;
        if index >= MAX_VALUES {
            return Err(self.expected(&format!("a value below v{MAX_VALUES}")));
        }
        if index >= self.tables.types.len() {
            self.tables.types.resize(index + 1, Type::scalar(DType::Float));
        }
        self.tables.types[index] = self.after(":")?;
        Ok(value)
    }

    /// The next instruction's position: that of the last `at`, or else its own line.
    pub fn site(&mut self) -> Parsed<Site> {
        if self.take("at") {
            let name = Syntax::parse(self)?;
            let later = if self.take("later") { self.parsed("a count of steps")? } else { 0 };
            let in_custom = self.take("in_custom");
            self.site = Some(Site { later, in_custom, ..self.new_site(name) });
        }
        Ok(self.site.unwrap_or_else(|| self.new_site(format!("line {}", self.line).into())))
    }

    pub fn take_tables(&mut self) -> Tables {
        self.site = None;
        std::mem::take(&mut self.tables)
    }

    fn new_site(&mut self, name: Arc<str>) -> Site {
        self.tables.sites.push(name);
        Site::at(self.tables.sites.len() as u32 - 1)
    }
}

fn is_in_word(c: char) -> bool {
    c.is_ascii_alphanumeric() || "_.+-".contains(c)
}

fn unescape(chars: &mut std::str::Chars) -> Option<char> {
    Some(match chars.next()? {
        'n' => '\n',
        'r' => '\r',
        't' => '\t',
        '0' => '\0',
        'u' => {
            let digits: String = chars.skip(1).take_while(|&c| c != '}').collect();
            char::from_u32(u32::from_str_radix(&digits, 16).ok()?)?
        }
        quoted => quoted,
    })
}
