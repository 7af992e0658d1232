"""Fortran from Python. The language itself is compared with gfortran in crates/fortran."""

import shutil
import subprocess

import numpy as np
import pytest
import tank
import xarray as xr

import ebbtide as eb
from ebbtide import gfortran

PHYSICS = """
module physics
  implicit none
  real(8), parameter :: expansion = EXPANSION
  real(8) :: background = 0.1d0
  real(8), allocatable :: table(:)
  type column_data
    integer :: levels
    real(8), pointer :: heat(:) => null()
    real(8) :: total, never
    character(len=6) :: scheme = 'upwind'
  end type
contains
  subroutine set_up(n)
    integer :: n, k
    table = [(0.01d0 * k, k = 1, n)]
  end subroutine
  elemental real(8) function density(t, offset)
    real(8), intent(in) :: t
    real(8), intent(in), optional :: offset
    density = 1 - expansion * t * (1 + 0.1d0 * t)
    if (present(offset)) density = density + offset
  end function
  subroutine mix(nz, t, flux)
    integer :: nz, k
    real(8) :: t(nz), flux(0:nz)
    flux = 0
    do k = 1, nz - 1
      flux(k) = background + table(k)
      if (density(t(k)) > density(t(k + 1))) flux(k) = 0.4d0
      flux(k) = flux(k) * (t(k + 1) - t(k))
    end do
    do k = 1, nz
      t(k) = t(k) + flux(k) - flux(k - 1)
    end do
  end subroutine
  subroutine add_up(c)
    type(column_data) :: c
    integer :: k
    c%total = 0
    do k = 1, c%levels
      if (c%scheme == 'upwind') c%total = c%total / 2 + c%heat(k)
    end do
  end subroutine
  real function single(x)
    real :: x
    single = 0.1 * x
  end function
end module
"""
T = np.random.default_rng(0).uniform(0, 1, (5, 24, 32))


@pytest.fixture
def path(tmp_path):
    (tmp_path / "physics.F90").write_text(PHYSICS)
    return tmp_path / "physics.F90"


@pytest.fixture
def source(path):
    return eb.Fortran(path, defines={"EXPANSION": "0.2d0"})


def density(t, expansion):
    return 1 - expansion * t * (1 + 0.1 * t)


def mixed(t, expansion, background):
    rho, calm = density(t, expansion), background + 0.01 * np.arange(1, 5)[:, None, None]
    flux = np.pad(
        np.where(rho[:-1] > rho[1:], 0.4, calm) * (t[1:] - t[:-1]), [(1, 1), (0, 0), (0, 0)]
    )
    return t + flux[1:] - flux[:-1]


def test_a_model_that_calls_routines_is_proved_and_runs_on_blocks(source):
    def model_with(physics):
        def model(comm, inputs):
            grid = eb.Grid(comm, T.shape[1:])
            mix, rho = physics(inputs["p"][0], inputs["p"][1])

            def step(t, _):
                return mix(0.9 * t + 0.1 * grid.at(grid.exchange(t), x=1))

            eb.add_misfit(rho(eb.time_loop(step, grid.read(inputs["t"]), 4)) ** 2)

        return model

    def in_fortran(expansion, background):
        library = source.library(replace={"expansion": expansion})
        library = library.setting({"background": background}).after("set_up", 5)
        return lambda t: library("mix", 5, t, None, columns=2)[1], lambda t: library("density", t)

    def in_numpy(expansion, background):
        return lambda t: mixed(t, expansion, background), lambda t: density(t, expansion)

    inputs = {"t": T, "p": [0.2, 0.15]}
    ours, twin = (
        eb.gradient(model_with(physics), inputs, wrt=["t", "p"], ranks=4)
        for physics in (in_fortran, in_numpy)
    )
    assert ours.misfit == pytest.approx(twin.misfit, rel=1e-14)
    for name in inputs:
        np.testing.assert_allclose(ours.gradient[name], twin.gradient[name], rtol=1e-11)
    report = str(eb.inspect(model_with(in_fortran), inputs, wrt="t", ranks=4))
    assert "blocks      one" in report  # Only what is proved runs on blocks.


def traced(call):
    """What a call gives on `T`, which must be known or have a shape."""
    found = []
    eb.trace(lambda comm, inputs: found.append(call(inputs["t"])), {"t": T}, ranks=1)
    return found[0]


def test_dicts_are_derived_types_and_known_values_stay_plain(source):
    library = source.library()
    (column,) = traced(lambda t: library("add_up", {"levels": 3, "heat": t}, columns=2))
    assert column.keys() == {"levels", "heat", "total", "scheme"}
    assert (column["levels"], column["scheme"], column["total"].shape) == (3, "upwind", T.shape[1:])
    assert traced(lambda t: library("physics.density", 0, offset=[1, 2])).tolist() == [2, 3]
    (loop,) = traced(lambda t: library.unrolled("add_up", {"levels": 3, "heat": t}, columns=2))
    assert loop == "physics.F90:41: `c%total` passes from one turn to another"


@pytest.mark.parametrize(
    ("call", "words"),
    [
        (lambda lib, t: lib("mix", 5, t, None, columns=2), "physics.F90:29: `table` is not alloc"),
        (lambda lib, t: lib("mix", 4, t, None, columns=2), r"`t` needs an array of shape \[4\]"),
        (lambda lib, t: lib("mix", 5, t, None), "1 dimensions"),
        (lambda lib, t: lib("mix", 5.5, t, None, columns=2), "`nz` is an integer"),
        (lambda lib, t: lib("set_up", 5), "changes `table`.*`after`"),
        (lambda lib, t: lib("density"), "needs its argument `t`"),
        (lambda lib, t: lib("nothing"), "not among the sources"),
        (lambda lib, t: lib("single", t, columns=3), "real=8"),
        (lambda lib, t: lib.setting({"expansion": 1})("density", t), "no module has a variable"),
    ],
)
def test_mistakes_in_a_call_name_the_line_in_python_too(source, call, words):
    with pytest.raises(eb.TraceError, match=rf"(?s)test_fortran.py:\d+: .*{words}"):
        traced(lambda t: call(source.library(), t))


def test_single_precision_may_be_promoted(path):
    library = eb.Fortran(path, defines={"EXPANSION": 1}, real=8).library()
    result = eb.gradient(
        lambda comm, inputs: eb.add_misfit(library("single", inputs["x"])),
        {"x": 2.0},
        wrt="x",
        ranks=1,
    )
    assert result.gradient["x"] == 0.1


def test_a_source_that_cannot_be_read_lists_its_mistakes(tmp_path):
    (tmp_path / "a.f90").write_text("subroutine f\nx = = 1\nend\n")
    with pytest.raises(eb.InputError, match=r"a.f90:2: .*\n.*b.f90: No such file"):
        eb.Fortran([tmp_path / "a.f90", tmp_path / "b.f90"])


def test_the_example_has_the_gradient_of_its_differences():
    inputs = tank.make_inputs(12, 16, 60)
    result = eb.gradient(tank.tank, inputs, ranks=3)
    above, below = (
        eb.forward(tank.tank, inputs | {"friction": inputs["friction"] + by}, ranks=1).misfit
        for by in (1e-5, -1e-5)
    )
    assert result.gradient["friction"].values.sum() == pytest.approx((above - below) / 2e-5, 1e-6)


def test_hooks_force_and_watch_each_step(tmp_path):
    (tmp_path / "decay.f90").write_text(
        "real(8) :: h, rain, rate\nread *, rate\nh = rate\ndo n = 1, 3\nh = h * rate + rain\n"
        "end do\nh = -h\nend\n"
    )
    (tmp_path / "rate").write_text("7\n")
    source = eb.Fortran(tmp_path / "decay.f90")

    def model(comm, inputs, each=lambda variables, n: eb.record("h", variables["h"])):
        def set_rate(variables):
            variables["rate"] = variables["rate"] * inputs["x"]

        source.run(
            comm,
            "decay.f90:4",
            stdin="rate",
            at={"decay.f90:3": set_rate},
            forcing={"rain": lambda variables, n: inputs["rain"][n]},
            each=each,
            end=lambda variables: eb.add_misfit(variables["h * n"]),
        )

    inputs = {"x": 2 / 7, "rain": [1.0, 2.0, 3.0]}
    result = eb.gradient(model, inputs, wrt="rain", ranks=1)
    assert result.outputs["h"].values.tolist() == [5, 12, 27]
    assert (result.misfit, result.gradient["rain"].values.tolist()) == (-108, [-16, -8, -4])
    with pytest.raises(eb.TraceError, match="only `forcing`"):
        eb.trace(lambda *given: model(*given, lambda v, n: v.__setitem__("h", 0)), inputs, ranks=1)


POND = """\
      real(8) :: h(2, 3), rain(2, 3), rate
      logical :: wet(3)
      read *, rate
      h = rate
      do 10 n = 1, 7
         h = h * rate + rain
         if (n > 5) goto 10
         wet = h(1, :) > 1.5
   10 continue
      open (7, file='{}', status='replace')
      write (7, *) h
      end
"""


def pond(folder, output="h.txt", **options):
    (folder / "pond.f").write_text(POND.format(output))
    (folder / "rate").write_text("0.5\n")
    source = eb.Fortran(folder / "pond.f", line_length=500)

    def model(comm, inputs):
        def set_rate(variables):
            variables["rate"] = variables["rate"] * inputs["x"]

        def each(variables, n):
            eb.add_misfit(variables["h(2, :)"] ** 2 * variables["wet"])

        forcing = {"rain": lambda variables, n: inputs["rain"][n]}
        hooks = {"at": {"pond.f:4": set_rate}, "forcing": forcing, "each": each}
        source.run(comm, "pond.f:5", stdin="rate", period=2, peel=2, **hooks, **options)

    return model, {"x": 0.9, "rain": np.linspace(0.5, 1.5, 42).reshape(7, 3, 2)}


def checked(model, inputs):
    return eb.check_gradient(model, inputs, wrt="x", ranks=1, interpret=True)


@pytest.mark.skipif(not shutil.which("gfortran"), reason="gfortran is not on the PATH")
def test_a_check_compares_a_program_with_its_build(tmp_path):
    model, inputs = pond(tmp_path)
    report = checked(model, inputs)
    assert report.passed and report.gfortran["difference"] < 1e-14
    # The build now has another source than the trace had.
    (tmp_path / "pond.f").write_text(POND.replace("+ rain", "+ rain * 1.001"))
    assert checked(model, inputs).verdict == "differs_from_gfortran"

    (kept := tmp_path / "h.txt").write_text("a real run's")
    (tmp_path / "out").symlink_to(tmp_path)
    for output, outcome in ("h.txt", "difference"), (kept, "skipped"), ("out/h.txt", "skipped"):
        report = checked(*pond(tmp_path, output, end=lambda variables: None))
        assert report.passed and [*report.gfortran] == [outcome]
        assert kept.read_text() == "a real run's"


@pytest.mark.skipif(not shutil.which("gfortran"), reason="gfortran is not on the PATH")
def test_a_check_takes_no_module_from_an_earlier_build(tmp_path):
    main, module = tmp_path / "main.f90", tmp_path / "sea.f90"
    main.write_text("use sea\nreal(8) :: h = 1\ndo n = 1, 3\nh = h * g\nend do\nend\n")
    module.write_text("MODULE Sea\nreal(8), parameter :: g = 9\nend module\n")
    subprocess.run(["gfortran", "-c", module], cwd=tmp_path, check=True)
    module.write_text(module.read_text().replace("9", "10"))

    def model(comm, inputs):
        def add(variables):
            eb.add_misfit(variables["h"] * inputs["x"])

        eb.Fortran([main, module]).run(comm, "main.f90:3", after=add)

    assert checked(model, {"x": 1.0}).gfortran == {"difference": 0}


@pytest.mark.skipif(not shutil.which("gfortran"), reason="gfortran is not on the PATH")
@pytest.mark.parametrize(
    ("loop", "outcome"),
    [
        ("k = 2; do n = 1, 3\nh = h * k\nend do", "skipped"),
        ("do n = 1, 3\nh = h * k\nend do; h = 0", "skipped"),
        ("do n = 1, 3 ! a; b\nh = h * k; h = h + 1\nend do;", "difference"),
    ],
)
def test_a_loop_is_compared_only_if_it_has_its_own_lines(tmp_path, loop, outcome):
    (main := tmp_path / "main.f90").write_text(f"real(8) :: h = 1, k = 2\n{loop}\nend\n")

    def model(comm, inputs):
        def begin(variables):
            variables["k"] = inputs["x"][...]

        def add(variables):
            eb.add_misfit(variables["h"])

        eb.Fortran([main]).run(comm, "main.f90:2", before=begin, after=add)

    report = checked(model, {"x": 0.9})
    assert report.passed and [*report.gfortran] == [outcome]


READER = """
use netcdf
integer :: file, dim, id, n, axes(nf90_max_var_dims), absent, beyond
integer(2) :: packed(2)
real(8), allocatable :: h(:, :)
real(8) :: scale, row(4) = 0
character(len=8) :: units
call ok(nf90_open('in.nc', nf90_nowrite, file))
call ok(nf90_inq_varid(file, 'h', id))
call ok(nf90_inquire_variable(file, id, dimids=axes))
call ok(nf90_inquire_dimension(file, axes(1), len=n))
allocate (h(n, 3))
call ok(nf90_get_var(file, id, h, start=[1, 1, 2]))
call ok(nf90_get_var(file, id, row, [1, 3, 1], [2, 1, 1], stride=[3, 1, 1]))
call ok(nf90_get_att(file, id, 'units', units))
beyond = nf90_get_var(file, id, h, start=[2, 1, 1])
call ok(nf90_inq_varid(file, 'packed', id))
call ok(nf90_get_var(file, id, packed))
if (nf90_get_att(file, id, 'scale_factor', scale) /= 0) print *, 'none'
absent = nf90_inq_dimid(file, 'depth', dim)
call ok(nf90_close(file))
contains
subroutine ok(status)
  integer :: status
  if (status /= nf90_noerr) then
    print *, trim(nf90_strerror(status))
    stop 1
  end if
end subroutine
end
"""


def test_a_program_reads_netcdf_as_the_library_gives_it(tmp_path):
    h, seen = np.arange(24.0).reshape(2, 3, 4), {}
    data = xr.Dataset({"h": (("t", "y", "x"), h, {"units": "m"}), "packed": ("n", [1.5, np.nan])})
    encoding = {"packed": {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -9}}
    data.to_netcdf(tmp_path / "in.nc", encoding=encoding)
    (tmp_path / "reader.f90").write_text(READER)
    expected = {"h": h[1].tolist(), "row": [8, 11, 0, 0], "units": "m", "packed": [3, -9]}
    expected |= {"scale": 0.5, "absent == nf90_ebaddim": True, "beyond == nf90_eedge": True}

    def model(comm, inputs):
        def look(variables):
            seen.update({name: np.asarray(variables[name]).tolist() for name in expected})

        eb.Fortran(tmp_path / "reader.f90").run(comm, end=look)

    eb.trace(model, {}, ranks=1)
    assert seen == expected
    (tmp_path / "in.nc").write_text("not NetCDF")
    with pytest.raises(eb.TraceError, match=r"reader\.f90:8.*Unknown file format"):
        eb.trace(model, {}, ranks=1)


def at_the_end(folder, text, hook, name="t.f90", **options):
    (folder / name).write_text(text)
    source = eb.Fortran(folder / name, defines=options.pop("defines", None))

    def model(comm, inputs):
        source.run(comm, end=hook, **options)

    eb.trace(model, {}, ranks=1)


def test_macros_that_are_truths_switch_and_plain_files_meet_no_preprocessor(tmp_path):
    seen = []
    text = "k = 0\n#if DRAG\nk = k + 1\n#endif\n#ifdef WIND\nk = k + 10\n#endif\nend\n"
    for each in text, "k = 0 ! DRAG \\\nk = 1\nend\n", "k = DRAG\nend\n":
        defines = {"DRAG": True, "WIND": np.False_}
        at_the_end(tmp_path, each, lambda v: seen.append(v["k"]), defines=defines)
    assert seen == [1, 1, 1]
    with pytest.raises(eb.InputError, match="`DRAG` must be"):
        at_the_end(tmp_path, text, print, defines={"DRAG": None})


def test_a_change_to_what_a_hook_has_read_reaches_the_program_or_is_refused(tmp_path):
    text = "type box; real(8) :: s = 1, z(2) = 1; end type\ntype(box) b\nreal(8) :: m(3) = 1\nend"
    for hook in (
        lambda v: v["m"].__setitem__(0, 0),
        lambda v: v["b"].__setitem__("s", 0),
        lambda v: v["b"]["z"].fill(0),
    ):
        with pytest.raises(eb.TraceError, match="only a copy"):
            at_the_end(tmp_path, text, hook)

    def give_back(variables):
        variables["m"] *= 2
        (box := variables["b"])["z"][0] = 5
        variables["b%z"] = box["z"]
        assert variables["sum(m) + sum(b%z)"] == 12

    at_the_end(tmp_path, text, give_back)


def test_a_hook_gives_the_bounds_that_an_omitted_routine_may_have_chosen(tmp_path):
    text = "real(8), allocatable :: z(:)\ncall o()\ncontains\nsubroutine o\nallocate (z({}2))"
    text += "\nend subroutine\nend"

    def second(start, value):
        def hook(variables):
            variables["z"] = value
            seen.append(variables["z(2)"])

        seen = []
        at_the_end(tmp_path, text.format(start), hook, omit=["o"])
        return seen

    assert second("", [1.0, 2.0]) == [2]
    assert second("0:", {"values": [1.0, 2.0, 3.0], "lbound": [0]}) == [3]
    with pytest.raises(eb.TraceError, match="lbound"):
        second("0:", [1.0, 2.0, 3.0])


COLUMNS = """
module columns
  type law
  end type
  type, extends(law) :: other_law
  end type
  type column
    real(8), allocatable :: z(:), ice(:)
    class(law), allocatable :: eos
  end type
contains
  subroutine set_up(c, w, k)
    type(column), intent(out) :: c
    real(8), allocatable :: w(:)
    integer, value :: k
    allocate (c%z(0:2), c%ice(-1:2), w(-1:1))
    c%z = [10, 20, 30]; c%ice(1) = 1; w = [1, 2, 3]
    if (k == 2) allocate (other_law :: c%eos)
    k = 7
  end subroutine
  real(8) function level(c, w)
    type(column) :: c
    real(8), allocatable :: w(:)
    level = c%z(1) + w(1) + 100 * ubound(c%ice, 1)
  end function
end module
"""


def test_what_one_call_leaves_is_the_same_in_the_next(tmp_path):
    (tmp_path / "columns.f90").write_text(COLUMNS)
    library = eb.Fortran(tmp_path / "columns.f90").library()
    column, w, k = traced(lambda t: library("set_up", None, None, 1))
    assert (column["z"].tolist(), k) == ([10, 20, 30], 1)
    assert traced(lambda t: library("level", column, w)) == 223
    with pytest.raises(eb.TraceError, match="other_law"):
        traced(lambda t: library("level", *library("set_up", None, None, 2)[:2]))


@pytest.mark.parametrize(
    ("options", "series"), [({"peel": 2}, [2, 3, 4, 5, 6]), ({"period": 2}, [3, 5, 6])]
)
def test_turns_outside_the_jobs_loop_join_the_series(tmp_path, options, series):
    (tmp_path / "t.f90").write_text("real(8) :: u\ndo n = 1, 5\nu = u + 1\nend do\nend")

    def each(variables, n):
        eb.record("u", variables["u"])
        eb.add_misfit(variables["u"] * n)

    def model(comm, inputs):
        def before(variables):
            variables["u"] = inputs["u"]

        eb.Fortran(tmp_path / "t.f90").run(comm, "t.f90:2", before=before, each=each, **options)

    result = eb.gradient(model, {"u": 1.0}, wrt="u", ranks=1, interpret=True)
    assert (result.outputs["u"].values.tolist(), result.gradient["u"]) == (series, 10)


def test_a_check_says_what_it_has_not_compared(source, tmp_path):
    def model(comm, inputs):
        eb.add_misfit(source.library()("density", inputs["x"]))

    assert "not compared with gfortran: the Fortran routines" in str(checked(model, {"x": 0.5}))
    report = checked(*pond(tmp_path, end=lambda variables: None))
    assert report.not_compared_with_gfortran == ["what the hook `end` reads"]


def test_the_build_of_a_check_promotes_the_datatypes_of_mpi(tmp_path):
    line = b"      call f(u, MPI_REAL, mpi_real4, mpi_real8)"
    (promoted,) = gfortran._with_promoted_datatypes([line], True, [tmp_path])
    assert promoted == b"      callf(u, mpi_real8, mpi_real8, mpi_real8)"


def doubling(folder, **hooks):
    (folder / "t.f90").write_text(
        "real(8) :: u = 1, w = 0\ndo k = 1, 4\nu = 2 * u + w\nend do\nend"
    )

    def model(comm, inputs):
        own = {name: make() for name, make in hooks.items()}
        eb.Fortran(folder / "t.f90").run(comm, "t.f90:2", **own)

    return eb.forward(model, {}, ranks=1, interpret=True)


def test_the_hook_each_sees_the_counter_of_the_turn_that_it_follows(tmp_path):
    result = doubling(tmp_path, each=lambda: lambda variables, n: eb.record("k", variables["k"]))
    assert result.outputs["k"].values.tolist() == [1, 2, 3, 4]


def test_the_hooks_of_a_step_may_not_count_on_the_state_of_python(tmp_path):
    def from_an_iterator():
        records = iter([1.0, 2.0, 3.0, 4.0])
        return {"w": lambda variables, n: next(records)}

    def with_memory():
        def each(variables, n):
            eb.add_misfit(variables["u"] - kept["u"])
            kept["u"] = variables["u"]

        kept = {"u": 1.0}
        return each

    for hooks in {"forcing": from_an_iterator}, {"each": with_memory}:
        with pytest.raises(eb.TraceError, match="only once"):
            doubling(tmp_path, **hooks)


def test_a_loop_needs_its_slopes_only_for_inputs_that_its_test_rests_on(tmp_path):
    (tmp_path / "t.f90").write_text(
        "function root(load)\nreal(8) :: root, load, r(20)\nroot = 2\ndo i = 1, 20\n"
        "r(i) = root**2 - load\nif (abs(r(i)) < 1d-12) exit\nroot = root - r(i) / (2 * root)\n"
        "end do\nend"
    )
    library = eb.Fortran(tmp_path / "t.f90").library()

    def model(comm, inputs):
        eb.add_misfit(library("root", inputs["load"]) * inputs["scale"])

    def gradient(wrt, **options):
        inputs = {"load": 9.0, "scale": 1.0}
        return eb.gradient(model, inputs, wrt=wrt, ranks=1, **options).gradient[wrt]

    assert gradient("scale") == pytest.approx(3)
    assert gradient("load", slopes="turns") == pytest.approx(1 / 6)
    with pytest.raises(eb.Error, match=r'(?s)t\.f90:4.*slopes="turns"'):
        gradient("load")


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="it is taken for a solver")
def test_a_search_with_a_companion_needs_no_word(gradient, tmp_path):
    (tmp_path / "peak.f90").write_text(
        "function s(x)\nreal(8) :: s, x(3), top\ntop = -9\ns = 0\ndo i = 1, 3\n"
        "if (x(i) > top) then\ntop = x(i)\ns = x(i)**2\nendif\nenddo\nend\n"
    )
    library = eb.Fortran(tmp_path / "peak.f90").library()

    def model(comm, inputs):
        eb.add_misfit(library("s", inputs["x"]))

    found = gradient(model, {"x": np.array([1.0, 3, 2])}, wrt="x", ranks=1, interpret=True)
    np.testing.assert_allclose(found.gradient["x"], [0, 6, 0])
