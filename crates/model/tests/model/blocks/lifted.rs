use super::*;

/// Halos, each with a mask that has inland cells, one that has none, and none.
fn on_each_grid(model: impl Fn(&Grid) + Sync) {
    for (halo, mask) in
        [(1, None), (2, None), (1, Some("bay")), (2, Some("bay")), (1, Some("shore"))]
    {
        assert_lifts(&|comm| model(&grid(comm, halo, mask)));
    }
}

#[test]
fn tiles_with_a_scalar_parameter_and_streamed_records() {
    on_each_grid(|grid| {
        let k = grid.read(&input("k")) * input("rate").read();
        let u = time_loop(4, grid.read(&input("x")), |u, n| {
            let u = diffuse(grid, u, k) + 0.1 * grid.read_record(&input("forcing"), n);
            record("total", grid.sum(u));
            grid.record("top", u.get(index![0]));
            u
        });
        grid.record("u", u);
        add_misfit(grid.sum(u * u));
    });
}

#[test]
fn padded_state_with_layers_and_a_fill() {
    on_each_grid(|grid| {
        let k = grid.read_padded(&input("k"), input("rate").read() * 3.0);
        let start = grid.read_padded(&input("x"), 0.0);
        let rest = zeros(&start.shape());
        let (u, v) = time_loop(3, (start, rest), |(u, v), n| {
            let flux = (k + k.shift(&[0, 1])) * (u.shift(&[0, 1]) - u);
            let v = v + 0.1 * (flux - flux.shift(&[0, -1]) + u.shift(&[1, 1, 0]));
            let v = v.cumsum(0) - v.get(index![1]) * (0.01 * n);
            let both = stack(&[v.sum_along(0), 0.5 * k], 0);
            let u = tridiagonal(-0.1 * k, 2.0 + k, -0.2 * k, u + 0.1 * both, 0);
            let new = grid.exchange(&[u, v]);
            (new[0], new[1])
        });
        grid.record("v", v);
        add_misfit(grid.sum(u * v));
    });
}

#[test]
fn profiles_and_work_along_layers() {
    on_each_grid(|grid| {
        let (k, rate) = (grid.read(&input("k")), input("rate").read());
        let profile = constant(DType::Float, &[2, 1, 1], &[0.3, 0.8]);
        let level = (profile * rate).broadcast_to(&[&[2], &grid.tile_shape()[..]].concat());
        let (u, weights) = time_loop(3, (grid.read(&input("x")), profile), |(u, weights), n| {
            let picked = u.get(index![n % 2]) * weights.sum();
            let u = diffuse(grid, u * weights + level, k).set(index![1 - n % 2], picked);
            let u = u.get(index![Index::Range { start: None, stop: None, step: -1 }])
                + tridiagonal(-0.1 * k, 3.0 + k, -profile, level, 0);
            (u.expand_dims(1).moveaxis(0, 1).get(index![0]).tanh(), weights.cumsum(0) * rate)
        });
        grid.record("u", u);
        grid.record("level", level);
        add_misfit(grid.sum(u * u) + grid.sum(level * k) + weights.sum());
    });
}

#[test]
fn gauges_on_cells_and_between_them() {
    on_each_grid(|grid| {
        let cells = grid.gauges(&[[0, 1], [8, 2], [3, 10], [0, 1], [5, 5]]);
        let between =
            grid.bilinear_gauges(&[[0.2, 1.3], [3.4, 4.4], [7.6, 5.2], [2.5, 9.5]], Point::Centre);
        let k = grid.read(&input("k"));
        let (u, sums) = time_loop(
            4,
            (grid.read(&input("x")), cells.sample(grid.read(&input("x")))),
            |(u, sums), n| {
                let u = diffuse(grid, u, k);
                between.record("between", between.sample(u));
                only_when((n % 2).eq(1), || {
                    if let Some(all) = cells.collect(u) {
                        add_misfit(traced_score(all));
                    }
                });
                (u, sums + cells.sample(u))
            },
        );
        let last = between.sample(grid.exchange(&[u])[0]);
        check(last.isfinite(), "a gauge is not finite");
        add_misfit(last * last);
        add_misfit((sums * sums).sum());
    });
}

#[test]
fn branches_inner_loops_and_two_time_loops() {
    on_each_grid(|grid| {
        let k = grid.read(&input("k"));
        let u = time_loop(3, grid.read(&input("x")), |u, n| {
            when(n.eq(1), || for_loop(2, u, |u, _| diffuse(grid, u, k)), || u * k)
        });
        let scale = 1.0 / grid.sum(u);
        let (u, warm) = time_loop_until(5, (u, Traced::from(0)), |(u, _), n| {
            let u = diffuse(grid, u, k) * (1.0 + scale);
            ((u, grid.sum(u.gt(0.6))), n.ge(2) & grid.sum(u).gt(0.0))
        });
        record("warm", warm);
        add_misfit(grid.sum(u.sin()));
        add_misfit(input("rate").read() * scale);
    });
}

#[test]
fn terms_of_tiles_subtotals_and_sums_by_layer() {
    for (halo, mask) in [(0, None), (1, None), (2, Some("shore"))] {
        assert_lifts(&|comm| {
            let grid = grid(comm, halo, mask);
            let u = (grid.read(&input("x")) * grid.read(&input("k"))).cos();
            add_misfit(u);
            add_misfit(input("rate").read() * (u * u).sum() / 3.0);
            record("layers", comm.sums(u, 1));
            add_misfit(traced_score(comm.sums(u, 1)) + comm.sum(u.exp().sum()));
        });
    }
}

#[test]
fn another_array_may_have_the_frames_shape() {
    assert_lifts(&|comm| {
        let (grid, frame) = (grid(comm, 1, None), SHAPE.map(|extent| extent + 6));
        add_misfit(grid.read(&input("x")) * (full(&frame, 1.0) * input("rate").read()).sum());
    });
}

#[test]
fn a_check_of_a_field_fails_in_any_wet_cell_and_in_no_masked_one() {
    let checked = |cell: usize| {
        let program = traced(3, &|comm| {
            let grid = grid(comm, 1, Some("bay"));
            let k = grid.read(&input("k"));
            let k = select(grid.read(&input("bay")).gt(0.0), k, 1e9);
            check(k.ne(data().0["k"].1[cell]) & k.gt(0.0), "k is that number");
            add_misfit(grid.sum(grid.read(&input("x"))));
        });
        alone(&program, whole_grid(&program).program.clone()).err()
    };
    assert!([0, 10].map(checked).iter().all(|x| x.as_ref().unwrap().contains("k is that number")));
    assert_eq!([11, 12].map(checked), [None, None]);
}

#[test]
fn a_check_with_no_mask_lifts_unless_there_are_cells_far_inland() {
    let model = |comm: &Comm, mask| {
        let grid = grid(comm, 1, mask);
        let padded = grid.exchange(&[grid.read(&input("x"))])[0];
        check(padded.isfinite(), "x has grown");
        add_misfit(grid.sum(padded));
    };
    for mask in [None, Some("shore")] {
        assert_lifts(&|comm| model(comm, mask));
    }
    let inland = traced(1, &|comm| model(comm, Some("bay"))).blocks;
    assert!(matches!(inland, Blocks::Obstacle(why) if why.contains("far inland")));
}

#[test]
fn no_instruction_may_mistake_the_grids_axes() {
    let mut tables = Tables::default();
    let [field, other] =
        [Type::field, Type::new].map(|ty| tables.new_value(ty(DType::Float, &[9; 3])));
    let gives = |op, args: &[_]| {
        ebbtide_ir::output_types(&op, args, None, &tables).ok().map(|types| types[0].is_field)
    };
    let (turn, add) = (Op::Transpose { order: [1, 0, 2].into() }, ebbtide_ir::Binary::Add);
    assert_eq!((gives(turn.clone(), &[field]), gives(turn, &[other])), (None, Some(false)));
    assert_eq!(gives(Op::Binary(add), &[field, other]), None);
    let sums = [0, 1].map(|axis| gives(Op::Cumsum { axis, reverse: false }, &[field]));
    assert_eq!(sums, [Some(true), None]);
}

#[test]
fn a_whole_grid_program_is_printed_and_verified() {
    let model: Model = &|comm| add_misfit(grid(comm, 1, None).read(&input("x")));
    let program = traced(2, model);
    assert_eq!(program.to_string().parse::<Program>().unwrap().to_string(), program.to_string());
    assert_eq!(trace(2, Arc::new(data()), model).unwrap().blocks, Blocks::NotAsked);
    for near in [&[0, 5][..], &[72, 95], &[80, 75], &[75]] {
        let mut whole = whole_grid(&program).clone();
        whole.frame.near = near.into();
        let damaged = Program { blocks: Blocks::Whole(whole.into()), ..program.clone() };
        assert!(damaged.verify().unwrap_err().to_string().contains("frame"));
    }
}
