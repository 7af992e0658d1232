pub type V = __m256d;
pub type M = __m256d;
pub const LANES: isize = 4;

functions! {
    splat(x: f64) -> V = _mm256_set1_pd(x);
    stream(to: *mut f64, x: V) -> () = _mm256_stream_pd(to, x);
    op_add(a: V, b: V) -> V = _mm256_add_pd(a, b);
    op_sub(a: V, b: V) -> V = _mm256_sub_pd(a, b);
    op_mul(a: V, b: V) -> V = _mm256_mul_pd(a, b);
    minus_product(c: V, a: V, b: V) -> V = _mm256_fnmadd_pd(a, b, c);
    op_div(a: V, b: V) -> V = _mm256_div_pd(a, b);
    if_positive(x: V) -> V = _mm256_max_pd(x, splat(0.0));
    unless_positive(x: V) -> V = _mm256_min_pd(splat(0.0), x);
    op_sqrt(x: V) -> V = _mm256_sqrt_pd(x);
    op_neg(x: V) -> V = _mm256_xor_pd(splat(-0.0), x);
    op_abs(x: V) -> V = _mm256_andnot_pd(splat(-0.0), x);
    op_floor(x: V) -> V = _mm256_round_pd::<{ _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC }>(x);
    op_ceil(x: V) -> V = _mm256_round_pd::<{ _MM_FROUND_TO_POS_INF | _MM_FROUND_NO_EXC }>(x);
    op_trunc(x: V) -> V = _mm256_round_pd::<{ _MM_FROUND_TO_ZERO | _MM_FROUND_NO_EXC }>(x);
    op_round(x: V) -> V = _mm256_round_pd::<{ _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC }>(x);
    op_less(a: V, b: V) -> M = _mm256_cmp_pd::<_CMP_LT_OQ>(a, b);
    op_lessequal(a: V, b: V) -> M = _mm256_cmp_pd::<_CMP_LE_OQ>(a, b);
    op_equal(a: V, b: V) -> M = _mm256_cmp_pd::<_CMP_EQ_OQ>(a, b);
    op_notequal(a: V, b: V) -> M = _mm256_cmp_pd::<_CMP_NEQ_UQ>(a, b);
    and(a: M, b: M) -> M = _mm256_and_pd(a, b);
    or(a: M, b: M) -> M = _mm256_or_pd(a, b);
    all(m: M) -> bool = _mm256_movemask_pd(m) == 0b1111;
    not(m: M) -> M = _mm256_xor_pd(m, splat(f64::from_bits(!0)));
    select(m: M, a: V, b: V) -> V = _mm256_blendv_pd(b, a, m);
    keep(m: M, x: V) -> V = _mm256_and_pd(m, x);
    store_lanes(to: *mut f64, m: M, x: V) -> () = match _mm256_movemask_pd(m) {
        0b1111 => store(to, x),
        _ => _mm256_maskstore_pd(to, _mm256_castpd_si256(m), x),
    };
    gather(table: *mut f64, indices: V) -> V = {
        // Adding 2^52 leaves an index in the low bits.
        let shift = splat((1u64 << 52) as f64);
        let positions = _mm256_xor_pd(op_add(indices, shift), shift);
        _mm256_i64gather_pd::<8>(table, _mm256_castpd_si256(positions))
    };
    add_zero_times(sum: V, m: M, x: V) -> V = _mm256_fmadd_pd(keep(m, x), splat(0.0), sum);
    lanes_below(end: isize) -> M = op_less(_mm256_setr_pd(0.0, 1.0, 2.0, 3.0), splat(end as f64));
    lanes_within(row: bool, from: isize, to: isize) -> M =
        _mm256_andnot_pd(lanes_below(from), lanes_below(if row { to } else { 0 }));
}

#[inline(always)]
pub unsafe fn join<const BY: i32>(low: V, high: V) -> V {
    let middle = _mm256_permute2f128_pd::<0x21>(low, high);
    match BY % 4 {
        0 => low,
        1 => _mm256_shuffle_pd::<0b0101>(low, middle),
        2 => middle,
        _ => _mm256_shuffle_pd::<0b0101>(middle, high),
    }
}
