//! Runs a kernel's row stages as a block would, with poison in every cell that no link names.

use ebbtide_ir::*;
use ebbtide_kernels::rows::{Backlog, GROUP, Lanes, Link, Place, Row, RowForm, Transfer};
use ebbtide_kernels::{Library, extents};
use fastrand::Rng;
use std::collections::{BTreeSet, HashMap};

const POISON: f64 = -12345.678;

/// Gives every plane but the strips the shape `frame`, so that trims and pads become shifts.
pub fn on_frame(mut sweeps: Sweeps, frame: [usize; 2]) -> Sweeps {
    let is_plane = |plane: &[usize]| plane.len() == 2 && !plane.contains(&1);
    for inst in &mut sweeps.phases[0].first.insts {
        if let Op::Slice(region) | Op::Update { region, .. } = &mut inst.op {
            let (mut spans, y) = (region.to_vec(), region.len() - 2);
            if is_plane(&[spans[y].len, spans[y + 1].len]) {
                spans[y..].copy_from_slice(&frame.map(|extent| (0..extent).into()));
            }
            *region = spans.into();
        }
    }
    for ty in &mut sweeps.tables.types {
        let (layers, plane) = ty.shape.split_at(ty.shape.len().saturating_sub(2));
        if is_plane(plane) {
            *ty = Type::new(ty.dtype, &[layers, &frame].concat());
        }
    }
    sweeps
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Line([f64; GROUP]);

/// A field, with a spare group at both ends of each row, and a spare row at both ends of those.
#[derive(Clone)]
struct Field {
    lanes: Lanes,
    layers: usize,
    groups: usize,
    lines: Vec<Line>,
}

impl Field {
    fn poisoned(lanes: Lanes, [layers, rows, columns]: [usize; 3]) -> Self {
        let groups = columns.div_ceil(GROUP) + 2;
        Self {
            lanes,
            layers,
            groups,
            lines: vec![Line([POISON; GROUP]); (rows + 2) * groups * layers],
        }
    }

    fn row(&mut self, y: usize) -> *mut f64 {
        self.lines.as_mut_ptr().wrapping_add(((y + 1) * self.groups + 1) * self.layers).cast()
    }

    fn cell(&mut self, layer: usize, [y, x]: Cell) -> &mut f64 {
        let at = self.lanes.place(self.layers, layer, ((y + 1) * self.groups + 1) * GROUP + x);
        &mut self.lines[at / GROUP].0[at % GROUP]
    }

    /// Moves these cells out, and leaves poison in all of their groups.
    fn take(&mut self, cells: &BTreeSet<Cell>, made: &[(usize, [usize; 2])]) -> Self {
        let mut taken = self.clone();
        taken.lines.fill(Line([POISON; GROUP]));
        for layer in 0..self.layers {
            cells.iter().for_each(|&cell| *taken.cell(layer, cell) = *self.cell(layer, cell));
            for &(y, [from, to]) in made {
                let columns = from / GROUP * GROUP..to.next_multiple_of(GROUP);
                columns.for_each(|x| *self.cell(layer, [y, x]) = POISON);
            }
        }
        taken
    }
}

type Cell = [usize; 2];

/// One call, and what the interpreter makes of it.
pub struct Call<'a> {
    pub fused: &'a Fused,
    pub tables: &'a Tables,
    pub library: &'a Library,
    pub args: &'a [Array],
    pub expected: &'a [Array],
    pub is_signless: bool,
}

impl Call<'_> {
    /// Returns how many of a quick form's elements were numbers.
    pub fn check(&self, rng: &mut Rng) -> Result<usize, String> {
        let kernel = self.library.row_kernel(self.fused.kernel).unwrap();
        let [_, rows, columns] = self.extents(self.fused.body.results[0]);
        let [above, left] = self.reach();
        let (from, y) = (rng.usize(left..columns - left), rng.usize(above..rows - above - 1));
        let to = rng.usize(from..columns - left) + 1;
        let cells = BTreeSet::from_iter((from..to).flat_map(|x| [[y, x], [y + 1, x]]));

        let mut numbers = 0;
        for (form, is_quick) in [(Some(&kernel.exact), false), (kernel.quick.as_ref(), true)] {
            let Some(form) = form else { continue };
            for is_spoilt in [false, true] {
                let mut args = self.args.to_vec();
                for (arg, _) in
                    args.iter_mut().zip(&form.hides).filter(|(_, hides)| is_spoilt && !**hides)
                {
                    arg.make_mut()
                        .iter_mut()
                        .filter(|_| rng.u8(..50) == 0)
                        .for_each(|x| *x = f64::NAN);
                }
                let mut fields = self.run(form, is_quick, &args, &cells);
                for (index, expected) in self.expected.iter().enumerate() {
                    let field = fields.get_mut(&Place::Output(index)).unwrap();
                    for (layer, &[y, x]) in
                        (0..field.layers).flat_map(|k| cells.iter().map(move |cell| (k, cell)))
                    {
                        let (found, right) = (
                            *field.cell(layer, [y, x]),
                            expected[(layer * rows + y) * columns + x],
                        );
                        let is_allowed = match found.is_nan() {
                            true => right.is_nan() || is_quick || is_spoilt,
                            false => {
                                found.to_bits() == right.to_bits()
                                    || self.is_signless && found == right
                            }
                        };
                        if !is_allowed {
                            return Err(format!(
                                "{found} for {right}, quick: {is_quick}, spoilt: {is_spoilt}"
                            ));
                        }
                        numbers += usize::from(is_quick && !found.is_nan());
                    }
                }
            }
        }
        Ok(numbers)
    }

    fn extents(&self, value: Value) -> [usize; 3] {
        extents(&self.tables[value].shape).unwrap()
    }

    /// How far from the frame's edges the interpreter's zeros may have an effect.
    fn reach(&self) -> [usize; 2] {
        let mut reach: HashMap<Value, [usize; 2]> = HashMap::new();
        for inst in &self.fused.body.insts {
            let along = |axis: usize| {
                let own = match &inst.op {
                    Op::Window { offset } => offset[offset.len() - 2 + axis].unsigned_abs(),
                    _ => 0,
                };
                own + inst
                    .args
                    .iter()
                    .filter_map(|arg| Some(reach.get(arg)?[axis]))
                    .max()
                    .unwrap_or(0)
            };
            reach.insert(inst.outs[0], [0, 1].map(along));
        }
        [0, 1].map(|axis| reach.values().map(|reach| reach[axis]).max().unwrap_or(0))
    }

    /// Makes these cells of each output.
    fn run(
        &self,
        form: &RowForm,
        is_quick: bool,
        args: &[Array],
        cells: &BTreeSet<Cell>,
    ) -> HashMap<Place, Field> {
        let Block { params, results, .. } = &self.fused.body;
        let [_, rows, columns] = self.extents(results[0]);
        let outputs = || (0..results.len()).map(Place::Output);
        let mut needed: HashMap<Place, BTreeSet<Cell>> =
            outputs().map(|place| (place, cells.clone())).collect();
        for &Link { written, read, offset } in
            form.stages.iter().rev().flat_map(|stage| &stage.links)
        {
            let moved = |cell: &Cell| {
                [0, 1].map(|axis| cell[axis].checked_add_signed(offset[axis] as isize).unwrap())
            };
            let cells = Vec::from_iter(needed.entry(written).or_default().iter().map(moved));
            needed.entry(read).or_default().extend(cells);
        }

        let mut fields = HashMap::new();
        for (index, (&param, arg)) in params.iter().zip(args).enumerate() {
            let mut field =
                Field::poisoned(self.library.lanes, [self.extents(param)[0], rows, columns]);
            for &[y, x] in needed.entry(Place::Input(index)).or_default().iter() {
                (0..field.layers)
                    .for_each(|k| *field.cell(k, [y, x]) = arg[(k * rows + y) * columns + x]);
            }
            fields.insert(Place::Input(index), field);
        }
        let temporaries = (0..).map(Place::Temporary).zip(form.temporaries.iter().copied());
        let outputs = outputs().zip(results.iter().map(|&result| self.extents(result)[0]));
        fields.extend(temporaries.chain(outputs).map(|(place, layers)| {
            (place, Field::poisoned(self.library.lanes, [layers, rows, columns]))
        }));

        for (index, stage) in form.stages.iter().enumerate() {
            let written = stage.rows.iter().filter_map(|row| match *row {
                Row::Write(place, ahead) => Some((place, ahead as isize)),
                _ => None,
            });
            let written = Vec::from_iter(written);
            let span = |y: isize| {
                let row = written.iter().flat_map(|&(place, ahead)| {
                    needed[&place].iter().filter(move |cell| cell[0] as isize == y + ahead)
                });
                let row = row.map(|cell| cell[1]);
                Some((y, [row.clone().min()?, row.max()? + 1]))
            };
            let made = Vec::from_iter((-(rows as isize)..rows as isize).filter_map(span));
            let entry = self.library.row_entry(self.fused.kernel, is_quick, index);
            for &(y, [from, to]) in &made {
                let (mut leaving, mut left) =
                    ([Line([y as f64; GROUP]); 9], [Line([-1.0; GROUP]); 9]);
                let (source, target) = (leaving.as_mut_ptr().cast(), left.as_mut_ptr().cast());
                let mut transfer =
                    Transfer { from: source, to: target, lines: 8, next: std::ptr::null_mut() };
                let mut backlog =
                    Backlog { current: &raw mut transfer, pace: 100 * y.unsigned_abs() };
                let mut waste = Vec::new();
                // A stage makes all its rows wherever one is needed, and so may read beyond the frame.
                let pointer = |row: &Row| match *row {
                    Row::Read(place, down) => fields
                        .get_mut(&place)
                        .unwrap()
                        .row((y + down as isize).clamp(0, rows as isize - 1) as usize),
                    Row::Write(place, ahead) => {
                        let field = fields.get_mut(&place).unwrap();
                        match usize::try_from(y + ahead as isize) {
                            Ok(y) if y < rows => field.row(y),
                            _ => {
                                waste.push(field.clone());
                                waste.last_mut().unwrap().row(0)
                            }
                        }
                    }
                    Row::Whole(index) => args[index].as_ptr().cast_mut(),
                    Row::Ahead(_) => std::ptr::null_mut(),
                    Row::Backlog => (&raw mut backlog).cast(),
                };
                let pointers = Vec::from_iter(stage.rows.iter().map(pointer));
                let mut scratch = vec![Line([POISON; GROUP]); stage.scratch.div_ceil(GROUP) + 1];
                let numbers = self.fused.numbers.as_ptr();
                // SAFETY: a spare row is longer than the kernel reaches.
                unsafe {
                    entry(
                        pointers.as_ptr(),
                        from as isize,
                        to as isize,
                        numbers,
                        scratch.as_mut_ptr().cast(),
                    )
                };
                assert_eq!(scratch.last().unwrap().0, [POISON; GROUP], "it overruns its scratch");
                let copied = 8 - transfer.lines;
                let drains = stage.rows.contains(&Row::Backlog);
                assert_eq!(copied > 0, from < to && drains);
                for (nth, line) in left.iter().enumerate() {
                    assert_eq!(line.0, [if nth < copied { y as f64 } else { -1.0 }; GROUP]);
                }
            }
            for (place, ahead) in written {
                let field = fields.get_mut(&place).unwrap();
                let within = |&(y, span): &(isize, _)| {
                    Some((usize::try_from(y + ahead).ok().filter(|&y| y < rows)?, span))
                };
                let made = Vec::from_iter(made.iter().filter_map(within));
                let taken = field.take(&needed[&place], &made);
                assert!(
                    field.lines.iter().all(|line| line.0 == [POISON; GROUP]),
                    "it writes other groups"
                );
                *field = taken;
            }
        }
        fields
    }
}
