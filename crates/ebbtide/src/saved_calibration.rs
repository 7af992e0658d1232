//! The file of a calibration whose search ran in the cluster, for those who have no Python. It has
//! all that `calibration/saved.py` gives it when that is not given the inputs.

use crate::files::{Values, Variable, name_axes, npz};
use crate::{Origin, Outcome};
use serde::Deserialize;
use serde_json::Value;
use sha2::{Digest, Sha256};
use std::io::{self, Seek, Write};
use std::path::Path;

/// The note [`Origin::CALIBRATION`].
#[derive(Deserialize)]
struct Figures {
    converged: bool,
    reason: String,
    settings: String,
    series: Option<String>,
    /// One for each fitted input, in the search's order.
    departures: Vec<(String, Value)>,
}

pub fn write_npz(
    outcome: &Outcome,
    file: impl Write + Seek,
    inputs: Option<&Path>,
) -> io::Result<()> {
    let figures: Figures = serde_json::from_str(&outcome.origin.notes[Origin::CALIBRATION])?;
    let output = |name: &str| {
        let lacking = || io::Error::other(format!("the calibration has no `{name}`"));
        outcome.outputs.get(name).ok_or_else(lacking)
    };
    let (mut names, mut fields) = (Vec::new(), Vec::new());
    let mut checksum = Sha256::new_with_prefix(outcome.misfit.to_le_bytes());
    for (name, _) in figures.departures {
        let (field, free) = (output(&name)?, output(&format!("free cells of {name}")).ok());
        for (cell, value) in field.elements.iter().enumerate() {
            if free.is_none_or(|free| free.elements[cell] != 0.0) {
                checksum.update(value.to_le_bytes());
            }
        }
        names.push(name);
        fields.push(field);
    }
    let mut arrays = Vec::from_iter(fields.iter().map(|it| {
        (Values::Doubles { shape: &it.shape, elements: &it.elements }, vec![None; it.shape.len()])
    }));

    let column = |name| output(&format!("history of {name}")).map(|it| &it.elements[..]);
    let (misfit, prior) = (column("misfit")?, column("prior")?);
    let cost = Vec::from_iter(misfit.iter().zip(prior).map(|(misfit, prior)| misfit + prior));
    let gradients = Vec::from_iter(column("gradients")?.iter().map(|&count| count as i64));
    let gradients = npz::integers(&gradients)?;
    let iterations = npz::integers(&Vec::from_iter(0..misfit.len() as i64))?;
    let (shape, axis) = (&[misfit.len()], unused("iteration", &names));
    names.push(unused("misfit", &names));
    let last = Values::Doubles { shape: &[], elements: std::slice::from_ref(&outcome.misfit) };
    arrays.push((last, Vec::new()));
    for (name, values) in [
        ("history_misfit", Values::Doubles { shape, elements: misfit }),
        ("history_prior", Values::Doubles { shape, elements: prior }),
        ("history_gradient_norm", Values::Doubles { shape, elements: column("gradient_norm")? }),
        ("history_gradients", Values::Npy(&gradients)),
        ("history_cost", Values::Doubles { shape, elements: &cost }),
    ] {
        names.push(unused(name, &names));
        arrays.push((values, vec![Some(axis.clone())]));
    }
    let mut variables = Vec::from_iter(names.iter().zip(arrays).map(|(name, (values, axes))| {
        Variable { name: name.clone(), values, units: None, axes: name_axes(name, axes, &names) }
    }));
    let (values, axes) = (Values::Npy(&iterations), vec![axis.clone()]);
    variables.push(Variable { name: axis, values, units: None, axes });

    let mut provenance = outcome.provenance(inputs);
    provenance.as_object_mut().expect("it has attributes").shift_remove("job");
    let verdict = if figures.converged { "converged" } else { "not converged" };
    provenance["checksum"] = format!("{:x}", checksum.finalize()).into();
    provenance["series"] = figures.series.into();
    provenance["settings"] = figures.settings.into();
    provenance["end"] = format!("{verdict}: {}", crate::printable(&figures.reason)).into();
    npz::write(file, &variables, Some(provenance))
}

/// A fitted field keeps its name.
fn unused(name: &str, taken: &[String]) -> String {
    let mut name = name.to_owned();
    while taken.contains(&name) {
        name.push('_');
    }
    name
}
