//! Runs lowered blocks. It can pause at any message, and go on from there.

use super::engine::{Engine, Failure, Fields};
use super::ledger::Ledger;
use super::link::{Link, unmetered};
use super::watch::Watch;
use super::{Stop, Surroundings, Times};
use crate::code::{Code, FieldWork, Instruction, Kind, Message, Operand, Target, part_in};
use crate::origin::Symptom;
use crate::{Boundary, ModelFailure};
use ebbtide_comm::{Endpoint, Pass, Step};
use ebbtide_ir::{Array, BlockError, Fused, Inst, Pick, PreparedBlock, Rank, Site, Tables};
use ebbtide_kernels::Verdict;
use smallvec::SmallVec;
use std::fmt::Display;
use std::future::poll_fn;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, ready};

pub struct Slots(pub Vec<Array>);

impl std::ops::Index<Operand> for Slots {
    type Output = Array;

    #[inline]
    fn index(&self, operand: Operand) -> &Array {
        &self.0[operand.slot()]
    }
}

impl Slots {
    #[inline]
    pub fn fetch(&mut self, operand: Operand) -> Array {
        let slot = &mut self.0[operand.slot()];
        if operand.dies() { take(slot) } else { slot.clone() }
    }

    #[inline]
    pub fn put(&mut self, operand: Operand, array: Array) {
        if !operand.dies() {
            self.0[operand.slot()] = array;
        }
    }

    #[inline]
    pub fn put_numbers(&mut self, operand: Operand, numbers: &[f64]) {
        if !operand.dies() {
            self.0[operand.slot()] = numbers.into();
        }
    }

    pub fn clear(&mut self, slots: impl IntoIterator<Item = usize>) {
        slots.into_iter().for_each(|slot| self.0[slot] = Array::default());
    }

    fn put_all(&mut self, operands: &[Operand], arrays: &mut Vec<Array>) {
        arrays.drain(..).zip(operands).for_each(|(array, &operand)| self.put(operand, array));
    }
}

pub struct Machine {
    pub around: Arc<Surroundings>,
    pub rank: Rank,
    pub tables: Tables,
    pub targets: Vec<Target>,
    pub slots: Slots,
    pub link: Link,
    pub ledger: Ledger,
    /// The step that the running block belongs to.
    pub step: Step,
    pub watched: Vec<Inst>,
    pub watch: Watch,
    /// For each watched instruction that is a kernel, the flag that the library keeps there.
    pub careful: Vec<bool>,
    pub times: Times,
    /// That of all the instructions that it has run.
    pub work: u64,
    /// An empty buffer for arrays on their way between slots.
    pub staged: Vec<Array>,
    pub engine: Box<dyn Engine>,
    /// Whether that has fields. A plain rank's instructions are too quick to ask it each time.
    pub is_lazy: bool,
    /// Whether it has met a failure that other blocks may not, and so can ask them for nothing more.
    pub fails_alone: bool,
    /// As in [`Piece`](crate::Piece).
    pub lent_bytes: usize,
}

impl Machine {
    /// Replaces a block's arguments by its results.
    pub async fn call(&mut self, code: &Code, values: &mut Vec<Array>) -> Result<(), Stop> {
        self.take_arguments(code, values);
        self.finish(code, &mut 0, values).await
    }

    /// Starts a reversed step, and stops before it could first wait. Gives the instruction from
    /// which to [`finish`](Self::finish).
    pub async fn send_cotangents(
        &mut self,
        code: &Code,
        arguments: &mut Vec<Array>,
    ) -> Result<usize, Stop> {
        use Message::{ReverseSums, SendAdjoint, SendSumAdjoint};
        self.take_arguments(code, arguments);
        let stops = |m: &Message| !matches!(m, SendAdjoint | SendSumAdjoint | ReverseSums { .. });
        let mut next = 0;
        poll_fn(|_| self.resume(code, &mut next, stops)).await?;
        Ok(next)
    }

    /// Runs the rest of a block, and gives its results.
    pub async fn finish(
        &mut self,
        code: &Code,
        next: &mut usize,
        results: &mut Vec<Array>,
    ) -> Result<(), Stop> {
        poll_fn(|_| self.resume(code, next, |_| false)).await?;
        results.extend(code[code.results].iter().map(|&result| self.slots.fetch(result)));
        Ok(())
    }

    fn take_arguments(&mut self, code: &Code, arguments: &mut Vec<Array>) {
        // What a step kept, such as dozens of tickets, has left the cache by its reversal.
        arguments.iter().for_each(Array::prefetch);
        self.slots.put_all(&code[code.params], arguments);
    }

    /// Repeats a call to the endpoint until it is ready.
    pub async fn until(
        &mut self,
        mut call: impl FnMut(&mut Endpoint) -> Poll<()>,
    ) -> Result<(), Stop> {
        poll_fn(|_| {
            self.heed_halt()?;
            self.link.with(&mut call).map(Ok)
        })
        .await
    }

    /// All blocks come to the same results, so only the first's count.
    pub fn keeps_results(&self) -> bool {
        self.around.plan.block.is_none() || self.rank == Rank(0)
    }

    pub fn fields(&mut self) -> &mut dyn Fields {
        fields(&mut *self.engine)
    }

    pub fn heed_halt(&self) -> Result<(), Stop> {
        if self.around.scheduler.is_halted() { Err(Stop::Halted) } else { Ok(()) }
    }

    fn resume(
        &mut self,
        code: &Code,
        next: &mut usize,
        stops_at: fn(&Message) -> bool,
    ) -> Poll<Result<(), Stop>> {
        self.heed_halt()?;
        while let Some(Instruction { kind, args, outs, site, work }) = code.instructions.get(*next)
        {
            let (args, outs, site) = (&code[*args], &code[*outs], *site);
            code.look_ahead(*next);
            let slots = &mut self.slots;
            if self.is_lazy {
                fields(&mut *self.engine).make_room();
                if kind.waits() {
                    args.iter().try_for_each(|arg| self.engine.settle(&mut slots.0[arg.slot()]))?;
                }
            }
            match kind {
                Kind::Pure { prepared, watched } => {
                    let base = if prepared.takes_first() {
                        slots.fetch(args[0])
                    } else {
                        Array::default()
                    };
                    let mut lent = [&slots[outs[0]]; 4];
                    lent.iter_mut().zip(args).for_each(|(lent, &arg)| *lent = &slots[arg]);
                    let out = prepared
                        .eval(base, &lent[..args.len()])
                        .map_err(|error| self.failure(error, site))?;
                    match *watched {
                        Some(watched) => self.put_watched(watched, args, outs, out),
                        None => self.slots.put(outs[0], out),
                    }
                }
                Kind::Copies { strips, blank } => {
                    let mut out = blank.map_or_else(|| slots.fetch(args[0]), Array::scratch);
                    let (to, sources) = (out.make_mut(), &args[args.len() - strips.len()..]);
                    strips
                        .iter()
                        .zip(sources)
                        .for_each(|(strip, &from)| strip.apply(to, &slots[from]));
                    slots.put(outs[0], out);
                }
                Kind::Scalars { run, watched, skip } => {
                    let is_watched = self.step.pass != Pass::Repeat;
                    let is_first = is_watched && watched.is_some_and(|w| !self.watch.has_seen(w));
                    let results = (!is_first).then(|| run.eval(|arg| &slots[args[arg]]));
                    let Some(Some(results)) = results else {
                        *next += 1;
                        continue;
                    };
                    outs.iter().zip(results).for_each(|(&out, x)| slots.put_numbers(out, &[x]));
                    *next += skip;
                }
                Kind::Message(message) if stops_at(message) => break,
                Kind::Message(message) => {
                    ready!(self.link.perform(message, args, outs, slots, site))
                }
                Kind::Kernel { call, outputs, watched } => {
                    self.kernel(call, outputs, *watched, args, outs)?
                }
                Kind::Fields(work)
                    if let FieldWork::Read { input, selection, corner, layers } = &**work =>
                {
                    let (picks, area) =
                        part_in(fields(&mut *self.engine).held(), selection, *corner);
                    // All the blocks lack a record alike, but each has its own elements.
                    let record = self.record(input, args.first().copied(), site)?;
                    let part = self.read(input, &picks, layers * area.cells(), record, site);
                    let part = self.alone(part)?;
                    let field = fields(&mut *self.engine).import(part, area, *layers);
                    self.slots.put(outs[0], field);
                }
                Kind::Fields(work) => {
                    let given = &mut args.iter().map(|&arg| &slots[arg]);
                    match fields(&mut *self.engine).perform(work, given) {
                        Ok(mut made) => slots.put_all(outs, &mut made),
                        Err(Failure::Model(it)) => {
                            return Poll::Ready(Err(self.failure(it.error, it.site)));
                        }
                        Err(Failure::Engine(fault)) => return Poll::Ready(Err(fault.into())),
                    }
                }
                Kind::Step => slots.put_numbers(outs[0], &[self.step.in_loop.unwrap_or(0) as f64]),
                // In these two an output may take the slot of an argument, so they clear their own.
                Kind::Move => {
                    self.staged.extend(args.iter().map(|&arg| slots.fetch(arg)));
                    slots.put_all(outs, &mut self.staged);
                    self.follow(kind, args, outs);
                    *next += 1;
                    continue;
                }
                &Kind::Turn { most, counter, skip } => {
                    let turns = take(&mut slots.0[counter]).first().map_or(0.0, |&turns| turns);
                    if slots.fetch(args[0])[0] == 0.0 {
                        *next += skip;
                    } else if turns < most as f64 {
                        slots.put_numbers(outs[0], &[turns]);
                        slots.0[counter] = Array::scalar(turns + 1.0);
                    } else {
                        let message =
                            format!("an inner loop has not stopped after its {most} turns");
                        return Poll::Ready(Err(self.failure(message, site)));
                    }
                    *next += 1;
                    continue;
                }
                Kind::Skip(count) => *next += count,
                Kind::SkipUnless(count) => {
                    *next += if slots[args[0]][0] == 0.0 { *count } else { 0 }
                }
                Kind::Back(count) => {
                    self.heed_halt()?;
                    *next -= count - 1;
                    continue;
                }
                Kind::Read { input, selection, len, watched } => {
                    let record = self.record(input, args.first().copied(), site)?;
                    let part = self.read(input, selection, *len, record, site)?;
                    self.put_watched(*watched, args, outs, part);
                }
                Kind::Write(target) => {
                    let written = self.write(*target, args, site);
                    self.alone(written)?
                }
                Kind::AddMisfit => {
                    let run = self.around.plan.run_of(self.step.number);
                    self.require_finite(args[0], "the misfit", site)?;
                    let (Ledger { misfit, reference, .. }, terms) =
                        (&mut self.ledger, &self.slots[args[0]]);
                    run.map_or(misfit, |run| &mut reference.misfits[run as usize]).add_slice(terms);
                    if self.around.plan.compared.is_some() {
                        reference.terms += terms.iter().map(|x| x.abs()).sum::<f64>();
                    }
                }
                Kind::Check(message) => {
                    if slots[args[0]].contains(&0.0) {
                        self.fail_check(message, site)?;
                    }
                }
                Kind::CountKinks if self.around.plan.is_reference(self.step.number) => {}
                Kind::CountKinks => {
                    self.ledger.kinks +=
                        slots[args[0]].iter().filter(|&&x| x != 0.0).count() as u64;
                    if let Some(&turns) = args.get(1) {
                        self.ledger.loops.entry(site.line).or_default().note(slots[turns][0]);
                    }
                }
            }
            self.follow(kind, args, outs);
            self.slots.clear(args.iter().filter(|arg| arg.dies()).map(|arg| arg.slot()));
            self.work += u64::from(*work);
            *next += 1;
        }
        Poll::Ready(Ok(()))
    }

    /// For work that differs from block to block.
    fn alone<T>(&mut self, done: Result<T, Stop>) -> Result<T, Stop> {
        done.inspect_err(|_| self.fails_alone = self.around.links.is_some())
    }

    /// Whether it is still in step with any other blocks, though it has met this.
    pub fn can_wind_up(&self, stop: &Stop) -> bool {
        self.around.links.is_none() || matches!(stop, Stop::Model(_)) && !self.fails_alone
    }

    /// Ends the job, unless the check is one that a later run may fail.
    #[cold]
    fn fail_check(&mut self, message: &str, site: Site) -> Result<(), Stop> {
        let plan = &self.around.plan;
        let is_excused = plan.compared.iter().any(|it| it.excused_checks.contains(message));
        match plan.run_of(self.step.number).filter(|_| is_excused) {
            None => return Err(self.failure(message, site)),
            Some(_) if self.ledger.reference.failed_check.is_some() => {}
            Some(_) => self.ledger.reference.failed_check = Some(self.place(message.into(), site)),
        }
        Ok(())
    }

    fn put_watched(&mut self, watched: usize, args: &[Operand], outs: &[Operand], out: Array) {
        self.staged.push(out);
        self.look(watched, args, true);
        self.slots.put_all(outs, &mut self.staged);
    }

    fn kernel(
        &mut self,
        call: &Fused,
        outputs: &[(usize, usize)],
        watched: usize,
        args: &[Operand],
        outs: &[Operand],
    ) -> Result<(), Stop> {
        self.link.with(Endpoint::flush);
        self.staged.extend(outputs.iter().map(|&(len, room)| Array::roomy_scratch(len, room)));
        let verdict = {
            let inputs: SmallVec<[&Array; 64]> = args.iter().map(|&arg| &self.slots[arg]).collect();
            let (library, careful) = (&self.around.library, &mut self.careful[watched]);
            let run = || library.run(call, &inputs, &mut self.staged, careful, self.lent_bytes);
            crate::profile::kernel(call.kernel, run)
        };
        if verdict == Verdict::Failed {
            self.staged.clear();
            let args = args.iter().map(|&arg| self.slots[arg].clone()).collect();
            let error = unmetered(|| PreparedBlock::new(&call.body, &self.tables).eval(args).err());
            let BlockError { site, error } = error.expect("a kernel fails only if its body does");
            return Err(self.failure(error, site));
        }
        self.look(watched, args, verdict == Verdict::NotFinite);
        self.slots.put_all(outs, &mut self.staged);
        Ok(())
    }

    fn read(
        &self,
        name: &str,
        picks: &[Pick],
        len: usize,
        record: Option<u64>,
        site: Site,
    ) -> Result<Array, Stop> {
        let name = self.around.plan.original(name);
        let mut part = Array::scratch(len);
        self.around.inputs[name]
            .read(record, picks, part.make_mut())
            .map_err(|error| unreadable(name, error))?;
        let dtype = self.around.plan.inputs[name].dtype;
        match part.iter().find(|&&x| !dtype.holds(x)) {
            Some(x) => Err(self
                .failure(format!("the input `{name}` was traced as {dtype}, but holds {x}"), site)),
            None => Ok(part),
        }
    }

    fn record(&self, name: &str, record: Option<Operand>, site: Site) -> Result<Option<u64>, Stop> {
        let Some(record) = record.map(|record| self.slots[record][0]) else { return Ok(None) };
        let name = self.around.plan.original(name);
        let records = self.around.inputs[name].shape[0];
        if !(0.0..records as f64).contains(&record) {
            let message =
                format!("record {record} is out of bounds for `{name}`, which has {records}");
            return Err(self.failure(message, site));
        }
        Ok(Some(record as u64))
    }

    fn write(&mut self, target: usize, args: &[Operand], site: Site) -> Result<(), Stop> {
        let Target { ref name, is_gradient, .. } = self.targets[target];
        let row = if is_gradient {
            // The reference is reversed first, but the job's own failure says more.
            if !self.around.plan.is_reference(self.step.number) {
                self.require_finite(args[0], format_args!("the gradient for `{name}`"), site)?;
            }
            self.record(name, args.get(1).copied(), site)?
        } else {
            self.step.in_loop.map(|n| self.first_row() + n + u64::from(site.later))
        };
        if !self.keeps_results() {
            return Ok(());
        }
        let elements = self.slots.fetch(args[0]);
        self.ledger.write((target, row), elements, is_gradient, &*self.around.disk)?;
        match std::mem::take(&mut self.ledger.newly_spilled) {
            0 => Ok(()),
            new => self
                .around
                .plan
                .result
                .check_parts(self.around.parts_bytes.get().fetch_add(new, Relaxed) + new)
                .map_err(|error| Stop::Fault(error.into())),
        }
    }

    /// The number of the first row that this phase can write. Each of the model's steps has the next,
    /// and no stride is above 256.
    fn first_row(&self) -> u64 {
        let phases = &self.around.plan.phases;
        phases[phases.partition_point(|phase| phase.offset <= self.step.number) - 1].offset
            << u8::BITS
    }

    fn require_finite(&self, terms: Operand, what: impl Display, site: Site) -> Result<(), Stop> {
        match self.slots[terms].iter().find(|x| !x.is_finite()) {
            Some(x) => Err(self.stop(format!("{what} is not finite: a term is {x}"), site, true)),
            None => Ok(()),
        }
    }

    fn failure(&self, message: impl ToString, site: Site) -> Stop {
        self.stop(message.to_string(), site, false)
    }

    #[cold]
    fn stop(&self, message: String, site: Site, is_non_finite: bool) -> Stop {
        let failure = self.place(message, site);
        Stop::Model(Box::new(Symptom { failure, moment: self.moment(), is_non_finite }))
    }

    pub fn place(&self, message: String, site: Site) -> ModelFailure {
        let step = self.step.in_loop.map(|step| step + u64::from(site.later));
        let site = self.tables.sites.get(site.line as usize).map(ToString::to_string);
        let rank = self.around.plan.block.map_or(self.rank, |_| Rank(0));
        ModelFailure { message, rank, step, site }
    }

    /// The boundary before the running step.
    pub fn moment(&self) -> Boundary {
        match self.step.pass {
            Pass::First | Pass::Repeat => Boundary::forward(self.step.number),
            Pass::Reverse => Boundary::reverse(self.step.number),
        }
    }
}

fn fields(engine: &mut dyn Engine) -> &mut dyn Fields {
    engine.fields().expect("only an engine with fields is given such work")
}

fn unreadable(input: &str, error: impl Display) -> Stop {
    Stop::machine(format!("cannot read the input `{input}`: {error}"))
}
