//! Keeps a block's roots and kinks to the cells that the model [asks for](Asked).
//!
//! A mask of a field speaks only of those cells. So it is confined to them wherever it meets another
//! use's mask, leaves the frame, or is acted on.

use super::Reverser;
use ebbtide_ir::elementwise::Writer;
use ebbtide_ir::{Asked, Binary::And, CellSet, Inst, Value};

impl Reverser<'_> {
    /// `None` on plain ranks, and for what is no field.
    fn asked_of(&mut self, x: Value) -> Option<&mut Asked> {
        self.asked.as_mut().filter(|_| self.e.tables[x].is_field)
    }

    fn marks(&mut self, cells: CellSet) -> Value {
        let (op, ty) = self.asked.as_mut().expect("the cells are its own").marks(cells);
        self.e.expression(op, Vec::new(), ty)
    }

    pub fn asked_cells(&mut self, x: Value) -> Option<Value> {
        let cells = self.asked_of(x)?.of(x);
        Some(self.marks(cells))
    }

    /// Those in which its kinks count, unless they are all the near cells.
    pub fn counted_cells(&mut self, x: Value) -> Option<Value> {
        let cells = self.asked_of(x)?.for_kinks(x)?;
        Some(self.marks(cells))
    }

    /// The cells of a value that one of its users asks for, if others ask for more.
    pub fn share_of(&mut self, user: &Inst, x: Value) -> Option<Value> {
        let asked = self.asked_of(x)?;
        let cells = Some(asked.by(user, x)).filter(|&cells| cells != asked.of(x))?;
        Some(self.marks(cells))
    }

    /// A mask of an operation's result, made fit for an argument that may be no field.
    pub fn leaving(&mut self, mask: Value, result: Value, argument: Value) -> Value {
        let leaves = self.e.tables[mask].is_field && !self.e.tables[argument].is_field;
        let asked = leaves.then(|| self.asked_cells(result)).flatten();
        asked.map_or(mask, |asked| self.e.binary(And, mask, asked))
    }
}
