integer, parameter :: mpi_success = 0, mpi_undefined = -32766, mpi_address_kind = 8
integer, parameter :: mpi_offset_kind = 8, mpi_max_processor_name = 256, mpi_max_error_string = 256
integer, parameter :: mpi_comm_null = 0, mpi_comm_world = 1, mpi_request_null = 0, mpi_info_null = 0
integer, parameter :: mpi_proc_null = -2, mpi_any_source = -1, mpi_any_tag = -1
integer, parameter :: mpi_status_size = 3, mpi_source = 1, mpi_tag = 2, mpi_error = 3
integer, parameter :: mpi_status_ignore = 0, mpi_statuses_ignore = 0, mpi_in_place = 0
integer, parameter :: mpi_sum = 1, mpi_min = 2, mpi_max = 3, mpi_prod = 4, mpi_land = 5, mpi_lor = 6
integer, parameter :: mpi_real = 1, mpi_real4 = 1, mpi_real8 = 2, mpi_double_precision = 2
integer, parameter :: mpi_integer = 3, mpi_integer4 = 3, mpi_integer8 = 4, mpi_logical = 5
integer, parameter :: mpi_character = 6
integer, parameter :: mpi_thread_single = 0, mpi_thread_funneled = 1, mpi_thread_serialized = 2
integer, parameter :: mpi_thread_multiple = 3
