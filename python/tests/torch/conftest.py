import pytest

import freshet.torch


@pytest.fixture
def publisher(publisher, monkeypatch):
    """Tests share their cluster, and a mirror refuses a table that still has the rows of a larger or another model.

    test_restarts.py has a publisher of its own, and so the real default for other_run.
    """
    monkeypatch.setitem(freshet.torch.attach.__kwdefaults__, "other_run", "replace")
    for table in publisher._tables.values():
        if not table.dense:
            for ids in publisher._origin(lambda: True).list_ids(table):
                publisher.delete(table.name, ids)
    return publisher
