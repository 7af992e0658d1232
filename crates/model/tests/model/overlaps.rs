//! Cells, sums and cotangents that several ranks have a part in.

use crate::harness::*;
use std::sync::Arc;

fn field() -> Arrays {
    x(&[4, 6], &numbers(24))
}

fn roughness(grid: &Grid) -> Traced {
    let padded = grid.exchange(&[grid.read(&input("x"))])[0];
    (grid.at(padded, 0, 1) - grid.at(padded, 0, 0)).pow(2)
}

#[test]
fn a_term_over_halos_is_refused() {
    let refused = |term: fn(&Grid) -> Traced| {
        assert_fails(2, &field(), &["overlaps.rs", "`interior`"], |comm| {
            add_misfit(term(&Grid::new(comm, [4, 6], GridOptions::default())));
        });
    };
    refused(|grid| grid.read_padded(&input("x"), 0.0).pow(2));
    refused(|grid| grid.read_padded(&input("x"), 0.0).diff(1));
    refused(|grid| grid.comm().sum(grid.exchange(&[grid.read(&input("x"))])[0] - 1.0));
}

#[test]
fn a_term_over_the_elements_of_a_mesh_needs_its_mask() {
    let chain = |comm: &Comm| Mesh::new(comm, 5, &[0, 1, 1, 2, 2, 3, 3, 4], 2, 1);
    let data = x(&[4], &[1.0, 2.0, 3.0, 4.0]);
    assert_fails(2, &data, &["overlaps.rs", "`owns_element`"], |comm| {
        add_misfit(chain(comm).read_elements(&input("x"), None).pow(2));
    });
    let outcome = gradient(2, &data, |comm| {
        let mesh = chain(comm);
        add_misfit(mesh.owns_element() * mesh.read_elements(&input("x"), None).pow(2));
    });
    assert_result(&outcome, 30.0, &[2.0, 4.0, 6.0, 8.0]);
}

#[test]
fn a_term_that_two_teams_add_counts_once_or_is_refused() {
    let team_grid = |world: &Comm| {
        let team = world.split(Some(world.rank() as i64 % 2), 0).unwrap();
        Grid::new(&team, [4, 6], GridOptions::default())
    };
    let whole = gradient(1, &field(), |world| add_misfit(roughness(&team_grid(world))));
    let model = |world: &Comm| add_misfit(roughness(&team_grid(world)));
    assert_result(&gradient(2, &field(), model), whole.misfit, &whole.gradients["x"].elements);
    for ranks in [4, 5] {
        assert_fails(ranks, &field(), &["overlaps.rs", "each once"], model);
    }
    for ranks in [2, 4, 5] {
        assert_fails(ranks, &field(), &["overlaps.rs", "changes with the rank count"], |world| {
            let grid = team_grid(world);
            add_misfit(grid.sum(roughness(&grid)));
        });
        let weighed = gradient(ranks, &field(), |world| {
            add_uncompared_misfit(roughness(&team_grid(world)) * [0.25, 0.75][world.rank() % 2]);
        });
        assert_result(&weighed, whole.misfit, &whole.gradients["x"].elements);
    }
}

#[test]
fn a_teams_total_must_count_once() {
    let total = |world: &Comm| {
        let team = world.split(Some(world.rank() as i64 % 2), 0).unwrap();
        (team.rank(), team.sum(own_share(world)))
    };
    let data = x(&[4], &[1.0, 2.0, 3.0, 4.0]);
    for ranks in [2, 4] {
        assert_result(&gradient(ranks, &data, |world| add_misfit(total(world).1)), 10.0, &[1.0; 4]);
        let outcome = gradient(ranks, &data, |world| {
            if let (0, total) = total(world) {
                add_own_misfit(total);
            }
        });
        assert_result(&outcome, 10.0, &[1.0; 4]);
    }
}

#[test]
fn a_term_over_land_that_is_partly_dropped_is_refused() {
    let data =
        x(&[4, 12], &numbers(48)).with("wet", &[4, 12], [[1.0; 6], [0.0; 6]].concat().repeat(4));
    let model = |term: fn(&Grid, Traced) -> Traced| {
        move |comm: &Comm| {
            let wet = input("wet");
            let options = GridOptions { wet: Some(Mask::Input(&wet)), ..Default::default() };
            let grid = Grid::new(comm, [4, 12], options);
            add_misfit(term(&grid, grid.read(&input("x")).pow(2)));
        }
    };
    assert_fails(4, &data, &["overlaps.rs", "on land"], model(|_, term| term));
    let whole = gradient(1, &data, model(Grid::sum));
    for term in [Grid::sum, |grid: &Grid, term| 1.0 * grid.read(&input("wet")) * term] {
        assert_result(
            &gradient(4, &data, model(term)),
            whole.misfit,
            &whole.gradients["x"].elements,
        );
    }
}

#[test]
fn a_shared_term_inside_a_global_sum_is_refused() {
    let total = |comm: &Comm| own_row(comm).sum() + input("x").read().pow(2).sum();
    let words = ["overlaps.rs", "a sum of both kinds"];
    assert_members_fail(4, &field(), &words, |comm| add_misfit(0.5 * comm.sum(total(comm))));
    assert_members_fail(4, &field(), &words, |comm| {
        comm.gather(total(comm), 1 % comm.size()).inspect(|&x| add_misfit(x));
    });
    assert_members_fail(4, &field(), &words, |comm| {
        comm.reduce(total(comm), Reduction::Sum, 0).inspect(|&x| add_misfit(x));
    });
}

#[test]
fn a_rule_that_clips_a_shared_cotangent_must_see_all_of_it() {
    let model = |gather: fn(&Comm, Traced) -> Traced| {
        move |comm: &Comm| {
            let clip = |_, _, part| gather(comm, part).minimum(2.0) / comm.size();
            add_misfit(custom(input("x").read().sum(), |k| k, clip) * own_row(comm));
        }
    };
    let data = x(&[2], &[1.0, 3.0]);
    assert_fails(2, &data, &["overlaps.rs", "not linear"], model(|_, part| part));
    assert_result(&of_members(2, &data, model(|comm, part| comm.sum(part))), 16.0, &[6.0; 2]);
}

#[test]
fn a_function_with_a_rule_may_not_close_over_what_is_differentiated_for() {
    let data = x(&[], &[2.0]).with("k", &[], [3.0]);
    let check = |factor: fn(Traced) -> Traced, wrt: &str| {
        let model = |_: &Comm| {
            let k = factor(input("k").read());
            add_misfit(custom(input("x").read(), |x| k * x, |_, _, cotangent| k * cotangent));
        };
        check_shaping(&trace(1, Arc::new(data.clone()), model).unwrap(), &data, &[wrt])
    };
    check(Traced::exp, "x").unwrap();
    check(Traced::stop_gradient, "k").unwrap();
    let message = check(Traced::exp, "k").unwrap_err().to_string();
    assert!(message.contains("overlaps.rs") && message.contains("as an argument"), "{message}");
}
