//! The same problem with nothing of Ebbtide's: a dense matrix, a direct solver, and an adjoint
//! derived by hand.

use crate::island::{DT, Island};
use ebbtide::Outcome;

/// The greatest relative difference of the misfit, the final head and the gradients from this
/// module's own.
pub fn difference(island: &Island, outcome: &Outcome) -> f64 {
    let count = island.nodes.len();
    let (mut matrix, mut area) = (vec![vec![0.0; count]; count], vec![0.0; count]);
    let elements: Vec<_> = (0..island.triangles.len()).map(|e| element(island, e)).collect();
    for (corners, (size, stiffness)) in island.triangles.iter().zip(&elements) {
        for (a, &row) in corners.iter().enumerate() {
            area[row] += size / 3.0;
            matrix[row][row] += size / 3.0 * (island.storage + DT * island.leak[row]);
            (0..3).for_each(|b| matrix[row][corners[b]] += stiffness[a][b]);
        }
    }
    factorise(&mut matrix);
    let stored = |head: &[f64], i: usize| island.storage * area[i] * head[i];

    let mut heads = vec![vec![0.0; count]];
    for (n, rate) in island.pumping.iter().enumerate() {
        let water = (0..count).map(|i| stored(&heads[n], i) - DT * rate * island.wells[i]);
        heads.push(solve(&matrix, water.collect()));
    }

    let (mut misfit, mut storage, mut adjoint) = (0.0, 0.0, vec![0.0; count]);
    let (mut pumping, mut conductivity) = (island.pumping.clone(), vec![0.0; elements.len()]);
    for n in (0..island.pumping.len()).rev() {
        let (before, head) = (&heads[n], &heads[n + 1]);
        let error = |i: usize| island.boreholes[i] * (head[i] - island.observed[n]);
        misfit += (0..count).map(|i| 0.5 * error(i).powi(2)).sum::<f64>();
        adjoint = solve(&matrix, (0..count).map(|i| error(i) + stored(&adjoint, i)).collect());
        storage += (0..count).map(|i| adjoint[i] * area[i] * (before[i] - head[i])).sum::<f64>();
        pumping[n] = (0..count).map(|i| -DT * adjoint[i] * island.wells[i]).sum();
        for (e, (corners, (_, stiffness))) in island.triangles.iter().zip(&elements).enumerate() {
            for (a, b) in (0..9).map(|i| (i / 3, i % 3)) {
                conductivity[e] -= adjoint[corners[a]] * stiffness[a][b] * head[corners[b]];
            }
        }
    }

    let pairs: [(&[f64], &[f64]); 5] = [
        (&[outcome.misfit], &[misfit]),
        (&outcome.outputs["head"].elements, &heads[heads.len() - 1]),
        (&outcome.gradient["storage"].elements, &[storage]),
        (&outcome.gradient["pumping"].elements, &pumping),
        (&outcome.gradient["log_conductivity"].elements, &conductivity),
    ];
    let relative = |(found, expected): (&[f64], &[f64])| {
        let error: f64 = found.iter().zip(expected).map(|(a, b)| (a - b).powi(2)).sum();
        (error / expected.iter().map(|b| b * b).sum::<f64>()).sqrt()
    };
    pairs.map(relative).into_iter().max_by(|a, b| a.abs().total_cmp(&b.abs())).unwrap_or(f64::NAN)
}

/// A triangle's area, and its stiffness matrix from the gradients of its basis functions.
fn element(island: &Island, triangle: usize) -> (f64, [[f64; 3]; 3]) {
    let [[x0, y0], [x1, y1], [x2, y2]] = island.triangles[triangle].map(|node| island.nodes[node]);
    let determinant = (x1 - x0) * (y2 - y0) - (x2 - x0) * (y1 - y0);
    let slopes = [[y1 - y2, x2 - x1], [y2 - y0, x0 - x2], [y0 - y1, x1 - x0]];
    let slopes = slopes.map(|slope| slope.map(|z| z / determinant));
    let area = determinant.abs() / 2.0;
    let weight = DT * island.log_conductivity[triangle].exp() * area;
    (area, slopes.map(|a| slopes.map(|b| weight * (a[0] * b[0] + a[1] * b[1]))))
}

/// Cholesky's method. It leaves the factor in the lower triangle.
fn factorise(matrix: &mut [Vec<f64>]) {
    for i in 0..matrix.len() {
        for j in 0..=i {
            let rest = matrix[i][j] - (0..j).map(|k| matrix[i][k] * matrix[j][k]).sum::<f64>();
            matrix[i][j] = if i == j { rest.sqrt() } else { rest / matrix[j][j] };
        }
    }
}

fn solve(factor: &[Vec<f64>], mut x: Vec<f64>) -> Vec<f64> {
    for i in 0..x.len() {
        x[i] = (x[i] - (0..i).map(|k| factor[i][k] * x[k]).sum::<f64>()) / factor[i][i];
    }
    for i in (0..x.len()).rev() {
        x[i] = (x[i] - (i + 1..x.len()).map(|k| factor[k][i] * x[k]).sum::<f64>()) / factor[i][i];
    }
    x
}
