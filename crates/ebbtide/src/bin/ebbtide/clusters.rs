//! Starting and reaching clusters.

use crate::arguments::Asking;
use crate::output::print;
use ebbtide::{Backlog, Client, Drain, Error, Machine, Result};
use ebbtide_schedule::Size;
use serde_json::json;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

pub fn executable() -> Result<PathBuf> {
    std::env::current_exe().map_err(Error::io("find", Path::new("the ebbtide command")))
}

pub fn connect(asking: &Asking) -> Result<Client> {
    let client = match &asking.cluster {
        Some(cluster) => Client::connect(cluster),
        None => Client::embedded(&executable()?, asking.dir.as_deref()),
    };
    client.map(Client::leaving_large_results_on_disk)
}

pub fn up(
    dir: &Path,
    nodes: NonZeroUsize,
    threads: Option<NonZeroUsize>,
    zones: &[String],
    json: bool,
) -> Result<()> {
    let nodes =
        ebbtide_cluster::up(&executable()?, dir, nodes.get(), threads.map(usize::from), zones)?;
    let lines = nodes.iter().map(|node| {
        format!("process {} at {}, in {}\n", node.pid, node.address, node.dir.display())
    });
    let text = format!("{}Run jobs with --cluster {}", String::from_iter(lines), dir.display());
    print(json, text, json!({ "nodes": nodes }))
}

pub fn machines(asking: &Asking) -> Result<()> {
    let machines = connect(asking)?.machines()?;
    let line = |Machine {
                    address,
                    zone,
                    capacity,
                    up,
                    controller,
                    leader,
                    drain,
                    used_cores,
                    ..
                }: &Machine| {
        let state = match drain {
            _ if !*up => "down",
            None => "up",
            Some(Drain::Draining) => "draining",
            Some(Drain::Drained) => "drained",
        };
        let role = if *leader {
            "leader"
        } else if *controller {
            "controller"
        } else {
            "node"
        };
        let (cores, memory, vectors) =
            (capacity.cores, Size(capacity.memory_bytes), capacity.vectors);
        let held =
            if *used_cores > 0 { format!("  jobs hold {used_cores}") } else { String::new() };
        let zone = zone.as_ref().map_or(String::new(), |zone| format!("  zone {zone}"));
        format!(
            "{address:24} {state:8}  {role:10} {cores:4} cores {memory:>10}  {vectors:?}{zone}{held}"
        )
    };
    let notes = [zones(&machines), repair(&machines), upgrade(&machines)].into_iter().flatten();
    let text = Vec::from_iter(machines.iter().map(line).chain(notes)).join("\n");
    print(asking.json, text, json!({ "machines": machines }))
}

/// The machines that an upgrade has yet to reach, while one is under way.
fn upgrade(machines: &[Machine]) -> Option<String> {
    let is_ahead = |it: &&Machine| it.builds.first().copied() != it.cluster_build;
    machines.iter().filter(|it| it.up).find(is_ahead)?;
    let behind = Vec::from_iter(machines.iter().filter(|it| !is_ahead(it)).map(|it| &*it.address));
    Some(format!(
        "upgrade: {} of {} machines are left: {}",
        behind.len(),
        machines.len(),
        behind.join(", ")
    ))
}

/// How many machines are up in each zone, if any has one.
pub fn zones(machines: &[Machine]) -> Option<String> {
    let mut zones = BTreeMap::<_, (usize, usize)>::new();
    for machine in machines {
        let (up, all) = zones.entry(machine.zone.as_deref()).or_default();
        (*up, *all) = (*up + usize::from(machine.up), *all + 1);
    }
    let counts =
        zones.iter().map(|(zone, (up, all))| format!("{} {up} of {all}", zone.unwrap_or("(none)")));
    let is_alone = zones.values().filter(|(up, _)| *up > 0).count() < 2;
    let warning = if is_alone { "; new results have all their copies in one zone" } else { "" };
    let line = format!("zones: {} machines up{warning}", Vec::from_iter(counts).join(", "));
    zones.keys().any(Option::is_some).then_some(line)
}

/// What these machines have yet to repair, if anything.
pub fn repair<'a>(machines: impl IntoIterator<Item = &'a Machine>) -> Option<String> {
    let backlog: Backlog = machines.into_iter().map(|machine| machine.backlog).sum();
    let Backlog { uncounted, chunks, lone_chunks } = backlog;
    (backlog != Backlog::default()).then(|| {
        format!(
            "repair: {chunks} chunks to send, {lone_chunks} of them with no other copy; \
             {uncounted} stored items to check"
        )
    })
}
