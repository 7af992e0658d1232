//! What a job gives back.

use crate::files::{Output, Values, Variable, name_axes, npz, write_whole};
use crate::{Error, JobId, Kind, OnDisk, Result, Tensor, Tensors, saved_calibration};
use ebbtide_ir::{RankCheck, Standing};
use ebbtide_persist::schema;
use ebbtide_protocol::sealed::Format;
use ebbtide_protocol::{Origin, Saved, Unloaded};
use ebbtide_runtime::{Excess, Idleness};
use ebbtide_schedule::Size;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Read, Seek, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

static RESULT: Format =
    Format { kind: "result", schema: schema!("formats/result.jsonl"), deflated_from: None };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub job: JobId,
    pub origin: Origin,
    /// What the job's program added up. For a product, that is not [`Self::models_misfit`].
    pub misfit: f64,
    /// Empty after a plain forward run.
    pub gradient: Tensors,
    /// What the model recorded.
    pub outputs: Tensors,
    /// BLAKE3 of the misfit, then the gradients in name order, as little-endian doubles.
    pub checksum: String,
    /// The number of points at which a derivative was a convention.
    pub kinks: u64,
    pub stats: Stats,
    /// Empty, unless the client is [`leaving_large_results_on_disk`](crate::Client::leaving_large_results_on_disk).
    #[serde(skip)]
    pub unloaded: Unloaded,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub forward_s: f64,
    /// The reverse pass, with its recomputation.
    pub reverse_s: f64,
    /// The client's wait.
    pub total_s: f64,
    /// The time steps of the first pass.
    pub steps: u64,
    pub recomputed_steps: u64,
    /// Those that were repeated from kept payloads with no network, since the last recovery.
    pub offline_steps: u64,
    /// The part of their time in the sweeps for which threads had no work, since the last recovery.
    #[serde(default)]
    pub waiting: f64,
    /// What the workers sent to one another in that time.
    #[serde(default)]
    pub sent_bytes: u64,
    pub peak_rank_bytes: u64,
    pub machines: usize,
    pub recoveries: u32,
    /// Whether this is an earlier run's saved result, and its figures.
    pub reused: bool,
}

impl Outcome {
    pub(crate) fn new(saved: Saved, asked: Instant) -> Self {
        let checksum = saved.checksum();
        let Saved { job, origin, outcome, machines, recoveries, reused, unloaded, .. } = saved;
        let counted = &outcome.statistics;
        Self {
            job,
            origin,
            checksum,
            unloaded: unloaded.unwrap_or_default().0,
            stats: Stats {
                forward_s: counted.forward_s,
                reverse_s: counted.reverse_s,
                total_s: asked.elapsed().as_secs_f64(),
                steps: counted.steps,
                recomputed_steps: counted.recomputed_steps,
                offline_steps: counted.offline_steps,
                // A release's result has no `thread_s`, and gets 0.
                waiting: (1.0 - counted.busy_s / counted.thread_s).max(0.0),
                sent_bytes: counted.sent_bytes,
                peak_rank_bytes: counted.peak_rank_bytes,
                machines,
                recoveries,
                reused,
            },
            misfit: outcome.misfit,
            gradient: outcome.gradients,
            outputs: outcome.outputs,
            kinks: outcome.kinks,
        }
    }

    pub fn kind(&self) -> Kind {
        self.origin.kind(self.has_gradient())
    }

    fn has_gradient(&self) -> bool {
        !self.gradient.is_empty() || !self.unloaded.gradient.is_empty()
    }

    /// A product has none.
    pub fn models_misfit(&self) -> Option<f64> {
        self.kind().misfit(self.misfit)
    }

    /// Of a `jvp` that was asked for it.
    pub fn misfit_tangent(&self) -> Option<f64> {
        let is_left_out = self.origin.notes.contains_key(ebbtide_products::WITHOUT_MISFIT);
        (self.kind() == Kind::Jvp && !is_left_out).then_some(self.misfit)
    }

    /// With all its arrays in memory.
    pub fn loaded(mut self) -> Result<Self> {
        load(std::mem::take(&mut self.unloaded.outputs), &mut self.outputs)?;
        self.with_gradient_loaded()
    }

    pub(crate) fn with_gradient_loaded(mut self) -> Result<Self> {
        load(std::mem::take(&mut self.unloaded.gradient), &mut self.gradient).map(|()| self)
    }

    /// What shows that the misfit and the gradient are those of the serial run, if anything does.
    pub fn rank_check(&self) -> &str {
        RankCheck::text_of(&self.origin.notes, self.origin.ranks as usize)
    }

    /// Whether that tells of a comparison which showed less than one with the serial run would.
    pub fn falls_short(&self) -> bool {
        RankCheck::of(&self.origin.notes, self.origin.ranks as usize).standing == Standing::Short
    }

    /// The line of each loop that made a kink by taking no turn, and how often it did so, in words.
    pub fn idle_loops(&self) -> impl Iterator<Item = (&str, &str)> {
        let notes = self.origin.notes.iter();
        notes.filter_map(|(name, text)| Some((name.strip_prefix(Idleness::NOTE)?, &**text)))
    }

    /// One for each loop whose body has no part in the gradient, since it never ran.
    pub fn loop_warnings(&self) -> Vec<String> {
        let warning = |(site, text)| {
            format!(
                "the loop at {} {text}, so the gradient leaves its body out. If it solves an \
                 equation and began at the answer, use `fixed_point`",
                crate::printable_line(site)
            )
        };
        self.idle_loops().filter(|&(_, text)| text == Idleness::ALWAYS).map(warning).collect()
    }

    /// Those, and one for each of its limits that the job passed.
    pub fn warnings(&self) -> Vec<String> {
        let passed = self.origin.notes.iter().filter_map(|(name, why)| {
            let option = name.strip_prefix(Excess::NOTE)?;
            let warning = format!("the job that made this result passed `{option}`, since {why}");
            Some(crate::printable_line(&warning).to_string())
        });
        self.loop_warnings().into_iter().chain(self.growth_warning()).chain(passed).collect()
    }

    /// No choice of units makes so steep a slope, but a chaotic model's adjoint grows without end.
    fn growth_warning(&self) -> Option<String> {
        const ABSURD: f64 = 1e30;
        let least = ABSURD * self.models_misfit()?.abs().max(1.0);
        let (name, slope) = self.gradient.iter().find_map(|(name, gradient)| {
            let most = gradient.elements.iter().fold(0.0, |most, x| x.abs().max(most));
            (most > least).then_some((name, most))
        })?;
        Some(format!(
            "the gradient for `{name}` reaches {slope:.1e}. If the model is chaotic, its run may be \
             too long: `eb.adjoint_size` shows how the adjoint grows over the steps"
        ))
    }

    /// All but the arrays.
    pub fn to_json(&self) -> serde_json::Value {
        let stats = &self.stats;
        serde_json::json!({
            "misfit": self.models_misfit(),
            "checksum": self.checksum,
            "forward_s": stats.forward_s,
            "reverse_s": stats.reverse_s,
            "total_s": stats.total_s,
            "recomputed_steps": stats.recomputed_steps,
            "peak_rank_bytes": stats.peak_rank_bytes,
            "machines": stats.machines,
            "recoveries": stats.recoveries,
            "job": self.job,
            "kind": self.kind(),
            "steps": stats.steps,
            "offline_steps": stats.offline_steps,
            "waiting": stats.waiting,
            "sent_bytes": stats.sent_bytes,
            "kinks": self.kinks,
            "rank_check": self.rank_check(),
            "reused": stats.reused,
        })
    }

    /// What made it, as the attributes of a saved file. `inputs` is the inputs' file, if it is known.
    pub fn provenance(&self, inputs: Option<&Path>) -> serde_json::Value {
        let origin = &self.origin;
        let hashes = origin.inputs.iter().map(|(name, hash)| format!("{name}: {hash}"));
        let mut provenance = serde_json::json!({
            "source": format!("ebbtide {}", origin.version),
            "model": origin.model(),
            "program_checksum": origin.program_file(),
            "ranks": origin.ranks,
            "rank_check": self.rank_check(),
            "input_checksums": Vec::from_iter(hashes).join("\n"),
            "job": self.job,
            "checksum": self.checksum,
        });
        if self.models_misfit().is_none() {
            provenance["product"] = self.kind().to_string().into();
        }
        if let Some(path) = inputs {
            let whole = std::path::absolute(path).ok().filter(|_| !crate::files::is_url(path));
            let whole = whole.unwrap_or_else(|| path.into());
            provenance["inputs"] = whole.to_string_lossy().into();
        }
        provenance
    }

    pub fn write(&self, to: impl Write) -> io::Result<()> {
        if self.unloaded.gradient.is_empty() && self.unloaded.outputs.is_empty() {
            return RESULT.write(self, to);
        }
        RESULT.write(&self.clone().loaded().map_err(io::Error::other)?, to)
    }

    pub fn read(from: impl Read) -> io::Result<Self> {
        RESULT.read(from)
    }

    /// Saves any `misfit`, each output under its name, and each gradient as `gradient_NAME`. `provenance`
    /// holds [`Self::provenance`] as JSON, with the arrays' `units` and `axes`. It replaces only
    /// an empty file or an earlier result.
    pub fn save_npz(&self, path: &Path, inputs: Option<&Path>) -> Result<()> {
        let (names, _): (Vec<_>, Vec<_>) = self.arrays().unzip();
        Output::Result.check_place_of(path, Some(&names))?;
        crate::files::check_unread(path, &self.origin.notes)?;
        write_whole(path, |file| self.write_npz(file, inputs))
    }

    fn arrays(&self) -> impl Iterator<Item = (String, (&[usize], Values<'_>))> {
        let misfit =
            (&[][..], Values::Doubles { shape: &[], elements: std::slice::from_ref(&self.misfit) });
        let outputs = values(&self.outputs, &self.unloaded.outputs)
            .into_iter()
            .map(|(name, array)| (name.to_string(), array));
        let gradient = values(&self.gradient, &self.unloaded.gradient)
            .into_iter()
            .map(|(name, array)| (format!("gradient_{name}"), array));
        let is_wanted = self.models_misfit().or(self.misfit_tangent()).is_some();
        is_wanted.then(|| ("misfit".to_owned(), misfit)).into_iter().chain(outputs).chain(gradient)
    }

    pub fn write_npz(&self, file: impl Write + Seek, inputs: Option<&Path>) -> io::Result<()> {
        if self.kind() == Kind::Calibration {
            let whole = self.clone().loaded().map_err(io::Error::other)?;
            return saved_calibration::write_npz(&whole, file, inputs);
        }
        let (names, arrays): (Vec<String>, Vec<_>) = self.arrays().unzip();
        let variables = names.iter().zip(arrays).map(|(name, (shape, values))| {
            let note = |what| self.origin.notes.get(&*format!("{what} of {name}"));
            // A model names an output's last axes.
            let last = note("axes").and_then(|names| serde_json::from_str(names).ok());
            let mut axes: Vec<_> = [vec![None; shape.len()], last.unwrap_or_default()].concat();
            Variable {
                name: name.clone(),
                values,
                units: note("units").map(|units| units.to_string()),
                axes: name_axes(name, axes.split_off(axes.len() - shape.len()), &names),
            }
        });
        npz::write(file, &Vec::from_iter(variables), Some(self.provenance(inputs)))
    }
}

fn load(arrays: BTreeMap<Arc<str>, OnDisk>, into: &mut Tensors) -> Result<()> {
    let loaded =
        arrays.into_iter().try_for_each(|(name, it)| it.load().map(|x| _ = into.insert(name, x)));
    loaded.map_err(Error::io("read", "the result's temporary file".as_ref()))
}

fn values<'a>(
    held: &'a Tensors,
    left: &'a BTreeMap<Arc<str>, OnDisk>,
) -> BTreeMap<&'a str, (&'a [usize], Values<'a>)> {
    let held = held.iter().map(|(name, Tensor { shape, elements })| {
        (&**name, (&shape[..], Values::Doubles { shape, elements }))
    });
    held.chain(left.iter().map(|(name, it)| (&**name, (&it.shape[..], Values::OnDisk(it)))))
        .collect()
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let stats = &self.stats;
        let ranks = self.origin.ranks;
        let plural = if ranks == 1 { "" } else { "s" };
        let model = crate::printable_line(self.origin.model());
        writeln!(f, "model       {model}, on {ranks} rank{plural}")?;
        if ranks > 1 {
            writeln!(f, "rank check  {}", crate::printable_line(self.rank_check()))?;
            if let Some(line) = self.origin.notes.get(RankCheck::LOST_AT) {
                writeln!(f, "unproved at {}", crate::printable_line(line))?;
            }
        }
        self.models_misfit().iter().try_for_each(|it| writeln!(f, "misfit      {it:?}"))?;
        self.misfit_tangent()
            .iter()
            .try_for_each(|it| writeln!(f, "tangent     of the misfit {it:?}"))?;
        let [of_gradient, of_output] = match self.kind() {
            Kind::Jvp => ["product", "tangent"],
            Kind::Vjp | Kind::GaussNewton | Kind::Hvp => ["product", "output"],
            _ => ["gradient", "output"],
        };
        for (name, gradient) in &self.gradient {
            let norm = crate::check::norm(gradient.elements.iter().copied());
            writeln!(f, "{of_gradient:12}{name} {:?}, norm {norm:.6e}", gradient.shape)?;
        }
        for (name, output) in &self.outputs {
            writeln!(f, "{of_output:12}{name} {:?}", output.shape)?;
        }
        for (kind, left) in
            [(of_gradient, &self.unloaded.gradient), (of_output, &self.unloaded.outputs)]
        {
            left.iter().try_for_each(|(name, it)| writeln!(f, "{kind:12}{name} {:?}", it.shape))?;
        }
        if self.kinks > 0 {
            writeln!(f, "kinks       {} points where a derivative is a convention", self.kinks)?;
        }
        for (site, text) in self.idle_loops() {
            let line = format!("the loop at {site} {text}");
            writeln!(f, "            {}", crate::printable_line(&line))?;
        }
        writeln!(f, "checksum    {}", self.checksum)?;
        writeln!(f, "forward     {:.3} s, {} steps", stats.forward_s, stats.steps)?;
        if self.has_gradient() {
            let repeated = stats.recomputed_steps;
            writeln!(f, "reverse     {:.3} s, {repeated} steps repeated", stats.reverse_s)?;
        }
        writeln!(f, "memory      {} in the fullest rank", Size(stats.peak_rank_bytes))?;
        writeln!(f, "machines    {}, with {} recoveries", stats.machines, stats.recoveries)?;
        let source = if stats.reused { ", for a result that was already saved" } else { "" };
        write!(f, "wait        {:.3} s{source}", stats.total_s)
    }
}

/// A saved result that has been read back.
#[derive(Clone, Debug, Serialize)]
pub struct Verified {
    pub checksum: String,
    /// The copies that are sound.
    pub copies: usize,
}

impl fmt::Display for Verified {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "checksum {}, sound copies: {}", self.checksum, self.copies)
    }
}

#[test]
fn results_agree_with_their_schema() {
    RESULT.audit::<Outcome>().assert_passes(env!("CARGO_MANIFEST_DIR"));
}
