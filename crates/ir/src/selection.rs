//! Moves elements between a global array and the dense part of it that a selection names.

use crate::Pick;

/// Calls `visit(global start, local start, length)` for each run of elements that is contiguous in
/// both the global array and the selected part, in the part's order.
pub fn selection_runs(shape: &[usize], picks: &[Pick], mut visit: impl FnMut(usize, usize, usize)) {
    if picks.iter().any(|pick| pick.count() == 0) {
        return;
    }
    // Trailing axes that are taken whole, and one more that is taken in a piece, make one run.
    let (mut axes, mut stride, mut start, mut len) = (picks.len(), 1, 0, 1);
    while let Some(Pick::Span(span)) = picks[..axes].last()
        && span.step == 1
        && len == stride
    {
        axes -= 1;
        (start, len, stride) = (span.start * stride, span.len * stride, shape[axes] * stride);
    }
    let mut local = 0;
    each_index(&shape[..axes], &picks[..axes], 0, &mut |index| {
        visit(index * stride + start, local, len);
        local += len;
    });
}

fn each_index(shape: &[usize], picks: &[Pick], outer: usize, visit: &mut impl FnMut(usize)) {
    let Some((pick, inner)) = picks.split_first() else { return visit(outer) };
    for position in 0..pick.count() {
        each_index(&shape[1..], inner, outer * shape[0] + pick.index(position), visit);
    }
}

/// `global[picks] = part`. Where an index repeats, the last wins.
pub fn write_selected(global: &mut [f64], shape: &[usize], picks: &[Pick], part: &[f64]) {
    selection_runs(shape, picks, |far, near, len| {
        global[far..][..len].copy_from_slice(&part[near..][..len]);
    });
}

/// `global[picks] += part`, in the part's order.
pub fn add_selected(global: &mut [f64], shape: &[usize], picks: &[Pick], part: &[f64]) {
    selection_runs(shape, picks, |far, near, len| {
        global[far..][..len].iter_mut().zip(&part[near..]).for_each(|(sum, x)| *sum += x);
    });
}
