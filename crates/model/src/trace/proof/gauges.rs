//! Knows the arrays that a rank has taken for its own gauges, from a table that has all of them.

use super::forms::{Form, Forms, Layout};
use crate::trace::terms::hash;
use ebbtide_ir::*;

/// Through how many operations such an array is followed before it meets a sample.
const DEPTH: usize = 8;

impl Forms<'_> {
    /// The form of a value as the rank's part of these gauges' table. Its formula is the table's.
    pub(super) fn cut_to_gauges(&self, value: Value, layout: Layout) -> Option<Form> {
        Some(Form { formula: self.table(value, layout, DEPTH)?, layout })
    }

    /// The formula of a whole array that has `value` at the rank's gauges, along its last axis.
    fn table(&self, value: Value, gauges: Layout, depth: usize) -> Option<u64> {
        let Layout::Gauges { own, share, .. } = gauges else { return None };
        let (last, layers) = self.shape(value).split_last()?;
        let is_divided = |x: Value| self.placed(x).is_some_and(|x| x.1.layout.divided() > 0);
        (*last == share.own && !is_divided(value)).then_some(())?;
        let is_own = |list: Vec<usize>| hash(&list[..]) == own;
        let all = Type::new(self.tables[value].dtype, &[layers, &[share.all]].concat());
        let whole = |x: Value| self.whole(x).and(self.of(x)).map(|form| form.formula);
        if share.own == share.all && is_own((0..share.all).collect()) {
            return whole(value);
        }
        let (inst @ Inst { op, args, .. }, depth) =
            (self.makers[value.0 as usize]?, depth.checked_sub(1)?);
        match op {
            _ if self.gathers_in_order(inst) => self.table(args[0], gauges, depth),
            &Op::Gather { axis } if axis == layers.len() && self.shape(args[1]) == [share.own] => {
                let list = self.numbers[args[1].0 as usize]?.iter().cycle().take(share.own);
                let is_cut = is_own(list.map(|&gauge| gauge as usize).collect());
                whole(args[0]).filter(|_| is_cut && self.tables[args[0]] == all)
            }
            Op::Read { input, selection } => {
                let (pick, others) = selection.split_last()?;
                is_own((0..pick.count()).map(|nth| pick.index(nth)).collect()).then_some(())?;
                let every = Pick::List((0..share.all).collect());
                let selection = [others, &[every]].concat().into();
                let args = args.iter().map(|&x| self.whole(x)).collect::<Option<_>>()?;
                Some(hash((of_wholes(&Op::Read { input: input.clone(), selection }, args), &all)))
            }
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::StopGradient => {
                let is_flat = |form: &Form| matches!(form.layout, Layout::Whole { flat: 1.. });
                let each = args.iter().map(|&x| {
                    let flat = || self.of(x).filter(is_flat).map(|form| form.formula);
                    self.table(x, gauges, depth).or_else(flat)
                });
                let args = Vec::from_iter(each);
                args.iter().all(Option::is_some).then(|| of_elements(op, all.dtype, args))
            }
            _ => None,
        }
    }
}

/// Stands for an operation on whole arrays, but for its result's type.
pub(super) fn of_wholes(op: &Op, args: Vec<u64>) -> u64 {
    hash((format!("{op:?}"), args))
}

/// The formula of an elementwise operation on whole arrays.
pub(super) fn of_elements(op: &Op, dtype: DType, args: Vec<Option<u64>>) -> u64 {
    hash((op.name(), dtype, args))
}
