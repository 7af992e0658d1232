"""What goes outside the sweeps: tracing, compiling, inputs, results and a search's own work."""
