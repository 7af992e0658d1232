//! Patterns for families of operations. With them a `match` can name every operation, and need no
//! `_` that would also take in the next one to be added.

/// The operations whose one output is an array that depends on their arguments alone.
#[macro_export]
macro_rules! array_ops {
    () => {
        $crate::Op::Const(_)
            | $crate::Op::Unary(_)
            | $crate::Op::Binary(_)
            | $crate::Op::Select
            | $crate::Op::MulAdd { .. }
            | $crate::Op::Broadcast
            | $crate::Op::Reshape
            | $crate::Op::Transpose { .. }
            | $crate::Op::Window { .. }
            | $crate::Op::Slice(_)
            | $crate::Op::Update { .. }
            | $crate::Op::Gather { .. }
            | $crate::Op::Scatter { .. }
            | $crate::Op::Reduce { .. }
            | $crate::Op::Cumsum { .. }
            | $crate::Op::Tridiagonal { .. }
            | $crate::Op::StopGradient
            | $crate::stack_ops!()
            | $crate::frame_ops!()
    };
}

/// The array operations by which a whole-grid program leaves its fields, and comes back.
#[macro_export]
macro_rules! frame_ops {
    () => {
        $crate::Op::Total | $crate::Op::Sample { .. } | $crate::Op::Spread { .. }
    };
}

/// The array operations that make and read stacks. Only differentiation writes them.
#[macro_export]
macro_rules! stack_ops {
    () => {
        $crate::Op::EmptyStack | $crate::Op::Push | $crate::Op::Row
    };
}

/// The operations that add to a job's results, fail it, or state a fact. They have no outputs.
#[macro_export]
macro_rules! result_ops {
    () => {
        $crate::Op::AddGradient { .. }
            | $crate::Op::AddMisfit
            | $crate::Op::Record { .. }
            | $crate::Op::Check { .. }
            | $crate::Op::CountKinks
            | $crate::Op::FixedPoint { .. }
            | $crate::Op::AssumeEqual(_)
    };
}

/// The operations that communicate.
#[macro_export]
macro_rules! message_ops {
    () => {
        $crate::Op::Send(_)
            | $crate::Op::Post { .. }
            | $crate::Op::Wait(_)
            | $crate::Op::Choose { .. }
            | $crate::Op::Probe { .. }
            | $crate::Op::StartSum { .. }
            | $crate::Op::FinishSum { .. }
            | $crate::Op::SendAdjoint
            | $crate::Op::ReceiveAdjoint
            | $crate::Op::ReverseSums { .. }
    };
}

/// Branches, loops and custom rules.
#[macro_export]
macro_rules! control_ops {
    () => {
        $crate::Op::When { .. }
            | $crate::Op::Repeat { .. }
            | $crate::Op::TimeLoop { .. }
            | $crate::Op::Custom { .. }
    };
}

/// The operations that need a running rank: all but the array operations and `Fused`.
#[macro_export]
macro_rules! impure_ops {
    () => {
        $crate::Op::Step
            | $crate::Op::Read { .. }
            | $crate::result_ops!()
            | $crate::message_ops!()
            | $crate::control_ops!()
    };
}
