! The constants of the modules that a compiler or an MPI library would provide.
module iso_fortran_env
  integer, parameter :: real32 = 4, real64 = 8, real128 = 16
  integer, parameter :: int8 = 1, int16 = 2, int32 = 4, int64 = 8
  integer, parameter :: error_unit = 0, input_unit = 5, output_unit = 6
  integer, parameter :: iostat_end = -1, iostat_eor = -2
end module

module iso_c_binding
  integer, parameter :: c_float = 4, c_double = 8, c_bool = 1, c_char = 1
  integer, parameter :: c_int = 4, c_long = 8, c_size_t = 8, c_int32_t = 4, c_int64_t = 8
end module

module ieee_arithmetic
end module

module mpi
  include 'mpif.h'
end module
