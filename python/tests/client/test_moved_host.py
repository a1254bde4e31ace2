import numpy as np
import pytest

from freshet import UnansweredError
from freshet.discovery import Host


def test_a_reader_takes_no_answer_from_a_host_of_another_region(reader, eventually, monkeypatch):
    ids = np.arange(100)
    eventually(lambda: reader.lookup("users", ids).answered.all())
    monkeypatch.setattr(Host, "region", property(lambda _: "elsewhere", lambda *_: None), raising=False)
    with pytest.raises(UnansweredError, match="not 'elsewhere'"):
        reader.lookup("users", ids)
