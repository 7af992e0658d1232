//! A profile as a person reads it.

use super::{Kernel, PASSES, Part, Profile};
use ebbtide_compiler::Unfused;
use std::fmt::{self, Formatter};
use std::path::Path;
use std::sync::Arc;

const KERNELS_SHOWN: usize = 8;
const UNFUSED_SHOWN: usize = 8;
const LINES_SHOWN: usize = 4;

impl fmt::Display for Profile {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "{}\n", self.outcome)?;
        self.write_stages(f)?;
        self.write_threads(f)?;
        self.write_kernels(f)?;
        write_unfused(f, &self.unfused, UNFUSED_SHOWN)?;
        self.write_stragglers(f)
    }
}

impl Profile {
    fn write_stages(&self, f: &mut Formatter) -> fmt::Result {
        let wait: f64 = self.stages.iter().map(|stage| stage.seconds).sum();
        let parts = [
            (Part::Before, "before the sweeps"),
            (Part::Sweeps, "the sweeps"),
            (Part::After, "after the sweeps"),
        ];
        for (part, name) in parts {
            let seconds = self.seconds(part);
            writeln!(f, "{name:32}{seconds:10.3} s {}", percent(seconds, wait))?;
            for stage in self.stages.iter().filter(|stage| stage.part == part) {
                writeln!(f, "  {:30}{:10.3} s", stage.name, stage.seconds)?;
            }
        }
        Ok(())
    }

    fn write_threads(&self, f: &mut Formatter) -> fmt::Result {
        let (time, [first, again, adjoint]) = (&self.threads, PASSES);
        let threads: usize = self.nodes.iter().map(|machine| machine.threads).sum();
        writeln!(f, "\n{:20}{first:>12}{again:>15}{adjoint:>12}", format!("threads: {threads}"))?;
        let all = std::array::from_fn(|p| time.kernels_s[p] + time.other_s[p] + time.waiting_s[p]);
        let rows = [
            ("kernels", time.kernels_s),
            ("other work", time.other_s),
            ("waiting", time.waiting_s),
            ("all", all),
        ];
        for (name, row) in rows {
            let [first, again, adjoint] = row.map(|seconds| seconds / threads as f64);
            let share = percent(row.iter().sum(), time.total_s());
            writeln!(f, "  {name:18}{first:10.3} s{again:13.3} s{adjoint:10.3} s {share}")?;
        }
        Ok(())
    }

    fn write_kernels(&self, f: &mut Formatter) -> fmt::Result {
        if !self.kernels.is_empty() {
            writeln!(f, "\nkernel  share       calls     a call  mostly in      main lines")?;
        }
        for kernel in self.kernels.iter().take(KERNELS_SHOWN) {
            let Kernel { number, time, .. } = kernel;
            let share = percent(kernel.seconds(), self.threads.total_s());
            let (calls, each) = (time.calls, 1e6 * kernel.seconds() / time.calls as f64);
            let pass = PASSES[super::greatest(time.seconds.into_iter())];
            let lines = main_lines(&kernel.lines);
            writeln!(f, "{number:6} {share} {calls:11} {each:7.1} us  {pass:14} {lines}")?;
        }
        Ok(())
    }

    fn write_stragglers(&self, f: &mut Formatter) -> fmt::Result {
        let super::Checkpoints { count, agreeing_s, writing_s } = self.checkpoints;
        write!(f, "\ncheckpoints      {count}")?;
        if count > 0 {
            write!(f, ": {agreeing_s:.3} s to agree, {writing_s:.3} s writing in the background")?;
        }
        let (rank, ranks) = (self.slowest_rank, self.ranks_s.len() as f64);
        let (most, mean) = (self.ranks_s[rank], self.ranks_s.iter().sum::<f64>() / ranks);
        let piece = if self.is_on_blocks { "block" } else { "rank" };
        writeln!(f, "\nslowest {piece:9}{rank} ran for {most:.3} s; the mean is {mean:.3} s")?;
        let slowest = &self.nodes[self.slowest_machine];
        let (address, busy) = (&slowest.address, 100.0 * slowest.busy);
        write!(f, "slowest machine  {address} was busy {busy:.0}% of the time")?;
        if self.nodes.len() > 1 {
            let least = self.nodes.iter().map(|machine| machine.busy).fold(1.0, f64::min);
            write!(f, "; the idlest, {:.0}%", 100.0 * least)?;
        }
        Ok(())
    }
}

/// Those with the most operations, as in `model.py:12, 15 and 9 more`.
pub fn main_lines(lines: &[(Arc<str>, u32)]) -> String {
    let (mut shown, mut last_file) = (Vec::new(), None);
    for (line, _) in lines.iter().take(LINES_SHOWN) {
        let (file, number) = line.rsplit_once(':').unwrap_or((line, ""));
        let is_same = last_file.replace(file) == Some(file);
        shown.push(if is_same { number.into() } else { without_folder(line) });
    }
    match lines.len() - shown.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}

pub fn write_unfused(f: &mut Formatter, unfused: &[Unfused], most: usize) -> fmt::Result {
    if !unfused.is_empty() {
        writeln!(f, "\n{:28}{:>15}  because", "not fused", "elements a step")?;
    }
    for Unfused { line, reason, elements, .. } in unfused.iter().take(most) {
        writeln!(f, "  {:26}{elements:15}  {reason}", without_folder(line))?;
    }
    Ok(())
}

fn without_folder(line: &str) -> String {
    Path::new(line).file_name().unwrap_or_default().display().to_string()
}

fn percent(part: f64, whole: f64) -> String {
    format!("{:5.1}%", 100.0 * part / whole.max(f64::MIN_POSITIVE))
}
