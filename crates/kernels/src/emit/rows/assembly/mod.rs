//! Writes a row stage's passes as AVX2 assembly. See `journal/own-assembly.md`.
//!
//! With sixteen registers, a fifth of the instructions in the Rust compiler's loops only move values
//! about. Here each coefficient has a place in the scratch memory, from which instructions take it.
//! The flat steps between the passes stay in Rust.

mod lower;
mod order;
mod registers;
mod run;

pub use lower::can_lower;

use super::Context;
use crate::emit::position;
use crate::rows::Row;
use crate::schedule::column::{Action, Buffer, Layer};
use crate::schedule::stages::Stage;
use lower::Lowering;
use order::{LEAST_OPEN, first_plan, improved, least};
use registers::{Allocation, Instruction, Operand, Plan, REGISTERS};
use run::{Address, Run, Value};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const VECTOR_BYTES: isize = 32;
/// The pointers that stay in registers. Two more have the loop's count, and any other pointer.
const POINTERS: usize = 11;
/// The stretches of layers that each get code of their own. A pass with more stays in Rust.
const MOST_STRETCHES: usize = 7;
/// The instructions that end a turn of a loop. One with no more operations than `SHORT` may take two
/// layers in a turn.
const TURN: f64 = 2.0;
const SHORT: usize = 60;

/// What has a place of its own in the scratch memory.
#[derive(Clone, Copy, PartialEq)]
enum Held {
    /// A step's value, for one of the vectors that go abreast.
    Flat(usize, usize),
    Result(usize, usize),
    Number(usize),
    Bits(u64),
    Spill(usize),
    Pointer(usize),
    Spare(usize),
}

pub struct Assembler<'a> {
    context: &'a Context<'a>,
    stage: &'a Stage,
    rows: &'a [Row],
    slots: &'a BTreeMap<usize, usize>,
    /// The elements of each vector's slots. What is held follows those of all the vectors.
    kept: usize,
    abreast: usize,
    held: Vec<Held>,
    /// The statements that begin the stage.
    pub head: String,
    /// Those that follow the pass in hand.
    after: String,
    /// Its pointers, but for the first: to the first vector's column in one of the stage's rows, which
    /// has so many layers. A profile has none.
    pointers: Vec<[usize; 2]>,
}

/// Layers that are all treated alike.
struct Stretch {
    run: Run,
    /// The layers from one turn to the next, and the turns.
    step: isize,
    turns: isize,
    first: i32,
}

impl<'a> Assembler<'a> {
    pub fn new(
        context: &'a Context,
        stage: &'a Stage,
        rows: &'a [Row],
        slots: &'a BTreeMap<usize, usize>,
        [kept, abreast]: [usize; 2],
    ) -> Self {
        let (held, head, after, pointers) = Default::default();
        Self { context, stage, rows, slots, kept, abreast, held, head, after, pointers }
    }

    /// In elements.
    pub fn scratch(&self) -> usize {
        self.abreast * self.kept + self.held.len() * VECTOR_BYTES as usize / 8
    }

    /// The statements for one pass of some vectors, which prefetches the rows `ahead`.
    pub fn pass(&mut self, pass: usize, vectors: Range<usize>, ahead: &[usize]) -> Option<String> {
        let carries = self.carries(pass);
        let alike = self.stretches(pass);
        if carries.len() * vectors.len() + LEAST_OPEN > REGISTERS || alike.len() > MOST_STRETCHES {
            return None;
        }
        self.pointers.clear();
        let longest =
            (0..alike.len()).max_by_key(|&at| alike[at].len()).expect("a pass has layers");
        let (mut hoisted, mut stretches, mut main) = (Run::default(), Vec::new(), None);
        for (at, layers) in alike.iter().enumerate() {
            let mut stretch = |layers: &[i32], in_turn: usize, hoisted: &mut Run| {
                let turns = layers.len() / in_turn;
                let run = Lowering::run(
                    self,
                    pass,
                    vectors.clone(),
                    &layers[..in_turn],
                    (turns > 1).then_some(hoisted),
                );
                let step = layers.get(in_turn).map_or(0, |next| next - layers[0]) as isize;
                Stretch { run, step, turns: turns as isize, first: layers[0] }
            };
            let mut own = stretch(layers, 1, &mut hoisted);
            if at == longest {
                let mut found = first_plan(&own.run, None);
                if layers.len() % 2 == 0 && found.1.order.len() <= SHORT {
                    let double = stretch(layers, 2, &mut hoisted);
                    let (cost, plan) = first_plan(&double.run, None);
                    let ways = [
                        (found.0 + TURN, (found, own)),
                        ((cost + TURN) / 2.0, ((cost, plan), double)),
                    ];
                    (found, own) = least(ways.into_iter()).1;
                }
                main = Some(improved(&own.run, found));
            }
            stretches.push(own);
        }
        let main = main.expect("one is the longest");
        let pinned =
            Vec::from_iter(main.pinned.iter().filter_map(|&id| stretches[longest].run.fixed(id)));

        let layers = self.stage.passes.passes[pass].layers;
        let ahead = Vec::from_iter(ahead.iter().map(|&nth| self.row(nth, layers)));
        let mut lines = self.find_pointers();
        let order = (0..hoisted.values.len()).filter(|&id| hoisted.is_made(id)).collect();
        let plan = Plan { order, pinned: Vec::new(), worth_loading: 1 };
        self.print(&mut lines, &Stretch { run: hoisted, step: 0, turns: 1, first: 0 }, &plan, &[]);
        for register in 0..carries.len() * vectors.len() {
            lines.push(format!("vxorpd xmm{register}, xmm{register}, xmm{register}"));
        }
        for (address, register) in pinned.iter().zip((0..REGISTERS).rev()) {
            lines.push(format!("vmovupd ymm{register}, [{{p0}} + {}]", address.bytes));
        }
        for (at, mut stretch) in stretches.into_iter().enumerate() {
            let pinned =
                pinned.iter().map(|&at| stretch.run.push(Value::Memory(at), [0; 2])).collect();
            let plan =
                if at == longest { &main } else { &first_plan(&stretch.run, Some(pinned)).1 };
            // The vectors' columns follow each other, so together they ask for theirs in order.
            let stride = VECTOR_BYTES * vectors.len() as isize;
            let start =
                (vectors.start * layers) as isize * VECTOR_BYTES + stretch.first as isize * stride;
            let within = (0..stretch.step.abs().max(1) * stride)
                .step_by(64)
                .map(|by| by * stretch.step.signum());
            let asked = within.flat_map(|by| {
                ahead.iter().map(move |&pointer| Address { pointer, bytes: start + by, stride })
            });
            self.print(&mut lines, &stretch, plan, &Vec::from_iter(asked));
        }
        for (register, (vector, &id)) in
            vectors.flat_map(|n| carries.iter().map(move |id| (n, id))).enumerate()
        {
            if self.stage.column.steps[id].action == Action::Sum {
                lines.push(format!(
                    "vmovupd [{{p0}} + {}], ymm{register}",
                    self.result(id, vector).bytes
                ));
            }
        }
        let own =
            (1..POINTERS.min(self.pointers.len() + 1)).map(|nth| format!("p{nth} = out(reg) _, "));
        let (own, lines, after) =
            (String::from_iter(own), lines.join("\n"), std::mem::take(&mut self.after));
        let given = "p0 = in(reg) scratch, j = inout(reg) x_0 => _, t = inout(reg) rows => _,";
        Some(format!("assembly!(\"/* {{p0}} {{j}} {{t}} */\n{lines}\", {own}{given});\n{after}"))
    }

    /// At first `j` has the column, and `t` the rows. Pointers that get no register are left in memory.
    fn find_pointers(&mut self) -> Vec<String> {
        let mut lines = Vec::new();
        for (at, [nth, layers]) in self.pointers.clone().into_iter().enumerate().rev() {
            let own = format!("{{p{}}}", if at + 1 < POINTERS { at + 1 } else { 1 });
            lines.push(format!(
                "imul {own}, {{j}}, {}\nadd {own}, [{{t}} + {}]",
                8 * layers,
                8 * nth
            ));
            if at + 1 >= POINTERS {
                lines.push(format!(
                    "mov [{{p0}} + {}], {own}",
                    self.hold(Held::Pointer(at + 1)).0.bytes
                ));
            }
        }
        lines
    }

    /// Adds to a stage's statements the stores of the flat values that its passes take. Each follows
    /// its value at once, since the Rust compiler would otherwise spill most of them first.
    pub fn with_stores(&self, statements: &str) -> String {
        let mut due = BTreeMap::new();
        for (nth, &held) in self.held.iter().enumerate() {
            let Held::Flat(id, vector) = held else { continue };
            // A pass in Rust also gives this name to each layer, on its way to a sum or a pick.
            let is_carried = self.stage.column.steps[id].gives_one_layer();
            let start = if is_carried { format!("carry{id}_{vector};") } else { String::new() };
            due.insert(format!("v{id}_{vector}"), (start, self.address(nth).bytes / 8));
        }
        let mut text = String::new();
        for statement in statements.lines() {
            line!(text, "{statement}");
            let sides = statement.strip_prefix("let ").and_then(|rest| rest.split_once(" = "));
            if let Some((name, value)) = sides
                && let Some((start, place)) = due.get(name)
                && value.starts_with(start)
            {
                line!(text, "store(at(scratch, {place}), {name});");
                due.remove(name);
            }
        }
        assert!(due.is_empty(), "a pass takes a value that is never made");
        text
    }

    /// The layers of a pass in its order, parted wherever a step does otherwise than in the one above.
    fn stretches(&self, pass: usize) -> Vec<Vec<i32>> {
        let (Stage { column, passes, .. }, mut seams) = (self.stage, BTreeSet::new());
        let mut is_used = Vec::from_iter(passes.place.iter().map(|&place| place == Some(pass)));
        for (id, step) in column.steps.iter().enumerate().rev() {
            if !is_used[id] || step.layers == 1 {
                continue;
            }
            step.args().for_each(|arg| is_used[arg] |= passes.place[arg].is_none());
            let within = |layers: usize, by: i32| [-by, layers as i32 - by];
            seams.extend(match step.action {
                Action::InLayers { from, to } => [from, to],
                Action::Pick(at) => [at as i32, at as i32 + 1],
                Action::Load { buffer, layer: Layer::Down(by), .. } => {
                    within(self.context.graph.nodes[buffer.node(self.context.graph)].layers, by)
                }
                Action::Recall(Layer::Down(by)) if passes.place[step.arg(0)] != Some(pass) => {
                    within(column.steps[step.arg(0)].layers, by)
                }
                _ => continue,
            });
        }
        let mut layers = Vec::from_iter(0..passes.passes[pass].layers as i32);
        if passes.passes[pass].reverse == Some(true) {
            layers.reverse();
        }
        layers.chunk_by(|&a, &b| !seams.contains(&a.max(b))).map(Vec::from).collect()
    }

    /// The count `j` is eight for each layer, and rises or falls to zero.
    fn print(
        &mut self,
        lines: &mut Vec<String>,
        stretch: &Stretch,
        plan: &Plan,
        asked: &[Address],
    ) {
        let (&Stretch { ref run, step, turns, .. }, mut other) = (stretch, None);
        let code = Allocation::new(run, plan, true).code.expect("it was asked for");
        let prefetch = |&at: &Address| Instruction {
            name: ["prefetcht1", ""],
            operands: [Some(Operand::Memory(at, false)), None, None, None],
        };
        if turns > 1 {
            lines.push(format!("mov {{j}}, {}\n.p2align 5\n2:", -8 * step * turns));
        }
        for Instruction { name: [name, form], operands } in asked.iter().map(prefetch).chain(code) {
            let mut text = |operand| {
                let Address { pointer, bytes, stride } = match operand {
                    Operand::Register(nth) => return format!("ymm{nth}"),
                    Operand::Byte(byte) => return byte.to_string(),
                    Operand::Spill(nth) => self.hold(Held::Spill(nth)).0,
                    Operand::Memory(address, _) => address,
                };
                let mut base = format!("{{p{pointer}}}");
                if pointer >= POINTERS {
                    if other.replace(pointer) != Some(pointer) {
                        lines.push(format!(
                            "mov {{t}}, [{{p0}} + {}]",
                            self.hold(Held::Pointer(pointer)).0.bytes
                        ));
                    }
                    base = "{t}".into();
                }
                match turns > 1 && stride != 0 {
                    true => format!(
                        "[{base} + {{j}} * {} + {}]",
                        stride / 8,
                        bytes + step * turns * stride
                    ),
                    false => format!("[{base} + {bytes}]"),
                }
            };
            let operands = Vec::from_iter(operands.into_iter().flatten().map(&mut text));
            lines.push(format!("{name}{form} {}", operands.join(", ")));
        }
        if turns > 1 {
            lines.push(format!("add {{j}}, {}\njnz 2b", 8 * step));
        }
    }

    fn steps(&self, pass: usize) -> impl Iterator<Item = usize> + use<'a> {
        let Stage { column, passes, .. } = self.stage;
        (0..column.steps.len())
            .filter(move |&id| passes.place[id] == Some(pass) && column.steps[id].layers > 1)
    }

    /// The steps that hand something on from layer to layer.
    fn carries(&self, pass: usize) -> Vec<usize> {
        let Stage { column, passes, .. } = self.stage;
        let carries = |&id: &usize| match column.steps[id].action {
            Action::Recall(_) => passes.place[column.steps[id].arg(0)] == Some(pass),
            Action::Store(_) | Action::Pick(_) => false,
            _ => !column.steps[id].is_elementwise(),
        };
        self.steps(pass).filter(carries).collect()
    }

    /// Also whether it is new.
    fn hold(&mut self, held: Held) -> (Address, bool) {
        let (count, nth) = (self.held.len(), position(&mut self.held, held));
        (self.address(nth), nth == count)
    }

    fn address(&self, nth: usize) -> Address {
        let bytes = 8 * (self.abreast * self.kept) as isize + nth as isize * VECTOR_BYTES;
        Address { pointer: 0, bytes, stride: 0 }
    }

    fn spare(&mut self) -> Address {
        self.hold(Held::Spare(self.held.len())).0
    }

    fn constant(&mut self, x: f64) -> Address {
        self.number(Held::Bits(x.to_bits()), &format!("f64::from_bits({:#x})", x.to_bits()))
    }

    fn number(&mut self, held: Held, text: &str) -> Address {
        let (address, is_new) = self.hold(held);
        if is_new {
            line!(self.head, "store(at(scratch, {}), splat({text}));", address.bytes / 8);
        }
        address
    }

    fn flat(&mut self, id: usize, vector: usize) -> Address {
        match self.stage.column.steps[id].action {
            Action::Zero => self.constant(0.0),
            Action::Number(index) => {
                // Equal numbers share a place, and so a register.
                let numbers = self.context.numbers;
                let first =
                    numbers.iter().position(|text| *text == numbers[index]).unwrap_or(index);
                self.number(Held::Number(first), &numbers[first])
            }
            _ if self.held.contains(&Held::Result(id, vector)) => self.result(id, vector),
            _ => self.hold(Held::Flat(id, vector)).0,
        }
    }

    /// Where a pass leaves a sum, or one of its layers.
    fn result(&mut self, id: usize, vector: usize) -> Address {
        let (address, is_new) = self.hold(Held::Result(id, vector));
        if is_new {
            line!(self.after, "carry{id}_{vector} = load(at(scratch, {}));", address.bytes / 8);
        }
        address
    }

    /// As `slot` in `target/common.rs`, if the step is kept between passes.
    fn slot(&self, id: usize, vector: usize, layer: i32) -> Option<Address> {
        let start = 8 * vector * self.kept + 4 * self.slots.get(&id)?;
        Some(Address {
            pointer: 0,
            bytes: start as isize + layer as isize * VECTOR_BYTES,
            stride: VECTOR_BYTES,
        })
    }

    /// `None` for a profile.
    fn layers_of(&self, buffer: Buffer) -> Option<usize> {
        let graph = self.context.graph;
        (!buffer.is_profile(graph)).then(|| graph.nodes[buffer.node(graph)].layers)
    }

    fn row(&mut self, nth: usize, layers: usize) -> usize {
        1 + position(&mut self.pointers, [nth, layers])
    }

    fn nth(&self, row: Row) -> usize {
        self.rows.iter().position(|&known| known == row).expect("the stage has listed its rows")
    }

    /// `None` beyond its top or bottom.
    fn read(&mut self, buffer: Buffer, down: i32, vector: usize, layer: i32) -> Option<Address> {
        let graph = self.context.graph;
        (0..graph.nodes[buffer.node(graph)].layers as i32).contains(&layer).then(|| match buffer {
            Buffer::Input(index) if buffer.is_profile(graph) => {
                let pointer = self.row(self.nth(Row::Whole(index)), 0);
                Address { pointer, bytes: 8 * layer as isize, stride: 8 }
            }
            _ => self.cell(Row::Read(self.context.place(buffer), down), buffer, vector, layer),
        })
    }

    fn written(&mut self, buffer: Buffer, vector: usize, layer: i32) -> Address {
        self.cell(
            Row::Write(self.context.place(buffer), self.stage.ahead[&buffer]),
            buffer,
            vector,
            layer,
        )
    }

    fn cell(&mut self, row: Row, buffer: Buffer, vector: usize, layer: i32) -> Address {
        let layers = self.layers_of(buffer).expect("it is a field");
        let bytes = ((vector * layers) as isize + layer as isize) * VECTOR_BYTES;
        Address { pointer: self.row(self.nth(row), layers), bytes, stride: VECTOR_BYTES }
    }
}
