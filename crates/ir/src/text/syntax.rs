//! How each part of a program is spelled, with its printer beside its parser.

use super::parse::{Parsed, Parser};
use super::print::Printer;
use crate::*;
use std::fmt::Result;
use std::sync::Arc;

pub trait Syntax: Sized {
    fn print(&self, to: &mut Printer) -> Result;
    fn parse(from: &mut Parser) -> Parsed<Self>;
}

impl Syntax for Block {
    fn print(&self, to: &mut Printer) -> Result {
        if !self.params.is_empty() {
            to.parameters(&self.params).and_then(|()| write!(to, " "))?;
        }
        write!(to, "{{")?;
        to.indented(|to| {
            self.insts.iter().try_for_each(|inst| inst.print(to))?;
            match self.results[..] {
                [] => Ok(()),
                _ => to.line("yield ").and_then(|()| to.list("", &self.results, "")),
            }
        })?;
        if self.insts.is_empty() && self.results.is_empty() {
            write!(to, "}}")
        } else {
            to.line("}")
        }
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        let params = if from.take("(") { from.until(")", Parser::definition)? } else { Vec::new() };
        let mut insts = Vec::new();
        from.expect("{")?;
        while !from.take("yield") && !from.ahead().starts_with('}') {
            insts.push(from.nested(Inst::parse)?);
        }
        Ok(Self { params, insts, results: from.until("}", Value::parse)? })
    }
}

impl Syntax for Inst {
    fn print(&self, to: &mut Printer) -> Result {
        to.site(self.site)?;
        to.line("")?;
        to.definitions(&self.outs)?;
        write!(to, "{}{}", if self.outs.is_empty() { "" } else { " = " }, self.op.name())?;
        if !self.args.is_empty() {
            to.list("(", &self.args, ")")?;
        }
        print_fields(&self.op, to)
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        let site = from.site()?;
        // No operation's name starts as a value's does.
        let has_outs = from.ahead().starts_with('v');
        let outs = if has_outs { from.until("=", Parser::definition)? } else { Vec::new() };
        let name = from.word()?;
        let args = if from.take("(") { from.until(")", Value::parse)? } else { Vec::new() };
        Ok(Self { op: parse_op(name, from)?, args, outs, site })
    }
}

/// Each field of an operation is written ` name=value`, or ` value` if it has no name. One in
/// square brackets is left out when it has its default.
macro_rules! operations {
    ($($name:literal $op:ident $(($only:ident))? $({$($field:ident),+ $([$count:ident])?})?,)+) => {
        fn print_fields(op: &Op, to: &mut Printer) -> Result {
            match op {
                Op::Unary(_) | Op::Binary(_) => {}
                $(Op::$op $(($only))? $({$($field),+ $(, $count)?})? => {
                    $(write!(to, " ").and_then(|()| $only.print(to))?;)?
                    $($(write!(to, " {}=", stringify!($field)).and_then(|()| $field.print(to))?;)+
                    $(if !is_default($count) {
                        write!(to, " {}={}", stringify!($count), $count)?;
                    })?)?
                })+
            }
            Ok(())
        }

        fn parse_op(name: &str, from: &mut Parser) -> Parsed<Op> {
            match name {
                $($name => {
                    $(let $only = Syntax::parse(from)?;)?
                    $($(let $field = from.expect(stringify!($field)).and_then(|()| from.after("="))?;)+
                    $(let $count = if from.take(stringify!($count)) { from.after("=")? } else { Default::default() };)?)?
                    Ok(Op::$op $(($only))? $({$($field),+ $(, $count)?})?)
                })+
                _ => (name.parse().map(Op::Unary).or_else(|_| name.parse().map(Op::Binary)))
                    .map_err(|_| from.expected(&format!("an operation, not `{name}`"))),
            }
        }
    };
}

fn is_default<T: Default + PartialEq>(field: &T) -> bool {
    *field == T::default()
}

operations! {
    "const" Const(numbers),
    "step" Step,
    "select" Select,
    "mul_add" MulAdd { negates_product, negates_addend, scaled },
    "broadcast" Broadcast,
    "reshape" Reshape,
    "transpose" Transpose { order },
    "window" Window { offset },
    "slice" Slice(region),
    "update" Update { region, add },
    "gather" Gather { axis },
    "scatter" Scatter { axis, add },
    "reduce" Reduce { kind, axis },
    "cumsum" Cumsum { axis, reverse },
    "tridiagonal" Tridiagonal { axis, scaled },
    "stop_gradient" StopGradient,
    "total" Total,
    "sample" Sample { cells },
    "spread" Spread { cells },
    "empty_stack" EmptyStack,
    "push" Push,
    "row" Row,
    "read" Read { input, selection },
    "add_gradient" AddGradient { input, selection },
    "add_misfit" AddMisfit,
    "record" Record { output, shape, selection },
    "check" Check { message },
    "count_kinks" CountKinks,
    "fixed_point" FixedPoint { most },
    "assume_equal" AssumeEqual(region),
    "send" Send(channel),
    "post" Post { channel, payload },
    "wait" Wait(channel),
    "choose" Choose { blocking },
    "probe" Probe { channel, blocking },
    "start_sum" StartSum { context, group, totals [keys] },
    "finish_sum" FinishSum { context },
    "send_adjoint" SendAdjoint,
    "receive_adjoint" ReceiveAdjoint,
    "reverse_sums" ReverseSums { context, group, totals },
    "when" When { then, otherwise },
    "repeat" Repeat { most, body [slopes] },
    "time_loop" TimeLoop { steps, stride, body },
    "custom" Custom { forward, reverse [role] },
    "fused" Fused(fused),
}

/// The types that are one word, each with its format and the parser that it implies.
macro_rules! words {
    ($($ty:ty: $format:literal, $what:literal;)+) => {$(
        impl Syntax for $ty {
            fn print(&self, to: &mut Printer) -> Result {
                write!(to, $format, self)
            }

            fn parse(from: &mut Parser) -> Parsed<Self> {
                from.parsed($what)
            }
        }
    )+};
}

words! {
    f64: "{:?}", "a number";
    isize: "{}", "an integer";
    usize: "{}", "a count";
    u32: "{}", "a count";
    u64: "{}", "a count";
    bool: "{}", "`true` or `false`";
    Role: "{}", "the role of a custom function";
    Slopes: "{}", "the slopes of a loop";
    Reduction: "{}", "`sum`, `product`, `min` or `max`";
}

/// The types that wrap a number, each with the letters that come before it.
macro_rules! numbered {
    ($($ty:ident: $prefix:literal, $what:literal;)+) => {$(
        impl Syntax for $ty {
            fn print(&self, to: &mut Printer) -> Result {
                write!(to, "{}{}", $prefix, self.0)
            }

            fn parse(from: &mut Parser) -> Parsed<Self> {
                let digits = from.word().ok().and_then(|word| word.strip_prefix($prefix));
                digits.and_then(|n| n.parse().ok()).map(Self).ok_or_else(|| from.expected($what))
            }
        }
    )+};
}

numbered! {
    Value: "v", "a value, such as `v3`";
    Context: "c", "a context, such as `c0`";
    Rank: "", "a rank";
}

impl Syntax for Arc<str> {
    fn print(&self, to: &mut Printer) -> Result {
        write!(to, "{self:?}")
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        from.string().map(Self::from)
    }
}

impl<T: Syntax> Syntax for Arc<[T]> {
    fn print(&self, to: &mut Printer) -> Result {
        to.data(self)
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        from.expect("[")?;
        from.until("]", T::parse).map(Self::from)
    }
}

impl Syntax for Box<Block> {
    fn print(&self, to: &mut Printer) -> Result {
        (**self).print(to)
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        Block::parse(from).map(Self::new)
    }
}

impl Syntax for Arc<Fused> {
    fn print(&self, to: &mut Printer) -> Result {
        write!(to, "kernel={} scratch={} numbers=", self.kernel, self.scratch)?;
        to.data(&self.numbers)?;
        write!(to, " lengths=").and_then(|()| to.data(&self.lengths))?;
        write!(to, " ").and_then(|()| self.body.print(to))
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        let (kernel, scratch) = (from.after("kernel=")?, from.after("scratch=")?);
        let numbers = from.after::<Arc<[_]>>("numbers=")?.to_vec();
        let lengths = from.after::<Arc<[_]>>("lengths=")?.to_vec();
        Ok(Self::new(Fused { kernel, scratch, numbers, lengths, body: Block::parse(from)? }))
    }
}

impl Syntax for Type {
    fn print(&self, to: &mut Printer) -> Result {
        write!(to, "{self}")
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        let is_field = from.take("field");
        let dtype = from.parsed("`float`, `int` or `bool`")?;
        let has_axes = from.ahead().starts_with('[');
        let shape = if has_axes { Syntax::parse(from)? } else { Arc::default() };
        Ok(Self { dtype, shape, is_field })
    }
}

/// `start:stop` or `start:stop:step`. A stop below zero does not count from the end.
impl Syntax for Span {
    fn print(&self, to: &mut Printer) -> Result {
        let Self { start, step, len } = *self;
        write!(to, "{start}:{}", (start as i128).saturating_add(step as i128 * len as i128))?;
        if step == 1 { Ok(()) } else { write!(to, ":{step}") }
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        let (start, stop): (usize, isize) = (Syntax::parse(from)?, from.after(":")?);
        let step = if from.take(":") { isize::parse(from)? } else { 1 };
        let reach = ((stop as i128 - start as i128) * step.signum() as i128).max(0) as usize;
        Ok(Self { start, step, len: reach.div_ceil(step.unsigned_abs().max(1)) })
    }
}

impl Syntax for Pick {
    fn print(&self, to: &mut Printer) -> Result {
        match self {
            Self::Span(span) => span.print(to),
            Self::List(list) => list.print(to),
        }
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        let is_list = from.ahead().starts_with('[');
        Ok(if is_list { Self::List(Syntax::parse(from)?) } else { Self::Span(Span::parse(from)?) })
    }
}

/// `c3/7` for tag 7 in context 3, and `c3` if the tag is not known.
impl Syntax for Channel {
    fn print(&self, to: &mut Printer) -> Result {
        self.context.print(to)?;
        self.tag.map_or(Ok(()), |tag| write!(to, "/{tag}"))
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        let context = Context::parse(from)?;
        Ok(Self { context, tag: from.take("/").then(|| u32::parse(from)).transpose()? })
    }
}

impl Syntax for Group {
    fn print(&self, to: &mut Printer) -> Result {
        match self {
            Self::All => write!(to, "all"),
            Self::Only(members) => members.print(to),
        }
    }

    fn parse(from: &mut Parser) -> Parsed<Self> {
        Ok(if from.take("all") { Self::All } else { Self::Only(Syntax::parse(from)?) })
    }
}
