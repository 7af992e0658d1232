//! The forms of what a `Mesh` gives. Ghosts and shared elements always hold what one rank has there,
//! so an exchange changes no formula.

use super::forms::{Form, Forms, Layout, Layout::*};
use crate::mesh::{Mesh, OnMesh};
use crate::trace::terms::hash;
use ebbtide_ir::*;

/// Those of its nodes and of its elements.
pub(super) fn layouts(mesh: &Mesh) -> [Layout; 2] {
    let owned = [Some(mesh.own_nodes().len()), None];
    owned.map(|owned| Listed { list: hash((mesh.name(), owned.is_some())), owned })
}

impl Forms<'_> {
    pub(super) fn on_mesh(
        &mut self,
        mesh: &Mesh,
        call: OnMesh,
        args: &[Value],
        result: Value,
    ) -> Option<Form> {
        let [nodes, elements] = layouts(mesh);
        let (from, layout) = match call {
            OnMesh::Read => return self.of(result),
            OnMesh::OwnsElement => {
                self.owners.insert(result, elements);
                return None;
            }
            OnMesh::Exchange | OnMesh::Interior => {
                return self.operand(args[0], nodes).and(self.of(args[0]));
            }
            OnMesh::Corner(_) => (nodes, elements),
            OnMesh::Assemble => (elements, nodes),
        };
        let args = args.iter().map(|&arg| self.operand(arg, from)).collect::<Option<Vec<_>>>()?;
        Some(Form { formula: hash((mesh.name(), call, args)), layout })
    }

    /// Of elements that are zero but on the one rank that counts each.
    pub(super) fn owned_elements(&self, inst: &Inst) -> Option<Form> {
        let masked = |mask: Value, x: Value| {
            let layout = *self.owners.get(&mask)?;
            let is_as_long = self.shape(inst.outs[0]).last() == self.shape(mask).last();
            let Listed { list, .. } = layout else { return None };
            Some(hash(("owned", list, self.operand(x, layout).filter(|_| is_as_long)?)))
        };
        let formula = match (&inst.op, &inst.args[..]) {
            (Op::Select, &[mask, x, rest]) if self.numbers[rest.0 as usize] == Some(&[0.0]) => {
                masked(mask, x)?
            }
            (Op::Binary(Binary::Mul), &[a, b]) => masked(a, b).or_else(|| masked(b, a))?,
            _ => return None,
        };
        let layers = self.shape(inst.outs[0]).split_last()?.1;
        Some(Form { formula: hash((formula, layers)), layout: Subtotal(self.one_rank()) })
    }
}
