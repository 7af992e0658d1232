//! The Rust example, through a real cluster and compiled kernels.

#[path = "../examples/groundwater/island.rs"]
mod island;
#[path = "../examples/groundwater/model.rs"]
mod model;
#[path = "../examples/groundwater/serial.rs"]
mod serial;

use ebbtide::{Client, Options, Problem};
use std::ops::ControlFlow;

#[test]
fn matches_its_serial_check_with_one_forward_state_for_any_rank_count() {
    let (island, dir) = (island::Island::new(7, 8), tempfile::tempdir().unwrap());
    let client =
        Client::embedded(env!("CARGO_BIN_EXE_ebbtide").as_ref(), Some(dir.path())).unwrap();
    let options = Options { threads: Some(2), ..Options::default() };
    let heads = [1, 3, 16].map(|ranks| {
        let model = |comm: &_| model::groundwater(comm, &island);
        let problem = Problem::trace(ranks, island.inputs(), model).unwrap();
        let outcome =
            client.gradient(&problem, &options, &mut |_| ControlFlow::Continue(())).unwrap();
        let difference = serial::difference(&island, &outcome);
        assert!(difference < 1e-8, "{ranks} ranks differ by {difference}");
        outcome.outputs["head"].clone()
    });
    assert!(heads.iter().all(|head| *head == heads[0]));
}
