//! The Gauss-Newton matrix of the cells that a calibration may change.

use crate::side_by_side::{in_member, side_by_side};
use crate::{Client, Error, Linearization, Product, Result, Tensor, Tensors, Watch};
use ebbtide_calibration::vector::add_up;
use ebbtide_calibration::{Controls, Heed, NeedsAllModes, Posterior};
use std::cell::RefCell;
use std::sync::Arc;

/// For each input in turn, which of its cells are free. A *vector* holds those cells, end to end.
pub type Free = Vec<(Arc<str>, Vec<bool>)>;

pub struct GaussNewton {
    /// One for each event, whose matrices are added up.
    compared: Vec<Linearization>,
    uncompared: Vec<Linearization>,
    cells: Cells,
    values: Vec<f64>,
}

/// With the event that each input is the own of, unless all share it.
struct Cells(Free, Vec<Option<usize>>);

impl GaussNewton {
    /// At a vector of values. The other cells keep those of `model`.
    pub fn new(model: &Linearization, free: Free, values: &[f64]) -> Result<Self> {
        Self::of_events(&[model], free, values)
    }

    /// The same for the sum of several models' misfits.
    pub fn of_events(models: &[&Linearization], free: Free, values: &[f64]) -> Result<Self> {
        let owners = vec![None; free.len()];
        Self::of_members(models, free, owners, values)
    }

    /// The same, where each input of `free` is shared, or is the own of the model with some number.
    pub fn of_members(
        models: &[&Linearization],
        free: Free,
        owners: Vec<Option<usize>>,
        values: &[f64],
    ) -> Result<Self> {
        let cells = Cells(free, owners);
        let moved = models.iter().enumerate();
        let moved = moved
            .map(|(number, model)| model.at(cells.unpack(number, model, values, |kept| kept)?));
        let compared: Vec<_> = moved.collect::<Result<_>>()?;
        let uncompared = compared.iter().map(Linearization::uncompared).collect::<Result<_>>()?;
        Ok(Self { compared, uncompared, cells, values: values.into() })
    }

    /// It is not compared with other ranks, since it only steers a search.
    pub fn multiply(&self, client: &Client, direction: &[f64], watch: Watch) -> Result<Vec<f64>> {
        Ok(self.products(&self.uncompared, client, &[direction.to_vec()], watch)?.remove(0))
    }

    /// Its products run side by side. If the model is not proved, the first is compared. It is refused
    /// if a bound is near enough to narrow an error bar.
    pub fn posterior(
        &self,
        client: &Client,
        controls: Arc<Controls>,
        modes: usize,
        watch: Watch,
    ) -> Result<Posterior> {
        let found = self.posterior_heeding(client, controls, modes, watch, &mut || Ok(()))?;
        match found.near_bounds(&self.values) {
            0 => Ok(found),
            count => Err(Error::Input(format!(
                "{count} of the values lie within {} standard deviations of their bounds, so their \
                 error bars are not a Gaussian's. Controls without bounds give wider ones",
                Posterior::FAR
            ))),
        }
    }

    /// The same, for a caller that may not want to wait for the eigenvalues of many cells. It leaves
    /// [`Posterior::near_bounds`] to that caller.
    pub fn posterior_heeding(
        &self,
        client: &Client,
        controls: Arc<Controls>,
        modes: usize,
        watch: Watch,
        heed: Heed<Error>,
    ) -> Result<Posterior> {
        let (mut compared, watch) = (1, RefCell::new(watch));
        let tangents =
            &mut |directions: Vec<_>| self.tangents(client, &directions, *watch.borrow_mut());
        Posterior::new(controls, modes, heed, tangents, |directions| {
            let watch = &mut **watch.borrow_mut();
            // Going first, it also compiles the kernels for all.
            let (first, rest) = directions.split_at(std::mem::take(&mut compared));
            let mut products = self.products(&self.compared, client, first, watch)?;
            products.extend(self.products(&self.uncompared, client, rest, watch)?);
            Ok(products)
        })
    }

    /// Those of all the events' residuals, end to end, for each direction, and whether none is left out.
    fn tangents(
        &self,
        client: &Client,
        directions: &[Vec<f64>],
        watch: Watch,
    ) -> Result<(Vec<Vec<f64>>, bool)> {
        let (mut tangents, mut are_all) = (vec![Vec::new(); directions.len()], true);
        for (number, model) in self.uncompared.iter().enumerate() {
            let (model, names, has_all) = model.with_residuals_shown()?;
            are_all &= has_all;
            if names.is_empty() {
                continue;
            }
            let vectors = directions.iter().map(|x| self.cells.unpack(number, &model, x, |_| 0.0));
            let (product, vectors) = (Product::Jvp(Some(names)), vectors.collect::<Result<_>>()?);
            let outcomes = model.multiply_all(client, &product, vectors, watch)?;
            for (all, outcome) in tangents.iter_mut().zip(outcomes) {
                all.extend(outcome.outputs.values().flat_map(|x| x.elements.iter()));
            }
        }
        Ok((tangents, are_all))
    }

    fn products(
        &self,
        events: &[Linearization],
        client: &Client,
        directions: &[Vec<f64>],
        watch: Watch,
    ) -> Result<Vec<Vec<f64>>> {
        if events.is_empty() {
            return Err(Error::Input("there are no events".into()));
        }
        let count = events.len();
        let each = side_by_side(directions.len() * count, watch, |job, watch| {
            let (number, model) = (job % count, &events[job % count]);
            let vector = self.cells.unpack(number, model, &directions[job / count], |_| 0.0)?;
            let outcome = model.multiply(client, &Product::GaussNewton, vector, watch);
            Ok(self.cells.pack(number, &outcome.map_err(in_member(number, count))?.gradient))
        })?;
        Ok(each.chunks(count).map(add_up).collect())
    }
}

impl Cells {
    /// Each input's name, if an event has it, and its free cells.
    fn of(&self, event: usize) -> impl Iterator<Item = (Option<&Arc<str>>, &[bool])> {
        self.0.iter().zip(&self.1).map(move |((name, free), owner)| {
            (owner.is_none_or(|owner| owner == event).then_some(name), &free[..])
        })
    }

    /// With zeros for the other events' own inputs.
    fn pack(&self, event: usize, fields: &Tensors) -> Vec<f64> {
        let cells = self.of(event).flat_map(|(name, free)| {
            let field = name.map(|name| &fields[name].elements);
            (0..free.len()).filter(|&i| free[i]).map(move |i| field.map_or(0.0, |field| field[i]))
        });
        cells.collect()
    }

    /// An event's whole fields from a vector. `other` gives each cell that is not free, from the
    /// model's value there.
    fn unpack(
        &self,
        event: usize,
        model: &Linearization,
        mut vector: &[f64],
        other: fn(f64) -> f64,
    ) -> Result<Tensors> {
        let unfit = || Error::Input("the vector does not fit the inputs' free cells".into());
        let mut fields = Tensors::new();
        for (name, free) in self.of(event) {
            let count = free.iter().filter(|&&is_free| is_free).count();
            let mut own = vector.split_off(..count).ok_or_else(unfit)?.iter().copied();
            let Some(name) = name else { continue };
            let input = model.problem.inputs.get(name).filter(|x| x.elements.len() == free.len());
            let Tensor { shape, elements } = input.ok_or_else(unfit)?;
            let cell =
                |(&x, &is_free): (&f64, &bool)| if is_free { own.next() } else { Some(other(x)) };
            let elements = elements.iter().zip(free).map_while(cell).collect();
            fields.insert(name.clone(), Tensor { shape: shape.clone(), elements });
        }
        if vector.is_empty() { Ok(fields) } else { Err(unfit()) }
    }
}

impl From<NeedsAllModes> for Error {
    fn from(error: NeedsAllModes) -> Self {
        Self::Input(error.to_string())
    }
}
