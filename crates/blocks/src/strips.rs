//! Writes the cells of one field in one patch into a message, and reads them again.
//!
//! Between machines a strip is predicted from those before it, since links are slower than cores.

use crate::margin::Margin;
use ebbtide_compression::{History, Recipe};
use ebbtide_ir::Array;
use rustc_hash::FxHashMap;

/// The strips of a patch that are likely to be of one field of the model.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Route {
    pub is_reverse: bool,
    pub layers: usize,
    /// The field's halo before and after.
    pub has: Margin,
    pub wants: Margin,
    /// Among those of a sweep that agree in all else.
    pub nth: usize,
}

/// Both ends of a patch keep the same.
#[derive(Default)]
pub struct Histories(FxHashMap<Route, History>);

impl Histories {
    /// Frees the strips that would only mislead the next ones, or that nothing follows.
    pub fn forget(&mut self, has_ended: impl Fn(&Route) -> bool) {
        self.0.iter_mut().filter(|(route, _)| has_ended(route)).for_each(|(_, past)| past.forget());
    }

    pub fn write(&mut self, route: Route, strip: Array, packs: bool, message: &mut Vec<u8>) {
        let mut packed = Vec::new();
        let (recipe, bytes) = if packs {
            let history = self.0.entry(route).or_default().resized(strip.len());
            let recipe = history.recipe_for(&strip);
            history.pack(recipe, strip, &mut packed);
            (Some(recipe), &packed[..])
        } else {
            (None, strip.as_bytes())
        };
        postcard::to_io(&(recipe, bytes.len()), &mut *message).expect("a vector can grow");
        message.extend_from_slice(bytes);
    }

    pub fn read(&mut self, route: Route, len: usize, message: &mut &[u8]) -> Option<Array> {
        let (recipe, count): (Option<Recipe>, usize);
        ((recipe, count), *message) = postcard::take_from_bytes(message).ok()?;
        let bytes = message.split_off(..count)?;
        if let Some(recipe) = recipe {
            return self.0.entry(route).or_default().unpack(len, recipe, bytes);
        }
        let mut strip = Array::scratch(len);
        let place: &mut [u8] = bytemuck::cast_slice_mut(strip.make_mut());
        (place.len() == count).then(|| place.copy_from_slice(bytes)).map(|()| strip)
    }
}
