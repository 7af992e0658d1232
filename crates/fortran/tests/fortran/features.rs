use crate::harness::*;

#[test]
fn each_feature_gives_the_values_and_slopes_of_gfortran() {
    if !has_gfortran() {
        return;
    }
    let files = [file("features.f90"), file("fixed.f")];
    let text = String::from_iter(
        files.iter().map(|path| std::fs::read_to_string(path).unwrap().to_lowercase()),
    );
    let names = Vec::from_iter(
        text.split("subroutine case_")
            .skip(1)
            .map(|rest| format!("case_{}", rest.split('(').next().unwrap())),
    );
    let options =
        Options { means_turns: true, most: vec![(String::new(), 12)], ..Options::default() };
    let mistakes =
        compare(&files, &names, &options, &|_| &[Mode::Traced, Mode::Known, Mode::Columns]);
    assert!(mistakes.is_empty(), "{}", mistakes.join("\n"));
}

/// The lines of the loops that run turn by turn.
fn unrolled(body: &str) -> Vec<String> {
    let head = "subroutine f(x, y); real(8) :: x(8, 8), y(8, 50), s, w(2), row(8); n = 8";
    let text = format!(
        "subroutine g(x, y); real(8) :: x(64), y(400); call f(x, y); end; {head}\n{body}\nend"
    );
    let source = Arc::new(Source::parse("t.f90", text, &Reading::default()).unwrap());
    let (.., loops) = run_case(&source, &Options::default(), "g", Mode::Traced).unwrap();
    loops.iter().map(|each| each.split(':').nth(1).unwrap().into()).collect()
}

#[test]
fn only_loops_that_carry_something_are_unrolled() {
    let nest = |body: &str| {
        unrolled(&format!(
            "s = 0; m = 0; do j = 2, n\ndo i = 2, n\n{body}\nend do; end do; y(1, 1) = s"
        ))
    };
    let none: [&str; 0] = [];
    assert_eq!(nest("w(1) = x(i, j); w(2) = x(i - 1, j - 1); y(i, j) = w(1) * w(2)"), none);
    assert_eq!(nest("if (x(i, j) > 0) s = s + x(i, j)"), none);
    assert_eq!(nest("if (x(i, j) < s) s = x(i, j)"), none);
    assert_eq!(nest("if (x(i, j) > 0) w(1) = x(1, j); if (x(i, j) > 0) y(i, j) = w(1)"), none);
    assert_eq!(nest("row(i) = x(i, j); if (x(i, j) > 0) cycle; y(i, j) = row(i)"), none);
    assert_eq!(nest("k = i; if (x(i, j) > 0) k = i - 1; y(i, j) = x(k, j)"), none);
    assert_eq!(nest("y(i, j) = y(i, j) - x(i, j); y(i - 1, j) = y(i - 1, j) + x(i, j)"), none);
    assert_eq!(nest("k = mod(i * j, 7) + 1; y(k, 2) = y(k, 2) + x(i, j)"), none);
    assert_eq!(nest("if (i > j) cycle; m = m + 1; y(2, m) = x(i, j)"), none);
    assert_eq!(nest("y(i, j) = 2; if (x(i, j) > 0) y(i - 1, j + 1) = 2"), none);
    assert_eq!(nest("y(i, j) = y(i, j - 1) + x(i, j)"), ["2"]);
    assert_eq!(nest("y(i, j) = y(i - 1, j - 1) + x(i, j)"), ["3"]);
    assert_eq!(nest("y(i, j) = y(i - 1, j) + x(i, j)"), ["3"]);
}

#[test]
fn a_sweep_from_cell_to_cell_takes_work_in_proportion_to_its_cells() {
    let text = "subroutine f(x, y); real(8) :: x(64), y(400), h(0:49, 0:49)
        h = x(1)
        do j = 1, 48; do i = 1, 48; h(i, j) = (h(i - 1, j) + h(i, j - 1) + h(i + 1, j)) / 3; end do; end do
        y(1) = h(48, 48); end";
    let source = Arc::new(Source::parse("t.f90", text, &Reading::default()).unwrap());
    let options = Options { most_statements: 100_000, ..Options::default() };
    let (y, gradient, _) = run_case(&source, &options, "f", Mode::Traced).unwrap();
    assert!(y[0] != 0.0 && is_close(gradient[0], 1.0, 1e-12));
}
