"""The place in an open file is state, which no call of a library may pass on."""

import pytest

import ebbtide as eb

READ = "read (10, *) rain"
OPEN = 'open (10, file="rain.txt")'
ROUTINE = """subroutine {}(h)
  real(8) :: h, rain
  {}
  h = h + rain
end subroutine
"""


@pytest.fixture
def rain(forward, tmp_path, monkeypatch):
    """Calls routines with these statements in turn, and gives the sum of what they have read."""
    monkeypatch.chdir(tmp_path)
    (tmp_path / "rain.txt").write_text("1.0\n2.0\n3.0\n")

    def run(set_up, *bodies):
        routines = "".join(ROUTINE.format(f"add{n}", body) for n, body in enumerate(bodies))
        (tmp_path / "lake.f90").write_text(f"subroutine set_up\n{set_up}\nend\n{routines}")
        library = eb.Fortran("lake.f90").library().after("set_up")

        def lake(comm, inputs):
            h = inputs["h"][...]
            for n in range(len(bodies)):
                (h,) = library(f"add{n}", h)
            eb.add_misfit(h)

        return forward(lake, {"h": 0.0}, ranks=1, interpret=True).misfit

    return run


@pytest.mark.parametrize(
    ("set_up", "body"),
    [(OPEN, READ), (f"{OPEN}; read (10, *)", READ), ("", f"{OPEN}; {READ}")],
)
def test_a_call_may_not_read_on(rain, set_up, body):
    with pytest.raises(eb.TraceError, match=r"`add0` reads on in .*rain\.txt.*`after`"):
        rain(set_up, body, body)


@pytest.mark.parametrize(
    ("set_up", "body", "total"),
    [
        (OPEN, f"rewind (10); {READ}", 2),
        (OPEN, f"{READ}; rewind (10)", 2),
        (f"{OPEN}; read (10, *)", f"{READ}; backspace (10)", 4),
        ("", f"{OPEN}; {READ}; close (10)", 2),
        ("", f'open (10, file="rain.txt", position="rewind"); {READ}', 2),
    ],
)
def test_a_call_may_read_the_same_records_again(rain, set_up, body, total):
    assert rain(set_up, body, body) == total


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each call is judged alone")
def test_a_routine_sees_how_far_another_has_read(rain):
    assert rain(OPEN, f"rewind (10); {READ}", f"{READ}; rewind (10)") == 1 + 2
