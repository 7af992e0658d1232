# Smoothing tore a periodic field, and crossed land on faces

**Found by.** A review of the known issues, and an independent test of the clients.

**Seen.** A gauge in a channel's first column left a cliff at the seam. A field on faces, or along an edge, was smoothed through a wall into another basin. A mesh's nodes were smoothed in the order of their numbers.

**Cause.** A program told the search only of the land in arrays with a grid's own shape.

**Fix.** A program notes its periodic axes, the inputs that it reads on faces or along edges, and its meshes (`tracing/lying.py`). A line that wraps is walked from a coast, and a closed ring is solved by Sherman and Morrison's formula. The probes for the gain keep their distance across the seam. Smoothing along a mesh is refused. A program that was saved earlier, or traced in Rust, has no such notes.

**Tests.** `python/tests/test_smooth_edges.py`.

**Cost.** The calibration's format has a new version. A cluster that has yet to be upgraded refuses a detached search with periodic smoothing.
