"""What the examples share: running one as a script, and drawing a gradient."""

import sys

import numpy as np

import ebbtide as eb


def run_and_draw(model, inputs, draw, ranks):
    """Prints the gradient's summary, and saves its picture under the name given, or the model's."""
    from matplotlib.figure import Figure

    result = eb.gradient(model, inputs, ranks=ranks)
    figure = Figure(figsize=(11, 4.5), dpi=80, layout="constrained")
    draw(figure, inputs, result)
    path = sys.argv[1] if len(sys.argv) > 1 else f"{model.__name__}.png"
    figure.savefig(path)
    print(f"{result}\npicture     {path}")


def gradient_colours(gradient):
    limit = np.percentile(np.abs(gradient), 99)
    return {"cmap": "RdBu_r", "vmin": -limit, "vmax": limit}


def show_gradient(axes, gradient, title):
    image = axes.imshow(gradient, origin="lower", **gradient_colours(gradient))
    axes.figure.colorbar(image, extend="both")
    axes.set_title(title)
