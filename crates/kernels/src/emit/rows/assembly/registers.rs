//! Gives a [`Run`]'s values the sixteen registers, for one order of its operations.
//!
//! Carries have the first ones, and *pinned* coefficients the last. Whatever else lies in memory is an
//! operand there if it can be. A register is taken from the value whose next use is furthest off.

use super::run::{Address, Kind, Run, Value};

pub const REGISTERS: usize = 16;
const NEVER: usize = usize::MAX;

/// Prices, in operations. A processor makes only two loads or stores of a vector in a cycle.
const LOAD: f64 = 1.1;
const OPERAND: f64 = 0.45;
const MOVE: f64 = 0.8;
const STORE: f64 = 1.0;
const PIN: f64 = 0.1;
/// A cycle for which an operation waits in the processor's queues.
const WAIT: f64 = 0.04;

#[derive(Clone, Copy, PartialEq)]
pub enum Operand {
    Register(usize),
    /// A vector, or else one number.
    Memory(Address, bool),
    Spill(usize),
    Byte(u8),
}

pub struct Instruction {
    pub name: [&'static str; 2],
    pub operands: [Option<Operand>; 4],
}

/// The choices that a search makes.
#[derive(Clone)]
pub struct Plan {
    pub order: Vec<usize>,
    pub pinned: Vec<usize>,
    /// A value with so many later uses is loaded, though it could be an operand in memory.
    pub worth_loading: usize,
}

#[derive(Clone, Copy)]
struct State {
    register: Option<usize>,
    /// Where it can be loaded from.
    home: Option<Operand>,
    /// The positions of its next use and its last.
    next: usize,
    last: usize,
    uses: usize,
    ready: f64,
}

pub struct Allocation<'a> {
    run: &'a Run,
    plan: &'a Plan,
    states: Vec<State>,
    holders: [Option<usize>; REGISTERS],
    /// For each carry's register, the position at which its next value is made.
    due: Vec<usize>,
    /// The registers of the operation in hand, as bits.
    locked: u16,
    position: usize,
    spills: usize,
    pub cost: f64,
    waiting: f64,
    pub code: Option<Vec<Instruction>>,
}

impl<'a> Allocation<'a> {
    pub fn new(run: &'a Run, plan: &'a Plan, writes: bool) -> Self {
        let state = |value: &Value| {
            let home = match *value {
                Value::Memory(address) => Some(Operand::Memory(address, true)),
                Value::Broadcast(address) => Some(Operand::Memory(address, false)),
                Value::Carry(_) | Value::Made(..) => None,
            };
            State { register: None, home, next: NEVER, last: 0, uses: 0, ready: 0.0 }
        };
        let (mut states, end) = (Vec::from_iter(run.values.iter().map(state)), plan.order.len());
        for &id in run.carried.iter().chain(&plan.pinned) {
            (states[id].next, states[id].last) = (end, end);
        }
        let (mut later, mut due) = (vec![[NEVER; 3]; end], vec![end; run.carried.len()]);
        for (position, &id) in plan.order.iter().enumerate().rev() {
            for (at, &arg) in run.args(id).iter().enumerate() {
                later[position][at] = states[arg].next;
            }
            for &arg in run.args(id) {
                let state = &mut states[arg];
                (state.next, state.last, state.uses) =
                    (position, state.last.max(position), state.uses + 1);
            }
            due.iter_mut().zip(&run.carried).filter(|x| *x.1 == id).for_each(|x| *x.0 = position);
        }
        let (holders, code) = ([None; REGISTERS], writes.then(Vec::new));
        let mut this = Self {
            run,
            plan,
            states,
            holders,
            due,
            locked: 0,
            position: 0,
            spills: 0,
            cost: 0.0,
            waiting: 0.0,
            code,
        };
        (0..run.carried.len()).for_each(|nth| this.hold(nth, nth));
        plan.pinned
            .iter()
            .zip((0..REGISTERS).rev())
            .for_each(|(&id, register)| this.hold(register, id));
        for (position, &id) in plan.order.iter().enumerate() {
            for (&arg, next) in run.args(id).iter().zip(later[position]) {
                (this.states[arg].next, this.states[arg].uses) = (next, this.states[arg].uses - 1);
            }
            this.position = position;
            this.operation(id);
        }
        this.hand_on();
        this.cost += WAIT * this.waiting + PIN * plan.pinned.len() as f64;
        this
    }

    fn hold(&mut self, register: usize, id: usize) {
        if let Some(old) = self.holders[register].replace(id) {
            self.states[old].register = None;
        }
        self.states[id].register = Some(register);
    }

    fn write(&mut self, name: [&'static str; 2], operands: [Option<Operand>; 4], cost: f64) {
        self.cost += cost;
        self.code.iter_mut().for_each(|code| code.push(Instruction { name, operands }));
    }

    /// Puts a copy of a value in a register.
    fn copy(&mut self, register: usize, id: usize) {
        let from = self.operand(id);
        let (name, cost) = match from {
            Operand::Register(own) if own == register => return,
            Operand::Register(_) => ("vmovapd", MOVE),
            Operand::Memory(_, false) => ("vbroadcastsd", LOAD),
            _ => ("vmovupd", LOAD),
        };
        self.write([name, ""], [Some(Operand::Register(register)), Some(from), None, None], cost);
    }

    fn operand(&self, id: usize) -> Operand {
        let State { register, home, .. } = self.states[id];
        register.map(Operand::Register).or(home).expect("a live value is somewhere")
    }

    /// Whether a value would be gone from a register before a carry needs that.
    fn suits(&self, register: usize, id: usize) -> bool {
        let is_own = self.run.carried.get(register) == Some(&id);
        is_own
            || self
                .due
                .get(register)
                .is_none_or(|&due| self.states[id].last <= due && due < self.plan.order.len())
    }

    /// A register for a value. A `result` may have that of an operand which is then dead.
    fn take(&mut self, id: usize, is_result: bool) -> usize {
        let worth = |&register: &usize| {
            let is_own = self.run.carried.get(register) == Some(&id);
            match self.holders[register]
                .map(|held| self.states[held])
                .filter(|held| held.next != NEVER)
            {
                // Those of carries go first, since fewer values can use them.
                None => (1 + usize::from(is_own), REGISTERS - register),
                Some(held) => {
                    (0, (held.next - self.position) * if held.home.is_some() { 3 } else { 1 })
                }
            }
        };
        let is_open = |&register: &usize| {
            self.suits(register, id) && (is_result || self.locked >> register & 1 == 0)
        };
        let open = (0..REGISTERS - self.plan.pinned.len()).filter(is_open);
        let register = open.max_by_key(worth).expect("four registers are always open");
        if let Some(held) = self.holders[register].filter(|&held| self.states[held].next != NEVER) {
            self.spill(held, register);
        }
        self.locked |= 1 << register;
        register
    }

    fn spill(&mut self, id: usize, register: usize) {
        if self.states[id].home.is_none() {
            let home = Some(Operand::Spill(self.spills));
            self.write(
                ["vmovupd", ""],
                [home, Some(Operand::Register(register)), None, None],
                1.5 * STORE,
            );
            (self.states[id].home, self.spills) = (home, self.spills + 1);
        }
    }

    fn load(&mut self, id: usize) {
        if self.states[id].register.is_none() {
            let register = self.take(id, false);
            self.copy(register, id);
            self.hold(register, id);
        }
    }

    fn operation(&mut self, id: usize) {
        let Value::Made(kind, args) = &self.run.values[id] else {
            unreachable!("it is an operation")
        };
        let held = args.iter().filter_map(|&arg| self.states[arg].register);
        self.locked = held.fold(0, |all, register| all | 1 << register);
        let may_stay = |&at: &usize| {
            let State { register, home, uses, .. } = self.states[args[at]];
            let is_allowed = match kind {
                Kind::One(..) | Kind::MultiplyAdd(_) | Kind::Two(.., Some(_)) => true,
                Kind::Two(..) | Kind::Blend => at == 1,
                Kind::Store(_) => false,
            };
            let is_once = args.iter().filter(|&&arg| arg == args[at]).count() == 1;
            let is_vector = !matches!(home, Some(Operand::Memory(_, false)));
            is_allowed
                && is_once
                && is_vector
                && register.is_none()
                && uses < self.plan.worth_loading
        };
        // Of two, that one is loaded which is needed again sooner. A multiply-add may write over the other.
        let staying = (0..args.len()).filter(may_stay).max_by_key(|&at| self.states[args[at]].next);
        (0..args.len()).filter(|&at| Some(at) != staying).for_each(|at| self.load(args[at]));
        let cost = 1.0 + if staying.is_some() { OPERAND } else { 0.0 };
        self.wait(id, kind);

        let operand = |at: usize| args.get(at).map(|&arg| self.operand(arg));
        let [a, b, c] = [0, 1, 2].map(operand);
        let (name, operands) = match *kind {
            Kind::Store(to) => {
                return self.write(
                    ["vmovupd", ""],
                    [Some(Operand::Memory(to, true)), a, None, None],
                    STORE,
                );
            }
            Kind::MultiplyAdd(name) => return self.multiply_add(id, name, staying, cost),
            Kind::One(name, byte) => (name, [a, byte.map(Operand::Byte), None]),
            Kind::Two(name, _, Some(byte)) if staying == Some(0) => {
                (name, [b, a, byte.map(Operand::Byte)])
            }
            Kind::Two(name, byte, _) => (name, [a, b, byte.map(Operand::Byte)]),
            Kind::Blend => ("vblendvpd", [a, b, c]),
        };
        let register = self.take(id, true);
        let [a, b, c] = operands;
        self.write([name, ""], [Some(Operand::Register(register)), a, b, c], cost);
        self.hold(register, id);
    }

    /// It writes over one of its operands, or over a copy.
    fn multiply_add(&mut self, id: usize, name: &'static str, staying: Option<usize>, cost: f64) {
        let args = self.run.args(id);
        let worth = |at: usize| {
            let State { register, home, next, .. } = self.states[args[at]];
            let register = register
                .filter(|&x| x < REGISTERS - self.plan.pinned.len() && self.suits(x, id))?;
            let is_own = self.run.carried.get(register) == Some(&id);
            let is_full = || {
                (self.run.carried.len()..REGISTERS)
                    .all(|x| self.holders[x].is_some_and(|held| self.states[held].next <= next))
            };
            (next == NEVER || home.is_some() && is_full()).then_some((next, is_own, at, register))
        };
        let (over, register) = match (0..3).filter_map(worth).max() {
            Some((.., at, register)) => (at, register),
            None => {
                // What is in memory is better loaded to be written over, than copying another.
                let (at, register) = (staying.unwrap_or(2), self.take(id, false));
                self.copy(register, args[at]);
                (at, register)
            }
        };
        let (form, others) = match (over, staying) {
            (2, Some(0)) => ("231pd", [1, 0]),
            (2, _) => ("231pd", [0, 1]),
            (_, Some(2)) => ("213pd", [1 - over, 2]),
            _ => ("132pd", [2, 1 - over]),
        };
        let [b, c] = others.map(|at| Some(self.operand(args[at])));
        let cost = if staying == Some(over) { 1.0 } else { cost };
        self.write([name, form], [Some(Operand::Register(register)), b, c, None], cost);
        self.hold(register, id);
    }

    /// An operation holds a place in the processor's queues until its operands are ready.
    fn wait(&mut self, id: usize, kind: &Kind) {
        let now = self.cost / 4.0;
        let start = self.run.args(id).iter().map(|&arg| self.states[arg].ready).fold(now, f64::max);
        self.waiting += start - now;
        self.states[id].ready = start
            + match kind {
                Kind::One("vsqrtpd", _) | Kind::Two("vdivpd", ..) => 14.0,
                Kind::Two("vaddpd" | "vsubpd" | "vmulpd" | "vperm2f128", ..) => 3.0,
                Kind::MultiplyAdd(_) => 4.0,
                _ => 1.0,
            };
    }

    /// Brings the carries to their registers. One may be what another was, but no two change places.
    fn hand_on(&mut self) {
        let mut left = Vec::from_iter(self.run.carried.iter().copied().enumerate());
        while !left.is_empty() {
            let is_read = |register| {
                left.iter()
                    .any(|&(to, id)| to != register && self.states[id].register == Some(register))
            };
            let at = left.iter().position(|&(register, _)| !is_read(register));
            let (register, id) = left.remove(at.expect("carries form no cycle"));
            self.copy(register, id);
        }
    }
}
