//! Writes several steps of a random layered model, as a rank computes them between two exchanges.
//!
//! Each stencil uses up some of the halo, so the arrays shrink, by another amount on each side.
//! The adjoint is the one that the compiler makes.

use ebbtide_ir::*;
use fastrand::Rng;

/// The cells of halo that are still right: above, below, to the left and to the right.
type Halo = [usize; 4];

struct Model {
    b: Builder,
    rng: Rng,
    layers: usize,
    tile: [usize; 2],
    /// The last is flat, and the others have layers. All have the halo `now`.
    state: [Value; 3],
    /// One with layers and a flat one, with the halo `whole`.
    coefficients: [Value; 2],
    whole: Halo,
    now: Halo,
}

/// The structure comes from `seed` alone, so tiles of different sizes mostly share kernels.
pub fn steps(seed: u64, tile: [usize; 2], adjoint: bool) -> Sweeps {
    let mut rng = Rng::with_seed(seed);
    let (layers, whole) = (rng.usize(1..=5), [(); 4].map(|()| rng.usize(1..=6)));
    let (mut b, mut program) = (Builder::new(), Program::default());
    let [rows, columns] = plane(tile, whole);
    let layered = [layers, rows, columns];
    let [u, v, h, mixing, depth] =
        [("u", 0), ("v", 0), ("h", 1), ("mixing", 0), ("depth", 1)].map(|(name, first)| {
            let ty = Type::new(DType::Float, &layered[first..]);
            let all = Vec::from_iter(ty.shape.iter().map(|&extent| (0..extent).into()));
            program.inputs.insert(name.into(), ty.clone());
            b.read(name, &ty, &all, None).unwrap()
        });
    let (state, coefficients) = ([u, v, h], [mixing, depth]);
    let mut model = Model { b, rng, layers, tile, state, coefficients, whole, now: whole };
    model.run(&mut program).unwrap();
    program.ranks.push(model.b.finish().unwrap());
    program.verify().unwrap();

    let wrt: &[&str] = [&["u", "v", "h"][..], &["u", "mixing", "depth"]][seed as usize % 2];
    compiled(&program, if adjoint { wrt } else { &[] })
}

/// The adjoint of two steps that divide by a thickness, take a root of the flow, and solve for it.
pub fn friction() -> Sweeps {
    use Binary::*;
    let (mut b, mut program) = (Builder::new(), Program::default());
    let (ty, all) = (Type::new(DType::Float, &[3, 4, 9]), [0..3, 0..4, 0..9].map(Into::into));
    let [u, h] = ["u", "h"].map(|name| {
        program.inputs.insert(name.into(), ty.clone());
        b.read(name, &ty, &all, None).unwrap()
    });
    let mut step = |(u, h)| -> Built<_> {
        let (one, flux) = (b.float(1.0), b.binary(Mul, u, h)?);
        let h = b.binary(Add, h, flux)?;
        let mean = b.binary(Div, u, h)?;
        let square = b.binary(Mul, mean, mean).and_then(|x| b.binary(Add, x, one))?;
        let diagonal = b.unary(Unary::Sqrt, square).and_then(|x| b.binary(Add, x, square))?;
        Ok((b.tridiagonal([u, diagonal, u], u, 0)?, h))
    };
    let (u, _) = step((u, h)).and_then(step).unwrap();
    b.add_misfit(u).unwrap();
    program.ranks.push(b.finish().unwrap());
    compiled(&program, &["u", "h"])
}

/// The first phase, or its reverse if it has one, as a pure block.
fn compiled(program: &Program, wrt: &[&str]) -> Sweeps {
    let mut sweeps = ebbtide_compiler::compile(program, wrt, false).unwrap().ranks.remove(0);
    let phase = &mut sweeps.phases[0];
    phase.first = pure(phase.reverse.take().map_or(phase.first.clone(), |reverse| reverse.step));
    phase.steps = Some(1);
    sweeps
}

/// What a block reads becomes its parameters, and its misfits and gradients become its results.
fn pure(mut block: Block) -> Block {
    block.insts.retain(|inst| {
        match inst.op {
            Op::Read { .. } => block.params.push(inst.outs[0]),
            Op::AddMisfit | Op::AddGradient { .. } => block.results.push(inst.args[0]),
            _ => {}
        }
        inst.op.is_pure()
    });
    block
}

fn plane([rows, columns]: [usize; 2], [above, below, left, right]: Halo) -> [usize; 2] {
    [above + rows + below, left + columns + right]
}

impl Model {
    fn run(&mut self, program: &mut Program) -> Built<()> {
        for _ in 0..self.rng.usize(3..=7) {
            self.step()?;
            if self.rng.u8(..5) == 0 {
                self.exchange()?;
            }
        }
        // Each weight is an input of its own, as the cotangent of a next state would be.
        let kept = if self.rng.bool() { [0; 4] } else { self.now };
        for (field, name) in self.state.into_iter().zip(["on u", "on v", "on h"]) {
            let field = self.view(field, self.now, kept, [0, 0])?;
            let ty = self.b.type_of(field).clone();
            let all = Vec::from_iter(ty.shape.iter().map(|&extent| (0..extent).into()));
            let weight = self.b.read(name, &ty, &all, None)?;
            program.inputs.insert(name.into(), ty);
            let term = self.b.binary(Binary::Mul, field, weight)?;
            self.b.add_misfit(term)?;
        }
        Ok(())
    }

    /// Adds the differences of a costly flux to one field.
    fn step(&mut self) -> Built<()> {
        let (target, flux) = (self.rng.usize(..3), self.flux()?);
        let (before, reach) = (self.now, self.rng.isize(1..=2));
        self.now = match self.rng.u8(..4) {
            0 => before,
            1 => before.map(|cells| cells.saturating_sub(self.rng.usize(..3))),
            _ => before.map(|cells| cells.saturating_sub(reach as usize)),
        };
        for position in 0..3 {
            self.state[position] = self.view(self.state[position], before, self.now, [0, 0])?;
        }
        let mut sum = self.view(flux, before, self.now, [0, 0])?;
        for _ in 0..self.rng.usize(1..=4) {
            let shift = [(); 2].map(|()| self.rng.isize(-reach..=reach));
            let term = self.view(flux, before, self.now, shift)?;
            sum = self.b.binary([Binary::Add, Binary::Sub][self.rng.usize(..2)], sum, term)?;
        }
        if target == 2 && self.b.type_of(sum).shape.len() == 3 {
            let total = self.b.reduce(Reduction::Sum, sum, 0)?;
            sum = self.b.reshape(total, &plane(self.tile, self.now))?;
        }
        let time_step = self.b.float(0.125);
        let change = self.b.binary(Binary::Mul, sum, time_step)?;
        let mut next = self.b.binary(Binary::Add, self.state[target], change)?;
        if target < 2 {
            next = self.along_layers(next)?;
        }
        if self.rng.u8(..4) == 0 {
            let (depth, zero) = (self.coefficient(1)?, self.b.float(0.0));
            let is_wet = self.b.binary(Binary::Less, zero, depth)?;
            next = self.b.select(is_wet, next, zero)?;
        }
        self.state[target] = next;
        Ok(())
    }

    fn flux(&mut self) -> Built<Value> {
        let [carried, other] = [(); 2].map(|()| self.state[self.rng.usize(..3)]);
        let speed = match self.rng.usize(..3) {
            2 => other,
            which => self.coefficient(which)?,
        };
        let factor = match self.rng.u8(..5) {
            0 => speed,
            1 => self.b.binary(Binary::Max, speed, other)?,
            2 => {
                let (one, size) = (self.b.float(1.0), self.b.unary(Unary::Abs, speed)?);
                let divisor = self.b.binary(Binary::Add, size, one)?;
                self.b.binary(Binary::Div, other, divisor)?
            }
            _ => self.b.unary(Unary::Tanh, speed)?,
        };
        self.b.binary(Binary::Mul, carried, factor)
    }

    fn along_layers(&mut self, x: Value) -> Built<Value> {
        let shape = self.b.type_of(x).shape.to_vec();
        match self.rng.u8(..8) {
            0..=2 => {
                let which = self.rng.usize(..2);
                let (band, four) = (self.coefficient(which)?, self.b.float(4.5));
                let thickness = self.b.unary(Unary::Abs, self.state[2])?;
                let diagonal = self.b.binary(Binary::Add, thickness, four)?;
                self.b.tridiagonal([band, diagonal, band], x, 0)
            }
            3 => self.b.cumsum(x, 0, self.rng.bool()),
            4 => {
                let next = self.b.window(x, &[[-1, 1][self.rng.usize(..2)], 0, 0], &shape)?;
                self.b.binary(Binary::Sub, x, next)
            }
            5 => {
                let [from, to] = [(); 2].map(|()| {
                    let layer = self.rng.usize(..self.layers);
                    [layer..layer + 1, 0..shape[1], 0..shape[2]].map(Span::from)
                });
                let part = self.b.slice(x, &from)?;
                self.b.update(x, &to, part, self.rng.bool())
            }
            _ => Ok(x),
        }
    }

    /// Pads every field's tile again, and fills a strip of halo on each side from the far side.
    fn exchange(&mut self) -> Built<()> {
        let [above, _, left, _] = self.whole;
        let [rows, columns] = [above..above + self.tile[0], left..left + self.tile[1]];
        let sides = [
            ([rows.end - 1..rows.end, columns.clone()], [above - 1..above, columns.clone()]),
            ([above..above + 1, columns.clone()], [rows.end..rows.end + 1, columns.clone()]),
            ([rows.clone(), columns.end - 1..columns.end], [rows.clone(), left - 1..left]),
            ([rows.clone(), left..left + 1], [rows.clone(), columns.end..columns.end + 1]),
        ];
        for position in 0..3 {
            let tile = self.view(self.state[position], self.now, [0; 4], [0, 0])?;
            let mut padded = self.view(tile, [0; 4], self.whole, [0, 0])?;
            for (from, to) in sides.clone() {
                let [from, to] = [from, to].map(|[rows, columns]| {
                    [0..self.layers, rows, columns].map(Span::from)[position / 2..].to_vec()
                });
                let strip = self.b.slice(padded, &from)?;
                padded = self.b.update(padded, &to, strip, false)?;
            }
            self.state[position] = padded;
        }
        self.now = self.whole;
        Ok(())
    }

    fn coefficient(&mut self, which: usize) -> Built<Value> {
        self.view(self.coefficients[which], self.whole, self.now, [0, 0])
    }

    /// A field with another halo, shifted.
    fn view(&mut self, field: Value, from: Halo, to: Halo, [y, x]: [isize; 2]) -> Built<Value> {
        if from == to && [y, x] == [0, 0] {
            return Ok(field);
        }
        let first = 3 - self.b.type_of(field).shape.len();
        let inset = |side: usize| from[side] as isize - to[side] as isize;
        let [rows, columns] = plane(self.tile, to);
        let (offset, shape) = ([0, inset(0) + y, inset(2) + x], [self.layers, rows, columns]);
        self.b.window(field, &offset[first..], &shape[first..])
    }
}
