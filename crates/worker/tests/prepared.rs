//! A prepared job is reused only for the same program and settings, and only while it is whole.

use ebbtide_model::{Arrays, add_misfit, input, time_loop, trace};
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::{Capacity, Layout, Vectors};
use ebbtide_runtime::{Goal, Options};
use ebbtide_worker::{Preparation, Prepared, recall_or_prepare};
use std::path::Path;
use std::sync::Arc;

fn job(steps: u64, memory_bytes: u64) -> Preparation {
    let inputs = Arc::new(Arrays::default().with("x", &[2], [1.0, 2.0]));
    let program =
        trace(1, inputs, |_| add_misfit(time_loop(steps, input("x").read(), |u, _| u * u)));
    let goal = Goal::Gradient { wrt: vec!["x".into()] };
    let (machine_bytes, free_disk_bytes) = (Some(memory_bytes), Some(8 * memory_bytes));
    Preparation {
        program: PROGRAM.encode(&program.unwrap()).into(),
        ranks: 1,
        options: Options {
            goal,
            machine_bytes,
            free_disk_bytes,
            compiled: false,
            ..Options::default()
        },
        layout: Layout { profile: true, ..Layout::default() },
        seats: vec![Capacity { cores: 1, memory_bytes, vectors: Vectors::Sse2 }],
    }
}

fn prepared(job: Preparation, folder: &Path) -> (Prepared, bool) {
    let prepared = recall_or_prepare(job, folder).unwrap();
    let recalled = prepared.profile.as_ref().unwrap().preparation.0[0].0.starts_with("recalling");
    (prepared, recalled)
}

#[test]
fn only_the_same_whole_job_is_recalled() {
    const GIB: u64 = 1 << 30;
    let folder = tempfile::tempdir().unwrap();
    let recalls = |job| prepared(job, folder.path()).1;
    let (first, recalled) = prepared(job(3, GIB), folder.path());
    assert!(!recalled);
    let (again, recalled) = prepared(job(3, GIB - 4096), folder.path());
    assert!(recalled && again.plan == first.plan);
    assert_eq!(again.workers[0].pieces, first.workers[0].pieces);

    let entry = std::fs::read_dir(folder.path().join("jobs")).unwrap().next().unwrap().unwrap();
    let mut bytes = std::fs::read(entry.path()).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(entry.path(), bytes).unwrap();
    assert!(!recalls(job(3, GIB)) && recalls(job(3, GIB)));

    let mut crowded = job(3, GIB);
    crowded.options.free_disk_bytes = Some(GIB);
    assert!(!recalls(crowded));

    let mut plain = job(3, GIB);
    plain.options.goal = Goal::Forward;
    assert!(!recalls(plain) && !recalls(job(4, GIB)) && !recalls(job(3, GIB / 2)));
}
