//! Takes sums of shifted cotangents apart, and adds their terms up again, the earliest first.
//!
//! Two shifts become one. That differs only at the frame's edges, on which no result depends.

use super::Regrouper;
use super::timing::Time;
use ebbtide_ir::{Binary, DType, Inst, Op, Site, Tables, Unary, Value};
use ebbtide_kernels::REACH;

/// A sum that several others use is taken apart only if it has no more terms than this.
const MOST_SHARED_TERMS: usize = 4;

#[derive(Clone, Copy)]
pub struct Term {
    pub value: Value,
    pub offset: [isize; 2],
    pub is_negative: bool,
}

impl From<Value> for Term {
    fn from(value: Value) -> Self {
        Self { value, offset: [0, 0], is_negative: false }
    }
}

#[derive(Clone)]
pub struct Sum {
    terms: Vec<Term>,
    site: Site,
}

/// Whether it adds, subtracts, negates or shifts whole fields.
pub fn is_sum(Inst { op, args, outs, .. }: &Inst, tables: &Tables) -> bool {
    let is_linear = match op {
        // `x - x` is a test for infinities, and no sum.
        Op::Binary(Binary::Sub) => args[0] != args[1],
        Op::Binary(Binary::Add) | Op::Unary(Unary::Neg) => true,
        Op::Window { offset } => {
            let mut layers = offset.iter().rev().skip(2);
            tables[args[0]] == tables[outs[0]] && layers.all(|&by| by == 0)
        }
        _ => false,
    };
    is_linear && args.iter().all(|&x| tables[x].is_field && tables[x].dtype == DType::Float)
}

impl Regrouper<'_> {
    /// Notes the terms of an instruction that [`is_sum`].
    pub fn gather(&mut self, Inst { op, args, outs, site }: &Inst) {
        let by = match op {
            Op::Window { offset } => *offset.last_chunk().expect("a field has rows and columns"),
            _ => [0, 0],
        };
        let mut terms = Vec::new();
        for (position, &arg) in args.iter().enumerate() {
            let negates =
                matches!((op, position), (Op::Binary(Binary::Sub), 1) | (Op::Unary(_), _));
            terms.extend(self.terms_of(arg, by).into_iter().map(|term| Term {
                offset: [0, 1].map(|axis| term.offset[axis] + by[axis]),
                is_negative: term.is_negative != negates,
                ..term
            }));
        }
        self.sums.insert(outs[0], Sum { terms, site: *site });
    }

    /// Those of a value that is about to be shifted `by` so much.
    fn terms_of(&mut self, value: Value, by: [isize; 2]) -> Vec<Term> {
        let is_near =
            |term: &Term| (0..2).all(|i| (term.offset[i] + by[i]).unsigned_abs() <= REACH);
        if let Some(Sum { terms, .. }) = self.sums.get(&value)
            && terms.iter().all(is_near)
        {
            let uses = self.uses.get(&value).copied().unwrap_or_default();
            if uses.all == 1 && uses.others == 0 {
                return self.sums.remove(&value).expect("it was just found").terms;
            }
            // Left whole, a shared sum of two rows would make its earlier term wait by itself.
            let is_worth_it =
                match Vec::from_iter(terms.iter().filter(|x| self.is_wide(x, value)))[..] {
                    [_] => true,
                    [a, b] => uses.others == 0 && self.time(a).lag != self.time(b).lag,
                    _ => false,
                };
            if is_worth_it && terms.len() <= MOST_SHARED_TERMS {
                return terms.clone();
            }
        }
        vec![self.written(value).into()]
    }

    /// Whether a term has all the layers of its sum.
    fn is_wide(&self, term: &Term, sum: Value) -> bool {
        self.writer.tables[term.value] == self.writer.tables[sum]
    }

    fn time(&self, term: &Term) -> Time {
        self.times.of(term.value).moved(term.offset)
    }

    /// Writes every sum so far, and takes none of them apart afterwards.
    pub fn write_all(&mut self) {
        let mut sums = Vec::from_iter(self.sums.keys().copied());
        sums.sort_unstable();
        for sum in sums {
            self.written(sum);
        }
        self.sums.clear();
    }

    /// The name of a value, which is written first if it is a sum.
    pub fn written(&mut self, value: Value) -> Value {
        if let Some(&name) = self.names.get(&value) {
            return name;
        }
        let Some(Sum { terms, site }) = self.sums.get(&value).cloned() else { return value };
        self.writer.site = site;
        let order =
            |term: Term| ((self.is_wide(&term, value), self.time(&term), term.offset), term);
        let mut terms = Vec::from_iter(terms.into_iter().map(order));
        terms.sort_by_key(|(order, _)| *order);

        let mut total = None;
        for alike in terms.chunk_by(|a, b| a.0 == b.0) {
            let alike = self.factored(&Vec::from_iter(alike.iter().map(|&(_, term)| term)));
            let part = alike.into_iter().reduce(|a, b| self.add(a, b));
            let part = self.shifted(part.expect("no chunk is empty"));
            total = Some(total.map_or(part, |total| self.add(total, part)));
        }
        let name = match total.expect("a sum has terms") {
            Term { value, is_negative: true, .. } => self.apply(Op::Unary(Unary::Neg), &[value]),
            Term { value, .. } => value,
        };
        self.names.insert(value, name);
        name
    }

    /// Adds terms with one offset. The result is negative only if both are.
    pub fn add(&mut self, a: Term, b: Term) -> Term {
        let (a, b) = if a.is_negative && !b.is_negative { (b, a) } else { (a, b) };
        let f = if a.is_negative == b.is_negative { Binary::Add } else { Binary::Sub };
        Term { value: self.apply(Op::Binary(f), &[a.value, b.value]), ..a }
    }

    fn shifted(&mut self, term: Term) -> Term {
        if term.offset == [0, 0] {
            return term;
        }
        let ty = self.writer.tables[term.value].clone();
        let offset = [&vec![0; ty.shape.len() - 2][..], &term.offset].concat();
        let value = self.writer.window(term.value, &offset, &ty.to_shape());
        self.learn_latest();
        Term { value, offset: [0, 0], ..term }
    }
}
