//! Grids and their gauges.

use crate::comm::Comm;
use crate::control::call;
use crate::operand::{Export, Leaf, Operand, carried};
use crate::site::{Answer, attempt, refuse, traced, unknown};
use crate::trace::Input;
use ebbtide_model::{self as model, GridOptions, Mask, Point, Traced};
use numpy::PyReadonlyArray1;
use pyo3::prelude::*;

fn point(name: &str) -> Point {
    match name {
        "centre" => Point::Centre,
        "east" => Point::East,
        "north" => Point::North,
        "corner" => Point::Corner,
        _ => refuse(&format!("a cell's points are centre, east, north and corner, not '{name}'")),
    }
}

#[derive(FromPyObject)]
enum Wet<'py> {
    Input(PyRef<'py, Input>),
    Cells(PyReadonlyArray1<'py, bool>),
}

#[pyclass(frozen)]
pub struct Grid(model::Grid);

#[pymethods]
impl Grid {
    #[new]
    fn new(
        py: Python,
        comm: &Comm,
        shape: [usize; 2],
        halo: usize,
        periodic: [bool; 2],
        wet: Option<Wet>,
        exchange_every: Option<u8>,
    ) -> PyResult<Self> {
        let wet = match &wet {
            Some(Wet::Input(input)) => Some(Mask::Input(&input.0)),
            Some(Wet::Cells(cells)) => Some(Mask::Cells(cells.as_slice()?)),
            None => None,
        };
        let options = GridOptions { halo, periodic, wet, exchange_every };
        attempt(py, || Self(model::Grid::new(&comm.0, shape, options)))
    }

    fn tile(&self, rank: usize) -> Option<[[usize; 2]; 2]> {
        let tile = self.0.tiles().get(rank)?;
        Some([&tile.y, &tile.x].map(|cells| [cells.start, cells.end]))
    }

    fn owner(&self, y: usize, x: usize) -> Option<usize> {
        self.0.owner(y, x)
    }

    fn indices(&self, py: Python) -> Answer {
        traced(py, || self.0.indices().to_vec())
    }

    fn read(
        &self,
        py: Python,
        input: &Input,
        record: Option<Operand>,
        fill: Option<Operand>,
    ) -> Answer {
        let value = |x: Option<Operand>| x.map(Traced::from);
        traced(py, || self.0.read_region(&input.0, value(record), value(fill)))
    }

    fn exchange(&self, py: Python, fields: Vec<Operand>) -> Answer {
        traced(py, || self.0.exchange(&Operand::all(&fields)))
    }

    fn time_loop(&self, py: Python, steps: u64, state: Vec<Leaf>, step: Bound<PyAny>) -> Answer {
        traced(py, || {
            self.0.time_loop(steps, carried(state), |state, n| carried(call(&step, (state, n))))
        })
    }

    fn at(&self, py: Python, padded: Operand, y: isize, x: isize) -> Answer {
        traced(py, || self.0.at(padded.get(), y, x))
    }

    fn sample(&self, py: Python, field: Operand, y: Operand, x: Operand) -> Answer {
        traced(py, || self.0.sample(field.get(), y.get(), x.get()))
    }

    fn average(&self, py: Python, padded: Operand, from: &str, to: &str) -> Answer {
        traced(py, || self.0.average(padded.get(), point(from), point(to)))
    }

    fn difference(&self, py: Python, padded: Operand, from: &str, to: &str) -> Answer {
        traced(py, || self.0.difference(padded.get(), point(from), point(to)))
    }

    /// The methods that take only a field.
    fn apply(&self, py: Python, name: &str, field: Operand) -> Answer {
        attempt(py, || match name {
            "interior" => self.0.interior(field.get()).export(py),
            "sum" => self.0.sum(field.get()).export(py),
            "sum along y" => self.0.sum_along(field.get(), 0).export(py),
            "sum along x" => self.0.sum_along(field.get(), 1).export(py),
            "min" => self.0.min(field.get()).export(py),
            "max" => self.0.max(field.get()).export(py),
            _ => unknown(name),
        })?
    }

    fn record_adjoint(&self, py: Python, name: &str, field: Operand, every: u64) -> Answer {
        traced(py, || self.0.record_adjoint(name, field.get(), every))
    }

    fn record(&self, py: Python, name: &str, field: Operand) -> Answer {
        traced(py, || self.0.record(name, field.get()))
    }

    fn gauges(&self, py: Python, y: Vec<usize>, x: Vec<usize>) -> PyResult<Gauges> {
        let cells: Vec<_> = y.into_iter().zip(x).map(Into::into).collect();
        attempt(py, || Gauges(self.0.gauges(&cells)))
    }

    fn bilinear_gauges(&self, py: Python, y: Vec<f64>, x: Vec<f64>, on: &str) -> PyResult<Gauges> {
        let positions: Vec<_> = y.into_iter().zip(x).map(Into::into).collect();
        attempt(py, || Gauges(self.0.bilinear_gauges(&positions, point(on))))
    }
}

#[pyclass(frozen)]
pub struct Gauges(model::Gauges);

#[pymethods]
impl Gauges {
    #[getter]
    fn own(&self) -> &[usize] {
        self.0.own()
    }

    fn sample(&self, py: Python, field: Operand) -> Answer {
        traced(py, || self.0.sample(field.get()))
    }

    fn each(&self, py: Python, function: &str, args: Vec<Operand>, result: Operand) -> Answer {
        traced(py, || {
            self.0.each(function, &Vec::from_iter(args.iter().map(Operand::get)), result.get())
        })
    }

    fn collect(&self, py: Python, samples: Operand) -> Answer {
        traced(py, || self.0.collect_samples(samples.get()))
    }

    fn record(&self, py: Python, name: &str, samples: Operand) -> Answer {
        traced(py, || self.0.record(name, samples.get()))
    }
}
