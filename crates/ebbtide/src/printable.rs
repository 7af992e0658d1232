//! Text that another user may have written, made safe for a terminal.

/// Spells control characters as JSON does, so that JSON keeps its meaning. Lines stay lines.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for c in text.chars() {
        let reorders = matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        match (c.is_control() && c != '\n') || reorders {
            true => shown += &format!("\\u{:04x}", c as u32),
            false => shown.push(c),
        }
    }
    shown
}

/// For a cell or a row, which must not be able to forge the next.
pub fn printable_line(text: &str) -> String {
    printable(&Vec::from_iter(text.lines().map(str::trim)).join(" "))
}
