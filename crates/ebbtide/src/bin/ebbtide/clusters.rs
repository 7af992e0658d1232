//! Starting and reaching clusters.

use crate::arguments::Asking;
use crate::output::print;
use ebbtide::{Client, Error, Result};
use serde_json::json;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

pub fn executable() -> Result<PathBuf> {
    std::env::current_exe().map_err(Error::io("find", Path::new("the ebbtide command")))
}

pub fn connect(asking: &Asking) -> Result<Client> {
    match &asking.cluster {
        Some(cluster) => Client::connect(cluster),
        None => Client::embedded(&executable()?, asking.dir.as_deref()),
    }
}

pub fn up(
    dir: &Path,
    nodes: NonZeroUsize,
    threads: Option<NonZeroUsize>,
    json: bool,
) -> Result<()> {
    let nodes = ebbtide_cluster::up(&executable()?, dir, nodes.get(), threads.map(usize::from))?;
    let lines = nodes.iter().map(|node| {
        format!("process {} at {}, in {}\n", node.pid, node.address, node.dir.display())
    });
    let text = format!("{}Run jobs with --cluster {}", String::from_iter(lines), dir.display());
    print(json, text, json!({ "nodes": nodes }))
}
