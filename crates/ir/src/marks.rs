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
