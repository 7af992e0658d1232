"""Gauge tables: from a file as it was saved, to readings that a model is compared with."""

from ebbtide.gauges.attach import with_gauges
from ebbtide.gauges.table import read_gauges

__all__ = ["read_gauges", "with_gauges"]
