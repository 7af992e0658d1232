//! Puts a run on some of a joined program's ranks. The others go through its loops with no work.

use crate::classes::each_mut;
use crate::*;

/// Where the ranks that have no part in a loop learn that it has stopped early.
const STOPS: Context = Context(0x7374_6f70_7065_6421);
const DISAGREEMENT: &str = "this rank stops the time loop, but another goes on";

/// The first `members` of so many `ranks`.
pub(super) struct Team {
    pub members: usize,
    pub ranks: usize,
}

impl Team {
    /// Adds the run's work to that of a rank, which has its `own` part or none.
    pub fn append(&self, own: Option<Block>, first: &Block, program: &mut RankProgram) {
        let Some(mut own) = own else {
            return time_loops(first)
                .for_each(|(steps, stride, may_stop)| idle(program, steps, stride, may_stop));
        };
        if self.members < self.ranks {
            let tables = &mut program.tables;
            let all = Group::Only((0..self.members as u32).map(Rank).collect());
            each_mut(&mut own, &mut |inst| {
                if let Op::StartSum { group: group @ Group::All, .. } = &mut inst.op {
                    *group = all.clone();
                }
            });
            let loops = own.insts.iter_mut().filter(|inst| matches!(inst.op, Op::TimeLoop { .. }));
            for (inst, (.., may_stop)) in loops.zip(time_loops(first)) {
                for body in inst.op.blocks_mut().filter(|_| may_stop) {
                    let (mut to, own) =
                        (Writer(tables, &mut body.insts, inst.site), body.results[0]);
                    body.results[0] = to.on_any_rank(own);
                    let is_same = Op::Binary(Binary::Equal);
                    let args = vec![to.emit(is_same, &[own, body.results[0]], DType::Bool)];
                    let op = Op::Check { message: DISAGREEMENT.into() };
                    body.insts.push(Inst { op, args, outs: Vec::new(), site: inst.site });
                }
            }
        }
        program.main.insts.append(&mut own.insts);
    }
}

/// Adds a loop in which the rank has no work.
pub(super) fn idle(program: &mut RankProgram, steps: u64, stride: u32, may_stop: bool) {
    let (RankProgram { tables, main }, mut body, site) =
        (program, Block::default(), Site::default());
    if tables.sites.is_empty() {
        tables.sites.push("<model>".into());
    }
    let mut to = Writer(tables, &mut body.insts, site);
    let flag = to.number(f64::from(!may_stop), DType::Bool);
    body.results = vec![if may_stop { to.on_any_rank(flag) } else { flag }];
    let op = Op::TimeLoop { steps, stride, body: body.into() };
    main.insts.push(Inst { op, args: Vec::new(), outs: Vec::new(), site });
}

/// Their steps, their strides, and whether they may stop early.
pub(super) fn time_loops(main: &Block) -> impl Iterator<Item = (u64, u32, bool)> {
    main.insts.iter().filter_map(|inst| match &inst.op {
        Op::TimeLoop { steps, stride, body } => Some((*steps, *stride, may_stop(body))),
        _ => None,
    })
}

fn may_stop(body: &Block) -> bool {
    let goes_on =
        |inst: &Inst| inst.outs == body.results[..1] && inst.op == Op::Const([1.0].into());
    !body.insts.iter().any(goes_on)
}

/// Adds instructions on single numbers.
struct Writer<'a>(&'a mut Tables, &'a mut Vec<Inst>, Site);

impl Writer<'_> {
    fn emit(&mut self, op: Op, args: &[Value], dtype: DType) -> Value {
        let out = self.0.new_value(Type::scalar(dtype));
        self.1.push(Inst { op, args: args.to_vec(), outs: vec![out], site: self.2 });
        out
    }

    fn number(&mut self, x: f64, dtype: DType) -> Value {
        self.emit(Op::Const([x].into()), &[], dtype)
    }

    fn on_any_rank(&mut self, flag: Value) -> Value {
        let start = Op::StartSum { context: STOPS, group: Group::All, totals: 1, keys: 0 };
        let request = self.emit(start, &[flag], DType::Int);
        let count = self.emit(Op::FinishSum { context: STOPS }, &[request], DType::Int);
        let zero = self.number(0.0, DType::Int);
        self.emit(Op::Binary(Binary::Less), &[zero, count], DType::Bool)
    }
}
