//! Reads programs, modules and procedures, with their declarations.

use super::lines::BLANK_COMMON;
use super::syntax::*;
use super::{MOST_DEPTH, Reader, child, children, field, fields};
use rustc_hash::FxHashMap;
use std::mem::{replace, take};
use tree_sitter::Node;

impl Unit {
    pub(super) fn declare(&mut self, name: &Name, site: &Site) -> &mut Declaration {
        self.declared.entry(name.clone()).or_insert_with(|| {
            self.order.push(name.clone());
            Declaration { name: name.clone(), site: site.clone(), ..Declaration::default() }
        })
    }
}

impl Reader<'_> {
    pub(super) fn unit(&mut self, node: Node) -> Unit {
        let outer = (take(&mut self.mentions), take(&mut self.formats));
        let (mut unit, mut parts) =
            (Unit { site: self.site(node), ..Unit::default() }, children(node));
        let head = child(node, &format!("{}_statement", node.kind()));
        parts.drain(..usize::from(head.is_some()));
        unit.role = match node.kind() {
            "block_data" => Role::BlockData,
            "function" => Role::Function,
            "module" => Role::Module,
            "program" => Role::Program,
            "subroutine" => Role::Subroutine,
            _ => Role::Block,
        };
        if let Some(head) = head {
            self.heading(&mut unit, head);
        }
        self.depth += 1;
        match unit.role == Role::Block || self.depth >= MOST_DEPTH {
            true => unit.obstacle = Some((self.site(node), self.unknown(node))),
            false => self.fill(&mut unit, &parts),
        }
        self.depth -= 1;
        unit.mentions = replace(&mut self.mentions, outer.0);
        unit.formats = replace(&mut self.formats, outer.1).into_iter().collect();
        unit
    }

    pub(super) fn block(&mut self, node: Node) -> Unit {
        let mut unit = Unit { site: self.site(node), ..Unit::default() };
        self.fill(&mut unit, &children(node));
        unit
    }

    fn heading(&mut self, unit: &mut Unit, head: Node) {
        let site = self.site(head);
        unit.name = child(head, "name").map(|name| self.word(name)).unwrap_or_default();
        unit.dummies = child(head, "parameters").map(|list| self.names(list)).unwrap_or_default();
        unit.is_elemental = children(head)
            .iter()
            .any(|&part| part.kind() == "procedure_qualifier" && self.text(part) == "elemental");
        if unit.role == Role::Function {
            let named = child(head, "function_result").and_then(|result| self.names(result).pop());
            let result = unit.result.insert(named.unwrap_or(unit.name.clone())).clone();
            unit.declare(&result, &site).ty = field(head, "type").map(|ty| self.type_spec(ty));
        }
        for dummy in unit.dummies.clone() {
            unit.declare(&dummy, &site);
        }
    }

    fn names(&self, node: Node) -> Vec<Name> {
        children(node).into_iter().map(|name| self.generic_name(name)).collect()
    }

    fn generic_name(&self, node: Node) -> Name {
        let word = self.word(node);
        match word.strip_prefix("operator(").and_then(|rest| rest.strip_suffix(')')) {
            Some(symbol) => Operator::of(symbol).generic_name(),
            None => word,
        }
    }

    fn fill(&mut self, unit: &mut Unit, parts: &[Node]) {
        let mut statements = Vec::new();
        for &part in parts {
            match self.specification(unit, part) {
                Some(true) => {}
                Some(false) => statements.push(part),
                None => unit.obstacle = Some((self.site(part), self.unknown(part))),
            }
        }
        unit.body = self.body(&statements);
    }

    /// Whether `node` was a specification, or `None` for one that cannot be traced.
    fn specification(&mut self, unit: &mut Unit, node: Node) -> Option<bool> {
        let (parts, site) = (children(node), self.site(node));
        match node.kind() {
            "use_statement" => unit.uses.push(self.use_statement(node)?),
            "implicit_statement" => self.implicit(unit, node)?,
            "variable_declaration" | "variable_modification" => self.declarations(unit, node)?,
            "parameter_statement" => {
                for pair in parts.into_iter().map(children) {
                    let start = self.expression(*pair.last()?);
                    let declaration = unit.declare(&self.word(pair[0]), &site);
                    (declaration.start, declaration.is_parameter) = (Some(start), true);
                }
            }
            "save_statement" => {
                unit.saves_all |= parts.is_empty();
                for name in parts.into_iter().filter(|part| part.kind() == "identifier") {
                    unit.declare(&self.word(name), &site).is_saved = true;
                }
            }
            kind @ ("public_statement" | "private_statement") => {
                let is_public = kind == "public_statement";
                unit.is_private_by_default |= parts.is_empty() && !is_public;
                unit.is_public.extend(self.names(node).into_iter().map(|name| (name, is_public)));
            }
            "namelist_statement" => {
                for group in parts {
                    let names = self.names(group);
                    self.mentions.extend(names.iter().skip(1).cloned());
                    unit.namelists
                        .entry(names.first()?.clone())
                        .or_default()
                        .extend_from_slice(&names[1..]);
                }
            }
            "common_statement" => {
                for group in parts {
                    let mut members = if group.kind() == "variable_group" {
                        children(group)
                    } else {
                        vec![group]
                    };
                    let block = match group.kind() {
                        "variable_group" => self.word(members.remove(0)),
                        _ => Name::default(),
                    };
                    let block = if &*block == BLANK_COMMON { Name::default() } else { block };
                    for member in members {
                        let declaration = self.declarator(unit, member)?;
                        declaration.common = Some(block.clone());
                        let name = declaration.name.clone();
                        unit.commons.entry(block.clone()).or_default().push(name);
                    }
                }
            }
            "equivalence_statement" => {
                let reason =
                    self.obstacle(node, "a variable that shares its storage by EQUIVALENCE");
                for member in parts.into_iter().flat_map(children) {
                    let declaration = unit.declare(&self.path(member)?[0].name, &site);
                    declaration.obstacle = Some(reason.clone());
                }
            }
            "data_statement" => {
                for set in parts.into_iter().map(children) {
                    let (values, objects) = set.split_last()?;
                    self.data(unit, objects, *values)?;
                }
            }
            "enum" => self.enumeration(unit, node)?,
            "derived_type_definition" => {
                let definition = self.type_definition(unit, node)?;
                unit.types.insert(definition.name.clone(), definition.into());
            }
            "interface" => self.interface(unit, node)?,
            "internal_procedures" => {
                for inner in parts.into_iter().skip(1) {
                    let inner = self.unit(inner);
                    unit.units.insert(inner.name.clone(), inner.into());
                }
            }
            "import_statement" | "bind_statement" => {}
            "cray_pointer_declaration" | "enumeration_type" | "entry_statement" => return None,
            _ => return Some(false),
        }
        Some(true)
    }

    fn use_statement(&self, node: Node) -> Option<Use> {
        let only = child(node, "included_items");
        let items = only.map_or_else(|| children(node).split_off(1), children);
        let pair = |item: Node| match item.kind() {
            "use_alias" => {
                self.names(item).try_into().ok().map(|[local, own]: [Name; 2]| (local, own))
            }
            _ => Some((self.generic_name(item), self.generic_name(item))),
        };
        let names = items.into_iter().map(pair).collect::<Option<_>>()?;
        Some(Use { module: self.word(child(node, "module_name")?), is_only: only.is_some(), names })
    }

    fn implicit(&mut self, unit: &mut Unit, node: Node) -> Option<()> {
        let mut ty = None;
        for part in children(node) {
            match part.kind() {
                "none" if &*self.word(node) == "implicitnone(external)" => {}
                "none" => unit.implicit.push((b'a', b'z', None)),
                "implicit_range" => {
                    let letters = self.word(part);
                    unit.implicit.push((
                        letters.bytes().next()?,
                        letters.bytes().last()?,
                        ty.clone(),
                    ));
                }
                _ => ty = Some(self.type_spec(part)),
            }
        }
        Some(())
    }

    fn declarations(&mut self, unit: &mut Unit, node: Node) -> Option<()> {
        let head = field(node, "type");
        let ty = head.map(|ty| self.type_spec(ty));
        let is_qualifier =
            |part: &Node| matches!(part.kind(), "type_qualifier" | "procedure_attribute");
        let qualifiers = Vec::from_iter(
            children(node)
                .into_iter()
                .chain(head.into_iter().flat_map(children))
                .filter(is_qualifier),
        );
        let words = Vec::from_iter(qualifiers.iter().map(|&each| self.word(each)));
        let has = |word: &str| words.iter().any(|each| &**each == word);
        let shape = qualifiers.iter().find(|&&each| self.text(each).starts_with("dimension"));
        let shape = shape
            .and_then(|&shape| child(shape, "argument_list"))
            .map(|list| self.expressions(&children(list)));
        // Without a type, these may speak of another module's variable, and declare nothing.
        let declares = ty.is_some()
            || !["public", "private", "volatile", "asynchronous", "protected"].into_iter().any(has);
        for declarator in fields(node, "declarator") {
            let (left, start) = match declarator.kind() {
                "init_declarator" | "pointer_init_declarator" | "data_declarator" => {
                    (field(declarator, "left")?, field(declarator, "right"))
                }
                _ => (declarator, None),
            };
            let name = self.word(if left.kind() == "identifier" {
                left
            } else {
                *children(left).first()?
            });
            if has("public") || has("private") {
                unit.is_public.insert(name.clone(), has("public"));
            }
            if !declares {
                continue;
            }
            let declaration = self.declarator(unit, left)?;
            if let Some(ty) = &ty {
                let length =
                    child(left, "character_length").map(|length| match &self.word(length)[1..] {
                        "(*)" => Expr::Star,
                        digits => digits
                            .parse()
                            .map_or_else(|_| Expr::Refused(self.unknown(length)), Expr::integer),
                    });
                declaration.ty =
                    Some(TypeSpec { length: length.or(ty.length.clone()), ..ty.clone() });
                declaration.site = self.site(node);
            }
            if declaration.extents.is_empty() {
                declaration.extents = shape.clone().unwrap_or_default();
            }
            declaration.is_allocatable |= has("allocatable");
            declaration.is_pointer |= has("pointer");
            declaration.is_parameter |= has("parameter");
            declaration.is_saved |= has("save") || start.is_some();
            declaration.is_optional |= has("optional");
            declaration.is_value |= has("value");
            declaration.is_external |=
                has("external") || ty.as_ref().is_some_and(|ty| ty.base == Base::Procedure);
            declaration.is_intrinsic |= has("intrinsic");
            declaration.is_only_in |= has("intent(in)");
            declaration.is_only_out |= has("intent(out)");
            if words.iter().any(|word| word.starts_with("codimension") || word.starts_with("rank"))
                || left.kind() == "coarray_declarator"
            {
                declaration.obstacle = Some(self.obstacle(left, "a coarray"));
            } else if declaration.is_external && declaration.is_pointer {
                declaration.obstacle = Some(self.obstacle(left, "a pointer to a procedure"));
            }
            match start {
                Some(values) if declarator.kind() == "data_declarator" => {
                    let values = self.data_values(values)?;
                    unit.data.push(Statement {
                        site: self.site(node),
                        action: Action::Data(vec![Expr::named(&name)], values),
                    });
                }
                Some(start) => declaration.start = Some(self.expression(start)),
                None => {}
            }
        }
        Some(())
    }

    fn declarator<'u>(&mut self, unit: &'u mut Unit, node: Node) -> Option<&'u mut Declaration> {
        let name = if node.kind() == "identifier" { node } else { *children(node).first()? };
        let declaration = unit.declare(&self.word(name), &self.site(node));
        if let Some(size) = child(node, "size") {
            declaration.extents = self.expressions(&children(size));
        }
        Some(declaration)
    }

    fn data(&mut self, unit: &mut Unit, objects: &[Node], values: Node) -> Option<()> {
        let (objects, site) = (self.expressions(objects), self.site(values));
        let mut open = Vec::from_iter(&objects);
        while let Some(object) = open.pop() {
            match object {
                Expr::ImpliedDo(_, items) => open.extend(items),
                Expr::Path(path) => unit.declare(&path[0].name, &site).is_saved = true,
                _ => return None,
            }
        }
        unit.data
            .push(Statement { site, action: Action::Data(objects, self.data_values(values)?) });
        Some(())
    }

    fn data_values(&mut self, node: Node) -> Option<Vec<(Option<Expr>, Expr)>> {
        let (counts, mut values, mut count) = (fields(node, "repeat"), Vec::new(), None);
        for part in children(node) {
            let value = self.expression(part);
            match counts.binary_search_by_key(&part.start_byte(), Node::start_byte) {
                Ok(_) => count = Some(value),
                Err(_) => values.push((count.take(), value)),
            }
        }
        count.is_none().then_some(values)
    }

    fn enumeration(&mut self, unit: &mut Unit, node: Node) -> Option<()> {
        let mut next = Expr::integer(0);
        for declarator in children(node).into_iter().flat_map(|line| fields(line, "declarator")) {
            let name = self.word(field(declarator, "left").unwrap_or(declarator));
            let start = field(declarator, "right").map_or(next, |start| self.expression(start));
            let declaration = unit.declare(&name, &self.site(declarator));
            declaration.ty = Some(TypeSpec { base: Base::Integer, kind: None, length: None });
            (declaration.start, declaration.is_parameter) = (Some(start), true);
            next = Expr::Chain(Expr::named(&name).into(), vec![(Operator::Add, Expr::integer(1))]);
        }
        Some(())
    }

    fn interface(&mut self, unit: &mut Unit, node: Node) -> Option<()> {
        let (parts, mut specifics) = (children(node), Vec::new());
        for &part in &parts {
            if matches!(part.kind(), "function" | "subroutine") {
                let name = self.word(child(*children(part).first()?, "name")?);
                unit.declare(&name, &self.site(part)).is_external = true;
                specifics.push(name);
            } else if part.kind() == "procedure_statement" {
                specifics
                    .extend(fields(part, "declarator").into_iter().map(|name| self.word(name)));
            }
        }
        if let Some(name) =
            children(*parts.first()?).pop().filter(|name| name.kind() != "abstract_specifier")
        {
            unit.generics.entry(self.generic_name(name)).or_default().extend(specifics);
        }
        Some(())
    }

    fn type_definition(&mut self, unit: &mut Unit, node: Node) -> Option<TypeDef> {
        let (head, mut inner) = (child(node, "derived_type_statement")?, Unit::default());
        let mut definition =
            TypeDef { name: self.word(child(head, "type_name")?), ..TypeDef::default() };
        definition.parent = field(head, "base").and_then(|base| self.names(base).pop());
        if let Some(access) = field(head, "access") {
            unit.is_public.insert(definition.name.clone(), self.text(access) == "public");
        }
        if child(head, "derived_type_parameter_list").is_some() {
            definition.obstacle = Some(self.obstacle(head, "a type with parameters"));
        }
        for part in children(node).into_iter().filter(|part| part.kind() == "variable_declaration")
        {
            self.declarations(&mut inner, part)?;
        }
        if !inner.data.is_empty() {
            return None;
        }
        definition.components =
            inner.order.iter().map(|name| inner.declared[name].clone()).collect();
        for line in child(node, "derived_type_procedures").map(children).unwrap_or_default() {
            match line.kind() {
                "procedure_statement" => self.bindings(line, &mut definition.bindings)?,
                "generic_statement" => {
                    let names = self.names(field(line, "declarator")?);
                    definition
                        .generics
                        .entry(names.first()?.clone())
                        .or_default()
                        .extend_from_slice(&names[1..]);
                }
                "final_statement" => {
                    definition.obstacle = Some(self.obstacle(line, "a type with a FINAL procedure"))
                }
                _ => {}
            }
        }
        Some(definition)
    }

    fn bindings(&self, line: Node, bindings: &mut FxHashMap<Name, Binding>) -> Option<()> {
        let mut pass = Pass::First;
        for attribute in
            children(line).into_iter().filter(|part| part.kind() == "procedure_attribute")
        {
            match self.names(attribute).pop() {
                Some(name) => pass = Pass::Named(name),
                None if self.text(attribute) == "nopass" => pass = Pass::None,
                None => {}
            }
        }
        for declarator in fields(line, "declarator") {
            let names = if declarator.kind() == "binding" {
                self.names(declarator)
            } else {
                vec![self.word(declarator)]
            };
            bindings.insert(
                names.first()?.clone(),
                Binding { procedure: names.last()?.clone(), pass: pass.clone() },
            );
        }
        Some(())
    }
}
