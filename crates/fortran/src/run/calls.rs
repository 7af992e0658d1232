//! Calls of the source's procedures. Arguments share their storage, as they do when compiled.

use super::Machine;
use super::arithmetic::Numbers;
use super::declarations::Layout;
use super::expressions::{Located, Origin, Value};
use super::given::Given;
use super::names::{Entity, Scope};
use crate::graph::{Axes, Mask, Node};
use crate::halt::{refuse, require};
use crate::memory::{Numeric, Subscript, Type, View};
use crate::read::syntax::*;
use std::rc::Rc;
use std::sync::Arc;

#[derive(Clone)]
pub struct Procedure {
    pub unit: Arc<Unit>,
    pub host: Option<Rc<Scope>>,
}

#[derive(Clone)]
pub enum Actual {
    Storage(View, Option<Box<Origin>>),
    Absent,
    Null,
    Procedure(Procedure),
    /// From the model, with the lanes that its last axes may be.
    Given(Given, Axes),
}

/// Each with its keyword, if it has one.
pub type Actuals = Vec<(Option<Name>, Actual)>;

/// The order in which a generic name's procedures are tried: whether kinds of reals must be the same
/// as they are declared, and whether the procedure is elemental.
const PREFERENCES: [(bool, bool); 4] = [(true, false), (true, true), (false, false), (false, true)];

impl Machine {
    pub(super) fn actual(&self, expression: &Expr) -> Actual {
        let path = match expression {
            Expr::Path(path) => path,
            Expr::Null => return Actual::Null,
            _ => return Actual::Storage(self.copy_of(&self.value(expression)), None),
        };
        match self.deeper(|| self.locate(path, true)) {
            Located::Storage(view, _) if view.has_list() => {
                Actual::Storage(self.copy_of(&self.load(&view)), None)
            }
            Located::Storage(view, origin) => Actual::Storage(view, origin),
            Located::Absent => Actual::Absent,
            Located::Call(None, Segment { name, lists }) if lists.is_empty() => Actual::Procedure(
                self.procedure(&self.scope(), name)
                    .unwrap_or_else(|| refuse!("{}", self.undeclared(name))),
            ),
            Located::Call(object, segment) => {
                let view = match self.deeper(|| self.function(object, segment)) {
                    // A pointer that a function gives stands for its target, as a variable would.
                    Value::Object(pointer @ View { ty: Type::Slot(_), .. }) => pointer,
                    value => self.stored(&value).counted_from_one(),
                };
                Actual::Storage(view, None)
            }
        }
    }

    fn actuals(&self, segment: &Segment) -> Actuals {
        segment
            .lists
            .iter()
            .take(1)
            .flatten()
            .map(|each| (each.keyword.clone(), self.actual(&each.value)))
            .collect()
    }

    /// Whether a name that is called means an intrinsic, if there is one of that name.
    fn may_be_intrinsic(&self, name: &Name) -> bool {
        let is_only_typed = |(owner, own): (Rc<Scope>, Name)| {
            owner.get(&own).is_none()
                && owner.unit.declared.get(&own).is_some_and(|each| !each.is_external)
        };
        self.owner(name).is_none_or(is_only_typed)
    }

    pub(super) fn gives_a_pointer(&self, name: &Name) -> bool {
        let procedures =
            self.procedure(&self.scope(), name).into_iter().chain(self.specifics(name));
        procedures
            .map(|each| each.unit)
            .any(|unit| unit.result.as_ref().is_some_and(|result| unit.declared[result].is_pointer))
    }

    /// A pointer is given as itself, and not yet as its target.
    pub(super) fn function(&self, object: Option<View>, segment: &Segment) -> Value {
        let name = &segment.name;
        let [list] = &segment.lists[..] else { refuse!("`{name}` is not a variable here") };
        if object.is_none() {
            if let Some(Entity::Formula(formula)) = self.entity(name, true) {
                return self.unguarded(|| self.formula(name, &formula, list));
            }
            if self.may_be_intrinsic(name)
                && let Some(value) = self.intrinsic_function(name, list)
            {
                return value;
            }
        }
        let is_elemental = || {
            let mut all = self.specifics(name);
            all.extend(self.procedure(&self.scope(), name));
            !all.is_empty() && all.iter().all(|each| each.unit.is_elemental)
        };
        let guard = Some(self.memory.guard.get())
            .filter(|&guard| guard != Mask::ALWAYS && object.is_none() && is_elemental());
        let result =
            self.memory.guarded(guard.unwrap_or(Mask::ALWAYS), || self.call(object, segment));
        let result = result.unwrap_or_else(|| refuse!("`{name}` is not a function"));
        match &result.ty {
            Type::Slot(slot) if slot.declaration.is_pointer => Value::Object(result),
            _ => self.load(&self.target(result)),
        }
    }

    pub(super) fn subroutine(&self, path: &Path) {
        let (segment, before) = path.split_last().expect("a path is not empty");
        let object =
            (!before.is_empty()).then(|| self.target(self.slot_or_storage(&before.to_vec())));
        let list = segment.lists.first().map_or(&[][..], |list| list);
        let is_provided = object.is_none()
            && self.may_be_intrinsic(&segment.name)
            && self.intrinsic_subroutine(&segment.name, list);
        if !is_provided {
            self.call(object, segment);
        }
    }

    /// Gives a function's result.
    pub(super) fn call(&self, object: Option<View>, segment: &Segment) -> Option<View> {
        let name = &segment.name;
        if let Some(object) = object {
            let (procedure, actuals) =
                self.bound(&object, name, self.actuals(segment)).unwrap_or_else(|| {
                    refuse!("this {} has no `{name}` that takes these arguments", object.ty)
                });
            return self.invoke(&procedure, actuals);
        }
        let (plain, specifics) = (self.procedure(&self.scope(), name), self.specifics(name));
        if self.is_omitted(name) {
            return self.omit(name, plain.into_iter().chain(specifics), segment);
        }
        let list = segment.lists.first().map_or(&[][..], |list| list);
        if plain.is_none() && specifics.is_empty() && name.starts_with("mpi_") {
            return self.mpi(name, list);
        }
        if plain.is_none() && specifics.is_empty() && name.starts_with("nf90_") {
            return Some(self.netcdf(name, list));
        }
        let actuals = self.actuals(segment);
        match (self.fitting(&specifics, &actuals), plain) {
            (Some(procedure), _) => self.invoke(&procedure, actuals),
            (None, Some(procedure)) if specifics.is_empty() => self.invoke(&procedure, actuals),
            _ => Some(match self.layout(name) {
                Some(layout) => self.structure(layout, actuals),
                None if specifics.is_empty() => refuse!(
                    "{}. If the model does not need it, name it, or a routine that calls it, in `omit`",
                    self.undeclared(name)
                ),
                None => self.stored(
                    &self
                        .intrinsic_function(name, list)
                        .unwrap_or_else(|| refuse!("no `{name}` takes these arguments")),
                ),
            }),
        }
    }

    pub(super) fn result_of(&self, procedure: &Procedure, actuals: Actuals) -> Value {
        self.load(
            &self.target(
                self.invoke(procedure, actuals)
                    .unwrap_or_else(|| refuse!("`{}` is not a function", procedure.unit.name)),
            ),
        )
    }

    fn formula(
        &self,
        name: &Name,
        (dummies, expression): &(Vec<Name>, Expr),
        list: &[Argument],
    ) -> Value {
        require!(dummies.len() == list.len(), "`{name}` takes {} arguments", dummies.len());
        let values = Vec::from_iter(list.iter().map(|each| self.value(&each.value)));
        let home = self
            .scope()
            .chain()
            .filter(|scope| matches!(scope.get(name), Some(Entity::Formula(_))))
            .last()
            .cloned()
            .expect("it was found");
        let typed = |name: &Name, value: &Value| {
            let bare = Declaration { name: name.clone(), ..Declaration::default() };
            let owner = self.owners(&home, name).first().cloned();
            let declared = owner
                .as_ref()
                .and_then(|(owner, own)| owner.unit.declared.get(own))
                .unwrap_or(&bare);
            let view = self.temporary(
                &self.within(owner.as_ref().map_or(&home, |owner| &owner.0), || {
                    self.type_of(declared, || None)
                }),
                &[],
            );
            self.assign(&view, value);
            view
        };
        let scope = Scope::new(Arc::default(), Some(home.clone()), self.memory.birth());
        dummies
            .iter()
            .zip(&values)
            .for_each(|(dummy, value)| scope.set(dummy, Entity::Variable(typed(dummy, value))));
        let result = typed(name, &self.within(&scope, || self.value(expression)));
        scope.clear();
        self.load(&result)
    }

    fn structure(&self, layout: Rc<Layout>, actuals: Actuals) -> View {
        let record = self.temporary(&Type::Record(layout.clone()), &[]);
        for (at, (keyword, actual)) in actuals.into_iter().enumerate() {
            let name = keyword
                .or(layout.components.get(at).map(|each| each.name.clone()))
                .unwrap_or_default();
            let field = self
                .component(&record, &name)
                .unwrap_or_else(|| refuse!("a {} has no such component", record.ty));
            match (&field.ty, actual) {
                (Type::Slot(declared), Actual::Storage(view, _)) => match self.pointee(view) {
                    Some(view) if declared.declaration.is_allocatable => {
                        self.assign(
                            &self.allocate(&field, declared, &view.bounds(), Some(view.ty.clone())),
                            &self.load(&view),
                        );
                    }
                    target => self.point(&field, target),
                },
                (Type::Slot(_), Actual::Null) => {}
                (_, Actual::Storage(view, _)) => {
                    self.assign(&field, &self.load(&self.target(view)))
                }
                _ => refuse!("the component `{name}` needs a value"),
            }
        }
        record
    }

    /// The procedure of an operator or of assignment, which may also be bound to an operand's type.
    pub(super) fn generic(&self, name: &Name, actuals: &Actuals) -> Option<Procedure> {
        let mut specifics = self.specifics(name);
        for (_, actual) in actuals {
            if let Actual::Storage(view, _) = actual
                && let Some(Type::Record(layout)) = self.pointee(view.clone()).map(|view| view.ty)
            {
                specifics.extend(
                    self.bindings(&layout, name).into_iter().map(|(procedure, _)| procedure),
                );
            }
        }
        self.fitting(&specifics, actuals)
    }

    fn bindings(&self, layout: &Rc<Layout>, name: &Name) -> Vec<(Procedure, Pass)> {
        let specifics =
            layout.lineage().filter_map(|each| each.definition.generics.get(name)).flatten();
        let binding = |name: &Name| {
            let (owner, binding) = layout
                .lineage()
                .find_map(|each| Some((each, each.definition.bindings.get(name)?)))?;
            Some((self.procedure(&owner.scope, &binding.procedure)?, binding.pass.clone()))
        };
        specifics.chain([name]).filter_map(binding).collect()
    }

    fn bound(&self, object: &View, name: &Name, actuals: Actuals) -> Option<(Procedure, Actuals)> {
        let Type::Record(layout) = &object.ty else { return None };
        let with_object = |(procedure, pass): (Procedure, Pass)| {
            let (mut actuals, object) = (actuals.clone(), Actual::Storage(object.clone(), None));
            let place = |name: &Name| {
                procedure.unit.dummies.iter().position(|each| each == name).unwrap_or(0)
            };
            match pass {
                Pass::First => actuals.insert(0, (None, object)),
                Pass::Named(name)
                    if actuals.get(place(&name)).is_some_and(|(keyword, _)| keyword.is_none()) =>
                {
                    actuals.insert(place(&name), (None, object))
                }
                Pass::Named(name) => actuals.push((Some(name), object)),
                Pass::None => {}
            }
            (procedure, actuals)
        };
        let candidates = Vec::from_iter(self.bindings(layout, name).into_iter().map(with_object));
        PREFERENCES
            .iter()
            .find_map(|&how| {
                candidates.iter().find(|(each, actuals)| self.fits(each, actuals, how))
            })
            .or(candidates.first().filter(|_| candidates.len() == 1))
            .cloned()
    }

    pub(super) fn fitting(&self, specifics: &[Procedure], actuals: &Actuals) -> Option<Procedure> {
        let fitting = |&how| specifics.iter().find(|each| self.fits(each, actuals, how));
        PREFERENCES.iter().find_map(fitting).cloned()
    }

    /// Whether a variable of the first type can stand for one of the second.
    pub(super) fn accepts(&self, dummy: &Type, actual: &Type) -> bool {
        match (dummy, actual) {
            (&Type::Numeric(a), &Type::Numeric(b)) => self.promoted(a) == self.promoted(b),
            (Type::Text(_), Type::Text(_)) => true,
            (Type::Record(a), Type::Record(b)) => b.lineage().any(|each| each.is(a)),
            _ => false,
        }
    }

    /// The declared type and rank of what a view holds.
    pub(super) fn profile(&self, view: &View) -> (Type, usize) {
        let Type::Slot(declared) = &view.ty else { return (view.ty.clone(), view.rank()) };
        (
            self.within(&declared.scope, || self.sort_of(&declared.declaration)),
            declared.declaration.extents.len(),
        )
    }

    fn fits(
        &self,
        procedure: &Procedure,
        actuals: &Actuals,
        (is_exact, is_elemental): (bool, bool),
    ) -> bool {
        if procedure.unit.is_elemental != is_elemental || !is_exact && !self.source.promotes {
            return false;
        }
        let Ok(actuals) = ordered(&procedure.unit, actuals) else { return false };
        let (unit, scope) =
            (&procedure.unit, Scope::lasting(procedure.unit.clone(), procedure.host.clone()));
        let fits = |(name, actual): (&Name, &Actual)| {
            let dummy = &unit.declared[name];
            let takes = |rank: usize| unit.is_elemental || rank == dummy.extents.len();
            let as_compared = |ty| match ty {
                Type::Numeric(numeric) if !is_exact => Type::Numeric(self.promoted(numeric)),
                _ => ty,
            };
            let sort = || as_compared(self.within(&scope, || self.sort_of(dummy)));
            let is_wider = || matches!(dummy.ty.as_ref().and_then(|spec| spec.kind.as_ref()), Some(kind) if self.within(&scope, || self.integer(kind)) > 8);
            match actual {
                Actual::Procedure(_) => dummy.is_external,
                Actual::Absent | Actual::Null => true,
                _ if dummy.is_external || is_wider() => false,
                Actual::Storage(view, _) => {
                    let (ty, rank) = self.profile(view);
                    takes(rank)
                        && match (sort(), as_compared(ty)) {
                            (Type::Numeric(a), Type::Numeric(b)) => a == b,
                            (a, b) => self.accepts(&a, &b),
                        }
                }
                Actual::Given(given, columns) => {
                    given.suits(&sort())
                        && given.rank().is_none_or(|rank| {
                            takes(rank) || rank.checked_sub(columns.len()).is_some_and(takes)
                        })
                }
            }
        };
        let fits = unit.dummies.iter().zip(&actuals).all(fits);
        scope.clear();
        fits
    }

    pub(super) fn invoke(&self, procedure: &Procedure, actuals: Actuals) -> Option<View> {
        let actuals =
            ordered(&procedure.unit, &actuals).unwrap_or_else(|mistake| refuse!("{mistake}"));
        let array = |actual: &Actual| match actual {
            Actual::Storage(view, _) if procedure.unit.is_elemental => {
                self.pointee(view.clone()).filter(|view| view.rank() > 0)
            }
            _ => None,
        };
        let arrays = Vec::from_iter(actuals.iter().map(array));
        let Some(shape) = arrays.iter().flatten().next().map(View::shape) else {
            let scope = self.unguarded(|| self.run(procedure, actuals));
            let result = procedure
                .unit
                .result
                .as_ref()
                .map(|name| self.within(&scope, || self.variable(name)));
            scope.clear();
            return result;
        };
        require!(
            arrays.iter().flatten().all(|array| array.shape() == shape),
            "the arguments of `{}` do not conform",
            procedure.unit.name
        );
        let result = procedure.unit.result.as_ref().map(|name| {
            let scope = Scope::lasting(procedure.unit.clone(), procedure.host.clone());
            let ty = self.within(&scope, || self.type_of(&procedure.unit.declared[name], || None));
            scope.clear();
            self.temporary(&ty, &shape)
        });
        let guard = Some(self.memory.guard.get()).filter(|&guard| guard != Mask::ALWAYS);
        let guard = guard.map(|guard| {
            if let Some(result @ View { ty: Type::Numeric(ty), .. }) = &result {
                self.assign(result, &if *ty == Numeric::Logical { false.into() } else { 0.into() });
            }
            let test = Numbers::scalar(self.graph().test(guard), Numeric::Logical);
            self.copy_of(&Numbers { shape: shape.clone(), ..test }.into())
        });
        let call = |indices: &[Node]| {
            let element = |array: &View| {
                array.section(self.graph(), indices.iter().cloned().map(Subscript::At))
            };
            let entry = self.mask();
            if let Some(guard) = &guard {
                self.memory
                    .mask
                    .set(self.graph().and(entry, self.holds(self.load(&element(guard)))));
                if self.graph().is_dead(self.mask()) {
                    return self.memory.mask.set(entry);
                }
            }
            let own = arrays.iter().zip(&actuals).map(|(array, actual)| {
                array.as_ref().map_or(actual.clone(), |array| Actual::Storage(element(array), None))
            });
            let found = self.invoke(procedure, own.map(|actual| (None, actual)).collect());
            result
                .iter()
                .zip(found)
                .for_each(|(result, found)| self.assign(&element(result), &self.load(&found)));
            self.memory.mask.set(entry);
        };
        self.unguarded(|| self.for_each_element(&shape, &[], &call));
        result
    }

    fn for_each_element(&self, shape: &[usize], outer: &[Node], body: &dyn Fn(&[Node])) {
        let Some((&count, inner)) = shape.split_last() else { return body(outer) };
        let turn = |index: &Node| {
            self.for_each_element(inner, &[std::slice::from_ref(index), outer].concat(), body)
        };
        if count < 2 || self.at_once(count, &turn).is_err() {
            (0..count as i64).for_each(|index| turn(&index.into()));
        }
    }

    /// Runs a procedure's body, and gives the scope that it leaves. The caller clears that.
    pub(super) fn run(&self, procedure: &Procedure, actuals: Vec<Actual>) -> Rc<Scope> {
        let (unit, entry, since) = (&procedure.unit, self.mask(), self.jumps.borrow().len());
        let scope = Scope::new(unit.clone(), procedure.host.clone(), self.memory.birth());
        unit.dummies.iter().zip(actuals).for_each(|(name, actual)| {
            scope.set(
                name,
                if let Actual::Procedure(given) = actual {
                    Entity::Procedure(given)
                } else {
                    Entity::Unbound(actual.into())
                },
            );
        });
        self.callers.borrow_mut().push(self.site());
        self.within(&scope, || {
            self.enter();
            self.block(&unit.body);
            self.rejoin(since, |jump| *jump == Jump::Return);
            if let Some((jump, _)) = self.jumps.borrow().get(since) {
                refuse!(
                    "`{}` has a jump that leads nowhere, or into a construct: {jump:?}",
                    unit.name
                );
            }
        });
        self.callers.borrow_mut().pop();
        self.memory.mask.set(entry);
        scope
    }

    /// Bounds are those of the moment at which a scope begins.
    pub(super) fn enter(&self) {
        let unit = self.scope().unit.clone();
        self.go_to(&unit.site);
        self.require_traceable(&unit);
        for name in &unit.dummies {
            self.entity(name, false);
        }
        for declared in unit
            .order
            .iter()
            .map(|name| &unit.declared[name])
            .filter(|each| !each.is_slot() && !each.is_external)
        {
            let length = declared.ty.as_ref().and_then(|spec| spec.length.as_ref());
            if !declared.extents.iter().chain(length).all(|extent| self.is_constant(extent)) {
                self.entity(&declared.name, false);
            }
        }
    }

    pub(super) fn associate(&self, scope: &Rc<Scope>, name: &Name, actual: &Actual) -> Entity {
        let dummy = &scope.unit.declared[name];
        let entity = self.within(scope, || {
            self.go_to(&dummy.site);
            if let Some(reason) = &dummy.obstacle {
                refuse!("{reason}");
            }
            match actual {
                Actual::Storage(view, origin) => self.associated(dummy, view, origin.as_deref()),
                Actual::Given(given, columns) => {
                    self.associated(dummy, &self.given_argument(dummy, given, columns), None)
                }
                Actual::Null if dummy.is_pointer => Some(self.new_slot(dummy)),
                _ => None,
            }
        });
        let entity = entity.map_or(Entity::Absent, Entity::Variable);
        scope.set(name, entity.clone());
        entity
    }

    pub(super) fn new_slot(&self, declared: &Declaration) -> View {
        self.build(&declared.name, &self.slot_type(declared), &[], &[], &self.memory.birth())
    }

    fn associated(
        &self,
        dummy: &Declaration,
        view: &View,
        origin: Option<&Origin>,
    ) -> Option<View> {
        let name = &dummy.name;
        require!(!dummy.is_external, "`{name}` must be given a procedure");
        let (ty, rank) = self.profile(view);
        if dummy.is_slot() {
            require!(
                self.accepts(&self.sort_of(dummy), &ty) && rank == dummy.extents.len(),
                "`{name}` is given something of another type or rank"
            );
            if !matches!(view.ty, Type::Slot(_)) {
                let slot = self.new_slot(dummy);
                self.point(&slot, Some(view.clone()));
                return Some(slot);
            } else if dummy.is_allocatable && dummy.is_only_out {
                self.point(view, None);
            }
            return Some(view.clone());
        }
        // Old sources pass what is not allocated to routines that do not touch it.
        let mut view = self.pointee(view.clone())?;
        let length = if let Type::Text(length) = view.ty { Some(length) } else { None };
        let wanted = self.type_of(dummy, || length);
        require!(
            self.accepts(&wanted, &view.ty),
            "`{name}` is a {wanted}, but is given a {}",
            view.ty
        );
        if let (Type::Text(own), Some(length)) = (&wanted, length) {
            require!(
                *own == length || *own < length && dummy.extents.is_empty(),
                "`{name}` has {own} characters, but is given {length}"
            );
        }
        if !matches!(self.spec_of(dummy).base, Base::Class(_)) {
            view.ty = wanted;
        }
        let (lower, lens): (Vec<_>, Vec<_>) =
            dummy.extents.iter().map(|extent| self.extent(extent)).unzip();
        let is_assumed =
            matches!(dummy.extents.last(), Some(Expr::Range(parts)) if parts[1].is_none());
        match lens.split_last().filter(|_| !is_assumed) {
            None => require!(
                view.rank() == lens.len(),
                "`{name}` has {} dimensions, but is given {}",
                lens.len(),
                view.rank()
            ),
            Some((last, leading)) => {
                let leading = leading
                    .iter()
                    .copied()
                    .collect::<Option<Vec<_>>>()
                    .unwrap_or_else(|| refuse!("`{name}` has no shape"));
                let (array, start) =
                    origin.cloned().unwrap_or_else(|| (view.clone(), vec![0.into(); view.rank()]));
                let ty = view.ty;
                view = array.sequence(&self.memory, &start, &leading, *last);
                view.ty = ty;
            }
        }
        if dummy.is_value {
            view = self.copy_of(&self.load(&view));
        }
        view.lower = lower.into();
        if dummy.is_only_out {
            self.reset(&view);
        }
        Some(view)
    }

    /// What INTENT(OUT) does to a derived type.
    fn reset(&self, view: &View) {
        let Type::Record(layout) = &view.ty else { return };
        for (at, component) in layout.components.iter().enumerate() {
            match (&component.ty, &component.start) {
                (Type::Slot(_), _) => {
                    view.field(at).elements(self.graph()).for_each(|slot| self.point(&slot, None))
                }
                (_, Some(start)) => self.fill(&view.field(at), start, self.mask()),
                _ => self.reset(&view.field(at)),
            }
        }
    }
}

/// One for each dummy argument.
pub(super) fn ordered(unit: &Unit, actuals: &Actuals) -> Result<Vec<Actual>, String> {
    let mut ordered = vec![None; unit.dummies.len()];
    for (at, (keyword, actual)) in actuals.iter().enumerate() {
        let at = keyword
            .as_ref()
            .map_or(Some(at), |keyword| unit.dummies.iter().position(|each| each == keyword));
        let place = at.and_then(|at| ordered.get_mut(at)).filter(|place| place.is_none());
        *place.ok_or_else(|| {
            format!("`{}` takes the arguments ({})", unit.name, unit.dummies.join(", "))
        })? = Some(actual.clone());
    }
    let filled = |(name, actual): (&Name, Option<Actual>)| {
        actual
            .or(unit.declared[name].is_optional.then_some(Actual::Absent))
            .ok_or_else(|| format!("`{}` needs its argument `{name}`", unit.name))
    };
    unit.dummies.iter().zip(ordered).map(filled).collect()
}
