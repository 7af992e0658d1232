//! A lobed island, cut from a jittered lattice of triangles. It leaks to the sea along its shore.

use ebbtide::Arrays;
use std::collections::BTreeMap;

pub const DT: f64 = 1.0;

pub struct Island {
    pub nodes: Vec<[f64; 2]>,
    pub triangles: Vec<[usize; 3]>,
    pub log_conductivity: Vec<f64>,
    pub storage: f64,
    pub leak: Vec<f64>,
    pub wells: Vec<f64>,
    pub boreholes: Vec<f64>,
    pub pumping: Vec<f64>,
    pub observed: Vec<f64>,
}

impl Island {
    pub fn new(radius: i32, steps: u32) -> Self {
        let place = |[i, j]: [i32; 2]| [f64::from(i) + 0.5 * f64::from(j), 0.866 * f64::from(j)];
        let inland = |[x, y]: [f64; 2]| {
            f64::from(radius) * (1.0 + 0.15 * (3.0 * y.atan2(x)).sin()) - x.hypot(y)
        };
        let (mut numbers, mut nodes, mut triangles) = (BTreeMap::new(), Vec::new(), Vec::new());
        let (mut random, reach) = (fastrand::Rng::with_seed(0), -2 * radius..2 * radius);
        for [i, j] in reach.clone().flat_map(|i| reach.clone().map(move |j| [i, j])) {
            for apex in [[i, j], [i + 1, j + 1]] {
                let corners = [apex, [i + 1, j], [i, j + 1]];
                if corners.iter().all(|&corner| inland(place(corner)) > 0.0) {
                    triangles.push(corners.map(|corner| {
                        *numbers.entry(corner).or_insert_with(|| {
                            nodes.push(place(corner).map(|z| z + 0.4 * (random.f64() - 0.5)));
                            nodes.len() - 1
                        })
                    }));
                }
            }
        }
        let mut scatter = |one_in: usize| -> Vec<f64> {
            nodes
                .iter()
                .map(|&node| f64::from(inland(node) > 2.0 && random.usize(..one_in) == 0))
                .collect()
        };
        let wave =
            |[corner, ..]: &[usize; 3]| 0.5 * (4.0 * nodes[*corner][0] / f64::from(radius)).sin();
        Self {
            wells: scatter(nodes.len() / 8),
            boreholes: scatter(nodes.len() / 24),
            log_conductivity: triangles.iter().map(wave).collect(),
            storage: 0.2,
            leak: nodes.iter().map(|&node| f64::from(inland(node) < 1.0)).collect(),
            pumping: (0..steps).map(|n| 1.0 + (f64::from(n) / 3.0).sin()).collect(),
            observed: (1..=steps).map(|n| -0.3 * f64::from(n) / f64::from(steps)).collect(),
            nodes,
            triangles,
        }
    }

    pub fn inputs(&self) -> Arrays {
        let [x, y] = [0, 1].map(|axis| Vec::from_iter(self.nodes.iter().map(|node| node[axis])));
        let lists = [
            ("x", &x),
            ("y", &y),
            ("log_conductivity", &self.log_conductivity),
            ("leak", &self.leak),
            ("wells", &self.wells),
            ("boreholes", &self.boreholes),
            ("pumping", &self.pumping),
            ("observed", &self.observed),
        ];
        let scalars = Arrays::default().with("storage", &[], [self.storage]);
        lists.iter().fold(scalars, |all, (name, list)| all.with(name, &[list.len()], &list[..]))
    }
}
