"""Models of many kinds, written as scientists write them, for Ebbtide and for JAX alike."""
