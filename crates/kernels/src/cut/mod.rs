//! Cuts a block into kernels, with its other instructions between them in their own order.

mod fusable;
mod reasons;
mod repeat;
mod rounds;
mod segments;

use ebbtide_ir::{Block, Fused, Inst, Op, Sweeps, Tables, Value};
use fusable::{Frames, Plane, Role, may_fail, role};
pub use fusable::{REACH, plane, table};
pub use reasons::why_unfused;
use rustc_hash::{FxHashMap, FxHashSet};
pub use segments::is_sub_stepping;
use std::sync::Arc;

/// The values that are one number throughout. Kernels take these as literals.
type Literals = FxHashMap<Value, f64>;

/// Replaces fusable stretches with [`Op::Fused`] instructions that have only their bodies.
pub fn cut(sweeps: &mut Sweeps) {
    let has_fields = sweeps.tables.types.iter().any(|ty| ty.is_field);
    let mut literals = Literals::default();
    for phase in 0..sweeps.phases.len() {
        for block in Sweeps::blocks_mut(&mut sweeps.phases[phase..=phase]) {
            cut_block(block, &mut sweeps.tables, &mut literals, has_fields);
        }
        let phase = &sweeps.phases[phase];
        if phase.steps.is_none() {
            for (&fixed, result) in phase.finals.iter().zip(&phase.first.results[1..]) {
                literals.extend(literals.get(result).map(|&number| (fixed, number)));
            }
        }
    }
}

pub fn is_fusable(inst: &Inst, tables: &Tables) -> bool {
    role(inst, tables) != Role::Plain
}

fn cut_block(block: &mut Block, tables: &mut Tables, literals: &mut Literals, has_fields: bool) {
    for inst in &mut block.insts {
        if let Op::Const(elements) = &inst.op
            && let [number] = elements[..]
        {
            literals.insert(inst.outs[0], number);
        }
        inst.op.blocks_mut().for_each(|nested| cut_block(nested, tables, literals, has_fields));
    }
    crate::product::find(block, tables);
    let has_sub_steps = block.insts.iter().any(|inst| is_sub_stepping(inst, tables));
    if has_sub_steps {
        segments::arrange(block, tables);
    }
    let mut cutter = Cutter { has_sub_steps, ..Cutter::new(block, tables, literals, has_fields) };
    // A block writes over no field.
    cutter.overwritten.retain(|&x| !(has_sub_steps && cutter.tables[x].is_field));
    cutter.settle_roles();
    let groups = cutter.groups();
    let mut insts = cutter.rewrite(groups);

    // Literals that only kernels read would otherwise fill whole arrays for nothing.
    let used: FxHashSet<Value> =
        insts.iter().flat_map(Inst::uses).chain(block.results.clone()).collect();
    insts.retain(|inst| !matches!(inst.op, Op::Const(_)) || used.contains(&inst.outs[0]));
    block.insts = insts;
}

/// The positions of a kernel's instructions, or of one plain instruction.
type Group = Vec<usize>;

struct Cutter<'a> {
    insts: &'a [Inst],
    tables: &'a mut Tables,
    literals: &'a Literals,
    has_fields: bool,
    has_sub_steps: bool,
    /// Once settled, a `View` is in no group: each kernel that reads it gets a copy.
    roles: Vec<Role>,
    frames: Vec<Plane>,
    made_by: FxHashMap<Value, usize>,
    /// The values that something other than a kernel of their own frame reads.
    exposed: FxHashSet<Value>,
    /// The values that some instruction may update in place.
    overwritten: FxHashSet<Value>,
}

impl<'a> Cutter<'a> {
    fn new(
        block: &'a Block,
        tables: &'a mut Tables,
        literals: &'a Literals,
        has_fields: bool,
    ) -> Self {
        let insts = &block.insts[..];
        let role = |inst: &Inst| match table(inst) {
            Some(table) if literals.contains_key(&table) => Role::Plain,
            _ => role(inst, tables),
        };
        let roles: Vec<Role> = insts.iter().map(role).collect();
        let mut joined = Frames::default();
        for (inst, &role) in insts.iter().zip(&roles) {
            if role == Role::View && matches!(inst.op, Op::Window { .. }) {
                joined.join(plane(tables, inst.args[0]), plane(tables, inst.outs[0]));
            }
        }
        let frame = |inst: &Inst| inst.outs.first().map(|&out| joined.of(plane(tables, out)));
        let frames = insts.iter().map(|inst| frame(inst).unwrap_or(Plane::Own([0; 2]))).collect();
        let outs = insts
            .iter()
            .enumerate()
            .flat_map(|(at, inst)| inst.outs.iter().map(move |&out| (out, at)));
        let exposed = block.results.iter().copied().collect();
        let overwritten = insts
            .iter()
            .flat_map(|inst| inst.uses().filter(|&value| rounds::may_overwrite(inst, value)))
            .collect();
        Self {
            insts,
            tables,
            literals,
            has_fields,
            has_sub_steps: false,
            roles,
            frames,
            made_by: outs.collect(),
            exposed,
            overwritten,
        }
    }

    /// The instruction that makes a value, if it could be in one kernel with the one at `user`.
    fn fusable_maker(&self, value: Value, user: usize) -> Option<usize> {
        let maker =
            *self.made_by.get(&value).filter(|_| table(&self.insts[user]) != Some(value))?;
        (self.roles[maker] != Role::Plain && self.frames[maker] == self.frames[user])
            .then_some(maker)
    }

    fn settle_roles(&mut self) {
        // Whether a value comes from arithmetic that a kernel does here, rather than from memory.
        let mut is_computed = vec![false; self.insts.len()];
        for (at, inst) in self.insts.iter().enumerate() {
            let base = inst.args.first().and_then(|&base| self.fusable_maker(base, at));
            is_computed[at] = base.is_some_and(|base| is_computed[base])
                || self.roles[at] == Role::Work && !matches!(inst.op, Op::Update { .. });
        }
        let mut feeds_kernel = FxHashSet::default();
        for (at, inst) in self.insts.iter().enumerate().rev() {
            let is_exposed = inst.outs.iter().any(|out| self.exposed.contains(out));
            let is_on_fields = self.frames[at] == Plane::Fields;
            self.roles[at] = match (self.roles[at], &inst.op) {
                // Outside a kernel, anything but a new name for a field is very slow.
                (Role::View, Op::Reshape) if is_exposed && !is_computed[at] => Role::Plain,
                (Role::View, _) if is_on_fields && is_exposed => Role::Work,
                (Role::Work, _) if is_on_fields => Role::Work,
                // In place, an update touches one layer; in a kernel it would copy all of them.
                (Role::Work, Op::Update { .. })
                    if !is_computed[at] && !feeds_kernel.contains(&inst.outs[0]) =>
                {
                    Role::Plain
                }
                // With no work on either side of it, a kernel has nothing to save.
                (Role::Work, Op::Gather { .. })
                    if self.fusable_maker(inst.args[1], at).is_none()
                        && !feeds_kernel.contains(&inst.outs[0]) =>
                {
                    Role::Plain
                }
                // One layer is less to hand on than the whole array.
                (Role::View, Op::Slice(_)) if is_computed[at] => Role::Work,
                (Role::View, _) if is_exposed && is_computed[at] => Role::Work,
                (Role::View, _) if is_exposed => Role::Plain,
                (role, _) => role,
            };
            for value in inst.uses() {
                if self.roles[at] != Role::Plain && self.fusable_maker(value, at).is_some() {
                    feeds_kernel.insert(value);
                } else {
                    self.exposed.insert(value);
                }
            }
        }
    }

    /// What a kernel reads for a value, once it has repeated the views on the way.
    fn behind_views(&self, mut value: Value) -> Value {
        while let Some(&maker) =
            self.made_by.get(&value).filter(|&&at| self.roles[at] == Role::View)
        {
            value = self.insts[maker].args[0];
        }
        value
    }

    fn rewrite(mut self, groups: Vec<Group>) -> Vec<Inst> {
        // Last first, so that each kernel knows what later ones read from it.
        let mut wanted = std::mem::take(&mut self.exposed);
        let mut insts = Vec::new();
        for group in groups.iter().rev() {
            let inst = match self.roles[group[0]] {
                Role::Plain => self.insts[group[0]].clone(),
                _ => self.kernel(group, &wanted),
            };
            let may_fail = group.iter().any(|&at| may_fail(&self.insts[at], self.tables));
            if !matches!(inst.op, Op::Fused(_)) || !inst.outs.is_empty() || may_fail {
                wanted.extend(&inst.args);
                insts.push(inst);
            }
        }
        insts.reverse();
        insts
    }

    fn kernel(&mut self, group: &[usize], wanted: &FxHashSet<Value>) -> Inst {
        let (mut body, mut args, mut inner) = (Block::default(), Vec::new(), FxHashMap::default());
        for at in self.with_repeats(&self.still_needed(group, wanted), wanted) {
            self.copy_in(&self.insts[at], &mut body, &mut args, &mut inner);
        }
        let outs = group.iter().map(|&at| self.insts[at].outs[0]);
        let outs: Vec<Value> = outs.filter(|out| wanted.contains(out)).collect();
        body.results = outs.iter().map(|out| inner[out]).collect();
        let lengths =
            args.iter().chain(&outs).map(|&value| self.tables[value].elements()).collect();
        let fused = Fused { body, kernel: 0, numbers: Vec::new(), lengths, scratch: 0 };
        Inst { op: Op::Fused(Arc::new(fused)), args, outs, site: self.insts[group[0]].site }
    }

    /// The group without what later kernels have taken over, so that it reads nothing for that.
    fn still_needed(&self, group: &[usize], wanted: &FxHashSet<Value>) -> Group {
        let (mut read, mut needed) = (FxHashSet::default(), Vec::new());
        for &at in group.iter().rev() {
            let out = self.insts[at].outs[0];
            if wanted.contains(&out)
                || read.contains(&out)
                || may_fail(&self.insts[at], self.tables)
            {
                read.extend(self.sources(at));
                needed.push(at);
            }
        }
        needed.reverse();
        needed
    }

    /// Adds an instruction to a kernel's body under fresh names, after the views and literals
    /// that it reads. Whatever else it reads becomes an argument.
    fn copy_in(
        &mut self,
        inst: &Inst,
        body: &mut Block,
        args: &mut Vec<Value>,
        inner: &mut FxHashMap<Value, Value>,
    ) {
        for &arg in &inst.args {
            if inner.contains_key(&arg) {
                continue;
            }
            if let Some(&number) = self.literals.get(&arg) {
                let literal = Inst {
                    op: Op::Const([number].into()),
                    args: vec![],
                    outs: vec![arg],
                    site: inst.site,
                };
                self.copy_in(&literal, body, args, inner);
            } else if self.behind_views(arg) != arg {
                self.copy_in(&self.insts[self.made_by[&arg]], body, args, inner);
            } else {
                let param = self.tables.new_value(self.tables[arg].clone());
                inner.insert(arg, param);
                args.push(arg);
                body.params.push(param);
            }
        }
        let out = inst.outs[0];
        inner.insert(out, self.tables.new_value(self.tables[out].clone()));
        let mut inst = inst.clone();
        inst.map_values(&mut |value| inner[&value]);
        body.insts.push(inst);
    }
}
