//! What would otherwise be silently wrong is refused, or fails the job, at its line.

use crate::harness::*;

/// The body begins on line 2. Procedures may follow an `end`.
fn outcome(options: &Options, body: &str) -> Result<Vec<f64>, String> {
    let text = format!("subroutine f(x, y); real(8) :: x(64), y(400), t, a(4)\n{body}\nend");
    let source = Arc::new(Source::parse("t.f90", text, &Reading::default())?);
    run_case(&source, options, "f", Mode::Traced).map(|(y, ..)| y)
}

#[track_caller]
fn assert_refused(options: &Options, body: &str, words: &[&str]) {
    let message = outcome(options, body).map(|y| y[0]).expect_err(body);
    assert!(
        words.iter().all(|word| message.contains(word)),
        "{body}: {words:?} are not in: {message}"
    );
}

#[test]
fn each_danger_is_refused_at_its_line() {
    let cases: &[(&str, &[&str])] = &[
        ("if (t > 0) y = 1", &["t.f90:2", "`t`", "unset=0"]),
        ("a(1:3) = x(1:3)\ny(1) = max(0d0, sum(a))", &["`a`", "not been set"]),
        ("if (x(1) > 9) t = 1\nif (t > 0) y = x(1)", &["t.f90:3", "`t`"]),
        ("s = x(1)\ny = s", &["single precision at t.f90:2", "real=8"]),
        ("n = 2**30\nn = n * 2\ny = n", &["overflows at t.f90:3"]),
        ("n = 2**30 + int(x(1))\ny = n * 4", &["t.f90:3", "overflows"]),
        ("n = int(x(1))\ny = 1 / n", &["t.f90:3", "divided by zero"]),
        ("n = 64\ndo i = 1, n\ny(i) = x(i + 1)\nend do", &["t.f90:4", "`x`", "bounds 1:64"]),
        ("y = x(65 + int(x(1)))", &["t.f90:2", "bounds 1:64"]),
        ("y(1:3) = x(1:4)", &["t.f90:2", "shape"]),
        ("y(1:int(x(1))) = 1", &["t.f90:2", "must be known"]),
        ("if (x(1) < 9) stop", &["t.f90:2", "stops"]),
        (
            "integer, save :: calls = 0\ncalls = calls + 1\ny = calls",
            &["changes `calls`", "`after`"],
        ),
        (
            "logical g\nif (x(1) > 0 .and. g(t)) y = 1\nend\nlogical function g(t); real(8) t; t = 1; g = .true.",
            &["t.f90:3", "may skip"],
        ),
        (
            "call g(1.0)\nend\nsubroutine g(t); real(8) t",
            &["t.f90:4", "real(8)", "called from t.f90:2"],
        ),
        ("call g(a)\nend\nsubroutine g(t); real(8) t(5)", &["5 elements"]),
        (
            "t = 1\ndo i = 1, 20\nt = t / 2 + x(1)\nif (t > 0) exit\nend do\ny = t",
            &["slopes=\"turns\""],
        ),
        ("t = x(1)\ndo while (t < 5)\nt = t + 1\nend do", &["t.f90:3", "`most`"]),
        ("common /c/ t\nt = 1\ncall g\nend\nsubroutine g; common /c/ i, j; i = 1", &["COMMON /c/"]),
        ("equivalence (t, a(2))\nt = 1\nentry g(x)\nsync all", &["t.f90:2", "t.f90:4", "t.f90:5"]),
        (
            "real(8), pointer :: p(:); real(8), target :: u(2), v(2)\np => u\nif (x(1) > 0) p => v\np = 1",
            &["t.f90:5", "depends on the model's state"],
        ),
        ("use hdf5\ny = h5f_acc_rdonly_f", &["t.f90:3", "module `hdf5`"]),
        ("call random_number(t)", &["t.f90:2", "`random_number`"]),
        ("call cpu_time(t)\ny = t", &["clock that is read at t.f90:2"]),
        (
            "forall (i = 2:9)\nwhere (x(1:i) > 0)\ny(1:i) = 1\ny(1:i) = 2\nend where\nend forall",
            &["t.f90:3", "one assignment at a time"],
        ),
        ("where (x(1:4) > 9) a = sum(1 / int(x(1:4)))\ny(1) = 1", &["t.f90:2", "divided by zero"]),
        ("character(9) :: c = '1'\nread (c, '(i1 0)') n", &["t.f90:3", "format"]),
        ("character(9) :: c = '1'\nread (c, '(i0)') n", &["t.f90:3", "without a width"]),
        ("character(9) :: c = '1;2'\nread (c, *, iostat=i) n", &["t.f90:3", "semicolon"]),
        (
            "g(i) = 1\ncontains\nfunction g(i); real(8), pointer :: g; end function",
            &["t.f90:2", "`g` is not an array"],
        ),
        ("y = (1\ny = 1\ncall\ny = 2", &["t.f90:2"]),
    ];
    cases.iter().for_each(|(body, words)| assert_refused(&Options::default(), body, words));
}

#[test]
fn a_loop_needs_its_slopes_if_a_test_of_its_state_ends_it_or_skips_a_turn() {
    let ask = |body: &str, mode| {
        let text = format!(
            "subroutine f(x, y); real(8) :: x(64), y(400), t, r, low, h(21); logical :: done
            t = 2; low = 0; h = 2; k = 1; done = .false.; n = 20\n{}\ny(1) = t + h(k); end",
            body.replace("RESIDUAL", "r = t * t - 4 - x(1)").replace("STEP", "t - r / (2 * t)")
        );
        let source = Arc::new(Source::parse("t.f90", text, &Reading::default()).unwrap());
        let options = Options { most: vec![(String::new(), 20)], ..Options::default() };
        run_case(&source, &options, "f", mode).map(drop).map_err(|message| {
            assert!(
                message.contains("slopes=\"turns\"") && message.contains("t.f90:3"),
                "{message}"
            )
        })
    };
    let solvers = [
        "do i = 1, n; RESIDUAL; h(i + 1) = r; if (abs(r) < 1d-9) exit; t = STEP; end do",
        "do k = 1, n; r = h(k)**2 - 4 - x(1); if (abs(r) < 1d-9) exit; h(k + 1) = h(k) - r / 4; end do",
        "do i = 1, n; RESIDUAL; if (abs(r) > 1d-9) t = STEP; end do",
        "do i = 1, 5; RESIDUAL; t = merge(t, STEP, abs(r) < 1d-9); end do",
        "do i = 1, n; if (done) cycle; RESIDUAL; done = abs(r) < 1d-9; t = STEP; end do",
        "do i = 1, n; r = (low + t) / 2; if (r * r > 2 + x(1)) then; t = r; else; low = r; end if; end do",
        "do i = 1, n; do j = 1, n; r = h(j)**2 - 4 - x(j); if (abs(r) > 1d-9) h(j) = h(j) - r / 4; end do; end do",
        "do i = 1, 5; RESIDUAL; t = t - merge(0, 1, abs(r) < 1d-9) * r / (2 * t); end do",
        "do i = 1, 5; RESIDUAL; t = t - (1 - merge(1d0, 0d0, abs(r) < 1d-9)) * r / 4; end do",
        "do i = 1, n; RESIDUAL; t = t - sign(0.5d0**i, r); end do",
        "do i = 1, n; RESIDUAL; if (r > 0) then; t = t - 0.5d0**i; else; t = t + 0.5d0**i; end if; end do",
        "do i = 1, 5; RESIDUAL; low = t; if (abs(r) > 1d-9) low = STEP; t = low; end do",
        "do i = 1, n; h(i + 1) = t; if (done) exit; RESIDUAL; t = STEP; done = abs(r) < 1d-9; end do",
        "t = 3 + x(1); low = x(2); do i = 1, n; r = (low + t) / 2; if (r > 2 / r) then; t = r; else; low = r; end if; end do",
        "RESIDUAL; do while (abs(r) > 1d-9); t = STEP; RESIDUAL; end do",
        "9 RESIDUAL; t = STEP; if (abs(r) > 1d-9) go to 9",
    ];
    let others = [
        "do k = 1, n; t = x(k) - x(1); if (t > 0.5d0) exit; end do",
        "do k = 1, n; low = x(1) + 0.5d0; if (x(k) > low) exit; t = t + x(k); end do",
        "do i = 1, n; r = x(i) + 1; if (.not. done) t = r; done = done .or. r > 1.5d0; end do",
        "t = 0; do i = 1, n; if (x(i) > t) then; t = x(i); k = i; end if; end do",
        "do i = 1, n; t = t * x(i) + 0.1d0; if (t < 0) t = 0; end do",
        "do i = 1, n; if (t > 0) then; r = t * x(i); t = r; else; t = t + x(i); end if; end do",
        "do i = 1, 5; t = t + merge(1d0, 0d0, x(i) > 0); end do",
        "do i = 1, 5; r = sign(1d0, t - 2); t = t * 0.9d0 + r * x(i); end do",
        "h = x(1:21); do i = 1, n; if (h(i) > h(i + 1)) then; r = (h(i) + h(i + 1)) / 2; h(i) = r\nh(i + 1) = r; end if; end do",
    ];
    for mode in [Mode::Traced, Mode::Columns] {
        solvers.iter().for_each(|body| assert!(ask(body, mode).is_err(), "{mode:?}: {body}"));
        others.iter().for_each(|body| assert!(ask(body, mode).is_ok(), "{mode:?}: {body}"));
    }
}

#[test]
fn what_never_reaches_a_result_is_not_refused() {
    let body = "s = x(1); print *, s, t; call cpu_time(t); if (t > 1) print *, t
                if (x(1) < 9) a(1) = 2
                y(1) = a(1); y(2:3) = merge(a(2:3), 1d0, .false.)";
    assert_eq!(outcome(&Options::default(), body).unwrap()[..3], [2.0, 1.0, 1.0]);
    assert_eq!(
        outcome(&Options { unset: Some(0.0), ..Options::default() }, "y = t + 1").unwrap()[0],
        1.0
    );
}

#[test]
fn an_omitted_routine_spoils_just_what_it_could_change() {
    let options = Options { omit: vec!["report".into()], ..Options::default() };
    let routines = "end; module m; real(8) :: g, h; end module
        subroutine report(u, v); use m; real(8) :: u(4), v; call deep(v); print *, u, h; call foreign(u(1) + 1); end
        subroutine deep(v); use m; real(8) :: v; v = 1; g = 2";
    let body = |result: &str| {
        format!(
            "call inner(y); end; subroutine inner(y); use m; real(8) :: y(1), a(4), t
        a = 1; t = 1; g = 1; h = 1; call report(a, t); y = {result}\n{routines}"
        )
    };
    assert_eq!(outcome(&options, &body("a(1) + h")).unwrap()[0], 2.0);
    ["t", "g"]
        .iter()
        .for_each(|result| assert_refused(&options, &body(result), &["`report` may change"]));
}

#[test]
fn an_omitted_routine_spoils_what_it_could_change_indirectly() {
    let options =
        Options { omit: vec!["o".into()], scratch: vec!["n".into()], ..Options::default() };
    // What sets `y`, and the rest of `o`.
    let cases = [
        ("call o(nf90_get_var(1, 2, g)); y = g", "(i)"),
        ("call o(next()); y = g", "(i)"),
        ("call o(clear); y = g", "(s); external s; call s()"),
        ("call o(c); y = g", "(c); type(view), intent(in) :: c; c%p = 0"),
        ("call o(c); y = g", "(c); type(view) :: c, d; d = c; d%p = 0"),
        (
            "call o(c); y = g",
            "(c); type(view) :: c; type(view), allocatable :: d; allocate(d, source=c); d%p = 0",
        ),
        ("call o(); y = g", "(); type(view) :: d; d = view(g); d%p = 0"),
        ("call o(); y = g", "(); type(plain) :: d; d = 1d0"),
        ("b%v = 2; call o(b); y = b%v", "(b); type(plain), intent(out) :: b"),
        ("call o(); y = counted()", "(); i = counted()"),
        ("call o(); y = g", "(); real(8) :: g; read (7, settings)"),
        ("k = 1; call o(); y = k", "(); print *, (k, k = 1, 3)"),
        ("call o(b); y = b%v", "(b); type(plain) :: b; write (b%name, *) 1"),
    ];
    for (call, omitted) in cases {
        let body = format!(
            "call inner(y); end
            subroutine inner(y); use m; real(8) :: y(1); type(view) :: c; type(plain) :: b
            g = 1; c%p => g; {call}; end
            module m; real(8), target :: g; integer :: k; namelist /settings/ g
            type view; real(8), pointer :: p; end type
            type plain; real(8) :: v = 0; character(9) :: name; end type
            interface assignment(=); module procedure put; end interface
            contains
            subroutine put(b, v); type(plain), intent(out) :: b; real(8), intent(in) :: v; g = v; end subroutine
            subroutine clear(); g = 0; end subroutine
            integer function next(); g = g + 1; next = 1; end function
            integer function counted(); integer :: n = 0; n = n + 1; counted = n; end function
            subroutine o{omitted}; end subroutine"
        );
        assert_refused(&options, &body, &["`o` may change"]);
    }
}

#[test]
fn an_omitted_routine_may_move_pointers_and_allocatables() {
    let options = Options { omit: vec!["o".into()], ..Options::default() };
    let body = |omitted: &str| {
        format!(
            "type box; real(8), allocatable :: z(:); end type; type(box) :: b, c
            real(8), target :: old, new; real(8), pointer :: now; real(8), allocatable :: q(:), r(:)
            now => old; allocate (q(2), b%z(3)); call o(); old = 1; new = 2; y = now + size(q) + size(b%z)
            contains
            subroutine o(); real(8), allocatable :: own(:); {omitted}; end subroutine
            subroutine aim(p); real(8), pointer :: p; p => new; end subroutine
            subroutine drop(p); real(8), allocatable, intent(out) :: p(:); end subroutine"
        )
    };
    let moves = ["now => new", "call aim(now)", "call drop(q)", "q = [1, 2, 3]", "b = c"];
    for omitted in moves.into_iter().chain(["call move_alloc(r, q)", "deallocate (b%z)"]) {
        assert_refused(&options, &body(omitted), &["t.f90:4", "an omitted routine"]);
    }
    let keeps = "allocate (own(0:2)); own = [1, 2]; now = 5; q = 0; b%z(:) = own";
    assert_eq!(outcome(&options, &body(keeps)).map(|y| y[0]), Ok(6.0));
    let shared = "common // t; t = 1; call o(); y = t; end
        subroutine o(); real(8) :: t, u; common t; equivalence (t, u); u = 2";
    assert_refused(&Options { scratch: vec!["t".into()], ..options }, shared, &["EQUIVALENCE"]);
}

#[test]
fn promoted_reals_have_one_kind_but_generic_names_tell_them_apart() {
    let text = "module m; integer, parameter :: sp = kind(1.0)
        interface which; module procedure single, double; end interface
        interface only; module procedure double; end interface
        contains
        integer function single(x); real(sp) :: x; single = 1; end function
        integer function double(x); real(8) :: x; double = 2; end function
        end module
        subroutine f(x, y); use m; real(8) :: x(64), y(400)
        y(1:5) = [sp, which(1.), which(1d0), only(1.), double(1.)]; end";
    let promotes = Reading { promotes: true, ..Reading::default() };
    let source = Arc::new(Source::parse("t.f90", text, &promotes).unwrap());
    let (y, ..) = run_case(&source, &Options::default(), "f", Mode::Traced).unwrap();
    assert_eq!(y[..5], [8.0, 1.0, 2.0, 2.0, 2.0]);
}

#[test]
fn defined_operators_have_their_side_effects_or_spoil_them_if_omitted() {
    let scratch = ["c", "d", "g", "h", "k"].map(Into::into).into();
    let options = Options { omit: vec!["o".into()], scratch, ..Options::default() };
    let body = |argument: &str, omitted: &str, result: &str| {
        format!(
            "call inner(y); end
            subroutine inner(y); use m; real(8) :: y(1)
            g = 1; h = 1; k = 1; c%p => h; call o({argument}); y = {result}; end
            module m; real(8), target :: g, h, k
            type view; real(8), pointer :: p; end type
            type plain; real(8) :: v = 0; end type
            type tied; real(8) :: v = 0
            contains
            procedure :: put, times, minus
            generic :: assignment(=) => put
            generic :: operator(*) => times
            generic :: operator(-) => minus
            end type
            type, extends(tied) :: heir
            contains
            procedure :: minus => less
            end type
            type(view) :: c; type(plain) :: b; type(tied) :: d; type(heir) :: e
            interface operator(.next.); module procedure next; end interface
            interface operator(.wipe.); module procedure wipe; end interface
            interface operator(+); module procedure plus; end interface
            contains
            integer function next(i); integer, intent(in) :: i; g = 2; next = i; end function
            integer function wipe(a); type(view), intent(in) :: a; a%p = 2; wipe = 1; end function
            integer function plus(a, i); type(plain), intent(in) :: a; integer, intent(in) :: i; g = 2; plus = i; end function
            integer function times(a, i); class(tied), intent(in) :: a; integer, intent(in) :: i; g = 2; times = i; end function
            integer function minus(a); class(tied), intent(in) :: a; minus = 1; end function
            integer function less(a); class(heir), intent(in) :: a; g = 2; less = 1; end function
            subroutine put(a, z); class(tied), intent(inout) :: a; type(view), intent(in) :: z; z%p = 2; end subroutine
            subroutine o(i); integer :: i, n(1); {omitted}; end subroutine"
        )
    };
    for (argument, omitted, result) in [
        (".next. 1", "continue", "g"),
        (".wipe. c", "continue", "h"),
        ("1", "n = .next. 1", "g"),
        ("1", "n(.next. 1) = k", "g"),
        ("1", "n = .wipe. c", "h"),
        ("1", "n = b + 1", "g"),
        ("1", "n = d * 1", "g"),
        ("1", "n = -e", "g"),
        ("1", "d = c", "h"),
    ] {
        assert_refused(&options, &body(argument, omitted, result), &["`o` may change"]);
        assert_eq!(outcome(&options, &body(argument, omitted, "k")).map(|y| y[0]), Ok(1.0));
    }
    let options = Options { omit: Vec::new(), ..options };
    for item in [".next. 1", "b + 1", "d * 1", "-e"] {
        let printed = body("1", &format!("print *, {item}"), "g");
        assert_eq!(outcome(&options, &printed).map(|y| y[0]), Ok(2.0), "{item}");
    }
}

#[test]
fn what_is_too_large_or_would_not_end_is_refused() {
    let options = Options { most_statements: 100_000, ..Options::default() };
    let deep = format!("y = {}1{}", "(".repeat(5000), ")".repeat(5000));
    assert_refused(&options, &deep, &["t.f90:2", "nested"]);
    assert_refused(
        &options,
        &("if (x(1) > 0) then\n".repeat(500) + &"end if\n".repeat(500) + "y = 1"),
        &["nested"],
    );
    assert_refused(&options, "do\nend do", &["t.f90:2", "most_statements"]);
    assert_refused(&options, "1 go to 1", &["t.f90:2", "most_statements"]);
    assert_refused(&options, "call g\nend\nrecursive subroutine g\ncall g", &["t.f90:", "nested"]);
    assert_refused(
        &options,
        "real(8) :: b(100000, 100000)\nb(1, 1) = 1",
        &["t.f90:3", "too large"],
    );
    assert_eq!(outcome(&options, &format!("y = 0{}", " + 1".repeat(20_000))).unwrap()[0], 20_000.0);
}

#[test]
fn a_fixed_line_past_column_72_needs_its_length() {
    let text = format!(
        "      subroutine f(x, y)\n      real*8 x(64), y(400)\n{:72}+ 2\n      end",
        "      y = 1"
    );
    let read = |line_length| {
        Source::parse(
            "t.f",
            &text,
            &Reading { fixed: Some(true), line_length, ..Reading::default() },
        )
    };
    assert!(read(None).err().unwrap().contains("t.f:3: this line goes past column 72"));
    let y = |length| {
        run_case(&read(Some(length)).unwrap().into(), &Options::default(), "f", Mode::Traced)
            .unwrap()
            .0[0]
    };
    assert_eq!([y(72), y(132)], [1.0, 3.0]);
}
