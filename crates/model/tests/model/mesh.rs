use crate::harness::*;

const NODES: usize = 81;

/// A square of 9 by 9 nodes cut into triangles, with its nodes numbered in no useful order.
fn triangles() -> Vec<usize> {
    let squares = (0..NODES - 9).filter(|node| node % 9 < 8);
    squares.flat_map(|n| [n, n + 1, n + 9, n + 1, n + 10, n + 9]).map(|n| n * 32 % NODES).collect()
}

#[test]
fn assembly_has_the_same_bits_for_any_partition() {
    let spread = |u: Vec<f64>, _| {
        let mut sums = vec![0.0; NODES];
        for nodes in triangles().chunks(3) {
            (0..3)
                .for_each(|i| sums[nodes[i]] += 0.2 * (u[nodes[(i + 1) % 3]] * u[nodes[i]]).sin());
        }
        sums
    };
    let serial = |x: &[f64]| {
        let products = triangles().chunks(3).map(|nodes| x[nodes[0]] * x[nodes[2]]).sum::<f64>();
        (0..2).fold(x.to_vec(), spread).iter().sum::<f64>() + products
    };
    let fields = [1, 3, 16, 40].map(|ranks| {
        let outcome = assert_like_serial(ranks, &x(&[NODES], &numbers(NODES)), serial, |comm| {
            let mesh = Mesh::new(comm, NODES, &triangles(), 3, 1 + ranks % 2);
            let u = time_loop(2, mesh.read(&input("x"), None), |u, _| {
                let at = mesh.at_corners(mesh.exchange(&[u])[0]);
                mesh.assemble(&[0, 1, 2].map(|i| 0.2 * (at[(i + 1) % 3] * at[i]).sin()))
            });
            mesh.record("u", u);
            add_misfit(mesh.sum(u));
            let at = mesh.at_corners(mesh.read_padded(&input("x"), None));
            add_misfit(mesh.owns_element() * at[0] * at[2]);
        });
        outcome.outputs["u"].clone()
    });
    assert!(fields.iter().all(|field| *field == fields[0]));
}

#[test]
fn parts_are_even_and_compact() {
    forward(4, &Arrays::default(), |comm| {
        let mesh = Mesh::new(comm, NODES, &triangles(), 3, 1);
        let (own, padded) = (mesh.own_nodes().len(), mesh.padded_nodes().len());
        assert!((18..=23).contains(&own) && padded < 2 * own, "{own} nodes, {padded} with ghosts");
    });
}

#[test]
fn nodes_need_not_be_connected() {
    let outcome = gradient(2, &x(&[9], &[1.0; 9]), |comm| {
        let mesh = Mesh::new(comm, 9, &[], 2, 1);
        add_misfit(mesh.sum(mesh.exchange(&[mesh.read(&input("x"), None)])[0]));
    });
    assert_result(&outcome, 9.0, &[1.0; 9]);
}
