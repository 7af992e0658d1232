//! Seeded loop nests, full of what could make running all the turns at once go wrong.

use crate::harness::*;
use fastrand::Rng;

const HEAD: &str = "
  implicit none
  real(8) :: x(64), y(400), a(-2:9, -2:9), b(-2:9, -2:9), u(-2:9), v(-2:9), e(6), w(3), s, t, r
  integer :: i, j, k, n, m, c, p(-2:9), q(-2:9)
  logical :: f
  n = 6; m = 5; c = 1; f = .false.; s = x(1); t = x(2); r = x(3); w = x(4:6); e = x(7:12)
  u = x(13:24); v = x(25:36); p = [3, 1, 2, 6, 4, 5, 1, 3, 2, 2, 6, 4]
  q = min(6, max(1, int(3.5d0 + 3 * x(37:48))))
  a = spread(x(41:52), 1, 12) + spread(u, 2, 12); b = spread(x(53:64), 2, 12) * spread(v, 1, 12)
  i = 1; j = 1; k = 1
";
const TAIL: &str = "
  y(1:144) = reshape(a, [144]); y(145:288) = reshape(b, [144]); y(289:300) = u; y(301:312) = v
  y(313:318) = e; y(319:321) = w; y(322:329) = [s, t, r, dble(c), merge(1d0, 0d0, f), dble(i), dble(j), dble(k)]
contains
  subroutine mix(out, in)
    real(8) :: out, in, scratch(2)
    scratch(1) = 0.5d0 * in
    if (in > 0.3d0) return
    scratch(2) = out
    out = scratch(1) - 0.3d0 * scratch(2)
    out = out + 0.1d0 * in
  end subroutine
  subroutine sweep(row, count)
    integer :: count, l
    real(8) :: row(count)
    do l = 2, count
      row(l) = 0.5d0 * (row(l) + row(l - 1))
    end do
  end subroutine
  elemental real(8) function bent(z)
    real(8), intent(in) :: z
    bent = z
    if (z < 0.1d0) bent = 0.2d0 * z * z
  end function
end subroutine
";

struct Writer {
    rng: Rng,
    /// Those of the open loops, which run within 1 to 6.
    counters: Vec<&'static str>,
    labels: usize,
}

impl Writer {
    fn one_of<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.rng.usize(..items.len())]
    }

    fn counter(&mut self) -> &'static str {
        let all =
            [&self.counters[..], &self.counters[self.counters.len().saturating_sub(1)..]].concat();
        if all.is_empty() { "2" } else { self.one_of(&all) }
    }

    /// `own` is what it would be in a tidy loop.
    fn subscript(&mut self, own: Option<&str>) -> String {
        let counter = own
            .filter(|_| self.rng.u8(..4) > 0)
            .map_or_else(|| self.counter().to_owned(), str::to_owned);
        match self.rng.u8(..24) {
            0 | 1 => format!("{counter} - 1"),
            2 | 3 => format!("{counter} + 1"),
            4 => self.rng.i32(0..8).to_string(),
            5 => format!("7 - {counter}"),
            6 => format!("p({counter})"),
            7 => format!("q({counter})"),
            8 => format!("merge({counter} - 1, {counter} + 1, u({counter}) > 0.05d0)"),
            9 => format!("2 * {counter} - 3"),
            10 => format!("1 + mod(c, 5) + {counter} / 2"),
            _ => counter,
        }
    }

    fn variable(&mut self) -> String {
        let (inner, outer) = (self.counters.last().copied(), self.counters.first().copied());
        match self.rng.u8(..10) {
            0..=3 => format!(
                "{}({}, {})",
                self.one_of(&["a", "b"]),
                self.subscript(inner),
                self.subscript(outer)
            ),
            4..=6 => format!("{}({})", self.one_of(&["u", "v"]), self.subscript(None)),
            7 => format!("w({})", self.one_of(&["1", "2", "3"])),
            _ => self.one_of(&["s", "t", "r"]).into(),
        }
    }

    fn value(&mut self, depth: u8) -> String {
        match self.rng.u8(..if depth == 0 { 3 } else { 11 }) {
            0 | 1 => self.variable(),
            2 => format!("0.{}d0 * {}", self.rng.u8(1..20), self.counter()),
            3..=5 => {
                format!("(0.6d0 * {} - 0.4d0 * {})", self.value(depth - 1), self.value(depth - 1))
            }
            6 => format!("tanh({} * {})", self.value(depth - 1), self.value(depth - 1)),
            7 => format!("bent({})", self.value(depth - 1)),
            8 => format!("max({}, {})", self.value(depth - 1), self.value(depth - 1)),
            9 => format!("sum(bent(a(1:4, {}))) / 4", self.subscript(None)),
            _ => format!("(-{})", self.variable()),
        }
    }

    fn test(&mut self) -> String {
        match self.rng.u8(..8) {
            0 => format!(
                "{} {} {}",
                self.counter(),
                self.one_of(&["==", ">", "/="]),
                self.rng.u8(1..6)
            ),
            1 => format!("p({}) > 2", self.counter()),
            2 => format!("{} {} {}", self.test(), self.one_of(&[".and.", ".or."]), self.test()),
            3 => self.one_of(&["f", ".not. f", "x(64) > 0", "x(63) > 0"]).into(),
            _ => format!("{} > {}d0 / 73", self.variable(), self.rng.i32(-20..30) * 2 + 1),
        }
    }

    fn block(&mut self, depth: u8) -> String {
        (0..self.rng.u8(1..4)).map(|_| self.statement(depth) + "\n").collect()
    }

    fn do_loop(&mut self, depth: u8) -> String {
        let (counter, outer) = (["j", "i", "k"][self.counters.len()], self.counter());
        let bounds = match self.rng.u8(..14) {
            0 => "n, 1, -1".into(),
            1 => "2, n, 2".into(),
            2 => format!("{outer}, n"),
            3 => format!("1, q({outer})"),
            4 => format!("q({outer}), 2, -1"),
            5 => format!("p({outer}), q({outer}), 2"),
            6 => "1, 3".into(),
            _ => self.one_of(&["1, n", "2, m"]).to_owned(),
        };
        self.counters.push(counter);
        let body = self.block(depth);
        self.counters.pop();
        format!("do {counter} = {bounds}\n{body}end do")
    }

    fn statement(&mut self, depth: u8) -> String {
        let (is_in_a_loop, counter) = (!self.counters.is_empty(), self.counter());
        match self.rng.u8(..34) {
            0..=5 if depth > 0 && self.counters.len() < 3 => self.do_loop(depth - 1),
            6..=7 if depth > 0 => {
                format!("if ({}) then\n{}end if", self.test(), self.block(depth - 1))
            }
            8 if depth > 0 => {
                let (first, second, third) = (self.block(depth - 1), self.block(0), self.block(0));
                format!(
                    "if ({}) then\n{first}else if ({}) then\n{second}else\n{third}end if",
                    self.test(),
                    self.test()
                )
            }
            9 if depth > 0 => {
                self.labels += 1;
                format!(
                    "if ({1}) go to {0}\n{2}{0} continue",
                    self.labels.clone(),
                    self.test(),
                    self.block(depth - 1)
                )
            }
            10 if is_in_a_loop => {
                format!("if ({}) {}", self.test(), self.one_of(&["cycle", "cycle", "exit"]))
            }
            11 | 12 => format!("{0} = {0} + 0.1d0 * {1}", self.variable(), self.value(1)),
            13 => format!("{0} = min({0}, {1})", self.variable(), self.value(1)),
            14 => format!("if ({0} > {1}) {1} = {0}", self.variable(), self.variable()),
            15 => format!("call mix({}, {})", self.variable(), self.variable()),
            16 => format!(
                "call sweep({}, {})",
                [format!("a(1, {counter})"), format!("u({counter})"), format!("b(8, {counter})")]
                    [self.rng.usize(..3)],
                self.rng.u8(2..5)
            ),
            17 => format!("if ({counter} > 1) e({counter} - 1) = {}", self.value(1)),
            18 => format!("if ({counter} < 6) {} = e({counter} + 1)", self.variable()),
            19 => format!(
                "a(1:n, {}) = bent({}) + b({}, n:1:-1) / 2",
                self.subscript(None),
                self.one_of(&["u(2:7)", "e", "a(0:5, 2)"]),
                self.subscript(None)
            ),
            20 => format!("where (u(1:3) > {}) w = v(2:4) * 0.9d0", self.value(0)),
            21 => self.one_of(&["c = c + 1", "c = 2", "f = .true."]).into(),
            22 => format!("f = {}{}", self.one_of(&["", "f .or. "]), self.test()),
            23 | 24 => format!("t = {}\n{} = t * 0.7d0", self.value(1), self.variable()),
            25 => format!("w(1) = {}; w(2) = {}; w(3) = 0.3d0", self.value(1), self.value(0)),
            26 => format!(
                "if ({0}) r = {1}\nif ({0}) {2} = r",
                self.test(),
                self.value(1),
                self.variable()
            ),
            27 => format!(
                "c = c + {}\ny(330 + mod(c, 70)) = {}",
                self.one_of(&["1", "1", counter, "mod(c, 2)"]),
                self.value(1)
            ),
            28 => format!(
                "if ({}) {} = {}",
                self.test(),
                self.variable(),
                self.one_of(&["0.5d0", "0.5d0", "0.25d0"])
            ),
            29 => format!(
                "v(1:{0}({counter})) = b(2:{0}({counter}) + 1, {1}) * 0.8d0",
                self.one_of(&["p", "q"]),
                self.subscript(None)
            ),
            _ => format!("{} = {}", self.variable(), self.value(2)),
        }
    }
}

fn case(name: &str, seed: u64) -> String {
    let mut writer = Writer { rng: Rng::with_seed(seed), counters: Vec::new(), labels: 0 };
    let nests = String::from_iter((0..3).map(|nest| writer.do_loop(nest + 1) + "\n"));
    format!("subroutine {name}(x, y){HEAD}{nests}{TAIL}")
}

#[test]
fn random_nests_give_the_values_and_slopes_of_gfortran() {
    compare_seeded(0..150, &[Mode::Traced, Mode::Known, Mode::Columns, Mode::Unstated], case);
}
