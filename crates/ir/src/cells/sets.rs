//! Sets of the cells of a plane. A program's values share a few, so each is made and held only once.

use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::Arc;

/// Rows and columns.
pub type Plane = [usize; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Set(usize);

impl Set {
    pub const NONE: Self = Self(0);
    /// Of any plane.
    pub const ALL: Self = Self(1);
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Making {
    /// A bit for each of the four ways to be in the two sets or not.
    Merge(u8, Set, Set),
    Window(Set, Plane, Plane, [isize; 2]),
}

pub struct Sets {
    /// The row-major cells at which each set's runs begin and end, in turn.
    turns: Vec<Arc<[usize]>>,
    names: FxHashMap<Arc<[usize]>, Set>,
    made: FxHashMap<Making, Set>,
}

impl Default for Sets {
    fn default() -> Self {
        let (turns, names, made) = Default::default();
        let mut sets = Self { turns, names, made };
        sets.named(vec![]);
        sets.named(vec![0, usize::MAX]);
        sets
    }
}

impl Sets {
    fn named(&mut self, turns: Vec<usize>) -> Set {
        *self.names.entry(turns.into()).or_insert_with_key(|turns| {
            self.turns.push(turns.clone());
            Set(self.turns.len() - 1)
        })
    }

    /// The runs must be in order.
    pub fn of_runs(&mut self, runs: impl IntoIterator<Item = Range<usize>>) -> Set {
        let mut turns = Vec::new();
        for run in runs.into_iter().filter(|run| !run.is_empty()) {
            match turns.last_mut() {
                Some(end) if *end >= run.start => *end = run.end,
                _ => turns.extend([run.start, run.end]),
            }
        }
        self.named(turns)
    }

    pub fn of_cells(&mut self, cells: impl IntoIterator<Item = usize>) -> Set {
        let mut cells = Vec::from_iter(cells);
        cells.sort_unstable();
        self.of_runs(cells.into_iter().map(|cell| cell..cell + 1))
    }

    pub fn rectangle(&mut self, plane: Plane, [rows, columns]: [Range<usize>; 2]) -> Set {
        let corner = [rows.start, columns.start].map(|at| -(at as isize));
        self.window(Set::ALL, [rows.len(), columns.len()], plane, corner)
    }

    pub fn whole(&mut self, plane: Plane) -> Set {
        self.window(Set::ALL, plane, plane, [0; 2])
    }

    pub fn runs(&self, set: Set) -> impl Iterator<Item = Range<usize>> {
        self.turns[set.0].as_chunks().0.iter().map(|&[from, to]| from..to)
    }

    pub fn has(&self, set: Set, cell: usize) -> bool {
        self.turns[set.0].partition_point(|&turn| turn <= cell) % 2 == 1
    }

    pub fn and(&mut self, a: Set, b: Set) -> Set {
        self.merge(0b1000, a, b)
    }

    pub fn or(&mut self, a: Set, b: Set) -> Set {
        self.merge(0b1110, a, b)
    }

    pub fn without(&mut self, a: Set, b: Set) -> Set {
        self.merge(0b0010, a, b)
    }

    fn merge(&mut self, table: u8, a: Set, b: Set) -> Set {
        self.once(Making::Merge(table, a, b), |this| {
            let (mut rest, mut inside, mut turns) = ([a, b].map(|x| &*this.turns[x.0]), 0, vec![]);
            while let Some(&at) = rest.iter().filter_map(|turns| turns.first()).min() {
                for (side, turns) in rest.iter_mut().enumerate() {
                    if turns.first() == Some(&at) {
                        (*turns, inside) = (&turns[1..], inside ^ 1 << side);
                    }
                }
                if usize::from(table >> inside & 1) != turns.len() % 2 {
                    turns.push(at);
                }
            }
            this.named(turns)
        })
    }

    /// The cells in which a window takes one of these.
    pub fn window(&mut self, set: Set, from: Plane, to: Plane, offset: [isize; 2]) -> Set {
        self.once(Making::Window(set, from, to, offset), |this| {
            let (mut runs, width) = (Vec::new(), from[1]);
            let column = |x: usize| (x as isize - offset[1]).clamp(0, to[1] as isize) as usize;
            for Range { mut start, end } in this.runs(set) {
                while start < end.min(from[0] * width) {
                    let (y, x) = (start / width, start % width);
                    let len = (end - start).min(width - x);
                    if let Some(row) = y.checked_add_signed(-offset[0]).filter(|&row| row < to[0]) {
                        runs.push(row * to[1] + column(x)..row * to[1] + column(x + len));
                    }
                    start += len;
                }
            }
            this.of_runs(runs)
        })
    }

    /// The cells that lie any of these distances from the set, along an axis.
    pub fn smeared(
        &mut self,
        set: Set,
        plane: Plane,
        axis: usize,
        distances: impl Iterator<Item = isize>,
    ) -> Set {
        distances.fold(Set::NONE, |all, by| {
            let moved = self.window(set, plane, plane, if axis == 0 { [by, 0] } else { [0, by] });
            self.or(all, moved)
        })
    }

    fn once(&mut self, making: Making, make: impl FnOnce(&mut Self) -> Set) -> Set {
        if let Some(&set) = self.made.get(&making) {
            return set;
        }
        let set = make(self);
        self.made.insert(making, set);
        set
    }
}
