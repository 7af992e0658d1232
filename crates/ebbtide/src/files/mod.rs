//! The files that the client reads and writes itself.

mod earlier;
pub mod npz;
mod requirements;
mod variable;
mod whole;

pub(crate) use earlier::check_unread;
pub use earlier::{Output, is_vacant};
pub use variable::{Values, Variable, name_axes};
pub use whole::{Reservation, is_zarr_store, replace_whole, write_whole};

/// Whether it names inputs that only Python can reach, as `s3://bucket/sea.nc` does.
pub fn is_url(place: &std::path::Path) -> bool {
    let scheme = place.to_str().and_then(|text| Some(text.split_once("://")?.0));
    scheme.is_some_and(|scheme| {
        scheme.starts_with(|c: char| c.is_ascii_alphabetic())
            && scheme.chars().all(|c| c.is_ascii_alphanumeric() || "+.-".contains(c))
    })
}
