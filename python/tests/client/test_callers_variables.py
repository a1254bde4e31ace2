"""A flush looks at its callers' frames. That must keep none of their objects, which may be tensors on a GPU."""

import weakref

from freshet.interrupts import in_signal_handler


class Batch:
    pass


def test_a_look_for_a_signals_handler_keeps_no_variable_of_its_callers_alive():
    batch = Batch()
    reference = weakref.ref(batch)
    assert not in_signal_handler()
    assert reference() is batch
    del batch
    assert reference() is None


def test_a_caller_that_holds_its_locals_keeps_them():
    batch = Batch()
    held = locals()
    assert not in_signal_handler()
    assert held["batch"] is batch
