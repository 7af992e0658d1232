//! Rust's operators on traced arrays. Either side may be a plain number.

use crate::Traced;
use ebbtide_ir::{Binary, Unary};
use std::ops::*;

macro_rules! operator {
    ($trait:ident $method:ident, $assign_trait:ident $assign:ident, $op:ident, $($number:ty),+) => {
        impl<T: Into<Traced>> $trait<T> for Traced {
            type Output = Traced;

            #[track_caller]
            fn $method(self, other: T) -> Traced {
                self.binary(Binary::$op, other)
            }
        }

        impl<T: Into<Traced>> $assign_trait<T> for Traced {
            #[track_caller]
            fn $assign(&mut self, other: T) {
                *self = self.binary(Binary::$op, other);
            }
        }

        $(impl $trait<Traced> for $number {
            type Output = Traced;

            #[track_caller]
            fn $method(self, other: Traced) -> Traced {
                Traced::from(self).binary(Binary::$op, other)
            }
        })+
    };
}
operator!(Add add, AddAssign add_assign, Add, f64, i64);
operator!(Sub sub, SubAssign sub_assign, Sub, f64, i64);
operator!(Mul mul, MulAssign mul_assign, Mul, f64, i64);
operator!(Div div, DivAssign div_assign, Div, f64, i64);
operator!(Rem rem, RemAssign rem_assign, Mod, f64, i64);
operator!(BitAnd bitand, BitAndAssign bitand_assign, And, bool);
operator!(BitOr bitor, BitOrAssign bitor_assign, Or, bool);

impl Neg for Traced {
    type Output = Traced;

    #[track_caller]
    fn neg(self) -> Traced {
        self.unary(Unary::Neg)
    }
}

impl Not for Traced {
    type Output = Traced;

    #[track_caller]
    fn not(self) -> Traced {
        self.unary(Unary::Not)
    }
}
