//! Runs one rank's traced program as it stands. It is `async` only so that it can wait its turn.

use super::arrays::{each_index, evaluate, position};
use super::tape::Number;
use super::{Message, Named, World};
use crate::generate::choice_name;
use ebbtide_ir::*;
use ebbtide_runtime::Tensor;
use std::cell::RefCell;
use std::collections::HashMap;
use std::task::Poll;

type Numbers = Vec<Number>;

struct Process<'a> {
    program: &'a Program,
    tables: &'a Tables,
    rank: usize,
    world: &'a RefCell<World>,
    choices: &'a Named<Tensor>,
    /// How often each choice has been made.
    chosen: HashMap<Value, usize>,
    values: Vec<Numbers>,
    step: u64,
    /// Counts steps over the whole run.
    clock: u64,
    receives: Vec<Receive>,
    sums: Vec<(Context, Group, usize)>,
    /// The rows of keys of each sum.
    keys: Vec<usize>,
}

struct Receive {
    context: Context,
    source: i64,
    tag: i64,
    message: Option<Message>,
}

impl Receive {
    fn find(&self, rank: usize, world: &World) -> Option<usize> {
        world.messages.iter().position(|message| {
            (message.context, message.source) == (self.context, self.source)
                && message.destination == rank as i64
                && [ANY, message.tag].contains(&self.tag)
        })
    }
}

pub async fn run(program: &Program, rank: usize, choices: &Named<Tensor>, world: &RefCell<World>) {
    let RankProgram { tables, main } = &program.ranks[rank];
    let mut process = Process {
        program,
        tables,
        rank,
        world,
        choices,
        chosen: HashMap::new(),
        values: vec![Vec::new(); tables.types.len()],
        step: 0,
        clock: 0,
        receives: Vec::new(),
        sums: Vec::new(),
        keys: Vec::new(),
    };
    process.block(main, Vec::new()).await;
}

async fn until<T>(mut ready: impl FnMut() -> Option<T>) -> T {
    std::future::poll_fn(|_| ready().map_or(Poll::Pending, Poll::Ready)).await
}

fn integer(n: i64) -> Numbers {
    vec![(n as f64).into()]
}

fn constant(numbers: &Numbers) -> Numbers {
    numbers.iter().map(|x| x.value.into()).collect()
}

fn selected(shape: &[usize], picks: &[Pick]) -> Vec<usize> {
    let mut positions = Vec::new();
    each_index(&Vec::from_iter(picks.iter().map(Pick::count)), |index| {
        positions.push(position(shape, picks.iter().zip(index).map(|(pick, &i)| pick.index(i))));
    });
    positions
}

impl Process<'_> {
    async fn block(&mut self, block: &Block, args: Vec<Numbers>) -> Vec<Numbers> {
        self.define(&block.params, args);
        for inst in &block.insts {
            let outs = if inst.op.blocks().next().is_some() {
                Box::pin(self.control(inst)).await
            } else if inst.op.communicates() {
                self.communicate(inst).await
            } else {
                self.compute(inst).into_iter().collect()
            };
            self.define(&inst.outs, outs);
            self.world.borrow_mut().moves += 1;
        }
        self.fetch(&block.results)
    }

    fn define(&mut self, values: &[Value], arrays: Vec<Numbers>) {
        values.iter().zip(arrays).for_each(|(value, array)| self.values[value.0 as usize] = array);
    }

    fn fetch(&self, values: &[Value]) -> Vec<Numbers> {
        values.iter().map(|value| self.values[value.0 as usize].clone()).collect()
    }

    fn compute(&self, inst: &Inst) -> Option<Numbers> {
        let argument = |&arg: &Value| (&*self.tables[arg].shape, &*self.values[arg.0 as usize]);
        let args: Vec<_> = inst.args.iter().map(argument).collect();
        let world = &mut *self.world.borrow_mut();
        match &inst.op {
            Op::Step => return Some(integer(self.step as i64)),
            Op::Read { input, selection } => {
                let record = args.first().map(|(_, n)| Pick::List([n[0].value as usize].into()));
                let picks: Vec<_> = record.into_iter().chain(selection.iter().cloned()).collect();
                let positions = selected(&self.program.inputs[input].shape, &picks);
                return Some(positions.into_iter().map(|i| world.inputs[input][i]).collect());
            }
            Op::AddMisfit => world.misfit.extend(args[0].1),
            Op::Check { .. } => {}
            Op::Record { output, shape, selection } => {
                let rows = world.outputs.entry(output.clone()).or_default();
                let unwritten = || vec![(usize::MAX, f64::NAN); shape.iter().product()];
                let row = rows.entry(self.clock).or_insert_with(unwritten);
                for (i, x) in selected(shape, selection).into_iter().zip(args[0].1) {
                    if self.rank <= row[i].0 {
                        row[i] = (self.rank, x.value);
                    }
                }
            }
            op => return Some(evaluate(op, &args, &self.tables[inst.outs[0]], &mut world.tape)),
        }
        None
    }

    async fn control(&mut self, inst: &Inst) -> Vec<Numbers> {
        let mut state = self.fetch(&inst.args);
        let holds = |condition: Numbers| condition[0].value == 1.0;
        match &inst.op {
            Op::When { then, otherwise } => {
                self.block(if holds(state.remove(0)) { then } else { otherwise }, state).await
            }
            Op::Repeat { body, .. } => {
                let mut turn = 0;
                while holds(state.remove(0)) {
                    state.insert(0, integer(turn));
                    (state, turn) = (self.block(body, state).await, turn + 1);
                }
                state
            }
            Op::TimeLoop { steps, stride, body } => {
                for step in 0..*steps {
                    (self.step, self.clock) = (step * u64::from(*stride), self.clock + 1);
                    state = self.block(body, state).await;
                    if !holds(state.remove(0)) {
                        break;
                    }
                }
                state
            }
            // The generated rules are elementwise, so a cotangent of ones gives their slopes. What a
            // function closes over has its true slope.
            Op::Custom { forward, reverse, .. } => {
                let mut given = Vec::from_iter(state.iter().map(constant));
                let y = self.block(forward, given.clone()).await.remove(0);
                given.extend([constant(&y), vec![1.0.into(); y.len()]]);
                let slopes = self.block(reverse, given).await;
                let tape = &mut self.world.borrow_mut().tape;
                let link = |i: usize| {
                    let partials = state.iter().zip(&slopes).map(|(x, by)| (x[i], by[i].value));
                    tape.push(y[i].value, partials.chain([(y[i], 1.0)]))
                };
                vec![(0..y.len()).map(link).collect()]
            }
            op => unreachable!("`{}` is not generated", op.name()),
        }
    }

    async fn communicate(&mut self, inst: &Inst) -> Vec<Numbers> {
        let (args, rank, world) = (self.fetch(&inst.args), self.rank, self.world);
        let int = |arg: usize| args[arg][0].value as i64;
        match &inst.op {
            Op::Send(Channel { context, .. }) => {
                let (context, source, destination) = (*context, rank as i64, int(1));
                let payload = args[0][..int(3) as usize].to_vec();
                let message = Message { context, source, destination, tag: int(2), payload };
                world.borrow_mut().messages.extend((destination != NOBODY).then_some(message));
                Vec::new()
            }
            &Op::Post { channel: Channel { context, .. }, .. } => {
                self.receives.push(Receive { context, source: int(0), tag: int(1), message: None });
                vec![integer(self.receives.len() as i64 - 1)]
            }
            Op::Wait(_) => {
                let (request, room) = (int(0) as usize, self.tables[inst.outs[0]].elements());
                let mut payload = vec![Number::default(); room];
                match self.receives[request].source {
                    NOBODY => return vec![payload, integer(NOBODY), integer(ANY), integer(0)],
                    ANY => self.receives[request].source = self.choice(inst.outs[1]),
                    _ => {}
                }
                until(|| self.matched(request).then_some(())).await;
                let message = self.receives[request].message.as_ref().expect("it has matched");
                let count = message.payload.len();
                payload[..count].copy_from_slice(&message.payload);
                vec![payload, integer(message.source), integer(message.tag), integer(count as i64)]
            }
            Op::Choose { .. } => vec![integer(self.choice(inst.outs[0]))],
            // The generated probes are used only for their source, which a receive then takes.
            Op::Probe { .. } => vec![integer(1), integer(self.choice(inst.outs[1]))],
            Op::StartSum { context, group, keys, .. } => {
                self.keys.push(*keys);
                let earlier = self.sums.iter().filter(|sum| sum.0 == *context).count();
                let key = (*context, group.clone(), earlier);
                world.borrow_mut().sums.entry(key.clone()).or_default().push(args[0].clone());
                self.sums.push(key);
                vec![integer(self.sums.len() as i64 - 1)]
            }
            Op::FinishSum { .. } if int(0) == NOBODY => {
                vec![vec![Number::default(); self.tables[inst.outs[0]].elements()]]
            }
            Op::FinishSum { .. } => {
                let (key, totals) =
                    (&self.sums[int(0) as usize], self.tables[inst.outs[0]].elements());
                let members = match &key.1 {
                    Group::All => self.program.ranks.len(),
                    Group::Only(members) => members.len(),
                };
                until(|| (world.borrow().sums[key].len() == members).then_some(())).await;
                let parts = world.borrow().sums[key].clone();
                if let Some(columns) = totals.checked_div(self.keys[int(0) as usize]) {
                    let least = |at: usize| {
                        let column = |part: &Numbers| {
                            let keys = part.iter().skip(at % columns).step_by(columns);
                            Vec::from_iter(keys.map(|key| key.value))
                        };
                        let order = |a: &&Numbers, b: &&Numbers| {
                            column(a).partial_cmp(&column(b)).expect("no key is NaN")
                        };
                        parts.iter().min_by(order).expect("a group has members")[at]
                    };
                    return vec![(0..totals).map(least).collect()];
                }
                let total = |i: usize| {
                    let run = |part: &Numbers| {
                        part[i * part.len() / totals..][..part.len() / totals].to_vec()
                    };
                    world.borrow_mut().sum(&Vec::from_iter(parts.iter().flat_map(run)))
                };
                vec![(0..totals).map(total).collect()]
            }
            op => unreachable!("`{}` is not generated", op.name()),
        }
    }

    /// Lets receives take messages in the order of their posting.
    fn matched(&mut self, request: usize) -> bool {
        let world = &mut *self.world.borrow_mut();
        for receive in self.receives.iter_mut().filter(|receive| receive.message.is_none()) {
            receive.message = receive.find(self.rank, world).map(|i| world.messages.remove(i));
        }
        self.receives[request].message.is_some()
    }

    /// What the engine chose here. If it recorded nothing, a source that never sends.
    fn choice(&mut self, outcome: Value) -> i64 {
        let turn = self.chosen.entry(outcome).and_modify(|turn| *turn += 1).or_default();
        let recorded = self.choices.get(&*choice_name(self.rank, outcome));
        recorded.and_then(|rows| rows.elements.get(*turn)).map_or(i64::MAX, |&n| n as i64)
    }
}
