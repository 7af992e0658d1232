//! No command puts its output in place of something that it reads.

use crate::arguments::{Asking, Command, JobArgs, Model};
use ebbtide::{Error, Result};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Refuses a command whose arguments clash, and otherwise gives the files that it will write.
pub fn check(command: &Command) -> Result<Vec<PathBuf>> {
    let (sources, outputs) = match command {
        Command::Gradient { job, members, out } => {
            ([of_job(job), members.others.clone()].concat(), vec![out])
        }
        Command::Forward { job, out } => (of_job(job), vec![out]),
        Command::Product(it) => {
            let crate::products::Arguments { job, vector, out } = it.arguments();
            ([of_job(job), vec![vector.clone()]].concat(), vec![out])
        }
        Command::Calibrate(it) => {
            ([of_job(&it.job), it.members.others.clone()].concat(), it.out.iter().collect())
        }
        Command::Profile(it) => (of_job(&it.job), it.out.iter().chain(&it.trace).collect()),
        Command::Trace { model, out } => (of_model(model), vec![out]),
        Command::Gauges(it) => (it.sources(), vec![&it.out]),
        Command::Result { out, inputs, asking, .. } => {
            (inputs.iter().cloned().chain(of_cluster(asking)).collect(), vec![out])
        }
        _ => return Ok(Vec::new()),
    };
    for out in &outputs {
        // A Zarr store is a folder, so either may lie inside the other.
        let clashes = |source: &&PathBuf| holds(out, source) || holds(source, out);
        if let Some(source) = sources.iter().find(clashes) {
            let (out, source) = (out.display(), source.display());
            return Err(Error::Input(format!("cannot write {out}: it would overwrite {source}")));
        }
    }
    Ok(outputs.into_iter().cloned().collect())
}

fn of_job(job: &JobArgs) -> Vec<PathBuf> {
    of_model(&job.model).into_iter().chain(of_cluster(&job.asking)).collect()
}

fn of_model(Model { model, inputs, .. }: &Model) -> Vec<PathBuf> {
    let script = model.rsplit_once(':').map(|(file, _)| file);
    let files = script.into_iter().chain([model.as_str()]).map(PathBuf::from);
    files.filter(|file| file.is_file()).chain([inputs.clone()]).collect()
}

fn of_cluster(Asking { cluster, dir, .. }: &Asking) -> Option<PathBuf> {
    let place = cluster.as_ref().or(dir.as_ref())?;
    Some(if place.is_file() {
        place.clone()
    } else {
        place.join(ebbtide_protocol::credentials::FILE_NAME)
    })
}

/// Whether `inner` is `outer`, or is inside it, by whatever links and mounts they are reached.
fn holds(outer: &Path, inner: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    let inner = std::path::absolute(inner).unwrap_or_default();
    let existing = inner.ancestors().find_map(|path| path.canonicalize().ok()).unwrap_or_default();
    identity(outer).is_some_and(|outer| existing.ancestors().any(|at| identity(at) == Some(outer)))
}
