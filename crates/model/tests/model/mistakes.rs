//! Every mistake is an error that names its cause and the model's own line.

use crate::harness::*;
use std::sync::{Arc, Mutex};

/// Asserts that a model written on one line fails, and that the message names that line.
macro_rules! assert_rejects {
    ($ranks:expr, $words:expr, $model:expr) => {{
        let line = format!("mistakes.rs:{}", line!());
        assert_fails($ranks, &x(&[2, 3], &numbers(6)), &[$words, &line], |comm| {
            whole();
            ($model as fn(&Comm))(comm);
        })
    }};
}

fn whole() -> Traced {
    input("x").read()
}

fn grid(comm: &Comm) -> Grid {
    Grid::new(comm, [2, 3], GridOptions::default())
}

#[test]
fn arrays() {
    assert_rejects!(1, "cannot be broadcast", |_| _ = whole() + zeros(&[2]));
    assert_rejects!(1, "index 3 is out of bounds", |_| _ = whole().get(index![0, 3]));
    assert_rejects!(1, "no axis 2", |_| _ = whole().sum_along(2));
    assert_rejects!(1, "cannot be joined", |_| _ = stack(&[whole(), zeros(&[3])], 0));
    assert_rejects!(1, "unknown size", |_| _ = whole().get(index![whole().gt(1)]));
    assert_rejects!(1, "the inputs are: x", |_| _ = input("y"));
    assert_rejects!(1, "out of bounds", |_| add_misfit(whole().take(arange(4), 1)));
    assert_rejects!(1, "out of bounds", |_| add_misfit(whole().get(index![arange(1), arange(4)])));
}

#[test]
fn loops() {
    assert_rejects!(1, "must keep its shapes", |_| _ = time_loop(2, whole(), |u, _| u.ravel()));
    assert_rejects!(1, "expected 1 arrays", |_| _ = for_loop(2, vec![whole()], |_, _| vec![]));
    assert_rejects!(1, "time loop", |_| time_loop(2, (), |(), _| time_loop(2, (), |(), _| ())));
    assert_rejects!(1, "blew up", |_| time_loop(5, (), |(), n| check(n.lt(3), "blew up")));
    assert_fails(1, &x(&[], &[1.0]), &["loop or branch that has ended"], |_| {
        let mut leaked = whole();
        only_when(leaked.gt(0), || leaked *= 2.0);
        add_misfit(leaked);
    });
    assert_fails(1, &x(&[], &[1.0]), &["with tag 1", "with tag 2"], |comm| {
        time_loop(2, comm.irecv(&float(&[]), NOBODY, 1), |_, _| comm.irecv(&float(&[]), 0, 2));
    });
}

#[test]
fn messages() {
    assert_rejects!(2, "no rank 2", |comm| comm.send(1.0, 2, 0));
    assert_rejects!(2, "tag -1", |comm| comm.send(1.0, 0, ANY));
    assert_rejects!(2, "root 2", |comm| _ = comm.bcast(1.0, 2));
    assert_rejects!(2, "expected 2 rows", |comm| _ = comm.scatter(zeros(&[3]), 0));
    assert_rejects!(2, "eadlock", |comm| _ = comm.recv(&float(&[]), 1 - comm.rank(), 0));
}

#[test]
fn mismatched_collectives() {
    let rows = |c: &Comm| _ = c.alltoallv(zeros(&[2]), &[1, 1], &[1 + c.rank(), 1]);
    assert_fails(2, &x(&[], &[1.0]), &["1 rows from rank 0 to rank 1", "2 rows from"], rows);
    assert_rejects!(3, "rank 1 calls bcast of float with root 1", |c| _ = c.bcast(1.0, c.rank()));
    assert_rejects!(3, "rank 2 makes no more", |c| _ = (c.rank() < 2).then(|| c.sum(1.0)));
    assert_rejects!(3, "float[1]", |c| _ = c.allreduce(zeros(&[c.rank()]), Reduction::Max));
    assert_rejects!(3, "rank 1 calls split", |c| _ = (c.rank() > 0).then(|| c.split(Some(0), 0)));
    assert_rejects!(2, "no rank makes", |c| _ = (c.rank() > 0).then(|| c.root_type(0)));
}

#[test]
fn grids_and_meshes() {
    assert_fails(7, &x(&[], &[1.0]), &["at most 6 ranks, not 7"], |comm| _ = grid(comm));
    assert_rejects!(2, "exchange it first", |c| _ = grid(c).at(grid(c).read(&input("x")), 0, 1));
    assert_rejects!(2, "shape must end in", |comm| _ = grid(comm).exchange(&[whole()]));
    assert_rejects!(2, "gauge 1 at (2, 0) is outside", |c| _ = grid(c).gauges(&[[0, 0], [2, 0]]));
    assert_rejects!(2, "element 1 has node 5", |c| _ = Mesh::new(c, 5, &[0, 1, 5, 2], 2, 1));
    assert_rejects!(2, "count from 0", |c| _ = Mesh::from_input(c, 5, &input("x"), 1));
    assert_rejects!(2, "5 nodes", |c| _ = Mesh::new(c, 5, &[], 2, 1).read(&input("x"), None));
}

#[test]
fn an_array_cannot_pass_from_one_rank_to_another_while_tracing() {
    let kept = Mutex::new(None);
    assert_fails(2, &x(&[], &[1.0]), &["only by messages"], |_| {
        let first = *kept.lock().unwrap().get_or_insert_with(whole);
        add_misfit(first);
    });
}

#[test]
fn a_program_holds_only_for_the_values_that_shaped_it() {
    let data = x(&[1], &[2.0]).with("y", &[1], [3.0]);
    let model = |_: &Comm| add_misfit(input("y").read() * input("x").values()[0] + has_input("z"));
    let program = trace(1, Arc::new(data.clone()), model).unwrap();
    let refusal =
        |data: Arrays, wrt| check_shaping(&program, &data, &[wrt]).err().map(|e| e.to_string());
    assert_eq!(refusal(data.clone().with("y", &[1], [4.0]), "y"), None);
    assert!(refusal(data.clone(), "x").unwrap().contains("plain values of input `x`"));
    assert!(refusal(data.clone().with("x", &[1], [5.0]), "y").unwrap().contains("`x` shaped"));
    assert!(refusal(data.with("z", &[], [0.0]), "y").unwrap().contains("`z` shaped"));
}

#[test]
fn a_binding_gets_errors_back_and_may_go_on() {
    assert!(attempt("model.py:1", || ()).is_err());
    let outcome = forward(1, &Arrays::default(), |_| {
        let shapes = attempt("model.py:2", || zeros(&[2]) + zeros(&[3])).unwrap_err();
        assert!(shapes.to_string().starts_with("model.py:2: shapes"));
        let own = attempt("model.py:3", || time_loop(1, (), |(), _| raise("its own")));
        assert!(matches!(own, Err(Error::Foreign(cause)) if cause.to_string() == "its own"));
        time_loop(2, (), |(), _| add_misfit(1.0));
    });
    assert_eq!(outcome.misfit, 2.0);
}

#[derive(Clone, Debug)]
struct Clocked {
    field: Traced,
    time: f64,
}

impl State for Clocked {
    fn visit(&mut self, visitor: &mut dyn FnMut(&mut Carried)) {
        self.field.visit(visitor);
    }
}

#[test]
fn a_plain_field_of_a_state_may_not_change() {
    fn at(time: f64) -> Clocked {
        Clocked { field: whole() + time, time }
    }
    let words = "that `visit` leaves out";
    assert_rejects!(1, words, |_| _ = time_loop(2, at(0.0), |now, _| at(now.time + 0.5)));
    assert_rejects!(1, words, |_| _ = for_loop(2, at(0.0), |now, _| at(now.time + 0.5)));
    assert_rejects!(1, words, |_| _ = when(whole().sum().gt(0), || at(0.0), || at(1.0)));
    let serial = |x: &[f64]| 9.0 * x.iter().map(|x| x + 3.0).sum::<f64>();
    assert_like_serial(1, &x(&[2, 3], &numbers(6)), serial, |_| {
        let step = |now: Clocked, _| Clocked { field: now.field * now.time, ..now };
        add_misfit(time_loop(2, at(3.0), step).field.sum());
    });
}
