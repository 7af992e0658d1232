//! Adds a constant to a program's misfit.

use crate::unfolded::Unfolded;
use ebbtide_ir::*;

/// The same program with one more term.
pub fn with_term(program: &ClassedProgram, term: f64) -> ClassedProgram {
    let mut job = Unfolded::new(program, "check");
    let RankProgram { tables, main } = &mut job.program.ranks[0];
    let (value, site) = (tables.new_value(Type::scalar(DType::Float)), Site::default());
    if tables.sites.is_empty() {
        tables.sites.push("<model>".into());
    }
    main.insts.push(Inst { op: Op::Const([term].into()), args: vec![], outs: vec![value], site });
    main.insts.push(Inst { op: Op::AddMisfit, args: vec![value], outs: vec![], site });
    job.fold()
}
