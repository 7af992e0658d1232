//! Makes the storage that declarations ask for.

use super::Machine;
use super::expressions::Value;
use super::names::{Entity, Scope};
use crate::graph::{MOST_DIMENSIONS, Node, Shape};
use crate::halt::{refuse, require};
use crate::memory::{Birth, Data, Held, Numeric, Store, Table, Type, View};
use crate::read::syntax::*;
use std::rc::Rc;
use std::sync::Arc;

const MOST_ELEMENTS: usize = 1 << 40;
const MOST_CELLS: usize = 1 << 22;
pub const MOST_CHARACTERS: usize = 1 << 20;

/// Each dimension's lower bound and extent.
pub type Bounds = Vec<(i64, usize)>;

/// A pointer or an allocatable, whose type is worked out only when it is needed.
pub struct Declared {
    pub declaration: Declaration,
    pub scope: Rc<Scope>,
}

/// A derived type.
pub struct Layout {
    pub definition: Arc<TypeDef>,
    pub scope: Rc<Scope>,
    pub parent: Option<Rc<Layout>>,
    /// Its parent's come first.
    pub components: Vec<Component>,
}

#[derive(Clone)]
pub struct Component {
    pub name: Name,
    pub ty: Type,
    pub bounds: Bounds,
    pub start: Option<Value>,
}

impl Layout {
    /// It and the types that it extends.
    pub fn lineage(self: &Rc<Self>) -> impl Iterator<Item = &Rc<Self>> {
        std::iter::successors(Some(self), |layout| layout.parent.as_ref())
    }

    /// Types with SEQUENCE are one if their definitions agree.
    pub fn is(&self, other: &Self) -> bool {
        let names = |layout: &Self| {
            Vec::from_iter(
                layout.components.iter().map(|each| (each.name.clone(), each.bounds.clone())),
            )
        };
        Arc::ptr_eq(&self.definition, &other.definition)
            || self.definition.name == other.definition.name && names(self) == names(other)
    }
}

impl Machine {
    /// A variable of the present scope.
    pub(super) fn create(&self, declared: &Declaration) -> View {
        let (scope, name) = (self.scope(), &declared.name);
        if let Some(reason) = &declared.obstacle {
            self.go_to(&declared.site);
            refuse!("{reason}");
        }
        let unit = &scope.unit;
        require!(!unit.dummies.contains(name), "a constant here depends on the argument `{name}`");
        if let Some(block) = &declared.common {
            return self.memory.apart(|| self.common(block, declared));
        }
        let may_be_saved = || {
            unit.result.as_ref() != Some(name)
                && declared.extents.iter().all(|extent| self.is_constant(extent))
        };
        let is_lasting = declared.is_saved
            || declared.is_parameter
            || matches!(unit.role, Role::Module | Role::Program | Role::BlockData);
        if !(is_lasting || unit.saves_all && may_be_saved()) {
            return self.declared_view(declared, &scope.birth);
        }
        let key = (Arc::as_ptr(unit), name.clone());
        if !self.saved.borrow().contains_key(&key) {
            self.memory.apart(|| {
                let view = self.declared_view(declared, &Birth::before_all());
                self.saved.borrow_mut().insert(key.clone(), view);
                // Constants are left out, since DATA may use one that is still being made.
                if !declared.is_parameter {
                    self.run_data(unit, scope.host.clone());
                }
            });
        }
        self.saved.borrow()[&key].clone()
    }

    fn declared_view(&self, declared: &Declaration, birth: &Birth) -> View {
        self.go_to(&declared.site);
        if declared.is_slot() {
            require!(
                matches!(declared.start, None | Some(Expr::Null)),
                "a pointer with an initial target cannot be traced"
            );
            return self.build(&declared.name, &self.slot_type(declared), &[], &[], birth);
        }
        let start = self
            .replacement(declared)
            .or_else(|| declared.start.as_ref().map(|start| self.value(start)));
        let ty = self.type_of(declared, || start.as_ref().map(Value::length));
        let shape = start.as_ref().map(Value::shape).unwrap_or_default();
        let view =
            self.build(&declared.name, &ty, &self.bounds(&declared.extents, &shape), &[], birth);
        start.iter().for_each(|start| self.assign(&view, start));
        view
    }

    fn replacement(&self, declared: &Declaration) -> Option<Value> {
        let (name, unit) = (&*declared.name, &self.scope().unit);
        let is_meant =
            |given: &str| given == name || given.split_once('.') == Some((&unit.name, name));
        let (_, given) = self
            .options
            .replace
            .iter()
            .find(|(given, _)| declared.is_parameter && is_meant(given))?;
        Some(self.given_value(given, declared.extents.len(), &[]))
    }

    /// Each name in `replace` must be that of just one constant.
    pub(super) fn check_replacements(&self) {
        for (given, _) in &self.options.replace {
            let (wanted, name) =
                given.split_once('.').map_or((None, &**given), |(unit, name)| (Some(unit), name));
            let (mut open, mut found) = (
                Vec::from_iter(self.source.modules.values().chain(&self.source.units)),
                Vec::new(),
            );
            while let Some(unit) = open.pop() {
                open.extend(unit.units.values());
                let is_here = unit.declared.get(name).is_some_and(|each| each.is_parameter)
                    && wanted.is_none_or(|wanted| *wanted == *unit.name);
                found.extend(is_here.then(|| format!("`{}.{name}`", unit.name)));
            }
            found.sort();
            require!(
                !found.is_empty(),
                "`replace` names `{given}`, but no PARAMETER has that name"
            );
            require!(
                found.len() == 1,
                "`replace` names `{given}`, which may be {}",
                found.join(" or ")
            );
        }
    }

    pub(super) fn slot_type(&self, declared: &Declaration) -> Type {
        Type::Slot(Declared { declaration: declared.clone(), scope: self.scope() }.into())
    }

    pub(super) fn spec_of(&self, declared: &Declaration) -> TypeSpec {
        let spec =
            declared.ty.clone().or_else(|| self.implicit_type(&self.scope(), &declared.name));
        spec.unwrap_or_else(|| refuse!("`{}` has no type", declared.name))
    }

    /// `length` gives that of a string which takes it from elsewhere.
    pub(super) fn type_of(
        &self,
        declared: &Declaration,
        length: impl FnOnce() -> Option<usize>,
    ) -> Type {
        self.type_from(&self.spec_of(declared), length)
    }

    /// The same, with any length.
    pub(super) fn sort_of(&self, declared: &Declaration) -> Type {
        self.type_from(&TypeSpec { length: None, ..self.spec_of(declared) }, || None)
    }

    pub(super) fn type_from(
        &self,
        spec: &TypeSpec,
        length: impl FnOnce() -> Option<usize>,
    ) -> Type {
        match (&spec.base, &spec.length) {
            (Base::Type(name) | Base::Class(name), _) => Type::Record(
                self.layout(name).unwrap_or_else(|| refuse!("{}", self.undeclared(name))),
            ),
            (Base::Character, None) => Type::Text(1),
            (Base::Character, Some(Expr::Star | Expr::Range(_))) => {
                Type::Text(length().unwrap_or_else(|| refuse!("this string has no length")))
            }
            (Base::Character, Some(length)) => {
                let length = self.integer(length).max(0) as usize;
                require!(length <= MOST_CHARACTERS, "a string of {length} characters is too long");
                Type::Text(length)
            }
            (base, _) => Type::Numeric(self.numeric(base, spec.kind.as_ref())),
        }
    }

    pub(super) fn numeric(&self, base: &Base, kind: Option<&Expr>) -> Numeric {
        match (base, kind.map_or(4, |kind| self.declared_kind(kind))) {
            (Base::Logical, _) => Numeric::Logical,
            (Base::Integer, kind @ (1 | 2 | 4 | 8)) => Numeric::Integer(kind as u8),
            (Base::Real, kind @ (4 | 8)) => Numeric::Real(kind as u8),
            (Base::Complex, kind @ (4 | 8)) => Numeric::Complex(kind as u8),
            (_, kind) => refuse!("numbers of kind {kind} cannot be traced"),
        }
    }

    /// What a kind would be if reals were not promoted.
    fn declared_kind(&self, kind: &Expr) -> i64 {
        let (Expr::Path(path), true) = (kind, self.source.promotes) else {
            return self.integer(kind);
        };
        match (&path[..], &self.owner(&path[0].name)) {
            ([Segment { name, lists }], None) if &**name == "kind" && lists.len() == 1 => {
                super::arithmetic::Numbers::scalar(0, self.numeric_of(&lists[0])).kind().into()
            }
            ([Segment { lists, .. }], Some((owner, own)))
                if lists.is_empty()
                    && let Some(
                        constant @ Declaration { start: Some(start), is_parameter: true, .. },
                    ) = owner.unit.declared.get(own)
                    && self.within(owner, || self.replacement(constant)).is_none() =>
            {
                self.within(owner, || self.declared_kind(start))
            }
            _ => self.integer(kind),
        }
    }

    pub(super) fn layout(&self, name: &Name) -> Option<Rc<Layout>> {
        let owners = self.owners(&self.scope(), name);
        let (scope, definition) = owners
            .iter()
            .find_map(|(owner, own)| Some((owner.clone(), owner.unit.types.get(own)?.clone())))?;
        Some(self.within(&scope.clone(), || {
            if let Some(reason) = definition
                .components
                .iter()
                .find_map(|each| each.obstacle.as_ref())
                .or(definition.obstacle.as_ref())
            {
                refuse!("{reason}");
            }
            let parent = definition.parent.as_ref().map(|name| {
                self.layout(name).unwrap_or_else(|| refuse!("{}", self.undeclared(name)))
            });
            let mut components =
                parent.as_ref().map(|parent| parent.components.clone()).unwrap_or_default();
            for declared in &definition.components {
                self.graph().spend(1);
                let name = declared.name.clone();
                components.push(match declared.is_slot() {
                    true => Component {
                        name,
                        ty: self.slot_type(declared),
                        bounds: Bounds::new(),
                        start: None,
                    },
                    false => Component {
                        name,
                        ty: self.type_of(declared, || None),
                        bounds: self.bounds(&declared.extents, &[]),
                        start: declared.start.as_ref().map(|start| self.value(start)),
                    },
                });
            }
            Rc::new(Layout { definition, scope, parent, components })
        }))
    }

    /// A dimension's lower bound, and its extent unless that is left to what is given.
    pub(super) fn extent(&self, extent: &Expr) -> (i64, Option<usize>) {
        let (lower, upper) = match extent {
            Expr::Range(parts) => {
                (parts[0].as_ref().map_or(1, |lower| self.integer(lower)), parts[1].as_ref())
            }
            _ => (1, Some(extent)),
        };
        (
            lower,
            upper
                .filter(|upper| **upper != Expr::Star)
                .map(|upper| (self.integer(upper) - lower + 1).max(0) as usize),
        )
    }

    /// Extents that are left open are those of `shape`.
    pub(super) fn bounds<'a>(
        &self,
        extents: impl IntoIterator<Item = &'a Expr>,
        shape: &[usize],
    ) -> Bounds {
        let bound = |(at, extent)| {
            let (lower, len) = self.extent(extent);
            (
                lower,
                len.or(shape.get(at).copied())
                    .unwrap_or_else(|| refuse!("nothing gives this array its shape")),
            )
        };
        extents.into_iter().enumerate().map(bound).collect()
    }

    /// `outer` is the shape of the array of a derived type, if this is its component.
    pub(super) fn build(
        &self,
        name: &Name,
        ty: &Type,
        bounds: &[(i64, usize)],
        outer: &[usize],
        birth: &Birth,
    ) -> View {
        let shape =
            Shape::from_iter(bounds.iter().map(|&(_, len)| len).chain(outer.iter().copied()));
        let size = shape.iter().fold(1usize, |size, &len| size.saturating_mul(len.max(1)));
        let most =
            if matches!(ty, Type::Text(_) | Type::Slot(_)) { MOST_CELLS } else { MOST_ELEMENTS };
        require!(size <= most && shape.len() < MOST_DIMENSIONS, "`{name}` is too large");
        self.graph().spend(1);
        let data = match ty {
            Type::Numeric(Numeric::Complex(kind)) => {
                let part =
                    || self.build(name, &Type::Numeric(Numeric::Real(*kind)), &[], &shape, birth);
                Data::Fields([part(), part()].into())
            }
            Type::Numeric(numeric) => Data::Numbers(Store::new(
                name.clone(),
                shape,
                birth.clone(),
                self.unset(name, *numeric),
            )),
            Type::Text(_) | Type::Slot(_) => {
                self.graph().spend(size / 8);
                let fill = match (ty, self.options.unset) {
                    (&Type::Text(length), Some(_)) => Held::Text(vec![0; length].into()),
                    _ => Held::Nothing,
                };
                Data::Cells(Table::new(
                    name.clone(),
                    shape,
                    birth.clone(),
                    matches!(ty, Type::Slot(_)),
                    fill,
                ))
            }
            Type::Record(layout) => {
                let field = |each: &Component| {
                    self.deeper(|| {
                        self.build(
                            &format!("{name}%{}", each.name).into(),
                            &each.ty,
                            &each.bounds,
                            &shape,
                            birth,
                        )
                    })
                };
                let all = View::new(
                    Data::Fields(layout.components.iter().map(field).collect()),
                    ty.clone(),
                    &Vec::from_iter(shape.iter().map(|&len| (1, len))),
                );
                for (at, each) in layout.components.iter().enumerate() {
                    each.start.iter().for_each(|start| {
                        self.memory.apart(|| self.fill(&all.field(at), start, self.mask()))
                    });
                }
                all.data
            }
        };
        View::new(data, ty.clone(), bounds)
    }

    fn unset(&self, name: &str, numeric: Numeric) -> Node {
        let number = match (self.options.unset, numeric) {
            (Some(number), Numeric::Real(_)) => number,
            (Some(_), _) => 0.0,
            (None, _) => self.graph().mark(&format!("`{name}` where it has not been set. If the program counts on zeros there, give `unset=0`")),
        };
        Node::Number(number, numeric.dtype())
    }

    pub(super) fn temporary(&self, ty: &Type, shape: &[usize]) -> View {
        self.build(
            &"a value".into(),
            ty,
            &Vec::from_iter(shape.iter().map(|&len| (1, len))),
            &[],
            &self.memory.birth(),
        )
    }

    fn common(&self, block: &Name, declared: &Declaration) -> View {
        let unit = self.scope().unit.clone();
        let members = &unit.commons[block];
        let is_new = !self.commons.borrow().contains_key(block);
        let mut found = None;
        // All that come before it must agree too, or it would lie elsewhere.
        for (at, name) in members.iter().enumerate() {
            let own = self.declared_view(&unit.declared[name], &Birth::before_all());
            let mut commons = self.commons.borrow_mut();
            let views = commons.entry(block.clone()).or_default();
            views.extend((views.len() == at).then(|| own.clone()));
            let shared = views[at].clone();
            let is_alike = matches!((&shared.ty, &own.ty), (Type::Text(a), Type::Text(b)) if a == b)
                || !matches!(own.ty, Type::Text(_) | Type::Slot(_))
                    && self.accepts(&own.ty, &shared.ty);
            require!(
                is_alike
                    && shared.size() == own.size()
                    && (shared.rank() == 0) == (own.rank() == 0),
                "`{name}` has another type or size than COMMON /{block}/ has there elsewhere"
            );
            if *name == declared.name {
                let shape = own.shape();
                let reshaped = shape.split_last().map(|(last, leading)| {
                    shared.sequence(
                        &self.memory,
                        &vec![0.into(); shared.rank()],
                        leading,
                        Some(*last),
                    )
                });
                let mut view = reshaped.unwrap_or(shared);
                view.lower = own.lower;
                found = Some(view);
                break;
            }
        }
        // DATA may set a block from any unit, whether or not that is ever called.
        let mut open = Vec::from_iter(
            self.source
                .modules
                .values()
                .chain(&self.source.units)
                .filter(|_| is_new)
                .map(|unit| (unit, None)),
        );
        while let Some((unit, host)) = open.pop() {
            let scope = || Scope::lasting(unit.clone(), host.clone());
            open.extend(unit.units.values().map(|inner| {
                (
                    inner,
                    Some(
                        self.module(&unit.name)
                            .filter(|_| unit.role == Role::Module)
                            .unwrap_or_else(scope),
                    ),
                )
            }));
            if unit.commons.contains_key(block) {
                self.run_data(unit, host);
            }
        }
        found.expect("it is a member")
    }

    fn run_data(&self, unit: &Arc<Unit>, host: Option<Rc<Scope>>) {
        if !unit.data.is_empty() && self.initialised.borrow_mut().insert(Arc::as_ptr(unit)) {
            let scope = Scope::lasting(unit.clone(), host);
            self.within(&scope, || self.block(&unit.data));
            scope.clear();
        }
    }

    pub(super) fn data(&self, objects: &[Expr], values: &[(Option<Expr>, Expr)]) {
        let repeated = |(count, value): &(Option<Expr>, Expr)| {
            std::iter::repeat_n(
                self.value(value),
                count.as_ref().map_or(1, |count| self.integer(count).max(0) as usize),
            )
        };
        let mut values = values.iter().flat_map(repeated);
        self.each_item(objects, true, &mut |object| {
            for element in self.storage(object).elements(self.graph()) {
                self.assign(
                    &element,
                    &values.next().unwrap_or_else(|| refuse!("DATA has too few values")),
                );
            }
        });
        require!(values.next().is_none(), "DATA has too many values");
    }

    /// Visits a list's items, with implied loops spelled out. Only in input and output are their
    /// counters the unit's own variables.
    pub(super) fn each_item(
        &self,
        items: &[Expr],
        has_own_counters: bool,
        visit: &mut dyn FnMut(&Expr),
    ) {
        for item in items {
            let Expr::ImpliedDo(control, inner) = item else {
                visit(item);
                continue;
            };
            let (first, step, count) = self.turns_of(control);
            let scope = Scope::new(Arc::default(), Some(self.scope()), self.memory.birth());
            if has_own_counters {
                scope.set(
                    &control.counter,
                    Entity::Variable(self.temporary(&Type::Numeric(Numeric::Integer(4)), &[])),
                );
            }
            self.within(&scope, || {
                let counter = self.variable(&control.counter);
                for turn in 0..=count {
                    self.graph().spend(1);
                    self.assign(&counter, &(first + step * turn).into());
                    if turn < count {
                        self.each_item(inner, has_own_counters, visit);
                    }
                }
            });
            scope.clear();
        }
    }
}
