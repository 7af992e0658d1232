//! Gives every definition a name of its own, and drops the values that are gone.

use crate::emit::Names;
use ebbtide_ir::{Block, Sweeps, Tables, Type, Value};

pub fn renumber(Sweeps { tables, mut phases }: Sweeps) -> Sweeps {
    let mut new = Renamer { old: &tables.types, types: Vec::new(), names: Names::default() };
    for phase in &mut phases {
        phase.initial = new.names.all(&phase.initial);
        new.block(&mut phase.first);
        new.block(&mut phase.lagging);
        if let Some(reverse) = &mut phase.reverse {
            new.block(&mut reverse.again);
        }
        new.define(&mut phase.finals);
    }
    for reverse in phases.iter_mut().rev().filter_map(|phase| phase.reverse.as_mut()) {
        new.block(&mut reverse.start);
        new.block(&mut reverse.step);
        new.define(&mut reverse.finals);
    }
    Sweeps { tables: Tables { types: new.types, ..tables }, phases }
}

struct Renamer<'a> {
    old: &'a [Type],
    types: Vec<Type>,
    names: Names,
}

impl Renamer<'_> {
    fn block(&mut self, block: &mut Block) {
        self.define(&mut block.params);
        for inst in &mut block.insts {
            inst.args.iter_mut().for_each(|arg| *arg = self.names.of(*arg));
            inst.op.blocks_mut().for_each(|nested| self.block(nested));
            self.define(&mut inst.outs);
        }
        block.results = self.names.all(&block.results);
    }

    fn define(&mut self, values: &mut [Value]) {
        for value in values {
            let name = Value(self.types.len() as u32);
            self.types.push(self.old[value.0 as usize].clone());
            self.names.bind(&[*value], &[name]);
            *value = name;
        }
    }
}
