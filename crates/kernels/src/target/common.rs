// What generated kernels call, on top of one target's vectors `V` and lane masks `M`.

use core::arch::x86_64::*;

macro_rules! functions {
    ($($name:ident($($arg:ident: $type:ty),*) -> $result:ty = $body:expr;)*) => {$(
        #[inline(always)]
        pub unsafe fn $name($($arg: $type),*) -> $result {
            $body
        }
    )*};
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    unsafe { core::arch::asm!("ud2", options(noreturn)) }
}

#[inline(always)]
pub fn at(start: *mut f64, elements: isize) -> *mut f64 {
    start.wrapping_offset(elements)
}

/// Hides how an index was made. Arrays then share it, where the optimiser would give each of them
/// a running pointer, and soon run out of registers.
#[inline(always)]
pub fn index(mut elements: isize) -> isize {
    unsafe {
        core::arch::asm!("/* {0} */", inout(reg) elements, options(pure, nomem, nostack, preserves_flags));
    }
    elements
}

/// Makes the calling function align its stack. Spilled vectors would otherwise straddle two lines.
#[inline(always)]
pub unsafe fn align_stack() {
    let mut vector = core::mem::MaybeUninit::<V>::uninit();
    core::arch::asm!("/* {0} */", in(reg) vector.as_mut_ptr(), options(nomem, nostack, preserves_flags));
}

#[inline(always)]
pub unsafe fn load(from: *mut f64) -> V {
    from.cast::<V>().read_unaligned()
}

#[inline(always)]
pub unsafe fn load_one(from: *mut f64) -> V {
    splat(*from)
}

#[inline(always)]
pub unsafe fn store(to: *mut f64, value: V) {
    to.cast::<V>().write_unaligned(value)
}

#[inline(always)]
pub unsafe fn prefetch(address: *mut f64) {
    _mm_prefetch::<_MM_HINT_T1>(address.cast())
}

/// Asks for the rows before `end`, in every layer.
#[inline(never)]
pub unsafe fn prefetch_rows(array: *mut f64, [layers, rows, columns]: [isize; 3], end: isize) {
    for layer in 0..layers {
        for line in 0..(end.min(rows) * columns + 15) / 8 {
            prefetch(at(array, layer * rows * columns + 8 * line));
        }
    }
}

#[inline(always)]
pub unsafe fn prefetch_row(array: *mut f64, row: isize, columns: isize) {
    let mut line = 0;
    while line < columns {
        prefetch(at(array, row * columns + index(line)));
        line += 8;
    }
}

/// Stands for `core::hint::cold_path`, which the oldest compiler that we accept lacks.
#[cold]
#[inline]
fn seldom() {}

/// Moves through one row of every layer in address order, a vector at a time.
pub struct Ahead {
    pub offset: isize,
    column: isize,
}

impl Ahead {
    pub const START: Self = Self { offset: 0, column: 0 };

    #[inline(always)]
    pub fn advance(&mut self, columns: isize, layer_stride: isize) {
        if self.column >= columns {
            seldom();
            self.offset = index(self.offset + layer_stride - self.column);
            self.column = 0;
        }
        self.offset += LANES;
        self.column += LANES;
    }
}

/// A pass whose top or bottom layer has code of its own, so that the others need no tests of `k`.
#[inline(always)]
pub fn peeled([top, bottom]: [bool; 2], layers: isize, reverse: bool, mut layer: impl FnMut(isize)) {
    let nth = |n: isize| if reverse { layers - 1 - n } else { n };
    let (first, last) = if reverse { (bottom, top) } else { (top, bottom) };
    if first {
        layer(nth(0));
    }
    for n in first as isize..layers - last as isize {
        layer(nth(n));
    }
    if last {
        layer(nth(layers - 1));
    }
}

// `rustc` checks each operator and each untyped number slowly, so kernels call these instead.
functions! {
    is_within(from: isize, to: isize, k: isize) -> bool = from <= k && k < to;
    in_layers(from: isize, to: isize, k: isize, a: V, b: V) -> V = if is_within(from, to, k) { a } else { b };
    slot(kept: *mut f64, start: isize, k: isize) -> *mut f64 = at(kept, start / 8 * LANES + k * LANES);
}

#[inline(always)]
pub unsafe fn truth(value: V) -> M {
    op_notequal(value, splat(0.0))
}

/// `watch` stays zero until a value that is not finite turns it into NaN.
#[inline(always)]
pub unsafe fn output(to: *mut f64, cells: M, value: V, watch: &mut V) {
    store_lanes(to, cells, value);
    *watch = add_zero_times(*watch, cells, value);
}

/// What a kernel has seen of its outputs and its checks so far.
#[derive(Clone, Copy)]
pub struct Findings {
    pub watch: V,
    pub misfits: M,
}

impl Findings {
    #[inline(always)]
    pub unsafe fn none() -> Self {
        Self { watch: splat(0.0), misfits: lanes_below(0) }
    }

    #[inline(always)]
    pub unsafe fn verdict(self) -> Verdict {
        let is_zero = |value: V| lanes(value).iter().all(|&lane| lane == 0.0);
        match (is_zero(keep(self.misfits, splat(1.0))), is_zero(self.watch)) {
            (true, true) => Verdict::Finite,
            (true, false) => Verdict::NotFinite,
            (false, _) => Verdict::Failed,
        }
    }
}

/// The `nth` of so many even parts of `first..end`.
#[inline(always)]
pub fn share_of([first, end]: [isize; 2], [nth, shares]: [isize; 2]) -> [isize; 2] {
    let cut = |nth: isize| first + (end - first) * nth / shares.max(1);
    [cut(nth), cut(nth + 1)]
}

/// The columns that vectors span to cover `low..end`. They line up with `origin` if that takes no
/// more of them.
#[inline(always)]
pub fn vectors(low: isize, end: isize, origin: isize) -> [isize; 2] {
    let (early, spare) = ((low - origin) & (LANES - 1), (low - end) & (LANES - 1));
    let early = if early <= spare { early } else { 0 };
    [low - early, end + spare - early]
}

functions! {
    is_exact(x: V) -> M = op_less(op_abs(x), splat((1u64 << 53) as f64));
    is_int(x: V) -> M = and(is_exact(x), op_equal(op_round(x), x));
    is_bool(x: V) -> M = or(op_equal(x, splat(0.0)), op_equal(x, splat(1.0)));
    is_index(x: V, last: f64) -> M = and(op_lessequal(splat(0.0), x), op_lessequal(x, splat(last)));
}

/// Zeroes the part of one row of an array that lies outside the rows and columns that are stored.
#[inline(always)]
pub unsafe fn clear_margins(
    array: *mut f64,
    [layers, rows, columns]: [isize; 3],
    row: isize,
    [top, bottom]: [isize; 2],
    [left, right]: [isize; 2],
) {
    if row < 0 || row >= rows {
        return;
    }
    let is_stored = top <= row && row < bottom && left < right;
    let margins = if is_stored { [0..left, right..columns] } else { [0..columns, 0..0] };
    for margin in margins.map(|margin| margin.start.max(0)..margin.end.min(columns)) {
        for layer in 0..if margin.is_empty() { 0 } else { layers } {
            at(array, (layer * rows + row) * columns + margin.start).write_bytes(0, margin.len());
        }
    }
}

#[inline(always)]
pub unsafe fn op_scale<const GUARDED: bool>(a: V, b: V) -> V {
    if GUARDED { keep(and(truth(a), truth(b)), op_mul(a, b)) } else { op_mul(a, b) }
}

#[inline(always)]
pub unsafe fn minus_scaled<const GUARDED: bool>(c: V, a: V, b: V) -> V {
    let difference = minus_product(c, a, b);
    if GUARDED { select(and(truth(a), truth(b)), difference, c) } else { difference }
}

#[inline(always)]
pub unsafe fn op_min(a: V, b: V) -> V {
    select(or(op_less(a, b), op_notequal(a, a)), a, b)
}

#[inline(always)]
pub unsafe fn op_max(a: V, b: V) -> V {
    select(or(op_less(b, a), op_notequal(a, a)), a, b)
}

#[inline(always)]
pub unsafe fn accumulate(sum: &mut V, term: V) -> V {
    *sum = op_add(*sum, term);
    *sum
}

#[inline(always)]
pub unsafe fn accumulate_product<const GUARDED: bool>(sum: &mut V, a: V, b: V) -> V {
    *sum = minus_scaled::<GUARDED>(*sum, op_neg(a), b);
    *sum
}

#[inline(always)]
pub unsafe fn pivot(c: &mut V, lower: V, diagonal: V, upper: V) -> V {
    let p = op_div(splat(1.0), minus_product(diagonal, lower, *c));
    *c = op_mul(upper, p);
    p
}

#[inline(always)]
pub unsafe fn eliminate<const GUARDED: bool>(d: &mut V, lower: V, p: V, rhs: V) -> V {
    *d = op_scale::<GUARDED>(minus_scaled::<GUARDED>(rhs, lower, *d), p);
    *d
}

#[inline(always)]
pub unsafe fn substitute<const GUARDED: bool>(x: &mut V, c: V, d: V) -> V {
    *x = minus_scaled::<GUARDED>(d, c, *x);
    *x
}

#[inline(always)]
unsafe fn lanes(value: V) -> [f64; LANES as usize] {
    core::mem::transmute(value)
}

/// Applies the interpreter's own scalar functions to each lane; the compiler vectorises the loop.
macro_rules! lanewise {
    ($($name:ident($first:ident $(, $second:ident)?) = $function:expr;)*) => {$(
        #[inline(always)]
        pub unsafe fn $name($first: V $(, $second: V)?) -> V {
            let mut result = lanes($first);
            $(let $second = lanes($second);)?
            for lane in 0..LANES as usize {
                result[lane] = $function(result[lane] $(, $second[lane])?);
            }
            core::mem::transmute(result)
        }
    )*};
}

lanewise! {
    op_sign(x) = math::sign;
    op_cbrt(x) = math::cbrt;
    op_exp(x) = math::exp;
    op_expm1(x) = math::expm1;
    op_log(x) = math::log;
    op_log1p(x) = math::log1p;
    op_tanh(x) = math::tanh;
    op_erf(x) = math::erf;
    op_erfc(x) = math::erfc;
    op_logistic(x) = math::logistic;
    op_atan(x) = math::atan;
    op_pow(a, b) = math::pow;
    op_atan2(a, b) = math::atan2;
}

// These have a rare slow path, which the lanes take together.
functions! {
    op_sin(x: V) -> V = core::mem::transmute(math::sin_lanes(lanes(x)));
    op_cos(x: V) -> V = core::mem::transmute(math::cos_lanes(lanes(x)));
    far_mod(a: V, b: V) -> V = core::mem::transmute(math::modulo_lanes(lanes(a), lanes(b)));
}

/// Positions that are wrapped at every step seldom have far to go. The compiler's own vectors for
/// that case are full of shuffles.
#[inline(always)]
pub unsafe fn op_mod(a: V, b: V) -> V {
    let size = op_abs(a);
    if all(op_less(size, b)) { select(op_less(a, splat(0.0)), op_sub(b, size), size) } else { far_mod(a, b) }
}

/// The precompiled `core` refers to this wherever it could unwind, which kernels never do.
#[no_mangle]
extern "C" fn rust_eh_personality() {}
