//! Backing up a running cluster, and restoring one.

use crate::arguments::Asking;
use crate::clusters::connect;
use crate::output::print;
use ebbtide::{Error, Result, printable};
use ebbtide_backup::{Report, check};
use ebbtide_schedule::Size;
use serde_json::json;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy a running cluster's results, rights and keys to a folder, or bring that up to date
    Backup {
        folder: PathBuf,
        #[command(flatten)]
        asking: Asking,
    },
    /// Give a running cluster the results and rights that it lacks of a backup
    Restore {
        folder: PathBuf,
        /// Only read the backup, and tell whether it is whole
        #[arg(long, conflicts_with_all = ["cluster", "dir"])]
        check: bool,
        #[command(flatten)]
        asking: Asking,
    },
}

pub fn dispatch(command: Command) -> Result<()> {
    let (report, done, asking) = match command {
        Command::Backup { folder, asking } => {
            (connect(&asking)?.back_up(&folder, &tell)?, "backed up", asking)
        }
        Command::Restore { folder, check: true, asking } => (check(&folder)?, "whole", asking),
        Command::Restore { folder, asking, .. } => {
            (connect(&asking)?.restore(&folder, &tell)?, "restored", asking)
        }
    };
    let Report { date, results, bytes, copied, copied_bytes, removed, unlisted, faults, .. } =
        &report;
    let date = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(*date));
    let mut lines = vec![format!("{done} as of {date}: {results} results, {}", Size(*bytes))];
    lines.extend((*copied > 0).then(|| format!("copied: {copied}, {}", Size(*copied_bytes))));
    lines.extend(removed.iter().map(|job| format!("removed meanwhile: job {job}")));
    lines.extend(
        (*unlisted > 0).then(|| format!("kept, though no catalogue lists them: {unlisted} files")),
    );
    print(asking.json, lines.join("\n"), json!(report))?;
    faults.iter().for_each(|fault| eprintln!("{}", printable(fault)));
    if faults.is_empty() { Ok(()) } else { Err(Error::Input("the backup is not complete".into())) }
}

fn tell(Report { results, listed, copied_bytes, .. }: &Report, hindrance: Option<String>) {
    let waiting = hindrance.map_or(String::new(), |why| format!("; waiting: {}", printable(&why)));
    eprintln!("{results} of {listed} results, {} copied{waiting}", Size(*copied_bytes));
}
