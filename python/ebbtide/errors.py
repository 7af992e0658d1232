"""What can go wrong, by whose move it is next."""


class Error(Exception):
    """Any failure that Ebbtide reports."""


class InputError(Error):
    """An input or an option is missing, or is not what the model needs."""


class TraceError(Error):
    """A line of the model cannot be traced. The message names the line and offers a fix."""


class RunError(Error):
    """The model failed while it ran: a failed check, a deadlock or a non-finite gradient."""


class Refused(Error):
    """No schedule fits the job's budget, so it was not started."""
