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

module netcdf
  integer, parameter :: nf90_noerr = 0, nf90_nowrite = 0, nf90_write = 1, nf90_global = 0
  integer, parameter :: nf90_max_name = 256, nf90_max_var_dims = 1024, nf90_max_dims = 1024
  integer, parameter :: nf90_byte = 1, nf90_char = 2, nf90_short = 3, nf90_int = 4
  integer, parameter :: nf90_float = 5, nf90_real = 5, nf90_double = 6, nf90_int64 = 10
  integer, parameter :: nf90_ebadid = -33, nf90_einvalcoords = -40, nf90_enotatt = -43
  integer, parameter :: nf90_ebaddim = -46, nf90_enotvar = -49, nf90_eedge = -57
end module
