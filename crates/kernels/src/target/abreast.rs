// Vectors that go through an elementary function together. One alone would spend most of its time
// waiting for its own last operation.

#[derive(Clone, Copy)]
pub struct Abreast<const N: usize>(pub [V; N]);

/// Makes the vector `$nth` of each from an expression.
macro_rules! abreast {
    ($nth:ident => $vector:expr) => {
        unsafe {
            let (mut vectors, mut $nth) = ([splat(0.0); N], 0);
            while $nth < N {
                vectors[$nth] = $vector;
                $nth += 1;
            }
            Abreast(vectors)
        }
    };
}

macro_rules! operators {
    ($($trait:ident::$method:ident = $function:ident;)*) => {$(
        impl<const N: usize> core::ops::$trait for Abreast<N> {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                abreast!(nth => $function(self.0[nth], other.0[nth]))
            }
        }

        impl<const N: usize> core::ops::$trait<f64> for Abreast<N> {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: f64) -> Self {
                abreast!(nth => $function(self.0[nth], splat(other)))
            }
        }
    )*};
}

operators! {
    Add::add = op_add;
    Sub::sub = op_sub;
    Mul::mul = op_mul;
    Div::div = op_div;
}

impl<const N: usize> math::Arithmetic<Self> for Abreast<N> {}
impl<const N: usize> math::Arithmetic<f64> for Abreast<N> {}

impl<const N: usize> math::Real for Abreast<N> {
    #[inline(always)]
    fn of(number: f64) -> Self {
        unsafe { Self([splat(number); N]) }
    }

    #[inline(always)]
    fn if_below(self, limit: Self, then: Self, otherwise: Self) -> Self {
        abreast!(nth => select(op_less(self.0[nth], limit.0[nth]), then.0[nth], otherwise.0[nth]))
    }

    #[inline(always)]
    fn with_bits(self, other: Self, f: impl Fn(u64, u64) -> u64) -> Self {
        abreast!(nth => {
            let [mut bits, other]: [[u64; LANES as usize]; 2] = core::mem::transmute([self.0[nth], other.0[nth]]);
            for lane in 0..LANES as usize {
                bits[lane] = f(bits[lane], other[lane]);
            }
            core::mem::transmute(bits)
        })
    }
}

functions! {
    op_exp(x: V) -> V = math::exp(Abreast([x])).0[0];
    op_expm1(x: V) -> V = math::expm1(Abreast([x])).0[0];
    op_log(x: V) -> V = math::log(Abreast([x])).0[0];
    op_log1p(x: V) -> V = math::log1p(Abreast([x])).0[0];
    op_tanh(x: V) -> V = math::tanh(Abreast([x])).0[0];
}
