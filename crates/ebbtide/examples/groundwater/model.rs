//! Linear finite elements on triangles, with implicit time steps that the ranks solve together.

use crate::island::{DT, Island};
use ebbtide::{Comm, ConjugateGradient, Mesh, Traced};
use ebbtide::{add_misfit, default_wrt, index, input, time_loop, zeros};

pub fn groundwater(comm: &Comm, island: &Island) {
    default_wrt(&["log_conductivity", "storage", "pumping"]);
    let mesh = Mesh::new(comm, island.nodes.len(), island.triangles.as_flattened(), 3, 1);
    let read = |name| mesh.read(&input(name), None);

    // Side `i` of a triangle faces corner `i`, and runs from the next corner to the last.
    let (next, last) = (|i: usize| (i + 1) % 3, |i: usize| (i + 2) % 3);
    let along_sides = |padded| {
        let at = mesh.at_corners(padded);
        [0, 1, 2].map(|i| at[last(i)] - at[next(i)])
    };
    let [dx, dy] = ["x", "y"].map(|axis| along_sides(mesh.read_padded(&input(axis), None)));
    let area = 0.5 * (dx[0] * dy[1] - dy[0] * dx[1]).abs();
    let scale = DT * mesh.read_elements(&input("log_conductivity"), None).exp() / (4.0 * area);
    let conductance =
        [0, 1, 2].map(|i| -scale * (dx[next(i)] * dx[last(i)] + dy[next(i)] * dy[last(i)]));

    let node_area = mesh.assemble(&[area; 3]) / 3.0;
    let capacity = input("storage").read() * node_area;
    let kept = capacity + DT * read("leak") * node_area;
    let links = [0, 1, 2].map(|i| conductance[next(i)] + conductance[last(i)]);
    let diagonal = kept + mesh.assemble(&links);
    let matrix_times = |head: Traced| {
        let rise = along_sides(mesh.exchange(&[head])[0]);
        let flow = [0, 1, 2].map(|i| conductance[i] * rise[i]);
        kept * head + mesh.assemble(&[0, 1, 2].map(|i| flow[next(i)] - flow[last(i)]))
    };

    let (wells, boreholes, solver) =
        (read("wells"), read("boreholes"), ConjugateGradient::default());
    let head = time_loop(island.pumping.len() as u64, zeros(&kept.shape()), |head, n| {
        let now = |name| input(name).read_part(index![n]);
        let water = capacity * head - DT * now("pumping") * wells;
        let head = solver.solve_from(comm, matrix_times, water, |r| r / diagonal, head);
        add_misfit(0.5 * boreholes * (head - now("observed")).pow(2));
        head
    });
    mesh.record("head", head);
}
