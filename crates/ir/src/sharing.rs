//! Lets one large operation use the threads that have no rank to run.
//!
//! Shares write different elements, or add exactly, so their number changes no bit.

use crate::Threshold;
use smallvec::SmallVec;
use std::any::Any;
use std::cell::RefCell;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};

/// The least work for one thread, in elements that are copied. It takes about ten microseconds.
pub const LEAST_SHARE: Threshold = Threshold(24 << 10);

/// The threads that one may call on.
pub trait Crew {
    /// Reserves some that are idle. Each is then handed a chore, and dismissed once that is done.
    fn recruit(&self, most: usize) -> Vec<usize>;
    fn hand(&self, thread: usize, chore: Chore);
    fn dismiss(&self, thread: usize);
}

thread_local! {
    static CREW: RefCell<Option<Arc<dyn Crew>>> = const { RefCell::new(None) };
}

/// Lets this thread call on a crew from now on.
pub fn join(crew: Arc<dyn Crew>) {
    CREW.set(Some(crew));
}

#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub nth: usize,
    pub count: usize,
}

impl Share {
    pub const WHOLE: Self = Self { nth: 0, count: 1 };

    pub fn of(self, len: usize) -> Range<usize> {
        len * self.nth / self.count..len * (self.nth + 1) / self.count
    }
}

type Work<'a> = dyn Fn(Share) + Sync + 'a;

struct Operation {
    /// It is valid until no share is `left`.
    work: *const Work<'static>,
    is_taken: Vec<AtomicBool>,
    left: AtomicUsize,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
}

// SAFETY: its pointer stands for a shared reference to something that is `Sync`.
unsafe impl Send for Operation {}
// SAFETY: as above.
unsafe impl Sync for Operation {}

/// One share. It may be performed late or never, since the thread that asked then does it itself.
pub struct Chore(Arc<Operation>, usize);

impl Chore {
    pub fn perform(self) {
        let (Operation { work, is_taken, left, panic }, nth) = (&*self.0, self.1);
        if is_taken[nth].swap(true, Relaxed) {
            return;
        }
        // SAFETY: this share is still left.
        let (work, share) = (unsafe { &**work }, Share { nth, count: is_taken.len() });
        if let Err(cause) = catch_unwind(AssertUnwindSafe(|| work(share))) {
            *panic.lock().unwrap() = Some(cause);
        }
        left.fetch_sub(1, Release);
    }
}

/// Does work of this `size` in at `most` so many shares.
#[inline]
pub fn share_out(size: usize, most: usize, work: impl Fn(Share) + Sync) {
    match most.min(size / LEAST_SHARE.get()) {
        ..=1 => work(Share::WHOLE),
        most => with_crew(most, &work),
    }
}

fn with_crew(most: usize, work: &Work) {
    let crew = CREW.with_borrow(Clone::clone);
    let helpers = crew.as_ref().map(|crew| crew.recruit(most - 1)).unwrap_or_default();
    let (Some(crew), count @ 2..) = (crew, 1 + helpers.len()) else { return work(Share::WHOLE) };
    let operation = Arc::new(Operation {
        // SAFETY: this returns only once no share is left.
        work: unsafe { std::mem::transmute::<*const Work<'_>, *const Work<'static>>(work) },
        is_taken: (0..count).map(|_| false.into()).collect(),
        left: count.into(),
        panic: Mutex::default(),
    });
    let chore = |nth| Chore(operation.clone(), nth);
    helpers.iter().zip(1..).for_each(|(&thread, nth)| crew.hand(thread, chore(nth)));
    // The last to be called is the likeliest not to have begun.
    [0].into_iter().chain((1..count).rev()).for_each(|nth| chore(nth).perform());
    while operation.left.load(Acquire) > 0 {
        std::thread::yield_now();
    }
    helpers.into_iter().for_each(|thread| crew.dismiss(thread));
    if let Some(cause) = operation.panic.lock().unwrap().take() {
        resume_unwind(cause);
    }
}

/// The same for work on so many `items`, each of which writes `out` from its `start` to the next's.
/// A share gets its items, where its part of `out` starts, and that part. Gives their results in order.
#[inline]
pub fn share_items<T: Send>(
    size: usize,
    (out, items): (&mut [f64], usize),
    start: impl Fn(usize) -> usize + Sync,
    work: impl Fn(Range<usize>, usize, &mut [f64]) -> T + Sync,
) -> SmallVec<[T; 1]> {
    if size < 2 * LEAST_SHARE.get() {
        return [work(0..items, 0, out)].into();
    }
    let (len, out, results) = (out.len(), Shared(out.as_mut_ptr()), Mutex::new(Vec::new()));
    share_out(size, items, |share| {
        let own = share.of(items);
        let first = if own.start == 0 { 0 } else { start(own.start) };
        let end = if own.end == items { len } else { start(own.end) };
        assert!(first <= end && end <= len);
        // SAFETY: each share's part ends where the next one's begins.
        let part = unsafe { std::slice::from_raw_parts_mut(out.get().add(first), end - first) };
        let result = work(own, first, part);
        results.lock().unwrap().push((share.nth, result));
    });
    let mut results = results.into_inner().unwrap();
    results.sort_by_key(|&(nth, _)| nth);
    results.into_iter().map(|(_, result)| result).collect()
}

/// A pointer through which shares write different elements.
pub struct Shared<T>(pub *mut T);

// SAFETY: whoever follows the pointer vouches for that.
unsafe impl<T> Sync for Shared<T> {}

impl<T> Shared<T> {
    pub fn get(&self) -> *mut T {
        self.0
    }
}
