use crate::harness::*;

const SHAPE: [usize; 2] = [5, 7];

fn data() -> Arrays {
    x(&[2, 5, 7], &numbers(70))
}

/// A cell of two layers of `SHAPE`, with `outside` past edges that are not periodic.
fn cell(field: &[f64], layer: usize, place: [isize; 2], periodic: [bool; 2], outside: f64) -> f64 {
    let [y, x] = [0, 1].map(|axis| match periodic[axis] {
        true => place[axis].rem_euclid(SHAPE[axis] as isize) as usize,
        false => place[axis] as usize,
    });
    if y < 5 && x < 7 { field[35 * layer + 7 * y + x] } else { outside }
}

fn cells(value: impl Fn(usize, isize, isize) -> f64) -> Vec<f64> {
    (0..70).map(|i| value(i / 35, (i / 7 % 5) as isize, (i % 7) as isize)).collect()
}

fn offsets(halo: usize) -> impl Iterator<Item = (isize, isize, f64)> {
    let reach = halo as isize;
    let pairs = (-reach..=reach).flat_map(move |y| (-reach..=reach).map(move |x| (y, x)));
    pairs.zip(1..).map(move |((y, x), i)| (y, x, f64::from(i).sqrt() / (10 * halo.pow(2)) as f64))
}

#[test]
fn stencils_have_the_same_bits_for_any_tiling_halo_and_edges() {
    for (halo, periodic) in
        [(1, [false; 2]), (2, [false, true]), (1, [true; 2]), (6, [true, false])]
    {
        let step = |u: Vec<f64>, _| {
            cells(|k, y, x| {
                let term = |(dy, dx, weight)| weight * cell(&u, k, [y + dy, x + dx], periodic, 0.0);
                offsets(halo).map(term).sum::<f64>().tanh()
            })
        };
        let serial = |x: &[f64]| (0..2).fold(x.to_vec(), step).iter().map(|u| u * u).sum();
        let fields = [1, 2, 3, 7, 16, 35].map(|ranks| {
            let outcome = assert_like_serial(ranks, &data(), serial, |comm| {
                let grid =
                    Grid::new(comm, SHAPE, GridOptions { halo, periodic, ..Default::default() });
                let u = time_loop(2, grid.read(&input("x")), |u, _| {
                    let padded = grid.exchange(&[u])[0];
                    let terms = offsets(halo).map(|(y, x, weight)| weight * grid.at(padded, y, x));
                    terms.reduce(|a, b| a + b).unwrap().tanh()
                });
                grid.record("u", u);
                add_misfit(u * u);
            });
            outcome.outputs["u"].clone()
        });
        assert!(fields.iter().all(|field| *field == fields[0]));
    }
}

#[test]
fn a_padded_read_fills_what_is_outside() {
    let periodic = [false, true];
    let around = |x: &[f64]| cells(|k, j, i| cell(x, k, [j - 2, i + 1], periodic, 9.0));
    for ranks in RANKS {
        let outcome = assert_like_serial(
            ranks,
            &data(),
            |x| around(x).iter().sum(),
            |comm| {
                let grid =
                    Grid::new(comm, SHAPE, GridOptions { halo: 2, periodic, ..Default::default() });
                let shifted = grid.at(grid.read_padded(&input("x"), 9.0), -2, 1);
                grid.record("shifted", shifted);
                add_misfit(grid.sum(shifted));
            },
        );
        assert_eq!(outcome.outputs["shifted"].elements, around(&numbers(70)));
    }
}

#[test]
fn staggered_averages_and_differences() {
    let outcome = forward(3, &data(), |comm| {
        let grid = Grid::new(comm, SHAPE, GridOptions::default());
        let padded = grid.read_padded(&input("x"), 0.0);
        grid.record("v_at_u", grid.average(padded, Point::North, Point::East));
        grid.record("slope", grid.difference(padded, Point::Centre, Point::East));
        grid.record("outflow", grid.difference(padded, Point::North, Point::Centre));
    });
    let at = |k, y, x| cell(&numbers(70), k, [y, x], [false; 2], 0.0);
    let four = cells(|k, y, x| {
        (at(k, y, x) + at(k, y, x + 1) + at(k, y - 1, x) + at(k, y - 1, x + 1)) / 4.0
    });
    assert_eq!(outcome.outputs["v_at_u"].elements, four);
    assert_eq!(outcome.outputs["slope"].elements, cells(|k, y, x| at(k, y, x + 1) - at(k, y, x)));
    assert_eq!(outcome.outputs["outflow"].elements, cells(|k, y, x| at(k, y, x) - at(k, y - 1, x)));
}

#[test]
fn an_extreme_that_ties_goes_to_the_first_cell() {
    let mut values = vec![1.0; 70];
    (values[13], values[14], values[35]) = (2.0, 2.0, 2.0);
    for ranks in RANKS {
        let outcome = gradient(ranks, &x(&[2, 5, 7], &values), |comm| {
            let grid = Grid::new(comm, SHAPE, GridOptions::default());
            let field = grid.read(&input("x"));
            add_misfit(grid.max(field).value + grid.min(field).value);
        });
        assert_result(
            &outcome,
            3.0,
            &Vec::from_iter((0..70).map(|i| f64::from(i == 0 || i == 13))),
        );
    }
}

#[test]
fn rank_zero_collects_gauges() {
    let places = [[4, 6], [0, 0], [2, 3], [4, 5], [0, 0], [1, 6]];
    let serial = |x: &[f64]| {
        score((0..12).map(|i| x[35 * (i / 6) + 7 * places[i % 6][0] + places[i % 6][1]]))
    };
    for ranks in RANKS {
        assert_like_serial(ranks, &data(), serial, |comm| {
            let grid = Grid::new(comm, SHAPE, GridOptions::default());
            if let Some(all) = grid.gauges(&places).collect(grid.read_padded(&input("x"), 0.0)) {
                add_misfit(traced_score(all));
            }
        });
    }
}

#[test]
fn bilinear_gauges_recover_a_plane() {
    let plane = cells(|k, y, x| (100 * k as isize + 10 * y + x) as f64);
    for ranks in RANKS {
        let outcome = forward(ranks, &x(&[2, 5, 7], &plane), |comm| {
            let grid = Grid::new(
                comm,
                SHAPE,
                GridOptions { periodic: [true, false], ..Default::default() },
            );
            let places = [[1.25, 3.0], [4.0, 6.5], [0.0, -0.5], [-0.5, 0.5]];
            let gauges = grid.bilinear_gauges(&places, Point::East);
            gauges.record("gauges", gauges.sample(grid.read(&input("x")).get(index![1])));
        });
        assert_eq!(outcome.outputs["gauges"].elements, [115.0, 146.0, 100.0, 120.0]);
    }
}

#[test]
fn dropping_land_changes_nothing_in_the_water() {
    let wet: Vec<bool> = (0..24 * 24).map(|i| i / 24 + i % 24 < 16).collect();
    let mask: Vec<f64> = wet.iter().map(|&wet| wet.into()).collect();
    let data = x(&[24, 24], &numbers(576)).with("mask", &[24, 24], mask);
    let run = |ranks, masked_by: Option<usize>| {
        gradient(ranks, &data, |comm| {
            let marks = input("mask");
            let wet = masked_by.map(|way| [Mask::Cells(&wet), Mask::Input(&marks)][way]);
            let grid = Grid::new(comm, [24, 24], GridOptions { wet, ..Default::default() });
            let mask = grid.read(&marks);
            let u = time_loop(4, mask * grid.read(&input("x")), |u, _| {
                let u = grid.exchange(&[u])[0];
                mask * (grid.at(u, 1, -1) + grid.at(u, 0, 1) * grid.at(u, -1, 0)).sin()
            });
            grid.record("u", u);
            add_misfit(u * u);
        })
    };
    let whole = run(1, None);
    for (ranks, way) in RANKS.into_iter().flat_map(|ranks| [(ranks, 0), (ranks, 1)]) {
        let outcome = run(ranks, Some(way));
        assert_result(&outcome, whole.misfit, &whole.gradients["x"].elements);
        let in_water = wet.iter().zip(&whole.outputs["u"].elements);
        let expected = in_water.map(|(&wet, &u)| if wet { u } else { f64::NAN });
        assert_close(&outcome.outputs["u"].elements, &Vec::from_iter(expected), 0.0);
    }
}

#[test]
fn land_has_no_part_in_sums_extremes_or_gauges() {
    let wet = Vec::from_iter((0..64).map(|cell| cell < 2));
    let grid = |comm: &Comm| {
        Grid::new(comm, [8, 8], GridOptions { wet: Some(Mask::Cells(&wet)), ..Default::default() })
    };
    let data = x(&[8, 8], &numbers(64));
    for ranks in RANKS {
        assert_like_serial(
            ranks,
            &data,
            |x| 3.0 * x[0] + 4.0 * x[1],
            |comm| {
                let grid = grid(comm);
                let field = grid.read(&input("x"));
                add_misfit(grid.sum(field) + 2 * grid.max(field).value + 3 * grid.min(field).value);
            },
        );
        assert_fails(ranks, &data, &["gauge 0 at (0, 2) is on land"], |comm| {
            _ = grid(comm).gauges(&[[0, 2]])
        });
    }
}
