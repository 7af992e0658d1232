//! READ and WRITE. Text files are read while tracing, so their numbers are constants of the program.
//! What a source writes to a file or the screen is dropped.

use super::Machine;
use super::arithmetic::Numbers;
use super::expressions::Value;
use super::files::Failure;
use super::formats::{Cursor, Edit, Format, Item, real};
use crate::graph::Node;
use crate::halt::{refuse, require};
use crate::memory::{Numeric, Type, View};
use crate::read::syntax::*;

impl Machine {
    /// Whether a statement only writes to a file, and changes no variable.
    pub(super) fn is_idle(&self, statement: &Statement) -> bool {
        let Action::Transfer(verb, options, items) = &statement.action else { return false };
        let is_plain = |each: &Argument| {
            matches!(each.keyword.as_deref(), Some("fmt" | "advance"))
                || each.keyword.as_deref() == Some("unit") && self.is_screen(&each.value)
        };
        let is_quiet =
            |item: &Expr| !matches!(item, Expr::ImpliedDo(..)) && !self.calls_a_procedure(item);
        matches!(&**verb, "print" | "write" | "flush")
            && options.iter().all(is_plain)
            && items.iter().all(is_quiet)
    }

    fn is_screen(&self, unit: &Expr) -> bool {
        *unit == Expr::Star
            || self.is_constant(unit) && !self.files.borrow().is_open(self.integer(unit))
    }

    pub(super) fn transfer(&self, verb: &str, options: &[Argument], items: &[Expr]) {
        let outcome = match verb {
            "print" | "write" => self.write(options, items),
            "read" => self.read(options, items),
            "open" => self.open(options),
            "inquire" => self.inquire(options),
            "close" | "rewind" | "backspace" if self.runs_once() => self.reposition(verb, options),
            "flush" => Ok(()),
            _ => self.lose_track(),
        };
        let status = keyword(options, "iostat").map(|status| self.storage(status));
        let (number, label, reason) = match outcome {
            Ok(()) => return status.iter().for_each(|status| self.assign(status, &0.into())),
            Err(Failure::Unknown) => {
                let what = "whether a file is there, which cannot be told while tracing,";
                require!(
                    keyword(options, "err").is_none(),
                    "this depends on {what} so set what it reads in a hook"
                );
                return status.iter().for_each(|status| self.spoil(status, self.spoilt(what, "")));
            }
            Err(Failure::End) => {
                (-1, keyword(options, "end"), "this reads past the end of its file".into())
            }
            Err(Failure::Error(reason)) => (1, keyword(options, "err"), reason),
        };
        require!(status.is_some() || label.is_some(), "{reason}");
        if let Some(message) = keyword(options, "iomsg") {
            self.assign(&self.storage(message), &Value::Text(Err(0)));
        }
        status.iter().for_each(|status| self.assign(status, &number.into()));
        label.iter().for_each(|label| self.jump(Jump::To(self.integer(label) as Label)));
    }

    /// The string that stands in place of a unit, if one does.
    fn internal_file(&self, options: &[Argument]) -> Option<View> {
        let unit = keyword(options, "unit").filter(|unit| matches!(unit, Expr::Path(_)))?;
        Some(self.target(self.examined(Some(unit)))).filter(|view| matches!(view.ty, Type::Text(_)))
    }

    fn format(&self, format: &Expr) -> Option<Format> {
        match format {
            Expr::Integer(label, _) => Format::parse(
                &self
                    .scope()
                    .chain()
                    .find_map(|scope| scope.unit.formats.get(&(*label as Label)).cloned())?,
            ),
            Expr::Star => None,
            _ if format.name().is_some_and(|name| self.namelist(name).is_some()) => None,
            _ => {
                if let Value::Text(Ok(text)) = self.value(format) {
                    Format::parse(&text)
                } else {
                    None
                }
            }
        }
    }

    fn write(&self, options: &[Argument], items: &[Expr]) -> Result<(), Failure> {
        let Some(target) = self.internal_file(options) else {
            for item in items {
                match item {
                    // A function may have side effects.
                    _ if self.calls_a_procedure(item) => {
                        self.each_item(std::slice::from_ref(item), false, &mut |item| {
                            drop(self.value(item))
                        })
                    }
                    _ => self.spoil_counters(item),
                }
            }
            let unit = keyword(options, "unit")
                .filter(|unit| **unit != Expr::Star)
                .map(|unit| self.numbers(unit).node.number());
            unit.into_iter().for_each(|unit| self.note_write(unit));
            return Ok(());
        };
        let is_plain = |each: &Argument| {
            matches!(each.keyword.as_deref(), Some("unit" | "fmt" | "iostat" | "iomsg" | "err"))
        };
        let mut values = Vec::new();
        self.each_item(items, false, &mut |item| values.push(self.value(item)));
        let text = keyword(options, "fmt")
            .and_then(|format| written(&self.format(format)?, &values))
            .filter(|_| target.rank() == 0 && options.iter().all(is_plain));
        self.assign(&target, &text.map_or(Value::Text(Err(0)), Value::text));
        Ok(())
    }

    fn spoil_counters(&self, item: &Expr) {
        if let Expr::ImpliedDo(control, inner) = item {
            self.spoil(&self.counter(control), self.spoilt("the counter of an output list", ""));
            inner.iter().for_each(|item| self.spoil_counters(item));
        }
    }

    pub(super) fn namelist(&self, name: &Name) -> Option<(std::rc::Rc<super::names::Scope>, Name)> {
        self.owner(name).filter(|(owner, own)| owner.unit.namelists.contains_key(own))
    }

    fn read(&self, options: &[Argument], items: &[Expr]) -> Result<(), Failure> {
        let is_known = |each: &Argument| {
            matches!(
                each.keyword.as_deref(),
                Some("unit" | "fmt" | "nml" | "iostat" | "iomsg" | "end" | "err")
            )
        };
        let format = keyword(options, "nml")
            .or(keyword(options, "fmt"))
            .filter(|_| options.iter().all(is_known));
        let format = format.unwrap_or_else(|| refuse!("only whole records of text can be read. Set these variables from the model's inputs instead"));
        let internal = self.internal_file(options);
        let mut cursor = match &internal {
            Some(view) => {
                let record = |each: View| {
                    if let Value::Text(Ok(text)) = self.load(&each) {
                        [&text[..], b"\n"].concat()
                    } else {
                        refuse!("this string is not known while tracing")
                    }
                };
                Cursor::new(Vec::from_iter(view.elements(self.graph()).flat_map(record)))
            }
            None => self.cursor(self.unit(options))?,
        };
        let outcome = match format.name().and_then(|name| self.namelist(name)) {
            _ if cursor.is_past_end => {
                return Err(Failure::Error("this reads on after the end of its file".into()));
            }
            _ if cursor.is_at_end() => Err(Failure::End),
            Some((owner, group)) => self.within(&owner, || self.read_namelist(&mut cursor, &group)),
            None if *format == Expr::Star => {
                self.read_items(items, &mut |_| cursor.item(false).ok_or(Failure::End))
            }
            None => self.read_formatted(
                &mut cursor,
                &self.format(format).unwrap_or_else(|| refuse!("this format cannot be traced")),
                items,
            ),
        };
        cursor.next_record();
        cursor.is_past_end = matches!(outcome, Err(Failure::End));
        if internal.is_none() {
            self.files.borrow_mut().leave_at(self.unit(options), cursor);
        }
        outcome
    }

    fn read_items(
        &self,
        items: &[Expr],
        next: &mut dyn FnMut(&Type) -> Result<Item, Failure>,
    ) -> Result<(), Failure> {
        let mut outcome = Ok(());
        self.each_item(items, false, &mut |item| {
            if outcome.is_ok() {
                outcome = self.read_into(&self.storage(item), next);
            }
        });
        outcome
    }

    fn read_into(
        &self,
        view: &View,
        next: &mut dyn FnMut(&Type) -> Result<Item, Failure>,
    ) -> Result<(), Failure> {
        for element in view.elements(self.graph()) {
            if let Type::Record(layout) = &view.ty {
                (0..layout.components.len())
                    .try_for_each(|at| self.read_into(&element.field(at), next))?;
                continue;
            }
            match (&view.ty, next(&view.ty)?) {
                (_, Item::Null) => {}
                (Type::Text(_), Item::Word(text) | Item::Quoted(text)) => {
                    self.assign(&element, &Value::text(text))
                }
                (&Type::Numeric(ty), Item::Word(word)) => {
                    let word = String::from_utf8_lossy(&word);
                    let number = self
                        .parsed(&word, ty)
                        .ok_or_else(|| Failure::Error(format!("`{word}` is not a {}", view.ty)))?;
                    self.assign(
                        &element,
                        &Numbers::scalar(Node::Number(number, ty.dtype()), ty).into(),
                    );
                }
                _ => return Err(Failure::Error(format!("a string is not a {}", view.ty))),
            }
        }
        Ok(())
    }

    fn parsed(&self, word: &str, ty: Numeric) -> Option<f64> {
        match ty {
            Numeric::Integer(kind) => word
                .parse::<i64>()
                .ok()
                .map(|x| x as f64)
                .filter(|x| x.abs() <= super::arithmetic::huge_integer(kind)),
            Numeric::Real(_) if self.is_single(ty) => {
                real(word)?.parse::<f32>().ok().map(f64::from)
            }
            Numeric::Real(_) => real(word)?.parse().ok(),
            Numeric::Logical => ["f", "t"]
                .iter()
                .position(|letter| word.to_lowercase().trim_start_matches('.').starts_with(letter))
                .map(|at| at as f64),
            Numeric::Complex(_) => refuse!("complex numbers cannot be read"),
        }
    }

    fn read_formatted(
        &self,
        cursor: &mut Cursor,
        format: &Format,
        items: &[Expr],
    ) -> Result<(), Failure> {
        let (mut at, has_fields) =
            (0, format.edits[format.again..].iter().any(|edit| matches!(edit, Edit::Field(..))));
        let pass = |cursor: &mut Cursor, edit: &Edit| {
            match edit {
                Edit::Skip(width) => drop(cursor.field(*width)),
                Edit::NextRecord => {
                    cursor.next_record();
                    if cursor.is_at_end() {
                        return Err(Failure::End);
                    }
                }
                _ => refuse!("this format cannot be read with"),
            }
            Ok(())
        };
        self.read_items(items, &mut |ty| loop {
            let Some(edit) = format.edits.get(at) else {
                require!(has_fields, "this format has too few fields");
                pass(cursor, &Edit::NextRecord)?;
                at = format.again;
                continue;
            };
            at += 1;
            let &Edit::Field(letter, width, decimals) = edit else {
                pass(cursor, edit)?;
                continue;
            };
            require!(width != Some(0), "a field without a width cannot be read");
            if let (b'a', &Type::Text(length)) = (letter, ty) {
                let field = cursor.field(width.unwrap_or(length));
                return Ok(Item::Quoted(
                    field.into_iter().skip(width.unwrap_or(0).saturating_sub(length)).collect(),
                ));
            }
            let fits = matches!(
                (letter, ty),
                (b'i', Type::Numeric(Numeric::Integer(_)))
                    | (b'l', Type::Numeric(Numeric::Logical))
                    | (b'd'..=b'g', Type::Numeric(Numeric::Real(_)))
            );
            require!(fits, "this format does not fit a {ty}");
            let word = String::from_utf8_lossy(&cursor.field(width.unwrap_or(0))).replace(' ', "");
            require!(!word.contains(','), "a field with a comma cannot be read with a format");
            // A field may lack its digits, and is then zero.
            let (sign, rest) = word.split_at(usize::from(word.starts_with(['+', '-'])));
            let lacks_digits = match letter {
                b'i' => word.is_empty(),
                _ => {
                    letter != b'l'
                        && (rest.is_empty() || rest.starts_with(['.', 'e', 'E', 'd', 'D']))
                }
            };
            let word = if lacks_digits { format!("{sign}0{rest}") } else { word };
            // Without a point, the last digits are decimals.
            let scaled = real(&word)
                .filter(|word| !word.contains(['.', 'n']) && !b"il".contains(&letter))
                .and_then(|word| {
                    let (digits, exponent) = word.split_once('e').unwrap_or((&word, "0"));
                    Some(format!(
                        "{digits}e{}",
                        i64::from(exponent.parse::<i32>().ok()?) - decimals as i64
                    ))
                });
            return Ok(Item::Word(scaled.unwrap_or(word).into_bytes()));
        })?;
        format.edits[at..]
            .iter()
            .take_while(|edit| !matches!(edit, Edit::Field(..)))
            .try_for_each(|edit| pass(cursor, edit))
    }

    fn read_namelist(&self, cursor: &mut Cursor, group: &Name) -> Result<(), Failure> {
        if !cursor.find_group(group) {
            return Err(Failure::End);
        }
        while let Some(name) = cursor.object() {
            let is_member = |object: &Expr| matches!(object, Expr::Path(path) if self.scope().unit.namelists[group].contains(&path[0].name));
            let object = crate::read::expression(&name).filter(is_member);
            let object = object.ok_or_else(|| {
                Failure::Error(format!("`{}` is not in the namelist `{group}`", name.trim()))
            })?;
            let mut view = self.storage(&object);
            // Values may run on past the element that is named. With several dimensions, compilers differ.
            if let super::calls::Actual::Storage(_, Some(origin)) = self.actual(&object)
                && origin.0.rank() == 1
            {
                view = origin.0.sequence(&self.memory, &origin.1, &[], None);
            }
            self.read_into(&view, &mut |_| {
                if cursor.has_values() {
                    cursor.item(true).ok_or(Failure::End)
                } else {
                    Ok(Item::Null)
                }
            })?;
        }
        Ok(())
    }
}

/// One record of strings and integers. Any other is left unknown.
fn written(format: &Format, values: &[Value]) -> Option<Vec<u8>> {
    let (mut text, mut values) = (Vec::new(), values.iter());
    for edit in &format.edits {
        let (own, width) = match (edit, matches!(edit, Edit::Field(..)).then(|| values.next())) {
            (_, Some(None)) => break,
            (Edit::Literal(literal), _) => (literal.clone(), None),
            (Edit::Skip(width), _) => (Vec::new(), Some(*width)),
            (Edit::Field(b'a', width, _), Some(Some(Value::Text(Ok(own))))) => {
                (own[..own.len().min(width.unwrap_or(usize::MAX))].to_vec(), *width)
            }
            (
                Edit::Field(b'i', width, digits),
                Some(Some(Value::Numbers(x @ Numbers { ty: Numeric::Integer(_), .. }))),
            ) if x.shape.is_empty() => {
                let number = x.node.number().filter(|&number| number != 0.0 || *digits > 0)? as i64;
                let own = format!(
                    "{}{:0digits$}",
                    if number < 0 { "-" } else { "" },
                    number.abs(),
                    digits = (*digits).min(64)
                );
                (
                    Some(own)
                        .filter(|own| *width == Some(0) || Some(own.len()) <= *width)?
                        .into_bytes(),
                    *width,
                )
            }
            _ => return None,
        };
        text.extend(
            std::iter::repeat_n(b' ', width.unwrap_or(0).saturating_sub(own.len())).chain(own),
        );
    }
    values.next().is_none().then_some(text)
}
