//! Takes out of a rank's program what another rank does for it, and puts in its checks.

use super::flow::Facts;
use super::kind::Kind;
use super::ledger::{Entry, OR_OWN};
use super::parts::scaled;
use super::survey::Survey;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeSet;

/// A value with its scale. A term may use one value in several ways, of which only some are copies.
type Use = (Value, u64);
/// Instructions, each with its scale and the arguments that it sums.
type Sums = Vec<(Inst, u64, Vec<Use>)>;

#[derive(Default)]
pub(super) struct Edits {
    /// By a term's place among the rank's misfit terms: its parts that are copies, and the sums
    /// that lead from its parts to it.
    pub terms: FxHashMap<usize, (FxHashSet<Use>, Sums)>,
    /// The places of the records that a lower rank always overwrites.
    pub records: FxHashSet<usize>,
    checks: FxHashMap<Value, Check>,
}

struct Check {
    /// The results of the instructions that sum it.
    sums: Vec<Value>,
    shape: [usize; 3],
    counted: Vec<bool>,
    site: Site,
}

impl Edits {
    pub fn leave_out(&mut self, Entry { survey, kinds, term, index, part, .. }: Entry) {
        let new = || (FxHashSet::default(), sums(survey, kinds, term.value));
        self.terms.entry(index).or_insert_with(new).0.insert((part.value, part.scale));
    }

    pub fn leave_out_term(&mut self, index: usize, term: Value) {
        self.terms.insert(index, (FxHashSet::from_iter([(term, 0)]), Vec::new()));
    }

    pub fn check(&mut self, entry: Entry, drops_halo: bool) {
        if let Some((shape, counted)) = entry.cells().counted(drops_halo) {
            let is_sum = |inst: &&Inst| {
                let is_subtotal = |&out: &Value| matches!(entry.kinds[out], Kind::Subtotal(_));
                inst.args.contains(&entry.part.value)
                    && (matches!(inst.op, Op::StartSum { .. }) || inst.outs.iter().any(is_subtotal))
            };
            let sums = entry.survey.insts().into_iter().filter(is_sum).map(|x| x.outs[0]).collect();
            self.checks
                .insert(entry.part.value, Check { sums, shape, counted, site: entry.term.site });
        }
    }

    pub fn apply(mut self, RankProgram { tables, main }: &mut RankProgram) {
        if !(self.terms.is_empty() && self.records.is_empty() && self.checks.is_empty()) {
            self.edit(main, tables, &mut [0, 0]);
        }
    }

    /// `seen` counts the terms and the records so far.
    fn edit(&mut self, block: &mut Block, tables: &mut Tables, seen: &mut [usize; 2]) {
        let mut made = block.params.clone();
        for mut inst in std::mem::take(&mut block.insts) {
            inst.op.blocks_mut().for_each(|nested| self.edit(nested, tables, seen));
            made.extend(inst.outs.iter().filter(|out| self.checks.contains_key(out)));
            let mut place = |counter: usize| {
                seen[counter] += 1;
                seen[counter] - 1
            };
            let checks = &self.checks;
            let mut writer = Writer { tables, checks, insts: &mut block.insts, site: inst.site };
            match inst.op {
                Op::Record { .. } if self.records.contains(&place(1)) => continue,
                Op::AddMisfit if let Some((copies, sums)) = self.terms.remove(&place(0)) => {
                    let Some(rest) = writer.rest_of(inst.args[0], copies, sums) else { continue };
                    inst.args[0] = rest;
                }
                _ => {}
            }
            writer.mask(&inst.op, &mut inst.args, &inst.outs);
            block.insts.push(inst);
        }
        // Checks come last, so that they part no kernel.
        let checks = &self.checks;
        for (&value, check) in made.iter().filter_map(|x| checks.get_key_value(x)) {
            Writer { tables, checks, insts: &mut block.insts, site: check.site }
                .check(value, check);
        }
    }
}

/// The sums that a term is made of, in the program's order.
fn sums(survey: &Survey, kinds: &Facts<Kind>, term: Value) -> Sums {
    let (mut sums, mut open) = (Vec::new(), BTreeSet::from([(term, 0)]));
    while let Some((value, scale)) = open.pop_last() {
        if let Some((inst, summands)) = survey.sum(value, kinds) {
            let summands =
                Vec::from_iter(summands.iter().map(|&(x, _, by)| (x, scaled(scale, by))));
            open.extend(&summands);
            sums.push((inst.clone(), scale, summands));
        }
    }
    sums.reverse();
    sums
}

struct Writer<'a> {
    tables: &'a mut Tables,
    checks: &'a FxHashMap<Value, Check>,
    insts: &'a mut Vec<Inst>,
    site: Site,
}

impl Writer<'_> {
    fn emit(&mut self, op: Op, args: &[Value], ty: Type) -> Value {
        let out = self.tables.new_value(ty);
        self.insts.push(Inst { op, args: args.to_vec(), outs: vec![out], site: self.site });
        out
    }

    fn zeros(&mut self, ty: Type) -> Value {
        self.emit(Op::Const([0.0].into()), &[], ty)
    }

    /// What is left of a term without its copies, if anything.
    fn rest_of(&mut self, term: Value, copies: FxHashSet<Use>, sums: Sums) -> Option<Value> {
        let mut rests = FxHashMap::from_iter(copies.into_iter().map(|copy| (copy, None)));
        for (Inst { op, mut args, outs, .. }, scale, summands) in sums {
            if summands.iter().all(|x| rests.get(x) == Some(&None)) {
                rests.insert((outs[0], scale), None);
            } else if summands.iter().any(|x| rests.contains_key(x)) {
                // The summands come in the order of the arguments.
                let mut places = args.iter_mut();
                for summand @ (value, _) in summands {
                    let rest = rests.get(&summand).copied().unwrap_or(Some(value));
                    let arg = places.find(|arg| **arg == value).expect("a summand is an argument");
                    *arg = rest.unwrap_or_else(|| self.zeros(self.tables[value].clone()));
                }
                self.mask(&op, &mut args, &outs);
                let rest = self.emit(op, &args, self.tables[outs[0]].clone());
                rests.insert((outs[0], scale), Some(rest));
            }
        }
        rests.get(&(term, 0)).copied().unwrap_or(Some(term))
    }

    /// Which cells count, a value in the shape that fits them, and a zero.
    fn operands(&mut self, value: Value, Check { shape, counted, .. }: &Check) -> [Value; 3] {
        let dtype = self.tables[value].dtype;
        let counted = Op::Const(counted.iter().copied().map(f64::from).collect());
        [
            self.emit(counted, &[], Type::new(DType::Bool, &[shape[1], 1])),
            self.emit(Op::Reshape, &[value], Type::new(dtype, shape)),
            self.zeros(Type::scalar(dtype)),
        ]
    }

    /// Leaves the cells that hold zero out of a sum, since their derivatives need not be zero.
    fn mask(&mut self, op: &Op, args: &mut [Value], outs: &[Value]) {
        let is_sum = |check: &&Check| {
            matches!(op, Op::AddMisfit) || outs.first().is_some_and(|out| check.sums.contains(out))
        };
        for arg in args {
            if let Some(check) = self.checks.get(arg).filter(is_sum) {
                let operands = self.operands(*arg, check);
                let masked = self.emit(Op::Select, &operands, self.tables[operands[1]].clone());
                *arg = self.emit(Op::Reshape, &[masked], self.tables[*arg].clone());
            }
        }
    }

    fn check(&mut self, value: Value, check: &Check) {
        let [counted, cells, zero] = self.operands(value, check);
        let truths = Type::new(DType::Bool, &check.shape);
        let is_zero = self.emit(Op::Binary(Binary::Equal), &[cells, zero], truths.clone());
        let args = vec![self.emit(Op::Binary(Binary::Or), &[counted, is_zero], truths)];
        let message = format!(
            "this term is not zero on land, in a halo or at ghosts, and which of those cells the ranks hold depends on their number. \
             Add `grid.sum` of it, take `interior`, or mask it with `where` or `owns_element`. {OR_OWN}"
        );
        self.insts.push(Inst {
            op: Op::Check { message: message.into() },
            args,
            outs: vec![],
            site: self.site,
        });
    }
}
