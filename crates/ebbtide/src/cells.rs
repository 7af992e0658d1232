//! A rank names a cell of its own array. A user knows the cells of the whole grid.

use crate::Program;
use ebbtide_runtime::ModelFailure;

/// Then come a grid's shape and its rank count. The note has each rank's rows and columns, as JSON.
const TILES: &str = "tiles of ";

/// Adds the grid's cell to a failure in a tile, or in a tile with a halo.
pub fn place(failure: &mut ModelFailure, program: &Program) {
    let grids = program.notes.iter().filter_map(|(name, tiles)| {
        let [ny, nx, ranks] = numbers(name.strip_prefix(TILES)?.split_inclusive(')').next()?)?[..]
        else {
            return None;
        };
        let tiles: Vec<[[i64; 2]; 2]> = serde_json::from_str(tiles).ok()?;
        let tile =
            tiles.get(failure.rank.0 as usize).filter(|_| ranks == program.ranks.len() as i64);
        in_grid(&failure.message, [ny, nx], *tile?)
    });
    let mut found = Vec::from_iter(grids);
    found.dedup();
    if let [[row, column]] = found[..] {
        failure.message += &format!(", which is row {row} and column {column} of the grid");
    }
}

fn in_grid(message: &str, grid: [i64; 2], tile: [[i64; 2]; 2]) -> Option<[i64; 2]> {
    let (birth, place) = message.rsplit_once(" in cell ")?;
    let (cell, shape) = place.split_once(" of an array of shape ")?;
    let [cell, shape] = [cell, shape].map(|text| numbers(text)?.last_chunk::<2>().copied());
    let (cell, shape) = (cell?, shape?);
    let halo_round = |[ny, nx]: [i64; 2]| {
        let more = shape[0] - ny;
        (more >= 0 && more % 2 == 0 && shape[1] - nx == more).then_some(more / 2)
    };
    // An input's cell is the grid's already, and so may be that of an array with the grid's shape.
    let is_of_input = birth.rsplit_once(" gave ")?.0.ends_with('`');
    let halo = halo_round(tile.map(|[start, end]| end - start));
    let halo = halo.filter(|_| !is_of_input && halo_round(grid).is_none())?;
    Some([0, 1].map(|axis| tile[axis][0] + cell[axis] - halo))
}

/// Those of a tuple, such as `(3, 4)`.
fn numbers(tuple: &str) -> Option<Vec<i64>> {
    let inside = tuple.strip_prefix('(')?.strip_suffix(')')?;
    inside.split_terminator(',').map(|number| number.trim().parse().ok()).collect()
}
