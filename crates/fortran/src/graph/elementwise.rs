//! Functions of single elements.

use super::{Array, Graph, Mask, Node, Op, UNBOUNDED, is_mark, joint};
use ebbtide_ir::math;
use ebbtide_model::{Binary, DType, Traced, Unary};

/// Past so many sides, a choice among known subscripts becomes an ordinary traced one.
const MOST_CHOICES: u8 = 8;
/// How far a size is followed back to the variable that it comes from.
const MOST_STEPS: usize = 16;

macro_rules! functions {
    ($($name:ident $known:ident $traced:ident),+) => {
        /// What the modelling library composes from the IR's own functions.
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub enum Function {
            $($name,)+
            Hypot,
            CopySign,
        }

        impl Function {
            fn of_known(self, x: &[f64]) -> f64 {
                match self {
                    $(Self::$name => x[0].$known(),)+
                    Self::Hypot => x[0].hypot(x[1]),
                    Self::CopySign => x[0].copysign(x[1]),
                }
            }

            pub(super) fn of_traced(self, x: &[Traced]) -> Traced {
                match self {
                    $(Self::$name => x[0].$traced(),)+
                    Self::Hypot => x[0].hypot(x[1]),
                    Self::CopySign => x[0].copysign(x[1]),
                }
            }
        }
    };
}

functions!(
    Tan tan tan, Asin asin arcsin, Acos acos arccos, Sinh sinh sinh, Cosh cosh cosh,
    Asinh asinh arcsinh, Acosh acosh arccosh, Atanh atanh arctanh, Log10 log10 log10
);

impl Graph {
    pub fn unary(&self, f: Unary, x: &Node) -> Node {
        use Unary::*;
        let dtype = if matches!(f, Neg | Abs | Not) { x.dtype() } else { DType::Float };
        let function: fn(f64) -> f64 = match f {
            Neg if dtype == DType::Int => |x| 0.0 - x,
            Neg => |x| -x,
            Abs => f64::abs,
            Not => |x| 1.0 - x,
            Floor => f64::floor,
            Ceil => f64::ceil,
            Trunc => f64::trunc,
            Sqrt => f64::sqrt,
            Exp => math::exp,
            Log => math::log,
            Sin => math::sin,
            Cos => math::cos,
            Tanh => math::tanh,
            Atan => math::atan,
            Erf => math::erf,
            Erfc => math::erfc,
            _ => unreachable!("Fortran has no {f:?}"),
        };
        self.elementwise(Op::Unary(f), [x], dtype, &marked(|[x]| function(x)))
    }

    /// Both sides have one type.
    pub fn binary(&self, f: Binary, a: &Node, b: &Node) -> Node {
        use Binary::*;
        let is_test = matches!(f, Less | LessEqual | Equal | NotEqual);
        let dtype = if is_test { DType::Bool } else { a.dtype() };
        if let (Some(a), Some(b)) = (a.number(), b.number()) {
            return Node::Number(of_numbers(f, dtype, a, b), dtype);
        }
        let decisive = f64::from(f == Or);
        match (a.sides(), b.sides()) {
            _ if matches!(f, And | Or) => {
                for (one, other) in [(a, b), (b, a)] {
                    if let Some(number) = one.number() {
                        return if number == decisive { one } else { other }.clone();
                    }
                }
                let logic = marked(|[a, b]| of_numbers(f, dtype, a, b));
                self.elementwise(Op::Binary(f), [a, b], dtype, &|x| {
                    if x.contains(&decisive) { decisive } else { logic(x) }
                })
            }
            (Some((mask, x, y)), _) if dtype == DType::Int && b.is_known() => {
                self.choose(mask, &self.binary(f, x, b), &self.binary(f, y, b))
            }
            (_, Some((mask, x, y))) if dtype == DType::Int && a.is_known() => {
                self.choose(mask, &self.binary(f, a, x), &self.binary(f, a, y))
            }
            _ => self.elementwise(
                Op::Binary(f),
                [a, b],
                dtype,
                &marked(|[a, b]| of_numbers(f, dtype, a, b)),
            ),
        }
    }

    pub fn function<const N: usize>(&self, f: Function, x: [&Node; N]) -> Node {
        self.elementwise(Op::Function(f), x, DType::Float, &marked(|x: [f64; N]| f.of_known(&x)))
    }

    /// A float is cut towards zero.
    pub fn cast(&self, x: &Node, dtype: DType) -> Node {
        match dtype {
            _ if x.dtype() == dtype => x.clone(),
            DType::Float => self.elementwise(Op::Cast(dtype), [x], dtype, &|[x]| x),
            _ => self.elementwise(Op::Cast(dtype), [x], dtype, &marked(|[x]| x.trunc() + 0.0)),
        }
    }

    pub fn select(&self, test: &Node, a: &Node, b: &Node) -> Node {
        match (test.number(), a.dtype(), a.number(), b.number()) {
            (Some(truth), ..) => if truth != 0.0 { a } else { b }.clone(),
            _ if a.identity() == b.identity() && !test.may_be_unset() => a.clone(),
            (_, DType::Bool, _, Some(0.0)) => self.binary(Binary::And, test, a),
            (_, DType::Bool, Some(1.0), _) => self.binary(Binary::Or, test, b),
            (_, DType::Bool, Some(0.0), _) => {
                self.binary(Binary::And, &self.unary(Unary::Not, test), b)
            }
            (_, DType::Bool, _, Some(1.0)) => {
                self.binary(Binary::Or, &self.unary(Unary::Not, test), a)
            }
            _ => self.elementwise(Op::Select, [test, a, b], a.dtype(), &selected),
        }
    }

    /// As [`select`](Self::select), but [`pruned`](Self::pruned) can take it apart again.
    pub fn choose(&self, mask: Mask, a: &Node, b: &Node) -> Node {
        let test = self.test(mask);
        if test.number().is_some() || a.identity() == b.identity() {
            return self.select(&test, a, b);
        }
        let args = [&test, a, b];
        if let Some(history) =
            self.history(args, a.dtype(), &selected).filter(|h| h.axes().is_empty())
        {
            return history;
        }
        let axes = joint(args.map(Node::axes));
        self.made(Op::Choice(mask), &args, axes, a.dtype(), |array| {
            let sides = [a.choices(), b.choices()];
            if args.iter().all(|arg| arg.is_known()) {
                let data = self.mapped(args, &array.axes, &selected);
                (array.may_be_unset, array.choices) = (data.iter().any(|&x| is_mark(x)), 1);
                array.data = Some(data);
            } else if a.dtype() == DType::Int
                && !sides.contains(&0)
                && sides[0] + sides[1] <= MOST_CHOICES
            {
                array.choices = sides[0] + sides[1];
            }
            array.history = self.history(args, a.dtype(), &selected);
            bound(array);
        })
    }

    /// The same numbers, which the caller checks to be no larger than `limit` wherever they count.
    pub fn within(&self, x: &Node, limit: f64) -> Node {
        self.elementwise(Op::Within(limit as u64), [x], x.dtype(), &|[x]| x)
    }

    /// The one number that an integer is if these nodes are those numbers, or else what that waits for.
    pub fn supposing(&self, node: &Node, cases: &[(Node, f64)]) -> Result<f64, Node> {
        let (mut inner, mut steps) = (node, Vec::new());
        let mut number = loop {
            let case =
                cases.iter().find(|(each, _)| each.is_same(inner)).map(|(_, number)| *number);
            if let Some(number) = inner.number().or(case) {
                break number;
            }
            let array =
                inner.array().filter(|array| array.data.is_none() && steps.len() < MOST_STEPS);
            let is_narrow = |arg: &&Node| {
                arg.dtype() == DType::Int
                    && arg.range().1 - arg.range().0 <= inner.range().1 - inner.range().0
            };
            let varied = array.and_then(|array| match (&array.op, &array.args[..]) {
                (Op::Checked | Op::Within(_), [only]) => Some(only),
                (Op::Binary(_), [a, b]) => [(a, b), (b, a)]
                    .into_iter()
                    .find(|(_, other)| other.number().is_some())
                    .map(|(varied, _)| varied),
                _ => None,
            });
            let is_case = |arg: &&Node| cases.iter().any(|(each, _)| each.is_same(arg));
            steps.extend(array);
            inner =
                varied.filter(|arg| is_narrow(arg) || is_case(arg)).ok_or_else(|| inner.clone())?;
        };
        for array in steps.into_iter().rev() {
            if let (Op::Binary(f), [a, b]) = (&array.op, &array.args[..]) {
                number = of_numbers(
                    *f,
                    DType::Int,
                    a.number().unwrap_or(number),
                    b.number().unwrap_or(number),
                );
            }
        }
        Ok(number)
    }

    /// The numbers that an integer may be, rising, unless they are more than `most`.
    pub fn possibilities(&self, node: &Node, most: usize) -> Option<Vec<f64>> {
        let mut inner = node;
        let listed = loop {
            let Some(array) = inner.array().filter(|array| array.data.is_none()) else {
                break inner.known();
            };
            inner = match (&array.history, &array.op) {
                (Some(history), _) => history,
                (_, Op::Checked | Op::Gather(_) | Op::Take(_)) => &array.args[0],
                _ => break None,
            };
        };
        let (least, greatest) = node.range();
        let Some(listed) = listed.filter(|_| !inner.may_be_unset()) else {
            return (greatest - least < most as f64)
                .then(|| (least as i64..=greatest as i64).map(|number| number as f64).collect());
        };
        let mut numbers = listed.to_vec();
        self.afford(inner.axes());
        numbers.sort_unstable_by(f64::total_cmp);
        numbers.dedup();
        Some(numbers).filter(|numbers| numbers.len() <= most)
    }

    /// Any function of known nodes. An element that is unset stays so.
    pub fn map<const N: usize>(
        &self,
        x: [&Node; N],
        dtype: DType,
        f: impl Fn([f64; N]) -> f64,
    ) -> Node {
        assert!(x.iter().all(|x| x.is_known()));
        self.elementwise(Op::Known, x, dtype, &marked(f))
    }

    pub(super) fn elementwise<const N: usize>(
        &self,
        op: Op,
        args: [&Node; N],
        dtype: DType,
        f: &dyn Fn([f64; N]) -> f64,
    ) -> Node {
        if args.iter().all(|arg| matches!(arg, Node::Number(..))) {
            return Node::Number(f(args.map(|arg| arg.known().expect("it is a number")[0])), dtype);
        }
        // A known array may have lost axes, or have them in another order than those that are traced.
        let (known, traced) =
            (args.iter().filter(|arg| arg.is_known()), args.iter().filter(|arg| !arg.is_known()));
        let axes = joint(traced.chain(known).map(|arg| arg.axes()));
        if args.iter().all(|arg| arg.is_known()) {
            return self.known(&axes, dtype, self.mapped(args, &axes, f));
        }
        match self.history(args, dtype, f) {
            Some(constant @ Node::Number(..)) => constant,
            history => self.made(op, &args, axes, dtype, |array| {
                array.history = history;
                bound(array);
            }),
        }
    }

    fn history<const N: usize>(
        &self,
        args: [&Node; N],
        dtype: DType,
        f: &dyn Fn([f64; N]) -> f64,
    ) -> Option<Node> {
        let histories =
            args.map(|arg| arg.array().map_or(Some(arg), |array| array.history.as_ref()));
        let is_followed = histories.iter().all(Option::is_some);
        is_followed.then(|| self.elementwise(Op::Known, histories.map(Option::unwrap), dtype, f))
    }

    fn mapped<const N: usize>(
        &self,
        args: [&Node; N],
        axes: &[super::Axis],
        f: &dyn Fn([f64; N]) -> f64,
    ) -> Vec<f64> {
        let spread =
            args.map(|arg| self.spread(arg, if arg.axes().is_empty() { &[] } else { axes }));
        let element =
            |i: usize| f(std::array::from_fn(|at| spread[at][i.min(spread[at].len() - 1)]));
        (0..self.afford(axes)).map(element).collect()
    }
}

fn marked<const N: usize>(f: impl Fn([f64; N]) -> f64) -> impl Fn([f64; N]) -> f64 {
    move |x| x.into_iter().find(|&x| is_mark(x)).unwrap_or_else(|| f(x))
}

fn selected([test, a, b]: [f64; 3]) -> f64 {
    match test {
        _ if is_mark(test) => test,
        0.0 => b,
        _ => a,
    }
}

/// As the program would compute it, so that bits do not depend on what is known.
pub(super) fn of_numbers(f: Binary, dtype: DType, a: f64, b: f64) -> f64 {
    use Binary::*;
    match f {
        Add => a + b,
        Sub => a - b,
        Mul if dtype == DType::Int => a * b + 0.0,
        Mul | Scale => a * b,
        Div => a / b,
        Min => [b, a][usize::from(a < b || a.is_nan())],
        Max => [b, a][usize::from(a > b || a.is_nan())],
        Pow if b == 0.5 => a.sqrt(),
        Pow if b == 2.0 => a * a,
        Pow => math::pow(a, b),
        Atan2 => math::atan2(a, b),
        Mod => math::modulo(a, b) + 0.0,
        Less => (a < b).into(),
        LessEqual => (a <= b).into(),
        Equal => (a == b).into(),
        NotEqual => (a != b).into(),
        And => a * b,
        Or => a.max(b),
    }
}

pub(super) fn hull<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> (f64, f64) {
    let wider = |a: (f64, f64), b: (f64, f64)| (a.0.min(b.0), a.1.max(b.1));
    nodes.into_iter().map(Node::range).reduce(wider).unwrap_or(UNBOUNDED)
}

/// Works out the range of an integer from those of its arguments.
fn bound(array: &mut Array) {
    if array.dtype != DType::Int || array.data.is_some() {
        return;
    }
    let ((a, b), (c, d)) = (array.args[0].range(), array.args[array.args.len() - 1].range());
    let (least, most) = match array.op {
        Op::Unary(Unary::Neg) => (-b, -a),
        Op::Unary(Unary::Abs) => (0.0, b.max(-a)),
        Op::Binary(Binary::Add) => (a + c, b + d),
        Op::Binary(Binary::Sub) => (a - d, b - c),
        Op::Binary(Binary::Min) => (a.min(c), b.min(d)),
        Op::Binary(Binary::Max) => (a.max(c), b.max(d)),
        Op::Binary(Binary::Mod) => (c.min(0.0), d.max(0.0)),
        Op::Binary(Binary::Mul) if [a, b, c, d].iter().all(|x| x.is_finite()) => {
            hull(&[a * c, a * d, b * c, b * d].map(Node::from))
        }
        Op::Select | Op::Choice(_) => hull(&array.args[1..]),
        Op::Within(limit) => (a.max(-(limit as f64)), b.min(limit as f64)),
        Op::Checked => (a, b),
        Op::Cast(_) if array.args[0].dtype() == DType::Bool => (0.0, 1.0),
        _ => UNBOUNDED,
    };
    array.range = if least <= most { (least, most) } else { UNBOUNDED };
}
