//! Reads the statements that run.

use super::syntax::*;
use super::{MOST_DEPTH, Reader, child, children, field, fields};
use tree_sitter::Node;

/// The parts of a construct that are not statements of its body.
fn is_frame(node: &Node) -> bool {
    const KINDS: [&str; 10] = [
        "association_list",
        "block_label",
        "block_label_start_expression",
        "case_value_range_list",
        "default",
        "do_statement",
        "else_clause",
        "elseif_clause",
        "elsewhere_clause",
        "parenthesized_expression",
    ];
    KINDS.contains(&node.kind()) || node.kind().starts_with("end_")
}

impl Reader<'_> {
    pub(super) fn body(&mut self, nodes: &[Node]) -> Body {
        let (mut body, mut label) = (Body::new(), None);
        for &node in nodes.iter().filter(|node| !is_frame(node)) {
            match node.kind() {
                "statement_label" => label = self.word(node).parse().ok(),
                "format_statement" => {
                    let format = self.string(node);
                    self.formats.extend(label.take().zip(format));
                }
                _ if self.word_is(node, "continue") => {
                    body.extend(label.take().map(|label| self.at(node, Action::Label(label))));
                }
                _ => body.push(self.statement(node)),
            }
        }
        body
    }

    fn word_is(&self, node: Node, word: &str) -> bool {
        node.kind() == "keyword_statement" && self.text(node).trim() == word
    }

    fn at(&self, node: Node, action: Action) -> Statement {
        Statement { site: self.site(node), action }
    }

    fn statement(&mut self, node: Node) -> Statement {
        if self.depth >= MOST_DEPTH {
            let reason = self.obstacle(node, "what is nested so deeply");
            return self.at(node, Action::Refused(reason));
        }
        self.depth += 1;
        let name = child(node, "block_label_start_expression");
        let name = name.map(|name| Name::from(self.word(name).trim_end_matches(':')));
        let action =
            self.action(node, &name).unwrap_or_else(|| Action::Refused(self.unknown(node)));
        self.depth -= 1;
        match name {
            Some(name) if !matches!(action, Action::Do(_)) => {
                self.at(node, Action::Named(name, vec![self.at(node, action)]))
            }
            _ => self.at(node, action),
        }
    }

    fn action(&mut self, node: Node, name: &Option<Name>) -> Option<Action> {
        let parts = children(node);
        Some(match node.kind() {
            "assignment_statement" => {
                Action::Assign(self.path(*parts.first()?)?, self.expression(*parts.last()?))
            }
            "pointer_association_statement" => {
                Action::Point(self.path(*parts.first()?)?, self.expression(*parts.last()?))
            }
            "subroutine_call" => Action::Call(self.path(node)?),
            "if_statement" => Action::If(self.branches(node)),
            "where_statement" => Action::Where(self.branches(node)),
            "select_case_statement" => {
                let case = |reader: &mut Self, case: &Node| {
                    let values =
                        child(*case, "case_value_range_list").map(children).unwrap_or_default();
                    (reader.expressions(&values), reader.body(&children(*case)))
                };
                let cases = parts.iter().filter(|part| part.kind() == "case_statement");
                let cases = cases.map(|each| case(self, each)).collect();
                Action::Select(self.expression(*children(child(node, "selector")?).first()?), cases)
            }
            "select_type_statement" => self.select_type(node)?,
            "do_loop" => self.do_loop(node, name)?,
            "forall_statement" => {
                let is_test = |part: &&Node| part.kind().ends_with("al_expression");
                let (controls, rest): (Vec<_>, Vec<_>) =
                    parts.iter().partition(|part| part.kind() == "triplet_spec");
                let body = Vec::from_iter(rest.iter().filter(|part| !is_test(part)).copied());
                self.nest(node, &controls, rest.iter().find(is_test).copied(), &body, true)?
            }
            "block_construct" => Action::Block(self.block(node).into()),
            "associate_statement" => {
                let pair = |pair| {
                    Some((
                        self.word(field(pair, "name")?),
                        self.expression(field(pair, "selector")),
                    ))
                };
                let pairs = children(child(node, "association_list")?)
                    .into_iter()
                    .map(pair)
                    .collect::<Option<_>>()?;
                Action::Associate(pairs, self.body(&parts))
            }
            "keyword_statement" => self.jump(node)?,
            "arithmetic_if_statement" => {
                let tests =
                    [Operator::Less, Operator::Equal, Operator::Greater].map(|test| (test, 0));
                self.choice_of_labels(node, *parts.first()?, tests, &parts[1..])?
            }
            "stop_statement" if self.text(node).starts_with("error") => {
                Action::Stop(Some(Expr::integer(1)))
            }
            "stop_statement" => Action::Stop(
                parts
                    .iter()
                    .find(|part| part.kind() != "keyword_argument")
                    .map(|&code| self.expression(code)),
            ),
            "allocate_statement" => {
                let ty = field(node, "type").map(|ty| self.type_spec(ty));
                let paths = fields(node, "allocation")
                    .into_iter()
                    .map(|each| self.path(each))
                    .collect::<Option<_>>()?;
                Action::Allocate(ty, paths, self.options(&parts))
            }
            "deallocate_statement" => Action::Deallocate(self.paths(&parts)?, self.options(&parts)),
            "nullify_statement" => {
                let nulls = self
                    .paths(&parts)?
                    .into_iter()
                    .map(|path| self.at(node, Action::Point(path, Expr::Null)));
                Action::Associate(Vec::new(), nulls.collect())
            }
            "open_statement"
            | "close_statement"
            | "print_statement"
            | "write_statement"
            | "read_statement"
            | "inquire_statement"
            | "file_position_statement" => self.transfer(node),
            _ => return None,
        })
    }

    fn paths(&mut self, nodes: &[Node]) -> Option<Vec<Path>> {
        nodes
            .iter()
            .filter(|node| node.kind() != "keyword_argument")
            .map(|&node| self.path(node))
            .collect()
    }

    fn options(&mut self, nodes: &[Node]) -> Vec<Argument> {
        self.arguments(&Vec::from_iter(
            nodes.iter().filter(|node| node.kind() == "keyword_argument").copied(),
        ))
    }

    fn branches(&mut self, node: Node) -> Vec<Branch> {
        let clauses = children(node).into_iter().filter(|part| part.kind().ends_with("_clause"));
        let branch = |clause| Branch {
            site: self.site(clause),
            test: child(clause, "parenthesized_expression")
                .map(|test| self.expression(children(test).pop())),
            body: self.body(&children(clause)),
        };
        [node].into_iter().chain(clauses).map(branch).collect()
    }

    fn select_type(&mut self, node: Node) -> Option<Action> {
        let selector = *children(child(node, "selector")?).first()?;
        let is_renamed = selector.kind() == "pointer_association_statement";
        let sides = if is_renamed { children(selector) } else { vec![selector] };
        let mut cases = Vec::new();
        for case in children(node).into_iter().filter(|part| part.kind() == "type_statement") {
            let (ty, is_exact) = (field(case, "type"), self.text(case).starts_with("type"));
            let base = match ty.map(|ty| self.type_spec(ty).base) {
                Some(Base::Type(name)) => {
                    Some(if is_exact { Base::Type(name) } else { Base::Class(name) })
                }
                Some(_) => return None,
                None => None,
            };
            cases.push((base, self.body(&children(case)[usize::from(ty.is_some())..])));
        }
        Some(Action::SelectType(self.word(*sides.first()?), self.expression(*sides.last()?), cases))
    }

    fn do_loop(&mut self, node: Node, name: &Option<Name>) -> Option<Action> {
        let (head, parts) = (child(node, "do_statement")?, children(node));
        let (mut control, mut test) = (None, None);
        match children(head)[..] {
            [] => {}
            [only] if only.kind() == "loop_control_expression" => {
                control = Some(self.control(only)?)
            }
            [only] if only.kind() == "while_statement" => {
                test = Some(self.expression(children(only).pop()))
            }
            [only] if only.kind() == "concurrent_statement" && name.is_none() => {
                let [header] = children(only)[..] else { return None };
                let mask = child(header, "concurrent_mask");
                let controls =
                    children(header).into_iter().filter(|part| part.kind() == "concurrent_control");
                return self
                    .nest(node, &Vec::from_iter(controls), None, &parts, false)
                    .filter(|_| mask.is_none());
            }
            _ => return None,
        }
        Some(Action::Do(Loop {
            name: name.clone(),
            control,
            test,
            is_forall: false,
            body: self.body(&parts),
            end: self.site(*parts.last()?),
        }))
    }

    /// A loop for each control, the first innermost, in a block that has their counters to itself.
    fn nest(
        &mut self,
        node: Node,
        controls: &[Node],
        test: Option<Node>,
        body: &[Node],
        is_forall: bool,
    ) -> Option<Action> {
        let (mut unit, mut body) =
            (Unit { site: self.site(node), is_forall, ..Unit::default() }, self.body(body));
        if let Some(test) = test {
            let branch = Branch { site: self.site(node), test: Some(self.expression(test)), body };
            body = vec![self.at(node, Action::If(vec![branch]))];
        }
        for &control in (controls.len() < 16).then_some(controls)? {
            let control = self.control(control)?;
            let ty = TypeSpec { base: Base::Integer, kind: None, length: None };
            unit.declare(&control.counter, &self.site(node)).ty = Some(ty);
            let (control, end) = (Some(control), self.site(node));
            let each = Loop { name: None, control, test: None, is_forall, body, end };
            body = vec![self.at(node, Action::Do(each))];
        }
        Some(Action::Block(Unit { body, ..unit }.into()))
    }

    fn jump(&mut self, node: Node) -> Option<Action> {
        let (word, parts) = (self.word(node), children(node));
        let name = parts.first().map(|&name| self.word(name));
        Some(Action::Jump(match &parts[..] {
            [] if &*word == "return" => Jump::Return,
            _ if word.starts_with("exit") => Jump::Exit(name),
            _ if word.starts_with("cycle") => Jump::Cycle(name),
            [_] if word.starts_with("goto") => Jump::To(name?.parse().ok()?),
            [labels @ .., selector] if word.starts_with("goto(") => {
                return self.choice_of_labels(
                    node,
                    *selector,
                    (1..).map(|n| (Operator::Equal, n)),
                    labels,
                );
            }
            _ => return None,
        }))
    }

    /// Jumps to the first label whose comparison with a number holds.
    fn choice_of_labels(
        &mut self,
        node: Node,
        selector: Node,
        tests: impl IntoIterator<Item = (Operator, i64)>,
        labels: &[Node],
    ) -> Option<Action> {
        // No variable can have this name.
        let (name, mut branches) = (Name::from("the selector"), Vec::new());
        for ((test, number), &label) in tests.into_iter().zip(labels) {
            let test = Expr::Chain(Expr::named(&name).into(), vec![(test, Expr::integer(number))]);
            let body = vec![self.at(node, Action::Jump(Jump::To(self.word(label).parse().ok()?)))];
            branches.push(Branch { site: self.site(node), test: Some(test), body });
        }
        Some(Action::Associate(
            vec![(name, self.expression(selector))],
            vec![self.at(node, Action::If(branches))],
        ))
    }

    fn transfer(&mut self, node: Node) -> Action {
        let verb =
            self.text(node).split(|c: char| !c.is_ascii_alphabetic()).next().unwrap_or_default();
        let (mut options, mut items) = (self.options(&children(node)), Vec::new());
        for part in children(node) {
            let keyword = match part.kind() {
                "unit_identifier" => "unit",
                "format_identifier" => "fmt",
                "input_item_list" | "output_item_list" => {
                    items = self.expressions(&children(part));
                    continue;
                }
                _ => continue,
            };
            let value = children(part).pop().map_or(Expr::Star, |value| self.expression(value));
            options.push(Argument { keyword: Some(keyword.into()), value });
        }
        Action::Transfer(verb.into(), options, items)
    }
}
