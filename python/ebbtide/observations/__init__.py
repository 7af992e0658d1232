"""Observations that each have their own time, position and depth, as casts and swaths do."""

from ebbtide.observations.attach import with_observations

__all__ = ["with_observations"]
