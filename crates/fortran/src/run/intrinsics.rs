//! Intrinsic procedures of single numbers, and inquiries.

use super::Machine;
use super::arithmetic::{Numbers, conformed, huge_integer};
use super::calls::Actual;
use super::expressions::Value;
use crate::graph::{Function, Node};
use crate::halt::{refuse, require};
use crate::memory::Numeric::{self, Complex, Integer, Logical, Real};
use crate::memory::{Type, View};
use crate::read::syntax::{Argument, Base, Expr, Operator};
use ebbtide_model::{Binary, DType, Reduction, Unary};

/// The arguments in the order of these names.
pub fn by_name<'a, const N: usize>(
    list: &'a [Argument],
    names: [&str; N],
) -> [Option<&'a Expr>; N] {
    let mut found = [None; N];
    for (at, Argument { keyword, value }) in list.iter().enumerate() {
        let at = keyword
            .as_ref()
            .map_or(Some(at), |keyword| names.iter().position(|name| *name == &**keyword));
        *at.and_then(|at| found.get_mut(at)).unwrap_or_else(|| {
            refuse!("only the arguments ({}) can be traced here", names.join(", "))
        }) = Some(value);
    }
    found
}

/// The argument of an intrinsic that has one, whatever its keyword, and its KIND if it `has_kind`.
pub fn with_kind(list: &[Argument], has_kind: bool) -> (&Expr, Option<&Expr>) {
    let keywords = || list.iter().filter_map(|each| each.keyword.as_deref());
    let name = keywords().find(|&keyword| keyword != "kind").unwrap_or("x");
    let [only, kind] =
        if has_kind { by_name(list, [name, "kind"]) } else { [by_name(list, [name])[0], None] };
    (needed(only), kind)
}

pub fn needed(argument: Option<&Expr>) -> &Expr {
    argument.unwrap_or_else(|| refuse!("an argument is missing"))
}

/// The generic name of one of FORTRAN 77's specific ones.
fn generic_name(name: &str) -> &str {
    match name {
        "dabs" | "iabs" | "cabs" => "abs",
        "alog" | "clog" | "dlog" => "log",
        "alog10" | "dlog10" => "log10",
        "amax1" | "dmax1" | "max0" => "max",
        "amin1" | "dmin1" | "min0" => "min",
        "amod" | "dmod" => "mod",
        "isign" | "dsign" => "sign",
        "idim" | "ddim" => "dim",
        "ifix" | "idint" => "int",
        "idnint" => "nint",
        "dint" => "aint",
        "dnint" => "anint",
        "dfloat" | "dreal" => "dble",
        "dimag" | "imag" => "aimag",
        "ieee_is_nan" => "isnan",
        "dsqrt" | "dexp" | "dsin" | "dcos" | "dtan" | "dasin" | "dacos" | "datan" | "datan2"
        | "dsinh" | "dcosh" | "dtanh" | "derf" | "derfc" | "dconjg" | "csqrt" | "cexp" => {
            &name[1..]
        }
        _ => name,
    }
}

fn real_function(name: &str) -> Option<Result<Unary, Function>> {
    use {Function::*, Unary::*};
    let own = [
        ("sqrt", Sqrt),
        ("exp", Exp),
        ("log", Log),
        ("sin", Sin),
        ("cos", Cos),
        ("tanh", Tanh),
        ("atan", Atan),
        ("erf", Erf),
        ("erfc", Erfc),
    ];
    let composed = [
        ("tan", Tan),
        ("asin", Asin),
        ("acos", Acos),
        ("sinh", Sinh),
        ("cosh", Cosh),
        ("asinh", Asinh),
        ("acosh", Acosh),
        ("atanh", Atanh),
        ("log10", Log10),
    ];
    own.iter()
        .find(|row| row.0 == name)
        .map(|row| Ok(row.1))
        .or(composed.iter().find(|row| row.0 == name).map(|row| Err(row.1)))
}

impl Machine {
    /// `None`, with nothing evaluated, if there is no such intrinsic.
    pub(super) fn intrinsic_function(&self, name: &str, list: &[Argument]) -> Option<Value> {
        let name = generic_name(name);
        let numbers = self.of_one_number(name, list).or_else(|| self.of_two_numbers(name, list));
        numbers.map(Value::from).or_else(|| (name == "merge").then(|| self.merge(list))).or_else(
            || {
                self.unguarded(|| {
                    self.inquiry(name, list)
                        .map(Value::from)
                        .or_else(|| self.array_function(name, list))
                        .or_else(|| self.text_function(name, list))
                })
            },
        )
    }

    /// An argument that is given, and is not an optional one that is absent.
    pub(super) fn optional<'a>(&self, argument: Option<&'a Expr>) -> Option<&'a Expr> {
        argument
            .filter(|each| each.name().is_none() || !matches!(self.actual(each), Actual::Absent))
    }

    fn of_one_number(&self, name: &str, list: &[Argument]) -> Option<Numbers> {
        let graph = self.graph();
        let arguments = || {
            let kinds = ["int", "nint", "floor", "ceiling", "aint", "anint", "real", "logical"];
            with_kind(list, kinds.contains(&name))
        };
        let first = || self.numbers(arguments().0);
        let real = || {
            Some(first())
                .filter(|x| matches!(x.ty, Real(_)))
                .unwrap_or_else(|| refuse!("`{name}` needs a real"))
        };
        let kind =
            |base, default| arguments().1.map_or(default, |kind| self.numeric(&base, Some(kind)));
        let rounded = |x: &Numbers| {
            let whole = graph.unary(Unary::Trunc, &x.node);
            let twice_the_rest =
                graph.binary(Binary::Mul, &graph.binary(Binary::Sub, &x.node, &whole), &2.0.into());
            x.with(
                graph.binary(Binary::Add, &whole, &graph.unary(Unary::Trunc, &twice_the_rest)),
                x.ty,
            )
        };
        let whole = |f| {
            let x = real();
            x.with(graph.unary(f, &x.node), x.ty)
        };
        let as_real = |x: Numbers| self.converted(&x, kind(Base::Real, x.ty));
        if let Some(function) = real_function(name).filter(|_| list.len() == 1) {
            let x = first();
            require!(matches!(x.ty, Real(_) | Complex(_)), "`{name}` needs a real");
            return Some(match function {
                _ if x.imaginary.is_some() => self.complex_function(name, &x),
                Ok(f) => x.with(self.fitted(graph.unary(f, &x.node), x.ty), x.ty),
                Err(f) => x.with(self.fitted(graph.function(f, [&x.node]), x.ty), x.ty),
            });
        }
        Some(match name {
            "abs" => match first() {
                x @ Numbers { ty: Complex(_), .. } => self.complex_function(name, &x),
                Numbers { ty: Logical, .. } => refuse!("a logical has no sign"),
                x => x.with(graph.unary(Unary::Abs, &x.node), x.ty),
            },
            "int" => self.converted(&first(), kind(Base::Integer, Integer(4))),
            "nint" => self.converted(&rounded(&real()), kind(Base::Integer, Integer(4))),
            "floor" => self.converted(&whole(Unary::Floor), kind(Base::Integer, Integer(4))),
            "ceiling" => self.converted(&whole(Unary::Ceil), kind(Base::Integer, Integer(4))),
            "aint" => as_real(whole(Unary::Trunc)),
            "anint" => as_real(rounded(&real())),
            "dble" => self.converted(&first(), Real(8)),
            "real" | "float" | "sngl" => {
                let x = first();
                self.converted(
                    &x,
                    kind(Base::Real, Real(if let Complex(kind) = x.ty { kind } else { 4 })),
                )
            }
            "logical" => self.converted(&first(), Logical),
            "aimag" => first().parts()[1].clone(),
            "conjg" => {
                let [real, imaginary] = first().parts();
                Numbers::complex(real, self.negated(&imaginary))
            }
            "cmplx" | "dcmplx" => {
                let [x, y, kind] = by_name(list, ["x", "y", "kind"]);
                let ty = if name == "dcmplx" { Real(8) } else { self.numeric(&Base::Real, kind) };
                let x = self.numbers(needed(x));
                let y = self.optional(y).map_or(x.parts()[1].clone(), |y| self.numbers(y));
                Numbers::complex(self.converted(&x, ty), self.converted(&y, ty))
            }
            "isnan" => {
                let x = real();
                self.operate(&Operator::NotEqual, &x, &x)
            }
            "ieee_is_finite" => self.operate(
                &Operator::Less,
                &whole(Unary::Abs),
                &Numbers::scalar(f64::INFINITY, Real(8)),
            ),
            "not" => self.operate(&Operator::Sub, &(-1).into(), &first()),
            _ => return None,
        })
    }

    pub(super) fn extreme(&self, kind: Reduction, a: &Numbers, b: &Numbers) -> Numbers {
        let [a, b] = self.alike(a, b);
        require!(matches!(a.ty, Integer(_) | Real(_)), "only integers and reals have an order");
        a.with(
            self.graph().binary(
                if kind == Reduction::Min { Binary::Min } else { Binary::Max },
                &a.node,
                &b.node,
            ),
            a.ty,
        )
    }

    fn of_two_numbers(&self, name: &str, list: &[Argument]) -> Option<Numbers> {
        let graph = self.graph();
        let both = |names| {
            let [a, b] = by_name(list, names).map(|each| self.numbers(needed(each)));
            Some(self.alike(&a, &b))
                .filter(|[a, _]| matches!(a.ty, Integer(_) | Real(_)))
                .unwrap_or_else(|| refuse!("`{name}` needs integers or reals"))
        };
        let reals = |names| {
            Some(both(names))
                .filter(|[a, _]| matches!(a.ty, Real(_)))
                .unwrap_or_else(|| refuse!("`{name}` needs reals"))
        };
        let is_negative = |x: &Node| graph.binary(Binary::Less, x, &Node::Number(0.0, x.dtype()));
        let (minus, size) =
            (|x: &Node| graph.unary(Unary::Neg, x), |x: &Node| graph.unary(Unary::Abs, x));
        let divisor = |x: &Numbers| {
            if let Integer(_) = x.ty { self.divisor(&x.node) } else { x.node.clone() }
        };
        Some(match name {
            "min" | "max" => {
                let kind = if name == "min" { Reduction::Min } else { Reduction::Max };
                let present = list
                    .iter()
                    .filter_map(|each| self.optional(Some(&each.value)))
                    .map(|each| self.numbers(each));
                present
                    .reduce(|a, b| self.extreme(kind, &a, &b))
                    .unwrap_or_else(|| refuse!("`{name}` needs arguments"))
            }
            "mod" => {
                let [a, p] = both(["a", "p"]);
                let rest = |x: &Node| graph.binary(Binary::Mod, x, &size(&divisor(&p)));
                let is_signed = matches!(a.ty, Real(_)) || a.node.range().0 < 0.0;
                a.with(
                    if is_signed {
                        graph.select(
                            &is_negative(&a.node),
                            &minus(&rest(&minus(&a.node))),
                            &rest(&a.node),
                        )
                    } else {
                        rest(&a.node)
                    },
                    a.ty,
                )
            }
            "modulo" => {
                let [a, p] = both(["a", "p"]);
                let rest = graph.binary(Binary::Mod, &a.node, &divisor(&p));
                a.with(self.fitted(rest, a.ty), a.ty)
            }
            "sign" => match both(["a", "b"]) {
                [a @ Numbers { ty: Real(_), .. }, b] => {
                    a.with(graph.function(Function::CopySign, [&a.node, &b.node]), a.ty)
                }
                [a, b] => a.with(
                    graph.select(&is_negative(&b.node), &minus(&size(&a.node)), &size(&a.node)),
                    a.ty,
                ),
            },
            "dim" => {
                let [x, y] = both(["x", "y"]);
                self.extreme(Reduction::Max, &self.operate(&Operator::Sub, &x, &y), &0.into())
            }
            "atan" | "atan2" => {
                let [y, x] = reals(["y", "x"]);
                y.with(self.fitted(graph.binary(Binary::Atan2, &y.node, &x.node), y.ty), y.ty)
            }
            "hypot" => {
                let [x, y] = reals(["x", "y"]);
                x.with(self.fitted(graph.function(Function::Hypot, [&x.node, &y.node]), x.ty), x.ty)
            }
            "iand" | "ior" | "ieor" | "ishft" | "btest" | "ibset" | "ibclr" => {
                let [i, j] =
                    both(["i", if matches!(name, "iand" | "ior" | "ieor") { "j" } else { "pos" }]);
                require!(
                    i.node.is_known() && j.node.is_known() && i.ty == Integer(4),
                    "`{name}` needs default integers that are known while tracing"
                );
                let ty = if name == "btest" { Logical } else { i.ty };
                i.with(
                    graph.map([&i.node, &j.node], ty.dtype(), |[i, j]| {
                        bits(name, i as i32, j as i32).into()
                    }),
                    ty,
                )
            }
            _ => return None,
        })
    }

    pub(super) fn merge(&self, list: &[Argument]) -> Value {
        let [a, b, mask] =
            by_name(list, ["tsource", "fsource", "mask"]).map(|each| self.value(needed(each)));
        let mask = self.converted(&mask.numbers(), Logical);
        let (Value::Numbers(a), Value::Numbers(b)) = (&a, &b) else {
            require!(mask.shape.is_empty(), "only numbers can be merged by an array");
            return self.load(&self.copy_of(if self.plain_list(&mask) == [1] { &a } else { &b }));
        };
        let [a, b] = self.alike(a, b);
        let chosen = |a: &Node, b: &Node| {
            self.graph().choose(self.graph().mask(&self.memory.require_set(&mask.node)), a, b)
        };
        let chosen = |a, b| {
            if mask.node.may_be_unset() {
                self.graph().select(&mask.node, a, b)
            } else {
                chosen(a, b)
            }
        };
        let imaginary = a.imaginary.as_ref().zip(b.imaginary.as_ref()).map(|(a, b)| chosen(a, b));
        Numbers { node: chosen(&a.node, &b.node), imaginary, ty: a.ty, shape: conformed(&a, &mask) }
            .into()
    }

    /// What an argument is, without reading it.
    pub(super) fn examined(&self, argument: Option<&Expr>) -> View {
        match self.actual(needed(argument)) {
            Actual::Storage(view, _) => view,
            _ => refuse!("this argument is not present"),
        }
    }

    /// The type of an inquiry's argument, or of its parts.
    pub(super) fn numeric_of(&self, list: &[Argument]) -> Numeric {
        match self.profile(&self.examined(Some(with_kind(list, false).0))).0 {
            Type::Numeric(Complex(kind)) => Real(kind),
            Type::Numeric(numeric) => numeric,
            _ => Integer(1),
        }
    }

    fn inquiry(&self, name: &str, list: &[Argument]) -> Option<Numbers> {
        let first = || Some(with_kind(list, false).0);
        let numeric = || self.numeric_of(list);
        let of_real = |single: f32, double: f64| match numeric() {
            ty @ Real(_) => {
                Numbers::scalar(if self.is_single(ty) { single.into() } else { double }, ty)
            }
            _ => refuse!("`{name}` needs a real"),
        };
        let count =
            |single: f32, double: f64| Numbers::from(of_real(single, double).node.range().0 as i64);
        let given = |argument: Option<&Expr>| argument.map_or(0, |each| self.integer(each));
        Some(match name {
            "present" => (!matches!(
                self.entity(needed(first()).name()?, false),
                Some(super::names::Entity::Absent)
            ))
            .into(),
            "allocated" => self.pointee(self.examined(first())).is_some().into(),
            "associated" => {
                let [pointer, target] = by_name(list, ["pointer", "target"])
                    .map(|each| each.map(|each| self.pointee(self.examined(Some(each)))));
                pointer
                    .flatten()
                    .is_some_and(|own| {
                        target.is_none_or(|target| {
                            target.is_some_and(|target| {
                                own.has_the_elements_of(self.graph(), &target)
                            })
                        })
                    })
                    .into()
            }
            "kind" => i64::from(Numbers::scalar(0, self.promoted(numeric())).kind()).into(),
            "huge" => match numeric() {
                Integer(kind) => {
                    Numbers::scalar(Node::Number(huge_integer(kind), DType::Int), Integer(kind))
                }
                _ => of_real(f32::MAX, f64::MAX),
            },
            "tiny" => of_real(f32::MIN_POSITIVE, f64::MIN_POSITIVE),
            "epsilon" => of_real(f32::EPSILON, f64::EPSILON),
            "digits" => count(24.0, 53.0),
            "precision" => count(6.0, 15.0),
            "selected_real_kind" => {
                let [digits, range] = by_name(list, ["p", "r"]).map(given);
                let kinds = [(4, 6, 37), (8, 15, 307), (10, 18, 4931), (16, 33, 4931)];
                kinds
                    .iter()
                    .find(|kind| digits <= kind.1 && range <= kind.2)
                    .map_or(-1, |kind| kind.0)
                    .into()
            }
            "selected_int_kind" => {
                let range = given(first());
                [(1, 2), (2, 4), (4, 9), (8, 18), (16, 38)]
                    .iter()
                    .find(|kind| range <= kind.1)
                    .map_or(-1, |kind| kind.0)
                    .into()
            }
            "size" | "shape" | "lbound" | "ubound" => self.extents(name, list),
            "command_argument_count" | "iargc" => (self.arguments().len() as i64).into(),
            "mpi_wtime" | "omp_get_wtime" => self.clock(Real(8)),
            _ => return None,
        })
    }

    fn extents(&self, name: &str, list: &[Argument]) -> Numbers {
        let [array, dimension, kind] = match name {
            "shape" => {
                let [source, kind] = by_name(list, ["source", "kind"]);
                [source, None, kind]
            }
            _ => by_name(list, ["array", "dim", "kind"]),
        };
        let view = self.named_by(needed(array), self.examined(array));
        let ty = self.numeric(&Base::Integer, kind);
        let of = |(lower, len): (i64, usize)| match name {
            "lbound" => {
                if len == 0 {
                    1
                } else {
                    lower
                }
            }
            "ubound" if len > 0 => lower + len as i64 - 1,
            _ => len as i64,
        };
        let all = Vec::from_iter(view.bounds().into_iter().map(of));
        let found = match self.optional(dimension) {
            Some(dimension) => all[self.dimension(dimension, all.len())].into(),
            None if name == "size" => (view.size() as i64).into(),
            None => self.list_of(&all),
        };
        self.converted(&found, ty)
    }

    fn clock(&self, ty: Numeric) -> Numbers {
        Numbers::scalar(Node::Number(self.spoilt("the clock that is read", ""), ty.dtype()), ty)
    }

    /// Whether there is such an intrinsic.
    pub(super) fn intrinsic_subroutine(&self, name: &str, list: &[Argument]) -> bool {
        match name {
            "system_clock" | "cpu_time" | "date_and_time" => {
                list.iter().for_each(|each| {
                    self.spoil(
                        &self.storage(&each.value),
                        self.spoilt("the clock that is read", ""),
                    )
                });
            }
            "move_alloc" => {
                let [from, to] = by_name(list, ["from", "to"]).map(|each| self.examined(each));
                require!(
                    [&from, &to].iter().all(|each| matches!(each.ty, Type::Slot(_))),
                    "`move_alloc` needs allocatables"
                );
                self.point(&to, self.pointee(from.clone()));
                self.point(&from, None);
            }
            "get_command_argument" | "getarg" => {
                let [number, value, length, status] =
                    by_name(list, ["number", "value", "length", "status"]);
                let number = self.integer(needed(number));
                let argument =
                    (number as usize).checked_sub(1).and_then(|at| self.arguments().get(at));
                let text = Value::text(argument.map_or(&[][..], String::as_bytes));
                let is_cut = value.is_some_and(|value| self.value(value).length() < text.length());
                let mut answers = [
                    (length, (text.length() as i64).into()),
                    (
                        status,
                        if is_cut { -1 } else { i64::from(argument.is_none() && number != 0) }
                            .into(),
                    ),
                    (value, text),
                ];
                if number == 0 {
                    let unknown =
                        Node::Number(self.spoilt("the program's own name", ""), DType::Int);
                    answers[0].1 = Numbers::scalar(unknown, Integer(4)).into();
                    answers[2].1 = Value::Text(Err(0));
                }
                answers.iter().for_each(|(place, answer)| {
                    place.iter().for_each(|place| self.assign(&self.storage(place), answer))
                });
            }
            "exit" if !self.source.procedures.contains_key(name) => {
                self.stop(by_name(list, ["status"])[0])
            }
            "abort" if !self.source.procedures.contains_key(name) => {
                self.stop(Some(&Expr::integer(1)))
            }
            "flush" if !self.source.procedures.contains_key(name) => {}
            _ => return false,
        }
        true
    }
}

fn bits(name: &str, i: i32, j: i32) -> i32 {
    let bit = 1i32.unbounded_shl(j as u32);
    match name {
        "iand" => i & j,
        "ior" => i | j,
        "ieor" => i ^ j,
        "ishft" if j < 0 => (i as u32).unbounded_shr(j.unsigned_abs()) as i32,
        "ishft" => i.unbounded_shl(j as u32),
        "btest" => (i & bit != 0).into(),
        "ibset" => i | bit,
        _ => i & !bit,
    }
}

/// Whether this is one of the standard's common functions, none of which changes an argument.
pub fn is_intrinsic(name: &str) -> bool {
    const NAMES: &str = "abs achar adjustl adjustr aimag aint all allocated anint any associated atan2 ceiling char \
        cmplx conjg count cshift dble dim dot_product eoshift epsilon float floor huge hypot iachar ichar index int \
        isnan kind lbound len len_trim matmul max maxloc maxval merge min minloc minval mod modulo nint norm2 pack \
        present product real repeat reshape scan shape sign size sngl spread sum tiny transpose trim ubound verify";
    let name = generic_name(name);
    real_function(name).is_some() || NAMES.split(' ').any(|each| each == name)
}
