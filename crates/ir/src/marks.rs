//! How a program marks what only some of its derivatives need to know.

use std::sync::Arc;

/// Follows the line of the instructions that square residuals and add them to the misfit.
pub const AS_RESIDUALS: &str = ", as residuals";

/// Follows the line of the product, in the rule of an extreme over the ranks, of the sum of their
/// cotangents and this rank's share.
pub const AS_SHARE: &str = ", as a share of an extreme";

/// Follows the line of a choice between a field and itself, by the cells whose kinks the rank counts.
pub const AS_OWN_KINKS: &str = ", in the rank's own cells";

/// An adjoint field is the gradient for an input that is added to the state. That input holds -0,
/// which changes no bit, and is never stored. No file can give an input this name.
pub fn adjoint_input(field: &str) -> Arc<str> {
    format!("../adjoint_{field}").into()
}

/// The output that holds the gradient for such an input.
pub fn adjoint_output(input: &str) -> Option<&str> {
    input.strip_prefix("../").filter(|output| output.starts_with("adjoint_"))
}

impl crate::ClassedProgram {
    /// The inputs that a job must be given.
    pub fn given_inputs(&self) -> impl Iterator<Item = (&Arc<str>, &crate::Type)> {
        self.inputs.iter().filter(|(name, _)| adjoint_output(name).is_none())
    }

    /// The others, whose gradients are adjoint fields.
    pub fn adjoint_inputs(&self) -> impl Iterator<Item = &Arc<str>> {
        self.inputs.keys().filter(|name| adjoint_output(name).is_some())
    }
}

/// What the calls of a loop that iterates to a tolerance have found of its slopes.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Settling {
    /// As a set of bits.
    findings: u8,
    /// For adjoints and for tangents, by how much the lost slopes exceed their allowed part of all.
    excess: [f64; 2],
}

impl Settling {
    /// That a call left them rough, and that one settled them.
    pub const OF_ADJOINTS: [u8; 2] = [1, 2];
    pub const OF_TANGENTS: [u8; 2] = [4, 8];
    /// A slope is rough if this part of it is yet to be settled.
    pub const ROUGH: f64 = 1e-3;

    /// Of one call, with the sizes of the slopes that it has lost and settled.
    pub fn new([finding, lost, settled]: [f64; 3]) -> Self {
        let findings = finding as u8;
        let own =
            |kinds: [u8; 2]| kinds.contains(&findings).then_some(lost - Self::ROUGH * settled);
        let excess = [Self::OF_ADJOINTS, Self::OF_TANGENTS].map(|kinds| own(kinds).unwrap_or(0.0));
        Self { findings, excess }
    }

    pub fn merge(&mut self, other: Self) {
        self.findings |= other.findings;
        self.excess = [0, 1].map(|kind| self.excess[kind] + other.excess[kind]);
    }

    pub fn stayed_rough(self) -> bool {
        let has_only = |[rough, sound]: [u8; 2]| self.findings & (rough | sound) == rough;
        has_only(Self::OF_ADJOINTS)
            || has_only(Self::OF_TANGENTS)
            || self.excess.iter().any(|&x| x > 0.0)
    }
}
