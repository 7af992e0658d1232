//! What made a result.

use crate::{Kind, Spec, Upload};
use ebbtide_ir::Notes;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;

/// It is stored with the result, so that whoever fetches one by its id learns the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// That of the machine that led the job.
    pub version: String,
    /// What the program says of itself.
    pub notes: Notes,
    /// BLAKE3 of the program's file.
    pub program: String,
    pub ranks: u32,
    /// BLAKE3 of each input's elements, as little-endian doubles in row-major order.
    pub inputs: BTreeMap<Arc<str>, String>,
}

impl Origin {
    /// The note that only a calibration's result has: its figures, as JSON.
    pub const CALIBRATION: &str = "calibration";
    /// The note that lists, as JSON, the inputs that the model saw flipped or transposed.
    pub const REARRANGED: &str = "rearranged";
    /// The note with the checksum of a program's file, if that list was changed for this job.
    pub const TRACED_AS: &str = "traced as";

    /// Whether the result's arrays may lie otherwise than its user's inputs do.
    pub fn is_rearranged(&self) -> bool {
        !self.rearranged().is_empty()
    }

    /// The inputs that the model is known to have seen flipped or transposed.
    pub fn rearranged(&self) -> Vec<String> {
        if let Some(names) = self.notes.get(Self::REARRANGED) {
            return serde_json::from_str(names).unwrap_or_default();
        }
        // Programs from before 0.4.0 have no such list, but noted the whole label of a gauged map.
        let is_turned = |label: &str| match serde_json::from_str::<Vec<Value>>(label).as_deref() {
            Ok([stored, _, _, _, seen, flipped, ..]) => stored != seen || *flipped != json!([]),
            _ => false,
        };
        let turned = self.notes.iter().filter_map(|(key, label)| {
            let name = key.strip_prefix("looked at the coordinates of `")?.strip_suffix('`')?;
            is_turned(label).then(|| name.into())
        });
        turned.collect()
    }

    pub fn kind(&self, has_gradients: bool) -> Kind {
        if self.notes.contains_key(Self::CALIBRATION) {
            Kind::Calibration
        } else if self.notes.contains_key(ebbtide_ir::REWRITTEN_FOR) {
            Kind::of_program(&self.notes, has_gradients)
        } else {
            Kind::of_released(self.model(), has_gradients)
        }
    }

    /// BLAKE3 of the program's file, as its user has it.
    pub fn program_file(&self) -> &str {
        self.notes.get(Self::TRACED_AS).map_or(&self.program, |checksum| checksum)
    }

    /// The note with the checksum that an input had before it was calibrated.
    pub fn start_of(input: &str) -> Arc<str> {
        format!("start of {input}").into()
    }

    pub fn new(spec: &Spec, notes: Notes) -> Self {
        let inputs = spec.inputs.iter().map(|(name, x)| (name.clone(), x.checksum().to_string()));
        Self {
            version: env!("CARGO_PKG_VERSION").into(),
            notes,
            program: spec.program.hash.to_string(),
            ranks: spec.ranks,
            inputs: inputs.collect(),
        }
    }

    /// Whether the job's input of this name had these elements.
    pub fn was_given(&self, name: &str, elements: &[f64]) -> bool {
        let bytes: Vec<u8> = elements.iter().flat_map(|x| x.to_le_bytes()).collect();
        let start = self.notes.get(&Self::start_of(name)).map(|checksum| &**checksum);
        let given = start.or(self.inputs.get(name).map(String::as_str));
        given == Some(&Upload::of(&bytes).hash.to_string())
    }

    pub fn model(&self) -> &str {
        self.notes.get("model").map_or("unnamed", |name| name)
    }
}
