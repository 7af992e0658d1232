//! Seeded statements on whole arrays, whose two sides overlap by way of sections, lists and pointers.

use crate::harness::*;
use fastrand::Rng;

const HEAD: &str = "
  implicit none
  type pair
    real(8) :: one, two(2)
  end type
  real(8) :: x(64), y(400), s
  real(8), target :: a(6, 6), b(0:5, 6), u(12)
  real(8), pointer :: p(:), r(:)
  real(8), allocatable :: z(:)
  real(4) :: single(6)
  type(pair), target :: pairs(6)
  integer :: i, j, order(6), depth(6), known(6)
  integer(2) :: short(6)
  integer(8) :: long(6)
  logical :: wet(6)
  a = reshape(x(1:36), [6, 6]); b = reshape(x(29:64), [6, 6]); u = x(20:31); s = x(64)
  pairs%one = x(1:6); pairs%two(1) = x(7:12); pairs%two(2) = x(13:18)
  order = [3, 1, 6, 2, 5, 4]; known = [2, 0, 3, 1, 0, 3]; depth = max(0, min(3, int(4 * abs(x(41:46)))))
  single = [(0.1 * i, i = 1, 6)]; short = depth; long = 2_8**33 + known
  wet = x(51:56) > -0.2d0; p => u(3:8); r => a(2, :); z = u(1:6)
";
const TAIL: &str = "
  y(1:115) = [a, b, u, z, dble(single), pairs%one, pairs%two(1), pairs%two(2), s]
  y(122:146) = dble([short + 0, depth, int(long - 2_8**33), merge(1, 0, wet), lbound(z)])
contains
  function column(which)
    integer, intent(in) :: which
    real(8), pointer :: column(:)
    column => a(:, which)
  end function
  subroutine blend(field, other)
    real(8) :: field(:), other(6)
    field = 0.5d0 * field + 0.3d0 * other
  end subroutine
  elemental real(8) function part(whole, parts)
    real(8), intent(in) :: whole
    integer, intent(in) :: parts
    part = whole * (6 / parts) / 6
  end function
end subroutine
";

struct Writer(Rng);

impl Writer {
    fn one_of(&mut self, items: &[&str]) -> String {
        let (first, second) = (self.0.u8(1..=6).to_string(), self.0.u8(1..=6).to_string());
        items[self.0.usize(..items.len())].replace('#', &first).replace('@', &second)
    }

    /// Six elements that a pointer can have.
    fn target(&mut self) -> String {
        self.one_of(&[
            "a(:, #)",
            "a(#, 6:1:-1)",
            "b(:, #)",
            "b(# - 1, :)",
            "u(#:# + 5)",
            "u(12:1:-2)",
            "p",
            "r",
        ])
    }

    /// Six elements that can be set.
    fn place(&mut self) -> String {
        match self.0.u8(..4) {
            0 => {
                self.one_of(&["u(order + #)", "a(order, #)", "b(# - 1, order)", "p(order)", "z(:)"])
            }
            // No pointer has these, since gfortran 12 overlooks that such a pair may overlap.
            1 if self.0.bool() => self.one_of(&["pairs%one", "pairs%two(2)"]),
            _ => self.target(),
        }
    }

    fn value(&mut self, depth: u8) -> String {
        match self.0.u8(..if depth == 0 { 5 } else { 12 }) {
            0..=3 => self.place(),
            4 => self.one_of(&[
                "u(depth + #)",
                "a(#, known + 1)",
                "dble(single / 3 + 0.1)",
                "(short * 0.2d0)",
                "(mod(long, 7_8) / 7d0)",
                "(nint(3 * u(1:6), 2) / 3d0)",
            ]),
            5..=7 => format!("(0.6d0 * {} - 0.4d0 * {})", self.value(depth - 1), self.value(0)),
            8 => format!("cshift({}, {})", self.value(0), self.0.i8(-7..8)),
            9 => format!("merge({}, {}, {})", self.value(0), self.value(0), self.mask()),
            10 => format!("({} / (2 + maxval(abs({}))))", self.value(0), self.value(0)),
            _ => format!("(0.1d0 * sum({}, {}) + {})", self.value(0), self.mask(), self.value(0)),
        }
    }

    fn mask(&mut self) -> String {
        match self.0.u8(..3) {
            0 => self.one_of(&["wet", ".not. wet", "known > 0", "depth > 1", "wet(order)"]),
            _ => format!("{} > {}d0 / 73", self.place(), self.0.i32(-20..30) * 2 + 1),
        }
    }

    fn assignment(&mut self) -> String {
        format!("{} = {}", self.place(), self.value(2))
    }

    fn where_construct(&mut self) -> String {
        let (place, mask, first) = (self.place(), self.mask(), self.assignment());
        match self.0.u8(..4) {
            0 => format!("where ({mask}) {first}"),
            1 => {
                let guarded = self.one_of(&["u(D)", "6 / D / 6d0", "part(z, D)", "a(#, D)"]);
                let levels = self.one_of(&["depth", "known"]);
                format!("where ({levels} > 0) {place} = {}", guarded.replace('D', &levels))
            }
            2 => format!(
                "where ({mask})\n{first}\n{}\nelsewhere ({})\n{}\nelsewhere\n{}\nend where",
                self.assignment(),
                self.mask(),
                self.assignment(),
                self.assignment()
            ),
            _ => format!(
                "where ({mask})\n{first}\nwhere ({}) {}\nend where",
                self.mask(),
                self.assignment()
            ),
        }
    }

    /// For `i` from 2 to 5.
    fn in_turn(&mut self) -> String {
        let own = ["a(#, i)", "u(i + #)", "u(order(i))", "p(i)", "b(i, @)", "pairs(i)%one"];
        let other = ["a(@, i - 1)", "a(i, #)", "u(i + #)", "u(13 - i)", "r(order(i))", "p(i + 1)"];
        let levels = self.one_of(&["depth(i)", "known(i)"]);
        match self.0.u8(..5) {
            0 | 1 => self
                .one_of(&[
                    "a(1:D, i) = 0.5d0 * (a(1:D, i) + a(1:D, i - 1))",
                    "a(1:D, i) = a(1:D, i) + 0.3d0 * a(i + 1, 1:D)",
                    "u(i) = 0.3d0 * sum(u(i - 1:i + D))",
                    "where (b(1:D, i - 1) > 0.01d0) b(1:D, i) = b(0:D - 1, i + 1)",
                ])
                .replace('D', &levels),
            2 => self.one_of(&["pairs(i) = pairs(i - 1)", "pairs(7 - i) = pairs(i)"]),
            _ => {
                let own = self.one_of(&own);
                format!("{own} = {own} / 2 + {} / 3", self.one_of(&other))
            }
        }
    }

    fn forall(&mut self) -> String {
        let range = self.one_of(&["i = 2:5", "i = 5:2:-1", "i = 2:5:2"]);
        let mask = self.one_of(&["", "", ", wet(i)", ", .not. wet(i)", ", u(i - 1) > 0.01d0"]);
        match self.0.u8(..4) {
            0 => format!("forall ({range}, j = 1:6{mask}) a(i, j) = a(j, i) - a(i - 1, j) / 2"),
            _ => format!(
                "forall ({range}{mask})\n{}\n{}\nend forall",
                self.in_turn(),
                self.in_turn()
            ),
        }
    }

    fn search(&mut self) -> String {
        let leave = self.one_of(&["exit", "exit rows", "cycle rows", "cycle"]);
        let head = self.one_of(&["do i = 1, 6", "do i = 6, depth(j) + 1, -1", "do i = j, 1, -2"]);
        let test = self.one_of(&["a(i, j) > 0.#1d0", "wet(i) .and. j > #", "s < -0.#1d0"]);
        let body = self.one_of(&["s = s / 2 + a(i, j)", "u(i + j) = r(i) / 2", "p(i) = s - u(j)"]);
        let name = format!("rows{}", self.0.u32(..));
        format!("rows: do j = 1, 6\n{head}\nif ({test}) {leave}\n{body}\nend do\nend do rows")
            .replace("rows", &name)
    }

    fn statement(&mut self) -> String {
        match self.0.u8(..18) {
            0..=2 => self.assignment(),
            3..=5 => self.where_construct(),
            6..=8 => self.forall(),
            9 | 10 => format!("{}(1:) => {}", self.one_of(&["p", "r"]), self.target()),
            11 => format!(
                "call blend({}, ({}))",
                self.one_of(&["column(#)", "p", "z"]),
                self.value(0)
            ),
            12 => format!("z = {}", self.value(1)),
            13 => self.search(),
            14 => format!("if (s > 0.01d0) {}", self.assignment()),
            15 => format!("wet = {}", self.mask()),
            _ => self.one_of(&[
                "pairs(2:6) = pairs(1:5)",
                "pairs(order) = pairs",
                "single = single * 1.1 + 1d0 / #",
                "short = short / 2_2 + int(known, 2)",
                "long = long + depth - #",
                "depth = depth(order)",
                "s = s + dot_product(p, r) / 6",
                "a = transpose(a)",
                "s = u(maxloc(p, 1, wet) + #)",
            ]),
        }
    }
}

fn case(name: &str, seed: u64) -> String {
    let mut writer = Writer(Rng::with_seed(seed));
    let body = String::from_iter((0..6).map(|_| writer.statement() + "\n"));
    format!("subroutine {name}(x, y){HEAD}{body}{TAIL}")
}

#[test]
fn random_array_statements_give_the_values_and_slopes_of_gfortran() {
    compare_seeded(0..100, &[Mode::Traced, Mode::Known, Mode::Columns], case);
}
