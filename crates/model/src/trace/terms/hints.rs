//! What the library knows of one rank's values beyond their instructions.

use ebbtide_ir::{Context, Site, Value};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Hints {
    /// The results that a collective call made the same on all its ranks.
    pub replicated: HashMap<Value, Context>,
    /// The terms that the model has said are this rank's own.
    pub own: HashSet<Value>,
    /// What the rank gave to each sum or gather, and where.
    pub given: Vec<(Context, Value, Site)>,
    /// For the result of each, its place in `given`.
    pub pooled: HashMap<Value, usize>,
    /// The arrays that have cells which other ranks have too.
    pub overlapping: HashSet<Value>,
    /// The field that each padded one was exchanged from.
    pub exchanged: HashMap<Value, Value>,
    /// The tiles that a team has read, each with the team, the input and its record.
    pub team_reads: HashMap<Value, (Context, Arc<str>, Option<Value>)>,
    pub tiles: Vec<TileHint>,
    /// Whether `split` has given the rank a communicator.
    pub is_in_team: bool,
}

/// The rank's tile of a grid.
pub(crate) struct TileHint {
    pub shape: [usize; 2],
    /// Whether some of the grid's land belongs to no rank.
    pub lacks_land: bool,
    /// The input that marks the water.
    pub mask: Option<Arc<str>>,
}
