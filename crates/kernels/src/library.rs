//! Loads compiled kernels and calls them.

use crate::emit::WIDEST;
use crate::rows::{Lanes, RowEntry, RowForm, RowKernel};
use crate::source::{Exports, Sharing, Variants};
use crate::{Binary, Error, Isa, Verdict};
use ebbtide_ir::sharing::{Share, Shared, share_out};
use ebbtide_ir::{Array, Fused, SLACK};
use smallvec::SmallVec;
use std::cell::{Cell, RefCell};
use std::io::Write;
use std::path::Path;
use std::sync::Mutex;

/// The most scratch memory that a thread keeps for itself, in elements. More is a rank's to give.
pub const OWN_SCRATCH: usize = 128 << 10;

/// Takes the arguments then the outputs, scratch memory, the call's numbers, and which share of how many.
type Entry = unsafe extern "C" fn(*const *mut f64, *mut f64, *const f64, usize, usize) -> Verdict;

/// Does a share of a call, in this scratch memory. A kernel that is too small to share does all of it.
pub type Form<'a> = dyn Fn(&mut [f64], Share) -> Verdict + Sync + 'a;

type StageFinder = unsafe extern "C" fn(usize) -> RowEntry;

#[derive(Debug)]
enum Kernel {
    /// Its quick and guarded forms. It has at least one.
    Whole([Option<Entry>; 2], Sharing),
    /// The stages of its exact and quick forms.
    Rows(RowKernel, [Vec<RowEntry>; 2]),
    Product(Isa),
}

#[derive(Debug, Default)]
pub struct Library {
    kernels: Vec<Kernel>,
    /// Those of its row kernels.
    pub lanes: Lanes,
    _loaded: Option<libloading::Library>,
}

impl Binary {
    /// `dir` holds the code for a moment, and must allow programs to run from it.
    pub fn load(&self, dir: &Path) -> Result<Library, Error> {
        if self.isa > Isa::best() {
            return Err(Error::Processor(self.isa));
        } else if self.kernels.is_empty() {
            return Ok(Library::default());
        }
        let failed = |source| Error::Io { path: dir.into(), source };
        let mut file = tempfile::Builder::new().rand_bytes(16).tempfile_in(dir).map_err(failed)?;
        file.write_all(&self.object).map_err(failed)?;
        // SAFETY: `Source::build` made this library, and it has no initialisers.
        let loaded = unsafe { libloading::Library::new(file.path()) }?;
        let kernel = |(index, exports): (usize, &Exports)| {
            let name = |item: &str| format!("kernels::job{}::kernel{index}::{item}", self.job);
            // SAFETY: generated functions have these signatures, and `loaded` outlives them.
            unsafe { Kernel::find(&loaded, name, exports, self.isa) }
        };
        let kernels = self.kernels.iter().enumerate().map(kernel).collect::<Result<_, _>>()?;
        Ok(Library { kernels, lanes: self.isa.lanes(), _loaded: Some(loaded) })
    }
}

impl Kernel {
    unsafe fn find(
        loaded: &libloading::Library,
        name: impl Fn(&str) -> String,
        exports: &Exports,
        isa: Isa,
    ) -> Result<Self, Error> {
        let entry = |wanted: bool, form: &str| {
            // SAFETY: the caller vouches for the library.
            let symbol = wanted.then(|| unsafe { loaded.get::<Entry>(name(form).as_str()) });
            symbol.transpose().map(|symbol| symbol.map(|symbol| *symbol))
        };
        let stages = |item: &str, form: &RowForm| -> Result<Vec<RowEntry>, Error> {
            // SAFETY: as above, and the form has each of these stages.
            unsafe {
                let stage = loaded.get::<StageFinder>(name(item).as_str())?;
                Ok((0..form.stages.len()).map(|index| stage(index)).collect())
            }
        };
        Ok(match exports {
            Exports::Product => Self::Product(isa),
            Exports::Whole(Variants { quick, guarded }, sharing) => {
                Self::Whole([entry(*quick, "quick")?, entry(*guarded, "guarded")?], *sharing)
            }
            Exports::Rows(kernel) => {
                let exact = stages("exact", &kernel.exact)?;
                let quick = kernel.quick.as_ref().map(|form| stages("quick", form)).transpose()?;
                let quick = quick.unwrap_or_else(|| exact.clone());
                Self::Rows(kernel.clone(), [exact, quick])
            }
        })
    }
}

impl Library {
    /// `None` unless the kernel is on a block's fields.
    pub fn row_kernel(&self, kernel: u32) -> Option<&RowKernel> {
        match &self.kernels[kernel as usize] {
            Kernel::Rows(kernel, _) => Some(kernel),
            Kernel::Whole(..) | Kernel::Product(_) => None,
        }
    }

    /// It is valid while the library lives. The exact form stands in for a missing quick one.
    pub fn row_entry(&self, kernel: u32, is_quick: bool, stage: usize) -> RowEntry {
        let Kernel::Rows(_, entries) = &self.kernels[kernel as usize] else {
            panic!("kernel {kernel} is not on fields")
        };
        entries[usize::from(is_quick)][stage]
    }

    /// Performs a call from the sweeps that this library was made for.
    /// The caller keeps `careful` for the instruction, starting from false: it
    /// saves trying the quick form again where that has already failed.
    /// Other threads help only as far as `lent_bytes` gives them scratch memory.
    pub fn run(
        &self,
        call: &Fused,
        args: &[&Array],
        outs: &mut [Array],
        careful: &mut bool,
        lent_bytes: usize,
    ) -> Verdict {
        let most = match call.scratch {
            ..=OWN_SCRATCH => usize::MAX,
            len => 1 + lent_bytes / Array::footprint(len),
        };
        self.run_by(call, args, outs, careful, |form| {
            let Kernel::Whole(_, sharing) = self.kernels[call.kernel as usize] else {
                unreachable!()
            };
            let size = (call.numbers[0] * call.numbers[1]) as usize * sharing.column_size;
            let worst = Mutex::new(Verdict::Finite);
            share_out(size, sharing.most.min(most), |share| {
                let verdict = with_scratch(call, |scratch| form(scratch, share));
                if verdict != Verdict::Finite {
                    let mut worst = worst.lock().unwrap();
                    *worst = verdict.max(*worst);
                }
            });
            worst.into_inner().unwrap()
        })
    }

    /// The same, given a way to do all the shares of one form, which gives their worst verdict.
    /// Two forms may cut their shares in different places.
    pub fn run_by(
        &self,
        call: &Fused,
        args: &[&Array],
        outs: &mut [Array],
        careful: &mut bool,
        in_shares: impl Fn(&Form) -> Verdict,
    ) -> Verdict {
        let lengths = args.iter().map(|arg| arg.len()).chain(outs.iter().map(|out| out.len()));
        assert!(lengths.eq(call.lengths.iter().copied()));
        if let Kernel::Product(isa) = self.kernels[call.kernel as usize] {
            let (factors, out) = ([&args[0][..], &args[1][..]], outs[0].make_mut());
            return with_scratch(call, |scratch| {
                crate::product::perform(isa, &call.numbers, factors, out, scratch, careful)
            });
        }
        let mut copies = COPIES.take();
        let inputs = with_slack(args, &mut copies);
        let mut arrays: SmallVec<[_; 64]> =
            inputs.chain(outs.iter_mut().map(|out| out.make_mut().as_mut_ptr())).collect();
        let (arrays, numbers) = (Shared(arrays.as_mut_ptr()), &call.numbers);
        let perform = |entry: Entry| {
            in_shares(&|scratch, Share { nth, count }| {
                assert!(scratch.len() >= call.scratch && nth < count);
                let scratch = scratch.as_mut_ptr();
                let scratch = scratch.wrapping_add(scratch.align_offset(WIDEST * size_of::<f64>()));
                // SAFETY: the arrays have the lengths that the kernel was cut for. It writes only within
                // its share of the outputs and the scratch memory, and reads no further than the inputs' slack.
                unsafe { entry(arrays.get(), scratch, numbers.as_ptr(), nth, count) }
            })
        };

        let Kernel::Whole([quick, guarded], _) = self.kernels[call.kernel as usize] else {
            panic!("kernel {} runs only on a block", call.kernel)
        };
        let verdict = quick.filter(|_| !*careful).map(perform);
        let verdict = match (verdict, guarded) {
            (None | Some(Verdict::NotFinite), Some(guarded)) => {
                *careful = true;
                perform(guarded)
            }
            _ => verdict.expect("a kernel with no guarded form is never careful"),
        };
        COPIES.set(copies);
        verdict
    }
}

fn with_scratch<T>(call: &Fused, work: impl FnOnce(&mut [f64]) -> T) -> T {
    if call.scratch > OWN_SCRATCH {
        return work(Array::scratch(call.scratch).make_mut());
    }
    SCRATCH.with_borrow_mut(|scratch| {
        if scratch.len() < call.scratch {
            *scratch = vec![0.0; call.scratch];
        }
        work(scratch)
    })
}

thread_local! {
    /// Kernels' working memory belongs to the thread, so that it stays in the cache.
    static SCRATCH: RefCell<Vec<f64>> = const { RefCell::new(Vec::new()) };
    static COPIES: Cell<Vec<f64>> = const { Cell::new(Vec::new()) };
}

/// Where each argument starts. Those without slack of their own are copied to where they have some.
fn with_slack<'a>(args: &'a [&Array], copies: &'a mut Vec<f64>) -> impl Iterator<Item = *mut f64> {
    copies.clear();
    copies.extend([0.0; SLACK]);
    let short = args.iter().filter(|arg| arg.as_padded_ptr().is_none());
    short.for_each(|arg| copies.extend_from_slice(arg));
    copies.extend([0.0; SLACK]);
    let mut next = copies.as_ptr().wrapping_add(SLACK);
    args.iter().map(move |arg| {
        let copy = || {
            let after = next.wrapping_add(arg.len());
            std::mem::replace(&mut next, after)
        };
        arg.as_padded_ptr().unwrap_or_else(copy).cast_mut()
    })
}
