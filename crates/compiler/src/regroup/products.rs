//! Takes a cotangent out of the products in a sum: `g * a + 2 * g` is `g * (a + 2)`.
//!
//! Numbers and flat factors are then added outside the passes over the layers. No product is made in
//! another order, since a faint cotangent's may only just stay in range.

use super::Regrouper;
use super::terms::Term;
use ebbtide_ir::{Binary, DType, Inst, Op, Value};

/// Greater numbers are there to overflow, as an alarm's is.
const MODERATE: std::ops::Range<f64> = 1e-30..1e30;

/// A cotangent, times a number, and perhaps times a forward value.
#[derive(Clone, Copy)]
struct Product {
    g: Value,
    by: f64,
    factor: Option<Value>,
}

/// How a value was made of another.
#[derive(Clone, Copy)]
pub enum Multiple {
    ByNumber(Value, f64),
    ByFactor(Value, Value),
}

impl Regrouper<'_> {
    pub fn note_multiple(&mut self, Inst { op, args, outs, .. }: &Inst) {
        let Op::Binary(f @ (Binary::Mul | Binary::Scale)) = *op else { return };
        let (tables, is_cotangent) = (&self.writer.tables, |x| self.times.of(x).lag.is_some());
        let number = |x| {
            let number = self.literals.get(&x).filter(|_| !tables[x].is_field)?;
            MODERATE.contains(&number.abs()).then_some(*number)
        };
        let multiple = [[args[0], args[1]], [args[1], args[0]]].into_iter().find_map(|[x, by]| {
            if tables[x] != tables[outs[0]] || !tables[x].is_field {
                return None;
            }
            let is_factor = f == Binary::Scale
                && is_cotangent(x)
                && !is_cotangent(by)
                && tables[by].dtype == DType::Float
                && self.uses.get(&outs[0]).is_some_and(|uses| uses.others == 0);
            let by_factor = is_factor.then_some(Multiple::ByFactor(x, by));
            number(by).map(|number| Multiple::ByNumber(x, number)).or(by_factor)
        });
        let multiple = multiple.filter(|_| tables[outs[0]].dtype == DType::Float);
        self.multiples.extend(multiple.map(|multiple| (outs[0], multiple)));
    }

    /// Gives as few terms as it can for these, which have one offset.
    pub fn factored(&mut self, terms: &[Term]) -> Vec<Term> {
        let mut groups = Vec::<Vec<(Term, Product)>>::new();
        for &term in terms {
            let product = self.product(term);
            match groups.iter_mut().find(|group| group[0].1.g == product.g) {
                Some(group) => group.push((term, product)),
                None => groups.push(vec![(term, product)]),
            }
        }
        let mut fewer = Vec::new();
        for group in groups {
            let (terms, products): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            match self.suits(&products) {
                true => fewer.push(Term { offset: terms[0].offset, ..self.joined(&products) }),
                false => fewer.extend(terms),
            }
        }
        fewer
    }

    fn product(&self, term: Term) -> Product {
        let sign = if term.is_negative { -1.0 } else { 1.0 };
        if let Some(&Multiple::ByFactor(g, factor)) = self.multiples.get(&term.value) {
            let (factor, by) = self.without_number(factor, sign);
            return Product { g, by, factor: Some(factor) };
        }
        let (g, by) = self.without_number(term.value, sign);
        Product { g, by, factor: None }
    }

    fn without_number(&self, value: Value, by: f64) -> (Value, f64) {
        match self.multiples.get(&value) {
            Some(&Multiple::ByNumber(x, number)) => (x, by * number),
            _ => (value, by),
        }
    }

    fn suits(&self, products: &[Product]) -> bool {
        // Arithmetic on single numbers would be in no kernel.
        let mut factors = products.iter().filter_map(|product| product.factor).peekable();
        let has_field = factors.peek().is_none() || factors.any(|x| self.writer.tables[x].is_field);
        // Terms that cancel still pass a NaN on.
        let cancels = products.iter().any(|own| {
            let alike = products.iter().filter(|it| it.factor == own.factor);
            alike.map(|it| it.by).sum::<f64>() == 0.0
        });
        products.len() > 1 && self.times.of(products[0].g).lag.is_some() && has_field && !cancels
    }

    fn joined(&mut self, products: &[Product]) -> Term {
        let (g, tables) = (products[0].g, &self.writer.tables);
        let numbers = products.iter().filter(|it| it.factor.is_none());
        let number: f64 = numbers.map(|it| it.by).sum();
        let mut factors =
            Vec::from_iter(products.iter().filter_map(|it| Some((it.factor?, it.by))));
        let narrowest = factors.iter().filter(|it| tables[it.0].is_field);
        let narrowest = narrowest.map(|it| tables[it.0].elements()).min();
        factors.sort_by_key(|&(x, by)| {
            let ty = &tables[x];
            (ty.elements().max(narrowest.unwrap_or(0)), !ty.is_field, by.abs() != 1.0)
        });

        let mut total = (number != 0.0).then(|| self.number(number).into());
        for (factor, by) in factors {
            let own = Term { is_negative: by < 0.0, ..factor.into() };
            total = Some(match (total, by.abs()) {
                (None, 1.0) => own,
                (Some(total), 1.0) => self.add(total, own),
                (None, _) => {
                    let by = self.number(by);
                    self.apply(Op::Binary(Binary::Mul), &[factor, by]).into()
                }
                (Some(Term { value, is_negative: negates_addend, .. }), size) => {
                    let op =
                        Op::MulAdd { negates_product: by < 0.0, negates_addend, scaled: false };
                    let size = self.number(size);
                    self.apply(op, &[factor, size, value]).into()
                }
            });
        }
        let total: Term = total.expect("it has a number or a factor");
        Term { value: self.apply(Op::Binary(Binary::Scale), &[g, total.value]), ..total }
    }

    fn number(&mut self, number: f64) -> Value {
        self.writer.constant(DType::Float, &[], &[number])
    }
}
