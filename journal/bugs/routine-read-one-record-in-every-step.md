# A Fortran routine read the same record in every step

**Found by** an independent test of Fortran libraries.

**How it showed.** A routine read the next record of an open file in each of three steps. The records were 1, 2 and 3, and their sum came out as 3, with no message.

**Cause.** Every call of a library begins from the state after its set-up. A call that changes that state is refused, but the places in open files were not counted as state.

**Fix.** A call is refused if it reads a unit before it has set its place, and leaves it open at another.

**Tests.** `python/tests/test_fortran_records.py`.

**Cost.** A routine that opens a file, reads it and leaves it open is refused even if it is called only once, unless it is called with `after`.

**Left open.** One routine may rewind a file and read some of it, and another read on and then rewind or close it. Each is right alone, and the second starts from the wrong record. To refuse either would refuse the usual ways of reading a namelist.
