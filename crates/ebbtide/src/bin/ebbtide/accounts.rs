//! The commands with which a cluster is shared: the operator's, and users' for their own results.

use crate::arguments::Asking;
use crate::clusters::{connect, repair};
use crate::output::print;
use ebbtide::{Access, Allowance, Change, Client, Drain, Error, JobId, Result, Terms, Usage};
use ebbtide_schedule::Size;
use serde_json::json;
use std::path::Path;
use std::time::{Duration, Instant};

const NO_LIMIT: &str = "none";
const POLL: Duration = Duration::from_millis(250);
const NEWS_INTERVAL: Duration = Duration::from_secs(5);
const DAY_S: u64 = 24 * 3600;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show users' shares, jobs and storage, and their limits
    Users {
        #[command(flatten)]
        asking: Asking,
    },
    /// Set a user's share and limits, or with no user everyone's default
    Limit {
        user: Option<String>,
        /// A busy cluster is shared in proportion to these [at first: 1]
        #[arg(long, value_name = "N")]
        weight: Option<u32>,
        /// The most unfinished jobs [at first: 1000]
        #[arg(long, value_name = "N")]
        jobs: Option<u64>,
        /// The most that results and unfinished jobs may take, or `none` [at first: none]
        #[arg(long, value_name = "SIZE", value_parser = size_limit)]
        storage: Option<u64>,
        /// Delete results that were not asked for in this time, as in `90days`, or `none` [at first: none]
        #[arg(long, value_name = "TIME", value_parser = time_limit)]
        retention: Option<u64>,
        /// Put back to the default whatever is not given
        #[arg(long)]
        reset: bool,
        /// How many saved jobs the controllers keep at hand, of all users [at first: 8192]
        #[arg(long, value_name = "N", conflicts_with = "user")]
        listed: Option<u64>,
        #[command(flatten)]
        asking: Asking,
    },
    /// Move a machine's jobs, data and vote to others, and wait until it can be switched off
    Drain {
        /// As `machines` lists it
        address: String,
        /// Put it back to work
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        asking: Asking,
    },
    /// Void the files that a user has been granted so far
    Revoke {
        user: String,
        #[command(flatten)]
        asking: Asking,
    },
    /// Once most controllers are lost, have the nodes that are left give users their results
    Salvage {
        /// The other controllers will never start with their disks again. Afterwards, `drain` each
        /// machine that is lost for good
        #[arg(long)]
        for_good: bool,
        #[command(flatten)]
        asking: Asking,
    },
    /// Let another user, or `everyone`, see your jobs and fetch their results
    Share {
        user: String,
        /// Let them cancel your jobs too
        #[arg(long)]
        cancel: bool,
        /// Take it back
        #[arg(long, conflicts_with = "cancel")]
        undo: bool,
        #[command(flatten)]
        asking: Asking,
    },
    /// Delete saved results of yours
    Remove {
        #[arg(required_unless_present = "older_than", conflicts_with = "older_than")]
        ids: Vec<JobId>,
        /// All that you have not asked for while the cluster has run for this long, as in `30days`
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        older_than: Option<Duration>,
        /// For the operator, with --older-than: whose to delete
        #[arg(long, requires = "older_than", conflicts_with = "ids")]
        user: Option<String>,
        /// Bring back results that are withheld, since only another life of the cluster removed them
        #[arg(long, conflicts_with = "older_than")]
        undo: bool,
        #[command(flatten)]
        asking: Asking,
    },
}

pub fn dispatch(command: Command) -> Result<()> {
    match command {
        Command::Users { asking } => users(&connect(&asking)?, asking.json),
        Command::Limit { user, weight, jobs, storage, retention, reset, listed, asking } => {
            let client = connect(&asking)?;
            let allowance = Allowance { weight, jobs, storage_bytes: storage, keep_s: retention };
            listed.map_or(Ok(()), |count| client.change(&Change::List(count)))?;
            client.change(&Change::Allow { user, allowance, reset })?;
            users(&client, asking.json)
        }
        Command::Drain { address, undo, asking } => drain(address, undo, &asking),
        Command::Revoke { user, asking } => {
            let done = format!("{user} needs a new file from `ebbtide grant`");
            connect(&asking)?.revoke(&user)?;
            print(asking.json, &done, json!({ "done": done }))
        }
        Command::Salvage { for_good, asking } => salvage(for_good, &asking),
        Command::Share { user, cancel, undo, asking } => {
            let (access, may) = match (undo, cancel) {
                (true, _) => (None, "is no longer invited to"),
                (_, true) => (Some(Access::Cancel), "may read and cancel"),
                _ => (Some(Access::Read), "may read"),
            };
            let done = format!("{user} {may} your jobs");
            change(&Change::Share { with: user, access }, &done, &asking)
        }
        Command::Remove { ids, undo: true, asking, .. } => {
            let client = connect(&asking)?;
            ids.into_iter().try_for_each(|job| client.change(&Change::Reinstate { job }))?;
            print(asking.json, "brought back", json!({ "done": "brought back" }))
        }
        Command::Remove { ids, older_than, user, asking, .. } => {
            let client = connect(&asking)?;
            ids.into_iter().try_for_each(|job| client.remove(job))?;
            if let Some(age) = older_than {
                client.change(&Change::RemoveOlder { user, age_s: age.as_secs() })?;
                if !age.is_zero() {
                    eprintln!("a result ages only while its cluster runs");
                }
                // Filed results count against a quota until their pages have been searched.
                while client.users()?.removing {
                    std::thread::sleep(POLL);
                }
            }
            print(asking.json, "removed", json!({ "done": "removed" }))
        }
    }
}

pub fn grant(cluster: &Path, user: &str, out: &Path) -> Result<()> {
    Ok(ebbtide_client::grant(cluster, user, out)?)
}

fn change(change: &Change, done: &str, asking: &Asking) -> Result<()> {
    connect(asking)?.change(change)?;
    print(asking.json, done, json!({ "done": done }))
}

fn salvage(for_good: bool, asking: &Asking) -> Result<()> {
    let needed = || Error::Input("`salvage` needs --cluster".into());
    let client = ebbtide_client::Client::connect(asking.cluster.as_ref().ok_or_else(needed)?)?;
    let nodes = client.salvage(for_good)?;
    let done = if nodes.is_empty() {
        "the cluster no longer waits for its former members".into()
    } else if for_good {
        client.await_leader()?;
        "the cluster has a leader again. Now `drain` each machine that is lost for good, or jobs and \
         `grant` may wait for it"
            .into()
    } else {
        let done = "these serve results until they have a leader, or start again";
        format!("{done}: {}", nodes.join(", "))
    };
    print(asking.json, done, json!({ "nodes": nodes }))
}

fn drain(address: String, undo: bool, asking: &Asking) -> Result<()> {
    let client = connect(asking)?;
    client.change(&Change::Drain { address: address.clone(), undo })?;
    if !undo {
        eprintln!("draining {address}; it goes on if this command is interrupted");
    }
    let mut told = Instant::now();
    let machine = loop {
        let machines = client.machines()?;
        let has_spares = machines.iter().any(|m| m.up && m.drain.is_none() && !m.controller);
        match machines.into_iter().find(|machine| machine.address == address) {
            Some(machine) if machine.drain == Some(Drain::Draining) => {
                let waiting = "no machine can take its place yet: start another node";
                let news = repair([&machine]).or((!has_spares).then(|| waiting.into()));
                if let Some(news) = news.filter(|_| told.elapsed() > NEWS_INTERVAL) {
                    eprintln!("{news}");
                    told = Instant::now();
                }
            }
            machine => break machine,
        }
        std::thread::sleep(POLL);
    };
    let state = match &machine {
        None => "is not a member",
        Some(machine) if machine.drain.is_none() => "takes jobs",
        Some(machine) if !machine.up => {
            "is drained, but was down, so its data could not be copied from it: keep its disk \
             until `machines` shows nothing to repair, and `verify` finds three copies of the \
             results that matter"
        }
        Some(machine) if machine.controller => {
            "is drained, but stays a controller: no other can take its place"
        }
        Some(_) => "is drained, and can be switched off",
    };
    print(asking.json, format!("{address} {state}"), json!({ "machine": machine }))
}

fn users(client: &Client, json: bool) -> Result<()> {
    let users = client.users()?;
    let line = |name: &str,
                terms: &Terms,
                [running, cores, queued, results, stored]: [String; 5]| {
        let storage = terms.storage_bytes.map_or(NO_LIMIT.into(), |bytes| Size(bytes).to_string());
        // Months have no fixed length, so 90 days would be shown with hours and minutes.
        let retention = terms.keep_s.map_or(NO_LIMIT.into(), |seconds| match seconds % DAY_S {
            0 => format!("{}days", seconds / DAY_S),
            _ => humantime::format_duration(Duration::from_secs(seconds)).to_string(),
        });
        let Terms { weight, jobs, .. } = terms;
        format!(
            "{name:16} {weight:6} {running:>7} {cores:>5} {queued:>6} {jobs:8} {results:>7} {stored:>10} {storage:>10}  {retention}"
        )
    };
    let mut lines = vec![
        "user             weight running cores queued may have results     stored  may store  retention".into(),
        line("(default)", &users.default, Default::default()),
    ];
    for (name, usage) in &users.users {
        let Usage { terms, running, queued, cores, results, result_bytes, shared_with } = usage;
        let [running, cores, queued, results] =
            [*running, *cores as u64, *queued, *results].map(|n| n.to_string());
        lines.push(line(
            name,
            terms,
            [running, cores, queued, results, Size(*result_bytes).to_string()],
        ));
        lines.extend(shared_with.iter().map(|(guest, access)| match access {
            Access::Read => format!("  {guest} may read"),
            Access::Cancel => format!("  {guest} may read and cancel"),
        }));
    }
    print(json, lines.join("\n"), json!(users))
}

fn size_limit(text: &str) -> Result<u64> {
    if text == NO_LIMIT { Ok(u64::MAX) } else { ebbtide::parse_size(text) }
}

fn time_limit(text: &str) -> Result<u64, humantime::DurationError> {
    if text == NO_LIMIT { Ok(u64::MAX) } else { Ok(humantime::parse_duration(text)?.as_secs()) }
}
