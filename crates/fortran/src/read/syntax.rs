//! A source's units and statements, as the interpreter walks them. Names are in lower case.

use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

pub type Name = Arc<str>;
/// `file:line`, without the file's folder, so that a job is the same wherever its source is kept.
pub type Site = Arc<str>;
pub type Text = Arc<[u8]>;
pub type Label = u32;

#[derive(Clone, Debug, PartialEq)]
pub enum Expr {
    Integer(i64, Option<Box<Expr>>),
    /// The number in single and in double precision, since rounding twice could differ.
    Real {
        single: f32,
        double: f64,
        kind: Option<Box<Expr>>,
    },
    Logical(bool),
    Text(Text),
    Complex(Box<[Expr; 2]>),
    Path(Path),
    Parenthesis(Box<Expr>),
    Unary(Operator, Box<Expr>),
    /// Operations that are done from left to right, so that a long sum is not a deep tree.
    Chain(Box<Expr>, Vec<(Operator, Expr)>),
    Array(Option<Box<TypeSpec>>, Vec<Expr>),
    ImpliedDo(Box<Control>, Vec<Expr>),
    /// `first:last:step`.
    Range(Box<[Option<Expr>; 3]>),
    Star,
    Null,
    Refused(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operator {
    Add,
    Sub,
    Mul,
    Div,
    Pow,
    Join,
    Less,
    LessEqual,
    Greater,
    GreaterEqual,
    Equal,
    NotEqual,
    Not,
    And,
    Or,
    Eqv,
    Neqv,
    Defined(Name),
}

/// `a(i)%b(j)(1:2)`, which may also be a call.
pub type Path = Vec<Segment>;

#[derive(Clone, Debug, PartialEq)]
pub struct Segment {
    pub name: Name,
    pub lists: Vec<Vec<Argument>>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Argument {
    pub keyword: Option<Name>,
    pub value: Expr,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Control {
    pub counter: Name,
    pub first: Expr,
    pub last: Expr,
    pub step: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct TypeSpec {
    pub base: Base,
    pub kind: Option<Expr>,
    pub length: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Base {
    Integer,
    Real,
    Complex,
    Logical,
    Character,
    Type(Name),
    Class(Name),
    Procedure,
}

pub struct Statement {
    pub site: Site,
    pub action: Action,
}

pub type Body = Vec<Statement>;

pub enum Action {
    Assign(Path, Expr),
    Point(Path, Expr),
    Call(Path),
    /// Each branch with its test, which ELSE lacks.
    If(Vec<Branch>),
    Where(Vec<Branch>),
    /// Each case with its values and ranges, which the default lacks.
    Select(Expr, Vec<(Vec<Expr>, Body)>),
    SelectType(Name, Expr, Vec<(Option<Base>, Body)>),
    Do(Loop),
    Block(Arc<Unit>),
    Associate(Vec<(Name, Expr)>, Body),
    /// A construct that EXIT may name.
    Named(Name, Body),
    Label(Label),
    Jump(Jump),
    /// With the program's status, or its message.
    Stop(Option<Expr>),
    Allocate(Option<TypeSpec>, Vec<Path>, Vec<Argument>),
    Deallocate(Vec<Path>, Vec<Argument>),
    /// An input or output statement, by its first word.
    Transfer(Name, Vec<Argument>, Vec<Expr>),
    /// Objects, and values with their counts.
    Data(Vec<Expr>, Vec<(Option<Expr>, Expr)>),
    Refused(String),
}

pub struct Branch {
    pub site: Site,
    pub test: Option<Expr>,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Jump {
    Return,
    Exit(Option<Name>),
    Cycle(Option<Name>),
    To(Label),
}

pub struct Loop {
    pub name: Option<Name>,
    pub control: Option<Control>,
    /// That of DO WHILE.
    pub test: Option<Expr>,
    pub is_forall: bool,
    pub body: Body,
    /// Its last line.
    pub end: Site,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Block,
    BlockData,
    Function,
    Module,
    Program,
    Subroutine,
}

#[derive(Default)]
pub struct Unit {
    pub name: Name,
    pub role: Role,
    pub site: Site,
    pub dummies: Vec<Name>,
    pub result: Option<Name>,
    pub is_elemental: bool,
    /// Whether it is the block that holds a FORALL's counters.
    pub is_forall: bool,
    pub uses: Vec<Use>,
    /// Ranges of first letters with their types. IMPLICIT NONE gives all of them none.
    pub implicit: Vec<(u8, u8, Option<TypeSpec>)>,
    pub declared: FxHashMap<Name, Declaration>,
    pub order: Vec<Name>,
    pub types: FxHashMap<Name, Arc<TypeDef>>,
    pub generics: FxHashMap<Name, Vec<Name>>,
    pub units: FxHashMap<Name, Arc<Unit>>,
    pub is_public: FxHashMap<Name, bool>,
    pub is_private_by_default: bool,
    pub saves_all: bool,
    pub commons: FxHashMap<Name, Vec<Name>>,
    pub namelists: FxHashMap<Name, Vec<Name>>,
    pub formats: FxHashMap<Label, Text>,
    pub data: Body,
    pub body: Body,
    /// An undeclared name among these is the unit's own, and its inner procedures share it.
    pub mentions: FxHashSet<Name>,
    /// A specification that cannot be traced, so that nothing in the unit can.
    pub obstacle: Option<(Site, String)>,
}

pub struct Use {
    pub module: Name,
    pub is_only: bool,
    /// Local names, each with the module's own.
    pub names: Vec<(Name, Name)>,
}

#[derive(Clone, Default)]
pub struct Declaration {
    pub name: Name,
    pub site: Site,
    pub ty: Option<TypeSpec>,
    pub extents: Vec<Expr>,
    pub start: Option<Expr>,
    pub common: Option<Name>,
    pub is_allocatable: bool,
    pub is_pointer: bool,
    pub is_parameter: bool,
    pub is_saved: bool,
    pub is_optional: bool,
    pub is_value: bool,
    pub is_external: bool,
    pub is_intrinsic: bool,
    pub is_only_in: bool,
    pub is_only_out: bool,
    pub obstacle: Option<String>,
}

#[derive(Default)]
pub struct TypeDef {
    pub name: Name,
    pub parent: Option<Name>,
    pub components: Vec<Declaration>,
    pub bindings: FxHashMap<Name, Binding>,
    pub generics: FxHashMap<Name, Vec<Name>>,
    pub obstacle: Option<String>,
}

#[derive(Clone)]
pub struct Binding {
    pub procedure: Name,
    pub pass: Pass,
}

/// Which argument of a bound procedure gets the object.
#[derive(Clone, PartialEq)]
pub enum Pass {
    First,
    Named(Name),
    None,
}

impl Declaration {
    /// Whether it names storage that may change while the program runs.
    pub fn is_slot(&self) -> bool {
        self.is_allocatable || self.is_pointer
    }
}

impl Operator {
    const SYMBOLS: [(&str, &str, Self); 17] = [
        ("+", "+", Self::Add),
        ("-", "-", Self::Sub),
        ("*", "*", Self::Mul),
        ("/", "/", Self::Div),
        ("**", "**", Self::Pow),
        ("//", "//", Self::Join),
        ("<", ".lt.", Self::Less),
        ("<=", ".le.", Self::LessEqual),
        (">", ".gt.", Self::Greater),
        (">=", ".ge.", Self::GreaterEqual),
        ("==", ".eq.", Self::Equal),
        ("/=", ".ne.", Self::NotEqual),
        (".not.", ".not.", Self::Not),
        (".and.", ".and.", Self::And),
        (".or.", ".or.", Self::Or),
        (".eqv.", ".eqv.", Self::Eqv),
        (".neqv.", ".neqv.", Self::Neqv),
    ];

    pub fn of(symbol: &str) -> Self {
        let found =
            Self::SYMBOLS.into_iter().find(|(new, old, _)| symbol == *new || symbol == *old);
        found.map_or_else(|| Self::Defined(symbol.into()), |(.., operator)| operator)
    }

    /// The name of the generic interface that extends it.
    pub fn generic_name(&self) -> Name {
        let known = Self::SYMBOLS.iter().find(|(.., operator)| operator == self).map(|row| row.0);
        match self {
            Self::Defined(symbol) => format!("operator({symbol})").into(),
            _ => format!("operator({})", known.unwrap_or_default()).into(),
        }
    }
}

impl Expr {
    pub fn named(name: &Name) -> Self {
        Self::Path(vec![Segment { name: name.clone(), lists: Vec::new() }])
    }

    pub fn integer(number: i64) -> Self {
        Self::Integer(number, None)
    }

    /// The name that is all of this expression.
    pub fn name(&self) -> Option<&Name> {
        match self {
            Self::Path(path) if path.len() == 1 && path[0].lists.is_empty() => Some(&path[0].name),
            _ => None,
        }
    }

    /// Whether `test` holds for any path within it, those in subscripts and arguments included.
    pub fn any_path(&self, test: &mut dyn FnMut(&Path) -> bool) -> bool {
        self.any_part(&mut |part| matches!(part, Self::Path(path) if test(path)))
    }

    /// Its outermost ones.
    pub fn operators(&self) -> Vec<&Operator> {
        match self {
            Self::Unary(operator, _) => vec![operator],
            Self::Chain(_, rest) => rest.iter().map(|(operator, _)| operator).collect(),
            _ => Vec::new(),
        }
    }

    /// Whether `test` holds for it or for any expression within it.
    pub fn any_part(&self, test: &mut dyn FnMut(&Self) -> bool) -> bool {
        test(self)
            || match self {
                Self::Path(path) => arguments_of(path).any(|each| each.value.any_part(test)),
                Self::Parenthesis(inner) | Self::Unary(_, inner) => inner.any_part(test),
                Self::Complex(parts) => parts.iter().any(|part| part.any_part(test)),
                Self::Chain(first, rest) => {
                    first.any_part(test) || rest.iter().any(|(_, each)| each.any_part(test))
                }
                Self::Array(_, items) => items.iter().any(|item| item.any_part(test)),
                Self::ImpliedDo(control, items) => {
                    control.bounds().chain(items).any(|each| each.any_part(test))
                }
                Self::Range(parts) => parts.iter().flatten().any(|part| part.any_part(test)),
                _ => false,
            }
    }
}

pub fn any_path_within(path: &Path, test: &mut dyn FnMut(&Path) -> bool) -> bool {
    test(path) || arguments_of(path).any(|argument| argument.value.any_path(test))
}

pub fn arguments_of(path: &Path) -> impl Iterator<Item = &Argument> {
    path.iter().flat_map(|segment| segment.lists.iter().flatten())
}

/// The argument with this keyword.
pub fn keyword<'a>(arguments: &'a [Argument], name: &str) -> Option<&'a Expr> {
    arguments.iter().find(|each| each.keyword.as_deref() == Some(name)).map(|each| &each.value)
}

impl Control {
    pub fn bounds(&self) -> impl Iterator<Item = &Expr> {
        [&self.first, &self.last].into_iter().chain(&self.step)
    }
}

impl Action {
    pub fn bodies(&self) -> Vec<&Body> {
        match self {
            Self::If(branches) | Self::Where(branches) => {
                branches.iter().map(|b| &b.body).collect()
            }
            Self::Select(_, cases) => cases.iter().map(|case| &case.1).collect(),
            Self::SelectType(.., cases) => cases.iter().map(|case| &case.1).collect(),
            Self::Do(Loop { body, .. }) | Self::Associate(_, body) | Self::Named(_, body) => {
                vec![body]
            }
            Self::Block(unit) => vec![&unit.body],
            _ => Vec::new(),
        }
    }

    /// As [`Expr::any_path`], without the statements of its bodies.
    pub fn any_path(&self, test: &mut dyn FnMut(&Path) -> bool) -> bool {
        let (paths, expressions) = self.parts();
        paths.into_iter().any(|path| any_path_within(path, test))
            || expressions.into_iter().any(|each| each.any_path(test))
    }

    /// What it sets or calls, and its other expressions.
    pub fn parts(&self) -> (Vec<&Path>, Vec<&Expr>) {
        match self {
            Self::Assign(path, value) | Self::Point(path, value) => (vec![path], vec![value]),
            Self::Call(path) => (vec![path], vec![]),
            Self::If(branches) | Self::Where(branches) => {
                (vec![], branches.iter().flat_map(|branch| &branch.test).collect())
            }
            Self::Select(value, _) | Self::SelectType(_, value, _) => (vec![], vec![value]),
            Self::Do(Loop { control, test, .. }) => {
                (vec![], control.iter().flat_map(Control::bounds).chain(test).collect())
            }
            Self::Associate(pairs, _) => (vec![], pairs.iter().map(|pair| &pair.1).collect()),
            Self::Allocate(_, paths, options) | Self::Deallocate(paths, options) => {
                (paths.iter().collect(), options.iter().map(|each| &each.value).collect())
            }
            Self::Transfer(_, options, items) => {
                (vec![], options.iter().map(|each| &each.value).chain(items).collect())
            }
            _ => (vec![], vec![]),
        }
    }
}

/// Whether `test` holds for any statement of a body, at any depth.
pub fn any_statement(body: &[Statement], test: &mut dyn FnMut(&Statement) -> bool) -> bool {
    body.iter().any(|statement| {
        test(statement) || statement.action.bodies().iter().any(|body| any_statement(body, test))
    })
}
