//! The text form, which `docs/ir.md` describes. `Display` prints it, and `FromStr` reads a
//! [`Program`] back. With `{:#}`, long lists are cut short, for people rather than the parser.

mod parse;
mod print;
mod syntax;

pub use parse::ParseError;

use crate::*;
use parse::Parser;
use print::Printer;
use std::fmt::{self, Display, Formatter};
use std::sync::Arc;
use syntax::Syntax;

impl Display for Program {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        for (name, text) in &self.notes {
            writeln!(f, "note {name:?}: {text:?}")?;
        }
        for (name, ty) in &self.inputs {
            writeln!(f, "input {name:?}: {ty}")?;
        }
        for (name, &hash) in &self.shaped_by {
            writeln!(f, "shaped_by {name:?}: {}", blake3::Hash::from(hash))?;
        }
        for name in &self.default_wrt {
            writeln!(f, "wrt {name:?}")?;
        }
        for (shape, coasts) in &self.coasts {
            writeln!(f, "coasts {shape:?}: {coasts:?}")?;
        }
        match &self.blocks {
            Blocks::NotAsked => {}
            Blocks::Obstacle(reason) => writeln!(f, "obstacle {reason:?}")?,
            Blocks::Whole(whole) => {
                let Frame { shape, halo, near } = &whole.frame;
                write!(f, "\nframe {shape:?} halo {halo} near ")?;
                Printer::new(f, &whole.program.tables).data(near)?;
                if whole.laps != [0; 2] {
                    write!(f, " laps {} {}", whole.laps[0], whole.laps[1])?;
                }
                write!(f, " ").and_then(|()| whole.program.fmt(f))?;
            }
        }
        let print = |f: &mut Formatter, ranks: &[RankProgram]| {
            ranks.iter().enumerate().try_for_each(|(index, rank)| {
                write!(f, "\nrank {index} ")?;
                rank.fmt(f)
            })
        };
        print(f, &self.ranks)?;
        let Some(reference) = &self.reference else { return Ok(()) };
        let Reference { ranks, advice, own_lines, tolerance, is_forward, .. } = reference;
        let excused = Vec::from_iter(&reference.excused_checks);
        write!(f, "\nreference {advice:?} own {own_lines:?} excused {excused:?} ")?;
        write!(f, "misfit {:?} gradient {:?}", tolerance.misfit, tolerance.gradient)?;
        writeln!(f, "{}", if *is_forward { " forward" } else { "" })?;
        print(f, ranks)
    }
}

impl Display for RankProgram {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        for (context, elements) in &self.tables.bounds {
            write!(f, "bound c{}: {elements} ", context.0)?;
        }
        self.main.display(&self.tables).fmt(f)?;
        writeln!(f)
    }
}

impl Display for Sweeps {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let to = &mut Printer::new(f, &self.tables);
        for (index, phase) in self.phases.iter().enumerate() {
            match phase.steps {
                Some(steps) => write!(to, "phase {index}: {steps} steps")?,
                None => write!(to, "phase {index}: once")?,
            }
            to.indented(|to| {
                let block = |to: &mut Printer, name: &str, block: &Block| {
                    to.line(name).and_then(|()| block.print(to))
                };
                to.line("initial ").and_then(|()| to.list("(", &phase.initial, ")"))?;
                block(to, "first ", &phase.first)?;
                block(to, "lagging ", &phase.lagging)?;
                to.line("finals ").and_then(|()| to.parameters(&phase.finals))?;
                let Some(reverse) = &phase.reverse else { return Ok(()) };
                to.line(&format!("kept {}", reverse.kept))?;
                block(to, "again ", &reverse.again)?;
                block(to, "reverse start ", &reverse.start)?;
                block(to, "reverse step ", &reverse.step)?;
                to.line("reverse finals ").and_then(|()| to.parameters(&reverse.finals))
            })?;
            writeln!(to)?;
        }
        Ok(())
    }
}

impl Block {
    pub fn display(&self, tables: &Tables) -> impl Display {
        fmt::from_fn(move |f| self.print(&mut Printer::new(f, tables)))
    }
}

impl Display for Value {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "v{}", self.0)
    }
}

impl std::str::FromStr for Program {
    type Err = ParseError;

    /// Checks only the syntax: [`Program::verify`] checks the rest.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let (from, mut program) = (&mut Parser::new(text), Self::default());
        while !from.at_end() {
            match from.word()? {
                "note" => {
                    let name = Syntax::parse(from)?;
                    program.notes.insert(name, from.after(":")?);
                }
                "input" => {
                    let name = Syntax::parse(from)?;
                    program.inputs.insert(name, from.after(":")?);
                }
                "shaped_by" => {
                    let name = Syntax::parse(from)?;
                    from.expect(":")?;
                    program.shaped_by.insert(name, from.parsed::<blake3::Hash>("a hash")?.into());
                }
                "wrt" => program.default_wrt.push(Syntax::parse(from)?),
                "coasts" => {
                    let shape = Syntax::parse(from)?;
                    program.coasts.insert(shape, from.after(":")?);
                }
                "obstacle" => program.blocks = Blocks::Obstacle(Syntax::parse(from)?),
                "frame" => {
                    let shape = <Arc<[usize]>>::parse(from)?;
                    let shape = (*shape).try_into().map_err(|_| from.expected("two extents"))?;
                    let frame =
                        Frame { shape, halo: from.after("halo")?, near: from.after("near")? };
                    let laps = match from.take("laps") {
                        true => [Syntax::parse(from)?, Syntax::parse(from)?],
                        false => [0; 2],
                    };
                    let main = Block::parse(from)?;
                    let whole = RankProgram { main, tables: from.take_tables() };
                    program.blocks =
                        Blocks::Whole(WholeGrid { frame, program: whole, laps }.into());
                }
                "reference" if program.reference.is_none() => {
                    let advice = Syntax::parse(from)?;
                    let own_lines = from.after::<Arc<[_]>>("own")?.to_vec();
                    let excused = from.after::<Arc<[Arc<str>]>>("excused")?;
                    let (misfit, gradient) = (from.after("misfit")?, from.after("gradient")?);
                    program.reference = Some(Reference {
                        advice,
                        own_lines,
                        excused_checks: excused.iter().cloned().collect(),
                        tolerance: RankTolerance { misfit, gradient },
                        is_forward: from.take("forward"),
                        ranks: Vec::new(),
                    });
                }
                "rank" => {
                    let ranks =
                        program.reference.as_mut().map_or(&mut program.ranks, |x| &mut x.ranks);
                    from.expect(&ranks.len().to_string())?;
                    let mut bounds = std::collections::BTreeMap::new();
                    while from.take("bound") {
                        bounds.insert(Syntax::parse(from)?, from.after(":")?);
                    }
                    let main = Block::parse(from)?;
                    let tables = Tables { bounds, ..from.take_tables() };
                    ranks.push(RankProgram { main, tables });
                }
                _ => {
                    return Err(from.expected(
                        "`note`, `input`, `shaped_by`, `wrt`, `coasts`, `reference` or `rank`",
                    ));
                }
            }
        }
        Ok(program)
    }
}
