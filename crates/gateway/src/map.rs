//! An array, made small enough to draw.

use ebbtide_protocol::{Error, Result};
use serde::Serialize;

/// The most cells along an axis.
const SIDE: usize = 256;

/// One layer of an array: its last two axes. All other axes together count the layers.
#[derive(Debug, Serialize)]
pub struct Map<'a> {
    name: &'a str,
    shape: &'a [usize],
    layer: usize,
    layers: usize,
    least: f64,
    greatest: f64,
    rows: usize,
    columns: usize,
    /// The rows and columns of the array that make one cell.
    block: [usize; 2],
    /// Row by row, the mean of each block's elements that are not zero. So land is blank, and does
    /// not bleach the coast.
    cells: Vec<Option<f64>>,
}

impl<'a> Map<'a> {
    /// `read` gives one row at a time, from the number of its first element.
    pub fn new(
        name: &'a str,
        shape: &'a [usize],
        layer: usize,
        mut read: impl FnMut(usize, &mut [f64]) -> Result<()>,
    ) -> Result<Self> {
        let mut axes = shape.iter().rev().copied();
        let (width, height) = (axes.next().unwrap_or(1), axes.next().unwrap_or(1));
        let layers: usize = axes.product();
        if layer >= layers.max(1) {
            return Err(Error::Rejected(format!("`{name}` has {layers} layers, counted from 0")));
        }
        let block = [height, width].map(|extent| extent.div_ceil(SIDE).max(1));
        let (rows, columns) = (height.div_ceil(block[0]), width.div_ceil(block[1]));
        let mut sums = vec![(0.0, 0_u32); rows * columns];
        let (mut line, mut least, mut greatest) = (vec![0.0; width], None, None);
        for row in 0..if shape.contains(&0) { 0 } else { height } {
            read((layer * height + row) * width, &mut line)?;
            least = line.iter().copied().chain(least).reduce(f64::min);
            greatest = line.iter().copied().chain(greatest).reduce(f64::max);
            let sums = &mut sums[row / block[0] * columns..];
            for ((sum, count), run) in sums.iter_mut().zip(line.chunks(block[1])) {
                *sum += run.iter().sum::<f64>();
                *count += run.iter().filter(|&&x| x != 0.0).count() as u32;
            }
        }
        let mean = |(sum, count): (f64, u32)| (count > 0).then(|| sum / f64::from(count));
        Ok(Self {
            name,
            shape,
            layer,
            layers,
            least: least.unwrap_or(0.0),
            greatest: greatest.unwrap_or(0.0),
            rows,
            columns,
            block,
            cells: sums.into_iter().map(mean).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw(shape: &[usize], layer: usize, element: impl Fn(usize) -> f64) -> Result<Map<'_>> {
        let all = Vec::from_iter((0..shape.iter().product()).map(element));
        Map::new("x", shape, layer, |start, row| {
            row.copy_from_slice(&all[start..][..row.len()]);
            Ok(())
        })
    }

    #[test]
    fn a_block_is_the_mean_of_what_is_not_land() {
        // The first three columns are land, and the last blocks of both axes are short.
        let (height, width) = (601, 301);
        let (shape, element) = ([2, height, width], |i: usize| match i % width {
            ..3 => 0.0,
            _ => (i / width) as f64,
        });
        let map = draw(&shape, 1, element).unwrap();
        assert_eq!((map.rows, map.columns, map.block, map.layers), (201, 151, [3, 2], 2));
        assert_eq!(map.cells[..3], [None, Some(602.0), Some(602.0)]);
        assert_eq!((map.cells.last(), map.least, map.greatest), (Some(&Some(1201.0)), 0.0, 1201.0));
        assert!(draw(&shape, 2, element).is_err());
    }

    #[test]
    fn any_shape_has_a_map() {
        let cells = |shape: &[usize]| draw(shape, 0, |_| 2.0).unwrap().cells;
        assert_eq!(cells(&[]), [Some(2.0)]);
        assert_eq!(cells(&[1000]), [Some(2.0); 250]);
        assert_eq!([cells(&[0]), cells(&[0, 3]), cells(&[0, 1, 1])], [vec![], vec![], vec![None]]);
    }
}
