pub type V = __m512d;
pub type M = __mmask8;
pub const LANES: isize = 8;

functions! {
    splat(x: f64) -> V = _mm512_set1_pd(x);
    stream(to: *mut f64, x: V) -> () = _mm512_stream_pd(to, x);
    op_add(a: V, b: V) -> V = _mm512_add_pd(a, b);
    op_sub(a: V, b: V) -> V = _mm512_sub_pd(a, b);
    op_mul(a: V, b: V) -> V = _mm512_mul_pd(a, b);
    minus_product(c: V, a: V, b: V) -> V = _mm512_fnmadd_pd(a, b, c);
    op_div(a: V, b: V) -> V = _mm512_div_pd(a, b);
    if_positive(x: V) -> V = _mm512_max_pd(x, splat(0.0));
    unless_positive(x: V) -> V = _mm512_min_pd(splat(0.0), x);
    op_sqrt(x: V) -> V = _mm512_sqrt_pd(x);
    op_neg(x: V) -> V = _mm512_xor_pd(splat(-0.0), x);
    op_abs(x: V) -> V = _mm512_andnot_pd(splat(-0.0), x);
    op_floor(x: V) -> V = _mm512_roundscale_pd::<{ _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC }>(x);
    op_ceil(x: V) -> V = _mm512_roundscale_pd::<{ _MM_FROUND_TO_POS_INF | _MM_FROUND_NO_EXC }>(x);
    op_trunc(x: V) -> V = _mm512_roundscale_pd::<{ _MM_FROUND_TO_ZERO | _MM_FROUND_NO_EXC }>(x);
    op_round(x: V) -> V = _mm512_roundscale_pd::<{ _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC }>(x);
    op_less(a: V, b: V) -> M = _mm512_cmp_pd_mask::<_CMP_LT_OQ>(a, b);
    op_lessequal(a: V, b: V) -> M = _mm512_cmp_pd_mask::<_CMP_LE_OQ>(a, b);
    op_equal(a: V, b: V) -> M = _mm512_cmp_pd_mask::<_CMP_EQ_OQ>(a, b);
    op_notequal(a: V, b: V) -> M = _mm512_cmp_pd_mask::<_CMP_NEQ_UQ>(a, b);
    and(a: M, b: M) -> M = a & b;
    or(a: M, b: M) -> M = a | b;
    all(m: M) -> bool = m == !0;
    not(m: M) -> M = !m;
    select(m: M, a: V, b: V) -> V = _mm512_mask_blend_pd(m, b, a);
    keep(m: M, x: V) -> V = _mm512_maskz_mov_pd(m, x);
    store_lanes(to: *mut f64, m: M, x: V) -> () = _mm512_mask_storeu_pd(to, m, x);
    // The compiler's own full mask waits on a register that may hold the last gather's result.
    gather(table: *mut f64, indices: V) -> V = _mm512_mask_i64gather_pd::<8>(
        splat(0.0), op_lessequal(splat(0.0), indices), _mm512_cvttpd_epi64(indices), table);
    add_zero_times(sum: V, m: M, x: V) -> V = _mm512_mask3_fmadd_pd(x, splat(0.0), sum, m);
    lanes_below(end: isize) -> M = ((1u32 << end.max(0).min(LANES)) - 1) as M;
    lanes_within(row: bool, from: isize, to: isize) -> M =
        lanes_below(if row { to } else { 0 }) & !lanes_below(from);
}

/// The vector that starts `BY % LANES` lanes into `low`, and goes on into `high`. Given the
/// intrinsic, the compiler may choose a shuffle that needs a register for its indices.
#[inline(always)]
pub unsafe fn join<const BY: i32>(low: V, high: V) -> V {
    let joined;
    core::arch::asm!("valignq {}, {}, {}, {}", lateout(zmm_reg) joined, in(zmm_reg) high, in(zmm_reg) low, const BY,
        options(pure, nomem, nostack, preserves_flags));
    joined
}
