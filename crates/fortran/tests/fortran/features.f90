! One case for each part of the language. See harness.rs.
module kinds
  use iso_fortran_env, only: wp => real64
  implicit none
  private
  public :: wp, half
  real(wp), parameter :: half = 0.5_wp
  integer :: n = 99
end module

module shapes
  use kinds
  implicit none
  type :: point
    real(wp) :: x = 0, y = 2
  end type
  type :: cloud
    type(point) :: centre(2)
    real(wp), allocatable :: weights(:)
    real(wp), pointer :: shared(:) => null()
    character(len=8) :: name = 'cloud'
  end type
  type, abstract :: law
    real(wp) :: factor = 2
  contains
    procedure(rate_of), deferred :: rate
    procedure :: twice
  end type
  type, extends(law) :: square_law
    real(wp) :: shift = 1
  contains
    procedure :: rate => square_rate
  end type
  abstract interface
    real(wp) function rate_of(self, x)
      import :: law, wp
      class(law), intent(in) :: self
      real(wp), intent(in) :: x
    end function
  end interface
  interface operator(+)
    module procedure add
  end interface
  interface operator(.dot.)
    module procedure dot
  end interface
  interface assignment(=)
    module procedure from_real
  end interface
  interface norm
    module procedure norm_of_point, norm_of_array, norm_of_integer
  end interface
  enum, bind(c)
    enumerator :: north = 3, east
  end enum
contains
  elemental type(point) function add(a, b)
    type(point), intent(in) :: a, b
    add = point(a%x + b%x, y=a%y + b%y)
  end function
  real(wp) function dot(a, b)
    type(point), intent(in) :: a, b
    dot = a%x * b%x + a%y * b%y
  end function
  subroutine from_real(a, x)
    type(point), intent(out) :: a
    real(wp), intent(in) :: x
    a%x = 3 * x
  end subroutine
  real(wp) function norm_of_point(a) result(size)
    type(point), intent(in) :: a
    size = hypot(a%x, a%y)
  end function
  real(wp) function norm_of_array(a, scale, floor)
    real(wp), intent(in) :: a(0:)
    real(wp), intent(in), optional :: scale, floor
    norm_of_array = norm2(a) + a(0) + ubound(a, 1)
    if (present(scale)) norm_of_array = norm_of_array * scale
    if (present(floor) .and. .true.) norm_of_array = max(norm_of_array, floor)
  end function
  real(wp) function norm_of_integer(i)
    integer, intent(in) :: i
    norm_of_integer = -i
  end function
  real(wp) function twice(self, x)
    class(law), intent(in) :: self
    real(wp), intent(in) :: x
    twice = self%rate(self%rate(x))
  end function
  real(wp) function square_rate(self, x)
    class(square_law), intent(in) :: self
    real(wp), intent(in) :: x
    square_rate = self%factor * (x + self%shift)**2
  end function
end module

subroutine case_precedence(x, y)
  real(8) :: x(64), y(400), a, b
  a = 1.5d0 + x(1); b = 1.2d0 + x(2)
  y(1:8) = [a**b**2, -a**2, a / -b * 3, 2d0**-b * 3, a - b - 1, a / b / 3, -a * b + 1, a**(-3)]
  y(9:14) = [7 / 2, -7 / 2, 2**3**2, mod(-7, 3), modulo(-7, 3), 2**(-1)]
  y(15:18) = [0.1 + a, 1.0 / 3 * a, 1e-3 * 7 + a, real(1.1d0) * a]
  y(19) = merge(1, 0, .not. a > b .and. b > 0 .or. a > 9 .eqv. .true.)
  y(20) = a * 2**3 / 3 * &  ! a comment after a continuation
    ! and a whole line
    & b
end

subroutine case_intrinsics(x, y)
  real(8) :: x(64), y(400)
  integer :: k(8)
  k = nint(9 * x(1:8))
  y(1:24) = [sin(x(1:2)), cos(x(1:2)), tan(x(1:2)), asin(x(1:2)), acos(x(1:2)), atan(x(1:2)), sinh(x(1:2)), &
             cosh(x(1:2)), dtanh(x(1:2)), erf(x(1:2)), erfc(x(1:2)), log10(2 + x(1:2))]
  y(25:72) = [sign(x(1:8), x(9:16)), dim(x(1:8), x(9:16)), mod(5 * x(1:8), 0.7d0), modulo(5 * x(1:8), -0.7d0), &
              atan2(x(1:8), x(9:16)), aint(4 * x(1:8)) + anint(4 * x(9:16))]
  y(73:136) = [k, k / 2, mod(k, 4), modulo(k, 4), floor(4 * x(1:8)), ceiling(4 * x(1:8)), sign(3, k), 2**abs(k) + k**2]
  y(137:146) = [epsilon(x), tiny(1.0) * 1d38, dble(kind(x)), dble(huge(1)), dble(selected_real_kind(10)), &
                dble(ishft(5, 2) + iand(6, 3)), dble(nint(-2.5)), dble(digits(x)), x(1)**k(1), dmax1(x(1), x(2), x(3))]
end

subroutine case_arrays(x, y)
  real(8) :: x(64), y(400), a(3, 4), b(0:2), c(2, 3, 4)
  integer :: order(3) = [3, 1, 2], i, j
  a = reshape(x(1:12), [3, 4]); b = x(13:15); c = reshape(x(20:43), shape(c))
  y(1:12) = [sum(a, dim=1), maxval(a, 2), product(b), minval(a, mask=a > 0), sum(a, a < 0), dot_product(b, a(:, 2)), sum(c)]
  y(13:28) = reshape(matmul(transpose(a), a), [16])
  y(29:35) = [matmul(b, a), matmul(a, x(1:4))]
  y(36:47) = [maxloc(a), minloc(b), minloc(a, dim=2), maxloc(b, 1, mask=b > 9), count(a > 0, 1), size(c, 3)]
  y(48:71) = [cshift(a, -1, 2), eoshift(a, 1, 0.5d0)]
  y(72:74) = b(order - 1)
  y(75:82) = [sum(c, dim=2)]
  y(83:88) = [((a(i, j) * i, i = 1, 3, 2), j = 4, 2, -1)]
  y(89:92) = [merge(1, 0, [any(a > 0.5d0), all(b > -2)]), lbound(b), lbound(b(:))]
  a(2:3, :) = a(1:2, 4:1:-1)
  where (a > 0.2d0)
    a = log(a)
  elsewhere (a < -0.3d0)
    a = sum(a)
  elsewhere
    a = 7
  end where
  forall (i = 1:2, j = 1:4, j /= 2) a(i + 1, j) = a(i, j)
  do concurrent (i = 1:3, j = 1:2)
    c(j, i, 1) = a(i, j + 1)
  end do
  y(93:128) = [a, c]
  y(129:131) = [pack(b, order > 1), sum(b(2:1))]
end

subroutine case_types(x, y)
  use shapes
  real(wp) :: x(64), y(400)
  real(wp), target :: field(12)
  real(wp), pointer :: grid(:, :), odd(:)
  type(point) :: p(12), q
  type(cloud) :: a, b
  class(law), allocatable :: rule
  n = 12
  do i = 1, n
    p(i)%x = x(i)
    p(i) = p(i) + point(x(i + 1), x(i + 2))
  end do
  p(2:4) = p(1:3) + p(5)
  q = x(3)
  field = x(21:32)
  a%weights = x(1:3); a%shared => field(3:); a%centre = p(1:2)
  b = a
  a%weights(1) = 5; a%shared(1) = 6; b%centre(2)%y = p(1) .dot. q
  grid(0:2, 1:4) => field
  odd => field(::2)
  odd(2:) = grid(1, 2) * odd(2:)
  y(1:45) = [p%x, p%y, b%weights, b%shared(1:2), b%centre%y, field, q%x, q%y]
  allocate(square_law :: rule)
  select type (rule)
  type is (square_law)
    rule%shift = x(9)
  class default
    stop
  end select
  y(46:51) = [norm(q), norm(x(1:3), floor=half), norm(x(1:3), x(4)), norm(east), rule%twice(x(5)), rule%factor]
  y(52:54) = merge(1, 0, [associated(b%shared, a%shared), associated(odd, field), b%name == 'cloud'])
  associate (here => p(3)%y, twice => 2 * x(1))
    here = twice
  end associate
  block
    real(wp), allocatable :: field(:), other(:)
    allocate(field(-1:2), source=p(3)%y)
    call move_alloc(field, other)
    y(55:56) = [other(-1), merge(1d0, 0d0, allocated(field))]
  end block
end

subroutine case_arguments(x, y)
  real(8) :: x(64), y(400), a(4, 6)
  real(8), external :: cubed
  a = reshape(x(1:24), [4, 6])
  call both(a, a)
  call flat(a(3, 2), 7)
  call matrix(x(31), y(31))
  call by_value(a(1, 1), y(40))
  call both(a(:, 1:2), (a))
  y(1:24) = [a]
  y(41:43) = [applied(cubed, x(1)), power(x(2), 5), sum(evens(x(1:6)))]
contains
  subroutine both(u, v)
    real(8) :: u(4, *), v(4, *)
    u(1, 1) = u(1, 1) + 1
    u(2, 2) = v(1, 1)
  end subroutine
  subroutine flat(u, n)
    real(8) :: u(0:n - 1)
    u = u * [(i, i = 1, n)]
  end subroutine
  subroutine matrix(u, v)
    real(8) :: u(2, 3), v(3, 2)
    v = transpose(u)
  end subroutine
  subroutine by_value(u, v)
    real(8), value :: u
    real(8), intent(out) :: v
    u = u + 1
    v = u
  end subroutine
  real(8) function applied(f, z)
    real(8) :: z
    interface
      real(8) function f(z)
        real(8) :: z
      end function
    end interface
    applied = f(f(z))
  end function
  recursive function power(z, n) result(p)
    real(8) :: z, p
    p = 1
    if (n > 0) p = z * power(z, n - 1)
  end function
  function evens(u)
    real(8) :: u(:), evens(size(u) / 2)
    evens = u(2::2)
  end function
end

real(8) function cubed(z)
  real(8) :: z
  cubed = z**3
end

subroutine case_control(x, y)
  real(8) :: x(64), y(400), root, change, level(10)
  n = 10
  cells: do i = 1, n
    select case (int(3 * x(i)))
    case (:-2, 2)
      y(i) = x(i)**2
    case default
      cycle cells
    case (0:1)
      y(i) = 3
      if (x(i) > 0.5d0) cycle
      y(i) = -x(i)
    end select
    root = 1
    do
      change = (root**2 - 2 - x(i)) / (2 * root)
      root = root - change
      if (abs(change) < 1d-9) exit
    end do
    y(10 + i) = root
  end do cells
  level = x(11:20)
  do k = 1, n
    if (level(k) > 0.6d0) exit
  end do
  y(21) = k
  if (k <= n) y(22) = level(k)
  do j = 1, k - 1
    y(23) = y(23) + level(j) * j
  end do
  root = 1.1d0 + x(1)
  do while (root < 40)
    root = root * 2
    if (root > 15 .and. x(2) > 0) go to 10
    y(24) = y(24) + root
  end do
  y(25) = 1
10 search: do i = 1, 50
    root = root / 3
    if (root < 0.2d0) exit search
  end do search
  y(26:27) = [root, dble(i)]
  if (x(3) > -2) then
    low = 1; ihigh = 64
    do while (ihigh - low > 1)
      middle = (low + ihigh) / 2
      if (x(middle) > x(4)) then
        ihigh = middle
      else
        low = middle
      end if
    end do
    y(28) = x(low)
  end if
end

subroutine case_sizes(x, y)
  real(8) :: x(64), y(400)
  integer :: depths(12) = [1, 2, 3, 3, 2, 1, 1, 1, 3, 0, 2, 2]
  do k = 2, 7
    if (x(k) > 0.4d0) exit
  end do
  y(1:k) = x(k + 1:2 * k) * sum(x(k - 1:k))
  call scaled(y(11:), k - 1)
  n = 12
  do i = 1, n
    y(20 + i) = product(x(i:i + 3), [(j <= depths(i), j = 1, 4)]) + sum(x(1:depths(i)))
  end do
contains
  subroutine scaled(u, m)
    real(8) :: u(*), work(0:m)
    work = [(x(20 + j), j = 0, m)]
    u(1:m) = work(1:) * size(work)
  end subroutine
end

subroutine case_complex(x, y)
  real(8) :: x(64), y(400)
  complex(8) :: z(4), w
  z = cmplx(x(1:4), x(5:8), 8)
  w = sum(z * conjg(z(2)) / (z(4:1:-1) + (0.5d0, -2))) + 2
  z(1:3) = [log(w), sqrt(z(2)) * exp(w), w**3 - x(1)]
  y(1:10) = [real(z), aimag(z), abs(w), w%im]
end

subroutine case_text(x, y)
  real(8) :: x(64), y(400), a, list(4)
  character(len=12) :: word, words(2)
  character(:), allocatable :: line
  logical :: flag
  namelist /group/ a, list, word, flag
  word = 'It''s; & ! ok'
  words = [character(12) :: 'left', 'right']
  line = trim(words(2)) // ' ' // word(1:4)
  y(1:5) = [len(line), len_trim(word), index(word, '!'), ichar(line(2:2)), scan(line, 'tI', back=.true.)]
  write (word, '(a, i3.2)') 'n=', 7
  read (word(3:), *) n
  select case (words(1))
  case ('left')
    y(6) = n * x(1)
  end select
  line = '1.5d0, 2*-3 , ,4'
  list = 9
  read (line, *) a, list
  y(7:11) = [a, list]
  line = "&group list(2) = 5, 6 flag=.t., word = 'a/b' a=2e1 /"
  read (line, nml=group)
  y(12:18) = [a, list, merge(1d0, 0d0, flag), dble(len_trim(word))]
  line = ' 12345-1.5'
  read (line, '(1x, i2, f3.2, f4.0)') n, a, list(1)
  read (line, '(a)') word
  read (word(1:1), *, iostat=i) a
  y(19:22) = [dble(n), a, list(1), dble(i)]
end

module aliases
  implicit none
  type level
    real(8) :: eta
  end type
  interface assignment(=)
    module procedure copy_level
  end interface
contains
  elemental subroutine copy_level(to, from)
    type(level), intent(inout) :: to
    type(level), intent(in) :: from
    to%eta = from%eta
  end subroutine
  elemental integer function share(parts)
    integer, intent(in) :: parts
    if (parts == 0) error stop
    share = 12 / parts
  end function
end module

subroutine case_storage(x, y)
  use aliases, only: level, assignment(=)
  real(8) :: x(64), y(400), u(3, 4)
  real(8), target :: v(0:3, 2)
  real(8), pointer :: p(:, :)
  type(level) :: levels(4)
  integer :: bottom(4)
  logical :: wet(4)
  levels%eta = x(1:4); levels(2:4) = levels(1:3); y(1:4) = levels%eta
  v = reshape(x(1:8), [4, 2]); call halve(column(2)); y(5:12) = [v]
  associate (whole => everything())
    y(13:16) = [lbound(whole), lbound(everything())]
  end associate
  p(0:3, 1:2) => v; y(17:18) = [p(0, 1), merge(1d0, 0d0, associated(p, v))]
  bottom = [1, 2, 3, 2]; u = reshape(x(1:12), [3, 4]); wet = x(1:4) > 0
  forall (i = 2:4) u(1:bottom(i), i) = u(1:bottom(i), i) + u(1:bottom(i), i - 1)
  bottom = max(1, min(3, int(4 * abs(x(5:8)))))
  forall (i = 2:4, wet(i)) u(1:bottom(i), i) = u(1:bottom(i), i - 1) / 2
  forall (i = 1:4, (wet(i))) u(3, i) = u(3, i) + 1
  y(19:30) = [u]
  y(31:32) = [real(kind=8, a=x(1)), dble(int(kind=4, a=9 * x(1)))]
contains
  function column(which)
    real(8), pointer :: column(:)
    integer :: which
    column => v(:, which)
  end function
  function everything()
    real(8), pointer :: everything(:, :)
    everything => v
  end function
  subroutine halve(field)
    real(8) :: field(:)
    field = field / 2
  end subroutine
end

subroutine case_land(x, y)
  use aliases, only: share
  real(8) :: x(64), y(400), h(12), land, deepest
  integer :: levels(12)
  character(3) :: nan
  nan = 'NaN'; read (nan, '(f3.1)') land
  h = x(1:12); h([1, 2, 7, 12]) = land; deepest = -9; n = 12
  do i = 1, n
    if (h(i) > deepest) deepest = h(i)
  end do
  y(1:7) = [deepest, maxval(h), minval(h, h < 5 .or. .true.), dble([maxloc(h), minloc(h), maxloc(h(1:2)), minloc(h, [(i == 7, i = 1, 12)])])]
  y(8) = merge(1, 0, isnan(maxval(h(1:2))))
  levels = min(3, int(4 * abs(x(1:12))))
  where (levels > 0)
    y(11:22) = 6 / levels + x(levels) + share(levels) + sum(levels / 2)
    where (levels > 1) y(23:34) = ceiling(2.9d0 / levels)
  end where
end

subroutine case_long_search(x, y)
  real(8) :: x(64), y(400)
  rows: do j = 1, 40
    do i = 1, 40
      if (x(1 + mod(i, 64)) * j > 36) exit rows
      if (x(1 + mod(i + j, 64)) * j < -38) return
    end do
  end do rows
  y(1:2) = [i, j] * x(1)
end

subroutine case_loop_not_begun(x, y)
  real(8) :: x(64), y(400)
  y(1) = x(1)
  do while (x(1) > 9)
    y(1) = 2 * y(1)
  end do
end

subroutine case_names_of_statements(x, y)
  real(8) :: x(64), y(400), rank(2), type(2), open(2), close, use, common, where(2)
  rank(1) = x(1); type(2) = x(2); open = x(3); close = x(4); use = x(5); common = x(6)
  if (close > -2) rank(2) = use
  where (open > -2) where(:) = rank
  y(1:9) = [rank, type(2), open, close, common, where]
end
