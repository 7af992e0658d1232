//! What a job computes, and so what its numbers are called.

use ebbtide_ir::Notes;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Forward,
    Gradient,
    Calibration,
    Jvp,
    Vjp,
    GaussNewton,
    Hvp,
    /// A changed model, which serves a product, a check or the report of a failure.
    Auxiliary,
}

impl Kind {
    /// Of a job that runs a model as it was traced.
    pub fn plain(reverses: bool) -> Self {
        if reverses { Self::Gradient } else { Self::Forward }
    }

    /// Of a job that runs the program with these notes.
    pub fn of_program(notes: &Notes, reverses: bool) -> Self {
        let purpose = notes.get(ebbtide_ir::REWRITTEN_FOR);
        purpose.map_or(Self::plain(reverses), |it| Self::of_rewrite(it).unwrap_or(Self::Auxiliary))
    }

    /// Releases up to 0.3.0 told of a rewritten program only in brackets after its model's name.
    pub fn of_released(model: &str, reverses: bool) -> Self {
        let purpose = model.strip_suffix(')').and_then(|name| name.rsplit_once(" ("));
        purpose.and_then(|(_, it)| Self::of_rewrite(it)).unwrap_or(Self::plain(reverses))
    }

    fn of_rewrite(purpose: &str) -> Option<Self> {
        Some(match purpose {
            "jvp" => Self::Jvp,
            "vjp" => Self::Vjp,
            "gauss-newton" => Self::GaussNewton,
            "hvp" => Self::Hvp,
            "check" | "until its failure" => Self::Auxiliary,
            _ => return None,
        })
    }

    /// Every job adds up one number. In a rewritten program, that is not the model's misfit.
    pub fn misfit(self, total: f64) -> Option<f64> {
        matches!(self, Self::Forward | Self::Gradient | Self::Calibration).then_some(total)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

#[test]
fn a_released_product_is_known_by_its_name() {
    assert_eq!(Kind::of_released("a.py:f (gauss-newton) (jvp)", false).misfit(1.0), None);
    assert_eq!(Kind::of_released("a (copy).py:f", true), Kind::Gradient);
}
