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
        &self,
        mesh: &Mesh,
        call: OnMesh,
        args: &[Value],
        result: Value,
    ) -> Option<Form> {
        let [nodes, elements] = layouts(mesh);
        let (from, layout) = match call {
            OnMesh::Read => return self.of(result),
            OnMesh::Exchange | OnMesh::Interior => {
                return self.operand(args[0], nodes).and(self.of(args[0]));
            }
            OnMesh::Corner(_) => (nodes, elements),
            OnMesh::Assemble => (elements, nodes),
        };
        let args = args.iter().map(|&arg| self.operand(arg, from)).collect::<Option<Vec<_>>>()?;
        Some(Form { formula: hash((mesh.name(), call, args)), layout })
    }
}
