//! Puts a run on some of a joined program's ranks. The others go through its loops with no work.

use crate::*;
use rustc_hash::FxHashMap;
use std::ops::Range;

/// Where the ranks that have no part in a loop learn that it has stopped early.
const STOPS: Context = Context(0x7374_6f70_7065_6421);
const DISAGREEMENT: &str = "this rank stops the time loop, but another goes on";

/// The `members` among so many `ranks`.
pub(super) struct Team {
    pub members: Range<usize>,
    pub ranks: usize,
}

impl Team {
    /// Adds the run's work to that of a rank, which has its `own` part or none.
    pub fn append(&self, own: Option<Block>, first: &Block, program: &mut RankProgram) {
        let Some(mut own) = own else {
            return time_loops(first)
                .for_each(|(steps, stride, may_stop)| idle(program, steps, stride, may_stop));
        };
        if self.members.len() < self.ranks {
            let tables = &mut program.tables;
            let all = Group::Only(self.members.clone().map(|rank| Rank(rank as u32)).collect());
            let (first_rank, known) = (self.members.start as u32, FxHashMap::default());
            Renumbering { tables, all, first: first_rank, known }.block(&mut own);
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

/// Turns the ranks that a run names into those of the joined program.
struct Renumbering<'a> {
    tables: &'a mut Tables,
    all: Group,
    first: u32,
    /// Planning follows only the peers that are constants.
    known: FxHashMap<Value, f64>,
}

impl Renumbering<'_> {
    fn block(&mut self, block: &mut Block) {
        let by = f64::from(self.first);
        for mut inst in std::mem::take(&mut block.insts) {
            inst.op.blocks_mut().for_each(|nested| self.block(nested));
            let mut to = Writer(self.tables, &mut block.insts, inst.site);
            let peer = match &mut inst.op {
                Op::StartSum { group: group @ Group::All, .. } => {
                    *group = self.all.clone();
                    None
                }
                _ if self.first == 0 => None,
                Op::StartSum { group: Group::Only(members), .. } => {
                    *members = members.iter().map(|rank| Rank(rank.0 + self.first)).collect();
                    None
                }
                Op::Const(numbers) if numbers.len() == 1 => {
                    self.known.insert(inst.outs[0], numbers[0]);
                    None
                }
                Op::Send(_) => Some(&mut inst.args[1]),
                Op::Post { .. } | Op::Probe { .. } => Some(&mut inst.args[0]),
                _ => None,
            };
            if let Some(peer) = peer {
                *peer = match self.known.get(peer) {
                    Some(&rank) => to.number(if rank < 0.0 { rank } else { rank + by }, DType::Int),
                    None => to.moved(*peer, by),
                };
            }
            if self.first > 0 && matches!(inst.op, Op::Wait(_) | Op::Probe { .. }) {
                let given = to.0.new_value(Type::scalar(DType::Int));
                let source = std::mem::replace(&mut inst.outs[1], given);
                to.1.push(inst);
                let args = vec![to.moved(given, -by)];
                to.1.push(Inst { op: Op::Reshape, args, outs: vec![source], site: to.2 });
            } else {
                to.1.push(inst);
            }
        }
    }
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

    /// `ANY` and `NOBODY` stay as they are.
    fn moved(&mut self, rank: Value, by: f64) -> Value {
        let [zero, by] = [0.0, by].map(|x| self.number(x, DType::Int));
        let is_none = self.emit(Op::Binary(Binary::Less), &[rank, zero], DType::Bool);
        let moved = self.emit(Op::Binary(Binary::Add), &[rank, by], DType::Int);
        self.emit(Op::Select, &[is_none, rank, moved], DType::Int)
    }

    fn on_any_rank(&mut self, flag: Value) -> Value {
        let start = Op::StartSum { context: STOPS, group: Group::All, totals: 1, keys: 0 };
        let request = self.emit(start, &[flag], DType::Int);
        let count = self.emit(Op::FinishSum { context: STOPS }, &[request], DType::Int);
        let zero = self.number(0.0, DType::Int);
        self.emit(Op::Binary(Binary::Less), &[zero, count], DType::Bool)
    }
}
