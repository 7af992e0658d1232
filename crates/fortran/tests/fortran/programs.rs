//! Whole programs, with their time loops and their messages.

use crate::harness::*;
use std::rc::Rc;

const RING: &str = include_str!("ring.f90");

fn line_of(text: &str, start: &str) -> String {
    format!("t.f90:{}", 1 + text.lines().position(|line| line.trim().starts_with(start)).unwrap())
}

fn number(variables: &Variables, name: &str) -> usize {
    traced(&or_raise(variables.get(name))).known().unwrap() as usize
}

/// The misfit is the program's own total, and `x` its speeds. The last of `x` is the damping.
fn ring(
    text: &str,
    ranks: usize,
    x: &[f64],
    change: impl Fn(&mut Program) + Sync,
) -> Result<(f64, Vec<f64>), String> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(
        folder.path().join("ring.nml"),
        "! A run\n&run\n dt = 0.3, ! seconds\n steps = 9\n/\n",
    )
    .unwrap();
    let source = Arc::new(Source::parse("t.f90", text, &Reading::default())?);
    let outcome = run(ranks, &[13], x, &|comm| {
        let replace = vec![("damping".into(), input("x").read_part(index![12]).into())];
        let options = Options {
            folder: folder.path().into(),
            means_turns: true,
            replace,
            ..Options::default()
        };
        let mut program = Program {
            time_loop: Some(line_of(RING, "do step")),
            period: 2,
            runs_to_its_end: true,
            ..Program::default()
        };
        change(&mut program);
        let hooks = |moment: Moment, variables: &Variables| {
            match moment {
                Moment::Before => {
                    let (first, n) = (number(variables, "first"), number(variables, "n"));
                    or_raise(
                        variables
                            .set("speed", &input("x").read_part(index![first..first + n]).into()),
                    );
                }
                Moment::Force(_, n) => return Some((0.01 * n).into()),
                Moment::End => add_misfit(traced(&or_raise(variables.get("own + step")))),
                _ => {}
            }
            None
        };
        or_raise(source.run(comm, &options, &program, Rc::new(hooks)));
    })?;
    Ok((outcome.misfit, outcome.gradients["x"].elements.to_vec()))
}

fn start() -> Vec<f64> {
    [&[1.0; 12][..], &[0.1]].concat()
}

fn compiled_ring(text: &str) -> f64 {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("ring.nml"), "&run dt = 0.3, steps = 9 /\n").unwrap();
    std::fs::write(folder.path().join("ring.f90"), text).unwrap();
    compiled(&[file("serial.f90"), "ring.f90".into()], folder.path()).iter().sum()
}

#[test]
fn a_program_with_mpi_gives_the_answer_of_gfortran_on_any_ranks() {
    if !has_gfortran() {
        return;
    }
    let moved = |by: f64| {
        compiled_ring(
            &RING
                .replace("damping = 0.1d0", &format!("damping = {}d0", 0.1 + by))
                .replace("speed = 1", &format!("speed = {}d0", 1.0 + by)),
        )
    };
    let (expected, slope) = (moved(0.0), (moved(1e-5) - moved(-1e-5)) / 2e-5);
    for (ranks, peel, period) in [(1, 0, 2), (3, 1, 2), (5, 2, 6)] {
        let (misfit, gradient) =
            ring(RING, ranks, &start(), |program| (program.peel, program.period) = (peel, period))
                .unwrap();
        assert!(is_close(misfit, expected, 1e-12), "{misfit} is not {expected}");
        assert!(
            is_close(gradient.iter().sum(), slope, 1e-6),
            "{gradient:?} do not add up to {slope}"
        );
    }
    let forced =
        ring(RING, 2, &start(), |program| program.forcing = vec!["push".into()]).unwrap().0;
    assert!(is_close(
        forced,
        compiled_ring(&RING.replace("+ push", "+ 0.01d0 * (step - 1)")),
        1e-12
    ));
}

#[test]
fn a_time_loop_may_have_no_count() {
    let text = RING
        .replace("total = 0", "total = 0; step = 1")
        .replace("do step = 1, steps", "do while (step <= steps)");
    let text = text.replace("previous = own", "previous = own; step = step + 1");
    let with = |steps, peel| {
        ring(&text, 2, &start(), |program| (program.steps, program.peel) = (Some(steps), peel))
    };
    assert!(is_close(with(20, 1).unwrap().0, ring(RING, 1, &start(), |_| {}).unwrap().0, 1e-13));
    assert!(with(5, 1).unwrap_err().contains("more `steps`"));
    assert!(with(20, 2).unwrap_err().contains("middle of a `period`"));
}

#[test]
fn mistakes_with_messages_and_steps_are_refused() {
    let wait = "call mpi_waitall";
    let cases = [
        (wait, "field(1) = field(0); call mpi_waitall", "has not been waited for"),
        (wait, "field(n) = 0; call mpi_waitall", "while a message uses it"),
        (wait, "if (.false.) call mpi_waitall", "while a message uses it"),
        ("field(0), 1, mpi_double_precision", "field(0), 1, mpi_real", "not that of the buffer"),
        ("left, 0, team", "mpi_any_source, 0, team", "MPI_ANY_SOURCE"),
        ("if (step > 1) total", "total", "`previous`"),
        ("previous = own", "read (*, *) previous", "input cannot be traced within a time loop"),
    ];
    for (old, new, words) in cases {
        let message = ring(&RING.replacen(old, new, 1), 2, &start(), |_| {}).expect_err(new);
        assert!(message.contains(words) && message.contains("t.f90:"), "{new}: {message}");
    }
    assert!(
        ring(RING, 1, &start(), |program| program.period = 1)
            .unwrap_err()
            .contains("give `period`")
    );
    assert!(
        ring(RING, 1, &start(), |program| program.time_loop = Some("t.f90:1".into()))
            .unwrap_err()
            .contains("no DO at t.f90:1")
    );
}

#[test]
fn collectives_communicators_and_datatypes_give_what_mpi_would() {
    let text = include_str!("collectives.f90");
    let source = Arc::new(Source::parse("t.f90", text, &Reading::default()).unwrap());
    let program = Program {
        at: vec![line_of(text, "call mpi_init")],
        runs_to_its_end: true,
        ..Program::default()
    };
    let misfit = |ranks, unit| {
        let hooks = |moment: Moment, variables: &Variables| {
            match moment {
                Moment::End => add_misfit(traced(&or_raise(variables.get("unit")))),
                _ => or_raise(variables.set("unit", &input("x").read().into())),
            }
            None
        };
        let model = |comm: &Comm| {
            drop(or_raise(source.run(comm, &Options::default(), &program, Rc::new(hooks))))
        };
        run(ranks, &[], &[unit], &model).map(|outcome| outcome.misfit)
    };
    assert_eq!([1, 2, 6].map(|ranks| misfit(ranks, 1.0).unwrap()), [42.0; 3]);
    assert!(misfit(2, 2.0).unwrap_err().contains("t.f90:16"));
}

#[test]
fn text_files_are_read_as_gfortran_reads_them() {
    if !has_gfortran() {
        return;
    }
    let text = "
        real(8) :: y(40), table(2, 3); character(len=12) :: line, word; logical :: there
        namelist /second/ table, n
        y = 0; table = 0
        inquire(file='none', exist=there); open(8, file='none', status='old', iostat=i)
        y(1) = merge(1, 0, there .or. i == 0)
        open(7, file='data'); read(7, *)
        read(7, *) n, (y(i), i = 2, n + 1); read(7, *) word, y(6:8)
        read(7, 10) y(9:13)
        10 format(2f4.1, (1x, d6.2))
        backspace(7); read(7, '(a)') line
        y(14:15) = [len_trim(word), len_trim(line)]
        read(7, nml=second); y(16:22) = [table, dble(n)]
        do i = 23, 40
          read(7, *, end=20) y(i)
        end do
        20 rewind(7); read(7, *, err=30) y(30)
        y(31) = 1
        30 print *, sum(y * [(i, i = 1, 40)])
        end";
    let data = "a heading\r\n3 1.5,\n\n 2d1 -.5 extra\n'a, b' 2*7 / 9\n 125-1.5 1.5e+2\n    12\n 1.0-1\n\
                &first n = 1 /\n $SECOND table = 9, 1, , 3 table(1, 2:3) = 2*4. ! n = 2\n n=5 $end\n6\n\n7 8\n";
    assert_reads_as_gfortran(text, data);
}

#[test]
fn files_are_opened_and_left_as_gfortran_does() {
    if !has_gfortran() {
        return;
    }
    let text = "
        real(8) :: y(40); logical :: there
        y = 0
        open(8, file='none', action='read', iostat=i); y(1) = min(i, 1)
        open(8, file='data', status='new', iostat=i); y(2) = min(i, 1)
        open(7, file='data'); read(7, *) y(3)
        open(7, file='data'); read(7, *) y(4)
        read(7, '(f1.0 /)', iostat=i) x; y(5) = i
        read(7, *, iostat=i) x; y(6) = min(i, 1)
        backspace(7); backspace(7); read(7, *) y(7)
        open(8, file='made'); inquire(file='made', exist=there); y(8) = merge(1, 0, there)
        close(7, status='delete'); inquire(file='data', exist=there); y(9) = merge(1, 0, there)
        print *, sum(y * [(i, i = 1, 40)])
        end";
    assert_reads_as_gfortran(text, "1\n2\n3\n");
}

/// The program reads the file `data`, and prints a weighted sum of `y(40)`.
fn assert_reads_as_gfortran(text: &str, data: &str) {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("data"), data).unwrap();
    std::fs::write(folder.path().join("t.f90"), text).unwrap();
    let source = Arc::new(Source::parse("t.f90", text, &Reading::default()).unwrap());
    let options = Options { folder: folder.path().into(), ..Options::default() };
    let hooks = |_: Moment, variables: &Variables| {
        add_misfit(
            input("x").read() * traced(&or_raise(variables.get("sum(y * [(i, i = 1, 40)])"))),
        );
        None
    };
    let program = Program { runs_to_its_end: true, ..Program::default() };
    let found = run(1, &[], &[1.0], &|comm| {
        drop(or_raise(source.run(comm, &options, &program, Rc::new(hooks))))
    })
    .unwrap()
    .misfit;
    let expected = compiled(&["t.f90".into()], folder.path())[0];
    assert!(is_close(found, expected, 1e-14), "{found} is not {expected}");
}

/// The sum of `y` after the loop `do n`, with `x` set to 2 before it.
fn after_loop(text: &str, ranks: usize, program: Program) -> Result<f64, String> {
    let source = Arc::new(Source::parse("t.f90", text, &Reading::default())?);
    let program = Program { time_loop: Some(line_of(text, "do n")), ..program };
    let hooks = |moment: Moment, variables: &Variables| {
        match moment {
            Moment::Before => or_raise(variables.set("x", &input("x").read().into())),
            Moment::After => {
                ebbtide_model::add_uncompared_misfit(traced(&or_raise(variables.get("y"))))
            }
            _ => {}
        }
        None
    };
    let model = |comm: &Comm| {
        drop(or_raise(source.run(comm, &Options::default(), &program, Rc::new(hooks))))
    };
    run(ranks, &[], &[2.0], &model).map(|outcome| outcome.misfit)
}

#[test]
fn what_is_unset_is_followed_exactly_from_step_to_step() {
    let misfit = |body: &str| {
        let head = "real(8) :: x, y(6) = 0, old(4); integer :: wet(4) = [1, 2, 4, 6], calls = 0";
        let text = format!("{head}\ndo n = 1, 3\n{body}; old = x; calls = calls + 1\nend do\nend");
        after_loop(&text, 1, Program::default())
    };
    assert_eq!(misfit("if (calls == 0) old = 1; y(wet) = y(wet) + old"), Ok(20.0));
    for body in ["y(wet) = y(wet) + old", "if (calls == 1) old = 1; y(1:4) = y(1:4) + old"] {
        assert!(misfit(body).unwrap_err().contains("`old`"), "{body}");
    }
}

#[test]
fn a_program_that_stops_early_or_with_an_error_gives_no_answer() {
    let outcome = |within: &str, after: &str| {
        let text = format!("real(8) :: x, y\ndo n = 1, 3\ny = x; {within}\nend do\n{after}\nend");
        let program = Program { peel: 1, runs_to_its_end: true, ..Program::default() };
        after_loop(&text, 1, program).map_err(|message| message.contains("stops here"))
    };
    assert_eq!(outcome("stop", ""), Err(true));
    for stop in ["error stop", "error stop 'no'", "stop 1", "call exit(2)", "call abort()"] {
        assert_eq!(outcome("", stop), Err(true), "{stop}");
    }
    for stop in ["stop", "stop 0", "stop 'done'", "call exit(0)"] {
        assert_eq!(outcome("", stop), Ok(2.0), "{stop}");
    }
}

#[test]
fn peers_tags_and_gathers_may_differ_by_step() {
    let misfit = |call: &str| {
        let text = format!(
            "use mpi, same => mpi_in_place; real(8) :: x, y = 0, got, all(3); integer :: side(2), s(3)
            call mpi_init(i); call mpi_comm_rank(1, me, i)
            side = [merge(me - 1, mpi_proc_null, me > 0), merge(me + 1, mpi_proc_null, me < 2)]
            do n = 1, 300
            k = 1 + mod(n, 2); got = 0; {call}; y = y + got
            end do\nend"
        );
        after_loop(&text, 3, Program::default())
    };
    let trade = "call mpi_sendrecv(x * me, 1, mpi_real8, side(k), n, got, 1, mpi_real8, side(3 - k), n, 1, s, i)";
    assert_eq!(misfit(trade), Ok(150.0 * (6.0 + 2.0)));
    let gather = "call mpi_gatherv(x * me, 1, mpi_real8, all, [1, 1, 1] * me, [2, 1, 0], mpi_real8, 1, 1, i); if (me == 1) got = all(1)";
    assert_eq!(misfit(gather), Ok(300.0 * 4.0));
    let in_place = "m = me; call mpi_allreduce(same, m, 1, mpi_integer, mpi_sum, 1, i); if (me == 0) got = m * x";
    assert_eq!(misfit(in_place), Ok(300.0 * 6.0));
}
