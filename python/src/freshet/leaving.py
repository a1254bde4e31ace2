"""Tells why a trainer is leaving its mirror, and so whether its model may be in the middle of an update."""

import asyncio
import threading
import traceback

from freshet.errors import FreshetError
from freshet.interrupts import came_from_a_signal


class _LeftOutError(FreshetError):
    """A mirror has ended without the model's last changes."""


class _LeftOutAtExitError(_LeftOutError, SystemExit):
    pass


class _LeftOutAtInterruptError(_LeftOutError, KeyboardInterrupt):
    pass


def left_out(request_to_stop: BaseException | None) -> FreshetError:
    """It is still that request too, so that the trainer's own clauses for one run, and may save a checkpoint."""
    message = (
        "the trainer may have been stopped in the middle of an update, so some tables were published as they were "
        "before it: if the model is whole, call flush before close or sys.exit, or attach a new mirror"
    )
    if isinstance(request_to_stop, BaseExceptionGroup):
        request_to_stop = request_to_stop.subgroup(SystemExit) or request_to_stop.subgroup(KeyboardInterrupt)
    while isinstance(request_to_stop, BaseExceptionGroup):
        request_to_stop = request_to_stop.exceptions[0]
    if isinstance(request_to_stop, SystemExit):
        error = _LeftOutAtExitError(message)
        error.code = request_to_stop.code or message  # Python prints a text, and ends with status 1.
        return error
    if isinstance(request_to_stop, KeyboardInterrupt):
        return _LeftOutAtInterruptError(message)
    return _LeftOutError(message)


def is_request_to_stop(failure: BaseException) -> bool:
    """sys.exit, Ctrl-C or a cancellation, or the RuntimeError that PyTorch adds if a signal has also ended its workers.

    Not all that is no Exception: torch.distributed.checkpoint raises a BaseException for any failure.
    through has the ids of those that led to one. One that is raised out of its group has that as its context.
    """
    pending: list[tuple[BaseException, tuple[int, ...]]] = [(failure, ())]
    while pending:  # A chain may be too long for recursion.
        error, through = pending.pop()
        if id(error) in through:
            return False
        through += (id(error),)
        if isinstance(error, BaseExceptionGroup):  # as Trio and AnyIO raise what their tasks did
            pending += [(each, through) for each in error.exceptions]
        elif isinstance(error, RuntimeError | _LeftOutError) and error.__context__:  # as from another mirror's block
            pending.append((error.__context__, through))
        elif not isinstance(error, SystemExit | KeyboardInterrupt | GeneratorExit | asyncio.CancelledError):
            return False
    return True


def why_the_program_ends() -> BaseException | None:
    """For a call from atexit. By then nothing tells an ordinary end from a signal's sys.exit during an edit."""
    if threading.main_thread().is_alive() or threading.current_thread() is not threading.main_thread():
        return None
    return BaseException("the program has ended, for a reason that is not known")


def is_a_chosen_exit(leaving: BaseException) -> bool:
    """Whether the trainer itself called sys.exit, outside load_state_dict, and for no signal or error."""
    names = (frame.f_code.co_name for frame, _ in traceback.walk_tb(leaving.__traceback__))
    return (
        isinstance(leaving, SystemExit)
        and not isinstance(leaving, _LeftOutError)
        and leaving.__context__ is None
        and "load_state_dict" not in names
        and not came_from_a_signal(leaving)
    )
