//! An array as it is saved, with its labels.

pub struct Variable<'a> {
    pub name: String,
    pub values: Values<'a>,
    pub units: Option<String>,
    pub axes: Vec<String>,
}

pub enum Values<'a> {
    /// In row-major order.
    Doubles {
        shape: &'a [usize],
        elements: &'a [f64],
    },
    OnDisk(&'a crate::OnDisk),
    /// The bytes of an `.npy` file, for coordinates of other types, such as dates and names.
    Npy(&'a [u8]),
}

/// What a file with these `variables` calls the axes of one of them. Those with no name become its
/// own, and none may have a variable's name.
pub fn name_axes(variable: &str, axes: Vec<Option<String>>, variables: &[String]) -> Vec<String> {
    let name = |(index, axis): (usize, Option<String>)| match axis {
        None => format!("{variable}_dim_{index}"),
        Some(axis) if variables.contains(&axis) => format!("{axis}_axis"),
        Some(axis) => axis,
    };
    axes.into_iter().enumerate().map(name).collect()
}
