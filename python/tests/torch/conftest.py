import pytest


@pytest.fixture
def publisher(publisher):
    """Tests share their cluster, and a mirror refuses a table that still has the rows of a larger model."""
    for table in publisher._tables.values():
        if not table.dense:
            for ids in publisher._origin(lambda: True).list_ids(table):
                publisher.delete(table.name, ids)
    return publisher


@pytest.fixture
def brief_doubt(monkeypatch):
    """For trainers that edit their weights, begin a pass, and then wait until those are published."""
    monkeypatch.setattr("freshet.sender._DOUBT_LASTS", 0)
