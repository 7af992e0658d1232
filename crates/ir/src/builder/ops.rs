//! One method for each operation. [`Op`] says what they mean.

use super::{Builder, Built};
use crate::typing::check_access;
use crate::*;
use std::sync::Arc;

/// A posted receive. To carry one in a loop's state, carry `value` and keep the rest.
#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    pub value: Value,
    pub channel: Channel,
    pub payload: Type,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Received {
    pub payload: Value,
    pub source: Value,
    pub tag: Value,
    pub count: Value,
    pub ticket: Value,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Probed {
    pub found: Value,
    pub source: Value,
    pub tag: Value,
    pub count: Value,
}

/// Arrays.
impl Builder {
    /// `numbers` has one number for each element, or one for all.
    pub fn constant(&mut self, ty: &Type, numbers: &[f64]) -> Built<Value> {
        self.stated(Op::Const(numbers.into()), &[], ty)
    }

    pub fn float(&mut self, x: f64) -> Value {
        self.number(DType::Float, x)
    }

    /// Fails from 2^53 on.
    pub fn int(&mut self, n: i64) -> Built<Value> {
        if n.unsigned_abs() > MAX_INT as u64 {
            return Err(self.error(Problem::Limit(format!("the integer {n} is not below 2^53"))));
        }
        Ok(self.number(DType::Int, n as f64))
    }

    pub fn bool(&mut self, truth: bool) -> Value {
        self.number(DType::Bool, truth.into())
    }

    pub fn zeros(&mut self, ty: &Type) -> Built<Value> {
        self.constant(ty, &[0.0])
    }

    pub fn step(&mut self) -> Value {
        self.add(Op::Step, &[], [Type::scalar(DType::Int)])[0]
    }

    /// Narrowing fails at run time unless every element fits the new type exactly.
    pub fn cast(&mut self, x: Value, dtype: DType) -> Built<Value> {
        self.stated(Op::Unary(Unary::Cast), &[x], &Type::scalar(dtype))
    }

    pub fn unary(&mut self, f: Unary, x: Value) -> Built<Value> {
        self.value(Op::Unary(f), &[x])
    }

    pub fn binary(&mut self, f: Binary, a: Value, b: Value) -> Built<Value> {
        self.value(Op::Binary(f), &[a, b])
    }

    pub fn select(&mut self, condition: Value, a: Value, b: Value) -> Built<Value> {
        self.value(Op::Select, &[condition, a, b])
    }

    pub fn broadcast(&mut self, x: Value, shape: &[usize]) -> Built<Value> {
        self.shaped(Op::Broadcast, x, shape)
    }

    pub fn reshape(&mut self, x: Value, shape: &[usize]) -> Built<Value> {
        self.shaped(Op::Reshape, x, shape)
    }

    pub fn transpose(&mut self, x: Value, order: &[usize]) -> Built<Value> {
        self.value(Op::Transpose { order: order.into() }, &[x])
    }

    pub fn window(&mut self, x: Value, offset: &[isize], shape: &[usize]) -> Built<Value> {
        self.shaped(Op::Window { offset: offset.into() }, x, shape)
    }

    pub fn slice(&mut self, x: Value, region: &[Span]) -> Built<Value> {
        self.value(Op::Slice(region.into()), &[x])
    }

    pub fn update(&mut self, base: Value, region: &[Span], part: Value, add: bool) -> Built<Value> {
        self.value(Op::Update { region: region.into(), add }, &[base, part])
    }

    pub fn gather(&mut self, x: Value, axis: usize, indices: Value) -> Built<Value> {
        self.value(Op::Gather { axis }, &[x, indices])
    }

    pub fn scatter(
        &mut self,
        base: Value,
        axis: usize,
        indices: Value,
        part: Value,
        add: bool,
    ) -> Built<Value> {
        self.value(Op::Scatter { axis, add }, &[base, indices, part])
    }

    pub fn reduce(&mut self, kind: Reduction, x: Value, axis: usize) -> Built<Value> {
        self.value(Op::Reduce { kind, axis }, &[x])
    }

    pub fn cumsum(&mut self, x: Value, axis: usize, reverse: bool) -> Built<Value> {
        self.value(Op::Cumsum { axis, reverse }, &[x])
    }

    /// `bands` are the lower, main and upper diagonals.
    pub fn tridiagonal(&mut self, bands: [Value; 3], rhs: Value, axis: usize) -> Built<Value> {
        self.value(Op::Tridiagonal { axis, scaled: false }, &[bands[0], bands[1], bands[2], rhs])
    }

    pub fn stop_gradient(&mut self, x: Value) -> Built<Value> {
        self.value(Op::StopGradient, &[x])
    }

    fn number(&mut self, dtype: DType, x: f64) -> Value {
        self.add(Op::Const([x].into()), &[], [Type::scalar(dtype)])[0]
    }

    fn value(&mut self, op: Op, args: &[Value]) -> Built<Value> {
        Ok(self.infer(op, args, None)?[0])
    }

    fn stated(&mut self, op: Op, args: &[Value], ty: &Type) -> Built<Value> {
        Ok(self.infer(op, args, Some(ty))?[0])
    }

    fn shaped(&mut self, op: Op, x: Value, shape: &[usize]) -> Built<Value> {
        self.stated(op, &[x], &Type::new(DType::Float, shape))
    }
}

/// Inputs and results.
impl Builder {
    /// Reads part of the input `name`, whose whole type is `input`, or part of one of its records.
    pub fn read(
        &mut self,
        name: &str,
        input: &Type,
        selection: &[Pick],
        record: Option<Value>,
    ) -> Built<Value> {
        check_access(name, input, selection, record.is_some()).map_err(|e| self.error(e))?;
        let op = Op::Read { input: name.into(), selection: selection.into() };
        self.stated(op, record.as_slice(), input)
    }

    pub fn add_misfit(&mut self, x: Value) -> Built<()> {
        self.effect(Op::AddMisfit, x)
    }

    pub fn record(&mut self, name: &str, shape: &[usize], place: &[Pick], x: Value) -> Built<()> {
        let (output, shape, selection) = (name.into(), shape.into(), place.into());
        self.effect(Op::Record { output, shape, selection }, x)
    }

    pub fn check(&mut self, condition: Value, message: &str) -> Built<()> {
        self.effect(Op::Check { message: Arc::from(message) }, condition)
    }

    fn effect(&mut self, op: Op, x: Value) -> Built<()> {
        self.infer(op, &[x], None).map(drop)
    }
}

/// Communication.
impl Builder {
    /// Sends the first `count` elements, or all of them, and returns the ticket.
    pub fn send(
        &mut self,
        context: Context,
        payload: Value,
        destination: Value,
        tag: Value,
        count: Option<Value>,
    ) -> Built<Value> {
        self.check_scope(&[payload]).map_err(|problem| self.error(problem))?;
        let all = self.type_of(payload).elements() as f64;
        let count = count.unwrap_or_else(|| self.number(DType::Int, all));
        self.value(Op::Send(self.channel(context, tag)), &[payload, destination, tag, count])
    }

    pub fn post(
        &mut self,
        context: Context,
        payload: &Type,
        source: Value,
        tag: Value,
    ) -> Built<Request> {
        let channel = self.channel(context, tag);
        let value = self.value(Op::Post { channel, payload: payload.clone() }, &[source, tag])?;
        Ok(Request { value, channel, payload: payload.clone() })
    }

    pub fn wait(&mut self, request: &Request) -> Built<Received> {
        let o = self.infer(Op::Wait(request.channel), &[request.value], Some(&request.payload))?;
        Ok(Received { payload: o[0], source: o[1], tag: o[2], count: o[3], ticket: o[4] })
    }

    pub fn choose(&mut self, requests: &[Value], blocking: bool) -> Built<Value> {
        self.value(Op::Choose { blocking }, requests)
    }

    pub fn probe(
        &mut self,
        context: Context,
        source: Value,
        tag: Value,
        blocking: bool,
    ) -> Built<Probed> {
        let channel = self.channel(context, tag);
        let o = self.infer(Op::Probe { channel, blocking }, &[source, tag], None)?;
        Ok(Probed { found: o[0], source: o[1], tag: o[2], count: o[3] })
    }

    pub fn start_sum(
        &mut self,
        context: Context,
        group: Group,
        x: Value,
        totals: usize,
    ) -> Built<Value> {
        self.value(Op::StartSum { context, group, totals, keys: 0 }, &[x])
    }

    /// Each row of `x` is a key. It is finished as a sum is.
    pub fn start_least(&mut self, context: Context, group: Group, x: Value) -> Built<Value> {
        let ty = self.type_of(x);
        let (totals, keys) = (ty.elements(), ty.shape.first().copied().unwrap_or(1));
        self.value(Op::StartSum { context, group, totals, keys }, &[x])
    }

    pub fn finish_sum(&mut self, context: Context, request: Value, totals: &Type) -> Built<Value> {
        self.stated(Op::FinishSum { context }, &[request], totals)
    }

    fn channel(&self, context: Context, tag: Value) -> Channel {
        let tag = self.known_number(tag).and_then(|tag| u32::try_from(tag as i64).ok());
        Channel { context, tag }
    }
}

/// Control flow, on blocks made by `open` and `close`.
impl Builder {
    pub fn when(&mut self, condition: Value, then: Block, otherwise: Block) -> Built<Vec<Value>> {
        self.values(Op::When { then: then.into(), otherwise: otherwise.into() }, &[condition])
    }

    /// `body` maps `(index, state...)` to `(go_on, state...)`.
    pub fn repeat(
        &mut self,
        most: u64,
        go_on: Value,
        state: &[Value],
        body: Block,
    ) -> Built<Vec<Value>> {
        let op = Op::Repeat { most, body: body.into(), slopes: crate::Slopes::Turns };
        self.values(op, &[&[go_on], state].concat())
    }

    /// `body` maps `(state...)` to `(go_on, state...)`.
    pub fn time_loop(&mut self, steps: u64, state: &[Value], body: Block) -> Built<Vec<Value>> {
        if self.depth() > 0 {
            return Err(self.error(Problem::nested_time_loop()));
        }
        self.values(Op::TimeLoop { steps, stride: 1, body: body.into() }, state)
    }

    /// `reverse` maps `(x..., y..., cotangents of y...)` to the cotangents of `x...`. A cotangent
    /// has the type of its value; those of integers and booleans mean nothing.
    pub fn custom(&mut self, x: &[Value], forward: Block, reverse: Block) -> Built<Vec<Value>> {
        self.values(
            Op::Custom { forward: forward.into(), reverse: reverse.into(), role: Role::Model },
            x,
        )
    }

    fn values(&mut self, op: Op, args: &[Value]) -> Built<Vec<Value>> {
        self.infer(op, args, None).map(<[Value]>::to_vec)
    }
}
