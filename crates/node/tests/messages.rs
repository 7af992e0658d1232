//! Damaged messages, of every kind that a node decodes.

use ebbtide_comm::testing::Dice;
use ebbtide_contract::{Boundary, Options};
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::*;
use ebbtide_node::Request;
use ebbtide_protocol::orders::Event;
use ebbtide_protocol::*;
use ebbtide_store::{Blob, Group, Hash};

fn spec(ranks: u32) -> Spec {
    let (program, inputs, options) =
        (Upload::of(b"program"), Default::default(), Options::default());
    Spec {
        program,
        ranks,
        inputs,
        options,
        layout: Layout::default(),
        forecast: None,
        fresh: None,
        detached: true,
        request: None,
        series: None,
        names: Default::default(),
        numerics: 3,
        planned_bytes: 0,
        accepted_with: None,
        search: None,
        asked_by: None,
        kind: None,
    }
}

/// A ledger whose last command began a job.
fn running() -> (Ledger, JobId) {
    let (mut ledger, spec) = (Ledger::default(), spec(3));
    ledger.apply(0, Command::Pin("ada".into(), vec![spec.program])).unwrap();
    let blobs = vec![ledger.pinned(spec.program).unwrap()];
    let submit = Command::Submit {
        user: "ada".into(),
        spec: spec.into(),
        blobs,
        searched: None,
        owned: None,
    };
    let Ok(Applied::Submitted(job)) = ledger.apply(0, submit) else { panic!("it was refused") };
    let capacity = Capacity { cores: 1, memory_bytes: 1, vectors: Vectors::Avx2 };
    let member = Member {
        id: 1,
        boot: 1,
        address: "1".into(),
        capacity,
        down_since: None,
        zone: None,
        builds: Vec::new(),
    };
    ledger.apply(0, Command::Join(member)).unwrap();
    let seats = vec![Seat { boot: 1, address: "1".into(), share: capacity, borrowed_cores: 0 }];
    ledger.apply(0, Command::Begin { job, seats, impatient: false, is_shrunk: false }).unwrap();
    (ledger, job)
}

fn checkpoint(lease: Stamp) -> Report {
    let group = |serial| Group { lease, serial };
    let manifest = Blob { group: group(2), hash: Hash([0; 32]), len: 0, home: None };
    let reached = Reached { boundary: Boundary(2), stage: 0, progress: Default::default() };
    Report::Checkpoint(
        Checkpoint { manifest, fixed: group(1), reached, anchors: None },
        Default::default(),
    )
}

/// Whatever a damaged message decodes to, it does so without a panic or a huge allocation.
#[test]
fn mutated_messages_are_refused_or_understood() {
    let (ledger, job) = running();
    let epoch = ledger.stamp;
    let ask = |command| {
        // Only a node's own envelope is a message, and any header will do for the newest version.
        let request = Request::Leader(LeaderRequest::Commit(command));
        [&wire::encode(&())[..], &ebbtide_protocol::stored::naming(&request)[1..]].concat()
    };
    let samples = [
        ask(Command::Report(job, epoch, checkpoint(epoch))),
        ask(Command::Submit {
            user: "ada".into(),
            spec: spec(3).into(),
            blobs: Vec::new(),
            searched: None,
            owned: None,
        }),
        wire::encode(&ledger).to_vec(),
        serde_json::to_vec(&spec(3)).unwrap(),
        ebbtide_protocol::sealed::checksummed(&wire::encode(&ledger)),
    ];
    let (mut dice, mut understood) = (Dice::new(0, 0), 0);
    for round in 0..200_000 {
        let sample = &samples[round % samples.len()];
        let mut bytes = sample.clone();
        for _ in 0..=dice.below(3) {
            let (at, byte) = (dice.below(bytes.len() as u64) as usize, dice.below(256) as u8);
            match dice.below(4) {
                0 => bytes.truncate(at + 1),
                1 => _ = bytes.splice(at..at, [0xff; 9]),
                _ => bytes[at] = byte,
            }
        }
        understood += usize::from(wire::decode::<Request>(&bytes).is_ok());
        _ = (wire::decode::<Ledger>(&bytes), wire::decode::<Event>(&bytes));
        _ = serde_json::from_slice::<Spec>(&bytes).map(|spec| spec.check());
        assert!(ebbtide_protocol::sealed::verified(&bytes).is_err() || bytes == *sample);
    }
    assert!(understood > 1000, "most mutations stop at the first byte");
    assert!(wire::frame_len([0xff; 8]).is_err());
}

#[test]
fn stored_and_sent_types_agree_with_their_schema() {
    use ebbtide_controller as controller;
    use ebbtide_protocol::stored;
    let audit = ebbtide_persist::audit::Audit::new(&stored::SCHEMA);
    let audit = ebbtide_node::Roots::audit(controller::Roots::audit(stored::Roots::audit(audit)));
    let audit = controller::Messages::audit(wire::Messages::audit(audit));
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../protocol");
    ebbtide_node::Messages::audit(audit).assert_passes(folder);
}
