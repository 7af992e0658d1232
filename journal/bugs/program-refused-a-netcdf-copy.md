# A program with gauges refused a NetCDF copy of its inputs

**Seen.** A model with `Readings` was traced on a dataset, and refused the file that `to_netcdf` made of it. So did 282d52d.

**Found by.** A tester of the files.

**Cause.** `Readings` goes through the inputs' names, so their order shaped the program. xarray opens a file with its indexes last.

**Fix.** It asks for the names with the indexes last and sorted. The order of the other arrays still counts, since it decides
the order of the quantities, and of axes that are no time, y or x.

**What is left.** Dates that were made in memory count from 1970, and their copy counts from the first of them. A model sees other
numbers, so a program that looked at them is still refused, even one that uses only their differences.

**Test.** The two tests of a NetCDF copy in `test_layouts.py`.

**Cost.** Earlier versions refuse a program that holds the new question.
