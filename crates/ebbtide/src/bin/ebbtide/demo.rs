//! A first gradient, with nothing to prepare.

use crate::arguments::{Asking, JobArgs, Model, Reading};
use crate::output::print;
use crate::{python, run};
use ebbtide::{Error, Options, Result};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

const MIB: u64 = 1 << 20;

pub fn run(full: bool, out: &Path, dir: Option<PathBuf>) -> Result<()> {
    std::fs::create_dir_all(out).map_err(Error::io("create", out))?;
    let [inputs, gradient, picture] =
        ["inputs.npz", "gradient.npz", "maps.png"].map(|name| out.join(name));
    let mut arguments = vec![inputs.as_os_str()];
    arguments.extend(full.then_some(std::ffi::OsStr::new("--full")));
    python::run("demo-inputs", &arguments, &[])?;

    let (ranks, ranks_per_process, memory) =
        if full { (512, None, 128) } else { (16, Some(4), 32) };
    let workers = ranks_per_process
        .map_or(String::new(), |each| format!(" in {} worker processes", ranks / each));
    eprintln!("The coastal model on {ranks} ranks{workers}, with {memory} MiB a rank");
    let options = Options {
        memory: Some(memory * MIB),
        ranks_per_process,
        fresh: true,
        ..Options::default()
    };
    let model = Model {
        model: "coastal".into(),
        inputs: inputs.clone(),
        ranks: NonZeroUsize::new(ranks),
        plain_ranks: false,
        no_compare: false,
        compare_forward: false,
        reading: Reading::default(),
    };
    let asking = Asking { cluster: None, dir, json: false };
    run::gradient(&JobArgs { model, options, asking }, &gradient)?;

    python::run("demo-maps", &[inputs.as_ref(), gradient.as_ref(), picture.as_ref()], &[])?;
    let saved = format!("saved       {}\nmaps        {}", gradient.display(), picture.display());
    print(false, saved, serde_json::Value::Null)
}
