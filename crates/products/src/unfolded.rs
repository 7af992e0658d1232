//! A program with every rank written out, in each of the divisions that a job may run.

use crate::{Error, MISFIT, REWRITTEN_FOR, WITHOUT_MISFIT};
use ebbtide_ir::*;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;

pub struct Unfolded {
    /// A whole-grid program stands here as the only rank.
    pub program: Program,
    ranks: usize,
}

/// An output's shape, without the rows that a time loop adds.
pub struct Output {
    pub shape: Arc<[usize]>,
    pub has_rows: bool,
}

pub type Outputs = BTreeMap<Arc<str>, Output>;

impl Unfolded {
    /// Lists of jobs show the `product` after the model's name.
    pub fn new(given: &ClassedProgram, product: &str) -> Self {
        let ranks = match &given.blocks {
            Blocks::Whole(whole) => vec![whole.program.clone()],
            _ => (0..given.ranks.len()).into_par_iter().map(|rank| given.rank(rank)).collect(),
        };
        let mut notes = given.notes.clone();
        notes.entry("model".into()).and_modify(|name| *name = format!("{name} ({product})").into());
        notes.insert(REWRITTEN_FOR.into(), product.into());
        let program = Program {
            notes,
            inputs: given.inputs.clone(),
            shaped_by: given.shaped_by.clone(),
            default_wrt: given.default_wrt.clone(),
            coasts: given.coasts.clone(),
            ranks,
            reference: given.reference.clone(),
            blocks: given.blocks.clone(),
        };
        Self { program, ranks: given.ranks.len() }
    }

    pub fn fold(mut self) -> ClassedProgram {
        if let Blocks::Whole(whole) = &mut self.program.blocks {
            Arc::make_mut(whole).program = self.program.ranks.remove(0);
            self.program.ranks = vec![RankProgram::default(); self.ranks];
        }
        self.program.into()
    }

    /// The job's own ranks, and those of its reference.
    pub fn divisions(&mut self) -> impl Iterator<Item = &mut Vec<RankProgram>> {
        let others = self.program.reference.iter_mut().map(|it| &mut it.ranks);
        [&mut self.program.ranks].into_iter().chain(others)
    }

    /// One of the [`divisions`](Self::divisions) as a job that is compared with nothing.
    pub fn alone(&mut self, division: usize) -> Self {
        let ranks = self.divisions().nth(division).expect("it is one of them").clone();
        let (count, blocks) = match division {
            0 => (self.ranks, self.program.blocks.clone()),
            _ => (ranks.len(), Blocks::default()),
        };
        let (notes, inputs) = (self.program.notes.clone(), self.program.inputs.clone());
        Self {
            program: Program { notes, inputs, ranks, blocks, ..Program::default() },
            ranks: count,
        }
    }

    pub fn outputs(&self) -> Outputs {
        let mut outputs = Outputs::new();
        for top in self.program.ranks.iter().flat_map(|rank| &rank.main.insts) {
            let has_rows = matches!(top.op, Op::TimeLoop { .. });
            visit(top, &mut |inst| {
                if let Op::Record { output, shape, .. } = &inst.op {
                    outputs.insert(output.clone(), Output { shape: shape.clone(), has_rows });
                }
            });
        }
        outputs
    }

    /// Takes out all results but these, of which the misfit may be one, and gives the outputs left.
    pub fn keep_only(&mut self, names: &[Arc<str>]) -> Result<Outputs, Error> {
        let mut outputs = self.outputs();
        if let Some(name) = names.iter().find(|&x| &**x != MISFIT && !outputs.contains_key(x)) {
            let known = [MISFIT].into_iter().chain(outputs.keys().map(|name| &**name));
            let known = Vec::from_iter(known).join(", ");
            return Err(Error::UnknownOutput { name: name.clone(), known });
        }
        outputs.retain(|name, _| names.contains(name));
        let has_misfit = names.iter().any(|name| &**name == MISFIT);
        self.program.notes.extend((!has_misfit).then(|| (WITHOUT_MISFIT.into(), "".into())));
        for rank in self.divisions().flatten() {
            retain(&mut rank.main, &|inst| match &inst.op {
                Op::AddMisfit => has_misfit,
                Op::Record { output, .. } => outputs.contains_key(output),
                _ => true,
            });
            refuse_hidden_records(rank)?;
        }
        Ok(outputs)
    }

    /// Puts zeros in place of the inputs whose gradients are adjoint fields.
    pub fn drop_adjoint_fields(&mut self) {
        fn drop_reads(block: &mut Block) {
            for inst in &mut block.insts {
                if matches!(&inst.op, Op::Read { input, .. } if adjoint_output(input).is_some()) {
                    (inst.op, inst.args) = (Op::Const([-0.0].into()), Vec::new());
                }
                inst.op.blocks_mut().for_each(drop_reads);
            }
        }
        self.program.inputs.retain(|name, _| adjoint_output(name).is_none());
        self.divisions().flatten().for_each(|rank| drop_reads(&mut rank.main));
    }
}

fn refuse_hidden_records(RankProgram { tables, main }: &RankProgram) -> Result<(), Error> {
    let mut verdict = Ok(());
    main.visit(&mut |outer| {
        let Op::Custom { forward, .. } = &outer.op else { return };
        forward.visit(&mut |inst| {
            if let Op::Record { output, .. } = &inst.op {
                verdict =
                    Err(Error::HiddenRecord { site: line(tables, inst), name: output.clone() });
            }
        });
    });
    verdict
}

pub fn line(tables: &Tables, inst: &Inst) -> Arc<str> {
    tables.sites[inst.site.line as usize].clone()
}

/// Visits an instruction, and then those nested in it.
pub fn visit<'a>(inst: &'a Inst, visitor: &mut impl FnMut(&'a Inst)) {
    visitor(inst);
    inst.op.blocks().for_each(|block| block.visit(visitor));
}

pub fn retain(block: &mut Block, keeps: &impl Fn(&Inst) -> bool) {
    block.insts.retain(keeps);
    let nested = block.insts.iter_mut().flat_map(|inst| inst.op.blocks_mut());
    nested.for_each(|nested| retain(nested, keeps));
}
