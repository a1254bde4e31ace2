import pytest


@pytest.fixture
def publisher(publisher):
    """Tests share their cluster, and a mirror refuses a table that still has the rows of a larger model."""
    for table in publisher._tables.values():
        if not table.dense:
            for ids in publisher._origin(lambda: True).list_ids(table):
                publisher.delete(table.name, ids)
    return publisher
