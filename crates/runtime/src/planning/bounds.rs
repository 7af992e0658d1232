//! What messages take whose total a model has bounded, where each alone may fill its room.

use super::account::worst;
use ebbtide_ir::{Array, Block, Context, Inst, Op, Sweeps};
use rustc_hash::{FxHashMap, FxHashSet};

/// The most that so many payloads take, with so many elements among them. A block may be a fifth
/// longer than its payload, and has a header.
pub(super) fn payload_bytes(messages: f64, elements: u64) -> f64 {
    messages * Array::footprint(8) as f64 + 1.25 * 8.0 * elements as f64
}

/// Finds the instructions of one rank whose incoming payloads are bounded.
pub(super) struct Bounded<'a> {
    sweeps: &'a Sweeps,
    /// By source line, the context of all that is sent there, if there is just one. A cotangent
    /// names no context, but has the line of the message that it answers.
    sent: FxHashMap<u32, Option<Context>>,
}

impl<'a> Bounded<'a> {
    pub fn new(sweeps: &'a Sweeps) -> Self {
        let mut sent = FxHashMap::default();
        for phase in sweeps.phases.iter().filter(|_| !sweeps.tables.bounds.is_empty()) {
            phase.first.visit(&mut |inst| {
                let context = match inst.op {
                    Op::Send(channel) => Some(channel.context),
                    Op::StartSum { .. } => None,
                    _ => return,
                };
                sent.entry(inst.site.line).or_insert(context).take_if(|it| Some(*it) != context);
            });
        }
        Self { sweeps, sent }
    }

    /// The most that a block takes out of the mail, if each instruction takes up to `full` bytes, of
    /// which `envelope` are not its payload's. See [`worst`] for `at_once`.
    pub fn arriving(
        &self,
        block: &Block,
        at_once: bool,
        envelope: f64,
        full: &impl Fn(&Inst) -> f64,
    ) -> f64 {
        let mut allowances = FxHashSet::default();
        block.visit(&mut |inst| allowances.extend(self.allowance(inst)));
        let unbounded = |inst: &Inst| if self.allowance(inst).is_some() { 0.0 } else { full(inst) };
        let mut bytes = worst(block, at_once, &unbounded);
        // Whole numbers, so their order does not matter.
        for allowance @ (context, ..) in allowances {
            let share = |inst: &Inst| f64::from(self.allowance(inst) == Some(allowance));
            let count = worst(block, at_once, &share);
            let most = count * envelope + payload_bytes(count, self.sweeps.tables.bounds[&context]);
            bytes += worst(block, at_once, &|inst| share(inst) * full(inst)).min(most);
        }
        bytes.min(worst(block, at_once, full))
    }

    /// Its context, its step within the stride, and whether it is a cotangent's.
    fn allowance(&self, inst: &Inst) -> Option<(Context, u8, bool)> {
        let context = match inst.op {
            Op::Wait(channel) => channel.context,
            Op::ReceiveAdjoint => (*self.sent.get(&inst.site.line)?)?,
            _ => return None,
        };
        let allowance = (context, inst.site.later, inst.op == Op::ReceiveAdjoint);
        self.sweeps.tables.bounds.contains_key(&context).then_some(allowance)
    }
}
