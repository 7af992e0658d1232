//! Programs as they are stored and compiled: a class for each kind of rank, and a table of ranks.
//!
//! Two ranks are of one class if they differ only in whom they talk to, in where their parts of the
//! global arrays begin, and in the words of their checks. No pass can tell such ranks apart, so each
//! class is compiled once. Extents and all other constants stay in the class, because the order of
//! a gradient's sums and the memory that it takes may depend on them.

use crate::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

/// In a class, this number plus `i` stands for a rank's peer `i`. Passes take it for any other rank.
const FIRST_PEER: f64 = 0x1e_bb71_de00_0000_u64 as f64;
/// A rank that names more peers in one context, as in a gather to all, has them in its class.
/// All ranks then tend to name the same, and a table would grow with the square of their number.
const MOST_PEERS: usize = 64;
/// In a class, a check's message is this and the number of one of the rank's.
const MESSAGE: char = '\0';

/// A traced model. The fields before `classes` are those of a [`Program`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", rename = "Program")]
pub struct ClassedProgram {
    pub notes: Notes,
    pub inputs: BTreeMap<Arc<str>, Type>,
    pub shaped_by: BTreeMap<Arc<str>, [u8; 32]>,
    pub default_wrt: Vec<Arc<str>>,
    pub coasts: BTreeMap<Arc<[usize]>, Arc<[usize]>>,
    /// In the order of their lowest ranks. Older formats have each rank's own program here.
    #[serde(rename = "ranks", deserialize_with = "one_for_a_rank")]
    pub classes: Vec<RankProgram>,
    #[serde(rename = "members", default, deserialize_with = "one_for_a_rank")]
    pub ranks: Vec<Member>,
    pub reference: Option<Reference>,
    #[serde(default)]
    pub blocks: Blocks,
}

/// Stops at the limit, since a few deflated bytes can list millions.
pub(crate) fn one_for_a_rank<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    struct Bounded<T>(Vec<T>);
    impl<'de, T: Deserialize<'de>> Visitor<'de> for Bounded<T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "at most {MAX_RANKS} ranks")
        }

        fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Vec<T>, A::Error> {
            while let Some(item) = items.next_element()? {
                if self.0.len() == MAX_RANKS {
                    return Err(A::Error::invalid_length(MAX_RANKS + 1, &self));
                }
                self.0.push(item);
            }
            Ok(self.0)
        }
    }
    from.deserialize_seq(Bounded(Vec::new()))
}

/// By a global array's name, what is added to the indices along its axes, the last axis first.
type Origins = BTreeMap<Arc<str>, Vec<usize>>;

/// What sets one rank apart from the others of its class.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub class: u32,
    peers: Vec<u32>,
    inputs: Origins,
    outputs: Origins,
    messages: Vec<Arc<str>>,
}

impl ClassedProgram {
    /// Gives every rank a class of its own, which is its program as it was written.
    pub fn apart(program: Program) -> Self {
        let Program { notes, inputs, shaped_by, default_wrt, coasts, ranks, reference, blocks } =
            program;
        let classes = ranks;
        let member = |class| Member { class, ..Member::default() };
        let ranks = (0..classes.len() as u32).map(member).collect();
        Self { notes, inputs, shaped_by, default_wrt, coasts, classes, ranks, reference, blocks }
    }

    /// A rank's program, as it was traced.
    pub fn rank(&self, rank: usize) -> RankProgram {
        let mut program = self.class_of(rank).clone();
        self.ranks[rank].bind(&mut program.main);
        program
    }

    pub fn is_on_blocks(&self) -> bool {
        matches!(self.blocks, Blocks::Whole(_))
    }

    /// The instructions that its job runs. On blocks the ranks need have none of their own.
    pub fn code(&self) -> &[RankProgram] {
        match &self.blocks {
            Blocks::Whole(whole) => std::slice::from_ref(&whole.program),
            Blocks::NotAsked | Blocks::Obstacle(_) => &self.classes,
        }
    }

    /// The same program, as if each of its loops had asked for the slopes of its turns.
    pub fn with_slopes_of_turns(&self) -> Self {
        fn mark(block: &mut crate::Block) {
            for inst in &mut block.insts {
                if let crate::Op::Repeat { slopes, .. } = &mut inst.op {
                    *slopes = crate::Slopes::Turns;
                }
                inst.op.blocks_mut().for_each(mark);
            }
        }
        let mut program = self.clone();
        let compared = program.reference.iter_mut().flat_map(|it| &mut it.ranks);
        program.classes.iter_mut().chain(compared).for_each(|rank| mark(&mut rank.main));
        if let Blocks::Whole(whole) = &mut program.blocks {
            mark(&mut Arc::make_mut(whole).program.main);
        }
        program
    }

    pub fn class_of(&self, rank: usize) -> &RankProgram {
        &self.classes[self.ranks[rank].class as usize]
    }

    /// How many ranks each class has.
    pub fn counts(&self) -> Vec<usize> {
        let mut counts = vec![0; self.classes.len()];
        self.ranks.iter().for_each(|member| counts[member.class as usize] += 1);
        counts
    }

    /// The lowest rank of each class.
    pub fn firsts(&self) -> Vec<usize> {
        let mut firsts = vec![0; self.classes.len()];
        let ranks = self.ranks.iter().enumerate().rev();
        ranks.for_each(|(rank, member)| firsts[member.class as usize] = rank);
        firsts
    }

    fn sorted(mut self) -> Self {
        let split = |mut rank: RankProgram| {
            let member = Member::take_from(&mut rank);
            // By bits: 0 and -0 differ, and a NaN equals itself.
            let bytes = postcard::to_stdvec(&rank).expect("memory can be written");
            (blake3::hash(&bytes), rank, member)
        };
        let ranks: Vec<_> = std::mem::take(&mut self.classes).into_par_iter().map(split).collect();
        let (mut numbers, mut copies) = (FxHashMap::default(), Vec::new());
        self.ranks.clear();
        for (hash, class, member) in ranks {
            let next = self.classes.len() as u32;
            let number = *numbers.entry(hash).or_insert(next);
            if number == next { &mut self.classes } else { &mut copies }.push(class);
            self.ranks.push(Member { class: number, ..member });
        }
        copies.into_par_iter().for_each(drop);
        self
    }
}

impl From<Program> for ClassedProgram {
    fn from(program: Program) -> Self {
        Self::apart(program).sorted()
    }
}

/// A program in either form.
pub trait AsClasses {
    fn as_classes(&self) -> Cow<'_, ClassedProgram>;
}

impl AsClasses for ClassedProgram {
    fn as_classes(&self) -> Cow<'_, ClassedProgram> {
        Cow::Borrowed(self)
    }
}

impl AsClasses for Program {
    fn as_classes(&self) -> Cow<'_, ClassedProgram> {
        Cow::Owned(self.clone().into())
    }
}

impl<T: AsClasses> AsClasses for Arc<T> {
    fn as_classes(&self) -> Cow<'_, ClassedProgram> {
        T::as_classes(self)
    }
}

impl Serialize for ClassedProgram {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

impl<'de> Deserialize<'de> for ClassedProgram {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut program = Self::deserialize(from)?;
        program.reference.iter_mut().for_each(Reference::convert_released_checks);
        program.blocks.mark_released_fields();
        if program.ranks.is_empty() {
            return Ok(program.sorted());
        }
        let mut seen = 0;
        let in_order = program.ranks.iter().all(|member| {
            seen += usize::from(member.class as usize == seen);
            (member.class as usize) < seen
        });
        match in_order && seen == program.classes.len() {
            true => Ok(program),
            false => Err(D::Error::custom("its ranks do not match its classes")),
        }
    }
}

impl Member {
    /// What a single number of the class is on this rank.
    pub fn number(&self, number: f64) -> f64 {
        peer_index(number).and_then(|index| self.peers.get(index)).map_or(number, |&x| x.into())
    }

    /// What the class's selection from an input is on this rank.
    pub fn read(&self, input: &str, selection: &Selection) -> Selection {
        moved(selection, self.inputs.get(input), usize::saturating_add)
    }

    /// The same for an output.
    pub fn recorded(&self, output: &str, selection: &Selection) -> Selection {
        moved(selection, self.outputs.get(output), usize::saturating_add)
    }

    /// Makes a block of the class into this rank's, whichever passes it has been through.
    pub fn bind(&self, block: &mut Block) {
        each_mut(block, &mut |inst| match &mut inst.op {
            Op::Const(numbers) if numbers.len() == 1 && peer_index(numbers[0]).is_some() => {
                *numbers = [self.number(numbers[0])].into();
            }
            Op::Read { input, selection } | Op::AddGradient { input, selection } => {
                *selection = self.read(input, selection);
            }
            Op::Record { output, selection, .. } => *selection = self.recorded(output, selection),
            Op::Check { message } => {
                let index = message.strip_prefix(MESSAGE).and_then(|index| index.parse().ok());
                if let Some(own) = index.and_then(|index: usize| self.messages.get(index)) {
                    *message = own.clone();
                }
            }
            _ => {}
        });
    }

    /// The same for all the blocks of its class's sweeps.
    pub fn sweeps(&self, class: &Sweeps) -> Sweeps {
        let mut sweeps = class.clone();
        Sweeps::blocks_mut(&mut sweeps.phases).for_each(|block| self.bind(block));
        sweeps
    }

    pub(crate) fn has_peers(&self) -> bool {
        !self.peers.is_empty()
    }

    /// The inverse of [`bind`](Self::bind). The program need not have been verified.
    fn take_from(RankProgram { main, .. }: &mut RankProgram) -> Self {
        let mut member = Self::default();
        let peers =
            if has_stand_ins(main, &FxHashSet::default()) { None } else { Some(peers(main)) };
        main.visit(&mut |inst| match &inst.op {
            Op::Read { input, selection } => lower(&mut member.inputs, input, selection),
            Op::Record { output, selection, .. } => lower(&mut member.outputs, output, selection),
            _ => {}
        });
        // Equal peers and messages get equal stand-ins, so passes find the same expressions equal.
        let (mut peer_indices, mut message_indices) = (FxHashMap::default(), FxHashMap::default());
        each_mut(main, &mut |inst| match &mut inst.op {
            Op::Const(numbers) if is_among(&inst.outs, peers.as_ref()) && is_rank(numbers) => {
                let index = intern(numbers[0] as u32, &mut peer_indices, &mut member.peers);
                *numbers = [FIRST_PEER + index as f64].into();
            }
            Op::Read { input, selection } => {
                *selection = moved(selection, member.inputs.get(input), usize::wrapping_sub);
            }
            Op::Record { output, selection, .. } => {
                *selection = moved(selection, member.outputs.get(output), usize::wrapping_sub);
            }
            Op::Check { message } => {
                let index = intern(message.clone(), &mut message_indices, &mut member.messages);
                *message = format!("{MESSAGE}{index}").into();
            }
            _ => {}
        });
        for origins in [&mut member.inputs, &mut member.outputs] {
            origins.retain(|_, origin| origin.iter().any(|&start| start > 0));
        }
        member
    }
}

/// Whether the numbers that stand for peers serve as nothing else, so that no pass folds them.
pub(crate) fn keeps_peers_apart(main: &Block) -> bool {
    let mut only_peers = FxHashSet::from_iter(peer_uses(main).into_iter().map(|(value, _)| value));
    other_uses(main, &mut |value| _ = only_peers.remove(&value));
    !has_stand_ins(main, &only_peers)
}

/// Whether a constant other than these holds a number that could stand for a peer.
fn has_stand_ins(main: &Block, but: &FxHashSet<Value>) -> bool {
    let mut found = false;
    main.visit(&mut |inst| {
        found |= matches!(&inst.op, Op::Const(numbers)
            if numbers.iter().any(|&x| peer_index(x).is_some()) && !is_among(&inst.outs, Some(but)));
    });
    found
}

fn peer_index(number: f64) -> Option<usize> {
    let index = number - FIRST_PEER;
    (0.0..MAX_RANKS as f64).contains(&index).then_some(index as usize)
}

fn is_rank(numbers: &[f64]) -> bool {
    let is_whole = |x: f64| f64::from(x as u32).to_bits() == x.to_bits();
    matches!(*numbers, [x] if is_whole(x) && x < MAX_RANKS as f64)
}

fn is_among(outs: &[Value], values: Option<&FxHashSet<Value>>) -> bool {
    matches!((outs, values), ([out], Some(values)) if values.contains(out))
}

/// The values that serve as nothing but peers, in contexts that have few.
fn peers(main: &Block) -> FxHashSet<Value> {
    let (uses, mut numbers) = (peer_uses(main), FxHashMap::default());
    let mut peers = FxHashSet::from_iter(uses.iter().map(|&(value, _)| value));
    main.visit(&mut |inst| match &inst.op {
        Op::Const(number) if is_among(&inst.outs, Some(&peers)) && is_rank(number) => {
            numbers.insert(inst.outs[0], number[0] as u32);
        }
        _ => {}
    });
    let mut named = FxHashMap::<_, FxHashSet<u32>>::default();
    for (value, context) in &uses {
        named.entry(context).or_default().extend(numbers.get(value));
    }
    for (value, _) in uses.iter().filter(|(_, context)| named[context].len() > MOST_PEERS) {
        peers.remove(value);
    }
    other_uses(main, &mut |value| _ = peers.remove(&value));
    peers
}

/// The position of the argument that names a peer, and the context.
fn peer_of(op: &Op) -> Option<(usize, Context)> {
    match op {
        Op::Send(channel) => Some((1, channel.context)),
        Op::Post { channel, .. } | Op::Probe { channel, .. } => Some((0, channel.context)),
        _ => None,
    }
}

fn peer_uses(main: &Block) -> Vec<(Value, Context)> {
    let mut uses = Vec::new();
    main.visit(&mut |Inst { op, args, .. }| {
        uses.extend(peer_of(op).and_then(|(at, context)| Some((*args.get(at)?, context))));
    });
    uses
}

fn other_uses(main: &Block, note: &mut impl FnMut(Value)) {
    main.visit(&mut |Inst { op, args, .. }| {
        let peer = peer_of(op).map(|(at, _)| at);
        let others = args.iter().enumerate().filter(|&(at, _)| Some(at) != peer);
        let results = op.blocks().flat_map(|block| &block.results);
        others.map(|(_, arg)| arg).chain(results).for_each(|&value| note(value));
    });
}

fn intern<T: Clone + Eq + std::hash::Hash>(
    item: T,
    indices: &mut FxHashMap<T, usize>,
    items: &mut Vec<T>,
) -> usize {
    *indices.entry(item).or_insert_with_key(|item| {
        items.push(item.clone());
        items.len() - 1
    })
}

/// Brings an array's origin down to the least indices of a selection.
fn lower(origins: &mut Origins, name: &Arc<str>, selection: &[Pick]) {
    let origin = origins.entry(name.clone()).or_default();
    origin.resize(origin.len().max(selection.len()), usize::MAX);
    for (start, pick) in origin.iter_mut().zip(selection.iter().rev()) {
        *start = (*start).min(match pick {
            Pick::Span(Span { start, step, len }) => {
                let back = step.min(&0).unsigned_abs().saturating_mul(len.saturating_sub(1));
                start.saturating_sub(back)
            }
            Pick::List(list) => list.iter().copied().min().unwrap_or(0),
        });
    }
}

fn moved(
    picks: &Selection,
    origin: Option<&Vec<usize>>,
    by: fn(usize, usize) -> usize,
) -> Selection {
    let Some(origin) = origin else { return picks.clone() };
    let one = |(axis, pick): (usize, &Pick)| match (pick, origin.get(picks.len() - 1 - axis)) {
        (_, None | Some(0)) => pick.clone(),
        (&Pick::Span(span), Some(&to)) => Pick::Span(Span { start: by(span.start, to), ..span }),
        (Pick::List(list), Some(&to)) => Pick::List(list.iter().map(|&i| by(i, to)).collect()),
    };
    picks.iter().enumerate().map(one).collect()
}

/// Kernels' bodies are passed over, so that a class's ranks go on sharing them.
pub(crate) fn each_mut(block: &mut Block, change: &mut impl FnMut(&mut Inst)) {
    for inst in block.insts.iter_mut().filter(|inst| !matches!(inst.op, Op::Fused(_))) {
        change(inst);
        inst.op.blocks_mut().for_each(|nested| each_mut(nested, change));
    }
}
