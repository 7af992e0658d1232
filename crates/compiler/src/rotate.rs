//! Turns a time index that goes round, as in `field[..., now]`, into a constant one.
//!
//! In step `n`, position `p` of the state then holds what the model has at `p + n * turn`. So each
//! step ends by rolling the state along that axis, which `arrange` makes a renaming.

use crate::axes::{Alignment, Class, Classes, handed_on, long_axes, takes_whole};
use crate::known::{Counters, Known, fold, is_counter, single_index};
use crate::writer::Writer;
use ebbtide_ir::{Binary, Block, DType, Inst, Op, RankProgram, Tables, Unary, Value};
use rustc_hash::{FxHashMap, FxHashSet};

/// An index with up to six positions is back where it began after this many steps.
const PERIOD: usize = 60;
const MOST_LEVELS: usize = 6;

pub fn rotate(RankProgram { tables, main }: &mut RankProgram) {
    let mut has_index = false;
    main.visit(&mut |inst| {
        let is_short = single_index(inst, tables).is_some_and(|(_, extent)| extent <= MOST_LEVELS);
        has_index |= is_short && long_axes(inst.args[0], tables).count() > 1;
    });
    if !has_index {
        return;
    }
    let known = Known::of(main, tables);
    let classes = Classes::of(main, tables, &known);
    let mut counters = Counters::default();
    main.visit(&mut |inst| fold(inst, tables, &mut counters));

    let mut w = Writer::new(tables);
    for mut inst in std::mem::take(&mut main.insts) {
        fold(&inst, w.tables, &mut counters);
        w.site = inst.site;
        let Op::TimeLoop { steps, stride, body } = &inst.op else {
            fix_index(&mut inst, &mut w, |index| counters.get(&index).copied());
            w.insts.push(inst);
            continue;
        };
        // After a loop that may end early, nothing says how far the state has turned.
        if counters.get(&body.results[0]) != Some(&1.0) {
            w.insts.push(inst);
            continue;
        }
        let cycles = cycles(body, &inst.args, *stride, &counters, w.tables);
        let turns = turns(body, &cycles, &classes, &known, w.tables);
        let steps = *steps as usize;
        for (param, &out) in body.params.iter().zip(&inst.outs) {
            counters.extend(cycles.get(param).map(|cycle| (out, cycle[steps % PERIOD])));
        }
        Rotation { classes: &classes, cycles, turns }.time_loop(inst, steps, &mut w);
    }
    main.insts = w.insts;
}

/// The integers that repeat themselves, with their values in the first steps.
type Cycles = FxHashMap<Value, Vec<f64>>;

fn cycles(body: &Block, initial: &[Value], stride: u32, fixed: &Counters, t: &Tables) -> Cycles {
    let mut insts = Vec::new();
    body.visit(&mut |inst| {
        insts.extend((inst.op == Op::Step || is_counter(inst, t)).then_some(inst))
    });
    let used = insts.iter().flat_map(|inst| &inst.args).chain(&body.results).chain(initial);
    let fixed = Counters::from_iter(used.filter_map(|x| Some((*x, *fixed.get(x)?))));

    let mut history: Vec<Counters> = Vec::new();
    let mut state = Vec::from_iter(initial.iter().map(|x| fixed.get(x).copied()));
    for step in 0..=PERIOD {
        let mut now = fixed.clone();
        now.extend(body.params.iter().zip(state).filter_map(|(&param, x)| Some((param, x?))));
        for inst in &insts {
            match inst.op {
                Op::Step => _ = now.insert(inst.outs[0], (step * stride as usize) as f64),
                _ => fold(inst, t, &mut now),
            }
        }
        state = body.results[1..].iter().map(|x| now.get(x).copied()).collect();
        history.push(now);
    }

    // By induction: if the state gains in every period what it did in the first, so does the next.
    let gain = |x: &Value| Some((*x, history[PERIOD].get(x)? - history[0].get(x)?));
    let mut assumed = Counters::from_iter(body.params.iter().filter_map(gain));
    let gains = loop {
        let mut gains = Counters::from_iter(fixed.keys().map(|&x| (x, 0.0)));
        gains.extend(&assumed);
        for inst in &insts {
            gains.extend(gain_of(inst, stride, &gains, &fixed).map(|gain| (inst.outs[0], gain)));
        }
        let mut pairs = body.params.iter().zip(&body.results[1..]);
        match pairs.find(|(x, next)| assumed.contains_key(x) && assumed.get(x) != gains.get(next)) {
            Some((param, _)) => assumed.remove(param),
            None => break gains,
        };
    };
    let cycle = |x: Value| history[..PERIOD].iter().map(|now| now.get(&x).copied()).collect();
    let repeating = gains.into_iter().filter(|&(_, gain)| gain == 0.0);
    repeating.filter_map(|(x, _)| Option::zip(Some(x), cycle(x))).collect()
}

/// How much an instruction's value grows in any `PERIOD` steps, if that is always the same.
fn gain_of(inst: &Inst, stride: u32, gains: &Counters, fixed: &Counters) -> Option<f64> {
    let of: Vec<f64> = inst.args.iter().map(|x| gains.get(x).copied()).collect::<Option<_>>()?;
    let number = |position: usize| fixed.get(&inst.args[position]);
    match inst.op {
        Op::Step => Some(PERIOD as f64 * f64::from(stride)),
        _ if of.iter().all(|&gain| gain == 0.0) => Some(0.0),
        Op::Unary(Unary::Neg) => Some(-of[0]),
        Op::Binary(Binary::Add) => Some(of[0] + of[1]),
        Op::Binary(Binary::Sub) => Some(of[0] - of[1]),
        Op::Binary(Binary::Mul) => (0..2).find_map(|i| Some(of[i] * number(1 - i)?)),
        Op::Binary(Binary::Mod) => (of[0] % number(1)? == 0.0).then_some(0.0),
        _ => None,
    }
}

/// How far a step turns each axis whose positions it tells apart only by indices that all advance
/// together.
type Turns = FxHashMap<Class, usize>;

fn turns(body: &Block, cycles: &Cycles, classes: &Classes, known: &Known, t: &Tables) -> Turns {
    let (mut turns, mut barred) = (Turns::default(), FxHashSet::default());
    let classes_of = |x: Value| long_axes(x, t).filter_map(|axis| classes.get(axis));
    barred.extend(body.captures().into_iter().flat_map(classes_of));
    body.visit(&mut |inst| {
        let Some(alignment) = Alignment::of(inst, t) else {
            let is_handed_on = handed_on(inst).next().is_some();
            let inner =
                inst.op.blocks().flat_map(|block| block.params.iter().chain(&block.results));
            let arrays = inst.args.iter().chain(&inst.outs).chain(inner);
            barred.extend(arrays.filter(|_| !is_handed_on).flat_map(|&x| classes_of(x)));
            return;
        };
        let of_dims = classes.of_dims(&alignment, t);
        for (axis, dim) in alignment.long_axes(t) {
            let is_apart = classes.get(axis).is_none() && known.literal(axis.0).is_none();
            let is_short = |class: &Class| t[axis.0].shape[axis.1] != classes.extent(*class);
            barred.extend(of_dims[dim].filter(|class| is_apart || is_short(class)));
        }
        for (dim, class) in of_dims.into_iter().enumerate() {
            let Some(class) = class else { continue };
            let is_allowed = match alignment.along == Some(dim) {
                true => turn_of(inst, cycles, t)
                    .is_some_and(|turn| *turns.entry(class).or_insert(turn) == turn),
                false => takes_whole(inst, dim, t),
            };
            barred.extend((!is_allowed).then_some(class));
        }
    });
    let state = body.params.iter().flat_map(|&x| long_axes(x, t));
    let is_short = |axis: (Value, usize), class| t[axis.0].shape[axis.1] != classes.extent(class);
    barred.extend(state.filter_map(|axis| classes.get(axis).filter(|&c| is_short(axis, c))));
    turns.retain(|class, turn| *turn != 0 && !barred.contains(class));
    turns
}

/// How far an instruction's index advances in each step.
fn turn_of(inst: &Inst, cycles: &Cycles, tables: &Tables) -> Option<usize> {
    let (index, extent) = single_index(inst, tables).filter(|index| index.1 <= MOST_LEVELS)?;
    let cycle = cycles.get(&index)?;
    let is_turn = |turn: &usize| {
        let at = |step: usize| (cycle[0] + (turn * step) as f64).rem_euclid(extent as f64);
        (0..PERIOD).all(|step| cycle[step] == at(step))
    };
    (0..extent).find(is_turn)
}

/// Gives a gather or a scatter a constant in place of its single index, if `value` knows it.
fn fix_index(inst: &mut Inst, w: &mut Writer, value: impl Fn(Value) -> Option<f64>) {
    if let Some(number) = single_index(inst, w.tables).and_then(|(index, _)| value(index)) {
        inst.args[1] = w.constant(DType::Int, &[], &[number]);
    }
}

struct Rotation<'a> {
    classes: &'a Classes,
    cycles: Cycles,
    turns: Turns,
}

impl Rotation<'_> {
    fn time_loop(&self, mut inst: Inst, steps: usize, w: &mut Writer) {
        let body = inst.op.blocks_mut().next().expect("a loop has a body");
        self.fix_indices(body, w.tables);
        let mut inner = Writer { site: inst.site, ..Writer::new(w.tables) };
        for (result, &param) in body.results[1..].iter_mut().zip(&body.params) {
            *result = self.roll(*result, param, 1, &mut inner);
        }
        body.insts.append(&mut inner.insts);

        let outs = inst.outs.clone();
        inst.outs = outs.iter().map(|&out| w.tables.new_value(w.tables[out].clone())).collect();
        let (position, turned) = (w.insts.len(), inst.outs.clone());
        w.insts.push(inst);
        // Later instructions know the loop's outputs by their old names.
        for (i, (out, turned)) in outs.into_iter().zip(turned).enumerate() {
            if self.roll(turned, out, -(steps as isize), w) == turned {
                w.insts[position].outs[i] = out;
            } else {
                w.insts.last_mut().expect("the roll was written").outs[0] = out;
            }
        }
    }

    fn fix_indices(&self, block: &mut Block, tables: &mut Tables) {
        let mut w = Writer::new(tables);
        for mut inst in std::mem::take(&mut block.insts) {
            inst.op.blocks_mut().for_each(|nested| self.fix_indices(nested, w.tables));
            let class = Alignment::of(&inst, w.tables).and_then(|alignment| {
                self.classes.of_dims(&alignment, w.tables)[alignment.along?]
            });
            let is_turned = class.is_some_and(|class| self.turns.contains_key(&class));
            w.site = inst.site;
            fix_index(&mut inst, &mut w, |index| is_turned.then(|| self.cycles[&index][0]));
            w.insts.push(inst);
        }
        block.insts = w.insts;
    }

    /// Turns `x`, which has the axes of `like`, as so many steps do.
    fn roll(&self, mut x: Value, like: Value, steps: isize, w: &mut Writer) -> Value {
        for (axis, extent) in w.shape(like).into_iter().enumerate() {
            let class = self.classes.get((like, axis));
            let Some(&turn) = class.and_then(|class| self.turns.get(&class)) else { continue };
            let source = |p: isize| (p + turn as isize * steps).rem_euclid(extent as isize) as f64;
            let sources = Vec::from_iter((0..extent as isize).map(source));
            let indices = w.constant(DType::Int, &[extent], &sources);
            x = w.apply(Op::Gather { axis }, &[x, indices]);
        }
        x
    }
}
