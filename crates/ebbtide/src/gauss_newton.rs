//! The Gauss-Newton matrix of the cells that a calibration may change.

use crate::side_by_side::side_by_side;
use crate::{Client, Error, Linearization, Product, Result, Tensor, Tensors, Watch};
use ebbtide_calibration::{Controls, Heed, NeedsAllModes, Posterior};
use std::cell::RefCell;
use std::sync::Arc;

/// For each input in turn, which of its cells are free. A *vector* holds those cells, end to end.
pub type Free = Vec<(Arc<str>, Vec<bool>)>;

pub struct GaussNewton {
    /// One for each event, whose matrices are added up.
    compared: Vec<Linearization>,
    uncompared: Vec<Linearization>,
    free: Free,
}

impl GaussNewton {
    /// At a vector of values. The other cells keep those of `model`.
    pub fn new(model: &Linearization, free: Free, values: &[f64]) -> Result<Self> {
        Self::of_events(&[model], free, values)
    }

    /// The same for the sum of several models' misfits.
    pub fn of_events(models: &[&Linearization], free: Free, values: &[f64]) -> Result<Self> {
        let moved = models.iter().map(|model| model.at(unpack(model, &free, values, |kept| kept)?));
        let compared: Vec<_> = moved.collect::<Result<_>>()?;
        let uncompared = compared.iter().map(Linearization::uncompared).collect::<Result<_>>()?;
        Ok(Self { compared, uncompared, free })
    }

    /// It is not compared with other ranks, since it only steers a search.
    pub fn multiply(&self, client: &Client, direction: &[f64], watch: Watch) -> Result<Vec<f64>> {
        Ok(self.products(&self.uncompared, client, &[direction.to_vec()], watch)?.remove(0))
    }

    /// Its products run side by side. If the model is not proved, the first is compared.
    pub fn posterior(
        &self,
        client: &Client,
        controls: Arc<Controls>,
        modes: usize,
        watch: Watch,
    ) -> Result<Posterior> {
        self.posterior_heeding(client, controls, modes, watch, &mut || Ok(()))
    }

    /// The same, for a caller that may not want to wait for the eigenvalues of many cells.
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
        for model in &self.uncompared {
            let (model, names, has_all) = model.with_residuals_shown()?;
            are_all &= has_all;
            if names.is_empty() {
                continue;
            }
            let vectors = directions.iter().map(|x| unpack(&model, &self.free, x, |_| 0.0));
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
        let each = side_by_side(events, watch, |model, watch| {
            self.of_one(model, client, directions, watch)
        })?;
        let add = |mut sums: Vec<Vec<f64>>, more: Vec<Vec<f64>>| {
            sums.iter_mut().flatten().zip(more.iter().flatten()).for_each(|(sum, x)| *sum += x);
            sums
        };
        each.into_iter().reduce(add).ok_or_else(|| Error::Input("there are no events".into()))
    }

    fn of_one(
        &self,
        model: &Linearization,
        client: &Client,
        directions: &[Vec<f64>],
        watch: Watch,
    ) -> Result<Vec<Vec<f64>>> {
        let vectors =
            directions.iter().map(|direction| unpack(model, &self.free, direction, |_| 0.0));
        let outcomes = model.multiply_all(
            client,
            &Product::GaussNewton,
            vectors.collect::<Result<_>>()?,
            watch,
        )?;
        let pack = |fields: &Tensors| {
            let cells =
                self.free.iter().flat_map(|(name, free)| fields[name].elements.iter().zip(free));
            cells.filter_map(|(&x, &is_free)| is_free.then_some(x)).collect()
        };
        Ok(outcomes.iter().map(|outcome| pack(&outcome.gradient)).collect())
    }
}

/// Whole fields from a vector. `other` gives each cell that is not free, from the model's value there.
fn unpack(
    model: &Linearization,
    free: &Free,
    vector: &[f64],
    other: fn(f64) -> f64,
) -> Result<Tensors> {
    let mut vector = vector.iter().copied();
    let field = |(name, free): &(Arc<str>, Vec<bool>)| {
        let Tensor { shape, elements } =
            model.problem.inputs.get(name).filter(|x| x.elements.len() == free.len())?;
        let cell =
            |(&x, &is_free): (&f64, &bool)| if is_free { vector.next() } else { Some(other(x)) };
        let elements = elements.iter().zip(free).map(cell).collect::<Option<_>>()?;
        Some((name.clone(), Tensor { shape: shape.clone(), elements }))
    };
    let fields = free.iter().map(field).collect::<Option<_>>().filter(|_| vector.len() == 0);
    fields.ok_or_else(|| Error::Input("the vector does not fit the inputs' free cells".into()))
}

impl From<NeedsAllModes> for Error {
    fn from(error: NeedsAllModes) -> Self {
        Self::Input(error.to_string())
    }
}
