"""A cluster as a service: many users, many nodes, outages and long series."""
