use super::*;

/// Plants something in a step that would otherwise lift. The obstacle must name the caller's line.
#[track_caller]
fn assert_stands_in_the_way(ranks: &[usize], words: &str, planted: fn(&Grid, Traced) -> Traced) {
    let caller = std::panic::Location::caller().line();
    for &ranks in ranks {
        let program = traced(ranks, &|comm| {
            let grid = grid(comm, 1, None);
            let k = grid.read(&input("k"));
            let u =
                time_loop(3, grid.read(&input("x")), |u, _| planted(&grid, diffuse(&grid, u, k)));
            add_misfit(u * u);
        });
        let Blocks::Obstacle(why) = &program.blocks else {
            panic!("it is lifted on {ranks} ranks")
        };
        let is_planted =
            (caller..caller + 6).any(|line| why.contains(&format!("obstacles.rs:{line}")));
        assert!(why.contains(words) && is_planted, "{why}");
    }
}

#[test]
fn porting_mistakes_are_not_lifted() {
    assert_stands_in_the_way(&[1, 4], "proved", |_, u| u + u.shift(&[0, 1]));
    assert_stands_in_the_way(&[1, 4], "proved", |grid, u| {
        grid.interior(grid.exchange(&[u])[0].shift(&[0, 1]).shift(&[0, 1]))
    });
    assert_stands_in_the_way(&[1, 4], "proved", |_, u| u.cumsum(-1));
    assert_stands_in_the_way(&[1, 4], "proved", |_, u| u - 0.001 * u.sum());
    assert_stands_in_the_way(&[4, 7], "proved", |grid, u| u + 0.01 * arange(grid.tile_shape()[1]));
}

#[test]
fn a_number_that_depends_on_the_rank_is_not_lifted() {
    let program = traced(4, &|comm| {
        let u = grid(comm, 1, None).read(&input("x"));
        add_misfit(u * if comm.rank() == 2 { 1.5 } else { 1.0 });
    });
    assert!(matches!(program.blocks, Blocks::Obstacle(why) if why.contains("the misfit")));
}

#[test]
fn checks_and_records_must_be_those_of_one_rank() {
    assert_stands_in_the_way(&[4], "a check", |grid, u| {
        (grid.comm().rank() == 0).then(|| check(u.lt(9.0), "only the first looks"));
        u
    });
    assert_stands_in_the_way(&[4], "a check", |grid, u| {
        (grid.comm().rank() == 3).then(|| check(u.lt(9.0), "one rank never looks"));
        u
    });
    assert_stands_in_the_way(&[4], "a check", |grid, u| {
        check(u.lt(9.0 + grid.comm().size() as f64), "the limit moves");
        u
    });
    assert_stands_in_the_way(&[4], "`u`", |grid, u| {
        (grid.comm().rank() != 1).then(|| grid.record("u", u));
        u
    });
    assert_stands_in_the_way(&[4], "`u`", |grid, u| {
        (grid.comm().size() == 1).then(|| grid.record("u", u));
        u
    });
}

#[test]
fn messages_must_be_the_grids_and_those_of_one_rank() {
    assert_stands_in_the_way(&[4], "a message", |grid, u| {
        (grid.comm().rank() == 1).then(|| grid.comm().send(1.0, 2, 0));
        (grid.comm().rank() == 2).then(|| grid.comm().recv(&float(&[]), 1, 0));
        u
    });
    assert_stands_in_the_way(&[1, 4], "a message", |grid, u| {
        grid.comm().barrier();
        u
    });
    assert_stands_in_the_way(&[4], "an exchange", |grid, u| {
        (grid.comm().size() > 1).then(|| grid.exchange(&[u]));
        u
    });
}

#[test]
fn what_blocks_lack_is_named() {
    assert_stands_in_the_way(&[1, 4], "extreme", |grid, u| u * grid.max(u).index.lt(9));
    assert_stands_in_the_way(&[1, 4], "integers", |_, u| u * (u.gt(0.5).cast(DType::Int) + 1));
    assert_stands_in_the_way(&[1, 4], "custom", |_, u| custom(u, |u| u.sin(), |_, _, g| g));
    assert_stands_in_the_way(&[1], "a solver of", |_, u| linear_solve(|x| x, u, |b| b, |b| b));
    assert_stands_in_the_way(&[1, 4], "own", |_, u| {
        add_own_misfit(u);
        u
    });
}

#[test]
fn inland_cells_must_not_show() {
    let obstacle = |ranks, end: fn(&Grid, Traced)| {
        let model: Model = &|comm| {
            let grid = grid(comm, 1, Some("bay"));
            let k = grid.read(&input("k"));
            add_misfit(grid.sum(k));
            end(&grid, k);
        };
        assert!(matches!(traced(ranks, model).blocks, Blocks::Obstacle(_)));
    };
    for ranks in [1, 4] {
        obstacle(ranks, |grid, k| record("sum", grid.comm().sum(k)));
        obstacle(ranks, |grid, k| {
            record_part("k", &SHAPE, &[grid.tile().y.into(), grid.tile().x.into()], k)
        });
        obstacle(ranks, |grid, k| {
            let place = [grid.tile().y.into(), grid.tile().x.into()];
            record_part("ones", &SHAPE, &place, full(&k.shape(), 1.0));
        });
    }
}
