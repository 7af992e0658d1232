# A mesh's table was transposed

**Seen.** Four triangles became three quadrangles, if the axes were called `i` and `j` or another
variable had them in the other order.

**Cause.** With no `face_dimension`, rows were those of the model's layout and not of the file's.

**Fix.** The stored first axis runs over the elements unless the topology names the other.

**Test.** `test_a_row_is_an_element_however_the_model_sees_the_table`.

**Cost.** None.

**Found by.** The review of 282d52d that listed the known bugs.
