//! Reads expressions.

use super::syntax::*;
use super::{MOST_DEPTH, Reader, child, children, field};
use std::iter::Peekable;
use tree_sitter::Node;

const OPERATIONS: [&str; 5] = [
    "concatenation_expression",
    "logical_expression",
    "math_expression",
    "relational_expression",
    "unary_expression",
];

enum Token {
    Operand(Expr),
    Operator(Operator),
}

impl Reader<'_> {
    pub(super) fn expression<'t>(&mut self, node: impl Into<Option<Node<'t>>>) -> Expr {
        let Some(node) = node.into() else {
            return Expr::Refused("an expression is missing".into());
        };
        if self.depth >= MOST_DEPTH {
            return Expr::Refused(self.obstacle(node, "what is nested so deeply"));
        }
        self.depth += 1;
        let expression =
            self.any_expression(node).unwrap_or_else(|| Expr::Refused(self.unknown(node)));
        self.depth -= 1;
        expression
    }

    pub(super) fn expressions(&mut self, nodes: &[Node]) -> Vec<Expr> {
        nodes.iter().map(|&node| self.expression(node)).collect()
    }

    fn any_expression(&mut self, node: Node) -> Option<Expr> {
        let (parts, text) = (children(node), self.text(node));
        Some(match node.kind() {
            "number_literal" | "statement_label_reference" => return self.number(node),
            "boolean_literal" => Expr::Logical(text.starts_with(".t")),
            "string_literal" => Expr::Text(self.string(node)?),
            "complex_literal" => Expr::Complex(self.expressions(&parts).try_into().ok()?),
            "null_literal" => Expr::Null,
            "assumed_size" => Expr::Star,
            "assumed_shape" => Expr::Range(Default::default()),
            "parenthesized_expression" => {
                Expr::Parenthesis(self.expression(*parts.first()?).into())
            }
            "array_literal" => {
                let ty = field(node, "type").map(|ty| self.type_spec(ty).into());
                let items = &parts[usize::from(ty.is_some())..];
                Expr::Array(ty, self.expressions(items))
            }
            "implied_do_loop_expression" => {
                let (control, items) = parts.split_last()?;
                Expr::ImpliedDo(self.control(*control)?.into(), self.expressions(items))
            }
            "extent_specifier" => {
                let (mut bounds, mut at) = (<[Option<Expr>; 3]>::default(), 0);
                for part in node.children(&mut node.walk()) {
                    match part.is_named() {
                        true => *bounds.get_mut(at)? = Some(self.expression(part)),
                        false => at += self.text(part).matches(':').count(),
                    }
                }
                Expr::Range(bounds.into())
            }
            kind if OPERATIONS.contains(&kind) => self.operations(node)?,
            _ => Expr::Path(self.path(node)?),
        })
    }

    pub(super) fn string(&self, node: Node) -> Option<Text> {
        self.lines.strings.get(self.text(node).split('\'').nth(1)?.parse::<usize>().ok()?).cloned()
    }

    fn number(&mut self, node: Node) -> Option<Expr> {
        let kind = field(node, "kind").map(|kind| self.expression(kind).into());
        let digits = self.text(node).trim().split('_').next()?;
        if let Ok(number) = digits.parse() {
            return Some(Expr::Integer(number, kind));
        }
        let plain = digits.contains(['.', 'd', 'e']).then(|| digits.replace('d', "e"))?;
        let kind = kind.or(digits.contains('d').then(|| Expr::integer(8).into()));
        Some(Expr::Real { single: plain.parse().ok()?, double: plain.parse().ok()?, kind })
    }

    /// The parser groups `a**b**c` from the left, and `a / -b * c` from the right. So its tree is
    /// flattened, and grouped again by Fortran's rules.
    fn operations(&mut self, node: Node) -> Option<Expr> {
        let (mut open, mut tokens) = (vec![(node, false)], Vec::new());
        while let Some((node, is_operator)) = open.pop() {
            if is_operator {
                tokens.push(Token::Operator(Operator::of(&self.word(node))));
            } else if OPERATIONS.contains(&node.kind()) {
                let parts = Vec::from_iter(node.children(&mut node.walk()));
                let operator = parts.len().checked_sub(2)?;
                open.extend(
                    parts.into_iter().enumerate().rev().map(|(at, part)| (part, at == operator)),
                );
            } else {
                tokens.push(Token::Operand(self.expression(node)));
            }
        }
        let mut tokens = tokens.into_iter().peekable();
        group(&mut tokens, 0, self.depth).filter(|_| tokens.next().is_none())
    }

    pub(super) fn path(&mut self, node: Node) -> Option<Path> {
        let (mut open, mut path) = (vec![node], Path::new());
        while let Some(node) = open.pop() {
            match node.kind() {
                "identifier" | "type_member" | "name" => {
                    let name = self.word(node);
                    self.mentions.extend(path.is_empty().then(|| name.clone()));
                    path.push(Segment { name, lists: Vec::new() });
                }
                "argument_list" | "size" => {
                    let list = self.arguments(&children(node));
                    path.last_mut()?.lists.push(list);
                }
                "call_expression"
                | "derived_type_member_expression"
                | "sized_allocation"
                | "subroutine_call" => {
                    open.extend(children(node).into_iter().rev());
                }
                _ => return None,
            }
        }
        Some(path).filter(|path| !path.is_empty())
    }

    pub(super) fn arguments(&mut self, nodes: &[Node]) -> Vec<Argument> {
        let argument = |&node: &Node| match node.kind() {
            "keyword_argument" => Argument {
                keyword: field(node, "name").map(|name| self.word(name)),
                value: self.expression(field(node, "value")),
            },
            _ => Argument { keyword: None, value: self.expression(node) },
        };
        nodes.iter().map(argument).collect()
    }

    pub(super) fn control(&mut self, node: Node) -> Option<Control> {
        let mut parts = self.expressions(&children(node)).into_iter();
        let counter = parts.next()?.name()?.clone();
        Some(Control { counter, first: parts.next()?, last: parts.next()?, step: parts.next() })
    }

    pub(super) fn type_spec(&mut self, node: Node) -> TypeSpec {
        let (word, size) = (self.word(node), child(node, "kind"));
        let name = || field(node, "name").map_or("*".into(), |name| self.word(name));
        let mut spec = TypeSpec { base: Base::Integer, kind: None, length: None };
        let letters = word.split(|c: char| !c.is_ascii_alphabetic()).next().unwrap_or_default();
        spec.base = match letters {
            _ if node.kind() == "identifier" => Base::Type(word.clone()),
            "type" => Base::Type(name()),
            "class" => Base::Class(name()),
            "integer" => Base::Integer,
            "real" | "doubleprecision" => Base::Real,
            "complex" | "doublecomplex" => Base::Complex,
            "logical" => Base::Logical,
            "character" => Base::Character,
            "procedure" => Base::Procedure,
            _ => return TypeSpec { kind: Some(Expr::Refused(self.unknown(node))), ..spec },
        };
        spec.kind = letters.starts_with("double").then(|| Expr::integer(8));
        let Some(size) = size else { return spec };
        let is_starred = self.text(size).starts_with('*');
        let parts = Vec::from_iter(
            children(size).into_iter().filter(|part| part.start_byte() > size.start_byte()),
        );
        for (at, Argument { keyword, value }) in self.arguments(&parts).into_iter().enumerate() {
            match (keyword.as_deref(), &spec.base) {
                (Some("len"), _) => spec.length = Some(value),
                (None, Base::Character) if at == 0 => spec.length = Some(value),
                (_, Base::Complex) if is_starred => {
                    spec.kind =
                        Some(Expr::Chain(value.into(), vec![(Operator::Div, Expr::integer(2))]));
                }
                _ => spec.kind = Some(value),
            }
        }
        spec
    }
}

fn precedence(operator: &Operator) -> u8 {
    use Operator::*;
    match operator {
        Defined(_) => 1,
        Eqv | Neqv => 2,
        Or => 3,
        And => 4,
        Not => 5,
        Less | LessEqual | Greater | GreaterEqual | Equal | NotEqual => 6,
        Join => 7,
        Add | Sub => 8,
        Mul | Div => 9,
        Pow => 10,
    }
}

/// Takes tokens for as long as their operators bind at least as tightly as `least`.
fn group(
    tokens: &mut Peekable<impl Iterator<Item = Token>>,
    least: u8,
    depth: usize,
) -> Option<Expr> {
    let depth = (depth < MOST_DEPTH).then_some(depth + 1)?;
    let first = match tokens.next()? {
        Token::Operand(operand) => operand,
        Token::Operator(operator) => {
            let within = match operator {
                Operator::Defined(_) => u8::MAX,
                Operator::Not => precedence(&operator),
                // As in gfortran, a sign after `**` takes a power, and one after `*` or `/` too.
                _ => least.max(precedence(&Operator::Mul)),
            };
            Expr::Unary(operator, group(tokens, within, depth)?.into())
        }
    };
    let mut rest = Vec::new();
    let binds = |token: &Token| matches!(token, Token::Operator(next) if precedence(next) >= least);
    while let Some(Token::Operator(operator)) = tokens.next_if(binds) {
        let within = precedence(&operator) + u8::from(operator != Operator::Pow);
        rest.push((operator, group(tokens, within, depth)?));
    }
    Some(if rest.is_empty() { first } else { Expr::Chain(first.into(), rest) })
}
