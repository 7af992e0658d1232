//! Evaluates expressions, and finds the storage that they name.

use super::Machine;
use super::arithmetic::Numbers;
use super::calls::Actual;
use super::names::Entity;
use crate::graph::{Axis, Mask, Node, Place, Shape};
use crate::halt::{Halt, refuse, require};
use crate::memory::{Data, Held, Numeric, Part, Subscript, Table, Type, View};
use crate::read::syntax::*;
use ebbtide_model::{Binary, Unary};
use smallvec::SmallVec;
use std::rc::Rc;

#[derive(Clone)]
pub enum Value {
    Numbers(Numbers),
    /// With its length, if its characters are not known while tracing.
    Text(Result<Text, usize>),
    /// Something of a derived type, or an array of strings.
    Object(View),
}

/// An array, and the subscripts from 0 of one of its elements.
pub type Origin = (View, Vec<Node>);

pub enum Located<'a> {
    /// A pointer or an allocatable is itself, and not yet its target.
    Storage(View, Option<Box<Origin>>),
    Absent,
    /// With the object, if it is bound to one's type.
    Call(Option<View>, &'a Segment),
}

impl<T: Into<Numbers>> From<T> for Value {
    fn from(numbers: T) -> Self {
        Self::Numbers(numbers.into())
    }
}

impl Value {
    pub fn text(bytes: impl Into<Text>) -> Self {
        Self::Text(Ok(bytes.into()))
    }

    pub fn shape(&self) -> Shape {
        match self {
            Self::Numbers(numbers) => numbers.shape.clone(),
            Self::Text(_) => Shape::new(),
            Self::Object(view) => view.shape(),
        }
    }

    pub fn ty(&self) -> Type {
        match self {
            Self::Numbers(numbers) => Type::Numeric(numbers.ty),
            Self::Text(text) => {
                Type::Text(text.as_ref().map_or_else(|length| *length, |text| text.len()))
            }
            Self::Object(view) => view.ty.clone(),
        }
    }

    /// That of a string.
    pub fn length(&self) -> usize {
        if let Type::Text(length) = self.ty() { length } else { 0 }
    }

    pub fn numbers(self) -> Numbers {
        match self {
            Self::Numbers(numbers) => numbers,
            other => refuse!("a number or a logical is needed here, not a {}", other.ty()),
        }
    }
}

fn is_range(list: &[Argument]) -> bool {
    matches!(list, [Argument { value: Expr::Range(_), .. }])
}

impl Machine {
    pub(super) fn value(&self, expression: &Expr) -> Value {
        match expression {
            _ if self.memory.guard.get() != Mask::ALWAYS && self.takes_whole_arrays(expression) => {
                self.unguarded(|| self.value(expression))
            }
            Expr::Integer(number, kind) => {
                let ty = self.numeric(&Base::Integer, kind.as_deref());
                Numbers::scalar(self.fitted((*number).into(), ty), ty).into()
            }
            Expr::Real { single, double, kind } => {
                let ty = self.numeric(&Base::Real, kind.as_deref());
                Numbers::scalar(if self.is_single(ty) { f64::from(*single) } else { *double }, ty)
                    .into()
            }
            Expr::Logical(truth) => (*truth).into(),
            Expr::Text(text) => Value::text(text.clone()),
            Expr::Path(path) => self.deeper(|| self.value_of_path(path)),
            Expr::Parenthesis(inner) => self.deeper(|| self.value(inner)),
            Expr::Chain(first, rest) => self.deeper(|| self.chain(first, rest)),
            Expr::Unary(operator, operand) => {
                self.deeper(|| self.unary(operator, self.value(operand)))
            }
            Expr::Complex(parts) => self.complex_literal(parts),
            Expr::Array(spec, items) => self.deeper(|| self.constructor(spec.as_deref(), items)),
            Expr::Refused(reason) => refuse!("{reason}"),
            Expr::ImpliedDo(..) | Expr::Range(_) | Expr::Star | Expr::Null => {
                refuse!("a value is needed here")
            }
        }
    }

    /// Of a constructor or an operation. A function tells for itself.
    fn takes_whole_arrays(&self, expression: &Expr) -> bool {
        matches!(expression, Expr::Array(..))
            || expression.operators().into_iter().any(|each| self.may_be_defined(each, expression))
    }

    fn complex_literal(&self, parts: &[Expr; 2]) -> Value {
        let [real, imaginary] = self.alike(&self.numbers(&parts[0]), &self.numbers(&parts[1]));
        let ty = Numeric::Real(if let Numeric::Real(kind) = real.ty { kind } else { 4 });
        Numbers::complex(self.converted(&real, ty), self.converted(&imaginary, ty)).into()
    }

    fn value_of_path(&self, path: &Path) -> Value {
        match self.locate(path, false) {
            Located::Storage(view, _) => self.load(&self.target(view)),
            Located::Absent => refuse!(
                "the argument `{}` is not present, or what was given for it is not allocated",
                path[0].name
            ),
            Located::Call(object, segment) => match self.function(object, segment) {
                Value::Object(view) => self.load(&self.target(view)),
                value => value,
            },
        }
    }

    pub(super) fn numbers(&self, expression: &Expr) -> Numbers {
        self.value(expression).numbers()
    }

    /// Integers that are set wherever they count.
    pub(super) fn indices(&self, expression: &Expr) -> Numbers {
        let numbers = self.numbers(expression);
        require!(matches!(numbers.ty, Numeric::Integer(_)), "an integer is needed here");
        numbers.with(self.memory.require_set(&numbers.node), numbers.ty)
    }

    /// The one number that a size, a bound or the like must be.
    pub(super) fn integer(&self, expression: &Expr) -> i64 {
        let numbers = self.indices(expression);
        require!(numbers.shape.is_empty(), "one integer is needed here, not an array");
        self.decided(&numbers.node) as i64
    }

    /// The elements of a node that must be known, and the same in all turns.
    pub(super) fn plain<'a>(&self, node: &'a Node) -> &'a [f64] {
        let known = node.known().unwrap_or_else(|| {
            refuse!(
                "a size, a bound or the like must be known while tracing, but this one is traced"
            )
        });
        match node.axes().iter().filter(|axis| axis.is_lane()).min() {
            Some(&lane) => Halt::Carried(
                lane,
                format!("a size or a bound at {} differs between them", self.site()),
            )
            .raise(),
            None => known,
        }
    }

    /// Those of an array, in Fortran's order.
    pub(super) fn plain_list(&self, numbers: &Numbers) -> Vec<i64> {
        let node = self.memory.require_set(&numbers.node);
        self.plain(&node);
        self.graph()
            .spread(&node, &crate::graph::dimensions(&numbers.shape))
            .iter()
            .map(|&x| x as i64)
            .collect()
    }

    fn unary(&self, operator: &Operator, operand: Value) -> Value {
        match (operator, operand) {
            (Operator::Add, operand @ Value::Numbers(_)) => operand,
            (Operator::Sub, Value::Numbers(x)) => self.negated(&x).into(),
            (Operator::Not, Value::Numbers(x)) if x.ty == Numeric::Logical => {
                x.with(self.graph().unary(Unary::Not, &x.node), x.ty).into()
            }
            (_, operand) => self.defined_operation(operator, &[operand]),
        }
    }

    fn chain(&self, first: &Expr, rest: &[(Operator, Expr)]) -> Value {
        const SKIPPED: &str = "a function beside `.and.` or `.or.` changes a variable, and a compiler may skip it. Call it on a line of its own";
        let is_logic = |operator: &Operator| matches!(operator, Operator::And | Operator::Or);
        let has_logic = rest.iter().any(|(operator, _)| is_logic(operator));
        let operand = |operand: &Expr| {
            if has_logic {
                self.without_side_effects(operand, SKIPPED)
            } else {
                self.value(operand)
            }
        };
        rest.iter().fold(operand(first), |left, (operator, right)| match &left {
            // A compiler may skip the second test, and many sources count on that.
            Value::Numbers(test)
                if is_logic(operator)
                    && test.shape.is_empty()
                    && test.ty == Numeric::Logical
                    && !self.calls_a_procedure(right) =>
            {
                let (graph, entry) = (self.graph(), self.mask());
                let holds = graph.mask(&test.node);
                let matters = if *operator == Operator::And {
                    graph.and(entry, holds)
                } else {
                    graph.without(entry, holds)
                };
                if graph.is_dead(matters)
                    && !test.node.may_be_unset()
                    && !self.may_be_an_array(right)
                {
                    return left;
                }
                self.memory.mask.set(if graph.is_dead(matters) || test.node.may_be_unset() {
                    entry
                } else {
                    matters
                });
                let right = self.value(right);
                self.memory.mask.set(entry);
                self.binary(operator, left, right)
            }
            _ => self.binary(operator, left, operand(right)),
        })
    }

    /// False only if it is surely a scalar.
    pub(super) fn may_be_an_array(&self, expression: &Expr) -> bool {
        match expression {
            Expr::Parenthesis(inner) | Expr::Unary(_, inner) => self.may_be_an_array(inner),
            Expr::Chain(first, rest) => {
                self.may_be_an_array(first)
                    || rest.iter().any(|(_, each)| self.may_be_an_array(each))
            }
            Expr::Path(path) => {
                let (name, lists) = (&path[0].name, &path[0].lists);
                let declared = self.owner(name).map(|(owner, own)| {
                    owner.unit.declared.get(&own).map(|each| each.extents.len())
                });
                let any_within =
                    || arguments_of(path).any(|each| self.may_be_an_array(&each.value));
                match declared {
                    _ if path.len() > 1 => true,
                    Some(None) => true,
                    Some(Some(1..)) if lists.is_empty() => true,
                    None if arguments_of(path).count() == 1
                        && [
                            "any",
                            "all",
                            "size",
                            "allocated",
                            "associated",
                            "present",
                            "sum",
                            "maxval",
                            "minval",
                        ]
                        .contains(&&**name) =>
                    {
                        false
                    }
                    _ => any_within(),
                }
            }
            Expr::Array(..) | Expr::Range(_) => true,
            _ => false,
        }
    }

    /// Whether it calls one of the source's own functions.
    pub(super) fn calls_a_procedure(&self, expression: &Expr) -> bool {
        let is_call = |path: &Path| match path.split_last() {
            Some((last, [])) if !last.lists.is_empty() => match self.entity(&last.name, true) {
                Some(Entity::Variable(view))
                    if view.rank() > 0 || matches!(view.ty, Type::Slot(_) | Type::Text(_)) =>
                {
                    false
                }
                Some(Entity::Absent) => false,
                Some(_) => true,
                None => {
                    self.procedure(&self.scope(), &last.name).is_some()
                        || !self.specifics(&last.name).is_empty()
                        || last.name.starts_with("nf90_") && &*last.name != "nf90_strerror"
                }
            },
            Some((last, _)) => {
                !last.lists.is_empty() && self.source.binding_names.contains(&last.name)
            }
            None => false,
        };
        expression.any_part(&mut |part| match part {
            Expr::Path(path) => is_call(path),
            _ => part.operators().into_iter().any(|operator| self.may_be_defined(operator, part)),
        })
    }

    /// Between numbers, an intrinsic operator keeps its own meaning.
    fn may_be_defined(&self, operator: &Operator, operands: &Expr) -> bool {
        let name = operator.generic_name();
        let is_no_number = &mut |part: &Expr| match part {
            Expr::Path(path) => match self.entity(&path[0].name, !path[0].lists.is_empty()) {
                Some(Entity::Variable(view)) => !matches!(self.profile(&view).0, Type::Numeric(_)),
                _ => true,
            },
            _ => matches!(part, Expr::Text(_)),
        };
        matches!(operator, Operator::Defined(_))
            || (self.source.binding_names.contains(&name) || !self.specifics(&name).is_empty())
                && operands.any_part(is_no_number)
    }

    pub(super) fn without_side_effects(&self, expression: &Expr, refusal: &str) -> Value {
        let (began, before) = (self.memory.tick(), self.memory.oldest_changed.replace(u64::MAX));
        let value = self.value(expression);
        let oldest = self.memory.oldest_changed.get();
        require!(oldest > began, "{refusal}");
        self.memory.oldest_changed.set(before.min(oldest));
        value
    }

    pub(super) fn binary(&self, operator: &Operator, left: Value, right: Value) -> Value {
        match (&left, &right) {
            _ if matches!(operator, Operator::Defined(_)) => {
                self.defined_operation(operator, &[left, right])
            }
            (Value::Numbers(a), Value::Numbers(b)) => self.operate(operator, a, b).into(),
            (Value::Text(a), Value::Text(b)) => self.operate_on_text(operator, a, b),
            _ => self.defined_operation(operator, &[left, right]),
        }
    }

    fn defined_operation(&self, operator: &Operator, operands: &[Value]) -> Value {
        let name = operator.generic_name();
        let actuals = Vec::from_iter(
            operands.iter().map(|operand| (None, Actual::Storage(self.stored(operand), None))),
        );
        let procedure = self
            .generic(&name, &actuals)
            .unwrap_or_else(|| refuse!("no `{name}` takes these operands"));
        self.result_of(&procedure, actuals)
    }

    fn constructor(&self, spec: Option<&TypeSpec>, items: &[Expr]) -> Value {
        let mut values = Vec::new();
        self.each_item(items, true, &mut |item| values.push(self.value(item)));
        let ty = spec.map(|spec| self.type_from(spec, || None)).or(values.first().map(Value::ty));
        let (graph, size) = (
            self.graph(),
            values.iter().map(|value| value.shape().iter().product::<usize>()).sum(),
        );
        let ty = match ty.unwrap_or(Type::Numeric(Numeric::Integer(4))) {
            Type::Numeric(ty) => ty,
            ty => {
                let (array, mut at) = (self.temporary(&ty, &[size]), 0);
                for value in &values {
                    for element in self.stored(value).elements(graph) {
                        self.assign(&array.element(graph, at), &self.load(&element));
                        at += 1;
                    }
                }
                return Value::Object(array);
            }
        };
        let (mut parts, mut start) = (Vec::new(), 0);
        for value in values {
            let part = self.converted(&value.numbers(), ty);
            let len = part.shape.iter().product();
            let place = Place { axis: Axis::dimension(0, size), start, step: 1, len };
            parts.extend((len > 0).then(|| (place, self.reshaped(&part, &[len]))));
            start += len;
        }
        let joined = |part_of: &dyn Fn(&Numbers) -> Option<Node>| {
            let parts = parts
                .iter()
                .map(|(place, part)| Some((vec![*place], part_of(part)?)))
                .collect::<Option<Vec<_>>>()?;
            Some(graph.assemble(&Node::Number(0.0, ty.dtype()), &parts))
        };
        let imaginary =
            joined(&|part| part.imaginary.clone()).filter(|_| matches!(ty, Numeric::Complex(_)));
        Numbers {
            node: joined(&|part| Some(part.node.clone())).expect("all have one"),
            imaginary,
            ty,
            shape: [size][..].into(),
        }
        .into()
    }

    pub(super) fn load(&self, view: &View) -> Value {
        match (&view.ty, &view.data) {
            (&Type::Numeric(ty), Data::Numbers(store)) => {
                let shape = view.shape();
                let node = if shape.contains(&0) {
                    Node::Number(0.0, ty.dtype())
                } else {
                    self.memory.read(store, &view.key(self.graph()))
                };
                Numbers { node, imaginary: None, ty, shape }.into()
            }
            (Type::Numeric(_), _) => Numbers::complex(
                self.load(&view.field(0)).numbers(),
                self.load(&view.field(1)).numbers(),
            )
            .into(),
            (&Type::Text(length), _) if view.rank() == 0 => {
                Value::Text(self.load_text(view, length))
            }
            _ => Value::Object(view.clone()),
        }
    }

    /// Storage that holds a value.
    pub(super) fn stored(&self, value: &Value) -> View {
        match value {
            Value::Object(view) => view.clone(),
            _ => self.copy_of(value),
        }
    }

    pub(super) fn copy_of(&self, value: &Value) -> View {
        let view = self.temporary(&value.ty(), &value.shape());
        self.fill(&view, value, self.mask());
        view
    }

    /// The cell of one string, pointer or allocatable.
    pub(super) fn cell<'a>(&self, view: &'a View) -> (&'a Rc<Table>, usize) {
        let Data::Cells(table) = &view.data else { refuse!("a {} cannot stand here", view.ty) };
        require!(view.rank() == 0, "one element of `{}` is needed here", table.name);
        let index = |part: &Part| self.plain(&part.node(self.graph()))[0] as usize;
        let at = view
            .key(self.graph())
            .iter()
            .zip(&table.shape)
            .rev()
            .fold(0, |outer, (part, len)| outer * len + index(part).min(len.saturating_sub(1)));
        require!(!table.shape.contains(&0), "`{}` has no elements", table.name);
        (table, at)
    }

    /// What a pointer or an allocatable holds, if anything. Any other view is itself.
    pub(super) fn pointee(&self, view: View) -> Option<View> {
        let Type::Slot(_) = view.ty else { return Some(view) };
        let (table, at) = self.cell(&view);
        match self.memory.held(table, at) {
            Some(Held::Target(target)) => Some(Rc::unwrap_or_clone(target)),
            Some(_) => None,
            None => refuse!(
                "what `{}` points to, or whether it is allocated, depends on the model's state, the step or an omitted routine. \
                 If only a time loop's first steps differ, give `peel`. If it comes round after a few, give `period`",
                table.name
            ),
        }
    }

    pub(super) fn target(&self, view: View) -> View {
        let Type::Slot(declared) = view.ty.clone() else { return view };
        self.pointee(view).unwrap_or_else(|| {
            refuse!("`{}` is not allocated or associated", declared.declaration.name)
        })
    }

    /// The target of what an expression gave. Only a variable keeps its lower bounds.
    pub(super) fn named_by(&self, expression: &Expr, view: View) -> View {
        let is_a_call = matches!((expression, &view.ty), (Expr::Path(path), Type::Slot(_)) if !path[path.len() - 1].lists.is_empty());
        if is_a_call { self.target(view).counted_from_one() } else { self.target(view) }
    }

    /// The variable that an expression must be.
    pub(super) fn storage(&self, expression: &Expr) -> View {
        let Expr::Path(path) = expression else { refuse!("a variable is needed here") };
        self.target(self.slot_or_storage(path))
    }

    pub(super) fn slot_or_storage(&self, path: &Path) -> View {
        match self.locate(path, false) {
            Located::Storage(view, _) => view,
            Located::Absent => refuse!(
                "the argument `{}` is not present, or what was given for it is not allocated",
                path[0].name
            ),
            Located::Call(_, segment) => {
                refuse!("`{}` is not an array or a variable here", segment.name)
            }
        }
    }

    pub(super) fn locate<'a>(&self, path: &'a Path, wants_origin: bool) -> Located<'a> {
        let head = &path[0];
        let is_called = head.lists.first().is_some_and(|list| !is_range(list));
        let mut view = match self.entity(&head.name, is_called) {
            Some(Entity::Variable(view))
                if !is_called || view.rank() > 0 || matches!(view.ty, Type::Slot(_)) =>
            {
                view
            }
            Some(Entity::Absent) => return Located::Absent,
            _ if path.len() == 1 => return Located::Call(None, head),
            _ => refuse!("`{}` is not a variable here", head.name),
        };
        let mut origin = None;
        for (at, segment) in path.iter().enumerate() {
            let mut own_rank = None;
            if at > 0 {
                let whole = self.target(view);
                let Some(component) = self.component(&whole, &segment.name) else {
                    require!(
                        at + 1 == path.len(),
                        "this {} has no component `{}`",
                        whole.ty,
                        segment.name
                    );
                    return Located::Call(Some(whole), segment);
                };
                own_rank = Some(component.rank() - whole.rank())
                    .filter(|_| !matches!(component.ty, Type::Slot(_)));
                (view, origin) = (component, None);
            }
            for list in &segment.lists {
                let array = self.target(view);
                let rank = own_rank.replace(0).unwrap_or(array.rank());
                if rank == 0 {
                    view = self.substring(array, list, &segment.name);
                    continue;
                }
                require!(list.len() == rank, "`{}` takes {rank} subscripts", segment.name);
                let subscripts = self.subscripts(&array, list, &segment.name);
                let index = |each: &Subscript| {
                    if let Subscript::At(index) = each { Some(index.clone()) } else { None }
                };
                let start = subscripts
                    .iter()
                    .map(index)
                    .collect::<Option<Vec<_>>>()
                    .filter(|_| wants_origin && rank == array.rank());
                view = array.section(self.graph(), subscripts);
                origin = start.map(|start| Box::new((array, start)));
            }
        }
        Located::Storage(view, origin)
    }

    pub(super) fn component(&self, whole: &View, name: &str) -> Option<View> {
        match &whole.ty {
            Type::Record(layout) => layout
                .components
                .iter()
                .position(|each| *each.name == *name)
                .map(|at| whole.field(at))
                .or_else(|| {
                    let (mut part, parent) = (
                        whole.clone(),
                        layout.lineage().skip(1).find(|parent| *parent.definition.name == *name)?,
                    );
                    part.ty = Type::Record(parent.clone());
                    Some(part)
                }),
            Type::Numeric(Numeric::Complex(_)) => {
                ["re", "im"].iter().position(|part| *part == name).map(|at| whole.field(at))
            }
            _ => None,
        }
    }

    fn subscripts(&self, array: &View, list: &[Argument], name: &str) -> SmallVec<[Subscript; 4]> {
        let graph = self.graph();
        let subscript = |at: usize, argument: &Argument, lower: i64, len: usize| {
            let upper = lower + len as i64 - 1;
            let require_inside = |index: &Node| {
                let (least, most) = index.range();
                if least < lower as f64 || most > upper as f64 {
                    let is_outside = graph.binary(
                        Binary::Or,
                        &graph.binary(Binary::Less, index, &lower.into()),
                        &graph.binary(Binary::Less, &upper.into(), index),
                    );
                    self.memory.forbid(&is_outside, &|| {
                        format!(
                            "subscript {} of `{name}` is outside its bounds {lower}:{upper}",
                            at + 1
                        )
                    });
                }
            };
            if let Expr::Range(parts) = &argument.value {
                let [first, last, step] = [(0, lower), (1, upper), (2, 1)].map(|(at, default)| {
                    parts[at].as_ref().map_or(default, |part| self.integer(part))
                });
                require!(step != 0, "a stride cannot be zero");
                let len = ((last - first + step) / step).max(0);
                [first, first + step * (len - 1)]
                    .iter()
                    .filter(|_| len > 0)
                    .for_each(|&end| require_inside(&end.into()));
                return Subscript::Range { start: first - lower, step, len: len as usize };
            }
            let Numbers { node, shape, .. } = self.indices(&argument.value);
            if !shape.contains(&0) {
                require_inside(&node);
            }
            let index = graph.binary(Binary::Sub, &node, &lower.into());
            match shape[..] {
                [] => Subscript::At(index),
                [len] => Subscript::List(index, len),
                _ => refuse!("a subscript cannot have several dimensions"),
            }
        };
        // A vector subscript lies along the first dimension, wherever it stands. Unless that is the
        // section's too, a WHERE's mask says nothing of it.
        let (mut found, mut guard) = (SmallVec::<[_; 4]>::new(), self.memory.guard.get());
        for (at, (argument, (lower, len))) in
            list.iter().zip(array.lower.iter().copied().zip(array.shape())).enumerate()
        {
            found.push(self.memory.guarded(guard, || subscript(at, argument, lower, len)));
            if !matches!(found[at], Subscript::At(_)) {
                guard = Mask::ALWAYS;
            }
        }
        found
    }
}
