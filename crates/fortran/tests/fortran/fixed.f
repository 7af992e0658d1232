C     Cases in the style of FORTRAN 77. See harness.rs.
      BLOCK DATA TABLES
      IMPLICIT DOUBLE PRECISION (A-H, O-Z)
      COMMON /COEF/ C(2, 2), SCALE
      DATA C /1.5D0, 2*-0.1, 4D0/, SCALE /3/
      END

      SUBROUTINE CASE_FIXED(X, Y)
      DOUBLE PRECISION X(64), Y(400)
      CALL OLD(X, Y)
      END

      SUBROUTINE OLD(X, Y)
      IMPLICIT REAL*8 (A-H, O-Z)
      PARAMETER (N = 9, M = N - 4)
      DIMENSION X(64), Y(N, *), T(0:3)
      CHARACTER*4 NAME, OTHER*2
      COMMON /COEF/ C(4), S
      SAVE T
      DATA (T(I), I = 0, 2) /3*0.25/, T(3) /-1D0/, NAME /'ab'/
      SQ(A, B) = A * A + B * S
      DO 10 J = 1, M
      DO 10, I = 1, N
         Y(I, J) = SQ(X(I),
     &      X(J + 10))
*        A comment between the lines of a statement.
     1      + C(MOD(I, 4) + 1)
         IF (X(I + J) .LT. -.5) GO TO 10
         Y(I, J) = Y(I, J) * T(MOD(J, 4))
   10 CONTINUE
      DO 40 I = 1, N
         IF (X(I)) 20, 40, 30
   20    Y(I, 6) = -1
         GOTO 40
   30    GO TO (31, 32), I
         Y(I, 6) = 5
   31    Y(I, 6) = Y(I, 6) + 1
   32    Y(I, 6) = Y(I, 6) + X(I)
   40 Y(I, 7) = Y(I, 6) * 2
      Z = 1.5D0 + X(1)
   50 Z = Z * 1.7D0
      IF (Z .LT. 9 .AND. NAME .EQ. 'ab') GO TO 50
      OTHER = NAME
      Y(1, 8) = Z + LEN(OTHER)
   60 FORMAT (1X, 'never', I3)
      END
