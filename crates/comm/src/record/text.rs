//! A record as text: each pattern beside its transpose.

use super::{Event, Record, Run};
use crate::Found;
use std::fmt::Write;
use std::io;

/// How much is shown before the rest is only counted.
const MOST_PATTERNS: usize = 32;
const MOST_RUNS: usize = 6;

impl Record {
    pub fn describe(&self) -> io::Result<String> {
        let (mut text, mut patterns) = (String::new(), 0);
        for chapter in self.chapters() {
            let chapter = chapter?;
            for (index, events) in (0..).zip(&chapter.patterns).filter(|(_, e)| !e.is_empty()) {
                patterns += 1;
                if patterns <= MOST_PATTERNS {
                    let runs = chapter.runs.iter().filter(|run| run.pattern == index);
                    write_pattern(&mut text, &runs.copied().collect::<Vec<_>>(), events)
                        .expect("text can be written to memory");
                }
            }
        }
        if patterns > MOST_PATTERNS {
            text += &format!("and {} more patterns\n", patterns - MOST_PATTERNS);
        }
        Ok(text)
    }
}

fn write_pattern(text: &mut String, runs: &[Run], events: &[Event]) -> std::fmt::Result {
    let span = |run: &Run| match run.steps {
        1 => run.first.to_string(),
        _ => format!("{}-{}", run.first, run.end() - 1),
    };
    let spans: Vec<_> = runs.iter().take(MOST_RUNS).map(span).collect();
    let steps: u32 = runs.iter().map(|run| run.steps).sum();
    write!(text, "step{} {}", if steps == 1 { "" } else { "s" }, spans.join(", "))?;
    if runs.len() > MOST_RUNS {
        write!(text, ", ... ({steps} in all)")?;
    }

    let mut rows = vec![("forward, read down".into(), "reverse, read up".into())];
    let mut sent = 0;
    rows.extend(events.iter().map(|event| row(event, &mut sent)));
    let width = rows.iter().map(|(forward, _)| forward.len()).max().unwrap_or(0);
    writeln!(text)?;
    rows.iter().try_for_each(|(forward, reverse)| writeln!(text, "  {forward:width$} | {reverse}"))
}

/// A message is named by its sender's sequence number, and an older one by its age too.
fn row(event: &Event, sent: &mut u32) -> (String, String) {
    match *event {
        Event::Sent { to, tag, count } => {
            let (sequence, to) = (*sent, to.0);
            *sent += 1;
            (
                format!("send #{sequence} to rank {to}, tag {tag}, count {count}"),
                format!("receive adjoint of #{sequence} from rank {to}, and add it"),
            )
        }
        Event::Received { from, age, sequence, tag, count } => {
            let step = if age == 0 { String::new() } else { format!(" of step n-{age}") };
            (
                format!("receive #{sequence}{step} from rank {}, tag {tag}, count {count}", from.0),
                format!("send adjoint of #{sequence}{step} to rank {}", from.0),
            )
        }
        Event::Chose(-1) => ("test: no request is complete".into(), "-".into()),
        Event::Chose(index) => (format!("choose request {index}"), "-".into()),
        Event::Probed(None) => ("probe: no message".into(), "-".into()),
        Event::Probed(Some(Found { source, tag, count })) => {
            (format!("probe: rank {source}, tag {tag}, count {count}"), "-".into())
        }
        Event::Summed { .. } => ("sum".into(), "sum the adjoints, if any flow".into()),
    }
}
