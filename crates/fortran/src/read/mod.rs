//! Reads Fortran's files into units.

mod expressions;
mod lines;
mod statements;
pub(crate) mod syntax;
mod units;

pub(crate) use lines::string_at;

use lines::Lines;
use rustc_hash::{FxHashMap, FxHashSet};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use syntax::{Action, Expr, Name, Role, Site, Unit};
use tree_sitter::{Node, ParseOptions, Parser};

/// How deep constructs and parentheses may nest.
const MOST_DEPTH: usize = 100;
/// How many of a source's mistakes one message lists.
pub(crate) const MOST_LISTED: usize = 30;

/// What a compiler's flags would say.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    /// As `NAME` or `NAME=value`.
    pub defines: Vec<String>,
    pub includes: Vec<PathBuf>,
    /// Whether all files are in fixed form. Without it, each file's extension tells.
    pub fixed: Option<bool>,
    /// The last column that counts in fixed form.
    pub line_length: Option<usize>,
    /// Whether reals of single precision are computed in double.
    pub promotes: bool,
}

/// Files that have been read. It never changes, so all ranks' traces share it.
#[derive(Default)]
pub struct Source {
    pub(crate) modules: FxHashMap<Name, Arc<Unit>>,
    /// All other units that are in no module, in the files' order.
    pub(crate) units: Vec<Arc<Unit>>,
    pub(crate) procedures: FxHashMap<Name, Arc<Unit>>,
    pub(crate) promotes: bool,
    /// Of all the procedures that are bound to types.
    pub(crate) binding_names: FxHashSet<Name>,
    obstacles: Vec<String>,
}

impl Source {
    /// An error has a line for each mistake in all the files.
    pub fn read(paths: &[impl AsRef<Path>], how: &Reading) -> Result<Self, String> {
        Self::of(paths.iter().map(|path| Lines::of_file(path.as_ref(), how)), how)
    }

    /// Reads text that needs no preprocessor, as if it were a file of this name.
    pub fn parse(name: &str, text: impl AsRef<[u8]>, how: &Reading) -> Result<Self, String> {
        Self::of([Lines::of_text(name, text.as_ref(), how)], how)
    }

    /// Each statement that would be refused if a trace reached it, as `file:line: reason`.
    pub fn obstacles(&self) -> &[String] {
        &self.obstacles
    }

    fn of(
        files: impl IntoIterator<Item = Result<Lines, String>>,
        how: &Reading,
    ) -> Result<Self, String> {
        let (mut source, mut mistakes) =
            (Self { promotes: how.promotes, ..Self::default() }, Vec::new());
        for lines in files {
            match lines.and_then(|lines| units_of(&lines, &mut source.obstacles)) {
                Ok(units) => mistakes.extend(units.into_iter().filter_map(|unit| source.add(unit))),
                Err(mistake) => mistakes.push(mistake),
            }
        }
        let provided =
            Lines::of_text("intrinsic", include_bytes!("intrinsic.f90"), &Reading::default())?;
        for unit in units_of(&provided, &mut Vec::new())? {
            source.modules.entry(unit.name.clone()).or_insert(unit.into());
        }
        if mistakes.is_empty() { Ok(source) } else { Err(mistakes.join("\n")) }
    }

    /// Gives the mistake, if there is one.
    fn add(&mut self, unit: Unit) -> Option<String> {
        let unit = Arc::new(unit);
        for definition in unit.types.values() {
            self.binding_names
                .extend(definition.bindings.keys().chain(definition.generics.keys()).cloned());
        }
        let earlier = match unit.role {
            Role::Module => self.modules.insert(unit.name.clone(), unit.clone()),
            Role::Function | Role::Subroutine => {
                self.procedures.insert(unit.name.clone(), unit.clone())
            }
            Role::Program => self.main().cloned(),
            _ => None,
        };
        self.units.extend((unit.role != Role::Module).then(|| unit.clone()));
        earlier.map(|earlier| {
            format!("{}: `{}` clashes with the unit at {}", unit.site, unit.name, earlier.site)
        })
    }

    pub(crate) fn main(&self) -> Option<&Arc<Unit>> {
        self.units.iter().find(|unit| unit.role == Role::Program)
    }
}

/// An expression that a user has given, such as a variable's name.
pub(crate) fn expression(text: &str) -> Option<Expr> {
    let program = format!("call f({text})\nend");
    let lines = Lines::of_text("", program.as_bytes(), &Reading::default()).ok()?;
    match &units_of(&lines, &mut Vec::new()).ok()?.pop()?.body[..] {
        [syntax::Statement { action: Action::Call(path), .. }] => match &path[0].lists.concat()[..]
        {
            [only] => Some(only.value.clone()),
            _ => None,
        },
        _ => None,
    }
}

fn units_of(lines: &Lines, obstacles: &mut Vec<String>) -> Result<Vec<Unit>, String> {
    let mut parser = Parser::new();
    parser.set_language(&tree_sitter_fortran::LANGUAGE.into()).expect("the versions agree");
    let mut reader =
        Reader { lines, obstacles, mentions: FxHashSet::default(), formats: Vec::new(), depth: 0 };
    // Recovering from mistakes can take the parser quadratic time. It reports every 100 operations.
    let (text, mut reports, mut reached) = (lines.text.as_bytes(), 0, 0);
    let mut progress = |state: &tree_sitter::ParseState| {
        (reports, reached) = (reports + 1, state.current_byte_offset());
        if reports > 200 + reached / 10 {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    };
    let options = ParseOptions::new().progress_callback(&mut progress);
    let Some(tree) = parser.parse_with_options(
        &mut |at, _| text.get(at..).unwrap_or_default(),
        None,
        Some(options),
    ) else {
        let row = text.iter().take(reached).filter(|&&c| c == b'\n').count();
        return Err(format!(
            "{}: the source up to here cannot be read as Fortran",
            reader.site_of(row)
        ));
    };
    if tree.root_node().has_error() {
        return Err(reader.mistakes(tree.root_node()));
    }
    let tops = children(tree.root_node()).into_iter().filter(|node| node.kind() != "interface");
    Ok(tops.map(|node| reader.unit(node)).collect())
}

/// Turns the parser's tree into [`syntax`]. What it cannot trace becomes a refusal in its place.
struct Reader<'a> {
    lines: &'a Lines,
    obstacles: &'a mut Vec<String>,
    /// Of the unit that is being read.
    mentions: FxHashSet<Name>,
    formats: Vec<(syntax::Label, syntax::Text)>,
    depth: usize,
}

impl<'a> Reader<'a> {
    fn text(&self, node: Node) -> &'a str {
        &self.lines.text[node.byte_range()]
    }

    /// Without blanks.
    fn word(&self, node: Node) -> Name {
        self.text(node).trim_start_matches(lines::TARGET).replace([' ', '\n'], "").into()
    }

    fn site(&self, node: Node) -> Site {
        self.site_of(node.start_position().row)
    }

    fn site_of(&self, row: usize) -> Site {
        self.lines.sites.get(row).or(self.lines.sites.last()).cloned().unwrap_or_default()
    }

    fn obstacle(&mut self, node: Node, what: &str) -> String {
        let reason = format!("{what} cannot be traced");
        self.obstacles.push(format!("{}: {reason}", self.site(node)));
        reason
    }

    fn unknown(&mut self, node: Node) -> String {
        self.obstacle(node, &format!("this {}", node.kind().replace('_', " ")))
    }

    fn mistakes(&self, root: Node) -> String {
        let (mut open, mut rows) = (vec![root], Vec::new());
        while let Some(node) = open.pop() {
            let within = Vec::from_iter(node.children(&mut node.walk()).filter(Node::has_error));
            // The parser may give up on a whole unit for one line, and keep the lines before it.
            let is_stray = |child: &Node| !child.is_named() && child.kind() != "\n";
            let first = node.children(&mut node.walk()).find(is_stray).filter(|_| node.is_error());
            rows.extend(within.is_empty().then(|| first.unwrap_or(node).start_position().row));
            open.extend(within);
        }
        rows.sort_unstable();
        rows.dedup();
        let line = |&row: &usize| format!("{}: this cannot be read as Fortran", self.site_of(row));
        Vec::from_iter(rows.iter().take(MOST_LISTED).map(line)).join("\n")
    }
}

/// Those that are not punctuation or keywords.
fn children(node: Node) -> Vec<Node> {
    node.named_children(&mut node.walk()).collect()
}

fn child<'t>(node: Node<'t>, kind: &str) -> Option<Node<'t>> {
    children(node).into_iter().find(|child| child.kind() == kind)
}

fn fields<'t>(node: Node<'t>, name: &str) -> Vec<Node<'t>> {
    node.children_by_field_name(name, &mut node.walk()).filter(Node::is_named).collect()
}

fn field<'t>(node: Node<'t>, name: &str) -> Option<Node<'t>> {
    fields(node, name).pop()
}
