//! What a name means where it is used.

use super::Machine;
use super::calls::{Actual, Procedure};
use crate::halt::{refuse, require};
use crate::memory::{Birth, View};
use crate::read::syntax::{Base, Declaration, Expr, Name, Role, TypeSpec, Unit};
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

/// A module, or one activation of a procedure or a construct.
pub struct Scope {
    pub unit: Arc<Unit>,
    pub host: Option<Rc<Scope>>,
    pub birth: Birth,
    names: RefCell<FxHashMap<Name, Entity>>,
    owners: RefCell<FxHashMap<Name, Owners>>,
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "nearly all are variables, which a box would slow")]
pub enum Entity {
    Variable(View),
    /// An optional argument that was not given.
    Absent,
    Procedure(Procedure),
    /// A statement function, with its arguments' names.
    Formula(Rc<(Vec<Name>, Expr)>),
    /// An argument whose bounds have not been worked out yet.
    Unbound(Rc<Actual>),
}

/// The scopes that define a name, each with what it calls it. Only a generic name uses more than the first.
pub type Owners = Rc<[(Rc<Scope>, Name)]>;

impl Scope {
    pub fn new(unit: Arc<Unit>, host: Option<Rc<Self>>, birth: Birth) -> Rc<Self> {
        Rc::new(Self { unit, host, birth, names: Default::default(), owners: Default::default() })
    }

    pub fn lasting(unit: Arc<Unit>, host: Option<Rc<Self>>) -> Rc<Self> {
        Self::new(unit, host, Birth::before_all())
    }

    pub fn get(&self, name: &str) -> Option<Entity> {
        self.names.borrow().get(name).cloned()
    }

    pub fn set(&self, name: &Name, entity: Entity) {
        self.names.borrow_mut().insert(name.clone(), entity);
    }

    pub fn clear(&self) {
        drop((self.names.take(), self.owners.take()));
    }

    /// It and its hosts, the innermost first.
    pub fn chain(self: &Rc<Self>) -> impl Iterator<Item = &Rc<Self>> {
        std::iter::successors(Some(self), |scope| scope.host.as_ref())
    }

    fn defines(&self, name: &str) -> bool {
        let unit = &self.unit;
        unit.declared.contains_key(name)
            || unit.units.contains_key(name)
            || unit.types.contains_key(name)
            || unit.generics.contains_key(name)
            || unit.namelists.contains_key(name)
            || self.names.borrow().contains_key(name)
    }
}

impl Machine {
    pub(super) fn module(&self, name: &str) -> Option<Rc<Scope>> {
        let unit = self.source.modules.get(name)?;
        Some(
            self.modules
                .borrow_mut()
                .entry(unit.name.clone())
                .or_insert_with(|| Scope::lasting(unit.clone(), None))
                .clone(),
        )
    }

    pub(super) fn require_traceable(&self, unit: &Unit) {
        if let Some((site, reason)) = &unit.obstacle {
            self.go_to(site);
            refuse!("{reason}");
        }
    }

    pub(super) fn owners(&self, scope: &Rc<Scope>, name: &Name) -> Owners {
        if let Some(found) = scope.owners.borrow().get(name) {
            return found.clone();
        }
        self.require_traceable(&scope.unit);
        // Modules that use each other find nothing the second time round.
        scope.owners.borrow_mut().insert(name.clone(), [].into());
        let mut owners = Vec::from_iter(scope.defines(name).then(|| (scope.clone(), name.clone())));
        let mut add = |more: Owners| {
            for owner in more.iter() {
                let is_new = owners
                    .iter()
                    .all(|(scope, name)| !Rc::ptr_eq(scope, &owner.0) || *name != owner.1);
                owners.extend(is_new.then(|| owner.clone()));
            }
        };
        for statement in &scope.unit.uses {
            let Some(module) = self.module(&statement.module) else { continue };
            let same_module =
                scope.unit.uses.iter().filter(|other| other.module == statement.module);
            let is_hidden = statement.is_only
                || same_module
                    .flat_map(|other| &other.names)
                    .any(|(local, own)| own == name && local != name);
            let listed =
                statement.names.iter().filter(|(local, _)| local == name).map(|(_, own)| own);
            for own in listed.chain((!is_hidden).then_some(name)) {
                if module
                    .unit
                    .is_public
                    .get(own)
                    .copied()
                    .unwrap_or(!module.unit.is_private_by_default)
                {
                    add(self.deeper(|| self.owners(&module, own)));
                }
            }
        }
        scope.host.iter().for_each(|host| add(self.owners(host, name)));
        let owners = Owners::from(owners);
        scope.owners.borrow_mut().insert(name.clone(), owners.clone());
        owners
    }

    pub(super) fn owner(&self, name: &Name) -> Option<(Rc<Scope>, Name)> {
        self.owners(&self.scope(), name).first().cloned()
    }

    /// `None` for a procedure that is not an argument. With `is_called`, a list that is no substring
    /// follows the name, so that only an array is a variable.
    pub(super) fn entity(&self, name: &Name, is_called: bool) -> Option<Entity> {
        let scope = self.scope();
        match scope.get(name) {
            None | Some(Entity::Unbound(_)) => {}
            found => return found,
        }
        let entity = match self.owner(name) {
            Some((owner, own)) => match (owner.get(&own), owner.unit.declared.get(&own)) {
                (Some(Entity::Unbound(actual)), _) => self.associate(&owner, &own, &actual),
                (Some(entity), _) => entity,
                (None, Some(declared)) => {
                    let is_procedure = declared.is_external
                        || declared.is_intrinsic
                        || is_called && declared.extents.is_empty();
                    (!is_procedure || declared.obstacle.is_some())
                        .then(|| self.variable_of(&owner, declared))?
                }
                (None, None) => return None,
            },
            None if is_called => return None,
            None => {
                let is_its = |each: &&Rc<Scope>| {
                    each.unit.role != Role::Block
                        && each.unit.role != Role::Module
                        && each.unit.mentions.contains(name)
                };
                let owner = scope.chain().filter(is_its).last().unwrap_or(&scope);
                let is_known = owner.unit.mentions.contains(name)
                    && self.missing_module(owner, name).is_none();
                require!(
                    is_known && self.implicit_type(owner, name).is_some(),
                    "{}",
                    self.undeclared(name)
                );
                let declared = Declaration {
                    name: name.clone(),
                    site: owner.unit.site.clone(),
                    ..Declaration::default()
                };
                owner.get(name).unwrap_or_else(|| self.variable_of(owner, &declared))
            }
        };
        scope.set(name, entity.clone());
        Some(entity)
    }

    fn variable_of(&self, owner: &Rc<Scope>, declared: &Declaration) -> Entity {
        let entity = Entity::Variable(self.within(owner, || self.create(declared)));
        owner.set(&declared.name, entity.clone());
        entity
    }

    pub(super) fn variable(&self, name: &Name) -> View {
        match self.entity(name, false) {
            Some(Entity::Variable(view)) => view,
            _ => refuse!("`{name}` is not a variable here"),
        }
    }

    /// A module without a source, from which this name might come.
    pub(super) fn missing_module(&self, scope: &Rc<Scope>, name: &str) -> Option<Name> {
        let (mut open, mut seen) =
            (Vec::from_iter(scope.chain().map(|scope| &*scope.unit)), Vec::new());
        while let Some(unit) = open.pop() {
            for statement in unit.uses.iter().filter(|each| {
                !each.is_only || each.names.iter().any(|(local, _)| **local == *name)
            }) {
                match self.source.modules.get(&statement.module) {
                    None => return Some(statement.module.clone()),
                    Some(module) if !seen.contains(&&module.name) => {
                        seen.push(&module.name);
                        open.push(module);
                    }
                    Some(_) => {}
                }
            }
        }
        None
    }

    pub(super) fn undeclared(&self, name: &str) -> String {
        match self.missing_module(&self.scope(), name) {
            Some(module) => format!(
                "`{name}` may be from the module `{module}`, which is not among the sources"
            ),
            None => format!(
                "`{name}` is not in the sources, and is not an intrinsic that can be traced"
            ),
        }
    }

    pub(super) fn implicit_type(&self, scope: &Rc<Scope>, name: &str) -> Option<TypeSpec> {
        let letter = name.bytes().next()?;
        let rule = scope
            .chain()
            .flat_map(|scope| &scope.unit.implicit)
            .find(|(first, last, _)| (*first..=*last).contains(&letter));
        let base = if (b'i'..=b'n').contains(&letter) { Base::Integer } else { Base::Real };
        rule.map_or(Some(TypeSpec { base, kind: None, length: None }), |(.., ty)| ty.clone())
    }

    /// The procedure of this name, leaving generic names aside.
    pub(super) fn procedure(&self, scope: &Rc<Scope>, name: &Name) -> Option<Procedure> {
        let mut external = name.clone();
        for (owner, own) in self.owners(scope, name).iter() {
            if let Some(Entity::Procedure(procedure)) = owner.get(own) {
                return Some(procedure);
            } else if let Some(unit) = owner.unit.units.get(own) {
                return Some(Procedure { unit: unit.clone(), host: Some(owner.clone()) });
            } else if let Some(declared) = owner.unit.declared.get(own) {
                external = (!declared.is_intrinsic).then(|| own.clone())?;
                break;
            }
        }
        Some(Procedure { unit: self.source.procedures.get(&external)?.clone(), host: None })
    }

    /// The procedures that a generic name stands for.
    pub(super) fn specifics(&self, name: &Name) -> Vec<Procedure> {
        let owners = self.owners(&self.scope(), name);
        let hides = |(owner, own): &(Rc<Scope>, Name)| {
            !owner.unit.generics.contains_key(own) && !owner.unit.types.contains_key(own)
        };
        let mut found = Vec::new();
        for (owner, own) in owners.iter().take_while(|owner| !hides(owner)) {
            found.extend(
                owner
                    .unit
                    .generics
                    .get(own)
                    .into_iter()
                    .flatten()
                    .filter_map(|specific| self.procedure(owner, specific)),
            );
        }
        found
    }

    /// Whether a compiler would know its value.
    pub(super) fn is_constant(&self, expression: &Expr) -> bool {
        let is_variable = |(owner, own): (Rc<Scope>, Name)| {
            !owner.unit.declared.get(&own).is_some_and(|each| each.is_parameter)
        };
        !expression.any_path(&mut |path| {
            self.owner(&path[0].name).map_or(path[0].lists.is_empty(), is_variable)
        })
    }
}
