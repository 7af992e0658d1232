//! Which pointers an omitted procedure may move, and which arrays it may allocate anew.

use crate::memory::Type;
use crate::read::syntax::*;
use crate::run::calls::Procedure;
use crate::run::{Layout, Machine};
use rustc_hash::FxHashSet;

/// What a procedure may do to pointers and allocatables themselves.
#[derive(Default)]
pub(super) struct Moves {
    /// Those that may get other storage, variables and components alike, by their declared names.
    pub names: FxHashSet<Name>,
    /// Whether any may get lower bounds other than 1.
    pub has_bounds: bool,
    /// Dummy arguments, each with what it is given.
    pub aliases: Vec<(Name, Name)>,
}

impl Machine {
    /// The name under which the last part of a path is declared.
    fn declared_name(&self, path: &Path) -> Name {
        let name = &path[path.len() - 1].name;
        self.owner(name).filter(|_| path.len() == 1).map_or(name.clone(), |(_, own)| own)
    }

    /// The declaration of a path's last part, if that is a pointer or an allocatable as a whole.
    fn slot_at(&self, path: &Path) -> Option<Declaration> {
        let (last, before) = path.split_last().filter(|(last, _)| last.lists.is_empty())?;
        if before.is_empty() {
            let (owner, own) = self.owner(&last.name)?;
            return owner.unit.declared.get(&own).filter(|each| each.is_slot()).cloned();
        }
        match &self.record_at(before)?.components.iter().find(|x| x.name == last.name)?.ty {
            Type::Slot(slot) => Some(slot.declaration.clone()),
            _ => None,
        }
    }

    pub(super) fn note_moved_arguments(
        &self,
        moves: &mut Moves,
        procedures: &[Procedure],
        segment: &Segment,
    ) {
        // Without a source, only a procedure with an interface can be given a pointer itself.
        let is_unseen = procedures.is_empty()
            && (self.owner(&segment.name).is_some()
                || self.missing_module(&self.scope(), &segment.name).is_some());
        for (at, Argument { keyword, value }) in segment.lists.iter().take(1).flatten().enumerate()
        {
            let Expr::Path(path) = value else { continue };
            let name = self.declared_name(path);
            for Procedure { unit, .. } in procedures {
                let dummy = keyword.as_ref().or(unit.dummies.get(at));
                let dummy = dummy
                    .filter(|&dummy| unit.declared.get(dummy).is_some_and(Declaration::is_slot));
                moves.aliases.extend(dummy.map(|dummy| (dummy.clone(), name.clone())));
            }
            let is_pointer = || self.slot_at(path).is_some_and(|slot| slot.is_pointer);
            if &*segment.name == "move_alloc" || is_unseen && is_pointer() {
                moves.names.insert(name);
                moves.has_bounds = true;
            }
        }
    }

    /// For an object that is replaced as a whole.
    pub(super) fn note_moved_components(&self, moves: &mut Moves, layout: &Layout) {
        for component in &layout.components {
            match &component.ty {
                Type::Record(inner) => self.note_moved_components(moves, inner),
                Type::Slot(_) => {
                    moves.names.insert(component.name.clone());
                    moves.has_bounds = true;
                }
                _ => {}
            }
        }
    }

    pub(super) fn note_moves(&self, moves: &mut Moves, action: &Action) {
        let has_lower_bound = |path: &Path| {
            let is_given = |each: &Argument| matches!(&each.value, Expr::Range(parts) if parts[0] != Some(Expr::integer(1)));
            path[path.len() - 1].lists.iter().flatten().any(is_given)
        };
        // Only a whole variable hands its bounds on.
        let may_have_bounds = |value: &Expr| {
            let Expr::Path(path) = value else { return false };
            let has_range =
                |each: &Declaration| each.extents.iter().any(|x| matches!(x, Expr::Range(_)));
            path[path.len() - 1].lists.is_empty()
                && self.owner(&path[0].name).is_none_or(|(owner, own)| {
                    path.len() > 1 || owner.unit.declared.get(&own).is_none_or(has_range)
                })
        };
        match action {
            Action::Point(path, target) => {
                moves.names.insert(self.declared_name(path));
                moves.has_bounds |= *target != Expr::Null;
            }
            Action::Allocate(_, paths, options) | Action::Deallocate(paths, options) => {
                moves.names.extend(paths.iter().map(|path| self.declared_name(path)));
                let like = keyword(options, "source").or(keyword(options, "mold"));
                moves.has_bounds |=
                    paths.iter().any(has_lower_bound) || like.is_some_and(may_have_bounds);
            }
            Action::Assign(path, value) => {
                let layout = self.record_at(path);
                layout.iter().for_each(|layout| self.note_moved_components(moves, layout));
                let may_differ = |slot: &Declaration| match slot.extents.len() {
                    0 => slot
                        .ty
                        .as_ref()
                        .is_some_and(|ty| matches!(ty.base, Base::Class(_) | Base::Character)),
                    _ => self.may_be_an_array(value),
                };
                if self.slot_at(path).is_some_and(|slot| slot.is_allocatable && may_differ(&slot)) {
                    moves.names.insert(self.declared_name(path));
                    moves.has_bounds |= may_have_bounds(value);
                }
            }
            _ => {}
        }
    }
}
