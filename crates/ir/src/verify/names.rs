//! The names that go into a result's file, which someone else may unpack.

use crate::problem::require;
use crate::{ClassedProgram, Op, Problem, adjoint_output};

pub fn check_output_name(name: &str) -> Result<(), Problem> {
    let plain = !name.is_empty() && !name.contains(|c: char| c == '/' || c.is_control());
    require!(plain, Malformed, "{name:?} cannot name an array in a result's file");
    let taken = ["misfit", "provenance"].contains(&name) || name.starts_with("gradient_");
    require!(!taken, Malformed, "a result's file keeps `misfit`, `provenance` and `gradient_...`");
    Ok(())
}

impl ClassedProgram {
    /// For a program whose result will be saved.
    pub fn verify_names(&self) -> Result<(), Problem> {
        let fields = Vec::from_iter(self.inputs.keys().filter_map(|name| adjoint_output(name)));
        fields.iter().try_for_each(|name| check_output_name(name))?;
        let check = |output: &str| {
            require!(!fields.contains(&output), Malformed, "`{output}` names an adjoint field too");
            check_output_name(output)
        };
        for (name, _) in self.given_inputs() {
            // An `.npz` of inputs may have folders, and a gradient is named after its input.
            let leaves = name.split(['/', '\\']).any(|part| part == "..");
            let plain = !leaves && !name.contains(char::is_control);
            require!(plain, Malformed, "{name:?} cannot name an input");
        }
        let mut verdict = Ok(());
        for class in &self.classes {
            class.main.visit(&mut |inst| {
                if let (Op::Record { output, .. }, Ok(())) = (&inst.op, &verdict) {
                    verdict = check(output);
                }
            });
        }
        verdict
    }
}
