"""One job on several machines: how it scales, and what a slow or lost one costs."""
