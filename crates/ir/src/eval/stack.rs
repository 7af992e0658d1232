//! Stacks, which take time only for the rows that are written.
//!
//! An empty stack has no elements. Any other holds the length of its rows, the rows, and then zeros.
//! A row may be a stack itself, and so be shorter than the others. Zeros pad it.

use super::EvalError;
use crate::Array;

/// `most` is the greatest number of rows.
pub fn push(mut stack: Array, most: usize, index: f64, row: &[f64]) -> Result<Array, EvalError> {
    if !(0.0..most as f64).contains(&index) {
        return Err(EvalError::Index { index, extent: most });
    }
    let (index, old) = (index as usize, row_len(&stack));
    let len = old.max(row.len());
    if len > old || stack.len() < 1 + (index + 1) * len {
        // Halving from the top keeps all the smaller blocks together near the size of the last.
        let halves = std::iter::successors(Some(most), |&n| (n > 1).then(|| n.div_ceil(2)));
        let rows = halves.take_while(|&rows| rows > index).last().unwrap_or(most);
        let mut grown = Array::filled(1 + rows * len, 0.0);
        let to = grown.make_mut();
        to[0] = len as f64;
        if old > 0 {
            let pairs = to[1..].chunks_mut(len).zip(stack[1..].chunks(old));
            pairs.for_each(|(to, from)| to[..old].copy_from_slice(from));
        }
        stack = grown;
    }
    stack.make_mut()[1 + index * len..][..row.len()].copy_from_slice(row);
    Ok(stack)
}

pub fn row(stack: &[f64], index: f64) -> Result<Array, EvalError> {
    let len = row_len(stack);
    if len == 0 {
        return Ok(Array::default());
    }
    let mut rows = stack[1..].chunks(len);
    let extent = rows.len();
    rows.nth(index as usize).map(Array::from).ok_or(EvalError::Index { index, extent })
}

fn row_len(stack: &[f64]) -> usize {
    stack.first().map_or(0, |&len| len as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(most: usize, rows: &[Array]) -> Array {
        let add =
            |stack, (index, row): (usize, &Array)| push(stack, most, index as f64, row).unwrap();
        rows.iter().enumerate().fold(Array::default(), add)
    }

    #[test]
    fn stacks_of_stacks_give_their_rows_back_and_stay_small() {
        let number = |outer: usize, inner: usize| Array::filled(3, (10 * outer + inner) as f64);
        let counts = [1, 0, 5, 2, 9];
        let inner =
            |outer: usize| of(1000, &Vec::from_iter((0..counts[outer]).map(|i| number(outer, i))));
        let stack = of(1000, &Vec::from_iter((0..counts.len()).map(inner)));
        assert!(stack.len() < 2 * 5 * 2 * 9 * 3, "{}", stack.len());
        for (outer, &count) in counts.iter().enumerate() {
            let inner = row(&stack, outer as f64).unwrap();
            (0..count).for_each(|i| assert_eq!(*row(&inner, i as f64).unwrap(), *number(outer, i)));
        }
        assert!(row(&stack, 999.0).is_err() && push(stack, 1000, 1000.0, &[]).is_err());
    }

    #[test]
    fn a_full_stack_fits_its_type() {
        for most in 1..40 {
            assert_eq!(of(most, &vec![Array::filled(2, 1.0); most]).len(), 1 + 2 * most);
        }
    }
}
