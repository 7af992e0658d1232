pub type V = __m128d;
pub type M = __m128d;
pub const LANES: isize = 2;

functions! {
    splat(x: f64) -> V = _mm_set1_pd(x);
    stream(to: *mut f64, x: V) -> () = _mm_stream_pd(to, x);
    op_add(a: V, b: V) -> V = _mm_add_pd(a, b);
    op_sub(a: V, b: V) -> V = _mm_sub_pd(a, b);
    op_mul(a: V, b: V) -> V = _mm_mul_pd(a, b);
    op_div(a: V, b: V) -> V = _mm_div_pd(a, b);
    if_positive(x: V) -> V = _mm_max_pd(x, splat(0.0));
    unless_positive(x: V) -> V = _mm_min_pd(splat(0.0), x);
    op_sqrt(x: V) -> V = _mm_sqrt_pd(x);
    op_neg(x: V) -> V = _mm_xor_pd(splat(-0.0), x);
    op_abs(x: V) -> V = _mm_andnot_pd(splat(-0.0), x);
    op_less(a: V, b: V) -> M = _mm_cmplt_pd(a, b);
    op_lessequal(a: V, b: V) -> M = _mm_cmple_pd(a, b);
    op_equal(a: V, b: V) -> M = _mm_cmpeq_pd(a, b);
    op_notequal(a: V, b: V) -> M = _mm_cmpneq_pd(a, b);
    and(a: M, b: M) -> M = _mm_and_pd(a, b);
    or(a: M, b: M) -> M = _mm_or_pd(a, b);
    all(m: M) -> bool = _mm_movemask_pd(m) == 0b11;
    not(m: M) -> M = _mm_xor_pd(m, splat(f64::from_bits(!0)));
    select(m: M, a: V, b: V) -> V = or(keep(m, a), _mm_andnot_pd(m, b));
    keep(m: M, x: V) -> V = _mm_and_pd(m, x);
    store_lanes(to: *mut f64, m: M, x: V) -> () = match _mm_movemask_pd(m) {
        0b11 => store(to, x),
        0b01 => *to = lanes(x)[0],
        0b10 => *at(to, 1) = lanes(x)[1],
        _ => (),
    };
    gather(table: *mut f64, indices: V) -> V =
        core::mem::transmute(lanes(indices).map(|index| *at(table, index.to_int_unchecked())));
    add_zero_times(sum: V, m: M, x: V) -> V = op_add(sum, op_mul(keep(m, x), splat(0.0)));
    lanes_below(end: isize) -> M = op_less(_mm_setr_pd(0.0, 1.0), splat(end as f64));
    lanes_within(row: bool, from: isize, to: isize) -> M =
        _mm_andnot_pd(lanes_below(from), lanes_below(if row { to } else { 0 }));
}

lanewise! {
    op_floor(x) = math::floor;
    op_ceil(x) = math::ceil;
    op_trunc(x) = math::trunc;
    op_round(x) = math::round;
}

/// `c - a * b`, with one rounding. It is too long to compile again for each use.
#[inline(never)]
pub unsafe fn minus_product(c: V, a: V, b: V) -> V {
    core::mem::transmute(math::mul_add_lanes(lanes(op_neg(a)), lanes(b), lanes(c)))
}

#[inline(always)]
pub unsafe fn join<const BY: i32>(low: V, high: V) -> V {
    if BY % 2 == 0 { low } else { _mm_shuffle_pd::<0b01>(low, high) }
}
