//! Fortran's operators on numbers, with its conversions, kinds and overflow.

use super::Machine;
use crate::graph::{Function, Node, Shape};
use crate::halt::{refuse, require};
use crate::memory::Numeric::{self, Complex, Integer, Logical, Real};
use crate::read::syntax::Operator;
use ebbtide_model::{Binary, DType, Unary};

/// A number or a logical, or an array of them along [`dimensions`](crate::graph::dimensions).
#[derive(Clone)]
pub struct Numbers {
    pub node: Node,
    /// That of a complex number.
    pub imaginary: Option<Node>,
    pub ty: Numeric,
    pub shape: Shape,
}

impl Numbers {
    pub fn scalar(node: impl Into<Node>, ty: Numeric) -> Self {
        Self { node: node.into(), imaginary: None, ty, shape: Shape::new() }
    }

    /// Other elements in the same shape.
    pub fn with(&self, node: Node, ty: Numeric) -> Self {
        Self { node, imaginary: None, ty, shape: self.shape.clone() }
    }

    /// Moves the elements of both parts alike.
    pub fn moved(&self, shape: &[usize], f: impl Fn(&Node) -> Node) -> Self {
        Self {
            node: f(&self.node),
            imaginary: self.imaginary.as_ref().map(f),
            ty: self.ty,
            shape: shape.into(),
        }
    }

    pub fn kind(&self) -> u8 {
        match self.ty {
            Integer(kind) | Real(kind) | Complex(kind) => kind,
            Logical => 4,
        }
    }

    /// Of a real or a complex number.
    pub fn parts(&self) -> [Self; 2] {
        [self.node.clone(), self.imaginary.clone().unwrap_or(0.0.into())]
            .map(|node| self.with(node, Real(self.kind())))
    }

    pub fn complex(real: Self, imaginary: Self) -> Self {
        Self {
            shape: conformed(&real, &imaginary),
            ty: Complex(real.kind()),
            node: real.node,
            imaginary: Some(imaginary.node),
        }
    }
}

impl From<i64> for Numbers {
    fn from(number: i64) -> Self {
        Self::scalar(number, Integer(if i32::try_from(number).is_ok() { 4 } else { 8 }))
    }
}

impl From<bool> for Numbers {
    fn from(truth: bool) -> Self {
        Self::scalar(truth, Logical)
    }
}

pub fn conformed(a: &Numbers, b: &Numbers) -> Shape {
    require!(
        a.shape.is_empty() || b.shape.is_empty() || a.shape == b.shape,
        "arrays of shapes {:?} and {:?} do not conform",
        a.shape,
        b.shape
    );
    if a.shape.is_empty() { &b.shape } else { &a.shape }.clone()
}

/// The greatest of a kind, or that a double holds exactly.
pub fn huge_integer(kind: u8) -> f64 {
    ((1u64 << (8 * kind - 1).min(53)) - 1) as f64
}

fn wider(a: Numeric, b: Numeric) -> Numeric {
    match (a, b) {
        (Logical, Logical) => Logical,
        (Logical, _) | (_, Logical) => refuse!("a logical and a number cannot be combined"),
        (Integer(a), Integer(b)) => Integer(a.max(b)),
        (Integer(_), other) | (other, Integer(_)) => other,
        (Real(a), Real(b)) => Real(a.max(b)),
        (Real(a) | Complex(a), Real(b) | Complex(b)) => Complex(a.max(b)),
    }
}

impl Machine {
    pub(super) fn is_single(&self, ty: Numeric) -> bool {
        matches!(ty, Real(4) | Complex(4)) && !self.source.promotes
    }

    /// The type as the program's build has it. A variable keeps the kind that it was declared with, so
    /// that a generic name can still tell its procedures apart.
    pub(super) fn promoted(&self, ty: Numeric) -> Numeric {
        match ty {
            Real(_) if self.source.promotes => Real(8),
            Complex(_) if self.source.promotes => Complex(8),
            _ => ty,
        }
    }

    /// A number that is refused only if it reaches a result.
    pub(super) fn spoilt(&self, what: &str, advice: &str) -> f64 {
        self.graph().mark(&format!("{what} at {}{advice}", self.site()))
    }

    /// A result that was computed in double precision, as its type holds it.
    pub(super) fn fitted(&self, node: Node, ty: Numeric) -> Node {
        let graph = self.graph();
        match ty {
            _ if self.is_single(ty) && node.is_known() => {
                graph.map([&node], DType::Float, |[x]| (x as f32).into())
            }
            _ if self.is_single(ty) => self
                .spoilt(
                    "a traced number that is rounded to single precision",
                    ". To compute all reals in double, give `real=8`",
                )
                .into(),
            Integer(kind) => {
                let (huge, (least, most)) = (huge_integer(kind), node.range());
                match -huge - 1.0 <= least && most <= huge {
                    true => node,
                    false => self.limited(&node, huge, "an integer that overflows"),
                }
            }
            _ => node,
        }
    }

    /// The same numbers, which may be no larger than `limit`.
    fn limited(&self, node: &Node, limit: f64, what: &str) -> Node {
        let graph = self.graph();
        if node.is_known() {
            let mark = self.spoilt(what, "");
            return graph.map([node], node.dtype(), |[x]| if x.abs() <= limit { x } else { mark });
        }
        let is_fine = graph.binary(
            Binary::LessEqual,
            &graph.unary(Unary::Abs, node),
            &Node::Number(limit, node.dtype()),
        );
        self.memory.forbid(&graph.unary(Unary::Not, &is_fine), &|| format!("this makes {what}"));
        // Where the mask is off, it may be anything.
        graph.within(&graph.select(&is_fine, node, &Node::Number(0.0, node.dtype())), limit)
    }

    pub(super) fn converted(&self, x: &Numbers, ty: Numeric) -> Numbers {
        let graph = self.graph();
        let node = match (x.ty, ty) {
            _ if x.ty == ty => return x.clone(),
            (Logical, _) | (_, Logical) => {
                refuse!("a logical and a number cannot be converted into each other")
            }
            (Complex(_), Complex(kind)) => {
                let [real, imaginary] = x.parts().map(|part| self.converted(&part, Real(kind)));
                return Numbers::complex(real, imaginary);
            }
            (_, Complex(kind)) => {
                return Numbers::complex(
                    self.converted(x, Real(kind)),
                    Numbers::scalar(0.0, Real(kind)),
                );
            }
            (Integer(_), Integer(_)) => self.fitted(x.node.clone(), ty),
            (Integer(_), _) if self.is_single(ty) && !x.node.is_known() => {
                let (limit, (least, most)) = (f64::from(1 << 24), x.node.range());
                let what = "an integer that single precision cannot hold";
                graph.cast(
                    &if most.max(-least) <= limit {
                        x.node.clone()
                    } else {
                        self.limited(&x.node, limit, what)
                    },
                    DType::Float,
                )
            }
            (Integer(_), _) => self.fitted(graph.cast(&x.node, DType::Float), ty),
            (_, Integer(kind)) => {
                let whole = self.limited(
                    &graph.unary(Unary::Trunc, &x.node),
                    huge_integer(kind),
                    "an integer that overflows",
                );
                graph.within(&graph.cast(&whole, DType::Int), huge_integer(kind))
            }
            _ if x.kind() == 4 => x.node.clone(),
            _ => self.fitted(x.node.clone(), ty),
        };
        x.with(node, ty)
    }

    pub(super) fn alike(&self, a: &Numbers, b: &Numbers) -> [Numbers; 2] {
        let (ty, shape) = (wider(a.ty, b.ty), conformed(a, b));
        [a, b].map(|x| Numbers { shape: shape.clone(), ..self.converted(x, ty) })
    }

    pub(super) fn negated(&self, x: &Numbers) -> Numbers {
        require!(x.ty != Logical, "a logical has no sign");
        x.moved(&x.shape, |node| self.graph().unary(Unary::Neg, node))
    }

    pub(super) fn operate(&self, operator: &Operator, a: &Numbers, b: &Numbers) -> Numbers {
        use Operator::*;
        if *operator == Pow && matches!(b.ty, Integer(_)) {
            return self.whole_power(a, b);
        }
        let (graph, [a, b]) = (self.graph(), self.alike(a, b));
        let (x, y, ty) = (&a.node, &b.node, a.ty);
        let test = |f, x, y| a.with(graph.binary(f, x, y), Logical);
        let number = |f| a.with(self.fitted(graph.binary(f, x, y), ty), ty);
        match (operator, ty) {
            (And, Logical) => test(Binary::And, x, y),
            (Or, Logical) => test(Binary::Or, x, y),
            (Eqv, Logical) => test(Binary::Equal, x, y),
            (Neqv, Logical) => test(Binary::NotEqual, x, y),
            (_, Logical) | (And | Or | Eqv | Neqv | Not | Join | Defined(_), _) => {
                refuse!("`{}` does not take these operands", operator.generic_name())
            }
            (_, Complex(_)) => self.operate_on_pairs(operator, &a, &b),
            (Add, _) => number(Binary::Add),
            (Sub, _) => number(Binary::Sub),
            (Mul, _) => number(Binary::Mul),
            (Div, Integer(_)) => {
                let [x, y] = [x, &self.divisor(y)].map(|node| graph.cast(node, DType::Float));
                let (least, most) = a.node.range();
                a.with(
                    graph.within(
                        &graph.cast(&graph.binary(Binary::Div, &x, &y), DType::Int),
                        most.max(-least),
                    ),
                    ty,
                )
            }
            (Div, _) => number(Binary::Div),
            (Pow, _) => number(Binary::Pow),
            (Less, _) => test(Binary::Less, x, y),
            (LessEqual, _) => test(Binary::LessEqual, x, y),
            (Greater, _) => test(Binary::Less, y, x),
            (GreaterEqual, _) => test(Binary::LessEqual, y, x),
            (Equal, _) => test(Binary::Equal, x, y),
            (NotEqual, _) => test(Binary::NotEqual, x, y),
        }
    }

    /// An integer that may not be zero.
    pub(super) fn divisor(&self, node: &Node) -> Node {
        let graph = self.graph();
        let is_zero = graph.binary(Binary::Equal, node, &0.into());
        let instead = match is_zero.number() {
            Some(0.0) => return node.clone(),
            _ if is_zero.is_known() => self.spoilt("an integer that is divided by zero", ""),
            _ => {
                self.memory.forbid(&is_zero, &|| "an integer is divided by zero".into());
                1.0
            }
        };
        graph.select(&is_zero, &Node::Number(instead, DType::Int), node)
    }

    fn whole_power(&self, base: &Numbers, exponent: &Numbers) -> Numbers {
        let (graph, shape) = (self.graph(), conformed(base, exponent));
        let base = &Numbers {
            shape,
            ..if let Integer(_) = base.ty {
                self.alike(base, exponent)[0].clone()
            } else {
                base.clone()
            }
        };
        let one = Numbers { shape: base.shape.clone(), ..self.converted(&1.into(), base.ty) };
        let Some(power) = exponent.node.number() else {
            require!(
                base.imaginary.is_none(),
                "a complex number's power must be the same everywhere"
            );
            let [x, n] = [base, exponent].map(|x| graph.cast(&x.node, DType::Float));
            let power = graph.binary(Binary::Pow, &x, &n);
            return match base.ty {
                // The power may be an ulp off a whole number.
                Integer(_) => {
                    let nudged = graph.binary(
                        Binary::Add,
                        &power,
                        &graph.function(Function::CopySign, [&0.25.into(), &power]),
                    );
                    self.converted(&base.with(nudged, Real(8)), base.ty)
                }
                ty => base.with(self.fitted(power, ty), ty),
            };
        };
        let (mut left, mut square, mut product) = (power.abs() as u64, base.clone(), None);
        while left > 0 {
            if left % 2 == 1 {
                product = Some(product.map_or(square.clone(), |product| {
                    self.operate(&Operator::Mul, &product, &square)
                }));
            }
            left /= 2;
            if left > 0 {
                square = self.operate(&Operator::Mul, &square, &square);
            }
        }
        match product {
            Some(product) if power < 0.0 => self.operate(&Operator::Div, &one, &product),
            product => product.unwrap_or(one),
        }
    }

    fn operate_on_pairs(&self, operator: &Operator, x: &Numbers, y: &Numbers) -> Numbers {
        use Operator::*;
        let ([a, b], [c, d]) = (x.parts(), y.parts());
        let f = |operator, x: &Numbers, y: &Numbers| self.operate(&operator, x, y);
        match operator {
            Add | Sub => {
                Numbers::complex(self.operate(operator, &a, &c), self.operate(operator, &b, &d))
            }
            Mul => Numbers::complex(
                f(Sub, &f(Mul, &a, &c), &f(Mul, &b, &d)),
                f(Add, &f(Mul, &a, &d), &f(Mul, &b, &c)),
            ),
            Div => {
                // Smith's way, in which no square overflows.
                let size = |x: &Numbers| x.with(self.graph().unary(Unary::Abs, &x.node), x.ty);
                let is_steep = f(Less, &size(&c), &size(&d)).node;
                let pick = |p: &Numbers, q: &Numbers| {
                    p.with(self.graph().select(&is_steep, &p.node, &q.node), p.ty)
                };
                let (large, small, p, q) = (pick(&d, &c), pick(&c, &d), pick(&b, &a), pick(&a, &b));
                let ratio = f(Div, &small, &large);
                let divisor = f(Add, &f(Mul, &small, &ratio), &large);
                let imaginary = f(Div, &f(Sub, &q, &f(Mul, &p, &ratio)), &divisor);
                Numbers::complex(
                    f(Div, &f(Add, &f(Mul, &q, &ratio), &p), &divisor),
                    pick(&self.negated(&imaginary), &imaginary),
                )
            }
            Pow => self.complex_function("exp", &f(Mul, y, &self.complex_function("log", x))),
            Equal => f(And, &f(Equal, &a, &c), &f(Equal, &b, &d)),
            NotEqual => f(Or, &f(NotEqual, &a, &c), &f(NotEqual, &b, &d)),
            _ => refuse!("complex numbers have no order"),
        }
    }

    pub(super) fn complex_function(&self, name: &str, z: &Numbers) -> Numbers {
        let (graph, ty) = (self.graph(), Real(z.kind()));
        let [x, y] = z.parts().map(|part| part.node);
        let length = || graph.function(Function::Hypot, [&x, &y]);
        let times = |a: &Node, b: &Node| graph.binary(Binary::Mul, a, b);
        let polar = |radius: Node, angle: &Node| {
            [Unary::Cos, Unary::Sin].map(|f| times(&radius, &graph.unary(f, angle)))
        };
        let parts = match name {
            "abs" => return z.with(self.fitted(length(), ty), ty),
            "exp" => polar(graph.unary(Unary::Exp, &x), &y),
            "log" => [graph.unary(Unary::Log, &length()), graph.binary(Binary::Atan2, &y, &x)],
            "sqrt" => polar(
                graph.unary(Unary::Sqrt, &length()),
                &times(&graph.binary(Binary::Atan2, &y, &x), &0.5.into()),
            ),
            _ => refuse!("`{name}` of a complex number cannot be traced"),
        };
        let [real, imaginary] = parts.map(|part| z.with(self.fitted(part, ty), ty));
        Numbers::complex(real, imaginary)
    }
}
