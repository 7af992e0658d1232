"""The speed of both passes on one machine, beside peers."""
