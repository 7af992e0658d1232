//! The machines' times over all of a job's attempts.

use super::lab::{Lab, job};
use super::*;
use crate::EpochStatus;
use crate::efforts::Efforts;
use ebbtide_protocol::{Effort, Stage};
use std::collections::BTreeMap;

#[test]
fn a_machines_times_add_up_over_attempts_until_its_job_ends() {
    let (mut lab, mut efforts) = (Lab::new(1, 4), Efforts::default());
    let id = lab.submit("ada", job(4, 1), 400.0);
    let effort = Effort { share: 1.0, computing_s: 3.0, waiting_s: 1.0, areas: Vec::new() };
    let (progress, steps, note, spent, busiest_s) = Default::default();
    let (stage, each) = (Stage::Running, vec![effort.clone()]);
    let status = EpochStatus { stage, progress, steps, note, spent, busiest_s, efforts: each };
    let (mut heard, mut address) = (BTreeMap::new(), String::new());
    for attempts in [1.0, 2.0, 3.0] {
        lab.pass(5);
        let epoch = lab.ledger.jobs[&id].epoch().expect("it runs").clone();
        address.clone_from(&epoch.seats[0].address);
        heard.insert(epoch.id, status.clone());
        (0..2).for_each(|_| efforts.follow(&lab.ledger, &heard));
        let all = efforts.in_all(id, &address, &effort);
        assert_eq!([all.computing_s, all.waiting_s], [3.0 * attempts, attempts]);
        assert_eq!(efforts.in_all(id, "another", &effort), effort);
        lab.interrupt(id, Cause::Moved);
    }
    lab.finish(id, 200);
    efforts.follow(&lab.ledger, &heard);
    assert_eq!(efforts.in_all(id, &address, &effort), effort);
}
