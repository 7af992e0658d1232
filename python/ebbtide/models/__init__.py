"""The models that come with Ebbtide. The command line knows them by name."""

from ebbtide.models.coastal_model import coastal

__all__ = ["coastal"]
