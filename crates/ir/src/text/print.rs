//! Lays out the text form.

use super::Syntax;
use crate::{Site, Tables, Value};
use std::fmt::{Arguments, Formatter, Result};

/// How many items of a list `{:#}` shows.
const SHOWN: usize = 8;

pub struct Printer<'a, 'f> {
    out: &'a mut Formatter<'f>,
    tables: &'a Tables,
    indent: usize,
    site: Option<Site>,
}

impl<'a, 'f> Printer<'a, 'f> {
    pub fn new(out: &'a mut Formatter<'f>, tables: &'a Tables) -> Self {
        Self { out, tables, indent: 0, site: None }
    }

    pub fn write_fmt(&mut self, text: Arguments) -> Result {
        write!(self.out, "{text}")
    }

    pub fn line(&mut self, start: &str) -> Result {
        write!(self.out, "\n{:1$}{start}", "", 4 * self.indent)
    }

    pub fn indented(&mut self, print: impl FnOnce(&mut Self) -> Result) -> Result {
        self.indent += 1;
        let printed = print(self);
        self.indent -= 1;
        printed
    }

    /// Names a source position, unless it is that of the instruction before.
    pub fn site(&mut self, site: Site) -> Result {
        match self.tables.sites.get(site.line as usize) {
            Some(name) if self.site.replace(site) != Some(site) => {
                self.line(&format!("at {name:?}"))?;
                if site.later > 0 {
                    write!(self, " later {}", site.later)?;
                }
                if site.in_custom { write!(self, " in_custom") } else { Ok(()) }
            }
            _ => Ok(()),
        }
    }

    pub fn list(&mut self, open: &str, items: &[impl Syntax], close: &str) -> Result {
        write!(self, "{open}")?;
        self.commas(items, |to, item| item.print(to))?;
        write!(self, "{close}")
    }

    pub fn data(&mut self, items: &[impl Syntax]) -> Result {
        if self.out.alternate() && items.len() > SHOWN {
            self.list("[", &items[..SHOWN], &format!(", ... {} in all]", items.len()))
        } else {
            self.list("[", items, "]")
        }
    }

    pub fn definitions(&mut self, values: &[Value]) -> Result {
        self.commas(values, |to, value| match to.tables.types.get(value.0 as usize) {
            Some(ty) => write!(to, "{value}: {ty}"),
            None => write!(to, "{value}: ?"),
        })
    }

    pub fn parameters(&mut self, values: &[Value]) -> Result {
        write!(self, "(")?;
        self.definitions(values)?;
        write!(self, ")")
    }

    fn commas<T>(&mut self, items: &[T], print: impl Fn(&mut Self, &T) -> Result) -> Result {
        items.iter().enumerate().try_for_each(|(index, item)| {
            write!(self, "{}", if index == 0 { "" } else { ", " })?;
            print(self, item)
        })
    }
}
