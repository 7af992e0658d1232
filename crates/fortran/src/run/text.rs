//! Strings. They are known while tracing, or else unknown, and then nothing that counts may rest on them.

use super::Machine;
use super::arithmetic::Numbers;
use super::declarations::MOST_CHARACTERS;
use super::expressions::Value;
use super::intrinsics::{by_name, needed, with_kind};
use crate::graph::Node;
use crate::halt::{refuse, require};
use crate::memory::{Held, Numeric, Type, View};
use crate::read::syntax::{Argument, Expr, Operator, Text};

/// As in [`Value::Text`].
pub type Characters = Result<Text, usize>;

fn length_of(text: &Characters) -> usize {
    Value::Text(text.clone()).length()
}

pub fn trimmed(text: &[u8]) -> &[u8] {
    &text[..text.iter().rposition(|&c| c != b' ').map_or(0, |last| last + 1)]
}

fn padded(text: &[u8], length: usize) -> impl Iterator<Item = u8> {
    text.iter().copied().chain(std::iter::repeat(b' ')).take(length)
}

/// Stands for a character that has not been set. A string keeps only those up to its last write.
const UNSET: u8 = 0xff;

impl Machine {
    pub(super) fn load_text(&self, view: &View, length: usize) -> Characters {
        let (table, at) = self.cell(view);
        self.graph().spend(length / 64);
        let Some(Held::Text(whole)) = self.memory.held(table, at).filter(|_| length > 0) else {
            return if length == 0 { Ok([].into()) } else { Err(length) };
        };
        whole
            .get(view.first_character..view.first_character + length)
            .filter(|part| !part.contains(&UNSET))
            .map(Text::from)
            .ok_or(length)
    }

    pub(super) fn store_text(&self, view: &View, text: &Characters) {
        let ((table, at), Type::Text(length)) = (self.cell(view), &view.ty) else {
            refuse!("a string cannot be assigned to this")
        };
        let mut whole = if let Some(Held::Text(old)) = self.memory.held(table, at) {
            old.to_vec()
        } else {
            Vec::new()
        };
        let place = view.first_character..view.first_character + length;
        self.graph().spend(whole.len().max(place.end) / 64);
        whole.resize(whole.len().max(place.end), UNSET);
        match text {
            Ok(text) => drop(whole.splice(place, padded(text, *length))),
            Err(_) => whole[place].fill(UNSET),
        }
        self.memory.hold(
            table,
            at,
            if whole.iter().all(|&c| c == UNSET) {
                Held::Nothing
            } else {
                Held::Text(whole.into())
            },
        );
    }

    pub(super) fn substring(&self, mut view: View, list: &[Argument], name: &str) -> View {
        let (Type::Text(length), [Argument { value: Expr::Range(parts), .. }]) = (&view.ty, list)
        else {
            refuse!("`{name}` is not an array")
        };
        let [first, last] = [(0, 1), (1, *length as i64)]
            .map(|(at, default)| parts[at].as_ref().map_or(default, |part| self.integer(part)));
        require!(
            last < first || first >= 1 && last <= *length as i64,
            "characters {first}:{last} are outside `{name}`"
        );
        view.first_character += if last < first { 0 } else { first as usize - 1 };
        view.ty = Type::Text((last - first + 1).max(0) as usize);
        view
    }

    /// A string that must be known.
    pub(super) fn text(&self, expression: &Expr) -> Text {
        match self.value(expression) {
            Value::Text(Ok(text)) => text,
            _ => refuse!("a string that is known while tracing is needed here"),
        }
    }

    fn by_unknown_text(&self, ty: Numeric) -> Value {
        let mark = self.spoilt("a string that is unset, or not known while tracing,", "");
        Numbers::scalar(Node::Number(mark, ty.dtype()), ty).into()
    }

    pub(super) fn operate_on_text(
        &self,
        operator: &Operator,
        a: &Characters,
        b: &Characters,
    ) -> Value {
        let length = length_of(a) + length_of(b);
        require!(length <= MOST_CHARACTERS, "a string of {length} characters is too long");
        match (operator, a, b) {
            (Operator::Join, Ok(a), Ok(b)) => Value::text([&a[..], b].concat()),
            (Operator::Join, ..) => Value::Text(Err(length)),
            (Operator::Add | Operator::Sub | Operator::Mul | Operator::Div | Operator::Pow, ..) => {
                refuse!("strings have no arithmetic")
            }
            (_, Ok(a), Ok(b)) => self
                .operate(
                    operator,
                    &(padded(a, length).cmp(padded(b, length)) as i64).into(),
                    &0.into(),
                )
                .into(),
            _ => self.by_unknown_text(Numeric::Logical),
        }
    }

    pub(super) fn text_function(&self, name: &str, list: &[Argument]) -> Option<Value> {
        let first = || with_kind(list, matches!(name, "len" | "len_trim" | "ichar" | "iachar")).0;
        let characters = |argument: &Expr| {
            if let Value::Text(text) = self.value(argument) {
                text
            } else {
                refuse!("`{name}` can be traced only for one string")
            }
        };
        let number = |f: &dyn Fn(&[u8]) -> usize| {
            characters(first()).map_or_else(
                |_| self.by_unknown_text(Numeric::Integer(4)),
                |text| (f(&text) as i64).into(),
            )
        };
        let changed =
            |f: &dyn Fn(&[u8]) -> Text| Value::Text(characters(first()).map(|text| f(&text)));
        Some(match name {
            "len" => {
                let view = self.target(self.examined(Some(first())));
                let Type::Text(length) = view.ty else { refuse!("`len` needs a string") };
                let is_trimmed = first().any_path(&mut |path| &*path[0].name == "trim");
                if is_trimmed { number(&<[u8]>::len) } else { (length as i64).into() }
            }
            "len_trim" => number(&|text| trimmed(text).len()),
            "ichar" | "iachar" => number(&|text| text.first().map_or(0, |&c| c.into())),
            "trim" => changed(&|text| trimmed(text).into()),
            "adjustl" => changed(&|text| {
                padded(&text[text.iter().take_while(|&&c| c == b' ').count()..], text.len())
                    .collect()
            }),
            "adjustr" => changed(&|text| {
                padded(&[], text.len() - trimmed(text).len())
                    .chain(trimmed(text).iter().copied())
                    .collect()
            }),
            "char" | "achar" => match self.numbers(first()) {
                code if code.node.is_known()
                    && !code.node.may_be_unset()
                    && code.shape.is_empty() =>
                {
                    Value::text([self.plain(&code.node)[0] as u8])
                }
                _ => Value::Text(Err(1)),
            },
            "new_line" => Value::text(*b"\n"),
            "repeat" => {
                let [text, copies] = by_name(list, ["string", "ncopies"]).map(needed);
                let (text, copies) = (self.text(text), self.integer(copies).max(0) as usize);
                require!(
                    text.len().saturating_mul(copies) <= MOST_CHARACTERS,
                    "this string is too long"
                );
                Value::text(text.repeat(copies))
            }
            "index" | "scan" | "verify" => {
                let [text, other, back] = by_name(
                    list,
                    ["string", if name == "index" { "substring" } else { "set" }, "back"],
                );
                let (Ok(text), Ok(other)) = (characters(needed(text)), characters(needed(other)))
                else {
                    return Some(self.by_unknown_text(Numeric::Integer(4)));
                };
                let is_hit = |&at: &usize| match name {
                    "index" => text[at..].starts_with(&other),
                    _ => text.get(at).is_some_and(|c| other.contains(c) == (name == "scan")),
                };
                let mut hits = (0..=text.len()).filter(is_hit);
                let from_the_end = self
                    .optional(back)
                    .is_some_and(|back| self.plain_list(&self.numbers(back)) == [1]);
                if from_the_end { hits.next_back() } else { hits.next() }
                    .map_or(0, |at| at as i64 + 1)
                    .into()
            }
            _ => return None,
        })
    }
}
