# A program that was traced with floats did not cut integers as its model does

**Seen.** `np.full_like(h, 0.25)` is zeros if `h` holds integers. A program that had been traced
with floats gave 0.25 for the same file.

**Who found it.** An independent test of saved programs.

**Cause.** Only the types of integer inputs were noted, since noting all would refuse `rate=1`.

**Fix.** When a model goes by an array's type, the tracer walks back to the inputs that make it
floats. The program then refuses inputs in which none of those holds floats or is in `wrt`. If the
array comes only from a message, a branch or an inner loop's state, each input that has been read
counts. The library's own harmless looks at a type note nothing.

**Test.** `test_a_program_for_floats_refuses_integers_that_its_model_cuts`.

**Cost.** Each such look takes time in proportion to the trace so far. That was not measured.
Programs of earlier releases lack the note.

**What failed.** The first fix took any float constant or quotient for proof of floats. A second
test found that `nan_to_num`, `round` and `//` use those and keep integers, and that `zeros_like`
leaves no trail. Whole constants now prove nothing, and
[only true quotients do](floats-program-took-booleans.md).
