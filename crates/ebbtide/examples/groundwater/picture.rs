use crate::island::Island;

/// An SVG map of a value on each triangle, red if positive and blue if negative. Large dots are
/// wells, and small ones boreholes.
pub fn map(island: &Island, values: &[f64]) -> String {
    let greatest = |most: f64, x: &f64| most.max(x.abs());
    let (scale, reach) =
        (values.iter().fold(0.0, greatest), island.nodes.iter().flatten().fold(0.0, greatest));
    let frame = format!("{0} {0} {1} {1}", -reach, 2.0 * reach);
    let mut svg = format!(r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="{frame}">"#);
    for (corners, value) in island.triangles.iter().zip(values) {
        let points =
            corners.map(|node| island.nodes[node]).map(|[x, y]| format!("{x:.2},{:.2}", -y));
        let (hue, lightness) =
            (if *value > 0.0 { 5 } else { 215 }, 100.0 - 60.0 * (value.abs() / scale).sqrt());
        svg += &format!(
            r#"<polygon points="{}" fill="hsl({hue},70%,{lightness:.0}%)" stroke="grey" stroke-width="0.02"/>"#,
            points.join(" ")
        );
    }
    for (marks, radius) in [(&island.wells, 0.3), (&island.boreholes, 0.12)] {
        for ([x, y], _) in island.nodes.iter().zip(marks).filter(|(_, mark)| **mark > 0.0) {
            svg += &format!(r#"<circle cx="{x:.2}" cy="{:.2}" r="{radius}"/>"#, -y);
        }
    }
    svg + "</svg>\n"
}
