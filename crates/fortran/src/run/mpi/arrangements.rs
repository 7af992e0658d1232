//! MPI's communicators and datatypes.

use super::{Arguments, Datatype, FIRST_DERIVED_TYPE, PROC_NULL, Team, UNDEFINED};
use crate::halt::{refuse, require};
use crate::run::Machine;
use ebbtide_model::Comm;
use rustc_hash::FxHashMap;

impl Machine {
    pub(super) fn arrangement(&self, name: &str, a: Arguments) -> Option<usize> {
        let add_team = |at: usize, make: &dyn Fn(&Comm) -> Option<Comm>, grid: Vec<(i64, bool)>| {
            self.require_once("the making of a communicator");
            self.graph().perform(&self.memory.take_effects(None));
            ebbtide_model::set_site(&self.site());
            let made = make(&a.team(0).comm).map(|comm| {
                let teams = &mut self.messages.borrow_mut().teams;
                teams.push(Team { comm, grid }.into());
                teams.len() as i64
            });
            a.set(at, made.unwrap_or(0));
            at + 1
        };
        let add_type = |old: usize, items: &mut dyn Iterator<Item = i64>, extent: i64| {
            let handle = a.integer(old);
            let known =
                self.messages.borrow().types.get((handle - FIRST_DERIVED_TYPE) as usize).cloned();
            let inner = known.unwrap_or(Datatype { base: handle, places: vec![0], extent: 1 });
            let places = Vec::from_iter(
                items
                    .flat_map(|item| {
                        inner.places.iter().map(move |place| item * inner.extent + place)
                    })
                    .inspect(|_| _ = self.graph().spend(1)),
            );
            require!(
                places.iter().all(|&place| place >= 0),
                "a datatype with a negative stride cannot be traced"
            );
            let new = Datatype { base: inner.base, places, extent: extent * inner.extent };
            let mut messages = self.messages.borrow_mut();
            let at = messages
                .types
                .iter()
                .position(|each| {
                    (each.base, &each.places, each.extent) == (new.base, &new.places, new.extent)
                })
                .unwrap_or(messages.types.len());
            if at == messages.types.len() {
                messages.types.push(new);
            }
            drop(messages);
            a.set(old + 1, FIRST_DERIVED_TYPE + at as i64);
            old + 2
        };
        let coordinates = |team: &Team, mut rank: i64| {
            let mut found =
                Vec::from_iter(team.grid.iter().rev().map(|&(len, _)| (rank % len, rank /= len).0));
            found.reverse();
            found
        };
        let rank_at = |team: &Team, place: &[i64]| {
            let along = |rank: i64, (&at, &(len, wraps)): (&i64, &(i64, bool))| {
                (wraps || (0..len).contains(&at)).then(|| rank * len + at.rem_euclid(len))
            };
            place.iter().zip(&team.grid).try_fold(0, along).unwrap_or(PROC_NULL)
        };
        Some(match name {
            "comm_dup" => add_team(1, &|comm| Some(comm.dup()), a.team(0).grid.clone()),
            "comm_split" => add_team(
                3,
                &|comm| {
                    comm.split(
                        Some(a.integer(1)).filter(|&colour| colour != UNDEFINED),
                        a.integer(2),
                    )
                },
                Vec::new(),
            ),
            "cart_create" => {
                let grid = Vec::from_iter(
                    a.integers(2, a.integer(1))
                        .into_iter()
                        .zip(a.integers(3, a.integer(1)).into_iter().map(|wraps| wraps != 0)),
                );
                let size = grid
                    .iter()
                    .try_fold(1i64, |size, &(len, _)| size.checked_mul(len).filter(|_| len > 0));
                require!(
                    size == Some(a.team(0).comm.size() as i64),
                    "a Cartesian communicator must have all the ranks"
                );
                add_team(5, &|comm| Some(comm.dup()), grid)
            }
            "dims_create" => {
                a.set_all(
                    2,
                    &balanced(a.integer(0), a.integers(2, a.integer(1)))
                        .unwrap_or_else(|| refuse!("these extents do not divide the ranks")),
                );
                3
            }
            "cart_coords" => {
                a.set_all(3, &coordinates(&a.team(0), a.integer(1)));
                4
            }
            "cart_rank" => {
                a.set(2, rank_at(&a.team(0), &a.integers(1, a.team(0).grid.len() as i64)));
                3
            }
            "cart_shift" => {
                let (team, direction, by) = (a.team(0), a.integer(1) as usize, a.integer(2));
                for (at, by) in [(3, -by), (4, by)] {
                    let mut place = coordinates(&team, team.comm.rank() as i64);
                    *place
                        .get_mut(direction)
                        .unwrap_or_else(|| refuse!("this communicator has no such dimension")) +=
                        by;
                    a.set(at, rank_at(&team, &place));
                }
                5
            }
            "type_contiguous" => add_type(1, &mut (0..a.integer(0)), a.integer(0)),
            "type_vector" => {
                let [count, len, stride] = [0, 1, 2].map(|at| a.integer(at));
                add_type(
                    3,
                    &mut (0..count).flat_map(|block| block * stride..block * stride + len),
                    (count - 1) * stride + len,
                )
            }
            _ => return None,
        })
    }
}

/// Fills the extents that are zero, as near to each other as they can be and the largest first.
fn balanced(ranks: i64, mut extents: Vec<i64>) -> Option<Vec<i64>> {
    fn factors(
        left: i64,
        count: usize,
        most: i64,
        known: &mut FxHashMap<(i64, usize, i64), Option<Vec<i64>>>,
    ) -> Option<Vec<i64>> {
        if count == 0 {
            return (left == 1).then(Vec::new);
        } else if let Some(found) = known.get(&(left, count, most)) {
            return found.clone();
        }
        let found = (1..=most.min(left)).filter(|first| left % first == 0).find_map(|first| {
            Some([vec![first], factors(left / first, count - 1, first, known)?].concat())
        });
        known.insert((left, count, most), found.clone());
        found
    }
    let fixed = extents
        .iter()
        .filter(|&&len| len != 0)
        .try_fold(1i64, |all, &len| all.checked_mul(len).filter(|_| len > 0))?;
    let free = extents.iter().filter(|&&len| len == 0).count();
    (ranks % fixed == 0 && ranks <= 1 << 20 && free < 16).then_some(())?;
    let mut found = factors(ranks / fixed, free, ranks, &mut FxHashMap::default())?.into_iter();
    extents.iter_mut().filter(|len| **len == 0).for_each(|len| *len = found.next().unwrap_or(1));
    Some(extents)
}
