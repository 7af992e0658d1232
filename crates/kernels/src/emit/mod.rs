//! Writes a scheduled kernel as Rust. Only numbers and our own names reach the text.
//!
//! A rank's kernel works on its arrays where they lie (`direct`). One on a block's fields is only its
//! stages (`rows`). Both take a vector's statements from `body`.

/// Appends a formatted line.
macro_rules! line {
    ($text:expr, $($format:tt)*) => {{
        let line = format!($($format)*);
        $text.push_str(&line);
        $text.push('\n');
    }};
}

mod body;
pub mod direct;
pub mod rows;

/// The lanes of the widest vector, which scratch memory is sized and aligned for.
pub const WIDEST: usize = 8;

pub const PARAMETERS: &str = "arrays: *const *mut f64, scratch: *mut f64, numbers: *const f64";

/// A walk is also told which share of how many it does. A share has a run of the walk's turns.
pub const SHARE: &str = "nth: isize, shares: isize";

/// How many turns early a share starts, to fill the rings of tasks with these leads.
fn warm_up(graph: &crate::graph::Graph, leads: impl Iterator<Item = i32> + Clone) -> i32 {
    graph.reach(0)[0] as i32 + leads.clone().max().unwrap_or(0) - leads.min().unwrap_or(0)
}

/// A kernel's items, and the scratch memory that they use. `walk` performs it.
pub struct Code {
    pub text: String,
    /// The scratch memory is so many elements, and so many lines that are each a pitch long.
    elements: usize,
    lines: usize,
    /// The most shares that are worth their overlap.
    pub most_shares: usize,
}

impl Code {
    pub fn scratch(&self, numbers: &[f64]) -> usize {
        WIDEST + self.elements + self.lines * numbers[2] as usize
    }
}

/// An item's place in a list, which gains it if it is new.
fn position<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|known| *known == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

/// Each of a call's numbers as an expression. Those that all calls share are built in.
fn number_texts(numbers: &[Option<f64>]) -> Vec<String> {
    let text = |(index, number): (usize, &Option<f64>)| match number {
        Some(number) => format!("f64::from_bits({:#x})", number.to_bits()),
        None => format!("*numbers.add({index})"),
    };
    numbers.iter().enumerate().map(text).collect()
}
