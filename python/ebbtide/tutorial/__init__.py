"""A first calibration, to run and to copy: `python -m ebbtide.tutorial [GEBCO.nc]`."""

from ebbtide.tutorial.model import tides
from ebbtide.tutorial.pictures import draw
from ebbtide.tutorial.seabed import invent_gebco, read_sea
from ebbtide.tutorial.truth import START, drag_error, hidden_drag, observe

__all__ = [
    "START",
    "drag_error",
    "draw",
    "hidden_drag",
    "invent_gebco",
    "observe",
    "read_sea",
    "tides",
]
