//! What a model may require of inputs that need not shape its program. `tracing/requirements.py` asks
//! the same of any file, and this asks it of the plain arrays of an `.npz`, with no Python.

use super::npz::Archive;
use crate::{Error, Result, Tensor};

/// In metres, which is more than any tide or surge.
const HIGHEST_LEVEL: f64 = 30.0;
const MOST_DEGREES: f64 = 720.0;

pub fn sea_levels(archive: &Archive, name: &str) -> Result<()> {
    let levels = archive.array(name)?.into_iter().flat_map(|array| array.elements);
    match levels.map(f64::abs).fold(0.0, f64::max) {
        ..=HIGHEST_LEVEL => Ok(()),
        highest => Err(Error::Input(format!(
            "a gauge's level is {highest:?} m from zero, which no sea reaches: give the table's \
             `units`, its `datum`, or the `missing` value that marks its gaps"
        ))),
    }
}

/// That x runs east and y north on the map `mask` of this shape, if any coordinates show it.
pub fn north_up(archive: &Archive, mask: &str, shape: [usize; 2]) -> Result<()> {
    let names = archive.names()?;
    // Beside coordinates with two axes, those with one are only nominal.
    let find = |axis: usize, is_named: &dyn Fn(&str) -> bool| {
        let mut nominal = None;
        for name in names.iter().filter(|name| is_named(name)) {
            match archive.header(name)? {
                Some((_, own)) if own == shape => return Ok(Some(name)),
                Some((_, own)) if own == [shape[axis]] => nominal = nominal.or(Some(name)),
                _ => {}
            }
        }
        Result::<_>::Ok(nominal)
    };
    let mut found =
        [find(0, &|name| is_geographic(0, name))?, find(1, &|name| is_geographic(1, name))?];
    let are_degrees = found.iter().all(Option::is_some);
    if !are_degrees {
        found = [find(0, &|name| name == "y")?, find(1, &|name| name == "x")?];
    }
    for (axis, name) in found.into_iter().enumerate() {
        if let Some(name) = name
            && let Some(places) = archive.array(name)?
            && !rises(&places, axis, are_degrees)
        {
            let (side, way) = [("y", "north"), ("x", "east")][axis];
            return Err(Error::Input(format!(
                "`{name}` does not rise along the {side} axis of `{mask}`, but the model takes that \
                 axis to run {way}: flip or transpose the maps and their coordinates"
            )));
        }
    }
    Ok(())
}

/// What CF, NEMO, ROMS, MOM, POP and WRF files call the latitudes or longitudes of cells' centres.
fn is_geographic(axis: usize, name: &str) -> bool {
    let name = &*name.to_lowercase();
    let stem = name.strip_prefix("nav_").unwrap_or(name);
    matches!(
        (axis, stem.strip_suffix("_rho").unwrap_or(stem), name),
        (0, "lat" | "latitude", _)
            | (0, _, "geolat" | "geolat_t" | "gphit" | "tlat" | "xlat" | "xlat_m")
            | (1, "lon" | "longitude", _)
            | (1, _, "geolon" | "geolon_t" | "glamt" | "tlon" | "tlong" | "xlong" | "xlong_m")
    )
}

/// By the median step. Coordinates that are filled in over land do not change there.
fn rises(Tensor { shape, elements }: &Tensor, axis: usize, are_degrees: bool) -> bool {
    let width = shape[shape.len() - 1];
    let is_along_rows = shape.len() == 1 || axis == 1;
    let stride = if is_along_rows { 1 } else { width };
    let cells = (stride..elements.len()).filter(|cell| !is_along_rows || cell % width > 0);
    let mut steps = Vec::from_iter(cells.map(|cell| elements[cell] - elements[cell - stride]));
    if steps.is_empty() {
        return true;
    }
    // A flat basin's metres often have the names of degrees, and land may have one huge number.
    let mut huge = elements.iter().map(|x| x.abs()).filter(|&x| x.is_finite() && x > MOST_DEGREES);
    let are_metres = huge.next().is_some_and(|first| huge.any(|other| other != first))
        || (shape.len() == 1 && steps.len() > 1 && steps.iter().all(|step| step.abs() > 180.0));
    steps.retain(|step| step.abs() > 0.0);
    if are_degrees && !are_metres {
        steps.iter_mut().for_each(|step| *step = (*step + 180.0).rem_euclid(360.0) - 180.0);
    }
    steps.retain(|step| !step.is_nan());
    steps.sort_by(f64::total_cmp);
    !steps.is_empty() && steps[steps.len() / 2] + steps[(steps.len() - 1) / 2] > 0.0
}
