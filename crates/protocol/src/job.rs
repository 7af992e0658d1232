//! A job as its user sees it: what is asked for, and how it stands.

use crate::stored::name_of;
use crate::{Asker, Error, Kind, Precision, Result, Search, Searching, Slabs, limits};
use ebbtide_contract::{Forecast, Goal, Options, Progress};
use ebbtide_ir::{ABSENT, Reshaped, check_unchanged, shaping_hash};
use ebbtide_store::Hash;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

/// Written as sixteen hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct JobId(u64);

impl JobId {
    /// Which page of the archive would hold its receipt.
    pub fn page(self) -> u8 {
        self.0 as u8
    }

    /// The name under which the store finds the job's result, with no controller.
    pub fn label(self) -> Hash {
        Hash::of(format!("result of {self}").as_bytes())
    }
}

impl From<Hash> for JobId {
    fn from(hash: Hash) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|i| hash.0[i])))
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for JobId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        id.map(Self).ok_or_else(|| {
            Error::Rejected(format!("{text:?} is not a job's id, which has 16 hexadecimal digits"))
        })
    }
}

impl From<JobId> for String {
    fn from(id: JobId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for JobId {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

/// A width of vector instructions.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    clap::ValueEnum
)]
pub enum Vectors {
    Sse2,
    Avx2,
    Avx512,
}

impl FromStr for Vectors {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let unknown = |_| Error::rejected("the widths are sse2, avx2 and avx512");
        clap::ValueEnum::from_str(text, true).map_err(unknown)
    }
}

/// How a job is laid out on the machines. None of it changes a bit of the result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// With `None`, as many as shorten the wait, up to a core for every rank.
    pub machines: Option<usize>,
    /// On each machine. With `None`, one for each core that the job is given.
    pub threads: Option<usize>,
    /// With `None`, one worker process on each machine.
    pub ranks_per_process: Option<usize>,
    /// The widest vectors to use.
    pub vectors: Option<Vectors>,
    /// Delays messages at random, from this seed.
    pub delays: Option<u64>,
    /// The least time between durable checkpoints. With `None`, their cost alone decides.
    pub checkpoint_interval_s: Option<u64>,
    // Gains each rank's timeline. Off, since the timeline makes a result larger, and the job is
    // computed even if it is saved. Its cost in time was below the noise: sweeps of 0.19 to 0.26 s,
    // against 0.17 to 0.25 s. `ebbtide profile` turns it on, to find why a job is slow. See
    // journal/profile.md.
    /// Notes where the time goes, in the result.
    #[serde(default)]
    pub profile: bool,
}

/// Names bytes that a client has uploaded, or is about to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upload {
    pub hash: Hash,
    pub len: u64,
}

impl Upload {
    pub fn check(self) -> Result<()> {
        limits::check("bytes in a program or an input", self.len, limits::INPUT_BYTES)
    }

    pub fn of(bytes: &[u8]) -> Self {
        Self { hash: Hash::of(bytes), len: bytes.len() as u64 }
    }
}

/// Unless it is streamed, an input's elements are uploaded as little-endian `f64`, in row-major order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputSpec {
    pub shape: Vec<usize>,
    pub upload: Upload,
    pub streamed: Option<Streamed>,
}

/// An input that is uploaded in [`Slabs`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Streamed {
    pub precision: Precision,
    /// What its upload's hash would be if it were not. It is the client's word, and only a label.
    pub checksum: Hash,
}

impl InputSpec {
    /// For a job that has passed [`Spec::check`].
    pub fn slabs(&self) -> Slabs {
        Slabs::new(&self.shape, self.streamed.map(|it| it.precision))
    }

    /// BLAKE3 of its elements, as little-endian doubles in row-major order.
    pub fn checksum(&self) -> Hash {
        self.streamed.map_or(self.upload.hash, |it| it.checksum)
    }

    fn element_bytes(&self) -> u64 {
        self.streamed.map_or(Precision::Double, |it| it.precision).bytes() as u64
    }
}

/// What its user knows a job by. They are no part of its identity.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Names {
    pub model: Option<String>,
    /// Of the inputs as a whole, such as their file's.
    pub inputs: Option<String>,
}

impl Names {
    /// Nobody chose these for a list, so they are cut to fit one, and not refused.
    pub fn fitted(model: Option<&str>, inputs: Option<&str>) -> Self {
        let fit = |name: &str| {
            let name = name.replace(char::is_control, " ");
            let start = name.len().saturating_sub(limits::NAME_BYTES as usize);
            name[name.ceil_char_boundary(start)..].to_owned()
        };
        let fit = |name: Option<&str>| name.filter(|name| !name.is_empty()).map(fit);
        Self { model: fit(model), inputs: fit(inputs) }
    }
}

/// A submission, as it travels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spec {
    pub program: Upload,
    pub ranks: u32,
    pub inputs: BTreeMap<Arc<str>, InputSpec>,
    pub options: Options,
    pub layout: Layout,
    /// Lets the job do without machines that would not shorten it, and if it is small, pass large ones.
    pub forecast: Option<Forecast>,
    /// Computes again even if a result is saved. A client repeats the same number when it retries.
    pub fresh: Option<u64>,
    /// Whether the job goes on while no client waits for it.
    pub detached: bool,
    /// Drawn for each submission, so that a copy which comes late cannot undo a cancellation.
    pub request: Option<u64>,
    /// Groups the jobs of one calibration. It is no part of the job's identity.
    pub series: Option<String>,
    #[serde(default)]
    pub names: Names,
    /// The node that takes the job fills it in, so that an upgrade changes no job's id.
    #[serde(default = "first_numerics")]
    pub numerics: u32,
    /// The size of the gradients and of the rows that are sure to be recorded, for quotas. The
    /// cluster fills it in when it has planned the job.
    #[serde(default)]
    pub planned_bytes: u64,
    /// The most that the cluster could give the job when it took it. While it has less, a job that does
    /// not fit waits. Only the cluster sets it.
    pub accepted_with: Option<crate::Memory>,
    pub search: Option<Search>,
    /// Only the cluster sets it.
    pub asked_by: Option<Asker>,
    /// A node fills it in if the client has not, so only a job from an earlier release has none.
    pub kind: Option<Kind>,
}

/// Those of the first release, whose specifications did not say.
fn first_numerics() -> u32 {
    3
}

impl Spec {
    pub fn reverses(&self) -> bool {
        self.options.goal != Goal::Forward
    }

    pub fn kind(&self) -> Kind {
        let model = self.names.model.as_deref().unwrap_or_default();
        match self.search {
            Some(_) => Kind::Calibration,
            None => self.kind.unwrap_or_else(|| Kind::of_released(model, self.reverses())),
        }
    }

    /// Our own clients have checked this already, but any client may post a specification.
    pub fn check_shaping(&self, shaped_by: &BTreeMap<Arc<str>, [u8; 32]>) -> Result<()> {
        let hash = |input: &InputSpec| shaping_hash(&input.shape, input.checksum().0);
        check_unchanged(shaped_by, |name| Ok(self.inputs.get(name).map_or(ABSENT, hash)))
            .map_err(|reshaped: Reshaped| Error::rejected(reshaped))
    }

    /// The hash of all that decides the result.
    pub fn identity(&self) -> Hash {
        let inputs = Vec::from_iter(self.inputs.iter().map(|(name, x)| (name, &x.shape, x.upload)));
        let name = name_of(&(self.numerics, self.program, self.ranks, inputs, &self.options.goal));
        // A job with none keeps the id that it had before there were any.
        let streamed = Vec::from_iter(self.inputs.values().map(|input| input.streamed));
        let name =
            if streamed.iter().any(Option::is_some) { name_of(&(name, streamed)) } else { name };
        self.search.as_ref().map_or(name, |search| name_of(&(name, search)))
    }

    /// Tells apart jobs of one identity that cannot share a run. It names each setting, so that a
    /// new one changes no id in an old log.
    pub fn identity_with_settings(&self) -> Hash {
        let Self { options: o, layout: l, .. } = self;
        let room = (o.rank_bytes, o.machine_bytes, o.disk_bytes, o.free_disk_bytes);
        let options = (&o.goal, room, o.max_recompute, o.compiled, o.networked);
        let spread = (l.machines, l.threads, l.ranks_per_process, l.vectors);
        name_of(&(self.identity(), options, spread, l.delays, l.checkpoint_interval_s, l.profile))
    }

    /// The most that these machines can give it.
    pub fn memory_of(&self, machines: impl IntoIterator<Item = crate::Capacity>) -> crate::Memory {
        crate::Memory::of(&self.layout.roomiest(machines, self.ranks), self.ranks)
    }

    /// The inputs come first, and the program last.
    pub fn uploads(&self) -> impl Iterator<Item = Upload> {
        let settings = self.search.iter().map(|search| search.settings);
        let of_search = settings.chain(self.others().flat_map(|case| case.uploads()));
        self.inputs.values().map(|input| input.upload).chain(of_search).chain([self.program])
    }

    /// What a quota counts for its result. Until it is planned, that is the size of its gradients,
    /// or more if the model chooses them.
    pub fn result_bytes(&self) -> u64 {
        match self.search {
            // The fields, and which of their cells were free.
            Some(_) => 2 * self.gradient_bytes(),
            None => self.planned_bytes.max(self.gradient_bytes()),
        }
    }

    pub(crate) fn gradient_bytes(&self) -> u64 {
        let Goal::Gradient { wrt } = &self.options.goal else { return 0 };
        let inputs = self.inputs.iter().filter(|(name, _)| wrt.is_empty() || wrt.contains(name));
        inputs.map(|(_, x)| x.upload.len / x.element_bytes() * 8).sum()
    }

    /// About the bytes that its lists take in the ledger. All else in it has a bounded size.
    pub fn bulk(&self) -> u64 {
        let input = |(name, input): (&Arc<str>, &InputSpec)| {
            name.len() + size_of_val(&input.shape[..]) + size_of::<Upload>()
        };
        let wrt = match &self.options.goal {
            Goal::Gradient { wrt } => wrt.iter().map(|name| name.len() + 8).sum(),
            Goal::Forward => 0,
        };
        let sent = self.forecast.as_ref().map_or(0, |f| size_of_val(&f.sent_bytes[..]));
        let inputs = self.inputs.iter().chain(self.others().flat_map(|case| &case.inputs));
        let programs = self.others().count() * size_of::<Upload>();
        (inputs.map(input).sum::<usize>() + programs + wrt + sent) as u64
    }

    pub fn check(&self) -> Result<()> {
        limits::check("ranks", self.ranks.into(), limits::RANKS)?;
        limits::check("inputs", self.inputs.len() as u64, limits::INPUTS)?;
        limits::check("bytes in a job's names, shapes and lists", self.bulk(), limits::SPEC_BYTES)?;
        if self.search.is_some() {
            if self.options.goal == Goal::Forward {
                return Err(Error::rejected("a calibration needs gradients, and not forward runs"));
            }
            self.cases().try_for_each(|case| case.check())?;
        }
        if let Some(Forecast { work_s, longest_s, crossings, sent_bytes, .. }) = &self.forecast {
            // One for each doubling of the machines.
            let most = limits::RANKS.ilog2().into();
            limits::check("numbers in `sent_bytes`", sent_bytes.len() as u64, most)?;
            if !sent_bytes.iter().chain([work_s, longest_s, crossings]).all(|&x| x >= 0.0) {
                return Err(Error::rejected("no number of a forecast can be negative"));
            }
        }
        limits::check("threads", self.layout.threads.unwrap_or(0) as u64, limits::THREADS)?;
        let counts = [
            ("ranks", Some(self.ranks as usize)),
            ("machines", self.layout.machines),
            ("threads", self.layout.threads),
            ("ranks per process", self.layout.ranks_per_process),
        ];
        if let Some((name, _)) = counts.iter().find(|(_, count)| *count == Some(0)) {
            return Err(Error::Rejected(format!("the number of {name} must be at least 1")));
        }
        let names = [
            ("a series", &self.series),
            ("a model", &self.names.model),
            ("inputs", &self.names.inputs),
        ];
        for (what, name) in names {
            let Some(name) = name else { continue };
            limits::check(
                &format!("bytes in the name of {what}"),
                name.len() as u64,
                limits::NAME_BYTES,
            )?;
            if name.is_empty() || name.contains(char::is_control) {
                let rule = format!("the name of {what} must be one line of text, and not empty");
                return Err(Error::Rejected(rule));
            }
        }
        self.uploads().try_for_each(Upload::check)?;
        limits::check("bytes in a program", self.program.len, limits::BLOB_BYTES)?;
        for (name, input @ InputSpec { shape, upload, .. }) in &self.inputs {
            let each = input.element_bytes();
            if shape.iter().try_fold(each, |n, &len| n.checked_mul(len as u64)) != Some(upload.len)
            {
                let reason = format!("input {name:?} has {} bytes for shape {shape:?}", upload.len);
                return Err(Error::Rejected(reason));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Queued,
    /// Preparing, compiling, or delivering inputs and checkpoints.
    Starting,
    Running,
    Saving,
    Saved,
    Failed(Error),
}

impl Stage {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Saved | Self::Failed(_))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub job: JobId,
    pub stage: Stage,
    pub progress: Progress,
    /// The steps of all the time loops, once they are known.
    pub steps: u64,
    pub machines: usize,
    /// The addresses of the nodes that run it now, its lead first.
    pub nodes: Vec<String>,
    /// One for each of those, once its steps have begun.
    #[serde(default)]
    pub efforts: Vec<Effort>,
    /// How often it has started again after an interruption.
    pub recoveries: u32,
    /// Where the newest committed checkpoint stands.
    pub checkpoint: Option<Progress>,
    /// Where the checkpoint stood that the latest start went on from.
    pub resumed_from: Option<Progress>,
    /// What it waits for, what interrupted it, or why it failed.
    pub note: Option<String>,
    /// Those who have asked for it, as far as the asker may know.
    pub owners: Vec<String>,
    /// The one under which the asker, or else its first owner, last submitted it.
    pub series: Option<String>,
    /// Whose series that is.
    pub series_owner: Option<String>,
    /// As the asker, or else its first owner, gave them.
    pub names: Names,
    /// Among all the jobs that wait only for room, from 1, if users keep their turns.
    pub place: Option<usize>,
    /// Whether it runs on borrowed cores.
    pub express: bool,
    pub times: Times,
    pub ranks: u32,
    /// Those that it holds, or held when it was saved.
    pub cores: usize,
    /// Unknown for a job that has ended for the asker, and gone on for others.
    pub kind: Option<Kind>,
    /// It stays so if the result is lost.
    #[serde(default)]
    pub was_saved: bool,
    /// Known once it is saved, if its kind has one.
    pub misfit: Option<f64>,
    /// Whether the asker has submitted it since it was saved, so that nothing ran.
    pub reused: bool,
    /// Of a calibration, until it is saved.
    pub search: Option<Searching>,
}

/// What one machine has done for a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    /// Its part of a step's work just now, from 0 to 1. On blocks that is its part of the cells.
    pub share: f64,
    /// These two are the mean of its threads.
    pub computing_s: f64,
    pub waiting_s: f64,
    /// Of its blocks just now: the start and the end of their rows, and those of their columns.
    #[serde(default)]
    pub areas: Vec<[i32; 4]>,
}

impl Status {
    /// That of a job of which nothing else is known.
    pub fn new(job: JobId, stage: Stage, ranks: u32, times: Times) -> Self {
        Self {
            job,
            stage,
            progress: Progress::default(),
            steps: 0,
            machines: 0,
            nodes: Vec::new(),
            efforts: Vec::new(),
            recoveries: 0,
            checkpoint: None,
            resumed_from: None,
            note: None,
            owners: Vec::new(),
            series: None,
            series_owner: None,
            names: Names::default(),
            place: None,
            express: false,
            times,
            ranks,
            cores: 0,
            kind: None,
            was_saved: false,
            misfit: None,
            reused: false,
            search: None,
        }
    }

    /// For a client's watcher, while the job's inputs are on their way.
    pub fn unsent(spec: &Spec, note: String) -> Self {
        let times = Times { submitted: ebbtide_contract::wall_clock(), started: None, ended: None };
        Self {
            note: Some(note),
            series: spec.series.clone(),
            names: spec.names.clone(),
            kind: Some(spec.kind()),
            ..Self::new(spec.identity().into(), Stage::Queued, spec.ranks, times)
        }
    }

    /// Whether it was saved, and has no copy left.
    pub fn is_lost(&self) -> bool {
        matches!(self.stage, Stage::Failed(Error::Lost(_))) && self.was_saved
    }
}

/// Seconds since 1970, by the controllers' clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Times {
    pub submitted: f64,
    /// When it was first given machines.
    pub started: Option<f64>,
    /// When it was saved, failed or was cancelled.
    pub ended: Option<f64>,
}
