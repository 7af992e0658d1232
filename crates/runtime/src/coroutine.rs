//! Lets a simulation on one thread run a block, which waits for messages deep inside plain calls.
//!
//! The task gets a thread of its own, but that runs only while its poller waits, so nothing races.

use ebbtide_ir::Meter;
use std::cell::OnceCell;
use std::panic::resume_unwind;
use std::pin::{Pin, pin};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Context, Poll, Waker};
use std::thread::JoinHandle;

/// One side's ends of two channels, along which the turn passes with the task's meter.
struct Turns(Sender<Meter>, Receiver<Meter>);

impl Turns {
    /// Tells whether the other side has given the turn back.
    fn pass(&self) -> bool {
        self.0.send(Meter::default().install()).is_ok() && self.take()
    }

    fn take(&self) -> bool {
        self.1.recv().map(Meter::install).is_ok()
    }
}

thread_local! {
    static TURNS: OnceCell<Turns> = const { OnceCell::new() };
}

/// Returns when the task is next polled, or with `false` if it has been dropped.
pub fn suspend() -> bool {
    TURNS.with(|turns| turns.get().expect("only a coroutine suspends").pass())
}

/// It gives `None` if its task was dropped.
type Thread<T> = JoinHandle<Option<(T, Meter)>>;

pub struct Coroutine<T>(Option<(Turns, Thread<T>)>);

impl<T: Send + 'static> Coroutine<T> {
    pub fn new(task: impl Future<Output = T> + Send + 'static) -> Self {
        let ((resume, resumed), (give_back, given_back)) = (channel(), channel());
        let thread = std::thread::spawn(move || {
            let mut task = pin!(task);
            TURNS
                .with(|turns| turns.get_or_init(|| Turns(give_back, resumed)).take())
                .then_some(())?;
            loop {
                match task.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                    Poll::Ready(output) => return Some((output, Meter::default().install())),
                    Poll::Pending => suspend().then_some(())?,
                }
            }
        });
        Self(Some((Turns(resume, given_back), thread)))
    }
}

impl<T> Future for Coroutine<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<T> {
        let Some((_, thread)) = self.0.take_if(|(turns, _)| !turns.pass()) else {
            return Poll::Pending;
        };
        let ended = thread.join().unwrap_or_else(|panic| resume_unwind(panic));
        let (output, meter) = ended.expect("it was not dropped");
        meter.install();
        Poll::Ready(output)
    }
}

impl<T> Drop for Coroutine<T> {
    fn drop(&mut self) {
        if let Some((turns, thread)) = self.0.take() {
            drop(turns);
            _ = thread.join();
        }
    }
}
