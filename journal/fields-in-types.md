# How a block knows its fields

A block once told a field by its extents, which [gave wrong gradients](bugs/layers-taken-for-rows.md).

| Option | Why not |
|---|---|
| Keep `arrange` from making the frame's shape. | Every later pass would have to remember it, and nothing would notice if one did not. |
| Infer the fields after each pass, from what lines up with what. | A field and another array of one shape can share a constant, which joins them. |
| Put it in the type. | Chosen. It costs a version of the program's format. |

About 40 rules of the adjoint and the tangent pass an array's shape on. Their `shape` now gives a `Shape`, which carries the mark, so few of them changed.

Arithmetic of a field with an unmarked array of the same extents could have been allowed, and interpreted. It is an error, so that a lost mark
shows in the tests. That found three.
