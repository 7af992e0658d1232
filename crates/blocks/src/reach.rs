//! Bounds how far a sweep will reach while it is being queued, so that it ends within the halo.

use crate::margin::Margin;
use ebbtide_kernels::rows::{GROUP, Place, RowKernel};
use rustc_hash::FxHashMap;

/// What one cell of a kernel's output needs.
#[derive(Default)]
pub struct Reach {
    /// Of each field among its arguments, by position.
    inputs: FxHashMap<usize, Margin>,
    /// Of anything, temporaries too.
    widest: Margin,
}

impl Reach {
    /// By output.
    pub fn of(kernel: &RowKernel) -> FxHashMap<usize, Self> {
        let mut reaches = FxHashMap::<usize, Self>::default();
        for form in [&kernel.exact].into_iter().chain(&kernel.quick) {
            let links = || form.stages.iter().rev().flat_map(|stage| &stage.links);
            for link in links() {
                if let Place::Output(output) = link.written {
                    reaches.entry(output).or_default();
                }
            }
            for (&output, reach) in &mut reaches {
                let mut needed = FxHashMap::from_iter([(Place::Output(output), Margin::default())]);
                for link in links() {
                    let Some(&written) = needed.get(&link.written) else { continue };
                    needed.entry(link.read).or_default().cover(written, link.offset);
                    reach.widest.cover(written, link.offset);
                    if let Place::Input(input) = link.read {
                        reach.inputs.entry(input).or_default().cover(written, link.offset);
                    }
                }
            }
        }
        reaches
    }

    /// Back to the start of the sweep, given the same for each argument.
    pub fn after(&self, before: impl Fn(usize) -> Margin) -> Margin {
        let through = |(&input, &own): (&usize, &Margin)| own + before(input);
        self.inputs.iter().map(through).fold(self.widest, Margin::max)
    }
}

/// The cells that blocks must hold beyond their own to run these kernels.
pub fn halo_depth<'a>(kernels: impl IntoIterator<Item = &'a RowKernel>) -> usize {
    let reaches = kernels.into_iter().flat_map(|kernel| Reach::of(kernel).into_values());
    reaches.map(|reach| reach.widest.widest() as usize).fold(GROUP, usize::max)
}
